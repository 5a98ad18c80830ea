//! The scripts that a node knows by digest (U3, U4).
//!
//! `SCRIPT LOAD` stores a script in the bucket, and each node fetches it on first use. The text of an
//! `EVAL` stays in the RAM of the node that its client is connected to.

mod bucket;
mod cache;

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Once, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tierkv_engine::Engine;
use tierkv_format::SLOT_COUNT;
use tierkv_lua::{MemoryReservation, ScriptDigest, SharedMemory, compute_digest};
use tierkv_runtime::{MemoryPool, TaskClass};
use tierkv_store::StoreError;
use tokio::sync::Semaphore;

use self::bucket::ScriptBucket;
pub(crate) use self::bucket::{LoadError, StoredScript};
use self::cache::ScriptCache;
use crate::security::AuditLog;

/// Each long script can render a reply of half the client buffers before that is charged.
const MAX_SCRIPT_THREAD_COUNT: usize = 2;
/// How often a node that has used a script looks for another node's `SCRIPT FLUSH`.
const GENERATION_POLL_INTERVAL: Duration = Duration::from_secs(5);
/// Bounds the concurrent downloads.
const FETCH_LOCK_COUNT: usize = 16;
/// A `TIME` that is further ahead of a namespace's clock shows that the clock was set back.
const MAX_TIME_LEAD_US: u64 = 1_000_000;

/// A download that found no intact script. It also answers the callers that waited before it started.
struct FailedFetch {
    digest: ScriptDigest,
    start_sequence: u64,
    result: Result<StoredScript, StoreError>,
}

pub(crate) struct Scripts {
    pub engine: Arc<Engine>,
    pub audit_log: Option<Arc<AuditLog>>,
    /// One for each long script that may run outside the event loops.
    pub thread_permits: Arc<Semaphore>,
    bucket: ScriptBucket,
    memory: SharedMemory,
    /// Running scripts may use as much again as its limit.
    client_memory: MemoryPool,
    cache: Mutex<ScriptCache>,
    fetch_locks: [tokio::sync::Mutex<Option<FailedFetch>>; FETCH_LOCK_COUNT],
    fetch_sequence: AtomicU64,
    poll_start: Once,
    /// The latest result of `TIME` in each slot, and then that of the scripts without keys.
    last_times_us: Box<[AtomicU64]>,
}

impl Scripts {
    pub fn new(
        engine: Arc<Engine>,
        audit_log: Option<Arc<AuditLog>>,
        client_memory: MemoryPool,
    ) -> Arc<Self> {
        Arc::new(Self {
            bucket: ScriptBucket::new(engine.get_store().clone()),
            engine,
            audit_log,
            thread_permits: Semaphore::new(MAX_SCRIPT_THREAD_COUNT).into(),
            memory: SharedMemory::default(),
            client_memory,
            cache: Mutex::default(),
            fetch_locks: Default::default(),
            fetch_sequence: AtomicU64::default(),
            poll_start: Once::new(),
            last_times_us: (0..=SLOT_COUNT).map(|_| AtomicU64::default()).collect(),
        })
    }

