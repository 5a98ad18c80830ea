//! Purging other nodes' caches, and the rollback guard.

use std::time::Duration;

use tierkv_cluster::{ClusterConfig, forget_former_caches};
use tierkv_store::{Fault, FaultRule, MAX_REQUEST_LIFETIME, Method, Object};
use tokio::time::sleep;

use crate::client::{Reply, Request};
use crate::harness::{SECOND, TestCluster, wait_until};
use crate::process::Process;

#[tokio::test(start_paused = true)]
async fn erasure_stays_pending_until_a_dead_node_returns_or_is_forgotten() {
    for is_forgotten in [false, true] {
        let mut cluster = TestCluster::create(1, 4).await;
        cluster.engine_config.default_settings.erasure_deadline = 40 * SECOND;
        cluster.start_nodes(0..4).await;
        let namespace = cluster.get_node(0).cluster.list_owned_namespaces().remove(0);
        let receipt_ms = namespace.get_time_ms();
        assert!(
            wait_until("the first erasure", || namespace.is_erased(receipt_ms)).await < 40 * SECOND
        );

        cluster.kill_node(3);
        let receipt_ms = namespace.get_time_ms();
        sleep(100 * SECOND).await;
        assert!(namespace.is_serving() && !namespace.is_erased(receipt_ms));
        if is_forgotten {
            cluster.forget_node(3).await.unwrap();
        } else {
            cluster.start_node(3).await;
        }
        wait_until("the second erasure", || namespace.is_erased(receipt_ms)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn erasure_waits_for_the_late_uploads_of_a_forgotten_node_whatever_the_clocks_show() {
    const DAY_MS: i64 = 86_400_000;
    for (node_offset_ms, operator_offset_ms) in [(0, -DAY_MS), (0, DAY_MS), (DAY_MS, 0)] {
        let case = format!("{node_offset_ms} ms, {operator_offset_ms} ms");
        let mut cluster = TestCluster::create(1, 3).await;
        cluster.engine_config.default_settings.erasure_deadline = 20 * SECOND;
        cluster.engine_config.late_upload_window = 100 * SECOND;
        cluster.start_nodes(0..3).await;
        cluster.try_start_node(3, cluster.create_config(3), node_offset_ms).await.unwrap();
        sleep(200 * SECOND).await;
        cluster.kill_node(3);
        sleep(5 * SECOND).await;
        let (_, operator_env) = Process::create(&cluster.env, operator_offset_ms);
        let true_env = std::mem::replace(&mut cluster.env, operator_env);
        cluster.forget_node(3).await.unwrap();
        cluster.env = true_env;
        let namespace = cluster.get_node(0).cluster.list_owned_namespaces().remove(0);
        let receipt_ms = namespace.get_time_ms();
        sleep(95 * SECOND).await;
        assert!(!namespace.is_erased(receipt_ms), "{case}");
        wait_until(&case, || namespace.is_erased(receipt_ms)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn erasure_stays_pending_after_a_start_with_an_unmounted_cache_directory() {
    // The node is the owner of the namespace, or only a peer.
    for index in [0, 1] {
        let mut cluster = TestCluster::create(1, 3).await;
        cluster.engine_config.default_settings.erasure_deadline = 40 * SECOND;
        cluster.configure_node = |_, config| config.cache_location = 1;
        cluster.start_nodes(0..3).await;
        let is_erased_after_restart = async |cache_location, is_forgotten| {
            cluster.shut_down_node(index).await;
            cluster.remove_disk(index);
            if is_forgotten {
                cluster.forget_node(index).await.unwrap();
            }
            let config = ClusterConfig { cache_location, ..cluster.create_config(index) };
            cluster.try_start_node(index, config, 0).await.unwrap();
            cluster.wait_until_converged().await;
            let namespace = cluster.get_node(0).cluster.list_owned_namespaces().remove(0);
            let receipt_ms = namespace.get_time_ms();
            sleep(60 * SECOND).await;
            namespace.is_erased(receipt_ms)
        };
        assert!(!is_erased_after_restart(1, false).await, "the files on the replaced disk");
        let store = cluster.backend.create_store(&cluster.env);
        forget_former_caches(&cluster.env, &store, &format!("node{index}")).await.unwrap();
        let namespace = cluster.get_node(0).cluster.list_owned_namespaces().remove(0);
        let receipt_ms = namespace.get_time_ms();
        wait_until("the erasure after the confirmation", || namespace.is_erased(receipt_ms)).await;
        assert!(!is_erased_after_restart(2, false).await, "the files on the unmounted disk");
        assert!(!is_erased_after_restart(1, false).await, "the files below the mount point");
        assert!(is_erased_after_restart(1, true).await);
    }
}

#[tokio::test(start_paused = true)]
async fn erasure_waits_for_a_stopped_node_whose_registration_is_deleted_or_unusable() {
    for is_deleted in [true, false] {
        let mut cluster = TestCluster::create(1, 2).await;
        cluster.engine_config.default_settings.erasure_deadline = 40 * SECOND;
        cluster.start_nodes(0..2).await;
        cluster.shut_down_node(1).await;
        if is_deleted {
            cluster.backend.remove_object("nodes/node1");
        } else {
            let other_registration = cluster.backend.read_object("nodes/node0").unwrap();
            cluster.backend.write_object("nodes/node1", other_registration.bytes);
            cluster.forget_all_processes(1).await;
        }
        sleep(10 * SECOND).await;
        cluster.shut_down_node(0).await;
        cluster.start_nodes([0]).await;
        let namespace = cluster.get_node(0).cluster.list_owned_namespaces().remove(0);
        let receipt_ms = namespace.get_time_ms();
        sleep(80 * SECOND).await;
        assert!(!namespace.is_erased(receipt_ms), "is_deleted: {is_deleted}");
        cluster.forget_lost_node(1).await;
        wait_until("the erasure", || namespace.is_erased(receipt_ms)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn erasure_waits_for_a_stopped_node_whose_registration_a_restore_deleted() {
    // The copy either lacks the node, or is from a time at which it was forgotten.
    for was_forgotten in [false, true] {
        let mut cluster = TestCluster::create(1, 2).await;
        cluster.engine_config.default_settings.erasure_deadline = 40 * SECOND;
        cluster.start_nodes(0..2).await;
        cluster.shut_down_node(1).await;
        cluster.forget_node(1).await.unwrap();
        let forgotten = cluster.backend.read_object("nodes/node1").unwrap();
        cluster.start_nodes([1]).await;
        for index in [1, 0] {
            cluster.shut_down_node(index).await;
        }
        cluster.backend.remove_object("nodes/node1");
        if was_forgotten {
            cluster.backend.write_object("nodes/node1", forgotten.bytes);
        }
        cluster.start_nodes([0]).await;
        let namespace = cluster.get_node(0).cluster.list_owned_namespaces().remove(0);
        let receipt_ms = namespace.get_time_ms();
        sleep(80 * SECOND).await;
        assert!(!namespace.is_erased(receipt_ms), "the erasure ignores a stopped node");
        cluster.forget_lost_node(1).await;
        wait_until("the erasure", || namespace.is_erased(receipt_ms)).await;

        cluster.shut_down_node(0).await;
        cluster.start_nodes([0]).await;
        let namespace = cluster.get_node(0).cluster.list_owned_namespaces().remove(0);
        let receipt_ms = namespace.get_time_ms();
        wait_until("the erasure after a restart", || namespace.is_erased(receipt_ms)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn node_whose_registration_a_restore_deleted_has_a_former_cache_only_if_it_moved() {
    // The cache locations of the node before and after the restore, and whether its disk is replaced.
    for (locations, is_replaced) in
        [([1, 1], false), ([1, 2], false), ([2, 2], false), ([1, 1], true)]
    {
        let mut cluster = TestCluster::create(1, 2).await;
        cluster.configure_node = |_, config| config.cache_location = 1;
        cluster.start_nodes(0..2).await;
        let start_node = async |cache_location| {
            let config = ClusterConfig { cache_location, ..cluster.create_config(1) };
            cluster.try_start_node(1, config, 0).await.unwrap();
            sleep(5 * SECOND).await;
        };
        cluster.shut_down_node(1).await;
        start_node(locations[0]).await;
        for index in [1, 0] {
            cluster.shut_down_node(index).await;
            cluster.backend.remove_object(&format!("nodes/node{index}"));
        }
        if is_replaced {
            cluster.remove_disk(1);
        }
        cluster.start_nodes([0]).await;
        // The first node after the loss of all registrations always needs this confirmation.
        let store = cluster.backend.create_store(&cluster.env);
        forget_former_caches(&cluster.env, &store, "node0").await.unwrap();
        start_node(locations[1]).await;
        let nodes = cluster.get_node(1).cluster.get_topology().nodes;
        assert_eq!(
            nodes.iter().any(|node| node.has_abandoned_cache),
            is_replaced || locations != [1, 1],
            "locations: {locations:?}, is_replaced: {is_replaced}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn node_with_a_copy_of_a_peers_disk_has_a_former_cache_after_a_restore() {
    let mut cluster = TestCluster::create(1, 2).await;
    cluster.configure_node = |_, config| config.cache_location = 1;
    cluster.start_nodes(0..2).await;
    for index in [1, 0] {
        cluster.shut_down_node(index).await;
    }
    cluster.backend.remove_object("nodes/node1");
    cluster.get_disk(1).restore_snapshot(cluster.get_disk(0).take_snapshot());
    cluster.start_nodes([0]).await;
    cluster.start_nodes([1]).await;
    assert!(
        cluster
            .get_node(1)
            .cluster
            .get_topology()
            .nodes
            .iter()
            .any(|node| node.has_abandoned_cache)
    );
}

#[tokio::test(start_paused = true)]
async fn node_that_started_with_a_fast_clock_stays_forgotten_after_a_restore() {
    let cluster = TestCluster::create(1, 2).await;
    cluster.start_nodes([0]).await;
    cluster.try_start_node(1, cluster.create_config(1), 86_400_000).await.unwrap();
    sleep(10 * SECOND).await;
    for index in [1, 0] {
        cluster.shut_down_node(index).await;
    }
    cluster.backend.remove_object("nodes/node1");
    cluster.start_nodes([0]).await;
    cluster.forget_lost_node(1).await;
    let forgotten = cluster.backend.read_object("nodes/node1").unwrap();
    cluster.shut_down_node(0).await;
    cluster.start_nodes([0]).await;
    assert_eq!(cluster.backend.read_object("nodes/node1").unwrap().bytes, forgotten.bytes);
}

#[tokio::test(start_paused = true)]
async fn erasure_outlasts_the_uploads_of_a_peer_that_is_restarted_or_forgotten() {
    for is_forgotten in [false, true] {
        let mut cluster = TestCluster::create(1, 2).await;
        cluster.engine_config.default_settings.erasure_deadline = 2 * MAX_REQUEST_LIFETIME;
        cluster.engine_config.late_upload_window = MAX_REQUEST_LIFETIME;
        cluster.start_nodes(0..2).await;
        let namespace = cluster.get_node(0).cluster.list_owned_namespaces().remove(0);
        let receipt_ms = namespace.get_time_ms();
        sleep(MAX_REQUEST_LIFETIME).await;
        cluster.kill_node(1);
        match is_forgotten {
            true => cluster.forget_node(1).await.unwrap(),
            false => cluster.start_node(1).await,
        }
        sleep(MAX_REQUEST_LIFETIME).await;
        assert!(!namespace.is_erased(receipt_ms), "is_forgotten: {is_forgotten}");
        sleep(MAX_REQUEST_LIFETIME / 2).await;
        assert!(namespace.is_erased(receipt_ms), "is_forgotten: {is_forgotten}");
    }
}

#[tokio::test(start_paused = true)]
async fn erasure_with_a_short_deadline_waits_for_uploads_only_after_a_process_has_ended() {
    for event in ["restart", "forget", "lost registration"] {
        let mut cluster = TestCluster::create(1, 2).await;
        cluster.engine_config.default_settings.erasure_deadline = 40 * SECOND;
        cluster.engine_config.late_upload_window = 200 * SECOND;
        cluster.start_nodes(0..2).await;
        let get_namespace = || cluster.get_node(0).cluster.list_owned_namespaces().remove(0);
        let receipt_ms = get_namespace().get_time_ms();
        sleep(40 * SECOND).await;
        assert!(get_namespace().is_erased(receipt_ms), "new nodes delay the erasure");

        let receipt_ms = get_namespace().get_time_ms();
        cluster.kill_node(1);
        match event {
            "restart" => cluster.start_node(1).await,
            "forget" => cluster.forget_node(1).await.unwrap(),
            _ => {
                cluster.start_nodes([1]).await;
                for index in 0..2 {
                    cluster.shut_down_node(index).await;
                }
                for key in cluster.backend.list_keys("nodes/") {
                    cluster.backend.remove_object(&key);
                }
                cluster.start_nodes(0..2).await;
            }
        }
        sleep(180 * SECOND).await;
        assert!(!get_namespace().is_erased(receipt_ms), "event: {event}");
        sleep(60 * SECOND).await;
        assert!(get_namespace().is_erased(receipt_ms), "event: {event}");
    }
}

/// Returns how long the erasure of a restarted node takes. With `jump_delay`, its monotonic clock then
/// jumps by 400 s. The test's own clock is that one, so the other clocks step back instead.
async fn measure_erasure_time(
    erasure_deadline: Duration,
    late_upload_window: Duration,
    jump_delay: Option<Duration>,
) -> Duration {
    const JUMP: Duration = Duration::from_secs(400);
    let mut cluster = TestCluster::create(1, 1).await;
    cluster.engine_config.default_settings.erasure_deadline = erasure_deadline;
    cluster.engine_config.late_upload_window = late_upload_window;
    cluster.start_nodes([0]).await;
    cluster.kill_node(0);
    if jump_delay.is_none() {
        cluster.remove_disk(0);
        let rule = FaultRule::new(Fault::NotFound).with_method(Method::Get).with_key("nodes/");
        cluster.backend.set_faults([rule.with_count(4)]);
    }
    cluster.start_nodes([0]).await;
    let (node, mut start_time) = (cluster.get_node(0), tokio::time::Instant::now());
    let namespace = node.cluster.list_owned_namespaces().remove(0);
    let receipt_ms = namespace.get_time_ms();
    if let Some(delay) = jump_delay {
        sleep(delay).await;
        let offset_ms = -(JUMP.as_millis() as i64);
        node.process.clock_offset_ms.store(offset_ms, std::sync::atomic::Ordering::Relaxed);
        cluster.backend.set_clock_offset_ms(offset_ms);
        tokio::time::advance(JUMP).await;
        start_time += JUMP;
    }
    while !namespace.is_erased(receipt_ms) {
        assert!(start_time.elapsed() < 4 * erasure_deadline.max(late_upload_window));
        sleep(SECOND).await;
    }
    start_time.elapsed()
}

#[tokio::test(start_paused = true)]
async fn wait_for_uploads_outlasts_a_monotonic_jump_and_a_wrong_404() {
    let (deadline, window) = (40 * SECOND, 200 * SECOND);
    for jump_delay in [None, Some(5 * SECOND)] {
        let duration = measure_erasure_time(deadline, window, jump_delay).await;
        assert!(duration >= window - SECOND, "{duration:?} with {jump_delay:?}");
    }
    if cfg!(debug_assertions) {
        tierkv_runtime::instrument::plant_bug(Some("erasure_trusts_monotonic_clock"));
        assert!(measure_erasure_time(deadline, window, Some(5 * SECOND)).await < window / 2);
    }
}

/// A repair needs all nodes stopped, and can leave an unresolved upload.
#[tokio::test(start_paused = true)]
async fn erasure_with_a_short_deadline_waits_for_uploads_after_all_nodes_were_replaced() {
    let mut cluster = TestCluster::create(1, 2).await;
    cluster.engine_config.default_settings.erasure_deadline = 40 * SECOND;
    cluster.engine_config.late_upload_window = 200 * SECOND;
    cluster.start_nodes([0]).await;
    let receipt_ms = cluster.get_node(0).cluster.list_owned_namespaces()[0].get_time_ms();
    cluster.shut_down_node(0).await;
    cluster.forget_node(0).await.unwrap();
    sleep(300 * SECOND).await;
    cluster.start_nodes([1]).await;
    let namespace = cluster.get_node(1).cluster.list_owned_namespaces().remove(0);
    sleep(180 * SECOND).await;
    assert!(!namespace.is_erased(receipt_ms));
    sleep(60 * SECOND).await;
    assert!(namespace.is_erased(receipt_ms));
}

fn copy_manifests(cluster: &TestCluster) -> Vec<(String, Object)> {
    let keys = cluster.backend.list_keys("/manifest/");
    keys.into_iter().map(|key| (key.clone(), cluster.backend.read_object(&key).unwrap())).collect()
}

#[tokio::test(start_paused = true)]
async fn restored_bucket_is_refused_while_any_witness_keeps_its_disk() {
    for lost_disks in [&[][..], &[0], &[0, 1]] {
        let cluster = TestCluster::start(1, 3).await;
        cluster.execute_everywhere(0, Request::Increment, Some(1)).await;
        sleep(5 * SECOND).await;
        let (namespace, old_manifests) =
            (cluster.list_owned_namespaces(0)[0], copy_manifests(&cluster));
        cluster.execute_everywhere(0, Request::Delete, None).await;
        sleep(5 * SECOND).await;
        (0..3).for_each(|index| cluster.kill_node(index));
        lost_disks.iter().for_each(|&index| cluster.remove_disk(index));
        for (key, object) in old_manifests {
            cluster.backend.write_object(&key, object.bytes);
        }

        futures::future::join_all((0..3).map(|index| cluster.start_node(index))).await;
        for _ in 0..10 {
            sleep(SECOND).await;
            let reply = cluster.follow_redirects(1, namespace, Request::Get).await;
            assert!(
                matches!(&reply, Reply::Unavailable(reason) if reason.contains("restored")),
                "{reply:?}"
            );
        }
    }
}

/// A purge request names a process, so the peer's next process never answers it.
#[tokio::test(start_paused = true)]
async fn erasure_meets_its_deadline_after_a_peer_restarted_during_a_purge() {
    let mut cluster = TestCluster::create(1, 12).await;
    cluster.engine_config.default_settings.erasure_deadline = 16 * SECOND;
    cluster.start_nodes(0..3).await;
    let namespaces = cluster.get_node(0).cluster.list_owned_namespaces();
    for _ in 0..20 {
        cluster.kill_node(2);
        cluster.try_start_node(2, cluster.create_config(2), 0).await.unwrap();
        sleep(SECOND / 2).await;
    }
    let receipt_ms = namespaces[0].get_time_ms();
    sleep(16 * SECOND).await;
    assert!(namespaces.iter().all(|namespace| namespace.is_erased(receipt_ms)));
}
