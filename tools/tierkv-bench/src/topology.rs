//! The slot map of a cluster, and the thread that keeps it current.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use parking_lot::Mutex;

use crate::client::{Client, Credentials, Reply, resolve_address};
use crate::endpoints::list_ready_endpoints;

pub const SLOT_COUNT: usize = 16384;
const REFRESH_INTERVAL: Duration = Duration::from_secs(2);
const MIN_REFRESH_INTERVAL: Duration = Duration::from_millis(100);
const REFRESH_TIMEOUT: Duration = Duration::from_millis(300);

static CRC16: crc::Crc<u16, crc::Table<16>> =
    crc::Crc::<u16, crc::Table<16>>::new(&crc::CRC_16_XMODEM);

/// Returns the slot of a hash tag, which is also the slot of a key that has no hash tag.
#[inline]
pub fn get_tag_slot(tag: &[u8]) -> u16 {
    CRC16.checksum(tag) % SLOT_COUNT as u16
}

#[derive(Clone, Debug, PartialEq)]
pub struct Topology {
    /// The nodes that own at least one slot.
    pub nodes: Vec<SocketAddr>,
    /// For each slot, the index of its owner in `nodes`.
    pub owners: Vec<u16>,
    /// Each of `nodes` serves every slot.
    pub has_endpoints: bool,
}

impl Topology {
    /// Asks the node at `address`. A server without cluster support owns every slot.
    pub fn fetch(
        address: SocketAddr,
        credentials: &Credentials,
        timeout: Duration,
    ) -> anyhow::Result<Self> {
        let reply = Client::connect(address, credentials, timeout)
            .and_then(|mut client| client.execute(&["CLUSTER", "SLOTS"]))
            .with_context(|| format!("cannot query {address}"))?;
        match reply {
            Reply::Array(ranges) => Self::parse(address, &ranges),
            Reply::Error(message) if message.starts_with("ERR") => {
                Ok(Self::from_endpoints(vec![address]))
            }
            Reply::Error(message) => bail!("{address} refused CLUSTER SLOTS: {message}"),
            _ => bail!("{address} sent a CLUSTER SLOTS reply that is not an array"),
        }
    }

    pub(crate) fn from_endpoints(nodes: Vec<SocketAddr>) -> Self {
        let owners = (0..nodes.len() as u16).cycle().take(SLOT_COUNT).collect();
        Self { nodes, owners, has_endpoints: true }
    }

    fn parse(source: SocketAddr, ranges: &[Reply]) -> anyhow::Result<Self> {
        let mut topology =
            Self { nodes: Vec::new(), owners: vec![u16::MAX; SLOT_COUNT], has_endpoints: false };
        for range in ranges {
            let (first, last, host, port) = parse_range(range)
                .with_context(|| format!("{source} sent a malformed slot range"))?;
            let address = resolve_owner(source, host, port)?;
            let index =
                topology.nodes.iter().position(|&node| node == address).unwrap_or_else(|| {
                    topology.nodes.push(address);
                    topology.nodes.len() - 1
                });
            let slots = topology.owners.get_mut(first..=last);
            slots
                .with_context(|| format!("{source} listed invalid slots {first}-{last}"))?
                .fill(index as u16);
        }
        if let Some(slot) = topology.owners.iter().position(|&owner| owner == u16::MAX) {
            bail!("{source} lists no owner for slot {slot}");
        }
        Ok(topology)
    }

    /// Waits until the server has set up the connection of `client`, which is not to be timed.
    pub(crate) fn prepare_client(&self, client: &mut Client) -> std::io::Result<()> {
        match self.has_endpoints {
            true => client.execute(&["PING"]).map(drop),
            false => client.declare_direct_routing(),
        }
    }

    pub fn get_owner(&self, slot: u16) -> SocketAddr {
        self.nodes[usize::from(self.owners[usize::from(slot)])]
    }
}

fn parse_range(range: &Reply) -> Option<(usize, usize, &str, u16)> {
    let Reply::Array(fields) = range else { return None };
    let [Reply::Integer(first), Reply::Integer(last), Reply::Array(owner), ..] = &fields[..] else {
        return None;
    };
    let [host, Reply::Integer(port), ..] = &owner[..] else { return None };
    Some((
        usize::try_from(*first).ok()?,
        usize::try_from(*last).ok()?,
        host.as_text()?,
        u16::try_from(*port).ok()?,
    ))
}

/// An empty `host` means the host of `source`.
fn resolve_owner(source: SocketAddr, host: &str, port: u16) -> anyhow::Result<SocketAddr> {
    match host.trim_matches(['[', ']']).parse() {
        Ok(ip) => Ok(SocketAddr::new(ip, port)),
        Err(_) if host.is_empty() => Ok(SocketAddr::new(source.ip(), port)),
        Err(_) => resolve_address(&format!("{host}:{port}")),
    }
}

