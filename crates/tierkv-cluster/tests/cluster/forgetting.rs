//! `outage_read_limit`, and `node forget` for nodes whose exit is not proven.

use std::time::Duration;

use futures::future::try_join_all;
use tierkv_cluster::{ClusterError, ExitPolicy, NodeState, forget_former_caches, forget_node};
use tierkv_format::manifest::Term;
use tierkv_format::{Feature, FeatureSet};
use tierkv_runtime::instrument::plant_bug;
use tierkv_store::{Fault, FaultRule, Method};
use tokio::time::{Instant, sleep, timeout};

use crate::client::Request;
use crate::former_processes::{isolate_nodes, replace_machines, start_with_values};
use crate::harness::{OPERATOR_INDEX, SECOND, TestCluster, get_peer_address, wait_until};

const LIMIT: Duration = Duration::from_secs(60);
const WAIT: ExitPolicy = ExitPolicy::Wait(&drop);

/// Is [`start_with_values`], with an `outage_read_limit` of [`LIMIT`].
async fn start_with_short_limit(node_count: usize) -> (TestCluster, u16) {
    let mut cluster = TestCluster::create(1, 3).await;
    cluster.configure_node = |_, config| config.outage_read_limit = LIMIT;
    cluster.start_nodes(0..node_count).await;
    cluster.execute_everywhere(0, Request::Increment, Some(1)).await;
    sleep(5 * SECOND).await;
    let namespace = cluster.list_owned_namespaces(0)[0];
    (cluster, namespace)
}

#[tokio::test(start_paused = true)]
async fn owner_that_is_forgotten_together_with_its_running_witness_serves_no_read() {
    let (cluster, namespace) = start_with_short_limit(3).await;
    isolate_nodes(&cluster, 2);
    let states = try_join_all((0..2).map(|index| cluster.forget_with_policy(index, WAIT))).await;
    assert_eq!(states.unwrap(), [NodeState::Forgotten; 2]);
    cluster.execute(2, namespace, Request::Delete).await;
    let is_stale = cluster.is_value_served(&cluster.get_node(0), namespace).await;
    assert!(!is_stale, "a forgotten owner serves a deleted key");
}

/// Returns whether a forgotten process serves a deleted key, or keeps running, after the record of
/// that is lost. With `is_restore_delayed`, it has earlier sent an upload that the store applies then.
async fn does_forgotten_process_return(is_missing: bool, is_restore_delayed: bool) -> bool {
    let (cluster, namespace) = start_with_short_limit(1).await;
    let node = cluster.get_node(0);
    let lose_registration = || match is_missing {
        true => assert!(cluster.backend.remove_object("nodes/node0")),
        false => cluster.backend.write_object("nodes/node0", "torn"),
    };
    if is_restore_delayed {
        let intact = cluster.backend.read_object("nodes/node0").unwrap().bytes;
        let delay = FaultRule::new(Fault::DelayedApply(3 * LIMIT)).with_method(Method::Put);
        node.store_client.set_client_faults([delay.with_key("nodes/")]);
        lose_registration();
        sleep(5 * SECOND).await;
        cluster.backend.write_object("nodes/node0", intact);
    }
    isolate_nodes(&cluster, 1);
    cluster.forget_with_policy(0, WAIT).await.unwrap();
    cluster.start_node(1).await;
    cluster.execute(1, namespace, Request::Delete).await;
    lose_registration();
    if is_restore_delayed {
        cluster.kill_node(1);
        sleep(3 * LIMIT).await;
    }
    node.store_client
        .set_client_faults([FaultRule::new(Fault::Unavailable).with_key("/manifest/")]);
    for _ in 0..20 {
        sleep(SECOND).await;
        if cluster.is_value_served(&node, namespace).await {
            return true;
        }
    }
    let error = timeout(SECOND, node.cluster.wait_for_fatal_error()).await;
    !matches!(error, Ok(ClusterError::RegistrationLost(_)))
}

