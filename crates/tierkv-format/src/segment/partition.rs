//! The filter and block index of a contiguous range of blocks.

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};

use super::filter::Filter;
use super::frame::{KIND_PARTITION, OVERHEAD_BYTES, parse_frame};
use super::info::{Extent, SegmentInfo};
use super::packed::{MALFORMED, MonotonicArray, TRUNCATED};
use crate::error::FormatError;
use crate::key::Position;

/// A finished block, as its builder knows it.
pub(super) struct BlockEntry {
    pub bytes: Range<u64>,
    /// Indexes into the segment's distinct positions.
    pub position_indexes: Range<usize>,
}

/// A decoded filter and index. It occupies about as much memory as its encoding.
pub struct Partition {
    filter: Filter,
    extent: Extent,
    block_count: usize,
    /// The low bits of a position that no block boundary depends on.
    boundary_shift: u8,
    /// The first position of each block after the first, shifted right by `boundary_shift`.
    boundaries: MonotonicArray,
    /// The offset of each block, and the end of the last one.
    offsets: MonotonicArray,
    memory_bytes: usize,
}

impl Partition {
    /// Appends the payload for `blocks`, which index into the segment's distinct `positions`. With
    /// zero `filter_bits`, the filter is empty and passes every position.
    pub(super) fn encode(
        output: &mut Vec<u8>,
        blocks: &[BlockEntry],
        positions: &[Position],
        filter_bits: u8,
    ) {
        let (first, last) = (&blocks[0], &blocks[blocks.len() - 1]);
        let indexes = first.position_indexes.start..last.position_indexes.end;
        Filter::encode(
            output,
            if filter_bits == 0 { &[] } else { &positions[indexes] },
            filter_bits,
        );

        let starts = blocks[1..].iter().map(|block| block.position_indexes.start);
        let differences = starts.clone().map(|index| positions[index - 1] ^ positions[index]);
        let shift = differences.map(u64::ilog2).min().unwrap_or(0);
        let boundaries: Vec<u64> = starts.map(|index| positions[index] >> shift).collect();
        let offsets: Vec<u64> =
            blocks.iter().map(|block| block.bytes.start).chain([last.bytes.end]).collect();
        output.put_u32_le(blocks.len() as u32);
        output.put_u8(shift as u8);
        MonotonicArray::encode(output, &boundaries);
        MonotonicArray::encode(output, &offsets);
    }

    /// Verifies and decodes partition `index` of `segment`, copying it out of `bytes`.
    pub fn decode(segment: &SegmentInfo, index: usize, bytes: &[u8]) -> Result<Self, FormatError> {
        let frame = parse_frame(segment.id, segment.get_metadata_range(index).start, bytes)?;
        frame.check_kind()?;
        let mut input = Bytes::copy_from_slice(frame.payload);
        let filter = Filter::decode(&mut input)?;
        let block_count = input.try_get_u32_le().map_err(|_| TRUNCATED)? as usize;
        let boundary_shift = input.try_get_u8().map_err(|_| TRUNCATED)?;
        let extent = segment.get_partition_extent(index);
        let block_limit = extent.get_length() / OVERHEAD_BYTES as u64;
        if frame.kind != KIND_PARTITION
            || boundary_shift >= 64
            || !(1..=block_limit).contains(&(block_count as u64))
        {
            return Err(MALFORMED);
        }
        let partition = Self {
            filter,
            extent,
            block_count,
            boundary_shift,
            boundaries: MonotonicArray::decode(&mut input, block_count - 1)?,
            offsets: MonotonicArray::decode(&mut input, block_count + 1)?,
            memory_bytes: frame.payload.len() + size_of::<Self>(),
        };
        if partition.is_index_consistent() { Ok(partition) } else { Err(MALFORMED) }
    }

    fn is_index_consistent(&self) -> bool {
        (self.offsets.get(0)..self.offsets.get(self.block_count)) == self.extent.bytes
            && self.get_first_position(self.block_count - 1) <= *self.extent.positions.end()
            && (0..self.block_count).all(|index| {
                self.offsets.get(index) < self.offsets.get(index + 1)
                    && (index == 0
                        || self.get_first_position(index - 1) < self.get_first_position(index))
            })
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    pub fn get_filter(&self) -> &Filter {
        &self.filter
    }

    pub fn get_block_count(&self) -> usize {
        self.block_count
    }

    /// Returns false only if no record of this partition has `position`.
    #[inline]
    pub fn may_contain(&self, position: Position) -> bool {
        self.filter.may_contain(position)
    }

    fn get_first_position(&self, block_index: usize) -> Position {
        match block_index {
            0 => *self.extent.positions.start(),
            _ => self.boundaries.get(block_index - 1) << self.boundary_shift,
        }
    }

    /// Returns the index of the only block that can hold `position`.
    pub fn find_block(&self, position: Position) -> usize {
        let (mut low, mut high) = (0, self.block_count);
        while high - low > 1 {
            let middle = low.midpoint(high);
            if self.get_first_position(middle) <= position {
                low = middle;
            } else {
                high = middle;
            }
        }
        low
    }

    /// Returns the extent of the blocks in `block_indexes`, a nonempty range of existing blocks.
    pub fn get_extent(&self, block_indexes: Range<usize>) -> Extent {
        let last_position = if block_indexes.end == self.block_count {
            *self.extent.positions.end()
        } else {
            self.get_first_position(block_indexes.end) - 1
        };
        Extent {
            bytes: self.offsets.get(block_indexes.start)..self.offsets.get(block_indexes.end),
            positions: self.get_first_position(block_indexes.start)..=last_position,
        }
    }
}
