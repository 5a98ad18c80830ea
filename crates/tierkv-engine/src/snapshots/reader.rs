//! Reads a snapshot, and the changes since, from the store.

use std::sync::Arc;

use tierkv_format::ledger::{EntryKey, LedgerEntry, LedgerInfo, LedgerKey};
use tierkv_format::{Barrier, DroppedPrefix, Key, Manifest, NamespaceId, Record, RecordKind};
use tierkv_runtime::instrument::is_bug_planted;
use tierkv_tree::TreeContext;

use crate::error::{EngineError, ReadError};
use crate::following_logs::read_head_with_following_logs;
use crate::ingest::IngestError;

use crate::log_reader::LogReader;
use crate::snapshot::get_live_record;
use crate::stored_snapshot::StoredSnapshot;

/// One manifest's view of a snapshot. It pins nothing, so after an error the caller opens another (K5).
pub struct BarrierReader {
    pub barrier: Barrier,
    pub manifest: Arc<Manifest>,
    pub snapshot: StoredSnapshot,
    /// The newest record of each key that has changed since, and possibly of others.
    pub changes: StoredSnapshot,
}

impl BarrierReader {
    /// Includes every acknowledged change. Returns `None` if the namespace has no snapshot `id`.
    pub async fn open(
        context: Arc<TreeContext>,
        namespace: NamespaceId,
        reader: &LogReader,
        id: u64,
    ) -> Result<Option<Self>, EngineError> {
        Self::open_through_batch(context, namespace, reader, id, u64::MAX).await
    }

    /// Is [`Self::open`] without the logs after `last_batch`. Runs and merged logs can still have later changes.
    pub async fn open_through_batch(
        context: Arc<TreeContext>,
        namespace: NamespaceId,
        reader: &LogReader,
        id: u64,
        last_batch: u64,
    ) -> Result<Option<Self>, EngineError> {
        let validated_ms = context.store.read_validated_time_ms().await?;
        let mut manifest = read_head_with_following_logs(reader, namespace).await?;
        manifest.logs.retain(|log| log.first_merged_batch.unwrap_or(log.batch) <= last_batch);
        let manifest = Arc::new(manifest);
        let head = StoredSnapshot::read_logs(context, reader, &manifest, validated_ms).await?;
        Ok(Self::split_head(head, manifest, id, u64::MAX))
    }

    /// Includes the changes below the open ingest of `manifest`.
    pub fn open_below_ingest(
        context: Arc<TreeContext>,
        manifest: Arc<Manifest>,
        id: u64,
    ) -> Option<Self> {
        let last_batch = manifest.tree.ingest?.barrier_batch;
        Self::split_head(StoredSnapshot::from_runs(context, &manifest), manifest, id, last_batch)
    }

    fn split_head(
        head: StoredSnapshot,
        manifest: Arc<Manifest>,
        id: u64,
        last_batch: u64,
    ) -> Option<Self> {
        let barrier = manifest.tree.barriers.iter().find(|barrier| barrier.id == id)?.clone();
        let snapshot = StoredSnapshot {
            tree: head.tree.select_snapshot(&barrier),
            logged_records: Vec::new(),
            now_ms: head.now_ms,
            // With the head's batch, an import would ignore every delete since the snapshot (L3).
            last_batch: barrier.batch,
            branch_id: barrier.branch_id,
        };
        let changes =
            StoredSnapshot { tree: head.tree.select_changes(&barrier, last_batch), ..head };
        Some(Self { barrier, manifest, snapshot, changes })
    }

    /// Returns whether each ERASE since the snapshot has an entry under `ledger_key`.
    pub fn has_complete_ledger(&self, ledger_key: &LedgerKey) -> bool {
        let is_usable = |ledger: &LedgerInfo| {
            ledger.floor_ms.is_some() && ledger.key_fingerprint == ledger_key.get_fingerprint()
        };
        (self.manifest.ledger.as_ref().is_some_and(is_usable)
            && self.manifest.get_floor_batch() <= self.barrier.batch)
            || is_bug_planted("export_ignores_floor")
    }

    /// Returns the drops that follow the snapshot.
    pub fn list_later_drops(&self) -> impl Iterator<Item = &DroppedPrefix> {
        self.manifest
            .tree
            .dropped_prefixes
            .iter()
            .filter(|each| each.number > self.barrier.drop_number)
    }

    /// Returns the snapshot's version of each of the first `keys`, with the data that has expired since.
    /// A version that cannot be recovered is a [`RecordKind::Damaged`] record.
    pub async fn find_first_versions(
        &self,
        keys: &[Key<'_>],
    ) -> Result<Vec<Option<Record>>, ReadError> {
        let get_version = |stored: Option<Record>| match stored {
            Some(record) if record.get_kind() != RecordKind::Damaged => {
                Ok(get_live_record(&record, self.barrier.start_ms)?.0)
            }
            stored => Ok(stored),
        };
        self.snapshot.tree.find_first_records(keys).await?.into_iter().map(get_version).collect()
    }

    /// Returns those of `entry_keys` whose deletion follows the snapshot, in order.
    pub async fn select_later_deletions(
        &self,
        mut entry_keys: Vec<EntryKey>,
    ) -> Result<Vec<EntryKey>, ReadError> {
        entry_keys.sort_unstable();
        entry_keys.dedup();
        let keys = Vec::from_iter(entry_keys.iter().map(EntryKey::view));
        let (mut selected, mut index) = (Vec::new(), 0);
        let included_batch = match is_bug_planted("restore_includes_head_batch") {
            true => self.manifest.last_batch,
            false => self.barrier.batch,
        };
        while index < keys.len() {
            for record in self.changes.find_first_records(&keys[index..], 0).await? {
                let entry =
                    record.map(|record| LedgerEntry::from_record(record.view())).transpose()?;
                if entry.flatten().is_some_and(|entry| entry.batch > included_batch) {
                    selected.push(entry_keys[index]);
                }
                index += 1;
            }
        }
        Ok(selected)
    }
}

/// Fails unless the ledger of `manifest` has an entry for each deletion after `batch` (L5).
pub fn check_restorable(manifest: &Manifest, batch: u64) -> Result<(), IngestError> {
    let ledger = (manifest.ledger.as_ref())
        .filter(|ledger| ledger.floor_ms.is_some() && manifest.get_floor_batch() <= batch);
    if manifest.tree.cleared_through_batch >= Some(batch) {
        Err(IngestError::SnapshotCleared)
    } else if ledger.ok_or(IngestError::SnapshotBelowFloor)?.open_migrations.is_empty() {
        Ok(())
    } else {
        Err(IngestError::RestoreBesideMigration)
    }
}
