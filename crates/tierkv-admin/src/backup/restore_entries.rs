//! Keeps a restore from undoing what the journal's rows show without a restore entry (K7, Z6).
//!
//! Such a row includes the trims and TTLs of the writes since the last pass, whose entries are lost. A move
//! has no entry either, if the source had deleted the snapshots that the copy still lists.

use tierkv_format::Record;
use tierkv_format::key::is_request;
use tierkv_format::ledger::{LedgerEntry, LedgerKey};
use tierkv_format::restore_entry::RestoreEntry;

/// Returns entries of `batch` that count the key of `record` as trimmed, as the source of a move, and if
/// `may_be_destination`, as its destination.
pub(super) fn create_restore_entries(
    ledger_key: &LedgerKey,
    record: &Record,
    batch: u64,
    may_be_destination: bool,
) -> Vec<Record> {
    if is_request(record.get_position()) {
        return Vec::new();
    }
    let deletion_key = ledger_key.compute_deletion_key(record.get_key(), None);
    let entry = LedgerEntry { batch, ..LedgerEntry::default() };
    let destination = (may_be_destination && record.get_kind().is_value())
        .then_some(RestoreEntry::MoveDestination);
    let kinds = [RestoreEntry::Trim, RestoreEntry::MoveSource].into_iter().chain(destination);
    kinds.map(|kind| entry.to_record(kind.get_entry_key(deletion_key).view())).collect()
}
