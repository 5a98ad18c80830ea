//! The keys and slots of a connection's unanswered commands in the write queue.
//!
//! Each index is built by its first query, so a connection that only writes updates no hash table.

use std::collections::VecDeque;
use std::sync::OnceLock;
use std::task::Poll;

use hashbrown::HashMap;
use hashbrown::hash_map::Entry;
use tierkv_format::Position;
use tierkv_format::key::{get_position_slot, get_slot_positions};

use crate::buffer_pool::shrink_sparse_queue;

/// Returns the position that stands for every key of `slot`, any of which a Lua script may use.
#[inline]
pub(crate) fn get_slot_marker(slot: u16) -> Position {
    *get_slot_positions(slot..=slot).end()
}

#[derive(Clone, Copy)]
struct Write {
    sequence: u64,
    slot: u16,
    /// Whether the write has applied or may still apply; `None` while it is running.
    may_apply: Option<bool>,
}

#[derive(Default)]
struct SlotWrites {
    last_sequence: u64,
    running_count: usize,
    /// The last finished write that has applied or may still apply.
    last_applying_sequence: Option<u64>,
}

impl SlotWrites {
    fn add_write(&mut self, write: Write) {
        self.last_sequence = write.sequence;
        self.running_count += 1;
        if let Some(may_apply) = write.may_apply {
            self.finish_write(write.sequence, may_apply);
        }
    }

    fn finish_write(&mut self, sequence: u64, may_apply: bool) {
        self.running_count -= 1;
        if may_apply {
            self.last_applying_sequence = self.last_applying_sequence.max(Some(sequence));
        }
    }
}

/// How the unanswered commands in the write queue use a key. They see queued writes of all
/// connections, so a later read of published state could go back in time.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum KeyUse {
    None,
    Read,
    Written,
}

#[derive(Default)]
struct KeyCommands {
    last_sequence: u64,
    last_write_sequence: Option<u64>,
}

impl KeyCommands {
    fn add_command(&mut self, sequence: u64, is_written: bool) {
        self.last_sequence = sequence;
        if is_written {
            self.last_write_sequence = Some(sequence);
        }
    }
}

/// The maps are never iterated, so their random seeds do not affect a simulation.
#[derive(Default)]
pub(crate) struct PendingWrites {
    /// The sequence number and position of each key, and whether the command writes it.
    keys: VecDeque<(u64, Position, bool)>,
    writes: VecDeque<Write>,
    /// The index after the write that finished last. Writes normally finish in order.
    next_finish_index: usize,
    by_position: OnceLock<HashMap<Position, KeyCommands>>,
    by_slot: OnceLock<HashMap<u16, SlotWrites>>,
}

impl PendingWrites {
    pub fn shrink_if_sparse(&mut self) {
        shrink_sparse_queue(&mut self.keys);
        shrink_sparse_queue(&mut self.writes);
    }

    pub fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    /// Keys that share a position count as one key, which only delays a read.
    #[inline]
    pub fn get_key_use(&self, position: Position) -> KeyUse {
        let Some((first_sequence, ..)) = self.keys.front() else { return KeyUse::None };
        let by_position = self.by_position.get_or_init(|| self.index_keys());
        let get_use = |position| match by_position.get(&position) {
            None => KeyUse::None,
            Some(key) if key.last_write_sequence >= Some(*first_sequence) => KeyUse::Written,
            Some(_) => KeyUse::Read,
        };
        get_use(position).max(get_use(get_slot_marker(get_position_slot(position))))
    }

    fn index_keys(&self) -> HashMap<Position, KeyCommands> {
        let mut by_position = HashMap::<_, KeyCommands>::new();
        for &(sequence, position, is_written) in &self.keys {
            by_position.entry(position).or_default().add_command(sequence, is_written);
        }
        by_position
    }

    fn index_writes(&self) -> HashMap<u16, SlotWrites> {
        let mut by_slot = HashMap::<_, SlotWrites>::new();
        self.writes
            .iter()
            .for_each(|write| by_slot.entry(write.slot).or_default().add_write(*write));
        by_slot
    }

    /// Records the keys of the command `sequence`, and whether it writes each. It has at least one.
    #[inline]
    pub fn add_keys(&mut self, sequence: u64, keys: &[(Position, bool)]) {
        for &(position, is_written) in keys {
            self.keys.push_back((sequence, position, is_written));
            if let Some(by_position) = self.by_position.get_mut() {
                by_position.entry(position).or_default().add_command(sequence, is_written);
            }
        }
    }

