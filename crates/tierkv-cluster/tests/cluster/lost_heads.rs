//! A manifest object is damaged from outside, and the next swap meets a fault of the store (M6).

use tierkv_engine::{read_head, read_pair_head};
use tierkv_format::id::get_manifest_key;
use tierkv_format::{NamespaceId, StreamManifest};
use tierkv_store::{Fault, FaultRule, Method};
use tokio::time::sleep;

use crate::client::{Reply, Request};
use crate::harness::{SECOND, TestCluster, list_peer_addresses, wait_until};

const TORN_WRITE: Fault = Fault::TornWrite { is_acknowledged: false };

#[derive(Clone, Copy, Debug, PartialEq)]
enum Damage {
    Flipped,
    Overwritten,
    Missing,
}

const DAMAGES: [Damage; 3] = [Damage::Flipped, Damage::Overwritten, Damage::Missing];

fn damage_object(cluster: &TestCluster, key: &str, damage: Damage) {
    match damage {
        Damage::Flipped => cluster.backend.corrupt_object(key, 20),
        Damage::Overwritten => cluster.backend.write_object(key, ""),
        Damage::Missing => assert!(cluster.backend.remove_object(key)),
    }
}

/// Returns a cluster whose keys are 2, and a namespace of node 0.
async fn start_idle_cluster(node_count: usize, has_streams: bool) -> (TestCluster, NamespaceId) {
    let mut cluster = TestCluster::create(1, 3 * node_count as u16).await;
    cluster.engine_config.min_stream_namespace_count = if has_streams { 2 } else { usize::MAX };
    cluster.start_nodes(0..node_count).await;
    for counter in 1..=2 {
        cluster.execute_everywhere(0, Request::Increment, Some(counter)).await;
        sleep(5 * SECOND).await;
    }
    let namespace = cluster.list_owned_namespaces(0)[0];
    (cluster, namespace)
}

/// Returns the keys of the head and the other object of the pair that commits for `namespace`.
async fn find_pair(
    cluster: &TestCluster,
    namespace: NamespaceId,
    has_streams: bool,
) -> [String; 2] {
    let store = cluster.backend.create_store(&cluster.env);
    let manifest = read_head(&store, namespace).await.unwrap().manifest;
    if !has_streams {
        return [0, 1].map(|offset| get_manifest_key(namespace, manifest.sequence + offset));
    }
    let stream = manifest.get_open_attachment().unwrap().stream;
    let head = read_pair_head::<StreamManifest>(&store, stream).await.unwrap();
    [0, 1].map(|offset| stream.get_manifest_key(head.manifest.sequence + offset))
}

async fn restart_all_nodes(cluster: &TestCluster, node_count: usize) {
    (0..node_count).for_each(|index| cluster.kill_node(index));
    cluster.start_nodes(0..node_count).await;
}

/// `object_index` is 0 to damage the head, or 1 to damage the object that the swap replaces.
async fn check_write_after_damage(object_index: usize, damage: Damage, fault: Fault) {
    for (node_count, has_streams) in [(1, false), (3, false), (1, true), (3, true)] {
        let case = format!("{damage:?}, {fault:?}, {node_count} nodes, has_streams {has_streams}");
        let (cluster, namespace) = start_idle_cluster(node_count, has_streams).await;
        let keys = find_pair(&cluster, namespace, has_streams).await;
        damage_object(&cluster, &keys[object_index], damage);
        let rule = FaultRule::new(fault).with_method(Method::Put).with_key(&keys[1]);
        cluster.backend.set_faults([rule.with_count(1)]);
        let reply = cluster.send_request(0, namespace, Request::Increment).await;
        assert!(matches!(reply, Reply::Value(Some(3)) | Reply::Indeterminate), "{case}: {reply:?}");
        sleep(15 * SECOND).await;
        let reply = cluster.send_request(0, namespace, Request::Increment).await;
        assert_eq!(reply, Reply::Value(Some(4)), "{case}");
        restart_all_nodes(&cluster, node_count).await;
        assert_eq!(cluster.execute(0, namespace, Request::Get).await, Some(4), "{case}");
    }
}

#[tokio::test(start_paused = true)]
async fn owner_repeats_a_torn_swap_beside_a_damaged_head() {
    for damage in DAMAGES {
        check_write_after_damage(0, damage, TORN_WRITE).await;
    }
}

#[tokio::test(start_paused = true)]
async fn owner_resolves_a_lost_acknowledgement_beside_a_damaged_head() {
    for damage in DAMAGES {
        check_write_after_damage(0, damage, Fault::LostAck).await;
    }
}

