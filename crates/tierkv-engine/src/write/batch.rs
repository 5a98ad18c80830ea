//! The writes of one log segment. Their versions are in the row index, labelled with their entry here.
//!
//! A short record is appended to one buffer, so that the segment is encoded from recently used memory.
//! A long one is shared with the index, and copied only into the segment. If little of it has
//! changed, the buffer holds the changes, and the segment may get an edit instead.

mod order;

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use tierkv_cache::{AppendHint, LockedIndex, Lookup, OwnedRow, Row, RowIndex, SharedRow};
use tierkv_format::edit::Edit;
use tierkv_format::ledger::{LedgerEntry, find_ttl_class};
use tierkv_format::record::RecordPatch;
use tierkv_format::{Key, OwnedKey, Position, Record, RecordRef};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tierkv_runtime::{MemoryPool, Reservation};

use self::order::Order;
use super::admission::Admission;
use super::transaction::{Content, Difference, Version};

/// The version's header, its slot in the index, and its entry.
const RECORD_OVERHEAD_BYTES: usize = 128;
pub(super) const MAX_COPIED_BYTES: usize = 256;
/// A batch reserves up to this much ahead, because all threads share the pool's counter.
const MAX_SPARE_BYTES: usize = 32 << 10;
/// A larger patch would hold the lock of the row index for too long, so it is applied to a copy.
const MAX_LOCKED_PATCH_ENTRY_COUNT: usize = 64;

/// Returns the part of `byte_count` that counts for an edit of `record`. An encoded row is copied but
/// not uploaded, and a paged one is not even copied.
#[inline]
fn scale_edited_bytes(record: RecordRef<'_>, byte_count: usize) -> usize {
    if record.get_paged_value().is_some() { 0 } else { byte_count / 16 }
}

/// Returns the memory that a record of `length` bytes occupies in the write queue.
#[inline]
pub(super) fn get_memory_bytes(length: usize) -> usize {
    // A size class wastes an eighth on average.
    length * 9 / 8 + RECORD_OVERHEAD_BYTES + if length <= MAX_COPIED_BYTES { length } else { 0 }
}

#[inline]
fn convert_range(range: &Range<u32>) -> Range<usize> {
    range.start as usize..range.end as usize
}

enum Location {
    Buffer(Range<u32>),
    Index(SharedRow),
}

/// All changes of a key since its version in `base_batch`.
struct Changes {
    base_batch: u64,
    /// A range of the buffer, which may grow up to `capacity_end`.
    range: Range<u32>,
    capacity_end: u32,
    /// This entry's part of [`Batch::unlogged_bytes`].
    unlogged_bytes: u32,
    /// At least the memory of the pages that the changes have copied, or `u32::MAX` if that is unknown.
    copied_page_bytes: u32,
}

impl Changes {
    /// Returns this entry's part of [`Batch::shared_bytes`].
    #[inline]
    fn get_shared_bytes(&self) -> usize {
        self.unlogged_bytes.saturating_sub(self.copied_page_bytes) as usize
    }
}

struct Entry {
    changes: Option<Changes>,
    position: Position,
    location: Location,
}

pub(crate) struct Batch {
    pub number: u64,
    /// The batch starts by deleting every key (FLUSHALL).
    pub is_clearing: bool,
    pub has_relative_expiry: bool,
    /// The time of the first evaluation.
    pub(super) start_ms: u64,
    /// One for each key.
    entries: Vec<Entry>,
    /// By entry index, whether only rows of tracked imports wrote the key. A missing flag is false.
    imported_flags: Vec<bool>,
    /// By entry index, the earliest expiry time of the key's versions, if that TTL has a class (L9).
    expiry_times_ms: Vec<Option<u64>>,
    buffer: Vec<u8>,
    order: OnceLock<Order>,
    /// With `shared_bytes` subtracted, the part of `reservation` that is in use.
    memory_bytes: usize,
    /// The part of `memory_bytes` that counts the copies of records in `buffer`.
    copied_bytes: usize,
    /// The part of `memory_bytes` that does not count, because edits stand for its rows.
    unlogged_bytes: usize,
    /// The part of `unlogged_bytes` that is not reserved, because those pages belong to earlier versions.
    shared_bytes: usize,
    reservation: Reservation,
}

/// Where the next write will extend the open batch.
#[derive(Default)]
pub(super) struct BatchEnd {
    entries: AppendHint,
    buffer: AppendHint,
}

impl BatchEnd {
    #[inline]
    pub fn set_batch(&self, batch: &Batch) {
        self.entries.set_end(&batch.entries);
        self.buffer.set_end(&batch.buffer);
    }

    #[inline]
    pub fn prefetch_lines(&self) {
        self.entries.prefetch_lines(2);
        self.buffer.prefetch_lines(3);
    }
}

