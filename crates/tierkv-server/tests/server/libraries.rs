//! Redirects and topology replies, with the commands that particular client libraries send.

use std::time::Duration;

use tierkv_server::Port;
use tierkv_store::{Fault, FaultRule, Method};
use tokio::time::sleep;

use crate::client::{CLOSED, Client};
use crate::harness::{Deployment, Node, get_namespace, wait_until};

async fn connect_as(node: &Node, library_name: &str) -> Client {
    let mut client = node.connect();
    assert_eq!(client.call(&format!("CLIENT SETINFO LIB-NAME {library_name}")).await, "+OK");
    client
}

/// To `others` and their clients, this is a crash of `node`.
fn disconnect_node(deployment: &Deployment, node: &Node, others: &[Node]) {
    let addresses: Vec<_> = others.iter().map(|other| other.peer_address).collect();
    deployment.network.partition(&[node.peer_address], &addresses);
    node.cut_off_store();
}

fn is_owner(node: &Node, key: &str) -> bool {
    node.cluster.list_owned_namespaces().iter().any(|owned| owned.get_id() == get_namespace(key))
}

#[tokio::test(start_paused = true)]
async fn go_redis_gets_no_migration_notice() {
    const NAME: &str = "client setinfo LIB-NAME go-redis(,go1.25.4)";
    const SUBSCRIPTION: &str = "client maint_notifications on moving-endpoint-type internal-ip";
    for handshake in [["hello 3", SUBSCRIPTION, NAME], ["hello 3", NAME, SUBSCRIPTION]] {
        let [node, _successor] = Deployment::default().start_nodes().await;
        let mut client = node.connect();
        client.run_pipeline(&handshake).await;
        node.cluster.shut_down().await;
        node.server.drain().await;
        assert_eq!(client.receive().await, CLOSED);
    }
}

#[tokio::test(start_paused = true)]
async fn request_is_held_instead_of_redirected_to_a_crashed_owner() {
    let deployment = Deployment::default();
    let [crashed, others @ ..] = deployment.start_nodes::<3>().await;
    let read = format!("GET {}", crashed.find_owned_key());
    disconnect_node(&deployment, &crashed, &others);
    let [mut first, mut second] = others.each_ref().map(Node::connect);
    let replies: [_; 2] = tokio::join!(first.call(&read), second.call(&read)).into();
    let owner_index = replies.iter().position(|reply| reply == "$null").expect(&replies[0]);
    assert!(replies[1 - owner_index].ends_with(&others[owner_index].address), "{replies:?}");
}

#[tokio::test(start_paused = true)]
async fn node_behind_a_broken_link_or_cut_off_from_all_peers_still_redirects() {
    let deployment = Deployment::default();
    let [node, others @ ..] = deployment.start_nodes::<4>().await;
    for (key, blocked_count) in [(others[0].find_owned_key(), 1), (node.find_owned_key(), 3)] {
        let addresses = others.each_ref().map(|other| other.peer_address);
        deployment.network.partition(&[node.peer_address], &addresses[..blocked_count]);
        sleep(Duration::from_secs(5)).await;
        let owner = others.iter().find(|other| is_owner(other, &key)).unwrap();
        let reply = node.connect().call(&format!("GET {key}")).await;
        assert!(reply.starts_with("-MOVED") && reply.ends_with(&owner.address), "{reply}");
    }
}

