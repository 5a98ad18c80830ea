//! Relates the monotonic clocks at the two ends of a link, so that a write keeps its deadline.

use std::time::Duration;

use tierkv_runtime::instrument::is_bug_planted;
use tokio::time::Instant;

/// The rates of two monotonic clocks are assumed to differ by at most one over this.
const DRIFT_DIVISOR: i64 = 1000;
/// A longer interval between two checks of a link is a pause of this process, or a jump of its clocks.
const MAX_CHECK_GAP_NS: i64 = 1_000_000_000;
/// A sample whose lower bound is at most this far below that before a gap proves a pause.
const MAX_SAMPLE_DELAY_NS: i64 = MAX_CHECK_GAP_NS / 2;

/// Returns `time` in nanoseconds after `origin`.
pub(crate) fn encode_time(origin: Instant, time: Instant) -> i64 {
    (time - origin).as_nanos() as i64 - (origin - time).as_nanos() as i64
}

pub(super) fn read_clock(origin: Instant) -> i64 {
    origin.elapsed().as_nanos() as i64
}

pub(crate) fn decode_time(origin: Instant, time_ns: i64) -> Instant {
    let distance = Duration::from_nanos(time_ns.unsigned_abs());
    if time_ns < 0 { origin.checked_sub(distance).unwrap_or(origin) } else { origin + distance }
}

/// Bounds on the owner's clock minus the entry node's.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub(crate) struct ClockOffset {
    #[prost(sint64, tag = 1)]
    pub min_ns: i64,
    #[prost(sint64, tag = 2)]
    pub max_ns: i64,
}

pub(super) struct OffsetEstimator {
    offset: ClockOffset,
    update_time_ns: i64,
}

impl OffsetEstimator {
    /// The owner's clock showed `remote_ns` between the local times `send_ns` and `now_ns`.
    pub fn new(send_ns: i64, remote_ns: i64, now_ns: i64) -> Self {
        let offset = ClockOffset {
            min_ns: remote_ns.saturating_sub(now_ns),
            max_ns: remote_ns.saturating_sub(send_ns),
        };
        Self { offset, update_time_ns: now_ns }
    }

    pub fn get_offset(&self, now_ns: i64) -> ClockOffset {
        let drift_ns = (now_ns - self.update_time_ns) / DRIFT_DIVISOR;
        ClockOffset {
            min_ns: self.offset.min_ns.saturating_sub(drift_ns),
            max_ns: self.offset.max_ns.saturating_add(drift_ns),
        }
    }

    /// The bounds differ by the shortest recent round trip.
    pub fn get_round_trip_time(&self) -> Duration {
        Duration::from_nanos(self.offset.max_ns.saturating_sub(self.offset.min_ns).max(0) as u64)
    }

    /// A heartbeat has no `send_ns`. A sample overrides earlier bounds that contradict it.
    pub fn record_sample(&mut self, send_ns: Option<i64>, remote_ns: i64, now_ns: i64) {
        // Simulated nodes share one monotonic clock, so only this gives them a stale offset.
        let error_ns = if is_bug_planted("clock_offset_too_high") { 5_000_000_000 } else { 0 };
        let remote_ns = remote_ns.saturating_add(error_ns);
        let (known, min_ns) = (self.get_offset(now_ns), remote_ns.saturating_sub(now_ns));
        let max_ns =
            send_ns.map_or(known.max_ns.max(min_ns), |send_ns| remote_ns.saturating_sub(send_ns));
        self.offset = match known.min_ns <= max_ns && min_ns <= known.max_ns {
            true => {
                ClockOffset { min_ns: min_ns.max(known.min_ns), max_ns: max_ns.min(known.max_ns) }
            }
            false => ClockOffset { min_ns, max_ns },
        };
        self.update_time_ns = now_ns;
    }
}

/// Detects that all clocks of the entry node may have jumped forward. The link's offset is then too high,
/// so its writes expire too late (F6). Only a later sample can tell such a jump from a pause.
#[derive(Default)]
pub(super) struct JumpDetector {
    check_time_ns: Option<i64>,
    /// The highest lower bound before a gap that no later sample has confirmed.
    unconfirmed_min_ns: Option<i64>,
}

impl JumpDetector {
    /// Must precede each sample of `estimator`, which could replace the bounds that writes have carried.
    #[inline]
    pub fn record_check(&mut self, estimator: &OffsetEstimator, now_ns: i64) {
        let previous_ns = self.check_time_ns.replace(now_ns).unwrap_or(estimator.update_time_ns);
        if now_ns - previous_ns > MAX_CHECK_GAP_NS && !is_bug_planted("clock_jump_expires_write") {
            let min_ns = estimator.get_offset(now_ns).min_ns;
            self.unconfirmed_min_ns = self.unconfirmed_min_ns.max(Some(min_ns));
        }
    }

    #[inline]
    pub fn record_sample(&mut self, remote_ns: i64, now_ns: i64) {
        let confirmed_ns = remote_ns.saturating_sub(now_ns).saturating_add(MAX_SAMPLE_DELAY_NS);
        self.unconfirmed_min_ns.take_if(|min_ns| *min_ns <= confirmed_ns);
    }

    pub fn is_jump_possible(&self) -> bool {
        self.unconfirmed_min_ns.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn extreme_remote_time_does_not_overflow_the_bounds() {
        for remote_ns in [i64::MIN, i64::MAX] {
            let mut estimator = OffsetEstimator::new(1, remote_ns, 2);
            estimator.record_sample(Some(3), remote_ns, 4);
            let offset = estimator.get_offset(1_000_000);
            assert!(offset.min_ns <= offset.max_ns);
        }
    }

    #[test]
    fn delayed_sample_keeps_the_bounds_and_a_suspended_clock_replaces_them() {
        let mut estimator = OffsetEstimator::new(0, 5100, 200);
        estimator.record_sample(Some(300), 6000, 10_200);
        assert_eq!(estimator.get_offset(10_200), ClockOffset { min_ns: 4890, max_ns: 5110 });
        estimator.record_sample(Some(20_000), 7100, 20_200);
        assert_eq!(estimator.get_offset(20_200), ClockOffset { min_ns: -13_100, max_ns: -12_900 });
    }
}
