use std::time::Duration;

use futures::future::join_all;
use tierkv_cluster::{NetworkFaults, Route};
use tokio::time::{Instant, sleep};

use crate::client::{Reply, Request};
use crate::harness::{SECOND, TestCluster};

async fn start_with_data(node_count: usize) -> (TestCluster, u16) {
    let cluster = TestCluster::start(1, node_count).await;
    cluster.execute_everywhere(0, Request::Increment, Some(1)).await;
    let namespace = cluster.list_owned_namespaces(0)[0];
    (cluster, namespace)
}

/// Confirms 30 reads on node 0, checks that they share one round, and returns its datagram count.
async fn count_round_datagrams(cluster: &TestCluster) -> u64 {
    let node = cluster.get_node(0);
    // Heartbeats that are due at this instant finish first. The round takes no simulated time.
    for _ in 0..100 {
        tokio::task::yield_now().await;
    }
    let (before, datagram_count) =
        (node.cluster.get_statistics(), cluster.network.get_datagram_count());
    let start_confirmation = |&namespace: &u16| match node.worker.get_route(namespace) {
        Route::Local(guard) => guard.start_confirmation().wait(0),
        _ => panic!("namespace {namespace} is not local"),
    };
    let results =
        join_all(cluster.list_owned_namespaces(0).iter().cycle().take(30).map(start_confirmation))
            .await;
    assert_eq!(results, [Ok(()); 30]);
    assert_eq!(
        node.cluster.get_statistics().confirmation_rounds_total,
        before.confirmation_rounds_total + 1
    );
    cluster.network.get_datagram_count() - datagram_count
}

#[tokio::test(start_paused = true)]
async fn one_round_of_two_messages_confirms_all_waiting_reads() {
    let (cluster, _) = start_with_data(5).await;
    // A witness abstains until it has read the head. The third one is then asked too.
    assert!(count_round_datagrams(&cluster).await <= 6);
    sleep(2 * SECOND).await;
    assert_eq!(count_round_datagrams(&cluster).await, 4);
}

#[tokio::test(start_paused = true)]
async fn one_round_that_starts_before_the_lookups_confirms_160_namespaces() {
    let cluster = TestCluster::create(1, 480).await;
    cluster.start_nodes(0..3).await;
    sleep(2 * SECOND).await;
    let node = cluster.get_node(0);
    let get_guard = |namespace| match node.worker.get_route(namespace) {
        Route::Local(guard) => guard,
        _ => panic!("namespace {namespace} is not local"),
    };
    let guards: Vec<_> = cluster.list_owned_namespaces(0).into_iter().map(get_guard).collect();
    let results = join_all(guards.iter().map(|guard| guard.start_confirmation().wait(0))).await;
    assert_eq!(results, [Ok(()); 160]);

    let (ticket, datagram_count) = (node.worker.get_ticket(), cluster.network.get_datagram_count());
    node.worker.request_round();
    assert_eq!(cluster.network.get_datagram_count(), datagram_count + 1);
    assert_eq!(guards[0].join_confirmation(ticket).wait(0).await, Ok(()));
    assert!(
        guards.iter().all(|guard| guard.join_confirmation(ticket).try_finish(0) == Some(Ok(())))
    );
    assert_eq!(guards[0].start_confirmation().try_finish(0), None);
}

#[tokio::test(start_paused = true)]
async fn one_node_confirms_without_a_message_unless_it_was_paused() {
    let (cluster, namespace) = start_with_data(1).await;
    let Route::Local(guard) = cluster.get_node(0).worker.get_route(namespace) else {
        panic!("not local")
    };
    assert_eq!(guard.start_confirmation().try_finish(0), Some(Ok(())));
    cluster.start_store_outage();
    cluster.pause_node(0);
    sleep(2 * SECOND).await;
    cluster.resume_node(0);
    assert!(matches!(
        cluster.send_request(0, namespace, Request::Get).await,
        Reply::Unavailable(_)
    ));
    cluster.backend.clear_faults();
    assert_eq!(cluster.send_request(0, namespace, Request::Get).await, Reply::Value(Some(1)));
    sleep(15 * SECOND).await;
    assert_eq!(guard.start_confirmation().try_finish(0), Some(Ok(())));
}

