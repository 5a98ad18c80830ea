//! Enabling a format on a running cluster, and the cluster-wide settings.

use tierkv_cluster::{UpgradeError, upgrade_cluster, wait_for_settings};
use tierkv_engine::{
    ClusterSettings, ReadScope, read_cluster_record, read_head, update_cluster_record,
};
use tierkv_format::{ClusterRecord, Feature, FeatureSet};
use tierkv_store::{Fault, FaultRule};
use tokio::time::sleep;

use crate::client::{Request, decode_counter};
use crate::harness::{SECOND, TestCluster, wait_until};

fn list_deadlines(cluster: &TestCluster) -> Vec<u64> {
    let nodes = cluster.list_running_nodes();
    nodes.iter().map(|node| node.engine.get_settings().erasure_deadline.as_secs()).collect()
}

#[tokio::test(start_paused = true)]
async fn running_nodes_adopt_an_upgrade_and_store_their_settings() {
    let mut cluster = TestCluster::create_with_features(1, 6, FeatureSet::EMPTY).await;
    cluster.configure_node =
        |_, config| config.requested_settings.erasure_deadline_ms = Some(90_000);
    cluster.start_nodes(0..3).await;
    cluster.execute_everywhere(0, Request::Increment, Some(1)).await;
    let store = cluster.backend.create_store(&cluster.env);
    assert!(cluster.read_current_record() == cluster.record);
    assert_eq!(read_head(&store, 0).await.unwrap().manifest.get_features(), FeatureSet::EMPTY);

    for _ in 0..2 {
        upgrade_cluster(&cluster.env, &store, FeatureSet::STABLE).await.unwrap();
    }
    for _ in 0..40 {
        cluster.execute_everywhere(0, Request::Get, Some(1)).await;
        sleep(SECOND / 4).await;
    }
    for namespace in 0..6 {
        let head = read_head(&store, namespace).await.unwrap();
        assert_eq!(head.get_common_features(), FeatureSet::STABLE);
    }
    assert_eq!(cluster.read_current_record().settings.erasure_deadline_ms, Some(90_000));
}

#[tokio::test(start_paused = true)]
async fn replicas_answer_reads_only_after_an_upgrade() {
    let cluster = TestCluster::create_with_features(1, 3, FeatureSet::EMPTY).await;
    cluster.start_nodes(0..3).await;
    cluster.execute_everywhere(0, Request::Increment, Some(1)).await;
    let (namespace, store) =
        (cluster.list_owned_namespaces(0)[0], cluster.backend.create_store(&cluster.env));
    let read_replicas = async || {
        let (key, mut values) = (cluster.get_key(namespace), Vec::new());
        for node in cluster.list_running_nodes() {
            if let Ok(reader) = node.cluster.open_replica_readers(&[namespace]).await.remove(0) {
                let snapshot =
                    reader.read_keys(&[key.view()], ReadScope::Store, |_, _| false).await.unwrap();
                values
                    .push(snapshot.records[0].as_ref().map(|record| decode_counter(record.view())));
            }
        }
        values
    };
    sleep(40 * SECOND).await;
    assert_eq!(read_replicas().await, []);
    upgrade_cluster(&cluster.env, &store, FeatureSet::STABLE).await.unwrap();
    sleep(40 * SECOND).await;
    assert_eq!(read_replicas().await, [Some(1)]);
    cluster.execute(0, namespace, Request::Increment).await;
    cluster.kill_node(0);
    assert_eq!(read_replicas().await, [Some(2)]);
}

#[tokio::test(start_paused = true)]
async fn upgrade_names_the_nodes_that_may_run_without_a_feature() {
    let cluster = TestCluster::start(1, 3).await;
    cluster.shut_down_node(0).await;
    cluster.kill_node(1);
    let store = cluster.backend.create_store(&cluster.env);
    let result = upgrade_cluster(&cluster.env, &store, FeatureSet::from_bits(1 << 63)).await;
    assert!(matches!(result, Err(UpgradeError::OutdatedNodes(ids)) if ids == ["node1", "node2"]));
    assert!(cluster.read_current_record() == cluster.record);
}

#[tokio::test(start_paused = true)]
async fn strictest_erasure_deadline_applies_on_every_node() {
    let mut cluster = TestCluster::create(1, 6).await;
    cluster.configure_node = |index, config| {
        config.requested_settings.erasure_deadline_ms = [None, Some(40_000), Some(900_000)][index];
    };
    for index in 0..3 {
        cluster.start_nodes([index]).await;
    }
    let namespaces =
        [0, 2].map(|index| cluster.get_node(index).cluster.list_owned_namespaces().remove(0));
    let receipt_ms = namespaces[0].get_time_ms();
    sleep(40 * SECOND).await;
    assert!(namespaces.iter().all(|namespace| namespace.is_erased(receipt_ms)));
    assert_eq!(list_deadlines(&cluster), [40; 3]);

    let store = cluster.backend.create_store(&cluster.env);
    let relax = |record: &mut ClusterRecord| record.settings.erasure_deadline_ms = Some(60_000);
    update_cluster_record(&cluster.env, &store, relax).await.unwrap();
    wait_until("the relaxed deadline", || list_deadlines(&cluster) == [60; 3]).await;
    sleep(20 * SECOND).await;
    assert_eq!(list_deadlines(&cluster), [60; 3]);
}

