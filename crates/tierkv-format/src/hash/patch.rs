//! Changes one field of a wide hash within its existing buffer.

use std::ops::Range;

use super::encoder::append_entry;
use super::layout::{HEADER_BYTES, Layout};
use super::{HashEntry, HashView};
use crate::error::FormatError;

const COLUMN_WIDTH: usize = 4;

/// Replaces `old_range` of the encoded hash.
struct Splice {
    old_range: Range<usize>,
    new_bytes: Vec<u8>,
}

/// The difference between one encoded hash and the next. It keeps the expiry times.
pub struct HashPatch {
    /// In increasing order. Either none of them shrinks the hash, or none grows it.
    splices: [Splice; 4],
    /// The offsets of the later entries, which move by `entry_growth`.
    later_offsets: Range<usize>,
    entry_growth: u32,
    old_length: usize,
    new_length: usize,
}

impl HashPatch {
    /// Replaces the entries at `indexes`, at most one, with `entry`, whose field has `hash`.
    /// Returns `None` unless the hash is indexed and without expiry times, before and after.
    pub(super) fn new(
        source: &HashView<'_>,
        indexes: Range<usize>,
        hash: u32,
        entry: Option<HashEntry<'_>>,
    ) -> Result<Option<Self>, FormatError> {
        let layout = source.layout;
        if !layout.is_indexed
            || layout.has_expiry
            || entry.is_some_and(|entry| entry.expiry_ms.is_some())
        {
            return Ok(None);
        }
        let mut entry_bytes = Vec::new();
        entry.inspect(|entry| append_entry(&mut entry_bytes, entry));
        let old_entry_length = source.get_entry_bytes(indexes.start, indexes.end)?.len();
        let field_count = layout.field_count - indexes.len() + usize::from(entry.is_some());
        let entries_bytes = source.entries.len() - old_entry_length + entry_bytes.len();
        let new_layout = Layout::choose(field_count, entries_bytes, false);
        if !new_layout.is_indexed || field_count == 0 {
            return Ok(None);
        }

        let splice_column = |start: usize, value: u32| Splice {
            old_range: start + indexes.start * COLUMN_WIDTH..start + indexes.end * COLUMN_WIDTH,
            new_bytes: entry.map_or_else(Vec::new, |_| value.to_le_bytes().into()),
        };
        let entry_offset = source.get_offset(indexes.start);
        let end_offsets_start = HEADER_BYTES + layout.get_tags_bytes() + COLUMN_WIDTH;
        let entries_start = HEADER_BYTES + layout.get_columns_bytes();
        let entry_start = entries_start + entry_offset;
        Ok(Some(Self {
            later_offsets: end_offsets_start + indexes.end * COLUMN_WIDTH..entries_start,
            entry_growth: entry_bytes.len().wrapping_sub(old_entry_length) as u32,
            old_length: entries_start + source.entries.len(),
            new_length: HEADER_BYTES + new_layout.get_columns_bytes() + entries_bytes,
            splices: [
                Splice { old_range: 0..HEADER_BYTES, new_bytes: new_layout.encode().into() },
                splice_column(HEADER_BYTES, hash),
                splice_column(end_offsets_start, (entry_offset + entry_bytes.len()) as u32),
                Splice {
                    old_range: entry_start..entry_start + old_entry_length,
                    new_bytes: entry_bytes,
                },
            ],
        }))
    }

    /// Returns the length of the encoded hash after the patch.
    pub fn get_new_length(&self) -> usize {
        self.new_length
    }

    /// Changes the encoded hash in the first `old_length` bytes of `hash`, which has room for the result.
    ///
    /// # Panics
    /// If `old_length` is not that of the hash from which the patch was created.
    pub(crate) fn apply(&self, hash: &mut [u8], old_length: usize) {
        assert_eq!(old_length, self.old_length, "the patch is for another hash");
        if self.entry_growth != 0 {
            for offset in hash[self.later_offsets.clone()].as_chunks_mut().0 {
                *offset = u32::from_le_bytes(*offset).wrapping_add(self.entry_growth).to_le_bytes();
            }
        }
        // Each splice has its new start, and the range of unchanged bytes that follows it.
        let mut new_start = 0;
        let mut moves = std::array::from_fn::<_, 4, _>(|index| {
            let (splice, next) = (&self.splices[index], self.splices.get(index + 1));
            let unchanged =
                splice.old_range.end..next.map_or(self.old_length, |next| next.old_range.start);
            let next_start = new_start + splice.new_bytes.len() + unchanged.len();
            (std::mem::replace(&mut new_start, next_start), &splice.new_bytes, unchanged)
        });
        // This order overwrites no byte that is still to be moved.
        if self.new_length > self.old_length {
            moves.reverse();
        }
        for (new_start, new_bytes, unchanged) in moves {
            let new_end = new_start + new_bytes.len();
            if unchanged.start != new_end {
                hash.copy_within(unchanged, new_end);
            }
            hash[new_start..new_end].copy_from_slice(new_bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use crate::hash::{HashEditor, HashEntry, HashView};
    use crate::record::RecordPatch;
    use crate::{Expiry, Key, Record, RecordKind};

    fn create_record(hash: &[u8]) -> Record {
        let expiry = Expiry { key_ms: Some(7), ..Expiry::NEVER };
        Record::new(Key { position: 2, bytes: b"key" }, RecordKind::Hash, expiry, hash)
    }

    proptest! {
        /// The hashes are near both limits of the compact layout.
        #[test]
        fn patched_record_equals_the_encoded_one(
            (field_count, value_length) in prop_oneof![(511..516u16, 0..9usize), (1..4u16, 21_000..70_000usize)],
            edits in prop::collection::vec((0..700u16, prop::option::of(0..300usize), any::<bool>()), 1..20),
        ) {
            let create_field = |index: u16| index.to_le_bytes().repeat(1 + usize::from(index.is_multiple_of(7)) * 150);
            let fields: Vec<_> = (0..field_count).map(create_field).collect();
            let value = vec![1; value_length];
            let mut editor = HashEditor::new(HashView::default(), 0);
            for field in &fields {
                editor.set_field(HashEntry { field, value: &value, expiry_ms: None }).unwrap();
            }
            let mut record = create_record(&editor.finish().unwrap().unwrap().bytes);
            for (index, length, is_shared) in edits {
                let field = create_field(index % (field_count + field_count / 3 + 1));
                let value = length.map(|length| vec![index as u8; length]);
                let view = HashView::parse(record.get_value()).unwrap();
                let mut editor = HashEditor::new(view, 1);
                let entry = value.as_ref().map(|value| HashEntry { field: &field, value, expiry_ms: None });
                let previous = editor.update_field(&field, |_| entry).unwrap();
                let (patch, is_changed) = (editor.create_patch().unwrap(), previous.or(entry).is_some());
                let Some(encoded) = editor.finish().unwrap() else {
                    prop_assert!(patch.is_none());
                    break;
                };
                let stays_indexed = view.layout.is_indexed && HashView::parse(&encoded.bytes).unwrap().layout.is_indexed;
                prop_assert_eq!(patch.is_some(), is_changed && stays_indexed);
                let expected = create_record(&encoded.bytes);
                let (former, former_bytes) = (is_shared.then(|| record.clone()), record.as_bytes().to_vec());
                record = patch.map_or(expected.clone(), |patch| record.apply_patch(&RecordPatch::Field(patch.into())));
                prop_assert!(record == expected);
                prop_assert!(former.is_none_or(|former| former.as_bytes() == former_bytes));
            }
        }
    }
}
