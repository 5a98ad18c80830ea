//! The connections of entry nodes after the restart of a peer.

use std::time::Duration;

use tierkv_server::Port;
use tokio::time::{sleep, timeout};

use crate::client::{CLOSED, Client};
use crate::harness::{Deployment, Node};

fn open_connections(node: &Node, count: usize) -> Vec<Client> {
    (0..count).map(|_| node.connect_to_port(Port::Proxy)).collect()
}

async fn count_closed(clients: &mut [Client]) -> usize {
    let mut closed_count = 0;
    for client in clients {
        let reply = timeout(Duration::from_millis(1), client.receive()).await;
        closed_count += usize::from(reply.is_ok_and(|reply| reply == CLOSED));
    }
    closed_count
}

/// The first node has `earlier_count` connections before the restart, and gets ten and one with a
/// watch during it. Returns how many of the ten are closed.
async fn restart_peer(earlier_count: usize) -> usize {
    let deployment = Deployment::default();
    let [first, second, restarted] = deployment.start_nodes().await;
    let mut earlier_clients = open_connections(&first, earlier_count);
    let mut other_clients = open_connections(&second, 11);
    sleep(Duration::from_secs(3)).await;
    restarted.cluster.shut_down().await;
    drop(restarted);
    let mut watcher = first.connect_to_port(Port::Proxy);
    assert_eq!(watcher.call("WATCH key").await, "+OK");
    let mut displaced_clients = open_connections(&first, 10);
    sleep(Duration::from_secs(20)).await;
    assert_eq!(count_closed(&mut displaced_clients).await, 0);

    let restarted = deployment.start_node(2).await;
    let count_connections = |node: &Node| node.server.get_statistics().connections;
    let total_count = count_connections(&first);
    for _ in 0..300 {
        let closed_count = total_count - count_connections(&first) - count_connections(&restarted);
        other_clients.extend(open_connections(&restarted, closed_count));
        sleep(Duration::from_millis(100)).await;
    }
    assert_eq!(watcher.call("PING").await, "+PONG");
    assert_eq!(count_closed(&mut earlier_clients).await, 0);
    count_closed(&mut displaced_clients).await
}

#[tokio::test(start_paused = true)]
async fn displaced_connections_close_until_the_node_has_its_share() {
    // 19, 11 and 0 become 11, 11 and 8.
    assert_eq!(restart_peer(8).await, 8);
}

#[tokio::test(start_paused = true)]
async fn earlier_connections_stay_open_on_an_overloaded_node() {
    assert_eq!(restart_peer(100).await, 10);
}
