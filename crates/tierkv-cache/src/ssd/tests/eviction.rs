use futures::FutureExt;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::disk::DiskFaults;

const CAPACITY_BYTES: u64 = 2 << 20;

/// Omits temporary files.
fn count_file_bytes(disk: &MemoryDisk) -> u64 {
    let files = disk.list_files().now_or_never().unwrap().unwrap();
    files.iter().filter(|(name, _)| name.ends_with(".rows")).map(|(_, length)| length).sum()
}

/// Writes five times the capacity of new rows, as a backfill does.
async fn run_backfill(cache: &DiskCache, disk: &MemoryDisk) {
    for id in (1000..1100).map(create_id) {
        fill_segment(cache, id, &create_rows(id, 0..200, 500), UNREAD_HEAT, FillSource::Flush)
            .await;
        cache.flush().await;
        cache.remove_segments(NAMESPACE, &[create_id(id.random - 40)]).await.unwrap();
        assert!(disk.get_used_bytes() <= CAPACITY_BYTES);
    }
}

#[tokio::test(start_paused = true)]
async fn cache_stays_bounded_and_follows_a_moving_hot_set() {
    let disk = MemoryDisk::new(1);
    // A write beyond the capacity fails, so the bound holds between the samples too.
    disk.set_faults(DiskFaults { capacity_bytes: Some(CAPACITY_BYTES), ..DiskFaults::default() });
    let cache = open_cache(&disk, CAPACITY_BYTES).await;
    let mut random = StdRng::seed_from_u64(1);
    for first_hot_key in [0, 5000, 10_000] {
        let mut late_hot_miss_count = 0;
        for step in 0..40_000 {
            let is_hot = step % 8 != 0;
            let keys = if is_hot { first_hot_key..first_hot_key + 2000 } else { 0..1_000_000 };
            let key_number = random.random_range(keys);
            let id = create_id(key_number % 8);
            let row = create_row(id, key_number, 500);
            if count_hits(&cache, id, std::slice::from_ref(&row)).await == 0 {
                cache.insert_row(NAMESPACE, id, row.view());
                late_hot_miss_count += usize::from(is_hot && step >= 30_000);
            }
            if step % 100 == 0 {
                cache.flush().await;
                assert!(disk.get_used_bytes() <= CAPACITY_BYTES);
                assert_eq!(cache.get_statistics().errors_total, 0);
                assert_eq!(cache.get_statistics().used_bytes as u64, count_file_bytes(&disk));
            }
        }
        assert!(late_hot_miss_count < 200, "{late_hot_miss_count} of 8750 hot reads missed");
    }
}

#[tokio::test(start_paused = true)]
async fn backfill_keeps_rows_that_are_read_from_either_tier() {
    let (disk, env) = (MemoryDisk::new(1), Env::for_test(1));
    let row_cache = RowCache::new(&env, 1 << 20);
    let mut config = DiskCacheConfig::new(CAPACITY_BYTES, CLUSTER_ID);
    config.row_cache = Some(row_cache.clone());
    let cache = open_with_config(disk.clone(), config).await;
    let [ssd_id, ram_id] = [1, 2].map(create_id);
    let ssd_rows = create_rows(ssd_id, 10_000..11_000, 500);
    let ram_rows = create_rows(ram_id, 20_000..21_000, 500);
    write_segment(&cache, ssd_id, &ssd_rows, 1).await;
    write_segment(&cache, ram_id, &ram_rows, 1).await;
    count_hits(&cache, ssd_id, &ssd_rows).await;
    let index = row_cache.create_index(tierkv_format::SlotMap::new(1), 0, 0, false);
    for row in &ram_rows[..500] {
        row_cache.fill(&index, Default::default(), row.view());
        index.read(&row_cache.pin()).get(row.get_key()).into_row().unwrap();
    }
    // These rows are hot in RAM too, but in a newer version.
    for row in create_rows(ssd_id, 20_500..21_000, 100) {
        row_cache.fill(&index, Default::default(), row.view());
        index.read(&row_cache.pin()).get(row.get_key()).into_row().unwrap();
    }
    run_backfill(&cache, &disk).await;
    assert_eq!(count_hits(&cache, ssd_id, &ssd_rows).await, 1000);
    assert_eq!(count_hits(&cache, ram_id, &ram_rows[..500]).await, 500);
    assert!(count_hits(&cache, ram_id, &ram_rows[500..]).await < 500);
    assert!(!cache.get_segment_state(NAMESPACE, ram_id).is_complete);
}

