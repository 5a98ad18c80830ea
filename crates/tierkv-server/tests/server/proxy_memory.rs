//! The endpoint stays within the client buffers, and slows its pipelines instead of failing them (F8).

use std::time::Duration;

use tierkv_server::{Port, ServerConfig};
use tierkv_store::{Fault, FaultRule};
use tokio::time::sleep;

use crate::harness::{Deployment, Node};
use crate::proxy_limits::start_node_with_rows;

/// Returns a node with 64 MiB of client buffers, and `read_count` reads of 100 rows of `row_bytes`.
async fn start_node_with_reads(row_bytes: usize, read_count: usize) -> (Node, Vec<String>) {
    let config = ServerConfig { client_buffer_bytes: 64 << 20, ..ServerConfig::default() };
    let (node, mut client) = start_node_with_rows(config, 0).await;
    for row in 0..100 {
        client.call(&format!("SETRANGE {row} {row_bytes} {row}")).await;
    }
    (node, (0..read_count).map(|index| format!("GET {}", index % 100)).collect())
}

#[tokio::test(start_paused = true)]
async fn unread_replies_delay_further_reads() {
    let (node, reads) = start_node_with_reads(300_000, 600).await;
    let mut client = node.connect_to_port(Port::Proxy);
    client.send(&reads).await;
    sleep(Duration::from_secs(3)).await;
    let buffer_bytes = node.server.get_statistics().client_buffer_bytes;
    assert!(buffer_bytes < 20 << 20, "{buffer_bytes}");
    for index in 0..reads.len() {
        let reply = client.receive().await;
        assert_eq!(reply.get(300_001..), Some(&*(index % 100).to_string()), "{reply:.100}");
    }
}

#[tokio::test(start_paused = true)]
async fn pipelined_reads_of_many_connections_stay_within_the_client_buffers() {
    for has_writes in [false, true] {
        let (node, mut commands) = start_node_with_reads(60_000, 400).await;
        commands.extend((0..100).filter(|_| has_writes).map(|row| format!("DEL {{{row}}}other")));
        let mut clients = Vec::from_iter((0..80).map(|_| node.connect_to_port(Port::Proxy)));
        for client in &mut clients {
            client.send(&commands).await;
        }
        sleep(Duration::from_millis(500)).await;
        let buffer_bytes = node.server.get_statistics().client_buffer_bytes;
        assert!(buffer_bytes < 96 << 20, "{buffer_bytes}, has_writes: {has_writes}");
        let replies = clients[0].receive_replies(commands.len()).await;
        assert_eq!(replies.iter().find(|reply| reply.starts_with('-')), None);
    }
}

#[tokio::test(start_paused = true)]
async fn connection_whose_reads_wait_for_the_client_closes_after_client_timeout() {
    let (node, reads) = start_node_with_reads(300_000, 100).await;
    let mut client = node.connect_to_port(Port::Proxy);
    client.send(&reads).await;
    sleep(ServerConfig::default().client_timeout + Duration::from_secs(2)).await;
    assert_eq!(node.server.get_statistics().counters.client_timeouts_total, 1);
}

#[tokio::test(start_paused = true)]
async fn read_only_transactions_of_many_connections_stay_within_the_client_buffers() {
    let (node, reads) = start_node_with_reads(60_000, 400).await;
    let commands = Vec::from_iter(reads.iter().flat_map(|read| ["MULTI", read, "EXEC"]));
    let mut clients = Vec::from_iter((0..80).map(|_| node.connect_to_port(Port::Proxy)));
    for client in &mut clients {
        client.send(&commands).await;
    }
    sleep(Duration::from_millis(500)).await;
    let buffer_bytes = node.server.get_statistics().client_buffer_bytes;
    assert!(buffer_bytes < 96 << 20, "{buffer_bytes}");
    let replies = clients[0].receive_replies(commands.len()).await;
    for (index, transaction) in replies.chunks(3).enumerate() {
        let reply = &transaction[2];
        assert!(reply.ends_with(&format!("\0{}]", index % 100)), "{index}: {reply:.100}");
    }
}

#[tokio::test(start_paused = true)]
async fn forwarded_loads_of_many_connections_stay_within_the_client_buffers() {
    let mut deployment = crate::pipelines::create_cold_deployment();
    deployment.server_config.client_buffer_bytes = 16 << 20;
    let nodes: [Node; 2] = deployment.start_nodes().await;
    let key = nodes[0].find_owned_key();
    nodes[0].connect().call(&format!("SETRANGE {key} 60000 x")).await;
    sleep(Duration::from_secs(5)).await;
    for entry in &nodes {
        let mut clients = Vec::from_iter((0..8).map(|_| entry.connect_to_port(Port::Proxy)));
        for client in &mut clients {
            client.send(&vec![format!("GET {key}"); 400]).await;
        }
        for node in nodes.iter().cycle().take(500) {
            sleep(Duration::from_millis(1)).await;
            let buffer_bytes = node.server.get_statistics().client_buffer_bytes;
            assert!(
                buffer_bytes < 24 << 20,
                "the replies exceeded the client buffers: {buffer_bytes}"
            );
        }
        let replies =
            futures::future::join_all(clients.iter_mut().map(|client| client.receive_replies(400)))
                .await;
        assert_eq!(replies.iter().flatten().find(|reply| reply.starts_with('-')), None);
    }
}

