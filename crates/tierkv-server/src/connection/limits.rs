//! The limits at which a connection stops starting commands.
//!
//! As the client buffers fill, the limits tighten first for the connections that fill them.

use super::request_batch::RequestBatch;
use crate::server::Server;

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
}

pub(super) const DEFAULT_LIMITS: Limits = Limits {
    unanswered_command_count: 32 * 1024,
    request_bytes: 64 << 20,
    read_count: 512,
    reply_bytes: 8 << 20,
    unsent_bytes: 8 << 20,
    input_bytes: 256 << 20,
};

/// Does not slow a client that reads its replies.
const REDUCED_LIMITS: Limits =
    Limits { reply_bytes: 512 << 10, unsent_bytes: 64 << 10, ..DEFAULT_LIMITS };

/// Also applies to unauthenticated connections.
pub(super) const RESTRICTED_LIMITS: Limits = Limits {
    unanswered_command_count: 32,
    request_bytes: 1 << 20,
    read_count: 32,
    reply_bytes: 16 << 10,
    unsent_bytes: 16 << 10,
    input_bytes: 32 << 10,
};

/// Returns the limits of an authenticated connection that has reserved `reserved_bytes`.
#[inline]
pub(super) fn select_limits(server: &Server, reserved_bytes: usize) -> &'static Limits {
    let memory = &server.client_memory;
    if memory.get_used_bytes() < memory.get_limit_bytes() / 8 {
        &DEFAULT_LIMITS
    } else if server.is_client_memory_exhausted() || exceeds_fair_share(server, reserved_bytes) {
        &RESTRICTED_LIMITS
    } else {
        &REDUCED_LIMITS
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
