//! Gives a namespace that no node has ever owned a run that was built offline.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use tierkv_engine::EpochAllocator;
use tierkv_format::{Manifest, NamespaceId, RunInfo, RunPart, SlotMap};
use tierkv_tree::SegmentAllocator;

use crate::Admin;
use crate::manifests::ManifestPair;

/// Above zero, so that `init` never creates another hash seed for the stored keys.
const INITIAL_EPOCH: u64 = 1;

impl Admin {
    pub fn create_initial_allocator(&self) -> Arc<dyn SegmentAllocator> {
        Arc::new(EpochAllocator { env: self.env.clone(), epoch: INITIAL_EPOCH })
    }

    async fn read_unused_manifests(
        &self,
        namespace: NamespaceId,
    ) -> Result<(Manifest, ManifestPair)> {
        let pair = self.read_manifest_pair(namespace).await?;
        let newest = pair.get_newest().filter(|_| pair.list_lost().is_empty());
        let newest =
            newest.with_context(|| format!("a manifest of namespace {namespace} is lost"))?;
        ensure!(
            newest.owner.is_none() && newest.epoch <= INITIAL_EPOCH,
            "a node has already owned namespace {namespace}; use a new cluster"
        );
        Ok((Manifest::clone(newest), pair))
    }

    pub async fn ensure_unused(&self, namespace: NamespaceId) -> Result<()> {
        self.read_unused_manifests(namespace).await.map(drop)
    }

    /// Publishes `parts` as the only run of `namespace`. A call with the same `parts` may be repeated.
    pub async fn publish_initial_run(
        &self,
        namespace: NamespaceId,
        parts: Vec<RunPart>,
    ) -> Result<()> {
        let (Some(first), Some(last)) = (parts.first(), parts.last()) else { return Ok(()) };
        let positions = SlotMap::new(self.cluster_record.namespace_count).get_positions(namespace);
        ensure!(
            positions.contains(&first.first_position)
                && positions.contains(&last.last_position)
                && parts.is_sorted_by(|left, right| left.last_position < right.first_position),
            "the parts overlap, or lie outside namespace {namespace}"
        );
        let runs =
            vec![RunInfo { id: 1, first_batch: 1, last_batch: 1, parts, ..RunInfo::default() }];
        let (mut manifest, pair) = self.read_unused_manifests(namespace).await?;
        ensure!(
            manifest.tree.runs.is_empty() || manifest.tree.runs == runs,
            "namespace {namespace} already holds other data"
        );
        (manifest.tree.runs, manifest.epoch, manifest.last_batch) = (runs, INITIAL_EPOCH, 1);
        manifest.feature_bits = self.cluster_record.features.to_bits();
        self.write_pair(namespace, manifest, 2, &pair).await
    }
}
