//! What a connection knows about its socket, beyond the byte stream.

use tokio::time::Instant;

/// When a connection sends replies that are ready.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum SendMode {
    Immediate,
    /// After the other runnable connections have read their requests. Sends in a burst wake a client
    /// less often. A stream that batches sends itself does not need this.
    Batched,
}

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

/// Asks the kernel for the state of the socket, with one system call.
pub(crate) type SocketProbe = Box<dyn Fn() -> Option<SocketState> + Send>;

pub(crate) struct Transport {
    pub peer_address: String,
    pub send_mode: SendMode,
    /// When the handshake ended, which can be long before the connection was accepted.
    pub connect_time: Instant,
    pub probe_socket: SocketProbe,
}
