//! The seeds of the black-box workload of the request path, and its planted bugs.

use std::collections::BTreeSet;

use tierkv_simulation::failure::Check::{self, *};
use tierkv_simulation::request_path::{CommandKind, Workload, run_workload};

use crate::stage::expect_success;

const SEED_COUNT: u64 = 240;
/// Any change to a node changes what a seed does, so a search for a rare event can need this many.
const MAX_SEED_COUNT: u64 = 1000;

const REQUIRED_PROBES: &str = "
    pipeline.long_pipeline_answered pipeline.reader_paused pipeline.scan_page_repeated
    pipeline.scan_spans_move pipeline.write_indeterminate pipeline.write_refused
    server.forwarded_read_postponed server.forwarded_write_expired server.multi_slot_command
    server.read_follows_waiting_read server.request_refused_for_memory server.write_expired";

#[test]
fn seeds_pass_and_reach_the_rare_paths() {
    let mut missing_probes: BTreeSet<_> = REQUIRED_PROBES.split_whitespace().collect();
    for seed in 0..MAX_SEED_COUNT {
        if seed >= SEED_COUNT && missing_probes.is_empty() {
            break;
        }
        let report = run_workload(seed, Workload::draw(seed), None);
        expect_success(seed, &report);
        missing_probes.retain(|name| !report.probe_counts.contains_key(*name));
    }
    assert!(missing_probes.is_empty(), "no seed reached {missing_probes:?}");
}

#[test]
fn seed_replays_identically() {
    for seed in 0..8 {
        let run = || run_workload(seed, Workload::draw(seed), None);
        assert_eq!(run(), run(), "seed {seed}");
    }
}

#[test]
fn seeds_detect_each_planted_bug() {
    const BUGS: [(&str, Check); 11] = [
        ("direct_port_routes_writes", Reply),
        ("late_read_deadline", Deadline),
        ("local_command_overtakes", History),
        ("read_overtakes_waiting_read", History),
        ("repeat_behind_later_commands", History),
        ("repeat_lost_write", History),
        ("scan_ends_at_other_owner", History),
        ("scan_reads_one_page_per_namespace", History),
        ("scan_skips_failed_page", History),
        ("shard_port_lists_owners", Reply),
        ("shard_port_redirects", Reply),
    ];
    for (bug, check) in BUGS {
        let is_detected = |seed: &u64| {
            run_workload(*seed, Workload::draw(*seed), Some(bug)).failure.is_some_and(|found| {
                // That bug also refuses writes, which does not exercise the check of D1.
                found.check == check
                    && (bug != "shard_port_redirects" || found.message.contains("MOVED"))
            })
        };
        let seed =
            (0..MAX_SEED_COUNT).find(is_detected).unwrap_or_else(|| panic!("{bug} survives"));
        println!("{bug}: seed {seed}");
        expect_success(seed, &run_workload(seed, Workload::draw(seed), None));
    }
}

#[test]
fn pipelines_stay_within_small_client_buffers() {
    for seed in 0..MAX_SEED_COUNT {
        let workload = Workload::draw(seed);
        if workload.parameters.node.server.client_buffer_bytes <= 2 << 20 {
            expect_success(seed, &run_workload(seed, workload, None));
        }
    }
}

#[test]
fn reads_of_many_slots_stay_within_the_client_buffers() {
    const SEED: u64 = 0;
    let mut workload = Workload {
        client_count: 20,
        command_kinds: vec![CommandKind::MultiGet],
        key_count: 1000,
        value_bytes: 1,
        max_command_key_count: 1000,
        max_pipeline_length: 1,
        ..Workload::draw(SEED)
    };
    workload.parameters.tag_count = 1000;
    workload.parameters.fault_kinds.clear();
    workload.parameters.node.server.client_buffer_bytes = 2 << 20;
    expect_success(SEED, &run_workload(SEED, workload, None));
}
