//! The scenarios, and the parts that S1-S3 share.

pub mod churn;
pub mod cold_start;
pub mod failover;
pub mod faults;
mod flushes;
mod late_writes;
pub mod outage;
pub mod upgrade;

use std::thread::{Scope, ScopedJoinHandle};
use std::time::Duration;

use parking_lot::Mutex;
use tierkv_bench::options::{
    DataOptions, GeneratorOptions, RowType, TrafficOptions, get_default_options,
};
use tierkv_bench::report::format_counts;
use tierkv_bench::statistics::{Counts, Summary};
use tierkv_bench::{Generator, PhaseReport};
use tierkv_testkit::ports::get_proxy_address;

use crate::Args;
use crate::deployment::Deployment;
use crate::report::{Report, log_progress};
use crate::target::Target;

const MIB: u64 = 1 << 20;
/// The limit of P6 and S2 on a request that needs the store.
const READ_LIMIT_MS: f64 = 2000.0;
/// The time in which a node of a healthy cluster must exit after SIGTERM.
const TERMINATION_TIMEOUT: Duration = Duration::from_secs(15);
const PROGRESS_INTERVAL_S: u64 = 10;

fn format_size(bytes: u64) -> String {
    format!("{}KiB", bytes.div_ceil(1024))
}

fn get_node_count(args: &Args, default: u16) -> u16 {
    if args.address.is_empty() { args.nodes.unwrap_or(default) } else { args.address.len() as u16 }
}

fn create_data_options(args: &Args, key_count: u32) -> DataOptions {
    DataOptions {
        keys: key_count,

        row_type: RowType::String,
        value_size: (args.row_size as usize).into(),
        key_prefix: format!("check-{:08x}:", rand::random::<u32>()),
        ..get_default_options()
    }
}

fn create_generator_options(args: &Args, target: &Target) -> GeneratorOptions {
    GeneratorOptions {
        credentials: target.credentials.clone(),
        threads: args.threads,
        sweep_concurrency: args.sweep_concurrency,
        connections: 8,
        assume_crash_on_close: true,
        // Above every limit that the scenarios assert, so that a late reply is measured and not cut off.
        timeout: Duration::from_secs(10),
        ..get_default_options()
    }
}

fn connect_generator(
    args: &Args,
    target: &Target,
    data: DataOptions,
    options: GeneratorOptions,
) -> anyhow::Result<Generator> {
    let get_address = |&address| if args.direct { address } else { get_proxy_address(address) };
    Generator::connect(&Vec::from_iter(target.addresses.iter().map(get_address)), data, options)
}

/// Traffic that runs until it is stopped.
fn create_traffic_options(read_rate: u64, write_rate: u64, write_mix: &str) -> TrafficOptions {
    TrafficOptions {
        duration: Duration::from_secs(365 * 86_400),
        read_rate,
        write_rate,
        write_mix: write_mix.parse().expect("the mix is a valid literal"),
        batch_interval: Duration::from_millis(5),
        ..get_default_options()
    }
}

fn create_progress_logger(report: &Report, name: &'static str) -> impl FnMut(&Summary) + use<> {
    let start = report.start;
    move |interval| {
        if (interval.start_s as u64 + 1).is_multiple_of(PROGRESS_INTERVAL_S)
            || interval.counts.wrong_answers > 0
        {
            log_progress(start, format_args!("{name:6} {interval}"));
        }
    }
}

/// Traffic on background threads, with one interval per second. Dropping it stops the traffic.
struct BackgroundTraffic<'scope> {
    generator: &'scope Generator,
    intervals: std::sync::Arc<Mutex<Vec<Summary>>>,
    thread: Option<ScopedJoinHandle<'scope, anyhow::Result<PhaseReport>>>,
}

impl<'scope> BackgroundTraffic<'scope> {
    fn start(
        scope: &'scope Scope<'scope, '_>,
        generator: &'scope Generator,
        options: TrafficOptions,
        report: &Report,
        name: &'static str,
    ) -> Self {
        let (intervals, mut log_interval) =
            (std::sync::Arc::<Mutex<Vec<_>>>::default(), create_progress_logger(report, name));
        let observed = intervals.clone();
        let thread = scope.spawn(move || {
            generator.run_traffic(&options, &mut |interval| {
                log_interval(interval);
                observed.lock().push(interval.clone());
            })
        });
        Self { generator, intervals, thread: Some(thread) }
    }

    /// Returns the index of the interval that is in progress.
    fn get_interval_index(&self) -> usize {
        self.intervals.lock().len()
    }

    fn finish(mut self) -> anyhow::Result<PhaseReport> {
        self.generator.stop_traffic();
        self.thread.take().expect("finish runs once").join().expect("the generator panicked")
    }
}

impl Drop for BackgroundTraffic<'_> {
    fn drop(&mut self) {
        if self.thread.is_some() {
            self.generator.stop_traffic();
        }
    }
}

fn sum_counts(intervals: &[Summary]) -> Counts {
    let mut sum = Counts::default();
    intervals.iter().for_each(|interval| sum.merge(&interval.counts));
    sum
}

fn check_answers(report: &mut Report, name: &str, phases: &[&PhaseReport]) {
    let sum = |get_count: fn(&Counts) -> u64| {
        phases.iter().map(|phase| get_count(&phase.total.counts)).sum::<u64>()
    };
    let (wrong_count, read_count) =
        (sum(|counts| counts.wrong_answers), sum(|counts| counts.reads));
    let examples = phases.iter().flat_map(|phase| &phase.wrong_answer_examples).take(5);
    let examples: String = examples.map(|example| format!("\n  {example}")).collect();
    report.require(
        name,
        wrong_count == 0 && read_count > 0,
        format!("{wrong_count} wrong of {read_count} reads{examples}"),
    );
}

fn check_no_failed_request(report: &mut Report, name: &str, counts: &Counts) {
    let measured = format!(
        "reads: {}; writes: {}",
        format_counts(&counts.read_errors),
        format_counts(&counts.write_errors)
    );
    report.require(name, counts.read_errors.is_empty() && counts.write_errors.is_empty(), measured);
}

fn check_verify_passes(report: &mut Report, deployment: &Deployment) -> anyhow::Result<()> {
    // With no node running, garbage collection cannot delete what `verify` is about to read.
    deployment.kill_all_nodes();
    let output = deployment.run_tool(&["verify"])?;
    let errors =
        if output.status.success() { Vec::new() } else { [output.stdout, output.stderr].concat() };
    let measured = format!("{} {:.1000}", output.status, String::from_utf8_lossy(&errors));
    report.require(
        "P8: `tierkv verify` finds every named segment intact",
        output.status.success(),
        measured.trim(),
    );
    Ok(())
}
