//! `tierkv bench compare`: runs seeded workloads against several systems in turn, on the same cores.

mod backfill;
mod deployment;
mod faults;
mod idle_polling;
mod network_cut;
mod options;
mod page_cache;
mod roofline;
mod scratch_directory;
mod search;
mod stress;
mod summary;
mod system;
#[cfg(test)]
mod tests;
mod tier_report;
mod tiers;
mod trial;

use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::value_parser;
use humantime::parse_duration;
use serde::Serialize;

pub use self::backfill::{BackfillArgs, run_backfill_scenario};
pub use self::faults::{FaultArgs, run_fault_scenario};
use self::options::{CacheMode, MachineOptions, NumberList};
use self::roofline::{FetchPattern, Roofline, RooflineRatios};
use self::search::{CapacitySearch, Step};
pub use self::stress::{StressArgs, run_stress_scenario};
use self::summary::Comparison;
use self::system::System;
pub use self::tiers::{TierArgs, run_tier_scenario};
use self::trial::{Experiment, Trial};
use crate::mixed::{OfferedLoad, VelocityMix, Workload};
use crate::options::SizeRange;

#[derive(Clone, Debug, clap::Args)]
pub struct CompareArgs {
    /// A system to measure; repeat the option for several. It is tierkv (this binary's endpoints),
    /// tierkv-direct (its direct ports), valkey, valkey-proxy (behind nutcracker), valkey-fsync or
    /// kvrocks; or 'LABEL=[VARIABLE=VALUE ...] PROGRAM [FLAG ...]', where PROGRAM is
    /// one of those, or PATH or direct:PATH of a tierkv binary; or LABEL=@HOST:PORT for a running system
    #[arg(long = "system", value_name = "SYSTEM", default_values = ["tierkv", "valkey", "valkey-proxy", "valkey-fsync", "kvrocks"])]
    systems: Vec<System>,
    /// Workload seeds, such as 1-4,9. Odd ones have small rows, even ones large rows or a backfill,
    /// and 0 is the fraud-scoring job
    #[arg(long, default_value = "1-4")]
    seeds: NumberList,
    /// Read the workloads from this JSON file instead, in the format of --print-workloads
    #[arg(long, value_name = "FILE", conflicts_with = "seeds")]
    workloads: Option<PathBuf>,
    /// Let the seeds select workloads of velocity features instead
    #[arg(long, value_enum, value_name = "MIX", conflicts_with = "workloads")]
    velocity: Option<VelocityMix>,
    /// Rows per fetch, N or MIN-MAX [default: that of each workload]
    #[arg(long)]
    fetch_width: Option<SizeRange>,
    /// Row writes for each row read [default: that of each workload]
    #[arg(long, value_name = "RATIO")]
    writes_per_read: Option<f64>,
    /// Print the workloads as JSON, and exit
    #[arg(long)]
    print_workloads: bool,
    /// Alternating runs of each seed and system; the median counts
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u32).range(1..))]
    runs: u32,
    /// Sizes of the caches
    #[arg(long, value_enum, default_value = "ram")]
    caches: CacheMode,
    /// Run one trial at this many reads and writes per second, instead of searching for the capacity
    #[arg(long, value_parser = value_parser!(u32).range(1..=100_000_000))]
    rate: Option<u32>,
    /// Length of the trials that confirm a capacity, or of the trial at --rate
    #[arg(long, default_value = "10s", value_parser = parse_duration)]
    duration: Duration,
    /// Length of an unreported trial at half of --rate, which fills the RAM caches first
    #[arg(long, value_name = "DURATION", requires = "rate", value_parser = parse_duration)]
    warm_up: Option<Duration>,
    /// Then repeat the trial at --rate in turns with the disk roofline, which issues only the fetches'
    /// disk reads, and print the first trial's latency as a multiple of that
    #[arg(long, requires = "rate")]
    roofline: bool,
    /// Length of each other trial of the search
    #[arg(long, default_value = "2s", value_parser = parse_duration)]
    probe_duration: Duration,
    /// A command that runs during the trial at --rate, and then gets SIGINT. {pids} stands for the
    /// servers' process IDs, as in 'perf record -g -p {pids}'
    #[arg(long, value_name = "COMMAND", requires = "rate")]
    profile: Option<String>,
    /// Print the results, with every trial, as JSON; the table goes to standard error
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    machine: MachineOptions,
}

