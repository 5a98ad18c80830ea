//! Service continues or returns while faults last, and no former owner serves a deleted key.

use std::sync::atomic::Ordering;

use futures::future::join_all;
use tierkv_cluster::{NetworkFaults, Route};
use tierkv_store::{Fault, FaultRule, Latency, Method};
use tokio::time::sleep;

use crate::client::Request;
use crate::harness::{SECOND, TestCluster, list_peer_addresses, wait_until};

/// Starts nodes with the zones `index % 2`, and writes all keys.
async fn start_in_two_zones(node_count: usize) -> TestCluster {
    let mut cluster = TestCluster::create(1, node_count as u16 * 3).await;
    cluster.configure_node = |index, config| config.zone = format!("zone{}", index % 2);
    cluster.start_nodes(0..node_count).await;
    cluster.execute_everywhere(0, Request::Increment, Some(1)).await;
    cluster
}

/// Waits until node `index` owns everything, deletes all keys, and reads them from the other nodes.
async fn expect_sole_owner(cluster: &TestCluster, index: usize) {
    let namespace_count = cluster.record.namespace_count;
    let is_sole_owner = || cluster.list_owned_namespaces(index).len() == namespace_count.into();
    let duration = wait_until("the takeovers", is_sole_owner).await;
    assert!(duration < 10 * SECOND, "{duration:?}");
    cluster.execute_everywhere(index, Request::Delete, None).await;
    for node in cluster.list_running_nodes() {
        for namespace in 0..namespace_count {
            assert!(!cluster.is_value_served(&node, namespace).await, "a stale read");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn sole_survivor_takes_over_from_a_zone_that_is_dead_or_cut_off() {
    for is_killed in [true, false] {
        let cluster = start_in_two_zones(3).await;
        cluster.network.partition(&list_peer_addresses([1]), &list_peer_addresses([0, 2]));
        for index in [0, 2] {
            if is_killed { cluster.kill_node(index) } else { cluster.cut_off_store(index) }
        }
        expect_sole_owner(&cluster, 1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn pause_during_a_challenge_does_not_multiply_its_timeout() {
    for delay_ms in (1000..2000).step_by(100) {
        let cluster = start_in_two_zones(3).await;
        let latency = Fault::Latency(SECOND / 4);
        cluster.get_node(1).store_client.set_client_faults([latency.into()]);
        cluster.network.partition(&list_peer_addresses([1]), &list_peer_addresses([0, 2]));
        [0, 2].into_iter().for_each(|index| cluster.kill_node(index));
        sleep(SECOND * delay_ms / 1000).await;
        cluster.pause_node(1);
        sleep(40 * SECOND).await;
        cluster.resume_node(1);
        wait_until("the failover", || cluster.list_owned_namespaces(1).len() == 9).await;
    }
}

#[tokio::test(start_paused = true)]
async fn sole_survivor_serves_everything_after_its_own_restart() {
    let cluster = TestCluster::start(1, 3).await;
    for index in 0..2 {
        cluster.kill_node(index);
        cluster.wait_until_converged().await;
    }
    cluster.shut_down_node(2).await;
    cluster.start_node(2).await;
    expect_sole_owner(&cluster, 2).await;
}

#[tokio::test(start_paused = true)]
async fn node_whose_clock_was_skewed_takes_over_from_the_last_active_node() {
    let cluster = start_in_two_zones(2).await;
    cluster.get_node(1).process.clock_offset_ms.store(5000, Ordering::Relaxed);
    wait_until("the handover", || cluster.list_owned_namespaces(0).len() == 6).await;
    cluster.kill_node(0);
    cluster.get_node(1).process.clock_offset_ms.store(0, Ordering::Relaxed);
    expect_sole_owner(&cluster, 1).await;
}

#[tokio::test(start_paused = true)]
async fn two_of_three_nodes_that_lose_the_store_together_fail_over() {
    let cluster = TestCluster::start(1, 3).await;
    cluster.execute_everywhere(0, Request::Increment, Some(1)).await;
    (0..2).for_each(|index| cluster.cut_off_store(index));
    expect_sole_owner(&cluster, 2).await;
}

#[tokio::test(start_paused = true)]
async fn draining_node_that_has_lost_the_store_fails_over() {
    let cluster = start_in_two_zones(2).await;
    cluster.cut_off_store(0);
    let node = cluster.get_node(0);
    tokio::join!(biased; node.cluster.drain(), expect_sole_owner(&cluster, 1)).0.unwrap();
}

/// Separates `side` from the other nodes, and checks that it takes no namespace from them.
async fn check_partition(cluster: &TestCluster, side: &[usize]) {
    let list_owned = || side.iter().flat_map(|index| cluster.list_owned_namespaces(*index));
    let former_namespaces = Vec::from_iter(list_owned());
    let others = (0..cluster.list_running_nodes().len()).filter(|index| !side.contains(index));
    cluster.network.partition(&list_peer_addresses(side.to_vec()), &list_peer_addresses(others));
    sleep(30 * SECOND).await;
    let taken_count =
        list_owned().filter(|namespace| !former_namespaces.contains(namespace)).count();
    assert_eq!(taken_count, 0, "namespaces were taken from running nodes");
}

#[tokio::test(start_paused = true)]
async fn minority_takes_no_namespace_from_a_running_node() {
    let cluster = TestCluster::create(1, 48).await;
    cluster.start_nodes(0..8).await;
    check_partition(&cluster, &cluster.list_witnesses(0)[..2]).await;
}

#[tokio::test(start_paused = true)]
async fn one_of_two_equal_zones_takes_no_namespace_from_a_running_node() {
    for side in [[0, 2, 4, 6], [1, 3, 5, 7]] {
        check_partition(&start_in_two_zones(8).await, &side).await;
    }
}

#[tokio::test(start_paused = true)]
async fn equal_halves_take_no_namespace_and_converge_afterwards() {
    for node_count in [4, 6, 20] {
        let cluster = start_in_two_zones(node_count).await;
        let (side, takeover_count) =
            (Vec::from_iter((0..node_count).step_by(2)), cluster.count_takeovers());
        check_partition(&cluster, &side).await;
        assert_eq!(cluster.count_takeovers(), takeover_count, "node_count: {node_count}");
        cluster.network.heal();
        let duration = cluster.wait_until_converged().await;
        assert!(duration < 10 * SECOND, "{duration:?}");
    }
}

async fn start_before_join(namespace_count: u16) -> TestCluster {
    let cluster = TestCluster::create(1, namespace_count).await;
    cluster.start_nodes(0..3).await;
    cluster.execute_everywhere(0, Request::Increment, Some(1)).await;
    sleep(5 * SECOND).await;
    cluster
}

async fn expect_cached_reads(cluster: &TestCluster) {
    for namespace in 0..cluster.record.namespace_count {
        let mut is_served = false;
        for node in cluster.list_running_nodes() {
            is_served |= cluster.is_value_served(&node, namespace).await;
        }
        let list_states =
            || [0, 1, 2, 3].map(|index| cluster.get_namespace_status(index, namespace));
        assert!(is_served, "no node serves {:?}", list_states());
    }
}

#[tokio::test(start_paused = true)]
async fn cached_reads_continue_if_an_outage_interrupts_planned_moves() {
    let outage = FaultRule::new(Fault::Unavailable);
    for rule in [outage.clone(), outage.with_method(Method::Put)] {
        for step in 0..8 {
            let cluster = start_before_join(48).await;
            cluster.start_node(3).await;
            wait_until("the first move", || !cluster.list_owned_namespaces(3).is_empty()).await;
            sleep(SECOND * step / 16).await;
            cluster.backend.set_faults([rule.clone()]);
            sleep(40 * SECOND).await;
            expect_cached_reads(&cluster).await;
            cluster.backend.clear_faults();
            cluster.execute_everywhere(0, Request::Delete, None).await;
            cluster.wait_until_converged().await;
            cluster.execute_everywhere(1, Request::Get, None).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn planned_move_on_a_slow_store_does_not_interrupt_reads() {
    let cluster = start_before_join(4).await;
    cluster.backend.set_latency(Latency::Fixed(SECOND * 13 / 10));
    cluster.start_node(3).await;
    let is_served = |namespace| {
        cluster.list_running_nodes().iter().any(|node| {
            matches!(node.worker.get_route_in_batch(&mut None, namespace), Route::Local(_))
        })
    };
    let mut unserved_poll_count = 0;
    wait_until("the move", || {
        unserved_poll_count += usize::from(!(0..4).all(is_served));
        !cluster.list_owned_namespaces(3).is_empty()
    })
    .await;
    assert!(unserved_poll_count <= 1, "{unserved_poll_count} polls found no owner");
}

#[tokio::test(start_paused = true)]
async fn closed_feed_reveals_a_killed_owner_before_its_missed_heartbeats() {
    let cluster = TestCluster::start(1, 5).await;
    sleep(5 * SECOND).await;
    cluster.kill_node(0);
    // Three heartbeats take 300 ms.
    sleep(SECOND / 4).await;
    assert_eq!(cluster.sum_statistic(|statistics| statistics.failed_nodes), 4);
}

/// Each successor downloads `link_ratio` times as fast as the failed owner wrote.
async fn check_failover_with_unflushed_writes(link_ratio: f64) {
    let cluster = TestCluster::create(1, 480).await;
    cluster.start_nodes(0..3).await;
    let namespaces = cluster.list_owned_namespaces(0);
    for _ in 0..60 {
        let write = |namespace: &u16| cluster.send_request(0, *namespace, Request::Increment);
        let _writes = Vec::from_iter(namespaces.iter().map(write));
        sleep(SECOND).await;
    }
    let logs = cluster.copy_bucket().into_iter().filter(|(key, _)| key.contains("/log/"));
    let log_bytes: usize = logs.map(|(_, bytes)| bytes.len()).sum();
    // The two successors share the simulated link.
    cluster.backend.set_download_rate(2.0 * link_ratio * log_bytes as f64 / 60.0);
    cluster.kill_node(0);
    let count_owned = || cluster.sum_statistic(|statistics| statistics.owned_namespaces);
    let duration = wait_until("the failover", || count_owned() == 480).await;
    assert!(duration <= 2 * SECOND, "the failover took {duration:?}");
}

#[tokio::test(start_paused = true)]
async fn many_namespaces_fail_over_within_two_seconds_on_a_fast_link() {
    check_failover_with_unflushed_writes(10_000.0).await;
}

/// The ratio is that of 1 Gbit/s to 3,333 writes/s of 1 KiB.
#[tokio::test(start_paused = true)]
async fn many_namespaces_fail_over_within_two_seconds_on_a_slow_link() {
    check_failover_with_unflushed_writes(37.0).await;
}

/// A round trip of 120 ms exceeds the timeout of the pings that read the peers' clocks.
#[tokio::test(start_paused = true)]
async fn full_restart_is_not_delayed_by_late_replies_to_the_first_clock_readings() {
    for slow_duration in [SECOND / 2, 2 * SECOND] {
        let cluster = TestCluster::start(1, 3).await;
        cluster.backend.set_latency(Latency::Fixed(SECOND / 100));
        for index in 0..3 {
            cluster.kill_node(index);
            cluster.remove_disk(index);
        }
        cluster
            .network
            .set_faults(NetworkFaults { latency: SECOND * 6 / 100, ..Default::default() });
        join_all((0..3).map(|index| cluster.start_node(index))).await;
        sleep(slow_duration).await;
        cluster.network.set_faults(NetworkFaults::default());
        let is_served = || cluster.sum_statistic(|statistics| statistics.owned_namespaces) == 9;
        let duration = slow_duration + wait_until("the takeovers", is_served).await;
        assert!(duration < 4 * SECOND, "{duration:?} with a slow network for {slow_duration:?}");
    }
}
