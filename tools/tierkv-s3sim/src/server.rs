//! The listener and its connections.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Runtime;
use tokio::sync::Notify;

use crate::bucket::Buckets;
use crate::faults::Faults;
use crate::latency::LatencyProfile;
use crate::service::{Outcome, Service, handle_request};
use crate::statistics::Statistics;

const LISTEN_BACKLOG: u32 = 8192;
/// A connection keeps its read buffer while it is idle, and hyper's default lets that grow to 400 KiB.
const MAX_CONNECTION_BUFFER_LENGTH: usize = 64 << 10;
const FILE_THREAD_COUNT: usize = 64;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// The options of `tierkv s3sim`.
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// Address to listen on. The stand-in has no authentication
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:9900")]
    pub listen: String,
    /// Directory that holds the buckets
    #[arg(long)]
    pub dir: PathBuf,
    /// Latency of each request
    #[arg(long, value_enum, default_value_t = LatencyProfile::None)]
    pub latency: LatencyProfile,
    /// Seed for latency and fault decisions
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    // Off by default because the disk's flush time would distort the latency profile. Turn it on to
    // test power loss on the stand-in's own machine. See journal/s3-stand-in.md.
    /// Sync each write to disk, so that objects also survive a power loss
    #[arg(long)]
    pub fsync: bool,
    // Off by default because S3's ETags are MD5s by default. Turn it on for benchmarks: it saves a
    // third of the stand-in's CPU time under heavy writes. See journal/event-loops.md.
    /// Give uploads random ETags instead of their MD5, as S3 does under SSE-KMS
    #[arg(long)]
    pub opaque_etags: bool,
}

impl Args {
    /// Returns options for a test: a free loopback port and no latency.
    pub fn for_directory(directory: impl Into<PathBuf>) -> Self {
        let (listen, latency) = ("127.0.0.1:0".to_owned(), LatencyProfile::None);
        Self { listen, dir: directory.into(), latency, seed: 0, fsync: false, opaque_etags: false }
    }
}

/// A running stand-in with its own threads. Dropping it closes all connections.
pub struct Server {
    address: SocketAddr,
    runtime: Option<Runtime>,
}

impl Server {
    pub fn start(args: &Args) -> io::Result<Self> {
        let buckets = Buckets::open(&args.dir, args.fsync).map_err(|error| {
            io::Error::other(format!("cannot open directory {}: {error}", args.dir.display()))
        })?;
        let faults = Faults::new(args.latency, args.seed);
        let service = Arc::new(Service {
            buckets,
            faults,
            has_opaque_etags: args.opaque_etags,
            statistics: Statistics::default(),
        });
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .thread_name("s3sim")
            .max_blocking_threads(FILE_THREAD_COUNT)
            .enable_all()
            .build()?;
        let handle = runtime.handle().clone();
        let mut server = Self { address: ([0; 4], 0).into(), runtime: Some(runtime) };
        let _context = handle.enter();
        let listener = bind_listener(&args.listen).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot listen on {}: {error}", args.listen))
        })?;
        server.address = listener.local_addr()?;
        handle.spawn(accept_connections(listener, move |stream| {
            serve_connection(stream, service.clone())
        }));
        Ok(server)
    }

    pub fn get_address(&self) -> SocketAddr {
        self.address
    }

    /// Returns the URL to give to S3 clients.
    pub fn get_endpoint(&self) -> String {
        format!("http://{}", self.address)
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        // A runtime cannot be dropped inside another one, and the directory lock must be free on return.
        let runtime = self.runtime.take();
        let _ = std::thread::spawn(move || drop(runtime)).join();
    }
}

/// Serves until the process ends. Objects survive its termination by any signal.
pub fn run(args: &Args) -> io::Result<()> {
    let server = Server::start(args)?;
    println!("s3sim is listening on {}", server.get_endpoint());
    loop {
        std::thread::park();
    }
}

pub(crate) fn bind_listener(address: &str) -> io::Result<TcpListener> {
    let address = std::net::ToSocketAddrs::to_socket_addrs(address)?.next();
    let address = address.ok_or(io::ErrorKind::AddrNotAvailable)?;
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    // Accepted sockets inherit both options.
    socket.set_nodelay(true)?;
    socket.set_keepalive(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

pub(crate) async fn accept_connections<F: Future<Output = ()> + Send + 'static>(
    listener: TcpListener,
    serve_stream: impl Fn(TcpStream) -> F,
) {
    loop {
        match listener.accept().await {
            Ok((stream, _)) => drop(tokio::spawn(serve_stream(stream))),
            Err(error) => {
                eprintln!("s3sim cannot accept a connection: {error}");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

async fn serve_connection(mut stream: TcpStream, service: Arc<Service>) {
    let hang = Notify::new();
    let handler = service_fn(|request| async {
        match handle_request(service.clone(), request).await {
            Outcome::Reply(mut response) => {
                // The date that hyper caches does not follow a clock that steps back.
                let date = httpdate::fmt_http_date(std::time::SystemTime::now());
                crate::response::set_header(&mut response, "date", date);
                Ok(response)
            }
            Outcome::Close => Err(io::Error::other("lost_ack")),
            Outcome::Hang => {
                hang.notify_one();
                std::future::pending().await
            }
        }
    });
    // With `half_close`, a request is not cancelled by a disconnect that follows its last byte.
    let mut builder = http1::Builder::new();
    builder.half_close(true).max_buf_size(MAX_CONNECTION_BUFFER_LENGTH);
    let connection = builder.serve_connection(TokioIo::new(&mut stream), handler);
    tokio::select! {
        _ = connection => return,
        () = hang.notified() => {}
    }
    // The HTTP state and its buffers are freed here: a hung request costs a socket and a task.
    service.statistics.hung_requests.fetch_add(1, Relaxed);
    while stream.readable().await.is_ok() {
        let result = stream.try_read(&mut [0; 64 << 10]);
        match result {
            Ok(1..) => tokio::task::coop::consume_budget().await,
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            _ => break,
        }
    }
    service.statistics.hung_requests.fetch_sub(1, Relaxed);
}
