//! Writes a bucket, its backup and the expected replies, which come from the commands.

use std::fs;
use std::path::Path;
use std::time::Duration;

use tierkv_engine::read_head;
use tierkv_format::backup::JOURNAL_PREFIX;
use tierkv_runtime::Env;
use tokio::time::sleep;

use super::tools::BucketPair;
use super::{INTACT_GROUP, OOM_GROUP, RECREATED_GROUP};
use crate::compatibility::generator::run_commands;
use crate::compatibility::{EXPECTED_FILE_NAME, HOUR, store_objects};
use crate::harness::{NAMESPACE_COUNT, Node};

/// Enough for the paged layout, and for logged edits.
const MEMBER_COUNT: usize = 400;
const COUNTER_SCRIPT: &str = "return(redis.call('INCR',KEYS[1]))";
/// Each type, and its commands that add, remove, count and find elements.
const TYPES: [[&str; 5]; 4] = [
    ["hash", "HSET", "HDEL", "HLEN", "HEXISTS"],
    ["zset", "ZADD", "ZREM", "ZCARD", "ZSCORE"],
    ["set", "SADD", "SREM", "SCARD", "SISMEMBER"],
    ["list", "RPUSH", "LREM", "LLEN", "LPOS"],
];

#[derive(Default)]
struct ExpectedFile(String);

impl ExpectedFile {
    /// `replies` are those of the bucket, of the promoted backup, and after a restore of the snapshot.
    fn add_replies(&mut self, group: &str, command: &str, replies: [&str; 3]) {
        self.0 += &format!("{group}\t{command}\t{}\n", replies.join("\t"));
    }

    fn add_reply(&mut self, command: &str, reply: &str) {
        self.add_replies(INTACT_GROUP, command, [reply; 3]);
    }
}

fn get_member(index: usize) -> String {
    format!("member-{index:040}")
}

fn create_addition(name: &str, key: &str, indexes: impl IntoIterator<Item = usize>) -> String {
    let format_element = |index| match name {
        "HSET" => format!(" {} 1", get_member(index)),
        "ZADD" => format!(" 1 {}", get_member(index)),
        _ => format!(" {}", get_member(index)),
    };
    format!("{name} {key}{}", String::from_iter(indexes.into_iter().map(format_element)))
}

fn create_removal(name: &str, key: &str, index: usize) -> String {
    format!("{name} {key} {}{}", if name == "LREM" { "0 " } else { "" }, get_member(index))
}

/// Commits each command by itself.
async fn run_in_turn(node: &Node, commands: &[impl ToString]) {
    for command in commands {
        run_commands(node, &[command.to_string()]).await;
    }
}

async fn flush_namespaces(node: &Node) {
    for namespace in node.cluster.list_owned_namespaces() {
        namespace.flush_memtable().await.unwrap();
    }
}

/// Re-creates a key of each type that is so long that 0.3.0 logs an edit of its tombstone.
async fn recreate_long_keys(
    node: &Node,
    stage: &str,
    replies: [&str; 3],
    expected: &mut ExpectedFile,
) {
    let mut commits: [Vec<String>; 3] = Default::default();
    for [kind, add, _, count, _] in TYPES {
        let key = format!("{stage}:{kind}:{:x<300}", "");
        commits[0].push(create_addition(add, &key, 0..1));
        commits[1].push(format!("DEL {key}"));
        commits[2].push(create_addition(add, &key, 1..3));
        expected.add_replies(RECREATED_GROUP, &format!("{count} {key}"), replies);
    }
    for commands in &commits {
        run_commands(node, commands).await;
    }
}

/// Returns the bucket of a node that crashed after it had re-created long keys.
async fn create_crashed_bucket(env: &Env, expected: &mut ExpectedFile) -> BucketPair {
    let [crashed, pair] = [(); 2].map(|()| BucketPair::new(env.clone()));
    let [node] = crashed.source.start_nodes().await;
    recreate_long_keys(&node, "flushed", [":2"; 3], expected).await;
    let backend = &crashed.source.backend;
    for key in backend.list_keys("") {
        pair.source.backend.write_object(&key, backend.read_object(&key).unwrap().bytes);
    }
    node.cluster.shut_down().await;
    pair
}

/// Sends a request while slow readers fill the client buffers. 0.3.0 records its `OOM`.
async fn send_refused_request(node: &Node, expected: &mut ExpectedFile) {
    run_in_turn(node, &["SETRANGE large 1000000 x"]).await;
    let mut readers = Vec::from_iter((0..60).map(|_| node.connect()));
    for reader in &mut readers {
        reader.send(&["GET large"]).await;
    }
    sleep(Duration::from_millis(100)).await;
    let request = format!("ONCE refused request-1 EVAL {COUNTER_SCRIPT} 1 refused");
    let reply = node.connect().call(&request).await;
    assert!(reply.starts_with("-OOM"), "{reply}");
    drop(readers);
    run_in_turn(node, &["DEL large"]).await;
    expected.add_replies(OOM_GROUP, &request, [":1"; 3]);
    expected.add_replies(OOM_GROUP, "GET refused", ["$1"; 3]);
}

