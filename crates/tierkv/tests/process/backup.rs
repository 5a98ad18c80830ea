//! `backup` and `promote`, on real processes and two store servers.

mod content;
mod running_nodes;
mod settings;
mod sources;

use std::collections::BTreeMap;
use std::process::Command;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::json;

use crate::erasure::{erase_key, format_marker, run_checked, search_cache_files, search_objects};
use crate::harness::{
    Client, Cluster, ObjectStore, Process, Reply, SMALL_SIZE_FLAGS, StoreKind, WAIT_TIMEOUT,
    create_command, run_to_error, run_to_success, wait_until,
};

const ERASURE_FLAGS: &str = "--erasure-deadline 8s --late-upload-window 0s";
const KEY_COUNT: usize = 600;

pub fn start_backup_store() -> ObjectStore {
    ObjectStore::start_with_url(StoreKind::StandIn, "s3://bucket/copy")
}

pub fn create_backup_command(cluster: &Cluster, target: &ObjectStore) -> Command {
    let (url, endpoint) = (&target.launcher.store_url, &target.launcher.endpoint);
    cluster.store.create_command(&["backup", "--to", url, "--to-endpoint", endpoint])
}

pub fn promote(store: &ObjectStore) -> String {
    run_to_success(&mut store.create_command(&["promote", "--accept-lost-writes"]))
}

fn start_promoted_cluster(store: ObjectStore) -> (Cluster, Client) {
    promote(&store);
    let cluster = Cluster::start_on_store(store, 1, SMALL_SIZE_FLAGS.into());
    let client = cluster.create_client();
    (cluster, client)
}

fn destroy_bucket(store: &ObjectStore) {
    store.restore_objects(&BTreeMap::new());
}

pub fn run_commands(client: &mut Client, lines: impl IntoIterator<Item = String>) -> Vec<Reply> {
    let split = |line: String| Vec::from_iter(line.split(' ').map(String::from));
    let replies = client.run_commands(&Vec::from_iter(lines.into_iter().map(split)));
    assert_eq!(replies.iter().find_map(Reply::get_error_code), None);
    replies
}

/// Writes a string, a hash, a set, a sorted set and a list for each index.
fn write_rows(client: &mut Client, version: &str) {
    let create_commands = |index| {
        [
            format!("SET {{{index}}}s {version}{index:0200}"),
            format!("HSET {{{index}}}h a {version} b {version}"),
            format!("SADD {{{index}}}m a b {version}"),
            format!("ZADD {{{index}}}z 1 a 2 b 3 {version}"),
            format!("RPUSH {{{index}}}l a b {version}"),
        ]
    };
    run_commands(client, (0..KEY_COUNT).flat_map(create_commands));
}

fn read_rows(client: &mut Client) -> Vec<Reply> {
    let create_commands = |index| {
        [
            "GET Ks",
            "GET Krenamed",
            "HGET Kh a",
            "HGET Kh b",
            "SCARD Km",
            "SISMEMBER Km b",
            "ZCARD Kz",
            "ZSCORE Kz a",
            "LLEN Kl",
            "LINDEX Kl 0",
        ]
        .map(|command| command.replacen(" K", &format!(" {{{index}}}"), 1))
    };
    run_commands(client, (0..KEY_COUNT).flat_map(create_commands))
}

fn check_erasure(client: &mut Client, key: &str, receipt: &str) -> bool {
    client.run_command(&["ERASURE", key, receipt]) == Reply::Text("complete".into())
}

