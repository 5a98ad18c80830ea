//! A transaction's use of the deletion ledger: adding entries, and filtering imported rows.

use std::collections::BTreeSet;

use tierkv_format::ledger::{Deletion, LedgerEntry, find_ttl_class};
use tierkv_format::{Expiry, Key, OwnedKey, Position, RecordKind};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};

use super::inputs::Input;
use super::submit::WriteRequest;
use super::transaction::Transaction;
use super::writer::Writer;
use crate::error::WriteError;
use crate::ledger::{Ledger, Source, SourceError};
use crate::namespace::Namespace;

/// The ledger state of one transaction.
pub(super) struct Deletions<'a> {
    pub ledger: &'a Ledger,
    has_deleted_field: bool,
    /// A delete under `erase_prefixes` fails the request.
    denies_erase: bool,
    /// The transaction writes the rows of a tracked import, which add no entry.
    has_tracked_row: bool,
    /// The part of [`Transaction::get_write_count`] that those rows made.
    imported_write_count: usize,
    mirror_id: Option<u64>,
    source_error: Option<SourceError>,
    /// The rows that a command deleted data of, or tried to, if the cluster has a backup (Z4).
    pub journaled_positions: BTreeSet<Position>,
}

impl<'a> Deletions<'a> {
    pub fn new(ledger: &'a Ledger) -> Self {
        Self {
            ledger,
            has_deleted_field: false,
            denies_erase: false,
            has_tracked_row: false,
            imported_write_count: 0,
            mirror_id: None,
            source_error: None,
            journaled_positions: BTreeSet::new(),
        }
    }

    pub fn get_source_error(&self) -> Option<SourceError> {
        self.source_error
    }
}

/// What the ledger says about a row of an older copy.
#[derive(Debug, PartialEq, Eq)]
pub enum RowFilter {
    /// Write the row without the fields at these indexes, which ascend.
    Keep {
        dropped_indexes: Vec<usize>,
    },
    Deleted,
    Cleared,
    /// The source is not usable, and the whole request fails.
    Refused,
}

/// The field names of an imported row. Their entries are loaded only if the key has a deleted field.
pub struct ImportedFields {
    key: OwnedKey,
    source: Source,
    /// The index of the key's [`Deletion::AnyField`] entry in the request's `read_keys`.
    summary_index: usize,
    names: Vec<u8>,
    name_lengths: Vec<usize>,
    /// Whether `read_keys` has the key and the entries of these fields.
    is_declared: bool,
}

impl WriteRequest {
    /// Returns the number of imported rows whose keys are loaded because of a deleted field.
    pub(super) fn count_rows_with_deleted_fields(&self) -> usize {
        self.imported_fields.iter().filter(|row| row.is_declared).count()
    }
}

impl ImportedFields {
    fn list_names(&self) -> impl Iterator<Item = &[u8]> {
        let mut rest = &self.names[..];
        self.name_lengths.iter().filter_map(move |length| rest.split_off(..*length))
    }
}

impl Namespace {
    /// Makes `request` load what [`Transaction::is_written_during_import`] and
    /// [`Transaction::may_have_expired_during_import`] need.
    pub fn declare_tracked_row(&self, request: &mut WriteRequest, key: Key<'_>, job_id: u64) {
        let write_key = self.ledger.get_key().compute_write_entry_key(key.position);
        let now_ms = self.get_time_ms();
        let expiring_keys = (self.ledger.get_tracked_import(job_id, now_ms).ok())
            .and_then(|import| self.ledger.list_elapsed_ttl_keys(key.position, import, now_ms));
        for entry_key in expiring_keys.into_iter().flatten().chain([write_key]) {
            request.read_keys.push(entry_key.view().to_owned_key());
            request.size_bytes += 2 * size_of_val(&entry_key);
        }
    }

    /// Makes `request` load what [`Transaction::filter_row`] needs for the same arguments.
    pub fn declare_imported_row<'a>(
        &self,
        request: &mut WriteRequest,
        key: Key<'_>,
        source: Source,
        fields: impl Iterator<Item = &'a [u8]>,
    ) {
        let entry_keys = self.ledger.get_key().compute_row_keys(key);
        request
            .read_keys
            .extend(entry_keys.iter().map(|entry_key| entry_key.view().to_owned_key()));
        let mut names = Vec::new();
        let name_lengths: Vec<_> =
            fields.inspect(|name| names.extend_from_slice(name)).map(<[u8]>::len).collect();
        request.size_bytes +=
            2 * size_of_val(&entry_keys) + names.len() + size_of_val(&name_lengths[..]);
        if !name_lengths.is_empty() {
            let (key, summary_index) = (key.to_owned_key(), request.read_keys.len() - 1);
            request.imported_fields.push(ImportedFields {
                key,
                source,
                summary_index,
                names,
                name_lengths,
                is_declared: false,
            });
        }
    }
}

