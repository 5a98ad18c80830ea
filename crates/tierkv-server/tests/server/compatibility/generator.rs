//! Writes a bucket and its expected replies, which come from the commands and not from the node.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::time::Duration;

use tierkv_engine::{read_head, read_pair_head};
use tierkv_format::{Compression, StreamManifest};
use tierkv_runtime::Env;
use tierkv_tree::TreeConfig;

use super::{EXPECTED_FILE_NAME, check_release, store_objects};
use crate::harness::{Deployment, NAMESPACE_COUNT, Node};

const KEY_COUNT: usize = 160;
/// Has passed when the bucket is first checked.
const SHORT_TTL_MS: u64 = 30 * 60 * 1000;
/// Passes between the first and the second check.
const MEDIUM_TTL_MS: u64 = 20 * 24 * 60 * 60 * 1000;
/// In the year 9000.
const FAR_EXPIRY_MS: u64 = 221_845_392_000_000;
/// Enough for the indexed hash layout.
const WIDE_FIELD_COUNT: usize = 520;

/// The commands of each stage of the bucket, and the lines of the expected file.
#[derive(Default)]
struct Plan {
    /// An LZ4 run, a Zstandard run, an uncompressed run, log segments, and stream logs.
    stages: [Vec<String>; 5],
    expected_lines: Vec<String>,
    /// After an hour, and after 30 days.
    key_counts: [usize; 2],
}

impl Plan {
    fn expect_replies(&mut self, command: String, early: &str, late: &str) {
        self.expected_lines.push(format!("{command}\t{early}\t{late}\n"));
    }

    fn expect_reply(&mut self, command: String, reply: &str) {
        self.expect_replies(command, reply, reply);
    }

    /// Adds a key with an old version in the first run, and one of ten changes in a later stage.
    fn add_key(&mut self, index: usize, now_ms: u64) {
        let (key, change, stage) = (format!("key:{index}"), index % 10, 1 + index / 10 % 4);
        let value = format!("value-{index:0100}");
        self.stages[0].push(match change {
            0..=5 => format!("SET {key} {value}"),
            6..=8 => format!("HSET {key} a {value} b 2"),
            _ => format!("SET {key} 100"),
        });
        let request_id = match index / 40 % 2 {
            0 => format!("request-{index}"),
            _ => format!("{:08x}-{:04x}-7000-8000-{index:012x}", now_ms >> 16, now_ms & 0xffff),
        };
        let (get, get_all) = (format!("GET {key}"), format!("HGETALL {key}"));
        let (old, once) = (format!("${value}"), format!("ONCE {key} {request_id} INCRBY {key} 5"));
        let (commands, read, reply) = match change {
            0 => (vec![], get, old),
            1 => (vec![format!("SET {key} new-{value}")], get, format!("$new-{value}")),
            2 => (vec![format!("DEL {key}")], get, "$null".into()),
            3 => (vec![format!("SET {key} new PX {SHORT_TTL_MS}")], get, "$null".into()),
            4 => {
                self.expect_reply(format!("PEXPIRETIME {key}"), &format!(":{FAR_EXPIRY_MS}"));
                (vec![format!("PEXPIREAT {key} {FAR_EXPIRY_MS}")], get, old)
            }
            5 => (vec![format!("PEXPIRE {key} {MEDIUM_TTL_MS}")], get, old),
            6 => (
                vec![format!("HDEL {key} a"), format!("HSET {key} c 3")],
                get_all,
                "*[$b $2 $c $3]".into(),
            ),
            7 => {
                let times = format!("*[:-2 :{FAR_EXPIRY_MS}]");
                self.expect_reply(format!("HPEXPIRETIME {key} FIELDS 2 a b"), &times);
                let commands = vec![
                    format!("HPEXPIRE {key} {SHORT_TTL_MS} FIELDS 1 a"),
                    format!("HPEXPIREAT {key} {FAR_EXPIRY_MS} FIELDS 1 b"),
                ];
                (commands, get_all, "*[$b $2]".into())
            }
            8 => {
                (vec![format!("HPEXPIRE {key} {SHORT_TTL_MS} FIELDS 2 a b")], get_all, "*[]".into())
            }
            _ => {
                // Erasure removes the reply, and retention the record of a UUIDv7.
                self.expect_replies(once.clone(), ":105", ":105|-EXPIREDID");
                (vec![once], get, "$105".into())
            }
        };
        self.stages[stage].extend(commands);
        let late_reply = if change == 5 { "$null" } else { &reply };
        for (count, reply) in self.key_counts.iter_mut().zip([&reply, late_reply]) {
            *count += usize::from(!["$null", "*[]"].contains(&reply));
        }
        self.expect_replies(read, &reply, late_reply);
    }

