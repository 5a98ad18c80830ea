//! CPU prefetch instructions.
//!
//! A prefetch that misses the TLB retires only after its page walk, so it overlaps only with the next
//! few hundred instructions. Issue many from one short loop, never one for each item of a long one.
//! The CPU also drops prefetches while about a hundred are pending, so long runs of them use loads.
//! See `journal/cache-misses.md`.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

pub(super) const CACHE_LINE_BYTES: usize = 64;

/// Starts loading the cache line at `address`, which need not be valid.
#[inline]
pub fn prefetch_line(address: usize) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: A prefetch never faults, whatever its address.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(std::ptr::without_provenance(address));
    }
    #[cfg(target_arch = "aarch64")]
    // SAFETY: A prefetch never faults, whatever its address.
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) address, options(nostack, readonly));
    }
}

/// Starts loading all of `value`, so that its cache misses overlap.
#[inline]
pub fn prefetch_value<T>(value: &T) {
    let start = std::ptr::from_ref(value).addr();
    let line_count = (size_of::<T>() + CACHE_LINE_BYTES.saturating_sub(align_of::<T>()))
        .div_ceil(CACHE_LINE_BYTES);
    (0..line_count).for_each(|index| prefetch_line(start + index * CACHE_LINE_BYTES));
}

/// Loads all cache lines of `value`. Unlike a prefetch, a load is never dropped.
#[inline]
pub fn preload_value<T: ?Sized>(value: &T) {
    let (start, length) = (std::ptr::from_ref(value).cast::<u8>(), size_of_val(value));
    let mut offset = 0;
    while offset < length {
        let pointer = start.wrapping_add(offset);
        #[cfg(target_arch = "x86_64")]
        // SAFETY: The byte is within `value`. The load is atomic, and its result is unused.
        unsafe {
            std::arch::asm!("movzx {:e}, byte ptr [{}]", lateout(reg) _, in(reg) pointer, options(nostack, readonly, preserves_flags));
        }
        #[cfg(not(target_arch = "x86_64"))]
        prefetch_line(pointer.addr());
        offset += CACHE_LINE_BYTES;
    }
    prefetch_line(start.addr() + length.saturating_sub(1));
}

/// The end address of a list that a lock protects, so that it can be prefetched without that lock.
/// An outdated address only wastes the prefetch.
#[derive(Default)]
pub struct AppendHint(AtomicUsize);

impl AppendHint {
    /// Records that the next element will follow `elements`.
    #[inline]
    pub fn set_end<T>(&self, elements: &[T]) {
        self.0.store(elements.as_ptr_range().end.addr(), Relaxed);
    }

    /// Starts loading `line_count` cache lines from the end of the list.
    #[inline]
    pub fn prefetch_lines(&self, line_count: usize) {
        let address = self.0.load(Relaxed);
        (0..line_count).for_each(|index| prefetch_line(address + index * CACHE_LINE_BYTES));
    }
}