#[tokio::test(start_paused = true)]
async fn survivor_of_three_nodes_reports_the_others_as_down() {
    let deployment = Deployment::default();
    let mut nodes: [_; 3] = deployment.start_nodes().await;
    nodes.sort_by_key(|node| node.cluster.list_owned_namespaces().len());
    let (mut client, lost_key) = (nodes[0].connect(), nodes[1].find_owned_key());
    assert!(client.call("CLUSTER INFO").await.contains("cluster_slots_ok:16384"));
    disconnect_node(&deployment, &nodes[1], &nodes[..1]);
    disconnect_node(&deployment, &nodes[2], &nodes[..2]);
    // The survivor cannot challenge the others, so it only suspects them.
    let rule = FaultRule::new(Fault::Unavailable).with_method(Method::Put).with_key("nodes/");
    deployment.backend.set_faults([rule]);
    sleep(Duration::from_secs(25)).await;

    let info = client.call("CLUSTER INFO").await;
    for field in ["cluster_state:fail", "cluster_slots_ok:4096", "cluster_slots_pfail:12288"] {
        assert!(info.contains(field), "{info}");
    }
    let description = client.call("CLUSTER NODES").await;
    assert_eq!(
        description.matches("master,fail? - 0 0 0 disconnected").count(),
        2,
        "{description}"
    );
    assert_eq!(client.call("CLUSTER SHARDS").await.matches("$health $fail").count(), 2);
    let (lost_read, own_read) =
        (format!("GET {lost_key}"), format!("GET {}", nodes[0].find_owned_key()));
    client.check_pipeline(&[(&lost_read, "-UNAVAILABLE"), (&own_read, "$null")]).await;

    let info = connect_as(&nodes[0], "ioredis").await.call("CLUSTER INFO").await;
    assert!(info.contains("cluster_state:ok") && info.contains("cluster_slots_ok:4096"), "{info}");
}