/// Writes what the snapshot holds.
async fn write_first_run(node: &Node, expected: &mut ExpectedFile) {
    for [kind, add, ..] in TYPES {
        let small = create_addition(add, &format!("small:{kind}"), 0..3);
        run_in_turn(node, &[small, create_addition(add, kind, 0..MEMBER_COUNT)]).await;
    }
    let keys = ["overwritten", "deleted", "erased", "table:1", "table:2", "journaled", "uncopied"];
    run_commands(node, &keys.map(|key| format!("SET {key} old"))).await;
    run_in_turn(node, &["SETBIT bitmap 200000 1", "PFADD visitors a b c"]).await;
    expected.add_reply("PFCOUNT visitors", ":3");

    let digest = node.connect().call(&format!("SCRIPT LOAD {COUNTER_SCRIPT}")).await;
    let request = format!("ONCE counter request-2 EVALSHA {} 1 counter", &digest[1..]);
    run_in_turn(node, &[&request]).await;
    expected.add_reply(&format!("SCRIPT EXISTS {}", &digest[1..]), "*[:1]");
    expected.add_reply(&request, ":1");
    expected.add_reply("GET counter", "$1");
    send_refused_request(node, expected).await;
    flush_namespaces(node).await;
}

/// Edits each large value in enough commits for a merged log.
async fn edit_large_values(node: &Node, expected: &mut ExpectedFile) {
    const EDIT_COUNT: usize = 36;
    for [kind, add, remove, count, find] in TYPES {
        for index in 0..EDIT_COUNT {
            run_in_turn(node, &[create_addition(add, kind, [MEMBER_COUNT + index])]).await;
        }
        run_in_turn(node, &[create_removal(remove, kind, 0)]).await;
        let length = format!(":{}", MEMBER_COUNT + EDIT_COUNT - 2);
        // A restore undoes no removal, and may leave a list with one unchanged.
        let restored =
            if kind == "list" { String::new() } else { format!(":{}", MEMBER_COUNT - 2) };
        expected.add_replies(
            INTACT_GROUP,
            &format!("{count} {kind}"),
            [&length, &length, &restored],
        );
        for index in 0..2 {
            expected.add_reply(&format!("{find} {kind} {}", get_member(index)), ":0|$null");
        }
        expected.add_reply(&format!("{count} small:{kind}"), ":3");
    }
    run_in_turn(node, &["SETBIT bitmap 5 1", "SETBIT bitmap 6 1"]).await;
    expected.add_replies(INTACT_GROUP, "BITCOUNT bitmap", [":3", ":3", ":1"]);
}

pub async fn write_buckets(directory: &Path) {
    let (env, mut expected) = (Env::for_test(0), ExpectedFile::default());
    let mut pair = create_crashed_bucket(&env, &mut expected).await;
    pair.source.server_config.client_buffer_bytes = 8 << 20;
    (pair.source.engine_config.flush_log_count, pair.source.engine_config.large_value_weight) =
        (32, 1000);
    let [node] = pair.source.start_nodes().await;
    write_first_run(&node, &mut expected).await;
    let admin = pair.open_admin(&pair.source).await;
    admin.create_snapshot(&node).await.unwrap();

    let changes = ["SET overwritten new", "SET inserted new", "DEL deleted", "ERASE erased"];
    run_in_turn(&node, &changes).await;
    admin.drop_prefix(&node, b"table:").await.unwrap();
    expected.add_replies(INTACT_GROUP, "GET overwritten", ["$new", "$new", "$old"]);
    expected.add_replies(INTACT_GROUP, "GET inserted", ["$new", "$new", "$null"]);
    // The idle node deletes the flushed logs.
    sleep(Duration::from_secs(190)).await;
    edit_large_values(&node, &mut expected).await;
    recreate_long_keys(&node, "copied", [":2", ":2", ""], &mut expected).await;
    pair.run_pass().await.unwrap();

    // Only the journal has these deletes, and the backup lacks the last write.
    run_in_turn(&node, &["DEL journaled", "ERASE journaled-erasure", "SET uncopied new"]).await;
    run_in_turn(&node, &TYPES.map(|[kind, _, remove, ..]| create_removal(remove, kind, 1))).await;
    recreate_long_keys(&node, "logged", [":2", ":0", ""], &mut expected).await;
    expected.add_replies(INTACT_GROUP, "GET uncopied", ["$new", "$old", "$old"]);
    for key in ["deleted", "erased", "table:1", "table:2", "journaled"] {
        expected.add_reply(&format!("GET {key}"), "$null");
    }
    for key in ["erased", "journaled-erasure"] {
        expected.add_reply(&format!("SET {key} again"), "-ERASED");
    }

    node.cluster.list_owned_namespaces().iter().for_each(|each| each.pause_commits(HOUR));
    store_objects(&pair.source.backend, &directory.join("bucket"));
    store_objects(&pair.backup.backend, &directory.join("backup"));
    fs::write(directory.join(EXPECTED_FILE_NAME), expected.0).unwrap();

    let mut merged_log_count = 0;
    for namespace in 0..NAMESPACE_COUNT {
        let manifest = read_head(&admin.store, namespace).await.unwrap().manifest;
        assert!(manifest.tree.barriers.len() == 1 && manifest.tree.get_drop_number() > 0);
        merged_log_count += manifest.split_merged_logs().0.len();
    }
    assert!(merged_log_count > 0 && !pair.backup.backend.list_keys(JOURNAL_PREFIX).is_empty());
}
