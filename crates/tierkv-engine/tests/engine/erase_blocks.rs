//! Erase blocks across takeovers, upgrades and store faults, and what they cost other writes.

use std::time::Duration;

use futures::future::join_all;
use tierkv_engine::{WriteError, initialize_cluster, update_cluster_record};
use tierkv_format::{Feature, FeatureSet};
use tierkv_store::{Fault, FaultRule, Latency, MemoryBackend, Method};
use tokio::time::Instant;

use crate::harness::{Cluster, Node, get_reply, sleep_seconds};
use crate::ledger::{edit_ledger_info, erase_key};

const KEY_COUNT: usize = 500;

fn list_keys(prefix: &str) -> Vec<String> {
    (0..KEY_COUNT).map(|index| format!("{prefix}{index}")).collect()
}

async fn try_set(node: &Node, key: &str) -> Result<String, WriteError> {
    get_reply(node.submit_write(key, Some("value"), None)).await
}

/// Writes the keys with `prefix`, and returns the number of those that are blocked.
async fn count_blocked_keys(node: &Node, prefix: &str) -> usize {
    let results = join_all(list_keys(prefix).iter().map(|key| try_set(node, key))).await;
    let errors = results.into_iter().filter_map(Result::err);
    errors.inspect(|error| assert!(matches!(error, WriteError::Erased), "{error}")).count()
}

/// Leaves kept, deleted and erased keys in a run.
async fn fill_namespace(node: &Node) {
    assert_eq!(count_blocked_keys(node, "kept").await, 0);
    join_all(list_keys("deleted").iter().map(|key| node.delete(key))).await;
    join_all(list_keys("erased").iter().map(|key| erase_key(node, key))).await;
    node.namespace.flush_memtable().await.unwrap();
}

async fn unblock_key(node: &Node, key: &str) {
    let request =
        node.create_request(key, |transaction, key| format!("{:?}", transaction.unblock_key(key)));
    assert_eq!(get_reply(node.namespace.submit(request)).await.unwrap(), "Some(true)");
}

/// Checks that blind writes of all keys that are not erased join the queue without any load.
async fn check_steady_state(node: &Node) {
    assert!(!node.namespace.get_statistics().is_block_filter_incomplete);
    node.evict_rows();
    for key in ["new", "kept", "deleted"].into_iter().flat_map(list_keys) {
        assert!(node.submit_write(&key, Some("1"), None).take_queued_reply().is_some(), "{key}");
    }
    assert_eq!(count_blocked_keys(node, "erased").await, KEY_COUNT);
}

fn fail_table_reads(cluster: &Cluster) {
    let rule = FaultRule::new(Fault::Unavailable).with_method(Method::Get).with_key("/table/");
    cluster.backend.set_faults([rule]);
}

/// Returns a cluster with the features of release 0.2.0.
pub async fn create_cluster_without_blocks() -> Cluster {
    let mut cluster = Cluster::create(1).await;
    (cluster.backend, cluster.env) = (MemoryBackend::new(1), tierkv_runtime::Env::for_test(1));
    let store = cluster.backend.create_store(&cluster.env);
    let features = FeatureSet::from_bits((1 << Feature::EraseBlocks as u32) - 1);
    cluster.record = initialize_cluster(&cluster.env, &store, 1, features).await.unwrap();
    cluster
}

#[tokio::test(start_paused = true)]
async fn successor_with_empty_caches_blocks_flushed_and_logged_keys_and_no_others() {
    let cluster = Cluster::create(1).await;
    let node = cluster.take_over().await;
    for key in ["early", "late"] {
        erase_key(&node, key).await;
    }
    unblock_key(&node, "early").await;
    fill_namespace(&node).await;
    unblock_key(&node, "late").await;
    erase_key(&node, "logged").await;
    get_reply(node.namespace.clear()).await.unwrap();
    drop(node);
    let node = cluster.take_over().await;
    sleep_seconds(1).await;
    for key in ["early", "late"] {
        assert!(node.submit_write(key, Some("1"), None).take_queued_reply().is_some(), "{key}");
    }
    check_steady_state(&node).await;
    assert!(matches!(try_set(&node, "logged").await, Err(WriteError::Erased)));
}

#[tokio::test(start_paused = true)]
async fn blocks_do_not_delay_the_first_write_after_a_takeover() {
    let mut durations = Vec::new();
    for erase_block in [Duration::ZERO, Duration::from_secs(3600)] {
        let mut cluster = Cluster::create(1).await;
        cluster.backend.set_latency(Latency::Fixed(Duration::from_millis(30)));
        cluster.config.default_settings.erase_block = erase_block;
        fill_namespace(&cluster.take_over().await).await;
        sleep_seconds(1).await;
        let start_time = Instant::now();
        cluster.take_over().await.set("deleted0", "value").await;
        durations.push(start_time.elapsed());
    }
    assert_eq!(durations[0], durations[1]);
}

#[tokio::test(start_paused = true)]
async fn unreadable_ledger_delays_a_write_and_never_admits_it() {
    let cluster = Cluster::create(1).await;
    fill_namespace(&cluster.take_over().await).await;
    fail_table_reads(&cluster);
    let node = cluster.take_over().await;
    assert!(matches!(try_set(&node, "erased0").await, Err(WriteError::Read(_))));
    drop(node);
    let node = cluster.take_over().await;
    let [erased, new] = ["erased0", "new"].map(|key| node.submit_write(key, Some("1"), None));
    assert!(erased.is_loading() && new.is_loading());
    cluster.backend.clear_faults();
    assert!(matches!(get_reply(erased).await, Err(WriteError::Erased)));
    get_reply(new).await.unwrap();
    sleep_seconds(60).await;
    check_steady_state(&node).await;
}

