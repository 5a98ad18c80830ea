//! Expiry across restarts with other clocks, and with monotonic clocks that stop or run fast.
//!
//! All processes share one monotonic clock. So a test shifts the other clocks to make that one wrong.

use std::sync::atomic::Ordering;

use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::client::{Reply, Request};
use crate::harness::{SECOND, TestCluster, get_peer_address};

const SET_FOR_A_DAY: Request = Request::SetExpiring { time_to_live_ms: 86_400_000 };

/// The first `restart_count` of three nodes restart with other clocks just after a key of node 0 expires.
async fn check_restart(restart_count: usize, offsets_ms: [i64; 2], seed: u64, has_standbys: bool) {
    let cluster = TestCluster::create(seed, 3).await;
    let start_node = async |index, offset_ms| {
        let mut config = cluster.create_config(index);
        config.standby_interval.take_if(|_| !has_standbys);
        cluster.try_start_node(index, config, offset_ms).await.unwrap();
    };
    cluster.backend.set_latency(tierkv_store::Latency::Fixed(SECOND / 500));
    join_all((0..3).map(|index| start_node(index, offsets_ms[0]))).await;
    cluster.wait_until_converged().await;
    let namespace = cluster.list_owned_namespaces(0)[0];
    // The store's date is rounded down, so it reveals the least at the start of a second.
    sleep(SECOND * (1000 - cluster.env.get_unix_ms() % 1000) as u32 / 1000).await;
    cluster.execute(0, namespace, Request::SetExpiring { time_to_live_ms: 5000 }).await;
    sleep(5 * SECOND).await;
    assert_eq!(cluster.execute(0, namespace, Request::Get).await, None);
    (0..restart_count).for_each(|index| cluster.kill_node(index));
    for index in restart_count..3 {
        cluster.network.block_link(get_peer_address(index), get_peer_address(0));
        cluster.pause_node(index);
    }
    join_all((0..restart_count).map(|index| start_node(index, offsets_ms[1]))).await;
    if has_standbys && restart_count < 3 {
        // A node that reaches neither the replica nor a witness cannot end a term (Q7).
        let result = timeout(10 * SECOND, cluster.execute(0, namespace, Request::Get)).await;
        assert!(result.is_err(), "the node answered {result:?} during the term");
        cluster.network.heal();
        (restart_count..3).for_each(|index| cluster.resume_node(index));
    }
    assert_eq!(cluster.execute(0, namespace, Request::Get).await, None, "{offsets_ms:?}");
}

