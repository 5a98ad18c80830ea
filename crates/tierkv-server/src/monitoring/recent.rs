//! Rates, latencies and the busiest slots of the last complete sampling interval.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use serde::Serialize;
use tierkv_format::NamespaceId;
use tierkv_runtime::define_statistics;
use tokio::time::Instant;

use super::load_samples::{COMMANDS_PER_SAMPLE, LoadSamples, LoadSum};
use super::metrics::Histogram;
use crate::failure::FAILURE_CODES;
use crate::server::Server;

const LISTED_LOAD_COUNT: usize = 10;
/// A slot is hot if it has this share of the node's commands, in at least this many samples.
const HOT_SLOT_RATIO: f64 = 0.2;
const MIN_HOT_SLOT_SAMPLE_COUNT: u64 = 50;

/// The estimated load of one slot, namespace or user.
#[derive(Clone, Debug, Serialize)]
pub(super) struct Load<K> {
    id: K,
    commands_per_second: f64,
    mean_latency_seconds: f64,
}

define_statistics! {
    pub(super) struct RecentStatistics {
        /// By `slot`, for those that got at least a fifth of the node's commands in the last 10 s: their share.
        hot_slot_ratios: BTreeMap<u16, f64> => Gauge.with_name("hot_slot_ratio").with_label("slot"),
        reads_per_second: f64,
        writes_per_second: f64,
        read_p50_seconds: Option<f64>,
        read_p99_seconds: Option<f64>,
        write_p99_seconds: Option<f64>,
        /// Without `MOVED`, and without the codes that did not occur.
        errors_per_second_by_code: BTreeMap<&'static str, f64>,
        reads_behind_commits_per_second: f64,
        reads_behind_commits_mean_seconds: Option<f64>,
        throttled_store_requests_per_second: f64,
        /// Refusals, server and transport errors, and timeouts.
        failed_store_requests_per_second: f64,
        busiest_slots: Vec<Load<u16>>,
        busiest_namespaces: Vec<Load<NamespaceId>>,
        busiest_users: Vec<Load<Arc<str>>>,
    }
}

/// Counts since the node started.
#[derive(Default)]
struct Totals {
    reads: Histogram,
    forwarded_reads: Histogram,
    writes: Histogram,
    reads_behind_commits: Histogram,
    failure_counts: [u64; FAILURE_CODES.len()],
    throttled_request_count: u64,
    failed_request_count: u64,
}

#[derive(Default)]
pub(crate) struct RecentInterval {
    end_time: Option<Instant>,
    totals: Totals,
    pub(super) statistics: RecentStatistics,
}

fn list_busiest<K>(sums: impl IntoIterator<Item = (K, LoadSum)>, seconds: f64) -> Vec<Load<K>> {
    let mut sums: Vec<_> = sums.into_iter().filter(|(_, sum)| sum.sample_count > 0).collect();
    sums.sort_unstable_by_key(|(_, sum)| Reverse(sum.sample_count));
    let create_load = |(id, sum): (K, LoadSum)| Load {
        id,
        commands_per_second: (sum.sample_count * COMMANDS_PER_SAMPLE) as f64 / seconds,
        mean_latency_seconds: (sum.duration_us / sum.sample_count) as f64 / 1e6,
    };
    sums.into_iter().take(LISTED_LOAD_COUNT).map(create_load).collect()
}

fn find_hot_slots(by_slot: &[LoadSum]) -> BTreeMap<u16, f64> {
    let total_count: u64 = by_slot.iter().map(|sum| sum.sample_count).sum();
    let slots = (0..).zip(by_slot).filter(|(_, sum)| sum.sample_count >= MIN_HOT_SLOT_SAMPLE_COUNT);
    let ratios = slots.map(|(slot, sum)| (slot, sum.sample_count as f64 / total_count as f64));
    ratios.filter(|(_, ratio)| *ratio >= HOT_SLOT_RATIO).collect()
}

impl Server {
    fn read_totals(&self) -> Totals {
        let (metrics, store) =
            (self.sum_worker_metrics(), self.engine.get_store().get_statistics());
        let mut totals = Totals {
            reads_behind_commits: metrics.reads_behind_commits.clone(),
            forwarded_reads: metrics.sum_forwarded_reads(),
            failure_counts: metrics.failure_counts,
            throttled_request_count: store.throttled_requests_total,
            failed_request_count: store.denied_requests_total
                + store.failed_requests_total
                + store.timeouts_total,
            ..Totals::default()
        };
        for (_, tier, histogram) in metrics.get_histograms() {
            match tier {
                "ram" | "miss" => totals.reads.add_histogram(histogram),
                "commit" => totals.writes.add_histogram(histogram),
                _ => {}
            }
        }
        totals
    }

    /// Computes the statistics of the time since the previous call.
    pub(super) fn finish_recent_interval(&self) {
        let mut samples = LoadSamples::default();
        for metrics in self.worker_metrics.lock().iter() {
            let worker_samples = metrics.lock().load_sampler.take_samples();
            samples.add_samples(worker_samples);
        }
        let mut by_namespace = vec![LoadSum::default(); self.slot_map.get_namespace_count().into()];
        for (slot, sum) in (0..).zip(&samples.by_slot) {
            by_namespace[usize::from(self.slot_map.get_namespace(slot))].add_sum(*sum);
        }
        let (end, now) = (self.read_totals(), Instant::now());
        let mut interval = self.recent_interval.lock();
        let (start, start_time) = (&interval.totals, interval.end_time.unwrap_or(self.start_time));
        let seconds = (now - start_time).as_secs_f64();
        let get_rate = |count: u64| count as f64 / seconds;
        let reads = end.reads.subtract_histogram(&start.reads);
        // Only its owner counts a forwarded read as load, but only its entry node sees the whole latency.
        let mut latencies = end.forwarded_reads.subtract_histogram(&start.forwarded_reads);
        latencies.add_histogram(&reads);
        let writes = end.writes.subtract_histogram(&start.writes);
        let delayed_reads =
            end.reads_behind_commits.subtract_histogram(&start.reads_behind_commits);
        let error_rates = FAILURE_CODES.into_iter().enumerate().map(|(index, code)| {
            (code, get_rate(end.failure_counts[index] - start.failure_counts[index]))
        });
        let statistics = RecentStatistics {
            hot_slot_ratios: find_hot_slots(&samples.by_slot),
            reads_per_second: get_rate(reads.get_count()),
            writes_per_second: get_rate(writes.get_count()),
            read_p50_seconds: latencies.estimate_quantile_seconds(0.5),
            read_p99_seconds: latencies.estimate_quantile_seconds(0.99),
            write_p99_seconds: writes.estimate_quantile_seconds(0.99),
            errors_per_second_by_code: error_rates
                .filter(|(code, rate)| *code != "MOVED" && *rate > 0.0)
                .collect(),
            reads_behind_commits_per_second: get_rate(delayed_reads.get_count()),
            reads_behind_commits_mean_seconds: delayed_reads
                .sum_us
                .checked_div(delayed_reads.get_count())
                .map(|mean_us| mean_us as f64 / 1e6),
            throttled_store_requests_per_second: get_rate(
                end.throttled_request_count - start.throttled_request_count,
            ),
            failed_store_requests_per_second: get_rate(
                end.failed_request_count - start.failed_request_count,
            ),
            busiest_slots: list_busiest((0..).zip(samples.by_slot), seconds),
            busiest_namespaces: list_busiest((0..).zip(by_namespace), seconds),
            busiest_users: list_busiest(samples.by_user, seconds),
        };
        *interval = RecentInterval { end_time: Some(now), totals: end, statistics };
    }
}
