use std::time::Duration;

use tokio::time::sleep;

use super::levels::get_heats;
use super::*;

#[tokio::test(start_paused = true)]
async fn rows_of_many_segments_share_appends_and_survive_a_restart() {
    let disk = MemoryDisk::new(1);
    let cache = open_cache(&disk, 256 << 20).await;
    let segments =
        Vec::from_iter((0..200).map(create_id).map(|id| (id, create_rows(id, 0..50, 100))));
    for row_index in 0..50 {
        for (id, rows) in &segments {
            cache.insert_standby_row(NAMESPACE, *id, rows[row_index].view());
        }
        assert_eq!(count_hits(&cache, segments[7].0, &segments[7].1[row_index..][..1]).await, 1);
        sleep(Duration::from_millis(100)).await;
    }
    sleep(Duration::from_secs(10)).await;
    let statistics = cache.get_statistics();
    assert_eq!(statistics.pending_bytes, 0);
    assert!(statistics.maintenance_operations_total < 3000, "{statistics:?}");
    drop(cache);
    let cache = open_cache(&disk, 256 << 20).await;
    for (id, rows) in &segments {
        assert_eq!(count_hits(&cache, *id, rows).await, rows.len());
    }
}

#[tokio::test(start_paused = true)]
async fn cached_row_gets_its_level_without_a_write() {
    for is_complete in [true, false] {
        let (cache, id) = (open_cache(&MemoryDisk::new(1), 8 << 20).await, create_id(1));
        let rows = create_rows(id, 0..2, 100);
        let unread_rows = rows.iter().map(|row| (row.view(), UNREAD_HEAT));
        match is_complete {
            true => cache.write_extract(NAMESPACE, id, unread_rows).await,
            false => cache.write_partial_extract(NAMESPACE, id, unread_rows).await,
        }
        let written_bytes = cache.get_statistics().written_bytes_total;
        cache.insert_standby_row(NAMESPACE, id, rows[1].view());
        sleep(Duration::from_secs(2)).await;
        assert_eq!(get_heats(&cache, id, &rows).await, [UNREAD_HEAT, READ_HEAT]);
        let statistics = cache.get_statistics();
        assert_eq!((statistics.written_bytes_total, statistics.pending_bytes), (written_bytes, 0));
    }
}

#[tokio::test(start_paused = true)]
async fn extract_takes_the_waiting_metadata_along() {
    let (disk, id, block) = (MemoryDisk::new(1), create_id(1), bytes::Bytes::from("block"));
    let cache = open_cache(&disk, 8 << 20).await;
    cache.write_standby_metadata(NAMESPACE, id, &[(7, block.clone())]).await;
    write_segment(&cache, id, &create_rows(id, 0..2, 100), READ_HEAT).await;
    let statistics = cache.get_statistics();
    assert_eq!(statistics.rewrites_total, 1);
    drop(cache);
    let cache = open_cache(&disk, 8 << 20).await;
    assert_eq!(cache.get_metadata(NAMESPACE, id, 7).await, Some(block));
}
