//! The owner's single pass over the segments of an ingest. It trusts nothing that the builder
//! computed, and caches the rows whose previous versions are hot.

use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use tierkv_format::collection::CollectionView;
use tierkv_format::hash::HashView;
use tierkv_format::ledger::LedgerKey;
use tierkv_format::record::MAX_VALUE_BYTES;
use tierkv_format::segment::{BlockRecords, RecordSummary};
use tierkv_format::{
    ClusterRecord, Feature, FeatureSet, FormatError, IngestInfo, Key, KeyHasher, ObjectInfo,
    Position, Record, RecordKind, RecordRef, RunIndex, SegmentId, SegmentInfo, SegmentKind,
};
use tierkv_runtime::TaskClass;
use tierkv_store::Priority;

use super::{DeletedData, IngestChange};
use crate::context::SegmentAllocator;
use crate::edit::{Change, TreeEdit};
use crate::error::ReadError;
use crate::inherited_heat::ReplacedRows;
use crate::output_check::decode_reachable_blocks;
use crate::run::{Run, describe_object};
use crate::scrub::has_checksum;
use crate::source::Source;
use crate::tree::Tree;
use crate::writer::{FlushInput, Uploader, write_run};

/// The limit of the list of segments, and of one segment before and after compression.
const MAX_OBJECT_BYTES: u64 = 256 << 20;
/// The memory of the checks for one record: two positions, and its entry in the cache file.
const RECORD_OVERHEAD_BYTES: u64 = 96;
/// The entries stay in memory until the commit.
const MAX_EXPIRY_ENTRY_COUNT: usize = 1 << 20;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VerifyError {
    /// Repeating the check cannot succeed.
    #[error("the uploaded run is invalid: {0}")]
    Invalid(String),
    #[error(transparent)]
    Read(#[from] ReadError),
}

impl From<FormatError> for VerifyError {
    fn from(error: FormatError) -> Self {
        Self::Invalid(error.to_string())
    }
}

#[inline]
fn ensure_valid(is_valid: bool, cause: &str) -> Result<(), VerifyError> {
    if is_valid { Ok(()) } else { Err(VerifyError::Invalid(cause.into())) }
}

/// Reads an object that no run names yet, so a failure is no damage of the tree.
async fn download_object(source: &Source, object: ObjectInfo) -> Result<Bytes, VerifyError> {
    let (store, key) =
        (&source.context.store, source.get_object_key(object.id, SegmentKind::Table));
    let download = async {
        let bytes =
            store.get_range(&key, 0..object.length, Priority::Compaction, None, |_| true).await?;
        if has_checksum(&object, bytes.clone()).await {
            return Ok(bytes);
        }
        // The store layer tells a damaged download from a damaged object, but cannot yield.
        let verify = |bytes: &[u8]| object.is_intact(bytes);
        store.get_range(&key, 0..object.length, Priority::Compaction, None, verify).await
    };
    download.await.map_err(|error| match ReadError::from(error) {
        error if error.is_damage() => VerifyError::Invalid(error.to_string()),
        error => error.into(),
    })
}

fn check_object(object: ObjectInfo, ingest: &IngestInfo) -> Result<(), VerifyError> {
    ensure_valid(object.id.epoch == ingest.id, "an object belongs to another ingest")?;
    ensure_valid(
        (1..=MAX_OBJECT_BYTES).contains(&object.length),
        "an object is empty or exceeds 256 MiB",
    )
}

pub struct IngestVerifier {
    ingest: IngestInfo,
    included_batch: u64,
    ledger_key: LedgerKey,
    hasher: KeyHasher,
    features: FeatureSet,
    index_id: SegmentId,
    segments: Vec<Arc<SegmentInfo>>,
    verified_count: usize,
    replaced_rows: ReplacedRows,
    expiry_entries: Vec<Record>,
}

/// A run that may be published.
pub struct VerifiedRun {
    pub edit: TreeEdit,
    /// Holds only the run.
    tree: Tree,
    replaced_rows: ReplacedRows,
}

impl IngestVerifier {
    /// Reads the list of segments `index`, which the builder of `ingest` has uploaded.
    pub async fn open(
        tree: &Tree,
        cluster: &ClusterRecord,
        ledger_key: LedgerKey,
        ingest: IngestInfo,
        index: ObjectInfo,
    ) -> Result<Self, VerifyError> {
        let source = &tree.source;
        check_object(index, &ingest)?;
        let segments = RunIndex::from_bytes(&download_object(source, index).await?)?.segments;
        let positions: RangeInclusive<Position> =
            cluster.get_slot_map().get_positions(source.namespace);
        for segment in &segments {
            check_object(describe_object(segment), &ingest)?;
            let RecordSummary { record_count, record_bytes, .. } = segment.summary;
            ensure_valid(
                record_count.max(record_bytes) <= MAX_OBJECT_BYTES,
                "a segment exceeds 256 MiB",
            )?;
            ensure_valid(
                positions.contains(&segment.first_position)
                    && positions.contains(&segment.last_position),
                "a segment is outside the namespace",
            )?;
        }
        source.context.disk_cache.admit_ingest(source.namespace, ingest.id);
        tree.register_filter_demand();
        Ok(Self {
            ingest,
            included_batch: 0,
            ledger_key,
            hasher: cluster.get_hasher(),
            features: cluster.features,
            index_id: index.id,
            segments: segments.into_iter().map(Arc::new).collect(),
            verified_count: 0,
            replaced_rows: ReplacedRows::default(),
            expiry_entries: Vec::new(),
        })
    }

    /// Declares that the rows were written after the deletions through `batch`.
    pub fn set_included_batch(&mut self, batch: u64) {
        self.included_batch = batch;
    }

    pub fn count_remaining_segments(&self) -> usize {
        self.segments.len() - self.verified_count
    }

    /// Verifies and caches the next segment. `tree` is the latest version, and `now_ms` the namespace
    /// clock. A failed call may be repeated.
    pub async fn verify_next_segment(
        &mut self,
        tree: &Tree,
        now_ms: u64,
    ) -> Result<(), VerifyError> {
        let (source, segment) = (&tree.source, self.segments[self.verified_count].clone());
        let RecordSummary { record_count, record_bytes, .. } = segment.summary;
        let memory_bytes = segment.length + record_bytes + record_count * RECORD_OVERHEAD_BYTES;
        let _memory = source.context.reserve_memory(memory_bytes as usize).await;
        let bytes = download_object(source, describe_object(&segment)).await?;
        // Each block is checked while it is in the CPU's cache.
        let (mut positions, mut entry_positions) =
            (Vec::with_capacity(record_count as usize), Vec::new());
        let (mut summary, mut previous_key) = (RecordSummary::default(), Vec::new());
        let ledger_key = tree.may_have_ledger_entries().then_some(&self.ledger_key);
        let visit = |record: RecordRef<'_>| {
            let key = record.get_key();
            self.check_record(
                record,
                positions.last().map(|&position| Key { position, bytes: &previous_key }),
            )?;
            summary.add_record(record);
            key.bytes.clone_into(&mut previous_key);
            positions.push(key.position);
            entry_positions
                .extend(ledger_key.map(|ledger_key| ledger_key.compute_row_position(key)));
            Ok::<_, VerifyError>(())
        };
        let blocks = decode_reachable_blocks(&segment, &bytes, visit).await?;
        ensure_valid(
            summary == segment.summary,
            "the summary of a segment differs from its records",
        )?;
        let deleted = tree
            .find_deleted_data(
                &self.ledger_key,
                self.ingest.cutoff_ms,
                self.ingest.snapshot_batch,
                self.ingest.snapshot_batch.unwrap_or(self.included_batch),
                BlockRecords::new(&blocks),
                &entry_positions,
            )
            .await?;
        ensure_valid(
            deleted.is_empty() || self.keeps_deletions(tree, &blocks, &deleted).await?,
            "a segment holds data that was deleted since the source time",
        )?;
        let expiry_entries = tree
            .list_ingest_expiry_entries(
                &self.ledger_key,
                &self.ingest,
                now_ms,
                BlockRecords::new(&blocks),
                &entry_positions,
            )
            .await?;
        ensure_valid(
            self.expiry_entries.len() + expiry_entries.len() <= MAX_EXPIRY_ENTRY_COUNT,
            "over 1,048,576 rows of erased keys in one namespace are empty or expire; import them without --bulk",
        )?;
        let heats = tree.copy_heat(&positions, &mut self.replaced_rows).await;
        source.cache_segment(&segment, &bytes, &blocks, heats, Priority::Compaction).await?;
        self.expiry_entries.extend(expiry_entries);
        self.verified_count += 1;
        Ok(())
    }

    /// Returns whether this is a restore whose `blocks` revive none of `deleted`.
    async fn keeps_deletions(
        &self,
        tree: &Tree,
        blocks: &[Bytes],
        deleted: &[(usize, DeletedData<'_>)],
    ) -> Result<bool, VerifyError> {
        if self.ingest.snapshot_batch.is_none() {
            return Ok(false);
        }
        let records = Vec::from_iter(BlockRecords::new(blocks));
        let mut keeps_all = true;
        tree.visit_current_records(&records, &Vec::from_iter(deleted), |index, data, current| {
            keeps_all &= Tree::keeps_deletion(records[index], data, current)?;
            Ok(())
        })
        .await?;
        Ok(keeps_all)
    }

    #[inline]
    fn check_record(
        &self,
        record: RecordRef<'_>,
        previous_key: Option<Key<'_>>,
    ) -> Result<(), VerifyError> {
        let (key, kind) = (record.get_key(), record.get_kind());
        ensure_valid(previous_key < Some(key), "the keys of a segment are out of order")?;
        ensure_valid(
            self.hasher.hash_key(key.bytes).position == key.position,
            "a position differs from the hash of its key",
        )?;
        ensure_valid(
            kind.is_value() || kind == RecordKind::Tombstone,
            "a record is neither a value nor a tombstone",
        )?;
        if kind == RecordKind::Hash {
            HashView::parse(record.get_value())?;
        } else if kind.is_collection() {
            ensure_valid(
                self.features.contains(Feature::Collections),
                "the cluster's stored format has no collections",
            )?;
            CollectionView::from_record(record)?.validate_import()?;
        }
        ensure_valid(record.get_value().len() <= MAX_VALUE_BYTES, "a value exceeds 16 MiB")
    }

    /// Uploads the run indexes, and the run of the ledger entries.
    ///
    /// # Panics
    /// If a segment is not verified.
    pub async fn finish(
        self,
        tree: &Tree,
        allocator: Arc<dyn SegmentAllocator>,
    ) -> Result<VerifiedRun, ReadError> {
        assert_eq!(self.count_remaining_segments(), 0, "an unverified segment would be published");
        let (ingest_id, batch) = (self.ingest.id, self.ingest.barrier_batch);
        let context = &tree.source.context;
        let mut run = Run::new(context.env.next_u64(), batch..=batch);
        let uploader = Uploader::new(tree.source.clone(), allocator);
        run.parts = uploader.create_parts(&self.segments).await?;
        let run = Arc::new(Run { is_ingested: true, ..run });
        let mut added = Vec::from_iter(run.parts.iter().flat_map(|part| part.list_index_ids()));
        let (mut runs, mut records) = (vec![run.clone()], self.expiry_entries);
        if !records.is_empty() {
            let tree = tree.clone();
            let upload = async move {
                records.sort_unstable_by(|left, right| left.get_key().cmp(&right.get_key()));
                let input = FlushInput {
                    records,
                    damage: Vec::new(),
                    first_batch: batch,
                    last_batch: batch,
                };
                write_run(&tree, &uploader, input).await
            };
            let (entry_run, ids) = context.env.spawn(TaskClass::Background, upload).await?;
            runs.insert(0, Arc::new(entry_run));
            added.extend(ids);
        }
        let expiry_ms = (run.get_summary().earliest_expiry_ms)
            .filter(|_| self.features.contains(Feature::RestoreHistory));
        let edit = TreeEdit {
            added,
            removed: vec![self.index_id],
            changes: vec![Change::Ingest(IngestChange::Commit { ingest_id, runs, expiry_ms })],
            ..TreeEdit::default()
        };
        let tree = Tree { runs: vec![run], cleared_through_batch: None, ..tree.clone() };
        Ok(VerifiedRun { edit, tree, replaced_rows: self.replaced_rows })
    }
}

impl VerifiedRun {
    pub fn get_record_count(&self) -> u64 {
        self.tree.runs[0].get_summary().record_count
    }

    /// Returns false only if the run lacks `key`. It performs no I/O.
    pub fn may_contain(&self, key: Key<'_>) -> bool {
        !self.tree.is_absent(key)
    }

    /// Lets the SSD cache evict the versions that the run has replaced in `published_tree`.
    pub fn release_replaced_rows(self, published_tree: &Tree) {
        published_tree.mark_replaced_rows(self.replaced_rows);
    }
}
