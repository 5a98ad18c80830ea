//! The writes of one log segment. Their versions are in the row index, labelled with their entry here.
//!
//! A short record is appended to one buffer, so that the segment is encoded from recently used memory.
//! A long one is shared with the index, and copied only into the segment.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use tierkv_cache::{LockedIndex, Lookup, OwnedRow, Row, RowIndex, SharedRow};
use tierkv_format::ledger::LedgerEntry;
use tierkv_format::record::RecordPatch;
use tierkv_format::{Key, Position, Record, RecordRef};
use tierkv_runtime::{MemoryPool, Reservation};

use super::admission::Admission;
use super::transaction::{Content, Version};

/// The version's header, its slot in the index, and its entry.
const RECORD_OVERHEAD_BYTES: usize = 128;
const MAX_COPIED_BYTES: usize = 256;
/// A batch reserves up to this much ahead, because all threads share the pool's counter.
const MAX_SPARE_BYTES: usize = 32 << 10;

/// Returns the memory that a record of `length` bytes occupies in the write queue.
#[inline]
pub(super) fn get_memory_bytes(length: usize) -> usize {
    // A size class wastes an eighth on average.
    length * 9 / 8 + RECORD_OVERHEAD_BYTES + if length <= MAX_COPIED_BYTES { length } else { 0 }
}

enum Location {
    Buffer(Range<u32>),
    Index(SharedRow),
}

struct Entry {
    position: Position,
    location: Location,
    /// When the key's first write in this batch read the previous version. `None` for a blind write.
    read_at_ms: Option<u64>,
}

/// The entries in record order.
struct Order {
    positions: Arc<[Position]>,
    entry_indexes: Vec<u32>,
}

pub(crate) struct Batch {
    pub number: u64,
    /// The batch starts by deleting every key (FLUSHALL).
    pub is_clearing: bool,
    /// The time of the first evaluation.
    pub(super) start_ms: u64,
    /// One for each key.
    entries: Vec<Entry>,
    buffer: Vec<u8>,
    order: OnceLock<Order>,
    /// The part of `reservation` that is in use.
    memory_bytes: usize,
    reservation: Reservation,
}