    pub fn create_reservation(&self) -> MemoryReservation<'_> {
        self.memory.create_reservation(self.client_memory.get_limit_bytes())
    }

    /// Returns the result of `TIME` in a script. It differs on each call in `slot`, because scripts use
    /// it as a member. Slots share no state, because the clocks of their namespaces differ.
    pub fn create_time_us(&self, slot: Option<u16>, now_ms: u64) -> u64 {
        let last_time_us = &self.last_times_us[slot.map_or(SLOT_COUNT, usize::from)];
        let now_us = now_ms.saturating_mul(1000);
        let get_next_us = |last_us: u64| match last_us.checked_sub(now_us) {
            Some(..MAX_TIME_LEAD_US) => last_us + 1,
            _ => now_us,
        };
        get_next_us(last_time_us.update(Ordering::Relaxed, Ordering::Relaxed, get_next_us))
    }

    pub fn get_cached_text(&self, digest: &ScriptDigest) -> Option<Bytes> {
        let mut cache = self.cache.lock();
        cache.loaded.get_text(digest).or_else(|| cache.evaluated.get_text(digest))
    }

    /// Lets `EVALSHA` on this node find the script of an `EVAL`.
    pub fn add_evaluated_text(self: &Arc<Self>, text: &[u8]) {
        let digest = compute_digest(text);
        if self.get_cached_text(&digest).is_none() {
            self.start_polling();
            self.cache.lock().evaluated.insert_text(digest, Bytes::copy_from_slice(text));
        }
    }

    /// Finds a script of `SCRIPT LOAD`, in the cache or else in the bucket.
    pub async fn fetch_script(
        self: Arc<Self>,
        digest: ScriptDigest,
    ) -> Result<StoredScript, StoreError> {
        let get_cached_script =
            || self.cache.lock().loaded.get_text(&digest).map(StoredScript::Intact);
        if let Some(script) = get_cached_script() {
            return Ok(script);
        }
        let call_sequence = self.fetch_sequence.fetch_add(1, Ordering::SeqCst);
        let index = digest.iter().map(|digit| usize::from(*digit)).sum::<usize>();
        let mut last_failure = self.fetch_locks[index % FETCH_LOCK_COUNT].lock().await;
        if let Some(script) = get_cached_script() {
            return Ok(script);
        } else if let Some(fetch) = &*last_failure
            && fetch.digest == digest
            && fetch.start_sequence > call_sequence
        {
            return fetch.result.clone();
        }
        let start_sequence = self.fetch_sequence.fetch_add(1, Ordering::SeqCst);
        let flush_count = self.prepare_caching().await?;
        let result = self.bucket.read_script(&digest).await;
        match &result {
            Ok(StoredScript::Intact(text)) => self.cache_loaded_text(digest, text, flush_count),
            _ => {
                *last_failure = Some(FailedFetch { digest, start_sequence, result: result.clone() })
            }
        }
        result
    }

    /// Stores `text` durably. It asks the bucket even for a cached script, which may have been flushed.
    pub async fn load_script(self: &Arc<Self>, text: Bytes) -> Result<ScriptDigest, LoadError> {
        let (digest, flush_count) = (compute_digest(&text), self.prepare_caching().await?);
        self.bucket.write_script(&digest, &text, self.engine.get_features()).await?;
        self.cache_loaded_text(digest, &text, flush_count);
        Ok(digest)
    }

    pub async fn flush_scripts(&self) -> Result<(), StoreError> {
        let generation = self.bucket.delete_scripts(self.engine.get_env().next_u64()).await?;
        self.cache.lock().clear_scripts(generation);
        Ok(())
    }

    /// Makes this node notice every later flush, and returns the number of those that it has noticed.
    async fn prepare_caching(self: &Arc<Self>) -> Result<u64, StoreError> {
        if !self.cache.lock().has_generation() {
            self.poll_generation().await?;
        }
        self.start_polling();
        Ok(self.cache.lock().flush_count)
    }

    fn cache_loaded_text(&self, digest: ScriptDigest, text: &[u8], flush_count: u64) {
        let mut cache = self.cache.lock();
        if cache.flush_count == flush_count {
            cache.loaded.insert_text(digest, Bytes::copy_from_slice(text));
        }
    }

    async fn poll_generation(&self) -> Result<(), StoreError> {
        let generation = self.bucket.read_generation().await?;
        self.cache.lock().update_generation(generation);
        Ok(())
    }

    fn start_polling(self: &Arc<Self>) {
        let poll = |scripts: Weak<Self>| async move {
            while let Some(scripts) = scripts.upgrade() {
                // During an outage, cached scripts keep running.
                let _ = scripts.poll_generation().await;
                drop(scripts);
                tokio::time::sleep(GENERATION_POLL_INTERVAL).await;
            }
        };
        let env = self.engine.get_env();
        self.poll_start
            .call_once(|| env.spawn_detached(TaskClass::Control, poll(Arc::downgrade(self))));
    }
}
