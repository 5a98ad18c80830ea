//! Decides when a socket is read at intervals instead of after each packet. It performs no I/O.
//!
//! Replies leave in order, so while a connection waits for a commit, none of its further requests can
//! be answered. Reading them together saves receives, acknowledgements and wake-ups, and lets their
//! cache misses overlap. See `journal/input-coalescing.md`.

use std::time::Duration;

use tokio::time::Instant;

/// It must stay well below the delay that `PollMonitor` leaves unnoticed.
const MAX_INTERVAL: Duration = Duration::from_millis(4);
/// The interval adds at most this fraction of `commit_interval` to a write's latency.
const COMMIT_INTERVAL_DIVISOR: u32 = 25;
/// Coalescing starts after this many batches within one interval.
const MIN_BATCH_COUNT: u32 = 3;
/// The kernel announces this much input at once (`SO_RCVLOWAT`), so coalescing never fills the TCP window.
pub(super) const LOW_WATER_BYTES: usize = 16 << 10;

pub(super) fn compute_interval(commit_interval: Duration) -> Duration {
    (commit_interval / COMMIT_INTERVAL_DIVISOR).min(MAX_INTERVAL)
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) enum Coalescing {
    #[default]
    Off,
    /// Counts the batches that ended behind a commit, from `start_time` on.
    Sampling {
        start_time: Instant,
        batch_count: u32,
    },
    On {
        read_time: Instant,
        has_input: bool,
    },
}

impl Coalescing {
    /// Returns when the socket must be read, if it is coalescing.
    #[inline]
    pub fn get_read_time(self) -> Option<Instant> {
        if let Self::On { read_time, .. } = self { Some(read_time) } else { None }
    }

    /// Records a batch of requests after which the connection waits for a commit. Returns the first
    /// read time if that starts coalescing.
    #[inline]
    pub fn record_batch(&mut self, now: Instant, interval: Duration) -> Option<Instant> {
        match self {
            Self::On { has_input, .. } => *has_input = true,
            Self::Sampling { start_time, batch_count } if now < *start_time + interval => {
                *batch_count += 1;
                if *batch_count == MIN_BATCH_COUNT {
                    *self = Self::On { read_time: now + interval, has_input: false };
                    return self.get_read_time();
                }
            }
            _ => *self = Self::Sampling { start_time: now, batch_count: 1 },
        }
        None
    }

    /// Records the read that was due, and returns the time of the next one. An interval without input
    /// ends coalescing.
    pub fn record_read(
        &mut self,
        has_input: bool,
        now: Instant,
        interval: Duration,
    ) -> Option<Instant> {
        *self = match has_input || matches!(self, Self::On { has_input: true, .. }) {
            true => Self::On { read_time: now + interval, has_input: false },
            false => Self::Off,
        };
        self.get_read_time()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_frequent_batches_start_coalescing_and_an_empty_interval_ends_it() {
        let (mut state, start_time) = (Coalescing::Off, Instant::now());
        let get_time = |ms| start_time + Duration::from_millis(ms);
        for ms in [0, 3, 6, 9, 12, 13] {
            assert_eq!(state.record_batch(get_time(ms), MAX_INTERVAL), None);
        }
        assert_eq!(state.record_batch(get_time(14), MAX_INTERVAL), Some(get_time(18)));
        assert_eq!(state.record_read(true, get_time(18), MAX_INTERVAL), Some(get_time(22)));
        assert_eq!(state.record_batch(get_time(20), MAX_INTERVAL), None);
        assert_eq!(state.record_read(false, get_time(22), MAX_INTERVAL), Some(get_time(26)));
        assert_eq!(state.record_read(false, get_time(26), MAX_INTERVAL), None);
    }
}
