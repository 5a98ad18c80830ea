//! The non-cluster endpoint on a healthy cluster. The simulation covers faults.

use std::time::Duration;

use futures::future::join_all;
use tierkv_cluster::NetworkFaults;
use tierkv_server::{Port, ServerConfig, Users};
use tokio::time::{Instant, sleep};

use crate::client::{CLOSED, Client};
use crate::harness::{Deployment, Node, wait_until};

fn create_splitting_config() -> ServerConfig {
    ServerConfig { split_transactions: true, ..ServerConfig::default() }
}

async fn start_cluster(server_config: ServerConfig) -> ([Node; 3], Client) {
    let deployment = Deployment { server_config, ..Deployment::default() };
    let latency = Duration::from_millis(1);
    deployment.network.set_faults(NetworkFaults { latency, ..NetworkFaults::default() });
    let nodes: [Node; 3] = deployment.start_nodes().await;
    let client = nodes[0].connect_to_port(Port::Proxy);
    (nodes, client)
}

#[tokio::test(start_paused = true)]
async fn commands_span_slots_and_keep_their_order() {
    let (_nodes, mut client) = start_cluster(ServerConfig::default()).await;
    let steps = [
        ("SET a 1", "+OK"),
        ("GET a", "$1"),
        ("INCR a", ":2"),
        ("SET b 3", "+OK"),
        ("HSET c field value", ":1"),
        ("MGET b a c {a}2 b", "*[$3 $2 $null $null $3]"),
        ("EXISTS a b a d", ":3"),
        ("GET c", "-WRONGTYPE"),
        ("PREFETCH a b d", "+OK"),
        ("MSET a 1 b 2", "-CROSSSLOT MSET and MULTI are atomic only"),
        ("MSETNX a 1 b 2", "-CROSSSLOT Keys"),
        ("MSET a 1 b 2 c", "-ERR wrong number"),
        ("ONCE a id DEL a b", "-CROSSSLOT Keys"),
        ("ONCE d id INCR d", ":1"),
        ("DEL a b c e", "-CROSSSLOT MSET"),
        ("UNLINK a b", "-CROSSSLOT MSET"),
        ("ERASE a b", "-CROSSSLOT MSET"),
        ("DEL a {a}2", ":1"),
        (
            "HELLO 3",
            "%[$server $tierkv $version $7.4.0 $proto :3 $id :1 $mode $standalone $role $master $modules *[]]",
        ),
        ("MGET a d", "*[_null $1]"),
        ("CLUSTER SLOTS", "-ERR This instance has cluster support disabled"),
    ];
    client.check_pipeline(&steps).await;
    let info = client.call("INFO").await;
    assert!(info.contains("redis_mode:standalone") && info.contains("cluster_enabled:0"));
    assert!(client.call("CLIENT TRACKING ON OPTIN").await.contains("DisableCache"));
}

