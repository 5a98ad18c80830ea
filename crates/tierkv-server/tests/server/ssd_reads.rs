//! Reads of single keys whose rows are on the SSD and not in RAM.

use std::time::Duration;

use tierkv_cache::DiskFaults;
use tierkv_runtime::instrument::take_probe_counts;
use tokio::time::{Instant, sleep};

use crate::harness::{Deployment, Node, STORE_LATENCY, get_namespace, wait_until};

const DISK_LATENCY: Duration = Duration::from_millis(2);

fn create_deployment() -> Deployment {
    let mut deployment =
        Deployment { row_cache_bytes: 0, disk_cache_bytes: 64 << 20, ..Deployment::default() };
    deployment.engine_config.memtable_bytes = 1;
    deployment
}

/// Runs `writes`, and returns once their rows have left RAM.
async fn write_ssd_rows(node: &Node, writes: &[impl AsRef<str>]) {
    let replies = node.connect().run_pipeline(writes).await;
    assert!(replies.iter().all(|reply| !reply.starts_with('-')), "{replies:?}");
    sleep(Duration::from_secs(3)).await;
    take_probe_counts();
}

async fn start_node_with_rows(writes: &[impl AsRef<str>]) -> Node {
    let [node] = create_deployment().start_nodes().await;
    write_ssd_rows(&node, writes).await;
    node
}

fn set_disk_latency(node: &Node, latency: Duration) {
    node.disk.set_faults(DiskFaults { latency, ..DiskFaults::default() });
}

fn get_counter(node: &Node, section: &str, name: &str) -> u64 {
    node.server.get_status()[section][name].as_u64().unwrap()
}

/// Returns the number of direct reads that finished, and of those that continued as operations.
fn take_direct_read_counts() -> [u64; 2] {
    let counts = take_probe_counts();
    ["engine.direct_read_finished", "engine.direct_read_resumed"]
        .map(|name| counts.get(name).copied().unwrap_or(0))
}

#[tokio::test(start_paused = true)]
async fn fetch_reads_the_disk_concurrently_and_once_for_each_present_row() {
    let writes = Vec::from_iter((0..200).map(|index| format!("HSET key{index} field {index}")));
    let node = start_node_with_rows(&writes).await;
    set_disk_latency(&node, DISK_LATENCY);
    let reads = Vec::from_iter((0..250).map(|index| format!("HGET key{index} field")));
    let (read_count, start_time) =
        (get_counter(&node, "disk_cache", "reads_total"), Instant::now());
    let replies = node.connect().run_pipeline(&reads).await;
    let mut expected = Vec::from_iter((0..200).map(|index| format!("${index}")));
    expected.resize(250, "$null".into());
    assert_eq!(replies, expected);
    assert!(start_time.elapsed() <= 5 * DISK_LATENCY, "{:?}", start_time.elapsed());
    assert_eq!(get_counter(&node, "disk_cache", "reads_total") - read_count, 200);
    assert_eq!(take_direct_read_counts(), [200, 0]);
}

#[tokio::test(start_paused = true)]
async fn small_collection_takes_one_disk_read() {
    let node = start_node_with_rows(&["ZADD z 1 a 2 b", "SADD s a b", "RPUSH l a b"]).await;
    let read_count = get_counter(&node, "disk_cache", "reads_total");
    let steps = [("ZCOUNT z 2 5", ":1"), ("SISMEMBER s b", ":1"), ("LRANGE l 0 -1", "*[$a $b]")];
    node.connect().check_pipeline(&steps).await;
    assert_eq!(get_counter(&node, "disk_cache", "reads_total") - read_count, 3);
    assert_eq!(take_direct_read_counts(), [3, 0]);
}

#[tokio::test(start_paused = true)]
async fn deleted_and_expired_rows_are_absent() {
    let node = start_node_with_rows(&["SET a 1", "SET b 2 EX 8", "SET c 3 EX 100"]).await;
    write_ssd_rows(&node, &["DEL a"]).await;
    sleep(Duration::from_secs(3)).await;
    let read_count = get_counter(&node, "disk_cache", "reads_total");
    node.connect().check_pipeline(&[("GET a", "$null"), ("GET b", "$null"), ("GET c", "$3")]).await;
    assert_eq!(take_direct_read_counts(), [2, 1]);
    assert_eq!(get_counter(&node, "disk_cache", "reads_total") - read_count, 3);
}

