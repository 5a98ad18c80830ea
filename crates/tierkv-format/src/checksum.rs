//! CRC-64/NVME checksums.
//!
//! Under `cfg(fuzzing)`, which only `cargo fuzz` sets, every checksum is zero, so that mutated
//! input reaches the decoders.

use crc_fast::{CrcAlgorithm, Digest};

use crate::id::SegmentId;

/// Returns the CRC-64/NVME of `bytes`.
pub fn compute_crc64(bytes: &[u8]) -> u64 {
    if cfg!(fuzzing) { 0 } else { crc_fast::checksum(CrcAlgorithm::Crc64Nvme, bytes) }
}

/// Returns the CRC-64/NVME of `bytes` and their location, so that valid bytes from another segment
/// or offset fail verification.
pub fn compute_checksum(segment: SegmentId, offset: u64, bytes: &[u8]) -> u64 {
    let mut checksum = Checksum::new(segment, offset);
    checksum.update(bytes);
    checksum.finish()
}

/// Does the work of [`compute_checksum`] in steps.
pub struct Checksum(Digest);

impl Checksum {
    #[inline]
    pub fn new(segment: SegmentId, offset: u64) -> Self {
        let mut digest = Digest::new(CrcAlgorithm::Crc64Nvme);
        digest.update([segment.epoch, segment.random, offset].map(u64::to_le_bytes).as_flattened());
        Self(digest)
    }

    #[inline]
    pub fn update(&mut self, bytes: &[u8]) {
        self.0.update(bytes);
    }

    #[inline]
    pub fn finish(&self) -> u64 {
        if cfg!(fuzzing) { 0 } else { self.0.finalize() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn checksum_matches_the_standard_and_covers_the_location() {
        assert_eq!(compute_crc64(b"123456789"), 0xae8b_1486_0a79_9888);
        let segment = SegmentId { epoch: 1, random: 2 };
        let checksum = compute_checksum(segment, 0, b"block");
        assert_ne!(checksum, compute_checksum(segment, 1, b"block"));
        assert_ne!(checksum, compute_checksum(SegmentId { epoch: 1, random: 3 }, 0, b"block"));
    }
}
