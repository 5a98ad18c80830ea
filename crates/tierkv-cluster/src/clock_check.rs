//! Compares this node's clock with the store's and with its peers'.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tierkv_runtime::instrument::record_probe;
use tokio::time::{Instant, sleep};

use crate::health::update_health;
use crate::member::{Member, NodeState};
use crate::node::Node;
use crate::rpc::Attempts;

const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// The error of the store's clock as a node sees it, through `Date` headers.
const STORE_CLOCK_ERROR: Duration = Duration::from_secs(2);
const CLOCK_PEER_COUNT: usize = 5;

pub(crate) async fn watch_clock(node: Arc<Node>) {
    loop {
        sleep(POLL_INTERVAL).await;
        check_clock(&node).await;
    }
}

/// Returns `None` before the store's first reply.
fn is_store_clock_far(node: &Node) -> Option<bool> {
    let offset = Duration::from_millis(node.store.get_clock_offset_ms()?.unsigned_abs());
    Some(offset > node.engine.get_settings().max_clock_skew + STORE_CLOCK_ERROR)
}

/// Returns whether the wall clock is wrong, also if it has jumped since the last periodic check.
pub(crate) async fn is_clock_skewed(node: &Node) -> bool {
    if is_store_clock_far(node) == Some(true) {
        check_clock(node).await;
    }
    node.health.lock().is_clock_skewed
}

/// Compares this node's wall clock with the store's and with a few peers' (R4).
pub(crate) async fn check_clock(node: &Node) {
    let max_skew = node.engine.get_settings().max_clock_skew;
    let is_far =
        |offset_ms: u64, error: Duration| Duration::from_millis(offset_ms) > max_skew + error;
    let compare_with_peer = |peer: Arc<Member>| async move {
        let start_time = Instant::now();
        let pong = node.rpc.ping(&peer, Attempts::new(1, 100)).await?;
        Some(is_far(node.env.get_unix_ms().abs_diff(pong.unix_ms), start_time.elapsed()))
    };
    let peers = node.list_peers(|peer| peer.is_live() && peer.state != NodeState::ClockSkewed);
    let peer_votes =
        join_all(node.sample(peers, CLOCK_PEER_COUNT).into_iter().map(compare_with_peer)).await;
    let store_vote = is_store_clock_far(node);
    let votes: Vec<bool> = peer_votes.into_iter().chain([store_vote]).flatten().collect();
    let far_count = votes.iter().filter(|is_far| **is_far).count();
    // One peer's word is not enough: it may be the one whose clock is wrong.
    let is_skewed = far_count * 2 > votes.len() && (far_count >= 2 || store_vote == Some(true));
    if is_skewed {
        record_probe("cluster.clock_skewed");
    }
    if is_skewed || far_count * 2 < votes.len() {
        update_health(node, |health| health.is_clock_skewed = is_skewed);
    }
}
