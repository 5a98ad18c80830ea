//! Random seeds with the default `erase_block`, in which clients also end blocks.

use std::collections::BTreeSet;

use tierkv_simulation::failure::Check;
use tierkv_simulation::parameters::Parameters;
use tierkv_simulation::{Report, run_random_scenario, run_scenario};

use crate::stage::expect_success;

const REQUIRED_PROBES: &str = "
    engine.block_check_needs_records engine.block_filter_reloaded
    engine.block_filter_shard_discarded engine.write_blocked";

fn run_seed(seed: u64, bug: Option<&'static str>) -> Report {
    run_scenario(seed, Parameters::draw(seed).with_erase_blocks(seed), bug, run_random_scenario)
}

#[test]
fn seeds_pass_with_erase_blocks() {
    let mut missing_probes: BTreeSet<_> = REQUIRED_PROBES.split_whitespace().collect();
    for seed in 0..300 {
        let report = run_seed(seed, None);
        expect_success(seed, &report);
        missing_probes.retain(|name| !report.probe_counts.contains_key(*name));
    }
    assert!(missing_probes.is_empty(), "no seed reached {missing_probes:?}");
}

#[test]
fn history_shows_each_planted_bug_of_erase_blocks() {
    for bug in [
        "block_filter_starts_complete",
        "takeover_skips_erase_index",
        "takeover_skips_logged_erases",
        "uncached_erase_entry_admits_write",
    ] {
        let is_detected = |seed: &u64| {
            run_seed(*seed, Some(bug)).failure.is_some_and(|found| found.check == Check::History)
        };
        let seed = (0..3000).find(is_detected).unwrap_or_else(|| panic!("{bug} survives"));
        println!("{bug}: seed {seed}");
        expect_success(seed, &run_seed(seed, None));
    }
}
