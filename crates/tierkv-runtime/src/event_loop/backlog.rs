//! The shares of a busy loop's time that control and background tasks get.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

const MIN_SHARE: f64 = 0.1;
/// Beyond this share, slowing the writers costs reads less than taking more of their time.
const MAX_SHARE: f64 = 0.75;
const MAX_SHARE_AGE: Duration = Duration::from_secs(2);

/// Returns the share of control tasks that have been runnable for `age`. Connections fall behind
/// if each commit takes half of the loop, but writes time out if commits never get that much.
pub(super) fn compute_control_share(age: Duration) -> f64 {
    (0.2 + age.div_duration_f64(Duration::from_millis(600))).min(0.5)
}

#[derive(Default)]
pub(super) struct Backlog {
    report_count: usize,
    /// Since when `report_count` has been above zero.
    start_time: Option<Instant>,
}

impl Backlog {
    pub fn compute_background_share(&self, now: Instant) -> f64 {
        let age = self.start_time.map_or(Duration::ZERO, |start_time| now - start_time);
        MIN_SHARE + (MAX_SHARE - MIN_SHARE) * age.div_duration_f64(MAX_SHARE_AGE).min(1.0)
    }
}

/// While any report exists, the share of background tasks grows.
#[derive(Default)]
#[must_use = "dropping the report ends it"]
pub struct BacklogReport(Option<Arc<Mutex<Backlog>>>);

impl BacklogReport {
    pub(super) fn new(backlog: &Arc<Mutex<Backlog>>) -> Self {
        let mut state = backlog.lock();
        state.report_count += 1;
        state.start_time.get_or_insert_with(Instant::now);
        Self(Some(backlog.clone()))
    }
}

impl Drop for BacklogReport {
    fn drop(&mut self) {
        if let Some(mut state) = self.0.as_deref().map(Mutex::lock) {
            state.report_count -= 1;
            state.start_time = state.start_time.filter(|_| state.report_count > 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn share_grows_until_the_last_report_ends() {
        let backlog = Arc::default();
        let (first, second) = (BacklogReport::new(&backlog), BacklogReport::new(&backlog));
        let start_time = backlog.lock().start_time.unwrap();
        let get_share = |age| backlog.lock().compute_background_share(start_time + age);
        assert_eq!(get_share(Duration::ZERO), MIN_SHARE);
        drop(first);
        assert_eq!(get_share(MAX_SHARE_AGE * 2), MAX_SHARE);
        drop(second);
        assert_eq!(get_share(MAX_SHARE_AGE * 2), MIN_SHARE);
    }
}
