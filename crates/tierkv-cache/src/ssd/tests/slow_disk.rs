use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};

use super::*;
use crate::disk::DiskFaults;

const HANG: Duration = Duration::from_secs(3600);

/// Looks up 10 rows each millisecond for `duration_ms`. Returns the hits and the longest lookup.
async fn run_lookups(cache: &Arc<DiskCache>, id: SegmentId, duration_ms: u64) -> (usize, Duration) {
    let lookups = (0..duration_ms * 10).map(|index| {
        let cache = cache.clone();
        tokio::spawn(async move {
            sleep(Duration::from_millis(index / 10)).await;
            let start = Instant::now();
            (count_hits(&cache, id, &[create_row(id, index % 100, 500)]).await, start.elapsed())
        })
    });
    let results = join_all(lookups).await.into_iter().map(Result::unwrap);
    results.fold((0, Duration::ZERO), |total, next| (total.0 + next.0, total.1.max(next.1)))
}

async fn open_filled_cache(disk: &Arc<MemoryDisk>, id: SegmentId) -> Arc<DiskCache> {
    let cache = open_cache(disk, 8 << 20).await;
    write_segment(&cache, id, &create_rows(id, 0..100, 500), COLD_HEAT).await;
    cache
}

#[tokio::test(start_paused = true)]
async fn slow_or_hung_disk_is_bypassed_without_a_refused_lookup_and_recovers() {
    for latency in [Duration::from_millis(30), Duration::from_millis(300), HANG] {
        let (disk, id) = (MemoryDisk::new(1), create_id(1));
        let cache = open_filled_cache(&disk, id).await;
        disk.set_faults(DiskFaults { latency, ..DiskFaults::default() });
        let (_, max_latency) = run_lookups(&cache, id, 400).await;
        assert!(max_latency < Duration::from_millis(300), "{latency:?}: {max_latency:?}");
        assert!(cache.is_slow() && cache.get_read_latency() >= Duration::from_millis(20));
        let (hit_count, max_latency) = run_lookups(&cache, id, 400).await;
        assert!(
            hit_count <= 5 && max_latency <= Duration::from_millis(52),
            "{hit_count} {max_latency:?}"
        );
        assert_eq!(cache.get_statistics().bypasses_total, 1);

        disk.set_faults(DiskFaults::default());
        sleep(Duration::from_millis(100)).await;
        assert_eq!(run_lookups(&cache, id, 100).await.0, 1000);
        assert!(!cache.is_slow() && cache.get_read_latency() < Duration::from_millis(1));
    }
}

#[tokio::test(start_paused = true)]
async fn short_stall_sends_only_the_reads_in_the_device_to_the_store() {
    let (disk, id) = (MemoryDisk::new(1), create_id(1));
    let cache = open_filled_cache(&disk, id).await;
    disk.set_faults(DiskFaults { latency: HANG, ..DiskFaults::default() });
    let ((hit_count, _), ()) = tokio::join!(run_lookups(&cache, id, 500), async {
        sleep(Duration::from_millis(130)).await;
        disk.set_faults(DiskFaults::default());
    });
    assert!((4700..5000).contains(&hit_count), "{hit_count}");
    assert_eq!(cache.get_statistics().bypasses_total, 0);
}

#[tokio::test(start_paused = true)]
async fn new_segments_do_not_wait_for_slow_writes_and_keep_the_rows_that_are_read() {
    for (page_write_time, source) in
        [(Duration::from_millis(4), FillSource::Flush), (HANG, FillSource::Compaction)]
    {
        let disk = MemoryDisk::new(1);
        let config = DiskCacheConfig {
            write_buffer_bytes: 12 << 20,
            ..DiskCacheConfig::new(1 << 30, CLUSTER_ID)
        };
        let cache = open_with_config(disk.clone(), config).await;
        disk.set_faults(DiskFaults { page_write_time, ..DiskFaults::default() });
        let (rows, mut wait_duration) = (create_rows(create_id(0), 0..250, 4000), Duration::ZERO);
        // 20 MB/s against 1 MB/s for each concurrent write. One row in 50 is hot.
        for id in (0..60).map(create_id) {
            let start = Instant::now();
            let heats = (0..).map(|index| if index < 5 { READ_HEAT } else { UNREAD_HEAT });
            let fill = cache.start_fill(NAMESPACE, id).unwrap();
            assert!(fill.write_rows(rows.iter().map(Record::view).zip(heats), source).await);
            wait_duration += start.elapsed();
            assert_eq!(count_hits(&cache, id, &rows[..5]).await, 5);
            assert!(cache.get_statistics().pending_bytes < 6 << 20);
            sleep(Duration::from_millis(50)).await;
        }
        assert!(wait_duration < Duration::from_millis(600), "{wait_duration:?}");
        assert!(cache.is_slow() && cache.get_statistics().skipped_bytes_total > 10 << 20);
    }
}

