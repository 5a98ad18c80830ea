use serde_json::json;

use super::trial::{Failure, Limiter, Usage};
use super::*;
use crate::phase::PhaseReport;
use crate::statistics::{Statistics, Summary};

fn create_trial(rate: f64, modify: impl FnOnce(&mut Summary, &mut Usage)) -> Trial {
    let (mut total, mut usage) = (Statistics::default().summarize(0.0, 1.0), Usage::default());
    (total.fetch_latency.p99_ms, total.write_latency.p99_ms) = (5.0, 500.0);
    modify(&mut total, &mut usage);
    let run = PhaseReport {
        start_unix_s: 0.0,
        total,
        wrong_answer_examples: Vec::new(),
        intervals: Vec::new(),
    };
    Trial::evaluate(
        OfferedLoad { rate, duration: Duration::from_secs(1), stops_on_failure: true },
        run,
        usage,
    )
}

#[test]
fn trial_fails_on_each_condition_of_capacity() {
    let list_failures = |modify: fn(&mut Summary, &mut Usage)| create_trial(1e5, modify).failures;
    assert_eq!(list_failures(|_, usage| usage.compaction_debt = [0.5, 0.1]), []);
    assert_eq!(list_failures(|_, usage| usage.compaction_debt = [0.1, 0.1]), [Failure::Compaction]);
    assert_eq!(list_failures(|total, _| total.fetch_latency.p99_ms = 5.1), [Failure::FetchLatency]);
    assert_eq!(
        list_failures(|total, _| total.write_latency.p99_ms = 501.0),
        [Failure::WriteLatency]
    );
    assert_eq!(
        list_failures(|total, _| total.counts.write_errors = [("OOM".into(), 1)].into()),
        [Failure::FailedRequests]
    );
    assert_eq!(list_failures(|total, _| total.duration_s = 0.5), [Failure::Incomplete]);
}

#[test]
fn failed_trial_names_the_part_of_the_benchmark_that_limited_it() {
    let find_limiter = |send_delay_ms, store_utilization, steal_share| {
        let trial = create_trial(1e5, |total, usage| {
            (total.fetch_latency.p99_ms, total.send_delay.p99_ms) = (6.0, send_delay_ms);
            (usage.store_utilization, usage.steal_share) = (store_utilization, steal_share);
        });
        trial.limited_by
    };
    assert_eq!(find_limiter(0.5, 0.5, 0.0), None);
    assert_eq!(find_limiter(2.0, 0.5, 0.0), Some(Limiter::Generator));
    assert_eq!(find_limiter(0.5, 0.9, 0.0), Some(Limiter::StandIn));
    assert_eq!(find_limiter(2.0, 0.5, 0.1), Some(Limiter::CpuSteal));
}

#[test]
fn comparison_uses_median_runs_and_the_better_durable_peer() {
    let systems = ["tierkv", "valkey", "valkey-fsync", "kvrocks"];
    let mut runs = Vec::new();
    for (seed, rates) in [(1, [8e5, 1e5, 5e4, 2e5]), (2, [1e5, 2e5, 1e5, 5e4])] {
        for (system, rate) in systems.into_iter().zip(rates) {
            runs.extend([9e6, 1e4, rate].map(|rate| Run {
                seed,
                system: system.into(),
                result_index: Some(0),
                trials: vec![create_trial(rate, |_, _| {})],
                ..Run::default()
            }));
        }
    }
    let comparison =
        Comparison::new(vec![Workload::draw(1), Workload::draw(2)], &systems, runs, true);
    assert_eq!(
        json!(comparison)["results"][0]["ratios"],
        json!({"valkey": 8.0, "durable-peers": 4.0})
    );
    let text = comparison.to_string();
    for line in [
        "tierkv against valkey, all seeds: geometric mean 2.00x, worst 0.50x (seed 2)",
        "tierkv against valkey, Small seeds: geometric mean 8.00x, worst 8.00x (seed 1)",
        "tierkv against durable-peers, all seeds: geometric mean 2.00x, worst 1.00x (seed 2)",
    ] {
        assert!(text.contains(line), "{text}");
    }
}
