//! The `CLUSTER` command. The direct port lists every node as a primary, and the shard port lists one.

use std::fmt::Write;
use std::ops::RangeInclusive;

use tierkv_cluster::{Cluster, SlotHealth};
use tierkv_commands::{Arguments, Protocol, ReplyWriter};
use tierkv_format::{SLOT_COUNT, get_slot};
use tierkv_runtime::instrument::is_bug_planted;

use super::library::Library;
use super::{HandlerResult, Session, get_keyword, refuse_subcommand};
use crate::worker::Port;

const SUBCOMMANDS: [&str; 6] = ["slots", "shards", "nodes", "info", "myid", "keyslot"];
/// No real node ID has a slash.
const SHARD_NODE_ID: &str = "/shard";

impl Session {
    pub(super) fn run_cluster_command(&mut self, arguments: Arguments<'_>) -> HandlerResult<()> {
        let (cluster, subcommand) = (&self.worker.server.cluster, get_keyword(arguments, 1));
        let writer = &mut self.replies.get_writer(self.protocol);
        let get_view = || match self.port {
            Port::Shard if !is_bug_planted("shard_port_lists_owners") => {
                View::for_shard(&self.worker.server.config.shard_address)
            }
            _ => View::for_cluster(cluster),
        };
        match (&*subcommand, arguments.len()) {
            ("slots", 2) => get_view().write_slots(writer),
            ("shards", 2) => get_view().write_shards(writer),
            ("nodes", 2) => writer.write_verbatim(get_view().describe_nodes()),
            ("info", 2) => writer.write_verbatim(get_view().describe_cluster(self.library)),
            ("myid", 2) => {
                let node_id =
                    if self.port == Port::Shard { SHARD_NODE_ID } else { cluster.get_node_id() };
                writer.write_bulk(get_protocol_id(node_id).as_bytes());
            }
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
        let nodes = View::for_cluster(&server.cluster).nodes;
        let owners: Vec<_> =
            nodes.iter().filter(|node| !node.is_local && !node.slots.is_empty()).collect();
        let local_node = nodes.iter().find(|node| node.is_local);
        let Some(local_node) = local_node.filter(|_| !owners.is_empty()) else { return };
        let writer = &mut ReplyWriter::new(output, self.protocol);
        writer.write_push_header(3);
        writer.write_bulk(b"SMIGRATED");
        // Clients ignore a message whose ID they have seen, from any node.
        writer.write_integer((server.env.next_u64() >> 12) as i64);
        writer.write_array_header(owners.len());
        for node in owners {
            let ranges =
                node.slots.iter().map(|slots| format!("{}-{}", slots.start(), slots.end()));
            let slots = ranges.collect::<Vec<_>>().join(",");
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

#[derive(Clone, Copy, PartialEq, Eq)]
enum Liveness {
    Live,
    /// This node reaches no other, so it cannot tell.
    Suspected,
    Down,
}

/// What clients take for a node.
struct ListedNode {
    id: String,
    address: String,
    host: String,
    port: u16,
    peer_port: u16,
    is_local: bool,
    liveness: Liveness,
    slots: Vec<RangeInclusive<u16>>,
}

/// The cluster as one port shows it.
struct View {
    nodes: Vec<ListedNode>,
    health: SlotHealth,
}

impl View {
    /// The view is the same on every node and at all times, so no client has a reason to reroute.
    fn for_shard((host, port): &(String, u16)) -> Self {
        let node = ListedNode {
            id: get_protocol_id(SHARD_NODE_ID),
            address: format!("{host}:{port}"),
            host: host.clone(),
            port: *port,
            peer_port: 0,
            is_local: true,
            liveness: Liveness::Live,
            slots: vec![0..=SLOT_COUNT as u16 - 1],
        };
        let health = SlotHealth { served_count: SLOT_COUNT, ..SlotHealth::default() };
        Self { nodes: vec![node], health }
    }

    fn for_cluster(cluster: &Cluster) -> Self {
        let (topology, health) =
            (cluster.get_topology(), cluster.get_client_support().get_slot_health());
        let nodes = topology.nodes.into_iter().map(|node| ListedNode {
            id: get_protocol_id(&node.node_id),
            address: node.address,
            host: node.host,
            port: node.port,
            peer_port: node.peer_address.port(),
            is_local: node.is_local,
            liveness: match (node.is_local, node.is_live) {
                (false, false) => Liveness::Down,
                (false, true) if health.is_isolated => Liveness::Suspected,
                _ => Liveness::Live,
            },
            slots: Vec::new(),
        });
        let mut nodes: Vec<_> = nodes.collect();
        topology
            .ranges
            .into_iter()
            .for_each(|range| nodes[range.node_index].slots.push(range.slots));
        Self { nodes, health }
    }

    fn write_slots(&self, writer: &mut ReplyWriter<'_>) {
        let mut ranges: Vec<_> = (self.nodes.iter())
            .flat_map(|node| node.slots.iter().map(move |slots| (slots, node)))
            .collect();
        ranges.sort_by_key(|(slots, _)| *slots.start());
        writer.write_array_header(ranges.len());
        for (slots, node) in ranges {
            writer.write_array_header(3);
            write_range_bounds(slots, writer);
            writer.write_array_header(4);
            writer.write_bulk(node.host.as_bytes());
            writer.write_integer(node.port.into());
            writer.write_bulk(node.id.as_bytes());
            writer.write_map_header(0);
        }
    }

    /// Omits the nodes that are down, because clients connect to every shard.
    fn write_shards(&self, writer: &mut ReplyWriter<'_>) {
        let nodes = self.nodes.iter().filter(|node| node.liveness != Liveness::Down);
        writer.write_array_header(nodes.clone().count());
        for node in nodes {
            writer.write_map_header(2);
            writer.write_bulk(b"slots");
            writer.write_array_header(2 * node.slots.len());
            node.slots.iter().for_each(|slots| write_range_bounds(slots, writer));
            writer.write_bulk(b"nodes");
            writer.write_array_header(1);
            writer.write_map_header(7);
            for text in ["id", &node.id, "ip", &node.host, "endpoint", &node.host, "role", "master"]
            {
                writer.write_bulk(text.as_bytes());
            }
            for (name, number) in [("port", node.port.into()), ("replication-offset", 0)] {
                writer.write_bulk(name.as_bytes());
                writer.write_integer(number);
            }
            writer.write_bulk(b"health");
            writer.write_bulk(if node.liveness == Liveness::Live { b"online" } else { b"fail" });
        }
    }

    /// Includes the nodes that are down: Lettuce follows no redirect to an address that was not listed.
    fn describe_nodes(&self) -> String {
        let mut text = String::new();
        for node @ ListedNode { id, host, port, peer_port, .. } in &self.nodes {
            let (flags, link_state) = match node.liveness {
                Liveness::Live if node.is_local => ("myself,master", "connected"),
                Liveness::Live => ("master", "connected"),
                Liveness::Suspected => ("master,fail?", "disconnected"),
                Liveness::Down => ("master,fail", "disconnected"),
            };
            let _ = write!(text, "{id} {host}:{port}@{peer_port} {flags} - 0 0 0 {link_state}");
            for slots in &node.slots {
                let _ = write!(text, " {}", slots.start());
                if slots.end() > slots.start() {
                    let _ = write!(text, "-{}", slots.end());
                }
            }
            text.push('\n');
        }
        text
    }

    /// As in a Valkey cluster without `cluster-require-full-coverage`, the state is `fail` only when most
    /// slots are down. A library that would then give up on the remaining ones is told `ok`.
    fn describe_cluster(&self, library: Library) -> String {
        let SlotHealth { served_count, suspected_count, failed_count, .. } = self.health;
        let required_count = if library.needs_cluster_state_ok() { 1 } else { SLOT_COUNT / 2 };
        let state = if served_count >= required_count { "ok" } else { "fail" };
        let owner_count = self.nodes.iter().filter(|node| !node.slots.is_empty()).count();
        format!(
            "cluster_state:{state}\r\ncluster_slots_assigned:{SLOT_COUNT}\r\n\
             cluster_slots_ok:{served_count}\r\ncluster_slots_pfail:{suspected_count}\r\n\
             cluster_slots_fail:{failed_count}\r\ncluster_known_nodes:{}\r\ncluster_size:{owner_count}\r\n\
             cluster_current_epoch:0\r\ncluster_my_epoch:0\r\n",
            self.nodes.len()
        )
    }
}

fn write_range_bounds(slots: &RangeInclusive<u16>, writer: &mut ReplyWriter<'_>) {
    writer.write_integer((*slots.start()).into());
    writer.write_integer((*slots.end()).into());
}
