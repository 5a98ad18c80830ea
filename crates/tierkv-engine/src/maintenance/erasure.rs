//! Removing the bytes of deleted, overwritten and expired data before `erasure_deadline`.
//!
//! A cycle that starts at time T erases everything that died before T minus a quarter of the
//! deadline. The lag keeps the replies of recent request IDs, which are copies of user data too.
//! Cycles start when the erased time is 55% to 70% of the deadline old, depending on the namespace.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use tierkv_format::key::get_table_hash;
use tierkv_format::{NamespaceId, RecordKind, Retention};
use tierkv_runtime::Placement;
use tierkv_runtime::instrument::record_probe;
use tokio::sync::{mpsc, oneshot};

use super::compaction::FullCompactionRequest;
use crate::commit::Change;
use crate::error::EngineError;
use crate::namespace::Namespace;

/// Reaches the caches of other nodes.
#[async_trait]
pub trait PeerPurger: Send + Sync {
    /// Returns true only if every registered node that is not forgotten finished
    /// [`crate::Engine::purge_caches`] for `namespace`, starting after this call began.
    async fn purge_peers(&self, namespace: NamespaceId) -> bool;
}

impl Namespace {
    pub(super) async fn run_erasure(
        self: Arc<Self>,
        purger: Arc<dyn PeerPurger>,
        compactor: mpsc::Sender<FullCompactionRequest>,
    ) {
        let phase = (get_table_hash(u64::from(self.id) + 1) % 1000) as f64 / 1000.0;
        // This advances even while a peer is unreachable, which only delays the published time.
        let mut locally_erased_ms = self.get_published().erased_before_ms;
        let mut is_complete = true;
        loop {
            let deadline = self.engine.get_settings().erasure_deadline;
            let start_age_ms = deadline.mul_f64(0.55 + 0.15 * phase).as_millis() as u64;
            if self.get_time_ms().saturating_sub(locally_erased_ms) >= start_age_ms {
                (locally_erased_ms, is_complete) =
                    self.retry_until_done("erasure", || self.erase_locally(&compactor)).await;
            }
            if is_complete
                && locally_erased_ms > self.get_published().erased_before_ms
                && !self.has_unevicted_objects()
                && purger.purge_peers(self.id).await
            {
                self.retry_until_done("erasure", || self.delete_late_uploads()).await;
                record_probe("engine.erasure_completed");
                let _ = self.publish_change(Change::ErasedBefore(locally_erased_ms)).await;
            }
            self.engine
                .sleep_by_settings(|settings| {
                    (settings.erasure_deadline / 64)
                        .clamp(Duration::from_millis(50), Duration::from_secs(60))
                })
                .await;
        }
    }

    /// Erases dead data from the store and from this node's caches. Returns the time before which
    /// it did, and false if some may remain in a damaged object or in a versioned bucket.
    async fn erase_locally(
        self: &Arc<Self>,
        compactor: &mpsc::Sender<FullCompactionRequest>,
    ) -> Result<(u64, bool), EngineError> {
        self.publish_barrier().await?;
        let retention = self.get_retention();
        self.flush_memtable().await?;
        let mut erasure_ms = retention.reply_cutoff_ms;
        if self.get_tree()?.needs_erasure(retention) {
            let (sender, receiver) = oneshot::channel();
            compactor
                .send(FullCompactionRequest { erasure_ms, sender })
                .await
                .map_err(|_| EngineError::Fenced)?;
            erasure_ms = receiver.await.map_err(|_| EngineError::Fenced)?;
        }
        // Two swaps replace both manifest objects, and with them any embedded batch.
        self.publish_barrier().await?;
        self.publish_barrier().await?;
        self.retire_orphans().await?;
        self.wait_for_deletions().await;

        let tree = self.get_tree()?;
        self.engine.retain_cached_segments(self.id, &tree).await?;
        let is_complete = tree.get_damage().is_empty() && !self.engine.store.is_bucket_versioned();
        drop(tree);
        self.purge_dead_rows(retention).await;
        Ok((erasure_ms, is_complete))
    }

    /// Deletes what the store applied late, and what a former owner uploaded after a pause. Every
    /// former owner is fenced by now, because it has purged its caches.
    async fn delete_late_uploads(&self) -> Result<(), EngineError> {
        self.engine.sleep_by_settings(|settings| settings.get_max_upload_delay()).await;
        self.retire_orphans().await?;
        self.wait_for_deletions().await;
        Ok(())
    }

    /// Removes expired rows, and the keys of deleted ones, from the row cache.
    async fn purge_dead_rows(&self, retention: Retention) {
        let (row_cache, generation) = (self.engine.row_cache.clone(), self.get_generation());
        let purge = async move {
            row_cache.retain(generation, |record| {
                record.get_kind() != RecordKind::Tombstone
                    && !record.has_expired_data(retention.now_ms)
            });
            row_cache.free_removed_rows().await;
        };
        self.engine.env.spawn(Placement::Background, purge).await;
    }
}
