//! Taking over one namespace and serving it until it is lost. See `journal/takeover.md`.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::try_join;
use tierkv_engine::{Activation, EngineError, ForeignCache, Head, WarmUpRole};
use tierkv_format::{FeatureSet, Manifest, NamespaceId};
use tierkv_runtime::TaskClass;
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tokio::time::{Instant, timeout_at};

use super::evidence::get_named_owner;
use super::owned::OwnedNamespace;
use super::purge::Purger;
use super::revocation::RevocationBlocked;
use super::routing::{LocalState, PeerRoute};
use super::state::Ownership;
use super::terms::find_live_member;
use super::witness::HeadError;
use super::witness_change::{list_processes, maintain_witnesses, wait_for_read_quorum};
use super::{handover, peer_sequences, revocation};
use crate::hash::{NodeKey, hash_node_id};
use crate::membership::{Member, NodeState};
use crate::transport::{Body, NamespaceReport};

const FIRST_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// A fenced owner leaves the claimant this long to activate. It doubles while the two keep competing.
const FIRST_RECLAIM_DELAY: Duration = Duration::from_secs(1);
const MAX_RECLAIM_DELAY: Duration = Duration::from_secs(8);
/// Nodes that start together do not first claim, and then hand over, each other's namespaces.
const START_SETTLE_TIME: Duration = Duration::from_millis(300);

/// While many nodes join, a node is briefly the target of many namespaces, and reads no head for them.
const HEAD_READ_SETTLE_TIME: Duration = Duration::from_millis(100);