#[tokio::test(start_paused = true)]
async fn compaction_output_inherits_the_cached_rows() {
    let disk = MemoryDisk::new(1);
    let cache = open_cache(&disk, CAPACITY_BYTES).await;
    let [input, output] = [1, 2].map(create_id);
    let rows = create_rows(input, 0..8000, 500);
    rows[..1000].iter().for_each(|row| cache.insert_row(NAMESPACE, input, row.view()));
    cache.flush().await;
    let heat = cache.get_heat(NAMESPACE, input).await;
    let output_rows = rows.iter().map(|row| (row.view(), heat.get(row.get_position())));
    cache.write_extract(NAMESPACE, output, output_rows).await;
    assert_eq!(count_hits(&cache, output, &rows[..1000]).await, 1000);
    // The other rows take only free space.
    assert!(count_hits(&cache, output, &rows[1000..]).await < 3000);
    assert_eq!(cache.get_statistics().evicted_bytes_total, 0);
}

#[tokio::test(start_paused = true)]
async fn large_segment_of_hot_rows_keeps_its_few_unread_rows_in_a_full_cache() {
    let cache = open_cache(&MemoryDisk::new(1), CAPACITY_BYTES).await;
    for id in (1..20).map(create_id) {
        write_segment(&cache, id, &create_rows(id, 0..200, 500), COLD_HEAT).await;
    }
    let (id, rows) = (create_id(0), create_rows(create_id(0), 0..400, 500));
    let heats = (0..).map(|index| if index < 10 { UNREAD_HEAT } else { MAX_HEAT });
    cache.write_extract(NAMESPACE, id, rows.iter().map(Record::view).zip(heats)).await;
    assert_eq!(count_hits(&cache, id, &rows).await, rows.len());
}

#[tokio::test(start_paused = true)]
async fn standby_rows_survive_a_backfill_and_yield_to_rows_that_are_read() {
    const STANDBY: NamespaceId = 9;
    let disk = MemoryDisk::new(1);
    let cache = open_cache(&disk, CAPACITY_BYTES).await;
    let get_standby_percent = || cache.get_statistics().standby_bytes as u64 * 100 / CAPACITY_BYTES;
    cache.set_owned_epoch(STANDBY, None);
    for id in (0..12).map(create_id) {
        let rows = create_rows(id, 0..200, 500);
        cache.write_extract(STANDBY, id, rows.iter().map(|row| (row.view(), MAX_HEAT))).await;
    }
    let initial_percent = get_standby_percent();
    assert!(initial_percent > 60, "{initial_percent}");
    run_backfill(&cache, &disk).await;
    assert_eq!(get_standby_percent(), initial_percent);

    let segments =
        Vec::from_iter((100..114).map(create_id).map(|id| (id, create_rows(id, 0..200, 500))));
    for (id, rows) in &segments {
        write_segment(&cache, *id, rows, COLD_HEAT).await;
    }
    for (id, rows) in &segments {
        assert_eq!(count_hits(&cache, *id, rows).await, rows.len());
    }
    assert!((5..25).contains(&get_standby_percent()), "{}", get_standby_percent());
    assert_eq!(cache.get_warmup_bytes(STANDBY), 0);
}

