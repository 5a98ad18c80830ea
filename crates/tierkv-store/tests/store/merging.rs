use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use tierkv_runtime::Env;
use tierkv_runtime::instrument::take_probe_counts;
use tierkv_store::{
    Fault, FaultRule, Latency, MemoryBackend, Priority, Store, StoreConfig, StoreError,
};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};

use crate::scenario::create_bucket;
use crate::{KEY, create_content, create_store};

const OBJECT_LENGTH: usize = 2 << 20;

fn create_unhedged_config(max_in_flight_request_count: usize) -> StoreConfig {
    let mut config = StoreConfig { max_in_flight_request_count, ..Default::default() };
    config.get_hedge.max_count = 0;
    config
}

/// Returns a store without hedges, whose requests take 100 ms.
fn create_slow_store(max_in_flight_request_count: usize) -> (MemoryBackend, Store, Bytes) {
    let (backend, content) = (MemoryBackend::new(1), create_content(OBJECT_LENGTH));
    backend.write_object(KEY, content.clone());
    backend.set_latency(Latency::Fixed(Duration::from_millis(100)));
    let config = create_unhedged_config(max_in_flight_request_count);
    (backend.clone(), Store::new(Env::for_test(1), Arc::new(backend), config), content)
}

fn start_read(
    store: &Store,
    range: Range<u64>,
    priority: Priority,
) -> JoinHandle<Result<Bytes, StoreError>> {
    let store = store.clone();
    tokio::spawn(async move { store.get_range(KEY, range, priority, None, |_| true).await })
}

async fn sleep_ms(milliseconds: u64) {
    sleep(Duration::from_millis(milliseconds)).await;
}

#[tokio::test(start_paused = true)]
async fn duplicates_share_a_get_despite_cancellation_and_failure() {
    let (backend, store, content) = create_slow_store(512);
    backend.set_faults([FaultRule::new(Fault::Unavailable).with_count(1)]);
    let first = start_read(&store, 100..200, Priority::Read);
    sleep_ms(10).await;
    let others: Vec<_> = (0..100).map(|_| start_read(&store, 100..200, Priority::Read)).collect();
    sleep_ms(10).await;
    first.abort();
    for result in join_all(others).await {
        assert_eq!(result.unwrap(), Ok(content.slice(100..200)));
    }
    assert_eq!(
        (store.get_statistics().gets_total, store.get_statistics().merged_reads_total),
        (2, 100)
    );
}

#[tokio::test(start_paused = true)]
async fn short_deadline_of_the_first_caller_does_not_affect_others() {
    let (_, store, content) = create_slow_store(512);
    let deadline = Instant::now() + Duration::from_millis(5);
    let first = store.get_range(KEY, 0..10, Priority::Read, deadline, |_| true);
    let (first, other) = tokio::join!(biased; first, start_read(&store, 0..10, Priority::Read));
    assert!(matches!(first, Err(StoreError::Unavailable { .. })));
    assert_eq!((other.unwrap(), store.get_statistics().gets_total), (Ok(content.slice(..10)), 1));
}

#[tokio::test(start_paused = true)]
async fn overlapping_read_fetches_only_the_missing_bytes() {
    let (backend, store, content) = create_slow_store(512);
    let inner = start_read(&store, 1000..2000, Priority::Read);
    sleep_ms(10).await;
    assert_eq!(
        start_read(&store, 500..2500, Priority::Read).await.unwrap(),
        Ok(content.slice(500..2500))
    );
    assert_eq!(inner.await.unwrap(), Ok(content.slice(1000..2000)));
    assert_eq!(backend.get_statistics().bytes_read, 2000);
}

#[tokio::test(start_paused = true)]
async fn nearby_queued_reads_share_a_get_and_abandoned_ones_send_none() {
    let (_, store, content) = create_slow_store(1);
    let mut reads = Vec::new();
    for start in [1_000_000, 50_000, 10_000, 90_000, 500_000] {
        reads.push((start, start_read(&store, start as u64..start as u64 + 100, Priority::Read)));
        sleep_ms(5).await;
    }
    reads.pop().unwrap().1.abort();
    for (start, read) in reads {
        assert_eq!(read.await.unwrap(), Ok(content.slice(start..start + 100)));
    }
    sleep_ms(500).await;
    assert_eq!(store.get_statistics().gets_total, 2);
}

