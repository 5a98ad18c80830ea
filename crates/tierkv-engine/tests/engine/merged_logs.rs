//! Logs that are merged instead of flushed while large values change little.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tierkv_engine::{StoredSnapshot, read_head};
use tierkv_format::{LogEntry, SegmentKind};
use tierkv_runtime::instrument::{plant_bug, take_probe_counts};
use tokio::time::{Instant, sleep};

use crate::edits::{read_record, set_fields};
use crate::harness::{Cluster, Node, get_reply, sleep_seconds};
use crate::replicas::Standby;

const FIELD_COUNT: usize = 10_000;

/// Its namespace commits directly, or else through a stream.
async fn create_cluster(seed: u64, is_direct: bool) -> Cluster {
    let mut cluster = Cluster::create(seed).await;
    cluster.config.flush_log_count = 8;
    cluster.config.min_stream_namespace_count = 1 + usize::from(is_direct);
    cluster
}

async fn create_wide_hash(node: &Node) {
    get_reply(set_fields(node, "key", 0..FIELD_COUNT, "first".into())).await.unwrap();
}

/// Each commit keeps the length of the hash, so that an edit of a wrong base would not fail.
async fn change_fields(node: &Node, fields: std::ops::Range<usize>) {
    for field in fields {
        get_reply(set_fields(node, "key", field..field + 1, "later".into())).await.unwrap();
    }
}

async fn list_merged_logs(node: &Node) -> Vec<LogEntry> {
    let head = read_head(node.engine.get_store(), 0).await.unwrap();
    head.manifest.split_merged_logs().0.to_vec()
}

#[tokio::test(start_paused = true)]
async fn wide_hash_is_not_stored_whole_in_each_flush_interval() {
    for is_direct in [true, false] {
        let cluster = create_cluster(1, is_direct).await;
        let node = cluster.take_over().await;
        create_wide_hash(&node).await;
        let whole_bytes = node.engine.get_statistics().log_bytes_total;
        for field in 0..200 {
            change_fields(&node, field..field + 1).await;
            node.set("small", &field.to_string()).await;
        }
        sleep_seconds(5).await;
        let statistics = node.engine.get_statistics();
        assert!(statistics.flushes_total == 0 && statistics.log_merges_total > 20);
        assert!(statistics.log_bytes_total < 3 * whole_bytes, "{}", statistics.log_bytes_total);
        assert!(cluster.list_objects("/log/").len() < statistics.log_merges_total as usize + 30);

        let expected = read_record(&node, "key").await.unwrap();
        let snapshot =
            StoredSnapshot::open(node.engine.get_tree_context().clone(), 0).await.unwrap();
        let deadline = Instant::now() + Duration::from_secs(5);
        assert!(snapshot.scan(0, 1 << 20, deadline).await.unwrap().0.contains(&expected));
        drop(node);
        let node = cluster.take_over().await;
        assert_eq!(read_record(&node, "key").await.unwrap(), expected);
        assert_eq!(node.get("small").await.as_deref(), Some("199"));
    }
}

#[tokio::test(start_paused = true)]
async fn merged_logs_are_flushed_at_each_limit() {
    for limit in ["count", "other rows", "idle time"] {
        let mut cluster = create_cluster(1, false).await;
        cluster.config.max_merged_log_count = if limit == "count" { 6 } else { 64 };
        let node = cluster.take_over().await;
        create_wide_hash(&node).await;
        change_fields(&node, 0..30).await;
        assert_eq!(node.engine.get_statistics().flushes_total, 0, "{limit}");
        match limit {
            "idle time" => sleep_seconds(130).await,
            "other rows" => node.set("other", &"v".repeat(FIELD_COUNT * 30)).await,
            _ => {}
        }
        change_fields(&node, 30..80).await;
        assert!(node.engine.get_statistics().flushes_total > 0, "{limit}");
    }
}

