//! Routing and read confirmation for one worker thread.
//!
//! The locks and reference counts on these paths belong to one worker, so a request writes to no
//! cache line that another thread uses.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::task::{Poll, Waker};
use std::time::Duration;

use parking_lot::Mutex;
use tierkv_cache::prefetch_line;
use tierkv_engine::Namespace;
use tierkv_format::NamespaceId;
use tierkv_runtime::{Task, TaskClass};
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use super::confirmer::Confirmer;
use super::coverage::{Coverage, RoundTicket};
use super::entry_rounds::{EntryRounds, RemoteWitnesses, WitnessList};
use super::progress::{Confirmation, ConfirmationQueue, ConfirmationState};
use super::responder::receive_peer_datagrams;
use crate::error::ClusterError;
use crate::ownership::{Destination, LocalState, Ownership, PeerRoute, ReplicaRoute};

/// How long a node holds a request for a namespace without an owner before it redirects to the
/// successor. Nodes can briefly disagree about the successor, and clients follow few redirects.
const SUCCESSOR_REDIRECT_DELAY: Duration = Duration::from_millis(250);

/// The same on the former owner. It outlasts a planned move, so that a client is redirected only once
/// every node lists the successor.
const FORMER_OWNER_REDIRECT_DELAY: Duration = Duration::from_secs(1);

const NO_ELIGIBLE_NODE: &str = "no node may own data: each is draining, has a skewed clock or \
    cannot reach the object store; see `tierkv status`";

/// Where a request for a namespace goes.
#[derive(Clone)]
pub enum Route {
    Local(NamespaceGuard),
    /// `MOVED`, or forwarding, to this node.
    Moved(PeerRoute),
    /// Ownership is changing: call [`Worker::wait_for_route`]. As its result, `TRYAGAIN`.
    Pending,
    /// `UNAVAILABLE`, with the reason. Only [`Worker::wait_for_route`] returns it.
    Unavailable(Arc<str>),
}

struct GuardState {
    /// The first three fields repeat those of the owned namespace, which saves two pointer loads.
    namespace: Arc<Namespace>,
    activation_time: Instant,
    failover_time: Option<Instant>,
    /// An earlier coverage of `confirmation`. If it is outdated, a confirmation is joined, which resets it.
    coverage: AtomicU64,
    confirmation: Arc<ConfirmationState>,
    /// A planned move waits until these receivers are dropped. Its read-only guards have none.
    pin: Option<watch::Receiver<()>>,
}

/// Access to a namespace that this node owns. It is also the pipeline guard: a planned move stops
/// handing out guards, and waits up to `pipeline_timeout` for the existing ones. So a connection
/// keeps using its guard until its pipeline is answered, and holds none while it is idle.
#[derive(Clone)]
pub struct NamespaceGuard(Arc<GuardState>);

impl NamespaceGuard {
    #[inline]
    pub fn get_namespace(&self) -> &Arc<Namespace> {
        &self.0.namespace
    }

    /// Returns when this node began to serve the namespace in its current epoch.
    #[inline]
    pub fn get_activation_time(&self) -> Instant {
        self.0.activation_time
    }

    /// Returns when this or an earlier owner last took the namespace from a node that did not release it.
    #[inline]
    pub fn get_failover_time(&self) -> Option<Instant> {
        self.0.failover_time
    }

    /// Returns whether a planned move waits for this guard.
    #[inline]
    pub fn is_moving(&self) -> bool {
        !self.is_read_only() && self.0.confirmation.owned.is_moving()
    }

    /// Returns whether a planned move has begun, so that only plain reads may use this guard.
    #[inline]
    pub fn is_read_only(&self) -> bool {
        self.0.pin.is_none()
    }

    /// Starts a confirmation that covers every request that has arrived so far.
    pub fn start_confirmation(&self) -> Confirmation {
        self.join_confirmation(self.0.confirmation.queue.get_ticket())
    }

    /// Starts a confirmation of the requests that had arrived when this guard's worker issued `ticket`.
    #[inline]
    pub fn join_confirmation(&self, ticket: RoundTicket) -> Confirmation {
        self.0.coverage.store(Coverage::NONE.0, Ordering::Relaxed);
        let confirmation = Confirmation::new(&self.0.confirmation, ticket);
        confirmation.try_finish(0);
        confirmation
    }

