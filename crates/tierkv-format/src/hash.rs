//! The encoding of a hash value. See `crates/tierkv-format/formats/hash.md`.
//!
//! Invariants: fields are unique; a hash has at least one field; the indexed layout is sorted by
//! (field hash, field). [`HashView::parse`] takes constant time and checks only the header, so each
//! accessor checks the entry that it reads and never reports a malformed entry as absent.

mod editor;
mod encoder;
mod expiry;
mod layout;
pub(crate) mod pages;
#[cfg(test)]
mod tests;

use std::cmp::Ordering;
use std::ops::Range;

use smallvec::SmallVec;
use wide::u8x16;
use xxhash_rust::xxh3::xxh3_64;

pub use self::editor::HashEditor;
pub use self::encoder::EncodedHash;
pub use self::expiry::{PrunedHash, list_expiry_changes, remove_expired_fields};
use self::layout::{HEADER_BYTES, LONG_FIELD_MARKER, Layout};
use crate::error::FormatError;
use crate::paged::{Cursor, PageTree, PagedValue};
use crate::record::RecordRef;

const WIDE_GROUP_TAG_COUNT: usize = 64;
const MALFORMED_ENTRY: FormatError = FormatError::Malformed("hash entry");

/// One field of a hash.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct HashEntry<'a> {
    pub field: &'a [u8],
    pub value: &'a [u8],
    /// Unix milliseconds; never zero.
    pub expiry_ms: Option<u64>,
}

/// A view of an encoded or paged hash. The default is a hash without fields, which stands for an absent key.
#[derive(Clone, Copy, Default)]
pub struct HashView<'a> {
    layout: Layout,
    /// Everything after the header, so that a vector load may read past the last tag.
    tags: &'a [u8],
    offsets: &'a [u8],
    expiry_times: &'a [u8],
    entries: &'a [u8],
    /// If present, the layout is indexed and the slices are empty.
    pages: Option<&'a PagedValue>,
}

/// The result of a search for a field.
#[derive(Clone, Copy)]
enum Location<'a> {
    Found { index: usize, value: &'a [u8] },
    Absent { insertion_index: usize },
}

#[inline(always)]
fn hash_field(field: &[u8]) -> u32 {
    xxh3_64(field) as u32
}

/// Compares fields of 2 to 16 bytes (Feast's have 4) without a call to `memcmp`.
#[inline(always)]
fn are_fields_equal(left: &[u8], right: &[u8]) -> bool {
    #[inline(always)]
    fn are_ends_equal<const LENGTH: usize>(left: &[u8], right: &[u8]) -> bool {
        (left.first_chunk::<LENGTH>() == right.first_chunk())
            & (left.last_chunk::<LENGTH>() == right.last_chunk())
    }
    left.len() == right.len()
        && match left.len() {
            4..=8 => are_ends_equal::<4>(left, right),
            9..=16 => are_ends_equal::<8>(left, right),
            2..=3 => are_ends_equal::<2>(left, right),
            _ => left == right,
        }
}

impl<'a> HashView<'a> {
    #[inline(always)]
    pub fn parse(bytes: &'a [u8]) -> Result<Self, FormatError> {
        let (header, tags) =
            bytes.split_first_chunk::<HEADER_BYTES>().ok_or(FormatError::Truncated("hash"))?;
        let layout = Layout::decode(*header)?;
        let (columns, entries) = tags
            .split_at_checked(layout.get_columns_bytes())
            .ok_or(FormatError::Truncated("hash"))?;
        let (offsets, expiry_times) =
            columns[layout.get_tags_bytes()..].split_at(layout.get_offsets_bytes());
        let view = Self { layout, tags, offsets, expiry_times, entries, pages: None };
        if view.get_offset(layout.field_count) != entries.len() {
            return Err(FormatError::Malformed("hash length"));
        }
        Ok(view)
    }

