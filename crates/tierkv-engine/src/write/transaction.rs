//! The view and the changes of one write request.

use std::sync::Arc;

use hashbrown::HashTable;
use hashbrown::hash_table::Entry as TableEntry;
use tierkv_format::hash::HashPatch;
use tierkv_format::key::get_table_hash;
use tierkv_format::record::{MAX_KEY_BYTES, MAX_VALUE_BYTES};
use tierkv_format::{Expiry, Key, Record, RecordKind};

use super::deletions::Deletions;
use crate::clock::TimeBounds;
use crate::expiry::TransactionTime;
use crate::ledger::Ledger;

pub(super) struct Version {
    pub record: Record,
    /// A change to `record` that waits until the queue can give up its reference to the buffer.
    pub patch: Option<Box<HashPatch>>,
    is_written: bool,
    /// The transaction wrote the key without reading it.
    pub is_blind: bool,
}

impl Version {
    pub fn get_length(&self) -> usize {
        let record = &self.record;
        self.patch
            .as_ref()
            .map_or(record.as_bytes().len(), |patch| record.get_patched_length(patch))
    }

    pub fn into_record(self) -> Record {
        match self.patch {
            Some(patch) => self.record.apply_patch(&patch),
            None => self.record,
        }
    }
}

/// Its changes apply atomically, or not at all. It is reused, to keep its allocations.
pub struct Transaction {
    slot: u16,
    pub time: TransactionTime,
    /// One for each key, in the order of first use.
    versions: Vec<Version>,
    index: HashTable<usize>,
    /// The only version that can have a patch.
    patched_index: Option<usize>,
    pub(super) deletions: Deletions,
    pub(super) has_watch_failed: bool,
    /// Set if the caller broke a rule. The request then fails as a whole.
    pub(super) misuse: std::cell::Cell<Option<&'static str>>,
}

impl Transaction {
    pub(super) fn new(ledger: Arc<Ledger>) -> Self {
        Self {
            slot: 0,
            time: TransactionTime::default(),
            versions: Vec::new(),
            index: HashTable::new(),
            patched_index: None,
            deletions: Deletions::new(ledger),
            has_watch_failed: false,
            misuse: None.into(),
        }
    }

    pub(super) fn begin(&mut self, slot: u16, time: TimeBounds) {
        (self.slot, self.time) = (slot, TransactionTime::new(time));
    }

    pub(super) fn reset(&mut self) {
        const RETAINED_CAPACITY: usize = 64;
        if self.versions.capacity() > RETAINED_CAPACITY {
            (self.versions, self.index) = Default::default();
        }
        self.versions.clear();
        self.index.clear();
        self.patched_index = None;
        self.deletions.reset();
        self.has_watch_failed = false;
        self.misuse.set(None);
    }

    /// Records the current version of a key that the request reads.
    pub(super) fn add_read(&mut self, record: Record) {
        self.set_version(record, false);
    }

    pub(super) fn add_write(&mut self, record: Record) {
        self.set_version(record, true);
    }

    fn set_version(&mut self, record: Record, is_written: bool) {
        let (versions, key) = (&mut self.versions, record.get_key());
        let is_match = |index: &usize| versions[*index].record.get_key() == key;
        let get_hash = |index: &usize| get_table_hash(versions[*index].record.get_position());
        match self.index.entry(get_table_hash(key.position), is_match, get_hash) {
            TableEntry::Occupied(occupied) => {
                let version = &mut versions[*occupied.get()];
                *version = Version { record, patch: None, is_written, is_blind: version.is_blind };
            }
            TableEntry::Vacant(vacant) => {
                vacant.insert(versions.len());
                versions.push(Version { record, patch: None, is_written, is_blind: is_written });
            }
        }
    }

    pub(super) fn list_writes(&self) -> impl Iterator<Item = &Version> {
        self.versions.iter().filter(|version| version.is_written)
    }

    pub(super) fn has_writes(&self) -> bool {
        self.list_writes().next().is_some()
    }

    /// Ends the transaction. The records were never cloned, which would cost an allocation each.
    pub(super) fn take_writes(&mut self) -> impl Iterator<Item = Version> {
        self.index.clear();
        self.versions.drain(..).filter(|version| version.is_written)
    }

    /// Returns the namespace clock, which is constant during the transaction.
    pub fn get_time_ms(&self) -> u64 {
        self.time.get_bounds().now_ms
    }

    /// Returns whether a watched key has changed or expired (W9). The caller must then write nothing.
    pub fn has_watch_failed(&self) -> bool {
        self.has_watch_failed
    }

    fn try_find_version(&self, key: Key<'_>) -> Option<usize> {
        let is_match = |index: &usize| self.versions[*index].record.get_key() == key;
        self.index.find(get_table_hash(key.position), is_match).copied()
    }

    pub(super) fn has_version(&self, key: Key<'_>) -> bool {
        self.try_find_version(key).is_some()
    }

    /// Keeps the written record of `key`, if there is one, out of the batch.
    pub(super) fn cancel_write(&mut self, key: Key<'_>) {
        if let Some(index) = self.try_find_version(key) {
            self.versions[index].is_written = false;
        }
    }

    fn find_version(&self, key: Key<'_>) -> Option<usize> {
        let index = self.try_find_version(key);
        if index.is_none() {
            self.misuse.set(Some("a command read a key that it did not declare"));
        }
        index
    }

    /// Returns the live record of a key that is in the request's `read_keys`, or that it has written.
    pub fn get(&self, key: Key<'_>) -> Option<&Record> {
        let version = &self.versions[self.find_version(key)?];
        if version.patch.is_some() {
            self.misuse.set(Some("a command read a key before `apply_patch`"));
        }
        Some(&version.record).filter(|record| record.get_kind() != RecordKind::Tombstone)
    }

    /// Changes the hash that [`Self::get`] returned. The last patch of a transaction needs no copy
    /// of a record that is in the open batch.
    pub fn patch_hash(&mut self, key: Key<'_>, patch: HashPatch) {
        self.apply_patch();
        self.patched_index = self.find_version(key);
        if let Some(index) = self.patched_index {
            let version = &mut self.versions[index];
            (version.patch, version.is_written) = (Some(Box::new(patch)), true);
        }
    }

    /// Makes the result of [`Self::patch_hash`] readable.
    pub fn apply_patch(&mut self) {
        if let Some(index) = self.patched_index.take() {
            let is_blind = self.versions[index].is_blind;
            let record = self.versions.swap_remove(index).into_record();
            self.versions.push(Version { record, patch: None, is_written: true, is_blind });
            let last_index = self.versions.len() - 1;
            self.versions.swap(index, last_index);
        }
    }

    pub fn put(&mut self, key: Key<'_>, kind: RecordKind, expiry: Expiry, value: &[u8]) {
        if key.get_slot() != self.slot
            || key.bytes.len() > MAX_KEY_BYTES
            || value.len() > MAX_VALUE_BYTES
        {
            return self
                .misuse
                .set(Some("a command wrote outside its slot or beyond a size limit"));
        }
        if kind != RecordKind::Tombstone {
            self.cancel_key_entry(key);
        }
        let record = Record::new(key, kind, expiry, value);
        match record.view().apply_expiry(self.get_time_ms()) {
            Ok(pruned) => self.add_write(pruned.map_or(record, |(pruned, _)| pruned)),
            Err(_) => self.misuse.set(Some("a command wrote a malformed hash")),
        }
    }
}
