//! Replaces the connection pool when its connections stop answering.
//!
//! After the loss of a NAT table or a front end, idle connections look open, and each retry and hedge
//! would take another one of them.

use std::time::{Duration, Instant};

use hyper_util::client::legacy::Client;
use hyper_util::rt::TokioTimer;

use crate::connector::Connector;
use crate::transfer::{CHUNK_BYTES, ConnectionExecutor, SlicedBody};

/// The time without any reply after which the pool is replaced. A read's last hedge comes later.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(150);
/// Bounds the handshakes that a slow store causes.
const MIN_REPLACEMENT_INTERVAL: Duration = Duration::from_secs(1);
/// A larger request body can take `SILENCE_TIMEOUT` on a healthy connection.
const MAX_MONITORED_BYTES: usize = 2 << 20;

pub(crate) struct ConnectionPool {
    connector: Connector,
    client: Client<Connector, SlicedBody>,
    /// When the first request after the last reply or replacement took an idle connection.
    unanswered_since: Option<Instant>,
    earliest_replacement: Instant,
    /// The number of replacements so far.
    generation: u64,
    /// An estimate for `client`: each reply adds a connection, and each request takes one.
    idle_count: usize,
}

impl ConnectionPool {
    pub fn new(connector: Connector) -> Self {
        let client = create_client(&connector);
        Self {
            connector,
            client,
            unanswered_since: None,
            earliest_replacement: Instant::now(),
            generation: 0,
            idle_count: 0,
        }
    }

    /// Returns the client for a request with a body of `byte_count` bytes, and its generation.
    /// Running requests keep theirs.
    pub fn start_request(
        &mut self,
        byte_count: usize,
        now: Instant,
    ) -> (Client<Connector, SlicedBody>, u64) {
        // Without an idle connection, the request opens a new one anyway. A replacement would then
        // only discard the busy ones, and a store that accepts connections slowly would never recover.
        if self.idle_count > 0
            && now >= self.earliest_replacement
            && self.unanswered_since.take_if(|time| now - *time >= SILENCE_TIMEOUT).is_some()
            && !self.connector.is_opening_slow()
        {
            tracing::debug!("replacing the idle connections to the store");
            self.client = create_client(&self.connector);
            self.earliest_replacement = now + MIN_REPLACEMENT_INTERVAL;
            (self.generation, self.idle_count) = (self.generation + 1, 0);
        }
        if self.idle_count > 0 && byte_count <= MAX_MONITORED_BYTES {
            self.unanswered_since.get_or_insert(now);
        }
        self.idle_count = self.idle_count.saturating_sub(1);
        (self.client.clone(), self.generation)
    }

    pub fn record_reply(&mut self, generation: u64) {
        self.idle_count += usize::from(generation == self.generation);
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::client::create_connector;

    #[test]
    fn only_silent_idle_connections_cause_a_replacement() {
        let mut pool = ConnectionPool::new(Connector::new(create_connector(false).unwrap()));
        let start_time = Instant::now();
        let send = |pool: &mut ConnectionPool, second| {
            pool.start_request(0, start_time + Duration::from_secs(second)).1
        };
        assert_eq!([0, 1, 2, 3].map(|second| send(&mut pool, second)), [0; 4]);
        (0..4).for_each(|_| pool.record_reply(0));
        assert_eq!([4, 5].map(|second| send(&mut pool, second)), [0, 1]);
        pool.record_reply(0);
        assert_eq!([6, 7, 8].map(|second| send(&mut pool, second)), [1; 3]);
    }
}