    /// `record` is a hash.
    #[inline(always)]
    pub fn from_record(record: RecordRef<'a>) -> Result<Self, FormatError> {
        match record.get_paged_value() {
            None => Self::parse(record.get_value()),
            Some(value) => Ok(Self::from_paged(value)),
        }
    }

    #[inline(always)]
    fn from_paged(value: &'a PagedValue) -> Self {
        Self { layout: pages::get_layout(value), pages: Some(value), ..Self::default() }
    }

    #[inline]
    pub fn get_field_count(&self) -> usize {
        self.layout.field_count
    }

    /// Returns the value of `field` without decoding the other fields.
    #[inline(always)]
    pub fn get_value(&self, field: &[u8]) -> Result<Option<&'a [u8]>, FormatError> {
        Ok(match self.find_field(field, hash_field(field))? {
            Location::Found { value, .. } => Some(value),
            Location::Absent { .. } => None,
        })
    }

    /// Reads one byte of each entry that a search for one of `fields` will compare. In a hash that is
    /// not in the CPU cache, those misses then overlap.
    pub fn load_entries<'f>(&self, fields: impl Iterator<Item = &'f [u8]>) {
        if let Some(pages) = self.pages {
            return pages.entries.load_entries(fields.map(|field| hash_field(field).into()));
        }
        let mut offsets = SmallVec::<[usize; 64]>::new();
        for hash in fields.map(hash_field) {
            if self.layout.is_indexed {
                let is_lower = |candidate: &[u8; 4]| u32::from_le_bytes(*candidate) < hash;
                offsets.push(self.get_offset(self.get_hash_column().partition_point(is_lower)));
                continue;
            }
            for group_start in (0..self.get_field_count()).step_by(WIDE_GROUP_TAG_COUNT) {
                let mut matches = self.match_wide_group(group_start, hash as u8);
                while matches != 0 {
                    offsets.push(self.get_offset(group_start + matches.trailing_zeros() as usize));
                    matches &= matches - 1;
                }
            }
        }
        let bytes = offsets.iter().filter_map(|offset| self.entries.get(*offset));
        std::hint::black_box(bytes.fold(0, |sum, byte| sum ^ byte));
    }

    /// Returns a bit for each of the next [`WIDE_GROUP_TAG_COUNT`] fields that has `tag`.
    #[inline(always)]
    fn match_wide_group(&self, group_start: usize, tag: u8) -> u64 {
        let match_part = |start: usize| {
            let tags = load_tags(self.tags.get(group_start + start..).unwrap_or_default());
            u64::from(tags.simd_eq(u8x16::splat(tag)).to_bitmask()) << start
        };
        let excess_count =
            (group_start + WIDE_GROUP_TAG_COUNT).saturating_sub(self.get_field_count());
        (match_part(0) | match_part(16) | match_part(32) | match_part(48))
            & (u64::MAX >> excess_count)
    }

    /// Returns the value and expiry time of `field`.
    pub fn get_entry(&self, field: &[u8]) -> Result<Option<HashEntry<'a>>, FormatError> {
        match self.find_field(field, hash_field(field))? {
            Location::Found { index, .. } => self.iter_range(index..index + 1).next().transpose(),
            Location::Absent { .. } => Ok(None),
        }
    }

    /// Iterates in insertion order in the compact layout, and in hash order in the indexed one.
    #[inline]
    pub fn iter(self) -> impl ExactSizeIterator<Item = Result<HashEntry<'a>, FormatError>> {
        self.iter_range(0..self.get_field_count())
    }

    #[inline]
    fn iter_range(
        self,
        indexes: Range<usize>,
    ) -> impl ExactSizeIterator<Item = Result<HashEntry<'a>, FormatError>> {
        let mut cursors = self.pages.map(|pages| {
            (pages.entries.create_cursor(), self.get_paged_times().map(PageTree::create_cursor))
        });
        indexes.map(move |index| match &mut cursors {
            None => self.decode_entry(index),
            Some(cursors) => decode_paged_entry(cursors, index),
        })
    }

    /// Returns the entry at `index` in the order of [`Self::iter`].
    pub fn get_entry_at(&self, index: usize) -> Result<Option<HashEntry<'a>>, FormatError> {
        self.iter_range(index..self.get_field_count()).next().transpose()
    }

    /// Returns the field hash of entry `index` of the indexed layout, if that entry exists.
    fn get_field_hash(&self, index: usize) -> Option<u64> {
        (index < self.get_field_count()).then(|| match self.pages {
            Some(pages) => pages.entries.create_cursor().get_entry(index).key,
            None => u32::from_le_bytes(self.get_hash_column()[index]).into(),
        })
    }

    /// Returns a page of about `count` entries and the next cursor, which is 0 after the last page.
    ///
    /// A cursor is a field hash, so a field that exists during a whole iteration is returned
    /// whatever else changes. The compact layout is always a single page.
    pub fn scan(
        self,
        cursor: u64,
        count: usize,
    ) -> (impl Iterator<Item = Result<HashEntry<'a>, FormatError>>, u64) {
        let (mut start, mut end, mut next_cursor) = (0, self.get_field_count(), 0);
        if self.layout.is_indexed {
            let is_lower = |hash: &[u8; 4]| u64::from(u32::from_le_bytes(*hash)) < cursor;
            start = match self.pages {
                Some(pages) => pages.entries.seek(cursor, |_| false).0,
                None => self.get_hash_column().partition_point(is_lower),
            };
            end = end.min(start.saturating_add(count.max(1)));
            while self.get_field_hash(end) == self.get_field_hash(end - 1) {
                end += 1;
            }
            next_cursor = self.get_field_hash(end).unwrap_or(0);
        }
        (self.iter_range(start..end), next_cursor)
    }

    #[inline(always)]
    fn find_field(&self, field: &[u8], hash: u32) -> Result<Location<'a>, FormatError> {
        if self.layout.is_indexed {
            self.search_hashes(field, hash)
        } else {
            self.search_tags(field, hash as u8)
        }
    }

    /// Like [`Self::find_field`], but first tries entry `expected_index`.
    #[inline(always)]
    fn find_expected_field(
        &self,
        field: &[u8],
        hash: u32,
        expected_index: usize,
    ) -> Result<Location<'a>, FormatError> {
        // The first byte of a tag is the low byte of the hash in both layouts.
        if expected_index < self.get_field_count()
            && self.tags.get(expected_index * self.layout.get_tag_width()) == Some(&(hash as u8))
            && let (candidate, value) = self.split_entry(expected_index)?
            && are_fields_equal(candidate, field)
        {
            return Ok(Location::Found { index: expected_index, value });
        }
        self.find_field(field, hash)
    }

    /// Compares 16 tags at a time, and the field only where the tag matches.
    #[inline(always)]
    fn search_tags(&self, field: &[u8], tag: u8) -> Result<Location<'a>, FormatError> {
        let field_count = self.get_field_count();
        let mut group_start = 0;
        while group_start < field_count {
            let mut matches =
                load_tags(&self.tags[group_start..]).simd_eq(u8x16::splat(tag)).to_bitmask();
            while matches != 0 {
                let index = group_start + matches.trailing_zeros() as usize;
                if index >= field_count {
                    break;
                }
                let (candidate, value) = self.split_entry(index)?;
                if are_fields_equal(candidate, field) {
                    return Ok(Location::Found { index, value });
                }
                matches &= matches - 1;
            }
            group_start += 16;
        }
        Ok(Location::Absent { insertion_index: field_count })
    }

    /// Takes logarithmic time even if every field has the same hash.
    #[inline(never)]
    fn search_hashes(&self, field: &[u8], hash: u32) -> Result<Location<'a>, FormatError> {
        if let Some(pages) = self.pages {
            return pages::find_field(&pages.entries, field, hash);
        }
        let hashes = self.get_hash_column();
        let is_equal = |candidate: &[u8; 4]| u32::from_le_bytes(*candidate) == hash;
        let mut low = hashes.partition_point(|candidate| u32::from_le_bytes(*candidate) < hash);
        let mut high = low
            + match hashes[low..].iter().take(2).take_while(|candidate| is_equal(candidate)).count()
            {
                2 => hashes[low..].partition_point(is_equal),
                equal_count => equal_count,
            };
        while low < high {
            let index = low.midpoint(high);
            let (candidate, value) = self.split_entry(index)?;
            match candidate.cmp(field) {
                Ordering::Equal => return Ok(Location::Found { index, value }),
                Ordering::Less => low = index + 1,
                Ordering::Greater => high = index,
            }
        }
        Ok(Location::Absent { insertion_index: low })
    }

    fn get_hash_column(&self) -> &'a [[u8; 4]] {
        self.tags[..self.layout.get_tags_bytes()].as_chunks().0
    }

    /// Returns where entry `index` starts; `index` may equal the field count.
    #[inline(always)]
    fn get_offset(&self, index: usize) -> usize {
        if self.layout.is_indexed {
            u32::from_le_bytes(self.offsets.as_chunks().0[index]) as usize
        } else {
            u16::from_le_bytes(self.offsets.as_chunks().0[index]).into()
        }
    }

    #[inline]
    fn get_paged_times(&self) -> Option<&'a PageTree> {
        Some(&self.pages?.field_expiries.as_ref()?.by_index)
    }

    #[inline]
    fn get_expiry_ms(&self, index: usize) -> Option<u64> {
        let time_ms = match self.expiry_times.as_chunks().0.get(index) {
            Some(time) => u64::from_le_bytes(*time),
            None => self.get_paged_times()?.create_cursor().get_entry(index).key,
        };
        (time_ms != 0).then_some(time_ms)
    }

    /// Returns the encoded entries from index `start` up to `end`.
    #[inline(always)]
    fn get_entry_bytes(&self, start: usize, end: usize) -> Result<&'a [u8], FormatError> {
        self.entries.get(self.get_offset(start)..self.get_offset(end)).ok_or(MALFORMED_ENTRY)
    }

    /// Returns the field and the value of entry `index`.
    #[inline(always)]
    fn split_entry(&self, index: usize) -> Result<(&'a [u8], &'a [u8]), FormatError> {
        split_encoded_entry(self.get_entry_bytes(index, index + 1)?)
    }

    #[inline]
    fn decode_entry(&self, index: usize) -> Result<HashEntry<'a>, FormatError> {
        let (field, value) = self.split_entry(index)?;
        Ok(HashEntry { field, value, expiry_ms: self.get_expiry_ms(index) })
    }
}

