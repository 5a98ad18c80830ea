//! Finds the end of a RESP request without keeping its bytes.

use crate::parser::{Length, ProtocolError, RequestLimits, parse_length};

#[derive(Default)]
pub struct RequestSkipper {
    /// `None` before the header of the array.
    missing_argument_count: Option<u64>,
    /// What remains of the latest header, and of its argument.
    remaining_bytes: usize,
    /// The size of the request up to the end of those.
    request_bytes: u64,
}

impl RequestSkipper {
    /// Returns how many bytes of `input` the caller discards, and whether the request ends with them. The
    /// first `input` starts with `*`. Until the request ends, at least one byte is left.
    pub fn skip_bytes(&mut self, input: &[u8]) -> Result<(usize, bool), ProtocolError> {
        let mut offset = 0;
        loop {
            let (available_bytes, count) = (input.len() - offset, self.missing_argument_count);
            if count == Some(0) && self.remaining_bytes <= available_bytes {
                return Ok((offset + self.remaining_bytes, true));
            } else if self.remaining_bytes >= available_bytes {
                let byte_count = available_bytes.saturating_sub(1);
                self.remaining_bytes -= byte_count;
                return Ok((offset + byte_count, false));
            }
            offset += std::mem::take(&mut self.remaining_bytes);
            if count.is_some() && input[offset] != b'$' {
                return Err(ProtocolError::ExpectedBulk { actual: input[offset] });
            }
            let (value, header_bytes) = match parse_length(input, offset + 1) {
                Length::Complete { value, end } if value >= 0 => (value as u64, end - offset),
                Length::Partial => return Ok((offset, false)),
                _ => return Err(ProtocolError::InvalidBulkLength),
            };
            let byte_count = header_bytes as u64 + count.map_or(0, |_| value + 2);
            self.request_bytes += byte_count;
            let limit = RequestLimits::DEFAULT.max_request_bytes;
            if self.request_bytes > u64::from(limit) {
                return Err(ProtocolError::RequestTooLarge { limit });
            }
            self.missing_argument_count = Some(count.map_or(value, |count| count - 1));
            self.remaining_bytes = byte_count as usize;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn request_ends_at_the_same_byte_for_every_fragment_length() {
        let request = b"*3\r\n$3\r\nSET\r\n$0\r\n\r\n$12\r\n*1\r\n$2\r\nab\r\n\r\n";
        let input = [&request[..], b"PING\r\n"].concat();
        for fragment_length in 1..input.len() {
            let (mut skipper, mut start) = (RequestSkipper::default(), 0);
            for end in (1..).map(|count| input.len().min(count * fragment_length)) {
                let (byte_count, is_finished) = skipper.skip_bytes(&input[start..end]).unwrap();
                start += byte_count;
                assert_eq!(is_finished, end >= request.len());
                if is_finished {
                    break;
                }
                assert!(start < end);
            }
            assert_eq!(start, request.len());
        }
    }

    #[test]
    fn malformed_or_oversized_request_is_an_error() {
        for input in ["*2\r\n$1\r\na\r\n:1\r\n", "*1\r\n$-1\r\n", "*1\r\n$9223372036854775807\r\n"]
        {
            assert!(RequestSkipper::default().skip_bytes(input.as_bytes()).is_err(), "{input:?}");
        }
    }
}
