//! Follows the record boundaries of a TLS stream. rustls does not tell whether it holds a partial record.

const HEADER_BYTES: usize = 5;

#[derive(Default)]
pub(super) struct RecordTracker {
    header: [u8; HEADER_BYTES],
    header_length: usize,
    missing_payload_bytes: usize,
}

impl RecordTracker {
    /// Records the next `bytes` of the stream.
    pub fn record_input(&mut self, mut bytes: &[u8]) {
        loop {
            let payload_bytes = self.missing_payload_bytes.min(bytes.len());
            self.missing_payload_bytes -= payload_bytes;
            let Some((byte, remainder)) = bytes[payload_bytes..].split_first() else { return };
            (self.header[self.header_length], bytes) = (*byte, remainder);
            self.header_length = (self.header_length + 1) % HEADER_BYTES;
            if self.header_length == 0 {
                let [.., high, low] = self.header;
                self.missing_payload_bytes = u16::from_be_bytes([high, low]).into();
            }
        }
    }

    pub fn has_partial_record(&self) -> bool {
        self.header_length > 0 || self.missing_payload_bytes > 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn boundaries_are_found_wherever_a_read_ends() {
        let stream =
            [&[23, 3, 3, 1, 2][..], &[9; 258], &[23, 3, 3, 0, 0], &[23, 3, 3, 0, 1, 9]].concat();
        for offset in 0..stream.len() {
            let mut tracker = RecordTracker::default();
            tracker.record_input(&stream[..offset]);
            assert_eq!(tracker.has_partial_record(), ![0, 263, 268].contains(&offset));
            tracker.record_input(&stream[offset..]);
            assert!(!tracker.has_partial_record());
        }
    }
}
