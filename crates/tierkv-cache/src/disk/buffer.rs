//! Page-aligned memory for direct I/O.

use std::cell::RefCell;
use std::mem::MaybeUninit;
use std::ops::Deref;

use super::PAGE_BYTES;

#[repr(C, align(4096))]
struct Page([u8; PAGE_BYTES]);

/// Enough for the reads that one thread has in flight.
const MAX_SPARE_BUFFER_COUNT: usize = 128;

type Pages = Box<[MaybeUninit<Page>]>;

thread_local! {
    /// Dropped allocations of one and of two pages. An aligned allocation takes the allocator's slow path.
    static SPARE_PAGES: RefCell<[Vec<Pages>; 2]> = const { RefCell::new([Vec::new(), Vec::new()]) };
}

/// A page-aligned allocation, of which a prefix is initialized.
pub struct PageBuffer {
    pages: Pages,
    length: usize,
}

impl PageBuffer {
    /// Returns an empty buffer with room for `page_count` pages.
    pub fn with_capacity(page_count: usize) -> Self {
        let spare =
            SPARE_PAGES.with_borrow_mut(|lists| lists.get_mut(page_count.wrapping_sub(1))?.pop());
        Self { pages: spare.unwrap_or_else(|| Box::new_uninit_slice(page_count)), length: 0 }
    }

    /// Copies `bytes` and pads them with zeros to whole pages.
    pub fn from_padded(bytes: &[u8]) -> Self {
        let mut buffer = Self::with_capacity(bytes.len().div_ceil(PAGE_BYTES));
        let (head, padding) = buffer.get_spare_capacity().split_at_mut(bytes.len());
        head.write_copy_of_slice(bytes);
        padding.fill(MaybeUninit::new(0));
        buffer.length = size_of_val(&*buffer.pages);
        buffer
    }

    /// Panics if `bytes` exceed the spare capacity.
    pub fn extend_from_slice(&mut self, bytes: &[u8]) {
        self.get_spare_capacity()[..bytes.len()].write_copy_of_slice(bytes);
        self.length += bytes.len();
    }

    pub(super) fn get_spare_capacity(&mut self) -> &mut [MaybeUninit<u8>] {
        let capacity = size_of_val(&*self.pages);
        // SAFETY: The allocation has `capacity` bytes, and `MaybeUninit<u8>` allows any content.
        let bytes =
            unsafe { std::slice::from_raw_parts_mut(self.pages.as_mut_ptr().cast(), capacity) };
        &mut bytes[self.length..]
    }

    /// # Safety
    /// The first `byte_count` bytes of the spare capacity are initialized.
    pub(super) unsafe fn advance(&mut self, byte_count: usize) {
        self.length += byte_count;
    }
}

impl Deref for PageBuffer {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        // SAFETY: The first `length` bytes are initialized.
        unsafe { std::slice::from_raw_parts(self.pages.as_ptr().cast(), self.length) }
    }
}

impl Drop for PageBuffer {
    fn drop(&mut self) {
        // The list is already destroyed if the thread is exiting.
        let _ = SPARE_PAGES.try_with(|spare_pages| {
            if let Some(list) = spare_pages.borrow_mut().get_mut(self.pages.len().wrapping_sub(1))
                && list.len() < MAX_SPARE_BUFFER_COUNT
            {
                list.push(std::mem::take(&mut self.pages));
            }
        });
    }
}
