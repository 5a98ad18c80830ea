//! What `tierkv upgrade` needs for the erase blocks, and what release 0.2.0 drops from the cluster record
//! and the manifests when it rewrites them. Only the names of these objects count.

use anyhow::Result;
use bytes::Bytes;
use tierkv_engine::update_cluster_record;
use tierkv_format::{ClusterRecord, Feature, NamespaceId};
use tierkv_runtime::instrument::is_bug_planted;
use tierkv_store::{ListedName, Priority};

use crate::Admin;
use crate::backup::{delete_objects, store_object};

/// The revision of the cluster record and its `erase_block` in milliseconds follow it.
const ERASE_BLOCK_PREFIX: &str = "upgrade/erase-block/";
/// The namespace and the time of the repair follow it.
const LOST_ERASURES_PREFIX: &str = "upgrade/lost-erasures/";

/// The two numbers in the name of an object.
pub(crate) type Marker = (u64, u64);

fn format_key(prefix: &str, (first, second): Marker) -> String {
    format!("{prefix}{first}-{second}")
}

impl Admin {
    fn has_erase_blocks(&self) -> bool {
        self.cluster_record.features.contains(Feature::EraseBlocks)
    }

    async fn create_marker(&self, prefix: &str, marker: Marker) -> Result<()> {
        if self.has_erase_blocks() || is_bug_planted("upgrade_has_no_markers") {
            return Ok(());
        }
        store_object(&self.store, &format_key(prefix, marker), Bytes::from_static(b"marker")).await
    }

    /// Returns none once the erase blocks have started.
    async fn list_markers(&self, prefix: &str) -> Result<Vec<Marker>> {
        if self.has_erase_blocks() {
            return Ok(Vec::new());
        }
        let parse_name = |name: &str| {
            let numbers = name.split_once('-');
            let marker =
                numbers.and_then(|(first, second)| first.parse().ok().zip(second.parse().ok()));
            marker.map_or(ListedName::Malformed, ListedName::Selected)
        };
        Ok(Vec::from_iter(self.store.list_confirmed(prefix, Priority::Commit, parse_name).await?))
    }

    /// Call it after `erase_block` has changed in [`Self::cluster_record`].
    pub async fn save_erase_block(&self) -> Result<()> {
        let ClusterRecord { revision, settings, .. } = &self.cluster_record;
        let Some(block_ms) = settings.erase_block_ms else { return Ok(()) };
        self.create_marker(ERASE_BLOCK_PREFIX, (*revision, block_ms)).await
    }

    /// Stores the last saved `erase_block` again, if the cluster record has lost it.
    pub async fn restore_erase_block(&mut self) -> Result<()> {
        if let Some((_, block_ms)) = self.list_markers(ERASE_BLOCK_PREFIX).await?.pop() {
            let restore = |record: &mut ClusterRecord| {
                record.settings.erase_block_ms.get_or_insert(block_ms);
            };
            self.cluster_record = update_cluster_record(&self.env, &self.store, restore).await?;
        }
        Ok(())
    }

    pub(crate) async fn save_lost_erasures(
        &self,
        namespace: NamespaceId,
        repair_ms: u64,
    ) -> Result<()> {
        self.create_marker(LOST_ERASURES_PREFIX, (namespace.into(), repair_ms)).await
    }

    /// Returns the namespace and time of each repair that may have dropped records of ERASE.
    pub(crate) async fn list_lost_erasures(&self) -> Result<Vec<Marker>> {
        self.list_markers(LOST_ERASURES_PREFIX).await
    }

    pub(crate) async fn delete_lost_erasures(&self, markers: &[Marker]) -> Result<()> {
        let keys = markers.iter().map(|marker| format_key(LOST_ERASURES_PREFIX, *marker));
        delete_objects(&self.store, Vec::from_iter(keys)).await
    }
}
