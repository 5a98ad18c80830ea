//! The changes that turn one version of a tree into the next.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use tierkv_format::heat_summary::HeatInfo;
use tierkv_format::ledger::UnrecordedExpiry;
use tierkv_format::{Barrier, DamageInfo, DroppedPrefix, Position, SegmentId};

use crate::error::EditConflict;
use crate::heat::HeatPurge;
use crate::ingest::IngestChange;
use crate::probe::find_latest_request_id_ms;
use crate::run::Run;
use crate::tree::Tree;

#[derive(Clone)]
pub(crate) enum Change {
    /// Adds a run that is newer than all others.
    AddRun(Arc<Run>),
    /// Replaces the adjacent runs `old`, of which there is at least one.
    ReplaceRuns {
        old: Vec<Arc<Run>>,
        new: Vec<Arc<Run>>,
    },
    Clear {
        through_batch: u64,
    },
    /// `purge_count` is that of the version from which `info` was computed.
    ReplaceHeat {
        info: HeatInfo,
        purge_count: usize,
        removed_ids: Vec<SegmentId>,
    },
    PurgeHeat(HeatPurge),
    AddUnrecordedExpiry(UnrecordedExpiry),
    Ingest(IngestChange),
    AddBarrier(Barrier),
    RemoveBarrier(u64),
    SetDroppedPrefixes(Arc<[DroppedPrefix]>),
    /// Changes nothing. It shows [`Tree::wait_for_steps`] that the step is not published yet.
    StepToken(#[expect(dead_code)] Arc<RangeInclusive<Position>>),
}

/// A change to a tree. It commutes with flushes, clears, and edits of other runs.
#[derive(Clone, Default)]
pub struct TreeEdit {
    /// The objects that were uploaded for this edit.
    pub added: Vec<SegmentId>,
    /// Table objects that the tree no longer names after this edit. The objects of damaged ranges
    /// are never listed here; they become orphans.
    pub removed: Vec<SegmentId>,
    /// The highest batch of a ledger entry that the edit discards, or 0.
    pub discarded_entry_batch: u64,
    pub(crate) changes: Vec<Change>,
}

impl TreeEdit {
    /// Makes only request records count in the runs whose last batch is at most `through_batch`,
    /// including runs that a flush or compaction adds later (FLUSHALL).
    pub fn clear(through_batch: u64) -> Self {
        Self { changes: vec![Change::Clear { through_batch }], ..Self::default() }
    }

    /// Keeps the receipts through `expiry.last_batch` pending until the erased time has passed `expiry.end_ms`.
    pub fn add_unrecorded_expiry(expiry: UnrecordedExpiry) -> Self {
        Self { changes: vec![Change::AddUnrecordedExpiry(expiry)], ..Self::default() }
    }