/// One run of one workload against one system.
#[derive(Default, Serialize)]
struct Run {
    seed: u32,
    system: String,
    /// The index in `trials` of the trial at the capacity, or at the fixed rate.
    result_index: Option<usize>,
    wrong_answers: u64,
    error: Option<String>,
    trials: Vec<Trial>,
    /// Of the trial at the fixed rate.
    roofline: Option<RooflineRatios>,
}

impl CompareArgs {
    fn load_workloads(&self) -> anyhow::Result<Vec<Workload>> {
        let Some(path) = &self.workloads else {
            let draw_workload = |&seed| match self.velocity {
                Some(mix) => mix.draw_workload(seed),
                None => Workload::draw(seed),
            };
            return Ok(self.seeds.0.iter().map(draw_workload).collect());
        };
        let parse_file = || {
            let workloads: Vec<Workload> = serde_json::from_slice(&std::fs::read(path)?)?;
            workloads.iter().try_for_each(Workload::validate)?;
            ensure!(
                are_distinct(workloads.iter().map(|workload| workload.seed)),
                "two workloads have the same seed"
            );
            Ok(workloads)
        };
        parse_file().with_context(|| format!("cannot use {}", path.display()))
    }

    /// Returns the index of the run's result in `trials`.
    fn run_trials(
        &self,
        experiment: &mut Experiment,
        trials: &mut Vec<Trial>,
    ) -> anyhow::Result<Option<usize>> {
        experiment.load_rows(self.caches == CacheMode::Reference)?;
        if let Some(rate) = self.rate {
            let load =
                OfferedLoad { rate: rate.into(), duration: self.duration, stops_on_failure: false };
            if let Some(duration) = self.warm_up.filter(|duration| !duration.is_zero()) {
                experiment
                    .run_trial(OfferedLoad { rate: load.rate / 2.0, duration, ..load }, None)?;
            }
            trials.push(experiment.run_trial(load, self.profile.as_deref())?);
            return Ok(Some(0));
        }
        let mut search = CapacitySearch::default();
        loop {
            let (rate, duration) = match search.get_step() {
                Step::Probe(rate) => (rate, self.probe_duration),
                Step::Confirm(rate) => (rate, self.duration),
                Step::Finished(capacity) => {
                    return Ok(capacity.and(trials.iter().rposition(Trial::is_passed)));
                }
            };
            // Work that a passing trial has deferred is left for the next trial.
            if trials.last().is_some_and(|trial| !trial.is_passed()) {
                experiment.wait_until_idle();
            }
            let trial = experiment
                .run_trial(OfferedLoad { rate, duration, stops_on_failure: true }, None)?;
            search.record_outcome(trial.is_passed());
            trials.push(trial);
        }
    }