    /// Returns the argument for [`Worker::poll_coverage`]. Call it after the request has arrived.
    #[inline]
    pub fn get_coverage(&self) -> Coverage {
        match Coverage(self.0.coverage.load(Ordering::Relaxed)) {
            Coverage::NONE | Coverage::UNWITNESSED => {
                let coverage = self.0.confirmation.get_coverage();
                self.0.coverage.store(coverage.0, Ordering::Relaxed);
                coverage
            }
            coverage => coverage,
        }
    }

    #[inline]
    pub fn prefetch_state(&self) {
        let address = Arc::as_ptr(&self.0).addr();
        // The two reference counts precede the state.
        prefetch_line(address - 2 * size_of::<usize>());
        prefetch_line(address + size_of::<GuardState>() - 1);
    }

    /// Returns the witnesses for entry nodes to ask, unless this node's reads need no round.
    pub fn list_witnesses(&self) -> Option<WitnessList> {
        let plan = self.0.confirmation.owned.get_plan();
        (!plan.has_empty_set()).then(|| plan.to_list())
    }

    /// Sends the namespace's epoch, clock and manifest number to its witnesses.
    pub(crate) fn refresh_witnesses(&self) {
        self.0.confirmation.request_attempt();
    }
}

#[derive(Clone)]
struct CachedRoute {
    version: u64,
    route: Route,
}

/// A worker's cached routes, for lookups without a lock. It delays every planned move, so drop it
/// before suspending.
pub struct RouteSnapshot(Arc<[CachedRoute]>);

impl RouteSnapshot {
    /// Returns the address of [`Route::Moved`]. It may be outdated.
    #[inline]
    pub fn find_owner_address(&self, namespace: NamespaceId) -> Option<&Arc<str>> {
        match &self.0[usize::from(namespace)].route {
            Route::Moved(peer) => Some(&peer.address),
            _ => None,
        }
    }

    /// The guard may be outdated.
    #[inline]
    pub fn find_guard(&self, namespace: NamespaceId) -> Option<&NamespaceGuard> {
        if let Route::Local(guard) = &self.0[usize::from(namespace)].route {
            Some(guard)
        } else {
            None
        }
    }
}

struct WorkerState {
    ownership: Arc<Ownership>,
    queue: Arc<ConfirmationQueue>,
    routes: Mutex<Arc<[CachedRoute]>>,
    route_change_count: AtomicU64,
    entry_rounds: OnceLock<EntryRounds>,
}

/// The handle of one worker thread. Clone it for each connection of that thread.
#[derive(Clone)]
pub struct Worker {
    state: Arc<WorkerState>,
    confirmer: Arc<Mutex<Confirmer>>,
    tasks: Vec<Arc<Task<()>>>,
}

impl Worker {
    pub(crate) fn start(ownership: &Arc<Ownership>) -> Result<Self, ClusterError> {
        let queue = ConfirmationQueue::new(ownership.clone());
        let (confirmer, confirmer_task) = Confirmer::start(&queue)?;
        let routes = ownership
            .node
            .list_namespaces()
            .map(|_| CachedRoute { version: 0, route: Route::Pending });
        let state = Arc::new(WorkerState {
            ownership: ownership.clone(),
            queue,
            routes: Mutex::new(routes.collect()),
            route_change_count: AtomicU64::new(0),
            entry_rounds: OnceLock::new(),
        });
        let eviction_task =
            ownership.node.env.spawn(TaskClass::Current, evict_stale_routes(state.clone()));
        Ok(Self { state, confirmer, tasks: vec![confirmer_task.into(), eviction_task.into()] })
    }

    /// Makes the calling thread wait for other nodes' rounds, unless another worker does.
    pub fn start_responder(&mut self) {
        let ownership = &self.state.ownership;
        if let Some(socket) = ownership.transport.get_network().share_peer_socket() {
            let responder = receive_peer_datagrams(ownership.clone(), socket);
            self.tasks.push(ownership.node.env.spawn(TaskClass::Current, responder).into());
        }
    }

