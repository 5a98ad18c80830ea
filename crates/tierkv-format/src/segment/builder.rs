//! Builds a segment in memory from sorted records.

use bytes::Bytes;

use super::block::{BlockCompressor, Compression};
use super::filter::{MAX_FILTER_BITS, OLDEST_FILTER_BITS};
use super::frame::{HEADER_BYTES, KIND_PARTITION, finish_frame, start_frame};
use super::info::{
    PAGED_SEGMENT_VERSION, PartitionInfo, RecordSummary, SEGMENT_VERSION, SegmentInfo,
};
use super::log_metadata::LogMetadata;
use super::paged_filter::FilterEncoder;
use super::partition::{BlockEntry, Partition};
use crate::checksum::Checksum;
use crate::id::SegmentId;
use crate::key::Position;
use crate::record::RecordRef;

/// A block with fewer records grows to [`BLOCK_GROWTH_LIMIT`] times its target size, so that the
/// index of large records stays below one bit per key.
const MIN_BLOCK_RECORD_COUNT: usize = 64;
const BLOCK_GROWTH_LIMIT: usize = 4;

#[derive(Clone, Copy, Debug)]
pub struct SegmentOptions {
    /// The target size of a block before compression.
    pub block_bytes: usize,
    pub compression: Compression,
    /// The fingerprint width, up to [`MAX_FILTER_BITS`]. Zero omits the filters and indexes.
    pub filter_bits: u8,
    /// Writes version 2, whose wider fingerprints follow from `filter_bits`.
    pub has_paged_filters: bool,
    /// The target number of keys that share a filter and an index.
    pub partition_key_count: usize,
    /// The initial capacity of the output buffer.
    pub capacity_bytes: usize,
}

impl SegmentOptions {
    /// An uncompressed segment without filters or indexes, which is only ever read whole.
    pub const LOG: Self = Self {
        block_bytes: 32 << 10,
        compression: Compression::None,
        filter_bits: 0,
        has_paged_filters: false,
        partition_key_count: 64 << 10,
        capacity_bytes: 0,
    };
}

impl Default for SegmentOptions {
    fn default() -> Self {
        Self::LOG
    }
}

pub struct SegmentBuilder {
    id: SegmentId,
    options: SegmentOptions,
    bytes: Vec<u8>,
    /// Distinct and increasing.
    positions: Vec<Position>,
    blocks: Vec<BlockEntry>,
    partitions: Vec<PartitionInfo>,
    filter_encoder: Option<FilterEncoder>,
    /// The offset of the last record. Its block is still open.
    last_record_offset: usize,
    summary: RecordSummary,
    compressor: BlockCompressor,
    /// The checksum of `bytes[..checksummed_length]`.
    checksum: Checksum,
    checksummed_length: usize,
}

impl SegmentBuilder {
    pub fn new(id: SegmentId, options: SegmentOptions) -> Self {
        assert!(options.filter_bits <= MAX_FILTER_BITS, "filter_bits is {}", options.filter_bits);
        Self {
            id,
            options,
            bytes: Vec::with_capacity(options.capacity_bytes),
            positions: Vec::new(),
            blocks: Vec::new(),
            partitions: Vec::new(),
            filter_encoder: None,
            last_record_offset: 0,
            summary: RecordSummary::default(),
            compressor: BlockCompressor::default(),
            checksum: Checksum::new(id, 0),
            checksummed_length: 0,
        }
    }

    /// Returns the number of bytes written so far, which excludes filters and indexes.
    pub fn get_length(&self) -> usize {
        self.bytes.len()
    }

    pub fn get_last_position(&self) -> Option<Position> {
        self.positions.last().copied()
    }

    /// # Panics
    /// If the key of `record` is not greater than the previous key.
    #[inline]
    pub fn add(&mut self, record: RecordRef<'_>) {
        assert!(record.get_paged_value().is_none(), "{record:?} is not encoded");
        let position = record.get_position();
        match self.get_last_position() {
            Some(last_position) if position <= last_position => {
                let previous = RecordRef::from_encoded(&self.bytes[self.last_record_offset..]);
                assert!(previous.get_key() < record.get_key(), "{record:?} follows {previous:?}");
            }
            Some(_) if !self.is_block_full() => self.positions.push(position),
            _ => {
                self.finish_block();
                start_frame(&mut self.bytes);
                self.positions.push(position);
            }
        }
        self.summary.add_record(record);
        self.last_record_offset = self.bytes.len();
        self.bytes.extend_from_slice(record.as_bytes());
    }

    /// Returns the offset and the first position index of the open block.
    #[inline]
    fn get_block_start(&self) -> (usize, usize) {
        let previous = self.blocks.last();
        previous.map_or((0, 0), |block| (block.bytes.end as usize, block.position_indexes.end))
    }

