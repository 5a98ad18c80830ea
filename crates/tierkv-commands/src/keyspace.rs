//! The state that commands read and change.

use std::collections::BTreeMap;

use tierkv_format::hash::HashEditor;
use tierkv_format::record::RecordPatch;
use tierkv_format::{Expiry, Key, Record, RecordKind};

use crate::arguments::Arguments;
use crate::command::Command;

/// The keys of one slot at one instant.
pub trait Keyspace {
    /// Returns the time in Unix milliseconds. It does not advance during a command.
    fn get_time_ms(&self) -> u64;

    /// Returns the time to store for a command's `expiry_ms`, which was counted from
    /// [`Self::get_time_ms`] if it is relative. They differ only while the time is uncertain.
    fn resolve_expiry_ms(&mut self, expiry_ms: u64, _is_relative: bool) -> u64 {
        expiry_ms
    }

    /// Called before each write command, also one that changes nothing.
    fn record_write_command(&mut self) {}

    /// Returns the current record, without expired fields; `None` if the key is absent or expired.
    /// Called only for the command's keys, and only if [`crate::Command::needs_old_value`].
    fn get(&mut self, key: &[u8]) -> Option<Record>;

    /// Like [`Self::get`], for a caller that uses the record only to run `command`.
    fn get_for_command(
        &mut self,
        key: &[u8],
        _command: &Command,
        _arguments: Arguments<'_>,
    ) -> Option<Record> {
        self.get(key)
    }

    /// Replaces the key. `key` and `value` are within the record limits.
    fn put(&mut self, key: &[u8], kind: RecordKind, expiry: Expiry, value: &[u8]);

    /// Changes the record that [`Self::get`] returned. It is the command's last use of the key.
    fn patch_record(&mut self, key: &[u8], patch: RecordPatch);

    /// Says that the preceding write of `key` changed only its expiry time and the fields of `editor`,
    /// so that a log need not hold the whole value.
    fn record_edit(&mut self, _key: &[u8], _editor: Option<&HashEditor<'_>>) {}

    /// Deletes the key, which may be absent. This implies [`Self::record_key_deletion`].
    fn delete(&mut self, key: &[u8]);

    /// Tells the deletion ledger, if there is one, that the client deleted an absent key.
    fn record_key_deletion(&mut self, _key: &[u8]) {}

    /// Tells the deletion ledger, if there is one, that the client deleted a field, present or not.
    fn record_field_deletion(&mut self, _key: &[u8], _field: &[u8]) {}
}

/// A keyspace in memory with a manual clock: the reference model for tests.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct MemoryKeyspace {
    pub time_ms: u64,
    records: BTreeMap<Vec<u8>, Record>,
}

impl MemoryKeyspace {
    pub fn new(time_ms: u64) -> Self {
        Self { time_ms, records: BTreeMap::new() }
    }
}

impl Keyspace for MemoryKeyspace {
    fn get_time_ms(&self) -> u64 {
        self.time_ms
    }

    fn get(&mut self, key: &[u8]) -> Option<Record> {
        let record = self.records.get(key)?;
        let pruned =
            record.view().apply_expiry(self.time_ms).expect("commands store well-formed hashes");
        Some(pruned.map_or_else(|| record.clone(), |(record, _)| record))
            .filter(|record| record.get_kind() != RecordKind::Tombstone)
    }

    fn put(&mut self, key: &[u8], kind: RecordKind, expiry: Expiry, value: &[u8]) {
        self.records.insert(
            key.to_vec(),
            Record::new(Key { position: 0, bytes: key }, kind, expiry, value),
        );
    }

    fn patch_record(&mut self, key: &[u8], patch: RecordPatch) {
        let record = self.get(key).expect("the command has read the record");
        self.records.insert(key.to_vec(), record.apply_patch(&patch));
    }

    fn delete(&mut self, key: &[u8]) {
        self.records.remove(key);
    }
}
