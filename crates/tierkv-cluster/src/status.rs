//! What clients, operators and metrics see of the cluster.

use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use serde::Serialize;
use tierkv_format::NamespaceId;
use tokio::time::timeout;

use crate::config::split_address;
use crate::membership::{Member, NodeState};
use crate::ownership::LocalState;
use crate::parts::Parts;
use crate::statistics::ClusterStatistics;
use crate::transport::{Attempts, Body, SlownessMetrics};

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
    /// See [`ClusterConfig::entry_only`](crate::ClusterConfig::entry_only).
    pub is_entry_only: bool,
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
    /// On the owner, the standbys that have a replica.
    pub replicas: Vec<String>,
    /// On the owner, why no replica could answer reads if it failed.
    pub unprotected_reason: Option<&'static str>,
    /// On the owner, why its replica could not answer reads if its whole zone failed.
    pub zone_unprotected_reason: Option<&'static str>,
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
    /// From [`Cluster::fetch_status`](crate::Cluster::fetch_status), each owner has also said that it serves.
    pub is_converged: bool,
    /// Always false. The field remains for programs that read the status.
    pub has_blocking_predecessor: bool,
    pub nodes: Vec<NodeInfo>,
    pub namespaces: Vec<NamespaceStatus>,
    /// The namespaces that this node receives if their owner fails.
    pub standby_namespaces: Vec<NamespaceId>,
    pub statistics: ClusterStatistics,
}

fn create_node_info(parts: &Parts, member: &Member) -> NodeInfo {
    let (host, port) = split_address(&member.address).unwrap_or((&member.address, 0));
    NodeInfo {
        node_id: member.node_id.clone(),
        zone: member.zone.clone(),
        address: member.address.clone(),
        host: host.into(),
        port,
        peer_address: member.peer_address,
        state: member.state,
        is_live: parts.membership.can_route_to(member),
        is_local: member.key == parts.node.key,
        is_entry_only: member.is_entry_only,
        has_abandoned_cache: member.has_abandoned_cache,
    }
}

pub(crate) fn get_topology(parts: &Parts) -> Topology {
    let layout = parts.placement.get_layout();
    // The topology must agree with the redirects: a client that is sent to a node that lists no slots
    // of its own may send the rest of its pipeline elsewhere.
    let is_handled_here = |namespace| {
        parts.ownership.routes.read(namespace, |entry| {
            !matches!(entry.local, LocalState::Idle | LocalState::Redirecting(_))
        })
    };
    let handled_here: Vec<bool> = parts.node.list_namespaces().map(is_handled_here).collect();
    let view = parts.membership.lock_view();
    let members: Vec<_> = view
        .list_members()
        .filter(|member| member.state != NodeState::Forgotten || member.key == parts.node.key)
        .collect();
    let mut nodes: Vec<_> = members.iter().map(|member| create_node_info(parts, member)).collect();
    nodes.sort_by(|left, right| left.node_id.cmp(&right.node_id));
    let find_live_node = |key| {
        let member = view.get_member(key).filter(|member| parts.membership.can_route_to(member))?;
        nodes.binary_search_by(|info| info.node_id.cmp(&member.node_id)).ok()
    };
    let local_index = nodes.iter().position(|info| info.is_local).expect("the view has this node");
    let mut ranges: Vec<SlotRange> = Vec::new();
    for namespace in parts.node.list_namespaces() {
        let other_owner = view.get_owner(namespace).filter(|owner| *owner != parts.node.key);
        let node_index = (handled_here[usize::from(namespace)].then_some(local_index))
            .or_else(|| other_owner.and_then(find_live_node))
            .or_else(|| layout.get_target(namespace).and_then(find_live_node))
            .unwrap_or(local_index);
        let slots = parts.node.slot_map.get_slots(namespace);
        match ranges.last_mut() {
            Some(last) if last.node_index == node_index => {
                last.slots = *last.slots.start()..=*slots.end();
            }
            _ => ranges.push(SlotRange { slots, node_index }),
        }
    }
    drop(view);
    Topology { nodes, ranges }
}

