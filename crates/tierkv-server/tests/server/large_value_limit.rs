//! More changing large collections than the node has memory for.

use std::collections::BTreeSet;
use std::time::Duration;

use tierkv_runtime::instrument::take_probe_counts;
use tierkv_server::Port;
use tokio::time::sleep;

use crate::client::Client;
use crate::collections::{flush_memtable, repeat_operands};
use crate::harness::{Deployment, Node};

const MEMBER_COUNT: usize = 10_000;
const ENCODED_BYTES: u64 = 400_000;
const KEY_COUNT: usize = 16;
const REFUSAL: &str = "-OOM the large hashes and collections that are being changed";

async fn create_sorted_set(node: &Node, key: &str) {
    for numbers in [0..MEMBER_COUNT / 2, MEMBER_COUNT / 2..MEMBER_COUNT] {
        let command = repeat_operands(&format!("ZADD {key}"), "# long-member-#", numbers);
        assert_eq!(node.connect().call(&command).await, format!(":{}", MEMBER_COUNT / 2));
    }
}

/// Returns a node with memory for about half of its flushed sorted sets `0` to `KEY_COUNT - 1`.
async fn start_full_node(namespace_count: u16) -> Node {
    let mut deployment =
        Deployment { namespace_count, row_cache_bytes: 1 << 20, ..Deployment::default() };
    deployment.engine_config.write_queue_bytes = 12_000_000;
    deployment.engine_config.memtable_memory_bytes = 6_000_000;
    deployment.engine_config.memtable_bytes = 1_500_000;
    let [node] = deployment.start_nodes().await;
    for key in 0..KEY_COUNT {
        create_sorted_set(&node, &key.to_string()).await;
    }
    for namespace in node.cluster.list_owned_namespaces() {
        namespace.flush_memtable().await.unwrap();
    }
    sleep(Duration::from_secs(3)).await;
    node
}

/// Changes each sorted set and a small key in each of `rounds`. Returns the keys that the last refused.
async fn change_keys(client: &mut Client, rounds: std::ops::Range<usize>) -> BTreeSet<usize> {
    let mut refused_keys = BTreeSet::new();
    for round in rounds {
        let list_commands = |key| {
            [format!("ZADD {key} 0 new-{round}"), format!("EXPIRE {key} 1000"), "INCR small".into()]
        };
        let commands = Vec::from_iter((0..KEY_COUNT).flat_map(list_commands));
        refused_keys.clear();
        for (key, replies) in client.run_pipeline(&commands).await.chunks(3).enumerate() {
            assert_eq!(replies[2], format!(":{}", round * KEY_COUNT + key + 1));
            for reply in replies[..2].iter().filter(|reply| *reply != ":1") {
                assert!(reply.starts_with(REFUSAL), "{reply}");
                refused_keys.insert(key);
            }
        }
    }
    refused_keys
}

#[tokio::test(start_paused = true)]
async fn excess_collections_are_refused_and_the_others_log_only_their_changes() {
    for port in [Port::Cluster, Port::Proxy] {
        let node = start_full_node(1).await;
        let mut client = node.connect_to_port(port);
        let refused_keys = change_keys(&mut client, 0..5).await;
        assert!((6..=8).contains(&refused_keys.len()), "{refused_keys:?}");

        let earlier = node.engine.get_statistics();
        take_probe_counts();
        assert_eq!(change_keys(&mut client, 5..55).await, refused_keys);
        let (later, probe_counts) = (node.engine.get_statistics(), take_probe_counts());
        assert_eq!(later.flushes_total, earlier.flushes_total);
        assert!(later.log_bytes_total - earlier.log_bytes_total < ENCODED_BYTES);
        assert!(later.large_value_bytes <= later.large_value_limit_bytes);
        // The row cache holds none of the refused values, and no write has loaded one.
        assert!(probe_counts["engine.large_value_refused_without_load"] >= 50);
        assert_eq!(probe_counts.get("engine.large_value_refused"), None);

        for key in 0..KEY_COUNT {
            let added_count = if refused_keys.contains(&key) { 0 } else { 55 };
            let expected = format!(":{}", MEMBER_COUNT + added_count);
            assert_eq!(client.call(&format!("ZCARD {key}")).await, expected);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn refused_collection_can_be_deleted_and_is_admitted_once_others_are_idle() {
    let node = start_full_node(1).await;
    let mut client = node.connect();
    let refused_keys = Vec::from_iter(change_keys(&mut client, 0..3).await);
    let [deleted_key, key, ..] = refused_keys[..] else { panic!("{refused_keys:?}") };
    assert_eq!(client.call(&format!("DEL {deleted_key}")).await, ":1");
    assert_eq!(client.call(&format!("ZADD {deleted_key} 0 first")).await, ":1");
    flush_memtable(&node).await;
    node.engine.get_row_cache().set_capacity(0);
    assert_eq!(client.call(&format!("ZADD {deleted_key} 0 second")).await, ":1");

    // A refusal leaves no request record, and a repeat of an applied request is not refused.
    let request = format!("ONCE {key} id ZADD {key} 0 once");
    assert!(client.call(&request).await.starts_with(REFUSAL));
    sleep(Duration::from_secs(3)).await;
    assert_eq!(client.call(&request).await, ":1");
    flush_memtable(&node).await;
    sleep(Duration::from_secs(3)).await;
    for other_key in (0..KEY_COUNT).filter(|other_key| *other_key != key) {
        client.call(&format!("ZADD {other_key} 0 last")).await;
    }
    let changes = Vec::from_iter((0..KEY_COUNT).map(|key| format!("ZINCRBY {key} 1 last")));
    let (earlier, later) = changes.split_at(key);
    client.run_pipeline(&[earlier, &later[1..]].concat()).await;
    assert!(client.call(&later[0]).await.starts_with(REFUSAL));
    assert_eq!(client.call(&request).await, ":1");
}

#[tokio::test(start_paused = true)]
async fn queued_change_of_a_paged_collection_does_not_reserve_the_whole_value() {
    let node = start_full_node(1).await;
    let mut client = node.connect();
    assert_eq!(client.call("ZADD 0 0 first").await, ":1");
    node.cut_off_store();
    let measure_queue = async {
        sleep(Duration::from_secs(1)).await;
        node.engine.get_statistics().queue_bytes
    };
    let (_, queue_bytes) = tokio::join!(client.call("ZADD 0 0 second"), measure_queue);
    assert!((1..ENCODED_BYTES / 8).contains(&queue_bytes), "{queue_bytes}");
}

#[tokio::test(start_paused = true)]
async fn idle_collections_of_another_namespace_leave_their_memory_to_changing_ones() {
    let node = start_full_node(64).await;
    for key in 0..KEY_COUNT / 2 {
        create_sorted_set(&node, &format!("{{idle}}{key}")).await;
    }
    let mut client = node.connect();
    change_keys(&mut client, 0..10).await;
    let earlier = node.engine.get_statistics();
    assert!(earlier.memtable_bytes < earlier.large_value_limit_bytes + ENCODED_BYTES / 2);
    change_keys(&mut client, 10..30).await;
    assert_eq!(node.engine.get_statistics().flushes_total, earlier.flushes_total);
}
