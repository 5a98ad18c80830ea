//! A script that reads the result of a delete which the backup may lack (Z4).
//!
//! The retry of a deleting script may find nothing to delete, and so call no command that deletes. Its
//! reply still acknowledges the deletes of the first attempt.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use tierkv_format::key::is_request;
use tierkv_format::ledger::LedgerEntry;
use tierkv_format::{Key, OwnedKey, Record, RecordKind};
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
}

/// What the reply to a request needs because of the keys that its scripts have read.
pub(super) enum ReadDependency {
    None,
    Wait(JournalWait),
    /// Only the next pass can give the backup a delete that the request may acknowledge.
    NextPass,
}

impl Transaction<'_> {
    /// Call it for each key that a script declares or reads, if that script may write.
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
    /// It may add to the missing keys of `transaction`, and to the rows that it journals.
    #[inline]
    pub(super) fn check_script_reads(
        &self,
        state: &WriteState,
        transaction: &mut Transaction,
    ) -> ReadDependency {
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
            let deleted_keys = self.list_keys_deleted_in_gap(transaction, &reads, gap, creation_ms);
            // Its own ledger entries would hide the earlier ones from the next attempt.
            if !deleted_keys.is_empty() && !transaction.has_data_writes() {
                record_probe("engine.script_waits_for_copy");
                return ReadDependency::NextPass;
            }
            deleted_keys.into_iter().for_each(|key| transaction.journal_row(key));
        }
        match has_unstored_row {
            true => ReadDependency::Wait(link.wait_for_entries(&self.context, last_batch, None)),
            false => ReadDependency::None,
        }
    }

    /// Returns the keys of `reads` whose last delete, or that of a field, is in one of the batches `gap`.
    /// Every copy has the deletes from before `creation_ms`, when the backup was created.
    fn list_keys_deleted_in_gap<'a>(
        &self,
        transaction: &mut Transaction,
        reads: &'a ScriptReads,
        gap: RangeInclusive<u64>,
        creation_ms: u64,
    ) -> Vec<Key<'a>> {
        let (ledger, settings) = (&self.context.ledger, self.context.engine.get_settings());
        let Some(ledger_key) = ledger.get_recording_key() else { return Vec::new() };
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
        let mut keys = Vec::new();
        for key in reads.keys.iter().map(OwnedKey::view) {
            for entry_key in ledger_key.compute_row_keys(key) {
                let entry_key = entry_key.view();
                let record = loaded.get(&entry_key).map(|record| Record::clone(record));
                match record.or_else(|| Some(self.inputs.get_input(entry_key, None).ok()??.record))
                {
                    Some(record) => keys.extend(is_in_gap(&record).then_some(key)),
                    None => transaction.blocks.missing_keys.push(entry_key.to_owned_key()),
                }
            }
        }
        keys
    }
}
