//! A stream log that is being committed: one log segment for each batch, and then their directory.

use std::sync::Arc;

use bytes::Bytes;
use tierkv_format::segment::{LogMetadata, PositionDigest};
use tierkv_format::stream::{Directory, DirectoryEntry, StreamLogFooter, StreamLogInfo};
use tierkv_format::{LogEntry, StreamId, compute_checksum};
use tierkv_runtime::{Reservation, yield_if_due};

use super::membership::Membership;
use crate::backoff::Backoff;
use crate::commit::Log;
use crate::engine::Engine;
use crate::log::{LogSegment, MAX_UPLOAD_RETRY_DELAY, upload_log};
use crate::write::Batch;

pub(super) struct MemberBatch {
    pub membership: Arc<Membership>,
    pub batch: Arc<Batch>,
    /// Read after the batch was taken, so that it covers every evaluation in it.
    pub clock_ms: u64,
}

pub(super) struct SharedLog {
    engine: Arc<Engine>,
    stream: StreamId,
    number: u32,
    /// In namespace order.
    pub batches: Vec<MemberBatch>,
    pub info: StreamLogInfo,
    pub footer: StreamLogFooter,
    pub bytes: Bytes,
    reservation: Option<Reservation>,
}

impl SharedLog {
    pub fn new(
        engine: Arc<Engine>,
        stream: StreamId,
        number: u32,
        batches: Vec<MemberBatch>,
        earlier_directories: Vec<Directory>,
    ) -> Self {
        let footer = StreamLogFooter { directory: Directory::default(), earlier_directories };
        let (info, bytes) = Default::default();
        Self { engine, stream, number, batches, info, footer, bytes, reservation: None }
    }

    async fn encode_attempt(&mut self) {
        let id = self.stream.get_log_id(self.number, self.info.attempt);
        let (mut parts, mut entries, mut offset) = (Vec::new(), Vec::new(), 0);
        for MemberBatch { membership, batch, clock_ms } in &self.batches {
            let records = batch.sort_records();
            let (required_batch, clock_ms) = (batch.number - 1, *clock_ms);
            let metadata = LogMetadata { required_batch, clock_ms, ..LogMetadata::default() };
            let LogSegment { info, bytes } = LogSegment::encode(id, &records, &metadata).await;
            let digest = Some(PositionDigest::new(records.iter().map(|each| each.get_position())));
            let log =
                LogEntry { batch: batch.number, segment: info, digest, ..LogEntry::default() };
            entries.push(DirectoryEntry {
                namespace: membership.namespace.id.into(),
                attachment: membership.attachment.number,
                batch: batch.number,
                clock_ms,
                offset,
                previous_visible_ms: membership.namespace.ledger.get_visible_ms(batch.number - 1),
                encoded_log: DirectoryEntry::encode_log(&log),
            });
            offset += bytes.len() as u64;
            parts.push(bytes);
        }
        self.footer.directory = Directory { log: id, entries };
        let footer = self.footer.to_bytes(offset);
        let mut bytes = Vec::with_capacity(offset as usize + footer.len());
        for part in parts {
            bytes.extend_from_slice(&part);
            yield_if_due(part.len()).await;
        }
        bytes.extend(footer);
        (self.info.length, self.info.directory_offset) = (bytes.len() as u64, offset);
        self.info.segment_count = self.batches.len() as u32;
        self.info.checksum = compute_checksum(id, 0, &bytes);
        self.bytes = bytes.into();
    }
}

impl Log for SharedLog {
    async fn encode(&mut self) {
        self.encode_attempt().await;
        self.engine.counters.batches.add(self.batches.len() as u64);
        self.engine.counters.log_bytes.add(self.info.length);
        // The encoded log is a second copy of the records.
        self.reservation = Some(self.engine.queue_memory.force_reserve(self.bytes.len()));
    }

    async fn upload(&mut self) {
        let mut backoff = Backoff::new(MAX_UPLOAD_RETRY_DELAY);
        loop {
            let key = self.stream.get_log_key(self.footer.directory.log);
            if upload_log(&self.engine, &key, &self.bytes, &mut backoff).await {
                return;
            }
            self.info.attempt += 1;
            self.encode_attempt().await;
        }
    }
}