#[tokio::test(start_paused = true)]
async fn transactions_and_watches_run_on_every_owner() {
    let (nodes, mut client) = start_cluster(ServerConfig::default()).await;
    for node in &nodes {
        let key = node.find_owned_key();
        let [watch, increment] = ["WATCH", "INCR"].map(|name| format!("{name} {key}"));
        let transaction = ["MULTI", &increment, "PING", "EXEC"];
        assert_eq!(client.run_pipeline(&[&watch, &format!("{watch}2")]).await, ["+OK"; 2]);
        assert_eq!(client.run_pipeline(&transaction).await[3], "*[:1 +PONG]");
        assert_eq!(client.call(&watch).await, "+OK");
        assert_eq!(node.connect().call(&increment).await, ":2");
        assert_eq!(client.run_pipeline(&transaction).await[3], "*null");
        for _ in 0..2 {
            let once = ["MULTI", &format!("ONCE {key} id"), &increment, "EXEC"];
            assert_eq!(client.run_pipeline(&once).await[3], "*[:3]");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn roles_apply_and_only_a_configured_user_splits_transactions() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let text = "[users.reader]\nrole = 'read'\npasswords = ['r']\n\
        [users.sink]\nrole = 'write'\npasswords = ['s']\nsplit_transactions = true";
    std::fs::write(&file, text).unwrap();
    let users = Users::load(None, Some(file.path()), None).unwrap();
    let (_nodes, mut client) =
        start_cluster(ServerConfig { users, ..ServerConfig::default() }).await;
    let steps = [
        ("GET a", "-NOAUTH"),
        ("AUTH reader r", "+OK"),
        ("SET a 1", "-NOPERM"),
        ("MULTI", "+OK"),
        ("MGET a b", "+QUEUED"),
        ("EXEC", "-CROSSSLOT MSET and MULTI are atomic only"),
        ("AUTH sink s", "+OK"),
        ("MSET a 1 b 2 {a}2 3", "+OK"),
        ("MULTI", "+OK"),
        ("PING", "+QUEUED"),
        ("INCR b", "+QUEUED"),
        ("MGET a b {a}2", "+QUEUED"),
        ("HGET a field", "+QUEUED"),
        ("DEL a b c", "+QUEUED"),
        (
            "EXEC",
            "*[+PONG :3 *[$1 $3 $3] -WRONGTYPE Operation against a key holding the wrong kind of value :2]",
        ),
        ("WATCH a", "+OK"),
        ("MULTI", "+OK"),
        ("SET b 1", "+QUEUED"),
        ("EXEC", "-CROSSSLOT Keys"),
        ("GET b", "$null"),
    ];
    client.check_pipeline(&steps).await;
}

#[tokio::test(start_paused = true)]
async fn keyspace_commands_cover_all_nodes_and_any_node_continues_a_scan() {
    let config = ServerConfig { allow_flush: true, ..ServerConfig::default() };
    let (nodes, mut client) = start_cluster(config).await;
    let expected_keys = Vec::from_iter((1000..3000).map(|index| format!("${index}")));
    let writes = Vec::from_iter((1000..3000).map(|index| format!("SET {index} {index:0500}")));
    assert!(client.run_pipeline(&writes).await.iter().all(|reply| reply == "+OK"));
    assert_eq!(client.call("DBSIZE").await, ":2000");
    let (mut cursor, mut listed_keys) = ("0".to_owned(), Vec::new());
    for (page_index, node) in nodes.iter().cycle().enumerate() {
        let page = node.connect_to_port(Port::Proxy).call(&format!("SCAN {cursor} COUNT 1")).await;
        let mut elements = page.split([' ', '[', ']']).filter(|text| text.starts_with('$'));
        cursor = elements.next().expect(&page)[1..].into();
        listed_keys.extend(elements.map(str::to_owned));
        if cursor == "0" {
            break;
        } else if page_index == 2 {
            nodes[1].cluster.drain().await.unwrap();
        }
    }
    listed_keys.sort();
    assert_eq!(listed_keys, expected_keys);
    client
        .check_pipeline(&[("SCAN 7", "-ERR invalid"), ("FLUSHALL", "+OK"), ("DBSIZE", ":0")])
        .await;
}

#[tokio::test(start_paused = true)]
async fn split_write_that_fails_in_one_slot_is_indeterminate() {
    let (_nodes, mut client) = start_cluster(create_splitting_config()).await;
    let write = format!("MSET a 1 b {}", "v".repeat(17 << 20));
    let replies = client.run_pipeline(&["MULTI", &write, "EXEC", "GET a"]).await;
    assert!(replies[2].starts_with("*[-INDETERMINATE") && replies[3] == "$1", "{replies:?}");
}

#[tokio::test(start_paused = true)]
async fn receipt_of_several_slots_is_valid_for_each_erased_key() {
    let (_nodes, mut client) = start_cluster(create_splitting_config()).await;
    let receipt = client.call("ERASE a b").await.split_off(1);
    for (key, expected) in [("a", "+"), ("b", "+"), ("c", "-ERR invalid receipt")] {
        let reply = client.call(&format!("ERASURE {key} {receipt}")).await;
        assert!(reply.starts_with(expected), "{key}: {reply}");
    }
}

#[tokio::test(start_paused = true)]
async fn long_pipelines_on_one_key_finish_with_exact_replies() {
    let (nodes, mut client) = start_cluster(ServerConfig::default()).await;
    let key = nodes[1].find_owned_key();
    let commands = (0..2000).flat_map(|_| [format!("INCR {key}"), format!("GET {key}")]);
    let expected = (1..=2000).flat_map(|count| [format!(":{count}"), format!("${count}")]);
    assert!(client.run_pipeline(&Vec::from_iter(commands)).await.into_iter().eq(expected));
    // These replies exceed the size of one response.
    let value = "v".repeat(300_000);
    client.call(&format!("SET {key} {value}")).await;
    let replies = client.run_pipeline(&vec![format!("GET {key}"); 20]).await;
    assert!(replies.iter().all(|reply| reply[1..] == value));
}

#[tokio::test(start_paused = true)]
async fn contended_key_takes_every_write_from_every_node() {
    let (nodes, mut client) = start_cluster(ServerConfig::default()).await;
    let writers = nodes.iter().cycle().zip(0..90).map(|(node, index)| async move {
        let mut client = node.connect_to_port(Port::Proxy);
        for _ in 0..10 {
            sleep(Duration::from_millis(index)).await;
            let replies = client.run_pipeline(&["INCR counter", "EXPIRE counter 900"]).await;
            assert_eq!(replies[1], ":1");
        }
    });
    join_all(writers).await;
    assert_eq!(client.call("GET counter").await, "$900");
    assert!(nodes.iter().all(|node| node.server.get_statistics().inbound_peer_links <= 2));
}

#[tokio::test(start_paused = true)]
async fn deletes_apply_after_their_client_closed_without_reading() {
    let (nodes, mut client) = start_cluster(ServerConfig::default()).await;
    client.run_pipeline(&["SET a 1", "SET b 1", "SET c 1"]).await;
    nodes[1].connect_to_port(Port::Proxy).send(&["PING", "DEL a", "DEL b", "DEL c"]).await;
    sleep(Duration::from_secs(1)).await;
    assert_eq!(client.call("EXISTS a b c").await, ":0");
}

#[tokio::test(start_paused = true)]
async fn fetch_from_all_owners_takes_one_round_trip() {
    let (deployment, latency) = (Deployment::default(), Duration::from_millis(2));
    deployment.network.set_faults(NetworkFaults { latency, ..NetworkFaults::default() });
    // With three witnesses, the entry node's own vote is no quorum.
    let nodes: [Node; 4] = deployment.start_nodes().await;
    sleep(Duration::from_secs(5)).await;
    let mut client = nodes[0].connect_to_port(Port::Proxy);
    let reads = nodes.each_ref().map(|node| format!("GET {}", node.find_owned_key()));
    // The entry node learns the epochs, the witnesses and the round-trip time.
    for _ in 0..20 {
        client.run_pipeline(&reads).await;
    }
    let start_time = Instant::now();
    assert_eq!(client.run_pipeline(&reads).await, ["$null"; 4]);
    assert_eq!(start_time.elapsed(), 2 * latency);
}

#[tokio::test(start_paused = true)]
async fn read_behind_an_unanswered_write_is_counted_on_both_ports() {
    let (nodes, _) = start_cluster(ServerConfig::default()).await;
    let key = nodes[0].find_owned_key();
    let commands = [format!("SET {key}1 value"), format!("GET {key}2")];
    for (node, port, expected_count) in
        [(&nodes[0], Port::Cluster, 1), (&nodes[0], Port::Proxy, 2), (&nodes[1], Port::Proxy, 1)]
    {
        let mut client = node.connect_to_port(port);
        client.run_pipeline(&commands).await;
        for command in &commands {
            client.send(&[command]).await;
            sleep(Duration::from_millis(1)).await;
        }
        assert_eq!(client.receive_replies(2).await, ["+OK", "$null"]);
        let counters = node.server.get_statistics().counters;
        assert_eq!(counters.read_batches_behind_writes_total, expected_count);
    }
}

#[tokio::test(start_paused = true)]
async fn writes_of_one_key_do_not_wait_for_each_other_to_commit() {
    let (nodes, mut client) = start_cluster(ServerConfig::default()).await;
    let command = format!("INCR {}", nodes[1].find_owned_key());
    assert_eq!(client.call(&command).await, ":1");
    nodes.iter().for_each(Node::cut_off_store);
    for _ in 0..10 {
        client.send(&[&command]).await;
        sleep(Duration::from_millis(5)).await;
    }
    assert!(
        client.receive_replies(10).await.iter().all(|reply| reply.starts_with("-INDETERMINATE"))
    );
    nodes.iter().for_each(|node| node.backend.set_client_faults([]));
    sleep(Duration::from_secs(30)).await;
    assert_eq!(client.call(&command).await, ":12");
}

#[tokio::test(start_paused = true)]
async fn read_timeout_bounds_the_wait_for_a_stalled_link() {
    let deployment = Deployment::default();
    let nodes: [Node; 3] = deployment.start_nodes().await;
    let mut client = nodes[0].connect_to_port(Port::Proxy);
    let reads = nodes.each_ref().map(|node| format!("GET {}", node.find_owned_key()));
    client.run_pipeline(&reads).await;
    assert_eq!(client.call("CLIENT READTIMEOUT 20").await, "+OK");
    deployment.network.block_streams(nodes[0].peer_address, nodes[1].peer_address);
    let start_time = Instant::now();
    client
        .check_pipeline(&[(&reads[0], "$null"), (&reads[1], "-UNAVAILABLE"), (&reads[2], "$null")])
        .await;
    assert!(start_time.elapsed() <= Duration::from_millis(30), "{:?}", start_time.elapsed());
}

#[tokio::test(start_paused = true)]
async fn partitioned_entry_node_becomes_unready_and_closes_its_connections() {
    let deployment = Deployment::default();
    let nodes: [Node; 3] = deployment.start_nodes().await;
    let is_ready = async |node: &Node| {
        let status = node.connect().call("TIERKV STATUS").await;
        serde_json::from_str::<serde_json::Value>(&status[1..]).unwrap()["server"]["is_ready"]
            == true
    };
    let (mut client, command) =
        (nodes[0].connect_to_port(Port::Proxy), format!("GET {}", nodes[1].find_owned_key()));
    assert_eq!(client.call(&command).await, "$null");

    let addresses = nodes.each_ref().map(|node| node.peer_address);
    deployment.network.partition(&addresses[..1], &addresses[1..]);
    sleep(Duration::from_secs(5)).await;
    assert!(!is_ready(&nodes[0]).await && is_ready(&nodes[1]).await);
    let mut client = nodes[0].connect_to_port(Port::Proxy);
    assert!(client.call(&command).await.starts_with("-UNAVAILABLE"));
    assert_eq!(client.receive_replies(1).await, [CLOSED]);

    let mut client = nodes[0].connect_to_port(Port::Proxy);
    assert!(client.call(&command.replace("GET", "WATCH")).await.starts_with("-UNAVAILABLE"));
    let replies = tokio::time::timeout(Duration::from_secs(1), client.receive_replies(1)).await;
    assert_eq!(replies.unwrap(), [CLOSED]);

    // After a reconnect, the client would send the rest of its transaction without `MULTI`.
    let mut client = nodes[0].connect_to_port(Port::Proxy);
    client.check_pipeline(&[(&command, "-UNAVAILABLE"), ("MULTI", "+OK")]).await;
    sleep(Duration::from_millis(100)).await;
    assert_eq!(client.call("DISCARD").await, "+OK");
    assert_eq!(client.receive_replies(1).await, [CLOSED]);

    deployment.network.heal();
    sleep(Duration::from_secs(5)).await;
    assert!(is_ready(&nodes[0]).await);
    assert_eq!(nodes[0].connect_to_port(Port::Proxy).call(&command).await, "$null");
}

#[tokio::test(start_paused = true)]
async fn unreachable_owner_fails_each_command_after_two_seconds() {
    let deployment = Deployment::default();
    let [entry, owner, _other] = deployment.start_nodes().await;
    let key = owner.find_owned_key();
    deployment.network.partition(&[entry.peer_address], &[owner.peer_address]);
    let commands = [format!("GET {key}"), format!("SET {key} 1"), format!("WATCH {key}")];
    let run_command = async |(index, command): (u32, &String)| {
        sleep(index * Duration::from_millis(100)).await;
        let start_time = Instant::now();
        let reply = entry.connect_to_port(Port::Proxy).call(command).await;
        let duration = start_time.elapsed();
        assert!(reply.starts_with("-UNAVAILABLE"), "{command}: {reply}");
        assert!(duration < Duration::from_millis(2020), "{command}: {duration:?}");
    };
    join_all((0..9).zip(commands.iter().cycle()).map(run_command)).await;
}

/// Each writer sends 20 KB. The read follows once the owner's buffers hold `expected_bytes`.
async fn check_read_beside_writers(limit_bytes: usize, writer_count: usize, expected_bytes: usize) {
    let config = ServerConfig { client_buffer_bytes: limit_bytes, ..ServerConfig::default() };
    let (nodes, mut reader) = start_cluster(config).await;
    let key = nodes[1].find_owned_key();
    assert_eq!(reader.call(&format!("SET {key} 1")).await, "+OK");
    nodes.iter().for_each(Node::cut_off_store);
    let mut writers = Vec::new();
    for index in 0..writer_count {
        let mut writer = nodes[2 * (index % 2)].connect_to_port(Port::Proxy);
        writer.send(&[format!("SET {key}{index} {}", "v".repeat(20_000))]).await;
        writers.push(writer);
    }
    wait_until(|| nodes[1].server.get_statistics().client_buffer_bytes >= expected_bytes).await;
    assert_eq!(reader.call(&format!("GET {key}")).await, "$1");
}

#[tokio::test(start_paused = true)]
async fn cached_read_passes_writes_that_exhaust_the_client_buffers_in_an_outage() {
    check_read_beside_writers(256 << 10, 64, 256 << 10).await;
    check_read_beside_writers(1 << 20, 256, 1 << 20).await;
    // The entry nodes hold some of these writes back, so they cannot fill the owner's buffers.
    check_read_beside_writers(1 << 20, 64, 512 << 10).await;
}

/// A client that resends the write would otherwise run it after the read.
#[tokio::test(start_paused = true)]
async fn connection_from_before_a_failover_gets_no_try_again_and_runs_no_held_read() {
    check_connection_from_before_a_failover(Port::Proxy).await;
    check_connection_from_before_a_failover(Port::Shard).await;
}

async fn check_connection_from_before_a_failover(port: Port) {
    let deployment = Deployment::default();
    let nodes: [Node; 3] = deployment.start_nodes().await;
    let (mut client, key) = (nodes[0].connect_to_port(port), nodes[1].find_owned_key());
    let addresses = nodes.each_ref().map(|node| node.peer_address);
    deployment.network.partition(&addresses[..1], &addresses[1..]);
    sleep(Duration::from_secs(3)).await;
    client.send(&[format!("INCR {key}"), format!("GET {key}")]).await;
    sleep(Duration::from_millis(100)).await;
    deployment.network.heal();
    let replies = client.receive_replies(2).await;
    assert!(
        replies.iter().all(|reply| reply.starts_with("-UNAVAILABLE this connection")),
        "{replies:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn idle_watches_of_another_node_leave_the_owner_half_of_its_client_buffers() {
    const LIMIT_BYTES: usize = 4 << 20;
    let config = ServerConfig { client_buffer_bytes: LIMIT_BYTES, ..ServerConfig::default() };
    let (nodes, mut client) = start_cluster(config).await;
    let tag = nodes[1].find_owned_key();
    let mut reply = String::new();
    for index in 0..500 {
        reply = client.call(&format!("WATCH {tag}{index:010000}")).await;
    }
    assert!(reply.starts_with("-OOM"), "{reply}");
    assert!(nodes[1].server.get_statistics().client_buffer_bytes <= LIMIT_BYTES / 2);
    let write = format!("SET {tag} 1");
    client.check_pipeline(&[("MULTI", "+OK"), (&write, "+QUEUED"), ("EXEC", "*null")]).await;

    let watch = format!("WATCH {tag}");
    let steps = [(&watch[..], "+OK"), ("MULTI", "+OK"), (&write, "+QUEUED"), ("EXEC", "*[+OK]")];
    client.check_pipeline(&steps).await;
}
