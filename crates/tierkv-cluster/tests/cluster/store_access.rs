//! Store faults under a write load, for one node and for all.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tierkv_cluster::NodeState;
use tierkv_store::{Fault, FaultRule, Method};
use tokio::time::{Instant, sleep};

use crate::client::{Reply, Request};
use crate::harness::{SECOND, TestCluster, TestNode, wait_until};

/// Runs `future` while each of `node_indexes` gets a write for one of its namespaces every 50 ms.
async fn run_with_writes<T>(
    cluster: &TestCluster,
    node_indexes: std::ops::Range<usize>,
    future: impl Future<Output = T>,
) -> T {
    let write_continuously = async {
        loop {
            let send_write = |index| {
                let namespace = *cluster.list_owned_namespaces(index).first()?;
                Some(cluster.send_request(index, namespace, Request::Increment))
            };
            let _writes: Vec<_> = node_indexes.clone().filter_map(send_write).collect();
            sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::select! {
        biased;
        output = future => output,
        () = write_continuously => unreachable!(),
    }
}

#[tokio::test(start_paused = true)]
async fn node_that_alone_cannot_write_to_the_store_fails_over_within_two_seconds() {
    let rules = [Fault::Unavailable, Fault::Timeout, Fault::Denied]
        .into_iter()
        .flat_map(|fault| [FaultRule::new(fault), FaultRule::new(fault).with_method(Method::Put)]);
    let cases = rules.flat_map(|rule| [2, 3, 5, 10].map(|node_count| (rule.clone(), node_count)));
    let mut durations = Vec::new();
    for (seed, (rule, node_count)) in cases.enumerate() {
        let cluster = TestCluster::create(seed as u64, 8 * node_count as u16).await;
        cluster.start_nodes(0..node_count).await;
        let (namespaces, takeover_count) =
            (cluster.list_owned_namespaces(0), cluster.count_takeovers());
        cluster.get_node(0).store_client.set_client_faults([rule.clone()]);
        let start_time = Instant::now();
        let write_to_successor = async |&namespace| loop {
            let is_owner =
                |index: &usize| cluster.list_owned_namespaces(*index).contains(&namespace);
            if let Some(index) = (1..node_count).find(is_owner) {
                return cluster.send_request(index, namespace, Request::Increment).await;
            }
            assert!(start_time.elapsed() < 10 * SECOND, "no failover under {rule:?}");
            sleep(Duration::from_millis(10)).await;
        };
        let writes = join_all(namespaces.iter().map(write_to_successor));
        let replies = run_with_writes(&cluster, 0..1, writes).await;
        durations.push(start_time.elapsed());
        assert!(replies.iter().all(|reply| matches!(reply, Reply::Value(_))), "{replies:?}");

        sleep(30 * SECOND).await;
        assert_eq!(cluster.count_takeovers(), takeover_count + 8, "{rule:?}");
        cluster.get_node(0).store_client.clear_faults();
        sleep(10 * SECOND).await;
        assert_eq!(cluster.list_owned_namespaces(0), namespaces);
    }
    durations.sort();
    println!("failover times: {durations:?}");
    assert!(durations.iter().all(|duration| *duration <= 2 * SECOND));
}

#[tokio::test(start_paused = true)]
async fn faults_that_all_nodes_share_cause_no_takeover_under_load() {
    let faults = [
        Fault::Unavailable,
        Fault::Timeout,
        Fault::Latency(SECOND * 3 / 10),
        Fault::Latency(2 * SECOND),
    ];
    for node_count in [2, 5] {
        let cluster = TestCluster::start(1, node_count).await;
        let takeover_count = cluster.count_takeovers();
        for (fault, probability) in faults
            .into_iter()
            .flat_map(|fault| [1.0, 0.7, 0.3].map(|probability| (fault, probability)))
        {
            let rule = FaultRule::new(fault).with_probability(probability);
            for rule in [rule.clone(), rule.with_method(Method::Put)] {
                // The starts and ends of outages are when nodes see different things.
                let repeat_fault = async {
                    for duration_ms in [300, 700, 1100, 10_000] {
                        cluster.backend.set_faults([rule.clone()]);
                        sleep(Duration::from_millis(duration_ms)).await;
                        cluster.backend.clear_faults();
                        sleep(SECOND).await;
                    }
                };
                run_with_writes(&cluster, 0..node_count, repeat_fault).await;
                assert_eq!(cluster.count_takeovers(), takeover_count, "{rule:?}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn node_whose_store_access_flaps_stops_getting_namespaces_back() {
    let cluster = TestCluster::start(1, 3).await;
    let (takeover_count, node) = (cluster.count_takeovers(), cluster.get_node(0));
    let flap = async {
        for _ in 0..30 {
            node.store_client.set_client_faults([FaultRule::new(Fault::Unavailable)]);
            sleep(4 * SECOND).await;
            node.store_client.clear_faults();
            sleep(4 * SECOND).await;
        }
    };
    run_with_writes(&cluster, 0..1, flap).await;
    let new_count = cluster.count_takeovers() - takeover_count;
    assert!((3..=18).contains(&new_count), "{new_count} takeovers");
}

#[tokio::test(start_paused = true)]
async fn zone_that_loses_the_store_fails_over_within_six_seconds() {
    let mut cluster = TestCluster::create(1, 54).await;
    cluster.configure_node = |index, config| config.zone = format!("zone{}", index / 6);
    cluster.start_nodes(0..18).await;
    (0..6).for_each(|index| cluster.cut_off_store(index));
    let count_owned =
        || (6..18).map(|index| cluster.list_owned_namespaces(index).len()).sum::<usize>();
    let failover = wait_until("the failover", || count_owned() == 54);
    let duration = run_with_writes(&cluster, 0..6, failover).await;
    println!("failover time: {duration:?}");
    assert!(duration <= 6 * SECOND);
}

#[tokio::test(start_paused = true)]
async fn majority_that_loses_the_store_fails_over() {
    // The last node is entry-only in the first case.
    for (node_count, lost_count, limit_seconds) in [(4, 2, 6), (4, 3, 8), (9, 6, 30)] {
        let mut cluster = TestCluster::create(1, 18).await;
        if lost_count == 2 {
            cluster.configure_node = |index, config| config.entry_only = index == 3;
        }
        cluster.start_nodes(0..node_count).await;
        (0..lost_count).for_each(|index| cluster.cut_off_store(index));
        let count_owned = |index| cluster.list_owned_namespaces(index).len();
        let failover = wait_until("the failover", || {
            (lost_count..node_count).map(count_owned).sum::<usize>() == 18
        });
        let duration = run_with_writes(&cluster, 0..lost_count, failover).await;
        assert!(
            duration <= limit_seconds * SECOND,
            "{lost_count} of {node_count} nodes: {duration:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn store_that_fails_most_requests_of_every_node_is_lost_to_none() {
    let cluster = TestCluster::start(1, 12).await;
    let has_lost_store = |node: &Arc<TestNode>| {
        node.cluster
            .get_topology()
            .nodes
            .iter()
            .any(|node| node.state == NodeState::StoreUnreachable)
    };
    for probability in [0.8, 0.9, 0.97] {
        let rule = FaultRule::new(Fault::Unavailable).with_probability(probability);
        cluster.backend.set_faults([rule]);
        for _ in 0..300 {
            run_with_writes(&cluster, 0..12, sleep(SECOND / 10)).await;
            assert!(!cluster.list_running_nodes().iter().any(has_lost_store), "{probability}");
        }
    }
}
