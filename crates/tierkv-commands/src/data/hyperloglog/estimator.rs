//! The hash of an element and the estimate of a count. Both must give Redis's results, so that a
//! migrated value counts no element twice.

use super::encoding::{INDEX_BITS, MAX_RANK, REGISTER_COUNT, Register};

const HASH_SEED: u64 = 0xadc8_3b19;

/// MurmurHash64A.
fn hash_element(element: &[u8]) -> u64 {
    let multiply = |word: u64| word.wrapping_mul(0xc6a4_a793_5bd1_e995);
    let fold_bits = |word: u64| word ^ (word >> 47);
    let state =
        element.chunks(8).fold(HASH_SEED ^ multiply(element.len() as u64), |state, chunk| {
            let mut bytes = [0; 8];
            bytes[..chunk.len()].copy_from_slice(chunk);
            let word = u64::from_le_bytes(bytes);
            multiply(
                state ^ if chunk.len() == 8 { multiply(fold_bits(multiply(word))) } else { word },
            )
        });
    fold_bits(multiply(fold_bits(state)))
}

/// Returns the register that `element` raises.
pub(super) fn compute_register(element: &[u8]) -> Register {
    let hash = hash_element(element);
    let rank = MAX_RANK.min((hash >> INDEX_BITS).trailing_zeros() as u8 + 1);
    Register { index: (hash % REGISTER_COUNT as u64) as u16, rank }
}

/// The number of registers of each rank, from rank 1.
pub(super) struct Histogram([u32; MAX_RANK as usize]);

impl Histogram {
    pub fn new() -> Self {
        Self([0; _])
    }

    #[inline]
    pub fn add_register(&mut self, register: Register) {
        self.0[usize::from(register.rank) - 1] += 1;
    }

    /// The improved raw estimator of "New cardinality estimation algorithms for HyperLogLog sketches".
    pub fn estimate_count(&self) -> i64 {
        let (total, [counts @ .., saturated_count]) = (REGISTER_COUNT as f64, self.0);
        let get_other_fraction = |count: u32| 1.0 - f64::from(count) / total;
        let sum = total * compute_tau(get_other_fraction(saturated_count));
        let sum = counts.iter().rfold(sum, |sum, count| (sum + f64::from(*count)) / 2.0);
        let sum = sum + total * compute_sigma(get_other_fraction(self.0.iter().sum()));
        (std::f64::consts::LOG2_E / 2.0 * total * total / sum).round() as i64
    }
}

/// Later terms of both series are below the precision of `f64`.
const TERM_COUNT: u32 = 32;

/// The correction for zero registers: x plus the sum of x^(2^k) 2^(k-1), for k from 1.
fn compute_sigma(fraction: f64) -> f64 {
    if fraction == 1.0 {
        return f64::INFINITY;
    }
    let mut power = fraction;
    (0..TERM_COUNT).fold(fraction, |sum, index| {
        power *= power;
        sum + power * (1_u64 << index) as f64
    })
}

/// The correction for saturated registers: a third of 1 - x minus the sum of (1 - x^(2^-k))^2 2^-k.
fn compute_tau(fraction: f64) -> f64 {
    if fraction == 0.0 || fraction == 1.0 {
        return 0.0;
    }
    let mut root = fraction;
    let sum = (1..=TERM_COUNT).fold(1.0 - fraction, |sum, index| {
        root = root.sqrt();
        sum - (1.0 - root) * (1.0 - root) / (1_u64 << index) as f64
    });
    sum / 3.0
}
