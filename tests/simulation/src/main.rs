//! Runs a range of seeds on several threads, and prints every failure and the totals.

#![forbid(unsafe_code)]

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use clap::Parser;
use parking_lot::Mutex;
use tierkv_simulation::nemesis::FaultKind;
use tierkv_simulation::parameters::Parameters;
use tierkv_simulation::request_path::{Workload, run_workload};
use tierkv_simulation::{Report, run_random_scenario, run_scenario};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs simulated clusters under random faults. Exits non-zero if a seed fails.
///
/// Set SIMULATION_TRACE to `info`, `debug` or `trace` to print the events of each run.
#[derive(Parser)]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// The number of seeds.
    #[arg(long, default_value_t = 1)]
    count: u64,
    #[arg(long, default_value_t = 1)]
    threads: usize,
    /// Disables the protocol rule with this flag.
    #[arg(long)]
    bug: Option<String>,
    /// Injects these kinds of faults, instead of those that each seed draws.
    #[arg(long, value_delimiter = ',')]
    faults: Option<Vec<FaultKind>>,
    /// Runs bulk ingests in every seed, instead of one in five.
    #[arg(long)]
    ingests: bool,
    /// Uses the default `erase_block` instead of 0s.
    #[arg(long)]
    erase_blocks: bool,
    /// Adds clients of sorted sets, sets, lists and wide hashes.
    #[arg(long)]
    collections: bool,
    /// Adds scheduled snapshots, and a client that takes, exports and restores snapshots.
    #[arg(long)]
    snapshots: bool,
    /// The same, with Lua scripts and HyperLogLogs.
    #[arg(long)]
    scripts: bool,
    /// Uses at least three nodes, and starts their replicas before the clients and the faults.
    #[arg(long)]
    replicas: bool,
    /// Merges logs instead of flushing them whenever a row has been edited.
    #[arg(long)]
    merged_logs: bool,
    /// Runs the black-box workload of the request path instead.
    #[arg(long, conflicts_with_all = ["faults", "ingests", "erase_blocks", "collections"])]
    request_path: bool,
    /// Runs each seed twice, and fails if the runs differ.
    #[arg(long)]
    replay: bool,
    /// Prints the number of seeds that reached each probe.
    #[arg(long)]
    probes: bool,
}

const PROGRESS_INTERVAL: u64 = 20_000;

#[derive(Default)]
struct Totals {
    seed_count: u64,
    failure_count: u64,
    request_count: u64,
    poll_count: u64,
    simulated_time: Duration,
    seed_counts_by_probe: BTreeMap<String, u64>,
}

impl Totals {
    fn add_report(&mut self, seed: u64, report: Report, is_replay_equal: bool) {
        if let Some(failure) = &report.failure {
            println!("seed {seed}: {failure}");
        } else if !is_replay_equal {
            println!("seed {seed}: the replay differs");
        }
        self.seed_count += 1;
        self.failure_count += u64::from(report.failure.is_some() || !is_replay_equal);
        self.request_count += report.request_count;
        self.poll_count += report.poll_count;
        self.simulated_time += report.simulated_time;
        if self.seed_count.is_multiple_of(PROGRESS_INTERVAL) {
            eprintln!("progress: {} seeds, {} failed", self.seed_count, self.failure_count);
        }
        for name in report.probe_counts.into_keys() {
            *self.seed_counts_by_probe.entry(name).or_default() += 1;
        }
    }
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let bug = arguments.bug.map(|name| &*name.leak());
    let run_seed = |seed| {
        if arguments.request_path {
            let workload = Workload::draw(seed);
            let workload = if arguments.replicas { workload.with_hedges(seed) } else { workload };
            return run_workload(seed, workload, bug);
        }
        let mut parameters = Parameters::draw(seed);
        parameters.fault_kinds = arguments.faults.clone().unwrap_or(parameters.fault_kinds);
        parameters.has_ingests |= arguments.ingests;
        if arguments.erase_blocks {
            parameters = parameters.with_erase_blocks(seed);
        }
        if arguments.snapshots {
            parameters = parameters.with_snapshots();
        }
        if arguments.scripts {
            parameters = parameters.with_scripts();
        }
        if arguments.replicas {
            parameters = parameters.with_replicas();
        }
        if arguments.merged_logs {
            parameters = parameters.with_merged_logs();
        }
        if arguments.collections {
            parameters = parameters.with_collections();
        }
        run_scenario(seed, parameters, bug, run_random_scenario)
    };
    let (next_seed, end_seed) =
        (AtomicU64::new(arguments.first), arguments.first + arguments.count);
    let (totals, start_time) = (Mutex::new(Totals::default()), Instant::now());
    std::thread::scope(|scope| {
        for _ in 0..arguments.threads {
            scope.spawn(|| {
                let seeds = std::iter::repeat_with(|| next_seed.fetch_add(1, Ordering::Relaxed));
                for seed in seeds.take_while(|seed| *seed < end_seed) {
                    let report = run_seed(seed);
                    let is_replay_equal = !arguments.replay || run_seed(seed) == report;
                    totals.lock().add_report(seed, report, is_replay_equal);
                }
            });
        }
    });

    let totals = totals.into_inner();
    for (name, count) in totals.seed_counts_by_probe.iter().filter(|_| arguments.probes) {
        println!("probe {name} {count}");
    }
    println!(
        "total seeds {} failed {} requests {} polls {} simulated_seconds {} wall_seconds {:.1}",
        totals.seed_count,
        totals.failure_count,
        totals.request_count,
        totals.poll_count,
        totals.simulated_time.as_secs(),
        start_time.elapsed().as_secs_f64(),
    );
    ExitCode::from(u8::from(totals.failure_count > 0))
}