/// Returns the target of the error `MOVED slot host:port` that `source` sent.
pub fn parse_redirect(source: SocketAddr, message: &[u8]) -> Option<SocketAddr> {
    let target = std::str::from_utf8(message.strip_prefix(b"MOVED ")?).ok()?.split(' ').nth(1)?;
    let (host, port) = target.rsplit_once(':')?;
    resolve_owner(source, host, port.parse().ok()?).ok()
}

/// The latest topology. A background thread refreshes it, so that a dead node never blocks a caller.
pub struct TopologyWatcher {
    current: Mutex<Arc<Topology>>,
    version: AtomicU64,
    is_refresh_requested: AtomicBool,
}

impl TopologyWatcher {
    /// Fetches the topology from the first of `seeds` that replies. If that is an endpoint, all of them
    /// are used. The thread ends when the watcher is dropped.
    pub fn start(seeds: &[SocketAddr], credentials: &Credentials) -> anyhow::Result<Arc<Self>> {
        let mut topology = Err(anyhow::anyhow!("no address was given"));
        for &seed in seeds {
            topology =
                topology.or_else(|_| Topology::fetch(seed, credentials, Duration::from_secs(5)));
        }
        let watcher = Arc::new(Self::new(match topology? {
            Topology { has_endpoints: true, .. } => Topology::from_endpoints(seeds.to_vec()),
            topology => topology,
        }));
        let (weak, mut candidates, credentials) =
            (Arc::downgrade(&watcher), seeds.to_vec(), credentials.clone());
        std::thread::Builder::new().name("topology".into()).spawn(move || {
            let mut refreshed_at = Instant::now();
            while let Some(watcher) = weak.upgrade() {
                let is_requested = watcher.is_refresh_requested.swap(false, Ordering::Relaxed);
                if is_requested || refreshed_at.elapsed() > REFRESH_INTERVAL {
                    watcher.refresh_topology(&mut candidates, &credentials);
                    refreshed_at = Instant::now();
                }
                std::thread::sleep(MIN_REFRESH_INTERVAL);
            }
        })?;
        Ok(watcher)
    }

    /// Assigns the slots round-robin to the non-cluster endpoints at `addresses`, so that most requests
    /// are forwarded. The topology is never refreshed.
    pub fn create_for_endpoints(addresses: &[SocketAddr]) -> Arc<Self> {
        Self::create_fixed(Topology {
            has_endpoints: false,
            ..Topology::from_endpoints(addresses.to_vec())
        })
    }

    pub(crate) fn create_fixed(topology: Topology) -> Arc<Self> {
        Arc::new(Self::new(topology))
    }

    fn new(topology: Topology) -> Self {
        Self {
            current: Mutex::new(Arc::new(topology)),
            version: AtomicU64::new(1),
            is_refresh_requested: AtomicBool::new(false),
        }
    }

    /// Asks a different candidate each time, because one node's view may be stale.
    fn refresh_topology(&self, candidates: &mut Vec<SocketAddr>, credentials: &Credentials) {
        let current = self.get_topology();
        if current.has_endpoints {
            let endpoints = list_ready_endpoints(candidates, credentials, REFRESH_TIMEOUT);
            if !endpoints.is_empty() {
                self.set_topology(Topology::from_endpoints(endpoints));
            }
            return;
        }
        for node in &current.nodes {
            if !candidates.contains(node) {
                candidates.push(*node);
            }
        }
        for _ in 0..candidates.len() {
            candidates.rotate_left(1);
            if let Ok(topology) = Topology::fetch(candidates[0], credentials, REFRESH_TIMEOUT) {
                return self.set_topology(topology);
            }
        }
    }

    fn set_topology(&self, topology: Topology) {
        *self.current.lock() = Arc::new(topology);
        self.version.fetch_add(1, Ordering::Release);
    }

    pub fn get_topology(&self) -> Arc<Topology> {
        self.current.lock().clone()
    }

    /// Increases with every refresh.
    pub fn get_version(&self) -> u64 {
        self.version.load(Ordering::Acquire)
    }

    pub fn request_refresh(&self) {
        self.is_refresh_requested.store(true, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slot_matches_the_redis_cluster_specification() {
        assert_eq!(get_tag_slot(b"123456789"), 0x31C3);
    }

    #[test]
    fn redirect_with_empty_host_uses_the_source_host() {
        let source = "127.0.0.2:1".parse().unwrap();
        assert_eq!(parse_redirect(source, b"MOVED 7 :6380"), "127.0.0.2:6380".parse().ok());
        assert_eq!(parse_redirect(source, b"MOVED 7 ::1:6380"), "[::1]:6380".parse().ok());
        assert_eq!(parse_redirect(source, b"OOM 7 127.0.0.1:6380"), None);
    }
}
