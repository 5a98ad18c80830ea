//! Deadline erasure and the orphan scan.

use std::sync::atomic::Ordering;
use std::time::Duration;

use tierkv_cache::{CacheDirectory, DiskCache, DiskCacheConfig, MemoryDisk};
use tierkv_engine::{IngestState, Source};
use tierkv_format::{Expiry, Record, RecordKind, SegmentId, SegmentKind};
use tierkv_runtime::instrument::take_probe_counts;
use tierkv_store::{Condition, Fault, FaultRule, Priority};

use crate::harness::{Cluster, get_reply, sleep_seconds};
use crate::ledger_times::build_run;

#[tokio::test(start_paused = true)]
async fn dead_bytes_are_gone_by_the_deadline_whenever_they_died() {
    for delay_seconds in (0..100).step_by(9) {
        let mut cluster = Cluster::create(delay_seconds).await;
        cluster.config.default_settings.erasure_deadline = Duration::from_secs(100);
        cluster.config.gc_grace = Duration::from_secs(3600).into();
        let node = cluster.take_over().await;
        node.set("MARKER-key", "MARKER-deleted").await;
        node.set("overwritten", "MARKER-overwritten").await;
        node.set("kept", "KEPT").await;
        let expiry_ms = node.namespace.get_time_ms() + delay_seconds * 1000;
        get_reply(node.submit_write("expired", Some("MARKER-expired"), Some(expiry_ms)))
            .await
            .unwrap();
        sleep_seconds(delay_seconds).await;
        get_reply(node.submit_append("MARKER-key", "reply", Some("id"))).await.unwrap();
        node.set("overwritten", "new").await;
        node.delete("MARKER-key").await;
        let receipt_ms = node.namespace.get_time_ms();
        assert!(cluster.contains_bytes("MARKER"));

        let mut node = node;
        for elapsed_seconds in 0..98 {
            if elapsed_seconds == 40 {
                drop(node);
                node = cluster.take_over().await;
            }
            assert!(!node.namespace.is_erased(receipt_ms) || !cluster.contains_bytes("MARKER"));
            sleep_seconds(1).await;
        }
        assert!(
            node.namespace.is_erased(receipt_ms) && !cluster.contains_bytes("MARKER"),
            "delay {delay_seconds}"
        );
        assert!(cluster.contains_bytes("KEPT"));
    }
}

#[tokio::test(start_paused = true)]
async fn erasure_is_pending_while_a_reader_or_a_peer_may_hold_a_copy() {
    let mut cluster = Cluster::create(1).await;
    cluster.config.default_settings.erasure_deadline = Duration::from_secs(100);
    let node = cluster.take_over().await;
    node.set("key", "MARKER").await;
    node.namespace.flush_memtable().await.unwrap();
    node.evict_rows();
    let paused_read = node.start_get("key");
    node.delete("key").await;
    let receipt_ms = node.namespace.get_time_ms();
    sleep_seconds(200).await;
    assert!(!node.namespace.is_erased(receipt_ms) && cluster.contains_bytes("MARKER"));

    cluster.peers.is_reachable.store(false, Ordering::Relaxed);
    drop(paused_read);
    sleep_seconds(200).await;
    assert!(!node.namespace.is_erased(receipt_ms) && !cluster.contains_bytes("MARKER"));
    cluster.peers.is_reachable.store(true, Ordering::Relaxed);
    sleep_seconds(10).await;
    assert!(node.namespace.is_erased(receipt_ms));
}

#[tokio::test(start_paused = true)]
async fn orphan_scan_spares_objects_of_later_epochs() {
    let cluster = Cluster::create(2).await;
    let node = cluster.take_over().await;
    let store = cluster.backend.create_store(&cluster.env);
    let keys =
        [0, 1, 2].map(|epoch| SegmentId { epoch, random: 1 }.get_object_key(0, SegmentKind::Table));
    for key in &keys {
        store.create(key, "orphan".into(), Priority::Commit).await.unwrap();
    }
    sleep_seconds(60).await;
    assert_eq!(node.namespace.get_epoch(), 1);
    assert_eq!(cluster.list_objects("/table/"), keys[2..]);
}

