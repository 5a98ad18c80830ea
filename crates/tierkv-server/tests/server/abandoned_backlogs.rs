//! Pipelines whose close waits behind input that the node has not read (A9).

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use tierkv_runtime::instrument::plant_bug;
use tierkv_server::{Port, ServerConfig};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::client::encode_commands;
use crate::harness::{Deployment, Node, get_namespace};

const SOCKET_BYTES: usize = 64 * 1024;
/// The socket buffers of a client and of a proxy.
const QUEUED_BYTES: usize = 16 << 20;
/// A proxy notices room in its send buffer only once this much is free.
const PROXY_WAKE_BYTES: usize = 2 << 20;
const PROXY_DELAY: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Path {
    /// After the close, the next output resets the connection.
    Direct,
    /// The proxy acknowledges all output, and passes that reset on once it can write again.
    Proxy,
}

#[derive(Default)]
struct StreamState {
    close: CancellationToken,
    is_reset: AtomicBool,
    reply_count: AtomicUsize,
    error_count: AtomicUsize,
}

fn create_write(key: &str) -> String {
    format!("SET {key} {:04000}", 0)
}

/// Repeats `commands` until the close, and then delivers what the socket buffers still hold. An error ends it.
fn start_stream(node: &Node, port: Port, path: Path, commands: &[String]) -> Arc<StreamState> {
    let (mut writer, server_input) = tokio::io::duplex(SOCKET_BYTES);
    let (mut reader, server_output) = tokio::io::duplex(SOCKET_BYTES);
    node.serve_stream(port, tokio::io::join(server_input, server_output));
    let (state, input) = (Arc::<StreamState>::default(), encode_commands(commands));
    let (send_state, receive_state) = (state.clone(), state.clone());
    let sender = tokio::spawn(async move {
        let (mut closed_bytes, mut reset_bytes) = (0, 0);
        while closed_bytes < QUEUED_BYTES
            && reset_bytes < PROXY_WAKE_BYTES
            && send_state.error_count.load(Ordering::Relaxed) == 0
            && writer.write_all(&input).await.is_ok()
        {
            closed_bytes += input.len() * usize::from(send_state.close.is_cancelled());
            reset_bytes += input.len() * usize::from(send_state.is_reset.load(Ordering::Relaxed));
        }
        sleep(PROXY_DELAY).await;
    });
    tokio::spawn(async move {
        let (state, mut buffer) = (receive_state, vec![0; SOCKET_BYTES]);
        let receive = async {
            while let Ok(length @ 1..) = reader.read(&mut buffer).await {
                let count_byte =
                    |byte| buffer[..length].iter().filter(|other| **other == byte).count();
                state.reply_count.fetch_add(count_byte(b'\n'), Ordering::Relaxed);
                state.error_count.fetch_add(count_byte(b'-'), Ordering::Relaxed);
                if state.close.is_cancelled() {
                    sleep(PROXY_DELAY).await;
                    state.is_reset.store(true, Ordering::Relaxed);
                }
            }
        };
        tokio::select! {
            biased;
            () = state.close.cancelled(), if path == Path::Direct => {}
            _ = sender => {}
            () = receive => {}
        }
    });
    state
}

/// `WAIT` makes each round wait for a commit, so that the node never catches up.
fn create_round(key: &str) -> [String; 3] {
    [create_write(&format!("{key}other")), create_write(key), "WAIT 1 0".into()]
}

/// Abandons a stream after `duration`. Returns the length of its key after `later_write`.
async fn abandon_stream(
    path: Path,
    is_forwarded: bool,
    duration: Duration,
    later_write: &str,
) -> String {
    let [entry, owner] = Deployment::default().start_nodes().await;
    let (key, mut other) = (owner.find_owned_key(), owner.connect());
    let (node, port) = if is_forwarded { (&entry, Port::Proxy) } else { (&owner, Port::Cluster) };
    let stream = start_stream(node, port, path, &create_round(&key));
    // Each conflict makes the node read ahead.
    let end_time = Instant::now() + duration;
    while Instant::now() < end_time {
        other.call(&format!("SET {key}other 1")).await;
        sleep(duration / 3).await;
    }
    assert_eq!(stream.error_count.load(Ordering::Relaxed), 0);
    stream.close.cancel();
    assert!(!other.call(&later_write.replace("key", &key)).await.starts_with('-'));
    sleep(Duration::from_secs(10)).await;
    other.call(&format!("STRLEN {key}")).await
}

