//! Simulates merge policies on run sizes alone, for one 2.5 TB namespace. Merges take no time.

use tierkv_tree::{MergePolicy, choose_filter_bits};

const DATA_BYTES: f64 = 2.5e12;
const FLUSH_BYTES: f64 = 6e6;

#[derive(Clone, Copy, PartialEq)]
enum Workload {
    /// New keys, from an empty namespace to its full size.
    Load,
    /// Uniform overwrites of twice the namespace's size.
    Update,
}

#[derive(Clone, Copy)]
pub struct SimulatedRun {
    pub byte_count: u64,
    pub filter_bits: u8,
}

#[derive(Default)]
struct Outcome {
    write_amplification: f64,
    mean_run_count: f64,
    max_run_count: usize,
    max_space_amplification: f64,
    max_false_positive_rate: f64,
    max_filter_bits: f64,
    /// The runs at the highest `max_filter_bits`, newest first.
    worst_runs: Vec<SimulatedRun>,
}

fn sum_sizes(runs: &[SimulatedRun]) -> u64 {
    runs.iter().map(|run| run.byte_count).sum()
}

/// Replaces the newest `count` runs with one of `byte_count` bytes.
fn replace_runs(runs: &mut Vec<SimulatedRun>, count: usize, byte_count: u64) {
    let filter_bits = choose_filter_bits(byte_count, sum_sizes(&runs[count..]));
    runs.splice(..count, [SimulatedRun { byte_count, filter_bits }]);
}

fn simulate(policy: MergePolicy, workload: Workload) -> Outcome {
    let mut runs = Vec::new();
    let mut flush_count = (DATA_BYTES / FLUSH_BYTES) as u64;
    if workload == Workload::Update {
        replace_runs(&mut runs, 0, DATA_BYTES as u64);
        flush_count *= 2;
    }
    let mut outcome = Outcome { write_amplification: 1.0, ..Outcome::default() };
    for flush_index in 1..=flush_count {
        replace_runs(&mut runs, 0, FLUSH_BYTES as u64);
        loop {
            let sizes: Vec<u64> = runs.iter().map(|run| run.byte_count).collect();
            let (oldest_bytes, newer_sizes) = sizes.split_last().unwrap();
            let inputs = match policy.is_oldest_run_due(newer_sizes.iter().sum(), *oldest_bytes) {
                true => Some(0..sizes.len()),
                false => policy.choose_runs(&sizes, sizes.len()),
            };
            let Some(inputs) = inputs else { break };
            let missed_share: f64 =
                sizes[inputs.clone()].iter().map(|size| 1.0 - *size as f64 / DATA_BYTES).product();
            let byte_count = match workload {
                Workload::Load => sum_sizes(&runs[inputs.clone()]),
                Workload::Update => (DATA_BYTES * (1.0 - missed_share)) as u64,
            };
            outcome.write_amplification += byte_count as f64 / FLUSH_BYTES / flush_count as f64;
            replace_runs(&mut runs, inputs.end, byte_count);
        }
        let total_bytes = sum_sizes(&runs) as f64;
        let live_bytes =
            if workload == Workload::Load { flush_index as f64 * FLUSH_BYTES } else { DATA_BYTES };
        let rate: f64 = runs.iter().map(|run| 0.5f64.powi(run.filter_bits.into())).sum();
        let bits =
            runs.iter().map(|run| run.byte_count as f64 * f64::from(run.filter_bits)).sum::<f64>()
                / total_bytes;
        outcome.mean_run_count += runs.len() as f64 / flush_count as f64;
        outcome.max_run_count = outcome.max_run_count.max(runs.len());
        outcome.max_space_amplification =
            outcome.max_space_amplification.max(total_bytes / live_bytes);
        outcome.max_false_positive_rate = outcome.max_false_positive_rate.max(rate);
        if bits > outcome.max_filter_bits {
            (outcome.max_filter_bits, outcome.worst_runs) = (bits, runs.clone());
        }
    }
    outcome
}

/// Returns the runs with the most filter bits per key that the default policy ever leaves.
pub fn find_worst_runs() -> Vec<SimulatedRun> {
    simulate(MergePolicy::default(), Workload::Load).worst_runs
}

pub fn compare_policies() {
    println!(
        "| size_ratio | oldest_size_ratio | max_run_count | Write amplification, load | Write amplification, updates | Runs, mean / most | Space, most | False positives, most | Fingerprint bits, most |"
    );
    let default = MergePolicy::default();
    let mut policies = vec![default];
    policies.push(MergePolicy { size_ratio: 0.1, oldest_size_ratio: 0.1, ..default });
    policies.extend([1.0, 2.0, 3.0, 5.0, 7.0, 15.0].map(|size_ratio| MergePolicy {
        size_ratio,
        max_run_count: 1000,
        ..default
    }));
    policies.extend([8, 12, 16, 24].map(|max_run_count| MergePolicy { max_run_count, ..default }));
    policies.extend([5.0, 7.0].map(|size_ratio| MergePolicy { size_ratio, ..default }));
    policies
        .extend([0.25, 1.0].map(|oldest_size_ratio| MergePolicy { oldest_size_ratio, ..default }));
    for policy in policies {
        let [load, update] =
            [Workload::Load, Workload::Update].map(|workload| simulate(policy, workload));
        println!(
            "| {} | {} | {} | {:.1} | {:.1} | {:.1} / {} | {:.2} | {:.2}% | {:.2} |",
            policy.size_ratio,
            policy.oldest_size_ratio,
            policy.max_run_count,
            load.write_amplification,
            update.write_amplification,
            update.mean_run_count,
            load.max_run_count.max(update.max_run_count),
            update.max_space_amplification,
            100.0 * load.max_false_positive_rate.max(update.max_false_positive_rate),
            load.max_filter_bits.max(update.max_filter_bits),
        );
    }
}
