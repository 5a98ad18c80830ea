//! Overload slows the connections that cause it, and fails no request of the others.

use std::time::Duration;

use futures::future::join_all;
use tierkv_cache::DiskFaults;
use tierkv_engine::{Backlog, EngineConfig};
use tierkv_server::{Port, ServerConfig};
use tokio::time::{Instant, sleep};

use crate::harness::{Deployment, Node, start_single_node, wait_until};
use crate::pipelines::create_cold_deployment;

/// Sends `row_count` writes of 4,000 bytes as one pipeline, and returns how long they took.
async fn write_rows(node: &Node, prefix: usize, row_count: usize) -> Duration {
    let (start_time, value) = (Instant::now(), "v".repeat(4000));
    let commands: Vec<_> =
        (0..row_count).map(|row| format!("SET {prefix}:{row} {value}")).collect();
    let replies = node.connect().run_pipeline(&commands).await;
    assert_eq!(replies.iter().find(|reply| *reply != "+OK"), None);
    start_time.elapsed()
}

#[tokio::test(start_paused = true)]
async fn backfill_of_many_times_the_write_queue_fails_no_write() {
    let engine_config = EngineConfig { write_queue_bytes: 512 << 10, ..EngineConfig::default() };
    let [node] = Deployment { engine_config, ..Deployment::default() }.start_nodes().await;
    let durations = join_all((0..4).map(|prefix| write_rows(&node, prefix, 1500))).await;
    assert!(durations.iter().max() > Some(&ServerConfig::default().write_timeout.get()));
    assert!(node.server.render_metrics().contains(r#"write_delays_total{cause="write_queue"}"#));
}

#[tokio::test(start_paused = true)]
async fn compaction_backlog_slows_a_backfill_and_no_short_pipeline() {
    let node = start_single_node(ServerConfig::default()).await;
    let normal_duration = write_rows(&node, 0, 1000).await;
    let _token = node.engine.slow_writers(Backlog::Compaction);
    let write_later = async {
        sleep(Duration::from_secs(1)).await;
        write_rows(&node, 1, 5).await
    };
    let (backfill_duration, short_duration) = tokio::join!(write_rows(&node, 0, 1000), write_later);
    assert!(backfill_duration > 10 * normal_duration, "{backfill_duration:?}");
    assert!(short_duration < Duration::from_millis(200), "{short_duration:?}");
}

#[tokio::test(start_paused = true)]
async fn paused_readers_slow_no_other_client() {
    // The second case leaves no room unless the readers are disconnected.
    for (value_bytes, reader_count) in [(4000, 40), (4 << 20, 40)] {
        let config = ServerConfig { client_buffer_bytes: 64 << 20, ..ServerConfig::default() };
        let node = start_single_node(config).await;
        node.connect().call(&format!("SET row {}", "v".repeat(value_bytes))).await;
        let mut readers: Vec<_> = (0..reader_count).map(|_| node.connect()).collect();
        for reader in &mut readers {
            reader.send(&["GET row"; 2000]).await;
        }
        sleep(Duration::from_secs(3)).await;
        let duration = write_rows(&node, 0, 1000).await;
        assert!(duration < Duration::from_millis(400), "{value_bytes}: {duration:?}");
        assert_eq!(node.connect().call(&format!("SET large {}", "v".repeat(200_000))).await, "+OK");
    }
}

#[tokio::test(start_paused = true)]
async fn ssd_at_five_times_its_capacity_completes_whole_fetches() {
    const ROW_COUNT: usize = 8000;
    let deployment = Deployment { disk_cache_bytes: 256 << 20, ..create_cold_deployment() };
    let [node] = deployment.start_nodes().await;
    write_rows(&node, 0, ROW_COUNT).await;
    sleep(Duration::from_secs(10)).await;
    let fetch_rows = async |index: usize| {
        let rows = (100 * index..).take(100).map(|row| format!("STRLEN 0:{}", row % ROW_COUNT));
        let replies = node.connect().run_pipeline(&rows.collect::<Vec<_>>()).await;
        replies.iter().all(|reply| reply == ":4000")
    };
    for index in 0..ROW_COUNT / 100 {
        assert!(fetch_rows(index).await);
    }
    sleep(Duration::from_secs(5)).await;
    let service_time = Duration::from_micros(50);
    node.disk.set_faults(DiskFaults { service_time, ..DiskFaults::default() });
    let start_time = Instant::now();
    assert!(!join_all((0..8).map(&fetch_rows)).await.contains(&false));
    let (fetch_duration, start_time) = (start_time.elapsed() / 8, Instant::now());

    let results = join_all((0..1200).map(async |index| {
        sleep(fetch_duration * index / 5).await;
        fetch_rows(index as usize).await
    }))
    .await;
    let capacity = start_time.elapsed().div_duration_f64(fetch_duration);
    let complete_count = results.iter().filter(|is_complete| **is_complete).count();
    assert!(results.contains(&false));
    assert!(complete_count as f64 > 0.8 * capacity, "{complete_count} of {capacity}");
}

#[tokio::test(start_paused = true)]
async fn deletes_of_rows_outside_ram_wait_for_a_full_ssd_queue() {
    assert_eq!(count_overloads_of_deletes(1).await, 0, "short commands wait in the socket");
    assert!(count_overloads_of_deletes(100).await > 0);
}

/// Deletes rows at four times the rate of the SSD, with `key_count` keys in each command.
async fn count_overloads_of_deletes(key_count: usize) -> u64 {
    const ROW_COUNT: usize = 4000;
    let deployment = Deployment { disk_cache_bytes: 256 << 20, ..create_cold_deployment() };
    let [node] = deployment.start_nodes().await;
    let keys = Vec::from_iter((0..ROW_COUNT).map(|row| format!("{{{}}}{row}", row / key_count)));
    let writes = keys.iter().map(|key| format!("SET {key} {}", "v".repeat(4000)));
    node.connect().run_pipeline(&Vec::from_iter(writes)).await;
    sleep(Duration::from_secs(10)).await;
    let service_time = Duration::from_micros(200);
    node.disk.set_faults(DiskFaults { service_time, ..DiskFaults::default() });
    let replies = join_all((0..ROW_COUNT / 100).map(async |index| {
        sleep(Duration::from_millis(5 * index as u64)).await;
        let deletes = keys[100 * index..][..100]
            .chunks(key_count)
            .map(|keys| format!("DEL {}", keys.join(" ")));
        node.connect().run_pipeline(&Vec::from_iter(deletes)).await
    }))
    .await;
    assert_eq!(replies.iter().flatten().find(|reply| **reply != format!(":{key_count}")), None);
    node.engine.get_tree_context().disk_cache.get_statistics().overloads_total
}

#[tokio::test(start_paused = true)]
async fn backfill_beside_reads_is_slowed_and_fails_no_write() {
    let node =
        start_single_node(ServerConfig { backfill_percent: 1.into(), ..ServerConfig::default() })
            .await;
    let commands = Vec::from_iter((0..60_000).map(|row| format!("SET {} value", row % 1000)));
    let run_backfill = async || {
        let (start_time, replies) = (Instant::now(), node.connect().run_pipeline(&commands).await);
        assert_eq!(replies.iter().find(|reply| *reply != "+OK"), None);
        start_time.elapsed()
    };
    let normal_duration = run_backfill().await;
    let read_continuously = async {
        let mut reader = node.connect();
        loop {
            reader.call("GET 0").await;
            sleep(Duration::from_millis(5)).await;
        }
    };
    let run_after_grace_period = async {
        let start_time = Instant::now();
        while start_time.elapsed() < Duration::from_secs(2) {
            run_backfill().await;
        }
        run_backfill().await
    };
    let duration = tokio::select! {
        biased;
        duration = run_after_grace_period => duration,
        duration = read_continuously => duration,
    };
    assert!(duration > 2 * normal_duration, "{duration:?} against {normal_duration:?}");
}

#[tokio::test(start_paused = true)]
async fn unflushed_rows_beyond_their_limit_count_toward_the_write_queue() {
    let engine_config = EngineConfig {
        write_queue_bytes: 1 << 20,
        memtable_memory_bytes: 100_000,
        ..EngineConfig::default()
    };
    let [node] = Deployment { engine_config, ..Deployment::default() }.start_nodes().await;
    assert_eq!(node.connect().call("SETRANGE a 799999 x").await, ":800000");
    assert!(node.engine.get_write_queue_share() > 0.5);
    wait_until(|| node.engine.get_write_queue_share() == 0.0).await;
}

#[tokio::test(start_paused = true)]
async fn backfill_of_transactions_that_fills_the_client_buffers_fails_no_write() {
    let server_config = ServerConfig { client_buffer_bytes: 2 << 20, ..ServerConfig::default() };
    let nodes: [_; 2] = Deployment { server_config, ..Deployment::default() }.start_nodes().await;
    let replies = join_all((0..24).map(async |prefix| {
        let commands = (0..50).flat_map(|row| {
            ["MULTI".into(), format!("SET {prefix}:{row} {:020000}", 0), "EXEC".into()]
        });
        nodes[0].connect_to_port(Port::Proxy).run_pipeline(&Vec::from_iter(commands)).await
    }))
    .await;
    assert_eq!(replies.iter().flatten().find(|reply| reply.starts_with('-')), None);
}

#[tokio::test(start_paused = true)]
async fn idle_transactions_beyond_the_client_buffers_fail_at_exec() {
    const LIMIT_BYTES: usize = 2 << 20;
    let config = ServerConfig { client_buffer_bytes: LIMIT_BYTES, ..ServerConfig::default() };
    let node = start_single_node(config).await;
    let (mut clients, mut other) =
        (Vec::from_iter((0..200).map(|_| node.connect())), node.connect());
    for (index, client) in clients.iter_mut().enumerate() {
        client.run_pipeline(&["MULTI".into(), format!("SET {index} {:060000}", 0)]).await;
        assert!(node.server.get_client_buffer_bytes() < LIMIT_BYTES * 5 / 4);
    }
    assert!(clients[199].call("EXEC").await.starts_with("-OOM"));
    assert_eq!(other.call("EXISTS 199").await, ":0");
    assert_eq!(clients[0].call("EXEC").await, "*[+OK]");
}

/// Sends a pipeline on each of `client_count` connections to a node that needs 30 ms for each pass over its
/// tasks. Returns the first error.
async fn run_backfill_without_cpu_time(client_count: usize) -> Option<String> {
    let node = start_single_node(ServerConfig::default()).await;
    let pipelines = join_all((0..client_count).map(|prefix| {
        let writes = Vec::from_iter((0..1000).map(|row| format!("SET {prefix}:{row} {:01000}", 0)));
        let mut client = node.connect_to_port(Port::Proxy);
        tokio::spawn(async move { client.run_pipeline(&writes).await })
    }));
    tokio::spawn(async {
        loop {
            tokio::time::advance(Duration::from_millis(30)).await;
        }
    });
    pipelines.await.into_iter().flat_map(Result::unwrap).find(|reply| reply != "+OK")
}

#[tokio::test(start_paused = true)]
async fn one_pipeline_succeeds_on_a_node_that_lacks_cpu_time() {
    assert_eq!(run_backfill_without_cpu_time(1).await, None);
}

/// Known issue: journal/bugs/writes-fail-without-cpu-time.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "write_timeout")]
async fn known_bug_backfill_is_slowed_on_a_node_that_lacks_cpu_time() {
    assert_eq!(run_backfill_without_cpu_time(64).await, None);
}

/// Seven clients write the same 20,000 keys to a node that needs `pass_ms` for each pass over its tasks.
/// Returns whether a pipeline has expired.
async fn has_contended_pipeline_expired(write_count: usize, pass_ms: u64) -> bool {
    let config = ServerConfig { client_buffer_bytes: 128 << 20, ..ServerConfig::default() };
    let node = start_single_node(config).await;
    let pipelines = join_all((0..7).map(|_| {
        let writes = (0..write_count).map(|row| format!("SET 0:{} {:0100}", row % 20_000, 0));
        let (writes, mut client) = (Vec::from_iter(writes), node.connect_to_port(Port::Proxy));
        tokio::spawn(async move { client.run_pipeline(&writes).await })
    }));
    let clock = tokio::spawn(async move {
        loop {
            tokio::time::advance(Duration::from_millis(pass_ms)).await;
        }
    });
    let mut replies = pipelines.await.into_iter().flat_map(Result::unwrap);
    clock.abort();
    replies.any(|reply| reply.contains("did not start within write_timeout"))
}

/// Known issue: journal/bugs/concurrent-backlogs-expire.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a pipeline has expired")]
async fn known_bug_concurrent_pipelines_of_the_same_keys_do_not_expire() {
    for (write_count, pass_ms) in [(100_000, 15), (100_000, 5), (200_000, 15)] {
        let has_expired = has_contended_pipeline_expired(write_count, pass_ms).await;
        assert!(!has_expired, "a pipeline has expired: {write_count} writes, {pass_ms} ms");
    }
}

/// A kernel wakes a blocked sender only after about 1 MB has left, which must precede a client timeout of 5 s.
#[tokio::test(start_paused = true)]
async fn backfills_that_have_filled_the_client_buffers_regain_their_share() {
    let server_config = ServerConfig { client_buffer_bytes: 16 << 20, ..ServerConfig::default() };
    let nodes: [_; 2] = Deployment { server_config, ..Deployment::default() }.start_nodes().await;
    let start_time = Instant::now();
    let replies = join_all((0..24).map(async |prefix| {
        let writes = (0..10_000).map(|row| format!("SET {prefix}:{row} {:0100}", 0));
        nodes[0].connect_to_port(Port::Proxy).run_pipeline(&Vec::from_iter(writes)).await
    }))
    .await;
    assert_eq!(replies.iter().flatten().find(|reply| *reply != "+OK"), None);
    assert!(start_time.elapsed() < Duration::from_secs(5), "{:?}", start_time.elapsed());
}

/// Known issue: journal/bugs/full-buffers-time-out-senders.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the sender timed out")]
async fn known_bug_backfill_sends_a_megabyte_within_a_client_timeout_while_the_buffers_are_full() {
    let config = ServerConfig { client_buffer_bytes: 2 << 20, ..ServerConfig::default() };
    let node = start_single_node(config).await;
    let mut idle_clients = Vec::from_iter((0..40).map(|_| node.connect()));
    for client in &mut idle_clients {
        client.run_pipeline(&["MULTI".into(), format!("SET key {:060000}", 0)]).await;
    }
    let writes = Vec::from_iter((0..10_000).map(|row| format!("SET {row} {:0100}", 0)));
    let start_time = Instant::now();
    let replies = node.connect_to_port(Port::Proxy).run_pipeline(&writes).await;
    assert_eq!(replies.iter().find(|reply| *reply != "+OK"), None);
    assert!(start_time.elapsed() < Duration::from_secs(5), "the sender timed out");
}

/// Known issue: journal/bugs/pipelines-exceed-client-buffers.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the client buffers exceed their limit")]
async fn known_bug_many_pipelines_stay_within_the_client_buffers() {
    const LIMIT_BYTES: usize = 2 << 20;
    let config = ServerConfig { client_buffer_bytes: LIMIT_BYTES, ..ServerConfig::default() };
    let node = start_single_node(config).await;
    let pipelines = join_all((0..48).map(async |prefix| {
        let writes = (0..500).map(|row| format!("SET {prefix}:{row} {:01000}", 0));
        node.connect_to_port(Port::Proxy).run_pipeline(&Vec::from_iter(writes)).await
    }));
    let check_buffers = async {
        loop {
            let used_bytes = node.server.get_client_buffer_bytes();
            assert!(used_bytes <= LIMIT_BYTES / 5 * 6, "the client buffers exceed their limit");
            sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! { biased; _ = pipelines => {}, () = check_buffers => {} }
}