#[test]
fn promotion_after_the_loss_of_the_first_bucket_keeps_every_delete() {
    let (mut cluster, target) = (Cluster::start(2, 5, ERASURE_FLAGS), start_backup_store());
    let mut client = cluster.create_client();
    write_rows(&mut client, "first");
    let Reply::Text(digest) = client.run_command(&["SCRIPT", "LOAD", "return 7"]) else { panic!() };
    run_checked(&mut client, &format!("SET early {}", format_marker(1)));
    run_checked(&mut client, &format!("SET late {}", format_marker(2)));
    let mut command = create_backup_command(&cluster, &target);
    command.arg("--follow");
    let log_path = cluster.get_cache_directory(9).with_extension("log");
    let follower = Process::spawn_logged(command, &log_path).unwrap();
    wait_until("the backup has the marker", || {
        search_objects(&target).values().any(|indexes| indexes.contains(&1))
    });
    write_rows(&mut client, "second");
    let early_receipt = erase_key(&mut client, "early");
    wait_until("the erasure is complete", || check_erasure(&mut client, "early", &early_receipt));
    for store in [&cluster.store, &target] {
        assert!(search_objects(store).values().all(|indexes| !indexes.contains(&1)));
    }
    assert!(follower.terminate(WAIT_TIMEOUT));

    // Only the journal has these.
    let create_delete = |index: usize| match index % 7 {
        0 => format!("DEL {{{index}}}s {{{index}}}h {{{index}}}l"),
        1 => format!("HDEL {{{index}}}h a"),
        2 => format!("SREM {{{index}}}m b"),
        3 => format!("ZREM {{{index}}}z a"),
        4 => format!("LPOP {{{index}}}l"),
        5 => format!("RENAME {{{index}}}s {{{index}}}renamed"),
        _ => format!("EXPIRE {{{index}}}z 0"),
    };
    run_commands(&mut client, (0..KEY_COUNT).map(create_delete));
    let late_receipt = erase_key(&mut client, "late");
    let expected_rows = read_rows(&mut client);
    run_checked(&mut client, "SET lost 1");
    cluster.kill_all_nodes();
    destroy_bucket(&cluster.store);

    let cache_directory = cluster.get_cache_directory(8);
    let address = cluster.get_address(2).parse().unwrap();
    let mut node = target.launcher.create_node_command("node", address, &cache_directory, &[]);
    assert!(run_to_error(&mut node).contains("`tierkv promote`"));
    assert!(
        run_to_error(&mut target.create_command(&["promote"])).contains("--accept-lost-writes")
    );
    assert!(promote(&target).contains("is now a cluster"));
    assert!(promote(&target).contains("is already a cluster"));
    let promoted = Cluster::start_on_store(
        target,
        2,
        SMALL_SIZE_FLAGS.to_owned() + " --late-upload-window 0s",
    );
    let mut client = promoted.create_client();
    assert!(read_rows(&mut client) == expected_rows);
    assert_eq!(client.run_command(&["EXISTS", "lost"]), Reply::Integer(0));
    assert_eq!(client.run_command(&["EVALSHA", &digest, "1", "early"]), Reply::Integer(7));
    for key in ["early", "late"] {
        assert_eq!(client.run_command(&["SET", key, "1"]).get_error_code(), Some("ERASED"));
    }
    wait_until("the promoted bucket is clean", || search_objects(&promoted.store).is_empty());
    assert!(!check_erasure(&mut client, "late", &late_receipt));
    let forget = ["backup", "--forget", &cluster.store.launcher.store_url];
    run_to_success(&mut promoted.store.create_command(&forget));
    wait_until("the erasure is complete", || check_erasure(&mut client, "late", &late_receipt));
    assert!(check_erasure(&mut client, "early", &early_receipt));
    assert!(search_objects(&promoted.store).is_empty());
    assert!(search_cache_files(&promoted, 0..2).is_empty());
    run_to_success(&mut promoted.store.create_command(&["verify"]));
}

#[test]
fn backup_that_was_paused_during_an_erasure_uploads_no_erased_data() {
    erase_beside_a_paused_backup(ERASURE_FLAGS, |_| ());
}

#[test]
fn backup_that_was_paused_while_the_deadline_fell_uploads_no_erased_data() {
    erase_beside_a_paused_backup("--late-upload-window 0s", |cluster| {
        run_to_success(&mut cluster.store.create_command(&[
            "configure",
            "--erasure-deadline",
            "8s",
        ]));
    });
}

