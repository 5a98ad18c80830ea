//! What a connection needs from the source of its requests. Only the byte stream is required.

use tierkv_cluster::RoundTicket;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::Instant;

/// The client's end of the connection. It only advances in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum PeerState {
    Open,
    /// The client has closed the connection, or only its sending half.
    Closed,
    /// The client receives no replies.
    Reset,
}

#[derive(Clone, Copy)]
pub(crate) struct SocketState {
    pub peer_state: PeerState,
    /// When the kernel last received data.
    pub last_data_time: Instant,
}

pub(crate) trait Transport {
    type Stream: AsyncRead + AsyncWrite + Unpin;

    fn get_stream(&mut self) -> &mut Self::Stream;

    /// Asks the kernel for the state of the socket, with one system call.
    fn probe_socket(&self) -> Option<SocketState> {
        None
    }

    /// Returns a ticket that was issued after all input that has been read had arrived.
    fn get_input_ticket(&self) -> Option<RoundTicket> {
        None
    }

    /// Lets the thread send replies and exchange peer messages before a batch that starts at `now`.
    fn prepare_batch(&self, _now: Instant) {}

    /// If a batch needed a confirmation, the next input starts a round before it is parsed.
    fn record_batch(&self, _needs_confirmation: bool) {}
}

/// A stream that is not a socket of the event loop.
pub(crate) struct PlainTransport<S>(pub S);

impl<S: AsyncRead + AsyncWrite + Unpin> Transport for PlainTransport<S> {
    type Stream = S;

    fn get_stream(&mut self) -> &mut S {
        &mut self.0
    }
}
