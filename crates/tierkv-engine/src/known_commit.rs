//! Decides whether the history of a manifest includes a commit that a node remembers (T5).
//!
//! The commit sequence alone cannot, because the swaps of an owner of an old copy pass it.

use tierkv_format::{DroppedPrefix, Manifest};
use tierkv_tree::MAX_COMMITTED_JOB_COUNT;

use crate::namespace::Namespace;

/// A promotion raises the epoch by twice this, and `repair --accept-rollback` to its time in milliseconds.
const MIN_FORK_EPOCH_LEAD: u64 = 1 << 11;

/// The visible state of a namespace at one time. A `sequence` of 0 stands for no state.
#[derive(Clone, Copy, PartialEq, Eq, prost::Message)]
pub struct KnownCommit {
    #[prost(uint32, tag = "1")]
    pub namespace: u32,
    /// See [`Manifest::get_commit_sequence`].
    #[prost(uint64, tag = "2")]
    pub sequence: u64,
    #[prost(uint64, tag = "3")]
    pub epoch: u64,
    /// The published clock, or the owner's time if that is earlier.
    #[prost(uint64, tag = "4")]
    pub time_ms: u64,
    #[prost(uint64, tag = "5")]
    pub batch: u64,
    /// The branch ID of `batch` (L3), or 0.
    #[prost(fixed64, tag = "6")]
    pub branch_id: u64,
    /// When the ledger's floor was last set. A repair that may undo commits makes the next owner set it again.
    #[prost(uint64, tag = "7")]
    pub ledger_start_ms: u64,
    #[prost(uint64, tag = "8")]
    pub drop_number: u64,
    /// The newest and the oldest of the listed jobs of committed ingests.
    #[prost(fixed64, optional, tag = "9")]
    pub newest_job_id: Option<u64>,
    #[prost(fixed64, optional, tag = "10")]
    pub oldest_job_id: Option<u64>,
    /// A node has found that a head or an owner lacks this commit.
    #[prost(bool, tag = "11")]
    pub is_missing: bool,
    /// The job of the drop `drop_number`. Another history can give that number to another drop.
    #[prost(fixed64, optional, tag = "12")]
    pub drop_job_id: Option<u64>,
}

impl KnownCommit {
    /// Returns whether `manifest` is of another history than this commit, or precedes its branch, drop or
    /// ingest. A later repair or promotion leaves the history on purpose, so the result is then false.
    pub fn is_missing_from(&self, manifest: &Manifest) -> bool {
        let is_repaired = (manifest.ledger.as_ref()).is_some_and(|ledger| {
            ledger.floor_ms.is_none() || ledger.start_ms > self.ledger_start_ms
        });
        if is_repaired || manifest.epoch >= self.epoch.saturating_add(MIN_FORK_EPOCH_LEAD) {
            return false;
        }
        let branch_id = manifest.find_branch_id(self.batch);
        let is_other_drop = |each: &DroppedPrefix| {
            each.number == self.drop_number && self.drop_job_id.is_some_and(|id| id != each.job_id)
        };
        let job_ids = &manifest.tree.committed_job_ids;
        // Later ingests remove the oldest job from a full list first.
        let is_job_list_complete = job_ids.len() < MAX_COMMITTED_JOB_COUNT
            || self.oldest_job_id.is_some_and(|id| job_ids.contains(&id));
        (branch_id != self.branch_id && branch_id != 0 && self.branch_id != 0)
            || manifest.tree.get_drop_number() < self.drop_number
            || (manifest.tree.dropped_prefixes.iter()).any(is_other_drop)
            || self.newest_job_id.is_some_and(|id| is_job_list_complete && !job_ids.contains(&id))
    }

    /// Returns whether every history that includes this commit also includes `other`.
    pub fn includes_commit(&self, other: &Self) -> bool {
        (self.branch_id, self.ledger_start_ms, self.newest_job_id, self.drop_job_id)
            == (other.branch_id, other.ledger_start_ms, other.newest_job_id, other.drop_job_id)
            && self.sequence >= other.sequence
            && self.batch >= other.batch
            && self.drop_number >= other.drop_number
    }
}

impl Namespace {
    /// Returns the visible state, which every successor includes.
    pub fn get_known_commit(&self) -> KnownCommit {
        let (manifest, batch) = (self.get_published(), self.progress.get_visible_batch());
        KnownCommit {
            namespace: self.id.into(),
            sequence: self.get_published_sequence(),
            epoch: self.epoch,
            time_ms: self.get_published_clock_ms().min(self.engine.time_source.get_time().now_ms),
            batch,
            branch_id: manifest.find_branch_id(batch),
            ledger_start_ms: manifest.ledger.as_ref().map_or(0, |ledger| ledger.start_ms),
            drop_number: manifest.tree.get_drop_number(),
            newest_job_id: manifest.tree.committed_job_ids.first().copied(),
            oldest_job_id: manifest.tree.committed_job_ids.last().copied(),
            is_missing: false,
            drop_job_id: manifest.tree.dropped_prefixes.last().map(|dropped| dropped.job_id),
        }
    }

    /// Returns whether the state in RAM lacks `commit`, which must have been visible before this call.
    pub fn lacks_commit(&self, commit: &KnownCommit) -> bool {
        commit.sequence > self.get_published_sequence()
            || commit.is_missing_from(&self.get_published())
    }
}

#[cfg(test)]
mod tests {
    use tierkv_format::ledger::LedgerInfo;

    use super::*;

    fn create_manifest() -> Manifest {
        let ledger = LedgerInfo { floor_ms: Some(0), ..LedgerInfo::default() };
        Manifest { ledger: Some(ledger), ..Manifest::default() }
    }

    #[test]
    fn other_branch_lacks_a_commit_unless_a_repair_or_promotion_follows() {
        let mut manifest = create_manifest();
        manifest.start_branch(2);
        let commit = KnownCommit { batch: 5, branch_id: 1, ..KnownCommit::default() };
        for (last_batch, expected) in [(5, false), (4, true)] {
            manifest.last_batch = last_batch;
            manifest.start_branch(4);
            assert_eq!(commit.is_missing_from(&manifest), expected, "last_batch {last_batch}");
        }
        let forks: [fn(&mut Manifest); 4] = [
            |manifest| manifest.epoch = 1 << 12,
            |manifest| manifest.ledger.as_mut().unwrap().floor_ms = None,
            |manifest| manifest.ledger.as_mut().unwrap().start_ms = 1,
            |manifest| manifest.ledger.as_mut().unwrap().branches.clear(),
        ];
        for (index, apply_fork) in forks.into_iter().enumerate() {
            let mut forked = manifest.clone();
            apply_fork(&mut forked);
            assert!(!commit.is_missing_from(&forked), "fork {index}");
        }
    }

    #[test]
    fn ingest_is_missing_unless_later_ones_may_have_removed_its_job() {
        let limit = MAX_COMMITTED_JOB_COUNT as u64;
        let list_job_ids = |newest: u64| Vec::from_iter((1..=newest).rev().take(limit as usize));
        for known_id in [1, 2, limit, 2 * limit] {
            let oldest_job_id = list_job_ids(known_id).pop();
            let commit =
                KnownCommit { newest_job_id: Some(known_id), oldest_job_id, ..Default::default() };
            for newest_id in known_id - 1..4 * limit {
                let mut manifest = create_manifest();
                manifest.tree.committed_job_ids = list_job_ids(newest_id);
                let expected = newest_id < known_id;
                assert_eq!(commit.is_missing_from(&manifest), expected, "{known_id}, {newest_id}");
            }
        }
    }
}
