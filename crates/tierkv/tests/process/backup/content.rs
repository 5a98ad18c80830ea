//! No command destroys, seals or reports an object whose content it has not read.

use super::*;

/// Returns a cluster of one namespace with the key `key`, and its backup.
pub(super) fn start_with_backup(flags: &str) -> (Cluster, ObjectStore, Client) {
    let (cluster, target) = (Cluster::start(1, 1, flags), start_backup_store());
    let mut client = cluster.create_client();
    run_checked(&mut client, "SET key old");
    run_to_success(&mut create_backup_command(&cluster, &target));
    (cluster, target, client)
}

pub(super) fn create_cutover_command(target: &ObjectStore) -> Command {
    target.create_command(&["promote", "--cutover"])
}

/// Runs `command`, which must fail after any progress lines, and returns its error.
fn run_to_last_error(command: &mut Command) -> String {
    let output = command.output().unwrap();
    let stderr = String::from_utf8(output.stderr).unwrap();
    let line = stderr.lines().last().unwrap_or_default();
    assert!(
        output.status.code() == Some(1) && line.starts_with("error: "),
        "{command:?}: {stderr}"
    );
    line.into()
}

/// Flips a stored bit, which changes neither the ETag nor the CRC.
fn corrupt_object(store: &ObjectStore, key: &str) {
    let prefix = store.launcher.store_url.strip_prefix("s3://bucket/").unwrap();
    let body = json!({"bucket": "bucket", "key": format!("{prefix}/{key}"), "offset": 10});
    let request = ureq::post(format!("{}/_sim/corrupt", store.launcher.endpoint));
    request.config().proxy(None).build().send(body.to_string()).unwrap();
}

/// Commits `command` with a marker, kills the node, and tears the manifest of that commit.
fn crash_with_torn_head(cluster: &mut Cluster, command: &str) {
    let script =
        format!("redis.call({command}) redis.call('SET','{{key}}marker','{}')", format_marker(1));
    let reply = cluster.create_client().run_command(&["EVAL", &script, "2", "key", "{key}marker"]);
    assert_eq!(reply.get_error_code(), None);
    let find_key = |cluster: &Cluster, text| {
        search_objects(&cluster.store).into_keys().find(|key| key.contains(text))
    };
    wait_until("the log is stored", || find_key(cluster, "/log/").is_some());
    cluster.kill_all_nodes();
    let key = find_key(cluster, "/manifest/").unwrap();
    cluster.store.write_object(&key, cluster.store.read_object(&key).unwrap().slice(..100));
}

#[test]
fn promotion_reads_a_journal_object_again_after_wrong_404s() {
    for flags in [&[][..], &["--accept-lost-deletes"]] {
        let (_cluster, target, mut client) = start_with_backup("");
        run_checked(&mut client, "DEL key");
        let [key, duplicate_key] = &target.list_keys("backup/journal/")[..] else { panic!() };
        target.delete_object(duplicate_key);
        target.set_faults(
            json!([{"fault": "not_found", "methods": ["GET"], "key_contains": key, "count": 5}]),
        );
        run_to_success(target.create_command(&["promote", "--accept-lost-writes"]).args(flags));
        let (_promoted, mut client) = start_promoted_cluster(target);
        assert_eq!(run_checked(&mut client, "GET key"), Reply::Nil);
    }
}

#[test]
fn pass_behind_a_torn_head_keeps_the_journal_of_the_last_commit() {
    let (mut cluster, target, _) = start_with_backup("");
    crash_with_torn_head(&mut cluster, "'DEL','key'");
    let error = run_to_last_error(&mut create_backup_command(&cluster, &target));
    assert!(error.contains("has deletes that the cluster's namespace 0 lacks"), "{error}");
    let (_promoted, mut client) = start_promoted_cluster(target);
    assert_eq!(run_checked(&mut client, "GET key"), Reply::Nil);
}

#[test]
fn cutover_keeps_the_commit_behind_a_torn_head() {
    let (mut cluster, target, _) = start_with_backup("");
    crash_with_torn_head(&mut cluster, "'DEL','key') redis.call('SET','key','new'");
    run_to_success(&mut create_cutover_command(&target));
    let (_promoted, mut client) = start_promoted_cluster(target);
    assert_eq!(run_checked(&mut client, "GET key"), Reply::Text("new".into()));
}

#[test]
fn corrupt_journal_object_is_reported_and_blocks_no_copy() {
    let (cluster, target, mut client) = start_with_backup("");
    run_checked(&mut client, "DEL other");
    let [key, duplicate_key] = target.list_keys("backup/journal/").try_into().unwrap();
    target.delete_object(&duplicate_key);
    corrupt_object(&target, &key);
    run_checked(&mut client, "DEL key");
    let progress = target.read_object("backup/progress");
    assert!(run_to_last_error(&mut create_backup_command(&cluster, &target)).contains(&key));
    assert!(target.read_object("backup/progress") != progress);
    assert_eq!(target.list_keys("backup/journal/"), [&*key]);
    target.delete_object(&key);
    let (_promoted, mut client) = start_promoted_cluster(target);
    assert_eq!(run_checked(&mut client, "GET key"), Reply::Nil);
}

