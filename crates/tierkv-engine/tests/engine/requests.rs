//! Request IDs (W3, W8).

use std::time::Duration;

use tierkv_engine::WriteError;

use crate::harness::{Cluster, get_reply, sleep_seconds};

#[tokio::test(start_paused = true)]
async fn late_repeat_does_not_undo_a_delete_or_a_clear() {
    let cluster = Cluster::create(1).await;
    let node = cluster.take_over().await;
    assert_eq!(get_reply(node.submit_append("key", "x", Some("id"))).await.unwrap(), "x");
    node.delete("key").await;
    get_reply(node.namespace.clear()).await.unwrap();
    for _ in 0..2 {
        let node = cluster.take_over().await;
        assert_eq!(get_reply(node.submit_append("key", "x", Some("id"))).await.unwrap(), "x");
        assert!(matches!(
            get_reply(node.submit_append("key", "y", Some("id"))).await,
            Err(WriteError::IdMismatch)
        ));
        assert_eq!(node.get("key").await, None);
        node.namespace.flush_memtable().await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn old_request_ids_are_refused_and_never_run_again() {
    let mut cluster = Cluster::create(2).await;
    cluster.config.default_settings.erasure_deadline = Duration::from_secs(100);
    cluster.config.default_settings.request_id_retention = Duration::from_secs(50);
    let node = cluster.take_over().await;
    let time_ms = node.namespace.get_time_ms();
    let uuid = format!("{:08x}-{:04x}-7000-8000-000000000000", time_ms >> 16, time_ms & 0xffff);
    for id in [&uuid, "permanent"] {
        get_reply(node.submit_append("key", "x", Some(id))).await.unwrap();
    }
    sleep_seconds(200).await;
    assert!(matches!(
        get_reply(node.submit_append("key", "x", Some(&uuid))).await,
        Err(WriteError::ExpiredId)
    ));
    assert!(matches!(
        get_reply(node.submit_append("key", "x", Some("permanent"))).await,
        Err(WriteError::UsedId)
    ));
    assert_eq!(node.get("key").await.unwrap(), "xx");
}

#[tokio::test(start_paused = true)]
async fn refusal_that_release_0_3_0_recorded_counts_as_absent() {
    const REFUSAL: &str =
        "-OOM the client buffer limit is reached; the command was not applied\r\n";
    for is_flushed in [false, true] {
        let cluster = Cluster::create(1).await;
        let node = cluster.take_over().await;
        // The reply of an append is the new value.
        assert_eq!(
            get_reply(node.submit_append("key", REFUSAL, Some("id"))).await.unwrap(),
            REFUSAL
        );
        node.delete("key").await;
        if is_flushed {
            node.namespace.flush_memtable().await.unwrap();
        }
        let node = cluster.take_over().await;
        for _ in 0..2 {
            assert_eq!(get_reply(node.submit_append("key", "x", Some("id"))).await.unwrap(), "x");
        }
    }
}
