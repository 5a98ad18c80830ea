//! Long keys that are deleted and created again, whose tombstone is as long as the base of an edit.

use std::time::Duration;

use tierkv_engine::StoredSnapshot;
use tierkv_runtime::instrument::{plant_bug, take_probe_counts};
use tierkv_server::Port;
use tokio::time::{Instant, sleep};

use crate::collections::{create_deployment, take_owner};

/// The creation of a key, its removal, a later change, and a read of all of it.
const CASES: [[&str; 4]; 4] = [
    ["HSET K f 1", "DEL K", "HSETEX K EX 9000 FIELDS 1 g 2", "HGETALL K"],
    ["ZADD K 1 a", "ZPOPMIN K", "ZADD K 2 b", "ZRANGE K 0 -1 WITHSCORES"],
    ["SADD K a", "SREM K a", "SADD K b", "SMEMBERS K"],
    ["RPUSH K a", "LPOP K", "LPUSH K b", "LRANGE K 0 -1"],
];

fn list_commands(step: usize) -> Vec<String> {
    let format_command = |(index, case): (usize, &[&str; 4])| {
        case[step].replace(" K", &format!(" {{tag}}{index:0300}"))
    };
    CASES.iter().enumerate().map(format_command).collect()
}

/// Runs each of `steps` in its own batch. Returns the number of edits that other nodes replayed.
async fn check_replay(steps: &[usize]) -> u64 {
    let (deployment, mut nodes) = (create_deployment(), Vec::new());
    for index in 0..3 {
        nodes.push(deployment.start_node(index).await);
    }
    sleep(Duration::from_secs(60)).await;
    let node = take_owner(&mut nodes).await;
    let mut client = node.connect_to_port(Port::Proxy);
    for step in steps {
        client.run_pipeline(&list_commands(*step)).await;
    }
    let expected = client.run_pipeline(&list_commands(3)).await;
    assert!(expected.iter().all(|reply| reply.starts_with('*') && reply != "*[]"), "{expected:?}");

    let snapshot = StoredSnapshot::open(node.engine.get_tree_context().clone(), 0).await.unwrap();
    let deadline = Instant::now() + Duration::from_secs(5);
    let stored_records = snapshot.scan(0, 1 << 20, deadline).await.unwrap().0;
    let served = node.cluster.list_owned_namespaces()[0].scan(0, 1 << 20).await.unwrap();
    assert_eq!(stored_records, served.records);

    node.cut_off_store();
    let other_addresses = Vec::from_iter(nodes.iter().map(|node| node.peer_address));
    deployment.network.partition(&[node.peer_address], &other_addresses);
    let successor = take_owner(&mut nodes).await;
    assert_eq!(successor.connect().run_pipeline(&list_commands(3)).await, expected);
    take_probe_counts().get("engine.edit_replayed").copied().unwrap_or(0)
}

#[tokio::test(start_paused = true)]
async fn write_after_a_delete_is_logged_whole() {
    assert_eq!(check_replay(&[0, 1, 0]).await, 0);
}

#[tokio::test(start_paused = true)]
async fn edits_of_a_tombstone_from_earlier_releases_are_replayed() {
    plant_bug(Some("edit_of_tombstone"));
    assert!(check_replay(&[0, 1, 0]).await >= 4);
    assert!(check_replay(&[0, 1, 0, 2]).await >= 8);
}
