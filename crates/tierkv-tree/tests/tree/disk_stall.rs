//! Reads, compaction and warm-up while the cache disk does not respond.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tierkv_cache::{CacheDirectory, DiskCache, DiskCacheConfig, MemoryDisk, StallableDisk};
use tierkv_format::Record;
use tierkv_store::{Fault, FaultRule, Latency};
use tierkv_tree::ReadError;
use tokio::time::{Instant, sleep};

use crate::caching::{SMALL_CAPACITY_BYTES, create_medium_config, create_rows};
use crate::harness::*;

const READ_TIMEOUT: Duration = Duration::from_millis(1500);

/// Returns a tree of three times the size of its SSD cache, the disk, and the rows that are hot there.
async fn create_hot_tree() -> (Harness, Arc<StallableDisk>, Vec<Record>) {
    let mut harness = Harness::new(1, create_medium_config());
    harness.flush(create_rows("value")).await;
    let env = harness.context.env.clone();
    let disk = StallableDisk::new(&env, MemoryDisk::new(1));
    let directory = CacheDirectory::open(&env, disk.clone()).await.unwrap();
    let config = DiskCacheConfig::new(SMALL_CAPACITY_BYTES, 1);
    harness.reopen_with(DiskCache::open(&env, directory, config));
    harness.warm_up().await;
    let hot_rows = create_rows("value")[..4000].to_vec();
    for rows in hot_rows.chunks(1000) {
        harness.assert_records(rows).await;
        harness.context.disk_cache.flush().await;
    }
    assert_eq!(harness.count_gets(&hot_rows).await, 0);
    (harness, disk, hot_rows)
}

/// Starts two reads each millisecond. Returns the longest latency and the errors.
async fn read_at_fixed_rate(harness: &Harness, rows: &[Record]) -> (Duration, Vec<ReadError>) {
    let reads = rows.iter().zip(0..).map(|(row, index)| {
        let (tree, row) = (harness.tree.clone(), row.clone());
        tokio::spawn(async move {
            sleep(Duration::from_millis(index / 2)).await;
            let start_time = Instant::now();
            let result = tree.get(row.get_key(), start_time + READ_TIMEOUT).await;
            (start_time.elapsed(), result.map(|record| assert_eq!(record, Some(row))).err())
        })
    });
    let (latencies, errors): (Vec<_>, Vec<_>) =
        join_all(reads).await.into_iter().map(Result::unwrap).unzip();
    (latencies.into_iter().max().unwrap(), errors.into_iter().flatten().collect())
}

#[tokio::test(start_paused = true)]
async fn reads_use_the_store_during_a_stall_and_cache_no_second_copy() {
    let (harness, disk, hot_rows) = create_hot_tree().await;
    harness.backend.set_latency(Latency::Fixed(Duration::from_millis(20)));
    let initial = harness.context.disk_cache.get_statistics();
    disk.start_stall(Duration::from_secs(3));
    let (max_latency, errors) = read_at_fixed_rate(&harness, &hot_rows).await;
    assert_eq!(errors, []);
    assert!(max_latency < Duration::from_millis(400), "{max_latency:?}");
    sleep(Duration::from_secs(10)).await;
    let statistics = harness.context.disk_cache.get_statistics();
    assert_eq!(statistics.written_bytes_total, initial.written_bytes_total);
    assert_eq!(harness.count_gets(&hot_rows).await, 0);
}

#[tokio::test(start_paused = true)]
async fn reads_that_the_store_cannot_serve_return_to_the_disk_after_a_stall() {
    for is_store_down in [false, true] {
        let (harness, disk, hot_rows) = create_hot_tree().await;
        match is_store_down {
            true => harness.backend.set_faults([FaultRule::new(Fault::Unavailable)]),
            false => harness.backend.set_latency(Latency::Fixed(Duration::from_millis(700))),
        }
        // All reads start during the stall, so no later one can find that it has ended.
        disk.start_stall(Duration::from_millis(1100));
        let (_, errors) = read_at_fixed_rate(&harness, &hot_rows[..2000]).await;
        assert_eq!(errors.first(), None, "{} reads failed", errors.len());
    }
}

#[tokio::test(start_paused = true)]
async fn reads_fail_at_their_deadline_without_disk_and_store() {
    let (harness, disk, hot_rows) = create_hot_tree().await;
    harness.backend.set_faults([FaultRule::new(Fault::Unavailable)]);
    disk.start_stall(Duration::from_secs(60));
    let (max_latency, errors) = read_at_fixed_rate(&harness, &hot_rows[..1000]).await;
    assert_eq!((max_latency, errors.len()), (READ_TIMEOUT, 1000));
}

#[tokio::test(start_paused = true)]
async fn compaction_step_during_a_stall_keeps_the_hot_rows() {
    let (mut harness, disk, hot_rows) = create_hot_tree().await;
    disk.start_stall(Duration::from_secs(3));
    let edit = harness.run_step(&harness.tree.plan_full_compaction().unwrap()).await;
    let edit = edit.unwrap().unwrap();
    harness.publish(&edit);
    harness.context.disk_cache.retire_segments(NAMESPACE, &edit.removed);
    // This backfill displaces all rows that count as unread.
    for rows in create_strings(20_000..28_000, &"v".repeat(570)).chunks(400) {
        harness.flush(rows.to_vec()).await;
        sleep(Duration::from_secs(1)).await;
    }
    assert_eq!(harness.count_gets(&hot_rows).await, 0);
}
