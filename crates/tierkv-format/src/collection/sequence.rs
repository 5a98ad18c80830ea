//! Reads a sequence of entries from encoded columns or from pages.

use std::ops::Range;

use super::layout::{HASH_BYTES, SCORE_BYTES};
use crate::error::FormatError;
use crate::paged::{Cursor, Entry};

const MALFORMED_OFFSET: FormatError = FormatError::Malformed("member offset");

#[derive(Clone, Copy)]
pub(super) struct Columns<'a> {
    pub entry_count: usize,
    pub key_width: usize,
    /// 0 in a member index, whose entries have [`SCORE_BYTES`] each.
    pub offset_width: usize,
    pub keys: &'a [u8],
    pub offsets: &'a [u8],
    pub bytes: &'a [u8],
}

impl<'a> Columns<'a> {
    #[inline(always)]
    fn get_key(&self, index: usize) -> u64 {
        match self.key_width {
            SCORE_BYTES => u64::from_le_bytes(self.keys.as_chunks().0[index]),
            HASH_BYTES => u32::from_le_bytes(self.keys.as_chunks().0[index]).into(),
            _ => 0,
        }
    }

    /// Returns where entry `index` starts; `index` may equal the entry count.
    #[inline(always)]
    fn get_offset(&self, index: usize) -> usize {
        let Some(previous) = index.checked_sub(1) else { return 0 };
        match self.offset_width {
            2 => u16::from_le_bytes(self.offsets.as_chunks().0[previous]).into(),
            4 => u32::from_le_bytes(self.offsets.as_chunks().0[previous]) as usize,
            _ => index * SCORE_BYTES,
        }
    }

    /// Returns the part of `bytes` that the entries at `indexes` occupy.
    #[inline(always)]
    pub fn locate_entries(&self, indexes: Range<usize>) -> Result<Range<usize>, FormatError> {
        let (start, end) = (self.get_offset(indexes.start), self.get_offset(indexes.end));
        if start <= end && end <= self.bytes.len() { Ok(start..end) } else { Err(MALFORMED_OFFSET) }
    }

    #[inline(always)]
    fn get_bytes(&self, index: usize) -> Result<&'a [u8], FormatError> {
        Ok(&self.bytes[self.locate_entries(index..index + 1)?])
    }

    #[inline]
    fn count_keys(&self, is_counted: impl Fn(u64) -> bool) -> usize {
        if self.key_width == SCORE_BYTES {
            self.keys.as_chunks().0.partition_point(|key| is_counted(u64::from_le_bytes(*key)))
        } else {
            let keys = self.keys.as_chunks().0;
            keys.partition_point(|key| is_counted(u32::from_le_bytes(*key).into()))
        }
    }

    #[inline]
    fn seek(&self, key: u64, is_before: impl Fn(&[u8]) -> bool) -> Result<usize, FormatError> {
        let mut low = self.count_keys(|other| other < key);
        if low < self.entry_count && self.get_key(low) == key && is_before(self.get_bytes(low)?) {
            let mut high = self.count_keys(|other| other <= key);
            while low < high {
                let middle = low.midpoint(high);
                if is_before(self.get_bytes(middle)?) { low = middle + 1 } else { high = middle }
            }
        }
        Ok(low)
    }
}

#[derive(Clone, Copy)]
pub(super) enum Sequence<'a> {
    Encoded(Columns<'a>),
    Paged(Cursor<'a>),
}

impl<'a> Sequence<'a> {
    #[inline]
    fn get_entry_count(&self) -> usize {
        match self {
            Self::Encoded(columns) => columns.entry_count,
            Self::Paged(cursor) => cursor.tree.get_entry_count(),
        }
    }

    #[inline(always)]
    fn get_entry(&mut self, index: usize) -> Result<Entry<'a>, FormatError> {
        match self {
            Self::Encoded(columns) => {
                Ok(Entry { key: columns.get_key(index), bytes: columns.get_bytes(index)? })
            }
            Self::Paged(cursor) => Ok(cursor.get_entry(index)),
        }
    }

    /// See [`crate::paged::PageTree::seek`].
    #[inline]
    pub fn seek(
        &mut self,
        key: u64,
        is_before: impl Fn(&[u8]) -> bool,
    ) -> Result<usize, FormatError> {
        match self {
            Self::Encoded(columns) => columns.seek(key, is_before),
            Self::Paged(cursor) => {
                let index;
                (index, *cursor) = cursor.tree.seek(key, is_before);
                Ok(index)
            }
        }
    }

    /// The inner result is that of [`slice::binary_search`].
    #[inline]
    pub fn search_entry(mut self, entry: Entry<'_>) -> Result<Result<usize, usize>, FormatError> {
        let index = self.seek(entry.key, |bytes| bytes < entry.bytes)?;
        let is_found = index < self.get_entry_count() && self.get_entry(index)? == entry;
        Ok(if is_found { Ok(index) } else { Err(index) })
    }

    /// Returns the key of the entry that has `bytes`, by a linear search.
    pub fn find_key(mut self, bytes: &[u8]) -> Result<Option<u64>, FormatError> {
        for index in 0..self.get_entry_count() {
            let entry = self.get_entry(index)?;
            // Members often have one length, and a common prefix or suffix.
            if entry.bytes.last_chunk::<4>() == bytes.last_chunk()
                && entry.bytes.first_chunk::<4>() == bytes.first_chunk()
                && entry.bytes == bytes
            {
                return Ok(Some(entry.key));
            }
        }
        Ok(None)
    }

    /// Iterates over the entries whose key is at least `key`.
    #[inline]
    pub fn iter_from_key(mut self, key: u64) -> Result<Entries<'a>, FormatError> {
        let start = self.seek(key, |_| false)?;
        Ok(Entries::new(self, start..self.get_entry_count()))
    }
}

/// An iterator over consecutive entries of a collection.
#[derive(Clone)]
pub struct Entries<'a> {
    sequence: Sequence<'a>,
    indexes: Range<usize>,
}

impl<'a> Entries<'a> {
    #[inline]
    pub(super) fn new(sequence: Sequence<'a>, indexes: Range<usize>) -> Self {
        Self { sequence, indexes }
    }

    /// Iterates from the last entry if `is_reversed`.
    #[inline]
    pub fn reverse_if(
        mut self,
        is_reversed: bool,
    ) -> impl ExactSizeIterator<Item = Result<Entry<'a>, FormatError>> + Clone {
        let Range { start, end } = self.indexes;
        (start..end).map(move |index| {
            self.sequence.get_entry(if is_reversed { end - 1 - (index - start) } else { index })
        })
    }
}

impl<'a> Iterator for Entries<'a> {
    type Item = Result<Entry<'a>, FormatError>;

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        let index = self.indexes.next()?;
        Some(self.sequence.get_entry(index))
    }

    #[inline]
    fn size_hint(&self) -> (usize, Option<usize>) {
        self.indexes.size_hint()
    }
}

impl ExactSizeIterator for Entries<'_> {}
