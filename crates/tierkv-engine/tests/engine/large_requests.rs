//! Requests with many keys or many bytes, and their logs on a slow link.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tierkv_engine::{Ticket, WriteError, WriteRequest};
use tierkv_format::{Expiry, RecordKind};
use tierkv_runtime::instrument::take_probe_counts;
use tierkv_store::{Fault, FaultRule};
use tokio::time::{sleep, timeout};

use crate::harness::{Cluster, Node, get_reply, sleep_seconds, write_value};

fn list_keys(key_count: usize) -> Vec<String> {
    (0..key_count).map(|index| format!("{{tag}}{index}")).collect()
}

/// Submits one transaction that sets each of `key_count` keys to `value_bytes` bytes.
fn submit_rows(node: &Node, key_count: usize, value_bytes: usize) -> Ticket {
    let hasher = node.engine.get_cluster_record().get_hasher();
    node.namespace.submit(node.create_request("{tag}", move |transaction, _| {
        let value = "v".repeat(value_bytes);
        for key in list_keys(key_count) {
            write_value(transaction, hasher.hash_key(key.as_bytes()), Some(&value), None);
        }
        String::new()
    }))
}

/// Submits one request that loads `key_count` keys, and writes nothing.
fn submit_loads(node: &Node, key_count: usize) -> Ticket {
    let read_keys =
        list_keys(key_count).iter().map(|key| node.hash_key(key).to_owned_key()).collect();
    let request = node.create_request("{tag}0", |_, _| String::new());
    node.namespace.submit(WriteRequest { read_keys, ..request })
}

async fn create_cold_rows(cluster: &Cluster, key_count: usize, value_bytes: usize) -> Node {
    let node = cluster.take_over().await;
    get_reply(submit_rows(&node, key_count, value_bytes)).await.unwrap();
    node.namespace.flush_memtable().await.unwrap();
    drop(node);
    cluster.take_over().await
}

#[tokio::test(start_paused = true)]
async fn transaction_above_the_size_limit_is_refused_although_the_queue_has_room() {
    let node = Cluster::create(1).await.take_over().await;
    let result = get_reply(submit_rows(&node, 20, 16_000_000)).await;
    assert!(result.is_err_and(|error| error.to_string().contains("256 MiB")));
    assert_eq!(node.get("{tag}0").await, None);
}

#[tokio::test(start_paused = true)]
async fn large_log_is_uploaded_and_replayed_on_a_slow_link() {
    let mut cluster = Cluster::create(1).await;
    cluster.config.memtable_bytes = usize::MAX;
    cluster.backend.set_transfer_rate(2e6);
    let node = cluster.take_over().await;
    let commit = get_reply(submit_rows(&node, 40, 1_000_000));
    timeout(Duration::from_secs(120), commit).await.expect("the upload did not finish").unwrap();
    drop(node);
    // As in a cluster, the same process repeats a takeover that has timed out.
    let (engine, client) = cluster.create_engine();
    let mut successor = cluster.activate_namespace(&engine, &client, 0).await;
    if successor.is_err() {
        successor = cluster.activate_namespace(&engine, &client, 0).await;
    }
    assert!(successor.unwrap().get("{tag}0").await.is_some());
}

#[tokio::test(start_paused = true)]
async fn large_log_that_no_manifest_names_is_adopted_on_a_slow_link() {
    let cluster = Cluster::create(1).await;
    let node = cluster.take_over().await;
    node.client.set_client_faults([FaultRule::new(Fault::Unavailable).with_key("/manifest/")]);
    drop(submit_rows(&node, 100, 1_000_000));
    sleep_seconds(5).await;
    drop(node);
    cluster.backend.set_transfer_rate(4.5e6);
    assert!(cluster.try_take_over().await.unwrap().get("{tag}0").await.is_some());
}

#[tokio::test(start_paused = true)]
async fn edits_that_a_flush_turns_into_whole_rows_are_not_embedded_in_the_manifest() {
    let cluster = Cluster::create(1).await;
    let node = cluster.take_over().await;
    get_reply(submit_rows(&node, 4, 1_000_000)).await.unwrap();
    let max_manifest_bytes = Arc::new(AtomicUsize::new(0));
    let observed_bytes = max_manifest_bytes.clone();
    cluster.backend.set_observer(move |_, objects| {
        for key in [0, 1].map(|sequence| tierkv_format::id::get_manifest_key(0, sequence)) {
            observed_bytes
                .fetch_max(objects.read_object(&key).unwrap().bytes.len(), Ordering::Relaxed);
        }
    });
    node.namespace.pause_commits(Duration::from_secs(1));
    let (mut flush, keys) = (Box::pin(node.namespace.flush_memtable()), list_keys(4));
    assert!(futures::poll!(&mut flush).is_pending());
    let edits = keys.iter().map(|key| {
        get_reply(node.namespace.submit(node.create_request(key, |transaction, key| {
            let record = transaction.share_record(key).unwrap();
            let expiry = Expiry { key_ms: Some(9_000_000_000_000), ..Expiry::NEVER };
            transaction.put(key, RecordKind::String, expiry, record.get_value());
            transaction.record_edit(key, None);
            String::new()
        })))
    });
    futures::future::try_join_all(edits).await.unwrap();
    flush.await.unwrap();
    assert!(max_manifest_bytes.load(Ordering::Relaxed) < 1 << 20, "{max_manifest_bytes:?}");
}

