//! The RESP2 and RESP3 reply writer.

use std::fmt::Display;
use std::io::Write;

use crate::error::CommandError;
use crate::number::parse_integer;
use crate::score::format_score;

/// The limit on the reply to one command. It stops `MGET` or `HMGET` from multiplying a large
/// value by repeating its name.
pub const MAX_REPLY_BYTES: usize = 256 << 20;

/// The stored form has these markers for the arrays of RESP3 that RESP2 flattens.
const PAIR_ARRAY_MARKER: u8 = b'&';
const PAIR_MARKER: u8 = b'^';

/// Returns the offset of each element of `stored_reply`, or `None` if it is no well-formed array.
pub fn list_element_offsets(stored_reply: &[u8]) -> Option<Vec<usize>> {
    let (mut offsets, mut offset, mut nested_count) = (Vec::new(), 0, 0_usize);
    (stored_reply.first() == Some(&b'*')).then_some(())?;
    while let Some(rest @ [marker, ..]) = stored_reply.get(offset..) {
        let line_length = rest.iter().position(|byte| *byte == b'\n')? + 1;
        let text = rest.get(1..line_length.checked_sub(2)?)?;
        let parse_length = || Some(u32::try_from(parse_integer(text)?.max(0)).ok()? as usize);
        if offset > 0 {
            offsets.extend((nested_count == 0).then_some(offset));
            nested_count = nested_count.saturating_sub(1);
            match *marker {
                b'*' | b'~' | PAIR_ARRAY_MARKER | PAIR_MARKER => nested_count += parse_length()?,
                b'%' => nested_count += 2 * parse_length()?,
                b'$' | b'=' => offset += parse_length()? + 2,
                _ => {}
            }
        }
        offset += line_length;
    }
    (offset == stored_reply.len() && nested_count == 0).then_some(offsets)
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Protocol {
    #[default]
    Resp2,
    Resp3,
}

/// For each number below 1000: a byte for the type marker, its digits and CRLF, and in the last
/// byte the length of that line. One 8-byte store writes a header, without a branch on its length.
static SHORT_HEADERS: [u64; 1000] = {
    let mut headers = [0; 1000];
    let mut number = 0;
    while number < headers.len() {
        let digit_count = 1 + (number >= 10) as usize + (number >= 100) as usize;
        let mut line = [0; 8];
        let (mut index, mut remainder) = (digit_count, number);
        while index > 0 {
            line[index] = b'0' + (remainder % 10) as u8;
            remainder /= 10;
            index -= 1;
        }
        line[digit_count + 1] = b'\r';
        line[digit_count + 2] = b'\n';
        line[7] = digit_count as u8 + 3;
        headers[number] = u64::from_le_bytes(line);
        number += 1;
    }
    headers
};

/// Appends replies to an output buffer.
pub struct ReplyWriter<'a> {
    output: &'a mut Vec<u8>,
    protocol: Protocol,
    is_stored_form: bool,
    max_reply_bytes: u32,
}

impl<'a> ReplyWriter<'a> {
    #[inline]
    pub fn new(output: &'a mut Vec<u8>, protocol: Protocol) -> Self {
        Self { output, protocol, is_stored_form: false, max_reply_bytes: MAX_REPLY_BYTES as u32 }
    }

    /// Returns a writer of the input of [`Self::write_stored`]: RESP3, with the distinctions that
    /// only RESP2 needs.
    pub fn for_stored_form(output: &'a mut Vec<u8>) -> Self {
        Self { is_stored_form: true, ..Self::new(output, Protocol::Resp3) }
    }

    /// Lowers the limit on the reply to one command.
    #[inline]
    pub fn with_max_reply_bytes(self, byte_count: usize) -> Self {
        Self { max_reply_bytes: byte_count.min(MAX_REPLY_BYTES) as u32, ..self }
    }

    #[inline]
    pub fn get_max_reply_bytes(&self) -> usize {
        self.max_reply_bytes as usize
    }

    /// Returns the length of the output buffer.
    #[inline]
    pub fn get_length(&self) -> usize {
        self.output.len()
    }

    /// Discards everything after an earlier [`Self::get_length`].
    pub fn truncate(&mut self, length: usize) {
        self.output.truncate(length);
    }

    #[inline]
    pub fn write_ok(&mut self) {
        self.output.extend_from_slice(b"+OK\r\n");
    }

    /// Writes a simple string. CR and LF become spaces, so `text` cannot forge a reply.
    pub fn write_simple(&mut self, text: impl Display) {
        self.write_line(b'+', text);
    }

    /// Writes an error. `error` starts with the error code. CR and LF become spaces.
    pub fn write_error(&mut self, error: impl Display) {
        self.write_line(b'-', error);
    }

    /// Like [`Self::write_simple`], for any bytes.
    pub fn write_raw_simple(&mut self, text: &[u8]) {
        self.write_raw_line(b'+', text);
    }

    /// Like [`Self::write_error`], for any bytes.
    pub fn write_raw_error(&mut self, error: &[u8]) {
        self.write_raw_line(b'-', error);
    }

