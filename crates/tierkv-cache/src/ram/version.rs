//! One version of a row: a single reference-counted allocation with a header and an encoded record.
//! The pointer to a paged value follows the record.
//!
//! [`OwnedRow`] is the only pointer to its version, [`SharedRow`] holds one reference, and [`Row`] is
//! borrowed.

use std::marker::PhantomData;
use std::mem::ManuallyDrop;
use std::ptr::{self, NonNull};
use std::sync::Arc;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed};

use bytes::Bytes;
use tierkv_format::paged::PagedValue;
use tierkv_format::record::{RecordHeader, RecordPatch};
use tierkv_format::{Expiry, Key, Record, RecordKind, RecordRef};

use super::block_pool::{allocate_block, free_block};
use super::prefetch::{CACHE_LINE_BYTES, prefetch_line};
use super::sync::AtomicU32;

/// Copying a longer record costs more than sharing it.
const MAX_COPIED_BYTES: usize = 256;
/// The length of a previous version is unknown until it is loaded, so this much is prefetched.
const PREVIOUS_LINE_COUNT: usize = 4;
/// Set in [`Header::label`] if `previous` holds a reference.
const HAS_ORIGINAL: u32 = 1;
const IS_PAGED: u32 = 2;
const LABEL_SHIFT: u32 = 2;

#[repr(C, align(8))]
struct Header {
    /// The version that this one replaced. It dangles once the table has released that version.
    previous: Option<Link>,
    batch: u64,
    reference_count: AtomicU32,
    record_length: u32,
    /// Debug builds set it to zero before they free the version.
    allocated_bytes: u32,
    /// The writer's label, shifted left by [`LABEL_SHIFT`], and two flags.
    label: u32,
}

/// A pointer that keeps nothing alive.
#[derive(Clone, Copy)]
pub(super) struct Link(NonNull<Header>);

impl Link {
    #[inline]
    pub fn from_address(address: usize) -> Option<Self> {
        NonNull::new(ptr::with_exposed_provenance_mut(address)).map(Self)
    }

    #[inline]
    fn get_address(self) -> usize {
        self.0.as_ptr().expose_provenance()
    }

    #[inline]
    fn get_record_pointer(self) -> *mut u8 {
        self.0.as_ptr().wrapping_add(1).cast()
    }

    /// Returns the aligned address after a record of `record_length` bytes.
    #[inline]
    fn get_paged_pointer(self, record_length: usize) -> *mut Arc<PagedValue> {
        self.get_record_pointer().wrapping_add(record_length.next_multiple_of(8)).cast()
    }

    /// Returns the newest version of this chain whose batch is at most `batch`. It reads only
    /// `batch` and `previous` of the later versions, which a patch does not write.
    ///
    /// # Safety
    /// Those versions are allocated during `'a`, and the result is not patched during `'a`.
    #[inline]
    pub unsafe fn find_version<'a>(mut self, batch: u64) -> Option<Row<'a>> {
        loop {
            let header = self.0.as_ptr();
            // SAFETY: The caller guarantees it.
            unsafe {
                debug_assert!((*header).allocated_bytes != 0, "a freed version was read");
                if (*header).batch <= batch {
                    return Some(self.borrow());
                }
                self = (*header).previous?;
            }
        }
    }

    /// Starts loading the previous version, if a reader at `batch` will need it.
    ///
    /// # Safety
    /// This version is allocated.
    #[inline]
    pub unsafe fn prefetch_previous(self, batch: u64) {
        let header = self.0.as_ptr();
        // SAFETY: The caller guarantees it, and a patch writes neither field.
        let (own_batch, previous) = unsafe { ((*header).batch, (*header).previous) };
        let link =
            std::hint::select_unpredictable(own_batch > batch, previous.unwrap_or(self), self);
        (0..PREVIOUS_LINE_COUNT)
            .for_each(|index| prefetch_line(link.get_address() + index * CACHE_LINE_BYTES));
    }

    /// # Safety
    /// The version is neither freed nor patched during `'a`.
    #[inline]
    pub unsafe fn borrow<'a>(self) -> Row<'a> {
        Row(self, PhantomData)
    }

    /// # Safety
    /// The caller gives up the reference that [`OwnedRow::into_address`] returned.
    pub unsafe fn take_reference(self) -> SharedRow {
        SharedRow(self)
    }

    /// Applies `patch` in place. Returns false if the version is shared.
    ///
    /// # Safety
    /// The caller holds a reference, and no [`Row`] of this version exists.
    pub unsafe fn try_patch(self, patch: &RecordPatch) -> bool {
        // SAFETY: The caller's reference keeps the version allocated.
        let is_unique = unsafe { self.borrow() }.get_header().reference_count.load(Acquire) == 1;
        if is_unique {
            ManuallyDrop::new(OwnedRow(SharedRow(self))).apply_patch(patch);
        }
        is_unique
    }
}

