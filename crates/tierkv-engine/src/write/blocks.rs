//! The check that keeps a transaction from storing data under an erased key (B1, B2, B7).
//!
//! [`Transaction::put`] runs it, so no command declares anything. If the block filter cannot exclude
//! a key, the transaction is discarded, and runs again with the records that the check needs.

use tierkv_format::erase_index::{CopyOrigin, KeyDigest};
use tierkv_format::ledger::{Deletion, EntryKey, LedgerEntry};
use tierkv_format::{Key, OwnedKey, RecordKind, RecordRef};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};

use super::inputs::InputReader;
use super::transaction::Transaction;
use crate::error::WriteError;
use crate::ledger::{Ledger, Source};
use crate::statistics::Counters;

/// What happens to a write that would create a row under a blocked key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum BlockPolicy {
    /// The whole request fails with [`WriteError::Erased`].
    #[default]
    Refuse,
    /// That write stores nothing, and the request continues.
    Drop,
    /// The row is stored, because [`Transaction::filter_row`] has admitted it. That sees no lost ERASE.
    Admit,
}

/// The block state of one transaction.
pub(super) struct Blocks<'a> {
    ledger: &'a Ledger,
    pub inputs: &'a InputReader,
    policy: BlockPolicy,
    /// [`BlockPolicy::Admit`] also covers the keys whose ERASE may be lost.
    admits_lost_erasures: bool,
    dropped_count: u32,
    has_refused_write: bool,
    /// The transaction must run again with the records of these keys.
    pub missing_keys: Vec<OwnedKey>,
    /// The entries of ERASE that the transaction writes, oldest first.
    written_entries: Vec<(KeyDigest, LedgerEntry)>,
}

impl<'a> Blocks<'a> {
    #[inline]
    pub fn new(ledger: &'a Ledger, inputs: &'a InputReader) -> Self {
        Self {
            ledger,
            inputs,
            policy: BlockPolicy::Refuse,
            admits_lost_erasures: false,
            dropped_count: 0,
            has_refused_write: false,
            missing_keys: Vec::new(),
            written_entries: Vec::new(),
        }
    }

    pub fn count_entries(&self) -> usize {
        self.written_entries.len()
    }

    pub fn truncate_entries(&mut self, entry_count: usize) {
        self.written_entries.truncate(entry_count);
    }

    /// Call it under the write lock, once the transaction is certain to join a batch.
    #[inline]
    pub fn update_filter(&self) {
        for (digest, entry) in &self.written_entries {
            self.ledger.get_block_filter().set_entry(*digest, *entry);
        }
    }

    #[inline]
    pub fn update_counters(&self, counters: &Counters) {
        if self.has_refused_write {
            counters.refused_erased_writes_total.inc();
        } else if self.dropped_count > 0 {
            counters.dropped_erased_writes_total.inc_by(self.dropped_count.into());
        }
    }
}

/// An entry that no flush has written has no time of its own.
fn add_visible_time(ledger: &Ledger, entry: LedgerEntry) -> LedgerEntry {
    let visible_ms = entry.visible_ms.or_else(|| ledger.get_visible_ms(entry.batch));
    LedgerEntry { visible_ms, ..entry }
}

/// Returns whether `record`, at the key of an entry of ERASE, blocks writes. An unreadable one does.
fn is_blocking(ledger: &Ledger, record: RecordRef<'_>, start_ms: u64) -> bool {
    match LedgerEntry::from_record(record) {
        Ok(Some(entry)) => {
            !entry.is_unblocked && add_visible_time(ledger, entry).get_block_time_ms() >= start_ms
        }
        _ => record.get_kind() != RecordKind::Tombstone,
    }
}

/// Returns the time of a lost ERASE of `entry_key` that may still block writes (B7).
fn find_lost_erase_ms(ledger: &Ledger, entry_key: EntryKey, start_ms: u64) -> Option<u64> {
    ledger.get_lost_erasures().find_erase_ms(entry_key).filter(|erase_ms| *erase_ms >= start_ms)
}

