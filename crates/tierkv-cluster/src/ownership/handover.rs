//! Planned moves. The target loads the hot rows and asks the owner, which finishes the pipelines that
//! have started and commits its queue. The owner serves reads until the target, having published its
//! activation and replayed the logs, revokes it.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join_all;
use tierkv_engine::{Claim, EngineError, ForeignCache, Head, WarmUpOutcome};
use tierkv_format::NamespaceId;
use tierkv_runtime::instrument::record_probe;
use tierkv_runtime::{Task, TaskClass};
use tierkv_store::Method;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::move_limiter::MovePermit;
use super::owned::OwnedNamespace;
use super::routing::{Destination, LocalState};
use super::state::Ownership;
use crate::error::ClusterError;
use crate::hash::NodeKey;
use crate::membership::{Member, NodeState, get_registration_key};
use crate::transport::{Attempts, Body, NamespaceReport};

/// How long the members must be unchanged before a namespace moves from a healthy node.
const REBALANCE_SETTLE_TIME: Duration = Duration::from_millis(500);
/// The same for a node that is leaving. Nodes that are stopped together do not move to each other.
const EVACUATION_SETTLE_TIME: Duration = Duration::from_millis(100);
/// A takeover under throttling can leave its namespace unserved for long, so rebalancing waits up to this long.
const MAX_THROTTLING_POSTPONEMENT: Duration = Duration::from_secs(300);
/// A leaving node has little time, and its successors are standbys.
const EVACUATION_WARM_UP_TIMEOUT: Duration = Duration::from_secs(2);
/// A slow owner delays more requests than the rows that its standby lacks would.
const SLOW_OWNER_WARM_UP_TIMEOUT: Duration = Duration::from_millis(300);
/// A move waits for coverage at most `warm_up_timeout`, plus the time to download the tree at this rate.
const MIN_WARM_UP_BYTES_PER_SECOND: f64 = 4e6;
/// Coverage suffices once the changes since the previous round load this fast, or after this many rounds.
const CATCH_UP_DURATION: Duration = Duration::from_secs(1);
const MAX_CATCH_UP_COUNT: usize = 4;
/// Writes wait at most this long for the target to load the owner's last flush.
const LAST_CATCH_UP_TIMEOUT: Duration = Duration::from_millis(200);
const WARM_UP_RETRY_DELAY: Duration = Duration::from_secs(1);
/// A read-only owner releases the namespace if no successor has revoked it by then.
const READ_ONLY_TIMEOUT: Duration = Duration::from_secs(5);
/// On a slow store, that timeout is the duration of this many requests.
const TAKEOVER_REQUEST_COUNT: u32 = 16;
const UPLOAD_PROBE_TIMEOUT: Duration = Duration::from_secs(3);
const UPLOAD_PROBE_RETRY_DELAY: Duration = Duration::from_secs(1);
/// A swap that finds the successor's claim ends the reads, so none starts before the release.
const SWAP_PAUSE: Duration = Duration::from_secs(24 * 60 * 60);
const READ_ONLY_POLL_INTERVAL: Duration = Duration::from_millis(250);
const HANDOVER_ATTEMPTS: Attempts = Attempts::new(120, 250);
const MAX_HANDOVER_REQUEST_COUNT: usize = 120;
const OWNER_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// After this long a namespace is released with batches in its stream, which the node then replaces.
const RELEASE_FLUSH_TIMEOUT: Duration = Duration::from_secs(3);
/// After this long the namespace is fenced, and its queued writes are indeterminate.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(10);

fn get_move_limit(ownership: &Ownership) -> usize {
    // A node with many namespaces moves an eighth of its share at a time.
    let share =
        ownership.node.list_namespaces().len() / ownership.placement.get_layout().live_count.max(1);
    ownership.node.config.concurrent_move_limit.max(share / 8)
}

