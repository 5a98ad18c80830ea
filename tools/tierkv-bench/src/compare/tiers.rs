//! `tierkv bench tiers`: how close fetches come to the disk's roofline with the reference caches, and
//! how many wait for the store.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use clap::value_parser;
use humantime::parse_duration;
use rustix::process::{Signal, kill_process};
use serde_json::Value;

use super::deployment::Deployment;
use super::options::{CacheMode, MachineOptions, REFERENCE_DISK_SHARE};
use super::print_report;
use super::roofline::{FetchPattern, Roofline, RooflineResult};
use super::system::{Program, System};
use super::tier_report::{PhaseResult, TierReport};
use super::trial::{Experiment, Trial};
use crate::mixed::{Backfill, OfferedLoad, TableSpec, Workload};
use crate::options::{RowType, SizeRange};

const FIELD_COUNT: usize = 8;
const BACKFILL_PIPELINE_LENGTH: usize = 100;
/// The requests that a backfill keeps in flight for each node.
const BACKFILL_PENDING_COUNT: usize = 8192;

const FAILOVER_PHASE: &str = "failover";
const STALL_PHASE: &str = "stall";
/// A stall starts after this fraction of its phase.
const STALL_DELAY_DIVISOR: u32 = 4;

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
    /// Multiply the SSD caches by this, with the same data. At 2, they are 3 times the hot rows, and
    /// hold the standbys' copies
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0)]
    ssd_scale: f64,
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
    /// Send fetches all the time, instead of in turns with the disk roofline
    #[arg(long)]
    no_roofline: bool,
    /// Then repeat the backfill, stall all nodes' disk operations for DURATION during it, and run as
    /// many phases as before the first backfill
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    disk_stall: Option<Duration>,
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

    fn count_phases(&self) -> u32 {
        let stall_phase_count = self.disk_stall.map_or(0, |_| 1 + self.steady_phases);
        self.steady_phases * (1 + self.list_faults().count() as u32) + 2 + stall_phase_count
    }

    fn compute_ideal_miss_share(&self, table: &TableSpec) -> f64 {
        let cached_count = (self.get_cached_row_count(table) * self.ssd_scale) as u32;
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
            * f64::from(self.count_phases());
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
    fn run_traffic(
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

    /// Returns `None` where the ratios would mean nothing, because fetches wait for the store by design
    /// or the system's disk reads are unknown, and where the machine cannot run the roofline.
    fn create_roofline(
        &self,
        system: &System,
        deployment: &Deployment,
        row_bytes: usize,
    ) -> Option<Roofline> {
        let has_misses = self.all_rows || !self.turnover_period.is_zero();
        if self.no_roofline || has_misses || !matches!(system.program, Program::Tierkv(_)) {
            return None;
        }
        let rows_per_second = self.get_total_rate(self.read_rate);
        let pattern = FetchPattern { rows_per_second, width: self.fetch_width, row_bytes };
        let byte_count = self.ssd_size.0 as usize * usize::from(self.machine.nodes);
        Roofline::create(&self.machine, deployment, byte_count, pattern)
            .inspect_err(|error| {
                eprintln!("warning: no roofline, which needs io_uring and direct I/O: {error:#}")
            })
            .ok()
    }

    fn measure_system(&self, system: &System, report: &mut TierReport) -> anyhow::Result<()> {
        let (workload, backfill_rows) = self.create_workload();
        let backfill_count = self.get_cached_row_count(&workload.tables[0]) * self.backfill_size;
        let row_bytes = workload.tables[0].get_row_bytes() as usize;
        let (mut sizes, mut system) = (CacheMode::Reference.get_sizes(&workload), system.clone());
        sizes.disk_bytes *= self.ssd_scale;
        let create_flag =
            |stall: Duration| format!("--disk-stall-on-signal={}ms", stall.as_millis());
        system.flags.extend(self.disk_stall.map(create_flag));
        let mut experiment = Experiment::start(&system, workload, sizes, &self.machine)?;
        let roofline = self.create_roofline(&system, &experiment.deployment, row_bytes);
        // Reading all rows would not warm a cache that they do not fit; the first phases do that.
        experiment.load_rows(!self.all_rows)?;
        let mut run = Run { args: self, system, experiment, roofline, backfill_rows, report };
        for number in 1..=self.steady_phases {
            run.measure_phase(&format!("steady-{number}"), 0.0)?;
        }
        if backfill_count > 0.0 {
            run.measure_backfill("backfill", backfill_count)?;
            run.measure_phase("after", 0.0)?;
        }
        // A fault meets the whole read rate. Deleting the roofline's files now would delay fetches.
        let _roofline = run.roofline.take();
        if self.disk_stall.is_some() {
            run.measure_backfill(STALL_PHASE, backfill_count)?;
            for number in 1..=self.steady_phases {
                run.measure_phase(&format!("recovery-{number}"), 0.0)?;
            }
        }
        for (name, inject_fault) in self.list_faults() {
            inject_fault(&mut run.experiment.deployment)?;
            for number in 1..=self.steady_phases {
                run.measure_phase(&format!("{name}-{number}"), 0.0)?;
                run.get_last_result().download_ratio =
                    compute_download_ratio(&run.experiment.deployment.fetch_statuses())
                        .filter(|_| name != FAILOVER_PHASE);
            }
        }
        run.experiment.verify_rows()
    }
}

/// The phases of one system.
struct Run<'a> {
    args: &'a TierArgs,
    system: System,
    experiment: Experiment,
    roofline: Option<Roofline>,
    backfill_rows: Range<u32>,
    report: &'a mut TierReport,
}

