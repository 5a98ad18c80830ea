//! Memory accounting for the row indexes.
//!
//! A row is *dirty* until a sorted run holds its newest version, and *clean* afterwards. Only clean
//! rows can be evicted, so only they and the loans count against the cache's capacity.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use crossbeam_utils::CachePadded;
use smallvec::SmallVec;
use tierkv_format::key::is_request;
use tierkv_format::paged::MIN_LARGE_VALUE_BYTES;
use tokio::sync::Notify;

use super::buckets::Slot;
use super::version::Row;

/// An index reports a change once it exceeds this fraction of the capacity.
const REPORT_DIVISOR: usize = 1 << 16;

/// A sum over the newest versions of some keys.
#[derive(Clone, Copy, Default)]
pub struct Usage {
    pub byte_count: usize,
    pub(super) probation_bytes: usize,
    /// The part of `probation_bytes` that a write inserted.
    written_bytes: usize,
    /// The part of `byte_count` that a [`super::CacheLoan`] may cover.
    pub large_paged_bytes: usize,
    /// The number of keys that are neither request nor ledger records.
    pub data_key_count: usize,
}

impl Usage {
    #[inline]
    pub(super) fn from_row(row: Row<'_>, slot: Slot) -> Self {
        let byte_count = row.get_charged_bytes();
        let probation_bytes = if slot.is_on_probation() { byte_count } else { 0 };
        let is_large_and_paged = row.get_record().get_paged_value().is_some()
            && row.get_record().get_length() >= MIN_LARGE_VALUE_BYTES;
        Self {
            byte_count,
            large_paged_bytes: if is_large_and_paged { byte_count } else { 0 },
            probation_bytes,
            written_bytes: if slot.is_loaded() { 0 } else { probation_bytes },
            data_key_count: (!is_request(row.get_record().get_position())).into(),
        }
    }

    #[inline]
    pub(super) fn add(&mut self, other: Self) {
        self.byte_count += other.byte_count;
        self.large_paged_bytes += other.large_paged_bytes;
        self.probation_bytes += other.probation_bytes;
        self.written_bytes += other.written_bytes;
        self.data_key_count += other.data_key_count;
    }

    #[inline]
    pub(super) fn subtract(&mut self, other: Self) {
        self.byte_count -= other.byte_count;
        self.large_paged_bytes -= other.large_paged_bytes;
        self.probation_bytes -= other.probation_bytes;
        self.written_bytes -= other.written_bytes;
        self.data_key_count -= other.data_key_count;
    }
}

/// The rows that an eviction step examines.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum EvictionGroup {
    /// The rows on probation that a write inserted.
    Written,
    Probation,
    Promoted,
}

impl EvictionGroup {
    pub fn is_on_probation(self) -> bool {
        self != Self::Promoted
    }

    pub fn contains_slot(self, slot: Slot) -> bool {
        slot.is_on_probation() == self.is_on_probation()
            && !(self == Self::Written && slot.is_loaded())
    }
}

/// The clean rows and the hash tables of all indexes.
#[derive(Default)]
pub(super) struct CacheUsage {
    pub capacity_bytes: AtomicUsize,
    /// The total of all [`super::CacheLoan`].
    pub lent_bytes: AtomicUsize,
    /// The memory of the rows, of those on probation, of the written ones among those, and of the tables.
    totals: CachePadded<[AtomicUsize; 4]>,
    /// Notified when an index has rows to free.
    pub rows_retired: Notify,
    /// Notified when those rows are large.
    pub large_rows_retired: Notify,
}

impl CacheUsage {
    /// Returns how many bytes of rows must be evicted.
    #[inline]
    pub fn get_excess_bytes(&self) -> usize {
        let [row_bytes, .., table_bytes] = self.totals.each_ref().map(|total| total.load(Relaxed));
        let used_bytes = row_bytes + table_bytes + self.lent_bytes.load(Relaxed);
        used_bytes.saturating_sub(self.capacity_bytes.load(Relaxed)).min(row_bytes)
    }

    /// Returns the smallest group that has a tenth of the rows' memory.
    pub fn select_eviction_group(&self) -> EvictionGroup {
        let [row_bytes, probation_bytes, written_bytes, _] =
            self.totals.each_ref().map(|total| total.load(Relaxed));
        if written_bytes * 10 >= row_bytes {
            EvictionGroup::Written
        } else if probation_bytes * 10 >= row_bytes {
            EvictionGroup::Probation
        } else {
            EvictionGroup::Promoted
        }
    }
}

/// The dirty rows of consecutive batches.
struct DirtySum {
    first_batch: u64,
    last_batch: u64,
    usage: Usage,
}

/// The rows of one index. The dirty ones are summed up to each batch at which a flush can still end,
/// so a flush visits no row.
#[derive(Default)]
pub(super) struct IndexUsage {
    clean: Usage,
    flushed_batch: u64,
    /// The last batch of the latest flush that has begun.
    flush_cut: u64,
    /// False in a replica, which learns of a flush only afterwards, and so keeps a sum for each batch.
    pub has_flush_cuts: bool,
    /// In batch order: the published rows on each side of `flush_cut`, then each unpublished batch.
    dirty: SmallVec<[DirtySum; 5]>,
    /// The sum of `dirty`, which in a replica can have thousands of elements.
    dirty_total: Usage,
    /// The published data keys in `dirty_total`, as of the latest commit or flush.
    published_key_count: usize,
    /// This index's part of [`CacheUsage::totals`].
    reported: [usize; 4],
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
    pub fn add_rows(&mut self, batch: u64, usage: Usage) {
        self.update_sums(batch, |sum| sum.add(usage));
    }