    /// Adds the ledger entries of a client's and of a mirror's deletion. A mirror ignores only the latter.
    fn add_ledger_entries(&mut self, stage: usize) {
        let (deleted, mirrored) = (format!("deleted:{stage}"), format!("mirrored:{stage}"));
        self.stages[0].push(format!("SET {mirrored} old"));
        self.stages[stage].push(format!("DEL {deleted}"));
        self.stages[stage].push(format!("IMPORT {mirrored} 0 IGNOREFLUSH MIRROR REPLACE"));
        self.expect_reply(format!("GET {mirrored}"), "$null");
        // The row has expired, so one that passes the ledger gets -3 and creates no key.
        for (key, option, reply) in
            [(&deleted, " MIRROR", ":-1"), (&mirrored, "", ":-1"), (&mirrored, " MIRROR", ":-3")]
        {
            let command = format!("IMPORT {key} 0 IGNOREFLUSH{option} PXAT 1 STRING old");
            self.expect_replies(command, reply, &format!("{reply}|-LOSTDELETES"));
        }
    }

    fn create(now_ms: u64) -> Self {
        let mut plan = Self::default();
        plan.stages[0] = vec!["SET cleared 1".into(), "FLUSHALL".into()];
        plan.expect_reply("GET cleared".into(), "$null");
        (0..KEY_COUNT).for_each(|index| plan.add_key(index, now_ms));
        (1..plan.stages.len()).for_each(|stage| plan.add_ledger_entries(stage));

        // These make the second run large enough to be compressed.
        for index in 0..KEY_COUNT / 2 {
            plan.stages[1].push(format!("SET filler:{index} {index:0300}"));
            plan.expect_reply(format!("GET filler:{index}"), &format!("${index:0300}"));
        }
        let fields: String =
            (0..WIDE_FIELD_COUNT).map(|index| format!(" f{index} {index}")).collect();
        plan.stages[0].push(format!("HSET wide{fields}"));
        plan.expect_reply("HLEN wide".into(), &format!(":{WIDE_FIELD_COUNT}"));
        let names: String = (0..WIDE_FIELD_COUNT).map(|index| format!(" f{index}")).collect();
        let values: Vec<_> = (0..WIDE_FIELD_COUNT).map(|index| format!("${index}")).collect();
        plan.expect_reply(format!("HMGET wide{names}"), &format!("*[{}]", values.join(" ")));
        let [early, late] = plan.key_counts.map(|count| format!(":{}", count + KEY_COUNT / 2 + 1));
        plan.expect_replies("DBSIZE".into(), &early, &late);
        plan
    }
}

pub async fn run_commands(node: &Node, commands: &[String]) {
    let replies = node.connect().run_pipeline(commands).await;
    assert!(replies.iter().all(|reply| !reply.starts_with('-')), "{replies:?}");
}

