//! Planned moves. The target loads the hot rows and asks the owner, which finishes the pipelines that
//! have started and commits its queue. The owner serves reads until the target, having claimed the
//! namespace and read its logs, revokes it as in a failover (T2).

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join_all;
use tierkv_engine::{Claim, EngineError, ForeignCache, Head, WarmUpOutcome};
use tierkv_format::NamespaceId;
use tierkv_runtime::instrument::record_probe;
use tierkv_runtime::{Task, TaskClass};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::detector::get_probe_attempts;
use crate::error::ClusterError;
use crate::health::update_health;
use crate::member::{Member, NodeKey, NodeState};
use crate::message::Body;
use crate::node::Node;
use crate::owned::OwnedNamespace;
use crate::routing::{Destination, LocalState};
use crate::rpc::Attempts;

/// How long the members must be unchanged before a namespace moves from a healthy node.
const REBALANCE_SETTLE_TIME: Duration = Duration::from_millis(500);
/// The same for a node that is leaving. Nodes that are stopped together do not move to each other.
const EVACUATION_SETTLE_TIME: Duration = Duration::from_millis(100);
/// A takeover under throttling can leave its namespace unserved for long, so rebalancing waits up to this long.
const MAX_THROTTLING_POSTPONEMENT: Duration = Duration::from_secs(300);
/// A leaving node has little time, and its successors are standbys.
const EVACUATION_WARM_UP_TIMEOUT: Duration = Duration::from_secs(2);
/// A move waits for coverage at most `warm_up_timeout`, plus the time to download the tree at this rate.
const MIN_WARM_UP_BYTES_PER_SECOND: f64 = 4e6;
/// Coverage suffices once the changes since the previous round load this fast, or after this many rounds.
const CATCH_UP_DURATION: Duration = Duration::from_secs(1);
const MAX_CATCH_UP_COUNT: usize = 4;
/// Writes wait at most this long for the target to load the owner's last flush.
const LAST_CATCH_UP_TIMEOUT: Duration = Duration::from_millis(200);
const WARM_UP_RETRY_DELAY: Duration = Duration::from_secs(1);
/// A read-only owner releases the namespace if no successor has revoked it by then.
const READ_ONLY_TIMEOUT: Duration = Duration::from_secs(1);
const HANDOVER_ATTEMPTS: Attempts = Attempts::new(120, 250);
const OWNER_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// After this long a namespace is released with batches in its stream, which the node then replaces.
const RELEASE_FLUSH_TIMEOUT: Duration = Duration::from_secs(3);
/// After this long the namespace is fenced, and its queued writes are indeterminate.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(10);

/// Bounds the number of moves in progress.
#[derive(Default)]
pub(crate) struct MoveLimiter(watch::Sender<usize>);

struct MovePermit(watch::Sender<usize>);

impl Drop for MovePermit {
    fn drop(&mut self) {
        self.0.send_modify(|count| *count -= 1);
    }
}

impl MoveLimiter {
    async fn acquire(&self, node: &Node) -> MovePermit {
        // A node with many namespaces moves an eighth of its share at a time.
        let share = node.list_namespaces().len() / node.get_layout().live_count.max(1);
        let limit = node.config.concurrent_move_limit.max(share / 8);
        let try_increment = |count: &mut usize| {
            let has_room = *count < limit;
            *count += usize::from(has_room);
            has_room
        };
        let mut changes = self.0.subscribe();
        while !self.0.send_if_modified(try_increment) {
            changes.changed().await.expect("the limiter holds the sender");
        }
        MovePermit(self.0.clone())
    }
}

