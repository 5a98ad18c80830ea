//! `tierkv bench backfill`: how much an unthrottled backfill delays the fraud-scoring job.

use std::fmt;
use std::time::Duration;

use anyhow::ensure;
use clap::value_parser;
use humantime::parse_duration;
use serde::Serialize;

use super::options::{CacheMode, MachineOptions};
use super::print_report;
use super::system::System;
use super::trial::{Experiment, Trial};
use crate::mixed::{BackfillLoad, OfferedLoad, TableSpec, Workload};
use crate::options::SizeRange;
use crate::phase::PhaseReport;

#[derive(Clone, Debug, clap::Args)]
pub struct BackfillArgs {
    /// A system to measure, as for `compare`; repeat the option for several
    #[arg(long = "system", value_name = "SYSTEM", default_value = "tierkv")]
    systems: Vec<System>,
    /// Rows of the job, and again of the table that the backfill rewrites
    #[arg(long, default_value_t = 2_000_000, value_parser = value_parser!(u32).range(1..=1 << 28))]
    rows: u32,
    /// Reads of the job per second; it makes 0.15 writes for each
    #[arg(long, default_value_t = 200_000, value_parser = value_parser!(u32).range(1..=100_000_000))]
    read_rate: u32,
    /// Rows per fetch, N or MIN-MAX
    #[arg(long, default_value = "20")]
    fetch_width: SizeRange,
    /// Value bytes of each string that the backfill writes
    #[arg(long, default_value_t = 256, value_parser = value_parser!(u32).range(16..=65536))]
    value_size: u32,
    /// Writes that the backfill keeps in flight
    #[arg(long, default_value_t = 65_536, value_parser = value_parser!(u32).range(1..=1 << 20))]
    write_concurrency: u32,
    /// Pairs of a phase without the backfill and one with it
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u32).range(1..=10_000))]
    runs: u32,
    /// Length of each phase
    #[arg(long, default_value = "30s", value_parser = parse_duration)]
    duration: Duration,
    /// A command that runs during each phase with the backfill, as for `compare`
    #[arg(long, value_name = "COMMAND")]
    profile: Option<String>,
    /// Print the results as JSON; the table goes to standard error
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    machine: MachineOptions,
}

#[derive(Serialize)]
struct BackfillRun {
    system: String,
    without_backfill: Trial,
    with_backfill: Trial,
    backfill: PhaseReport,
}

#[derive(Serialize)]
struct BackfillReport {
    runs: Vec<BackfillRun>,
}

impl BackfillArgs {
    /// Returns the workloads of the job and of the backfill. Their seeds give them different keys.
    fn create_workloads(&self) -> [Workload; 2] {
        let table = TableSpec::new(self.rows as usize, 0, Some((self.value_size as usize).into()));
        let mut job = Workload { fetch_width: self.fetch_width, ..Workload::draw(0) };
        (job.tables[0].row_count, job.tables[0].hot_row_count) = (table.row_count, table.row_count);
        [job, Workload { seed: 1, connections_per_node: 16, ..Workload::new(table) }]
    }

    fn measure_system(&self, system: &System, runs: &mut Vec<BackfillRun>) -> anyhow::Result<()> {
        let [job, backfill] = self.create_workloads();
        let (rate, duration) =
            (f64::from(self.read_rate) * (1.0 + job.writes_per_read), self.duration);
        let load = OfferedLoad { rate, duration, stops_on_failure: false };
        let backfill_load = BackfillLoad { concurrency: self.write_concurrency as usize, duration };
        let mut sizes = CacheMode::Ram.get_sizes(&job);
        sizes.disk_bytes += CacheMode::Ram.get_sizes(&backfill).disk_bytes;
        let mut experiment = Experiment::start(system, job, sizes, &self.machine)?;
        let session = experiment.session.split_off_thread(backfill)?;
        session.load_rows()?;
        experiment.load_rows(false)?;
        for _ in 0..self.runs {
            experiment.wait_until_idle();
            let without_backfill = experiment.run_trial(load, None)?;
            let (with_backfill, backfill) = std::thread::scope(|scope| {
                let backfill = scope.spawn(|| session.run_backfill(backfill_load));
                let trial = experiment.run_trial(load, self.profile.as_deref());
                anyhow::Ok((trial?, backfill.join().expect("the backfill panicked")?))
            })?;
            backfill.check_answers()?;
            let system = system.label.clone();
            runs.push(BackfillRun { system, without_backfill, with_backfill, backfill });
        }
        session.verify_rows()?.check_answers()?;
        experiment.verify_rows()
    }
}

pub fn run_backfill_scenario(args: &BackfillArgs) -> anyhow::Result<()> {
    ensure!(!args.duration.is_zero(), "--duration must be positive");
    ensure!(args.machine.generator_cores >= 2, "--generator-cores must be at least 2");
    args.create_workloads().iter().try_for_each(Workload::validate)?;
    args.systems.iter().try_for_each(System::check_program)?;
    let mut runs = Vec::new();
    let result = args.systems.iter().try_for_each(|system| args.measure_system(system, &mut runs));
    print_report(&BackfillReport { runs }, args.json).and(result)
}

impl fmt::Display for BackfillReport {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            output,
            "system       fetch p99 ms: alone  beside  ratio  p50 ms: alone  beside  \
             write p99 ms  backfill writes/s  errors"
        )?;
        for run in &self.runs {
            let [alone, beside, backfill] =
                [&run.without_backfill.run, &run.with_backfill.run, &run.backfill]
                    .map(|phase| &phase.total);
            let errors = [alone, beside, backfill].into_iter().flat_map(|total| {
                total.counts.read_errors.values().chain(total.counts.write_errors.values())
            });
            write!(
                output,
                "\n{:12} {:19.2} {:7.2} {:6.2} {:14.2} {:7.2} {:13.0} {:18.0} {:7}",
                run.system,
                alone.fetch_latency.p99_ms,
                beside.fetch_latency.p99_ms,
                beside.fetch_latency.p99_ms / alone.fetch_latency.p99_ms,
                alone.fetch_latency.p50_ms,
                beside.fetch_latency.p50_ms,
                beside.write_latency.p99_ms,
                backfill.writes_per_s,
                errors.sum::<u64>(),
            )?;
        }
        Ok(())
    }
}
