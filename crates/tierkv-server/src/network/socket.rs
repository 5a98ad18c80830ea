//! The buffers and state of one client socket, which both I/O backends share.

use std::io::{self, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::task::Waker;

use rustix::buffer::spare_capacity;
use rustix::io::Errno;
use tierkv_cluster::RoundTicket;
use tierkv_runtime::Reservation;

use super::coalescing::Coalescing;
use crate::buffer_pool::BufferPool;

/// With more unread bytes than this, a socket stops receiving and TCP flow control takes over.
const MAX_UNREAD_BYTES: usize = 128 * 1024;
/// Memory up to this size per buffer is covered by the connection's fixed reservation.
const SMALL_BUFFER_BYTES: usize = 16 * 1024;
/// The size of a read that follows a full one.
const STREAMING_READ_BYTES: usize = 64 * 1024;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ReceiveState {
    /// The kernel may hold input that no event will announce, so the connection reads by itself.
    Idle,
    /// The backend delivers further input.
    Armed,
    Cancelling,
}

pub(super) struct Socket {
    pub stream: TcpStream,
    received: Vec<u8>,
    read_offset: usize,
    /// The latest read filled its buffer.
    is_streaming: bool,
    /// Issued after all received input had arrived.
    pub input_ticket: RoundTicket,
    /// The latest batch of requests needed a confirmation.
    pub expects_reads: bool,
    send_buffer: Vec<u8>,
    sent_byte_count: usize,
    pub receive_state: ReceiveState,
    pub is_end_of_input: bool,
    /// The `errno` of the first failed operation.
    error_code: Option<i32>,
    pub read_waker: Option<Waker>,
    pub write_waker: Option<Waker>,
    pub is_closed: bool,
    pub coalescing: Coalescing,
    reservation: Reservation,
    buffer_pool: Arc<BufferPool>,
}

impl Socket {
    pub fn new(
        stream: TcpStream,
        input_ticket: RoundTicket,
        reservation: Reservation,
        buffer_pool: Arc<BufferPool>,
    ) -> Self {
        Self {
            stream,
            received: Vec::new(),
            read_offset: 0,
            is_streaming: false,
            input_ticket,
            expects_reads: false,
            send_buffer: Vec::new(),
            sent_byte_count: 0,
            receive_state: ReceiveState::Idle,
            is_end_of_input: false,
            error_code: None,
            read_waker: None,
            write_waker: None,
            is_closed: false,
            coalescing: Coalescing::Off,
            reservation,
            buffer_pool,
        }
    }

    #[inline]
    pub fn check_error(&self) -> io::Result<()> {
        self.error_code.map_or(Ok(()), |code| Err(io::Error::from_raw_os_error(code)))
    }

    #[inline]
    pub fn get_unread_bytes(&self) -> &[u8] {
        &self.received[self.read_offset..]
    }

    /// It can be several MiB, because a ring fills all its buffers before a receive is cancelled.
    #[inline]
    pub fn get_input_size_bytes(&self) -> usize {
        self.received.capacity()
    }

    #[inline]
    pub fn is_input_full(&self) -> bool {
        self.received.len() > MAX_UNREAD_BYTES
    }

    #[inline]
    pub fn append_input(&mut self, bytes: &[u8]) {
        self.buffer_pool.reserve_bytes(&mut self.received, bytes.len());
        self.received.extend_from_slice(bytes);
        self.update_reservation();
    }

    /// Frees the unused capacity after a burst of input, to which no more is appended.
    pub fn shrink_full_input(&mut self) {
        if self.received.len() > 2 * MAX_UNREAD_BYTES {
            self.received.shrink_to_fit();
            self.update_reservation();
        }
    }

    #[inline]
    pub fn consume_input(&mut self, byte_count: usize) {
        self.read_offset += byte_count;
        if self.read_offset == self.received.len() {
            self.read_offset = 0;
            self.buffer_pool.release_buffer(&mut self.received);
            self.update_reservation();
        }
    }

    pub fn end_input(&mut self, error_code: Option<i32>) {
        (self.is_end_of_input, self.error_code) = (true, self.error_code.or(error_code));
    }

    /// Reads with one system call, and returns whether the kernel may hold more input.
    pub fn receive_directly(&mut self) -> bool {
        let byte_count = if self.is_streaming { STREAMING_READ_BYTES } else { SMALL_BUFFER_BYTES };
        self.buffer_pool.reserve_bytes(&mut self.received, byte_count);
        match rustix::io::read(&self.stream, spare_capacity(&mut self.received)) {
            Ok(1..) | Err(Errno::AGAIN) => {}
            Ok(0) => self.end_input(None),
            Err(error) => self.end_input(Some(error.raw_os_error())),
        }
        self.is_streaming = self.received.len() == self.received.capacity();
        self.consume_input(0);
        self.update_reservation();
        self.is_streaming
    }

    #[inline]
    pub fn is_sending(&self) -> bool {
        !self.send_buffer.is_empty()
    }

    /// The result keeps its address until [`Self::record_send`].
    #[inline]
    pub fn get_unsent_bytes(&self) -> &[u8] {
        &self.send_buffer[self.sent_byte_count..]
    }

    #[inline]
    pub fn set_output(&mut self, buffer: Vec<u8>) {
        assert!(!self.is_sending(), "the kernel may be reading the send buffer");
        self.send_buffer = buffer;
        self.update_reservation();
    }

    /// Records the byte count or `errno` of a send, and returns whether output remains.
    #[inline]
    pub fn record_send(&mut self, result: Result<usize, i32>) -> bool {
        self.sent_byte_count += result.unwrap_or(self.get_unsent_bytes().len());
        self.error_code = self.error_code.or(result.err());
        if self.sent_byte_count == self.send_buffer.len() {
            self.sent_byte_count = 0;
            self.buffer_pool.release_buffer(&mut self.send_buffer);
            self.update_reservation();
            self.write_waker.take().into_iter().for_each(Waker::wake);
        }
        self.is_sending()
    }

    /// Sends until the output is sent or the kernel's buffer is full.
    pub fn send_directly(&mut self) {
        while self.is_sending() {
            match (&self.stream).write(self.get_unsent_bytes()) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return,
                result => self
                    .record_send(result.map_err(|error| error.raw_os_error().unwrap_or(libc::EIO))),
            };
        }
    }

    #[inline]
    fn update_reservation(&mut self) {
        let byte_count = self.received.capacity().saturating_sub(SMALL_BUFFER_BYTES)
            + self.send_buffer.capacity().saturating_sub(SMALL_BUFFER_BYTES);
        crate::connection::resize_reservation(&mut self.reservation, byte_count);
    }
}
