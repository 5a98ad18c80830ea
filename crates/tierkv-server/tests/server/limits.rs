//! Bad input, slow clients and memory limits.

use std::time::Duration;

use tierkv_engine::EngineConfig;
use tierkv_server::{Port, ServerConfig};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{sleep, timeout};

use crate::client::{CLOSED, encode_commands};
use crate::harness::{Deployment, start_single_node, wait_until};

#[tokio::test(start_paused = true)]
async fn protocol_error_closes_only_after_earlier_writes_are_answered() {
    let node = start_single_node(ServerConfig::default()).await;
    for bad_input in ["*1\r\n+x\r\n", "*2\r\n$3\r\nGET\r\n$999999999\r\n", "*99999999\r\n"] {
        let mut client = node.connect();
        client.send_bytes(format!("SET a 1\r\n{bad_input}DEL a\r\n").as_bytes()).await;
        assert_eq!(client.receive().await, "+OK");
        assert!(client.receive().await.starts_with("-ERR Protocol error"));
        assert_eq!(client.receive().await, CLOSED);
    }
    assert_eq!(node.connect().call("GET a").await, "$1");
}

#[tokio::test(start_paused = true)]
async fn oversized_arguments_are_refused_on_an_open_connection() {
    let node = start_single_node(ServerConfig::default()).await;
    let large_write = format!("SET a {}", "v".repeat(14 << 20));
    let mut steps = vec![("MULTI", "+OK")];
    steps.extend([(&*large_write, "+QUEUED"); 4]);
    steps.extend([(&*large_write, "-ERR a transaction is limited"), ("EXEC", "-EXECABORT")]);
    let commands = [
        format!("SET a {}", "v".repeat((16 << 20) + 1)),
        format!("GET {}", "k".repeat(1 << 16)),
        format!("ONCE a {} INCR a", "i".repeat(257)),
    ];
    steps.extend(commands.iter().map(|command| (&**command, "-ERR")));
    steps.push(("EXISTS a", ":0"));
    node.connect().check_pipeline(&steps).await;
}

#[tokio::test(start_paused = true)]
async fn connection_limit_refuses_until_one_closes() {
    let node =
        start_single_node(ServerConfig { max_connections: 1.into(), ..ServerConfig::default() })
            .await;
    let mut first = node.connect();
    first.call("PING").await;
    assert_eq!(node.connect().receive().await, "-ERR max number of clients reached");
    drop(first);
    wait_until(|| node.server.get_statistics().connections == 0).await;
    assert_eq!(node.connect().call("PING").await, "+PONG");
}

#[tokio::test(start_paused = true)]
async fn stalled_clients_are_closed_and_idle_ones_are_not() {
    let node = start_single_node(ServerConfig::default()).await;
    let (mut idle, mut partial, mut unread) = (node.connect(), node.connect(), node.connect());
    idle.call(&format!("SET a {}", "v".repeat(1 << 20))).await;
    partial.send_bytes(b"*2\r\n$3\r\nGET").await;
    unread.send(&["GET a"; 1000]).await;
    sleep(Duration::from_secs(1)).await;
    assert!(node.server.get_statistics().client_buffer_bytes < 32 << 20);

    sleep(ServerConfig::default().client_timeout).await;
    let statistics = node.server.get_statistics();
    assert_eq!((statistics.connections, statistics.counters.client_timeouts_total), (1, 2));
    assert!(statistics.client_buffer_bytes < 1 << 20);
    assert_eq!(partial.receive().await, CLOSED);
    assert_eq!(idle.call("PING").await, "+PONG");
}

#[tokio::test(start_paused = true)]
async fn request_beyond_the_client_buffers_gets_an_error_and_its_pipeline_continues() {
    let config = ServerConfig { client_buffer_bytes: 4 << 20, ..ServerConfig::default() };
    let [fitting, large] = [3 << 20, 8 << 20].map(|size| format!("SET key {}", "v".repeat(size)));
    for port in [tierkv_server::Port::Cluster, tierkv_server::Port::Proxy] {
        let node = start_single_node(config.clone()).await;
        let mut client = node.connect_to_port(port);
        assert_eq!(client.call(&fitting).await, "+OK");
        let steps = [
            ("INCR count", ":1"),
            (&*large, "-OOM"),
            (&large, "-OOM"),
            ("MULTI", "+OK"),
            ("DEL key", "+QUEUED"),
            (&large, "-OOM"),
            ("EXEC", "-EXECABORT"),
            ("INCR count", ":2"),
            ("STRLEN key", ":3145728"),
        ];
        client.check_pipeline(&steps).await;
    }
}

