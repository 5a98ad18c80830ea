//! Measures hedging and rate limiting in simulated time: `store_experiments hedging|throttling|full`.

#[path = "../../../crates/tierkv-store/tests/store/scenario.rs"]
mod scenario;

use std::time::Duration;

use scenario::{ColdStart, create_bucket, get_quantile, run_wide_fetches};
use tierkv_runtime::Env;
use tierkv_store::{Fault, HedgeConfig, HedgePolicy, Priority, Store, StoreConfig};
use tokio::time::Instant;

fn create_store(config: StoreConfig) -> Store {
    Store::new(Env::for_test(1), create_bucket(1).1, config)
}

async fn measure_get_hedging() {
    println!(
        "| GET hedge quantile | Hedges at most | Within 50 ms at 0.1% / 1% / 5% cold | Extra GETs at 1% |"
    );
    for (quantile, max_count) in
        [(0.4, 0), (0.9, 4), (0.75, 4), (0.6, 4), (0.5, 4), (0.4, 1), (0.4, 4)]
    {
        let (mut shares, mut extra_shares) = (Vec::new(), Vec::new());
        for cold_percent in [0.1, 1.0, 5.0] {
            let default = StoreConfig::default();
            let get_hedge = HedgeConfig { quantile, max_count, ..default.get_hedge.clone() };
            let store = create_store(StoreConfig { get_hedge, ..default });
            let latencies = run_wide_fetches(&store, cold_percent, 100_000).await;
            let fast_count = latencies.iter().filter(|latency| latency.as_millis() <= 50).count();
            shares.push(format!("{:.2}%", 100.0 * fast_count as f64 / latencies.len() as f64));
            let statistics = store.get_statistics();
            extra_shares.push(
                statistics.hedges_total as f64
                    / (statistics.gets_total - statistics.hedges_total) as f64,
            );
        }
        println!(
            "| {quantile} | {max_count} | {} | {:.0}% |",
            shares.join(" / "),
            100.0 * extra_shares[1]
        );
    }
}

async fn measure_put_hedging(label: &str, config: StoreConfig, policy: Option<HedgePolicy>) {
    const UPLOAD_COUNT: u64 = 50_000;
    let store = create_store(config);
    let mut latencies = Vec::new();
    for index in 0..UPLOAD_COUNT {
        let (key, start) = (format!("n/log/{index}"), Instant::now());
        match policy {
            Some(policy) => store.create_with_hedges(&key, "batch".into(), policy).await.unwrap(),
            None => store.create(&key, "batch".into(), Priority::Commit).await.unwrap(),
        }
        latencies.push(start.elapsed());
    }
    let [p50, p99] = [0.5, 0.99].map(|fraction| get_quantile(&mut latencies, fraction));
    let statistics = store.get_statistics();
    let [puts, heads] = [statistics.puts_total, statistics.heads_total]
        .map(|count| count as f64 / UPLOAD_COUNT as f64);
    println!("| {label} | {p50:?} / {p99:?} | {puts:.2} | {heads:.2} |");
}

async fn measure_hedging() {
    measure_get_hedging().await;
    println!("| PUT hedges | p50 / p99 | PUTs per upload | HEADs per upload |");
    for (quantile, max_count) in [(0.75, 0), (0.9, 4), (0.75, 4), (0.5, 4)] {
        let default = StoreConfig::default();
        let budget_ratio = if quantile < 0.75 { 1.0 } else { default.put_hedge.budget_ratio };
        let put_hedge =
            HedgeConfig { quantile, max_count, budget_ratio, ..default.put_hedge.clone() };
        let label = format!("quantile {quantile}, at most {max_count}");
        measure_put_hedging(&label, StoreConfig { put_hedge, ..default }, None).await;
    }
    for max_count in [1, 2] {
        let policy = HedgePolicy { delay: Duration::ZERO, max_count };
        measure_put_hedging(&format!("{max_count} at once"), StoreConfig::default(), Some(policy))
            .await;
    }
}

