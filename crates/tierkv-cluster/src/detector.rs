//! Failure detection. A node pings the few nodes that it witnesses, and declares one failed only if
//! another node cannot reach it either. The store plays no part. See `journal/failure-detection.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tierkv_runtime::instrument::record_probe;
use tierkv_runtime::{Task, TaskClass};
use tokio::time::sleep;

use crate::gossip;
use crate::member::{Member, NodeKey};
use crate::message::Body;
use crate::node::Node;
use crate::rpc::Attempts;

/// Asked in addition to this node's neighbors, which may all have failed with the suspect.
const RANDOM_HELPER_COUNT: usize = 2;
const NEIGHBOR_HELPER_COUNT: usize = 4;
/// Peers ignore a new process until they have read its registration (V4), which may take this long.
const ADMISSION_TIME: Duration = Duration::from_secs(2);

pub(crate) async fn monitor_peers(node: Arc<Node>) {
    let mut monitors: BTreeMap<NodeKey, Task<()>> = BTreeMap::new();
    loop {
        let layout =
            node.wait_for_layout(|layout| !layout.monitored.iter().eq(monitors.keys())).await;
        monitors.retain(|key, _| layout.monitored.contains(key));
        for &key in &layout.monitored {
            let start_monitor =
                || node.env.spawn(TaskClass::Current, monitor_peer(node.clone(), key));
            monitors.entry(key).or_insert_with(start_monitor);
        }
    }
}

async fn monitor_peer(node: Arc<Node>, key: NodeKey) {
    let interval = node.config.heartbeat_interval;
    let heartbeats = Attempts { count: node.config.missed_heartbeat_limit, interval };
    let mut has_answered = false;
    loop {
        // The record is read before the pings, so the verdict cannot apply to a later incarnation.
        if let Some(peer) = node.get_member(key).filter(|peer| peer.is_live()) {
            let is_failed = tokio::select! {
                biased;
                // Heartbeats continue during the probes.
                Some(_) = node.rpc.ping(&peer, Attempts { count: heartbeats.count + 4, interval }) => {
                    has_answered = true;
                    false
                }
                is_failed = async {
                    for _ in 0..heartbeats.count {
                        sleep(interval).await;
                    }
                    is_unreachable_for_others(&node, &peer).await
                } => is_failed,
            };

            let is_expected_to_answer = has_answered || node.start_time.elapsed() >= ADMISSION_TIME;
            let record = peer.create_failure_report();
            if is_failed
                && is_expected_to_answer
                && !node.is_stopped()
                && gossip::merge_member(&node, record.clone())
            {
                tracing::warn!(node_id = peer.node_id, "declared a node failed");
                node.counters.failures_declared_total.increment();
                gossip::announce_member_later(&node, record);
            }
        }
        sleep(interval).await;
    }
}

async fn is_unreachable_for_others(node: &Node, suspect: &Member) -> bool {
    record_probe("cluster.indirect_probe");
    let candidates = node.list_peers(|peer| peer.is_live() && peer.key != suspect.key);
    if candidates.is_empty() {
        return node.rpc.ping(suspect, get_probe_attempts(node)).await.is_none();
    }
    let layout = node.get_layout();
    let (neighbors, others) = candidates.into_iter().partition(|peer| layout.is_neighbor(peer.key));
    let probers =
        [node.sample(neighbors, NEIGHBOR_HELPER_COUNT), node.sample(others, RANDOM_HELPER_COUNT)]
            .concat();
    let attempts = Attempts { count: 4, interval: node.config.heartbeat_interval };
    let mut replies: FuturesUnordered<_> = (probers.iter())
        .map(|prober| node.rpc.get_outcome(prober, Body::Probe(suspect.key), attempts))
        .collect();
    // A prober that reaches the suspect answers long before one that does not.
    while let Some(reply) = replies.next().await {
        if let Some(is_reachable) = reply {
            return !is_reachable;
        }
    }
    // No prober answered, so this node may be the one that is cut off.
    false
}

/// Returns whether the node `key` answers this one, on behalf of a node that suspects it.
pub(crate) async fn probe_peer(node: Arc<Node>, key: NodeKey) -> bool {
    match node.get_member(key) {
        Some(peer) => node.rpc.ping(&peer, get_probe_attempts(&node)).await.is_some(),
        // Without its address, this node cannot support the suspicion.
        None => true,
    }
}

pub(crate) fn get_probe_attempts(node: &Node) -> Attempts {
    Attempts { count: 3, interval: node.config.heartbeat_interval * 2 / 5 }
}
