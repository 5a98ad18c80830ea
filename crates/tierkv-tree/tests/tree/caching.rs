//! How the tree fills and uses the SSD cache.

use std::time::Duration;

use tierkv_cache::{MAX_HEAT, MemoryDisk, UNREAD_HEAT};
use tierkv_format::{Compression, Record};
use tierkv_store::{Fault, FaultRule};
use tierkv_tree::TreeConfig;

use crate::harness::*;

pub const LARGE_CAPACITY_BYTES: u64 = 1 << 30;
/// About a third of [`create_rows`].
pub const SMALL_CAPACITY_BYTES: u64 = 4 << 20;

pub fn create_medium_config() -> TreeConfig {
    TreeConfig {
        segment_bytes: 256 << 10,
        block_bytes: 2048,
        compression: Compression::None,
        partition_key_count: 200,
        step_segment_count: 2,
        ..TreeConfig::default()
    }
}

/// Returns 12 MB of records.
pub fn create_rows(version: &str) -> Vec<Record> {
    create_strings(0..20_000, &version.repeat(570 / version.len()))
}

#[tokio::test(start_paused = true)]
async fn written_data_is_served_from_the_ssd_after_a_restart_in_an_outage() {
    let (mut harness, disk) = (Harness::new(1, create_medium_config()), MemoryDisk::new(1));
    harness.reopen_on_disk(&disk, LARGE_CAPACITY_BYTES).await;
    harness.flush(create_rows("old")).await;
    harness.compact_fully().await;
    harness.flush(create_strings(0..100, "new")).await;
    harness.reopen_on_disk(&disk, LARGE_CAPACITY_BYTES).await;
    harness.backend.set_faults([FaultRule::new(Fault::Unavailable)]);
    // About 80 of the absent keys pass a filter.
    let expected = [
        &create_strings(0..100, "new"),
        &create_rows("old")[100..],
        &create_tombstones(20_000..40_000),
    ];
    assert_eq!(harness.count_gets(&expected.concat()).await, 0);
    harness.warm_up().await;
}

#[tokio::test(start_paused = true)]
async fn fetched_rows_and_false_positives_are_fetched_once() {
    let (mut harness, disk) =
        (Harness::for_version_1(1, create_medium_config()), MemoryDisk::new(1));
    harness.flush(create_rows("value")).await;
    harness.reopen_on_disk(&disk, SMALL_CAPACITY_BYTES).await;
    let expected = [&create_rows("value")[..1000], &create_tombstones(20_000..30_000)].concat();
    assert!(harness.count_gets(&expected).await > 1000);
    assert!(harness.context.get_statistics().false_positive_fetches_total > 10);
    harness.reopen_on_disk(&disk, SMALL_CAPACITY_BYTES).await;
    assert_eq!(harness.count_gets(&expected).await, 0);
}

#[tokio::test(start_paused = true)]
async fn compaction_and_scans_leave_the_hot_rows_cached_at_every_step() {
    let (mut harness, disk) = (Harness::new(1, create_medium_config()), MemoryDisk::new(1));
    harness.flush(create_rows("old")).await;
    harness.reopen_on_disk(&disk, SMALL_CAPACITY_BYTES).await;
    let mut hot_rows = create_rows("old")[..2000].to_vec();
    harness.assert_records(&hot_rows).await;
    hot_rows.splice(..100, create_strings(0..100, "new"));
    harness.flush(hot_rows[..100].to_vec()).await;
    assert_eq!(harness.scan_all(1 << 20).await.unwrap().len(), 20_000);

    let compaction = harness.tree.plan_full_compaction().unwrap();
    let mut step_count = 0;
    while let Some(edit) = harness.run_step(&compaction).await.unwrap() {
        harness.publish(&edit);
        harness.context.disk_cache.remove_segments(NAMESPACE, &edit.removed).await.unwrap();
        assert_eq!(harness.count_gets(&hot_rows).await, 0, "step {step_count}");
        step_count += 1;
    }
    assert!(step_count > 10);
}

#[tokio::test(start_paused = true)]
async fn rewritten_rows_keep_their_heat_and_their_old_versions_lose_it() {
    let (mut harness, disk) = (Harness::new(1, create_medium_config()), MemoryDisk::new(1));
    harness.reopen_on_disk(&disk, SMALL_CAPACITY_BYTES).await;
    harness.flush(create_rows("old")).await;
    let old_segments = harness.tree.list_segments().await.unwrap();
    let disk_cache = harness.context.disk_cache.clone();
    for _ in 0..4 {
        harness.assert_records(&create_rows("old")[..100]).await;
        disk_cache.flush().await;
    }
    tokio::time::sleep(Duration::from_secs(10)).await;
    let new_rows = create_strings(0..200, "new");
    harness.flush(new_rows.clone()).await;

    let new_id = harness.tree.list_segments().await.unwrap()[0].id;
    let heat = disk_cache.get_heat(NAMESPACE, new_id).await;
    let heats: Vec<_> = new_rows.iter().map(|row| heat.get(row.get_position())).collect();
    assert_eq!(heats, [[MAX_HEAT; 100], [UNREAD_HEAT; 100]].concat());
    for segment in old_segments {
        let heat = disk_cache.get_heat(NAMESPACE, segment.id).await;
        assert!(heat.iter_rows().all(|(_, heat)| heat <= UNREAD_HEAT));
    }
}

#[tokio::test(start_paused = true)]
async fn damaged_segments_are_republished_from_a_complete_cached_copy() {
    let (mut harness, disk) = (Harness::new(1, create_medium_config()), MemoryDisk::new(1));
    harness.reopen_on_disk(&disk, LARGE_CAPACITY_BYTES).await;
    harness.flush(create_rows("value")).await;
    let segments = harness.tree.list_segments().await.unwrap();
    let offsets = [0, segments[1].data_length + 20, segments[2].length - 1];
    for (segment, offset) in segments.iter().zip(offsets) {
        harness.backend.corrupt_object(&get_table_key(segment.id), offset as usize);
    }
    harness.backend.remove_object(&get_table_key(segments[3].id));
    assert_eq!(harness.scrub_all().await.len(), 4);
    harness.run_planned_compactions().await;
    assert_eq!(harness.context.get_statistics().repaired_objects_total, 4);

    harness.reopen();
    assert!(harness.scrub_all().await.is_empty() && harness.tree.get_damage().is_empty());
    assert_eq!(harness.list_stored_objects(), harness.tree.list_objects().await.unwrap());
    harness.assert_records(&create_rows("value")).await;
}

#[tokio::test(start_paused = true)]
async fn compaction_saves_the_cached_rows_of_a_lost_segment() {
    let (mut harness, disk) = (Harness::new(1, TreeConfig::default()), MemoryDisk::new(1));
    let records = create_strings(0..100, "value");
    harness.flush(records.clone()).await;
    harness.reopen_on_disk(&disk, LARGE_CAPACITY_BYTES).await;
    harness.assert_records(&records[..40]).await;
    harness.backend.remove_object(&harness.backend.list_keys("/table/")[0]);
    harness.compact_past_damage().await;
    harness.reopen();
    assert_eq!(harness.list_failing_records(&records).await, records[40..]);
}
