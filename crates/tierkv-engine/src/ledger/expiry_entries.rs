//! Entries for the versions of an erased key that end without a delete: by expiry, or by an import.
//!
//! Compaction drops the last record of such a key before its copies are gone, so ERASURE needs the time
//! of that end. Writes are blind, so a flush adds the entry if the filters cannot exclude an ERASE.

use std::collections::{BTreeMap, BTreeSet};

use tierkv_format::ledger::{Deletion, LedgerEntry};
use tierkv_format::{Record, RecordKind};
use tierkv_runtime::yield_if_due;
use tierkv_tree::{FlushInput, Tree};

use super::Ledger;

/// The work for one record, and for one digest and its filter probes, as byte counts for [`yield_if_due`].
const RECORD_COST_BYTES: usize = 32;
const PROBE_COST_BYTES: usize = 1024;

/// Returns the time at which all of `record` has expired. A malformed one cannot expire.
fn find_end_ms(record: &Record) -> Option<u64> {
    let (remainder, end_ms) = record.view().apply_expiry(u64::MAX).ok()??;
    (remainder.get_kind() == RecordKind::Tombstone).then_some(end_ms)
}

impl Ledger {
    /// Adds the entries to `input`, which follows the runs of `tree` and was visible at `now_ms`.
    pub async fn add_expiry_entries(&self, input: &mut FlushInput, tree: &Tree, now_ms: u64) {
        let Some(ledger_key) = self.get_recording_key() else { return };
        let (mut deleted_positions, mut ending_records) = (BTreeSet::new(), Vec::new());
        for record in &input.records {
            let key = record.get_key();
            match record.get_kind() {
                RecordKind::Ledger
                    if Deletion::Key.is_kind_of(key) || Deletion::Erase.is_kind_of(key) =>
                {
                    deleted_positions.insert(key.position);
                }
                RecordKind::Tombstone => ending_records.push(record),
                kind if kind.is_value() && record.view().has_expired_data(u64::MAX) => {
                    ending_records.push(record)
                }
                _ => {}
            }
            yield_if_due(RECORD_COST_BYTES).await;
        }
        let mut entries = BTreeMap::new();
        for record in ending_records {
            yield_if_due(PROBE_COST_BYTES).await;
            let erase_key = ledger_key.compute_entry_key(record.get_key(), Deletion::Erase);
            let is_deleted = deleted_positions.contains(&erase_key.view().position);
            let end_ms = match record.get_kind() {
                _ if !is_deleted && tree.is_absent(erase_key.view()) => None,
                // An erasure cycle that covers the delete covers its whole flush.
                RecordKind::Tombstone => (!is_deleted).then_some(now_ms),
                _ => find_end_ms(record),
            };
            if end_ms.is_some() {
                let entry_key = ledger_key.compute_entry_key(record.get_key(), Deletion::Expiry);
                let entry = LedgerEntry {
                    batch: input.last_batch,
                    visible_ms: end_ms,
                    receipt_ms: None,
                    mirror_id: None,
                };
                entries.insert(entry_key.view().to_owned_key(), entry.to_record(entry_key.view()));
            }
        }
        if entries.is_empty() {
            return;
        }
        let mut records = Vec::with_capacity(input.records.len() + entries.len());
        let mut entries = entries.into_values().peekable();
        for record in input.records.drain(..) {
            while let Some(entry) = entries.next_if(|entry| entry.get_key() < record.get_key()) {
                records.push(entry);
            }
            records.push(record);
            yield_if_due(RECORD_COST_BYTES).await;
        }
        records.extend(entries);
        input.records = records;
    }
}
