use std::sync::Arc;
use std::time::Duration;

use tierkv_runtime::Env;
use tierkv_store::{
    Fault, FaultRule, Latency, MemoryBackend, Method, Priority, Store, StoreConfig,
};
use tokio::time::{Instant, sleep};

use crate::scenario::read_block;
use crate::{create_content, create_store};

const OBJECT_COUNT: u64 = 4000;

fn create_store_with_objects() -> (MemoryBackend, Store) {
    let (backend, store) = create_store(1);
    let content = create_content(4096);
    (0..OBJECT_COUNT)
        .for_each(|index| backend.write_object(&format!("a/{index}"), content.clone()));
    backend.set_latency(Latency::S3);
    (backend, store)
}

/// Starts 1,000 reads a second, and returns whether each succeeded and its duration.
async fn run_reads(
    store: &Store,
    duration_ms: u64,
) -> impl Future<Output = Vec<(bool, Duration)>> + use<> {
    let mut reads = Vec::new();
    for index in 0..duration_ms {
        let (store, start) = (store.clone(), Instant::now());
        reads.push(tokio::spawn(async move {
            let key = format!("a/{}", index % OBJECT_COUNT);
            (read_block(&store, &key, 0, Priority::Read).await, start.elapsed())
        }));
        sleep(Duration::from_millis(1)).await;
    }
    async move {
        let mut results = Vec::new();
        for read in reads {
            results.push(read.await.unwrap());
        }
        results
    }
}

#[tokio::test(start_paused = true)]
async fn breaker_fails_reads_at_once_and_recovers_within_a_second() {
    for (fault, max_recovery_ms) in [(Fault::Unavailable, 300), (Fault::Timeout, 1000)] {
        let (backend, store) = create_store_with_objects();
        backend.set_faults([fault.into()]);
        let early_reads = run_reads(&store, 5000).await;
        let get_count = store.get_statistics().gets_total;
        let late_reads = run_reads(&store, 10_000).await;
        assert!(store.get_statistics().is_breaker_open);
        assert!(store.get_statistics().gets_total - get_count <= 110, "only probes are sent");
        backend.clear_faults();
        let recovery = run_reads(&store, 3000).await.await;

        let late_reads = late_reads.await;
        assert!(late_reads.iter().filter(|(_, duration)| duration.is_zero()).count() > 9800);
        let durations =
            early_reads.await.into_iter().chain(late_reads).map(|(_, duration)| duration);
        assert!(durations.max().unwrap() < Duration::from_secs(2));
        let last_failure_ms = recovery.iter().rposition(|(is_ok, _)| !is_ok).unwrap_or(0);
        assert!(last_failure_ms < max_recovery_ms, "{fault:?}: {last_failure_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn commits_proceed_while_all_read_permits_are_hung() {
    let (backend, store) = create_store_with_objects();
    backend.set_faults([FaultRule::new(Fault::Timeout).with_key("a/")]);
    drop(run_reads(&store, 1000).await);
    assert_eq!(store.get_statistics().in_flight_requests, 240);
    let start = Instant::now();
    store.create("n/log/1", create_content(10), Priority::Commit).await.unwrap();
    store.get_object("n/log/1", Priority::Commit).await.unwrap();
    assert!(start.elapsed() < Duration::from_millis(300));
}

#[tokio::test(start_paused = true)]
async fn retries_stay_under_a_tenth_of_requests_when_half_of_them_fail() {
    let (backend, store) = create_store_with_objects();
    backend.set_faults([FaultRule::new(Fault::Unavailable).with_probability(0.5)]);
    run_reads(&store, 10_000).await.await;
    let statistics = store.get_statistics();
    assert!(
        statistics.retries_total > 500 && statistics.retries_total * 10 < statistics.gets_total
    );
    assert_eq!(statistics.breaker_refusals_total, 0);
}

#[tokio::test(start_paused = true)]
async fn bytes_in_flight_are_bounded_and_an_oversized_request_still_runs() {
    let backend = MemoryBackend::new(1);
    backend.set_latency(Latency::Fixed(Duration::from_millis(100)));
    let config = StoreConfig { max_in_flight_bytes: 8000, ..Default::default() };
    let store = Store::new(Env::for_test(1), Arc::new(backend.clone()), config);
    let upload = |index: usize, length| {
        let store = store.clone();
        tokio::spawn(async move {
            store.create(&format!("t/{index}"), create_content(length), Priority::Compaction).await
        })
    };
    let uploads: Vec<_> =
        (0..10).map(|index| upload(index, if index < 9 { 1000 } else { 100_000 })).collect();
    sleep(Duration::from_millis(50)).await;
    assert_eq!(store.get_statistics().in_flight_bytes, 3000);
    for upload in uploads {
        upload.await.unwrap().unwrap();
    }
    assert_eq!(backend.get_statistics().get_request_count(Method::Put), 10);
}

#[tokio::test(start_paused = true)]
async fn sporadic_slowdown_replies_create_no_limit_and_keep_hedges() {
    let (backend, store) = create_store_with_objects();
    let throttle = Fault::Throttle { requests_per_second: 0, prefix_depth: None };
    backend.set_faults([FaultRule::new(throttle).with_probability(0.01)]);
    run_reads(&store, 10_000).await.await;
    let initial_hedge_count = store.get_statistics().hedges_total;
    let reads = run_reads(&store, 5000).await.await;
    let failure_count = reads.iter().filter(|(is_ok, _)| !is_ok).count();
    let hedge_count = store.get_statistics().hedges_total - initial_hedge_count;
    assert!(
        failure_count == 0 && hedge_count > 2000,
        "{failure_count} failures, {hedge_count} hedges"
    );
    assert!(!store.is_overloaded());
}

/// Starts 50 reads of 32 KiB a second, and returns how many failed.
async fn count_failed_block_reads(backend: &MemoryBackend, store: &Store, seconds: u64) -> usize {
    let (content, mut reads) = (create_content(32 << 10), tokio::task::JoinSet::new());
    for index in 0..50 * seconds {
        let (store, key) = (store.clone(), format!("b/{index}"));
        backend.write_object(&key, content.clone());
        reads.spawn(async move {
            store.get_range(&key, 0..32 << 10, Priority::Read, None, |_| true).await
        });
        sleep(Duration::from_millis(20)).await;
    }
    reads.join_all().await.iter().filter(|result| result.is_err()).count()
}

#[tokio::test(start_paused = true)]
async fn constant_added_latency_is_no_congestion() {
    let mut failure_counts = Vec::new();
    for latency_ms in [200, 250, 500] {
        let (backend, store) = create_store(1);
        backend.set_latency(Latency::S3);
        backend.set_faults([Fault::Latency(Duration::from_millis(latency_ms)).into()]);
        failure_counts.push(count_failed_block_reads(&backend, &store, 15).await);
    }
    // Reads can fail during the one reduction that measures the base latency.
    assert!(failure_counts[..2] == [0, 0] && failure_counts[2] < 50, "{failure_counts:?} of 750");
}

#[tokio::test(start_paused = true)]
async fn saturated_link_stays_congested_without_timeouts() {
    let (backend, store) = create_store(1);
    backend.set_latency(Latency::S3);
    backend.set_download_rate(1e6);
    count_failed_block_reads(&backend, &store, 5).await;
    let timeout_count = store.get_statistics().timeouts_total;
    // The link carries 457 of these 750 reads.
    let failure_count = count_failed_block_reads(&backend, &store, 15).await;
    assert!(failure_count < 350 && store.is_overloaded(), "{failure_count}");
    assert_eq!(store.get_statistics().timeouts_total, timeout_count);
}
