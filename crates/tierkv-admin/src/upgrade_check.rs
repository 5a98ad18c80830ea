//! Refuses an upgrade that would turn existing damage into refused writes.

use anyhow::{Context, Result, anyhow, ensure};
use tierkv_engine::{ClusterSettings, read_head};
use tierkv_format::{Feature, FeatureSet, Manifest, NamespaceId};

use crate::Admin;
use crate::backup::retry_step;
use crate::owners::run_phase;
use crate::upgrade_markers::Marker;

const CONCURRENT_NAMESPACE_COUNT: usize = 32;
const REPAIR_ADVICE: &str = "run `tierkv verify` and `tierkv repair` first";

impl Admin {
    async fn check_tables(&self, namespace: NamespaceId, markers: &[Marker]) -> Result<()> {
        let head = read_head(&self.store, namespace).await?.manifest;
        let mut ranges = head.tree.runs.iter().flat_map(|run| &run.damage);
        ensure!(ranges.all(|range| range.is_dropped), "it has damaged ranges; {REPAIR_ADVICE}");
        let markers = markers.iter().filter(|(marked, _)| *marked == u64::from(namespace));
        let repair_times = head.lost_erasures.iter().map(|range| range.repair_ms);
        if let Some(repair_ms) = repair_times.chain(markers.map(|(_, time_ms)| *time_ms)).max() {
            let settings = ClusterSettings::default().apply_stored(&self.cluster_record.settings);
            let age_ms = self.store.read_validated_time_ms().await?.saturating_sub(repair_ms);
            ensure!(
                u128::from(age_ms) >= settings.erase_block.as_millis(),
                "a repair within erase_block may have dropped records of ERASE; upgrade once erase_block \
                 has passed, or repeat the erasures, stop all nodes, and run \
                 `tierkv repair --end-erase-blocks --apply`"
            );
        }
        let tables = Manifest { logs: Vec::new(), ..Manifest::clone(&head) };
        let result = self.check_copied_objects(&tables).await;
        result.map_err(|error| anyhow!("{error:#}; {REPAIR_ADVICE}"))
    }

    /// Fails if `features` starts the erase blocks beside recorded damage, a missing table or a recently
    /// dropped range. Each may hold an ERASE, so writes that create a key in it would then fail (B2, B7).
    pub async fn check_upgrade(&self, features: FeatureSet) -> Result<()> {
        let record = &self.cluster_record;
        if features.contains(Feature::EraseBlocks)
            && !record.features.contains(Feature::EraseBlocks)
        {
            let markers = &retry_step(|| self.list_lost_erasures()).await?;
            let check = |namespace| retry_step(move || self.check_tables(namespace, markers));
            run_phase(record.namespace_count, CONCURRENT_NAMESPACE_COUNT, drop, check)
                .await
                .context("after the upgrade, writes into a damaged range would fail")?;
        }
        Ok(())
    }
}
