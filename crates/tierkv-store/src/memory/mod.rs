//! A seeded in-memory backend with injectable faults, for tests and simulation.

mod bucket;
mod fault;
mod request;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use rand::SeedableRng;
use rand::rngs::StdRng;
use tierkv_runtime::Env;
use tokio::time::Instant;

use self::bucket::Bucket;
pub use self::bucket::{Mutation, Objects};
use self::fault::ActiveRule;
pub use self::fault::{Fault, FaultRule, Latency};
use crate::backend::{Method, Object};
use crate::config::StoreConfig;
use crate::store::Store;

/// Running totals of all clients of one bucket.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MemoryStatistics {
    pub request_counts: BTreeMap<Method, u64>,
    /// By [`Fault::get_name`].
    pub fault_counts: BTreeMap<&'static str, u64>,
    pub bytes_read: u64,
    pub bytes_written: u64,
}

impl MemoryStatistics {
    pub fn get_request_count(&self, method: Method) -> u64 {
        self.request_counts.get(&method).copied().unwrap_or(0)
    }

    pub fn get_fault_count(&self, name: &str) -> u64 {
        self.fault_counts.get(name).copied().unwrap_or(0)
    }
}

struct State {
    bucket: Bucket,
    random: StdRng,
    latency: Latency,
    /// The bytes per second that range downloads share, and the time at which the link is idle again.
    link: Option<(f64, tokio::time::Instant)>,
    /// Uploads and whole downloads also use `link`.
    limits_all_transfers: bool,
    rules: Vec<ActiveRule>,
    statistics: MemoryStatistics,
    location: String,
}

/// A client of an in-memory bucket. All its delays use `tokio::time`, and a clone is the same client.
///
/// The inspection methods bypass latency, faults, statistics and the observer.
#[derive(Clone)]
pub struct MemoryBackend {
    state: Arc<Mutex<State>>,
    client_rules: Arc<Mutex<Vec<ActiveRule>>>,
    clock_sample: Arc<Mutex<Option<crate::ClockSample>>>,
}

impl MemoryBackend {
    /// Returns an empty bucket with no latency and no faults.
    pub fn new(seed: u64) -> Self {
        let state = State {
            bucket: Bucket::new(),
            random: StdRng::seed_from_u64(seed),
            latency: Latency::None,
            link: None,
            limits_all_transfers: false,
            rules: Vec::new(),
            statistics: MemoryStatistics::default(),
            location: String::new(),
        };
        Self {
            state: Arc::new(Mutex::new(state)),
            client_rules: Arc::default(),
            clock_sample: Arc::default(),
        }
    }

    /// Returns another client of the same bucket, with its own [`Self::set_client_faults`].
    pub fn create_client(&self) -> Self {
        Self {
            state: self.state.clone(),
            client_rules: Arc::default(),
            clock_sample: Arc::default(),
        }
    }

    /// Returns a [`Store`] with default settings that uses this client.
    pub fn create_store(&self, env: &Env) -> Store {
        Store::new(env.clone(), Arc::new(self.clone()), StoreConfig::default())
    }

    pub fn set_latency(&self, latency: Latency) {
        self.lock_state().latency = latency;
    }

    pub fn set_location(&self, location: &str) {
        self.lock_state().location = location.into();
    }

    /// Sets the error of the store's clock.
    pub fn set_clock_offset_ms(&self, offset_ms: i64) {
        self.lock_state().bucket.clock_offset_ms = offset_ms;
    }

    /// Makes all range downloads share one link.
    pub fn set_download_rate(&self, bytes_per_second: f64) {
        self.lock_state().link = Some((bytes_per_second, tokio::time::Instant::now()));
    }

    /// Makes all uploads and downloads share one link.
    pub fn set_transfer_rate(&self, bytes_per_second: f64) {
        self.set_download_rate(bytes_per_second);
        self.lock_state().limits_all_transfers = true;
    }

    /// Replaces the rules that affect all clients.
    pub fn set_faults(&self, rules: impl IntoIterator<Item = FaultRule>) {
        self.lock_state().rules = rules.into_iter().map(ActiveRule::new).collect();
    }

    /// Replaces the rules that affect only this client. They are evaluated first.
    pub fn set_client_faults(&self, rules: impl IntoIterator<Item = FaultRule>) {
        *self.client_rules.lock() = rules.into_iter().map(ActiveRule::new).collect();
    }

    /// Removes the rules of the bucket and of this client.
    pub fn clear_faults(&self) {
        self.set_faults([]);
        self.set_client_faults([]);
    }

    /// Chooses which digests later uploads get; by default both. With neither, as with SSE-KMS on
    /// a store without checksums, only a read-back proves an upload.
    pub fn set_digests(&self, has_crc64: bool, has_md5_etag: bool) {
        let bucket = &mut self.lock_state().bucket;
        (bucket.has_crc64, bucket.has_md5_etag) = (has_crc64, has_md5_etag);
    }

    /// Sets the number of keys in a page of a listing; by default 1,000.
    pub fn set_page_size(&self, page_size: usize) {
        self.lock_state().bucket.page_size = page_size.max(1);
    }

    /// Calls `observer` after each mutation that a request applies, with the contents at that
    /// instant. It runs under the bucket's lock, so it must not call this backend.
    pub fn set_observer(&self, observer: impl FnMut(Mutation, &Objects) + Send + 'static) {
        self.lock_state().bucket.observer = Some(Box::new(observer));
    }

    /// Returns the sorted keys that contain `pattern`.
    pub fn list_keys(&self, pattern: &str) -> Vec<String> {
        self.lock_state().bucket.objects.list_keys(pattern)
    }

    pub fn read_object(&self, key: &str) -> Option<Object> {
        self.lock_state().bucket.objects.read_object(key)
    }

    /// Stores `bytes` as an unconditional upload would.
    pub fn write_object(&self, key: &str, bytes: impl Into<Bytes>) {
        self.lock_state().bucket.insert_object(key, bytes.into(), Instant::now());
    }

    /// Flips the lowest bit of the byte at `offset`, and leaves the ETag and CRC as they were.
    ///
    /// # Panics
    /// If the object does not exist or is not longer than `offset`.
    pub fn corrupt_object(&self, key: &str, offset: usize) {
        let mut state = self.lock_state();
        let stored = state.bucket.objects.0.get_mut(key).expect("the object to corrupt exists");
        let mut bytes = stored.bytes.to_vec();
        bytes[offset] ^= 1;
        stored.bytes = bytes.into();
    }

    /// Removes an object, and returns whether it existed.
    pub fn remove_object(&self, key: &str) -> bool {
        self.lock_state().bucket.objects.0.remove(key).is_some()
    }

    /// Returns the number of PUTs and DELETEs that were sent and will apply later.
    pub fn get_pending_write_count(&self) -> usize {
        self.lock_state().bucket.get_pending_write_count()
    }

    pub fn get_statistics(&self) -> MemoryStatistics {
        self.lock_state().statistics.clone()
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        let mut state = self.state.lock();
        state.bucket.apply_due_writes();
        state
    }
}
