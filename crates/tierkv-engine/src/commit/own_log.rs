//! A batch that is stored as a log segment of its own namespace.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tierkv_format::LogEntry;
use tierkv_format::segment::{LogMetadata, PositionDigest};
use tierkv_format::stream::DirectoryEntry;
use tierkv_runtime::Reservation;
use tierkv_store::Store;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{sleep, timeout};

use super::driver::Log;
use super::log_chain::PendingDigests;
use super::upload_history::RunningUpload;
use crate::log::{LogSegment, MAX_ENCODED_LOG_BYTES};
use crate::maintenance::UploadScope;
use crate::namespace::Namespace;
use crate::replica::FedBatch;
use crate::write::Batch;

/// A smaller log, which a swap may embed, never waits for the uploads of other namespaces.
const MIN_LIMITED_LOG_BYTES: usize = 2 << 20;
/// An upload that keeps failing delays the logs of other namespaces for at most this long.
const MAX_PERMIT_DURATION: Duration = Duration::from_secs(20);
/// A log that may exceed the upload window also takes the node's excess permit after this wait.
const EXCESS_PERMIT_DELAY: Duration = Duration::from_millis(100);

pub(super) struct OwnLog {
    namespace: Arc<Namespace>,
    pub batch: Arc<Batch>,
    metadata: LogMetadata,
    pending_digests: Arc<Mutex<PendingDigests>>,
    /// `None` before encoding, and if the batch has no record.
    encoded: Option<(LogSegment, PositionDigest, Reservation)>,
    /// Held from the encoding of a large log until the end of its upload.
    encoding_permit: Option<OwnedSemaphorePermit>,
    /// `None` after the upload.
    running_upload: Option<RunningUpload>,
    /// Protects the segment from garbage collection until a published manifest names it.
    pub uploads: Arc<UploadScope>,
}

impl OwnLog {
    pub fn new(
        namespace: &Arc<Namespace>,
        batch: Arc<Batch>,
        required_batch: u64,
        pending_digests: Arc<Mutex<PendingDigests>>,
        running_upload: RunningUpload,
    ) -> Self {
        let clock_ms = namespace.get_time_ms();
        Self {
            namespace: namespace.clone(),
            batch,
            metadata: LogMetadata { required_batch, clock_ms, ..LogMetadata::default() },
            pending_digests,
            encoded: None,
            encoding_permit: None,
            running_upload: Some(running_upload),
            uploads: namespace.create_upload_scope(),
        }
    }

    pub fn get_segment(&self) -> Option<&LogSegment> {
        self.encoded.as_ref().map(|(segment, ..)| segment)
    }

    fn may_exceed_window(&self) -> bool {
        self.running_upload.as_ref().is_some_and(RunningUpload::may_exceed_window)
    }

    async fn acquire_encoding_permit(&self, byte_count: usize) -> Option<OwnedSemaphorePermit> {
        let (engine, permit_count) =
            (&self.namespace.engine, byte_count.min(MAX_ENCODED_LOG_BYTES / 3) as u32);
        let excess_permit = async {
            sleep(EXCESS_PERMIT_DELAY).await;
            self.may_exceed_window().then_some(())?;
            engine.excess_log_permit.clone().acquire_owned().await.ok()
        };
        tokio::select! {
            biased;
            permit = engine.encoded_log_permits.clone().acquire_many_owned(permit_count) => permit.ok(),
            Some(permit) = excess_permit => Some(permit),
        }
    }

    fn feed_replicas(&self) {
        if self.namespace.has_replicas() {
            let (batch, clock_ms) = (self.batch.number, self.metadata.clock_ms);
            let mut fed = FedBatch::default();
            (fed.entry.batch, fed.entry.clock_ms) = (batch, clock_ms);
            if let Some(LogSegment { info, bytes }) = self.get_segment() {
                let log = LogEntry { batch, segment: info.clone(), ..LogEntry::default() };
                (fed.entry.encoded_log, fed.segment) =
                    (DirectoryEntry::encode_log(&log), bytes.clone());
            }
            self.namespace.feed_batch(fed);
        }
    }

    /// Makes `proposal` name this batch.
    pub fn append_to(&self, proposal: &mut tierkv_format::Manifest, is_embedded: bool) {
        proposal.last_batch += 1;
        assert_eq!(self.batch.number, proposal.last_batch, "batch numbers must be consecutive");
        let Some((segment, digest, _)) = &self.encoded else { return };
        for log in proposal.logs.iter_mut().filter(|log| !log.is_merged()) {
            log.digest.take_if(|_| self.metadata.earlier_digests.contains_key(&log.batch));
        }
        proposal.logs.push(LogEntry {
            batch: self.batch.number,
            segment: segment.info.clone(),
            embedded_copy: is_embedded.then(|| segment.bytes.clone()),
            digest: Some(digest.clone()),
            ..LogEntry::default()
        });
    }
}

impl Log for OwnLog {
    async fn encode(&mut self) {
        let (engine, mut buffer) = (&self.namespace.engine, Vec::new());
        let records = self.batch.sort_records(&mut buffer).await;
        if records.is_empty() {
            return self.feed_replicas();
        }
        let digest = PositionDigest::new(records.iter().map(|record| record.get_position()));
        {
            let published = self.namespace.get_published();
            let mut pending_digests = self.pending_digests.lock();
            pending_digests.remove_flushed(&published);
            pending_digests.add_digest(self.batch.number, digest.clone(), &mut self.metadata);
        }
        // After an outage, the copies of all namespaces' batches would double the memory of the queue.
        let byte_count = self.batch.estimate_log_bytes();
        if byte_count >= MIN_LIMITED_LOG_BYTES {
            self.encoding_permit = self.acquire_encoding_permit(byte_count).await;
        }
        let id = self.uploads.allocate_log(self.batch.number);
        let segment = LogSegment::encode(id, &records, &self.metadata).await;
        engine.counters.batches_total.inc();
        engine.counters.log_bytes_total.inc_by(segment.info.length);
        // The encoded segment is a second copy of the records.
        let reservation = engine.queue_memory.force_reserve(segment.bytes.len());
        self.encoded = Some((segment, digest, reservation));
        self.feed_replicas();
    }

    fn get_encoded_length(&self) -> usize {
        self.get_segment().map_or(0, |segment| segment.bytes.len())
    }

    fn list_expiring_namespaces(&self) -> Vec<Arc<Namespace>> {
        Vec::from_iter(self.batch.has_relative_expiry.then(|| self.namespace.clone()))
    }

    async fn upload(&mut self, store: &Store) {
        let store = &if self.may_exceed_window() { store.for_shared_logs() } else { store.clone() };
        let _running_upload = self.running_upload.take();
        if let Some((segment, ..)) = &mut self.encoded {
            let allocate_id = || self.uploads.allocate_log(self.batch.number);
            let mut upload =
                pin!(segment.upload(&self.namespace.engine, store, self.namespace.id, allocate_id));
            if let Some(_permit) = self.encoding_permit.take()
                && timeout(MAX_PERMIT_DURATION, &mut upload).await.is_ok()
            {
                return;
            }
            upload.await;
        }
    }
}
