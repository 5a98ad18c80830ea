//! Medians, ratios, geometric means and worst seeds of a comparison.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use super::Run;
use super::search::MIN_RATE;
use super::trial::{Limiter, Trial};
use crate::mixed::{Workload, WorkloadClass};

/// The baseline whose capacity is the better of these systems'.
const DURABLE_BASELINE: (&str, &[&str]) = ("durable-peers", &["valkey-fsync", "kvrocks"]);
const PROXY_BASELINE: &str = "valkey-proxy";

/// The median run of one seed and system.
#[derive(Serialize)]
pub struct SeedResult {
    seed: u32,
    class: WorkloadClass,
    system: String,
    /// The capacity or the fixed rate; 0 if no rate passed or the run ended with an error.
    rate: f64,
    rates_of_runs: Vec<f64>,
    fetch_p99_ms: Option<f64>,
    write_p50_ms: Option<f64>,
    write_p99_ms: Option<f64>,
    server_cpu_us_per_operation: Option<f64>,
    /// Set if the last failed trial may not be the system's fault, so that `rate` is a lower bound.
    limited_by: Option<Limiter>,
    /// By baseline. A capacity of 0 counts as the lowest rate that the search tries.
    ratios: BTreeMap<String, f64>,
}

/// One system against one baseline, over the seeds of a class or all seeds.
#[derive(Serialize)]
pub struct Aggregate {
    system: String,
    baseline: String,
    class: Option<WorkloadClass>,
    geometric_mean: f64,
    worst_ratio: f64,
    worst_seed: u32,
}

#[derive(Serialize)]
pub struct Comparison {
    aggregates: Vec<Aggregate>,
    results: Vec<SeedResult>,
    workloads: Vec<Workload>,
    runs: Vec<Run>,
}

impl Run {
    fn get_result(&self) -> Option<&Trial> {
        self.trials.get(self.result_index?)
    }

    fn get_rate(&self) -> f64 {
        self.get_result().map_or(0.0, |trial| trial.offered_rate)
    }

    fn get_fetch_p99_ms(&self) -> Option<f64> {
        self.get_result().map(|trial| trial.run.total.fetch_latency.p99_ms)
    }
}

impl SeedResult {
    fn new(workload: &Workload, system: &str, runs: &[Run]) -> Self {
        let mut runs: Vec<_> =
            runs.iter().filter(|run| run.seed == workload.seed && run.system == system).collect();
        let rates_of_runs = runs.iter().map(|run| run.get_rate()).collect();
        // From worst to best; at a fixed rate, the latency decides. Of two middle runs, the worse counts.
        runs.sort_by_key(|run| {
            (run.get_rate() as u64, run.get_fetch_p99_ms().map(|ms| (ms * -1e3) as i64))
        });
        let median = runs[(runs.len() - 1) / 2];
        let trial = median.get_result();
        Self {
            seed: workload.seed,
            class: workload.get_class(),
            system: system.to_owned(),
            rate: median.get_rate(),
            rates_of_runs,
            fetch_p99_ms: median.get_fetch_p99_ms(),
            write_p50_ms: trial.map(|trial| trial.run.total.write_latency.p50_ms),
            write_p99_ms: trial.map(|trial| trial.run.total.write_latency.p99_ms),
            server_cpu_us_per_operation: trial.map(|trial| trial.usage.server_cpu_us_per_operation),
            limited_by: median
                .trials
                .iter()
                .rfind(|trial| !trial.is_passed())
                .and_then(|trial| trial.limited_by),
            ratios: BTreeMap::new(),
        }
    }
}

/// Compares the `results` of one seed with the best of `members`, if any of them was measured.
fn add_ratios(results: &mut [SeedResult], (baseline, members): (&str, &[&str])) {
    let is_member = |result: &SeedResult| members.contains(&result.system.as_str());
    let rates = results.iter().filter(|result| is_member(result)).map(|result| result.rate);
    let Some(best_rate) = rates.reduce(f64::max) else { return };
    for result in results.iter_mut().filter(|result| !is_member(result)) {
        result
            .ratios
            .insert(baseline.to_owned(), result.rate.max(MIN_RATE) / best_rate.max(MIN_RATE));
    }
}

