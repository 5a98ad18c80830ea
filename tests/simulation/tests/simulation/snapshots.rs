//! Snapshots and restores under random faults, and beside ingests, FLUSHALL, erasure and repair.

use std::collections::BTreeSet;
use std::sync::Arc;

use send_wrapper::SendWrapper;
use tierkv_admin::{KeyOutcome, RepairOptions, RestoreOptions};
use tierkv_format::SegmentKind;
use tierkv_simulation::client::Client;
use tierkv_simulation::erasure::{MarkerClient, Removal, find_marker};
use tierkv_simulation::ingest::IngestClient;
use tierkv_simulation::parameters::Parameters;
use tierkv_simulation::resp::Reply;
use tierkv_simulation::snapshots::run_round;
use tierkv_simulation::tools::Tool;
use tierkv_simulation::world::World;
use tierkv_simulation::{run_random_scenario, run_scenario};
use tokio::time::sleep;

use crate::stage::{SECOND, check_rule, check_scenario, create_churn_parameters, expect_success};

pub async fn start_cluster(world: &Arc<World>) -> (Client, Tool) {
    world.start_nodes();
    world.wait_until_converged().await;
    (Client::new(world), Tool::new(world))
}

/// Returns the last reply.
pub async fn run_commands(client: &mut Client, commands: &str) -> Reply {
    let mut reply = Reply::Null;
    for command in commands.split("; ") {
        reply = client.send_command(0, command).await.unwrap();
        assert!(!matches!(reply, Reply::Error(_)), "{command}: {reply:?}");
    }
    reply
}

pub async fn assert_values(client: &mut Client, expected: &[(&str, Option<&str>)]) {
    for (key, value) in expected {
        let expected = value.map_or(Reply::Null, |value| Reply::Text(value.into()));
        assert_eq!(run_commands(client, &format!("GET {key}")).await, expected, "{key}");
    }
}

/// Causes flushes and merges.
pub async fn write_filler(client: &mut Client) {
    for index in 0..20 {
        run_commands(client, &format!("SET filler{} {index:0100}", index % 5)).await;
    }
    sleep(2 * SECOND).await;
}

async fn read_rows(tool: &Tool, id: u64) -> Vec<String> {
    let records = tool.read_snapshot(id).await.unwrap();
    let rows = records.iter().filter(|(key, _)| !key.starts_with("filler"));
    rows.map(|(key, record)| format!("{key}={}", record.get_value().escape_ascii())).collect()
}

async fn restore_snapshot(
    world: &Arc<World>,
    snapshot_id: u64,
    includes_absent: bool,
) -> Result<(), String> {
    let (tool, options) =
        (Tool::new(world), RestoreOptions { snapshot_id, includes_absent, ..Default::default() });
    let plan = tool.admin.plan_restore(&options, drop).await;
    let result =
        tool.admin.apply_restore(&options, &tool).await.map_err(|error| format!("{error:#}"))?;
    assert_eq!(plan.unwrap(), result);
    assert!(result.get_key_count(KeyOutcome::Restored) > 0);
    Ok(())
}

async fn run_rounds_without_faults(world: Arc<World>) {
    start_cluster(&world).await;
    assert!(run_round(&world).await);
}

#[test]
fn restore_undoes_overwrites_and_inserts_and_revives_nothing() {
    let mut parameters = create_churn_parameters(1);
    parameters.node.engine.flush_log_count = 100;
    for bug in [
        "merge_crosses_snapshot",
        "snapshot_without_flush",
        "restore_includes_head_batch",
        "restore_adds_absent_key",
        "trim_has_no_entry",
        "shorter_ttl_has_no_entry",
        "move_has_no_entry",
        "restore_postpones_expiry",
        "unchanged_write_is_ignored",
    ] {
        check_rule(bug, parameters.clone(), run_rounds_without_faults);
    }
}

async fn take_snapshots_around_ingest(world: Arc<World>) {
    let (mut client, tool) = start_cluster(&world).await;
    run_commands(&mut client, "SET a 1; SET b 1").await;
    let (before_id, mut ingest) =
        (tool.create_snapshot().await.unwrap(), IngestClient::new(&world));
    let (target, _) = ingest.begin_ingest(0, 0, 1, 0).await.unwrap();
    let request = ingest.build_run(target, &["a", "b", "c"].map(String::from)).await.unwrap();
    run_commands(&mut client, "SET b 2").await;
    let during_id = tool.create_snapshot().await.unwrap();
    assert!(
        restore_snapshot(&world, before_id, false)
            .await
            .unwrap_err()
            .contains("bulk import is open")
    );
    assert!(ingest.commit_ingest(0, 0, request).await);
    let after_id = tool.create_snapshot().await.unwrap();
    write_filler(&mut client).await;
    assert_eq!(read_rows(&tool, before_id).await, ["a=1", "b=1"]);
    assert_eq!(read_rows(&tool, during_id).await, ["a=1", "b=2"]);
    restore_snapshot(&world, during_id, false).await.unwrap();
    assert_values(&mut client, &[("a", Some("1")), ("b", Some("2")), ("c", None)]).await;
    // This undoes the restore.
    restore_snapshot(&world, after_id, true).await.unwrap();
    assert_values(&mut client, &[("a", Some("500")), ("b", Some("2")), ("c", Some("500"))]).await;
}

