//! The recent writes that found their result already stored. No batch has them, but an import or a
//! restore that has just started must not replace their keys (I7).

use std::collections::VecDeque;
use std::num::NonZeroU64;
use std::ops::RangeInclusive;
use std::time::Duration;

use parking_lot::Mutex;
use tierkv_format::Position;

struct UnchangedWrite {
    uptime_us: u64,
    position: Position,
    expiry_ms: Option<NonZeroU64>,
}

#[derive(Default)]
struct State {
    writes: VecDeque<UnchangedWrite>,
    /// The latest time of a discarded write.
    discarded_us: Option<u64>,
}

pub(super) struct UnchangedWrites {
    max_count: usize,
    state: Mutex<State>,
}

impl UnchangedWrites {
    pub fn new(limit_bytes: usize) -> Self {
        // The queue doubles its capacity.
        let max_count = 1 << (limit_bytes / size_of::<UnchangedWrite>()).max(1).ilog2();
        Self { max_count, state: Mutex::default() }
    }

    pub fn add_write(&self, uptime: Duration, position: Position, expiry_ms: Option<u64>) {
        let state = &mut *self.state.lock();
        if state.writes.len() == self.max_count {
            let discarded_us = state.writes.pop_front().map(|write| write.uptime_us);
            state.discarded_us = state.discarded_us.max(discarded_us);
        }
        // Threads read the clock before the lock, so this keeps the queue in time order.
        let previous_us = state.writes.back().map_or(0, |write| write.uptime_us);
        state.writes.push_back(UnchangedWrite {
            uptime_us: previous_us.max(uptime.as_micros() as u64),
            position,
            expiry_ms: expiry_ms.and_then(NonZeroU64::new),
        });
    }

    /// Returns the position and the expiry time of each write within `positions` from `since_uptime`
    /// on, or `None` if one may have been discarded.
    pub fn list_writes(
        &self,
        positions: RangeInclusive<Position>,
        since_uptime: Duration,
    ) -> Option<Vec<(Position, Option<u64>)>> {
        let (state, since_us) = (self.state.lock(), since_uptime.as_micros() as u64);
        let writes = (state.writes.iter().rev())
            .take_while(|write| write.uptime_us >= since_us)
            .filter(|write| positions.contains(&write.position))
            .map(|write| (write.position, write.expiry_ms.map(NonZeroU64::get)));
        (state.discarded_us < Some(since_us)).then(|| writes.collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writes_are_complete_or_unknown() {
        let writes = UnchangedWrites::new(2 * size_of::<UnchangedWrite>());
        for number in 1..=3 {
            writes.add_write(Duration::from_secs(number), 2 * number, Some(number));
        }
        assert_eq!(writes.list_writes(0..=9, Duration::from_secs(1)), None);
        assert_eq!(writes.list_writes(0..=5, Duration::from_secs(2)), Some(vec![(4, Some(2))]));
        assert_eq!(writes.list_writes(0..=9, Duration::from_secs(3)), Some(vec![(6, Some(3))]));
    }
}
