//! Operator tools on the object store. Only `snapshot`, `restore` and `drop` also need the [`Owners`].
//!
//! An outage is always an error of the tool, never a finding: only a confirmed checksum failure or
//! a missing object counts as damage.

#![forbid(unsafe_code)]

mod backup;
mod cluster_record;
mod continuation;
mod damage_bound;
mod finding;
mod initial_run;
mod inspect;
mod lost_edits;
mod manifests;
mod owners;
mod prefix_drop;
mod repair;
mod restore;
mod snapshots;
mod streams;
mod upgrade_check;
mod upgrade_markers;
mod verify;

use std::sync::Arc;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use tierkv_cache::{DiskCache, MetadataCache};
use tierkv_format::envelope::Envelope;
use tierkv_format::id::list_segment_prefixes;
use tierkv_format::ledger::LedgerKey;
use tierkv_format::{ClusterRecord, NamespaceId, SegmentId, SegmentInfo};
use tierkv_runtime::{Env, MemoryPool};
use tierkv_store::{Download, Object, Priority, Store, StoreError};
use tierkv_tree::{TreeConfig, TreeContext};

pub use backup::{
    Backup, BackupEnded, BackupRepairSummary, BackupSource, DestructionEvidence, ForgetOutcome,
    PassSummary, PromotionOptions, PromotionSummary,
};
pub use cluster_record::store_record_copies;
pub use finding::{Finding, ObjectKind, Problem};
pub use inspect::format_outline;
pub use owners::Owners;
pub use repair::{RepairOptions, RepairPlan};
pub use restore::{KeyOutcome, RestoreOptions, RestoreSummary};
pub use snapshots::SnapshotInfo;
pub use verify::VerifyReport;

const METADATA_CACHE_BYTES: usize = 64 << 20;
const COMPACTION_MEMORY_BYTES: usize = 1 << 30;

/// Downloads a segment or an enveloped object; see [`Store::get_uploaded_object`].
async fn download_object(store: &Store, key: &str) -> Result<Download, StoreError> {
    let id = SegmentId::parse_object_key(key);
    let is_intact = |bytes: &[u8]| {
        Envelope::is_intact(bytes)
            || id.and_then(|id| SegmentInfo::from_intact_object(id, bytes)).is_some()
    };
    match id {
        Some(_) => store.get_uploaded_log(key, Priority::Compaction, is_intact).await,
        None => store.get_uploaded_object(key, Priority::Compaction, is_intact).await,
    }
}

/// Returns an object that is intact, or that repeated downloads returned with the same damage.
async fn download_stored_bytes(store: &Store, key: &str) -> Result<Object, StoreError> {
    match download_object(store, key).await? {
        Download::Intact(object) | Download::Invalid(object) => Ok(object),
        Download::NotFound => Err(StoreError::NotFound { key: key.to_owned() }),
    }
}

/// A cluster's objects.
pub struct Admin {
    pub env: Env,
    pub store: Store,
    pub cluster_record: ClusterRecord,
    /// The ledger key, if the cluster keeps it outside the bucket.
    pub ledger_key: Option<LedgerKey>,
}

impl Admin {
    pub async fn open(env: Env, store: Store) -> Result<Self> {
        let cluster_record = cluster_record::recover_record(&store).await?;
        Ok(Self { env, store, cluster_record, ledger_key: None })
    }

    pub fn create_tree_context(&self) -> Arc<TreeContext> {
        TreeContext::new(
            self.env.clone(),
            self.store.clone(),
            MetadataCache::new(&self.env, METADATA_CACHE_BYTES),
            DiskCache::disabled(),
            MemoryPool::new(COMPACTION_MEMORY_BYTES),
            TreeConfig::default(),
        )
    }

    fn get_ledger_key(&self) -> LedgerKey {
        self.ledger_key.unwrap_or_else(|| LedgerKey::from_secret(&self.cluster_record.secret))
    }

    /// Returns the keys of all log and table objects of `namespace`, named or not.
    async fn list_segment_keys(&self, namespace: NamespaceId) -> Result<Vec<String>> {
        let list = async |prefix: String| self.store.list_all(&prefix, Priority::Compaction).await;
        let pages = try_join_all(list_segment_prefixes(namespace).map(list)).await?;
        Ok(pages.into_iter().flatten().map(|entry| entry.key).collect())
    }

    /// Returns `selected` in order, or all namespaces if it is empty.
    fn select_namespaces(&self, selected: &[NamespaceId]) -> Result<Vec<NamespaceId>> {
        let count = self.cluster_record.namespace_count;
        for namespace in selected {
            ensure!(
                *namespace < count,
                "there is no namespace {namespace}; the last is {}",
                count - 1
            );
        }
        Ok((0..count)
            .filter(|namespace| selected.is_empty() || selected.contains(namespace))
            .collect())
    }
}
