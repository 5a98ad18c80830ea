//! Compares the changed keys of one namespace with a snapshot, and builds the run that restores them.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use tierkv_engine::{
    BarrierReader, CommitRequest, EngineError, IngestBuilder, IngestError, IngestTarget, LogReader,
    ReadError, check_restorable, is_transient, retry_read,
};
use tierkv_format::element::list_elements;
use tierkv_format::ledger::{Deletion, LedgerKey};
use tierkv_format::{ClusterRecord, NamespaceId, Position, Record};
use tierkv_runtime::instrument::record_probe;
use tierkv_tree::TreeContext;

use super::row::{RowChange, RowVersions};
use super::{KeyOutcome, RestoreOptions, RestoreSummary};
use crate::snapshots::sum_changed_bytes;

const PAGE_BYTES: usize = 4 << 20;
/// A page fails after this many consecutive manifests have named an unreadable object for it.
const MAX_MANIFEST_COUNT: usize = 8;

/// What all namespaces of one restore share.
pub(super) struct RestoreJob {
    pub options: RestoreOptions,
    pub context: Arc<TreeContext>,
    pub cluster: ClusterRecord,
    pub ledger_key: LedgerKey,
    pub log_reader: LogReader,
    pub early_writes: BTreeSet<Position>,
}

/// The position of a comparison. It stays valid when merges replace the objects.
struct Cursor {
    /// The current records that are read, but not compared yet.
    pending: Vec<Record>,
    next: Option<Position>,
}

#[derive(Default)]
pub(super) struct Comparison {
    pub summary: RestoreSummary,
    /// Commits the changes, if there was a target.
    pub request: Option<CommitRequest>,
    /// In position order.
    changes: Vec<(Position, KeyOutcome)>,
}

impl Comparison {
    fn find_outcome(&self, position: Position) -> Option<KeyOutcome> {
        Some(self.changes[self.changes.binary_search_by_key(&position, |change| change.0).ok()?].1)
    }
}

impl RestoreJob {
    /// Without a `target`, it only counts the changes.
    pub async fn restore_namespace(
        self: Arc<Self>,
        namespace: NamespaceId,
        target: Option<IngestTarget>,
    ) -> Result<Comparison> {
        self.compare_rows(namespace, target, None).await
    }

    /// Counts the changes of the committed `comparison` that concurrent writes have hidden.
    pub async fn count_concurrent_writes(
        self: Arc<Self>,
        namespace: NamespaceId,
        mut comparison: Comparison,
    ) -> Result<RestoreSummary> {
        if !comparison.changes.is_empty() {
            for (position, _) in
                self.compare_rows(namespace, None, Some(&comparison)).await?.changes
            {
                let outcome =
                    comparison.find_outcome(position).expect("only its keys were compared");
                comparison.summary.move_key(outcome, KeyOutcome::Concurrent);
            }
        }
        Ok(comparison.summary)
    }

    /// With `committed`, it compares only the keys that this has changed.
    async fn compare_rows(
        &self,
        namespace: NamespaceId,
        target: Option<IngestTarget>,
        committed: Option<&Comparison>,
    ) -> Result<Comparison> {
        let mut reader = self.open_reader(namespace, target).await?;
        let (barrier, mut builder) = (reader.barrier.clone(), None);
        if let Some(target) = target {
            let run_bytes = sum_changed_bytes(&reader.manifest, &barrier);
            builder = Some(
                IngestBuilder::open(
                    self.context.clone(),
                    &self.cluster,
                    self.ledger_key,
                    target,
                    run_bytes,
                )
                .await?,
            );
        }
        let mut cursor = Cursor { pending: Vec::new(), next: Some(0) };
        let (mut comparison, mut manifest_count) = (Comparison::default(), 1);
        while cursor.next.is_some() || !cursor.pending.is_empty() {
            let changes = match self.compare_next_rows(&reader, &mut cursor, committed).await {
                Err(error) if !is_transient(&error) && manifest_count < MAX_MANIFEST_COUNT => {
                    record_probe("admin.restore_rereads_head");
                    (reader, manifest_count) =
                        (self.open_reader(namespace, target).await?, manifest_count + 1);
                    ensure!(reader.barrier.is_same_state(&barrier), IngestError::UnknownSnapshot);
                    continue;
                }
                changes => changes?,
            };
            manifest_count = 1;
            for (current, change) in cursor.pending.drain(..changes.len()).zip(changes) {
                let key = current.get_key();
                if committed.is_none() {
                    comparison.summary.add_change(key.bytes, &change, &self.options);
                }
                let Some(record) = change.record else { continue };
                let outcome = if record.get_kind().is_value() {
                    KeyOutcome::Restored
                } else {
                    KeyOutcome::Removed
                };
                comparison.changes.push((key.position, outcome));
                if let Some(report_key) = committed.and(self.options.report_key) {
                    report_key(KeyOutcome::Concurrent, key.bytes);
                }
                if let Some(builder) =
                    builder.as_mut().filter(|_| !self.early_writes.contains(&key.position))
                {
                    builder.add_restored_record(record.view()).await?;
                }
            }
        }
        if let Some(builder) = builder {
            comparison.request = Some(builder.finish().await?.0);
        }
        Ok(comparison)
    }

