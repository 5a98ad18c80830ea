//! The filter of a version 1 partition: a 3-wise binary fuse filter (Graf and Lemire, 2022) with
//! fingerprints of up to 16 bits.

use bytes::{Buf, BufMut, Bytes};

use super::packed::{MALFORMED, PackedArray, TRUNCATED};
use crate::error::FormatError;
use crate::key::Position;

pub const MAX_FILTER_BITS: u8 = 16;
/// The width in the oldest run. A newer run adds its size rank.
pub const OLDEST_FILTER_BITS: u8 = 8;
const MAX_WINDOW_SHIFT: u8 = 18;

/// A bijection (the SplitMix64 finalizer), so that distinct values have distinct hashes.
#[inline]
pub fn mix_bits(mut value: u64) -> u64 {
    value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ value >> 31
}

/// Maps a position to one cell in each of three consecutive windows of the fingerprint array.
#[derive(Clone, Copy)]
struct Geometry {
    seed: u32,
    window_shift: u8,
    /// The number of windows that can be the first of the three.
    window_count: u32,
}

impl Geometry {
    /// Uses the paper's sizing, with 2% more cells after every four failed attempts.
    fn new(key_count: usize, attempt: u32) -> Self {
        let log_count = (key_count.max(2) as f64).ln();
        let window_shift = ((log_count / 3.33f64.ln() + 2.25) as u8).min(MAX_WINDOW_SHIFT);
        let factor = (0.875 + 0.25 * 1e6f64.ln() / log_count).max(1.125);
        let cell_count = key_count as f64 * factor * 1.02f64.powi(attempt as i32 / 4);
        let total_window_count = (cell_count / f64::from(1u32 << window_shift)).round() as u32;
        Self { seed: attempt, window_shift, window_count: total_window_count.max(3) - 2 }
    }

    fn get_cell_count(self) -> usize {
        (self.window_count as usize + 2) << self.window_shift
    }

    #[inline]
    fn hash_position(self, position: Position) -> u64 {
        mix_bits(position.wrapping_add(u64::from(self.seed).wrapping_mul(0x9e37_79b9_7f4a_7c15)))
    }

    #[inline]
    fn get_cells(self, hash: u64) -> [usize; 3] {
        let window_length = 1usize << self.window_shift;
        let first_cell_count = u128::from(self.window_count) << self.window_shift;
        let first = ((u128::from(hash) * first_cell_count) >> 64) as usize;
        [
            first,
            (first + window_length) ^ ((hash >> 18) as usize & (window_length - 1)),
            (first + 2 * window_length) ^ (hash as usize & (window_length - 1)),
        ]
    }
}

#[inline]
fn compute_fingerprint(hash: u64) -> u64 {
    hash ^ hash >> 32
}

/// Returns cells whose XOR at each position's three indexes is its fingerprint, if peeling succeeds.
fn solve_cells(geometry: Geometry, positions: &[Position]) -> Option<Vec<u16>> {
    let cell_count = geometry.get_cell_count();
    let (mut degrees, mut hashes) = (vec![0u32; cell_count], vec![0u64; cell_count]);
    for position in positions {
        let hash = geometry.hash_position(*position);
        for cell in geometry.get_cells(hash) {
            degrees[cell] += 1;
            hashes[cell] ^= hash;
        }
    }
    // A cell enters the queue at most once. Entries are written unconditionally to avoid branches.
    let (mut queue, mut queue_length) = (vec![0u32; cell_count + 1], 0);
    for (cell, degree) in degrees.iter().enumerate() {
        queue[queue_length] = cell as u32;
        queue_length += usize::from(*degree == 1);
    }
    let mut peeled = Vec::with_capacity(positions.len());
    let mut queue_index = 0;
    while queue_index < queue_length {
        let free_cell = queue[queue_index] as usize;
        queue_index += 1;
        if degrees[free_cell] != 1 {
            continue;
        }
        let hash = hashes[free_cell];
        peeled.push((hash, free_cell));
        for cell in geometry.get_cells(hash) {
            degrees[cell] -= 1;
            hashes[cell] ^= hash;
            queue[queue_length] = cell as u32;
            queue_length += usize::from(degrees[cell] == 1);
        }
    }
    if peeled.len() != positions.len() {
        return None;
    }
    let mut cells = vec![0u16; cell_count];
    for (hash, free_cell) in peeled.into_iter().rev() {
        let [first, second, third] = geometry.get_cells(hash).map(|cell| cells[cell]);
        cells[free_cell] = compute_fingerprint(hash) as u16 ^ first ^ second ^ third;
    }
    Some(cells)
}

/// A set of positions with no false negatives, and false positives at a rate of 2^-width.
#[derive(Clone)]
pub struct Filter {
    geometry: Geometry,
    cells: PackedArray,
    encoded: Bytes,
}

impl PartialEq for Filter {
    fn eq(&self, other: &Self) -> bool {
        self.encoded == other.encoded
    }
}

impl Filter {
    /// Appends a filter of `positions`, which must be distinct.
    pub(super) fn encode(output: &mut Vec<u8>, positions: &[Position], width: u8) {
        let (geometry, cells) = (0..1000)
            .map(|attempt| Geometry::new(positions.len(), attempt))
            .find_map(|geometry| Some((geometry, solve_cells(geometry, positions)?)))
            .expect("peeling distinct positions succeeds once the array is large enough");
        output.put_u32_le(geometry.seed);
        output.put_u8(geometry.window_shift);
        output.put_u32_le(geometry.window_count);
        let mask = (1 << width) - 1;
        PackedArray::encode(output, width, cells.into_iter().map(|cell| u64::from(cell) & mask));
    }

    pub(super) fn decode(input: &mut Bytes) -> Result<Self, FormatError> {
        let encoded = input.clone();
        if input.len() < 9 {
            return Err(TRUNCATED);
        }
        let geometry = Geometry {
            seed: input.get_u32_le(),
            window_shift: input.get_u8(),
            window_count: input.get_u32_le(),
        };
        if geometry.window_shift > MAX_WINDOW_SHIFT || geometry.window_count == 0 {
            return Err(MALFORMED);
        }
        let cells = PackedArray::decode(input, geometry.get_cell_count())?;
        Ok(Self { geometry, cells, encoded: encoded.slice(..encoded.len() - input.len()) })
    }

    pub(super) fn get_encoded(&self) -> Bytes {
        self.encoded.clone()
    }

    #[inline]
    pub fn may_contain(&self, position: Position) -> bool {
        let hash = self.geometry.hash_position(position);
        // The compiler does not inline `array::map` here.
        let [first, second, third] = self.geometry.get_cells(hash);
        self.cells.get(first) ^ self.cells.get(second) ^ self.cells.get(third)
            == compute_fingerprint(hash) & self.cells.get_mask()
    }
}
