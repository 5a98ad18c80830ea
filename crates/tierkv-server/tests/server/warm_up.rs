//! Standbys, planned moves and refill, on nodes whose SSDs are smaller than the data.

use std::cell::Cell;
use std::ops::Range;
use std::time::Duration;

use tierkv_format::{Compression, get_slot};
use tierkv_runtime::Env;
use tierkv_server::Port;
use tierkv_store::{Fault, FaultRule, Method};
use tokio::time::{Instant, sleep};

use crate::harness::{Deployment, Node, STORE_LATENCY, get_namespace, wait_until};
use crate::pipelines::create_cold_deployment;

const ROWS: Range<usize> = 0..8000;
const HOT_ROWS: Range<usize> = 0..1000;
const DATA_BYTES: u64 = 8_000_000;

fn create_deployment() -> Deployment {
    let mut deployment = Deployment { disk_cache_bytes: 3 << 20, ..create_cold_deployment() };
    deployment.tree_config.segment_bytes = 512 << 10;
    deployment.tree_config.block_bytes = 4096;
    deployment.tree_config.compression = Compression::None;
    deployment
}

fn get_key(index: usize) -> String {
    format!("{}:{index}", if HOT_ROWS.contains(&index) { "hot" } else { "cold" })
}

fn list_owned_rows(node: &Node, rows: Range<usize>) -> Vec<usize> {
    let namespaces =
        Vec::from_iter(node.cluster.list_owned_namespaces().iter().map(|owned| owned.get_id()));
    rows.filter(|index| namespaces.contains(&get_namespace(&get_key(*index)))).collect()
}

fn get_statistic(node: &Node, pointer: &str) -> u64 {
    node.server.get_status().pointer(pointer).unwrap().as_u64().unwrap()
}

/// Reads the `rows` that `node` owns, and returns how many came from the store.
async fn count_store_reads(node: &Node, rows: Range<usize>) -> u64 {
    let (rows, initial_count) =
        (list_owned_rows(node, rows), get_statistic(node, "/tree/read_fetches_total"));
    assert!(!rows.is_empty());
    for rows in rows.chunks(100) {
        let reads = Vec::from_iter(rows.iter().map(|index| format!("GET {}", get_key(*index))));
        let expected = Vec::from_iter(rows.iter().map(|index| format!("${index:01000}")));
        let replies = node.connect().run_pipeline(&reads).await;
        // A miss fails if the store's latency exceeds `read_timeout`.
        let error = replies.iter().find(|reply| reply.starts_with("-UNAVAILABLE object store"));
        assert_eq!(error, None, "rows missed the cache");
        assert!(replies == expected);
    }
    get_statistic(node, "/tree/read_fetches_total") - initial_count
}

async fn write_rows(node: &Node) {
    let create_write = |index| format!("SET {} {index:01000}", get_key(index));
    let writes = Vec::from_iter(list_owned_rows(node, ROWS).into_iter().map(create_write));
    assert!(node.connect().run_pipeline(&writes).await.iter().all(|reply| reply == "+OK"));
    sleep(Duration::from_secs(5)).await;
}

/// Writes all rows, reads the hot ones, and waits for the summaries and the standbys.
async fn create_hot_set(nodes: &[Node]) {
    for node in nodes {
        write_rows(node).await;
        assert!(count_store_reads(node, HOT_ROWS).await > 0);
    }
    sleep(Duration::from_secs(200)).await;
}

#[tokio::test(start_paused = true)]
async fn idle_standby_does_no_io_and_needs_no_download_after_a_takeover() {
    let nodes: [Node; 2] = create_deployment().start_nodes().await;
    create_hot_set(&nodes).await;
    let [owner, standby] = &nodes;
    assert_eq!(get_statistic(standby, "/tiers/warm_standby_namespaces"), 2);
    let fetched_bytes = get_statistic(standby, "/tree/warm_up_fetched_bytes_total");
    let owned_bytes = DATA_BYTES / 2;
    assert!(fetched_bytes < owned_bytes * 5 / 2, "{fetched_bytes} bytes");

    let mut rule = FaultRule::new(Fault::Denied);
    (rule.methods, rule.key_contains) = (vec![Method::Get], "manifest".into());
    standby.backend.set_client_faults([rule]);
    let count_io = || {
        ["/disk_cache/reads_total", "/store/denied_requests_total"]
            .map(|pointer| get_statistic(standby, pointer))
    };
    let initial_counts = count_io();
    sleep(Duration::from_secs(100)).await;
    assert_eq!(count_io(), initial_counts);
    standby.backend.set_client_faults([]);

    owner.cut_off_store();
    owner.connect().call(&format!("SET {} 1", owner.find_owned_key())).await;
    wait_until(|| standby.cluster.list_owned_namespaces().len() == 4).await;
    assert_eq!(count_store_reads(standby, HOT_ROWS).await, 0);
    assert_eq!(get_statistic(standby, "/tree/warm_up_fetched_bytes_total"), fetched_bytes);
}