/// Asserts that the bucket has each structure that the compatibility test must cover.
async fn check_structure(deployment: &Deployment, env: &Env) {
    const FRAME_KIND_OFFSET: usize = 8;
    let (backend, mut frame_kinds) = (&deployment.backend, BTreeSet::new());
    for namespace in 0..NAMESPACE_COUNT {
        let manifest = read_head(&backend.create_store(env), namespace).await.unwrap().manifest;
        let parts = || manifest.tree.runs.iter().flat_map(|run| &run.parts);
        assert!(manifest.tree.runs.len() >= 3 && manifest.tree.cleared_through_batch.is_some());
        assert!(parts().any(|part| !part.index_copies.is_empty()));
        assert!(parts().any(|part| !part.inline_segments.is_empty()));
        assert!(manifest.logs.iter().any(|log| log.embedded_copy.is_none()));
        assert!(namespace > 0 || manifest.tree.ingest.unwrap().last_batch_before_cutoff > 0);
        let stream = manifest.get_open_attachment().unwrap().stream;
        let head = read_pair_head::<StreamManifest>(&backend.create_store(env), stream).await;
        let stream = head.unwrap().manifest;
        assert!(stream.find_entry(namespace).unwrap().last_batch > manifest.last_batch);
        assert!(stream.logs.len() > 1 && stream.embedded_copy.is_some());
    }
    for key in backend.list_keys("/table/") {
        let bytes = backend.read_object(&key).unwrap().bytes;
        frame_kinds.extend(bytes.ends_with(b"TKVS").then(|| bytes[FRAME_KIND_OFFSET]));
    }
    assert_eq!(frame_kinds, [0, 1, 2].into(), "uncompressed, LZ4 and Zstandard blocks");
}

async fn write_release(directory: &Path) {
    let env = Env::for_test(0);
    let mut deployment = Deployment { env: Some(env.clone()), ..Deployment::default() };
    deployment.server_config.allow_flush = true;
    let plan = Plan::create(env.get_unix_ms());
    let codecs = [Compression::Lz4, Compression::Zstd, Compression::None];
    for (commands, compression) in plan.stages.iter().zip(codecs) {
        deployment.tree_config = TreeConfig {
            segment_bytes: 1024,
            block_bytes: 128,
            compression,
            ..TreeConfig::default()
        };
        let [node] = deployment.start_nodes().await;
        run_commands(&node, commands).await;
        for namespace in node.cluster.list_owned_namespaces() {
            namespace.flush_memtable().await.unwrap();
        }
        // The idle node deletes the flushed logs.
        tokio::time::sleep(Duration::from_secs(190)).await;
        node.cluster.shut_down().await;
    }
    let [node] = deployment.start_nodes().await;
    tokio::time::sleep(Duration::from_secs(10)).await;
    run_commands(&node, &[format!("TIERKV INGEST BEGIN 0 1 {}", env.get_unix_ms())]).await;
    // The first commit creates the stream, the second attaches to it, and the others are in it.
    for commands in plan.stages[3..].iter().flat_map(|stage| stage.chunks(stage.len().div_ceil(2)))
    {
        tokio::time::sleep(Duration::from_secs(2)).await;
        run_commands(&node, commands).await;
    }
    store_objects(&deployment.backend, &directory.join("bucket"));
    fs::write(directory.join(EXPECTED_FILE_NAME), plan.expected_lines.concat()).unwrap();
    // The pause keeps the idle swap from removing the embedded batches.
    node.cluster
        .list_owned_namespaces()
        .iter()
        .for_each(|namespace| namespace.pause_commits(super::HOUR));
    check_structure(&deployment, &env).await;
}

/// With `TIERKV_BUCKET_OUTPUT` set to a new directory, the bucket is kept there.
#[tokio::test(start_paused = true)]
async fn bucket_of_this_version_is_written_and_readable() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let output_directory = std::env::var_os("TIERKV_BUCKET_OUTPUT")
        .map_or_else(|| temporary_directory.path().join("release"), Into::into);
    fs::create_dir(&output_directory).expect("a released bucket is never overwritten");
    write_release(&output_directory).await;
    check_release(&output_directory, super::HOUR, 1).await;
}
