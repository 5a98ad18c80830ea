//! Clients that record what they send and what they get back.

mod collections;
mod expiring_rows;
mod former_owner;
mod keys;
mod session;
mod workload;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread::Scope;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use parking_lot::Mutex;
use rand::Rng;
use rand::seq::IndexedRandom;
use tierkv_bench::statistics::add_count;
use tierkv_bench::topology::TopologyWatcher;
use tierkv_history::expiring_row::RowEvent;
use tierkv_history::{Event, WatchOracle};
use tierkv_testkit::client::{Client, Credentials, Reply};
use tierkv_testkit::ports::{get_proxy_address, get_shard_address};

pub use self::keys::{Key, MAX_TTL, Step};
pub use self::session::{Session, create_command};
use crate::misreads::Misreads;
use crate::target::Target;

const WRITER_COUNT: usize = 36;
const READER_COUNT: usize = 9;
const CONCURRENT_ROW_COUNT: usize = 4;
/// Most requests go to the newest keys, for contention. Older keys sit in tables and are compacted between requests.
const RECENT_KEY_COUNT: u64 = 48;
const NEW_KEY_INTERVAL: Duration = Duration::from_millis(200);

pub struct Recorder {
    start: Instant,
    /// Unique to this run, so that every key starts absent.
    pub key_prefix: String,
    has_erase_block: bool,
    addresses: Vec<SocketAddr>,
    /// Writes may use the direct ports.
    has_direct_writes: bool,
    /// The endpoints, and the shard ports of the nodes that the check has started.
    proxy_addresses: Vec<SocketAddr>,
    credentials: Credentials,
    topology: Arc<TopologyWatcher>,
    next_id: AtomicU64,
    key_count: AtomicU64,
    is_stopped: AtomicBool,
    /// Requests with an ID, for late repeats.
    repeatable_steps: Mutex<Vec<Step>>,
    /// Clients that are waiting for a node, by whether they are writers.
    waiting_counts: Mutex<BTreeMap<(SocketAddr, bool), usize>>,
    pub events: Mutex<Vec<Event>>,
    /// The events of each expiring row.
    pub row_histories: Mutex<Vec<Vec<RowEvent>>>,
    pub collection_histories: Mutex<Vec<collections::CollectionHistory>>,
    /// What happened how often: error codes, and the situations that the check is meant to reach.
    pub counts: Mutex<BTreeMap<String, u64>>,
    /// Replies that contradict the interface whatever the history is.
    pub protocol_errors: Mutex<Vec<String>>,
    misreads: Misreads,
    watch_oracle: Mutex<WatchOracle>,
    /// The `CORRUPT` replies that `misreads` does not explain.
    pub corrupt_replies: Mutex<Vec<String>>,
}

/// Returns whether ERASE blocks writes. Release 0.2.0 has no such setting.
fn has_erase_block(target: &Target) -> anyhow::Result<bool> {
    const MIN_BLOCK: Duration = Duration::from_secs(24 * 60 * 60);
    let mut connection =
        Client::connect(target.addresses[0], &target.credentials, Duration::from_secs(10))?;
    let Reply::Array(setting) = connection.execute(&["CONFIG", "GET", "erase-block"])? else {
        anyhow::bail!("CONFIG GET erase-block returned no array");
    };
    let value = setting.get(1).and_then(Reply::as_text).unwrap_or("0s");
    anyhow::ensure!(
        matches!(value, "0s" | "forever") || humantime::parse_duration(value)? >= MIN_BLOCK,
        "erase_block is {value}, so a block could end during the check; use 0s, or at least 1d"
    );
    Ok(value != "0s")
}

