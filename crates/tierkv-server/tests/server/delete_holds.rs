//! Writes that follow idle time and another connection's delete wait for a close (A8).

use std::time::Duration;

use tierkv_server::{Port, ServerConfig};
use tokio::io::AsyncWriteExt;
use tokio::time::{Instant, sleep};

use crate::client::Client;
use crate::harness::{Deployment, Node, start_single_node};

const PORTS: [Port; 3] = [Port::Cluster, Port::Proxy, Port::Shard];
const IDLE_TIME: Duration = Duration::from_secs(1);
const HOLD_DURATION: Duration = Duration::from_millis(250);

async fn open_idle_connection(node: &Node, port: Port) -> Client {
    let mut client = node.connect_to_port(port);
    client.call("PING").await;
    sleep(IDLE_TIME).await;
    client
}

/// Delivers `commands`, and the close just before their hold ends. Returns whether `key` then exists.
async fn is_key_restored(node: &Node, mut client: Client, commands: &[&str]) -> bool {
    client.send(commands).await;
    sleep(HOLD_DURATION - Duration::from_millis(5)).await;
    drop(client);
    sleep(5 * IDLE_TIME).await;
    node.connect().call("EXISTS key").await != ":0"
}

#[tokio::test(start_paused = true)]
async fn write_whose_close_arrives_within_the_hold_undoes_no_kind_of_delete() {
    let deletes: [&[&str]; 7] = [
        &["DEL key"],
        &["UNLINK {key}2 key"],
        &["GETDEL key"],
        &["HDEL key field"],
        &["FLUSHALL"],
        &["ONCE key delete DEL key"],
        &["MULTI", "SET {key}2 1", "DEL key", "EXEC"],
    ];
    let writes: [&[&str]; 6] = [
        &["SET key 1"],
        &["INCR key"],
        &["ONCE key write SET key 1"],
        &["SET other 1", "MSET {key}2 1 key 1"],
        &["DEL key", "HSET key field 1", "EXPIRE key 100"],
        &["MULTI", "DEL key", "HSET key field 1", "EXEC"],
    ];
    for port in PORTS {
        for (delete, write) in deletes.iter().flat_map(|delete| writes.map(|write| (delete, write)))
        {
            let node =
                start_single_node(ServerConfig { allow_flush: true, ..Default::default() }).await;
            let client = open_idle_connection(&node, port).await;
            let replies = node.connect().run_pipeline(delete).await;
            assert!(replies.iter().all(|reply| !reply.starts_with('-')), "{replies:?}");
            assert!(
                !is_key_restored(&node, client, write).await,
                "{port:?}: {delete:?}, {write:?}"
            );
        }
    }
}

/// Known issue: journal/bugs/healthy-client-counts-as-abandoned.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the write of a healthy client was lost")]
async fn known_bug_client_that_closes_without_reading_keeps_its_write() {
    let node = start_single_node(ServerConfig::default()).await;
    let mut client = open_idle_connection(&node, Port::Proxy).await;
    assert_eq!(node.connect().call("DEL key").await, ":0");
    sleep(IDLE_TIME).await;
    client.send(&["SET key 1"]).await;
    drop(client);
    sleep(IDLE_TIME).await;
    assert_eq!(
        node.connect().call("GET key").await,
        "$1",
        "the write of a healthy client was lost"
    );
}

#[tokio::test(start_paused = true)]
async fn every_command_that_removes_data_starts_a_hold() {
    let cases: [(&str, &[&str]); 5] = [
        ("SET key 1", &["EXPIRE key 0", "PEXPIREAT key 1", "GETEX key PXAT 1", "SET key 1 EXAT 1"]),
        ("SET key 1", &["BITOP OR key {key}2", "MULTI;INCR key;EXPIRE key -1;EXEC"]),
        (
            "HSET key field 1",
            &[
                "HEXPIRE key 0 FIELDS 1 field",
                "HGETEX key PXAT 1 FIELDS 1 field",
                "HSETEX key PXAT 1 FIELDS 1 field 1",
            ],
        ),
        (
            "SADD key 1",
            &["SMOVE key {key}2 1", "SINTERSTORE key {key}2", "ZUNIONSTORE key 1 {key}2"],
        ),
        ("RPUSH key 1", &["LMOVE key {key}2 LEFT LEFT", "ONCE key id RPOPLPUSH key {key}2"]),
    ];
    for (write, removals) in cases {
        for removal in removals {
            let node = start_single_node(ServerConfig::default()).await;
            node.connect().call(write).await;
            let client = open_idle_connection(&node, Port::Proxy).await;
            let replies = node.connect().run_pipeline(&Vec::from_iter(removal.split(';'))).await;
            assert!(replies.iter().all(|reply| !reply.starts_with('-')), "{replies:?}");
            assert!(!is_key_restored(&node, client, &[write]).await, "{removal}");
        }
    }
}

/// The node reads the last write only after it has answered the first commands.
#[tokio::test(start_paused = true)]
async fn replies_do_not_date_a_write_that_waited_in_the_socket() {
    for port in PORTS {
        let node = start_single_node(ServerConfig::default()).await;
        node.connect().call("DEL key").await;
        sleep(IDLE_TIME).await;
        let commands = [&["PING"; 2000][..], &["SET key 1"]].concat();
        assert!(!is_key_restored(&node, node.connect_to_port(port), &commands).await, "{port:?}");
    }
}