#[tokio::test(start_paused = true)]
async fn client_buffers_stay_near_their_limit() {
    const LIMIT_BYTES: usize = 4 << 20;
    let node = start_single_node(ServerConfig {
        client_buffer_bytes: LIMIT_BYTES,
        ..ServerConfig::default()
    })
    .await;
    let mut large = node.connect();
    let _ = large.0.write_all(&encode_commands(&[format!("SET a {}", "v".repeat(8 << 20))])).await;
    assert!(large.receive().await.starts_with("-OOM the client buffer limit"));

    // Each read follows a write of its key, so the engine renders and holds its reply.
    let mut client = node.connect();
    let mut commands = vec![format!("SET a {}", "v".repeat(256 << 10))];
    commands.extend(vec!["GET a".to_owned(); 2000]);
    client.send(&commands).await;
    for _ in 0..100 {
        sleep(Duration::from_millis(5)).await;
        let used_bytes = node.server.get_statistics().client_buffer_bytes;
        assert!(used_bytes < 4 * LIMIT_BYTES, "{used_bytes} bytes");
    }
    assert_eq!(node.connect().call("STRLEN a").await, ":262144");
}

#[tokio::test(start_paused = true)]
async fn unanswered_writes_push_back_on_the_client() {
    let node = start_single_node(ServerConfig::default()).await;
    node.cut_off_store();
    let (mut client, commands) = (node.connect(), vec!["SET a 1"; 100_000]);
    assert!(timeout(Duration::from_secs(2), client.send(&commands)).await.is_err());
    assert!(client.receive().await.starts_with("-INDETERMINATE"));
}

#[tokio::test(start_paused = true)]
async fn reply_is_limited_to_half_of_the_client_buffers() {
    let config = ServerConfig { client_buffer_bytes: 80 << 20, ..ServerConfig::default() };
    let node = start_single_node(config).await;
    let mut client = node.connect();
    client.call("SETRANGE a 1048575 x").await;
    let reply = client.call(&format!("MGET{}", " a".repeat(50))).await;
    assert_eq!(reply, format!("-ERR reply exceeds maximum allowed size ({} bytes)", 40 << 20));
}

#[tokio::test(start_paused = true)]
async fn unread_replies_of_one_cached_row_stay_near_the_client_buffer_limit() {
    const LIMIT_BYTES: usize = 8 << 20;
    for (port, command) in [
        (Port::Cluster, "GET a"),
        (Port::Cluster, "MGET a a"),
        (Port::Cluster, "GETEX a"),
        (Port::Proxy, "GET a"),
        (Port::Proxy, "GETEX a"),
    ] {
        let config = ServerConfig { client_buffer_bytes: LIMIT_BYTES, ..ServerConfig::default() };
        let node = start_single_node(config).await;
        node.connect().call("SETRANGE a 1000000 x").await;
        let mut clients = Vec::from_iter((0..60).map(|_| node.connect_to_port(port)));
        for client in &mut clients {
            client.send(&[command]).await;
        }
        for _ in 0..20 {
            sleep(Duration::from_millis(100)).await;
            let used_bytes = node.server.get_statistics().client_buffer_bytes;
            assert!(used_bytes < 2 * LIMIT_BYTES, "{command}: {used_bytes} bytes");
            assert_eq!(node.connect().call("STRLEN a").await, ":1000001");
        }
        let mut refusal_count = 0;
        for client in &mut clients {
            let mut prefix = [0; 4];
            client.0.read_exact(&mut prefix).await.unwrap();
            refusal_count += usize::from(&prefix == b"-OOM");
        }
        assert!((30..60).contains(&refusal_count), "{command}: {refusal_count} refusals");
    }
}

#[tokio::test(start_paused = true)]
async fn large_replies_wait_for_client_buffers_while_clients_read() {
    let config = ServerConfig { client_buffer_bytes: 1 << 20, ..ServerConfig::default() };
    let node = start_single_node(config).await;
    node.connect().call("SETRANGE a 1999999 x").await;
    let fetches = (0..10).map(|_| async {
        let mut client = node.connect();
        client.send(&["GET a", "STRLEN a", "GET a"]).await;
        sleep(Duration::from_millis(100)).await;
        Vec::from_iter(client.receive_replies(3).await.iter().map(String::len))
    });
    for lengths in futures::future::join_all(fetches).await {
        assert_eq!(lengths, [2_000_001, ":2000000".len(), 2_000_001]);
    }
}

#[tokio::test(start_paused = true)]
async fn key_count_of_a_write_is_limited_by_the_write_queue() {
    let engine_config = EngineConfig { write_queue_bytes: 70_000 * 512, ..EngineConfig::default() };
    let [node] = Deployment { engine_config, ..Deployment::default() }.start_nodes().await;
    let create_delete = |key_count| format!("DEL{}", " a".repeat(key_count));
    let (mut client, error) =
        (node.connect(), "-ERR a write of 70001 keys exceeds the limit of 70000");
    for step in [
        ("SET a 1", "+OK"),
        (&create_delete(70_001), error),
        (&format!("ONCE a id {}", create_delete(70_001)), error),
        ("MULTI", "+OK"),
        (&create_delete(70_000), "+QUEUED"),
        ("DEL a", error),
        ("EXEC", "-EXECABORT"),
        (&create_delete(70_000), ":1"),
    ] {
        client.check_pipeline(&[step]).await;
    }
}
