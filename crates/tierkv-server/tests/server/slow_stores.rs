//! Writes on a store that is slow, but fast enough for the steady load.

use std::time::Duration;

use futures::future::join_all;
use tierkv_cluster::NetworkFaults;
use tierkv_engine::EngineConfig;
use tierkv_server::Port;
use tierkv_store::{Fault, FaultRule, Latency, Method};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::time::{Instant, sleep, sleep_until};

use crate::client::encode_commands;
use crate::harness::{Deployment, Node, get_namespace};

const WRITES_PER_SECOND: u32 = 30;

/// Creates rows of 10 kB at a constant rate, and returns each error with the time of its request.
async fn collect_write_errors(
    node: &Node,
    writes_per_second: u32,
    second_count: u32,
) -> Vec<(Duration, String)> {
    let env = &node.engine.get_tree_context().env;
    let write_row = async |index| {
        let send_time = Duration::from_secs(1) * index / writes_per_second;
        sleep(send_time).await;
        // Random, so that compression does not shorten the uploads much.
        let value: String = (0..625).map(|_| format!("{:016x}", env.next_u64())).collect();
        (send_time, node.connect().call(&format!("SET {} {value}", env.next_u64())).await)
    };
    let mut replies = join_all((0..writes_per_second * second_count).map(write_row)).await;
    replies.retain(|(_, reply)| reply != "+OK" && !reply.starts_with("-MOVED"));
    replies
}

/// The sizes are a tenth of the defaults. The link can carry the whole queue in 40 s.
#[tokio::test(start_paused = true)]
async fn writes_succeed_within_a_minute_after_an_outage_that_filled_the_queue() {
    let defaults = EngineConfig::default();
    let engine_config = EngineConfig {
        write_queue_bytes: defaults.write_queue_bytes / 10,
        memtable_memory_bytes: defaults.memtable_memory_bytes / 10,
        memtable_bytes: defaults.memtable_bytes / 10,
        batch_bytes: defaults.batch_bytes / 10,
        ..defaults
    };
    let [node] = Deployment { engine_config, ..Deployment::default() }.start_nodes().await;
    node.backend.set_transfer_rate(2.5e6);
    assert_eq!(collect_write_errors(&node, WRITES_PER_SECOND, 10).await, []);

    node.cut_off_store();
    let errors = collect_write_errors(&node, 500, 22).await;
    assert!(errors.last().unwrap().1.starts_with("-OOM"), "the queue is not full");
    node.backend.set_client_faults([]);

    let last_error = collect_write_errors(&node, WRITES_PER_SECOND, 120).await.pop();
    assert!(
        last_error.as_ref().is_none_or(|(send_time, _)| *send_time <= Duration::from_secs(60)),
        "a write failed more than 60 s after the outage: {last_error:?}"
    );
}

/// Returns a node with 12 namespaces of 16 MB in its full queue, at the end of an outage.
async fn start_node_after_outage() -> Node {
    let engine_config = EngineConfig {
        write_queue_bytes: 200_000_000,
        write_timeout: Some(Duration::from_secs(3).into()),
        ..EngineConfig::default()
    };
    let deployment = Deployment { engine_config, namespace_count: 12, ..Deployment::default() };
    let [node] = deployment.start_nodes().await;
    node.cut_off_store();
    let errors = collect_write_errors(&node, 2000, 10).await;
    assert!(errors.last().unwrap().1.starts_with("-OOM"), "the queue is not full");
    node.backend.set_transfer_rate(8e6);
    node.backend.set_client_faults([]);
    node
}

#[tokio::test(start_paused = true)]
async fn writes_behind_the_backlog_of_an_outage_are_refused_instead_of_timing_out() {
    let node = start_node_after_outage().await;
    let errors = collect_write_errors(&node, WRITES_PER_SECOND, 45).await;
    let timeout_count = errors.iter().filter(|(_, error)| !error.starts_with("-OOM")).count();
    assert!(10 * timeout_count < errors.len(), "{timeout_count} of {} timed out", errors.len());
    assert!(errors.last().unwrap().0 < Duration::from_secs(40), "{:?}", errors.last());
}

#[tokio::test(start_paused = true)]
async fn pipeline_is_answered_promptly_while_the_backlog_of_an_outage_drains() {
    const CHUNK_LENGTH: u32 = 150;
    const CHUNK_INTERVAL: Duration = Duration::from_millis(100);
    let node = start_node_after_outage().await;
    let (client_stream, server_stream) = tokio::io::duplex(64 << 10);
    node.serve_stream(Port::Cluster, server_stream);
    let (reader, mut writer) = tokio::io::split(client_stream);
    let (start_time, value) = (Instant::now(), "v".repeat(1000));
    let send_chunks = async {
        for index in 0..400 {
            sleep_until(start_time + CHUNK_INTERVAL * index).await;
            let commands = (0..CHUNK_LENGTH).map(|row| format!("SET {index}:{row} {value}"));
            writer.write_all(&encode_commands(&Vec::from_iter(commands))).await.unwrap();
        }
    };
    let receive_replies = async {
        let mut replies = BufReader::new(reader).lines();
        for index in 0..400 * CHUNK_LENGTH {
            let reply = replies.next_line().await.unwrap().expect("the connection was closed");
            let latency = start_time.elapsed() - CHUNK_INTERVAL * (index / CHUNK_LENGTH);
            assert!(
                latency < Duration::from_secs(5),
                "write {index} got {reply} after {latency:?}"
            );
            assert!(reply == "+OK" || index < 350 * CHUNK_LENGTH, "write {index} got {reply}");
        }
    };
    tokio::join!(biased; receive_replies, send_chunks);
}