/// The target's side. Returns whether `owner` has stopped taking writes for `namespace`.
pub(super) async fn request_handover(
    ownership: &Ownership,
    namespace: NamespaceId,
    owner: &Member,
    cache: &mut ForeignCache,
) -> bool {
    ownership.routes.set_local(namespace, LocalState::Idle);
    let is_obsolete = || {
        !ownership.placement.is_target(namespace)
            || !find_latest_record(ownership, owner).is_some_and(|owner| owner.is_live())
    };
    let has_lost_store = || {
        find_latest_record(ownership, owner)
            .is_some_and(|owner| owner.state == NodeState::StoreUnreachable)
    };
    let first_request = Notify::new();
    let send_requests = async {
        for _ in 0..MAX_HANDOVER_REQUEST_COUNT {
            // An owner without the store commits nothing, so this is a failover and waits for nothing.
            let _permit = tokio::select! {
                biased;
                _ = ownership.placement.wait_for_layout(|_| has_lost_store()) => None,
                permit = prepare_move(ownership, namespace, owner, cache) => Some(permit),
                // A move can be delayed for hours. An owner that stops serving in that time, and is no longer
                // the target, does not claim the namespace again.
                () = wait_until_owner_is_idle(ownership, namespace, owner, OWNER_POLL_INTERVAL) => return true,
            };
            // Otherwise clients must keep sending their reads to the owner.
            if has_lost_store() {
                ownership.routes.set_local(namespace, LocalState::Acquiring);
            }
            first_request.notify_one();
            let body = Body::Handover(namespace.into());
            if let Some(outcome) =
                ownership.transport.get_outcome(owner, body, HANDOVER_ATTEMPTS).await
            {
                return outcome;
            }
        }
        false
    };
    // A request that has timed out here may still be queued at the owner, and start the move at any time.
    let wait_for_stopped_writes = async {
        first_request.notified().await;
        let has_stopped_writes =
            |report: NamespaceReport| !report.is_serving || report.is_read_only;
        poll_owner(ownership, namespace, owner, READ_ONLY_POLL_INTERVAL, has_stopped_writes).await;
    };
    tokio::select! {
        biased;
        _ = ownership.placement.wait_for_layout(|_| is_obsolete()) => false,
        outcome = send_requests => outcome,
        () = wait_for_stopped_writes => true,
    }
}

/// Returns `None` if another process has replaced that of `owner`.
fn find_latest_record(ownership: &Ownership, owner: &Member) -> Option<Arc<Member>> {
    let latest = ownership.membership.get_member(owner.key);
    latest.filter(|latest| latest.process_id == owner.process_id)
}

/// Returns once the move is due, and its hot rows are loaded.
async fn prepare_move(
    ownership: &Ownership,
    namespace: NamespaceId,
    owner: &Member,
    cache: &mut ForeignCache,
) -> MovePermit {
    let get_state = || find_latest_record(ownership, owner).map(|owner| owner.state);
    let is_evacuation = || get_state().is_some_and(|state| state != NodeState::Active);
    let prepare_rebalance = async {
        let earliest_move_time = ownership.membership.get_earliest_move_time();
        if let Some(earliest_move_time) = earliest_move_time {
            sleep_until(earliest_move_time).await;
        }
        ownership.placement.wait_for_stable_layout(REBALANCE_SETTLE_TIME).await;
        let postponement_end = Instant::now() + MAX_THROTTLING_POSTPONEMENT;
        let _permit = ownership.incoming_warm_ups.acquire(get_move_limit(ownership)).await;
        wait_until_unthrottled(ownership, postponement_end).await;
        wait_for_coverage(ownership, namespace, cache).await;
        wait_until_unthrottled(ownership, postponement_end).await;
    };
    tokio::select! {
        biased;
        _ = ownership.placement.wait_for_layout(|_| is_evacuation()) => {
            ownership.placement.wait_for_stable_layout(EVACUATION_SETTLE_TIME).await;
        }
        () = prepare_rebalance => {}
    }
    let permit = ownership.incoming_moves.acquire(get_move_limit(ownership)).await;
    if is_evacuation() {
        let warm_up_timeout = match get_state() {
            Some(NodeState::Slow) => SLOW_OWNER_WARM_UP_TIMEOUT,
            _ => EVACUATION_WARM_UP_TIMEOUT,
        };
        let _ = timeout(warm_up_timeout, wait_for_coverage(ownership, namespace, cache)).await;
    }
    permit
}

