//! The record of one key in a transaction, with the patches that have not been applied to it.

use bytes::Bytes;
use tierkv_cache::OwnedRow;
use tierkv_format::record::RecordPatch;
use tierkv_format::{Expiry, Record, RecordRef};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};

/// A preview becomes slower with each changed entry, so beyond this the pages are copied instead.
const MAX_PREVIEWED_ENTRY_COUNT: usize = 16;

pub(in crate::write) enum Content {
    Record(Record),
    /// A written record, in the allocation that the row index will hold.
    Row(OwnedRow),
    /// The patch waits until the batch can give up its reference to the record's buffer.
    Patched(Record, RecordPatch),
    Previewed(Box<Preview>),
}

/// A paged record that the transaction reads between its patches. They still wait, and so copy no page.
pub(in crate::write) struct Preview {
    base: Record,
    /// All patches of `base`, joined.
    patch: RecordPatch,
    /// The result of the patches before `last_patch`.
    record: Record,
    last_patch: Option<RecordPatch>,
}

impl Preview {
    /// Returns the base and the patch, and frees the version that shares their pages.
    pub fn into_patched(self) -> (Record, RecordPatch) {
        (self.base, self.patch)
    }
}

impl Content {
    /// Returns the record as of the last call of [`Self::share_record`].
    #[inline]
    pub(super) fn view(&self) -> RecordRef<'_> {
        match self {
            Self::Record(record) | Self::Patched(record, _) => record.view(),
            Self::Row(row) => row.get_record(),
            Self::Previewed(preview) => preview.record.view(),
        }
    }

    /// Returns the patch that [`Self::view`] lacks.
    #[inline]
    pub(super) fn get_last_patch(&self) -> Option<&RecordPatch> {
        match self {
            Self::Record(_) | Self::Row(_) => None,
            Self::Patched(_, patch) => Some(patch),
            Self::Previewed(preview) => preview.last_patch.as_ref(),
        }
    }

    /// Returns all patches that still wait.
    #[inline]
    pub(super) fn get_joined_patch(&self) -> Option<&RecordPatch> {
        match self {
            Self::Previewed(preview) => Some(&preview.patch),
            _ => self.get_last_patch(),
        }
    }

    #[inline]
    pub(super) fn get_length(&self) -> usize {
        match self.get_last_patch() {
            Some(patch) => patch.get_record_length(self.view()),
            None => self.view().get_length(),
        }
    }

    pub(super) fn get_expiry(&self) -> Expiry {
        let expiry = self.view().get_expiry();
        let key_ms = self.get_last_patch().and_then(RecordPatch::get_key_expiry_ms);
        Expiry { key_ms: key_ms.or(expiry.key_ms), ..expiry }
    }

    /// Leaves an invalid record behind.
    #[inline]
    fn take_content(&mut self) -> Self {
        std::mem::replace(self, Self::Record(Record::from_encoded(Bytes::new())))
    }

    #[inline]
    fn into_record(self) -> Record {
        let (record, patch) = match self {
            Self::Record(record) => return record,
            Self::Row(row) => return row.into_record(),
            Self::Patched(record, patch) => (record, patch),
            Self::Previewed(preview) => preview.into_patched(),
        };
        record.apply_patch(&patch)
    }

    /// Returns the record that the batch will store, and leaves the patches waiting.
    pub(super) fn copy_result(&self) -> Record {
        let (base, patch) = match self {
            Self::Record(_) | Self::Row(_) => return self.view().to_record(),
            Self::Patched(base, patch) => (base, patch),
            Self::Previewed(_) if is_bug_planted("journal_omits_last_patch") => {
                return self.view().to_record();
            }
            Self::Previewed(preview) => (&preview.base, &preview.patch),
        };
        base.view().to_record().apply_patch(patch)
    }

    /// Is [`Self::copy_result`], unless that or the record before its patches exceeds `max_bytes`.
    pub(super) fn copy_small_result(&self, max_bytes: usize) -> Option<Record> {
        let base_bytes = match self {
            Self::Record(_) | Self::Row(_) => self.view().get_length(),
            Self::Patched(base, _) => base.view().get_length(),
            Self::Previewed(preview) => preview.base.view().get_length(),
        };
        (base_bytes <= max_bytes)
            .then(|| self.copy_result())
            .filter(|record| record.get_length() <= max_bytes)
    }

    /// Applies all patches, and returns the record.
    #[inline]
    pub(super) fn share_patched_record(&mut self) -> Record {
        let record = self.take_content().into_record();
        *self = Self::Record(record.clone());
        record
    }

    /// Returns the record with all its changes. If `is_patch_of_input`, that may be a preview.
    #[inline]
    pub(super) fn share_record(&mut self, is_patch_of_input: bool) -> Record {
        match self {
            Self::Record(record) => record.clone(),
            Self::Patched(record, patch)
                if is_patch_of_input
                    && record.view().get_paged_value().is_some()
                    && patch.get_entry_count() <= MAX_PREVIEWED_ENTRY_COUNT =>
            {
                self.update_preview()
            }
            Self::Previewed(preview)
                if preview.patch.get_entry_count() <= MAX_PREVIEWED_ENTRY_COUNT =>
            {
                self.update_preview()
            }
            _ => self.share_patched_record(),
        }
    }

    fn update_preview(&mut self) -> Record {
        record_probe("engine.patch_previewed");
        let mut preview = match self.take_content() {
            Self::Patched(base, patch) => {
                let record = base.clone().preview_patch(&patch);
                Box::new(Preview { base, patch, record, last_patch: None })
            }
            Self::Previewed(preview) => preview,
            Self::Record(_) | Self::Row(_) => unreachable!("the content has a patch"),
        };
        if let Some(patch) = preview.last_patch.take() {
            preview.record = preview.record.preview_patch(&patch);
        }
        let record = preview.record.clone();
        *self = Self::Previewed(preview);
        record
    }

    /// Adds `patch`. Returns whether it has joined the earlier patches, which then still wait too.
    pub(super) fn add_patch(&mut self, patch: RecordPatch) -> bool {
        if let Self::Previewed(preview) = self
            && preview.last_patch.is_none()
        {
            if !is_bug_planted("preview_loses_patch") {
                preview.patch.append_patch(&patch);
            }
            preview.last_patch = Some(patch);
            return true;
        }
        *self = Self::Patched(self.take_content().into_record(), patch);
        false
    }
}
