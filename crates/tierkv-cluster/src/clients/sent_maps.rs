//! The slot maps that nodes have sent to clients.
//!
//! A node that is cut off, starting or behind in gossip sends a map that no history contains. So
//! before a node relies on a client to visit other nodes, it asks whether any sent map omitted them.

use std::collections::BTreeMap;
use std::time::Duration;

use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tokio::time::Instant;

use super::{ClientSupport, SlotMapVersion};
use crate::hash::{NodeKey, hash_node_id};
use crate::transport::{RequestKind, SlotMapCheck};

/// Keeps a request within one unfragmented datagram.
const NODES_PER_REQUEST: usize = 128;

/// What a connection shows about its client's slot map.
#[derive(Clone, Copy, Debug)]
pub struct ClientSlotMap {
    /// The oldest version of this node's history that the map can have.
    pub version: SlotMapVersion,
    /// The earliest time at which any node can have sent the map.
    pub load_time: Instant,
}

#[derive(Default)]
pub(super) struct SentMaps {
    last_send_time: Option<Instant>,
    /// For each node of the last sent map, when a map without it was last sent.
    omission_times: BTreeMap<NodeKey, Option<Instant>>,
}

impl SentMaps {
    fn get_omission_time(&self, node: NodeKey) -> Option<Instant> {
        self.omission_times.get(&node).copied().unwrap_or(self.last_send_time)
    }

    fn record_map(&mut self, nodes: impl Iterator<Item = NodeKey>, now: Instant) {
        self.omission_times = nodes.map(|node| (node, self.get_omission_time(node))).collect();
        self.last_send_time = Some(now);
    }

    /// Returns whether every map that was sent within `check.max_age_ms` has all of `check.nodes`.
    pub fn has_sent_nodes(&self, check: &SlotMapCheck, now: Instant) -> bool {
        let max_age = Duration::from_millis(check.max_age_ms);
        let mut times = check.nodes.iter().filter_map(|node| self.get_omission_time(*node));
        times.all(|time| now - time > max_age)
    }
}

impl ClientSupport<'_> {
    /// Records that a client gets a slot map in which `node_ids` have slots.
    pub fn record_client_map<'a>(self, node_ids: impl Iterator<Item = &'a str>) {
        self.0.sent_maps.lock().record_map(node_ids.map(hash_node_id), Instant::now());
    }

    /// Returns whether each map that a live node has sent since `map.load_time` has all owners that
    /// `map.version` implies. The error is the ID of a node that does not answer.
    pub async fn confirm_client_map(self, map: ClientSlotMap) -> Result<bool, String> {
        let nodes = self.0.history.lock().list_known_owners(map.version);
        for nodes in nodes.chunks(NODES_PER_REQUEST) {
            let max_age_ms = map.load_time.elapsed().as_millis() as u64 + 1;
            let check = SlotMapCheck { nodes: nodes.into(), max_age_ms };
            let is_complete = self.0.sent_maps.lock().has_sent_nodes(&check, Instant::now());
            if !is_complete || !self.ask_live_peers(RequestKind::CheckSlotMaps(check)).await? {
                record_probe("cluster.sent_slot_map_lacks_owner");
                return Ok(is_bug_planted("ignore_sent_slot_maps"));
            }
        }
        Ok(true)
    }

    /// Returns a version whose owners the client certainly knows, with the error of
    /// [`Self::confirm_client_map`]. A lower one makes a scan cover more namespaces.
    pub async fn find_client_version(self, map: ClientSlotMap) -> Result<SlotMapVersion, String> {
        if self.confirm_client_map(map).await? {
            return Ok(map.version);
        }
        let history = &self.0.history;
        let version = history.lock().get_version_before_last_entry(map.version);
        let is_confirmed = self.confirm_client_map(ClientSlotMap { version, ..map }).await?;
        Ok(if is_confirmed { version } else { history.lock().get_first_version() })
    }
}
