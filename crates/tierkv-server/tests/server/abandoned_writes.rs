//! Writes whose client has closed the connection, or that waited longer than `write_timeout`.

use std::time::Duration;

use tierkv_server::{Port, ServerConfig};
use tierkv_store::Latency;
use tokio::io::AsyncWriteExt;
use tokio::time::{Instant, sleep};

use crate::client::{CLOSED, Client, encode_commands};
use crate::harness::{Deployment, Node, start_single_node, wait_until};

const SLOW_STORE: Latency = Latency::Fixed(Duration::from_millis(400));
const CLIENT_TIMEOUT: Duration = Duration::from_millis(100);
/// `WATCH` waits for the commit of the `SET`, and holds back the commands that follow it.
const BLOCKING_COMMANDS: [&str; 2] = ["SET blocker 1", "WATCH blocker"];

async fn send_delayed_commands(node: &Node, commands: &[&str]) -> Client {
    node.backend.set_latency(SLOW_STORE);
    let mut client = node.connect();
    client.send(&[&BLOCKING_COMMANDS, commands].concat()).await;
    sleep(CLIENT_TIMEOUT).await;
    client
}

/// Returns the value of `key` once all other connections have ended and their writes are committed.
pub async fn read_final_value(node: &Node, key: &str) -> String {
    wait_until(|| node.server.get_statistics().connections == 0).await;
    sleep(Duration::from_secs(5)).await;
    node.connect().call(&format!("GET {key}")).await
}

