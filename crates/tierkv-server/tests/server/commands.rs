//! Connection, cluster and node-wide commands.

use std::collections::BTreeSet;
use std::time::Duration;

use tierkv_engine::EngineConfig;
use tierkv_server::{Port, ServerConfig};

use crate::client::{CLOSED, Client};
use crate::harness::{Deployment, start_single_node};

#[tokio::test(start_paused = true)]
async fn client_handshakes_get_their_replies() {
    let settings = vec![("write-timeout".into(), "3s".into())];
    let node = start_single_node(ServerConfig { settings, ..ServerConfig::default() }).await;
    let mut client = node.connect();
    let hello = "%[$server $tierkv $version $7.4.0 $proto :3 $id :1 $mode $cluster $role $master \
                 $modules *[]]";
    let steps = [
        ("PING", "+PONG"),
        ("ping text", "$text"),
        ("HELLO 4", "-NOPROTO"),
        ("GET absent", "$null"),
        ("HELLO 3 SETNAME scorer", hello),
        ("GET absent", "_null"),
        ("CLIENT GETNAME", "$scorer"),
        ("CLIENT SETINFO LIB-NAME redis-py", "+OK"),
        ("CLIENT SETNAME a\r\nid=9", "-ERR Client names cannot contain"),
        ("CLIENT MAINT_NOTIFICATIONS ON", "+OK"),
        ("CLIENT MAINT_NOTIFICATIONS maybe", "-ERR expected OFF, or ON with RESP3"),
        ("CLIENT ID 1", "-ERR wrong number of arguments for 'client|id'"),
        ("SELECT 1", "-ERR"),
        ("SELECT 0", "+OK"),
        ("READONLY", "+OK"),
        ("CONFIG GET save WRITE-*", "%[$save $ $write-timeout $3s]"),
        ("CONFIG SET save 1", "-ERR"),
        ("CLUSTER KEYSLOT foo", ":12182"),
        ("MGET a b", "-CROSSSLOT"),
        ("XADD stream * a 1", "-ERR unknown command 'XADD'"),
        ("RESET", "+RESET"),
        ("CLIENT GETNAME", "$null"),
    ];
    client.check_pipeline(&steps).await;
    assert!(client.call("INFO replication").await.contains("role:master\r\n"));
    assert!(client.call("CLUSTER INFO").await.contains("cluster_state:ok\r\n"));
    assert!(client.call("CLIENT LIST").await.contains("lib-name=redis-py"));
    client.send_bytes(b"\r\nECHO \"a b\"\r\nQUIT\r\nPING\r\n").await;
    assert_eq!(client.receive_replies(3).await, ["$a b", "+OK", CLOSED]);
}

#[tokio::test(start_paused = true)]
async fn topology_names_the_owner_to_which_other_nodes_redirect() {
    let [owner, other] = Deployment::default().start_nodes().await;
    let key = owner.find_owned_key();
    let slot = tierkv_format::get_slot(key.as_bytes());
    let mut client = other.connect();
    assert_eq!(
        client.call(&format!("GET {key}")).await,
        format!("-MOVED {slot} {}", owner.address)
    );

    let owner_id = owner.connect().call("CLUSTER MYID").await;
    assert!(
        client.call("CLUSTER SLOTS").await.contains(&format!("$127.0.0.1 :7000 {owner_id} *[]"))
    );
    assert!(client.call("CLUSTER SHARDS").await.contains(&format!("$id {owner_id} ")));
    let nodes = client.call("CLUSTER NODES").await;
    let line = nodes.lines().find(|line| line.contains(&owner_id[1..])).unwrap();
    let is_in_range = |range: &str| {
        let (first, last) = range.split_once('-').unwrap();
        (first.parse().unwrap()..=last.parse().unwrap()).contains(&slot)
    };
    assert!(line.split(' ').skip(8).any(is_in_range), "{line}");
}

/// Returns the keys and the number of pages.
async fn scan_keys(client: &mut Client, options: &str) -> (Vec<String>, usize) {
    let (mut keys, mut cursor, mut page_count) = (Vec::new(), "0".to_owned(), 0);
    while page_count == 0 || cursor != "0" {
        let reply = client.call(&format!("SCAN {cursor} {options}")).await;
        let mut words = reply.split([' ', '*', '[', ']', '$']).filter(|word| !word.is_empty());
        cursor = words.next().unwrap().to_owned();
        keys.extend(words.map(str::to_owned));
        page_count += 1;
    }
    (keys, page_count)
}

