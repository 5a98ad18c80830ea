//! `tierkv check`: black-box tests of the promises in `docs/reference/guarantees.md`, on real processes.
//!
//! The crate shares no code with the server. It uses only the command line, the wire protocol and the S3 stand-in.

#![forbid(unsafe_code)]

mod deployment;
mod erasure;
mod misreads;
mod nemesis;
mod recorder;
mod replica_reads;
mod report;
mod scenario;
mod store;
mod target;

use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use bytesize::ByteSize;
use clap::{ValueEnum, value_parser};
use humantime::parse_duration;
use tierkv_testkit::client::Credentials;
use tierkv_testkit::wait_until;

pub use crate::report::{Condition, Report};

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Scenario {
    /// P1-P8: record a history under node, network and store faults, and check it
    Faults,
    /// S1: the store is unreachable under a full write load
    Outage,
    /// S2: every node restarts with empty caches against a throttled store
    ColdStart,
    /// S3: compaction and garbage collection while nodes are killed at chosen store requests
    Churn,
    /// The time until a killed, paused or isolated node's slots are served again, and a rolling restart
    Failover,
    /// A cluster of --old-binary is upgraded node by node, under load through the endpoint
    Upgrade,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum OutageKind {
    /// Every request gets 503
    Unavailable,
    /// Every request hangs
    Timeout,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum ThrottleScope {
    /// Each key prefix has its own limit
    Prefix,
    /// Each of the 16 groups of table prefixes with the same first character has its own limit
    Partition,
    /// One limit for the whole bucket
    Bucket,
}

/// Options without a listed default take the scenario's full scale; docs/design/testing.md lists the values.
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    #[arg(long, value_enum, default_value = "faults")]
    pub scenario: Scenario,
    /// Length of the faults, the outage or the measurement
    #[arg(long, value_parser = parse_duration)]
    pub duration: Option<Duration>,
    /// Seeds the fault schedule [default: random]
    #[arg(long)]
    pub seed: Option<u64>,
    /// Write on the direct ports, as the tools do, instead of through the endpoints and shard ports
    #[arg(long)]
    pub direct: bool,
    /// The default; accepted for scripts of release 0.2.0
    #[arg(long, hide = true, conflicts_with = "direct")]
    pub through_endpoint: bool,
    /// Print the report as JSON
    #[arg(long)]
    pub json: bool,
    /// Parent of the run's directory, which holds logs and evidence and is kept only after a failure [default: the
    /// system's temporary directory]
    #[arg(long)]
    pub dir: Option<PathBuf>,

    /// Number of nodes to start
    #[arg(long, value_parser = value_parser!(u16).range(1..=1000), help_heading = "Own cluster")]
    pub nodes: Option<u16>,
    /// Number of namespaces [default: 3 per node]
    #[arg(long, help_heading = "Own cluster")]
    pub namespaces: Option<u16>,
    /// The cluster's erase_block: 0s, or at least a day [default: 7d]
    #[arg(long, value_name = "DURATION", help_heading = "Own cluster")]
    pub erase_block: Option<String>,
    /// First port to try; PORT+1000 to PORT+4000 are used too [default: random]
    #[arg(long, value_parser = value_parser!(u16).range(1024..60000), help_heading = "Own cluster")]
    pub port: Option<u16>,
    /// Latency profile of the S3 stand-in
    #[arg(long, default_value = "s3", help_heading = "Own cluster")]
    pub latency: String,
    /// Extra argument for `tierkv serve`, such as --node-arg=--threads=4; repeatable
    #[arg(long, allow_hyphen_values = true, help_heading = "Own cluster")]
    pub node_arg: Vec<String>,
    /// The tierkv binary to test [default: this one]
    #[arg(long, help_heading = "Own cluster")]
    pub binary: Option<PathBuf>,
    /// The tierkv binary of the previous release, which initializes and starts the cluster in the upgrade
    #[arg(long, required_if_eq("scenario", "upgrade"), help_heading = "Own cluster")]
    pub old_binary: Option<PathBuf>,

    /// The direct port of every node of a running test cluster, separated by commas. Each endpoint must be at
    /// PORT+3000. No process is started or stopped
    #[arg(
        long,
        value_name = "HOST:PORT",
        value_delimiter = ',',
        help_heading = "Existing cluster"
    )]
    pub address: Vec<String>,
    /// URL of that cluster's S3 stand-in, into which faults are injected. Behind a router, list each stand-in,
    /// separated by commas
    #[arg(long, value_name = "URL", requires = "address", help_heading = "Existing cluster")]
    pub store_endpoint: Option<String>,
    #[command(flatten, next_help_heading = "Existing cluster")]
    pub credentials: Credentials,

    /// Inject only these faults, separated by commas [default: all]
    #[arg(long, value_enum, value_delimiter = ',', help_heading = "Scenario faults")]
    pub faults: Vec<nemesis::Fault>,
    /// How far from its TTL a key may expire; raise it if clocks jump
    #[arg(long, default_value = "1s", value_parser = parse_duration, help_heading = "Scenario faults")]
    pub clock_tolerance: Duration,
    /// The nodes' erasure deadline. With an existing cluster and no value, receipts need not complete
    #[arg(long, value_parser = parse_duration, help_heading = "Scenario faults")]
    pub erasure_deadline: Option<Duration>,
    /// Write the whole history to this file as JSON Lines
    #[arg(long, help_heading = "Scenario faults")]
    pub history_file: Option<PathBuf>,

    /// Row reads per second
    #[arg(long, help_heading = "Other scenarios")]
    pub read_rate: Option<u64>,
    /// Writes per second
    #[arg(long, help_heading = "Other scenarios")]
    pub write_rate: Option<u64>,
    /// Value bytes per row
    #[arg(long, default_value_t = 1024, value_parser = value_parser!(u64).range(16..=1 << 20), help_heading = "Other scenarios")]
    pub row_size: u64,
    /// Number of rows
    #[arg(long, value_parser = value_parser!(u32).range(1000..=500_000_000), help_heading = "Other scenarios")]
    pub keys: Option<u32>,
    /// Load generator threads
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u32).range(1..), help_heading = "Other scenarios")]
    pub threads: u32,
    /// Reads in flight while rows are warmed or read back. Raise it on separate machines, where the last read takes longest
    #[arg(long, default_value_t = 1024, value_parser = value_parser!(u32).range(1..), help_heading = "Other scenarios")]
    pub sweep_concurrency: u32,
    /// How the store fails in the outage
    #[arg(long, value_enum, default_value = "unavailable", help_heading = "Other scenarios")]
    pub outage: OutageKind,
    /// The nodes' write queue limit in the outage
    #[arg(long, default_value = "1GB", help_heading = "Other scenarios")]
    pub write_queue_limit: ByteSize,
    /// What the store's GET limit applies to in the cold start
    #[arg(long, value_enum, default_value = "prefix", help_heading = "Other scenarios")]
    pub throttle: ThrottleScope,
    /// The store's limit on GETs per second in the cold start
    #[arg(long, default_value_t = 3500, help_heading = "Other scenarios")]
    pub get_limit: u32,
}

