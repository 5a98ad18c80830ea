//! `init`, `status`, draining and node identity.

use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{
    Cluster, ObjectStore, Process, StoreKind, WAIT_TIMEOUT, create_command, run_to_error,
    run_to_success, wait_until,
};
use crate::model::Model;

#[test]
fn init_is_repeatable_and_never_overwrites() {
    let store = ObjectStore::start(StoreKind::read_from_environment());
    let init = |count| store.create_command(&["init", "--namespaces", count]);
    run_to_success(&mut init("3"));
    let objects = store.read_all_objects();
    run_to_success(&mut init("3"));
    assert!(run_to_error(&mut init("4")).contains("already exists with 3 namespaces"));
    assert!(run_to_error(&mut init("0")).contains("--namespaces"));
    run_to_success(&mut store.create_command(&["init"]));
    assert!(store.read_all_objects() == objects);
}

#[test]
fn init_needs_no_namespace_count() {
    let store = ObjectStore::start(StoreKind::read_from_environment());
    assert!(run_to_success(&mut store.create_command(&["init"])).contains("with 480 namespaces"));
}

#[test]
fn serve_refuses_conflicts_with_a_running_node() {
    let cluster = Cluster::start(1, 1, "");
    let cache_directory = cluster.get_cache_directory(0);
    for (flag, value, expected) in [
        ("--node-id", "node0", "node0 is running"),
        ("--listen", &cluster.get_address(0), "cannot listen"),
        ("--cache-dir", cache_directory.to_str().unwrap(), "another process"),
        ("--store", "s3://bucket/other", "tierkv init"),
    ] {
        let mut command = cluster.create_serve_command(1);
        let error = run_to_error(command.args(["--log-level", "off", flag, value]));
        assert!(error.contains(expected), "{flag}: {error}");
    }
    let error = run_to_error(&mut cluster.store.create_command(&["node", "forget", "node0"]));
    assert!(error.contains("is running"), "{error}");
}

#[test]
fn forget_waits_for_a_paused_node_unless_its_exit_is_stated() {
    let mut cluster = Cluster::start(3, 3, "--outage-read-limit 10s");
    let (mut model, mut client) = (Model::new(100), cluster.create_client());
    model.write_round(&mut client);
    cluster.nodes[1..].iter_mut().flatten().for_each(|node| node.send_signal(Signal::STOP));
    let forget_node = |arguments: &[&str]| {
        let output =
            cluster.store.create_command(&["node", "forget"]).args(arguments).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        assert!(String::from_utf8(output.stdout).unwrap().contains("is forgotten"));
        String::from_utf8(output.stderr).unwrap()
    };
    let start_time = Instant::now();
    let progress = forget_node(&["node1"]);
    assert!(progress.contains("Waiting 11s") && progress.contains("--exited"), "{progress}");
    assert!(start_time.elapsed() >= Duration::from_secs(11));
    assert!(!forget_node(&["node2", "--exited"]).contains("Waiting"));
    for mut node in cluster.nodes[1..].iter_mut().filter_map(Option::take) {
        node.send_signal(Signal::CONT);
        assert!(!node.wait_for_exit(WAIT_TIMEOUT).unwrap().success());
    }
    cluster.wait_until_converged();
    model.check_values(&mut cluster.create_client());
}

#[test]
fn node_starts_after_wrong_404s_for_the_cluster_record() {
    let mut cluster = Cluster::start_on(StoreKind::StandIn, 1, 1, "");
    cluster.kill_node(0);
    cluster.store.set_faults(json!([{"fault": "not_found", "key_contains": "/cluster"}]));
    cluster.start_node(0);
    wait_until("the node retries", || {
        cluster.nodes[0].as_mut().unwrap().check_running().unwrap();
        cluster.read_log(0).contains("cannot start yet")
    });
    cluster.store.set_faults(json!([]));
    cluster.wait_until_converged();
}

#[test]
fn sigterm_and_drain_hand_over_without_a_failover() {
    let mut cluster = Cluster::start(3, 6, "");
    let (mut model, mut client) = (Model::new(500), cluster.create_client());
    model.write_round(&mut client);
    cluster.stop_node(0);
    model.write_round(&mut client);
    run_to_success(create_command().args(["node", "drain", "--address", &cluster.get_address(1)]));
    assert!(cluster.nodes[1].take().unwrap().wait_for_exit(WAIT_TIMEOUT).unwrap().success());
    model.check_values(&mut client);
    assert_eq!(cluster.sum_statistic("/cluster/statistics/owned_namespaces"), 6);
    assert_eq!(cluster.sum_statistic("/cluster/statistics/failovers_total"), 0);
    cluster.stop_node(2);
    cluster.start_all_nodes();
    model.check_values(&mut client);
}

