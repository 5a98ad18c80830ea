//! Interprets SlowDown replies. See journal/slow-stores.md.

use std::time::Duration;

use tokio::time::Instant;

/// The share of requests that a store without a cap may throttle, and the longest burst of them.
const SPORADIC_RATIO: f64 = 0.02;
const MAX_SPORADIC_BURST: f64 = 8.0;
/// The debt keeps a cap recognized while a rate limit makes its SlowDown replies rare.
const MIN_TOKEN_COUNT: f64 = -16.0;
const FIRST_COMMIT_INTERVAL: Duration = Duration::from_millis(200);
/// Leaves most of the default `write_timeout` for retries.
const MAX_COMMIT_INTERVAL: Duration = Duration::from_millis(800);
/// The commit interval halves after each such time without a throttled commit.
const RECOVERY_PERIOD: Duration = Duration::from_secs(3);

/// Distinguishes sporadic SlowDown replies, which only need a retry, from those of a rate cap.
#[derive(Default)]
pub(super) struct ThrottleFilter {
    token_count: f64,
}

impl ThrottleFilter {
    pub fn record_answer(&mut self) {
        self.token_count = MAX_SPORADIC_BURST.min(self.token_count + SPORADIC_RATIO);
    }

    /// Records a SlowDown, and returns whether it indicates a cap.
    pub fn record_throttle(&mut self) -> bool {
        self.token_count = MIN_TOKEN_COUNT.max(self.token_count - 1.0);
        self.token_count < 0.0
    }
}

/// Commits bypass the rate limits, so only a longer interval lowers their request rate.
#[derive(Default)]
pub(super) struct CommitBackoff {
    interval: Duration,
    increased_at: Option<Instant>,
}

impl CommitBackoff {
    pub fn record_throttle(&mut self, now: Instant) {
        // The requests and retries of one commit count once.
        if self.increased_at.is_none_or(|time| now - time >= 2 * self.interval) {
            self.interval =
                (2 * self.get_interval(now)).clamp(FIRST_COMMIT_INTERVAL, MAX_COMMIT_INTERVAL);
            self.increased_at = Some(now);
        }
    }

    pub fn get_interval(&self, now: Instant) -> Duration {
        let elapsed = self.increased_at.map_or(Duration::ZERO, |time| now - time);
        let interval =
            self.interval / 2u32.saturating_pow(elapsed.div_duration_f64(RECOVERY_PERIOD) as u32);
        if interval < FIRST_COMMIT_INTERVAL { Duration::ZERO } else { interval }
    }
}
