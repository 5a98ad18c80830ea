//! Which replicas answer in a store outage, and what the status says about them.

use tierkv_format::NamespaceId;
use tokio::time::sleep;

use crate::client::Request;
use crate::harness::{SECOND, TestCluster};

async fn has_replica_reader(cluster: &TestCluster, namespace: NamespaceId) -> bool {
    for node in cluster.list_running_nodes() {
        if node.cluster.open_replica_readers(&[namespace]).await[0].is_ok() {
            return true;
        }
    }
    false
}

#[tokio::test(start_paused = true)]
async fn pause_in_an_outage_discards_no_replica() {
    // The long pause also ends the feed connections.
    for (paused_index, pause_seconds) in (0..5).flat_map(|index| [(index, 2), (index, 15)]) {
        let cluster = TestCluster::start(1, 5).await;
        sleep(10 * SECOND).await;
        cluster.execute_everywhere(0, Request::Increment, Some(1)).await;
        sleep(2 * SECOND).await;
        cluster.start_store_outage();
        sleep(SECOND).await;
        cluster.pause_node(paused_index);
        sleep(pause_seconds * SECOND).await;
        cluster.resume_node(paused_index);
        sleep(15 * SECOND).await;
        let namespaces = cluster.list_owned_namespaces(0);
        cluster.kill_node(0);
        sleep(2 * SECOND).await;
        for namespace in namespaces {
            let case = format!("node {paused_index}, {pause_seconds} s, namespace {namespace}");
            assert!(has_replica_reader(&cluster, namespace).await, "{case}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn status_names_exactly_the_replicas_that_fail_with_their_owners_zone() {
    let mut cluster = TestCluster::create(1, 48).await;
    cluster.configure_node = |index, config| config.zone = format!("zone{}", index % 3);
    cluster.start_nodes(0..9).await;
    sleep(10 * SECOND).await;
    cluster.execute_everywhere(0, Request::Increment, Some(1)).await;
    sleep(2 * SECOND).await;
    let mut statuses = Vec::new();
    for index in [0, 3, 6] {
        let namespaces = cluster.list_owned_namespaces(index).into_iter();
        statuses.extend(namespaces.map(|namespace| cluster.get_namespace_status(index, namespace)));
    }
    cluster.start_store_outage();
    [0, 3, 6].into_iter().for_each(|index| cluster.kill_node(index));
    for status in statuses {
        let is_protected = status.unprotected_reason.or(status.zone_unprotected_reason).is_none();
        assert_eq!(
            has_replica_reader(&cluster, status.namespace).await,
            is_protected,
            "{status:?}"
        );
    }
}
