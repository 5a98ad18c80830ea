//! Collects changes to a hash and encodes the result once.

use std::collections::BTreeMap;

use smallvec::SmallVec;

use super::encoder::{
    EncodedHash, INLINE_CHANGE_COUNT, Part, Parts, encode_parts, get_encoded_length,
};
use super::layout::{HEADER_BYTES, Layout};
use super::pages::create_pages;
use super::{HashEntry, HashView, Location, hash_field};
use crate::edit::{Editor, append_change};
use crate::error::FormatError;
use crate::paged::{PagedPatch, ValueUpdate};
use crate::record::MAX_VALUE_BYTES;

/// Up to this many changes are searched linearly, which needs no index.
const MAX_UNINDEXED_CHANGE_COUNT: usize = 256;
const FILTER_WORD_COUNT: usize = 32;
/// A hash with fewer bytes of entries stays encoded, because that form is read faster.
const MIN_PAGED_BYTES: usize = 16 << 10;

struct Change<'a> {
    hash: u32,
    field: &'a [u8],
    /// The index of the field in the source, or the index before which it is inserted.
    index: usize,
    is_in_source: bool,
    /// `None` if the field is absent after the change.
    entry: Option<HashEntry<'a>>,
}

/// A hash with pending changes. Each operation sees the effect of the earlier ones.
pub struct HashEditor<'a> {
    source: HashView<'a>,
    changes: SmallVec<[Change<'a>; INLINE_CHANGE_COUNT]>,
    /// One bit for the hash of each change, so that most new fields skip the search.
    filter: [u64; FILTER_WORD_COUNT],
    /// The source index after the last field that was found. Clients usually write fields in stored order.
    next_index: usize,
    /// The indexes of the changes after the first [`MAX_UNINDEXED_CHANGE_COUNT`].
    later_changes: BTreeMap<(u32, &'a [u8]), usize>,
    /// [`Self::encode`] has reordered the fields for another layout.
    is_layout_changed: bool,
    is_paging_disabled: bool,
}

#[inline]
fn locate_filter_bit(hash: u32) -> (usize, u64) {
    ((hash / u64::BITS) as usize % FILTER_WORD_COUNT, 1 << (hash % u64::BITS))
}

impl<'a> HashEditor<'a> {
    /// `expected_change_count` only sizes an allocation.
    #[inline]
    pub fn new(source: HashView<'a>, expected_change_count: usize) -> Self {
        Self {
            source,
            changes: SmallVec::with_capacity(expected_change_count),
            filter: [0; FILTER_WORD_COUNT],
            next_index: 0,
            later_changes: BTreeMap::new(),
            is_layout_changed: false,
            is_paging_disabled: false,
        }
    }

    /// Replaces the entry of `field` with the result of `update`; `None` means absent.
    /// The new entry must have the same field. Returns the previous entry.
    #[inline]
    pub fn update_field(
        &mut self,
        field: &'a [u8],
        update: impl FnOnce(Option<HashEntry<'a>>) -> Option<HashEntry<'a>>,
    ) -> Result<Option<HashEntry<'a>>, FormatError> {
        let hash = hash_field(field);
        if let Some(change) = self.find_change(hash, field) {
            let previous = change.entry;
            change.entry = update(previous);
            return Ok(previous);
        }
        let (index, previous) =
            match self.source.find_expected_field(field, hash, self.next_index)? {
                Location::Found { index, value } => (
                    index,
                    Some(HashEntry { field, value, expiry_ms: self.source.get_expiry_ms(index) }),
                ),
                Location::Absent { insertion_index } => (insertion_index, None),
            };
        self.next_index = index + 1;
        let entry = update(previous);
        if previous.is_some() || entry.is_some() {
            if self.changes.len() >= MAX_UNINDEXED_CHANGE_COUNT {
                self.later_changes.insert((hash, field), self.changes.len());
            }
            let (word_index, bit) = locate_filter_bit(hash);
            self.filter[word_index] |= bit;
            self.changes.push(Change {
                hash,
                field,
                index,
                is_in_source: previous.is_some(),
                entry,
            });
        }
        Ok(previous)
    }

    /// Inserts or replaces a field. Returns true if the field is new.
    #[inline]
    pub fn set_field(&mut self, entry: HashEntry<'a>) -> Result<bool, FormatError> {
        Ok(self.update_field(entry.field, |_| Some(entry))?.is_none())
    }

    /// Returns the result, in pages if the hash is wide. No field may be updated afterwards.
    #[inline]
    pub fn create_update(&mut self) -> Result<ValueUpdate, FormatError> {
        if self.source.layout.is_indexed
            && let Some(patch) = self.create_patch()?
        {
            return match self.source.pages {
                _ if patch.new_length > MAX_VALUE_BYTES => Ok(ValueUpdate::TooLarge),
                // A patch cannot change the earliest expiry time in the record's header.
                Some(pages) if self.has_expiry() => {
                    ValueUpdate::from_pages(pages.clone(), &patch.changes)
                }
                Some(_) => Ok(ValueUpdate::Patch(patch.into())),
                None => ValueUpdate::from_pages(create_pages(&self.source)?, &patch.changes),
            };
        }
        Ok(match self.encode()? {
            None => ValueUpdate::Removed,
            Some(hash) if hash.bytes.len() > MAX_VALUE_BYTES => ValueUpdate::TooLarge,
            Some(EncodedHash { bytes, earliest_field_ms }) => {
                ValueUpdate::Encoded { bytes, earliest_field_ms }
            }
        })
    }

    /// Returns whether the source is encoded, and long enough to be converted to pages.
    #[inline]
    pub fn is_wide(&self) -> bool {
        self.source.entries.len() >= MIN_PAGED_BYTES
    }

    /// Keeps an encoded source encoded.
    pub fn disable_paging(&mut self) {
        self.is_paging_disabled = true;
    }

    fn has_expiry(&self) -> bool {
        let mut new_entries = self.changes.iter().filter_map(|change| change.entry);
        self.source.layout.has_expiry || new_entries.any(|entry| entry.expiry_ms.is_some())
    }

    /// Returns `None` if the result of changing the indexed source should be encoded. The patch's
    /// length omits the expiry times.
    fn create_patch(&self) -> Result<Option<PagedPatch>, FormatError> {
        let HashView { layout, pages, entries, .. } = self.source;
        let is_encoding_cheap = !self.is_wide() || self.changes.len() > layout.field_count / 2;
        if pages.is_none() && (is_encoding_cheap || self.is_paging_disabled) {
            return Ok(None);
        }
        let (mut field_count, mut changes) = (layout.field_count, Vec::with_capacity(64));
        let mut entries_bytes =
            pages.map_or(entries.len(), |pages| pages.entries.get_entry_bytes());
        for change in &self.changes {
            if let Some(entry) = change.entry {
                field_count += 1;
                entries_bytes += get_encoded_length(&entry);
            }
            if change.is_in_source
                && let Some(entry) = self.source.get_entry_at(change.index)?
            {
                field_count -= 1;
                entries_bytes = entries_bytes.saturating_sub(get_encoded_length(&entry));
            }
            append_change(&mut changes, change.field, change.entry);
        }
        let layout = Layout::choose(field_count, entries_bytes, false);
        let new_length = HEADER_BYTES + layout.get_columns_bytes() + entries_bytes;
        let patch = PagedPatch {
            changes,
            entry_count: self.changes.len(),
            new_length,
            key_expiry_ms: None,
        };
        Ok(layout.is_indexed.then_some(patch))
    }

    /// Encodes the result; `None` if no field remains.
    pub fn finish(mut self) -> Result<Option<EncodedHash>, FormatError> {
        self.encode()
    }

    /// Like [`Self::finish`]. No field may be updated afterwards.
    pub fn encode(&mut self) -> Result<Option<EncodedHash>, FormatError> {
        if self.source.layout.is_indexed {
            self.changes.sort_unstable_by_key(|change| {
                (change.index, change.is_in_source, change.hash, change.field)
            });
        } else {
            // The sort is stable, so new fields keep their insertion order.
            self.changes.sort_by_key(|change| change.index);
        }
        let mut parts = Parts::with_capacity(self.changes.len() + 2);
        let mut run_start = 0;
        for change in &self.changes {
            Part::push_run(&mut parts, run_start..change.index);
            run_start = change.index + usize::from(change.is_in_source);
            if let Some(entry) = change.entry {
                debug_assert!(entry.field == change.field && entry.expiry_ms != Some(0));
                parts.push(Part::Entry { hash: change.hash, entry });
            }
        }
        Part::push_run(&mut parts, run_start..self.source.get_field_count());
        let hash = encode_parts(&self.source, &mut parts)?;
        if let Some(header) = hash.as_ref().and_then(|hash| hash.bytes.first_chunk()) {
            self.is_layout_changed =
                Layout::decode(*header)?.is_indexed != self.source.layout.is_indexed;
        }
        Ok(hash)
    }

    #[inline]
    fn find_change(&mut self, hash: u32, field: &'a [u8]) -> Option<&mut Change<'a>> {
        let (word_index, bit) = locate_filter_bit(hash);
        if self.filter[word_index] & bit == 0 {
            return None;
        }
        let mut first_changes = self.changes.iter().take(MAX_UNINDEXED_CHANGE_COUNT);
        let index = first_changes
            .position(|change| change.hash == hash && change.field == field)
            .or_else(|| self.later_changes.get(&(hash, field)).copied())?;
        Some(&mut self.changes[index])
    }
}

impl Editor for HashEditor<'_> {
    /// Also returns false if the order of the fields would depend on which changes a replay applies together.
    fn append_changes(&self, bytes: &mut Vec<u8>, max_bytes: usize) -> bool {
        let get_length = |change: &Change<'_>| {
            3 + change.field.len() + change.entry.map_or(0, |entry| entry.value.len())
        };
        let is_edit = !self.is_layout_changed
            && self.changes.iter().map(get_length).sum::<usize>() <= max_bytes
            && (self.source.layout.is_indexed
                || self.changes.iter().all(|change| change.entry.is_some()));
        for change in self.changes.iter().filter(|_| is_edit) {
            append_change(bytes, change.field, change.entry);
        }
        is_edit
    }
}
