//! Measures write latency and PUT cost of one namespace for each commit setting, in simulated time.
//!
//! Run it with `cargo run -p tierkv-engine --example commit_latency`.

#[allow(dead_code)]
#[path = "../../../crates/tierkv-engine/tests/engine/harness.rs"]
mod harness;

use std::time::Duration;

use harness::{Cluster, get_reply};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tierkv_engine::CommitMode::{self, Embedded, Sequential};
use tierkv_store::Latency;
use tokio::time::{Instant, sleep_until};

const WRITES_PER_SECOND: f64 = 1500.0;
const DURATION: Duration = Duration::from_secs(300);
/// S3 Standard's list price of one PUT per second for 30 days.
const MONTHLY_DOLLARS_PER_PUT_RATE: f64 = 5e-6 * 30.0 * 86400.0;

#[derive(Clone, Copy)]
struct Setting {
    mode: CommitMode,
    interval_ms: u64,
    copies: usize,
    /// The latency quantile at which a PUT is hedged.
    hedge_quantile: Option<f64>,
}

async fn measure_setting(setting: Setting, put_median_ms: u64) {
    let mut cluster = Cluster::create(1).await;
    let put_median = Duration::from_millis(put_median_ms);
    cluster
        .backend
        .set_latency(Latency::LogNormal { put_median, other_median: put_median * 2 / 3 });
    cluster.config.commit_mode = setting.mode;
    cluster.config.commit_interval = Duration::from_millis(setting.interval_ms).into();
    cluster.config.commit_copies = setting.copies;
    match setting.hedge_quantile {
        Some(quantile) => cluster.store_config.put_hedge.quantile = quantile,
        None => cluster.store_config.put_hedge.max_count = 0,
    }
    let node = cluster.take_over().await;

    let (mut random, value) = (StdRng::seed_from_u64(2), "v".repeat(256));
    let (start, mut writes) = (Instant::now(), Vec::new());
    let mut send_time = start;
    while send_time < start + DURATION {
        send_time +=
            Duration::from_secs_f64(-(1.0 - random.random::<f64>()).ln() / WRITES_PER_SECOND);
        sleep_until(send_time).await;
        let ticket = node.submit_write(&random.random::<u64>().to_string(), Some(&value), None);
        writes.push(tokio::spawn(async move {
            get_reply(ticket).await.expect("the store has no faults");
            send_time.elapsed()
        }));
    }
    let put_rate =
        node.engine.get_store().get_statistics().puts_total as f64 / DURATION.as_secs_f64();
    let mut latencies = Vec::new();
    for write in writes {
        latencies.push(write.await.expect("no write panics"));
    }
    latencies.sort();
    let get_percentile_ms = |percent: usize| latencies[latencies.len() * percent / 100].as_millis();
    println!(
        "| {put_median_ms} | {:?} | {} | {} | {} | {} | {} | {put_rate:.1} | {:.0} |",
        setting.mode,
        setting.interval_ms,
        setting.copies,
        setting.hedge_quantile.map_or("off".into(), |quantile| quantile.to_string()),
        get_percentile_ms(50),
        get_percentile_ms(99),
        put_rate * MONTHLY_DOLLARS_PER_PUT_RATE,
    );
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() {
    println!(
        "| PUT median ms | Mode | Interval ms | Copies | Hedge quantile | p50 ms | p99 ms | PUTs/s | $/month |"
    );
    println!("|---|---|---|---|---|---|---|---|---|");
    let base = Setting { mode: Embedded, interval_ms: 0, copies: 1, hedge_quantile: Some(0.75) };
    let mut settings = Vec::new();
    for mode in [Sequential, Embedded] {
        settings.extend([None, Some(0.75)].map(|hedge_quantile| Setting {
            mode,
            hedge_quantile,
            ..base
        }));
    }
    settings.extend([2, 3, 4].map(|copies| Setting { copies, ..base }));
    settings
        .extend([50, 80, 100, 200, 500, 1000].map(|interval_ms| Setting { interval_ms, ..base }));
    let spaced = Setting { interval_ms: 100, ..base };
    settings.extend(
        [None, Some(0.6), Some(0.85), Some(0.95)]
            .map(|hedge_quantile| Setting { hedge_quantile, ..spaced }),
    );
    settings.push(Setting { mode: Sequential, ..spaced });
    for setting in settings {
        measure_setting(setting, 30).await;
    }
    for setting in [Setting { mode: Sequential, ..spaced }, spaced, Setting { copies: 3, ..base }] {
        measure_setting(setting, 100).await;
    }
}
