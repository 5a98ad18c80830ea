//! Routing and read confirmation for one worker thread.
//!
//! The locks and reference counts on these paths belong to one worker, so a request writes to no
//! cache line that another thread uses.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::Mutex;
use tierkv_engine::Namespace;
use tierkv_format::NamespaceId;
use tierkv_runtime::{Placement, Task};
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use crate::confirmation::{Confirmation, ConfirmationQueue, ConfirmationState};
use crate::confirmer::Confirmer;
use crate::error::ClusterError;
use crate::node::Node;
use crate::routing::{Destination, LocalState};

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
    /// `MOVED`, to this `host:port`.
    Moved(Arc<str>),
    /// Ownership is changing: call [`Worker::wait_for_route`]. As its result, `TRYAGAIN`.
    Pending,
    /// `UNAVAILABLE`, with the reason. Only [`Worker::wait_for_route`] returns it.
    Unavailable(Arc<str>),
}

struct GuardState {
    confirmation: Arc<ConfirmationState>,
    /// A planned move waits until these receivers are dropped.
    _pin: watch::Receiver<()>,
}

/// Access to a namespace that this node owns. It is also the pipeline guard: a planned move stops
/// handing out guards, and waits up to `pipeline_timeout` for the existing ones. So a connection
/// keeps using its guard until its pipeline is answered, and holds none while it is idle.
#[derive(Clone)]
pub struct NamespaceGuard(Arc<GuardState>);

impl NamespaceGuard {
    #[inline]
    pub fn get_namespace(&self) -> &Arc<Namespace> {
        &self.0.confirmation.owned.namespace
    }

    /// Returns when this node began to serve the namespace in its current epoch.
    #[inline]
    pub fn get_activation_time(&self) -> Instant {
        self.0.confirmation.owned.activation_time
    }

    /// Returns whether this node took the namespace from another that did not release it.
    #[inline]
    pub fn is_after_failover(&self) -> bool {
        self.0.confirmation.owned.is_after_failover
    }

    /// Returns whether a planned move waits for this guard.
    #[inline]
    pub fn is_moving(&self) -> bool {
        self.0.confirmation.owned.is_moving.load(Ordering::Relaxed)
    }

    /// Starts a confirmation (R1) that covers every request that has arrived so far. Call it before
    /// or after the lookups, once for each batch of requests. It does not allocate.
    #[inline]
    pub fn start_confirmation(&self) -> Confirmation {
        Confirmation::start(&self.0.confirmation)
    }
}

struct CachedRoute {
    version: u64,
    route: Route,
}

struct WorkerState {
    node: Arc<Node>,
    queue: Arc<ConfirmationQueue>,
    routes: Mutex<Vec<CachedRoute>>,
}

/// The handle of one worker thread. Clone it for each connection of that thread.
#[derive(Clone)]
pub struct Worker {
    state: Arc<WorkerState>,
    _tasks: Arc<[Task<()>; 2]>,
}

impl Worker {
    pub(crate) fn start(node: &Arc<Node>) -> Result<Self, ClusterError> {
        let (queue, confirmer_task) = Confirmer::start(node)?;
        let routes =
            node.list_namespaces().map(|_| CachedRoute { version: 0, route: Route::Pending });
        let state = Arc::new(WorkerState {
            node: node.clone(),
            queue,
            routes: Mutex::new(routes.collect()),
        });
        let eviction_task = node.env.spawn(Placement::Current, evict_stale_routes(state.clone()));
        Ok(Self { state, _tasks: Arc::new([confirmer_task, eviction_task]) })
    }

    #[inline]
    pub fn get_route(&self, namespace: NamespaceId) -> Route {
        let version = self.state.node.routes.get_version(namespace);
        let cached = &mut self.state.routes.lock()[usize::from(namespace)];
        if cached.version != version {
            *cached = CachedRoute { version, route: self.state.load_route(namespace) };
        }
        match &cached.route {
            Route::Local(guard) if !guard.get_namespace().is_serving() => Route::Pending,
            route => route.clone(),
        }
    }

    /// Holds a request until its namespace has an owner, or until `deadline`.
    pub async fn wait_for_route(&self, namespace: NamespaceId, deadline: Instant) -> Route {
        let node = &self.state.node;
        let routes = &node.routes;
        let start_time = Instant::now();
        loop {
            let change = routes.changed.notified();
            let route = self.get_route(namespace);
            if !matches!(route, Route::Pending) {
                return route;
            }
            let is_former_owner = node.view.lock().get_owner(namespace) == Some(node.key);
            let delay = if is_former_owner {
                FORMER_OWNER_REDIRECT_DELAY
            } else {
                SUCCESSOR_REDIRECT_DELAY
            };
            let (now, redirect_time) = (Instant::now(), deadline.min(start_time + delay));
            let final_route = routes.read(namespace, |entry| match (&entry.local, &entry.remote) {
                (LocalState::Idle, Destination::Successor(address)) if now >= redirect_time => {
                    Some(Route::Moved(address.clone()))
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
        self.node.routes.read(namespace, |entry| match (&entry.local, &entry.remote) {
            (LocalState::Serving(owned), _) if !owned.is_moving.load(Ordering::SeqCst) => {
                Route::Local(NamespaceGuard(Arc::new(GuardState {
                    confirmation: ConfirmationState::new(owned.clone(), self.queue.clone()),
                    _pin: owned.pins.subscribe(),
                })))
            }
            // The copy keeps the reference count local to this worker.
            (LocalState::Idle, Destination::Owner(address))
            | (LocalState::Redirecting(address), _) => Route::Moved(Arc::from(&**address)),
            _ => Route::Pending,
        })
    }
}

/// Drops cached guards of namespaces that are moving or lost, also when no request asks for them.
async fn evict_stale_routes(state: Arc<WorkerState>) {
    let mut changes = state.node.routes.subscribe();
    loop {
        for (namespace, cached) in (0..).zip(state.routes.lock().iter_mut()) {
            if cached.version != state.node.routes.get_version(namespace) {
                *cached = CachedRoute { version: 0, route: Route::Pending };
            }
        }
        if changes.changed().await.is_err() {
            return;
        }
    }
}