impl Drop for Batch {
    fn drop(&mut self) {
        self.prefetch_shared_rows();
    }
}

impl Batch {
    pub(super) fn new(number: u64, start_ms: u64, reservation: Reservation) -> Self {
        Self {
            number,
            is_clearing: false,
            has_relative_expiry: false,
            start_ms,
            entries: Vec::new(),
            imported_flags: Vec::new(),
            expiry_times_ms: Vec::new(),
            buffer: Vec::new(),
            order: OnceLock::new(),
            memory_bytes: 0,
            copied_bytes: 0,
            unlogged_bytes: 0,
            shared_bytes: 0,
            reservation,
        }
    }

    /// Returns the number of entries and the length of the buffer.
    pub(super) fn get_lengths(&self) -> (usize, usize) {
        (self.entries.len(), self.buffer.len())
    }

    /// Makes room for a little more than the result of another batch's [`Self::get_lengths`].
    pub(super) fn reserve_lengths(&mut self, (entry_count, buffer_bytes): (usize, usize)) {
        self.entries.reserve(entry_count * 5 / 4);
        self.buffer.reserve(buffer_bytes * 5 / 4);
    }

    pub fn get_key_count(&self) -> usize {
        self.entries.len()
    }

    /// Returns the size by which commits are limited: the memory, with only a fraction of edited rows.
    #[inline]
    pub fn get_memory_bytes(&self) -> usize {
        self.memory_bytes - self.unlogged_bytes
    }

    /// Returns a little more than the length of the logged records and their digest. It reads no entry.
    pub fn estimate_log_bytes(&self) -> usize {
        self.get_memory_bytes()
            - self.copied_bytes
            - self.entries.len() * RECORD_OVERHEAD_BYTES * 3 / 4
    }

    /// Starts loading the headers of the rows, which hold their lengths and reference counts.
    fn prefetch_shared_rows(&self) {
        for entry in &self.entries {
            if let Location::Index(row) = &entry.location {
                row.prefetch();
            }
        }
    }

    /// Returns whether `admission` allows `byte_count` more bytes.
    #[inline]
    pub(super) fn try_reserve(
        &mut self,
        pool: &MemoryPool,
        admission: Admission,
        byte_count: usize,
    ) -> bool {
        let reservation = &mut self.reservation;
        let used_bytes = self.memory_bytes - self.shared_bytes;
        let spare_bytes = (used_bytes / 8).min(MAX_SPARE_BYTES);
        match (used_bytes + byte_count).saturating_sub(reservation.get_byte_count()) {
            0 => admission != Admission::Refused,
            missing_bytes => {
                admission.try_grow(pool, reservation, missing_bytes + spare_bytes)
                    || admission.try_grow(pool, reservation, missing_bytes)
            }
        }
    }

    /// Reserves exactly the memory that is in use.
    pub(super) fn close(&mut self) {
        let used_bytes = self.memory_bytes - self.shared_bytes;
        self.reservation.force_grow(used_bytes.saturating_sub(self.reservation.get_byte_count()));
        self.reservation.shrink(self.reservation.get_byte_count() - used_bytes);
    }

    /// Adds `version` to this batch and to `index`. The caller has reserved [`get_memory_bytes`].
    /// `changes` is the buffer of its transaction, which wrote only rows of tracked imports if `is_imported`.
    #[inline]
    pub(super) fn add_version(
        &mut self,
        index: &RowIndex,
        mut version: Version,
        changes: &[u8],
        is_imported: bool,
    ) {
        let copied_page_bytes = version.estimate_copied_bytes().unwrap_or(usize::MAX);
        let difference = version.difference.take().filter(|difference| difference.is_complete);
        let former_count = self.entries.len();
        let entry_index = self.write_version(index, version);
        if let Some(flag) = self.imported_flags.get_mut(entry_index) {
            *flag &= is_imported;
        } else if is_imported && entry_index == former_count {
            self.imported_flags.resize(entry_index, false);
            self.imported_flags.push(true);
        }
        let earlier = self.entries[entry_index].changes.take();
        if let Some(earlier) = &earlier {
            self.unlogged_bytes -= earlier.unlogged_bytes as usize;
            self.shared_bytes -= earlier.get_shared_bytes();
        }
        if let Some(Difference { base_batch, changes: range, .. }) = difference {
            let none = Changes {
                base_batch,
                range: 0..0,
                capacity_end: 0,
                unlogged_bytes: 0,
                copied_page_bytes: 0,
            };
            if let Some(mut earlier) = if base_batch == self.number { earlier } else { Some(none) }
            {
                let byte_count = copied_page_bytes.try_into().unwrap_or(u32::MAX);
                earlier.copied_page_bytes = earlier.copied_page_bytes.saturating_add(byte_count);
                self.add_changes(entry_index, earlier, &changes[range]);
            }
        }
    }

