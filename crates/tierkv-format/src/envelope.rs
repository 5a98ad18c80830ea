//! The length and checksum around a small object. The layout is the same in every format version.

use bytes::{Buf, BufMut, Bytes};

use crate::checksum::compute_crc64;
use crate::error::FormatError;

const HEADER_BYTES: usize = 12;
const CHECKSUM_BYTES: usize = 8;

/// One kind of enveloped Protocol Buffers message.
#[derive(Clone, Copy)]
pub struct Envelope {
    pub name: &'static str,
    pub magic: [u8; 4],
    /// The version that `encode` writes. `decode` also accepts earlier ones.
    pub version: u32,
}

impl Envelope {
    pub fn encode(self, message: &impl prost::Message) -> Bytes {
        let length = message.encoded_len();
        let mut bytes = Vec::with_capacity(HEADER_BYTES + length + CHECKSUM_BYTES);
        bytes.put_slice(&self.magic);
        bytes.put_u32_le(self.version);
        bytes.put_u32_le(length.try_into().expect("the message is shorter than 4 GiB"));
        message.encode(&mut bytes).expect("a Vec grows as needed");
        bytes.put_u64_le(compute_crc64(&bytes));
        bytes.into()
    }

    /// Returns whether the length and checksum of `bytes` are right, whatever their version.
    pub fn is_intact(bytes: &[u8]) -> bool {
        bytes.split_last_chunk().is_some_and(|(body, checksum)| {
            body.len() >= HEADER_BYTES
                && (&body[8..]).get_u32_le() as usize == body.len() - HEADER_BYTES
                && compute_crc64(body) == u64::from_le_bytes(*checksum)
        })
    }

    pub fn decode<M: prost::Message + Default>(self, bytes: &Bytes) -> Result<M, FormatError> {
        if !Self::is_intact(bytes) {
            return Err(FormatError::ChecksumMismatch(self.name));
        }
        if bytes[..4] != self.magic {
            return Err(FormatError::Malformed(self.name));
        }
        let version = (&bytes[4..]).get_u32_le();
        if !(1..=self.version).contains(&version) {
            return Err(FormatError::UnknownVersion { format: self.name, version });
        }
        M::decode(bytes.slice(HEADER_BYTES..bytes.len() - CHECKSUM_BYTES))
            .map_err(|_| FormatError::Malformed(self.name))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SegmentId;

    const ENVELOPE: Envelope = Envelope { name: "test", magic: *b"TEST", version: 1 };

    #[test]
    fn every_flipped_bit_and_truncation_is_detected() {
        let message = SegmentId { epoch: 3, random: 4 };
        let bytes = ENVELOPE.encode(&message);
        assert_eq!(ENVELOPE.decode(&bytes), Ok(message));
        for bit_index in 0..bytes.len() * 8 {
            let mut damaged = bytes.to_vec();
            damaged[bit_index / 8] ^= 1 << (bit_index % 8);
            assert!(
                !Envelope::is_intact(&damaged) && !Envelope::is_intact(&bytes[..bit_index / 8])
            );
        }
    }

    #[test]
    fn later_version_is_intact_but_refused() {
        let bytes = Envelope { version: 2, ..ENVELOPE }.encode(&SegmentId::default());
        assert!(Envelope::is_intact(&bytes));
        assert_eq!(
            ENVELOPE.decode::<SegmentId>(&bytes),
            Err(FormatError::UnknownVersion { format: "test", version: 2 })
        );
    }
}
