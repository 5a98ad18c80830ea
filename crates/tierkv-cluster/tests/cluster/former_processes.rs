//! Processes that still run after they were replaced or forgotten.

use futures::future::join_all;
use tierkv_engine::read_head;
use tierkv_store::{Fault, Latency};
use tokio::time::{sleep, timeout};

use crate::client::{Reply, Request};
use crate::harness::{
    OPERATOR_INDEX, SECOND, TestCluster, get_peer_address, list_peer_addresses, wait_until,
};

/// Returns a cluster whose keys are written and cached, and a namespace of node 0.
pub async fn start_with_values(node_count: usize) -> (TestCluster, u16) {
    let cluster = TestCluster::start(1, node_count).await;
    cluster.execute_everywhere(0, Request::Increment, Some(1)).await;
    sleep(5 * SECOND).await;
    let namespace = cluster.list_owned_namespaces(0)[0];
    (cluster, namespace)
}

/// Cuts the first `node_count` nodes off from the store, the operator and all other nodes.
pub fn isolate_nodes(cluster: &TestCluster, node_count: usize) {
    let others = list_peer_addresses((node_count..20).chain([OPERATOR_INDEX]));
    cluster.network.partition(&list_peer_addresses(0..node_count), &others);
    (0..node_count).for_each(|index| cluster.cut_off_store(index));
}

/// Starts the first `node_count` nodes on other machines.
pub async fn replace_machines(cluster: &TestCluster, node_count: usize) {
    let replace_machine = async |index| {
        cluster.remove_disk(index);
        start_replacement(cluster, index).await;
    };
    join_all((0..node_count).map(replace_machine)).await;
}

async fn start_replacement(cluster: &TestCluster, index: usize) {
    let mut config = cluster.create_config(index);
    config.peer_address = get_peer_address(10 + index);
    cluster.try_start_node(index, config, 0).await.unwrap();
}

/// Rewrites the manifests of `namespace` as release 0.1.0 writes them.
fn remove_witness_process_ids(cluster: &TestCluster, namespace: u16) {
    cluster.rewrite_manifests(namespace, |manifest| manifest.witness_processes.clear());
}

