//! The operations on a version table under its lock. They keep the invariants of the parent module.

use std::ops::Range;
use std::sync::atomic::Ordering::{Relaxed, Release, SeqCst};

use tierkv_format::key::get_table_hash;
use tierkv_format::record::RecordPatch;
use tierkv_format::{Key, Position};
use tierkv_runtime::instrument::is_bug_planted;

use super::super::buckets::{Bucket, Buckets, Slot, SlotIndex};
use super::super::prefetch::{CACHE_LINE_BYTES, prefetch_line};
use super::super::sync::{AtomicUsize, MAX_SEGMENT_BUCKET_COUNT, MIN_ENTRIES_PER_DIRECTORY_ENTRY};
use super::super::version::{OwnedRow, Row, SharedRow};
use super::{
    Content, DEPTH_SHIFT, GROUP_ROW_COUNT, ReplacedRow, Root, Segment, get_directory_index,
    get_link, is_full_group,
};

const MAX_ENTRIES_PER_BUCKET: usize = 5;
/// The bucket memory of one entry in a segment that has just grown.
pub(in super::super) const TABLE_BYTES_PER_ENTRY: usize =
    (2 * size_of::<Bucket>()).div_ceil(MAX_ENTRIES_PER_BUCKET);
const MAX_PREFETCH_LINE_COUNT: usize = 16;
/// A commit releases replaced versions beyond this size itself. Later writes release the rest.
const MAX_UNRELEASED_BYTES: usize = 512 << 10;
const MAX_ROWS_RELEASED_BY_COMMIT: usize = 2048;

fn create_slot(row: OwnedRow, batch: u64, frequency: u8, is_on_probation: bool) -> Slot {
    let end_address = row.get_record().into_parts().0.as_ptr_range().end.addr();
    let address = row.into_address(batch);
    let line_count = end_address.div_ceil(CACHE_LINE_BYTES) - address / CACHE_LINE_BYTES;
    Slot::new(address, line_count.min(MAX_PREFETCH_LINE_COUNT) as u8)
        .with_state(frequency, is_on_probation)
}

/// The location of a key. An insertion invalidates it.
#[derive(Clone, Copy)]
pub(in super::super) struct Entry {
    directory_index: usize,
    slot_index: SlotIndex,
}

/// A position in an iteration over all entries. It misses none that a split of a segment moves.
#[derive(Clone, Copy, Default)]
pub(in super::super) struct Cursor {
    segment_index: usize,
    bucket_index: usize,
}

pub(in super::super) struct LockedTable<'a> {
    pub(super) root: &'a Root,
    pub(super) content: &'a mut Content,
}

