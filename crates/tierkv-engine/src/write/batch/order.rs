//! The records of a batch that takes no further write, in record order.

use std::sync::Arc;

use tierkv_cache::preload_value;
use tierkv_format::{Position, RecordRef};
use tierkv_runtime::instrument::record_probe;
use tierkv_runtime::yield_if_due;

use super::{Batch, Entry, scale_edited_bytes};
use crate::rows::LargeWrite;

/// Sorting reads the buffer in random order, so this much of it is first loaded in address order.
const MAX_PRELOADED_BYTES: usize = 128 << 10;

/// The entries in record order.
pub(super) struct Order {
    positions: Arc<[Position]>,
    entry_indexes: Vec<u32>,
    /// The edits.
    encoded: Vec<u8>,
    /// Those of `entry_indexes` whose row is paged, and is logged whole.
    paged_indexes: Vec<u32>,
    /// The entry index, the length and the part of `replay_bytes` of each row that is edited or paged.
    changing_rows: Vec<[u32; 3]>,
    replay_bytes: usize,
}

impl Batch {
    /// The batch must take no further write.
    fn get_order(&self) -> &Order {
        self.order.get_or_init(|| {
            self.prefetch_shared_rows();
            preload_value(&self.buffer[..self.buffer.len().min(MAX_PRELOADED_BYTES)]);
            let mut order: Vec<(Position, u32)> =
                self.entries.iter().map(|entry| entry.position).zip(0..).collect();
            order.sort_unstable_by_key(|(position, _)| *position);
            for colliding in order.chunk_by_mut(|left, right| left.0 == right.0) {
                colliding.sort_unstable_by_key(|(_, index)| {
                    self.get_record(&self.entries[*index as usize]).get_key()
                });
            }
            let (mut encoded, mut paged_indexes, mut replay_bytes) = (Vec::new(), Vec::new(), 0);
            let mut changing_rows = Vec::new();
            for (_, index) in &order {
                let entry = &self.entries[*index as usize];
                let record = self.get_record(entry);
                let former_bytes = replay_bytes;
                replay_bytes += self.get_logged_length(entry);
                if let Some(edit) = self.get_edit(entry) {
                    record_probe("engine.edit_logged");
                    edit.append_record(&mut encoded, record);
                    replay_bytes += scale_edited_bytes(record, edit.value_length as usize);
                } else if record.get_paged_value().is_some() {
                    paged_indexes.push(*index);
                } else {
                    continue;
                }
                let log_bytes = replay_bytes - former_bytes;
                changing_rows.push([*index, record.get_length() as u32, log_bytes as u32]);
            }
            Order {
                encoded,
                paged_indexes,
                changing_rows,
                replay_bytes,
                positions: order.iter().map(|(position, _)| *position).collect(),
                entry_indexes: order.iter().map(|(_, index)| *index).collect(),
            }
        })
    }

    fn get_logged_length(&self, entry: &Entry) -> usize {
        let record = self.get_record(entry);
        self.get_edit(entry).map_or(record.get_length(), |edit| edit.get_record_length(record))
    }

    /// Returns the length of a log of whole records whose replay takes as long as this batch's.
    pub fn get_replay_bytes(&self) -> usize {
        self.get_order().replay_bytes
    }

    /// Returns the rows of at least `min_bytes` that are edited or paged.
    pub fn list_large_writes(&self, min_bytes: usize) -> impl Iterator<Item = LargeWrite<'_>> {
        let rows = self.get_order().changing_rows.iter();
        rows.filter(move |[_, length, _]| *length as usize >= min_bytes).map(
            |[index, _, log_bytes]| {
                let entry = &self.entries[*index as usize];
                let (record, edit) = (self.get_record(entry), self.get_edit(entry));
                LargeWrite { record, edit, log_bytes: *log_bytes as usize }
            },
        )
    }

    /// Returns the positions of the records, in order.
    pub fn list_positions(&self) -> Arc<[Position]> {
        self.get_order().positions.clone()
    }

    /// Returns the records in record order. Paged rows without an edit are encoded into `buffer`.
    pub async fn sort_records<'a>(&'a self, buffer: &'a mut Vec<Vec<u8>>) -> Vec<RecordRef<'a>> {
        let Order { entry_indexes, encoded, paged_indexes, .. } = self.get_order();
        *buffer = vec![Vec::new(); paged_indexes.len()];
        for (index, bytes) in paged_indexes.iter().zip(&mut *buffer) {
            record_probe("engine.paged_row_logged");
            let record = self.get_record(&self.entries[*index as usize]);
            record.append_encoded_in_steps(bytes, yield_if_due).await;
        }
        let (mut encoded, mut paged_rows) = (&encoded[..], buffer.iter());
        let get_record = |index: &u32| {
            let entry = &self.entries[*index as usize];
            let mut record = self.get_record(entry);
            if entry.changes.is_some() {
                (record, encoded) = RecordRef::parse(encoded).expect("get_order encoded the edit");
            } else if record.get_paged_value().is_some() {
                record = RecordRef::from_encoded(paged_rows.next().expect("it is encoded above"));
            }
            record
        };
        entry_indexes.iter().map(get_record).collect()
    }
}
