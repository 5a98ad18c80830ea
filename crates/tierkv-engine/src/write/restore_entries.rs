//! Records how a transaction ends data without deleting it, while a snapshot may hold that data (K7).

use tierkv_format::ledger::{EntryKey, LedgerEntry};
use tierkv_format::restore_entry::RestoreEntry;
use tierkv_format::{Feature, Key};
use tierkv_runtime::instrument::is_bug_planted;

use super::submit::WriteRequest;
use super::transaction::Transaction;
use crate::ledger::{Ledger, Source};
use crate::namespace::Namespace;

fn compute_move_entry_key(ledger: &Ledger, key: Key<'_>) -> EntryKey {
    RestoreEntry::MoveDestination.get_entry_key(ledger.get_key().compute_deletion_key(key, None))
}

impl Namespace {
    /// Makes `request` load what [`Transaction::may_hold_moved_data`] needs.
    pub fn declare_move_entry(&self, request: &mut WriteRequest, key: Key<'_>) {
        if self.has_feature(Feature::Snapshots) {
            let entry_key = compute_move_entry_key(&self.ledger, key);
            request.read_keys.push(entry_key.view().to_owned_key());
            request.size_bytes += 2 * size_of_val(&entry_key);
        }
    }
}

impl Transaction<'_> {
    /// Returns whether an entry shows a move to `key` after `batch`, which no FLUSHALL or drop follows.
    pub fn may_hold_moved_data(&self, key: Key<'_>, batch: u64) -> bool {
        let ledger = self.deletions.ledger;
        let entry_key = compute_move_entry_key(ledger, key);
        let record = self.peek_record(entry_key.view());
        let entry = record.and_then(|record| LedgerEntry::from_record(record).ok().flatten());
        entry.is_some_and(|entry| {
            let source = Source { last_batch: Some(entry.batch), ..Source::default() };
            entry.batch > batch
                && !ledger.is_cleared_since(source, u64::MAX)
                && !ledger.is_dropped_since(key, source, u64::MAX)
        })
    }

    /// Returns whether `source` is an export of this namespace's own history. Every history has batch 0.
    pub fn is_own_export(&self, source: Source) -> bool {
        source.last_batch == Some(0) || self.deletions.ledger.find_included_batch(source) > 0
    }

    /// Returns the expiry time of `key`, which is 0 if it is absent, and `None` if it has none or was not read.
    pub fn find_expiry_ms(&self, key: Key<'_>) -> Option<u64> {
        let record = self.peek_record(key)?;
        if record.get_kind().is_value() { record.get_expiry_ms() } else { Some(0) }
    }

    /// An import needs the destination of a move also without a snapshot (L12).
    pub fn needs_restore_entry(&self, entry: RestoreEntry) -> bool {
        self.has_snapshot
            || (entry == RestoreEntry::MoveDestination
                && self.features.contains(Feature::Snapshots))
    }

    /// Adds `entry` for `element`, or else for `key`. Call it only if [`Self::needs_restore_entry`] returns true.
    pub fn add_restore_entry(&mut self, key: Key<'_>, element: Option<&[u8]>, entry: RestoreEntry) {
        let bug = match entry {
            RestoreEntry::Trim => is_bug_planted("trim_has_no_entry"),
            RestoreEntry::ShorterTtl(_) => is_bug_planted("shorter_ttl_has_no_entry"),
            RestoreEntry::MoveSource => is_bug_planted("move_has_no_entry"),
            _ => false,
        };
        if bug || !self.has_memory_for_write() {
            return;
        }
        let deletion_key = self.deletions.ledger.get_key().compute_deletion_key(key, element);
        // The batch sets its number when it takes the record.
        let value = LedgerEntry { batch: u64::MAX, ..LedgerEntry::default() };
        self.add_write(value.to_record(entry.get_entry_key(deletion_key).view()));
        if element.is_some() {
            self.add_restore_entry(key, None, RestoreEntry::AnyElement);
        }
    }
}
