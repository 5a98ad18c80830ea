//! How a draining node closes busy connections, and when it stops.

use std::time::Duration;

use tierkv_server::{Port, ServerConfig};
use tokio::io::AsyncWriteExt;
use tokio::time::{Instant, sleep, timeout};

use crate::client::{CLOSED, encode_commands};
use crate::harness::{Deployment, start_single_node};

/// redis-py sends a whole pipeline again if its connection closes before the last reply.
#[tokio::test(start_paused = true)]
async fn drain_closes_a_busy_connection_between_two_pipelines() {
    const PIPELINE_LENGTH: usize = 20;
    for (port, pause_ms) in [(Port::Cluster, 11), (Port::Proxy, 17), (Port::Proxy, 70)] {
        let node = start_single_node(ServerConfig::default()).await;
        let mut client = node.connect_to_port(port);
        let run_pipelines = async {
            loop {
                for _ in 0..PIPELINE_LENGTH {
                    // The send fails once the node has closed the connection.
                    let _ =
                        client.0.write_all(&encode_commands(&[format!("INCR {:06000}", 0)])).await;
                    sleep(Duration::from_millis(pause_ms)).await;
                }
                let replies = client.receive_replies(PIPELINE_LENGTH).await;
                if replies[PIPELINE_LENGTH - 1] == CLOSED {
                    return replies;
                }
            }
        };
        let drain = async {
            sleep(Duration::from_millis(100)).await;
            node.server.drain().await;
        };
        let (replies, ()) = tokio::join!(biased; run_pipelines, drain);
        assert_eq!(replies, [CLOSED; PIPELINE_LENGTH], "pauses of {pause_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn drain_that_timed_out_still_stops_the_node() {
    let nodes: [_; 2] = Deployment::default().start_nodes().await;
    nodes.iter().for_each(|node| node.cut_off_store());
    assert!(nodes[0].connect().call("TIERKV DRAIN").await.ends_with("the drain continues"));
    nodes.iter().for_each(|node| node.backend.set_client_faults([]));
    timeout(Duration::from_secs(120), nodes[0].server.wait_for_drain_request()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn drain_closes_a_connection_after_a_short_request_without_delaying_its_reply() {
    for command in ["INCR key", "GET key"] {
        let mut deployment = Deployment::default();
        deployment.engine_config.commit_interval = Duration::ZERO.into();
        let [node] = deployment.start_nodes().await;
        let (mut client, start_time) = (node.connect_to_port(Port::Proxy), Instant::now());
        client.call("SET key 0").await;
        let run_commands = async {
            while client.0.write_all(&encode_commands(&[command])).await.is_ok()
                && timeout(Duration::from_millis(90), client.receive()).await.unwrap() != CLOSED
            {
                sleep(Duration::from_millis(30)).await;
            }
            assert!(start_time.elapsed() < Duration::from_millis(2500), "{command}");
        };
        tokio::join!(biased; run_commands, node.server.drain());
    }
}

/// A retransmission or a descheduled thread interrupts the sending of a pipeline.
#[tokio::test(start_paused = true)]
async fn drain_does_not_take_a_pause_inside_a_pipeline_for_its_end() {
    let part = encode_commands(&[format!("INCR {:06000}", 0)]);
    for pause in [250, 700].map(Duration::from_millis) {
        let node = start_single_node(ServerConfig::default()).await;
        let mut client = node.connect_to_port(Port::Proxy);
        client.call("SET key 1").await;
        let run_pipelines = async {
            loop {
                let _ = client.0.write_all(&part).await;
                sleep(pause).await;
                let _ = client.0.write_all(&part).await;
                let replies = client.receive_replies(2).await;
                if replies[1] == CLOSED {
                    return replies;
                }
            }
        };
        let (replies, ()) = tokio::join!(biased; run_pipelines, node.server.drain());
        assert_eq!(replies, [CLOSED; 2], "pauses of {pause:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn restart_of_a_peer_closes_no_connection() {
    let deployment = Deployment::default();
    let [entry, _other, restarted] = deployment.start_nodes().await;
    sleep(Duration::from_secs(3)).await;
    restarted.cluster.shut_down().await;
    drop(restarted);
    let mut clients = Vec::from_iter((0..10).map(|_| entry.connect_to_port(Port::Proxy)));
    sleep(Duration::from_secs(5)).await;
    let _restarted = deployment.start_node(2).await;
    sleep(Duration::from_secs(90)).await;
    for client in &mut clients {
        assert_eq!(client.call("PING").await, "+PONG");
    }
}

#[tokio::test(start_paused = true)]
async fn drain_waits_for_an_open_transaction_or_watch_for_a_bounded_time() {
    let config = ServerConfig::default();
    let node = start_single_node(config.clone()).await;
    let [mut client, mut watcher, mut idle] = [(); 3].map(|()| node.connect_to_port(Port::Proxy));
    client.check_pipeline(&[("MULTI", "+OK"), ("DECR {a}1", "+QUEUED")]).await;
    assert_eq!(watcher.call("WATCH key").await, "+OK");
    assert_eq!(idle.call("MULTI").await, "+OK");
    let (server, start_time) = (node.server.clone(), Instant::now());
    tokio::spawn(async move { server.drain().await });
    sleep(config.drain_timeout + Duration::from_millis(500)).await;
    client.check_pipeline(&[("INCR {a}2", "+QUEUED"), ("EXEC", "*[:-1 :1]")]).await;
    watcher.check_pipeline(&[("MULTI", "+OK"), ("INCR key", "+QUEUED"), ("EXEC", "*[:1]")]).await;
    for connection in [&mut client, &mut watcher, &mut idle] {
        assert_eq!(connection.receive().await, CLOSED);
    }
    assert!(start_time.elapsed() <= config.drain_timeout + 2 * config.write_timeout.get());
}
