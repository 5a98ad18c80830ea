//! The injected network between nodes: datagrams, and byte streams for peer links.

mod memory;
mod memory_stream;
mod peer_socket;
mod udp;

use std::any::Any;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures::future::BoxFuture;
use tierkv_runtime::{Env, Task, TaskClass};
use tokio::io::{AsyncRead, AsyncWrite};

pub use self::memory::{MemoryNetwork, NetworkFaults};
pub use self::udp::UdpNetwork;

/// Datagrams may be lost, duplicated, reordered or damaged.
pub trait Socket: Send + Sync {
    /// Sends without blocking. A failure is a lost datagram.
    fn send(&self, destination: SocketAddr, datagram: &[u8]);

    /// Returns the length and source of a datagram that has already arrived. Any thread may call it.
    fn try_receive(&self, buffer: &mut [u8]) -> Option<(usize, SocketAddr)>;

    /// Returns the length and source of the next datagram. Only one task may call it.
    fn poll_receive(
        &self,
        context: &mut Context<'_>,
        buffer: &mut [u8],
    ) -> Poll<(usize, SocketAddr)>;
}

pub trait ByteStream: Any + AsyncRead + AsyncWrite + Send + Unpin {}
impl<S: Any + AsyncRead + AsyncWrite + Send + Unpin> ByteStream for S {}

/// A reliable connection between two nodes, which the runtime that created it polls.
pub type PeerStream = Box<dyn ByteStream>;

/// One node's access to the network.
pub trait Network: Send + Sync {
    /// Returns the socket that is bound to the node's peer address.
    fn get_peer_socket(&self) -> Arc<dyn Socket>;

    /// Returns a second handle of the peer socket, which the caller's runtime polls, unless one exists.
    /// Each datagram reaches one of the two.
    fn share_peer_socket(&self) -> Option<Arc<dyn Socket>>;

    /// Returns an ID that an earlier process had only if it has closed its peer socket, and so has
    /// exited (V2). `None` if the network cannot tell.
    fn get_socket_id(&self) -> Option<u64>;

    /// Returns the socket ID that a process would get at `address`, if that is local and unused.
    fn identify_unused_address(&self, address: SocketAddr) -> Option<u64>;

    /// Opens a socket on a free port, which the caller's runtime polls.
    fn open_socket(&self) -> io::Result<Arc<dyn Socket>>;

    /// Connects to the node whose peer address is `address`. The caller bounds the wait.
    fn connect_stream(&self, address: SocketAddr) -> BoxFuture<'_, io::Result<PeerStream>>;

    /// Returns the next inbound stream. Concurrent callers get streams in turn.
    fn accept_stream(&self) -> BoxFuture<'_, io::Result<PeerStream>>;

    /// Runs the task that serves the peer socket where commits and compaction cannot delay it.
    fn spawn_peer_service(&self, env: &Env, service: BoxFuture<'static, ()>) -> Task<()> {
        env.spawn(TaskClass::Control, service)
    }
}
