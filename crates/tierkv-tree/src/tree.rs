//! One immutable version of the sorted runs of a namespace.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use tierkv_format::ledger::UnrecordedExpiry;
use tierkv_format::{
    Barrier, DamageInfo, DroppedPrefix, IngestInfo, NamespaceId, ObjectInfo, Retention, SegmentId,
    SegmentInfo, TreeManifest,
};

use crate::context::TreeContext;
use crate::error::ReadError;
use crate::heat::HeatSummaries;
use crate::probe::find_latest_request_id_ms;
use crate::probe_table::ProbeTable;
use crate::run::Run;
use crate::source::{Access, Source};
use crate::statistics::TreeShape;

const INDEX_LOAD_CONCURRENCY: usize = 16;

/// The caller keeps the objects of every `Tree` that it holds from being deleted (G1).
#[derive(Clone)]
pub struct Tree {
    pub(crate) source: Arc<Source>,
    /// Newest first.
    pub(crate) runs: Vec<Arc<Run>>,
    pub(crate) probe_table: ProbeTable,
    pub(crate) cleared_through_batch: Option<u64>,
    pub(crate) dropped_prefixes: Arc<[DroppedPrefix]>,
    pub(crate) latest_request_id_ms: Option<u64>,
    pub(crate) heat: Arc<HeatSummaries>,
    pub(crate) ingest: Option<IngestInfo>,
    pub(crate) committed_job_ids: Vec<u64>,
    pub(crate) barriers: Vec<Barrier>,
    pub(crate) unrecorded_expiry: Option<UnrecordedExpiry>,
}

impl Tree {
    /// Performs no I/O: run indexes, filters and block indexes are loaded on demand.
    pub fn open(
        context: Arc<TreeContext>,
        namespace: NamespaceId,
        manifest: TreeManifest,
    ) -> Arc<Self> {
        let runs: Vec<_> = manifest.runs.into_iter().map(Run::from_info).map(Arc::new).collect();
        Arc::new(Self {
            source: Arc::new(Source::new(context, namespace)),
            latest_request_id_ms: find_latest_request_id_ms(&runs),
            runs,
            probe_table: ProbeTable::default(),
            cleared_through_batch: manifest.cleared_through_batch,
            heat: Arc::new(HeatSummaries::new(manifest.heat_summaries)),
            ingest: manifest.ingest,
            committed_job_ids: manifest.committed_job_ids,
            barriers: manifest.barriers,
            dropped_prefixes: manifest.dropped_prefixes.into(),
            unrecorded_expiry: manifest.unrecorded_expiry,
        })
    }

    /// Opens another version of a tree that this node does not edit. It shares the loaded run indexes.
    pub fn open_version(&self, manifest: TreeManifest) -> Arc<Self> {
        let (context, namespace) = (self.source.context.clone(), self.source.namespace);
        let mut tree = Arc::unwrap_or_clone(Self::open(context, namespace, manifest));
        tree.source = self.source.clone();
        for part in tree.runs.iter_mut().flat_map(|run| &mut Arc::make_mut(run).parts) {
            let mut old_parts = self.runs.iter().flat_map(|run| &run.parts);
            if let Some(old_part) = old_parts.find(|old_part| old_part.info == part.info) {
                *part = old_part.clone();
            }
        }
        Arc::new(tree)
    }

    /// Returns a number that differs between versions that name different objects.
    pub fn get_digest(&self) -> u64 {
        let part_ids = self.runs.iter().flat_map(|run| &run.parts).flat_map(|part| {
            part.list_index_ids().chain(part.info.inline_segments.iter().map(|segment| segment.id))
        });
        let ids = part_ids.chain(self.heat.infos.iter().map(|info| info.object.id));
        let cursors = self.runs.iter().map(|run| run.first_position);
        ids.map(|id| id.random).chain(cursors).fold(0, u64::wrapping_add)
    }

    /// Declares that another node owns the namespace, so a missing object is not reported as damage.
    pub fn mark_as_unpinned(&self) {
        self.source.is_unpinned.store(true, std::sync::atomic::Ordering::Relaxed);
    }

    pub fn is_unpinned(&self) -> bool {
        self.source.is_unpinned.load(std::sync::atomic::Ordering::Relaxed)
    }

    pub fn get_manifest(&self) -> TreeManifest {
        TreeManifest {
            runs: self.runs.iter().map(|run| run.to_info()).collect(),
            cleared_through_batch: self.cleared_through_batch,
            heat_summaries: self.heat.infos.clone(),
            ingest: self.ingest,
            committed_job_ids: self.committed_job_ids.clone(),
            barriers: self.barriers.clone(),
            dropped_prefixes: self.dropped_prefixes.to_vec(),
            unrecorded_expiry: self.unrecorded_expiry,
        }
    }

