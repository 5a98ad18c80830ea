//! The replies to writes of an erased key.

use std::time::Duration;

use tierkv_engine::update_cluster_record;
use tierkv_format::{ClusterRecord, StoredSettings};
use tierkv_server::{Port, ServerConfig, Users};
use tokio::time::sleep;

use crate::harness::{Deployment, Node, start_single_node};

pub async fn store_settings(node: &Node, settings: StoredSettings) {
    let apply = |record: &mut ClusterRecord| record.settings = settings.clone();
    let record = update_cluster_record(node.engine.get_env(), node.engine.get_store(), apply).await;
    node.engine.adopt_cluster_record(&record.unwrap()).unwrap();
}

#[tokio::test(start_paused = true)]
async fn only_writes_that_would_store_data_get_erased() {
    let node = start_single_node(ServerConfig { allow_flush: true, ..Default::default() }).await;
    let mut client = node.connect_to_port(Port::Proxy);
    client.run_pipeline(&["SET k 1", "ERASE k"]).await;
    let steps = [
        ("SET k 1", "-ERASED"),
        ("SET k 1 NX GET EX 100", "-ERASED"),
        ("HSET k f 1", "-ERASED"),
        ("HINCRBY k f 1", "-ERASED"),
        ("INCR k", "-ERASED"),
        ("APPEND k 1", "-ERASED"),
        ("ZADD k 1 m", "-ERASED"),
        ("RPUSH {k}list m", ":1"),
        ("LMOVE {k}list k LEFT LEFT", "-ERASED"),
        ("DEL {k}list", ":1"),
        ("MSET {k}a 1 k 1 {k}b 1", "-ERASED"),
        ("MULTI", "+OK"),
        ("SET {k}a 1", "+QUEUED"),
        ("ERASE {k}c", "+QUEUED"),
        ("SET k 1", "+QUEUED"),
        ("EXEC", "-ERASED"),
        ("MULTI", "+OK"),
        ("ERASE {k}c", "+QUEUED"),
        ("SET {k}c 1", "+QUEUED"),
        ("EXEC", "-ERR the transaction deletes a key"),
        ("EXISTS k {k}a {k}b {k}c", ":0"),
        ("SET {k}c 1", "+OK"),
        ("EXPIRE k 100", ":0"),
        ("HDEL k f", ":0"),
        ("DEL k", ":0"),
        ("FLUSHALL", "+OK"),
        ("SET k 1", "-ERASED"),
    ];
    for is_pipelined in [false, true] {
        client.check_steps(is_pipelined, &steps).await;
    }
    assert_eq!(node.engine.get_statistics().refused_erased_writes_total, 24);
}

#[tokio::test(start_paused = true)]
async fn request_id_keeps_its_reply_during_and_after_the_block() {
    let node = start_single_node(ServerConfig::default()).await;
    let mut client = node.connect_to_port(Port::Proxy);
    client.run_pipeline(&["ONCE k early INCR k", "ERASE k"]).await;
    let steps = [
        ("ONCE k early INCR k", ":1"),
        ("ONCE k late INCR k", "-ERASED"),
        ("TIERKV UNBLOCK k", ":1"),
        ("TIERKV UNBLOCK k", ":0"),
        ("ONCE k late INCR k", "-ERASED"),
        ("EXISTS k", ":0"),
        ("ONCE k new INCR k", ":1"),
        ("ONCE k other TIERKV UNBLOCK k", "-ERR"),
        ("TIERKV UNBLOCK", "-ERR wrong number of arguments"),
    ];
    client.check_steps(false, &steps).await;
    let replies = client.run_pipeline(&["ERASE k", "TIERKV UNBLOCK k", "ERASE k", "SET k 1"]).await;
    assert!(replies[1] == ":1" && replies[3].starts_with("-ERASED"), "{replies:?}");
}

