//! A wide hash in pages: the entries of the indexed layout, keyed by field hash.

use super::encoder::append_entry;
use super::layout::{HEADER_BYTES, Layout};
use super::{HashView, Location, hash_field, split_encoded_entry};
use crate::collection::ColumnWriter;
use crate::edit::{append_change, split_change};
use crate::error::FormatError;
use crate::paged::{Entry, PageTree, PagedValue};
use crate::record::RecordKind;

/// The expiry times of a paged hash. They are the keys of both trees.
#[derive(Clone)]
pub(crate) struct FieldExpiries {
    /// An empty entry for each field, in the order of the fields. The key 0 means no expiry.
    pub by_index: PageTree,
    /// The sorted names of the fields that expire.
    pub by_time: PageTree,
}

impl FieldExpiries {
    fn from_view(source: HashView<'_>) -> Result<Box<Self>, FormatError> {
        let mut sorted = Vec::new();
        let by_index = PageTree::try_from_entries(source.iter().map(|entry| {
            let entry = entry?;
            sorted.extend(entry.expiry_ms.map(|key| Entry { key, bytes: entry.field }));
            Ok::<_, FormatError>(Entry { key: entry.expiry_ms.unwrap_or(0), bytes: &[] })
        }))?;
        sorted.sort_unstable();
        let by_time = PageTree::try_from_entries(sorted.into_iter().map(Ok::<_, FormatError>))?;
        Ok(Box::new(Self { by_index, by_time }))
    }

    pub fn get_earliest_ms(&self) -> Option<u64> {
        (self.by_time.get_entry_count() > 0).then(|| self.by_time.create_cursor().get_entry(0).key)
    }

    fn insert_field(&mut self, index: usize, field: &[u8], expiry_ms: Option<u64>) {
        self.by_index.insert_entry(index, Entry { key: expiry_ms.unwrap_or(0), bytes: &[] });
        if let Some(key) = expiry_ms {
            let (rank, _) = self.by_time.seek(key, |other| other < field);
            self.by_time.insert_entry(rank, Entry { key, bytes: field });
        }
    }

    fn remove_field(&mut self, index: usize, field: &[u8]) {
        if let key @ 1.. = self.by_index.create_cursor().get_entry(index).key {
            let (rank, _) = self.by_time.seek(key, |other| other < field);
            self.by_time.remove_entries(rank..rank + 1);
        }
        self.by_index.remove_entries(index..index + 1);
    }

    /// Appends the changes that remove the fields which expire before `now_ms`.
    pub fn append_removals(&self, changes: &mut Vec<u8>, now_ms: u64) {
        let (count, mut cursor) = self.by_time.seek(now_ms, |_| false);
        (0..count).for_each(|rank| append_change(changes, cursor.get_entry(rank).bytes, None));
    }
}

#[inline]
pub(super) fn get_layout(value: &PagedValue) -> Layout {
    let expiries = value.field_expiries.as_ref();
    let has_expiry = expiries.is_some_and(|expiries| expiries.by_time.get_entry_count() > 0);
    Layout { field_count: value.entries.get_entry_count(), is_indexed: true, has_expiry }
}

pub(crate) fn get_encoded_length(value: &PagedValue) -> usize {
    HEADER_BYTES + get_layout(value).get_columns_bytes() + value.entries.get_entry_bytes()
}

pub(crate) async fn append_encoded<F: Future<Output = ()>>(
    value: &PagedValue,
    bytes: &mut Vec<u8>,
    pause: fn(usize) -> F,
) {
    let layout = get_layout(value);
    bytes.extend_from_slice(&layout.encode());
    let mut offset = bytes.len() + layout.get_tags_bytes() + layout.get_offsets_bytes();
    let times_bytes = bytes.len() + layout.get_columns_bytes() - offset;
    // The gap is the offset of the first entry.
    let widths = [layout.get_tag_width(), layout.get_offset_width()];
    let writer = ColumnWriter::new(bytes, layout.field_count, widths, widths[1]);
    writer.reserve_column(times_bytes).append_tree(&value.entries, pause).await;
    let Some(expiries) = value.field_expiries.as_ref().filter(|_| layout.has_expiry) else {
        return;
    };
    for (times_ms, ..) in expiries.by_index.list_leaves() {
        for (element, time_ms) in bytes[offset..].as_chunks_mut().0.iter_mut().zip(times_ms) {
            *element = time_ms.to_le_bytes();
        }
        offset += size_of_val(times_ms);
        pause(size_of_val(times_ms)).await;
    }
}

