//! Random seeds whose replicas start before the clients and the faults.

use std::collections::BTreeSet;

use tierkv_simulation::failure::Check::{self, *};
use tierkv_simulation::nemesis::FaultKind::{self, *};
use tierkv_simulation::parameters::{Epilogue, Parameters};
use tierkv_simulation::{run_random_scenario, run_scenario};

use crate::stage::expect_success;

const MAX_SEED_COUNT: u64 = 1000;
const REQUIRED_PROBES: &str = "
    engine.replica_sample_compared engine.replica_promoted engine.replica_purged engine.replica_cleared
    engine.replica_rows_replaced engine.replica_reset engine.feed_overflow
    simulation.replica_read simulation.replica_read_without_owner engine.replica_published_by_marks
    engine.read_waits_for_exposed_write engine.replica_expiry_refused engine.mark_unconfirmed
    engine.replica_read_from_disk simulation.replica_read_of_collection engine.write_waits_for_horizon
    engine.replica_passed_horizon";

#[test]
fn seeds_pass_with_replicas_and_reach_their_rare_paths() {
    let mut missing_probes = BTreeSet::from_iter(REQUIRED_PROBES.split_whitespace());
    for seed in 0..MAX_SEED_COUNT {
        // Any change of timing changes which seeds reach the rarest path.
        if seed >= 90 && missing_probes.is_empty() {
            break;
        }
        let parameters = match (seed % 3, Parameters::draw(seed).with_replicas()) {
            (0, parameters) if seed % 2 == 0 => parameters.with_scripts(),
            (0, parameters) => parameters.with_collections(),
            (1, parameters) => parameters.with_erase_blocks(seed),
            (_, parameters) => parameters,
        };
        let report = run_scenario(seed, parameters, None, run_random_scenario);
        expect_success(seed, &report);
        missing_probes.retain(|name| !report.probe_counts.contains_key(*name));
    }
    assert!(missing_probes.is_empty(), "no seed reached {missing_probes:?}");
}

fn check_detection(bug: &'static str, expected_check: Check, fault_kinds: &[FaultKind]) {
    let run = |seed, planted_bug| {
        let mut parameters = Parameters {
            fault_kinds: fault_kinds.to_vec(),
            epilogue: Epilogue::None,
            has_ingests: bug.contains("ingest"),
            ..Parameters::draw(seed).with_replicas()
        };
        if bug.contains("clear") {
            (parameters.node.server.allow_flush, parameters.has_expiry_clients) = (true, false);
        }
        run_scenario(seed, parameters, planted_bug, run_random_scenario)
    };
    let is_detected = |seed: &u64| {
        run(*seed, Some(bug)).failure.is_some_and(|failure| failure.check == expected_check)
    };
    let seed = (0..MAX_SEED_COUNT).find(is_detected).unwrap_or_else(|| panic!("{bug} survives"));
    println!("{bug}: seed {seed}");
    expect_success(seed, &run(seed, None));
}

macro_rules! define_tests {
    ($($bug:ident: $check:expr, $fault_kinds:expr;)*) => {
        $(#[test]
        fn $bug() {
            check_detection(stringify!($bug), $check, &$fault_kinds);
        })*
    };
}

define_tests! {
    replica_ignores_clear: Replica, [];
    replica_ignores_ingest: Replica, [];
    ingest_keeps_unadopted_rows: Replica, [];
    replica_skips_deletes: Replica, [];
    clear_keeps_term: History, [LossyNetwork];
    mark_before_commit: History, [Crash, StoreOutage];
    mark_decreases: History, [LossyNetwork];
    owner_reads_during_round: History, [LossyNetwork];
    visible_on_receipt: History, [];
}
