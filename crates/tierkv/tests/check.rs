//! Short versions of the scenarios of `tierkv check`, with the conditions of the full ones.

use std::process::Command;
use std::sync::Mutex;

/// Several conditions are time limits, so one cluster runs at a time.
static MACHINE: Mutex<()> = Mutex::new(());

fn run_check(options: &str) {
    run_check_with_known_bug(options, None);
}

/// The condition `known_bug` may fail, and no other. It may also pass, because only timing shows its bug.
fn run_check_with_known_bug(options: &str, known_bug: Option<&str>) {
    let _guard = MACHINE.lock();
    let mut command = Command::new(env!("CARGO_BIN_EXE_tierkv"));
    let output =
        command.arg("check").args(options.split(' ')).args(["--seed", "1"]).output().unwrap();
    let [report, progress] =
        [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    let failures = Vec::from_iter(report.lines().filter(|line| line.starts_with("FAIL ")));
    let is_known_bug = !failures.is_empty()
        && known_bug.is_some_and(|condition| failures.iter().all(|line| line.contains(condition)));
    let has_passed = output.status.success() && report.contains("PASSED");
    assert!(has_passed || is_known_bug, "{progress}\n{report}");
}

#[test]
#[ignore = "runs a cluster for 80 s"]
fn history_under_faults_keeps_the_promises() {
    run_check("--nodes 4 --duration 40s --erasure-deadline 20s --erase-block 0s");
}

#[test]
#[ignore = "runs a cluster for 80 s"]
fn history_under_faults_keeps_the_promises_with_erase_blocks() {
    run_check("--nodes 4 --duration 40s --erasure-deadline 20s");
}

#[test]
#[ignore = "runs a cluster for 80 s"]
fn history_with_direct_writes_keeps_the_promises() {
    run_check("--direct --nodes 4 --duration 40s --erasure-deadline 20s");
}

#[test]
#[ignore = "runs a cluster for 60 s"]
fn outage_with_refused_requests_is_survived() {
    run_check(
        "--scenario outage --direct --nodes 4 --duration 20s --write-rate 2000 --read-rate 2000 --write-queue-limit 4MB --node-arg=--threads=2",
    );
}

#[test]
#[ignore = "runs a cluster for 60 s"]
fn outage_is_survived_through_the_endpoint() {
    run_check(
        "--scenario outage --nodes 4 --duration 20s --write-rate 2000 --read-rate 2000 --write-queue-limit 4MB --node-arg=--threads=2",
    );
}

#[test]
#[ignore = "runs a cluster for 60 s"]
fn outage_with_hung_requests_is_survived() {
    run_check(
        "--scenario outage --outage timeout --nodes 1 --duration 20s --write-rate 2000 --read-rate 2000 --write-queue-limit 16MB --node-arg=--threads=2",
    );
}

#[test]
#[ignore = "runs a cluster for 40 s"]
fn cold_start_under_a_bucket_limit_is_survived() {
    run_check(
        "--scenario cold-start --throttle bucket --get-limit 100 --nodes 3 --duration 20s --keys 60000 --read-rate 4000",
    );
}

#[test]
#[ignore = "runs a cluster for 90 s"]
fn churn_with_crashes_loses_no_segment() {
    run_check(
        "--scenario churn --nodes 3 --duration 30s --keys 20000 --write-rate 1500 --read-rate 300",
    );
}

/// Both releases are this one. `tests/compatibility` has the data of earlier ones.
#[test]
#[ignore = "runs a cluster for 60 s"]
fn rolling_upgrade_fails_no_request() {
    let options = "--scenario upgrade --nodes 4 --duration 2s --read-rate 2000 --write-rate 300";
    run_check(&format!("{options} --old-binary {}", env!("CARGO_BIN_EXE_tierkv")));
}

/// Known issue: journal/bugs/second-failure-fails-over-late.md
#[test]
#[ignore = "runs a cluster for 170 s"]
fn known_bug_failover_and_rolling_restart_meet_their_limits() {
    run_check_with_known_bug(
        "--scenario failover --nodes 4 --read-rate 2000 --write-rate 300",
        Some("other nodes serve the node's slots within 2 s"),
    );
}

/// Known issue: journal/bugs/second-failure-fails-over-late.md
#[test]
#[ignore = "runs a cluster for 170 s"]
fn known_bug_failover_and_rolling_restart_meet_their_limits_on_the_direct_port() {
    run_check_with_known_bug(
        "--scenario failover --direct --nodes 4 --read-rate 2000 --write-rate 300",
        Some("other nodes serve the node's slots within 2 s"),
    );
}
