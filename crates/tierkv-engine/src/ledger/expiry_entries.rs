//! Entries for the versions of an erased key that end without a delete: by expiry, or by an import.
//!
//! Compaction drops the last record of such a key before its copies are gone, so ERASURE needs the time
//! of that end. Writes are blind, so a flush adds the entry if the filters cannot exclude an ERASE.

use std::collections::{BTreeMap, BTreeSet};

use tierkv_format::key::is_request;
use tierkv_format::ledger::{Deletion, LedgerEntry, LedgerKey, find_end_ms};
use tierkv_format::{Manifest, OwnedKey, Record, RecordKind};
use tierkv_runtime::yield_if_due;
use tierkv_tree::{FlushInput, LogContent, Tree, merge_intact_logs};

use super::Ledger;

/// The work for one record, and for one digest and its filter probes, as byte counts for [`yield_if_due`].
const RECORD_COST_BYTES: usize = 32;
const PROBE_COST_BYTES: usize = 1024;
/// The time of an entry that only replaces an earlier one. It delays no receipt.
const REPLACEMENT_MS: u64 = 1;

/// Returns the entries for `records`, which end with `last_batch`, follow the runs of `tree`, and were
/// visible at `now_ms`.
async fn list_entries(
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
async fn insert_entries(records: &mut Vec<Record>, entries: BTreeMap<OwnedKey, Record>) {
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

impl Ledger {
    /// Adds the entries to `input`, which follows the runs of `tree` and was visible at `now_ms`.
    pub async fn add_expiry_entries(&self, input: &mut FlushInput, tree: &Tree, now_ms: u64) {
        let Some(ledger_key) = self.get_recording_key() else { return };
        let entries =
            list_entries(ledger_key, &input.records, input.last_batch, tree, now_ms).await;
        insert_entries(&mut input.records, entries).await;
    }
}

/// Adds the entries to the last of `logs`, which are about to become one run of `tree`. It does nothing
/// unless the ledger of `manifest` has `ledger_key`.
pub async fn add_log_expiry_entries(
    ledger_key: &LedgerKey,
    manifest: &Manifest,
    tree: &Tree,
    logs: &mut [LogContent],
) {
    let fingerprint = manifest.ledger.as_ref().map(|ledger| ledger.key_fingerprint);
    if fingerprint != Some(ledger_key.get_fingerprint()) {
        return;
    }
    let select_readable = |log: &LogContent| {
        let is_cleared = Some(log.entry.batch) <= manifest.tree.cleared_through_batch;
        let records =
            log.records.iter().filter(|record| !is_cleared || is_request(record.get_position()));
        LogContent {
            entry: log.entry.clone(),
            records: records.cloned().collect(),
            damaged: vec![],
        }
    };
    let records = merge_intact_logs(&Vec::from_iter(logs.iter().map(select_readable)));
    let Some(last_log) = logs.last_mut() else { return };
    let entries =
        list_entries(ledger_key, &records, last_log.entry.batch, tree, manifest.clock_ms).await;
    insert_entries(&mut last_log.records, entries).await;
}