    async fn open_reader(
        &self,
        namespace: NamespaceId,
        target: Option<IngestTarget>,
    ) -> Result<BarrierReader> {
        let (context, id) = (&self.context, self.options.snapshot_id);
        let reader = match target {
            Some(target) => {
                let manifest = target.read_manifest(&context.store, &context.env).await?;
                BarrierReader::open_below_ingest(context.clone(), manifest, id)
            }
            None => {
                retry_read(|| BarrierReader::open(context.clone(), namespace, &self.log_reader, id))
                    .await?
            }
        };
        let reader = reader.context(IngestError::UnknownSnapshot)?;
        check_restorable(&reader.manifest, reader.barrier.batch)?;
        let is_dropped =
            reader.list_later_drops().any(|each| self.options.prefix.starts_with(&each.prefix));
        ensure!(!is_dropped, IngestError::SnapshotCleared);
        Ok(reader)
    }

    /// Returns the changes for the first records of `cursor.pending`, which it refills if it is empty.
    async fn compare_next_rows(
        &self,
        reader: &BarrierReader,
        cursor: &mut Cursor,
        committed: Option<&Comparison>,
    ) -> Result<Vec<RowChange>, EngineError> {
        if let Some(position) = cursor.next.filter(|_| cursor.pending.is_empty()) {
            let scan =
                || async { Ok(reader.changes.scan_with_tombstones(position, PAGE_BYTES).await?) };
            (cursor.pending, cursor.next) = retry_read(scan).await?;
            cursor.pending.retain(|record| {
                record.get_key().bytes.starts_with(&self.options.prefix)
                    && committed
                        .is_none_or(|each| each.find_outcome(record.get_position()).is_some())
            });
        }
        retry_read(|| async { Ok(self.compare_first_rows(reader, &cursor.pending).await?) }).await
    }

    async fn compare_first_rows(
        &self,
        reader: &BarrierReader,
        current: &[Record],
    ) -> Result<Vec<RowChange>, ReadError> {
        let keys = Vec::from_iter(current.iter().map(Record::get_key));
        let old = reader.snapshot.find_first_records(&keys).await?;
        let row_keys = Vec::from_iter(
            old.iter().map(|old| Some(self.ledger_key.compute_row_keys(old.as_ref()?.get_key()))),
        );
        let entry_keys = row_keys.iter().flatten().flatten().copied().collect();
        let entries = reader.select_later_deletions(entry_keys).await?;
        let (mut rows, mut fields) = (Vec::with_capacity(old.len()), Vec::new());
        for (index, old) in old.iter().map(|old| old.as_ref().map(Record::view)).enumerate() {
            let [is_deleted, is_erased, has_deleted_field] = row_keys[index]
                .map_or([false; 3], |keys| keys.map(|key| entries.binary_search(&key).is_ok()));
            for element in
                old.filter(|_| has_deleted_field).map_or(Ok(Vec::new()), list_elements)?
            {
                let entry_key =
                    self.ledger_key.compute_entry_key(keys[index], Deletion::Field(element.name));
                fields.push((element.name, index, entry_key));
            }
            rows.push(RowVersions {
                old,
                current: current[index].view(),
                is_deleted: is_deleted
                    || is_erased
                    || reader.list_later_drops().any(|each| each.matches_key(keys[index])),
                deleted_names: Vec::new(),
                includes_absent: self.options.includes_absent,
            });
        }
        let entry_keys = fields.iter().map(|(.., entry_key)| *entry_key).collect();
        let entries = reader.select_later_deletions(entry_keys).await?;
        fields.retain(|(.., entry_key)| entries.binary_search(entry_key).is_ok());
        fields.sort_unstable();
        fields.into_iter().for_each(|(name, index, _)| rows[index].deleted_names.push(name));
        Ok(rows.iter().map(RowVersions::plan_change).collect::<Result<_, _>>()?)
    }
}
