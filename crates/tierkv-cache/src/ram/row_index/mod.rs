//! The rows of one namespace and epoch that are in RAM: queued, unflushed and cached ones alike.
//!
//! Invariants:
//! - A key that is in the index has its newest version there. Every other key's is in the sorted runs
//!   through `flushed_batch`, because only clean rows are removed.
//! - While `is_complete`, every other data key is absent.
//! - A data row from before `cleared_batch` is deleted, although it may still be in the table.

mod locked;

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use tierkv_format::key::is_request;
use tierkv_format::{Key, Position};

pub use self::locked::LockedIndex;
use super::reclaim::{Guard, Reclaimer};
use super::sync::{AtomicBool, AtomicU64};
use super::usage::{CacheUsage, IndexUsage};
use super::version::Row;
use super::version_table::{Cursor, PrefetchedRow, TableSnapshot, VersionTable};

/// From this size on, the removed rows of an index are freed without the usual delay.
const LARGE_RETIRED_BYTES: usize = 8 << 20;

pub enum Lookup<T> {
    /// It may be a tombstone.
    Found(T),
    Absent,
    /// Only the sorted runs can tell.
    Missing,
}

impl<T> Lookup<T> {
    pub fn into_row(self) -> Option<T> {
        if let Self::Found(row) = self { Some(row) } else { None }
    }
}

/// The state of the sorted runs from which a row was loaded.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct FillVersion {
    flushed_batch: u64,
    cleared_batch: u64,
    generation: u64,
}

#[derive(Default)]
pub(super) struct IndexStatistics {
    pub used_bytes: usize,
    pub retired_bytes: usize,
    pub entry_count: usize,
    pub insert_count: u64,
    pub eviction_count: u64,
}

struct State {
    cache_usage: Arc<CacheUsage>,
    usage: IndexUsage,
    /// The batch of the last FLUSHALL, published or not.
    queued_clear_batch: u64,
    /// The CLOCK hands of the promoted rows and of those on probation.
    hands: [Cursor; 2],
    /// Fingerprints of the keys that were recently evicted from probation, direct-mapped.
    ghosts: Vec<u16>,
    is_closed: bool,
    /// The retired bytes from which the cache is notified again.
    notification_bytes: usize,
    insert_count: u64,
    eviction_count: u64,
}

impl State {
    #[cold]
    fn notify_cache(&mut self, retired_bytes: usize) {
        self.cache_usage.rows_retired.notify_one();
        self.notification_bytes = LARGE_RETIRED_BYTES;
        if retired_bytes >= LARGE_RETIRED_BYTES {
            self.cache_usage.large_rows_retired.notify_one();
            self.notification_bytes = usize::MAX;
        }
    }

    fn locate_ghost(&mut self, position: Position) -> Option<(&mut u16, u16)> {
        let index = (position >> 1) as usize & self.ghosts.len().checked_sub(1)?;
        Some((&mut self.ghosts[index], (position >> 34) as u16 | 1))
    }
}

/// Written under the table's lock.
struct Header {
    flushed_batch: AtomicU64,
    /// The batch of the last published FLUSHALL.
    cleared_batch: AtomicU64,
    /// Advances around each change of the runs that no batch describes. Odd while fills are suspended.
    generation: AtomicU64,
    is_complete: AtomicBool,
}

pub struct RowIndex {
    table: VersionTable<Header, State>,
}

#[inline]
fn is_cleared(row: Row<'_>, cleared_batch: u64) -> bool {
    row.get_batch() < cleared_batch && !is_request(row.get_record().get_position())
}

impl RowIndex {
    /// A step of [`Self::remove_rows`] takes about as long as copying this much.
    pub const STEP_COST_BYTES: usize = 64 << 10;

    pub(super) fn new(
        reclaimer: Arc<Reclaimer>,
        cache_usage: Arc<CacheUsage>,
        flushed_batch: u64,
        is_complete: bool,
    ) -> Self {
        let state = State {
            usage: IndexUsage::new(flushed_batch),
            cache_usage,
            queued_clear_batch: 0,
            hands: Default::default(),
            ghosts: Vec::new(),
            is_closed: false,
            notification_bytes: 1,
            insert_count: 0,
            eviction_count: 0,
        };
        let header = Header {
            flushed_batch: flushed_batch.into(),
            cleared_batch: 0.into(),
            generation: 0.into(),
            is_complete: is_complete.into(),
        };
        Self { table: VersionTable::new(reclaimer, flushed_batch, header, state) }
    }

    pub(super) fn belongs_to(&self, cache_usage: &Arc<CacheUsage>) -> bool {
        self.table.update(|_, state| Arc::ptr_eq(&state.cache_usage, cache_usage))
    }

