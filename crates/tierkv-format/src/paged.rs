//! The form in RAM of a large collection or hash that is being changed. See `journal/collections.md`.
//!
//! Its versions share all unchanged pages, so a change costs in proportion to its own size. It is
//! never stored: a log or a table gets the result of [`PagedValue::append_encoded`].

mod member_index;
mod node;
mod overlay;
mod tree;

use std::future::ready;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Waker};

pub(crate) use self::member_index::{IndexEntry, MemberIndex};
pub use self::node::Entry;
pub(crate) use self::tree::{Cursor, PageTree};
use crate::error::FormatError;
use crate::hash::pages::FieldExpiries;
use crate::record::{Expiry, Record, RecordKind, RecordPatch, RecordRef};
use crate::{collection, hash};

/// A node limits the memory of the changing hashes and collections that have this many bytes.
pub const MIN_LARGE_VALUE_BYTES: usize = 128 << 10;
/// The memory of a page for each of its entries, beyond that of an encoded entry.
const ENTRY_OVERHEAD_BYTES: usize = 14;

/// Returns the memory of the hash or collection `record` once it is paged, or 0 for another kind.
pub fn estimate_paged_bytes(record: RecordRef<'_>) -> usize {
    let entry_count = match (record.get_paged_value(), record.get_kind()) {
        (Some(value), _) => return value.get_memory_bytes(),
        (None, RecordKind::Hash) => {
            hash::HashView::from_record(record).map(|view| view.get_field_count())
        }
        (None, kind) if kind.is_collection() => {
            collection::CollectionView::from_record(record).map(|view| view.get_member_count())
        }
        _ => return 0,
    };
    record.get_length() / 8 * 9 + entry_count.unwrap_or(0) * ENTRY_OVERHEAD_BYTES
}

/// A value whose order and member index were checked when it was built.
#[derive(Clone)]
pub struct PagedValue {
    pub(crate) kind: RecordKind,
    pub(crate) entries: PageTree,
    /// Only a sorted set has a member index and a seed.
    pub(crate) member_index: Option<MemberIndex>,
    pub(crate) seed: u32,
    /// Absent unless a field of a hash has had an expiry time.
    pub(crate) field_expiries: Option<Box<FieldExpiries>>,
    /// Shared by the versions that may share pages.
    lineage: Arc<()>,
}

impl PagedValue {
    pub(crate) fn new(kind: RecordKind, entries: PageTree) -> Self {
        Self {
            kind,
            entries,
            member_index: None,
            seed: 0,
            field_expiries: None,
            lineage: Arc::new(()),
        }
    }

    pub fn get_kind(&self) -> RecordKind {
        self.kind
    }

    pub fn get_encoded_length(&self) -> usize {
        match self.kind {
            RecordKind::Hash => hash::pages::get_encoded_length(self),
            _ => collection::Layout::from_paged(self).get_encoded_length(),
        }
    }

    pub fn get_earliest_field_ms(&self) -> Option<u64> {
        self.field_expiries.as_ref()?.get_earliest_ms()
    }

    /// Awaits `pause` with the byte count of each page, so that the caller can yield.
    pub(crate) async fn append_encoded<F: Future<Output = ()>>(
        &self,
        bytes: &mut Vec<u8>,
        pause: fn(usize) -> F,
    ) {
        bytes.reserve(self.get_encoded_length());
        let mut value = self.clone();
        value.fold_overlays();
        match self.kind {
            RecordKind::Hash => hash::pages::append_encoded(&value, bytes, pause).await,
            _ => collection::append_encoded(&value, bytes, pause).await,
        }
    }

    /// Returns a value that no longer depends on [`Self::preview_patch`], and so is read faster.
    pub fn into_folded(mut self: Arc<Self>) -> Arc<Self> {
        if self.entries.has_overlay() {
            Arc::make_mut(&mut self).fold_overlays();
        }
        self
    }

    #[inline]
    fn fold_overlays(&mut self) {
        self.entries.fold_overlay();
        self.member_index.iter_mut().for_each(MemberIndex::fold_overlay);
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        run_without_pause(self.append_encoded(&mut bytes, |_| ready(())));
        bytes
    }

    /// Returns the heap memory of all pages, shared or not.
    pub fn get_memory_bytes(&self) -> usize {
        2 * size_of::<Self>()
            + self.sum_trees(PageTree::get_memory_bytes)
            + self.member_index.as_ref().map_or(0, MemberIndex::get_memory_bytes)
    }