/// A version that is allocated and immutable during `'a`.
#[derive(Clone, Copy)]
pub struct Row<'a>(Link, PhantomData<&'a [u8]>);

impl<'a> Row<'a> {
    #[inline]
    fn get_header(self) -> &'a Header {
        // SAFETY: This is the invariant of the type.
        let header = unsafe { self.0.0.as_ref() };
        debug_assert!(header.allocated_bytes != 0, "a freed version was read");
        header
    }

    #[inline]
    pub fn get_record(self) -> RecordRef<'a> {
        let header = self.get_header();
        let length = header.record_length as usize;
        // SAFETY: `record_length` initialized bytes follow the header. If the flag is set, an
        // initialized pointer follows them.
        unsafe {
            RecordRef::from_parts(
                std::slice::from_raw_parts(self.0.get_record_pointer(), length),
                (header.label & IS_PAGED != 0).then(|| &*self.0.get_paged_pointer(length)),
            )
        }
    }

    /// Returns the batch that wrote this version, or the flushed batch at which it was loaded.
    #[inline]
    pub fn get_batch(self) -> u64 {
        self.get_header().batch
    }

    /// Returns the value of [`OwnedRow::set_label`].
    #[inline]
    pub fn get_label(self) -> usize {
        self.get_header().label as usize >> LABEL_SHIFT
    }

    /// Returns the version as it was written, if this one is a copy without its expired data.
    #[inline]
    pub fn get_original(self) -> Option<Self> {
        let header = self.get_header();
        // SAFETY: This version holds a reference to the original, which is published.
        header
            .previous
            .filter(|_| header.label & HAS_ORIGINAL != 0)
            .map(|link| unsafe { link.borrow() })
    }

    /// Returns the heap memory that this version retains.
    #[inline]
    pub fn get_charged_bytes(self) -> usize {
        let get_bytes = |row: Self| {
            let paged_value = row.get_record().get_paged_value();
            row.get_header().allocated_bytes as usize
                + paged_value.map_or(0, |value| value.get_memory_bytes())
        };
        get_bytes(self) + self.get_original().map_or(0, get_bytes)
    }

    /// Returns the part of [`Self::get_charged_bytes`] that `successor` does not retain.
    #[inline]
    pub(super) fn get_exclusive_bytes(self, successor: Row<'_>) -> usize {
        let mut byte_count = self.get_charged_bytes();
        if let Some(value) = self.get_record().get_paged_value()
            && let Some(next_value) = successor.get_record().get_paged_value()
        {
            byte_count -= value.get_memory_bytes() - value.get_exclusive_bytes(next_value);
        }
        byte_count
    }

    #[inline]
    pub fn share(self) -> SharedRow {
        if self.get_header().reference_count.fetch_add(1, Relaxed) > u32::MAX / 2 {
            std::process::abort();
        }
        SharedRow(self.0)
    }

    /// Copies a short record, and shares a long one.
    pub fn to_record(self) -> Record {
        match self.get_record() {
            record if record.get_length() <= MAX_COPIED_BYTES => record.to_record(),
            _ => self.share().into_record(),
        }
    }
}

/// A reference to an immutable version.
pub struct SharedRow(Link);

// SAFETY: The version is immutable while it is shared, and its reference count is atomic.
unsafe impl Send for SharedRow {}
// SAFETY: As for `Send`.
unsafe impl Sync for SharedRow {}

impl SharedRow {
    #[inline]
    pub fn view(&self) -> Row<'_> {
        // SAFETY: This reference keeps the version allocated, and prevents a patch by another holder.
        unsafe { self.0.borrow() }
    }

    #[inline]
    pub fn into_record(self) -> Record {
        struct Owner(SharedRow);
        impl AsRef<[u8]> for Owner {
            #[inline]
            fn as_ref(&self) -> &[u8] {
                self.0.view().get_record().into_parts().0
            }
        }
        let paged_value = self.view().get_record().get_paged_value().cloned();
        Record::from_parts(Bytes::from_owner(Owner(self)), paged_value)
    }

    #[inline]
    pub fn prefetch(&self) {
        prefetch_line(self.0.get_address());
    }
}

/// The record must not be paged.
impl AsRef<[u8]> for SharedRow {
    #[inline]
    fn as_ref(&self) -> &[u8] {
        self.view().get_record().as_bytes()
    }
}

impl Drop for SharedRow {
    #[inline]
    fn drop(&mut self) {
        let pointer = self.0.0.as_ptr();
        // SAFETY: This reference keeps the version allocated until the decrement. After the last
        // one, no other pointer is used again, and `allocated_bytes` gives the layout.
        unsafe {
            let count = &(*pointer).reference_count;
            if count.load(Acquire) != 1 && count.fetch_sub(1, AcqRel) != 1 {
                return;
            }
            let Header { previous, allocated_bytes, label, record_length, .. } = pointer.read();
            if label & IS_PAGED != 0 {
                self.0.get_paged_pointer(record_length as usize).drop_in_place();
            }
            let _original = previous.filter(|_| label & HAS_ORIGINAL != 0).map(Self);
            if cfg!(debug_assertions) {
                (&raw mut (*pointer).allocated_bytes).write_volatile(0);
            }
            free_block(self.0.0.cast(), allocated_bytes as usize);
        }
    }
}

