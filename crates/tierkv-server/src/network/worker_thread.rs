//! Serves the connections that are assigned to one event loop.

use std::io;
use std::net::{SocketAddr, TcpStream};
use std::os::fd::AsRawFd;
use std::rc::Rc;
use std::sync::Arc;

use tierkv_runtime::EventLoops;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::{mpsc, oneshot};
use tokio::task::spawn_local;
use tokio_rustls::TlsAcceptor;

use super::IoBackend;
use super::ring::Ring;
use super::ring_stream::RingStream;
use super::tcp_state::{PeerMonitor, read_connect_time, read_socket_state};
use crate::connection::{SendMode, Transport};
use crate::server::ConnectionPermit;
use crate::{Server, Worker};

struct Assignment {
    stream: TcpStream,
    peer_address: SocketAddr,
    _permit: ConnectionPermit,
    _load_token: Arc<()>,
}

pub(super) struct WorkerThread {
    /// The connection limit bounds this channel.
    assignments: mpsc::UnboundedSender<Assignment>,
    /// Each connection holds a clone.
    load_token: Arc<()>,
}

impl WorkerThread {
    pub async fn start(
        loops: &EventLoops,
        index: usize,
        server: Arc<Server>,
        tls_acceptor: Option<TlsAcceptor>,
        io_backend: IoBackend,
    ) -> io::Result<Self> {
        let (assignments, receiver) = mpsc::unbounded_channel();
        let (result_sender, result_receiver) = oneshot::channel();
        loops.spawn_pinned(index, async move || match server.create_worker().await {
            Err(error) => drop(result_sender.send(Err(error))),
            Ok(worker) => {
                drop(result_sender.send(Ok(())));
                serve_assignments(receiver, worker, tls_acceptor, io_backend).await;
            }
        });
        let result: io::Result<()> = result_receiver.await.map_err(io::Error::other)?;
        result.map(|()| Self { assignments, load_token: Arc::new(()) })
    }

    pub fn get_connection_count(&self) -> usize {
        Arc::strong_count(&self.load_token) - 1
    }

    pub fn assign_connection(
        &self,
        stream: TcpStream,
        peer_address: SocketAddr,
        permit: ConnectionPermit,
    ) {
        let load_token = self.load_token.clone();
        let assignment =
            Assignment { stream, peer_address, _permit: permit, _load_token: load_token };
        // The thread outlives this sender unless it panicked.
        let _ = self.assignments.send(assignment);
    }
}

async fn serve_assignments(
    mut receiver: mpsc::UnboundedReceiver<Assignment>,
    worker: Arc<Worker>,
    tls_acceptor: Option<TlsAcceptor>,
    io_backend: IoBackend,
) {
    let ring = match io_backend {
        IoBackend::Epoll => None,
        IoBackend::IoUring => Ring::start(&worker.server.client_memory)
            .inspect_err(|error| tracing::info!(%error, "io_uring is unavailable; using epoll"))
            .ok(),
    };
    let peer_monitor = PeerMonitor::start();
    while let Some(assignment) = receiver.recv().await {
        spawn_local(serve_assignment(
            assignment,
            worker.clone(),
            tls_acceptor.clone(),
            ring.clone(),
            peer_monitor.clone(),
        ));
    }
}

async fn serve_assignment(
    assignment: Assignment,
    worker: Arc<Worker>,
    tls_acceptor: Option<TlsAcceptor>,
    ring: Option<Rc<Ring>>,
    peer_monitor: Rc<PeerMonitor>,
) {
    let Assignment { stream, peer_address, _permit, _load_token } = assignment;
    let descriptor = stream.as_raw_fd();
    // SAFETY: the stream is closed in the poll in which this function returns, or later.
    let _registration = unsafe { peer_monitor.register_socket(descriptor) };
    let transport = Transport {
        peer_address: peer_address.to_string(),
        send_mode: if ring.is_some() { SendMode::Immediate } else { SendMode::Batched },
        connect_time: read_connect_time(descriptor),
        probe_socket: Box::new(move || read_socket_state(descriptor)),
    };
    if let Some(ring) = ring {
        serve_stream(RingStream::new(ring, stream), transport, worker, tls_acceptor).await;
    } else if let Ok(stream) = tokio::net::TcpStream::from_std(stream) {
        serve_stream(stream, transport, worker, tls_acceptor).await;
    }
}

async fn serve_stream(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    transport: Transport,
    worker: Arc<Worker>,
    tls_acceptor: Option<TlsAcceptor>,
) {
    let Some(tls_acceptor) = tls_acceptor else {
        return worker.run_connection(stream, transport).await;
    };
    let timeout = worker.server.config.authentication_timeout;
    // Boxed, so that connections without TLS do not carry its state.
    Box::pin(async {
        let handshake = tokio::time::timeout(timeout, tls_acceptor.accept(stream));
        match handshake.await.unwrap_or_else(|elapsed| Err(elapsed.into())) {
            Ok(stream) => worker.run_connection(stream, transport).await,
            Err(error) => {
                worker.metrics.lock().counters.tls_handshake_failures_total += 1;
                tracing::debug!(peer_address = transport.peer_address, %error, "TLS handshake failed");
            }
        }
    })
    .await;
}
