//! Replacing logs with one merged log instead of a run (M5). See `journal/merged-logs.md`.
//!
//! A flush writes each changed value whole, and makes its next change log it whole. A merged log holds
//! only the edits of a large value, so the whole copies are made once the changes are worth them.

use std::sync::Arc;

use tierkv_format::segment::{LogMetadata, PositionDigest};
use tierkv_format::{Feature, LogEntry, Manifest, Record, SegmentKind};
use tierkv_runtime::TaskClass;
use tierkv_runtime::instrument::record_probe;
use tierkv_store::Priority;

use crate::commit::Change;
use crate::error::EngineError;
use crate::log::LogSegment;
use crate::namespace::Namespace;
use crate::rows::{LogMerge, UnflushedSize};

/// The first merged log holds the large values whole, and is uploaded in one request.
const MAX_LARGE_VALUE_BYTES: usize = 256 << 20;
/// The digests of merged logs stay in the manifest.
const MAX_DIGEST_BYTES: usize = 64 << 10;

impl Namespace {
    /// Returns false, and starts nothing, if the logs should be flushed instead.
    pub(super) fn try_start_log_merge(
        self: &Arc<Self>,
        manifest: &Manifest,
        size: UnflushedSize,
    ) -> bool {
        let (config, pool) = (&self.engine.config, &self.engine.memtable_memory);
        let merged_logs = manifest.split_merged_logs().0;
        let digests = merged_logs.iter().flat_map(|log| &log.digest);
        let is_merged = size.change_bytes < size.large_value_bytes * config.large_value_weight
            && size.large_value_bytes <= MAX_LARGE_VALUE_BYTES
            && merged_logs.len() < config.max_merged_log_count
            && digests.map(PositionDigest::get_byte_count).sum::<usize>() < MAX_DIGEST_BYTES
            // Only a flush frees memory, and lets the row cache take loaded rows after a FLUSHALL.
            && pool.get_used_bytes() < pool.get_limit_bytes() / 3
            && !self.index.has_unflushed_clear()
            && self.has_feature(Feature::Collections);
        if is_merged {
            let merge = self.rows.begin_log_merge(manifest.get_merged_batch() + 1);
            self.spawn_task(TaskClass::Background, self.clone().run_log_merge(merge));
        }
        is_merged
    }

    async fn run_log_merge(self: Arc<Self>, merge: LogMerge) {
        let batches = merge.batches.clone();
        let result = self.publish_merged_log(merge).await;
        if let Err(error) = &result {
            self.report_error("log merge", error, 1);
        }
        let merged_log = result.ok().flatten();
        if merged_log.is_none() {
            record_probe("engine.log_merge_abandoned");
            self.request_flush(*batches.end());
        }
        self.rows.finish_log_merge(batches, merged_log);
        self.commit_wakeup.notify_one();
    }

    /// Returns the positions and the length of the published log, unless the batches have no row left.
    async fn publish_merged_log(
        self: &Arc<Self>,
        merge: LogMerge,
    ) -> Result<Option<(Arc<[u64]>, usize)>, EngineError> {
        let (engine, (first_batch, last_batch)) =
            (&self.engine, merge.batches.clone().into_inner());
        let _permit = engine.flush_limit.acquire_permit(&engine.env, merge.size).await;
        let rows = self.rows.collect_merged_rows(&merge, engine).await?;
        let records = rows.list_records(|_| ()).await;
        if records.is_empty() {
            return Ok(None);
        }
        let metadata = LogMetadata {
            required_batch: u64::MAX,
            merged_batches: vec![first_batch, last_batch],
            ..LogMetadata::default()
        };
        // With the number of a batch that both manifests have, it never counts as a following log (X3).
        let uploads = self.create_upload_scope();
        let id = uploads.allocate_log(self.get_merged_batch());
        let views = Vec::from_iter(records.iter().map(Record::view));
        let LogSegment { info, bytes } = LogSegment::encode(id, &views, &metadata).await;
        let positions: Arc<[_]> = records.iter().map(Record::get_position).collect();
        drop((records, rows));

        let (byte_count, _pending) = (bytes.len(), engine.pending_uploads.add_upload());
        let _reservation = engine.queue_memory.force_reserve(byte_count);
        let key = id.get_object_key(self.id, SegmentKind::Log);
        engine.store.create(&key, bytes, Priority::Warmup).await?;
        let log = LogEntry {
            batch: last_batch,
            first_merged_batch: Some(first_batch),
            segment: info,
            digest: Some(PositionDigest::new(positions.iter().copied())),
            ..LogEntry::default()
        };
        self.publish_change(Change::MergedLog(log.into(), uploads)).await?;
        record_probe("engine.logs_merged");
        engine.counters.log_merges_total.inc();
        engine.counters.log_bytes_total.inc_by(byte_count as u64);
        Ok(Some((positions, byte_count)))
    }
}
