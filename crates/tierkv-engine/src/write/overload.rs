//! Refuses writes while commits succeed but every write times out in the queue.
//!
//! Clients resend a write that timed out, and each copy takes its share of the commits. If they resend
//! faster than the namespace commits, no write ever finishes in time. Refusals empty the queue, so
//! that the next writes do. In an outage nothing commits, and writes are queued up to the limit.

use std::ops::Range;
use std::time::Duration;

use tierkv_runtime::LiveSetting;

pub(crate) struct OverloadDetector {
    write_timeout: Option<LiveSetting<Duration>>,
    /// The first and the last of the consecutive commits that left a timed-out write in the queue.
    late_commits_ms: Option<Range<u64>>,
}

impl OverloadDetector {
    pub fn new(write_timeout: Option<LiveSetting<Duration>>) -> Self {
        Self { write_timeout, late_commits_ms: None }
    }

    fn get_timeout_ms(&self) -> u64 {
        self.write_timeout.as_ref().map_or(u64::MAX, |timeout| timeout.get().as_millis() as u64)
    }

    /// `oldest_queued_ms` is the evaluation time of the oldest write that remains queued.
    pub fn record_commit(&mut self, oldest_queued_ms: Option<u64>, now_ms: u64) {
        let first_ms = self.get_recent_commits(now_ms).map_or(now_ms, |commits| commits.start);
        let is_late =
            oldest_queued_ms.is_some_and(|ms| now_ms.saturating_sub(ms) > self.get_timeout_ms());
        self.late_commits_ms = is_late.then_some(first_ms..now_ms);
    }

    /// A backlog that commits within one timeout, as after a short stall, is no overload.
    #[inline]
    pub fn is_overloaded(&self, now_ms: u64) -> bool {
        (self.get_recent_commits(now_ms)).is_some_and(|commits| {
            commits.end.saturating_sub(commits.start) >= self.get_timeout_ms()
        })
    }

    #[inline]
    fn get_recent_commits(&self, now_ms: u64) -> Option<&Range<u64>> {
        let is_recent =
            |commits: &&Range<u64>| now_ms.saturating_sub(commits.end) <= self.get_timeout_ms();
        self.late_commits_ms.as_ref().filter(is_recent)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lasting_backlog_with_commits_is_an_overload() {
        let mut detector = OverloadDetector::new(Some(Duration::from_secs(3).into()));
        let mut commit = |oldest_queued_ms, now_ms| {
            detector.record_commit(oldest_queued_ms, now_ms);
            [now_ms, now_ms + 3001].map(|time_ms| detector.is_overloaded(time_ms))
        };
        assert_eq!(commit(Some(0), 60_000), [false; 2], "the first commit after an outage");
        assert_eq!(commit(Some(0), 70_000), [false; 2], "and after another one");
        assert_eq!(commit(Some(0), 72_000), [false; 2]);
        assert_eq!(commit(Some(0), 73_000), [true, false]);
        assert_eq!(commit(Some(71_000), 73_100), [false; 2]);
    }
}
