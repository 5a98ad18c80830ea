//! `tierkv drop` beside writes, imports, ingests, snapshots and receipts.

use std::sync::Arc;

use tierkv_admin::RestoreOptions;
use tierkv_simulation::erasure::find_marker;
use tierkv_simulation::ingest::IngestClient;
use tierkv_simulation::parameters::Parameters;
use tierkv_simulation::prefix_drops::run_round;
use tierkv_simulation::resp::Reply;
use tierkv_simulation::world::World;
use tierkv_store::{Fault, Method};
use tokio::time::{sleep, timeout};

use crate::snapshots::{assert_values, run_commands, start_cluster, write_filler};
use crate::stage::{SECOND, check_rule, check_scenario, create_churn_parameters, create_rule};

async fn drop_beside_increments(world: Arc<World>) {
    start_cluster(&world).await;
    run_round(&world).await;
}

#[test]
fn each_key_of_the_prefix_is_deleted_exactly_once() {
    let mut parameters = create_churn_parameters(1);
    parameters.node.engine.flush_log_count = 8;
    check_rule("merge_keeps_dropped_keys", parameters.clone(), drop_beside_increments);
    parameters.node.row_cache_bytes = 1 << 20;
    for bug in ["drop_keeps_unflushed_rows", "drop_keeps_cached_rows"] {
        check_rule(bug, parameters.clone(), drop_beside_increments);
    }
}

async fn write_after_abandoned_drop(world: Arc<World>) {
    let (mut client, tool) = start_cluster(&world).await;
    run_commands(&mut client, "SET t:a old").await;
    world.backend.set_faults([create_rule(Fault::Unavailable, Method::Put, "/table/")]);
    timeout(SECOND, tool.admin.drop_prefix(&tool, b"t:")).await.unwrap_err();
    sleep(SECOND).await;
    run_commands(&mut client, "SET t:a new").await;
    world.backend.clear_faults();
    sleep(30 * SECOND).await;
    assert_values(&mut client, &[("t:a", Some("new"))]).await;
    tool.admin.drop_prefix(&tool, b"t:").await.unwrap();
    assert_values(&mut client, &[("t:a", None)]).await;
}

#[test]
fn abandoned_drop_deletes_no_later_write() {
    check_rule("drop_ignores_close", Parameters::new(1), write_after_abandoned_drop);
}

async fn drop_beside_replica_reads(world: Arc<World>) {
    start_cluster(&world).await;
    sleep(5 * SECOND).await;
    run_round(&world).await;
}

#[test]
fn replica_serves_no_dropped_key() {
    let parameters = Parameters::new(3).with_replicas();
    check_rule("replica_ignores_ingest", parameters, drop_beside_replica_reads);
}

async fn import_around_drop(world: Arc<World>) {
    let ((mut client, tool), mut ingest) = (start_cluster(&world).await, IngestClient::new(&world));
    let (keys, old_ms) = (["t:bulk", "u:bulk"].map(String::from), world.env.get_unix_ms());
    let (target, _) = ingest.begin_ingest(0, 0, 1, old_ms).await.unwrap();
    let request = ingest.build_run(target, &keys).await.unwrap();
    tool.admin.drop_prefix(&tool, b"t:").await.unwrap();
    assert!(ingest.commit_ingest(0, 0, request).await);
    assert_values(&mut client, &[("t:bulk", None), ("u:bulk", Some("500"))]).await;

    sleep(2 * SECOND).await;
    for (job_id, source_ms, expected) in
        [(2, old_ms, None), (3, world.env.get_unix_ms(), Some("500"))]
    {
        let (target, _) = ingest.begin_ingest(0, 0, job_id, source_ms).await.unwrap();
        let request = ingest.build_run(target, &keys).await.unwrap();
        assert!(ingest.commit_ingest(0, 0, request).await);
        run_commands(&mut client, &format!("IMPORT t:row {source_ms} STRING 500")).await;
        assert_values(&mut client, &[("t:bulk", expected), ("t:row", expected)]).await;
    }
}

