//! A wide hash in pages: the entries of the indexed layout, keyed by field hash, without expiry times.

use super::encoder::append_entry;
use super::layout::{HEADER_BYTES, Layout};
use super::{HashView, Location, hash_field, split_encoded_entry};
use crate::collection::ColumnWriter;
use crate::edit::split_change;
use crate::error::FormatError;
use crate::paged::{Entry, PageTree, PagedValue};
use crate::record::RecordKind;

pub(super) fn get_layout(pages: &PageTree) -> Layout {
    Layout { field_count: pages.get_entry_count(), is_indexed: true, has_expiry: false }
}

pub(crate) fn get_encoded_length(pages: &PageTree) -> usize {
    HEADER_BYTES + get_layout(pages).get_columns_bytes() + pages.get_entry_bytes()
}

pub(crate) fn append_encoded(pages: &PageTree, bytes: &mut Vec<u8>) {
    let layout = get_layout(pages);
    bytes.extend_from_slice(&layout.encode());
    // The gap is the offset of the first entry.
    let widths = [layout.get_tag_width(), layout.get_offset_width()];
    ColumnWriter::new(bytes, layout.field_count, widths, widths[1]).append_tree(pages);
}

/// Checks and copies `source`, which is encoded in the indexed layout.
pub(super) fn create_pages(source: &HashView<'_>) -> Result<PagedValue, FormatError> {
    let mut previous = None;
    let entries = source.get_hash_column().iter().enumerate().map(|(index, hash)| {
        let (key, bytes) =
            (u64::from(u32::from_le_bytes(*hash)), source.get_entry_bytes(index, index + 1)?);
        let order = (key, split_encoded_entry(bytes)?.0);
        match previous.replace(order) < Some(order) {
            true => Ok(Entry { key, bytes }),
            false => Err(FormatError::Malformed("order of fields")),
        }
    });
    Ok(PagedValue::new(RecordKind::Hash, PageTree::try_from_entries(entries)?))
}

pub(super) fn find_field<'a>(
    pages: &'a PageTree,
    field: &[u8],
    hash: u32,
) -> Result<Location<'a>, FormatError> {
    let is_before = |bytes: &[u8]| split_encoded_entry(bytes).is_ok_and(|(other, _)| other < field);
    let (index, mut cursor) = pages.seek(hash.into(), is_before);
    if index < pages.get_entry_count()
        && let entry = cursor.get_entry(index)
        && entry.key == u64::from(hash)
        && let (candidate, value) = split_encoded_entry(entry.bytes)?
        && candidate == field
    {
        return Ok(Location::Found { index, value });
    }
    Ok(Location::Absent { insertion_index: index })
}

/// No change may have an expiry time.
pub(crate) fn apply_changes(pages: &mut PageTree, mut changes: &[u8]) -> Result<(), FormatError> {
    let mut bytes = Vec::with_capacity(changes.len().min(256));
    while !changes.is_empty() {
        let (field, entry) = split_change(&mut changes)?;
        let hash = hash_field(field);
        let indexes = match find_field(pages, field, hash)? {
            Location::Found { index, .. } => index..index + 1,
            Location::Absent { insertion_index } => insertion_index..insertion_index,
        };
        pages.remove_entries(indexes.clone());
        if let Some(entry) = entry {
            bytes.clear();
            append_entry(&mut bytes, &entry);
            pages.insert_entry(indexes.start, Entry { key: hash.into(), bytes: &bytes });
        }
    }
    Ok(())
}
