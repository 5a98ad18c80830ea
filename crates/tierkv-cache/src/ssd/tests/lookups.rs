use super::*;
use crate::disk::{LocalDisk, PAGE_BYTES, ReadMethod};

#[tokio::test(start_paused = true)]
async fn complete_extract_answers_every_lookup_with_one_read() {
    let _frozen_clock = freeze_clock();
    let directory = tempfile::tempdir().unwrap();
    let disk = LocalDisk::new(directory.path(), ReadMethod::IoUring);
    let cache = open_with_config(disk, DiskCacheConfig::new(64 << 20, CLUSTER_ID)).await;
    let id = create_id(1);
    let rows = create_rows(id, 0..3000, 250);
    write_segment(&cache, id, &rows, 0).await;
    assert!(cache.get_segment_state(NAMESPACE, id).is_complete);
    assert_eq!(count_hits(&cache, id, &rows).await, 3000);
    let statistics = cache.get_statistics();
    assert_eq!(statistics.reads_total, 3000);
    assert!(statistics.read_bytes_total < 3300 * PAGE_BYTES as u64, "{statistics:?}");
    for row in create_rows(id, 3000..3100, 1) {
        assert_eq!(cache.get_row(NAMESPACE, id, row.get_key()).await, RowLookup::Absent);
    }
    assert_eq!(cache.get_row(NAMESPACE + 1, id, rows[0].get_key()).await, RowLookup::Miss);
}

#[tokio::test(start_paused = true)]
async fn large_rows_and_shared_positions_round_trip() {
    let (disk, id) = (MemoryDisk::new(1), create_id(1));
    let cache = open_cache(&disk, 64 << 20).await;
    let create = |number: usize| {
        let key = Key { position: (number as u64 % 7) << 61, bytes: &number.to_be_bytes() };
        let length = [0, 4040, 4058, 9000, 700_000, 30][number % 6];
        Record::new(key, RecordKind::String, Expiry::NEVER, &vec![number as u8; length])
    };
    let mut rows: Vec<_> = (0..60).map(create).collect();
    write_segment(&cache, id, &rows, 1).await;
    assert_eq!(count_hits(&cache, id, &rows).await, 60);
    assert_eq!(cache.get_row(NAMESPACE, id, create(61).get_key()).await, RowLookup::Absent);

    rows.sort_by(|left, right| left.get_key().cmp(&right.get_key()));
    rows.retain(|row| row.get_position() == 2 << 61);
    assert_eq!(cache.read_rows(NAMESPACE, id, 2 << 61..=2 << 61).await, (rows, true));
}

#[tokio::test(start_paused = true)]
async fn inserts_are_visible_when_pending_logged_merged_and_reopened() {
    let (disk, id) = (MemoryDisk::new(1), create_id(1));
    let mut cache = open_cache(&disk, 16 << 20).await;
    let rows = create_rows(id, 0..1500, 100);
    let absent_row = create_row(id, 9999, 0);
    cache.insert_absent(NAMESPACE, id, absent_row.get_position());
    cache.insert_metadata(NAMESPACE, id, 640, &[9; 45_000]);
    // The third batch exceeds the limit of log entries.
    for row_count in [1, 500, 1500] {
        rows[..row_count].iter().for_each(|row| cache.insert_row(NAMESPACE, id, row.view()));
        for step in 0..3 {
            match step {
                1 => tokio::time::sleep(std::time::Duration::from_secs(1)).await,
                2 => cache = open_cache(&disk, 16 << 20).await,
                _ => {}
            }
            assert_eq!(count_hits(&cache, id, &rows).await, row_count);
            assert_eq!(cache.get_row(NAMESPACE, id, absent_row.get_key()).await, RowLookup::Absent);
            assert_eq!(cache.get_metadata(NAMESPACE, id, 640).await.unwrap(), vec![9; 45_000]);
            assert_eq!(cache.get_metadata(NAMESPACE, id, 641).await, None);
        }
    }
    let (cached_rows, is_complete) = cache.read_rows(NAMESPACE, id, 0..=u64::MAX).await;
    assert_eq!((cached_rows.len(), is_complete), (1500, false));
}

