//! The writes of one log segment, in evaluation order.
//!
//! Small records are copied into shared chunks, and each batch has its own index. A write therefore
//! touches only recently used memory, and a batch is freed with a few calls, outside the write lock.

use bytes::{Bytes, BytesMut};
use hashbrown::HashTable;
use hashbrown::hash_table::Entry as TableEntry;
use tierkv_cache::prefetch_line;
use tierkv_format::key::get_table_hash;
use tierkv_format::ledger::LedgerEntry;
use tierkv_format::{Key, Position, Record, RecordRef};
use tierkv_runtime::Reservation;

use super::transaction::Version;

/// The allocator's and the indexes' memory for one queued record, beyond its bytes.
const RECORD_OVERHEAD_BYTES: usize = 128;
/// A larger record keeps its own allocation.
const MAX_CHUNK_RECORD_BYTES: usize = 4 << 10;
/// Chunks grow with the batch up to this size.
const MAX_CHUNK_BYTES: usize = 64 << 10;
const CACHE_LINE_BYTES: usize = 64;

/// Returns the memory that a record of `length` bytes occupies in the write queue.
pub(super) fn get_memory_bytes(length: usize) -> usize {
    // The allocator's size classes and the ends of chunks waste up to an eighth.
    length * 9 / 8 + RECORD_OVERHEAD_BYTES
}

pub(super) struct Entry {
    position: Position,
    pub record: Record,
    /// The time of the key's first write in this batch.
    pub first_evaluated_ms: u64,
    /// That write did not read the key.
    pub is_blind: bool,
    is_in_chunk: bool,
}

pub(crate) struct Batch {
    pub number: u64,
    /// The batch starts by deleting every key (FLUSHALL).
    pub is_clearing: bool,
    /// The time of the first evaluation.
    pub(super) start_ms: u64,
    /// One for each key.
    entries: Vec<Entry>,
    index: HashTable<u32>,
    /// The unused part of the newest chunk.
    chunk: BytesMut,
    pub(super) reservation: Reservation,
}

impl Batch {
    pub(super) fn new(
        number: u64,
        start_ms: u64,
        reservation: Reservation,
        expected_key_count: usize,
    ) -> Self {
        Self {
            number,
            is_clearing: false,
            start_ms,
            entries: Vec::with_capacity(expected_key_count),
            index: HashTable::with_capacity(expected_key_count),
            chunk: BytesMut::new(),
            reservation,
        }
    }

    pub fn get_key_count(&self) -> usize {
        self.entries.len()
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.reservation.get_byte_count()
    }

    /// Returns the total length of the records.
    pub fn count_record_bytes(&self) -> usize {
        self.entries.iter().map(|entry| entry.record.as_bytes().len()).sum()
    }

    #[inline]
    pub(super) fn get_entry(&self, key: Key<'_>) -> Option<&Entry> {
        let is_match = |index: &u32| has_key(&self.entries[*index as usize], key);
        Some(&self.entries[*self.index.find(get_table_hash(key.position), is_match)? as usize])
    }

    /// Adds or replaces a record, for which the caller has reserved [`get_memory_bytes`].
    pub(super) fn insert_record(&mut self, mut version: Version, now_ms: u64) -> &Record {
        if let Ok(Some(entry)) = LedgerEntry::from_record(version.record.view()) {
            let entry = LedgerEntry { batch: self.number, ..entry };
            version.record = entry.to_record(version.record.get_key());
        }
        let (entries, key) = (&mut self.entries, version.record.get_key());
        let is_match = |index: &u32| has_key(&entries[*index as usize], key);
        let get_hash = |index: &u32| get_table_hash(entries[*index as usize].position);
        match self.index.entry(get_table_hash(key.position), is_match, get_hash) {
            // A replacement stays outside the chunks, so that a hot key does not fill the batch.
            TableEntry::Occupied(occupied) => {
                let entry = &mut entries[*occupied.get() as usize];
                if !std::mem::take(&mut entry.is_in_chunk) {
                    self.reservation.shrink(get_memory_bytes(entry.record.as_bytes().len()));
                }
                // Without this reference, a patch can change the buffer in place.
                entry.record = Record::from_encoded(Bytes::new());
                entry.record = version.into_record();
                &entry.record
            }
            TableEntry::Vacant(vacant) => {
                vacant.insert(entries.len() as u32);
                let (is_blind, record) = (version.is_blind, version.into_record());
                let (position, length) = (record.get_position(), record.as_bytes().len());
                let chunk_bytes = (self.reservation.get_byte_count() / 8).min(MAX_CHUNK_BYTES);
                let is_in_chunk = length <= MAX_CHUNK_RECORD_BYTES.min(chunk_bytes / 8);
                let record = if is_in_chunk {
                    if self.chunk.capacity() < length {
                        self.chunk = BytesMut::with_capacity(chunk_bytes);
                    }
                    self.chunk.extend_from_slice(record.as_bytes());
                    let record = Record::from_encoded(self.chunk.split().freeze());
                    // The next write would otherwise wait for these lines while it holds the lock.
                    let start = self.chunk.as_ptr().addr() + length;
                    (start..start + length).step_by(CACHE_LINE_BYTES).for_each(prefetch_line);
                    record
                } else {
                    record
                };
                entries.push(Entry {
                    position,
                    record,
                    first_evaluated_ms: now_ms,
                    is_blind,
                    is_in_chunk,
                });
                &entries[entries.len() - 1].record
            }
        }
    }

    /// Returns the records in record order.
    pub fn sort_records(&self) -> Vec<RecordRef<'_>> {
        let mut order: Vec<(Position, usize)> =
            self.entries.iter().map(|entry| entry.position).zip(0..).collect();
        order.sort_unstable_by_key(|(position, _)| *position);
        let get_record = |(_, index): &(Position, usize)| self.entries[*index].record.view();
        for colliding in order.chunk_by_mut(|left, right| left.0 == right.0) {
            colliding.sort_unstable_by_key(|item| get_record(item).get_key());
        }
        order.iter().map(get_record).collect()
    }
}

#[inline]
fn has_key(entry: &Entry, key: Key<'_>) -> bool {
    entry.position == key.position && entry.record.get_key() == key
}
