//! Stores that ignore a condition, restore or lock an object, or apply a request very late.

use std::time::Duration;

use tierkv_engine::{Activation, read_head};
use tierkv_format::NamedProcess;
use tierkv_format::id::get_manifest_key;
use tierkv_store::{Fault, FaultRule, Latency, MAX_REQUEST_LIFETIME, Method};

use crate::harness::{Cluster, Node, get_reply, sleep_seconds};
use crate::streams::{NAMESPACE_COUNT, crash_process, get_key, start_attached_process};

#[tokio::test(start_paused = true)]
async fn erasure_sends_no_fence_for_a_stored_table() {
    let mut cluster = Cluster::create(1).await;
    cluster.config.default_settings.erasure_deadline = Duration::from_secs(64);
    let node = cluster.take_over().await;
    node.set("key", "value").await;
    cluster.backend.set_faults([FaultRule::new(Fault::LostAck).with_key("/table/").with_count(1)]);
    node.namespace.flush_memtable().await.unwrap();
    cluster.backend.set_faults([FaultRule::new(Fault::IgnoreCondition).with_key("/table/")]);
    let receipt_ms = node.namespace.get_time_ms();
    sleep_seconds(64).await;
    assert_eq!(cluster.take_over().await.get("key").await.unwrap(), "value");
    assert!(node.namespace.is_erased(receipt_ms));
}

/// Returns an idle owner that has written `key`.
async fn start_idle_owner(cluster: &Cluster) -> Node {
    let node = cluster.take_over().await;
    node.set("key", "value").await;
    sleep_seconds(30).await;
    node
}

fn create_activation(cluster: &Cluster) -> Activation {
    Activation {
        owner: NamedProcess::default(),
        witnesses: Vec::new(),
        clock_ms: 0,
        purger: cluster.peers.clone(),
    }
}

/// The owner of `node` overwrites a successor's claim or seal before its revocation. Returns whether
/// the delete that it acknowledges survives the takeover.
async fn is_delete_before_revocation_kept(cluster: &Cluster, node: &Node, key: &str) -> bool {
    let (engine, client) = cluster.create_engine();
    let id = node.namespace.get_id();
    let claim = engine.claim(read_head(engine.get_store(), id).await.unwrap()).await.unwrap();
    sleep_seconds(2).await;
    let rule = FaultRule::new(Fault::IgnoreCondition).with_key("/manifest/").with_count(1);
    node.client.set_client_faults([rule.with_method(Method::Put)]);
    get_reply(node.submit_write(key, None, None)).await.unwrap();
    node.client.set_client_faults([Fault::Unavailable.into()]);
    let successor = match claim.activate(create_activation(cluster)).await {
        Ok(namespace) => Node { namespace, engine, client },
        Err(_) => cluster.activate_namespace(&engine, &client, id).await.unwrap(),
    };
    successor.get(key).await.is_none()
}

#[cfg(debug_assertions)]
#[tokio::test(start_paused = true)]
async fn successor_finds_a_commit_that_overwrote_its_claim_or_its_seal() {
    for bug in [None, Some("no_claim_check")] {
        tierkv_runtime::instrument::plant_bug(bug);
        let cluster = Cluster::create(2).await;
        let node = start_idle_owner(&cluster).await;
        assert_eq!(is_delete_before_revocation_kept(&cluster, &node, "key").await, bug.is_none());

        let cluster = Cluster::create_with_namespaces(3, NAMESPACE_COUNT).await;
        let nodes = start_attached_process(&cluster).await;
        let key = get_key(&nodes[0], 0);
        assert_eq!(
            is_delete_before_revocation_kept(&cluster, &nodes[0], &key).await,
            bug.is_none()
        );
    }
}

#[cfg(debug_assertions)]
#[tokio::test(start_paused = true)]
async fn late_claimant_does_not_serve_if_the_store_ignores_the_condition_of_its_activation() {
    for bug in [None, Some("no_later_head_check")] {
        tierkv_runtime::instrument::plant_bug(bug);
        let cluster = Cluster::create(4).await;
        let (engine, client) = cluster.create_engine();
        let claim = engine.claim(read_head(engine.get_store(), 0).await.unwrap()).await.unwrap();
        sleep_seconds(2).await;
        let _successor = cluster.take_over().await;
        client.set_client_faults([Fault::IgnoreCondition.into()]);
        assert_eq!(claim.activate(create_activation(&cluster)).await.is_ok(), bug.is_some());
    }
}

