//! The view and the changes of one write request.

mod content;
mod large_values;
mod savepoint;

use std::ops::Range;
use std::sync::Arc;

use hashbrown::HashTable;
use smallvec::SmallVec;
use tierkv_cache::OwnedRow;
use tierkv_format::edit::Editor;
use tierkv_format::key::{get_table_hash, is_request};
use tierkv_format::paged::PagedValue;
use tierkv_format::record::{MAX_KEY_BYTES, MAX_VALUE_BYTES, RecordPatch};
use tierkv_format::{Expiry, FeatureSet, Key, Position, Record, RecordKind, RecordRef};
use tierkv_runtime::instrument::is_bug_planted;

pub(super) use self::content::Content;
use super::batch::{MAX_COPIED_BYTES, get_memory_bytes};
use super::blocks::Blocks;
use super::deletions::Deletions;
use super::inputs::InputReader;
use super::script_reads::ScriptReads;
use crate::clock::TimeBounds;
use crate::engine::Engine;
use crate::error::WriteError;
use crate::expiry::TransactionTime;
use crate::ledger::Ledger;

/// The first versions are searched linearly, so most transactions need no index.
const UNINDEXED_VERSION_COUNT: usize = 8;
/// A larger transaction is compared with the free memory of the write queue as it grows.
const MAX_UNCHECKED_BYTES: usize = 1 << 20;
/// Bounds the log of one batch, which is uploaded in one request and which every successor must download.
const MAX_WRITTEN_BYTES: usize = 256 << 20;
const WRITTEN_BYTES_ERROR: &str = "the request needs over 256 MiB of the write queue; split it";

/// How a version differs from the one that the transaction read.
pub(super) struct Difference {
    pub base_batch: u64,
    /// A range of [`Transaction::changes`].
    pub changes: Range<usize>,
    /// `changes` covers every write.
    pub is_complete: bool,
}

pub(super) struct Version {
    pub difference: Option<Difference>,
    pub content: Content,
    is_written: bool,
    /// The only writes are patches that still wait, so the record may still share its buffer with the row index.
    pub is_patch_of_input: bool,
}

impl Version {
    /// Returns the difference after another write, which [`Transaction::record_edit`] can complete.
    #[inline]
    fn continue_difference(&mut self) -> Option<Difference> {
        let difference = (self.difference.take()).filter(|difference| {
            difference.is_complete || is_bug_planted("edit_ignores_overwrite")
        })?;
        Some(Difference { is_complete: false, ..difference })
    }

    #[inline]
    pub fn get_key(&self) -> Key<'_> {
        self.content.view().get_key()
    }

    /// Returns the memory that this version needs in the write queue.
    #[inline]
    fn get_memory_bytes(&self) -> usize {
        if self.is_written { get_memory_bytes(self.content.get_length()) } else { 0 }
    }
}

/// Its changes apply atomically, or not at all.
pub struct Transaction<'a> {
    slot: u16,
    pub time: TransactionTime,
    /// The features of the published manifest.
    pub features: FeatureSet,
    /// The namespace has a snapshot, or is taking one.
    pub has_snapshot: bool,
    /// One for each key, in the order of first use.
    versions: SmallVec<[Version; 2]>,
    index: HashTable<usize>,
    /// The keys of refused and discarded writes. A pipeline orders the request by these too.
    discarded_positions: Vec<Position>,
    /// The encoded changes of all versions.
    changes: Vec<u8>,
    /// The memory that the written versions need in the write queue.
    memory_bytes: usize,
    /// Counts each write, also of a key that is already written.
    write_count: usize,
    engine: &'a Engine,
    /// The position of a large value that may not be changed, and the memory of its pages.
    pub(super) refused_value: Option<(Position, usize)>,
    /// The request has exceeded a limit, so it must fail as a whole.
    pub(super) limit_error: Option<WriteError>,
    pub(super) deletions: Deletions<'a>,
    pub(super) blocks: Blocks<'a>,
    pub(super) script_reads: ScriptReads,
    pub(super) has_watch_failed: bool,
    /// What the request record holds instead of the reply, if that has stored data.
    pub recorded_reply: Option<Vec<u8>>,
    /// Set if the caller broke a rule. The request then fails as a whole.
    pub(super) misuse: std::cell::Cell<Option<&'static str>>,
}

