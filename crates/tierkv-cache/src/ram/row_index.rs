//! The rows of one namespace and epoch that are in RAM: queued, unflushed and cached ones alike.
//!
//! Invariants:
//! - A key that is in the index has its newest version there. Every other key's is in the sorted runs
//!   through `flushed_batch`, because only clean rows are removed.
//! - While `is_complete`, every other data key is absent.
//! - A data row from before `cleared_batch` is deleted, although it may still be in the table.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use smallvec::SmallVec;
use tierkv_format::key::is_request;
use tierkv_format::record::RecordPatch;
use tierkv_format::{Key, Position, RecordKind, RecordRef};
use tierkv_runtime::instrument::is_bug_planted;

use super::prefetch::prefetch_line;
use super::reclaim::{Guard, Reclaimer};
use super::sync::{AtomicBool, AtomicU64};
use super::usage::{CacheUsage, IndexUsage, Usage};
use super::version::{OwnedRow, Row, SharedRow};
use super::version_table::{
    Cursor, Entry, LockedTable, PrefetchedRow, TableSnapshot, VersionTable,
};

/// The number of buckets that one eviction step examines.
const EVICTION_BUCKET_COUNT: usize = 16;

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
    has_notified_cache: bool,
    insert_count: u64,
    eviction_count: u64,
}