#[tokio::test(start_paused = true)]
async fn first_lookup_after_a_restart_reads_only_its_own_file() {
    let disk = MemoryDisk::new(1);
    let cache = open_cache(&disk, 64 << 20).await;
    for id in (0..50).map(create_id) {
        write_segment(&cache, id, &create_rows(id, 0..200, 500), 1).await;
    }
    let cache = open_cache(&disk, 64 << 20).await;
    assert_eq!(count_hits(&cache, create_id(7), &create_rows(create_id(7), 0..1, 500)).await, 1);
    cache.flush().await;
    let statistics = cache.get_statistics();
    assert_eq!((statistics.reads_total, statistics.files), (3, 50));
    assert_eq!(statistics.used_bytes as u64, disk.get_used_bytes());
}

#[tokio::test(start_paused = true)]
async fn heat_counts_reads_and_survives_serialization() {
    let (disk, id) = (MemoryDisk::new(1), create_id(1));
    let cache = open_cache(&disk, 64 << 20).await;
    let rows = create_rows(id, 0..5000, 20);
    write_segment(&cache, id, &rows, COLD_HEAT).await;
    for row_count in [1000, 100, 10, 10] {
        count_hits(&cache, id, &rows[..row_count]).await;
    }
    let initial_bytes = cache.get_statistics().read_bytes_total;
    let heat = cache.get_heat(NAMESPACE, id).await;
    assert!(cache.get_statistics().read_bytes_total - initial_bytes <= 5000 * 10);
    assert_eq!([5, 50, 500, 4000].map(|index| heat.get(rows[index].get_position())), [7, 6, 5, 4]);
    assert_eq!(heat.iter_rows().filter(|(_, heat)| *heat >= 6).count(), 100);

    let bytes = heat.to_bytes();
    assert!(bytes.len() < 5000 * 9 / 4, "{} bytes", bytes.len());
    let decoded = SegmentHeat::from_bytes(&bytes).unwrap();
    assert!(rows.iter().all(|row| decoded.get(row.get_position()) >= heat.get(row.get_position())));
    let other_rows = create_rows(id, 5000..15_000, 0);
    assert!(other_rows.iter().filter(|row| decoded.get(row.get_position()) > 0).count() < 30);
    assert!(decoded.iter_rows().all(|(position, heat)| decoded.get(position) == heat));
    assert_eq!(decoded.get_heats(0..=u64::MAX).len(), decoded.iter_rows().count());
    assert!(SegmentHeat::from_bytes(&bytes.slice(1..)).is_err());
}

/// Callers allocate this future for every SSD read.
#[test]
fn lookup_future_is_small() {
    let cache = DiskCache::disabled();
    let size = size_of_val(&cache.get_row(0, create_id(1), Key { position: 0, bytes: &[] }));
    assert!(size <= 1024, "the future has {size} bytes");
}

#[tokio::test(start_paused = true)]
async fn extract_with_repeated_rows_is_not_complete() {
    let (cache, id) = (open_cache(&MemoryDisk::new(1), 1 << 20).await, create_id(1));
    let rows = create_rows(id, 0..4, 100);
    write_segment(&cache, id, &[&rows[..2], &rows[..2]].concat(), MAX_HEAT).await;
    assert_eq!(count_hits(&cache, id, &rows).await, 2);
}

#[test]
fn completeness_flag_of_earlier_releases_is_ignored() {
    // Field 1 is true, and field 2, the item count, is 2.
    let directory: encoding::FileDirectory = prost::Message::decode(&[8, 1, 16, 2][..]).unwrap();
    assert_eq!((directory.is_complete, directory.item_count), (false, 2));
}
