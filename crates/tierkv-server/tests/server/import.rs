//! `IMPORT`, and the entries that each way to delete adds to the ledger.

use std::time::Duration;

use tierkv_server::ServerConfig;
use tokio::time::sleep;

use crate::client::Client;
use crate::harness::{Node, start_single_node};

/// Returns a source time that no earlier deletion applies to.
async fn wait_for_source_time(client: &mut Client) -> u64 {
    sleep(Duration::from_secs(2)).await;
    client.call("TIME").await[3..13].parse::<u64>().unwrap() * 1000
}

async fn flush_memtables(node: &Node) {
    for namespace in node.cluster.list_owned_namespaces() {
        namespace.flush_memtable().await.unwrap();
    }
}

/// Runs each of `deletions` on a present and on an absent key, and imports `row` of an earlier
/// source while the deletion is queued, in the memtable and in a run. `K` stands for the key.
async fn check_deletions(row: &str, deletions: &[&str], reply: &str, read: (&str, &str)) {
    let node = start_single_node(ServerConfig::default()).await;
    let mut client = node.connect();
    for (index, deletion) in deletions.iter().enumerate() {
        for is_present in [true, false] {
            let key = format!(" key-{index}-{is_present}");
            let import = format!("IMPORT{key} {} {row}", wait_for_source_time(&mut client).await);
            if is_present {
                assert_eq!(client.call(&import).await, ":0");
            }
            let replies = client.run_pipeline(&[&deletion.replace(" K", &key), &import]).await;
            assert_eq!(replies[1], reply, "{deletion}, {is_present}: {}", replies[0]);
            let steps = [(&*import, reply), (&read.0.replace(" K", &key), read.1)];
            client.check_pipeline(&steps).await;
            flush_memtables(&node).await;
            client.check_pipeline(&steps).await;
            let later_ms = wait_for_source_time(&mut client).await;
            let expected = if deletion.starts_with("ERASE") { reply } else { ":0" };
            assert_eq!(client.call(&format!("IMPORT{key} {later_ms} {row}")).await, expected);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn every_key_deletion_drops_the_row_of_an_earlier_source() {
    let deletions = [
        "DEL K",
        "UNLINK K",
        "GETDEL K",
        "DELIFEQ K v",
        "ERASE K",
        "EXPIRE K 0",
        "PEXPIRE K -1",
        "EXPIREAT K 1",
        "PEXPIREAT K 1",
        "GETEX K PXAT 1",
        "SET K w EXAT 1",
        "SET K w XX PXAT 1",
        "SET K w IFEQ v PXAT 1",
        "ONCE K id DEL K",
    ];
    check_deletions("STRING v", &deletions, ":-1", ("GET K", "$null")).await;
}

#[tokio::test(start_paused = true)]
async fn source_of_rename_and_empty_result_of_bitop_count_as_deleted() {
    let node = start_single_node(ServerConfig::default()).await;
    let mut client = node.connect();
    let source_ms = wait_for_source_time(&mut client).await;
    let steps = [
        ("MSET {k}a 1 {k}b 2", "+OK"),
        ("RENAME {k}a {k}b", "+OK"),
        ("COPY {k}b {k}c", ":1"),
        ("RENAMENX {k}c {k}b", ":0"),
        ("RENAME {k}c {k}c", "+OK"),
        ("BITOP OR {k}d {k}a", ":0"),
    ];
    client.check_pipeline(&steps).await;
    for (name, expected) in [("a", ":-1"), ("b", ":0"), ("c", ":0"), ("d", ":-1")] {
        client
            .check_pipeline(&[(&format!("IMPORT {{k}}{name} {source_ms} STRING v"), expected)])
            .await;
    }
}

#[tokio::test(start_paused = true)]
async fn every_field_deletion_drops_the_field_of_an_earlier_source() {
    let deletions = [
        "HDEL K a",
        "HGETDEL K FIELDS 1 a",
        "HEXPIRE K 0 FIELDS 1 a",
        "HPEXPIREAT K 1 FIELDS 1 a",
        "HGETEX K PXAT 1 FIELDS 1 a",
        "HSETEX K PXAT 1 FIELDS 1 a 3",
        "HSETEX K XX PXAT 1 FIELDS 1 a 3",
        "HSETEX K FXX PXAT 1 FIELDS 1 a 3",
    ];
    for row in ["MERGE a 1 b 2", "REPLACE b 2 a 1"] {
        check_deletions(row, &deletions, ":1", ("HGETALL K", "*[$b $2]")).await;
    }
    check_deletions("MERGE a 1", &deletions[..1], ":-1", ("EXISTS K", ":0")).await;
}

#[tokio::test(start_paused = true)]
async fn deletion_of_the_last_field_drops_only_that_field() {
    let node = start_single_node(ServerConfig::default()).await;
    let steps = [
        ("HSET k a 1", ":1"),
        ("HDEL k a", ":1"),
        ("EXISTS k", ":0"),
        ("IMPORT k 0 MERGE a 1 b 2", ":1"),
        ("HGETALL k", "*[$b $2]"),
    ];
    node.connect().check_steps(false, &steps).await;
}

#[tokio::test(start_paused = true)]
async fn deletion_of_very_many_fields_drops_only_those_fields() {
    let fields: String = (0..70_000).map(|index| format!(" f{index}")).collect();
    check_deletions(
        "MERGE f69999 1 b 2",
        &[&format!("HDEL K{fields}")],
        ":1",
        ("HGET K f69999", "$null"),
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn transaction_sees_its_own_deletions_and_a_rewrite_keeps_their_entries() {
    let mut deployment = crate::harness::Deployment::default();
    deployment.engine_config.default_settings.erase_block = Duration::ZERO;
    let [node] = deployment.start_nodes().await;
    let mut client = node.connect();
    for (commands, expected, import, import_reply) in [
        (["DEL a", "HSET a f 1"], "*[:0 :1]", "IMPORT a 0 MERGE g 2", ":-1"),
        (["SET b 1", "DEL b"], "*[+OK :1]", "IMPORT b 0 STRING 2", ":-1"),
        (["DEL c", "IMPORT c 0 STRING 1"], "*[:0 :-1]", "IMPORT c 0 STRING 2", ":-1"),
        (["HDEL d f", "IMPORT d 0 MERGE f 1 g 2"], "*[:0 :1]", "IMPORT d 0 MERGE g 2", ":0"),
        (["DEL {e}1", "SET {e}2 1"], "*[:0 +OK]", "IMPORT {e}1 0 STRING 2", ":-1"),
        (["ERASE f", "SET f 1"], "*[$", "IMPORT f 0 STRING 2", ":-1"),
        (["SET g 1", "DELIFEQ g 2"], "*[+OK :0]", "IMPORT g 0 STRING 2", ":0"),
        (["SET h 1", "EXPIRE h 0 XX"], "*[+OK :0]", "IMPORT h 0 STRING 2", ":0"),
        (
            ["HSET j a 1", "HSETEX j NX PXAT 1 FIELDS 1 b 1"],
            "*[:1 :0]",
            "IMPORT j 0 MERGE b 2",
            ":0",
        ),
        (
            ["HSET k a 1", "HSETEX k FNX PXAT 1 FIELDS 2 a 1 b 1"],
            "*[:1 :0]",
            "IMPORT k 0 MERGE b 2",
            ":0",
        ),
        (["SET i 1", "HDEL i f"], "*[+OK -WRONGTYPE", "IMPORT i 0 REPLACE f 2", ":0"),
    ] {
        let replies =
            client.run_pipeline(&["MULTI", commands[0], commands[1], "EXEC", import]).await;
        assert!(replies[3].starts_with(expected), "{commands:?}: {}", replies[3]);
        assert_eq!(replies[4], import_reply, "{commands:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn import_writes_rows_and_expiry_times_and_is_no_deletion() {
    let node = start_single_node(ServerConfig::default()).await;
    let steps = [
        ("IMPORT k 0 PXAT 9000000000000 FIELDPXAT MERGE a 1 0 b 2 8000000000000 c 3 1", ":0"),
        ("HPEXPIRETIME k FIELDS 3 a b c", "*[:-1 :8000000000000 :-2]"),
        ("IMPORT k 0 REMOVE 1 a MERGE d 4", ":0"),
        ("HGETALL k", "*[$b $2 $d $4]"),
        ("PEXPIRETIME k", ":9000000000000"),
        ("IMPORT k 0 PXAT 1 STRING v", ":-3"),
        ("IMPORT k 0 FIELDPXAT REPLACE a 1 1", ":-3"),
        ("IMPORT k 0 replace a 1 c 3", ":0"),
        ("HGETALL k", "*[$a $1 $c $3]"),
        ("PTTL k", ":-1"),
        ("IMPORT k 0 REMOVE 2 a c MERGE", ":0"),
        ("EXISTS k", ":0"),
        ("IMPORT k 0 STRING v", ":0"),
        ("IMPORT k 0 MERGE a 1", "-WRONGTYPE"),
        ("IMPORT k 0 MERGE a", "-ERR syntax"),
        ("IMPORT k 0 REMOVE 9 a MERGE", "-ERR syntax"),
        ("IMPORT k 0 REMOVE 1 a STRING w", "-ERR syntax"),
        ("IMPORT k 0 ACCEPTLOST", "-ERR syntax"),
        ("IMPORT k -1 STRING w", "-ERR value is not an integer"),
        ("IMPORT k 9000000000000 STRING w", "-ERR the source time is in the future"),
        ("GET k", "$v"),
        ("IMPORT k 0 REPLACE", ":0"),
        ("EXISTS k", ":0"),
        ("ONCE k id IMPORT k 0 STRING v", ":0"),
    ];
    node.connect().check_steps(false, &steps).await;
}

#[tokio::test(start_paused = true)]
async fn refused_source_fails_its_whole_transaction_and_records_no_request_id() {
    let node = start_single_node(ServerConfig::default()).await;
    let mut client = node.connect();
    for (source_ms, expected, value) in
        [(9_000_000_000_000_u64, "-ERR the source time", "$null"), (0, "*[", "$1")]
    {
        let import = format!("IMPORT {{k}}b {source_ms} STRING 2");
        let replies =
            client.run_pipeline(&["MULTI", "ONCE k id", "SET k 1", &import, "EXEC", "GET k"]).await;
        assert!(replies[4].starts_with(expected) && replies[5] == value, "{replies:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn flushall_drops_earlier_sources_and_entries_are_no_keys() {
    let node =
        start_single_node(ServerConfig { allow_flush: true, ..ServerConfig::default() }).await;
    let mut client = node.connect();
    client.run_pipeline(&["SET kept 1", "DEL absent", "HDEL row field"]).await;
    for _ in 0..2 {
        client
            .check_steps(false, &[("DBSIZE", ":1"), ("SCAN 0 COUNT 1000", "*[$0 *[$kept]]")])
            .await;
        flush_memtables(&node).await;
    }
    let import = format!("IMPORT kept {} STRING 1", wait_for_source_time(&mut client).await);
    client.check_steps(false, &[("FLUSHALL", "+OK"), (&import, ":-2")]).await;
    let later_import = format!("IMPORT kept {} STRING 1", wait_for_source_time(&mut client).await);
    client.check_steps(false, &[(&import, ":-2"), ("DBSIZE", ":0"), (&later_import, ":0")]).await;
    let steps = [
        ("IMPORT kept 0 IGNOREFLUSH STRING 1", ":0"),
        ("IMPORT absent 0 IGNOREFLUSH STRING 1", ":-1"),
        ("IMPORT row 0 IGNOREFLUSH MERGE field 1 other 2", ":1"),
    ];
    client.check_pipeline(&steps).await;
}

#[tokio::test(start_paused = true)]
async fn mirror_ignores_only_its_own_deletions() {
    let node = start_single_node(ServerConfig::default()).await;
    let deletions = [
        ("SET mirrored v", "+OK"),
        ("IMPORT mirrored 0 MIRROR REPLACE", ":0"),
        ("DEL deleted", ":0"),
        ("IMPORT deleted 0 MIRROR REPLACE", ":-1"),
        ("HSET hash a 1 b 2 c 3", ":3"),
        ("HDEL hash a", ":1"),
        ("IMPORT hash 0 MIRROR REPLACE c 3", ":0"),
    ];
    node.connect().check_pipeline(&deletions).await;
    flush_memtables(&node).await;
    let imports = [
        ("IMPORT mirrored 0 STRING v", ":-1"),
        ("IMPORT mirrored 0 MIRROR STRING v", ":0"),
        ("IMPORT deleted 0 MIRROR STRING v", ":-1"),
        ("IMPORT hash 0 REPLACE a 1 b 2 c 3", ":2"),
        ("IMPORT hash 0 MIRROR REPLACE a 1 b 2 c 3", ":1"),
        ("IMPORT hash 0 ENCODED REPLACE malformed", "-ERR syntax error"),
        ("HLEN hash", ":2"),
    ];
    node.connect().check_pipeline(&imports).await;
}

#[tokio::test(start_paused = true)]
async fn mirror_records_no_deletion_of_an_absent_or_expiring_key() {
    let node = start_single_node(ServerConfig::default()).await;
    let mut client = node.connect();
    client.check_pipeline(&[("SET expiring v PX 900", "+OK"), ("SET expired v", "+OK")]).await;
    for (key, row) in
        [("absent", "REPLACE"), ("expiring", "REPLACE"), ("expired", "PXAT 1 STRING v")]
    {
        client.call(&format!("IMPORT {key} 0 MIRROR {row}")).await;
        assert_eq!(client.call(&format!("EXISTS {key}")).await, ":0", "{key}");
        assert_eq!(client.call(&format!("IMPORT {key} 0 STRING v")).await, ":0", "{key}");
    }
}

#[tokio::test(start_paused = true)]
async fn mirrored_deletion_of_an_uncopied_key_drops_the_row_of_an_earlier_source() {
    let node = start_single_node(ServerConfig::default()).await;
    let mut client = node.connect();
    let export_ms = wait_for_source_time(&mut client).await;
    let migration_ms = wait_for_source_time(&mut client).await;
    let deletion = format!("IMPORT key {migration_ms} MIRROR KEYDELETED REPLACE");
    assert_eq!(client.call(&deletion).await, ":0");
    client.call(&format!("IMPORT key {export_ms} STRING v")).await;
    assert_eq!(client.call("EXISTS key").await, ":0", "an older import restored the deleted key");
}

#[tokio::test(start_paused = true)]
async fn mirrored_deletion_applies_to_every_other_source() {
    let node = start_single_node(ServerConfig::default()).await;
    let deletions = [
        ("HSET hash a 1 b 2", ":2"),
        ("IMPORT hash 0 MIRROR SOURCEID 256 FIELDDELETES 1 REPLACE b 2", ":0"),
        ("IMPORT key 0 MIRROR SOURCEID 72057594037927935 KEYDELETED STRING v", ":0"),
        ("IMPORT key 0 MIRROR SOURCEID 72057594037927936 STRING v", "-ERR syntax error"),
        ("IMPORT key 0 MIRROR SOURCEID 0 STRING v", "-ERR syntax error"),
        ("IMPORT key 0 KEYDELETED STRING v", "-ERR syntax error"),
    ];
    node.connect().check_pipeline(&deletions).await;
    flush_memtables(&node).await;
    let imports = [
        ("IMPORT hash 0 MIRROR SOURCEID 256 REPLACE a 1 b 2", ":0"),
        ("IMPORT hash 0 MIRROR SOURCEID 7 FIELDDELETES 0 REPLACE a 1 b 2", ":1"),
        // The dropped field has not become a deletion by source 7.
        ("IMPORT hash 0 MIRROR SOURCEID 7 FIELDDELETES 0 REPLACE a 1 b 2", ":1"),
        ("IMPORT key 0 MIRROR SOURCEID 72057594037927935 STRING v", ":0"),
        ("IMPORT key 0 MIRROR STRING v", ":-1"),
        ("IMPORT key 0 MIRROR SOURCEID 7 STRING v", ":-1"),
        ("EXISTS key", ":1"),
        ("IMPORT key 0 MIRROR SOURCEID 7 FIELDDELETES 1 REPLACE a 1", ":-1"),
        ("EXISTS key", ":0"),
        ("IMPORT key 0 MIRROR SOURCEID 7 STRING v", ":-1"),
        ("IMPORT key 0 MIRROR SOURCEID 7 TRUSTSOURCE STRING v", ":0"),
        ("IMPORT key 0 MIRROR SOURCEID 7 KEYDELETED REPLACE", ":0"),
        ("IMPORT key 0 MIRROR SOURCEID 7 STRING v", ":-1"),
        ("IMPORT key 0 MIRROR SOURCEID 7 KEYDELETED STRING v", ":-1"),
        ("IMPORT key 0 MIRROR SOURCEID 7 TRUSTSOURCE KEYDELETED REPLACE", ":0"),
        ("IMPORT key 0 MIRROR SOURCEID 7 STRING v", ":0"),
        ("DEL key", ":1"),
        ("IMPORT key 0 MIRROR SOURCEID 7 KEYDELETED STRING v", ":-1"),
        ("IMPORT key 0 MIRROR SOURCEID 7 TRUSTSOURCE STRING v", ":-1"),
    ];
    node.connect().check_pipeline(&imports).await;
}

#[tokio::test(start_paused = true)]
async fn mirror_records_the_deletion_of_expiring_data_unless_it_may_be_an_expiry() {
    let node = start_single_node(ServerConfig::default()).await;
    let steps = [
        ("SET string v PX 900", "+OK"),
        ("IMPORT string 0 MIRROR FIELDDELETES 0 REPLACE", ":0"),
        ("IMPORT string 0 STRING v", ":-1"),
        ("HSET hash a 1 b 2", ":2"),
        ("PEXPIRE hash 900", ":1"),
        ("IMPORT hash 0 MIRROR FIELDDELETES 1 REPLACE b 2", ":0"),
        ("IMPORT hash 0 MERGE a 1 b 2", ":1"),
        ("SET retyped v", "+OK"),
        ("IMPORT retyped 0 MIRROR FIELDDELETES 0 REPLACE a 1", ":0"),
        ("IMPORT retyped 0 STRING v", ":-1"),
    ];
    node.connect().check_pipeline(&steps).await;
}

/// Returns the clock for `TIERKV INGEST TRACK`.
async fn read_uptime_us(client: &mut Client) -> u64 {
    sleep(Duration::from_millis(1)).await;
    let reply = client.call("TIERKV INGEST CLOCK 0").await;
    let mut numbers = reply.split(|character: char| !character.is_ascii_digit());
    numbers.find_map(|text| text.parse().ok().filter(|number| *number >= 1000)).unwrap()
}

async fn send_to_all_namespaces(node: &Node, client: &mut Client, step: &str, arguments: &str) {
    for namespace in 0..node.cluster.list_owned_namespaces().len() {
        let reply = client.call(&format!("TIERKV INGEST {step} {namespace} {arguments}")).await;
        assert!(!reply.starts_with('-'), "{reply}");
    }
}

#[tokio::test(start_paused = true)]
async fn row_of_a_tracked_import_changes_no_data_of_a_key_that_was_written_since_its_start() {
    let node = start_single_node(ServerConfig::default()).await;
    let mut client = node.connect();
    client.check_pipeline(&[("HSET earlier a 1", ":1"), ("HSET expiring a 1", ":1")]).await;
    let start_us = read_uptime_us(&mut client).await;
    client.check_pipeline(&[("SET early 1", "+OK")]).await;
    for job_id in [7, 8] {
        send_to_all_namespaces(&node, &mut client, "TRACK", &format!("{job_id} {start_us}")).await;
    }
    client.check_pipeline(&[("HSET hash a 1", ":1"), ("EXPIRE expiring 1000", ":1")]).await;
    for _ in 0..2 {
        let steps = [
            ("SET queued 1", "+OK"),
            ("IMPORT queued 0 JOB 7 STRING 2", ":-4"),
            ("COPY queued {queued}copy", ":1"),
            ("RENAME {queued}copy {queued}renamed", "+OK"),
            ("IMPORT {queued}renamed 0 JOB 7 STRING 2", ":-4"),
            ("BITOP NOT {queued}bits {queued}renamed", ":1"),
            ("IMPORT {queued}bits 0 JOB 7 STRING 2", ":-4"),
            ("IMPORT early 0 JOB 7 STRING 2", ":-4"),
            ("IMPORT early 0 JOB 7 PXAT 1 STRING 2", ":-3"),
            ("IMPORT expiring 0 JOB 7 REPLACE a 1", ":-4"),
            ("IMPORT hash 0 JOB 7 MERGE a 2 c 2", ":-4"),
            ("IMPORT hash 0 JOB 7 REMOVE 1 a MERGE c 2", ":-4"),
            ("IMPORT hash 0 JOB 7 PXAT 9000000000000 MERGE c 2", ":-4"),
            ("IMPORT hash 0 JOB 7 REPLACE", ":-4"),
            ("IMPORT hash 0 JOB 7 REMOVE 1 c MERGE a 1 b 2", ":0"),
            ("HLEN hash", ":2"),
            ("IMPORT earlier 0 JOB 8 MERGE a 2", ":0"),
            ("IMPORT earlier 0 JOB 7 MERGE a 3", ":0"),
            ("IMPORT earlier 0 JOB 7 REPLACE a 4", ":0"),
        ];
        client.check_pipeline(&steps).await;
        flush_memtables(&node).await;
    }

    // The entries of one import do not apply to a later one, and its end does not end the others.
    let start_us = read_uptime_us(&mut client).await;
    send_to_all_namespaces(&node, &mut client, "TRACK", &format!("9 {start_us}")).await;
    send_to_all_namespaces(&node, &mut client, "UNTRACK", "7").await;
    flush_memtables(&node).await;
    let reply = client.call("IMPORT new 0 JOB 7 STRING 2").await;
    assert!(reply.contains("no longer known"), "{reply}");
    let steps = [
        ("IMPORT hash 0 JOB 9 MERGE a 2", ":0"),
        ("SET new 1", "+OK"),
        ("IMPORT new 0 JOB 9 STRING 2", ":-4"),
        ("IMPORT new 0 STRING 2", ":0"),
    ];
    client.check_pipeline(&steps).await;
}

#[tokio::test(start_paused = true)]
async fn write_without_a_change_wins_over_an_import_that_has_started() {
    let long_member = format!("SADD K a {}", "b".repeat(1000));
    // The setup, a command without a change, and whether that counts as a write.
    let cases = [
        ("SADD K a", "SADD K a", true),
        (&long_member, "SADD K a", true),
        ("ZADD K 1 a", "ZADD K 1 a", true),
        ("ZADD K 1 a", "ZREMRANGEBYSCORE K 2 3", true),
        ("PFADD K a", "PFADD K a", true),
        ("PFADD K a", "PFMERGE K K", true),
        ("SETBIT K 1 1", "SETBIT K 1 1", true),
        ("SETBIT K 1 1", "BITFIELD K SET u1 1 1", true),
        ("SET K 1", "PERSIST K", true),
        ("SET K 1", "GETEX K PERSIST", true),
        ("HSET K a 1", "HPERSIST K FIELDS 1 a", true),
        ("HSET K a 1", "HGETEX K FIELDS 1 a", false),
        ("SET K 1", "BITFIELD K GET u1 1", false),
        ("SET K 1", "SETNX K 1", false),
        ("EXISTS K", "LTRIM K 0 1", false),
    ];
    let node = start_single_node(ServerConfig::default()).await;
    let mut client = node.connect();
    for (job_id, (setup, command, is_write)) in (1..).zip(cases) {
        let [early, late] = ["early", "late"].map(|name| format!("{name}{job_id}"));
        for key in [&early, &late] {
            client.call(&setup.replace(" K", &format!(" {key}"))).await;
        }
        let start_us = read_uptime_us(&mut client).await;
        client.call(&command.replace(" K", &format!(" {early}"))).await;
        send_to_all_namespaces(&node, &mut client, "TRACK", &format!("{job_id} {start_us}")).await;
        client.call(&command.replace(" K", &format!(" {late}"))).await;
        for key in [early, late] {
            let reply = client.call(&format!("IMPORT {key} 0 JOB {job_id} STRING 2")).await;
            assert_eq!(reply.starts_with(":-4"), is_write, "{command} of {key}: {reply}");
        }
        send_to_all_namespaces(&node, &mut client, "UNTRACK", &job_id.to_string()).await;
    }
}

#[tokio::test(start_paused = true)]
async fn row_of_a_tracked_import_restores_no_field_that_was_rewritten_and_has_expired() {
    // The commands before and after the expiry. `K` stands for the key.
    let cases: [(&[&str], &str); 6] = [
        (&["HSET K score new", "PEXPIRE K 500"], "EXISTS K"),
        (&["SET K new PX 500"], "EXISTS K"),
        (&["HSET K score new", "PEXPIRE K 500"], "HSET K other 1"),
        (&["HSET K score new other 1", "HPEXPIRE K 500 FIELDS 1 score"], "EXISTS K"),
        (&["HSETEX K PX 500 FIELDS 1 score new"], "HSETEX K EX 9000 FIELDS 1 other 1"),
        (
            &["HSETEX K EX 9000000 FIELDS 2 score new other 1", "HPEXPIRE K 500 FIELDS 1 score"],
            "HSET K other 2",
        ),
    ];
    let node = start_single_node(ServerConfig::default()).await;
    let mut client = node.connect();
    for (index, (writes, later_command)) in cases.iter().cycle().take(2 * cases.len()).enumerate() {
        let arguments = format!("{index} {}", read_uptime_us(&mut client).await);
        let (key, precedes_track) = (format!(" key-{index}"), index < cases.len());
        if !precedes_track {
            send_to_all_namespaces(&node, &mut client, "TRACK", &arguments).await;
        }
        for write in *writes {
            assert!(!client.call(&write.replace(" K", &key)).await.starts_with('-'), "{write}");
        }
        sleep(Duration::from_secs(1)).await;
        client.call(&later_command.replace(" K", &key)).await;
        if precedes_track {
            send_to_all_namespaces(&node, &mut client, "TRACK", &arguments).await;
        }
        let import = format!("IMPORT{key} 0 JOB {index} MERGE score old");
        for _ in 0..2 {
            client
                .check_pipeline(&[(&import, ":-4"), (&format!("HGET{key} score"), "$null")])
                .await;
            flush_memtables(&node).await;
        }
        send_to_all_namespaces(&node, &mut client, "UNTRACK", &index.to_string()).await;
    }
}

#[tokio::test(start_paused = true)]
async fn row_of_a_tracked_import_adds_fields_until_the_class_of_a_written_ttl_can_elapse() {
    let node = start_single_node(ServerConfig::default()).await;
    let mut client = node.connect();
    let arguments = format!("7 {}", read_uptime_us(&mut client).await);
    client.run_pipeline(&["HSET {a}early a 1", "SET {a}short 1 PX 100"]).await;
    send_to_all_namespaces(&node, &mut client, "TRACK", &arguments).await;
    client.run_pipeline(&["HSET minutes a 1", "EXPIRE minutes 1900"]).await;
    client.run_pipeline(&["HSET day a 1", "EXPIRE day 86400"]).await;
    client.check_pipeline(&[("IMPORT minutes 0 JOB 7 MERGE b 1", ":0")]).await;
    sleep(Duration::from_secs(1901)).await;
    let steps = [
        ("IMPORT minutes 0 JOB 7 MERGE a 0", ":-4"),
        ("IMPORT day 0 JOB 7 MERGE b 1", ":0"),
        ("IMPORT {a}early 0 JOB 7 MERGE b 1", ":0"),
    ];
    node.connect().check_pipeline(&steps).await;
}

#[tokio::test(start_paused = true)]
async fn only_restoreerased_writes_an_erased_key_and_it_undoes_no_other_deletion() {
    let node = start_single_node(ServerConfig::default()).await;
    let mut client = node.connect();
    client.run_pipeline(&["ERASE erased", "DEL deleted", "ERASE deleted"]).await;
    let arguments = format!("7 {}", read_uptime_us(&mut client).await);
    send_to_all_namespaces(&node, &mut client, "TRACK", &arguments).await;
    client.call("ERASE during").await;
    let source_ms = wait_for_source_time(&mut client).await;
    for options in ["ACCEPTLOST IGNOREFLUSH", "JOB 7", "MIRROR TRUSTSOURCE", "BATCH 1000 BRANCH 1"]
    {
        let import = format!("IMPORT erased {source_ms} {options} REPLACE a 1");
        client.check_pipeline(&[(&import, ":-1"), ("EXISTS erased", ":0")]).await;
    }
    let steps = [
        ("IMPORT deleted 0 RESTOREERASED 9000000000000 JOB 7 MERGE a 1", ":-1"),
        ("IMPORT during 0 RESTOREERASED 9000000000000 JOB 7 MERGE a 1", ":-1"),
        ("IMPORT erased 0 RESTOREERASED 1000 MERGE a 1", ":-1"),
        ("IMPORT erased 0 RESTOREERASED 9000000000000 JOB 7 MERGE a 1", ":0"),
        ("HSET erased b 2", ":1"),
        ("HLEN erased", ":2"),
    ];
    client.check_pipeline(&steps).await;
}

/// Returns the replies to reads of three keys, after `changes` and the import of their own export.
async fn import_own_export(changes: &[&str]) -> Vec<String> {
    let node = start_single_node(ServerConfig::default()).await;
    let (mut client, slot) = (node.connect(), tierkv_format::get_slot(b"k"));
    client.run_pipeline(&["SET {k}1 v", "SET {k}2 v", "HSET {k}3 a v b v"]).await;
    let source_ms = wait_for_source_time(&mut client).await;
    let generation = client.call(&format!("TIERKV GENERATION {slot} 1")).await;
    let branch_id = generation.trim_end_matches(']').split(" :").nth(3).unwrap();
    client.run_pipeline(changes).await;
    sleep(Duration::from_secs(2)).await;
    for (key, row) in [("{k}1", "STRING v"), ("{k}2", "STRING v"), ("{k}3", "MERGE a v b v")] {
        let import = format!("IMPORT {key} {source_ms} BATCH 1 BRANCH {branch_id} {row}");
        assert!(client.call(&import).await.starts_with(':'));
    }
    sleep(Duration::from_secs(10)).await;
    client.run_pipeline(&["GET {k}1", "GET {k}2", "HGET {k}3 a"]).await
}

#[tokio::test(start_paused = true)]
async fn row_of_an_own_export_restores_no_data_that_has_expired_or_will() {
    assert_eq!(import_own_export(&["SET {k}1 w", "SET {k}2 w", "HSET {k}3 a w"]).await, ["$v"; 3]);
    let expiries = ["EXPIRE {k}1 1", "EXPIRE {k}2 10", "HEXPIRE {k}3 1 FIELDS 1 a"];
    assert_eq!(import_own_export(&expiries).await, ["$null"; 3]);
    if cfg!(debug_assertions) {
        tierkv_runtime::instrument::plant_bug(Some("import_restores_ended_data"));
        assert_eq!(import_own_export(&expiries).await, ["$v"; 3]);
    }
}
