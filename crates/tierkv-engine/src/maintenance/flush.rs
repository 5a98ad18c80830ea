//! Turning the memtable into a sorted run.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tierkv_format::{Manifest, Position};
use tierkv_runtime::Placement;
use tierkv_tree::FlushInput;

use crate::commit::Change;
use crate::error::EngineError;
use crate::memtable::Memtable;
use crate::namespace::Namespace;
use crate::sorted_batch::merge_batches;

/// A memtable is flushed after this long without a commit, so that a takeover has less to replay.
const IDLE_FLUSH_DELAY: Duration = Duration::from_secs(60);

impl Namespace {
    /// Returns whether commits must wait for a flush, which is then due or running.
    pub(crate) fn is_memtable_full(&self) -> bool {
        let (config, pool) = (&self.engine.config, &self.engine.memtable_memory);
        let log_count = self.get_published().logs.len();
        let active_bytes =
            self.visible.read().as_ref().map_or(0, |visible| visible.active.get_byte_count());
        log_count >= config.flush_log_count * 3
            || active_bytes >= config.memtable_bytes
            || (log_count > 0 && pool.get_used_bytes() >= pool.get_limit_bytes())
    }

    /// Freezes the active memtable if a flush is due. Only the commit task calls it, between swaps,
    /// so the memtable holds exactly the log segments of `manifest`.
    pub(crate) fn start_flush_if_due(self: &Arc<Self>, manifest: &Manifest) {
        let (config, pool) = (&self.engine.config, &self.engine.memtable_memory);
        let Some(first_log) = manifest.logs.first() else { return };
        let share_bytes = pool.get_limit_bytes() / self.engine.namespaces.lock().len().max(1);
        let guard = self.visible.read();
        let Some(visible) = guard.as_ref().filter(|visible| visible.frozen.is_none()) else {
            return;
        };
        let is_due = manifest.logs.len() >= config.flush_log_count
            || visible.active.get_byte_count() >= config.memtable_bytes.min(share_bytes / 2)
            || pool.get_used_bytes() >= pool.get_limit_bytes()
            || first_log.batch <= self.requested_flush_batch.load(Ordering::SeqCst);
        if !is_due {
            return;
        }
        let next = Memtable::new(pool, visible.active.get_key_count());
        drop(guard);
        let mut guard = self.visible.write();
        let Some(visible) = guard.as_mut() else { return };
        let memtable = Arc::new(std::mem::replace(&mut visible.active, next));
        visible.frozen = Some(memtable.clone());
        let (first_batch, last_batch) = (first_log.batch, manifest.last_batch);
        drop(guard);

        let namespace = self.clone();
        self.spawn_task(Placement::Background, async move {
            // A bounded run count bounds the manifest and the cost of a read.
            let has_room = |_: &_| namespace.get_tree().is_ok_and(|tree| tree.get_debt() < 1.0);
            let _ = namespace.wait_until_published(has_room).await;
            let create_input = || {
                let mut records = merge_batches(memtable.get_batches(), 0..=Position::MAX);
                namespace.ledger.set_entry_times(&mut records);
                FlushInput { records, damage: Vec::new(), first_batch, last_batch }
            };
            namespace.retry_until_done("flush", || namespace.flush_records(create_input())).await;
        });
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
