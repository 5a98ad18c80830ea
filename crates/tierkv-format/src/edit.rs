//! Log records that hold only what changed in a long row. See `crates/tierkv-format/formats/record.md`.
//!
//! The base of an edit is in an earlier log that is flushed together with it. So a replay reads no
//! table, and needs no clock.

mod tombstone_base;

use bytes::Buf;
use prost::encoding::{decode_varint, encode_varint};

use self::tombstone_base::replay_on_tombstone;
pub use self::tombstone_base::{is_lost_edit, resolve_marked_edits};
use crate::collection::{CollectionView, Layout};
use crate::error::FormatError;
use crate::hash::{HashEditor, HashEntry, HashView};
use crate::paged::ValueUpdate;
use crate::record::{MAX_VALUE_BYTES, Record, RecordHeader, RecordKind, RecordRef};
use crate::string_editor::apply_string_changes;

const TRUNCATED: FormatError = FormatError::Truncated("edit");
const FIXED_BYTES: usize = 20;

/// The value of a [`RecordKind::Edit`] record. The record's expiry times are those of the result.
#[derive(Clone, Copy)]
pub struct Edit<'a> {
    pub batch: u64,
    /// The batch of the key's previous version.
    pub base_batch: u64,
    /// The length of the resulting value.
    pub value_length: u32,
    /// The results of [`Editor::append_changes`], oldest first.
    pub changes: &'a [u8],
}

/// The changes that one command has made to a value.
pub trait Editor {
    /// Appends them for an [`Edit`], once their result is created. Returns false instead if they
    /// exceed `max_bytes`.
    fn append_changes(&self, bytes: &mut Vec<u8>, max_bytes: usize) -> bool;
}

/// Is [`Editor::append_changes`] for an editor that holds its `changes` encoded.
#[inline]
pub(crate) fn append_within_limit(bytes: &mut Vec<u8>, changes: &[u8], max_bytes: usize) -> bool {
    let is_edit = changes.len() <= max_bytes;
    if is_edit {
        bytes.extend_from_slice(changes);
    }
    is_edit
}

/// Appends the resulting state of `field`. `None` means that it is removed.
#[inline]
pub(crate) fn append_change(changes: &mut Vec<u8>, field: &[u8], entry: Option<HashEntry<'_>>) {
    encode_varint(field.len() as u64, changes);
    encode_varint(entry.map_or(0, |entry| entry.value.len() as u64 + 1), changes);
    encode_varint(entry.and_then(|entry| entry.expiry_ms).unwrap_or(0), changes);
    changes.extend_from_slice(field);
    changes.extend_from_slice(entry.map_or(&[], |entry| entry.value));
}

/// Removes the first result of [`append_change`] from `changes`, and returns its arguments.
pub(crate) fn split_change<'a>(
    changes: &mut &'a [u8],
) -> Result<(&'a [u8], Option<HashEntry<'a>>), FormatError> {
    let mut read_number = || decode_varint(changes).map_err(|_| TRUNCATED);
    let (field_length, value_tag, expiry_ms) = (read_number()?, read_number()?, read_number()?);
    let field = changes.split_off(..field_length as usize).ok_or(TRUNCATED)?;
    let value = changes.split_off(..value_tag.saturating_sub(1) as usize).ok_or(TRUNCATED)?;
    let entry = HashEntry { field, value, expiry_ms: (expiry_ms > 0).then_some(expiry_ms) };
    Ok((field, (value_tag > 0).then_some(entry)))
}

/// Returns the value of `base` after the changes of some edits, oldest first.
fn apply_changes<'a>(
    base: RecordRef<'a>,
    edits: impl Iterator<Item = &'a [u8]>,
) -> Result<ValueUpdate, FormatError> {
    match base.get_kind() {
        RecordKind::Hash => apply_hash_changes(HashView::from_record(base)?, edits),
        RecordKind::String => apply_string_changes(base.get_value(), edits),
        kind if kind.is_collection() => {
            apply_collection_changes(CollectionView::from_record(base)?, edits)
        }
        _ => Err(FormatError::Malformed("edit without a value")),
    }
}

