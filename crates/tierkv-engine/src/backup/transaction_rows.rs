//! The results of the transactions with several rows that the backup's copy lacks (Z13).
//!
//! A delete journals its whole row, with the effects of earlier transactions. Their other rows are in
//! the same slot, and must reach the journal with it.

use std::collections::BTreeMap;

use tierkv_format::key::is_request;
use tierkv_format::{OwnedKey, Record};

use super::journal::get_memory_bytes;

/// The batch and the result of the last such transaction of each key.
pub(super) type SlotRows = BTreeMap<OwnedKey, (u64, Record)>;

/// The rows of one epoch of one namespace. Each is later than its key's last entry in the journal.
#[derive(Default)]
pub(super) struct TransactionRows {
    slots: BTreeMap<u16, SlotRows>,
    byte_count: usize,
}

fn count_bytes<'a>(rows: impl IntoIterator<Item = &'a (u64, Record)>) -> usize {
    rows.into_iter().map(|(_, record)| get_memory_bytes(record)).sum()
}

impl TransactionRows {
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn add_rows(&mut self, batch: u64, records: Vec<Record>) {
        for record in records {
            let key = record.get_key().to_owned_key();
            self.byte_count += get_memory_bytes(&record);
            let rows = self.slots.entry(key.view().get_slot()).or_default();
            self.byte_count -= count_bytes(&rows.insert(key, (batch, record)));
        }
    }

    /// Removes the keys of `records`, which the journal gets now, and returns the rows that it needs with them.
    pub fn take_required_rows(&mut self, records: &[Record]) -> SlotRows {
        let list_rows = || records.iter().filter(|record| !is_request(record.get_position()));
        let Some(slot) = list_rows().next().map(|record| record.get_key().get_slot()) else {
            return SlotRows::new();
        };
        let Some(rows) = self.slots.get_mut(&slot) else { return SlotRows::new() };
        let former_count = rows.len();
        for record in list_rows() {
            self.byte_count -= count_bytes(&rows.remove(&record.get_key().to_owned_key()));
        }
        // Tombstones show no effect of an earlier transaction.
        let is_required =
            rows.len() < former_count && list_rows().any(|record| record.get_kind().is_value());
        if !is_required {
            return SlotRows::new();
        }
        let rows = self.slots.remove(&slot).unwrap_or_default();
        self.byte_count -= count_bytes(rows.values());
        rows
    }

    pub fn remove_copied_rows(&mut self, copied_batch: u64) {
        self.slots.retain(|_, rows| {
            rows.retain(|_, (batch, _)| *batch > copied_batch);
            !rows.is_empty()
        });
        self.byte_count = count_bytes(self.slots.values().flat_map(SlotRows::values));
    }
}
