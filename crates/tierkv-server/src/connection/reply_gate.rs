//! Delays a connection's large replies while other connections have exhausted the client buffers.
//!
//! The limits of a connection always allow one reply, so without this gate each client that does not
//! read would hold a copy of a large row. See `journal/memory-limit.md`.

use std::task::Context;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use tierkv_runtime::MemoryPool;
use tokio::time::{Instant, sleep, timeout_at};

/// While the client buffers are exhausted, a larger reply waits or is refused.
pub(crate) const LARGE_REPLY_BYTES: usize = 64 * 1024;
const POLL_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(crate) struct ReplyGate {
    is_closed: bool,
    /// The client has not read its replies, so a command that returns data must wait for credit (F8).
    pub is_output_full: bool,
    /// What remains of the credit of a forwarded batch.
    pub credit_bytes: Option<usize>,
    /// The connection's own part of the client buffers. It does not count, because one reply may
    /// exceed `client_buffer_limit`.
    reserved_bytes: usize,
    /// Shared by consecutive reads, so that a pipeline does not wait once for each of them.
    deadline: Option<Instant>,
    wait: Option<BoxFuture<'static, ()>>,
}

#[inline]
fn is_exhausted_by_others(pool: &MemoryPool, reserved_bytes: usize, needed_bytes: usize) -> bool {
    let limit_bytes = pool.get_limit_bytes();
    pool.get_used_bytes().saturating_sub(reserved_bytes) + needed_bytes.min(limit_bytes / 2)
        >= limit_bytes
}

impl ReplyGate {
    /// Call it before each batch of commands.
    #[inline]
    pub(super) fn update_state(&mut self, pool: &MemoryPool, reserved_bytes: usize) {
        self.is_closed = is_exhausted_by_others(pool, reserved_bytes, 0);
        self.reserved_bytes = reserved_bytes;
        if !self.is_closed && self.deadline.is_some() {
            (self.deadline, self.wait) = (None, None);
        }
    }

    #[inline]
    pub fn is_closed(&self) -> bool {
        self.is_closed
    }

    /// Returns whether a reply of `reply_bytes`, whose command cannot wait, must become `OOM`.
    #[inline]
    pub fn is_refused(&self, reply_bytes: usize) -> bool {
        self.is_closed && reply_bytes > LARGE_REPLY_BYTES
    }

    /// Returns the size above which the reply to a read is discarded.
    #[inline]
    pub fn get_max_reply_bytes(&self) -> usize {
        let max_bytes = self.credit_bytes.unwrap_or(usize::MAX);
        if self.is_closed { max_bytes.min(LARGE_REPLY_BYTES) } else { max_bytes }
    }

    /// Returns whether other connections leave `byte_count` bytes of `pool`, or half of it.
    pub fn has_room(&self, pool: &MemoryPool, byte_count: usize) -> bool {
        !is_exhausted_by_others(pool, self.reserved_bytes, byte_count)
    }

    #[inline]
    pub fn is_waiting(&self) -> bool {
        self.wait.is_some()
    }

    /// Starts to wait for free memory in `pool`. Returns false if the connection has waited for `timeout`.
    pub fn try_start_wait(
        &mut self,
        pool: &MemoryPool,
        needed_bytes: usize,
        timeout: Duration,
    ) -> bool {
        let (now, pool, reserved_bytes) = (Instant::now(), pool.clone(), self.reserved_bytes);
        self.deadline.take_if(|deadline| now > *deadline + timeout);
        let deadline = *self.deadline.get_or_insert(now + timeout);
        let wait = async move {
            while is_exhausted_by_others(&pool, reserved_bytes, needed_bytes) {
                sleep(POLL_INTERVAL).await;
            }
        };
        self.wait = (now < deadline).then(|| timeout_at(deadline, wait).map(drop).boxed());
        self.is_waiting()
    }

    /// Returns whether a wait has ended.
    #[inline]
    pub(super) fn poll_wait(&mut self, context: &mut Context<'_>) -> bool {
        self.wait.take_if(|wait| wait.poll_unpin(context).is_ready()).is_some()
    }
}
