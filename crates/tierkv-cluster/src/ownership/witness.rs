//! This node as a witness: it confirms an owner's epoch until it learns of a higher one.

use std::sync::atomic::Ordering::SeqCst;

use tierkv_engine::{EngineError, Head, Horizon, Mark, read_head};
use tierkv_format::id::get_manifest_key;
use tierkv_format::{NamespaceId, Term};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};

use super::latest_commits::LatestCommit;
use super::state::Ownership;
use crate::transport::{Confirm, ConfirmEntry, NamespaceReport, Revoke, Verdict, Votes};

#[derive(Debug, thiserror::Error)]
pub(crate) enum HeadError {
    #[error(
        "its head is manifest {head_sequence}, but manifest {known_sequence} was published earlier; \
         the bucket was restored from an old copy; see `tierkv repair`"
    )]
    RolledBack { head_sequence: u64, known_sequence: u64 },
    #[error(
        "its rollback was accepted while the cluster still committed, with manifest {known_sequence}; \
         the bucket was restored from an old copy; see `tierkv repair`"
    )]
    RepairedEarlier { known_sequence: u64 },
    #[error(
        "its history lacks manifest {known_sequence}, which was published earlier; \
         the bucket was restored from an old copy; see `tierkv repair`"
    )]
    MissingCommit { known_sequence: u64 },
    #[error(transparent)]
    Engine(#[from] EngineError),
}

impl Ownership {
    /// Returns whether this process may vote on `namespace`. Before it has read the head, it may lack a
    /// revocation that its predecessor acknowledged.
    pub fn has_read_head(&self, namespace: NamespaceId) -> bool {
        self.witness_table.has_read_head(namespace)
    }

    /// Records `epoch`, and stops serving any lower one before it returns.
    pub(super) fn observe_epoch(&self, namespace: NamespaceId, epoch: u64) {
        self.witness_table.raise_epoch(namespace, epoch);
        // An activation checks the epoch under the lock that `get_owned` takes.
        if let Some(owned) = self.routes.get_owned(namespace)
            && owned.namespace.get_epoch() < epoch
        {
            record_probe("cluster.owner_revoked");
            owned.namespace.fence();
        }
    }

    fn can_vote(&self, round: &Confirm) -> bool {
        self.membership.has_registration_lease()
            && (round.is_owner_registered || !self.membership.has_unconfirmed_pause())
    }

    /// Answers a replica's round.
    pub fn report_marks(&self, round: &Confirm) -> Confirm {
        let can_vote = self.can_vote(round);
        let find_mark = |entry: &ConfirmEntry| {
            let namespace = self.node.parse_namespace(entry.namespace).filter(|_| can_vote)?;
            let mark = self.witness_table.get_mark(namespace, entry.term)?;
            Some(ConfirmEntry {
                batch: mark.batch,
                horizon_ms: mark.horizon.time_ms,
                clock_ms: self.witness_table.get_clock_ms(namespace),
                ..*entry
            })
        };
        let entries = round.entries.iter().map(|entry| find_mark(entry).unwrap_or_default());
        Confirm { entries: entries.collect(), is_owner_registered: false }
    }

    /// Returns whether `term` names this process as its replica, and this process has not ended it.
    pub fn is_replica_of(&self, namespace: NamespaceId, term: &Term) -> bool {
        term.replica.process_id == self.node.process_id
            && (!self.witness_table.has_term_ended(namespace, term.number)
                || is_bug_planted("replica_answers_ended_term"))
    }

    /// Answers a confirmation round.
    pub fn vote_on_round(&self, round: &Confirm) -> Votes {
        let can_vote = self.can_vote(round);
        let revocation_count = can_vote.then(|| self.witness_table.get_revocation_count());
        let verdicts = round.entries.iter().map(|entry| {
            match self.node.parse_namespace(entry.namespace).filter(|_| can_vote) {
                Some(namespace) => self.confirm_epoch(namespace, entry) as u8,
                None => Verdict::Abstained as u8,
            }
        });
        Votes { verdicts: verdicts.collect(), revocation_count }
    }

    fn confirm_epoch(&self, namespace: NamespaceId, entry: &ConfirmEntry) -> Verdict {
        let has_read_head = self.has_read_head(namespace);
        // The clock is raised before the epoch is read, and a revocation does the reverse. So a
        // revocation that this confirmation misses reveals this clock.
        self.witness_table.raise_clock(namespace, entry.clock_ms);
        self.membership.observe_sequence(namespace, entry.sequence);
        if entry.epoch > self.witness_table.get_epoch(namespace) {
            self.observe_epoch(namespace, entry.epoch);
        }
        if !self.witness_table.try_confirm_epoch(namespace, entry.epoch) {
            return Verdict::Superseded;
        }
        if !has_read_head {
            return Verdict::Abstained;
        }
        self.record_commit(namespace, entry.sequence);
        if entry.term > 0 {
            let ConfirmEntry { term, batch, clock_ms, .. } = *entry;
            let horizon = Horizon { version: entry.horizon_version, time_ms: entry.horizon_ms };
            self.witness_table.record_mark(namespace, Mark { term, batch, clock_ms, horizon });
        }
        Verdict::Confirmed
    }

