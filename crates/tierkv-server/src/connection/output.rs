//! The released replies of a connection that its transport has not taken yet.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::AsyncWrite;

use super::byte_queue::ByteQueue;
use super::transport::Transport;

#[derive(Default)]
pub(super) struct Output {
    queue: ByteQueue,
    /// The stream may hold bytes that it has not passed on.
    needs_flush: bool,
}

impl Output {
    #[inline]
    pub fn get_queue(&mut self) -> &mut ByteQueue {
        &mut self.queue
    }

    #[inline]
    pub fn has_unsent_bytes(&self) -> bool {
        !self.queue.is_empty() || self.needs_flush
    }

    /// Returns whether there were any.
    pub fn discard_bytes(&mut self) -> bool {
        std::mem::take(self).has_unsent_bytes()
    }

    /// Writes once, without the last `delayed_bytes`, and returns whether `transport` took any bytes.
    #[inline]
    pub fn send_bytes(
        &mut self,
        context: &mut Context<'_>,
        transport: &mut impl Transport,
        delayed_bytes: usize,
    ) -> io::Result<bool> {
        let has_progress = self.queue.get_length() > delayed_bytes
            && self.poll_write(context, transport, delayed_bytes)?.is_ready();
        self.needs_flush |= has_progress;
        if self.needs_flush && self.queue.is_empty() {
            self.needs_flush = Pin::new(transport.get_stream()).poll_flush(context)?.is_pending();
        }
        Ok(has_progress)
    }

    #[inline]
    fn poll_write(
        &mut self,
        context: &mut Context<'_>,
        transport: &mut impl Transport,
        delayed_bytes: usize,
    ) -> Poll<io::Result<()>> {
        if self
            .queue
            .get_unconsumed_buffer()
            .is_some_and(|buffer| delayed_bytes == 0 && transport.try_send_buffer(buffer))
        {
            return Poll::Ready(Ok(()));
        }
        let stream = Pin::new(transport.get_stream());
        let bytes = &self.queue.get_bytes()[..self.queue.get_length() - delayed_bytes];
        let byte_count = ready!(stream.poll_write(context, bytes))?;
        self.queue.consume(byte_count);
        Poll::Ready(if byte_count > 0 { Ok(()) } else { Err(io::ErrorKind::WriteZero.into()) })
    }
}
