//! Changes to parts of a string, and their form in an edit. See `crates/tierkv-format/formats/record.md`.

use std::borrow::Cow;
use std::ops::Range;

use prost::encoding::{decode_varint, encode_varint};

use crate::edit::Editor;
use crate::error::FormatError;
use crate::paged::ValueUpdate;
use crate::record::MAX_VALUE_BYTES;

/// Overwrites and extends a string, which it copies at the first change.
pub struct StringEditor<'a> {
    value: Cow<'a, [u8]>,
    changed_ranges: Vec<Range<usize>>,
}

impl<'a> StringEditor<'a> {
    pub fn new(value: &'a [u8]) -> Self {
        Self { value: value.into(), changed_ranges: Vec::new() }
    }

    pub fn get_value(&self) -> &[u8] {
        &self.value
    }

    pub fn has_changes(&self) -> bool {
        !self.changed_ranges.is_empty()
    }

    /// Pads the string with zeros up to `offset`. The caller has checked the resulting length.
    pub fn write_bytes(&mut self, offset: usize, bytes: &[u8]) {
        let range = offset..offset + bytes.len();
        if self.value.get(range.clone()) != Some(bytes) {
            let value = self.value.to_mut();
            value.resize(value.len().max(range.end), 0);
            value[range.clone()].copy_from_slice(bytes);
            self.changed_ranges.push(range);
        }
    }
}

impl Editor for StringEditor<'_> {
    fn append_changes(&self, bytes: &mut Vec<u8>, max_bytes: usize) -> bool {
        let max_length = bytes.len() + max_bytes;
        for range in &self.changed_ranges {
            encode_varint(range.start as u64, bytes);
            encode_varint(range.len() as u64, bytes);
            if bytes.len() + range.len() > max_length {
                return false;
            }
            bytes.extend_from_slice(&self.value[range.clone()]);
        }
        true
    }
}

/// Returns the string `base` after the changes of some edits, oldest first.
pub(crate) fn apply_string_changes<'a>(
    base: &[u8],
    edits: impl Iterator<Item = &'a [u8]>,
) -> Result<ValueUpdate, FormatError> {
    const TRUNCATED: FormatError = FormatError::Truncated("edit of a string");
    let mut editor = StringEditor::new(base);
    for mut changes in edits {
        while !changes.is_empty() {
            let mut read_number = || decode_varint(&mut changes).map_err(|_| TRUNCATED);
            let (offset, length) = (read_number()? as usize, read_number()? as usize);
            if offset.saturating_add(length) > MAX_VALUE_BYTES {
                return Ok(ValueUpdate::TooLarge);
            }
            editor.write_bytes(offset, changes.split_off(..length).ok_or(TRUNCATED)?);
        }
    }
    Ok(ValueUpdate::Encoded { bytes: editor.value.into_owned(), earliest_field_ms: None })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn changes_replay_and_malformed_ones_are_refused() {
        let (mut editor, mut changes) = (StringEditor::new(b"abcd"), Vec::new());
        editor.write_bytes(1, b"bc");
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
