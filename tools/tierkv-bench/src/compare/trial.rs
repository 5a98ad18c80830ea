//! Runs traffic at one rate against a deployment, measures what it costs, and judges it.

use std::collections::BTreeMap;
use std::fmt;
use std::time::{Duration, Instant};

use anyhow::ensure;
use procfs::CurrentSI;
use serde::Serialize;
use serde_json::Value;

use super::deployment::Deployment;
use super::options::{CacheSizes, MachineOptions};
use super::system::{Peer, Program, System};
use crate::mixed::{OfferedLoad, Session, Workload};
use crate::phase::PhaseReport;
use crate::report::format_counts;
use crate::resources::StoreTotals;
use crate::statistics::{FETCH_LIMIT_NS, Summary, WRITE_LIMIT_NS};
use tierkv_testkit::wait_until;

const FETCH_LIMIT_MS: f64 = FETCH_LIMIT_NS as f64 / 1e6;
const WRITE_LIMIT_MS: f64 = WRITE_LIMIT_NS as f64 / 1e6;
/// Above these, a failed trial may not be the servers' fault.
const MAX_SEND_DELAY_MS: f64 = FETCH_LIMIT_MS / 3.0;
const MAX_STORE_UTILIZATION: f64 = 0.8;
const MAX_STEAL_SHARE: f64 = 0.01;
const MAX_IDLE_CORES: f64 = 0.2;
const IDLE_SAMPLE_DURATION: Duration = Duration::from_millis(200);
const IDLE_TIMEOUT: Duration = Duration::from_secs(20);
/// A hot row has been read this often.
const WARM_PASS_COUNT: usize = 3;
/// A longer trial prints a line for each second.
const MAX_SILENT_DURATION: Duration = Duration::from_secs(60);

/// A condition for capacity that a trial did not meet.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Failure {
    FetchLatency,
    WriteLatency,
    FailedRequests,
    Compaction,
    /// The traffic ended early for no other listed reason, such as a closed idle connection.
    Incomplete,
}

/// A part of the benchmark that may have caused a failure.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Limiter {
    Generator,
    StandIn,
    CpuSteal,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Usage {
    /// For each node, over the trial and the wait for its last replies.
    pub server_cores: Vec<f64>,
    pub server_cpu_us_per_operation: f64,
    pub generator_cores: f64,
    /// The share of its CPUs that the stand-in used.
    pub store_utilization: f64,
    /// The share of the machine's CPU time that its hypervisor withheld.
    pub steal_share: f64,
    pub store: StoreTotals,
    /// The highest of any namespace, before and after the trial.
    pub compaction_debt: [f64; 2],
    /// The increase of each counter of `TIERKV STATUS`, summed over the nodes, as `section.field`.
    pub counters: BTreeMap<String, f64>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Trial {
    pub offered_rate: f64,
    pub failures: Vec<Failure>,
    pub limited_by: Option<Limiter>,
    #[serde(flatten)]
    pub usage: Usage,
    pub run: PhaseReport,
}

impl Usage {
    pub fn get_counter(&self, name: &str) -> f64 {
        self.counters.get(name).copied().unwrap_or(0.0)
    }
}

impl Trial {
    pub fn evaluate(load: OfferedLoad, run: PhaseReport, usage: Usage) -> Self {
        let Summary { counts, fetch_latency, write_latency, send_delay, duration_s, .. } =
            &run.total;
        let [initial_debt, final_debt] = usage.compaction_debt;
        let conditions = [
            (Failure::FetchLatency, fetch_latency.p99_ms > FETCH_LIMIT_MS),
            (Failure::WriteLatency, write_latency.p99_ms > WRITE_LIMIT_MS),
            (Failure::FailedRequests, counts.read_errors.len() + counts.write_errors.len() > 0),
            (Failure::Compaction, final_debt > 0.0 && final_debt >= initial_debt),
        ];
        let mut failures: Vec<_> = conditions
            .into_iter()
            .filter_map(|(failure, applies)| applies.then_some(failure))
            .collect();
        if failures.is_empty() && *duration_s < load.duration.as_secs_f64() {
            failures.push(Failure::Incomplete);
        }
        let limiters = [
            (Limiter::CpuSteal, usage.steal_share > MAX_STEAL_SHARE),
            (Limiter::StandIn, usage.store_utilization > MAX_STORE_UTILIZATION),
            (
                Limiter::Generator,
                send_delay.p99_ms > MAX_SEND_DELAY_MS && failures.contains(&Failure::FetchLatency),
            ),
        ];
        let limiter = limiters.into_iter().find(|(_, applies)| *applies && !failures.is_empty());
        Self {
            offered_rate: load.rate,
            failures,
            limited_by: limiter.map(|(limiter, _)| limiter),
            usage,
            run,
        }
    }

    pub fn is_passed(&self) -> bool {
        self.failures.is_empty()
    }
}

impl fmt::Display for Trial {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (total, usage) = (&self.run.total, &self.usage);
        write!(
            output,
            "{:8.0}/s {:4.1} s  p99 ms: fetch {:.2} write {:.0} send {:.2}  cores: servers {:.2?} \
             generator {:.2}  {:.2} us/op  stand-in {:.0}%  steal {:.1}%  ",
            self.offered_rate,
            total.duration_s,
            total.fetch_latency.p99_ms,
            total.write_latency.p99_ms,
            total.send_delay.p99_ms,
            usage.server_cores,
            usage.generator_cores,
            usage.server_cpu_us_per_operation,
            usage.store_utilization * 100.0,
            usage.steal_share * 100.0,
        )?;
        if self.is_passed() {
            return write!(output, "passed");
        }
        write!(output, "FAILED {:?}", self.failures)?;
        for errors in [&total.counts.read_errors, &total.counts.write_errors] {
            if !errors.is_empty() {
                write!(output, " {}", format_counts(errors))?;
            }
        }
        self.limited_by.map_or(Ok(()), |limiter| write!(output, " limited by {limiter:?}"))
    }
}