fn apply_hash_changes<'a>(
    base: HashView<'a>,
    edits: impl Iterator<Item = &'a [u8]>,
) -> Result<ValueUpdate, FormatError> {
    let mut editor = HashEditor::new(base, 0);
    for mut changes in edits {
        while !changes.is_empty() {
            let (field, entry) = split_change(&mut changes)?;
            editor.update_field(field, |_| entry)?;
        }
    }
    editor.create_update()
}

fn apply_collection_changes<'a>(
    base: CollectionView<'a>,
    mut edits: impl Iterator<Item = &'a [u8]>,
) -> Result<ValueUpdate, FormatError> {
    let mut value = base.to_paged()?;
    edits.try_for_each(|changes| value.apply_changes(changes))?;
    Ok(match Layout::from_paged(&value) {
        layout if layout.member_count == 0 => ValueUpdate::Removed,
        layout if layout.get_encoded_length() > MAX_VALUE_BYTES => ValueUpdate::TooLarge,
        layout if layout.needs_pages(false) => ValueUpdate::Paged(value.into()),
        _ => ValueUpdate::Encoded { bytes: value.encode(), earliest_field_ms: None },
    })
}

impl<'a> Edit<'a> {
    /// Returns `None` for a record of another kind.
    pub fn from_record(record: RecordRef<'a>) -> Result<Option<Self>, FormatError> {
        if record.get_kind() != RecordKind::Edit {
            return Ok(None);
        }
        let (mut fixed, changes) =
            record.get_value().split_at_checked(FIXED_BYTES).ok_or(TRUNCATED)?;
        let (batch, base_batch) = (fixed.get_u64_le(), fixed.get_u64_le());
        if base_batch >= batch {
            return Err(FormatError::Malformed("edit"));
        }
        Ok(Some(Self { batch, base_batch, value_length: fixed.get_u32_le(), changes }))
    }

    /// Returns the length of the record of [`Self::append_record`].
    pub fn get_record_length(self, result: RecordRef<'_>) -> usize {
        result.get_length() - result.get_value_length() + FIXED_BYTES + self.changes.len()
    }

    /// Appends the record that stands for `result`.
    pub fn append_record(self, bytes: &mut Vec<u8>, result: RecordRef<'_>) {
        let (key, length) = (result.get_key(), FIXED_BYTES + self.changes.len());
        let header = RecordHeader::new(key, RecordKind::Edit, result.get_expiry(), length);
        let batches = [self.batch, self.base_batch].map(u64::to_le_bytes);
        let value_length = self.value_length.to_le_bytes();
        for part in
            [header.as_bytes(), key.bytes, batches.as_flattened(), &value_length, self.changes]
        {
            bytes.extend_from_slice(part);
        }
    }
}

/// Returns the whole, encoded record that `newest` stands for. `find_version` returns the key's
/// record in a batch, which may be another edit.
pub fn resolve_edit<'a>(
    newest: RecordRef<'a>,
    find_version: impl FnMut(u64) -> Option<RecordRef<'a>>,
) -> Result<Record, FormatError> {
    replay_edit(newest, find_version).map(Record::into_encoded)
}

