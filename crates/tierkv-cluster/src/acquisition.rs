//! Taking over one namespace (T1-T3) and serving it until it is lost. See `journal/takeover.md`.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tierkv_engine::{Activation, EngineError, ForeignCache, Head, WarmUpRole};
use tierkv_format::NamespaceId;
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tokio::time::{Instant, sleep, timeout};

use crate::controller::is_responsible;
use crate::detector::get_probe_attempts;
use crate::member::{Member, NodeKey, NodeState, hash_node_id};
use crate::message::{Body, NamespaceReport};
use crate::node::Node;
use crate::owned::{OwnedNamespace, list_processes, maintain_witnesses};
use crate::purge::Purger;
use crate::revocation::Unrevocable;
use crate::routing::LocalState;
use crate::witness::HeadError;
use crate::{gossip, handover, registry, revocation};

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
    Unrevocable(#[from] Unrevocable),
    #[error(transparent)]
    Engine(#[from] EngineError),
    #[error(transparent)]
    RolledBack(HeadError),
}

impl From<HeadError> for AcquireError {
    fn from(error: HeadError) -> Self {
        match error {
            HeadError::Engine(error) => Self::Engine(error),
            HeadError::RolledBack { .. } => Self::RolledBack(error),
        }
    }
}

struct Manager {
    node: Arc<Node>,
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

/// Runs while this node is responsible for `namespace`.
pub(crate) async fn manage_namespace(node: Arc<Node>, namespace: NamespaceId) {
    let mut manager = Manager {
        node: node.clone(),
        namespace,
        earliest_claim_time: Instant::now(),
        earliest_isolated_claim_time: Instant::now(),
        served_epoch: None,
        blocked_sequence: None,
        is_owner_idle: false,
    };
    let (mut retry_delay, mut reclaim_delay) = (FIRST_RETRY_DELAY, FIRST_RECLAIM_DELAY);
    while is_responsible(&node, namespace) {
        let mut situation = describe_situation(&node, namespace);
        match manager.try_acquire().await {
            Ok((owned, witnesses)) => {
                let start_time = Instant::now();
                manager.served_epoch = Some(owned.namespace.get_epoch());
                serve_namespace(&node, &owned, witnesses).await;
                if owned.is_read_only.load(Ordering::SeqCst) && node.is_target(namespace) {
                    // The successor of a planned move has failed, so no claimant needs time.
                    continue;
                }
                if start_time.elapsed() > MAX_RECLAIM_DELAY {
                    reclaim_delay = FIRST_RECLAIM_DELAY;
                }
                let delay = if node.is_isolated() { MAX_RECLAIM_DELAY } else { reclaim_delay };
                manager.earliest_isolated_claim_time = Instant::now() + delay;
                manager.earliest_claim_time = Instant::now() + reclaim_delay;
                reclaim_delay = (reclaim_delay * 2).min(MAX_RECLAIM_DELAY);
                (retry_delay, situation) =
                    (MAX_RETRY_DELAY / 2, describe_situation(&node, namespace));
            }
            Err(error) => manager.record_error(&error),
        }
        let change = node.wait_for_layout(|_| describe_situation(&node, namespace) != situation);
        retry_delay = match timeout(node.env.apply_jitter(retry_delay), change).await {
            Ok(_) => FIRST_RETRY_DELAY,
            Err(_) => (retry_delay * 2).min(MAX_RETRY_DELAY),
        };
    }
    node.routes.set_local(namespace, LocalState::Idle);
}

/// Returns whether this node is the target, the known owner, and whether that owner is live.
fn describe_situation(node: &Node, namespace: NamespaceId) -> (bool, Option<NodeKey>, bool) {
    let owner = node.view.lock().get_owner(namespace);
    let is_owner_live =
        owner.and_then(|key| node.get_member(key)).is_some_and(|owner| owner.is_live());
    (node.is_target(namespace), owner, is_owner_live)
}

async fn serve_namespace(node: &Node, owned: &OwnedNamespace, witnesses: Vec<Arc<Member>>) {
    let namespace = owned.namespace.get_id();
    tokio::select! {
        biased;
        () = owned.namespace.wait_until_fenced() => {}
        () = maintain_witnesses(node, owned, witnesses) => {}
    }
    owned.namespace.fence();
    node.record_owned_progress(namespace);
    node.routes.set_local(namespace, LocalState::Idle);
    tracing::info!(namespace, epoch = owned.namespace.get_epoch(), "stopped serving a namespace");
}

impl Manager {
    async fn try_acquire(
        &mut self,
    ) -> Result<(Arc<OwnedNamespace>, Vec<Arc<Member>>), AcquireError> {
        let (node, namespace) = (&*self.node, self.namespace);
        let (_, expected_owner, is_owner_live) = describe_situation(node, namespace);
        let has_lost_store = |key| {
            node.get_member(key).is_some_and(|owner| owner.state == NodeState::StoreUnreachable)
        };
        let is_urgent = expected_owner
            .is_some_and(|owner| owner == node.key || !is_owner_live || has_lost_store(owner));
        if !is_urgent && node.get_layout().live_count > 1 {
            node.wait_for_stable_layout(HEAD_READ_SETTLE_TIME).await;
            if !is_responsible(node, namespace) {
                return Err(AcquireError::Deferred);
            }
        }
        // Asking the expected owner beside the head read takes its timeout off a failover.
        let (head, early_report) =
            tokio::join!(biased; self.read_head(), self.inspect(expected_owner));
        self.is_owner_idle = early_report.is_some_and(|report| !report.is_serving);
        let mut head = head?;
        let (mut is_failover, mut is_owner_read_only, mut warm_cache) = (false, false, None);
        let _hold_timer;
        match head.manifest.owner.clone().filter(|_| !head.manifest.is_released) {
            _ if !node.is_target(namespace) => return Err(AcquireError::Deferred),
            None if head.manifest.owner.is_none() => {
                node.wait_for_stable_layout(START_SETTLE_TIME).await;
            }
            None => {}
            Some(owner) if owner.node_id == node.config.node_id => {}
            Some(owner) => {
                let key = hash_node_id(&owner.node_id);
                if node.get_member(key).is_none() {
                    registry::refresh_member(node, &owner.node_id).await;
                }
                let report = if expected_owner == Some(key) {
                    early_report
                } else {
                    self.inspect(Some(key)).await
                };
                match (report, node.get_member(key)) {
                    (Some(report), _) if report.is_read_only => is_owner_read_only = true,
                    (Some(report), Some(member)) if report.is_serving => {
                        let cache = ForeignCache::new(
                            node.engine.clone(),
                            namespace,
                            WarmUpRole::Successor,
                        );
                        if !handover::request_handover(
                            node,
                            namespace,
                            &member,
                            warm_cache.insert(cache),
                        )
                        .await
                        {
                            return Err(AcquireError::Deferred);
                        }
                        self.is_owner_idle = true;
                        _hold_timer = handover::start_hold_timer(self.node.clone(), namespace);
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
                    (None, _) => is_failover = true,
                }
            }
        }
        let has_peers = !node.is_isolated() && node.get_layout().live_count > 1;
        let earliest_claim_time =
            if has_peers { self.earliest_claim_time } else { self.earliest_isolated_claim_time };
        if Instant::now() < earliest_claim_time && !head.manifest.is_released {
            return Err(AcquireError::Deferred);
        }
        let result = self.take_over(head, is_owner_read_only, warm_cache.as_mut()).await?;
        if let Some(cache) = warm_cache {
            cache.transfer_to(&result.0.namespace);
        }
        if is_failover {
            record_probe("cluster.failover");
            self.node.counters.failovers_total.increment();
        }
        Ok(result)
    }

    async fn read_head(&self) -> Result<Head, HeadError> {
        let _permit = self.node.acquisitions.acquire().await;
        let head = self.node.read_checked_head(self.namespace).await?;
        if let Some(owner) = &head.manifest.owner {
            let key = hash_node_id(&owner.node_id);
            gossip::learn_owner(
                &self.node,
                self.namespace,
                head.manifest.get_commit_sequence(),
                key,
            );
        }
        Ok(head)
    }

    async fn inspect(&self, key: Option<NodeKey>) -> Option<NamespaceReport> {
        let node = &*self.node;
        let member = node
            .get_member(key?)
            .filter(|member| member.key != node.key && !member.is_terminated())?;
        let mut attempts = get_probe_attempts(node);
        attempts.count = if member.is_failed { 2 } else { 2 * attempts.count };
        node.rpc.get_report(&member, Body::Inspect(self.namespace.into()), attempts).await
    }

    async fn take_over(
        &mut self,
        head: Head,
        is_owner_read_only: bool,
        warm_cache: Option<&mut ForeignCache>,
    ) -> Result<(Arc<OwnedNamespace>, Vec<Arc<Member>>), AcquireError> {
        let (node, namespace) = (&self.node, self.namespace);
        let state = node.get_witness_state(namespace);
        // The future witnesses read the head (N2) while the claim is published.
        let future_witnesses = node.get_layout().witnesses.clone();
        node.rpc.notify(&future_witnesses, Body::Inspect(namespace.into()));
        let is_owner_ignored = is_bug_planted("revoke_head_writer_only")
            && head.other.manifest.as_ref().is_some_and(|other| other.epoch < head.manifest.epoch);
        if !is_owner_ignored
            && let Err(error) = revocation::check_revocation(node, &head.manifest).await
        {
            record_probe("cluster.takeover_blocked");
            self.redirect_if_owner_is_running(&head);
            return Err(error.into());
        }
        let _permit = node.acquisitions.acquire().await;
        // If a peer knows a later manifest, the next head read finds it or reports a rollback.
        let known_sequence = state.sequence.load(Ordering::SeqCst);
        if node.engine.read_commit_sequence(&head.manifest, known_sequence).await? < known_sequence
            || !node.is_target(namespace)
        {
            return Err(AcquireError::Deferred);
        }
        node.routes.update(namespace, |entry| {
            if !is_owner_read_only {
                entry.local = LocalState::Acquiring;
            }
            entry.is_claiming = true;
        });
        if node.is_stopped() {
            return Err(AcquireError::Deferred);
        }

        let is_revocation_skipped = is_owner_ignored
            || (is_bug_planted("revoke_before_claim")
                && revocation::revoke_owner(node, &head.manifest, head.manifest.epoch + 1)
                    .await
                    .is_ok());
        let start_time = Instant::now();
        let is_after_failover = !head.manifest.is_released
            && !is_owner_read_only
            && (head.manifest.owner.as_ref())
                .is_some_and(|owner| owner.node_id != node.config.node_id);
        let claim = match is_owner_read_only {
            true => handover::claim_from_read_only_owner(node, head, warm_cache).await?,
            false => node.engine.claim(head).await?,
        };
        let claim_ms = start_time.elapsed().as_millis();
        let manifest = claim.get_manifest();
        let epoch = manifest.epoch;
        node.observe_epoch(namespace, epoch);
        if !is_revocation_skipped {
            revocation::revoke_owner(node, manifest, epoch).await?;
        }

        let witnesses = node.get_layout().witnesses.clone();
        let activation = Activation {
            owner: node.get_local_member().to_named_process(),
            witnesses: list_processes(&witnesses),
            read_lease_ms: node.config.get_lease_ms(),
            clock_ms: state.clock_ms.load(Ordering::SeqCst),
            purger: Arc::new(Purger(Arc::downgrade(node))),
        };
        let activated = claim.activate(activation).await?;
        let owned = Arc::new(OwnedNamespace::new(activated, &witnesses, is_after_failover));
        let is_installed = node.routes.update(namespace, |entry| {
            // N1: a revocation may have overtaken the activation's reply.
            let is_current = state.epoch.load(Ordering::SeqCst) <= epoch && !node.is_stopped();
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
        gossip::announce_ownership(node, namespace, owned.namespace.get_published_sequence());
        node.counters.takeovers_total.increment();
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
            .and_then(|owner| self.node.get_member(hash_node_id(&owner.node_id)));
        if let Some(owner) = owner.filter(|owner| is_running && owner.key != self.node.key) {
            self.node
                .routes
                .set_local(self.namespace, LocalState::Redirecting(owner.address.as_str().into()));
        }
    }

    fn record_error(&mut self, error: &AcquireError) {
        let (node, namespace) = (&*self.node, self.namespace);
        let (is_target, owner, is_owner_live) = describe_situation(node, namespace);
        let is_served_elsewhere = is_owner_live && owner != Some(node.key) && !self.is_owner_idle;
        let old_state = node.routes.read(namespace, |entry| entry.local.clone());
        let state = match error {
            AcquireError::Deferred => LocalState::Idle,
            AcquireError::Engine(EngineError::Fenced) => {
                record_probe("cluster.claim_lost");
                LocalState::Idle
            }
            AcquireError::Unrevocable(_) if matches!(old_state, LocalState::Redirecting(_)) => {
                return;
            }
            AcquireError::Engine(EngineError::Store(_) | EngineError::Timeout(_))
                if is_served_elsewhere || !is_target =>
            {
                LocalState::Idle
            }
            _ => {
                node.counters.takeover_errors_total.increment();
                let reason = format!("namespace {namespace} has no owner: {error}");
                if !matches!(old_state, LocalState::Blocked(old_reason) if *old_reason == reason) {
                    tracing::warn!("{reason}");
                }
                LocalState::Blocked(reason.into())
            }
        };
        if matches!(error, AcquireError::Unrevocable(_)) {
            self.blocked_sequence =
                Some(node.get_witness_state(namespace).sequence.load(Ordering::SeqCst));
        }
        node.routes.set_local(namespace, state);
    }
}

impl Node {
    /// Waits until the members have not changed for `settle_time`, or for ten times as long.
    pub async fn wait_for_stable_layout(&self, settle_time: Duration) {
        let wait = async {
            while let Some(remaining) =
                settle_time.checked_sub(self.get_layout().creation_time.elapsed())
                && !remaining.is_zero()
            {
                sleep(remaining).await;
            }
        };
        let _ = timeout(settle_time * 10, wait).await;
    }
}
