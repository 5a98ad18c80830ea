//! `tierkv bench stress`: loads that test one limit of the request path each.

mod connections;
mod hot_key;
mod overload;

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use anyhow::ensure;
use clap::value_parser;
use humantime::parse_duration;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::Serialize;
use tierkv_testkit::process::pin_current_thread;

use super::deployment::Deployment;
use super::options::{CacheSizes, MachineOptions};
use super::print_report;
use super::system::System;
use crate::Generator;
use crate::options::{DataOptions, GeneratorOptions, RowType, TrafficOptions, get_default_options};
use crate::topology::TopologyWatcher;

const FETCH_WIDTH: usize = 200;
const CACHE_SIZES: CacheSizes = CacheSizes { ram_bytes: None, disk_bytes: 1e9 };

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Scenario {
    /// 100 connections increment one key 2,000 times a second
    HotKey,
    /// Fetches of 200 rows arrive at five times their closed-loop throughput
    Overload,
    /// 9,990 connections to one node each keep a fetch of 200 rows in flight
    Connections,
}

#[derive(Clone, Debug, clap::Args)]
pub struct StressArgs {
    scenario: Scenario,
    /// A system to measure, as for `compare`; repeat the option for several
    #[arg(long = "system", value_name = "SYSTEM", default_value = "tierkv")]
    systems: Vec<System>,
    /// Alternating runs of each system
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u32).range(1..))]
    runs: u32,
    /// Length of the load
    #[arg(long, default_value = "10s", value_parser = parse_duration)]
    duration: Duration,
    /// A command that runs during the scenario, as for `compare`
    #[arg(long, value_name = "COMMAND")]
    profile: Option<String>,
    /// Print the results as JSON; the text goes to standard error
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    machine: MachineOptions,
}

type Figures = BTreeMap<&'static str, f64>;

#[derive(Serialize)]
struct StressRun {
    system: String,
    #[serde(flatten)]
    figures: Figures,
}

#[derive(Serialize)]
struct StressReport {
    runs: Vec<StressRun>,
}

impl fmt::Display for StressReport {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (index, StressRun { system, figures }) in self.runs.iter().enumerate() {
            write!(output, "{}{system:14}", if index > 0 { "\n" } else { "" })?;
            for (name, value) in figures {
                write!(output, " {name}={}", (value * 100.0).round() / 100.0)?;
            }
        }
        Ok(())
    }
}

/// Loads short strings. The generator opens up to `connection_count` connections to each node.
fn create_loaded_generator(
    deployment: &Deployment,
    connection_count: u32,
) -> anyhow::Result<Generator> {
    let threads = deployment.cpus.generator.len() as u32;
    let data =
        DataOptions { row_type: RowType::String, value_size: 64.into(), ..get_default_options() };
    let options = GeneratorOptions {
        credentials: deployment.credentials.clone(),
        threads,
        connections: connection_count.div_ceil(threads),
        ..get_default_options()
    };
    let mut generator = Generator::connect(&deployment.addresses, data, options)?;
    generator.topology = TopologyWatcher::create_fixed(deployment.fetch_topology()?);
    generator.load_rows(&mut |_| {})?.check_answers()?;
    Ok(generator)
}

fn create_fetch_traffic(duration: Duration) -> TrafficOptions {
    let fetch_width = FETCH_WIDTH.into();
    TrafficOptions { duration, write_rate: 0, fetch_width, ..get_default_options() }
}

fn measure_system(args: &StressArgs, system: &System) -> anyhow::Result<Figures> {
    let mut deployment = Deployment::start(system, CACHE_SIZES, &args.machine, false)?;
    let profiler =
        args.profile.as_ref().map(|command| deployment.start_profiler(command)).transpose()?;
    // The generator's threads inherit the CPUs of this one.
    let run_scenario = |deployment: &mut Deployment| {
        pin_current_thread(&deployment.cpus.generator)?;
        match args.scenario {
            Scenario::HotKey => hot_key::run_scenario(deployment, args.duration),
            Scenario::Overload => overload::run_scenario(deployment, args.duration),
            Scenario::Connections => connections::run_scenario(deployment, args),
        }
    };
    let result = std::thread::scope(|scope| {
        scope.spawn(|| run_scenario(&mut deployment)).join().expect("the scenario panicked")
    });
    profiler.map_or(Ok(()), |profiler| profiler.interrupt())?;
    deployment.check_running().and(result)
}

pub fn run_stress_scenario(args: &StressArgs) -> anyhow::Result<()> {
    ensure!(args.duration >= Duration::from_secs(1), "--duration must be at least 1s");
    args.systems.iter().try_for_each(System::check_program)?;
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let mut runs = Vec::new();
    let result = (0..args.runs).flat_map(|_| &args.systems).try_for_each(|system| {
        let figures = measure_system(args, system)?;
        runs.push(StressRun { system: system.label.clone(), figures });
        Ok(())
    });
    print_report(&StressReport { runs }, args.json).and(result)
}
