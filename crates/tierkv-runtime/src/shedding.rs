//! Chooses the reads that an overloaded tier refuses, so that whole fetches fail and the rest complete.
//!
//! The reads of one fetch start at nearly the same time, on all nodes. So an overloaded tier refuses
//! every read that starts before the next multiple of a period on the wall clock. Nodes then admit the
//! same fetches without exchanging a message. See `journal/overload.md`.

use std::ops::Range;
use std::time::Duration;

use tokio::time::Instant;

/// The fetch that reveals the overload is still admitted, if its reads start within this time.
const FETCH_START_DURATION: Duration = Duration::from_millis(1);

pub struct ReadShedder {
    period_ms: u64,
    refused_start_times: Option<Range<Instant>>,
}

impl ReadShedder {
    /// A tier that is overloaded must have work for `period`, or it would become idle.
    pub const fn new(period: Duration) -> Self {
        Self { period_ms: period.as_millis() as u64, refused_start_times: None }
    }

    /// Records that the tier is overloaded at `now`, which is `unix_ms` on the wall clock.
    pub fn record_overload(&mut self, now: Instant, unix_ms: u64) {
        if !self.is_active(now) {
            let remaining = Duration::from_millis(self.period_ms - unix_ms % self.period_ms);
            self.refused_start_times = Some(now + FETCH_START_DURATION..now + remaining);
        }
    }

    /// Returns whether a read that starts at `now` or later may be refused.
    pub fn is_active(&self, now: Instant) -> bool {
        self.refused_start_times.as_ref().is_some_and(|times| now < times.end)
    }

    pub fn is_refused(&self, start_time: Instant) -> bool {
        self.refused_start_times.as_ref().is_some_and(|times| times.contains(&start_time))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn independent_nodes_complete_the_same_fetches_at_five_times_their_capacity() {
        const PERIOD: Duration = Duration::from_millis(400);
        const SERVICE_TIMES_MS: [u64; 3] = [8, 9, 10];
        let start_time = Instant::now();
        let mut nodes = SERVICE_TIMES_MS.map(|ms| (ms, ReadShedder::new(PERIOD), start_time));
        let is_complete = |elapsed_ms: &u64| {
            let (now, mut is_complete) = (start_time + Duration::from_millis(*elapsed_ms), true);
            for (service_ms, shedder, idle_time) in &mut nodes {
                if *idle_time > now + PERIOD {
                    // The clocks differ by a few milliseconds.
                    shedder.record_overload(now, elapsed_ms + *service_ms);
                }
                match shedder.is_refused(now) {
                    true => is_complete = false,
                    false => *idle_time = now.max(*idle_time) + Duration::from_millis(*service_ms),
                }
                assert!(*idle_time < now + 2 * PERIOD);
            }
            is_complete
        };
        let complete_count = (0..60_000).step_by(2).filter(is_complete).count();
        assert!(complete_count > 5400, "{complete_count} of a capacity of 6,000");
    }
}
