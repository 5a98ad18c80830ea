//! The fixed set of random seeds.

use std::collections::BTreeSet;
use std::ops::Range;

use tierkv_simulation::parameters::Parameters;
use tierkv_simulation::{run_random_scenario, run_scenario, run_seed};

use crate::stage::expect_success;

const SEEDS: Range<u64> = 0..600;

/// Rare paths that the seeds must reach, or else they no longer test what they should.
const REQUIRED_PROBES: &str = "
    cache.checksum_failure cache.file_evicted cache.late_insert_refused
    cluster.activation_delayed cluster.claim_lost cluster.clock_skewed
    cluster.confirmation_superseded cluster.failover cluster.owner_revoked
    cluster.revoked_by_registration cluster.second_round_for_clock cluster.store_confirmation
    cluster.superseded cluster.takeover_blocked
    cluster.datagram_replayed cluster.named_process_superseded cluster.unknown_sender
    fault.copied_bucket fault.replayed_datagrams
    engine.cache_fill_skipped engine.compaction_interrupted engine.damaged_manifest_download
    engine.direct_read_finished engine.direct_read_resumed
    engine.embedded_copy_adopted engine.embedded_log_renamed engine.erasure_completed
    engine.indeterminate_write engine.orphan_found engine.swap_fenced engine.swap_retried
    engine.import_loads_field_entries engine.imported_row_dropped simulation.import_checked
    engine.edit_logged engine.edit_replayed engine.row_load_shared engine.void_manifest
    engine.stream_aborted engine.stream_collected engine.stream_expired
    engine.stream_log_deleted engine.stream_tail_read
    engine.following_stream_log_adopted engine.leader_finds_seal engine.stream_log_renamed
    fault.breakpoint fault.clock_freeze fault.clock_jump fault.crash fault.crash_all
    fault.damaged_manifest
    fault.damaged_segment fault.disk_errors fault.disk_loss fault.forget fault.interrupted_takeover
    fault.lossy_network fault.old_disk fault.partition fault.pause fault.replacement fault.shutdown
    fault.store_conflict fault.store_delayed_apply fault.store_delayed_reply fault.store_empty_write
    fault.store_flip_download fault.store_flip_upload fault.store_latency fault.store_lost_ack
    fault.store_throttle fault.store_timeout fault.store_torn_write fault.store_truncate_download
    fault.store_not_found fault.store_repeated_flip_download
    engine.orphans_kept tree.merge_stopped_by_damage tree.suspicion_cleared
    fault.store_unavailable fault.task_stalls
    reply.applied reply.corrupt reply.expired_id reply.indeterminate reply.oom reply.unavailable
    server.confirmation_after_unreadable_segment server.ownership_lost_during_request
    server.delegation_refused server.entry_round_confirmed server.entry_round_failed
    server.forwarded_command_held server.forwarded_watch_lost server.forwarded_write_overtaken
    server.link_of_failed_incarnation server.lost_write_fenced_by_epoch
    server.lost_write_fenced_by_owner server.lost_write_expired
    simulation.erasure_checked simulation.erasure_complete simulation.rollback_refused
    simulation.scan_checked
    engine.cached_row_pruned engine.expired_read_waits_for_commit engine.monotonic_gap
    engine.reply_depends_on_disputed_time fault.correlated_clock_jump fault.store_clock_jump
    simulation.former_processes_forgotten engine.wall_clock_step
    simulation.expiry_checked simulation.row_history_checked engine.read_finds_overdue_write
    store.corruption_confirmed store.damaged_upload store.invalid_download
    tree.compaction_resumed tree.partial_compaction_step tree.upload_damaged";

#[test]
fn seeds_pass_and_reach_the_rare_paths() {
    let mut missing_probes: BTreeSet<_> = REQUIRED_PROBES.split_whitespace().collect();
    for seed in SEEDS {
        let report = run_seed(seed, None);
        expect_success(seed, &report);
        missing_probes.retain(|name| !report.probe_counts.contains_key(*name));
    }
    assert!(missing_probes.is_empty(), "no seed reached {missing_probes:?}");
}

#[test]
fn seed_replays_identically_also_on_another_thread() {
    let run_seeds = || Vec::from_iter((0..60).map(|seed| run_seed(seed, None)));
    let (first, second) = (run_seeds(), std::thread::spawn(run_seeds).join().unwrap());
    for (seed, reports) in first.iter().zip(&second).enumerate() {
        assert_eq!(reports.0, reports.1, "seed {seed}");
    }
    let fingerprints: BTreeSet<_> = first.iter().map(|report| report.fingerprint).collect();
    assert_eq!(fingerprints.len(), first.len());
}

/// Only a node with eight namespaces or more delays the replacement of a failed witness.
#[test]
fn seeds_pass_with_many_namespaces_on_each_node() {
    let mut delayed_seed_count = 0;
    for seed in 0..40 {
        let parameters = Parameters {
            node_count: 5,
            namespace_count: 40,
            key_count: 80,
            tag_count: 40,
            ..Parameters::draw(seed)
        };
        let report = run_scenario(seed, parameters, None, run_random_scenario);
        expect_success(seed, &report);
        delayed_seed_count +=
            usize::from(report.probe_counts.contains_key("cluster.witness_change_delayed"));
    }
    assert!(delayed_seed_count >= 5, "{delayed_seed_count} seeds delayed a witness change");
}
