//! Bulk ingests under random faults, and the rules that those rarely test.

use std::collections::BTreeSet;
use std::sync::Arc;

use tierkv_format::id::get_manifest_key;
use tierkv_history::Operation;
use tierkv_simulation::client::Client;
use tierkv_simulation::failure::Check;
use tierkv_simulation::ingest::{INGESTED_VALUE, IngestClient};
use tierkv_simulation::parameters::Parameters;
use tierkv_simulation::resp::Reply;
use tierkv_simulation::world::World;
use tierkv_simulation::{run_random_scenario, run_scenario};
use tokio::time::sleep;

use crate::snapshots::{assert_values, run_commands, start_cluster};
use crate::stage::{SECOND, check_rule, create_churn_parameters, expect_success, list_string_keys};

/// Keeps an ingest into an empty namespace open through a delete, merges and orphan scans. After
/// its commit, the node and the head manifest are lost.
async fn run_long_ingest(world: Arc<World>) {
    world.start_nodes();
    world.wait_until_converged().await;
    let (mut ingest, mut client) = (IngestClient::new(&world), Client::new(&world));
    let (target, _) = ingest.begin_ingest(0, 0, 1, 0).await.unwrap();
    let request = ingest.build_run(target, &["deleted".into(), "kept".into()]).await.unwrap();
    assert_eq!(client.send_command(0, "DEL deleted").await, Some(Reply::Integer(0)));
    for key in list_string_keys(40) {
        client.write_key(key, Operation::Write { value: world.take_timestamp_us() }).await;
    }
    sleep(60 * SECOND).await;
    let is_committed = ingest.commit_ingest(0, 0, request).await;

    world.kill_node(0);
    world.replace_disk(0);
    world.wait_until("delayed writes", || world.backend.get_pending_write_count() == 0).await;
    let sequence = world.monitor.list_heads()[0].sequence;
    let other_object = world.backend.read_object(&get_manifest_key(0, sequence + 1)).unwrap();
    world.monitor.rewind_head(0, &other_object.bytes).unwrap();
    world.backend.write_object(&get_manifest_key(0, sequence), Vec::new());
    world.start_nodes();
    world.wait_until_converged().await;

    let replies =
        [client.send_command(0, "GET deleted").await, client.send_command(0, "GET kept").await];
    if !is_committed
        || replies != [Some(Reply::Null), Some(Reply::Text(INGESTED_VALUE.to_string()))]
    {
        world.failures.report(
            Check::History,
            format!("is_committed is {is_committed}, and GET returned {replies:?}"),
        );
    }
}

#[test]
fn long_ingest_keeps_its_objects_and_later_tombstones_and_survives_a_lost_head() {
    for bug in ["barrier_drops_tombstones", "gc_open_ingest", "ingest_in_one_manifest"] {
        check_rule(bug, create_churn_parameters(1), run_long_ingest);
    }
}

#[test]
fn seeds_pass_with_ingests_and_reach_their_rare_paths() {
    let mut missing_probes = BTreeSet::from([
        "engine.ingest_committed",
        "engine.ingest_expired",
        "engine.ingest_inherited",
        "engine.ingested_data_dropped",
        "simulation.ingested_row_read",
    ]);
    for seed in 0..90 {
        let parameters = Parameters { has_ingests: true, ..Parameters::draw(seed) };
        let report = run_scenario(seed, parameters, None, run_random_scenario);
        expect_success(seed, &report);
        missing_probes.retain(|name| !report.probe_counts.contains_key(*name));
    }
    assert!(missing_probes.is_empty(), "no seed reached {missing_probes:?}");
}

async fn write_unchanged_values(world: Arc<World>) {
    let (mut client, _) = start_cluster(&world).await;
    run_commands(&mut client, "SADD a x; PFADD b x; SET c 1").await;
    let mut ingest = IngestClient::new(&world);
    let (target, _) = ingest.begin_ingest(0, 0, 1, 0).await.unwrap();
    let request = ingest.build_run(target, &["a", "b", "c"].map(String::from)).await.unwrap();
    run_commands(&mut client, "SADD a x; PFADD b x; SETNX c 2").await;
    assert!(ingest.commit_ingest(0, 0, request).await);
    for command in ["SISMEMBER a x", "PFCOUNT b"] {
        assert_eq!(run_commands(&mut client, command).await, Reply::Integer(1));
    }
    assert_values(&mut client, &[("c", Some("500"))]).await;
}

#[test]
fn write_without_a_change_wins_over_an_open_ingest() {
    check_rule("unchanged_write_is_ignored", create_churn_parameters(1), write_unchanged_values);
}
