//! `SCAN`, `DBSIZE` and `FLUSHALL` around moves and in partitions.

use std::time::Duration;

use tierkv_runtime::Env;
use tierkv_server::{Port, ServerConfig};
use tierkv_store::{Fault, FaultRule, Method};
use tokio::time::sleep;

use crate::client::Client;
use crate::harness::{Deployment, Node, wait_until};

const KEY_COUNT: usize = 600;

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

#[tokio::test(start_paused = true)]
async fn shard_port_lists_and_counts_each_key_once_around_a_join_and_a_stop() {
    let deployment = create_deployment();
    let nodes: [_; 2] = deployment.start_nodes().await;
    let (expected, mut keys) = (write_keys(&nodes).await, Vec::new());
    let mut client = nodes[0].connect_to_port(Port::Shard);
    let cursor = scan_page(&mut client, 0, &mut keys).await;
    let added = add_node(&deployment, &nodes).await;
    assert_eq!(client.call("DBSIZE").await, format!(":{KEY_COUNT}"));
    // The load balancer gives each connection of a pool to another node.
    let cursor = scan_page(&mut added.connect_to_port(Port::Shard), cursor, &mut keys).await;
    nodes[1].cluster.shut_down().await;
    finish_scan(&mut client, cursor, &mut keys).await;
    keys.sort();
    assert_eq!(keys, expected);
    assert_eq!(client.call("DBSIZE").await, format!(":{KEY_COUNT}"));
}

#[tokio::test(start_paused = true)]
async fn keys_lists_each_live_match_once_or_fails() {
    let mut deployment = create_deployment();
    deployment.server_config.client_buffer_bytes = 64 << 20;
    let nodes: [_; 2] = deployment.start_nodes().await;
    let expected = write_keys(&nodes).await;
    let mut client = nodes[0].connect_to_port(Port::Proxy);
    client.run_pipeline(&["DEL key:000", "PEXPIRE key:001 1", "SADD set m"]).await;
    let added = add_node(&deployment, &nodes).await;
    let long_pattern = format!("KEYS {}", "?".repeat(2000));
    for port in [Port::Proxy, Port::Shard] {
        let mut client = added.connect_to_port(port);
        let reply = client.call("KEYS key:*").await;
        let mut keys = Vec::from_iter(reply[3..reply.len() - 1].split(" $"));
        keys.sort_unstable();
        assert_eq!(keys, expected[2..]);
        let steps = [
            ("KEYS s[a-e]?", "*[$set]"),
            ("SET new 1", "+OK"),
            ("KEYS new", "*[$new]"),
            ("DEL new", ":1"),
            ("KEYS new", "*[]"),
            (&long_pattern, "-ERR pattern exceeds"),
        ];
        client.check_pipeline(&steps).await;
    }
    for index in 0..=(32 << 20) / deployment.namespace_count as usize / 60_000 {
        assert_eq!(client.call(&format!("SET {{tag}}{index:060000} 1")).await, "+OK");
    }
    client.check_pipeline(&[("KEYS *", "-ERR the matching keys"), ("KEYS set", "*[$set]")]).await;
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
    nodes[0].connect().check_pipeline(&[(&format!("SCAN {cursor}"), "-ERR the direct port")]).await;
    finish_scan(&mut nodes[0].connect_to_port(Port::Shard), cursor, &mut keys).await;
    keys.sort();
    assert_eq!(keys, expected);
}

#[tokio::test(start_paused = true)]
async fn scan_of_a_former_owner_lists_a_key_whose_renewal_is_queued() {
    let [former, owner] = create_deployment().start_nodes().await;
    let (key, mut scanner) = (former.find_owned_key(), former.connect_to_port(Port::Shard));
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
async fn scan_fails_if_it_cannot_reach_an_owner() {
    let deployment = create_deployment();
    let nodes: [_; 2] = deployment.start_nodes().await;
    deployment.network.partition(&[nodes[0].peer_address], &[nodes[1].peer_address]);
    sleep(Duration::from_secs(12)).await;
    for node in &nodes {
        for port in [Port::Cluster, Port::Shard] {
            let mut client = node.connect_to_port(port);
            assert!(client.call("CLUSTER SLOTS").await.starts_with("*[*[:0 :16383 "));
            client
                .check_pipeline(&[
                    ("DBSIZE", "-UNAVAILABLE"),
                    ("KEYS *", "-UNAVAILABLE"),
                    ("FLUSHALL", "-UNAVAILABLE"),
                ])
                .await;
            let mut reply = client.call("SCAN 0").await;
            while let Some((cursor, _)) =
                reply.strip_prefix("*[$").and_then(|page| page.split_once(' '))
            {
                assert_ne!(cursor, "0", "the scan finished");
                reply = client.call(&format!("SCAN {cursor}")).await;
            }
            assert!(reply.starts_with("-UNAVAILABLE"), "{reply}");
        }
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
        finish_scan(&mut added.connect_to_port(Port::Shard), 0, &mut keys).await;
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
