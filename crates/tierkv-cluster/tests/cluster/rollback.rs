//! The rollback guard, with new disks and with several copies of a bucket.

use bytes::Bytes;
use futures::future::join_all;
use tierkv_cache::CacheDirectory;
use tierkv_cluster::ClusterConfig;
use tierkv_format::Manifest;
use tierkv_format::id::{STREAM_MANIFEST_PREFIX, get_manifest_key};
use tierkv_store::{Fault, FaultRule};
use tokio::time::sleep;

use crate::client::{Reply, Request};
use crate::forgetting::get_features_without_history;
use crate::harness::{SECOND, TestCluster, list_peer_addresses};

async fn shut_down_nodes(cluster: &TestCluster, node_count: usize) {
    join_all((0..node_count).map(|index| cluster.shut_down_node(index))).await;
}

/// Returns a stopped cluster whose keys are deleted, and a backup that still has them.
async fn delete_keys_after_backup(node_count: usize) -> (TestCluster, Vec<(String, Bytes)>) {
    let cluster = TestCluster::start(1, node_count).await;
    cluster.execute_everywhere(0, Request::Increment, Some(1)).await;
    shut_down_nodes(&cluster, node_count).await;
    let backup = cluster.copy_bucket();
    cluster.start_nodes(0..node_count).await;
    cluster.execute_everywhere(0, Request::Delete, None).await;
    shut_down_nodes(&cluster, node_count).await;
    (cluster, backup)
}

async fn expect_rollback_errors(cluster: &TestCluster) {
    sleep(10 * SECOND).await;
    for namespace in 0..cluster.record.namespace_count {
        let reply = cluster.follow_redirects(0, namespace, Request::Get).await;
        assert!(!matches!(reply, Reply::Value(_)), "namespace {namespace}: {reply:?}");
    }
    for node in cluster.list_running_nodes() {
        assert!(node.cluster.get_statistics().rollbacks_refused_total > 0);
    }
}

#[tokio::test(start_paused = true)]
async fn node_with_a_new_disk_refuses_a_restored_bucket_that_its_peers_recognize() {
    let (cluster, backup) = delete_keys_after_backup(3).await;
    cluster.restore_bucket(backup);
    cluster.remove_disk(2);
    for index in 0..3 {
        cluster.start_node(index).await;
    }
    expect_rollback_errors(&cluster).await;
}

#[derive(Clone, Copy, Debug)]
enum LostCommit {
    Delete,
    Drop,
    /// A drop whose number the owner of the copy gives to another drop.
    DropWithReusedNumber,
    /// A delete that follows the `repair --accept-rollback` of the copy.
    DeleteAfterRepair,
}

async fn drop_prefix_everywhere(cluster: &TestCluster, job_id: u64, prefix: &'static str) {
    for node in cluster.list_running_nodes() {
        for namespace in node.cluster.list_owned_namespaces() {
            namespace.drop_prefix(job_id, prefix.into(), async { true }).await.unwrap();
        }
    }
}

/// Returns a crashed cluster of three nodes on an old copy. Node 2, with a new disk, has served that
/// copy until its sequences passed those that the others remember.
async fn serve_old_copy_first(lost_commit: LostCommit) -> TestCluster {
    let cluster = create_stopped_cluster().await;
    let (backup, repair_ms) = (cluster.copy_bucket(), cluster.env.get_unix_ms());
    cluster.start_nodes(0..3).await;
    sleep(SECOND).await;
    if let LostCommit::Drop | LostCommit::DropWithReusedNumber = lost_commit {
        drop_prefix_everywhere(&cluster, 1, "key").await;
    } else {
        cluster.execute_everywhere(0, Request::Delete, None).await;
    }
    sleep(3 * SECOND).await;
    (0..3).for_each(|index| cluster.kill_node(index));
    cluster.restore_bucket(backup);
    if let LostCommit::DeleteAfterRepair = lost_commit {
        accept_rollback(&cluster, repair_ms);
    }
    cluster.remove_disk(2);
    cluster.start_nodes([2]).await;
    if let LostCommit::DropWithReusedNumber = lost_commit {
        drop_prefix_everywhere(&cluster, 2, "other").await;
    }
    for counter in 2..50 {
        cluster.execute_everywhere(2, Request::Increment, Some(counter)).await;
    }
    cluster
}

