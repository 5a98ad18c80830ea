//! Detects that a node is committing a backlog of timed-out writes, as after a long outage.
//!
//! Its namespaces then take turns on the link and wait for flushes, so one of them can go without a commit for too
//! long for its own `OverloadDetector`. A write behind its backlog would only time out and prolong the drain.

use std::ops::Range;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A drain continues for this multiple of `write_timeout` without a commit, unless the store is down.
const MAX_GAP_FACTOR: u32 = 5;

/// A drain starts at most this long after an outage.
const MAX_START_DELAY: Duration = Duration::from_secs(60);
/// Twice the time that a drain should take. A node whose uploads keep stalling never ends its backlog.
const MAX_POSTPONEMENT: Duration = Duration::from_secs(120);

#[derive(Default)]
pub(crate) struct DrainDetector {
    /// The first and the last of the recent commits, of any namespace, that left a timed-out write in its queue.
    late_commits: Mutex<Option<Range<Instant>>>,
    /// When a write last found the store down. Without an outage, a few slow namespaces must not fail the others.
    outage_time: Mutex<Option<Instant>>,
    /// The first and the last of the recent calls of [`Self::try_postpone_move`].
    postponements: Mutex<Option<Range<Instant>>>,
}

impl DrainDetector {
    pub fn record_late_commit(&self, write_timeout: Duration, now: Instant) {
        let mut commits = self.late_commits.lock();
        commits.take_if(|commits| now - commits.end > write_timeout * MAX_GAP_FACTOR);
        let outage_time = self.outage_time.lock().take();
        if commits.is_some() || outage_time.is_some_and(|time| now - time <= MAX_START_DELAY) {
            commits.get_or_insert(now..now).end = now;
        }
    }

    /// Returns whether a write has recently found the store down, or a drain has recently made progress.
    fn is_recovering(&self, write_timeout: Duration, now: Instant) -> bool {
        let commit_time = self.late_commits.lock().as_ref().map(|commits| commits.end);
        let latest_time = commit_time.max(*self.outage_time.lock());
        latest_time.is_some_and(|time| now - time <= write_timeout * MAX_GAP_FACTOR)
    }

    /// Returns whether a move waits for timed-out writes. Only a recovery starts such a wait, and it lasts for
    /// [`MAX_POSTPONEMENT`] even without a commit, because one swap can follow many slow uploads.
    pub fn try_postpone_move(&self, write_timeout: Duration, now: Instant) -> bool {
        let mut postponements = self.postponements.lock();
        postponements.take_if(|times| now - times.end > MAX_POSTPONEMENT / 2);
        if postponements.is_none() && !self.is_recovering(write_timeout, now) {
            return false;
        }
        let times = postponements.get_or_insert(now..now);
        times.end = now;
        now - times.start < MAX_POSTPONEMENT
    }

    /// Returns the time of the last late commit during a drain. `unanswered_since` is the store's value for
    /// uploads. An outage ends the drain, so that writes are queued.
    pub fn get_progress_time(
        &self,
        write_timeout: Duration,
        unanswered_since: Option<Instant>,
        now: Instant,
    ) -> Option<Instant> {
        let mut commits = self.late_commits.lock();
        if unanswered_since.is_some_and(|time| now - time > write_timeout * 2 / 3) {
            (*commits, *self.outage_time.lock()) = (None, Some(now));
        }
        commits.take_if(|commits| now - commits.end > write_timeout * MAX_GAP_FACTOR);
        commits
            .as_ref()
            .filter(|commits| commits.end - commits.start >= write_timeout)
            .map(|commits| commits.end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn moves_are_postponed_for_at_most_two_minutes_after_each_outage() {
        let (detector, start) = (DrainDetector::default(), Instant::now());
        let (timeout, get_time) =
            (Duration::from_secs(3), |second| start + Duration::from_secs(second));
        let postpone = |second: &u64| detector.try_postpone_move(timeout, get_time(*second));
        assert!(!postpone(&0), "no outage");
        for end_second in [10, 1000] {
            detector.get_progress_time(timeout, Some(start), get_time(end_second));
            assert_eq!((end_second..end_second + 600).filter(postpone).count(), 120);
        }
    }

    #[test]
    fn drain_needs_lasting_late_commits_and_ends_with_an_outage_or_a_gap() {
        let (detector, timeout, start) =
            (DrainDetector::default(), Duration::from_secs(3), Instant::now());
        let get_time = |second| start + Duration::from_secs(second);
        let commit = |second| detector.record_late_commit(timeout, get_time(second));
        let is_draining = |second, unanswered_second: Option<u64>| {
            detector
                .get_progress_time(timeout, unanswered_second.map(get_time), get_time(second))
                .is_some()
        };
        [0, 2, 4].into_iter().for_each(commit);
        assert!(!is_draining(4, None), "late commits without an outage");
        assert!(!is_draining(4, Some(0)));
        [4, 5].into_iter().for_each(commit);
        assert!(!is_draining(7, None), "a backlog that commits within write_timeout");
        commit(8);
        assert!(is_draining(20, Some(19)));
        assert!(!is_draining(20, Some(17)) && !is_draining(21, None), "an outage");
        [22, 25].into_iter().for_each(commit);
        assert!(is_draining(40, None) && !is_draining(41, None));
    }
}