impl LockedTable<'_> {
    #[inline]
    pub fn get_published_batch(&self) -> u64 {
        self.root.published_batch.load(Relaxed)
    }

    /// Returns the oldest batch whose versions are all still allocated.
    fn get_retained_batch(&self) -> u64 {
        self.get_published_batch().min(self.content.held_batch.unwrap_or(u64::MAX))
    }

    pub fn get_entry_count(&self) -> usize {
        self.content.entry_count
    }

    pub fn get_replaced_bytes(&self) -> usize {
        self.content.replaced_bytes
    }

    /// Returns the memory that is replaced or removed, and not yet handed to the reclaimer.
    #[inline]
    pub fn get_retired_bytes(&self) -> usize {
        self.content.replaced_bytes + self.content.garbage.byte_count
    }

    #[inline]
    fn get_buckets(&self, directory_index: usize) -> Buckets<'_> {
        // SAFETY: The directory names only the arrays of `segments`, which this borrow keeps.
        unsafe { Buckets::unpack(self.content.directory[directory_index].load(Relaxed)) }
    }

    #[inline]
    pub fn get_slot(&self, entry: Entry) -> Slot {
        self.get_buckets(entry.directory_index).get(entry.slot_index).expect("the entry is valid")
    }

    /// `slot` must be in this table.
    #[inline]
    fn borrow_row(&self, slot: Slot) -> Row<'_> {
        // SAFETY: The slot owns the version. Removing or patching it needs a mutable borrow.
        unsafe { get_link(slot).borrow() }
    }

    #[inline]
    pub fn get_newest(&self, entry: Entry) -> Row<'_> {
        self.borrow_row(self.get_slot(entry))
    }

    /// Returns the newest version through `batch`, which must not precede the published or held one.
    #[inline]
    pub fn get_version(&self, entry: Entry, batch: u64) -> Option<Row<'_>> {
        assert!(batch >= self.get_retained_batch(), "the versions of batch {batch} are released");
        // SAFETY: No version that a batch after `batch` replaced is garbage.
        unsafe { get_link(self.get_slot(entry)).find_version(batch) }
    }

    /// Returns the first entry at `position` for which `is_match`, given its newest version, is true.
    #[inline]
    pub fn find_at<'t>(
        &'t self,
        position: Position,
        mut is_match: impl FnMut(Row<'t>) -> bool,
    ) -> Option<Entry> {
        let hash = get_table_hash(position);
        let directory_index = get_directory_index(hash, self.content.directory.len());
        let (slot_index, _) = self.get_buckets(directory_index).find(hash, |slot| {
            let row = self.borrow_row(slot);
            row.get_record().get_position() == position && is_match(row)
        })?;
        Some(Entry { directory_index, slot_index })
    }

    #[inline]
    pub fn find(&self, key: Key<'_>) -> Option<Entry> {
        self.find_at(key.position, |row| row.get_record().get_key().bytes == key.bytes)
    }

    /// Returns the entries of the next `bucket_count` buckets or fewer, or `None` after the last.
    pub fn advance_cursor(&self, cursor: &mut Cursor, bucket_count: usize) -> Option<Vec<Entry>> {
        let segment = self.content.segments.get(cursor.segment_index)?;
        let directory_index = self.get_directory_range(segment).start;
        let start = cursor.bucket_index.min(segment.buckets.len());
        let end = start.saturating_add(bucket_count).min(segment.buckets.len());
        cursor.bucket_index = end;
        if end == segment.buckets.len() {
            *cursor = Cursor { segment_index: cursor.segment_index + 1, bucket_index: 0 };
        }
        let mut entries = Vec::with_capacity((end - start) * MAX_ENTRIES_PER_BUCKET);
        for (index, _) in Buckets(&segment.buckets[start..end]).iter_slots() {
            entries.push(Entry { directory_index, slot_index: start * 8 + index });
        }
        Some(entries)
    }

    /// Adds the first version of a key that is not in the table.
    pub fn insert(&mut self, row: OwnedRow, batch: u64, is_on_probation: bool) -> Entry {
        assert!(!self.content.is_discarded, "the table is discarded");
        let hash = get_table_hash(row.get_record().get_position());
        loop {
            let directory_index = get_directory_index(hash, self.content.directory.len());
            let segment_index = self.content.segment_indexes[directory_index] as usize;
            let segment = &mut self.content.segments[segment_index];
            if segment.entry_count < MAX_ENTRIES_PER_BUCKET * segment.buckets.len() {
                segment.entry_count += 1;
                self.content.entry_count += 1;
                let slot = create_slot(row, batch, (!is_on_probation).into(), is_on_probation);
                let slot_index = Buckets(&segment.buckets).insert(hash, slot);
                return Entry { directory_index, slot_index };
            }
            self.grow_segment(segment_index);
        }
    }

    /// Returns the replaced version, and the memory that only it retains. The new one inherits its
    /// eviction state.
    #[inline]
    fn replace_newest(&mut self, entry: Entry, row: OwnedRow, batch: u64) -> (SharedRow, usize) {
        let old_slot = self.get_slot(entry);
        let slot = create_slot(row, batch, old_slot.get_frequency(), old_slot.is_on_probation())
            .with_flag(old_slot.get_flag())
            .with_loaded(old_slot.is_loaded());
        self.get_buckets(entry.directory_index).replace(entry.slot_index, slot);
        // SAFETY: The slot owned this reference, and has been overwritten.
        let old_row = unsafe { get_link(old_slot).take_reference() };
        let byte_count = old_row.view().get_exclusive_bytes(self.borrow_row(slot));
        (old_row, byte_count)
    }

    /// Adds a version of the unpublished `batch`, which is the newest.
    #[inline]
    pub fn push_version(&mut self, entry: Entry, mut row: OwnedRow, batch: u64) {
        let old_batch = self.get_newest(entry).get_batch();
        assert!(
            batch > self.get_published_batch() && batch >= old_batch,
            "batch {batch} is closed"
        );
        row.set_previous(self.get_version(entry, batch - 1));
        let (old_row, byte_count) = self.replace_newest(entry, row, batch);
        if old_batch == batch {
            return self.content.garbage.add_row(old_row, byte_count);
        }
        let content = &mut *self.content;
        content.replaced.push_back(ReplacedRow { batch, row: old_row, byte_count });
        content.replaced_bytes += byte_count;
        content.group_row_count += 1;
        content.group_bytes += byte_count;
        // Writers free rows at the rate at which they replace them, so the block pools neither overflow nor run empty.
        if is_full_group(content.group_row_count, content.group_bytes) {
            (content.group_row_count, content.group_bytes) = (0, 0);
            self.release_replaced_rows();
        }
    }

    /// Replaces the newest version, which must be published, with an equivalent one.
    pub fn replace_published(&mut self, entry: Entry, mut row: OwnedRow, keeps_original: bool) {
        let newest = self.get_newest(entry);
        let batch = newest.get_batch();
        assert!(batch <= self.get_published_batch(), "batch {batch} is not published");
        if keeps_original {
            row.set_original(newest.get_original().unwrap_or(newest).share());
        } else {
            row.set_previous(None);
        }
        let (old_row, byte_count) = self.replace_newest(entry, row, batch);
        self.content.garbage.add_row(old_row, byte_count);
    }

    /// Changes the newest version in place. Returns false if it is published or shared.
    pub fn try_patch(&mut self, entry: Entry, patch: &RecordPatch) -> bool {
        (self.get_newest(entry).get_batch() > self.get_published_batch()
            || is_bug_planted("patch_changes_committed_pages"))
            // SAFETY: Only a holder of the lock can borrow an unpublished version. The bug is planted
            // only in the simulation, which has one thread.
            && unsafe { get_link(self.get_slot(entry)).try_patch(patch) }
    }

    pub fn set_eviction_state(&mut self, entry: Entry, frequency: u8, is_on_probation: bool) {
        let slot = self.get_slot(entry).with_state(frequency, is_on_probation);
        self.get_buckets(entry.directory_index).replace(entry.slot_index, slot);
    }

    /// Records that a read inserted `entry`. Later versions inherit that.
    pub fn mark_as_loaded(&mut self, entry: Entry) {
        let slot = self.get_slot(entry).with_loaded(true);
        self.get_buckets(entry.directory_index).replace(entry.slot_index, slot);
    }

    /// Sets a flag of the slot that later versions inherit, and returns its former value.
    pub fn replace_flag(&mut self, entry: Entry, flag: bool) -> bool {
        let slot = self.get_slot(entry);
        if slot.get_flag() != flag {
            self.get_buckets(entry.directory_index).replace(entry.slot_index, slot.with_flag(flag));
        }
        slot.get_flag()
    }

    /// Removes a key with all its versions. Other entries stay valid.
    pub fn remove(&mut self, entry: Entry) {
        let slot = self.get_slot(entry);
        let hash = get_table_hash(self.borrow_row(slot).get_record().get_position());
        self.get_buckets(entry.directory_index).remove(hash, entry.slot_index);
        let content = &mut *self.content;
        content.segments[content.segment_indexes[entry.directory_index] as usize].entry_count -= 1;
        content.entry_count -= 1;
        // SAFETY: The slot owned this reference, and has been cleared.
        let row = unsafe { get_link(slot).take_reference() };
        let byte_count = row.view().get_charged_bytes();
        content.garbage.add_row(row, byte_count);
    }

    pub fn publish(&mut self, batch: u64) {
        assert!(batch >= self.get_published_batch(), "batch {batch} precedes the published one");
        self.root.published_batch.store(batch, SeqCst);
        while self.content.replaced_bytes > MAX_UNRELEASED_BYTES
            && self.content.garbage.rows.len() < MAX_ROWS_RELEASED_BY_COMMIT
            && self.release_replaced_rows()
        {}
    }

    /// Keeps the versions as of `batch` readable by [`Self::get_version`], until the next call.
    pub fn hold_batch(&mut self, batch: Option<u64>) {
        let published_batch = self.get_published_batch();
        assert!(batch.is_none_or(|batch| batch >= published_batch), "{batch:?} is released");
        self.content.held_batch = batch;
    }

    /// Turns a group of the oldest replaced versions into garbage. Returns false if all are still needed.
    pub fn release_replaced_rows(&mut self) -> bool {
        let retained_batch =
            if self.content.is_discarded { u64::MAX } else { self.get_retained_batch() };
        let Content { replaced, replaced_bytes, garbage, .. } = &mut *self.content;
        let (mut row_count, mut byte_count) = (0, 0);
        while !is_full_group(row_count, byte_count)
            && let Some(oldest) = replaced.pop_front_if(|row| row.batch <= retained_batch)
        {
            garbage.rows.reserve(GROUP_ROW_COUNT - row_count);
            garbage.rows.push(oldest.row);
            (row_count, byte_count) = (row_count + 1, byte_count + oldest.byte_count);
        }
        *replaced_bytes -= byte_count;
        garbage.byte_count += byte_count;
        if replaced.len() < replaced.capacity() / 16 {
            replaced.shrink_to(replaced.len() * 4);
        }
        row_count > 0
    }

    /// Lets [`Self::release_replaced_rows`] release every version. The table must stay empty.
    pub fn discard_replaced_rows(&mut self) {
        assert_eq!(self.content.entry_count, 0, "the table still has entries");
        self.content.is_discarded = true;
    }

    fn get_directory_range(&self, segment: &Segment) -> Range<usize> {
        let length = self.content.directory.len();
        let start = get_directory_index(segment.prefix, length);
        start..start + (length >> segment.depth)
    }

    /// Returns the slots of a segment with their hashes.
    fn list_slots(&self, segment_index: usize) -> Vec<(u64, Slot)> {
        let segment = &self.content.segments[segment_index];
        let mut slots = Vec::with_capacity(segment.entry_count);
        for (_, slot) in Buckets(&segment.buckets).iter_slots() {
            prefetch_line(slot.get_address() + CACHE_LINE_BYTES / 2);
            slots.push((0, slot));
        }
        for (hash, slot) in &mut slots {
            *hash = get_table_hash(self.borrow_row(*slot).get_record().get_position());
        }
        slots
    }

    /// Gives a segment a new array with `slots`. Readers of the old array see the former state.
    pub(super) fn rebuild_segment(
        &mut self,
        segment_index: usize,
        slots: &[(u64, Slot)],
        bucket_count: usize,
    ) {
        let buckets: Vec<_> = std::iter::repeat_with(Bucket::default).take(bucket_count).collect();
        for (hash, slot) in slots {
            Buckets(&buckets).insert(*hash, *slot);
        }
        let directory_range = self.get_directory_range(&self.content.segments[segment_index]);
        let content = &mut *self.content;
        for index in directory_range {
            content.directory[index].store(Buckets(&buckets).pack(), Release);
            content.segment_indexes[index] = segment_index as u32;
        }
        let segment = &mut content.segments[segment_index];
        segment.entry_count = slots.len();
        let old_buckets = std::mem::replace(&mut segment.buckets, buckets);
        content.garbage.byte_count += size_of_val(&old_buckets[..]);
        content.garbage.bucket_arrays.push(old_buckets);
    }

    pub(super) fn replace_directory(
        &mut self,
        directory: Vec<AtomicUsize>,
        segment_indexes: Vec<u32>,
    ) {
        let address = directory.as_ptr().expose_provenance();
        assert!(address >> DEPTH_SHIFT == 0, "address {address:#x} leaves no bits for the depth");
        let depth = directory.len().ilog2() as usize;
        self.root.packed_directory.store(address | depth << DEPTH_SHIFT, Release);
        self.content.segment_indexes = segment_indexes;
        let old_directory = std::mem::replace(&mut self.content.directory, directory);
        self.content.garbage.byte_count += size_of_val(&old_directory[..]);
        self.content.garbage.directories.push(old_directory);
    }

    /// Doubles a small segment, and splits a large one.
    #[cold]
    fn grow_segment(&mut self, segment_index: usize) {
        let slots = self.list_slots(segment_index);
        let Content { directory, segment_indexes, segments, entry_count, .. } = &*self.content;
        let Segment { prefix, depth, .. } = segments[segment_index];
        let (bucket_count, length) = (segments[segment_index].buckets.len(), directory.len());
        let is_directory_full = depth == length.ilog2();
        if bucket_count < MAX_SEGMENT_BUCKET_COUNT
            || (is_directory_full && *entry_count < length * MIN_ENTRIES_PER_DIRECTORY_ENTRY)
        {
            return self.rebuild_segment(segment_index, &slots, 2 * bucket_count);
        }
        if is_directory_full {
            let old_indexes = || (0..2 * length).map(|index| index / 2);
            self.replace_directory(
                old_indexes().map(|index| directory[index].load(Relaxed).into()).collect(),
                old_indexes().map(|index| segment_indexes[index]).collect(),
            );
        }
        let (split_bit, depth) = (1 << (63 - depth), depth + 1);
        let (low_slots, high_slots): (Vec<_>, Vec<_>) =
            slots.into_iter().partition(|(hash, _)| hash & split_bit == 0);
        let (segments, prefix) = (&mut self.content.segments, prefix | split_bit);
        segments[segment_index].depth = depth;
        segments.push(Segment { buckets: Vec::new(), prefix, depth, entry_count: 0 });
        self.rebuild_segment(self.content.segments.len() - 1, &high_slots, bucket_count);
        self.rebuild_segment(segment_index, &low_slots, bucket_count);
    }

    /// Shrinks the segment at `cursor` if it is almost empty. That invalidates its entries.
    pub fn shrink_segment(&mut self, cursor: Cursor) {
        let segment = &self.content.segments[cursor.segment_index];
        if segment.entry_count < segment.buckets.len() / 2 {
            let slots = self.list_slots(cursor.segment_index);
            self.rebuild_segment(
                cursor.segment_index,
                &slots,
                (slots.len() / 2).next_power_of_two(),
            );
        }
    }
}
