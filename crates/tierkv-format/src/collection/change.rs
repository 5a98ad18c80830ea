//! The changes of a collection. Commands and the replay of a log apply the same bytes.

use std::ops::Range;

use bytes::Buf;
use prost::encoding::{decode_varint, encode_varint};

use super::layout::Layout;
use super::sequence::Sequence;
use super::{MALFORMED_INDEX, decode_score};
use crate::error::FormatError;
use crate::paged::{Entry, PagedValue};
use crate::record::RecordKind;

const INSERT: u64 = 0;
const REMOVE: u64 = 1;
const REMOVE_RANGE: u64 = 2;
const OPERATION_BITS: u32 = 2;
const MALFORMED: FormatError = FormatError::Malformed("change of a collection");

pub(super) enum Change<'a> {
    /// In a list, the key is the index of the new member.
    Insert(Entry<'a>),
    /// Not for a list.
    Remove(Entry<'a>),
    RemoveRange(Range<usize>),
}

/// Replaces the entries at `indexes` with `entry`.
struct Splice<'a> {
    indexes: Range<usize>,
    entry: Option<Entry<'a>>,
}

impl<'a> Change<'a> {
    #[inline]
    pub fn append_to(&self, changes: &mut Vec<u8>, kind: RecordKind) {
        let (operation, entry) = match self {
            Self::Insert(entry) => (INSERT, entry),
            Self::Remove(entry) => (REMOVE, entry),
            Self::RemoveRange(indexes) => {
                encode_varint((indexes.len() as u64) << OPERATION_BITS | REMOVE_RANGE, changes);
                return encode_varint(indexes.start as u64, changes);
            }
        };
        changes.reserve(entry.bytes.len() + 16);
        encode_varint((entry.bytes.len() as u64) << OPERATION_BITS | operation, changes);
        match kind {
            RecordKind::SortedSet => changes.extend_from_slice(&entry.key.to_le_bytes()),
            RecordKind::List => encode_varint(entry.key, changes),
            _ => {}
        }
        changes.extend_from_slice(entry.bytes);
    }

    /// Removes the first change from `changes`.
    #[inline]
    fn split_from(changes: &mut &'a [u8], kind: RecordKind) -> Option<Self> {
        let tag = decode_varint(changes).ok()?;
        let (operation, length) = (tag % (1 << OPERATION_BITS), (tag >> OPERATION_BITS) as usize);
        if operation == REMOVE_RANGE {
            let start = decode_varint(changes).ok()? as usize;
            return Some(Self::RemoveRange(start..start.checked_add(length)?));
        }
        let entry = match kind {
            RecordKind::List => {
                Entry { key: decode_varint(changes).ok()?, bytes: changes.split_off(..length)? }
            }
            RecordKind::SortedSet => {
                let score = decode_score(changes.try_get_u64_le().ok()?);
                Entry::new(kind, changes.split_off(..length).filter(|_| !score.is_nan())?, score)
            }
            _ => Entry::new(kind, changes.split_off(..length)?, 0.0),
        };
        match operation {
            INSERT => Some(Self::Insert(entry)),
            REMOVE if kind != RecordKind::List => Some(Self::Remove(entry)),
            _ => None,
        }
    }

    /// Fails if the change was not made for the collection that has `layout` and `members`.
    #[inline]
    fn locate(self, layout: Layout, members: Sequence<'_>) -> Result<Splice<'a>, FormatError> {
        let (indexes, entry) = match self {
            Self::Insert(Entry { key, bytes }) if layout.kind == RecordKind::List => {
                (key as usize..key as usize, Some(Entry { key: 0, bytes }))
            }
            Self::Insert(entry) => {
                let index = members.search_entry(entry)?.err().ok_or(MALFORMED)?;
                (index..index, Some(entry))
            }
            Self::Remove(entry) => {
                let index = members.search_entry(entry)?.map_err(|_| MALFORMED)?;
                (index..index + 1, None)
            }
            Self::RemoveRange(indexes) => (indexes, None),
        };
        if indexes.end <= layout.member_count {
            Ok(Splice { indexes, entry })
        } else {
            Err(MALFORMED)
        }
    }
}

/// Returns whether `changes` only insert members, or `None` if they are not changes of a `kind`.
pub(crate) fn has_only_insertions(kind: RecordKind, mut changes: &[u8]) -> Option<bool> {
    let mut has_removal = false;
    while !changes.is_empty() {
        has_removal |= !matches!(Change::split_from(&mut changes, kind)?, Change::Insert(_));
    }
    Some(!has_removal)
}

pub(crate) fn apply_to_pages(
    value: &mut PagedValue,
    mut changes: &[u8],
) -> Result<(), FormatError> {
    while !changes.is_empty() {
        let (layout, mut cursor) = (Layout::from_paged(value), value.entries.create_cursor());
        let change = Change::split_from(&mut changes, layout.kind).ok_or(MALFORMED)?;
        let Splice { indexes, entry } = change.locate(layout, Sequence::Paged(cursor))?;
        if let Some(member_index) = &mut value.member_index {
            for index in indexes.clone() {
                if !member_index.remove_entry(cursor.get_entry(index).to_index_entry(layout.seed)) {
                    return Err(MALFORMED_INDEX);
                }
            }
            entry.inspect(|entry| member_index.insert_entry(entry.to_index_entry(layout.seed)));
        }
        match entry {
            Some(entry) => value.entries.insert_entry(indexes.start, entry),
            None => value.entries.remove_entries(indexes),
        }
    }
    Ok(())
}

/// Returns the encoded collection after `changes`, which are not empty. `body` is the former one
/// without its header. No version on the way may need pages.
pub(super) fn apply_to_encoded(
    mut layout: Layout,
    body: &[u8],
    mut changes: &[u8],
) -> Result<Vec<u8>, FormatError> {
    let (mut current, mut next) = (Vec::new(), Vec::new());
    while !changes.is_empty() {
        let columns =
            layout.select_members(current.get(layout.get_header_bytes()..).unwrap_or(body));
        let change = Change::split_from(&mut changes, layout.kind).ok_or(MALFORMED)?;
        let Splice { indexes, entry } = change.locate(layout, Sequence::Encoded(columns))?;
        let removed = columns.locate_entries(indexes.clone())?;
        let member = entry.map_or(&[][..], |entry| entry.bytes);
        layout.member_count = layout.member_count - indexes.len() + usize::from(entry.is_some());
        layout.member_bytes = layout.member_bytes - removed.len() + member.len();

        next.clear();
        next.reserve(layout.get_encoded_length() + 2 * changes.len());
        layout.append_header(&mut next);
        let mut append_column = |column: &[u8], width: usize, number: Option<u64>| {
            next.extend_from_slice(&column[..indexes.start * width]);
            number.inspect(|number| next.extend_from_slice(&number.to_le_bytes()[..width]));
            next.extend_from_slice(&column[indexes.end * width..]);
        };
        append_column(columns.keys, columns.key_width, entry.map(|entry| entry.key));
        append_column(columns.offsets, 2, entry.map(|_| (removed.start + member.len()) as u64));
        let later_start = next.len() - 2 * (columns.entry_count - indexes.end);
        let growth = member.len().wrapping_sub(removed.len()) as u16;
        for offset in next[later_start..].as_chunks_mut().0 {
            *offset = u16::from_le_bytes(*offset).wrapping_add(growth).to_le_bytes();
        }
        for part in [&columns.bytes[..removed.start], member, &columns.bytes[removed.end..]] {
            next.extend_from_slice(part);
        }
        std::mem::swap(&mut current, &mut next);
    }
    Ok(current)
}
