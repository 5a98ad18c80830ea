//! Erasure after a restore that has deleted `nodes/`, or has replaced it by an older copy.

use futures::future::join_all;
use tierkv_cache::CacheDirectory;
use tierkv_cluster::{ClusterConfig, forget_former_caches};
use tokio::time::sleep;

use crate::harness::{SECOND, TestCluster};

async fn start_cluster(node_count: usize) -> TestCluster {
    let mut cluster = TestCluster::create(1, 4).await;
    cluster.engine_config.default_settings.erasure_deadline = 40 * SECOND;
    cluster.configure_node = |_, config| config.cache_location = 1;
    cluster.start_nodes(0..node_count).await;
    cluster
}

async fn shut_down_nodes(cluster: &TestCluster, node_count: usize) {
    sleep(5 * SECOND).await;
    join_all((0..node_count).map(|index| cluster.shut_down_node(index))).await;
}

fn list_registrations(cluster: &TestCluster) -> Vec<(String, bytes::Bytes)> {
    cluster.copy_bucket().into_iter().filter(|(key, _)| key.starts_with("nodes/")).collect()
}

fn replace_registrations(cluster: &TestCluster, registrations: Vec<(String, bytes::Bytes)>) {
    for (key, _) in list_registrations(cluster) {
        cluster.backend.remove_object(&key);
    }
    registrations.into_iter().for_each(|(key, bytes)| cluster.backend.write_object(&key, bytes));
}

/// Returns whether a receipt of this moment completes within twice the deadline.
async fn does_erasure_complete(cluster: &TestCluster) -> bool {
    let namespace = cluster.list_running_nodes()[0].cluster.list_owned_namespaces().remove(0);
    let receipt_ms = namespace.get_time_ms();
    sleep(80 * SECOND).await;
    namespace.is_erased(receipt_ms)
}