/// Each client reads 4 MB through `entry`, and writes the slot of each row after its read.
async fn check_read_write_pipelines(deployment: &Deployment, entry: &Node, client_count: usize) {
    let (mut writer, mut commands) = (entry.connect_to_port(Port::Proxy), Vec::new());
    let rows = Vec::from_iter((0..80).map(|index| format!("SETRANGE {index} 50000 x")));
    writer.run_pipeline(&rows).await;
    for index in 0..rows.len() {
        commands.extend([format!("GET {index}"), format!("INCR {{{index}}}count")]);
    }
    deployment.backend.set_faults([FaultRule::new(Fault::Latency(Duration::from_millis(100)))]);
    let mut clients = Vec::from_iter((0..client_count).map(|_| entry.connect_to_port(Port::Proxy)));
    let pipelines = clients.iter_mut().map(|client| client.run_pipeline(&commands));
    let replies = futures::future::join_all(pipelines).await;
    assert_eq!(replies.iter().flatten().find(|reply| reply.starts_with('-')), None);
}

#[tokio::test(start_paused = true)]
async fn writes_behind_postponed_reads_get_their_whole_wait_for_an_owner() {
    let mut deployment = Deployment::default();
    deployment.server_config.client_buffer_bytes = 8 << 20;
    let [entry, other] = deployment.start_nodes().await;
    let drain = async {
        sleep(Duration::from_millis(2500)).await;
        other.cluster.drain().await.unwrap();
    };
    tokio::join!(check_read_write_pipelines(&deployment, &entry, 16), drain);
}

#[tokio::test(start_paused = true)]
async fn writes_behind_postponed_reads_succeed_on_many_connections() {
    let mut deployment = Deployment::default();
    deployment.server_config.client_buffer_bytes = 32 << 20;
    let [node] = deployment.start_nodes().await;
    check_read_write_pipelines(&deployment, &node, 100).await;
}

#[tokio::test(start_paused = true)]
async fn read_window_does_not_separate_writes_from_their_expiries() {
    const ROW_COUNT: usize = 80;
    let mut deployment = Deployment::default();
    deployment.server_config.client_buffer_bytes = 32 << 20;
    let [node] = deployment.start_nodes().await;
    let rows = Vec::from_iter((0..ROW_COUNT).map(|row| format!("SETRANGE {row} 50000 x")));
    node.connect().run_pipeline(&rows).await;
    deployment.backend.set_faults([FaultRule::new(Fault::Latency(Duration::from_millis(100)))]);
    let run_client = async |index: usize| {
        let mut client = node.connect_to_port(Port::Proxy);
        client
            .send(&Vec::from_iter((0..ROW_COUNT).map(|row| format!("INCR {{{row}}}{index}"))))
            .await;
        sleep(Duration::from_millis(20)).await;
        let create_pair = |row| [format!("GET {row}"), format!("EXPIRE {{{row}}}{index} 600")];
        client.send(&Vec::from_iter((0..ROW_COUNT).flat_map(create_pair))).await;
        for _ in 0..3 * ROW_COUNT {
            let reply = client.receive().await;
            assert!(reply == ":1" || reply.len() > 50_000, "{reply}");
        }
    };
    futures::future::join_all((0..60).map(run_client)).await;
}

#[tokio::test(start_paused = true)]
async fn idle_connections_hold_no_client_buffers() {
    let [entry, _other] = Deployment::default().start_nodes().await;
    let reads = Vec::from_iter((0..200).map(|row| format!("HMGET {row:0100} a b c d e f g h")));
    let mut clients = Vec::from_iter(
        [Port::Proxy, Port::Cluster].repeat(50).into_iter().map(|port| entry.connect_to_port(port)),
    );
    futures::future::join_all(clients.iter_mut().map(|client| client.run_pipeline(&reads))).await;
    assert!(entry.server.get_client_buffer_bytes() > 1 << 20);
    sleep(Duration::from_millis(1100)).await;
    let buffer_bytes = entry.server.get_client_buffer_bytes();
    assert!(buffer_bytes < clients.len() * 1024, "{buffer_bytes}");
}

#[tokio::test(start_paused = true)]
async fn long_pipeline_of_writes_with_large_replies_succeeds() {
    let deployment = Deployment::default();
    let [entry, _other] = deployment.start_nodes().await;
    let mut client = entry.connect_to_port(Port::Proxy);
    client
        .run_pipeline(&Vec::from_iter((0..100).map(|row| format!("SETRANGE {row} 50000 x"))))
        .await;
    deployment.backend.set_faults([FaultRule::new(Fault::Latency(Duration::from_millis(100)))]);
    let writes = Vec::from_iter((0..2000).map(|index| format!("GETEX {} EX 3600", index % 100)));
    let replies = client.run_pipeline(&writes).await;
    assert_eq!(replies.iter().find(|reply| reply.len() < 50_000), None);
}

/// The replies to `MULTI` and to the queued commands precede that to `EXEC` on the owner.
#[tokio::test(start_paused = true)]
async fn read_only_transaction_gets_its_credit_under_tight_limits() {
    let mut deployment = Deployment::default();
    deployment.server_config.client_buffer_bytes = 2 << 20;
    let latency = Duration::from_millis(1);
    deployment.network.set_faults(tierkv_cluster::NetworkFaults { latency, ..Default::default() });
    let [entry, owner] = deployment.start_nodes().await;
    let (key, mut client) = (owner.find_owned_key(), entry.connect_to_port(Port::Proxy));
    client.call(&format!("SETRANGE {key} 300000 x")).await;
    for reads in [vec![format!("GET {key}absent"); 2000], vec![format!("GET {key}")]] {
        let commands = [vec!["MULTI".into()], reads, vec!["EXEC".into()]].concat();
        let replies =
            tokio::time::timeout(Duration::from_secs(1), client.run_pipeline(&commands)).await;
        assert!(replies.unwrap().pop().unwrap().starts_with("*["));
    }
}