/// A version that is in no index yet.
pub struct OwnedRow(SharedRow);

impl OwnedRow {
    /// `parts` form the bytes of a record.
    #[inline]
    fn allocate<const COUNT: usize>(
        parts: [&[u8]; COUNT],
        paged_value: Option<Arc<PagedValue>>,
    ) -> Self {
        let record_length: usize = parts.iter().map(|part| part.len()).sum();
        let content_bytes = match paged_value {
            Some(_) => record_length.next_multiple_of(8) + size_of::<Arc<PagedValue>>(),
            None => record_length,
        };
        let (pointer, allocated_bytes) = allocate_block(size_of::<Header>() + content_bytes);
        let header = Header {
            previous: None,
            batch: 0,
            reference_count: AtomicU32::new(1),
            record_length: record_length as u32,
            allocated_bytes: allocated_bytes.try_into().expect("a version is below 4 GiB"),
            label: if paged_value.is_some() { IS_PAGED } else { 0 },
        };
        // SAFETY: The block is aligned, and has room for the header, all parts and the pointer.
        unsafe {
            let link = Link(pointer.cast());
            link.0.write(header);
            let mut target = link.get_record_pointer();
            for part in parts {
                ptr::copy_nonoverlapping(part.as_ptr(), target, part.len());
                target = target.add(part.len());
            }
            if let Some(value) = paged_value {
                link.get_paged_pointer(record_length).write(value);
            }
            Self(SharedRow(link))
        }
    }

    /// Takes the arguments of [`Record::new`].
    #[inline]
    pub fn new(key: Key<'_>, kind: RecordKind, expiry: Expiry, value: &[u8]) -> Self {
        let header = RecordHeader::new(key, kind, expiry, value.len());
        Self::allocate([header.as_bytes(), key.bytes, value], None)
    }

    /// Takes the arguments of [`Record::new_paged`].
    pub fn new_paged(key: Key<'_>, expiry: Expiry, value: Arc<PagedValue>) -> Self {
        let header = RecordHeader::new(key, value.get_kind(), expiry, 0);
        Self::allocate([header.as_bytes(), key.bytes], Some(value))
    }

    #[inline]
    pub fn from_record(record: RecordRef<'_>) -> Self {
        let (bytes, paged_value) = record.into_parts();
        Self::allocate([bytes], paged_value.cloned())
    }

    pub fn from_patched_record(record: Record, patch: &RecordPatch) -> Self {
        let mut row = Self::from_record(record.view());
        // The patch copies no page that only `record` used.
        drop(record);
        row.apply_patch(patch);
        row
    }

    fn apply_patch(&mut self, patch: &RecordPatch) {
        let (link, header) = (self.0.0, self.0.view().get_header());
        let (length, is_paged) = (header.record_length as usize, header.label & IS_PAGED != 0);
        // SAFETY: No other pointer reads the record or the pointer after it, and both are initialized.
        unsafe {
            patch.apply(
                std::slice::from_raw_parts_mut(link.get_record_pointer(), length),
                is_paged.then(|| &mut *link.get_paged_pointer(length)),
            );
        }
    }

    #[inline]
    pub fn get_record(&self) -> RecordRef<'_> {
        self.0.view().get_record()
    }

    pub fn into_record(self) -> Record {
        self.0.into_record()
    }

    #[inline]
    fn get_header_mut(&mut self) -> &mut Header {
        // SAFETY: This is the only pointer to the version.
        unsafe { self.0.0.0.as_mut() }
    }

    /// Stores a number below 2^30 for the writer.
    #[inline]
    pub fn set_label(&mut self, label: usize) {
        let (header, label) = (self.get_header_mut(), u32::try_from(label << LABEL_SHIFT));
        header.label = header.label & IS_PAGED | label.expect("a label is below 2^30");
    }

    /// Links `previous` without keeping it alive.
    #[inline]
    pub(super) fn set_previous(&mut self, previous: Option<Row<'_>>) {
        let header = self.get_header_mut();
        (header.previous, header.label) = (previous.map(|row| row.0), header.label & !HAS_ORIGINAL);
    }

    pub(super) fn set_original(&mut self, original: SharedRow) {
        let header = self.get_header_mut();
        (header.previous, header.label) =
            (Some(ManuallyDrop::new(original).0), header.label & IS_PAGED | HAS_ORIGINAL);
    }

    /// Returns an 8-byte aligned address that holds one reference.
    #[inline]
    pub(super) fn into_address(mut self, batch: u64) -> usize {
        self.get_header_mut().batch = batch;
        ManuallyDrop::new(self).0.0.get_address()
    }
}
