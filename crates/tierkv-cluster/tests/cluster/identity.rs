//! Replaced processes, copies of the bucket, replayed datagrams and the operator's checks.

use futures::future::join_all;
use tierkv_cluster::{ClusterConfig, ClusterError, ExitPolicy, Route, upgrade_cluster};
use tierkv_engine::initialize_cluster;
use tierkv_format::FeatureSet;
use tierkv_store::{Fault, FaultRule, Method, Priority};
use tokio::time::{Instant, sleep, timeout};

use crate::client::{Reply, Request};
use crate::harness::{
    OPERATOR_INDEX, SECOND, TestCluster, list_peer_addresses, parse_node_index, wait_until,
};

async fn restart_on_new_machines(cluster: &TestCluster, node_count: usize, returning_count: usize) {
    cluster.execute_everywhere(0, Request::Increment, Some(1)).await;
    (0..node_count).for_each(|index| cluster.destroy_machine(index));
    join_all((0..returning_count).map(|index| cluster.start_node(index))).await;
}

#[tokio::test(start_paused = true)]
async fn all_namespaces_share_one_wait_after_a_restart_on_new_machines() {
    let mut cluster = TestCluster::create(1, 600).await;
    cluster.configure_node = |_, config| config.presume_exit = true;
    cluster.start_nodes(0..2).await;
    restart_on_new_machines(&cluster, 2, 2).await;
    let count_served = || cluster.sum_statistic(|statistics| statistics.owned_namespaces);
    assert!(wait_until("the first activation", || count_served() > 0).await >= SECOND * 7 / 2);
    assert!(wait_until("the last activation", || count_served() == 600).await < SECOND * 7 / 2);
}

#[tokio::test(start_paused = true)]
async fn status_names_the_node_that_must_return_or_be_forgotten() {
    let mut cluster = TestCluster::create(1, 9).await;
    cluster.configure_node = |_, config| config.presume_exit = true;
    cluster.start_nodes(0..3).await;
    restart_on_new_machines(&cluster, 3, 2).await;
    sleep(20 * SECOND).await;
    for namespace in 0..cluster.record.namespace_count {
        let error =
            (0..2).find_map(|index| cluster.get_namespace_status(index, namespace).error).unwrap();
        assert!(error.contains("unreachable: node2;") && error.contains("node forget"), "{error}");
    }
    cluster.forget_node(2).await.unwrap();
    cluster.execute_everywhere(0, Request::Get, Some(1)).await;
}

#[tokio::test(start_paused = true)]
async fn forgotten_owner_stays_revoked_when_its_node_id_is_used_again() {
    let cluster = TestCluster::start(1, 3).await;
    let namespace = cluster.list_owned_namespaces(0)[0];
    cluster.execute(0, namespace, Request::Increment).await;
    (0..3).for_each(|index| cluster.kill_node(index));
    cluster.remove_disk(0);
    cluster.forget_node(0).await.unwrap();
    cluster.start_node(0).await;
    assert_eq!(cluster.execute(0, namespace, Request::Get).await, Some(1));
}

#[tokio::test(start_paused = true)]
async fn nodes_on_a_copy_of_the_bucket_stay_separate() {
    for features in [FeatureSet::EMPTY, FeatureSet::STABLE] {
        let production = TestCluster::create_with_features(1, 9, features).await;
        production.start_nodes(0..3).await;
        production.execute_everywhere(0, Request::Increment, Some(1)).await;
        let mut copy = TestCluster::create(2, 9).await;
        copy.record = production.record.clone();
        copy.restore_bucket(production.copy_bucket());
        // The copy's operator does not reach production, but its nodes do.
        copy.forget_node(0).await.unwrap();
        copy.network = production.network.clone();
        production.execute_everywhere(0, Request::Delete, None).await;
        let takeover_count = production.count_takeovers();

        copy.start_node(10).await;
        sleep(5 * SECOND).await;
        let topology = copy.get_node(10).cluster.get_topology();
        assert!(topology.nodes.iter().all(|node| node.is_live == node.is_local));
        assert!(topology.ranges.iter().all(|range| topology.nodes[range.node_index].is_local));
        for namespace in 0..9 {
            let reply = copy.send_request(10, namespace, Request::Delete).await;
            assert!(!matches!(reply, Reply::Moved(_)), "{reply:?}");
        }
        let config = ClusterConfig { node_id: "node0".into(), ..copy.create_config(11) };
        copy.try_start_node(11, config, 0).await.unwrap();
        for _ in 0..30 {
            sleep(SECOND).await;
            production.execute_everywhere(0, Request::Get, None).await;
        }
        assert!(copy.count_takeovers() > 0);
        assert!(production.sum_statistic(|statistics| statistics.messages_foreign_total) > 0);
        assert_eq!(production.count_takeovers(), takeover_count);
        for node in production.list_running_nodes() {
            let members = node.cluster.get_topology().nodes;
            assert!(members.iter().map(|member| member.peer_address).eq(list_peer_addresses(0..3)));
        }
    }
}

