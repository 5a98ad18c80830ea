//! Limits *bulk writers*, which do not catch up with their input, on a thread that serves reads. It
//! performs no I/O and reads no clock. See `journal/backfill-isolation.md`.
//!
//! A paced writer that a stall has left behind looks the same, and would never recover under a fixed
//! limit. So the limit applies only beyond a multiple of the rate that writers had without a backlog.

use std::time::Duration;

use tokio::time::Instant;

/// Reads that are further apart leave bulk writers unlimited in between.
const READ_PROTECTION_TIME: Duration = Duration::from_millis(20);
/// The unused time that bulk writers may make up for. It exceeds the resolution of timers.
const MAX_CREDIT_TIME: Duration = Duration::from_millis(2);
/// The start of a backlog is unlimited, so that a new paced writer catches up and has its rate measured.
const GRACE_PERIOD: Duration = Duration::from_secs(2);
/// A backlog has ended once bulk writers have not exceeded their credit for this long.
const BACKLOG_TIMEOUT: Duration = Duration::from_secs(1);
const CATCH_UP_FACTOR: f64 = 2.0;
/// However much other writers add, bulk writers keep an eighth of their share.
const MAX_EXCESS_RATIO: f64 = 7.0;
const MAX_EXCESS_BYTES: f64 = 8e6;
/// The shortest period over which the paced rate is measured. Credit accumulates for as long.
const WINDOW_DURATION: Duration = Duration::from_millis(100);
/// The time constants with which the paced rate follows a higher and a lower measurement.
const RISE_TIME: Duration = Duration::from_millis(300);
const FALL_TIME: Duration = Duration::from_secs(3);

/// Work is counted in bytes.
pub(super) struct BulkLimit {
    ready_time: Instant,
    /// The work per second in recent windows without a bulk writer.
    paced_rate: f64,
    window_start_time: Instant,
    /// `None` if the window has had a bulk writer.
    window_bytes: Option<usize>,
    /// What bulk writers may do without a limit, as of `credit_time`.
    credit_bytes: f64,
    credit_time: Instant,
    /// The work of other writers beyond the paced rate, for which bulk writers have not yet waited.
    excess_bytes: f64,
    /// The first and the latest time at which the current backlog exceeded the credit.
    backlog_times: Option<(Instant, Instant)>,
}

impl BulkLimit {
    pub fn new(now: Instant) -> Self {
        Self {
            ready_time: now,
            paced_rate: 0.0,
            window_start_time: now,
            window_bytes: Some(0),
            credit_bytes: 0.0,
            credit_time: now,
            excess_bytes: 0.0,
            backlog_times: None,
        }
    }

    /// Returns when bulk writers may continue, or `None` if the thread has never served a read.
    pub fn get_ready_time(&self, read_time: Option<Instant>) -> Option<Instant> {
        Some(self.ready_time.min(read_time? + READ_PROTECTION_TIME))
    }

    fn spend_credit(&mut self, byte_count: f64, now: Instant) {
        let (rate, elapsed) = (CATCH_UP_FACTOR * self.paced_rate, now - self.credit_time);
        let max_bytes = rate * WINDOW_DURATION.as_secs_f64();
        self.credit_time = self.credit_time.max(now);
        let credit_bytes = self.credit_bytes + rate * elapsed.as_secs_f64() - byte_count;
        self.credit_bytes = credit_bytes.clamp(-max_bytes, max_bytes);
        let excess_bytes = (self.credit_bytes - credit_bytes).max(0.0) / CATCH_UP_FACTOR;
        self.excess_bytes = MAX_EXCESS_BYTES.min(self.excess_bytes + excess_bytes);
    }

    /// Records the work of another writer. Unless `is_caught_up`, it may yet turn out to be a bulk writer.
    pub fn record_paced_writes(&mut self, byte_count: usize, is_caught_up: bool, now: Instant) {
        self.spend_credit(CATCH_UP_FACTOR * byte_count as f64, now);
        self.window_bytes = self.window_bytes.map(|bytes| bytes + byte_count);
        let duration = now - self.window_start_time;
        if is_caught_up && duration >= WINDOW_DURATION {
            if let Some(bytes) = self.window_bytes.replace(0) {
                let rate = bytes as f64 / duration.as_secs_f64();
                let time_constant = if rate > self.paced_rate { RISE_TIME } else { FALL_TIME };
                let weight = WINDOW_DURATION.div_duration_f64(time_constant);
                self.paced_rate += (rate - self.paced_rate) * weight;
            }
            self.window_start_time = now;
        }
    }

    /// Records the work of a bulk writer, and returns whether it is exempt from the limit.
    pub fn try_catch_up(&mut self, byte_count: usize, has_readers: bool, now: Instant) -> bool {
        self.spend_credit(0.0, now);
        self.window_bytes = None;
        if self.credit_bytes > 0.0 {
            self.credit_bytes -= byte_count as f64;
            return true;
        } else if !has_readers {
            return true;
        }
        let times =
            self.backlog_times.filter(|(_, latest_time)| now < *latest_time + BACKLOG_TIMEOUT);
        let start_time = times.map_or(now, |(start_time, _)| start_time);
        self.backlog_times = Some((start_time, now));
        now < start_time + GRACE_PERIOD
    }

    /// Delays bulk writers until `cost`, the time that `byte_count` took, is `share` of the time.
    ///
    /// The backlog of a client with several connections collects on one of them, which then sets the
    /// rate of all. So it also waits for what the others have added to the paced rate.
    pub fn charge_time(&mut self, cost: Duration, byte_count: usize, share: f64, now: Instant) {
        let excess_bytes = self.excess_bytes.min(MAX_EXCESS_RATIO * byte_count as f64);
        self.excess_bytes -= excess_bytes;
        let cost = cost.mul_f64(1.0 + excess_bytes / byte_count as f64);
        let start_time = self.ready_time.max(now.checked_sub(MAX_CREDIT_TIME).unwrap_or(now));
        self.ready_time = (start_time + cost.div_f64(share)).min(now + READ_PROTECTION_TIME);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bulk_writer_also_waits_for_the_excess_of_other_writers() {
        let (now, cost) = (Instant::now(), Duration::from_micros(100));
        for (other_bytes, expected_delay_ms) in [(0, 1.0), (3000, 4.0), (1_000_000, 8.0)] {
            let mut limit = BulkLimit::new(now);
            limit.record_paced_writes(other_bytes, true, now);
            limit.charge_time(cost, 1000, 0.1, now);
            let delay = limit.get_ready_time(Some(now)).unwrap() - now;
            assert_eq!((delay.as_secs_f64() * 1e3).round(), expected_delay_ms);
        }
    }
}
