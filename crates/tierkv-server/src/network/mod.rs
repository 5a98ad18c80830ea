//! Sockets and worker threads. The simulation bypasses this module.

mod coalescing;
mod driver;
mod handshake;
mod link_backend;
mod poller;
mod ring;
mod socket;
mod socket_stream;
mod tcp_state;
mod tls_records;
mod worker_thread;

use std::io::{self, Write};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use socket2::{Domain, Socket, Type};
use tierkv_runtime::EventLoops;
use tokio::net::{TcpListener, TcpStream};
use tokio_util::task::AbortOnDropHandle;

use self::worker_thread::WorkerThread;
use crate::monitoring::serve_http;
use crate::security::{SharedAcceptor, TlsConfig, TlsError, Users};
use crate::server::CONNECTION_LIMIT_REPLY;
use crate::{Port, Server};

const LISTEN_BACKLOG: i32 = 4096;

/// How worker threads wait for sockets. See journal/network-io.md.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum IoBackend {
    /// Costs 5 to 20% more CPU time on a busy thread. Choose it where policy discourages io_uring.
    Epoll,
    /// Falls back to epoll on hosts that do not offer it.
    #[default]
    IoUring,
}

#[derive(Clone, Debug)]
pub struct NetworkConfig {
    pub listen: SocketAddr,
    /// The address of the non-cluster endpoint.
    pub proxy_listen: SocketAddr,
    /// The address of [`Port::Shard`], if that is open.
    pub shard_listen: Option<SocketAddr>,
    /// The address of `/metrics`, `/healthz` and `/readyz`.
    pub http_listen: SocketAddr,
    pub thread_count: usize,
    pub io_backend: IoBackend,
    pub tls: Option<TlsConfig>,
    /// Permits a `listen` address beyond loopback without users or client certificates. It is off
    /// because whoever reaches the port then has the admin role. Turn it on only where the network
    /// admits trusted clients alone. See `journal/safe-defaults.md`.
    pub allow_unauthenticated: bool,
}

impl Default for NetworkConfig {
    /// One thread, and free ports on loopback.
    fn default() -> Self {
        let free_port = SocketAddr::from(([127, 0, 0, 1], 0));
        Self {
            listen: free_port,
            proxy_listen: free_port,
            shard_listen: None,
            http_listen: free_port,
            thread_count: 1,
            io_backend: IoBackend::default(),
            tls: None,
            allow_unauthenticated: false,
        }
    }
}

