//! A full write queue takes or refuses a row together with its expiry time.

use std::time::Duration;

use tierkv_engine::EngineConfig;
use tierkv_store::{Fault, FaultRule, Method};
use tokio::time::sleep;

use crate::harness::Deployment;

const ROW_COUNT: usize = 200;

/// Fills the queue during an outage. Each run of `group_length` HSETs is followed by their EXPIREs,
/// and `gap` separates any two commands.
async fn check_rows_expire(group_length: usize, gap: Duration) {
    let engine_config = EngineConfig { write_queue_bytes: 256 << 10, ..EngineConfig::default() };
    let [node] = Deployment { engine_config, ..Deployment::default() }.start_nodes().await;
    node.backend.set_client_faults([FaultRule::new(Fault::Unavailable).with_method(Method::Put)]);
    let (mut client, rows) = (node.connect(), Vec::from_iter(0..ROW_COUNT));
    for group in rows.chunks(group_length) {
        let writes = group.iter().map(|row| format!("HSET {row} field {}", "x".repeat(4000)));
        for command in writes.chain(group.iter().map(|row| format!("EXPIRE {row} 100000"))) {
            client.send(&[command]).await;
            if !gap.is_zero() {
                sleep(gap).await;
            }
        }
    }
    let replies = client.receive_replies(2 * ROW_COUNT).await;
    assert!(replies.iter().any(|reply| reply.starts_with("-OOM")));
    node.backend.set_client_faults([]);
    sleep(Duration::from_secs(30)).await;
    let commands: Vec<_> = rows.iter().map(|row| format!("TTL {row}")).collect();
    let ttls = node.connect().run_pipeline(&commands).await;
    assert!(ttls.iter().filter(|ttl| ttl.starts_with(":99")).count() > 10, "{ttls:?}");
    assert_eq!(ttls.iter().position(|ttl| ttl == ":-1"), None, "{group_length}, {gap:?}");
}

#[tokio::test(start_paused = true)]
async fn row_is_never_stored_without_its_expiry_time() {
    for group_length in [1, 10, ROW_COUNT] {
        check_rows_expire(group_length, Duration::ZERO).await;
        check_rows_expire(group_length, Duration::from_millis(20)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn refused_write_does_not_extend_the_life_of_the_old_row() {
    let engine_config = EngineConfig { write_queue_bytes: 32 << 10, ..EngineConfig::default() };
    let [node] = Deployment { engine_config, ..Deployment::default() }.start_nodes().await;
    let mut client = node.connect();
    client.check_pipeline(&[("HSET row field old", ":1"), ("EXPIRE row 100", ":1")]).await;
    let oversized_write = format!("HSET row field {}", "x".repeat(40_000));
    client.check_pipeline(&[(&oversized_write, "-OOM"), ("EXPIRE row 9000", "-OOM")]).await;
    client.check_steps(false, &[("TTL row", ":100"), ("HSET row field new", ":0")]).await;
}

/// Each `EXPIRE` completes a committed write of its connection, and queues a copy of that row.
#[tokio::test(start_paused = true)]
async fn expiry_commands_keep_a_full_queue_near_its_limit() {
    const LIMIT_BYTES: usize = 64 << 20;
    const LARGE_ROW_COUNT: usize = 160;
    let engine_config = EngineConfig { write_queue_bytes: LIMIT_BYTES, ..EngineConfig::default() };
    let [node] = Deployment { engine_config, row_cache_bytes: 512 << 20, ..Deployment::default() }
        .start_nodes()
        .await;
    let mut client = node.connect();
    for row in 0..LARGE_ROW_COUNT {
        assert_eq!(client.call(&format!("SETRANGE {row} 999999 x")).await, ":1000000");
    }
    node.cut_off_store();
    let commands = Vec::from_iter((0..LARGE_ROW_COUNT).map(|row| format!("EXPIRE {row} 900")));
    let replies = client.run_pipeline(&commands).await;
    let queued_bytes = node.engine.get_statistics().queue_bytes as usize;
    assert!(queued_bytes <= LIMIT_BYTES / 4 * 5 + (16 << 20), "{queued_bytes} bytes are queued");
    assert!(replies[LARGE_ROW_COUNT - 1].starts_with("-OOM"), "{replies:?}");
}
