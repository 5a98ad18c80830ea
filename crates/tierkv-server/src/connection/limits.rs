//! The limits at which a connection stops starting commands.
//!
//! As the client buffers fill, the limits tighten first for the connections that fill them.

use std::sync::Arc;
use std::time::Duration;

use tierkv_commands::{Command, CommandId};
use tokio::time::Instant;

use super::request_batch::RequestBatch;
use super::{COMMANDS_PER_STEP, ReplyQueue};
use crate::server::Server;

pub(super) const REPLY_BYTES_PER_STEP: usize = 128 * 1024;
const MAX_STEP_DURATION: Duration = Duration::from_millis(2);
pub(super) const ACCEPTANCE_WINDOW_BYTES: usize = 256 * 1024;

#[derive(Clone, Copy)]
pub(super) struct Limits {
    pub unanswered_command_count: usize,
    /// The size of the requests that wait for a commit.
    pub request_bytes: usize,
    /// The number of keys that are being loaded from the SSD or the store.
    pub read_count: usize,
    /// Replies that are rendered and not sent.
    pub reply_bytes: usize,
    /// The part of `reply_bytes` that only waits for the client to read.
    pub unsent_bytes: usize,
    /// Input that is buffered while the client does not read.
    pub input_bytes: usize,
    /// The commands that a forwarding port keeps until their replies.
    pub retained_bytes: usize,
    /// The forwarded requests that have not started on their owners. So an owner slows a connection as
    /// TCP slows a client of the direct port.
    pub unaccepted_bytes: usize,
    pub allows_extra_credit: bool,
}

impl Limits {
    /// Returns the limits of a connection whose transport buffers `buffer_bytes`, as io_uring does after a burst.
    /// That buffer is freed, and the client can send again, only once all of its commands have started.
    #[inline]
    pub fn widen_for_transport_buffer(self, buffer_bytes: usize) -> Self {
        const BYTES_PER_COMMAND: usize = 512;
        let retained_bytes = buffer_bytes / 4;
        if retained_bytes <= self.retained_bytes {
            return self;
        }
        let unanswered_command_count =
            self.unanswered_command_count.max(retained_bytes / BYTES_PER_COMMAND);
        Self { retained_bytes, unanswered_command_count, ..self }
    }

    /// Returns the limits of a backlog whose writes wait for holds. Each hold must release more input than
    /// it reads (A9), but must leave the client buffers room for that read.
    #[cold]
    pub fn widen_for_holds(self, server: &Server, reserved_bytes: usize) -> Self {
        let memory = &server.client_memory;
        if memory.get_used_bytes() > memory.get_limit_bytes() / 4 * 3 {
            return self;
        }
        let other_bytes = memory.get_used_bytes().saturating_sub(reserved_bytes);
        // Its queues allocate up to twice their size.
        let spare_bytes = (memory.get_limit_bytes() / 2).saturating_sub(other_bytes) / 2;
        let max_bytes = DEFAULT_LIMITS.retained_bytes.min(memory.get_limit_bytes() / 8);
        let retained_bytes = spare_bytes.clamp(max_bytes / 2, max_bytes);
        Self {
            unanswered_command_count: 2 * DEFAULT_LIMITS.unanswered_command_count,
            request_bytes: DEFAULT_LIMITS.request_bytes,
            reply_bytes: self.reply_bytes.max(DEFAULT_LIMITS.reply_bytes.min(retained_bytes / 4)),
            unaccepted_bytes: 16 * ACCEPTANCE_WINDOW_BYTES,
            retained_bytes,
            ..self
        }
    }
}

pub(super) const DEFAULT_LIMITS: Limits = Limits {
    unanswered_command_count: 32 * 1024,
    request_bytes: 64 << 20,
    read_count: 512,
    reply_bytes: 8 << 20,
    unsent_bytes: 8 << 20,
    input_bytes: 256 << 20,
    retained_bytes: 64 << 20,
    unaccepted_bytes: ACCEPTANCE_WINDOW_BYTES,
    allows_extra_credit: true,
};

/// Does not slow a client that reads its replies.
pub(super) const REDUCED_LIMITS: Limits = Limits {
    reply_bytes: 512 << 10,
    unsent_bytes: 64 << 10,
    allows_extra_credit: false,
    ..DEFAULT_LIMITS
};

