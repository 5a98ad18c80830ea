//! Pings the live peers that have not yet shown that they know this process (V4).
//!
//! The ping proves this process to the peer, and the reply proves the peer. A process of another
//! bucket never replies. Neither does one behind a broken link, so a proven peer is asked about it too.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::member::Member;
use super::state::Membership;
use crate::transport::{Body, Origin, SyncRequest, Update};

const ROUND_INTERVAL: Duration = Duration::from_millis(25);
/// Limits the replies that reach the peer socket at once.
const MAX_ROUND_PING_COUNT: usize = 32;
/// A peer ignores this process until it has read its registration.
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// A relayed record reaches nearly all nodes within this time.
const RELAY_DURATION: Duration = Duration::from_secs(1);

struct Retry {
    time: Instant,
    delay: Duration,
}

pub(crate) async fn ping_unproven_peers(membership: Arc<Membership>, is_start_relayed: bool) {
    if is_start_relayed {
        // The nodes that start together with this one are proven by their relayed records.
        sleep(RELAY_DURATION).await;
    }
    let mut retries: BTreeMap<u64, Retry> = BTreeMap::new();
    loop {
        let mut peers = membership.list_peers(|peer| peer.is_live() && !membership.is_proven(peer));
        if peers.is_empty() {
            retries.clear();
            membership.peer_merged.notified().await;
            continue;
        }
        let now = Instant::now();
        retries = BTreeMap::from_iter(peers.iter().map(|peer| {
            let first = Retry { time: now, delay: FIRST_RETRY_DELAY };
            (peer.process_id, retries.remove(&peer.process_id).unwrap_or(first))
        }));
        peers.retain(|peer| retries[&peer.process_id].time <= now);
        let peers = membership.node.sample(peers, MAX_ROUND_PING_COUNT);
        for peer in &peers {
            let delay = retries[&peer.process_id].delay;
            if delay > FIRST_RETRY_DELAY {
                request_indirect_proof(&membership, peer);
            }
            let retry = Retry { time: now + delay, delay: MAX_RETRY_DELAY.min(2 * delay) };
            retries.insert(peer.process_id, retry);
        }
        membership.transport.notify(&peers, Body::Ping(()));
        sleep(ROUND_INTERVAL).await;
    }
}

/// Sends a proven peer a comparison of digests that names `unproven`. A node of 0.3.0 only merges that record.
fn request_indirect_proof(membership: &Membership, unproven: &Member) {
    let proven_peers = membership.list_peers(|peer| peer.is_live() && membership.is_proven(peer));
    let digests = membership.lock_view().get_digests();
    let request = SyncRequest { digests, members: vec![unproven.to_record()] };
    membership.transport.notify(&membership.node.sample(proven_peers, 1), Body::Sync(request));
}

/// Sends `origin` a relayed record of each third process in `request` that this node has proven.
pub(super) fn send_indirect_proofs(membership: &Membership, origin: Origin, request: &SyncRequest) {
    for member in request.members.iter().cloned().filter_map(Member::from_record) {
        if member.key != origin.sender.key && membership.is_proven(&member) {
            let members = vec![member.to_record()];
            let update = Update { members, is_relayed: true, ..Update::default() };
            membership.transport.reply(origin, Body::SyncReply(update));
        }
    }
}
