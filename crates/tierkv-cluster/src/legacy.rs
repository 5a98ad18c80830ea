//! Running beside nodes of release 0.1.0, whose messages name no process.
//!
//! Those nodes accept anybody who has the cluster's secret, and this process may run on a copy of their
//! bucket. So it does not introduce itself: it sends them only queries, and ignores their requests, until
//! one of them gossips its process ID. That ID can only have come from a store that they share.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::time::sleep;

use crate::gossip;
use crate::member::hash_node_id;
use crate::message::{Body, MemberRecord, MessageVersion, SyncRequest};
use crate::node::Node;

const QUERY_INTERVAL: Duration = Duration::from_millis(250);

/// Returns whether `body` leaves its recipient's view and ownership unchanged.
pub(crate) fn has_no_effect(body: &Body) -> bool {
    match body {
        Body::Ping(()) | Body::Pong(_) | Body::Probe(_) | Body::Inspect(_) => true,
        Body::Sync(request) => request.members.is_empty(),
        _ => false,
    }
}

/// Asks nodes of release 0.1.0 for their views until one has this process, and then announces it.
pub(crate) async fn wait_for_recognition(node: Arc<Node>) {
    if !node.rpc.supports_legacy_messages() {
        return;
    }
    while !node.rpc.is_known_to_legacy_nodes.load(Ordering::Relaxed) {
        let peers = node.list_peers(|peer| {
            peer.message_version == MessageVersion::Legacy && !peer.is_terminated()
        });
        node.rpc.notify(&node.sample(peers, 1), Body::Sync(SyncRequest::default()));
        sleep(QUERY_INTERVAL).await;
    }
    gossip::announce_member(&node, &node.get_local_member());
}

/// Returns `None` if `body` must be ignored. Otherwise removes and returns its records of unknown
/// processes, for which only the store can vouch.
pub(crate) fn filter_received(node: &Node, body: &mut Body) -> Option<Vec<MemberRecord>> {
    let is_known = &node.rpc.is_known_to_legacy_nodes;
    let is_reply = matches!(body, Body::Pong(_) | Body::Outcome(_) | Body::Report(_));
    let Some(records) = body.get_members_mut() else {
        return (is_reply || is_known.load(Ordering::Relaxed)).then(Vec::new);
    };
    if records.iter().any(|record| record.process_id == node.process_id) {
        is_known.store(true, Ordering::Relaxed);
    }
    let is_unknown = |record: &mut MemberRecord| {
        let key = hash_node_id(&record.node_id);
        let Some(known) =
            node.get_member(key).filter(|known| known.process_id == record.process_id)
        else {
            return key != node.key;
        };
        // The sender has dropped the fields that it does not know.
        record.message_version = known.message_version.into();
        record.supported_feature_bits = known.supported_features.to_bits();
        false
    };
    is_known.load(Ordering::Relaxed).then(|| records.extract_if(.., is_unknown).collect())
}

#[cfg(test)]
#[path = "legacy_tests.rs"]
mod tests;