#[tokio::test(start_paused = true)]
async fn expired_key_stays_expired_if_its_restarted_owner_reaches_no_witness() {
    for seed in 0..4 {
        for has_standbys in [false, true] {
            check_restart(1, [490, -490], seed, has_standbys).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn expired_key_stays_expired_if_all_nodes_restart_with_slower_clocks() {
    for (seed, offsets_ms) in (0..4).zip([[490, -490], [1400, -400]].into_iter().cycle()) {
        check_restart(3, offsets_ms, seed, true).await;
    }
}

/// Stops the monotonic clocks for 20 s, and the wall clocks too if `is_wall_clock_stopped`. Returns
/// the reply to a write with a TTL of 15 s that follows, and the key's value 5 s later.
async fn write_after_suspension(
    node_count: usize,
    is_wall_clock_stopped: bool,
) -> (Reply, Option<u64>) {
    const SUSPENSION_MS: i64 = 20_000;
    let cluster = TestCluster::start(1, node_count).await;
    let namespace = cluster.list_owned_namespaces(0)[0];
    cluster.execute(0, namespace, Request::Increment).await;
    sleep(5 * SECOND).await;
    let correct_wall_clocks = || {
        for node in cluster.list_running_nodes() {
            node.process.clock_offset_ms.store(SUSPENSION_MS, Ordering::Relaxed);
        }
    };
    cluster.backend.set_clock_offset_ms(SUSPENSION_MS);
    if !is_wall_clock_stopped {
        correct_wall_clocks();
    }
    let request = Request::SetExpiring { time_to_live_ms: 15_000 };
    let reply = cluster.send_request(0, namespace, request).await;
    correct_wall_clocks();
    sleep(5 * SECOND).await;
    (reply, cluster.execute(0, namespace, Request::Get).await)
}

#[tokio::test(start_paused = true)]
async fn time_to_live_is_not_counted_from_a_monotonic_clock_that_was_suspended() {
    for node_count in [1, 3] {
        let (reply, value) = write_after_suspension(node_count, false).await;
        assert!(value.is_some(), "{node_count} nodes: the key expired after {reply:?}");
    }
}

#[cfg(debug_assertions)]
#[tokio::test(start_paused = true)]
async fn time_to_live_from_clocks_that_were_both_frozen_is_not_acknowledged() {
    for (bug, expected) in
        [(None, Reply::Indeterminate), (Some("acknowledge_outdated_expiry"), Reply::Value(Some(4)))]
    {
        tierkv_runtime::instrument::plant_bug(bug);
        for (node_count, namespace_count) in [(1, 1), (1, 3), (3, 9)] {
            let cluster = TestCluster::create(1, namespace_count).await;
            cluster.start_nodes(0..node_count).await;
            for counter in 1..=3 {
                cluster.execute_everywhere(0, Request::Increment, Some(counter)).await;
                sleep(SECOND * 5 / 4).await;
            }
            let namespace = cluster.list_owned_namespaces(0)[0];
            cluster.backend.set_clock_offset_ms(20_000);
            let request = Request::SetExpiring { time_to_live_ms: 15_000 };
            assert_eq!(cluster.send_request(0, namespace, request).await, expected);

            for node in cluster.list_running_nodes() {
                node.process.clock_offset_ms.store(20_000, Ordering::Relaxed);
            }
            let value = cluster.execute(0, namespace, request).await;
            sleep(13 * SECOND).await;
            assert_eq!(cluster.execute(0, namespace, Request::Get).await, value);
        }
    }
}

/// Simulates a freeze of all machines for 20 s, which only their boot clocks and the store's clock count.
fn freeze_machines(cluster: &TestCluster) {
    cluster.backend.set_clock_offset_ms(20_000);
    for node in cluster.list_running_nodes() {
        *node.process.suspension_time.lock() = 20 * SECOND;
    }
}

#[tokio::test(start_paused = true)]
async fn data_that_expired_during_a_freeze_is_neither_returned_nor_used() {
    let bugs = [None, cfg!(debug_assertions).then_some("suspension_ignored")];
    for (node_count, bug) in [1, 3].into_iter().flat_map(|count| bugs.map(|bug| (count, bug))) {
        tierkv_runtime::instrument::plant_bug(bug);
        let cluster = TestCluster::start(1, node_count).await;
        let namespace = cluster.list_owned_namespaces(0)[0];
        cluster.execute(0, namespace, Request::SetExpiring { time_to_live_ms: 5000 }).await;
        freeze_machines(&cluster);
        let requests =
            [Request::Get, Request::Increment].map(|each| cluster.send_request(0, namespace, each));
        let replies = futures::future::join_all(requests).await;
        let is_revived = replies.iter().any(|reply| matches!(reply, Reply::Value(Some(1 | 2))));
        assert_eq!(is_revived, bug.is_some(), "{node_count} nodes: {replies:?}");

        for node in cluster.list_running_nodes() {
            node.process.clock_offset_ms.store(20_000, Ordering::Relaxed);
        }
        let value = cluster.execute(0, namespace, Request::Get).await;
        assert_eq!(value, bug.map(|_| 2), "{node_count} nodes");
    }
}

#[tokio::test(start_paused = true)]
async fn earlier_wrong_date_of_the_store_does_not_hide_a_freeze() {
    let cluster = TestCluster::start(1, 1).await;
    cluster.backend.set_clock_offset_ms(3_600_000);
    sleep(3 * SECOND).await;
    cluster.backend.set_clock_offset_ms(0);
    sleep(20 * SECOND).await;
    freeze_machines(&cluster);
    let reply = cluster.send_request(0, 0, Request::SetExpiring { time_to_live_ms: 18_000 }).await;
    assert!(!matches!(reply, Reply::Value(_)), "{reply:?}");
}

#[tokio::test(start_paused = true)]
async fn store_whose_date_alternates_interrupts_the_writes_only_once() {
    let cluster = TestCluster::start(1, 1).await;
    let request = Request::SetExpiring { time_to_live_ms: 86_400_000 };
    let mut error_count = 0;
    for index in 0..200 {
        cluster.backend.set_clock_offset_ms(if index % 20 < 10 { 0 } else { 20_000 });
        let reply = cluster.send_request(0, 0, request).await;
        error_count += usize::from(!matches!(reply, Reply::Value(_)));
        sleep(SECOND / 5).await;
    }
    assert!(error_count <= 2, "{error_count} writes failed");
    assert!(cluster.get_namespace_status(0, 0).epoch <= Some(2));
}

#[tokio::test(start_paused = true)]
async fn time_to_live_is_not_counted_from_clocks_that_were_both_frozen() {
    for node_count in [1, 3] {
        let (reply, value) = write_after_suspension(node_count, true).await;
        assert!(value.is_some(), "{node_count} nodes: the key expired after {reply:?}");
    }
}

#[cfg(debug_assertions)]
#[tokio::test(start_paused = true)]
async fn write_with_an_outdated_time_to_live_is_not_uploaded() {
    for (bug, expected) in [(None, Some(3)), (Some("upload_outdated_expiry"), None)] {
        tierkv_runtime::instrument::plant_bug(bug);
        // With several namespaces on a node, a stream commits the write.
        let cases = [(1, 1, 0), (1, 3, 0), (3, 9, 0), (1, 1, 4), (1, 3, 4)];
        for ((node_count, namespace_count, outage_seconds), is_store_probed) in
            cases.into_iter().flat_map(|case| [(case, false), (case, true)])
        {
            let cluster = TestCluster::create(1, namespace_count).await;
            cluster.start_nodes(0..node_count).await;
            for counter in 1..=3 {
                cluster.execute_everywhere(0, Request::Increment, Some(counter)).await;
                sleep(SECOND * 5 / 4).await;
            }
            let namespace = cluster.list_owned_namespaces(0)[0];
            let expected = expected.map(|counter| counter + u64::from(is_store_probed));
            if is_store_probed {
                cluster.execute(0, namespace, SET_FOR_A_DAY).await;
                // The reply to the idle swap, 1 s after that write, must not reveal the date before the upload.
                sleep(SECOND * 5 / 4).await;
            }
            if outage_seconds > 0 {
                cluster.backend.set_faults([tierkv_store::Fault::Timeout.into()]);
                sleep(SECOND / 2).await;
            }
            cluster.backend.set_clock_offset_ms(20_000);
            let end_outage = async {
                sleep(SECOND * outage_seconds).await;
                cluster.backend.clear_faults();
            };
            let request = Request::SetExpiring { time_to_live_ms: 15_000 };
            tokio::join!(cluster.send_request(0, namespace, request), end_outage);
            for node in cluster.list_running_nodes() {
                node.process.clock_offset_ms.store(20_000, Ordering::Relaxed);
            }
            sleep(20 * SECOND).await;
            let value = cluster.execute(0, namespace, Request::Get).await;
            assert_eq!(
                value, expected,
                "{bug:?}, {namespace_count} namespaces, {outage_seconds} s"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn sole_node_whose_clocks_run_fast_in_an_outage_expires_nothing() {
    const LEAD_MS: i64 = 40_000;
    let cluster = TestCluster::start(1, 1).await;
    cluster.execute(0, 0, Request::Increment).await;
    cluster.execute(0, 0, Request::SetExpiring { time_to_live_ms: 60_000 }).await;
    cluster.backend.set_faults([tierkv_store::Fault::Timeout.into()]);
    sleep(65 * SECOND).await;
    cluster.send_request(0, 0, Request::Increment).await;
    cluster.get_node(0).process.clock_offset_ms.store(-LEAD_MS, Ordering::Relaxed);
    cluster.backend.set_clock_offset_ms(-LEAD_MS);
    cluster.backend.clear_faults();
    sleep(10 * SECOND).await;
    let value = cluster.execute(0, 0, Request::Get).await;
    assert!(value >= Some(2), "the counter is {value:?}");
}

/// A refusal would separate an `EXPIRE` from the write before it.
#[tokio::test(start_paused = true)]
async fn sole_node_queues_a_time_to_live_in_an_outage() {
    let cluster = TestCluster::start(1, 1).await;
    cluster.execute(0, 0, Request::Increment).await;
    cluster.backend.set_faults([tierkv_store::Fault::Timeout.into()]);
    sleep(60 * SECOND).await;
    let request = Request::SetExpiring { time_to_live_ms: 30_000 };
    assert_eq!(cluster.send_request(0, 0, request).await, Reply::Indeterminate);
    cluster.backend.clear_faults();
    sleep(26 * SECOND).await;
    assert_eq!(cluster.execute(0, 0, Request::Get).await, Some(2));
    sleep(2 * SECOND).await;
    assert_eq!(cluster.execute(0, 0, Request::Get).await, None);
}

#[tokio::test(start_paused = true)]
async fn commit_with_a_time_to_live_takes_one_round_trip() {
    const LATENCY: std::time::Duration = std::time::Duration::from_millis(100);
    for namespace_count in [3, 9] {
        let cluster = TestCluster::create(1, namespace_count).await;
        cluster.backend.set_latency(tierkv_store::Latency::Fixed(LATENCY));
        cluster.start_nodes(0..3).await;
        let (namespace, mut durations) = (cluster.list_owned_namespaces(0)[0], Vec::new());
        for _ in 0..20 {
            let start_time = tokio::time::Instant::now();
            cluster.execute(0, namespace, SET_FOR_A_DAY).await;
            durations.push(start_time.elapsed());
            sleep(SECOND / 2).await;
        }
        assert!(durations[10..].iter().all(|duration| *duration < 2 * LATENCY), "{durations:?}");
    }
}
