//! Transfers that would all time out if they shared the link.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use tierkv_runtime::Env;
use tierkv_store::{Fault, FaultRule, Latency, MemoryBackend, Priority, Store, StoreConfig};
use tokio::time::{Instant, sleep, timeout};

use crate::create_store;

const MIB: usize = 1 << 20;

/// Uploads groups of four objects, and repeats a whole group after any error, as a flush does.
/// Returns the duration as a multiple of the time that the link needs for the bytes.
async fn measure_uploads(
    priority: Priority,
    group_count: usize,
    object_bytes: usize,
    link_rate: f64,
) -> f64 {
    let (backend, store) = create_store(1);
    backend.set_latency(Latency::S3);
    backend.set_transfer_rate(link_rate);
    backend.set_digests(true, false);
    let (store, content) = (&store, &Bytes::from(vec![1; object_bytes]));
    let upload_group = async |group: usize| {
        let upload = async |index| {
            store.create(&format!("t/{group}-{index}"), content.clone(), priority).await
        };
        while try_join_all((0..4).map(upload)).await.is_err() {
            sleep(Duration::from_secs(1)).await;
        }
    };
    let link_time = Duration::from_secs_f64((4 * group_count * object_bytes) as f64 / link_rate);
    let start_time = Instant::now();
    let _ = timeout(3 * link_time, join_all((0..group_count).map(upload_group))).await;
    start_time.elapsed().div_duration_f64(link_time)
}

#[tokio::test(start_paused = true)]
async fn backlog_of_logs_is_uploaded_at_the_rate_of_a_slow_link() {
    let ratio = measure_uploads(Priority::Commit, 16, 4 * MIB, 4e6).await;
    assert!(ratio < 1.2, "the uploads took {ratio} times the link's time");
}

#[tokio::test(start_paused = true)]
async fn backlog_of_flushes_is_uploaded_at_the_rate_of_a_slow_link() {
    for link_rate in [4e6, 1.2e6] {
        let ratio = measure_uploads(Priority::Warmup, 5, 16 * MIB, link_rate).await;
        assert!(ratio < 1.2, "the uploads took {ratio} times the link's time at {link_rate} B/s");
    }
}

#[tokio::test(start_paused = true)]
async fn inputs_of_a_compaction_are_downloaded_on_a_slow_link() {
    let (backend, store) = create_store(1);
    backend.set_download_rate(4e6);
    let content = Bytes::from(vec![1; 4 * MIB]);
    let download = async |index| {
        let key = format!("t/{index}");
        backend.write_object(&key, content.clone());
        store.get_range(&key, 0..4 * MIB as u64, Priority::Compaction, None, |_| true).await
    };
    try_join_all((0..16).map(download)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn uploads_run_in_parallel_again_after_an_outage() {
    let (backend, store) = create_store(1);
    backend.set_latency(Latency::Fixed(Duration::from_millis(100)));
    let content = Bytes::from(vec![1; 2 * MIB]);
    let upload =
        async |index| store.create(&format!("t/{index}"), content.clone(), Priority::Warmup).await;
    backend.set_faults([FaultRule::new(Fault::Timeout)]);
    let start_time = Instant::now();
    assert!(join_all((0..40).map(upload)).await.iter().all(Result::is_err));
    assert!(start_time.elapsed() < Duration::from_secs(130), "{:?}", start_time.elapsed());
    backend.clear_faults();
    sleep(Duration::from_secs(10)).await;
    let start_time = Instant::now();
    try_join_all((0..40).map(upload)).await.unwrap();
    assert!(start_time.elapsed() < Duration::from_secs(1), "{:?}", start_time.elapsed());
}

/// The limit on requests lets one upload of a flush run at a time.
#[tokio::test(start_paused = true)]
async fn retry_of_a_flush_precedes_later_flushes() {
    let backend = MemoryBackend::new(1);
    backend.set_latency(Latency::Fixed(Duration::from_secs(1)));
    backend.set_faults([FaultRule::new(Fault::Timeout).with_count(1)]);
    let config = StoreConfig { max_in_flight_request_count: 8, ..StoreConfig::default() };
    let store = Store::new(Env::for_test(1), Arc::new(backend), config);
    let upload = async |index| {
        store.create(&format!("t/{index}"), Bytes::from("row"), Priority::Warmup).await.unwrap();
        Instant::now()
    };
    let end_times = join_all((0..6).map(upload)).await;
    let earlier_count = end_times.iter().filter(|time| **time < end_times[0]).count();
    assert_eq!(earlier_count, 1, "only the upload that started during the backoff may come first");
}

/// A link of 2.1 MB/s needs that long for the table and for 8 MiB of logs that were sent before it.
#[tokio::test(start_paused = true)]
async fn table_upload_behind_a_window_of_logs_does_not_time_out() {
    let (backend, store) = create_store(1);
    backend.set_latency(Latency::Fixed(Duration::from_millis(7500)));
    let result = store.create("t/1", Bytes::from(vec![1; 7 * MIB]), Priority::Warmup).await;
    assert_eq!((result, store.get_statistics().timeouts_total), (Ok(()), 0));
}
