//! Idle and failing peer links, and what an entry node reports about the other nodes.

use std::time::Duration;

use serde_json::json;
use tierkv_server::Port;
use tokio::time::{Instant, sleep};

use crate::client::Client;
use crate::harness::{Deployment, Node, wait_until};

fn count_namespaces(node: &Node) -> usize {
    node.cluster.list_owned_namespaces().len()
}

/// Fetches keys of all namespaces for `duration`, and returns the number of failed fetches.
async fn count_failed_fetches(client: &mut Client, duration: Duration) -> usize {
    let keys = Vec::from_iter((0..40).map(|index| index.to_string())).join(" ");
    let (end_time, mut failure_count) = (Instant::now() + duration, 0);
    while Instant::now() < end_time {
        failure_count += usize::from(!client.call(&format!("MGET {keys}")).await.starts_with('*'));
        sleep(Duration::from_millis(200)).await;
    }
    failure_count
}

#[tokio::test(start_paused = true)]
async fn idle_link_closes_unless_it_has_a_watch() {
    let [entry, first, second] = Deployment::default().start_nodes().await;
    let (mut client, watched_key) = (entry.connect_to_port(Port::Proxy), second.find_owned_key());
    let read = format!("GET {}", first.find_owned_key());
    let count_links =
        || [&first, &second].map(|node| node.server.get_statistics().inbound_peer_links);
    client.check_pipeline(&[(&read, "$null"), (&format!("WATCH {watched_key}"), "+OK")]).await;
    sleep(Duration::from_secs(50)).await;
    assert_eq!(count_links(), [1, 1]);
    sleep(Duration::from_secs(20)).await;
    assert_eq!(count_links(), [0, 1]);
    let write = format!("INCR {watched_key}");
    let steps = [("MULTI", "+OK"), (&write, "+QUEUED"), ("EXEC", "*[:1]"), (&read, "$null")];
    client.check_pipeline(&steps).await;
}

#[tokio::test(start_paused = true)]
async fn unreachable_owner_has_no_namespaces_until_its_links_work() {
    let deployment = Deployment::default();
    let [entry, other, owner] = deployment.start_nodes().await;
    for peer in [&entry, &other] {
        deployment.network.block_streams(peer.peer_address, owner.peer_address);
    }
    let mut client = entry.connect_to_port(Port::Proxy);
    assert_ne!(count_failed_fetches(&mut client, Duration::from_secs(12)).await, 0);
    assert_eq!(count_failed_fetches(&mut client, Duration::from_secs(40)).await, 0);
    assert!(owner.cluster.get_statistics().is_unreachable_for_peers);
    assert_eq!(count_namespaces(&owner), 0);
    deployment.network.heal();
    wait_until(|| count_namespaces(&owner) > 0).await;
    assert!(!owner.cluster.get_statistics().is_unreachable_for_peers);
}

fn block_connections(deployment: &Deployment, left: &Node, right: &Node) {
    deployment.network.block_connections(left.peer_address, right.peer_address);
    deployment.network.block_connections(right.peer_address, left.peer_address);
}

#[tokio::test(start_paused = true)]
async fn each_of_two_nodes_without_tcp_fails_over_within_two_seconds() {
    let deployment = Deployment::default();
    let owners: [Node; 4] = deployment.start_nodes().await;
    let entry = deployment.start_node(4).await;
    sleep(Duration::from_secs(10)).await;
    let nodes = Vec::from_iter(owners.iter().chain([&entry]));
    let (owners, entries): (Vec<&Node>, Vec<&Node>) =
        nodes.iter().partition(|node| count_namespaces(node) > 0);
    // The first owner has an established link, and the second none.
    let write = format!("SET {} 1", owners[0].find_owned_key());
    assert_eq!(entries[0].connect_to_port(Port::Proxy).call(&write).await, "+OK");
    for owner in &owners[..2] {
        sleep(Duration::from_secs(5)).await;
        let (write, start_time) = (format!("SET {} 1", owner.find_owned_key()), Instant::now());
        nodes.iter().for_each(|other| block_connections(&deployment, owner, other));
        let mut client = entries[0].connect_to_port(Port::Proxy);
        client.send(&[&write]).await;
        wait_until(|| count_namespaces(owner) == 0).await;
        assert_eq!(entries[0].connect_to_port(Port::Proxy).call(&write).await, "+OK");
        assert!(start_time.elapsed() < Duration::from_secs(2), "{:?}", start_time.elapsed());
    }
    deployment.network.heal();
    wait_until(|| owners.iter().all(|owner| count_namespaces(owner) > 0)).await;
}

