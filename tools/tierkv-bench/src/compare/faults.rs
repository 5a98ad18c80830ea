//! `tierkv bench faults`: the latency of fetches through the endpoints while other nodes fail.

use std::fmt;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::ensure;
use clap::value_parser;
use humantime::parse_duration;
use rustix::process::{Pid, Signal, kill_process};
use serde::Serialize;
use serde_json::json;

use super::network_cut::NetworkCut;
use super::options::{CacheMode, MachineOptions};
use super::print_report;
use super::system::{Program, System};
use super::trial::{Experiment, Trial};
use crate::mixed::{OfferedLoad, TableSpec, Workload};
use crate::options::SizeRange;
use crate::resources::set_store_faults;
use crate::statistics::Counts;

/// A fault starts this long after its phase.
const FAULT_DELAY: Duration = Duration::from_secs(1);
/// The report gives the share of late fetches in this time after the fault.
const FAILOVER_DURATION: Duration = Duration::from_secs(2);
const STALL_DURATION: Duration = Duration::from_millis(50);
const STALL_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
enum Fault {
    /// One node gets SIGKILL
    Kill,
    /// One node gets SIGSTOP, so its connections stay open and silent
    Freeze,
    /// The firewall drops one node's packets, except those of the store. It needs root and `nft`
    CutOff,
    /// As `kill`, and the store fails from then on
    KillInOutage,
    FreezeInOutage,
    CutOffInOutage,
    /// Each node stops for 50 ms every 10 s
    Stalls,
    /// All nodes of the last zone get SIGSTOP
    Zone,
}

#[derive(Clone, Debug, clap::Args)]
pub struct FaultArgs {
    /// A tierkv system to measure, as for `compare`; repeat the option for several
    #[arg(long = "system", value_name = "SYSTEM", default_value = "tierkv")]
    systems: Vec<System>,
    /// The faults, each on a new cluster
    #[arg(long, value_enum, value_delimiter = ',', default_value = "kill,freeze,stalls")]
    faults: Vec<Fault>,
    /// The workload, as for `compare`
    #[arg(long, default_value_t = 0)]
    seed: u32,
    /// Limits the rows of each table
    #[arg(long, default_value_t = 1_000_000, value_parser = value_parser!(u32).range(1..=1 << 28))]
    rows: u32,
    /// Rows per fetch, N or MIN-MAX
    #[arg(long, default_value = "200")]
    fetch_width: SizeRange,
    /// Sizes of the caches. With `reference`, the SSD is 3 times the hot rows
    #[arg(long, value_enum, default_value = "ram")]
    caches: CacheMode,
    /// Reads and writes per second
    #[arg(long, default_value_t = 100_000, value_parser = value_parser!(u32).range(1..=100_000_000))]
    rate: u32,
    /// Length of an unreported phase, in which the replicas start and fill their caches
    #[arg(long, default_value = "40s", value_parser = parse_duration)]
    warm_up: Duration,
    /// Length of the phase without a fault, and of the one with it
    #[arg(long, default_value = "10s", value_parser = parse_duration)]
    duration: Duration,
    /// Print the results as JSON; the table goes to standard error
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    machine: MachineOptions,
}

#[derive(Serialize)]
struct FaultRun {
    system: String,
    fault: Fault,
    without_fault: Trial,
    with_fault: Trial,
}

#[derive(Serialize)]
struct FaultReport {
    runs: Vec<FaultRun>,
}

impl FaultArgs {
    fn create_workload(&self) -> Workload {
        let mut workload = Workload { fetch_width: self.fetch_width, ..Workload::draw(self.seed) };
        workload.backfill = None;
        for table in &mut workload.tables {
            table.row_count = table.row_count.min(TableSpec::round_row_count(self.rows.into()));
            table.hot_row_count = table.hot_row_count.min(table.row_count);
        }
        self.caches.restrict_hot_set(&mut workload);
        workload
    }

    /// Returns how many of the last nodes fail for good. They are no entry nodes.
    fn count_failed_nodes(&self, fault: Fault) -> u16 {
        match fault {
            Fault::Stalls => 0,
            Fault::Zone => self.machine.nodes / self.machine.zones,
            _ => 1,
        }
    }

    fn measure_fault(&self, system: &System, fault: Fault) -> anyhow::Result<FaultRun> {
        let (workload, failed_count) = (self.create_workload(), self.count_failed_nodes(fault));
        let mut sizes = self.caches.get_sizes(&workload);
        let has_hot_set = self.caches == CacheMode::Reference;
        sizes.disk_bytes *= if has_hot_set { 2.0 } else { 1.0 };
        let entry_nodes = Some(self.machine.nodes - failed_count);
        let machine = MachineOptions { entry_nodes, ..self.machine.clone() };
        let mut experiment = Experiment::start(system, workload, sizes, &machine)?;
        experiment.load_rows(has_hot_set)?;
        experiment.session.reopens_connections = true;
        let load = OfferedLoad {
            rate: self.rate.into(),
            duration: self.duration,
            stops_on_failure: false,
        };
        experiment.run_trial(OfferedLoad { duration: self.warm_up, ..load }, None)?;
        let without_fault = experiment.run_trial(load, None)?;

        let deployment = &mut experiment.deployment;
        let server_ids = deployment.list_server_ids();
        let store_url = deployment.get_store_url().expect("a tierkv system has a stand-in");
        let failed_nodes = deployment.detach_nodes(failed_count.into());
        let with_fault = std::thread::scope(|scope| {
            let injection = scope
                .spawn(|| self.inject_fault(fault, &server_ids, failed_count.into(), &store_url));
            let trial = experiment.run_trial(load, None);
            injection.join().expect("the injection panicked").and(trial)
        })?;
        drop(failed_nodes);
        experiment.deployment.wait_until_converged()?;
        experiment.verify_rows()?;
        Ok(FaultRun { system: system.label.clone(), fault, without_fault, with_fault })
    }

