//! Logs that follow the head, after a crash or after an outside write replaced the head.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use tierkv_engine::{EngineError, StoredSnapshot};
use tierkv_format::id::get_manifest_key;
use tierkv_runtime::instrument::plant_bug;
use tierkv_store::{Fault, FaultRule, Method};
use tokio::time::Instant;

use crate::harness::{Cluster, Node, sleep_seconds};
use crate::streams::{
    NAMESPACE_COUNT, crash_process, get_key, start_attached_process, start_process,
};

fn read_bytes(cluster: &Cluster, key: &str) -> Bytes {
    cluster.backend.read_object(key).unwrap().bytes
}

/// Deletes "key", stops the owner, and replaces the head by `overwrite(head, earlier_version)`.
async fn overwrite_head_after_delete(
    cluster: &Cluster,
    overwrite: fn(Bytes, Bytes) -> Bytes,
) -> Node {
    let node = cluster.take_over().await;
    node.set("key", "deleted").await;
    sleep_seconds(3).await;
    let key = get_manifest_key(0, node.namespace.get_published_sequence() + 1);
    let earlier_version = read_bytes(cluster, &key);
    node.delete("key").await;
    node.namespace.fence();
    cluster.backend.write_object(&key, overwrite(read_bytes(cluster, &key), earlier_version));
    node
}

fn flip_bit(bytes: Bytes) -> Bytes {
    let mut bytes = bytes.to_vec();
    bytes[40] ^= 1;
    bytes.into()
}

fn refuse_swaps() -> FaultRule {
    FaultRule::new(Fault::Unavailable).with_key("/manifest/")
}

#[tokio::test(start_paused = true)]
async fn overwritten_head_does_not_undo_a_delete() {
    let overwrites: [fn(Bytes, Bytes) -> Bytes; 3] =
        [|head, _| flip_bit(head), |_, _| Bytes::new(), |_, earlier_version| earlier_version];
    for (overwrite, has_md5_etag) in
        overwrites.into_iter().flat_map(|each| [(each, true), (each, false)])
    {
        let cluster = Cluster::create(1).await;
        cluster.backend.set_digests(true, has_md5_etag);
        let former = overwrite_head_after_delete(&cluster, overwrite).await;

        let snapshot =
            StoredSnapshot::open(former.engine.get_tree_context().clone(), 0).await.unwrap();
        let deadline = Instant::now() + Duration::from_secs(10);
        assert_eq!(snapshot.scan(0, 1 << 20, deadline).await.unwrap().0, []);
        assert_eq!(cluster.try_take_over().await.unwrap().get("key").await, None);
    }
}

#[tokio::test(start_paused = true)]
async fn wrong_replies_about_a_following_log_delay_the_takeover() {
    for fault in [Fault::NotFound, Fault::RepeatedFlipDownload] {
        let cluster = Cluster::create(2).await;
        overwrite_head_after_delete(&cluster, |_, _| Bytes::new()).await;
        cluster.backend.set_faults([FaultRule::new(fault).with_key("/log/")]);
        for _ in 0..3 {
            let result = cluster.try_take_over().await;
            assert!(matches!(result, Err(EngineError::UnreadableFollowingLog { .. })));
        }
        cluster.backend.clear_faults();
        assert_eq!(cluster.try_take_over().await.unwrap().get("key").await, None);
    }
}

#[tokio::test(start_paused = true)]
async fn incomplete_listing_does_not_hide_a_following_log() {
    for seed in 0..10 {
        let cluster = Cluster::create(seed).await;
        overwrite_head_after_delete(&cluster, |_, earlier_version| earlier_version).await;
        cluster.backend.set_faults([FaultRule::new(Fault::OmitListEntry).with_count(1)]);
        assert_eq!(cluster.try_take_over().await.unwrap().get("key").await, None);
    }
}

#[tokio::test(start_paused = true)]
async fn torn_uploads_need_no_operator_even_with_opaque_etags() {
    for has_md5_etag in [true, false] {
        let cluster = Cluster::create(3).await;
        cluster.backend.set_digests(true, has_md5_etag);
        let former = cluster.take_over().await;
        let tear = FaultRule::new(Fault::TornWrite { is_acknowledged: false });
        former.client.set_client_faults([tear.clone().with_key("/manifest/").with_count(1)]);
        tokio::time::timeout(Duration::from_secs(3), former.set("key", "old")).await.unwrap();

        former.client.set_client_faults([tear]);
        let _ticket = former.submit_write("key", Some("torn"), None);
        sleep_seconds(1).await;
        drop(former);
        sleep_seconds(1).await;
        assert_eq!(cluster.try_take_over().await.unwrap().get("key").await.unwrap(), "old");
    }
}

