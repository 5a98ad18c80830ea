//! A Bloom filter of the position hashes of erased keys. A lookup reads one word, without a lock.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use tierkv_cache::prefetch_value;
use tierkv_format::ledger::PositionHash;
use tierkv_runtime::{MemoryPool, Reservation};

/// At this load, about 3% of other keys are false positives.
const MAX_KEYS_PER_WORD: usize = 8;
const BITS_PER_KEY: u32 = 4;

pub(super) struct PositionFilter {
    words: Box<[AtomicU64]>,
    /// The filter holds every blocked key that was erased from this time on.
    complete_from_ms: AtomicU64,
    key_count: AtomicUsize,
    _reservation: Reservation,
}

impl PositionFilter {
    /// Returns a filter without memory, which excludes no key.
    pub fn new(pool: &MemoryPool) -> Self {
        Self::with_reservation(pool.force_reserve(0))
    }

    /// Returns `None` if `pool` lacks the memory for `key_count` keys.
    pub fn try_with_capacity(pool: &MemoryPool, key_count: usize) -> Option<Self> {
        let byte_count = key_count.div_ceil(MAX_KEYS_PER_WORD) * size_of::<u64>();
        let mut reservation = pool.force_reserve(0);
        reservation.try_grow(byte_count).then(|| Self::with_reservation(reservation))
    }

    fn with_reservation(reservation: Reservation) -> Self {
        let word_count = reservation.get_byte_count() / size_of::<u64>();
        Self {
            words: (0..word_count).map(|_| AtomicU64::new(0)).collect(),
            complete_from_ms: AtomicU64::new(0),
            key_count: AtomicUsize::new(0),
            _reservation: reservation,
        }
    }

    /// Returns the word of `hash`, and the mask of its bits.
    #[inline]
    fn find_bits(&self, hash: PositionHash) -> Option<(&AtomicU64, u64)> {
        let hash = u64::from(hash.get());
        let word = self.words.get(((hash * self.words.len() as u64) >> 32) as usize)?;
        let mixed = hash.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let bits = (1..=BITS_PER_KEY).map(|index| 1 << (mixed >> (64 - 6 * index) & 63));
        Some((word, bits.fold(0, |mask, bit| mask | bit)))
    }

    #[inline]
    pub fn prefetch_word(&self, hash: PositionHash) {
        self.find_bits(hash).inspect(|(word, _)| prefetch_value(*word));
    }

    /// Returns false only if no blocked key with `hash` was erased from `start_ms` on.
    #[inline]
    pub fn may_contain(&self, hash: PositionHash, start_ms: u64) -> bool {
        start_ms < self.complete_from_ms.load(Ordering::SeqCst)
            || self
                .find_bits(hash)
                .is_none_or(|(word, mask)| word.load(Ordering::SeqCst) & mask == mask)
    }

    /// Without `hash`, the filter excludes no key while this one is blocked. Returns whether this is
    /// the first key beyond the capacity.
    pub fn insert_key(&self, hash: Option<PositionHash>, erase_ms: u64) -> bool {
        let Some(hash) = hash else {
            self.raise_complete_time(erase_ms.saturating_add(1));
            return false;
        };
        if let Some((word, mask)) = self.find_bits(hash) {
            word.fetch_or(mask, Ordering::SeqCst);
        }
        self.key_count.fetch_add(1, Ordering::Relaxed) == self.words.len() * MAX_KEYS_PER_WORD
    }

    /// Declares that the filter may lack keys that were erased before `time_ms`.
    pub fn raise_complete_time(&self, time_ms: u64) {
        self.complete_from_ms.fetch_max(time_ms, Ordering::SeqCst);
    }
}
