//! Commands that overlap a load, a queued write or a flush, in paused time.

use std::time::Duration;

use tierkv_store::{Fault, FaultRule, Method};
use tokio::time::sleep;

use crate::harness::{Deployment, Node, wait_until};

pub async fn wait_for_flushes(node: &Node) {
    let namespaces = node.cluster.list_owned_namespaces();
    wait_until(|| {
        namespaces.iter().all(|namespace| namespace.get_statistics().log_segment_count == 0)
    })
    .await;
}

fn delay_requests(node: &Node, method: Method, key_contains: &str, delay_ms: u64) {
    let rule = FaultRule::new(Fault::Latency(Duration::from_millis(delay_ms)));
    node.backend.set_client_faults([rule.with_method(method).with_key(key_contains)]);
}

#[tokio::test(start_paused = true)]
async fn write_that_loads_its_row_during_flushall_does_not_restore_it() {
    let mut deployment = Deployment { row_cache_bytes: 0, ..Deployment::default() };
    deployment.engine_config.flush_log_count = 1;
    deployment.server_config.allow_flush = true;
    let [node] = deployment.start_nodes().await;
    let [mut repeater, mut writer, mut other] = [(); 3].map(|()| node.connect());
    assert_eq!(repeater.call("ONCE key id SET key old").await, "+OK");
    wait_for_flushes(&node).await;

    delay_requests(&node, Method::Get, "/table/", 800);
    // The load of a request record outlasts FLUSHALL, and later writes to its slot wait for it.
    repeater.send(&["ONCE key id SET key old"]).await;
    sleep(Duration::from_millis(10)).await;
    writer.send(&["APPEND key new"]).await;
    sleep(Duration::from_millis(10)).await;
    assert_eq!(other.call("FLUSHALL").await, "+OK");
    let replies = [writer.receive().await, other.call("GET key").await];
    assert!(replies[0].starts_with("-UNAVAILABLE") && replies[1] == "$null", "{replies:?}");
}

#[tokio::test(start_paused = true)]
async fn scan_lists_a_key_whose_persist_was_queued_before_it_expired() {
    for flush_log_count in [1, 100] {
        let mut deployment = Deployment::default();
        deployment.engine_config.flush_log_count = flush_log_count;
        let [node] = deployment.start_nodes().await;
        let (mut writer, mut scanner) = (node.connect(), node.connect());
        // The first page of a scan covers the first namespace.
        let key = node.find_owned_key();
        assert_eq!(writer.call(&format!("SET {key} value PX 2000")).await, "+OK");
        sleep(Duration::from_millis(1600)).await;

        delay_requests(&node, Method::Put, "", 1000);
        writer.send(&[format!("PERSIST {key}")]).await;
        sleep(Duration::from_millis(600)).await;
        let page = scanner.call("SCAN 0").await;
        assert_eq!(writer.receive().await, ":1");
        assert!(page.ends_with(&format!("*[${key}]]")), "{page}");
    }
}

#[tokio::test(start_paused = true)]
async fn expired_field_of_a_fully_compacted_hash_is_erased() {
    const DEADLINE: Duration = Duration::from_secs(60);
    let mut deployment = Deployment::default();
    deployment.engine_config.default_settings.erasure_deadline = DEADLINE;
    let [node] = deployment.start_nodes().await;
    let is_stored = || {
        let objects =
            node.backend.list_keys("").into_iter().filter_map(|key| node.backend.read_object(&key));
        objects.into_iter().any(|object| object.bytes.windows(6).any(|window| window == b"secret"))
    };
    let mut client = node.connect();
    client
        .check_pipeline(&[
            ("HSET key a secret b public", ":2"),
            ("HEXPIRE key 180 FIELDS 1 a", "*[:1]"),
        ])
        .await;
    sleep(2 * DEADLINE).await;
    assert!(is_stored());
    sleep(2 * DEADLINE).await;
    assert!(!is_stored());
    assert_eq!(node.connect().call("HGETALL key").await, "*[$b $public]");
}
