//! Short versions of the scenarios of `tierkv check`, with the conditions of the full ones.

use std::process::{Command, Output};
use std::sync::Mutex;
use std::thread;
use std::time::Duration;

use tierkv_testkit::process::list_allowed_cpus;

/// Several conditions are time limits, so one cluster runs at a time.
static MACHINE: Mutex<()> = Mutex::new(());
/// A failover needs about 1.5 cores. The time that a hypervisor takes from them delays each of its steps.
const MAX_STOLEN_TIME_PER_SECOND: Duration = Duration::from_millis(250);
const MAX_STARVED_FAILOVER_SECONDS: f64 = 5.0;

fn execute_check(options: &str) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tierkv"));
    command.arg("check").args(options.split(' ')).args(["--seed", "1"]).output().unwrap()
}

fn assert_passed(output: &Output) {
    let [report, progress] =
        [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success() && report.contains("PASSED"), "{progress}\n{report}");
}

fn run_check(options: &str) {
    let _guard = MACHINE.lock();
    assert_passed(&execute_check(options));
}

/// Returns the total time that the hypervisor has taken from the CPUs of this process.
fn read_stolen_time() -> Duration {
    let statistics = std::fs::read_to_string("/proc/stat").unwrap();
    let read_tick_count = |cpu: usize| {
        let prefix = format!("cpu{cpu} ");
        let fields = statistics.lines().find_map(|line| line.strip_prefix(&prefix))?;
        fields.split(' ').nth(7)?.parse::<u64>().ok()
    };
    let tick_counts = list_allowed_cpus().unwrap().into_iter().filter_map(read_tick_count);
    Duration::from_millis(10 * tick_counts.sum::<u64>())
}

/// Returns the times in a report's line on the duration of failovers, and `None` for any other line.
fn parse_failover_seconds(line: &str) -> Option<Vec<f64>> {
    let times = line.split_once("serve the node's slots within 2 s: [")?.1.strip_suffix(']')?;
    let parse_seconds = |time: &str| match time.strip_suffix("ms") {
        Some(milliseconds) => Some(milliseconds.parse::<f64>().ok()? / 1000.0),
        None => time.strip_suffix('s')?.parse().ok(),
    };
    times.split(", ").map(parse_seconds).collect()
}

#[test]
fn failover_times_are_parsed_only_from_their_condition() {
    let line = "FAIL Kill: other nodes serve the node's slots within 2 s: [750.00ms, 30.25s]";
    assert_eq!(parse_failover_seconds(line), Some(vec![0.75, 30.25]));
    assert_eq!(parse_failover_seconds("FAIL every answer is right: [1.00s]"), None);
}

/// The limit of 2 s may be missed only beyond [`MAX_STOLEN_TIME_PER_SECOND`], and no other condition.
/// See journal/bugs/second-failure-fails-over-late.md.
fn run_failover_check(options: &str) {
    let _guard = MACHINE.lock();
    let mut peak_stolen_time = Duration::ZERO;
    let output = thread::scope(|scope| {
        let check = scope.spawn(|| execute_check(options));
        while !check.is_finished() {
            let initial_time = read_stolen_time();
            thread::sleep(Duration::from_secs(1));
            peak_stolen_time =
                peak_stolen_time.max(read_stolen_time().saturating_sub(initial_time));
        }
        check.join().unwrap()
    });
    let report = String::from_utf8_lossy(&output.stdout);
    let failures = Vec::from_iter(report.lines().filter(|line| line.starts_with("FAIL ")));
    eprintln!("up to {peak_stolen_time:?} of CPU time were stolen in a second; {failures:?}");
    let is_only_late = !failures.is_empty()
        && failures.iter().all(|line| {
            parse_failover_seconds(line).is_some_and(|times| {
                times.iter().all(|&seconds| seconds <= MAX_STARVED_FAILOVER_SECONDS)
            })
        });
    if !is_only_late || peak_stolen_time <= MAX_STOLEN_TIME_PER_SECOND {
        assert_passed(&output);
    }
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

#[test]
#[ignore = "runs a cluster for 170 s"]
fn failover_and_rolling_restart_meet_their_limits() {
    run_failover_check("--scenario failover --nodes 4 --read-rate 2000 --write-rate 300");
}

#[test]
#[ignore = "runs a cluster for 170 s"]
fn failover_and_rolling_restart_meet_their_limits_on_the_direct_port() {
    run_failover_check("--scenario failover --direct --nodes 4 --read-rate 2000 --write-rate 300");
}
