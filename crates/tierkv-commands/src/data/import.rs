//! `IMPORT`: writes one row of an older copy. The caller consults the deletion ledger.
//!
//! Invariant: it reports no deletion to the keyspace, even if it removes a key or fields. Otherwise
//! one row would drop the later rows of its own source.

use std::collections::{BTreeMap, BTreeSet};

use tierkv_format::collection::{CollectionView, Entry};
use tierkv_format::element::Element;
use tierkv_format::ended_data::ExportedRow;
use tierkv_format::hash::{HashEditor, HashEntry, HashView};
use tierkv_format::ledger::MIRROR_IDS;
use tierkv_format::record::MAX_VALUE_BYTES;
use tierkv_format::{Expiry, RecordKind};

use super::{OldValue, check_record, check_string_length};
use crate::arguments::Arguments;
use crate::error::{CommandError, CommandResult};
use crate::keyspace::Keyspace;
use crate::number::parse_integer_argument;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ImportOutcome {
    Written {
        dropped_field_count: usize,
    },
    /// The key, or each field of a merged or exported row, was deleted since the source time.
    Deleted,
    /// FLUSHALL ran since the source time.
    Cleared,
    Expired,
    /// The row would change a key that was written since the start of its import.
    Withheld,
    /// The key is unchanged, because it has moved data, lacks a part of the row (L11), or is a list with an
    /// element that the row has lost.
    Unmerged,
}

impl ImportOutcome {
    pub fn to_reply(self) -> i64 {
        match self {
            Self::Written { dropped_field_count } => dropped_field_count as i64,
            Self::Deleted => -1,
            Self::Cleared => -2,
            Self::Expired => -3,
            Self::Withheld => -4,
            Self::Unmerged => -5,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Mode {
    String,
    Merge,
    Replace,
    Collection(RecordKind),
}

/// What a mirrored row records as deleted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MirroredDeletes {
    /// The data that the row removes, unless it is about to expire.
    LastingData,
    /// The data that the row removes. If that is fewer than `min_field_count` fields, the source has
    /// deleted an unknown one, so the key counts.
    AllData { min_field_count: usize },
    /// The key, even if it is absent or the row writes it again.
    Key,
    /// Nothing, because the source has only trimmed or overwritten the key.
    Nothing,
}

/// The arguments of `IMPORT`.
pub struct ImportRow<'a> {
    pub key: &'a [u8],
    pub source_ms: u64,
    pub source_batch: Option<u64>,
    /// 0 if unknown.
    pub branch_id: u64,
    /// The import since whose start no write may be replaced.
    pub job_id: Option<u64>,
    /// The row replaces those writes anyway.
    pub overwrites: bool,
    pub accepts_lost_deletes: bool,
    pub ignores_flushall: bool,
    /// Lifts L11.
    restores_ended_data: bool,
    /// The row replaces its key even if data was moved there since its export.
    pub replaces_moved_data: bool,
    /// The time before which an ERASE is ignored.
    pub restore_before_ms: Option<u64>,
    pub mirror_id: Option<u64>,
    /// The run of `tierkv migrate` that must be open.
    pub migration_id: Option<u64>,
    pub trusts_source: bool,
    pub mirrored_deletes: MirroredDeletes,
    mode: Mode,
    expiry_ms: Option<u64>,
    removed_fields: Fields<'a>,
    /// The arguments after the mode.
    operands: Arguments<'a>,
    fields: Fields<'a>,
    /// Only its lengths are checked before [`Self::write_row`].
    pub collection: Option<CollectionView<'a>>,
}

/// Fields as separate arguments, or as one encoded hash. The other of the two is empty.
#[derive(Clone, Copy)]
struct Fields<'a> {
    arguments: Arguments<'a>,
    arguments_per_field: usize,
    hash: HashView<'a>,
}

impl<'a> Fields<'a> {
    fn parse(
        arguments: Arguments<'a>,
        arguments_per_field: usize,
        is_encoded: bool,
    ) -> CommandResult<Self> {
        let (arguments, hash) = match (is_encoded, arguments.len()) {
            (true, 1) => (arguments.take(0), HashView::parse(arguments.get(0)).ok()),
            (true, 2..) => (arguments, None),
            (_, count) => {
                (arguments, count.is_multiple_of(arguments_per_field).then(HashView::default))
            }
        };
        Ok(Self { arguments, arguments_per_field, hash: hash.ok_or(CommandError::Syntax)? })
    }

