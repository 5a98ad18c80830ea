//! The order of `FLUSHALL` and the writes of other connections (A6).

use std::time::Duration;

use tierkv_cluster::NetworkFaults;
use tierkv_server::{Port, ServerConfig};
use tierkv_store::Latency;
use tokio::time::sleep;

use crate::harness::{Deployment, STORE_LATENCY};

const SETTLING_TIME: Duration = Duration::from_secs(5);

fn create_deployment() -> Deployment {
    let server_config = ServerConfig { allow_flush: true, ..ServerConfig::default() };
    Deployment { server_config, ..Deployment::default() }
}

#[tokio::test(start_paused = true)]
async fn flush_does_not_start_after_its_connection_has_closed() {
    let [node] = create_deployment().start_nodes().await;
    for port in [Port::Cluster, Port::Proxy] {
        node.connect_to_port(port).send(&["SET blocker 1", "WAIT 1 0", "FLUSHALL"]).await;
        sleep(Duration::from_millis(1)).await;
        assert_eq!(node.connect().call("SET key new").await, "+OK");
        sleep(SETTLING_TIME).await;
        assert_eq!(node.connect().call("GET key").await, "$new");
    }
}

/// The two token requests and the `Clear` request each take 60 ms, and the close falls in each in turn.
#[tokio::test(start_paused = true)]
async fn running_flush_keeps_a_write_that_follows_its_close() {
    let deployment = create_deployment();
    let [entry, owner] = deployment.start_nodes().await;
    let faults = NetworkFaults { latency: Duration::from_millis(60), ..NetworkFaults::default() };
    deployment.network.set_sender_faults(entry.peer_address, faults);
    let key = owner.find_owned_key();
    for close_delay_ms in [10, 70, 130] {
        let mut client = entry.connect();
        client.send(&["FLUSHALL"]).await;
        sleep(Duration::from_millis(close_delay_ms)).await;
        drop(client);
        assert_eq!(owner.connect().call(&format!("SET {key} new")).await, "+OK");
        sleep(SETTLING_TIME).await;
        assert_eq!(owner.connect().call(&format!("GET {key}")).await, "$new", "{close_delay_ms}");
    }
}

#[tokio::test(start_paused = true)]
async fn flush_clears_nothing_after_write_timeout() {
    let mut deployment = create_deployment();
    deployment.server_config.write_timeout = Duration::from_millis(100).into();
    let [entry, owner] = deployment.start_nodes().await;
    let key = owner.find_owned_key();
    owner.connect().call(&format!("SET {key} 1")).await;
    sleep(SETTLING_TIME).await;
    let faults = NetworkFaults { latency: Duration::from_millis(120), ..NetworkFaults::default() };
    deployment.network.set_sender_faults(entry.peer_address, faults);
    entry.connect().check_pipeline(&[("FLUSHALL", "-UNAVAILABLE a write did not start")]).await;
    assert_eq!(owner.connect().call(&format!("GET {key}")).await, "$1");
}

#[tokio::test(start_paused = true)]
async fn abandoned_write_does_not_follow_the_flush_of_another_node() {
    let deployment = create_deployment();
    let [entry, owner, other] = deployment.start_nodes().await;
    let (key, mut client) = (owner.find_owned_key(), entry.connect_to_port(Port::Proxy));
    client.call(&format!("GET {key}")).await;
    deployment.network.block_streams(entry.peer_address, owner.peer_address);
    client.send(&[format!("SET {key} old")]).await;
    drop(client);
    sleep(Duration::from_millis(100)).await;
    assert_eq!(other.connect().call("FLUSHALL").await, "+OK");
    deployment.network.heal();
    sleep(SETTLING_TIME).await;
    assert_eq!(owner.connect().call(&format!("GET {key}")).await, "$null");
}

#[tokio::test(start_paused = true)]
async fn flush_reaches_many_namespaces_on_a_slow_store() {
    let [node] = Deployment { namespace_count: 480, ..create_deployment() }.start_nodes().await;
    let mut client = node.connect_to_port(Port::Proxy);
    let keys = Vec::from_iter((0..1000).map(|index| index.to_string()));
    client.run_pipeline(&Vec::from_iter(keys.iter().map(|key| format!("SET {key} 1")))).await;
    node.backend.set_latency(Latency::Fixed(Duration::from_millis(500)));
    assert_eq!(client.call("FLUSHALL").await, "+OK");
    node.backend.set_latency(Latency::Fixed(STORE_LATENCY));
    assert_eq!(client.call(&format!("EXISTS {}", keys.join(" "))).await, ":0");
}
