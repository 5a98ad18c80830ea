//! Limits how often nodes that still answer heartbeats give up their namespaces (P2). It performs no I/O.
//!
//! Moves load the store and the successors, which can stall further nodes. So each ejection in the view
//! makes the next one need a longer stall. See `journal/ejection-bound.md`.

use std::time::Duration;

use tokio::time::Instant;

use super::member::{Member, NodeState};

/// The stall that an ejection needs after another one.
const MIN_REQUIRED_STALL: Duration = Duration::from_secs(3);
const MAX_REQUIRED_STALL: Duration = Duration::from_secs(24);
/// After this long without an ejection or a return, an ejection needs no minimum stall.
const HISTORY_DURATION: Duration = Duration::from_secs(120);

#[derive(Default)]
pub(super) struct EjectionHistory {
    required_stall: Duration,
    change_time: Option<Instant>,
    doubling_time: Option<Instant>,
}

impl EjectionHistory {
    /// Records that `new` has replaced `old` in the view.
    pub fn record_change(&mut self, old: &Member, new: &Member, now: Instant) {
        let is_ejection = new.is_ejected() && !old.is_ejected();
        let is_return = old.state == NodeState::StoreUnreachable
            && new.state == NodeState::Active
            && old.process_id == new.process_id;
        if !is_ejection && !is_return {
            return;
        }
        self.required_stall = self.get_recent_stall(now).max(MIN_REQUIRED_STALL);
        self.change_time = Some(now);
        // Nodes that return together count once.
        if is_return && self.doubling_time.is_none_or(|time| now >= time + self.required_stall) {
            self.required_stall = MAX_REQUIRED_STALL.min(self.required_stall * 2);
            self.doubling_time = Some(now);
        }
    }

    /// Returns how long the store must have ignored a node before it is ejected, if `ejected_count` nodes
    /// are ejected and `eligible_count` remain.
    pub fn get_required_stall(
        &self,
        ejected_count: usize,
        eligible_count: usize,
        now: Instant,
    ) -> Duration {
        if ejected_count > eligible_count { MAX_REQUIRED_STALL } else { self.get_recent_stall(now) }
    }

    fn get_recent_stall(&self, now: Instant) -> Duration {
        let is_recent = self.change_time.is_some_and(|time| now < time + HISTORY_DURATION);
        if is_recent { self.required_stall } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn required_stall_doubles_with_each_group_of_returns_and_then_expires() {
        let active = Member::for_test(0, "");
        let ejected = Member { state: NodeState::StoreUnreachable, ..active.clone() };
        let (mut history, mut now) = (EjectionHistory::default(), Instant::now());
        assert_eq!(history.get_required_stall(0, 9, now), Duration::ZERO);
        for expected_seconds in [3, 6, 12, 24, 24] {
            history.record_change(&active, &ejected, now);
            assert_eq!(history.get_required_stall(1, 8, now).as_secs(), expected_seconds);
            (0..3).for_each(|_| history.record_change(&ejected, &active, now));
            now += MAX_REQUIRED_STALL;
        }
        now += HISTORY_DURATION;
        assert_eq!(history.get_required_stall(4, 5, now), Duration::ZERO);
        assert_eq!(history.get_required_stall(5, 4, now), MAX_REQUIRED_STALL);
    }
}