    pub fn write_big_number(&mut self, digits: &[u8]) {
        match self.protocol {
            Protocol::Resp2 => self.write_bulk(digits),
            Protocol::Resp3 => self.write_raw_line(b'(', digits),
        }
    }

    pub fn write_boolean(&mut self, value: bool) {
        match self.protocol {
            Protocol::Resp2 => self.write_integer(value.into()),
            Protocol::Resp3 => self.write_raw_line(b'#', if value { b"t" } else { b"f" }),
        }
    }

    #[inline]
    pub fn write_integer(&mut self, value: i64) {
        self.write_header(b':', value);
    }

    #[inline(always)]
    pub fn write_bulk(&mut self, value: &[u8]) {
        let Some(&header) = SHORT_HEADERS.get(value.len()) else {
            return self.write_long_bulk(value);
        };
        let header_length = (header >> 56) as usize;
        self.output.reserve(size_of::<u64>() + value.len() + 2);
        let start = self.output.len();
        // SAFETY: `header_length` is below 8, so every write is within the reserved capacity, and
        // the three writes initialize all bytes up to the new length. `value` cannot overlap the
        // exclusively borrowed buffer.
        unsafe {
            let target = self.output.as_mut_ptr().add(start);
            target.cast::<[u8; 8]>().write((header | u64::from(b'$')).to_le_bytes());
            copy_value(value, target.add(header_length));
            target.add(header_length + value.len()).cast::<[u8; 2]>().write(*b"\r\n");
            self.output.set_len(start + header_length + value.len() + 2);
        }
    }

    #[inline(always)]
    pub fn write_optional_bulk(&mut self, value: Option<&[u8]>) {
        match value {
            Some(value) => self.write_bulk(value),
            None => self.write_null(),
        }
    }

    #[inline]
    pub fn write_null(&mut self) {
        match self.protocol {
            Protocol::Resp2 => self.output.extend_from_slice(b"$-1\r\n"),
            Protocol::Resp3 => self.output.extend_from_slice(b"_\r\n"),
        }
    }

    pub fn write_null_array(&mut self) {
        match self.protocol {
            Protocol::Resp3 if !self.is_stored_form => self.write_null(),
            _ => self.write_header(b'*', -1),
        }
    }

    pub fn write_score(&mut self, score: f64) {
        let text = format_score(score);
        if self.protocol == Protocol::Resp2 {
            return self.write_bulk(&text);
        }
        for part in [b",", &text[..], b"\r\n"] {
            self.output.extend_from_slice(part);
        }
    }

    pub fn write_optional_score(&mut self, score: Option<f64>) {
        match score {
            Some(score) => self.write_score(score),
            None => self.write_null(),
        }
    }

    /// Starts an array of pairs, which is flat in RESP2. Each starts with [`Self::write_pair_header`].
    pub fn write_pair_array_header(&mut self, pair_count: usize) {
        match self.protocol {
            Protocol::Resp2 => self.write_array_header(pair_count * 2),
            _ if self.is_stored_form && pair_count > 0 => {
                self.write_header(PAIR_ARRAY_MARKER, pair_count as i64);
            }
            Protocol::Resp3 => self.write_array_header(pair_count),
        }
    }

    #[inline]
    pub fn write_pair_header(&mut self) {
        if self.protocol == Protocol::Resp3 {
            self.write_header(if self.is_stored_form { PAIR_MARKER } else { b'*' }, 2);
        }
    }

    #[inline]
    pub fn write_array_header(&mut self, element_count: usize) {
        self.write_header(b'*', element_count as i64);
    }

    /// Starts a message that answers no request. Only RESP3 has them.
    pub fn write_push_header(&mut self, element_count: usize) {
        self.write_header(b'>', element_count as i64);
    }

    #[inline]
    pub fn write_map_header(&mut self, pair_count: usize) {
        match self.protocol {
            Protocol::Resp2 => self.write_array_header(pair_count * 2),
            Protocol::Resp3 => self.write_header(b'%', pair_count as i64),
        }
    }

    pub fn write_set_header(&mut self, element_count: usize) {
        match self.protocol {
            Protocol::Resp2 => self.write_array_header(element_count),
            Protocol::Resp3 => self.write_header(b'~', element_count as i64),
        }
    }

    /// Writes preformatted text, as `INFO` and `CLUSTER NODES` return it.
    pub fn write_verbatim(&mut self, text: impl AsRef<[u8]>) {
        self.write_verbatim_with_format(b"txt", text.as_ref());
    }

    pub fn write_verbatim_with_format(&mut self, format: &[u8; 3], text: &[u8]) {
        if self.protocol == Protocol::Resp2 {
            return self.write_bulk(text);
        }
        self.write_header(b'=', text.len() as i64 + 4);
        for part in [format, &b":"[..], text, b"\r\n"] {
            self.output.extend_from_slice(part);
        }
    }

    /// Returns whether a bulk string was written after the length was `start`.
    pub fn has_bulk_since(&self, start: usize) -> bool {
        self.output[start..].split(|byte| *byte == b'\n').any(|line| line.starts_with(b"$"))
    }