#[tokio::test(start_paused = true)]
async fn failing_disk_costs_only_a_store_read() {
    for faults in [
        DiskFaults { latency: Duration::from_secs(60), ..DiskFaults::default() },
        DiskFaults { error_probability: 1.0, ..DiskFaults::default() },
        DiskFaults { bit_flip_probability: 1.0, ..DiskFaults::default() },
    ] {
        let node = start_node_with_rows(&["SET a 1", "SET b 2"]).await;
        node.disk.set_faults(faults);
        let start_time = Instant::now();
        node.connect().check_pipeline(&[("GET a", "$1"), ("GET b", "$2")]).await;
        assert!(start_time.elapsed() < 15 * STORE_LATENCY, "{:?}", start_time.elapsed());
        assert_eq!(take_direct_read_counts(), [0, 2]);
    }
}

#[tokio::test(start_paused = true)]
async fn row_that_the_store_returned_is_then_read_directly() {
    let node = start_node_with_rows(&["SET a 1"]).await;
    let mut client = node.connect();
    node.disk.set_faults(DiskFaults { error_probability: 1.0, ..DiskFaults::default() });
    client.send(&["GET a"]).await;
    sleep(STORE_LATENCY / 2).await;
    node.disk.set_faults(DiskFaults::default());
    assert_eq!(client.receive().await, "$1");
    let written_bytes = get_counter(&node, "disk_cache", "written_bytes_total");
    wait_until(|| get_counter(&node, "disk_cache", "written_bytes_total") > written_bytes).await;
    sleep(Duration::from_secs(1)).await;
    assert_eq!(client.call("GET a").await, "$1");
    assert_eq!(take_direct_read_counts(), [1, 1]);
}

#[tokio::test(start_paused = true)]
async fn read_that_continues_in_the_store_does_not_see_a_later_write() {
    let node = start_node_with_rows(&["SET a old"]).await;
    node.backend.set_latency(tierkv_store::Latency::Fixed(Duration::from_millis(1)));
    set_disk_latency(&node, Duration::from_secs(60));
    let mut client = node.connect();
    client.send(&["GET a", "SET a new"]).await;
    sleep(Duration::from_millis(15)).await;
    assert_eq!(node.connect().call("GET a").await, "$new");
    assert_eq!(take_direct_read_counts(), [0, 0], "the first read still waits for the disk");
    assert_eq!(client.receive_replies(2).await, ["$old", "+OK"]);
}

#[tokio::test(start_paused = true)]
async fn read_timeout_applies_behind_a_read_without_one() {
    let node = start_node_with_rows(&["SET a 1", "SET b 2"]).await;
    set_disk_latency(&node, Duration::from_millis(10));
    let mut client = node.connect();
    let steps = [
        ("GET a", "$1"),
        ("CLIENT READTIMEOUT 5", "+OK"),
        ("GET b", "-UNAVAILABLE the read was not ready"),
    ];
    client.check_pipeline(&steps).await;
    set_disk_latency(&node, DISK_LATENCY);
    client.check_pipeline(&[("GET b", "$2")]).await;
    assert_eq!(take_direct_read_counts(), [1, 2]);
}

#[tokio::test(start_paused = true)]
async fn former_owner_answers_neither_from_its_ssd_nor_from_its_filters() {
    let deployment = create_deployment();
    let [former, others @ ..] = deployment.start_nodes::<4>().await;
    let (key, mut client) = (former.find_owned_key(), former.connect());
    write_ssd_rows(&former, &[format!("SET {key} 1")]).await;
    let reads = [format!("GET {key}"), format!("GET {key}new")];
    assert_eq!(client.run_pipeline(&reads).await, ["$1", "$null"]);

    former.cut_off_store();
    let other_addresses = others.each_ref().map(|node| node.peer_address);
    deployment.network.partition(&[former.peer_address], &other_addresses);
    let is_owner = |node: &&Node| {
        let namespaces = node.cluster.list_owned_namespaces();
        namespaces.iter().any(|namespace| namespace.get_id() == get_namespace(&key))
    };
    wait_until(|| others.iter().any(|node| is_owner(&node))).await;
    let mut owner_client = others.iter().find(is_owner).unwrap().connect();
    let writes = [format!("DEL {key}"), format!("SET {key}new 2")];
    assert_eq!(owner_client.run_pipeline(&writes).await, [":1", "+OK"]);

    take_probe_counts();
    client.check_steps(false, &[(&reads[0], "-UNAVAILABLE"), (&reads[1], "-UNAVAILABLE")]).await;
    assert_eq!(take_direct_read_counts(), [1, 0]);
}
