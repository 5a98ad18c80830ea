//! The input buffer of a connection, and the requests parsed from it.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};

use bytes::BufMut;
use bytes::buf::Limit;
use smallvec::SmallVec;
use tierkv_commands::{
    Arguments, Command, CommandError, CommandId, CommandKind, Frame, ProtocolError, RequestLimits,
    RequestParser, RequestSkipper, Role, WriteEffect, WriteKind, find_command, resolve_command,
};
use tierkv_format::{Key, KeyHasher, Position};
use tokio::io::AsyncRead;

use super::cpu_prefetch::CpuPrefetcher;
use super::request_batch::RequestBatch;
use crate::buffer_pool::BufferPool;
use crate::server::Server;

const INITIAL_CAPACITY: usize = 4 * 1024;
/// The buffer of a busy connection grows to this size, so that one read takes many requests.
pub(super) const STREAMING_CAPACITY: usize = 64 * 1024;
/// A larger buffer is freed once its input is consumed, even if the connection never becomes idle.
const MAX_RETAINED_CAPACITY: usize = 4 << 20;
const SLOW_GROWTH_BYTES: usize = 1 << 20;
/// The number of requests whose rows are prefetched before the first of them runs.
const PREFETCH_WINDOW: usize = 64;
/// A write needs more cache lines, and its time slice may end before it runs.
const PREFETCHED_WRITE_COUNT: usize = 16;

type Positions = SmallVec<[Position; PREFETCH_WINDOW]>;

/// A command with valid arity and key lengths.
#[derive(Clone, Copy)]
pub(crate) struct Request<'a> {
    pub command: &'static Command,
    pub arguments: Arguments<'a>,
    /// The RESP request that was parsed, or nothing.
    pub frame: &'a [u8],
    pub first_key: Option<Key<'a>>,
    pub key_count: usize,
    pub batch: &'a RequestBatch,
}

impl<'a> Request<'a> {
    #[inline]
    pub fn resolve(
        arguments: Arguments<'a>,
        hasher: KeyHasher,
        batch: &'a RequestBatch,
    ) -> Result<Self, CommandError> {
        let command = resolve_command(arguments)?;
        let mut keys = command.get_keys(arguments);
        let key_count = keys.len();
        let first_key = keys.next().map(|key| hasher.hash_key(key));
        Ok(Self { command, arguments, frame: &[], first_key, key_count, batch })
    }

    /// Returns the RESP array that holds `arguments`, unless they are inline or were rewritten.
    #[inline]
    pub fn get_encoded(&self) -> Option<&'a [u8]> {
        let is_parsed = self.frame.as_ptr_range().contains(&self.arguments.get(0).as_ptr());
        Some(self.frame).filter(|frame| is_parsed && frame[0] == b'*')
    }

    /// Returns `None` unless the command writes.
    #[inline]
    pub fn get_write_effect(&self, server: &Server) -> Option<WriteEffect> {
        self.command
            .get_write_effect(self.arguments, || self.batch.get_time(&server.engine).latest_ms)
    }

    pub fn hash_keys(self, hasher: KeyHasher) -> impl Iterator<Item = Key<'a>> {
        let other_keys = self.command.get_keys(self.arguments).skip(1);
        self.first_key.into_iter().chain(other_keys.map(move |key| hasher.hash_key(key)))
    }
}

/// Returns the kind of a request that may write, or of the command that it wraps in `ONCE`.
#[inline]
pub(crate) fn find_write_kind(command: &Command, arguments: Arguments<'_>) -> WriteKind {
    let name = (command.id == CommandId::Once).then(|| arguments.iter().nth(3));
    let command = name.flatten().and_then(find_command).unwrap_or(command);
    command.get_write_kind().unwrap_or(WriteKind::Store)
}

fn is_read(arguments: Arguments<'_>) -> bool {
    let command = arguments.iter().next().and_then(find_command);
    command.is_some_and(|command| command.kind == CommandKind::Read)
}

#[derive(Clone, Copy)]
struct ParsedRequest {
    frame: Frame,
    /// `None` for an empty or invalid request.
    command: Option<&'static Command>,
    first_position: Option<Position>,
}