    #[inline]
    fn is_block_full(&self) -> bool {
        let (offset, position_index) = self.get_block_start();
        let has_enough_records = self.positions.len() - position_index >= MIN_BLOCK_RECORD_COUNT;
        let growth = if has_enough_records { 1 } else { BLOCK_GROWTH_LIMIT };
        self.bytes.len() - offset >= self.options.block_bytes.saturating_mul(growth)
    }

    fn finish_block(&mut self) {
        let (offset, position_index) = self.get_block_start();
        if position_index == self.positions.len() {
            return;
        }
        assert!(self.partitions.is_empty(), "a record follows a partition");
        let codec = self.options.compression;
        let kind = self.compressor.compress_tail(codec, &mut self.bytes, offset + HEADER_BYTES);
        finish_frame(self.id, &mut self.bytes, offset, kind);
        self.blocks.push(BlockEntry {
            bytes: offset as u64..self.bytes.len() as u64,
            position_indexes: position_index..self.positions.len(),
        });
        self.update_checksum();
    }

    /// Adds the finished frames while they are in the CPU's cache.
    fn update_checksum(&mut self) {
        self.checksum.update(&self.bytes[self.checksummed_length..]);
        self.checksummed_length = self.bytes.len();
    }

    /// Appends the next partition or filter page, and returns its number of keys, or `None`
    /// if none is left. Calling it divides the work of [`Self::finish`]. No record may follow.
    ///
    /// Partitions have equal sizes: a small last filter would waste memory.
    pub fn append_partition(&mut self) -> Option<usize> {
        self.finish_block();
        self.update_checksum();
        let target_count = self.options.partition_key_count.max(1);
        let partition_count = ((self.positions.len() + target_count / 2) / target_count).max(1);
        let mut groups = self.blocks.chunks(self.blocks.len().div_ceil(partition_count).max(1));
        let blocks = groups.nth(self.partitions.len()).filter(|_| self.options.filter_bits > 0);
        let Some(blocks) = blocks else { return self.append_filter_page() };
        let offset = start_frame(&mut self.bytes);
        let filter_bits = if self.options.has_paged_filters { 0 } else { self.options.filter_bits };
        Partition::encode(&mut self.bytes, blocks, &self.positions, filter_bits);
        finish_frame(self.id, &mut self.bytes, offset, KIND_PARTITION);
        let last = &blocks[blocks.len() - 1];
        self.partitions.push(PartitionInfo {
            last_position: self.positions[last.position_indexes.end - 1],
            data_end: last.bytes.end,
            metadata_end: self.bytes.len() as u64,
        });
        Some(last.position_indexes.end - blocks[0].position_indexes.start)
    }

    fn append_filter_page(&mut self) -> Option<usize> {
        if self.options.has_paged_filters && self.filter_encoder.is_none() {
            let size_rank = self.options.filter_bits.saturating_sub(OLDEST_FILTER_BITS);
            let offset = self.bytes.len() as u64;
            self.filter_encoder =
                Some(FilterEncoder::new(self.id, offset, &self.positions, size_rank));
        }
        self.filter_encoder.as_mut()?.encode_step(&mut self.bytes, &self.positions)
    }

    pub fn finish(self) -> (Bytes, SegmentInfo) {
        self.finish_with_metadata(None)
    }

    pub fn finish_log(self, metadata: &LogMetadata) -> (Bytes, SegmentInfo) {
        assert_eq!(self.options.filter_bits, 0, "a log segment has no partitions");
        self.finish_with_metadata(Some(metadata))
    }

    fn finish_with_metadata(mut self, log_metadata: Option<&LogMetadata>) -> (Bytes, SegmentInfo) {
        while self.append_partition().is_some() {}
        let mut info = SegmentInfo {
            id: self.id,
            version: SEGMENT_VERSION,
            first_position: self.positions.first().copied().unwrap_or(0),
            last_position: self.get_last_position().unwrap_or(0),
            data_length: self.get_block_start().0 as u64,
            ..SegmentInfo::default()
        };
        info.summary.record_count = self.summary.record_count;
        if self.options.filter_bits > 0 {
            info.summary = self.summary;
            info.partitions = std::mem::take(&mut self.partitions);
        }
        if let Some(encoder) = &self.filter_encoder {
            [info.key_filter, info.request_filter] = encoder.filters;
            info.version = PAGED_SEGMENT_VERSION;
        }
        if let Some(metadata) = log_metadata {
            metadata.append_frame(self.id, &mut self.bytes);
        }
        info.append_footer(&mut self.bytes);
        self.update_checksum();
        info.checksum = self.checksum.finish();
        (self.bytes.into(), info)
    }
}
