//! How a draining node closes busy connections.

use std::time::Duration;

use tierkv_server::{Port, ServerConfig};
use tokio::io::AsyncWriteExt;
use tokio::time::sleep;

use crate::client::{CLOSED, encode_commands};
use crate::harness::start_single_node;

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
                    let _ = client.0.write_all(&encode_commands(&["INCR key"])).await;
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