#[tokio::test(start_paused = true)]
async fn reads_survive_a_store_outage_and_the_loss_of_a_witness_during_it() {
    for node_count in [1, 2, 3, 6] {
        let (cluster, namespace) = start_with_data(node_count).await;
        cluster.start_store_outage();
        for second in 0..60 {
            if second == 30 && node_count > 2 {
                cluster.kill_node(cluster.list_witnesses(0)[0]);
            }
            let start_time = Instant::now();
            assert_eq!(
                cluster.send_request(0, namespace, Request::Get).await,
                Reply::Value(Some(1))
            );
            assert!(
                start_time.elapsed()
                    <= if second == 30 { Duration::from_millis(5) } else { Duration::ZERO }
            );
            sleep(SECOND).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn reads_use_the_store_without_witnesses_and_fail_without_both() {
    let (cluster, namespace) = start_with_data(3).await;
    cluster.pause_node(1);
    cluster.pause_node(2);
    assert_eq!(cluster.send_request(0, namespace, Request::Get).await, Reply::Value(Some(1)));
    assert!(cluster.get_node(0).cluster.get_statistics().store_confirmations_total > 0);
    cluster.start_store_outage();
    let start_time = Instant::now();
    assert!(matches!(
        cluster.send_request(0, namespace, Request::Get).await,
        Reply::Unavailable(_)
    ));
    assert!(start_time.elapsed() < 2 * SECOND);
    cluster.resume_node(1);
    assert_eq!(cluster.send_request(0, namespace, Request::Get).await, Reply::Value(Some(1)));
}

#[tokio::test(start_paused = true)]
async fn reads_survive_a_slow_and_lossy_network_during_a_store_outage() {
    let (cluster, namespace) = start_with_data(4).await;
    cluster.start_store_outage();
    let latency = Duration::from_millis(30);
    cluster.network.set_faults(NetworkFaults {
        latency,
        loss_probability: 0.2,
        ..NetworkFaults::default()
    });
    for _ in 0..200 {
        assert_eq!(cluster.send_request(0, namespace, Request::Get).await, Reply::Value(Some(1)));
    }
}

#[tokio::test(start_paused = true)]
async fn rounds_on_a_slow_network_are_not_hedged() {
    let (cluster, namespace) = start_with_data(4).await;
    let latency = Duration::from_millis(3);
    cluster.network.set_faults(NetworkFaults { latency, ..NetworkFaults::default() });
    let mut hedge_counts = Vec::new();
    for _ in 0..2 {
        for _ in 0..100 {
            let reply = cluster.send_request(0, namespace, Request::Get).await;
            assert_eq!(reply, Reply::Value(Some(1)));
        }
        hedge_counts.push(cluster.get_node(0).cluster.get_statistics().confirmation_hedges_total);
    }
    assert_eq!(hedge_counts[0], hedge_counts[1]);
}

#[tokio::test(start_paused = true)]
async fn sequential_reads_are_not_held_to_a_spacing_near_the_timer_resolution() {
    let mut cluster = TestCluster::create(1, 9).await;
    cluster.configure_node = |_, config| config.confirmation_spacing = Duration::from_micros(900);
    cluster.start_nodes(0..3).await;
    let namespace = cluster.list_owned_namespaces(0)[0];
    cluster.execute(0, namespace, Request::Increment).await;
    sleep(2 * SECOND).await;
    cluster.execute(0, namespace, Request::Get).await;
    let start_time = Instant::now();
    for _ in 0..1000 {
        assert_eq!(cluster.send_request(0, namespace, Request::Get).await, Reply::Value(Some(1)));
    }
    assert!(start_time.elapsed() < Duration::from_millis(100), "{:?}", start_time.elapsed());
}
