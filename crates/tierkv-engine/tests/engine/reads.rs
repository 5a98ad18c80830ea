//! Reads that race with writes, expiry and garbage collection.

use std::time::Duration;

use tierkv_engine::WriteRequest;
use tierkv_store::{Fault, FaultRule};

use crate::harness::{Cluster, Node, get_reply, read_value, sleep_seconds, write_value};

/// Returns a node on which `key` is only in the store.
async fn create_cold_key(cluster: &Cluster, key_ms: Option<u64>) -> Node {
    let node = cluster.take_over().await;
    get_reply(node.submit_write("key", Some("old"), key_ms)).await.unwrap();
    node.namespace.flush_memtable().await.unwrap();
    drop(node);
    cluster.take_over().await
}

#[tokio::test(start_paused = true)]
async fn slow_read_does_not_cache_a_deleted_value() {
    for is_flushed in [false, true] {
        let cluster = Cluster::create(1).await;
        let node = create_cold_key(&cluster, None).await;
        let slow_read = node.start_get("key");
        node.delete("key").await;
        if is_flushed {
            node.namespace.flush_memtable().await.unwrap();
        }
        assert_eq!(slow_read.await.unwrap().unwrap(), "old");
        assert_eq!(node.get("key").await, None);
    }
}

#[tokio::test(start_paused = true)]
async fn reader_pins_its_segments_against_compaction() {
    let cluster = Cluster::create(2).await;
    let node = create_cold_key(&cluster, None).await;
    let pinned_objects = cluster.list_objects("/table/");
    let paused_read = node.start_get("key");
    for index in 0..30 {
        node.set("key", &index.to_string()).await;
        node.namespace.flush_memtable().await.unwrap();
    }
    sleep_seconds(30).await;
    assert_eq!(paused_read.await.unwrap().unwrap(), "old");
    sleep_seconds(30).await;
    assert!(cluster.list_objects("/table/").iter().all(|key| !pinned_objects.contains(key)));
}

#[tokio::test(start_paused = true)]
async fn writes_to_a_cold_key_apply_in_submission_order() {
    let cluster = Cluster::create(3).await;
    let node = create_cold_key(&cluster, None).await;
    let first = node.submit_append("key", "1", None);
    let _overwrite = node.submit_write("key", Some("new"), None);
    let last = node.submit_append("key", "2", None);
    assert!(first.is_loading());
    assert_eq!(
        (get_reply(first).await.unwrap(), get_reply(last).await.unwrap()),
        ("old1".into(), "new2".into())
    );
}

#[tokio::test(start_paused = true)]
async fn key_is_not_reported_expired_while_a_queued_write_keeps_it_alive() {
    let cluster = Cluster::create(4).await;
    let node = cluster.take_over().await;
    let expiry_ms = node.namespace.get_time_ms() + 1000;
    for key in ["persisted", "expired"] {
        get_reply(node.submit_write(key, Some("value"), Some(expiry_ms))).await.unwrap();
    }
    cluster.backend.set_faults([FaultRule::new(Fault::Unavailable)]);
    let persist = node.namespace.submit(node.create_request("persisted", |transaction, key| {
        write_value(transaction, key, read_value(transaction, key).as_deref(), None);
        String::new()
    }));
    sleep_seconds(2).await;
    let snapshot = node.namespace.read(&[node.hash_key("expired")]).wait().await.unwrap();
    assert!(snapshot.records[0].is_none() && snapshot.required_clock_ms == expiry_ms + 1);
    assert!(node.start_get("persisted").await.is_err());
    cluster.backend.set_faults([]);
    get_reply(persist).await.unwrap();
    assert_eq!(node.get("persisted").await.unwrap(), "value");
}

#[tokio::test(start_paused = true)]
async fn cold_key_is_not_reported_expired_while_a_queued_write_keeps_it_alive() {
    let cluster = Cluster::create(4).await;
    let expiry_ms = cluster.take_over().await.namespace.get_time_ms() + 10_000;
    let node = create_cold_key(&cluster, Some(expiry_ms)).await;
    node.namespace.pause_commits(Duration::from_millis(11_300));
    let append = node.submit_append("key", "new", None);
    sleep_seconds(11).await;
    assert_eq!(node.start_get("key").await.unwrap().unwrap(), "oldnew");
    get_reply(append).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn read_of_expired_data_starts_while_another_write_holds_the_write_lock() {
    let cluster = Cluster::create(4).await;
    let expiry_ms = cluster.take_over().await.namespace.get_time_ms() + 10_000;
    let node = create_cold_key(&cluster, Some(expiry_ms)).await;
    sleep_seconds(11).await;
    for state in ["cold", "cached"] {
        let mut read = None;
        // The lock is not reentrant, so a read that takes it deadlocks here.
        node.namespace.try_submit(
            0,
            tierkv_engine::Admission::Admitted,
            std::iter::empty(),
            |_| {
                read = Some(node.start_get("key"));
                Vec::new()
            },
        );
        assert_eq!(read.unwrap().await.unwrap(), None, "{state}");
    }
}

#[tokio::test(start_paused = true)]
async fn watch_fails_on_a_write_an_expiry_and_a_new_epoch() {
    let cluster = Cluster::create(5).await;
    let node = cluster.take_over().await;
    let has_failed = async |node: &Node, watch| {
        let request =
            node.create_request("key", |transaction, _| transaction.has_watch_failed().to_string());
        get_reply(node.namespace.submit(WriteRequest { watches: vec![watch], ..request }))
            .await
            .unwrap()
            == "true"
    };
    let watch_key = || node.namespace.watch(node.hash_key("key"));
    let before_write = watch_key();
    assert!(!has_failed(&node, before_write.clone()).await);
    let write = node.submit_write("key", Some("value"), Some(node.namespace.get_time_ms() + 5000));
    let during_write = watch_key();
    get_reply(write).await.unwrap();
    let before_expiry = watch_key();
    assert!(has_failed(&node, before_write).await && has_failed(&node, during_write).await);
    assert!(!has_failed(&node, before_expiry.clone()).await);
    tokio::time::sleep(Duration::from_secs(6)).await;
    assert!(has_failed(&node, before_expiry).await && !has_failed(&node, watch_key()).await);
    assert!(has_failed(&cluster.take_over().await, watch_key()).await);
}
