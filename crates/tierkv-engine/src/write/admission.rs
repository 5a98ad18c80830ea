//! The share of the write queue that a request may use.
//!
//! The caller decides once for a batch of requests, so that a full queue does not separate an `HSET`
//! from its `EXPIRE`. See `journal/abandoned-writes.md`.

use tierkv_runtime::{MemoryPool, Reservation};

use crate::Engine;

/// The space below the queue limit that is left for batches that are already admitted.
const MAX_HEADROOM_BYTES: usize = 8 << 20;
/// With an eighth of the queue limit, the space above that limit for continuations.
const CONTINUATION_BYTES: usize = 16 << 20;
const LARGE_WRITE_BYTES: usize = 16 << 10;
/// The loaded row, the command's buffer, the new version and the log.
const LARGE_ROW_COPY_COUNT: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    /// The request fails with `QueueFull`, unless it writes nothing or repeats a request ID.
    Refused,
    /// The request is queued, unless it exceeds the queue limit or its namespace is overloaded.
    Admitted,
    /// The request completes an admitted write. It can queue a second copy of that write's record,
    /// in a batch of its own, so it is refused only at two and a half times the queue limit.
    Continued,
}

impl Admission {
    /// Adds `byte_count` bytes to `reservation`, which is from `pool`. Returns false on refusal.
    #[inline]
    pub(super) fn try_grow(
        self,
        pool: &MemoryPool,
        reservation: &mut Reservation,
        byte_count: usize,
    ) -> bool {
        match self {
            Self::Admitted => reservation.try_grow(byte_count),
            Self::Continued if pool.get_used_bytes() / 5 <= pool.get_limit_bytes() / 2 => {
                reservation.force_grow(byte_count);
                true
            }
            Self::Continued | Self::Refused => false,
        }
    }

    pub(super) fn try_reserve(self, pool: &MemoryPool, byte_count: usize) -> Option<Reservation> {
        let mut reservation = pool.force_reserve(0);
        self.try_grow(pool, &mut reservation, byte_count).then_some(reservation)
    }
}

impl Engine {
    /// A batch of short commands can create large rows for longer than its admission is accurate.
    #[inline]
    pub(super) fn is_large_write_refused(&self, byte_count: usize) -> bool {
        byte_count > LARGE_WRITE_BYTES
            && self.get_queued_bytes() > self.queue_memory.get_limit_bytes()
    }

    /// Returns whether a write may keep a loaded row of `byte_count`. A nearly empty queue takes any row.
    /// `own_bytes` are loaded for the same request, which would otherwise refuse itself on every attempt.
    pub(super) fn has_room_for_large_row(&self, byte_count: usize, own_bytes: usize) -> bool {
        let limit_bytes = self.queue_memory.get_limit_bytes();
        let headroom_bytes = (byte_count * LARGE_ROW_COPY_COUNT).min(limit_bytes / 4 * 3);
        self.get_queued_bytes() + headroom_bytes.saturating_sub(own_bytes) <= limit_bytes
    }

    /// Returns the admission of a write that completes an admitted one.
    #[inline]
    pub fn decide_continued_admission(&self) -> Admission {
        let limit_bytes = self.queue_memory.get_limit_bytes();
        match self.queue_memory.get_used_bytes().saturating_sub(limit_bytes)
            < limit_bytes / 8 + CONTINUATION_BYTES
        {
            true => Admission::Continued,
            false => Admission::Refused,
        }
    }

    /// Returns the admission of a batch of requests that starts now.
    #[inline]
    pub fn decide_admission(&self) -> Admission {
        let limit_bytes = self.queue_memory.get_limit_bytes();
        let threshold_bytes = limit_bytes - (limit_bytes / 16).min(MAX_HEADROOM_BYTES);
        match self.get_queued_bytes() < threshold_bytes {
            true => Admission::Admitted,
            false => Admission::Refused,
        }
    }
}
