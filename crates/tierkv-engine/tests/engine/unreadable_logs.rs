//! Logs that a takeover cannot read.

use std::collections::BTreeSet;

use tierkv_engine::{ReadError, TreeError, read_head};
use tierkv_store::{Fault, FaultRule};

use crate::harness::{Cluster, Node, get_reply, sleep_seconds};

const KEY_COUNT: usize = 2000;

/// Commits `value` for the keys with `indexes` as one batch, and returns the key of its log.
async fn write_batch(
    cluster: &Cluster,
    node: &Node,
    indexes: std::ops::Range<usize>,
    value: Option<&str>,
) -> String {
    let earlier_logs = cluster.list_objects("/log/");
    let tickets: Vec<_> =
        indexes.map(|index| node.submit_write(&format!("key{index}"), value, None)).collect();
    for ticket in tickets {
        get_reply(ticket).await.unwrap();
    }
    let mut logs = cluster.list_objects("/log/");
    logs.retain(|key| !earlier_logs.contains(key));
    assert_eq!(logs.len(), 1);
    logs.remove(0)
}

/// Returns a cluster without an owner, with all keys in a run, and the keys of three logs above it.
async fn create_cluster() -> (Cluster, [String; 3]) {
    let cluster = Cluster::create(1).await;
    let node = cluster.take_over().await;
    write_batch(&cluster, &node, 0..KEY_COUNT, Some("flushed")).await;
    node.namespace.flush_memtable().await.unwrap();
    let logs = [
        write_batch(&cluster, &node, 0..100, Some("first")).await,
        write_batch(&cluster, &node, 50..150, None).await,
        write_batch(&cluster, &node, 140..160, Some("last")).await,
    ];
    // The idle swap removes the embedded copy of the last log.
    sleep_seconds(3).await;
    (cluster, logs)
}

/// Checks each readable key of [`create_cluster`], and returns the indexes of the corrupt ones.
async fn list_corrupt_keys(node: &Node) -> BTreeSet<usize> {
    let mut indexes = BTreeSet::new();
    for index in 0..KEY_COUNT + 100 {
        let expected = match index {
            0..50 => Some("first"),
            140..160 => Some("last"),
            160..KEY_COUNT => Some("flushed"),
            _ => None,
        };
        match node.start_get(&format!("key{index}")).await {
            Err(ReadError::Tree(TreeError::Corrupt { .. })) => drop(indexes.insert(index)),
            value => assert_eq!(value.unwrap().as_deref(), expected, "key{index}"),
        }
    }
    indexes
}

/// Flushes enough runs for several compactions.
async fn write_many_runs(node: &Node) {
    for index in 0..80 {
        node.set(&format!("other{index}"), "value").await;
        node.namespace.flush_memtable().await.unwrap();
    }
    assert!(node.engine.get_statistics().compaction_steps_total > 0);
}

#[tokio::test(start_paused = true)]
async fn wrong_replies_affect_only_the_keys_of_the_logs_and_only_while_they_last() {
    for fault in [Fault::NotFound, Fault::RepeatedFlipDownload] {
        let (cluster, logs) = create_cluster().await;
        let fail_logs = |logs: &[String]| {
            cluster.backend.set_faults(logs.iter().map(|key| FaultRule::new(fault).with_key(key)))
        };
        fail_logs(&logs);
        let node = cluster.take_over().await;
        assert_eq!(node.engine.get_statistics().unreadable_logs_total, 3);
        assert_eq!(list_corrupt_keys(&node).await, (0..160).collect());
        write_many_runs(&node).await;
        drop(node);

        let node = cluster.take_over().await;
        fail_logs(&logs[1..2]);
        sleep_seconds(40).await;
        assert_eq!(list_corrupt_keys(&node).await, (50..140).collect());
        fail_logs(&[]);
        sleep_seconds(40).await;
        assert_eq!(list_corrupt_keys(&node).await, BTreeSet::new());
        assert_eq!(node.namespace.get_statistics().damaged_range_count, 0);
        sleep_seconds(2 * 3600).await;
        assert_eq!(cluster.list_objects("/log/"), Vec::<String>::new());
        assert_eq!(list_corrupt_keys(&cluster.take_over().await).await, BTreeSet::new());
    }
}

#[tokio::test(start_paused = true)]
async fn successor_that_can_read_the_log_returns_no_error() {
    let (cluster, [_, log, _]) = create_cluster().await;
    cluster.backend.set_faults([FaultRule::new(Fault::NotFound).with_key(&log)]);
    assert_eq!(list_corrupt_keys(&cluster.take_over().await).await.len(), 90);
    cluster.backend.clear_faults();
    assert_eq!(cluster.take_over().await.get("key60").await, None);
}

#[tokio::test(start_paused = true)]
async fn restored_log_is_served_again_below_later_writes() {
    for lost_hours in [1, 8] {
        let (cluster, [_, log, _]) = create_cluster().await;
        let bytes = cluster.backend.read_object(&log).unwrap().bytes;
        cluster.backend.remove_object(&log);
        let node = cluster.take_over().await;
        sleep_seconds(lost_hours * 3600).await;
        write_many_runs(&node).await;
        let manifest = read_head(node.engine.get_store(), 0).await.unwrap().manifest;
        assert_eq!(
            manifest.tree.runs.iter().any(|run| !run.source_logs.is_empty()),
            lost_hours < 6
        );
        assert_eq!(list_corrupt_keys(&node).await, (50..140).collect());

        node.set("key60", "later").await;
        cluster.backend.write_object(&log, bytes);
        sleep_seconds(3600).await;
        assert_eq!(node.get("key60").await.unwrap(), "later");
        node.delete("key60").await;
        assert_eq!(list_corrupt_keys(&node).await, BTreeSet::new());
    }
}

#[tokio::test(start_paused = true)]
async fn digests_move_from_the_manifest_to_later_logs() {
    let cluster = Cluster::create(2).await;
    let node = cluster.take_over().await;
    let mut logs = Vec::new();
    for batch in 0..40 {
        logs.push(
            write_batch(&cluster, &node, batch * 500..(batch + 1) * 500, Some("value")).await,
        );
    }
    sleep_seconds(3).await;
    let manifest = read_head(node.engine.get_store(), 0).await.unwrap().manifest;
    assert_eq!(manifest.logs.len(), 40);
    assert!(manifest.to_bytes().len() < 16 << 10, "the digests alone have 80,000 bytes");
    drop(node);

    cluster.backend.remove_object(&logs[21]);
    let node = cluster.take_over().await;
    for index in (0..20_000).step_by(7) {
        assert_eq!(node.start_get(&format!("key{index}")).await.is_err(), index / 500 == 21);
    }
}

#[tokio::test(start_paused = true)]
async fn keys_are_not_corrupt_a_second_after_wrong_replies_end() {
    let (cluster, [_, log, _]) = create_cluster().await;
    cluster.backend.set_faults([FaultRule::new(Fault::NotFound).with_key(&log)]);
    let node = cluster.take_over().await;
    sleep_seconds(200).await;
    let is_corrupt = async || {
        matches!(node.start_get("key60").await, Err(ReadError::Tree(TreeError::Corrupt { .. })))
    };
    assert!(is_corrupt().await);
    cluster.backend.clear_faults();
    sleep_seconds(1).await;
    assert!(!is_corrupt().await);
    sleep_seconds(1).await;
    assert_eq!(node.get("key60").await, None);
}
