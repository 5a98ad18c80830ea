//! A stream log that is being committed: one log segment for each batch, and then their directory.

use std::sync::Arc;

use bytes::Bytes;
use tierkv_format::checksum::Checksum;
use tierkv_format::segment::{LogMetadata, PositionDigest};
use tierkv_format::stream::{Directory, DirectoryEntry, StreamLogFooter, StreamLogInfo};
use tierkv_format::{LogEntry, StreamId};
use tierkv_runtime::{Reservation, yield_if_due};
use tierkv_store::Store;

use super::membership::Membership;
use crate::backoff::Backoff;
use crate::commit::Log;
use crate::engine::Engine;
use crate::log::{LogSegment, MAX_UPLOAD_RETRY_DELAY, upload_log};
use crate::namespace::Namespace;
use crate::replica::FedBatch;
use crate::write::Batch;

/// The frames of a segment and its directory entry.
const BATCH_OVERHEAD_BYTES: usize = 384;
/// Encoding can yield after copying this many bytes.
const COPY_STEP_BYTES: usize = 64 << 10;
/// The work for each batch, whatever its size, as a byte count for [`yield_if_due`].
pub(super) const BATCH_WORK_BYTES: usize = 16 << 10;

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
        let estimate_bytes =
            |each: &MemberBatch| each.batch.estimate_log_bytes() + BATCH_OVERHEAD_BYTES;
        let batch_bytes: usize = self.batches.iter().map(estimate_bytes).sum();
        let mut bytes = Vec::with_capacity(batch_bytes + self.footer.get_byte_count());
        let (mut entries, mut checksum) =
            (Vec::with_capacity(self.batches.len()), Checksum::new(id, 0));
        // A slice of `bytes` would retain the batches of all other namespaces.
        let mut fed_segments = Vec::new();
        for MemberBatch { membership, batch, clock_ms } in &self.batches {
            let mut buffer = Vec::new();
            let records = batch.sort_records(&mut buffer).await;
            let (required_batch, clock_ms) = (batch.number - 1, *clock_ms);
            let metadata = LogMetadata { required_batch, clock_ms, ..LogMetadata::default() };
            let LogSegment { info, bytes: segment } =
                LogSegment::encode(id, &records, &metadata).await;
            let digest = Some(PositionDigest::new(records.iter().map(|each| each.get_position())));
            let log =
                LogEntry { batch: batch.number, segment: info, digest, ..LogEntry::default() };
            if membership.namespace.has_replicas() {
                fed_segments.push((entries.len(), segment.clone()));
            }
            entries.push(DirectoryEntry {
                namespace: membership.namespace.id.into(),
                attachment: membership.attachment.number,
                batch: batch.number,
                clock_ms,
                offset: bytes.len() as u64,
                previous_visible_ms: membership.namespace.ledger.get_visible_ms(batch.number - 1),
                encoded_log: DirectoryEntry::encode_log(&log),
            });
            for chunk in segment.chunks(COPY_STEP_BYTES) {
                bytes.extend_from_slice(chunk);
                checksum.update(chunk);
                yield_if_due(chunk.len() + BATCH_WORK_BYTES).await;
            }
        }
        self.footer.directory = Directory { log: id, entries };
        self.info.directory_offset = bytes.len() as u64;
        let footer = self.footer.to_bytes(self.info.directory_offset);
        checksum.update(&footer);
        bytes.extend(footer);
        (self.info.length, self.info.checksum) = (bytes.len() as u64, checksum.finish());
        self.info.segment_count = self.batches.len() as u32;
        self.bytes = bytes.into();
        for (index, segment) in fed_segments {
            let (entry, stream_log) =
                (self.footer.directory.entries[index].clone(), Some(self.info));
            self.batches[index].membership.namespace.feed_batch(FedBatch {
                entry,
                stream_log,
                segment,
            });
        }
    }
}

impl Log for SharedLog {
    async fn encode(&mut self) {
        self.encode_attempt().await;
        self.engine.counters.batches_total.inc_by(self.batches.len() as u64);
        self.engine.counters.log_bytes_total.inc_by(self.info.length);
        // The encoded log is a second copy of the records.
        self.reservation = Some(self.engine.queue_memory.force_reserve(self.bytes.len()));
    }

    fn get_encoded_length(&self) -> usize {
        self.bytes.len()
    }

    fn list_expiring_namespaces(&self) -> Vec<Arc<Namespace>> {
        let batches = self.batches.iter().filter(|each| each.batch.has_relative_expiry);
        batches.map(|each| each.membership.namespace.clone()).collect()
    }

    async fn upload(&mut self, store: &Store) {
        let mut backoff = Backoff::new(MAX_UPLOAD_RETRY_DELAY);
        let store = store.for_shared_logs();
        loop {
            let key = self.stream.get_log_key(self.footer.directory.log);
            if upload_log(&self.engine, &store, &key, &self.bytes, &mut backoff).await {
                return;
            }
            self.info.attempt += 1;
            self.encode_attempt().await;
        }
    }
}