#[tokio::test(start_paused = true)]
async fn interrupted_and_torn_changes_leave_the_last_completed_one_readable() {
    let cluster = TestCluster::create(1, 1).await;
    let store = cluster.backend.create_store(&cluster.env);
    let (mut completed_value, mut interrupted_count) = (None, 0);
    for value in 1..200 {
        let rule = FaultRule::new(Fault::TornWrite { is_acknowledged: true });
        cluster.backend.set_faults([FaultRule { probability: 0.4, ..rule }]);
        let change = |record: &mut ClusterRecord| record.settings.max_clock_skew_ms = Some(value);
        let update = update_cluster_record(&cluster.env, &store, change);
        match tokio::time::timeout(SECOND * (value % 20) as u32 / 10, update).await {
            Ok(Ok(_)) => completed_value = Some(value),
            _ => interrupted_count += 1,
        }
        sleep(SECOND).await;
        let record = read_cluster_record(&store).await.unwrap();
        assert!(record.settings.max_clock_skew_ms >= completed_value);
    }
    assert!(completed_value.is_some() && interrupted_count > 20);
}

#[tokio::test(start_paused = true)]
async fn no_namespace_is_served_without_its_ledger_after_an_upgrade_has_returned() {
    for is_stopped in [false, true] {
        let cluster = TestCluster::create_with_features(1, 6, FeatureSet::EMPTY).await;
        cluster.start_nodes([0]).await;
        if is_stopped {
            cluster.shut_down_node(0).await;
        }
        let store = cluster.backend.create_store(&cluster.env);
        upgrade_cluster(&cluster.env, &store, FeatureSet::STABLE).await.unwrap();
        if is_stopped {
            cluster.start_node(0).await;
        }
        wait_until("all activations", || {
            let namespaces = cluster.get_node(0).cluster.list_owned_namespaces();
            assert!(
                namespaces.iter().all(|namespace| namespace.has_feature(Feature::DeletionLedger)),
                "is_stopped: {is_stopped}"
            );
            namespaces.len() == 6
        })
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn upgrade_refuses_a_node_that_runs_without_the_ledger_key() {
    let cluster = TestCluster::create_with_features(1, 1, FeatureSet::EMPTY).await;
    cluster.start_nodes([0]).await;
    let store = cluster.backend.create_store(&cluster.env);
    let set_key = |record: &mut ClusterRecord| record.ledger_key_fingerprint = Some(7);
    update_cluster_record(&cluster.env, &store, set_key).await.unwrap();
    let upgrade = || upgrade_cluster(&cluster.env, &store, FeatureSet::STABLE);
    assert!(matches!(upgrade().await, Err(UpgradeError::OutdatedNodes(_))));
    assert_eq!(cluster.read_current_record().features, FeatureSet::EMPTY);
    cluster.shut_down_node(0).await;
    cluster.start_nodes([0]).await;
    upgrade().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn setting_of_a_node_does_not_relax_a_default() {
    const DAY_MS: u64 = 86_400_000;
    let mut cluster = TestCluster::create(1, 1).await;
    cluster.configure_node = |_, config| {
        config.requested_settings.erasure_deadline_ms = Some(90 * DAY_MS);
        config.requested_settings.request_id_retention_ms = Some(DAY_MS);
        config.requested_settings.max_clock_skew_ms = Some(1);
        config.requested_settings.ledger_retention_ms = Some(DAY_MS);
    };
    cluster.engine_config.default_settings =
        ClusterSettings::default().apply_stored(&cluster.create_config(0).requested_settings);
    cluster.start_node(0).await;
    assert_eq!(cluster.get_node(0).engine.get_settings(), ClusterSettings::default());
}

#[tokio::test(start_paused = true)]
async fn erase_settings_of_a_node_relax_nothing_and_wait_for_the_upgrade() {
    let earlier_bits = (1 << Feature::EraseBlocks as u32) - 1;
    let features = FeatureSet::from_bits(FeatureSet::STABLE.to_bits() & earlier_bits);
    let mut cluster = TestCluster::create_with_features(1, 1, features).await;
    cluster.configure_node = |_, config| {
        config.requested_settings.erase_block_ms = Some(1000);
        config.requested_settings.erase_prefixes = Some(["card:".to_owned()].into_iter().collect());
    };
    cluster.start_nodes([0]).await;
    assert_eq!(cluster.read_current_record().settings.erase_prefixes, None);
    let store = cluster.backend.create_store(&cluster.env);
    upgrade_cluster(&cluster.env, &store, FeatureSet::STABLE).await.unwrap();
    sleep(10 * SECOND).await;
    let engine = &cluster.get_node(0).engine;
    assert_eq!(engine.get_settings().erase_block, ClusterSettings::default().erase_block);
    assert!(engine.has_erase_prefix(b"card:1"));
}

#[tokio::test(start_paused = true)]
async fn restore_of_an_older_record_relaxes_no_setting() {
    let cluster = TestCluster::start(1, 2).await;
    let store = cluster.backend.create_store(&cluster.env);
    let set_deadline = async |seconds: u64| {
        let change =
            |record: &mut ClusterRecord| record.settings.erasure_deadline_ms = Some(seconds * 1000);
        update_cluster_record(&cluster.env, &store, change).await.unwrap();
        sleep(10 * SECOND).await;
    };
    let copy = cluster.read_current_record().to_bytes();
    for seconds in [9000, 8000, 7000] {
        set_deadline(seconds).await;
    }
    for index in 0..2 {
        cluster.shut_down_node(index).await;
    }
    for key in ["cluster", "cluster-copy"] {
        cluster.backend.write_object(key, copy.clone());
    }
    cluster.start_nodes([0]).await;
    assert_eq!(list_deadlines(&cluster), [7000]);
    // The node that returns later does not undo a change that follows the restore.
    set_deadline(9000).await;
    cluster.start_nodes([1]).await;
    assert_eq!(list_deadlines(&cluster), [9000, 9000]);
}

#[tokio::test(start_paused = true)]
async fn change_between_a_restore_and_the_start_relaxes_no_other_setting() {
    // The revision of the restored record then equals the saved one, or exceeds it.
    for change_count in [1, 3] {
        let cluster = TestCluster::start(1, 2).await;
        let store = cluster.backend.create_store(&cluster.env);
        let set_deadline = async |seconds: u64| {
            let change = |record: &mut ClusterRecord| {
                record.settings.erasure_deadline_ms = Some(seconds * 1000)
            };
            update_cluster_record(&cluster.env, &store, change).await.unwrap();
            sleep(10 * SECOND).await;
        };
        let copy = cluster.read_current_record().to_bytes();
        set_deadline(7000).await;
        for index in 0..2 {
            cluster.shut_down_node(index).await;
        }
        for key in ["cluster", "cluster-copy"] {
            cluster.backend.write_object(key, copy.clone());
        }
        for skew_ms in 1..=change_count {
            let change =
                |record: &mut ClusterRecord| record.settings.max_clock_skew_ms = Some(skew_ms);
            update_cluster_record(&cluster.env, &store, change).await.unwrap();
        }
        cluster.start_nodes([0]).await;
        assert_eq!(list_deadlines(&cluster), [7000], "change_count: {change_count}");
        assert_eq!(cluster.read_current_record().settings.max_clock_skew_ms, Some(change_count));
        // The node that returns later does not undo a change that follows the start.
        set_deadline(9000).await;
        cluster.start_nodes([1]).await;
        assert_eq!(list_deadlines(&cluster), [9000, 9000]);
    }
}

#[tokio::test(start_paused = true)]
async fn corrected_clock_skew_ends_the_wait_of_a_takeover() {
    let mut cluster = TestCluster::create(1, 2).await;
    cluster.configure_node =
        |_, config| config.requested_settings.max_clock_skew_ms = Some(30_000_000);
    cluster.start_nodes(0..2).await;
    (0..2).for_each(|index| cluster.kill_node(index));
    futures::future::join_all((0..2).map(|index| cluster.start_node(index))).await;
    sleep(20 * SECOND).await;
    assert_eq!(cluster.count_takeovers(), 0);
    let correct = |record: &mut ClusterRecord| record.settings.max_clock_skew_ms = Some(500);
    update_cluster_record(&cluster.env, &cluster.backend.create_store(&cluster.env), correct)
        .await
        .unwrap();
    cluster.wait_until_converged().await;
}

#[tokio::test(start_paused = true)]
async fn node_adopts_settings_that_changed_before_it_registered() {
    let cluster = TestCluster::create(1, 1).await;
    cluster.backend.set_faults([FaultRule::new(Fault::Latency(SECOND)).with_key("nodes/node0")]);
    let configure = async {
        let store = cluster.backend.create_store(&cluster.env);
        let change =
            |record: &mut ClusterRecord| record.settings.erasure_deadline_ms = Some(90_000);
        let record = update_cluster_record(&cluster.env, &store, change).await.unwrap();
        wait_for_settings(&store, &record).await.unwrap();
        assert!(cluster.backend.list_keys("nodes/").is_empty());
    };
    tokio::join!(biased; cluster.start_node(0), configure);
    assert_eq!(list_deadlines(&cluster), [90]);
}