    /// Replaces `old` with `new`. `candidates` are the objects of `old` that may become unnamed.
    pub(crate) fn replace_runs(
        tree: &Tree,
        old: Vec<Arc<Run>>,
        new: Vec<Run>,
        added: Vec<SegmentId>,
        mut candidates: BTreeSet<SegmentId>,
    ) -> Self {
        let other_ranges = tree.runs.iter().flat_map(|run| &run.damage);
        let damage_ids = other_ranges.flat_map(|range| range.list_objects());
        for id in new.iter().flat_map(Run::list_known_objects).chain(damage_ids) {
            candidates.remove(&id);
        }
        let new = new.into_iter().map(Arc::new).collect();
        let removed = candidates.into_iter().collect();
        Self { added, removed, changes: vec![Change::ReplaceRuns { old, new }], ..Self::default() }
    }
}

impl Tree {
    /// Returns the version after `edit`, which must come from a version of the same opened tree.
    ///
    /// Flushes and clears never conflict, nor do compactions that were planned with each other as
    /// `busy`.
    pub fn apply(&self, edit: &TreeEdit) -> Result<Arc<Self>, EditConflict> {
        let mut tree = self.clone();
        for change in &edit.changes {
            match change {
                Change::AddRun(run) => tree.runs.insert(0, run.clone()),
                Change::ReplaceRuns { old, new } => {
                    let find_index =
                        |old_run| tree.runs.iter().position(|run| Arc::ptr_eq(run, old_run));
                    let indexes: Vec<_> =
                        old.iter().map(find_index).collect::<Option<_>>().ok_or(EditConflict)?;
                    let is_adjacent = indexes.is_sorted_by(|newer, older| newer + 1 == *older);
                    assert!(
                        is_adjacent,
                        "an edit replaces the runs at {indexes:?}, which are not adjacent"
                    );
                    tree.runs.splice(indexes[0]..indexes[0] + old.len(), new.iter().cloned());
                    tree.replace_excluded_runs(old, new);
                }
                Change::ReplaceHeat { info, purge_count, removed_ids } => {
                    Arc::make_mut(&mut tree.heat).replace(info, *purge_count, removed_ids)
                }
                Change::PurgeHeat(purge) => Arc::make_mut(&mut tree.heat).apply_purge(purge),
                Change::Ingest(change) => tree.apply_ingest_change(change)?,
                Change::AddBarrier(barrier) => {
                    assert!(
                        tree.runs.iter().all(|run| run.last_batch <= barrier.batch),
                        "a run is newer than the barrier at batch {}",
                        barrier.batch
                    );
                    tree.barriers.push(barrier.clone());
                }
                Change::RemoveBarrier(id) => tree.barriers.retain(|barrier| barrier.id != *id),
                Change::SetDroppedPrefixes(prefixes) => tree.dropped_prefixes = prefixes.clone(),
                Change::StepToken(_) => {}
                Change::AddUnrecordedExpiry(expiry) => {
                    tree.unrecorded_expiry =
                        Some(expiry.combine(tree.unrecorded_expiry.unwrap_or_default()))
                }
                Change::Clear { through_batch } => {
                    tree.cleared_through_batch =
                        tree.cleared_through_batch.max(Some(*through_batch));
                    tree.remove_cleared_ingest();
                }
            }
        }
        assert!(
            tree.is_ordered_by_age() || !self.is_ordered_by_age(),
            "an edit put a run above a newer one"
        );
        tree.latest_request_id_ms = find_latest_request_id_ms(&tree.runs);
        tree.update_filter_demand();
        tree.continue_inheritance(
            edit.changes.iter().any(|change| matches!(change, Change::AddRun(_))),
        );
        Ok(Arc::new(tree))
    }

    /// Returns the table objects that become garbage when [`Self::apply`] turns this version into `next`:
    /// [`TreeEdit::removed`], and the heat summaries that a concurrent save or compaction step outdated.
    pub fn list_removed_objects(&self, edit: &TreeEdit, next: &Self) -> BTreeSet<SegmentId> {
        let uploaded_infos = edit.changes.iter().flat_map(|change| match change {
            Change::ReplaceHeat { info, .. } => std::slice::from_ref(info),
            Change::PurgeHeat(purge) => &purge.replacements,
            _ => &[],
        });
        let heat_ids = self.heat.infos.iter().chain(uploaded_infos).map(|info| info.object.id);
        let is_unnamed = |id: &SegmentId| next.heat.infos.iter().all(|info| info.object.id != *id);
        heat_ids.filter(is_unnamed).chain(edit.removed.iter().copied()).collect()
    }

    fn is_ordered_by_age(&self) -> bool {
        self.runs.is_sorted_by(|newer, older| newer.last_batch >= older.last_batch)
    }

    /// Discards the data of the ranges of [`Self::get_damage`] that `is_selected` accepts.
    ///
    /// Every key that they make an error reads as absent afterwards, never as an older value.
    /// The snapshots that would lack those keys end.
    pub fn drop_damage(&self, is_selected: impl Fn(&DamageInfo) -> bool) -> TreeEdit {
        let mut edit = TreeEdit::default();
        for run in
            self.runs.iter().filter(|run| run.damage.iter().any(|range| is_selected(&range.info)))
        {
            let mut new_run = Run::clone(run);
            for range in &mut new_run.damage {
                range.info.is_dropped |= is_selected(&range.info);
            }
            let (old, new) = (vec![run.clone()], vec![Arc::new(new_run)]);
            edit.changes.push(Change::ReplaceRuns { old, new });
            edit.changes.extend(self.remove_snapshots_of(run));
        }
        edit
    }
}
