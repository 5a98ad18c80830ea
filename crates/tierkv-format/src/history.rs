//! Tells the batches of a namespace from those that a copy of its bucket gave the same numbers (L3).

use serde::Serialize;

use crate::ledger::LedgerInfo;
use crate::manifest::Manifest;

/// Limits the size of the manifest. Earlier batches have no branch ID.
const MAX_BRANCH_COUNT: usize = 512;

/// The consecutive batches that one activation or repair has added, or that precede the ledger.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, prost::Message)]
pub struct Branch {
    #[prost(uint64, tag = "1")]
    pub first_batch: u64,
    /// Random, from 1 to `i64::MAX`.
    #[prost(fixed64, tag = "2")]
    pub id: u64,
}

impl Branch {
    pub fn from_nonce(first_batch: u64, nonce: u64) -> Self {
        Self { first_batch, id: (nonce >> 1).max(1) }
    }
}

impl Manifest {
    /// Gives the batches after `last_batch` an ID that is derived from `nonce`.
    pub fn start_branch(&mut self, nonce: u64) {
        let Some(ledger) = &mut self.ledger else { return };
        let (branches, first_batch) = (&mut ledger.branches, self.last_batch + 1);
        branches.retain(|branch| branch.first_batch < first_batch);
        branches.push(Branch::from_nonce(first_batch, nonce));
        branches.drain(..branches.len().saturating_sub(MAX_BRANCH_COUNT));
    }

    /// Returns the ID of the branch of `batch`, or 0 if it precedes all branches.
    pub fn find_branch_id(&self, batch: u64) -> u64 {
        self.ledger.as_ref().map_or(0, |ledger| ledger.find_branch_id(batch))
    }
}

impl LedgerInfo {
    /// See [`Manifest::find_branch_id`].
    pub fn find_branch_id(&self, batch: u64) -> u64 {
        find_branch_id(&self.branches, batch)
    }
}

/// Is [`Manifest::find_branch_id`] for the last `branches` of a manifest.
pub fn find_branch_id(branches: &[Branch], batch: u64) -> u64 {
    branches.iter().rfind(|branch| branch.first_batch <= batch).map_or(0, |branch| branch.id)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_branches_with_batches_count_toward_the_limit() {
        let mut manifest = Manifest { ledger: Some(LedgerInfo::default()), ..Manifest::default() };
        for batch in 1..=MAX_BRANCH_COUNT as u64 {
            manifest.start_branch(0);
            manifest.start_branch(2 * batch);
            manifest.last_batch = batch;
        }
        assert!((0..=manifest.last_batch).all(|batch| manifest.find_branch_id(batch) == batch));
        manifest.start_branch(0);
        assert_eq!([1, 2].map(|batch| manifest.find_branch_id(batch)), [0, 2]);
    }
}