impl Recorder {
    pub fn new(target: &Target, has_direct_writes: bool, start: Instant) -> anyhow::Result<Self> {
        Ok(Self {
            start,
            key_prefix: format!("check-{:08x}", rand::random::<u32>()),
            has_erase_block: has_erase_block(target)?,
            addresses: target.addresses.clone(),
            has_direct_writes,
            proxy_addresses: (target.deployment.iter().flat_map(|deployment| &deployment.nodes))
                .map(|node| get_shard_address(node.advertised_address))
                .chain(target.addresses.iter().copied().map(get_proxy_address))
                .collect(),
            credentials: target.credentials.clone(),
            topology: TopologyWatcher::start(&target.addresses, &target.credentials)?,
            next_id: AtomicU64::new(1),
            key_count: AtomicU64::new(RECENT_KEY_COUNT),
            is_stopped: AtomicBool::new(false),
            repeatable_steps: Mutex::default(),
            waiting_counts: Mutex::default(),
            events: Mutex::default(),
            row_histories: Mutex::default(),
            collection_histories: Mutex::default(),
            counts: Mutex::default(),
            protocol_errors: Mutex::default(),
            misreads: target.store.as_ref().map(|store| store.misreads.clone()).unwrap_or_default(),
            watch_oracle: Mutex::default(),
            corrupt_replies: Mutex::default(),
        })
    }

    /// Starts the clients. They run until `stop_clients`.
    pub fn spawn_clients<'scope>(&'scope self, scope: &'scope Scope<'scope, '_>) {
        for _ in 0..WRITER_COUNT {
            scope.spawn(|| workload::run_writer(self));
        }
        for _ in 0..READER_COUNT {
            scope.spawn(|| workload::run_reader(self));
        }
        for _ in 0..CONCURRENT_ROW_COUNT {
            scope.spawn(|| expiring_rows::record_row_histories(self));
            scope.spawn(|| collections::record_collection_histories(self));
        }
        for &address in &self.addresses {
            scope.spawn(move || former_owner::read_from_node(self, address));
        }
        scope.spawn(|| {
            while self.is_running() {
                std::thread::sleep(NEW_KEY_INTERVAL);
                self.key_count.fetch_add(1, Ordering::Relaxed);
            }
        });
    }

    pub fn create_key(&self, index: u64) -> Key {
        Key::new(&self.key_prefix, index, self.has_erase_block)
    }

    pub fn stop_clients(&self) {
        self.is_stopped.store(true, Ordering::Relaxed);
    }

    pub fn is_running(&self) -> bool {
        !self.is_stopped.load(Ordering::Relaxed)
    }

    fn get_time_us(&self) -> u64 {
        self.start.elapsed().as_micros() as u64
    }

    /// Returns the Unix time at which [`Self::get_time_us`] is zero.
    fn get_origin_ms(&self) -> u64 {
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        (now - self.start.elapsed()).as_millis() as u64
    }

    fn allocate_id(&self) -> u64 {
        self.next_id.fetch_add(1, Ordering::Relaxed)
    }

    pub fn increment_count(&self, name: &str) {
        add_count(&mut self.counts.lock(), name, 1);
    }

    pub fn report_protocol_error(&self, message: String) {
        self.protocol_errors
            .lock()
            .push(format!("{:.3} {message}", self.start.elapsed().as_secs_f64()));
    }

    pub fn list_keys(&self) -> Vec<Key> {
        (0..self.key_count.load(Ordering::Relaxed)).map(|index| self.create_key(index)).collect()
    }

    /// Returns a random forwarding port, or `None` for the direct port of the key's owner.
    fn choose_entry_address(&self, is_writer: bool) -> Option<SocketAddr> {
        let is_forwarded = (is_writer && !self.has_direct_writes) || rand::random_ratio(1, 4);
        self.proxy_addresses.choose(&mut rand::rng()).copied().filter(|_| is_forwarded)
    }

    fn choose_key(&self, random: &mut impl Rng) -> Key {
        let key_count = self.key_count.load(Ordering::Relaxed);
        let first = if random.random_ratio(3, 4) { key_count - RECENT_KEY_COUNT } else { 0 };
        self.create_key(random.random_range(first..key_count))
    }
}
