//! The state that a namespace's own commit task shares with the leader of its stream.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};

use parking_lot::{Mutex, MutexGuard};
use tierkv_runtime::instrument::is_bug_planted;

use super::sequencer::Offer;
use crate::error::EngineError;
use crate::manifest::Head;
use crate::namespace::Namespace;
use crate::write::NextBatch;

#[derive(Default)]
pub(crate) struct CommitState {
    /// The last visible batch that a stream committed. The lock serializes all changes of the rows.
    last_stream_batch: Mutex<u64>,
    /// The feed lacks the state with `last_stream_batch`. It changes only under that lock.
    is_state_unsent: AtomicBool,
    /// Both manifest objects have the batches through this one in runs or merged logs.
    merged_batch: AtomicU64,
    /// A flush is due if this batch or an earlier one is unflushed.
    requested_flush_batch: AtomicU64,
    /// A flush or a merge is due if this batch or an earlier one is in neither a run nor a merged log.
    requested_merge_batch: AtomicU64,
    /// A stream was retired because this batch stayed unflushed.
    overdue_batch: AtomicU64,
    /// A release will follow, so the namespace uses no stream.
    is_leaving: AtomicBool,
}

impl Namespace {
    /// Also feeds the state of the last stream batch, so that no later change overtakes it.
    pub(crate) fn lock_publication(&self) -> MutexGuard<'_, u64> {
        let last_stream_batch = self.commit_state.last_stream_batch.lock();
        if self.commit_state.is_state_unsent.swap(false, SeqCst) {
            self.feed_state();
        }
        last_stream_batch
    }

    /// Returns `None` if `batch` must wait for a flush.
    pub(crate) fn create_offer(&self, batch: NextBatch) -> Option<Offer> {
        let compaction_debt = self.get_tree().ok()?.get_debt().min(1.0);
        (!self.is_memtable_full(batch.is_full)).then_some(Offer {
            namespace: self.id,
            batch,
            compaction_debt,
        })
    }

    /// Makes `batch` visible, which a stream has committed together with `clock_ms`. It does only what
    /// reads wait for, so call [`Self::start_due_flush`] afterwards, which also feeds the replica.
    pub(crate) fn publish_stream_batch(&self, batch: u64, clock_ms: u64) {
        let mut last_stream_batch = self.lock_publication();
        *last_stream_batch = batch;
        if !is_bug_planted("stream_commits_not_counted") {
            self.published.advance_sequence();
        }
        self.publish_batch(batch);
        self.record_commit(batch, clock_ms);
        self.commit_state.is_state_unsent.store(true, SeqCst);
    }

    pub(crate) fn start_due_flush(self: &Arc<Self>) {
        let last_stream_batch = self.lock_publication();
        let manifest = self.get_published();
        let first_batch = manifest.get_flushed_batch() + 1;
        let last_batch = manifest.last_batch.max(*last_stream_batch);
        if first_batch <= last_batch {
            let are_logs_due = manifest.split_merged_logs().1.len()
                >= self.engine.config.flush_log_count
                || manifest.get_merged_batch()
                    < self.commit_state.requested_merge_batch.load(SeqCst);
            let is_requested = first_batch <= self.commit_state.requested_flush_batch.load(SeqCst);
            self.start_flush_if_due(&manifest, is_requested, are_logs_due);
        }
    }

    /// Makes a flush due until `batch` is in a run.
    pub(crate) fn request_flush(&self, batch: u64) {
        if self.commit_state.requested_flush_batch.fetch_max(batch, SeqCst) < batch {
            self.commit_wakeup.notify_one();
        }
    }

    /// Makes a flush or a merge of logs due until the log of the visible `batch` is no longer needed.
    pub(crate) fn request_flush_or_merge(&self, batch: u64) {
        if self.commit_state.requested_merge_batch.fetch_max(batch, SeqCst) < batch {
            self.commit_wakeup.notify_one();
        }
    }

    /// Returns the last batch that both manifest objects have in runs or merged logs.
    pub(crate) fn get_merged_batch(&self) -> u64 {
        self.commit_state.merged_batch.load(SeqCst)
    }

    pub(super) fn record_merged_batch(&self, head: &Head) {
        let older = match is_bug_planted("flushed_after_one_manifest") {
            true => Some(&head.manifest),
            false => head.other.manifest.as_ref(),
        };
        let batch = older.map_or(0, |manifest| manifest.get_merged_batch());
        self.commit_state.merged_batch.fetch_max(batch, SeqCst);
    }

    /// Keeps the namespace from attaching until `batch` is flushed.
    pub(crate) fn mark_flush_as_overdue(&self, batch: u64) {
        self.commit_state.overdue_batch.store(batch, SeqCst);
    }

    pub(super) fn is_flush_overdue(&self) -> bool {
        self.get_merged_batch() < self.commit_state.overdue_batch.load(SeqCst)
    }

    pub(super) fn is_leaving(&self) -> bool {
        self.commit_state.is_leaving.load(SeqCst)
    }

    /// Ends the open attachment, if there is one, and opens no other.
    pub(crate) async fn leave_streams(&self) -> Result<(), EngineError> {
        self.commit_state.is_leaving.store(true, SeqCst);
        self.commit_wakeup.notify_one();
        self.wait_until_published(|published| published.manifest.get_open_attachment().is_none())
            .await
    }

    /// Flushes the batches that are in a stream while the namespace still serves, so that a release
    /// affects no other namespace and the successor reads no shared log. The caller bounds the wait.
    pub async fn prepare_release(&self) -> Result<(), EngineError> {
        self.leave_streams().await?;
        let batch = *self.lock_publication();
        self.request_flush(batch);
        self.wait_until_published(|published| published.manifest.get_flushed_batch() >= batch).await
    }
}
