//! Data blocks: concatenated records, optionally compressed.

use std::ops::RangeInclusive;

use bytes::{Buf, BufMut, Bytes};

use super::frame::{self, Frame, parse_frame};
use super::info::Extent;
use crate::error::FormatError;
use crate::id::SegmentId;
use crate::key::Position;
use crate::record::RecordRef;

/// Larger blocks are stored uncompressed, which bounds the memory that decompression allocates.
const MAX_COMPRESSIBLE_BYTES: usize = 20 << 20;
/// After this many incompressible blocks in a row, only one in [`SAMPLE_INTERVAL`] is tried.
const MAX_FAILURE_COUNT: usize = 4;
const SAMPLE_INTERVAL: usize = 16;
const ZSTD_LEVEL: i32 = 1;
const MALFORMED: FormatError = FormatError::Malformed("segment block");

/// The codec of data blocks. A block that shrinks by less than an eighth is stored uncompressed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Compression {
    #[default]
    None,
    Lz4,
    Zstd,
}

/// Compresses the blocks of one segment with reused buffers.
#[derive(Default)]
pub(super) struct BlockCompressor {
    output: Vec<u8>,
    zstd: Option<zstd::bulk::Compressor<'static>>,
    /// The number of blocks since the last one that shrank.
    uncompressed_count: usize,
}

impl BlockCompressor {
    /// Replaces `segment[start..]` with its compressed form if that pays. Returns the frame kind.
    pub fn compress_tail(&mut self, codec: Compression, segment: &mut Vec<u8>, start: usize) -> u8 {
        let input = &segment[start..];
        let input_length = input.len();
        if codec == Compression::None || input_length > MAX_COMPRESSIBLE_BYTES {
            return frame::KIND_BLOCK;
        }
        let count = self.uncompressed_count;
        self.uncompressed_count += 1;
        if count >= MAX_FAILURE_COUNT && !count.is_multiple_of(SAMPLE_INTERVAL) {
            return frame::KIND_BLOCK;
        }
        let capacity = lz4_flex::block::get_maximum_output_size(input_length);
        self.output.resize(capacity.max(self.output.len()), 0);
        let (kind, length) = if codec == Compression::Lz4 {
            (frame::KIND_LZ4_BLOCK, lz4_flex::block::compress_into(input, &mut self.output).ok())
        } else {
            let compressor = self.zstd.get_or_insert_with(|| {
                zstd::bulk::Compressor::new(ZSTD_LEVEL).expect("ZSTD_LEVEL is a valid level")
            });
            (
                frame::KIND_ZSTD_BLOCK,
                compressor.compress_to_buffer(input, &mut self.output[..]).ok(),
            )
        };
        let Some(length) = length.filter(|length| length + 4 <= input_length / 8 * 7) else {
            return frame::KIND_BLOCK;
        };
        self.uncompressed_count = 0;
        segment.truncate(start);
        segment.put_u32_le(input_length as u32);
        segment.put_slice(&self.output[..length]);
        kind
    }
}

/// Returns the records of `frame`, which is a view into `buffer`.
fn decompress_block(buffer: &Bytes, frame: &Frame<'_>) -> Result<Bytes, FormatError> {
    let mut payload = frame.payload;
    if frame.kind == frame::KIND_BLOCK {
        return Ok(buffer.slice_ref(payload));
    }
    frame.check_kind()?;
    let length = payload.try_get_u32_le().map_err(|_| MALFORMED)? as usize;
    if length > MAX_COMPRESSIBLE_BYTES {
        return Err(MALFORMED);
    }
    let output = match frame.kind {
        frame::KIND_LZ4_BLOCK => lz4_flex::block::decompress(payload, length).ok(),
        frame::KIND_ZSTD_BLOCK => zstd::bulk::decompress(payload, length).ok(),
        _ => None,
    };
    output.filter(|output| output.len() == length).map(Bytes::from).ok_or(MALFORMED)
}

/// Returns the first and last position of `block`, after checking that it is a nonempty sequence of
/// records in record order, with unique keys.
fn validate_records(block: &[u8]) -> Result<(Position, Position), FormatError> {
    let (first, mut rest) = RecordRef::parse(block)?;
    let mut last = first;
    while !rest.is_empty() {
        let record;
        (record, rest) = RecordRef::parse(rest)?;
        if record.get_position() <= last.get_position() && record.get_key() <= last.get_key() {
            return Err(MALFORMED);
        }
        last = record;
    }
    Ok((first.get_position(), last.get_position()))
}

/// Verifies the block at `offset` of segment `id`, and returns its concatenated, well-formed records.
pub fn decode_block(id: SegmentId, offset: u64, bytes: &Bytes) -> Result<Bytes, FormatError> {
    let block = decompress_block(bytes, &parse_frame(id, offset, bytes)?)?;
    validate_records(&block)?;
    Ok(block)
}