    #[inline]
    fn sum_trees(&self, measure: impl Fn(&PageTree) -> usize) -> usize {
        let expiries = self.field_expiries.as_ref();
        measure(&self.entries)
            + expiries.map_or(0, |trees| measure(&trees.by_index) + measure(&trees.by_time))
    }

    /// Returns the heap memory that this version does not share with `successor`.
    pub fn get_exclusive_bytes(&self, successor: &Self) -> usize {
        let sum_bytes = |value: &Self| {
            value.sum_trees(PageTree::get_unshared_bytes)
                + value.member_index.as_ref().map_or(0, MemberIndex::get_unshared_bytes)
        };
        let unshared_bytes = (sum_bytes(successor).checked_sub(sum_bytes(self)))
            .filter(|_| Arc::ptr_eq(&self.lineage, &successor.lineage));
        let byte_count = unshared_bytes.map_or(usize::MAX, |count| count + 2 * size_of::<Self>());
        byte_count.min(self.get_memory_bytes())
    }

    /// Applies the changes of an [`crate::edit::Edit`]. After an error the value must be dropped.
    pub(crate) fn apply_changes(&mut self, changes: &[u8]) -> Result<(), FormatError> {
        self.fold_overlays();
        self.apply_to_trees(changes)
    }

    #[inline]
    fn apply_to_trees(&mut self, changes: &[u8]) -> Result<(), FormatError> {
        match self.kind {
            RecordKind::Hash => hash::pages::apply_changes(self, changes),
            _ => collection::apply_to_pages(self, changes),
        }
    }

    /// # Panics
    /// If `patch` was created from another version.
    pub fn apply_patch(&mut self, patch: &PagedPatch) {
        self.fold_overlays();
        self.patch_trees(patch);
    }

    /// Like [`Self::apply_patch`], but copies no page. It suits a short-lived version with few changes.
    pub fn preview_patch(&mut self, patch: &PagedPatch) {
        self.entries.start_overlay();
        self.member_index.iter_mut().for_each(MemberIndex::start_overlay);
        self.patch_trees(patch);
    }

    fn patch_trees(&mut self, patch: &PagedPatch) {
        let length = self.apply_to_trees(&patch.changes).map(|()| self.get_encoded_length());
        assert_eq!(length, Ok(patch.new_length), "the patch is for another version");
    }
}

/// Runs an encoding whose pauses are all ready.
pub(crate) fn run_without_pause(encoding: impl Future<Output = ()>) {
    let poll = pin!(encoding).poll(&mut Context::from_waker(Waker::noop()));
    assert!(poll.is_ready(), "the encoding paused");
}

impl PartialEq for PagedValue {
    fn eq(&self, other: &Self) -> bool {
        self.kind == other.kind && self.encode() == other.encode()
    }
}

impl Eq for PagedValue {}

/// The difference between one version of a [`PagedValue`] and the next.
#[derive(Clone)]
pub struct PagedPatch {
    pub(crate) changes: Vec<u8>,
    /// The number of inserted and removed entries.
    pub(crate) entry_count: usize,
    /// The encoded length of the result.
    pub(crate) new_length: usize,
    /// The new expiry time of a key that already has one.
    pub(crate) key_expiry_ms: Option<u64>,
}

/// What an editor's changes make of a value.
pub enum ValueUpdate {
    /// No member or field remains.
    Removed,
    /// The encoded value would exceed [`crate::record::MAX_VALUE_BYTES`].
    TooLarge,
    Encoded {
        bytes: Vec<u8>,
        earliest_field_ms: Option<u64>,
    },
    Paged(Arc<PagedValue>),
    /// The source is paged. The patch copies no page that only one version uses.
    Patch(Box<PagedPatch>),
}

impl ValueUpdate {
    /// Returns the version that follows `base`, unless the value is removed or too large.
    pub(crate) fn into_record(self, base: RecordRef<'_>, expiry: Expiry) -> Option<Record> {
        let key = base.get_key();
        Some(match self {
            Self::Removed | Self::TooLarge => return None,
            Self::Encoded { bytes, .. } => Record::new(key, base.get_kind(), expiry, &bytes),
            Self::Paged(value) => Record::new_paged(key, expiry, value),
            Self::Patch(patch) => {
                base.copy_value(key, expiry).apply_patch(&RecordPatch::Value(patch))
            }
        })
    }

    /// `value` is a paged copy of the source.
    pub(crate) fn from_pages(mut value: PagedValue, changes: &[u8]) -> Result<Self, FormatError> {
        value.apply_changes(changes)?;
        let is_too_large = value.get_encoded_length() > crate::record::MAX_VALUE_BYTES;
        Ok(if is_too_large { Self::TooLarge } else { Self::Paged(value.into()) })
    }
}