/// Returns what remains of `value` at `now_ms`, and the latest expiry time among the removed fields.
/// Returns `None` if [`super::remove_expired_fields`] is faster, or must choose another layout.
pub(crate) fn prune_pages(
    value: &PagedValue,
    now_ms: u64,
) -> Result<Option<(Option<PagedValue>, u64)>, FormatError> {
    let Some(expiries) = &value.field_expiries else { return Ok(None) };
    let (count @ 1.., mut cursor) = expiries.by_time.seek(now_ms, |_| false) else {
        return Ok(None);
    };
    let latest_ms = cursor.get_entry(count - 1).key;
    if count == value.entries.get_entry_count() {
        return Ok(Some((None, latest_ms)));
    } else if count > value.entries.get_entry_count() / 16 {
        return Ok(None);
    }
    let (mut pruned, mut changes) = (value.clone(), Vec::new());
    expiries.append_removals(&mut changes, now_ms);
    apply_changes(&mut pruned, &changes)?;
    let pages = &pruned.entries;
    let layout = Layout::choose(pages.get_entry_count(), pages.get_entry_bytes(), false);
    Ok(layout.is_indexed.then_some((Some(pruned), latest_ms)))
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
    let mut value = PagedValue::new(RecordKind::Hash, PageTree::try_from_entries(entries)?);
    if source.layout.has_expiry {
        value.field_expiries = Some(FieldExpiries::from_view(*source)?);
    }
    Ok(value)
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

pub(crate) fn apply_changes(value: &mut PagedValue, mut changes: &[u8]) -> Result<(), FormatError> {
    let mut bytes = Vec::with_capacity(changes.len().min(256));
    while !changes.is_empty() {
        let (field, entry) = split_change(&mut changes)?;
        if value.field_expiries.is_none() && entry.is_some_and(|entry| entry.expiry_ms.is_some()) {
            value.field_expiries = Some(FieldExpiries::from_view(HashView::from_paged(value))?);
        }
        let (hash, pages) = (hash_field(field), &mut value.entries);
        let indexes = match find_field(pages, field, hash)? {
            Location::Found { index, .. } => index..index + 1,
            Location::Absent { insertion_index } => insertion_index..insertion_index,
        };
        if let Some(expiries) = &mut value.field_expiries {
            indexes.clone().for_each(|index| expiries.remove_field(index, field));
            entry.inspect(|entry| expiries.insert_field(indexes.start, field, entry.expiry_ms));
        }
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
            expiry_modulus in prop_oneof![Just(1u64), 2..60u64],
        ) {
            let (fields, value) = (Vec::from_iter((0..540u16).map(u16::to_le_bytes)), [7; 9000]);
            let first_command = Vec::from_iter((0..516).map(|index| (index, Some(40))));
            let mut records = [None::<Record>, None];
            for (now_ms, updates) in (1..).zip([first_command].into_iter().chain(commands)) {
                let get_expiry_ms = |index: usize| Some((index as u64 + now_ms) % expiry_modulus)
                    .filter(|ttl_ms| ttl_ms % 2 == 1 && index >= 490).map(|ttl_ms| now_ms + ttl_ms);
                let [mut paged_editor, editor] = records.each_ref().map(|record| {
                    let view = record.as_ref().map(|record| HashView::from_record(record.view()).unwrap());
                    let mut editor = HashEditor::new(view.unwrap_or_default(), 0);
                    for (index, length) in &updates {
                        let field = &fields[*index];
                        let entry = length.map(|length| HashEntry { field, value: &value[..length], expiry_ms: get_expiry_ms(*index) });
                        editor.update_field(field, |_| entry).unwrap();
                    }
                    editor
                });
                let hash = editor.finish().unwrap().unwrap();
                let expiry = Expiry { key_ms: None, earliest_field_ms: hash.earliest_field_ms };
                let expected = Record::new(KEY, RecordKind::Hash, expiry, &hash.bytes);
                let base = records[0].as_ref().unwrap_or(&expected).view();
                let actual = paged_editor.create_update().unwrap().into_record(base, expiry).unwrap();
                drop(paged_editor);
                prop_assert!(actual.clone().into_encoded() == expected);
                let [actual_reads, expected_reads] = [&actual, &expected].map(|record| {
                    let view = HashView::from_record(record.view()).unwrap();
                    view.load_entries(fields[500..].iter().map(|field| &field[..]));
                    let (page, next_cursor) = view.scan(cursor.into(), 40);
                    (Vec::from_iter(page), next_cursor, view.get_entry(&fields[updates[0].0]))
                });
                prop_assert!(actual_reads == expected_reads);
                prop_assert!(actual.view().get_paged_value().is_none_or(|value| value.get_earliest_field_ms() == hash.earliest_field_ms));
                let [actual, expected] = [actual, expected].map(|record| record.view().apply_expiry(now_ms + 1).unwrap().unwrap_or((record, 0)));
                prop_assert!((actual.0.clone().into_encoded(), actual.1) == expected);
                records = [Some(actual.0), Some(expected.0)];
            }
        }
    }
}