impl<'a> Transaction<'a> {
    #[inline]
    pub(super) fn new(
        slot: u16,
        time: TimeBounds,
        ledger: &'a Ledger,
        inputs: &'a InputReader,
        engine: &'a Engine,
    ) -> Self {
        Self {
            slot,
            time: TransactionTime::new(time),
            features: FeatureSet::EMPTY,
            has_snapshot: false,
            versions: SmallVec::new(),
            index: HashTable::new(),
            discarded_positions: Vec::new(),
            changes: Vec::new(),
            memory_bytes: 0,
            write_count: 0,
            engine,
            refused_value: None,
            limit_error: None,
            deletions: Deletions::new(ledger),
            blocks: Blocks::new(ledger, inputs),
            script_reads: ScriptReads::default(),
            has_watch_failed: false,
            recorded_reply: None,
            misuse: None.into(),
        }
    }

    /// Records the current version of a key that the request reads. `base_batch` is present if
    /// its log may hold the base of an edit. Only a value can be that base.
    #[inline]
    pub(super) fn add_read(&mut self, record: Record, base_batch: Option<u64>) {
        let base_batch = base_batch.filter(|_| {
            record.get_length() > MAX_COPIED_BYTES
                && (record.get_kind().is_value()
                    || is_bug_planted("edit_of_tombstone")
                    || is_bug_planted("lost_edit_of_tombstone"))
        });
        self.set_version(Content::Record(record), false).difference = base_batch
            .map(|base_batch| Difference { base_batch, changes: 0..0, is_complete: true });
    }

    /// Like [`Self::add_read`], for what has not expired of a version. `edit` has the batch of that
    /// version, and the changes that remove the rest.
    pub(super) fn add_pruned_read(&mut self, record: Record, edit: Option<(u64, Vec<u8>)>) {
        let difference = edit.map(|(base_batch, removals)| {
            let start = self.changes.len();
            self.changes.extend(removals);
            Difference { base_batch, changes: start..self.changes.len(), is_complete: true }
        });
        self.set_version(Content::Record(record), false).difference = difference;
    }

    /// Returns whether this request has written `key`, or may log its write as an edit.
    pub fn has_unflushed_version(&self, key: Key<'_>) -> bool {
        self.try_find_version(key).is_some_and(|index| {
            self.versions[index].is_written || self.versions[index].difference.is_some()
        })
    }

    pub(crate) fn add_write(&mut self, record: Record) {
        self.set_version(Content::Record(record), true).difference = None;
    }

    #[inline]
    fn set_version(&mut self, content: Content, is_written: bool) -> &mut Version {
        let index = self.try_find_version(content.view().get_key());
        let length = content.get_length();
        self.store_version(index, content, is_written.then_some(length))
    }

    /// `index` is that of the key's version, if it has one. `written_length` is present for a write.
    #[inline(always)]
    fn store_version(
        &mut self,
        index: Option<usize>,
        content: Content,
        written_length: Option<usize>,
    ) -> &mut Version {
        let is_written = written_length.is_some();
        self.write_count += usize::from(is_written);
        self.memory_bytes += written_length.map_or(0, get_memory_bytes);
        if let Some(index) = index {
            let version = &mut self.versions[index];
            self.memory_bytes -= version.get_memory_bytes();
            version.difference = version.continue_difference();
            (version.content, version.is_written, version.is_patch_of_input) =
                (content, is_written, false);
            return version;
        }
        self.versions.push(Version {
            content,
            is_written,
            is_patch_of_input: false,
            difference: None,
        });
        if self.versions.len() > UNINDEXED_VERSION_COUNT {
            self.index_last_version();
        }
        self.versions.last_mut().expect("a version was added")
    }

