//! The production network: UDP, with one thread for the peer socket.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use futures::future::BoxFuture;
use tierkv_runtime::{Env, Executor, Placement, Task};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

use super::{Network, Socket};

/// Room for the burst of announcements when a whole cluster starts. The kernel may grant less.
const RECEIVE_BUFFER_BYTES: usize = 4 << 20;

/// Registered for reading only: with write interest, every sent datagram would wake the poller.
struct ReadPolledSocket(AsyncFd<UdpSocket>);

impl ReadPolledSocket {
    fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = UdpSocket::bind(address)?;
        socket.set_nonblocking(true)?;
        rustix::net::sockopt::set_socket_recv_buffer_size(&socket, RECEIVE_BUFFER_BYTES)?;
        // SAFETY: the `AsyncFd` owns the socket, whose descriptor is never replaced or closed early.
        Ok(Self(unsafe { AsyncFd::register_with_interest(socket, Interest::READABLE) }?))
    }
}

impl Socket for ReadPolledSocket {
    fn send(&self, destination: SocketAddr, datagram: &[u8]) {
        if let Err(error) = self.0.get_ref().send_to(datagram, destination) {
            tracing::debug!(%destination, %error, "cannot send a peer message");
        }
    }

    fn poll_receive(
        &self,
        context: &mut Context<'_>,
        buffer: &mut [u8],
    ) -> Poll<(usize, SocketAddr)> {
        loop {
            // Readiness fails only while the runtime shuts down.
            let Ok(mut readiness) = ready!(self.0.poll_read_ready(context)) else {
                return Poll::Pending;
            };
            match readiness.try_io(|socket| socket.get_ref().recv_from(buffer)) {
                Ok(Ok(received)) => return Poll::Ready(received),
                Ok(Err(error)) => {
                    tracing::debug!(%error, "cannot receive a peer message");
                    context.waker().wake_by_ref();
                    return Poll::Pending;
                }
                Err(_would_block) => {}
            }
        }
    }
}

struct PeerThread(Handle);

impl Executor for PeerThread {
    fn spawn(&self, _placement: Placement, future: BoxFuture<'static, ()>) {
        self.0.spawn(future);
    }
}

pub struct UdpNetwork {
    peer_socket: Arc<ReadPolledSocket>,
    local_address: SocketAddr,
    peer_thread: Env,
    _stop_on_drop: oneshot::Sender<()>,
}

impl UdpNetwork {
    /// Binds the peer socket, and starts the thread that answers heartbeats and confirmations.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let (stop_on_drop, stopped) = oneshot::channel();
        let (result_sender, result) = std::sync::mpsc::channel();
        std::thread::Builder::new().name("tierkv-peer".into()).spawn(move || {
            tierkv_runtime::set_thread_class(tierkv_runtime::ThreadClass::Peer);
            match Builder::new_current_thread().enable_all().build() {
                Ok(runtime) => runtime.block_on(async {
                    let socket = ReadPolledSocket::bind(address);
                    let _ = result_sender.send(socket.map(|socket| (socket, Handle::current())));
                    let _ = stopped.await;
                }),
                Err(error) => drop(result_sender.send(Err(error))),
            }
        })?;
        let (socket, handle) = result.recv().map_err(io::Error::other)??;
        Ok(Self {
            local_address: socket.0.get_ref().local_addr()?,
            peer_socket: Arc::new(socket),
            peer_thread: Env::with_executor(Arc::new(PeerThread(handle))),
            _stop_on_drop: stop_on_drop,
        })
    }

    pub fn get_local_address(&self) -> SocketAddr {
        self.local_address
    }
}

impl Network for UdpNetwork {
    fn get_peer_socket(&self) -> Arc<dyn Socket> {
        self.peer_socket.clone()
    }

    fn open_socket(&self) -> io::Result<Arc<dyn Socket>> {
        Ok(Arc::new(ReadPolledSocket::bind(SocketAddr::new(self.local_address.ip(), 0))?))
    }

    fn spawn_peer_service(&self, _env: &Env, service: BoxFuture<'static, ()>) -> Task<()> {
        self.peer_thread.spawn(Placement::Current, service)
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn peer_thread_answers_a_worker_socket() {
        let network = UdpNetwork::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let error = UdpNetwork::bind(network.get_local_address()).err().unwrap();
        assert_eq!(error.kind(), io::ErrorKind::AddrInUse);

        let peer_socket = network.get_peer_socket();
        let send_thread_name = async move {
            let (_, source) =
                poll_fn(|context| peer_socket.poll_receive(context, &mut [0; 8])).await;
            peer_socket.send(source, std::thread::current().name().unwrap().as_bytes());
        };
        let _service = network.spawn_peer_service(&Env::for_test(1), send_thread_name.boxed());
        let (socket, mut buffer) = (network.open_socket().unwrap(), [0; 32]);
        socket.send(network.get_local_address(), b"request");
        let (length, _) = poll_fn(|context| socket.poll_receive(context, &mut buffer)).await;
        assert_eq!(&buffer[..length], b"tierkv-peer");
    }
}
