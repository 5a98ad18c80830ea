//! `SCAN`, `DBSIZE` and `FLUSHALL` around moves, with stale slot maps and in partitions.

use std::collections::BTreeSet;
use std::time::Duration;

use tierkv_runtime::Env;
use tierkv_server::{Port, ServerConfig};
use tierkv_store::{Fault, FaultRule, Method};
use tokio::time::sleep;

use crate::client::Client;
use crate::harness::{Deployment, Node, wait_until};

const KEY_COUNT: usize = 600;
const STALE_MAP_ERROR: &str = "-UNAVAILABLE slots may have moved";

fn create_deployment() -> Deployment {
    let server_config = ServerConfig { allow_flush: true, ..ServerConfig::default() };
    Deployment { server_config, env: Some(Env::for_test(0)), ..Deployment::default() }
}

/// Returns the keys in order. Each namespace needs several pages at `COUNT 1`.
async fn write_keys(nodes: &[Node]) -> Vec<String> {
    let keys: Vec<_> = (0..KEY_COUNT).map(|index| format!("key:{index:03}")).collect();
    let writes: Vec<_> = keys.iter().map(|key| format!("SET {key} {:01000}", 0)).collect();
    for node in nodes {
        node.connect().run_pipeline(&writes).await;
    }
    keys
}

/// Starts one more node, and returns once it has taken namespaces from `nodes`.
async fn add_node(deployment: &Deployment, nodes: &[Node]) -> Node {
    let node = deployment.start_node(nodes.len() as u16).await;
    wait_until(|| {
        !node.cluster.list_owned_namespaces().is_empty()
            && nodes.iter().chain([&node]).all(|node| node.cluster.get_status().is_converged)
    })
    .await;
    node
}

/// Appends one page to `keys`. Returns the cursor as node-redis 4 does, after conversion to a double.
async fn scan_page(client: &mut Client, cursor: u64, keys: &mut Vec<String>) -> u64 {
    let reply = client.call(&format!("SCAN {cursor} COUNT 1")).await;
    let mut words = reply.split([' ', '*', '[', ']', '$']).filter(|word| !word.is_empty());
    let cursor: f64 = words.next().unwrap().parse().expect(&reply);
    keys.extend(words.map(str::to_owned));
    assert!(cursor < 2f64.powi(53), "{cursor}");
    cursor as u64
}

async fn finish_scan(client: &mut Client, mut cursor: u64, keys: &mut Vec<String>) {
    loop {
        cursor = scan_page(client, cursor, keys).await;
        if cursor == 0 {
            return;
        }
    }
}

fn sort_distinct(keys: Vec<String>) -> Vec<String> {
    BTreeSet::from_iter(keys).into_iter().collect()
}

#[tokio::test(start_paused = true)]
async fn new_client_gets_each_key_once_after_a_move() {
    let deployment = create_deployment();
    let nodes: [_; 2] = deployment.start_nodes().await;
    let (expected, mut keys) = (write_keys(&nodes).await, Vec::new());
    let added = add_node(&deployment, &nodes).await;
    for node in nodes.iter().chain([&added]) {
        finish_scan(&mut node.connect(), 0, &mut keys).await;
    }
    keys.sort();
    assert_eq!(keys, expected);
}

#[tokio::test(start_paused = true)]
async fn scan_continues_in_a_namespace_that_has_moved_and_omits_its_deleted_keys() {
    let deployment = create_deployment();
    let nodes: [_; 1] = deployment.start_nodes().await;
    let (mut expected, mut keys) = (write_keys(&nodes).await, Vec::new());
    let cursor = scan_page(&mut nodes[0].connect(), 0, &mut keys).await;
    sleep(Duration::from_secs(100)).await;
    let added = add_node(&deployment, &nodes).await;
    nodes[0].cluster.drain().await.unwrap();
    let deleted_key = expected.remove(expected.iter().position(|key| !keys.contains(key)).unwrap());
    assert_eq!(added.connect().call(&format!("DEL {deleted_key}")).await, ":1");
    finish_scan(&mut nodes[0].connect(), cursor, &mut keys).await;
    keys.sort();
    assert_eq!(keys, expected);
    added.connect().check_pipeline(&[(&format!("SCAN {cursor}"), "-ERR invalid cursor")]).await;
}

