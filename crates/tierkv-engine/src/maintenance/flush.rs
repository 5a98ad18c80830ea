//! Turning the dirty rows into a sorted run.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::FutureExt;
use tierkv_format::Manifest;
use tierkv_runtime::Placement;
use tierkv_tree::FlushInput;

use crate::commit::Change;
use crate::error::EngineError;
use crate::namespace::Namespace;

/// Rows are flushed after this long without a commit, so that a takeover has less to replay.
const IDLE_FLUSH_DELAY: Duration = Duration::from_secs(60);

impl Namespace {
    /// Returns whether commits must wait for a flush, which is then due or running.
    pub(crate) fn is_memtable_full(&self) -> bool {
        let (config, pool) = (&self.engine.config, &self.engine.memtable_memory);
        let (log_count, size) = (self.get_published().logs.len(), self.rows.measure_unflushed());
        log_count >= config.flush_log_count * 3
            || size.log_bytes >= config.memtable_bytes
            || (size.batch_count > 0 && pool.get_used_bytes() >= pool.get_limit_bytes())
    }

    /// Returns whether the unflushed rows are large enough for a flush, and no flush is running.
    fn is_flush_due(&self, is_requested: bool) -> bool {
        let (pool, size) = (&self.engine.memtable_memory, self.rows.measure_unflushed());
        let (used_bytes, limit_bytes) = (pool.get_used_bytes(), pool.get_limit_bytes());
        // A flush copies its short rows, and later writes need room until it ends.
        let is_memory_low = || {
            used_bytes >= limit_bytes / 3
                && size.memory_bytes * self.engine.namespaces.lock().len() >= used_bytes
        };
        !size.is_flush_running
            && (is_requested
                || size.log_bytes >= self.engine.config.memtable_bytes
                || used_bytes >= limit_bytes
                || is_memory_low())
    }

    /// Only the commit task calls it, between swaps, so the logs of `manifest` are all visible.
    pub(crate) fn start_flush_if_due(self: &Arc<Self>, manifest: &Manifest) {
        let Some(first_batch) = manifest.logs.first().map(|log| log.batch) else { return };
        let is_requested = manifest.logs.len() >= self.engine.config.flush_log_count
            || first_batch <= self.requested_flush_batch.load(Ordering::SeqCst);
        if self.is_flush_due(is_requested) {
            let last_batch = self.rows.begin_flush(0);
            let flush = self.clone().run_flush(first_batch, last_batch);
            self.spawn_task(Placement::Background, flush.map(drop));
        }
    }

    /// Fails only if the namespace is fenced.
    async fn run_flush(
        self: Arc<Self>,
        first_batch: u64,
        last_batch: u64,
    ) -> Result<(), EngineError> {
        self.progress.wait_for_batch(last_batch).await.map_err(|_| EngineError::Fenced)?;
        let flush = async {
            let rows =
                self.rows.collect_flush_rows(last_batch, &self.engine.memtable_memory).await?;
            // A bounded run count bounds the manifest and the cost of a read.
            let has_room = |_: &_| self.get_tree().is_ok_and(|tree| tree.get_debt() < 1.0);
            self.wait_until_published(has_room).await?;
            let upload = || async {
                let records =
                    rows.list_records(|records| self.ledger.set_entry_times(records)).await;
                let input = FlushInput { records, damage: Vec::new(), first_batch, last_batch };
                self.flush_records(input).await
            };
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

    async fn flush_records(self: &Arc<Self>, input: FlushInput) -> Result<(), EngineError> {
        let (uploads, last_batch) = (self.create_upload_scope(), input.last_batch);
        let edit = self.get_tree()?.flush(uploads.clone(), input).await?;
        self.publish_change(Change::Tree {
            edit,
            uploads,
            flushed_through_batch: Some(last_batch),
        })
        .await?;
        self.engine.counters.flushes.add(1);
        Ok(())
    }

    /// Waits until every write that has been evaluated is in a sorted run.
    pub async fn flush_memtable(&self) -> Result<(), EngineError> {
        let batch = self.wait_for_queued_writes().await?;
        self.requested_flush_batch.fetch_max(batch, Ordering::SeqCst);
        self.commit_wakeup.notify_one();
        self.wait_until_published(|published| {
            let manifest = &published.manifest;
            manifest.last_batch >= batch
                && manifest.logs.first().is_none_or(|log| log.batch > batch)
        })
        .await
    }

    pub(super) async fn run_idle_flushes(self: Arc<Self>) {
        loop {
            let last_batch = self.get_published().last_batch;
            tokio::time::sleep(IDLE_FLUSH_DELAY).await;
            if self.get_published().last_batch == last_batch {
                let _ = self.flush_memtable().await;
            }
        }
    }
}
