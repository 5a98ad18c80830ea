//! `tierkv bench`: the fraud-scoring job against any Redis-protocol server or cluster, with every answer checked.
//!
//! The crate shares no code with the server. `tools/tierkv-bench/README.md` describes the workload and the checks.

mod arrivals;
mod compare;
mod dataset;
mod earlier_writes;
mod endpoints;
mod generated;
mod generator;
mod mixed;
pub mod options;
mod oracle;
mod phase;
mod pool;
pub mod report;
mod request;
pub mod resources;
mod sampler;
mod socket;
pub mod statistics;
mod sweep;
mod time_slots;
pub mod topology;
mod tracker;
mod traffic;
mod worker;

use std::io::Write;

use anyhow::ensure;
use tierkv_testkit::{client, resp};

use crate::client::resolve_address;
pub use crate::dataset::get_row_key;
pub use crate::generator::Generator;
use crate::options::{DataOptions, GeneratorOptions, TrafficOptions};
pub use crate::phase::PhaseReport;
use crate::report::Report;
use crate::resources::ResourceSample;
use crate::statistics::Summary;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Phase {
    /// Write every row
    Load,
    /// Read every row except the cold ones
    Warm,
    /// Measure the job
    Run,
    /// Read back every row that the run wrote
    Verify,
}

#[derive(Clone, Debug, clap::Subcommand)]
enum Command {
    /// Start tierkv and its peers in turn, and find the capacity of each on seeded mixed workloads
    Compare(compare::CompareArgs),
    /// Start tierkv with a hot set that fits its SSD, and count the fetches that wait for the store
    Tiers(compare::TierArgs),
    /// Start tierkv, and compare the latency of fetches with and without an unthrottled backfill
    Backfill(compare::BackfillArgs),
    /// Start tierkv, and measure fetches while nodes are killed, frozen or stalled
    Faults(compare::FaultArgs),
    /// Start tierkv, and measure a hot key, an overload or many connections
    Stress(compare::StressArgs),
}

/// Runs the fraud-scoring job against a Redis-protocol server or cluster, and checks every answer.
#[derive(Clone, Debug, clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    /// Endpoints of one cluster, separated by commas, over which the load is spread. With a direct port, each
    /// request goes to its owner instead [default: all endpoints of `tierkv dev`]
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
    pub address: Vec<String>,
    /// Phases to execute, separated by commas
    #[arg(long, value_enum, value_delimiter = ',', default_value = "load,run,verify")]
    pub phases: Vec<Phase>,
    /// URL of the S3 stand-in, to report object-store requests
    #[arg(long, value_name = "URL")]
    pub store_endpoint: Option<String>,
    /// Do not wait for the writes of earlier runs, which takes minutes with 1,000 nodes. Safe if those had no errors
    #[arg(long)]
    pub skip_write_barrier: bool,
    /// Print the report, with its time series, as JSON
    #[arg(long)]
    pub json: bool,
    /// Print no progress lines on standard error
    #[arg(long)]
    pub quiet: bool,
    #[command(flatten)]
    pub data: DataOptions,
    #[command(flatten)]
    pub traffic: TrafficOptions,
    #[command(flatten)]
    pub generator: GeneratorOptions,
}

/// Runs the benchmark and prints its report. Fails if any answer was wrong.
pub fn run(args: Args) -> anyhow::Result<()> {
    match &args.command {
        Some(Command::Compare(args)) => compare::run_comparison(args),
        Some(Command::Tiers(args)) => compare::run_tier_scenario(args),
        Some(Command::Faults(args)) => compare::run_fault_scenario(args),
        Some(Command::Backfill(args)) => compare::run_backfill_scenario(args),
        Some(Command::Stress(args)) => compare::run_stress_scenario(args),
        None => run_job(&args),
    }
}

fn run_job(args: &Args) -> anyhow::Result<()> {
    let report = run_benchmark(args)?;
    let text = if args.json { serde_json::to_string_pretty(&report)? } else { report.to_string() };
    writeln!(std::io::stdout(), "{text}")?;
    if args.json {
        for example in report.iterate_phases().flat_map(|phase| &phase.wrong_answer_examples) {
            eprintln!("wrong answer: {example}");
        }
    }
    let hint = if report.load.is_none() {
        "; were the rows loaded with the same data set options?"
    } else {
        ""
    };
    ensure!(report.wrong_answers == 0, "{} answers were wrong{hint}", report.wrong_answers);
    let run_counts = report.run.map(|run| run.total.counts).unwrap_or_default();
    let has_errors = !run_counts.read_errors.is_empty() || !run_counts.write_errors.is_empty();
    ensure!(
        !has_errors || run_counts.reads + run_counts.writes > 0,
        "every request of the run failed"
    );
    Ok(())
}

pub fn run_benchmark(args: &Args) -> anyhow::Result<Report> {
    let has_phase = |phase| args.phases.contains(&phase);
    ensure!(
        args.generator.generator_count == 1 || !(has_phase(Phase::Load) && has_phase(Phase::Run)),
        "with --generator-count above 1, finish --phases load in every process before starting --phases run"
    );
    args.traffic.validate(&args.data)?;
    let seeds = match &args.address[..] {
        [] => endpoints::list_dev_endpoints(&args.generator.credentials)?,
        addresses => {
            addresses.iter().map(|address| resolve_address(address)).collect::<Result<_, _>>()?
        }
    };
    let generator = Generator::connect(&seeds, args.data.clone(), args.generator.clone())?;
    let initial_nodes = generator.topology.get_topology().nodes.clone();
    if !args.skip_write_barrier {
        earlier_writes::wait_for_earlier_writes(&initial_nodes, &args.generator.credentials);
    }
    let create_observer = |name: &'static str| {
        move |interval: &Summary| {
            if !args.quiet {
                eprintln!("{name:6} {interval}");
            }
        }
    };
    let load = has_phase(Phase::Load)
        .then(|| generator.load_rows(&mut create_observer("load")))
        .transpose()?;
    let warm = has_phase(Phase::Warm)
        .then(|| generator.warm_rows(&mut create_observer("warm")))
        .transpose()?;
    let nodes = generator.topology.get_topology().nodes.clone();
    let (mut run, mut resources) = (None, None);
    if has_phase(Phase::Run) {
        let collect_sample = || {
            ResourceSample::collect(
                &nodes,
                &args.generator.credentials,
                args.store_endpoint.as_deref(),
            )
        };
        let before = collect_sample()?;
        let phase = run.insert(generator.run_traffic(&args.traffic, &mut create_observer("run"))?);
        resources = Some(collect_sample()?.compute_usage(&before, &phase.total));
    }
    let verify = has_phase(Phase::Verify)
        .then(|| generator.verify_rows(&mut create_observer("verify")))
        .transpose()?;
    let mut report = Report {
        data: args.data.clone(),
        traffic: args.traffic.clone(),
        generator: args.generator.clone(),
        node_count: nodes.len(),
        wrong_answers: 0,
        resources,
        load,
        warm,
        run,
        verify,
    };
    report.wrong_answers =
        report.iterate_phases().map(|phase| phase.total.counts.wrong_answers).sum();
    Ok(report)
}
