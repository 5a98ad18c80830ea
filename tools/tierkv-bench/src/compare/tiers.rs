//! `tierkv bench tiers`: how many fetches wait for the store with the reference caches.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use anyhow::ensure;
use bytesize::ByteSize;
use clap::value_parser;
use humantime::parse_duration;
use serde::Serialize;
use serde_json::Value;

use super::deployment::Deployment;
use super::options::{CacheMode, MachineOptions, REFERENCE_DISK_SHARE};
use super::print_report;
use super::system::System;
use super::trial::{Experiment, Trial};
use crate::mixed::{Backfill, OfferedLoad, TableSpec, Workload};
use crate::options::{RowType, SizeRange};

const FIELD_COUNT: usize = 8;
const BACKFILL_PIPELINE_LENGTH: usize = 100;
/// The requests that a backfill keeps in flight for each node.
const BACKFILL_PENDING_COUNT: usize = 8192;

const FAILOVER_PHASE: &str = "failover";

type Fault = fn(&mut Deployment) -> anyhow::Result<()>;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
enum BackfillRows {
    /// Existing rows that are not read
    Cold,
    /// Existing rows, hot and cold
    All,
    /// Rows that do not exist yet, and are not read
    New,
}

#[derive(Clone, Debug, clap::Args)]
pub struct TierArgs {
    /// A system to measure, as for `compare`; repeat the option for several
    #[arg(long = "system", value_name = "SYSTEM", default_value = "tierkv")]
    systems: Vec<System>,
    /// Size of each node's SSD cache. The data and the RAM cache follow from it
    #[arg(long, value_name = "SIZE", default_value = "200MiB")]
    ssd_size: ByteSize,
    /// Strings are written by SET, and hashes of 8 fields by HSET
    #[arg(long, value_enum, default_value = "string")]
    row_type: RowType,
    /// Value bytes per row
    #[arg(long, default_value_t = 1024, value_parser = value_parser!(u32).range(64..=65536))]
    value_size: u32,
    /// Zipf exponent of row popularity; 0 is uniform
    #[arg(long, default_value_t = 0.8)]
    skew: f64,
    /// Rows per fetch, N or MIN-MAX
    #[arg(long, default_value = "200")]
    fetch_width: SizeRange,
    /// Share of reads of absent keys that were never requested before
    #[arg(long, default_value_t = 0.2)]
    absent_share: f64,
    /// Reads per second and node
    #[arg(long, default_value_t = 10_000, value_parser = value_parser!(u32).range(1..=10_000_000))]
    read_rate: u32,
    /// Writes of hot rows per second and node
    #[arg(long, default_value_t = 1500, value_parser = value_parser!(u32).range(..=10_000_000))]
    write_rate: u32,
    /// Share of those writes that replace a hot key by a new one
    #[arg(long, default_value_t = 0.0)]
    replacement_share: f64,
    /// Read and write all rows by popularity, instead of only the hot 27%
    #[arg(long)]
    all_rows: bool,
    /// Time in which every popularity rank moves to another of all rows; 0s keeps the hot set fixed
    #[arg(long, default_value = "0s", value_parser = parse_duration)]
    turnover_period: Duration,
    /// Size of the backfill, as a multiple of the SSD caches; 0 omits it and the phase after it
    #[arg(long, default_value_t = 1.0)]
    backfill_size: f64,
    /// Rows that the backfill writes
    #[arg(long, value_enum, default_value = "cold")]
    backfill_rows: BackfillRows,
    /// Number of phases before the backfill
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u32).range(1..=10_000))]
    steady_phases: u32,
    /// Then kill all nodes, restart them with their disks, and run as many phases as before the backfill
    #[arg(long)]
    restart: bool,
    /// Then do the same with empty disks
    #[arg(long)]
    cold_start: bool,
    /// Then kill one node, and run those phases on the others
    #[arg(long)]
    failover: bool,
    /// Length of each phase
    #[arg(long, default_value = "30s", value_parser = parse_duration)]
    duration: Duration,
    /// Print the results as JSON; the table goes to standard error
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    machine: MachineOptions,
}

#[derive(Serialize)]
struct PhaseResult {
    system: String,
    phase: String,
    /// Two estimates of the share of fetches that waited for the store. The first also counts other
    /// delays, and the second also counts the rows that writes load.
    slow_fetch_share: f64,
    store_reads_per_fetch: f64,
    store_reads_per_present_row: f64,
    /// `store_reads_per_present_row` as a multiple of the ideal cache's, unless that misses nothing.
    ideal_miss_ratio: Option<f64>,
    ssd_written_bytes_per_node_and_day: f64,
    /// After a restart: all downloads since then, as a multiple of the stored tables.
    download_ratio: Option<f64>,
    trial: Trial,
}

#[derive(Serialize)]
struct TierReport {
    workload: Workload,
    /// The share of reads of present rows that miss a cache of the most popular rows. It includes the
    /// first read of a row after each move of the hot set.
    ideal_miss_share: f64,
    phases: Vec<PhaseResult>,
}

