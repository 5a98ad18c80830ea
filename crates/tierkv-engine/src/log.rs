//! Log segments: encoding, upload and replay.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use tierkv_format::{
    DamageInfo, LogEntry, Manifest, NamespaceId, Record, RecordRef, SegmentBuilder, SegmentId,
    SegmentInfo, SegmentKind, SegmentOptions, decode_segment,
};
use tierkv_runtime::instrument::record_probe;
use tierkv_store::{HedgePolicy, Priority, Store, StoreError};
use tokio::time::Instant;

use crate::backoff::Backoff;
use crate::engine::Engine;
use crate::error::EngineError;
use crate::memtable::is_request;
use crate::sorted_batch::{RecordLocation, SortedBatch};

const REPLAY_CONCURRENCY: usize = 128;
const MAX_LOG_READ_COUNT: usize = 3;
const LOG_RETRY_DELAY: Duration = Duration::from_millis(200);
const LOG_READ_TIMEOUT: Duration = Duration::from_secs(10);

/// An encoded log segment that may not be in the store yet.
#[derive(Clone)]
pub(crate) struct LogSegment {
    pub info: SegmentInfo,
    pub bytes: Bytes,
    /// Shares `bytes`.
    pub records: SortedBatch,
}

impl LogSegment {
    pub fn encode<'a>(id: SegmentId, records: impl Iterator<Item = RecordRef<'a>> + Clone) -> Self {
        let byte_count: usize = records.clone().map(|record| record.as_bytes().len()).sum();
        let capacity_bytes = byte_count + byte_count / 256 + 256;
        let mut builder =
            SegmentBuilder::new(id, SegmentOptions { capacity_bytes, ..SegmentOptions::LOG });
        let add_record = |record: RecordRef<'_>| {
            builder.add(record);
            // A log segment is not compressed, so the record stays at this offset.
            let length = record.as_bytes().len();
            let offset = builder.get_length() - length;
            RecordLocation { position: record.get_position(), offset, length }
        };
        let locations = records.map(add_record).collect();
        let (bytes, info) = builder.finish();
        Self { info, records: SortedBatch::new(bytes.clone(), locations), bytes }
    }

    /// Uploads the segment until its stored bytes are proven (W1), under a new ID from
    /// `allocate_id` after each damaged upload. Returns the description of the proven object.
    pub async fn upload(
        mut self,
        engine: &Engine,
        namespace: NamespaceId,
        allocate_id: impl Fn() -> SegmentId,
    ) -> SegmentInfo {
        let mut backoff = Backoff::new(Duration::from_secs(1));
        loop {
            let key = self.info.id.get_object_key(namespace, SegmentKind::Log);
            let result = match engine.get_commit_copy_count() as u32 - 1 {
                0 => engine.store.create(&key, self.bytes.clone(), Priority::Commit).await,
                max_count => {
                    let policy = HedgePolicy { delay: Duration::ZERO, max_count };
                    engine.store.create_with_hedges(&key, self.bytes.clone(), policy).await
                }
            };
            match result {
                Ok(()) => return self.info,
                Err(StoreError::Damaged { .. }) => {
                    record_probe("engine.log_uploaded_again");
                    self = Self::encode(allocate_id(), self.records.iter());
                }
                Err(error) => tracing::debug!(namespace, %error, "the log upload failed"),
            }
            backoff.wait(&engine.env).await;
        }
    }
}

/// Returns the readable records of a log segment in record order, and its unreadable ranges. An
/// unavailable store is an error, never damage.
pub async fn read_log(
    store: &Store,
    namespace: NamespaceId,
    log: &LogEntry,
) -> Result<(Vec<Record>, Vec<DamageInfo>), EngineError> {
    let info = &log.segment;
    let object = info.id.get_object_key(namespace, SegmentKind::Log);
    info.check_version()
        .map_err(|cause| EngineError::Unreadable { object: object.clone(), cause })?;
    let bytes = match &log.embedded_copy {
        Some(bytes) => bytes.clone(),
        None => {
            let deadline = Instant::now() + LOG_READ_TIMEOUT;
            match store
                .get_range(&object, 0..info.length, Priority::Commit, deadline, |bytes| {
                    info.is_intact(bytes)
                })
                .await
            {
                // The damage is in the stored object, so salvage its intact blocks.
                Err(StoreError::Corrupt { .. }) => {
                    store.get_object(&object, Priority::Commit).await?.bytes
                }
                Err(StoreError::NotFound { .. }) => Bytes::new(),
                result => result?,
            }
        }
    };
    let decoded =
        decode_segment(info, bytes).map_err(|cause| EngineError::Unreadable { object, cause })?;
    let damage = decoded
        .damaged
        .into_iter()
        .map(|positions| DamageInfo::new(positions, info.id, SegmentKind::Log));
    Ok((decoded.records, damage.collect()))
}

/// The content of a manifest's log segments.
#[derive(Default)]
pub(crate) struct Replay {
    /// Oldest first.
    pub batches: Vec<SortedBatch>,
    pub damage: Vec<DamageInfo>,
}

impl Replay {
    /// Adds the next log segment. If `is_cleared`, a FLUSHALL followed it.
    fn add_log(&mut self, records: Vec<Record>, damage: Vec<DamageInfo>, is_cleared: bool) {
        for damage in damage {
            record_probe("engine.damaged_log_replayed");
            let damage = DamageInfo { is_request_only: is_cleared, ..damage };
            // The lost records may have superseded any older record in their range.
            for batch in &mut self.batches {
                let mark_damaged = |location: &RecordLocation| {
                    let record = Some(batch.get_view(location))
                        .filter(|_| damage.contains_position(location.position));
                    let marked = record.and_then(RecordRef::mark_as_damaged);
                    marked.unwrap_or_else(|| batch.get_record(location))
                };
                let records: Vec<_> = batch.get_locations().iter().map(mark_damaged).collect();
                *batch = SortedBatch::from_records(records.iter().map(Record::view));
            }
            self.damage.push(damage);
        }
        let records =
            records.iter().filter(|record| !is_cleared || is_request(record.get_position()));
        self.batches.push(SortedBatch::from_records(records.map(Record::view)));
    }
}

/// Repeats a failed read, so that one failure among hundreds does not restart a takeover.
async fn retry_log_read(
    store: &Store,
    namespace: NamespaceId,
    log: &LogEntry,
) -> Result<(Vec<Record>, Vec<DamageInfo>), EngineError> {
    for _ in 1..MAX_LOG_READ_COUNT {
        match read_log(store, namespace, log).await {
            Err(EngineError::Store(StoreError::Unavailable { .. })) => {
                tokio::time::sleep(LOG_RETRY_DELAY).await
            }
            result => return result,
        }
    }
    read_log(store, namespace, log).await
}

pub(crate) async fn replay_logs(
    store: Store,
    manifest: Arc<Manifest>,
) -> Result<Replay, EngineError> {
    let (store, namespace) = (&store, manifest.namespace as NamespaceId);
    let reads: Vec<_> =
        manifest.logs.iter().map(|log| retry_log_read(store, namespace, log)).collect();
    let mut contents = stream::iter(reads).buffered(REPLAY_CONCURRENCY);
    let mut replay = Replay::default();
    for log in &manifest.logs {
        let (records, damage) = contents.next().await.expect("each log has a read")?;
        replay.add_log(records, damage, Some(log.batch) <= manifest.tree.cleared_through_batch);
    }
    Ok(replay)
}