fn erase_beside_a_paused_backup(flags: &str, during_pause: impl Fn(&Cluster)) {
    let (cluster, target) = (Cluster::start(1, 1, flags), start_backup_store());
    let mut client = cluster.create_client();
    run_to_success(&mut create_backup_command(&cluster, &target));
    let start_backup = |flags: &[&str], index| {
        let mut command = create_backup_command(&cluster, &target);
        command.args(flags);
        let log_path = cluster.get_cache_directory(index).with_extension("log");
        Process::spawn_logged(command, &log_path).unwrap()
    };
    run_checked(&mut client, &format!("SET key {}", format_marker(1)));
    let fail_uploads =
        |key| json!({"fault": "unavailable", "methods": ["PUT"], "key_contains": key});
    target.set_faults(json!(["/log/", "/table/"].map(fail_uploads)));
    let mut paused_backup = start_backup(&[], 8);
    // Its upload has failed by then, and awaits a retry.
    std::thread::sleep(Duration::from_secs(1));
    paused_backup.send_signal(Signal::STOP);
    target.set_faults(json!([]));

    during_pause(&cluster);
    let follower = start_backup(&["--follow"], 9);
    let receipt = erase_key(&mut client, "key");
    wait_until("the erasure is complete", || check_erasure(&mut client, "key", &receipt));
    assert!(follower.terminate(WAIT_TIMEOUT));
    target.set_faults(json!([{"fault": "unavailable", "methods": ["DELETE"]}]));
    paused_backup.send_signal(Signal::CONT);
    paused_backup.wait_for_exit(Duration::from_secs(3));
    assert_eq!(search_objects(&target), BTreeMap::new());
}

#[test]
fn deletes_are_indeterminate_while_the_backup_is_down_or_destroyed() {
    let (cluster, target) = (Cluster::start(1, 3, "--allow-flush"), start_backup_store());
    let mut client = cluster.create_client();
    run_checked(&mut client, "MSET {a}1 1 {a}2 1 {a}3 1");
    let output = run_to_success(&mut create_backup_command(&cluster, &target));
    assert!(output.contains("Repeat it regularly, or destroy the backup"), "{output}");
    run_to_success(&mut target.create_command(&["verify"]));
    client.retried_codes.clear();

    target.set_faults(json!([{"fault": "unavailable"}]));
    assert_eq!(client.run_command(&["DEL", "{a}1"]).get_error_code(), Some("INDETERMINATE"));
    let start_time = Instant::now();
    for command in [&["ERASE", "{a}2"][..], &["ONCE", "{a}3", "id", "DEL", "{a}3"]] {
        assert_eq!(client.run_command(command).get_error_code(), Some("INDETERMINATE"));
    }
    assert!(start_time.elapsed() < Duration::from_secs(3), "only the first delete waits");
    let repeat = ["ONCE", "{a}3", "id", "DEL", "{a}3"];
    assert_eq!(client.run_command(&repeat).get_error_code(), Some("INDETERMINATE"));
    assert_eq!(run_checked(&mut client, "EXISTS {a}1 {a}2 {a}3"), Reply::Integer(0));
    run_checked(&mut client, "SET other 1");
    let status =
        run_to_success(create_command().args(["status", "--address", &cluster.get_address(0)]));
    assert!(
        status.contains("The backup lags by") && status.contains("takes no deletes"),
        "{status}"
    );
    target.set_faults(json!([]));
    wait_until("the repeat is acknowledged", || client.run_command(&repeat) == Reply::Integer(1));

    let forget = ["backup", "--forget", &target.launcher.store_url];
    assert!(run_to_error(&mut cluster.store.create_command(&forget)).contains("still holds data"));
    destroy_bucket(&target);
    assert_eq!(client.run_command(&["DEL", "other"]).get_error_code(), Some("INDETERMINATE"));
    assert!(run_to_error(&mut create_backup_command(&cluster, &target)).contains("--forget"));
    run_to_success(&mut cluster.store.create_command(&forget));
    wait_until("deletes succeed", || client.run_command(&["DEL", "other"]) == Reply::Integer(0));
    assert_eq!(target.list_keys(""), [""; 0]);
}

