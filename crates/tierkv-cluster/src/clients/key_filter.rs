//! A Bloom filter of recently written keys. It has a fixed size, and no false negatives.

use std::collections::VecDeque;
use std::time::Duration;

use tierkv_format::Position;
use tokio::time::Instant;

/// 2 MiB. With 300,000 keys, one query in 40,000 is a false positive.
const BIT_COUNT_LOG2: u32 = 24;
const HASH_MULTIPLIERS: [u64; 4] =
    [0x9e37_79b9_7f4a_7c15, 0xc2b2_ae3d_27d4_eb4f, 0xff51_afd7_ed55_8ccd, 0xd6e8_feb8_6659_fd93];

struct Generation {
    start_time: Instant,
    last_time: Instant,
    words: Box<[u64]>,
}

/// Remembers each key for between one and two `retention` periods. It has at most two generations.
pub(super) struct KeyFilter {
    retention: Duration,
    generations: VecDeque<Generation>,
}

/// Returns the word index and the mask of each bit of `position`.
fn list_bits(position: Position) -> impl Iterator<Item = (usize, u64)> {
    HASH_MULTIPLIERS.into_iter().map(move |multiplier| {
        let index = position.wrapping_mul(multiplier) >> (u64::BITS - BIT_COUNT_LOG2);
        (index as usize / 64, 1 << (index % 64))
    })
}

impl KeyFilter {
    pub fn new(retention: Duration) -> Self {
        Self { retention, generations: VecDeque::new() }
    }

    pub fn remove_old_keys(&mut self, now: Instant) {
        self.generations.retain(|generation| now < generation.last_time + self.retention);
    }

    pub fn insert_key(&mut self, position: Position, now: Instant) {
        self.remove_old_keys(now);
        if self.generations.back().is_none_or(|last| now >= last.start_time + self.retention) {
            let words = vec![0; (1 << BIT_COUNT_LOG2) / 64].into();
            self.generations.push_back(Generation { start_time: now, last_time: now, words });
        }
        let generation = self.generations.back_mut().expect("a generation is open");
        generation.last_time = now;
        list_bits(position).for_each(|(index, mask)| generation.words[index] |= mask);
    }

    pub fn may_contain_key(&self, position: Position, now: Instant) -> bool {
        self.generations.iter().any(|generation| {
            now < generation.last_time + self.retention
                && list_bits(position).all(|(index, mask)| generation.words[index] & mask != 0)
        })
    }
}