/// Returns whether a lost ERASE at `lost_erase_ms` may be newer than `record`, at the key of its entry.
fn precedes_lost_erase(ledger: &Ledger, record: RecordRef<'_>, lost_erase_ms: Option<u64>) -> bool {
    let entry = LedgerEntry::from_record(record).ok().flatten();
    entry.map(|entry| add_visible_time(ledger, entry).get_block_time_ms()) < lost_erase_ms
}

impl Transaction<'_> {
    /// Applies to the following writes. Returns the former policy.
    #[inline]
    pub fn set_block_policy(&mut self, policy: BlockPolicy) -> BlockPolicy {
        std::mem::replace(&mut self.blocks.policy, policy)
    }

    /// Call it for a user with the role `admin`, who could also unblock those keys.
    #[inline]
    pub fn set_admits_lost_erasures(&mut self, is_admitted: bool) {
        self.blocks.admits_lost_erasures = is_admitted;
    }

    /// Returns whether a row may be stored under `key`.
    #[inline]
    pub(super) fn admit_row(&mut self, key: Key<'_>) -> bool {
        let ledger = self.blocks.ledger;
        let Some(start_ms) = ledger.get_block_start_ms(self.get_time_ms()) else { return true };
        let has_lost_erasures = ledger.get_lost_erasures().has_repair_since(start_ms);
        let may_be_blocked = if self.blocks.policy == BlockPolicy::Admit {
            has_lost_erasures
                && !self.blocks.admits_lost_erasures
                && !is_bug_planted("import_passes_lost_erasure")
        } else {
            (ledger.get_block_filter().may_contain_any(start_ms)
                && ledger.may_block_position(key.position, start_ms))
                || !self.blocks.written_entries.is_empty()
                || has_lost_erasures
        };
        if !may_be_blocked || !self.is_key_blocked(key, start_ms) {
            return true;
        }
        record_probe("engine.write_blocked");
        let entry_key = ledger.get_key().compute_entry_key(key, Deletion::Erase);
        let entry = self.peek_record(entry_key.view());
        // Most such keys were never erased, so their writes must be neither dropped nor final.
        if entry.is_some_and(|entry| !is_blocking(ledger, entry, start_ms)) {
            self.refuse_request(WriteError::PossiblyErased);
        } else if self.blocks.policy == BlockPolicy::Drop {
            self.blocks.dropped_count += 1;
        } else {
            self.blocks.has_refused_write = true;
            // The refusal also discards the transaction's own delete, so that key may keep its row.
            self.refuse_request(match self.has_written_key(key) {
                true => WriteError::BlockedByOwnDelete,
                false => WriteError::Erased,
            });
        }
        false
    }

    /// If that is unknown, it adds to `missing_keys` and returns false, so that one run finds them all.
    fn is_key_blocked(&mut self, key: Key<'_>, start_ms: u64) -> bool {
        let row_kind = self.peek_record(key).map(RecordRef::get_kind);
        if row_kind.is_some_and(RecordKind::is_value) {
            return false;
        }
        let Blocks { ledger, inputs, .. } = self.blocks;
        let entry_key = ledger.get_key().compute_entry_key(key, Deletion::Erase);
        let entry = self.peek_record(entry_key.view());
        let lost_erase_ms = find_lost_erase_ms(ledger, entry_key, start_ms);
        if entry.is_none()
            && lost_erase_ms.is_none()
            && !ledger.get_block_filter().may_contain(entry_key.get_digest(), start_ms)
        {
            return false;
        }
        // A record in RAM can admit the write, which then follows it in the queue. A refusal needs its
        // records as inputs, so that the reply waits for their batches (W4).
        let has_entry_input = entry.is_some();
        let may_block = |entry: RecordRef<'_>| {
            is_blocking(ledger, entry, start_ms)
                || precedes_lost_erase(ledger, entry, lost_erase_ms)
        };
        let has_block = entry.map(may_block).or_else(|| {
            let input = inputs.get_input(entry_key.view(), None).ok()??;
            Some(may_block(input.record.view()))
        });
        let has_cached_row = row_kind.is_none()
            && inputs.find_input(key).is_some_and(|input| {
                input.record.get_kind().is_value()
                    && !input.record.view().has_expired_data(self.time.get_bounds().latest_ms)
            });
        if has_block == Some(false)
            || has_cached_row
            || (has_block.is_none() && is_bug_planted("uncached_erase_entry_admits_write"))
        {
            return false;
        }
        if !has_entry_input {
            self.blocks.missing_keys.push(entry_key.view().to_owned_key());
        }
        if has_block.is_some() && row_kind.is_none() {
            self.blocks.missing_keys.push(key.to_owned_key());
        }
        has_entry_input && row_kind.is_some()
    }

    /// Returns whether the ERASE at `entry_key` still blocks writes, and so also the rows of `source`.
    /// Any writer can claim that its source includes the batch of that ERASE (L10).
    pub(super) fn is_import_blocked(&self, entry_key: Key<'_>, source: Source) -> bool {
        let (ledger, source) = (self.blocks.ledger, Source { branch_id: 0, ..source });
        let Some(start_ms) = ledger.get_block_start_ms(self.get_time_ms()) else { return false };
        self.get(entry_key).is_some_and(|entry| {
            is_blocking(ledger, entry, start_ms)
                && ledger.is_deleted_since(entry, source, 0)
                && !is_bug_planted("claimed_batch_passes_block")
        })
    }

    /// If a write was blocked, discards all changes and returns the error, so that the request can end
    /// with a reply instead. A request ID records that reply, so its repeat cannot apply after the block.
    pub fn take_block_refusal(&mut self) -> Option<WriteError> {
        let error = self.limit_error.take_if(|error| {
            matches!(error, WriteError::Erased | WriteError::BlockedByOwnDelete)
        })?;
        self.discard_changes();
        Some(error)
    }

    /// Adds the copy of an entry of ERASE to the erase index, if the format has one.
    pub(super) fn add_index_copy(&mut self, entry_key: EntryKey, entry: LedgerEntry) {
        let (ledger, digest) = (self.blocks.ledger, entry_key.get_digest());
        if ledger.has_erase_blocks() {
            self.add_write(ledger.get_index_range().create_copy(
                entry_key,
                entry,
                CopyOrigin::Command,
            ));
            self.blocks.written_entries.push((digest, entry));
        }
    }

    /// Ends the effect of the last ERASE of `key` on writes and on newer imports. Returns whether it
    /// still had one, or `None` if the format has no blocks.
    pub fn unblock_key(&mut self, key: Key<'_>) -> Option<bool> {
        let ledger = Some(self.blocks.ledger).filter(|ledger| ledger.has_erase_blocks())?;
        let entry_key = ledger.get_key().compute_entry_key(key, Deletion::Erase);
        let Some(record) = self.peek_record(entry_key.view()) else {
            self.blocks.missing_keys.push(entry_key.view().to_owned_key());
            return Some(false);
        };
        let mut entry = LedgerEntry::from_record(record);
        let lost_erase_ms = find_lost_erase_ms(ledger, entry_key, 0);
        if precedes_lost_erase(ledger, record, lost_erase_ms) {
            // This entry stands for the lost one, and confirms no further receipt.
            let receipt_ms = entry.ok().flatten().map_or(Some(0), |entry| entry.receipt_ms);
            entry = Ok(Some(LedgerEntry {
                batch: u64::MAX,
                visible_ms: lost_erase_ms,
                receipt_ms,
                position_hash: Some(ledger.hash_position(key.position)),
                ..LedgerEntry::default()
            }));
        }
        match entry {
            Ok(Some(entry)) if !entry.is_unblocked => {
                let entry = LedgerEntry { is_unblocked: true, ..add_visible_time(ledger, entry) };
                self.add_write(entry.to_record(entry_key.view()));
                self.add_index_copy(entry_key, entry);
                return Some(true);
            }
            Ok(_) => {}
            Err(error) => self.refuse_request(WriteError::Read(error.into())),
        }
        Some(false)
    }
}
