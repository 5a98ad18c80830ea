//! Runs the roofline in turns with the fetches of a trial.

use std::time::Duration;

use anyhow::Context;
use serde::Serialize;
use serde_json::Value;

use super::{Roofline, RooflineResult};
use crate::compare::trial::{Experiment, Trial};
use crate::earlier_writes::fetch_status;

/// The disk roofline, and the latency of a trial's fetches as a multiple of that.
#[derive(Serialize)]
pub struct RooflineRatios {
    #[serde(flatten)]
    pub result: RooflineResult,
    pub p50_ratio: f64,
    pub p99_ratio: f64,
}

impl RooflineRatios {
    pub fn new(result: RooflineResult, trial: &Trial) -> Self {
        let latency = trial.run.total.fetch_latency;
        let p50_ratio = latency.p50_ms / result.fetch_latency.p50_ms;
        Self { p50_ratio, p99_ratio: latency.p99_ms / result.fetch_latency.p99_ms, result }
    }
}

/// The totals of all nodes.
#[derive(Clone, Copy, Default)]
pub(super) struct ReadCounts {
    /// The rows that clients' reads have asked for.
    row_count: f64,
    /// Those that they found in the SSD caches, which hold their newest files in RAM.
    hit_count: f64,
    /// The disk reads of their lookups, which include those of filters.
    read_count: f64,
}

impl ReadCounts {
    fn from_statuses(statuses: &[Value]) -> Self {
        let sum_counters = |section: &str, names: &[&str]| -> f64 {
            let sum_node = |status: &Value| -> f64 {
                names.iter().filter_map(|name| status[section][name].as_f64()).sum()
            };
            statuses.iter().map(sum_node).sum()
        };
        let load_count = sum_counters("disk_cache", &["load_hits_total"]);
        Self {
            row_count: sum_counters("row_cache", &["hits_total", "misses_total"]),
            hit_count: sum_counters("disk_cache", &["hits_total"]) - load_count,
            read_count: sum_counters("disk_cache", &["timely_reads_total", "slow_reads_total"])
                - load_count,
        }
    }

    /// Returns the share of the rows since `earlier` that needed a disk read.
    pub fn compute_disk_share(self, earlier: Self) -> f64 {
        f64::min(self.hit_count - earlier.hit_count, self.read_count - earlier.read_count)
            / (self.row_count - earlier.row_count).max(1.0)
    }
}

impl Roofline {
    /// Calls `run_trial`, which takes `duration`, and replaces its fetches during half of that time.
    pub fn run_in_turns(
        &mut self,
        experiment: &mut Experiment,
        duration: Duration,
        run_trial: impl FnOnce(&mut Experiment) -> anyhow::Result<Trial>,
    ) -> anyhow::Result<(Trial, Option<RooflineResult>)> {
        let deployment = &experiment.deployment;
        let (addresses, credentials) =
            (deployment.addresses.clone(), deployment.credentials.clone());
        let count_reads = || {
            let statuses =
                addresses.iter().filter_map(|address| fetch_status(*address, &credentials));
            ReadCounts::from_statuses(&Vec::from_iter(statuses))
        };
        experiment.session.alternates_with_roofline = true;
        let (trial, result) = std::thread::scope(|scope| {
            let thread = scope.spawn(|| self.measure_latency(duration, count_reads));
            (run_trial(experiment), thread.join().expect("the roofline's thread panicked"))
        });
        experiment.session.alternates_with_roofline = false;
        Ok((trial?, result.context("a read of the roofline failed")?))
    }
}
