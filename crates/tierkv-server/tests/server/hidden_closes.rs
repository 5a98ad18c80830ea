//! Overtaken writes that start only after their client has acknowledged some output (A7).

use std::time::Duration;

use tierkv_runtime::instrument::plant_bug;
use tierkv_server::{Port, ServerConfig};
use tokio::io::AsyncWriteExt;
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

/// Returns a pooled connection, whose next write to the key of `write` counts as overtaken.
async fn connect_before_write(node: &Node, port: Port, write: &str) -> Client {
    let client = node.connect_to_port(port);
    sleep(IDLE_TIME).await;
    node.connect().call(write).await;
    client
}

/// The closed socket answers the reply to `MULTI` with a reset, which arrives 10 ms later.
#[tokio::test(start_paused = true)]
async fn transaction_waits_for_the_acknowledgement_of_its_earlier_replies() {
    // Behind a delete, A8 alone would stop the transaction.
    for (later_write, bug, expected) in [
        ("DEL key", None, "$null"),
        ("DEL key", Some("no_delete_hold"), "$null"),
        ("SET key new", None, "$new"),
        ("SET key new", Some("no_client_proof"), "$old"),
    ] {
        plant_bug(bug);
        for port in PORTS {
            let node = start_single_node(ServerConfig::default()).await;
            let mut client = connect_before_write(&node, port, later_write).await;
            client.send(&["MULTI", "SET key old", "EXEC"]).await;
            sleep(Duration::from_millis(10)).await;
            drop(client);
            assert_eq!(read_final_value(&node, "key").await, expected, "{bug:?}, {port:?}");
        }
    }
}

/// Known issue: journal/bugs/abandoned-write-with-hidden-close.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the abandoned write restored the key")]
async fn known_bug_lone_write_whose_fin_is_lost_does_not_undo_a_delete_without_tls() {
    let node = start_single_node(ServerConfig::default()).await;
    deliver_without_fin(&node, Port::Cluster, &["SET key old"], "DEL key").await;
    let value = read_final_value(&node, "key").await;
    assert_eq!(value, "$null", "the abandoned write restored the key");
}

/// Sends `earlier`, and after a later write of `key`, `abandoned`. The closed socket answers the reply
/// to `PING` with a reset, which arrives 10 ms later. Returns the final value of `key`.
async fn abandon_behind_reply(earlier: &str, abandoned: &str) -> String {
    let node = start_single_node(ServerConfig { allow_flush: true, ..Default::default() }).await;
    let mut client = node.connect();
    client.call(earlier).await;
    sleep(IDLE_TIME).await;
    assert_eq!(node.connect().call("SET key new").await, "+OK");
    client.send(&["PING", abandoned]).await;
    sleep(Duration::from_millis(10)).await;
    drop(client);
    sleep(5 * IDLE_TIME).await;
    read_final_value(&node, "key").await
}

#[tokio::test(start_paused = true)]
async fn delete_and_lone_expiry_wait_for_the_acknowledgement_of_an_earlier_reply() {
    for abandoned in ["DEL key", "EXPIRE key 1"] {
        assert_eq!(abandon_behind_reply("SET other 1", abandoned).await, "$new", "{abandoned}");
    }
}

/// Known issue: journal/bugs/abandoned-write-with-hidden-close.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the later write is lost")]
async fn known_bug_flushall_waits_for_the_acknowledgement_of_an_earlier_reply() {
    let value = abandon_behind_reply("SET other 1", "FLUSHALL").await;
    assert_eq!(value, "$new", "the later write is lost");
}

/// Known issue: journal/bugs/abandoned-write-with-hidden-close.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the later write is lost")]
async fn known_bug_expiry_that_continues_a_write_waits_for_the_acknowledgement_of_its_reply() {
    let value = abandon_behind_reply("SET key old", "EXPIRE key 1").await;
    assert_eq!(value, "$new", "the later write is lost");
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

/// After a close instead, a library would resend the pipeline.
#[tokio::test(start_paused = true)]
async fn overtaken_write_gets_its_error_in_an_outage_and_delays_no_expiry() {
    let pipelines: [&[&str]; 2] = [
        &["SET key 1", "HSET row field 1", "EXPIRE row 100"],
        &["HSET row field 1", "HSET key field 1", "EXPIRE row 100"],
    ];
    for port in PORTS {
        for commands in pipelines {
            let node = start_single_node(ServerConfig::default()).await;
            let mut client = connect_before_write(&node, port, "DEL key").await;
            node.cut_off_store();
            let replies = client.run_pipeline(commands).await;
            assert!(replies.iter().all(|reply| reply.starts_with('-')), "{replies:?}");
            assert!(replies[2].starts_with("-INDETERMINATE"), "{replies:?}");
            assert_eq!(client.call("PING").await, "+PONG");
        }
    }
}

/// A partition delays the end of the value. The FIN follows a part of the next request.
#[tokio::test(start_paused = true)]
async fn write_larger_than_a_send_buffer_waits_for_its_fin() {
    const VALUE_BYTES: usize = 5 << 20;
    for (is_closed, expected) in [(true, ":0"), (false, ":1")] {
        let node = start_single_node(ServerConfig::default()).await;
        let input = encode_commands(
            &["key", "other"].map(|key| format!("SET {key} {}", "x".repeat(VALUE_BYTES))),
        );
        let mut client = node.connect();
        client.0.write_all(&input[..VALUE_BYTES - 100_000]).await.unwrap();
        sleep(IDLE_TIME).await;
        node.connect().call("DEL key").await;
        client.0.write_all(&input[VALUE_BYTES - 100_000..VALUE_BYTES + 1000]).await.unwrap();
        sleep(IDLE_TIME / 10).await;
        match is_closed {
            true => client.0.shutdown().await.unwrap(),
            false => client.0.write_all(&input[VALUE_BYTES + 1000..]).await.unwrap(),
        }
        sleep(IDLE_TIME).await;
        assert_eq!(node.connect().call("EXISTS key").await, expected);
    }
}
