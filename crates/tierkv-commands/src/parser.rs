//! The incremental parser of RESP and inline requests.
//!
//! The parser records argument locations and copies nothing. It keeps its progress in a partial
//! request, so the total time is linear in the input however the input is fragmented.

use crate::arguments::{Arguments, Span};
use crate::inline::split_inline_request;
use crate::number::parse_integer;

/// The longest `i64` has 20 characters, so a longer length line is invalid.
const MAX_LENGTH_CHARACTERS: usize = 20;
/// Span capacity above this count is freed after the request that needed it.
const RETAINED_SPAN_COUNT: usize = 16 * 1024;

/// Limits on one request. Each is enforced from the headers, before the data is buffered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RequestLimits {
    pub max_argument_count: u32,
    /// Includes the RESP framing.
    pub max_request_bytes: u32,
    pub max_inline_bytes: u32,
}

impl RequestLimits {
    /// Above the value limit, so that an oversized value gets an error on an open connection.
    pub const DEFAULT: Self = Self {
        max_argument_count: 1 << 20,
        max_request_bytes: 64 << 20,
        max_inline_bytes: 64 << 10,
    };
    /// Enough for `HELLO 3 AUTH user password SETNAME name`.
    pub const UNAUTHENTICATED: Self =
        Self { max_argument_count: 10, max_request_bytes: 16 << 10, max_inline_bytes: 16 << 10 };
}

/// Input that cannot be parsed. `Display` gives the reply; the connection must then be closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProtocolError {
    #[error("ERR Protocol error: invalid multibulk length")]
    InvalidArgumentCount,
    #[error("ERR Protocol error: invalid multibulk length (the limit is {limit} arguments)")]
    TooManyArguments { limit: u32 },
    #[error("ERR Protocol error: invalid bulk length")]
    InvalidBulkLength,
    #[error("ERR Protocol error: invalid bulk length (the limit is {limit} bytes per request)")]
    RequestTooLarge { limit: u32 },
    #[error("ERR Protocol error: expected '$', got '{}'", .actual.escape_ascii())]
    ExpectedBulk { actual: u8 },
    #[error("ERR Protocol error: invalid CRLF in request")]
    MissingTerminator,
    #[error("ERR Protocol error: too big inline request")]
    InlineTooLarge,
    #[error("ERR Protocol error: unbalanced quotes in request")]
    UnbalancedQuotes,
    /// Without this check, the body of a browser's cross-site request would run as commands.
    #[error("ERR Protocol error: this port does not serve HTTP")]
    HttpRequest,
}

/// A complete request, valid until [`RequestParser::release_frames`].
#[derive(Clone, Copy, Debug)]
pub struct Frame {
    length: u32,
    first_span: u32,
    span_count: u32,
}

impl Frame {
    /// Returns the number of input bytes that the request occupies.
    #[inline]
    pub fn get_length(self) -> usize {
        self.length as usize
    }

    /// Returns true for a blank line or an empty array, which get no reply.
    #[inline]
    pub fn is_empty(self) -> bool {
        self.span_count == 0
    }
}

/// The parser state of one connection.
pub struct RequestParser {
    limits: RequestLimits,
    /// The spans of unreleased frames, then those of the partial request.
    spans: Vec<Span>,
    complete_span_count: usize,
    /// The number of bytes of the partial request that are already parsed.
    offset: usize,
    /// The number of arguments that the partial RESP request still lacks.
    missing_argument_count: usize,
}

impl RequestParser {
    pub fn new(limits: RequestLimits) -> Self {
        Self {
            limits,
            spans: Vec::new(),
            complete_span_count: 0,
            offset: 0,
            missing_argument_count: 0,
        }
    }

    pub fn set_limits(&mut self, limits: RequestLimits) {
        self.limits = limits;
    }

    /// Parses the request at the start of `input`.
    ///
    /// After `Ok(None)`, the next call must pass the same bytes followed by more; their address may
    /// differ. `input` is mutable because an inline request is unescaped in place.
    #[inline]
    pub fn parse(&mut self, input: &mut [u8]) -> Result<Option<Frame>, ProtocolError> {
        let length = match input.first() {
            None => None,
            Some(b'*') => self.parse_array(input)?,
            Some(_) => self.parse_inline(input)?,
        };
        let Some(length) = length else { return Ok(None) };
        let first_span = std::mem::replace(&mut self.complete_span_count, self.spans.len());
        self.offset = 0;
        Ok(Some(Frame {
            length: length as u32,
            first_span: first_span as u32,
            span_count: (self.spans.len() - first_span) as u32,
        }))
    }

    /// Returns the arguments of `frame`. `input` must start at the frame's first byte.
    #[inline]
    pub fn get_arguments<'a>(&'a self, frame: Frame, input: &'a [u8]) -> Arguments<'a> {
        let first_span = frame.first_span as usize;
        Arguments {
            bytes: input,
            spans: &self.spans[first_span..first_span + frame.span_count as usize],
        }
    }

    /// Invalidates every frame returned so far and keeps the progress in a partial request.
    #[inline]
    pub fn release_frames(&mut self) {
        if self.complete_span_count == 0 {
            return;
        }
        self.spans.drain(..self.complete_span_count);
        self.complete_span_count = 0;
        if self.spans.capacity() > RETAINED_SPAN_COUNT {
            self.spans.shrink_to(RETAINED_SPAN_COUNT);
        }
    }

