//! Running beside nodes of release 0.1.0, whose messages name no process.
//!
//! Those nodes accept anybody who has the cluster's secret, and this process may run on a copy of their
//! bucket. So it does not introduce itself: it sends them only queries, and ignores their requests, until
//! one of them gossips its process ID. That ID can only have come from a store that they share.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;

use super::gossip;
use super::state::Membership;
use crate::hash::hash_node_id;
use crate::transport::{Body, MemberRecord, MessageVersion, SyncRequest};

const QUERY_INTERVAL: Duration = Duration::from_millis(250);

/// Asks nodes of release 0.1.0 for their views until one has this process, and then announces it.
pub(crate) async fn wait_until_known_to_legacy_nodes(membership: Arc<Membership>) {
    if !membership.transport.supports_legacy_messages() {
        return;
    }
    while !membership.transport.is_known_to_legacy_nodes() {
        let peers = membership.list_peers(|peer| {
            peer.message_version == MessageVersion::Legacy && !peer.is_terminated()
        });
        membership
            .transport
            .notify(&membership.node.sample(peers, 1), Body::Sync(SyncRequest::default()));
        sleep(QUERY_INTERVAL).await;
    }
    gossip::announce_member(&membership, &membership.get_local_member());
}

/// Returns `None` if `body` must be ignored. Otherwise removes and returns its records of unknown
/// processes, for which only the store can vouch.
pub(super) fn filter_received(
    membership: &Membership,
    body: &mut Body,
) -> Option<Vec<MemberRecord>> {
    let is_reply = matches!(body, Body::Pong(_) | Body::Outcome(_) | Body::Report(_));
    let Some(records) = body.get_members_mut() else {
        return (is_reply || membership.transport.is_known_to_legacy_nodes()).then(Vec::new);
    };
    if records.iter().any(|record| record.process_id == membership.node.process_id) {
        membership.transport.mark_known_to_legacy_nodes();
    }
    let is_unknown = |record: &mut MemberRecord| {
        let key = hash_node_id(&record.node_id);
        let Some(known) =
            membership.get_member(key).filter(|known| known.process_id == record.process_id)
        else {
            return key != membership.node.key;
        };
        // The sender has dropped the fields that it does not know.
        record.message_version = known.message_version.into();
        record.supported_feature_bits = known.supported_features.to_bits();
        false
    };
    membership
        .transport
        .is_known_to_legacy_nodes()
        .then(|| records.extract_if(.., is_unknown).collect())
}

#[cfg(test)]
#[path = "legacy_tests.rs"]
mod tests;