#[tokio::test(start_paused = true)]
async fn abandoned_upload_is_collected_before_the_next_periodic_scan() {
    let cluster = Cluster::create(3).await;
    let node = cluster.take_over().await;
    sleep_seconds(7200).await;
    let fault = Fault::TornWrite { is_acknowledged: true };
    cluster.backend.set_faults([FaultRule::new(fault).with_key("/table/").with_count(1)]);
    node.set("key", "value").await;
    node.namespace.flush_memtable().await.unwrap();
    assert_eq!(cluster.list_objects("/table/").len(), 2);
    sleep_seconds(25).await;
    assert_eq!(cluster.list_objects("/table/").len(), 1);
}

/// Merges that discard keys run all the time, so they overlap the periodic saves in both orders.
#[tokio::test(start_paused = true)]
async fn heat_summary_that_a_merge_outdates_is_deleted_without_an_orphan_scan() {
    let mut cluster = Cluster::create(1).await;
    let directory = CacheDirectory::open(&cluster.env, MemoryDisk::new(1)).await.unwrap();
    cluster.disk_cache =
        DiskCache::open(&cluster.env, directory, DiskCacheConfig::new(64 << 20, 1));
    let node = cluster.take_over().await;
    for index in 0..3000 {
        node.set(&format!("key{}", index + 10), "value").await;
        node.delete(&format!("key{index}")).await;
        node.namespace.flush_memtable().await.unwrap();
        node.evict_rows();
        node.get(&format!("key{}", index + 5)).await;
    }
    let probe_counts = take_probe_counts();
    assert!(!cfg!(debug_assertions) || probe_counts.contains_key("tree.heat_summary_outdated"));
    sleep_seconds(60).await;
    let objects = cluster.list_objects("/table/");
    // The next scan is due within this time.
    tokio::time::sleep(cluster.config.orphan_scan_interval.get()).await;
    assert_eq!(node.engine.get_statistics().orphans_total, 0);
    assert_eq!(cluster.list_objects("/table/"), objects);
    assert_eq!(node.namespace.get_statistics().retired_object_count, 0);
}

#[tokio::test(start_paused = true)]
async fn erasure_outlasts_an_upload_that_applies_at_the_end_of_its_signature_validity() {
    let mut cluster = Cluster::create(4).await;
    cluster.config.default_settings.erasure_deadline = Duration::from_secs(16 * 3600);
    let node = cluster.take_over().await;
    node.set("key", "MARKER").await;
    node.delete("key").await;
    let receipt_ms = node.namespace.get_time_ms();
    // A former owner sends its upload just before it is purged.
    while cluster.peers.purge_count.load(Ordering::Relaxed) == 0 {
        sleep_seconds(60).await;
    }
    let former_owner = cluster.backend.create_client();
    former_owner.set_client_faults([Fault::DelayedApply(Duration::from_secs(30 * 60)).into()]);
    let key = SegmentId { epoch: 0, random: 1 }.get_object_key(0, SegmentKind::Table);
    former_owner
        .create_store(&cluster.env)
        .put_once(&key, "MARKER".into(), Condition::IfAbsent)
        .await;
    for _ in 0..70 {
        sleep_seconds(60).await;
        assert!(!node.namespace.is_erased(receipt_ms) || !cluster.contains_bytes("MARKER"));
    }
    assert!(node.namespace.is_erased(receipt_ms));
}

