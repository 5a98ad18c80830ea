//! What clients, operators and metrics see of the cluster.

use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use serde::Serialize;
use tierkv_format::NamespaceId;

use crate::config::split_address;
use crate::member::{Member, NodeState};
use crate::node::Node;
use crate::routing::LocalState;

#[derive(Clone, Debug, Serialize)]
pub struct NodeInfo {
    pub node_id: String,
    pub zone: String,
    /// `host:port`, for clients.
    pub address: String,
    pub host: String,
    pub port: u16,
    pub peer_address: SocketAddr,
    pub state: NodeState,
    /// The node is running and answers heartbeats.
    pub is_live: bool,
    pub is_local: bool,
    /// Erasure waits for `node forget --former-caches`.
    pub has_abandoned_cache: bool,
}

/// Consecutive slots of one node.
#[derive(Clone, Debug, Serialize)]
pub struct SlotRange {
    pub slots: RangeInclusive<u16>,
    /// An index into [`Topology::nodes`].
    pub node_index: usize,
}

/// The data of `CLUSTER SLOTS`, `SHARDS` and `NODES`.
#[derive(Clone, Debug, Serialize)]
pub struct Topology {
    /// All nodes that are not forgotten, ordered by ID.
    pub nodes: Vec<NodeInfo>,
    /// All 16,384 slots in order. Slots without a live owner are listed under their successor.
    pub ranges: Vec<SlotRange>,
}

#[derive(Clone, Debug, Serialize)]
pub struct NamespaceStatus {
    pub namespace: NamespaceId,
    pub slots: RangeInclusive<u16>,
    /// The latest owner that this node knows of.
    pub owner: Option<String>,
    /// The node that placement chooses.
    pub target: Option<String>,
    /// `serving`, `moving`, `acquiring`, `blocked` or `remote`, on this node.
    pub state: &'static str,
    pub epoch: Option<u64>,
    pub witnesses: Vec<String>,
    pub error: Option<Arc<str>>,
}

#[derive(Clone, Debug, Serialize)]
pub struct ClusterStatus {
    pub node_id: String,
    /// See [`Cluster::is_ready`](crate::Cluster::is_ready).
    pub is_ready: bool,
    /// Every namespace has a live owner, as far as this node knows.
    pub is_every_slot_served: bool,
    /// Every namespace is at its target, and this node's namespaces have their final witnesses.
    pub is_converged: bool,
    pub nodes: Vec<NodeInfo>,
    pub namespaces: Vec<NamespaceStatus>,
    /// The namespaces that this node receives if their owner fails.
    pub standby_namespaces: Vec<NamespaceId>,
    pub statistics: ClusterStatistics,
}

#[derive(Default)]
pub(crate) struct Counter(AtomicU64);

impl Counter {
    pub fn increment(&self) {
        self.0.fetch_add(1, Ordering::Relaxed);
    }
}

