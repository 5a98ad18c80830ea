//! A ledger key that is kept outside the bucket.

use crate::harness::{Cluster, Reply, run_to_error, run_to_success};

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
