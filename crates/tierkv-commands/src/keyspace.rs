//! The state that commands read and change.

use std::collections::BTreeMap;
use std::sync::Arc;

use tierkv_format::edit::Editor;
use tierkv_format::hash::{HashEntry, HashView};
use tierkv_format::ledger::find_ttl_class;
use tierkv_format::paged::{MIN_LARGE_VALUE_BYTES, PagedValue, ValueUpdate};
use tierkv_format::record::RecordPatch;
use tierkv_format::restore_entry::RestoreEntry;
use tierkv_format::{Expiry, Key, Record, RecordKind, RecordRef};

use crate::arguments::Arguments;
use crate::command::Command;
use crate::error::CommandError;

/// The keys of one slot at one instant.
pub trait Keyspace {
    /// Returns the time in Unix milliseconds. It does not advance during a command.
    fn get_time_ms(&self) -> u64;

    /// Returns the time to store for a command's `expiry_ms`, which was counted from
    /// [`Self::get_time_ms`] if it is relative. They differ only while the time is uncertain.
    fn resolve_expiry_ms(&mut self, expiry_ms: u64, _is_relative: bool) -> u64 {
        expiry_ms
    }

    /// Says that the reply shows [`Self::get_time_ms`], so that it is wrong if that is uncertain.
    fn record_time_in_reply(&mut self) {}

    /// Returns whether the stored format has sorted sets, sets and lists.
    fn allows_collections(&self) -> bool {
        true
    }

    /// Returns whether `key`, which was read, has a write that is not flushed.
    fn is_recently_written(&self, _key: &[u8]) -> bool {
        true
    }

    /// Returns false if the request must fail instead of changing the large record that it read of `key`.
    fn admit_large_change(&mut self, _key: &[u8]) -> bool {
        true
    }

    /// Returns the seed with which a new sorted set at `key` hashes its members.
    fn get_member_seed(&self, _key: &[u8]) -> u32 {
        0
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

    /// Like [`Self::put`], for a value in pages.
    fn put_paged(&mut self, key: &[u8], expiry: Expiry, value: Arc<PagedValue>);

    /// Changes the record that [`Self::get`] returned. It is the command's last use of the key.
    fn patch_record(&mut self, key: &[u8], patch: RecordPatch);

    /// Says that the preceding write of `key` changed only its expiry time and what `editor` holds,
    /// so that a log need not hold the whole value.
    fn record_edit(&mut self, _key: &[u8], _editor: Option<&dyn Editor>) {}

    /// Says that the command stores nothing because the existing `key` already has its result. It must
    /// still win over a concurrent import or restore.
    fn record_unchanged_write(&mut self, _key: &[u8]) {}

    /// Deletes the key, which may be absent. This implies [`Self::record_key_deletion`].
    fn delete(&mut self, key: &[u8]);

    /// Tells the deletion ledger, if there is one, that the client deleted an absent key.
    fn record_key_deletion(&mut self, _key: &[u8]) {}

    /// Tells a backup that the command may repeat a delete of data of the key, which the backup lacks.
    fn record_removal_attempt(&mut self, _key: &[u8]) {}

    /// Called after `DEL` or `UNLINK` of the key, which `erase_prefixes` may turn into an `ERASE`.
    fn apply_erase_prefixes(&mut self, _key: &[u8]) {}

    /// Tells the deletion ledger, if there is one, that the client deleted a field or member,
    /// present or not.
    fn record_field_deletion(&mut self, _key: &[u8], _field: &[u8]) {}

    /// Returns whether a snapshot may hold the current data, so that a restore needs its entries.
    fn has_snapshot(&self) -> bool {
        false
    }

    /// Tells a restore how the command ends data of `element`, or else of `key`, without deleting it.
    fn add_restore_entry(&mut self, _key: &[u8], _element: Option<&[u8]>, _entry: RestoreEntry) {}
}

impl dyn Keyspace + '_ {
    /// Call it before the work of changing a part of `old`, the record of `key`. After false, write nothing.
    #[inline]
    pub(crate) fn admit_change(&mut self, key: &[u8], old: Option<RecordRef<'_>>) -> bool {
        old.is_none_or(|old| old.get_length() < MIN_LARGE_VALUE_BYTES)
            || self.admit_large_change(key)
    }