/// Runs `node forget --former-caches` for each node that the status names.
async fn confirm_destroyed_caches(cluster: &TestCluster) {
    let store = cluster.backend.create_store(&cluster.env);
    for node in cluster.list_running_nodes()[0].cluster.get_topology().nodes {
        if node.has_abandoned_cache {
            forget_former_caches(&cluster.env, &store, &node.node_id).await.unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn erasure_waits_for_the_former_directory_of_the_first_node_after_the_loss_of_nodes() {
    for directory in ["empty", "earlier", "current"] {
        let cluster = start_cluster(1).await;
        shut_down_nodes(&cluster, 1).await;
        let earlier_files = cluster.get_disk(0).take_snapshot();
        cluster.remove_disk(0);
        cluster.start_nodes([0]).await;
        shut_down_nodes(&cluster, 1).await;
        replace_registrations(&cluster, Vec::new());
        match directory {
            "empty" => cluster.remove_disk(0),
            "earlier" => cluster.get_disk(0).restore_snapshot(earlier_files),
            _ => {}
        }
        cluster.start_nodes([0]).await;
        assert!(!does_erasure_complete(&cluster).await, "directory: {directory}");
        confirm_destroyed_caches(&cluster).await;
        assert!(does_erasure_complete(&cluster).await, "directory: {directory}");

        shut_down_nodes(&cluster, 1).await;
        cluster.start_nodes([0]).await;
        assert!(does_erasure_complete(&cluster).await, "directory: {directory}");
    }
}

#[tokio::test(start_paused = true)]
async fn erasure_waits_for_the_nodes_that_the_manifests_name_after_the_loss_of_nodes() {
    let cluster = start_cluster(2).await;
    shut_down_nodes(&cluster, 2).await;
    replace_registrations(&cluster, Vec::new());
    cluster.start_nodes([2]).await;
    confirm_destroyed_caches(&cluster).await;
    for index in 0..2 {
        assert!(!does_erasure_complete(&cluster).await, "the erasure ignores node {index}");
        cluster.forget_lost_node(index).await;
    }
    assert!(does_erasure_complete(&cluster).await);
}

#[tokio::test(start_paused = true)]
async fn forgetting_the_first_node_after_the_loss_of_nodes_confirms_no_other_directory() {
    for is_restarted in [false, true] {
        let cluster = start_cluster(1).await;
        shut_down_nodes(&cluster, 1).await;
        replace_registrations(&cluster, Vec::new());
        cluster.start_nodes([0]).await;
        cluster.start_nodes([1]).await;
        if is_restarted {
            cluster.shut_down_node(0).await;
            cluster.start_nodes([0]).await;
        }
        cluster.shut_down_node(0).await;
        let error = cluster.forget_node(0).await.unwrap_err().to_string();
        assert!(error.contains("node0 --former-caches"), "{error}");
        assert!(!does_erasure_complete(&cluster).await);

        let store = cluster.backend.create_store(&cluster.env);
        forget_former_caches(&cluster.env, &store, "node0").await.unwrap();
        cluster.forget_node(0).await.unwrap();
        assert!(does_erasure_complete(&cluster).await);
    }
}

/// Returns a cluster in which node 0 found `nodes/` lost, has stopped, and has a damaged registration.
async fn damage_first_registration_after_loss() -> TestCluster {
    let cluster = start_cluster(1).await;
    shut_down_nodes(&cluster, 1).await;
    replace_registrations(&cluster, Vec::new());
    cluster.start_nodes([0]).await;
    cluster.start_nodes([1]).await;
    shut_down_nodes(&cluster, 1).await;
    cluster.backend.write_object("nodes/node0", "torn");
    cluster
}

#[tokio::test(start_paused = true)]
async fn node_that_replaces_its_damaged_registration_keeps_the_wait_for_unregistered_caches() {
    for is_stop_recorded in [false, true] {
        let cluster = damage_first_registration_after_loss().await;
        if is_stop_recorded {
            cluster.forget_all_processes(0).await;
        }
        cluster.start_nodes([0]).await;
        cluster.shut_down_node(0).await;
        let error = cluster.forget_node(0).await.unwrap_err().to_string();
        assert!(error.contains("node0 --former-caches"), "{error}");
        assert!(!does_erasure_complete(&cluster).await);

        confirm_destroyed_caches(&cluster).await;
        cluster.forget_node(0).await.unwrap();
        assert!(does_erasure_complete(&cluster).await);
    }
}

#[tokio::test(start_paused = true)]
async fn forgetting_a_damaged_registration_keeps_the_wait_for_unregistered_caches() {
    for is_stop_recorded in [false, true] {
        let cluster = damage_first_registration_after_loss().await;
        if is_stop_recorded {
            cluster.forget_all_processes(0).await;
        }
        for _ in 0..2 {
            cluster.forget_node(0).await.unwrap();
            assert!(
                !does_erasure_complete(&cluster).await,
                "the erasure ignores unregistered caches"
            );
        }
        confirm_destroyed_caches(&cluster).await;
        assert!(does_erasure_complete(&cluster).await);
        assert_eq!(cluster.get_node(1).cluster.get_topology().nodes.len(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn forgetting_a_lost_registration_does_not_hide_the_loss_of_nodes() {
    for keeps_cache in [false, true] {
        let cluster = start_cluster(1).await;
        shut_down_nodes(&cluster, 1).await;
        replace_registrations(&cluster, vec![("nodes/node0".into(), "torn".into())]);
        match keeps_cache {
            true => cluster.forget_all_processes(0).await,
            false => cluster.forget_lost_node(0).await,
        }
        cluster.start_nodes([1]).await;
        if keeps_cache {
            cluster.forget_lost_node(0).await;
        }
        assert!(!does_erasure_complete(&cluster).await, "keeps_cache: {keeps_cache}");
        confirm_destroyed_caches(&cluster).await;
        assert!(does_erasure_complete(&cluster).await, "keeps_cache: {keeps_cache}");
    }
}

#[tokio::test(start_paused = true)]
async fn forgotten_node_does_not_hide_the_loss_of_later_registrations() {
    for evidence in ["manifest", "directory"] {
        let cluster = start_cluster(1).await;
        shut_down_nodes(&cluster, 1).await;
        let registrations = list_registrations(&cluster);
        let last_index = usize::from(evidence == "manifest");
        cluster.start_nodes([last_index]).await;
        sleep(5 * SECOND).await;
        cluster.shut_down_node(last_index).await;
        replace_registrations(&cluster, registrations);
        cluster.forget_node(0).await.unwrap();
        if evidence == "manifest" {
            cluster.start_nodes([2]).await;
            assert!(!does_erasure_complete(&cluster).await, "the erasure ignores node 1");
            cluster.forget_lost_node(1).await;
        } else {
            cluster.start_nodes([0]).await;
        }
        assert!(!does_erasure_complete(&cluster).await, "evidence: {evidence}");
        confirm_destroyed_caches(&cluster).await;
        assert!(does_erasure_complete(&cluster).await, "evidence: {evidence}");
    }
}

#[tokio::test(start_paused = true)]
async fn erasure_needs_no_confirmation_after_all_nodes_were_forgotten() {
    for (indexes, reuses_directory) in [(0..2, false), (2..5, false), (2..3, true)] {
        let cluster = start_cluster(2).await;
        shut_down_nodes(&cluster, 2).await;
        for index in 0..2 {
            cluster.forget_node(index).await.unwrap();
        }
        if reuses_directory {
            cluster.get_disk(2).restore_snapshot(cluster.get_disk(0).take_snapshot());
        }
        cluster.start_nodes(indexes.clone()).await;
        assert!(does_erasure_complete(&cluster).await, "indexes: {indexes:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn erasure_waits_for_the_former_directory_of_a_node_that_joined_after_the_copy() {
    for is_replaced in [false, true] {
        for is_killed in [false, true] {
            let cluster = start_cluster(1).await;
            let registrations = list_registrations(&cluster);
            shut_down_nodes(&cluster, 1).await;
            cluster.start_nodes(0..2).await;
            sleep(5 * SECOND).await;
            match is_killed {
                true => (0..2).for_each(|index| cluster.kill_node(index)),
                false => shut_down_nodes(&cluster, 2).await,
            }
            replace_registrations(&cluster, registrations);
            if is_replaced {
                cluster.remove_disk(1);
            }
            cluster.start_node(1).await;
            cluster.start_nodes([0]).await;
            let case = format!("is_replaced: {is_replaced}, is_killed: {is_killed}");
            assert_eq!(does_erasure_complete(&cluster).await, !is_replaced, "{case}");
            confirm_destroyed_caches(&cluster).await;
            assert!(does_erasure_complete(&cluster).await, "{case}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn erasure_waits_for_a_directory_that_a_node_used_only_after_the_copy() {
    for order in [[0, 1], [1, 0]] {
        let cluster = start_cluster(2).await;
        shut_down_nodes(&cluster, 2).await;
        let (registrations, earlier_files) =
            (list_registrations(&cluster), cluster.get_disk(1).take_snapshot());
        cluster.remove_disk(1);
        let config = ClusterConfig { cache_location: 2, ..cluster.create_config(1) };
        cluster.try_start_node(1, config, 0).await.unwrap();
        cluster.start_nodes([0]).await;
        shut_down_nodes(&cluster, 2).await;
        replace_registrations(&cluster, registrations);
        cluster.remove_disk(1);
        cluster.get_disk(1).restore_snapshot(earlier_files);
        for index in order {
            cluster.start_node(index).await;
        }
        cluster.wait_until_converged().await;
        assert!(!does_erasure_complete(&cluster).await, "order: {order:?}");
    }
}

/// Stops all nodes in an outage, and restarts them with the first `field_count` fields of each known node.
async fn check_erasure_after_stop_in_outage(field_count: usize) {
    let cluster = start_cluster(2).await;
    sleep(5 * SECOND).await;
    cluster.start_store_outage();
    shut_down_nodes(&cluster, 2).await;
    cluster.backend.set_faults([]);
    let state_name = format!("nodes-{:016x}", cluster.read_current_record().cluster_id);
    for index in 0..2 {
        let directory = CacheDirectory::open(&cluster.env, cluster.get_disk(index)).await.unwrap();
        let state = directory.read_state(&state_name).await.unwrap().unwrap();
        let fields = Vec::from_iter(state.split(|byte| *byte == b' ').take(field_count));
        directory.write_state(&state_name, &fields.join(&b' ')).await.unwrap();
        drop(directory);
        cluster.start_node(index).await;
    }
    cluster.wait_until_converged().await;
    assert!(does_erasure_complete(&cluster).await, "the erasure waits for a confirmation");
}

#[tokio::test(start_paused = true)]
async fn erasure_needs_no_confirmation_after_a_stop_in_an_outage() {
    check_erasure_after_stop_in_outage(usize::MAX).await;
}

/// Known issue: journal/bugs/upgrade-after-outage-delays-erasure.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the erasure waits for a confirmation")]
async fn known_bug_erasure_needs_no_confirmation_after_an_earlier_release_stops_in_an_outage() {
    check_erasure_after_stop_in_outage(3).await;
}
