//! Reads beside commits, on several threads and in real time. A slow machine may cause error
//! replies, which these tests ignore, but never an old value.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tierkv_store::Latency;

use crate::client::Client;
use crate::harness::{Deployment, Node};
use crate::interleavings::wait_for_flushes;

async fn start_node(flush_log_count: usize) -> Node {
    let mut deployment = Deployment { row_cache_bytes: 1 << 30, ..Deployment::default() };
    deployment.backend.set_latency(Latency::None);
    deployment.engine_config.commit_interval = Duration::ZERO.into();
    deployment.engine_config.gc_grace = Duration::ZERO.into();
    deployment.engine_config.flush_log_count = flush_log_count;
    let [node] = deployment.start_nodes().await;
    node
}

/// Repeats the idempotent `command` until its reply is no error.
async fn complete_command(node: &Node, command: &str) -> String {
    for _ in 0..100 {
        let reply = node.connect().call(command).await;
        if reply.starts_with(['+', ':', '$', '*']) {
            return reply;
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    panic!("a command failed 100 times");
}

/// Reads `keys` one by one until it sees `last_version`, and checks that no version decreases.
async fn read_versions(
    mut client: Client,
    keys: Vec<String>,
    acknowledged: Arc<AtomicU64>,
    last_version: u64,
) {
    let commands: Vec<_> = keys.iter().map(|key| format!("GET {key}")).collect();
    let mut newest = 0;
    while newest < last_version {
        newest = newest.max(acknowledged.load(Ordering::SeqCst));
        let replies = client.run_pipeline(&commands).await;
        for reply in replies.iter().filter(|reply| !reply.starts_with('-')) {
            let version: u64 = reply[1..].parse().unwrap();
            assert!(version >= newest, "read version {version} after version {newest}");
            newest = version;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn cached_reads_never_see_part_of_a_transaction() {
    const LAST_VERSION: u64 = 50;
    let node = start_node(1000).await;
    let keys: Vec<_> = (0..500).map(|index| format!("{{tag}}{index}")).collect();
    let create_write =
        |version: u64| format!("MSET {} {version}", keys.join(&format!(" {version} ")));
    complete_command(&node, &create_write(0)).await;
    let acknowledged = Arc::new(AtomicU64::new(0));
    let readers = [(); 6].map(|()| {
        tokio::spawn(read_versions(
            node.connect(),
            keys.clone(),
            acknowledged.clone(),
            LAST_VERSION,
        ))
    });
    for version in 1..=LAST_VERSION {
        complete_command(&node, &create_write(version)).await;
        acknowledged.store(version, Ordering::SeqCst);
    }
    for reader in readers {
        reader.await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn cold_read_beside_a_delete_never_caches_the_deleted_row() {
    let node = start_node(1).await;
    // Copying a large row into the cache takes long enough for a commit to overlap it.
    let value = "v".repeat(256 << 10);
    for round in 0..100 {
        let keys: Vec<_> = (0..16).map(|index| format!("{{tag}}{round}.{index}")).collect();
        complete_command(&node, &format!("MSET {} {value}", keys.join(&format!(" {value} "))))
            .await;
        wait_for_flushes(&node).await;

        let start_read = |key: &String| {
            let (mut client, command) = (node.connect(), format!("STRLEN {key}"));
            tokio::spawn(async move { client.call(&command).await })
        };
        let reads: Vec<_> = keys.iter().map(start_read).collect();
        complete_command(&node, &format!("ERASE {}", keys.join(" "))).await;
        for read in reads {
            read.await.unwrap();
        }
        let reply = complete_command(&node, &format!("EXISTS {}", keys.join(" "))).await;
        assert_eq!(reply, ":0", "round {round}");
    }
}
