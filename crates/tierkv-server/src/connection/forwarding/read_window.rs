//! Limits the reads that a connection forwards to those for whose replies it has room.
//!
//! The entry node admits a read before the size of its reply is known. So it sends only the reads near
//! the front of the reply queue, and *postpones* the others until the client has taken earlier replies.

use super::dispatcher::LARGE_REPLY_BYTES;
use crate::connection::ReplyQueue;
use crate::connection::limits::{RESTRICTED_LIMITS, select_limits};
use crate::server::Server;

/// The reads that may be sent now.
#[derive(Clone, Copy)]
pub(super) struct WindowState {
    /// The sequence number of the first command that does not fit.
    pub end_sequence: u64,
    /// The client buffers are exhausted, or the connection exceeds its share of them.
    pub is_restricted: bool,
}

#[derive(Default)]
pub(super) struct ReadWindow {
    /// The mean size of a command's reply in the latest response to reads.
    expected_reply_bytes: usize,
    postponed_slots: Vec<u16>,
    /// The lowest sequence number of a postponed read.
    first_postponed_sequence: Option<u64>,
}

impl ReadWindow {
    /// The first command of `replies` fits once the client has read, so the connection always progresses.
    pub fn get_state(
        &self,
        server: &Server,
        replies: &ReplyQueue,
        unsent_bytes: usize,
    ) -> WindowState {
        let buffered_bytes = replies.get_reply_bytes() + unsent_bytes;
        let limits = select_limits(server, buffered_bytes);
        let max_bytes = limits.reply_bytes.max(LARGE_REPLY_BYTES);
        let running_count = replies.get_running_cost().read_count.min(replies.get_entry_count());
        let end_sequence = if buffered_bytes + running_count * self.expected_reply_bytes < max_bytes
        {
            u64::MAX
        } else {
            let free_bytes = max_bytes.saturating_sub(unsent_bytes);
            let command_count = free_bytes.div_ceil(self.expected_reply_bytes.max(1));
            replies.get_first_sequence() + command_count as u64
        };
        WindowState {
            end_sequence,
            is_restricted: limits.reply_bytes == RESTRICTED_LIMITS.reply_bytes,
        }
    }

    /// Records the sizes of the replies in one response.
    pub fn record_replies(&mut self, sizes: impl Iterator<Item = usize>) {
        let (count, total_bytes) = sizes.fold((0, 0), |(count, sum), size| (count + 1, sum + size));
        self.expected_reply_bytes =
            total_bytes.checked_div(count).unwrap_or(self.expected_reply_bytes);
    }

    /// Keeps the replies of one pipeline from limiting the next one.
    pub fn reset_estimate(&mut self) {
        self.expected_reply_bytes = 0;
    }

    pub fn has_postponed_slots(&self) -> bool {
        !self.postponed_slots.is_empty()
    }

    /// Records that the first command of `slot` is the postponed read `sequence`.
    pub fn postpone_slot(&mut self, slot: u16, sequence: u64) {
        self.postponed_slots.push(slot);
        let first_sequence = self.first_postponed_sequence.get_or_insert(sequence);
        *first_sequence = sequence.min(*first_sequence);
    }

    /// Removes all postponed slots if one of them has a read before `end_sequence`.
    pub fn take_postponed_slots(&mut self, end_sequence: u64) -> Vec<u16> {
        match self.first_postponed_sequence.take_if(|sequence| *sequence < end_sequence) {
            Some(_) => std::mem::take(&mut self.postponed_slots),
            None => Vec::new(),
        }
    }
}