#[tokio::test(start_paused = true)]
async fn started_removal_finishes_after_the_disk_recovers() {
    let (disk, id) = (MemoryDisk::new(1), create_id(1));
    let cache = open_filled_cache(&disk, id).await;
    disk.set_faults(DiskFaults { latency: HANG, ..DiskFaults::default() });
    let mut ids = vec![id, create_id(2)];
    for _ in 0..3 {
        cache.start_removal(NAMESPACE, &mut ids);
        assert_eq!(ids, [id]);
        sleep(Duration::from_secs(20)).await;
    }
    disk.set_faults(DiskFaults::default());
    sleep(Duration::from_secs(30)).await;
    cache.start_removal(NAMESPACE, &mut ids);
    assert_eq!((ids.len(), disk.get_used_bytes()), (0, 0));
}

#[tokio::test(start_paused = true)]
async fn large_rows_are_read_two_megabytes_at_a_time() {
    let (disk, id) = (MemoryDisk::new(1), create_id(1));
    let cache = open_cache(&disk, 64 << 20).await;
    let rows = create_rows(id, 0..8, 1_000_000);
    write_segment(&cache, id, &rows, COLD_HEAT).await;
    disk.set_faults(DiskFaults { latency: Duration::from_millis(10), ..DiskFaults::default() });
    let start = Instant::now();
    let hit_counts = join_all(rows.chunks(1).map(|row| count_hits(&cache, id, row))).await;
    assert_eq!(hit_counts, [1; 8]);
    assert_eq!(
        (cache.get_statistics().reads_total, start.elapsed()),
        (8, Duration::from_millis(40))
    );
}

#[tokio::test(start_paused = true)]
async fn inserts_survive_a_write_that_times_out() {
    let (disk, id) = (MemoryDisk::new(1), create_id(1));
    let (cache, rows) = (open_filled_cache(&disk, id).await, create_rows(id, 100..110, 500));
    disk.set_faults(DiskFaults { latency: HANG, ..DiskFaults::default() });
    rows.iter().for_each(|row| cache.insert_row(NAMESPACE, id, row.view()));
    sleep(Duration::from_secs(15)).await;
    disk.set_faults(DiskFaults::default());
    sleep(Duration::from_secs(15)).await;
    assert_eq!(
        (cache.get_statistics().pending_bytes, count_hits(&cache, id, &rows).await),
        (0, 10)
    );
}

/// A sweep would take the second copy for an older version, and mark both as dead.
#[tokio::test(start_paused = true)]
async fn row_in_both_extract_and_log_is_listed_once_with_its_higher_level() {
    let id = create_id(1);
    let (cache, rows) =
        (open_filled_cache(&MemoryDisk::new(1), id).await, [create_row(id, 7, 500)]);
    cache.insert_row(NAMESPACE, id, rows[0].view());
    cache.flush().await;
    assert_eq!(count_hits(&cache, id, &rows).await, 1);
    let heats = cache.list_heats(NAMESPACE, id).await.unwrap();
    assert_eq!(heats.len(), 100);
    assert!(heats.contains(&(rows[0].get_position(), READ_HEAT)));
}

#[tokio::test(start_paused = true)]
async fn backlog_after_a_bypass_is_not_refused_as_an_overload() {
    let (disk, id) = (MemoryDisk::new(1), create_id(1));
    let cache = open_filled_cache(&disk, id).await;
    disk.set_faults(DiskFaults { latency: HANG, ..DiskFaults::default() });
    run_lookups(&cache, id, 400).await;
    disk.set_faults(DiskFaults { service_time: Duration::from_micros(180), ..Default::default() });
    // It panics on a refusal.
    let (hit_count, _) = run_lookups(&cache, id, 1000).await;
    assert!((5000..9000).contains(&hit_count), "{hit_count}");
}