/// The second node of the copy knows the first, and relays the records of the original's nodes.
#[tokio::test(start_paused = true)]
async fn nodes_on_a_copy_of_the_bucket_never_route_to_the_original() {
    let configurations: [fn(usize, &mut ClusterConfig); 2] =
        [|_, _| {}, |_, config| config.entry_only = true];
    for configure_node in configurations {
        let production = TestCluster::start(1, 3).await;
        let mut copy = TestCluster::create(2, 9).await;
        (copy.record, copy.network) = (production.record.clone(), production.network.clone());
        copy.configure_node = configure_node;
        copy.restore_bucket(production.copy_bucket());
        join_all([10, 11].map(|index| copy.start_node(index))).await;
        let list_live_nodes = |index| {
            let nodes = copy.get_node(index).cluster.get_topology().nodes.into_iter();
            Vec::from_iter(nodes.filter(|node| node.is_live).map(|node| node.node_id))
        };
        for _ in 0..500 {
            for node in copy.list_running_nodes() {
                let topology = node.cluster.get_topology();
                let mut owners =
                    topology.ranges.iter().map(|range| &topology.nodes[range.node_index]);
                assert!(owners.all(|owner| parse_node_index(&owner.node_id) >= 10));
                for route in (0..9).map(|namespace| node.worker.get_route(namespace)) {
                    assert!(
                        !matches!(route, Route::Moved(peer) if parse_node_index(&peer.address) < 10)
                    );
                }
            }
            sleep(SECOND / 50).await;
        }
        assert_eq!([10, 11].map(list_live_nodes), [["node10", "node11"]; 2]);
    }
}

#[tokio::test(start_paused = true)]
async fn node_that_starts_behind_a_broken_link_routes_across_it() {
    let mut cluster = TestCluster::create(1, 9).await;
    cluster.configure_node = |index, config| config.entry_only = index == 3;
    cluster.start_nodes(0..3).await;
    cluster.network.partition(&list_peer_addresses([3]), &list_peer_addresses([0]));
    cluster.start_node(3).await;
    sleep(2 * SECOND).await;
    for node in cluster.list_running_nodes() {
        let status = node.cluster.get_status();
        let live_count = status.nodes.iter().filter(|node| node.is_live).count();
        assert!(status.is_every_slot_served && live_count == 4, "{status:?}");
    }
}

/// With 40 nodes, most pairs exchange no heartbeats.
#[tokio::test(start_paused = true)]
async fn restarted_node_routes_to_every_peer_at_once_and_after_its_links_break() {
    let mut cluster = TestCluster::create(1, 120).await;
    cluster.configure_node = |index, config| config.entry_only = index >= 38;
    cluster.start_nodes(0..40).await;
    // An earlier restart would count as a part of the joint start.
    sleep(10 * SECOND).await;
    cluster.kill_node(39);
    cluster.start_node(39).await;
    let is_routable = |index| {
        let node = cluster.get_node(index);
        node.cluster.get_topology().nodes.iter().all(|node| node.is_live)
            && node.cluster.get_status().is_every_slot_served
    };
    assert!(wait_until("all routes", || (0..40).all(is_routable)).await < SECOND / 2);
    cluster.network.partition(&list_peer_addresses([39]), &list_peer_addresses(0..2));
    sleep(5 * SECOND).await;
    assert!(is_routable(39));
}

#[tokio::test(start_paused = true)]
async fn nodes_that_start_before_and_after_an_upgrade_confirm_each_other() {
    let cluster = TestCluster::create_with_features(1, 6, FeatureSet::EMPTY).await;
    cluster.start_nodes([0]).await;
    let store = cluster.backend.create_store(&cluster.env);
    let record = upgrade_cluster(&cluster.env, &store, FeatureSet::STABLE).await.unwrap();
    assert!(record.peer_secret.is_some_and(|secret| secret != record.secret));
    cluster.start_nodes([1]).await;
    cluster.execute_everywhere(0, Request::Increment, Some(1)).await;
    sleep(2 * SECOND).await;
    cluster.start_store_outage();
    cluster.execute_everywhere(0, Request::Get, Some(1)).await;
    assert_eq!(cluster.sum_statistic(|statistics| statistics.failures_declared_total), 0);
}

#[tokio::test(start_paused = true)]
async fn node_that_joins_on_a_slow_store_declares_no_failure() {
    let cluster = TestCluster::start(1, 1).await;
    cluster
        .get_node(0)
        .store_client
        .set_client_faults([FaultRule::new(Fault::Latency(SECOND)).with_key("nodes/node1")]);
    cluster.start_nodes([1]).await;
    assert_eq!(cluster.sum_statistic(|statistics| statistics.failures_declared_total), 0);
}

