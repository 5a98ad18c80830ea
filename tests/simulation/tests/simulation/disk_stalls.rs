//! Random seeds in which clients read from cache disks that stall.

use std::collections::BTreeSet;

use tierkv_simulation::nemesis::FaultKind::{Crash, DiskStall, StoreErrors};
use tierkv_simulation::parameters::Parameters;
use tierkv_simulation::{run_random_scenario, run_scenario};

use crate::stage::expect_success;

const REQUIRED_PROBES: &str = "
    fault.disk_stall cache.disk_bypassed tree.reported_rows_loaded engine.standby_row_cached";

#[test]
fn seeds_pass_with_stalled_disks_and_warm_standbys() {
    let mut missing_probes = BTreeSet::from_iter(REQUIRED_PROBES.split_whitespace());
    for seed in 0..24 {
        let fault_kinds = vec![DiskStall, DiskStall, Crash, StoreErrors];
        let mut parameters = Parameters { fault_kinds, ..Parameters::draw(seed).with_replicas() };
        (parameters.node.row_cache_bytes, parameters.node.disk_cache_bytes) = (0, 16 << 20);
        let report = run_scenario(seed, parameters, None, run_random_scenario);
        expect_success(seed, &report);
        missing_probes.retain(|name| !report.probe_counts.contains_key(*name));
    }
    assert!(missing_probes.is_empty(), "no seed reached {missing_probes:?}");
}