impl Aggregate {
    fn compute(
        results: &[SeedResult],
        system: &str,
        baseline: &str,
        class: Option<WorkloadClass>,
    ) -> Option<Self> {
        let ratios: Vec<_> = results
            .iter()
            .filter(|result| {
                result.system == system && class.is_none_or(|class| class == result.class)
            })
            .map(|result| (result.ratios[baseline], result.seed))
            .collect();
        let &(worst_ratio, worst_seed) =
            ratios.iter().min_by(|first, second| first.0.total_cmp(&second.0))?;
        let logarithm_sum: f64 = ratios.iter().map(|(ratio, _)| ratio.ln()).sum();
        let geometric_mean = (logarithm_sum / ratios.len() as f64).exp();
        Some(Self {
            system: system.to_owned(),
            baseline: baseline.to_owned(),
            class,
            geometric_mean,
            worst_ratio,
            worst_seed,
        })
    }
}

impl Comparison {
    /// The main baseline is Valkey if it is among `systems`, and otherwise the first of them.
    pub(super) fn new(
        workloads: Vec<Workload>,
        systems: &[&str],
        runs: Vec<Run>,
        has_ratios: bool,
    ) -> Self {
        let baseline = if systems.contains(&"valkey") { "valkey" } else { systems[0] };
        let mut results = Vec::new();
        for workload in &workloads {
            results.extend(systems.iter().map(|system| SeedResult::new(workload, system, &runs)));
        }
        for seed_results in results.chunks_mut(systems.len()).filter(|_| has_ratios) {
            add_ratios(seed_results, (baseline, &[baseline]));
            add_ratios(seed_results, (PROXY_BASELINE, &[PROXY_BASELINE]));
            add_ratios(seed_results, DURABLE_BASELINE);
        }
        let mut aggregates = Vec::new();
        for result in results.iter().take(systems.len()) {
            for baseline in result.ratios.keys() {
                for class in [None, Some(WorkloadClass::Small), Some(WorkloadClass::Large)] {
                    aggregates.extend(Aggregate::compute(
                        &results,
                        &result.system,
                        baseline,
                        class,
                    ));
                }
            }
        }
        Self { aggregates, results, workloads, runs }
    }
}

impl fmt::Display for SeedResult {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let class = format!("{:?}", self.class);
        write!(output, "{:4}  {class:5}  {:14} {:12.0}", self.seed, self.system, self.rate)?;
        for figure in [
            self.fetch_p99_ms,
            self.write_p50_ms,
            self.write_p99_ms,
            self.server_cpu_us_per_operation,
        ] {
            write!(output, " {:>13}", figure.map_or("-".into(), |figure| format!("{figure:.2}")))?;
        }
        self.ratios
            .iter()
            .try_for_each(|(baseline, ratio)| write!(output, "  {ratio:.2}x {baseline}"))?;
        if self.rates_of_runs.len() > 1 {
            write!(output, "  runs {:.0?}", self.rates_of_runs)?;
        }
        self.limited_by.map_or(Ok(()), |limiter| write!(output, "  limited by {limiter:?}"))
    }
}

impl fmt::Display for Comparison {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            output,
            "seed  class  system         operations/s  fetch p99 ms  write p50 ms  write p99 ms  server us/op"
        )?;
        self.results.iter().try_for_each(|result| write!(output, "\n{result}"))?;
        for Aggregate { system, baseline, class, geometric_mean, worst_ratio, worst_seed } in
            &self.aggregates
        {
            let class = class.map_or("all".into(), |class| format!("{class:?}"));
            write!(
                output,
                "\n{system} against {baseline}, {class} seeds: geometric mean {geometric_mean:.2}x, \
                 worst {worst_ratio:.2}x (seed {worst_seed})"
            )?;
        }
        Ok(())
    }
}