#[tokio::test(start_paused = true)]
async fn block_follows_the_setting_and_spares_an_existing_row() {
    let node = start_single_node(ServerConfig::default()).await;
    let set_block = |block_ms| {
        store_settings(
            &node,
            StoredSettings { erase_block_ms: Some(block_ms), ..Default::default() },
        )
    };
    set_block(10_000).await;
    let mut client = node.connect_to_port(Port::Proxy);
    let query = format!("ERASURE k {}", &client.call("ERASE k").await[1..]);
    sleep(Duration::from_secs(9)).await;
    client.check_steps(false, &[("SET k 1", "-ERASED"), (&query, "+pending")]).await;
    sleep(Duration::from_secs(2)).await;
    client.check_steps(false, &[("SET k 1", "+OK"), (&query, "-NOTERASED")]).await;
    set_block(u64::MAX).await;
    client.check_steps(false, &[("INCR k", ":2"), ("SET k 3 EX 1", "+OK")]).await;
    sleep(Duration::from_secs(2)).await;
    client.check_pipeline(&[("SET k 4", "-ERASED")]).await;
    assert!(client.call("CONFIG GET erase_block").await.contains("forever"));
}

#[tokio::test(start_paused = true)]
async fn del_and_unlink_erase_the_keys_with_a_prefix() {
    let node = start_single_node(ServerConfig::default()).await;
    let erase_prefixes = Some(["user:", "card:"].into_iter().map(String::from).collect());
    store_settings(&node, StoredSettings { erase_prefixes, ..Default::default() }).await;
    let steps = [
        ("MSET user:{1} 1 other:{1} 1", "+OK"),
        ("DEL user:{1} other:{1}", ":2"),
        ("UNLINK card:1", ":0"),
        ("HSET user:2 f 1", ":1"),
        ("HDEL user:2 f", ":1"),
        ("SET user:{1} 1", "-ERASED"),
        ("SET card:1 1", "-ERASED"),
        ("SET other:{1} 1", "+OK"),
        ("SET user:2 1", "+OK"),
        ("RENAME user:2 {user:2}new", "+OK"),
        ("SET user:2 1", "+OK"),
    ];
    node.connect_to_port(Port::Proxy).check_steps(false, &steps).await;
}

#[tokio::test(start_paused = true)]
async fn drop_erased_writes_applies_to_its_user_through_every_node() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let text = "[users.job]\nrole = 'write'\npasswords = ['p']\ndrop_erased_writes = true\n\
        [users.service]\nrole = 'write'\npasswords = ['p']";
    std::fs::write(&file, text).unwrap();
    let mut deployment = Deployment::default();
    deployment.server_config.users = Users::load(None, Some(file.path()), None).unwrap();
    let nodes: [_; 2] = deployment.start_nodes().await;
    for node in &nodes {
        let mut client = node.connect_to_port(Port::Proxy);
        client.run_pipeline(&["AUTH job p", "ERASE k"]).await;
        let steps = [
            ("HSET k f 1 g 2", ":2"),
            ("ONCE k id INCR k", ":1"),
            ("MSET k 1 {k}a 1", "+OK"),
            ("RENAME {k}a k", "-ERASED"),
            ("ONCE k move RENAMENX {k}a k", "-ERASED"),
            ("RPUSH {k}list m", ":1"),
            ("RPOPLPUSH {k}list k", "-ERASED"),
            ("DEL {k}list", ":1"),
            ("EXISTS k", ":0"),
            ("DEL {k}a", ":1"),
            ("TIERKV UNBLOCK k", "-NOPERM"),
            ("ONCE k other TIERKV UNBLOCK k", "-NOPERM"),
            ("IMPORT k 0 RESTOREERASED 9000000000000 STRING v", "-NOPERM"),
            ("ONCE k other IMPORT k 0 RESTOREERASED 9000000000000 STRING v", "-NOPERM"),
            ("MULTI", "+OK"),
            ("IMPORT k 0 RESTOREERASED 9000000000000 STRING v", "-NOPERM"),
            ("DISCARD", "+OK"),
            ("AUTH service p", "+OK"),
            ("SET k 1", "-ERASED"),
        ];
        client.check_pipeline(&steps).await;
        let steps = [("AUTH job p", "+OK"), ("TIERKV INGEST BEGIN 0 1 0 RESTOREERASED", "-NOPERM")];
        node.connect().check_pipeline(&steps).await;
    }
    let counts = nodes.iter().map(|node| node.engine.get_statistics().dropped_erased_writes_total);
    assert_eq!(counts.sum::<u64>(), 5);
}