    fn get_count(&self) -> usize {
        self.arguments.len() / self.arguments_per_field + self.hash.get_field_count()
    }

    fn list_entries(&self) -> impl Iterator<Item = CommandResult<HashEntry<'a>>> + use<'a> {
        let (arguments, width) = (self.arguments, self.arguments_per_field);
        let entries = (0..arguments.len() / width).map(move |index| {
            let mut parts = arguments.skip(index * width).take(width).iter();
            let (field, value) =
                (parts.next().unwrap_or_default(), parts.next().unwrap_or_default());
            let expiry_ms = parts.next().map(parse_unsigned).transpose()?;
            Ok(HashEntry { field, value, expiry_ms: expiry_ms.filter(|expiry_ms| *expiry_ms != 0) })
        });
        entries.chain(self.hash.iter().map(|entry| entry.map_err(|_| CommandError::Syntax)))
    }
}

fn parse_unsigned(text: &[u8]) -> CommandResult<u64> {
    parse_integer_argument(text)?.try_into().map_err(|_| CommandError::NotInteger)
}

/// Removes the first `count` arguments from `rest`, and returns them.
fn take_arguments<'a>(rest: &mut Arguments<'a>, count: usize) -> CommandResult<Arguments<'a>> {
    let taken = rest.take(count);
    *rest = rest.skip(count);
    if taken.len() == count { Ok(taken) } else { Err(CommandError::Syntax) }
}

fn take_unsigned(rest: &mut Arguments<'_>) -> CommandResult<u64> {
    parse_unsigned(take_arguments(rest, 1)?.get(0))
}

impl<'a> ImportRow<'a> {
    pub fn parse(arguments: Arguments<'a>) -> Result<Self, CommandError> {
        let mut rest = arguments.skip(2);
        let source_ms = take_unsigned(&mut rest)?;
        let (mut accepts_lost_deletes, mut ignores_flushall, mut expiry_ms) = (false, false, None);
        let (mut removed_fields, mut arguments_per_field) = (rest.take(0), 2);
        let (mut is_encoded, mut is_mirror, mut source_batch) = (false, false, None);
        let (mut source_id, mut mirrored_deletes) =
            (MIRROR_IDS.start, MirroredDeletes::LastingData);
        let (mut trusts_source, mut branch_id, mut job_id) = (false, 0, None);
        let (mut migration_id, mut restore_before_ms, mut overwrites) = (None, None, false);
        let (mut restores_ended_data, mut replaces_moved_data) = (false, false);
        let mode = loop {
            let keyword = take_arguments(&mut rest, 1)?.get(0);
            let is_keyword = |name: &str| keyword.eq_ignore_ascii_case(name.as_bytes());
            if is_keyword("string") {
                break Mode::String;
            } else if is_keyword("merge") {
                break Mode::Merge;
            } else if is_keyword("replace") {
                break Mode::Replace;
            } else if is_keyword("collection") {
                let kind = RecordKind::from_collection_name(take_arguments(&mut rest, 1)?.get(0));
                break Mode::Collection(kind.ok_or(CommandError::Syntax)?);
            } else if is_keyword("acceptlost") {
                accepts_lost_deletes = true;
            } else if is_keyword("ignoreflush") {
                ignores_flushall = true;
            } else if is_keyword("restoreended") {
                restores_ended_data = true;
            } else if is_keyword("replacemoved") {
                replaces_moved_data = true;
            } else if is_keyword("restoreerased") {
                restore_before_ms = Some(take_unsigned(&mut rest)?);
            } else if is_keyword("mirror") {
                is_mirror = true;
            } else if is_keyword("sourceid") && is_mirror {
                source_id = take_unsigned(&mut rest)?;
            } else if is_keyword("migration") && is_mirror {
                migration_id = Some(take_unsigned(&mut rest)?);
            } else if is_keyword("trustsource") && is_mirror {
                trusts_source = true;
            } else if is_keyword("keydeleted") && is_mirror {
                mirrored_deletes = MirroredDeletes::Key;
            } else if is_keyword("nodeletes") && is_mirror {
                mirrored_deletes = MirroredDeletes::Nothing;
            } else if is_keyword("fielddeletes") && is_mirror {
                let min_field_count = take_unsigned(&mut rest)? as usize;
                mirrored_deletes = MirroredDeletes::AllData { min_field_count };
            } else if is_keyword("batch") {
                source_batch = Some(take_unsigned(&mut rest)?);
            } else if is_keyword("branch") && source_batch.is_some() {
                branch_id = take_unsigned(&mut rest)?;
            } else if is_keyword("job") {
                job_id = Some(take_unsigned(&mut rest)?);
            } else if is_keyword("overwrite") {
                overwrites = true;
            } else if is_keyword("encoded") {
                is_encoded = true;
            } else if is_keyword("fieldpxat") {
                arguments_per_field = 3;
            } else if is_keyword("pxat") && expiry_ms.is_none() {
                expiry_ms = Some(take_unsigned(&mut rest)?);
            } else if is_keyword("remove") && removed_fields.is_empty() {
                let field_count = take_unsigned(&mut rest)? as usize;
                removed_fields = take_arguments(&mut rest, field_count)?;
            } else {
                return Err(CommandError::Syntax);
            }
        };
        let has_value = matches!(mode, Mode::String | Mode::Collection(_));
        if (has_value && rest.len() != 1)
            || (mode != Mode::Merge && !removed_fields.is_empty())
            || (is_mirror && job_id.is_some())
            || !MIRROR_IDS.contains(&source_id)
        {
            return Err(CommandError::Syntax);
        }
        let collection = match mode {
            Mode::Collection(_) if rest.get(0).len() > MAX_VALUE_BYTES => {
                return Err(CommandError::CollectionTooLarge);
            }
            Mode::Collection(kind) => {
                Some(CollectionView::parse(kind, rest.get(0)).map_err(|_| CommandError::Syntax)?)
            }
            _ => None,
        };
        Ok(Self {
            collection,
            key: arguments.get(1),
            source_ms,
            source_batch,
            branch_id,
            job_id,
            overwrites,
            accepts_lost_deletes,
            ignores_flushall,
            restores_ended_data,
            replaces_moved_data,
            restore_before_ms,
            mirror_id: is_mirror.then_some(source_id),
            migration_id,
            trusts_source,
            mirrored_deletes,
            mode,
            expiry_ms,
            removed_fields: Fields::parse(removed_fields, 1, is_encoded)?,
            operands: rest,
            fields: Fields::parse(
                rest.skip(usize::from(has_value)),
                arguments_per_field,
                is_encoded,
            )?,
        })
    }