#[test]
fn lost_journal_object_needs_acceptance_and_raises_the_floor() {
    let (_cluster, target, mut client) = start_with_backup("");
    run_checked(&mut client, "DEL other");
    target.list_keys("backup/journal/").iter().for_each(|key| target.delete_object(key));
    run_checked(&mut client, "DEL key");
    let mut promotion = target.create_command(&["promote", "--accept-lost-writes"]);
    for command in [&mut target.create_command(&["verify"]), &mut promotion] {
        let error = run_to_last_error(command);
        assert!(error.contains("the journal has lost an object"), "{error}");
    }
    assert_eq!(run_checked(&mut client, "DEL third"), Reply::Integer(0), "the fence is open");
    let output = run_to_success(promotion.arg("--accept-lost-deletes"));
    assert!(output.contains("repeat the deletes") && !output.contains("every"), "{output}");
    let (_promoted, mut client) = start_promoted_cluster(target);
    assert_eq!(run_checked(&mut client, "GET key"), Reply::Nil);
    let reply = client.run_command(&["IMPORT", "other", "0", "STRING", "value"]);
    assert_eq!(reply.get_error_code(), Some("LOSTDELETES"));
}

/// Returns a stopped cluster, its backup, and the table objects of both.
fn create_backup_with_tables() -> (Cluster, ObjectStore, Vec<String>) {
    let (mut cluster, target, _) = start_with_backup("");
    run_to_success(&mut cluster.store.create_command(&["snapshot", "create"]));
    cluster.stop_node(0);
    run_to_success(&mut create_backup_command(&cluster, &target));
    let keys = target.list_keys("/table/");
    (cluster, target, keys)
}

#[test]
fn cutover_replaces_the_corrupt_objects_of_the_backup() {
    let (_cluster, target, keys) = create_backup_with_tables();
    keys.iter().for_each(|key| corrupt_object(&target, key));
    run_to_success(&mut create_cutover_command(&target));
    run_to_success(&mut target.create_command(&["verify"]));
    let (_promoted, mut client) = start_promoted_cluster(target);
    assert_eq!(run_checked(&mut client, "GET key"), Reply::Text("old".into()));
}

#[test]
fn object_that_is_corrupt_in_both_buckets_fails_the_repair_plan_and_retires_nothing() {
    let (mut cluster, target, keys) = create_backup_with_tables();
    for store in [&cluster.store, &target] {
        keys.iter().for_each(|key| corrupt_object(store, key));
    }
    run_to_last_error(&mut create_cutover_command(&target));
    cluster.start_all_nodes();
    let error = run_to_last_error(&mut cluster.store.create_command(&["repair", "--from-backup"]));
    assert!(error.contains("the backup"), "{error}");
}

#[test]
fn promotion_needs_acceptance_of_a_missing_table() {
    let (_cluster, target, keys) = create_backup_with_tables();
    keys.iter().for_each(|key| target.delete_object(key));
    let mut promotion = target.create_command(&["promote", "--accept-lost-writes"]);
    assert!(run_to_last_error(&mut promotion).contains("add --accept-damage"));
    let output = run_to_success(promotion.arg("--accept-damage"));
    assert!(output.contains("`tierkv verify`") && !output.contains("every write"), "{output}");
}

#[test]
fn continuous_backup_copies_its_lost_tables_again() {
    let (cluster, target, keys) = create_backup_with_tables();
    let mut command = create_backup_command(&cluster, &target);
    command.arg("--follow");
    let progress = target.read_object("backup/progress");
    let log_path = cluster.get_cache_directory(9).with_extension("log");
    let _follower = Process::spawn_logged(command, &log_path).unwrap();
    wait_until("a pass has ended", || target.read_object("backup/progress") != progress);
    keys.iter().for_each(|key| target.delete_object(key));
    wait_until("the tables are back", || target.list_keys("/table/") == keys);
}

#[test]
fn repair_plan_reads_the_objects_of_the_backup() {
    let (cluster, target, keys) = create_backup_with_tables();
    let has_row =
        |key: &&String| target.read_object(key).unwrap().windows(3).any(|bytes| bytes == b"old");
    let key = keys.iter().find(has_row).unwrap();
    [&cluster.store, &target].iter().for_each(|store| store.delete_object(key));
    let error = run_to_last_error(&mut cluster.store.create_command(&["repair", "--from-backup"]));
    assert!(error.contains("the backup cannot replace 1 damaged objects"), "{error}");
}

