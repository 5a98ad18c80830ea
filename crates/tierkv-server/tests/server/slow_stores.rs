//! Writes on a store that is slow, but fast enough for the steady load.

use std::time::Duration;

use futures::future::join_all;
use tierkv_engine::EngineConfig;
use tierkv_store::Latency;
use tokio::time::sleep;

use crate::harness::{Deployment, Node};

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

/// Known issue: journal/bugs/writes-time-out-after-outage.md
///
/// The sizes are a tenth of the defaults. The link can carry the whole queue in 40 s.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a write failed more than 60 s after the outage")]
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

/// Known issue: journal/bugs/planned-moves-fail-writes.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "writes failed during the planned moves")]
async fn joining_node_fails_no_write_on_a_slow_store() {
    let deployment = Deployment::default();
    let [node] = deployment.start_nodes().await;
    deployment.backend.set_latency(Latency::Fixed(Duration::from_millis(500)));
    assert_eq!(collect_write_errors(&node, WRITES_PER_SECOND, 10).await, []);

    let writes = collect_write_errors(&node, WRITES_PER_SECOND, 60);
    let (errors, new_node) = tokio::join!(biased; writes, deployment.start_node(1));
    assert!(!new_node.cluster.list_owned_namespaces().is_empty());
    assert!(errors.is_empty(), "writes failed during the planned moves: {errors:?}");
}