    /// Answers other nodes' rounds and advances this worker's own, without blocking. A busy thread
    /// calls it between batches of requests, so that rounds do not wait in its task queue.
    pub fn exchange_peer_messages(&self) {
        let mut confirmer = self.confirmer.lock();
        confirmer.receive_datagrams();
        confirmer.advance_rounds();
    }

    /// Requests a round for input that has arrived and probably holds reads, before it is parsed.
    pub fn request_round(&self) {
        let queue = &self.state.queue;
        queue.lock_tracker().require_round(queue.get_ticket());
        self.confirmer.lock().advance_rounds();
    }

    /// Returns the ticket for every request that has arrived so far.
    #[inline]
    pub fn get_ticket(&self) -> RoundTicket {
        self.state.queue.get_ticket()
    }

    /// Confirms reads of any number of namespaces in constant time. `coverage` is the intersection
    /// for their guards. After `false`, each namespace needs [`NamespaceGuard::join_confirmation`].
    #[inline]
    pub fn poll_coverage(
        &self,
        ticket: RoundTicket,
        coverage: Coverage,
        waker: Option<&Waker>,
    ) -> Poll<bool> {
        self.state.queue.poll_coverage(ticket, coverage, waker)
    }

    /// Returns whether an entry node's round with the witnesses of `digest` confirms the lookups that
    /// have finished under `guards`.
    #[inline]
    pub fn check_delegation<'a>(
        &self,
        guards: impl Iterator<Item = &'a NamespaceGuard>,
        digest: u64,
    ) -> bool {
        let mut guards = guards.peekable();
        let is_covered = |NamespaceGuard(state): &NamespaceGuard| {
            state.confirmation.owned.get_plan_digest() == digest && state.namespace.is_serving()
        };
        guards.peek().is_none()
            || (guards.all(is_covered) && self.state.ownership.membership.has_registration_lease())
    }

    pub fn resolve_witnesses(&self, list: &WitnessList) -> Option<RemoteWitnesses> {
        RemoteWitnesses::resolve(&self.state.ownership, list)
    }

    /// Starts a round for another node's namespaces. Each of `epochs` must have been active.
    pub fn start_entry_round(
        &self,
        witnesses: &RemoteWitnesses,
        epochs: &[(NamespaceId, u64)],
    ) -> impl Future<Output = bool> + use<> {
        let ownership = &self.state.ownership;
        self.state
            .entry_rounds
            .get_or_init(|| EntryRounds::start(ownership))
            .start_round(ownership, witnesses, epochs)
    }

    /// Returns a number that increases soon after any route changes.
    #[inline]
    pub fn get_route_change_count(&self) -> u64 {
        self.state.route_change_count.load(Ordering::Acquire)
    }

    #[inline]
    pub fn get_route_snapshot(&self) -> RouteSnapshot {
        RouteSnapshot(self.state.routes.lock().clone())
    }

    /// Like [`Self::get_route`], but may return a read-only guard. Consecutive calls share `snapshot`,
    /// which starts as `None`.
    #[inline]
    pub fn get_route_in_batch(
        &self,
        snapshot: &mut Option<RouteSnapshot>,
        namespace: NamespaceId,
    ) -> Route {
        self.state.ownership.node.client_activity.record_request(namespace);
        let routes = snapshot.get_or_insert_with(|| self.get_route_snapshot());
        if let CachedRoute { version, route: Route::Local(guard) } =
            &routes.0[usize::from(namespace)]
            && *version == self.state.ownership.routes.get_version(namespace)
            && guard.get_namespace().is_serving()
        {
            return Route::Local(guard.clone());
        }
        *snapshot = None;
        self.get_read_route(namespace)
    }

    pub fn get_route(&self, namespace: NamespaceId) -> Route {
        match self.get_read_route(namespace) {
            Route::Local(guard) if guard.is_read_only() => Route::Pending,
            route => route,
        }
    }

    /// Returns the replica of the latest known term of `namespace`, until a new owner has announced itself.
    /// It takes a lock that all workers share.
    pub fn get_replica_route(&self, namespace: NamespaceId) -> Option<ReplicaRoute> {
        self.state.ownership.routes.read(namespace, |entry| entry.replica.clone())
    }

    /// Returns whether this node serves the reads of `namespace` while a planned move holds its writes.
    pub fn is_read_only(&self, namespace: NamespaceId) -> bool {
        matches!(self.get_read_route(namespace), Route::Local(guard) if guard.is_read_only())
    }

    fn get_read_route(&self, namespace: NamespaceId) -> Route {
        let version = self.state.ownership.routes.get_version(namespace);
        let (mut routes, index) = (self.state.routes.lock(), usize::from(namespace));
        if routes[index].version != version {
            let route = self.state.load_route(namespace);
            Arc::make_mut(&mut routes)[index] = CachedRoute { version, route };
        }
        match &routes[index].route {
            Route::Local(guard) if !guard.get_namespace().is_serving() => Route::Pending,
            route => route.clone(),
        }
    }

    /// Holds a request until its namespace has an owner, or until `deadline`.
    pub async fn wait_for_route(&self, namespace: NamespaceId, deadline: Instant) -> Route {
        let ownership = &self.state.ownership;
        let routes = &ownership.routes;
        let start_time = Instant::now();
        loop {
            let change = routes.wait_for_any_change();
            let route = self.get_route(namespace);
            if !matches!(route, Route::Pending) {
                return route;
            }
            let is_former_owner =
                ownership.membership.get_owner(namespace) == Some(ownership.node.key);
            let delay = if is_former_owner {
                FORMER_OWNER_REDIRECT_DELAY
            } else {
                SUCCESSOR_REDIRECT_DELAY
            };
            let (now, redirect_time) = (Instant::now(), deadline.min(start_time + delay));
            let final_route = routes.read(namespace, |entry| match (&entry.local, &entry.remote) {
                (LocalState::Idle, Destination::Successor(peer)) if now >= redirect_time => {
                    Some(Route::Moved(peer.clone()))
                }
                _ if now < deadline => None,
                (LocalState::Blocked(reason), _) => Some(Route::Unavailable(reason.clone())),
                (LocalState::Idle, Destination::NoEligibleNode) => {
                    Some(Route::Unavailable(NO_ELIGIBLE_NODE.into()))
                }
                _ => Some(Route::Pending),
            });
            if let Some(route) = final_route {
                return route;
            }
            let wake_time = if now < redirect_time { redirect_time } else { deadline };
            let _ = timeout_at(wake_time, change).await;
        }
    }
}

