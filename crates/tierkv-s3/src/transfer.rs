//! Divides transfers into slices, so that a large object does not delay an event loop.

use std::convert::Infallible;
use std::pin::Pin;
use std::task::{Context, Poll};

use bytes::Bytes;
use hyper::body::{Body, Frame, SizeHint};
use tierkv_runtime::{consume_slice, spawn_beside_caller};

/// The most bytes that one system call sends or receives.
pub(crate) const CHUNK_BYTES: usize = 128 << 10;

/// Runs the tasks of HTTP connections.
#[derive(Clone)]
pub(crate) struct ConnectionExecutor;

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for ConnectionExecutor {
    fn execute(&self, future: F) {
        spawn_beside_caller(future);
    }
}

/// A request body with a yield point after each chunk.
pub(crate) struct SlicedBody {
    remaining: Bytes,
    /// The length of the previous chunk, until it is counted as work.
    sent_bytes: usize,
}

impl SlicedBody {
    pub fn new(bytes: Bytes) -> Self {
        Self { remaining: bytes, sent_bytes: 0 }
    }
}

impl Body for SlicedBody {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        if self.remaining.is_empty() {
            return Poll::Ready(None);
        }
        if consume_slice(std::mem::take(&mut self.sent_bytes)) {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let length = self.remaining.len().min(CHUNK_BYTES);
        self.sent_bytes = length;
        Poll::Ready(Some(Ok(Frame::data(self.remaining.split_to(length)))))
    }

    fn is_end_stream(&self) -> bool {
        self.remaining.is_empty()
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.remaining.len() as u64)
    }
}
