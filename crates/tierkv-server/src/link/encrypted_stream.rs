//! An established TLS session on the stream of a link.

use std::io::{self, BufRead, Write};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::BytesMut;
use tierkv_cluster::PeerStream;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_rustls::rustls::Connection;

use crate::buffer_pool::BufferPool;

/// After this much input, the thread's other links and connections run.
const MAX_RECEIVE_BYTES: usize = 128 << 10;
/// The most plaintext in one send.
const MAX_SEND_BYTES: usize = 120 << 10;
/// Exceeds the headers and tags of the records of one send.
const RECORD_OVERHEAD_BYTES: usize = 256;

pub(crate) trait LinkStream: AsyncRead + AsyncWrite + Unpin {
    /// Takes all of `buffer` for sending, without a copy, or leaves it unchanged.
    fn offer_buffer(&mut self, _buffer: &mut Vec<u8>) {}
}

impl LinkStream for PeerStream {}

pub(super) struct EncryptedStream<S> {
    stream: S,
    session: Connection,
    /// Decrypted input.
    pub input: BytesMut,
    plaintext: Vec<u8>,
    encrypted_bytes: usize,
    ciphertext: Vec<u8>,
    /// The stream has taken or delivered bytes since [`Self::check_stall`].
    has_progress: bool,
    buffer_pool: Arc<BufferPool>,
}

struct PollReader<'a, 'b, S>(&'a mut S, &'a mut Context<'b>);

impl<S: AsyncRead + Unpin> io::Read for PollReader<'_, '_, S> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut buffer = ReadBuf::new(buffer);
        match Pin::new(&mut *self.0).poll_read(self.1, &mut buffer)? {
            Poll::Ready(()) => Ok(buffer.filled().len()),
            Poll::Pending => Err(io::ErrorKind::WouldBlock.into()),
        }
    }
}

impl<S: LinkStream> EncryptedStream<S> {
    pub fn new(stream: S, mut session: Connection, buffer_pool: Arc<BufferPool>) -> Self {
        session.set_buffer_limit(None);
        let (input, plaintext, encrypted_bytes, ciphertext, has_progress) = Default::default();
        let mut stream = Self {
            stream,
            session,
            input,
            plaintext,
            encrypted_bytes,
            ciphertext,
            has_progress,
            buffer_pool,
        };
        stream.take_plaintext();
        stream
    }

    /// Appends to `input`, and returns whether any bytes arrived. `input` can also grow before an error.
    pub fn receive_input(&mut self, context: &mut Context<'_>) -> io::Result<bool> {
        let mut received_bytes = 0;
        while received_bytes < MAX_RECEIVE_BYTES {
            match self.session.read_tls(&mut PollReader(&mut self.stream, context)) {
                Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Ok(byte_count) => received_bytes += byte_count,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    return Ok(received_bytes > 0);
                }
                Err(error) => return Err(error),
            }
            self.has_progress = true;
            self.session.process_new_packets().map_err(io::Error::other)?;
            self.take_plaintext();
        }
        // This schedules the next poll behind the thread's other tasks and its I/O.
        let _ = pin!(tokio::task::yield_now()).poll(context);
        Ok(true)
    }

    fn take_plaintext(&mut self) {
        let mut reader = self.session.reader();
        while let Ok(chunk @ [_, ..]) = reader.fill_buf() {
            let byte_count = chunk.len();
            self.input.extend_from_slice(chunk);
            reader.consume(byte_count);
        }
    }

    /// Sends the results of `take_frames`, until one is empty or the stream is full.
    pub fn send_output(
        &mut self,
        context: &mut Context<'_>,
        mut take_frames: impl FnMut() -> Vec<u8>,
    ) -> io::Result<()> {
        loop {
            while !self.ciphertext.is_empty() {
                match Pin::new(&mut self.stream).poll_write(context, &self.ciphertext)? {
                    Poll::Pending => return Ok(()),
                    Poll::Ready(0) => return Err(io::ErrorKind::WriteZero.into()),
                    Poll::Ready(byte_count) => drop(self.ciphertext.drain(..byte_count)),
                }
                self.has_progress = true;
            }
            self.buffer_pool.release_buffer(&mut self.ciphertext);
            if self.encrypted_bytes == self.plaintext.len() {
                self.buffer_pool.release_buffer(&mut self.plaintext);
                (self.plaintext, self.encrypted_bytes) = (take_frames(), 0);
            }
            if self.plaintext.is_empty() {
                return Ok(());
            }
            self.encrypt_output()?;
            self.stream.offer_buffer(&mut self.ciphertext);
        }
    }

    fn encrypt_output(&mut self) -> io::Result<()> {
        let remainder = &self.plaintext[self.encrypted_bytes..];
        let chunk = &remainder[..remainder.len().min(MAX_SEND_BYTES)];
        self.session.writer().write_all(chunk)?;
        self.encrypted_bytes += chunk.len();
        self.buffer_pool.reserve_bytes(&mut self.ciphertext, chunk.len() + RECORD_OVERHEAD_BYTES);
        while self.session.wants_write() {
            self.session.write_tls(&mut self.ciphertext)?;
        }
        Ok(())
    }

    /// Returns whether output waits, and no bytes have moved since the previous call.
    pub fn check_stall(&mut self) -> bool {
        !std::mem::take(&mut self.has_progress) && !self.ciphertext.is_empty()
    }
}