    /// Sets the changes of an entry to `changes` and then `added`, unless the whole row is cheaper.
    fn add_changes(&mut self, entry_index: usize, mut changes: Changes, added: &[u8]) {
        let Location::Index(row) = &self.entries[entry_index].location else { return };
        if is_bug_planted("edit_omits_earlier_changes") {
            changes.range.end = changes.range.start;
        }
        let record = row.view().get_record();
        let (row_length, length) = (record.get_length(), changes.range.len() + added.len());
        if length > row_length / 2 {
            return;
        } else if changes.range.end as usize + added.len() > changes.capacity_end as usize {
            let (start, capacity) = (self.buffer.len(), length + changes.range.len());
            self.buffer.extend_from_within(convert_range(&changes.range));
            changes.range = start as u32..self.buffer.len() as u32;
            self.buffer.resize(start + capacity, 0);
            changes.capacity_end = self.buffer.len().try_into().expect("a batch is below 4 GiB");
            self.memory_bytes += capacity;
        }
        self.buffer[changes.range.end as usize..][..added.len()].copy_from_slice(added);
        changes.range.end += added.len() as u32;
        let logged_bytes = record.get_paged_value().map_or(0, |_| record.into_parts().0.len());
        let row_bytes = get_memory_bytes(row_length) - RECORD_OVERHEAD_BYTES - logged_bytes;
        changes.unlogged_bytes = (row_bytes - scale_edited_bytes(record, row_bytes)) as u32;
        self.unlogged_bytes += changes.unlogged_bytes as usize;
        self.shared_bytes += changes.get_shared_bytes();
        self.entries[entry_index].changes = Some(changes);
    }

    /// Logs whole rows where the base is not after `flush_cut`. Returns whether an edit remains.
    pub(super) fn select_edits(&mut self, flush_cut: u64) -> bool {
        if self.unlogged_bytes > 0 {
            for entry in &mut self.entries {
                if let Some(changes) = entry.changes.take_if(|each| each.base_batch <= flush_cut) {
                    self.unlogged_bytes -= changes.unlogged_bytes as usize;
                    self.shared_bytes -= changes.get_shared_bytes();
                }
            }
        }
        self.unlogged_bytes > 0
    }

    fn get_edit<'a>(&'a self, entry: &'a Entry) -> Option<Edit<'a>> {
        let Changes { base_batch, ref range, .. } = *entry.changes.as_ref()?;
        let value_length = self.get_record(entry).get_value_length() as u32;
        Some(Edit {
            batch: self.number,
            base_batch,
            value_length,
            changes: &self.buffer[convert_range(range)],
        })
    }

    /// Returns the index of the key's entry.
    #[inline]
    fn write_version(&mut self, index: &RowIndex, mut version: Version) -> usize {
        let mut row = match version.content {
            Content::Row(row) => row,
            Content::Record(record) => OwnedRow::from_record(record.view()),
            Content::Previewed(preview) => {
                let (record, patch) = preview.into_patched();
                version.content = Content::Patched(record, patch);
                return self.write_version(index, version);
            }
            Content::Patched(record, patch)
                if version.is_patch_of_input
                    && patch.get_entry_count() <= MAX_LOCKED_PATCH_ENTRY_COUNT =>
            {
                match self.patch_newest(index, record, &patch) {
                    Ok(entry_index) => return entry_index,
                    Err(row) => row,
                }
            }
            Content::Patched(record, patch) => OwnedRow::from_patched_record(record, &patch),
        };
        if let Some(entry) = LedgerEntry::assign_batch(row.get_record(), self.number) {
            row = OwnedRow::from_record(entry.view());
        }
        row.set_label(self.entries.len());
        index.update(|index| self.set_entry(index.write(row, self.number)))
    }