#[tokio::test(start_paused = true)]
async fn third_node_relays_the_commands_of_a_broken_path() {
    let deployment = Deployment::default();
    let nodes: [Node; 3] = deployment.start_nodes().await;
    block_connections(&deployment, &nodes[0], &nodes[1]);
    let mut client = nodes[0].connect_to_port(Port::Proxy);
    assert_eq!(client.call(&format!("SET {} 1", nodes[1].find_owned_key())).await, "+OK");
    assert_eq!(count_failed_fetches(&mut client, Duration::from_secs(30)).await, 0);
    assert!(nodes.iter().all(|node| !node.cluster.get_statistics().is_slow));
}

/// Known issue: journal/bugs/several-broken-paths-eject-node-repeatedly.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the reachability changed")]
async fn known_bug_three_broken_paths_of_seven_make_a_node_unreachable_at_most_once() {
    let deployment = Deployment { namespace_count: 16, ..Deployment::default() };
    let [owner, peers @ ..] = deployment.start_nodes::<8>().await;
    for peer in &peers[..3] {
        deployment.network.block_connections(peer.peer_address, owner.peer_address);
    }
    let is_unreachable = || owner.cluster.get_statistics().is_unreachable_for_peers;
    let mut states = vec![false];
    let writes = Vec::from_iter((0..40).map(|index| format!("SET {index} 1")));
    for index in 0..150 {
        peers[index % 3].connect_to_port(Port::Proxy).run_pipeline(&writes).await;
        sleep(Duration::from_millis(500)).await;
        states.push(is_unreachable());
    }
    states.dedup();
    assert!(states.len() <= 2, "the reachability changed {} times", states.len() - 1);
    deployment.network.heal();
    wait_until(|| !is_unreachable() && count_namespaces(&owner) > 0).await;
}

#[tokio::test(start_paused = true)]
async fn end_of_a_fault_of_all_connections_ejects_no_node() {
    for duration_ms in (500..2500).step_by(100) {
        let deployment = Deployment::default();
        let nodes: [Node; 3] = deployment.start_nodes().await;
        for (left, right) in [(0, 1), (0, 2), (1, 2)] {
            block_connections(&deployment, &nodes[left], &nodes[right]);
        }
        let mut client = nodes[0].connect_to_port(Port::Proxy);
        let heal_network = async {
            sleep(Duration::from_millis(duration_ms)).await;
            deployment.network.heal();
        };
        tokio::join!(count_failed_fetches(&mut client, Duration::from_secs(5)), heal_network);
        assert!(
            nodes.iter().all(|node| !node.cluster.get_statistics().is_slow),
            "{duration_ms} ms"
        );
    }
}

/// Keeps 20 increments of `key` in flight until `end` finishes. Returns the replies other than the next count.
async fn collect_failed_increments(entry: &Node, key: &str, end: impl Future) -> Vec<String> {
    let (mut client, write) = (entry.connect_to_port(Port::Proxy), format!("INCR {key}"));
    let (mut failures, mut count) = (Vec::new(), 0);
    let send_increments = async {
        client.send(&[write.as_str(); 20]).await;
        loop {
            match client.receive().await {
                reply if reply == format!(":{}", count + 1) => count += 1,
                reply => failures.push(reply),
            }
            sleep(Duration::from_millis(1)).await;
            client.send(&[&write]).await;
        }
    };
    tokio::select! {
        biased;
        _ = end => {}
        () = send_increments => {}
    }
    assert!(count > 100, "{count} increments, {failures:?}");
    failures
}

