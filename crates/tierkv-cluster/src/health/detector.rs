//! Failure detection. A node pings the few nodes that it witnesses, and declares one failed only if
//! another node cannot reach it either. The store plays no part. See `journal/failure-detection.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tierkv_runtime::instrument::record_probe;
use tierkv_runtime::{Task, TaskClass};
use tokio::time::{sleep, timeout};

use super::context::HealthContext;
use crate::hash::NodeKey;
use crate::membership::Member;
use crate::transport::{Attempts, Body};

/// Asked in addition to this node's neighbors, which may all have failed with the suspect.
const RANDOM_PROBER_COUNT: usize = 2;
const NEIGHBOR_PROBER_COUNT: usize = 4;
/// Peers ignore a new process until they have read its registration, which may take this long.
pub(super) const ADMISSION_TIME: Duration = Duration::from_secs(2);

pub(crate) async fn monitor_peers(context: Arc<HealthContext>) {
    let mut monitors: BTreeMap<NodeKey, Task<()>> = BTreeMap::new();
    loop {
        let layout = context
            .placement
            .wait_for_layout(|layout| !layout.monitored.iter().eq(monitors.keys()))
            .await;
        monitors.retain(|key, _| layout.monitored.contains(key));
        for &key in &layout.monitored {
            let start_monitor =
                || context.node.env.spawn(TaskClass::Current, monitor_peer(context.clone(), key));
            monitors.entry(key).or_insert_with(start_monitor);
        }
    }
}

async fn monitor_peer(context: Arc<HealthContext>, key: NodeKey) {
    let mut has_answered = false;
    loop {
        let interval = context.node.config.heartbeat_interval.get();
        let heartbeats = Attempts { count: context.node.config.missed_heartbeat_limit, interval };
        // The record is read before the pings, so the verdict cannot apply to a later incarnation.
        if let Some(peer) = context.membership.get_member(key).filter(|peer| peer.is_live()) {
            let is_failed = tokio::select! {
                biased;
                // Heartbeats continue during the probes.
                Some(_) = context.transport.ping(&peer, Attempts { count: heartbeats.count + 4, interval }) => {
                    has_answered = true;
                    false
                }
                is_failed = async {
                    for _ in 0..heartbeats.count {
                        sleep(interval).await;
                    }
                    is_unreachable_for_others(&context, &peer).await
                } => is_failed,
            };

            let is_expected_to_answer =
                has_answered || context.node.start_time.elapsed() >= ADMISSION_TIME;
            if is_failed && is_expected_to_answer {
                context.membership.declare_failure(&peer);
            }
        }
        let change = context.node.config.heartbeat_interval.wait_until(|new| new != interval);
        // The heartbeats to all peers start together, so the thread wakes once for them.
        let phase = context.node.start_time.elapsed().as_nanos() % interval.as_nanos();
        let _ = timeout(interval - Duration::from_nanos(phase as u64), change).await;
    }
}

pub(super) async fn is_unreachable_for_others(context: &HealthContext, suspect: &Member) -> bool {
    record_probe("cluster.indirect_probe");
    let candidates =
        context.membership.list_peers(|peer| peer.is_live() && peer.key != suspect.key);
    if candidates.is_empty() {
        return context
            .transport
            .ping(suspect, context.transport.get_probe_attempts())
            .await
            .is_none();
    }
    let layout = context.placement.get_layout();
    let (neighbors, others) = candidates.into_iter().partition(|peer| layout.is_neighbor(peer.key));
    let probers = [
        context.node.sample(neighbors, NEIGHBOR_PROBER_COUNT),
        context.node.sample(others, RANDOM_PROBER_COUNT),
    ]
    .concat();
    let attempts = Attempts { count: 4, interval: context.node.config.heartbeat_interval.get() };
    let mut replies: FuturesUnordered<_> = (probers.iter())
        .map(|prober| context.transport.get_outcome(prober, Body::Probe(suspect.key), attempts))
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
pub(crate) async fn probe_peer(context: Arc<HealthContext>, key: NodeKey) -> bool {
    match context.membership.get_member(key) {
        Some(peer) => {
            context.transport.ping(&peer, context.transport.get_probe_attempts()).await.is_some()
        }
        // Without its address, this node cannot support the suspicion.
        None => true,
    }
}
