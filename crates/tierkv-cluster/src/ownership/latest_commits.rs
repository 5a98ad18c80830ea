//! When the cluster was last seen to commit. This finds a copy whose repair precedes that commit.
//!
//! `repair --accept-rollback` raises the epoch to its time in milliseconds, and the sequence to its time
//! in microseconds. So the result is above every number of the original, also those published later.

use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use tierkv_format::{Manifest, NamespaceId};

use super::state::Ownership;
use super::witness::HeadError;

const SEQUENCES_PER_MS: u64 = 1000;
/// Without a repair, a head leads a known commit by this much only after 5,000 takeovers and 5 million commits.
const MIN_REPAIR_LEAD_MS: u64 = 5000;

/// A commit sequence of a namespace, and a later time at which its cluster still committed.
#[derive(Clone, Copy, Default)]
pub(crate) struct LatestCommit {
    pub sequence: u64,
    pub time_ms: u64,
}

pub(super) struct LatestCommits {
    commits: Box<[Mutex<LatestCommit>]>,
    /// When this process last saw a commit of any namespace, as its owner or witness.
    observed_ms: AtomicU64,
}

impl LatestCommits {
    pub fn new(namespace_count: u16) -> Self {
        let commits = (0..namespace_count).map(|_| Mutex::default()).collect();
        Self { commits, observed_ms: AtomicU64::new(0) }
    }

    pub fn get_commit(&self, namespace: NamespaceId) -> LatestCommit {
        *self.commits[usize::from(namespace)].lock()
    }
}

impl Ownership {
    /// `sequence` must come from a running owner. Gossip can deliver it long after its commit.
    pub(super) fn record_commit(&self, namespace: NamespaceId, sequence: u64) {
        let mut latest = self.latest_commits.commits[usize::from(namespace)].lock();
        if sequence > latest.sequence {
            let time_ms = self.node.engine.get_time_source().get_time().now_ms;
            *latest = LatestCommit { sequence, time_ms };
            self.latest_commits.observed_ms.store(time_ms, Ordering::Relaxed);
        }
    }

    /// Extends the last observed commit to all namespaces whose owners this process has heard of.
    /// A node that starts first claims those too.
    pub(super) fn record_known_owners(&self) {
        let time_ms = self.latest_commits.observed_ms.load(Ordering::Relaxed);
        for namespace in self.node.list_namespaces() {
            let Some(sequence) = self.membership.lock_view().get_owner_sequence(namespace) else {
                continue;
            };
            let sequence = sequence.max(self.latest_commits.get_commit(namespace).sequence);
            self.adopt_commit(namespace, LatestCommit { sequence, time_ms });
        }
    }

    /// Adopts what a peer or an earlier process has recorded, if that is later.
    pub(super) fn adopt_commit(&self, namespace: NamespaceId, commit: LatestCommit) {
        let mut latest = self.latest_commits.commits[usize::from(namespace)].lock();
        if commit.time_ms > latest.time_ms {
            *latest = commit;
        }
    }

    /// Returns whether a state with `epoch` and `sequence` continues a repair that precedes `commit`.
    pub(super) fn is_repaired_before(
        &self,
        epoch: u64,
        sequence: u64,
        commit: LatestCommit,
    ) -> bool {
        let (engine, repair_ms) = (&self.node.engine, epoch.min(sequence / SEQUENCES_PER_MS));
        // No repair could follow a time that a wrong clock has recorded.
        repair_ms > commit.sequence / SEQUENCES_PER_MS + MIN_REPAIR_LEAD_MS
            && commit.time_ms > repair_ms + engine.get_settings().max_clock_skew.as_millis() as u64
            && commit.time_ms <= engine.get_time_source().get_time().latest_ms + MIN_REPAIR_LEAD_MS
    }

    /// Fails if `head` continues a repair, and the cluster has committed elsewhere after that repair.
    pub(super) fn check_repair_time(&self, head: &Manifest) -> Result<(), HeadError> {
        let commit = self.latest_commits.get_commit(head.namespace as NamespaceId);
        if self.is_repaired_before(head.epoch, head.sequence, commit) {
            self.node.counters.rollbacks_refused_total.inc();
            return Err(HeadError::RepairedEarlier { known_sequence: commit.sequence });
        }
        Ok(())
    }
}