#[test]
fn ingest_changes_no_earlier_snapshot_and_can_be_undone() {
    check_rule("ingest_joins_snapshot", create_churn_parameters(1), take_snapshots_around_ingest);
}

async fn flush_between_snapshots(world: Arc<World>) {
    let (mut client, tool) = start_cluster(&world).await;
    run_commands(&mut client, "SET a 1").await;
    let before_id = tool.create_snapshot().await.unwrap();
    run_commands(&mut client, "SET b 1; FLUSHALL; SET c 1").await;
    let after_id = tool.create_snapshot().await.unwrap();
    run_commands(&mut client, "SET c 2").await;
    restore_snapshot(&world, after_id, true).await.unwrap();
    write_filler(&mut client).await;
    assert_eq!(read_rows(&tool, before_id).await, ["a=1"]);
    assert_eq!(read_rows(&tool, after_id).await, ["c=1"]);
    assert!(restore_snapshot(&world, before_id, true).await.unwrap_err().contains("FLUSHALL"));
    assert_values(&mut client, &[("a", None), ("b", None), ("c", Some("1"))]).await;
}

#[test]
fn flushall_keeps_an_earlier_snapshot_and_is_not_undone() {
    let mut parameters = create_churn_parameters(1);
    parameters.node.server.allow_flush = true;
    check_rule("merge_clears_snapshot", parameters, flush_between_snapshots);
}

async fn export_after_erase_and_flushall(world: Arc<World>) {
    let (mut client, tool) = start_cluster(&world).await;
    run_commands(&mut client, "SET a 1").await;
    let id = tool.create_snapshot().await.unwrap();
    run_commands(&mut client, "ERASE a; FLUSHALL").await;
    assert_eq!(tool.export_snapshot(id, "").await.unwrap().key_count, 0);
    run_commands(&mut client, "TIERKV INGEST RAISEFLOOR 0").await;
    assert!(tool.export_snapshot(id, "").await.is_err());
}

#[test]
fn export_omits_an_erased_key_or_is_refused() {
    let mut parameters = Parameters::new(1);
    parameters.node.server.allow_flush = true;
    for bug in ["reader_skips_cleared_logs", "export_ignores_floor"] {
        check_rule(bug, parameters.clone(), export_after_erase_and_flushall);
    }
}

async fn erase_keys_of_snapshots(world: Arc<World>) {
    let ((_, tool), mut markers) = (start_cluster(&world).await, MarkerClient::new(&world));
    for removal in Removal::ALL {
        let marker = markers.store_marker(removal).await.unwrap();
        tool.create_snapshot().await.unwrap();
        assert!(markers.remove_marker(marker).await);
    }
    assert!(tool.create_snapshot().await.unwrap_err().to_string().contains("4 manual"));
    sleep(world.parameters.node.engine.default_settings.erasure_deadline).await;
    assert!(markers.poll_receipts().await);
    for marker in &markers.dead_markers {
        assert_eq!(find_marker(&world, &marker.text, |_| false), None);
    }
}

#[test]
fn snapshots_delay_no_erasure() {
    let mut parameters = create_churn_parameters(1);
    let settings = &mut parameters.node.engine.default_settings;
    (settings.erasure_deadline, settings.snapshots) = (40 * SECOND, "3s:90s".parse().unwrap());
    check_rule("erasure_passes_snapshot", parameters, erase_keys_of_snapshots);
}

async fn create_beside_incomplete_snapshot(world: Arc<World>) {
    let (mut client, tool) = start_cluster(&world).await;
    for _ in 0..3 {
        tool.create_snapshot().await.unwrap();
    }
    // Another command has reached only the first namespace so far.
    let id = world.env.get_unix_ms() | 1;
    run_commands(&mut client, &format!("TIERKV INGEST SNAPSHOT 0 {id}")).await;
    let is_listed =
        async || tool.admin.list_snapshots().await.unwrap().iter().any(|each| each.id == id);
    assert!(tool.create_snapshot().await.unwrap_err().to_string().contains("4 manual"));
    assert!(is_listed().await);
    sleep(700 * SECOND).await;
    assert!(is_listed().await);
    tool.create_snapshot().await.unwrap();
    assert!(!is_listed().await);
}

#[test]
fn incomplete_snapshot_is_deleted_only_after_its_creator_has_timed_out() {
    let mut parameters = Parameters { namespace_count: 2, ..Parameters::new(1) };
    parameters.node.engine.default_settings.erasure_deadline = 86_400 * SECOND;
    expect_success(
        0,
        &run_scenario(0, parameters, None, |world| {
            SendWrapper::new(create_beside_incomplete_snapshot(world))
        }),
    );
}

