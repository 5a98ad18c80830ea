//! The recent losses of watches that one node knows, in the order in which it learned of them.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tierkv_format::Position;
use tokio::time::Instant;

/// How long after a loss an `EXEC` is refused.
pub(super) const LOSS_LIFETIME: Duration = Duration::from_secs(60);
/// Beyond this, the oldest entries are dropped.
const MAX_ENTRY_COUNT: usize = 16 * 1024;

#[derive(Clone, Copy)]
pub(super) struct Loss {
    pub position: Position,
    pub expiry_time: Instant,
    /// This node saw the connection or link close.
    pub is_local: bool,
}

/// How much of the log one peer has received.
#[derive(Clone, Copy)]
pub(super) struct Cursor {
    next_index: u64,
    /// The peer was unknown before this index, so it also gets the earlier entries of other nodes.
    relay_end_index: u64,
}

impl Cursor {
    /// Returns a cursor that reads the entries of all nodes from `next_index` on.
    pub fn from_index(next_index: u64) -> Self {
        Self { next_index, relay_end_index: u64::MAX }
    }

    pub fn get_next_index(&self) -> u64 {
        self.next_index
    }
}

#[derive(Default)]
pub(super) struct LossLog {
    entries: VecDeque<Loss>,
    first_index: u64,
    /// The index of each position's latest loss.
    latest_indexes: BTreeMap<Position, u64>,
}

impl LossLog {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    fn get_end_index(&self) -> u64 {
        self.first_index + self.entries.len() as u64
    }

    pub fn find_expiry_time(&self, position: Position) -> Option<Instant> {
        let index = self.latest_indexes.get(&position)?;
        Some(self.entries[(index - self.first_index) as usize].expiry_time)
    }

    pub fn add_loss(&mut self, loss: Loss) {
        if self.find_expiry_time(loss.position) >= Some(loss.expiry_time) {
            return;
        }
        if self.entries.len() == MAX_ENTRY_COUNT {
            self.remove_oldest_entry();
        }
        self.latest_indexes.insert(loss.position, self.get_end_index());
        self.entries.push_back(loss);
    }

    pub fn remove_expired_entries(&mut self, now: Instant) {
        while self.entries.front().is_some_and(|loss| loss.expiry_time <= now) {
            self.remove_oldest_entry();
        }
    }

    fn remove_oldest_entry(&mut self) {
        let loss = self.entries.pop_front().expect("the log is not empty");
        if self.latest_indexes[&loss.position] == self.first_index {
            self.latest_indexes.remove(&loss.position);
        }
        self.first_index += 1;
    }

    /// Returns the cursor of a peer that has received nothing.
    pub fn create_cursor(&self) -> Cursor {
        Cursor { next_index: 0, relay_end_index: self.get_end_index() }
    }

    /// Returns up to `max_count` entries for the peer of `cursor`, and advances `cursor` past them.
    pub fn read_entries(&self, cursor: &mut Cursor, max_count: usize) -> Vec<Loss> {
        let mut losses = Vec::new();
        cursor.next_index = cursor.next_index.max(self.first_index);
        while cursor.next_index < self.get_end_index() && losses.len() < max_count {
            let loss = self.entries[(cursor.next_index - self.first_index) as usize];
            if loss.is_local || cursor.next_index < cursor.relay_end_index {
                losses.push(loss);
            }
            cursor.next_index += 1;
        }
        losses
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_positions(log: &LossLog, cursor: &mut Cursor) -> Vec<Position> {
        log.read_entries(cursor, 2).iter().map(|loss| loss.position).collect()
    }

    #[test]
    fn entries_of_other_nodes_are_relayed_only_to_later_peers() {
        let (mut log, expiry_time) = (LossLog::default(), Instant::now());
        let mut early_cursor = log.create_cursor();
        for (position, is_local) in [(1, false), (2, true), (3, false)] {
            log.add_loss(Loss { position, expiry_time, is_local });
        }
        let mut late_cursor = log.create_cursor();
        assert_eq!(read_positions(&log, &mut early_cursor), [2]);
        assert_eq!(read_positions(&log, &mut late_cursor), [1, 2]);
        assert_eq!(read_positions(&log, &mut late_cursor), [3]);
        assert!(read_positions(&log, &mut late_cursor).is_empty());
    }

    #[test]
    fn log_is_bounded_and_keeps_the_latest_loss_of_a_position() {
        let (mut log, now) = (LossLog::default(), Instant::now());
        for position in 0..MAX_ENTRY_COUNT as Position {
            log.add_loss(Loss { position, expiry_time: now, is_local: true });
        }
        log.add_loss(Loss { position: 1, expiry_time: now + LOSS_LIFETIME, is_local: true });
        assert_eq!((log.entries.len(), log.find_expiry_time(0)), (MAX_ENTRY_COUNT, None));
        log.remove_expired_entries(now);
        assert_eq!(log.find_expiry_time(1), Some(now + LOSS_LIFETIME));
        assert_eq!(log.latest_indexes.len(), 1);
    }
}
