//! A Bloom filter whose probe reads one cache line. It is built from the codes in a segment's filter
//! pages, so its size is a choice of the node, and no part of the stored format.

use tierkv_format::Position;
use tierkv_format::segment::{CodeSpace, mix_bits};

use super::prefetch_line;

const BITS_PER_LINE: usize = 512;
/// A 64-bit hash selects at most this many bits of a line.
const MAX_HASH_COUNT: usize = 7;

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
pub(super) struct Line([u64; 8]);

/// Maps a position to its line and its bits.
#[derive(Clone, Copy)]
pub(super) struct BloomShape {
    code_space: CodeSpace,
    /// The lines per code, times 2^64.
    line_scale: u64,
    hash_count: u8,
}

pub struct BloomFilter {
    /// Shorter than `line_count` until [`Self::finish`], so that no step of a build is long.
    pub(super) lines: Vec<Line>,
    line_count: usize,
    pub(super) shape: BloomShape,
}

/// A lookup whose cache line is being prefetched.
#[derive(Clone, Copy)]
pub struct BloomProbe<'a> {
    line: &'a Line,
    hash: u64,
    hash_count: u8,
}

/// Returns the word index and the shift of each bit that `hash` selects.
#[inline]
fn iter_bits(hash: u64, hash_count: u8) -> impl Iterator<Item = (usize, u64)> {
    (0..hash_count)
        .map(move |index| hash >> (9 * index))
        .map(|bits| ((bits >> 6) as usize % 8, bits % 64))
}

impl BloomProbe<'_> {
    #[inline]
    pub fn is_positive(self) -> bool {
        let bits = iter_bits(self.hash, self.hash_count);
        bits.fold(1, |result, (word, shift)| result & self.line.0[word] >> shift) == 1
    }
}

impl BloomShape {
    /// The index grows with `code`, so a build writes the lines in order.
    #[inline]
    fn find_line(&self, code: u64, line_count: usize) -> usize {
        let index = (u128::from(code) * u128::from(self.line_scale)) >> 64;
        (index as usize).min(line_count - 1)
    }

    #[inline]
    pub fn start_probe<'a>(&self, lines: &'a [Line], position: Position) -> BloomProbe<'a> {
        let code = self.code_space.compute_code(position);
        let line = &lines[self.find_line(code, lines.len())];
        prefetch_line(std::ptr::from_ref(line).addr());
        BloomProbe { line, hash: mix_bits(code), hash_count: self.hash_count }
    }
}

impl BloomFilter {
    pub(super) fn new(code_space: CodeSpace, position_count: usize, byte_count: usize) -> Self {
        let code_count = code_space.get_code_count();
        let line_count = byte_count.div_ceil(size_of::<Line>()).clamp(1, code_count as usize - 1);
        let hash_count = line_count * BITS_PER_LINE * 2 / 3 / position_count.max(1);
        let shape = BloomShape {
            code_space,
            line_scale: (((line_count as u128) << 64) / u128::from(code_count)) as u64,
            hash_count: hash_count.clamp(1, MAX_HASH_COUNT) as u8,
        };
        Self { lines: Vec::with_capacity(line_count), line_count, shape }
    }

    #[inline]
    pub fn add_code(&mut self, code: u64) {
        let index = self.shape.find_line(code, self.line_count);
        if index >= self.lines.len() {
            self.lines.resize((index + 64).min(self.line_count), Line::default());
        }
        let line = &mut self.lines[index];
        iter_bits(mix_bits(code), self.shape.hash_count)
            .for_each(|(word, shift)| line.0[word] |= 1 << shift);
    }

    pub(super) fn finish(&mut self) {
        self.lines.resize(self.line_count, Line::default());
    }

    pub(super) fn get_memory_bytes(&self) -> usize {
        size_of::<Self>() + self.line_count * size_of::<Line>()
    }
}
