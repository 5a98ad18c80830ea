//! Immutable files of sorted records: log and table segments. See `crates/tierkv-format/formats/segment.md`.
//!
//! A segment is a sequence of checksummed frames: the data blocks, one frame for each partition,
//! the filter pages, and a footer. All records of one position are in one block.

mod block;
mod builder;
mod digest;
mod filter;
mod frame;
mod info;
mod log_metadata;
mod packed;
mod paged_filter;
mod partition;
#[cfg(test)]
mod tests;

pub use block::{
    BlockDecoder, BlockRecords, Compression, DecodedBlocks, decode_block, decode_blocks,
};
pub use builder::{SegmentBuilder, SegmentOptions};
use bytes::Bytes;
pub use digest::{DamageFilter, PositionDigest};
pub use filter::{Filter, MAX_FILTER_BITS, OLDEST_FILTER_BITS, mix_bits};
pub use frame::{are_frames_intact, is_frame_intact};
pub use info::{Extent, PartitionInfo, RecordSummary, SEGMENT_VERSION, SegmentInfo};
pub use log_metadata::LogMetadata;
pub use paged_filter::{
    CodeSpace, Family, FilterCheck, FilterCopy, FilterInfo, FilterPage, MAX_SIZE_RANK,
};
pub use partition::Partition;

use crate::error::FormatError;
use crate::key::Position;
use crate::record::Record;

/// The readable content of a segment.
#[derive(Debug, Default)]
pub struct DecodedSegment {
    /// In record order. They share the segment's allocation unless it is compressed.
    pub records: Vec<Record>,
    /// The positions that unreadable blocks may have held, in increasing order.
    pub damaged: Vec<std::ops::RangeInclusive<Position>>,
}

/// Decodes every intact block of a segment, whose `bytes` may be damaged or truncated.
///
/// Fails only for a version, or a kind of frame or record, that this release cannot read.
pub fn decode_segment(info: &SegmentInfo, bytes: Bytes) -> Result<DecodedSegment, FormatError> {
    info.check_version()?;
    let DecodedBlocks { blocks, damaged } =
        decode_blocks(info.id, &info.get_data_extent(), &bytes)?;
    let mut records = Vec::new();
    for mut block in blocks {
        while let Ok(record) = Record::split_from(&mut block) {
            records.push(record);
        }
    }
    Ok(DecodedSegment { records, damaged })
}
