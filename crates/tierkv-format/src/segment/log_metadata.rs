//! The frame between the blocks and the footer of a log segment. Logs of release 0.1.0 have none.

use std::collections::BTreeMap;

use prost::Message;

use super::digest::PositionDigest;
use super::frame::{KIND_LOG_METADATA, finish_frame, parse_frame, start_frame};
use super::info::SegmentInfo;
use crate::id::SegmentId;

#[derive(Clone, PartialEq, Message)]
pub struct LogMetadata {
    /// The log may be adopted by a manifest whose `last_batch` is at least this: every batch in
    /// between changes nothing. It is the log's own batch if that starts with a FLUSHALL.
    #[prost(uint64, tag = "1")]
    pub required_batch: u64,
    /// The namespace clock after the evaluation of the batch.
    #[prost(uint64, tag = "2")]
    pub clock_ms: u64,
    /// The digests of earlier logs, by batch. A manifest that names this log omits them.
    #[prost(btree_map = "uint64, message", tag = "3")]
    pub earlier_digests: BTreeMap<u64, PositionDigest>,
    /// The first and the last batch of a merged log. Empty in any other.
    #[prost(uint64, repeated, tag = "4")]
    pub merged_batches: Vec<u64>,
}

impl LogMetadata {
    pub fn get_byte_count(&self) -> usize {
        self.encoded_len()
    }

    pub(super) fn append_frame(&self, id: SegmentId, segment: &mut Vec<u8>) {
        let offset = start_frame(segment);
        self.encode(segment).expect("a Vec grows as needed");
        finish_frame(id, segment, offset, KIND_LOG_METADATA);
    }

    /// Returns the metadata in the whole segment `bytes`, unless it is absent or damaged.
    pub fn from_segment(info: &SegmentInfo, bytes: &[u8]) -> Option<Self> {
        let frame = parse_frame(info.id, info.data_length, bytes.get(info.data_length as usize..)?);
        Self::decode(frame.ok().filter(|frame| frame.kind == KIND_LOG_METADATA)?.payload).ok()
    }
}
