//! Every feature at once, under random faults.

use std::collections::BTreeSet;

use tierkv_simulation::all_features::{draw_default_parameters, draw_parameters, run_all_features};
use tierkv_simulation::parameters::Parameters;
use tierkv_simulation::{Report, run_scenario};

use crate::stage::expect_success;

/// `ALL_FEATURES_SEEDS` selects more.
const SEED_COUNT: u64 = 30;
const MAX_SEED_COUNT: u64 = 300;

fn run_seed(seed: u64, bug: Option<&'static str>) -> Report {
    run_scenario(seed, draw_parameters(seed), bug, run_all_features)
}

fn check_seeds(create_parameters: fn(u64) -> Parameters) {
    let seed_count =
        std::env::var("ALL_FEATURES_SEEDS").map_or(SEED_COUNT, |text| text.parse().unwrap());
    let mut missing_probes = BTreeSet::from([
        "simulation.collections_checked",
        "simulation.drop_acknowledged",
        "simulation.long_key_changed",
        "simulation.restore_finished",
    ]);
    for seed in 0..seed_count {
        let report = run_scenario(seed, create_parameters(seed), None, run_all_features);
        expect_success(seed, &report);
        missing_probes.retain(|name| !report.probe_counts.contains_key(*name));
    }
    assert!(missing_probes.is_empty(), "no seed reached {missing_probes:?}");
}

#[test]
fn seeds_pass_with_every_feature() {
    check_seeds(draw_parameters);
}

#[test]
fn seeds_pass_with_every_feature_and_default_settings() {
    check_seeds(draw_default_parameters);
}

fn check_detection(bug: &'static str, expected_messages: &[&str]) {
    let find_failure = |seed| Some((seed, run_seed(seed, Some(bug)).failure?));
    let (seed, failure) =
        (0..MAX_SEED_COUNT).find_map(find_failure).unwrap_or_else(|| panic!("{bug} survives"));
    let is_expected = expected_messages.iter().any(|text| failure.message.contains(text));
    assert!(is_expected, "seed {seed}: {failure}");
    expect_success(seed, &run_seed(seed, None));
}

#[test]
fn seeds_detect_a_drop_that_overtakes_a_waiting_write() {
    check_detection("step_overtakes_waiting_request", &["undid a later drop"]);
}

#[test]
fn seeds_detect_a_journal_without_the_last_change_of_a_transaction() {
    check_detection("journal_omits_last_patch", &["is_backup is true"]);
}

#[test]
fn seeds_detect_an_edit_whose_base_is_a_tombstone() {
    // A replica replays the edit at once, and a successor after a failure.
    check_detection("lost_edit_of_tombstone", &["sampled rows differ", "CORRUPT"]);
}
