//! The `CLUSTER` command. Every node is a primary, and its replica port is listed as its replica.

use std::fmt::Write;

use tierkv_cluster::{Cluster, NodeInfo, SlotHealth, SlotRange, Topology};
use tierkv_commands::{Arguments, Protocol, ReplyWriter};
use tierkv_format::{SLOT_COUNT, get_slot};

use super::library::Library;
use super::{HandlerResult, Session, get_keyword, refuse_subcommand};

const SUBCOMMANDS: [&str; 6] = ["slots", "shards", "nodes", "info", "myid", "keyslot"];

/// Returns the topology for a reply from which a client can build its slot map.
fn issue_slot_map(cluster: &Cluster) -> Topology {
    let topology = cluster.get_topology();
    let owners = topology.ranges.iter().map(|range| &*topology.nodes[range.node_index].node_id);
    cluster.get_client_support().record_client_map(owners);
    topology
}

impl Session {
    pub(super) fn run_cluster_command(&mut self, arguments: Arguments<'_>) -> HandlerResult<()> {
        let (cluster, subcommand) = (&self.worker.server.cluster, get_keyword(arguments, 1));
        let support = cluster.get_client_support();
        if matches!((&*subcommand, arguments.len()), ("slots" | "shards", 2)) {
            self.slot_map_version = support.get_slot_map_version();
        }
        let writer = &mut self.replies.get_writer(self.protocol);
        match (&*subcommand, arguments.len()) {
            ("slots", 2) => write_slots(&issue_slot_map(cluster), writer),
            ("shards", 2) => {
                write_shards(&issue_slot_map(cluster), support.get_slot_health(), writer)
            }
            ("nodes", 2) => writer.write_verbatim(describe_nodes(
                &issue_slot_map(cluster),
                support.get_slot_health(),
            )),
            ("info", 2) => writer.write_verbatim(describe_cluster(
                &cluster.get_topology(),
                support.get_slot_health(),
                self.library,
            )),
            ("myid", 2) => writer.write_bulk(get_protocol_id(cluster.get_node_id()).as_bytes()),
            ("keyslot", 3) => writer.write_integer(get_slot(arguments.get(2)).into()),
            (subcommand, _) => return Err(refuse_subcommand("cluster", subcommand, &SUBCOMMANDS)),
        }
        Ok(())
    }

    /// Appends an `SMIGRATED` message with the other nodes' slots, if the client accepts one. An
    /// idle node-redis client has no other way to learn that this node is about to stop.
    pub(crate) fn write_migration_notice(&self, output: &mut Vec<u8>) {
        if !self.accepts_notifications
            || self.protocol != Protocol::Resp3
            || !self.library.parses_notifications()
        {
            return;
        }
        let server = &self.worker.server;
        let topology = server.cluster.get_topology();
        let mut owners = list_reachable_nodes(&topology);
        owners.retain(|(node, ranges)| !node.is_local && !ranges.is_empty());
        let local_node = topology.nodes.iter().find(|node| node.is_local);
        let Some(local_node) = local_node.filter(|_| !owners.is_empty()) else { return };
        let writer = &mut ReplyWriter::new(output, self.protocol);
        writer.write_push_header(3);
        writer.write_bulk(b"SMIGRATED");
        // Clients ignore a message whose ID they have seen, from any node.
        writer.write_integer((server.env.next_u64() >> 12) as i64);
        writer.write_array_header(owners.len());
        for (node, ranges) in owners {
            let format_range =
                |range: &&SlotRange| format!("{}-{}", range.slots.start(), range.slots.end());
            let slots = ranges.iter().map(format_range).collect::<Vec<_>>().join(",");
            writer.write_array_header(3);
            for text in [&local_node.address, &node.address, &slots] {
                writer.write_bulk(text.as_bytes());
            }
        }
    }
}

/// Tools such as `valkey-cli` expect a node ID of 40 hexadecimal digits.
fn get_protocol_id(node_id: &str) -> String {
    blake3::hash(node_id.as_bytes()).to_hex()[..40].to_owned()
}

/// What clients take for a node.
struct Listener {
    id: String,
    port: u16,
    is_replica: bool,
}

/// Returns the primary first.
fn list_listeners(node: &NodeInfo) -> Vec<Listener> {
    let primary =
        Listener { id: get_protocol_id(&node.node_id), port: node.port, is_replica: false };
    let create_replica = |port| {
        // No node ID has a slash.
        Listener {
            id: get_protocol_id(&format!("{}/replica", node.node_id)),
            port,
            is_replica: true,
        }
    };
    std::iter::once(primary).chain(node.replica_port.map(create_replica)).collect()
}

