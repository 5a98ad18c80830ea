//! Nodes that are much slower than the others, and slowness that a move would not cure.

use std::time::Duration;

use tierkv_cluster::{NetworkFaults, NodeState};
use tierkv_store::{Fault, FaultRule, Method};
use tokio::time::sleep;

use crate::client::Request;
use crate::harness::{SECOND, TestCluster, get_peer_address, wait_until};

fn create_delay() -> NetworkFaults {
    NetworkFaults { latency: Duration::from_millis(40), ..NetworkFaults::default() }
}

fn create_loss(loss_probability: f64) -> NetworkFaults {
    NetworkFaults { loss_probability, ..NetworkFaults::default() }
}

fn count_slow_nodes(cluster: &TestCluster) -> usize {
    let nodes = cluster.get_node(0).cluster.get_topology().nodes;
    nodes.iter().filter(|node| node.state == NodeState::Slow).count()
}

/// Waits until node 1 neither owns nor witnesses a namespace, and checks that this lasts.
async fn expect_lasting_ejection(cluster: &TestCluster, node_count: usize) {
    let is_ejected = || {
        let mut others = (0..node_count).filter(|index| *index != 1);
        cluster.list_owned_namespaces(1).is_empty()
            && cluster.sum_statistic(|statistics| statistics.owned_namespaces)
                == node_count as u64 * 3
            && others.all(|index| !cluster.list_witnesses(index).contains(&1))
    };
    let elapsed = wait_until("the ejection", is_ejected).await;
    println!("{node_count} nodes: ejected after {elapsed:?}");
    assert!(elapsed < 20 * SECOND);
    let takeover_count = cluster.count_takeovers();
    sleep(40 * SECOND).await;
    assert_eq!((count_slow_nodes(cluster), cluster.count_takeovers()), (1, takeover_count));
}