    /// Returns the heap memory that the parser occupies.
    pub fn get_size_bytes(&self) -> usize {
        self.spans.capacity() * size_of::<Span>()
    }

    #[inline]
    fn parse_array(&mut self, input: &[u8]) -> Result<Option<usize>, ProtocolError> {
        let mut offset = self.offset;
        let mut missing_count = self.missing_argument_count;
        if offset == 0 {
            let (count, end) = match parse_length(input, 1) {
                Length::Complete { value, end } => (value.max(0), end),
                Length::Partial => return Ok(None),
                Length::Invalid => return Err(ProtocolError::InvalidArgumentCount),
            };
            if count > i64::from(self.limits.max_argument_count) {
                return Err(ProtocolError::TooManyArguments {
                    limit: self.limits.max_argument_count,
                });
            }
            (offset, missing_count) = (end, count as usize);
        }
        while missing_count > 0 {
            let Some((span, end)) = parse_bulk(input, offset, self.limits.max_request_bytes)?
            else {
                (self.offset, self.missing_argument_count) = (offset, missing_count);
                return Ok(None);
            };
            self.spans.push(span);
            offset = end;
            missing_count -= 1;
        }
        Ok(Some(offset))
    }

    #[cold]
    fn parse_inline(&mut self, input: &mut [u8]) -> Result<Option<usize>, ProtocolError> {
        let limit = self.limits.max_inline_bytes as usize;
        let search_end = input.len().min(limit);
        let Some(line_end) = (self.offset..search_end).find(|&index| input[index] == b'\n') else {
            self.offset = search_end;
            return if search_end == limit { Err(ProtocolError::InlineTooLarge) } else { Ok(None) };
        };
        let text_end = line_end - usize::from(input[..line_end].ends_with(b"\r"));
        split_inline_request(&mut input[..text_end], &mut self.spans)?;
        let arguments = Arguments { bytes: input, spans: &self.spans[self.complete_span_count..] };
        if arguments.len() > self.limits.max_argument_count as usize {
            return Err(ProtocolError::TooManyArguments { limit: self.limits.max_argument_count });
        }
        let is_http =
            |name: &[u8]| name.eq_ignore_ascii_case(b"post") || name.eq_ignore_ascii_case(b"host:");
        if arguments.iter().next().is_some_and(is_http) {
            return Err(ProtocolError::HttpRequest);
        }
        Ok(Some(line_end + 1))
    }
}

/// Parses the bulk string at `offset` and returns its span and the offset after it.
#[inline(always)]
fn parse_bulk(
    input: &[u8],
    offset: usize,
    limit: u32,
) -> Result<Option<(Span, usize)>, ProtocolError> {
    match input.get(offset) {
        Some(b'$') => {}
        Some(&actual) => return Err(ProtocolError::ExpectedBulk { actual }),
        None => return Ok(None),
    }
    let (length, start) = match parse_length(input, offset + 1) {
        Length::Complete { value, end } if value >= 0 => (value as u64, end),
        Length::Partial => return Ok(None),
        _ => return Err(ProtocolError::InvalidBulkLength),
    };
    if start as u64 + length + 2 > u64::from(limit) {
        return Err(ProtocolError::RequestTooLarge { limit });
    }
    let end = start + length as usize;
    match input.get(end..end + 2) {
        Some(terminator) if terminator == b"\r\n" => {
            Ok(Some((Span::new(start, length as usize), end + 2)))
        }
        Some(_) => Err(ProtocolError::MissingTerminator),
        None => Ok(None),
    }
}

pub(crate) enum Length {
    Complete { value: i64, end: usize },
    Partial,
    Invalid,
}

/// Parses the decimal number and CRLF at `offset`, with fast paths for one and two digits.
#[inline(always)]
pub(crate) fn parse_length(input: &[u8], offset: usize) -> Length {
    match input.get(offset..offset + 4) {
        Some(&[ones @ b'0'..=b'9', b'\r', b'\n', _]) => {
            Length::Complete { value: i64::from(ones - b'0'), end: offset + 3 }
        }
        Some(&[tens @ b'1'..=b'9', ones @ b'0'..=b'9', b'\r', b'\n']) => Length::Complete {
            value: i64::from((tens - b'0') * 10 + (ones - b'0')),
            end: offset + 4,
        },
        _ => parse_any_length(input, offset),
    }
}

#[inline(never)]
fn parse_any_length(input: &[u8], offset: usize) -> Length {
    let line = &input[offset..];
    let Some(length) = line.iter().take(MAX_LENGTH_CHARACTERS + 1).position(|&byte| byte == b'\r')
    else {
        return if line.len() > MAX_LENGTH_CHARACTERS { Length::Invalid } else { Length::Partial };
    };
    match (parse_integer(&line[..length]), line.get(length + 1)) {
        (Some(value), Some(b'\n')) => Length::Complete { value, end: offset + length + 2 },
        (Some(_), None) => Length::Partial,
        _ => Length::Invalid,
    }
}
