//! Pipelines whose close waits behind input that the node has not read (A9).

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use tierkv_runtime::instrument::plant_bug;
use tierkv_server::{Port, ServerConfig};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::client::encode_commands;
use crate::harness::{Deployment, Node, get_namespace};

const SOCKET_BYTES: usize = 64 * 1024;
/// The socket buffers of a client and of a proxy.
const QUEUED_BYTES: usize = 16 << 20;
/// A proxy with default socket buffers delivers this much input between a reset and its own close.
const PROXY_WAKE_BYTES: usize = 2 << 20;
/// The same for the shipped load balancer.
const BALANCER_WAKE_BYTES: usize = 400 << 10;
const PROXY_DELAY: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Path {
    /// After the close, the next output resets the connection.
    Direct,
    /// The proxy acknowledges all output, and passes that reset on once it can write again.
    Proxy,
    /// A proxy with small socket buffers.
    Balancer,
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

/// Repeats `commands` until the close, and then delivers what the socket buffers still hold. An error ends it,
/// except behind the balancer.
fn start_stream(node: &Node, port: Port, path: Path, commands: &[String]) -> Arc<StreamState> {
    let (mut writer, server_input) = tokio::io::duplex(SOCKET_BYTES);
    let (mut reader, server_output) = tokio::io::duplex(SOCKET_BYTES);
    node.serve_stream(port, tokio::io::join(server_input, server_output));
    let (state, input) = (Arc::<StreamState>::default(), encode_commands(commands));
    let (send_state, receive_state) = (state.clone(), state.clone());
    let sender = tokio::spawn(async move {
        let (mut closed_bytes, mut reset_bytes) = (0, 0);
        let wake_bytes = if path == Path::Proxy { PROXY_WAKE_BYTES } else { BALANCER_WAKE_BYTES };
        while closed_bytes < QUEUED_BYTES
            && reset_bytes < wake_bytes
            && (path == Path::Balancer || send_state.error_count.load(Ordering::Relaxed) == 0)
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
    let port = if is_forwarded || path != Path::Direct { Port::Proxy } else { Port::Cluster };
    abandon_stream_on_port(port, path, is_forwarded, duration, later_write).await
}

async fn abandon_stream_on_port(
    port: Port,
    path: Path,
    is_forwarded: bool,
    duration: Duration,
    later_write: &str,
) -> String {
    let [entry, owner] = Deployment::default().start_nodes().await;
    let (key, mut other) = (owner.find_owned_key(), owner.connect());
    let node = if is_forwarded { &entry } else { &owner };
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
    for (is_forwarded, client_buffer_bytes, conflict) in [
        (false, 4 << 20, "SET key 1"),
        (false, 4 << 20, "DEL key"),
        (false, 512 << 20, "SET key 1"),
        (true, 512 << 20, "SET key 1"),
        (true, 512 << 20, "DEL key"),
    ] {
        let (reply_count, error_count) =
            run_contended_stream(is_forwarded, client_buffer_bytes, conflict).await;
        // A delete causes holds from the start, and an overwrite only after 4 s.
        let min_count = if conflict == "DEL key" { 80 } else { 100 };
        assert!(
            reply_count > min_count && error_count == 0,
            "{reply_count} replies, {error_count} errors: {is_forwarded}, {client_buffer_bytes}, {conflict}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn planted_bugs_fail_a_contended_backlog() {
    for (bug, is_forwarded, client_buffer_bytes) in
        [("no_probe_bytes", true, 512 << 20), ("no_backlog_reservation", false, 4 << 20)]
    {
        plant_bug(Some(bug));
        assert_ne!(
            run_contended_stream(is_forwarded, client_buffer_bytes, "SET key 1").await.1,
            0,
            "{bug}"
        );
    }
}

/// Sends 100,000 writes of 5,000 keys, each followed by `suffix`, while another client applies `conflict` to 200
/// of the keys a second. Returns the first error, or that it took over 10 s.
async fn run_contended_backfill(
    write: &str,
    suffix: Option<&str>,
    conflict: &str,
) -> Option<String> {
    let server_config = ServerConfig { client_buffer_bytes: 64 << 20, ..ServerConfig::default() };
    let nodes: [_; 2] = Deployment { server_config, ..Deployment::default() }.start_nodes().await;
    let (stream, server_stream) = tokio::io::duplex(SOCKET_BYTES);
    nodes[0].serve_stream(Port::Proxy, server_stream);
    let ((reader, mut writer), mut other) =
        (tokio::io::split(stream), nodes[1].connect_to_port(Port::Proxy));
    let commands = (0..100_000).flat_map(|index| {
        let write = format!("{write} row{} {:0200}", index % 5000, 0);
        [write].into_iter().chain(suffix.map(String::from))
    });
    let commands = Vec::from_iter(commands);
    let send_conflicts = async {
        for index in 0..3000 {
            other.send(&[conflict.replace("key", &format!("row{}", index * 1237 % 5000))]).await;
            sleep(Duration::from_millis(5)).await;
        }
    };
    let send_commands = async {
        sleep(Duration::from_secs(5)).await;
        writer.write_all(&encode_commands(&commands)).await.unwrap();
        std::future::pending().await
    };
    let find_error = async {
        let mut lines = BufReader::new(reader).lines();
        for _ in &commands {
            let reply = lines.next_line().await.unwrap().unwrap();
            if reply.starts_with('-') {
                return Some(reply);
            }
        }
        None
    };
    tokio::select! {
        biased;
        error = find_error => error,
        error = send_commands => error,
        () = send_conflicts => Some("timeout".into()),
    }
}

#[tokio::test(start_paused = true)]
async fn one_hold_releases_all_overtaken_writes_of_a_backfill() {
    for (write, suffix, conflict) in [
        ("SET", None, "DEL key"),
        ("SET", Some("GET absent"), "SET key 1"),
        ("EVAL redis.call('SET',KEYS[1],ARGV[1]) 1", None, "DEL {key}other"),
    ] {
        assert_eq!(
            run_contended_backfill(write, suffix, conflict).await,
            None,
            "{write}, {conflict}"
        );
    }
    plant_bug(Some("overtaken_write_blocks_backlog"));
    assert_ne!(run_contended_backfill("SET", None, "DEL key").await, None);
}

/// The node owes the connection no output. Other keys have filled its table of recent writes.
#[tokio::test(start_paused = true)]
async fn backfill_of_an_idle_connection_starts_on_a_busy_node() {
    check_idle_backfill(&[8 << 20, 512 << 20]).await;
}

/// Known issue: journal/bugs/slow-contended-backlog-exhausts-buffers.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "UNAVAILABLE")]
async fn known_bug_backfill_of_an_idle_connection_starts_with_small_client_buffers() {
    check_idle_backfill(&[4 << 20]).await;
}

async fn check_idle_backfill(buffer_sizes: &[usize]) {
    for &client_buffer_bytes in buffer_sizes {
        let mut deployment = Deployment::default();
        deployment.engine_config.write_queue_bytes = 16 << 20;
        deployment.server_config.client_buffer_bytes = client_buffer_bytes;
        let [node] = deployment.start_nodes().await;
        let mut client = node.connect();
        client.call("PING").await;
        sleep(Duration::from_secs(10)).await;
        let writes = Vec::from_iter((0..70_000).map(|index| format!("SET other{index} 1")));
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

/// The node owes no output, so only a read of the client's whole send buffer can exclude a close.
#[tokio::test(start_paused = true)]
async fn first_write_of_a_backfill_runs_behind_a_conflict_only_with_memory_for_its_check() {
    let writes = Vec::from_iter((0..3000).map(|index| create_write(&index.to_string())));
    for (client_buffer_bytes, expected) in [(4 << 20, "-UNAVAILABLE"), (8 << 20, "+OK")] {
        for later_write in ["SET 0 1", "DEL 0"] {
            let server_config = ServerConfig { client_buffer_bytes, ..ServerConfig::default() };
            let deployment = Deployment { server_config, ..Deployment::default() };
            let nodes: [_; 2] = deployment.start_nodes().await;
            for node in &nodes {
                let mut client = node.connect_to_port(Port::Proxy);
                client.call("PING").await;
                sleep(Duration::from_millis(300)).await;
                node.connect_to_port(Port::Proxy).call(later_write).await;
                let replies = client.run_pipeline(&writes).await;
                assert!(replies[0].starts_with(expected), "{later_write}: {}", replies[0]);
                assert_eq!(replies[1..].iter().find(|reply| *reply != "+OK"), None);
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn backlog_without_memory_for_a_hold_loses_only_its_overtaken_writes() {
    check_refused_writes(400 << 10, Port::Proxy, &[200]).await;
}

#[tokio::test(start_paused = true)]
async fn small_client_buffers_suffice_for_one_hold() {
    check_refused_writes(4 << 20, Port::Cluster, &[]).await;
}

async fn check_refused_writes(client_buffer_bytes: usize, owner_port: Port, expected: &[usize]) {
    let server_config = ServerConfig { client_buffer_bytes, ..ServerConfig::default() };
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
        (&owner, owner_port, format!("DEL {key}")),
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
        assert_eq!(Vec::from_iter(errors.map(|(index, _)| index)), expected, "{port:?}");
    }
}

/// Like ioredis, the client closes only its sending half, behind 2 MB in its socket, and keeps reading.
/// Returns the length of its key after a later write.
async fn half_close_backlog(library: &str, client_buffer_bytes: usize) -> String {
    let server_config = ServerConfig { client_buffer_bytes, ..ServerConfig::default() };
    let [node] = Deployment { server_config, ..Deployment::default() }.start_nodes().await;
    let mut commands = vec![[create_write("other"), "WAIT 1 0".into()]; 500].concat();
    commands[100] = create_write("key");
    let (stream, server_stream) = tokio::io::duplex(SOCKET_BYTES);
    node.serve_stream(Port::Proxy, server_stream);
    let (mut reader, mut writer) = tokio::io::split(stream);
    let name = [format!("CLIENT SETINFO LIB-NAME {library}")];
    writer.write_all(&encode_commands(&name)).await.unwrap();
    reader.read_exact(&mut [0; 5]).await.unwrap();
    let send_commands = async {
        writer.write_all(&encode_commands(&commands)).await.unwrap();
        writer.shutdown().await.unwrap();
    };
    let write_later = async {
        sleep(Duration::from_millis(50)).await;
        assert_eq!(node.connect().call("SET key new").await, "+OK");
    };
    let receive_replies = async { reader.read_to_end(&mut Vec::new()).await.unwrap() };
    tokio::join!(send_commands, write_later, receive_replies);
    node.connect().call("STRLEN key").await
}

#[tokio::test(start_paused = true)]
async fn half_closed_backlog_replaces_no_later_write() {
    let client_buffer_bytes = ServerConfig::default().client_buffer_bytes;
    for (library, expected) in [("ioredis", ":3"), ("other", ":4000")] {
        assert_eq!(half_close_backlog(library, client_buffer_bytes).await, expected, "{library}");
    }
}

/// Known issue: journal/bugs/half-closed-backlog-replaces-later-write.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the abandoned backlog applied")]
async fn known_bug_half_closed_backlog_replaces_no_later_write_with_small_client_buffers() {
    assert_eq!(half_close_backlog("ioredis", 4 << 20).await, ":3", "the abandoned backlog applied");
}

/// Known issue: journal/bugs/half-closed-backlog-replaces-later-write.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the abandoned backlog applied")]
async fn known_bug_half_closed_backlog_of_an_unknown_library_replaces_no_later_write() {
    let length = half_close_backlog("other", ServerConfig::default().client_buffer_bytes).await;
    assert_eq!(length, ":3", "the abandoned backlog applied");
}

/// Its started commands take an eighth of the client buffers.
#[tokio::test(start_paused = true)]
async fn fast_contended_backlog_behind_a_proxy_undoes_no_delete() {
    let server_config = ServerConfig { client_buffer_bytes: 64 << 20, ..ServerConfig::default() };
    let [node] = Deployment { server_config, ..Deployment::default() }.start_nodes().await;
    let mut other = node.connect();
    other.call("DEL 0").await;
    let writes = Vec::from_iter((0..200).map(|index| create_write(&index.to_string())));
    let stream = start_stream(&node, Port::Proxy, Path::Proxy, &writes);
    for _ in 0..40 {
        other.send(&["DEL 0"]).await;
        sleep(Duration::from_millis(100)).await;
    }
    assert_eq!(stream.error_count.load(Ordering::Relaxed), 0);
    stream.close.cancel();
    node.connect().call("DEL 1").await;
    sleep(Duration::from_secs(10)).await;
    assert_eq!(node.connect().call("EXISTS 1").await, ":0");
}

/// The holds have filled the memory that they may use, and in the second case all client buffers.
#[tokio::test(start_paused = true)]
async fn contended_backlog_behind_the_balancer_replaces_no_later_write() {
    for (client_buffer_bytes, bug, expected) in [
        (512 << 20, None, ":3"),
        (2 << 20, None, ":3"),
        (2 << 20, Some("missing_memory_proves_client"), ":4000"),
    ] {
        plant_bug(bug);
        let server_config = ServerConfig { client_buffer_bytes, ..ServerConfig::default() };
        let [node] = Deployment { server_config, ..Deployment::default() }.start_nodes().await;
        let (stream, mut other) = (
            start_stream(&node, Port::Proxy, Path::Balancer, &create_round("key")),
            node.connect(),
        );
        for _ in 0..100 {
            other.call("SET keyother 1").await;
            sleep(Duration::from_millis(100)).await;
        }
        assert!(client_buffer_bytes == 2 << 20 || stream.error_count.load(Ordering::Relaxed) == 0);
        stream.close.cancel();
        assert_eq!(other.call("SET key new").await, "+OK");
        sleep(Duration::from_secs(10)).await;
        assert_eq!(other.call("STRLEN key").await, expected, "{client_buffer_bytes}, {bug:?}");
    }
}

/// Known issue: journal/bugs/slow-contended-backlog-exhausts-buffers.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a healthy backlog got an error")]
async fn known_bug_slow_contended_backlog_needs_no_growing_buffer() {
    let (_, error_count) = run_contended_stream(true, 4 << 20, "SET key 1").await;
    assert_eq!(error_count, 0, "a healthy backlog got an error");
}

#[tokio::test(start_paused = true)]
async fn short_backlog_behind_a_proxy_on_the_direct_port_undoes_no_delete() {
    let duration = Duration::from_millis(1000);
    let length =
        abandon_stream_on_port(Port::Cluster, Path::Proxy, false, duration, "DEL key").await;
    assert_eq!(length, ":0", "the abandoned backlog applied");
}

#[tokio::test(start_paused = true)]
async fn long_backlog_behind_a_proxy_on_the_direct_port_undoes_no_delete() {
    let duration = Duration::from_millis(5000);
    let length =
        abandon_stream_on_port(Port::Cluster, Path::Proxy, false, duration, "DEL key").await;
    assert_eq!(length, ":0", "the abandoned backlog applied");
}

/// Known issue: journal/bugs/backlog-behind-other-proxy.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the abandoned backlog applied")]
async fn known_bug_backlog_behind_a_proxy_on_the_direct_port_replaces_no_write() {
    let duration = Duration::from_millis(5000);
    let length =
        abandon_stream_on_port(Port::Cluster, Path::Proxy, false, duration, "SET key new").await;
    assert_eq!(length, ":3", "the abandoned backlog applied");
}

/// Known issue: journal/bugs/backlog-behind-other-proxy.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the abandoned backlog applied")]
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
    assert_eq!(other.call("STRLEN key").await, ":3", "the abandoned backlog applied");
}

/// Known issue: journal/bugs/backlog-behind-other-proxy.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the abandoned backlog applied")]
async fn known_bug_slow_contended_backlog_behind_a_proxy_undoes_no_delete() {
    let [node] = Deployment::default().start_nodes().await;
    let (stream, mut other) =
        (start_stream(&node, Port::Proxy, Path::Proxy, &create_round("key")), node.connect());
    for _ in 0..100 {
        other.call("DEL keyother").await;
        sleep(Duration::from_millis(100)).await;
    }
    assert_eq!(stream.error_count.load(Ordering::Relaxed), 0);
    stream.close.cancel();
    assert!(other.call("DEL key").await.starts_with(':'));
    sleep(Duration::from_secs(10)).await;
    assert_eq!(other.call("EXISTS key").await, ":0", "the abandoned backlog applied");
}

#[tokio::test(start_paused = true)]
async fn backlog_beside_overwrites_keeps_half_of_its_rate() {
    let (free_count, _) = run_contended_stream(false, 512 << 20, "SET unrelated 1").await;
    let (contended_count, _) = run_contended_stream(false, 512 << 20, "SET key 1").await;
    assert!(2 * contended_count > free_count, "the conflicts more than halved the rate");
}

/// Each backfill evicts the other ones' entries from the table of recent writes. No hold would have memory.
#[tokio::test(start_paused = true)]
async fn backfills_of_different_keys_need_no_hold() {
    let mut deployment = Deployment::default();
    deployment.engine_config.write_queue_bytes = 16 << 20;
    deployment.server_config.client_buffer_bytes = 400 << 10;
    let [node] = deployment.start_nodes().await;
    let start_time = Instant::now();
    let replies = futures::future::join_all((0..4).map(async |prefix| {
        let writes = (0..3000).map(|row| format!("SET {prefix}:{row} {:01000}", 0));
        node.connect_to_port(Port::Proxy).run_pipeline(&Vec::from_iter(writes)).await
    }))
    .await;
    assert_eq!(replies.iter().flatten().find(|reply| *reply != "+OK"), None);
    assert!(start_time.elapsed() > Duration::from_secs(4), "{:?}", start_time.elapsed());
}
