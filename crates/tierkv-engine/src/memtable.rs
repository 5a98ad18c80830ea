//! Published batches that are not yet in a sorted run.

use std::ops::Range;

use hashbrown::HashTable;
use hashbrown::hash_table::Entry as TableEntry;
use tierkv_format::key::get_table_hash;
use tierkv_format::{Key, Position, Record};
use tierkv_runtime::{MemoryPool, Reservation};

use crate::sorted_batch::{RecordLocation, SortedBatch};

/// The memory of a record's location and of its index entry, at the index's lowest load factor.
const RECORD_OVERHEAD_BYTES: usize = 64;

#[derive(Clone, Copy)]
struct IndexEntry {
    position: Position,
    batch_index: u32,
    record_index: u32,
}

impl IndexEntry {
    fn get_hash(&self) -> u64 {
        get_table_hash(self.position)
    }

    #[inline]
    fn locate<'a>(&self, batches: &'a [SortedBatch]) -> (&'a SortedBatch, &'a RecordLocation) {
        let batch = &batches[self.batch_index as usize];
        (batch, &batch.get_locations()[self.record_index as usize])
    }

    #[inline]
    fn get_key<'a>(&self, batches: &'a [SortedBatch]) -> Key<'a> {
        let (batch, location) = self.locate(batches);
        batch.get_view(location).get_key()
    }
}

/// The newest indexed version of each key.
pub(crate) struct MemtableIndex(HashTable<IndexEntry>);

pub(crate) struct Memtable {
    /// Oldest first. The last one ends where `index` does, so scans and lookups see the same state.
    batches: Vec<SortedBatch>,
    index: MemtableIndex,
    /// The number of entries of `index` that are neither request nor ledger records.
    data_key_count: usize,
    reservation: Reservation,
}

impl Memtable {
    pub fn new(pool: &MemoryPool, expected_key_count: usize) -> Self {
        Self {
            batches: Vec::new(),
            index: MemtableIndex(HashTable::with_capacity(expected_key_count)),
            data_key_count: 0,
            reservation: pool.force_reserve(0),
        }
    }

    pub fn from_batches(pool: &MemoryPool, batches: Vec<SortedBatch>) -> Self {
        let record_count = batches.iter().map(|batch| batch.get_locations().len()).sum();
        let mut memtable = Self::new(pool, record_count);
        for batch in batches {
            memtable.add_records(&batch, 0..batch.get_locations().len());
        }
        memtable
    }

    /// Returns a larger copy of the index, if adding `key_count` keys could rehash it.
    pub fn create_larger_index(&self, key_count: usize) -> Option<MemtableIndex> {
        let index = &self.index.0;
        (index.len() + key_count > index.capacity()).then(|| {
            let mut larger = HashTable::with_capacity(index.len() + key_count);
            for entry in index {
                larger.insert_unique(entry.get_hash(), *entry, IndexEntry::get_hash);
            }
            MemtableIndex(larger)
        })
    }

    /// Installs the result of [`Self::create_larger_index`], and returns the former index.
    pub fn replace_index(&mut self, index: MemtableIndex) -> MemtableIndex {
        std::mem::replace(&mut self.index, index)
    }

    /// Adds a range of `batch`. The ranges of one batch must follow each other, starting at zero.
    pub fn add_records(&mut self, batch: &SortedBatch, record_indexes: Range<usize>) {
        if record_indexes.start == 0 {
            let overhead_bytes = batch.get_locations().len() * RECORD_OVERHEAD_BYTES;
            self.reservation.force_grow(batch.get_byte_count() + overhead_bytes);
        } else {
            self.batches.pop();
        }
        self.batches.push(batch.get_prefix(record_indexes.end));
        let (batches, batch_index) = (&self.batches, self.batches.len() - 1);
        for record_index in record_indexes {
            let entry = IndexEntry {
                position: batches[batch_index].get_locations()[record_index].position,
                batch_index: batch_index as u32,
                record_index: record_index as u32,
            };
            let is_match = |other: &IndexEntry| {
                other.position == entry.position && other.get_key(batches) == entry.get_key(batches)
            };
            match self.index.0.entry(entry.get_hash(), is_match, IndexEntry::get_hash) {
                TableEntry::Occupied(mut occupied) => *occupied.get_mut() = entry,
                TableEntry::Vacant(vacant) => {
                    self.data_key_count += usize::from(!is_request(entry.position));
                    vacant.insert(entry);
                }
            }
        }
    }

    #[inline]
    pub fn get(&self, key: Key<'_>) -> Option<Record> {
        let entry = self.index.0.find(get_table_hash(key.position), |other| {
            other.position == key.position && other.get_key(&self.batches) == key
        })?;
        let (batch, location) = entry.locate(&self.batches);
        Some(batch.get_record(location))
    }

    pub fn get_batches(&self) -> &[SortedBatch] {
        &self.batches
    }

    pub fn get_key_count(&self) -> usize {
        self.index.0.len()
    }

    pub fn get_data_key_count(&self) -> usize {
        self.data_key_count
    }

    pub fn get_byte_count(&self) -> usize {
        self.reservation.get_byte_count()
    }

    /// Returns a copy that holds only request records.
    pub fn copy_request_records(&self, pool: &MemoryPool) -> Self {
        let filter_batch = |batch: &SortedBatch| {
            let locations = batch.get_locations().iter();
            let requests = locations.filter(|location| is_request(location.position));
            SortedBatch::from_records(requests.map(|location| batch.get_view(location)))
        };
        Self::from_batches(pool, self.batches.iter().map(filter_batch).collect())
    }
}

#[inline]
pub(crate) fn is_request(position: Position) -> bool {
    position & 1 == 1
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sorted_batch::merge_batches;

    #[test]
    fn scans_and_lookups_see_the_same_part_of_a_batch() {
        // Pairs of keys share a position.
        let keys = (0..40)
            .map(|index| Key { position: index / 2, bytes: &b"ab"[..1 + index as usize % 2] });
        let records: Vec<_> = keys.map(Record::new_tombstone).collect();
        let batch = SortedBatch::from_records(records.iter().map(Record::view));
        let mut memtable = Memtable::new(&MemoryPool::new(0), 0);
        for start in (0..records.len()).step_by(5) {
            if let Some(index) = memtable.create_larger_index(5) {
                memtable.replace_index(index);
            }
            memtable.add_records(&batch, start..start + 5);
            let found: Vec<_> =
                records.iter().filter_map(|record| memtable.get(record.get_key())).collect();
            assert_eq!(found, records[..start + 5]);
            assert_eq!(merge_batches(memtable.get_batches(), 0..=Position::MAX), found);
        }
    }
}