impl WorkerState {
    #[cold]
    fn load_route(&self, namespace: NamespaceId) -> Route {
        self.ownership.routes.read(namespace, |entry| match (&entry.local, &entry.remote) {
            (LocalState::Serving(owned), _) => {
                let is_moving = owned.is_moving();
                if is_moving && !owned.keeps_serving_reads() {
                    return Route::Pending;
                }
                Route::Local(NamespaceGuard(Arc::new(GuardState {
                    namespace: owned.namespace.clone(),
                    activation_time: owned.activation_time,
                    failover_time: owned.failover_time,
                    coverage: AtomicU64::new(Coverage::NONE.0),
                    confirmation: ConfirmationState::new(owned.clone(), self.queue.clone()),
                    pin: (!is_moving).then(|| owned.create_pin()),
                })))
            }
            // The copy keeps the reference count local to this worker.
            (LocalState::Idle, Destination::Owner(peer)) | (LocalState::Redirecting(peer), _) => {
                Route::Moved(PeerRoute { address: Arc::from(&*peer.address), ..*peer })
            }
            _ => Route::Pending,
        })
    }
}

/// Drops cached guards of namespaces that are moving or lost, also when no request asks for them.
async fn evict_stale_routes(state: Arc<WorkerState>) {
    let mut changes = state.ownership.routes.subscribe();
    loop {
        for (namespace, cached) in (0..).zip(Arc::make_mut(&mut state.routes.lock()).iter_mut()) {
            if cached.version != state.ownership.routes.get_version(namespace) {
                *cached = CachedRoute { version: 0, route: Route::Pending };
            }
        }
        state.route_change_count.fetch_add(1, Ordering::Release);
        if changes.changed().await.is_err() {
            return;
        }
    }
}