    #[inline]
    pub(super) fn start_write(&mut self, sequence: u64, slot: u16) {
        let write = Write { sequence, slot, may_apply: None };
        self.writes.push_back(write);
        if let Some(by_slot) = self.by_slot.get_mut() {
            by_slot.entry(slot).or_default().add_write(write);
        }
    }

    #[inline]
    pub(super) fn finish_write(&mut self, sequence: u64, slot: u16, may_apply: bool) {
        const INVARIANT: &str = "the write is unanswered";
        let index = match self.writes.get(self.next_finish_index) {
            Some(write) if write.sequence == sequence => self.next_finish_index,
            _ => self
                .writes
                .binary_search_by_key(&sequence, |write| write.sequence)
                .expect(INVARIANT),
        };
        (self.writes[index].may_apply, self.next_finish_index) = (Some(may_apply), index + 1);
        if let Some(by_slot) = self.by_slot.get_mut() {
            by_slot.get_mut(&slot).expect(INVARIANT).finish_write(sequence, may_apply);
        }
    }

    /// Returns whether a write to `slot` after `sequence` may apply, once that is known.
    pub(super) fn poll_may_apply_after(&self, slot: u16, sequence: u64) -> Poll<bool> {
        match self.by_slot.get_or_init(|| self.index_writes()).get(&slot) {
            Some(writes) if writes.last_applying_sequence > Some(sequence) => Poll::Ready(true),
            Some(writes) if writes.running_count > 0 => Poll::Pending,
            _ => Poll::Ready(false),
        }
    }

    /// Forgets the writes with sequence numbers below `end_sequence`.
    #[inline]
    pub(super) fn remove_before(&mut self, end_sequence: u64) {
        while let Some((sequence, position, _)) = self.keys.pop_front_if(|key| key.0 < end_sequence)
        {
            if let Some(by_position) = self.by_position.get_mut()
                && let Entry::Occupied(entry) = by_position.entry(position)
                && entry.get().last_sequence == sequence
            {
                entry.remove();
            }
        }
        while let Some(write) = self.writes.pop_front_if(|write| write.sequence < end_sequence) {
            self.next_finish_index = self.next_finish_index.saturating_sub(1);
            if let Some(by_slot) = self.by_slot.get_mut()
                && let Entry::Occupied(entry) = by_slot.entry(write.slot)
                && entry.get().last_sequence == write.sequence
            {
                entry.remove();
            }
        }
    }

    /// Ignores the capacities of the maps, which depend on their random seeds.
    #[inline]
    pub(super) fn get_size_bytes(&self) -> usize {
        const BYTES_PER_KEY: usize = 96;
        self.keys.capacity() * BYTES_PER_KEY + self.writes.capacity() * size_of::<Write>()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn answers_do_not_depend_on_when_the_indexes_are_built() {
        for first_query_sequence in 0..=4 {
            let mut pending = PendingWrites::default();
            let commands = [(10, 1, true), (10, 1, false), (20, 2, true), (30, 2, true)];
            for (sequence, (position, slot, is_written)) in (0..).zip(commands) {
                pending.add_keys(sequence, &[(position, is_written)]);
                if is_written {
                    pending.start_write(sequence, slot);
                }
                if sequence == first_query_sequence {
                    assert!(pending.get_key_use(99) == KeyUse::None);
                    assert_eq!(pending.poll_may_apply_after(9, 0), Poll::Ready(false));
                }
            }
            pending.finish_write(0, 1, true);
            pending.remove_before(1);
            pending.finish_write(2, 2, false);
            assert!(pending.get_key_use(10) == KeyUse::Read);
            assert!(pending.get_key_use(20) == KeyUse::Written);
            assert_eq!(pending.poll_may_apply_after(1, 1), Poll::Ready(false));
            assert_eq!(pending.poll_may_apply_after(2, 2), Poll::Pending);
            pending.finish_write(3, 2, true);
            assert_eq!(pending.poll_may_apply_after(2, 2), Poll::Ready(true));
            pending.remove_before(4);
            assert!(pending.get_key_use(30) == KeyUse::None);
            assert_eq!(pending.poll_may_apply_after(2, 2), Poll::Ready(false));
        }
    }
}
