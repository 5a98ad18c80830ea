use std::time::Duration;

use super::*;
use crate::disk::DiskFaults;

fn contains_segment(disk: &MemoryDisk, id: SegmentId) -> bool {
    let marker = format!("value-{}-", id.random);
    let has_marker =
        |file: &Vec<u8>| file.windows(marker.len()).any(|bytes| bytes == marker.as_bytes());
    disk.take_snapshot().values().any(has_marker)
}

#[tokio::test(start_paused = true)]
async fn removal_wins_against_a_write_at_any_stage() {
    for (delay_ms, is_cancelled) in (0..24).flat_map(|delay| [(delay, false), (delay, true)]) {
        let (disk, id) = (MemoryDisk::new(1), create_id(1));
        disk.set_faults(DiskFaults { latency: Duration::from_millis(1), ..DiskFaults::default() });
        let cache = open_cache(&disk, 64 << 20).await;
        let rows = create_rows(id, 0..600, 1000);
        cache.insert_row(NAMESPACE, id, rows[0].view());
        let delay = Duration::from_millis(delay_ms);
        let write = tokio::time::timeout(
            if is_cancelled { delay } else { Duration::from_secs(60) },
            async { tokio::join!(cache.flush(), write_segment(&cache, id, &rows, 1)) },
        );
        let remove = async {
            tokio::time::sleep(delay).await;
            cache.remove_segments(NAMESPACE, &[id]).await.unwrap();
            assert!(!contains_segment(&disk, id));
        };
        let _ = tokio::join!(write, remove);
        cache.insert_row(NAMESPACE, id, rows[1].view());
        write_segment(&cache, id, &rows, 1).await;
        cache.flush().await;
        assert_eq!((disk.get_used_bytes(), cache.get_statistics().used_bytes), (0, 0));
        assert_eq!(count_hits(&cache, id, &rows[..2]).await, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn removal_wins_against_a_buffered_file_at_any_stage() {
    for delay_ms in 0..16 {
        let (disk, id) = (MemoryDisk::new(1), create_id(1));
        disk.set_faults(DiskFaults { latency: Duration::from_millis(1), ..DiskFaults::default() });
        let cache = open_cache(&disk, 64 << 20).await;
        let rows = create_rows(id, 0..600, 1000);
        assert!(fill_segment(&cache, id, &rows, COLD_HEAT, FillSource::Flush).await);
        tokio::time::sleep(Duration::from_millis(delay_ms)).await;
        cache.remove_segments(NAMESPACE, &[id]).await.unwrap();
        assert!(!contains_segment(&disk, id));
        assert_eq!(count_hits(&cache, id, &rows).await, 0);
        cache.flush().await;
        assert_eq!((disk.get_used_bytes(), cache.get_statistics().pending_bytes), (0, 0));
    }
}

#[tokio::test(start_paused = true)]
async fn retain_deletes_unopened_files_and_admits_only_live_or_owned_segments() {
    let disk = MemoryDisk::new(1);
    let [dead, live, late] = [1, 2, 3].map(create_id);
    let owned = SegmentId { epoch: 2, random: 4 };
    let write_all = async |cache: &DiskCache, ids: &[SegmentId]| {
        for id in ids {
            write_segment(cache, *id, &create_rows(*id, 0..10, 50), 1).await;
        }
    };
    let get_presence = || [dead, live, late, owned].map(|id| contains_segment(&disk, id));
    write_all(&*open_cache(&disk, 1 << 20).await, &[dead, live]).await;

    let cache = open_cache(&disk, 1 << 20).await;
    assert!(cache.has_namespace(NAMESPACE).await && !cache.has_namespace(NAMESPACE - 1).await);
    cache.retain_segments(NAMESPACE, &BTreeSet::from([live])).await.unwrap();
    write_all(&cache, &[dead, late, owned]).await;
    assert_eq!(get_presence(), [false, true, false, false]);

    cache.set_owned_epoch(NAMESPACE, Some(2));
    write_all(&cache, &[late, owned]).await;
    assert_eq!(get_presence(), [false, true, true, true]);
    cache.retain_segments(NAMESPACE, &BTreeSet::from([late])).await.unwrap();
    assert_eq!(get_presence(), [false, false, true, true]);
}

#[tokio::test(start_paused = true)]
async fn removal_fails_until_the_bytes_are_gone() {
    let (disk, id) = (MemoryDisk::new(1), create_id(1));
    let dead_disk = DiskFaults { error_probability: 1.0, ..DiskFaults::default() };
    let cache = open_cache(&disk, 1 << 20).await;
    write_segment(&cache, id, &create_rows(id, 0..10, 50), 1).await;
    disk.set_faults(dead_disk);
    assert!(cache.remove_segments(NAMESPACE, &[id]).await.is_err());

    disk.set_faults(DiskFaults::default());
    assert!(contains_segment(&disk, id));

    cache.remove_segments(NAMESPACE, &[id]).await.unwrap();
    assert!(!contains_segment(&disk, id));
}

#[tokio::test(start_paused = true)]
async fn files_of_another_cluster_or_store_are_deleted_unread() {
    let own_config = DiskCacheConfig::new(1 << 20, CLUSTER_ID);
    for config in [
        DiskCacheConfig { cluster_id: 1, ..own_config.clone() },
        DiskCacheConfig { store_location: "s3://other".into(), ..own_config.clone() },
    ] {
        let (disk, id) = (MemoryDisk::new(1), create_id(1));
        let rows = create_rows(id, 0..10, 50);
        write_segment(&*open_with_config(disk.clone(), config).await, id, &rows, 1).await;
        let (_, foreign_file) = disk.take_snapshot().pop_first().unwrap();
        let cache = open_cache(&disk, 1 << 20).await;
        assert_eq!(count_hits(&cache, id, &rows).await, 0);
        cache.flush().await;
        assert_eq!(disk.get_used_bytes(), 0);

        // The checksums reject the file even under the right name.
        write_segment(&cache, id, &rows, 1).await;
        let (own_name, _) = disk.take_snapshot().pop_first().unwrap();
        disk.restore_snapshot([(own_name, foreign_file)].into());
        assert_eq!(count_hits(&*open_cache(&disk, 1 << 20).await, id, &rows).await, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn zero_capacity_deletes_earlier_files() {
    let (disk, id) = (MemoryDisk::new(1), create_id(1));
    let rows = create_rows(id, 0..10, 50);
    write_segment(&*open_cache(&disk, 1 << 20).await, id, &rows, 1).await;
    let cache = open_cache(&disk, 0).await;
    write_segment(&cache, create_id(2), &rows, 1).await;
    cache.insert_row(NAMESPACE, id, rows[0].view());
    cache.flush().await;
    assert_eq!(disk.get_used_bytes(), 0);
}

#[tokio::test(start_paused = true)]
async fn namespace_needs_a_purge_while_its_first_insert_may_be_in_flight() {
    let cache = open_cache(&MemoryDisk::new(1), 1 << 20).await;
    cache.retain_segments(1, &BTreeSet::from([create_id(1)])).await.unwrap();
    cache.set_owned_epoch(2, Some(1));
    cache.set_owned_epoch(2, None);
    assert!(cache.has_namespace(1).await && cache.has_namespace(2).await);
    assert!(!cache.has_namespace(3).await);
}
