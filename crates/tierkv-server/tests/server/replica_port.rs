//! The second, read-only address of a node.

use tierkv_server::Port;
use tokio::time::Instant;

use crate::harness::{Deployment, Node, STORE_LATENCY};

async fn start_cluster() -> [Node; 3] {
    Deployment { replica_port: Some(11000), ..Deployment::default() }.start_nodes().await
}

#[tokio::test(start_paused = true)]
async fn every_node_is_listed_with_one_replica() {
    let nodes = start_cluster().await;
    let mut client = nodes[0].connect();
    let slots = client.call("CLUSTER SLOTS").await;
    assert!(slots.matches("$127.0.0.1 :700").count() >= nodes.len());
    assert_eq!(slots.matches("$127.0.0.1 :700").count(), slots.matches(" :11000 $").count());
    assert_eq!(client.call("CLUSTER SHARDS").await.matches("$replica $port :11000").count(), 3);
    let lines = client.call("CLUSTER NODES").await;
    for node in &nodes {
        let id = node.connect().call("CLUSTER MYID").await;
        let expected = format!(":11000@{} slave {} ", node.peer_address.port(), &id[1..]);
        assert!(lines.contains(&expected), "{lines}");
    }
}

#[tokio::test(start_paused = true)]
async fn reads_are_current_and_wait_for_no_commit_and_writes_are_refused() {
    let nodes = start_cluster().await;
    let (mut writer, mut reader) = (nodes[0].connect(), nodes[0].connect_to_port(Port::Replica));
    let key = nodes[0].find_owned_key();
    let [get, increment, delete] = ["GET", "INCR", "DEL"].map(|name| format!("{name} {key}"));
    assert_eq!(writer.call(&increment).await, ":1");

    writer.send(&[&format!("INCR {key}other")]).await;
    let start_time = Instant::now();
    assert_eq!(reader.call(&get).await, "$1");
    assert!(start_time.elapsed() < STORE_LATENCY);

    let steps = [
        (&*delete, "-UNAVAILABLE replica_listen"),
        (&format!("ONCE {key} id {delete}"), "-UNAVAILABLE replica_listen"),
        ("MULTI", "+OK"),
        (&delete, "-UNAVAILABLE replica_listen"),
        ("EXEC", "-EXECABORT"),
        ("FLUSHALL", "-UNAVAILABLE replica_listen"),
        (&get, "$1"),
        (&format!("GET {}", nodes[1].find_owned_key()), "-MOVED"),
    ];
    reader.check_pipeline(&steps).await;
    assert_eq!(nodes[0].connect().call(&delete).await, ":1");
    assert_eq!(reader.call(&get).await, "$null");
}

/// Known issue: journal/bugs/ioredis-pipeline-on-replica-port.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "-UNAVAILABLE replica_listen serves only reads, not -MOVED")]
async fn ioredis_pipeline_that_starts_with_a_read_can_write() {
    let [node, ..] = &start_cluster().await;
    let [read, write] = ["GET", "DEL"].map(|name| format!("{name} {}", node.find_owned_key()));
    let steps = [("CLIENT SETINFO LIB-NAME ioredis", "+OK"), (&read, "$null"), (&write, "-MOVED")];
    node.connect_to_port(Port::Replica).check_pipeline(&steps).await;
}
