//! The state that all tasks of one node share.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tierkv_engine::Engine;
use tierkv_format::{NamespaceId, SlotMap};
use tierkv_runtime::Env;
use tierkv_store::Store;
use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::Instant;

use crate::admission::Admission;
use crate::clients::ClientState;
use crate::cluster::ClusterContext;
use crate::config::ClusterConfig;
use crate::controller::Layout;
use crate::error::ClusterError;
use crate::handover::MoveLimiter;
use crate::health::Health;
use crate::incarnation::CurrentIncarnation;
use crate::member::{Member, NodeKey, NodeState};
use crate::message::Codec;
use crate::network::Network;
use crate::owned::OwnedNamespace;
use crate::registration_watch::RegistrationWatch;
use crate::registry::NewRegistration;
use crate::revocation::Supersessions;
use crate::routing::{Destination, LocalState, RouteTable};
use crate::rpc::Rpc;
use crate::status::Counters;
use crate::view::View;
use crate::witness::WitnessState;

/// The number of namespaces whose heads a node reads or claims at the same time.
const ACQUISITION_CONCURRENCY: usize = 128;
/// After this long, a namespace without an owner no longer keeps a node from being ready.
const READINESS_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct Node {
    pub env: Env,
    pub config: ClusterConfig,
    pub store: Store,
    pub engine: Arc<Engine>,
    pub network: Arc<dyn Network>,
    pub slot_map: SlotMap,
    pub key: NodeKey,
    pub process_id: u64,
    pub disk_id: u64,
    /// When the registration was complete, and so when any earlier process was superseded.
    pub start_time: Instant,
    pub rpc: Rpc,
    pub counters: Arc<Counters>,

    pub view: Mutex<View>,
    pub view_changed: Notify,
    pub layout: watch::Sender<Arc<Layout>>,
    pub routes: RouteTable,
    pub clients: ClientState,
    pub witness_states: Box<[WitnessState]>,
    /// See [`Votes::revocation_count`](crate::message::Votes). Epochs increase under its lock.
    pub revocation_count: Mutex<u64>,
    /// Increases after each change of the witness plan of an owned namespace.
    pub plan_version: AtomicU64,
    pub standby_namespaces: Mutex<Vec<NamespaceId>>,

    pub health: Mutex<Health>,
    pub registration: RegistrationWatch,
    pub admission: Mutex<Admission>,
    /// Another process has shown that it knows this one, so they use the same store.
    pub is_known_to_peers: AtomicBool,
    pub supersessions: Supersessions,
    /// Ticks of the peer thread since it last received a reply.
    pub silent_tick_count: AtomicU32,
    pub is_isolated: AtomicBool,
    /// Other nodes consider this one failed, and it has not refuted that yet.
    pub is_reported_failed: AtomicBool,
    pub incarnation: CurrentIncarnation,
    /// The highest generation that peers have reported for this node ID.
    pub reported_generation: AtomicU64,
    pub has_been_ready: AtomicBool,
    /// Once set, this process serves, claims and confirms nothing.
    pub is_stopped: AtomicBool,
    pub fatal_error: watch::Sender<Option<ClusterError>>,

    pub acquisitions: Semaphore,
    pub incoming_warm_ups: MoveLimiter,
    pub incoming_moves: MoveLimiter,
    pub outgoing_moves: MoveLimiter,
}

impl Node {
    pub fn new(
        context: &ClusterContext,
        config: ClusterConfig,
        registration: &NewRegistration,
    ) -> Self {
        let member = &registration.member;
        let ClusterContext { engine, network, .. } = context;
        let (env, cluster_record) = (engine.get_env(), engine.get_cluster_record());
        let namespace_count = cluster_record.namespace_count;
        let counters = Arc::new(Counters::default());
        let codec = Codec::new(cluster_record);
        let socket = network.get_peer_socket();
        let mut view = View::new(namespace_count);
        view.merge_member(member.clone());
        Self {
            env: env.clone(),
            config,
            store: engine.get_store().clone(),
            engine: engine.clone(),
            network: network.clone(),
            slot_map: cluster_record.get_slot_map(),
            key: member.key,
            process_id: member.process_id,
            disk_id: member.disk_id,
            start_time: Instant::now(),
            rpc: Rpc::new(socket, codec, member, env.next_u64(), counters.clone()),
            counters,
            view: Mutex::new(view),
            view_changed: Notify::new(),
            layout: watch::Sender::new(Arc::new(Layout::new())),
            routes: RouteTable::new(namespace_count),
            clients: ClientState::new(member, namespace_count),
            witness_states: (0..namespace_count).map(|_| WitnessState::default()).collect(),
            revocation_count: Mutex::new(0),
            plan_version: AtomicU64::new(0),
            standby_namespaces: Mutex::default(),
            health: Mutex::default(),
            registration: RegistrationWatch::new(registration),
            admission: Mutex::default(),
            is_known_to_peers: AtomicBool::new(false),
            supersessions: Supersessions::default(),
            silent_tick_count: AtomicU32::new(0),
            is_isolated: AtomicBool::new(false),
            incarnation: CurrentIncarnation::default(),
            is_reported_failed: AtomicBool::new(false),
            reported_generation: AtomicU64::new(0),
            has_been_ready: AtomicBool::new(false),
            is_stopped: AtomicBool::new(false),
            fatal_error: watch::Sender::new(None),
            acquisitions: Semaphore::new(ACQUISITION_CONCURRENCY),
            incoming_warm_ups: MoveLimiter::default(),
            incoming_moves: MoveLimiter::default(),
            outgoing_moves: MoveLimiter::default(),
        }
    }