#[tokio::test(start_paused = true)]
async fn replacements_do_not_take_over_from_processes_that_may_still_run() {
    for node_count in 1..=3 {
        let (cluster, namespace) = start_with_values(node_count).await;
        let former_nodes = cluster.list_running_nodes();
        isolate_nodes(&cluster, node_count);
        replace_machines(&cluster, node_count).await;
        sleep(20 * SECOND).await;
        let reply = cluster.follow_redirects(0, namespace, Request::Delete).await;
        assert!(cluster.is_value_served(&former_nodes[0], namespace).await);
        assert!(
            matches!(&reply, Reply::Unavailable(reason)
                if reason.contains("may still run: node0") && reason.contains("--former-processes")),
            "{node_count} nodes: {reply:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn paused_nodes_that_were_forgotten_do_not_confirm_each_other_in_an_outage() {
    let (cluster, namespace) = start_with_values(2).await;
    (0..2).for_each(|index| cluster.pause_node(index));
    for index in 0..2 {
        cluster.forget_node(index).await.unwrap();
    }
    cluster.start_node(2).await;
    cluster.execute(2, namespace, Request::Delete).await;
    cluster.start_store_outage();
    (0..2).for_each(|index| cluster.resume_node(index));
    for _ in 0..10 {
        assert!(!cluster.is_value_served(&cluster.get_node(0), namespace).await);
        sleep(SECOND / 2).await;
    }
}

#[tokio::test(start_paused = true)]
async fn witness_of_a_forgotten_owner_is_revoked_after_packet_loss() {
    let (cluster, namespace) = start_with_values(3).await;
    isolate_nodes(&cluster, 2);
    let store = cluster.backend.create_store(&cluster.env);
    let read_epoch = async || read_head(&store, namespace).await.unwrap().manifest.epoch;
    let former_epoch = read_epoch().await;
    cluster.backend.set_latency(Latency::Fixed(SECOND / 500));
    cluster.forget_node(0).await.unwrap();
    timeout(60 * SECOND, async { while read_epoch().await == former_epoch {} }).await.unwrap();
    sleep(SECOND * 2 / 5).await;
    cluster.network.heal();
    cluster.network.partition(&list_peer_addresses([0]), &list_peer_addresses([2]));
    cluster.network.block_link(get_peer_address(1), get_peer_address(2));
    wait_until("the takeover", || cluster.list_owned_namespaces(2).contains(&namespace)).await;
    cluster.execute(2, namespace, Request::Delete).await;
    assert!(!cluster.is_value_served(&cluster.get_node(0), namespace).await);
}

#[tokio::test(start_paused = true)]
async fn replacements_take_over_once_their_former_processes_are_forgotten() {
    for is_registration_lost in [false, true] {
        let (cluster, _) = start_with_values(2).await;
        (0..2).for_each(|index| cluster.destroy_machine(index));
        let node_ids = ["node0", "node1"];
        for node_id in node_ids.iter().filter(|_| is_registration_lost) {
            cluster.backend.write_object(&format!("nodes/{node_id}"), "torn");
        }
        replace_machines(&cluster, 2).await;
        sleep(20 * SECOND).await;
        assert_eq!(cluster.count_takeovers(), 0);
        cluster.forget_former_processes(2).await;
        cluster.execute_everywhere(0, Request::Get, Some(1)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn pause_of_one_node_in_an_outage_does_not_end_cached_reads() {
    let (cluster, _) = start_with_values(2).await;
    cluster.start_store_outage();
    cluster.pause_node(1);
    sleep(10 * SECOND).await;
    cluster.resume_node(1);
    cluster.execute_everywhere(0, Request::Get, Some(1)).await;
}

/// Known issue: journal/bugs/pause-in-outage-ends-cached-reads.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the cached read fails")]
async fn known_bug_pause_of_all_nodes_in_an_outage_does_not_end_cached_reads() {
    let (cluster, namespace) = start_with_values(3).await;
    cluster.start_store_outage();
    (0..3).for_each(|index| cluster.pause_node(index));
    sleep(60 * SECOND).await;
    (0..3).for_each(|index| cluster.resume_node(index));
    sleep(5 * SECOND).await;
    assert!(
        cluster.is_value_served(&cluster.get_node(0), namespace).await,
        "the cached read fails"
    );
}

#[tokio::test(start_paused = true)]
async fn repair_refuses_a_silent_node_that_has_not_stopped() {
    let (cluster, _) = start_with_values(1).await;
    isolate_nodes(&cluster, 1);
    let error = cluster.ensure_no_node_runs().await.unwrap_err();
    assert!(error.to_string().contains("node0"), "{error}");

    // The clean stop of a replacement says nothing about its predecessor.
    replace_machines(&cluster, 1).await;
    cluster.shut_down_node(0).await;
    let error = cluster.ensure_no_node_runs().await.unwrap_err();
    assert!(error.to_string().contains("a former process"), "{error}");
    cluster.forget_all_processes(0).await;
    cluster.ensure_no_node_runs().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn replacement_does_not_revoke_a_witness_that_is_named_only_by_its_node_id() {
    let (cluster, namespace) = start_with_values(3).await;
    let _former_nodes = cluster.list_running_nodes();
    isolate_nodes(&cluster, 3);
    remove_witness_process_ids(&cluster, namespace);
    replace_machines(&cluster, 3).await;
    sleep(20 * SECOND).await;
    assert_eq!(cluster.count_takeovers(), 0);
    cluster.forget_former_processes(3).await;
    assert_eq!(cluster.execute(0, namespace, Request::Get).await, Some(1));
}

#[tokio::test(start_paused = true)]
async fn node_that_stopped_cleanly_in_an_outage_needs_no_operator_after_a_reboot() {
    let (cluster, _) = start_with_values(1).await;
    cluster.start_store_outage();
    cluster.shut_down_node(0).await;
    cluster.backend.clear_faults();
    // A reboot keeps the files, and changes the IDs of the lock and the socket.
    cluster.get_disk(0).restore_snapshot(cluster.get_disk(0).take_snapshot());
    let mut config = cluster.create_config(0);
    config.peer_address = get_peer_address(10);
    cluster.try_start_node(0, config, 0).await.unwrap();
    cluster.execute_everywhere(0, Request::Get, Some(1)).await;
}

#[tokio::test(start_paused = true)]
async fn proof_of_an_exit_outlasts_a_start_whose_uploads_are_torn() {
    let (cluster, _) = start_with_values(1).await;
    cluster.kill_node(0);
    cluster.remove_disk(0);
    cluster.backend.set_faults([Fault::TornWrite { is_acknowledged: true }.into()]);
    cluster.try_start_node(0, cluster.create_config(0), 0).await.unwrap_err();
    cluster.backend.clear_faults();
    cluster.get_disk(0).release_lock();
    cluster.start_node(0).await;
    cluster.execute_everywhere(0, Request::Get, Some(1)).await;
}

#[tokio::test(start_paused = true)]
async fn proof_of_an_exit_outlasts_a_crash_loop() {
    let (cluster, _) = start_with_values(1).await;
    for _ in 0..100 {
        cluster.kill_node(0);
        cluster.remove_disk(0);
        cluster.start_node(0).await;
    }
    assert_eq!(cluster.get_node(0).cluster.get_statistics().takeovers_total, 0);
    cluster.execute_everywhere(0, Request::Get, Some(1)).await;
    assert_eq!(cluster.get_namespace_status(0, 0).epoch, Some(2));
}

#[tokio::test(start_paused = true)]
async fn predecessor_that_may_run_stays_on_record_after_a_crash_loop() {
    let (cluster, _) = start_with_values(1).await;
    isolate_nodes(&cluster, 1);
    replace_machines(&cluster, 1).await;
    // A registration lists at most 256 predecessors.
    for _ in 0..260 {
        cluster.kill_node(0);
        start_replacement(&cluster, 0).await;
    }
    cluster.shut_down_node(0).await;
    let error = cluster.ensure_no_node_runs().await.expect_err("the predecessor is dropped");
    assert!(error.to_string().contains("a former process"), "{error}");
    cluster.forget_former_processes(1).await;
    cluster.ensure_no_node_runs().await.unwrap();
}

/// Returns whether a former owner still answers after the replacements of all nodes have deleted its key.
async fn does_replaced_owner_answer_after_the_takeover() -> bool {
    let mut cluster = TestCluster::create(1, 9).await;
    cluster.configure_node = |_, config| config.outage_read_limit = 20 * SECOND;
    cluster.start_nodes(0..3).await;
    cluster.execute_everywhere(0, Request::Increment, Some(1)).await;
    sleep(5 * SECOND).await;
    let (former_owner, namespace) = (cluster.get_node(0), cluster.list_owned_namespaces(0)[0]);
    let _former_nodes = cluster.list_running_nodes();
    isolate_nodes(&cluster, 3);
    replace_machines(&cluster, 3).await;
    cluster.execute(0, namespace, Request::Delete).await;
    cluster.is_value_served(&former_owner, namespace).await
}

#[tokio::test(start_paused = true)]
async fn replacements_take_over_once_the_leases_of_their_former_processes_have_ended() {
    assert!(!does_replaced_owner_answer_after_the_takeover().await);
    if cfg!(debug_assertions) {
        tierkv_runtime::instrument::plant_bug(Some("superseded_without_lease_wait"));
        assert!(does_replaced_owner_answer_after_the_takeover().await);
    }
}