impl Run<'_> {
    fn get_last_result(&mut self) -> &mut PhaseResult {
        self.report.phases.last_mut().expect("a phase was measured")
    }

    /// Runs the phase `name`, and further ones until `backfill_count` rows are written.
    fn measure_backfill(&mut self, mut name: &str, mut backfill_count: f64) -> anyhow::Result<()> {
        loop {
            self.measure_phase(name, backfill_count)?;
            let deferred_count =
                self.get_last_result().trial.run.total.counts.deferred_writes as f64;
            if deferred_count == 0.0 {
                return Ok(());
            }
            ensure!(deferred_count < backfill_count, "the backfill made no progress in one phase");
            (name, backfill_count) = ("backfill", deferred_count);
        }
    }

    fn measure_phase(&mut self, name: &str, backfill_count: f64) -> anyhow::Result<()> {
        let measurements = self.run_phase(backfill_count, name == STALL_PHASE)?;
        let result =
            PhaseResult::new(&self.system, name.into(), measurements, self.report.ideal_miss_share);
        self.report.phases.push(result);
        Ok(())
    }

    fn run_phase(
        &mut self,
        backfill_count: f64,
        has_stall: bool,
    ) -> anyhow::Result<(Trial, Option<RooflineResult>)> {
        let Self { args, experiment, roofline, backfill_rows, .. } = self;
        let (server_ids, duration) = (experiment.deployment.list_server_ids(), args.duration);
        let start_stall = || {
            std::thread::sleep(duration / STALL_DELAY_DIVISOR);
            server_ids.iter().try_for_each(|id| kill_process(*id, Signal::USR1))
        };
        let run_traffic = |experiment: &mut _| {
            args.run_traffic(experiment, backfill_rows.clone(), backfill_count)
        };
        std::thread::scope(|scope| {
            let stall_thread = has_stall.then(|| scope.spawn(start_stall));
            let measurements = match roofline {
                Some(roofline) => roofline.run_in_turns(experiment, duration, run_traffic)?,
                None => (run_traffic(experiment)?, None),
            };
            let stall =
                stall_thread.map(|thread| thread.join().expect("the stall's thread panicked"));
            stall.transpose().context("cannot start the disk stall")?;
            Ok(measurements)
        })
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
    ensure!((0.1..=100.0).contains(&args.ssd_scale), "--ssd-scale must be from 0.1 to 100");
    if let Some(stall) = args.disk_stall {
        ensure!(stall <= args.duration / 2, "--disk-stall must be at most half of --duration");
        ensure!(
            args.systems.iter().all(|system| matches!(system.program, Program::Tierkv(_))),
            "--disk-stall needs tierkv nodes that this command starts"
        );
    }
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
