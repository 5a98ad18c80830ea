//! Reading the log segments that a manifest names.

use std::collections::BTreeMap;

use bytes::Bytes;
use tierkv_format::key::is_request;
use tierkv_format::segment::{LogMetadata, PositionDigest};
use tierkv_format::{LogEntry, Manifest, NamespaceId, Record, SegmentKind, decode_segment};
use tierkv_runtime::instrument::is_bug_planted;
use tierkv_store::{Priority, Store};
use tierkv_tree::{LogContent, ProvisionalRun};

use crate::download_window::download_all;
use crate::error::{EngineError, ReadError};
use crate::log::LogSegment;
use crate::log_reader::LogReader;

/// Is [`LogReader::read_logs`] with a reader of its own.
pub async fn read_logs(
    store: &Store,
    namespace: NamespaceId,
    logs: &[LogEntry],
    priority: Priority,
) -> Result<Vec<LogContent>, EngineError> {
    LogReader::for_one_namespace(store, priority).read_logs(namespace, logs).await
}

impl LogReader {
    /// Returns what is readable of `logs`, each with its digest if the entry or a later log has it. An
    /// unavailable store is an error, never damage.
    pub async fn read_logs(
        &self,
        namespace: NamespaceId,
        logs: &[LogEntry],
    ) -> Result<Vec<LogContent>, EngineError> {
        let reads = download_all(self.get_store(), logs.len(), |index| {
            self.read_log(namespace, &logs[index])
        })
        .await?;
        let (mut contents, digests): (Vec<LogContent>, Vec<_>) = reads.into_iter().unzip();
        let mut digests: BTreeMap<_, _> = digests.into_iter().flatten().collect();
        // A later log may hold the digest of the log that a merged one has replaced.
        for LogContent { entry, .. } in contents.iter_mut().filter(|log| !log.entry.is_merged()) {
            entry.digest = entry.digest.take().or_else(|| digests.remove(&entry.batch));
        }
        Ok(contents)
    }

    /// Also returns the digests of earlier logs that `log` holds.
    async fn read_log(
        &self,
        namespace: NamespaceId,
        log: &LogEntry,
    ) -> Result<(LogContent, BTreeMap<u64, PositionDigest>), EngineError> {
        let create_error = |cause| EngineError::Unreadable {
            object: log.segment.id.get_object_key(namespace, SegmentKind::Log),
            cause,
        };
        log.segment.check_version().map_err(create_error)?;
        let LogSegment { info, bytes } = self.read_segment(namespace, log).await?;
        let metadata = LogMetadata::from_segment(&info, &bytes).unwrap_or_default();
        let decoded = decode_segment(&info, bytes).map_err(create_error)?;
        let content =
            LogContent { entry: log.clone(), records: decoded.records, damaged: decoded.damaged };
        Ok((content, metadata.earlier_digests))
    }
}

/// The result of [`reread_source_logs`].
pub enum LogReread {
    /// All source logs, with every block that the run has and at least one more. For a run with an
    /// ambiguous filter, whatever is readable of them.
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
    if run.has_ambiguous_filter() {
        let logs = read_logs(store, namespace, run.get_source_logs(), Priority::Commit);
        return logs.await.map(LogReread::Improved);
    }
    let (unreadable, others): (Vec<_>, Vec<_>) =
        run.get_source_logs().iter().cloned().partition(|log| run.lacks_blocks_of(log));
    let mut logs = read_logs(store, namespace, &unreadable, Priority::Warmup).await?;
    if run.is_extended_by(&logs) {
        let others = read_logs(store, namespace, &others, Priority::Warmup).await?;
        if logs.iter().chain(&others).all(|log| run.is_covered_by(log)) {
            logs.extend(others);
            logs.sort_by_key(|log| log.entry.batch);
            return Ok(LogReread::Improved(logs));
        }
    }
    Ok(LogReread::Unimproved(logs))
}

/// Returns the newest record of each key in the logs of `manifest`, except for cleared rows, in
/// record order. An unreadable log is an error.
pub async fn read_logged_records(
    reader: &LogReader,
    manifest: &Manifest,
) -> Result<Vec<Record>, EngineError> {
    let namespace = manifest.namespace as NamespaceId;
    let mut logs = reader.read_logs(namespace, &manifest.logs).await?;
    for log in &mut logs {
        let is_cleared = Some(log.entry.batch) <= manifest.tree.cleared_through_batch;
        let keeps_entries = !is_bug_planted("reader_skips_cleared_logs");
        log.records
            .retain(|record| !is_cleared || (keeps_entries && is_request(record.get_position())));
    }
    if let Some(log) = logs.iter().find(|log| !log.damaged.is_empty()) {
        let object = log.entry.segment.id.get_object_key(namespace, SegmentKind::Log);
        return Err(ReadError::for_corrupt_object(object).into());
    }
    // Copies keep the result from retaining the other namespaces' segments.
    let copy_record = |record: &Record| {
        Record::split_from(&mut Bytes::copy_from_slice(record.as_bytes()))
            .expect("the record was decoded before")
    };
    Ok(tierkv_tree::merge_intact_logs(&logs).iter().map(copy_record).collect())
}
