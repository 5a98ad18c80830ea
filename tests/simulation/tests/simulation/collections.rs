//! Random seeds in which further clients change sorted sets, sets, lists and wide hashes.

use std::collections::BTreeSet;

use tierkv_simulation::failure::Check::{self, History, Reply};
use tierkv_simulation::parameters::Parameters;
use tierkv_simulation::{Report, run_random_scenario, run_scenario};

use crate::stage::expect_success;

const REQUIRED_PROBES: &str = "
    engine.edit_logged engine.paged_edit_replayed engine.paged_row_flushed engine.paged_row_logged
    engine.patch_previewed engine.row_patched_in_place engine.write_blocked reply.applied_without_reply
    simulation.collections_checked";

fn run_seed(seed: u64, bug: Option<&'static str>) -> Report {
    let mut parameters = Parameters::draw(seed).with_collections();
    if seed % 5 < 2 {
        parameters = parameters.with_erase_blocks(seed);
    }
    run_scenario(seed, parameters, bug, run_random_scenario)
}

#[test]
fn seeds_pass_with_collections() {
    let mut missing_probes: BTreeSet<_> = REQUIRED_PROBES.split_whitespace().collect();
    for seed in 0..200 {
        let report = run_seed(seed, None);
        expect_success(seed, &report);
        missing_probes.retain(|name| !report.probe_counts.contains_key(*name));
    }
    assert!(missing_probes.is_empty(), "no seed reached {missing_probes:?}");
}

#[test]
fn seeds_pass_with_merged_logs() {
    let mut missing_probes = BTreeSet::from(["engine.logs_merged", "engine.edits_merged"]);
    for seed in 0..120 {
        let parameters = Parameters::draw(seed).with_merged_logs();
        let parameters = match seed % 3 {
            0 => parameters,
            1 => parameters.with_collections(),
            _ => parameters.with_collections().with_replicas(),
        };
        let report = run_scenario(seed, parameters, None, run_random_scenario);
        expect_success(seed, &report);
        missing_probes.retain(|name| !report.probe_counts.contains_key(*name));
    }
    assert!(missing_probes.is_empty(), "no seed reached {missing_probes:?}");
}

/// Only a failure that the clients of collections report counts.
fn check_detection(bug: &'static str, expected_check: Check) {
    let is_detected = |seed: &u64| {
        (run_seed(*seed, Some(bug)).failure).is_some_and(|found| {
            found.check == expected_check && found.message.contains("collection")
        })
    };
    let seed = (0..1000).find(is_detected).unwrap_or_else(|| panic!("{bug} survives"));
    println!("{bug}: seed {seed}");
    expect_success(seed, &run_seed(seed, None));
}

#[test]
fn wrong_edit_in_a_log_is_detected() {
    check_detection("edit_omits_earlier_changes", Reply);
    check_detection("edit_omits_earlier_commands", Reply);
    check_detection("edit_includes_other_key", Reply);
    check_detection("edit_ignores_overwrite", Reply);
}

#[test]
fn wrong_replay_is_detected() {
    check_detection("replay_skips_paged_edit", History);
    check_detection("replay_keeps_base_expiry", History);
}

#[test]
fn change_of_committed_pages_is_detected() {
    check_detection("patch_changes_committed_pages", History);
}

#[test]
fn lost_patch_of_a_transaction_is_detected() {
    check_detection("preview_loses_patch", History);
}
