//! The ledger key and the erase settings reach the backup before a delete that they protect (Z12).

use super::content::start_with_backup;
use super::*;

/// Has the effect of a command that is killed before it writes to the backup.
fn run_without_updating_backup(cluster: &Cluster, target: &ObjectStore, arguments: &[&str]) {
    let objects = target.read_all_objects();
    run_to_success(&mut cluster.store.create_command(arguments));
    target.restore_objects(&objects);
}

#[test]
fn promotion_keeps_the_settings_of_configure() {
    let (cluster, target, _) = start_with_backup("");
    let arguments = ["configure", "--erasure-deadline", "3d", "--erase-prefixes", "card:"];
    let settings = run_to_success(&mut cluster.store.create_command(&arguments));
    promote(&target);
    assert_eq!(run_to_success(&mut target.create_command(&["configure"])), settings);
}

#[test]
fn erasure_under_a_new_ledger_key_is_acknowledged_only_once_the_backup_has_that_key() {
    let (mut cluster, target, _) = start_with_backup("");
    cluster.stop_node(0);
    let path = cluster.get_cache_directory(9).with_extension("key");
    std::fs::write(&path, "a".repeat(64)).unwrap();
    let key_flag = format!("--ledger-key-file={}", path.display());
    let arguments = ["ledger-key", &key_flag, "--accept-lost-deletes", "--end-erase-blocks"];
    run_without_updating_backup(&cluster, &target, &arguments);
    cluster.flags += &format!(" {key_flag}");
    cluster.start_all_nodes();
    let mut client = cluster.create_client();
    client.retried_codes.clear();
    assert_eq!(client.run_command(&["ERASE", "other"]).get_error_code(), Some("INDETERMINATE"));

    // The pass copies the record, but no namespace.
    target.set_faults(
        json!([{"fault": "unavailable", "methods": ["PUT"], "key_contains": "n00000/"}]),
    );
    let log_path = cluster.get_cache_directory(9).with_extension("log");
    let pass = Process::spawn_logged(create_backup_command(&cluster, &target), &log_path).unwrap();
    wait_until("ERASE succeeds", || {
        client.run_command(&["ERASE", "key"]).get_error_code().is_none()
    });
    drop(pass);
    cluster.kill_all_nodes();
    target.set_faults(json!([]));
    promote(&target);
    let promoted = Cluster::start_on_store(target, 1, cluster.flags.clone());
    let mut client = promoted.create_client();
    assert_eq!(client.run_command(&["SET", "key", "1"]).get_error_code(), Some("ERASED"));
}

#[test]
fn promotion_keeps_the_erase_settings_of_each_acknowledged_delete() {
    let (cluster, target, mut client) = start_with_backup("--erase-block 0s");
    let arguments = ["configure", "--erase-block", "forever", "--erase-prefixes", "card:"];
    run_without_updating_backup(&cluster, &target, &arguments);
    erase_key(&mut client, "key");
    let (_promoted, mut client) = start_promoted_cluster(target);
    run_checked(&mut client, "DEL card:1");
    for key in ["key", "card:1"] {
        assert_eq!(
            client.run_command(&["SET", key, "1"]).get_error_code(),
            Some("ERASED"),
            "{key}"
        );
    }
}

#[test]
fn each_pass_checks_the_lifecycle_rules_of_the_backup() {
    let (cluster, target, _) = start_with_backup(ERASURE_FLAGS);
    let mut command = create_backup_command(&cluster, &target);
    command.arg("--follow");
    let log_path = cluster.get_cache_directory(9).with_extension("log");
    let progress = target.read_object("backup/progress");
    let _follower = Process::spawn_logged(command, &log_path).unwrap();
    wait_until("a pass has ended", || target.read_object("backup/progress") != progress);
    let document = "<LifecycleConfiguration><Rule><ID>cleanup</ID><Status>Enabled</Status>\
        <Expiration><Days>30</Days></Expiration></Rule></LifecycleConfiguration>";
    let request = ureq::put(format!("{}/bucket?lifecycle", target.launcher.endpoint));
    request.config().proxy(None).build().send(document).unwrap();
    wait_until("a pass fails", || {
        let log = std::fs::read_to_string(&log_path).unwrap();
        log.lines().any(|line| line.contains("the pass failed") && line.contains("lifecycle rule"))
    });
}
