//! Per-thread pools of free blocks for row versions, by size class.
//!
//! A replaced version is freed long after its last use. The allocator links such blocks through their
//! first bytes, so each later allocation of that size, a temporary one too, would wait for memory.

use std::alloc::{self, Layout};
use std::cell::RefCell;
use std::ptr::NonNull;

use super::prefetch::{CACHE_LINE_BYTES, prefetch_line};

const BLOCK_ALIGNMENT: usize = 8;
const MAX_POOLED_BLOCK_BYTES: usize = 8 << 10;
/// The limits of one size class of one thread.
const MAX_CLASS_BYTES: usize = 256 << 10;
const MAX_CLASS_BLOCK_COUNT: usize = 1024;
const REFILL_BYTES: usize = 4 << 10;
/// An allocation prefetches this much of the next block.
const PREFETCH_LINE_COUNT: usize = 6;
const CLASS_COUNT: usize = get_class_index(MAX_POOLED_BLOCK_BYTES) + 1;

/// Returns the allocator's size class for `byte_count` bytes: four classes for each power of two.
#[inline]
pub(super) fn round_to_class(byte_count: usize) -> usize {
    let mask = (byte_count.next_power_of_two() / 8).clamp(16, 64 << 10) - 1;
    (byte_count.max(1) + mask) & !mask
}

/// Distinct size classes up to [`MAX_POOLED_BLOCK_BYTES`] have distinct indexes.
#[inline]
const fn get_class_index(class_bytes: usize) -> usize {
    let exponent = class_bytes.ilog2() as usize;
    4 * (exponent - 4) + (class_bytes >> (exponent - 2) & 3)
}

#[inline]
fn create_layout(class_bytes: usize) -> Layout {
    Layout::from_size_align(class_bytes, BLOCK_ALIGNMENT).expect("a version is below 4 GiB")
}

struct FreeBlock {
    pointer: NonNull<u8>,
    class_bytes: usize,
}

impl FreeBlock {
    #[inline]
    fn prefetch_lines(&self) {
        let (start, last_offset) = (self.pointer.addr().get(), self.class_bytes - 1);
        (0..PREFETCH_LINE_COUNT)
            .for_each(|index| prefetch_line(start + last_offset.min(index * CACHE_LINE_BYTES)));
    }

    fn allocate(class_bytes: usize) -> Self {
        let layout = create_layout(class_bytes);
        // SAFETY: A size class is not empty.
        let pointer = NonNull::new(unsafe { alloc::alloc(layout) });
        Self { pointer: pointer.unwrap_or_else(|| alloc::handle_alloc_error(layout)), class_bytes }
    }
}

impl Drop for FreeBlock {
    fn drop(&mut self) {
        // SAFETY: `allocate` used this layout, and this is the only pointer.
        unsafe { alloc::dealloc(self.pointer.as_ptr(), create_layout(self.class_bytes)) }
    }
}

thread_local! {
    static POOLS: RefCell<[Vec<FreeBlock>; CLASS_COUNT]> =
        const { RefCell::new([const { Vec::new() }; CLASS_COUNT]) };
}

/// Returns an 8-byte aligned block of at least `byte_count` bytes, and its size.
#[inline]
pub(super) fn allocate_block(byte_count: usize) -> (NonNull<u8>, usize) {
    let class_bytes = round_to_class(byte_count);
    let pooled = POOLS.try_with(|pools| {
        let mut pools = pools.borrow_mut();
        let pool = pools.get_mut(get_class_index(class_bytes))?;
        if pool.is_empty() {
            refill_pool(pool, class_bytes);
        }
        let block = pool.pop();
        pool.last().into_iter().for_each(FreeBlock::prefetch_lines);
        block
    });
    let block = pooled.ok().flatten().unwrap_or_else(|| FreeBlock::allocate(class_bytes));
    (std::mem::ManuallyDrop::new(block).pointer, class_bytes)
}

/// Allocates several blocks together, so that each can be prefetched.
#[cold]
fn refill_pool(pool: &mut Vec<FreeBlock>, class_bytes: usize) {
    pool.resize_with(REFILL_BYTES / class_bytes, || FreeBlock::allocate(class_bytes));
}

/// # Safety
/// [`allocate_block`] returned both arguments, and the block is not used again.
#[inline]
pub(super) unsafe fn free_block(pointer: NonNull<u8>, class_bytes: usize) {
    let block = FreeBlock { pointer, class_bytes };
    let _ = POOLS.try_with(move |pools| {
        if let Some(pool) = pools.borrow_mut().get_mut(get_class_index(class_bytes))
            && pool.len() < MAX_CLASS_BLOCK_COUNT
            && pool.len() * class_bytes < MAX_CLASS_BYTES
        {
            // An idle pool must keep no deleted data. This also loads the block into the CPU cache.
            // SAFETY: The block has `class_bytes` bytes, and no other user.
            unsafe { pointer.write_bytes(0, class_bytes) };
            pool.push(block);
        }
    });
}
