//! Errors of the nodes' clocks and of the store's.

use std::sync::Arc;

use tierkv_history::{Operation, Response};
use tierkv_simulation::client::Attempt;
use tierkv_simulation::parameters::{ClockMode, Parameters};
use tierkv_simulation::recovery::check_durability;
use tierkv_simulation::request::{Request, RequestId};
use tierkv_simulation::resp::Reply;
use tierkv_simulation::run_scenario;
use tierkv_simulation::world::World;
use tierkv_store::Fault;
use tokio::time::sleep;

use crate::stage::{SECOND, Stage, check_rule, create_parameters, expect_success};

fn create_clock_parameters(node_count: usize) -> Parameters {
    Parameters { clock_mode: ClockMode::Faulty, ..create_parameters(node_count) }
}

fn shift_clocks(world: &Arc<World>, indexes: &[usize], shift_ms: i64) {
    indexes.iter().for_each(|index| *world.machines[*index].clock.offset_ms.lock() += shift_ms);
}

/// The namespace clock stays ahead after the wall clocks are corrected, so a successor that waits
/// for `max_clock_skew` does not reach the times that the witnesses held.
#[test]
fn expiry_survives_a_restart_while_the_namespace_clock_is_ahead() {
    for seed in 0..4 {
        let report = run_scenario(seed, create_clock_parameters(3), None, async |world| {
            let mut stage = Stage::start(world.clone()).await;
            // The store's clock cannot expose an error of this size.
            shift_clocks(&world, &[0, 1, 2], 2400);
            check_durability(&world).await;
            shift_clocks(&world, &[0, 1, 2], -2400);
            let write = Operation::WriteExpiring { value: 1, ttl_us: 1_500_000 };
            stage.client.write_key(0, write).await;
            sleep(2 * SECOND).await;
            assert_eq!(stage.client.read_key(0).await, Some(Response::Value(None)));
            check_durability(&world).await;
        });
        expect_success(seed, &report);
    }
}

#[test]
fn successor_whose_clock_has_just_jumped_expires_no_key_early() {
    for seed in 0..4 {
        let report = run_scenario(seed, create_clock_parameters(3), None, async |world| {
            let mut stage = Stage::start(world.clone()).await;
            let write = Operation::WriteExpiring { value: 1, ttl_us: 600_000_000 };
            stage.client.write_key(0, write).await;
            shift_clocks(&world, &stage.others[..1], 3_600_000);
            world.kill_node(stage.owner);
            sleep(3 * SECOND).await;
            assert_eq!(stage.client.read_key(0).await, Some(Response::Value(Some(1))));
        });
        expect_success(seed, &report);
    }
}

const YEAR_MS: i64 = 365 * 86_400_000;
const EXPIRING_KEY: u64 = 8;
const ALL_NODES: &[usize] = &[0, 1, 2];

async fn start_with_expiring_key(world: &Arc<World>, ttl_seconds: u64) -> Stage {
    let mut stage = Stage::start(world.clone()).await;
    let write = Operation::WriteExpiring { value: 1, ttl_us: ttl_seconds * 1_000_000 };
    stage.client.write_key(EXPIRING_KEY, write).await;
    stage
}

/// Uses the key without a TTL, and records each node's reply for the expiring key in the history.
async fn use_both_keys(stage: &mut Stage) {
    stage.write_keys([0]).await;
    stage.client.read_key(0).await;
    for process in stage.world.list_processes() {
        stage.client.run_request(&process, Request::new(EXPIRING_KEY, Operation::Read)).await;
    }
}

