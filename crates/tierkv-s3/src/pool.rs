//! Replaces the connection pool when its connections stop answering.
//!
//! After the loss of a NAT table or a front end, idle connections look open, and each retry and hedge
//! would take another one of them.

use std::time::{Duration, Instant};

use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioTimer;

use crate::transfer::{CHUNK_BYTES, ConnectionExecutor, SlicedBody};

/// The time without any reply after which the pool is replaced. A read's last hedge comes later.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(150);
/// Bounds the handshakes that a slow store causes.
const MIN_REPLACEMENT_INTERVAL: Duration = Duration::from_secs(1);
/// A larger request body can take `SILENCE_TIMEOUT` on a healthy connection.
const MAX_MONITORED_BYTES: usize = 2 << 20;

type Connector = HttpsConnector<HttpConnector>;

pub(crate) struct ConnectionPool {
    connector: Connector,
    client: Client<Connector, SlicedBody>,
    /// When the first request after the last reply or replacement was sent.
    unanswered_since: Option<Instant>,
    earliest_replacement: Instant,
}

impl ConnectionPool {
    pub fn new(connector: Connector) -> Self {
        let client = create_client(&connector);
        Self { connector, client, unanswered_since: None, earliest_replacement: Instant::now() }
    }

    /// Returns the client for a request with a body of `byte_count` bytes. Running requests keep theirs.
    pub fn start_request(
        &mut self,
        byte_count: usize,
        now: Instant,
    ) -> Client<Connector, SlicedBody> {
        if now >= self.earliest_replacement
            && self.unanswered_since.take_if(|time| now - *time >= SILENCE_TIMEOUT).is_some()
        {
            tracing::debug!("replacing the idle connections to the store");
            self.client = create_client(&self.connector);
            self.earliest_replacement = now + MIN_REPLACEMENT_INTERVAL;
        }
        if byte_count <= MAX_MONITORED_BYTES {
            self.unanswered_since.get_or_insert(now);
        }
        self.client.clone()
    }

    pub fn record_reply(&mut self) {
        self.unanswered_since = None;
    }
}

fn create_client(connector: &Connector) -> Client<Connector, SlicedBody> {
    Client::builder(ConnectionExecutor)
        .http1_max_buf_size(CHUNK_BYTES)
        .pool_timer(TokioTimer::new())
        // Below the time after which servers close idle connections, which fails a racing request.
        .pool_idle_timeout(Duration::from_secs(15))
        .pool_max_idle_per_host(256)
        .build(connector.clone())
}
