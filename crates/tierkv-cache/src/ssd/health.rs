//! Decides when a slow disk is bypassed, and when it is used again. See `journal/slow-cache-disk.md`.

use std::time::Duration;

use tokio::time::Instant;

/// Reads must stay slow for this long, so that a single stall does not send all reads to the store.
const MIN_WINDOW_DURATION: Duration = Duration::from_millis(180);
const MAX_WINDOW_DURATION: Duration = Duration::from_secs(1);
/// The disk is slow if it completes at most this many reads in time for each slow one.
pub(super) const TIMELY_READS_PER_SLOW_READ: u64 = 3;
/// Without a probe, a bypass ends this long after the last slow read.
const BYPASS_DURATION: Duration = Duration::from_secs(5);
/// The interval between probes doubles for a disk that is slow again within `RELAPSE_DURATION`.
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(100);
const MAX_PROBE_INTERVAL: Duration = Duration::from_millis(3200);
const RELAPSE_DURATION: Duration = Duration::from_secs(10);
/// A bypass that has lasted this long is no longer taken for a single stall.
const MAX_STALL_DURATION: Duration = Duration::from_secs(1);
const RECOVERY_DURATION: Duration = Duration::from_secs(2);

/// The reads since a first slow one.
struct Window {
    start: Instant,
    start_counts: ReadCounts,
}

/// Totals since the start of the process.
#[derive(Clone, Copy, Default)]
pub(super) struct ReadCounts {
    pub timely_count: u64,
    pub slow_count: u64,
}

impl ReadCounts {
    pub fn is_slow_since(self, start: Self) -> bool {
        self.timely_count.saturating_sub(start.timely_count)
            <= self.slow_count.saturating_sub(start.slow_count) * TIMELY_READS_PER_SLOW_READ
    }
}

#[derive(Default)]
pub(super) struct ReadHealth {
    window: Option<Window>,
    /// In the past if the disk has recovered.
    bypass_end: Option<Instant>,
    /// The start of the first of a series of bypasses.
    first_bypass_start: Option<Instant>,
    next_probe: Option<Instant>,
    probe_interval: Duration,
}

impl ReadHealth {
    pub fn is_bypassed(&self, now: Instant) -> bool {
        Some(now) < self.bypass_end
    }

    /// Returns whether the disk is not bypassed, or only since a moment ago.
    pub fn may_recover_soon(&self, now: Instant) -> bool {
        !self.is_bypassed(now)
            || self.first_bypass_start.is_some_and(|start| now - start < MAX_STALL_DURATION)
    }

    /// Returns whether reads that a bypass has delayed may still be queued.
    pub fn is_recovering(&self, now: Instant) -> bool {
        self.bypass_end.is_some_and(|end| now < end + RECOVERY_DURATION)
    }

    /// Records that a read is overdue. Returns whether that starts a bypass.
    pub fn record_delay(&mut self, now: Instant, counts: ReadCounts) -> bool {
        if self.is_bypassed(now) {
            self.bypass_end = Some(now + BYPASS_DURATION);
            return false;
        }
        self.window.take_if(|window| now - window.start > MAX_WINDOW_DURATION);
        let window = self.window.take_if(|window| now - window.start >= MIN_WINDOW_DURATION);
        if !window.is_some_and(|window| counts.is_slow_since(window.start_counts)) {
            self.window.get_or_insert(Window { start: now, start_counts: counts });
            return false;
        }
        if self.bypass_end.is_some_and(|end| now - end < RELAPSE_DURATION) {
            self.probe_interval = MAX_PROBE_INTERVAL.min(self.probe_interval * 2);
        } else {
            (self.probe_interval, self.first_bypass_start) = (MIN_PROBE_INTERVAL, Some(now));
        }
        self.bypass_end = Some(now + BYPASS_DURATION);
        self.next_probe = Some(now + self.probe_interval);
        true
    }

    /// Returns whether a read may test the bypassed disk now.
    pub fn try_start_probe(&mut self, now: Instant) -> bool {
        let is_due = Some(now) >= self.next_probe;
        if is_due {
            self.next_probe = Some(now + self.probe_interval);
        }
        is_due
    }

    pub fn record_timely_probe(&mut self, now: Instant) {
        self.bypass_end = self.bypass_end.min(Some(now));
    }
}
