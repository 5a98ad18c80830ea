//! Collects the changes that one command makes to a collection.

use std::ops::Range;

use super::change::{Change, apply_to_encoded};
use super::layout::Layout;
use super::{CollectionView, Source};
use crate::edit::{Editor, append_within_limit};
use crate::error::FormatError;
use crate::paged::{Entry, PagedPatch, ValueUpdate};
use crate::record::MAX_VALUE_BYTES;

/// Changes that apply in order. The source never shows them.
pub struct CollectionEditor<'a> {
    source: CollectionView<'a>,
    changes: Vec<u8>,
    /// The source with all insertions and no removal.
    grown: Layout,
    removed_count: usize,
    removed_bytes: usize,
}

impl<'a> CollectionEditor<'a> {
    #[inline]
    pub fn new(source: CollectionView<'a>) -> Self {
        let (changes, grown) = (Vec::new(), source.layout);
        Self { source, changes, grown, removed_count: 0, removed_bytes: 0 }
    }

    #[inline]
    pub fn has_changes(&self) -> bool {
        !self.changes.is_empty()
    }

    /// Adds `entry` to a sorted set or set, which must lack its member.
    #[inline]
    pub fn insert_entry(&mut self, entry: Entry<'_>) {
        self.grown.member_count += 1;
        self.grown.member_bytes += entry.bytes.len();
        Change::Insert(entry).append_to(&mut self.changes, self.grown.kind);
    }

    /// Adds `member` to a list, in which it gets `index`.
    #[inline]
    pub fn insert_at(&mut self, index: usize, member: &[u8]) {
        self.insert_entry(Entry { key: index as u64, bytes: member });
    }

    /// Removes `entry` from a sorted set or set, which must hold it.
    #[inline]
    pub fn remove_entry(&mut self, entry: Entry<'_>) {
        self.removed_count += 1;
        self.removed_bytes += entry.bytes.len();
        Change::Remove(entry).append_to(&mut self.changes, self.grown.kind);
    }

    /// Removes the entries at `indexes` of the source. No earlier change may have moved them.
    #[inline]
    pub fn remove_range(&mut self, indexes: Range<usize>) -> Result<(), FormatError> {
        if !indexes.is_empty() {
            for entry in self.source.iter_range(indexes.clone()) {
                self.removed_bytes += entry?.bytes.len();
            }
            self.removed_count += indexes.len();
            Change::RemoveRange(indexes).append_to(&mut self.changes, self.grown.kind);
        }
        Ok(())
    }

    /// Returns the result. Requires [`Self::has_changes`].
    pub fn create_update(&self) -> Result<ValueUpdate, FormatError> {
        let Self { source, grown, ref changes, removed_count, removed_bytes } = *self;
        let (Some(member_count), Some(member_bytes)) = (
            grown.member_count.checked_sub(removed_count),
            grown.member_bytes.checked_sub(removed_bytes),
        ) else {
            return Err(FormatError::Malformed("member offset"));
        };
        let result = Layout { member_count, member_bytes, ..grown };
        let new_length = result.get_encoded_length();
        let bytes = match source.source {
            _ if member_count == 0 => return Ok(ValueUpdate::Removed),
            _ if new_length > MAX_VALUE_BYTES => return Ok(ValueUpdate::TooLarge),
            Source::Encoded(body) if !grown.needs_pages(false) => {
                apply_to_encoded(source.layout, body, changes)?
            }
            Source::Encoded(_) if result.needs_pages(true) => {
                return ValueUpdate::from_pages(source.to_paged()?, changes);
            }
            Source::Paged(_) if result.needs_pages(true) => {
                let entry_count = grown.member_count - source.layout.member_count + removed_count;
                let patch = PagedPatch {
                    changes: changes.clone(),
                    entry_count,
                    new_length,
                    key_expiry_ms: None,
                };
                return Ok(ValueUpdate::Patch(patch.into()));
            }
            _ => {
                let mut value = source.to_paged()?;
                value.apply_changes(changes)?;
                value.encode()
            }
        };
        Ok(ValueUpdate::Encoded { bytes, earliest_field_ms: None })
    }
}

impl Editor for CollectionEditor<'_> {
    fn append_changes(&self, bytes: &mut Vec<u8>, max_bytes: usize) -> bool {
        append_within_limit(bytes, &self.changes, max_bytes)
    }
}
