//! The non-cluster endpoint keeps the cluster port's limits on replies.

use std::time::Duration;

use tierkv_server::{Port, ServerConfig};
use tierkv_store::Latency;
use tokio::time::sleep;

use crate::client::Client;
use crate::harness::{Deployment, Node, get_namespace, start_single_node};

const ROW_BYTES: usize = 1 << 20;

/// Returns a node with the large rows `0..row_count`, and a client of its endpoint.
pub async fn start_node_with_rows(config: ServerConfig, row_count: usize) -> (Node, Client) {
    let node = start_single_node(config).await;
    let mut client = node.connect_to_port(Port::Proxy);
    for row in 0..row_count {
        client.call(&format!("SETRANGE {row} {ROW_BYTES} x")).await;
    }
    (node, client)
}

#[tokio::test(start_paused = true)]
async fn unread_replies_to_writes_delay_further_writes() {
    const WRITE_COUNT: usize = 50;
    let (node, mut client) = start_node_with_rows(ServerConfig::default(), 1).await;
    client.send(&["GETEX 0"; WRITE_COUNT]).await;
    sleep(Duration::from_millis(500)).await;
    assert!(node.server.get_statistics().client_buffer_bytes < 20 * ROW_BYTES);
    assert!(client.receive_replies(WRITE_COUNT).await.iter().all(|reply| reply.len() > ROW_BYTES));
}

#[tokio::test(start_paused = true)]
async fn reply_limit_applies_to_a_read_of_several_slots() {
    let config = ServerConfig { client_buffer_bytes: 64 * ROW_BYTES, ..ServerConfig::default() };
    let (_node, mut client) = start_node_with_rows(config, 4).await;
    let reply = client.call(&format!("MGET{}", " 0 1 2 3".repeat(9))).await;
    assert!(reply.starts_with("-ERR reply exceeds"), "{reply:.100}");
}

