//! Removing the bytes of deleted, overwritten and expired data before `erasure_deadline`.
//!
//! A cycle that starts at time T erases everything that died before T minus a quarter of the
//! deadline. The lag keeps the replies of recent request IDs, which are copies of user data too.
//! Cycles start when the merged time is 55% to 70% of the deadline old, depending on the namespace.
//!
//! One task merges the runs and publishes its progress. Another confirms that every replaced copy
//! is gone. So a copy that cannot be removed neither delays the next merge nor repeats the last.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use async_trait::async_trait;
use tierkv_format::id::{STREAM_LOG_PREFIX, list_segment_prefixes};
use tierkv_format::key::get_table_hash;
use tierkv_format::manifest::ErasureProgress;
use tierkv_format::{Manifest, NamespaceId, StreamId};
use tierkv_runtime::TaskClass;
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tierkv_store::MAX_REQUEST_LIFETIME;
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

use super::compaction::FullCompactionRequest;
use crate::commit::Change;
use crate::engine::Engine;
use crate::error::EngineError;
use crate::namespace::Namespace;
use crate::settings::ClusterSettings;

/// Reaches the caches of other nodes.
#[async_trait]
pub trait PeerPurger: Send + Sync {
    /// Returns true only if every registered node that is not forgotten finished
    /// [`crate::Engine::purge_caches`] and [`crate::Engine::fence_late_uploads`] for `namespace`,
    /// starting after this call began.
    async fn purge_peers(&self, namespace: NamespaceId) -> bool;
}

/// Returns the time that becomes `erased_before_ms` once all replaced copies are gone.
fn get_unconfirmed_ms(manifest: &Manifest) -> Option<u64> {
    let cleaned_before_ms = manifest.erasure_progress?.cleaned_before_ms;
    (cleaned_before_ms > manifest.erased_before_ms).then_some(cleaned_before_ms)
}

/// Returns the streams that may hold data which the last merge discarded. An attachment that ended
/// without a batch counts too, because a log with a write that never applied may have been uploaded.
fn list_erased_streams(manifest: &Manifest) -> Vec<StreamId> {
    let last_batch = manifest.erasure_progress.unwrap_or_default().cleaned_through_batch;
    let mut streams = manifest.list_streams(last_batch + 1);
    streams.retain(|_| !is_bug_planted("erasure_ignores_streams"));
    streams
}

impl Engine {
    /// Records that this node had no earlier process, so that erasure does not wait for its uploads.
    pub fn mark_first_process(&self) {
        self.is_first_process.store(true, Ordering::SeqCst);
    }

    /// Returns how long erasure waits after the end of a process, whose unresolved uploads nobody can
    /// fence. A long deadline has that time in its confirmation delay.
    pub fn get_ended_process_delay(&self) -> Duration {
        let window = self.config.late_upload_window;
        let is_needed = self.get_settings().get_erasure_confirmation_delay() < window;
        if is_needed { window } else { Duration::ZERO }
    }

    /// A jump of either the monotonic clock or the validated time does not raise the result.
    fn measure_uptime(&self) -> Duration {
        match is_bug_planted("erasure_trusts_monotonic_clock") {
            true => self.start_time.elapsed(),
            false => self.start_time.elapsed().min(self.time_source.get_validated_uptime()),
        }
    }

    /// Returns once the validated time confirms the waits since `start_time`, when it was `start_ms`.
    async fn confirm_elapsed_time(&self, start_time: tokio::time::Instant, start_ms: u64) {
        let elapsed = start_time.elapsed();
        while !is_bug_planted("erasure_trusts_monotonic_clock") {
            // No wait is longer than this, however far the monotonic clock has jumped.
            let max_wait =
                self.get_settings().erasure_deadline + 2 * self.config.late_upload_window;
            let confirmed_ms = self.time_source.get_time().now_ms.saturating_sub(start_ms);
            let remaining =
                elapsed.min(max_wait).saturating_sub(Duration::from_millis(confirmed_ms));
            if remaining.as_millis() == 0 {
                return;
            }
            tokio::time::sleep(remaining.min(self.get_settings().get_erasure_check_interval()))
                .await;
        }
    }

    /// Makes sure that no abandoned upload of this process or its predecessor creates a deleted object
    /// of `namespace` after erasure's wait for late uploads.
    pub async fn fence_late_uploads(&self, namespace: NamespaceId) -> Result<(), EngineError> {
        if !self.is_first_process.load(Ordering::SeqCst)
            && self.measure_uptime() < self.get_ended_process_delay()
        {
            return Err(EngineError::Timeout("the wait for the uploads of an earlier process"));
        } else if self.get_settings().get_max_upload_delay() >= MAX_REQUEST_LIFETIME
            || is_bug_planted("no_upload_fence")
        {
            return Ok(());
        }
        let prefixes = list_segment_prefixes(namespace).chain([STREAM_LOG_PREFIX.into()]);
        Ok(self.store.fence_unresolved_uploads(&Vec::from_iter(prefixes)).await?)
    }
}

