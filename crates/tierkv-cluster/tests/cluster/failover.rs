use std::time::Duration;

use tierkv_store::{Fault, FaultRule};
use tokio::time::{Instant, sleep};

use crate::client::{Reply, Request};
use crate::harness::{SECOND, TestCluster, get_peer_address, list_peer_addresses, wait_until};

/// Waits until nodes other than `failed_nodes` serve every namespace, and returns the time taken.
async fn wait_for_failover(
    cluster: &TestCluster,
    failed_nodes: &[usize],
    node_count: usize,
) -> Duration {
    wait_until("the failover", || {
        let survivors = (0..node_count).filter(|index| !failed_nodes.contains(index));
        let owned_count: usize =
            survivors.map(|index| cluster.list_owned_namespaces(index).len()).sum();
        owned_count == usize::from(cluster.record.namespace_count)
    })
    .await
}

#[tokio::test(start_paused = true)]
async fn killed_node_fails_over_in_about_a_second() {
    let mut durations = Vec::new();
    for (seed, node_count) in [2, 3, 4, 10].into_iter().cycle().take(20).enumerate() {
        let cluster = TestCluster::start(seed as u64, node_count).await;
        cluster.execute_everywhere(1, Request::Increment, Some(1)).await;
        let takeover_count = cluster.count_takeovers()
            - cluster.get_node(0).cluster.get_statistics().takeovers_total;
        cluster.kill_node(0);
        durations.push(wait_for_failover(&cluster, &[0], node_count).await);
        cluster.execute_everywhere(1, Request::Increment, Some(2)).await;
        cluster.wait_until_converged().await;
        assert_eq!(cluster.count_takeovers(), takeover_count + 3);
    }
    durations.sort();
    println!("failover times: {durations:?}");
    assert!(durations[10] <= SECOND && durations[19] <= 2 * SECOND);
}

#[tokio::test(start_paused = true)]
async fn cluster_survives_the_loss_of_one_node_after_another() {
    let cluster = TestCluster::start(1, 5).await;
    for index in 0..4 {
        cluster.kill_node(index);
        cluster.wait_until_converged().await;
        cluster.execute_everywhere(4, Request::Increment, Some(index as u64 + 1)).await;
        assert_eq!(cluster.list_witnesses(4).len(), 3 - index);
    }
}

#[tokio::test(start_paused = true)]
async fn paused_owner_serves_no_deleted_key_and_gets_its_namespaces_back() {
    for node_count in [2, 3, 5] {
        let cluster = TestCluster::start(1, node_count).await;
        cluster.execute_everywhere(0, Request::Increment, Some(1)).await;
        let namespaces = cluster.list_owned_namespaces(0);
        cluster.pause_node(0);
        assert!(wait_for_failover(&cluster, &[0], node_count).await <= 2 * SECOND);
        cluster.execute_everywhere(1, Request::Delete, None).await;
        let read = cluster.send_request(0, namespaces[0], Request::Get);
        cluster.resume_node(0);
        assert_ne!(read.await, Reply::Value(Some(1)));
        cluster.wait_until_converged().await;
        assert_eq!(cluster.list_owned_namespaces(0), namespaces);
        cluster.execute_everywhere(0, Request::Get, None).await;
    }
}