#[tokio::test(start_paused = true)]
async fn write_of_many_cold_keys_collects_its_inputs_once() {
    const KEY_COUNT: usize = 5000;
    let node = create_cold_rows(&Cluster::create(1).await, KEY_COUNT, 10).await;
    take_probe_counts();
    get_reply(submit_loads(&node, KEY_COUNT)).await.unwrap();
    assert_eq!(take_probe_counts()["engine.loaded_inputs_collected"], 1);
}

#[tokio::test(start_paused = true)]
async fn short_rows_of_a_read_of_many_keys_count_against_the_read_limit() {
    let mut cluster = Cluster::create(1).await;
    cluster.config.read_memory_bytes = 400_000;
    let (node, keys) = (create_cold_rows(&cluster, 6000, 100).await, list_keys(6000));
    let keys = Vec::from_iter(keys.iter().map(|key| node.hash_key(key)));
    let error = node.namespace.read(&keys).wait().await.map(drop).unwrap_err();
    assert!(error.to_string().contains("memory_limit"), "{error}");
    node.evict_rows();
    let snapshot = node.namespace.read(&keys[..2000]).wait().await.unwrap();
    assert_eq!(snapshot.records.iter().flatten().count(), 2000);
}

#[tokio::test(start_paused = true)]
async fn appends_to_cold_large_rows_stay_within_the_queue_limit() {
    const LIMIT_BYTES: usize = 14_000_000;
    let node = create_cold_rows(&Cluster::create(1).await, 20, 2_000_000).await;
    node.engine.set_write_queue_limit(LIMIT_BYTES);
    let tickets =
        Vec::from_iter(list_keys(20).iter().map(|key| node.submit_append(key, "x", None)));
    for _ in 0..1000 {
        sleep(Duration::from_millis(1)).await;
        let queue_bytes = node.engine.get_statistics().queue_bytes as usize;
        assert!(queue_bytes <= LIMIT_BYTES, "{queue_bytes}");
    }
    let results = futures::future::join_all(tickets.into_iter().map(get_reply)).await;
    assert!(results.iter().any(Result::is_ok));
    assert!(!results.iter().any(|result| matches!(result, Err(WriteError::Indeterminate))));
}

/// Known issue: journal/bugs/cold-large-rows-exceed-memory-limit.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the queue exceeds its limit")]
async fn known_bug_appends_to_loaded_large_rows_stay_within_the_queue_limit() {
    const LIMIT_BYTES: usize = 14_000_000;
    let cluster = Cluster::create(1).await;
    let node = create_cold_rows(&cluster, 8, 2_000_000).await;
    get_reply(submit_rows(&node, 8, 2_000_001)).await.unwrap();
    node.engine.set_write_queue_limit(LIMIT_BYTES);
    cluster.backend.set_faults([FaultRule::new(Fault::Latency(Duration::from_millis(100)))]);
    let _tickets =
        Vec::from_iter(list_keys(8).iter().map(|key| node.submit_append(key, "x", None)));
    for _ in 0..1000 {
        sleep(Duration::from_millis(1)).await;
        let queue_bytes = node.engine.get_statistics().queue_bytes as usize;
        assert!(queue_bytes <= LIMIT_BYTES, "the queue exceeds its limit: {queue_bytes}");
    }
}

#[tokio::test(start_paused = true)]
async fn one_request_can_load_large_rows_up_to_the_queue_limit() {
    let node = create_cold_rows(&Cluster::create(1).await, 6, 2_000_000).await;
    node.engine.set_write_queue_limit(14_000_000);
    get_reply(submit_loads(&node, 6)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn large_log_commits_soon_after_its_uploads_stop_hanging() {
    for outage_seconds in [60, 115, 300] {
        let node = Cluster::create(1).await.take_over().await;
        node.client.set_client_faults([FaultRule::new(Fault::Timeout).with_key("/log/")]);
        let commit = get_reply(submit_rows(&node, 9, 1_000_000));
        sleep_seconds(outage_seconds).await;
        node.client.clear_faults();
        timeout(Duration::from_secs(20), commit).await.expect("the commit is late").unwrap();
    }
}