#[tokio::test(start_paused = true)]
async fn forgotten_process_exits_although_its_registration_is_lost() {
    for case @ (is_missing, is_restore_delayed) in
        [(false, false), (true, false), (false, true), (true, true)]
    {
        plant_bug(None);
        assert!(!does_forgotten_process_return(is_missing, is_restore_delayed).await, "{case:?}");
        if cfg!(debug_assertions) {
            plant_bug(Some("late_registration_restore"));
            assert!(
                does_forgotten_process_return(is_missing, is_restore_delayed).await,
                "{case:?}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn node_survives_wrong_replies_and_its_corrupt_registration_after_a_long_outage() {
    for is_corrupt in [false, true] {
        let (cluster, namespace) = start_with_short_limit(1).await;
        cluster.start_store_outage();
        sleep(2 * LIMIT).await;
        match is_corrupt {
            true => cluster.backend.corrupt_object("nodes/node0", 20),
            false => {
                cluster.backend.set_faults([FaultRule::new(Fault::NotFound).with_key("nodes/")]);
                sleep(4 * SECOND).await;
            }
        }
        cluster.backend.clear_faults();
        sleep(20 * SECOND).await;
        assert!(
            cluster.is_value_served(&cluster.get_node(0), namespace).await,
            "is_corrupt: {is_corrupt}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn node_survives_a_long_outage_that_begins_with_wrong_replies() {
    let (cluster, namespace) = start_with_short_limit(1).await;
    cluster.backend.set_faults([
        FaultRule::new(Fault::Unavailable).with_method(Method::Put),
        FaultRule::new(Fault::NotFound).with_key("nodes/"),
    ]);
    sleep(10 * SECOND).await;
    assert!(
        cluster.backend.get_statistics().get_fault_count("unavailable") > 0,
        "no restoration was sent"
    );
    cluster.start_store_outage();
    sleep(2 * LIMIT).await;
    cluster.backend.clear_faults();
    sleep(20 * SECOND).await;
    assert!(cluster.is_value_served(&cluster.get_node(0), namespace).await);
}

#[tokio::test(start_paused = true)]
async fn cached_reads_continue_for_two_hours_by_default() {
    let (cluster, namespace) = start_with_values(2).await;
    cluster.start_store_outage();
    sleep(Duration::from_mins(119)).await;
    assert!(cluster.is_value_served(&cluster.get_node(0), namespace).await);
}

/// Known issue: journal/bugs/outage-limits-cached-reads.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a cached read failed")]
async fn known_bug_cached_reads_continue_beyond_the_limit() {
    let (cluster, namespace) = start_with_short_limit(3).await;
    cluster.start_store_outage();
    sleep(LIMIT / 2).await;
    assert!(cluster.is_value_served(&cluster.get_node(0), namespace).await);
    sleep(LIMIT).await;
    assert!(cluster.is_value_served(&cluster.get_node(0), namespace).await, "a cached read failed");
}

#[tokio::test(start_paused = true)]
async fn cached_reads_end_at_the_limit_and_resume_with_the_store() {
    for (node_count, is_suspended) in [(1, false), (3, false), (1, true), (3, true)] {
        let case = format!("node_count: {node_count}, is_suspended: {is_suspended}");
        let (cluster, namespace) = start_with_short_limit(node_count).await;
        let owner = cluster.get_node(0);
        cluster.start_store_outage();
        sleep(LIMIT - 3 * SECOND).await;
        assert!(cluster.is_value_served(&owner, namespace).await, "{case}");
        match is_suspended {
            true => *owner.process.suspension_time.lock() = LIMIT,
            false => sleep(3 * SECOND).await,
        }
        for _ in 0..3 {
            assert!(!cluster.is_value_served(&owner, namespace).await, "{case}");
        }
        cluster.backend.clear_faults();
        sleep(20 * SECOND).await;
        cluster.start_store_outage();
        sleep(LIMIT / 2).await;
        assert!(cluster.is_value_served(&owner, namespace).await, "{case}");
    }
}

#[tokio::test(start_paused = true)]
async fn cached_reads_have_no_limit_while_only_uploads_fail() {
    let (cluster, namespace) = start_with_short_limit(3).await;
    cluster.backend.set_faults([FaultRule::new(Fault::Unavailable).with_method(Method::Put)]);
    sleep(2 * LIMIT).await;
    cluster.start_store_outage();
    assert!(cluster.is_value_served(&cluster.get_node(0), namespace).await);
}

#[tokio::test(start_paused = true)]
async fn forget_fails_soon_after_the_node_reaches_the_store() {
    let (cluster, namespace) = start_with_short_limit(1).await;
    isolate_nodes(&cluster, 1);
    let (node, start_time) = (cluster.get_node(0), Instant::now());
    let restore_store = async {
        sleep(10 * SECOND).await;
        node.store_client.set_client_faults([]);
    };
    let (result, ()) = tokio::join!(cluster.forget_with_policy(0, WAIT), restore_store);
    assert!(matches!(result, Err(ClusterError::NodeIsRunning { .. })), "{result:?}");
    assert!(start_time.elapsed() < LIMIT / 2);
    assert!(cluster.is_value_served(&node, namespace).await);
}

#[tokio::test(start_paused = true)]
async fn interrupted_forget_leaves_the_node_registered() {
    let (cluster, _) = start_with_short_limit(1).await;
    cluster.destroy_machine(0);
    timeout(LIMIT, cluster.forget_with_policy(0, WAIT)).await.unwrap_err();
    let result = cluster.ensure_no_node_runs().await;
    assert!(matches!(result, Err(ClusterError::NodesMayRun(_))), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn forget_outlasts_an_outage_and_another_change_of_the_registration() {
    let mut cluster = TestCluster::create(1, 1).await;
    cluster.configure_node = |_, config| config.cache_location = 1;
    cluster.start_nodes([0]).await;
    cluster.destroy_machine(0);
    cluster.start_node(0).await;
    assert!(cluster.get_node(0).cluster.get_topology().nodes[0].has_abandoned_cache);
    cluster.destroy_machine(0);
    let interfere = async {
        sleep(10 * SECOND).await;
        let store = cluster.backend.create_store(&cluster.env);
        forget_former_caches(&cluster.env, &store, "node0").await.unwrap();
        cluster.start_store_outage();
        sleep(Duration::from_mins(20)).await;
        cluster.backend.clear_faults();
    };
    let (result, ()) = tokio::join!(cluster.forget_with_policy(0, WAIT), interfere);
    assert_eq!(result.unwrap(), NodeState::Forgotten);
}

#[tokio::test(start_paused = true)]
async fn proof_or_statement_of_the_exit_ends_the_wait() {
    let (cluster, _) = start_with_short_limit(3).await;
    let start_time = Instant::now();
    cluster.kill_node(0);
    cluster.forget_with_policy(0, WAIT).await.unwrap();
    cluster.destroy_machine(1);
    let state_exit = async {
        sleep(10 * SECOND).await;
        cluster.forget_node(1).await
    };
    tokio::try_join!(cluster.forget_with_policy(1, WAIT), state_exit).unwrap();
    assert!(start_time.elapsed() < LIMIT / 2);
}

#[tokio::test(start_paused = true)]
async fn forget_refuses_a_process_whose_registration_was_lost() {
    for is_replaced in [false, true] {
        let (cluster, _) = start_with_short_limit(1).await;
        isolate_nodes(&cluster, 1);
        cluster.backend.write_object("nodes/node0", "torn");
        if is_replaced {
            replace_machines(&cluster, 1).await;
            cluster.shut_down_node(0).await;
        }
        let result = timeout(10 * SECOND, cluster.forget_with_policy(0, WAIT)).await.unwrap();
        assert!(matches!(result, Err(ClusterError::UnprovenExit { .. })), "{result:?}");
        cluster.forget_node(0).await.unwrap();
        cluster.ensure_no_node_runs().await.unwrap();
    }
}

/// Leaves node 0 stopped, with a registration that omits its first process, which still runs.
async fn omit_running_process(cluster: &TestCluster) {
    isolate_nodes(cluster, 1);
    cluster.backend.write_object("nodes/node0", "torn");
    replace_machines(cluster, 1).await;
    cluster.shut_down_node(0).await;
}

/// `run_forget` must be refused, unless `bug` is planted.
async fn check_refusal(
    bug: &'static str,
    run_forget: impl AsyncFn() -> Result<NodeState, ClusterError>,
) {
    let result = run_forget().await;
    assert!(matches!(result, Err(ClusterError::UnprovenExit { .. })), "{result:?}");
    if cfg!(debug_assertions) {
        plant_bug(Some(bug));
        run_forget().await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn forget_refuses_while_a_head_is_unreadable() {
    check_refusal("forget_skips_unusable_head", async || {
        let (cluster, _) = start_with_short_limit(1).await;
        omit_running_process(&cluster).await;
        cluster.backend.set_faults([FaultRule::new(Fault::NotFound).with_key("/manifest/")]);
        cluster.forget_with_policy(0, WAIT).await
    })
    .await;
}

/// The replacement's registration equals that of a new node, so only the heads show the running process.
#[tokio::test(start_paused = true)]
async fn forget_refuses_after_a_deleted_registration_while_a_head_is_unreadable() {
    let (cluster, _) = start_with_short_limit(1).await;
    isolate_nodes(&cluster, 1);
    assert!(cluster.backend.remove_object("nodes/node0"));
    replace_machines(&cluster, 1).await;
    cluster.shut_down_node(0).await;
    cluster.backend.set_faults([FaultRule::new(Fault::NotFound).with_key("/manifest/")]);
    let result = cluster.forget_with_policy(0, WAIT).await;
    assert!(matches!(result, Err(ClusterError::UnprovenExit { .. })), "{result:?}");
}

/// Returns a stopped node whose manifests are lost. With `has_omitted_process`, its former machine still runs.
async fn stop_beside_lost_heads(has_omitted_process: bool) -> TestCluster {
    let (cluster, _) = start_with_short_limit(1).await;
    if has_omitted_process {
        omit_running_process(&cluster).await;
        cluster.start_node(0).await;
    }
    cluster.shut_down_node(0).await;
    cluster.backend.set_faults([FaultRule::new(Fault::NotFound).with_key("/manifest/")]);
    cluster
}

#[tokio::test(start_paused = true)]
async fn stop_check_refuses_a_rebuilt_registration_while_a_head_is_unreadable() {
    stop_beside_lost_heads(false).await.ensure_no_node_runs().await.unwrap();
    let cluster = stop_beside_lost_heads(true).await;
    let result = cluster.ensure_no_node_runs().await;
    assert!(matches!(result, Err(ClusterError::NodesMayRun(_))), "{result:?}");
    cluster.forget_all_processes(0).await;
    cluster.ensure_no_node_runs().await.unwrap();
    if cfg!(debug_assertions) {
        plant_bug(Some("stop_check_skips_unusable_head"));
        stop_beside_lost_heads(true).await.ensure_no_node_runs().await.unwrap();
    }
}

/// The registration of the cut-off node 0 is deleted or torn, its replacement stops, and the manifests are
/// lost. Returns whether the check before a repair passes, although the first process still serves a key.
async fn does_stop_check_miss_owner(features: FeatureSet, is_deleted: bool) -> bool {
    let mut cluster = TestCluster::create_with_features(1, 3, features).await;
    cluster.configure_node = |index, config| config.entry_only = index == 1;
    cluster.start_nodes(0..2).await;
    cluster.execute_everywhere(0, Request::Increment, Some(1)).await;
    cluster.shut_down_node(1).await;
    sleep(5 * SECOND).await;
    let owner = cluster.get_node(0);
    isolate_nodes(&cluster, 1);
    match is_deleted {
        true => assert!(cluster.backend.remove_object("nodes/node0")),
        false => cluster.backend.write_object("nodes/node0", "torn"),
    }
    replace_machines(&cluster, 1).await;
    cluster.shut_down_node(0).await;
    cluster.backend.set_faults([FaultRule::new(Fault::NotFound).with_key("/manifest/")]);
    let result = cluster.ensure_no_node_runs().await;
    assert!(matches!(result, Ok(()) | Err(ClusterError::NodesMayRun(_))), "{result:?}");
    assert!(cluster.is_value_served(&owner, 0).await);
    result.is_ok()
}

#[tokio::test(start_paused = true)]
async fn stop_check_refuses_a_rebuilt_registration_beside_an_intact_one() {
    assert!(!does_stop_check_miss_owner(FeatureSet::STABLE, false).await);
}

/// Known issue: journal/bugs/repair-runs-beside-omitted-owner.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a repair can run beside an owner")]
async fn known_bug_stop_check_refuses_a_deleted_registration_while_a_head_is_unreadable() {
    let is_missed = does_stop_check_miss_owner(FeatureSet::STABLE, true).await;
    assert!(!is_missed, "a repair can run beside an owner");
}

/// Known issue: journal/bugs/repair-runs-beside-omitted-owner.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a repair can run beside an owner")]
async fn known_bug_stop_check_refuses_a_registration_that_was_rebuilt_before_the_upgrade() {
    let is_missed = does_stop_check_miss_owner(get_features_without_history(), false).await;
    assert!(!is_missed, "a repair can run beside an owner");
}

pub fn get_features_without_history() -> FeatureSet {
    let history = FeatureSet::from_features(&[Feature::BucketHistory]);
    FeatureSet::from_bits(FeatureSet::STABLE.to_bits() & !history.to_bits())
}

/// Known issue: journal/bugs/forget-refuses-beside-lost-manifest.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a manifest that may name it is missing or corrupt")]
async fn known_bug_forget_accepts_a_cleanly_stopped_node_while_a_head_is_unreadable() {
    stop_beside_lost_heads(false).await.forget_with_policy(0, WAIT).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn forget_refuses_an_omitted_process_that_only_a_term_names() {
    check_refusal("forget_omits_term", async || {
        let (cluster, _) = start_with_short_limit(1).await;
        omit_running_process(&cluster).await;
        for namespace in 0..cluster.record.namespace_count {
            cluster.rewrite_manifests(namespace, |manifest| {
                let replica = manifest.owner.take().unwrap();
                manifest.term = Some(Term { replica, ..Term::default() });
                manifest.predecessor = None;
            });
        }
        cluster.forget_with_policy(0, WAIT).await
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn forget_does_not_take_a_later_damaged_registration_for_its_own_upload() {
    check_refusal("update_replaces_later_damage", async || {
        let (cluster, _) = start_with_short_limit(1).await;
        cluster.shut_down_node(0).await;
        cluster.backend.set_faults([
            FaultRule::new(Fault::TornWrite { is_acknowledged: false }).with_key("nodes/")
        ]);
        let mut forget = std::pin::pin!(cluster.forget_with_policy(0, WAIT));
        while cluster.backend.get_statistics().get_fault_count("torn_write") == 0 {
            timeout(Duration::from_millis(1), &mut forget).await.unwrap_err();
        }
        // The command is paused while the node serves again, from the same cache directory.
        sleep(SECOND).await;
        cluster.backend.clear_faults();
        cluster.start_node(0).await;
        cluster.execute_everywhere(0, Request::Increment, Some(2)).await;
        isolate_nodes(&cluster, 1);
        cluster.backend.write_object("nodes/node0", "torn");
        // The command may only ask for its repeat, which must be refused too.
        match forget.await {
            Err(_) => cluster.forget_with_policy(0, WAIT).await,
            result => result,
        }
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn forget_survives_its_own_torn_upload() {
    let (cluster, _) = start_with_short_limit(1).await;
    cluster.shut_down_node(0).await;
    cluster.backend.set_faults([
        FaultRule::new(Fault::TornWrite { is_acknowledged: false }).with_key("nodes/")
    ]);
    let end_fault = async {
        wait_until("a torn upload", || {
            cluster.backend.get_statistics().get_fault_count("torn_write") > 0
        })
        .await;
        cluster.backend.clear_faults();
    };
    let (result, ()) = tokio::join!(cluster.forget_with_policy(0, WAIT), end_fault);
    assert_eq!(result.unwrap(), NodeState::Forgotten);
}

#[tokio::test(start_paused = true)]
async fn stop_check_fails_for_a_process_that_its_registration_omits() {
    let (cluster, _) = start_with_short_limit(1).await;
    omit_running_process(&cluster).await;
    let result = cluster.ensure_no_node_runs().await;
    assert!(matches!(result, Err(ClusterError::NodesMayRun(_))), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn forget_refuses_a_process_of_a_release_without_a_limit() {
    let cluster = TestCluster::create(1, 1).await;
    let registration = include_bytes!("../../../../tests/compatibility/0.2.0/bucket/nodes/node-0");
    cluster.backend.write_object("nodes/node-0", &registration[..]);
    let store = cluster.backend.create_store(&cluster.env);
    let network = cluster.network.create_endpoint(get_peer_address(OPERATOR_INDEX));
    let forget =
        |policy| forget_node(&cluster.env, &store, &cluster.record, &*network, "node-0", policy);
    let error = forget(WAIT).await.unwrap_err().to_string();
    assert!(error.contains("before 0.3.0") && error.contains("--exited"), "{error}");
    assert_eq!(forget(ExitPolicy::Presume).await.unwrap(), NodeState::Forgotten);
}
