//! The heat of rewritten rows, beside compaction, backfills and a slow disk.

use std::sync::Arc;
use std::time::Duration;

use tierkv_cache::{
    CacheDirectory, DiskCache, DiskCacheConfig, DiskFaults, MAX_HEAT, MemoryDisk, RowCache,
};
use tierkv_format::{Record, SlotMap};
use tokio::time::{Instant, sleep};

use crate::caching::{
    LARGE_CAPACITY_BYTES, SMALL_CAPACITY_BYTES, create_medium_config, create_rows,
};
use crate::harness::*;

const HOT_ROW_COUNT: usize = 100;

/// Returns a tree of 3,000 cached rows, of which the first `HOT_ROW_COUNT` have the highest heat.
async fn create_warm_tree(disk: &Arc<MemoryDisk>) -> Harness {
    let (mut harness, rows) = (Harness::new(1, create_medium_config()), create_rows("old"));
    harness.reopen_on_disk(disk, LARGE_CAPACITY_BYTES).await;
    harness.flush(rows[..3000].to_vec()).await;
    harness.context.disk_cache.flush().await;
    for _ in 0..3 {
        harness.assert_records(&rows[..HOT_ROW_COUNT]).await;
    }
    harness
}

/// Checks that exactly the hot rows among `new_rows`, the newest run, count as read.
async fn assert_only_new_versions_are_hot(harness: &Harness, new_rows: &[Record]) {
    let disk_cache = &harness.context.disk_cache;
    let hot_rows = &new_rows[..HOT_ROW_COUNT];
    let heat =
        disk_cache.get_heat(NAMESPACE, harness.tree.list_segments().await.unwrap()[0].id).await;
    assert!(hot_rows.iter().all(|row| heat.get(row.get_position()) == MAX_HEAT));
    let expected_bytes = hot_rows.iter().map(|row| 1 + row.as_bytes().len()).sum();
    let statistics = disk_cache.get_statistics();
    assert_eq!((statistics.hot_row_bytes, statistics.cold_row_bytes), (expected_bytes, 0));
}

#[tokio::test(start_paused = true)]
async fn marks_of_a_flush_reach_the_output_of_a_concurrent_step() {
    let mut harness = create_warm_tree(&MemoryDisk::new(1)).await;
    let new_rows = &create_rows("new")[..200];
    let compaction = harness.tree.plan_full_compaction().unwrap();
    let edit = harness.run_step(&compaction).await.unwrap().unwrap();
    harness.flush(new_rows.to_vec()).await;
    harness.publish(&edit);
    harness.context.disk_cache.retire_segments(NAMESPACE, &edit.removed);
    sleep(Duration::from_secs(1)).await;
    assert_only_new_versions_are_hot(&harness, new_rows).await;
}

#[tokio::test(start_paused = true)]
async fn flush_does_not_wait_for_a_hung_disk_and_marks_its_rows_later() {
    let disk = MemoryDisk::new(1);
    let mut harness = create_warm_tree(&disk).await;
    let new_rows = &create_rows("new")[..200];
    disk.set_faults(DiskFaults { latency: Duration::from_secs(3600), ..DiskFaults::default() });
    let start = Instant::now();
    harness.flush(create_rows("mid")[..200].to_vec()).await;
    harness.flush(new_rows.to_vec()).await;
    assert!(start.elapsed() < Duration::from_millis(300), "{:?}", start.elapsed());
    sleep(Duration::from_secs(3)).await;
    disk.set_faults(DiskFaults::default());
    sleep(Duration::from_secs(30)).await;
    assert_only_new_versions_are_hot(&harness, new_rows).await;
}

#[tokio::test(start_paused = true)]
async fn compaction_and_reads_continue_on_a_hung_disk() {
    let disk = MemoryDisk::new(1);
    let mut harness = create_warm_tree(&disk).await;
    disk.set_faults(DiskFaults { latency: Duration::from_secs(3600), ..DiskFaults::default() });
    let (start, compaction) = (Instant::now(), harness.tree.plan_full_compaction().unwrap());
    let old_tree = harness.tree.clone();
    while let Some(edit) = harness.run_step(&compaction).await.unwrap() {
        harness.tree = harness.tree.apply(&edit).unwrap();
    }
    harness.tree = old_tree;
    harness.assert_records(&create_rows("old")[..300]).await;
    assert!(start.elapsed() < Duration::from_secs(2), "{:?}", start.elapsed());
}

#[tokio::test(start_paused = true)]
async fn rows_that_were_read_once_survive_updates_and_a_backfill_of_loaded_rows() {
    let (mut harness, mut rows) = (Harness::new(1, create_medium_config()), create_rows("old"));
    harness.flush(rows.clone()).await;
    harness.reopen_on_disk(&MemoryDisk::new(1), SMALL_CAPACITY_BYTES).await;
    // Half of the cache. The metadata and the overhead of 50 files take another fifth.
    let hot_count = 3500;
    harness.assert_records(&rows[..hot_count / 2]).await;
    harness.context.disk_cache.flush().await;
    harness.assert_records(&rows[hot_count / 2..hot_count]).await;
    let new_rows = create_rows("new");
    for (round, cold_rows) in new_rows[hot_count..][..8000].chunks(400).enumerate() {
        for row in cold_rows {
            harness
                .tree
                .load(row.get_key(), create_deadline(), tierkv_cache::AccessKind::Load)
                .await
                .unwrap()
                .unwrap();
        }
        let updated = round * 50..(round + 1) * 50;
        rows[updated.clone()].clone_from_slice(&new_rows[updated.clone()]);
        harness.flush([cold_rows, &rows[updated]].concat()).await;
        harness.run_planned_compactions().await;
        sleep(Duration::from_millis(200)).await;
    }
    assert_eq!(harness.count_gets(&rows[..hot_count]).await, 0);
}

#[tokio::test(start_paused = true)]
async fn rows_that_were_read_from_ram_are_flushed_as_hot() {
    let mut harness = Harness::new(1, create_medium_config());
    let env = harness.context.env.clone();
    let row_cache = RowCache::new(&env, 1 << 20);
    let config = DiskCacheConfig {
        row_cache: Some(row_cache.clone()),
        ..DiskCacheConfig::new(LARGE_CAPACITY_BYTES, 1)
    };
    let directory = CacheDirectory::open(&env, MemoryDisk::new(1)).await.unwrap();
    harness.reopen_with(DiskCache::open(&env, directory, config));
    let (index, rows) =
        (row_cache.create_index(SlotMap::new(1), 0, 0, false), &create_rows("new")[..200]);
    for row in &rows[..HOT_ROW_COUNT] {
        row_cache.fill(&index, Default::default(), row.view());
        index.read(&row_cache.pin()).get(row.get_key()).into_row().unwrap();
    }
    harness.flush(rows.to_vec()).await;
    harness.context.disk_cache.flush().await;
    assert_only_new_versions_are_hot(&harness, rows).await;
}
