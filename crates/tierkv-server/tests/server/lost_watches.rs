//! Transactions whose client reconnects between `WATCH` and `EXEC` (W10, W11).

use std::time::Duration;

use futures::future::join_all;
use tierkv_runtime::instrument::plant_bug;
use tierkv_server::{Port, ServerConfig, Users};
use tokio::time::sleep;

use crate::client::Client;
use crate::harness::{Deployment, Node, get_namespace, start_single_node, wait_until};

const COMMITTED: &str = "*[+OK]";
const DECLARE: &str = "CLIENT SETNAME tierkv-watch-scorer";
const PROPAGATION_TIME: Duration = Duration::from_millis(200);

async fn connect_with(node: &Node, port: Port, commands: &[&str]) -> Client {
    let mut client = node.connect_to_port(port);
    for command in commands {
        let reply = client.call(command).await;
        assert!(!reply.starts_with('-'), "{command}: {reply}");
    }
    client
}

async fn check_transaction(client: &mut Client, key: &str, expected: &str) {
    let write = format!("SET {key} 1");
    client.check_pipeline(&[("MULTI", "+OK"), (&write, "+QUEUED"), ("EXEC", expected)]).await;
}

fn is_owner(node: &Node, key: &str) -> bool {
    node.cluster.list_owned_namespaces().iter().any(|owned| owned.get_id() == get_namespace(key))
}

/// To `others` and their clients, this is a crash of `node`.
fn disconnect_node(deployment: &Deployment, node: &Node, others: &[Node]) {
    let addresses: Vec<_> = others.iter().map(|other| other.peer_address).collect();
    deployment.network.partition(&[node.peer_address], &addresses);
    node.cut_off_store();
}