impl NetworkConfig {
    /// Refuses a configuration that would let any host on the network read and write the data.
    pub fn check_exposure(&self, users: &Users) -> Result<(), NetworkError> {
        let is_authenticated = users.is_authentication_required()
            || self.tls.as_ref().is_some_and(|tls| tls.client_ca_file.is_some());
        let is_exposed = |address: &SocketAddr| !address.ip().to_canonical().is_loopback();
        match [self.listen, self.proxy_listen].into_iter().chain(self.shard_listen).find(is_exposed)
        {
            Some(address) if !is_authenticated && !self.allow_unauthenticated => {
                Err(NetworkError::Unauthenticated { address })
            }
            _ => Ok(()),
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum NetworkError {
    #[error(
        "refusing to listen on {address} without authentication: set --password-file, \
         --users-file or --tls-client-ca, or waive this check with --allow-unauthenticated"
    )]
    Unauthenticated { address: SocketAddr },
    #[error("cannot listen on {address}: {source}")]
    Bind { address: SocketAddr, source: io::Error },
    #[error("cannot start the worker threads: {0}")]
    Start(#[from] io::Error),
    #[error(transparent)]
    Tls(#[from] TlsError),
}

/// Bound sockets. Binding is separate from serving, so that a node with an unusable configuration
/// fails before it joins the cluster. Until it serves, connections are refused: in the kernel's
/// backlog their requests would wait with no timeout.
pub struct Listeners {
    config: NetworkConfig,
    tls_acceptor: Option<SharedAcceptor>,
    client_socket: Socket,
    proxy_socket: Socket,
    shard_socket: Option<Socket>,
    http_socket: Socket,
}

/// Accepts connections until it is dropped. They are served until the event loops stop.
pub struct RunningNetwork {
    _tasks: Vec<AbortOnDropHandle<()>>,
    _loops: Arc<EventLoops>,
}

impl Listeners {
    pub fn bind(mut config: NetworkConfig, users: &Users) -> Result<Self, NetworkError> {
        config.check_exposure(users)?;
        tierkv_cluster::seed_random_generator();
        let tls_acceptor = config
            .tls
            .as_ref()
            .map(TlsConfig::create_acceptor)
            .transpose()?
            .map(SharedAcceptor::new);
        let client_socket = bind_socket(&mut config.listen)?;
        let proxy_socket = bind_socket(&mut config.proxy_listen)?;
        let shard_socket = config.shard_listen.as_mut().map(bind_socket).transpose()?;
        let http_socket = bind_socket(&mut config.http_listen)?;
        Ok(Self { config, tls_acceptor, client_socket, proxy_socket, shard_socket, http_socket })
    }

    pub fn get_tls_acceptor(&self) -> Option<SharedAcceptor> {
        self.tls_acceptor.clone()
    }

    pub fn get_client_address(&self) -> SocketAddr {
        self.config.listen
    }

    pub fn get_proxy_address(&self) -> SocketAddr {
        self.config.proxy_listen
    }

    pub fn get_http_address(&self) -> SocketAddr {
        self.config.http_listen
    }

    /// Serves connections on `loops`. Accepting and HTTP run on the caller's runtime.
    pub async fn start(
        self,
        server: Arc<Server>,
        loops: Arc<EventLoops>,
    ) -> Result<RunningNetwork, NetworkError> {
        let mut threads = Vec::new();
        for index in 0..loops.get_loop_count() {
            let (server, tls_acceptor) = (server.clone(), self.tls_acceptor.clone());
            threads.push(
                WorkerThread::start(&loops, index, server, tls_acceptor, self.config.io_backend)
                    .await?,
            );
        }
        let client_listener = start_listening(self.client_socket, self.config.listen)?;
        let proxy_listener = start_listening(self.proxy_socket, self.config.proxy_listen)?;
        let shard_listener = (self.shard_socket.zip(self.config.shard_listen))
            .map(|(socket, address)| start_listening(socket, address))
            .transpose()?;
        let http_listener = start_listening(self.http_socket, self.config.http_listen)?;
        let threads = Arc::<[_]>::from(threads);
        let distribute = |port, listener| {
            distribute_connections(port, listener, server.clone(), threads.clone())
        };
        let shard_task =
            shard_listener.map(|listener| tokio::spawn(distribute(Port::Shard, listener)));
        let tasks = [
            tokio::spawn(distribute(Port::Cluster, client_listener)),
            tokio::spawn(distribute(Port::Proxy, proxy_listener)),
            tokio::spawn(serve_http(http_listener, server)),
        ];
        let tasks = tasks.into_iter().chain(shard_task).map(AbortOnDropHandle::new);
        Ok(RunningNetwork { _tasks: tasks.collect(), _loops: loops })
    }
}

/// Binds `address`, and replaces a port of 0 in it with the assigned port.
fn bind_socket(address: &mut SocketAddr) -> Result<Socket, NetworkError> {
    let requested_address = *address;
    let mut bind = || {
        let socket = Socket::new(Domain::for_address(requested_address), Type::STREAM, None)?;
        socket.set_reuse_address(true)?;
        socket.set_nonblocking(true)?;
        // Accepted sockets inherit these two options.
        socket.set_tcp_nodelay(true)?;
        socket.set_tcp_keepalive(&tcp_state::KEEPALIVE)?;
        socket.bind(&requested_address.into())?;
        *address = socket.local_addr()?.as_socket().unwrap_or(requested_address);
        Ok(socket)
    };
    bind().map_err(|source| NetworkError::Bind { address: requested_address, source })
}

fn start_listening(socket: Socket, address: SocketAddr) -> Result<TcpListener, NetworkError> {
    (socket.listen(LISTEN_BACKLOG).and_then(|()| TcpListener::from_std(socket.into())))
        .map_err(|source| NetworkError::Bind { address, source })
}

/// Accepts the next connection, outlasting errors such as a shortage of file descriptors.
pub(crate) async fn accept_connection(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    retry_accept(|| listener.accept()).await
}

async fn retry_accept<T, F: Future<Output = io::Result<T>>>(mut accept: impl FnMut() -> F) -> T {
    const RETRY_DELAY: Duration = Duration::from_millis(100);
    loop {
        match accept().await {
            Ok(connection) => return connection,
            // The error concerns one queued connection, and has removed it.
            Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(RETRY_DELAY).await;
            }
        }
    }
}

/// Gives each connection to the thread that has the fewest. `SO_REUSEPORT` would hash them, which
/// balances the few long-lived connections of a client pool badly.
async fn distribute_connections(
    port: Port,
    listener: TcpListener,
    server: Arc<Server>,
    threads: Arc<[WorkerThread]>,
) {
    while let Some((stream, peer_address)) =
        server.draining.run_until_cancelled(accept_connection(&listener)).await
    {
        let Ok(mut stream) = stream.into_std() else { continue };
        let Some(permit) = server.admit_connection() else {
            // The send buffer of a new socket is empty, so this neither blocks nor is cut short.
            let _ = stream.write_all(CONNECTION_LIMIT_REPLY);
            continue;
        };
        if let Some(thread) = threads.iter().min_by_key(|thread| thread.get_connection_count()) {
            thread.assign_connection(port, stream, peer_address, permit);
        }
    }
    // Clients now fail to connect at once, while the threads finish the existing connections.
    drop(listener);
    std::future::pending().await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn accept_is_delayed_after_a_resource_error_but_not_after_an_aborted_connection() {
        for (kind, is_delay_expected) in
            [(io::ErrorKind::ConnectionAborted, false), (io::ErrorKind::OutOfMemory, true)]
        {
            let mut results = [Err(kind.into()), Ok(())].into_iter();
            let start_time = tokio::time::Instant::now();
            retry_accept(|| std::future::ready(results.next().unwrap())).await;
            assert_eq!(!start_time.elapsed().is_zero(), is_delay_expected, "{kind}");
        }
    }
}
