//! The fault sequence of `tierkv check --scenario failover`, in which each fault follows the return of
//! the previous node, and overlaps the planned moves that this causes.

use std::time::Duration;

use futures::future::join_all;
use tierkv_store::Latency;
use tokio::time::{Instant, sleep, timeout};

use crate::client::{Reply, Request};
use crate::harness::{SECOND, TestCluster, list_peer_addresses};

const NODE_COUNT: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Kill,
    Pause,
    Isolate,
}

/// Keeps sending writes to every node that serves a namespace, also to a former owner.
async fn send_writes(cluster: &TestCluster) {
    loop {
        for index in (0..NODE_COUNT).filter(|index| cluster.is_running(*index)) {
            for namespace in cluster.list_owned_namespaces(index) {
                tokio::spawn(cluster.send_request(index, namespace, Request::Increment));
            }
        }
        sleep(Duration::from_millis(40)).await;
    }
}

/// Returns the time until other nodes have answered a write and a read in each namespace of node `failed_index`.
async fn measure_failover(cluster: &TestCluster, fault: Fault, failed_index: usize) -> Duration {
    let (namespaces, start_time) = (cluster.list_owned_namespaces(failed_index), Instant::now());
    let survivors = Vec::from_iter((0..NODE_COUNT).filter(|index| *index != failed_index));
    match fault {
        Fault::Kill => cluster.kill_node(failed_index),
        Fault::Pause => cluster.pause_node(failed_index),
        Fault::Isolate => (cluster.network).partition(
            &list_peer_addresses([failed_index]),
            &list_peer_addresses(survivors.clone()),
        ),
    }
    let is_served = async |namespace| {
        let is_owner = |index: &&usize| cluster.list_owned_namespaces(**index).contains(&namespace);
        let Some(&owner) = survivors.iter().find(is_owner) else { return false };
        matches!(cluster.send_request(owner, namespace, Request::Increment).await, Reply::Value(_))
            && matches!(cluster.send_request(owner, namespace, Request::Get).await, Reply::Value(_))
    };
    let wait_until_served = async |namespace| {
        while !is_served(namespace).await {
            sleep(Duration::from_millis(10)).await;
        }
    };
    let _ = timeout(30 * SECOND, join_all(namespaces.into_iter().map(wait_until_served))).await;
    let duration = start_time.elapsed();
    match fault {
        Fault::Kill => cluster.start_node(failed_index).await,
        Fault::Pause => cluster.resume_node(failed_index),
        Fault::Isolate => cluster.network.heal(),
    }
    duration
}

/// Returns the longest failover of a cluster under load. Each fault has a node, and a delay after the previous one.
async fn measure_longest_failover(
    cluster: &TestCluster,
    faults: impl IntoIterator<Item = (Duration, Fault, usize)>,
) -> Duration {
    let inject_faults = async {
        let mut longest = Duration::ZERO;
        for (delay, fault, index) in faults {
            sleep(delay).await;
            longest = longest.max(measure_failover(cluster, fault, index).await);
        }
        longest
    };
    tokio::select! {
        biased;
        longest = inject_faults => longest,
        () = send_writes(cluster) => unreachable!("the writes never end"),
    }
}

#[tokio::test(start_paused = true)]
async fn each_of_nine_consecutive_faults_fails_over_within_two_seconds() {
    for seed in 0..3 {
        let cluster = TestCluster::start(seed, NODE_COUNT).await;
        let faults = [Fault::Kill, Fault::Pause, Fault::Isolate].into_iter().flat_map(|fault| {
            [fault; 3].map(|fault| {
                let delay = 2 * SECOND + Duration::from_millis(cluster.env.next_u64() % 3000);
                (delay, fault, cluster.env.next_u64() as usize % NODE_COUNT)
            })
        });
        let longest = measure_longest_failover(&cluster, faults).await;
        assert!(longest <= 2 * SECOND, "seed {seed}: {longest:?}");
    }
}

/// Node 0 loses its namespaces three times, which lengthens its reclaim delay. Then their new owner fails.
async fn measure_failover_to_returned_node(fault: Fault) -> Duration {
    let cluster = TestCluster::start(1, NODE_COUNT).await;
    let namespace = cluster.list_owned_namespaces(0)[0];
    for _ in 0..3 {
        cluster.wait_until_converged().await;
        measure_failover(&cluster, Fault::Pause, 0).await;
    }
    let is_owner = |index: &usize| cluster.list_owned_namespaces(*index).contains(&namespace);
    let successor = (1..NODE_COUNT).find(is_owner).unwrap();
    measure_longest_failover(&cluster, [(SECOND / 2, fault, successor)]).await
}

#[tokio::test(start_paused = true)]
async fn node_that_has_just_lost_a_namespace_takes_it_over_within_two_seconds() {
    for fault in [Fault::Kill, Fault::Pause, Fault::Isolate] {
        let duration = measure_failover_to_returned_node(fault).await;
        assert!(duration <= 2 * SECOND, "{fault:?}: {duration:?}");
    }
    if cfg!(debug_assertions) {
        tierkv_runtime::instrument::plant_bug(Some("reclaim_delay_outlasts_contact"));
        assert!(measure_failover_to_returned_node(Fault::Pause).await > 3 * SECOND);
    }
}

/// Returns the time that a pause takes to fail over if each store request takes `latency_ms`.
async fn measure_failover_with_latency(latency_ms: u64) -> Duration {
    let cluster = TestCluster::start(1, NODE_COUNT).await;
    cluster.backend.set_latency(Latency::Fixed(Duration::from_millis(latency_ms)));
    measure_longest_failover(&cluster, [(2 * SECOND, Fault::Pause, 0)]).await
}

/// The detection takes 0.48 s, so a 15th request would exceed the limit.
#[tokio::test(start_paused = true)]
async fn failover_waits_for_at_most_fourteen_store_requests_in_sequence() {
    let duration = measure_failover_with_latency(105).await;
    assert!(duration <= 2 * SECOND, "{duration:?}");
}

/// Known issue: journal/bugs/second-failure-fails-over-late.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the failover took")]
async fn known_bug_failover_with_slow_store_requests_takes_at_most_two_seconds() {
    let duration = measure_failover_with_latency(150).await;
    assert!(duration <= 2 * SECOND, "the failover took {duration:?}");
}
