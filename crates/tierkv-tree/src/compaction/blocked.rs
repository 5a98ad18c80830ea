//! The runs that no merge may include for now. The newer and the older runs keep merging among
//! themselves, so the run count stays bounded and writes continue.

use std::collections::BTreeSet;

use tierkv_runtime::instrument::is_bug_planted;

use crate::run::{Run, overlaps};
use crate::tree::Tree;

impl Tree {
    /// Returns the IDs of the blocked runs.
    pub fn list_blocked_runs(&self) -> BTreeSet<u64> {
        let objects = self.source.suspects.lock().list_blocking();
        let has_unreadable_object = |run: &Run| {
            !objects.is_empty()
                && run.list_read_objects().any(|object| objects.contains(&object.id))
                && !is_bug_planted("no_blocked_runs")
        };
        let is_blocked = |run: &Run| {
            has_unreadable_object(run)
                || !run.source_logs.is_empty()
                || self.has_overlapped_damage(run)
                || self.has_damage_below_drop(run)
        };
        self.runs.iter().filter(|run| is_blocked(run)).map(|run| run.id).collect()
    }

    /// Returns whether a merge could put a withdrawable range of `run` in one run with a range that
    /// overlaps it, after which it could never be withdrawn.
    fn has_overlapped_damage(&self, run: &Run) -> bool {
        run.list_rechecked_damage().any(|damage| {
            let others = self.runs.iter().filter(|other| other.id != run.id);
            let mut ranges = others.flat_map(|other| &other.damage);
            ranges.any(|range| overlaps(&range.info.get_positions(), &damage.get_positions()))
        })
    }
}