    pub fn apply_revocation(&self, namespace: NamespaceId, revoke: Revoke) -> NamespaceReport {
        self.witness_table.end_term(namespace, revoke.ended_term);
        self.observe_epoch(namespace, revoke.epoch);
        self.create_report(namespace)
    }

    pub fn create_report(&self, namespace: NamespaceId) -> NamespaceReport {
        self.record_owned_progress(namespace);
        let owned = self.routes.get_owned(namespace).filter(|owned| owned.namespace.is_serving());
        let latest_commit = self.latest_commits.get_commit(namespace);
        NamespaceReport {
            latest_commit_sequence: latest_commit.sequence,
            latest_commit_ms: latest_commit.time_ms,
            known_commit: self.known_commits.get_first_commit(namespace),
            failover_age_ms: self.failover_times.get_age_ms(namespace),
            process_id: self.node.process_id,
            disk_id: self.node.disk_id,
            uptime_ms: self.node.start_time.elapsed().as_millis() as u64,
            sequence: self.membership.get_known_sequence(namespace),
            clock_ms: self.witness_table.get_clock_ms(namespace),
            is_serving: self.routes.is_held(namespace),
            has_read_head: self.has_read_head(namespace),
            is_read_only: owned.as_ref().is_some_and(|owned| owned.is_read_only.load(SeqCst)),
            visible_batch: (owned.as_ref())
                .map(|owned| owned.namespace.get_progress().get_visible_batch()),
            tree_digest: owned.and_then(|owned| owned.namespace.get_tree_digest()),
        }
    }

    /// Adopts what a peer knows about the manifests of `namespace`.
    pub(super) fn observe_report(&self, namespace: NamespaceId, report: &NamespaceReport) {
        self.membership.observe_sequence(namespace, report.sequence);
        let (sequence, time_ms) = (report.latest_commit_sequence, report.latest_commit_ms);
        self.adopt_commit(namespace, LatestCommit { sequence, time_ms });
        report.known_commit.into_iter().for_each(|commit| self.remember_commit(commit));
    }

    /// Copies the clock and manifest number of a namespace that this node serves, or just served.
    pub(super) fn record_owned_progress(&self, namespace: NamespaceId) {
        if let Some(owned) = self.routes.get_owned(namespace) {
            self.witness_table.raise_clock(namespace, owned.namespace.get_time_ms());
            let sequence = owned.namespace.get_published_sequence();
            self.membership.observe_sequence(namespace, sequence);
            self.record_commit(namespace, sequence);
            self.record_owned_commit(&owned.namespace);
        }
    }

    /// Is [`Self::read_checked_head`], within the limit on concurrent acquisitions.
    pub async fn read_head_with_permit(&self, namespace: NamespaceId) -> Result<Head, HeadError> {
        let _permit = self.acquisitions.acquire().await;
        self.read_checked_head(namespace).await
    }

    /// Returns the head, unless it belongs to another cluster, and its commit sequence up to `known_sequence`.
    async fn read_own_head(
        &self,
        namespace: NamespaceId,
        known_sequence: u64,
    ) -> Result<(Head, u64), EngineError> {
        let head = read_head(&self.node.store, namespace).await?;
        if head.manifest.cluster_id != self.node.engine.get_cluster_record().cluster_id {
            let object = get_manifest_key(namespace, head.manifest.sequence);
            return Err(EngineError::Foreign { object });
        }
        let sequence =
            self.node.engine.read_commit_sequence(&head.manifest, known_sequence).await?;
        Ok((head, sequence))
    }

    /// Reads the head, refuses one that is older than a known manifest, and records the first one's epoch.
    pub async fn read_checked_head(&self, namespace: NamespaceId) -> Result<Head, HeadError> {
        let known_sequence = self.membership.get_known_sequence(namespace);
        let known_commits = self.known_commits.list_commits(namespace);
        let (mut head, mut head_sequence) = self.read_own_head(namespace, known_sequence).await?;
        if head_sequence < known_sequence {
            // The owner may have attached again since the first read. That swap counts all known commits.
            (head, head_sequence) = self.read_own_head(namespace, known_sequence).await?;
        }
        self.check_history(&head.manifest, &known_commits).await?;
        if head_sequence < known_sequence {
            self.node.counters.rollbacks_refused_total.inc();
            return Err(HeadError::RolledBack { head_sequence, known_sequence });
        }
        let manifest = &head.manifest;
        self.check_repair_time(manifest)?;
        self.membership.observe_sequence(namespace, manifest.get_commit_sequence());
        // Later epochs arrive as revocations. A claim that cannot finish must not end the owner's reads.
        if !self.has_read_head(namespace) {
            self.observe_epoch(namespace, manifest.epoch);
        }
        self.witness_table.record_head_read(namespace, manifest.epoch);
        Ok(head)
    }
}