#[tokio::test(start_paused = true)]
async fn node_with_delay_or_loss_is_ejected_until_it_recovers() {
    for (node_count, faults) in
        [(3, create_delay()), (6, create_delay()), (3, create_loss(0.05)), (6, create_loss(0.05))]
    {
        let cluster = TestCluster::start(1, node_count).await;
        cluster.execute_everywhere(0, Request::Increment, Some(1)).await;
        cluster.network.set_sender_faults(get_peer_address(1), faults);
        expect_lasting_ejection(&cluster, node_count).await;
        cluster.network.set_sender_faults(get_peer_address(1), NetworkFaults::default());
        wait_until("the return", || cluster.list_owned_namespaces(1).len() == 3).await;
        cluster.execute_everywhere(0, Request::Get, Some(1)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn node_that_is_stopped_half_of_the_time_is_ejected() {
    for stop_ms in [20, 150] {
        let cluster = TestCluster::start(1, 4).await;
        let stop_repeatedly = async {
            loop {
                cluster.pause_node(1);
                sleep(Duration::from_millis(stop_ms)).await;
                cluster.resume_node(1);
                sleep(Duration::from_millis(stop_ms + 1)).await;
            }
        };
        let check = async {
            wait_until("the state", || count_slow_nodes(&cluster) == 1).await;
            wait_until("the ejection", || cluster.list_owned_namespaces(1).is_empty()).await;
        };
        tokio::select! {
            biased;
            result = tokio::time::timeout(20 * SECOND, check) => result.unwrap(),
            () = stop_repeatedly => {}
        }
    }
}

#[tokio::test(start_paused = true)]
async fn general_slowness_and_single_pauses_eject_nobody() {
    let cluster = TestCluster::start(1, 5).await;
    cluster.backend.set_faults([FaultRule::new(Fault::Latency(SECOND / 4))]);
    cluster.pause_node(1);
    sleep(10 * SECOND).await;
    cluster.resume_node(1);
    for faults in [NetworkFaults::default(), create_delay(), create_loss(0.005), create_loss(0.05)]
    {
        cluster.network.set_faults(faults);
        for _ in 0..40 {
            sleep(SECOND).await;
            assert_eq!(count_slow_nodes(&cluster), 0);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn outlier_is_ejected_only_after_a_general_lack_of_cpu_time_ends() {
    let cluster = TestCluster::start(1, 5).await;
    cluster.network.set_sender_faults(
        get_peer_address(1),
        NetworkFaults { latency: Duration::from_millis(90), ..create_delay() },
    );
    let takeover_count = cluster.count_takeovers();
    for step in 0..200 {
        // About 3 s without an answer from the store.
        let faults = (100..150).contains(&step).then(|| FaultRule::new(Fault::Latency(3 * SECOND)));
        cluster.get_node(2).store_client.set_client_faults(faults);
        (0..5).for_each(|index| cluster.pause_node(index));
        sleep(Duration::from_millis(20 + cluster.env.next_u64() % 40)).await;
        (0..5).for_each(|index| cluster.resume_node(index));
        sleep(Duration::from_millis(20)).await;
        assert_eq!((count_slow_nodes(&cluster), cluster.count_takeovers()), (0, takeover_count));
    }
    wait_until("the ejection", || count_slow_nodes(&cluster) == 1).await;
}

/// Sends a request for each namespace that `is_requested(owner index, position among its namespaces)`.
async fn send_requests(
    cluster: &TestCluster,
    duration: Duration,
    is_requested: fn(usize, usize) -> bool,
) {
    for _ in 0..duration.as_millis() / 100 {
        for (index, node) in cluster.list_running_nodes().iter().enumerate() {
            for (position, namespace) in
                cluster.list_owned_namespaces(index).into_iter().enumerate()
            {
                if is_requested(index, position) {
                    node.worker.get_route_in_batch(&mut None, namespace);
                }
            }
        }
        sleep(SECOND / 10).await;
    }
}

#[tokio::test(start_paused = true)]
async fn node_that_only_clients_cannot_reach_is_ejected_until_one_connects() {
    let cluster = TestCluster::start(1, 5).await;
    let node = cluster.get_node(1);
    let tracker = node.cluster.get_client_support().get_connection_tracker();
    let mut connections = vec![tracker.token(); 8];
    send_requests(&cluster, 5 * SECOND, |_, _| true).await;
    send_requests(&cluster, 6 * SECOND, |index, _| index != 1).await;
    assert_eq!(count_slow_nodes(&cluster), 0, "idle connections show that clients reach the node");
    connections.truncate(1);
    send_requests(&cluster, 6 * SECOND, |index, _| index != 1).await;
    assert_eq!(cluster.list_owned_namespaces(1).len(), 0);
    assert!(node.cluster.get_statistics().is_unreachable_for_clients);
    let takeover_count = cluster.count_takeovers();
    send_requests(&cluster, 40 * SECOND, |index, _| index != 1).await;
    assert_eq!((count_slow_nodes(&cluster), cluster.count_takeovers()), (1, takeover_count));

    connections.push(tracker.token());
    send_requests(&cluster, 30 * SECOND, |_, _| true).await;
    assert_eq!((count_slow_nodes(&cluster), cluster.list_owned_namespaces(1).len()), (0, 3));
}

#[tokio::test(start_paused = true)]
async fn hot_keys_and_the_end_of_a_workload_eject_nobody() {
    let cluster = TestCluster::start(1, 5).await;
    let takeover_count = cluster.count_takeovers();
    let workloads: [fn(usize, usize) -> bool; 3] =
        [|index, position| index != 1 && position == 0, |index, _| index == 0, |_, _| false];
    for is_requested in workloads {
        send_requests(&cluster, 5 * SECOND, |_, _| true).await;
        send_requests(&cluster, 10 * SECOND, is_requested).await;
        assert_eq!((count_slow_nodes(&cluster), cluster.count_takeovers()), (0, takeover_count));
    }
}

#[tokio::test(start_paused = true)]
async fn ejections_are_bounded_and_end_when_the_node_is_needed() {
    let cluster = TestCluster::start(1, 8).await;
    for index in [1, 2] {
        cluster.network.set_sender_faults(get_peer_address(index), create_delay());
    }
    sleep(20 * SECOND).await;
    assert_eq!(count_slow_nodes(&cluster), 1);

    let cluster = TestCluster::start(1, 3).await;
    cluster.network.set_sender_faults(get_peer_address(1), create_delay());
    wait_until("the ejection", || cluster.list_owned_namespaces(1).is_empty()).await;
    cluster.shut_down_node(2).await;
    assert!(wait_until("the return", || count_slow_nodes(&cluster) == 0).await < 2 * SECOND);
}

/// Starts four nodes that flush after each commit, and makes each write once under `set_faults`.
async fn write_with_faults(set_faults: impl Fn(&TestCluster)) -> TestCluster {
    let mut cluster = TestCluster::create(1, 12).await;
    cluster.engine_config.flush_log_count = 1;
    cluster.start_nodes(0..4).await;
    set_faults(&cluster);
    cluster.execute_everywhere(0, Request::Increment, Some(1)).await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn node_that_cannot_flush_hands_over_and_is_not_ready() {
    for fault in [Fault::Timeout, Fault::Denied] {
        let rule = FaultRule::new(fault).with_method(Method::Put).with_key("/table/");
        let set_faults = |cluster: &TestCluster| {
            cluster.get_node(1).store_client.set_client_faults([rule.clone()])
        };
        let cluster = write_with_faults(set_faults).await;
        let elapsed =
            wait_until("the ejection", || cluster.list_owned_namespaces(1).is_empty()).await;
        assert!(elapsed < 30 * SECOND && !cluster.get_node(1).cluster.is_ready(), "{elapsed:?}");
        cluster.execute_everywhere(0, Request::Increment, Some(2)).await;
        cluster.get_node(1).store_client.clear_faults();
        wait_until("the return", || cluster.list_owned_namespaces(1).len() == 3).await;
    }
}

/// Returns whether node 1 hands over within 40 s if its flushes hang just after node 2 has returned.
async fn is_stalled_node_ejected_after_a_return() -> bool {
    let cluster = write_with_faults(|_| ()).await;
    cluster.cut_off_store(2);
    cluster.execute_everywhere(0, Request::Increment, Some(2)).await;
    cluster.get_node(2).store_client.clear_faults();
    wait_until("the return", || cluster.list_owned_namespaces(2).len() == 3).await;
    cluster.wait_until_converged().await;
    let rule = FaultRule::new(Fault::Timeout).with_method(Method::Put).with_key("/table/");
    cluster.get_node(1).store_client.set_client_faults([rule]);
    cluster.execute_everywhere(0, Request::Increment, Some(3)).await;
    let ejection = wait_until("the ejection", || cluster.list_owned_namespaces(1).is_empty());
    tokio::time::timeout(40 * SECOND, ejection).await.is_ok()
}

#[tokio::test(start_paused = true)]
async fn node_that_cannot_flush_hands_over_after_the_return_of_another() {
    assert!(is_stalled_node_ejected_after_a_return().await);
    if cfg!(debug_assertions) {
        tierkv_runtime::instrument::plant_bug(Some("no_early_upload_probe"));
        assert!(!is_stalled_node_ejected_after_a_return().await);
    }
}

#[tokio::test(start_paused = true)]
async fn flushes_that_fail_everywhere_eject_nobody() {
    let rule = FaultRule::new(Fault::Denied).with_method(Method::Put).with_key("/table/");
    let cluster = write_with_faults(|cluster| cluster.backend.set_faults([rule.clone()])).await;
    for second in 0..90 {
        if second == 45 {
            cluster.start_store_outage();
        }
        sleep(SECOND).await;
        assert_eq!(count_slow_nodes(&cluster), 0);
    }
}
