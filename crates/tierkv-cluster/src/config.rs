//! The settings of one node's part in the cluster.

use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::time::Duration;

use tierkv_runtime::LiveSetting;

use crate::error::ClusterError;

/// The longest node ID or zone name, in bytes.
pub const MAX_NAME_BYTES: usize = 64;
/// The longest advertised address: a DNS name, a colon and a port.
pub const MAX_ADDRESS_BYTES: usize = 259;
/// The default `witness_count`. A node has this many monitors, however many witnesses it uses.
pub(crate) const MAX_WITNESS_COUNT: usize = 3;
const MAX_CONFIRMATION_SPACING: Duration = Duration::from_millis(5);
const OUTAGE_READ_LIMITS: RangeInclusive<Duration> =
    Duration::from_secs(5)..=Duration::from_hours(7 * 24);

#[derive(Clone, Debug)]
pub struct ClusterConfig {
    /// ASCII letters, digits, `-`, `_` and `.`, starting with a letter or digit.
    pub node_id: String,
    /// The failure domain. Empty if there is only one.
    pub zone: String,
    /// The node only forwards: it is no owner, standby or witness. A few such nodes behind the load
    /// balancer put more rows in each message. It is off because their caches stay unused. Turn it on
    /// for extra nodes of a large cluster. See `journal/cluster-start.md`.
    pub entry_only: bool,
    /// The `host:port` that clients use. The node ID is bound to it.
    pub address: String,
    /// The `host:port` addresses that lead to the shard port. They are never gossiped, and none may be
    /// a node's `address`: a client with an older slot map would keep routing by that map.
    pub shard_addresses: Vec<String>,
    /// The address at which other nodes reach this node's peer socket.
    pub peer_address: SocketAddr,
    /// Identifies the cache directory's path and mount point; 0 if they are unknown. When it differs
    /// from the node's previous start, files may remain where no purge reaches them.
    pub cache_location: u64,
    /// Counts a superseded process as exited, so that a cluster whose machines all reboot or are
    /// replaced needs no operator. It is off because replaced processes that still run without the
    /// store can then serve stale values. Turn it on, on every node, where the platform ends a
    /// process before it reuses its node ID. See `journal/bugs/replaced-owner-serves-stale-reads.md`.
    pub presume_exit: bool,
    /// How long a process confirms cached reads after it last read its registration. `node forget`
    /// waits this long for a process without proof of exit. See `journal/forgetting-a-node.md`.
    pub outage_read_limit: Duration,
    pub heartbeat_interval: LiveSetting<Duration>,
    /// After this many unanswered heartbeats, other nodes are asked to probe the peer.
    pub missed_heartbeat_limit: u32,
    /// 3, or 2. With 2, a round needs one witness instead of two, which halves its messages. That
    /// is not the default because a failover then needs both witnesses, so it stops if one fails
    /// together with the owner. Choose 2 where three zones make that unlikely and CPU is scarce. See
    /// `journal/read-confirmation.md`.
    pub witness_count: usize,
    /// The time after which an unconfirmed read fails.
    pub confirmation_timeout: LiveSetting<Duration>,
    /// The time between the rounds of a worker at which reads arrive continuously. A longer one saves
    /// CPU time, and adds half of its length to the mean latency. See `journal/read-confirmation.md`.
    pub confirmation_spacing: Duration,
    /// The node makes the cluster's settings at least as strict as these.
    pub requested_settings: tierkv_format::StoredSettings,
    /// The number of namespaces that a node hands over, or receives, at the same time.
    pub concurrent_move_limit: usize,
    /// How long a planned move waits for pipelines that have started.
    pub pipeline_timeout: Duration,
    /// How long the target of a planned move warms its caches, at most.
    pub warm_up_timeout: Duration,
    /// How long a drain or a shutdown waits for successors.
    pub shutdown_timeout: LiveSetting<Duration>,
    /// How often standby caches are refreshed. `None` keeps no standby caches.
    pub standby_interval: Option<LiveSetting<Duration>>,
}

