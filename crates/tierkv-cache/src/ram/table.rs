//! A sharded cache table. Readers take no lock; writers lock one shard.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{Acquire, Relaxed, SeqCst};
use std::time::Duration;

use crossbeam_utils::CachePadded;
use parking_lot::Mutex;
use tierkv_runtime::define_statistics;
use tierkv_runtime::instrument::record_probe;
use tierkv_runtime::{Env, Task, TaskClass};
use tokio::sync::Notify;

use super::buckets::Buckets;
use super::reclaim::{Guard, Reclaimer};
use super::shard::{Entry, Shard};

/// Small enough to rebuild a shard in about a millisecond, large enough for values of several MiB.
const MIN_SHARD_BYTES: usize = 8 << 20;
const MAX_SHARD_COUNT: usize = 1024;
const GARBAGE_BATCH_COUNT: usize = 64;
const GARBAGE_BATCH_BYTES: usize = 64 << 10;
const RECLAIM_DELAY: Duration = Duration::from_secs(1);
const RECLAIM_RETRY_DELAY: Duration = Duration::from_millis(10);

define_statistics! {
    pub struct RamStatistics {
        /// The size at which entries are evicted.
        capacity_bytes: usize => Gauge,
        /// Entries at their allocated size, plus the hash table and the eviction state.
        used_bytes: usize => Gauge,
        /// Removed entries that are not freed yet.
        retired_bytes: usize => Gauge,
        /// The number of cached entries.
        entries: usize => Gauge,
        /// Lookups that found an entry.
        hits_total: u64 => Counter,
        /// Lookups that found no entry.
        misses_total: u64 => Counter,
        /// Entries added.
        inserts_total: u64 => Counter,
        /// Entries evicted.
        evictions_total: u64 => Counter,
    }
}

pub(super) struct Table<E: Entry> {
    /// Each shard's packed bucket array. Kept apart from the locks, whose cache lines are written.
    published_buckets: Box<[AtomicUsize]>,
    shards: Box<[CachePadded<Mutex<Shard<E>>>]>,
    reclaimer: Reclaimer,
    capacity_bytes: AtomicUsize,
    garbage_added: Notify,
}

impl<E: Entry> Table<E> {
    /// Returns the table, and the task that frees its removed entries when it is idle.
    pub fn start(env: &Env, capacity_bytes: usize) -> (Arc<Self>, Task<()>) {
        let shard_count = 1 << (capacity_bytes / MIN_SHARD_BYTES).clamp(1, MAX_SHARD_COUNT).ilog2();
        let shards: Box<[_]> = (0..shard_count)
            .map(|_| CachePadded::new(Mutex::new(Shard::new(capacity_bytes / shard_count))))
            .collect();
        let table = Arc::new(Self {
            published_buckets: (shards.iter())
                .map(|shard| shard.lock().get_buckets().pack().into())
                .collect(),
            shards,
            reclaimer: Reclaimer::default(),
            capacity_bytes: capacity_bytes.into(),
            garbage_added: Notify::new(),
        });
        let task_table = table.clone();
        let task = env.spawn(TaskClass::Background, async move {
            loop {
                task_table.garbage_added.notified().await;
                tokio::time::sleep(RECLAIM_DELAY).await;
                task_table.free_garbage().await;
            }
        });
        (table, task)
    }

