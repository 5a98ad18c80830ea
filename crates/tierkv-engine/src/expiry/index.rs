//! Tells readers, without a lock, whether a queued write or a watch depends on a key's expiry.
//!
//! Keys share buckets, so an answer can be a false positive, which only selects a slower path.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use parking_lot::Mutex;
use tierkv_format::Position;
use tierkv_format::key::{get_position_slot, get_table_hash};

/// The buckets of all namespaces together, and the limits for one.
const TOTAL_BUCKET_COUNT: usize = 16 << 10;
const BUCKET_COUNT_LIMITS: (usize, usize) = (32, 1024);

#[derive(Default)]
struct Bucket {
    /// The earliest expiry time in the records that the writes of its slots up to `last_batch` have read.
    earliest_expiry_ms: AtomicU64,
    last_batch: AtomicU64,
    watch_count: AtomicUsize,
}

pub(crate) struct ExpiryIndex {
    /// The earliest expiry time that a queued request has used, or the running one may use.
    earliest_expiry_ms: AtomicU64,
    buckets: Box<[Bucket]>,
    /// The number of watches by their start time.
    watch_counts: Mutex<BTreeMap<u64, usize>>,
}

impl ExpiryIndex {
    pub fn new(namespace_count: u16) -> Arc<Self> {
        let bucket_count = (TOTAL_BUCKET_COUNT / usize::from(namespace_count))
            .next_power_of_two()
            .clamp(BUCKET_COUNT_LIMITS.0, BUCKET_COUNT_LIMITS.1);
        let buckets = (0..bucket_count).map(|_| Bucket::default()).collect();
        Arc::new(Self {
            earliest_expiry_ms: u64::MAX.into(),
            buckets,
            watch_counts: Mutex::default(),
        })
    }

    #[inline]
    fn get_bucket(&self, position: Position) -> &Bucket {
        &self.buckets[(get_table_hash(position) >> 32) as usize & (self.buckets.len() - 1)]
    }

    /// A request can make every key of its slot depend on an expiry.
    #[inline]
    fn get_slot_bucket(&self, position: Position) -> &Bucket {
        self.get_bucket(get_position_slot(position).into())
    }

    #[inline]
    pub fn prefetch_bucket(&self, position: Position) {
        tierkv_cache::prefetch_value(self.get_slot_bucket(position));
    }

    /// Records that a write of `batch` reads data that expires at `expiry_ms`.
    ///
    /// The caller holds the write lock, and reads the clock afterwards. A reader does the reverse, so
    /// a write that it misses is evaluated at the reader's time or later.
    #[inline]
    pub fn record_input(&self, position: Position, expiry_ms: u64, batch: u64, visible_batch: u64) {
        self.set_earliest_expiry(expiry_ms.min(self.earliest_expiry_ms.load(SeqCst)));
        let bucket = self.get_slot_bucket(position);
        if bucket.last_batch.load(SeqCst) <= visible_batch
            || expiry_ms < bucket.earliest_expiry_ms.load(SeqCst)
        {
            bucket.earliest_expiry_ms.store(expiry_ms, SeqCst);
        }
        if bucket.last_batch.load(SeqCst) < batch {
            bucket.last_batch.store(batch, SeqCst);
        }
    }

    /// The caller holds the write lock.
    #[inline]
    pub(super) fn set_earliest_expiry(&self, expiry_ms: u64) {
        if self.earliest_expiry_ms.load(SeqCst) != expiry_ms {
            self.earliest_expiry_ms.store(expiry_ms, SeqCst);
        }
    }

    /// Returns false if no queued request has used data that is expired at `now_ms`.
    #[inline]
    pub fn may_have_overdue_request(&self, now_ms: u64) -> bool {
        self.earliest_expiry_ms.load(SeqCst) < now_ms
    }

    /// The same for the requests after `visible_batch` in the slot of `position`.
    #[inline]
    pub fn may_be_overdue(&self, position: Position, now_ms: u64, visible_batch: u64) -> bool {
        let bucket = self.get_slot_bucket(position);
        self.may_have_overdue_request(now_ms)
            && bucket.last_batch.load(SeqCst) > visible_batch
            && bucket.earliest_expiry_ms.load(SeqCst) < now_ms
    }

    /// A watch that starts after this returned false has a time that is at least the caller's.
    pub fn may_be_watched(&self, position: Position) -> bool {
        self.get_bucket(position).watch_count.load(SeqCst) > 0
    }

    pub fn get_oldest_watch_ms(&self) -> Option<u64> {
        self.watch_counts.lock().keys().next().copied()
    }

    pub fn pin_watch(
        self: &Arc<Self>,
        position: Position,
        get_time_ms: impl FnOnce() -> u64,
    ) -> WatchPin {
        self.get_bucket(position).watch_count.fetch_add(1, SeqCst);
        let mut watch_counts = self.watch_counts.lock();
        let start_ms = get_time_ms();
        *watch_counts.entry(start_ms).or_default() += 1;
        WatchPin { index: self.clone(), position, start_ms }
    }
}

/// Keeps data that expires from `start_ms` on in the row cache and the runs, where EXEC finds it.
pub(crate) struct WatchPin {
    index: Arc<ExpiryIndex>,
    position: Position,
    pub start_ms: u64,
}

impl Drop for WatchPin {
    fn drop(&mut self) {
        self.index.get_bucket(self.position).watch_count.fetch_sub(1, SeqCst);
        let mut watch_counts = self.index.watch_counts.lock();
        let watch_count = watch_counts.get_mut(&self.start_ms).expect("pin_watch counted this pin");
        *watch_count -= 1;
        if *watch_count == 0 {
            watch_counts.remove(&self.start_ms);
        }
    }
}
