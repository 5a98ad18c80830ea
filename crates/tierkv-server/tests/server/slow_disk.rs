//! Reads from the cache disk, and compaction while it is stalled.

use std::time::Duration;

use tierkv_cache::DiskFaults;
use tierkv_server::Port;
use tokio::time::sleep;

use crate::harness::{Deployment, Node};

const ROW_COUNT: usize = 4000;

/// Returns a node that has `keys` on its SSD, and few of them in RAM.
async fn start_node_with_rows(keys: &[String], value: &str) -> Node {
    let mut deployment = Deployment {
        disk_cache_bytes: 256 << 20,
        row_cache_bytes: 64 << 10,
        namespace_count: 1,
        ..Deployment::default()
    };
    deployment.engine_config.memtable_bytes = 1;
    deployment.engine_config.max_merge_delay = Duration::ZERO;
    let [node] = deployment.start_nodes().await;
    let writes = Vec::from_iter(keys.iter().map(|key| format!("SET {key} {value}")));
    node.connect().run_pipeline(&writes).await;
    sleep(Duration::from_secs(10)).await;
    node
}

#[tokio::test(start_paused = true)]
async fn one_large_mget_does_not_overload_the_ssd() {
    for (port, hash_tag) in [(Port::Cluster, "{tag}"), (Port::Proxy, "")] {
        let keys = Vec::from_iter((0..ROW_COUNT).map(|row| format!("{hash_tag}{row}")));
        let value = "v".repeat(200);
        let node = start_node_with_rows(&keys, &value).await;
        let latency = Duration::from_millis(1);
        node.disk.set_faults(DiskFaults { latency, ..DiskFaults::default() });
        // The node loses its core for 30 ms at a time, which lowers the rate of completed reads.
        tokio::spawn(async move {
            for _ in 0..15 {
                sleep(latency).await;
                tokio::time::advance(Duration::from_millis(30)).await;
            }
        });
        let reply = node.connect_to_port(port).call(&format!("MGET {}", keys.join(" "))).await;
        assert_eq!(reply.matches(&value).count(), ROW_COUNT, "{reply:.100}");
        let statistics = node.engine.get_tree_context().disk_cache.get_statistics();
        assert!(statistics.hits_total > 3000, "{} hits", statistics.hits_total);
    }
}

#[tokio::test(start_paused = true)]
async fn compaction_waits_for_a_stalled_disk_unless_writers_would_wait() {
    let node = start_node_with_rows(&["key".into()], "value").await;
    let count_steps = || node.engine.get_statistics().compaction_steps_total;
    let flush_runs = async |run_count| {
        for _ in 0..run_count {
            assert_eq!(node.connect().call("SET key value").await, "+OK");
            sleep(Duration::from_millis(500)).await;
        }
    };
    node.disk
        .set_faults(DiskFaults { latency: Duration::from_secs(3600), ..DiskFaults::default() });
    flush_runs(10).await;
    assert_eq!(count_steps(), 0);
    flush_runs(12).await;
    assert!(count_steps() > 0);
}