    #[inline]
    pub fn subtract_rows(&mut self, batch: u64, usage: Usage) {
        self.update_sums(batch, |sum| sum.subtract(usage));
    }

    #[inline]
    fn update_sums(&mut self, batch: u64, update: impl Fn(&mut Usage)) {
        if batch <= self.flushed_batch {
            update(&mut self.clean);
        } else {
            update(&mut self.dirty_total);
            update(self.get_dirty_sum(batch));
        }
    }

    /// Returns the sum that includes the rows of `batch`.
    #[inline]
    fn get_dirty_sum(&mut self, batch: u64) -> &mut Usage {
        // No earlier sum reaches `batch`. If the sums are of consecutive batches, this is the one.
        let last_batch = self.dirty.last().map_or(0, |sum| sum.last_batch);
        let mut index =
            self.dirty.len().saturating_sub((last_batch + 1).saturating_sub(batch) as usize);
        if self.dirty.get(index).is_some_and(|sum| sum.last_batch < batch) {
            index += self.dirty[index..].partition_point(|sum| sum.last_batch < batch);
        }
        if index == self.dirty.len() {
            self.dirty.push(DirtySum {
                first_batch: batch,
                last_batch: batch,
                usage: Usage::default(),
            });
        }
        &mut self.dirty[index].usage
    }

    /// Records that a flush will end at `batch`, which is not below the published batch.
    pub fn set_flush_cut(&mut self, batch: u64) {
        self.flush_cut = batch;
    }

    /// Merges the sums through `published_batch` that `flush_cut` does not separate.
    pub fn merge_published_sums(&mut self, published_batch: u64) {
        if !self.has_flush_cuts {
            return;
        }
        self.dirty.dedup_by(|later, earlier| {
            let is_merged = later.last_batch <= published_batch
                && !(earlier.last_batch..later.last_batch).contains(&self.flush_cut);
            if is_merged {
                earlier.last_batch = later.last_batch;
                earlier.usage.add(later.usage);
            }
            is_merged
        });
        if self.dirty.len() < self.dirty.inline_size() {
            self.dirty.shrink_to_fit();
        }
    }

    /// Call it after each commit and flush.
    pub fn update_published_key_count(&mut self, published_batch: u64) {
        self.published_key_count = self.sum_dirty_rows(published_batch).data_key_count;
    }

    /// Returns a lower bound on the data keys whose newest version is unpublished.
    #[inline]
    pub fn count_queued_keys(&self) -> usize {
        self.dirty_total.data_key_count.saturating_sub(self.published_key_count)
    }

    pub fn get_clean_bytes(&self) -> usize {
        self.clean.byte_count
    }

    pub fn sum_dirty_rows(&self, published_batch: u64) -> Usage {
        let mut total = self.dirty_total;
        let unpublished =
            self.dirty.iter().rev().take_while(|sum| sum.last_batch > published_batch);
        unpublished.for_each(|sum| total.subtract(sum.usage));
        total
    }

    pub fn set_flushed_batch(&mut self, batch: u64) {
        assert!(batch >= self.flushed_batch, "batch {batch} precedes the flushed one");
        self.flushed_batch = batch;
        let flushed_count = self.dirty.partition_point(|sum| sum.first_batch <= batch);
        for sum in self.dirty.drain(..flushed_count) {
            assert!(sum.last_batch <= batch, "batch {batch} is not the cut of a flush");
            self.clean.add(sum.usage);
            self.dirty_total.subtract(sum.usage);
        }
    }

    /// Adds the changes since the last report to `cache`, if they are large or `is_forced`.
    #[inline]
    pub fn report(&mut self, cache: &CacheUsage, table_bytes: usize, is_forced: bool) {
        let Usage { byte_count, probation_bytes, written_bytes, .. } = self.clean;
        let current = [byte_count, probation_bytes, written_bytes, table_bytes];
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sums_of_a_replica_follow_batches_with_gaps() {
        let (mut usage, batches) = (IndexUsage::new(1), [2, 3, 7, 8, 9, 12]);
        let create_rows = |batch: u64| Usage { byte_count: 1 << batch, ..Usage::default() };
        for batch in batches.into_iter().chain(batches) {
            usage.add_rows(batch, create_rows(batch));
        }
        batches.into_iter().for_each(|batch| usage.subtract_rows(batch, create_rows(batch)));
        assert_eq!(usage.sum_dirty_rows(3).byte_count, 0b1100);
        assert_eq!(usage.sum_dirty_rows(8).byte_count, 0b1_1000_1100);
        usage.set_flushed_batch(7);
        assert_eq!(usage.get_clean_bytes(), 0b1000_1100);
        assert_eq!(usage.sum_dirty_rows(12).byte_count, 0b1_0011_0000_0000);
    }
}
