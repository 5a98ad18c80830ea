//! The redirects that were decided after their command started: which wait, and which repeat.

use std::collections::BTreeMap;

use crate::failure::Redirect;

#[derive(Default)]
pub(super) struct Redirects {
    /// By slot, each with the sequence number below which it repeats. The router refuses the commands
    /// that start later.
    sent: BTreeMap<u16, (Redirect, u64)>,
    /// The highest sequence number in `sent`.
    sent_end_sequence: u64,
    /// Entries below this sequence number are not withheld.
    withholding_sequence: u64,
    is_withholding: bool,
}

impl Redirects {
    #[inline]
    pub fn is_withholding(&self) -> bool {
        self.is_withholding
    }

    /// Returns whether `redirect`, the reply of entry `sequence`, waits for [`Self::stop_withholding`].
    pub fn try_withhold(&mut self, redirect: &Redirect, sequence: u64) -> bool {
        self.is_withholding = redirect.is_withheld() && sequence >= self.withholding_sequence;
        self.is_withholding
    }

    /// Lets the redirects of the entries below `end_sequence` leave.
    pub fn stop_withholding(&mut self, end_sequence: u64) {
        (self.withholding_sequence, self.is_withholding) = (end_sequence, false);
    }

    /// Makes the entries on `slot` below `end_sequence` repeat `redirect`.
    pub fn record_sent(&mut self, slot: u16, redirect: &Redirect, end_sequence: u64) {
        self.sent_end_sequence = end_sequence;
        self.sent.insert(slot, (redirect.clone(), end_sequence));
    }

    #[inline]
    pub fn has_repetitions(&self) -> bool {
        !self.sent.is_empty()
    }

    /// Returns the redirect that entry `sequence`, on `slot`, must repeat.
    pub fn find_repetition(&self, slot: u16, sequence: u64) -> Option<&Redirect> {
        let (redirect, end_sequence) = self.sent.get(&slot)?;
        (sequence < *end_sequence).then_some(redirect)
    }

    /// Forgets the sent redirects if no entry from `first_sequence` on repeats one.
    #[inline]
    pub fn remove_before(&mut self, first_sequence: u64) {
        if self.has_repetitions() && first_sequence >= self.sent_end_sequence {
            self.sent.clear();
        }
    }
}