    /// Returns whether only the request records of `run` count. Then the same holds for older runs.
    #[inline]
    pub(crate) fn is_cleared(&self, run: &Run) -> bool {
        Some(run.last_batch) <= self.cleared_through_batch
    }

    pub(crate) async fn load_indexes(&self, access: Access) -> Result<(), ReadError> {
        let parts = self.runs.iter().flat_map(|run| &run.parts);
        let loads: Vec<_> = parts.map(|part| part.load_segments(&self.source, access)).collect();
        let loads = stream::iter(loads).buffer_unordered(INDEX_LOAD_CONCURRENCY);
        loads.try_collect::<Vec<_>>().await.map(drop)
    }

    /// Returns the table segments that hold the records of this tree, newest run first.
    pub async fn list_segments(&self) -> Result<Vec<Arc<SegmentInfo>>, ReadError> {
        self.load_indexes(Access::COMPACTION).await?;
        Ok(self.runs.iter().flat_map(|run| run.list_loaded_segments()).cloned().collect())
    }

    /// Returns every object that this tree names, damaged log segments included.
    ///
    /// Fails if all copies of a run index are unreadable, since its segments are then unknown.
    pub async fn list_objects(&self) -> Result<BTreeSet<SegmentId>, ReadError> {
        self.load_indexes(Access::COMPACTION).await?;
        Ok(self.list_known_objects().collect())
    }

    /// Like [`Self::list_objects`], without I/O, so without the segments of unloaded run indexes.
    pub fn list_known_objects(&self) -> impl Iterator<Item = SegmentId> {
        let heat_ids = self.heat.infos.iter().map(|info| info.object.id);
        self.runs.iter().flat_map(|run| run.list_known_objects()).chain(heat_ids)
    }

    /// Like [`Self::list_known_objects`], without the objects that are kept only as evidence of damage.
    pub fn list_read_objects(&self) -> impl Iterator<Item = ObjectInfo> {
        let heat_objects = self.heat.infos.iter().map(|info| info.object);
        self.runs.iter().flat_map(|run| run.list_read_objects()).chain(heat_objects)
    }

    /// Returns the ranges that flush and compaction have recorded as damaged, and that no operator
    /// has dropped.
    pub fn get_damage(&self) -> Vec<DamageInfo> {
        let ranges = self.runs.iter().flat_map(|run| &run.damage);
        ranges.map(|range| range.info).filter(|info| !info.is_dropped).collect()
    }

    /// Returns false only if no object holds a shadowed version, a tombstone, expired or cleared
    /// data, or a reply that `retention` strips. It stays true while [`Self::get_damage`] is not
    /// empty, because the damaged objects are kept. It ignores the runs above a barrier.
    pub fn needs_erasure(&self, retention: Retention) -> bool {
        let has_garbage = |run: &Arc<Run>| {
            let summary = run.get_summary();
            !run.damage.is_empty()
                || summary.tombstone_count > 0
                || !self.get_discarded_drops(run).is_empty()
                || summary.has_expired_data(retention)
                || (self.discards_rows(run) && summary.record_count > summary.request_count)
        };
        let runs = self.get_base_runs();
        runs.len() > 1 || runs.iter().any(has_garbage)
    }

    /// Counts a key once for each run that holds a version of it, and assumes that each tombstone
    /// hides one version.
    pub fn estimate_key_count(&self) -> u64 {
        let runs = self.runs.iter().filter(|run| !self.is_cleared(run));
        runs.rev().fold(0, |older_count: u64, run| {
            let tombstone_count = run.estimate_total(|part| part.summary.tombstone_count);
            let other_count =
                tombstone_count + run.estimate_total(|part| part.summary.request_count);
            let record_count = run.estimate_total(|part| part.summary.record_count);
            older_count.saturating_sub(tombstone_count) + record_count.saturating_sub(other_count)
        })
    }

    /// Returns the size of all records before compression.
    pub(crate) fn get_record_bytes(&self) -> u64 {
        self.runs.iter().map(|run| run.get_record_bytes()).sum()
    }

    pub fn get_shape(&self) -> TreeShape {
        let estimate = |get_quantity: fn(&tierkv_format::RunPart) -> u64| {
            self.runs.iter().map(|run| run.estimate_total(get_quantity)).sum()
        };
        TreeShape {
            run_count: self.runs.len(),
            segment_count: estimate(|part| part.segment_count.into()),
            byte_count: estimate(|part| part.byte_count),
            record_count: estimate(|part| part.summary.record_count),
            damaged_range_count: self.get_damage().len(),
        }
    }
}
