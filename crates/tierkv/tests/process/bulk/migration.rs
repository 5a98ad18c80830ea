//! `tierkv migrate` from real Valkey servers.

use std::path::Path;
use std::process::Command;
use std::time::Duration;

use tierkv_testkit::client::Reply as ValkeyReply;
use tierkv_testkit::valkey::Valkey;

use crate::harness::{
    Client, Cluster, Process, Reply, WAIT_TIMEOUT, create_command, run_to_error, wait_until,
};

const KEY_COUNT: usize = 3000;

pub fn create_migrate_command(source: &Valkey, target: &Cluster, flags: &[&str]) -> Command {
    let mut command = create_command();
    command.args(["migrate", "--from", &format!("redis://{}", source.address)]);
    command.args(["--address", &target.get_address(0)]).args(flags);
    command
}

/// Returns once the first copy is complete.
pub fn start_migration(command: Command, log_file: &Path) -> Process {
    let mut process = Process::spawn_logged(command, log_file).unwrap();
    wait_until("all keys are copied", || {
        process.check_running().unwrap();
        std::fs::read_to_string(log_file).unwrap().contains("All keys are copied")
    });
    process
}

/// Deletes a third of the keys, and sets the others.
fn write_round(client: &mut Client, keys: &[String], round: usize) {
    let create_write = |(index, key): (usize, &String)| match (index + round) % 3 {
        0 => vec!["DEL".into(), key.clone()],
        _ => vec!["SET".into(), key.clone(), format!("{key} in round {round}")],
    };
    client.run_commands(&Vec::from_iter(keys.iter().enumerate().map(create_write)));
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn live_cluster_is_copied_through_kills_of_the_tool_and_of_a_node() {
    let (sources, directory) = (Valkey::start_cluster(), tempfile::tempdir().unwrap());
    let mut writer = Client::for_valkey(&sources.each_ref().map(|source| source.address));
    let mut target = Cluster::start(3, 6, "");
    let keys: Vec<_> = (0..KEY_COUNT).map(|index| format!("key:{index}")).collect();
    write_round(&mut writer, &keys, 0);
    let first_run = std::thread::scope(|scope| {
        scope.spawn(|| (1..10).for_each(|round| write_round(&mut writer, &keys, round)));
        start_migration(
            create_migrate_command(&sources[0], &target, &[]),
            &directory.path().join("first"),
        )
    });
    drop(first_run);
    write_round(&mut writer, &keys, 10);
    let error = run_to_error(&mut create_migrate_command(&sources[0], &target, &[]));
    assert!(error.contains("pass --resume"), "{error}");
    let empty_source = Valkey::start(&[]);
    let error = run_to_error(&mut create_migrate_command(&empty_source, &target, &["--resume"]));
    assert!(error.contains("pass --accept-removals"), "{error}");

    let log_file = directory.path().join("second");
    let mut resumption = create_migrate_command(&sources[1], &target, &["--resume"]);
    // The time of the kill decides whether round 10 has deleted over half of the copied keys.
    let copies = target.create_client().read_keys(&keys);
    let key_count = copies.iter().filter(|copy| **copy != Reply::Nil).count();
    let removal_count = (copies.iter().zip(writer.read_keys(&keys)))
        .filter(|(copy, value)| **copy != Reply::Nil && *value == Reply::Nil)
        .count();
    if 2 * removal_count > key_count {
        let error = run_to_error(&mut resumption);
        assert!(error.contains("pass --accept-removals"), "{error}");
        assert_eq!(target.create_client().read_keys(&keys), copies);
        resumption.arg("--accept-removals");
    }
    let second_run = start_migration(resumption, &log_file);
    assert_eq!(target.create_client().read_keys(&keys), writer.read_keys(&keys));
    target.kill_node(0);
    write_round(&mut writer, &keys, 11);
    let is_successful = second_run.terminate(WAIT_TIMEOUT);
    let log = std::fs::read_to_string(log_file).unwrap();
    assert!(is_successful && log.ends_with("Equal keys: 2000\n"), "{log}");
    assert_eq!(target.create_client().read_keys(&keys), writer.read_keys(&keys));
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn ttls_are_kept_erased_keys_stay_absent_and_differences_are_counted() {
    let (source, directory) = (Valkey::start(&[]), tempfile::tempdir().unwrap());
    let target = Cluster::start(1, 3, "");
    let mut client = target.create_client();
    for command in [
        "SET a*string v EX 1000",
        "HSET a*hash f 1 g 2",
        "HEXPIRE a*hash 500 FIELDS 1 g",
        "SET a*erased SECRET",
        "XADD a*stream * f v",
        "SET another v",
    ] {
        assert!(!matches!(source.execute(command), ValkeyReply::Error(_)), "{command}");
    }
    client.run_command(&["ERASE", "a*erased"]);
    client.run_command(&["SET", "unrelated", "v"]);
    let log_file = directory.path().join("log");
    let migration =
        start_migration(create_migrate_command(&source, &target, &["--prefix", "a*"]), &log_file);
    assert!(!migration.terminate(WAIT_TIMEOUT));
    let log = std::fs::read_to_string(log_file).unwrap();
    assert!(
        log.contains(
            "Equal keys: 2\nOnly in the source: 1\nOf the unsupported type \"stream\": 1\n"
        ),
        "{log}"
    );
    assert!(matches!(client.run_command(&["TTL", "a*string"]), Reply::Integer(700..=1001)));
    for (key, expected_count) in [("a*erased", 0), ("another", 0), ("unrelated", 1)] {
        assert_eq!(client.run_command(&["EXISTS", key]), Reply::Integer(expected_count), "{key}");
    }

    source.execute("HPERSIST a*hash FIELDS 1 g");
    source.execute("DEL a*string");
    let output = create_migrate_command(&source, &target, &["--prefix", "a*", "--compare"])
        .output()
        .unwrap();
    let expected = "Equal keys: 0\nWith another value or TTL: 1\nOnly in the source: 1\nOnly in the cluster: 1\n";
    assert!(String::from_utf8_lossy(&output.stdout).starts_with(expected), "{output:?}");
}

/// A source reports an expiry only when it removes the key, which can be much later.
#[test]
#[ignore = "needs valkey-server on PATH"]
fn key_that_expires_between_its_read_and_its_import_keeps_no_older_value() {
    let source = Valkey::start(&["--enable-debug-command", "yes"]);
    source.execute("DEBUG SET-ACTIVE-EXPIRE 0");
    let (target, directory) = (Cluster::start(1, 3, ""), tempfile::tempdir().unwrap());
    let mut writer = Client::for_valkey(&[source.address]);
    let keys: Vec<_> = (0..KEY_COUNT).map(|index| format!("key:{index}")).collect();
    write_round(&mut writer, &keys, 0);
    let log_file = directory.path().join("log");
    let migration = start_migration(create_migrate_command(&source, &target, &[]), &log_file);
    let create_expiry = |(index, key): (usize, &String)| {
        vec!["PEXPIRE".into(), key.clone(), (1 + index % 500).to_string()]
    };
    writer.run_commands(&Vec::from_iter(keys.iter().enumerate().map(create_expiry)));
    std::thread::sleep(Duration::from_secs(1));
    migration.terminate(WAIT_TIMEOUT);
    let commands = Vec::from_iter(keys.iter().map(|key| vec!["PTTL".into(), key.clone()]));
    let ttls = target.create_client().run_commands(&commands);
    assert_eq!(ttls.iter().filter(|ttl| **ttl == Reply::Integer(-1)).count(), 0);
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn extra_key_is_counted_once_after_a_restart() {
    let (source, mut target) = (Valkey::start(&[]), Cluster::start(3, 6, ""));
    target.create_client().run_command(&["SET", "extra", "v"]);
    target.kill_all_nodes();
    target.start_all_nodes();
    let output = create_migrate_command(&source, &target, &["--compare"]).output().unwrap();
    assert!(output.stdout.ends_with(b"Only in the cluster: 1\n"), "{output:?}");
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn each_key_of_several_nodes_is_scanned_once() {
    // The three slot ranges of the scan end inside namespaces.
    let (source, target) = (Valkey::start(&[]), Cluster::start(3, 4, ""));
    let keys: Vec<_> = (0..3 * KEY_COUNT).map(|index| format!("key:{index}")).collect();
    write_round(&mut target.create_client(), &keys, 0);
    let output = create_migrate_command(&source, &target, &["--compare"]).output().unwrap();
    assert!(output.stdout.ends_with(b"Only in the cluster: 6000\n"), "{output:?}");
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn resume_finds_all_stale_keys_although_a_node_fails() {
    // Without --accept-removals, a scan precedes the creation of the senders.
    for flags in [&["--resume"][..], &["--resume", "--accept-removals"]] {
        let (source, directory) = (Valkey::start(&[]), tempfile::tempdir().unwrap());
        let mut target = Cluster::start(3, 6, "");
        let keys = Vec::from_iter((0..300).map(|index| format!("key:{index}")));
        let writes = keys.iter().map(|key| vec!["SET".into(), key.clone(), "old".into()]);
        target.create_client().run_commands(&Vec::from_iter(writes));
        for key in &keys[100..] {
            source.execute(&format!("SET {key} new"));
        }
        // The empty key has slot 0, and the other nodes redirect it.
        let owns_first_slot = |index: &usize| {
            let url = format!("redis://{}", target.get_address(*index));
            redis::cmd("GET").arg("").exec(&mut redis::Client::open(url).unwrap()).is_ok()
        };
        let owner_index = (0..3).find(owns_first_slot).unwrap();
        // The fault delays the failover, so the migration discovers the killed owner.
        target.store.set_faults(serde_json::json!([{"fault": "unavailable", "methods": ["PUT"]}]));
        target.kill_node(owner_index);
        let mut command = create_command();
        command.args(["migrate", "--from", &format!("redis://{}", source.address)]);
        command.args(["--address", &target.get_address((owner_index + 1) % 3)]).args(flags);
        let log_file = directory.path().join("log");
        let migration = std::thread::scope(|scope| {
            let start = scope.spawn(|| start_migration(command, &log_file));
            std::thread::sleep(Duration::from_secs(1));
            target.store.set_faults(serde_json::json!([]));
            start.join().unwrap()
        });
        let is_successful = migration.terminate(WAIT_TIMEOUT);
        let log = std::fs::read_to_string(log_file).unwrap();
        assert!(is_successful && log.ends_with("Equal keys: 200\n"), "{log}");
        let copies = target.create_client().read_keys(&keys[..100]);
        assert!(copies.iter().all(|copy| *copy == Reply::Nil));
    }
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn migration_finishes_after_all_nodes_are_replaced() {
    let (source, directory) = (Valkey::start(&[]), tempfile::tempdir().unwrap());
    let mut target = Cluster::start(2, 6, "");
    target.stop_node(1);
    target.wait_until_converged();
    source.execute("HSET hash a 1 b 2");
    let log_file = directory.path().join("log");
    let migration = start_migration(create_migrate_command(&source, &target, &[]), &log_file);
    target.start_all_nodes();
    let keys = Vec::from_iter((0..100).map(|index| format!("key:{index}")));
    for key in &keys {
        source.execute(&format!("SET {key} 1"));
    }
    let is_copied = || !target.create_client().read_keys(&keys).contains(&Reply::Nil);
    wait_until("the keys are copied", is_copied);
    target.stop_node(0);
    // This event raises a floor.
    source.execute("HDEL hash a");
    let is_successful = migration.terminate(WAIT_TIMEOUT);
    let log = std::fs::read_to_string(log_file).unwrap();
    assert!(is_successful && log.ends_with("Equal keys: 101\n"), "{log}");
}
