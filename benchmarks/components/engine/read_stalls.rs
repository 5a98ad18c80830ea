//! Measures how long commits and flushes delay a read that misses the lock-free row cache.
//!
//! Run it on four idle cores with `cargo run --release -p tierkv-engine --example read_stalls`.

#[allow(dead_code)]
#[path = "../../../crates/tierkv-engine/tests/engine/harness.rs"]
mod harness;

use std::time::{Duration, Instant};

use harness::{Cluster, Node};

const DURATION: Duration = Duration::from_secs(10);
const READ_INTERVAL: Duration = Duration::from_micros(10);
const WRITE_INTERVAL: Duration = Duration::from_millis(5);
const WRITES_PER_INTERVAL: usize = 500;

fn time_reads(node: &Node) -> Vec<Duration> {
    let (start, mut latencies) = (Instant::now(), Vec::new());
    while start.elapsed() < DURATION {
        let (key, read_start) = ([node.hash_key("key")], Instant::now());
        drop(node.namespace.read(&key));
        latencies.push(read_start.elapsed());
        while read_start.elapsed() < READ_INTERVAL {}
    }
    latencies
}

fn submit_writes(node: &Node) {
    let (start, value) = (Instant::now(), "v".repeat(256));
    for round in 1..DURATION.div_duration_f64(WRITE_INTERVAL) as u32 {
        for index in 0..WRITES_PER_INTERVAL {
            drop(node.submit_write(&format!("{round}-{index}"), Some(&value), None));
        }
        std::thread::sleep((WRITE_INTERVAL * round).saturating_sub(start.elapsed()));
    }
}

#[tokio::main(worker_threads = 2)]
async fn main() {
    let node = Cluster::create(1).await.take_over().await;
    node.set("key", "value").await;
    let mut latencies = std::thread::scope(|scope| {
        let reader = scope.spawn(|| time_reads(&node));
        submit_writes(&node);
        reader.join().expect("no read panics")
    });
    latencies.sort();
    let count_above = |limit| latencies.len() - latencies.partition_point(|time| *time <= limit);
    println!(
        "{} reads beside {} flushes: {} above 100 µs, {} above 1 ms, slowest {:?}",
        latencies.len(),
        node.engine.get_statistics().flushes_total,
        count_above(Duration::from_micros(100)),
        count_above(Duration::from_millis(1)),
        latencies[latencies.len() - 1],
    );
}
