//! The boundaries that no merge crosses: those of snapshots, and that of the open ingest.
//!
//! Invariant: each barrier includes all inputs of a merge or none of them (K1).

use std::sync::Arc;

use tierkv_format::{Barrier, IngestInfo, TreeManifest};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};

use crate::edit::{Change, TreeEdit};
use crate::run::Run;
use crate::tree::Tree;

fn includes_run(barrier: &Barrier, run: &Run) -> bool {
    barrier.includes_run(run.id, run.last_batch)
}

impl TreeEdit {
    /// No run may be newer than `barrier`.
    pub fn add_barrier(barrier: Barrier) -> Self {
        Self { changes: vec![Change::AddBarrier(barrier)], ..Self::default() }
    }

    pub fn remove_barriers(ids: impl IntoIterator<Item = u64>) -> Self {
        Self { changes: ids.into_iter().map(Change::RemoveBarrier).collect(), ..Self::default() }
    }
}

impl Tree {
    /// Oldest first.
    pub fn get_barriers(&self) -> &[Barrier] {
        &self.barriers
    }

    /// Returns a tree for reading the snapshot of `barrier`, which is one of [`Self::get_barriers`].
    pub fn select_snapshot(&self, barrier: &Barrier) -> Arc<Self> {
        let runs = self.runs.iter().filter(|run| includes_run(barrier, run));
        self.select_runs(runs, Some(barrier))
    }

    /// Returns a tree for reading the version at `last_batch` of each key that changed after
    /// `barrier`. It can hold unchanged keys too. No run may have batches on both sides of `last_batch`.
    pub fn select_changes(&self, barrier: &Barrier, last_batch: u64) -> Arc<Self> {
        let oldest_index = self.runs.iter().rposition(|run| !includes_run(barrier, run));
        let runs = self.runs.iter().take(oldest_index.map_or(0, |index| index + 1));
        self.select_runs(runs.filter(|run| run.last_batch <= last_batch), None)
    }

    /// Returns a tree of `runs`, with the FLUSHALL and the drops that precede `barrier`, or else all.
    pub(crate) fn select_runs<'a>(
        &self,
        runs: impl Iterator<Item = &'a Arc<Run>>,
        barrier: Option<&Barrier>,
    ) -> Arc<Self> {
        let mut dropped_prefixes = self.dropped_prefixes.to_vec();
        dropped_prefixes
            .retain(|each| barrier.is_none_or(|barrier| each.number <= barrier.drop_number));
        self.open_version(TreeManifest {
            runs: runs.map(|run| run.to_info()).collect(),
            cleared_through_batch: barrier
                .map_or(self.cleared_through_batch, |barrier| barrier.cleared_through_batch),
            dropped_prefixes,
            ..TreeManifest::default()
        })
    }

    /// Returns whether one merge may have both `newer` and `older` as inputs.
    pub(crate) fn are_on_one_side(&self, newer: &Run, older: &Run) -> bool {
        let has_one_side = |barrier| includes_run(barrier, newer) == includes_run(barrier, older);
        (self.is_above_ingest(newer) == self.is_above_ingest(older)
            || is_bug_planted("merge_crosses_barrier"))
            && (self.barriers.iter().all(has_one_side) || is_bug_planted("merge_crosses_snapshot"))
    }

    pub(crate) fn is_in_snapshot(&self, run: &Run) -> bool {
        self.barriers.iter().any(|barrier| includes_run(barrier, run))
    }

    /// Returns the runs below every boundary. Only their merges drop tombstones.
    pub(crate) fn get_base_runs(&self) -> &[Arc<Run>] {
        let runs = self.get_runs_below_ingest();
        let is_above = |run: &Arc<Run>| self.barriers.iter().any(|each| !includes_run(each, run));
        &runs[runs.iter().rposition(is_above).map_or(0, |index| index + 1)..]
    }

    /// Returns the last batch whose rows a rewrite of `run` discards because of FLUSHALL (K2).
    pub(crate) fn get_discarded_batch(&self, run: &Run) -> Option<u64> {
        self.find_oldest_barrier(run)
            .map_or(self.cleared_through_batch, |barrier| barrier.cleared_through_batch)
    }

    /// Returns the oldest barrier that includes `run`.
    pub(crate) fn find_oldest_barrier(&self, run: &Run) -> Option<&Barrier> {
        let oldest = self.barriers.iter().find(|barrier| includes_run(barrier, run));
        oldest.filter(|_| !is_bug_planted("merge_clears_snapshot"))
    }

    pub(crate) fn discards_rows(&self, run: &Run) -> bool {
        Some(run.last_batch) <= self.get_discarded_batch(run)
    }

    /// Keeps `runs`, which `ingest` commits, out of every existing snapshot (K3).
    pub(crate) fn exclude_ingested_runs(&mut self, ingest: &IngestInfo, runs: &[Arc<Run>]) {
        if runs.is_empty() || is_bug_planted("ingest_joins_snapshot") {
            return;
        }
        for barrier in self.barriers.iter_mut().filter(|each| each.batch >= ingest.barrier_batch) {
            record_probe("tree.ingest_below_snapshot");
            barrier.excluded_run_ids.extend(runs.iter().map(|run| run.id));
            barrier.start_ms = barrier.start_ms.min(ingest.flush_start_ms);
        }
    }

    /// Records in each barrier that `ingest` has committed data which expires at `expiry_ms` (K7).
    pub(crate) fn record_ingested_expiry(&mut self, ingest: &IngestInfo, expiry_ms: u64) {
        // The TTLs that a restore brings back have their entries for its snapshot and the earlier ones.
        for barrier in
            self.barriers.iter_mut().filter(|each| Some(each.batch) > ingest.snapshot_batch)
        {
            barrier.ingested_expiry_ms =
                Some(barrier.ingested_expiry_ms.unwrap_or(u64::MAX).min(expiry_ms));
        }
    }

    /// Puts `new` on the side of each barrier that `old` was on.
    pub(crate) fn replace_excluded_runs(&mut self, old: &[Arc<Run>], new: &[Arc<Run>]) {
        let is_old = |id: &u64| old.iter().any(|run| run.id == *id);
        for Barrier { excluded_run_ids, batch, .. } in &mut self.barriers {
            if excluded_run_ids.iter().any(is_old) {
                excluded_run_ids.retain(|id| !is_old(id));
                excluded_run_ids
                    .extend(new.iter().filter(|run| run.last_batch <= *batch).map(|run| run.id));
            }
        }
    }

    /// Returns the changes that remove the snapshots with `run`.
    pub(crate) fn remove_snapshots_of(&self, run: &Run) -> impl Iterator<Item = Change> {
        let barriers = self.barriers.iter().filter(|barrier| includes_run(barrier, run));
        barriers.map(|barrier| Change::RemoveBarrier(barrier.id))
    }
}
