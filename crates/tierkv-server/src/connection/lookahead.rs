//! Bounds the commands that a forwarding port admits while its client does not read (F8).
//!
//! A write with a small reply would become too old in the input buffer. The commands in front of it
//! that return data wait for credit in the pipeline, so they take no memory for their replies.

use super::ReplyQueue;
use super::limits::{Limits, REPLY_BYTES_PER_STEP};

/// What each command counts beside its immediate reply.
const COMMAND_BYTES: usize = 128;

#[derive(Default)]
pub(super) struct Lookahead {
    /// Counts the commands since the output became full.
    used_bytes: usize,
    /// The size of the replies in the queue before the next command.
    reply_bytes: usize,
}

impl Lookahead {
    #[inline]
    pub fn begin_batch(&mut self, is_output_full: bool, replies: &ReplyQueue) {
        self.used_bytes = if is_output_full { self.used_bytes } else { 0 };
        self.reply_bytes = replies.get_reply_bytes();
    }

    /// Returns whether the next command may be admitted although the output is full.
    #[inline]
    pub fn has_room(&self, limits: &Limits, replies: &ReplyQueue) -> bool {
        self.used_bytes.max(replies.get_entry_count() * COMMAND_BYTES)
            < REPLY_BYTES_PER_STEP.min(limits.reply_bytes)
    }

    #[cold]
    pub fn record_command(&mut self, replies: &ReplyQueue) {
        let old_bytes = std::mem::replace(&mut self.reply_bytes, replies.get_reply_bytes());
        self.used_bytes += COMMAND_BYTES + self.reply_bytes.saturating_sub(old_bytes);
    }
}