    /// Call it when the expiry time of the existing `field`, or else of `key`, changes. A keyspace with
    /// snapshots calls it itself for the key's time in each record that it stores.
    #[inline]
    pub fn record_expiry_change(
        &mut self,
        key: &[u8],
        field: Option<&[u8]>,
        old_ms: Option<u64>,
        new_ms: Option<u64>,
    ) {
        if let Some(new_ms) = new_ms.filter(|new_ms| old_ms.is_none_or(|old_ms| *new_ms < old_ms))
            && let Some(ttl_class) = find_ttl_class(new_ms.saturating_sub(self.get_time_ms()))
        {
            self.add_restore_entry(key, field, RestoreEntry::ShorterTtl(ttl_class));
        }
    }

    /// Is [`Self::record_expiry_change`] for the `new_entries` that replace fields of `old`.
    pub(crate) fn record_field_expiries<'a>(
        &mut self,
        key: &[u8],
        old: HashView<'_>,
        new_entries: impl IntoIterator<Item = HashEntry<'a>>,
    ) -> Result<(), CommandError> {
        if self.has_snapshot() {
            for new in new_entries.into_iter().filter(|entry| entry.expiry_ms.is_some()) {
                if let Some(old) = old.get_entry(new.field)? {
                    self.record_expiry_change(key, Some(new.field), old.expiry_ms, new.expiry_ms);
                }
            }
        }
        Ok(())
    }

    /// Call it when a row with `expiry` replaces `key` as a whole. Its fields may have had longer TTLs.
    pub(crate) fn record_replaced_fields(&mut self, key: &[u8], expiry: Expiry) {
        self.record_expiry_change(key, None, None, expiry.earliest_field_ms);
    }

    pub(crate) fn record_move(&mut self, source_key: &[u8], destination_key: &[u8]) {
        self.add_restore_entry(source_key, None, RestoreEntry::MoveSource);
        self.add_restore_entry(destination_key, None, RestoreEntry::MoveDestination);
    }

    /// Replaces the key with the value of `source`, whose pages it shares.
    pub fn put_copy(&mut self, key: &[u8], expiry: Expiry, source: RecordRef<'_>) {
        match source.get_paged_value() {
            Some(value) => self.put_paged(key, expiry, value.clone()),
            None => self.put(key, source.get_kind(), expiry, source.get_value()),
        }
    }

    /// Stores a hash or collection that expires at `key_ms`. `editor` is present if it created `update`
    /// from the key's record. It fails, and changes nothing, only for [`ValueUpdate::TooLarge`].
    #[inline]
    pub fn apply_update(
        &mut self,
        key: &[u8],
        kind: RecordKind,
        key_ms: Option<u64>,
        update: ValueUpdate,
        editor: Option<&dyn Editor>,
    ) -> Result<(), CommandError> {
        match update {
            ValueUpdate::TooLarge if kind == RecordKind::Hash => {
                return Err(CommandError::HashTooLarge);
            }
            ValueUpdate::TooLarge => return Err(CommandError::CollectionTooLarge),
            // The client removed only fields or members, so the ledger must get no entry for the key.
            ValueUpdate::Removed => {
                self.put(key, RecordKind::Tombstone, Expiry::NEVER, &[]);
                return Ok(());
            }
            ValueUpdate::Encoded { bytes, earliest_field_ms } => {
                self.put(key, kind, Expiry { key_ms, earliest_field_ms }, &bytes);
            }
            ValueUpdate::Paged(value) => {
                let earliest_field_ms = value.get_earliest_field_ms();
                self.put_paged(key, Expiry { key_ms, earliest_field_ms }, value)
            }
            ValueUpdate::Patch(patch) => self.patch_record(key, RecordPatch::Value(patch)),
        }
        if editor.is_some() {
            self.record_edit(key, editor);
        }
        Ok(())
    }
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

    fn put_paged(&mut self, key: &[u8], expiry: Expiry, value: Arc<PagedValue>) {
        let record = Record::new_paged(Key { position: 0, bytes: key }, expiry, value);
        self.records.insert(key.to_vec(), record);
    }

    fn patch_record(&mut self, key: &[u8], patch: RecordPatch) {
        let record = self.get(key).expect("the command has read the record");
        self.records.insert(key.to_vec(), record.apply_patch(&patch));
    }

    fn delete(&mut self, key: &[u8]) {
        self.records.remove(key);
    }
}