#[derive(Clone, Copy)]
pub(super) struct NextWrite {
    pub kind: WriteKind,
    pub first_position: Option<Position>,
    pub request_bytes: usize,
    /// The buffered bytes that follow the request.
    pub following_bytes: usize,
}

pub(super) enum Next<'a> {
    Request(Request<'a>),
    Invalid(CommandError),
    Blank,
}

pub(super) struct Input {
    buffer: Vec<u8>,
    /// The offset of the first request that has not run.
    start: usize,
    parser: RequestParser,
    /// Consecutive requests. The one at `next_index` begins at `start`.
    window: Vec<ParsedRequest>,
    next_index: usize,
    /// The memory of the requests in `window` below this index has been prefetched.
    prefetched_count: usize,
    /// The error that follows the requests in `window`.
    protocol_error: Option<ProtocolError>,
    /// Present while the request at `start` is discarded.
    skipper: Option<RequestSkipper>,
    /// This many bytes before the end of the input, a request is known to start.
    unscanned_bytes: usize,
    /// The requests that precede this many bytes at the end of the input are reads.
    unclassified_bytes: usize,
    /// The latest read filled the buffer, so the socket probably holds more.
    pub is_streaming: bool,
}

impl Input {
    pub fn new() -> Self {
        Self {
            buffer: Vec::new(),
            start: 0,
            parser: RequestParser::new(RequestLimits::UNAUTHENTICATED),
            window: Vec::new(),
            next_index: 0,
            prefetched_count: 0,
            protocol_error: None,
            skipper: None,
            unscanned_bytes: 0,
            unclassified_bytes: 0,
            is_streaming: false,
        }
    }

    pub fn get_length(&self) -> usize {
        self.buffer.len() - self.start
    }

    pub fn get_size_bytes(&self) -> usize {
        self.buffer.capacity()
            + self.parser.get_size_bytes()
            + self.window.capacity() * size_of::<ParsedRequest>()
    }

    /// Returns whether a read needs no larger buffer.
    #[inline]
    pub fn has_space(&self) -> bool {
        self.buffer.capacity() - self.buffer.len() >= INITIAL_CAPACITY / 2
    }

    /// Makes space for a read. Returns false if that needs a growth that `may_grow` refuses; it
    /// gets the old and the new capacity. A large buffer doubles unless `is_growth_slow`.
    #[inline]
    pub fn make_space(
        &mut self,
        is_growth_slow: bool,
        may_grow: impl FnOnce(usize, usize) -> bool,
    ) -> bool {
        if self.start == self.buffer.len() {
            self.start = 0;
            self.buffer.clear();
            self.buffer.reserve(INITIAL_CAPACITY);
        }
        if self.buffer.capacity() > MAX_RETAINED_CAPACITY {
            self.shrink_if_consumed();
        }
        let capacity = self.buffer.capacity();
        let is_small = self.is_streaming && capacity < STREAMING_CAPACITY;
        if !is_small && self.has_space() {
            return true;
        }
        // Moving a bounded multiple of the bytes that it frees keeps the total cost linear.
        let is_compactable = 3 * self.start >= self.get_length();
        let slow_growth_bytes = capacity.min(SLOW_GROWTH_BYTES).max(capacity / 4);
        let new_capacity = capacity + if is_growth_slow { slow_growth_bytes } else { capacity };
        let is_growing = (is_small || !is_compactable) && may_grow(capacity, new_capacity);
        if is_compactable || (!is_growing && self.start >= capacity / 8) {
            self.buffer.drain(..self.start);
            self.start = 0;
        }
        if is_growing {
            self.buffer.reserve_exact(new_capacity - self.buffer.len());
        }
        self.buffer.len() < self.buffer.capacity()
    }

    /// Makes space for the rest of a request, after `may_grow` has refused to double the buffer.
    #[cold]
    pub fn make_request_space(&mut self, may_grow: impl FnOnce(usize, usize) -> bool) -> bool {
        self.buffer.drain(..std::mem::take(&mut self.start));
        let (capacity, added_bytes) = (self.buffer.capacity(), self.buffer.capacity() / 16);
        if !self.has_space() && may_grow(capacity, capacity + added_bytes) {
            self.buffer.reserve_exact(capacity + added_bytes - self.buffer.len());
        }
        self.has_space()
    }