#[tokio::test(start_paused = true)]
async fn upgrade_blocks_the_keys_that_were_erased_before_it() {
    let mut cluster = create_cluster_without_blocks().await;
    (cluster.tree_config.block_bytes, cluster.tree_config.segment_bytes) = (512, 8192);
    let node = cluster.take_over().await;
    erase_key(&node, "rewritten").await;
    node.set("rewritten", "value").await;
    fill_namespace(&node).await;
    erase_key(&node, "logged").await;
    cluster.record.features = FeatureSet::STABLE;
    node.engine.adopt_cluster_record(&cluster.record).unwrap();
    assert!(matches!(try_set(&node, "erased0").await, Err(WriteError::Erased)));
    sleep_seconds(30).await;
    check_steady_state(&node).await;
    drop(node);
    let node = cluster.take_over().await;
    sleep_seconds(1).await;
    check_steady_state(&node).await;
    node.set("rewritten", "again").await;
    assert!(matches!(try_set(&node, "logged").await, Err(WriteError::Erased)));
}

#[tokio::test(start_paused = true)]
async fn index_is_rebuilt_after_a_repair_has_discarded_the_floor() {
    let mut cluster = create_cluster_without_blocks().await;
    fill_namespace(&cluster.take_over().await).await;
    sleep_seconds(1).await;
    edit_ledger_info(&cluster, |info| {
        (info.floor_ms, info.indexed_position) = (None, Some(u64::MAX))
    });
    cluster.record.features = FeatureSet::STABLE;
    let node = cluster.take_over().await;
    assert_eq!(count_blocked_keys(&node, "erased").await, KEY_COUNT);
    sleep_seconds(30).await;
    check_steady_state(&node).await;
}

#[tokio::test(start_paused = true)]
async fn ended_blocks_free_their_memory_and_return_with_a_longer_setting() {
    let mut cluster = Cluster::create(1).await;
    cluster.config.default_settings.erase_block = Duration::from_secs(60);
    let node = cluster.take_over().await;
    fill_namespace(&node).await;
    assert!(node.engine.get_statistics().block_filter_bytes > 0);
    sleep_seconds(1300).await;
    assert_eq!(node.engine.get_statistics().block_filter_bytes, 0);
    cluster.record.settings.erase_block_ms = Some(u64::MAX);
    node.engine.adopt_cluster_record(&cluster.record).unwrap();
    assert_eq!(count_blocked_keys(&node, "erased").await, KEY_COUNT);
    sleep_seconds(5).await;
    check_steady_state(&node).await;
}

#[tokio::test(start_paused = true)]
async fn keys_beyond_the_memory_limit_stay_blocked() {
    let mut cluster = Cluster::create(1).await;
    cluster.config.block_filter_bytes = 4096;
    let node = cluster.take_over().await;
    fill_namespace(&node).await;
    node.evict_rows();
    assert!(node.engine.get_statistics().block_filter_bytes <= 4096);
    assert!(node.namespace.get_statistics().is_block_filter_incomplete);
    assert_eq!(count_blocked_keys(&node, "erased").await, KEY_COUNT);
    assert_eq!(count_blocked_keys(&node, "deleted").await, 0);
}

#[tokio::test(start_paused = true)]
async fn successor_uses_settings_as_new_as_those_that_the_manifest_names() {
    let mut cluster = Cluster::create(1).await;
    cluster.config.default_settings.erase_block = Duration::ZERO;
    let node = cluster.take_over().await;
    let (env, store) = (node.engine.get_env(), node.engine.get_store());
    let update = update_cluster_record(env, store, |record| {
        record.settings.erase_block_ms = Some(u64::MAX);
    });
    node.engine.adopt_cluster_record(&update.await.unwrap()).unwrap();
    erase_key(&node, "key").await;
    drop(node);
    // The successor starts with the former revision, `cluster.record`.
    assert!(matches!(try_set(&cluster.take_over().await, "key").await, Err(WriteError::Erased)));
}

#[tokio::test(start_paused = true)]
async fn logged_copy_of_a_scan_does_not_shorten_the_block_of_a_newer_erase() {
    let mut cluster = create_cluster_without_blocks().await;
    cluster.config.default_settings.erase_block = Duration::from_secs(600);
    let node = cluster.take_over().await;
    erase_key(&node, "key").await;
    node.namespace.flush_memtable().await.unwrap();
    sleep_seconds(700).await;
    drop(node);
    // The scan that builds the index succeeds only after the second ERASE, which no run holds yet.
    fail_table_reads(&cluster);
    cluster.record.features = FeatureSet::STABLE;
    let node = cluster.take_over().await;
    sleep_seconds(1).await;
    let mut request = node.create_request("key", |transaction, key| transaction.erase_keys(&[key]));
    request.read_keys.clear();
    get_reply(node.namespace.submit(request)).await.unwrap();
    assert!(node.namespace.get_statistics().is_block_filter_incomplete);
    let log_count = node.namespace.get_statistics().log_segment_count;
    let rule = FaultRule::new(Fault::Unavailable).with_method(Method::Put).with_key("/table/");
    cluster.backend.set_faults([rule]);
    sleep_seconds(20).await;
    assert!(node.namespace.get_statistics().log_segment_count > log_count);
    drop(node);
    cluster.backend.clear_faults();
    let node = cluster.take_over().await;
    sleep_seconds(1).await;
    assert!(!node.namespace.get_statistics().is_block_filter_incomplete);
    assert!(matches!(try_set(&node, "key").await, Err(WriteError::Erased)));
}