#[tokio::test(start_paused = true)]
async fn reader_is_not_delayed_by_a_hung_or_queued_background_fetch() {
    let (backend, _, content) = create_slow_store(1);
    let config = StoreConfig { max_in_flight_request_count: 1, ..Default::default() };
    let store = Store::new(Env::for_test(1), Arc::new(backend.clone()), config);
    backend.set_faults([FaultRule::new(Fault::Timeout).with_count(1)]);
    let _hung = start_read(&store, 0..500_000, Priority::Compaction);
    sleep_ms(5).await;
    let _queued = start_read(&store, 1_000_000..1_500_000, Priority::Compaction);
    sleep_ms(5).await;
    for start in [10, 1_000_010] {
        let start_time = Instant::now();
        let result = start_read(&store, start as u64..start as u64 + 10, Priority::Read).await;
        assert_eq!(result.unwrap(), Ok(content.slice(start..start + 10)));
        assert!(start_time.elapsed() < Duration::from_millis(200));
    }
    assert_eq!(take_probe_counts()["store.fetch_promoted"], 1);
}

#[tokio::test(start_paused = true)]
async fn readers_pass_a_hung_background_fetch_without_hedge_budget() {
    let (backend, _, content) = create_slow_store(1);
    let store = Store::new(Env::for_test(1), Arc::new(backend.clone()), StoreConfig::default());
    backend.set_faults([FaultRule::new(Fault::Timeout).with_count(1)]);
    let _hung = start_read(&store, 0..500_000, Priority::Compaction);
    sleep_ms(5).await;
    let reads = (0..500).map(|start| start_read(&store, start..start + 10, Priority::Load));
    for (start, result) in join_all(reads).await.into_iter().enumerate() {
        assert_eq!(result.unwrap(), Ok(content.slice(start..start + 10)));
    }
}

/// Starts reads of random ranges and priorities, and cancels a fifth of them.
async fn run_random_reads(store: &Store, content: &Bytes, seed: u64) -> Vec<Option<bool>> {
    let env = Env::for_test(seed);
    let mut reads = Vec::new();
    for _ in 0..500 {
        let start = env.next_u64() as usize % (content.len() - 300_000);
        let end = start
            + env.next_u64() as usize
                % [5000, 300_000][usize::from(env.next_u64().is_multiple_of(10))];
        let priority =
            [Priority::Read, Priority::Read, Priority::Warmup][env.next_u64() as usize % 3];
        let (store, expected) = (store.clone(), content.slice(start..end));
        let timeout =
            Duration::from_millis(if env.next_u64().is_multiple_of(5) { 10 } else { 100_000 });
        reads.push(tokio::spawn(tokio::time::timeout(timeout, async move {
            let result = store
                .get_range(KEY, start as u64..end as u64, priority, None, |bytes| bytes == expected)
                .await;
            assert!(
                matches!(&result, Err(StoreError::Unavailable { .. })) || result == Ok(expected)
            );
            result.is_ok()
        })));
        sleep_ms(env.next_u64() % 8).await;
    }
    join_all(reads).await.into_iter().map(|result| result.unwrap().ok()).collect()
}

#[tokio::test(start_paused = true)]
async fn random_reads_under_faults_are_right_reproducible_and_leak_nothing() {
    let content = create_content(OBJECT_LENGTH);
    let run = async |seed| {
        let (backend, store) = create_store(seed);
        backend.write_object(KEY, content.clone());
        backend.set_latency(Latency::S3);
        let throttle =
            Fault::Throttle { requests_per_second: 100 + seed as u32 * 20, prefix_depth: None };
        let faults =
            [Fault::Unavailable, Fault::Timeout, Fault::FlipDownload, Fault::TruncateDownload];
        let rules = faults.map(|fault| FaultRule::new(fault).with_probability(0.02));
        backend.set_faults(rules.into_iter().chain([throttle.into()]));
        let results = run_random_reads(&store, &content, seed).await;
        assert!(
            results.iter().filter(|result| **result == Some(true)).count() > 150,
            "seed {seed}"
        );
        sleep_ms(120_000).await;
        let statistics = store.get_statistics();
        let gauges =
            [statistics.in_flight_requests, statistics.in_flight_bytes, statistics.queued_requests];
        assert_eq!(gauges, [0; 3], "seed {seed}");
        (results, statistics)
    };
    for seed in 0..20 {
        assert_eq!(run(seed).await, run(seed).await, "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn no_byte_is_in_flight_twice_without_hedges() {
    let (bucket, backend) = create_bucket(1);
    let throttle = Fault::Throttle { requests_per_second: 100, prefix_depth: None };
    bucket.set_faults([FaultRule::new(Fault::Unavailable).with_probability(0.05), throttle.into()]);
    let store = Store::new(Env::for_test(1), backend.clone(), create_unhedged_config(16));
    run_random_reads(&store, &vec![0; OBJECT_LENGTH].into(), 1).await;
    assert!(store.get_statistics().merged_reads_total > 100);
    assert_eq!((backend.get_overlap_count(), store.get_statistics().hedges_total), (0, 0));
}
