//! The header and checksum around each part of a segment.

use bytes::{Buf, BufMut};

use crate::checksum::compute_checksum;
use crate::error::FormatError;
use crate::id::SegmentId;

pub(super) const HEADER_BYTES: usize = 9;
pub(super) const OVERHEAD_BYTES: usize = HEADER_BYTES + 8;

pub(super) const KIND_BLOCK: u8 = 0;
pub(super) const KIND_LZ4_BLOCK: u8 = 1;
pub(super) const KIND_ZSTD_BLOCK: u8 = 2;
pub(super) const KIND_PARTITION: u8 = 3;
pub(super) const KIND_FOOTER: u8 = 4;
pub(super) const KIND_LOG_METADATA: u8 = 5;
pub(super) const KIND_FILTER_PAGE: u8 = 6;

/// A verified frame.
pub(super) struct Frame<'a> {
    pub kind: u8,
    pub payload: &'a [u8],
}

impl Frame<'_> {
    pub fn check_kind(&self) -> Result<(), FormatError> {
        match self.kind {
            KIND_BLOCK..=KIND_FOOTER => Ok(()),
            kind => Err(FormatError::UnknownKind { format: "a segment frame", kind }),
        }
    }

    pub fn get_length(&self) -> usize {
        self.payload.len() + OVERHEAD_BYTES
    }
}

/// Returns the first four bytes of a frame at `offset`. They let a reader find the next frame after
/// damage without computing a checksum at every offset.
fn compute_marker(id: SegmentId, offset: u64) -> u32 {
    ((id.random ^ offset).wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32
}

/// Reserves a header at the end of `segment`, and returns the frame's offset.
pub(super) fn start_frame(segment: &mut Vec<u8>) -> usize {
    segment.put_bytes(0, HEADER_BYTES);
    segment.len() - HEADER_BYTES
}

/// Completes the frame that starts at `offset` and extends to the end of `segment`.
pub(super) fn finish_frame(id: SegmentId, segment: &mut Vec<u8>, offset: usize, kind: u8) {
    let payload_length = segment.len() - offset - HEADER_BYTES;
    let mut header = &mut segment[offset..];
    header.put_u32_le(compute_marker(id, offset as u64));
    header.put_u32_le(payload_length.try_into().expect("a frame is shorter than 4 GiB"));
    header.put_u8(kind);
    segment.put_u64_le(compute_checksum(id, offset as u64, &segment[offset..]));
}

/// Verifies the frame at the start of `bytes`, which is at `offset` in segment `id`.
pub(super) fn parse_frame(
    id: SegmentId,
    offset: u64,
    bytes: &[u8],
) -> Result<Frame<'_>, FormatError> {
    const NAME: &str = "segment frame";
    let mut header = bytes.get(..HEADER_BYTES).ok_or(FormatError::Truncated(NAME))?;
    if header.get_u32_le() != compute_marker(id, offset) {
        return Err(FormatError::ChecksumMismatch(NAME));
    }
    let frame = bytes.get(..header.get_u32_le() as usize + OVERHEAD_BYTES);
    let (body, checksum) =
        frame.and_then(<[u8]>::split_last_chunk).ok_or(FormatError::Truncated(NAME))?;
    if compute_checksum(id, offset, body) != u64::from_le_bytes(*checksum) {
        return Err(FormatError::ChecksumMismatch(NAME));
    }
    Ok(Frame { kind: header.get_u8(), payload: &body[HEADER_BYTES..] })
}

/// Returns whether `bytes`, read at `offset` of segment `id`, are exactly one intact frame.
pub fn is_frame_intact(id: SegmentId, offset: u64, bytes: &[u8]) -> bool {
    parse_frame(id, offset, bytes).is_ok_and(|frame| frame.get_length() == bytes.len())
}

/// Returns whether `bytes`, read at `offset` of segment `id`, consist of intact frames.
pub fn are_frames_intact(id: SegmentId, offset: u64, bytes: &[u8]) -> bool {
    let mut start = 0;
    while let Ok(frame) = parse_frame(id, offset.wrapping_add(start as u64), &bytes[start..]) {
        start += frame.get_length();
    }
    start == bytes.len()
}