    /// Patches the version that `record` shares, if it is in this batch, and returns its entry.
    /// Otherwise returns a patched copy.
    #[inline(never)]
    fn patch_newest(
        &mut self,
        index: &RowIndex,
        record: Record,
        patch: &RecordPatch,
    ) -> Result<usize, OwnedRow> {
        let key_bytes = smallvec::SmallVec::<[u8; 64]>::from_slice(record.get_key().bytes);
        let key = Key { position: record.get_position(), bytes: &key_bytes };
        if is_bug_planted("patch_changes_committed_pages")
            && record.view().get_paged_value().is_some()
        {
            let row = OwnedRow::from_patched_record(record, patch);
            index.update(|index| {
                let batch = index.get_newest(key).0.into_row().map(|row| row.get_batch());
                batch.into_iter().for_each(|batch| _ = index.try_patch(key, patch, batch));
            });
            return Err(row);
        }
        let try_patch = |index: &mut LockedIndex<'_, '_>| {
            let label = match index.get_newest(key).0 {
                Lookup::Found(row)
                    if row.get_batch() == self.number
                        && std::ptr::eq(
                            row.get_record().into_parts().0,
                            record.view().into_parts().0,
                        ) =>
                {
                    row.get_label()
                }
                _ => return Err(record),
            };
            // The index must hold the only reference.
            drop(record);
            self.release_row(label);
            if let Some(row) = index.try_patch(key, patch, self.number) {
                record_probe("engine.row_patched_in_place");
                return Ok(self.set_entry(row));
            }
            let Lookup::Found(row) = index.get_newest(key).0 else { unreachable!("found above") };
            Err(row.to_record())
        };
        index.update(try_patch).map_err(|record| OwnedRow::from_patched_record(record, patch))
    }

    #[inline]
    fn release_row(&mut self, entry_index: usize) {
        let location = &mut self.entries[entry_index].location;
        if let Location::Index(row) = location {
            self.memory_bytes -= get_memory_bytes(row.view().get_record().get_length());
            *location = Location::Buffer(0..0);
        }
    }

    #[inline]
    fn set_entry(&mut self, row: Row<'_>) -> usize {
        let (record, entry_index) = (row.get_record(), row.get_label());
        let ((bytes, paged_value), length) = (record.into_parts(), record.get_length());
        if entry_index == self.entries.len() {
            let (position, location) = (record.get_position(), Location::Buffer(0..0));
            self.entries.push(Entry { position, location, changes: None });
        }
        if let Some(expiry_ms) = record.get_expiry().get_earliest_ms() {
            self.record_expiry_time(entry_index, expiry_ms);
        }
        self.release_row(entry_index);
        match &mut self.entries[entry_index].location {
            location if paged_value.is_some() => *location = Location::Index(row.share()),
            // A hot key must not fill the batch.
            Location::Buffer(range) if length <= range.len() => {
                range.end = range.start + bytes.len() as u32;
                self.buffer[convert_range(range)].copy_from_slice(bytes);
                return entry_index;
            }
            location if length <= MAX_COPIED_BYTES => {
                self.buffer.extend_from_slice(bytes);
                self.copied_bytes += bytes.len();
                let end = u32::try_from(self.buffer.len()).expect("a batch is below 4 GiB");
                *location = Location::Buffer(end - bytes.len() as u32..end);
            }
            location => *location = Location::Index(row.share()),
        }
        self.memory_bytes += get_memory_bytes(length);
        entry_index
    }

    fn record_expiry_time(&mut self, entry_index: usize, expiry_ms: u64) {
        if find_ttl_class(expiry_ms.saturating_sub(self.start_ms)).is_some() {
            self.expiry_times_ms.resize(self.entries.len(), None);
            let earliest_ms = self.expiry_times_ms[entry_index].get_or_insert(expiry_ms);
            *earliest_ms = expiry_ms.min(*earliest_ms);
        }
    }

    /// Returns the position and the earliest expiry time of each key whose TTL has a class.
    pub fn list_expiry_times(&self) -> Box<[(Position, u64)]> {
        (self.entries.iter().zip(&self.expiry_times_ms))
            .filter_map(|(entry, expiry_ms)| Some((entry.position, (*expiry_ms)?)))
            .collect()
    }

    #[inline]
    fn get_record<'a>(&'a self, entry: &'a Entry) -> RecordRef<'a> {
        match &entry.location {
            Location::Buffer(range) => RecordRef::from_encoded(&self.buffer[convert_range(range)]),
            Location::Index(row) => row.view().get_record(),
        }
    }

    pub fn list_keys(
        &self,
        is_selected: impl Fn(Position) -> bool,
    ) -> impl Iterator<Item = OwnedKey> {
        let entries = self.entries.iter().filter(move |entry| is_selected(entry.position));
        entries.map(|entry| self.get_record(entry).get_key().to_owned_key())
    }

    /// Returns the positions of the records that only rows of tracked imports wrote, and then the others.
    pub fn partition_positions(&self) -> (Box<[Position]>, Arc<[Position]>) {
        if self.imported_flags.is_empty() {
            return (Box::default(), self.list_positions());
        }
        let filter_positions = |is_imported: bool| {
            let flags = self.imported_flags.iter().copied().chain(std::iter::repeat(false));
            (self.entries.iter().zip(flags))
                .filter_map(move |(entry, flag)| (flag == is_imported).then_some(entry.position))
        };
        (filter_positions(true).collect(), filter_positions(false).collect())
    }
}
