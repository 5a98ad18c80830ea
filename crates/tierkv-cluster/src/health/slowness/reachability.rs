//! Decides that clients cannot reach this node although its peers can. It performs no I/O.
//!
//! Keys are hashed, so a workload that requests most of the neighbors' namespaces also requests some
//! of this node's. A few hot keys, or no load, leave the neighbors' namespaces idle too.

use std::time::Duration;

use tokio::time::Instant;

use super::window::WINDOW_INTERVAL_COUNT;

const MAX_NEIGHBOR_IDLE_RATIO: f32 = 1.0 / 3.0;
/// The highest accepted probability that a workload misses all of a node's namespaces by chance.
const SIGNIFICANCE_LEVEL: f32 = 1e-3;
/// A local exporter or a few lingering sockets may keep this fraction of the earlier connections open.
const REMAINING_CONNECTION_DIVISOR: usize = 4;
/// Most clients never connect to a node without slots, so it must take some again to find out.
const RETRY_DELAY: Duration = Duration::from_secs(300);

/// The client traffic of one interval.
#[derive(Clone, Copy)]
pub(super) struct TrafficSample {
    pub connection_count: usize,
    pub owned_count: u16,
    /// How many of the owned namespaces got no request.
    pub idle_count: u16,
}

impl TrafficSample {
    pub fn get_idle_ratio(self) -> f32 {
        match self.owned_count {
            0 => 1.0,
            count => f32::from(self.idle_count) / f32::from(count),
        }
    }

    fn is_traffic_missing(self, neighbor_idle_ratio: f32) -> bool {
        // Four neighbors have too few namespaces to show that the ratio is any lower.
        let min_ratio = 1.0 / (4.0 * f32::from(self.owned_count) + 1.0);
        self.idle_count == self.owned_count
            && neighbor_idle_ratio <= MAX_NEIGHBOR_IDLE_RATIO
            && neighbor_idle_ratio.max(min_ratio).powi(self.owned_count.into()) < SIGNIFICANCE_LEVEL
    }
}

#[derive(Default)]
pub(super) struct Reachability {
    /// That of the last interval with requests.
    earlier_connection_count: usize,
    previous_connection_count: usize,
    missing_interval_count: usize,
    /// Set while the node counts as unreachable.
    retry_time: Option<Instant>,
}

impl Reachability {
    /// Returns whether the node counts as unreachable.
    pub fn update(
        &mut self,
        sample: TrafficSample,
        neighbor_idle_ratio: f32,
        now: Instant,
    ) -> bool {
        let count = sample.connection_count;
        let has_new_connection =
            std::mem::replace(&mut self.previous_connection_count, count) < count;
        if sample.idle_count < sample.owned_count {
            self.earlier_connection_count = count;
        }
        if has_new_connection || self.retry_time.is_some_and(|time| now >= time) {
            (self.missing_interval_count, self.retry_time) = (0, None);
        } else if count <= self.earlier_connection_count / REMAINING_CONNECTION_DIVISOR
            && sample.is_traffic_missing(neighbor_idle_ratio)
        {
            self.missing_interval_count += 1;
        } else {
            self.missing_interval_count = 0;
        }
        // The neighbors report means, which show the end of a workload only after a whole window.
        if self.missing_interval_count >= WINDOW_INTERVAL_COUNT {
            self.retry_time.get_or_insert(now + RETRY_DELAY);
        }
        self.retry_time.is_some()
    }
}
