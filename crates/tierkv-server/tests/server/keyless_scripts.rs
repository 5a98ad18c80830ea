//! Transactions whose only write is a script that declares no key. A tab in a script stands for a space.

use std::time::Duration;

use tierkv_runtime::instrument::plant_bug;
use tierkv_server::{Port, ServerConfig};
use tierkv_store::Latency;
use tokio::time::sleep;

use crate::harness::{Deployment, start_single_node};

fn create_increment(key: &str) -> String {
    format!("EVAL return\tredis.call('INCR',ARGV[1]) 0 {key}")
}

#[tokio::test(start_paused = true)]
async fn script_without_keys_writes_the_slot_of_its_transaction() {
    let [entry, owner] = Deployment::default().start_nodes().await;
    let paths = [(&owner, Port::Cluster), (&owner, Port::Proxy), (&entry, Port::Proxy)];
    for (index, (node, port)) in paths.into_iter().enumerate() {
        let key = format!("{}{index}", owner.find_owned_key());
        let (read, increment) = (format!("GET {key}"), create_increment(&key));
        let steps = [
            ("MULTI", "+OK"),
            (&read, "+QUEUED"),
            (&increment, "+QUEUED"),
            ("EXEC", "*[$null :1]"),
            (&format!("WATCH {key}"), "+OK"),
            ("MULTI", "+OK"),
            (&increment, "+QUEUED"),
            ("EXEC", "*[:2]"),
            (&read, "$2"),
        ];
        node.connect_to_port(port).check_pipeline(&steps).await;
    }
}

#[tokio::test(start_paused = true)]
async fn transaction_is_not_repeated_after_its_link_is_lost() {
    let deployment = Deployment::default();
    let [entry, owner, _other] = deployment.start_nodes().await;
    let (key, mut client) = (owner.find_owned_key(), entry.connect_to_port(Port::Proxy));
    let read = format!("GET {key}");
    assert_eq!(client.call(&read).await, "$null");
    owner.backend.set_latency(Latency::Fixed(Duration::from_millis(200)));
    client.send(&["MULTI", &read, &create_increment(&key), "EXEC"]).await;
    sleep(Duration::from_millis(50)).await;
    deployment.network.block_streams(owner.peer_address, entry.peer_address);
    sleep(Duration::from_secs(2)).await;
    deployment.network.heal();
    let replies = client.receive_replies(4).await;
    assert!(replies[3].starts_with("-INDETERMINATE"), "{replies:?}");
    sleep(Duration::from_secs(5)).await;
    assert_eq!(owner.connect().call(&read).await, "$1");
}

/// The planted bug makes the entry node forward the transaction as 0.3.0 does.
#[tokio::test(start_paused = true)]
async fn owner_refuses_a_write_that_is_forwarded_as_a_read() {
    plant_bug(Some("keyless_script_is_read"));
    let [entry, owner] = Deployment::default().start_nodes().await;
    let key = owner.find_owned_key();
    let read = format!("GET {key}");
    let steps = [
        ("MULTI", "+OK"),
        (&read, "+QUEUED"),
        (&create_increment(&key), "+QUEUED"),
        ("EXEC", "-ERR the entry node forwarded a write as a read"),
        (&format!("INCR {key}"), ":1"),
    ];
    entry.connect_to_port(Port::Proxy).check_pipeline(&steps).await;
}

#[tokio::test(start_paused = true)]
async fn declared_client_needs_a_watch_for_a_script_without_keys() {
    let node = start_single_node(ServerConfig::default()).await;
    let steps = [
        ("CLIENT SETNAME tierkv-watch", "+OK"),
        ("MULTI", "+OK"),
        ("GET key", "+QUEUED"),
        (&create_increment("key"), "+QUEUED"),
        ("EXEC", "-NOWATCH"),
        ("GET key", "$null"),
    ];
    node.connect_to_port(Port::Proxy).check_pipeline(&steps).await;
}