    /// Runs for as long as the phase with the fault.
    fn inject_fault(
        &self,
        fault: Fault,
        server_ids: &[Pid],
        failed_count: usize,
        store_url: &str,
    ) -> anyhow::Result<()> {
        let end_time = Instant::now() + self.duration;
        if fault == Fault::Stalls {
            let gap = (STALL_INTERVAL / server_ids.len() as u32).saturating_sub(STALL_DURATION);
            for &id in server_ids.iter().cycle().take_while(|_| Instant::now() < end_time) {
                sleep(gap / 2);
                kill_process(id, Signal::STOP)?;
                sleep(STALL_DURATION);
                kill_process(id, Signal::CONT)?;
                sleep(gap / 2);
            }
            return Ok(());
        }
        sleep(FAULT_DELAY);
        let failed_ids = &server_ids[server_ids.len() - failed_count..];
        let is_cut = matches!(fault, Fault::CutOff | Fault::CutOffInOutage);
        let _cut = is_cut.then(|| NetworkCut::start(failed_ids[0], store_url)).transpose()?;
        if matches!(fault, Fault::KillInOutage | Fault::FreezeInOutage | Fault::CutOffInOutage) {
            set_store_faults(store_url, &json!([{"fault": "unavailable"}]))?;
        }
        let is_kill = matches!(fault, Fault::Kill | Fault::KillInOutage);
        let signal = if is_kill { Signal::KILL } else { Signal::STOP };
        failed_ids.iter().filter(|_| !is_cut).try_for_each(|id| kill_process(*id, signal))?;
        sleep(end_time.saturating_duration_since(Instant::now()));
        set_store_faults(store_url, &json!([]))
    }
}

pub fn run_fault_scenario(args: &FaultArgs) -> anyhow::Result<()> {
    let MachineOptions { nodes, zones, direct, entry_nodes, .. } = args.machine;
    ensure!(args.duration > FAULT_DELAY, "--duration must exceed {FAULT_DELAY:?}");
    ensure!(!args.warm_up.is_zero(), "--warm-up must be positive");
    ensure!(nodes >= 3, "--nodes must be at least 3");
    ensure!(
        !args.faults.contains(&Fault::Zone) || (zones > 1 && nodes.is_multiple_of(zones)),
        "the fault `zone` needs --zones above 1, and --nodes must be a multiple of it"
    );
    let has_endpoints = |system: &System| {
        matches!(system.program, Program::Tierkv(_)) && !system.is_direct && !direct
    };
    ensure!(
        args.systems.iter().all(has_endpoints) && entry_nodes.is_none(),
        "this command starts tierkv nodes, and uses the endpoints of all that do not fail"
    );
    args.create_workload().validate()?;
    args.systems.iter().try_for_each(System::check_program)?;
    let mut runs = Vec::new();
    let result = args.faults.iter().try_for_each(|fault| {
        let mut measure = |system| args.measure_fault(system, *fault).map(|run| runs.push(run));
        args.systems.iter().try_for_each(&mut measure)
    });
    print_report(&FaultReport { runs }, args.json).and(result)
}

/// Returns the share of the fetches in [`FAILOVER_DURATION`] that failed or took over 50 ms.
fn compute_failover_late_share(trial: &Trial) -> f64 {
    let times = FAULT_DELAY.as_secs_f64()..(FAULT_DELAY + FAILOVER_DURATION).as_secs_f64();
    let mut counts = Counts::default();
    for interval in trial.run.intervals.iter().filter(|each| times.contains(&each.start_s)) {
        counts.merge(&interval.counts);
    }
    1.0 - counts.fetches_within_50ms as f64 / counts.fetches as f64
}

impl fmt::Display for FaultReport {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            output,
            "system   fault          p99 ms: before  during  worst second  slowest  \
             fetches  >50 ms  in first 2 s  failed  hedged before  won  refused"
        )?;
        for FaultRun { system, fault, without_fault, with_fault } in &self.runs {
            let (before, during) = (&without_fault.run.total, &with_fault.run.total);
            let seconds = with_fault.run.intervals.iter();
            let get_counter =
                |trial: &Trial, name| trial.usage.get_counter(&format!("server.{name}"));
            let counts = &during.counts;
            write!(
                output,
                "\n{system:8} {:14} {:14.2} {:7.2} {:13.2} {:8.1} {:8} {:7} {:12.2}% {:7} {:12.2}% {:4} {:8}",
                format!("{fault:?}"),
                before.fetch_latency.p99_ms,
                during.fetch_latency.p99_ms,
                seconds.map(|second| second.fetch_latency.p99_ms).fold(0.0, f64::max),
                counts.slowest_fetch_ms,
                counts.fetches,
                counts.fetches - counts.fetches_within_50ms,
                100.0 * compute_failover_late_share(with_fault),
                counts.failed_fetches,
                100.0 * get_counter(without_fault, "hedged_reads_total")
                    / before.counts.reads as f64,
                get_counter(with_fault, "hedged_reads_won_total"),
                get_counter(with_fault, "hedged_reads_refused_total"),
            )?;
        }
        Ok(())
    }
}