#[tokio::test(start_paused = true)]
async fn busy_link_leaves_its_relay_once_the_path_works() {
    let deployment = Deployment::default();
    let [entry, owner, relay] = deployment.start_nodes().await;
    block_connections(&deployment, &entry, &owner);
    let run_faults = async {
        sleep(Duration::from_secs(2)).await;
        // The link must not return to a path that works only briefly.
        for _ in 0..3 {
            deployment.network.heal();
            sleep(Duration::from_millis(1700)).await;
            block_connections(&deployment, &entry, &owner);
            sleep(Duration::from_millis(1500)).await;
        }
        deployment.network.heal();
        sleep(Duration::from_secs(5)).await;
        assert_eq!(owner.server.get_statistics().inbound_peer_links, 1);
        block_connections(&deployment, &entry, &relay);
        sleep(Duration::from_secs(2)).await;
    };
    let failures = collect_failed_increments(&entry, &owner.find_owned_key(), run_faults).await;
    assert_eq!(failures, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn watch_on_a_replaced_link_aborts_its_transaction() {
    let deployment = Deployment::default();
    let [entry, owner, _relay] = deployment.start_nodes().await;
    block_connections(&deployment, &entry, &owner);
    let (mut client, key) = (entry.connect_to_port(Port::Proxy), owner.find_owned_key());
    let (watch, write) = (format!("WATCH {key}"), format!("INCR {key}"));
    assert_eq!(client.call(&watch).await, "+OK");
    deployment.network.heal();
    sleep(Duration::from_secs(5)).await;
    assert_eq!(owner.connect().call(&write).await, ":1");
    client.check_pipeline(&[("MULTI", "+OK"), (&write, "+QUEUED"), ("EXEC", "*null")]).await;
    sleep(Duration::from_secs(1)).await;
    assert_eq!(owner.server.get_statistics().inbound_peer_links, 1);
    // The end of that link has reported no lost watch.
    client.check_pipeline(&[("MULTI", "+OK"), (&write, "+QUEUED"), ("EXEC", "*[:2]")]).await;
}

/// Stops the only relay of a path that stays broken, and returns the failed writes on that path.
async fn stop_relay_of_broken_path(has_other_relay: bool) -> Vec<String> {
    let mut deployment = Deployment::default();
    deployment.server_config.shutdown_delay = Duration::ZERO.into();
    let [entry, owner, relay] = deployment.start_nodes().await;
    block_connections(&deployment, &entry, &owner);
    let stop_relay = async {
        sleep(Duration::from_secs(5)).await;
        let _other_relay = match has_other_relay {
            true => Some(deployment.start_node(3).await),
            false => None,
        };
        sleep(Duration::from_secs(1)).await;
        relay.cluster.shut_down().await;
        relay.server.drain().await;
        block_connections(&deployment, &entry, &relay);
        sleep(Duration::from_secs(5)).await;
    };
    collect_failed_increments(&entry, &owner.find_owned_key(), stop_relay).await
}

#[tokio::test(start_paused = true)]
async fn stop_of_a_relay_leaves_no_write_indeterminate() {
    assert_eq!(stop_relay_of_broken_path(true).await, [""; 0]);
    let failures = stop_relay_of_broken_path(false).await;
    assert!(!failures.is_empty());
    assert!(failures.iter().all(|reply| reply.starts_with("-UNAVAILABLE")), "{failures:?}");
}

/// Known issue: journal/bugs/broken-peer-path-fails-commands.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the path is not relayed")]
async fn known_bug_third_node_relays_a_path_that_loses_only_data() {
    let deployment = Deployment::default();
    let nodes: [Node; 3] = deployment.start_nodes().await;
    deployment.network.block_streams(nodes[0].peer_address, nodes[1].peer_address);
    let mut client = nodes[0].connect_to_port(Port::Proxy);
    // A replica would answer a read.
    let write = format!("SET {} 1", nodes[1].find_owned_key());
    count_failed_fetches(&mut client, Duration::from_secs(10)).await;
    let reply = nodes[0].connect_to_port(Port::Proxy).call(&write).await;
    assert_eq!(reply, "+OK", "the path is not relayed");
}

/// Known issue: journal/bugs/broken-peer-path-fails-commands.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a write still fails")]
async fn known_bug_cluster_of_two_serves_the_commands_of_a_broken_path() {
    let deployment = Deployment::default();
    let [entry, owner] = deployment.start_nodes().await;
    let write = format!("SET {} 1", owner.find_owned_key());
    block_connections(&deployment, &entry, &owner);
    count_failed_fetches(&mut entry.connect_to_port(Port::Proxy), Duration::from_secs(30)).await;
    let reply = entry.connect_to_port(Port::Proxy).call(&write).await;
    assert_eq!(reply, "+OK", "a write still fails");
}

/// Known issue: journal/bugs/broken-peer-path-fails-commands.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a namespace has no replica")]
async fn known_bug_third_node_relays_the_feed_of_a_replica() {
    let deployment = Deployment::default();
    let nodes: [Node; 3] = deployment.start_nodes().await;
    let count_replicas = || {
        let namespaces = nodes.iter().flat_map(|node| node.cluster.get_status().namespaces);
        namespaces.filter(|namespace| !namespace.replicas.is_empty()).count()
    };
    let expected = usize::from(deployment.namespace_count);
    wait_until(|| count_replicas() == expected).await;
    let namespaces = nodes[0].cluster.get_status().namespaces;
    let replica_id = namespaces.iter().find_map(|namespace| namespace.replicas.first()).unwrap();
    let replica = nodes.iter().find(|node| node.cluster.get_status().node_id == *replica_id);
    block_connections(&deployment, &nodes[0], replica.unwrap());
    for index in 0..40 {
        nodes[0].connect_to_port(Port::Proxy).call(&format!("SET {index} 1")).await;
        sleep(Duration::from_secs(1)).await;
    }
    assert_eq!(count_replicas(), expected, "a namespace has no replica");
}

#[tokio::test(start_paused = true)]
async fn connections_that_fail_everywhere_eject_no_node() {
    for bug in [None, Some("no_control_connection")] {
        tierkv_runtime::instrument::plant_bug(bug);
        let deployment = Deployment::default();
        let nodes: [Node; 3] = deployment.start_nodes().await;
        for (left, right) in [(0, 1), (0, 2), (1, 2)] {
            block_connections(&deployment, &nodes[left], &nodes[right]);
        }
        let mut client = nodes[0].connect_to_port(Port::Proxy);
        count_failed_fetches(&mut client, Duration::from_secs(10)).await;
        assert_eq!(nodes.iter().any(|node| node.cluster.get_statistics().is_slow), bug.is_some());
    }
}

/// Blocks all streams from the first `broken_count` nodes.
async fn check_that_no_node_is_ejected(broken_count: usize) {
    let deployment = Deployment::default();
    let nodes: [Node; 3] = deployment.start_nodes().await;
    for source in &nodes[..broken_count] {
        for destination in &nodes {
            deployment.network.block_streams(source.peer_address, destination.peer_address);
        }
    }
    count_failed_fetches(&mut nodes[0].connect_to_port(Port::Proxy), Duration::from_secs(30)).await;
    let unreachable_peers = &nodes[0].server.get_status()["server"]["unreachable_peers"];
    assert_eq!(*unreachable_peers, json!({"node-1": 1, "node-2": 1}));
    // The responses of a single broken node are lost too, so it is unreachable itself.
    for node in &nodes[usize::from(broken_count == 1)..] {
        assert!(!node.cluster.get_statistics().is_slow, "{} is ejected", node.address);
    }
}

#[tokio::test(start_paused = true)]
async fn broken_entry_node_names_its_peers_but_ejects_none() {
    check_that_no_node_is_ejected(1).await;
}

#[tokio::test(start_paused = true)]
async fn links_that_fail_everywhere_eject_no_node() {
    check_that_no_node_is_ejected(3).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "is ejected")]
async fn planted_no_control_probe_ejects_a_node() {
    tierkv_runtime::instrument::plant_bug(Some("no_control_probe"));
    check_that_no_node_is_ejected(3).await;
}

#[tokio::test(start_paused = true)]
async fn info_counts_the_keys_that_the_port_serves() {
    let deployment = Deployment::default();
    let [entry, first, second] = deployment.start_nodes().await;
    let mut client = entry.connect_to_port(Port::Proxy);
    for (node, option) in [(&entry, ""), (&first, " EX 1000"), (&second, "")] {
        assert_eq!(client.call(&format!("SET {} 1{option}", node.find_owned_key())).await, "+OK");
    }
    for (port, expected) in [
        (Port::Proxy, "db0:keys=3,expires=1,"),
        (Port::Shard, "db0:keys=3,expires=1,"),
        (Port::Cluster, "db0:keys=1,expires=0,"),
    ] {
        let info = entry.connect_to_port(port).call("INFO").await;
        assert!(info.contains(expected), "{info}");
    }
    sleep(Duration::from_secs(1)).await;
    deployment.network.partition(&[entry.peer_address], &[first.peer_address, second.peer_address]);
    let (start_time, expected_count) = (Instant::now(), 4 / count_namespaces(&entry));
    assert!(client.call("INFO keyspace").await.contains(&format!("db0:keys={expected_count},")));
    assert!(start_time.elapsed() < Duration::from_millis(300));
}

#[tokio::test(start_paused = true)]
async fn nodes_with_equal_direct_addresses_forward_to_each_other() {
    let deployment = Deployment { has_equal_addresses: true, ..Deployment::default() };
    let nodes = deployment.start_nodes::<3>().await;
    for (index, entry_node) in nodes.iter().enumerate() {
        let mut client = entry_node.connect_to_port(Port::Proxy);
        for owner in &nodes {
            let reply = client.call(&format!("INCR {}", owner.find_owned_key())).await;
            assert_eq!(reply, format!(":{}", index + 1));
        }
    }
}
