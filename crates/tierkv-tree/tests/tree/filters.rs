//! The I/O that filters cause and save, with any amount of memory.

use std::sync::Arc;
use std::time::Duration;

use tierkv_cache::MemoryDisk;
use tierkv_format::request::RequestRecord;
use tierkv_format::{DamageInfo, Key, Record, SegmentId, SegmentKind};
use tierkv_tree::{Tree, TreeConfig};

use crate::caching::LARGE_CAPACITY_BYTES;
use crate::harness::*;

const KEY_COUNT: usize = 40_000;

/// Writes one large run and three small ones.
async fn write_runs(harness: &mut Harness) {
    harness.flush(create_strings(0..KEY_COUNT, "value")).await;
    for first_index in [30_000, 33_000, 36_000] {
        harness.flush(create_strings(first_index..first_index + 1000, "value")).await;
    }
}

fn create_config() -> TreeConfig {
    TreeConfig { segment_bytes: 512 << 10, block_bytes: 2048, ..TreeConfig::default() }
}

fn create_request(index: usize, id_time_ms: Option<u64>) -> Record {
    let name = format!("request{index}");
    let key = Key { position: hash_key(&name).position | 1, bytes: name.as_bytes() };
    RequestRecord { id_time_ms, recorded_at_ms: 0, is_journaled: false, outcome: None }
        .to_record(key)
}

/// Returns a disk with the metadata and `hot_rows`, from which the SSD cache can prove no absence.
async fn cache_rows(harness: &mut Harness, hot_rows: &[Record]) -> Arc<MemoryDisk> {
    let disk = MemoryDisk::new(1);
    harness.reopen_on_disk(&disk, LARGE_CAPACITY_BYTES).await;
    harness.assert_records(hot_rows).await;
    disk
}

fn count_excluded(harness: &Harness, records: &[Record]) -> usize {
    records.iter().filter(|record| harness.tree.is_absent(record.get_key())).count()
}

