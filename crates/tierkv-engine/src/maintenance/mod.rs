//! The background work of an owner. All of it is harmless on a paused former owner.

mod collector;
mod compaction;
mod damage;
mod deleter;
mod erasure;
mod flush;
pub(crate) mod flush_limit;
mod garbage_planner;
mod idle_flush;
mod idle_large_values;
mod log_merge;
mod log_recovery;
mod merge_delay;
mod outage_wait;
mod periodic;
pub(crate) mod scrub_limit;

use std::sync::Arc;
use std::time::Duration;

pub(crate) use collector::{Collector, UploadScope};
pub(crate) use deleter::Deleter;
pub use erasure::PeerPurger;
use futures::FutureExt;
use tierkv_runtime::TaskClass;
use tierkv_tree::TreeEdit;

use crate::backoff::Backoff;
use crate::commit::Change;
use crate::error::EngineError;
use crate::namespace::Namespace;

impl Namespace {
    pub(crate) fn start_maintenance(self: &Arc<Self>, purger: Arc<dyn PeerPurger>) {
        let (full_compaction_sender, full_compaction_receiver) = tokio::sync::mpsc::channel(1);
        self.spawn_task(TaskClass::Control, self.clone().run_idle_flushes());
        self.spawn_task(TaskClass::Control, self.clone().run_compactions(full_compaction_receiver));
        self.spawn_task(TaskClass::Control, self.clone().run_deletions());
        self.spawn_task(TaskClass::Control, self.clone().run_orphan_scans());
        self.spawn_task(
            TaskClass::Control,
            self.clone().run_erasure_merges(full_compaction_sender),
        );
        self.spawn_task(TaskClass::Control, self.clone().run_log_recovery());
        self.spawn_task(TaskClass::Control, self.clone().run_erasure_confirmations(purger));
        self.spawn_task(TaskClass::Control, self.clone().start_ledger().map(drop));
        self.spawn_task(TaskClass::Control, self.clone().publish_missed_times().map(drop));
        self.spawn_task(TaskClass::Control, self.clone().run_snapshot_schedule().map(drop));
        self.spawn_task(TaskClass::Control, self.clone().announce_backups());
        self.start_periodic_tasks();
        self.resume_ingest();
        self.spawn_task(TaskClass::Control, self.clone().finish_inherited_drop());
        if self.id == 0 {
            self.spawn_task(TaskClass::Control, self.clone().run_stream_scans());
        }
        let manifest = self.get_published();
        if manifest.logs.iter().any(|log| log.segment.id.get_stream().is_some()) {
            self.request_flush(manifest.last_batch);
        }
        for stream in manifest.list_streams(u64::MAX) {
            let engine = self.engine.clone();
            self.spawn_task(TaskClass::Control, async move {
                // The other namespaces of the stream need that long for their takeovers and flushes.
                tokio::time::sleep(engine.get_gc_grace().min(Duration::from_secs(5))).await;
                engine.collect_stream(stream).await;
            });
        }
    }

    pub(crate) async fn publish_edit(
        &self,
        edit: TreeEdit,
        uploads: Arc<UploadScope>,
    ) -> Result<(), EngineError> {
        self.publish_change(Change::Tree { edit, uploads, flushed_through_batch: None }).await
    }

    /// Repeats `attempt` with backoff until it succeeds. Fencing cancels the calling task.
    pub(crate) async fn retry_until_done<T, F>(
        &self,
        operation: &'static str,
        mut attempt: impl FnMut() -> F,
    ) -> T
    where
        F: Future<Output = Result<T, EngineError>>,
    {
        let mut backoff = Backoff::new(Duration::from_secs(5));
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            // An idle task does not keep the memory of an attempt.
            match Box::pin(attempt()).await {
                Ok(output) => return output,
                Err(error) => self.report_error(operation, &error, attempt_count),
            }
            backoff.wait(&self.engine.env).await;
        }
    }

    pub(crate) fn report_error(
        &self,
        operation: &'static str,
        error: &EngineError,
        attempt_count: u64,
    ) {
        if self.is_serving() {
            self.engine.counters.maintenance_errors_total.inc();
            if attempt_count.is_power_of_two() {
                tracing::warn!(namespace = self.id, operation, attempt_count, %error, "background work failed");
            }
        }
    }
}