/// Iterates over the records of blocks from [`decode_block`] or [`decode_blocks`].
#[derive(Clone)]
pub struct BlockRecords<'a> {
    blocks: std::slice::Iter<'a, Bytes>,
    rest: &'a [u8],
}

impl<'a> BlockRecords<'a> {
    pub fn new(blocks: &'a [Bytes]) -> Self {
        Self { blocks: blocks.iter(), rest: &[] }
    }
}

impl<'a> Iterator for BlockRecords<'a> {
    type Item = RecordRef<'a>;

    #[inline]
    fn next(&mut self) -> Option<RecordRef<'a>> {
        if self.rest.is_empty() {
            self.rest = self.blocks.next()?;
        }
        let record;
        (record, self.rest) = RecordRef::parse(self.rest).expect("decoding validated the block");
        Some(record)
    }
}

/// The readable content of consecutive blocks.
#[derive(Default)]
pub struct DecodedBlocks {
    /// Each is a nonempty concatenation of well-formed records. Positions increase between blocks.
    pub blocks: Vec<Bytes>,
    /// The positions that unreadable blocks may have held, in increasing order.
    pub damaged: Vec<RangeInclusive<Position>>,
}

/// Decodes the intact blocks of `extent`. `bytes` start at the extent's offset, and may be damaged,
/// truncated or longer than the extent. Fails only for an intact block that this release cannot read.
pub fn decode_blocks(
    id: SegmentId,
    extent: &Extent,
    bytes: &Bytes,
) -> Result<DecodedBlocks, FormatError> {
    let mut decoder = BlockDecoder::new(id, extent, bytes);
    while decoder.decode_next()?.is_some() {}
    Ok(decoder.finish())
}

/// Does the work of [`decode_blocks`] one block at a time.
pub struct BlockDecoder<'a> {
    id: SegmentId,
    extent: &'a Extent,
    bytes: &'a Bytes,
    decoded: DecodedBlocks,
    /// The lowest position that a later block can hold; `None` after `Position::MAX`.
    next_position: Option<Position>,
    next_offset: usize,
    intact_end: usize,
}

impl<'a> BlockDecoder<'a> {
    pub fn new(id: SegmentId, extent: &'a Extent, bytes: &'a Bytes) -> Self {
        let (decoded, next_position) = (DecodedBlocks::default(), Some(*extent.positions.start()));
        Self { id, extent, bytes, decoded, next_position, next_offset: 0, intact_end: 0 }
    }

    /// Decodes a block or skips damage. Returns the decoded length, or `None` at the end.
    pub fn decode_next(&mut self) -> Result<Option<usize>, FormatError> {
        let start = self.next_offset;
        let end = self.extent.get_length().min(self.bytes.len() as u64) as usize;
        if start >= end {
            return Ok(None);
        }
        let offset = self.extent.bytes.start + start as u64;
        let Ok(frame) = parse_frame(self.id, offset, &self.bytes[start..end]) else {
            self.next_offset += 1;
            return Ok(Some(0));
        };
        self.next_offset += frame.get_length();
        let block = decompress_block(self.bytes, &frame);
        let ((first, last), block) =
            match block.and_then(|block| Ok((validate_records(&block)?, block))) {
                Ok(validated) => validated,
                Err(error) if error.is_unsupported() => return Err(error),
                Err(_) => return Ok(Some(0)),
            };
        let length = block.len();
        if let Some(lowest) = self.next_position
            && lowest <= first
            && last <= *self.extent.positions.end()
        {
            if start != self.intact_end && lowest < first {
                self.decoded.damaged.push(lowest..=first - 1);
            }
            self.decoded.blocks.push(block);
            (self.next_position, self.intact_end) = (last.checked_add(1), self.next_offset);
        }
        Ok(Some(length))
    }

    /// Whatever was not decoded counts as damaged.
    pub fn finish(mut self) -> DecodedBlocks {
        let last_position = *self.extent.positions.end();
        if self.intact_end as u64 != self.extent.get_length()
            && let Some(lowest) = self.next_position.filter(|lowest| *lowest <= last_position)
        {
            self.decoded.damaged.push(lowest..=last_position);
        }
        self.decoded
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn compression_pauses_on_incompressible_blocks_and_resumes() {
        let hashes = (0..512u32).map(|index| xxhash_rust::xxh3::xxh3_64(&index.to_le_bytes()));
        let random_block: Vec<u8> = hashes.flat_map(u64::to_le_bytes).collect();
        let mut compressor = BlockCompressor::default();
        let compressed_indexes = (0..40).filter(|index| {
            let mut block = if *index < 20 { random_block.clone() } else { vec![0; 4096] };
            compressor.compress_tail(Compression::Lz4, &mut block, 0) == frame::KIND_LZ4_BLOCK
        });
        assert!(compressed_indexes.eq(32..40));
    }
}
