//! `PREFETCH`, read timeouts, `TIERKV WARM` and the shares of the tiers.

use std::time::Duration;

use tierkv_server::{Port, ServerConfig, Users};
use tokio::time::{Instant, sleep};

use crate::harness::{Deployment, Node, STORE_LATENCY};
use crate::security::load_app_user;

/// Returns a node without an SSD whose rows `{t}0` to `{t}9` are only in the store.
async fn start_cold_node(server_config: ServerConfig) -> Node {
    let mut deployment = Deployment::default();
    deployment.engine_config.memtable_bytes = 1;
    let [node] = deployment.start_nodes().await;
    let writes: Vec<_> = (0..10).map(|index| format!("SET {{t}}{index} {index}")).collect();
    node.connect().run_pipeline(&writes).await;
    sleep(Duration::from_secs(5)).await;
    node.cluster.shut_down().await;
    deployment.server_config = server_config;
    let node = deployment.start_node(1).await;
    sleep(Duration::from_secs(5)).await;
    node
}

#[tokio::test(start_paused = true)]
async fn prefetch_replies_at_once_and_makes_later_reads_immediate() {
    let node = start_cold_node(ServerConfig::default()).await;
    let (mut client, start_time) = (node.connect(), Instant::now());
    let steps = [
        ("PREFETCH {t}0 {t}1 {t}absent", "+OK"),
        ("PREFETCH a b", "-CROSSSLOT"),
        ("PREFETCH", "-ERR wrong number"),
    ];
    client.check_pipeline(&steps).await;
    assert!(start_time.elapsed() < STORE_LATENCY / 2);
    sleep(5 * STORE_LATENCY).await;
    client.check_pipeline(&[("MGET {t}0 {t}1 {t}absent", "*[$0 $1 $null]")]).await;
    let status = node.server.get_status();
    assert_eq!(status["tree"]["block_fetches_total"], 2);
    assert_eq!(status["tiers"]["recent_read_ratio_by_tier"]["ram"], 1.0);
}

#[tokio::test(start_paused = true)]
async fn prefetch_queue_is_bounded() {
    let node = start_cold_node(ServerConfig::default()).await;
    let (mut client, command) = (node.connect(), format!("PREFETCH{}", " {t}0".repeat(20_000)));
    client.check_pipeline(&[(&command, "+OK"), (&command, "-UNAVAILABLE too many keys")]).await;
    sleep(Duration::from_secs(1)).await;
    client.check_pipeline(&[(&command.replace('0', "1"), "+OK")]).await;
}

#[tokio::test(start_paused = true)]
async fn timed_out_read_is_an_error_and_its_row_keeps_loading() {
    let node = start_cold_node(ServerConfig::default()).await;
    let mut client = node.connect();
    client.check_pipeline(&[("GET {t}0", "$0")]).await;
    let steps = [
        ("CLIENT READTIMEOUT -1", "-ERR the timeout"),
        ("CLIENT READTIMEOUT 3600001", "-ERR the timeout"),
        ("CLIENT READTIMEOUT 5", "+OK"),
        ("GET {t}1", "-UNAVAILABLE the read was not ready"),
        ("GET {t}0", "$0"),
        ("INCR {t}2", ":3"),
    ];
    client.check_pipeline(&steps).await;
    client
        .check_pipeline(&[("GET {t}1", "$1"), ("CLIENT READTIMEOUT 0", "+OK"), ("GET {t}3", "$3")])
        .await;
    assert_eq!(node.server.get_status()["engine"]["timed_out_reads_total"], 1);
}

#[tokio::test(start_paused = true)]
async fn connection_starts_with_the_read_timeout_of_its_user() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let text = "[users.scorer]\nrole = 'read'\npasswords = ['p']\nread_timeout = '5ms'\n\
                [users.batch]\nrole = 'read'\npasswords = ['p']";
    std::fs::write(file.path(), text).unwrap();
    let users = Users::load(None, Some(file.path()), None).unwrap();
    let node = start_cold_node(ServerConfig { users, ..ServerConfig::default() }).await;
    let steps = [
        ("AUTH scorer p", "+OK"),
        ("GET {t}0", "-UNAVAILABLE the read was not ready"),
        ("TIERKV WARM 0 a", "-NOPERM"),
        ("AUTH batch p", "+OK"),
        ("GET {t}1", "$1"),
    ];
    node.connect().check_steps(false, &steps).await;
}

#[tokio::test(start_paused = true)]
async fn reloaded_read_timeout_applies_unless_the_connection_has_set_its_own() {
    let users = load_app_user("role = 'read'");
    let node = start_cold_node(ServerConfig { users, ..ServerConfig::default() }).await;
    let (mut client, mut overriding_client) = (node.connect(), node.connect());
    assert_eq!(client.call("AUTH app p").await, "+OK");
    overriding_client
        .check_pipeline(&[("AUTH app p", "+OK"), ("CLIENT READTIMEOUT 1400", "+OK")])
        .await;
    node.server.replace_users(load_app_user("role = 'read'\nread_timeout = '5ms'"));
    client.check_pipeline(&[("GET {t}0", "-UNAVAILABLE the read was not ready")]).await;
    assert_eq!(overriding_client.call("GET {t}1").await, "$1");
}

#[tokio::test(start_paused = true)]
async fn read_timeout_bounds_the_wait_for_an_owner_and_does_not_apply_to_writes() {
    let [node] = Deployment::default().start_nodes().await;
    let (mut client, key) = (node.connect(), node.find_owned_key());
    client.call("CLIENT READTIMEOUT 10").await;
    node.cluster.list_owned_namespaces()[0].fence();
    let start_time = Instant::now();
    client.send(&[format!("GET {key}"), format!("GET {key}b"), format!("SET {key} 1")]).await;
    let replies = client.receive_replies(2).await;
    assert!(replies.iter().all(|reply| reply.starts_with("-UNAVAILABLE the read")), "{replies:?}");
    assert!(start_time.elapsed() < Duration::from_millis(15));
    assert_eq!(client.receive().await, "+OK");
}

#[tokio::test(start_paused = true)]
async fn tier_ratios_cover_only_the_last_minute() {
    let node = start_cold_node(ServerConfig::default()).await;
    let get_ratios = || node.server.get_status()["tiers"]["recent_read_ratio_by_tier"].take();
    let mut client = node.connect();
    client.check_steps(false, &[("GET {t}0", "$0"); 4]).await;
    assert_eq!(get_ratios(), serde_json::json!({"ram": 0.75, "ssd": 0.0, "store": 0.25}));
    sleep(Duration::from_secs(70)).await;
    client
        .check_steps(false, &[("GET {t}0", "$0"), ("TIERKV WARM 0 a", "-ERR this node has no SSD")])
        .await;
    assert_eq!(get_ratios(), serde_json::json!({"ram": 1.0, "ssd": 0.0, "store": 0.0}));
}

#[tokio::test(start_paused = true)]
async fn non_cluster_endpoint_prefetches_across_slots_and_applies_the_read_timeout() {
    let node = start_cold_node(ServerConfig::default()).await;
    let mut client = node.connect_to_port(Port::Proxy);
    client.check_pipeline(&[("PREFETCH a {t}0 b", "+OK"), ("CLIENT READTIMEOUT 5", "+OK")]).await;
    sleep(5 * STORE_LATENCY).await;
    client.check_pipeline(&[("GET {t}0", "$0"), ("GET {t}1", "-UNAVAILABLE")]).await;
}
