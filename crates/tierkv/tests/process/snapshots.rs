//! `snapshot`, `restore` and the export of a snapshot, on real processes.

use crate::harness::{
    Client, Cluster, Reply, create_command, run_to_error, run_to_success, wait_until,
};

fn run_commands(client: &mut Client, commands: &str) -> Vec<Reply> {
    let split = |command: &str| Vec::from_iter(command.split(' ').map(String::from));
    client.run_commands(&Vec::from_iter(commands.split("; ").map(split)))
}

/// Each value in these tests has another length, and an absent key has length 0.
fn read_lengths(client: &mut Client, keys: &[&str]) -> Vec<i64> {
    let read_length = |key: &&str| match client.run_command(&["STRLEN", key]) {
        Reply::Integer(length) => length,
        reply => panic!("{key}: {reply:?}"),
    };
    keys.iter().map(read_length).collect()
}

fn run_tool(cluster: &Cluster, arguments: &str) -> String {
    run_to_success(&mut cluster.store.create_command(&Vec::from_iter(arguments.split(' '))))
}

fn run_failing_tool(cluster: &Cluster, arguments: &str) -> String {
    run_to_error(&mut cluster.store.create_command(&Vec::from_iter(arguments.split(' '))))
}

#[test]
fn restore_of_a_prefix_follows_its_plan_after_the_loss_of_all_disks() {
    let mut cluster = Cluster::start(2, 3, "");
    let keys = ["t:overwritten", "t:inserted", "t:deleted", "t:rewritten", "other"];
    let mut client = cluster.create_client();
    run_commands(
        &mut client,
        "SET t:overwritten 1; SET t:deleted 1; SET t:rewritten 1; SET other 1",
    );
    let id = run_tool(&cluster, "snapshot create").trim().to_owned();
    run_commands(
        &mut client,
        "SET t:overwritten 22; SET t:inserted 22; DEL t:deleted; SET other 22",
    );
    cluster.kill_all_nodes();
    cluster.remove_cache_directories();
    let restore = format!("restore --snapshot {id} --prefix t:");
    let plan = run_tool(&cluster, &format!("{restore} --keys"));
    assert!(
        plan.contains("restore 1 keys and remove 1") && plan.contains("deleted t:deleted"),
        "{plan}"
    );
    cluster.start_all_nodes();
    cluster.wait_until_converged();
    let mut client = cluster.create_client();
    assert_eq!(read_lengths(&mut client, &keys), [2, 2, 0, 1, 2]);
    assert!(
        run_tool(&cluster, &format!("{restore} --apply"))
            .starts_with("Restored 1 keys and removed 1.")
    );
    assert!(
        run_tool(&cluster, &format!("{restore} --apply"))
            .starts_with("Restored 0 keys and removed 0.")
    );
    assert_eq!(read_lengths(&mut client, &keys), [1, 0, 0, 1, 2]);

    run_commands(&mut client, "DEL t:rewritten; SET t:rewritten 333; SET t:overwritten 333");
    let arguments = ["restore", "--snapshot", &id, "--prefix", "t:", "--apply"];
    let output = cluster.store.create_command(&arguments).output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stdout).contains("1 keys were deleted or trimmed and"));
    assert_eq!(read_lengths(&mut client, &keys), [1, 0, 0, 3, 2]);
    assert!(
        run_failing_tool(&cluster, &format!("restore --snapshot {id} --prefix="))
            .contains("not empty")
    );
    assert!(run_tool(&cluster, "snapshot list").contains(&id));
    assert!(run_tool(&cluster, &format!("snapshot delete {id}")).starts_with("Deleted"));
    assert!(
        run_tool(&cluster, &format!("snapshot delete --snapshot {id}")).starts_with("There is no")
    );
    assert!(run_failing_tool(&cluster, &restore).contains("tierkv snapshot list"));
}

