//! The results of `tierkv bench tiers`.

use std::fmt;

use serde::Serialize;

use super::roofline::{RooflineRatios, RooflineResult};
use super::system::System;
use super::trial::Trial;
use crate::mixed::Workload;

#[derive(Serialize)]
pub struct PhaseResult {
    system: String,
    phase: String,
    /// Two estimates of the share of fetches that waited for the store. The first also counts other
    /// delays, and the second also counts the rows that writes load.
    slow_fetch_share: f64,
    store_reads_per_fetch: f64,
    store_reads_per_present_row: f64,
    /// `store_reads_per_present_row` as a multiple of the ideal cache's, unless that misses nothing.
    ideal_miss_ratio: Option<f64>,
    /// The share of sampled reads that the owner's caches answered and the standby's could not.
    standby_miss_share: Option<f64>,
    ssd_written_bytes_per_node_and_day: f64,
    /// After a restart: all downloads since then, as a multiple of the stored tables.
    pub download_ratio: Option<f64>,
    /// All reads of the nodes' disks, including those for writes and maintenance.
    disk_reads_per_fetch: f64,
    /// Those of lookups that took over 20 ms. After 50 ms, a lookup uses the store.
    slow_disk_reads: f64,
    roofline: Option<RooflineRatios>,
    pub trial: Trial,
}

#[derive(Serialize)]
pub struct TierReport {
    pub workload: Workload,
    /// The share of reads of present rows that miss a cache of the most popular rows. It includes the
    /// first read of a row after each move of the hot set.
    pub ideal_miss_share: f64,
    pub phases: Vec<PhaseResult>,
}

impl PhaseResult {
    pub fn new(
        system: &System,
        phase: String,
        (trial, roofline): (Trial, Option<RooflineResult>),
        ideal_miss_share: f64,
    ) -> Self {
        let (usage, counts) = (&trial.usage, &trial.run.total.counts);
        let store_read_count = usage.get_counter("tree.block_fetches_total")
            + usage.get_counter("tree.metadata_fetches_total")
            - usage.get_counter("tree.non_read_fetches_total");
        let miss_share = store_read_count / (counts.reads - counts.absent_reads) as f64;
        let node_days = usage.server_cores.len() as f64 * trial.run.total.duration_s / 86_400.0;
        let sample_count = usage.get_counter("engine.standby_sampled_reads_total");
        Self {
            standby_miss_share: (sample_count > 0.0)
                .then(|| usage.get_counter("engine.standby_sampled_misses_total") / sample_count),
            system: system.label.clone(),
            phase,
            slow_fetch_share: (counts.fetches - counts.fetches_within_5ms) as f64
                / counts.fetches as f64,
            store_reads_per_fetch: store_read_count / counts.fetches as f64,
            store_reads_per_present_row: miss_share,
            ideal_miss_ratio: (ideal_miss_share > 0.0).then(|| miss_share / ideal_miss_share),
            download_ratio: None,
            ssd_written_bytes_per_node_and_day: usage.get_counter("disk_cache.written_bytes_total")
                / node_days,
            disk_reads_per_fetch: usage.get_counter("disk_cache.reads_total")
                / counts.fetches as f64,
            slow_disk_reads: usage.get_counter("disk_cache.slow_reads_total"),
            roofline: roofline.map(|result| RooflineRatios::new(result, &trial)),
            trial,
        }
    }
}

impl TierReport {
    fn write_roofline_table(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            output,
            "system       phase      disk reads per fetch  roofline  p50 ms  roofline  ratio  \
             p99 ms  roofline  ratio  max ms  roofline"
        )?;
        for phase in &self.phases {
            let Some(RooflineRatios { result, p50_ratio, p99_ratio }) = &phase.roofline else {
                continue;
            };
            let latency = phase.trial.run.total.fetch_latency;
            writeln!(
                output,
                "{:12} {:10} {:20.1} {:9.1} {:7.2} {:9.2} {p50_ratio:6.2} {:7.2} {:9.2} {p99_ratio:6.2} {:7.1} {:9.1}",
                phase.system,
                phase.phase,
                phase.disk_reads_per_fetch,
                result.disk_reads_per_fetch,
                latency.p50_ms,
                result.fetch_latency.p50_ms,
                latency.p99_ms,
                result.fetch_latency.p99_ms,
                latency.max_ms,
                result.fetch_latency.max_ms,
            )?;
        }
        writeln!(output)
    }
}

impl fmt::Display for TierReport {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.phases.iter().any(|phase| phase.roofline.is_some()) {
            self.write_roofline_table(output)?;
        }
        writeln!(
            output,
            "system       phase      fetches  over 5 ms  wait for store  slow disk reads  reads that miss  to ideal  \
             standby misses  fetch p99 ms  errors  SSD GB/day  downloads"
        )?;
        let format_ratio =
            |ratio: Option<f64>| ratio.map_or("-".into(), |ratio| format!("{ratio:.2}x"));
        for result in &self.phases {
            let total = &result.trial.run.total;
            writeln!(
                output,
                "{:12} {:10} {:7} {:9.3}% {:14.3}% {:16} {:15.4}% {:>9} {:>15} {:13.2} {:7} {:11.0} {:>10}",
                result.system,
                result.phase,
                total.counts.fetches,
                result.slow_fetch_share * 100.0,
                result.store_reads_per_fetch.min(1.0) * 100.0,
                result.slow_disk_reads,
                result.store_reads_per_present_row * 100.0,
                format_ratio(result.ideal_miss_ratio),
                result
                    .standby_miss_share
                    .map_or("-".into(), |share| format!("{:.4}%", share * 100.0)),
                total.fetch_latency.p99_ms,
                total
                    .counts
                    .read_errors
                    .values()
                    .chain(total.counts.write_errors.values())
                    .sum::<u64>(),
                result.ssd_written_bytes_per_node_and_day / 1e9,
                format_ratio(result.download_ratio),
            )?;
        }
        write!(
            output,
            "a cache of the most popular rows would miss {:.4}% per row",
            self.ideal_miss_share * 100.0
        )
    }
}