    /// Discards the incomplete request that fills the buffer, and its remainder as that arrives. Returns false
    /// for an inline request.
    #[cold]
    pub fn try_discard_request(&mut self) -> bool {
        if self.buffer.get(self.start) != Some(&b'*') {
            return false;
        }
        self.window.clear();
        (self.next_index, self.parser) = (0, RequestParser::new(RequestLimits::DEFAULT));
        self.skipper = Some(RequestSkipper::default());
        self.skip_discarded_bytes();
        self.buffer.drain(..std::mem::take(&mut self.start));
        self.buffer.shrink_to(STREAMING_CAPACITY);
        true
    }

    fn skip_discarded_bytes(&mut self) {
        let Some(skipper) = &mut self.skipper else { return };
        match skipper.skip_bytes(&self.buffer[self.start..]) {
            Ok((byte_count, is_finished)) => {
                self.start += byte_count;
                self.skipper.take_if(|_| is_finished);
            }
            Err(error) => self.protocol_error = Some(error),
        }
    }

    /// Returns the number of bytes read; 0 at the end of the stream.
    #[inline]
    pub fn poll_read(
        &mut self,
        stream: &mut (impl AsyncRead + Unpin),
        context: &mut Context<'_>,
        max_bytes: usize,
    ) -> Poll<io::Result<usize>> {
        let space_bytes = max_bytes.min(self.buffer.capacity() - self.buffer.len());
        let space = &mut (&mut self.buffer).limit(space_bytes);
        let result = tokio_util::io::poll_read_buf(Pin::new(stream), context, space);
        self.is_streaming = Limit::limit(space) == 0;
        if let Poll::Ready(Ok(byte_count)) = result {
            self.unscanned_bytes += byte_count;
            self.unclassified_bytes += byte_count;
        }
        result
    }

    /// Returns whether the input ends within a request. It parses the requests behind the window.
    #[cold]
    pub fn has_partial_request(&mut self) -> bool {
        if self.skipper.is_some() {
            return true;
        }
        let mut parser = RequestParser::new(RequestLimits::DEFAULT);
        let window = &self.window[self.next_index..];
        let window_bytes: usize = window.iter().map(|request| request.frame.get_length()).sum();
        self.unscanned_bytes = self.unscanned_bytes.min(self.get_length() - window_bytes);
        while self.unscanned_bytes > 0 {
            let offset = self.buffer.len() - self.unscanned_bytes;
            let bytes = &mut self.buffer[offset..];
            parser.release_frames();
            let length = match bytes[0] {
                b'*' => match parser.parse(bytes) {
                    Ok(frame) => frame.map(|frame| frame.get_length()),
                    Err(_) => return false,
                },
                // The parser would rewrite an inline request, which it must do only once.
                _ => bytes.iter().position(|byte| *byte == b'\n').map(|index| index + 1),
            };
            let Some(length) = length else { return true };
            self.unscanned_bytes -= length;
        }
        false
    }

    /// Returns whether every complete request is a read. An inline request counts as a write, and so does one
    /// above [`STREAMING_CAPACITY`].
    pub fn has_only_reads(&mut self) -> bool {
        let mut parser = RequestParser::new(RequestLimits::DEFAULT);
        self.unclassified_bytes = self.unclassified_bytes.min(self.get_length());
        while self.unclassified_bytes > 0 {
            let offset = self.buffer.len() - self.unclassified_bytes;
            let bytes =
                &mut self.buffer[offset..][..self.unclassified_bytes.min(STREAMING_CAPACITY)];
            if bytes[0] != b'*' || self.skipper.is_some() {
                return false;
            }
            parser.release_frames();
            match parser.parse(bytes) {
                Ok(Some(frame)) if is_read(parser.get_arguments(frame, bytes)) => {
                    self.unclassified_bytes -= frame.get_length();
                }
                Ok(None) => return bytes.len() < STREAMING_CAPACITY,
                Ok(Some(_)) | Err(_) => return false,
            }
        }
        true
    }