#[tokio::test(start_paused = true)]
async fn neither_absent_nor_cached_keys_cost_a_get_with_any_memory() {
    let mut harness = Harness::new(1, create_config());
    write_runs(&mut harness).await;
    let hot_rows = create_strings(0..1000, "value");
    let disk = cache_rows(&mut harness, &hot_rows).await;
    // Wide Bloom filters, about 3 bits for each key, and none.
    for (cache_bytes, page_read_counts) in
        [(16 << 20, 0..20), (24 << 10, 500..3000), (0, 20_000..24_000)]
    {
        harness.metadata_cache_bytes = cache_bytes;
        harness.reopen_on_disk(&disk, LARGE_CAPACITY_BYTES).await;
        for rows in hot_rows[..100].chunks(1) {
            assert_eq!(harness.count_gets(rows).await, 0);
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        let initial_count = harness.context.get_statistics().filter_page_reads_total;
        let first_index = KEY_COUNT + cache_bytes;
        let expected =
            [&hot_rows[..], &create_tombstones(first_index..first_index + 5000)].concat();
        assert_eq!(harness.count_gets(&expected).await, 0, "cache_bytes is {cache_bytes}");
        let read_count = harness.context.get_statistics().filter_page_reads_total - initial_count;
        assert!(
            page_read_counts.contains(&read_count),
            "{read_count} reads at {cache_bytes} bytes"
        );
        let used_bytes = harness.context.metadata_cache.get_statistics().used_bytes;
        assert!(used_bytes <= cache_bytes.max(1024), "{used_bytes} of {cache_bytes} bytes");
    }
}

#[tokio::test(start_paused = true)]
async fn cached_row_of_version_1_needs_no_filter_of_the_oldest_run() {
    let mut harness = Harness::for_version_1(1, create_config());
    harness.flush(create_strings(0..KEY_COUNT, "value")).await;
    let hot_rows = create_strings(0..500, "value");
    let disk = cache_rows(&mut harness, &hot_rows).await;
    harness.metadata_cache_bytes = 0;
    harness.reopen_on_disk(&disk, LARGE_CAPACITY_BYTES).await;
    harness.tree.list_segments().await.unwrap();
    let count_reads = || harness.context.disk_cache.get_statistics().metadata_hits_total;
    let initial_count = count_reads();
    assert_eq!(harness.count_gets(&hot_rows).await, 0);
    assert_eq!(count_reads(), initial_count);
}

#[tokio::test(start_paused = true)]
async fn wide_filters_are_narrowed_when_the_data_grows() {
    let (mut harness, disk) = (Harness::new(1, create_config()), MemoryDisk::new(1));
    harness.metadata_cache_bytes = 24 << 10;
    harness.reopen_on_disk(&disk, LARGE_CAPACITY_BYTES).await;
    for first_index in (0..KEY_COUNT).step_by(10_000) {
        harness.flush(create_strings(first_index..first_index + 10_000, "value")).await;
    }
    let absent_rows = create_tombstones(KEY_COUNT..KEY_COUNT + 1000);
    for rows in absent_rows[..50].chunks(1) {
        harness.assert_records(rows).await;
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    let statistics = harness.context.metadata_cache.get_statistics();
    assert!(statistics.entries == 4 && statistics.used_bytes <= 24 << 10, "{statistics:?}");

    let metadata_cache = harness.context.metadata_cache.clone();
    harness.reopen();
    assert_eq!(metadata_cache.get_statistics().entries, 0);
}

#[tokio::test(start_paused = true)]
async fn request_ids_take_no_filter_memory_from_keys() {
    let mut excluded_counts = Vec::new();
    for request_count in [0, 50_000] {
        let mut harness = Harness::new(1, TreeConfig::default());
        let requests: Vec<_> =
            (0..request_count).map(|index| create_request(index, None)).collect();
        harness.flush([&requests[..], &create_strings(0..5000, "value")].concat()).await;
        harness.metadata_cache_bytes = 8 << 10;
        harness.reopen_on_disk(&MemoryDisk::new(1), LARGE_CAPACITY_BYTES).await;
        harness.assert_records(&requests[..request_count / 1000]).await;
        harness.assert_records(&create_strings(0..1, "value")).await;
        excluded_counts.push(count_excluded(&harness, &create_tombstones(5000..10_000)));
    }
    assert!(
        excluded_counts[0] > 4750 && excluded_counts[0] == excluded_counts[1],
        "{excluded_counts:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn request_id_is_fresh_only_if_it_is_provably_later_than_all_stored_ones() {
    let mut harness = Harness::new(1, create_small_config());
    harness.flush(vec![create_request(0, None)]).await;
    assert!(harness.tree.is_request_id_fresh(0));
    harness.flush((1..=200).map(|index| create_request(index, Some(index as u64))).collect()).await;
    harness.flush(vec![create_request(201, Some(50))]).await;
    harness.compact_fully().await;
    assert!(!harness.tree.is_request_id_fresh(200) && harness.tree.is_request_id_fresh(201));

    // Release 0.1.0 drops the field.
    let mut manifest = harness.tree.get_manifest();
    manifest.runs[0].parts[0].summary.latest_request_id_ms = None;
    assert!(!Tree::open(harness.context.clone(), NAMESPACE, manifest).is_request_id_fresh(201));

    let damage = DamageInfo::new(0..=u64::MAX, SegmentId::default(), SegmentKind::Log);
    let edit = harness.create_flush(Vec::new(), vec![damage]).await;
    harness.publish(&edit);
    assert!(!harness.tree.is_request_id_fresh(201));
}

#[tokio::test(start_paused = true)]
async fn corrupt_filter_page_loses_no_key_and_is_repaired() {
    let mut harness = Harness::new(1, TreeConfig::default());
    let expected = [create_strings(0..100, "value"), create_tombstones(100..200)].concat();
    harness.flush(expected[..100].to_vec()).await;
    let segment = harness.tree.list_segments().await.unwrap().remove(0);
    let offset = segment.key_filter.unwrap().offset as usize + 100;
    harness.backend.corrupt_object(&get_table_key(segment.id), offset);
    harness.reopen();
    harness.assert_records(&expected).await;
    harness.run_planned_compactions().await;
    assert_eq!(harness.context.get_statistics().repaired_objects_total, 1);
    assert_eq!(count_excluded(&harness, &expected), 100);
}

#[tokio::test(start_paused = true)]
async fn warm_up_keeps_more_filter_pages_than_the_insert_buffer_holds() {
    let mut harness = Harness::new(1, TreeConfig::default());
    harness.flush(create_strings(0..100_000, "value")).await;
    // The pages take 266 KB, and the buffer holds half of the capacity.
    harness.metadata_cache_bytes = 0;
    harness.reopen_on_disk(&MemoryDisk::new(1), 450_000).await;
    harness.warm_up().await;
    assert_eq!(harness.count_gets(&create_tombstones(100_000..100_100)).await, 0);
}
