//! `tierkv erase` and `tierkv erasure-report`.

use std::path::Path;
use std::process::Command;

use crate::harness::{Cluster, Reply, create_command, run_to_error, run_to_success, wait_until};

fn create_case_command(name: &str, cluster: &Cluster, directory: &Path) -> Command {
    let mut command = create_command();
    command.current_dir(directory);
    command.args([name, "--case", "request-1", "--address", &cluster.get_address(0)]);
    if name == "erase" {
        command.args(["--keys-from", "keys.txt"]);
    }
    command
}

/// Returns whether the command succeeded, and the report.
fn run_report(cluster: &Cluster, directory: &Path) -> (bool, String) {
    let output = create_case_command("erasure-report", cluster, directory).output().unwrap();
    (output.status.success(), String::from_utf8(output.stdout).unwrap())
}

#[test]
fn a_report_succeeds_only_while_every_key_of_the_case_is_erased() {
    let mut cluster = Cluster::start(3, 3, "--erasure-deadline 8s --late-upload-window 0s");
    let (mut client, directory) = (cluster.create_client(), tempfile::tempdir().unwrap());
    let directory = directory.path();
    let keys: Vec<_> = (0..20).map(|index| format!("customer:{index}")).collect();
    let commands = keys.iter().map(|key| vec!["SET".into(), key.clone(), "value".into()]);
    client.run_commands(&commands.collect::<Vec<_>>());

    std::fs::write(directory.join("keys.txt"), format!("{}\nabsent ", keys.join("\n"))).unwrap();
    let error = run_to_error(&mut create_case_command("erase", &cluster, directory));
    assert!(error.contains("line 21: it has a space"), "{error}");
    assert_eq!(client.read_keys(&keys), vec![Reply::Text("value".into()); 20]);

    // The keys of node 2 wait for its successor, and its cache keeps all receipts pending.
    cluster.kill_node(2);
    let text = format!("\u{feff}{}\r\nabsent\r\nabsent\r\n", keys.join("\r\n"));
    std::fs::write(directory.join("keys.txt"), text).unwrap();
    let output = run_to_success(&mut create_case_command("erase", &cluster, directory));
    assert!(
        output.contains("21 keys are erased, 0 of them by an earlier run. 1 had no row"),
        "{output}"
    );
    assert_eq!(client.read_keys(&keys), vec![Reply::Nil; 20]);
    let (is_complete, report) = run_report(&cluster, directory);
    assert!(!is_complete && report.contains("0 complete, 21 pending, 0 failed"), "{report}");

    cluster.start_node(2);
    wait_until("the report is complete", || run_report(&cluster, directory).0);

    assert_eq!(client.run_command(&["TIERKV", "UNBLOCK", &keys[0]]), Reply::Integer(1));
    assert_eq!(client.run_command(&["INCR", &keys[0]]), Reply::Integer(1));
    let (is_complete, report) = run_report(&cluster, directory);
    assert!(!is_complete && report.contains("\"customer:0\"  (NOTERASED"), "{report}");
    let output = run_to_success(&mut create_case_command("erase", &cluster, directory));
    assert!(output.contains("20 of them by an earlier run. 1 had no row"), "{output}");
    assert_eq!(client.read_keys(&keys), vec![Reply::Nil; 20]);

    assert_eq!(client.run_command(&["TIERKV", "UNBLOCK", &keys[1]]), Reply::Integer(1));
    let output = run_to_success(&mut create_case_command("erase", &cluster, directory));
    assert!(output.contains("20 of them by an earlier run"), "{output}");
    assert_eq!(client.run_command(&["INCR", &keys[1]]).get_error_code(), Some("ERASED"));

    let other_cluster = Cluster::start(1, 1, "");
    for name in ["erase", "erasure-report"] {
        let error = run_to_error(&mut create_case_command(name, &other_cluster, directory));
        assert!(error.contains("belongs to cluster"), "{error}");
    }
}

#[test]
fn repeat_erases_a_key_again_only_after_a_later_version() {
    let (cluster, directory) = (Cluster::start(1, 1, ""), tempfile::tempdir().unwrap());
    run_to_success(&mut cluster.store.create_command(&["configure", "--erase-block=1s"]));
    std::fs::write(directory.path().join("keys.txt"), "key").unwrap();
    let (mut client, mut erase) =
        (cluster.create_client(), create_case_command("erase", &cluster, directory.path()));
    run_to_success(&mut erase);
    std::thread::sleep(std::time::Duration::from_secs(3));
    let output = run_to_success(&mut erase);
    assert!(output.contains("1 of them by an earlier run"), "{output}");
    let write = ["SET", "key", "later", "PX", "100"];
    wait_until("the block ends", || client.run_command(&write).get_error_code().is_none());
    wait_until("the key expires", || client.run_command(&["EXISTS", "key"]) == Reply::Integer(0));
    let output = run_to_success(&mut erase);
    assert!(output.contains("1 keys are erased, 0 of them by an earlier run"), "{output}");
}
