use std::sync::atomic::Ordering;

use tierkv_cluster::NodeState;
use tierkv_runtime::instrument::plant_bug;
use tokio::time::sleep;

use crate::client::{Reply, Request};
use crate::harness::{SECOND, TestCluster, wait_until};

const HOUR_MS: i64 = 3_600_000;

fn get_state(cluster: &TestCluster, index: usize) -> NodeState {
    cluster
        .get_node(index)
        .cluster
        .get_topology()
        .nodes
        .iter()
        .find(|node| node.is_local)
        .unwrap()
        .state
}

/// Returns a key's value after its owner reported it expired, and a node with a slower clock took over.
async fn read_expired_key_after_takeover(node_count: usize) -> Option<u64> {
    let mut cluster = TestCluster::create(1, node_count as u16).await;
    cluster.engine_config.default_settings.max_clock_skew = 10 * SECOND;
    cluster.try_start_node(0, cluster.create_config(0), 9000).await.unwrap();
    cluster.start_nodes(1..node_count).await;
    let namespace = cluster.list_owned_namespaces(0)[0];
    sleep(20 * SECOND).await;
    cluster.execute(0, namespace, Request::SetExpiring { time_to_live_ms: 3000 }).await;
    sleep(3 * SECOND).await;
    assert_eq!(cluster.execute(0, namespace, Request::Get).await, None);
    cluster.kill_node(0);
    if node_count == 1 {
        cluster.start_node(0).await;
    }
    cluster.execute(node_count - 1, namespace, Request::Get).await
}

#[tokio::test(start_paused = true)]
async fn expired_key_stays_expired_on_a_successor_with_a_slower_clock() {
    for node_count in [1, 2, 3, 5] {
        assert_eq!(read_expired_key_after_takeover(node_count).await, None, "{node_count} nodes");
    }
    if cfg!(debug_assertions) {
        plant_bug(Some("no_clock_confirmation"));
        assert_eq!(read_expired_key_after_takeover(1).await, Some(1));
    }
}

#[tokio::test(start_paused = true)]
async fn node_with_a_wrong_clock_owns_nothing_until_it_is_corrected() {
    for offset_ms in [HOUR_MS, -HOUR_MS, 1500] {
        let cluster = TestCluster::start(1, 3).await;
        cluster.try_start_node(3, cluster.create_config(3), offset_ms).await.unwrap();
        sleep(10 * SECOND).await;
        assert_eq!(get_state(&cluster, 3), NodeState::ClockSkewed);
        assert_eq!(cluster.get_node(3).cluster.get_statistics().takeovers_total, 0);
        assert!((0..3).all(|index| get_state(&cluster, index) == NodeState::Active));

        cluster.get_node(3).process.clock_offset_ms.store(0, Ordering::Relaxed);
        wait_until("the node takes its share", || cluster.list_owned_namespaces(3).len() == 2)
            .await;
    }
}

#[tokio::test(start_paused = true)]
async fn owner_whose_clock_jumps_gives_up_its_namespaces_and_expires_nothing() {
    for node_count in [2, 3] {
        let cluster = TestCluster::start(1, node_count).await;
        let namespace = cluster.list_owned_namespaces(0)[0];
        cluster.execute(0, namespace, Request::SetExpiring { time_to_live_ms: 600_000 }).await;
        cluster.get_node(0).process.clock_offset_ms.store(HOUR_MS, Ordering::Relaxed);
        wait_until("the node releases its namespaces", || {
            cluster.list_owned_namespaces(0).is_empty()
        })
        .await;
        assert_eq!(cluster.execute(0, namespace, Request::Get).await, Some(1));
    }
}

#[tokio::test(start_paused = true)]
async fn nodes_that_the_store_contradicts_are_skewed_only_while_another_node_can_take_over() {
    let cluster = TestCluster::start(1, 3).await;
    for wrong_count in [2, 3, 0] {
        for index in 0..3 {
            let offset_ms = if index < wrong_count { HOUR_MS } else { 0 };
            cluster.get_node(index).process.clock_offset_ms.store(offset_ms, Ordering::Relaxed);
        }
        sleep(10 * SECOND).await;
        let is_skewed = [0, 1, 2].map(|index| get_state(&cluster, index) == NodeState::ClockSkewed);
        assert_eq!(is_skewed, [wrong_count == 2, wrong_count == 2, false], "{wrong_count} wrong");
    }
}

#[tokio::test(start_paused = true)]
async fn sole_owner_whose_clock_jumps_expires_nothing() {
    let cluster = TestCluster::start(1, 1).await;
    let namespace = cluster.list_owned_namespaces(0)[0];
    cluster.execute(0, namespace, Request::SetExpiring { time_to_live_ms: 600_000 }).await;
    cluster.get_node(0).process.clock_offset_ms.store(HOUR_MS, Ordering::Relaxed);
    sleep(10 * SECOND).await;
    let reply = cluster.send_request(0, namespace, Request::Get).await;
    assert!(matches!(&reply, Reply::Unavailable(reason) if reason.contains("clock")), "{reply:?}");
    cluster.get_node(0).process.clock_offset_ms.store(0, Ordering::Relaxed);
    assert_eq!(cluster.execute(0, namespace, Request::Get).await, Some(1));
}
