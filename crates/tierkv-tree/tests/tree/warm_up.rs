//! The heat summary, and the warm-up of owners and standbys.

use std::sync::Arc;

use tierkv_cache::MemoryDisk;
use tierkv_format::{Record, TreeManifest};
use tierkv_store::{Latency, Method};
use tierkv_tree::Tree;

use crate::caching::*;
use crate::harness::*;

/// Returns a tree whose summary names the returned rows, and the owner's disk.
async fn create_tree_with_heat(hot_count: usize) -> (Harness, Vec<Record>, Arc<MemoryDisk>) {
    let (mut harness, disk) = (Harness::new(1, create_medium_config()), MemoryDisk::new(1));
    harness.flush(create_rows("value")).await;
    harness.reopen_on_disk(&disk, SMALL_CAPACITY_BYTES).await;
    harness.warm_up().await;
    let hot_rows = create_rows("value")[..hot_count].to_vec();
    for _ in 0..5 {
        harness.assert_records(&hot_rows).await;
        harness.context.disk_cache.flush().await;
    }
    while harness.save_heat().await {}
    assert!(harness.tree.get_manifest().heat_summaries.len() > 1);
    (harness, hot_rows, disk)
}

#[tokio::test(start_paused = true)]
async fn owner_loads_the_hot_rows_although_compaction_replaced_their_segments() {
    let (mut harness, hot_rows, _) = create_tree_with_heat(3000).await;
    harness.compact_fully().await;
    let disk = MemoryDisk::new(2);
    harness.reopen_on_disk(&disk, SMALL_CAPACITY_BYTES).await;
    harness.backend.set_latency(Latency::S3);
    let initial_count = harness.get_request_count(Method::Get);
    harness.warm_up().await;
    let get_count = harness.get_request_count(Method::Get) - initial_count;
    assert!(get_count < 1200, "{get_count} GETs");
    assert_eq!(harness.count_gets(&hot_rows).await, 0);

    // A restart with the disk intact fetches nothing again.
    harness.reopen_on_disk(&disk, SMALL_CAPACITY_BYTES).await;
    harness.warm_up().await;
    assert_eq!(harness.context.get_statistics().warm_up_fetched_bytes_total, 0);
    assert!(harness.tree.is_absent(hash_key("absent")));
}

#[tokio::test(start_paused = true)]
async fn sparse_hot_rows_are_loaded_without_reading_whole_segments() {
    let (mut harness, hot_rows, _) = create_tree_with_heat(50).await;
    harness.reopen_on_disk(&MemoryDisk::new(2), SMALL_CAPACITY_BYTES).await;
    harness.warm_up().await;
    assert!(harness.context.get_statistics().warm_up_fetched_bytes_total < 1 << 20);
    assert_eq!(harness.count_gets(&hot_rows).await, 0);
}

#[tokio::test(start_paused = true)]
async fn owner_loads_everything_that_fits_and_metadata_without_a_summary_or_a_disk() {
    let mut harness = Harness::new(1, create_medium_config());
    let rows = create_rows("value");
    harness.flush(rows.clone()).await;
    harness.reopen_on_disk(&MemoryDisk::new(1), LARGE_CAPACITY_BYTES).await;
    harness.warm_up().await;
    assert_eq!(
        harness.count_gets(&[&rows[..], &create_tombstones(20_000..30_000)].concat()).await,
        0
    );
    harness.reopen();
    harness.warm_up().await;
    assert_eq!(harness.count_gets(&rows[..1000]).await, 1000);
    assert!(!harness.save_heat().await);
}

#[tokio::test(start_paused = true)]
async fn standby_keeps_the_hottest_rows_and_fetches_only_new_segments() {
    let (mut harness, hot_rows, _) = create_tree_with_heat(500).await;
    let disk = MemoryDisk::new(2);
    harness.reopen_on_disk(&disk, SMALL_CAPACITY_BYTES).await;
    harness.context.disk_cache.set_owned_epoch(NAMESPACE, None);
    harness.tree.warm_standby().await.unwrap();
    assert!(disk.get_used_bytes() < SMALL_CAPACITY_BYTES / 2);
    assert_eq!(harness.context.metadata_cache.get_statistics().entries, 0);

    harness.reopen();
    let new_rows = create_strings(30_000..30_100, "new");
    harness.flush(new_rows.clone()).await;
    harness.reopen_on_disk(&disk, SMALL_CAPACITY_BYTES).await;
    harness.context.disk_cache.set_owned_epoch(NAMESPACE, None);
    harness.tree.warm_standby().await.unwrap();
    assert!(harness.context.get_statistics().warm_up_fetched_bytes_total < 10_000);
    assert_eq!(harness.count_gets(&[hot_rows, new_rows].concat()).await, 0);
}