#[tokio::test(start_paused = true)]
async fn client_whose_map_lacks_a_node_gets_all_keys_and_no_partial_count() {
    let deployment = create_deployment();
    let nodes: [_; 2] = deployment.start_nodes().await;
    let (expected, mut keys) = (write_keys(&nodes).await, Vec::new());
    let mut old_connection = nodes[0].connect();
    old_connection.call("CLUSTER SLOTS").await;
    let _added = add_node(&deployment, &nodes).await;
    sleep(Duration::from_secs(200)).await;

    // The pool gives the later pages, and the other node, a new connection.
    let cursor = scan_page(&mut old_connection, 0, &mut keys).await;
    finish_scan(&mut nodes[0].connect(), cursor, &mut keys).await;
    finish_scan(&mut nodes[1].connect(), 0, &mut keys).await;
    assert_eq!(sort_distinct(keys), expected);

    old_connection.check_pipeline(&[("DBSIZE", STALE_MAP_ERROR); 2]).await;
}

#[tokio::test(start_paused = true)]
async fn client_that_kept_its_map_but_no_connection_gets_all_keys_and_no_partial_count() {
    let deployment = create_deployment();
    let nodes: [_; 2] = deployment.start_nodes().await;
    let (expected, mut keys) = (write_keys(&nodes).await, Vec::new());
    nodes[0].connect().call("CLUSTER SLOTS").await;
    let _added = add_node(&deployment, &nodes).await;
    sleep(Duration::from_secs(200)).await;
    for node in &nodes {
        finish_scan(&mut node.connect(), 0, &mut keys).await;
        node.connect().check_pipeline(&[("DBSIZE", STALE_MAP_ERROR)]).await;
    }
    assert_eq!(sort_distinct(keys), expected);
}

#[tokio::test(start_paused = true)]
async fn client_whose_map_came_from_a_stopped_node_gets_all_keys() {
    let deployment = create_deployment();
    let nodes: [_; 2] = deployment.start_nodes().await;
    let (expected, mut keys) = (write_keys(&nodes).await, Vec::new());
    nodes[1].cluster.shut_down().await;
    assert!(nodes[1].connect().call("CLUSTER SLOTS").await.starts_with("*[*[:0 :16383 "));
    let added = deployment.start_node(2).await;
    sleep(Duration::from_secs(200)).await;
    assert!(!added.cluster.list_owned_namespaces().is_empty());
    finish_scan(&mut nodes[0].connect(), 0, &mut keys).await;
    assert_eq!(sort_distinct(keys), expected);
}

