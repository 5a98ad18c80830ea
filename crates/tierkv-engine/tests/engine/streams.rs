//! Many namespaces that commit through one stream.

use std::ops::Range;
use std::time::Duration;

use futures::future::join_all;
use tierkv_engine::{StoredSnapshot, read_head, read_pair_head};
use tierkv_format::{NamespaceId, StreamManifest, get_slot};
use tierkv_runtime::instrument::{plant_bug, take_probe_counts};
use tierkv_store::{Fault, FaultRule, Latency, MAX_REQUEST_LIFETIME, Method};
use tokio::time::Instant;

use crate::harness::{Cluster, Node, sleep_seconds};

pub const NAMESPACE_COUNT: u16 = 12;

/// Returns a key of the namespace of `node`.
pub fn get_key(node: &Node, index: usize) -> String {
    let slot_map = node.engine.get_cluster_record().get_slot_map();
    let is_own =
        |tag: &String| slot_map.get_namespace(get_slot(tag.as_bytes())) == node.namespace.get_id();
    format!("{{{}}}key{index}", (0..).map(|tag| tag.to_string()).find(is_own).unwrap())
}

/// Starts one process that owns `namespaces`.
pub async fn start_process(cluster: &Cluster, namespaces: Range<NamespaceId>) -> Vec<Node> {
    let (engine, client) = cluster.create_engine();
    let nodes = join_all(namespaces.map(|id| cluster.activate_namespace(&engine, &client, id)));
    nodes.await.into_iter().map(Result::unwrap).collect()
}

pub async fn write_round(nodes: &[Node], index: usize, value: &str) {
    join_all(nodes.iter().map(async |node| node.set(&get_key(node, index), value).await)).await;
}

async fn assert_round(nodes: &[Node], index: usize, expected: Option<&str>) {
    for node in nodes {
        assert_eq!(node.get(&get_key(node, index)).await.as_deref(), expected, "round {index}");
    }
}

/// Returns a process whose namespaces are all attached. Key 0 of each is in its own logs.
pub async fn start_attached_process(cluster: &Cluster) -> Vec<Node> {
    let nodes = start_process(cluster, 0..NAMESPACE_COUNT).await;
    for _ in 0..2 {
        write_round(&nodes, 0, "direct").await;
        sleep_seconds(2).await;
    }
    nodes
}

pub async fn read_stream(cluster: &Cluster, namespace: NamespaceId) -> StreamManifest {
    let store = cluster.backend.create_store(&cluster.env);
    let attachment = read_head(&store, namespace).await.unwrap().manifest.get_open_attachment();
    let head = read_pair_head(&store, attachment.unwrap().stream).await;
    StreamManifest::clone(&head.unwrap().manifest)
}

pub fn crash_process(nodes: Vec<Node>) {
    nodes[0].client.set_client_faults([Fault::Unavailable.into()]);
}

#[tokio::test(start_paused = true)]
async fn commit_of_all_namespaces_takes_two_puts() {
    let cluster = Cluster::create_with_namespaces(1, NAMESPACE_COUNT).await;
    cluster.backend.set_latency(Latency::Fixed(Duration::from_millis(8)));
    let nodes = start_attached_process(&cluster).await;
    let count_puts = || cluster.backend.get_statistics().get_request_count(Method::Put);
    let put_count = count_puts();
    for index in 1..=50 {
        write_round(&nodes, index, "value").await;
    }
    assert_eq!(count_puts() - put_count, 100);
    sleep_seconds(300).await;
    assert_eq!(nodes[0].engine.get_statistics().flushes_total, 0, "a few rows are worth no run");
}

