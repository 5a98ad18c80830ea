//! Immutable objects that list the segments of a sorted run. See `crates/tierkv-format/formats/run-index.md`.

use bytes::Bytes;
use serde::Serialize;

use crate::checksum::compute_checksum;
use crate::envelope::Envelope;
use crate::error::FormatError;
use crate::id::SegmentId;
use crate::segment::SegmentInfo;

const RUN_INDEX: Envelope = Envelope { name: "run index", magic: *b"TKVR", version: 1 };

/// Names an immutable table object that is read whole.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, prost::Message)]
pub struct ObjectInfo {
    #[prost(message, required, tag = "1")]
    pub id: SegmentId,
    #[prost(uint64, tag = "2")]
    pub length: u64,
    /// Covers the ID and the whole object.
    #[prost(fixed64, tag = "3")]
    pub checksum: u64,
}

impl ObjectInfo {
    pub fn new(id: SegmentId, bytes: &[u8]) -> Self {
        Self { id, length: bytes.len() as u64, checksum: compute_checksum(id, 0, bytes) }
    }

    /// Returns whether `bytes` are the whole, undamaged object.
    pub fn is_intact(&self, bytes: &[u8]) -> bool {
        *self == Self::new(self.id, bytes)
    }
}

/// Consecutive table segments of one run.
#[derive(Clone, PartialEq, Eq, Serialize, prost::Message)]
pub struct RunIndex {
    /// In position order, without overlap.
    #[prost(message, repeated, tag = "1")]
    pub segments: Vec<SegmentInfo>,
}

impl RunIndex {
    pub fn to_bytes(&self) -> Bytes {
        RUN_INDEX.encode(self)
    }

    pub fn from_bytes(bytes: &Bytes) -> Result<Self, FormatError> {
        let index: Self = RUN_INDEX.decode(bytes)?;
        validate_segments(&index.segments)?;
        Ok(index)
    }
}

/// Checks that `segments` are readable table segments in position order, without overlap.
pub fn validate_segments(segments: &[SegmentInfo]) -> Result<(), FormatError> {
    segments.iter().try_for_each(SegmentInfo::check_version)?;
    let is_valid = segments.iter().all(SegmentInfo::is_valid_table)
        && segments.is_sorted_by(|left, right| left.last_position < right.first_position);
    if is_valid { Ok(()) } else { Err(FormatError::Malformed(RUN_INDEX.name)) }
}
