//! The ledger entries for logged rows of an erased key that expire, or that an import removes (L7).

use std::collections::{BTreeMap, BTreeSet};

use tierkv_format::ledger::{Deletion, LedgerEntry, LedgerKey, find_end_ms};
use tierkv_format::{OwnedKey, Record, RecordKind};
use tierkv_runtime::yield_if_due;

use crate::tree::Tree;

/// The work for one record, and for one digest and its filter probes, as byte counts for [`yield_if_due`].
const RECORD_COST_BYTES: usize = 32;
const PROBE_COST_BYTES: usize = 1024;
/// The time of an entry that only replaces an earlier one. It delays no receipt.
const REPLACEMENT_MS: u64 = 1;

/// Returns the entries for `records`, which end with `last_batch`, follow the runs of `tree`, and were
/// visible at `now_ms`.
pub async fn list_expiry_entries(
    ledger_key: &LedgerKey,
    records: &[Record],
    last_batch: u64,
    tree: &Tree,
    now_ms: u64,
) -> BTreeMap<OwnedKey, Record> {
    let (mut deleted_positions, mut ending_records) = (BTreeSet::new(), Vec::new());
    for record in records {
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
        if !is_deleted && tree.is_absent(erase_key.view()) {
            continue;
        }
        let entry_key = ledger_key.compute_entry_key(record.get_key(), Deletion::Expiry);
        let end_ms = match record.get_kind() {
            // An erasure cycle that covers the delete covers its whole flush. The entry of the deleted
            // version, which an open ingest may still add, must not outlast that of the delete.
            RecordKind::Tombstone if is_deleted => {
                let may_have_entry = !tree.is_absent(entry_key.view())
                    || (tree.get_open_ingest().is_some() && !tree.is_absent(erase_key.view()));
                may_have_entry.then_some(REPLACEMENT_MS)
            }
            RecordKind::Tombstone => Some(now_ms),
            _ => find_end_ms(record.view()),
        };
        if let Some(end_ms) = end_ms {
            let entry = LedgerEntry::for_expiry(last_batch, end_ms).to_record(entry_key.view());
            entries.insert(entry_key.view().to_owned_key(), entry);
        }
    }
    entries
}

/// Keeps `records` in record order.
pub async fn insert_entries(records: &mut Vec<Record>, entries: BTreeMap<OwnedKey, Record>) {
    if entries.is_empty() {
        return;
    }
    let mut merged = Vec::with_capacity(records.len() + entries.len());
    let mut entries = entries.into_values().peekable();
    for record in records.drain(..) {
        while let Some(entry) = entries.next_if(|entry| entry.get_key() < record.get_key()) {
            merged.push(entry);
        }
        merged.push(record);
        yield_if_due(RECORD_COST_BYTES).await;
    }
    merged.extend(entries);
    *records = merged;
}

/// What the rows of a restored log need for their entries.
#[derive(Clone, Copy)]
pub struct LedgerContext {
    pub ledger_key: LedgerKey,
    /// The namespace clock.
    pub now_ms: u64,
}
