//! What a connection needs from the source of its requests. Only the byte stream is required.

use std::time::Duration;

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
    pub path: PathState,
}

/// What TCP knows of the network path to a client. The default has neither delay nor loss.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct PathState {
    pub min_round_trip_time: Duration,
    /// It is smoothed, and includes the client's delay of acknowledgements.
    pub round_trip_time: Duration,
    pub retransmission_timeout: Duration,
    /// When the kernel last transmitted output, for which the client's window must have had room.
    pub last_send_time: Option<Instant>,
    /// The segments that this end has sent again.
    pub retransmission_count: u32,
    /// The segments that have arrived before an earlier one.
    pub out_of_order_count: u32,
    /// The kernel holds such a segment now.
    pub has_missing_segment: bool,
    /// An upper bound on the output that has been transmitted at least once.
    pub sent_bytes: u64,
    pub acknowledged_bytes: u64,
    /// The input that has arrived in order, read or not.
    pub received_bytes: u64,
    /// It includes output that the stream has taken and not transmitted.
    pub has_unacknowledged_output: bool,
    /// The output waits for the client to read.
    pub is_window_closed: bool,
}

pub(crate) trait Transport {
    type Stream: AsyncRead + AsyncWrite + Unpin;

    fn get_stream(&mut self) -> &mut Self::Stream;

    /// Asks the kernel for the state of the socket.
    fn probe_socket(&self) -> Option<SocketState> {
        None
    }

    /// Acknowledges the input now, so that a client that waits for this sends its next segment.
    fn acknowledge_input(&self) {}

    /// Sends a byte that the client's kernel must acknowledge and that its application never sees.
    /// Returns false if the stream has none.
    fn try_send_probe(&self) -> bool {
        false
    }

    /// Returns the part of the client buffers that holds input which the stream has not delivered yet.
    #[inline]
    fn get_input_size_bytes(&self) -> usize {
        0
    }

    /// Returns whether the stream holds input that it cannot return until more arrives.
    fn has_partial_record(&self) -> bool {
        false
    }

    /// Returns a ticket that was issued after all input that has been read had arrived.
    fn get_input_ticket(&self) -> Option<RoundTicket> {
        None
    }

    /// Takes all of `buffer` for sending, without a copy. If it returns false, use the stream.
    fn try_send_buffer(&self, _buffer: &mut Vec<u8>) -> bool {
        false
    }

    /// Reports that the batch of `now` left the connection waiting for a commit. The transport may
    /// then deliver further input at short intervals, until [`Self::stop_coalescing`].
    fn allow_coalescing(&self, _now: Instant) {}

    fn stop_coalescing(&self) {}

    /// Returns how long coalescing may have delayed the latest input.
    fn get_coalescing_delay(&self) -> Duration {
        Duration::ZERO
    }

    /// Makes the input that coalescing has delayed readable now.
    fn receive_coalesced_input(&self) {}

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
