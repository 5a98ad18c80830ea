//! Each scenario breaks a promise with its rule disabled, and only then.
#![cfg(debug_assertions)]

use tierkv_cluster::{ClusterConfig, Route};
use tierkv_engine::read_head;
use tierkv_format::Manifest;
use tierkv_format::id::get_manifest_key;
use tierkv_runtime::instrument::plant_bug;
use tierkv_store::{Fault, FaultRule, Latency, Method};
use tokio::time::sleep;

use crate::client::{Reply, Request, run_request};
use crate::harness::{SECOND, TestCluster, list_peer_addresses, parse_node_index, wait_until};

async fn check_rule(bug: &'static str, is_violated: impl AsyncFn() -> bool) {
    plant_bug(None);
    assert!(!is_violated().await, "the scenario of {bug} fails without the bug");
    plant_bug(Some(bug));
    assert!(is_violated().await, "the scenario does not detect {bug}");
}

async fn start_with_cached_value(node_count: usize) -> (TestCluster, u16) {
    let cluster = TestCluster::start(1, node_count).await;
    let namespace = cluster.list_owned_namespaces(0)[0];
    cluster.execute(0, namespace, Request::Increment).await;
    cluster.execute(0, namespace, Request::Get).await;
    sleep(5 * SECOND).await;
    (cluster, namespace)
}

/// Deletes the key through node `index`, and returns whether another node than 0 did that in time.
async fn try_delete_elsewhere(cluster: &TestCluster, index: usize, namespace: u16) -> bool {
    sleep(5 * SECOND).await;
    cluster.follow_redirects(index, namespace, Request::Delete).await == Reply::Value(None)
}

/// Registrations stay readable, because nodes that were paused would otherwise not confirm each other.
fn start_manifest_outage(cluster: &TestCluster) {
    cluster.backend.set_faults([FaultRule::new(Fault::Unavailable).with_key("/manifest/")]);
}

/// Resumes node 0 without the manifests, and with only `reachable_nodes`.
async fn is_former_owner_stale(
    cluster: &TestCluster,
    namespace: u16,
    reachable_nodes: &[usize],
) -> bool {
    cluster.network.heal();
    let others = (1..10).filter(|index| !reachable_nodes.contains(index));
    cluster.network.partition(&list_peer_addresses([0]), &list_peer_addresses(others));
    start_manifest_outage(cluster);
    let read = cluster.send_request(0, namespace, Request::Get);
    cluster.resume_node(0);
    read.await == Reply::Value(Some(1))
}

/// Publishes the claim of a node that then crashes.
async fn publish_abandoned_claim(cluster: &TestCluster, namespace: u16) {
    let head = read_head(&cluster.backend.create_store(&cluster.env), namespace).await.unwrap();
    let (sequence, epoch) = (head.manifest.sequence + 1, head.manifest.epoch + 1);
    let claim = Manifest { sequence, epoch, ..Manifest::clone(&head.manifest) };
    cluster.backend.write_object(&get_manifest_key(namespace, sequence), claim.to_bytes());
}

fn suspend_owner(cluster: &TestCluster) {
    cluster.pause_node(0);
    cluster.network.partition(&list_peer_addresses([0]), &list_peer_addresses(1..10));
}