#[tokio::test(start_paused = true)]
async fn refusal_waits_for_the_commit_of_its_erase() {
    let node = start_single_node(ServerConfig::default()).await;
    node.cut_off_store();
    let replies = node.connect_to_port(Port::Proxy).run_pipeline(&["ERASE k", "SET k 1"]).await;
    assert!(replies[0].starts_with("-INDETERMINATE"), "{replies:?}");
    assert!(replies[1].starts_with('-') && !replies[1].starts_with("-ERASED"), "{replies:?}");
    node.backend.set_client_faults([]);
    sleep(Duration::from_secs(30)).await;
    let steps = [("EXISTS k", ":0"), ("SET k 1", "-ERASED")];
    node.connect_to_port(Port::Proxy).check_pipeline(&steps).await;
}

#[tokio::test(start_paused = true)]
async fn key_that_keeps_its_row_is_not_reported_as_erased() {
    let node = start_single_node(ServerConfig::default()).await;
    let mut client = node.connect_to_port(Port::Proxy);
    store_settings(&node, StoredSettings { erase_block_ms: Some(0), ..Default::default() }).await;
    client
        .run_pipeline(&["ERASE rewritten", "SET rewritten 1", "SET plain 1", "SET user:1 1"])
        .await;
    let erase_prefixes = Some(["user:".to_owned()].into_iter().collect());
    store_settings(&node, StoredSettings { erase_prefixes, ..Default::default() }).await;
    for (command, key) in [("ERASE", "plain"), ("DEL", "user:1"), ("DEL", "rewritten")] {
        let steps = [
            ("MULTI", "+OK"),
            (&*format!("{command} {key}"), "+QUEUED"),
            (&*format!("SET {key} 5"), "+QUEUED"),
            ("EXEC", "-ERR the transaction deletes a key"),
            (&*format!("INCR {key}"), ":2"),
        ];
        client.check_steps(false, &steps).await;
    }
}

/// Returns the `EXISTS` reply of an erased key after imports that claim each early batch, and a future one.
async fn import_with_claimed_batches(erase_block: Duration) -> String {
    let mut deployment = Deployment::default();
    deployment.engine_config.default_settings.erase_block = erase_block;
    let [node] = deployment.start_nodes().await;
    let (mut client, slot) = (node.connect(), tierkv_format::get_slot(b"k"));
    for command in ["SET k 1", "ERASE k", "SET {k}other 1"] {
        client.call(command).await;
    }
    for batch in (1..10).chain([1_000_000_000]) {
        let generation = client.call(&format!("TIERKV GENERATION {slot} {batch}")).await;
        let branch_id = generation.trim_end_matches(']').split(" :").nth(3).unwrap();
        let import = format!("IMPORT k 0 ACCEPTLOST BATCH {batch} BRANCH {branch_id} STRING v");
        assert!(client.call(&import).await.starts_with(':'));
    }
    client.call("EXISTS k").await
}

#[tokio::test(start_paused = true)]
async fn import_that_claims_to_include_the_erase_ends_no_block() {
    const DAY: Duration = Duration::from_secs(24 * 60 * 60);
    assert_eq!(import_with_claimed_batches(DAY).await, ":0");
    assert_eq!(import_with_claimed_batches(Duration::ZERO).await, ":1");
    if cfg!(debug_assertions) {
        tierkv_runtime::instrument::plant_bug(Some("claimed_batch_passes_block"));
        assert_eq!(import_with_claimed_batches(DAY).await, ":1");
    }
}
