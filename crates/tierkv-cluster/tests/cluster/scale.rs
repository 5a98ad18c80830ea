use std::time::Duration;

use futures::future::join_all;
use tierkv_cluster::ClusterConfig;
use tierkv_format::FeatureSet;
use tokio::time::{Instant, sleep};

use crate::client::Request;
use crate::harness::{SECOND, TestCluster, wait_until};

/// Returns the messages and store requests of one idle node in one second, and those of its start
/// without heartbeats.
async fn measure_cluster(node_count: usize) -> [(f64, f64); 2] {
    const IDLE_SECONDS: u32 = 10;
    let cluster = TestCluster::create(1, node_count as u16 * 3).await;
    let count_requests = || cluster.backend.get_statistics().request_counts.values().sum::<u64>();
    let count_work = || (cluster.network.get_datagram_count(), count_requests());
    let get_rates = |before: (u64, u64), second_count: u32| {
        let (after, divisor) = (count_work(), f64::from(second_count) * node_count as f64);
        ((after.0 - before.0) as f64 / divisor, (after.1 - before.1) as f64 / divisor)
    };
    let (start_time, before) = (Instant::now(), count_work());
    let start_later = async |index: usize| {
        sleep(Duration::from_millis(index as u64)).await;
        cluster.start_node(index).await;
    };
    join_all((0..node_count).map(start_later)).await;
    cluster.wait_until_converged().await;
    let (convergence_time, start_work) = (start_time.elapsed(), get_rates(before, 1));

    sleep(5 * SECOND).await;
    let before = count_work();
    sleep(IDLE_SECONDS * SECOND).await;
    let idle_rates = get_rates(before, IDLE_SECONDS);

    cluster.kill_node(0);
    let is_served =
        || cluster.sum_statistic(|statistics| statistics.owned_namespaces) == node_count as u64 * 3;
    let failover_time = wait_until("the failover", is_served).await;
    println!(
        "{node_count} nodes: converged in {convergence_time:?} with {start_work:.0?} (messages, store requests) a \
         node; idle {idle_rates:.1?} a second; failover in {failover_time:?}"
    );
    assert!(failover_time <= 2 * SECOND);
    [idle_rates, (start_work.0 - idle_rates.0 * convergence_time.as_secs_f64(), start_work.1)]
}

/// `TIERKV_TEST_NODES=1000` runs a larger cluster, which takes minutes.
#[tokio::test(start_paused = true)]
async fn idle_work_of_a_node_does_not_grow_with_the_cluster() {
    let node_count = std::env::var("TIERKV_TEST_NODES").map_or(100, |text| text.parse().unwrap());
    let ([small, small_start], [large, large_start]) =
        (measure_cluster(10).await, measure_cluster(node_count).await);
    assert!(large.0 <= small.0 * 1.2 && large.1 <= small.1 * 1.2);
    // Every node must learn every record, but one datagram carries many.
    assert!(large_start.0 <= small_start.0 + 2.5 * node_count as f64);
    assert!(large_start.1 <= small_start.1 * 1.5);
}

#[tokio::test(start_paused = true)]
async fn entry_only_node_owns_and_witnesses_nothing() {
    let mut cluster = TestCluster::create(1, 12).await;
    cluster.configure_node = |index, config| config.entry_only = index == 3;
    cluster.start_nodes(0..3).await;
    cluster.start_nodes([3]).await;
    sleep(10 * SECOND).await;
    assert_eq!(cluster.count_takeovers(), 12);
    assert!(cluster.get_node(3).cluster.is_ready());
    cluster.execute_everywhere(3, Request::Increment, Some(1)).await;
    cluster.kill_node(0);
    cluster.wait_until_converged().await;
    assert!(cluster.list_owned_namespaces(3).is_empty());
    assert_eq!(cluster.list_witnesses(1), [2]);
    cluster.execute_everywhere(3, Request::Get, Some(1)).await;
    let start_time = Instant::now();
    cluster.shut_down_node(3).await;
    assert!(start_time.elapsed() < 2 * SECOND);
}

#[tokio::test(start_paused = true)]
async fn entry_only_node_does_not_start_before_an_upgrade() {
    let cluster = TestCluster::create_with_features(1, 1, FeatureSet::EMPTY).await;
    let config = ClusterConfig { entry_only: true, ..cluster.create_config(0) };
    let error = cluster.try_start_node(0, config, 0).await.unwrap_err();
    assert!(error.to_string().contains("tierkv upgrade"), "{error}");
}
