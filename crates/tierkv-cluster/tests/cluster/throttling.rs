//! Takeovers under a cap on the store's request rate.

use tierkv_store::{Fault, FaultRule, Method};
use tokio::time::sleep;

use crate::client::Request;
use crate::harness::{SECOND, TestCluster};

#[tokio::test(start_paused = true)]
async fn cold_start_finishes_under_a_low_cap_on_log_downloads() {
    let cluster = TestCluster::create(1, 12).await;
    cluster.start_nodes([0]).await;
    for counter in 1..=100 {
        cluster.execute_everywhere(0, Request::Increment, Some(counter)).await;
    }
    cluster.kill_node(0);
    let log_count = cluster.backend.list_keys("/log/").len() as u32;
    let rule = FaultRule::new(Fault::Throttle { requests_per_second: 1, prefix_depth: Some(0) });
    cluster.backend.set_faults([rule.with_method(Method::Get).with_key("/log/")]);

    cluster.start_node(0).await;
    sleep(2 * log_count * SECOND).await;
    let owned_count = cluster.list_owned_namespaces(0).len();
    assert_eq!(owned_count, 12, "the takeovers need over twice the time of the log downloads");
}

#[tokio::test(start_paused = true)]
async fn cold_start_of_four_nodes_finishes_under_one_low_cap() {
    const CAP: u32 = 3;
    let cluster = TestCluster::create(1, 12).await;
    cluster.start_nodes(0..4).await;
    for counter in 1..=100 {
        cluster.execute_everywhere(0, Request::Increment, Some(counter)).await;
    }
    (0..4).for_each(|index| cluster.kill_node(index));
    let log_count = cluster.backend.list_keys("/log/").len() as u32;
    let rule = FaultRule::new(Fault::Throttle { requests_per_second: CAP, prefix_depth: Some(0) });
    cluster.backend.set_faults([rule.with_method(Method::Get).with_key("/log/")]);

    futures::future::join_all((0..4).map(|index| cluster.start_node(index))).await;
    sleep(2 * log_count * SECOND / CAP).await;
    let owned_count: usize = (0..4).map(|index| cluster.list_owned_namespaces(index).len()).sum();
    assert_eq!(owned_count, 12, "the takeovers need over twice the time of the log downloads");
}