/// The target's side. Returns whether `owner` has stopped taking writes for `namespace`.
pub(crate) async fn request_handover(
    node: &Node,
    namespace: NamespaceId,
    owner: &Member,
    cache: &mut ForeignCache,
) -> bool {
    node.routes.set_local(namespace, LocalState::Idle);
    let get_owner =
        || node.get_member(owner.key).filter(|latest| latest.process_id == owner.process_id);
    let is_obsolete =
        || !node.is_target(namespace) || !get_owner().is_some_and(|owner| owner.is_live());
    let is_evacuation = || get_owner().is_some_and(|owner| owner.state != NodeState::Active);
    let wait_for_rebalance = async {
        let earliest_move_time = node.health.lock().get_earliest_move_time();
        if let Some(earliest_move_time) = earliest_move_time {
            sleep_until(earliest_move_time).await;
        }
        node.wait_for_stable_layout(REBALANCE_SETTLE_TIME).await;
    };
    let has_lost_store =
        || get_owner().is_some_and(|owner| owner.state == NodeState::StoreUnreachable);
    let prepare_move = async {
        let prepare_rebalance = async {
            wait_for_rebalance.await;
            let postponement_end = Instant::now() + MAX_THROTTLING_POSTPONEMENT;
            let _permit = node.incoming_warm_ups.acquire(node).await;
            wait_until_unthrottled(node, postponement_end).await;
            wait_for_coverage(node, namespace, cache).await;
            wait_until_unthrottled(node, postponement_end).await;
        };
        tokio::select! {
            biased;
            _ = node.wait_for_layout(|_| is_evacuation()) => {
                node.wait_for_stable_layout(EVACUATION_SETTLE_TIME).await;
            }
            () = prepare_rebalance => {}
        }
        let permit = node.incoming_moves.acquire(node).await;
        if is_evacuation() {
            let _ = timeout(EVACUATION_WARM_UP_TIMEOUT, wait_for_coverage(node, namespace, cache))
                .await;
        }
        permit
    };
    let request = async {
        // An owner without the store commits nothing, so this is a failover and waits for nothing.
        let _permit = tokio::select! {
            biased;
            _ = node.wait_for_layout(|_| has_lost_store()) => None,
            permit = prepare_move => Some(permit),
            () = wait_until_owner_is_idle(node, namespace, owner) => return Some(true),
        };
        // Otherwise clients must keep sending their reads to the owner.
        if has_lost_store() {
            node.routes.set_local(namespace, LocalState::Acquiring);
        }
        node.rpc.get_outcome(owner, Body::Handover(namespace.into()), HANDOVER_ATTEMPTS).await
    };
    tokio::select! {
        biased;
        _ = node.wait_for_layout(|_| is_obsolete()) => false,
        outcome = request => outcome == Some(true),
    }
}

async fn wait_until_unthrottled(node: &Node, deadline: Instant) {
    let is_throttled =
        || node.store.is_throttled() || !node.store.get_min_commit_interval().is_zero();
    while is_throttled() && Instant::now() < deadline {
        sleep(node.env.apply_jitter(WARM_UP_RETRY_DELAY)).await;
    }
}

/// Returns once the SSD holds the hot rows of a recent head, or further waiting is useless.
async fn wait_for_coverage(node: &Node, namespace: NamespaceId, cache: &mut ForeignCache) {
    let (start_time, stall_timeout) = (Instant::now(), node.config.warm_up_timeout);
    let (mut progress_time, mut catch_up_count) = (start_time, 0);
    while catch_up_count < MAX_CATCH_UP_COUNT {
        let step = async {
            cache.refresh_tree().await?;
            let step_start_time = Instant::now();
            Ok((cache.run_step().await?, step_start_time.elapsed()))
        };
        match timeout(stall_timeout, step)
            .await
            .unwrap_or(Err(EngineError::Timeout("a warm-up step")))
        {
            Ok((WarmUpOutcome::Complete, duration)) if duration <= CATCH_UP_DURATION => return,
            Ok((outcome, _)) => {
                catch_up_count += usize::from(outcome == WarmUpOutcome::Complete);
                progress_time = Instant::now();
            }
            Err(error) if progress_time.elapsed() >= stall_timeout => {
                return tracing::warn!(namespace, %error, "cannot warm the caches before a move");
            }
            Err(_) => sleep(WARM_UP_RETRY_DELAY).await,
        }
        let download_seconds = cache.get_table_bytes() as f64 / MIN_WARM_UP_BYTES_PER_SECOND;
        if start_time.elapsed() > stall_timeout + Duration::from_secs_f64(download_seconds) {
            return tracing::warn!(namespace, "a move starts before the caches are warm");
        }
    }
}