pub(crate) fn get_statistics(parts: &Parts) -> ClusterStatistics {
    let mut statistics = parts.node.counters.get_statistics();
    SlownessMetrics {
        round_trip_seconds: statistics.round_trip_seconds,
        packet_loss_ratio: statistics.packet_loss_ratio,
        stall_ratio: statistics.stall_ratio,
        slow_disk_read_seconds: statistics.slow_disk_read_seconds,
        upload_stall_seconds: statistics.upload_stall_seconds,
        ..
    } = parts.membership.get_slowness_metrics();
    statistics.is_unreachable_for_clients = parts.membership.is_unreachable_for_clients();
    statistics.is_unreachable_for_peers = parts.membership.link_health.is_unreachable();
    statistics.is_slow = parts.membership.get_local_member().state == NodeState::Slow;
    statistics.is_isolated = parts.membership.is_isolated();
    statistics.unserved_namespaces = parts.ownership.count_unserved_namespaces() as u64;
    for member in parts.membership.lock_view().list_members() {
        statistics.live_nodes += u64::from(member.is_live());
        statistics.failed_nodes += u64::from(member.is_failed);
    }
    for namespace in parts.node.list_namespaces() {
        parts.ownership.routes.read(namespace, |entry| match entry.local {
            LocalState::Serving(_) => statistics.owned_namespaces += 1,
            LocalState::Blocked(_) => statistics.blocked_namespaces += 1,
            _ => {}
        });
    }
    statistics
}

pub(crate) fn get_status(parts: &Parts) -> ClusterStatus {
    let layout = parts.placement.get_layout();
    let get_node_id = |key: Option<u64>| Some(parts.membership.get_member(key?)?.node_id.clone());
    let is_every_slot_served = parts.ownership.is_every_slot_served();
    let mut is_converged = is_every_slot_served;
    let namespaces = parts
        .node
        .list_namespaces()
        .map(|namespace| {
            let owner = parts.membership.get_owner(namespace);
            let mut status = NamespaceStatus {
                namespace,
                slots: parts.node.slot_map.get_slots(namespace),
                owner: get_node_id(owner),
                target: get_node_id(layout.get_target(namespace)),
                state: "remote",
                epoch: None,
                witnesses: Vec::new(),
                replicas: Vec::new(),
                unprotected_reason: None,
                zone_unprotected_reason: None,
                error: None,
            };
            is_converged &= status.owner == status.target;
            match parts.ownership.routes.read(namespace, |entry| entry.local.clone()) {
                LocalState::Serving(owned) => {
                    let is_moving = owned.is_moving();
                    let plan = owned.get_plan();
                    is_converged &= !is_moving && plan.is_equal_to(&layout.witnesses);
                    status.state = if is_moving { "moving" } else { "serving" };
                    status.epoch = Some(owned.namespace.get_epoch());
                    status.error = owned.term_error.lock().clone();
                    status.replicas.extend(
                        owned.namespace.list_replicas().into_iter().map(|each| each.node_id),
                    );
                    status.unprotected_reason = parts.ownership.explain_missing_term(&owned);
                    status.zone_unprotected_reason =
                        parts.ownership.explain_zone_dependency(&owned);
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
        node_id: parts.node.config.node_id.clone(),
        is_ready: parts.is_ready(),
        is_every_slot_served,
        is_converged,
        has_blocking_predecessor: false,
        nodes: get_topology(parts).nodes,
        namespaces,
        standby_namespaces: parts.ownership.list_standby_namespaces(),
        statistics: get_statistics(parts),
    }
}

/// Returns whether each other node serves the namespaces that the view assigns to it. The view still
/// names an owner that has released a namespace, or has restarted and cannot activate it.
pub(crate) async fn confirm_remote_owners(parts: &Parts) -> bool {
    const ATTEMPTS: Attempts = Attempts::new(5, 100);
    const CONCURRENCY: usize = 64;
    const TIMEOUT: Duration = Duration::from_secs(1);
    let is_served = |namespace: NamespaceId| async move {
        let owner = parts.membership.get_member(parts.membership.get_owner(namespace)?)?;
        if owner.key == parts.node.key {
            return Some(true);
        }
        let report =
            parts.transport.get_report(&owner, Body::Inspect(namespace.into()), ATTEMPTS).await?;
        // A claim also sets `is_serving`. Only an active owner sends a digest.
        Some(report.is_serving && report.tree_digest.is_some() && !report.is_read_only)
    };
    let results =
        stream::iter(parts.node.list_namespaces()).map(is_served).buffer_unordered(CONCURRENCY);
    timeout(TIMEOUT, results.all(|result| std::future::ready(result == Some(true)))).await
        == Ok(true)
}
