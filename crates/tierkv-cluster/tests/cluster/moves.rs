use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use tierkv_cluster::{ClusterError, Route};
use tierkv_engine::read_head;
use tierkv_store::{Fault, FaultRule, Priority};
use tokio::time::{Instant, sleep};

use crate::client::{Reply, Request, run_request};
use crate::harness::{SECOND, TestCluster, wait_until};

/// Runs `operation` while one client for each namespace increments and reads through `entry_node`.
/// No request may fail. Returns the longest time that one took.
async fn run_under_load(
    cluster: &TestCluster,
    entry_node: &Cell<usize>,
    operation: impl Future<Output = ()>,
) -> Duration {
    let is_finished = Cell::new(false);
    let run_client = async |namespace| {
        let mut longest_duration = Duration::ZERO;
        let mut counter =
            cluster.execute(entry_node.get(), namespace, Request::Get).await.unwrap_or(0);
        while !is_finished.get() {
            counter += 1;
            for request in [Request::Increment, Request::Get] {
                let start_time = Instant::now();
                let reply = cluster.follow_redirects(entry_node.get(), namespace, request).await;
                assert_eq!(
                    reply,
                    Reply::Value(Some(counter)),
                    "namespace {namespace}, {request:?}"
                );
                longest_duration = longest_duration.max(start_time.elapsed());
            }
        }
        longest_duration
    };
    let (durations, ()) =
        tokio::join!(join_all((0..cluster.record.namespace_count).map(run_client)), async {
            operation.await;
            is_finished.set(true);
        });
    durations.into_iter().max().unwrap()
}

#[tokio::test(start_paused = true)]
async fn join_moves_only_the_new_share_with_no_failed_request() {
    let cluster = TestCluster::create(1, 24).await;
    cluster.start_nodes(0..3).await;
    let takeover_count = cluster.count_takeovers();
    run_under_load(&cluster, &Cell::new(0), cluster.start_nodes([3])).await;
    assert_eq!(cluster.count_takeovers(), takeover_count + 6);
    assert_eq!(cluster.list_owned_namespaces(3).len(), 6);
}

