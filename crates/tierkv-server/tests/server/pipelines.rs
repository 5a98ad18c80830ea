//! Ordering and concurrency within one connection. Durations are in simulated time.

use std::collections::BTreeMap;
use std::time::Duration;

use tierkv_engine::EngineConfig;
use tierkv_runtime::{Random, SeededRandom};
use tierkv_server::ServerConfig;
use tierkv_store::Method;
use tokio::io::AsyncWriteExt;
use tokio::time::Instant;

use crate::client::{CLOSED, encode_commands};
use crate::harness::{Deployment, STORE_LATENCY, start_single_node};

/// Flushes every commit and caches few rows, so that most reads go to the store.
pub fn create_cold_deployment() -> Deployment {
    let engine_config = EngineConfig { memtable_bytes: 1, ..EngineConfig::default() };
    Deployment { engine_config, row_cache_bytes: 0, ..Deployment::default() }
}

#[tokio::test(start_paused = true)]
async fn pipelined_writes_share_commits() {
    let node = start_single_node(ServerConfig::default()).await;
    let commands: Vec<_> = (0..20_000)
        .flat_map(|index| [format!("HSET row:{index} f v"), format!("EXPIRE row:{index} 100")])
        .collect();
    let replies = node.connect().run_pipeline(&commands).await;
    assert!(replies.iter().all(|reply| reply == ":1"));
    let put_count = node.backend.get_statistics().get_request_count(Method::Put);
    assert!(put_count < 100, "{put_count} PUTs");
}

#[tokio::test(start_paused = true)]
async fn pipelined_misses_run_concurrently_and_reply_in_order() {
    let [node] = create_cold_deployment().start_nodes().await;
    let mut client = node.connect();
    let writes: Vec<_> = (0..2000).map(|index| format!("SET {index} {index:01000}")).collect();
    client.run_pipeline(&writes).await;
    tokio::time::sleep(Duration::from_secs(5)).await;

    let (start_time, indexes) = (Instant::now(), (0..2000).step_by(10));
    let reads: Vec<_> = indexes.clone().map(|index| format!("GET {index}")).collect();
    let expected: Vec<_> = indexes.map(|index| format!("${index:01000}")).collect();
    assert_eq!(client.run_pipeline(&reads).await, expected);
    assert!(node.server.get_statistics().commands_total_by_tier["miss"] > 100);
    assert!((STORE_LATENCY..10 * STORE_LATENCY).contains(&start_time.elapsed()));
}

#[tokio::test(start_paused = true)]
async fn random_pipelines_behave_as_if_sequential() {
    for (seed, create_deployment) in (1..).zip([Deployment::default, create_cold_deployment]) {
        let [node, _witness] = create_deployment().start_nodes().await;
        let (tag, mut client) = (node.find_owned_key(), node.connect());
        let (random, mut model) = (SeededRandom::new(seed), BTreeMap::new());
        let show = |value: Option<&u64>| value.map_or("$null".into(), |value| format!("${value}"));
        for _ in 0..100 {
            let mut steps = Vec::new();
            for _ in 0..random.next_u64() % 60 + 1 {
                let [key, other] = [(); 2].map(|()| format!("{tag}{}", random.next_u64() % 40));
                steps.push(match random.next_u64() % 8 {
                    0 => (format!("DEL {key}"), format!(":{}", model.remove(&key).iter().len())),
                    1 => {
                        let count =
                            *model.entry(key.clone()).and_modify(|count| *count += 1).or_insert(1);
                        (format!("INCR {key}"), format!(":{count}"))
                    }
                    2 => {
                        let values =
                            format!("*[{} {}]", show(model.get(&key)), show(model.get(&other)));
                        (format!("MGET {key} {other}"), values)
                    }
                    3 => ("PING".into(), "+PONG".into()),
                    _ => (format!("GET {key}"), show(model.get(&key))),
                });
            }
            let (commands, expected): (Vec<_>, Vec<_>) = steps.into_iter().unzip();
            assert_eq!(client.run_pipeline(&commands).await, expected, "seed {seed}: {commands:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn client_may_send_a_huge_pipeline_before_it_reads() {
    let node = start_single_node(ServerConfig::default()).await;
    let (mut client, value) = (node.connect(), "v".repeat(200));
    client.call(&format!("SET key {value}")).await;
    let replies = client.run_pipeline(&vec!["GET key"; 200_000]).await;
    assert!(replies.iter().all(|reply| reply[1..] == value));
    client.call("PING").await;
    assert!(node.server.get_statistics().client_buffer_bytes < 1 << 20);
}

#[tokio::test(start_paused = true)]
async fn fragmented_and_half_closed_input_is_answered() {
    let node = start_single_node(ServerConfig::default()).await;
    let mut client = node.connect();
    for byte in encode_commands(&["SET a 1", "GET a", "INCR a"]) {
        client.send_bytes(&[byte]).await;
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    client.0.shutdown().await.unwrap();
    assert_eq!(client.receive_replies(4).await, ["+OK", "$1", ":2", CLOSED]);
}

#[tokio::test(start_paused = true)]
async fn reads_never_go_back_after_a_command_saw_a_queued_write() {
    let queued_reads: [&[&str]; 3] = [
        &["MULTI", "PERSIST {a}absent", "GET {a}1", "EXEC"],
        &["SET {a}2 x", "MGET {a}2 {a}1"],
        &["MULTI", "SET {a}2 x", "GET {a}1", "EXEC"],
    ];
    let node = start_single_node(ServerConfig::default()).await;
    let (mut client, mut other) = (node.connect(), node.connect());
    for commands in queued_reads {
        other.call("SET {a}1 old").await;
        other.send(&["DEL {a}1"]).await;
        tokio::time::sleep(Duration::from_millis(1)).await;
        let replies = client.run_pipeline(&[commands, &["GET {a}1"]].concat()).await;
        assert!(replies[commands.len() - 1].ends_with("$null]"), "{replies:?}");
        assert_eq!(replies[commands.len()], "$null");
        assert_eq!(other.receive().await, ":1");
    }
}

/// Runs in real time, because simulated time does not advance within a batch of commands.
#[tokio::test]
async fn expired_key_does_not_reappear_later_in_its_pipeline() {
    let write_timeout = Duration::from_secs(60);
    let node = start_single_node(ServerConfig {
        write_timeout: write_timeout.into(),
        ..ServerConfig::default()
    })
    .await;
    let mut client = node.connect();
    let commands = ["GET k", "MGET k k"].repeat(100);
    for _ in 0..10 {
        assert_eq!(client.call("SET k v PX 200").await, "+OK");
        let mut replies: Vec<String> = Vec::new();
        while !replies.iter().any(|reply| reply.contains("null")) {
            replies = client.run_pipeline(&commands).await;
        }
        let mut later_replies = replies.iter().skip_while(|reply| !reply.contains("null"));
        assert!(later_replies.all(|reply| !reply.contains("$v")), "{replies:?}");
    }
}
