//! Turning the dirty rows into a sorted run.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::FutureExt;
use tierkv_format::Manifest;
use tierkv_runtime::TaskClass;
use tierkv_tree::FlushInput;

use crate::commit::Change;
use crate::error::EngineError;
use crate::namespace::Namespace;
use crate::rows::UnflushedSize;

impl Namespace {
    /// Returns whether commits must wait for a flush, which is then due or running.
    ///
    /// Full batches come from a backlog, which would fill any limit at once. The others get more room, so
    /// that current writes continue while the backlog's flushes take turns on a slow link.
    pub(crate) fn is_memtable_full(&self, is_batch_full: bool) -> bool {
        let (config, pool) = (&self.engine.config, &self.engine.memtable_memory);
        let size = self.rows.measure_unflushed();
        size.log_bytes >= config.memtable_bytes.saturating_mul(if is_batch_full { 1 } else { 2 })
            || (size.batch_count > 0 && pool.get_used_bytes() >= pool.get_limit_bytes())
    }

    /// Returns whether unflushed rows of `size` are large enough for a flush.
    fn is_flush_due(&self, size: UnflushedSize) -> bool {
        let pool = &self.engine.memtable_memory;
        let (used_bytes, limit_bytes) = (pool.get_used_bytes(), pool.get_limit_bytes());
        // A flush copies its short rows, and later writes need room until it ends.
        let is_memory_low = || {
            used_bytes >= limit_bytes / 3
                // A stream's leader spreads the flushes of its members, and aims for that third.
                && (used_bytes >= limit_bytes / 5 * 3 || self.get_published().get_open_attachment().is_none())
                && size.memory_bytes * self.engine.namespaces.lock().len() >= used_bytes
        };
        size.log_bytes >= self.engine.config.memtable_bytes
            || used_bytes >= limit_bytes
            || is_memory_low()
    }

    /// A visible batch is not in the runs of the published `manifest`. No batch is published during the
    /// call. If only `are_logs_due`, a merge of logs may replace the flush.
    pub(crate) fn start_flush_if_due(
        self: &Arc<Self>,
        manifest: &Manifest,
        is_requested: bool,
        are_logs_due: bool,
    ) {
        let size = self.rows.measure_unflushed();
        if size.paged_bytes > size.lent_bytes {
            self.engine.flush_idle_large_values();
        }
        if !size.is_flush_running
            && (is_requested
                || self.is_flush_due(size)
                || (are_logs_due && !self.try_start_log_merge(manifest, size)))
        {
            let (first_batch, last_batch) =
                (manifest.get_flushed_batch() + 1, self.writer.begin_flush());
            let flush = self.clone().run_flush(first_batch, last_batch, size);
            self.spawn_task(TaskClass::Background, flush.map(drop));
        }
    }

    /// Fails only if the namespace is fenced.
    async fn run_flush(
        self: Arc<Self>,
        first_batch: u64,
        last_batch: u64,
        size: UnflushedSize,
    ) -> Result<(), EngineError> {
        self.progress.wait_for_batch(last_batch).await.map_err(|_| EngineError::Fenced)?;
        let flush = async {
            let _permit = self.engine.flush_limit.acquire_permit(&self.engine.env, size).await;
            let rows = self.rows.collect_flush_rows(last_batch, &self.engine).await?;
            // A bounded run count bounds the manifest and the cost of a read.
            let has_room = |_: &_| self.get_tree().is_ok_and(|tree| tree.get_debt() < 1.0);
            self.wait_until_published(has_room).await?;
            let has_started = AtomicBool::new(false);
            let upload = || async {
                if has_started.swap(true, Ordering::Relaxed) {
                    self.wait_for_outage_end().await;
                }
                let records =
                    rows.list_records(|records| self.ledger.set_entry_times(records)).await;
                let input = FlushInput { records, damage: Vec::new(), first_batch, last_batch };
                self.flush_records(input).await
            };
            let _pending = self.engine.pending_uploads.add_upload();
            self.retry_until_done("flush", upload).await;
            Ok::<_, EngineError>(rows)
        };
        let rows = tokio::select! {
            biased;
            rows = flush => rows?,
            () = self.slow_writers_while_behind() => return Err(EngineError::Fenced),
        };
        self.rows.release_flush_rows(rows).await;
        self.commit_wakeup.notify_one();
        Ok(())
    }

    /// Slows writers once later writes have used half of their room. It ends only by fencing.
    async fn slow_writers_while_behind(&self) {
        let pool = &self.engine.memtable_memory;
        while self.rows.measure_unflushed().log_bytes < self.engine.config.memtable_bytes / 2
            && pool.get_used_bytes() < pool.get_limit_bytes() / 6 * 5
        {
            if self.progress.wait_for_batch(self.progress.get_visible_batch() + 1).await.is_err() {
                return;
            }
        }
        let _token = self.engine.slow_writers(crate::Backlog::Flush);
        self.wait_until_fenced().await;
    }

    async fn flush_records(self: &Arc<Self>, mut input: FlushInput) -> Result<(), EngineError> {
        self.ledger.add_expiry_entries(&mut input, &*self.get_tree()?, self.get_time_ms()).await;
        let (uploads, last_batch) = (self.create_upload_scope(), input.last_batch);
        let edit = self.get_tree()?.flush(uploads.clone(), input).await?;
        self.publish_change(Change::Tree {
            edit,
            uploads,
            flushed_through_batch: Some(last_batch),
        })
        .await?;
        self.engine.counters.flushes_total.inc();
        Ok(())
    }

    /// Waits until every write that has been evaluated is in a sorted run.
    pub async fn flush_memtable(&self) -> Result<(), EngineError> {
        let batch = self.wait_for_queued_writes().await?;
        self.request_flush(batch);
        self.wait_until_published(|published| published.manifest.get_flushed_batch() >= batch).await
    }
}