    pub(crate) fn needs_old_value(&self) -> bool {
        self.mode == Mode::Merge || self.mirror_id.is_some() || self.must_keep_ended_data()
    }

    /// Returns whether the row may bring back nothing that has ended, if it is of the cluster's own history.
    pub fn must_keep_ended_data(&self) -> bool {
        (self.branch_id != 0 || self.source_batch == Some(0))
            && self.mirror_id.is_none()
            && !(self.accepts_lost_deletes || self.ignores_flushall || self.restores_ended_data)
            && self.restore_before_ms.is_none()
    }

    /// Returns whether [`Self::write_row`] may bring back trimmed or expired data.
    pub fn has_ended_data(
        &self,
        keyspace: &mut dyn Keyspace,
        dropped_indexes: &[usize],
    ) -> Result<bool, CommandError> {
        let fields = self.fields.list_entries().map(|entry| {
            entry.map(|entry| Element {
                name: entry.field,
                expiry_ms: entry.expiry_ms,
                ..Element::default()
            })
        });
        let members = self.collection.into_iter().flat_map(|view| view.iter()).map(|entry| {
            Ok(Element {
                name: entry.map_err(|_| CommandError::Syntax)?.bytes,
                ..Element::default()
            })
        });
        let elements = (fields.chain(members).enumerate())
            .filter(|(index, _)| dropped_indexes.binary_search(index).is_err())
            .map(|(_, element)| element)
            .collect::<CommandResult<_>>()?;
        let kind = match self.mode {
            Mode::String => RecordKind::String,
            Mode::Merge | Mode::Replace => RecordKind::Hash,
            Mode::Collection(kind) => kind,
        };
        let (row, current) = (
            ExportedRow { kind, expiry_ms: self.expiry_ms, elements },
            OldValue(keyspace.get(self.key)),
        );
        Ok(row.has_ended_data(current.view(), keyspace.get_time_ms())?)
    }

    /// Returns whether the row replaces its key by nothing.
    pub fn is_removal(&self) -> bool {
        self.mode == Mode::Replace && self.fields.get_count() == 0
    }

    /// Returns whether the row removes the fields or members that it lacks, other than by a change of type.
    pub fn replaces_fields(&self) -> bool {
        matches!(self.mode, Mode::Replace | Mode::Collection(_))
    }

