//! The throughput during a surge of fetches, and the recovery of a steady load after it.

use std::time::Duration;

use anyhow::ensure;

use super::{Deployment, FETCH_WIDTH, Figures, create_fetch_traffic, create_loaded_generator};
use crate::options::TrafficOptions;
use crate::statistics::Summary;

const CONNECTIONS_PER_NODE: u32 = 500;
const CLOSED_LOOP_FETCHES_PER_NODE: u32 = 16;
const CLOSED_LOOP_DURATION: Duration = Duration::from_secs(3);
/// Multiples of the closed-loop throughput.
const SURGE_FACTOR: f64 = 5.0;
const STEADY_FACTOR: f64 = 0.3;
const STEADY_DURATION: Duration = Duration::from_secs(5);
const INTERVAL: Duration = Duration::from_millis(100);

/// A read counts only if its whole fetch succeeded.
fn count_successful_reads(summary: &Summary) -> f64 {
    (summary.counts.fetches - summary.counts.failed_fetches) as f64 * FETCH_WIDTH as f64
}

pub fn run_scenario(deployment: &Deployment, duration: Duration) -> anyhow::Result<Figures> {
    let generator = create_loaded_generator(deployment, CONNECTIONS_PER_NODE)?;
    let run_fetches = |duration, rate: f64, read_concurrency| {
        let traffic = TrafficOptions {
            read_rate: rate as u64,
            read_concurrency,
            interval: INTERVAL,
            ..create_fetch_traffic(duration)
        };
        let report = generator.run_traffic(&traffic, &mut |_| {})?;
        report.check_answers().map(|()| report)
    };
    let concurrency = CLOSED_LOOP_FETCHES_PER_NODE * deployment.addresses.len() as u32;
    let closed_loop = run_fetches(CLOSED_LOOP_DURATION, 0.0, Some(concurrency))?.total;
    let capacity = count_successful_reads(&closed_loop) / closed_loop.duration_s;
    ensure!(capacity > 0.0, "no fetch succeeded: {closed_loop}");
    let surge = run_fetches(duration, SURGE_FACTOR * capacity, None)?;
    let steady = run_fetches(STEADY_DURATION, STEADY_FACTOR * capacity, None)?;

    let surge_intervals = surge.intervals.iter().take(duration.div_duration_f64(INTERVAL) as usize);
    let successful_reads: f64 = surge_intervals.map(count_successful_reads).sum();
    let counts = &surge.total.counts;
    let sent_reads = (counts.fetches * FETCH_WIDTH as u64)
        .saturating_sub(counts.read_errors.get("NOT_SENT").copied().unwrap_or(0));
    let last_slow_interval = (steady.intervals.iter())
        .rfind(|interval| interval.counts.fetches_within_50ms < interval.counts.fetches);
    let duration_s = duration.as_secs_f64();
    Ok(Figures::from([
        ("capacity_reads_per_s", capacity.round()),
        ("sent_ratio", sent_reads as f64 / duration_s / capacity),
        ("successful_ratio", successful_reads / duration_s / capacity),
        ("drain_s", steady.start_unix_s - surge.start_unix_s - duration_s),
        ("recovery_s", last_slow_interval.map_or(0.0, |slow| slow.start_s + slow.duration_s)),
    ]))
}
