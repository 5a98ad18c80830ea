use std::time::Duration;

use tierkv_cluster::{ClusterConfig, ClusterError, NetworkFaults, NodeState};
use tierkv_store::{Fault, FaultRule, StoreError};
use tokio::time::{sleep, timeout};

use crate::client::{Reply, Request};
use crate::harness::{SECOND, TestCluster, get_peer_address, wait_until};

#[tokio::test(start_paused = true)]
async fn nodes_that_start_in_any_order_share_all_slots_evenly() {
    for seed in 0..5 {
        let cluster = TestCluster::create(seed, 12).await;
        let start_later = |index| {
            let cluster = &cluster;
            async move {
                sleep(Duration::from_millis(cluster.env.next_u64() % 2000)).await;
                cluster.start_node(index).await;
            }
        };
        futures::future::join_all((0..4).map(start_later)).await;
        cluster.wait_until_converged().await;
        for index in 0..4 {
            assert_eq!(cluster.list_owned_namespaces(index).len(), 3);
            assert!(cluster.get_node(index).cluster.is_ready());
            let topology = cluster.get_node(index).cluster.get_topology();
            assert!(topology.ranges.iter().flat_map(|range| range.slots.clone()).eq(0..16384));
        }
        cluster.execute_everywhere(0, Request::Increment, Some(1)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn cluster_forms_on_a_faulty_store_and_network() {
    let cluster = TestCluster::create(1, 12).await;
    let faults = [
        Fault::LostAck,
        Fault::TornWrite { is_acknowledged: true },
        Fault::FlipDownload,
        Fault::Unavailable,
    ];
    cluster.backend.set_faults(faults.map(|fault| FaultRule::new(fault).with_probability(0.05)));
    cluster.network.set_faults(NetworkFaults {
        jitter: Duration::from_millis(5),
        loss_probability: 0.1,
        duplicate_probability: 0.1,
        bit_flip_probability: 0.05,
        ..NetworkFaults::default()
    });
    cluster.start_nodes(0..4).await;
    cluster.execute_everywhere(0, Request::Get, None).await;
    assert!(cluster.sum_statistic(|statistics| statistics.messages_rejected_total) > 0);
}

#[tokio::test(start_paused = true)]
async fn node_id_is_bound_to_its_address_until_a_clean_shutdown_or_forget() {
    let cluster = TestCluster::start(1, 3).await;
    let move_node = |index: usize, new_index: usize| {
        let config =
            ClusterConfig { node_id: format!("node{index}"), ..cluster.create_config(new_index) };
        cluster.remove_disk(new_index);
        cluster.try_start_node(new_index, config, 0)
    };
    assert!(matches!(move_node(0, 10).await, Err(ClusterError::NodeIsRunning { .. })));
    assert!(matches!(cluster.forget_node(0).await, Err(ClusterError::NodeIsRunning { .. })));
    assert!(matches!(cluster.forget_node(7).await, Err(ClusterError::UnknownNode(_))));
    cluster.kill_node(0);
    assert!(matches!(move_node(0, 10).await, Err(ClusterError::DuplicateNodeId { .. })));
    cluster.forget_node(0).await.unwrap();
    move_node(0, 10).await.unwrap();
    cluster.wait_until_converged().await;
    cluster.shut_down_node(1).await;
    move_node(1, 11).await.unwrap();
    cluster.wait_until_converged().await;
}

#[tokio::test(start_paused = true)]
async fn invalid_configuration_is_refused() {
    let cluster = TestCluster::create(1, 1).await;
    let peer_address = get_peer_address(0);
    for config in [
        ClusterConfig::new("../cluster", "host:7000", peer_address),
        ClusterConfig::new("n".repeat(65), "host:7000", peer_address),
        ClusterConfig::new("node0", "host\r\n:7000", peer_address),
        ClusterConfig::new("node0", "host", peer_address),
        ClusterConfig::new("node0", "host:7000", ([0, 0, 0, 0], 8000).into()),
    ] {
        cluster.remove_disk(0);
        assert!(matches!(
            cluster.try_start_node(0, config, 0).await,
            Err(ClusterError::InvalidConfig(_))
        ));
    }
    assert!(cluster.backend.list_keys("nodes/").is_empty());
}

#[tokio::test(start_paused = true)]
async fn replaced_process_answers_no_read_and_stops() {
    for node_count in [1, 3] {
        let mut cluster = TestCluster::create(1, node_count as u16 * 3).await;
        cluster.configure_node = |_, config| config.presume_exit = true;
        cluster.start_nodes(0..node_count).await;
        let namespace = cluster.list_owned_namespaces(0)[0];
        cluster.execute(0, namespace, Request::Increment).await;
        cluster.pause_node(0);
        let (old_node, old_read) =
            (cluster.get_node(0), cluster.send_request(0, namespace, Request::Get));
        cluster.remove_disk(0);
        cluster.start_node(0).await;
        cluster.execute(0, namespace, Request::Delete).await;

        old_node.process.set_state(crate::process::RunState::Running);
        assert!(!matches!(old_read.await, Reply::Value(_)));
        let error = timeout(3 * SECOND, old_node.cluster.wait_for_fatal_error()).await.unwrap();
        assert!(matches!(error, ClusterError::Superseded(_)));
    }
}

#[tokio::test(start_paused = true)]
async fn damaged_or_deleted_registration_is_written_again() {
    let cluster = TestCluster::start(1, 2).await;
    cluster.backend.corrupt_object("nodes/node0", 20);
    cluster.backend.remove_object("nodes/node1");
    sleep(5 * SECOND).await;
    cluster.start_nodes([2]).await;
    assert!(matches!(cluster.forget_node(0).await, Err(ClusterError::NodeIsRunning { .. })));
    assert!(matches!(cluster.forget_node(1).await, Err(ClusterError::NodeIsRunning { .. })));
}

#[tokio::test(start_paused = true)]
async fn forget_unblocks_namespaces_whose_owner_and_witness_are_gone() {
    let cluster = TestCluster::start(1, 4).await;
    cluster.execute_everywhere(0, Request::Increment, Some(1)).await;
    let namespace = cluster.list_owned_namespaces(0)[0];
    let witnesses = cluster.list_witnesses(0);
    for index in [0, witnesses[0], witnesses[1]] {
        cluster.kill_node(index);
    }
    cluster.start_node(4).await;
    sleep(10 * SECOND).await;
    let reply = cluster.follow_redirects(4, namespace, Request::Get).await;
    assert!(
        matches!(&reply, Reply::Unavailable(reason) if reason.contains("node forget")),
        "{reply:?}"
    );

    for index in [witnesses[0], witnesses[1]] {
        cluster.forget_node(index).await.unwrap();
    }
    cluster.execute_everywhere(4, Request::Get, Some(1)).await;
    wait_until("the forgotten nodes leave the topology", || {
        let nodes = cluster.get_node(4).cluster.get_topology().nodes;
        nodes.len() == 3 && nodes.iter().all(|node| node.state == NodeState::Active)
    })
    .await;
}

/// `Node::start` retries only this kind of error.
#[tokio::test(start_paused = true)]
async fn registration_that_is_damaged_in_transit_counts_as_an_outage() {
    for fault in [Fault::FlipDownload, Fault::FlipUpload { is_acknowledged: true }] {
        let cluster = TestCluster::start(1, 1).await;
        cluster.shut_down_node(0).await;
        sleep(SECOND).await;
        cluster.backend.set_faults([FaultRule::new(fault).with_key("nodes/")]);
        let result = cluster.try_start_node(0, cluster.create_config(0), 0).await;
        assert!(
            matches!(result, Err(ClusterError::Store(StoreError::Unavailable { .. }))),
            "{fault:?}: {result:?}"
        );
        cluster.backend.set_faults([]);
        sleep(SECOND).await;
        cluster.start_node(0).await;
        cluster.wait_until_converged().await;
    }
}
