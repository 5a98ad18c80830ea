//! `tierkv bench`. Its subcommands start their own clusters.

use std::path::Path;
use std::process::Command;

use serde_json::Value;

use crate::harness::{create_command, run_to_error, run_to_success};

fn create_bench_command(arguments: &str, directory: &Path) -> Command {
    let mut command = create_command();
    let machine = "--share-cpus --latency none --total-memory 2GiB --generator-cores 2";
    command.arg("bench").args(arguments.split(' ')).args(machine.split(' '));
    command.args((!arguments.contains("--namespaces")).then_some("--namespaces=2"));
    command.arg("--disk-dir").arg(directory).arg("--store-dir").arg(directory);
    command
}

fn run_to_json(command: &mut Command) -> Value {
    serde_json::from_str(&run_to_success(command)).unwrap()
}

#[test]
fn compare_runs_an_edited_workload_and_removes_its_files() {
    let (directory, workload_file) =
        (tempfile::tempdir().unwrap(), tempfile::NamedTempFile::new().unwrap());
    let mut command =
        create_bench_command("compare --seeds 10 --print-workloads", directory.path());
    let mut workloads = run_to_json(&mut command);
    workloads[0]["backfill"]["rows"]["end"] = 256.into();
    for table in workloads[0]["tables"].as_array_mut().unwrap() {
        (table["row_count"], table["hot_row_count"]) = (256.into(), 256.into());
    }
    std::fs::write(&workload_file, workloads.to_string()).unwrap();
    let arguments = "compare --system tierkv --nodes 2 --rate 5000 --duration 1s --json";
    let mut command = create_bench_command(arguments, directory.path());
    let report = run_to_json(command.arg("--workloads").arg(workload_file.path()));
    let trial = &report["runs"][0]["trials"][0];
    assert_eq!(report["runs"][0]["wrong_answers"], 0);
    for path in ["/run/reads", "/run/writes", "/store/requests/PUT", "/server_cpu_us_per_operation"]
    {
        assert!(trial.pointer(path).and_then(Value::as_f64) > Some(0.0), "{path} in {trial}");
    }
    assert_eq!(std::fs::read_dir(&directory).unwrap().count(), 0);
}

#[test]
fn compare_runs_a_velocity_workload_on_both_ports() {
    let (directory, workload_file) =
        (tempfile::tempdir().unwrap(), tempfile::NamedTempFile::new().unwrap());
    let arguments = "compare --velocity mixed --seeds 1 --print-workloads";
    let mut workloads = run_to_json(&mut create_bench_command(arguments, directory.path()));
    for table in workloads[0]["tables"].as_array_mut().unwrap() {
        (table["row_count"], table["hot_row_count"]) = (256.into(), 256.into());
    }
    std::fs::write(&workload_file, workloads.to_string()).unwrap();
    for (system, uses_endpoints) in [("tierkv-direct", false), ("tierkv", true)] {
        let arguments = "compare --nodes 2 --rate 5000 --duration 1s --json";
        let mut command = create_bench_command(arguments, directory.path());
        command.args(["--system", system]);
        let report = run_to_json(command.arg("--workloads").arg(workload_file.path()));
        let trial = &report["runs"][0]["trials"][0];
        assert_eq!(report["runs"][0]["wrong_answers"], 0);
        assert!(trial["run"]["writes"].as_u64() > Some(0), "{trial}");
        let mut names = trial["counters"].as_object().unwrap().keys();
        assert_eq!(names.any(|name| name.contains("forwarded")), uses_endpoints, "{trial}");
    }
}

#[test]
fn tiers_counts_store_reads_of_rows_that_do_not_fit_the_caches() {
    let directory = tempfile::tempdir().unwrap();
    let arguments = "tiers --nodes 1 --ssd-size 12MiB --value-size 8192 --all-rows --skew 0 --fetch-width 5 \
                     --read-rate 200 --write-rate 20 --steady-phases 1 --backfill-size 0.1 --duration 1s --json";
    let report = run_to_json(&mut create_bench_command(arguments, directory.path()));
    let phases = report["phases"].as_array().unwrap();
    assert!(phases.iter().map(|phase| &phase["phase"]).eq(["steady-1", "backfill", "after"]));
    assert!(phases[0]["store_reads_per_present_row"].as_f64() > Some(0.0), "{}", phases[0]);
    assert!((0.55..0.65).contains(&report["ideal_miss_share"].as_f64().unwrap()));
}