/// Returns the nodes with their slots. Dead nodes are left out, because clients connect to all.
fn list_reachable_nodes(topology: &Topology) -> Vec<(&NodeInfo, Vec<&SlotRange>)> {
    let mut nodes: Vec<_> = topology.nodes.iter().map(|node| (node, Vec::new())).collect();
    topology.ranges.iter().for_each(|range| nodes[range.node_index].1.push(range));
    nodes.retain(|(node, ranges)| node.is_live || node.is_local || !ranges.is_empty());
    nodes
}

fn write_slots(topology: &Topology, writer: &mut ReplyWriter<'_>) {
    writer.write_array_header(topology.ranges.len());
    for range in &topology.ranges {
        let node = &topology.nodes[range.node_index];
        let listeners = list_listeners(node);
        writer.write_array_header(2 + listeners.len());
        write_range_bounds(range, writer);
        for Listener { id, port, .. } in listeners {
            writer.write_array_header(4);
            writer.write_bulk(node.host.as_bytes());
            writer.write_integer(port.into());
            writer.write_bulk(id.as_bytes());
            writer.write_map_header(0);
        }
    }
}

fn write_range_bounds(range: &SlotRange, writer: &mut ReplyWriter<'_>) {
    writer.write_integer((*range.slots.start()).into());
    writer.write_integer((*range.slots.end()).into());
}

fn is_suspected(node: &NodeInfo, health: SlotHealth) -> bool {
    health.is_isolated && !node.is_local
}

fn write_shards(topology: &Topology, health: SlotHealth, writer: &mut ReplyWriter<'_>) {
    let nodes = list_reachable_nodes(topology);
    writer.write_array_header(nodes.len());
    for (node, ranges) in nodes {
        writer.write_map_header(2);
        writer.write_bulk(b"slots");
        writer.write_array_header(2 * ranges.len());
        ranges.iter().for_each(|range| write_range_bounds(range, writer));
        writer.write_bulk(b"nodes");
        let listeners = list_listeners(node);
        writer.write_array_header(listeners.len());
        for Listener { id, port, is_replica } in listeners {
            writer.write_map_header(7);
            let role = if is_replica { "replica" } else { "master" };
            for text in ["id", &id, "ip", &node.host, "endpoint", &node.host, "role", role] {
                writer.write_bulk(text.as_bytes());
            }
            for (name, number) in [("port", port.into()), ("replication-offset", 0)] {
                writer.write_bulk(name.as_bytes());
                writer.write_integer(number);
            }
            writer.write_bulk(b"health");
            writer.write_bulk(if is_suspected(node, health) { b"fail" } else { b"online" });
        }
    }
}

fn describe_nodes(topology: &Topology, health: SlotHealth) -> String {
    let mut text = String::new();
    for (node, ranges) in list_reachable_nodes(topology) {
        let (id, peer_port) = (get_protocol_id(&node.node_id), node.peer_address.port());
        let (flags, link_state) = match (node.is_local, is_suspected(node, health)) {
            (true, _) => ("myself,master", "connected"),
            (false, true) => ("master,fail?", "disconnected"),
            (false, false) => ("master", "connected"),
        };
        let _ = write!(
            text,
            "{id} {}:{}@{peer_port} {flags} - 0 0 0 {link_state}",
            node.host, node.port
        );
        for SlotRange { slots, .. } in ranges {
            let _ = write!(text, " {}", slots.start());
            if slots.end() > slots.start() {
                let _ = write!(text, "-{}", slots.end());
            }
        }
        text.push('\n');
        for Listener { id: replica_id, port, .. } in &list_listeners(node)[1..] {
            let address = format!("{}:{port}@{peer_port}", node.host);
            let _ = writeln!(text, "{replica_id} {address} slave {id} 0 0 0 {link_state}");
        }
    }
    text
}

/// As in a Valkey cluster without `cluster-require-full-coverage`, the state is `fail` only when most
/// slots are down. A library that would then give up on the remaining ones is told `ok`.
fn describe_cluster(topology: &Topology, health: SlotHealth, library: Library) -> String {
    let SlotHealth { served_count, suspected_count, failed_count, local_epoch, .. } = health;
    let required_count = if library.needs_cluster_state_ok() { 1 } else { SLOT_COUNT / 2 };
    let state = if served_count >= required_count { "ok" } else { "fail" };
    let nodes = list_reachable_nodes(topology);
    let owner_count = nodes.iter().filter(|(_, ranges)| !ranges.is_empty()).count();
    format!(
        "cluster_state:{state}\r\ncluster_slots_assigned:{SLOT_COUNT}\r\n\
         cluster_slots_ok:{served_count}\r\ncluster_slots_pfail:{suspected_count}\r\n\
         cluster_slots_fail:{failed_count}\r\ncluster_known_nodes:{}\r\ncluster_size:{owner_count}\r\n\
         cluster_current_epoch:{local_epoch}\r\ncluster_my_epoch:{local_epoch}\r\n",
        nodes.len()
    )
}