#[test]
fn first_signal_does_not_interrupt_a_requested_drain() {
    let mut cluster = Cluster::start(2, 2, "--shutdown-delay 5s");
    run_to_success(create_command().args(["node", "drain", "--address", &cluster.get_address(1)]));
    wait_until("the node drains", || cluster.read_log(1).contains("draining"));
    assert!(cluster.nodes[1].take().unwrap().terminate(WAIT_TIMEOUT));
}

#[test]
fn status_reports_every_node_and_namespace() {
    let mut cluster = Cluster::start(3, 6, "--log-format json");
    // Written rows stay in RAM, so only those that exceed the row cache are read from the SSD.
    let (mut model, mut client) = (Model::new(30_000), cluster.create_client());
    (0..4).for_each(|_| model.write_round(&mut client));
    model.check_values(&mut client);
    let address = cluster.get_address(0);
    let run_status = |flags: &[&str]| {
        run_to_success(create_command().args(["status", "--address", &address]).args(flags))
    };
    let report: Value = serde_json::from_str(&run_status(&["--json"])).unwrap();
    assert_eq!(report["served_namespace_count"], json!(6));
    assert_eq!(report["nodes"].as_array().unwrap().len(), 3);
    // These are zero or null if the report reads a counter that the node does not have.
    for pointer in [
        "/monthly_request_cost_dollars",
        "/erasure_lag_ms",
        "/nodes/0/commands_per_second",
        "/nodes/0/store_puts_per_second",
        "/nodes/0/store_gets_per_second",
        "/nodes/0/ram_hit_ratio",
        "/nodes/0/ssd_hit_ratio",
        "/namespaces/0/statistics/estimated_key_count",
    ] {
        assert!(report.pointer(pointer).and_then(Value::as_f64) > Some(0.0), "{pointer}");
    }
    for line in cluster.read_log(0).lines() {
        assert!(serde_json::from_str::<Value>(line).unwrap()["level"].is_string());
    }

    cluster.kill_node(2);
    let text = run_status(&[]);
    assert!(
        text.lines().any(|line| line.contains("node2") && line.contains("unreachable")),
        "{text}"
    );
    let error =
        run_to_error(create_command().args(["status", "--address", &cluster.get_address(2)]));
    assert!(error.contains("cannot connect"), "{error}");
}

#[test]
fn watch_continues_through_other_nodes() {
    let mut cluster = Cluster::start(3, 3, "");
    let mut command = create_command();
    command
        .args("status --watch --json --interval 100ms --address".split(' '))
        .arg(cluster.get_address(0));
    command.stdout(Stdio::piped());
    let mut watch = Process::spawn(command).unwrap();
    let mut lines = BufReader::new(watch.child.stdout.take().unwrap()).lines();
    let mut read_report =
        || serde_json::from_str::<Value>(&lines.next().unwrap().unwrap()).unwrap();
    assert_eq!(read_report()["nodes"][0]["state"], "active");
    cluster.kill_node(0);
    wait_until("the watch shows the failover", || {
        let report = read_report();
        report["nodes"][0]["state"] == "unreachable" && report["served_namespace_count"] == 3
    });
}

#[test]
fn operator_commands_use_tls_and_a_password() {
    let mut cluster = Cluster::start(1, 1, "");
    cluster.stop_node(0);
    let directory = tempfile::tempdir().unwrap();
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    std::fs::write(directory.path().join("certificate.pem"), identity.cert.pem()).unwrap();
    std::fs::write(directory.path().join("key.pem"), identity.signing_key.serialize_pem()).unwrap();
    let mut serve = cluster.create_serve_command(0);
    serve.args("--log-level off --tls-certificate certificate.pem --tls-key key.pem".split(' '));
    serve.current_dir(&directory).env("TIERKV_PASSWORD", "secret");
    let _node = Process::spawn(serve).unwrap();
    let create_status = || {
        let mut command = create_command();
        command.args([
            "status",
            "--tls-ca",
            "certificate.pem",
            "--address",
            &cluster.get_address(0),
        ]);
        command.current_dir(&directory);
        command
    };
    wait_until("status succeeds with the password", || {
        create_status().env("TIERKV_PASSWORD", "secret").output().unwrap().status.success()
    });
    assert!(run_to_error(&mut create_status()).contains("NOAUTH"));
}

#[test]
fn node_disables_core_dumps() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let limit = getrlimit(Resource::Core);
    setrlimit(Resource::Core, Rlimit { current: limit.maximum, ..limit }).unwrap();
    let cluster = Cluster::start(1, 1, "");
    let pid = cluster.nodes[0].as_ref().unwrap().child.id();
    let limits = std::fs::read_to_string(format!("/proc/{pid}/limits")).unwrap();
    let columns = limits.lines().find_map(|line| line.strip_prefix("Max core file size")).unwrap();
    assert_eq!(columns.split_whitespace().next(), Some("0"));
}
