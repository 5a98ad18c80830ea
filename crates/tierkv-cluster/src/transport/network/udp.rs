//! The production network: UDP, with one thread for the peer socket, and TCP on the same port.

use std::io;
use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, ready};

use futures::future::BoxFuture;
use tierkv_runtime::{Env, Executor, Task, TaskClass};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

use super::peer_socket::PeerSocket;
use super::{Network, PeerStream, Socket};

/// Room for the burst of announcements when a whole cluster starts. The kernel may grant less.
const RECEIVE_BUFFER_BYTES: usize = 4 << 20;
const LISTEN_BACKLOG: i32 = 4096;

fn bind_socket(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = UdpSocket::bind(address)?;
    socket.set_nonblocking(true)?;
    rustix::net::sockopt::set_socket_recv_buffer_size(&socket, RECEIVE_BUFFER_BYTES)?;
    // The kernel reports twice the size that it granted.
    let granted_bytes = rustix::net::sockopt::socket_recv_buffer_size(&socket)? / 2;
    if granted_bytes < RECEIVE_BUFFER_BYTES && address.port() != 0 {
        tracing::warn!(
            granted_bytes,
            "a large cluster can overflow the peer socket; set the sysctl net.core.rmem_max to \
             {RECEIVE_BUFFER_BYTES}"
        );
    }
    Ok(socket)
}

/// Two sockets with one address exclude each other in one network namespace of one running kernel. A
/// namespace keeps its inode number while it has a socket.
fn identify_socket(socket: &UdpSocket) -> io::Result<u64> {
    let boot_id = std::fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
    let namespace_inode = std::fs::metadata("/proc/self/ns/net")?.ino();
    let description = format!("{boot_id} {namespace_inode} {}", socket.local_addr()?);
    Ok(xxhash_rust::xxh3::xxh3_64(description.as_bytes()))
}

fn prepare_stream(stream: tokio::net::TcpStream) -> io::Result<PeerStream> {
    stream.set_nodelay(true)?;
    Ok(Box::new(stream))
}

pub(super) fn send_datagram(socket: &UdpSocket, destination: SocketAddr, datagram: &[u8]) {
    if let Err(error) = socket.send_to(datagram, destination) {
        static FAILURE_COUNT: AtomicU64 = AtomicU64::new(0);
        let failure_count = FAILURE_COUNT.fetch_add(1, Ordering::Relaxed) + 1;
        if failure_count.is_power_of_two() {
            tracing::warn!(%destination, %error, failure_count, "cannot send a peer message");
        }
    }
}

/// Registered for reading only: with write interest, every sent datagram would wake the poller.
pub(super) struct ReadPolledSocket(AsyncFd<UdpSocket>);

impl ReadPolledSocket {
    pub fn register(socket: UdpSocket) -> io::Result<Self> {
        // SAFETY: the `AsyncFd` owns the socket, whose descriptor is never replaced or closed early.
        Ok(Self(unsafe { AsyncFd::register_with_interest(socket, Interest::READABLE) }?))
    }
}

impl Socket for ReadPolledSocket {
    fn send(&self, destination: SocketAddr, datagram: &[u8]) {
        send_datagram(self.0.get_ref(), destination, datagram);
    }

    fn try_receive(&self, buffer: &mut [u8]) -> Option<(usize, SocketAddr)> {
        self.0.get_ref().recv_from(buffer).ok()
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
    fn spawn(&self, _class: TaskClass, future: BoxFuture<'static, ()>) {
        self.0.spawn(future);
    }
}

pub struct UdpNetwork {
    peer_socket: Arc<PeerSocket>,
    local_address: SocketAddr,
    peer_thread: Env,
    /// The lock is fair, which spreads the streams over the threads that accept.
    stream_listener: Option<tokio::sync::Mutex<TcpListener>>,
    _stop_on_drop: oneshot::Sender<()>,
}

impl UdpNetwork {
    /// Binds the peer socket, and starts the thread that answers heartbeats.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = bind_socket(address)?;
        let (stop_on_drop, stopped) = oneshot::channel();
        let (result_sender, result) = std::sync::mpsc::channel();
        std::thread::Builder::new().name("tierkv-peer".into()).spawn(move || {
            tierkv_runtime::set_thread_class(tierkv_runtime::ThreadClass::Peer);
            match Builder::new_current_thread().enable_all().build() {
                Ok(runtime) => runtime.block_on(async {
                    let _ = result_sender.send(Ok(Handle::current()));
                    let _ = stopped.await;
                }),
                Err(error) => drop(result_sender.send(Err(error))),
            }
        })?;
        let handle = result.recv().map_err(io::Error::other)??;
        Ok(Self {
            local_address: socket.local_addr()?,
            peer_socket: Arc::new(PeerSocket::new(socket)),
            peer_thread: Env::with_executor(Arc::new(PeerThread(handle))),
            stream_listener: None,
            _stop_on_drop: stop_on_drop,
        })
    }

    /// Also listens for peer links on the TCP port of the same address.
    pub fn listen_for_streams(mut self) -> io::Result<Self> {
        let listener = TcpListener::bind(self.local_address)?;
        listener.set_nonblocking(true)?;
        rustix::net::listen(&listener, LISTEN_BACKLOG)?;
        self.stream_listener = Some(listener.into());
        Ok(self)
    }

    pub fn get_local_address(&self) -> SocketAddr {
        self.local_address
    }
}

impl Network for UdpNetwork {
    fn get_peer_socket(&self) -> Arc<dyn Socket> {
        self.peer_socket.clone()
    }

    fn share_peer_socket(&self) -> Option<Arc<dyn Socket>> {
        Some(self.peer_socket.create_worker_handle()?)
    }

    fn get_socket_id(&self) -> Option<u64> {
        identify_socket(&self.peer_socket.socket).ok()
    }

    fn identify_unused_address(&self, address: SocketAddr) -> Option<u64> {
        identify_socket(&UdpSocket::bind(address).ok()?).ok()
    }

    fn open_socket(&self) -> io::Result<Arc<dyn Socket>> {
        let socket = bind_socket(SocketAddr::new(self.local_address.ip(), 0))?;
        Ok(Arc::new(ReadPolledSocket::register(socket)?))
    }

    fn connect_stream(&self, address: SocketAddr) -> BoxFuture<'_, io::Result<PeerStream>> {
        Box::pin(async move { prepare_stream(tokio::net::TcpStream::connect(address).await?) })
    }

    fn accept_stream(&self) -> BoxFuture<'_, io::Result<PeerStream>> {
        Box::pin(async move {
            let Some(listener) = &self.stream_listener else { return std::future::pending().await };
            let listener = listener.lock().await;
            let registered = tokio::net::TcpListener::from_std(listener.try_clone()?)?;
            prepare_stream(registered.accept().await?.0)
        })
    }

    fn spawn_peer_service(&self, _env: &Env, service: BoxFuture<'static, ()>) -> Task<()> {
        self.peer_thread.spawn(TaskClass::Current, service)
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use futures::FutureExt;

    use super::*;

    #[test]
    fn socket_id_is_available_only_after_its_socket_is_closed() {
        let bind = || UdpNetwork::bind(([127, 0, 0, 9], 0).into()).unwrap();
        let (node, tool) = (bind(), bind());
        let (address, socket_id) = (node.get_local_address(), node.get_socket_id().unwrap());
        assert_ne!(tool.get_socket_id(), Some(socket_id));
        assert_eq!(tool.identify_unused_address(address), None);
        drop(node);
        assert_eq!(tool.identify_unused_address(address), Some(socket_id));
    }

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