#[tokio::test(start_paused = true)]
async fn replica_is_promoted_only_if_it_has_applied_the_merged_batches() {
    for is_lagging in [false, true] {
        let cluster = create_cluster(1, false).await;
        let owner = cluster.take_over().await;
        let mut standby = Standby::follow_owner(&cluster, &owner).await;
        create_wide_hash(&owner).await;
        change_fields(&owner, 0..20).await;
        if is_lagging {
            standby.pause_feed();
        }
        change_fields(&owner, 20..40).await;
        assert!(list_merged_logs(&owner).await.len() > 2);
        let expected = read_record(&owner, "key").await.unwrap();
        let (successor, is_promoted) = standby.take_over(&cluster).await;
        assert_eq!(is_promoted, !is_lagging);
        assert_eq!(read_record(&successor, "key").await.unwrap(), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn keys_of_a_lost_merged_log_are_errors_until_it_is_restored() {
    for (lost_index, lost_hours) in (0..3).flat_map(|index| [(index, 1), (index, 8)]) {
        let cluster = create_cluster(1, true).await;
        let node = cluster.take_over().await;
        create_wide_hash(&node).await;
        // The hash is in no last batch of a merged log, and each merged log has a key of its own.
        for index in 0..4 {
            change_fields(&node, 2 * index..2 * index + 2).await;
            node.set(&format!("key{index}"), "value").await;
            for _ in 0..cluster.config.flush_log_count {
                if list_merged_logs(&node).await.len() == index {
                    node.set("filler", "value").await;
                    sleep_seconds(1).await;
                }
            }
        }
        sleep_seconds(3).await;
        let expected = read_record(&node, "key").await.unwrap();
        let id = list_merged_logs(&node).await[lost_index].segment.id;
        drop(node);
        let object_key = id.get_object_key(0, SegmentKind::Log);
        let bytes = cluster.backend.read_object(&object_key).unwrap().bytes;
        cluster.backend.remove_object(&object_key);

        let (node, lost_key) = (cluster.take_over().await, format!("key{lost_index}"));
        sleep_seconds(lost_hours * 3600).await;
        assert!(read_record(&node, "key").await.is_err());
        assert!(read_record(&node, &lost_key).await.is_err());
        assert_eq!(node.get("key3").await.as_deref(), Some("value"));
        cluster.backend.write_object(&object_key, bytes);
        sleep_seconds(3600).await;
        assert!(read_record(&node, "key").await.unwrap() == expected, "log {lost_index}");
        assert_eq!(node.get(&lost_key).await.as_deref(), Some("value"));
    }
}

/// Returns whether successors have the row of an owner that edits and overwrites it during its merges.
async fn are_merged_edits_replayed(seed: u64) -> bool {
    let mut cluster = create_cluster(seed, seed.is_multiple_of(2)).await;
    (cluster.config.large_value_bytes, cluster.config.large_value_weight) = (0, 1000);
    let (mut node, mut random) = (cluster.take_over().await, StdRng::seed_from_u64(seed));
    for _ in 0..5 {
        let mut ticket = set_fields(&node, "key", 0..600, "first".into());
        for step in 0..random.random_range(1..300) {
            let field = random.random_range(0..600);
            let fields = if random.random_bool(0.02) { 0..600 } else { field..field + 1 };
            ticket = set_fields(&node, "key", fields, format!("{step:05}"));
            sleep(Duration::from_millis(random.random_range(0..60))).await;
        }
        get_reply(ticket).await.unwrap();
        let expected = read_record(&node, "key").await.unwrap();
        drop(node);
        node = cluster.take_over().await;
        if read_record(&node, "key").await.ok() != Some(expected) {
            return false;
        }
    }
    true
}

#[tokio::test(start_paused = true)]
async fn merged_edit_holds_every_change_since_its_base() {
    for seed in 0..12 {
        assert!(are_merged_edits_replayed(seed).await, "seed {seed}");
    }
    assert!(take_probe_counts()["engine.edits_merged"] > 20);
    for bug in ["merge_ignores_overwrite", "merge_joins_any_edits"] {
        plant_bug(Some(bug));
        let mut is_detected = false;
        for seed in 0..12 {
            is_detected = is_detected || !are_merged_edits_replayed(seed).await;
        }
        assert!(is_detected, "{bug} survives");
    }
}
