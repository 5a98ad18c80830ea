//! Seeded sequences of faults under load. No read may be stale, and the cluster must then converge.
//!
//! `TIERKV_TEST_SEEDS=FIRST..END` selects other seeds.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use tierkv_cluster::NetworkFaults;
use tierkv_store::{Fault, FaultRule};
use tokio::time::{sleep, timeout};

use crate::client::{Reply, Request};
use crate::harness::{SECOND, TestCluster, get_peer_address, list_peer_addresses};
use crate::process::RunState;

const NAMESPACE_COUNT: u16 = 4;

fn draw_below(cluster: &TestCluster, limit: usize) -> usize {
    cluster.env.next_u64() as usize % limit
}

/// Sends requests to random nodes, paused ones included, and returns the number of values received.
async fn run_client(
    cluster: &TestCluster,
    node_count: usize,
    highest_values: &[Cell<u64>],
    is_finished: &Cell<bool>,
) -> usize {
    let mut value_count = 0;
    while !is_finished.get() {
        let namespace = draw_below(cluster, NAMESPACE_COUNT.into());
        let request = [Request::Increment, Request::Get, Request::Get][draw_below(cluster, 3)];
        let index = draw_below(cluster, node_count);
        let floor =
            highest_values[namespace].get() + u64::from(matches!(request, Request::Increment));
        if cluster.find_node(index).is_some()
            && let Ok(Reply::Value(value)) =
                timeout(4 * SECOND, cluster.follow_redirects(index, namespace as u16, request))
                    .await
        {
            let value = value.unwrap_or(0);
            assert!(
                value >= floor,
                "{request:?} on namespace {namespace} gave {value}, below {floor}"
            );
            highest_values[namespace].set(highest_values[namespace].get().max(value));
            value_count += 1;
        }
        sleep(Duration::from_millis(draw_below(cluster, 100) as u64)).await;
    }
    value_count
}

fn clear_faults(cluster: &TestCluster, node_count: usize) {
    cluster.network.heal();
    cluster.network.set_faults(NetworkFaults::default());
    cluster.backend.clear_faults();
    for node in (0..node_count).filter_map(|index| cluster.find_node(index)) {
        node.store_client.clear_faults();
        node.process.set_state(RunState::Running);
    }
}

async fn inject_fault(cluster: &TestCluster, node_count: usize) {
    let index = draw_below(cluster, node_count);
    let Some(node) = cluster.find_node(index) else {
        // The start fails during a store outage.
        if cluster.try_start_node(index, cluster.create_config(index), 0).await.is_err() {
            cluster.get_disk(index).release_lock();
        }
        return;
    };
    let store_faults = [
        Fault::Unavailable,
        Fault::Timeout,
        Fault::LostAck,
        Fault::DelayedApply(2 * SECOND),
        Fault::Latency(SECOND),
        Fault::TornWrite { is_acknowledged: true },
    ];
    let store_fault = FaultRule::new(store_faults[draw_below(cluster, store_faults.len())])
        .with_probability([0.3, 1.0][draw_below(cluster, 2)]);
    match draw_below(cluster, 13) {
        0 => cluster.kill_node(index),
        1 => {
            cluster.kill_node(index);
            cluster.remove_disk(index);
        }
        2 if cluster.is_running(index) => cluster.shut_down_node(index).await,
        2..=4 if cluster.is_running(index) => cluster.pause_node(index),
        2..=4 => cluster.resume_node(index),
        5 => {
            let (left, right): (Vec<_>, Vec<_>) =
                (0..node_count).partition(|_| draw_below(cluster, 2) == 0);
            cluster.network.partition(&list_peer_addresses(left), &list_peer_addresses(right));
        }
        6 => cluster
            .network
            .block_link(get_peer_address(index), get_peer_address(draw_below(cluster, node_count))),
        7 => cluster.network.set_faults(NetworkFaults {
            jitter: Duration::from_millis(draw_below(cluster, 300) as u64),
            loss_probability: 0.2,
            duplicate_probability: 0.2,
            ..NetworkFaults::default()
        }),
        8 => node.store_client.set_client_faults([store_fault]),
        9 => cluster.backend.set_faults([store_fault]),
        _ => clear_faults(cluster, node_count),
    }
}

async fn run_seed(seed: u64, has_mixed_witness_counts: bool) {
    let mut cluster = TestCluster::create(seed, NAMESPACE_COUNT).await;
    if seed.is_multiple_of(3) {
        cluster.configure_node = |index, config| config.zone = format!("zone{}", index % 3);
    }
    if has_mixed_witness_counts {
        cluster.configure_node = |index, config| config.witness_count = 2 + index % 2;
    }
    let node_count = 1 + draw_below(&cluster, 7);
    cluster.start_nodes(0..node_count).await;
    let (highest_values, is_finished) =
        (vec![Cell::new(0); NAMESPACE_COUNT.into()], Cell::new(false));
    let inject_faults = async {
        for _ in 0..30 {
            sleep(Duration::from_millis(draw_below(&cluster, 2000) as u64)).await;
            inject_fault(&cluster, node_count).await;
        }
        clear_faults(&cluster, node_count);
        sleep(10 * SECOND).await;
        for index in (0..node_count).filter(|&index| cluster.find_node(index).is_none()) {
            cluster.start_node(index).await;
        }
        // A node that failed repeatedly gets its namespaces back after up to a minute.
        sleep(30 * SECOND).await;
        // A node that loses both its registration and its disk cannot prove its predecessor's exit.
        let statuses = cluster
            .list_running_nodes()
            .into_iter()
            .flat_map(|node| node.cluster.get_status().namespaces);
        if statuses
            .flat_map(|status| status.error)
            .any(|error| error.contains("--former-processes"))
        {
            assert!(cluster.backend.get_statistics().fault_counts.contains_key("torn_write"));
            cluster.forget_former_processes(node_count).await;
        }
        cluster.wait_until_converged().await;
        is_finished.set(true);
    };
    let clients =
        join_all((0..8).map(|_| run_client(&cluster, node_count, &highest_values, &is_finished)));
    let (value_counts, ()) = tokio::join!(biased; clients, inject_faults);
    assert!(value_counts.iter().all(|&count| count > 0));
    for (namespace, highest_value) in (0..).zip(&highest_values) {
        assert!(
            cluster.execute(0, namespace, Request::Increment).await > Some(highest_value.get())
        );
    }
}

#[test]
fn no_read_is_stale_under_random_faults() {
    let seeds = std::env::var("TIERKV_TEST_SEEDS").unwrap_or("0..20".into());
    let (first_seed, end_seed) = seeds.split_once("..").expect("TIERKV_TEST_SEEDS is FIRST..END");
    for seed in first_seed.parse().unwrap()..end_seed.parse().unwrap() {
        for has_mixed_witness_counts in [false].into_iter().chain((seed % 5 == 0).then_some(true)) {
            println!("seed {seed}, mixed witness counts: {has_mixed_witness_counts}");
            let runtime = tokio::runtime::Builder::new_current_thread()
                .enable_time()
                .start_paused(true)
                .build();
            runtime.unwrap().block_on(run_seed(seed, has_mixed_witness_counts));
        }
    }
}