impl ClusterConfig {
    pub fn new(
        node_id: impl Into<String>,
        address: impl Into<String>,
        peer_address: SocketAddr,
    ) -> Self {
        Self {
            node_id: node_id.into(),
            zone: String::new(),
            entry_only: false,
            address: address.into(),
            shard_addresses: Vec::new(),
            peer_address,
            cache_location: 0,
            presume_exit: false,
            outage_read_limit: Duration::from_hours(2),
            heartbeat_interval: Duration::from_millis(100).into(),
            missed_heartbeat_limit: 3,
            witness_count: MAX_WITNESS_COUNT,
            confirmation_timeout: Duration::from_millis(1500).into(),
            confirmation_spacing: Duration::from_micros(500),
            requested_settings: Default::default(),
            concurrent_move_limit: 2,
            pipeline_timeout: Duration::from_secs(2),
            warm_up_timeout: Duration::from_secs(60),
            shutdown_timeout: Duration::from_secs(25).into(),
            standby_interval: Some(Duration::from_secs(30).into()),
        }
    }

    /// Checks the settings, as [`Cluster::start`](crate::Cluster::start) does.
    pub fn validate(&self) -> Result<(), ClusterError> {
        validate_name("node_id", &self.node_id)?;
        if !self.zone.is_empty() {
            validate_name("zone", &self.zone)?;
        }
        self.check_direct_address(&self.node_id, &self.address)?;
        let is_address_valid = self.address.len() <= MAX_ADDRESS_BYTES
            && self.address.bytes().all(|byte| byte.is_ascii_graphic())
            && split_address(&self.address).is_some();
        let problem = if !is_address_valid {
            format!("the advertised address {:?} is not HOST:PORT", self.address)
        } else if self.peer_address.ip().is_unspecified() || self.peer_address.port() == 0 {
            format!("other nodes cannot reach peer address {}; set --advertise", self.peer_address)
        } else if self.heartbeat_interval.get().is_zero() || self.missed_heartbeat_limit == 0 {
            "heartbeat_interval and missed_heartbeat_limit must be above zero".into()
        } else if !(2..=MAX_WITNESS_COUNT).contains(&self.witness_count) {
            format!("witness_count is {}, expected 2 or {MAX_WITNESS_COUNT}", self.witness_count)
        } else if self.confirmation_spacing > MAX_CONFIRMATION_SPACING {
            format!("confirmation_spacing must be at most {MAX_CONFIRMATION_SPACING:?}")
        } else if !OUTAGE_READ_LIMITS.contains(&self.outage_read_limit) {
            format!("outage_read_limit is {:?}, expected 5s to 7d", self.outage_read_limit)
        } else if self.concurrent_move_limit == 0 {
            "concurrent_move_limit must be above zero".into()
        } else if self.standby_interval.as_ref().is_some_and(|interval| interval.get().is_zero()) {
            "standby_interval must be above zero".into()
        } else {
            return Ok(());
        };
        Err(ClusterError::InvalidConfig(problem))
    }
}

/// Splits `host:port`, and removes the brackets of an IPv6 host.
pub(crate) fn split_address(address: &str) -> Option<(&str, u16)> {
    let (host, port) = address.rsplit_once(':')?;
    let host = host.trim_start_matches('[').trim_end_matches(']');
    (!host.is_empty()).then_some((host, port.parse().ok()?))
}

/// Checks a name that becomes part of object keys and of replies to clients.
pub(crate) fn validate_name(parameter: &str, name: &str) -> Result<(), ClusterError> {
    let is_valid = name.len() <= MAX_NAME_BYTES
        && name.starts_with(|first: char| first.is_ascii_alphanumeric())
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
    if is_valid {
        return Ok(());
    }
    Err(ClusterError::InvalidConfig(format!(
        "{parameter} {name:?} must be 1 to {MAX_NAME_BYTES} ASCII letters, digits, '-', '_' or '.', \
         and start with a letter or digit"
    )))
}
