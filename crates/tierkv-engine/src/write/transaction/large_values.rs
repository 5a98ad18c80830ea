//! The admission of changes of large values, and their share of the write queue.

use tierkv_format::Key;
use tierkv_format::paged::{MIN_LARGE_VALUE_BYTES, estimate_paged_bytes};
use tierkv_runtime::instrument::record_probe;

use super::{Transaction, Version};
use crate::error::WriteError;

/// The most that a change of one member or field copies, apart from a page that holds only that entry.
const COPIED_BYTES_PER_ENTRY: usize = 8 << 10;

impl Version {
    /// Returns at least the memory of the pages that this version copies, if it is logged as an edit
    /// and shares all others with its base.
    #[inline]
    pub(in crate::write) fn estimate_copied_bytes(&self) -> Option<usize> {
        let difference = self.difference.as_ref().filter(|difference| difference.is_complete)?;
        let patch = self.content.get_joined_patch().filter(|_| self.is_patch_of_input)?;
        self.content.view().get_paged_value()?;
        Some((patch.get_entry_count() + 1) * COPIED_BYTES_PER_ENTRY + difference.changes.len())
    }
}

impl Transaction<'_> {
    /// Call it before the work of changing a part of the large record of `key`. If it returns false, the
    /// request fails.
    pub fn admit_large_change(&mut self, key: Key<'_>) -> bool {
        let (engine, record) = (self.engine, self.peek_record(key));
        if let Some(byte_count @ 1..) = record.map(estimate_paged_bytes)
            && !engine.large_value_limit.admit_change(
                key.position,
                byte_count,
                self.has_unflushed_version(key),
                engine.get_large_value_limit_bytes(),
            )
        {
            record_probe("engine.large_value_refused");
            self.refused_value = Some((key.position, byte_count));
            self.refuse_request(WriteError::TooManyLargeValues);
        }
        !self.is_refused()
    }

    /// Returns the memory that the writes need in the write queue.
    #[inline]
    pub(in crate::write) fn get_queued_bytes(&self) -> usize {
        if self.memory_bytes < MIN_LARGE_VALUE_BYTES {
            return self.memory_bytes;
        }
        let get_bytes = |version: &Version| {
            version.get_memory_bytes().min(version.estimate_copied_bytes().unwrap_or(usize::MAX))
        };
        self.versions.iter().map(get_bytes).sum()
    }
}
