//! The shares of a busy loop's time that control and background tasks get.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

const MIN_SHARE: f64 = 0.1;
/// Beyond this share, slowing the writers costs reads less than taking more of their time.
const MAX_SHARE: f64 = 0.75;
const MAX_SHARE_AGE: Duration = Duration::from_secs(2);
/// Without a report, the share returns from the highest to the lowest in this time.
const DECAY_DURATION: Duration = Duration::from_secs(4);

/// Returns the share of control tasks that have been runnable for `age`. Connections fall behind
/// if each commit takes half of the loop, but writes time out if commits never get that much.
pub(super) fn compute_control_share(age: Duration) -> f64 {
    (0.2 + age.div_duration_f64(Duration::from_millis(600))).min(0.5)
}

/// Integrates the reports, so that a steady load finds a steady share.
#[derive(Default)]
pub(super) struct Backlog {
    report_count: usize,
    /// When `report_count` last changed, and the level from 0 to 1 at that time.
    last_change: Option<(Instant, f64)>,
}

impl Backlog {
    fn compute_level(&self, now: Instant) -> f64 {
        let Some((time, level)) = self.last_change else { return 0.0 };
        match self.report_count {
            0 => (level - (now - time).div_duration_f64(DECAY_DURATION)).max(0.0),
            _ => (level + (now - time).div_duration_f64(MAX_SHARE_AGE)).min(1.0),
        }
    }

    fn set_report_count(&mut self, report_count: usize) {
        let now = Instant::now();
        self.last_change = Some((now, self.compute_level(now)));
        self.report_count = report_count;
    }

    pub fn compute_background_share(&self, now: Instant) -> f64 {
        MIN_SHARE + (MAX_SHARE - MIN_SHARE) * self.compute_level(now)
    }
}

/// While any report exists, the share of background tasks grows.
#[derive(Default)]
#[must_use = "dropping the report ends it"]
pub struct BacklogReport(Option<Arc<Mutex<Backlog>>>);

impl BacklogReport {
    pub(super) fn new(backlog: &Arc<Mutex<Backlog>>) -> Self {
        let mut state = backlog.lock();
        let report_count = state.report_count + 1;
        state.set_report_count(report_count);
        Self(Some(backlog.clone()))
    }
}

impl Drop for BacklogReport {
    fn drop(&mut self) {
        if let Some(mut state) = self.0.as_deref().map(Mutex::lock) {
            let report_count = state.report_count - 1;
            state.set_report_count(report_count);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn share_grows_until_the_last_report_ends() {
        let backlog = Arc::default();
        let first = BacklogReport::new(&backlog);
        let get_share = |age| {
            let backlog = backlog.lock();
            backlog.compute_background_share(backlog.last_change.unwrap().0 + age)
        };
        assert_eq!(get_share(Duration::ZERO), MIN_SHARE);
        let second = BacklogReport::new(&backlog);
        drop(first);
        assert_eq!(get_share(MAX_SHARE_AGE * 2), MAX_SHARE);
        drop(second);
        assert_eq!(get_share(DECAY_DURATION), MIN_SHARE);
    }
}