    /// Writes the output of [`Self::for_stored_form`] in this writer's protocol. Other bytes give a
    /// `CORRUPT` error.
    pub fn write_stored(&mut self, stored_reply: &[u8]) {
        let start = self.get_length();
        let mut rest = stored_reply;
        while !rest.is_empty() {
            let Some(next) = self.convert_element(rest) else {
                self.truncate(start);
                return self.write_error(CommandError::MalformedReply);
            };
            rest = next;
        }
    }

    /// Converts one scalar or aggregate header and returns the input after it.
    fn convert_element<'b>(&mut self, input: &'b [u8]) -> Option<&'b [u8]> {
        let (line, rest) = input.split_at(input.iter().position(|&byte| byte == b'\n')? + 1);
        let (&marker, text) = line.strip_suffix(b"\r\n")?.split_first()?;
        let parse_length =
            || u32::try_from(parse_integer(text)?).ok().map(|length| length as usize);
        match marker {
            b'*' if text == b"-1" => self.write_null_array(),
            b',' if self.protocol == Protocol::Resp2 => self.write_bulk(text),
            PAIR_ARRAY_MARKER => self.write_pair_array_header(parse_length()?),
            PAIR_MARKER => self.write_pair_header(),
            b'+' | b'-' | b':' | b'*' | b',' => self.output.extend_from_slice(line),
            b'_' => self.write_null(),
            b'#' => self.write_boolean(text == b"t"),
            b'(' => self.write_big_number(text),
            b'%' => self.write_map_header(parse_length()?),
            b'~' => self.write_set_header(parse_length()?),
            b'$' | b'=' => {
                let (value, rest) = rest.split_at_checked(parse_length()?)?;
                match marker {
                    b'=' => {
                        let (format, text) = value.split_first_chunk()?;
                        self.write_verbatim_with_format(format, text.strip_prefix(b":")?);
                    }
                    _ => self.write_bulk(value),
                }
                return rest.strip_prefix(b"\r\n");
            }
            _ => return None,
        }
        Some(rest)
    }

    /// Fails if more than [`Self::get_max_reply_bytes`] were written after the length was `start`.
    #[inline]
    pub(crate) fn check_reply_size(&self, start: usize) -> Result<(), CommandError> {
        if self.output.len() - start > self.get_max_reply_bytes() {
            Err(CommandError::ReplyTooLarge(self.max_reply_bytes))
        } else {
            Ok(())
        }
    }

    #[inline(always)]
    fn write_header(&mut self, marker: u8, number: i64) {
        match usize::try_from(number).ok().and_then(|index| SHORT_HEADERS.get(index)) {
            Some(&header) => {
                let end = self.output.len() + (header >> 56) as usize;
                self.output.extend_from_slice(&(header | u64::from(marker)).to_le_bytes());
                self.output.truncate(end);
            }
            None => self.write_long_header(marker, number),
        }
    }

    #[inline(never)]
    fn write_long_header(&mut self, marker: u8, number: i64) {
        self.output.push(marker);
        self.output.extend_from_slice(itoa::Buffer::new().format(number).as_bytes());
        self.output.extend_from_slice(b"\r\n");
    }

    #[inline(never)]
    fn write_long_bulk(&mut self, value: &[u8]) {
        self.write_header(b'$', value.len() as i64);
        self.output.reserve(value.len() + 2);
        self.output.extend_from_slice(value);
        self.output.extend_from_slice(b"\r\n");
    }

    fn write_line(&mut self, marker: u8, text: impl Display) {
        self.output.push(marker);
        let start = self.output.len();
        write!(self.output, "{text}").expect("writing to a Vec cannot fail");
        self.finish_line(start);
    }

    fn write_raw_line(&mut self, marker: u8, text: &[u8]) {
        self.output.push(marker);
        self.output.extend_from_slice(text);
        self.finish_line(self.output.len() - text.len());
    }

    fn finish_line(&mut self, start: usize) {
        for byte in &mut self.output[start..] {
            if matches!(byte, b'\r' | b'\n') {
                *byte = b' ';
            }
        }
        self.output.extend_from_slice(b"\r\n");
    }
}

/// Copies `value` to `target`. A value of 4 to 32 bytes takes eight overlapping moves, because
/// `memcpy` branches on the length, which is unpredictable across the fields of a row.
///
/// # Safety
/// `target` must be valid for writing `value.len()` bytes and must not overlap `value`.
#[inline(always)]
unsafe fn copy_value(value: &[u8], target: *mut u8) {
    if (4..=32).contains(&value.len()) {
        for index in 0..8 {
            let offset = (index * 4).min(value.len() - 4);
            // SAFETY: `offset + 4 <= value.len()`, so both ranges are valid.
            unsafe { target.add(offset).copy_from_nonoverlapping(value.as_ptr().add(offset), 4) };
        }
    } else {
        // SAFETY: the caller guarantees it.
        unsafe { target.copy_from_nonoverlapping(value.as_ptr(), value.len()) };
    }
}
