//! The operations on a row index under its lock.

use std::sync::atomic::Ordering::SeqCst;

use smallvec::SmallVec;
use tierkv_format::key::is_request;
use tierkv_format::record::RecordPatch;
use tierkv_format::{Key, Position, RecordKind, RecordRef};
use tierkv_runtime::instrument::is_bug_planted;

use super::super::prefetch::prefetch_line;
use super::super::usage::{EvictionGroup, Usage};
use super::super::version::{OwnedRow, Row, SharedRow};
use super::super::version_table::{Cursor, Entry, LockedTable, TABLE_BYTES_PER_ENTRY};
use super::{FillVersion, IndexStatistics, Lookup, RowIndex, State, is_cleared};

/// The number of buckets that one eviction step examines.
const EVICTION_BUCKET_COUNT: usize = 16;

/// The writer's view, which includes the unpublished versions.
pub struct LockedIndex<'a, 'b> {
    pub(super) index: &'a RowIndex,
    pub(super) table: &'a mut LockedTable<'b>,
    pub(super) state: &'a mut State,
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
        (row.get_batch(), Usage::from_row(row, slot))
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

    /// The write queue reserves the buckets of its own rows. If the cache did, an outage would evict rows.
    #[inline]
    fn count_charged_entries(&self) -> usize {
        self.table.get_entry_count() - self.state.usage.count_queued_keys()
    }

    #[inline]
    fn get_table_bytes(&self) -> usize {
        self.count_charged_entries() * TABLE_BYTES_PER_ENTRY + size_of_val(&self.state.ghosts[..])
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
        self.state.usage.update_published_key_count(batch);
        self.report_usage(false);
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
    pub(in super::super) fn require_flush_cuts(&mut self) {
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
        self.state.usage.update_published_key_count(self.get_published_batch());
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
    pub(in super::super) fn fill(&mut self, row: OwnedRow, version: FillVersion) -> bool {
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
        self.table.mark_as_loaded(entry);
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
    pub(super) fn sweep_segment(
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

    /// Moves the CLOCK hand over a few buckets, and evicts about `max_bytes` or fewer from `group`.
    /// Returns false at the end of the index.
    ///
    /// A new row starts on probation. It is promoted if it is read before the hand reaches it, or if it
    /// returns soon after an eviction. So a scan or a backfill displaces only rows on probation.
    /// A row that a read loaded is flagged, and the hand skips it once, so it stays for a full turn.
    /// A flush adds many rows at once, which turns the hand quickly, so the written rows leave first.
    pub(in super::super) fn evict_rows(&mut self, group: EvictionGroup, max_bytes: usize) -> bool {
        let is_on_probation = group.is_on_probation();
        let hand = &mut self.state.hands[usize::from(is_on_probation)];
        let start = *hand;
        let Some(mut entries) = self.table.advance_cursor(hand, EVICTION_BUCKET_COUNT) else {
            *hand = Cursor::default();
            self.report_usage(true);
            return false;
        };
        entries.retain(|entry| group.contains_slot(self.table.get_slot(*entry)));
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
        let ghost_count = self.count_charged_entries().next_power_of_two();
        if !(ghost_count / 2 + 1..=ghost_count * 2).contains(&self.state.ghosts.len()) {
            self.state.ghosts = vec![0; ghost_count];
        }
        if let Some((ghost, fingerprint)) = self.state.locate_ghost(position) {
            *ghost = fingerprint;
        }
    }

    pub fn get_clean_bytes(&self) -> usize {
        self.state.usage.get_clean_bytes()
    }

    pub fn is_closed(&self) -> bool {
        self.state.is_closed
    }

    /// Refuses later fills, and lets [`RowIndex::remove_rows`] remove every row.
    pub(in super::super) fn close(&mut self) {
        self.state.is_closed = true;
        self.state.ghosts = Vec::new();
        self.index.table.header.is_complete.store(false, SeqCst);
    }

    /// Releases the versions that unpublished batches replaced. The index must be closed and empty.
    pub(in super::super) fn discard_replaced_rows(&mut self) {
        self.table.discard_replaced_rows();
    }

    pub(in super::super) fn get_statistics(&self) -> IndexStatistics {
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