#[test]
fn export_of_a_snapshot_to_a_bucket_is_exact_and_its_import_keeps_later_deletes() {
    let cluster = Cluster::start(1, 3, "");
    let (mut client, directory) = (cluster.create_client(), tempfile::tempdir().unwrap());
    run_commands(&mut client, "DEL t:a; SET t:a 1; SET t:deleted 1; SET t:erased 1; SET other 1");
    let id = run_tool(&cluster, "snapshot create").trim().to_owned();
    run_commands(
        &mut client,
        "SET t:a 22; SET t:later 22; DEL t:deleted; ERASE t:erased; SET other 22",
    );
    // An export that was killed has left these.
    cluster.store.write_object("export/INCOMPLETE", "x".into());
    cluster.store.write_object("export/namespace-00001.parquet", "x".into());
    let probe = cluster.store.create_command(&[]);
    let arguments = Vec::from_iter(probe.get_args().map(|argument| argument.to_str().unwrap()));
    let find_value = |flag| arguments[arguments.iter().position(|each| *each == flag).unwrap() + 1];
    let url = format!("{}/export", find_value("--store"));
    let export = format!("export --snapshot {id} --prefix t: --output {url}");
    let summary = run_tool(&cluster, &export);
    assert!(
        summary.starts_with("Exported 2 keys.") && summary.contains("Omitted 1 keys"),
        "{summary}"
    );
    assert!(run_failing_tool(&cluster, &export).contains("not empty"));

    let mut import = create_command();
    import.args([
        "import",
        &url,
        "--source-endpoint",
        find_value("--endpoint"),
        "--address",
        &cluster.get_address(0),
    ]);
    run_to_success(import.current_dir(&directory));
    assert_eq!(read_lengths(&mut client, &["t:a", "t:deleted", "t:erased", "other"]), [1, 0, 0, 2]);
}

#[test]
fn export_of_a_snapshot_is_refused_after_a_new_ledger_key() {
    let (mut cluster, directory) = (Cluster::start(1, 3, ""), tempfile::tempdir().unwrap());
    run_commands(&mut cluster.create_client(), "SET erased 1");
    let id = run_tool(&cluster, "snapshot create").trim().to_owned();
    run_commands(&mut cluster.create_client(), "ERASE erased");
    cluster.stop_node(0);
    let path = directory.path().display();
    std::fs::write(format!("{path}/key"), "ab".repeat(32)).unwrap();
    let flag = format!("--ledger-key-file {path}/key");
    run_tool(&cluster, &format!("ledger-key {flag} --accept-lost-deletes --end-erase-blocks"));
    let export = format!("export --snapshot {id} {flag} --output {path}/files");
    assert!(run_failing_tool(&cluster, &export).contains("may be unrecorded"));
}

#[test]
fn running_nodes_adopt_a_schedule() {
    let cluster = Cluster::start(1, 3, "");
    assert!(run_failing_tool(&cluster, "configure --snapshots 1s:1h").contains("the limit is 32"));
    assert!(run_tool(&cluster, "configure --snapshots 2s:1m").contains("snapshots 2s:1m"));
    wait_until("two scheduled snapshots", || {
        run_tool(&cluster, "snapshot list").matches("ready").count() >= 2
    });
}

#[test]
fn dropped_table_stays_absent_until_an_import_undoes_the_drop() {
    let mut cluster = Cluster::start(2, 3, "");
    let (keys, directory) = (["t:a", "t:b", "t"], tempfile::tempdir().unwrap());
    run_commands(&mut cluster.create_client(), "SET t:a 1; SET t:b 1; SET t 1");
    let id = run_tool(&cluster, "snapshot create").trim().to_owned();
    assert!(run_tool(&cluster, "drop --prefix t:").contains("2 of a sample of 3 keys"));
    assert!(run_failing_tool(&cluster, "drop --prefix= --apply").contains("not empty"));
    run_tool(&cluster, "drop --prefix t: --apply");
    cluster.kill_node(0);
    cluster.start_all_nodes();
    assert_eq!(read_lengths(&mut cluster.create_client(), &keys), [0, 0, 1]);

    run_tool(
        &cluster,
        &format!("export --snapshot {id} --output {}/files", directory.path().display()),
    );
    for (flag, expected) in [(None, [0, 0, 1]), (Some("--undo-flushall"), [1; 3])] {
        let mut import = create_command();
        import.args(["import", "files", "--address", &cluster.get_address(1)]).args(flag);
        assert_eq!(
            import.current_dir(&directory).output().unwrap().status.success(),
            flag.is_some()
        );
        assert_eq!(read_lengths(&mut cluster.create_client(), &keys), expected);
    }
}
