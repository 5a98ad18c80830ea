//! `tierkv bench tiers`: how many fetches wait for the store with the reference caches.

use std::fmt;
use std::time::Duration;

use anyhow::ensure;
use bytesize::ByteSize;
use clap::value_parser;
use humantime::parse_duration;
use serde::Serialize;

use super::options::{CacheMode, MachineOptions, REFERENCE_DISK_SHARE};
use super::print_report;
use super::system::System;
use super::trial::{Experiment, Trial};
use crate::mixed::{Backfill, OfferedLoad, TableSpec, Workload};
use crate::options::{RowType, SizeRange};

const FIELD_COUNT: usize = 8;
const BACKFILL_PIPELINE_LENGTH: usize = 100;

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
    ssd_written_bytes_per_node_and_day: f64,
    trial: Trial,
}

#[derive(Serialize)]
struct TierReport {
    workload: Workload,
    /// The share of reads of present rows that miss a cache of the most popular rows. It is 0 if the
    /// hot set fits, and does not include the first read of a row that has become popular.
    ideal_miss_share: f64,
    phases: Vec<PhaseResult>,
}

impl PhaseResult {
    fn new(system: &System, phase: String, trial: Trial) -> Self {
        let (usage, counts) = (&trial.usage, &trial.run.total.counts);
        let store_read_count = usage.get_counter("tree.block_fetches_total")
            + usage.get_counter("tree.metadata_fetches_total")
            - usage.get_counter("tree.non_read_fetches_total");
        let node_days = usage.server_cores.len() as f64 * trial.run.total.duration_s / 86_400.0;
        Self {
            system: system.label.clone(),
            phase,
            slow_fetch_share: (counts.fetches - counts.fetches_within_5ms) as f64
                / counts.fetches as f64,
            store_reads_per_fetch: store_read_count / counts.fetches as f64,
            store_reads_per_present_row: store_read_count
                / (counts.reads - counts.absent_reads) as f64,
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

    /// Returns the workload of the steady phases, and the rows of the backfill.
    fn create_workload(&self) -> (Workload, std::ops::Range<u32>) {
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
            * f64::from(self.steady_phases + 2);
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

    fn measure_system(
        &self,
        system: &System,
        results: &mut Vec<PhaseResult>,
    ) -> anyhow::Result<()> {
        let (workload, backfill_rows) = self.create_workload();
        let (read_rate, update_rate) =
            (self.get_total_rate(self.read_rate), self.get_total_rate(self.write_rate));
        let mut phases: Vec<_> =
            (1..=self.steady_phases).map(|number| (format!("steady-{number}"), 0.0)).collect();
        if self.backfill_size > 0.0 {
            let row_count = self.get_cached_row_count(&workload.tables[0]) * self.backfill_size;
            phases.extend([
                ("backfill".into(), row_count / self.duration.as_secs_f64()),
                ("after".into(), 0.0),
            ]);
        }
        let sizes = CacheMode::Reference.get_sizes(&workload);
        let mut experiment = Experiment::start(system, workload, sizes, &self.machine)?;
        // Reading all rows would not warm a cache that they do not fit; the first phases do that.
        experiment.load_rows(!self.all_rows)?;
        for (phase, backfill_rate) in phases {
            let write_rate = update_rate + backfill_rate;
            let backfill = (backfill_rate > 0.0).then(|| Backfill {
                table_index: 0,
                rows: backfill_rows.clone(),
                share: backfill_rate / write_rate,
                pipeline_length: BACKFILL_PIPELINE_LENGTH,
            });
            experiment.session.set_writes(write_rate / read_rate, backfill)?;
            let load = OfferedLoad {
                rate: read_rate + write_rate,
                duration: self.duration,
                stops_on_failure: false,
            };
            results.push(PhaseResult::new(system, phase, experiment.run_trial(load, None)?));
        }
        experiment.verify_rows()
    }
}

pub fn run_tier_scenario(args: &TierArgs) -> anyhow::Result<()> {
    ensure!(!args.duration.is_zero(), "--duration must be positive");
    ensure!((0.0..=100.0).contains(&args.backfill_size), "--backfill-size must be from 0 to 100");
    let (workload, _) = args.create_workload();
    workload.validate()?;
    args.systems.iter().try_for_each(System::check_program)?;
    eprintln!("{workload}");
    let table = &workload.tables[0];
    let sum_weights = |first_rank| {
        (first_rank..=table.hot_row_count)
            .fold(0.0, |sum, rank| sum + f64::from(rank).powf(-table.skew))
    };
    let ideal_miss_share =
        sum_weights(args.get_cached_row_count(table) as u32 + 1) / sum_weights(1);
    let mut phases = Vec::new();
    let result =
        args.systems.iter().try_for_each(|system| args.measure_system(system, &mut phases));
    print_report(&TierReport { workload, ideal_miss_share, phases }, args.json).and(result)
}

impl fmt::Display for TierReport {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            output,
            "system       phase      fetches  over 5 ms  store reads per fetch    per row  fetch p99 ms  \
             errors  SSD GB/day"
        )?;
        for result in &self.phases {
            let total = &result.trial.run.total;
            writeln!(
                output,
                "{:12} {:9} {:8} {:9.3}% {:21.3}% {:9.4}% {:13.2} {:7} {:11.0}",
                result.system,
                result.phase,
                total.counts.fetches,
                result.slow_fetch_share * 100.0,
                result.store_reads_per_fetch * 100.0,
                result.store_reads_per_present_row * 100.0,
                total.fetch_latency.p99_ms,
                total
                    .counts
                    .read_errors
                    .values()
                    .chain(total.counts.write_errors.values())
                    .sum::<u64>(),
                result.ssd_written_bytes_per_node_and_day / 1e9,
            )?;
        }
        write!(
            output,
            "a cache of the most popular rows would miss {:.4}% per row",
            self.ideal_miss_share * 100.0
        )
    }
}