    #[inline]
    pub fn pin(&self) -> Guard<'_> {
        self.reclaimer.pin()
    }

    #[inline]
    pub fn get_reclaimer(&self) -> &Reclaimer {
        &self.reclaimer
    }

    pub fn get_capacity_bytes(&self) -> usize {
        self.capacity_bytes.load(Relaxed)
    }

    #[inline]
    fn get_shard_index(&self, hash: u64) -> usize {
        (hash >> 48) as usize & (self.published_buckets.len() - 1)
    }

    #[inline]
    fn load_buckets<'g>(&'g self, guard: &'g Guard<'_>, hash: u64) -> Buckets<'g> {
        guard.assert_owner(&self.reclaimer);
        let packed = self.published_buckets[self.get_shard_index(hash)].load(Acquire);
        // SAFETY: A replaced array is freed only after `guard` is dropped.
        unsafe { Buckets::unpack(packed) }
    }

    /// Returns the matching entry, which is valid while `guard` lives, and counts the access.
    #[inline]
    pub fn get(&self, guard: &Guard<'_>, hash: u64, is_match: impl Fn(E) -> bool) -> Option<E> {
        let buckets = self.load_buckets(guard, hash);
        // SAFETY: An entry that is reachable under `guard` is freed only after `guard` is dropped.
        let get_entry = |address| unsafe { E::from_address(address) };
        let found = buckets.find(hash, |slot| is_match(get_entry(slot.get_address())));
        guard.count_lookup(found.is_some());
        let (index, slot) = found?;
        buckets.record_access(index, slot);
        Some(get_entry(slot.get_address()))
    }

    /// Returns whether an entry of `charged_bytes` may be inserted now.
    pub fn can_admit(&self, charged_bytes: usize) -> bool {
        let capacity_bytes = self.capacity_bytes.load(Relaxed);
        // A stalled reader delays all frees, which must not exhaust memory.
        let max_pending_bytes = (capacity_bytes / 8).max(4 * MIN_SHARD_BYTES);
        if self.reclaimer.get_pending_bytes() > max_pending_bytes {
            record_probe("cache.reclaim_backlog");
            return false;
        }
        charged_bytes <= capacity_bytes / self.shards.len() / 2
    }

    /// Takes ownership of `entry`, and replaces the entry for which `is_match` is true.
    pub fn insert(&self, entry: E, is_match: impl Fn(E) -> bool) {
        let hash = entry.get_hash();
        self.update_shard(self.get_shard_index(hash), |shard| match shard.find(hash, is_match) {
            Some((index, slot)) => shard.replace(index, slot, entry),
            None => shard.insert(entry),
        });
    }

    pub fn remove(&self, hash: u64, is_match: impl Fn(E) -> bool) {
        self.update_shard(self.get_shard_index(hash), |shard| shard.remove(hash, is_match));
    }

    pub fn set_capacity(&self, capacity_bytes: usize) {
        self.capacity_bytes.store(capacity_bytes, Relaxed);
        for index in 0..self.shards.len() {
            self.update_shard(index, |shard| {
                shard.capacity_bytes = capacity_bytes / self.shards.len();
                shard.evict_until_free(0);
            });
        }
    }

    fn update_shard<T>(&self, index: usize, update: impl FnOnce(&mut Shard<E>) -> T) -> T {
        self.update_and_collect(index, GARBAGE_BATCH_COUNT, update)
    }

    /// Runs `update`, then hands the shard's garbage to the collector if it has `batch_count` items.
    fn update_and_collect<T>(
        &self,
        index: usize,
        batch_count: usize,
        update: impl FnOnce(&mut Shard<E>) -> T,
    ) -> T {
        let mut shard = self.shards[index].lock();
        let had_garbage = shard.garbage.get_allocation_count() > 0;
        let result = update(&mut shard);
        let packed = shard.get_buckets().pack();
        if self.published_buckets[index].load(Relaxed) != packed {
            self.published_buckets[index].store(packed, SeqCst);
        }
        let allocation_count = shard.garbage.get_allocation_count();
        if allocation_count > 0 && !had_garbage {
            self.garbage_added.notify_one();
        }
        if allocation_count >= batch_count || shard.garbage.byte_count >= GARBAGE_BATCH_BYTES {
            let garbage = std::mem::take(&mut shard.garbage);
            let ticket = self.reclaimer.create_ticket(garbage.byte_count);
            drop(shard);
            self.reclaimer.defer_drop(garbage, ticket);
        }
        result
    }

    /// Returns once every entry that was removed before the call is freed.
    pub async fn free_garbage(&self) {
        (0..self.shards.len()).for_each(|index| self.update_and_collect(index, 1, |_| ()));
        let end_id = self.reclaimer.get_next_batch_id();
        while !self.reclaimer.collect_batches(end_id) {
            tokio::time::sleep(RECLAIM_RETRY_DELAY).await;
        }
    }

    pub fn get_statistics(&self) -> RamStatistics {
        let [misses_total, hits_total] = self.reclaimer.get_lookup_counts();
        let mut statistics = RamStatistics {
            capacity_bytes: self.capacity_bytes.load(Relaxed),
            retired_bytes: self.reclaimer.get_pending_bytes(),
            hits_total,
            misses_total,
            ..RamStatistics::default()
        };
        for shard in &self.shards {
            let shard = shard.lock();
            statistics.used_bytes += shard.get_used_bytes();
            statistics.retired_bytes += shard.garbage.byte_count;
            statistics.entries += shard.entry_count;
            statistics.inserts_total += shard.insert_count;
            statistics.evictions_total += shard.eviction_count;
        }
        statistics
    }
}