#[tokio::test(start_paused = true)]
async fn erasure_does_not_trust_a_single_listing() {
    let mut cluster = Cluster::create(1).await;
    cluster.config.default_settings.erasure_deadline = Duration::from_secs(100);
    let node = cluster.take_over().await;
    node.delete("key").await;
    let receipt_ms = node.namespace.get_time_ms();
    cluster.peers.is_reachable.store(false, Ordering::Relaxed);
    // The periodic scans are minutes apart by then.
    sleep_seconds(600).await;
    let orphan = SegmentId { epoch: 1, random: 1 }.get_object_key(0, SegmentKind::Log);
    cluster.backend.write_object(&orphan, "MARKER");
    cluster
        .backend
        .set_faults([FaultRule::new(Fault::OmitListEntry).with_key("/log/").with_count(1)]);
    cluster.peers.is_reachable.store(true, Ordering::Relaxed);
    for _ in 0..300 {
        assert!(!node.namespace.is_erased(receipt_ms) || !cluster.contains_bytes("MARKER"));
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    assert!(node.namespace.is_erased(receipt_ms));
}

#[tokio::test(start_paused = true)]
async fn erasure_removes_the_cache_file_of_a_failed_ingest_whose_objects_have_vanished() {
    let (mut cluster, disk) = (Cluster::create(1).await, MemoryDisk::new(1));
    cluster.config.default_settings.erasure_deadline = Duration::from_secs(1000);
    let directory = CacheDirectory::open(&cluster.env, disk.clone()).await.unwrap();
    cluster.disk_cache =
        DiskCache::open(&cluster.env, directory, DiskCacheConfig::new(64 << 20, 1));
    let is_cached = || {
        let has_marker = |file: &Vec<u8>| file.windows(6).any(|bytes| bytes == b"MARKER");
        disk.take_snapshot().values().any(has_marker)
    };
    let node = cluster.take_over().await;
    let record = Record::new(node.hash_key("MARKER"), RecordKind::String, Expiry::NEVER, b"value");
    let (request, _) = build_run(&node, record, Source::default()).await.unwrap();
    // The abort is published while the commit waits for the same swap.
    node.namespace.pause_commits(Duration::from_secs(5));
    let (abort, commit) = tokio::join!(
        node.namespace.abort_ingest(request.index.id.epoch),
        node.namespace.commit_ingest(request, Duration::from_secs(60))
    );
    cluster.list_objects("/table/").iter().for_each(|key| _ = cluster.backend.remove_object(key));
    cluster.disk_cache.flush().await;
    assert!(abort.is_ok() && commit.is_err() && is_cached(), "{abort:?}, {commit:?}");

    node.delete("MARKER").await;
    let receipt_ms = node.namespace.get_time_ms();
    sleep_seconds(1000).await;
    assert!(node.namespace.is_erased(receipt_ms));
    assert!(!is_cached(), "an erased key is cached");
}

#[tokio::test(start_paused = true)]
async fn erasure_is_pending_while_an_object_of_a_later_epoch_is_stored() {
    let mut cluster = Cluster::create(1).await;
    cluster.config.default_settings.erasure_deadline = Duration::from_secs(100);
    let node = cluster.take_over().await;
    // A failed repair of an earlier release leaves such an object.
    let key = SegmentId { epoch: 2, random: 1 }.get_object_key(0, SegmentKind::Table);
    cluster.backend.write_object(&key, "MARKER");
    let receipt_ms = node.namespace.get_time_ms();
    sleep_seconds(200).await;
    assert!(!node.namespace.is_erased(receipt_ms), "an unnamed object is stored");
    let node = cluster.take_over().await;
    sleep_seconds(100).await;
    assert!(node.namespace.is_erased(receipt_ms) && !cluster.contains_bytes("MARKER"));
}

#[tokio::test(start_paused = true)]
async fn erasure_with_a_short_deadline_outlasts_the_uploads_of_an_abandoned_ingest() {
    let mut cluster = Cluster::create(1).await;
    cluster.config.default_settings.erasure_deadline = Duration::from_secs(100);
    cluster.config.late_upload_window = Duration::from_secs(500);
    let node = cluster.take_over().await;
    sleep_seconds(600).await;
    node.namespace.begin_ingest(1, Source::default()).await.unwrap();
    let receipt_ms = node.namespace.get_time_ms();
    sleep_seconds(500).await;
    assert!(!node.namespace.is_erased(receipt_ms), "an upload of the builder may still apply");
    sleep_seconds(100).await;
    assert!(node.namespace.is_erased(receipt_ms));
}

#[tokio::test(start_paused = true)]
async fn erasure_with_a_shortened_deadline_waits_until_no_builder_may_upload() {
    for is_aborted_first in [false, true] {
        let mut cluster = Cluster::create(1).await;
        cluster.config.default_settings.erasure_deadline = Duration::from_secs(16_000);
        let node = cluster.take_over().await;
        let state = node.namespace.begin_ingest(1, Source::default()).await.unwrap();
        let IngestState::Open { ingest_id, remaining_time } = state else { panic!("{state:?}") };
        if is_aborted_first {
            node.namespace.abort_ingest(ingest_id).await.unwrap();
        }
        cluster.config.default_settings.erasure_deadline = Duration::from_secs(100);
        let node = cluster.take_over().await;
        let receipt_ms = node.namespace.get_time_ms();
        tokio::time::sleep(remaining_time - Duration::from_secs(10)).await;
        assert!(!node.namespace.is_erased(receipt_ms), "a paused builder may still upload");
        sleep_seconds(100).await;
        assert!(node.namespace.is_erased(receipt_ms));
    }
}