/// Runs the scenario and prints its report. Fails if any condition was not met.
pub fn run(args: &Args) -> anyhow::Result<()> {
    let report = run_scenario(args)?;
    let text = if args.json { serde_json::to_string_pretty(&report)? } else { report.to_string() };
    writeln!(std::io::stdout(), "{text}")?;
    ensure!(
        report.is_passed(),
        "the check failed; logs and evidence are in {}",
        report.directory.display()
    );
    Ok(())
}

/// An error means that the check could not start. A check that stops halfway has a failed condition instead.
pub fn run_scenario(args: &Args) -> anyhow::Result<Report> {
    ensure!(
        args.old_binary.is_none() || args.scenario == Scenario::Upgrade,
        "--old-binary needs --scenario upgrade"
    );
    let parent = args.dir.clone().unwrap_or_else(std::env::temp_dir);
    std::fs::create_dir_all(&parent)?;
    let directory = tempfile::Builder::new().prefix("tierkv-check-").tempdir_in(parent)?.keep();
    let mut report =
        Report::new(args.seed.unwrap_or_else(|| rand::random::<u32>().into()), directory);
    report.log_progress(format_args!(
        "seed {}, directory {}",
        report.seed,
        report.directory.display()
    ));
    let result = match args.scenario {
        Scenario::Faults => scenario::faults::run(args, &mut report),
        Scenario::Outage => scenario::outage::run(args, &mut report),
        Scenario::ColdStart => scenario::cold_start::run(args, &mut report),
        Scenario::Churn => scenario::churn::run(args, &mut report),
        Scenario::Failover => scenario::failover::run(args, &mut report),
        Scenario::Upgrade => scenario::upgrade::run(args, &mut report),
    };
    if let Err(error) = result {
        report.require("the scenario runs to its end", false, format!("{error:#}"));
    }
    if report.is_passed() {
        std::fs::remove_dir_all(&report.directory)?;
    }
    Ok(report)
}

/// Runs a closure when it is dropped, so that an early return still stops the threads of a scope.
struct DropGuard<F: FnMut()>(F);

impl<F: FnMut()> Drop for DropGuard<F> {
    fn drop(&mut self) {
        self.0();
    }
}
