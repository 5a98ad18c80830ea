//! The 2-bit CLOCK counters of the items in an extract.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicIsize, AtomicU64};

pub(super) const MAX_COUNTER: u8 = 3;
pub(super) const COUNTERS_PER_WORD: usize = 32;

pub(super) struct Counters {
    words: Box<[AtomicU64]>,
    item_count: usize,
    /// Signed, because an increment and an aging pass may update it out of order.
    nonzero_count: AtomicIsize,
}

/// Sets the low bit of each counter that is not zero.
fn mark_nonzero(word: u64) -> u64 {
    (word | word >> 1) & 0x5555_5555_5555_5555
}

fn get_shift(ordinal: usize) -> usize {
    ordinal % COUNTERS_PER_WORD * 2
}

pub(super) fn pack_counters(counters: &[u8]) -> Vec<u64> {
    let pack_word =
        |chunk: &[u8]| chunk.iter().rfold(0, |word, counter| word << 2 | u64::from(*counter));
    counters.chunks(COUNTERS_PER_WORD).map(pack_word).collect()
}

impl Counters {
    pub fn new(words: &[u64], item_count: usize) -> Self {
        let nonzero_count: isize =
            words.iter().map(|word| mark_nonzero(*word).count_ones() as isize).sum();
        let words = words.iter().map(|word| (*word).into()).collect();
        Self { words, item_count, nonzero_count: nonzero_count.into() }
    }

    pub fn get(&self, ordinal: usize) -> u8 {
        let word = self.words.get(ordinal / COUNTERS_PER_WORD).map_or(0, |word| word.load(Relaxed));
        (word >> get_shift(ordinal)) as u8 & MAX_COUNTER
    }

    pub fn increment(&self, ordinal: usize) {
        let Some(word) = self.words.get(ordinal / COUNTERS_PER_WORD) else { return };
        let extract = |word: u64| (word >> get_shift(ordinal)) as u8 & MAX_COUNTER;
        let add = |word| (extract(word) < MAX_COUNTER).then(|| word + (1 << get_shift(ordinal)));
        if word.fetch_update(Relaxed, Relaxed, add).is_ok_and(|old_word| extract(old_word) == 0) {
            self.nonzero_count.fetch_add(1, Relaxed);
        }
    }

    /// Sets a counter to zero, and returns its old value.
    pub fn take(&self, ordinal: usize) -> u8 {
        let Some(word) = self.words.get(ordinal / COUNTERS_PER_WORD) else { return 0 };
        let old_word = word.fetch_and(!(u64::from(MAX_COUNTER) << get_shift(ordinal)), Relaxed);
        let counter = (old_word >> get_shift(ordinal)) as u8 & MAX_COUNTER;
        self.nonzero_count.fetch_sub((counter > 0).into(), Relaxed);
        counter
    }

    /// Decrements every counter that is not zero.
    pub fn decrement_counters(&self) {
        let subtract = |word| word - mark_nonzero(word);
        let mut zeroed_count = 0;
        for word in &self.words {
            let old_word = word.update(Relaxed, Relaxed, subtract);
            zeroed_count +=
                (mark_nonzero(old_word) ^ mark_nonzero(subtract(old_word))).count_ones();
        }
        self.nonzero_count.fetch_sub(zeroed_count as isize, Relaxed);
    }

    pub fn get_item_count(&self) -> usize {
        self.item_count
    }

    pub fn get_zero_count(&self) -> usize {
        self.item_count.saturating_add_signed(-self.nonzero_count.load(Relaxed))
    }

    pub fn get_heap_bytes(&self) -> usize {
        size_of_val(&*self.words)
    }
}
