//! Fingerprints of the latest entries that each bucket of [`super::RecentWrites`] has evicted.
//!
//! Without them, a few thousand writes make every key look overtaken, so concurrent backfills of different
//! keys hold each other. The caller holds the lock of the bucket.

use std::sync::atomic::{AtomicU64, Ordering};

use tierkv_format::Position;

pub(super) const RING_LENGTH: usize = 32;
/// An element has a time in these low bits, and a fingerprint in the others.
const TIME_MASK: u64 = (1 << 40) - 1;
/// With this unit, the times last for 35 years.
const TIME_UNIT_US: u64 = 1024;

#[derive(Default)]
pub(super) struct EvictedWrites([AtomicU64; RING_LENGTH]);

#[inline]
fn get_fingerprint(position: Position) -> u64 {
    position.wrapping_mul(0x9e37_79b9_7f4a_7c15) & !TIME_MASK
}

impl EvictedWrites {
    /// Replaces the oldest element, at `index`. `time_us` must not precede that of an earlier call.
    #[inline]
    pub fn record_eviction(&self, index: usize, position: Position, time_us: u64) {
        let element = get_fingerprint(position) | time_us.div_ceil(TIME_UNIT_US);
        self.0[index].store(element, Ordering::Relaxed);
    }

    /// Returns a time that no evicted write of `position` follows. The oldest element bounds the replaced ones.
    pub fn get_max_time_us(&self, position: Position) -> u64 {
        let (fingerprint, mut oldest_time, mut key_time) =
            (get_fingerprint(position), TIME_MASK, 0);
        for element in self.0.iter().map(|element| element.load(Ordering::Relaxed)) {
            oldest_time = oldest_time.min(element & TIME_MASK);
            if element & !TIME_MASK == fingerprint {
                key_time = key_time.max(element & TIME_MASK);
            }
        }
        oldest_time.max(key_time) * TIME_UNIT_US
    }
}
