//! A step of erasure that cannot finish neither repeats the merge nor stops later cycles.

use std::sync::atomic::Ordering;
use std::time::Duration;

use tierkv_format::{SegmentId, SegmentKind};
use tierkv_store::{Fault, FaultRule, Method};

use crate::harness::{Cluster, sleep_seconds};

const DEADLINE_SECONDS: u64 = 2000;

async fn create_cluster() -> Cluster {
    let mut cluster = Cluster::create(1).await;
    cluster.config.default_settings.erasure_deadline = Duration::from_secs(DEADLINE_SECONDS);
    cluster
}

#[tokio::test(start_paused = true)]
async fn successor_confirms_a_finished_merge_without_repeating_it() {
    let cluster = create_cluster().await;
    cluster.peers.is_reachable.store(false, Ordering::Relaxed);
    let node = cluster.take_over().await;
    node.set("key", "MARKER").await;
    node.delete("key").await;
    let receipt_ms = node.namespace.get_time_ms();
    sleep_seconds(DEADLINE_SECONDS * 3 / 4).await;
    // A repeated merge would have this tombstone to discard.
    node.delete("other").await;
    drop(node);

    let node = cluster.take_over().await;
    sleep_seconds(10).await;
    assert!(!node.namespace.is_erased(receipt_ms));
    cluster.peers.is_reachable.store(true, Ordering::Relaxed);
    sleep_seconds(DEADLINE_SECONDS / 12).await;
    assert!(node.namespace.is_erased(receipt_ms) && !cluster.contains_bytes("MARKER"));
    assert_eq!(node.engine.get_statistics().compaction_steps_total, 0);
}

#[tokio::test(start_paused = true)]
async fn undeletable_object_keeps_erasure_pending_but_stops_no_cycle() {
    let cluster = create_cluster().await;
    let orphan = SegmentId { epoch: 0, random: 1 }.get_object_key(0, SegmentKind::Table);
    cluster.backend.write_object(&orphan, "orphan");
    cluster.backend.set_faults([FaultRule::new(Fault::Unavailable)
        .with_method(Method::Delete)
        .with_key(&orphan)]);
    let node = cluster.take_over().await;
    let mut receipt_ms = 0;
    for _ in 0..3 {
        node.set("key", "MARKER").await;
        node.namespace.flush_memtable().await.unwrap();
        node.delete("key").await;
        receipt_ms = node.namespace.get_time_ms();
        sleep_seconds(DEADLINE_SECONDS).await;
        assert!(!cluster.contains_bytes("MARKER") && !node.namespace.is_erased(receipt_ms));
    }
    cluster.backend.clear_faults();
    sleep_seconds(DEADLINE_SECONDS / 8).await;
    assert!(node.namespace.is_erased(receipt_ms));
}

#[tokio::test(start_paused = true)]
async fn failing_listings_repeat_no_flush_or_merge() {
    let mut flush_counts = Vec::new();
    for rule in [None, Some(FaultRule::new(Fault::Unavailable).with_method(Method::List))] {
        let cluster = create_cluster().await;
        let node = cluster.take_over().await;
        cluster.backend.set_faults(rule);
        for _ in 0..DEADLINE_SECONDS / 20 {
            node.set("key", "value").await;
            sleep_seconds(20).await;
        }
        flush_counts.push(node.engine.get_statistics().flushes_total);
    }
    assert!(flush_counts[0] > 0 && flush_counts[1] == flush_counts[0], "{flush_counts:?}");
}

#[tokio::test(start_paused = true)]
async fn unanswered_listings_delay_no_merge() {
    let mut cluster = Cluster::create(1).await;
    cluster.config.default_settings.erasure_deadline = Duration::from_secs(40);
    let node = cluster.take_over().await;
    cluster.backend.set_faults([FaultRule::new(Fault::Timeout).with_method(Method::List)]);
    for round in 0..8 {
        node.set("key", "MARKER").await;
        node.namespace.flush_memtable().await.unwrap();
        node.delete("key").await;
        sleep_seconds(40).await;
        assert!(!cluster.contains_bytes("MARKER"), "round {round}");
    }
}

#[tokio::test(start_paused = true)]
async fn receipts_meet_the_deadline_with_slow_listings() {
    let mut cluster = Cluster::create(1).await;
    cluster.config.default_settings.erasure_deadline = Duration::from_secs(40);
    let node = cluster.take_over().await;
    let latency = Fault::Latency(Duration::from_millis(1500));
    cluster.backend.set_faults([FaultRule::new(latency).with_method(Method::List)]);
    let mut receipts_ms = Vec::new();
    for second in 0..120usize {
        node.set("key", "value").await;
        receipts_ms.push(node.namespace.get_time_ms());
        sleep_seconds(1).await;
        if let Some(index) = second.checked_sub(39) {
            assert!(node.namespace.is_erased(receipts_ms[index]), "receipt {index}");
        }
    }
}
