use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

const CAPACITY_BYTES: u64 = 2 << 20;

/// Writes five times the capacity of new rows, as a backfill does.
async fn run_backfill(cache: &DiskCache, disk: &MemoryDisk) {
    for id in (1000..1100).map(create_id) {
        write_segment(cache, id, &create_rows(id, 0..200, 500), 1).await;
        cache.remove_segments(NAMESPACE, &[create_id(id.random - 40)]).await.unwrap();
        assert!(disk.get_used_bytes() <= CAPACITY_BYTES);
    }
}

#[tokio::test(start_paused = true)]
async fn cache_stays_bounded_and_follows_a_moving_hot_set() {
    let disk = MemoryDisk::new(1);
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
                assert_eq!(cache.get_statistics().used_bytes as u64, disk.get_used_bytes());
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
    let heat = cache.get_heat(NAMESPACE, input).await;
    let output_rows = rows.iter().map(|row| (row.view(), heat.get(row.get_position())));
    cache.write_extract(NAMESPACE, output, output_rows).await;
    assert_eq!(count_hits(&cache, output, &rows[..1000]).await, 1000);
    assert_eq!(count_hits(&cache, output, &rows[1000..]).await, 0);
}

#[tokio::test(start_paused = true)]
async fn standby_data_shrinks_to_its_share_and_no_further() {
    const STANDBY: NamespaceId = 9;
    let disk = MemoryDisk::new(1);
    let cache = open_cache(&disk, CAPACITY_BYTES).await;
    cache.set_owned_epoch(STANDBY, None);
    for id in (0..30).map(create_id) {
        let rows = create_rows(id, 0..200, 500);
        cache.write_extract(STANDBY, id, rows.iter().map(|row| (row.view(), 3))).await;
    }
    assert!(cache.get_statistics().standby_bytes as u64 > CAPACITY_BYTES * 8 / 10);
    assert!(cache.get_warmup_bytes(STANDBY) < 120_000);
    run_backfill(&cache, &disk).await;
    let standby_percent = cache.get_statistics().standby_bytes as u64 * 100 / CAPACITY_BYTES;
    assert!((4..=10).contains(&standby_percent), "standby data has {standby_percent}%");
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