#[test]
fn cutover_has_exactly_the_scripts_of_the_cluster() {
    let (mut cluster, target, mut client) = start_with_backup("--allow-flush");
    let load_script =
        |client: &mut Client, text| match client.run_command(&["SCRIPT", "LOAD", text]) {
            Reply::Text(digest) => digest,
            reply => panic!("{reply:?}"),
        };
    let flushed = load_script(&mut client, "return 'flushed script'");
    run_to_success(&mut create_backup_command(&cluster, &target));
    run_checked(&mut client, "SCRIPT FLUSH");
    let digest = load_script(&mut client, "return 'current script'");
    cluster.stop_node(0);
    for (fault, key) in [("repeated_flip_download", "lua/sha1/"), ("not_found", "lua/generation")] {
        cluster
            .store
            .set_faults(json!([{"fault": fault, "methods": ["GET"], "key_contains": key}]));
        let error = run_to_last_error(&mut create_cutover_command(&target));
        assert!(error.contains(key), "{error}");
    }
    cluster.store.set_faults(json!([]));
    run_to_success(&mut create_backup_command(&cluster, &target));
    corrupt_object(&target, &target.list_keys(&digest)[0]);
    assert!(run_to_last_error(&mut target.create_command(&["verify"])).contains(&digest));
    run_to_success(&mut create_cutover_command(&target));
    let (_promoted, mut client) = start_promoted_cluster(target);
    let reply = client.run_command(&["EVALSHA", &digest, "1", "key"]);
    assert_eq!(reply, Reply::Text("current script".into()));
    assert_eq!(
        client.run_command(&["EVALSHA", &flushed, "1", "key"]).get_error_code(),
        Some("NOSCRIPT")
    );
}

#[test]
fn verify_reads_the_scripts_of_a_cluster() {
    let cluster = Cluster::start(1, 1, "");
    cluster.create_client().run_command(&["SCRIPT", "LOAD", "return 'a long enough script'"]);
    let key = &cluster.store.list_keys("lua/sha1/")[0];
    run_to_success(&mut cluster.store.create_command(&["verify"]));
    corrupt_object(&cluster.store, key);
    assert!(run_to_last_error(&mut cluster.store.create_command(&["verify"])).contains(key));
}

#[test]
fn verify_reads_the_registrations() {
    let mut cluster = Cluster::start(1, 1, "");
    cluster.stop_node(0);
    run_to_success(&mut cluster.store.create_command(&["verify"]));
    corrupt_object(&cluster.store, "nodes/node0");
    let error = run_to_last_error(&mut cluster.store.create_command(&["verify"]));
    assert!(error.contains("the registration of node0 is corrupt"), "{error}");
    let arguments = ["node", "forget", "node0", "--exited"];
    run_to_success(&mut cluster.store.create_command(&arguments));
    run_to_success(&mut cluster.store.create_command(&["verify"]));
}

#[test]
fn verify_reads_the_fence() {
    let (_cluster, target, _) = start_with_backup("");
    corrupt_object(&target, "backup/fence");
    assert!(run_to_last_error(&mut target.create_command(&["verify"])).contains("backup/fence"));
}

#[test]
fn verify_takes_the_log_of_an_unfinished_pass_for_no_rollback() {
    let (mut cluster, target, _) = start_with_backup("");
    cluster.stop_node(0);
    cluster.start_all_nodes();
    run_checked(&mut cluster.create_client(), "SET key new");
    let log_count = target.list_keys("/log/").len();
    target.set_faults(
        json!([{"fault": "unavailable", "methods": ["PUT"], "key_contains": "/manifest/"}]),
    );
    let log_path = cluster.get_cache_directory(9).with_extension("log");
    let pass = Process::spawn_logged(create_backup_command(&cluster, &target), &log_path).unwrap();
    wait_until("the pass has stored its log", || target.list_keys("/log/").len() > log_count);
    drop(pass);
    run_to_success(&mut target.create_command(&["verify"]));
}

#[test]
fn deletes_reach_the_new_server_once_the_command_has_returned() {
    let (cluster, target, mut client) = start_with_backup("");
    let moved = start_backup_store();
    moved.restore_objects(&target.read_all_objects());
    target.list_keys("n00000/").iter().for_each(|key| target.delete_object(key));
    let fence = target.read_object("backup/fence").unwrap();
    run_to_success(&mut create_backup_command(&cluster, &moved));
    // With this, a node that had not moved would still acknowledge the delete.
    target.write_object("backup/fence", fence);
    run_checked(&mut client, "DEL key");
    let (_promoted, mut client) = start_promoted_cluster(moved);
    assert_eq!(run_checked(&mut client, "GET key"), Reply::Nil);
}
