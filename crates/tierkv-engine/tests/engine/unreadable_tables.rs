//! An intact table segment that the store does not serve, with the default confirmation time.

use tierkv_engine::{EngineConfig, read_head};
use tierkv_store::{Fault, FaultRule, Method};

use crate::harness::{Cluster, Node, sleep_seconds};

/// Returns a value that fills most of its segment, so that every damaged download affects it.
fn create_value() -> String {
    "value".repeat(200)
}

/// Returns a node whose only segment holds the keys `kept` and `deleted`, and gets `fault`.
async fn start_with_fault(cluster: &Cluster, fault: Fault) -> Node {
    let node = cluster.take_over().await;
    node.set("kept", &create_value()).await;
    node.set("deleted", "secret").await;
    node.namespace.flush_memtable().await.unwrap();
    let rule = FaultRule::new(fault).with_method(Method::Get);
    cluster.backend.set_faults([rule.with_key(&cluster.list_objects("/table/")[0])]);
    node.delete("deleted").await;
    node
}

/// Adds `run_count` runs, one in each `interval_seconds`, and checks that compaction keeps up.
async fn write_runs(node: &Node, run_count: u64, interval_seconds: u64) {
    for index in 0..run_count {
        node.set(&format!("key{index}"), "value").await;
        node.namespace.flush_memtable().await.unwrap();
        sleep_seconds(interval_seconds).await;
        assert_eq!(node.namespace.get_statistics().compaction_debt, 0.0, "debt at run {index}");
    }
}