#[derive(Debug, thiserror::Error)]
enum AcquireError {
    /// Nothing is wrong, but it is not yet this node's turn.
    #[error("the namespace is not available for a takeover yet")]
    Deferred,
    #[error(transparent)]
    RevocationBlocked(#[from] RevocationBlocked),
    #[error(transparent)]
    Engine(#[from] EngineError),
    #[error(transparent)]
    RolledBack(HeadError),
}

impl From<HeadError> for AcquireError {
    fn from(error: HeadError) -> Self {
        match error {
            HeadError::Engine(error) => Self::Engine(error),
            _ => Self::RolledBack(error),
        }
    }
}

#[derive(Clone)]
struct NamespaceManager {
    ownership: Arc<Ownership>,
    namespace: NamespaceId,
    earliest_claim_time: Instant,
    /// Applies instead while this node reaches no peer.
    earliest_isolated_claim_time: Instant,
    /// The latest epoch in which this process served the namespace.
    served_epoch: Option<u64>,
    /// The head's number when revoking its owner was last found impossible.
    blocked_sequence: Option<u64>,
    /// The known owner has said that it does not serve the namespace.
    is_owner_idle: bool,
}

/// Returns whether this node should own `namespace`, or is its latest known owner.
pub(super) fn is_responsible(ownership: &Ownership, namespace: NamespaceId) -> bool {
    !ownership.membership.is_stopped()
        && (ownership.placement.is_target(namespace)
            || ownership.membership.get_owner(namespace) == Some(ownership.node.key))
}

/// Runs while this node is responsible for `namespace`.
pub(super) async fn manage_namespace(ownership: Arc<Ownership>, namespace: NamespaceId) {
    let mut manager = NamespaceManager {
        ownership: ownership.clone(),
        namespace,
        earliest_claim_time: Instant::now(),
        earliest_isolated_claim_time: Instant::now(),
        served_epoch: None,
        blocked_sequence: None,
        is_owner_idle: false,
    };
    let (mut retry_delay, mut reclaim_delay) = (FIRST_RETRY_DELAY, FIRST_RECLAIM_DELAY);
    while is_responsible(&ownership, namespace) {
        let mut hint = get_ownership_hint(&ownership, namespace);
        match manager.try_acquire().await {
            Ok((owned, witnesses)) => {
                let start_time = Instant::now();
                manager.served_epoch = Some(owned.namespace.get_epoch());
                serve_namespace(&ownership, &owned, witnesses).await;
                if owned.is_read_only.load(Ordering::SeqCst)
                    && ownership.placement.is_target(namespace)
                {
                    // The successor of a planned move has failed, so no claimant needs time.
                    continue;
                }
                if start_time.elapsed() > MAX_RECLAIM_DELAY {
                    reclaim_delay = FIRST_RECLAIM_DELAY;
                }
                let delay = if ownership.membership.is_isolated() {
                    MAX_RECLAIM_DELAY
                } else {
                    reclaim_delay
                };
                manager.earliest_isolated_claim_time = Instant::now() + delay;
                manager.earliest_claim_time = Instant::now() + reclaim_delay;
                reclaim_delay = (reclaim_delay * 2).min(MAX_RECLAIM_DELAY);
                (retry_delay, hint) =
                    (MAX_RETRY_DELAY / 2, get_ownership_hint(&ownership, namespace));
            }
            Err(error) => manager.record_error(&error),
        }
        let change = ownership
            .placement
            .wait_for_layout(|_| get_ownership_hint(&ownership, namespace) != hint);
        let mut retry_time = Instant::now() + ownership.node.env.apply_jitter(retry_delay);
        // Requests are held during the reclaim delay, so the backoff must not lengthen it.
        if manager.earliest_claim_time > Instant::now() {
            retry_time = retry_time.min(manager.earliest_claim_time);
        }
        retry_delay = match timeout_at(retry_time, change).await {
            Ok(_) => FIRST_RETRY_DELAY,
            Err(_) => (retry_delay * 2).min(MAX_RETRY_DELAY),
        };
    }
    ownership.routes.set_local(namespace, LocalState::Idle);
}

/// What the view and the layout say about one namespace.
#[derive(PartialEq)]
struct OwnershipHint {
    is_target: bool,
    owner: Option<NodeKey>,
    is_owner_live: bool,
}

fn get_ownership_hint(ownership: &Ownership, namespace: NamespaceId) -> OwnershipHint {
    let owner = ownership.membership.get_owner(namespace);
    let is_owner_live = owner
        .and_then(|key| ownership.membership.get_member(key))
        .is_some_and(|owner| owner.is_live());
    OwnershipHint { is_target: ownership.placement.is_target(namespace), owner, is_owner_live }
}

async fn serve_namespace(
    ownership: &Ownership,
    owned: &OwnedNamespace,
    witnesses: Vec<Arc<Member>>,
) {
    let namespace = owned.namespace.get_id();
    // A peer may have sent a commit during the takeover.
    ownership.record_owned_commit(&owned.namespace);
    tokio::select! {
        biased;
        () = owned.namespace.wait_until_fenced() => {}
        () = maintain_witnesses(ownership, owned, witnesses) => {}
    }
    owned.namespace.fence();
    ownership.record_owned_progress(namespace);
    ownership.routes.set_local(namespace, LocalState::Idle);
    tracing::info!(namespace, epoch = owned.namespace.get_epoch(), "stopped serving a namespace");
    if ownership.known_commits.get_first_commit(namespace).is_some_and(|commit| commit.is_missing) {
        let keys = owned.get_plan().list_current().collect();
        ownership.report_rollback(namespace, keys, owned.namespace.get_term().as_deref()).await;
    }
}

impl NamespaceManager {
    async fn try_acquire(
        &mut self,
    ) -> Result<(Arc<OwnedNamespace>, Vec<Arc<Member>>), AcquireError> {
        let (ownership, namespace) = (&*self.ownership, self.namespace);
        let OwnershipHint { owner: expected_owner, is_owner_live, .. } =
            get_ownership_hint(ownership, namespace);
        let has_lost_store = |key| {
            ownership
                .membership
                .get_member(key)
                .is_some_and(|owner| owner.state == NodeState::StoreUnreachable)
        };
        let is_urgent = expected_owner.is_some_and(|owner| {
            owner == ownership.node.key || !is_owner_live || has_lost_store(owner)
        });
        if !is_urgent && ownership.placement.get_layout().live_count > 1 {
            ownership.placement.wait_for_stable_layout(HEAD_READ_SETTLE_TIME).await;
            if !is_responsible(ownership, namespace) {
                return Err(AcquireError::Deferred);
            }
        }
        let _announcement = ownership.node.engine.announce_takeover(namespace);
        let _prefetch =
            (!is_owner_live).then(|| ownership.node.engine.prefetch_stream_head(namespace));
        // Asking the expected owner beside the head read takes its timeout off a failover.
        let (head, early_report) =
            tokio::join!(biased; self.read_head(), self.inspect(expected_owner));
        self.is_owner_idle = early_report.is_some_and(|report| !report.is_serving);
        let mut head = head?;
        let (mut is_failover, mut is_owner_read_only, mut warm_cache) = (false, false, None);
        let _owner_watch;
        match head.manifest.owner.clone().filter(|_| !head.manifest.is_released) {
            _ if !ownership.placement.is_target(namespace) => return Err(AcquireError::Deferred),
            None if head.manifest.owner.is_none() => {
                ownership.placement.wait_for_stable_layout(START_SETTLE_TIME).await;
            }
            None => {}
            Some(owner) if owner.node_id == ownership.node.config.node_id => {}
            Some(owner) => {
                let key = hash_node_id(&owner.node_id);
                if ownership.membership.get_member(key).is_none() {
                    ownership.membership.refresh_member(&owner.node_id).await;
                }
                let report = if expected_owner == Some(key) {
                    early_report
                } else {
                    self.inspect(Some(key)).await
                };
                match (report, ownership.membership.get_member(key)) {
                    (Some(report), Some(member)) if report.is_read_only => {
                        is_owner_read_only = true;
                        _owner_watch =
                            handover::watch_read_only_owner(&self.ownership, namespace, member);
                    }
                    (Some(report), Some(member)) if report.is_serving => {
                        // The claimant has activated and is reachable, so its failure needs no delay.
                        if !is_bug_planted("reclaim_delay_outlasts_contact") {
                            self.earliest_claim_time = Instant::now();
                        }
                        let cache = ForeignCache::new(
                            ownership.node.engine.clone(),
                            namespace,
                            WarmUpRole::Successor,
                        );
                        if !handover::request_handover(
                            ownership,
                            namespace,
                            &member,
                            warm_cache.insert(cache),
                        )
                        .await
                        {
                            return Err(AcquireError::Deferred);
                        }
                        self.is_owner_idle = true;
                        _owner_watch =
                            handover::watch_read_only_owner(&self.ownership, namespace, member);
                        let (new_head, report) =
                            tokio::join!(biased; self.read_head(), self.inspect(Some(key)));
                        head = new_head?;
                        is_owner_read_only = report.is_some_and(|report| report.is_read_only);
                        if head.manifest.owner != Some(owner) {
                            return Err(AcquireError::Deferred);
                        }
                    }
                    (Some(_), _) => {}
                    // One node's timeout is not a failure: the detector decides.
                    (None, Some(member)) if member.is_live() => return Err(AcquireError::Deferred),
                    (None, Some(member)) if ownership.membership.is_cut_off_from(&member).await => {
                        record_probe("cluster.minority_claim_deferred");
                        return Err(AcquireError::Deferred);
                    }
                    (None, _) => is_failover = true,
                }
            }
        }
        let has_peers =
            !ownership.membership.is_isolated() && ownership.placement.get_layout().live_count > 1;
        let earliest_claim_time =
            if has_peers { self.earliest_claim_time } else { self.earliest_isolated_claim_time };
        if Instant::now() < earliest_claim_time && !head.manifest.is_released {
            return Err(AcquireError::Deferred);
        }
        let result = if is_failover && self.is_replica_in(&head.manifest) {
            // Nobody answers the reads of a promoted replica until its route is installed.
            let manager = self.clone();
            let takeover = async move { manager.take_over(head, false, None).await };
            ownership.node.env.spawn(TaskClass::Urgent, takeover).await?
        } else {
            self.take_over(head, is_owner_read_only, warm_cache.as_mut()).await?
        };
        if let Some(cache) = warm_cache {
            cache.transfer_to(&result.0.namespace);
        }
        if is_failover {
            record_probe("cluster.failover");
            self.ownership.node.counters.failovers_total.inc();
        }
        Ok(result)
    }

    fn is_replica_in(&self, manifest: &Manifest) -> bool {
        manifest
            .get_open_term()
            .is_some_and(|term| self.ownership.is_replica_of(self.namespace, term))
    }

    async fn read_head(&self) -> Result<Head, HeadError> {
        let _permit = self.ownership.acquisitions.acquire().await;
        let head = self.ownership.read_checked_head(self.namespace).await?;
        self.ownership.membership.learn_owner(&head.manifest);
        Ok(head)
    }

    async fn inspect(&self, key: Option<NodeKey>) -> Option<NamespaceReport> {
        let ownership = &*self.ownership;
        let member = ownership
            .membership
            .get_member(key?)
            .filter(|member| member.key != ownership.node.key && !member.is_terminated())?;
        let mut attempts = ownership.transport.get_probe_attempts();
        attempts.count = if member.is_failed { 2 } else { 2 * attempts.count };
        let request = Body::Inspect(self.namespace.into());
        let report = ownership.transport.get_report(&member, request, attempts).await?;
        if let Some(age_ms) = report.failover_age_ms {
            ownership.failover_times.adopt_age(self.namespace, age_ms);
        }
        Some(report)
    }

    async fn take_over(
        &self,
        head: Head,
        is_owner_read_only: bool,
        warm_cache: Option<&mut ForeignCache>,
    ) -> Result<(Arc<OwnedNamespace>, Vec<Arc<Member>>), AcquireError> {
        let (ownership, namespace) = (&self.ownership, self.namespace);
        // The future witnesses read the head while the claim is published.
        let future_witnesses = ownership.placement.get_layout().witnesses.clone();
        ownership.transport.notify(&future_witnesses, Body::Inspect(namespace.into()));
        let is_owner_ignored = is_bug_planted("revoke_head_writer_only")
            && head.other.manifest.as_ref().is_some_and(|other| other.epoch < head.manifest.epoch);
        if !is_owner_ignored {
            let check = revocation::check_revocation(ownership, &head.manifest).await;
            let has_running_process = check.inspect_err(|blocked| {
                record_probe("cluster.takeover_blocked");
                if blocked.is_owner_unreachable() {
                    self.redirect_if_owner_is_running(&head);
                }
            })?;
            if !has_running_process {
                peer_sequences::fetch_peer_sequences(ownership, namespace).await;
            }
        }
        let _permit = ownership.acquisitions.acquire().await;
        ownership.check_repair_time(&head.manifest)?;
        // If a peer knows a later manifest, the next head read finds it or reports a rollback.
        let known_sequence = ownership.membership.get_known_sequence(namespace);
        let known_commits = ownership.known_commits.list_commits(namespace);
        if ownership.node.engine.read_commit_sequence(&head.manifest, known_sequence).await?
            < known_sequence
            || ownership.find_missing_commit(&head.manifest, &known_commits).is_some()
            || !ownership.placement.is_target(namespace)
        {
            return Err(AcquireError::Deferred);
        }
        ownership.routes.update(namespace, |entry| {
            if !is_owner_read_only {
                entry.local = LocalState::Acquiring;
            }
            entry.is_claiming = true;
        });
        if ownership.membership.is_stopped() {
            return Err(AcquireError::Deferred);
        }

        let is_revocation_skipped = is_owner_ignored
            || (is_bug_planted("revoke_before_claim")
                && revocation::revoke_owner(ownership, &head.manifest, head.manifest.epoch + 1)
                    .await
                    .is_ok());
        let start_time = Instant::now();
        if (head.manifest.owner.as_ref())
            .is_some_and(|owner| owner.node_id != ownership.node.config.node_id)
        {
            let is_failover = !head.manifest.is_released && !is_owner_read_only;
            ownership.failover_times.record_claim(namespace, is_failover);
        }
        let claim = match is_owner_read_only {
            true => handover::claim_from_read_only_owner(ownership, head, warm_cache).await?,
            false => ownership.node.engine.claim(head).await?,
        };
        let claim_ms = start_time.elapsed().as_millis();
        let manifest = claim.get_manifest().clone();
        let epoch = manifest.epoch;
        let revoke = async || {
            handover::hold_requests(ownership, namespace);
            ownership.observe_epoch(namespace, epoch);
            match is_revocation_skipped {
                true => Ok(()),
                false => revocation::revoke_owner(ownership, &manifest, epoch).await,
            }
        };
        let end_term = async || match is_bug_planted("serve_before_term_ends") {
            true => Ok(()),
            false => revocation::end_inherited_term(ownership, &manifest, false).await,
        };
        // A running replica answers reads until the activation. The proof that another has exited takes time.
        let is_term_ended_early = manifest
            .get_open_term()
            .is_some_and(|term| find_live_member(ownership, &term.replica).is_none());
        // A read-only owner serves during the activation, which names it for later claimants to revoke.
        // Format version 1 has no such field.
        let is_revocation_deferred = is_owner_read_only
            && manifest.predecessor.is_none()
            && manifest.get_features() != FeatureSet::EMPTY;
        let revoke_early = async { if is_revocation_deferred { Ok(()) } else { revoke().await } };
        let end_term_early = async { if is_term_ended_early { end_term().await } else { Ok(()) } };
        try_join(revoke_early, end_term_early).await?;

        let witnesses = ownership.placement.get_layout().witnesses.clone();
        if self.is_replica_in(&manifest) {
            wait_for_read_quorum(ownership, namespace, &witnesses).await;
        }
        let activation = Activation {
            owner: ownership.membership.get_local_member().to_named_process(),
            witnesses: list_processes(&witnesses),
            clock_ms: ownership.witness_table.get_clock_ms(namespace),
            purger: Arc::new(Purger(Arc::downgrade(ownership))),
        };
        let predecessor = get_named_owner(&manifest).filter(|_| is_revocation_deferred);
        let published = claim.publish_activation(activation, predecessor).await?;
        if is_revocation_deferred {
            record_probe("cluster.revoked_after_activation");
            revoke().await?;
        }
        if !is_term_ended_early {
            end_term().await?;
        }
        let activated = published.start_namespace(ownership.witness_table.get_clock_ms(namespace));
        activated.wait_for_ledger().await;
        let failover_time = ownership.failover_times.record_activation(namespace);
        let owned = Arc::new(OwnedNamespace::new(activated, &witnesses, failover_time));
        let is_installed = ownership.routes.update(namespace, |entry| {
            // A revocation may have overtaken the activation's reply.
            let is_current = ownership.witness_table.get_epoch(namespace) <= epoch
                && !ownership.membership.is_stopped();
            if is_current {
                (entry.local, entry.is_claiming) = (LocalState::Serving(owned.clone()), false);
            }
            is_current
        });
        if !is_installed {
            record_probe("cluster.revoked_during_activation");
            owned.namespace.fence();
            return Err(EngineError::Fenced.into());
        }
        ownership.membership.announce_ownership(
            namespace,
            owned.namespace.get_published_sequence(),
            None,
        );
        ownership.node.counters.takeovers_total.inc();
        let total_ms = start_time.elapsed().as_millis();
        tracing::info!(namespace, epoch, claim_ms, total_ms, "serving a namespace");
        Ok((owned, witnesses))
    }

    /// Sends clients to an unreachable owner that has evidently published since this node lost contact.
    fn redirect_if_owner_is_running(&self, head: &Head) {
        let manifest = &head.manifest;
        let is_running = self.served_epoch.is_some_and(|epoch| manifest.epoch == epoch + 1)
            || self
                .blocked_sequence
                .is_some_and(|sequence| manifest.get_commit_sequence() > sequence);
        let owner = manifest
            .owner
            .as_ref()
            .and_then(|owner| self.ownership.membership.get_member(hash_node_id(&owner.node_id)));
        // The manifests of a copy also advance while the original's objects are copied into it.
        if let Some(owner) =
            owner.filter(|owner| is_running && self.ownership.membership.is_proven(owner))
        {
            self.ownership
                .routes
                .set_local(self.namespace, LocalState::Redirecting(PeerRoute::from_member(&owner)));
        }
    }

    fn record_error(&mut self, error: &AcquireError) {
        let (ownership, namespace) = (&*self.ownership, self.namespace);
        let OwnershipHint { is_target, owner, is_owner_live } =
            get_ownership_hint(ownership, namespace);
        let is_served_elsewhere =
            is_owner_live && owner != Some(ownership.node.key) && !self.is_owner_idle;
        let old_state = ownership.routes.read(namespace, |entry| entry.local.clone());
        let state = match error {
            AcquireError::Deferred => LocalState::Idle,
            AcquireError::Engine(EngineError::Fenced) => {
                record_probe("cluster.claim_lost");
                LocalState::Idle
            }
            AcquireError::RevocationBlocked(blocked)
                if blocked.is_owner_unreachable()
                    && matches!(old_state, LocalState::Redirecting(_)) =>
            {
                return;
            }
            AcquireError::Engine(EngineError::Store(_) | EngineError::Timeout(_))
                if is_served_elsewhere || !is_target =>
            {
                LocalState::Idle
            }
            _ => {
                ownership.node.counters.takeover_errors_total.inc();
                let reason = format!("namespace {namespace} has no owner: {error}");
                if !matches!(old_state, LocalState::Blocked(old_reason) if *old_reason == reason) {
                    tracing::warn!("{reason}");
                }
                LocalState::Blocked(reason.into())
            }
        };
        if matches!(error, AcquireError::RevocationBlocked(_)) {
            self.blocked_sequence = Some(ownership.membership.get_known_sequence(namespace));
        }
        ownership.routes.set_local(namespace, state);
    }
}
