//! Detects that this node is much slower than its neighbors. It then gives up its namespaces and
//! leaves the witness sets. See `journal/slow-nodes.md`.
//!
//! The measurements run on the peer thread, which serves no client. So load, which would follow the
//! namespaces to their next owner, does not look like slowness.

use std::sync::Arc;

use tierkv_engine::UploadStallMeter;
use tierkv_format::FeatureSet;
use tierkv_runtime::instrument::record_probe;
use tokio::time::Instant;

pub(crate) use self::connect_check::{answer_connect_check, watch_connections};
use self::ejection::{Classification, Ejection, may_eject};
use self::reachability::{Reachability, TrafficSample};
use self::sampler::Sampler;
use self::window::Window;
use super::context::HealthContext;
use super::detector::ADMISSION_TIME;
use crate::membership::Member;
use crate::transport::SlownessMetrics;

mod connect_check;
mod ejection;
mod reachability;
mod sampler;
mod window;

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

fn sample_traffic(context: &HealthContext) -> TrafficSample {
    let (activity, owned) = (&context.node.client_activity, context.ownership.list_owned());
    let idle = owned.iter().filter(|owned| !activity.take_request_flag(owned.namespace.get_id()));
    TrafficSample {
        connection_count: activity.connections.len(),
        owned_count: owned.len() as u16,
        idle_count: idle.count() as u16,
    }
}

pub(crate) async fn watch_slowness(context: Arc<HealthContext>) {
    let (mut window, mut ejection) = (Window::default(), Ejection::default());
    let (mut sampler, mut reachability) = (Sampler::new(&context), Reachability::default());
    let (membership, mut stall_meter) = (&context.membership, UploadStallMeter::default());
    while !membership.is_stopped() {
        let (local, peers) =
            (membership.get_local_member(), membership.list_peers(Member::is_live));
        // In format version 1, release 0.2.0 reports no slowness metrics.
        let is_supported =
            context.node.engine.get_features() != FeatureSet::EMPTY && peers.len() >= 2;
        let neighbors = if is_supported { list_neighbors(&local, peers) } else { Vec::new() };
        // Nodes that join together drop each other's first pings, which is no packet loss.
        let layout = context.placement.get_layout();
        let are_nodes_joining = context.node.start_time.elapsed() < ADMISSION_TIME
            || (!layout.join_delay.is_zero() && layout.creation_time.elapsed() < ADMISSION_TIME);
        let allows_bursts = !window.are_neighbors_overloaded() && !are_nodes_joining;
        let interval = sampler.sample_interval(&neighbors, allows_bursts).await;

        let (traffic, now) = (sample_traffic(&context), Instant::now());
        let disk_cache = &context.node.engine.get_tree_context().disk_cache;
        let disk_latency = disk_cache.is_slow().then(|| disk_cache.get_read_latency());
        let other_metrics = SlownessMetrics {
            slow_disk_read_seconds: disk_latency.unwrap_or_default().as_secs_f32(),
            idle_namespace_ratio: traffic.get_idle_ratio(),
            upload_stall_seconds: stall_meter.measure_stall(&context.node.engine).as_secs_f32(),
            ..SlownessMetrics::default()
        };
        window.add_interval(interval, other_metrics);
        let neighbors = window.get_neighbor_median();
        let neighbor_idle_ratio = neighbors.map_or(1.0, |median| median.idle_namespace_ratio);
        let is_unreachable = reachability.update(traffic, neighbor_idle_ratio, now);
        let classification = match is_unreachable || membership.link_health.is_unreachable() {
            true => Classification::Outlier,
            false => Classification::from_window(&window),
        };
        let is_allowed =
            may_eject(&membership.get_local_member(), &membership.list_peers(Member::is_live));
        let is_slow = ejection.update(classification, is_allowed, now);
        membership.update_health(|health| {
            if is_slow && !health.is_slow {
                record_probe("cluster.slow_node_ejected");
                if is_unreachable {
                    tracing::warn!("clients use this node's neighbors, but do not reach this node");
                } else if !membership.link_health.is_unreachable() {
                    let local = window.get_lasting();
                    tracing::warn!(
                        ?local,
                        ?neighbors,
                        "this node is much slower than its neighbors"
                    );
                }
            }
            (health.is_slow, health.slowness_metrics) = (is_slow, window.get_mean());
            health.are_neighbors_overloaded = window.are_neighbors_overloaded();
            health.is_unreachable_for_clients = is_slow && is_unreachable;
        });
    }
}
