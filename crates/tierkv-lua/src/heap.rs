//! The memory of one thread's interpreter: a mapping at a fixed address, which can be saved and restored.

use std::cell::Cell;
use std::ptr;
use std::rc::Rc;

use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous, munmap};

pub(crate) const MAX_HEAP_BYTES: usize = 64 << 20;
/// The pages beyond this offset return to the kernel after each call.
pub(crate) const RESIDENT_BYTES: usize = 1 << 20;
const ALIGNMENT_BYTES: usize = 8;
/// Up to this size, each multiple of the alignment is a size class. Above it, each doubling has four.
const MAX_SMALL_BYTES: usize = 128;
const CLASS_COUNT: usize = get_size_class(MAX_HEAP_BYTES).0 + 1;

/// Returns the index and the block size of the class of `size`, which is not 0.
#[inline]
const fn get_size_class(size: usize) -> (usize, usize) {
    if size <= MAX_SMALL_BYTES {
        return ((size - 1) / ALIGNMENT_BYTES, size.next_multiple_of(ALIGNMENT_BYTES));
    }
    let exponent = (size - 1).ilog2();
    let quarter_count = (size - 1) >> (exponent - 2);
    let first_index =
        MAX_SMALL_BYTES / ALIGNMENT_BYTES + 4 * (exponent - MAX_SMALL_BYTES.ilog2()) as usize;
    (first_index + quarter_count - 4, (quarter_count + 1) << (exponent - 2))
}

/// A bump allocator with one free list for each size class.
pub(crate) struct Heap {
    base: *mut u8,
    used_bytes: Cell<usize>,
    /// The offset of each list's first block, or 0. A free block starts with the offset of the next.
    free_offsets: Cell<[u32; CLASS_COUNT]>,
}

impl Heap {
    pub fn new() -> rustix::io::Result<Self> {
        let (access, flags) =
            (ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE | MapFlags::NORESERVE);
        // SAFETY: the kernel chooses the address, and the advice covers only the new mapping.
        let base = unsafe {
            let base = mmap_anonymous(ptr::null_mut(), MAX_HEAP_BYTES, access, flags)?;
            let _ = madvise(base, MAX_HEAP_BYTES, Advice::LinuxNoHugepage);
            base.cast()
        };
        Ok(Self { base, used_bytes: ALIGNMENT_BYTES.into(), free_offsets: [0; CLASS_COUNT].into() })
    }

    #[inline]
    pub fn get_used_bytes(&self) -> usize {
        self.used_bytes.get()
    }

    /// Returns a copy of all blocks.
    pub fn save_image(&self) -> Rc<[u8]> {
        // SAFETY: an anonymous mapping is initialized, and `used_bytes` is within it.
        unsafe { std::slice::from_raw_parts(self.base, self.used_bytes.get()) }.into()
    }

    /// Fills this heap, which is empty, with the result of its [`Self::save_image`].
    pub fn restore_image(&self, image: &[u8]) {
        assert!(image.len() <= MAX_HEAP_BYTES && self.used_bytes.get() == ALIGNMENT_BYTES);
        // SAFETY: the mapping has room for the image, and no block is in use.
        unsafe { self.base.copy_from_nonoverlapping(image.as_ptr(), image.len()) };
        self.used_bytes.set(image.len());
    }

    pub fn free_all_blocks(&self) {
        self.free_offsets.set([0; CLASS_COUNT]);
        if self.used_bytes.replace(ALIGNMENT_BYTES) > RESIDENT_BYTES {
            let length = MAX_HEAP_BYTES - RESIDENT_BYTES;
            // SAFETY: the range is the end of the mapping. After a failure its pages only stay resident.
            let _ = unsafe {
                madvise(self.base.add(RESIDENT_BYTES).cast(), length, Advice::LinuxDontNeed)
            };
        }
    }

    /// Implements `lua_Alloc`. Returns null if `new_size` is 0, or if the heap is full.
    ///
    /// # Safety
    /// `block` is null, or a live block of this heap that was requested with `old_size`.
    #[inline]
    pub unsafe fn resize_block(&self, block: *mut u8, old_size: usize, new_size: usize) -> *mut u8 {
        if new_size > MAX_HEAP_BYTES {
            return ptr::null_mut();
        }
        let free_offsets = self.free_offsets.as_array_of_cells();
        let old_index = (!block.is_null()).then(|| get_size_class(old_size).0);
        let mut new_block = ptr::null_mut();
        // SAFETY: each offset is that of an aligned block of its class within the mapping.
        unsafe {
            if new_size > 0 {
                let (index, block_bytes) = get_size_class(new_size);
                if old_index == Some(index) {
                    return block;
                } else if let offset @ 1.. = free_offsets[index].get() {
                    new_block = self.base.add(offset as usize);
                    free_offsets[index].set(new_block.cast::<u32>().read());
                } else if self.used_bytes.get() + block_bytes <= MAX_HEAP_BYTES {
                    new_block = self.base.add(self.used_bytes.get());
                    self.used_bytes.update(|used_bytes| used_bytes + block_bytes);
                } else {
                    return ptr::null_mut();
                }
            }
            if let Some(index) = old_index {
                if new_size > 0 {
                    new_block.copy_from_nonoverlapping(block, old_size.min(new_size));
                }
                let offset = block.offset_from_unsigned(self.base) as u32;
                block.cast::<u32>().write(free_offsets[index].replace(offset));
            }
        }
        new_block
    }
}

impl Drop for Heap {
    fn drop(&mut self) {
        // SAFETY: this is the mapping that `new` created.
        let _ = unsafe { munmap(self.base.cast(), MAX_HEAP_BYTES) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_size_class_has_one_aligned_block_size_that_holds_its_requests() {
        let mut previous = (0, ALIGNMENT_BYTES);
        for size in (1..100_000).chain((100_000..=MAX_HEAP_BYTES).step_by(32)) {
            let (index, block_bytes) = get_size_class(size);
            assert!(block_bytes >= size && block_bytes.is_multiple_of(ALIGNMENT_BYTES), "{size}");
            assert!((index, block_bytes) == previous || index == previous.0 + 1, "{size}");
            previous = (index, block_bytes);
        }
        assert_eq!(previous, (CLASS_COUNT - 1, MAX_HEAP_BYTES));
    }
}