/// The queue of the slow node needs about 25 s, which is longer than a move waits for it.
#[tokio::test(start_paused = true)]
async fn slow_node_serves_cached_reads_while_the_backlog_of_an_outage_drains() {
    let engine_config = EngineConfig {
        write_queue_bytes: 50_000_000,
        write_timeout: Some(Duration::from_secs(3).into()),
        ..EngineConfig::default()
    };
    let deployment = Deployment { engine_config, ..Deployment::default() };
    let [entry, slow_node, _other] = deployment.start_nodes().await;
    let (key, mut client) = (slow_node.find_owned_key(), entry.connect_to_port(Port::Proxy));
    assert_eq!(client.call(&format!("SET {key} 1")).await, "+OK");
    deployment.backend.set_faults([FaultRule::new(Fault::Unavailable)]);
    let delay = NetworkFaults { latency: Duration::from_millis(40), ..NetworkFaults::default() };
    deployment.network.set_sender_faults(slow_node.peer_address, delay);
    let errors = collect_write_errors(&slow_node, 1000, 30).await;
    assert!(errors.last().unwrap().1.starts_with("-OOM"), "the queue is not full");
    assert!(slow_node.cluster.get_status().statistics.is_slow);

    [&entry, &slow_node].iter().for_each(|node| node.backend.set_transfer_rate(2e6));
    deployment.backend.clear_faults();
    let start_time = Instant::now();
    while start_time.elapsed() < Duration::from_secs(90) {
        let reply = client.call(&format!("GET {key}")).await;
        assert_eq!(reply, "$1", "{:?} after the outage", start_time.elapsed());
        sleep(Duration::from_millis(100)).await;
    }
    assert!(slow_node.cluster.list_owned_namespaces().is_empty(), "the namespaces did not move");
}

#[tokio::test(start_paused = true)]
async fn encoded_logs_do_not_double_the_queue_after_an_outage() {
    let node = start_node_after_outage().await;
    for _ in 0..300 {
        let queue_bytes = node.engine.get_statistics().queue_bytes;
        assert!(queue_bytes < 200_000_000 + (100 << 20), "queue_bytes is {queue_bytes}");
        sleep(Duration::from_millis(100)).await;
    }
}

/// The node has no stream yet, so each namespace commits its share of the queue directly.
#[tokio::test(start_paused = true)]
async fn direct_commits_of_many_namespaces_finish_on_a_slow_link_after_an_outage() {
    for queued_write_count in [3000, 10_000] {
        let deployment = Deployment { namespace_count: 160, ..Deployment::default() };
        let [node] = deployment.start_nodes().await;
        node.cut_off_store();
        collect_write_errors(&node, queued_write_count, 1).await;
        node.backend.set_transfer_rate(4e6);
        node.backend.set_client_faults([]);
        let last_error = collect_write_errors(&node, 10, 90).await.pop();
        assert!(
            last_error.as_ref().is_none_or(|(send_time, _)| *send_time <= Duration::from_secs(60)),
            "a write failed more than 60 s after the outage: {last_error:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn slow_log_uploads_of_two_namespaces_fail_no_write_to_another() {
    check_writes_beside_slow_namespaces(1 << 20).await;
}

#[tokio::test(start_paused = true)]
async fn slow_log_uploads_of_two_namespaces_fail_no_direct_commit_of_another() {
    check_writes_beside_slow_namespaces(4 << 20).await;
}

async fn check_writes_beside_slow_namespaces(row_bytes: usize) {
    let [node] = Deployment::default().start_nodes().await;
    assert_eq!(collect_write_errors(&node, WRITES_PER_SECOND, 5).await, []);
    let find_tag = |namespace| {
        (0..)
            .map(|index| format!("{{{index}}}"))
            .find(|tag| get_namespace(tag) == namespace)
            .unwrap()
    };
    let env = &node.engine.get_tree_context().env;
    let write_row = async |key: String, byte_count: usize| {
        let value: String =
            (0..byte_count / 16).map(|_| format!("{:016x}", env.next_u64())).collect();
        node.connect().call(&format!("SET {key} {value}")).await
    };
    let rule = FaultRule::new(Fault::Latency(Duration::from_millis(3500))).with_method(Method::Put);
    node.backend
        .set_client_faults(["00000/log/", "00002/log/"].map(|key| rule.clone().with_key(key)));
    let slow_writes =
        (0..40).map(|row| write_row(format!("{}{row}", find_tag(row % 2 * 2)), 4 << 20));
    let healthy_writes = async {
        let mut replies = Vec::new();
        for _ in 0..10 {
            sleep(Duration::from_millis(500)).await;
            replies.push(write_row(find_tag(1), row_bytes).await);
        }
        replies
    };
    let (_, replies) = tokio::join!(biased; join_all(slow_writes), healthy_writes);
    assert_eq!(replies, ["+OK"; 10], "a write to a healthy namespace failed");
}

/// Known issue: journal/bugs/planned-moves-fail-writes.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "writes failed during the planned moves")]
async fn known_bug_joining_node_fails_no_write_on_a_slow_store() {
    let deployment = Deployment::default();
    let [node] = deployment.start_nodes().await;
    deployment.backend.set_latency(Latency::Fixed(Duration::from_millis(500)));
    assert_eq!(collect_write_errors(&node, WRITES_PER_SECOND, 10).await, []);

    let writes = collect_write_errors(&node, WRITES_PER_SECOND, 60);
    let (errors, new_node) = tokio::join!(biased; writes, deployment.start_node(1));
    assert!(!new_node.cluster.list_owned_namespaces().is_empty());
    assert!(errors.is_empty(), "writes failed during the planned moves: {errors:?}");
}
