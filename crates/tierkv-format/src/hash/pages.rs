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

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::hash::{HashEditor, HashEntry};
    use crate::{Expiry, Key, Record};

    const KEY: Key<'static> = Key { position: 2, bytes: b"key" };

    proptest! {
        /// The hashes are near the limit of the compact layout, and some entries need a page of their own.
        #[test]
        fn paged_hash_equals_the_one_that_is_encoded_each_time(
            commands in prop::collection::vec(prop::collection::vec(
                (490..540usize, prop::option::weighted(0.55, prop_oneof![9 => 0..80usize, 1 => 3000..9000usize])), 1..5), 1..30),
            cursor: u32,
        ) {
            let (fields, value) = (Vec::from_iter((0..540u16).map(u16::to_le_bytes)), [7; 9000]);
            let first_command = Vec::from_iter((0..516).map(|index| (index, Some(40))));
            let mut records = [None::<Record>, None];
            for updates in [first_command].into_iter().chain(commands) {
                let [mut paged_editor, editor] = records.each_ref().map(|record| {
                    let view = record.as_ref().map(|record| HashView::from_record(record.view()).unwrap());
                    let mut editor = HashEditor::new(view.unwrap_or_default(), 0);
                    for (index, length) in &updates {
                        let field = &fields[*index];
                        let entry = length.map(|length| HashEntry { field, value: &value[..length], expiry_ms: None });
                        editor.update_field(field, |_| entry).unwrap();
                    }
                    editor
                });
                let expected = Record::new(KEY, RecordKind::Hash, Expiry::NEVER, &editor.finish().unwrap().unwrap().bytes);
                let base = records[0].as_ref().unwrap_or(&expected).view();
                let actual = paged_editor.create_update().unwrap().into_record(base, Expiry::NEVER).unwrap();
                drop(paged_editor);
                prop_assert!(actual.clone().into_encoded() == expected);
                let [actual_reads, expected_reads] = [&actual, &expected].map(|record| {
                    let view = HashView::from_record(record.view()).unwrap();
                    view.load_entries(fields[500..].iter().map(|field| &field[..]));
                    let (page, next_cursor) = view.scan(cursor.into(), 40);
                    (Vec::from_iter(page), next_cursor, view.get_entry(&fields[updates[0].0]))
                });
                prop_assert!(actual_reads == expected_reads);
                records = [Some(actual), Some(expected)];
            }
        }
    }
}