macro_rules! define_counters {
    ($($(#[$documentation:meta])* $name:ident,)*) => {
        #[derive(Default)]
        pub(crate) struct Counters {
            $(pub $name: Counter,)*
        }

        /// Running totals (`_total`) and current values.
        #[derive(Clone, Debug, Default, Serialize)]
        pub struct ClusterStatistics {
            $($(#[$documentation])* pub $name: u64,)*
            pub live_nodes: u64,
            pub failed_nodes: u64,
            pub owned_namespaces: u64,
            pub blocked_namespaces: u64,
            /// Whether this node has given up its namespaces because of `symptoms`.
            pub is_slow: bool,
            #[serde(flatten)]
            pub symptoms: crate::Symptoms,
        }

        impl Counters {
            fn load(&self) -> ClusterStatistics {
                ClusterStatistics {
                    $($name: self.$name.0.load(Ordering::Relaxed),)*
                    ..ClusterStatistics::default()
                }
            }
        }
    };
}

define_counters! {
    messages_sent_total,
    messages_received_total,
    /// Datagrams with a wrong version, authentication tag or encoding.
    messages_rejected_total,
    /// Authentic datagrams for another process, or from one that is not registered in this node's store.
    messages_foreign_total,
    /// Datagrams that had been received before.
    messages_replayed_total,
    confirmation_rounds_total,
    /// Rounds that also asked the remaining witnesses.
    confirmation_hedges_total,
    store_confirmations_total,
    confirmation_timeouts_total,
    /// Failures of peers that this node declared.
    failures_declared_total,
    /// Reports of this node's failure that it refuted.
    failures_refuted_total,
    takeovers_total,
    /// Takeovers from an owner that did not answer.
    failovers_total,
    takeover_errors_total,
    handovers_total,
    witness_changes_total,
    rollbacks_refused_total,
}

fn describe_member(node: &Node, member: &Member) -> NodeInfo {
    let (host, port) = split_address(&member.address).unwrap_or((&member.address, 0));
    NodeInfo {
        node_id: member.node_id.clone(),
        zone: member.zone.clone(),
        address: member.address.clone(),
        host: host.into(),
        port,
        peer_address: member.peer_address,
        state: member.state,
        is_live: node.can_route_to(member),
        is_local: member.key == node.key,
        has_abandoned_cache: member.has_abandoned_cache,
    }
}

pub(crate) fn get_topology(node: &Node) -> Topology {
    let layout = node.get_layout();
    // The topology must agree with the redirects: a client that is sent to a node that lists no slots
    // of its own may send the rest of its pipeline elsewhere.
    let is_handled_here = |namespace| {
        node.routes.read(namespace, |entry| {
            !matches!(entry.local, LocalState::Idle | LocalState::Redirecting(_))
        })
    };
    let handled_here: Vec<bool> = node.list_namespaces().map(is_handled_here).collect();
    let view = node.view.lock();
    let members: Vec<_> = view
        .list_members()
        .filter(|member| member.state != NodeState::Forgotten || member.key == node.key)
        .collect();
    let mut nodes: Vec<_> = members.iter().map(|member| describe_member(node, member)).collect();
    nodes.sort_by(|left, right| left.node_id.cmp(&right.node_id));
    let find_live_node = |key| {
        let member = view.get_member(key).filter(|member| node.can_route_to(member))?;
        nodes.binary_search_by(|info| info.node_id.cmp(&member.node_id)).ok()
    };
    let local_index = nodes.iter().position(|info| info.is_local).expect("the view has this node");
    let mut ranges: Vec<SlotRange> = Vec::new();
    let mut listed_nodes = Vec::new();
    for namespace in node.list_namespaces() {
        let other_owner = view.get_owner(namespace).filter(|owner| *owner != node.key);
        let node_index = (handled_here[usize::from(namespace)].then_some(local_index))
            .or_else(|| other_owner.and_then(find_live_node))
            .or_else(|| layout.get_target(namespace).and_then(find_live_node))
            .unwrap_or(local_index);
        listed_nodes.push(crate::member::hash_node_id(&nodes[node_index].node_id));
        let slots = node.slot_map.get_slots(namespace);
        match ranges.last_mut() {
            Some(last) if last.node_index == node_index => {
                last.slots = *last.slots.start()..=*slots.end();
            }
            _ => ranges.push(SlotRange { slots, node_index }),
        }
    }
    drop(view);
    if node.is_known_to_peers.load(Ordering::Relaxed) {
        node.clients.record_sent_map(&listed_nodes);
    }
    Topology { nodes, ranges }
}

pub(crate) fn get_statistics(node: &Node) -> ClusterStatistics {
    let mut statistics = node.counters.load();
    statistics.symptoms = node.health.lock().symptoms;
    statistics.is_slow = node.get_local_member().state == NodeState::Slow;
    for member in node.view.lock().list_members() {
        statistics.live_nodes += u64::from(member.is_live());
        statistics.failed_nodes += u64::from(member.is_failed);
    }
    for namespace in node.list_namespaces() {
        node.routes.read(namespace, |entry| match entry.local {
            LocalState::Serving(_) => statistics.owned_namespaces += 1,
            LocalState::Blocked(_) => statistics.blocked_namespaces += 1,
            _ => {}
        });
    }
    statistics
}

pub(crate) fn get_status(node: &Node) -> ClusterStatus {
    let layout = node.get_layout();
    let get_node_id = |key: Option<u64>| Some(node.get_member(key?)?.node_id.clone());
    let is_every_slot_served = node.is_every_slot_served();
    let mut is_converged = is_every_slot_served;
    let namespaces = node
        .list_namespaces()
        .map(|namespace| {
            let owner = node.view.lock().get_owner(namespace);
            let mut status = NamespaceStatus {
                namespace,
                slots: node.slot_map.get_slots(namespace),
                owner: get_node_id(owner),
                target: get_node_id(layout.get_target(namespace)),
                state: "remote",
                epoch: None,
                witnesses: Vec::new(),
                error: None,
            };
            is_converged &= status.owner == status.target;
            match node.routes.read(namespace, |entry| entry.local.clone()) {
                LocalState::Serving(owned) => {
                    let is_moving = owned.is_moving.load(Ordering::Relaxed);
                    let plan = owned.get_plan();
                    is_converged &= !is_moving && plan.is_equal_to(&layout.witnesses);
                    status.state = if is_moving { "moving" } else { "serving" };
                    status.epoch = Some(owned.namespace.get_epoch());
                    status.witnesses =
                        plan.list_current().filter_map(|key| get_node_id(Some(key))).collect();
                }
                LocalState::Acquiring => status.state = "acquiring",
                LocalState::Blocked(reason) => {
                    (status.state, status.error) = ("blocked", Some(reason));
                }
                LocalState::Idle | LocalState::Redirecting(_) => {}
            }
            status
        })
        .collect();
    ClusterStatus {
        node_id: node.config.node_id.clone(),
        is_ready: node.is_ready(),
        is_every_slot_served,
        is_converged,
        nodes: get_topology(node).nodes,
        namespaces,
        standby_namespaces: node.standby_namespaces.lock().clone(),
        statistics: get_statistics(node),
    }
}