/// Running totals at one moment.
struct Sample {
    time: Instant,
    server_cpu_s: Vec<f64>,
    store_cpu_s: f64,
    generator_cpu_s: f64,
    /// The mean over the machine's CPUs.
    steal_s: f64,
    store: StoreTotals,
    compaction_debt: f64,
    counters: BTreeMap<String, f64>,
}

/// Adds the numbers at or below the fields whose names contain `_total`.
fn add_counters(counters: &mut BTreeMap<String, f64>, prefix: &str, object: &Value) {
    for (name, value) in object.as_object().into_iter().flatten() {
        let path = format!("{prefix}{name}");
        match value.as_f64() {
            Some(number) if path.contains("_total") => *counters.entry(path).or_default() += number,
            _ => add_counters(counters, &format!("{path}."), value),
        }
    }
}

fn get_compaction_debt(statuses: &[Value]) -> f64 {
    let namespaces = statuses.iter().filter_map(|status| status["namespaces"].as_array()).flatten();
    namespaces.filter_map(|namespace| namespace["compaction_debt"].as_f64()).fold(0.0, f64::max)
}

impl Sample {
    fn collect(deployment: &Deployment) -> anyhow::Result<Self> {
        let (statuses, mut counters) = (deployment.fetch_statuses(), BTreeMap::new());
        statuses.iter().for_each(|status| add_counters(&mut counters, "", status));
        let kernel = procfs::KernelStats::current()?;
        Ok(Self {
            store: deployment.fetch_store_totals()?,
            time: Instant::now(),
            server_cpu_s: deployment.read_server_cpu_seconds(),
            store_cpu_s: deployment.read_store_cpu_seconds(),
            generator_cpu_s: deployment.read_generator_cpu_seconds(),
            steal_s: kernel.total.steal_ms().unwrap_or(0) as f64
                / 1e3
                / kernel.cpu_time.len() as f64,
            compaction_debt: get_compaction_debt(&statuses),
            counters,
        })
    }

    fn compute_usage(
        mut self,
        earlier: &Self,
        operation_count: u64,
        store_cpu_count: usize,
    ) -> Usage {
        let duration_s = (self.time - earlier.time).as_secs_f64();
        let server_cpu_s = self
            .server_cpu_s
            .iter()
            .zip(&earlier.server_cpu_s)
            .map(|(later, earlier)| later - earlier);
        for (name, value) in &mut self.counters {
            *value -= earlier.counters.get(name).unwrap_or(&0.0);
        }
        self.counters.retain(|_, increase| *increase != 0.0);
        Usage {
            server_cpu_us_per_operation: server_cpu_s.clone().sum::<f64>() * 1e6
                / operation_count as f64,
            server_cores: server_cpu_s.map(|cpu_s| cpu_s / duration_s).collect(),
            generator_cores: (self.generator_cpu_s - earlier.generator_cpu_s) / duration_s,
            store_utilization: (self.store_cpu_s - earlier.store_cpu_s)
                / duration_s
                / store_cpu_count.max(1) as f64,
            steal_share: (self.steal_s - earlier.steal_s) / duration_s,
            store: self.store.subtract(&earlier.store),
            compaction_debt: [earlier.compaction_debt, self.compaction_debt],
            counters: self.counters,
        }
    }
}