impl Writer {
    /// Appends to `read_keys` the field entries that the loaded `inputs` show to be needed, and their
    /// rows. It returns their count. A second call adds none.
    pub(super) fn add_field_entry_keys(
        &self,
        request: &mut WriteRequest,
        inputs: &[Input],
    ) -> usize {
        let former_count = request.read_keys.len();
        // A repeated request ID has only its own input.
        let Some(first_index) = inputs.len().checked_sub(former_count) else { return 0 };
        request.imported_fields.retain_mut(|row| {
            if row.is_declared {
                return true;
            }
            let source = Source { accepts_lost_deletes: true, ..row.source };
            let cutoff_ms = self.context.ledger.get_cutoff_ms(source, u64::MAX).unwrap_or(0);
            if self.context.ledger.is_deleted_since(
                inputs[first_index + row.summary_index].record.view(),
                source,
                cutoff_ms,
            ) {
                record_probe("engine.import_loads_field_entries");
                // A deleted field may have been written again.
                request.read_keys.push(row.key.clone());
                request.read_keys.extend(row.list_names().map(|name| {
                    let entry_key = self
                        .context
                        .ledger
                        .get_key()
                        .compute_entry_key(row.key.view(), Deletion::Field(name));
                    entry_key.view().to_owned_key()
                }));
                row.is_declared = true;
            }
            row.is_declared
        });
        request.read_keys.len() - former_count
    }
}

