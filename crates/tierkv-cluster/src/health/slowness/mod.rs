//! Detects that this node is much slower than its neighbors. It then gives up its namespaces and
//! leaves the witness sets. See `journal/slow-nodes.md`.
//!
//! The measurements run on the peer thread, which serves no client. So load, which would follow the
//! namespaces to their next owner, does not look like slowness.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tierkv_format::FeatureSet;
use tierkv_runtime::instrument::record_probe;
use tokio::time::{Instant, sleep_until};

use self::ejection::{Classification, Ejection, may_eject};
use self::window::{Interval, Window};
use super::context::HealthContext;
use crate::hash::NodeKey;
use crate::membership::Member;
use crate::transport::{Attempts, Pong};

mod ejection;
mod window;

const INTERVAL_DURATION: Duration = Duration::from_secs(1);
const IDLE_PING_INTERVAL: Duration = Duration::from_millis(100);
/// Rare losses and short stalls show only in many samples, so each starts a period of frequent pings.
const BURST_PING_INTERVAL: Duration = Duration::from_millis(10);
const BURST_DURATION: Duration = Duration::from_secs(2);
const PING_ATTEMPTS: Attempts = Attempts::new(1, 300);
/// On each side of this node, so that two nodes are each other's neighbors.
const NEIGHBOR_DISTANCE: usize = 2;

/// Returns the live nodes next to `local` in the order of keys: those of its zone, if that has three.
fn list_neighbors(local: &Member, mut peers: Vec<Arc<Member>>) -> Vec<Arc<Member>> {
    peers.sort_by_key(|peer| peer.key.wrapping_sub(local.key));
    let (mut neighbors, others): (Vec<_>, Vec<_>) =
        peers.into_iter().partition(|peer| peer.zone == local.zone);
    if neighbors.len() < 2 {
        neighbors.extend(others);
    }
    if neighbors.len() > 2 * NEIGHBOR_DISTANCE {
        neighbors.drain(NEIGHBOR_DISTANCE..neighbors.len() - NEIGHBOR_DISTANCE);
    }
    neighbors
}

async fn time_ping(
    context: &HealthContext,
    peer: Arc<Member>,
) -> (NodeKey, Option<(Pong, Duration)>) {
    let start_time = Instant::now();
    (
        peer.key,
        context.transport.ping(&peer, PING_ATTEMPTS).await.map(|pong| (pong, start_time.elapsed())),
    )
}

pub(crate) async fn watch_slowness(context: Arc<HealthContext>) {
    let (mut window, mut ejection) = (Window::default(), Ejection::default());
    let (mut pings, mut burst_end) = (FuturesUnordered::new(), Instant::now());
    while !context.membership.is_stopped() {
        let (local, peers) =
            (context.membership.get_local_member(), context.membership.list_peers(Member::is_live));
        // Release 0.1.0 reports no slowness metrics, and does not know the state `Slow`.
        let is_supported =
            context.node.engine.get_features() != FeatureSet::EMPTY && peers.len() >= 2;
        let neighbors = if is_supported { list_neighbors(&local, peers) } else { Vec::new() };
        let mut recipients = neighbors.iter().cycle();
        let (mut interval, mut tick_time) = (Interval::default(), Instant::now());
        while interval.get_duration() < INTERVAL_DURATION {
            let delay =
                if tick_time < burst_end { BURST_PING_INTERVAL } else { IDLE_PING_INTERVAL };
            tokio::select! {
                biased;
                Some(result) = pings.next() => match result {
                    (key, Some((Pong { slowness_metrics, .. }, round_trip))) => {
                        interval.record_reply(key, round_trip, slowness_metrics);
                    }
                    (key, None) => {
                        interval.record_loss(key);
                        // A silent neighbor is a matter for failure detection.
                        if interval.has_reply(key) || window.has_reply(key) {
                            burst_end = Instant::now() + BURST_DURATION;
                        }
                    }
                },
                () = sleep_until(tick_time + delay) => {
                    let previous_time = std::mem::replace(&mut tick_time, Instant::now());
                    if interval.record_tick(delay, tick_time - previous_time) { burst_end = tick_time + BURST_DURATION; }
                    pings.extend(recipients.next().map(|peer| time_ping(&context, peer.clone())));
                }
            }
        }

        let disk_cache = &context.node.engine.get_tree_context().disk_cache;
        let disk_latency = disk_cache.is_slow().then(|| disk_cache.get_read_latency());
        window.add_interval(interval, disk_latency.unwrap_or_default());
        let classification = Classification::from_window(&window);
        let is_allowed = may_eject(
            &context.membership.get_local_member(),
            &context.membership.list_peers(Member::is_live),
        );
        let is_slow = ejection.update(classification, is_allowed, Instant::now());
        context.membership.update_health(|health| {
            if is_slow && !health.is_slow {
                record_probe("cluster.slow_node_ejected");
                let (local, neighbors) = (window.get_lasting(), window.get_neighbor_median());
                tracing::warn!(?local, ?neighbors, "this node is much slower than its neighbors");
            }
            (health.is_slow, health.slowness_metrics) = (is_slow, window.get_mean());
        });
    }
}
