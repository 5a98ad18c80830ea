//! The released replies of a connection that its transport has not taken yet.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::AsyncWrite;
use tokio::time::Instant;

use super::byte_queue::ByteQueue;
use super::transport::Transport;
use super::unpaid_replies::UnpaidReplies;

/// During a backlog, this many bytes of the replies are kept back as probes for a close (A9).
const MAX_PROBE_BYTES: usize = 16;
/// The size of the shortest reply, `_\r\n`.
const MIN_REPLY_BYTES: usize = 3;
/// The probes are sent after this time without other output. It exceeds a hold.
const PROBE_RETENTION: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Output {
    queue: ByteQueue,
    /// The stream may hold bytes that it has not passed on.
    needs_flush: bool,
    /// The number of bytes at the end of `queue` that are kept back, and until when.
    probe_bytes: Option<(usize, Instant)>,
    pub unpaid_replies: UnpaidReplies,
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

    /// Returns the number of bytes that wait for the client to read.
    #[inline]
    pub fn get_unsent_bytes(&self) -> usize {
        self.queue.get_length().saturating_sub(self.get_delayed_bytes())
    }

    /// Returns whether any output waits for the client, and not for the node.
    #[inline]
    pub fn is_blocked(&self) -> bool {
        self.queue.get_length() > self.get_unpaid_bytes() || self.needs_flush
    }

    #[inline]
    fn get_delayed_bytes(&self) -> usize {
        self.get_probe_bytes().max(self.get_unpaid_bytes())
    }

    #[inline]
    pub fn get_unpaid_bytes(&self) -> usize {
        self.unpaid_replies.get_byte_count()
    }

    /// Keeps back the replies that follow the first `old_bytes` of the queue.
    pub fn retain_unpaid_replies(&mut self, old_bytes: usize) {
        self.unpaid_replies.add_replies(&self.queue.get_bytes()[old_bytes..]);
    }

    #[inline]
    fn get_probe_bytes(&self) -> usize {
        self.probe_bytes.map_or(0, |(byte_count, _)| byte_count)
    }

    #[inline]
    pub fn get_probe_deadline(&self) -> Option<Instant> {
        self.probe_bytes.map(|(_, deadline)| deadline)
    }

    /// Keeps back the end of the output while `is_needed`. After new replies, `delayable_count` is the
    /// number of final replies that may be delayed. At least one new byte is sent.
    #[inline]
    pub fn retain_probe_bytes(&mut self, is_needed: bool, delayable_count: Option<u64>) {
        self.probe_bytes.take_if(|(_, deadline)| !is_needed || Instant::now() >= *deadline);
        if let Some(count) = delayable_count {
            let max_bytes = MAX_PROBE_BYTES.min(count as usize * MIN_REPLY_BYTES);
            self.set_probe_bytes(self.queue.get_length().saturating_sub(1).min(max_bytes));
        }
    }

    /// Lets the next [`Self::send_bytes`] send one of the bytes that are kept back, if there is one.
    pub fn release_probe_byte(&mut self) {
        self.set_probe_bytes(self.get_probe_bytes().saturating_sub(1));
        self.unpaid_replies.release_byte();
    }

    /// Keeps the bytes back for a further [`PROBE_RETENTION`].
    pub fn renew_probe_bytes(&mut self) {
        self.set_probe_bytes(self.get_probe_bytes());
    }

    fn set_probe_bytes(&mut self, byte_count: usize) {
        self.probe_bytes = (byte_count > 0).then(|| (byte_count, Instant::now() + PROBE_RETENTION));
    }

    /// Returns whether there were any.
    pub fn discard_bytes(&mut self) -> bool {
        std::mem::take(self).has_unsent_bytes()
    }

    /// Writes once, without the bytes that are kept back, and returns whether `transport` took any bytes.
    #[inline]
    pub fn send_bytes(
        &mut self,
        context: &mut Context<'_>,
        transport: &mut impl Transport,
    ) -> io::Result<bool> {
        let delayed_bytes = self.get_delayed_bytes();
        let has_progress = self.queue.get_length() > delayed_bytes
            && self.poll_write(context, transport, delayed_bytes)?.is_ready();
        self.needs_flush |= has_progress;
        if self.needs_flush && self.get_unsent_bytes() == 0 {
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