#[tokio::test(start_paused = true)]
async fn partitioned_node_fails_over_once_in_each_direction() {
    for node_count in [3, 5] {
        for (can_send, can_receive) in [(false, false), (true, false), (false, true)] {
            let cluster = TestCluster::start(1, node_count).await;
            cluster.execute_everywhere(0, Request::Increment, Some(1)).await;
            let (namespace, takeover_count) =
                (cluster.list_owned_namespaces(0)[0], cluster.count_takeovers());
            for peer in list_peer_addresses(1..node_count) {
                if !can_send {
                    cluster.network.block_link(get_peer_address(0), peer);
                }
                if !can_receive {
                    cluster.network.block_link(peer, get_peer_address(0));
                }
            }
            assert!(wait_for_failover(&cluster, &[0], node_count).await <= 2 * SECOND);
            cluster.execute_everywhere(1, Request::Increment, Some(2)).await;
            assert_eq!(cluster.execute(0, namespace, Request::Get).await, Some(2));
            sleep(30 * SECOND).await;
            assert_eq!(cluster.count_takeovers(), takeover_count + 3, "{can_send} {can_receive}");
            cluster.network.heal();
            cluster.wait_until_converged().await;
            assert_eq!(cluster.count_takeovers(), takeover_count + 6);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn both_sides_of_a_partition_keep_each_namespace_available_without_competing() {
    for (node_count, minority_count) in [(2, 1), (5, 2), (8, 4)] {
        let cluster = TestCluster::start(1, node_count).await;
        cluster.network.partition(
            &list_peer_addresses(0..minority_count),
            &list_peer_addresses(minority_count..node_count),
        );
        sleep(20 * SECOND).await;
        let takeover_count = cluster.count_takeovers();
        sleep(30 * SECOND).await;
        assert_eq!(cluster.count_takeovers(), takeover_count);
        wait_for_failover(&cluster, &[], node_count).await;
        cluster.network.heal();
        cluster.wait_until_converged().await;
        cluster.execute_everywhere(0, Request::Increment, Some(1)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn one_broken_link_causes_no_takeover() {
    let cluster = TestCluster::start(1, 3).await;
    let takeover_count = cluster.count_takeovers();
    cluster.network.partition(&list_peer_addresses([0]), &list_peer_addresses([1]));
    sleep(30 * SECOND).await;
    cluster.execute_everywhere(0, Request::Get, None).await;
    assert_eq!(cluster.sum_statistic(|statistics| statistics.failures_declared_total), 0);
    assert_eq!(cluster.count_takeovers(), takeover_count);
}

#[tokio::test(start_paused = true)]
async fn lost_zone_fails_over_within_two_seconds() {
    for node_count in [3, 4, 9, 40] {
        let mut cluster = TestCluster::create(1, node_count as u16 * 3).await;
        cluster.configure_node = |index, config| config.zone = format!("zone{}", index % 3);
        cluster.start_nodes(0..node_count).await;
        cluster.execute_everywhere(1, Request::Increment, Some(1)).await;
        let zone: Vec<_> = (0..node_count).step_by(3).collect();
        zone.iter().for_each(|&index| cluster.kill_node(index));
        let duration = wait_for_failover(&cluster, &zone, node_count).await;
        assert!(duration <= 2 * SECOND, "{node_count} nodes: {duration:?}");
        cluster.execute_everywhere(1, Request::Get, Some(1)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn store_faults_cause_no_takeover() {
    let cluster = TestCluster::start(1, 5).await;
    let takeover_count = cluster.count_takeovers();
    for fault in
        [Fault::Unavailable, Fault::Timeout, Fault::Latency(SECOND), Fault::Latency(SECOND * 2 / 5)]
    {
        cluster.backend.set_faults([FaultRule::new(fault)]);
        sleep(60 * SECOND).await;
        cluster.backend.clear_faults();
        sleep(15 * SECOND).await;
        assert_eq!(cluster.count_takeovers(), takeover_count, "{fault:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn short_stalls_cause_no_takeover_and_long_ones_few() {
    let cluster = TestCluster::start(1, 5).await;
    for (stall_ms, takeover_limit) in [(350, 0), (1500, 30)] {
        let takeover_count = cluster.count_takeovers();
        for _ in 0..50 {
            cluster.pause_node(0);
            sleep(Duration::from_millis(stall_ms)).await;
            cluster.resume_node(0);
            sleep(Duration::from_millis(1500 + cluster.env.next_u64() % 1000)).await;
        }
        let new_count = cluster.count_takeovers() - takeover_count;
        println!("{new_count} takeovers after 50 stalls of {stall_ms} ms");
        assert!(new_count <= takeover_limit);
    }
}

#[tokio::test(start_paused = true)]
async fn node_that_dies_during_a_store_outage_fails_over_after_it() {
    let cluster = TestCluster::start(1, 4).await;
    cluster.start_store_outage();
    cluster.kill_node(0);
    sleep(30 * SECOND).await;
    cluster.backend.clear_faults();
    assert!(wait_for_failover(&cluster, &[0], 4).await <= 3 * SECOND);
}

#[tokio::test(start_paused = true)]
async fn node_that_alone_cannot_reach_the_store_gives_up_its_namespaces() {
    for fault in [Fault::Unavailable, Fault::Timeout] {
        let cluster = TestCluster::start(1, 3).await;
        cluster.execute_everywhere(0, Request::Increment, Some(1)).await;
        cluster.get_node(0).store_client.set_client_faults([FaultRule::new(fault)]);
        let duration = wait_for_failover(&cluster, &[0], 3).await;
        assert!(duration <= 8 * SECOND, "{duration:?}");
        cluster.execute_everywhere(0, Request::Increment, Some(2)).await;
        cluster.get_node(0).store_client.clear_faults();
        wait_until("the namespaces return", || cluster.list_owned_namespaces(0).len() == 3).await;
    }
}

#[tokio::test(start_paused = true)]
async fn whole_cluster_restarts_with_empty_disks() {
    for node_count in [1, 2, 3, 10] {
        for start_interval in [Duration::ZERO, 3 * SECOND] {
            let cluster = TestCluster::start(1, node_count).await;
            cluster.execute_everywhere(0, Request::Increment, Some(1)).await;
            let placement: Vec<_> =
                (0..node_count).map(|index| cluster.list_owned_namespaces(index)).collect();
            for index in 0..node_count {
                cluster.kill_node(index);
                cluster.remove_disk(index);
            }
            let start_time = Instant::now();
            for index in (0..node_count).rev() {
                cluster.start_node(index).await;
                sleep(start_interval).await;
            }
            cluster.execute_everywhere(0, Request::Get, Some(1)).await;
            println!(
                "{node_count} nodes, {start_interval:?} apart: served after {:?}",
                start_time.elapsed()
            );
            cluster.wait_until_converged().await;
            assert!(
                (0..node_count).map(|index| cluster.list_owned_namespaces(index)).eq(placement)
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn partitioned_owner_that_keeps_committing_fails_over_within_two_seconds() {
    let cases = [100, 0].into_iter().cycle().take(10).enumerate();
    for ((seed, commit_interval_ms), is_one_way) in
        cases.flat_map(|case| [(case, false), (case, true)])
    {
        let mut cluster = TestCluster::create(seed as u64, 9).await;
        cluster.engine_config.commit_interval = Duration::from_millis(commit_interval_ms).into();
        cluster.start_nodes(0..3).await;
        let namespaces = cluster.list_owned_namespaces(0);
        let write_continuously = async {
            loop {
                let send_write =
                    |&namespace| cluster.send_request(0, namespace, Request::Increment);
                let _writes: Vec<_> = namespaces.iter().map(send_write).collect();
                sleep(Duration::from_millis(5)).await;
            }
        };
        for peer in list_peer_addresses([1, 2]) {
            cluster.network.block_link(get_peer_address(0), peer);
            if !is_one_way {
                cluster.network.block_link(peer, get_peer_address(0));
            }
        }
        let duration = tokio::select! {
            biased;
            duration = wait_for_failover(&cluster, &[0], 3) => duration,
            () = write_continuously => unreachable!(),
        };
        println!("commit_interval {commit_interval_ms} ms: failover in {duration:?}");
        assert!(duration <= 2 * SECOND);
    }
}

#[tokio::test(start_paused = true)]
async fn node_that_was_isolated_replaces_its_failed_successor_within_two_seconds() {
    for seed in 0..5 {
        let cluster = TestCluster::start(seed, 4).await;
        let namespace = cluster.list_owned_namespaces(0)[0];
        cluster.network.partition(&list_peer_addresses([0]), &list_peer_addresses(1..4));
        sleep(3 * SECOND).await;
        cluster.network.heal();
        let is_owner = |index: &usize| cluster.list_owned_namespaces(*index).contains(&namespace);
        let successor = (1..4).find(is_owner).unwrap();
        cluster.kill_node(successor);
        let duration = wait_for_failover(&cluster, &[successor], 4).await;
        assert!(duration < 2 * SECOND, "seed {seed}: {duration:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn dead_entry_only_nodes_delay_no_failover() {
    for is_killed in [false, true] {
        let mut cluster = TestCluster::create(1, 9).await;
        cluster.configure_node = |index, config| config.entry_only = index >= 3;
        cluster.start_nodes(0..6).await;
        (3..6).for_each(|index| cluster.kill_node(index));
        sleep(10 * SECOND).await;
        match is_killed {
            true => cluster.kill_node(0),
            false => {
                cluster.network.partition(&list_peer_addresses([0]), &list_peer_addresses(1..6))
            }
        }
        let count_owned = |index| cluster.list_owned_namespaces(index).len();
        let duration = wait_until("the failover", || count_owned(1) + count_owned(2) == 9).await;
        assert!(duration <= 2 * SECOND, "is_killed: {is_killed}, {duration:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn storage_node_that_reaches_only_entry_only_nodes_takes_no_namespace() {
    let mut cluster = TestCluster::create(1, 9).await;
    cluster.configure_node = |index, config| config.entry_only = index >= 3;
    cluster.start_nodes(0..6).await;
    sleep(5 * SECOND).await;
    let takeover_count = cluster.get_node(0).cluster.get_statistics().takeovers_total;
    cluster.network.partition(&list_peer_addresses([0, 3, 4, 5]), &list_peer_addresses(1..3));
    sleep(30 * SECOND).await;
    assert_eq!(cluster.get_node(0).cluster.get_statistics().takeovers_total, takeover_count);
    assert_eq!(cluster.list_owned_namespaces(1).len() + cluster.list_owned_namespaces(2).len(), 9);
}

#[tokio::test(start_paused = true)]
async fn live_entry_only_nodes_do_not_delay_the_last_storage_node() {
    let mut cluster = TestCluster::create(1, 9).await;
    cluster.configure_node = |index, config| config.entry_only = index >= 3;
    cluster.start_nodes(0..6).await;
    cluster.kill_node(0);
    sleep(6 * SECOND).await;
    cluster.kill_node(1);
    let duration = wait_until("the failover", || cluster.list_owned_namespaces(2).len() == 9).await;
    assert!(duration <= 2 * SECOND, "{duration:?}");
}

#[tokio::test(start_paused = true)]
async fn node_that_reaches_only_an_entry_only_node_names_no_running_owner_as_unreachable() {
    let mut cluster = TestCluster::create(1, 18).await;
    cluster.configure_node = |index, config| config.entry_only = index == 10;
    cluster.start_nodes(0..11).await;
    sleep(5 * SECOND).await;
    cluster.network.partition(&list_peer_addresses([0, 10]), &list_peer_addresses(1..10));
    sleep(15 * SECOND).await;
    assert_eq!(cluster.get_node(0).cluster.get_statistics().takeover_errors_total, 0);
}

#[tokio::test(start_paused = true)]
async fn two_nodes_that_lose_each_other_keep_their_own_namespaces() {
    let cluster = TestCluster::start(1, 2).await;
    sleep(5 * SECOND).await;
    let takeover_count = cluster.count_takeovers();
    cluster.network.partition(&list_peer_addresses([0]), &list_peer_addresses([1]));
    for counter in 1..=10 {
        sleep(3 * SECOND).await;
        for index in 0..2 {
            let namespace = cluster.list_owned_namespaces(index)[0];
            let reply = cluster.send_request(index, namespace, Request::Increment).await;
            assert_eq!(reply, Reply::Value(Some(counter)));
        }
    }
    assert_eq!(cluster.count_takeovers(), takeover_count);
}

/// Known issue: journal/bugs/cut-off-nodes-take-namespaces.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a running owner counts as failed")]
async fn known_bug_owner_that_answers_slowly_counts_as_running_in_an_even_split() {
    let cluster = TestCluster::start(1, 2).await;
    sleep(5 * SECOND).await;
    let count_attempts =
        || cluster.sum_statistic(|each| each.takeovers_total + each.takeover_errors_total);
    let attempt_count = count_attempts();
    cluster.backend.set_latency(tierkv_store::Latency::Fixed(SECOND / 50));
    let delay = FaultRule::new(Fault::Latency(SECOND * 3 / 4)).with_key("nodes/");
    cluster.get_node(1).store_client.set_client_faults([delay]);
    cluster.network.partition(&list_peer_addresses([0]), &list_peer_addresses([1]));
    sleep(10 * SECOND).await;
    assert_eq!(count_attempts(), attempt_count, "a running owner counts as failed");
}
