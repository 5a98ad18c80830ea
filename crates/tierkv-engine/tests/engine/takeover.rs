//! Creating a cluster, fencing, and damaged manifests and logs.

use tierkv_engine::{EngineError, ReadError, TreeError, WriteError, initialize_cluster};
use tierkv_store::{Fault, FaultRule, StoreError};

use crate::harness::{Cluster, get_reply, sleep_seconds};

#[tokio::test(start_paused = true)]
async fn init_is_repeatable_and_never_replaces_a_lost_cluster_record() {
    let cluster = Cluster::create(1).await;
    let (env, store) = (&cluster.env, cluster.backend.create_store(&cluster.env));
    assert!(
        initialize_cluster(env, &store, 1, tierkv_format::FeatureSet::STABLE).await.unwrap()
            == cluster.record
    );
    assert!(matches!(
        initialize_cluster(env, &store, 2, tierkv_format::FeatureSet::STABLE).await,
        Err(EngineError::NamespaceCountMismatch { .. })
    ));
    cluster.take_over().await.set("key", "value").await;
    cluster.backend.remove_object("cluster");
    assert!(matches!(
        initialize_cluster(env, &store, 1, tierkv_format::FeatureSet::STABLE).await,
        Err(EngineError::ClusterRecordLost { .. })
    ));
}

#[tokio::test(start_paused = true)]
async fn former_owner_can_neither_publish_nor_confirm() {
    let cluster = Cluster::create(2).await;
    let former = cluster.take_over().await;
    former.set("key", "old").await;
    sleep_seconds(3).await;
    former.namespace.confirm_by_store(0).await.unwrap();

    former.client.set_client_faults([FaultRule::new(Fault::Unavailable)]);
    let sent = former.submit_write("key", Some("sent"), None);
    sleep_seconds(1).await;
    let unsent = former.submit_write("key", Some("unsent"), None);
    let successor = cluster.take_over().await;
    successor.delete("key").await;
    former.client.set_client_faults([]);

    assert!(former.namespace.confirm_by_store(0).await.is_err());
    assert!(matches!(get_reply(sent).await, Err(WriteError::Indeterminate)));
    assert!(matches!(get_reply(unsent).await, Err(WriteError::NotOwner)));
    assert!(matches!(former.start_get("key").await, Err(ReadError::NotOwner)));
    assert_eq!(former.engine.get_statistics().queue_bytes, 0);
    assert_eq!(cluster.take_over().await.get("key").await, None);
}

#[tokio::test(start_paused = true)]
async fn successor_recovers_an_embedded_batch_whose_segment_never_arrived() {
    let cluster = Cluster::create(3).await;
    let former = cluster.take_over().await;
    former.client.set_client_faults([FaultRule::new(Fault::Unavailable).with_key("/log/")]);
    let mut ticket = former.submit_write("key", Some("value"), None);
    sleep_seconds(2).await;
    assert!(ticket.try_take().is_none(), "E1 withholds the reply");
    drop(former);
    drop(cluster.take_over().await);
    assert_eq!(cluster.take_over().await.get("key").await.unwrap(), "value");
}

#[tokio::test(start_paused = true)]
async fn release_commits_the_queue() {
    let cluster = Cluster::create(4).await;
    let node = cluster.take_over().await;
    let ticket = node.submit_write("key", Some("value"), None);
    node.namespace.release().await.unwrap();
    get_reply(ticket).await.unwrap();
    assert!(matches!(
        get_reply(node.submit_write("key", None, None)).await,
        Err(WriteError::NotOwner)
    ));
    assert_eq!(cluster.take_over().await.get("key").await.unwrap(), "value");
}

#[tokio::test(start_paused = true)]
async fn lost_or_corrupt_manifest_is_an_error_unless_the_owner_overwrites_it() {
    for index in 0..2 {
        let cluster = Cluster::create(5).await;
        let node = cluster.take_over().await;
        node.set("key", "value").await;
        sleep_seconds(200).await;
        let key = format!("n00000/manifest/{index}");
        cluster.backend.corrupt_object(&key, 20);
        assert!(matches!(cluster.try_take_over().await, Err(EngineError::Unreadable { .. })));
        sleep_seconds(1300).await;
        assert_eq!(cluster.take_over().await.get("key").await.unwrap(), "value");
        cluster.backend.remove_object(&key);
        assert!(matches!(cluster.try_take_over().await, Err(EngineError::Missing { .. })));
    }
}

#[tokio::test(start_paused = true)]
async fn damaged_log_never_exposes_the_value_that_it_deleted() {
    for is_removed in [false, true] {
        let cluster = Cluster::create(6).await;
        let node = cluster.take_over().await;
        node.set("key", "old").await;
        let earlier_logs = cluster.list_objects("/log/");
        node.delete("key").await;
        sleep_seconds(3).await;
        drop(node);
        let log = cluster
            .list_objects("/log/")
            .into_iter()
            .find(|key| !earlier_logs.contains(key))
            .unwrap();
        if is_removed {
            cluster.backend.remove_object(&log);
        } else {
            cluster.backend.corrupt_object(&log, 20);
        }

        for _ in 0..2 {
            let node = cluster.take_over().await;
            for _ in 0..2 {
                let error = node.start_get("key").await.unwrap_err();
                assert!(
                    matches!(&error, ReadError::Tree(TreeError::Corrupt { object }) if *object == log),
                    "{error}"
                );
                assert_eq!(node.get("other").await, None);
                sleep_seconds(30).await;
            }
        }
        let node = cluster.take_over().await;
        node.set("key", "new").await;
        assert_eq!(node.get("key").await.unwrap(), "new");
    }
}

#[tokio::test(start_paused = true)]
async fn damaged_downloads_are_an_outage_and_not_rot() {
    let cluster = Cluster::create(7).await;
    cluster.backend.set_faults([FaultRule::new(Fault::FlipDownload)]);
    let result = cluster.try_take_over().await;
    assert!(matches!(result, Err(EngineError::Store(StoreError::Unavailable { .. }))));
}

#[tokio::test(start_paused = true)]
async fn log_that_was_lost_before_flushall_affects_only_request_ids() {
    let cluster = Cluster::create(8).await;
    let node = cluster.take_over().await;
    get_reply(node.submit_append("key", "old", Some("id"))).await.unwrap();
    node.namespace.clear().wait().await.unwrap();
    drop(node);
    for log in cluster.list_objects("/log/") {
        cluster.backend.remove_object(&log);
    }
    let node = cluster.take_over().await;
    node.namespace.flush_memtable().await.unwrap();
    assert_eq!(node.get("key").await, None);
    let repeat = get_reply(node.submit_append("key", "old", Some("id"))).await;
    assert!(matches!(repeat, Err(WriteError::Read(ReadError::Tree(TreeError::Corrupt { .. })))));
}
