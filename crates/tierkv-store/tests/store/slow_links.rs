//! Transfers that would all time out if they shared the link.

use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use tierkv_store::{Fault, FaultRule, Latency, Priority};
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