impl Namespace {
    pub(super) async fn run_erasure_merges(
        self: Arc<Self>,
        compactor: mpsc::Sender<FullCompactionRequest>,
    ) {
        let phase = (get_table_hash(u64::from(self.id) + 1) % 1000) as f64 / 1000.0;
        loop {
            let start_age =
                self.engine.get_settings().erasure_deadline.mul_f64(0.55 + 0.15 * phase);
            let merged_before_ms = {
                let manifest = self.get_published();
                manifest
                    .erasure_progress
                    .unwrap_or_default()
                    .merged_before_ms
                    .max(manifest.erased_before_ms)
            };
            if self.get_time_ms().saturating_sub(merged_before_ms) >= start_age.as_millis() as u64 {
                let progress =
                    self.retry_until_done("erasure", || self.merge_dead_data(&compactor)).await;
                let is_confirmation_blocked = get_unconfirmed_ms(&self.get_published()).is_some();
                let _ = self.publish_change(Change::ErasureProgress(progress)).await;
                if is_confirmation_blocked || progress.cleaned_before_ms < progress.merged_before_ms
                {
                    self.remove_unconfirmed_copies().await;
                }
            }
            self.engine.sleep_by_settings(ClusterSettings::get_erasure_check_interval).await;
        }
    }

    /// Rewrites the runs without dead data, unless they have none.
    async fn merge_dead_data(
        self: &Arc<Self>,
        compactor: &mpsc::Sender<FullCompactionRequest>,
    ) -> Result<ErasureProgress, EngineError> {
        self.publish_barrier().await?;
        let retention = self.get_retention();
        // A later ingest has every version that this cycle discards below its barrier.
        self.wait_for_earlier_ingests().await?;
        let withdrawal_count = self.get_tree()?.get_withdrawal_count();
        self.flush_memtable().await?;
        let flushed_batch = self.get_published().get_flushed_batch();
        self.delete_expired_snapshots().await?;
        // A snapshot is older than the cutoff only if `erasure_deadline` has just been raised (K4).
        let mut erasure_ms = (self.get_published().tree.barriers.iter())
            .filter(|_| !is_bug_planted("erasure_passes_snapshot"))
            .fold(retention.reply_cutoff_ms, |time_ms, barrier| time_ms.min(barrier.start_ms));
        if self.get_tree()?.needs_erasure(retention) {
            let (sender, receiver) = oneshot::channel();
            compactor
                .send(FullCompactionRequest { erasure_ms, sender })
                .await
                .map_err(|_| EngineError::Fenced)?;
            erasure_ms = receiver.await.map_err(|_| EngineError::Fenced)?;
        }
        let mut progress = self.get_published().erasure_progress.unwrap_or_default();
        progress.merged_before_ms = progress.merged_before_ms.max(erasure_ms);
        // A damaged object is kept, and may hold dead data. So may a run whose damage was just withdrawn.
        let tree = self.get_tree()?;
        if tree.get_damage().is_empty() && tree.get_withdrawal_count() == withdrawal_count {
            progress.cleaned_before_ms = progress.cleaned_before_ms.max(erasure_ms);
            progress.cleaned_through_batch = flushed_batch;
        }
        Ok(progress)
    }

    /// Removes what it can of a cycle's copies, although that cycle cannot be confirmed yet.
    async fn remove_unconfirmed_copies(&self) {
        record_probe("engine.erasure_cycle_unconfirmed");
        // Retries of a failing listing must not delay the next merge.
        let scan = async {
            let scan_timeout = self.engine.get_settings().erasure_deadline / 8;
            let result = timeout(scan_timeout, self.retire_orphans()).await;
            result.unwrap_or(Err(EngineError::Timeout("an orphan scan")))
        };
        for result in [self.purge_local_caches().await, scan.await] {
            if let Err(error) = result {
                self.report_error("erasure", &error, 1);
            }
        }
    }

