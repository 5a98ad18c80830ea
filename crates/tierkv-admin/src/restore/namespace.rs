//! Compares the changed keys of one namespace with a snapshot, and builds the run that restores them.

use std::collections::BTreeSet;
use std::hash::{DefaultHasher, Hasher};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use tierkv_engine::{
    BarrierReader, CommitRequest, IngestBuilder, IngestError, IngestTarget, LogReader, ReadError,
    check_restorable, is_transient, retry_read,
};
use tierkv_format::ledger::LedgerKey;
use tierkv_format::{ClusterRecord, NamespaceId, Position, Record, RecordKind};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tierkv_tree::TreeContext;

use super::history::{list_move_slots, read_histories};
use super::row::{RowChange, RowVersions};
use super::{KeyOutcome, RestoreOptions, RestoreSummary};
use crate::snapshots::sum_changed_bytes;

const PAGE_BYTES: usize = 4 << 20;
/// A read fails after this many consecutive manifests have named an unreadable object for it.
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

/// The run of one namespace, before its commit.
#[derive(Default)]
pub(super) struct Comparison {
    summary: RestoreSummary,
    pub request: Option<CommitRequest>,
    /// The position and the digest of each record that the restore should leave, in position order.
    /// `summary` does not count them yet.
    expected_records: Vec<(Position, u64)>,
}

/// The state of a namespace that a [`ChangeReader`] reads.
#[derive(Clone, Copy)]
enum ReadPoint {
    BelowIngest(IngestTarget),
    /// See [`BarrierReader::open_through_batch`].
    ThroughBatch(u64),
}

/// Reads the changes of one namespace, also when merges replace their objects (K5).
struct ChangeReader<'a> {
    job: &'a RestoreJob,
    namespace: NamespaceId,
    point: ReadPoint,
    reader: Arc<BarrierReader>,
    /// The slots in which data of the snapshot was moved. The first destination of a move loads them.
    move_slots: Option<BTreeSet<u16>>,
}

fn compute_digest(record: &Record) -> u64 {
    let (mut bytes, mut hasher) = (Vec::new(), DefaultHasher::new());
    record.view().append_encoded(&mut bytes);
    hasher.write(&bytes);
    hasher.finish()
}

fn get_write_outcome(record: &Record) -> KeyOutcome {
    if record.get_kind().is_value() { KeyOutcome::Restored } else { KeyOutcome::Removed }
}

impl RestoreJob {
    fn count_key(&self, summary: &mut RestoreSummary, outcome: KeyOutcome, record: &Record) {
        summary.add_keys(outcome, 1);
        if let Some(report_key) = self.options.report_key {
            report_key(outcome, record.get_key().bytes);
        }
    }

    /// Counts the changes that a restore would make.
    pub async fn plan_namespace(self: Arc<Self>, namespace: NamespaceId) -> Result<RestoreSummary> {
        Ok(self.compare_namespace(namespace, None).await?.summary)
    }

    /// With a `target`, it uploads the changes. Otherwise it counts them.
    pub async fn compare_namespace(
        self: Arc<Self>,
        namespace: NamespaceId,
        target: Option<IngestTarget>,
    ) -> Result<Comparison> {
        let point = target.map_or(ReadPoint::ThroughBatch(u64::MAX), ReadPoint::BelowIngest);
        let mut changes = ChangeReader::open(&self, namespace, point).await?;
        let (mut comparison, mut builder) = (Comparison::default(), None);
        comparison.summary.has_dropped_keys = (changes.reader.list_later_drops())
            .any(|each| each.prefix.starts_with(&self.options.prefix));
        if let Some(target) = target {
            let run_bytes = sum_changed_bytes(&changes.reader.manifest, &changes.reader.barrier);
            let (context, key) = (self.context.clone(), self.ledger_key);
            builder =
                Some(IngestBuilder::open(context, &self.cluster, key, target, run_bytes).await?);
        }
        let mut cursor = Some(0);
        while let Some(position) = cursor {
            let mut page;
            (page, cursor) = changes.read_page(position).await?;
            page.retain(|record| record.get_key().bytes.starts_with(&self.options.prefix));
            while !page.is_empty() {
                let row_changes = changes.compare_first_rows(&page).await?;
                for (current, change) in page.drain(..row_changes.len()).zip(row_changes) {
                    for outcome in change.outcomes {
                        self.count_key(&mut comparison.summary, outcome, &current);
                    }
                    let Some(record) = change.record else { continue };
                    let Some(builder) = &mut builder else {
                        let outcome = get_write_outcome(&record);
                        self.count_key(&mut comparison.summary, outcome, &record);
                        continue;
                    };
                    let position = record.get_position();
                    comparison.expected_records.push((position, compute_digest(&record)));
                    if !self.early_writes.contains(&position) {
                        builder.add_restored_record(record.view()).await?;
                    }
                }
            }
        }
        if let Some(builder) = builder {
            comparison.request = Some(builder.finish().await?.0);
        }
        Ok(comparison)
    }

