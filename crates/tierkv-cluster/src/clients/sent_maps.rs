//! The slot maps that nodes have sent to clients.
//!
//! A client can keep a map for any time, and its connections do not show which one. So a node relies on
//! it to visit the other nodes only if every map that the cluster has ever sent is still current.

use std::collections::BTreeSet;
use std::time::Duration;

use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tokio::time::Instant;

use super::{ClientState, ClientSupport, can_send_client_requests};
use crate::hash::{NodeKey, hash_node_id};
use crate::transport::{RequestKind, SlotMapCheck};

/// Keeps a request within one unfragmented datagram.
const NODES_PER_REQUEST: usize = 128;

pub(super) struct SentMaps {
    first_send_time: Instant,
    /// The nodes that have slots in all of the maps.
    common_nodes: BTreeSet<NodeKey>,
}

/// Returns whether every map that this process has sent passes `check`, and it knows of no process that
/// can no longer report its own maps.
pub(super) fn check_sent_maps(clients: &ClientState, check: &SlotMapCheck) -> bool {
    let has_lost_process = clients.history.lock().has_lost_process;
    !has_lost_process
        && clients.membership.list_peers(|peer| !peer.is_live()).is_empty()
        && clients.sent_maps.lock().as_ref().is_none_or(|maps| {
            let max_age = Duration::from_millis(check.unchanged_ms.unwrap_or(u64::MAX));
            maps.first_send_time.elapsed() <= max_age
                && check.nodes.iter().all(|node| maps.common_nodes.contains(node))
        })
}

impl ClientSupport<'_> {
    /// Records that a client gets a slot map in which `node_ids` have slots.
    pub fn record_client_map<'a>(self, node_ids: impl Iterator<Item = &'a str>) {
        let nodes: BTreeSet<_> = node_ids.map(hash_node_id).collect();
        match &mut *self.0.sent_maps.lock() {
            Some(maps) => maps.common_nodes.retain(|node| nodes.contains(node)),
            maps => *maps = Some(SentMaps { first_send_time: Instant::now(), common_nodes: nodes }),
        }
    }

    /// Returns whether each map that any node has sent has all owners, and no namespace has moved since.
    /// The error is the ID of a node that does not answer.
    pub async fn confirm_client_maps(self) -> Result<bool, String> {
        let (nodes, change_time) = {
            let history = self.0.history.lock();
            (history.list_other_owners(), history.get_change_time())
        };
        // A node that has gained all namespaces has no other owner, and must still ask.
        for nodes in nodes.chunks(NODES_PER_REQUEST).chain(nodes.is_empty().then_some(&[][..])) {
            let unchanged_ms = change_time.map_or(0, |time| time.elapsed().as_millis() as u64 + 1);
            let check = SlotMapCheck {
                nodes: nodes.into(),
                max_age_ms: u64::MAX,
                unchanged_ms: Some(unchanged_ms),
            };
            // The local check comes last, because a peer can fail instead of answering.
            if !can_send_client_requests(self.0)
                || !self.ask_live_peers(RequestKind::CheckSlotMaps(check.clone())).await?
                || !check_sent_maps(self.0, &check)
            {
                record_probe("cluster.sent_slot_map_lacks_owner");
                return Ok(is_bug_planted("ignore_sent_slot_maps"));
            }
        }
        Ok(true)
    }
}
