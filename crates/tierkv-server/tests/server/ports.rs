//! What each of the three ports serves with default settings.

use tierkv_server::{Port, ServerConfig, Users};

use crate::harness::{Deployment, Node, wait_until};

const WRITE_REFUSAL: &str = "-ERR the direct port refuses writes without direct_writes; use the \
    endpoint at 127.0.0.1:10000";

async fn start_cluster<const COUNT: usize>() -> [Node; COUNT] {
    Deployment { direct_writes: false, ..Deployment::default() }.start_nodes().await
}

#[tokio::test(start_paused = true)]
async fn direct_port_refuses_writes_without_a_redirect() {
    let nodes = start_cluster::<3>().await;
    let (key, mut client) = (nodes[0].find_owned_key(), nodes[0].connect());
    let [get, increment, delete] = ["GET", "INCR", "DEL"].map(|name| format!("{name} {key}"));
    assert_eq!(nodes[1].connect_to_port(Port::Proxy).call(&increment).await, ":1");
    let steps = [
        (&*delete, WRITE_REFUSAL),
        (&format!("ERASE {key}"), WRITE_REFUSAL),
        (&format!("ONCE {key} id {delete}"), WRITE_REFUSAL),
        (&format!("DEL {}", nodes[1].find_owned_key()), WRITE_REFUSAL),
        ("FLUSHALL", WRITE_REFUSAL),
        ("MULTI", "+OK"),
        (&delete, WRITE_REFUSAL),
        ("EXEC", "-EXECABORT"),
        (&get, "$1"),
        (&format!("GET {}", nodes[1].find_owned_key()), "-MOVED"),
        ("CLIENT ROUTING OTHER", "-ERR expected"),
        ("CLIENT ROUTING DIRECT", "+OK"),
        (&increment, ":2"),
        ("RESET", "+RESET"),
        (&delete, WRITE_REFUSAL),
    ];
    client.check_steps(false, &steps).await;
}

#[tokio::test(start_paused = true)]
async fn direct_writes_of_a_user_overrides_that_of_the_node_and_is_reloaded() {
    let load_users = |setting: &str| {
        let file = tempfile::NamedTempFile::new().unwrap();
        let text = format!("[users.a]\nrole = 'write'\npasswords = ['p']\n{setting}");
        std::fs::write(file.path(), text).unwrap();
        Users::load(None, Some(file.path()), None).unwrap()
    };
    let get_reply = |is_allowed| if is_allowed { "+OK" } else { WRITE_REFUSAL };
    for direct_writes in [false, true] {
        let server_config = ServerConfig { users: load_users(""), ..ServerConfig::default() };
        let [node] = Deployment { direct_writes, server_config, ..Deployment::default() }
            .start_nodes()
            .await;
        let mut client = node.connect();
        client.check_pipeline(&[("AUTH a p", "+OK"), ("SET k v", get_reply(direct_writes))]).await;
        node.server.replace_users(load_users(&format!("direct_writes = {}", !direct_writes)));
        client.check_pipeline(&[("SET k v", get_reply(!direct_writes))]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn direct_port_scans_and_counts_only_on_a_single_node() {
    let refusal = "-ERR the direct port refuses SCAN, KEYS and DBSIZE";
    let nodes = start_cluster::<2>().await;
    nodes[0]
        .connect()
        .check_pipeline(&[("SCAN 0", refusal), ("DBSIZE", refusal), ("KEYS *", refusal)])
        .await;
    let [node] = start_cluster().await;
    assert_eq!(node.connect_to_port(Port::Shard).call("SET k v").await, "+OK");
    node.connect()
        .check_pipeline(&[("SCAN 0", "*[$0 *[$k]]"), ("DBSIZE", ":1"), ("KEYS *", "*[$k]")])
        .await;
}

#[tokio::test(start_paused = true)]
async fn shard_port_serves_all_keys_and_shows_one_constant_shard() {
    let nodes = start_cluster::<3>().await;
    let queries =
        ["SLOTS", "SHARDS", "NODES", "INFO", "MYID"].map(|name| format!("CLUSTER {name}"));
    let mut client = nodes[0].connect_to_port(Port::Shard);
    let view = client.run_pipeline(&queries).await;
    assert_eq!(view[0], format!("*[*[:0 :16383 *[$127.0.0.1 :11000 {} *[]]]]", view[4]));
    assert!(client.call("INFO").await.contains("cluster_enabled:1"));
    assert!(client.call("HELLO").await.contains("$mode $cluster"));
    let increments = nodes.each_ref().map(|node| format!("INCR {}", node.find_owned_key()));
    assert_eq!(client.run_pipeline(&increments).await, [":1"; 3]);

    nodes[2].cluster.shut_down().await;
    assert_eq!(client.run_pipeline(&increments).await, [":2"; 3]);
    assert_eq!(client.call("DBSIZE").await, ":3");
    assert_eq!(nodes[1].connect_to_port(Port::Shard).run_pipeline(&queries).await, view);
    assert!(!nodes[0].connect().run_pipeline(&queries).await.concat().contains("11000"));
}

#[tokio::test(start_paused = true)]
async fn stopped_node_is_listed_without_slots() {
    let nodes = start_cluster::<3>().await;
    nodes[2].cluster.shut_down().await;
    wait_until(|| nodes[0].cluster.get_statistics().live_nodes == 2).await;
    let mut client = nodes[0].connect();
    let lines = client.call("CLUSTER NODES").await;
    assert!(lines.contains("127.0.0.1:7002@8002 master,fail - 0 0 0 disconnected"), "{lines}");
    assert!(!client.call("CLUSTER SLOTS").await.contains(":7002"));
}