/// Like [`resolve_edit`], but a large result is paged, and shares the pages of its base.
pub fn replay_edit<'a>(
    newest: RecordRef<'a>,
    mut find_version: impl FnMut(u64) -> Option<RecordRef<'a>>,
) -> Result<Record, FormatError> {
    let (mut base, mut edits) = (newest, Vec::<Edit<'a>>::new());
    while let Some(edit) = Edit::from_record(base)? {
        if edits.last().is_some_and(|later| later.base_batch != edit.batch) {
            return Err(FormatError::Malformed("sequence of edits"));
        }
        base =
            find_version(edit.base_batch).ok_or(FormatError::Malformed("edit without a base"))?;
        edits.push(edit);
    }
    let (key, expiry) = (newest.get_key(), newest.get_expiry());
    let replaced_base = match (base.get_kind(), edits.last()) {
        (RecordKind::Tombstone, Some(oldest)) => {
            let record = replay_on_tombstone(base.get_key(), expiry, *oldest)?;
            edits.pop();
            Some(record)
        }
        (RecordKind::Damaged, Some(_)) => resolve_marked_edits(base),
        _ => None,
    };
    let base = replaced_base.as_ref().map_or(base, Record::view);
    let result = if edits.iter().all(|edit| edit.changes.is_empty()) {
        base.copy_value(key, expiry)
    } else {
        let update = apply_changes(base, edits.iter().rev().map(|edit| edit.changes))?;
        let result = update.into_record(base, expiry);
        result.ok_or(FormatError::Malformed("edit with an empty or oversized result"))?
    };
    let is_wrong = |edit: Edit<'_>| {
        edit.value_length as usize != result.view().get_value_length()
            || !base.get_kind().is_value()
            || base.get_key() != key
    };
    if Edit::from_record(newest)?.is_some_and(is_wrong) {
        return Err(FormatError::Malformed("edit of another version"));
    }
    Ok(result)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{Expiry, Key};

    const KEY: Key<'static> = Key { position: 2, bytes: b"key" };

    proptest! {
        /// The hashes are near the limit of the compact layout, whose order of fields must survive too.
        #[test]
        fn replayed_edits_give_the_same_bytes(
            field_count in prop_oneof![1..20u16, 510..516u16],
            commands in prop::collection::vec((any::<bool>(), prop::collection::vec(
                (0..24u16, prop::option::weighted(0.9, (0..200usize, prop::option::of(1..9u64)))), 0..4)), 1..30),
        ) {
            let fields: Vec<_> = (0..600u16).map(u16::to_le_bytes).collect();
            let create_record = |editor: &mut HashEditor<'_>, key_ms| editor.encode().unwrap().map(|hash| {
                let expiry = Expiry { key_ms, earliest_field_ms: hash.earliest_field_ms };
                Record::new(KEY, RecordKind::Hash, expiry, &hash.bytes)
            });
            let mut editor = HashEditor::new(HashView::default(), 0);
            for field in &fields[8..][..field_count.into()] {
                editor.set_field(HashEntry { field, value: b"first", expiry_ms: None }).unwrap();
            }
            let mut record = create_record(&mut editor, None).unwrap();
            let (mut logs, mut changes) = (vec![record.clone()], Some(Vec::new()));
            for (number, (ends_batch, updates)) in commands.into_iter().enumerate() {
                let (old_record, value) = (record.clone(), [number as u8; 200]);
                let mut editor = HashEditor::new(HashView::parse(old_record.get_value()).unwrap(), 0);
                for (index, entry) in updates {
                    let field = &fields[usize::from(index)];
                    let entry = entry.map(|(length, expiry_ms)| HashEntry { field, value: &value[..length], expiry_ms });
                    editor.update_field(field, |_| entry).unwrap();
                }
                let Some(result) = create_record(&mut editor, ends_batch.then_some(7)) else { break };
                changes = changes.and_then(|mut changes| editor.append_changes(&mut changes, usize::MAX).then_some(changes));
                record = result;
                if ends_batch {
                    let (batch, value_length) = (logs.len() as u64, record.get_value().len() as u32);
                    logs.push(changes.replace(Vec::new()).map_or(record.clone(), |changes| {
                        let edit = Edit { batch, base_batch: batch - 1, value_length, changes: &changes };
                        let mut bytes = Vec::new();
                        edit.append_record(&mut bytes, record.view());
                        assert_eq!(bytes.len(), edit.get_record_length(record.view()));
                        Record::split_from(&mut bytes.into()).unwrap()
                    }));
                    let resolved = resolve_edit(logs[batch as usize].view(), |batch| Some(logs[batch as usize].view()));
                    prop_assert!(resolved.unwrap() == record);
                }
            }
        }

        #[test]
        fn arbitrary_changes_do_not_give_the_expected_length(changes: Vec<u8>) {
            let mut editor = HashEditor::new(HashView::default(), 0);
            editor.set_field(HashEntry { field: b"f", value: b"v", expiry_ms: None }).unwrap();
            let base = Record::new(KEY, RecordKind::Hash, Expiry::NEVER, &editor.finish().unwrap().unwrap().bytes);
            let mut bytes = Vec::new();
            Edit { batch: 2, base_batch: 1, value_length: 1, changes: &changes }.append_record(&mut bytes, base.view());
            prop_assert!(resolve_edit(RecordRef::from_encoded(&bytes), |_| Some(base.view())).is_err());
        }
    }
}