#[tokio::test(start_paused = true)]
async fn write_after_an_unpublished_flushall_is_not_adopted_without_it() {
    let cluster = Cluster::create(4).await;
    let former = cluster.take_over().await;
    former.set("key", "old").await;
    former.client.set_client_faults([refuse_swaps()]);
    let _tickets = [former.namespace.clear(), former.submit_append("key", "+suffix", None)];
    sleep_seconds(1).await;
    drop(former);
    assert_eq!(cluster.list_objects("/log/").len(), 2);
    assert_eq!(cluster.try_take_over().await.unwrap().get("key").await.unwrap(), "old");
}

/// Checks that `read_key` finds no value, but does once `bug` is planted.
async fn check_rule(bug: &'static str, read_key: impl AsyncFn() -> Option<String>) {
    assert_eq!(read_key().await, None);
    plant_bug(Some(bug));
    assert!(read_key().await.is_some(), "the scenario does not detect {bug}");
}

#[tokio::test(start_paused = true)]
async fn log_after_a_batch_that_was_never_stored_is_not_adopted() {
    check_rule("adopt_past_gap", async || {
        let mut cluster = Cluster::create(7).await;
        cluster.config.batch_bytes = 1;
        let former = cluster.take_over().await;
        former
            .client
            .set_client_faults([FaultRule::new(Fault::Timeout).with_key("/log/1-00000001")]);
        let _tickets = ["first", "second"].map(|suffix| former.submit_append("key", suffix, None));
        sleep_seconds(1).await;
        drop(former);
        cluster.take_over().await.get("key").await
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn log_that_is_stored_after_the_next_activation_is_never_adopted() {
    check_rule("adopt_superseded_logs", async || {
        let mut cluster = Cluster::create(5).await;
        cluster.config.gc_grace = Duration::from_secs(60).into();
        let former = cluster.take_over().await;
        let delay =
            FaultRule::new(Fault::DelayedApply(Duration::from_secs(5))).with_method(Method::Put);
        former.client.set_client_faults([refuse_swaps(), delay]);
        let _ticket = former.submit_write("key", Some("late"), None);
        sleep_seconds(1).await;
        drop(former);
        let successor = cluster.take_over().await;
        sleep_seconds(10).await;
        assert_eq!((successor.get("key").await, cluster.list_objects("/log/").len()), (None, 1));
        cluster.take_over().await.get("key").await
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn snapshot_omits_a_log_that_is_stored_too_late_for_a_running_takeover() {
    for (is_attached, delay_seconds) in (2..9).flat_map(|each| [(false, each), (true, each)]) {
        let cluster = Cluster::create_with_namespaces(5, NAMESPACE_COUNT).await;
        let nodes = match is_attached {
            true => start_attached_process(&cluster).await,
            false => start_process(&cluster, 0..1).await,
        };
        let delay = Fault::DelayedApply(Duration::from_secs(delay_seconds));
        let delay = FaultRule::new(delay).with_method(Method::Put);
        nodes[0].client.set_client_faults([refuse_swaps(), delay]);
        let key = get_key(&nodes[0], 1);
        let _tickets = Vec::from_iter(
            nodes.iter().map(|node| node.submit_write(&get_key(node, 1), Some("late"), None)),
        );
        sleep_seconds(1).await;
        crash_process(nodes);
        let (engine, client) = cluster.create_engine();
        let latency = Fault::Latency(Duration::from_millis(1500));
        client.set_client_faults([FaultRule::new(latency).with_method(Method::Put)]);
        let context = cluster.create_engine().0.get_tree_context().clone();
        let count_rows = async |index: u64| {
            tokio::time::sleep(Duration::from_millis(250 * index)).await;
            let snapshot = StoredSnapshot::open(context.clone(), 0).await.unwrap();
            let deadline = Instant::now() + Duration::from_secs(10);
            snapshot.scan(0, 1 << 20, deadline).await.unwrap().0.len()
        };
        let (successor, row_counts) = tokio::join!(
            cluster.activate_namespace(&engine, &client, 0),
            join_all((0..40).map(count_rows))
        );
        let has_late_write = successor.unwrap().get(&key).await.is_some();
        assert_eq!(
            row_counts.into_iter().max(),
            Some(usize::from(is_attached) + usize::from(has_late_write)),
            "is_attached {is_attached}, delay_seconds {delay_seconds}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn old_copies_of_both_manifests_are_refused_beside_a_later_owners_log() {
    let cluster = Cluster::create(6).await;
    cluster.take_over().await.set("key", "deleted").await;
    let keys = cluster.list_objects("/manifest/");
    let copies: Vec<_> = keys.iter().map(|key| (key, read_bytes(&cluster, key))).collect();
    cluster.take_over().await.delete("key").await;
    copies.into_iter().for_each(|(key, bytes)| cluster.backend.write_object(key, bytes));
    for _ in 0..4 {
        assert!(matches!(cluster.try_take_over().await, Err(EngineError::LaterOwnerLog { .. })));
    }
}
