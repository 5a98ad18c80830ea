//! Server settings.

use std::sync::Arc;
use std::time::Duration;

use tierkv_runtime::LiveSetting;

use crate::security::{AuditFile, Users};

#[derive(Clone, Debug)]
pub struct ServerConfig {
    /// Bounds `SCAN`, `DBSIZE` and `ERASURE`. The engine bounds point reads.
    pub read_timeout: LiveSetting<Duration>,
    /// A write that is not committed in this time gets `INDETERMINATE`.
    pub write_timeout: LiveSetting<Duration>,
    /// How long a request waits for its namespace to get an owner before it gets `TRYAGAIN`.
    pub hold_timeout: LiveSetting<Duration>,
    /// The time for the TLS handshake, and again for `AUTH`.
    pub authentication_timeout: Duration,
    /// Closes a connection that makes no progress in a partial request or in reading its replies.
    pub client_timeout: Duration,
    /// How long [`Server::drain`](crate::Server::drain) first keeps accepting connections and
    /// answering `MOVED`. Some clients reload the topology on no other event.
    pub shutdown_delay: LiveSetting<Duration>,
    /// How long [`Server::drain`](crate::Server::drain) then keeps taking requests on busy connections.
    pub drain_timeout: Duration,
    /// Enables `FLUSHALL` and `FLUSHDB`. It is off because one command then deletes all keys of the
    /// cluster, irreversibly. Turn it on for test clusters. See `journal/safe-defaults.md`.
    pub allow_flush: bool,
    /// Lets the non-cluster endpoint run deletes, `MSET` and `MULTI` slot by slot, for users without a
    /// setting of their own. It is off because that is not atomic. Turn it on for programs that use `MULTI`
    /// only to batch unrelated keys. See `journal/endpoint.md`.
    pub split_transactions: bool,
    /// Allows writes on the direct port, for users without a setting of their own, which saves each write
    /// one hop. It is off because cluster clients reorder redirected writes. Turn it on for programs that
    /// never have two unanswered commands of one key. See `journal/write-routing.md`.
    pub direct_writes: bool,
    /// The `host:port` of this node's endpoint, which the refusals of the direct port name.
    pub endpoint_address: String,
    /// The host and port of the only shard that [`Port::Shard`](crate::Port::Shard) lists.
    pub shard_address: (String, u16),
    /// The memory of all connections' buffers.
    pub client_buffer_bytes: usize,
    pub max_connections: LiveSetting<usize>,
    /// The file descriptors that client connections may take. It lowers `max_connections`.
    pub max_client_descriptors: usize,
    /// The percentage of a thread that serves reads in which writes with a lasting backlog may start.
    pub backfill_percent: LiveSetting<usize>,
    pub slowlog_threshold: LiveSetting<Duration>,
    pub users: Users,
    pub audit_file: Option<Arc<AuditFile>>,
    /// The names and values that `CONFIG GET` reports. They must not hold secrets.
    pub settings: Vec<(String, String)>,
}

impl ServerConfig {
    pub fn get_connection_limit(&self) -> usize {
        self.max_connections.get().min(self.max_client_descriptors)
    }
}

impl Default for ServerConfig {
    fn default() -> Self {
        Self {
            read_timeout: Duration::from_millis(1500).into(),
            write_timeout: Duration::from_secs(3).into(),
            hold_timeout: Duration::from_millis(1400).into(),
            authentication_timeout: Duration::from_secs(10),
            client_timeout: Duration::from_secs(30),
            shutdown_delay: Duration::from_secs(5).into(),
            drain_timeout: Duration::from_secs(2),
            allow_flush: false,
            split_transactions: false,
            direct_writes: false,
            endpoint_address: "127.0.0.1:10000".into(),
            shard_address: ("127.0.0.1".into(), 11000),
            client_buffer_bytes: 512 << 20,
            max_connections: 10_000.into(),
            max_client_descriptors: usize::MAX,
            backfill_percent: 6.into(),
            slowlog_threshold: Duration::from_millis(250).into(),
            users: Users::default(),
            audit_file: None,
            settings: Vec::new(),
        }
    }
}