#[tokio::test(start_paused = true)]
async fn owner_creates_the_missing_target_of_its_swap() {
    check_write_after_damage(1, Damage::Missing, Fault::LostAck).await;
}

#[tokio::test(start_paused = true)]
async fn idle_owner_replaces_lost_manifest_objects() {
    for (damage, object_count) in DAMAGES.into_iter().flat_map(|damage| [(damage, 1), (damage, 2)])
    {
        let (cluster, namespace) = start_idle_cluster(1, false).await;
        let keys = find_pair(&cluster, namespace, false).await;
        keys[..object_count].iter().for_each(|key| damage_object(&cluster, key, damage));
        sleep(11 * 60 * SECOND).await;
        let head = read_head(&cluster.backend.create_store(&cluster.env), namespace).await.unwrap();
        assert!(head.other.manifest.is_some(), "{damage:?}, {object_count} objects");
        restart_all_nodes(&cluster, 1).await;
        assert_eq!(cluster.execute(0, namespace, Request::Get).await, Some(2));
    }
}

/// Returns whether a replaced owner stores a manifest, acknowledges a write or answers a read after
/// both manifests of its successor are lost.
async fn does_former_owner_replace_lost_pair(node_count: usize, damage: Damage) -> bool {
    let (cluster, namespace) = start_idle_cluster(node_count, false).await;
    let former_owner = cluster.get_node(0);
    cluster.pause_node(0);
    cluster.network.partition(&list_peer_addresses([0]), &list_peer_addresses(1..3));
    if node_count == 1 {
        cluster.forget_node(0).await.unwrap();
        cluster.start_node(1).await;
        // Otherwise it exits at once.
        former_owner
            .store_client
            .set_client_faults([FaultRule::new(Fault::Unavailable).with_key("nodes/")]);
    }
    let count_owned = |index| cluster.list_owned_namespaces(index).len();
    let successors = 1..node_count.max(2);
    wait_until("the failover", || {
        successors.clone().map(count_owned).sum::<usize>() == 3 * node_count
    })
    .await;
    cluster.execute(1, namespace, Request::Delete).await;
    successors.for_each(|index| cluster.kill_node(index));
    let keys = find_pair(&cluster, namespace, false).await;
    keys.iter().for_each(|key| damage_object(&cluster, key, damage));

    let write = cluster.send_request(0, namespace, Request::Increment);
    cluster.resume_node(0);
    let write_reply = write.await;
    sleep(20 * SECOND).await;
    let replies = [write_reply, cluster.send_request(0, namespace, Request::Get).await];
    let is_stored = |key: &String| {
        cluster.backend.read_object(key).is_some_and(|object| !object.bytes.is_empty())
    };
    keys.iter().any(is_stored) || replies.iter().any(|reply| matches!(reply, Reply::Value(_)))
}

#[tokio::test(start_paused = true)]
async fn former_owner_leaves_the_lost_manifests_of_its_successor() {
    for node_count in [1, 3] {
        for damage in [Damage::Overwritten, Damage::Missing] {
            assert!(
                !does_former_owner_replace_lost_pair(node_count, damage).await,
                "{node_count} nodes, {damage:?}"
            );
        }
    }
}

#[cfg(debug_assertions)]
#[tokio::test(start_paused = true)]
async fn former_owner_replaces_lost_manifests_without_the_proof() {
    tierkv_runtime::instrument::plant_bug(Some("lost_pair_replaced_without_proof"));
    for node_count in [1, 3] {
        assert!(
            does_former_owner_replace_lost_pair(node_count, Damage::Overwritten).await,
            "{node_count} nodes"
        );
    }
}

/// Returns whether a snapshot is listed again if the head is lost right after its deletion.
async fn does_deleted_snapshot_return() -> bool {
    let (cluster, id) = start_idle_cluster(1, true).await;
    let namespace = cluster.get_node(0).cluster.list_owned_namespaces().remove(0);
    namespace.create_snapshot(1).await.unwrap();
    sleep(5 * SECOND).await;
    namespace.delete_snapshots(vec![1]).await.unwrap();
    cluster.kill_node(0);
    damage_object(&cluster, &find_pair(&cluster, id, false).await[0], Damage::Overwritten);
    let head = read_head(&cluster.backend.create_store(&cluster.env), id).await.unwrap();
    !head.manifest.tree.barriers.is_empty()
}

#[tokio::test(start_paused = true)]
async fn deleted_snapshot_stays_deleted_after_the_loss_of_the_head() {
    assert!(!does_deleted_snapshot_return().await);
    if cfg!(debug_assertions) {
        tierkv_runtime::instrument::plant_bug(Some("snapshot_in_one_manifest"));
        assert!(does_deleted_snapshot_return().await);
    }
}