impl PhaseResult {
    fn new(system: &System, phase: String, trial: Trial, ideal_miss_share: f64) -> Self {
        let (usage, counts) = (&trial.usage, &trial.run.total.counts);
        let store_read_count = usage.get_counter("tree.block_fetches_total")
            + usage.get_counter("tree.metadata_fetches_total")
            - usage.get_counter("tree.non_read_fetches_total");
        let miss_share = store_read_count / (counts.reads - counts.absent_reads) as f64;
        let node_days = usage.server_cores.len() as f64 * trial.run.total.duration_s / 86_400.0;
        Self {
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
            trial,
        }
    }
}

impl TierArgs {
    fn get_total_rate(&self, node_rate: u32) -> f64 {
        f64::from(node_rate) * f64::from(self.machine.nodes)
    }

    /// Returns the number of rows that fit the SSD caches.
    fn get_cached_row_count(&self, table: &TableSpec) -> f64 {
        self.ssd_size.0 as f64 * f64::from(self.machine.nodes) / table.get_row_bytes()
    }

    /// Returns the selected faults, each with the name of the phases after it.
    fn list_faults(&self) -> impl Iterator<Item = (&'static str, Fault)> {
        let faults: [(_, _, Fault); 3] = [
            (self.restart, "restart", |deployment| deployment.restart_servers(true)),
            (self.cold_start, "cold", |deployment| deployment.restart_servers(false)),
            (self.failover, FAILOVER_PHASE, Deployment::remove_node),
        ];
        faults
            .into_iter()
            .filter_map(|(is_selected, name, fault)| is_selected.then_some((name, fault)))
    }

    fn compute_ideal_miss_share(&self, table: &TableSpec) -> f64 {
        let cached_count = self.get_cached_row_count(table) as u32;
        let weights = (1..=table.hot_row_count).map(|rank| f64::from(rank).powf(-table.skew));
        let total_weight: f64 = weights.clone().sum();
        let reads_per_period = self.get_total_rate(self.read_rate)
            * (1.0 - self.absent_share)
            * table.turnover_period_s;
        let get_miss_share = |(weight, rank): (f64, u32)| match weight / total_weight {
            share if rank > cached_count => share,
            share if reads_per_period > 0.0 => {
                (1.0 - (-share * reads_per_period).exp()) / reads_per_period
            }
            _ => 0.0,
        };
        weights.zip(1..).map(get_miss_share).sum()
    }

    /// Returns the workload of the steady phases, and the rows of the backfill.
    fn create_workload(&self) -> (Workload, Range<u32>) {
        let field_count = if self.row_type == RowType::Hash { FIELD_COUNT } else { 0 };
        let value_size = Some((self.value_size as usize / field_count.max(1)).into());
        let cached_count = self.get_cached_row_count(&TableSpec::new(1, field_count, value_size));
        let table =
            TableSpec::new((cached_count / REFERENCE_DISK_SHARE) as usize, field_count, value_size);
        let mut workload = Workload {
            fetch_width: self.fetch_width,
            absent_share: self.absent_share,
            writes_per_read: f64::from(self.write_rate) / f64::from(self.read_rate),
            ..Workload::new(TableSpec {
                skew: self.skew,
                replacement_share: self.replacement_share,
                ..table
            })
        };
        CacheMode::Reference.restrict_hot_set(&mut workload);
        let table = &mut workload.tables[0];
        let write_count = self.get_total_rate(self.write_rate)
            * self.duration.as_secs_f64()
            * f64::from(self.steady_phases * (1 + self.list_faults().count() as u32) + 2);
        // A thread skips the spare rows that other threads write, and the number of replacements varies.
        let spare_rows_per_replacement = 1.5 * f64::from(self.machine.generator_cores);
        table.spare_row_count = TableSpec::round_row_count(
            write_count * self.replacement_share * spare_rows_per_replacement,
        );
        let backfill_rows = match self.backfill_rows {
            BackfillRows::Cold => table.hot_row_count..table.row_count,
            BackfillRows::All => 0..table.row_count,
            BackfillRows::New => {
                let first_row = table.row_count + table.spare_row_count;
                table.spare_row_count +=
                    TableSpec::round_row_count(cached_count * self.backfill_size);
                first_row..table.row_count + table.spare_row_count
            }
        };
        table.turnover_period_s = self.turnover_period.as_secs_f64();
        if self.all_rows {
            table.hot_row_count = table.row_count;
        }
        (workload, backfill_rows)
    }

