//! Returns clients to a restarted node, because a load balancer moves no established connection.
//!
//! Only connections that arrived while a peer was stopped are closed, and only while this node has
//! more than its share. See `journal/entry-balance.md`.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::task::Waker;
use std::time::Duration;

use futures::task::AtomicWaker;
use tierkv_cluster::{NodeInfo, NodeState};
use tokio::time::{Instant, sleep};

use crate::server::Server;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The time in which a load balancer notices that a node is ready.
const HEALTH_CHECK_DELAY: Duration = Duration::from_secs(10);
const REBALANCE_DURATION: Duration = Duration::from_secs(60);
/// A node keeps this multiple of the mean.
const MAX_LOAD_RATIO: f64 = 1.1;
/// Each check closes one of this many excess connections.
const EXCESS_DIVISOR: usize = 4;

#[derive(Default)]
struct CloseRequest {
    is_set: AtomicBool,
    waker: AtomicWaker,
}

/// The connections whose commands this node forwards.
#[derive(Default)]
pub(crate) struct EntryConnections {
    /// By sequence number. A connection that was asked to close is absent.
    requests: BTreeMap<u64, Arc<CloseRequest>>,
    next_number: u64,
}

/// One connection's element of [`EntryConnections`].
pub(crate) struct EntryRegistration {
    server: Arc<Server>,
    number: u64,
    request: Arc<CloseRequest>,
}

impl Server {
    fn update_entry_connections<T>(&self, update: impl FnOnce(&mut EntryConnections) -> T) -> T {
        let mut connections = self.entry_connections.lock();
        let result = update(&mut connections);
        self.cluster.get_client_support().set_entry_connection_count(connections.requests.len());
        result
    }
}

impl EntryRegistration {
    pub fn new(server: Arc<Server>) -> Self {
        let request = Arc::<CloseRequest>::default();
        let number = server.update_entry_connections(|connections| {
            let number = connections.next_number;
            connections.requests.insert(number, request.clone());
            connections.next_number += 1;
            number
        });
        Self { server, number, request }
    }

    /// `waker` is woken when [`Self::is_close_requested`] becomes true.
    pub fn register_waker(&self, waker: &Waker) {
        self.request.waker.register(waker);
    }

    /// Returns whether the connection should close once it has no command, transaction or watch.
    #[inline]
    pub fn is_close_requested(&self) -> bool {
        self.request.is_set.load(Ordering::Acquire)
    }
}

impl Drop for EntryRegistration {
    fn drop(&mut self) {
        self.server.update_entry_connections(|all| all.requests.remove(&self.number));
    }
}

/// A planned stop of one peer.
struct Restart {
    /// The number of the first connection that the stop may have displaced.
    first_number: u64,
    /// The same for the first connection that the load balancer could have given the peer again.
    end_number: u64,
    /// Present once the peer has returned.
    rebalance_time: Option<Instant>,
}

/// Lists the peers that share this node's load balancer: those of its zone, if that has any.
fn list_balanced_peers(server: &Server) -> Vec<NodeInfo> {
    let (local, mut peers): (Vec<_>, Vec<_>) =
        server.cluster.get_topology().nodes.into_iter().partition(|node| node.is_local);
    let is_in_zone = |peer: &NodeInfo| peer.zone == local[0].zone;
    if peers.iter().any(is_in_zone) {
        peers.retain(is_in_zone);
    }
    peers
}

/// Peers without connections are not behind the load balancer, unless they have just returned.
fn count_excess(local_count: usize, peer_counts: &[usize], returned_count: usize) -> usize {
    let idle_count = peer_counts.iter().filter(|count| **count == 0).count();
    let node_count = 1 + peer_counts.len() - idle_count.saturating_sub(returned_count);
    let mean = (local_count + peer_counts.iter().sum::<usize>()) as f64 / node_count as f64;
    local_count.saturating_sub((mean * MAX_LOAD_RATIO).max(mean.ceil()) as usize)
}

async fn close_excess_connections(server: &Server, peers: &[NodeInfo], restarts: &[&Restart]) {
    let node_ids = Vec::from_iter(peers.iter().map(|peer| &*peer.node_id));
    let counts = server.cluster.get_client_support().fetch_entry_connection_counts(&node_ids).await;
    server.update_entry_connections(|EntryConnections { requests, .. }| {
        let count = count_excess(requests.len(), &counts, restarts.len()).div_ceil(EXCESS_DIVISOR);
        let is_displaced = |number: &u64, _: &mut _| {
            restarts
                .iter()
                .any(|restart| (restart.first_number..restart.end_number).contains(number))
        };
        for (_, request) in requests.extract_if(.., is_displaced).take(count) {
            request.is_set.store(true, Ordering::Release);
            request.waker.wake();
        }
    });
}

pub(crate) async fn balance_entry_connections(server: Weak<Server>) {
    let (mut restarts, mut next_number) = (BTreeMap::<String, Restart>::new(), 0);
    loop {
        sleep(CHECK_INTERVAL).await;
        let Some(server) = server.upgrade() else { return };
        let (peers, now) = (list_balanced_peers(&server), Instant::now());
        let first_number =
            std::mem::replace(&mut next_number, server.entry_connections.lock().next_number);
        for peer in &peers {
            if matches!(peer.state, NodeState::Draining | NodeState::Stopped) {
                let restart = Restart { first_number, end_number: 0, rebalance_time: None };
                restarts.entry(peer.node_id.clone()).or_insert(restart).rebalance_time = None;
            } else if let Some(restart) = restarts.get_mut(&peer.node_id).filter(|_| peer.is_live)
                && now < *restart.rebalance_time.get_or_insert(now + HEALTH_CHECK_DELAY)
            {
                restart.end_number = next_number;
            }
        }
        restarts.retain(|node_id, restart| {
            restart.rebalance_time.is_none_or(|time| now < time + REBALANCE_DURATION)
                && peers.iter().any(|peer| peer.node_id == *node_id)
        });
        let is_due = |restart: &&Restart| restart.rebalance_time.is_some_and(|time| now >= time);
        let due_restarts = Vec::from_iter(restarts.values().filter(is_due));
        if !due_restarts.is_empty() {
            close_excess_connections(&server, &peers, &due_restarts).await;
        }
    }
}