    #[cold]
    fn index_last_version(&mut self) {
        let get_hash = |index: &usize| get_table_hash(self.versions[*index].get_key().position);
        let index = self.versions.len() - 1;
        self.index.insert_unique(get_hash(&index), index, get_hash);
    }

    #[inline]
    pub(super) fn has_writes(&self) -> bool {
        self.memory_bytes > 0
    }

    pub(super) fn has_data_writes(&self) -> bool {
        (self.versions.iter()).any(|each| each.is_written && !is_request(each.get_key().position))
    }

    #[inline]
    pub fn get_write_count(&self) -> usize {
        self.write_count
    }

    /// Short commands can create large rows, so the limit is checked before each write.
    #[inline]
    pub(super) fn has_memory_for_write(&mut self) -> bool {
        let pool = &self.engine.queue_memory;
        if self.memory_bytes > MAX_WRITTEN_BYTES {
            self.refuse_request(WriteError::TooLarge(WRITTEN_BYTES_ERROR));
        } else if self.memory_bytes > MAX_UNCHECKED_BYTES
            && self.memory_bytes + pool.get_used_bytes() / 2 > pool.get_limit_bytes()
        {
            self.refuse_request(WriteError::QueueFull);
        }
        !self.is_refused()
    }

    /// Discards all writes, and makes the request fail with `error` unless it is already refused.
    pub fn refuse_request(&mut self, error: WriteError) {
        self.limit_error.get_or_insert(error);
    }

    #[inline]
    pub fn is_refused(&self) -> bool {
        self.limit_error.is_some()
    }

