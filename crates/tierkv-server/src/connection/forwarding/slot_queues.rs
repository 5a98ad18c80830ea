//! Keeps at most one group of commands in flight for each slot of a connection (F4).

use std::collections::VecDeque;

use hashbrown::HashMap;
use hashbrown::hash_map::Entry;
use tierkv_runtime::instrument::is_bug_planted;

pub(super) trait QueuedCommand {
    fn is_write(&self) -> bool;
}

pub(super) struct SlotQueues<C> {
    /// Has each slot that is ready or in flight. It is never iterated, so its seed has no effect.
    queues: HashMap<u16, VecDeque<C>>,
    /// The slots that have commands, and none in flight.
    ready_slots: Vec<u16>,
}

impl<C> Default for SlotQueues<C> {
    fn default() -> Self {
        Self { queues: HashMap::new(), ready_slots: Vec::new() }
    }
}

impl<C: QueuedCommand> SlotQueues<C> {
    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    pub fn has_ready_slots(&self) -> bool {
        !self.ready_slots.is_empty()
    }

    pub fn push_command(&mut self, slot: u16, command: C) {
        let queue = self.queues.entry(slot).or_insert_with(|| {
            self.ready_slots.push(slot);
            VecDeque::with_capacity(1)
        });
        queue.push_back(command);
    }

    /// Each returned slot is in flight until [`Self::release_slot`].
    pub fn take_ready_slots(&mut self) -> Vec<u16> {
        std::mem::take(&mut self.ready_slots)
    }

    /// Removes the leading reads of `slot`, or else everything up to its last write. Reads between
    /// two writes go with them, because a commit for each alternation would exceed `write_timeout`.
    /// The leading reads end at the first one for which `may_send_read` is false.
    pub fn take_group(
        &mut self,
        slot: u16,
        may_send_read: impl Fn(&C) -> bool,
    ) -> impl Iterator<Item = C> {
        let queue = self.queues.get_mut(&slot).expect("the slot is in flight");
        let length = match queue.front().is_some_and(C::is_write) {
            true => queue.iter().rposition(C::is_write).map_or(0, |index| index + 1),
            false => {
                queue.iter().take_while(|read| !read.is_write() && may_send_read(read)).count()
            }
        };
        queue.drain(..length)
    }

    /// Puts a command that had no effect back. Call it for a group's commands in reverse order.
    pub fn restore_command(&mut self, slot: u16, command: C) {
        let queue = self.queues.get_mut(&slot).expect("the slot is in flight");
        match is_bug_planted("repeat_behind_later_commands") {
            true => queue.push_back(command),
            false => queue.push_front(command),
        }
    }

    /// Returns the commands that wait behind the group of `slot`.
    pub fn list_waiting_commands(&mut self, slot: u16) -> impl Iterator<Item = &mut C> {
        self.queues.get_mut(&slot).expect("the slot is in flight").iter_mut()
    }

    pub fn release_slot(&mut self, slot: u16) {
        match self.queues.entry(slot) {
            Entry::Occupied(queue) if queue.get().is_empty() => drop(queue.remove()),
            _ => self.ready_slots.push(slot),
        }
    }
}