    pub fn list_namespaces(&self) -> Range<NamespaceId> {
        0..self.slot_map.get_namespace_count()
    }

    /// Checks a namespace number from a message.
    pub fn parse_namespace(&self, number: u32) -> Option<NamespaceId> {
        number.try_into().ok().filter(|namespace| self.list_namespaces().contains(namespace))
    }

    pub fn list_owned(&self) -> Vec<Arc<OwnedNamespace>> {
        self.list_namespaces().filter_map(|namespace| self.routes.get_owned(namespace)).collect()
    }

    pub fn get_member(&self, key: NodeKey) -> Option<Arc<Member>> {
        self.view.lock().get_member(key).cloned()
    }

    pub fn get_local_member(&self) -> Arc<Member> {
        self.get_member(self.key).expect("the view always has this node")
    }

    /// Returns the other members that satisfy `filter`.
    pub fn list_peers(&self, filter: impl Fn(&Member) -> bool) -> Vec<Arc<Member>> {
        let view = self.view.lock();
        view.list_members()
            .filter(|member| member.key != self.key && filter(member))
            .cloned()
            .collect()
    }

    /// Returns up to `count` distinct items, chosen at random.
    pub fn sample<T>(&self, mut items: Vec<T>, count: usize) -> Vec<T> {
        let count = count.min(items.len());
        let draw_item = |_| items.swap_remove(self.env.next_u64() as usize % items.len());
        (0..count).map(draw_item).collect()
    }

    pub fn get_layout(&self) -> Arc<Layout> {
        self.layout.borrow().clone()
    }

    /// Returns the first layout, from the current one on, for which `condition` holds. The condition
    /// is also evaluated after each change of the view.
    pub async fn wait_for_layout(&self, mut condition: impl FnMut(&Layout) -> bool) -> Arc<Layout> {
        let mut changes = self.layout.subscribe();
        loop {
            let layout = changes.borrow_and_update().clone();
            if condition(&layout) {
                return layout;
            }
            changes.changed().await.expect("the node holds the sender");
        }
    }

    pub fn is_target(&self, namespace: NamespaceId) -> bool {
        self.layout.borrow().get_target(namespace) == Some(self.key)
    }

    /// Returns whether the view has live peers, and none of them has answered recently.
    pub fn is_isolated(&self) -> bool {
        self.is_isolated.load(Ordering::Relaxed)
    }

    /// Returns whether an earlier process may have left cache files that this one cannot purge.
    pub fn has_unreachable_cache(&self) -> bool {
        let member = self.get_local_member();
        member.has_abandoned_cache
            || ![0, self.config.cache_location].contains(&member.cache_location)
    }

    /// Returns whether clients may be sent to `member`. The registrations in a copy of the bucket name
    /// the nodes of the original cluster, which the copy's clients must not reach.
    pub fn can_route_to(&self, member: &Member) -> bool {
        member.is_live()
            && (member.key == self.key || self.is_known_to_peers.load(Ordering::Relaxed))
    }

    pub fn is_stopped(&self) -> bool {
        self.is_stopped.load(Ordering::SeqCst)
    }

    /// Stops serving and confirming for good.
    pub fn stop(&self) {
        self.is_stopped.store(true, Ordering::SeqCst);
        for owned in self.list_owned() {
            owned.namespace.fence();
        }
    }

    pub fn is_every_slot_served(&self) -> bool {
        self.list_namespaces().all(|namespace| {
            self.routes.read(namespace, |entry| {
                matches!(
                    (&entry.local, &entry.remote),
                    (LocalState::Serving(_), _) | (LocalState::Idle, Destination::Owner(_))
                )
            })
        })
    }

    pub fn is_ready(&self) -> bool {
        if !self.has_been_ready.load(Ordering::Relaxed) {
            if self.start_time.elapsed() < READINESS_TIMEOUT && !self.is_every_slot_served() {
                return false;
            }
            self.has_been_ready.store(true, Ordering::Relaxed);
        }
        !self.is_stopped() && self.get_local_member().state == NodeState::Active
    }
}