/// Returns the field and the value.
#[inline(always)]
fn split_encoded_entry(bytes: &[u8]) -> Result<(&[u8], &[u8]), FormatError> {
    let parts = match bytes {
        [LONG_FIELD_MARKER, rest @ ..] => rest
            .split_first_chunk()
            .and_then(|(length, rest)| rest.split_at_checked(u32::from_le_bytes(*length) as usize)),
        [length, rest @ ..] => rest.split_at_checked(usize::from(*length)),
        [] => None,
    };
    parts.ok_or(MALFORMED_ENTRY)
}

#[inline(never)]
fn decode_paged_entry<'a>(
    (entries, times): &mut (Cursor<'a>, Option<Cursor<'a>>),
    index: usize,
) -> Result<HashEntry<'a>, FormatError> {
    let (field, value) = split_encoded_entry(entries.get_entry(index).bytes)?;
    let expiry_ms = times.as_mut().map(|times| times.get_entry(index).key);
    Ok(HashEntry { field, value, expiry_ms: expiry_ms.filter(|time_ms| *time_ms != 0) })
}

/// Loads the first 16 bytes, padded with zeros.
#[inline(always)]
fn load_tags(bytes: &[u8]) -> u8x16 {
    u8x16::from_array(bytes.first_chunk().copied().unwrap_or_else(|| {
        let mut padded = [0; 16];
        padded[..bytes.len()].copy_from_slice(bytes);
        padded
    }))
}