#[test]
fn tiers_reports_the_roofline_and_stalls_the_disk() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let arguments = "tiers --nodes 1 --ssd-size 12MiB --skew 0 --fetch-width 10 --read-rate 500 --write-rate 20 \
                     --steady-phases 1 --backfill-size 0 --duration 3s --disk-stall 1s --json";
    let output = create_bench_command(arguments, directory.path()).output().unwrap();
    let log = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{log}");
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    let phases = report["phases"].as_array().unwrap();
    assert!(phases.iter().map(|phase| &phase["phase"]).eq(["steady-1", "stall", "recovery-1"]));
    assert!(phases[1]["trial"]["counters"]["disk_cache.bypasses_total"].as_f64() >= Some(1.0));
    assert!(phases[1]["store_reads_per_fetch"].as_f64() > Some(0.5), "{}", phases[1]);
    // Container runtimes deny io_uring.
    if !log.contains("no roofline, which needs io_uring and direct I/O: Operation not permitted") {
        let roofline = &phases[0]["roofline"];
        // Of 10 rows, 2 are absent, and RAM holds at most a quarter of the others.
        let read_count = roofline["disk_reads_per_fetch"].as_f64().unwrap();
        assert!((2.0..=10.0).contains(&read_count), "{roofline}");
        assert!(roofline["p99_ratio"].as_f64() > Some(0.0) && log.contains("roofline  ratio"));
    }
}

#[test]
fn main_job_uses_every_endpoint_or_the_direct_ports() {
    let cluster = crate::harness::Cluster::start(2, 4, "");
    let run_job = |address: &str| {
        let flags = "--keys 500 --duration 1s --read-rate 2000 --write-rate 200 --json --quiet";
        let report = run_to_json(
            create_command().args(["bench", "--address", address]).args(flags.split(' ')),
        );
        assert_eq!(report["node_count"], 2);
        assert_eq!(report["wrong_answers"], 0);
        [0, 1].map(|index| {
            cluster.fetch_status(index).pointer("/server/commands_total_by_tier/forwarded").unwrap()
                != 0
        })
    };
    assert_eq!(run_job(&cluster.get_address(0)), [false; 2]);
    assert_eq!(
        run_job(&[0, 1].map(|index| cluster.get_endpoint_address(index)).join(",")),
        [true; 2]
    );
}

#[test]
fn invalid_options_give_one_line() {
    let directory = tempfile::tempdir().unwrap();
    for (arguments, expected) in [
        ("compare --system old=no-such-binary", "cannot run"),
        ("compare --system tierkv --system tierkv", "same label"),
        ("compare --seeds 4-1", "FIRST-LAST"),
        ("tiers --disk-stall 20s", "half of --duration"),
        ("tiers --absent-share 2", "absent_share is 2"),
    ] {
        let error = run_to_error(&mut create_bench_command(arguments, directory.path()));
        assert!(error.contains(expected), "{error}");
    }
}

/// Without the store no failover can end, so only replicas can answer the failed node's rows.
#[test]
fn fetches_succeed_while_an_owner_is_killed_or_frozen_in_an_outage() {
    let directory = tempfile::tempdir().unwrap();
    let arguments = "faults --faults kill-in-outage,freeze-in-outage --rows 2000 --fetch-width 20 --rate 2000 \
                     --namespaces 6 --warm-up 3s --duration 3s --json";
    let report = run_to_json(&mut create_bench_command(arguments, directory.path()));
    for run in report["runs"].as_array().unwrap() {
        let trial = &run["with_fault"];
        assert_eq!(trial["run"]["failed_fetches"], 0, "{}", trial["run"]["read_errors"]);
        assert!(
            trial["counters"]["server.hedged_reads_won_total"].as_f64() > Some(100.0),
            "{trial}"
        );
    }
}