    /// If the request is too large, discards its changes and returns the message, so that it can
    /// end with a reply instead.
    pub fn take_size_refusal(&mut self) -> Option<&'static str> {
        let Some(WriteError::TooLarge(message)) = self.limit_error else { return None };
        self.discard_changes();
        Some(message)
    }

    pub(super) fn discard_changes(&mut self) {
        self.discarded_positions
            .extend(self.versions.drain(..).map(|version| version.get_key().position));
        self.index.clear();
        self.changes.clear();
        (self.memory_bytes, self.limit_error, self.recorded_reply) = (0, None, None);
        self.blocks.truncate_entries(0);
    }

    /// Returns the positions of the data keys that the transaction reads or writes.
    pub(super) fn list_data_positions(&self) -> impl Iterator<Item = Position> {
        let positions = self.versions.iter().map(|version| version.get_key().position);
        positions
            .chain(self.discarded_positions.iter().copied())
            .filter(|position| !is_request(*position))
    }

    /// A refused request counts too, because its remaining commands have not named their keys.
    #[inline]
    pub(super) fn may_have_several_keys(&self) -> bool {
        let is_refused = !self.discarded_positions.is_empty();
        self.list_data_positions().nth(if is_refused { 0 } else { 1 }).is_some()
            && !(is_refused && is_bug_planted("refused_request_has_one_key"))
    }

    #[inline]
    pub(super) fn find_written_expiry_ms(&self) -> Option<u64> {
        let versions = self.versions.iter().filter(|version| version.is_written);
        versions.filter_map(|version| version.content.get_expiry().get_earliest_ms()).min()
    }

    /// Returns the position and the earliest expiry time of each written data key.
    pub(super) fn list_data_writes(&self) -> Vec<(Position, Option<u64>)> {
        let versions = self.versions.iter().filter(|version| version.is_written);
        let writes = versions.map(|version| {
            (version.get_key().position, version.content.get_expiry().get_earliest_ms())
        });
        writes.filter(|(position, _)| !is_request(*position)).collect()
    }

    /// Returns every write, and each deleted row, whose earlier delete the journal may lack (Z4).
    #[cold]
    pub(super) fn list_journaled_records(&self) -> Vec<Record> {
        let positions = &self.deletions.journaled_positions;
        (self.versions.iter())
            .filter(|each| each.is_written || positions.contains(&each.get_key().position))
            .map(|version| version.content.copy_result())
            .collect()
    }

    /// Returns the written rows if there are several, and none is large (Z13).
    #[cold]
    pub(super) fn list_dependent_rows(&self) -> Option<Vec<Record>> {
        // Each delete in a small row could have to upload the others.
        const MAX_ROW_BYTES: usize = 8 << 10;
        let rows = (self.versions.iter())
            .filter(|each| each.is_written && !is_request(each.get_key().position));
        rows.clone().nth(1).filter(|_| !is_bug_planted("journal_omits_transaction_rows"))?;
        rows.map(|version| version.content.copy_small_result(MAX_ROW_BYTES)).collect()
    }

    /// Ends the transaction. Also returns the buffer that each [`Difference`] refers to.
    #[inline]
    pub(super) fn take_writes(&mut self) -> (impl Iterator<Item = Version>, &[u8]) {
        self.index.clear();
        (self.versions.drain(..).filter(|version| version.is_written), &self.changes)
    }

    /// Returns the namespace clock, which is constant during the transaction.
    #[inline]
    pub fn get_time_ms(&self) -> u64 {
        self.time.get_bounds().now_ms
    }

    /// Returns whether a watched key has changed or expired (W9). The caller must then write nothing.
    pub fn has_watch_failed(&self) -> bool {
        self.has_watch_failed
    }

    #[inline]
    fn try_find_version(&self, key: Key<'_>) -> Option<usize> {
        let is_match = |index: &usize| self.versions[*index].get_key() == key;
        let mut first_indexes = 0..self.versions.len().min(UNINDEXED_VERSION_COUNT);
        match first_indexes.find(is_match) {
            None if !self.index.is_empty() => {
                self.index.find(get_table_hash(key.position), is_match).copied()
            }
            index => index,
        }
    }

    /// Returns the version of `key`, even a tombstone, without its patch. It creates no dependency.
    #[inline]
    pub(super) fn peek_record(&self, key: Key<'_>) -> Option<RecordRef<'_>> {
        Some(self.versions[self.try_find_version(key)?].content.view())
    }

    pub(super) fn has_written_key(&self, key: Key<'_>) -> bool {
        self.try_find_version(key).is_some_and(|index| self.versions[index].is_written)
    }

    pub(super) fn has_version(&self, key: Key<'_>) -> bool {
        self.try_find_version(key).is_some()
    }

    /// Writes the record that the transaction read of `key`, unless it has written another.
    pub(super) fn rewrite_record(&mut self, key: Key<'_>) {
        let Some(index) = self.find_version(key).filter(|index| !self.versions[*index].is_written)
        else {
            return;
        };
        let record = self.versions[index].content.view().to_record();
        if record.get_kind().is_value() {
            // The log gets an empty edit instead of a long row.
            self.set_version(Content::Record(record), true);
            self.record_edit(key, None);
        } else {
            self.add_write(record);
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
    pub fn get(&self, key: Key<'_>) -> Option<RecordRef<'_>> {
        let content = &self.versions[self.find_version(key)?].content;
        if content.get_last_patch().is_some() {
            self.misuse.set(Some("a command read a patched key without `share_record`"));
        }
        self.time.record_used_expiry(content.view().get_expiry().get_earliest_ms());
        Some(content.view()).filter(|record| record.get_kind() != RecordKind::Tombstone)
    }

    /// Like [`Self::get`], with a result that stays valid while the transaction changes.
    #[inline]
    pub fn share_record(&mut self, key: Key<'_>) -> Option<Record> {
        self.share_record_part(key, |record| record.get_expiry().get_earliest_ms())
    }

    /// Like [`Self::share_record`] for a command that uses only part of the record.
    /// `get_used_expiry_ms` returns the earliest expiry time of that part.
    #[inline]
    pub fn share_record_part(
        &mut self,
        key: Key<'_>,
        get_used_expiry_ms: impl FnOnce(RecordRef<'_>) -> Option<u64>,
    ) -> Option<Record> {
        let index = self.find_version(key)?;
        let Version { content, is_patch_of_input, .. } = &mut self.versions[index];
        if content.view().get_kind() == RecordKind::Tombstone {
            return None;
        }
        let record = content.share_record(*is_patch_of_input);
        self.time.record_used_expiry(get_used_expiry_ms(record.view()));
        Some(record)
    }

    /// Changes the record that [`Self::share_record`] returned. If the transaction's only writes
    /// to a key of the open batch are such small changes, the record is not copied.
    pub fn patch_record(&mut self, key: Key<'_>, patch: RecordPatch) {
        let Some(index) = self.find_version(key).filter(|_| self.has_memory_for_write()) else {
            return;
        };
        self.write_count += 1;
        let version = &mut self.versions[index];
        self.memory_bytes -= version.get_memory_bytes();
        let is_joined = version.content.add_patch(patch);
        version.is_patch_of_input = !std::mem::replace(&mut version.is_written, true) || is_joined;
        version.difference = version.continue_difference();
        self.memory_bytes += version.get_memory_bytes();
    }

    /// Says that the preceding write of `key` changed only its expiry time and what `editor` holds.
    #[inline]
    pub fn record_edit(&mut self, key: Key<'_>, editor: Option<&dyn Editor>) {
        let Some(index) = self.try_find_version(key) else { return };
        let (version, changes) = (&mut self.versions[index], &mut self.changes);
        let Some(difference) = &mut version.difference else { return };
        if difference.changes.is_empty() || is_bug_planted("edit_omits_earlier_commands") {
            difference.changes = changes.len()..changes.len();
        }
        let max_bytes = (version.content.get_length() / 2).saturating_sub(difference.changes.len());
        difference.is_complete = editor.is_none_or(|editor| {
            let is_appended = (difference.changes.end == changes.len()
                || is_bug_planted("edit_includes_other_key"))
                && editor.append_changes(changes, max_bytes);
            difference.changes.end = changes.len();
            is_appended
        });
    }

    #[inline]
    pub fn put(&mut self, key: Key<'_>, kind: RecordKind, expiry: Expiry, value: &[u8]) {
        if self.admit_write(key, value.len(), kind != RecordKind::Tombstone) {
            self.put_row(key, expiry, OwnedRow::new(key, kind, expiry, value));
        }
    }

    pub fn put_paged(&mut self, key: Key<'_>, expiry: Expiry, value: Arc<PagedValue>) {
        if self.admit_write(key, value.get_encoded_length(), true) {
            self.put_row(key, expiry, OwnedRow::new_paged(key, expiry, value.into_folded()));
        }
    }

    /// Returns false if the request must fail instead, or the key is blocked after ERASE.
    #[inline]
    fn admit_write(&mut self, key: Key<'_>, value_length: usize, stores_row: bool) -> bool {
        if key.get_slot() != self.slot
            || key.bytes.len() > MAX_KEY_BYTES
            || value_length > MAX_VALUE_BYTES
        {
            self.misuse.set(Some("a command wrote outside its slot or beyond a size limit"));
            return false;
        }
        let is_admitted = self.has_memory_for_write() && (!stores_row || self.admit_row(key));
        if !is_admitted {
            self.discarded_positions.push(key.position);
        }
        is_admitted
    }

    #[inline(always)]
    fn put_row(&mut self, key: Key<'_>, expiry: Expiry, row: OwnedRow) {
        if expiry.get_earliest_ms().is_none_or(|expiry_ms| expiry_ms >= self.get_time_ms()) {
            let length = row.get_record().get_length();
            self.store_version(self.try_find_version(key), Content::Row(row), Some(length));
        } else {
            self.put_expired_row(row);
        }
    }

    #[cold]
    fn put_expired_row(&mut self, row: OwnedRow) {
        match row.get_record().apply_expiry(self.get_time_ms()) {
            Ok(None) => _ = self.set_version(Content::Row(row), true),
            Ok(Some((pruned, _))) => self.add_write(pruned),
            Err(_) => self.misuse.set(Some("a command wrote a malformed hash")),
        }
    }
}
