//! The records of one log segment, in one buffer.

use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use tierkv_format::{Position, Record, RecordRef};

/// The location of a record, with a copy of its position so that searches rarely touch the record.
#[derive(Clone, Copy)]
pub(crate) struct RecordLocation {
    pub position: Position,
    pub offset: usize,
    pub length: usize,
}

/// Records in record order, with unique keys. Freeing it takes constant time.
#[derive(Clone)]
pub(crate) struct SortedBatch {
    bytes: Bytes,
    locations: Arc<[RecordLocation]>,
    /// Only this many of `locations` count.
    record_count: usize,
}

impl SortedBatch {
    /// Each of `locations` must describe a well-formed record in `bytes`.
    pub fn new(bytes: Bytes, locations: Arc<[RecordLocation]>) -> Self {
        Self { bytes, record_count: locations.len(), locations }
    }

    /// Copies `records`.
    pub fn from_records<'a>(records: impl Iterator<Item = RecordRef<'a>> + Clone) -> Self {
        let byte_count = records.clone().map(|record| record.as_bytes().len()).sum();
        let mut bytes = Vec::with_capacity(byte_count);
        let copy_record = |record: RecordRef<'_>| {
            let (offset, length) = (bytes.len(), record.as_bytes().len());
            bytes.extend_from_slice(record.as_bytes());
            RecordLocation { position: record.get_position(), offset, length }
        };
        let locations = records.map(copy_record).collect();
        Self::new(bytes.into(), locations)
    }

    pub fn get_locations(&self) -> &[RecordLocation] {
        &self.locations[..self.record_count]
    }

    /// Returns a batch of the first `record_count` records, which shares the buffer.
    pub fn get_prefix(&self, record_count: usize) -> Self {
        Self { record_count, ..self.clone() }
    }

    pub fn get_byte_count(&self) -> usize {
        self.bytes.len()
    }

    #[inline]
    pub fn get_view(&self, location: &RecordLocation) -> RecordRef<'_> {
        RecordRef::from_encoded(&self.bytes[location.offset..][..location.length])
    }

    /// Returns a record that keeps the whole buffer allocated.
    #[inline]
    pub fn get_record(&self, location: &RecordLocation) -> Record {
        Record::from_encoded(self.bytes.slice(location.offset..location.offset + location.length))
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = RecordRef<'_>> + Clone {
        self.get_locations().iter().map(|location| self.get_view(location))
    }
}

/// Returns the newest record of each key within `positions`, in record order. `batches` is oldest first.
pub(crate) fn merge_batches(
    batches: &[SortedBatch],
    positions: RangeInclusive<Position>,
) -> Vec<Record> {
    type Entry = (Position, u32, u32);
    let mut entries: Vec<Entry> = Vec::new();
    for (batch_index, batch) in batches.iter().enumerate().rev() {
        let locations = batch.get_locations();
        let start = locations.partition_point(|location| location.position < *positions.start());
        let end = locations.partition_point(|location| location.position <= *positions.end());
        entries.extend(
            (start..end).map(|index| (locations[index].position, batch_index as u32, index as u32)),
        );
    }
    let locate = |(_, batch_index, index): &Entry| {
        let batch = &batches[*batch_index as usize];
        (batch, &batch.locations[*index as usize])
    };
    let get_key = |entry: &Entry| {
        let (batch, location) = locate(entry);
        batch.get_view(location).get_key()
    };
    // The sort is stable, so the newest version of a key stays first.
    entries.sort_by(|left, right| {
        left.0.cmp(&right.0).then_with(|| get_key(left).cmp(&get_key(right)))
    });
    entries.dedup_by(|older, newer| older.0 == newer.0 && get_key(older) == get_key(newer));
    entries.iter().map(locate).map(|(batch, location)| batch.get_record(location)).collect()
}