#[tokio::test(start_paused = true)]
async fn abandoned_write_never_follows_a_later_write_to_its_key() {
    for (abandoned, later, expected) in [
        (&["SET key old"][..], "DEL key", "$null"),
        (&["SET key old"], "ERASE key", "$null"),
        (&["SET key old"], "PEXPIREAT key 1", "$null"),
        (&["SET key old"], "FLUSHALL", "$null"),
        (&["SET key old"], "SET key new", "$new"),
        (&["DEL key"], "SET key new", "$new"),
        (&["DEL key", "SET key old"], "DEL key", "$null"),
        (&["MSET {key}2 old key old"], "DEL key", "$null"),
        (&["ONCE key id SET key old"], "DEL key", "$null"),
        (&["RENAME key {key}2"], "SET key new", "$new"),
        (&["SET key old"], "RENAME key {key}2", "$null"),
        (&["PFADD key old"], "RENAME key {key}2", "$null"),
        (&["SETBIT key 1 1"], "DEL key", "$null"),
        (&["BITOP NOT key {key}2"], "SET key new", "$new"),
        (&["MULTI", "SET {blocker} old", "EXEC"], "DEL {blocker}", "$null"),
    ] {
        let node =
            start_single_node(ServerConfig { allow_flush: true, ..Default::default() }).await;
        let key = later.split(' ').nth(1).unwrap_or("key");
        node.connect().call(&format!("SET {key} initial")).await;
        drop(send_delayed_commands(&node, abandoned).await);
        assert!(!node.connect().call(later).await.starts_with('-'));
        assert_eq!(read_final_value(&node, key).await, expected, "{abandoned:?}, then {later}");
        let counters = node.server.get_statistics().counters;
        assert_eq!(
            (counters.abandoned_write_connections_total, counters.superseded_writes_total),
            (1, 1)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn writes_of_a_client_that_closes_without_reading_apply() {
    let node = start_single_node(ServerConfig::default()).await;
    node.connect().call("SET deleted 1").await;
    drop(send_delayed_commands(&node, &["GET deleted", "DEL deleted", "SET stored 2"]).await);
    assert_eq!(read_final_value(&node, "deleted").await, "$null");
    assert_eq!(read_final_value(&node, "stored").await, "$2");
}

/// The client's kernel would answer the first reply with a reset, and discard the rest of the pipeline.
#[tokio::test(start_paused = true)]
async fn waiting_deletes_are_read_before_their_first_reply() {
    let node = start_single_node(ServerConfig::default()).await;
    node.connect().call("SET key 1").await;
    node.backend.set_latency(SLOW_STORE);
    let commands = [vec!["DEL other"; 50_000], vec!["DEL key"]].concat();
    let _ = tokio::time::timeout(CLIENT_TIMEOUT, node.connect().send(&commands)).await;
    assert_eq!(read_final_value(&node, "key").await, "$null");
}

#[tokio::test(start_paused = true)]
async fn increment_does_not_supersede_an_abandoned_increment() {
    let node = start_single_node(ServerConfig::default()).await;
    drop(send_delayed_commands(&node, &["INCR key"]).await);
    assert_eq!(node.connect().call("INCR key").await, ":1");
    assert_eq!(read_final_value(&node, "key").await, "$2");
}

#[tokio::test(start_paused = true)]
async fn overtaken_write_applies_if_its_client_still_waits() {
    let node = start_single_node(ServerConfig::default()).await;
    let mut client = send_delayed_commands(&node, &["SET key 1"]).await;
    assert_eq!(node.connect().call("DEL key").await, ":0");
    assert_eq!(client.receive_replies(3).await, ["+OK"; 3]);
    drop(client);
    assert_eq!(read_final_value(&node, "key").await, "$1");
    assert_eq!(node.server.get_statistics().counters.abandoned_write_connections_total, 0);
}

#[tokio::test(start_paused = true)]
async fn half_closed_client_learns_which_write_was_dropped() {
    let node = start_single_node(ServerConfig::default()).await;
    let mut client = send_delayed_commands(&node, &["SET key 1", "SET other 1"]).await;
    client.0.shutdown().await.unwrap();
    node.connect().call("DEL key").await;
    let replies = client.receive_replies(5).await;
    assert!(replies[2].starts_with("-UNAVAILABLE the connection is closed"), "{replies:?}");
    assert_eq!(replies[3..], ["+OK", CLOSED]);
}

#[tokio::test(start_paused = true)]
async fn close_behind_unread_input_is_found() {
    let node = start_single_node(ServerConfig::default()).await;
    let commands = [&["SET key 1"][..], &["PING"; 5000]].concat();
    drop(send_delayed_commands(&node, &commands).await);
    node.connect().call("DEL key").await;
    assert_eq!(read_final_value(&node, "key").await, "$null");
}

/// The task stands for the client's kernel, which delivers the FIN a round trip after the window opens.
#[tokio::test(start_paused = true)]
async fn close_behind_a_full_window_is_found() {
    let node = start_single_node(ServerConfig::default()).await;
    let mut client = send_delayed_commands(&node, &["SET key 1"]).await;
    tokio::spawn(async move {
        client.send_bytes(&encode_commands(&["PING"; 20_000])).await;
        sleep(Duration::from_millis(5)).await;
    });
    node.connect().call("DEL key").await;
    assert_eq!(read_final_value(&node, "key").await, "$null");
}

#[tokio::test(start_paused = true)]
async fn write_timeout_runs_from_arrival_and_ends_the_connection() {
    let node = start_single_node(ServerConfig::default()).await;
    node.cut_off_store();
    let start_time = Instant::now();
    let mut client = send_delayed_commands(&node, &["SET expired 1"]).await;
    sleep(Duration::from_secs(2)).await;
    client.send(&["SET later 1", "PING"]).await;
    let replies = client.receive_replies(6).await;
    let codes: Vec<_> = replies.iter().map(|reply| reply.split(' ').next().unwrap()).collect();
    assert_eq!(codes, ["-INDETERMINATE", "+OK", "-UNAVAILABLE", "-UNAVAILABLE", "+PONG", CLOSED]);
    assert!(start_time.elapsed() < Duration::from_millis(3100));
    node.backend.set_client_faults([]);
    assert_eq!(read_final_value(&node, "expired").await, "$null");
    assert_eq!(read_final_value(&node, "later").await, "$null");
    assert_eq!(node.server.get_statistics().counters.expired_writes_total, 2);
}

#[tokio::test(start_paused = true)]
async fn pipeline_that_makes_progress_may_outlast_write_timeout() {
    let node = start_single_node(ServerConfig::default()).await;
    let (write, start_time) = (format!("SET key {}", "x".repeat(4000)), Instant::now());
    let replies = node.connect().run_pipeline(&[&write, "WATCH key"].repeat(400)).await;
    assert_eq!(replies.iter().find(|reply| *reply != "+OK"), None);
    assert!(start_time.elapsed() > 2 * ServerConfig::default().write_timeout.get());
}

#[tokio::test(start_paused = true)]
async fn planned_move_leaves_earlier_connections_usable() {
    let [leaving, successor] = Deployment::default().start_nodes().await;
    let (key, mut client) = (leaving.find_owned_key(), successor.connect());
    leaving.cluster.drain().await.unwrap();
    assert_eq!(client.call(&format!("SET {key} 1")).await, "+OK");
}

/// The burst may have filled the TCP window, so the check for a close must wait for a round trip.
#[tokio::test(start_paused = true)]
async fn large_write_beside_a_delete_is_answered_without_further_input() {
    let node = start_single_node(ServerConfig::default()).await;
    let (mut writer, mut deleter) = (node.connect(), node.connect());
    sleep(Duration::from_secs(1)).await;
    let write = format!("SET key {}", "v".repeat(40_000));
    let replies = async { tokio::join!(biased; deleter.call("DEL key"), writer.call(&write)) };
    let replies = tokio::time::timeout(Duration::from_secs(1), replies).await;
    assert_eq!(replies, Ok((":0".into(), "+OK".into())));
}

/// The task stands for the client's kernel, which sends the FIN with the last segment.
#[tokio::test(start_paused = true)]
async fn close_behind_a_slowly_delivered_send_buffer_is_found() {
    let node = start_single_node(ServerConfig::default()).await;
    node.backend.set_latency(SLOW_STORE);
    let (mut client, padding) = (node.connect(), format!("SET other {}", "x".repeat(2000)));
    tokio::spawn(async move {
        for segment in encode_commands(&[&padding, "SET key 1", &padding]).chunks(100) {
            sleep(Duration::from_millis(10)).await;
            client.send_bytes(segment).await;
        }
    });
    sleep(CLIENT_TIMEOUT).await;
    node.connect().call("DEL key").await;
    assert_eq!(read_final_value(&node, "key").await, "$null");
}

/// Jedis sends a pipeline in full buffers, so a slow application pauses within a request.
#[tokio::test(start_paused = true)]
async fn overtaken_writes_apply_although_their_pipeline_pauses_within_a_request() {
    let node = start_single_node(ServerConfig::default()).await;
    let mut client = node.connect();
    for buffer in encode_commands(&["SET key 1"; 4]).chunks(40) {
        node.connect().call("DEL key").await;
        sleep(Duration::from_secs(5)).await;
        client.send_bytes(buffer).await;
    }
    assert_eq!(client.receive_replies(4).await, ["+OK"; 4]);
}

/// A retransmission delivers the request together with the FIN, and leaves no sign of packet loss.
#[tokio::test(start_paused = true)]
async fn delete_that_arrives_with_its_close_does_not_undo_a_write_since_the_last_reply() {
    let node = start_single_node(ServerConfig::default()).await;
    for port in [Port::Cluster, Port::Proxy] {
        for (abandoned, later) in
            [("DEL key", "SET key 1"), ("ERASE key", "INCR key"), ("PEXPIRE key 1", "SET key 1")]
        {
            let mut client = node.connect_to_port(port);
            client.call("DEL key").await;
            sleep(Duration::from_secs(1)).await;
            node.connect().call(later).await;
            client.send(&[abandoned]).await;
            drop(client);
            assert_eq!(read_final_value(&node, "key").await, "$1", "{abandoned} on {port:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn abandoned_write_does_not_replace_one_that_arrived_a_millisecond_later() {
    let node = start_single_node(ServerConfig::default()).await;
    node.connect().send(&[&BLOCKING_COMMANDS[..], &["SET key old"]].concat()).await;
    sleep(Duration::from_millis(1)).await;
    assert_eq!(node.connect().call("SET key new").await, "+OK");
    assert_eq!(read_final_value(&node, "key").await, "$new");
}

#[tokio::test(start_paused = true)]
async fn abandoned_delete_does_not_undo_a_write_that_left_the_table_of_recent_writes() {
    // The first count leaves a fingerprint of the key, and the second overflows those too.
    for key_count in [20_000, 65_000] {
        let mut deployment = Deployment::default();
        deployment.engine_config.write_queue_bytes = 16 << 20;
        let [node] = deployment.start_nodes().await;
        drop(send_delayed_commands(&node, &["DEL key"]).await);
        let pairs = String::from_iter((0..key_count).map(|index| format!(" {{other}}{index} 1")));
        let mut writer = node.connect();
        writer.send(&["SET key new"]).await;
        sleep(Duration::from_millis(1)).await;
        writer.send(&[format!("MSET{pairs}")]).await;
        assert_eq!(writer.receive_replies(2).await, ["+OK"; 2]);
        drop(writer);
        assert_eq!(read_final_value(&node, "key").await, "$new");
    }
}

#[tokio::test(start_paused = true)]
async fn abandoned_delete_does_not_undo_a_write_of_the_previous_owner() {
    let deployment = Deployment::default();
    let [entry, owner, _other] = deployment.start_nodes().await;
    let (key, mut client) = (owner.find_owned_key(), entry.connect_to_port(Port::Proxy));
    client.call(&format!("SET {key} old")).await;
    deployment.network.block_streams(entry.peer_address, owner.peer_address);
    client.send(&[format!("GET {key}"), format!("DEL {key}")]).await;
    drop(client);
    sleep(CLIENT_TIMEOUT).await;
    assert_eq!(owner.connect().call(&format!("SET {key} new")).await, "+OK");
    owner.cluster.drain().await.unwrap();
    sleep(Duration::from_secs(5)).await;
    assert_eq!(entry.connect_to_port(Port::Proxy).call(&format!("GET {key}")).await, "$new");
}

#[tokio::test(start_paused = true)]
async fn writes_of_a_half_closed_client_do_not_supersede_each_other() {
    const WRITE_COUNT: usize = 10_000;
    let mut deployment = Deployment::default();
    deployment.engine_config.write_queue_bytes = 16 << 20;
    let [node] = deployment.start_nodes().await;
    let mut client = node.connect();
    sleep(CLIENT_TIMEOUT).await;
    client.send(&Vec::from_iter((0..WRITE_COUNT).map(|index| format!("SET {index} 1")))).await;
    client.0.shutdown().await.unwrap();
    let replies = client.receive_replies(WRITE_COUNT).await;
    assert_eq!(replies.iter().find(|reply| *reply != "+OK"), None);
}

/// The reply to `PING` resets the connection while the transaction waits.
#[tokio::test(start_paused = true)]
async fn transaction_of_a_reset_connection_keeps_its_reads() {
    let transaction = ["MULTI", "ONCE key id", "HINCRBY key field 1", "HLEN key", "EXEC"];
    for port in [Port::Cluster, Port::Proxy] {
        let node = start_single_node(ServerConfig::default()).await;
        let commands = [&["PING", "SET blocker 1", "WAIT 1 0"][..], &transaction].concat();
        node.connect_to_port(port).send(&commands).await;
        sleep(Duration::from_secs(1)).await;
        let mut client = node.connect_to_port(port);
        assert_eq!(client.call("HGET key field").await, "$1");
        assert_eq!(client.run_pipeline(&transaction).await[4], "*[:1 :1]");
    }
}

/// A proxy delays the write and its FIN by 1 s each, and acknowledges the node's output meanwhile.
/// Known issue: journal/bugs/abandoned-write-with-hidden-close.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the abandoned write restored the key")]
async fn known_bug_write_whose_close_is_hidden_does_not_undo_a_delete() {
    let node = start_single_node(ServerConfig::default()).await;
    let mut client = node.connect();
    sleep(Duration::from_secs(1)).await;
    node.connect().call("DEL key").await;
    client.send(&["SET key old"]).await;
    sleep(Duration::from_secs(1)).await;
    drop(client);
    assert_eq!(
        read_final_value(&node, "key").await,
        "$null",
        "the abandoned write restored the key"
    );
}

#[tokio::test(start_paused = true)]
async fn writes_between_the_discarded_reads_of_a_reset_connection_apply() {
    for port in [Port::Cluster, Port::Proxy] {
        let [node] = Deployment::default().start_nodes().await;
        let (mut client, mut input) = (node.connect_to_port(port), Vec::new());
        client.call("PING").await;
        for read_count in [1500, 1, 70, 300] {
            input.extend(encode_commands(&vec!["GET key"; read_count]));
            input.extend(b"GET key\r\nINCR count\r\n");
            input.extend(encode_commands(&vec!["GET key"; 100]));
            input.extend(encode_commands(&["MULTI", "GET {count}", "INCR count", "EXEC"]));
        }
        client.0.write_all(&input).await.unwrap();
        drop(client);
        sleep(Duration::from_secs(1)).await;
        assert_eq!(node.connect().call("GET count").await, "$8", "{port:?}");
    }
}