async fn wait_until_unthrottled(ownership: &Ownership, deadline: Instant) {
    let is_throttled = || {
        ownership.node.store.is_throttled()
            || !ownership.node.store.get_min_commit_interval().is_zero()
    };
    while is_throttled() && Instant::now() < deadline {
        sleep(ownership.node.env.apply_jitter(WARM_UP_RETRY_DELAY)).await;
    }
}

/// Returns once the SSD holds the hot rows of a recent head, or further waiting is useless.
async fn wait_for_coverage(
    ownership: &Ownership,
    namespace: NamespaceId,
    cache: &mut ForeignCache,
) {
    let (start_time, stall_timeout) = (Instant::now(), ownership.node.config.warm_up_timeout);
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

/// Claims `head`, and meanwhile loads the hot rows of the owner's last flush.
pub(super) async fn claim_from_read_only_owner(
    ownership: &Ownership,
    head: Head,
    cache: Option<&mut ForeignCache>,
) -> Result<Claim, EngineError> {
    let catch_up = async {
        let cache = cache?;
        cache.adopt_head(&head).await.ok()?;
        cache.run_step().await.ok()
    };
    let claim = ownership.node.engine.claim(head.clone());
    tokio::join!(biased; claim, timeout(LAST_CATCH_UP_TIMEOUT, catch_up)).0
}

/// Makes this node list itself as the owner. Before the revocation, that would stall reads.
pub(super) fn hold_requests(ownership: &Ownership, namespace: NamespaceId) {
    ownership.routes.update(namespace, |entry| {
        if matches!(entry.local, LocalState::Idle) {
            entry.local = LocalState::Acquiring;
        }
    });
}

/// Holds requests if `owner` stops serving reads before the task is dropped, because it then redirects them.
pub(super) fn watch_read_only_owner(
    ownership: &Arc<Ownership>,
    namespace: NamespaceId,
    owner: Arc<Member>,
) -> Task<()> {
    let ownership = ownership.clone();
    ownership.node.env.clone().spawn(TaskClass::Control, async move {
        wait_until_owner_is_idle(&ownership, namespace, &owner, READ_ONLY_POLL_INTERVAL).await;
        hold_requests(&ownership, namespace);
    })
}

async fn wait_until_owner_is_idle(
    ownership: &Ownership,
    namespace: NamespaceId,
    owner: &Member,
    poll_interval: Duration,
) {
    poll_owner(ownership, namespace, owner, poll_interval, |report| !report.is_serving).await;
    record_probe("cluster.owner_idle_before_move");
}

async fn poll_owner(
    ownership: &Ownership,
    namespace: NamespaceId,
    owner: &Member,
    poll_interval: Duration,
    is_finished: fn(NamespaceReport) -> bool,
) {
    loop {
        sleep(ownership.node.env.apply_jitter(poll_interval)).await;
        let request = Body::Inspect(namespace.into());
        let report = ownership
            .transport
            .get_report(owner, request, ownership.transport.get_probe_attempts())
            .await;
        if report.is_some_and(is_finished) {
            return;
        }
    }
}

/// The owner's side. Returns whether this node has stopped taking writes for `namespace`.
pub(crate) async fn hand_over_namespace(
    ownership: Arc<Ownership>,
    namespace: NamespaceId,
    requester: NodeKey,
) -> bool {
    let permit = match ownership.membership.get_local_member().state {
        // Every request suffers until the last namespace has left, so only the targets limit these moves.
        NodeState::StoreUnreachable | NodeState::Slow => None,
        _ => Some(ownership.outgoing_moves.acquire(get_move_limit(&ownership)).await),
    };
    let Some(owned) = ownership.routes.get_owned(namespace) else {
        return !ownership.routes.is_held(namespace);
    };
    let Some(target) = ownership.membership.get_member(requester) else { return false };
    // A move that the target or the store cannot finish would leave the namespace without an owner.
    let is_store_unreachable = ownership.membership.has_lost_store();
    let upload_latency = match is_store_unreachable {
        true => Some(Duration::ZERO),
        false => measure_upload_latency(&ownership).await,
    };
    let read_only_timeout =
        READ_ONLY_TIMEOUT.max(upload_latency.unwrap_or_default() * TAKEOVER_REQUEST_COUNT);
    let is_possible = upload_latency.is_some()
        && !is_move_postponed(&ownership)
        && ownership
            .transport
            .ping(&target, ownership.transport.get_probe_attempts())
            .await
            .is_some()
        && (is_store_unreachable || owned.namespace.confirm_by_store(0).await.is_ok())
        && ownership.placement.get_layout().get_target(namespace) == Some(requester);
    if !is_possible {
        record_probe("cluster.handover_refused");
        return false;
    }
    if is_store_unreachable {
        owned.namespace.fence();
    } else if make_read_only(&ownership, &owned).await {
        let ownership = ownership.clone();
        ownership.node.env.clone().spawn_detached(TaskClass::Control, async move {
            release_unless_revoked(&ownership, &owned, requester, read_only_timeout).await;
            drop(permit);
        });
    }
    ownership.node.counters.handovers_total.inc();
    true
}

/// The backlog of an outage can take longer than [`RELEASE_TIMEOUT`], after which the move would end the
/// reads. A node that is stopping or lacks the store cannot wait for it.
fn is_move_postponed(ownership: &Ownership) -> bool {
    let state = ownership.membership.get_local_member().state;
    !matches!(state, NodeState::Draining | NodeState::StoreUnreachable)
        && ownership.node.engine.try_postpone_move()
}

/// Returns `None` if the store does not answer an upload.
async fn measure_upload_latency(ownership: &Ownership) -> Option<Duration> {
    let (key, start_time) = (get_registration_key(&ownership.node.config.node_id), Instant::now());
    let is_answered =
        ownership.node.store.probe_access(Method::Put, &key, UPLOAD_PROBE_TIMEOUT).await;
    is_answered.then(|| start_time.elapsed())
}

/// Waits for `duration`, and then until a successor can take over. In an outage it cannot, so ending
/// the ownership would only end cached reads.
async fn wait_beyond_outage(ownership: &Ownership, duration: Duration) {
    sleep(duration).await;
    while !ownership.membership.has_lost_store()
        && measure_upload_latency(ownership).await.is_none()
    {
        record_probe("cluster.move_waits_for_store");
        sleep(ownership.node.env.apply_jitter(UPLOAD_PROBE_RETRY_DELAY)).await;
    }
}

/// Holds new requests, and lets started pipelines finish. Returns false if a move has already begun.
async fn start_move(ownership: &Ownership, owned: &OwnedNamespace) -> bool {
    let _ = timeout(RELEASE_FLUSH_TIMEOUT, owned.namespace.prepare_release()).await;
    if ownership
        .routes
        .update(owned.namespace.get_id(), |_| owned.is_moving.swap(true, Ordering::SeqCst))
    {
        return false;
    }
    if timeout(ownership.node.config.pipeline_timeout, owned.pins.closed()).await.is_err() {
        record_probe("cluster.pipeline_timeout");
    }
    true
}

/// Commits the last writes, and keeps serving reads for a successor's takeover. After `false`, the
/// namespace is fenced.
async fn make_read_only(ownership: &Ownership, owned: &OwnedNamespace) -> bool {
    let (namespace, start_time) = (owned.namespace.get_id(), Instant::now());
    owned.keeps_serving_reads.store(true, Ordering::SeqCst);
    if !start_move(ownership, owned).await {
        owned.namespace.wait_until_fenced().await;
        return false;
    }
    let is_published = tokio::select! {
        biased;
        result = owned.namespace.prepare_for_claim(SWAP_PAUSE) => result.is_ok(),
        () = wait_beyond_outage(ownership, RELEASE_TIMEOUT) => false,
    };
    let total_ms = start_time.elapsed().as_millis();
    tracing::info!(namespace, is_published, total_ms, "stopped the writes of a namespace");
    match is_published {
        true => owned.is_read_only.store(true, Ordering::SeqCst),
        false => owned.namespace.fence(),
    }
    is_published
}

async fn release_unless_revoked(
    ownership: &Ownership,
    owned: &OwnedNamespace,
    successor: NodeKey,
    read_only_timeout: Duration,
) {
    let namespace = owned.namespace.get_id();
    let wait_for_successor = async {
        let target_change = ownership
            .placement
            .wait_for_layout(|layout| layout.get_target(namespace) != Some(successor));
        let _ = timeout(read_only_timeout, target_change).await;
        wait_beyond_outage(ownership, Duration::ZERO).await;
    };
    tokio::select! {
        biased;
        () = owned.namespace.wait_until_fenced() => return,
        () = wait_for_successor => {}
    }
    record_probe("cluster.read_only_owner_released");
    let _ = timeout(RELEASE_TIMEOUT, owned.namespace.release()).await;
}

/// Stops serving, and publishes that no successor needs to revoke this owner.
pub(super) async fn release_namespace(ownership: &Ownership, owned: &OwnedNamespace) {
    let (namespace, start_time) = (owned.namespace.get_id(), Instant::now());
    if !start_move(ownership, owned).await {
        let _ = timeout(RELEASE_TIMEOUT, owned.namespace.wait_until_fenced()).await;
        return owned.namespace.fence();
    }
    let pipeline_ms = start_time.elapsed().as_millis();
    let is_published =
        matches!(timeout(RELEASE_TIMEOUT, owned.namespace.release()).await, Ok(Ok(())));
    let total_ms = start_time.elapsed().as_millis();
    tracing::info!(namespace, is_published, pipeline_ms, total_ms, "released a namespace");
}

/// Declares this node draining, and waits until other nodes serve all of its namespaces.
pub(crate) async fn drain_namespaces(ownership: &Ownership) -> Result<(), ClusterError> {
    ownership.membership.update_health(|health| health.is_draining = true);
    let list_remaining = || {
        ownership.node.list_namespaces().filter(|&namespace| {
            let is_known_owner =
                ownership.membership.get_owner(namespace) == Some(ownership.node.key);
            ownership.routes.is_held(namespace)
                || (is_known_owner
                    && ownership
                        .routes
                        .read(namespace, |entry| !matches!(entry.remote, Destination::Owner(_))))
        })
    };
    let finish = async {
        ownership
            .placement
            .wait_for_layout(|layout| {
                ownership
                    .node
                    .list_namespaces()
                    .all(|namespace| layout.get_target(namespace) != Some(ownership.node.key))
            })
            .await;
        tokio::select! {
            biased;
            () = ownership.routes.wait_until(|| list_remaining().next().is_none()) => Ok(()),
            _ = ownership.placement.wait_for_layout(|layout| layout.targets.is_empty() || ownership.membership.is_isolated()) => {
                Err(ClusterError::NoSuccessor)
            }
        }
    };
    let create_timeout_error =
        |_| Err(ClusterError::DrainTimeout { remaining_count: list_remaining().count() });
    timeout(ownership.node.config.shutdown_timeout.get(), finish)
        .await
        .unwrap_or_else(create_timeout_error)
}

/// Releases every namespace at once, for whichever node takes it later.
pub(crate) async fn release_all_namespaces(ownership: &Ownership) {
    let owned = ownership.list_owned();
    join_all(owned.iter().map(|owned| release_namespace(ownership, owned))).await;
}