/// Does all of a takeover that can precede the revocation, from which on reads wait.
pub(crate) async fn claim_from_read_only_owner(
    node: &Node,
    head: Head,
    cache: Option<&mut ForeignCache>,
) -> Result<Claim, EngineError> {
    let catch_up = async {
        let cache = cache?;
        cache.adopt_head(&head).await.ok()?;
        cache.run_step().await.ok()
    };
    let claim = async { node.engine.claim(head.clone()).await?.wait_for_logs().await };
    let claim = tokio::join!(biased; claim, timeout(LAST_CATCH_UP_TIMEOUT, catch_up)).0;
    hold_requests(node, head.manifest.namespace as NamespaceId);
    claim
}

/// Makes this node list itself as the owner. Before the revocation, that would stall reads.
fn hold_requests(node: &Node, namespace: NamespaceId) {
    node.routes.update(namespace, |entry| {
        if matches!(entry.local, LocalState::Idle) {
            entry.local = LocalState::Acquiring;
        }
    });
}

/// Holds requests before a read-only owner gives up and redirects them, unless the task is dropped.
pub(crate) fn start_hold_timer(node: Arc<Node>, namespace: NamespaceId) -> Task<()> {
    node.env.clone().spawn(TaskClass::Control, async move {
        sleep(READ_ONLY_TIMEOUT / 2).await;
        hold_requests(&node, namespace);
    })
}

/// A move can be delayed for hours. An owner that stops serving in that time, and is no longer the
/// target, does not claim the namespace again.
async fn wait_until_owner_is_idle(node: &Node, namespace: NamespaceId, owner: &Member) {
    loop {
        sleep(node.env.apply_jitter(OWNER_POLL_INTERVAL)).await;
        let request = Body::Inspect(namespace.into());
        let report = node.rpc.get_report(owner, request, get_probe_attempts(node)).await;
        if report.is_some_and(|report| !report.is_serving) {
            return record_probe("cluster.owner_idle_before_move");
        }
    }
}

/// The owner's side. Returns whether this node has stopped taking writes for `namespace`.
pub(crate) async fn hand_over(node: Arc<Node>, namespace: NamespaceId, requester: NodeKey) -> bool {
    let has_lost_store = || node.get_local_member().state == NodeState::StoreUnreachable;
    let permit = match has_lost_store() {
        true => None,
        false => Some(node.outgoing_moves.acquire(&node).await),
    };
    let Some(owned) = node.routes.get_owned(namespace) else {
        return !node.routes.is_held(namespace);
    };
    let Some(target) = node.get_member(requester) else { return false };
    // A move that the target or the store cannot finish would leave the namespace without an owner.
    let is_store_unreachable = has_lost_store();
    let is_possible = node.rpc.ping(&target, get_probe_attempts(&node)).await.is_some()
        && (is_store_unreachable || owned.namespace.confirm_by_store(0).await.is_ok())
        && node.get_layout().get_target(namespace) == Some(requester);
    if !is_possible {
        record_probe("cluster.handover_refused");
        return false;
    }
    if is_store_unreachable {
        owned.namespace.fence();
    } else if make_read_only(&node, &owned).await {
        let node = node.clone();
        node.env.clone().spawn_detached(TaskClass::Control, async move {
            release_unless_revoked(&node, &owned, requester).await;
            drop(permit);
        });
    }
    node.counters.handovers_total.increment();
    true
}

/// Holds new requests, and lets started pipelines finish. Returns false if a move has already begun.
async fn start_move(node: &Node, owned: &OwnedNamespace) -> bool {
    let _ = timeout(RELEASE_FLUSH_TIMEOUT, owned.namespace.prepare_release()).await;
    if node
        .routes
        .update(owned.namespace.get_id(), |_| owned.is_moving.swap(true, Ordering::SeqCst))
    {
        return false;
    }
    if timeout(node.config.pipeline_timeout, owned.pins.closed()).await.is_err() {
        record_probe("cluster.pipeline_timeout");
    }
    true
}