#[test]
fn repair_copies_damaged_objects_back_and_a_cutover_loses_nothing() {
    let (mut cluster, target) = (Cluster::start(1, 3, "--disk-cache 0"), start_backup_store());
    write_rows(&mut cluster.create_client(), "first");
    let expected_rows = read_rows(&mut cluster.create_client());
    // This flushes the rows.
    run_to_success(&mut cluster.store.create_command(&["snapshot", "create"]));
    cluster.stop_node(0);
    run_to_success(&mut create_backup_command(&cluster, &target));
    for (index, key) in target.list_keys("/table/").iter().enumerate() {
        match index % 2 {
            0 => cluster.store.delete_object(key),
            _ => cluster.store.write_object(key, "damaged".into()),
        }
    }
    cluster.start_all_nodes();
    let mut client = cluster.create_client();
    assert_eq!(client.run_command(&["GET", "{0}s"]).get_error_code(), Some("CORRUPT"));
    let plan = run_to_success(&mut cluster.store.create_command(&["repair", "--from-backup"]));
    assert!(plan.contains("Repeat this command with --apply"), "{plan}");
    run_to_success(&mut cluster.store.create_command(&["repair", "--from-backup", "--apply"]));
    client.retried_codes.push("CORRUPT");
    assert!(read_rows(&mut client) == expected_rows);

    write_rows(&mut client, "second");
    let expected_rows = read_rows(&mut client);
    let mut cutover = target.create_command(&["promote", "--cutover"]);
    assert!(run_to_error(&mut cutover).contains("needs all nodes stopped"));
    assert_eq!(run_checked(&mut client, "DEL absent"), Reply::Integer(0));
    cluster.stop_node(0);
    assert!(run_to_success(&mut cutover).contains("with every acknowledged write"));
    assert!(run_to_success(&mut cutover).contains("is already a cluster"));
    assert!(run_to_error(&mut cluster.create_serve_command(0)).contains("has moved to"));
    let promoted = Cluster::start_on_store(target, 1, SMALL_SIZE_FLAGS.into());
    assert!(read_rows(&mut promoted.create_client()) == expected_rows);
}

#[test]
fn backup_of_a_stopped_cluster_is_complete_and_takes_its_later_flushall() {
    let (mut cluster, target) = (Cluster::start(1, 3, "--allow-flush"), start_backup_store());
    write_rows(&mut cluster.create_client(), "first");
    cluster.stop_node(0);
    let own_url = format!("{}/nested", cluster.store.launcher.store_url);
    let nested = run_to_error(&mut cluster.store.create_command(&["backup", "--to", &own_url]));
    assert!(nested.contains("overlap"), "{nested}");
    run_to_success(&mut create_backup_command(&cluster, &target));
    let second_run = run_to_success(&mut create_backup_command(&cluster, &target));
    assert!(second_run.starts_with("Copied"), "{second_run}");
    cluster.start_all_nodes();
    let mut client = cluster.create_client();
    run_checked(&mut client, "FLUSHALL");
    run_checked(&mut client, "HSET kept a 1 b 1");
    run_checked(&mut client, "HDEL kept b");

    promote(&target);
    client.retried_codes.clear();
    assert_eq!(client.run_command(&["DEL", "kept"]).get_error_code(), Some("INDETERMINATE"));
    assert!(
        run_to_error(&mut create_backup_command(&cluster, &target)).contains("holds a cluster")
    );
    let promoted = Cluster::start_on_store(target, 1, SMALL_SIZE_FLAGS.into());
    let mut client = promoted.create_client();
    assert!(
        read_rows(&mut client).iter().all(|reply| matches!(reply, Reply::Nil | Reply::Integer(0)))
    );
    assert_eq!(client.run_command(&["HLEN", "kept"]), Reply::Integer(1));
}
