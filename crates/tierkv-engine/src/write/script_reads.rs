//! A script that reads the result of a delete which the backup may lack (Z4).
//!
//! The retry of a deleting script may find nothing to delete, and so call no command that deletes. Its
//! reply still acknowledges the deletes of the first attempt. It may not even read the undeclared keys
//! that this attempt deleted, so such a call has a ledger entry of its own.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use tierkv_format::key::is_request;
use tierkv_format::ledger::{EntryKey, LedgerEntry};
use tierkv_format::{Key, OwnedKey, Position, Record, RecordKind};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};

use super::inputs::Input;
use super::transaction::Transaction;
use super::writer::{WriteState, Writer};
use crate::backup::JournalWait;

/// It stays empty unless the cluster has a backup.
#[derive(Default)]
pub(super) struct ScriptReads {
    keys: BTreeSet<OwnedKey>,
    /// The inputs that may be ledger entries, as they were before the transaction.
    entry_inputs: Vec<Record>,
    /// The entry key of each call that may write, and whether it deleted data of an undeclared key.
    calls: Vec<(EntryKey, bool)>,
    /// The keys of the last of `calls`, while it runs.
    declared_positions: Option<BTreeSet<Position>>,
}

impl ScriptReads {
    #[inline]
    pub(super) fn record_delete(&mut self, key: Key<'_>) {
        if let Some((positions, (_, has_undeclared_delete))) =
            self.declared_positions.as_ref().zip(self.calls.last_mut())
        {
            *has_undeclared_delete |= !positions.contains(&key.position);
        }
    }
}

/// What the reply to a request needs because of the keys that its scripts have read.
pub(super) enum ReadDependency {
    None,
    Wait(JournalWait),
    /// Only the next pass can give the backup a delete that the request may acknowledge.
    NextPass,
}

impl Transaction<'_> {
    /// Call it before a script that may write. `parts` are its text, keys and arguments.
    pub fn start_script_call<'k, 'p>(
        &mut self,
        declared_keys: impl Iterator<Item = Key<'k>>,
        parts: impl IntoIterator<Item = &'p [u8]>,
    ) {
        let ledger = self.deletions.ledger;
        if ledger.has_backup() {
            let entry_key = ledger.get_key().compute_script_entry_key(self.get_slot(), parts);
            self.script_reads.calls.push((entry_key, false));
            // A retry may return before it reads the keys that its first attempt deleted.
            let positions = declared_keys.map(|key| {
                self.record_script_read(key);
                key.position
            });
            self.script_reads.declared_positions = Some(positions.collect());
        }
    }

    /// A call that `is_rolled_back` has deleted nothing.
    pub fn finish_script_call(&mut self, is_rolled_back: bool) {
        let ScriptReads { calls, declared_positions, .. } = &mut self.script_reads;
        if let Some((_, (_, has_undeclared_delete))) =
            declared_positions.take().zip(calls.last_mut())
        {
            *has_undeclared_delete &= !is_rolled_back;
        }
    }

    /// Call it for each key that a script reads, if that script may write.
    pub fn record_script_read(&mut self, key: Key<'_>) {
        if self.deletions.ledger.has_backup() && !is_bug_planted("script_read_ignores_journal") {
            self.script_reads.keys.insert(key.to_owned_key());
        }
    }

    #[inline]
    pub(super) fn keep_entry_inputs(&mut self, inputs: &[Input]) {
        if self.deletions.ledger.has_backup() {
            let entries = inputs.iter().filter(|input| is_request(input.record.get_position()));
            self.script_reads.entry_inputs.extend(entries.map(|input| input.record.clone()));
        }
    }
}

impl Writer {
    /// It may add to the missing keys of `transaction`, to its entries, and to the rows that it journals.
    #[inline]
    pub(super) fn check_script_reads(
        &self,
        state: &WriteState,
        transaction: &mut Transaction,
        has_request_id: bool,
    ) -> ReadDependency {
        // The record of a request ID already covers its repeats.
        if has_request_id || is_bug_planted("script_call_has_no_entry") {
            transaction.script_reads.calls.clear();
        }
        match transaction.script_reads.keys.is_empty() {
            true => ReadDependency::None,
            false => self.find_read_dependency(state, transaction),
        }
    }

