//! Writes that load their rows from the store.

use std::time::Duration;

use futures::future::join_all;
use tierkv_server::Port;
use tierkv_store::{Fault, FaultRule, Method};
use tokio::time::{Instant, sleep};

use crate::harness::{Deployment, Node, STORE_LATENCY};

const CONNECTION_COUNT: usize = 16;
const PIPELINE_LENGTH: usize = 400;
const BACKFILL_ROW_COUNT: usize = CONNECTION_COUNT * PIPELINE_LENGTH;

/// Returns a node whose hashes `0` to `row_count - 1` are only in the store, one in each block.
async fn start_cold_node(row_count: usize, disk_cache_bytes: u64) -> Node {
    start_cold_node_with_prefix("", row_count, disk_cache_bytes).await
}

pub async fn start_cold_node_with_prefix(
    prefix: &str,
    row_count: usize,
    disk_cache_bytes: u64,
) -> Node {
    let mut deployment = Deployment::default();
    deployment.tree_config.block_bytes = 1;
    let [node] = deployment.start_nodes().await;
    let value = "v".repeat(1000);
    let writes: Vec<_> =
        (0..row_count).map(|index| format!("HSET {prefix}{index} f {value}")).collect();
    node.connect().run_pipeline(&writes).await;
    for namespace in node.cluster.list_owned_namespaces() {
        namespace.flush_memtable().await.unwrap();
    }
    node.cluster.shut_down().await;
    deployment.disk_cache_bytes = disk_cache_bytes;
    let node = deployment.start_node(1).await;
    sleep(Duration::from_secs(5)).await;
    node
}

#[tokio::test(start_paused = true)]
async fn backfill_of_cold_rows_neither_fails_nor_delays_cold_reads() {
    for port in [Port::Cluster, Port::Proxy] {
        let node = &start_cold_node(BACKFILL_ROW_COUNT + 10, 0).await;
        let write_pipeline = |first_index: usize| async move {
            let indexes = first_index..first_index + PIPELINE_LENGTH;
            let writes: Vec<_> = indexes.map(|index| format!("HSET {index} f new")).collect();
            node.connect_to_port(port).run_pipeline(&writes).await
        };
        let read_rows = async {
            let mut client = node.connect();
            for index in BACKFILL_ROW_COUNT..BACKFILL_ROW_COUNT + 10 {
                let start_time = Instant::now();
                assert_eq!(client.call(&format!("HLEN {index}")).await, ":1");
                assert!(start_time.elapsed() < STORE_LATENCY * 3 / 2, "{:?}", start_time.elapsed());
            }
        };
        let pipelines = (0..BACKFILL_ROW_COUNT).step_by(PIPELINE_LENGTH).map(write_pipeline);
        let (replies, ()) = tokio::join!(join_all(pipelines), read_rows);
        assert_eq!(replies.concat().into_iter().find(|reply| reply != ":0"), None);
    }
}

#[tokio::test(start_paused = true)]
async fn cold_write_takes_one_block_and_caches_only_a_row_that_may_stay_current() {
    let node = start_cold_node(4000, 1 << 20).await;
    let (mut client, context) = (node.connect(), node.engine.get_tree_context());
    let replacement =
        [("MULTI", "+OK"), ("DEL 3", "+QUEUED"), ("HSET 3 g 1", "+QUEUED"), ("EXEC", "*[:1 :1]")];
    let cases: [(&[_], _, _); 6] = [
        (&[("DEL absent", ":0"), ("EXPIRE other 9", ":0")], 0, false),
        (&[("DEL 0", ":1")], 1, false),
        (&[("EXPIRE 1 100", ":1")], 1, false),
        (&[("DEL 2", ":1"), ("HSET 2 g 1", ":1"), ("EXPIRE 2 100", ":1")], 1, false),
        (&replacement, 1, false),
        (&[("HSETNX 4 f 1", ":0")], 1, true),
    ];
    let get_counts = || {
        let cached_bytes = context.disk_cache.get_statistics().unread_row_bytes;
        (context.get_statistics().block_fetches_total, cached_bytes)
    };
    for (steps, expected_fetch_count, is_cached) in cases {
        let (initial_fetch_count, initial_bytes) = get_counts();
        client.check_pipeline(steps).await;
        context.disk_cache.flush().await;
        let (fetch_count, cached_bytes) = get_counts();
        assert_eq!(fetch_count - initial_fetch_count, expected_fetch_count, "{steps:?}");
        assert_eq!(cached_bytes > initial_bytes, is_cached, "{steps:?}");
    }
}

/// Each transaction arrives while the one before it waits for its own row.
#[tokio::test(start_paused = true)]
async fn failed_load_does_not_fail_the_writes_that_arrive_after_it() {
    const INTERVAL: Duration = Duration::from_millis(5);
    let node = start_cold_node_with_prefix("{m}", 1000, 0).await;
    node.connect().call("HLEN {m}absent").await;
    node.backend.set_client_faults([FaultRule::new(Fault::Timeout).with_method(Method::Get)]);
    let mut clients = Vec::new();
    for index in 1..1000 {
        if index == 400 {
            node.backend.set_client_faults([]);
        }
        let (mut client, write) = (node.connect(), format!("HSET {{m}}{index} f new"));
        client.send(&["MULTI", &write, "HINCRBY {m}0 total 1", "EXEC"]).await;
        clients.push(client);
        sleep(INTERVAL).await;
    }
    let first_reply = clients[0].receive_replies(4).await.remove(3);
    assert!(first_reply.starts_with("-UNAVAILABLE"), "{first_reply}");
    let last_reply = clients[998].receive_replies(4).await.remove(3);
    assert!(last_reply.starts_with("*[:0 :"), "{last_reply}");
}
