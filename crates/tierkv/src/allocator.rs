//! The global allocator: mimalloc behind a last-in, first-out cache on each event loop.
//!
//! mimalloc hands out all free blocks of a page before it reuses one that was just freed. Among
//! cached rows those blocks are scattered, so each temporary buffer would cost a cache miss.
//! See `journal/event-loops.md`.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;

use mimalloc::MiMalloc;

/// The size difference of adjacent classes, and the alignment of their blocks.
const CLASS_STEP_BYTES: usize = 16;
const CLASS_COUNT: usize = 64;
/// The most memory that one thread caches in one class.
const MAX_CLASS_BYTES: usize = 8 << 10;

struct FreeList {
    /// Null, or an unused block of this class whose first word is the next such pointer.
    head: Cell<*mut u8>,
    free_capacity: Cell<usize>,
}

thread_local! {
    static FREE_LISTS: [FreeList; CLASS_COUNT] = const {
        [const { FreeList { head: Cell::new(ptr::null_mut()), free_capacity: Cell::new(0) } }; CLASS_COUNT]
    };
}

/// Enables the cache of the calling thread. Its blocks leak if the thread ends.
pub fn enable_thread_cache() {
    FREE_LISTS.with(|lists| {
        for (class, list) in lists.iter().enumerate() {
            list.free_capacity.set(MAX_CLASS_BYTES / get_class_layout(class).size());
        }
    });
}

#[inline]
fn find_class(layout: Layout) -> Option<usize> {
    let class = layout.size().wrapping_sub(1) / CLASS_STEP_BYTES;
    (class < CLASS_COUNT && layout.align() <= CLASS_STEP_BYTES).then_some(class)
}

#[inline]
fn get_class_layout(class: usize) -> Layout {
    Layout::from_size_align((class + 1) * CLASS_STEP_BYTES, CLASS_STEP_BYTES)
        .expect("class is below CLASS_COUNT")
}

/// Returns the layout with which mimalloc allocates the block for `layout`.
#[inline]
fn get_block_layout(layout: Layout) -> Layout {
    find_class(layout).map_or(layout, get_class_layout)
}

pub struct CachingAllocator;

// SAFETY: Every block comes from mimalloc with `get_block_layout`, which is the same for all layouts
// of a class and satisfies each. A block is in at most one list, and only while it is deallocated.
unsafe impl GlobalAlloc for CachingAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let cached_block = FREE_LISTS.with(|lists| {
            let list = &lists[find_class(layout)?];
            let block = Some(list.head.get()).filter(|block| !block.is_null())?;
            // SAFETY: `dealloc` wrote the next pointer there.
            list.head.set(unsafe { block.cast::<*mut u8>().read() });
            list.free_capacity.set(list.free_capacity.get() + 1);
            Some(block)
        });
        // SAFETY: The size is at least that of `layout`, which is not zero.
        cached_block.unwrap_or_else(|| unsafe { MiMalloc.alloc(get_block_layout(layout)) })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        FREE_LISTS.with(|lists| match find_class(layout).map(|class| &lists[class]) {
            Some(list) if list.free_capacity.get() > 0 => {
                list.free_capacity.set(list.free_capacity.get() - 1);
                // SAFETY: The caller gives up the block, whose size and alignment are at least 16.
                unsafe { block.cast::<*mut u8>().write(list.head.replace(block)) }
            }
            // SAFETY: mimalloc allocated the block with this layout.
            _ => unsafe { MiMalloc.dealloc(block, get_block_layout(layout)) },
        });
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: The size is at least that of `layout`, which is not zero.
        unsafe { MiMalloc.alloc_zeroed(get_block_layout(layout)) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: The caller guarantees that `block` has `layout`, and that the new layout is valid.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            if find_class(new_layout).is_none() {
                return MiMalloc.realloc(block, get_block_layout(layout), new_size);
            } else if find_class(new_layout) == find_class(layout) {
                return block;
            }
            let new_block = self.alloc(new_layout);
            if !new_block.is_null() {
                ptr::copy_nonoverlapping(block, new_block, layout.size().min(new_size));
                self.dealloc(block, layout);
            }
            new_block
        }
    }
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;

    use super::*;

    #[test]
    fn freed_block_is_reused_by_its_class_and_resizing_keeps_the_content() {
        enable_thread_cache();
        let [first_address, second_address] = [97, 112].map(|size| {
            let buffer = black_box(Vec::<u8>::with_capacity(size));
            buffer.as_ptr().addr()
        });
        assert_eq!(black_box(first_address), black_box(second_address));

        let mut buffers = vec![Vec::new(); 200];
        for round in 0..200 {
            for (index, buffer) in buffers.iter_mut().enumerate() {
                buffer.resize((index * 7919 + round * round * 31) % 1300, index as u8);
                buffer.shrink_to_fit();
                assert!(buffer.iter().all(|byte| *byte == index as u8));
            }
        }
    }
}
