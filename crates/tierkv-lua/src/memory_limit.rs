//! Bounds the memory that the scripts of all threads use together.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

/// A script reserves multiples of this, and nothing for its first one.
const UNIT_BYTES: usize = 1 << 20;

/// One script at a time may exceed the limit, so a script that runs alone is never refused.
#[derive(Default)]
pub struct SharedMemory {
    reserved_bytes: AtomicUsize,
    has_exempt_script: AtomicBool,
}

/// The share of one running script.
pub struct MemoryReservation<'a> {
    memory: &'a SharedMemory,
    limit_bytes: usize,
    reserved_bytes: usize,
    is_exempt: bool,
}

impl SharedMemory {
    pub fn create_reservation(&self, limit_bytes: usize) -> MemoryReservation<'_> {
        MemoryReservation { memory: self, limit_bytes, reserved_bytes: 0, is_exempt: false }
    }
}

impl MemoryReservation<'_> {
    /// Returns false if the script must not use `used_bytes` in total.
    #[inline]
    pub(crate) fn try_grow(&mut self, used_bytes: usize) -> bool {
        let added_bytes =
            (used_bytes / UNIT_BYTES * UNIT_BYTES).saturating_sub(self.reserved_bytes);
        if added_bytes == 0 {
            return true;
        }
        self.reserved_bytes += added_bytes;
        let total_bytes = self.memory.reserved_bytes.fetch_add(added_bytes, Relaxed) + added_bytes;
        if total_bytes <= self.limit_bytes {
            return true;
        }
        self.is_exempt = self.is_exempt || !self.memory.has_exempt_script.swap(true, Relaxed);
        self.is_exempt
    }
}

impl Drop for MemoryReservation<'_> {
    fn drop(&mut self) {
        if self.reserved_bytes > 0 {
            self.memory.reserved_bytes.fetch_sub(self.reserved_bytes, Relaxed);
        }
        if self.is_exempt {
            self.memory.has_exempt_script.store(false, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_script_at_a_time_exceeds_the_limit() {
        let memory = SharedMemory::default();
        let [mut first, mut second, mut third] =
            [(); 3].map(|()| memory.create_reservation(8 * UNIT_BYTES));
        assert!(first.try_grow(4 * UNIT_BYTES) && second.try_grow(4 * UNIT_BYTES));
        assert!(second.try_grow(20 * UNIT_BYTES) && second.try_grow(40 * UNIT_BYTES));
        assert!(third.try_grow(UNIT_BYTES - 1) && !first.try_grow(5 * UNIT_BYTES));
        drop((first, second));
        assert!(third.try_grow(40 * UNIT_BYTES));
        drop(third);
        assert_eq!(memory.reserved_bytes.into_inner(), 0);
    }
}
