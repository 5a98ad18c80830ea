//! Decides when failed reads of an object justify publishing it as damaged.

use std::time::Duration;

use tokio::time::Instant;

/// The confirmation time is divided into this many intervals, each of which must end with a failure.
const INTERVAL_COUNT: u32 = 12;

/// The failed reads of one object since it last passed its checksum. The holder drops it as soon as
/// the object reads again. An outage is no failure, and a pause of the process counts as one interval.
#[derive(Clone, Copy, Debug)]
pub struct DamageEvidence {
    interval: Duration,
    interval_start: Instant,
    failed_interval_count: u32,
}

impl DamageEvidence {
    /// Starts with a failure at `now`. `confirmation_time` is
    /// [`Store::get_damage_confirmation_time`](crate::Store::get_damage_confirmation_time).
    pub fn new(confirmation_time: Duration, now: Instant) -> Self {
        let interval = confirmation_time / INTERVAL_COUNT;
        Self { interval, interval_start: now, failed_interval_count: 0 }
    }

    /// Records that a verified read ended at `now` with a 404 or with invalid bytes.
    pub fn record_failure(&mut self, now: Instant) {
        if now.duration_since(self.interval_start) >= self.interval && !self.is_confirmed() {
            self.interval_start = now;
            self.failed_interval_count += 1;
        }
    }

    /// Returns whether the failures have lasted for the confirmation time.
    pub fn is_confirmed(&self) -> bool {
        self.interval.is_zero() || self.failed_interval_count == INTERVAL_COUNT
    }
}