/// Also applies to unauthenticated connections.
pub(super) const RESTRICTED_LIMITS: Limits = Limits {
    unanswered_command_count: 32,
    request_bytes: 1 << 20,
    read_count: 32,
    reply_bytes: 16 << 10,
    unsent_bytes: 16 << 10,
    input_bytes: 32 << 10,
    retained_bytes: 64 << 10,
    unaccepted_bytes: ACCEPTANCE_WINDOW_BYTES,
    allows_extra_credit: false,
};

/// Returns the limits of an authenticated connection that has reserved `reserved_bytes`.
#[inline]
pub(super) fn select_limits(server: &Server, reserved_bytes: usize) -> Limits {
    let share_bytes = server.client_memory.get_limit_bytes() / 8;
    let used_bytes = server.client_memory.get_used_bytes();
    let limits = if used_bytes < share_bytes {
        DEFAULT_LIMITS
    } else if used_bytes >= 7 * share_bytes || exceeds_fair_share(server, reserved_bytes) {
        // The last share is for the steps that have already started.
        return RESTRICTED_LIMITS;
    } else {
        REDUCED_LIMITS
    };
    Limits {
        reply_bytes: limits.reply_bytes.min(share_bytes),
        unsent_bytes: limits.unsent_bytes.min(share_bytes),
        retained_bytes: limits.retained_bytes.min(share_bytes),
        ..limits
    }
}

/// Returns the right to use [`REDUCED_LIMITS`] for one step, if `limits` are restricted. Such steps share an
/// eighth of the client buffers, so that fetches are not divided when waiting input has filled those.
#[inline]
pub(super) fn try_reserve_whole_step(server: &Server, limits: &Limits) -> Option<Arc<()>> {
    let max_count = server.client_memory.get_limit_bytes() / 8 / REDUCED_LIMITS.reply_bytes;
    let is_restricted = limits.read_count == RESTRICTED_LIMITS.read_count;
    (is_restricted && Arc::strong_count(&server.whole_step_token) <= max_count)
        .then(|| server.whole_step_token.clone())
}

/// Bounds the commands that start before other connections get their turn.
pub(super) struct Step {
    command_count: usize,
    end_time: Instant,
    max_reply_bytes: usize,
}

impl Step {
    #[inline]
    pub fn new(start_time: Instant, replies: &ReplyQueue) -> Self {
        let max_reply_bytes = replies.get_reply_bytes() + REPLY_BYTES_PER_STEP;
        Self { command_count: 0, end_time: start_time + MAX_STEP_DURATION, max_reply_bytes }
    }

    /// Reads the clock unless the reply or the write scheduler bounds the duration of `command`.
    #[inline]
    pub fn record_command(&mut self, command: &Command) {
        use CommandId::*;
        let is_bounded =
            matches!(command.id, Get | MGet | HGet | HMGet | HGetAll) || command.is_write();
        self.command_count +=
            if is_bounded || Instant::now() < self.end_time { 1 } else { COMMANDS_PER_STEP };
    }

    #[inline]
    pub fn record_skipped_request(&mut self) {
        self.command_count += 1;
    }

    #[inline]
    pub fn is_full(&self, replies: &ReplyQueue) -> bool {
        self.command_count >= COMMANDS_PER_STEP || replies.get_reply_bytes() >= self.max_reply_bytes
    }
}

/// The last quarter of the client buffers is divided equally among the connections.
pub(super) fn exceeds_fair_share(server: &Server, reserved_bytes: usize) -> bool {
    let quarter_bytes = server.client_memory.get_limit_bytes() / 4;
    server.client_memory.get_used_bytes() > 3 * quarter_bytes
        && reserved_bytes > quarter_bytes / server.count_connections().max(1)
}

/// Returns whether a write may exceed `unanswered_command_count`. With 32 writes for each commit, the
/// input whose deadline no reply renews would expire. The write queue bounds their total.
#[cold]
pub(super) fn may_start_late_write(batch: &RequestBatch, unanswered_count: usize) -> bool {
    const MAX_UNANSWERED_COUNT: usize = 1024;
    batch.is_late() && unanswered_count < MAX_UNANSWERED_COUNT
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_large_transport_buffer_widens_the_restricted_limits() {
        for (buffer_bytes, expected) in [(256 << 10, (32, 64 << 10)), (2 << 20, (1024, 512 << 10))]
        {
            let limits = RESTRICTED_LIMITS.widen_for_transport_buffer(buffer_bytes);
            assert_eq!((limits.unanswered_command_count, limits.retained_bytes), expected);
        }
    }
}
