//! Encoding and uploading logs.

use std::time::Duration;

use bytes::Bytes;
use tierkv_cache::preload_value;
use tierkv_format::segment::LogMetadata;
use tierkv_format::{
    FormatError, NamespaceId, Record, RecordRef, SegmentBuilder, SegmentId, SegmentInfo,
    SegmentKind, SegmentOptions, decode_segment,
};
use tierkv_runtime::instrument::record_probe;
use tierkv_runtime::yield_if_due;
use tierkv_store::{HedgePolicy, Priority, Store, StoreError};

use crate::backoff::Backoff;
use crate::engine::Engine;

pub(crate) const MAX_UPLOAD_RETRY_DELAY: Duration = Duration::from_secs(1);
/// The store's upload window, and the logs that are encoded meanwhile.
pub(crate) const MAX_ENCODED_LOG_BYTES: usize = 96 << 20;
/// A larger log is sent again only if its request seems to hang.
const MAX_HEDGED_BYTES: usize = 1 << 20;
/// The encoder prefetches this many records together, and this much of each.
const PREFETCH_RECORD_COUNT: usize = 32;
const MAX_PREFETCH_BYTES: usize = 1 << 10;
/// That is after this multiple of the usual hedge delay, which about one upload in 1,000 exceeds.
const LARGE_HEDGE_FACTOR: u32 = 4;
const LARGE_HEDGE_DELAYS: (Duration, Duration) =
    (Duration::from_millis(200), Duration::from_secs(1));

/// An encoded log segment that may not be in the store yet.
pub(crate) struct LogSegment {
    pub info: SegmentInfo,
    pub bytes: Bytes,
}

impl LogSegment {
    pub async fn encode(id: SegmentId, records: &[RecordRef<'_>], metadata: &LogMetadata) -> Self {
        let byte_count: usize = records.iter().map(|record| record.as_bytes().len()).sum();
        let capacity_bytes = byte_count + byte_count / 256 + metadata.get_byte_count() + 256;
        let mut builder =
            SegmentBuilder::new(id, SegmentOptions { capacity_bytes, ..SegmentOptions::LOG });
        for group in records.chunks(PREFETCH_RECORD_COUNT) {
            for bytes in group.iter().map(|record| record.as_bytes()) {
                preload_value(&bytes[..bytes.len().min(MAX_PREFETCH_BYTES)]);
            }
            for record in group {
                builder.add(*record);
                yield_if_due(record.as_bytes().len()).await;
            }
        }
        let (bytes, info) = builder.finish_log(metadata);
        Self { info, bytes }
    }

    /// Returns a segment with the same content and the ID `id`, which every checksum covers.
    pub async fn copy_with_id(&self, id: SegmentId) -> Result<Self, FormatError> {
        let decoded = decode_segment(&self.info, self.bytes.clone())?;
        if !decoded.damaged.is_empty() {
            return Err(FormatError::ChecksumMismatch("the copy of a log segment"));
        }
        // Release 0.1.0 wrote no metadata, so the batch may start with a FLUSHALL.
        let metadata = LogMetadata::from_segment(&self.info, &self.bytes)
            .unwrap_or(LogMetadata { required_batch: u64::MAX, ..LogMetadata::default() });
        let records: Vec<_> = decoded.records.iter().map(Record::view).collect();
        Ok(Self::encode(id, &records, &metadata).await)
    }

    /// Uploads the segment until its stored bytes are proven (W1), under a new ID from
    /// `allocate_id` after each damaged upload.
    pub async fn upload(
        &mut self,
        engine: &Engine,
        store: &Store,
        namespace: NamespaceId,
        allocate_id: impl Fn() -> SegmentId,
    ) {
        let mut backoff = Backoff::new(MAX_UPLOAD_RETRY_DELAY);
        loop {
            let key = self.info.id.get_object_key(namespace, SegmentKind::Log);
            if upload_log(engine, store, &key, &self.bytes, &mut backoff).await {
                return;
            }
            *self =
                self.copy_with_id(allocate_id()).await.expect("this process encoded the segment");
        }
    }
}

/// Retries until the object `key` exists. Returns false if it does not hold `bytes`.
pub(crate) async fn upload_log(
    engine: &Engine,
    store: &Store,
    key: &str,
    bytes: &Bytes,
    backoff: &mut Backoff,
) -> bool {
    let _pending = engine.pending_uploads.add_upload();
    loop {
        let policy = match engine.get_commit_copy_count() as u32 - 1 {
            _ if bytes.len() > MAX_HEDGED_BYTES => {
                let (min_delay, max_delay) = LARGE_HEDGE_DELAYS;
                let delay = store.get_put_hedge_delay() * LARGE_HEDGE_FACTOR;
                Some(HedgePolicy { delay: delay.clamp(min_delay, max_delay), max_count: 1 })
            }
            0 => None,
            max_count => Some(HedgePolicy { delay: Duration::ZERO, max_count }),
        };
        let result = match policy {
            None => store.create(key, bytes.clone(), Priority::Commit).await,
            Some(policy) => store.create_with_hedges(key, bytes.clone(), policy).await,
        };
        match result {
            Ok(()) => return true,
            Err(StoreError::Damaged { .. }) => {
                record_probe("engine.log_uploaded_again");
                backoff.wait(&engine.env).await;
                return false;
            }
            Err(error) => tracing::debug!(%error, "the log upload failed"),
        }
        backoff.wait(&engine.env).await;
    }
}