impl Batch {
    pub(super) fn new(number: u64, start_ms: u64, reservation: Reservation) -> Self {
        Self {
            number,
            is_clearing: false,
            start_ms,
            entries: Vec::new(),
            buffer: Vec::new(),
            order: OnceLock::new(),
            memory_bytes: 0,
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

    #[inline]
    pub fn get_memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    /// Returns the total length of the records.
    pub fn count_record_bytes(&self) -> usize {
        self.entries.iter().map(|entry| self.get_record(entry).as_bytes().len()).sum()
    }

    /// See [`Entry::read_at_ms`]. `row` is a version of this batch.
    pub(super) fn get_read_time_ms(&self, row: Row<'_>) -> Option<u64> {
        self.entries[row.get_label()].read_at_ms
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
        let spare_bytes = (self.memory_bytes / 8).min(MAX_SPARE_BYTES);
        match (self.memory_bytes + byte_count).saturating_sub(reservation.get_byte_count()) {
            0 => admission != Admission::Refused,
            missing_bytes => {
                admission.try_grow(pool, reservation, missing_bytes + spare_bytes)
                    || admission.try_grow(pool, reservation, missing_bytes)
            }
        }
    }

    /// Returns the spare memory to the pool.
    pub(super) fn close(&mut self) {
        self.reservation.shrink(self.reservation.get_byte_count() - self.memory_bytes);
    }

    /// Adds `version` to this batch and to `index`. The caller has reserved [`get_memory_bytes`].
    #[inline]
    pub(super) fn add_version(&mut self, index: &RowIndex, version: Version, now_ms: u64) {
        let read_at_ms = (!version.is_blind).then_some(now_ms);
        let mut row = match version.content {
            Content::Row(row) => row,
            Content::Record(record) => OwnedRow::from_record(record.view()),
            Content::Patched(record, patch) if version.is_patch_of_input => {
                match self.patch_newest(index, record, &patch) {
                    Some(row) => row,
                    None => return,
                }
            }
            Content::Patched(record, patch) => OwnedRow::from_patched_record(record.view(), &patch),
        };
        let record = row.get_record();
        if let Ok(Some(entry)) = LedgerEntry::from_record(record) {
            let entry = LedgerEntry { batch: self.number, ..entry };
            row = OwnedRow::from_record(entry.to_record(record.get_key()).view());
        }
        row.set_label(self.entries.len());
        index.update(|index| self.set_entry(index.write(row, self.number), read_at_ms));
    }

    /// Patches the version that `record` shares, if it is in this batch. Otherwise returns a patched copy.
    #[inline(never)]
    fn patch_newest(
        &mut self,
        index: &RowIndex,
        record: Record,
        patch: &RecordPatch,
    ) -> Option<OwnedRow> {
        let key_bytes = smallvec::SmallVec::<[u8; 64]>::from_slice(record.get_key().bytes);
        let key = Key { position: record.get_position(), bytes: &key_bytes };
        let try_patch = |index: &mut LockedIndex<'_, '_>| {
            let label = match index.get_newest(key).0 {
                Lookup::Found(row)
                    if row.get_batch() == self.number
                        && std::ptr::eq(row.get_record().as_bytes(), record.as_bytes()) =>
                {
                    row.get_label()
                }
                _ => return Some(record),
            };
            // The index must hold the only reference.
            drop(record);
            self.release_row(label);
            if let Some(row) = index.try_patch(key, patch, self.number) {
                self.set_entry(row, None);
                return None;
            }
            let Lookup::Found(row) = index.get_newest(key).0 else { unreachable!("found above") };
            Some(row.to_record())
        };
        index.update(try_patch).map(|record| OwnedRow::from_patched_record(record.view(), patch))
    }

    fn release_row(&mut self, entry_index: usize) {
        let location = &mut self.entries[entry_index].location;
        if let Location::Index(row) = location {
            self.memory_bytes -= get_memory_bytes(row.as_ref().len());
            *location = Location::Buffer(0..0);
        }
    }

    #[inline]
    fn set_entry(&mut self, row: Row<'_>, read_at_ms: Option<u64>) {
        let (record, entry_index) = (row.get_record(), row.get_label());
        let bytes = record.as_bytes();
        if entry_index == self.entries.len() {
            let (position, location) = (record.get_position(), Location::Buffer(0..0));
            self.entries.push(Entry { position, location, read_at_ms });
        }
        self.release_row(entry_index);
        match &mut self.entries[entry_index].location {
            // A hot key must not fill the batch.
            Location::Buffer(range) if bytes.len() <= range.len() => {
                range.end = range.start + bytes.len() as u32;
                return self.buffer[range.start as usize..range.end as usize]
                    .copy_from_slice(bytes);
            }
            location if bytes.len() <= MAX_COPIED_BYTES => {
                self.buffer.extend_from_slice(bytes);
                let end = u32::try_from(self.buffer.len()).expect("a batch is below 4 GiB");
                *location = Location::Buffer(end - bytes.len() as u32..end);
            }
            location => *location = Location::Index(row.share()),
        }
        self.memory_bytes += get_memory_bytes(bytes.len());
    }

    #[inline]
    fn get_record<'a>(&'a self, entry: &'a Entry) -> RecordRef<'a> {
        match &entry.location {
            Location::Buffer(range) => {
                RecordRef::from_encoded(&self.buffer[range.start as usize..range.end as usize])
            }
            Location::Index(row) => row.view().get_record(),
        }
    }

    /// The batch must take no further write.
    fn get_order(&self) -> &Order {
        self.order.get_or_init(|| {
            let mut order: Vec<(Position, u32)> =
                self.entries.iter().map(|entry| entry.position).zip(0..).collect();
            order.sort_unstable_by_key(|(position, _)| *position);
            for colliding in order.chunk_by_mut(|left, right| left.0 == right.0) {
                colliding.sort_unstable_by_key(|(_, index)| {
                    self.get_record(&self.entries[*index as usize]).get_key()
                });
            }
            Order {
                positions: order.iter().map(|(position, _)| *position).collect(),
                entry_indexes: order.iter().map(|(_, index)| *index).collect(),
            }
        })
    }

    /// Returns the positions of the records, in order.
    pub fn list_positions(&self) -> Arc<[Position]> {
        self.get_order().positions.clone()
    }

    /// Returns the records in record order.
    pub fn sort_records(&self) -> Vec<RecordRef<'_>> {
        let entry_indexes = self.get_order().entry_indexes.iter();
        entry_indexes.map(|index| self.get_record(&self.entries[*index as usize])).collect()
    }
}
