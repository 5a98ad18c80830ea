//! `SCRIPT` and `EVALSHA` across nodes, restarts and faults of the store.

use std::time::Duration;

use tierkv_format::id::SCRIPT_PREFIX;
use tierkv_server::Port;
use tierkv_store::{Fault, FaultRule};
use tokio::time::sleep;

use crate::harness::{Deployment, Node};

const SCRIPT: &str = "return(redis.call(ARGV[1],KEYS[1]))";

fn get_digest() -> String {
    tierkv_lua::compute_digest(SCRIPT.as_bytes()).escape_ascii().to_string()
}

/// Runs a pipeline in which `TEXT` and `DIGEST` stand for those of [`SCRIPT`].
async fn check_pipeline(node: &Node, steps: &[(&str, &str)]) {
    let expand = |text: &str| text.replace("TEXT", SCRIPT).replace("DIGEST", &get_digest());
    let steps =
        Vec::from_iter(steps.iter().map(|(command, reply)| (expand(command), expand(reply))));
    let steps = Vec::from_iter(steps.iter().map(|(command, reply)| (&**command, &**reply)));
    node.connect_to_port(Port::Proxy).check_pipeline(&steps).await;
}

#[tokio::test(start_paused = true)]
async fn loaded_script_is_known_on_other_nodes_and_after_a_restart() {
    let deployment = Deployment::default();
    let nodes: [_; 2] = deployment.start_nodes().await;
    check_pipeline(&nodes[1], &[("EVALSHA DIGEST 1 k incr", "-NOSCRIPT")]).await;
    check_pipeline(&nodes[0], &[("SCRIPT LOAD TEXT", "$DIGEST"), ("SCRIPT LOAD +", "-ERR Error")])
        .await;
    let steps = [("INCR k", ":1"), ("EVALSHA DIGEST 1 k incr", ":2"), ("INCR k", ":3")];
    check_pipeline(&nodes[1], &steps).await;
    for node in &nodes {
        node.cluster.shut_down().await;
    }
    let node = deployment.start_node(2).await;
    sleep(Duration::from_secs(10)).await;
    let steps = [
        ("MULTI", "+OK"),
        (&format!("EVALSHA {} 1 k incr", get_digest().to_uppercase()), "+QUEUED"),
        ("EXEC", "*[:4]"),
        ("SCRIPT EXISTS DIGEST other", "*[:1 :0]"),
        ("SCRIPT SHOW DIGEST", "$TEXT"),
    ];
    check_pipeline(&node, &steps).await;
}

#[tokio::test(start_paused = true)]
async fn evaluated_script_runs_on_every_owner_but_is_not_stored() {
    let deployment = Deployment::default();
    let nodes: [_; 2] = deployment.start_nodes().await;
    let keys = nodes.each_ref().map(Node::find_owned_key);
    let steps = [
        (&*format!("EVAL TEXT 1 {} incr", keys[0]), ":1"),
        (&format!("EVALSHA DIGEST 1 {} incr", keys[1]), ":1"),
        ("SCRIPT EXISTS DIGEST", "*[:0]"),
    ];
    check_pipeline(&nodes[0], &steps).await;
    assert_eq!(deployment.backend.list_keys("lua/"), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn flush_erases_scripts_from_the_bucket_and_from_every_node() {
    let deployment = Deployment::default();
    let nodes: [_; 3] = deployment.start_nodes().await;
    for _ in 0..2 {
        check_pipeline(&nodes[0], &[("SCRIPT LOAD TEXT", "$DIGEST")]).await;
        check_pipeline(&nodes[1], &[("EVALSHA DIGEST 1 k get", "$null")]).await;
        check_pipeline(&nodes[2], &[("EVAL TEXT 1 k get", "$null")]).await;
        check_pipeline(&nodes[0], &[("SCRIPT FLUSH", "+OK"), ("EVALSHA DIGEST 0", "-NOSCRIPT")])
            .await;
        assert_eq!(deployment.backend.list_keys(SCRIPT_PREFIX), [""; 0]);
        sleep(Duration::from_secs(6)).await;
        for node in &nodes {
            check_pipeline(node, &[("EVALSHA DIGEST 1 k get", "-NOSCRIPT")]).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn cached_script_runs_in_an_outage_and_an_uncached_one_is_unavailable() {
    let nodes: [_; 3] = Deployment::default().start_nodes().await;
    check_pipeline(&nodes[0], &[("SCRIPT LOAD TEXT", "$DIGEST"), ("SET k 1", "+OK")]).await;
    sleep(Duration::from_secs(10)).await;
    nodes.iter().for_each(Node::cut_off_store);
    sleep(Duration::from_secs(20)).await;
    check_pipeline(&nodes[0], &[("EVALSHA_RO DIGEST 1 k get", "$1")]).await;
    check_pipeline(&nodes[1], &[("EVALSHA_RO DIGEST 1 k get", "-UNAVAILABLE")]).await;
}

#[tokio::test(start_paused = true)]
async fn torn_script_is_never_acknowledged_or_run_and_a_load_repairs_it() {
    let deployment = Deployment::default();
    let nodes: [_; 2] = deployment.start_nodes().await;
    let rule = FaultRule::new(Fault::TornWrite { is_acknowledged: true }).with_key(SCRIPT_PREFIX);
    deployment.backend.set_faults([rule]);
    check_pipeline(&nodes[0], &[("SCRIPT LOAD TEXT", "-UNAVAILABLE")]).await;
    check_pipeline(&nodes[1], &[("EVALSHA DIGEST 0", "-NOSCRIPT The stored script is damaged")])
        .await;
    deployment.backend.set_faults([]);
    check_pipeline(&nodes[0], &[("SCRIPT LOAD TEXT", "$DIGEST")]).await;
    check_pipeline(&nodes[1], &[("EVALSHA DIGEST 1 k incr", ":1")]).await;
}

#[tokio::test(start_paused = true)]
async fn bucket_holds_a_limited_number_of_scripts() {
    let deployment = Deployment::default();
    let [node] = deployment.start_nodes().await;
    for index in 0..999 {
        deployment.backend.write_object(&format!("{SCRIPT_PREFIX}{index:040}"), "return");
    }
    let steps = [
        ("SCRIPT LOAD TEXT", "$DIGEST"),
        ("SCRIPT LOAD return", "-ERR the cluster stores 1000 scripts"),
        ("SCRIPT LOAD TEXT", "$DIGEST"),
        ("EVAL return 0", "$null"),
    ];
    check_pipeline(&node, &steps).await;
}

#[tokio::test(start_paused = true)]
async fn unknown_script_in_a_transaction_fails_only_its_exec() {
    let [node] = Deployment::default().start_nodes().await;
    let steps = [
        ("MULTI", "+OK"),
        ("INCR k", "+QUEUED"),
        ("EVALSHA DIGEST 1 k incr", "+QUEUED"),
        ("INCR k", "+QUEUED"),
        ("EXEC", "-NOSCRIPT"),
        ("GET k", "$null"),
    ];
    check_pipeline(&node, &steps).await;
}
