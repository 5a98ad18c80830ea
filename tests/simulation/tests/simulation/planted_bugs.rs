//! Each test disables one protocol rule, and expects a random seed to fail.
//!
//! Any change to a node changes what a seed does. So a test names the faults that expose its bug,
//! and searches the seeds in order.

use std::collections::BTreeSet;
use std::path::Path;

use tierkv_simulation::failure::Check::{self, *};
use tierkv_simulation::nemesis::FaultKind::{self, *};
use tierkv_simulation::parameters::{Epilogue, Parameters};
use tierkv_simulation::{run_random_scenario, run_scenario};

use crate::direct_reads::configure_ssd_reads;
use crate::stage::expect_success;

const MAX_SEED_COUNT: u64 = 3000;

fn check_detection(bug: &'static str, expected_check: Check, fault_kinds: &[FaultKind]) {
    let has_ingests = bug.contains("ingest") || bug.contains("barrier");
    let needs_ssd_reads = bug.starts_with("unconfirmed_");
    // The end of a term would stop the former owner's commits too.
    let is_hidden_by_terms = bug == "no_revocation";
    let run = |seed, bug| {
        let (fault_kinds, epilogue) = (fault_kinds.to_vec(), Epilogue::None);
        let mut parameters =
            Parameters { fault_kinds, epilogue, has_ingests, ..Parameters::draw(seed) };
        if needs_ssd_reads {
            parameters = configure_ssd_reads(Parameters { node_count: 4, ..parameters });
        }
        parameters.node.cluster.standby_interval.take_if(|_| is_hidden_by_terms);
        run_scenario(seed, parameters, bug, run_random_scenario)
    };
    let is_detected = |seed: &u64| {
        run(*seed, Some(bug)).failure.is_some_and(|found| found.check == expected_check)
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
    absent_delete_has_no_entry: History, [];
    accept_unregistered_sender: Reply, [CopiedBucket];
    ack_before_publish: History, [Crash];
    complete_after_eviction: History, [];
    declared_exec_needs_no_watch: History, [];
    discard_following_logs: History, [OverwrittenHead];
    discard_following_stream_logs: History, [OverwrittenHead];
    drop_any_tombstone: History, [];
    early_confirmation: History, [PauseAndIsolate];
    early_duplicate_reply: History, [Crash, StoreOutage];
    early_failure_reply: History, [Crash];
    edit_of_flushed_base: Reply, [Crash];
    embed_early_ack: Reachability, [];
    embed_no_carry: Reachability, [Crash, StoreErrors];
    embed_no_rewrite: Reachability, [DamagedUploads];
    evaluate_committed_only: History, [];
    fill_during_ingest: History, [];
    first_exec_finds_lost_watch: Reply, [];
    flushed_after_one_manifest: Reachability, [];
    gc_pending: Reachability, [AmbiguousWrites, DelayedReplies];
    gc_unpublished: Reachability, [];
    ingest_begins_without_flush: History, [];
    ingest_ignores_ledger: History, [];
    ingest_keeps_cached_rows: History, [];
    ingest_keeps_loaded_rows: History, [];
    ingest_keeps_watches: History, [];
    ingest_overtakes_queued_writes: History, [];
    lookup_accepts_any_manifest: History, [Isolate];
    merge_crosses_barrier: History, [];
    merge_past_unreadable: Progress, [WrongNotFound, RepeatedDamagedDownloads];
    no_adjacent_runs: Panic, [];
    no_confirmation: History, [Isolate];
    no_etag_void_test: ManifestOrder, [DamagedDownloads, AmbiguousWrites];
    no_failure_record: History, [];
    no_if_match: ManifestOrder, [AmbiguousWrites];
    no_record_above_barrier: History, [];
    no_reply_etag_check: ManifestOrder, [DamagedUploads];
    no_request_ids: History, [];
    no_revocation: History, [InterruptedTakeover, Partition];
    no_segment_create_only: Reachability, [DamagedUploads, AmbiguousWrites];
    no_segment_verification: Reachability, [DamagedUploads];
    no_store_clock_veto: ManifestOrder, [CorrelatedClockJump];
    read_ignores_overdue_write: History, [];
    read_ignores_queued_extension: History, [];
    read_ignores_queued_read: History, [];
    report_not_applied: History, [Pause, DelayedReplies];
    serve_before_activation: Progress, [];
    skip_unreadable: History, [DamagedSegment];
    stream_collected_while_used: Reachability, [Crash];
    stream_log_deleted_after_one_swap: Reachability, [];
    takeover_without_seal: ManifestOrder, [Pause, PauseAndIsolate];
    unconfirmed_filter_miss: History, [Isolate];
    unconfirmed_ssd_read: History, [Isolate];
    unproven_stream_log_named: Reachability, [Crash, StoreErrors, DamagedUploads];
    writes_run_during_ingest_commit: History, [];
}

/// Appends the Rust files under `directory` to the product's text or to the tests' text.
fn read_sources(directory: &Path, product_text: &mut String, test_text: &mut String) {
    for entry in directory.read_dir().unwrap() {
        let path = entry.unwrap().path();
        if path.is_dir() {
            read_sources(&path, product_text, test_text);
        } else if path.extension().is_some_and(|extension| extension == "rs") {
            let is_test = path
                .iter()
                .rev()
                .take(4)
                .any(|name| name == "tests" || name.to_string_lossy().ends_with("_tests.rs"));
            let text = if is_test { &mut *test_text } else { &mut *product_text };
            text.push_str(&std::fs::read_to_string(&path).unwrap());
        }
    }
}

#[test]
fn every_planted_bug_has_a_test() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR"));
    let (mut product_text, mut test_text) = (String::new(), String::new());
    read_sources(
        &directory.join("../../crates").canonicalize().unwrap(),
        &mut product_text,
        &mut test_text,
    );
    read_sources(&directory.join("tests"), &mut product_text, &mut test_text);
    let calls = product_text.split("is_bug_planted(\"").skip(1);
    let mut bugs: BTreeSet<_> = calls.filter_map(|rest| rest.split('"').next()).collect();
    assert!(bugs.len() >= 15);
    bugs.retain(|bug| {
        !test_text.contains(&format!("\"{bug}\"")) && !test_text.contains(&format!(" {bug}: "))
    });
    assert!(bugs.is_empty(), "no test plants {bugs:?}");
}
