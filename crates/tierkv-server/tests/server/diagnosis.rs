//! What a node reports about waits, hot slots, hot keys and convergence.

use std::time::Duration;

use serde_json::{Value, json};
use tierkv_server::{Port, ServerConfig};
use tierkv_store::{Fault, FaultRule, Method};
use tokio::time::sleep;

use crate::harness::{Deployment, Node, start_single_node, wait_until};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(10);

async fn fetch_status(node: &Node) -> Value {
    serde_json::from_str(&node.connect().call("TIERKV STATUS").await[1..]).unwrap()
}

fn read_metric(node: &Node, series: &str) -> Option<f64> {
    let metrics = node.server.render_metrics();
    metrics.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' ')?.parse().ok())
}

#[tokio::test(start_paused = true)]
async fn only_reads_after_a_write_count_as_behind_its_commit() {
    for port in [Port::Cluster, Port::Proxy] {
        let deployment = Deployment::default();
        deployment.engine_config.commit_interval.set(Duration::from_millis(200));
        let [node] = deployment.start_nodes().await;
        let mut client = node.connect_to_port(port);
        client.call("SET row 1").await;
        client.run_pipeline(&["GET row", "SET other 1", "GET row", "PING", "GET row"]).await;
        client.call("GET row").await;
        assert_eq!(
            read_metric(&node, "tierkv_read_behind_commit_seconds_count"),
            Some(2.0),
            "{port:?}"
        );
        wait_until(|| node.server.get_status()["recent"]["reads_per_second"] != 0.0).await;
        let recent = fetch_status(&node).await["recent"].take();
        for field in ["reads_behind_commits_mean_seconds", "read_p99_seconds"] {
            assert!((0.1..0.4).contains(&recent[field].as_f64().unwrap()), "{recent}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn hot_slot_is_named_while_it_is_hot() {
    let node = start_single_node(ServerConfig::default()).await;
    let mut client = node.connect();
    // The hot key has the same indexes in each group of 64 commands.
    let commands = Vec::from_iter((0..32_000).map(|index| match index % 2 {
        0 => "GET foo".to_owned(),
        _ => format!("GET {}", index % 1000),
    }));
    for pipeline in Vec::from_iter(commands.iter().map(String::as_str)).chunks(640) {
        client.run_pipeline(pipeline).await;
    }
    let read_ratio = || read_metric(&node, "tierkv_recent_hot_slot_ratio{slot=\"12182\"}");
    wait_until(|| read_ratio().is_some()).await;
    assert!((0.4..0.6).contains(&read_ratio().unwrap()));
    let recent = fetch_status(&node).await["recent"].take();
    assert_eq!(recent["hot_slot_ratios"].as_object().unwrap().len(), 1);
    for (list, id, expected_rate) in
        [("slots", json!(12182), 1600.0), ("users", json!("default"), 3200.0)]
    {
        let load = &recent[format!("busiest_{list}")][0];
        let error = load["commands_per_second"].as_f64().unwrap() / expected_rate - 1.0;
        assert!(load["id"] == id && error.abs() < 0.2, "{load}");
    }
    sleep(SAMPLE_INTERVAL).await;
    assert_eq!(read_ratio(), None);
}

#[tokio::test(start_paused = true)]
async fn hot_keys_counts_only_the_commands_during_its_call() {
    let node = start_single_node(ServerConfig::default()).await;
    for port in [Port::Cluster, Port::Proxy] {
        let (mut admin, mut client) = (node.connect(), node.connect_to_port(port));
        client.call("GET earlier").await;
        let send_reads = async {
            sleep(Duration::from_millis(10)).await;
            client.run_pipeline(&["GET cold", "GET hot", "PING", "GET hot"]).await
        };
        assert_eq!(
            tokio::join!(admin.call("TIERKV HOTKEYS"), send_reads).0,
            "*[:3 *[$hot :2 $cold :1]]"
        );
        assert_eq!(admin.call("TIERKV HOTKEYS").await, "*[:0 *[]]");
    }
}

#[tokio::test(start_paused = true)]
async fn cluster_has_not_converged_while_a_live_owner_does_not_serve() {
    let deployment = Deployment::default();
    let [observer, owner] = deployment.start_nodes().await;
    assert_eq!(fetch_status(&observer).await["cluster"]["is_converged"], true);
    for node in [&observer, &owner] {
        node.backend.set_client_faults([FaultRule {
            methods: vec![Method::Put],
            ..FaultRule::new(Fault::Unavailable)
        }]);
    }
    owner.cluster.list_owned_namespaces()[0].fence();
    sleep(Duration::from_secs(3)).await;
    assert!(observer.cluster.get_status().is_converged, "the view still names the owner");
    assert_eq!(fetch_status(&observer).await["cluster"]["is_converged"], false);
    assert_eq!(read_metric(&owner, "tierkv_cluster_unserved_namespaces"), Some(1.0));
}

#[tokio::test(start_paused = true)]
async fn refused_write_does_not_count_as_a_read() {
    let node = start_single_node(ServerConfig::default()).await;
    node.engine.set_write_queue_limit(0);
    assert!(node.connect().call("SET row 1").await.starts_with("-OOM"));
    assert_eq!(read_metric(&node, "tierkv_tiers_recent_reads"), Some(0.0));
}