#[tokio::test(start_paused = true)]
async fn scan_and_dbsize_cover_each_key_of_the_cluster_once() {
    check_scan_and_count::<1>(tierkv_server::Port::Cluster).await;
    check_scan_and_count::<2>(tierkv_server::Port::Shard).await;
}

async fn check_scan_and_count<const NODE_COUNT: usize>(port: tierkv_server::Port) {
    let engine_config = EngineConfig { memtable_bytes: 64 << 10, ..EngineConfig::default() };
    let nodes: [_; NODE_COUNT] =
        Deployment { engine_config, ..Deployment::default() }.start_nodes().await;
    let writes: Vec<_> = (0..4000).map(|index| format!("SET key:{index} {index:0200}")).collect();
    let mut client = nodes[0].connect_to_port(port);
    client.run_pipeline(&writes).await;
    client.run_pipeline(&["DEL key:0", "PEXPIRE key:1 1"]).await;
    let (keys, page_count) = scan_keys(&mut client, "COUNT 10").await;
    assert!(page_count > 2 * NODE_COUNT);
    let match_count = scan_keys(&mut client, "MATCH key:39??").await.0.len();
    let key_count = client.call("DBSIZE").await[1..].parse::<usize>().unwrap();
    let expected: BTreeSet<_> = (2..4000).map(|index| format!("key:{index}")).collect();
    assert_eq!((keys.len(), key_count, match_count), (3998, 3998, 100));
    assert_eq!(BTreeSet::from_iter(keys), expected);
}

#[tokio::test(start_paused = true)]
async fn flush_needs_its_flag_and_keeps_pipeline_order() {
    let node = start_single_node(ServerConfig::default()).await;
    node.connect()
        .check_pipeline(&[("SET a 1", "+OK"), ("FLUSHALL", "-ERR"), ("GET a", "$1")])
        .await;

    let node =
        start_single_node(ServerConfig { allow_flush: true, ..ServerConfig::default() }).await;
    let steps = [
        ("SET a 1", "+OK"),
        ("ONCE n id INCR n", ":1"),
        ("DBSIZE", ":2"),
        ("FLUSHALL NOW", "-ERR syntax error"),
        ("FLUSHDB SYNC", "+OK"),
        ("GET a", "$null"),
        ("SET b 1", "+OK"),
        ("ONCE n id INCR n", ":1"),
        ("SCAN 0", "*[$0 *[$b]]"),
    ];
    node.connect().check_pipeline(&steps).await;
}

#[tokio::test(start_paused = true)]
async fn erase_returns_a_receipt_that_completes_by_the_deadline() {
    let erasure_deadline = Duration::from_secs(60);
    let mut engine_config = EngineConfig::default();
    engine_config.default_settings.erasure_deadline = erasure_deadline;
    let [node] = Deployment { engine_config, ..Deployment::default() }.start_nodes().await;
    let mut client = node.connect();
    let replies = client.run_pipeline(&["SET card 4111", "ERASE card {card}:2", "GET card"]).await;
    assert_eq!(replies[2], "$null");
    let query = format!("ERASURE card {}", &replies[1][1..]);
    client
        .check_pipeline(&[(&query, "+pending"), ("ERASURE card 1", "-ERR invalid receipt")])
        .await;
    tokio::time::sleep(erasure_deadline).await;
    assert_eq!(client.call(&query).await, "+complete");
}

#[tokio::test(start_paused = true)]
async fn connection_that_selects_another_database_reaches_no_data() {
    let node = start_single_node(ServerConfig { allow_flush: true, ..Default::default() }).await;
    for port in [Port::Cluster, Port::Proxy, Port::Shard] {
        let mut client = node.connect_to_port(port);
        client.check_pipeline(&[("SET k 0", "+OK"), ("SELECT 1", "-ERR"), ("PING", "+PONG")]).await;
        for command in ["GET k", "SET k 1", "DEL k", "SCAN 0", "FLUSHDB", "EVAL return(1) 0"] {
            client.check_pipeline(&[(command, "-ERR only database 0")]).await;
        }
        let steps = [
            ("SELECT 0", "+OK"),
            ("MULTI", "+OK"),
            ("SELECT 1", "+QUEUED"),
            ("SET k 1", "-ERR only database 0"),
            ("EXEC", "-EXECABORT"),
            ("MULTI", "+OK"),
            ("SELECT 0", "+QUEUED"),
            ("DISCARD", "+OK"),
            ("GET k", "-ERR only database 0"),
            ("RESET", "+RESET"),
            ("GET k", "$0"),
            ("MULTI", "+OK"),
            ("SELECT 1", "+QUEUED"),
            ("DISCARD", "+OK"),
            ("GET k", "$0"),
        ];
        client.check_pipeline(&steps).await;
    }
}