#[tokio::test(start_paused = true)]
async fn tools_detect_a_running_node_through_either_the_store_or_the_network() {
    for is_network_blocked in [true, false] {
        let cluster = TestCluster::start(1, 3).await;
        let check_all = || cluster.ensure_no_node_runs();
        if is_network_blocked {
            cluster
                .network
                .partition(&list_peer_addresses([OPERATOR_INDEX]), &list_peer_addresses(0..3));
        } else {
            for node in cluster.list_running_nodes() {
                node.store_client.set_client_faults([FaultRule::new(Fault::Unavailable)]);
            }
        }
        let takeover_count = cluster.count_takeovers();
        for _ in 0..2 {
            let results: [_; 2] = tokio::join!(check_all(), cluster.forget_node(2)).into();
            assert!(
                results
                    .iter()
                    .all(|result| matches!(result, Err(ClusterError::NodeIsRunning { .. }))),
                "{results:?}"
            );
        }
        assert_eq!(cluster.count_takeovers(), takeover_count);
        (0..3).for_each(|index| cluster.kill_node(index));
        check_all().await.unwrap();
        cluster.forget_node(2).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn cleanly_stopped_node_is_forgotten_without_a_challenge() {
    let cluster = TestCluster::start(1, 2).await;
    cluster.shut_down_node(1).await;
    let start_time = Instant::now();
    cluster.forget_with_policy(1, ExitPolicy::Wait(&drop)).await.unwrap();
    assert!(start_time.elapsed() < SECOND);
}

#[tokio::test(start_paused = true)]
async fn forget_replaces_a_registration_that_stays_unreadable() {
    let cluster = TestCluster::start(1, 1).await;
    cluster.kill_node(0);
    cluster.backend.corrupt_object("nodes/node0", 20);
    cluster.remove_disk(0);
    let error = cluster.try_start_node(0, cluster.create_config(0), 0).await.unwrap_err();
    assert!(error.to_string().contains("node forget"), "{error}");
    cluster.forget_node(0).await.unwrap();
    cluster.start_nodes([0]).await;
}

#[tokio::test(start_paused = true)]
async fn former_cache_directory_stays_on_record_through_damage_to_the_registration() {
    // The new `cache_location`, whether the damage precedes the start, and the expected result.
    for (cache_location, is_damaged_before, is_abandoned) in
        [(1, false, false), (2, false, true), (1, true, true)]
    {
        let mut cluster = TestCluster::create(1, 1).await;
        cluster.configure_node = |_, config| config.cache_location = 1;
        cluster.start_nodes([0]).await;
        cluster.kill_node(0);
        if is_damaged_before {
            cluster.backend.write_object("nodes/node0", "torn");
        } else {
            let rule =
                FaultRule::new(Fault::TornWrite { is_acknowledged: true }).with_key("nodes/");
            cluster.backend.set_faults([rule.with_count(1)]);
        }
        let config = ClusterConfig { cache_location, ..cluster.create_config(0) };
        cluster.try_start_node(0, config, 0).await.unwrap();
        assert_eq!(
            cluster.get_node(0).cluster.get_topology().nodes[0].has_abandoned_cache,
            is_abandoned
        );
    }
}

#[tokio::test(start_paused = true)]
async fn processes_of_a_deleted_cluster_stop_and_do_not_join_its_successor() {
    let cluster = TestCluster::start(1, 3).await;
    let old_nodes = cluster.list_running_nodes();
    cluster.backend.remove_object("nodes/node0");
    wait_until("the new registration", || cluster.backend.list_keys("nodes/").len() == 3).await;

    for key in cluster.backend.list_keys("") {
        cluster.backend.remove_object(&key);
    }
    sleep(10 * SECOND).await;
    let store = cluster.backend.create_store(&cluster.env);
    initialize_cluster(&cluster.env, &store, 9, FeatureSet::STABLE).await.unwrap();
    sleep(10 * SECOND).await;
    assert_eq!(cluster.backend.list_keys("nodes/"), [""; 0]);
    for node in old_nodes {
        let error = timeout(SECOND, node.cluster.wait_for_fatal_error()).await.unwrap();
        assert!(matches!(error, ClusterError::ClusterDeleted), "{error}");
    }
}

/// Its successor may have completed an erasure while the process could not read its registration.
#[tokio::test(start_paused = true)]
async fn process_uploads_nothing_after_a_long_outage_until_it_has_read_its_registration() {
    let cluster = TestCluster::start(1, 1).await;
    let node = cluster.get_node(0);
    let create = |key| node.engine.get_store().create(key, "value".into(), Priority::Commit);
    let rule = FaultRule::new(Fault::Unavailable).with_method(Method::Get).with_key("nodes/");
    node.store_client.set_client_faults([rule]);
    sleep(29 * 60 * SECOND).await;
    create("early").await.unwrap();
    sleep(60 * SECOND).await;
    assert!(create("late").await.is_err() && cluster.backend.read_object("late").is_none());
    node.store_client.set_client_faults([]);
    create("late").await.unwrap();
}