#[tokio::test(start_paused = true)]
async fn standby_rows_displace_no_read_row_beside_a_large_generation_of_unread_rows() {
    const STANDBY: NamespaceId = 9;
    let cache = open_cache(&MemoryDisk::new(1), 12 << 20).await;
    cache.set_owned_epoch(STANDBY, None);
    let create_segment = |number| (create_id(number), create_rows(create_id(number), 0..200, 500));
    // A segment takes 1% of the cache. The first reads of two make a generation hold 8%.
    for (numbers, heat) in [(0..65, COLD_HEAT), (65..67, UNUSED_HEAT), (67..83, UNREAD_HEAT - 1)] {
        for (id, rows) in numbers.map(create_segment) {
            write_segment(&cache, id, &rows, heat).await;
            if heat == UNUSED_HEAT {
                count_hits(&cache, id, &rows).await;
            }
        }
    }
    for (id, rows) in (100..200).map(create_segment) {
        if cache.get_warmup_bytes(STANDBY) > 0 {
            cache.write_extract(STANDBY, id, rows.iter().map(|row| (row.view(), MAX_HEAT))).await;
        }
    }
    let statistics = cache.get_statistics();
    assert!(
        statistics.standby_bytes > 0 && statistics.evicted_read_bytes_total == 0,
        "{statistics:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn eviction_examines_a_bounded_number_of_files() {
    const FILE_COUNT: u64 = 3000;
    let cache = open_cache(&MemoryDisk::new(1), FILE_COUNT * (16 << 10)).await;
    let write_segments = async |ids: Range<u64>| {
        for id in ids.map(create_id) {
            write_segment(&cache, id, &create_rows(id, 0..2, 4000), UNREAD_HEAT).await;
        }
        cache.get_statistics()
    };
    let initial = write_segments(0..FILE_COUNT).await;
    let last = write_segments(FILE_COUNT..FILE_COUNT + 100).await;
    assert!(last.files > 2900 && last.evicted_bytes_total > 100 * 8000, "{last:?}");
    assert!(last.examined_files_total - initial.examined_files_total < 100 * 400, "{last:?}");
}

#[tokio::test(start_paused = true)]
async fn replaced_files_displace_no_row_while_they_wait_for_their_removal() {
    let disk = MemoryDisk::new(1);
    let cache = open_cache(&disk, CAPACITY_BYTES).await;
    let create_segment = |number| (create_id(number), create_rows(create_id(number), 0..200, 500));
    // Each segment replaces the fourteenth before it, and fourteen take 80% of the cache.
    for (id, rows) in (14..60).map(create_segment) {
        fill_segment(&cache, id, &rows, COLD_HEAT, FillSource::Compaction).await;
        cache.retire_segments(NAMESPACE, &[create_id(id.random - 14)]);
        cache.flush().await;
        assert!(disk.get_used_bytes() <= CAPACITY_BYTES);
    }
    for (id, rows) in (46..60).map(create_segment) {
        assert_eq!(count_hits(&cache, id, &rows).await, rows.len());
    }
}

#[tokio::test(start_paused = true)]
async fn metadata_outlives_rows_until_nothing_else_is_left() {
    let disk = MemoryDisk::new(1);
    let cache = open_cache(&disk, CAPACITY_BYTES).await;
    cache.insert_metadata(NAMESPACE, create_id(0), 0, b"filter");
    for id in (1..40).map(create_id) {
        write_segment(&cache, id, &create_rows(id, 0..400, 500), MAX_HEAT).await;
    }
    assert_eq!(cache.get_metadata(NAMESPACE, create_id(0), 0).await.unwrap(), b"filter"[..]);

    for id in (100..200).map(create_id) {
        cache.insert_metadata(NAMESPACE, id, 0, &[0; 50_000]);
        cache.flush().await;
        assert!(disk.get_used_bytes() <= CAPACITY_BYTES);
    }
    assert_eq!(cache.get_statistics().dropped_inserts_total, 0);
}

/// Adds a row to the first of `file_count` files of `row_count` rows, on a disk of the cache's size.
/// Returns whether that file was replaced.
async fn try_rewrite(file_count: u64, row_count: u64, buffer_bytes: usize) -> bool {
    let disk = MemoryDisk::new(1);
    disk.set_faults(DiskFaults { capacity_bytes: Some(CAPACITY_BYTES), ..DiskFaults::default() });
    let mut config = DiskCacheConfig::new(CAPACITY_BYTES, CLUSTER_ID);
    config.write_buffer_bytes = buffer_bytes;
    let cache = open_with_config(disk.clone(), config).await;
    for id in (0..file_count).map(create_id) {
        write_segment(&cache, id, &create_rows(id, 0..row_count, 500), 1).await;
    }
    let rewrite_count = cache.get_statistics().rewrites_total;
    let row = create_row(create_id(0), row_count, 500);
    cache.write_partial_extract(NAMESPACE, create_id(0), [(row.view(), 1)]).await;
    let statistics = cache.get_statistics();
    assert_eq!(statistics.errors_total, 0, "the copy exceeds the capacity");
    assert_eq!(statistics.used_bytes as u64, count_file_bytes(&disk));
    let is_replaced = statistics.rewrites_total > rewrite_count;
    let rows = create_rows(create_id(0), 0..row_count + u64::from(is_replaced), 500);
    assert_eq!(count_hits(&cache, create_id(0), &rows).await, rows.len());
    is_replaced
}

#[tokio::test(start_paused = true)]
async fn copy_without_space_on_the_disk_goes_through_the_write_buffer() {
    for (file_count, row_count) in [(1, 2400), (2, 1450)] {
        assert!(try_rewrite(file_count, row_count, 4 << 20).await);
    }
}

#[tokio::test(start_paused = true)]
async fn file_is_not_copied_without_space_on_the_disk_or_in_the_write_buffer() {
    for (file_count, row_count, expected) in [(1, 2400, false), (2, 1450, false), (1, 1450, true)] {
        assert_eq!(try_rewrite(file_count, row_count, 1 << 20).await, expected);
    }
}

/// Known issue: journal/bugs/ssd-cache-exceeds-its-size.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the new files exceed the capacity")]
async fn known_bug_first_rows_of_many_segments_fit_a_full_cache() {
    let disk = MemoryDisk::new(1);
    disk.set_faults(DiskFaults { capacity_bytes: Some(CAPACITY_BYTES), ..DiskFaults::default() });
    let cache = open_cache(&disk, CAPACITY_BYTES).await;
    for id in (0..30).map(create_id) {
        write_segment(&cache, id, &create_rows(id, 0..200, 500), COLD_HEAT).await;
    }
    assert_eq!(cache.get_statistics().errors_total, 0);
    for id in (100..140).map(create_id) {
        cache.insert_row(NAMESPACE, id, create_row(id, 0, 100).view());
    }
    cache.flush().await;
    assert_eq!(cache.get_statistics().errors_total, 0, "the new files exceed the capacity");
}
