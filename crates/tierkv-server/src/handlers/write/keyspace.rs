//! Presents an engine transaction as the keyspace on which commands run.

use tierkv_commands::{Arguments, Command, Keyspace};
use tierkv_engine::Transaction;
use tierkv_format::hash::HashEditor;
use tierkv_format::record::RecordPatch;
use tierkv_format::{Expiry, Key, KeyHasher, Record, RecordKind};

pub(crate) struct TransactionKeyspace<'a, 't> {
    pub transaction: &'a mut Transaction<'t>,
    pub hasher: KeyHasher,
    /// A key whose position is already computed.
    known_key: Option<Key<'a>>,
    /// The length of the longest value that was read or written since this was last reset.
    /// A patched value counts only in part.
    pub(super) max_row_bytes: usize,
}

impl<'a, 't> TransactionKeyspace<'a, 't> {
    #[inline]
    pub(super) fn new(
        transaction: &'a mut Transaction<'t>,
        hasher: KeyHasher,
        known_key: Option<Key<'a>>,
    ) -> Self {
        Self { transaction, hasher, known_key, max_row_bytes: 0 }
    }

    #[inline]
    fn measure_row(&mut self, value: &[u8]) {
        self.max_row_bytes = self.max_row_bytes.max(value.len());
    }

    #[inline]
    fn hash_key<'k>(&self, bytes: &'k [u8]) -> Key<'k> {
        match self.known_key {
            Some(key) if std::ptr::eq(key.bytes, bytes) => Key { position: key.position, bytes },
            _ => self.hasher.hash_key(bytes),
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

    fn record_write_command(&mut self) {
        self.transaction.time.record_write_command();
    }

    fn get(&mut self, key: &[u8]) -> Option<Record> {
        self.transaction
            .share_record(self.hash_key(key))
            .inspect(|row| self.measure_row(row.get_value()))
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
            .inspect(|row| self.measure_row(row.get_value()))
    }

    fn put(&mut self, key: &[u8], kind: RecordKind, expiry: Expiry, value: &[u8]) {
        self.measure_row(value);
        self.transaction.put(self.hash_key(key), kind, expiry, value);
    }

    fn patch_record(&mut self, key: &[u8], patch: RecordPatch) {
        // A patch applies in place, and moves part of the value only if its length changes.
        let is_resized = matches!(&patch, RecordPatch::Field(patch) if patch.get_new_length() != self.max_row_bytes);
        self.max_row_bytes = if is_resized { self.max_row_bytes / 4 } else { 0 };
        self.transaction.patch_record(self.hash_key(key), patch);
    }

    fn record_edit(&mut self, key: &[u8], editor: Option<&HashEditor<'_>>) {
        self.transaction.record_edit(self.hash_key(key), editor);
    }

    fn delete(&mut self, key: &[u8]) {
        self.transaction.delete(self.hash_key(key));
    }

    fn record_key_deletion(&mut self, key: &[u8]) {
        self.transaction.record_key_deletion(self.hash_key(key));
    }

    fn record_field_deletion(&mut self, key: &[u8], field: &[u8]) {
        self.transaction.record_field_deletion(self.hash_key(key), field);
    }
}
