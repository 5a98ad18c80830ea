//! The client side of RESP2: command encoding and allocation-free reply parsing.

use std::io;

const MAX_NESTING_DEPTH: u32 = 16;
const MAX_BULK_LENGTH: i64 = 512 << 20;

/// A reply that borrows from the receive buffer.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Frame<'a> {
    Simple(&'a [u8]),
    Error(&'a [u8]),
    Integer(i64),
    Bulk(&'a [u8]),
    Null,
    Array(Elements<'a>),
}

/// The elements of a complete array frame.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Elements<'a> {
    pub count: usize,
    bytes: &'a [u8],
}

impl<'a> Elements<'a> {
    pub fn iter(&self) -> impl Iterator<Item = Frame<'a>> + use<'a> {
        let mut remaining = self.bytes;
        std::iter::from_fn(move || {
            let (frame, length) = parse_frame(remaining).ok()??;
            remaining = &remaining[length..];
            Some(frame)
        })
    }
}

/// Parses one frame and returns it with its length, or `None` if `input` is incomplete.
#[inline]
pub fn parse_frame(input: &[u8]) -> io::Result<Option<(Frame<'_>, usize)>> {
    match input.first() {
        Some(b'*') => parse_array(input, 0),
        _ => parse_scalar(input),
    }
}

#[inline(always)]
fn parse_scalar(input: &[u8]) -> io::Result<Option<(Frame<'_>, usize)>> {
    let Some((line, start)) = split_line(input)? else { return Ok(None) };
    let frame = match input[0] {
        b'$' => match parse_integer(line)? {
            -1 => Frame::Null,
            length @ 0..=MAX_BULK_LENGTH => {
                let end = start + length as usize;
                return match input.get(end..end + 2) {
                    None => Ok(None),
                    Some(b"\r\n") => Ok(Some((Frame::Bulk(&input[start..end]), end + 2))),
                    Some(_) => Err(create_error("bulk string does not end with CRLF")),
                };
            }
            _ => return Err(create_error("bulk length is out of range")),
        },
        b'+' => Frame::Simple(line),
        b'-' => Frame::Error(line),
        b':' => Frame::Integer(parse_integer(line)?),
        _ => return Err(create_error("unknown frame type")),
    };
    Ok(Some((frame, start)))
}

fn parse_array(input: &[u8], depth: u32) -> io::Result<Option<(Frame<'_>, usize)>> {
    if depth == MAX_NESTING_DEPTH {
        return Err(create_error("arrays are nested too deeply"));
    }
    let Some((line, start)) = split_line(input)? else { return Ok(None) };
    let Ok(count) = usize::try_from(parse_integer(line)?) else {
        return Ok(Some((Frame::Null, start)));
    };
    let mut end = start;
    for _ in 0..count {
        let element = match input.get(end) {
            Some(b'*') => parse_array(&input[end..], depth + 1)?,
            _ => parse_scalar(&input[end..])?,
        };
        let Some((_, length)) = element else { return Ok(None) };
        end += length;
    }
    Ok(Some((Frame::Array(Elements { count, bytes: &input[start..end] }), end)))
}

/// Returns the first line without its type byte, and the offset that follows the line.
#[inline(always)]
fn split_line(input: &[u8]) -> io::Result<Option<(&[u8], usize)>> {
    match input.iter().position(|&byte| byte == b'\n') {
        None => Ok(None),
        Some(end) if end >= 2 && input[end - 1] == b'\r' => Ok(Some((&input[1..end - 1], end + 1))),
        Some(_) => Err(create_error("line does not end with CRLF")),
    }
}

#[inline(always)]
fn parse_integer(text: &[u8]) -> io::Result<i64> {
    let (sign, digits) = text.strip_prefix(b"-").map_or((1, text), |digits| (-1, digits));
    digits
        .iter()
        .try_fold(0i64, |value, digit| {
            digit
                .is_ascii_digit()
                .then(|| value.checked_mul(10)?.checked_add(sign * i64::from(digit - b'0')))?
        })
        .filter(|_| !digits.is_empty())
        .ok_or_else(|| create_error("invalid integer"))
}

#[cold]
fn create_error(reason: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("malformed RESP reply: {reason}"))
}

/// Appends an array header (`marker` is `*`) or a bulk string header (`$`).
#[inline]
pub fn write_header(output: &mut Vec<u8>, marker: u8, length: usize) {
    output.push(marker);
    output.extend_from_slice(itoa::Buffer::new().format(length).as_bytes());
    output.extend_from_slice(b"\r\n");
}

pub fn write_bulk(output: &mut Vec<u8>, bytes: &[u8]) {
    write_header(output, b'$', bytes.len());
    output.extend_from_slice(bytes);
    output.extend_from_slice(b"\r\n");
}

pub fn write_command(output: &mut Vec<u8>, arguments: &[impl AsRef<[u8]>]) {
    write_header(output, b'*', arguments.len());
    for argument in arguments {
        write_bulk(output, argument.as_ref());
    }
}

/// Returns the first word of an error reply.
pub fn get_error_code(message: &[u8]) -> &str {
    let word = message.split(|&byte| byte == b' ').next().unwrap_or_default();
    std::str::from_utf8(word).unwrap_or("INVALID")
}

/// Whether `code` promises that the command was not applied.
pub fn is_refusal(code: &str) -> bool {
    matches!(
        code,
        "MOVED"
            | "ASK"
            | "TRYAGAIN"
            | "OOM"
            | "UNAVAILABLE"
            | "CORRUPT"
            | "CLUSTERDOWN"
            | "LOADING"
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_proper_prefix_is_incomplete() {
        let input = b"*4\r\n$3\r\na\r\n\r\n$-1\r\n*1\r\n:-12\r\n-OOM full\r\n";
        for length in 0..input.len() {
            assert_eq!(parse_frame(&input[..length]).unwrap(), None, "length {length}");
        }
        let (Frame::Array(elements), length) = parse_frame(input).unwrap().unwrap() else {
            panic!("not an array")
        };
        assert_eq!(length, input.len());
        let frames: Vec<_> = elements.iter().collect();
        assert_eq!(
            (frames[0], frames[1], frames[3]),
            (Frame::Bulk(b"a\r\n"), Frame::Null, Frame::Error(b"OOM full"))
        );
    }

    #[test]
    fn malformed_replies_are_errors() {
        let nested = b"*1\r\n".repeat(100);
        for input in [
            &b"?\r\n"[..],
            b"$1\r\nab\r\n",
            b":\r\n",
            b":99999999999999999999\r\n",
            b"$-2\r\n",
            b"\n",
            &nested,
        ] {
            assert!(parse_frame(input).is_err(), "{}", input.escape_ascii());
        }
    }
}