async fn migrate_after_snapshot(world: Arc<World>) {
    let (mut client, tool) = start_cluster(&world).await;
    run_commands(&mut client, "SET a 1").await;
    let id = tool.create_snapshot().await.unwrap();
    run_commands(&mut client, "SET a 2; TIERKV INGEST OPENMIGRATION 0 1 1").await;
    assert!(restore_snapshot(&world, id, false).await.unwrap_err().contains("migration is open"));
    run_commands(&mut client, "TIERKV INGEST ABORTMIGRATIONS 0").await;
    assert!(restore_snapshot(&world, id, false).await.unwrap_err().contains("unrecorded"));
    let id = tool.create_snapshot().await.unwrap();
    run_commands(&mut client, "SET a 3").await;
    restore_snapshot(&world, id, false).await.unwrap();
    assert_values(&mut client, &[("a", Some("2"))]).await;
}

#[test]
fn restore_is_refused_across_a_migration_that_may_have_missed_deletes() {
    check_scenario(create_churn_parameters(1), migrate_after_snapshot);
}

async fn mirror_trim_after_snapshot(world: Arc<World>) {
    let (mut client, tool) = start_cluster(&world).await;
    let mirror = "IMPORT h 0 MIRROR MIGRATION 1 NODELETES REPLACE";
    run_commands(&mut client, &format!("TIERKV INGEST OPENMIGRATION 0 1 1; {mirror} a 1 b 1"))
        .await;
    let earlier_id = tool.create_snapshot().await.unwrap();
    run_commands(&mut client, &format!("{mirror} b 1; TIERKV INGEST CLOSEMIGRATION 0 1")).await;
    let later_id = tool.create_snapshot().await.unwrap();
    // A source without a time is still accepted, and a repeated step changes nothing.
    run_commands(&mut client, "IMPORT h 0 MERGE b 2; TIERKV INGEST CLOSEMIGRATION 0 1").await;
    assert!(restore_snapshot(&world, earlier_id, false).await.unwrap_err().contains("migration"));
    restore_snapshot(&world, later_id, false).await.unwrap();
}

#[test]
fn restore_is_refused_across_the_rows_of_a_complete_migration() {
    let bug = "migration_keeps_snapshots_restorable";
    check_rule(bug, Parameters::new(1), mirror_trim_after_snapshot);
}

/// Damages the run between two snapshots, which holds an ERASE, and drops it.
async fn repair_between_snapshots(world: Arc<World>) {
    let (mut client, tool) = start_cluster(&world).await;
    run_commands(&mut client, "SET a 1").await;
    let before_id = tool.create_snapshot().await.unwrap();
    run_commands(&mut client, "ERASE a; SET b 2").await;
    tool.create_snapshot().await.unwrap();
    world.shut_down_node(0).await;
    let tree = tierkv_tree::Tree::open(
        tool.admin.create_tree_context(),
        0,
        world.monitor.list_heads()[0].tree.clone(),
    );
    let key = tree.list_segments().await.unwrap()[0].id.get_object_key(0, SegmentKind::Table);
    // A repair rewrites both manifest objects, which no owner may do.
    world.monitor.disable();
    world.backend.write_object(&key, vec![0; 8]);
    let options = RestoreOptions { snapshot_id: before_id, ..Default::default() };
    assert!(
        format!("{:#}", tool.admin.plan_restore(&options, drop).await.unwrap_err())
            .contains("corrupt")
    );

    let options = RepairOptions { namespaces: vec![0], drops_damaged: true, ..Default::default() };
    tool.admin.apply_repair(&tool.admin.plan_repair(options).await.unwrap()).await.unwrap();
    start_cluster(&world).await;
    let snapshots = tool.admin.list_snapshots().await.unwrap();
    let manual_ids = snapshots.iter().filter(|each| !each.is_scheduled).map(|each| each.id);
    assert_eq!(Vec::from_iter(manual_ids), [before_id]);
    assert_eq!(read_rows(&tool, before_id).await, ["a=1"]);
    assert!(restore_snapshot(&world, before_id, true).await.unwrap_err().contains("unrecorded"));
    assert!(tool.export_snapshot(before_id, "").await.is_err());
}

#[test]
fn dropped_damage_ends_its_snapshots_and_refuses_earlier_ones() {
    // The future of a repair is not `Send`, and the simulation has one thread.
    check_scenario(Parameters::new(1), |world| SendWrapper::new(repair_between_snapshots(world)));
}

#[test]
fn seeds_pass_with_snapshots_and_reach_their_rare_paths() {
    let mut missing_probes = BTreeSet::from([
        "admin.restore_rereads_head",
        "engine.snapshot_expired",
        "engine.snapshot_scheduled",
        "simulation.drop_acknowledged",
        "simulation.restore_finished",
        "simulation.restore_killed",
        "simulation.snapshot_exported",
        "tree.ingest_below_snapshot",
    ]);
    for seed in 0..60 {
        let report =
            run_scenario(seed, Parameters::draw(seed).with_snapshots(), None, run_random_scenario);
        expect_success(seed, &report);
        missing_probes.retain(|name| !report.probe_counts.contains_key(*name));
    }
    assert!(missing_probes.is_empty(), "no seed reached {missing_probes:?}");
}