    /// Iterates over the names of the fields that the row sets, or over its members.
    pub fn list_fields(&self) -> impl Iterator<Item = &'a [u8]> + use<'a> {
        // `write_row` reports a malformed entry.
        let members = self.collection.into_iter().flat_map(|view| view.iter());
        (self.fields.list_entries().map_while(|entry| Some(entry.ok()?.field)))
            .chain(members.map_while(|entry| Some(entry.ok()?.bytes)))
    }

    /// Returns whether [`Self::write_row`] could do more than add missing fields. If the key's data
    /// `may_have_expired`, a missing field may have had a newer value, so adding it counts too.
    pub fn may_replace_data(
        &self,
        keyspace: &mut dyn Keyspace,
        dropped_indexes: &[usize],
        may_have_expired: bool,
    ) -> Result<bool, CommandError> {
        if self.expiry_ms.is_some_and(|expiry_ms| expiry_ms <= keyspace.get_time_ms()) {
            return Ok(false);
        } else if self.mode != Mode::Merge || may_have_expired {
            return Ok(true);
        }
        let old = OldValue(keyspace.get(self.key));
        old.view().map_or(Ok(()), check_record)?;
        if old.is_present() && self.expiry_ms.is_some() && self.expiry_ms != old.get_expiry_ms() {
            return Ok(true);
        }
        // A field that the row removes has no new entry.
        let mut new_entries = BTreeMap::new();
        for entry in self.removed_fields.list_entries() {
            new_entries.insert(entry?.field, None);
        }
        for (index, entry) in self.fields.list_entries().enumerate() {
            let HashEntry { field, value, expiry_ms } = entry?;
            if dropped_indexes.binary_search(&index).is_err() {
                new_entries.insert(field, Some((value, expiry_ms)));
            }
        }
        for entry in old.get_hash()?.iter() {
            let HashEntry { field, value, expiry_ms } = entry?;
            if new_entries.get(field).is_some_and(|new| *new != Some((value, expiry_ms))) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the key's record if it may have dropped fields that the row must keep. A mirror copies
    /// a later state than that of the key.
    fn load_rewritten_row(
        &self,
        keyspace: &mut dyn Keyspace,
        kind: RecordKind,
        dropped_indexes: &[usize],
    ) -> CommandResult<OldValue> {
        if dropped_indexes.is_empty() || self.mirror_id.is_some() || !self.replaces_fields() {
            return Ok(OldValue(None));
        }
        let current = keyspace.get(self.key);
        current.as_ref().map_or(Ok(()), |record| check_record(record.view()))?;
        Ok(OldValue(current.filter(|record| record.get_kind() == kind)))
    }

    /// Returns whether the row is of an export, and has no live element except those at `dropped_indexes`.
    fn is_emptied_export(&self, dropped_indexes: &[usize], now_ms: u64) -> CommandResult<bool> {
        if dropped_indexes.is_empty() || self.mirror_id.is_some() {
            return Ok(false);
        } else if self.collection.is_some() {
            return Ok(dropped_indexes.len() == self.list_fields().count());
        } else if self.source_batch.is_none() || self.mode != Mode::Replace {
            return Ok(false);
        }
        for (index, entry) in self.fields.list_entries().enumerate() {
            if entry?.expiry_ms.is_none_or(|ms| ms > now_ms)
                && dropped_indexes.binary_search(&index).is_err()
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Writes the row. The fields at `dropped_indexes` (ascending) of [`Self::list_fields`] keep their state.
    pub fn write_row(
        &self,
        keyspace: &mut dyn Keyspace,
        dropped_indexes: &[usize],
    ) -> Result<ImportOutcome, CommandError> {
        if self.expiry_ms.is_some_and(|expiry_ms| expiry_ms <= keyspace.get_time_ms()) {
            return Ok(ImportOutcome::Expired);
        } else if self.is_emptied_export(dropped_indexes, keyspace.get_time_ms())? {
            return Ok(ImportOutcome::Deleted);
        } else if let Some(collection) = self.collection {
            return self.write_collection(collection, keyspace, dropped_indexes);
        } else if self.mode != Mode::String {
            return self.write_hash(keyspace, dropped_indexes);
        }
        let value = self.operands.get(0);
        check_string_length(value.len())?;
        let expiry = Expiry { key_ms: self.expiry_ms, ..Expiry::NEVER };
        keyspace.put(self.key, RecordKind::String, expiry, value);
        Ok(ImportOutcome::Written { dropped_field_count: 0 })
    }

    fn write_collection(
        &self,
        collection: CollectionView<'_>,
        keyspace: &mut dyn Keyspace,
        dropped_indexes: &[usize],
    ) -> CommandResult<ImportOutcome> {
        if !keyspace.allows_collections() {
            return Err(CommandError::CollectionsDisabled);
        }
        collection.validate_import().map_err(|_| CommandError::Syntax)?;
        let kind = collection.get_kind();
        if dropped_indexes.is_empty() {
            let expiry = Expiry { key_ms: self.expiry_ms, ..Expiry::NEVER };
            keyspace.put(self.key, kind, expiry, self.operands.get(0));
        } else {
            let (mut entries, mut dropped_members) = (Vec::<Entry<'_>>::new(), BTreeSet::new());
            for (index, entry) in collection.iter().enumerate() {
                match dropped_indexes.binary_search(&index) {
                    Ok(_) => _ = dropped_members.insert(entry?.bytes),
                    Err(_) => entries.push(entry?),
                }
            }
            let current = self.load_rewritten_row(keyspace, kind, dropped_indexes)?;
            if let Some(record) = current.view() {
                for entry in CollectionView::from_record(record)?.iter() {
                    let entry = entry?;
                    match dropped_members.contains(entry.bytes) {
                        // The row does not show at which index that element belongs.
                        true if kind == RecordKind::List => return Ok(ImportOutcome::Unmerged),
                        true => entries.push(Entry::new(kind, entry.bytes, entry.get_score())),
                        false => {}
                    }
                }
            }
            let update = collection.replace_members(entries);
            keyspace.apply_update(self.key, kind, self.expiry_ms, update, None)?;
        }
        Ok(ImportOutcome::Written { dropped_field_count: dropped_indexes.len() })
    }

    fn write_hash(
        &self,
        keyspace: &mut dyn Keyspace,
        dropped_indexes: &[usize],
    ) -> CommandResult<ImportOutcome> {
        let old = OldValue(if self.mode == Mode::Merge { keyspace.get(self.key) } else { None });
        old.view().map_or(Ok(()), check_record)?;
        let current = self.load_rewritten_row(keyspace, RecordKind::Hash, dropped_indexes)?;
        let (field_count, now_ms) = (self.fields.get_count(), keyspace.get_time_ms());
        let mut editor = HashEditor::new(old.get_hash()?, field_count);
        for entry in self.removed_fields.list_entries() {
            editor.update_field(entry?.field, |_| None)?;
        }
        let mut is_changed = field_count == 0 || self.removed_fields.get_count() > 0;
        for (index, entry) in self.fields.list_entries().enumerate() {
            let entry = match dropped_indexes.binary_search(&index) {
                Ok(_) => current.get_hash()?.get_entry(entry?.field)?,
                Err(_) => Some(entry?).filter(|each| each.expiry_ms.is_none_or(|ms| ms > now_ms)),
            };
            if let Some(entry) = entry {
                editor.set_field(entry)?;
                is_changed = true;
            }
        }
        match (is_changed, dropped_indexes) {
            (true, _) => {}
            (false, []) => return Ok(ImportOutcome::Expired),
            // The row still removes the fields that it lacks.
            (false, _) if self.mode == Mode::Replace => {}
            (false, _) => return Ok(ImportOutcome::Deleted),
        }
        match editor.finish()? {
            Some(hash) if hash.bytes.len() > MAX_VALUE_BYTES => {
                return Err(CommandError::HashTooLarge);
            }
            Some(hash) => {
                let key_ms = self.expiry_ms.or(old.get_expiry_ms());
                let expiry = Expiry { key_ms, earliest_field_ms: hash.earliest_field_ms };
                keyspace.put(self.key, RecordKind::Hash, expiry, &hash.bytes);
                if self.mode == Mode::Replace {
                    keyspace.record_replaced_fields(self.key, expiry);
                } else if old.is_present() {
                    let entries = self.fields.list_entries().flatten();
                    keyspace.record_field_expiries(self.key, old.get_hash()?, entries)?;
                }
            }
            None if self.mode == Mode::Merge && !old.is_present() => {}
            None => keyspace.put(self.key, RecordKind::Tombstone, Expiry::NEVER, &[]),
        }
        Ok(ImportOutcome::Written { dropped_field_count: dropped_indexes.len() })
    }
}
