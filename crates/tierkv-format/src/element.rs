//! The fields of a hash and the members of a collection, in one form.

use crate::collection::{CollectionView, Entry, decode_score};
use crate::error::FormatError;
use crate::hash::{HashEditor, HashEntry, HashView};
use crate::paged::ValueUpdate;
use crate::record::{Expiry, MAX_VALUE_BYTES, Record, RecordKind, RecordRef};

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Element<'a> {
    /// The field or the member.
    pub name: &'a [u8],
    /// Empty except in a hash.
    pub value: &'a [u8],
    /// The encoded score in a sorted set, and otherwise 0.
    pub score: u64,
    pub expiry_ms: Option<u64>,
}

/// Returns no element unless `record` is a hash or a collection.
pub fn list_elements(record: RecordRef<'_>) -> Result<Vec<Element<'_>>, FormatError> {
    match record.get_kind() {
        RecordKind::Hash => (HashView::from_record(record)?.iter())
            .map(|entry| {
                let HashEntry { field, value, expiry_ms } = entry?;
                Ok(Element { name: field, value, score: 0, expiry_ms })
            })
            .collect(),
        kind if kind.is_collection() => (CollectionView::from_record(record)?.iter())
            .map(|entry| {
                let Entry { key, bytes } = entry?;
                let score = if kind == RecordKind::SortedSet { key } else { 0 };
                Ok(Element { name: bytes, score, ..Element::default() })
            })
            .collect(),
        _ => Ok(Vec::new()),
    }
}

/// Returns the hash or collection `record` with exactly `elements`, or a tombstone if there is none.
/// Returns `None` if they exceed the size limit.
pub fn replace_elements(
    record: RecordRef<'_>,
    elements: &[Element<'_>],
    key_ms: Option<u64>,
) -> Result<Option<Record>, FormatError> {
    let (key, kind) = (record.get_key(), record.get_kind());
    let value = if kind == RecordKind::Hash {
        let mut editor = HashEditor::new(HashView::default(), elements.len());
        for &Element { name, value, expiry_ms, .. } in elements {
            editor.set_field(HashEntry { field: name, value, expiry_ms })?;
        }
        editor.finish()?.map(|hash| (hash.bytes, hash.earliest_field_ms))
    } else {
        let entries =
            elements.iter().map(|each| Entry::new(kind, each.name, decode_score(each.score)));
        match CollectionView::from_record(record)?.replace_members(entries.collect()) {
            ValueUpdate::Encoded { bytes, .. } => Some((bytes, None)),
            ValueUpdate::Removed => None,
            _ => return Ok(None),
        }
    };
    Ok(match value {
        Some((bytes, earliest_field_ms)) => (bytes.len() <= MAX_VALUE_BYTES)
            .then(|| Record::new(key, kind, Expiry { key_ms, earliest_field_ms }, &bytes)),
        None => Some(Record::new_tombstone(key)),
    })
}