async fn run_forward_error(
    world: Arc<World>,
    wrong_count: usize,
    is_store_wrong: bool,
    is_restart: bool,
) {
    let mut stage = start_with_expiring_key(&world, 600).await;
    let wrong_nodes = &[&[stage.owner], &stage.others[..]].concat()[..wrong_count];
    shift_clocks(&world, wrong_nodes, YEAR_MS);
    world.backend.set_clock_offset_ms(if is_store_wrong { YEAR_MS } else { 0 });
    if is_restart {
        world.kill_node(stage.owner);
        world.start_nodes();
    }
    for _ in 0..10 {
        sleep(SECOND).await;
        use_both_keys(&mut stage).await;
    }
    shift_clocks(&world, wrong_nodes, -YEAR_MS);
    world.backend.set_clock_offset_ms(0);
    check_durability(&world).await;
    assert_eq!(stage.client.read_key(EXPIRING_KEY).await, Some(Response::Value(Some(1))));
    let id = Some(RequestId { number: 1, unix_ms: Some(world.env.get_unix_ms()) });
    stage.client.complete_request(Request { id, ..Request::new(0, Operation::Delete) }).await;
}

#[test]
fn clocks_that_are_a_year_fast_destroy_nothing_and_other_keys_are_served() {
    for (wrong_count, is_store_wrong) in [(1, false), (2, false), (3, false), (0, true), (1, true)]
    {
        for seed in 0..4 {
            let scenario =
                |world| run_forward_error(world, wrong_count, is_store_wrong, seed % 2 == 1);
            let report = run_scenario(seed, create_clock_parameters(3), None, scenario);
            expect_success((wrong_count, is_store_wrong, seed), &report);
        }
    }
}

#[test]
fn step_that_one_node_shares_with_the_store_needs_the_peers() {
    check_rule("clock_step_ignores_peers", create_clock_parameters(3), |world| {
        run_forward_error(world, 1, true, false)
    });
}

fn restart_with_slow_clocks(world: &Arc<World>, error_ms: i64) {
    ALL_NODES.iter().for_each(|index| world.kill_node(*index));
    shift_clocks(world, ALL_NODES, -error_ms);
    world.start_nodes();
}

#[test]
fn expired_key_does_not_return_when_all_nodes_restart_with_slow_clocks() {
    check_rule("serve_disputed_expiry", create_clock_parameters(3), |world| async move {
        let mut stage = start_with_expiring_key(&world, 4).await;
        sleep(5 * SECOND).await;
        assert_eq!(stage.client.read_key(EXPIRING_KEY).await, Some(Response::Value(None)));
        restart_with_slow_clocks(&world, 600_000);
        use_both_keys(&mut stage).await;
    });
}

/// Without the deletion ledger, a DEL of an expired key changes as little as this PERSIST.
#[test]
fn key_that_a_write_found_expired_does_not_return_even_if_the_store_is_as_slow_as_all_nodes() {
    check_rule(
        "delete_of_expired_key_writes_nothing",
        create_clock_parameters(3),
        |world| async move {
            let mut stage = start_with_expiring_key(&world, 4).await;
            sleep(5 * SECOND).await;
            let reply = stage.client.send_command(EXPIRING_KEY, "PERSIST {t0}8").await;
            assert_eq!(reply, Some(Reply::Integer(0)));
            assert_eq!(stage.client.read_key(EXPIRING_KEY).await, Some(Response::Value(None)));
            // A larger error would show in the manifest's clock.
            world.backend.set_clock_offset_ms(-8000);
            restart_with_slow_clocks(&world, 8000);
            use_both_keys(&mut stage).await;
        },
    );
}

