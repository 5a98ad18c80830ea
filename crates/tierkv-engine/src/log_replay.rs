//! Reading the log segments that a manifest names.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tierkv_format::segment::{LogMetadata, PositionDigest};
use tierkv_format::{LogEntry, Manifest, NamespaceId, Record, SegmentKind, decode_segment};
use tierkv_store::{Download, Object, Priority, Store, StoreError};
use tierkv_tree::{LogContent, ProvisionalRun};

use crate::error::{EngineError, ReadError};

const REPLAY_CONCURRENCY: usize = 128;
const MAX_LOG_READ_COUNT: usize = 3;
const LOG_RETRY_DELAY: Duration = Duration::from_millis(200);

/// Returns what is readable of `logs`, each with its digest if the entry or a later log has it. An
/// unavailable store is an error, never damage.
pub async fn read_logs(
    store: &Store,
    namespace: NamespaceId,
    logs: &[LogEntry],
    priority: Priority,
) -> Result<Vec<LogContent>, EngineError> {
    let reads: Vec<_> = logs.iter().map(|log| read_log(store, namespace, log, priority)).collect();
    let (mut contents, digests): (Vec<LogContent>, Vec<_>) =
        stream::iter(reads).buffered(REPLAY_CONCURRENCY).try_collect().await?;
    let mut digests: BTreeMap<_, _> = digests.into_iter().flatten().collect();
    for LogContent { entry, .. } in &mut contents {
        entry.digest = entry.digest.take().or_else(|| digests.remove(&entry.batch));
    }
    Ok(contents)
}

/// Also returns the digests of earlier logs that `log` holds.
async fn read_log(
    store: &Store,
    namespace: NamespaceId,
    log: &LogEntry,
    priority: Priority,
) -> Result<(LogContent, BTreeMap<u64, PositionDigest>), EngineError> {
    let info = &log.segment;
    let key = info.id.get_object_key(namespace, SegmentKind::Log);
    let create_error = |cause| EngineError::Unreadable { object: key.clone(), cause };
    info.check_version().map_err(create_error)?;
    let bytes = match &log.embedded_copy {
        Some(bytes) => bytes.clone(),
        None => download_log(store, &key, log, priority).await?,
    };
    let metadata = LogMetadata::from_segment(info, &bytes).unwrap_or_default();
    let decoded = decode_segment(info, bytes).map_err(create_error)?;
    let content =
        LogContent { entry: log.clone(), records: decoded.records, damaged: decoded.damaged };
    Ok((content, metadata.earlier_digests))
}

/// Returns bytes that may be damaged, or none after repeated 404s. It repeats a read that finds the
/// store unavailable, so that one failure among hundreds does not restart a takeover.
async fn download_log(
    store: &Store,
    key: &str,
    log: &LogEntry,
    priority: Priority,
) -> Result<Bytes, StoreError> {
    let mut read_count = 0;
    loop {
        read_count += 1;
        let verify = |object: &Object| log.segment.is_intact(&object.bytes);
        match store.get_verified_object(key, priority, verify).await {
            Ok(Download::Intact(object) | Download::Invalid(object)) => return Ok(object.bytes),
            Ok(Download::NotFound) => return Ok(Bytes::new()),
            Err(StoreError::Unavailable { .. }) if read_count < MAX_LOG_READ_COUNT => {
                tokio::time::sleep(LOG_RETRY_DELAY).await
            }
            Err(error) => return Err(error),
        }
    }
}

/// The result of [`reread_source_logs`].
pub enum LogReread {
    /// All source logs, with every block that the run has and at least one more.
    Improved(Vec<LogContent>),
    /// Only the logs that the run could not read.
    Unimproved(Vec<LogContent>),
}

/// Finds out whether `run` should be rebuilt.
pub async fn reread_source_logs(
    store: &Store,
    namespace: NamespaceId,
    run: &ProvisionalRun,
) -> Result<LogReread, EngineError> {
    let (unreadable, others): (Vec<_>, Vec<_>) =
        run.get_source_logs().iter().cloned().partition(|log| run.lacks_blocks_of(log));
    let mut logs = read_logs(store, namespace, &unreadable, Priority::Warmup).await?;
    if logs.iter().any(|log| run.is_extended_by(log)) {
        let others = read_logs(store, namespace, &others, Priority::Warmup).await?;
        if logs.iter().chain(&others).all(|log| run.is_covered_by(log)) {
            logs.extend(others);
            logs.sort_by_key(|log| log.entry.batch);
            return Ok(LogReread::Improved(logs));
        }
    }
    Ok(LogReread::Unimproved(logs))
}

/// Returns the newest record of each key in the logs of `manifest` that follow the last FLUSHALL, in
/// record order. An unreadable log is an error.
pub(crate) async fn read_logged_records(
    store: &Store,
    manifest: &Manifest,
) -> Result<Vec<Record>, EngineError> {
    let namespace = manifest.namespace as NamespaceId;
    let cleared_count =
        manifest.logs.partition_point(|log| Some(log.batch) <= manifest.tree.cleared_through_batch);
    let logs =
        read_logs(store, namespace, &manifest.logs[cleared_count..], Priority::Commit).await?;
    if let Some(log) = logs.iter().find(|log| !log.damaged.is_empty()) {
        let object = log.entry.segment.id.get_object_key(namespace, SegmentKind::Log);
        return Err(ReadError::for_corrupt_object(object).into());
    }
    Ok(tierkv_tree::merge_intact_logs(&logs))
}