#[tokio::test(start_paused = true)]
async fn count_fails_on_both_sides_of_a_drain() {
    let nodes: [_; 2] = create_deployment().start_nodes().await;
    let mut clients = nodes.each_ref().map(Node::connect);
    for client in &mut clients {
        assert_eq!(client.call("DBSIZE").await, ":0");
    }
    nodes[1].cluster.drain().await.unwrap();
    sleep(Duration::from_secs(1)).await;
    for client in &mut clients {
        client.check_pipeline(&[("DBSIZE", STALE_MAP_ERROR)]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn scan_of_a_former_owner_lists_a_key_whose_renewal_is_queued() {
    let [former, owner] = create_deployment().start_nodes().await;
    let (key, mut scanner) = (former.find_owned_key(), former.connect());
    scanner.call("SCAN 0").await;
    former.cluster.drain().await.unwrap();
    let (mut writer, mut keys) = (owner.connect(), Vec::new());
    assert_eq!(writer.call(&format!("SET {key} 1 PX 300")).await, "+OK");
    owner.backend.set_client_faults([FaultRule::new(Fault::Unavailable).with_method(Method::Put)]);
    writer.send(&[format!("EXPIRE {key} 900")]).await;
    sleep(Duration::from_millis(400)).await;
    let end_outage = async {
        sleep(Duration::from_millis(300)).await;
        owner.backend.set_client_faults([]);
    };
    tokio::join!(biased; finish_scan(&mut scanner, 0, &mut keys), end_outage);
    assert_eq!((writer.receive().await, keys), (":1".into(), vec![key]));
}

#[tokio::test(start_paused = true)]
async fn scan_and_count_fit_into_small_client_buffers() {
    let mut deployment = create_deployment();
    deployment.server_config.client_buffer_bytes = 16 << 20;
    let [node] = deployment.start_nodes().await;
    for port in [Port::Cluster, Port::Proxy] {
        let steps = [("DBSIZE", ":0"), ("SCAN 0 COUNT 1000000", "*[$")];
        for (command, expected) in steps {
            let reply = node.connect_to_port(port).call(command).await;
            assert!(reply.starts_with(expected), "{command}: {reply}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn count_fails_while_a_move_is_pending() {
    let deployment = create_deployment();
    let [node] = deployment.start_nodes().await;
    let _added = deployment.start_node(1).await;
    wait_until(|| !node.cluster.get_status().is_converged).await;
    node.connect().check_pipeline(&[("DBSIZE", "-UNAVAILABLE namespaces are moving")]).await;
}

#[tokio::test(start_paused = true)]
async fn scan_fails_if_it_cannot_reach_an_owner() {
    let deployment = create_deployment();
    let nodes: [_; 2] = deployment.start_nodes().await;
    deployment.network.partition(&[nodes[0].peer_address], &[nodes[1].peer_address]);
    sleep(Duration::from_secs(12)).await;
    for node in &nodes {
        let mut client = node.connect();
        assert!(client.call("CLUSTER SLOTS").await.starts_with("*[*[:0 :16383 "));
        client.check_pipeline(&[("DBSIZE", "-UNAVAILABLE"), ("FLUSHALL", "-UNAVAILABLE")]).await;
        client.check_pipeline(&[("SCAN 0", "-UNAVAILABLE")]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn flush_clears_every_owner_or_none_if_one_lacks_the_flag() {
    for (allow_flush, expected_reply, expected_count) in
        [(true, "+OK", 0), (false, "-ERR the owner of namespace", KEY_COUNT)]
    {
        let mut deployment = create_deployment();
        let nodes: [_; 2] = deployment.start_nodes().await;
        write_keys(&nodes).await;
        deployment.server_config.allow_flush = allow_flush;
        let (added, mut keys) = (add_node(&deployment, &nodes).await, Vec::new());
        nodes[0].connect().check_pipeline(&[("FLUSHALL", expected_reply)]).await;
        for node in nodes.iter().chain([&added]) {
            finish_scan(&mut node.connect(), 0, &mut keys).await;
        }
        assert_eq!(keys.len(), expected_count);
    }
}

#[tokio::test(start_paused = true)]
async fn flush_aborts_a_transaction_only_if_its_watched_key_existed() {
    let [node] = create_deployment().start_nodes().await;
    for (commands, expected) in [
        (&["WATCH x", "FLUSHALL"][..], "*[+PONG]"),
        (&["SET x 1", "WATCH x", "FLUSHALL"], "*null"),
        (&["WATCH x", "SET x 1", "FLUSHALL"], "*null"),
        (&["WATCH x", "FLUSHALL", "SET x 1"], "*null"),
    ] {
        let pipeline = [commands, &["MULTI", "PING", "EXEC"]].concat();
        assert_eq!(
            node.connect().run_pipeline(&pipeline).await.last().unwrap(),
            expected,
            "{commands:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn info_keyspace_has_the_fields_of_valkey() {
    let [node] = create_deployment().start_nodes().await;
    let mut client = node.connect();
    client.run_pipeline(&["SET {a}1 1 EX 100", "SET {a}2 1"]).await;
    let info = client.call("INFO keyspace").await;
    assert!(info.contains("db0:keys=2,expires=1,avg_ttl=0,"), "{info}");
}

#[tokio::test(start_paused = true)]
async fn flush_clears_every_owner_before_the_format_upgrade() {
    let (deployment, env) = (create_deployment(), tierkv_runtime::Env::for_test(9));
    let (store, features) =
        (deployment.backend.create_store(&env), tierkv_format::FeatureSet::EMPTY);
    tierkv_engine::initialize_cluster(&env, &store, crate::harness::NAMESPACE_COUNT, features)
        .await
        .unwrap();
    let nodes = deployment.start_nodes::<2>().await;
    assert_eq!(tierkv_engine::read_cluster_record(&store).await.unwrap().features, features);
    let (mut client, key) = (nodes[1].connect(), nodes[1].find_owned_key());
    assert_eq!(client.call(&format!("SET {key} 1")).await, "+OK");
    assert_eq!(nodes[0].connect().call("FLUSHALL").await, "+OK");
    assert_eq!(client.call(&format!("EXISTS {key}")).await, ":0");
}

#[tokio::test(start_paused = true)]
async fn count_succeeds_in_a_cluster_that_has_shrunk_to_one_node() {
    let nodes: [_; 2] = create_deployment().start_nodes().await;
    write_keys(&nodes).await;
    nodes[1].cluster.shut_down().await;
    sleep(Duration::from_secs(80)).await;
    assert_eq!(nodes[0].connect().call("DBSIZE").await, format!(":{KEY_COUNT}"));
}