#[test]
fn drop_applies_to_older_sources_only_and_ends_no_ingest() {
    for bug in ["ingest_ignores_drop", "import_ignores_drop"] {
        check_rule(bug, create_churn_parameters(1), import_around_drop);
    }
}

async fn restore_across_drop(world: Arc<World>) {
    let (mut client, tool) = start_cluster(&world).await;
    run_commands(&mut client, "SET t:a 1; SET t:b 1; SET u 1; SET u 2; SET u 1").await;
    let snapshot_id = tool.create_snapshot().await.unwrap();
    tool.admin.drop_prefix(&tool, b"t:").await.unwrap();
    let later_id = tool.create_snapshot().await.unwrap();
    run_commands(&mut client, "SET t:b 2; SET u 2").await;
    write_filler(&mut client).await;
    assert_eq!(tool.read_snapshot(snapshot_id).await.unwrap().len(), 3);
    assert_eq!(tool.read_snapshot(later_id).await.unwrap().len(), 1);
    let options = RestoreOptions { snapshot_id, includes_absent: true, ..Default::default() };
    tool.admin.apply_restore(&options, &tool).await.unwrap();
    assert_values(&mut client, &[("t:a", None), ("t:b", Some("2")), ("u", Some("1"))]).await;
    let options = RestoreOptions { prefix: "t:".into(), ..options };
    assert!(
        format!("{:#}", tool.admin.plan_restore(&options, drop).await.unwrap_err())
            .contains("a drop")
    );
}

#[test]
fn drop_keeps_an_earlier_snapshot_and_is_not_undone() {
    check_scenario(create_churn_parameters(1), restore_across_drop);
}

async fn restore_snapshot_of_dropped_table(world: Arc<World>) {
    let (mut client, tool) = start_cluster(&world).await;
    run_commands(&mut client, "SET t:{a} 1; SET u:{a} 1").await;
    // This keeps merges from discarding the dropped row.
    tool.create_snapshot().await.unwrap();
    tool.admin.drop_prefix(&tool, b"t:").await.unwrap();
    let options =
        RestoreOptions { snapshot_id: tool.create_snapshot().await.unwrap(), ..Default::default() };
    run_commands(&mut client, "SET t:{a} 2; SET u:{a} 2").await;
    tool.admin.apply_restore(&options, &tool).await.unwrap();
    assert_values(&mut client, &[("t:{a}", None), ("u:{a}", Some("1"))]).await;
}

#[test]
fn restore_returns_no_row_that_was_dropped_before_its_snapshot() {
    check_rule("batch_lookup_ignores_drop", Parameters::new(1), restore_snapshot_of_dropped_table);
}

async fn erase_around_drop(world: Arc<World>) {
    let (mut client, tool) = start_cluster(&world).await;
    let Reply::Text(receipt) = run_commands(&mut client, "ERASE t:{a} u:{a}").await else {
        panic!("no receipt")
    };
    let deadline = world.parameters.node.engine.default_settings.erasure_deadline;
    sleep(deadline).await;
    run_commands(&mut client, "SET t:{a} <marker>").await;
    tool.admin.drop_prefix(&tool, b"t:").await.unwrap();
    for (delay, key, expected) in
        [(0, "u:{a}", "complete"), (0, "t:{a}", "pending"), (1, "t:{a}", "complete")]
    {
        sleep(delay * deadline).await;
        assert_eq!(
            run_commands(&mut client, &format!("ERASURE {key} {receipt}")).await,
            Reply::Text(expected.into())
        );
    }
    assert_eq!(find_marker(&world, "<marker>", |_| false), None);
}

#[test]
fn dropped_rows_are_erased_and_delay_only_their_own_receipts() {
    let mut parameters = create_churn_parameters(1);
    parameters.node.engine.default_settings.erasure_deadline = 20 * SECOND;
    check_scenario(parameters, erase_around_drop);
}