    /// Counts a key of the committed `comparison` as restored only if it has the expected record (K8).
    /// The writes after `commit_batch` have followed the commit.
    pub async fn verify_namespace(
        self: Arc<Self>,
        namespace: NamespaceId,
        Comparison { mut summary, expected_records, .. }: Comparison,
        commit_batch: Option<u64>,
    ) -> Result<RestoreSummary> {
        let Some((first_position, _)) = expected_records.first() else { return Ok(summary) };
        let last_batch = commit_batch.filter(|_| !is_bug_planted("restore_checks_later_batches"));
        let point = ReadPoint::ThroughBatch(last_batch.unwrap_or(u64::MAX));
        let mut changes = ChangeReader::open(&self, namespace, point).await?;
        let (mut cursor, mut remaining_count) = (Some(*first_position), expected_records.len());
        while let Some(position) = cursor {
            let page;
            (page, cursor) = changes.read_page(position).await?;
            for record in page {
                let start = expected_records.partition_point(|each| each.0 < record.get_position());
                let mut expected = (expected_records[start..].iter())
                    .take_while(|each| each.0 == record.get_position())
                    .peekable();
                if expected.peek().is_some() {
                    let digest = compute_digest(&record);
                    let is_restored = expected.any(|each| each.1 == digest)
                        || is_bug_planted("restore_counts_hidden_row");
                    let outcome = if is_restored {
                        get_write_outcome(&record)
                    } else {
                        KeyOutcome::Concurrent
                    };
                    self.count_key(&mut summary, outcome, &record);
                    remaining_count = remaining_count.saturating_sub(1);
                }
            }
        }
        // A concurrent drop hides its keys from the scan.
        summary.add_keys(KeyOutcome::Concurrent, remaining_count as u64);
        Ok(summary)
    }

    async fn open_reader(
        &self,
        namespace: NamespaceId,
        point: ReadPoint,
    ) -> Result<Arc<BarrierReader>> {
        let (context, id) = (&self.context, self.options.snapshot_id);
        let reader = match point {
            ReadPoint::BelowIngest(target) => {
                let manifest = target.read_manifest(&context.store, &context.env).await?;
                BarrierReader::open_below_ingest(context.clone(), manifest, id)
            }
            ReadPoint::ThroughBatch(batch) => {
                retry_read(|| {
                    BarrierReader::open_through_batch(
                        context.clone(),
                        namespace,
                        &self.log_reader,
                        id,
                        batch,
                    )
                })
                .await?
            }
        };
        let reader = reader.context(IngestError::UnknownSnapshot)?;
        check_restorable(&reader.manifest, reader.barrier.batch)?;
        let is_dropped =
            reader.list_later_drops().any(|each| self.options.prefix.starts_with(&each.prefix));
        ensure!(!is_dropped, IngestError::SnapshotCleared);
        Ok(Arc::new(reader))
    }

