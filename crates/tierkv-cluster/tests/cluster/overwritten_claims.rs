//! A former owner's swap succeeds although a successor has claimed its namespace (M4).

use tierkv_format::id::{STREAM_MANIFEST_PREFIX, get_manifest_key};
use tierkv_store::{Fault, Latency};
use tokio::time::sleep;

use crate::client::{Reply, Request};
use crate::harness::{SECOND, TestCluster, list_peer_addresses, wait_until};

#[derive(Clone, Copy, Debug)]
struct Scenario {
    has_streams: bool,
    /// Whether the former owner reaches its witnesses after its swap.
    has_witnesses: bool,
    /// The store either ignores all conditions of the former owner, or holds the expected manifests again.
    is_condition_ignored: bool,
}

/// Returns a cluster whose keys are 2, and a namespace of node 0.
async fn start_idle_cluster(has_streams: bool) -> (TestCluster, u16) {
    let mut cluster = TestCluster::create(1, 9).await;
    cluster.engine_config.min_stream_namespace_count = if has_streams { 2 } else { usize::MAX };
    cluster.start_nodes(0..3).await;
    for counter in 1..=2 {
        cluster.execute_everywhere(0, Request::Increment, Some(counter)).await;
        sleep(5 * SECOND).await;
    }
    let namespace = cluster.list_owned_namespaces(0)[0];
    (cluster, namespace)
}

async fn replace_paused_owner(cluster: &TestCluster) {
    cluster.pause_node(0);
    cluster.network.partition(&list_peer_addresses([0]), &list_peer_addresses([1, 2]));
    let count_owned = |index| cluster.list_owned_namespaces(index).len();
    wait_until("the failover", || count_owned(1) + count_owned(2) == 9).await;
}

/// Returns the reply to the delete, after checking that the successor stays durable.
async fn delete_through_former_owner(scenario: Scenario) -> Reply {
    let (cluster, namespace) = start_idle_cluster(scenario.has_streams).await;
    let former_owner = cluster.get_node(0);
    let claim_sequence =
        former_owner.cluster.list_owned_namespaces()[0].get_published_sequence() + 1;
    let mut old_objects = cluster.copy_bucket();
    old_objects.retain(|(key, _)| match scenario.has_streams {
        true => key.starts_with(STREAM_MANIFEST_PREFIX) && key.contains("/manifest/"),
        false => *key == get_manifest_key(namespace, claim_sequence),
    });
    assert!(!old_objects.is_empty());

    replace_paused_owner(&cluster).await;
    if scenario.is_condition_ignored {
        former_owner.store_client.set_client_faults([Fault::IgnoreCondition.into()]);
    } else {
        old_objects.into_iter().for_each(|(key, bytes)| cluster.backend.write_object(&key, bytes));
    }
    // The log must be stored together with the swap. While it is not, any round can fence the owner.
    cluster.backend.set_latency(Latency::Fixed(SECOND / 50));
    let get_swap_count = || former_owner.engine.get_statistics().swaps_total;
    let (swap_count, delete) =
        (get_swap_count(), cluster.send_request(0, namespace, Request::Delete));
    cluster.resume_node(0);
    // Before the swap, any other round would fence the former owner.
    wait_until("the swap", || get_swap_count() > swap_count).await;
    if scenario.has_witnesses {
        cluster.network.heal();
    }
    let reply = delete.await;
    former_owner.store_client.set_client_faults([]);

    cluster.network.heal();
    let counter = cluster.execute(1, namespace, Request::Increment).await;
    cluster.wait_until_converged().await;
    for index in 0..3 {
        cluster.kill_node(index);
    }
    cluster.start_nodes(0..3).await;
    assert_eq!(cluster.execute(0, namespace, Request::Get).await, counter, "{scenario:?}");
    reply
}

async fn check_scenarios(is_condition_ignored: bool, expected: Reply) {
    for has_streams in [false, true] {
        for has_witnesses in [false, true] {
            let scenario = Scenario { has_streams, has_witnesses, is_condition_ignored };
            let reply = delete_through_former_owner(scenario).await;
            assert_eq!(reply, expected, "{scenario:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn former_owner_acknowledges_nothing_if_the_store_ignores_a_condition() {
    check_scenarios(true, Reply::Indeterminate).await;
}

#[tokio::test(start_paused = true)]
async fn former_owner_acknowledges_nothing_if_an_old_manifest_replaces_the_claim() {
    check_scenarios(false, Reply::Indeterminate).await;
}

#[cfg(debug_assertions)]
#[tokio::test(start_paused = true)]
async fn delete_is_acknowledged_without_the_confirmation_of_commits() {
    tierkv_runtime::instrument::plant_bug(Some("no_commit_confirmation"));
    for is_condition_ignored in [false, true] {
        check_scenarios(is_condition_ignored, Reply::Value(None)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn owner_commits_while_its_witness_is_silent() {
    let cluster = TestCluster::start(1, 2).await;
    cluster.backend.set_latency(Latency::Fixed(SECOND / 50));
    for counter in 1..=3 {
        cluster.execute_everywhere(0, Request::Increment, Some(counter)).await;
    }
    let namespace = cluster.list_owned_namespaces(0)[0];
    cluster.pause_node(1);
    for counter in 4..=40 {
        let write = cluster.send_request(0, namespace, Request::Increment);
        assert_eq!(tokio::time::timeout(SECOND / 2, write).await, Ok(Reply::Value(Some(counter))));
    }
}