    fn find_read_dependency(
        &self,
        state: &WriteState,
        transaction: &mut Transaction,
    ) -> ReadDependency {
        let Some(link) = self.context.engine.backup.get_link() else { return ReadDependency::None };
        let (reads, last_batch) =
            (std::mem::take(&mut transaction.script_reads), state.queue.get_last_batch());
        let positions = reads.keys.iter().map(|key| key.position);
        let (has_unstored_row, gap) =
            link.find_unstored_deletes(&self.context, last_batch, positions);
        if !gap.is_empty() {
            let creation_ms = link.location.creation_ms;
            let (deleted_keys, has_call_entry) =
                self.find_entries_in_gap(transaction, &reads, gap, creation_ms);
            // Its own ledger entries would hide the earlier ones from the next attempt.
            if has_call_entry || (!deleted_keys.is_empty() && !transaction.has_data_writes()) {
                record_probe("engine.script_waits_for_copy");
                return ReadDependency::NextPass;
            }
            deleted_keys.into_iter().for_each(|key| transaction.journal_row(key));
        }
        // The batch sets its number when it takes the record.
        let entry = LedgerEntry { batch: u64::MAX, ..LedgerEntry::default() };
        for (entry_key, _) in reads.calls.iter().filter(|(_, has_delete)| *has_delete) {
            transaction.add_write(entry.to_record(entry_key.view()));
        }
        match has_unstored_row {
            true => ReadDependency::Wait(link.wait_for_entries(&self.context, last_batch, None)),
            false => ReadDependency::None,
        }
    }

    /// Returns the keys of `reads` whose last delete, or that of a field, is in one of the batches `gap`,
    /// and whether the entry of one of its calls is.
    /// Every copy has the deletes from before `creation_ms`, when the backup was created.
    fn find_entries_in_gap<'a>(
        &self,
        transaction: &mut Transaction,
        reads: &'a ScriptReads,
        gap: RangeInclusive<u64>,
        creation_ms: u64,
    ) -> (Vec<Key<'a>>, bool) {
        let (ledger, settings) = (&self.context.ledger, self.context.engine.get_settings());
        let Some(ledger_key) = ledger.get_recording_key() else { return (Vec::new(), false) };
        let start_ms = creation_ms.saturating_sub(settings.max_clock_skew.as_millis() as u64);
        let is_in_gap = |record: &Record| match LedgerEntry::from_record(record.view()) {
            Ok(Some(entry)) => {
                let visible_ms = entry.visible_ms.or_else(|| ledger.get_visible_ms(entry.batch));
                gap.contains(&entry.batch) && visible_ms.is_none_or(|time_ms| time_ms >= start_ms)
            }
            _ => record.get_kind() != RecordKind::Tombstone,
        };
        let loaded =
            BTreeMap::from_iter(reads.entry_inputs.iter().map(|each| (each.get_key(), each)));
        let mut has_entry_in_gap = |entry_key: &EntryKey| {
            let entry_key = entry_key.view();
            let record = loaded.get(&entry_key).map(|record| Record::clone(record));
            let record =
                record.or_else(|| Some(self.inputs.get_input(entry_key, None).ok()??.record));
            if record.is_none() {
                transaction.blocks.missing_keys.push(entry_key.to_owned_key());
            }
            record.is_some_and(|record| is_in_gap(&record))
        };
        let mut keys = Vec::new();
        for key in reads.keys.iter().map(OwnedKey::view) {
            for entry_key in ledger_key.compute_row_keys(key) {
                keys.extend(has_entry_in_gap(&entry_key).then_some(key));
            }
        }
        let call_count = reads.calls.iter().filter(|(key, _)| has_entry_in_gap(key)).count();
        (keys, call_count > 0)
    }
}