/// The check for a close of the first write must not hide the evicted delete from the second.
#[tokio::test(start_paused = true)]
async fn delete_that_left_the_table_of_recent_writes_holds_a_write() {
    // The first count leaves a fingerprint of the key, and the second overflows those too.
    for key_count in [20_000, 65_000] {
        for port in PORTS {
            let mut deployment = Deployment::default();
            deployment.engine_config.write_queue_bytes = 16 << 20;
            let [node] = deployment.start_nodes().await;
            let client = open_idle_connection(&node, port).await;
            node.connect().call("DEL key").await;
            let pairs =
                String::from_iter((0..key_count).map(|index| format!(" {{other}}{index} 1")));
            assert_eq!(node.connect().call(&format!("MSET{pairs}")).await, "+OK");
            assert!(
                !is_key_restored(&node, client, &["SET {key}2 1", "SET key 1"]).await,
                "{port:?}"
            );
        }
    }
}

/// A paused load balancer delivers the write after its client's timeout of 5 s, and then the close.
#[tokio::test(start_paused = true)]
async fn write_after_a_long_idle_time_replaces_no_later_write() {
    let [entry, owner] = Deployment::default().start_nodes().await;
    let key = owner.find_owned_key();
    for (node, port) in [(&owner, Port::Cluster), (&entry, Port::Proxy)] {
        for abandoned in [format!("SET {key} old"), format!("DEL {key}")] {
            let mut client = open_idle_connection(node, port).await;
            sleep(4 * IDLE_TIME).await;
            assert_eq!(owner.connect().call(&format!("SET {key} new")).await, "+OK");
            client.send(&[&abandoned]).await;
            sleep(HOLD_DURATION - Duration::from_millis(5)).await;
            drop(client);
            sleep(IDLE_TIME).await;
            let value = owner.connect().call(&format!("GET {key}")).await;
            assert_eq!(value, "$new", "{port:?}: {abandoned}");
        }
    }
}

/// The load balancer pauses again between the write and the close.
/// Known issue: journal/bugs/paused-balancer-replaces-later-write.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the abandoned write applied")]
async fn known_bug_write_whose_close_follows_its_hold_replaces_no_later_write() {
    let node = start_single_node(ServerConfig::default()).await;
    let mut client = open_idle_connection(&node, Port::Proxy).await;
    sleep(4 * IDLE_TIME).await;
    assert_eq!(node.connect().call("SET key new").await, "+OK");
    client.send(&["SET key old"]).await;
    sleep(2 * HOLD_DURATION).await;
    drop(client);
    sleep(IDLE_TIME).await;
    assert_eq!(node.connect().call("GET key").await, "$new", "the abandoned write applied");
}

#[tokio::test(start_paused = true)]
async fn waiting_client_is_held_once_and_only_behind_a_delete_in_its_idle_time() {
    let increment = ["MULTI", "INCR key", "EXPIRE key 100", "EXEC"];
    for port in PORTS {
        for (other_commands, is_busy, expected_hold_count) in [
            (&["DEL key"][..], false, 1),
            (&["DEL key"], true, 0),
            (&["DEL other", "SET key 1"], false, 0),
            (&increment, false, 0),
            (&["SET key 1 EX 100", "EXPIREAT key 99999999999"], false, 0),
        ] {
            let node = start_single_node(ServerConfig::default()).await;
            let mut client = open_idle_connection(&node, port).await;
            node.connect().run_pipeline(other_commands).await;
            if is_busy {
                client.call("PING").await;
            }
            sleep(HOLD_DURATION).await;
            let start_time = Instant::now();
            assert_eq!(client.run_pipeline(&["SET key 5"; 10]).await, ["+OK"; 10]);
            let hold_count = start_time.elapsed().as_millis() / HOLD_DURATION.as_millis();
            assert_eq!(hold_count, expected_hold_count, "{port:?}: {other_commands:?}, {is_busy}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn half_closed_client_rewrites_a_deleted_key_after_any_reply_or_a_minute() {
    for port in PORTS {
        for (delete_age_seconds, has_reply, expected) in
            [(1, false, "-UNAVAILABLE"), (1, true, "+OK"), (60, false, "+OK")]
        {
            let node = start_single_node(ServerConfig::default()).await;
            node.connect().call("DEL key").await;
            sleep(Duration::from_secs(delete_age_seconds)).await;
            let mut client = node.connect_to_port(port);
            if has_reply {
                client.call("PING").await;
            }
            client.send(&["SET key 1", "SET other 1"]).await;
            client.0.shutdown().await.unwrap();
            let replies = client.receive_replies(2).await;
            assert!(replies[0].starts_with(expected) && replies[1] == "+OK", "{replies:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn first_reply_does_not_date_the_rest_of_a_pipeline_without_a_handshake() {
    for port in PORTS {
        let node = start_single_node(ServerConfig::default()).await;
        node.connect().call("DEL key").await;
        sleep(IDLE_TIME).await;
        let mut client = node.connect_to_port(port);
        client.call("GET key").await;
        assert!(!is_key_restored(&node, client, &["SET key 1"]).await, "{port:?}");
    }
}
