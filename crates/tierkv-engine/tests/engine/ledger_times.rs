//! Upper limits on the time of a ledger entry. A later time makes an import drop a rewritten key.

use std::time::Duration;

use tierkv_engine::{
    BuildSummary, CommitProgress, CommitRequest, IngestBuilder, IngestError, IngestState,
    IngestTarget, Source,
};
use tierkv_format::{Expiry, Record, RecordKind};
use tierkv_store::{Fault, FaultRule};

use crate::harness::{Cluster, Node, sleep_seconds};
use crate::ledger::{KEEP, filter_row};
use crate::streams::{
    NAMESPACE_COUNT, crash_process, get_key, start_attached_process, start_process, write_round,
};

/// Asserts that the deletion of `key` applies to a source of `delete_ms`, and to none 4 s later.
async fn assert_deletion_time(node: &Node, key: &str, delete_ms: u64) {
    assert_eq!(filter_row(node, key, delete_ms).await.unwrap(), "Deleted");
    assert_eq!(filter_row(node, key, delete_ms + 4000).await.unwrap(), KEEP);
}

async fn commit_many_batches(node: &Node) {
    for _ in 0..1500 {
        node.set("other", "value").await;
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

/// Begins an ingest, and uploads a run with `record`.
pub async fn build_run(
    node: &Node,
    record: Record,
    source: Source,
) -> Result<(CommitRequest, BuildSummary), IngestError> {
    let (engine, context) = (&node.engine, node.engine.get_tree_context().clone());
    let job_id = source.time_ms + u64::from(source.accepts_lost_deletes);
    // As in a bulk import, the owner does not learn the batch.
    let state = node.namespace.begin_ingest(job_id, Source { last_batch: None, ..source }).await;
    let Ok(IngestState::Open { ingest_id, .. }) = state else { panic!("{state:?}") };
    let target = IngestTarget { namespace: 0, job_id, ingest_id };
    let (cluster, ledger_key) = (engine.get_cluster_record(), engine.get_ledger_key());
    let builder = IngestBuilder::open(context, cluster, ledger_key, target, 0).await?;
    let mut builder = builder.with_source_batch(source.last_batch, source.branch_id);
    builder.add_record(record.view()).await?;
    let result = builder.finish().await;
    if result.is_err() {
        node.namespace.abort_ingest(ingest_id).await?;
    }
    result
}

/// Ingests a row for `key`, and returns the number of rows that the ledger dropped.
pub async fn try_ingest_row(node: &Node, key: &str, source: Source) -> Result<u64, IngestError> {
    let record = Record::new(node.hash_key(key), RecordKind::String, Expiry::NEVER, b"imported");
    let (request, summary) = build_run(node, record, source).await?;
    let progress = node.namespace.commit_ingest(request, Duration::from_secs(60)).await;
    assert_eq!(progress?, CommitProgress::Committed);
    Ok(summary.deleted_row_count)
}

pub async fn ingest_row(node: &Node, key: &str, time_ms: u64) -> u64 {
    try_ingest_row(node, key, Source { time_ms, ..Source::default() }).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn deletion_keeps_its_time_through_many_unflushed_commits() {
    let mut cluster = Cluster::create(1).await;
    cluster.config.flush_log_count = 4000;
    let node = cluster.take_over().await;
    let delete_ms = node.namespace.get_time_ms();
    node.delete("key").await;
    commit_many_batches(&node).await;
    assert_eq!(node.engine.get_statistics().flushes_total, 0);
    node.namespace.flush_memtable().await.unwrap();
    assert_deletion_time(&node, "key", delete_ms).await;
}

#[tokio::test(start_paused = true)]
async fn successor_inherits_the_commit_times_of_a_stream() {
    let cluster = Cluster::create_with_namespaces(1, NAMESPACE_COUNT).await;
    let nodes = start_attached_process(&cluster).await;
    let (key, delete_ms) = (get_key(&nodes[0], 0), nodes[0].namespace.get_time_ms());
    nodes[0].delete(&key).await;
    for index in 1..10 {
        write_round(&nodes, index, "value").await;
        sleep_seconds(1).await;
    }
    crash_process(nodes);
    assert_deletion_time(&start_process(&cluster, 0..1).await[0], &key, delete_ms).await;
}

/// Deletes `key`, and after `idle_seconds` takes over with an unreadable log. Returns the time of the delete.
async fn take_over_with_unreadable_log(cluster: &Cluster, idle_seconds: u64) -> (Node, u64) {
    let node = cluster.take_over().await;
    node.set("other", "value").await;
    sleep_seconds(1).await;
    let unreadable_log = cluster.list_objects("/log/").pop().unwrap();
    let delete_ms = node.namespace.get_time_ms();
    node.delete("key").await;
    sleep_seconds(idle_seconds).await;
    drop(node);
    cluster.backend.set_faults([FaultRule::new(Fault::NotFound).with_key(&unreadable_log)]);
    let node = cluster.take_over().await;
    assert_eq!(node.engine.get_statistics().unreadable_logs_total, 1);
    (node, delete_ms)
}

#[tokio::test(start_paused = true)]
async fn entry_that_a_takeover_flushed_keeps_its_published_time() {
    // Either this owner or its successor rebuilds the run.
    for readable_seconds in [60, 0] {
        let cluster = Cluster::create(1).await;
        let (node, delete_ms) = take_over_with_unreadable_log(&cluster, 10).await;
        node.set("later", "value").await;
        cluster.backend.clear_faults();
        sleep_seconds(readable_seconds).await;
        crash_process(vec![node]);
        assert_deletion_time(&cluster.take_over().await, "key", delete_ms).await;
    }
}

#[tokio::test(start_paused = true)]
async fn entry_that_a_takeover_flushed_applies_to_no_later_source() {
    let cluster = Cluster::create(1).await;
    let (node, delete_ms) = take_over_with_unreadable_log(&cluster, 0).await;
    cluster.backend.clear_faults();
    sleep_seconds(60).await;
    let source_ms = node.namespace.get_time_ms();
    assert_eq!(ingest_row(&node, "key", delete_ms).await, 1);
    assert_eq!(ingest_row(&node, "key", source_ms).await, 0);
    commit_many_batches(&node).await;
    assert_eq!(filter_row(&node, "key", source_ms).await.unwrap(), KEEP);
}

/// Deletes `key` while the store's clock is wrong. Returns the owner and the time of the delete, a
/// second before the correction.
async fn delete_during_dispute(cluster: &Cluster, is_flushed: bool) -> (Node, u64) {
    let node = cluster.take_over().await;
    cluster.backend.set_clock_offset_ms(60_000);
    node.set("other", "value").await;
    sleep_seconds(2).await;
    let delete_ms = cluster.env.get_unix_ms();
    node.delete("key").await;
    if is_flushed {
        node.namespace.flush_memtable().await.unwrap();
    }
    sleep_seconds(1).await;
    assert!(node.namespace.get_time().is_disputed());
    cluster.backend.set_clock_offset_ms(0);
    // A node reads its registration every second, and so the store's date.
    for _ in 0..20 {
        node.engine.get_store().read_clock().await.unwrap();
        sleep_seconds(1).await;
    }
    (node, delete_ms)
}

async fn assert_time_within_dispute(node: &Node, delete_ms: u64) {
    assert_eq!(filter_row(node, "key", delete_ms).await.unwrap(), "Deleted");
    assert_eq!(filter_row(node, "key", delete_ms + 15_000).await.unwrap(), KEEP);
}

#[tokio::test(start_paused = true)]
async fn deletion_during_a_dispute_gets_a_time_without_a_further_commit() {
    let cluster = Cluster::create(1).await;
    let (node, delete_ms) = delete_during_dispute(&cluster, false).await;
    assert_time_within_dispute(&node, delete_ms).await;
    assert_time_within_dispute(&cluster.take_over().await, delete_ms).await;
}

#[tokio::test(start_paused = true)]
async fn entry_that_was_flushed_during_a_dispute_keeps_its_time_through_takeovers_and_merges() {
    let cluster = Cluster::create(1).await;
    let (mut node, delete_ms) = delete_during_dispute(&cluster, true).await;
    while node.engine.get_statistics().compaction_steps_total == 0 {
        node = cluster.take_over().await;
        assert_time_within_dispute(&node, delete_ms).await;
        node.set("other", "value").await;
        node.namespace.flush_memtable().await.unwrap();
        sleep_seconds(10).await;
    }
    assert_time_within_dispute(&node, delete_ms).await;
}

#[tokio::test(start_paused = true)]
async fn ingest_that_began_before_a_migration_commits_only_after_a_cutover_without_a_floor() {
    for raises_floor in [false, true] {
        let node = Cluster::create(1).await.take_over().await;
        let record = Record::new(node.hash_key("key"), RecordKind::String, Expiry::NEVER, b"");
        let (request, _) = build_run(&node, record, Source::default()).await.unwrap();
        node.namespace.open_migration(7, 0).await.unwrap();
        let commit = || node.namespace.commit_ingest(request, Duration::from_secs(60));
        let error = commit().await.unwrap_err();
        assert!(error.to_string().contains("a migration is open"), "{error}");
        node.namespace.close_migration(Some(7), raises_floor).await.unwrap();
        assert_eq!(commit().await.is_err(), raises_floor);
    }
}
