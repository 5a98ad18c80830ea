//! When merges start, and how they slow writers.

use std::time::Duration;

use tierkv_engine::Backlog;

use crate::harness::{Cluster, Node, sleep_seconds};

async fn add_run(node: &Node, index: usize) {
    node.set("key", &index.to_string()).await;
    node.namespace.flush_memtable().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn delayed_merges_are_fewer_and_finish_after_the_writes() {
    let mut step_counts = Vec::new();
    for delay_seconds in [0, 60] {
        let mut cluster = Cluster::create(1).await;
        cluster.config.max_merge_delay = Duration::from_secs(delay_seconds);
        let node = cluster.take_over().await;
        for index in 0..60 {
            add_run(&node, index).await;
            sleep_seconds(1).await;
            assert!(node.namespace.get_statistics().run_count <= 13);
        }
        sleep_seconds(65).await;
        assert!(node.namespace.get_statistics().run_count <= 3);
        assert_eq!(node.get("key").await.unwrap(), "59");
        step_counts.push(node.engine.get_tree_context().get_statistics().compaction_steps_total);
    }
    assert!(step_counts[1] * 2 < step_counts[0], "{step_counts:?}");
}

#[tokio::test(start_paused = true)]
async fn merges_that_wait_for_a_permit_slow_writers_before_flushes_stop() {
    let mut cluster = Cluster::create(1).await;
    cluster.config.compaction_concurrency = 0;
    let node = cluster.take_over().await;
    for run_count in 1..=26 {
        add_run(&node, run_count).await;
        sleep_seconds(1).await;
        assert_eq!(node.engine.find_backlog(), (run_count > 24).then_some(Backlog::Compaction));
    }
    node.namespace.fence();
    sleep_seconds(1).await;
    assert_eq!(node.engine.find_backlog(), None);
}