#[tokio::test(start_paused = true)]
async fn short_pipeline_that_needs_a_commit_for_each_write_may_outlast_write_timeout() {
    let (node, _) = start_node_with_rows(ServerConfig::default(), 1).await;
    node.backend.set_latency(Latency::Fixed(Duration::from_millis(200)));
    let waits = ["SET key 1", "WAIT 1 0"].repeat(30);
    for (port, commands) in
        [(Port::Cluster, &waits[..]), (Port::Proxy, &waits), (Port::Proxy, &["GETEX 0 EX 900"; 30])]
    {
        let replies = node.connect_to_port(port).run_pipeline(commands).await;
        assert_eq!(replies.iter().find(|reply| reply.starts_with('-')), None, "{port:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn reads_that_wait_for_a_queued_renewal_share_one_read_timeout() {
    let (node, mut client) = start_node_with_rows(ServerConfig::default(), 0).await;
    let mut writer = node.connect();
    writer.call("SET key 1 PX 500").await;
    node.cut_off_store();
    writer.send(&["EXPIRE key 900"]).await;
    sleep(Duration::from_secs(1)).await;
    let reads = client.check_pipeline(&[("GET key", "-UNAVAILABLE"); 10]);
    tokio::time::timeout(Duration::from_secs(2), reads).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn unread_replies_do_not_delay_a_write_with_a_small_reply() {
    for (entry_index, write_delay_ms) in [(0, 0), (0, 500), (1, 0), (1, 500)] {
        let nodes: [Node; 2] = Deployment::default().start_nodes().await;
        let key = nodes[0].find_owned_key();
        let mut client = nodes[entry_index].connect_to_port(Port::Proxy);
        client.call(&format!("SETRANGE {key} {ROW_BYTES} x")).await;
        client.send(&vec![format!("GET {key}"); 20]).await;
        if write_delay_ms > 0 {
            sleep(Duration::from_millis(write_delay_ms)).await;
        }
        client.send(&[format!("DEL {key}")]).await;
        sleep(Duration::from_secs(4)).await;
        let replies = client.receive_replies(21).await;
        assert!(replies[..20].iter().all(|reply| reply.len() > ROW_BYTES));
        assert_eq!(replies[20], ":1", "node {entry_index}, after {write_delay_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn large_replies_behind_a_write_do_not_give_each_write_its_own_commit() {
    const KEY_COUNT: usize = 200;
    let nodes: [Node; 2] = Deployment::default().start_nodes().await;
    for entry in &nodes {
        let (mut client, mut commands) = (entry.connect_to_port(Port::Proxy), Vec::new());
        for key in list_owned_keys(&nodes[0]).take(KEY_COUNT) {
            client.call(&format!("SETRANGE {key} 200000 x")).await;
            commands.extend([format!("GET {key}"), format!("GETDEL {{{key}}}other")]);
        }
        let replies =
            tokio::time::timeout(Duration::from_secs(1), client.run_pipeline(&commands)).await;
        assert!(replies.unwrap().iter().all(|reply| !reply.starts_with('-')));
    }
}

fn list_owned_keys(node: &Node) -> impl Iterator<Item = String> {
    let namespace = get_namespace(&node.find_owned_key());
    (0..).map(|index| index.to_string()).filter(move |key| get_namespace(key) == namespace)
}

#[tokio::test(start_paused = true)]
async fn writes_with_large_replies_share_their_commits() {
    const KEY_COUNT: usize = 100;
    let nodes: [Node; 2] = Deployment::default().start_nodes().await;
    let large_key = nodes[0].find_owned_key();
    nodes[0].connect().call(&format!("SETRANGE {large_key} {ROW_BYTES} x")).await;
    let pairs = (list_owned_keys(&nodes[0]).take(KEY_COUNT))
        .flat_map(|key| [format!("SETRANGE {key} 200000 x"), format!("GETDEL {key}")]);
    let commands = Vec::from_iter(pairs.chain(std::iter::repeat_n(format!("GET {large_key}"), 10)));
    for entry in &nodes {
        let mut client = entry.connect_to_port(Port::Proxy);
        let replies =
            tokio::time::timeout(Duration::from_secs(3), client.run_pipeline(&commands)).await;
        assert!(replies.unwrap().iter().all(|reply| !reply.starts_with('-')));
    }
}

#[tokio::test(start_paused = true)]
async fn replies_behind_a_slow_command_leave_client_buffers_for_other_clients() {
    const COMMAND_COUNT: usize = 100;
    let config = ServerConfig { client_buffer_bytes: 64 * ROW_BYTES, ..ServerConfig::default() };
    for port in [Port::Cluster, Port::Proxy] {
        let (node, mut client) = start_node_with_rows(config.clone(), 1).await;
        node.backend.set_latency(Latency::Fixed(Duration::from_millis(400)));
        let mut pipelining_client = node.connect_to_port(port);
        pipelining_client.send(&["SET slow 1"]).await;
        sleep(Duration::from_millis(10)).await;
        pipelining_client.send(&["GETEX 0"; COMMAND_COUNT]).await;
        sleep(Duration::from_millis(100)).await;
        let reply = client.call("GETEX 0").await;
        assert!(reply.len() > ROW_BYTES, "{port:?}: {reply}");
        let replies = pipelining_client.receive_replies(1 + COMMAND_COUNT).await;
        assert_eq!(replies.iter().find(|reply| reply.starts_with('-')), None, "{port:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn transaction_that_its_owner_refuses_gets_the_error_of_the_owner() {
    let mut deployment = Deployment::default();
    let entry = deployment.start_node(0).await;
    deployment.server_config.client_buffer_bytes = 0;
    let owner = deployment.start_node(1).await;
    sleep(Duration::from_secs(30)).await;
    let write = format!("SET {} {}", owner.find_owned_key(), "v".repeat(70_000));
    let steps = [("MULTI", "+OK"), (&write, "+QUEUED"), ("EXEC", "-OOM")];
    entry.connect_to_port(Port::Proxy).check_pipeline(&steps).await;
}

#[tokio::test(start_paused = true)]
async fn pipeline_whose_reads_wait_for_each_write_may_outlast_write_timeout() {
    let (node, _) = start_node_with_rows(ServerConfig::default(), 0).await;
    node.backend.set_latency(Latency::Fixed(Duration::from_millis(100)));
    let commands = ["SET {tag}key 1", "MGET {tag}key {tag}", "GET {tag}"].repeat(60);
    for port in [Port::Cluster, Port::Proxy] {
        let replies = node.connect_to_port(port).run_pipeline(&commands).await;
        assert_eq!(replies.iter().find(|reply| reply.starts_with('-')), None, "{port:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn write_behind_another_of_its_slot_in_an_outage_leaves_the_connection_open() {
    for (is_queue_full, code) in [(false, "-INDETERMINATE"), (true, "-OOM")] {
        let mut deployment = Deployment::default();
        deployment.engine_config.write_queue_bytes = 64 << 10;
        let [node] = deployment.start_nodes().await;
        let mut client = node.connect_to_port(Port::Proxy);
        client.call("SET cached 1").await;
        node.cut_off_store();
        client.send(&["SET {tag}first 1"]).await;
        sleep(Duration::from_millis(10)).await;
        let _writer = if is_queue_full { Some(node.fill_write_queue().await) } else { None };
        for command in ["SET {tag}second 1", "EXPIRE {tag}second 900"] {
            client.send(&[command]).await;
            sleep(Duration::from_millis(10)).await;
        }
        let replies = client.receive_replies(3).await;
        let codes = Vec::from_iter(replies.iter().filter_map(|reply| reply.split(' ').next()));
        assert_eq!(codes, ["-INDETERMINATE", code, if is_queue_full { ":0" } else { code }]);
        sleep(Duration::from_secs(2)).await;
        client.check_pipeline(&[("GET cached", "$1"), ("SET other 1", code)]).await;
        node.backend.set_client_faults([]);
        sleep(Duration::from_secs(30)).await;
        let count = if is_queue_full { ":0" } else { ":1" };
        let second = ["EXISTS {tag}second", "PERSIST {tag}second"].map(|command| (command, count));
        client.check_pipeline(&[("GET {tag}first", "$1"), second[0], second[1]]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn backlog_in_an_outage_does_not_delay_later_writes() {
    let mut deployment = Deployment::default();
    deployment.engine_config.write_queue_bytes = 2 << 20;
    let [node] = deployment.start_nodes().await;
    let (mut client, value) = (node.connect_to_port(Port::Proxy), "v".repeat(20_000));
    node.cut_off_store();
    // These fill over half of the queue, so the owner reports a backlog with their errors.
    client.run_pipeline(&Vec::from_iter((0..60).map(|row| format!("SET {row} {value}")))).await;
    let commands = Vec::from_iter((60..80).map(|row| format!("SET {row} {value}")));
    let replies =
        tokio::time::timeout(Duration::from_secs(4), client.run_pipeline(&commands)).await;
    for reply in replies.unwrap() {
        assert!(reply.starts_with("-INDETERMINATE"), "{reply}");
    }
}

#[tokio::test(start_paused = true)]
async fn write_in_an_outage_does_not_wait_for_the_timeout_of_a_later_one() {
    let (node, mut client) = start_node_with_rows(ServerConfig::default(), 0).await;
    node.cut_off_store();
    client.send(&["SET {tag}first 1"]).await;
    sleep(Duration::from_millis(500)).await;
    client.send(&["SET {tag}second 1"]).await;
    let deadline = tokio::time::Instant::now() + Duration::from_secs(5);
    sleep(Duration::from_millis(2400)).await;
    client.send(&["SET {tag}third 1"]).await;
    let replies = tokio::time::timeout_at(deadline, client.receive_replies(2)).await.unwrap();
    assert!(replies[1].starts_with("-INDETERMINATE"), "{}", replies[1]);
}
