//! Random seeds in which the clients of collections also use Lua scripts and HyperLogLogs.

use std::collections::BTreeSet;

use tierkv_simulation::failure::Check;
use tierkv_simulation::parameters::Parameters;
use tierkv_simulation::{Report, run_random_scenario, run_scenario};

use crate::stage::expect_success;

const REQUIRED_PROBES: &str = "
    server.script_fetched server.script_reads_undeclared_key server.script_rolled_back
    engine.paged_edit_replayed engine.write_blocked simulation.hyperloglog_checked";

fn run_seed(seed: u64, bug: Option<&'static str>) -> Report {
    let mut parameters = Parameters::draw(seed).with_scripts();
    if seed % 5 < 2 {
        parameters = parameters.with_erase_blocks(seed);
    }
    run_scenario(seed, parameters, bug, run_random_scenario)
}

#[test]
fn seeds_pass_with_scripts() {
    let mut missing_probes: BTreeSet<_> = REQUIRED_PROBES.split_whitespace().collect();
    for seed in 0..80 {
        let report = run_seed(seed, None);
        expect_success(seed, &report);
        missing_probes.retain(|name| !report.probe_counts.contains_key(*name));
    }
    assert!(missing_probes.is_empty(), "no seed reached {missing_probes:?}");
}

#[test]
fn seed_with_scripts_replays_identically_on_another_interpreter() {
    for seed in 0..5 {
        let report = std::thread::spawn(move || run_seed(seed, None)).join().unwrap();
        assert_eq!(run_seed(seed, None), report, "seed {seed}");
    }
}

#[test]
fn wrong_rollback_and_missing_load_are_detected() {
    for bug in ["failed_script_keeps_writes", "undeclared_key_is_absent"] {
        let get_check = |seed| run_seed(seed, Some(bug)).failure.map(|failure| failure.check);
        let seed = (0..80).find(|seed| get_check(*seed) == Some(Check::History));
        let seed = seed.unwrap_or_else(|| panic!("{bug} survives"));
        expect_success(seed, &run_seed(seed, None));
    }
}
