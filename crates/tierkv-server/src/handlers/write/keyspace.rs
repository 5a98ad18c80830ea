//! Presents an engine transaction as the keyspace on which commands run.

use std::sync::Arc;

use tierkv_commands::{Arguments, Command, Keyspace};
use tierkv_engine::Transaction;
use tierkv_format::collection::derive_member_seed;
use tierkv_format::edit::Editor;
use tierkv_format::paged::PagedValue;
use tierkv_format::record::RecordPatch;
use tierkv_format::restore_entry::RestoreEntry;
use tierkv_format::{Expiry, Feature, Key, KeyHasher, OwnedKey, Record, RecordKind};

use crate::handlers::transaction_work::estimate_work_bytes;

pub(crate) struct TransactionKeyspace<'a, 't> {
    pub transaction: &'a mut Transaction<'t>,
    pub hasher: KeyHasher,
    /// A key whose position is already computed.
    known_key: Option<Key<'a>>,
    /// The same for a script, whose commands pass copies of its first key.
    pub(super) script_key: Option<OwnedKey>,
    /// The length of the longest value that was read or written since this was last reset.
    /// A patched string or hash does not count, and the collections that are read add up.
    max_row_bytes: usize,
    /// A whole value was written since then.
    has_copied_row: bool,
    /// The last record that was read is a collection, which a command may search before it patches it.
    has_read_collection: bool,
}

impl<'a, 't> TransactionKeyspace<'a, 't> {
    #[inline]
    pub(super) fn new(
        transaction: &'a mut Transaction<'t>,
        hasher: KeyHasher,
        known_key: Option<Key<'a>>,
    ) -> Self {
        Self {
            transaction,
            hasher,
            known_key,
            script_key: None,
            max_row_bytes: 0,
            has_copied_row: false,
            has_read_collection: false,
        }
    }

    /// Returns the work of `command`, which has just run, as a number of copied bytes.
    #[inline]
    pub(super) fn take_work_bytes(&mut self, command: &Command, arguments: Arguments<'_>) -> u64 {
        let row_bytes = std::mem::take(&mut self.max_row_bytes);
        estimate_work_bytes(command, arguments, row_bytes, std::mem::take(&mut self.has_copied_row))
    }

    #[inline]
    fn measure_row(&mut self, record: &Record) {
        self.has_read_collection = record.get_kind().is_collection();
        let other_bytes = if self.has_read_collection { self.max_row_bytes } else { 0 };
        self.max_row_bytes = self.max_row_bytes.max(other_bytes + record.view().get_value_length());
    }

    /// Call it before `key` gets the expiry time `key_ms`. A blind write may shorten any TTL (K7).
    #[inline]
    fn record_key_expiry(&mut self, key: &[u8], key_ms: Option<u64>) {
        if self.has_snapshot() && key_ms.is_some() {
            let old_ms = self.transaction.find_expiry_ms(self.hash_key(key));
            <dyn Keyspace>::record_expiry_change(self, key, None, old_ms, key_ms);
        }
    }

    #[inline]
    pub(super) fn hash_key<'k>(&self, bytes: &'k [u8]) -> Key<'k> {
        match self.known_key {
            Some(key) if std::ptr::eq(key.bytes, bytes) => Key { position: key.position, bytes },
            _ => match self.script_key.as_ref().map(OwnedKey::view) {
                Some(key) if key.bytes == bytes => Key { position: key.position, bytes },
                _ => self.hasher.hash_key(bytes),
            },
        }
    }
}

impl Keyspace for TransactionKeyspace<'_, '_> {
    fn get_time_ms(&self) -> u64 {
        self.transaction.get_time_ms()
    }

    fn resolve_expiry_ms(&mut self, expiry_ms: u64, is_relative: bool) -> u64 {
        self.transaction.time.resolve_expiry_ms(expiry_ms, is_relative)
    }

    fn record_time_in_reply(&mut self) {
        self.transaction.time.require_undisputed_time();
    }

    fn allows_collections(&self) -> bool {
        self.transaction.features.contains(Feature::Collections)
    }

    fn is_recently_written(&self, key: &[u8]) -> bool {
        self.transaction.has_unflushed_version(self.hash_key(key))
    }

    fn admit_large_change(&mut self, key: &[u8]) -> bool {
        self.transaction.admit_large_change(self.hash_key(key))
    }

    fn get_member_seed(&self, key: &[u8]) -> u32 {
        derive_member_seed(self.hash_key(key).position)
    }

    fn record_write_command(&mut self) {
        self.transaction.time.record_write_command();
    }

    fn get(&mut self, key: &[u8]) -> Option<Record> {
        self.transaction.share_record(self.hash_key(key)).inspect(|row| self.measure_row(row))
    }

    fn get_for_command(
        &mut self,
        key: &[u8],
        command: &Command,
        arguments: Arguments<'_>,
    ) -> Option<Record> {
        let key = self.hash_key(key);
        self.transaction
            .share_record_part(key, |row| command.get_used_expiry_ms(arguments, row))
            .inspect(|row| self.measure_row(row))
    }

    fn put(&mut self, key: &[u8], kind: RecordKind, expiry: Expiry, value: &[u8]) {
        (self.max_row_bytes, self.has_copied_row) = (self.max_row_bytes.max(value.len()), true);
        self.record_key_expiry(key, expiry.key_ms);
        self.transaction.put(self.hash_key(key), kind, expiry, value);
    }

    fn put_paged(&mut self, key: &[u8], expiry: Expiry, value: Arc<PagedValue>) {
        self.has_copied_row = true;
        self.record_key_expiry(key, expiry.key_ms);
        self.transaction.put_paged(self.hash_key(key), expiry, value);
    }

    fn patch_record(&mut self, key: &[u8], patch: RecordPatch) {
        if !self.has_read_collection {
            self.max_row_bytes = 0;
        }
        if let RecordPatch::KeyExpiry(key_ms) = patch {
            self.record_key_expiry(key, Some(key_ms));
        }
        self.transaction.patch_record(self.hash_key(key), patch);
    }

    fn record_edit(&mut self, key: &[u8], editor: Option<&dyn Editor>) {
        self.transaction.record_edit(self.hash_key(key), editor);
    }

    fn record_unchanged_write(&mut self, key: &[u8]) {
        self.transaction.record_unchanged_write(self.hash_key(key));
    }

    fn has_snapshot(&self) -> bool {
        self.transaction.has_snapshot
    }

    fn add_restore_entry(&mut self, key: &[u8], element: Option<&[u8]>, entry: RestoreEntry) {
        if self.transaction.needs_restore_entry(entry) {
            self.transaction.add_restore_entry(self.hash_key(key), element, entry);
        }
    }

    fn delete(&mut self, key: &[u8]) {
        self.transaction.delete(self.hash_key(key));
    }

    fn record_key_deletion(&mut self, key: &[u8]) {
        self.transaction.record_key_deletion(self.hash_key(key));
    }

    fn record_removal_attempt(&mut self, key: &[u8]) {
        self.transaction.journal_row(self.hash_key(key));
    }

    fn apply_erase_prefixes(&mut self, key: &[u8]) {
        self.transaction.apply_erase_prefixes(self.hash_key(key));
    }

    fn record_field_deletion(&mut self, key: &[u8], field: &[u8]) {
        self.transaction.record_field_deletion(self.hash_key(key), field);
    }
}
