//! Summarizes pings and timer delays as the slowness metrics of one node. It performs no I/O.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use crate::hash::NodeKey;
use crate::transport::SlownessMetrics;

pub(super) const WINDOW_INTERVAL_COUNT: usize = 6;
/// A metric lasts if it shows in this many intervals of the window.
const LASTING_INTERVAL_COUNT: usize = 5;
const MAX_TIMER_DELAY: Duration = Duration::from_millis(8);
const OVERLOAD_STALL_RATIO: f32 = 0.05;
/// Without frequent ticks, an overload shows in only some intervals.
const OVERLOAD_INTERVAL_COUNT: usize = 40;

impl SlownessMetrics {
    pub(super) fn to_array(self) -> [f32; 6] {
        [
            self.round_trip_seconds,
            self.packet_loss_ratio,
            self.stall_ratio,
            self.slow_disk_read_seconds,
            self.idle_namespace_ratio,
            self.upload_stall_seconds,
        ]
    }

    /// Combines each metric of `samples` with `select`, which gets its values, largest first.
    fn combine(
        samples: impl Iterator<Item = Self> + Clone,
        select: impl Fn(&[f32]) -> f32,
    ) -> Self {
        let [
            round_trip_seconds,
            packet_loss_ratio,
            stall_ratio,
            slow_disk_read_seconds,
            idle_namespace_ratio,
            upload_stall_seconds,
        ] = std::array::from_fn(|index| {
            let mut values: Vec<_> =
                samples.clone().map(|sample| sample.to_array()[index]).collect();
            values.sort_by(|left, right| right.total_cmp(left));
            select(&values)
        });
        Self {
            round_trip_seconds,
            packet_loss_ratio,
            stall_ratio,
            slow_disk_read_seconds,
            idle_namespace_ratio,
            upload_stall_seconds,
        }
    }
}

#[derive(Default)]
struct NeighborSamples {
    round_trips: Vec<Duration>,
    loss_count: usize,
    slowness_metrics: Option<SlownessMetrics>,
}

/// The samples of about half a second.
#[derive(Default)]
pub(super) struct Interval {
    duration: Duration,
    stalled_duration: Duration,
    neighbors: BTreeMap<NodeKey, NeighborSamples>,
}

impl Interval {
    pub fn get_duration(&self) -> Duration {
        self.duration
    }

    pub fn has_reply(&self, neighbor: NodeKey) -> bool {
        self.neighbors.get(&neighbor).is_some_and(|samples| !samples.round_trips.is_empty())
    }

    /// Returns whether the tick was late.
    pub fn record_tick(&mut self, expected: Duration, elapsed: Duration) -> bool {
        let is_late = elapsed > expected + MAX_TIMER_DELAY;
        self.duration += elapsed;
        self.stalled_duration += elapsed.saturating_sub(expected) * u32::from(is_late);
        is_late
    }

    pub fn record_reply(
        &mut self,
        neighbor: NodeKey,
        round_trip: Duration,
        slowness_metrics: Option<SlownessMetrics>,
    ) {
        let samples = self.neighbors.entry(neighbor).or_default();
        let index = samples.round_trips.partition_point(|other| *other < round_trip);
        samples.round_trips.insert(index, round_trip);
        samples.slowness_metrics = slowness_metrics;
    }

    pub fn record_loss(&mut self, neighbor: NodeKey) {
        self.neighbors.entry(neighbor).or_default().loss_count += 1;
    }

    /// One slow or lossy neighbor has no effect on the result.
    fn summarize(&self, other_metrics: SlownessMetrics) -> SlownessMetrics {
        let mut answering: Vec<_> =
            self.neighbors.values().filter(|samples| !samples.round_trips.is_empty()).collect();
        let medians =
            answering.iter().map(|samples| samples.round_trips[samples.round_trips.len() / 2]);
        let round_trip = medians.min().unwrap_or_default();
        answering.sort_by_key(|samples| samples.loss_count);
        answering.pop();
        let loss_count: usize = answering.iter().map(|samples| samples.loss_count).sum();
        let reply_count: usize = answering.iter().map(|samples| samples.round_trips.len()).sum();
        SlownessMetrics {
            round_trip_seconds: round_trip.as_secs_f32(),
            packet_loss_ratio: loss_count as f32 / (loss_count + reply_count).max(1) as f32,
            stall_ratio: self.stalled_duration.div_duration_f32(self.duration),
            ..other_metrics
        }
    }
}

/// The latest intervals.
#[derive(Default)]
pub(super) struct Window {
    summaries: VecDeque<SlownessMetrics>,
    latest: Interval,
    remaining_overload_interval_count: usize,
}

impl Window {
    pub fn add_interval(&mut self, interval: Interval, other_metrics: SlownessMetrics) {
        self.summaries.truncate(WINDOW_INTERVAL_COUNT - 1);
        self.summaries.push_front(interval.summarize(other_metrics));
        self.latest = interval;
        self.remaining_overload_interval_count = match self.do_most_neighbors_stall() {
            true => OVERLOAD_INTERVAL_COUNT,
            false => self.remaining_overload_interval_count.saturating_sub(1),
        };
    }

    pub fn get_mean(&self) -> SlownessMetrics {
        let compute_mean = |values: &[f32]| values.iter().sum::<f32>() / values.len().max(1) as f32;
        SlownessMetrics::combine(self.summaries.iter().copied(), compute_mean)
    }

    /// Returns the levels that all but one of the window's intervals reach. An interval has too
    /// few losses for that, so their ratio is the mean if those intervals have any.
    pub fn get_lasting(&self) -> SlownessMetrics {
        let select =
            |values: &[f32]| values.get(LASTING_INTERVAL_COUNT - 1).copied().unwrap_or(0.0);
        let mut lasting = SlownessMetrics::combine(self.summaries.iter().copied(), select);
        if lasting.packet_loss_ratio > 0.0 {
            lasting.packet_loss_ratio = self.get_mean().packet_loss_ratio;
        }
        lasting
    }

    /// Returns whether most neighbors recently lacked CPU time. Every metric is then noisy, and moves or frequent
    /// pings would only add load.
    pub fn are_neighbors_overloaded(&self) -> bool {
        self.remaining_overload_interval_count > 0
    }

    fn do_most_neighbors_stall(&self) -> bool {
        let reports = self.latest.neighbors.values().filter_map(|samples| samples.slowness_metrics);
        let overloaded = reports.clone().filter(|report| report.stall_ratio > OVERLOAD_STALL_RATIO);
        2 * overloaded.count() > reports.count().max(2)
    }

    /// Returns the upper median of the neighbors' means, unless fewer than two have reported theirs.
    pub fn get_neighbor_median(&self) -> Option<SlownessMetrics> {
        let reports = self.latest.neighbors.values().filter_map(|samples| samples.slowness_metrics);
        (reports.clone().count() >= 2)
            .then(|| SlownessMetrics::combine(reports, |values| values[(values.len() - 1) / 2]))
    }
}
