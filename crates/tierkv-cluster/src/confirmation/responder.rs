//! Answers peers' confirmation rounds on a worker thread, which saves a switch to the peer thread.
//!
//! A worker takes datagrams from the peer socket, and forwards all others to the peer thread.

use std::future::poll_fn;
use std::net::SocketAddr;
use std::sync::Arc;

use tierkv_runtime::instrument::record_probe;

use crate::ownership::Ownership;
use crate::transport::{AdmissionDecision, Body, Confirm, MAX_DATAGRAM_BYTES, Received, Socket};

/// Waits for datagrams on `socket`, which shares the peer socket.
pub(super) async fn receive_peer_datagrams(ownership: Arc<Ownership>, socket: Arc<dyn Socket>) {
    let mut buffer = [0; MAX_DATAGRAM_BYTES];
    loop {
        tokio::task::coop::consume_budget().await;
        let (length, address) = poll_fn(|context| socket.poll_receive(context, &mut buffer)).await;
        handle_peer_datagram(&ownership, address, &buffer[..length]);
    }
}

pub(super) fn handle_peer_datagram(ownership: &Ownership, address: SocketAddr, datagram: &[u8]) {
    let Some(message) = ownership.transport.decode(address, datagram) else { return };
    match &message.body {
        Body::Confirm(round) if try_accept_round(ownership, &message, round) => {
            record_probe("cluster.round_answered_by_worker");
            ownership.transport.reply(message.origin, Body::Votes(ownership.vote_on_round(round)));
        }
        Body::ReadMarks(round) if try_accept_round(ownership, &message, round) => {
            ownership.transport.reply(message.origin, Body::Marks(ownership.report_marks(round)));
        }
        Body::Marks(_) | Body::Votes(_) if try_accept_datagram(ownership, &message) => {
            ownership.transport.deliver_reply(message.origin, message.body);
        }
        _ => ownership.transport.forward_to_peer_thread(message),
    }
}

/// Accepts `message` if it is new and from an admitted process, unless the peer thread would do more than answer it.
fn try_accept_round(ownership: &Ownership, message: &Received, round: &Confirm) -> bool {
    let mut namespaces =
        round.entries.iter().filter_map(|entry| ownership.node.parse_namespace(entry.namespace));
    namespaces.all(|namespace| ownership.has_read_head(namespace))
        && try_accept_datagram(ownership, message)
}

fn try_accept_datagram(ownership: &Ownership, message: &Received) -> bool {
    !message.origin.is_anonymous()
        && !ownership.membership.is_stopped()
        && !ownership.membership.is_reported_failed()
        && matches!(
            ownership.membership.check_datagram(message),
            AdmissionDecision::Accepted { .. }
        )
}
