//! The memory that a command reserves for its reply before it is sent (F8).

use super::{CommandNumber, Pipeline};

/// No reply of at most this size is refused for its credit.
pub(crate) const MIN_CREDIT_BYTES: usize = 512;

/// Bounds the credit of all sent commands. One command may exceed it.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct CreditLimits {
    pub total_bytes: usize,
    /// Replaces `total_bytes` for the commands before a waiting write, which could become too old.
    pub urgent_bytes: usize,
    /// The same for the leading commands whose replies fit it, so that later replies cannot starve them.
    pub leading_bytes: usize,
    /// A command that needs more waits for memory until its deadline.
    pub max_reply_bytes: usize,
}

#[derive(Default)]
pub(super) struct Credit {
    pub reserved_bytes: usize,
    /// The number of commands that need credit, and that no dispatch has seen.
    pub new_count: usize,
    pub limits: CreditLimits,
    /// The commands below this number precede a waiting write.
    pub urgent_end_number: CommandNumber,
    /// A command of the latest dispatch got no credit, so no later one did.
    pub is_exhausted: bool,
    reply_bytes: usize,
}

impl Credit {
    #[inline]
    pub fn get_estimate_bytes(&self) -> usize {
        MIN_CREDIT_BYTES.max(self.reply_bytes + self.reply_bytes / 16)
    }

    /// Returns the credit for command `number`, whose reply had `known_bytes` or else 0, and leaves
    /// after `earlier_count` others.
    #[inline]
    pub fn find_credit(
        &mut self,
        number: CommandNumber,
        earlier_count: usize,
        known_bytes: u32,
    ) -> Option<u32> {
        let byte_count = match known_bytes as usize {
            0 => self.get_estimate_bytes(),
            // The row may grow until the next attempt.
            byte_count => byte_count + byte_count / 16,
        };
        let CreditLimits { total_bytes, urgent_bytes, leading_bytes, .. } = self.limits;
        let limit_bytes = if number < self.urgent_end_number { urgent_bytes } else { total_bytes };
        let is_leading = earlier_count * byte_count < leading_bytes
            && (earlier_count == 0 || self.reserved_bytes < leading_bytes);
        self.is_exhausted |= self.reserved_bytes >= limit_bytes && !is_leading;
        (!self.is_exhausted).then(|| byte_count.min(self.limits.max_reply_bytes) as u32)
    }
}

impl<T> Pipeline<T> {
    /// Returns the credit of the sent commands, and that which the new ones will need.
    #[inline]
    pub fn get_credit_bytes(&self) -> usize {
        self.credit.reserved_bytes + self.credit.new_count * self.credit.get_estimate_bytes()
    }

    /// Returns whether a command waits for credit. The connection then admits no further one.
    #[inline]
    pub fn is_credit_exhausted(&self) -> bool {
        self.credit.is_exhausted
    }

    /// Sets the reply size that later commands are expected to have.
    #[inline]
    pub fn expect_reply_bytes(&mut self, reply_bytes: usize) {
        self.credit.reply_bytes = reply_bytes;
    }
}
