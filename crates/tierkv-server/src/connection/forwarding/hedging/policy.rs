//! When a read is late, and how many late reads one worker thread may hedge.

use std::time::Duration;

use tokio::time::Instant;

const MIN_DELAY: Duration = Duration::from_millis(1);
/// Reads that wait for the store must not delay the detection of a dead owner any further.
const MAX_DELAY: Duration = Duration::from_millis(10);
/// The delay changes at most once in this time. So a stall of one owner has little effect on it.
const WINDOW_DURATION: Duration = Duration::from_millis(100);
/// The delay grows while more than one of this many reads is late, and shrinks below half of that share.
const READS_PER_LATE_READ: usize = 50;
/// Each read that goes to an owner earns one token, so 5% of them can be hedged.
const TOKENS_PER_HEDGE: usize = 20;
const MAX_TOKEN_COUNT: usize = 1000 * TOKENS_PER_HEDGE;

pub(crate) struct HedgePolicy {
    delay: Duration,
    token_count: usize,
    window_start_time: Instant,
    /// This field and the next one count the reads of the current window.
    read_count: usize,
    late_count: usize,
}

impl Default for HedgePolicy {
    fn default() -> Self {
        Self {
            delay: 2 * MIN_DELAY,
            token_count: MAX_TOKEN_COUNT,
            window_start_time: Instant::now(),
            read_count: 0,
            late_count: 0,
        }
    }
}

impl HedgePolicy {
    /// Returns by how much a read must exceed the round-trip time of its link to be late.
    #[inline]
    pub(super) fn get_delay(&self) -> Duration {
        self.delay
    }

    /// Records that `read_count` reads were sent to their owners.
    #[inline]
    pub(super) fn record_reads(&mut self, read_count: usize, now: Instant) {
        if now >= self.window_start_time + WINDOW_DURATION {
            let scaled_count = self.late_count * READS_PER_LATE_READ;
            if scaled_count > self.read_count {
                self.delay = MAX_DELAY.min(self.delay * 5 / 4);
            } else if 2 * scaled_count < self.read_count {
                self.delay = MIN_DELAY.max(self.delay * 9 / 10);
            }
            (self.window_start_time, self.read_count, self.late_count) = (now, 0, 0);
        }
        self.read_count += read_count;
        self.token_count = MAX_TOKEN_COUNT.min(self.token_count + read_count);
    }

    /// Records that `read_count` reads are late, and returns whether the budget covers their hedge.
    pub(super) fn try_hedge_late_reads(&mut self, read_count: usize) -> bool {
        self.late_count += read_count;
        let remaining_count = self.token_count.checked_sub(read_count * TOKENS_PER_HEDGE);
        self.token_count = remaining_count.unwrap_or(self.token_count);
        remaining_count.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends 1,000 reads in each of `window_count` windows, and returns the number of hedges.
    fn run_windows(policy: &mut HedgePolicy, window_count: usize, late_count: usize) -> usize {
        let run_window = |_| {
            policy.record_reads(1000, policy.window_start_time + WINDOW_DURATION);
            (0..late_count).filter(|_| policy.try_hedge_late_reads(1)).count()
        };
        (0..window_count).map(run_window).sum()
    }

    #[test]
    fn budget_limits_hedges_to_a_burst_and_five_percent() {
        let policy = &mut HedgePolicy::default();
        assert_eq!(run_windows(policy, 1, 1000), 1000);
        assert_eq!(run_windows(policy, 100, 1000), 5000);
    }

    #[test]
    fn delay_follows_the_share_of_late_reads() {
        let policy = &mut HedgePolicy::default();
        run_windows(policy, 10, 30);
        assert_eq!(policy.get_delay(), MAX_DELAY);
        run_windows(policy, 30, 15);
        assert_eq!(policy.get_delay(), MAX_DELAY);
        run_windows(policy, 30, 5);
        assert_eq!(policy.get_delay(), MIN_DELAY);
    }
}
