//! Writes a namespace's logs to a run, so that its next owner need not load them.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tierkv_engine::{ClusterSettings, EpochAllocator, MAX_CLOCK_LEAD_MS};
use tierkv_format::{Manifest, NamespaceId};
use tierkv_store::STORE_CLOCK_TOLERANCE_MS;

use super::apply::limit_commit_times;
use crate::Admin;

impl Admin {
    /// Returns whether this process has the key for the ledger entries of a flush (L7).
    pub fn has_ledger_key(&self) -> bool {
        self.ledger_key.map(|key| key.get_fingerprint())
            == self.cluster_record.ledger_key_fingerprint
    }

    /// Replaces the logs of `manifest`, which no owner has, with a run. Their deletes count as up to
    /// [`MAX_CLOCK_LEAD_MS`] after this call, so [`Self::wait_for_clock_lead`] must follow.
    pub(crate) async fn replace_logs_with_run(&self, manifest: &mut Manifest) -> Result<()> {
        let now_ms = self.store.read_validated_time_ms().await?;
        limit_commit_times(manifest, manifest.clock_ms.max(now_ms) + MAX_CLOCK_LEAD_MS);
        let allocator = Arc::new(EpochAllocator { env: self.env.clone(), epoch: manifest.epoch });
        let tree = self.open_tree(manifest.namespace as NamespaceId, manifest);
        manifest.tree = self.flush_logs(manifest, &tree, allocator).await?.get_manifest();
        Ok(())
    }

    /// Returns once the source time of every later export follows the times that a flush has given.
    pub(crate) async fn wait_for_clock_lead(&self) {
        let settings = ClusterSettings::default().apply_stored(&self.cluster_record.settings);
        let lead = Duration::from_millis(MAX_CLOCK_LEAD_MS + STORE_CLOCK_TOLERANCE_MS);
        tokio::time::sleep(lead + settings.max_clock_skew).await;
    }
}
