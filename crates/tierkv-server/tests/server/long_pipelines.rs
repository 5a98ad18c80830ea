//! Pipelines that outlast `write_timeout` or exceed the buffers.
//!
//! redis-py reads no reply until it has sent its whole pipeline. After a close it resends all of it.

use std::time::Duration;

use tierkv_runtime::instrument::plant_bug;
use tierkv_server::{Port, ServerConfig};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::time::{Instant, sleep, timeout};

use crate::client::{CLOSED, encode_commands};
use crate::harness::{Deployment, Node, STORE_LATENCY, start_single_node};

const PORTS: [Port; 2] = [Port::Cluster, Port::Proxy];

async fn start_node_with_small_buffers() -> Node {
    start_single_node(ServerConfig { client_buffer_bytes: 4 << 20, ..ServerConfig::default() })
        .await
}

#[tokio::test(start_paused = true)]
async fn expired_write_does_not_close_the_connection_inside_its_pipeline() {
    const PART_LENGTH: usize = 20_000;
    for (port, pause_ms) in PORTS.into_iter().flat_map(|port| [(port, 400), (port, 5000)]) {
        let [node] = Deployment::default().start_nodes().await;
        let mut client = node.connect_to_port(port);
        node.cut_off_store();
        let part = Vec::from_iter((0..PART_LENGTH).map(|key| format!("INCR {key}")));
        for index in 0..12 {
            sleep(Duration::from_millis(if index == 11 { pause_ms } else { 400 })).await;
            client.send(&part).await;
        }
        let replies = client.receive_replies(12 * PART_LENGTH).await;
        assert!(replies[11 * PART_LENGTH - 1].contains("did not start"), "{port:?}");
        assert!(replies.iter().all(|reply| reply.starts_with('-')), "{port:?}, {pause_ms} ms");
        assert!(pause_ms > 400 || replies[12 * PART_LENGTH - 1].contains("did not start"));
        node.backend.set_client_faults([]);
        sleep(Duration::from_secs(20)).await;
        assert_eq!(client.call("SET key 1").await, "+OK", "{port:?}, {pause_ms} ms");
        let reads = Vec::from_iter((0..PART_LENGTH).map(|key| format!("GET {key}")));
        for (key, value) in client.run_pipeline(&reads).await.iter().enumerate() {
            let key_replies = replies.iter().skip(key).step_by(PART_LENGTH);
            let max_sum = key_replies.filter(|reply| reply.starts_with("-INDETERMINATE")).count();
            let sum = if value == "$null" { 0 } else { value[1..].parse().unwrap() };
            assert!(sum <= max_sum, "{port:?}, {pause_ms} ms: a refused INCR of {key} applied");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn pipeline_whose_errors_exceed_scarce_buffers_is_not_interrupted() {
    for port in PORTS {
        let node = start_node_with_small_buffers().await;
        let mut client = node.connect_to_port(port);
        node.cut_off_store();
        let pipeline = Vec::from_iter((0..400_000).map(|key| format!("INCR {key}")));
        let result = client.0.write_all(&encode_commands(&pipeline)).await;
        result.expect("the node takes the whole pipeline");
        let replies = client.receive_replies(pipeline.len()).await;
        assert_eq!(replies.iter().position(|reply| !reply.starts_with('-')), None, "{port:?}");
        assert_eq!(client.receive().await, CLOSED);
    }
}

#[tokio::test(start_paused = true)]
async fn replies_to_a_pipeline_beyond_the_buffers_state_which_transactions_applied() {
    let echo = format!("ECHO {:0500}", 0);
    let pipeline = ["MULTI", "INCR key", "INCR key", "EXEC", &echo].repeat(40_000);
    for port in PORTS {
        let node = start_node_with_small_buffers().await;
        let mut client = node.connect_to_port(port);
        client.send(&pipeline).await;
        let replies = client.receive_replies(pipeline.len()).await;
        let (results, errors) =
            replies.split_at(replies.partition_point(|reply| !reply.starts_with('-')));
        assert!(!errors.is_empty() && errors.iter().all(|reply| reply.starts_with("-OOM")));
        let applied_count = results.iter().filter(|reply| reply.starts_with("*[:")).count();
        assert_eq!(node.connect().call("GET key").await, format!("${}", 2 * applied_count));
        assert_eq!(client.receive().await, CLOSED);
    }
}

/// The input buffer grows while the client pauses, and then restricts the limits of its own connection.
#[tokio::test(start_paused = true)]
async fn writes_between_large_replies_share_their_commits_after_their_input_has_filled_the_buffers()
{
    const PAIR_COUNT: usize = 300;
    for entry_index in 0..2 {
        let mut deployment = Deployment::default();
        deployment.server_config.client_buffer_bytes = 2700 << 10;
        let nodes: [Node; 2] = deployment.start_nodes().await;
        let pair = [format!("INCR {}", nodes[0].find_owned_key()), format!("ECHO {:030000}", 0)];
        let (reader, mut writer) =
            tokio::io::split(nodes[entry_index].connect_to_port(Port::Proxy).0);
        let input = encode_commands(&pair).repeat(PAIR_COUNT);
        let receive_replies = async {
            sleep(Duration::from_millis(500)).await;
            let mut lines = BufReader::new(reader).lines();
            for count in 1..=PAIR_COUNT {
                assert_eq!(lines.next_line().await.unwrap().unwrap(), format!(":{count}"));
                assert_eq!(lines.next_line().await.unwrap().unwrap(), "$30000");
                lines.next_line().await.unwrap();
            }
        };
        let start_time = Instant::now();
        tokio::join!(writer.write_all(&input), receive_replies).0.unwrap();
        let elapsed = start_time.elapsed();
        assert!(elapsed < PAIR_COUNT as u32 * STORE_LATENCY, "node {entry_index}: {elapsed:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn client_that_sends_without_end_and_never_reads_is_disconnected() {
    let node = start_node_with_small_buffers().await;
    let mut client = node.connect();
    let input = encode_commands(&["INCR key".into(), format!("ECHO {:050000}", 0)]);
    let send = async {
        while client.0.write_all(&input).await.is_ok() {
            sleep(Duration::from_millis(50)).await;
        }
    };
    assert!(timeout(3 * ServerConfig::default().client_timeout, send).await.is_ok());
}

/// A multiplexed client never pauses for long enough to end its pipeline.
#[tokio::test(start_paused = true)]
async fn client_that_keeps_sending_can_write_again_after_an_expired_write() {
    for port in PORTS {
        let [node] = Deployment::default().start_nodes().await;
        let (reader, mut writer) = tokio::io::split(node.connect_to_port(port).0);
        node.cut_off_store();
        tokio::spawn(async move {
            // Each `WAIT` holds back the writes behind it, which then expire.
            let mut input =
                encode_commands(&["SET a 1", "WAIT 1 0", "SET a 2", "WAIT 1 0", "SET a 3"]);
            while writer.write_all(&input).await.is_ok() {
                input = encode_commands(&[format!("SET b {:05000}", 0)]);
                sleep(Duration::from_millis(100)).await;
            }
        });
        let mut lines = BufReader::new(reader).lines();
        let mut read_line =
            async || lines.next_line().await.unwrap().expect("the connection stays open");
        let receive = async {
            while !read_line().await.contains("did not start") {}
            node.backend.set_client_faults([]);
            while read_line().await != "+OK" {}
        };
        assert!(timeout(Duration::from_secs(12), receive).await.is_ok(), "{port:?}");
    }
}

/// Abandons a backlog whose writes expire in an outage. Its last parts arrive after the store has returned
/// and another client has deleted the key. Returns that key once the connection takes writes again.
async fn read_key_after_abandoned_backlog(port: Port) -> String {
    let [node] = Deployment::default().start_nodes().await;
    let (mut client, mut other) = (node.connect_to_port(port), node.connect());
    let write = format!("SET key {:05000}", 0);
    node.cut_off_store();
    // `WAIT` delays the writes behind it until the first has timed out, so they expire.
    let mut backlog = vec!["SET a 1", "WAIT 1 0", &write, &write];
    client.send(&backlog).await;
    sleep(ServerConfig::default().write_timeout.get() + Duration::from_millis(200)).await;
    node.backend.set_client_faults([]);
    let send_remainder = async {
        for _ in 0..12 {
            client.send(&[&write]).await;
            backlog.push(&write);
            sleep(Duration::from_millis(200)).await;
        }
    };
    let (reply, ()) = tokio::join!(other.call("DEL key"), send_remainder);
    assert!(reply.starts_with(':'), "{port:?}: {reply}");
    sleep(Duration::from_secs(5)).await;
    client.receive_replies(backlog.len()).await;
    assert_eq!(client.call("SET b 1").await, "+OK", "{port:?}");
    other.call("EXISTS key").await
}

#[tokio::test(start_paused = true)]
async fn reopened_write_gate_applies_no_write_of_the_abandoned_backlog() {
    for port in PORTS {
        for (bug, expected) in [(None, ":0"), (Some("write_gate_reopens_inside_backlog"), ":1")] {
            plant_bug(bug);
            assert_eq!(read_key_after_abandoned_backlog(port).await, expected, "{port:?}, {bug:?}");
        }
    }
}

/// The backlog's last part and the close arrive after the gate has reopened, and after a delete.
#[tokio::test(start_paused = true)]
async fn rest_of_an_abandoned_backlog_is_refused_after_the_write_gate_reopens() {
    for (port, is_abandoned) in PORTS.into_iter().flat_map(|port| [(port, true), (port, false)]) {
        let [node] = Deployment::default().start_nodes().await;
        let (mut client, write) = (node.connect_to_port(port), format!("SET key {:05000}", 0));
        node.cut_off_store();
        client.send(&["SET a 1", "WAIT 1 0", &write, &write]).await;
        assert!(client.receive_replies(4).await[3].contains("did not start"), "{port:?}");
        node.backend.set_client_faults([]);
        sleep(Duration::from_secs(5)).await;
        assert_eq!(node.connect().call("DEL key").await, ":0", "{port:?}");
        client.send(&[&write; 20]).await;
        sleep(Duration::from_millis(100)).await;
        let _open_client = (!is_abandoned).then_some(client);
        sleep(Duration::from_secs(5)).await;
        let expected = if is_abandoned { ":0" } else { ":1" };
        assert_eq!(node.connect().call("EXISTS key").await, expected, "{port:?}");
    }
}

/// It needs the real clock, which ends a step. On a slower machine, each step has fewer reads.
#[tokio::test(start_paused = true)]
async fn pipeline_of_slow_reads_yields_to_other_tasks() {
    const READ_COUNT: usize = 40;
    let nodes: [Node; 2] = Deployment::default().start_nodes().await;
    let key = nodes[0].find_owned_key();
    let members = Vec::from_iter((0..30_000).map(|member| member.to_string())).join(" ");
    assert_eq!(nodes[0].connect().call(&format!("SADD {key} {members}")).await, ":30000");
    let commands = vec![format!("SINTERCARD 2 {key} {key}"); READ_COUNT];
    // The first TLS handshake of a process seeds its random numbers, which takes tens of milliseconds.
    assert_eq!(nodes[1].connect_to_port(Port::Proxy).call(&format!("SCARD {key}")).await, ":30000");
    tokio::time::resume();
    for (entry_index, port) in [(0, Port::Cluster), (0, Port::Proxy), (1, Port::Proxy)] {
        let mut client = nodes[entry_index].connect_to_port(port);
        let (start_time, mut max_gap) = (get_thread_cpu_time(), Duration::ZERO);
        let measure_gaps = async {
            loop {
                let yield_time = get_thread_cpu_time();
                tokio::task::yield_now().await;
                max_gap = max_gap.max(get_thread_cpu_time() - yield_time);
            }
        };
        let replies = tokio::select! {
            biased;
            () = measure_gaps => unreachable!(),
            replies = client.run_pipeline(&commands) => replies,
        };
        assert_eq!(replies[0], ":30000");
        let total = get_thread_cpu_time() - start_time;
        assert!(max_gap < total / 2, "node {entry_index}, {port:?}: {max_gap:?} of {total:?}");
    }
}

fn get_thread_cpu_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap()
}