#[tokio::test(start_paused = true)]
async fn damage_is_published_after_six_hours_and_withdrawn_by_the_next_owner() {
    for fault in [Fault::NotFound, Fault::RepeatedFlipDownload] {
        let mut cluster = Cluster::create(1).await;
        cluster.config.gc_grace = EngineConfig::default().gc_grace.get().into();
        // Only a merge publishes damage, and none would reach a run below a snapshot this soon.
        cluster.config.default_settings.snapshots = "off".parse().unwrap();
        let node = start_with_fault(&cluster, fault).await;
        let get_counts = |node: &Node| {
            let statistics = node.namespace.get_statistics();
            (
                statistics.suspected_object_count,
                statistics.blocked_run_count,
                statistics.damaged_range_count,
            )
        };
        write_runs(&node, 70, 300).await;
        assert_eq!(get_counts(&node), (1, 1, 0));
        write_runs(&node, 40, 300).await;
        assert_eq!(get_counts(&node), (0, 0, 1));

        drop(node);
        let node = cluster.take_over().await;
        assert!(node.start_get("kept").await.is_err());
        cluster.backend.clear_faults();
        sleep_seconds(310).await;
        assert_eq!(get_counts(&node), (0, 0, 0));
        assert_eq!(
            (node.get("kept").await, node.get("deleted").await),
            (Some(create_value()), None)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn erasure_that_cannot_read_its_input_stays_pending_and_stops_no_other_merge() {
    check_blocked_erasure().await;
}

#[cfg(debug_assertions)]
#[tokio::test(start_paused = true)]
#[should_panic(expected = "debt at run")]
async fn runs_accumulate_if_merges_keep_including_the_unreadable_run() {
    tierkv_runtime::instrument::plant_bug(Some("no_blocked_runs"));
    check_blocked_erasure().await;
}

async fn check_blocked_erasure() {
    for fault in [Fault::Unavailable, Fault::Denied, Fault::NotFound] {
        let mut cluster = Cluster::create(2).await;
        cluster.config.default_settings.erasure_deadline = std::time::Duration::from_secs(100);
        let node = start_with_fault(&cluster, fault).await;
        let store = cluster.backend.create_store(&cluster.env);
        let read_manifest = async || read_head(&store, 0).await.unwrap().manifest;
        let deleted_ms = read_manifest().await.clock_ms;
        write_runs(&node, 100, 4).await;
        assert!(read_manifest().await.erased_before_ms <= deleted_ms);

        cluster.backend.clear_faults();
        sleep_seconds(400).await;
        assert!(read_manifest().await.erased_before_ms > deleted_ms);
        assert!(!cluster.contains_bytes("secret"));
        assert_eq!(node.get("kept").await, Some(create_value()));
    }
}

#[tokio::test(start_paused = true)]
async fn scrubber_passes_an_object_that_always_fails() {
    let mut cluster = Cluster::create(3).await;
    cluster.config.scrub_interval = std::time::Duration::from_secs(60).into();
    cluster.tree_config.segment_bytes = 1000;
    let node = cluster.take_over().await;
    for index in 0..3 {
        node.set(&format!("key{index}"), &create_value()).await;
    }
    node.namespace.flush_memtable().await.unwrap();
    sleep_seconds(10).await;
    let keys = cluster.list_objects("/table/");
    cluster.backend.set_faults([FaultRule::new(Fault::Denied).with_key(&keys[0])]);
    sleep_seconds(600).await;
    cluster.backend.remove_object(&keys[1]);
    sleep_seconds(600).await;
    assert_eq!(node.namespace.get_statistics().suspected_object_count, 1);
}

#[tokio::test(start_paused = true)]
async fn scrubber_soon_returns_to_the_segments_of_a_run_index_that_was_unreadable() {
    let mut cluster = Cluster::create(4).await;
    cluster.tree_config.segment_bytes = 1000;
    let node = cluster.take_over().await;
    for index in 0..20 {
        node.set(&format!("key{index}"), &create_value()).await;
    }
    node.namespace.flush_memtable().await.unwrap();
    drop(node);
    let is_segment =
        |key: &String| cluster.backend.read_object(key).unwrap().bytes.ends_with(b"TKVS");
    let (segment_keys, index_keys): (Vec<_>, Vec<_>) =
        cluster.list_objects("/table/").into_iter().partition(is_segment);
    assert_eq!(index_keys.len(), 2);
    let create_rule = |key: &String| FaultRule::new(Fault::NotFound).with_key(key);
    cluster.backend.set_faults(index_keys.iter().map(create_rule));
    let node = cluster.take_over().await;
    // The first pass starts at a random position, so it may miss the run.
    while node.engine.get_tree_context().get_statistics().scrubbed_bytes_total == 0 {
        sleep_seconds(600).await;
    }
    sleep_seconds(600).await;
    cluster.backend.clear_faults();
    assert!(cluster.backend.remove_object(&segment_keys[0]));
    sleep_seconds(3600).await;
    assert_eq!(node.namespace.get_statistics().suspected_object_count, 1);
}

/// Returns `kept` after its prefix was dropped before or after its damage was published, and after
/// the withdrawal of that damage.
async fn read_dropped_key_after_withdrawal(run_count_before_drop: u64) -> Option<String> {
    let mut cluster = Cluster::create(1).await;
    cluster.config.default_settings.snapshots = "off".parse().unwrap();
    let node = start_with_fault(&cluster, Fault::NotFound).await;
    write_runs(&node, run_count_before_drop, 600).await;
    node.namespace.drop_prefix(1, "kep".into(), async { true }).await.unwrap();
    write_runs(&node, 60 - run_count_before_drop, 600).await;
    assert_eq!(node.namespace.get_statistics().damaged_range_count, 1);
    cluster.backend.set_faults([]);
    write_runs(&node, 8, 600).await;
    assert_eq!(node.namespace.get_statistics().damaged_range_count, 0);
    node.evict_rows();
    node.get("kept").await
}

#[tokio::test(start_paused = true)]
async fn withdrawn_damage_restores_no_key_of_a_dropped_prefix() {
    assert_eq!(read_dropped_key_after_withdrawal(0).await, None);
    assert_eq!(read_dropped_key_after_withdrawal(50).await, None);
    tierkv_runtime::instrument::plant_bug(Some("damage_crosses_drop"));
    assert_eq!(read_dropped_key_after_withdrawal(50).await.is_some(), cfg!(debug_assertions));
}