#[tokio::test(start_paused = true)]
async fn writing_exec_of_a_declared_connection_needs_a_watch() {
    let [node] = Deployment::default().start_nodes().await;
    for port in [Port::Cluster, Port::Proxy] {
        for declaration in [DECLARE, "HELLO 2 SETNAME tierkv-watch"] {
            let mut client = connect_with(&node, port, &[declaration, "DEL key"]).await;
            check_transaction(&mut client, "key", "-NOWATCH").await;
            let read = [("MULTI", "+OK"), ("EXISTS key", "+QUEUED"), ("EXEC", "*[:0]")];
            client.check_pipeline(&read).await;
            client.check_pipeline(&[("SET key 0", "+OK"), ("WATCH key", "+OK")]).await;
            check_transaction(&mut client, "key", COMMITTED).await;
            check_transaction(&mut client, "key", "-NOWATCH").await;
            client.check_pipeline(&[("WATCH key", "+OK"), ("UNWATCH", "+OK")]).await;
            check_transaction(&mut client, "key", "-NOWATCH").await;
            assert_eq!(client.call("RESET").await, "+RESET");
            check_transaction(&mut client, "key", COMMITTED).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn require_watch_declares_every_connection_of_its_user() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let text = "[users.watcher]\nrole = 'write'\npasswords = ['a']\nrequire_watch = true\n\
                [users.writer]\nrole = 'write'\npasswords = ['b']";
    std::fs::write(file.path(), text).unwrap();
    let users = Users::load(None, Some(file.path()), None).unwrap();
    let node = start_single_node(ServerConfig { users, ..ServerConfig::default() }).await;
    let commands = ["AUTH watcher a", "CLIENT SETINFO LIB-NAME ioredis"];
    let mut client = connect_with(&node, Port::Proxy, &commands).await;
    check_transaction(&mut client, "key", "-NOWATCH").await;
    assert_eq!(client.call("WATCH key").await, "+OK");
    check_transaction(&mut client, "key", COMMITTED).await;
    assert_eq!(client.call("AUTH writer b").await, "+OK");
    check_transaction(&mut client, "key", COMMITTED).await;
}

#[tokio::test(start_paused = true)]
async fn transaction_without_its_watch_gets_only_a_recorded_reply() {
    let [owner, entry] = Deployment::default().start_nodes().await;
    for (node, port) in [(&owner, Port::Cluster), (&entry, Port::Proxy)] {
        let key = format!("{}{port:?}", owner.find_owned_key());
        let commands = ["WATCH _", "MULTI", "ONCE _ _", "INCR _", "EXEC"];
        let commands = commands.map(|command| command.replace('_', &key));
        let mut client = connect_with(node, port, &[DECLARE]).await;
        assert!(client.run_pipeline(&commands[1..]).await[3].starts_with("-NOWATCH"));
        assert_eq!(client.run_pipeline(&commands).await[4], "*[:1]");
        assert_eq!(client.run_pipeline(&commands[1..]).await[3], "*[:1]");
        assert_eq!(client.call(&format!("GET {key}")).await, "$1");
    }
}

#[tokio::test(start_paused = true)]
async fn library_that_drops_watches_may_watch_only_if_declared() {
    let [node] = Deployment::default().start_nodes().await;
    for library_name in ["ioredis", "GlidePy", "iovalkey(framework_v1)"] {
        let library = format!("CLIENT SETINFO LIB-NAME {library_name}");
        let mut client = connect_with(&node, Port::Proxy, &[&library]).await;
        check_transaction(&mut client, "key", COMMITTED).await;
        let reply = client.call("WATCH key").await;
        assert!(reply.contains("tierkv-watch") && reply.contains("require_watch"), "{reply}");
        check_transaction(&mut client, "key", "-NOWATCH").await;
        client.check_pipeline(&[(DECLARE, "+OK"), ("WATCH key", "+OK")]).await;
        check_transaction(&mut client, "key", COMMITTED).await;
    }
}

#[tokio::test(start_paused = true)]
async fn declared_connection_names_all_keys_in_one_watch() {
    let [node] = Deployment::default().start_nodes().await;
    for port in [Port::Cluster, Port::Proxy] {
        let mut client = connect_with(&node, port, &[DECLARE, "WATCH {t}a"]).await;
        client.check_pipeline(&[("WATCH {t}b", "-ERR a reconnect")]).await;
        check_transaction(&mut client, "{t}b", "-NOWATCH").await;
        client.check_pipeline(&[("WATCH {t}a", "+OK"), ("WATCH {t}a {t}b", "-ERR")]).await;
        client.check_pipeline(&[("UNWATCH", "+OK"), ("WATCH {t}a {t}b", "+OK")]).await;
        check_transaction(&mut client, "{t}b", COMMITTED).await;
        // The refusal does not end the first watch.
        let steps = [("WATCH {t}a", "+OK"), ("WATCH {t}b", "-ERR"), ("WATCH {t}b", "+OK")];
        client.check_pipeline(&steps).await;
        connect_with(&node, port, &["SET {t}a 2"]).await;
        check_transaction(&mut client, "{t}b", "*null").await;
    }
}

#[tokio::test(start_paused = true)]
async fn every_node_refuses_each_connection_once_after_a_watch_is_lost() {
    let nodes = Deployment::default().start_nodes::<3>().await;
    for port in [Port::Cluster, Port::Proxy] {
        let key = format!("{}{port:?}", nodes[0].find_owned_key());
        let mut late_client = connect_with(&nodes[1], Port::Proxy, &["PING"]).await;
        drop(connect_with(&nodes[0], port, &[&format!("WATCH {key}")]).await);
        sleep(PROPAGATION_TIME).await;
        for node in &nodes {
            let mut client = connect_with(node, Port::Proxy, &[&format!("DEL {key}")]).await;
            check_transaction(&mut client, &format!("{key}other"), COMMITTED).await;
            check_transaction(&mut client, &key, "-NOWATCH").await;
            assert_eq!(client.call(&format!("EXISTS {key}")).await, ":0");
            check_transaction(&mut client, &key, COMMITTED).await;
            let mut watcher = connect_with(node, Port::Proxy, &[&format!("WATCH {key}")]).await;
            check_transaction(&mut watcher, &key, COMMITTED).await;
        }
        sleep(Duration::from_secs(60)).await;
        check_transaction(&mut late_client, &key, COMMITTED).await;
    }
}

#[tokio::test(start_paused = true)]
async fn watch_that_has_ended_or_was_declared_refuses_no_other_connection() {
    let [node, other] = Deployment::default().start_nodes().await;
    let key = other.find_owned_key();
    let watch = &*format!("WATCH {key}");
    for commands in [[watch, "MULTI", "EXEC"], [watch, "UNWATCH", "PING"], [DECLARE, watch, "PING"]]
    {
        drop(connect_with(&node, Port::Proxy, &commands).await);
        sleep(PROPAGATION_TIME).await;
        check_transaction(&mut node.connect_to_port(Port::Proxy), &key, COMMITTED).await;
    }
}

#[tokio::test(start_paused = true)]
async fn owner_reports_the_watches_of_a_crashed_entry_node() {
    let deployment = Deployment::default();
    let [entry, nodes @ ..] = deployment.start_nodes::<3>().await;
    let key = nodes[0].find_owned_key();
    let _watcher = connect_with(&entry, Port::Proxy, &[&format!("WATCH {key}")]).await;
    disconnect_node(&deployment, &entry, &nodes);
    sleep(Duration::from_secs(3)).await;
    for node in &nodes {
        check_transaction(&mut node.connect_to_port(Port::Proxy), &key, "-NOWATCH").await;
    }
}

#[tokio::test(start_paused = true)]
async fn loss_in_a_graceful_stop_reaches_a_node_that_starts_later() {
    let deployment = Deployment::default();
    let [stopping, other] = deployment.start_nodes().await;
    let key = stopping.find_owned_key();
    let _watcher = connect_with(&stopping, Port::Proxy, &[&format!("WATCH {key}")]).await;
    stopping.cluster.shut_down().await;
    stopping.server.drain().await;
    let later_addresses = [other.peer_address, ([127, 0, 0, 1], 8002).into()];
    deployment.network.partition(&[stopping.peer_address], &later_addresses);
    let later = deployment.start_node(2).await;
    sleep(PROPAGATION_TIME).await;
    check_transaction(&mut later.connect_to_port(Port::Proxy), &key, "-NOWATCH").await;
}

#[tokio::test(start_paused = true)]
async fn starting_node_knows_all_recent_losses_before_its_first_transaction() {
    for (bug, expected) in [(Some("start_fetches_no_lost_watches"), COMMITTED), (None, "-NOWATCH")]
    {
        plant_bug(bug);
        let deployment = Deployment::default();
        let [first, _second] = deployment.start_nodes().await;
        // The losses fill several messages.
        let keys = Vec::from_iter((0..250).map(|index| format!("{{tag}}{index}")));
        drop(connect_with(&first, Port::Proxy, &[&format!("WATCH {}", keys.join(" "))]).await);
        sleep(PROPAGATION_TIME).await;
        let later = deployment.start_node(2).await;
        let mut clients = Vec::from_iter(keys.iter().map(|_| later.connect_to_port(Port::Proxy)));
        let transactions = clients.iter_mut().zip(&keys);
        join_all(transactions.map(|(client, key)| check_transaction(client, key, expected))).await;
    }
}

#[tokio::test(start_paused = true)]
async fn cluster_client_of_redis_py_7_is_refused_once_after_a_crash() {
    for (has_crashed, version, first_reply) in
        [(true, 7, "-NOWATCH"), (true, 8, COMMITTED), (false, 7, COMMITTED)]
    {
        let deployment = Deployment::default();
        let [former, nodes @ ..] = deployment.start_nodes::<3>().await;
        let key = former.find_owned_key();
        match has_crashed {
            true => disconnect_node(&deployment, &former, &nodes),
            false => former.cluster.shut_down().await,
        }
        wait_until(|| nodes.iter().any(|node| is_owner(node, &key))).await;
        let owner = nodes.iter().find(|node| is_owner(node, &key)).unwrap();
        let version = format!("CLIENT SETINFO LIB-VER {version}.0");
        let commands = ["CLIENT SETINFO LIB-NAME redis-py", &version];
        let mut client = connect_with(owner, Port::Cluster, &commands).await;
        for expected in [first_reply, COMMITTED] {
            check_transaction(&mut client, &key, expected).await;
        }
    }
}

/// Known issue: journal/bugs/healthy-client-counts-as-abandoned.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "NOWATCH")]
async fn known_bug_new_cluster_client_of_redis_py_7_commits_a_minute_after_a_crash() {
    let deployment = Deployment::default();
    let [former, nodes @ ..] = deployment.start_nodes::<3>().await;
    let key = former.find_owned_key();
    disconnect_node(&deployment, &former, &nodes);
    sleep(Duration::from_secs(60)).await;
    let owner = nodes.iter().find(|node| is_owner(node, &key)).unwrap();
    let commands = ["CLIENT SETINFO LIB-NAME redis-py", "CLIENT SETINFO LIB-VER 7.0"];
    check_transaction(&mut connect_with(owner, Port::Cluster, &commands).await, &key, COMMITTED)
        .await;
}

/// The node has seen no crash of a peer, but has closed its own connections.
#[tokio::test(start_paused = true)]
async fn node_that_was_declared_failed_refuses_the_first_transaction_of_redis_py_7() {
    let deployment = Deployment::default();
    let [node, others @ ..] = deployment.start_nodes::<3>().await;
    let key = node.find_owned_key();
    let addresses = others.each_ref().map(|other| other.peer_address);
    deployment.network.partition(&[node.peer_address], &addresses);
    wait_until(|| others.iter().any(|other| is_owner(other, &key))).await;
    deployment.network.heal();
    sleep(Duration::from_secs(60)).await;
    wait_until(|| is_owner(&node, &key) && !others.iter().any(|other| is_owner(other, &key))).await;
    for (bug, version, first_reply) in [
        (Some("own_failure_loses_no_watch"), 7, COMMITTED),
        (None, 8, COMMITTED),
        (None, 7, "-NOWATCH"),
    ] {
        plant_bug(bug);
        let version = format!("CLIENT SETINFO LIB-VER {version}.0");
        let commands = ["CLIENT SETINFO LIB-NAME redis-py", &version];
        let mut client = connect_with(&node, Port::Cluster, &commands).await;
        for expected in [first_reply, COMMITTED] {
            check_transaction(&mut client, &key, expected).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn pooled_connection_is_refused_for_the_key_of_each_lost_watch() {
    let [node] = Deployment::default().start_nodes().await;
    for key in ["a", "b"] {
        drop(connect_with(&node, Port::Proxy, &[&format!("WATCH {key}")]).await);
    }
    sleep(PROPAGATION_TIME).await;
    let mut client = node.connect_to_port(Port::Proxy);
    for (key, expected) in
        [("a", "-NOWATCH"), ("b", "-NOWATCH"), ("a", COMMITTED), ("b", COMMITTED)]
    {
        check_transaction(&mut client, key, expected).await;
    }
}

#[tokio::test(start_paused = true)]
async fn transaction_after_a_failed_watch_is_aborted_and_can_be_repeated() {
    let deployment = Deployment::default();
    let [entry, owner, _other] = deployment.start_nodes().await;
    let (mut client, key) = (entry.connect_to_port(Port::Proxy), entry.find_owned_key());
    let (watch, write) = (format!("WATCH {}", owner.find_owned_key()), format!("INCR {key}"));
    deployment.network.block_streams(entry.peer_address, owner.peer_address);
    let once = format!("ONCE {key} id");
    for (commands, expected) in [
        (&["MULTI", &write, "EXEC"][..], "*null"),
        (&["MULTI", &once, &write, "EXEC"], "-UNAVAILABLE"),
    ] {
        assert!(client.call(&watch).await.starts_with("-UNAVAILABLE"));
        let reply = client.run_pipeline(commands).await.pop().unwrap();
        assert!(reply.starts_with(expected), "{reply}");
        assert!(client.run_pipeline(commands).await.pop().unwrap().starts_with("*[:"));
    }
}

/// A program with one client for each job closes it directly after its `EXEC`.
#[tokio::test(start_paused = true)]
async fn close_after_an_exec_refuses_the_slot_only_if_that_has_not_committed() {
    let [node] = Deployment::default().start_nodes().await;
    let library = ["CLIENT SETINFO LIB-NAME redis-py", "CLIENT SETINFO LIB-VER 7.4.0"];
    let mut other = connect_with(&node, Port::Shard, &library).await;
    for (conflict, result, expected) in
        [("GET {a}1", COMMITTED, COMMITTED), ("SET {a}1 2", "*null", "-NOWATCH")]
    {
        let mut client = connect_with(&node, Port::Shard, &library).await;
        client.call("WATCH {a}1").await;
        other.call(conflict).await;
        check_transaction(&mut client, "{a}2", result).await;
        drop(client);
        sleep(PROPAGATION_TIME).await;
        check_transaction(&mut other, "{b}2", COMMITTED).await;
        check_transaction(&mut other, "{a}2", expected).await;
        check_transaction(&mut other, "{a}2", COMMITTED).await;
    }
}

#[tokio::test(start_paused = true)]
async fn committed_exec_whose_reply_ends_like_a_null_is_no_lost_watch() {
    let [node, owner] = Deployment::default().start_nodes().await;
    let library = ["CLIENT SETINFO LIB-NAME redis-py", "CLIENT SETINFO LIB-VER 7.4.0"];
    let mut other = connect_with(&node, Port::Shard, &library).await;
    for key in [node.find_owned_key(), owner.find_owned_key()] {
        for (hello, last_command) in [("HELLO 2", "GET {}"), ("HELLO 3", "SET {} 1 NX")] {
            let mut client = connect_with(&node, Port::Shard, &library).await;
            client.call(hello).await;
            let commands = ["WATCH {}", "MULTI", "SET {} value_", last_command, "EXEC"];
            let replies = client.run_pipeline(&commands.map(|text| text.replace("{}", &key))).await;
            assert!(replies[4].starts_with("*[+OK"), "{replies:?}");
            drop(client);
            sleep(PROPAGATION_TIME).await;
            check_transaction(&mut other, &key, COMMITTED).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn declared_client_can_watch_after_a_failed_watch() {
    let deployment = Deployment::default();
    let [entry, owner, _other] = deployment.start_nodes().await;
    let mut client = connect_with(&entry, Port::Proxy, &["CLIENT SETNAME tierkv-watch"]).await;
    deployment.network.block_streams(entry.peer_address, owner.peer_address);
    let reply = client.call(&format!("WATCH {}", owner.find_owned_key())).await;
    assert!(reply.starts_with("-UNAVAILABLE"), "{reply}");
    let reply = client.call(&format!("WATCH {}", entry.find_owned_key())).await;
    assert_eq!(reply, "+OK", "the failed WATCH refused the next one");
    check_transaction(&mut client, &entry.find_owned_key(), COMMITTED).await;
}
