//! Abandoned writes and the keys that a script does not declare (A10). A tab in a script stands for a space.

use std::time::Duration;

use tierkv_runtime::instrument::plant_bug;
use tierkv_server::{Port, ServerConfig};
use tokio::time::{Instant, sleep};

use crate::abandoned_writes::read_final_value;
use crate::cold_writes::start_cold_node_with_prefix;
use crate::harness::{Node, start_single_node};

const IDLE_TIME: Duration = Duration::from_secs(1);
const CLOSE_DELAYS: [Duration; 2] = [Duration::ZERO, Duration::from_millis(200)];

/// Returns a script that runs `command`, and declares only `declared_key`.
fn wrap_command(declared_key: &str, command: &str) -> String {
    format!("EVAL return\tredis.call(unpack(ARGV)) 1 {declared_key} {command}")
}

/// Delivers `abandoned` after `later`, and then its close. Returns the value of `key`.
async fn deliver_late(
    node: &Node,
    key: &str,
    abandoned: &str,
    later: &str,
    close_delay: Duration,
) -> String {
    let mut client = node.connect_to_port(Port::Proxy);
    client.call("PING").await;
    sleep(IDLE_TIME).await;
    assert!(!node.connect().call(later).await.starts_with('-'));
    client.send(&Vec::from_iter(abandoned.split(';'))).await;
    if !close_delay.is_zero() {
        sleep(close_delay).await;
    }
    drop(client);
    read_final_value(node, key).await
}

#[tokio::test(start_paused = true)]
async fn abandoned_write_does_not_undo_a_delete_if_either_has_an_undeclared_key() {
    let [write, delete] = ["SET key old", "DEL key"].map(|text| wrap_command("{key}2", text));
    let transaction = format!("MULTI;GET {{key}}2;{};EXEC", write.replace(" 1 {key}2", " 0"));
    for (abandoned, later, bug) in [
        ("SET key old", &*delete, "script_records_only_declared_keys"),
        (&write, "DEL key", "script_checks_only_declared_keys"),
        (&transaction, "DEL key", "script_checks_only_declared_keys"),
    ] {
        for close_delay in CLOSE_DELAYS {
            for (bug, expected) in [(None, "$null"), (Some(bug), "$old")] {
                plant_bug(bug);
                let node = start_single_node(ServerConfig::default()).await;
                node.connect().call("MSET key 1 {key}2 1").await;
                let value = deliver_late(&node, "key", abandoned, later, close_delay).await;
                assert_eq!(value, expected, "{abandoned}, {later}, {close_delay:?}, {bug:?}");
            }
        }
    }
}

/// The script loads its declared key first, so it has used no other key when it is queued.
#[tokio::test(start_paused = true)]
async fn script_that_waits_for_a_load_is_a_write_to_its_whole_slot() {
    let node = start_cold_node_with_prefix("{key}", 1, 0).await;
    let later = wrap_command("{key}0", "DEL key");
    assert_eq!(deliver_late(&node, "key", "SET key old", &later, CLOSE_DELAYS[1]).await, "$null");
}

#[tokio::test(start_paused = true)]
async fn script_that_has_used_only_declared_keys_holds_no_write_to_another_key() {
    let node = start_single_node(ServerConfig::default()).await;
    node.connect().call("SET {key}2 1").await;
    let mut client = node.connect();
    client.call("PING").await;
    sleep(IDLE_TIME).await;
    assert_eq!(node.connect().call(&wrap_command("{key}2", "DEL {key}2")).await, ":1");
    let start_time = Instant::now();
    assert_eq!(client.call("SET key 1").await, "+OK");
    assert!(start_time.elapsed() < Duration::from_millis(250));
}
