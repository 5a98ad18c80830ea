//! The rollback guard, with new disks and with several copies of a bucket.

use bytes::Bytes;
use futures::future::join_all;
use tokio::time::sleep;

use crate::client::{Reply, Request};
use crate::harness::{SECOND, TestCluster};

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

/// Known issue: journal/bugs/rollback-guard-shared-with-copy.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the original is refused")]
async fn node_that_has_served_a_copy_serves_the_original_again() {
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