#[tokio::test(start_paused = true)]
async fn standby_loads_only_the_rows_of_segments_that_outlive_a_refresh() {
    let (mut harness, disk) = (Harness::new(1, create_medium_config()), MemoryDisk::new(1));
    let rows = create_rows("value");
    harness.flush(rows.clone()).await;
    harness.reopen_on_disk(&disk, LARGE_CAPACITY_BYTES).await;
    harness.context.disk_cache.set_owned_epoch(NAMESPACE, None);
    harness.tree.refresh_standby().await.unwrap();
    assert!(harness.context.get_statistics().warm_up_fetched_bytes_total < 500_000);
    harness.tree.refresh_standby().await.unwrap();
    assert_eq!(harness.count_gets(&rows).await, 0);
}

#[tokio::test(start_paused = true)]
async fn restart_fetches_nothing_for_rows_that_were_loaded_on_demand() {
    let (mut harness, hot_rows, disk) = create_tree_with_heat(3000).await;
    harness.reopen_on_disk(&disk, SMALL_CAPACITY_BYTES).await;
    harness.warm_up().await;
    assert_eq!(harness.context.get_statistics().warm_up_fetched_bytes_total, 0);
    assert_eq!(harness.count_gets(&hot_rows).await, 0);
}

#[tokio::test(start_paused = true)]
async fn former_owner_loads_the_rows_that_its_cache_lacks() {
    let (mut harness, hot_rows, _) = create_tree_with_heat(3000).await;
    // This disk has every marker and no row, as after eviction in favor of other namespaces.
    let (disk, manifest) = (MemoryDisk::new(2), harness.tree.get_manifest());
    harness.reopen_on_disk(&disk, SMALL_CAPACITY_BYTES).await;
    let without_heat = TreeManifest { heat_summaries: Vec::new(), ..manifest };
    let tree = Tree::open(harness.context.clone(), NAMESPACE, without_heat);
    while tree.warm_up_step().await.unwrap() {}
    harness.reopen_on_disk(&disk, SMALL_CAPACITY_BYTES).await;
    harness.warm_up().await;
    assert_eq!(harness.count_gets(&hot_rows).await, 0);
}

#[tokio::test(start_paused = true)]
async fn idle_namespace_saves_nothing_and_a_damaged_summary_is_only_a_hint() {
    let (mut harness, hot_rows, _) = create_tree_with_heat(500).await;
    for _ in 0..10 {
        assert!(!harness.save_heat().await);
    }
    assert_eq!(harness.list_stored_objects(), harness.tree.list_objects().await.unwrap());
    let summaries = harness.tree.get_manifest().heat_summaries;
    harness.backend.corrupt_object(&get_table_key(summaries[0].object.id), 15);
    harness.backend.remove_object(&get_table_key(summaries[1].object.id));
    harness.reopen_on_disk(&MemoryDisk::new(2), SMALL_CAPACITY_BYTES).await;
    harness.warm_up().await;
    harness.assert_records(&hot_rows).await;
    while harness.save_heat().await {}
    assert_eq!(harness.tree.list_damaged_objects(), []);
}

#[tokio::test(start_paused = true)]
async fn erasure_removes_each_summary_that_may_name_a_deleted_key() {
    let (mut harness, hot_rows, _) = create_tree_with_heat(500).await;
    let position = hot_rows[0].get_position();
    let count_summaries = |harness: &Harness| {
        let summaries = harness.tree.get_manifest().heat_summaries;
        summaries.iter().filter(|info| info.get_positions().contains(&position)).count()
    };
    harness.flush(create_tombstones([0])).await;
    // These summaries are computed before the erasure, and published after it.
    harness.assert_records(&create_rows("value")[500..1000]).await;
    let mut late_edits = Vec::new();
    while let Some(edit) = harness.tree.save_heat(harness.allocator.clone()).await.unwrap() {
        late_edits.push(edit);
    }
    assert_eq!(count_summaries(&harness), 1);
    harness.compact_fully().await;
    assert_eq!(count_summaries(&harness), 0);
    late_edits.iter().for_each(|edit| harness.publish(edit));
    assert!(
        count_summaries(&harness) == 0 && !harness.tree.get_manifest().heat_summaries.is_empty()
    );
    assert!(harness.save_heat().await && count_summaries(&harness) == 1);
}
