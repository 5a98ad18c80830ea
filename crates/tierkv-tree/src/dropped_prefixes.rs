//! Hides the keys of a dropped prefix in the runs through its batch, until merges discard them (J2).

use std::sync::Arc;

use tierkv_format::{DroppedPrefix, Key};
use tierkv_runtime::instrument::is_bug_planted;

use crate::edit::{Change, TreeEdit};
use crate::run::Run;
use crate::tree::Tree;

impl TreeEdit {
    pub fn set_dropped_prefixes(prefixes: Vec<DroppedPrefix>) -> Self {
        Self { changes: vec![Change::SetDroppedPrefixes(prefixes.into())], ..Self::default() }
    }
}

impl Tree {
    /// Oldest first.
    pub fn get_dropped_prefixes(&self) -> &[DroppedPrefix] {
        &self.dropped_prefixes
    }

    /// Returns the drops that hide keys of `run`.
    pub(crate) fn get_drops_above(&self, run: &Run) -> &[DroppedPrefix] {
        &self.dropped_prefixes
            [self.dropped_prefixes.partition_point(|each| each.batch < run.last_batch)..]
    }

    /// Returns the drops whose keys a rewrite of `run` discards (K2).
    pub(crate) fn get_discarded_drops(&self, run: &Run) -> &[DroppedPrefix] {
        let barrier = self.find_oldest_barrier(run);
        let drops = if is_bug_planted("merge_keeps_dropped_keys") {
            &[]
        } else {
            self.get_drops_above(run)
        };
        &drops[..drops.partition_point(|each| {
            barrier.is_none_or(|barrier| each.number <= barrier.drop_number)
        })]
    }

    /// Returns the first of `runs`, in which `key` is not dropped.
    pub(crate) fn select_undropped_runs<'a>(
        &self,
        runs: &'a [Arc<Run>],
        key: Key<'_>,
    ) -> &'a [Arc<Run>] {
        let drops = runs.last().map_or(&[][..], |oldest| self.get_drops_above(oldest));
        match drops.iter().rfind(|each| each.matches_key(key)) {
            Some(dropped) => &runs[..runs.partition_point(|run| run.last_batch > dropped.batch)],
            None => runs,
        }
    }

    /// Returns whether a merge could move damage of `run` above a drop. Its withdrawal would then
    /// restore dropped keys.
    pub(crate) fn has_damage_below_drop(&self, run: &Run) -> bool {
        run.damage.iter().any(|range| !range.info.is_dropped)
            && !self.get_drops_above(run).is_empty()
            && !is_bug_planted("damage_crosses_drop")
    }
}
