//! Overtaken writes that start only after their client has acknowledged some output (A7).

use std::time::Duration;

use tierkv_runtime::instrument::plant_bug;
use tierkv_server::{Port, ServerConfig};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, sleep};

use crate::abandoned_writes::read_final_value;
use crate::client::{Client, encode_commands};
use crate::harness::{Deployment, Node, start_single_node};

const PORTS: [Port; 2] = [Port::Cluster, Port::Proxy];
const IDLE_TIME: Duration = Duration::from_secs(1);

/// Delivers `commands` after `later_write`, from a closed socket whose FIN is lost. Output resets it.
async fn deliver_without_fin(node: &Node, port: Port, commands: &[&str], later_write: &str) {
    let (mut requests, input) = tokio::io::duplex(64 * 1024);
    let (_, output) = tokio::io::duplex(1);
    node.serve_stream(port, tokio::io::join(input, output));
    sleep(IDLE_TIME).await;
    assert!(!node.connect().call(later_write).await.starts_with('-'));
    requests.write_all(&encode_commands(commands)).await.unwrap();
    sleep(IDLE_TIME).await;
}

/// Returns a pooled connection, whose next write to `key` counts as overtaken.
async fn connect_before_delete(node: &Node, port: Port, key: &str) -> Client {
    let client = node.connect_to_port(port);
    sleep(IDLE_TIME).await;
    node.connect().call(&format!("DEL {key}")).await;
    client
}

async fn read_until_close(client: &mut Client) -> String {
    let mut output = String::new();
    let read = client.0.read_to_string(&mut output);
    tokio::time::timeout(Duration::from_secs(10), read).await.unwrap().unwrap();
    output
}

#[tokio::test(start_paused = true)]
async fn write_whose_fin_is_lost_does_not_undo_a_later_write() {
    for port in PORTS {
        for (abandoned, later_write, expected) in [
            (&["SET key old"][..], "DEL key", "$null"),
            (&["SET key old EX 100"], "SET key new", "$new"),
            (&["HSET key field old", "EXPIRE key 100"], "DEL key", "$null"),
            (&["DEL key"], "SET key new", "$new"),
            (&["SET other 1", "SET key old"], "DEL key", "$null"),
            (&["INCR other", "INCR key"], "DEL key", "$null"),
            (&["GET other", "INCR key"], "DEL key", "$null"),
            (&["MULTI", "INCR key", "EXEC"], "DEL key", "$null"),
        ] {
            let node = start_single_node(ServerConfig::default()).await;
            deliver_without_fin(&node, port, abandoned, later_write).await;
            assert_eq!(read_final_value(&node, "key").await, expected, "{abandoned:?}, {port:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn write_whose_fin_is_lost_undoes_a_delete_without_a_proof() {
    plant_bug(Some("no_client_proof"));
    for port in PORTS {
        let node = start_single_node(ServerConfig::default()).await;
        deliver_without_fin(&node, port, &["SET key old"], "DEL key").await;
        assert_eq!(read_final_value(&node, "key").await, "$old", "{port:?}");
    }
}

/// Known issue: journal/bugs/abandoned-write-with-hidden-close.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the abandoned increment restored the key")]
async fn lone_increment_whose_fin_is_lost_does_not_undo_a_delete() {
    let node = start_single_node(ServerConfig::default()).await;
    deliver_without_fin(&node, Port::Cluster, &["INCR key"], "DEL key").await;
    let value = read_final_value(&node, "key").await;
    assert_eq!(value, "$null", "the abandoned increment restored the key");
}

#[tokio::test(start_paused = true)]
async fn waiting_client_gets_whole_replies_without_a_timeout() {
    let [entry, owner, _other] = Deployment::default().start_nodes().await;
    let (key, other) = (owner.find_owned_key(), entry.find_owned_key());
    let cases: [&[(&str, &str)]; 5] = [
        &[("SET key 1", "+OK"), ("GET key", "$1")],
        &[("HSET key field 1", ":1"), ("EXPIRE key 100", ":1"), ("HGET key field", "$1")],
        &[("GET other", "$null"), ("SET key 1", "+OK"), ("GET key", "$1")],
        &[("SET other 1", "+OK"), ("INCR key", ":1"), ("GET key", "$1"), ("DEL other", ":1")],
        &[("MULTI", "+OK"), ("INCR key", "+QUEUED"), ("EXEC", "*[:1]")],
    ];
    for (node, port, other) in
        [(&owner, Port::Cluster, format!("{key}2")), (&entry, Port::Proxy, other)]
    {
        for steps in cases {
            let mut client = node.connect_to_port(port);
            sleep(IDLE_TIME).await;
            owner.connect().call(&format!("DEL {key}")).await;
            let (commands, expected): (Vec<_>, Vec<_>) = (steps.iter())
                .map(|(command, reply)| {
                    (command.replace("key", &key).replace("other", &other), *reply)
                })
                .unzip();
            let start_time = Instant::now();
            assert_eq!(client.run_pipeline(&commands).await, expected, "{port:?}");
            assert!(start_time.elapsed() < Duration::from_millis(500), "{steps:?}, {port:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn error_after_a_probe_closes_the_connection_and_starts_no_unrepeatable_write() {
    for port in PORTS {
        let node = start_single_node(ServerConfig::default()).await;
        let mut client = connect_before_delete(&node, port, "key").await;
        node.connect().call("SET counter 1").await;
        node.cut_off_store();
        client.send(&["HSET key field 1", "EXPIRE key 100", "PING"]).await;
        sleep(Duration::from_millis(100)).await;
        client.send(&["INCR counter"]).await;
        assert_eq!(read_until_close(&mut client).await, ":", "{port:?}");
        node.backend.set_client_faults([]);
        assert_eq!(read_final_value(&node, "counter").await, "$1", "{port:?}");
        assert!(node.connect().call("TTL key").await[1..].parse::<i64>().unwrap() > 0, "{port:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn pipeline_that_is_unsafe_to_resend_gets_its_errors() {
    let cases: [(&[&str], &[&str]); 6] = [
        (&[], &["INCR key"]),
        (&[], &["SET key 1 NX"]),
        (&[], &["SET key 1", "INCR counter"]),
        (&[], &["SET key 1", "MULTI", "SET key 2", "EXEC"]),
        (&["INCR counter"], &["SET key 1"]),
        (&["WATCH counter"], &["SET key 1"]),
    ];
    for port in PORTS {
        for (earlier_commands, commands) in cases {
            let node = start_single_node(ServerConfig::default()).await;
            let mut client = node.connect_to_port(port);
            client.run_pipeline(earlier_commands).await;
            sleep(IDLE_TIME).await;
            node.connect().call("DEL key").await;
            node.cut_off_store();
            let replies = client.run_pipeline(commands).await;
            assert!(replies[0].starts_with('-'), "{commands:?}, {port:?}: {replies:?}");
        }
    }
}