    /// Runs the steady traffic, beside a backfill of `backfill_count` of `backfill_rows`.
    fn run_phase(
        &self,
        experiment: &mut Experiment,
        backfill_rows: Range<u32>,
        backfill_count: f64,
    ) -> anyhow::Result<Trial> {
        let (read_rate, backfill_rate) =
            (self.get_total_rate(self.read_rate), backfill_count / self.duration.as_secs_f64());
        let write_rate = self.get_total_rate(self.write_rate) + backfill_rate;
        let pending_count = BACKFILL_PENDING_COUNT * usize::from(self.machine.nodes);
        let backfill = (backfill_rate > 0.0).then(|| Backfill {
            table_index: 0,
            rows: backfill_rows,
            share: backfill_rate / write_rate,
            pipeline_length: BACKFILL_PIPELINE_LENGTH,
            max_pending_count: Some(pending_count / usize::from(self.machine.generator_cores)),
        });
        experiment.session.set_writes(write_rate / read_rate, backfill)?;
        let load = OfferedLoad {
            rate: read_rate + write_rate,
            duration: self.duration,
            stops_on_failure: false,
        };
        experiment.run_trial(load, None)
    }

    fn measure_system(&self, system: &System, report: &mut TierReport) -> anyhow::Result<()> {
        let (workload, backfill_rows) = self.create_workload();
        let mut backfill_count =
            self.get_cached_row_count(&workload.tables[0]) * self.backfill_size;
        let sizes = CacheMode::Reference.get_sizes(&workload);
        let experiment = &mut Experiment::start(system, workload, sizes, &self.machine)?;
        // Reading all rows would not warm a cache that they do not fit; the first phases do that.
        experiment.load_rows(!self.all_rows)?;
        let measure_phase = |experiment: &mut Experiment, name, backfill_count| {
            let trial = self.run_phase(experiment, backfill_rows.clone(), backfill_count)?;
            anyhow::Ok(PhaseResult::new(system, name, trial, report.ideal_miss_share))
        };
        for number in 1..=self.steady_phases {
            report.phases.push(measure_phase(experiment, format!("steady-{number}"), 0.0)?);
        }
        while backfill_count > 0.0 {
            let result = measure_phase(experiment, "backfill".into(), backfill_count)?;
            let deferred_count = result.trial.run.total.counts.deferred_writes as f64;
            report.phases.push(result);
            ensure!(deferred_count < backfill_count, "the backfill made no progress in one phase");
            backfill_count = deferred_count;
        }
        if self.backfill_size > 0.0 {
            report.phases.push(measure_phase(experiment, "after".into(), 0.0)?);
        }
        for (name, inject_fault) in self.list_faults() {
            inject_fault(&mut experiment.deployment)?;
            for number in 1..=self.steady_phases {
                let result = measure_phase(experiment, format!("{name}-{number}"), 0.0)?;
                let download_ratio =
                    compute_download_ratio(&experiment.deployment.fetch_statuses())
                        .filter(|_| name != FAILOVER_PHASE);
                report.phases.push(PhaseResult { download_ratio, ..result });
            }
        }
        experiment.verify_rows()
    }
}

/// Returns the bytes that the nodes have downloaded since their start, divided by those of their tables.
fn compute_download_ratio(statuses: &[Value]) -> Option<f64> {
    let namespaces = statuses.iter().filter_map(|status| status["namespaces"].as_array()).flatten();
    let table_bytes: f64 =
        namespaces.filter_map(|namespace| namespace["table_bytes"].as_f64()).sum();
    let downloads =
        statuses.iter().filter_map(|status| status["store"]["requested_bytes_total"].as_f64());
    (table_bytes > 0.0).then(|| downloads.sum::<f64>() / table_bytes)
}

pub fn run_tier_scenario(args: &TierArgs) -> anyhow::Result<()> {
    ensure!(!args.duration.is_zero(), "--duration must be positive");
    ensure!((0.0..=100.0).contains(&args.backfill_size), "--backfill-size must be from 0 to 100");
    let (workload, _) = args.create_workload();
    workload.validate()?;
    args.systems.iter().try_for_each(System::check_program)?;
    eprintln!("{workload}");
    let ideal_miss_share = args.compute_ideal_miss_share(&workload.tables[0]);
    let mut report = TierReport { workload, ideal_miss_share, phases: Vec::new() };
    let result =
        args.systems.iter().try_for_each(|system| args.measure_system(system, &mut report));
    print_report(&report, args.json).and(result)
}

impl fmt::Display for TierReport {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            output,
            "system       phase      fetches  over 5 ms  wait for store  reads that miss  to ideal  \
             fetch p99 ms  errors  SSD GB/day  downloads"
        )?;
        let format_ratio =
            |ratio: Option<f64>| ratio.map_or("-".into(), |ratio| format!("{ratio:.2}x"));
        for result in &self.phases {
            let total = &result.trial.run.total;
            writeln!(
                output,
                "{:12} {:10} {:7} {:9.3}% {:14.3}% {:15.4}% {:>9} {:13.2} {:7} {:11.0} {:>10}",
                result.system,
                result.phase,
                total.counts.fetches,
                result.slow_fetch_share * 100.0,
                result.store_reads_per_fetch.min(1.0) * 100.0,
                result.store_reads_per_present_row * 100.0,
                format_ratio(result.ideal_miss_ratio),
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