#[tokio::test(start_paused = true)]
async fn read_needs_a_confirmation_that_starts_after_it() {
    for bug in ["no_confirmation", "early_confirmation"] {
        check_rule(bug, async || {
            let (cluster, namespace) = start_with_cached_value(4).await;
            suspend_owner(&cluster);
            assert!(try_delete_elsewhere(&cluster, 1, namespace).await);
            is_former_owner_stale(&cluster, namespace, &[]).await
        })
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn round_without_namespaces_reveals_a_revocation() {
    let is_stale_after = async |delay| {
        let (cluster, namespace) = start_with_cached_value(4).await;
        sleep(delay).await;
        cluster.execute(0, namespace, Request::Get).await;
        cluster.get_node(0).store_client.set_client_faults([FaultRule::new(Fault::Timeout)]);
        suspend_owner(&cluster);
        let is_successor =
            |index: &usize| cluster.list_owned_namespaces(*index).contains(&namespace);
        wait_until("the failover", || (1..4).any(|index| is_successor(&index))).await;
        cluster.execute((1..4).find(is_successor).unwrap(), namespace, Request::Delete).await;
        is_former_owner_stale(&cluster, namespace, &[1, 2, 3]).await
    };
    // A periodic round that lists the namespace hides the bug if it falls due during the pause.
    check_rule("uncounted_revocation", async || {
        for step in 0..40 {
            if is_stale_after(SECOND * step / 8).await {
                return true;
            }
        }
        false
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn successor_must_revoke_enough_witnesses() {
    for bug in ["no_revocation", "small_revocation_quorum", "revoke_head_writer_only"] {
        check_rule(bug, async || {
            let (cluster, namespace) = start_with_cached_value(4).await;
            cluster.network.partition(&list_peer_addresses([1, 2]), &list_peer_addresses([3, 4]));
            suspend_owner(&cluster);
            if bug == "revoke_head_writer_only" {
                publish_abandoned_claim(&cluster, namespace).await;
            }
            cluster.pause_node(1);
            cluster.pause_node(2);
            cluster.start_node(4).await;
            let is_deleted = try_delete_elsewhere(&cluster, 3, namespace).await;
            start_manifest_outage(&cluster);
            cluster.resume_node(1);
            cluster.resume_node(2);
            is_deleted && is_former_owner_stale(&cluster, namespace, &[1, 2]).await
        })
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn claimant_revokes_the_predecessor_of_an_unfinished_move() {
    // The target of a move crashes after its activation, and before it has revoked its predecessor.
    check_rule("ignore_predecessor", async || {
        let cluster = TestCluster::start(1, 4).await;
        cluster.execute_everywhere(0, Request::Increment, Some(1)).await;
        cluster.backend.set_latency(Latency::Fixed(SECOND / 10));
        let (target, others) = (4, || 0..4);
        cluster.start_node(target).await;
        let find_activation = || {
            let keys = (0..12).flat_map(|namespace| [0, 1].map(|n| get_manifest_key(namespace, n)));
            keys.map(|key| cluster.backend.read_object(&key).unwrap()).find_map(|object| {
                let manifest = Manifest::from_bytes(&object.bytes).unwrap();
                Some((
                    manifest.namespace as u16,
                    parse_node_index(&manifest.predecessor?.process.node_id),
                ))
            })
        };
        wait_until("the activation", || find_activation().is_some()).await;
        let (namespace, predecessor) = find_activation().unwrap();
        // The other nodes pause and lose the manifests, so they can neither take over nor learn of the activation.
        for index in others() {
            cluster.pause_node(index);
            cluster.get_node(index).store_client.set_client_faults([
                FaultRule::new(Fault::Timeout).with_key("/manifest/"),
                FaultRule::new(Fault::Timeout).with_method(Method::Put),
            ]);
        }
        cluster.network.partition(&list_peer_addresses([target]), &list_peer_addresses(others()));
        cluster.kill_node(target);
        cluster.start_node(target).await;
        for _ in 0..6 {
            if cluster.send_request(target, namespace, Request::Delete).await == Reply::Value(None)
            {
                let route =
                    cluster.get_node(predecessor).worker.get_route_in_batch(&mut None, namespace);
                let Route::Local(guard) = route else { panic!("the predecessor serves no reads") };
                others().for_each(|index| cluster.resume_node(index));
                let read = run_request(&guard, cluster.get_key(namespace), Request::Get);
                return read.await == Some(Reply::Value(Some(1)));
            }
        }
        false
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn successor_needs_the_consent_of_an_owner_without_witnesses() {
    check_rule("no_consent_without_witnesses", async || {
        let (cluster, namespace) = start_with_cached_value(1).await;
        cluster.get_node(0).store_client.set_client_faults([FaultRule::new(Fault::Timeout)]);
        cluster.network.partition(&list_peer_addresses([0]), &list_peer_addresses([1]));
        cluster.start_node(1).await;
        sleep(5 * SECOND).await;
        cluster.send_request(1, namespace, Request::Delete).await == Reply::Value(None)
            && cluster.send_request(0, namespace, Request::Get).await == Reply::Value(Some(1))
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn witness_change_needs_the_old_set_until_it_is_published() {
    // Node 0 proposes no witness. The swap never lands, and its only witness takes over.
    check_rule("new_set_only", async || {
        let (cluster, namespace) = start_with_cached_value(2).await;
        let lose_swaps = FaultRule::new(Fault::Timeout).with_method(Method::Put);
        cluster.get_node(0).store_client.set_client_faults([lose_swaps]);
        cluster.network.partition(&list_peer_addresses([0]), &list_peer_addresses([1]));
        cluster.pause_node(1);
        sleep(2 * SECOND).await;
        cluster.get_node(0).store_client.set_client_faults([FaultRule::new(Fault::Timeout)]);
        cluster.resume_node(1);
        wait_until("the failover", || cluster.list_owned_namespaces(1).contains(&namespace)).await;
        cluster.execute(1, namespace, Request::Delete).await;
        cluster.send_request(0, namespace, Request::Get).await == Reply::Value(Some(1))
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn witness_change_needs_the_new_set_once_it_is_sent() {
    // Node 0 proposes its first witness. The swap lands unacknowledged, and that witness takes over.
    check_rule("old_set_only", async || {
        let (cluster, namespace) = start_with_cached_value(1).await;
        let owner_client = cluster.get_node(0).store_client.clone();
        owner_client.set_client_faults([
            FaultRule::new(Fault::LostAck).with_method(Method::Put),
            FaultRule::new(Fault::Timeout).with_method(Method::Get).with_key("/manifest/"),
        ]);
        cluster.start_node(1).await;
        sleep(SECOND * 2 / 5).await;
        owner_client.set_client_faults([FaultRule::new(Fault::Timeout)]);
        cluster.network.partition(&list_peer_addresses([0]), &list_peer_addresses([1]));
        wait_until("the failover", || cluster.list_owned_namespaces(1).contains(&namespace)).await;
        cluster.execute(1, namespace, Request::Delete).await;
        cluster.send_request(0, namespace, Request::Get).await == Reply::Value(Some(1))
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn claim_must_precede_the_revocation() {
    check_rule("revoke_before_claim", async || {
        let (cluster, namespace) = start_with_cached_value(3).await;
        let is_standby =
            cluster.get_node(1).cluster.get_status().standby_namespaces.contains(&namespace);
        let (claimant, witness) = if is_standby { (1, 2) } else { (2, 1) };
        let delay_swaps = FaultRule::new(Fault::Latency(4 * SECOND)).with_method(Method::Put);
        cluster.get_node(claimant).store_client.set_client_faults([delay_swaps]);
        cluster.get_node(0).store_client.set_client_faults([FaultRule::new(Fault::Timeout)]);
        suspend_owner(&cluster);
        sleep(SECOND).await;
        assert!(cluster.sum_statistic(|statistics| statistics.failures_declared_total) > 0);
        // The claim is still unpublished, so the witness must confirm the owner.
        !is_former_owner_stale(&cluster, namespace, &[witness]).await
    })
    .await;
}

/// An owner of release 0.2.0 with `read_lease` answers reads for that long without its witnesses.
#[tokio::test(start_paused = true)]
async fn successor_waits_for_the_read_lease_in_the_manifest() {
    check_rule("no_stored_lease", async || {
        let cluster = TestCluster::start(1, 3).await;
        sleep(5 * SECOND).await;
        let namespace = cluster.list_owned_namespaces(0)[0];
        cluster.pause_node(0);
        cluster.rewrite_manifests(namespace, |manifest| manifest.read_lease_ms = 10_000);
        let is_owner = |index| cluster.list_owned_namespaces(index).contains(&namespace);
        wait_until("the failover", || is_owner(1) || is_owner(2)).await < 10 * SECOND
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn equally_damaged_downloads_do_not_admit_a_duplicate_node_id() {
    check_rule("unproven_registration_damage", async || {
        let cluster = TestCluster::start(1, 1).await;
        cluster
            .backend
            .set_faults([FaultRule::new(Fault::RepeatedFlipDownload).with_key("nodes/")]);
        let config = ClusterConfig { node_id: "node0".into(), ..cluster.create_config(1) };
        cluster.try_start_node(1, config, 0).await.is_ok()
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn replayed_datagrams_get_no_reply() {
    check_rule("accept_replayed_datagram", async || {
        let cluster = TestCluster::start(1, 2).await;
        cluster.network.start_recording();
        cluster.start_nodes([2]).await;
        let count_sent = || cluster.sum_statistic(|statistics| statistics.messages_sent_total);
        let (sent_count, takeover_count) = (count_sent(), cluster.count_takeovers());
        cluster.network.replay_recording();
        sleep(SECOND / 100).await;
        // Each of the 6 links can have a heartbeat and its reply in that time.
        let has_replies = count_sent() - sent_count > 12;
        sleep(10 * SECOND).await;
        has_replies || cluster.count_takeovers() > takeover_count
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn collector_does_not_claim_a_restored_namespace() {
    let is_deleted_key_served = async || {
        let mut cluster = TestCluster::create(1, 6).await;
        cluster.start_nodes([0]).await;
        for _ in 0..5 {
            cluster.execute_everywhere(0, Request::Delete, None).await;
            cluster.execute_everywhere(0, Request::Increment, Some(1)).await;
        }
        sleep(3 * SECOND).await;
        let backup = cluster.copy_bucket();
        cluster.execute(0, 0, Request::Delete).await;
        sleep(2 * SECOND).await;
        cluster.kill_node(0);
        cluster.restore_bucket(backup);
        cluster.engine_config.default_settings.erasure_deadline = 320 * SECOND;
        cluster.start_node(0).await;
        sleep(120 * SECOND).await;
        cluster.send_request(0, 0, Request::Get).await == Reply::Value(Some(1))
    };
    check_rule("evacuate_restored_head", &is_deleted_key_served).await;
    // The rule must also hold without remembered commits (T5).
    plant_bug(Some("guard_compares_only_sequences"));
    assert!(!is_deleted_key_served().await);
}

#[tokio::test(start_paused = true)]
async fn store_stalls_that_move_between_groups_of_nodes_stop_causing_takeovers() {
    for stall in [SECOND * 3 / 2, 5 * SECOND] {
        check_rule("unbounded_ejections", async || {
            let (cluster, mut takeover_counts) = (TestCluster::start(1, 15).await, Vec::new());
            for step in 0..20 {
                let group =
                    Vec::from_iter((step % 5..15).step_by(5).map(|index| cluster.get_node(index)));
                let rule = FaultRule::new(Fault::Timeout);
                group.iter().for_each(|node| node.store_client.set_client_faults([rule.clone()]));
                sleep(stall).await;
                group.iter().for_each(|node| node.store_client.clear_faults());
                sleep(SECOND / 2).await;
                takeover_counts.push(cluster.count_takeovers());
            }
            // Each group has stalled once by step 4.
            takeover_counts[19] > takeover_counts[4]
        })
        .await;
    }
}