    /// Frees the memory above `capacity` if the buffer is empty.
    pub fn shrink_to(&mut self, capacity: usize) {
        if self.get_length() == 0 && self.buffer.capacity() > capacity {
            self.discard();
            self.buffer.shrink_to(capacity);
            if capacity < STREAMING_CAPACITY {
                *self = Self { buffer: std::mem::take(&mut self.buffer), ..Self::new() };
            }
        }
    }

    /// Adds complete requests that come from no socket.
    #[inline]
    pub fn append_bytes(&mut self, bytes: &[u8], pool: &BufferPool) {
        if self.start >= self.get_length() {
            self.buffer.drain(..std::mem::take(&mut self.start));
        }
        pool.reserve_bytes(&mut self.buffer, bytes.len());
        self.buffer.extend_from_slice(bytes);
    }

    /// Gives the buffer to `pool` if it is empty.
    #[inline]
    pub fn release_buffer(&mut self, pool: &BufferPool) {
        if self.get_length() == 0 {
            self.discard();
            pool.release_buffer(&mut self.buffer);
        }
    }

    pub fn discard(&mut self) {
        self.buffer.clear();
        self.window.clear();
        (self.start, self.next_index) = (0, 0);
    }

    /// Parses the next requests unless some are left, and returns whether one is available.
    #[inline]
    pub fn fill_window(
        &mut self,
        is_authenticated: bool,
        hasher: KeyHasher,
    ) -> Result<bool, ProtocolError> {
        if self.next_index == self.window.len() {
            self.parse_window(is_authenticated, hasher);
        }
        match self.protocol_error {
            Some(error) if self.window.is_empty() => Err(error),
            _ => Ok(!self.window.is_empty()),
        }
    }

    /// Call it before a batch. Other work may have evicted what was prefetched for the previous one.
    #[inline]
    pub fn restart_prefetch(&mut self) {
        self.prefetched_count = self.next_index;
    }

    /// Prefetches for the first request of a filled window and for some that follow, unless that is done.
    #[inline]
    pub fn prefetch_if_due(&mut self, prefetcher: &CpuPrefetcher<'_>) {
        if self.next_index == self.prefetched_count {
            self.prefetch_requests(prefetcher);
        }
    }

    #[inline(never)]
    fn prefetch_requests(&mut self, prefetcher: &CpuPrefetcher<'_>) {
        let (mut positions, mut written_positions) = (Positions::new(), Positions::new());
        while written_positions.len() < PREFETCHED_WRITE_COUNT
            && let Some(request) = self.window.get(self.prefetched_count)
        {
            self.prefetched_count += 1;
            if let Some((command, position)) = request.command.zip(request.first_position)
                && positions.last() != Some(&position)
                && prefetcher.is_local(position)
            {
                positions.push(position);
                if command.role == Role::Write {
                    written_positions.push(position);
                }
            }
        }
        prefetcher.prefetch_keys(&positions, &written_positions);
    }

    #[inline(never)]
    fn parse_window(&mut self, is_authenticated: bool, hasher: KeyHasher) {
        self.window.clear();
        (self.next_index, self.prefetched_count) = (0, 0);
        self.parser.release_frames();
        // `AUTH` changes the limits of the request that follows it.
        let (limits, window_length) = match is_authenticated {
            true => (RequestLimits::DEFAULT, PREFETCH_WINDOW),
            false => (RequestLimits::UNAUTHENTICATED, 1),
        };
        self.parser.set_limits(limits);
        self.skip_discarded_bytes();
        let mut offset = self.start;
        while self.protocol_error.is_none()
            && self.skipper.is_none()
            && offset < self.buffer.len()
            && self.window.len() < window_length
        {
            let frame = match self.parser.parse(&mut self.buffer[offset..]) {
                Ok(Some(frame)) => frame,
                Ok(None) => break,
                Err(error) => {
                    self.protocol_error = Some(error);
                    break;
                }
            };
            let mut parsed = ParsedRequest { frame, command: None, first_position: None };
            let arguments = self.parser.get_arguments(frame, &self.buffer[offset..]);
            if !frame.is_empty()
                && let Ok(command) = resolve_command(arguments)
            {
                parsed.command = Some(command);
                if let Some(key) = command.get_keys(arguments).next() {
                    let key = hasher.hash_key(key);
                    parsed.first_position = Some(key.position);
                }
            }
            self.window.push(parsed);
            offset += frame.get_length();
        }
    }

