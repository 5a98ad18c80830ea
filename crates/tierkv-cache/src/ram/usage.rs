//! Memory accounting for the row indexes.
//!
//! A row is *dirty* until a sorted run holds its newest version, and *clean* afterwards. Only clean
//! rows can be evicted, so only they count against the cache's capacity.

use std::collections::VecDeque;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use crossbeam_utils::CachePadded;
use tierkv_format::key::is_request;
use tokio::sync::Notify;

use super::buckets::prefetch_value;
use super::version::Row;

/// An index reports a change once it exceeds this fraction of the capacity.
const REPORT_DIVISOR: usize = 1 << 16;

/// A sum over the newest versions of some keys.
#[derive(Clone, Copy, Default)]
pub struct Usage {
    pub byte_count: usize,
    pub(super) probation_bytes: usize,
    /// The number of keys that are neither request nor ledger records.
    pub data_key_count: usize,
}

impl Usage {
    #[inline]
    pub(super) fn from_row(row: Row<'_>, is_on_probation: bool) -> Self {
        let byte_count = row.get_charged_bytes();
        Self {
            byte_count,
            probation_bytes: if is_on_probation { byte_count } else { 0 },
            data_key_count: (!is_request(row.get_record().get_position())).into(),
        }
    }

    #[inline]
    pub(super) fn add(&mut self, other: Self) {
        self.byte_count += other.byte_count;
        self.probation_bytes += other.probation_bytes;
        self.data_key_count += other.data_key_count;
    }

    #[inline]
    pub(super) fn subtract(&mut self, other: Self) {
        self.byte_count -= other.byte_count;
        self.probation_bytes -= other.probation_bytes;
        self.data_key_count -= other.data_key_count;
    }
}

/// The clean rows and the hash tables of all indexes.
#[derive(Default)]
pub(super) struct CacheUsage {
    pub capacity_bytes: AtomicUsize,
    /// The memory of the rows, of those on probation, and of the tables.
    totals: CachePadded<[AtomicUsize; 3]>,
    /// Notified when an index has rows to free.
    pub rows_retired: Notify,
}

impl CacheUsage {
    /// Returns how many bytes of rows must be evicted.
    #[inline]
    pub fn get_excess_bytes(&self) -> usize {
        let [row_bytes, _, table_bytes] = self.totals.each_ref().map(|total| total.load(Relaxed));
        (row_bytes + table_bytes).saturating_sub(self.capacity_bytes.load(Relaxed)).min(row_bytes)
    }

    /// Returns whether the rows on probation have their tenth of the memory.
    pub fn is_probation_full(&self) -> bool {
        self.totals[1].load(Relaxed) * 10 >= self.totals[0].load(Relaxed)
    }
}

/// The rows of one index. The dirty ones are summed by batch, so a flush visits no row.
#[derive(Default)]
pub(super) struct IndexUsage {
    total: Usage,
    clean: Usage,
    flushed_batch: u64,
    /// One for each batch from `first_dirty_batch` on.
    dirty: VecDeque<Usage>,
    first_dirty_batch: u64,
    /// This index's part of [`CacheUsage::totals`].
    reported: [usize; 3],
}

impl IndexUsage {
    pub fn new(flushed_batch: u64) -> Self {
        Self { flushed_batch, ..Self::default() }
    }

    #[inline]
    pub fn is_clean(&self, row: Row<'_>) -> bool {
        row.get_batch() <= self.flushed_batch
    }

    #[inline]
    pub fn prefetch_newest_sum(&self) {
        self.dirty.back().into_iter().for_each(prefetch_value);
    }

    /// Calls `update` for the sums that include the rows of `batch`.
    #[inline]
    pub fn update_sums(&mut self, batch: u64, update: impl Fn(&mut Usage)) {
        update(&mut self.total);
        update(self.get_sum(batch));
    }

    #[inline]
    fn get_sum(&mut self, batch: u64) -> &mut Usage {
        if batch <= self.flushed_batch {
            return &mut self.clean;
        } else if self.dirty.is_empty() {
            self.first_dirty_batch = batch;
        }
        let index = (batch - self.first_dirty_batch) as usize;
        if index >= self.dirty.len() {
            self.dirty.resize(index + 1, Usage::default());
        }
        &mut self.dirty[index]
    }

    pub fn get_clean_bytes(&self) -> usize {
        self.clean.byte_count
    }

    pub fn sum_dirty_rows(&self, last_batch: u64) -> Usage {
        let mut sum = self.total;
        sum.subtract(self.clean);
        let included_count = (last_batch + 1).saturating_sub(self.first_dirty_batch) as usize;
        self.dirty.iter().skip(included_count).for_each(|usage| sum.subtract(*usage));
        sum
    }

    pub fn set_flushed_batch(&mut self, batch: u64) {
        assert!(batch >= self.flushed_batch, "batch {batch} precedes the flushed one");
        self.flushed_batch = batch;
        while self.first_dirty_batch <= batch
            && let Some(usage) = self.dirty.pop_front()
        {
            self.clean.add(usage);
            self.first_dirty_batch += 1;
        }
        self.dirty.shrink_to_fit();
    }

    /// Adds the changes since the last report to `cache`, if they are large or `is_forced`.
    #[inline]
    pub fn report(&mut self, cache: &CacheUsage, table_bytes: usize, is_forced: bool) {
        let current = [self.clean.byte_count, self.clean.probation_bytes, table_bytes];
        let threshold_bytes =
            if is_forced { 0 } else { cache.capacity_bytes.load(Relaxed) / REPORT_DIVISOR };
        for (index, byte_count) in current.into_iter().enumerate() {
            if byte_count.abs_diff(self.reported[index]) > threshold_bytes {
                let reported_bytes = std::mem::replace(&mut self.reported[index], byte_count);
                cache.totals[index].fetch_add(byte_count.wrapping_sub(reported_bytes), Relaxed);
            }
        }
    }

    /// Removes this index from the totals of `cache`.
    pub fn withdraw(&mut self, cache: &CacheUsage) {
        self.clean = Usage::default();
        self.report(cache, 0, true);
    }
}