    pub(super) async fn run_erasure_confirmations(self: Arc<Self>, purger: Arc<dyn PeerPurger>) {
        let get_target_ms = || get_unconfirmed_ms(&self.get_published());
        if let Some(target_ms) =
            get_target_ms().filter(|_| is_bug_planted("successor_skips_erasure_confirmation"))
        {
            let _ = self.publish_change(Change::ErasedBefore(target_ms, Vec::new())).await;
        }
        let mut has_restarted = false;
        while self
            .wait_until_published(|published| get_unconfirmed_ms(&published.manifest).is_some())
            .await
            .is_ok()
            && let Some(target_ms) = get_target_ms()
        {
            let streams = list_erased_streams(&self.get_published());
            self.remove_local_copies(&streams).await;
            // Confirming a later merge covers this one. Slow cycles would restart forever, so only once.
            has_restarted = !has_restarted && get_target_ms() != Some(target_ms);
            if has_restarted {
                continue;
            }
            loop {
                // Frequent ingests delay a part of the target, and never all confirmations.
                let confirmed_ms = target_ms.min(self.get_settled_ingest_ms());
                let min_step_ms = self.engine.get_settings().get_reply_retention_ms();
                let min_confirmed_ms = self.get_published().erased_before_ms + min_step_ms;
                if confirmed_ms >= target_ms.min(min_confirmed_ms)
                    && !self.engine.store.is_bucket_versioned()
                    && !self.has_unevicted_objects()
                    && !self.may_abandoned_ingest_upload()
                    && self.engine.fence_late_uploads(self.id).await.is_ok()
                    && purger.purge_peers(self.id).await
                {
                    self.wait_for_journal_uploads().await;
                    let start_time = tokio::time::Instant::now();
                    let start_ms = self.engine.time_source.get_time().now_ms;
                    // Every former owner is fenced now, because it has purged its caches. An upload
                    // that it had already sent can still apply.
                    self.engine
                        .sleep_by_settings(ClusterSettings::get_erasure_confirmation_delay)
                        .await;
                    self.wait_for_tool_uploads(start_time).await;
                    self.engine.confirm_elapsed_time(start_time, start_ms).await;
                    self.delete_unnamed_objects(&streams).await;
                    self.wait_for_backup_erasure(confirmed_ms).await;
                    record_probe("engine.erasure_completed");
                    let _ = self
                        .publish_change(Change::ErasedBefore(confirmed_ms, streams.clone()))
                        .await;
                }
                self.engine.sleep_by_settings(ClusterSettings::get_erasure_check_interval).await;
                if get_target_ms() != Some(target_ms) {
                    break;
                }
            }
        }
    }

    /// Returns once the store and this node's caches hold nothing that a finished merge replaced.
    async fn remove_local_copies(&self, streams: &[StreamId]) {
        let purge_store = async {
            // With the swap that published the merge, this replaces both manifest objects, and with
            // them any embedded batch.
            self.retry_until_done("erasure", || self.publish_barrier()).await;
            self.delete_unnamed_objects(streams).await;
        };
        let purge_caches = || self.retry_until_done("erasure", || self.purge_local_caches());
        futures::future::join(purge_store, purge_caches()).await;
        // A read that pinned a replaced object may have filled the caches meanwhile.
        purge_caches().await;
    }

    async fn delete_unnamed_objects(&self, streams: &[StreamId]) {
        let collections = streams.iter().map(|stream| self.engine.collect_stream(*stream));
        let collections = futures::future::join_all(Vec::from_iter(collections));
        futures::future::join(self.delete_orphans(), collections).await;
        self.retry_until_done("erasure", || self.delete_late_journal()).await;
    }

    async fn delete_orphans(&self) {
        let scan = |prefixes: Vec<String>| async move {
            let attempt = || async {
                let scan = self.retire_orphans_under(&prefixes, prefixes.len()).await?;
                match scan.later_epoch_key {
                    Some(object) => Err(EngineError::LaterEpochObject { object }),
                    None => Ok(scan.orphan_prefixes),
                }
            };
            self.retry_until_done("erasure", attempt).await
        };
        let mut prefixes = Vec::from_iter(list_segment_prefixes(self.id));
        scan(prefixes.clone()).await;
        // One listing can omit or misspell an orphan, so a further one must show no other.
        while !prefixes.is_empty() {
            prefixes = scan(prefixes).await;
        }
        self.wait_for_deletions().await;
    }

    /// Removes replaced segments from the caches, and expired rows and deleted keys from the row cache.
    async fn purge_local_caches(&self) -> Result<(), EngineError> {
        let (rows, now_ms) = (self.rows.clone(), self.get_retention().now_ms);
        let purge = async move { rows.remove_dead_rows(now_ms).await };
        self.engine.env.spawn(TaskClass::Background, purge).await;
        self.engine.retain_cached_segments(self.id, &*self.get_tree()?).await
    }
}