#[tokio::test(start_paused = true)]
async fn successors_divide_a_stream_and_then_delete_it() {
    // Successors download small logs whole, and only their own parts of large ones.
    for value in ["small".to_owned(), "large".repeat(1000)] {
        let cluster = Cluster::create_with_namespaces(2, NAMESPACE_COUNT).await;
        let nodes = start_attached_process(&cluster).await;
        for index in 1..=20 {
            write_round(&nodes, index, &value).await;
        }
        let snapshot = StoredSnapshot::open(nodes[0].engine.get_tree_context().clone(), 5).await;
        let deadline = Instant::now() + Duration::from_secs(10);
        assert_eq!(snapshot.unwrap().scan(0, 1 << 20, deadline).await.unwrap().0.len(), 21);

        let log_prefix = read_stream(&cluster, 0).await.stream.get_log_prefix();
        crash_process(nodes);
        let successors =
            join_all([0..4, 4..8, 8..11].map(|ids| start_process(&cluster, ids))).await;
        sleep_seconds(60).await;
        assert_eq!(cluster.list_objects(&log_prefix).len(), 20, "namespace 11 needs the logs");
        let last_successor = start_process(&cluster, 11..12).await;
        sleep_seconds(60).await;
        assert_eq!(cluster.list_objects(&log_prefix).len(), 0);
        for nodes in successors.iter().chain([&last_successor]) {
            for index in 1..=20 {
                assert_round(nodes, index, Some(&value)).await;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn seal_fails_no_write_of_the_other_namespaces() {
    let cluster = Cluster::create_with_namespaces(3, NAMESPACE_COUNT).await;
    let nodes = start_attached_process(&cluster).await;
    write_round(&nodes, 1, "before").await;
    let successor = start_process(&cluster, 0..1).await;
    let mut late_write = nodes[0].submit_write(&get_key(&nodes[0], 1), Some("late"), None);
    write_round(&nodes[1..], 2, "after").await;
    assert!(late_write.wait().await.is_err());
    let probe_counts = take_probe_counts();
    assert!(probe_counts["engine.unresolved_batch_copied"] > 1);
    assert!(probe_counts.contains_key("engine.leader_finds_seal"));

    crash_process(nodes);
    crash_process(successor);
    // A claim can lose to a swap that was in flight at the crash. A node then claims again.
    let (engine, client) = cluster.create_engine();
    let activate = async |id| match cluster.activate_namespace(&engine, &client, id).await {
        Err(tierkv_engine::EngineError::Fenced) => {
            cluster.activate_namespace(&engine, &client, id).await.unwrap()
        }
        result => result.unwrap(),
    };
    let nodes = join_all((0..NAMESPACE_COUNT).map(activate)).await;
    assert_round(&nodes, 1, Some("before")).await;
    assert_round(&nodes[1..], 2, Some("after")).await;
}

#[tokio::test(start_paused = true)]
async fn flushall_and_release_leave_the_stream_open() {
    let cluster = Cluster::create_with_namespaces(4, NAMESPACE_COUNT).await;
    let nodes = start_attached_process(&cluster).await;
    write_round(&nodes, 1, "value").await;
    let stream = read_stream(&cluster, 2).await.stream;
    nodes[0].namespace.prepare_release().await.unwrap();
    nodes[0].namespace.release().await.unwrap();
    assert_round(&start_process(&cluster, 0..1).await, 1, Some("value")).await;
    nodes[1].namespace.clear().wait().await.unwrap();
    for index in [2, 3] {
        write_round(&nodes[1..], index, "value").await;
    }
    let head = read_stream(&cluster, 1).await;
    assert_eq!((head.stream, head.is_sealed), (stream, false));

    crash_process(nodes);
    let nodes = start_process(&cluster, 1..3).await;
    assert_round(&nodes[..1], 1, None).await;
    assert_round(&nodes[1..], 1, Some("value")).await;
    assert_round(&nodes, 3, Some("value")).await;
}

#[tokio::test(start_paused = true)]
async fn successor_adopts_the_clock_of_the_stream() {
    for bug in [None, Some("stream_clock_ignored")] {
        let cluster = Cluster::create_with_namespaces(5, NAMESPACE_COUNT).await;
        let nodes = start_attached_process(&cluster).await;
        write_round(&nodes, 1, "value").await;
        let store = cluster.backend.create_store(&cluster.env);
        let mut manifest = (*read_head(&store, 0).await.unwrap().manifest).clone();
        let reader =
            tierkv_engine::LogReader::for_one_namespace(&store, tierkv_store::Priority::Commit);
        let tail = reader.read_stream_tail(&manifest, &read_stream(&cluster, 0).await).await;
        plant_bug(bug);
        tail.unwrap().append_to(&mut manifest);
        assert_eq!(manifest.clock_ms == nodes[0].namespace.get_published_clock_ms(), bug.is_none());
    }
}

#[tokio::test(start_paused = true)]
async fn unreadable_logs_fail_only_their_keys_until_they_read_again() {
    // With all 30 logs unreadable, most directories have no readable copy.
    for unreadable_rounds in [3..=5, 1..=30] {
        let cluster = Cluster::create_with_namespaces(6, NAMESPACE_COUNT).await;
        let nodes = start_attached_process(&cluster).await;
        for index in 1..=30 {
            write_round(&nodes, index, "value").await;
        }
        sleep_seconds(2).await;
        let stream = read_stream(&cluster, 0).await;
        crash_process(nodes);
        let create_rule = |index: usize| {
            let key = stream.stream.get_log_key(stream.list_logs().nth(index - 1).unwrap().0);
            FaultRule::new(Fault::NotFound).with_method(Method::Get).with_key(&key)
        };
        cluster.backend.set_faults(unreadable_rounds.clone().map(create_rule));
        let nodes = start_process(&cluster, 0..NAMESPACE_COUNT).await;
        for (node, index) in nodes.iter().flat_map(|node| (1..=30).map(move |index| (node, index)))
        {
            let result = node.start_get(&get_key(node, index)).await;
            let expected = (!unreadable_rounds.contains(&index)).then(|| Some("value".to_owned()));
            assert_eq!(result.ok(), expected, "round {index}");
        }
        sleep_seconds(60).await;
        cluster.backend.clear_faults();
        sleep_seconds(300).await;
        assert_round(&nodes, 0, Some("direct")).await;
        for index in 1..=30 {
            assert_round(&nodes, index, Some("value")).await;
        }
        assert_eq!(cluster.list_objects(&stream.stream.get_log_prefix()).len(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn namespace_without_an_owner_does_not_block_erasure() {
    for bug in [None, Some("no_stream_evacuation")] {
        plant_bug(bug);
        let mut cluster = Cluster::create_with_namespaces(7, NAMESPACE_COUNT).await;
        cluster.config.default_settings.erasure_deadline = Duration::from_secs(640);
        let nodes = start_attached_process(&cluster).await;
        for index in [1, 2] {
            tokio::join!(
                write_round(&nodes[..1], index, "kept"),
                write_round(&nodes[1..], 1, "<marker>")
            );
        }
        crash_process(nodes);
        let nodes = start_process(&cluster, 1..NAMESPACE_COUNT).await;
        write_round(&nodes, 1, "overwritten").await;
        let receipt_ms = nodes[0].namespace.get_time_ms();
        sleep_seconds(640).await;
        let is_erased = nodes.iter().all(|node| node.namespace.is_erased(receipt_ms));
        assert_eq!((is_erased, cluster.contains_bytes("<marker>")), (bug.is_none(), bug.is_some()));
        let owner = start_process(&cluster, 0..1).await;
        for index in [1, 2] {
            assert_round(&owner, index, Some("kept")).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn commits_continue_while_flushes_fail() {
    let mut cluster = Cluster::create_with_namespaces(8, NAMESPACE_COUNT).await;
    cluster.config.flush_log_count = 8;
    let nodes = start_attached_process(&cluster).await;
    let stream = read_stream(&cluster, 0).await.stream;
    cluster.backend.set_faults([FaultRule::new(Fault::Denied).with_key("/table/")]);
    for index in 1..=200 {
        write_round(&nodes[..2], index, "value").await;
    }
    assert!(cluster.list_objects(&stream.get_log_prefix()).len() < 140, "the stream is bounded");
    cluster.backend.clear_faults();
    sleep_seconds(200).await;
    assert_eq!(cluster.list_objects(&stream.get_log_prefix()).len(), 0);
    assert_round(&start_process(&cluster, 0..2).await, 100, Some("value")).await;
}

#[tokio::test(start_paused = true)]
async fn damaged_upload_of_an_embedded_log_is_replaced() {
    let cluster = Cluster::create_with_namespaces(9, NAMESPACE_COUNT).await;
    cluster.backend.set_latency(Latency::Fixed(Duration::from_millis(8)));
    let nodes = start_attached_process(&cluster).await;
    let fault = FaultRule::new(Fault::TornWrite { is_acknowledged: true });
    cluster.backend.set_faults([fault.with_key("/log/").with_count(1)]);
    for index in [1, 2] {
        write_round(&nodes, index, "value").await;
    }
    assert_eq!(read_stream(&cluster, 0).await.logs[0].attempt, 1);
    assert!(take_probe_counts().contains_key("engine.stream_log_renamed"));
    crash_process(nodes);
    assert_round(&start_process(&cluster, 0..NAMESPACE_COUNT).await, 1, Some("value")).await;
}

#[tokio::test(start_paused = true)]
async fn stream_logs_are_erased_while_every_listing_fails() {
    for fault in [Fault::Unavailable, Fault::Denied, Fault::Timeout] {
        let mut cluster = Cluster::create_with_namespaces(10, NAMESPACE_COUNT).await;
        cluster.config.default_settings.erasure_deadline = Duration::from_secs(320);
        let nodes = start_attached_process(&cluster).await;
        write_round(&nodes, 1, "<marker>").await;
        assert!(!read_stream(&cluster, 0).await.logs.is_empty());
        cluster.backend.set_faults([FaultRule::new(fault).with_method(Method::List)]);
        write_round(&nodes, 1, "overwritten").await;
        let receipt_ms = nodes[0].namespace.get_time_ms();
        sleep_seconds(320).await;
        assert!(!cluster.contains_bytes("<marker>"), "{fault:?}");
        assert!(!nodes.iter().any(|node| node.namespace.is_erased(receipt_ms)));
        cluster.backend.clear_faults();
        sleep_seconds(80).await;
        assert!(nodes.iter().all(|node| node.namespace.is_erased(receipt_ms)), "{fault:?}");
        crash_process(nodes);
        let nodes = start_process(&cluster, 0..NAMESPACE_COUNT).await;
        assert_round(&nodes, 1, Some("overwritten")).await;
    }
}

/// The store applies the first request of an upload long after the deadline.
#[tokio::test(start_paused = true)]
async fn late_upload_creates_no_object_after_an_erasure() {
    check_late_upload(Duration::from_secs(640), Duration::ZERO).await;
    // These listings exceed their timeout, and deleting logs by number must spare the fence.
    check_late_upload(Duration::from_secs(64), Duration::from_secs(3)).await;
}

async fn check_late_upload(erasure_deadline: Duration, listing_latency: Duration) {
    for (is_stream_log, bug) in
        [false, true].into_iter().flat_map(|flag| [(flag, None), (flag, Some("no_upload_fence"))])
    {
        plant_bug(bug);
        let mut cluster = Cluster::create_with_namespaces(11, NAMESPACE_COUNT).await;
        cluster.config.default_settings.erasure_deadline = erasure_deadline;
        let nodes = start_attached_process(&cluster).await;
        let rule = FaultRule::new(Fault::DelayedApply(Duration::from_secs(900)));
        let pattern = if is_stream_log { "/log/" } else { "/table/" };
        let slow_listings = FaultRule::new(Fault::Latency(listing_latency));
        cluster.backend.set_faults([
            rule.with_method(Method::Put).with_key(pattern).with_count(1),
            slow_listings.with_method(Method::List),
        ]);
        write_round(&nodes[..1], 1, "<marker>").await;
        nodes[0].namespace.flush_memtable().await.unwrap();
        write_round(&nodes[..1], 1, "overwritten").await;
        let receipt_ms = nodes[0].namespace.get_time_ms();
        sleep_seconds(640).await;
        assert!(nodes[0].namespace.is_erased(receipt_ms) && !cluster.contains_bytes("<marker>"));
        // A delayed listing counts as pending too.
        cluster.backend.clear_faults();
        sleep_seconds(4).await;
        assert_eq!(cluster.backend.get_pending_write_count(), 1);
        while cluster.backend.get_pending_write_count() > 0 {
            sleep_seconds(1).await;
        }
        assert_eq!(cluster.contains_bytes("<marker>"), bug.is_some(), "{pattern}");

        let count_fences = || {
            let is_empty =
                |key: &&String| cluster.backend.read_object(key).unwrap().bytes.is_empty();
            cluster.backend.list_keys("").iter().filter(is_empty).count()
        };
        assert_eq!(count_fences(), usize::from(bug.is_none()));
        let deadline =
            Instant::now() + MAX_REQUEST_LIFETIME + 2 * cluster.config.orphan_scan_interval.get();
        while count_fences() > 0 {
            assert!(Instant::now() < deadline, "the fence is never deleted");
            sleep_seconds(60).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn takeovers_extract_each_log_once_and_a_late_one_misses_nothing() {
    let cluster = Cluster::create_with_namespaces(21, NAMESPACE_COUNT).await;
    cluster.backend.set_latency(Latency::Fixed(Duration::from_millis(8)));
    let nodes = start_attached_process(&cluster).await;
    for index in 1..=20 {
        write_round(&nodes, index, "value").await;
    }
    crash_process(nodes);
    take_probe_counts();
    let (engine, client) = cluster.create_engine();
    let activate = async |id| {
        tokio::time::sleep(Duration::from_millis(if id < 4 { 0 } else { 500 })).await;
        cluster.activate_namespace(&engine, &client, id).await.unwrap()
    };
    let nodes = join_all((0..6).map(activate)).await;
    // The stream's manifest embeds the last log.
    assert_eq!(take_probe_counts()["engine.stream_log_extracted"], 19);
    for index in 1..=20 {
        assert_round(&nodes, index, Some("value")).await;
    }
}
