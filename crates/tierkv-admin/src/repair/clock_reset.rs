//! Lowers a namespace clock that is in the future, and the times that were derived from it.

use std::sync::Arc;

use anyhow::{Result, ensure};
use tierkv_engine::{EpochAllocator, MAX_CLOCK_LEAD_MS};
use tierkv_format::{Manifest, NamespaceId, Retention};
use tierkv_tree::TreeEdit;

use crate::Admin;

pub(super) fn describe_clock_step(lead_ms: u64, resets_clock: bool) -> String {
    let outcome = match resets_clock {
        true => {
            "rewrite the namespace without the data that is expired by that clock, and lower it. A TTL \
             that was set meanwhile ends that much LATE, and earlier request IDs get EXPIREDID"
        }
        false => "commands that depend on a TTL fail unless --reset-clock lowers it",
    };
    format!("its clock is {} s in the future: {outcome}", lead_ms / 1000)
}

impl Admin {
    /// Returns how far the clock of `manifest` is in the future, unless that is tolerated.
    pub(super) async fn measure_clock_lead_ms(&self, manifest: &Manifest) -> Result<Option<u64>> {
        let lead_ms = manifest.clock_ms.saturating_sub(self.store.read_validated_time_ms().await?);
        Ok((lead_ms > MAX_CLOCK_LEAD_MS).then_some(lead_ms))
    }

    pub(super) async fn reset_clock(
        &self,
        manifest: &mut Manifest,
        allocator: Arc<EpochAllocator>,
        now_ms: u64,
    ) -> Result<()> {
        // The record of any earlier request ID may be dropped, so the floor cannot fall below now.
        manifest.request_floor_ms = manifest.request_floor_ms.min(now_ms);
        self.discard_expired_data(manifest, allocator, now_ms).await?;
        // Deletes that wait for erasure keep their age.
        let lead_ms = manifest.clock_ms.saturating_sub(now_ms);
        manifest.erased_before_ms = manifest.erased_before_ms.saturating_sub(lead_ms);
        manifest.erasure_progress = None;
        for ingest in manifest.abandoned_ingest.iter_mut().chain(&mut manifest.committed_ingest) {
            ingest.start_ms = ingest.start_ms.min(now_ms);
        }
        if let Some(ledger) = &mut manifest.ledger {
            ledger.floor_ms = ledger.floor_ms.filter(|floor_ms| *floor_ms <= now_ms);
            ledger.migration_floor_ms =
                ledger.migration_floor_ms.map(|time_ms| time_ms.min(now_ms));
            // Any TTL may have elapsed during these imports.
            ledger.tracked_imports.iter_mut().for_each(|import| import.start_ms = 0);
            // The next owner's covers all batches, and so limits the times of their receipts.
            ledger.covering_commit = None;
            ledger.start_ms = ledger.start_ms.min(now_ms);
            ledger.cleared_ms =
                ledger.cleared_ms.map(|time_ms| time_ms.min(now_ms + MAX_CLOCK_LEAD_MS));
        }
        manifest.clock_ms = now_ms;
        Ok(())
    }

    /// Clients may have seen this data as absent, so it must not return with the earlier clock.
    async fn discard_expired_data(
        &self,
        manifest: &mut Manifest,
        allocator: Arc<EpochAllocator>,
        now_ms: u64,
    ) -> Result<()> {
        let namespace = manifest.namespace as NamespaceId;
        let retention = Retention {
            now_ms: manifest.clock_ms,
            // A reply that was recorded in the future would outlive the erasure deadline.
            reply_cutoff_ms: u64::MAX,
            max_ledger_ms: Some(now_ms + MAX_CLOCK_LEAD_MS),
            ..Retention::default()
        };
        let mut tree = self.open_tree(namespace, manifest);
        // A barrier would keep the merge from including all runs.
        tree = tree.apply(&TreeEdit::remove_barriers(
            tree.get_barriers().iter().map(|barrier| barrier.id),
        ))?;
        if let Some(ingest) = tree.get_open_ingest() {
            tree = tree.apply(&TreeEdit::abort_ingest(ingest.id))?;
        }
        if !manifest.logs.is_empty() {
            tree = self.flush_logs(manifest, &tree, allocator.clone()).await?;
        }
        ensure!(
            tree.get_damage().is_empty(),
            "its damaged objects may hold expired keys; restore them, or add --drop-damaged to --reset-clock"
        );
        if let Some(compaction) = tree.plan_full_compaction() {
            while let Some(edit) = compaction.run_step(&tree, allocator.clone(), retention).await? {
                tree = tree.apply(&edit)?;
            }
        }
        ensure!(
            !tree.needs_erasure(retention),
            "expired data remains after the merge; run `tierkv verify`"
        );
        manifest.set_tree(tree.get_manifest());
        Ok(())
    }
}