/// One workload on one freshly started system.
pub struct Experiment {
    label: String,
    pub deployment: Deployment,
    pub session: Session,
    wrong_answer_count: u64,
}

impl Experiment {
    pub fn start(
        system: &System,
        mut workload: Workload,
        sizes: CacheSizes,
        machine: &MachineOptions,
    ) -> anyhow::Result<Self> {
        if system.program == Program::Peer(Peer::ProxiedValkey) {
            // nutcracker has no MULTI, so it gets the same writes singly.
            workload.tables.iter_mut().for_each(|table| table.transaction_share = 0.0);
        }
        let deployment = Deployment::start(system, sizes, machine, workload.has_collections())?;
        let (credentials, cpus) =
            (deployment.credentials.clone(), deployment.cpus.generator.clone());
        let session = Session::new(workload, deployment.fetch_topology()?, credentials, cpus)?;
        Ok(Self { label: system.label.clone(), deployment, session, wrong_answer_count: 0 })
    }

    pub fn get_wrong_answer_count(&self) -> u64 {
        self.wrong_answer_count
    }

    /// Fails if a process has exited or an answer was wrong.
    fn run_phase(
        &mut self,
        run: impl FnOnce(&mut Session) -> anyhow::Result<PhaseReport>,
    ) -> anyhow::Result<PhaseReport> {
        let result = self.deployment.fetch_topology().and_then(|topology| {
            self.session.topology = topology;
            run(&mut self.session)
        });
        self.deployment.check_running()?;
        let report = result?;
        self.wrong_answer_count += report.total.counts.wrong_answers;
        report
            .wrong_answer_examples
            .iter()
            .for_each(|example| eprintln!("wrong answer: {example}"));
        ensure!(self.wrong_answer_count == 0, "{} answers were wrong", self.wrong_answer_count);
        Ok(report)
    }

    fn run_sweep(
        &mut self,
        name: &str,
        run: fn(&Session) -> anyhow::Result<PhaseReport>,
    ) -> anyhow::Result<()> {
        let Summary { counts, duration_s, .. } = self.run_phase(|session| run(session))?.total;
        let retry_count: u64 =
            counts.read_errors.values().chain(counts.write_errors.values()).sum();
        let row_count = counts.reads + counts.writes;
        eprintln!(
            "{:12} {name}: {row_count} rows in {duration_s:.1} s, {retry_count} retries",
            self.label
        );
        Ok(())
    }

    /// With `reads_hot_rows`, also reads them, as the reference caches require.
    pub fn load_rows(&mut self, reads_hot_rows: bool) -> anyhow::Result<()> {
        self.run_sweep("load", Session::load_rows)?;
        self.wait_until_idle();
        if reads_hot_rows {
            (0..WARM_PASS_COUNT)
                .try_for_each(|_| self.run_sweep("warm", Session::read_hot_rows))?;
        }
        Ok(())
    }

    pub fn verify_rows(&mut self) -> anyhow::Result<()> {
        self.run_sweep("verify", Session::verify_rows)
    }

    /// Waits for the background work that a load or an overload has left.
    pub fn wait_until_idle(&self) {
        wait_until(IDLE_TIMEOUT, || {
            let earlier = self.deployment.read_server_cpu_seconds();
            std::thread::sleep(IDLE_SAMPLE_DURATION);
            let mut samples = self.deployment.read_server_cpu_seconds().into_iter().zip(earlier);
            !samples.any(|(later, earlier)| {
                later - earlier > MAX_IDLE_CORES * IDLE_SAMPLE_DURATION.as_secs_f64()
            }) && get_compaction_debt(&self.deployment.fetch_statuses()) == 0.0
        });
    }

    pub fn run_trial(
        &mut self,
        load: OfferedLoad,
        profile_command: Option<&str>,
    ) -> anyhow::Result<Trial> {
        let profiler =
            profile_command.map(|command| self.deployment.start_profiler(command)).transpose()?;
        let mut print_interval = |interval: &Summary| {
            if load.duration > MAX_SILENT_DURATION {
                eprintln!("{interval}");
            }
        };
        let earlier = Sample::collect(&self.deployment)?;
        let run = self.run_phase(|session| session.run_traffic(load, &mut print_interval))?;
        let operation_count = run.total.counts.reads + run.total.counts.writes;
        let store_cpu_count = self.deployment.cpus.store.len();
        let usage = Sample::collect(&self.deployment)?.compute_usage(
            &earlier,
            operation_count,
            store_cpu_count,
        );
        let trial = Trial::evaluate(load, run, usage);
        eprintln!("{:12} {trial}", self.label);
        profiler.map_or(Ok(()), |profiler| profiler.interrupt())?;
        Ok(trial)
    }
}
