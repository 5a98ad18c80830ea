//! `ERASURE` says `complete` only for the key and the cluster of its receipt.

use std::time::Duration;

use tierkv_runtime::Env;
use tierkv_store::{Fault, FaultRule};
use tokio::time::sleep;

use crate::harness::Deployment;

const DEADLINE: Duration = Duration::from_secs(60);

#[tokio::test(start_paused = true)]
async fn receipt_is_evidence_only_for_its_own_absent_keys() {
    let mut receipts = Vec::new();
    for seed in [1, 2] {
        let mut deployment = Deployment { env: Some(Env::for_test(seed)), ..Deployment::default() };
        deployment.engine_config.default_settings.erasure_deadline = DEADLINE;
        deployment.engine_config.default_settings.erase_block = Duration::ZERO;
        let [node] = deployment.start_nodes().await;
        let mut client = node.connect();
        client.call("MSET {k}a 1 {k}b 1 {k}c 1").await;
        let receipt = client.call("ERASE {k}a {k}b").await[1..].to_owned();
        client.call("ERASE {k}d").await;
        sleep(DEADLINE).await;
        let format_query = |key| format!("ERASURE {{k}}{key} {receipt}");
        let (time, tags) = receipt.split_once('-').unwrap();
        let steps = [
            (&*format_query("a"), "+complete"),
            (&format_query("b"), "+complete"),
            (&format_query("c"), "-ERR invalid receipt"),
            (&format_query("d"), "-ERR invalid receipt"),
            (&format!("ERASURE {{k}}a {time}"), "-ERR invalid receipt"),
            (&format!("ERASURE {{k}}a 1000000000000-{tags}"), "-ERR invalid receipt"),
            ("SET {k}b 1", "+OK"),
            (&format_query("b"), "-NOTERASED"),
            ("DEL {k}b", ":1"),
            (&format_query("b"), "+pending"),
        ];
        client.check_steps(false, &steps).await;
        for foreign_receipt in &receipts {
            let query = format!("ERASURE {{k}}a {foreign_receipt}");
            client.check_pipeline(&[(&query, "-ERR invalid receipt")]).await;
        }
        client.check_pipeline(&[("SET {k}a 1", "+OK"), (&format_query("a"), "-NOTERASED")]).await;
        receipts.push(receipt);
    }
}

#[tokio::test(start_paused = true)]
async fn query_does_not_see_the_write_behind_it_in_a_pipeline() {
    let mut deployment = Deployment::default();
    deployment.engine_config.default_settings.erasure_deadline = DEADLINE;
    deployment.engine_config.default_settings.erase_block = Duration::ZERO;
    let [node] = deployment.start_nodes().await;
    let mut client = node.connect();
    let query = format!("ERASURE key {}", &client.call("ERASE key").await[1..]);
    sleep(DEADLINE).await;
    let delay = FaultRule::new(Fault::Latency(Duration::from_millis(500)));
    node.backend.set_client_faults([delay.with_key("/table/")]);
    client
        .check_pipeline(&[(&query, "+complete"), ("SET key 1", "+OK"), (&query, "-NOTERASED")])
        .await;
}

#[tokio::test(start_paused = true)]
async fn readable_key_is_not_pending_while_its_entry_is_unreadable() {
    let mut deployment = Deployment::default();
    deployment.engine_config.default_settings.erase_block = Duration::ZERO;
    let [node] = deployment.start_nodes().await;
    let query = format!("ERASURE key {}", &node.connect().call("ERASE key").await[1..]);
    node.cluster.shut_down().await;
    let [node] = deployment.start_nodes().await;
    for namespace in node.cluster.list_owned_namespaces() {
        namespace.flush_memtable().await.unwrap();
    }
    let mut client = node.connect();
    assert_eq!(client.call("SET key 1").await, "+OK");
    node.backend.set_client_faults([FaultRule::new(Fault::Unavailable).with_key("/table/")]);
    client.check_pipeline(&[(&query, "-UNAVAILABLE")]).await;
    node.backend.clear_faults();
    sleep(Duration::from_secs(10)).await;
    client.check_pipeline(&[(&query, "-NOTERASED")]).await;
}
