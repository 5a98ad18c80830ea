//! Serves the connections that are assigned to one event loop.

use std::cell::RefCell;
use std::io;
use std::net::{SocketAddr, TcpStream};
use std::os::fd::AsRawFd;
use std::rc::Rc;
use std::sync::Arc;

use tierkv_runtime::EventLoops;
use tokio::sync::{mpsc, oneshot};
use tokio::task::spawn_local;

use super::IoBackend;
use super::driver::SocketDriver;
use super::handshake::Handshaker;
use super::socket_stream::{SocketStream, SocketTransport};
use super::tcp_state::{PeerMonitor, read_connect_time};
use crate::security::SharedAcceptor;
use crate::server::ConnectionPermit;
use crate::{Port, Server, Worker};

struct Assignment {
    port: Port,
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
        tls_acceptor: Option<SharedAcceptor>,
        io_backend: IoBackend,
    ) -> io::Result<Self> {
        let (assignments, receiver) = mpsc::unbounded_channel();
        let (result_sender, result_receiver) = oneshot::channel();
        loops.spawn_pinned(index, async move || {
            // The socket driver's task runs the links.
            let worker = server.build_worker(|_, _| async {});
            match worker.and_then(|worker| ThreadState::start(worker, tls_acceptor, io_backend)) {
                Err(error) => drop(result_sender.send(Err(error))),
                Ok(state) => {
                    drop(result_sender.send(Ok(())));
                    state.serve_assignments(receiver).await;
                }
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
        port: Port,
        stream: TcpStream,
        peer_address: SocketAddr,
        permit: ConnectionPermit,
    ) {
        let load_token = self.load_token.clone();
        let assignment =
            Assignment { port, stream, peer_address, _permit: permit, _load_token: load_token };
        // The thread outlives this sender unless it panicked.
        let _ = self.assignments.send(assignment);
    }
}

/// What the connections of one thread share.
struct ThreadState {
    worker: Arc<Worker>,
    driver: Rc<RefCell<SocketDriver>>,
    peer_monitor: Rc<PeerMonitor>,
    handshaker: Option<Handshaker>,
}

impl ThreadState {
    fn start(
        worker: Arc<Worker>,
        tls_acceptor: Option<SharedAcceptor>,
        io_backend: IoBackend,
    ) -> io::Result<Rc<Self>> {
        let driver = SocketDriver::start(worker.clone(), io_backend)?;
        let handshaker = tls_acceptor.map(Handshaker::start).transpose()?;
        Ok(Rc::new(Self { worker, driver, peer_monitor: PeerMonitor::start(), handshaker }))
    }

    async fn serve_assignments(self: Rc<Self>, mut receiver: mpsc::UnboundedReceiver<Assignment>) {
        while let Some(assignment) = receiver.recv().await {
            let state = self.clone();
            spawn_local(async move {
                let Assignment { port, stream, peer_address, _permit, _load_token } = assignment;
                if let Err(error) = state.serve_socket(port, stream, peer_address.to_string()).await
                {
                    tracing::debug!(%peer_address, %error, "cannot establish a connection");
                }
            });
        }
    }

    async fn serve_socket(
        &self,
        port: Port,
        stream: TcpStream,
        peer_address: String,
    ) -> io::Result<()> {
        let (worker, connect_time) = (&self.worker, read_connect_time(stream.as_raw_fd()));
        let register_socket = |stream: TcpStream| {
            // SAFETY: the stream is closed in the poll in which this function returns, or later.
            let registration =
                unsafe { self.peer_monitor.clone().register_socket(stream.as_raw_fd()) };
            SocketStream::new(self.driver.clone(), stream).map(|stream| (stream, registration))
        };
        let Some(handshaker) = &self.handshaker else {
            let (stream, _registration) = register_socket(stream)?;
            worker.run_connection(port, SocketTransport(stream), peer_address, connect_time).await;
            return Ok(());
        };
        // Boxed, so that connections without TLS do not carry its state.
        Box::pin(async {
            let timeout = worker.server.config.authentication_timeout;
            let handshake = tokio::time::timeout(timeout, handshaker.run_handshake(stream)).await;
            let (stream, session, records) = (handshake
                .unwrap_or_else(|elapsed| Err(elapsed.into())))
            .inspect_err(|_| worker.metrics.lock().counters.tls_handshake_failures_total += 1)?;
            let (mut stream, _registration) = register_socket(stream)?;
            stream.records = Some(records);
            let stream = handshaker.attach_session(stream, session).await?;
            worker.run_connection(port, SocketTransport(stream), peer_address, connect_time).await;
            Ok(())
        })
        .await
    }
}