    /// The fetches of `trial` had no pauses, in which the nodes could have caught up on other work.
    fn measure_roofline(
        &self,
        experiment: &mut Experiment,
        workload: &Workload,
        trial: &Trial,
    ) -> anyhow::Result<RooflineRatios> {
        let (tables, total) = (workload.tables.iter(), &trial.run.total);
        let weighted_bytes =
            tables.clone().map(|each| f64::from(each.weight) * each.get_row_bytes());
        let total_weight: f64 = tables.map(|table| f64::from(table.weight)).sum();
        let pattern = FetchPattern {
            rows_per_second: total.counts.reads as f64 / total.duration_s,
            width: workload.fetch_width,
            row_bytes: (weighted_bytes.sum::<f64>() / total_weight) as usize,
        };
        let byte_count = workload.get_data_bytes() as usize;
        let mut roofline =
            Roofline::create(&self.machine, &experiment.deployment, byte_count, pattern)
                .context("--roofline needs io_uring and direct I/O")?;
        let load = OfferedLoad {
            rate: trial.offered_rate,
            duration: self.duration,
            stops_on_failure: false,
        };
        let run_trial = |experiment: &mut Experiment| experiment.run_trial(load, None);
        let (_, result) = roofline.run_in_turns(experiment, self.duration, run_trial)?;
        let result =
            result.context("--roofline needs a --duration of 3s, and reads from an SSD cache")?;
        let (ratios, latency) = (RooflineRatios::new(result, trial), total.fetch_latency);
        eprintln!(
            "roofline     {:.1} disk reads per fetch  p50 ms: fetch {:.2} roofline {:.2} ratio {:.2}  \
             p99 ms: fetch {:.2} roofline {:.2} ratio {:.2}",
            ratios.result.disk_reads_per_fetch,
            latency.p50_ms,
            ratios.result.fetch_latency.p50_ms,
            ratios.p50_ratio,
            latency.p99_ms,
            ratios.result.fetch_latency.p99_ms,
            ratios.p99_ratio,
        );
        Ok(ratios)
    }

    fn measure_system(&self, system: &System, workload: &Workload) -> anyhow::Result<Run> {
        let mut experiment = Experiment::start(
            system,
            workload.clone(),
            self.caches.get_sizes(workload),
            &self.machine,
        )?;
        let mut run = Run { seed: workload.seed, system: system.label.clone(), ..Run::default() };
        let result = self.run_trials(&mut experiment, &mut run.trials).and_then(|result_index| {
            if self.roofline {
                run.roofline =
                    Some(self.measure_roofline(&mut experiment, workload, &run.trials[0])?);
            }
            experiment.verify_rows()?;
            run.result_index = result_index;
            Ok(())
        });
        run.wrong_answers = experiment.get_wrong_answer_count();
        run.error =
            result.err().map(|error| format!("{} on seed {}: {error:#}", run.system, run.seed));
        run.error.iter().for_each(|error| eprintln!("{error}"));
        Ok(run)
    }
}

fn are_distinct<T: Ord>(mut items: impl Iterator<Item = T>) -> bool {
    let mut seen = std::collections::BTreeSet::new();
    items.all(|item| seen.insert(item))
}

/// Prints `report` as text, or as JSON with the text on standard error.
fn print_report(
    report: &(impl Serialize + std::fmt::Display),
    is_json: bool,
) -> anyhow::Result<()> {
    if is_json {
        eprintln!("{report}");
    }
    let text = if is_json { serde_json::to_string_pretty(report)? } else { report.to_string() };
    Ok(writeln!(std::io::stdout(), "{text}")?)
}

pub fn run_comparison(args: &CompareArgs) -> anyhow::Result<()> {
    let mut workloads = args.load_workloads()?;
    for workload in &mut workloads {
        args.caches.restrict_hot_set(workload);
        workload.fetch_width = args.fetch_width.unwrap_or(workload.fetch_width);
        workload.writes_per_read = args.writes_per_read.unwrap_or(workload.writes_per_read);
        workload.validate()?;
    }
    if args.print_workloads {
        return Ok(writeln!(std::io::stdout(), "{}", serde_json::to_string_pretty(&workloads)?)?);
    }
    let labels: Vec<_> = args.systems.iter().map(|system| system.label.as_str()).collect();
    ensure!(are_distinct(labels.iter()), "two --system options have the same label");
    ensure!(
        !args.duration.min(args.probe_duration).is_zero(),
        "--duration and --probe-duration must be positive"
    );
    args.systems.iter().try_for_each(System::check_program)?;
    let mut runs = Vec::new();
    for workload in &workloads {
        eprintln!("{workload}");
        for system in (0..args.runs).flat_map(|_| &args.systems) {
            runs.push(args.measure_system(system, workload)?);
        }
    }
    let first_error = runs.iter().find_map(|run| run.error.clone());
    print_report(&Comparison::new(workloads, &labels, runs, args.rate.is_none()), args.json)?;
    first_error.map_or(Ok(()), |error| Err(anyhow::anyhow!(error)))
}
