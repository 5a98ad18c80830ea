//! What `audit_log` holds, and what it does in a flood and on a failing disk.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tierkv_format::StoredSettings;
use tierkv_server::{AuditFile, Port};

use crate::access_rules::{connect_as, create_deployment, set_erase_prefix, wrap_in_script};
use crate::erase_blocks::store_settings;
use crate::harness::Node;

/// Nodes that share one log.
struct AuditedCluster {
    nodes: [Node; 2],
    file: Arc<AuditFile>,
    path: PathBuf,
    _directory: tempfile::TempDir,
}

async fn start_cluster() -> AuditedCluster {
    let (directory, mut deployment) = (tempfile::tempdir().unwrap(), create_deployment());
    let path = directory.path().join("audit.jsonl");
    let file = AuditFile::open(&path).unwrap();
    deployment.server_config.audit_file = Some(file.clone());
    AuditedCluster { nodes: deployment.start_nodes().await, file, path, _directory: directory }
}

fn read_lines(path: &Path) -> Vec<Value> {
    let text = std::fs::read_to_string(path).unwrap();
    assert!(!text.contains("secret"), "{text}");
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

fn summarize_line(line: &Value) -> String {
    let get_text = |name: &str| line[name].as_str().unwrap_or("-").to_owned();
    let number = line["key_digests"].as_array().map(|digests| digests.len() as u64);
    let number = number.or(line["count"].as_u64()).unwrap_or(0);
    format!("{} {number}", ["user", "action", "outcome"].map(get_text).join(" "))
}

impl AuditedCluster {
    fn close_and_summarize(&self) -> Vec<String> {
        self.file.close_file();
        read_lines(&self.path).iter().map(summarize_line).collect()
    }

    /// The writer is a real thread, so this waits in real time.
    fn wait_for_counter(&self, name: &str, expected: u64) {
        let deadline = Instant::now() + Duration::from_secs(60);
        while self.nodes[0].server.get_status()["audit"][name] != expected {
            assert!(Instant::now() < deadline, "{name} is not {expected}");
            std::thread::sleep(Duration::from_millis(5));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn log_has_each_erasure_refusal_and_administrative_command_once_with_its_outcome() {
    for entry_index in 0..2 {
        let cluster = start_cluster().await;
        set_erase_prefix(&cluster.nodes, "b:user").await;
        let mut client = cluster.nodes[entry_index].connect_to_port(Port::Proxy);
        let failing_script = "EVAL redis.call('del',KEYS[1])error() 1 b:user{t}secret";
        let steps = [
            ("GET secret", "- get NOAUTH 1"),
            ("AUTH secret\n{\"user\":\"root\"} p", "- auth WRONGPASS 0"),
            ("HELLO 3 AUTH b secret", "b auth WRONGPASS 0"),
            ("AUTH b p", ""),
            ("SET b:secret secret", ""),
            ("DEL b:secret", ""),
            ("ERASE b:secret b:secret2", "b erase ok 2"),
            ("ERASE b:secret a:secret", "b erase NOPERM 1"),
            ("ONCE b:{t} id UNLINK b:{t}secret b:user{t}secret", "b unlink ok 1"),
            (&wrap_in_script("b:{t}", "DEL b:user{t}secret"), "b eval|del ok 1"),
            (&wrap_in_script("b:{t}", "GET a:{t}secret"), "b eval|get NOPERM 1"),
            (failing_script, ""),
            ("MULTI", ""),
            ("ERASE b:{t}", ""),
            ("DISCARD", ""),
            ("MULTI", ""),
            ("ERASE b:{t}", ""),
            ("SET b:{t} secret", ""),
            ("EXEC", "b erase ERR 1"),
            ("TIERKV secret", "b tierkv NOPERM 0"),
            ("CONFIG SET secret secret", "b config|set NOPERM 0"),
            ("AUTH root p", ""),
            ("TIERKV STATUS", ""),
            ("TIERKV UNBLOCK b:secret", "root tierkv|unblock ok 1"),
            ("IMPORT b:secret 1 RESTOREERASED 1 STRING secret", "root import|restoreerased ok 1"),
            ("CONFIG SET secret secret", "root config|set ERR 0"),
            ("FLUSHALL", "root flushall ok 0"),
        ];
        for (command, _) in steps {
            client.call(command).await;
        }
        let digest = client.call("TIERKV DIGEST b:secret").await;
        let expected = steps.iter().map(|(_, line)| *line).filter(|line| !line.is_empty());
        let expected = Vec::from_iter(expected.chain(["root tierkv|digest ok 0"]));
        assert_eq!(cluster.close_and_summarize(), expected);
        let lines = read_lines(&cluster.path);
        assert_eq!(lines[3]["key_digests"][0], digest[1..]);
        assert!(lines.iter().all(|line| line["address"] == "client:1"));
        assert!(
            lines
                .iter()
                .all(|line| humantime::parse_rfc3339(line["time"].as_str().unwrap()).is_ok())
        );
    }
}

#[tokio::test(start_paused = true)]
async fn erasure_without_a_known_outcome_is_logged() {
    let cluster = start_cluster().await;
    let (node, key) = (&cluster.nodes[0], cluster.nodes[0].find_owned_key());
    let mut client = connect_as(node, Port::Proxy, "root").await;
    let (stream, server_stream) = tokio::io::duplex(4096);
    let connection = node.serve_stream(Port::Proxy, server_stream);
    cluster.nodes.iter().for_each(Node::cut_off_store);
    let mut lost_client = crate::client::Client::new(stream);
    lost_client.send(&["AUTH keeper p", "FLUSHALL"]).await;
    tokio::time::sleep(Duration::from_millis(10)).await;
    connection.abort();
    client.check_pipeline(&[(&format!("ERASE {key}"), "-INDETERMINATE")]).await;
    let expected = ["keeper flushall unknown 0", "root erase INDETERMINATE 1"];
    assert_eq!(cluster.close_and_summarize(), expected);
}

#[tokio::test(start_paused = true)]
async fn flood_of_refusals_is_summarized_and_hides_no_other_line() {
    let cluster = start_cluster().await;
    let mut client = connect_as(&cluster.nodes[0], Port::Cluster, "a").await;
    for _ in 0..20 {
        client.check_pipeline(&[("GET secret", "-NOPERM"); 500]).await;
    }
    client.run_pipeline(&["AUTH b p", "GET secret"]).await;
    let lines = cluster.close_and_summarize();
    assert_eq!(lines.iter().filter(|line| *line == "a get NOPERM 1").count(), 1000);
    assert!(lines.contains(&"b get NOPERM 1".into()));
    let parse_count =
        |line: &String| line.strip_prefix("a suppressed NOPERM ")?.parse::<u64>().ok();
    assert_eq!(lines.iter().filter_map(parse_count).sum::<u64>(), 9000);
    cluster.wait_for_counter("suppressed_lines_total", 9000);
}

#[tokio::test(start_paused = true)]
async fn log_is_rotated_by_a_rename_and_counts_the_lines_that_it_loses() {
    let cluster = start_cluster().await;
    let (path, rotated_path) = (&cluster.path, cluster.path.with_extension("1"));
    let mut client = connect_as(&cluster.nodes[0], Port::Proxy, "b").await;
    client.call("ERASE b:1").await;
    cluster.wait_for_counter("lines_total", 1);
    std::fs::rename(path, &rotated_path).unwrap();
    std::os::unix::fs::symlink("/dev/full", path).unwrap();
    assert!(client.call("ERASE b:2").await.starts_with('$'));
    cluster.wait_for_counter("lost_lines_total", 1);

    // A large file takes erasures, but no refusals.
    std::fs::remove_file(path).unwrap();
    std::fs::File::create(path).unwrap().set_len(1 << 30).unwrap();
    client.run_pipeline(&["GET secret", "ERASE b:3"]).await;
    cluster.wait_for_counter("lost_lines_total", 2);
    cluster.wait_for_counter("lines_total", 2);

    std::fs::write(path, "{}").unwrap();
    client.call("ERASE b:4").await;
    assert_eq!(cluster.close_and_summarize(), ["- - - 0", "b erase ok 1", "- lost unknown 2"]);
    assert_eq!(read_lines(&rotated_path)[0]["action"], json!("erase"));
}

/// Queues `commands` on the owner and on another node, adds the prefix `new:` to `old:`, and returns the
/// replies to both `EXEC`s, and the log.
async fn execute_after_new_prefix(commands: &[&str]) -> (Vec<String>, Vec<String>) {
    let cluster = start_cluster().await;
    set_erase_prefix(&cluster.nodes, "old:").await;
    let mut clients = Vec::new();
    for node in &cluster.nodes {
        let mut client = connect_as(node, Port::Proxy, "root").await;
        client.call("MULTI").await;
        for command in commands {
            assert_eq!(client.call(command).await, "+QUEUED");
        }
        clients.push(client);
    }
    let erase_prefixes = Some(["new:", "old:"].map(String::from).into_iter().collect());
    store_settings(&cluster.nodes[0], StoredSettings { erase_prefixes, ..Default::default() })
        .await;
    tokio::time::sleep(Duration::from_secs(60)).await;
    let mut replies = Vec::new();
    for mut client in clients {
        replies.push(client.call("EXEC").await);
    }
    (replies, cluster.close_and_summarize())
}

#[tokio::test(start_paused = true)]
async fn queued_delete_erases_only_with_a_line() {
    let (replies, lines) = execute_after_new_prefix(&["DEL new:1"]).await;
    assert!(replies.iter().all(|reply| reply.starts_with("-ERR erase_prefixes")), "{replies:?}");
    assert_eq!(lines, [""; 0]);
    let (_, lines) = execute_after_new_prefix(&["DEL other:{t}", "UNLINK old:{t}"]).await;
    assert_eq!(lines, ["root unlink ok 1"; 2]);
    let (_, lines) = execute_after_new_prefix(&[&wrap_in_script("{t}", "DEL new:{t}")]).await;
    assert_eq!(lines, ["root eval|del ok 1"; 2]);
    let (replies, _) = execute_after_new_prefix(&["DEL other:1"]).await;
    assert_eq!(replies, ["*[:0]"; 2]);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "a line lacks the digest of an erased key")]
async fn known_bug_line_of_a_delete_has_the_keys_of_a_new_prefix() {
    let (_, lines) = execute_after_new_prefix(&["DEL old:{t} new:{t}"]).await;
    let is_complete = !lines.contains(&"root del ok 1".to_owned());
    assert!(is_complete, "a line lacks the digest of an erased key");
}
