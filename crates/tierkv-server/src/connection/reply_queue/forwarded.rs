//! The entries of the commands that a forwarding port sends to their owners.

use std::collections::BTreeMap;
use std::ops::Range;
use std::task::Poll;

use super::entries::Entry;
use super::{Cost, OperationResult, ReplyQueue, may_apply};
use crate::connection::ReleaseCondition;
use crate::failure::Failure;
use crate::monitoring::CommandLabel;
use crate::pipeline::Refusal;

/// A read behind a write has no cost, because its reply waits on its owner for that commit.
const FETCH_COST: Cost = Cost { request_bytes: 0, read_count: 1 };

/// Under any limits, the loads of an ordinary fetch are not repeated.
const MIN_HELD_BYTES: usize = 256 * 1024;

impl ReplyQueue {
    /// Adds the entry of a forwarded command, and returns its sequence number.
    #[inline]
    pub fn push_forwarded(
        &mut self,
        label: CommandLabel,
        is_read: bool,
        is_behind_write: bool,
    ) -> u64 {
        let is_fetch = is_read && !is_behind_write;
        if is_fetch {
            self.batches.add_read();
            self.operations.add_cost(FETCH_COST);
        }
        self.batches.has_separate_read |= is_read;
        self.entries.push_running(label, ReleaseCondition::Forwarded { is_fetch })
    }

    /// Returns the slot of the last command, if that has started on this node.
    #[inline]
    pub fn get_last_slot(&self) -> Option<u16> {
        self.entries.get_entry(self.get_next_sequence() - 1).label.slot
    }

    /// Returns whether the first reply, which must exist, waits at most for the later reads of its batch.
    #[inline]
    pub(in crate::connection) fn has_first_command_ended(&self) -> bool {
        let sequence = self.get_first_sequence();
        self.entries.get_entry(sequence).is_finished()
            && self.batches.find_finished(sequence).is_some()
    }

    /// Sets the reply of `sequence` to `range` of `response`. `key` is `None` for a response's first reply.
    #[inline]
    pub(in crate::connection) fn receive_reply(
        &mut self,
        sequence: u64,
        response: &[u8],
        key: &mut Option<u32>,
        range: Range<usize>,
    ) {
        let condition = self.entries.set_received(sequence, response, key, range).condition;
        self.finish_fetch(sequence, condition);
    }

    pub(in crate::connection) fn finish_forwarded(
        &mut self,
        sequence: u64,
        result: OperationResult,
    ) {
        let Entry { label, condition, .. } = *self.entries.get_entry(sequence);
        if let (Err(failure), false) =
            (&result, label.get_command().is_some_and(|command| command.is_write()))
        {
            self.record_read_failure(failure);
        }
        self.entries.set_result(sequence, result);
        self.finish_fetch(sequence, condition);
    }

    #[inline]
    fn finish_fetch(&mut self, sequence: u64, condition: ReleaseCondition) {
        if condition == (ReleaseCondition::Forwarded { is_fetch: true }) {
            self.batches.finish_read(sequence);
            self.operations.subtract_cost(FETCH_COST);
        }
    }

    /// Lets each current reply leave before the later reads of its batch, which may wait for it.
    /// Returns whether that is a change.
    pub(in crate::connection) fn release_eagerly(&mut self) -> bool {
        let end_sequence = self.get_next_sequence();
        std::mem::replace(&mut self.batches.eager_end_sequence, end_sequence) < end_sequence
    }

    /// Drops the replies that the loads of the latest batch have beyond `byte_count`.
    #[inline]
    pub(in crate::connection) fn limit_loaded_replies(&mut self, byte_count: usize) {
        self.batches.set_credit(byte_count);
    }

    /// Returns false if the read `sequence` must be repeated, because its reply of `byte_count` does not fit.
    pub(super) fn try_keep_loaded_reply(&mut self, sequence: u64, byte_count: usize) -> bool {
        let free_bytes =
            self.max_held_bytes.max(MIN_HELD_BYTES).saturating_sub(self.get_reply_bytes());
        let max_bytes = if sequence == self.get_first_sequence() { usize::MAX } else { free_bytes };
        let has_later_write =
            |slot| self.writes.poll_may_apply_after(slot, sequence) != Poll::Ready(false);
        self.batches.try_use_credit(sequence, byte_count, max_bytes)
            || self.entries.get_entry(sequence).label.slot.is_none_or(has_later_write)
    }

    /// Returns whether the command `sequence` is forwarded instead of being redirected.
    pub(super) fn is_recallable(&self, sequence: u64) -> bool {
        let Entry { label, condition, .. } = self.entries.get_entry(sequence);
        self.redirect_filter.refuses_redirects
            && label.slot.is_some()
            && !matches!(condition, ReleaseCondition::Forwarded { .. })
    }

    /// If the first command ran in place and has lost its namespace or its reply, turns all such commands into forwarded
    /// ones, each with the later commands of its slot. Returns their sequence numbers and refusals.
    #[inline]
    pub(in crate::connection) fn recall_redirected(&mut self) -> Vec<(u64, Refusal)> {
        match !self.is_empty()
            && matches!(self.get_first_failure(), Poll::Ready(Some(failure)) if failure.to_refusal().is_some())
        {
            true => self.recall_slots(),
            false => Vec::new(),
        }
    }

    #[cold]
    fn recall_slots(&mut self) -> Vec<(u64, Refusal)> {
        // A slot has `None` if one of its commands is running, or is a write that may apply.
        let mut slots = BTreeMap::new();
        for sequence in self.get_first_sequence()..self.get_next_sequence() {
            let entry = self.entries.get_entry(sequence);
            let Some(slot) = entry.label.slot.filter(|_| self.is_recallable(sequence)) else {
                continue;
            };
            let batch = self.batches.find_finished(sequence).filter(|_| entry.is_finished());
            let failure = (entry.get_failure()).or_else(|| {
                batch?.find_failed_confirmation(entry.condition.get_confirmed_namespace()?)
            });
            if let Some(refusal) = failure.and_then(Failure::to_refusal) {
                slots.entry(slot).or_insert((refusal, Some(Vec::new())));
            }
            if let Some((refusal, commands)) = slots.get_mut(&slot) {
                commands.take_if(|_| batch.is_none() || may_apply(entry.condition, failure));
                commands.iter_mut().for_each(|commands| commands.push((sequence, *refusal)));
            }
        }
        let commands =
            Vec::from_iter(slots.into_values().filter_map(|(_, commands)| commands).flatten());
        commands.iter().for_each(|(sequence, _)| self.entries.restart_entry(*sequence));
        commands
    }
}