async fn is_any_key_served(cluster: &TestCluster, index: usize) -> bool {
    let reads = (0..cluster.record.namespace_count)
        .map(|namespace| cluster.follow_redirects(index, namespace, Request::Get));
    join_all(reads).await.iter().any(|reply| matches!(reply, Reply::Value(_)))
}

#[tokio::test(start_paused = true)]
async fn owner_of_an_old_copy_stops_once_a_node_that_remembers_has_started() {
    for lost_commit in [
        LostCommit::Delete,
        LostCommit::Drop,
        LostCommit::DropWithReusedNumber,
        LostCommit::DeleteAfterRepair,
    ] {
        let cluster = serve_old_copy_first(lost_commit).await;
        join_all([0, 1].map(|index| cluster.start_node(index))).await;
        sleep(SECOND).await;
        assert!(!is_any_key_served(&cluster, 2).await, "{lost_commit:?}");
        expect_rollback_errors(&cluster).await;

        // The stopped owner has saved the missing commits.
        shut_down_nodes(&cluster, 3).await;
        cluster.start_node(2).await;
        sleep(10 * SECOND).await;
        assert_eq!(cluster.count_takeovers(), 0, "{lost_commit:?}");

        cluster.shut_down_node(2).await;
        accept_rollback(&cluster, cluster.env.get_unix_ms());
        cluster.start_nodes(0..3).await;
        sleep(10 * SECOND).await;
        cluster.execute_everywhere(0, Request::Increment, Some(50)).await;
        assert_eq!(cluster.sum_statistic(|statistics| statistics.rollbacks_refused_total), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn nodes_that_start_together_refuse_an_old_copy_whose_sequences_have_advanced() {
    let cluster = serve_old_copy_first(LostCommit::Delete).await;
    cluster.shut_down_node(2).await;
    join_all([0, 1].map(|index| cluster.start_node(index))).await;
    cluster.start_node(2).await;
    expect_rollback_errors(&cluster).await;
    assert_eq!(cluster.count_takeovers(), 0);
}

/// Known issue: journal/bugs/first-node-serves-restored-bucket.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "deleted keys are served")]
async fn known_bug_node_with_a_new_disk_refuses_an_old_copy_before_its_peers_start() {
    let (cluster, backup) = delete_keys_after_backup(3).await;
    cluster.restore_bucket(backup);
    cluster.remove_disk(2);
    cluster.start_node(2).await;
    sleep(20 * SECOND).await;
    assert!(!is_any_key_served(&cluster, 2).await, "deleted keys are served");
}

#[cfg(debug_assertions)]
#[tokio::test(start_paused = true)]
async fn old_copy_stays_served_without_the_check_of_remembered_commits() {
    for bug in ["guard_compares_only_sequences", "owner_ignores_missing_commit"] {
        tierkv_runtime::instrument::plant_bug(Some(bug));
        let cluster = serve_old_copy_first(LostCommit::Delete).await;
        join_all([0, 1].map(|index| cluster.start_node(index))).await;
        sleep(10 * SECOND).await;
        assert!(is_any_key_served(&cluster, 2).await, "{bug}");
    }
}

/// Returns whether a replica of an old copy still answers after a node that remembers has stopped its owner.
async fn does_replica_of_old_copy_answer() -> bool {
    let (cluster, backup) = delete_keys_after_backup(3).await;
    cluster.restore_bucket(backup);
    cluster.start_nodes(3..6).await;
    sleep(10 * SECOND).await;
    let has_replica_reader = async || {
        let mut readers = Vec::new();
        for node in cluster.list_running_nodes() {
            readers.extend(node.cluster.open_replica_readers(&Vec::from_iter(0..9)).await);
        }
        readers.iter().any(Result::is_ok)
    };
    assert!(has_replica_reader().await);
    for index in 0..3 {
        let config = ClusterConfig { entry_only: true, ..cluster.create_config(index) };
        cluster.try_start_node(index, config, 0).await.unwrap();
    }
    sleep(2 * SECOND).await;
    assert!(!is_any_key_served(&cluster, 3).await);
    has_replica_reader().await
}

#[tokio::test(start_paused = true)]
async fn replicas_of_an_old_copy_stop_with_their_owners() {
    assert!(!does_replica_of_old_copy_answer().await);
    if cfg!(debug_assertions) {
        tierkv_runtime::instrument::plant_bug(Some("rollback_keeps_term"));
        assert!(does_replica_of_old_copy_answer().await);
    }
}

#[tokio::test(start_paused = true)]
async fn one_wrong_clock_at_a_start_does_not_discard_the_guard() {
    const HOUR_MS: i64 = 3_600_000;
    let cases = COPY_LOCATIONS.map(|location| [(location, HOUR_MS, 0), (location, 0, -HOUR_MS)]);
    for (location, owner_offset_ms, peer_offset_ms) in cases.concat() {
        let mut cluster = TestCluster::create(1, 3).await;
        cluster.configure_node = |index, config| config.entry_only = index == 1;
        cluster.start_nodes([0]).await;
        cluster.execute_everywhere(0, Request::Increment, Some(1)).await;
        cluster.shut_down_node(0).await;
        let backup = cluster.copy_bucket();
        cluster.backend.set_location(location);
        cluster.try_start_node(0, cluster.create_config(0), owner_offset_ms).await.unwrap();
        cluster.execute_everywhere(0, Request::Delete, None).await;
        sleep(5 * SECOND).await;
        cluster.shut_down_node(0).await;
        cluster.restore_bucket(backup);
        cluster.backend.set_location("");
        cluster.try_start_node(1, cluster.create_config(1), peer_offset_ms).await.unwrap();
        cluster.start_node(0).await;
        sleep(10 * SECOND).await;
        assert_eq!(
            cluster.count_takeovers(),
            0,
            "{location:?}, {owner_offset_ms} ms, {peer_offset_ms} ms"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn new_node_asks_peers_about_many_restored_namespaces_at_once() {
    let cluster = TestCluster::create(1, 60).await;
    let backup = cluster.copy_bucket();
    cluster.start_nodes([0]).await;
    cluster.execute_everywhere(0, Request::Increment, Some(1)).await;
    cluster.shut_down_node(0).await;
    cluster.restore_bucket(backup);
    cluster.start_node(0).await;
    cluster.start_node(1).await;
    expect_rollback_errors(&cluster).await;
    assert_eq!(cluster.count_takeovers(), 0);
}

/// Returns whether a node serves a copy from before a drop, beside which the later stream logs remain.
/// It has saved its guard after the drop, but before the last writes.
async fn is_copy_from_before_drop_served(keeps_stream_manifests: bool) -> bool {
    let mut cluster = TestCluster::create(1, 3).await;
    cluster.engine_config.min_stream_namespace_count = 2;
    cluster.start_nodes([0]).await;
    for counter in 1..=3 {
        cluster.execute_everywhere(0, Request::Increment, Some(counter)).await;
        sleep(2 * SECOND).await;
    }
    let mut old_objects = cluster.copy_bucket();
    old_objects.retain(|(key, _)| {
        key.contains("/manifest/")
            && !(keeps_stream_manifests && key.starts_with(STREAM_MANIFEST_PREFIX))
    });
    let namespace = cluster.get_node(0).cluster.list_owned_namespaces().remove(0);
    namespace.drop_prefix(1, "key".into(), async { true }).await.unwrap();
    sleep(SECOND * 3 / 2).await;
    let saved_files = cluster.get_disk(0).take_snapshot();
    for _ in 0..15 {
        cluster.execute(0, 0, Request::Increment).await;
    }
    drop(namespace);
    cluster.kill_node(0);
    cluster.get_disk(0).restore_snapshot(saved_files);
    old_objects.into_iter().for_each(|(key, bytes)| cluster.backend.write_object(&key, bytes));
    cluster.start_node(0).await;
    sleep(10 * SECOND).await;
    cluster.list_owned_namespaces(0).contains(&0)
}

#[tokio::test(start_paused = true)]
async fn later_stream_batches_do_not_hide_that_a_copy_lacks_a_drop() {
    for keeps_stream_manifests in [false, true] {
        assert!(
            !is_copy_from_before_drop_served(keeps_stream_manifests).await,
            "{keeps_stream_manifests}"
        );
    }
    if cfg!(debug_assertions) {
        // The sequences alone must suffice, as they do for a change that no remembered commit shows.
        tierkv_runtime::instrument::plant_bug(Some("guard_compares_only_sequences"));
        for keeps_stream_manifests in [false, true] {
            assert!(!is_copy_from_before_drop_served(keeps_stream_manifests).await);
        }
        tierkv_runtime::instrument::plant_bug(Some("drop_keeps_attachment"));
        assert!(is_copy_from_before_drop_served(false).await);
    }
}

/// Returns whether acknowledged writes survive a copy from before their streams, which is put back
/// under running nodes and later replaced by the newer objects.
async fn are_writes_kept_during_refusal() -> bool {
    let mut cluster = TestCluster::create(1, 9).await;
    cluster.engine_config.min_stream_namespace_count = 2;
    let mut old_objects = cluster.copy_bucket();
    old_objects.retain(|(key, _)| key.contains("/manifest/"));
    cluster.start_nodes(0..3).await;
    for counter in 1..=3 {
        cluster.execute_everywhere(0, Request::Increment, Some(counter)).await;
        sleep(2 * SECOND).await;
    }
    let mut newer_objects = cluster.copy_bucket();
    newer_objects.retain(|(key, _)| old_objects.iter().any(|(old_key, _)| old_key == key));
    let write_objects = |objects: Vec<(String, Bytes)>| {
        objects.into_iter().for_each(|(key, bytes)| cluster.backend.write_object(&key, bytes));
    };
    write_objects(old_objects);
    // An owner that has found the copy is fenced, which retires its stream.
    for node in cluster.list_running_nodes() {
        node.cluster.list_owned_namespaces().iter().for_each(|namespace| namespace.fence());
    }
    sleep(300 * SECOND).await;
    expect_rollback_errors(&cluster).await;
    write_objects(newer_objects);
    sleep(20 * SECOND).await;
    let reads = (0..9).map(|namespace| cluster.follow_redirects(0, namespace, Request::Get));
    join_all(reads).await.iter().all(|reply| *reply == Reply::Value(Some(3)))
}

#[tokio::test(start_paused = true)]
async fn cluster_that_refuses_an_old_copy_keeps_the_logs_of_its_streams() {
    assert!(are_writes_kept_during_refusal().await);
    if cfg!(debug_assertions) {
        tierkv_runtime::instrument::plant_bug(Some("stream_collected_after_rollback"));
        assert!(!are_writes_kept_during_refusal().await);
    }
}

/// Returns whether the current bucket is served again after running owners have got writes on a copy
/// whose namespace manifests are current, and whose stream manifests are not.
async fn is_current_bucket_served_after_writes_on_a_copy() -> bool {
    let mut cluster = TestCluster::create(1, 9).await;
    cluster.engine_config.min_stream_namespace_count = 2;
    cluster.start_nodes(0..3).await;
    for counter in 1..=3 {
        cluster.execute_everywhere(0, Request::Increment, Some(counter)).await;
        sleep(5 * SECOND).await;
    }
    cluster.execute_everywhere(0, Request::Increment, Some(4)).await;
    let old_objects = cluster.copy_bucket();
    for counter in 5..=7 {
        cluster.execute_everywhere(0, Request::Increment, Some(counter)).await;
    }
    let current_objects = cluster.copy_bucket();
    cluster.restore_bucket(old_objects);
    join_all((0..9).map(|namespace| cluster.follow_redirects(0, namespace, Request::Increment)))
        .await;
    sleep(2 * SECOND).await;
    cluster.restore_bucket(current_objects);
    sleep(20 * SECOND).await;
    let writes = (0..9).map(|namespace| cluster.follow_redirects(0, namespace, Request::Increment));
    join_all(writes).await.iter().all(|reply| *reply == Reply::Value(Some(8)))
}

#[tokio::test(start_paused = true)]
async fn owners_commit_nothing_on_an_old_copy_of_their_stream() {
    assert!(is_current_bucket_served_after_writes_on_a_copy().await);
    if cfg!(debug_assertions) {
        tierkv_runtime::instrument::plant_bug(Some("old_stream_head_is_seal"));
        assert!(!is_current_bucket_served_after_writes_on_a_copy().await);
    }
}

#[derive(Clone, Copy, Debug)]
enum RegistrationFault {
    /// This many reads of the registration get 404.
    Wrong404(u64),
    /// The same for all registrations, after the bucket has got a new endpoint.
    Wrong404AtOtherLocation(u64),
    Damage,
    /// A process replaces the damaged registration, and crashes before it saves its guard.
    DamageAndCrash,
    /// The copy has the intact registration of the node's previous process.
    Outdated,
}

/// Returns whether node 0 accepts an old copy after a start with `fault`. Node 1 has run for longer, but
/// has never heard of the deletes.
async fn is_old_copy_accepted_after(fault: RegistrationFault) -> bool {
    let mut cluster = TestCluster::create(1, 3).await;
    cluster.configure_node = |index, config| config.entry_only = index == 1;
    cluster.backend.set_location("original");
    cluster.network.partition(&list_peer_addresses([0]), &list_peer_addresses([1]));
    cluster.start_node(1).await;
    sleep(5 * SECOND).await;
    cluster.start_node(0).await;
    cluster.execute_everywhere(0, Request::Increment, Some(1)).await;
    let backup = cluster.copy_bucket();
    if let RegistrationFault::Outdated = fault {
        cluster.shut_down_node(0).await;
        sleep(5 * SECOND).await;
        cluster.start_node(0).await;
    }
    cluster.execute_everywhere(0, Request::Delete, None).await;
    sleep(3 * SECOND).await;
    cluster.kill_node(0);
    cluster.restore_bucket(backup);
    let key = format!("nodes/{}", cluster.create_config(0).node_id);
    // A read reports a missing object after four 404s.
    let inject_404 = |key: &str, read_count: u64| {
        let rule = FaultRule::new(Fault::NotFound).with_key(key).with_count(4 * read_count);
        cluster.backend.set_faults([rule]);
    };
    match fault {
        RegistrationFault::Wrong404(read_count) => inject_404(&key, read_count),
        RegistrationFault::Wrong404AtOtherLocation(read_count) => {
            cluster.backend.set_location("renamed");
            inject_404("nodes/node", read_count);
        }
        RegistrationFault::Outdated => {}
        RegistrationFault::Damage => cluster.backend.write_object(&key, "torn"),
        RegistrationFault::DamageAndCrash => {
            let saved_files = cluster.get_disk(0).take_snapshot();
            cluster.backend.write_object(&key, "torn");
            cluster.start_node(0).await;
            cluster.kill_node(0);
            cluster.get_disk(0).restore_snapshot(saved_files);
        }
    }
    if cluster.try_start_node(0, cluster.create_config(0), 0).await.is_err() {
        cluster.backend.clear_faults();
        sleep(SECOND).await;
        cluster.start_node(0).await;
    }
    sleep(20 * SECOND).await;
    cluster.get_node(0).cluster.get_statistics().rollbacks_refused_total == 0
}

#[tokio::test(start_paused = true)]
async fn lost_registration_does_not_discard_the_guard() {
    use RegistrationFault::{Damage, DamageAndCrash, Wrong404, Wrong404AtOtherLocation};
    let is_any_copy_accepted = async |faults: &[RegistrationFault]| {
        let mut is_accepted = false;
        for &fault in faults {
            is_accepted |= is_old_copy_accepted_after(fault).await;
        }
        is_accepted
    };
    for (faults, bug) in [
        (Vec::from_iter((1..=4).map(Wrong404)), "equal_location_counts"),
        (Vec::from_iter((1..=8).map(Wrong404AtOtherLocation)), "lost_registration_counts"),
        (vec![Damage], "equal_location_counts"),
        (vec![DamageAndCrash], "equal_location_counts"),
    ] {
        tierkv_runtime::instrument::plant_bug(None);
        assert!(!is_any_copy_accepted(&faults).await, "{faults:?}");
        if cfg!(debug_assertions) {
            tierkv_runtime::instrument::plant_bug(Some(bug));
            assert!(is_any_copy_accepted(&faults).await, "{faults:?} with the planted bug");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn older_peer_does_not_discard_the_guard_after_a_restore_in_place() {
    assert!(!is_old_copy_accepted_after(RegistrationFault::Outdated).await);
    if cfg!(debug_assertions) {
        tierkv_runtime::instrument::plant_bug(Some("equal_location_counts"));
        assert!(is_old_copy_accepted_after(RegistrationFault::Outdated).await);
    }
}

/// The store of a copy can have the location of the original, or another.
const COPY_LOCATIONS: [&str; 2] = ["", "copy"];

/// Returns a cluster without nodes on another store, which has the objects of `original`. The two
/// share the network, and the disk of node 2.
async fn create_copy(
    original: &TestCluster,
    objects: Vec<(String, Bytes)>,
    location: &str,
) -> TestCluster {
    let mut copy = TestCluster::create(2, original.record.namespace_count).await;
    copy.restore_bucket(objects);
    copy.backend.set_location(location);
    // The clock of a new store starts at a fixed date.
    copy.backend.set_clock_offset_ms((original.env.get_unix_ms() - copy.env.get_unix_ms()) as i64);
    (copy.env, copy.network) = (original.env.clone(), original.network.clone());
    copy.record = original.record.clone();
    copy.get_disk(2).restore_snapshot(original.get_disk(2).take_snapshot());
    copy
}

/// Node 2 serves a copy of a stopped cluster, deletes its keys, and returns its disk.
async fn delete_keys_in_copy(
    original: &TestCluster,
    objects: Vec<(String, Bytes)>,
    location: &str,
) {
    let copy = create_copy(original, objects, location).await;
    copy.start_nodes([2]).await;
    for _ in 0..100 {
        copy.execute_everywhere(2, Request::Delete, None).await;
    }
    copy.shut_down_node(2).await;
    original.get_disk(2).restore_snapshot(copy.get_disk(2).take_snapshot());
}

async fn create_stopped_cluster() -> TestCluster {
    let cluster = TestCluster::start(1, 3).await;
    cluster.execute_everywhere(0, Request::Increment, Some(1)).await;
    shut_down_nodes(&cluster, 3).await;
    cluster
}

async fn check_running_original_after_copy(location: &str) {
    let cluster = create_stopped_cluster().await;
    let backup = cluster.copy_bucket();
    cluster.start_nodes(0..2).await;
    delete_keys_in_copy(&cluster, backup, location).await;
    cluster.start_nodes([2]).await;
    cluster.kill_node(0);
    cluster.execute_everywhere(2, Request::Get, Some(1)).await;
    assert_eq!(cluster.sum_statistic(|statistics| statistics.rollbacks_refused_total), 0);
}

#[tokio::test(start_paused = true)]
async fn node_that_has_served_a_copy_does_not_block_the_running_original() {
    check_running_original_after_copy("copy").await;
}

/// Known issue: journal/bugs/rollback-guard-shared-with-copy.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "timeout: convergence")]
async fn known_bug_node_that_has_served_a_copy_at_an_equal_location_joins_the_original() {
    check_running_original_after_copy("").await;
}

/// Known issue: journal/bugs/rollback-guard-shared-with-copy.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the running original is refused")]
async fn known_bug_node_that_has_served_a_copy_on_an_earlier_release_joins_the_original() {
    let cluster = create_stopped_cluster().await;
    let backup = cluster.copy_bucket();
    cluster.start_nodes(0..2).await;
    delete_keys_in_copy(&cluster, backup, "copy").await;
    // Such a release saves the manifest numbers without their writer.
    let directory = CacheDirectory::open(&cluster.env, cluster.get_disk(2)).await.unwrap();
    let name = format!("manifests-{:016x}", cluster.record.cluster_id);
    let state = directory.read_state(&name).await.unwrap().unwrap();
    let length = usize::from(cluster.record.namespace_count) * size_of::<u64>();
    directory.write_state(&name, &state[..length]).await.unwrap();
    drop(directory);
    cluster.start_node(2).await;
    sleep(20 * SECOND).await;
    let refusal_count = cluster.sum_statistic(|statistics| statistics.rollbacks_refused_total);
    assert_eq!(refusal_count, 0, "the running original is refused");
}

/// Returns whether the original is still served after node 2 has tested a copy, the other nodes have
/// restarted in turn, and node 2 has joined them.
async fn is_restarted_original_served(is_spare: bool) -> bool {
    let cluster = TestCluster::create(1, 9).await;
    cluster.start_nodes(0..if is_spare { 2 } else { 3 }).await;
    cluster.execute_everywhere(0, Request::Increment, Some(1)).await;
    shut_down_nodes(&cluster, if is_spare { 2 } else { 3 }).await;
    let backup = cluster.copy_bucket();
    cluster.start_nodes(0..2).await;
    delete_keys_in_copy(&cluster, backup, "copy").await;
    for index in [0, 1, 0, 1] {
        cluster.kill_node(index);
        cluster.start_nodes([index]).await;
        sleep(2 * SECOND).await;
    }
    if cluster.try_start_node(2, cluster.create_config(2), 0).await.is_err() {
        return false;
    }
    sleep(10 * SECOND).await;
    let reads = (0..9).map(|namespace| cluster.follow_redirects(0, namespace, Request::Get));
    join_all(reads).await.iter().all(|reply| *reply == Reply::Value(Some(1)))
}

/// Known issue: journal/bugs/rollback-guard-shared-with-copy.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the restarted original is refused")]
async fn known_bug_node_that_has_served_a_copy_joins_the_original_after_rolling_restarts() {
    let results =
        [is_restarted_original_served(false).await, is_restarted_original_served(true).await];
    assert_eq!(results, [true; 2], "the restarted original is refused");
}

/// Node 2 joins at `join_location` after a copy was taken, and deletes the keys there. Returns whether they are
/// served after that copy was put at `restore_location`, node 0 has started with a new disk, and then node 2.
async fn is_copy_without_later_node_served(join_location: &str, restore_location: &str) -> bool {
    let cluster = TestCluster::create(1, 9).await;
    cluster.backend.set_location("original");
    cluster.start_nodes([0]).await;
    cluster.execute_everywhere(0, Request::Increment, Some(1)).await;
    cluster.shut_down_node(0).await;
    let backup = cluster.copy_bucket();
    cluster.backend.set_location(join_location);
    cluster.start_nodes([0, 2]).await;
    cluster.execute_everywhere(0, Request::Delete, None).await;
    sleep(3 * SECOND).await;
    join_all([0, 2].map(|index| cluster.shut_down_node(index))).await;
    cluster.restore_bucket(backup);
    cluster.backend.set_location(restore_location);
    cluster.remove_disk(0);
    // The second registration must keep the former location.
    cluster.start_nodes([0]).await;
    cluster.shut_down_node(0).await;
    cluster.start_nodes([0]).await;
    let _ = cluster.try_start_node(2, cluster.create_config(2), 0).await;
    sleep(2 * SECOND).await;
    is_any_key_served(&cluster, 0).await
}

#[tokio::test(start_paused = true)]
async fn node_that_joined_after_a_copy_stops_its_owners_at_another_location() {
    assert!(!is_copy_without_later_node_served("original", "restored").await);
    if cfg!(debug_assertions) {
        tierkv_runtime::instrument::plant_bug(Some("former_location_ignored"));
        assert!(is_copy_without_later_node_served("original", "restored").await);
    }
}

/// Returns whether a copy is still served after a node has deleted the keys in the original, and moved there.
async fn is_running_copy_served_beside_a_node_of_the_original() -> bool {
    is_running_copy_served(create_stopped_cluster().await, "copy").await
}

async fn is_running_copy_served(original: TestCluster, location: &str) -> bool {
    let copy = create_copy(&original, original.copy_bucket(), location).await;
    copy.start_nodes([3]).await;
    sleep(2 * SECOND).await;
    original.start_nodes(0..3).await;
    original.execute_everywhere(0, Request::Delete, None).await;
    sleep(3 * SECOND).await;
    shut_down_nodes(&original, 3).await;
    copy.get_disk(2).restore_snapshot(original.get_disk(2).take_snapshot());
    copy.start_node(2).await;
    sleep(2 * SECOND).await;
    is_any_key_served(&copy, 3).await
}

#[tokio::test(start_paused = true)]
async fn node_of_the_original_stops_a_copy_that_has_run_for_longer() {
    assert!(!is_running_copy_served_beside_a_node_of_the_original().await);
    if cfg!(debug_assertions) {
        tierkv_runtime::instrument::plant_bug(Some("former_location_ignored"));
        assert!(is_running_copy_served_beside_a_node_of_the_original().await);
    }
}

/// Known issue: journal/bugs/rollback-guard-shared-with-copy.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the copy serves deleted keys")]
async fn known_bug_node_of_the_original_stops_an_older_copy_from_before_the_upgrade() {
    let features = get_features_without_history();
    let original = TestCluster::create_with_features(1, 9, features).await;
    original.start_nodes(0..3).await;
    original.execute_everywhere(0, Request::Increment, Some(1)).await;
    shut_down_nodes(&original, 3).await;
    assert!(!is_running_copy_served(original, "copy").await, "the copy serves deleted keys");
}

#[tokio::test(start_paused = true)]
async fn node_of_the_original_stops_an_older_copy_at_an_equal_location() {
    let is_served = is_running_copy_served(create_stopped_cluster().await, "").await;
    assert!(!is_served, "the copy serves deleted keys");
}

/// Known issue: journal/bugs/old-copy-at-another-location-is-served.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the outdated original is served")]
async fn known_bug_node_that_joined_after_a_move_stops_the_owners_of_the_original() {
    let is_served = is_copy_without_later_node_served("moved", "original").await;
    assert!(!is_served, "the outdated original is served");
}

#[tokio::test(start_paused = true)]
async fn node_that_returns_from_a_copy_refuses_an_original_that_was_stopped() {
    for location in COPY_LOCATIONS {
        let cluster = create_stopped_cluster().await;
        delete_keys_in_copy(&cluster, cluster.copy_bucket(), location).await;
        join_all((0..3).map(|index| cluster.start_node(index))).await;
        sleep(10 * SECOND).await;
        assert_eq!(cluster.list_owned_namespaces(2), []);
        assert!(cluster.get_node(2).cluster.get_statistics().rollbacks_refused_total > 0);
    }
}

/// The registrations in the copy name processes that are older than the node's, and answer pings.
#[tokio::test(start_paused = true)]
async fn node_refuses_an_outdated_copy_of_a_running_cluster() {
    for location in COPY_LOCATIONS {
        let cluster = TestCluster::start(1, 3).await;
        cluster.shut_down_node(2).await;
        let backup = cluster.copy_bucket();
        cluster.start_nodes([2]).await;
        cluster.execute_everywhere(0, Request::Delete, None).await;
        cluster.shut_down_node(2).await;
        let copy = create_copy(&cluster, backup, location).await;
        copy.start_node(2).await;
        sleep(20 * SECOND).await;
        assert!(copy.get_node(2).cluster.get_statistics().rollbacks_refused_total > 0);
    }
}

/// Raises the numbers of all manifests, as `repair --accept-rollback` does at `repair_ms`.
fn accept_rollback(cluster: &TestCluster, repair_ms: u64) {
    for namespace in 0..cluster.record.namespace_count {
        let read_manifest = |index| {
            let object = cluster.backend.read_object(&get_manifest_key(namespace, index)).unwrap();
            Manifest::from_bytes(&object.bytes).unwrap()
        };
        let head = (0..2).map(read_manifest).max_by_key(|manifest| manifest.sequence).unwrap();
        for sequence in [repair_ms * 1000, repair_ms * 1000 + 1] {
            let manifest = Manifest { epoch: repair_ms, sequence, ..head.clone() };
            cluster
                .backend
                .write_object(&get_manifest_key(namespace, sequence), manifest.to_bytes());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn backup_whose_rollback_was_accepted_before_a_delete_is_refused() {
    let cluster = create_stopped_cluster().await;
    // The second round starts from manifests that were repaired themselves.
    for _ in 0..2 {
        let (backup, repair_ms) = (cluster.copy_bucket(), cluster.env.get_unix_ms());
        cluster.start_nodes(0..3).await;
        sleep(SECOND).await;
        cluster.execute_everywhere(0, Request::Delete, None).await;
        // The witnesses learn the numbers once a second.
        sleep(2 * SECOND).await;
        shut_down_nodes(&cluster, 3).await;
        cluster.restore_bucket(backup);
        accept_rollback(&cluster, repair_ms);
        cluster.remove_disk(2);
        for index in 0..3 {
            cluster.start_node(index).await;
        }
        expect_rollback_errors(&cluster).await;

        shut_down_nodes(&cluster, 3).await;
        accept_rollback(&cluster, cluster.env.get_unix_ms());
        cluster.start_nodes(0..3).await;
        cluster.execute_everywhere(0, Request::Get, Some(1)).await;
        sleep(10 * SECOND).await;
        shut_down_nodes(&cluster, 3).await;
    }
}

/// Known issue: journal/bugs/rollback-guard-shared-with-copy.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the original is refused")]
async fn known_bug_node_that_has_served_a_copy_serves_the_original_again() {
    let (cluster, _) = delete_keys_after_backup(1).await;
    let original = cluster.copy_bucket();
    cluster.start_node(0).await;
    cluster.execute_everywhere(0, Request::Increment, Some(1)).await;
    cluster.shut_down_node(0).await;
    cluster.restore_bucket(original);
    cluster.start_node(0).await;
    sleep(10 * SECOND).await;
    let reply = cluster.follow_redirects(0, 0, Request::Get).await;
    assert!(matches!(reply, Reply::Value(None)), "the original is refused: {reply:?}");
}
