//! Decides which objects of a namespace may be deleted (G1). It performs no I/O and reads no clock.
//!
//! Invariant: from the allocation of its ID, an object that any manifest can name is in an upload
//! scope, in the published state, or in the retired queue, and it moves between them under one lock.
//! Any other object of this or an earlier epoch, or of an ingest that is not open, is an orphan.

use std::collections::{BTreeSet, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

use tierkv_format::SegmentId;
use tierkv_runtime::instrument::is_bug_planted;
use tokio::time::Instant;

/// Objects that the published state stopped naming at one swap.
pub(super) struct Retirement<T> {
    /// The first manifest that does not name them; 0 for orphans.
    pub sequence: u64,
    /// The trees that the swap replaced. They pin these objects and those of all later entries.
    pub replaced_trees: Vec<Weak<T>>,
    /// The table objects that the caches may still hold.
    pub cached_ids: Vec<SegmentId>,
    pub object_keys: Vec<String>,
    pub retired_at: Instant,
}

/// Objects that may be deleted now.
pub(super) struct DeletionPlan {
    pub object_keys: Vec<String>,
    retirement_count: usize,
}

/// `T` is a version of the tree, which a reader pins by holding it.
pub(crate) struct GarbagePlanner<T> {
    uploading: BTreeSet<SegmentId>,
    published_logs: Vec<SegmentId>,
    published_tree: Arc<T>,
    /// Oldest first.
    retired: VecDeque<Retirement<T>>,
    /// Unpinned objects that the SSD cache may still hold. A failing disk does not stop deletions.
    unevicted_ids: Vec<SegmentId>,
    /// The number of entries that have left `retired`.
    finished_count: u64,
}

impl<T> GarbagePlanner<T> {
    pub fn new(published_tree: Arc<T>) -> Self {
        Self {
            uploading: BTreeSet::new(),
            published_logs: Vec::new(),
            published_tree,
            retired: VecDeque::new(),
            unevicted_ids: Vec::new(),
            finished_count: 0,
        }
    }

    pub(super) fn start_upload(&mut self, id: SegmentId) {
        self.uploading.insert(id);
    }

    /// No queued or unresolved swap may name `id`, unless the namespace is fenced.
    pub(super) fn end_upload(&mut self, id: SegmentId) {
        self.uploading.remove(&id);
    }

    pub(super) fn set_published(&mut self, tree: Arc<T>, logs: Vec<SegmentId>) {
        (self.published_tree, self.published_logs) = (tree, logs);
    }

    pub(super) fn get_published_tree(&self) -> Arc<T> {
        self.published_tree.clone()
    }

    pub(super) fn add_retirement(&mut self, retirement: Retirement<T>) {
        self.retired.push_back(retirement);
    }

    /// Returns the objects outside the published tree that are no orphans.
    pub(super) fn list_known_objects(&self) -> BTreeSet<SegmentId> {
        let mut ids = self.list_retired_objects();
        ids.extend(self.uploading.iter().chain(&self.published_logs));
        ids
    }

    pub(super) fn list_retired_objects(&self) -> BTreeSet<SegmentId> {
        let retired_keys = self.retired.iter().flat_map(|entry| &entry.object_keys);
        retired_keys.filter_map(|key| SegmentId::parse_object_key(key)).collect()
    }

    pub fn get_retired_object_count(&self) -> usize {
        self.retired.iter().map(|retirement| retirement.object_keys.len()).sum()
    }

    /// Returns the number of retirements so far, and how many of them are deleted.
    pub(super) fn count_retirements(&self) -> (u64, u64) {
        (self.finished_count + self.retired.len() as u64, self.finished_count)
    }

    pub(super) fn has_work(&self) -> bool {
        !self.retired.is_empty() || !self.unevicted_ids.is_empty()
    }

    /// Returns the number of the oldest entries that no reader pins.
    fn count_unpinned(&self) -> usize {
        let is_unpinned = |entry: &&Retirement<T>| {
            entry.replaced_trees.iter().all(|tree| tree.strong_count() == 0)
                || is_bug_planted("no_pin")
        };
        self.retired.iter().take_while(is_unpinned).count()
    }

    /// Returns the objects that were unpinned since the last call, and adds them to the unevicted ones.
    pub(super) fn plan_evictions(&mut self) -> Vec<SegmentId> {
        let unpinned = self.retired.range_mut(..self.count_unpinned());
        let ids: Vec<_> =
            unpinned.flat_map(|entry| std::mem::take(&mut entry.cached_ids)).collect();
        self.unevicted_ids.extend(&ids);
        ids
    }

    /// The caller removes those that the SSD cache has deleted.
    pub(super) fn get_unevicted_ids(&mut self) -> &mut Vec<SegmentId> {
        &mut self.unevicted_ids
    }

    /// `sequence` is that of the last published manifest.
    pub(super) fn plan_deletions(
        &self,
        sequence: u64,
        grace: Duration,
        now: Instant,
    ) -> DeletionPlan {
        let entries = self.retired.range(..self.count_unpinned()).take_while(|entry| {
            entry.sequence < sequence
                && now >= entry.retired_at + grace
                && entry.cached_ids.is_empty()
        });
        let object_keys: Vec<_> =
            entries.clone().flat_map(|entry| &entry.object_keys).cloned().collect();
        for id in object_keys.iter().filter_map(|key| SegmentId::parse_object_key(key)) {
            assert!(!self.published_logs.contains(&id), "published log {id} would be deleted");
            assert_eq!(id.get_stream(), None, "a namespace would delete a stream log");
        }
        DeletionPlan { object_keys, retirement_count: entries.count() }
    }

    pub(super) fn record_deletions(
        &mut self,
        plan: &DeletionPlan,
        deleted_keys: &BTreeSet<String>,
    ) {
        for entry in self.retired.range_mut(..plan.retirement_count) {
            entry.object_keys.retain(|key| !deleted_keys.contains(key));
        }
        let entries = self.retired.range(..plan.retirement_count);
        let finished_count = entries.take_while(|entry| entry.object_keys.is_empty()).count();
        self.retired.drain(..finished_count);
        self.finished_count += finished_count as u64;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GRACE: Duration = Duration::from_secs(60);

    #[test]
    fn deletion_waits_for_both_manifests_the_grace_and_all_earlier_pins() {
        let (mut planner, pinned_tree, now) =
            (GarbagePlanner::new(Arc::new(())), Arc::new(()), Instant::now());
        for (sequence, key, pin) in
            [(5, "first", Arc::downgrade(&pinned_tree)), (6, "second", Weak::new())]
        {
            planner.add_retirement(Retirement {
                sequence,
                replaced_trees: vec![pin],
                cached_ids: vec![SegmentId { epoch: 1, random: sequence }],
                object_keys: vec![key.into()],
                retired_at: now,
            });
        }
        assert_eq!(planner.plan_evictions(), []);
        assert!(planner.plan_deletions(9, GRACE, now + GRACE).object_keys.is_empty());

        drop(pinned_tree);
        assert_eq!(planner.plan_evictions().len(), 2);
        assert!(planner.plan_deletions(9, GRACE, now + GRACE / 2).object_keys.is_empty());
        assert_eq!(planner.plan_deletions(6, GRACE, now + GRACE).object_keys, ["first"]);

        let plan = planner.plan_deletions(7, GRACE, now + GRACE);
        planner.record_deletions(&plan, &BTreeSet::from(["second".into()]));
        assert_eq!(planner.count_retirements(), (2, 0));
        let plan = planner.plan_deletions(7, GRACE, now + GRACE);
        assert_eq!(plan.object_keys, ["first"]);
        planner.record_deletions(&plan, &BTreeSet::from(["first".into()]));
        assert_eq!(planner.count_retirements(), (2, 2));
    }
}