impl State {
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
            has_notified_cache: false,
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
            if !state.has_notified_cache && table.get_retired_bytes() > 0 {
                state.has_notified_cache = true;
                state.cache_usage.rows_retired.notify_one();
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
            state.has_notified_cache = false;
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

/// The writer's view, which includes the unpublished versions.
pub struct LockedIndex<'a, 'b> {
    index: &'a RowIndex,
    table: &'a mut LockedTable<'b>,
    state: &'a mut State,
}

impl LockedIndex<'_, '_> {
    #[inline]
    pub fn get_published_batch(&self) -> u64 {
        self.table.get_published_batch()
    }

    /// Returns the newest version of `key`, and the unpublished batch that wrote or deleted it.
    #[inline]
    pub fn get_newest(&self, key: Key<'_>) -> (Lookup<Row<'_>>, Option<u64>) {
        let published_batch = self.get_published_batch();
        let is_data = !is_request(key.position);
        let clear_batch = if is_data { self.state.queued_clear_batch } else { 0 };
        let (lookup, batch) = match self.table.find(key).map(|entry| self.table.get_newest(entry)) {
            Some(row) if row.get_batch() >= clear_batch => (Lookup::Found(row), row.get_batch()),
            Some(_) => (Lookup::Absent, clear_batch),
            None if clear_batch > published_batch => (Lookup::Absent, clear_batch),
            None if is_data && self.index.table.header.is_complete.load(SeqCst) => {
                (Lookup::Absent, 0)
            }
            None => (Lookup::Missing, 0),
        };
        (lookup, (batch > published_batch).then_some(batch))
    }

    /// Returns the unpublished versions of `key`, newest first.
    pub fn list_unpublished(&self, key: Key<'_>) -> Vec<SharedRow> {
        let Some(entry) = self.table.find(key) else { return Vec::new() };
        let get_version = |batch| {
            let row = self.table.get_version(entry, batch)?;
            (row.get_batch() > self.get_published_batch()).then_some(row)
        };
        std::iter::successors(get_version(u64::MAX), |row| get_version(row.get_batch() - 1))
            .map(Row::share)
            .collect()
    }

    /// Returns the batch and the size of the newest version of `entry`.
    #[inline]
    fn get_usage(&self, entry: Entry) -> (u64, Usage) {
        let (row, slot) = (self.table.get_newest(entry), self.table.get_slot(entry));
        (row.get_batch(), Usage::from_row(row, slot.is_on_probation()))
    }

    #[inline]
    fn add_usage(&mut self, entry: Entry) {
        let (batch, usage) = self.get_usage(entry);
        self.state.usage.add_rows(batch, usage);
        self.report_usage(false);
    }

    #[inline]
    fn subtract_usage(&mut self, entry: Entry) {
        let (batch, usage) = self.get_usage(entry);
        self.state.usage.subtract_rows(batch, usage);
    }

    #[inline]
    fn get_table_bytes(&self) -> usize {
        self.table.get_table_bytes() + size_of_val(&self.state.ghosts[..])
    }

    #[inline]
    fn report_usage(&mut self, is_forced: bool) {
        let table_bytes = self.get_table_bytes();
        self.state.usage.report(&self.state.cache_usage, table_bytes, is_forced);
    }

    /// Adds `row` to the unpublished `batch`, which is the newest. If that has a version of the key,
    /// `row` replaces it and takes its label.
    #[inline]
    pub fn write(&mut self, mut row: OwnedRow, batch: u64) -> Row<'_> {
        let entry = match self.table.find(row.get_record().get_key()) {
            Some(entry) => {
                let newest = self.table.get_newest(entry);
                if newest.get_batch() == batch {
                    row.set_label(newest.get_label());
                }
                self.subtract_usage(entry);
                self.table.push_version(entry, row, batch);
                entry
            }
            None => {
                assert!(batch > self.get_published_batch(), "batch {batch} is published");
                self.table.insert(row, batch, true)
            }
        };
        self.state.insert_count += 1;
        self.add_usage(entry);
        self.table.get_newest(entry)
    }

    /// Changes the newest version of `key` in place, if it is in `batch` and unshared.
    pub fn try_patch(&mut self, key: Key<'_>, patch: &RecordPatch, batch: u64) -> Option<Row<'_>> {
        let entry = self.table.find(key)?;
        if self.table.get_newest(entry).get_batch() != batch {
            return None;
        }
        self.subtract_usage(entry);
        let is_patched = self.table.try_patch(entry, patch);
        self.add_usage(entry);
        is_patched.then(|| self.table.get_newest(entry))
    }

    /// Makes the batches through `batch` visible to readers, with one store.
    pub fn publish(&mut self, batch: u64) {
        self.table.publish(batch);
        self.state.usage.merge_published_sums(batch);
    }

    /// Deletes the data rows for writers, at the start of the unpublished `batch`.
    pub fn queue_clear(&mut self, batch: u64) {
        self.state.queued_clear_batch = batch;
    }

    /// Deletes the data rows from before `batch` for readers. [`RowIndex::remove_rows`] frees them.
    pub fn publish_clear(&mut self, batch: u64) {
        assert_eq!(batch, self.get_published_batch() + 1, "a FLUSHALL starts the next batch");
        self.index.table.header.cleared_batch.store(batch, SeqCst);
        self.index.table.header.is_complete.store(!self.state.is_closed, SeqCst);
    }

    /// Declares that [`Self::hold_batch`] precedes each flush.
    pub(super) fn require_flush_cuts(&mut self) {
        self.state.usage.has_flush_cuts = true;
    }

    /// Keeps the rows as of `batch`, which is not below the published one, for [`Self::list_dirty_rows`].
    pub fn hold_batch(&mut self, batch: Option<u64>) {
        self.table.hold_batch(batch);
        batch.into_iter().for_each(|cut| self.state.usage.set_flush_cut(cut));
    }

    /// Returns the dirty rows at `position` as they were written, as of the held `batch`, in key order.
    ///
    /// # Panics
    /// If there is none, although no FLUSHALL followed `batch`.
    #[inline]
    pub fn list_dirty_rows(&self, position: Position, batch: u64) -> SmallVec<[Row<'_>; 3]> {
        let (cleared_batch, mut rows) =
            (self.index.table.header.cleared_batch.load(SeqCst), SmallVec::new());
        self.table.find_at(position, |newest| {
            let row = match newest.get_batch() <= batch {
                true => Some(newest),
                false => (self.table.find(newest.get_record().get_key()))
                    .and_then(|entry| self.table.get_version(entry, batch)),
            };
            if let Some(row) = row
                && !self.state.usage.is_clean(row)
                && !is_cleared(row, cleared_batch)
            {
                rows.push(row.get_original().unwrap_or(row));
            }
            false
        });
        assert!(
            !rows.is_empty() || cleared_batch > batch || self.state.is_closed,
            "a dirty row through batch {batch} is missing"
        );
        rows.sort_unstable_by_key(|row: &Row<'_>| row.get_record().get_key());
        rows
    }

    /// Makes the rows through `batch` clean. Readers must already see the runs that hold them.
    /// Except in a replica, `batch` is the published batch, or the one that was last held.
    pub fn set_flushed_batch(&mut self, batch: u64) {
        assert!(batch <= self.get_published_batch(), "batch {batch} is not published");
        self.index.table.header.flushed_batch.store(batch, SeqCst);
        self.state.usage.set_flushed_batch(batch);
        self.report_usage(true);
    }

    /// Returns the published rows that no sorted run holds.
    pub fn sum_dirty_rows(&self) -> Usage {
        self.state.usage.sum_dirty_rows(self.get_published_batch())
    }

    /// Returns [`Usage::large_paged_bytes`] of all dirty rows, including unpublished ones.
    pub fn sum_large_paged_bytes(&self) -> usize {
        self.state.usage.sum_dirty_rows(u64::MAX).large_paged_bytes
    }

    /// Returns the memory of the versions that a later one has replaced.
    pub fn get_replaced_bytes(&self) -> usize {
        self.table.get_replaced_bytes()
    }

    /// Removes the clean rows at `position` that would save no read: request and ledger records, and
    /// the tombstones of unread keys in a complete index.
    pub fn remove_redundant_rows(&mut self, position: Position) {
        let is_complete = self.index.table.header.is_complete.load(SeqCst);
        while let Some(entry) = self.table.find_at(position, |row| {
            let is_tombstone = row.get_record().get_kind() == RecordKind::Tombstone;
            self.state.usage.is_clean(row)
                && (is_request(position) || (is_tombstone && is_complete))
        }) && (is_request(position) || self.table.get_slot(entry).get_frequency() == 0)
        {
            self.remove(entry);
        }
    }

    /// Replaces the published version of `batch` with `row`, its encoded copy without expired data.
    pub fn prune(&mut self, row: OwnedRow, batch: u64) {
        if let Some(entry) = self.table.find(row.get_record().get_key())
            && self.table.get_newest(entry).get_batch() == batch
        {
            self.replace_published(entry, row);
        }
    }

    fn replace_published(&mut self, entry: Entry, row: OwnedRow) {
        // Only compaction may discard expired data for good, so a flush needs the original.
        let is_dirty = !self.state.usage.is_clean(self.table.get_newest(entry));
        self.subtract_usage(entry);
        self.table.replace_published(entry, row, is_dirty);
        self.add_usage(entry);
    }

    /// Adds a row that was loaded from the runs of `version`. Returns false if it may be stale.
    pub(super) fn fill(&mut self, row: OwnedRow, version: FillVersion) -> bool {
        let flushed_batch = self.index.table.header.flushed_batch.load(SeqCst);
        let cleared_batch = self.index.table.header.cleared_batch.load(SeqCst);
        let generation = self.index.table.header.generation.load(SeqCst);
        // A later write is still dirty, and so in the table, unless it was flushed or cleared.
        let is_current = version == FillVersion { flushed_batch, cleared_batch, generation }
            && (generation.is_multiple_of(2) || is_bug_planted("fill_during_ingest"));
        let is_unchecked = is_bug_planted("stale_cache_fill");
        let key = row.get_record().get_key();
        // The row would get `flushed_batch`, so `is_cleared` would hide one that a later ingest added.
        let would_be_cleared = self.index.has_unflushed_clear() && !is_request(key.position);
        if self.state.is_closed || would_be_cleared || !(is_current || is_unchecked) {
            return false;
        } else if let Some(entry) = self.table.find(key) {
            if is_unchecked
                && self.table.get_newest(entry).get_batch() <= self.get_published_batch()
            {
                self.replace_published(entry, row);
            }
            return false;
        }
        let is_ghost = self.state.locate_ghost(key.position).is_some_and(|(ghost, fingerprint)| {
            *ghost == fingerprint && std::mem::take(ghost) != 0
        });
        let entry = self.table.insert(row, flushed_batch, !is_ghost);
        self.table.replace_flag(entry, !is_ghost);
        self.state.insert_count += 1;
        self.add_usage(entry);
        true
    }

    fn remove(&mut self, entry: Entry) {
        let row = self.table.get_newest(entry);
        if self.index.table.header.is_complete.load(SeqCst)
            && holds_data(row.get_record())
            && !is_cleared(row, self.index.table.header.cleared_batch.load(SeqCst))
            && !is_bug_planted("complete_after_eviction")
        {
            self.index.table.header.is_complete.store(false, SeqCst);
        }
        self.subtract_usage(entry);
        self.table.remove(entry);
        self.report_usage(false);
    }

    fn prefetch_headers(&self, entries: &[Entry]) {
        entries.iter().for_each(|entry| prefetch_line(self.table.get_slot(*entry).get_address()));
    }

    /// Returns `None` after the last segment.
    fn sweep_segment(
        &mut self,
        cursor: &mut Cursor,
        is_removed: impl Fn(Row<'_>) -> bool,
    ) -> Option<()> {
        let (start, cleared_batch) = (*cursor, self.index.table.header.cleared_batch.load(SeqCst));
        let entries = self.table.advance_cursor(cursor, usize::MAX)?;
        self.prefetch_headers(&entries);
        for entry in entries {
            let row = self.table.get_newest(entry);
            if self.state.is_closed
                || is_cleared(row, cleared_batch)
                || (self.state.usage.is_clean(row) && is_removed(row))
            {
                self.remove(entry);
            }
        }
        self.table.shrink_segment(start);
        self.report_usage(true);
        Some(())
    }

    /// Moves the CLOCK hand over a few buckets, and evicts about `max_bytes` or fewer from the rows
    /// that are on probation, or from the others. Returns false at the end of the index.
    ///
    /// A new row starts on probation. It is promoted if it is read before the hand reaches it, or if it
    /// returns soon after an eviction. So a scan or a backfill displaces only rows on probation.
    /// A row that a read loaded is flagged, and the hand skips it once, so it stays for a full turn.
    pub(super) fn evict_rows(&mut self, is_on_probation: bool, max_bytes: usize) -> bool {
        let hand = &mut self.state.hands[usize::from(is_on_probation)];
        let start = *hand;
        let Some(mut entries) = self.table.advance_cursor(hand, EVICTION_BUCKET_COUNT) else {
            *hand = Cursor::default();
            self.report_usage(true);
            return false;
        };
        entries.retain(|entry| self.table.get_slot(*entry).is_on_probation() == is_on_probation);
        entries.retain(|entry| !self.table.replace_flag(*entry, false));
        self.prefetch_headers(&entries);
        let target_bytes = self.state.usage.get_clean_bytes().saturating_sub(max_bytes);
        for entry in entries {
            let (row, frequency) =
                (self.table.get_newest(entry), self.table.get_slot(entry).get_frequency());
            if self.state.usage.get_clean_bytes() <= target_bytes {
                break;
            } else if !self.state.usage.is_clean(row) {
                continue;
            } else if frequency > 0 {
                self.subtract_usage(entry);
                self.table.set_eviction_state(entry, frequency - u8::from(!is_on_probation), false);
                self.add_usage(entry);
                continue;
            } else if is_on_probation {
                self.record_ghost(row.get_record().get_position());
            }
            self.remove(entry);
            self.state.eviction_count += 1;
        }
        self.table.shrink_segment(start);
        self.report_usage(true);
        true
    }

    fn record_ghost(&mut self, position: Position) {
        let ghost_count = self.table.get_entry_count().next_power_of_two();
        if !(ghost_count / 2 + 1..=ghost_count * 2).contains(&self.state.ghosts.len()) {
            self.state.ghosts = vec![0; ghost_count];
        }
        if let Some((ghost, fingerprint)) = self.state.locate_ghost(position) {
            *ghost = fingerprint;
        }
    }

    pub fn is_closed(&self) -> bool {
        self.state.is_closed
    }

    /// Refuses later fills, and lets [`RowIndex::remove_rows`] remove every row.
    pub(super) fn close(&mut self) {
        self.state.is_closed = true;
        self.state.ghosts = Vec::new();
        self.index.table.header.is_complete.store(false, SeqCst);
    }

    /// Releases the versions that unpublished batches replaced. The index must be closed and empty.
    pub(super) fn discard_replaced_rows(&mut self) {
        self.table.discard_replaced_rows();
    }

    pub(super) fn get_statistics(&self) -> IndexStatistics {
        IndexStatistics {
            used_bytes: self.state.usage.get_clean_bytes() + self.get_table_bytes(),
            retired_bytes: self.table.get_retired_bytes(),
            entry_count: self.table.get_entry_count(),
            insert_count: self.state.insert_count,
            eviction_count: self.state.eviction_count,
        }
    }
}

fn holds_data(record: RecordRef<'_>) -> bool {
    record.get_kind() != RecordKind::Tombstone && !is_request(record.get_position())
}