#[tokio::test(start_paused = true)]
async fn connection_from_before_a_failover_writes_after_a_read_or_after_six_seconds() {
    for (has_read, delay_ms, expected) in
        [(true, 20, "+OK"), (false, 5900, "-TRYAGAIN"), (false, 6000, "+OK")]
    {
        let deployment = Deployment::default();
        let [crashed, nodes @ ..] = deployment.start_nodes::<3>().await;
        let key = crashed.find_owned_key();
        let mut clients =
            [connect_as(&nodes[0], "redis-py").await, connect_as(&nodes[1], "redis-py").await];
        disconnect_node(&deployment, &crashed, &nodes);
        wait_until(|| nodes.iter().any(|node| is_owner(node, &key))).await;
        let client = &mut clients[usize::from(is_owner(&nodes[1], &key))];
        if has_read {
            assert_eq!(client.call(&format!("GET {key}")).await, "$null");
        }
        sleep(Duration::from_millis(delay_ms)).await;
        client.check_pipeline(&[(&format!("SET {key} 1"), expected)]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn connection_from_before_a_failover_cannot_write_after_a_further_move() {
    for (is_older_than_failover, delay_ms, expected) in
        [(true, 0, "-TRYAGAIN"), (false, 0, "+OK"), (true, 6000, "+OK")]
    {
        let deployment = Deployment::default();
        let [crashed, nodes @ ..] = deployment.start_nodes::<4>().await;
        let key = crashed.find_owned_key();
        let mut clients = nodes.each_ref().map(Node::connect);
        disconnect_node(&deployment, &crashed, &nodes);
        let find_owner_index = || nodes.iter().position(|node| is_owner(node, &key));
        wait_until(|| find_owner_index().is_some()).await;
        let first_index = find_owner_index().unwrap();
        sleep(Duration::from_millis(delay_ms + 20)).await;
        if !is_older_than_failover {
            clients = nodes.each_ref().map(Node::connect);
        }
        assert_eq!(nodes[first_index].connect().call(&format!("DEL {key}")).await, ":0");
        let wait_for_move = wait_until(|| find_owner_index().is_some_and(|i| i != first_index));
        tokio::join!(nodes[first_index].cluster.shut_down(), async {
            wait_for_move.await;
            let client = &mut clients[find_owner_index().unwrap()];
            client.check_pipeline(&[(&format!("SET {key} 1"), expected)]).await;
        });
    }
}

#[tokio::test(start_paused = true)]
async fn watched_transaction_is_aborted_instead_of_redirected() {
    let [node, _successor] = Deployment::default().start_nodes().await;
    let key = node.find_owned_key();
    let [watch, read, write] =
        ["WATCH {}", "GET {}", "SET {} 1"].map(|text| text.replace("{}", &key));
    let (mut writer, mut reader) = (node.connect(), connect_as(&node, "redis-py").await);
    assert_eq!([writer.call(&watch).await, reader.call(&watch).await], ["+OK"; 2]);
    node.cluster.drain().await.unwrap();
    let steps = [("MULTI", "+OK"), (&write, "+QUEUED"), ("EXEC", "*null"), (&watch, "-MOVED")];
    writer.check_pipeline(&steps).await;
    reader
        .check_steps(false, &[(&read, "-UNAVAILABLE the watched slot"), (&watch, "-MOVED")])
        .await;
}

/// Returns the owner of the key after a crash, the other running node, and the key.
async fn start_nodes_with_crash(deployment: &Deployment) -> ([Node; 2], String) {
    let [crashed, mut nodes @ ..] = deployment.start_nodes::<3>().await;
    let key = crashed.find_owned_key();
    disconnect_node(deployment, &crashed, &nodes);
    wait_until(|| nodes.iter().any(|node| is_owner(node, &key))).await;
    nodes.sort_by_key(|node| !is_owner(node, &key));
    (nodes, key)
}

#[tokio::test(start_paused = true)]
async fn redirected_ioredis_write_succeeds_on_nodes_that_start_long_after_a_crash() {
    let deployment = Deployment::default();
    let [crashed, nodes @ ..] = deployment.start_nodes::<3>().await;
    disconnect_node(&deployment, &crashed, &nodes);
    let addresses = [8003, 8004].map(|port| ([127, 0, 0, 1], port).into());
    deployment.network.partition(&[crashed.peer_address], &addresses);
    sleep(Duration::from_secs(140)).await;
    let (owner, other) = (deployment.start_node(3).await, deployment.start_node(4).await);
    sleep(Duration::from_secs(30)).await;
    let [first, second] = [1, 2].map(|value| format!("SET {} {value}", owner.find_owned_key()));
    assert_eq!(connect_as(&owner, "ioredis").await.call(&first).await, "+OK");
    connect_as(&other, "ioredis").await.check_pipeline(&[(&second, "-MOVED")]).await;
    connect_as(&owner, "ioredis").await.check_pipeline(&[(&second, "+OK")]).await;
}

#[tokio::test(start_paused = true)]
async fn large_ioredis_batch_is_redirected_after_a_crash() {
    let deployment = Deployment::default();
    let ([_owner, other], key) = start_nodes_with_crash(&deployment).await;
    let writes = Vec::from_iter((0..9000).map(|index| format!("HSET {key} {index} 1")));
    for reply in connect_as(&other, "ioredis").await.run_pipeline(&writes).await {
        assert!(reply.starts_with("-MOVED"), "{reply}");
    }
}

/// A null reply would say that the transaction has not run, which only the new owner can know.
#[tokio::test(start_paused = true)]
async fn lost_watch_is_an_error_for_a_transaction_with_a_request_id() {
    for port in [Port::Cluster, Port::Proxy] {
        let [node, _successor] = Deployment::default().start_nodes().await;
        let (key, mut client) = (node.find_owned_key(), node.connect_to_port(port));
        let transaction = ["MULTI", &format!("ONCE {key} id"), &format!("INCR {key}"), "EXEC"];
        assert_eq!(client.run_pipeline(&transaction).await[3], "*[:1]");
        assert_eq!(client.call(&format!("WATCH {key}")).await, "+OK");
        node.cluster.drain().await.unwrap();
        let replies = client.run_pipeline(&transaction).await;
        assert!(replies[3].starts_with("-UNAVAILABLE the watched slot"), "{replies:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn stopping_node_does_not_wait_for_a_client_to_reload_its_map() {
    let [node, _successor] = Deployment::default().start_nodes().await;
    let _client = connect_as(&node, "GlidePy").await;
    node.cluster.shut_down().await;
    tokio::time::timeout(Duration::from_secs(10), node.server.drain()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn redis_py_gets_no_redirect_of_a_watched_slot_until_its_next_watch() {
    let [node, _successor] = Deployment::default().start_nodes().await;
    let [watch, read] = ["WATCH", "GET"].map(|name| format!("{name} {}", node.find_owned_key()));
    let mut client = connect_as(&node, "redis-py").await;
    assert_eq!(client.call(&watch).await, "+OK");
    node.cluster.drain().await.unwrap();
    let steps = [(&*read, "-UNAVAILABLE"), (&read, "-UNAVAILABLE"), (&watch, "-MOVED")];
    client.check_steps(false, &steps).await;
}

/// The connection predates the move, so its first write is offered again after a check for a close.
#[tokio::test(start_paused = true)]
async fn whole_pipeline_that_is_resent_on_an_idle_connection_is_in_order() {
    let [former, owner] = Deployment::default().start_nodes().await;
    let (key, mut client) = (former.find_owned_key(), connect_as(&owner, "redis-py").await);
    sleep(Duration::from_secs(1)).await;
    former.cluster.shut_down().await;
    let (write, delete) = (format!("SET {key} 1"), format!("DEL {key}"));
    connect_as(&former, "redis-py")
        .await
        .check_pipeline(&[(&write, "-MOVED"), (&delete, "-MOVED")])
        .await;
    client.check_pipeline(&[(&write, "+OK"), (&delete, ":1")]).await;
}

#[tokio::test(start_paused = true)]
async fn redirected_write_of_redis_py_succeeds_after_a_write_of_another_client() {
    let [former, owner] = Deployment::default().start_nodes().await;
    let [first, second] = [1, 2].map(|value| format!("SET {} {value}", former.find_owned_key()));
    former.cluster.shut_down().await;
    connect_as(&owner, "redis-py").await.call(&first).await;
    connect_as(&former, "redis-py").await.check_pipeline(&[(&second, "-MOVED")]).await;
    connect_as(&owner, "redis-py").await.check_pipeline(&[(&second, "+OK")]).await;
}

#[tokio::test(start_paused = true)]
async fn redis_py_pipeline_with_thousands_of_writes_of_one_key_is_redirected() {
    let [owner, other] = Deployment::default().start_nodes().await;
    let write = format!("INCR {}", owner.find_owned_key());
    let steps = vec![(write.as_str(), "-MOVED"); 3000];
    connect_as(&other, "redis-py").await.check_pipeline(&steps).await;
}

#[tokio::test(start_paused = true)]
async fn glide_write_succeeds_at_a_node_that_regains_its_slot_at_once() {
    let deployment = Deployment::default();
    let [interim, restarted] = deployment.start_nodes().await;
    let key = restarted.find_owned_key();
    restarted.cluster.shut_down().await;
    let write = format!("SET {key} 1");
    let mut client = connect_as(&interim, "GlideJS").await;
    let restarted = deployment.start_node(1).await;
    while is_owner(&interim, &key) && client.call(&write).await == "+OK" {
        sleep(Duration::from_millis(100)).await;
    }
    wait_until(|| is_owner(&restarted, &key)).await;
    deployment.start_node(2).await.cluster.shut_down().await;
    restarted.cluster.drain().await.unwrap();
    connect_as(&restarted, "GlideJS").await.check_pipeline(&[(&write, "-MOVED")]).await;
    connect_as(&interim, "GlideJS").await.check_pipeline(&[(&write, "+OK")]).await;
}

#[tokio::test(start_paused = true)]
async fn once_has_an_element_only_for_the_libraries_that_need_one() {
    let [entry, owner] = Deployment::default().start_nodes().await;
    let cases = [
        ("GlidePy", "plain", "*[+OK :1]"),
        ("GlidePy", "tierkv-watch", "*[+OK :1]"),
        ("redis-py", "tierkv-watch", "*[+OK :1]"),
        ("redis-py", "plain", "*[:1]"),
        ("ioredis", "tierkv-watch", "*[:1]"),
    ];
    let paths = [(&owner, Port::Cluster), (&owner, Port::Proxy), (&entry, Port::Proxy)];
    for (path_index, (node, port)) in paths.into_iter().enumerate() {
        for (index, (library, name, expected)) in cases.into_iter().enumerate() {
            let key = format!("{}{path_index}-{index}", owner.find_owned_key());
            let transaction =
                ["MULTI", &format!("ONCE {key} id{key}"), &format!("INCR {key}"), "EXEC"];
            let mut client = node.connect_to_port(port);
            client.call(&format!("CLIENT SETINFO LIB-NAME {library}")).await;
            client.call(&format!("CLIENT SETNAME {name}")).await;
            if name != "plain" {
                assert_eq!(client.call(&format!("WATCH {key}")).await, "+OK");
            }
            for _ in 0..2 {
                let replies = client.run_pipeline(&transaction).await;
                assert_eq!(replies[3], expected, "{library}, {name}, {path_index}");
            }
            // The record does not depend on the library.
            assert_eq!(node.connect_to_port(port).run_pipeline(&transaction).await[3], "*[:1]");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn once_has_an_element_for_undeclared_redis_py_that_watches() {
    let [entry, owner] = Deployment::default().start_nodes().await;
    let paths = [(&owner, Port::Cluster), (&owner, Port::Proxy), (&entry, Port::Proxy)];
    for (index, (node, port)) in paths.into_iter().enumerate() {
        let key = format!("{}{index}", owner.find_owned_key());
        let mut client = node.connect_to_port(port);
        client.call("CLIENT SETINFO LIB-NAME redis-py").await;
        assert_eq!(client.call(&format!("WATCH {key}")).await, "+OK");
        let commands = ["MULTI", &format!("ONCE {key} id{key}"), &format!("INCR {key}"), "EXEC"];
        assert_eq!(client.run_pipeline(&commands).await[3], "*[+OK :1]");
    }
}

#[tokio::test(start_paused = true)]
async fn once_has_an_element_if_node_redis_would_convert_the_wrong_reply() {
    let [node] = Deployment::default().start_nodes().await;
    let cases = [
        (2, "INCR {k}count", "SMEMBERS {k}set", false),
        (2, "ZADD k 1 a", "ZCARD k", false),
        (2, "ZADD k 1 a", "ZRANGE k 0 -1", true),
        (3, "ZADD k 1 a", "ZRANGE k 0 -1", false),
        (3, "ZRANGE k 0 -1", "SADD {k}set a", false),
        (3, "ZRANGE k 0 -1 WITHSCORES", "SADD {k}set a", true),
        (3, "SADD {k}set a", "ZRANGE k 0 -1 WITHSCORES", false),
        (3, "ZPOPMIN k", "EXPIRE k 100", true),
    ];
    for (index, (protocol, first, second, has_element)) in cases.into_iter().enumerate() {
        let mut client = node.connect_to_port(Port::Proxy);
        client.call(&format!("HELLO {protocol}")).await;
        client.call("CLIENT SETINFO LIB-NAME node-redis").await;
        let commands = ["MULTI", &format!("ONCE k id{index}"), first, second, "EXEC"];
        let reply = client.run_pipeline(&commands).await.pop().unwrap();
        assert!(reply.starts_with("*["), "{reply}");
        assert_eq!(reply.starts_with("*[+OK "), has_element, "{first}, {second}: {reply}");
    }
}

/// Known issue: journal/bugs/once-shifts-transaction-replies.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "redis-py needs an element for each queued command")]
async fn known_bug_once_has_an_element_for_redis_py_without_a_watch() {
    let [node] = Deployment::default().start_nodes().await;
    let commands = ["CLIENT SETINFO LIB-NAME redis-py", "MULTI", "ONCE key id", "INCR key", "EXEC"];
    let replies = node.connect_to_port(Port::Proxy).run_pipeline(&commands).await;
    assert!(replies[4].ends_with(":1]"), "{replies:?}");
    assert_eq!(replies[4], "*[+OK :1]", "redis-py needs an element for each queued command");
}