/// Returns whether an owner answers a read through a new witness alone, while one manifest object still
/// names the former witnesses. A successor that finds only that object revokes none of the new ones.
async fn does_new_witness_confirm_before_both_objects_name_it() -> bool {
    let (cluster, namespace) = start_idle_cluster(3, false).await;
    cluster.shut_down_node(1).await;
    sleep(10 * SECOND).await;
    let (owner, store) = (cluster.get_node(0), cluster.backend.create_store(&cluster.env));
    let keys = find_pair(&cluster, namespace, false).await;
    let refuse_upload = FaultRule::new(Fault::Unavailable).with_method(Method::Put);
    owner.store_client.set_client_faults([refuse_upload.with_key(&keys[0])]);
    cluster.start_node(1).await;
    sleep(3 * SECOND).await;
    let head = read_head(&store, namespace).await.unwrap();
    assert_ne!(head.manifest.witness_processes, head.other.manifest.unwrap().witness_processes);
    cluster.network.partition(&list_peer_addresses([2]), &list_peer_addresses(0..2));
    cluster.start_store_outage();
    cluster.send_request(0, namespace, Request::Get).await == Reply::Value(Some(2))
}

#[tokio::test(start_paused = true)]
async fn former_witnesses_count_until_both_objects_name_the_new_ones() {
    assert!(!does_new_witness_confirm_before_both_objects_name_it().await);
    if cfg!(debug_assertions) {
        tierkv_runtime::instrument::plant_bug(Some("witnesses_in_one_manifest"));
        assert!(does_new_witness_confirm_before_both_objects_name_it().await);
    }
}

/// Returns whether a successor answers a read while one manifest object still holds its claim. A claimant
/// that finds only that object revokes neither the successor nor its witnesses.
async fn does_successor_serve_before_both_objects_name_it() -> bool {
    let (cluster, namespace) = start_idle_cluster(3, false).await;
    let [_, claim_key] = find_pair(&cluster, namespace, false).await;
    let read_claim_object = || cluster.backend.read_object(&claim_key).unwrap().bytes;
    let former_bytes = read_claim_object();
    cluster.kill_node(0);
    wait_until("the claim", || read_claim_object() != former_bytes).await;
    let refuse_upload = FaultRule::new(Fault::Unavailable).with_method(Method::Put);
    cluster.backend.set_faults([refuse_upload.with_key(&claim_key)]);
    sleep(3 * SECOND).await;
    let head = read_head(&cluster.backend.create_store(&cluster.env), namespace).await.unwrap();
    assert_ne!(head.manifest.owner, head.other.manifest.unwrap().owner);
    let reply = cluster.follow_redirects(1, namespace, Request::Get).await;
    cluster.backend.set_faults([]);
    assert_eq!(cluster.execute(1, namespace, Request::Get).await, Some(2));
    reply == Reply::Value(Some(2))
}

#[tokio::test(start_paused = true)]
async fn successor_serves_only_once_both_objects_name_it() {
    assert!(!does_successor_serve_before_both_objects_name_it().await);
    if cfg!(debug_assertions) {
        tierkv_runtime::instrument::plant_bug(Some("activation_in_one_manifest"));
        assert!(does_successor_serve_before_both_objects_name_it().await);
    }
}

/// Returns whether an owner without a witness acknowledges a write whose swaps both replace void objects.
/// It finds the same objects if a successor's claim and activation are lost.
async fn do_two_void_swaps_confirm_a_write() -> bool {
    let (cluster, namespace) = start_idle_cluster(2, false).await;
    let keys = find_pair(&cluster, namespace, false).await;
    cluster.backend.set_latency(tierkv_store::Latency::Fixed(SECOND / 500));
    let tear_upload = |key| FaultRule::new(TORN_WRITE).with_method(Method::Put).with_key(key);
    cluster.backend.set_faults(keys.iter().map(|key| tear_upload(key).with_count(1)));
    cluster.pause_node(1);
    let reply = cluster.send_request(0, namespace, Request::Increment).await;
    assert_eq!(cluster.execute(0, namespace, Request::Get).await, Some(3));
    reply == Reply::Value(Some(3))
}

#[tokio::test(start_paused = true)]
async fn two_swaps_over_void_objects_do_not_replace_the_witnesses() {
    assert!(!do_two_void_swaps_confirm_a_write().await);
    if cfg!(debug_assertions) {
        tierkv_runtime::instrument::plant_bug(Some("void_swaps_confirm"));
        assert!(do_two_void_swaps_confirm_a_write().await);
    }
}