#[tokio::test(start_paused = true)]
async fn planned_move_waits_for_the_hot_rows_however_long_they_take() {
    check_slow_planned_move(create_deployment(), Duration::from_secs(1)).await;
}

/// Known issue: journal/bugs/planned-move-misses-early-rows.md. A third of the runs fail.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "rows missed the cache")]
async fn known_bug_planned_move_loads_the_hot_rows_that_were_written_at_the_start_of_an_epoch() {
    for seed in 0..40 {
        let node_envs = (0..2).map(|index| Env::for_test(2 * seed + index)).collect();
        let deployment = Deployment { node_envs, ..create_deployment() };
        check_slow_planned_move(deployment, Duration::from_millis(10 * (seed % 3))).await;
    }
}

/// The rows are written `write_delay` after the owner's start.
async fn check_slow_planned_move(deployment: Deployment, write_delay: Duration) {
    let nodes: [Node; 1] = deployment.start_nodes().await;
    sleep(write_delay).await;
    create_hot_set(&nodes).await;
    let (successor, start_time) = (deployment.start_node(1).await, Instant::now());
    let mut rule = FaultRule::new(Fault::Latency(Duration::from_secs(2)));
    rule.key_contains = "table".into();
    successor.backend.set_client_faults([rule]);
    wait_until(|| !successor.cluster.list_owned_namespaces().is_empty()).await;
    assert!(start_time.elapsed() > Duration::from_secs(10));
    assert_eq!(count_store_reads(&successor, HOT_ROWS).await, 0, "rows missed the cache");
}

#[tokio::test(start_paused = true)]
async fn planned_move_holds_reads_for_no_store_request() {
    let [owner, successor] = Deployment::default().start_nodes().await;
    let (key, acknowledged_count) = (owner.find_owned_key(), Cell::new(1));
    owner.connect().call(&format!("INCR {key}")).await;
    let write_until_moved = async {
        let mut client = owner.connect();
        while let Some(count) = client.call(&format!("INCR {key}")).await.strip_prefix(':') {
            acknowledged_count.set(count.parse::<u64>().unwrap());
        }
        let expected = format!(":{}", acknowledged_count.get() + 1);
        assert_eq!(successor.connect().call(&format!("INCR {key}")).await, expected);
        acknowledged_count.set(acknowledged_count.get() + 1);
    };
    let read_until_moved = async {
        let (mut client, mut early_listing_count) = (owner.connect(), 0);
        loop {
            let (start_time, min_count) = (Instant::now(), acknowledged_count.get());
            let reply = client.call(&format!("GET {key}")).await;
            assert!(start_time.elapsed() < STORE_LATENCY, "{:?}", start_time.elapsed());
            let Some(count) = reply.strip_prefix('$') else { return reply };
            assert!(count.parse::<u64>().unwrap() >= min_count);
            // A client that loads the successor's slot map must not be sent there yet.
            let topology = successor.cluster.get_topology();
            let range = topology
                .ranges
                .iter()
                .find(|range| range.slots.contains(&get_slot(key.as_bytes())));
            early_listing_count += usize::from(topology.nodes[range.unwrap().node_index].is_local);
            assert!(early_listing_count < 3);
            sleep(Duration::from_millis(1)).await;
        }
    };
    let read_through_endpoint = async {
        let (mut client, end_time) =
            (successor.connect_to_port(Port::Proxy), Instant::now() + Duration::from_secs(2));
        while Instant::now() < end_time {
            let (start_time, min_count) = (Instant::now(), acknowledged_count.get());
            let reply = client.call(&format!("GET {key}")).await;
            assert!(reply[1..].parse::<u64>().unwrap() >= min_count);
            assert!(start_time.elapsed() < 3 * STORE_LATENCY, "{:?}", start_time.elapsed());
            sleep(Duration::from_millis(1)).await;
        }
    };
    let ((), (), reply, result) = tokio::join!(
        write_until_moved,
        read_through_endpoint,
        read_until_moved,
        owner.cluster.drain()
    );
    result.unwrap();
    assert!(reply.starts_with("-MOVED") && reply.ends_with(&successor.address), "{reply}");
}

#[tokio::test(start_paused = true)]
async fn warmed_prefix_is_served_from_the_ssd() {
    let [node] = create_deployment().start_nodes().await;
    write_rows(&node).await;
    let (mut client, mut cursor, mut row_count) = (node.connect(), "0".to_owned(), 0);
    client.check_pipeline(&[("TIERKV WARM -1 hot:", "-ERR invalid cursor")]).await;
    while row_count == 0 || cursor != "0" {
        let reply = client.call(&format!("TIERKV WARM {cursor} hot:")).await;
        let fields: Vec<_> = reply.strip_prefix("*[$").unwrap().split(" :").collect();
        (cursor, row_count) = (fields[0].into(), row_count + fields[1].parse::<usize>().unwrap());
    }
    assert_eq!(row_count, HOT_ROWS.len());
    assert!(get_statistic(&node, "/tiers/hot_set_bytes") > 1_000_000);
    assert_eq!(count_store_reads(&node, HOT_ROWS).await, 0);
    assert!(count_store_reads(&node, 1000..2000).await > 500);
}
