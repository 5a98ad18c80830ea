//! A ledger key that is kept outside the bucket.

use crate::harness::{Cluster, Reply, WAIT_TIMEOUT, run_to_error, run_to_success};

#[test]
fn nodes_need_the_clusters_ledger_key_and_a_change_raises_the_floor() {
    let directory = tempfile::tempdir().unwrap();
    let write_key = |name: &str, content: String| {
        let path = directory.path().join(name);
        std::fs::write(&path, content).unwrap();
        format!("--ledger-key-file={}", path.display())
    };
    let key_flag = write_key("key", "a".repeat(64));
    let mut cluster = Cluster::start(1, 1, "");
    cluster.create_client().run_command(&["DEL", "old"]);
    cluster.kill_all_nodes();
    let check_refusal = |flags: &[&str], expected: &str| {
        let error = run_to_error(cluster.create_serve_command(0).args(flags));
        assert!(error.contains(expected), "{error}");
    };
    check_refusal(&[&key_flag], "run `tierkv ledger-key` first");
    let mut command = cluster.store.create_command(&["ledger-key", &key_flag]);
    assert!(run_to_error(&mut command).contains("--accept-lost-deletes"));
    assert!(run_to_error(command.arg("--accept-lost-deletes")).contains("erased key writable"));
    run_to_success(command.arg("--end-erase-blocks"));
    check_refusal(&[], "ledger_key_file is required");
    check_refusal(&[&write_key("other", "b".repeat(64))], "does not hold the key");
    check_refusal(&[&write_key("short", "a".repeat(31))], "must have 32 to 4096 bytes");

    cluster.flags += &format!(" {}", write_key("with-newline", "a".repeat(64) + "\r\n"));
    cluster.start_all_nodes();
    let mut client = cluster.create_client();
    client.run_command(&["DEL", "new"]);
    let reply = client.run_command(&["IMPORT", "old", "0", "STRING", "value"]);
    assert_eq!(reply.get_error_code(), Some("LOSTDELETES"));
    let reply = client.run_command(&["IMPORT", "new", "0", "ACCEPTLOST", "STRING", "value"]);
    assert_eq!(reply, Reply::Integer(-1));
}

#[test]
fn ledger_key_is_not_replaced_beside_a_running_node() {
    let cluster = Cluster::start(1, 1, "");
    let path = cluster.get_cache_directory(9).with_extension("key");
    std::fs::write(&path, "a".repeat(64)).unwrap();
    let record = cluster.store.read_object("cluster");
    let mut command = cluster.store.create_command(&[
        "ledger-key",
        "--accept-lost-deletes",
        "--end-erase-blocks",
    ]);
    let error = run_to_error(command.arg("--ledger-key-file").arg(path));
    assert!(error.contains("needs all nodes stopped"), "{error}");
    assert!(cluster.store.read_object("cluster") == record);
}

/// The command of release 0.3.0 changes the key beside running nodes.
#[test]
fn node_stops_once_the_record_has_another_ledger_key() {
    let mut cluster = Cluster::start(1, 1, "");
    let bytes = cluster.store.read_object("cluster").unwrap();
    let mut record = tierkv_format::ClusterRecord::from_bytes(&bytes).unwrap();
    (record.revision, record.ledger_key_fingerprint) = (record.revision + 1, Some(1));
    cluster.store.write_object("cluster", record.to_bytes());
    let status = cluster.nodes[0].take().unwrap().wait_for_exit(WAIT_TIMEOUT);
    assert!(status.is_some_and(|status| !status.success()));
    assert!(cluster.read_log(0).contains("ledger_key_file is required"));
}

#[test]
fn ledger_key_needs_its_flags_although_the_first_namespace_was_recreated() {
    let mut cluster = Cluster::start(1, 2, "");
    cluster.kill_all_nodes();
    for index in 0..2 {
        cluster.store.delete_object(&tierkv_format::id::get_manifest_key(0, index));
    }
    run_to_success(&mut cluster.store.create_command(&[
        "repair",
        "--drop-damaged",
        "--namespace=0",
        "--apply",
    ]));
    let path = cluster.get_cache_directory(9).with_extension("key");
    std::fs::write(&path, "a".repeat(64)).unwrap();
    let mut command = cluster.store.create_command(&["ledger-key"]);
    let error = run_to_error(command.arg("--ledger-key-file").arg(path));
    assert!(error.contains("--accept-lost-deletes"), "{error}");
}