async fn measure_cold_start(label: &str, workload: ColdStart) {
    let report = workload.run().await;
    let steady = &report.successes_by_second[2..];
    let mean_rate = steady.iter().sum::<u64>() / steady.len() as u64;
    let served_counts = || report.nodes.iter().map(|node| node.served_count);
    let mut commit_latencies: Vec<_> =
        report.nodes.iter().flat_map(|node| node.commit_latencies.clone()).collect();
    println!("{label}");
    println!(
        "  successful GETs/s: mean {mean_rate}, worst second {}, first seconds {:?}",
        steady.iter().min().unwrap(),
        &report.successes_by_second[..8]
    );
    println!(
        "  of all requests: throttled {:.1}%, retries {:.1}%, hedges {:.1}%; overlapping GETs {} of {} hedges",
        100.0 * report.get_request_share(|statistics| statistics.throttled_requests_total),
        100.0 * report.get_request_share(|statistics| statistics.retries_total),
        100.0 * report.get_request_share(|statistics| statistics.hedges_total),
        report.overlap_count,
        report.sum_nodes(|node| node.statistics.read_hedges_total),
    );
    println!(
        "  reads: served {} of {} ({} to {} on a node), outside the hot prefix {} of {}, longest {:?}",
        served_counts().sum::<u64>(),
        report.sum_nodes(|node| node.read_count),
        served_counts().min().unwrap(),
        served_counts().max().unwrap(),
        report.sum_nodes(|node| node.other_served_count),
        report.sum_nodes(|node| node.other_read_count),
        report.nodes.iter().map(|node| node.longest_read).max().unwrap(),
    );
    println!(
        "  commits: {}, failed {}, p99 {:?}; compaction reads {}",
        commit_latencies.len(),
        report.sum_nodes(|node| node.failed_commit_count),
        get_quantile(&mut commit_latencies, 0.99),
        report.sum_nodes(|node| node.compaction_read_count),
    );
}

async fn measure_throttling(is_full_rate: bool) {
    let cap =
        |requests_per_second, prefix_depth| Fault::Throttle { requests_per_second, prefix_depth };
    let base = ColdStart {
        seed: 1,
        node_count: 40,
        reads_per_second: if is_full_rate { 10_000 } else { 500 },
        segment_count: 30_000,
        hot_prefix_percent: 0,
        throttle: cap(3500, Some(0)),
        duration_s: 60,
    };
    let hot = ColdStart {
        node_count: 4,
        reads_per_second: 10_000,
        hot_prefix_percent: 70,
        throttle: cap(3500, None),
        ..base
    };
    let workloads = [
        ("40 nodes, 3,500/s for the bucket", base),
        ("the same with 48 segments a node", ColdStart { segment_count: 48, ..base }),
        ("4 nodes, 3,500/s for each prefix, 70% of a node's reads on one", hot),
        (
            "4 nodes, 50/s for each of 192 prefixes",
            ColdStart { hot_prefix_percent: 0, throttle: cap(50, None), ..hot },
        ),
        (
            "200 nodes, 7,000/s for the bucket",
            ColdStart {
                node_count: 200,
                reads_per_second: 200,
                throttle: cap(7000, Some(0)),
                ..base
            },
        ),
        (
            "3 nodes, 100/s for the bucket",
            ColdStart { node_count: 3, throttle: cap(100, Some(0)), ..base },
        ),
        (
            "1 node, 3,500/s for the bucket",
            ColdStart { node_count: 1, reads_per_second: 10_000, ..base },
        ),
    ];
    let selected_index =
        std::env::args().nth(2).map(|text| text.parse().expect("a workload index"));
    for (index, (label, workload)) in workloads.into_iter().enumerate() {
        if selected_index.is_none_or(|selected: usize| selected == index) {
            measure_cold_start(label, workload).await;
        }
    }
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() {
    match std::env::args().nth(1).as_deref() {
        Some("hedging") => measure_hedging().await,
        Some("throttling") => measure_throttling(false).await,
        Some("full") => measure_throttling(true).await,
        _ => eprintln!("usage: store_experiments hedging|throttling|full [WORKLOAD_INDEX]"),
    }
}