#[tokio::test(start_paused = true)]
async fn rolling_restart_fails_no_request_and_keeps_counters_exact() {
    for (seed, node_count) in [(1, 2), (2, 3), (3, 3), (4, 6)] {
        let cluster = TestCluster::start(seed, node_count).await;
        let entry_node = Cell::new(1);
        let restart_all = async {
            for index in 0..node_count {
                let namespaces = cluster.list_owned_namespaces(index);
                entry_node.set((index + 1) % node_count);
                cluster.shut_down_node(index).await;
                cluster.start_node(index).await;
                assert!(cluster.wait_until_converged().await > 7 * SECOND / 2);
                assert_eq!(cluster.list_owned_namespaces(index), namespaces);
            }
        };
        let longest_duration = run_under_load(&cluster, &entry_node, restart_all).await;
        println!("{node_count} nodes: the longest request took {longest_duration:?}");
        assert_eq!(cluster.sum_statistic(|statistics| statistics.failovers_total), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn drain_moves_two_namespaces_at_a_time_to_their_standbys() {
    let cluster = TestCluster::create(1, 24).await;
    cluster.start_nodes(0..3).await;
    sleep(5 * SECOND).await;
    let expected_namespaces = [1, 2].map(|index| {
        let standbys = cluster.get_node(index).cluster.get_status().standby_namespaces;
        let mut namespaces = cluster.list_owned_namespaces(index);
        namespaces.extend(
            cluster
                .list_owned_namespaces(0)
                .iter()
                .filter(|namespace| standbys.contains(namespace)),
        );
        namespaces.sort();
        namespaces
    });
    let node = cluster.get_node(0);
    let watch_moves = wait_until("the drain", || {
        let namespaces = node.cluster.get_status().namespaces;
        assert!(namespaces.iter().filter(|status| status.state == "moving").count() <= 2);
        cluster.list_owned_namespaces(0).is_empty()
    });
    let drain = async { tokio::join!(node.cluster.drain(), watch_moves).0.unwrap() };
    run_under_load(&cluster, &Cell::new(0), drain).await;
    assert_eq!([1, 2].map(|index| cluster.list_owned_namespaces(index)), expected_namespaces);
    assert!(!node.cluster.is_ready());
}

#[tokio::test(start_paused = true)]
async fn planned_move_waits_for_a_started_pipeline_and_holds_new_requests() {
    let cluster = TestCluster::start(1, 2).await;
    let (node, namespace) = (cluster.get_node(0), cluster.list_owned_namespaces(0)[0]);
    let Route::Local(guard) = node.worker.get_route(namespace) else { panic!("not local") };
    let finish_pipeline = async {
        wait_until("the move", || guard.is_moving()).await;
        assert!(matches!(node.worker.get_route(namespace), Route::Pending));
        for expected in 1..=5 {
            let reply = run_request(&guard, cluster.get_key(namespace), Request::Increment).await;
            assert_eq!(reply, Some(Reply::Value(Some(expected))));
        }
        drop(guard);
    };
    tokio::join!(node.cluster.drain(), finish_pipeline).0.unwrap();
    assert_eq!(cluster.send_request(1, namespace, Request::Get).await, Reply::Value(Some(5)));
}

#[tokio::test(start_paused = true)]
async fn planned_move_interrupts_reads_for_no_store_request() {
    let cluster = TestCluster::start(1, 4).await;
    cluster.execute_everywhere(0, Request::Increment, Some(1)).await;
    cluster.backend.set_latency(tierkv_store::Latency::Fixed(Duration::from_millis(200)));
    let (nodes, namespace) = (cluster.list_running_nodes(), cluster.list_owned_namespaces(0)[0]);
    let mut unserved_ms = 0;
    let measure_interruption = async {
        loop {
            let mut routes =
                nodes.iter().map(|node| node.worker.get_route_in_batch(&mut None, namespace));
            unserved_ms += u32::from(!routes.any(|route| matches!(route, Route::Local(_))));
            sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::select! {
        biased;
        result = nodes[0].cluster.drain() => result.unwrap(),
        () = measure_interruption => {}
    }
    assert!(unserved_ms <= 5, "{unserved_ms} ms");

    sleep(5 * SECOND).await;
    let head = read_head(nodes[1].engine.get_store(), namespace).await.unwrap();
    assert_eq!(head.manifest.predecessor, None);
}

#[tokio::test(start_paused = true)]
async fn moves_that_outwait_their_handover_request_hold_writes_only_briefly() {
    let mut cluster = TestCluster::create(1, 48).await;
    cluster.configure_node =
        |index, config| config.concurrent_move_limit = if index == 0 { 1 } else { 16 };
    cluster.start_nodes([0]).await;
    cluster.backend.set_latency(tierkv_store::Latency::Fixed(Duration::from_millis(200)));
    join_all((1..6).map(|index| cluster.start_node(index))).await;
    let (nodes, start_time) = (cluster.list_running_nodes(), Instant::now());
    let mut writable_times = [start_time; 48];
    while cluster.list_owned_namespaces(0).len() > 8 {
        for (namespace, writable_time) in (0..).zip(&mut writable_times) {
            if nodes.iter().any(|node| matches!(node.worker.get_route(namespace), Route::Local(_)))
            {
                *writable_time = Instant::now();
            }
            assert!(writable_time.elapsed() < 3 * SECOND, "namespace {namespace}");
        }
        assert!(start_time.elapsed() < 200 * SECOND);
        sleep(SECOND / 10).await;
    }
    assert!(start_time.elapsed() > 40 * SECOND, "no request timed out");
}

#[tokio::test(start_paused = true)]
async fn last_node_refuses_to_drain() {
    let cluster = TestCluster::start(1, 1).await;
    assert!(matches!(cluster.get_node(0).cluster.drain().await, Err(ClusterError::NoSuccessor)));
    cluster.wait_until_converged().await;
    cluster.execute_everywhere(0, Request::Increment, Some(1)).await;
}

#[tokio::test(start_paused = true)]
async fn one_new_node_serves_everything_after_all_nodes_shut_down_together() {
    let cluster = TestCluster::start(1, 4).await;
    cluster.execute_everywhere(0, Request::Increment, Some(1)).await;
    let start_time = Instant::now();
    join_all((0..4).map(|index| cluster.shut_down_node(index))).await;
    assert!(start_time.elapsed() < 2 * SECOND);
    cluster.start_nodes([9]).await;
    cluster.execute_everywhere(9, Request::Get, Some(1)).await;
}

#[tokio::test(start_paused = true)]
async fn namespace_stays_available_when_the_target_of_its_move_dies() {
    for delay_ms in (500..1200).step_by(50) {
        let cluster = TestCluster::create(delay_ms, 12).await;
        cluster.start_nodes(0..3).await;
        cluster.execute_everywhere(0, Request::Increment, Some(1)).await;
        cluster.start_node(3).await;
        sleep(Duration::from_millis(delay_ms)).await;
        cluster.kill_node(3);
        let start_time = Instant::now();
        cluster.execute_everywhere(0, Request::Get, Some(1)).await;
        assert!(start_time.elapsed() <= 2 * SECOND, "{delay_ms} ms: {:?}", start_time.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn both_nodes_of_a_move_list_the_node_that_a_redirect_names() {
    // On the slower store the owner stops early, so the redirect comes before the target serves.
    for latency_ms in [80, 400] {
        let cluster = TestCluster::start(1, 3).await;
        cluster
            .backend
            .set_latency(tierkv_store::Latency::Fixed(Duration::from_millis(latency_ms)));
        let (node, namespace) = (cluster.get_node(0), cluster.list_owned_namespaces(0)[0]);
        let slot = *cluster.record.get_slot_map().get_slots(namespace).start();
        let check_redirect = async {
            wait_until("the move", || matches!(node.worker.get_route(namespace), Route::Pending))
                .await;
            if latency_ms == 400 {
                sleep(SECOND).await;
                let mut owned = node.cluster.list_owned_namespaces().into_iter();
                owned.find(|owned| owned.get_id() == namespace).unwrap().fence();
            }
            let reply = cluster.send_request(0, namespace, Request::Get).await;
            let Reply::Moved(target) = reply else { panic!("{reply:?}") };
            for index in [0, target] {
                let topology = cluster.get_node(index).cluster.get_topology();
                let range =
                    topology.ranges.iter().find(|range| range.slots.contains(&slot)).unwrap();
                assert_eq!(topology.nodes[range.node_index].node_id, format!("node{target}"));
            }
            assert_eq!(
                cluster.list_owned_namespaces(target).contains(&namespace),
                latency_ms == 80
            );
        };
        tokio::join!(node.cluster.drain(), check_redirect).0.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn delayed_move_ends_when_the_owner_stops_serving() {
    let cluster = TestCluster::start(31, 4).await;
    let namespace = cluster.list_owned_namespaces(3)[0];
    // After four failures in a row, namespaces return to the node only after a minute.
    for _ in 0..4 {
        cluster.pause_node(3);
        sleep(3 * SECOND).await;
        cluster.resume_node(3);
        sleep(3 * SECOND).await;
    }
    let owner = (0..3).find(|&index| cluster.list_owned_namespaces(index).contains(&namespace));
    let Route::Local(guard) = cluster.get_node(owner.unwrap()).worker.get_route(namespace) else {
        panic!("the owner has no local route");
    };
    guard.get_namespace().fence();
    drop(guard);

    let is_taken_over = || cluster.list_owned_namespaces(3).contains(&namespace);
    let duration = wait_until("the takeover", is_taken_over).await;
    assert!(duration < 2 * SECOND, "{duration:?}");
}

#[tokio::test(start_paused = true)]
async fn rebalancing_waits_until_throttling_ends() {
    let cluster = TestCluster::create(1, 24).await;
    cluster.start_nodes(0..3).await;
    let throttle = Fault::Throttle { requests_per_second: 0, prefix_depth: None };
    cluster.backend.set_faults([FaultRule::new(throttle).with_key("throttled")]);
    cluster.start_node(3).await;
    let (node, start_time) = (cluster.get_node(3), Instant::now());
    while start_time.elapsed() < 20 * SECOND {
        assert!(node.engine.get_store().get_etag("throttled", Priority::Commit).await.is_err());
    }
    assert_eq!(cluster.list_owned_namespaces(3).len(), 0);
    wait_until("the moves", || cluster.list_owned_namespaces(3).len() == 6).await;
}
