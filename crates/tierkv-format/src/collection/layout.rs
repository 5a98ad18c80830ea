//! The header of an encoded collection, and the column sizes that follow from it.

use super::sequence::Columns;
use crate::error::FormatError;
use crate::paged::PagedValue;
use crate::record::RecordKind;

/// A sorted set with more members has a member index.
pub(super) const MAX_UNINDEXED_COUNT: usize = 128;
pub(super) const HASH_BYTES: usize = 4;
pub(super) const SCORE_BYTES: usize = 8;
/// A change to a longer collection converts it to pages.
const MAX_UNPAGED_BYTES: usize = 4 << 10;

const COUNT_MASK: u32 = (1 << 24) - 1;
const HAS_WIDE_OFFSETS: u32 = 1 << 24;
const VERSION_SHIFT: u32 = 25;
const TRUNCATED: FormatError = FormatError::Truncated("collection");

#[derive(Clone, Copy)]
pub(crate) struct Layout {
    pub kind: RecordKind,
    pub member_count: usize,
    pub member_bytes: usize,
    pub seed: u32,
}

impl Layout {
    #[inline]
    pub fn from_paged(value: &PagedValue) -> Self {
        let PagedValue { kind, seed, ref entries, .. } = *value;
        let (member_count, member_bytes) = (entries.get_entry_count(), entries.get_entry_bytes());
        Self { kind, member_count, member_bytes, seed }
    }

    /// Checks that `bytes` has exactly the length that its header and last offset give.
    #[inline]
    pub(super) fn decode(kind: RecordKind, bytes: &[u8]) -> Result<Self, FormatError> {
        debug_assert!(kind.is_collection(), "kind is {kind:?}");
        let read_word = |index: usize| {
            bytes.as_chunks().0.get(index).map(|word| u32::from_le_bytes(*word)).ok_or(TRUNCATED)
        };
        let header = read_word(0)?;
        if let version @ 1.. = header >> VERSION_SHIFT {
            return Err(FormatError::UnknownVersion { format: "collection", version });
        }
        let seed = if kind == RecordKind::SortedSet { read_word(1)? } else { 0 };
        let member_count = (header & COUNT_MASK) as usize;
        let mut layout = Self { kind, member_count, member_bytes: 0, seed };
        let offset_width = if header & HAS_WIDE_OFFSETS == 0 { 2 } else { 4 };
        let end =
            layout.get_header_bytes() + member_count * (layout.get_key_width() + offset_width);
        let last_word = bytes.get(..end).and_then(<[u8]>::last_chunk).ok_or(TRUNCATED)?;
        layout.member_bytes = (u32::from_le_bytes(*last_word) >> (32 - 8 * offset_width)) as usize;
        if member_count == 0
            || layout.get_offset_width() != offset_width
            || layout.get_encoded_length() != bytes.len()
        {
            return Err(FormatError::Malformed("collection length"));
        }
        Ok(layout)
    }

    /// The first [`Self::get_header_bytes`] of the result are the header.
    #[inline]
    pub(super) fn encode_header(self) -> [u8; 8] {
        assert!(self.member_count <= COUNT_MASK as usize, "member_count is {}", self.member_count);
        let flags = if self.get_offset_width() == 4 { HAS_WIDE_OFFSETS } else { 0 };
        (u64::from(self.member_count as u32 | flags) | u64::from(self.seed) << 32).to_le_bytes()
    }

    #[inline]
    pub(super) fn append_header(self, bytes: &mut Vec<u8>) {
        bytes.extend_from_slice(&self.encode_header()[..self.get_header_bytes()]);
    }

    #[inline]
    pub(super) fn get_header_bytes(self) -> usize {
        if self.kind == RecordKind::SortedSet { 8 } else { 4 }
    }

    #[inline]
    pub(super) fn get_key_width(self) -> usize {
        match self.kind {
            RecordKind::SortedSet => SCORE_BYTES,
            RecordKind::Set => HASH_BYTES,
            _ => 0,
        }
    }

    #[inline]
    pub(super) fn get_offset_width(self) -> usize {
        if self.member_bytes > u16::MAX.into() { 4 } else { 2 }
    }

    #[inline]
    pub(super) fn has_member_index(self) -> bool {
        self.kind == RecordKind::SortedSet && self.member_count > MAX_UNINDEXED_COUNT
    }

    #[inline]
    pub fn get_encoded_length(self) -> usize {
        let index_width = if self.has_member_index() { HASH_BYTES + SCORE_BYTES } else { 0 };
        let width = self.get_key_width() + self.get_offset_width() + index_width;
        self.get_header_bytes() + self.member_count * width + self.member_bytes
    }

    /// Returns whether a changed collection is kept in pages. One that `is_paged` stays so down to
    /// half of the limits, so that no sequence of small changes converts it each time.
    #[inline]
    pub fn needs_pages(self, is_paged: bool) -> bool {
        self.member_count > MAX_UNINDEXED_COUNT >> u32::from(is_paged)
            || self.get_encoded_length() > MAX_UNPAGED_BYTES >> u32::from(is_paged)
    }

    /// `body` is the encoded collection without its header.
    #[inline]
    pub(super) fn select_members(self, body: &[u8]) -> Columns<'_> {
        let (key_width, offset_width) = (self.get_key_width(), self.get_offset_width());
        let (keys, rest) = body.split_at(self.member_count * key_width);
        let (offsets, rest) = rest.split_at(self.member_count * offset_width);
        let (entry_count, bytes) = (self.member_count, &rest[..self.member_bytes]);
        Columns { entry_count, key_width, offset_width, keys, offsets, bytes }
    }

    #[inline]
    pub(super) fn select_member_index(self, body: &[u8]) -> Columns<'_> {
        let entry_count = self.member_count;
        let index = &body[body.len() - entry_count * (HASH_BYTES + SCORE_BYTES)..];
        let (keys, bytes) = index.split_at(entry_count * HASH_BYTES);
        Columns { entry_count, key_width: HASH_BYTES, offset_width: 0, keys, offsets: &[], bytes }
    }
}
