//! What this node knows as a witness of each namespace (N1, N2, R4). Every number only increases.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};

use tierkv_engine::{EngineError, Head, read_head};
use tierkv_format::NamespaceId;
use tierkv_format::id::get_manifest_key;
use tierkv_runtime::instrument::{is_bug_planted, record_probe};

use crate::message::{Confirm, ConfirmEntry, NamespaceReport, Verdict, Votes};
use crate::node::Node;

#[derive(Debug, thiserror::Error)]
pub(crate) enum HeadError {
    #[error(
        "its head is manifest {head_sequence}, but manifest {known_sequence} was published earlier; \
         the bucket was restored from an old copy; see `tierkv repair`"
    )]
    RolledBack { head_sequence: u64, known_sequence: u64 },
    #[error(transparent)]
    Engine(#[from] EngineError),
}

#[derive(Default)]
pub(crate) struct WitnessState {
    pub epoch: AtomicU64,
    pub clock_ms: AtomicU64,
    /// The highest commit sequence number that is known to have been published.
    pub sequence: AtomicU64,
    has_read_head: AtomicBool,
    /// This process may have confirmed `epoch`.
    is_confirmed: AtomicBool,
}

impl WitnessState {
    pub fn has_read_head(&self) -> bool {
        self.has_read_head.load(SeqCst) || is_bug_planted("no_head_read_after_restart")
    }
}

impl Node {
    pub fn get_witness_state(&self, namespace: NamespaceId) -> &WitnessState {
        &self.witness_states[usize::from(namespace)]
    }

    /// Records `epoch`, and stops serving any lower one before it returns (N1).
    pub fn observe_epoch(&self, namespace: NamespaceId, epoch: u64) {
        let state = self.get_witness_state(namespace);
        let mut revocation_count = self.revocation_count.lock();
        if state.epoch.fetch_max(epoch, SeqCst) < epoch
            && state.is_confirmed.swap(false, SeqCst)
            && !is_bug_planted("uncounted_revocation")
        {
            *revocation_count += 1;
        }
        drop(revocation_count);
        // An activation checks `state.epoch` under the lock that `get_owned` takes.
        if let Some(owned) = self.routes.get_owned(namespace)
            && owned.namespace.get_epoch() < epoch
        {
            record_probe("cluster.owner_revoked");
            owned.namespace.fence();
        }
    }

    /// Answers a confirmation round (R1).
    pub fn vote_on_round(&self, round: &Confirm) -> Votes {
        // A successor of release 0.1.0 waits only for the leases that its revoked witnesses report.
        let can_vote =
            round.lease_ms <= self.config.get_lease_ms() && self.registration.has_recent_read();
        let revocation_count = can_vote.then(|| *self.revocation_count.lock());
        let verdicts = round.entries.iter().map(|entry| {
            match self.parse_namespace(entry.namespace).filter(|_| can_vote) {
                Some(namespace) => self.confirm_epoch(namespace, entry) as u8,
                None => Verdict::Abstained as u8,
            }
        });
        Votes { verdicts: verdicts.collect(), revocation_count }
    }

    fn confirm_epoch(&self, namespace: NamespaceId, entry: &ConfirmEntry) -> Verdict {
        let state = self.get_witness_state(namespace);
        let has_read_head = state.has_read_head();
        // The clock is raised before the epoch is read, and a revocation does the reverse. So a
        // revocation that this confirmation misses reveals this clock (R4).
        state.clock_ms.fetch_max(entry.clock_ms, SeqCst);
        state.sequence.fetch_max(entry.sequence, SeqCst);
        if entry.epoch > state.epoch.load(SeqCst) {
            self.observe_epoch(namespace, entry.epoch);
        }
        let _lock = self.revocation_count.lock();
        if entry.epoch < state.epoch.load(SeqCst) {
            return Verdict::Superseded;
        }
        state.is_confirmed.store(true, SeqCst);
        if has_read_head { Verdict::Confirmed } else { Verdict::Abstained }
    }

    /// Applies a successor's revocation (T2).
    pub fn revoke_epochs_below(&self, namespace: NamespaceId, epoch: u64) -> NamespaceReport {
        self.observe_epoch(namespace, epoch);
        self.create_report(namespace)
    }

    pub fn create_report(&self, namespace: NamespaceId) -> NamespaceReport {
        self.record_owned_progress(namespace);
        let state = self.get_witness_state(namespace);
        let owned = self.routes.get_owned(namespace).filter(|owned| owned.namespace.is_serving());
        NamespaceReport {
            process_id: self.process_id,
            disk_id: self.disk_id,
            uptime_ms: self.start_time.elapsed().as_millis() as u64,
            lease_ms: self.config.get_lease_ms(),
            sequence: state.sequence.load(SeqCst),
            clock_ms: state.clock_ms.load(SeqCst),
            is_serving: self.routes.is_held(namespace),
            has_read_head: state.has_read_head(),
            is_read_only: owned.as_ref().is_some_and(|owned| owned.is_read_only.load(SeqCst)),
            tree_digest: owned.and_then(|owned| owned.namespace.get_tree_digest()),
        }
    }

    /// Copies the clock and manifest number of a namespace that this node serves, or just served.
    pub fn record_owned_progress(&self, namespace: NamespaceId) {
        if let Some(owned) = self.routes.get_owned(namespace) {
            let state = self.get_witness_state(namespace);
            state.clock_ms.fetch_max(owned.namespace.get_time_ms(), SeqCst);
            state.sequence.fetch_max(owned.namespace.get_published_sequence(), SeqCst);
        }
    }

    /// Reads the head, refuses one that is older than a known manifest, and learns from it (N2).
    pub async fn read_checked_head(&self, namespace: NamespaceId) -> Result<Head, HeadError> {
        let state = self.get_witness_state(namespace);
        let known_sequence = state.sequence.load(SeqCst);
        let head = read_head(&self.store, namespace).await?;
        let manifest = &head.manifest;
        if manifest.cluster_id != self.engine.get_cluster_record().cluster_id {
            let object = get_manifest_key(namespace, manifest.sequence);
            return Err(EngineError::Foreign { object }.into());
        }
        let head_sequence = self.engine.read_commit_sequence(manifest, known_sequence).await?;
        if head_sequence < known_sequence {
            self.counters.rollbacks_refused_total.increment();
            return Err(HeadError::RolledBack { head_sequence, known_sequence });
        }
        state.sequence.fetch_max(manifest.get_commit_sequence(), SeqCst);
        if is_bug_planted("head_read_overwrites_epoch") {
            state.epoch.store(manifest.epoch, SeqCst);
        }
        self.observe_epoch(namespace, manifest.epoch);
        state.has_read_head.store(true, SeqCst);
        Ok(head)
    }
}