impl Transaction<'_> {
    /// Makes the reply wait until the backup, if there is one, has the resulting row of `key` (Z4).
    #[inline]
    pub fn journal_row(&mut self, key: Key<'_>) {
        if self.deletions.ledger.has_backup() {
            self.deletions.journaled_positions.insert(key.position);
        }
    }

    /// Returns false if the format has no ledger.
    fn add_entry(&mut self, key: Key<'_>, deletion: Deletion<'_>) -> bool {
        let Some(ledger_key) = self.deletions.ledger.get_recording_key() else { return false };
        let receipt_ms = (deletion == Deletion::Erase).then_some(self.get_time_ms());
        // The summary also stands for the fields that clients have deleted.
        let mirror_id = self.deletions.mirror_id.filter(|_| deletion != Deletion::AnyField);
        let ledger = self.deletions.ledger;
        let position_hash = (deletion == Deletion::Erase && ledger.has_erase_blocks())
            .then(|| ledger.hash_position(key.position));
        // The batch sets its number when it takes the record.
        let entry = LedgerEntry {
            batch: u64::MAX,
            receipt_ms,
            mirror_id,
            position_hash,
            ..LedgerEntry::default()
        };
        self.journal_row(key);
        self.script_reads.record_delete(key);
        let entry_key = ledger_key.compute_entry_key(key, deletion);
        self.add_write(entry.to_record(entry_key.view()));
        if deletion == Deletion::Erase {
            self.add_index_copy(entry_key, entry);
        }
        true
    }

    /// Adds an entry for each written key while an import is tracked (L9).
    #[inline]
    pub(super) fn record_tracked_writes(&mut self) {
        if self.deletions.ledger.is_tracking_writes() && !self.deletions.has_tracked_row {
            self.add_write_entries(self.list_data_writes());
        }
    }

    /// `writes` holds the position and the earliest expiry time of each version.
    pub(crate) fn add_write_entries(&mut self, writes: Vec<(Position, Option<u64>)>) {
        let entry = LedgerEntry { batch: u64::MAX, ..LedgerEntry::default() };
        let (ledger_key, now_ms) = (self.deletions.ledger.get_key(), self.get_time_ms());
        for (position, expiry_ms) in writes {
            let expiring_key = expiry_ms
                .and_then(|expiry_ms| find_ttl_class(expiry_ms.saturating_sub(now_ms)))
                .map(|ttl_class| ledger_key.compute_expiring_write_key(position, ttl_class));
            for entry_key in
                expiring_key.into_iter().chain([ledger_key.compute_write_entry_key(position)])
            {
                if self.has_memory_for_write() {
                    self.add_write(entry.to_record(entry_key.view()));
                }
            }
        }
    }

    /// Returns whether `key` was written since the start of import `job_id`. If that is unknown, the
    /// whole request fails.
    pub fn is_written_during_import(&mut self, key: Key<'_>, job_id: u64) -> bool {
        let ledger = self.deletions.ledger;
        self.deletions.has_tracked_row = true;
        let first_batch = match ledger.get_tracked_import(job_id, self.get_time_ms()) {
            Ok(import) => import.first_batch,
            Err(error) => {
                self.deletions.source_error = Some(error);
                return true;
            }
        };
        self.has_entry_since(
            ledger.get_key().compute_write_entry_key(key.position).view(),
            first_batch,
        )
    }

    /// Returns whether a FLUSHALL, or a drop of `key`, may have followed the start of import `job_id`.
    pub fn is_cleared_during_import(&self, key: Key<'_>, job_id: u64) -> bool {
        let ledger = self.deletions.ledger;
        let Ok(import) = ledger.get_tracked_import(job_id, self.get_time_ms()) else { return true };
        let create_source = |batch| Source { last_batch: Some(batch), ..Source::default() };
        // A drop adds a batch of its own while an import is tracked (J1).
        ledger.is_cleared_since(create_source(import.first_batch - 1), u64::MAX)
            || ledger.is_dropped_since(key, create_source(import.first_batch), u64::MAX)
    }

    /// A malformed entry counts as one from `first_batch` on.
    fn has_entry_since(&self, entry_key: Key<'_>, first_batch: u64) -> bool {
        self.get(entry_key).is_some_and(|record| {
            let entry = LedgerEntry::from_record(record).ok().flatten();
            entry.is_none_or(|entry| entry.batch >= first_batch)
        })
    }

    /// Returns whether a version of `key` that was written during import `job_id` may have expired,
    /// or one of its fields.
    pub fn may_have_expired_during_import(&self, key: Key<'_>, job_id: u64) -> bool {
        if is_bug_planted("import_ignores_expired_write") {
            return false;
        }
        let ledger = self.deletions.ledger;
        let Ok(import) = ledger.get_tracked_import(job_id, self.get_time_ms()) else { return true };
        let entry_keys = ledger.list_elapsed_ttl_keys(key.position, import, self.get_time_ms());
        // A class is undeclared if the import has reached it since the request was made.
        let may_exist = |entry_key: Key<'_>| {
            !self.has_version(entry_key) || self.has_entry_since(entry_key, import.first_batch)
        };
        entry_keys
            .is_none_or(|mut entry_keys| entry_keys.any(|entry_key| may_exist(entry_key.view())))
    }

    /// Attributes the writes since [`Self::get_write_count`] returned `start_count` to a row of a tracked import.
    pub fn mark_imported_writes(&mut self, start_count: usize) {
        self.deletions.imported_write_count += self.get_write_count() - start_count;
    }

    /// Returns whether there are writes, and rows of tracked imports made all of them.
    #[inline]
    pub(super) fn has_only_imported_writes(&self) -> bool {
        let count = self.deletions.imported_write_count;
        count > 0 && count == self.get_write_count()
    }

    pub fn delete(&mut self, key: Key<'_>) {
        self.put(key, RecordKind::Tombstone, Expiry::NEVER, &[]);
        self.add_entry(key, Deletion::Key);
    }

    /// Counts a command as a write of `key`, which already has the command's result (I1, I7, L9).
    /// Without an import or a restore, that needs no commit.
    pub fn record_unchanged_write(&mut self, key: Key<'_>) {
        let ledger = self.deletions.ledger;
        if is_bug_planted("unchanged_write_is_ignored") || self.has_written_key(key) {
            return;
        }
        if ledger.has_barrier() || ledger.is_tracking_writes() {
            self.rewrite_record(key);
        } else if let Some(record) = self.peek_record(key) {
            ledger.remember_unchanged_write(key.position, record.get_expiry().get_earliest_ms());
        }
    }

    /// An ingest's builder has not seen this deletion, so a record of `key` must hide the ingested row.
    fn write_above_barrier(&mut self, key: Key<'_>) {
        if self.deletions.ledger.has_barrier() && !is_bug_planted("no_record_above_barrier") {
            self.rewrite_record(key);
        }
    }

    /// Records the deletion of a key that is already absent.
    pub fn record_key_deletion(&mut self, key: Key<'_>) {
        self.write_above_barrier(key);
        if !is_bug_planted("absent_delete_has_no_entry") {
            self.add_entry(key, Deletion::Key);
        }
    }

    pub fn record_field_deletion(&mut self, key: Key<'_>, field: &[u8]) {
        self.write_above_barrier(key);
        self.deletions.has_deleted_field = true;
        if self.has_memory_for_write() && self.add_entry(key, Deletion::AnyField) {
            self.add_entry(key, Deletion::Field(field));
        }
    }

    /// Records that source `mirror_id` has deleted `field`, or else `key`. The entry applies to other sources.
    pub fn record_mirrored_deletion(&mut self, mirror_id: u64, key: Key<'_>, field: Option<&[u8]>) {
        self.deletions.mirror_id = Some(mirror_id);
        match field {
            Some(field) => self.record_field_deletion(key, field),
            None => self.record_key_deletion(key),
        }
        self.deletions.mirror_id = None;
    }

    /// Call it for a user without `allow_erase`, and for a delete without its audit line. Both checks may
    /// have preceded a new prefix.
    #[inline]
    pub fn set_denies_erase(&mut self, denies_erase: bool) {
        self.deletions.denies_erase = denies_erase;
    }

    /// Makes the preceding deletion of `key` an ERASE, if the key starts with one of `erase_prefixes`.
    #[inline]
    pub fn apply_erase_prefixes(&mut self, key: Key<'_>) {
        if self.deletions.ledger.has_erase_prefix(key.bytes) {
            if self.deletions.denies_erase && !is_bug_planted("new_prefix_needs_no_right") {
                self.refuse_request(WriteError::ErasureDenied);
            } else {
                self.erase_key(key);
            }
        }
    }

    /// Fails the request if the format has no ledger, because no later block could cover `key`.
    fn erase_key(&mut self, key: Key<'_>) {
        self.put(key, RecordKind::Tombstone, Expiry::NEVER, &[]);
        if !self.add_entry(key, Deletion::Erase) {
            self.refuse_request(WriteError::ErasureNeedsUpgrade);
        }
    }

    /// Deletes `keys` with entries that are kept forever, and returns the receipt.
    pub fn erase_keys(&mut self, keys: &[Key<'_>]) -> String {
        keys.iter().for_each(|key| self.erase_key(*key));
        self.deletions.ledger.create_receipt(self.get_time_ms(), keys)
    }

    /// Checks a row that [`Namespace::declare_imported_row`] declared against all published and
    /// queued deletions.
    pub fn filter_row<'a>(
        &mut self,
        key: Key<'_>,
        source: Source,
        fields: impl Iterator<Item = &'a [u8]>,
    ) -> RowFilter {
        let ledger = self.deletions.ledger;
        let cutoff_ms = match ledger.get_cutoff_ms(source, self.time.get_bounds().latest_ms) {
            Ok(cutoff_ms) => cutoff_ms,
            Err(error) => {
                self.deletions.source_error.get_or_insert(error);
                return RowFilter::Refused;
            }
        };
        let is_deleted = |entry_key: Key<'_>| {
            self.get(entry_key).is_some_and(|record| {
                let entry = LedgerEntry::from_record(record).ok().flatten();
                let mirror_id = entry.and_then(|entry| entry.mirror_id);
                mirror_id
                    .is_none_or(|id| !source.ignores_all_mirrors && Some(id) != source.mirror_id)
                    && ledger.is_deleted_since(record, source, cutoff_ms)
            })
        };
        let [deleted, erased, summary] = ledger.get_key().compute_row_keys(key);
        if !source.ignores_flushall
            && (ledger.is_cleared_since(source, cutoff_ms)
                || ledger.is_dropped_since(key, source, cutoff_ms))
        {
            return RowFilter::Cleared;
        } else if is_deleted(deleted.view())
            || is_deleted(erased.view())
            || self.is_import_blocked(erased.view(), source)
        {
            record_probe("engine.imported_row_dropped");
            return RowFilter::Deleted;
        } else if !is_deleted(summary.view()) {
            return RowFilter::Keep { dropped_indexes: Vec::new() };
        }
        // If this transaction deleted the first field since the cutoff, no field entry was loaded.
        let may_be_undeclared = self.deletions.has_deleted_field;
        let is_field_deleted = |field| {
            let entry_key = ledger.get_key().compute_entry_key(key, Deletion::Field(field));
            (!may_be_undeclared || self.has_version(entry_key.view()))
                && is_deleted(entry_key.view())
        };
        let dropped = fields.enumerate().filter(|(_, field)| is_field_deleted(field));
        RowFilter::Keep { dropped_indexes: dropped.map(|(index, _)| index).collect() }
    }
}