#[cfg(debug_assertions)]
#[tokio::test(start_paused = true)]
async fn store_confirms_no_read_of_a_former_owner_whose_manifest_was_put_back() {
    for bug in [None, Some("lookup_ignores_other_object")] {
        tierkv_runtime::instrument::plant_bug(bug);
        let cluster = Cluster::create(5).await;
        let former_owner = start_idle_owner(&cluster).await;
        let key = get_manifest_key(0, former_owner.namespace.get_published_sequence());
        let bytes = cluster.backend.read_object(&key).unwrap().bytes;
        let (engine, client) = cluster.create_engine();
        let claim = engine.claim(read_head(engine.get_store(), 0).await.unwrap()).await.unwrap();
        former_owner.namespace.confirm_by_store(0).await.unwrap();

        let namespace = claim.activate(create_activation(&cluster)).await.unwrap();
        Node { namespace, engine, client }.delete("key").await;
        cluster.backend.write_object(&key, bytes);
        assert_eq!(former_owner.namespace.confirm_by_store(0).await.is_ok(), bug.is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn takeover_does_not_wait_for_head_requests() {
    for fault in [Fault::Timeout, Fault::Unavailable] {
        let cluster = Cluster::create_with_namespaces(6, NAMESPACE_COUNT).await;
        crash_process(start_attached_process(&cluster).await);
        cluster.backend.set_latency(Latency::Fixed(Duration::from_millis(20)));
        cluster.backend.set_faults([FaultRule::new(fault).with_method(Method::Head)]);
        let takeover = tokio::time::timeout(Duration::from_secs(1), cluster.take_over());
        assert!(takeover.await.is_ok(), "the takeover is late with {fault:?}");
    }
}

/// Checks that an upload of a crashed process creates no object after its erasure is complete.
async fn check_upload_of_crashed_process(erasure_deadline: Duration) {
    let mut cluster = Cluster::create(4).await;
    cluster.config.default_settings.erasure_deadline = erasure_deadline;
    cluster.config.late_upload_window = tierkv_engine::EngineConfig::default().late_upload_window;
    let node = cluster.take_over().await;
    node.set("key", "value").await;
    node.namespace.flush_memtable().await.unwrap();
    let create_rule = |fault| FaultRule::new(fault).with_method(Method::Put).with_key("/table/");
    // The merge of the next erasure cycle stays unfinished until the process crashes.
    node.client.set_client_faults([create_rule(Fault::Denied)]);
    node.delete("<marker>").await;
    let receipt_ms = node.namespace.get_time_ms();
    tokio::time::sleep(erasure_deadline * 3 / 4).await;
    let delay = MAX_REQUEST_LIFETIME - Duration::from_secs(60);
    node.client.set_client_faults([create_rule(Fault::DelayedApply(delay))]);
    sleep_seconds(10).await;
    assert!(cluster.backend.get_pending_write_count() > 0);
    drop(node);

    let successor = cluster.take_over().await;
    for _ in 0..2 * MAX_REQUEST_LIFETIME.as_secs() / 5 {
        sleep_seconds(5).await;
        let is_complete = successor.namespace.is_erased(receipt_ms);
        assert!(!is_complete || !cluster.contains_bytes("<marker>"), "an erased key is stored");
    }
    assert!(successor.namespace.is_erased(receipt_ms));
}

#[tokio::test(start_paused = true)]
async fn erasure_outlasts_the_uploads_of_a_crashed_process() {
    check_upload_of_crashed_process(Duration::from_secs(4 * 3600)).await;
}

#[tokio::test(start_paused = true)]
async fn erasure_with_a_short_deadline_outlasts_the_uploads_of_a_crashed_process() {
    check_upload_of_crashed_process(Duration::from_secs(3600)).await;
}

#[tokio::test(start_paused = true)]
async fn erasure_with_a_deadline_below_the_request_lifetime_outlasts_late_uploads() {
    check_upload_of_crashed_process(MAX_REQUEST_LIFETIME / 2).await;
}

#[tokio::test(start_paused = true)]
async fn erasure_with_a_short_deadline_outlasts_a_repeated_upload_of_a_committed_ingest() {
    let mut cluster = Cluster::create(4).await;
    cluster.config.default_settings.erasure_deadline = Duration::from_secs(100);
    cluster.config.late_upload_window = Duration::from_secs(500);
    let node = cluster.take_over().await;
    node.engine.mark_first_process();
    crate::ledger_times::ingest_row(&node, "<marker>", node.namespace.get_time_ms()).await;
    let read_object = |key: String| (cluster.backend.read_object(&key).unwrap().bytes, key);
    let uploads = Vec::from_iter(cluster.list_objects("/table/").into_iter().map(read_object));
    node.delete("<marker>").await;
    let receipt_ms = node.namespace.get_time_ms();
    sleep_seconds(200).await;
    // The importer's first attempts, which had timed out, apply now.
    for (bytes, key) in uploads {
        cluster.backend.write_object(&key, bytes);
    }
    let is_complete = node.namespace.is_erased(receipt_ms);
    assert!(!is_complete || !cluster.contains_bytes("<marker>"), "an erased key is stored");

    // Further ingests, each within the window of the previous one, do not keep the receipt pending.
    for index in 0..5 {
        let key = format!("key{index}");
        crate::ledger_times::ingest_row(&node, &key, node.namespace.get_time_ms()).await;
        sleep_seconds(80).await;
    }
    assert!(node.namespace.is_erased(receipt_ms) && !cluster.contains_bytes("<marker>"));
}

/// Known issue: journal/bugs/minio-locks-manifest-during-upload.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the takeover is late")]
async fn known_bug_takeover_does_not_wait_for_a_locked_manifest_object() {
    let cluster = Cluster::create(5).await;
    let sequence = start_idle_owner(&cluster).await.namespace.get_published_sequence();
    let rule = FaultRule::new(Fault::Timeout).with_key(&get_manifest_key(0, sequence + 1));
    cluster.backend.set_faults([rule]);
    let takeover = tokio::time::timeout(Duration::from_secs(2), cluster.take_over());
    assert!(takeover.await.is_ok(), "the takeover is late");
}
