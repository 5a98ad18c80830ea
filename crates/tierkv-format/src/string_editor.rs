//! Changes to parts of a string, and their form in an edit. See `crates/tierkv-format/formats/record.md`.

use prost::encoding::{decode_varint, encode_varint};

use crate::edit::{Editor, append_within_limit};
use crate::error::FormatError;
use crate::paged::ValueUpdate;
use crate::record::{MAX_VALUE_BYTES, RecordPatch};

/// A shorter string is copied faster than it is patched.
const MIN_PATCHED_BYTES: usize = 1 << 10;
/// A read visits every change, so it copies the string instead once they are longer than this.
const MAX_SEARCHED_BYTES: usize = 256;

/// Overwrites and extends a string. It copies the string only for many changes, or for another length.
pub struct StringEditor<'a> {
    source: &'a [u8],
    /// The offset, length and bytes of each write.
    changes: Vec<u8>,
    length: usize,
    /// If present, it has all changes.
    copy: Option<Vec<u8>>,
}

/// Removes the first write from `changes`, and returns its offset and bytes.
fn split_write<'a>(changes: &mut &'a [u8]) -> Option<(usize, &'a [u8])> {
    let (offset, length) = (decode_varint(changes).ok()?, decode_varint(changes).ok()?);
    Some((offset as usize, changes.split_off(..length as usize)?))
}

/// `changes` is well-formed.
fn list_writes(mut changes: &[u8]) -> impl Iterator<Item = (usize, &[u8])> {
    std::iter::from_fn(move || (!changes.is_empty()).then(|| split_write(&mut changes))?)
}

/// Applies the well-formed `changes` to `part`, which starts at `part_offset` of the string.
pub(crate) fn patch_string(part: &mut [u8], part_offset: usize, changes: &[u8]) {
    for (offset, bytes) in list_writes(changes) {
        let (start, end) =
            (offset.max(part_offset), (offset + bytes.len()).min(part_offset + part.len()));
        if start < end {
            part[start - part_offset..end - part_offset]
                .copy_from_slice(&bytes[start - offset..end - offset]);
        }
    }
}

fn write_padded(value: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    value.resize(value.len().max(offset + bytes.len()), 0);
    value[offset..][..bytes.len()].copy_from_slice(bytes);
}

impl<'a> StringEditor<'a> {
    pub fn new(source: &'a [u8]) -> Self {
        Self { source, changes: Vec::new(), length: source.len(), copy: None }
    }

    pub fn get_length(&self) -> usize {
        self.length
    }

    /// Copies the string, unless that is done.
    pub fn get_value(&mut self) -> &[u8] {
        self.copy.get_or_insert_with(|| {
            let mut value = Vec::with_capacity(self.length);
            value.extend_from_slice(self.source);
            value.resize(self.length, 0);
            patch_string(&mut value, 0, &self.changes);
            value
        })
    }

    /// Returns the bytes from `offset` on, padded with zeros.
    pub fn read_bytes<const LENGTH: usize>(&mut self, offset: usize) -> [u8; LENGTH] {
        let is_copied = self.changes.len() > MAX_SEARCHED_BYTES;
        let value = if is_copied { self.get_value() } else { self.source };
        let (rest, mut bytes) = (value.get(offset..).unwrap_or_default(), [0; LENGTH]);
        let length = rest.len().min(LENGTH);
        bytes[..length].copy_from_slice(&rest[..length]);
        if !is_copied {
            patch_string(&mut bytes, offset, &self.changes);
        }
        bytes
    }

    pub fn has_changes(&self) -> bool {
        !self.changes.is_empty()
    }

    /// Pads the string with zeros up to `offset`. The caller has checked the resulting length.
    pub fn write_bytes(&mut self, offset: usize, bytes: &[u8]) {
        encode_varint(offset as u64, &mut self.changes);
        encode_varint(bytes.len() as u64, &mut self.changes);
        self.changes.extend_from_slice(bytes);
        self.length = self.length.max(offset + bytes.len());
        if let Some(copy) = &mut self.copy {
            write_padded(copy, offset, bytes);
        }
    }

    /// Returns `None` if the caller should store [`Self::get_value`] instead.
    pub fn create_patch(&self) -> Option<RecordPatch> {
        (self.length == self.source.len()
            && self.length >= MIN_PATCHED_BYTES.max(2 * self.changes.len()))
        .then(|| RecordPatch::String(self.changes[..].into()))
    }
}

impl Editor for StringEditor<'_> {
    fn append_changes(&self, bytes: &mut Vec<u8>, max_bytes: usize) -> bool {
        append_within_limit(bytes, &self.changes, max_bytes)
    }
}

/// Returns the string `base` after the changes of some edits, oldest first.
pub(crate) fn apply_string_changes<'a>(
    base: &[u8],
    edits: impl Iterator<Item = &'a [u8]>,
) -> Result<ValueUpdate, FormatError> {
    let mut value = base.to_vec();
    for mut changes in edits {
        while !changes.is_empty() {
            let (offset, bytes) =
                split_write(&mut changes).ok_or(FormatError::Truncated("edit of a string"))?;
            if offset.saturating_add(bytes.len()) > MAX_VALUE_BYTES {
                return Ok(ValueUpdate::TooLarge);
            }
            write_padded(&mut value, offset, bytes);
        }
    }
    Ok(ValueUpdate::Encoded { bytes: value, earliest_field_ms: None })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{Expiry, Key, Record, RecordKind};

    proptest! {
        #[test]
        fn reads_and_patches_equal_writes_to_a_copy(
            writes in prop::collection::vec((0..2050usize, prop::collection::vec(any::<u8>(), 0..40)), 1..30),
        ) {
            let mut expected = vec![7; 2048];
            let record = Record::new(Key { position: 2, bytes: b"key" }, RecordKind::String, Expiry::NEVER, &expected);
            let mut editor = StringEditor::new(record.get_value());
            for (offset, bytes) in writes {
                editor.write_bytes(offset, &bytes);
                write_padded(&mut expected, offset, &bytes);
                for offset in [offset.saturating_sub(9), offset + 9] {
                    let padded = std::array::from_fn(|index| *expected.get(offset + index).unwrap_or(&0));
                    prop_assert_eq!(editor.read_bytes::<16>(offset), padded);
                }
            }
            if let Some(patch) = editor.create_patch() {
                prop_assert!(record.clone().apply_patch(&patch).get_value() == expected);
            }
            prop_assert!(editor.get_value() == expected);
        }
    }

    #[test]
    fn changes_replay_and_malformed_ones_are_refused() {
        let (mut editor, mut changes) = (StringEditor::new(b"abcd"), Vec::new());
        assert!(!editor.has_changes());
        editor.write_bytes(3, b"xy");
        editor.write_bytes(7, b"");
        assert!(!editor.append_changes(&mut Vec::new(), 5));
        assert!(editor.append_changes(&mut changes, 6));
        assert_eq!(changes, b"\x03\x02xy\x07\x00");
        let apply = |changes: &[u8]| apply_string_changes(b"abcd", [changes].into_iter());
        let Ok(ValueUpdate::Encoded { bytes, .. }) = apply(&changes) else { panic!("no value") };
        assert_eq!(bytes, b"abcxy\0\0");
        assert!(apply(&changes[..3]).is_err() && apply(&changes[..5]).is_err());
        assert!(matches!(apply(b"\xff\xff\xff\xff\x7f\x00"), Ok(ValueUpdate::TooLarge)));
    }
}