    /// Returns the change of each of the first `stored` records, and whether it is the destination of a move.
    async fn compare_first_rows(
        &self,
        reader: Arc<BarrierReader>,
        stored: &[Record],
    ) -> Result<Vec<(RowChange, bool)>, ReadError> {
        let keys = Vec::from_iter(stored.iter().map(Record::get_key));
        let old = reader.find_first_versions(&keys).await?;
        let histories = read_histories(&reader, &self.ledger_key, &keys[..old.len()], &old).await?;
        let mut changes = Vec::with_capacity(old.len());
        for ((stored, old), history) in stored.iter().zip(&old).zip(&histories) {
            if old.as_ref().is_some_and(|old| old.get_kind() == RecordKind::Damaged) {
                changes.push((RowChange::leave_key(KeyOutcome::Corrupt), false));
                continue;
            }
            let current = reader.changes.get_live_record(stored)?;
            let versions = RowVersions {
                key: stored.get_key(),
                old: old.as_ref().map(Record::view),
                current: current.as_ref().map(Record::view),
                history,
                now_ms: reader.changes.get_time_ms(),
                includes_absent: self.options.includes_absent,
            };
            changes.push((versions.plan_change()?, history.is_move_destination));
        }
        Ok(changes)
    }
}

impl<'a> ChangeReader<'a> {
    async fn open(job: &'a RestoreJob, namespace: NamespaceId, point: ReadPoint) -> Result<Self> {
        let reader = job.open_reader(namespace, point).await?;
        Ok(Self { job, namespace, point, reader, move_slots: None })
    }

    async fn run_read<T, F: Future<Output = Result<T, ReadError>>>(
        &mut self,
        read: impl Fn(Arc<BarrierReader>) -> F,
    ) -> Result<T> {
        let mut manifest_count = 1;
        loop {
            match retry_read(|| async { Ok(read(self.reader.clone()).await?) }).await {
                Err(error) if !is_transient(&error) && manifest_count < MAX_MANIFEST_COUNT => {}
                result => return Ok(result?),
            }
            record_probe("admin.restore_rereads_head");
            let reader = self.job.open_reader(self.namespace, self.point).await?;
            ensure!(
                reader.barrier.is_same_state(&self.reader.barrier),
                IngestError::UnknownSnapshot
            );
            (self.reader, manifest_count) = (reader, manifest_count + 1);
        }
    }

    /// Returns the stored record of each changed key from `position` on, and the next position.
    async fn read_page(&mut self, position: Position) -> Result<(Vec<Record>, Option<Position>)> {
        self.run_read(
            |reader| async move { reader.changes.scan_stored(position, PAGE_BYTES).await },
        )
        .await
    }

    async fn compare_first_rows(&mut self, stored: &[Record]) -> Result<Vec<RowChange>> {
        let job = self.job;
        let rows = self.run_read(|reader| job.compare_first_rows(reader, stored)).await?;
        let mut changes = Vec::with_capacity(rows.len());
        for ((change, is_move_destination), record) in rows.into_iter().zip(stored) {
            // The source counts as deleted, so undoing the destination would lose the data.
            let is_left = is_move_destination
                && change.record.is_some()
                && self.has_moved_data(record.get_key().get_slot()).await?;
            changes.push(if is_left { RowChange::leave_key(KeyOutcome::Moved) } else { change });
        }
        Ok(changes)
    }

    /// Returns whether a key of the snapshot in `slot`, with any prefix, may have been the source of a move.
    async fn has_moved_data(&mut self, slot: u16) -> Result<bool> {
        if self.move_slots.is_none() && !self.may_hide_move_source() {
            let (mut slots, mut cursor, job) = (BTreeSet::new(), Some(0), self.job);
            while let Some(position) = cursor {
                let (page, next) = self.read_page(position).await?;
                let keys = Vec::from_iter(page.iter().map(Record::get_key));
                let list_slots = |reader: Arc<BarrierReader>| {
                    let keys = keys.clone();
                    async move { list_move_slots(&reader, &job.ledger_key, keys).await }
                };
                slots.extend(self.run_read(list_slots).await?);
                cursor = next;
            }
            self.move_slots = Some(slots);
        }
        // The scan may have continued in a manifest with a further drop.
        Ok(self.may_hide_move_source()
            || self.move_slots.as_ref().is_some_and(|slots| slots.contains(&slot)))
    }

    /// A drop removes its keys from the changes, so their entries cannot be found.
    fn may_hide_move_source(&self) -> bool {
        self.reader.list_later_drops().next().is_some()
            && !is_bug_planted("restore_ignores_dropped_source")
    }
}
