//! Answers peers' confirmation rounds on a worker thread, which saves a switch to the peer thread.
//!
//! A worker takes datagrams from the peer socket, and forwards all others to the peer thread.

use std::future::poll_fn;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use tierkv_runtime::instrument::record_probe;

use crate::admission::Decision;
use crate::message::{Body, Confirm, MAX_DATAGRAM_BYTES, MessageVersion};
use crate::network::Socket;
use crate::node::Node;
use crate::rpc::Received;

/// Waits for datagrams on `socket`, which shares the peer socket.
pub(crate) async fn receive_peer_datagrams(node: Arc<Node>, socket: Arc<dyn Socket>) {
    let mut buffer = [0; MAX_DATAGRAM_BYTES];
    loop {
        tokio::task::coop::consume_budget().await;
        let (length, address) = poll_fn(|context| socket.poll_receive(context, &mut buffer)).await;
        handle_peer_datagram(&node, address, &buffer[..length]);
    }
}

pub(crate) fn handle_peer_datagram(node: &Node, address: SocketAddr, datagram: &[u8]) {
    let Some(message) = node.rpc.decode(address, datagram) else { return };
    match &message.body {
        Body::Confirm(round) if try_accept_round(node, &message, round) => {
            record_probe("cluster.round_answered_by_worker");
            node.rpc.reply(message.origin, Body::Votes(node.vote_on_round(round)));
        }
        _ => node.rpc.forward_to_peer_thread(message),
    }
}

/// Accepts `message` (V4), unless the peer thread would do more than answer it.
fn try_accept_round(node: &Node, message: &Received, round: &Confirm) -> bool {
    let Received { origin, sequence, .. } = message;
    let mut namespaces =
        round.entries.iter().filter_map(|entry| node.parse_namespace(entry.namespace));
    origin.sender.version != MessageVersion::Legacy
        && !origin.is_anonymous()
        && !node.is_stopped()
        && !node.is_reported_failed.load(Ordering::Relaxed)
        && node.is_known_to_peers.load(Ordering::Relaxed)
        && namespaces.all(|namespace| node.get_witness_state(namespace).has_read_head())
        && node.admission.lock().check_datagram(&origin.sender, origin.stream, *sequence)
            == Decision::Accepted
}
