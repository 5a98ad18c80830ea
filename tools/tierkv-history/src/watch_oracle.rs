//! Decides from the clients' record whether rule W11 allows `NOWATCH` for a key.

use std::collections::BTreeMap;

#[derive(Default)]
struct KeyWatches {
    uncommitted_count: usize,
    last_commit_us: u64,
}

/// Only a committed `EXEC` proves that its watch was not lost, because a peer link can close while the
/// client's connection stays open. A loss has no age limit here: a paused node notices a close late.
#[derive(Default)]
pub struct WatchOracle(BTreeMap<String, KeyWatches>);

impl WatchOracle {
    /// Call it before the `WATCH` of `key` is sent.
    pub fn start_watch(&mut self, key: &str) {
        self.0.entry(key.into()).or_default().uncommitted_count += 1;
    }

    /// Records that the `EXEC` of one watch of `key` was acknowledged at `end_us`.
    pub fn record_commit(&mut self, key: &str, end_us: u64) {
        let watches = self.0.get_mut(key).expect("start_watch was called for key");
        watches.uncommitted_count -= 1;
        watches.last_commit_us = watches.last_commit_us.max(end_us);
    }

    /// Returns whether a transaction that was sent at `start_us` can have found a lost watch of `key`.
    pub fn may_have_lost_watch(&self, key: &str, start_us: u64) -> bool {
        (self.0.get(key)).is_some_and(|watches| {
            watches.uncommitted_count > 0 || watches.last_commit_us > start_us
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_uncommitted_watch_of_the_key_can_be_lost() {
        let mut oracle = WatchOracle::default();
        oracle.start_watch("a");
        assert!(oracle.may_have_lost_watch("a", 1) && !oracle.may_have_lost_watch("b", 1));
        oracle.record_commit("a", 2);
        assert!(!oracle.may_have_lost_watch("a", 3));
    }
}