    /// Returns the published state as of this call. It takes no lock and writes no shared memory.
    #[inline]
    pub fn read<'a>(&'a self, guard: &'a Guard<'a>) -> RowSnapshot<'a> {
        let generation = self.table.header.generation.load(SeqCst);
        // A FLUSHALL is stored before its batch is published, so it is loaded afterwards.
        let versions = self.table.read(guard);
        RowSnapshot {
            index: self,
            guard,
            versions,
            cleared_batch: self.table.header.cleared_batch.load(SeqCst),
            generation,
        }
    }

    /// Starts loading the bucket of `position`.
    #[inline]
    pub fn prefetch_bucket(&self, guard: &Guard<'_>, position: Position) {
        self.table.read(guard).prefetch_bucket(position);
    }

    /// Starts loading the row at `position`. It reads the bucket.
    #[inline]
    pub fn prefetch_row(&self, guard: &Guard<'_>, position: Position) {
        self.prefetch_newest(guard, position);
    }

    #[inline]
    pub(super) fn prefetch_newest<'a>(
        &'a self,
        guard: &'a Guard<'_>,
        position: Position,
    ) -> Option<PrefetchedRow<'a>> {
        self.table.read(guard).prefetch_row(position)
    }

    /// Starts loading what [`Self::update`] uses.
    #[inline]
    pub fn prefetch_locked_state(&self) {
        self.table.prefetch_locked_state();
    }

    /// Starts loading the ends of the lists that a write extends. It reads the locked state.
    #[inline]
    pub fn prefetch_write_lists(&self) {
        self.table.prefetch_retired_rows();
    }

    /// Runs `update`, which must take only microseconds, under the index's lock.
    #[inline]
    pub fn update<T>(&self, update: impl FnOnce(&mut LockedIndex<'_, '_>) -> T) -> T {
        self.table.update(|table, state| {
            let result = update(&mut LockedIndex { index: self, table, state });
            if table.get_retired_bytes() >= state.notification_bytes {
                state.notify_cache(table.get_retired_bytes());
            }
            result
        })
    }

    /// Returns whether loaded data rows are refused until the next flush.
    pub fn has_unflushed_clear(&self) -> bool {
        self.table.header.flushed_batch.load(SeqCst) < self.table.header.cleared_batch.load(SeqCst)
    }

    /// Refuses loaded rows until [`Self::resume_fills`], because the runs are about to gain rows.
    pub fn suspend_fills(&self) {
        self.update(|_| {
            self.table.header.is_complete.store(false, SeqCst);
            let generation = self.table.header.generation.fetch_add(1, SeqCst);
            assert!(generation.is_multiple_of(2), "fills are already suspended");
        });
    }

    pub fn are_fills_suspended(&self) -> bool {
        !self.table.header.generation.load(SeqCst).is_multiple_of(2)
    }

    /// Call it while the runs are replaced, before a reader can obtain the new ones.
    pub fn record_run_change(&self) {
        if self.are_fills_suspended() {
            self.table.header.generation.fetch_add(2, SeqCst);
        }
    }

    /// Accepts the rows of loads that start from now on.
    pub fn resume_fills(&self) {
        let generation = self.table.header.generation.fetch_add(1, SeqCst);
        assert!(!generation.is_multiple_of(2), "fills are not suspended");
    }

    /// Hands some removed and replaced rows to the reclaimer. Returns false once none can follow.
    pub(super) fn retire_rows(&self) -> bool {
        let is_released = self.table.update(|table, state| {
            state.notification_bytes = 1;
            table.release_replaced_rows()
        });
        self.table.retire_garbage();
        is_released
    }

    /// Returns the steps that remove the deleted rows, and the clean ones that satisfy `is_removed`.
    /// Each step locks the index for one segment.
    pub fn remove_rows(&self, is_removed: impl Fn(Row<'_>) -> bool) -> impl Iterator<Item = ()> {
        let mut cursor = Cursor::default();
        std::iter::from_fn(move || {
            self.update(|index| index.sweep_segment(&mut cursor, &is_removed))
        })
    }
}

impl Drop for RowIndex {
    fn drop(&mut self) {
        self.table.update(|_, state| state.usage.withdraw(&state.cache_usage));
    }
}

/// The published rows of one instant.
#[derive(Clone, Copy)]
pub struct RowSnapshot<'a> {
    index: &'a RowIndex,
    guard: &'a Guard<'a>,
    versions: TableSnapshot<'a>,
    cleared_batch: u64,
    generation: u64,
}

impl<'a> RowSnapshot<'a> {
    #[inline]
    pub fn get(&self, key: Key<'_>) -> Lookup<Row<'a>> {
        let lookup = self.get_uncounted(key);
        self.guard.count_lookup(!matches!(lookup, Lookup::Missing));
        lookup
    }

    /// Like [`Self::get`], for a lookup that the statistics already include.
    #[inline]
    pub fn get_uncounted(&self, key: Key<'_>) -> Lookup<Row<'a>> {
        let has_key = |row: Row<'_>, _| row.get_record().get_key().bytes == key.bytes;
        match self.versions.find(key.position, true, has_key) {
            Some(row) if is_cleared(row, self.cleared_batch) => Lookup::Absent,
            Some(row) => Lookup::Found(row),
            None if !is_request(key.position) && self.is_complete() => Lookup::Absent,
            None => Lookup::Missing,
        }
    }

    /// Call it after a miss, because an eviction clears the flag before it removes its row.
    #[inline]
    fn is_complete(&self) -> bool {
        self.index.table.header.is_complete.load(SeqCst)
            && self.validate_runs(self.index.table.header.flushed_batch.load(SeqCst)).is_some()
    }

    /// Checks that the runs through `flushed_batch`, which the caller obtained after its lookups,
    /// hold the missing keys as of this snapshot. If not, the caller starts again.
    #[inline]
    pub fn validate_runs(&self, flushed_batch: u64) -> Option<FillVersion> {
        let cleared_batch = self.index.table.header.cleared_batch.load(SeqCst);
        (flushed_batch <= self.versions.get_batch()
            && cleared_batch == self.cleared_batch
            && self.has_current_generation())
        .then_some(FillVersion { flushed_batch, cleared_batch, generation: self.generation })
    }

    /// Returns false if an ingest may have replaced rows since this snapshot was taken.
    #[inline]
    pub fn has_current_generation(&self) -> bool {
        self.index.table.header.generation.load(SeqCst) == self.generation
    }

    /// Calls `visit` for each row at `position`, with its access frequency. It counts no access.
    #[inline]
    pub fn visit_rows(&self, position: Position, mut visit: impl FnMut(Row<'a>, u8)) {
        self.versions.find(position, false, |row, frequency| {
            if !is_cleared(row, self.cleared_batch) {
                visit(row, frequency);
            }
            false
        });
    }
}