/// No process can tell this pause from a jump of every wall and monotonic clock.
#[test]
fn gap_in_all_monotonic_clocks_expires_nothing_until_the_store_confirms_it() {
    check_rule("trust_monotonic_gap", create_parameters(3), |world| async move {
        let mut stage = start_with_expiring_key(&world, 30).await;
        stage.client.read_key(EXPIRING_KEY).await;
        world.backend.set_faults([Fault::Unavailable.into()]);
        world.list_processes().iter().for_each(|process| process.pause());
        sleep(60 * SECOND).await;
        world.list_processes().iter().for_each(|process| process.resume());
        sleep(5 * SECOND).await;
        let (owner, read) =
            (world.get_process(stage.owner), Request::new(EXPIRING_KEY, Operation::Read));
        let Attempt { outcome, error } = stage.client.run_request(&owner, read).await;
        assert!(error.contains("the clocks disagree"), "{outcome:?} {error}");
        // Only the confirmation fails for a key without a TTL: an operator may have forgotten all nodes.
        let read = Request::new(0, Operation::Read);
        let Attempt { outcome, error } = stage.client.run_request(&owner, read).await;
        assert!(error.contains("confirmed ownership"), "{outcome:?} {error}");
        world.backend.set_faults([]);
        assert_eq!(stage.client.read_key(EXPIRING_KEY).await, Some(Response::Value(None)));
    });
}

/// These pauses are too short for `node forget`, so the cached reads must continue.
#[test]
fn gap_in_all_monotonic_clocks_does_not_affect_a_key_without_a_time_to_live() {
    check_rule("trust_monotonic_gap", create_parameters(3), |world| async move {
        let mut stage = start_with_expiring_key(&world, 4).await;
        stage.client.read_key(EXPIRING_KEY).await;
        world.backend.set_faults([Fault::Unavailable.into()]);
        // The first pause aligns the updates of the time, so that the second puts 3.2 s between two.
        for (pause, run_time) in [(SECOND * 2, SECOND * 6 / 10), (SECOND * 26 / 10, SECOND / 5)] {
            world.list_processes().iter().for_each(|process| process.pause());
            sleep(pause).await;
            world.list_processes().iter().for_each(|process| process.resume());
            sleep(run_time).await;
        }
        let (owner, read) =
            (world.get_process(stage.owner), Request::new(EXPIRING_KEY, Operation::Read));
        let Attempt { outcome, error } = stage.client.run_request(&owner, read).await;
        assert!(error.contains("the clocks disagree"), "{outcome:?} {error}");
        let read = Request::new(0, Operation::Read);
        let Attempt { outcome, error } = stage.client.run_request(&owner, read).await;
        assert!(error.is_empty(), "{outcome:?} {error}");
        world.backend.set_faults([]);
        assert_eq!(stage.client.read_key(EXPIRING_KEY).await, Some(Response::Value(None)));
    });
}

#[test]
fn cluster_starts_and_serves_with_a_wrong_store_clock() {
    for offset_ms in [4000, -4000] {
        let report = run_scenario(0, create_clock_parameters(3), None, |world| async move {
            world.backend.set_clock_offset_ms(offset_ms);
            for index in ALL_NODES {
                world.start_node(*index);
                sleep(SECOND).await;
            }
            let mut stage = start_with_expiring_key(&world, 86_400).await;
            assert_eq!(stage.client.read_key(EXPIRING_KEY).await, Some(Response::Value(Some(1))));
        });
        expect_success(offset_ms, &report);
    }
}

#[test]
fn delete_applies_to_an_earlier_source_although_all_clocks_are_slightly_slow() {
    for (seed, error_ms) in (0..).zip([700, 1400, 1900]) {
        let report = run_scenario(seed, create_clock_parameters(3), None, |world| async move {
            shift_clocks(&world, ALL_NODES, -error_ms);
            let mut stage = Stage::start(world.clone()).await;
            for _ in 0..20 {
                stage.client.read_key(0).await;
                let import = format!("IMPORT {{t0}}row {} STRING old", world.env.get_unix_ms());
                assert_eq!(
                    stage.client.send_command(0, "DEL {t0}row").await,
                    Some(Reply::Integer(0))
                );
                sleep(2 * SECOND).await;
                let reply = stage.client.send_command(0, &import).await;
                assert!(!matches!(reply, None | Some(Reply::Error(_))), "{reply:?}");
                assert_eq!(stage.client.send_command(0, "GET {t0}row").await, Some(Reply::Null));
                sleep(SECOND / 3).await;
            }
        });
        expect_success(error_ms, &report);
    }
}