/// Commits the last writes, and keeps serving reads for a successor's takeover. After `false`, the
/// namespace is fenced.
async fn make_read_only(node: &Node, owned: &OwnedNamespace) -> bool {
    let (namespace, start_time) = (owned.namespace.get_id(), Instant::now());
    owned.keeps_serving_reads.store(true, Ordering::SeqCst);
    if !start_move(node, owned).await {
        owned.namespace.wait_until_fenced().await;
        return false;
    }
    let stop = timeout(RELEASE_TIMEOUT, owned.namespace.prepare_for_claim(READ_ONLY_TIMEOUT));
    let is_published = matches!(stop.await, Ok(Ok(())));
    let total_ms = start_time.elapsed().as_millis();
    tracing::info!(namespace, is_published, total_ms, "stopped the writes of a namespace");
    match is_published {
        true => owned.is_read_only.store(true, Ordering::SeqCst),
        false => owned.namespace.fence(),
    }
    is_published
}

async fn release_unless_revoked(node: &Node, owned: &OwnedNamespace, successor: NodeKey) {
    let namespace = owned.namespace.get_id();
    tokio::select! {
        biased;
        () = owned.namespace.wait_until_fenced() => return,
        _ = node.wait_for_layout(|layout| layout.get_target(namespace) != Some(successor)) => {}
        () = sleep(READ_ONLY_TIMEOUT) => {}
    }
    record_probe("cluster.read_only_owner_released");
    let _ = timeout(RELEASE_TIMEOUT, owned.namespace.release()).await;
}

/// Stops serving, and publishes that no successor needs to revoke this owner.
pub(crate) async fn release_namespace(node: &Node, owned: &OwnedNamespace) {
    let (namespace, start_time) = (owned.namespace.get_id(), Instant::now());
    if !start_move(node, owned).await {
        return owned.namespace.wait_until_fenced().await;
    }
    let pipeline_ms = start_time.elapsed().as_millis();
    let is_published =
        matches!(timeout(RELEASE_TIMEOUT, owned.namespace.release()).await, Ok(Ok(())));
    let total_ms = start_time.elapsed().as_millis();
    tracing::info!(namespace, is_published, pipeline_ms, total_ms, "released a namespace");
}

/// Declares this node draining, and waits until other nodes serve all of its namespaces.
pub(crate) async fn drain(node: &Node) -> Result<(), ClusterError> {
    update_health(node, |health| health.is_draining = true);
    let list_remaining = || {
        node.list_namespaces().filter(|&namespace| {
            let is_known_owner = node.view.lock().get_owner(namespace) == Some(node.key);
            node.routes.is_held(namespace)
                || (is_known_owner
                    && node
                        .routes
                        .read(namespace, |entry| !matches!(entry.remote, Destination::Owner(_))))
        })
    };
    let finish = async {
        node.wait_for_layout(|layout| {
            node.list_namespaces().all(|namespace| layout.get_target(namespace) != Some(node.key))
        })
        .await;
        tokio::select! {
            biased;
            () = node.routes.wait_until(|| list_remaining().next().is_none()) => Ok(()),
            _ = node.wait_for_layout(|layout| layout.targets.is_empty() || node.is_isolated()) => {
                Err(ClusterError::NoSuccessor)
            }
        }
    };
    let create_timeout_error =
        |_| Err(ClusterError::DrainTimeout { remaining_count: list_remaining().count() });
    timeout(node.config.shutdown_timeout, finish).await.unwrap_or_else(create_timeout_error)
}

/// Releases every namespace at once, for whichever node takes it later.
pub(crate) async fn release_all(node: &Node) {
    let owned = node.list_owned();
    join_all(owned.iter().map(|owned| release_namespace(node, owned))).await;
}