#[tokio::test(start_paused = true)]
async fn abandoned_backlog_undoes_no_later_write() {
    for is_forwarded in [false, true] {
        for (path, duration_ms, later_write, expected) in [
            (Path::Direct, 100, "DEL key", ":0"),
            (Path::Direct, 1000, "SET key new", ":3"),
            (Path::Proxy, 1000, "DEL key", ":0"),
            (Path::Proxy, 5000, "DEL key", ":0"),
            (Path::Proxy, 5000, "SET key new", ":3"),
        ] {
            let duration = Duration::from_millis(duration_ms);
            let length = abandon_stream(path, is_forwarded, duration, later_write).await;
            assert_eq!(length, expected, "{path:?}, {duration:?}, {later_write}, {is_forwarded}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn planted_bugs_let_an_abandoned_backlog_apply() {
    for (bug, later_write) in [
        ("input_volume_proves_client", "DEL key"),
        ("hold_reads_no_input", "DEL key"),
        ("no_store_hold", "SET key new"),
    ] {
        plant_bug(Some(bug));
        let length = abandon_stream(Path::Proxy, false, Duration::from_secs(5), later_write).await;
        assert_eq!(length, ":4000", "{bug}");
    }
}

/// Returns the numbers of replies and of errors of a stream whose key another client keeps writing.
async fn run_contended_stream(
    is_forwarded: bool,
    client_buffer_bytes: usize,
    conflict: &str,
) -> (usize, usize) {
    let server_config = ServerConfig { client_buffer_bytes, ..ServerConfig::default() };
    let [entry, owner] = Deployment { server_config, ..Deployment::default() }.start_nodes().await;
    let (key, mut other) = (owner.find_owned_key(), owner.connect());
    let (node, port) = if is_forwarded { (&entry, Port::Proxy) } else { (&owner, Port::Cluster) };
    let stream = start_stream(node, port, Path::Direct, &create_round(&key));
    sleep(Duration::from_millis(200)).await;
    for _ in 0..2000 {
        other.send(&[conflict.replace("key", &key)]).await;
        sleep(Duration::from_millis(10)).await;
    }
    assert!(other.receive_replies(2000).await.iter().all(|reply| reply.starts_with(['+', ':'])));
    (stream.reply_count.load(Ordering::Relaxed), stream.error_count.load(Ordering::Relaxed))
}

#[tokio::test(start_paused = true)]
async fn contended_backlog_is_slowed_and_not_failed() {
    for is_forwarded in [false, true] {
        for client_buffer_bytes in [4 << 20, 512 << 20] {
            let (reply_count, error_count) =
                run_contended_stream(is_forwarded, client_buffer_bytes, "SET key 1").await;
            assert!(
                reply_count > 100 && error_count == 0,
                "{reply_count} replies, {error_count} errors: {is_forwarded}, {client_buffer_bytes}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn planted_bugs_fail_a_contended_backlog() {
    for bug in ["no_probe_bytes", "no_backlog_reservation"] {
        plant_bug(Some(bug));
        assert_ne!(run_contended_stream(false, 4 << 20, "SET key 1").await.1, 0, "{bug}");
    }
}

/// The node owes the connection no output. Other keys have filled its table of recent writes.
#[tokio::test(start_paused = true)]
async fn backfill_of_an_idle_connection_starts_on_a_busy_node() {
    for client_buffer_bytes in [4 << 20, 512 << 20] {
        let mut deployment = Deployment::default();
        deployment.engine_config.write_queue_bytes = 16 << 20;
        deployment.server_config.client_buffer_bytes = client_buffer_bytes;
        let [node] = deployment.start_nodes().await;
        let mut client = node.connect();
        client.call("PING").await;
        sleep(Duration::from_secs(10)).await;
        let writes = Vec::from_iter((0..20_000).map(|index| format!("SET other{index} 1")));
        node.connect().run_pipeline(&writes).await;
        let writes = Vec::from_iter((0..10_000).map(|index| create_write(&index.to_string())));
        let replies = client.run_pipeline(&writes).await;
        assert_eq!(replies.iter().find(|reply| *reply != "+OK"), None, "{client_buffer_bytes}");
    }
}

/// A proxy delivers a pipeline in parts that each fill the window and end within a request, and then its close.
#[tokio::test(start_paused = true)]
async fn replies_do_not_date_the_later_parts_of_a_backlog() {
    const PART_BYTES: usize = 50_000;
    let input =
        encode_commands(&[vec![create_write("other"); 148], vec!["SET key old".into()]].concat());
    for (bug, expected) in [(None, ":0"), (Some("reply_dates_its_backlog"), ":1")] {
        plant_bug(bug);
        let [node] = Deployment::default().start_nodes().await;
        let (mut client, mut other) = (node.connect(), node.connect());
        client.call("PING").await;
        sleep(Duration::from_millis(300)).await;
        for (index, part) in input.chunks(PART_BYTES).enumerate() {
            client.send_bytes(part).await;
            if index == 8 {
                other.send(&["DEL key"]).await;
            }
            sleep(Duration::from_millis(100)).await;
        }
        drop(client);
        sleep(Duration::from_secs(1)).await;
        assert_eq!(node.connect().call("EXISTS key").await, expected, "{bug:?}");
    }
}

/// Only a delete makes the node refuse a write for which it has neither output nor memory.
#[tokio::test(start_paused = true)]
async fn backfill_beyond_the_client_buffers_starts_behind_an_overwrite() {
    let server_config = ServerConfig { client_buffer_bytes: 4 << 20, ..ServerConfig::default() };
    let writes = Vec::from_iter((0..3000).map(|index| create_write(&index.to_string())));
    for (later_write, expected) in [("SET 0 1", "+OK"), ("DEL 0", "-UNAVAILABLE")] {
        let deployment =
            Deployment { server_config: server_config.clone(), ..Deployment::default() };
        let nodes: [_; 2] = deployment.start_nodes().await;
        for node in &nodes {
            let mut client = node.connect_to_port(Port::Proxy);
            client.call("PING").await;
            sleep(Duration::from_millis(300)).await;
            node.connect_to_port(Port::Proxy).call(later_write).await;
            let replies = client.run_pipeline(&writes).await;
            assert!(replies[0].starts_with(expected), "{later_write}: {}", replies[0]);
            assert!(expected != "+OK" || replies.iter().all(|reply| reply == "+OK"));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn backlog_without_memory_for_a_hold_loses_only_its_writes_to_deleted_keys() {
    let server_config = ServerConfig { client_buffer_bytes: 4 << 20, ..ServerConfig::default() };
    let [entry, owner] = Deployment { server_config, ..Deployment::default() }.start_nodes().await;
    let key = owner.find_owned_key();
    let other_key = (0..)
        .map(|index| format!("other{index}"))
        .find(|other| get_namespace(other) == get_namespace(&key))
        .unwrap();
    let mut commands = vec![[create_write(&other_key), "WAIT 1 0".into()]; 2000].concat();
    commands[200] = create_write(&key);
    let script = format!("EVAL redis.call('DEL',ARGV[1]) 1 {key}2 {key}");
    for (node, port, delete) in [
        (&owner, Port::Cluster, format!("DEL {key}")),
        (&entry, Port::Proxy, format!("DEL {key}")),
        (&entry, Port::Proxy, script),
    ] {
        let (mut client, mut deleter) = (node.connect_to_port(port), owner.connect());
        let delete = async {
            sleep(Duration::from_secs(1)).await;
            deleter.call(&delete).await
        };
        let (replies, _) = tokio::join!(client.run_pipeline(&commands), delete);
        let errors = replies.iter().enumerate().filter(|(_, reply)| reply.starts_with('-'));
        assert_eq!(Vec::from_iter(errors.map(|(index, _)| index)), [200], "{port:?}");
    }
}

/// Known issue: journal/bugs/contended-backlog-replaces-later-write.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the abandoned backlog replaced the write")]
async fn known_bug_contended_backlog_behind_a_proxy_replaces_no_later_write() {
    let [node] = Deployment::default().start_nodes().await;
    let (stream, mut other) =
        (start_stream(&node, Port::Proxy, Path::Proxy, &create_round("key")), node.connect());
    for _ in 0..100 {
        other.call("SET keyother 1").await;
        sleep(Duration::from_millis(100)).await;
    }
    assert_eq!(stream.error_count.load(Ordering::Relaxed), 0);
    stream.close.cancel();
    assert_eq!(other.call("SET key new").await, "+OK");
    sleep(Duration::from_secs(10)).await;
    assert_eq!(other.call("STRLEN key").await, ":3", "the abandoned backlog replaced the write");
}

/// Known issue: journal/bugs/contended-backlog-is-slow-or-refused.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a healthy backlog got an error")]
async fn known_bug_backlog_beside_deletes_of_its_keys_gets_no_error() {
    let (_, error_count) = run_contended_stream(false, 512 << 20, "DEL key").await;
    assert_eq!(error_count, 0, "a healthy backlog got an error");
}

/// Known issue: journal/bugs/contended-backlog-is-slow-or-refused.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the conflicts more than halved the rate")]
async fn known_bug_backlog_beside_overwrites_keeps_half_of_its_rate() {
    let (free_count, _) = run_contended_stream(false, 512 << 20, "SET unrelated 1").await;
    let (contended_count, _) = run_contended_stream(false, 512 << 20, "SET key 1").await;
    assert!(2 * contended_count > free_count, "the conflicts more than halved the rate");
}