    /// Returns whether the next request has been parsed, and deletes.
    pub fn is_delete_next(&self) -> bool {
        let command = self.window.get(self.next_index).and_then(|request| request.command);
        command.is_some_and(|command| command.get_write_kind() == Some(WriteKind::Delete))
    }

    /// Describes the first request of a filled window, if it may write.
    #[inline]
    pub fn peek_write(&self) -> Option<NextWrite> {
        let ParsedRequest { frame, command, first_position } = &self.window[self.next_index];
        let command = command
            .filter(|command| command.role == Role::Write || command.id == CommandId::Exec)?;
        let (first_position, request_bytes) = (*first_position, frame.get_length());
        let arguments = self.parser.get_arguments(*frame, &self.buffer[self.start..]);
        Some(NextWrite {
            kind: find_write_kind(command, arguments),
            first_position,
            request_bytes,
            following_bytes: self.get_length() - request_bytes,
        })
    }

    /// Returns the first request of a filled window.
    #[inline(always)]
    pub fn peek_request<'a>(&'a self, batch: &'a RequestBatch) -> Next<'a> {
        let ParsedRequest { frame, command, first_position } = self.window[self.next_index];
        let arguments = self.parser.get_arguments(frame, &self.buffer[self.start..]);
        let Some(command) = command else { return self.describe_unresolved_request(frame) };
        let mut keys = command.get_keys(arguments);
        let key_count = keys.len();
        let first_key =
            first_position.zip(keys.next()).map(|(position, bytes)| Key { position, bytes });
        let frame = &self.buffer[self.start..][..frame.get_length()];
        Next::Request(Request { command, arguments, frame, first_key, key_count, batch })
    }

    #[cold]
    fn describe_unresolved_request(&self, frame: Frame) -> Next<'_> {
        let arguments = self.parser.get_arguments(frame, &self.buffer[self.start..]);
        let error = (!frame.is_empty()).then(|| resolve_command(arguments).err()).flatten();
        error.map_or(Next::Blank, Next::Invalid)
    }

    /// Consumes the first request of a filled window, and returns whether it needs a reply. A large buffer
    /// is freed once most of it is consumed.
    pub fn skip_request(&mut self) -> bool {
        let needs_reply = !self.window[self.next_index].frame.is_empty();
        self.consume_request();
        self.shrink_if_consumed();
        needs_reply
    }

    pub fn shrink_if_consumed(&mut self) {
        if self.buffer.capacity() > STREAMING_CAPACITY && self.get_length() < STREAMING_CAPACITY / 2
        {
            self.buffer.drain(..std::mem::take(&mut self.start));
            self.buffer.shrink_to(STREAMING_CAPACITY);
        }
    }

    /// Consumes up to `max_count` reads behind an exhausted window, without hashing their keys. Returns their number.
    #[cold]
    pub fn discard_reads(&mut self, max_count: usize) -> usize {
        let mut count = 0;
        // The parser would rewrite an inline request, which it must do only once.
        while count < max_count
            && self.next_index == self.window.len()
            && self.protocol_error.is_none()
            && self.buffer.get(self.start) == Some(&b'*')
        {
            self.parser.release_frames();
            let result = self.parser.parse(&mut self.buffer[self.start..]);
            self.protocol_error = result.err();
            let Ok(Some(frame)) = result else { break };
            if !is_read(self.parser.get_arguments(frame, &self.buffer[self.start..])) {
                break;
            }
            (self.start, count) = (self.start + frame.get_length(), count + 1);
        }
        count
    }

    /// Returns the size of the request.
    #[inline]
    pub fn consume_request(&mut self) -> usize {
        let byte_count = self.window[self.next_index].frame.get_length();
        self.start += byte_count;
        self.next_index += 1;
        byte_count
    }
}
