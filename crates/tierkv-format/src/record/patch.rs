//! Changes to a large record that copy only what another version shares.

use std::sync::Arc;

use super::{RECORD_HEADER_BYTES, Record, RecordRef};
use crate::paged::{PagedPatch, PagedValue};
use crate::string_editor::patch_string;

#[derive(Clone)]
pub enum RecordPatch {
    /// For a paged record.
    Value(Box<PagedPatch>),
    /// The new expiry time of a key that already has one.
    KeyExpiry(u64),
    /// Changes of a string that keep its length.
    String(Box<[u8]>),
}

impl RecordPatch {
    /// Returns the result of [`RecordRef::get_length`] after the patch.
    pub fn get_record_length(&self, record: RecordRef<'_>) -> usize {
        match self {
            Self::Value(patch) => record.get_value_offset() + patch.new_length,
            Self::KeyExpiry(_) | Self::String(_) => record.get_length(),
        }
    }

    /// Returns the number of members or fields that the patch changes. One KiB of a string counts as one.
    pub fn get_entry_count(&self) -> usize {
        match self {
            Self::Value(patch) => patch.entry_count,
            Self::KeyExpiry(_) => 0,
            Self::String(changes) => changes.len() >> 10,
        }
    }

    /// Returns the key's new expiry time, if the patch changes it.
    #[inline]
    pub fn get_key_expiry_ms(&self) -> Option<u64> {
        match self {
            Self::Value(patch) => patch.key_expiry_ms,
            Self::KeyExpiry(expiry_ms) => Some(*expiry_ms),
            Self::String(_) => None,
        }
    }

    /// Adds `next`, which was created from the result of this patch.
    ///
    /// # Panics
    /// Unless both are for a paged record.
    pub fn append_patch(&mut self, next: &Self) {
        let key_expiry_ms = next.get_key_expiry_ms().or(self.get_key_expiry_ms());
        match (&mut *self, next) {
            (Self::String(_), _) | (_, Self::String(_)) => panic!("a string is not paged"),
            (Self::KeyExpiry(_), _) => *self = next.clone(),
            (Self::Value(_), Self::KeyExpiry(_)) => {}
            (Self::Value(patch), Self::Value(next)) => {
                patch.changes.extend_from_slice(&next.changes);
                patch.entry_count += next.entry_count;
                patch.new_length = next.new_length;
            }
        }
        if let Self::Value(patch) = self {
            patch.key_expiry_ms = key_expiry_ms;
        }
    }

    /// Changes the results of [`RecordRef::into_parts`].
    pub fn apply(&self, bytes: &mut [u8], paged_value: Option<&mut Arc<PagedValue>>) {
        self.apply_with(bytes, paged_value, PagedValue::apply_patch);
    }

    #[inline]
    fn apply_with(
        &self,
        bytes: &mut [u8],
        paged_value: Option<&mut Arc<PagedValue>>,
        patch_value: fn(&mut PagedValue, &PagedPatch),
    ) {
        match self {
            Self::Value(patch) => {
                patch_value(Arc::make_mut(paged_value.expect("the record is paged")), patch);
            }
            Self::String(changes) => {
                let value_offset = RecordRef::from_encoded(bytes).get_value_offset();
                patch_string(&mut bytes[value_offset..], 0, changes);
            }
            Self::KeyExpiry(_) => {}
        }
        if let Some(expiry_ms) = self.get_key_expiry_ms() {
            let record = RecordRef::from_encoded(bytes);
            assert!(record.get_expiry_ms().is_some(), "{record:?} has no expiry time");
            bytes[RECORD_HEADER_BYTES..][..8].copy_from_slice(&expiry_ms.to_le_bytes());
        }
    }
}

impl Record {
    /// Applies `patch`. It copies only the buffer or the pages that it changes, if they are shared.
    pub fn apply_patch(self, patch: &RecordPatch) -> Self {
        self.apply_with(patch, PagedValue::apply_patch)
    }

    /// Is [`Self::apply_patch`] by [`PagedValue::preview_patch`].
    pub fn preview_patch(self, patch: &RecordPatch) -> Self {
        self.apply_with(patch, PagedValue::preview_patch)
    }

    fn apply_with(
        mut self,
        patch: &RecordPatch,
        patch_value: fn(&mut PagedValue, &PagedPatch),
    ) -> Self {
        if matches!(patch, RecordPatch::Value(patch) if patch.key_expiry_ms.is_none()) {
            patch.apply_with(&mut [], self.paged_value.as_mut(), patch_value);
            return self;
        }
        let mut bytes = Vec::from(self.bytes);
        patch.apply_with(&mut bytes, self.paged_value.as_mut(), patch_value);
        Self::from_parts(bytes.into(), self.paged_value)
    }
}
