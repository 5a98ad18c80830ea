//! Validated time (X4), and the namespace clock that follows it (R4).
//!
//! No single clock decides that data has expired. While the clocks disagree, the time is an interval:
//! what expired before it is absent, what expires after it is served, and the rest is an error.

mod namespace_clock;
mod queued_expiries;
mod source;
mod suspension;
mod validator;
#[cfg(test)]
mod validator_tests;

pub use namespace_clock::MAX_CLOCK_LEAD_MS;
pub(crate) use namespace_clock::NamespaceClock;
pub(crate) use queued_expiries::QueuedExpiries;
pub use source::TimeSource;
pub use validator::PeerClock;

/// A clock that is slightly ahead loses the elapsed time divided by this, until it is right.
const SLOWDOWN_DIVISOR: u64 = 10;

/// The current Unix time in milliseconds. The two ends are equal unless clocks disagree.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TimeBounds {
    /// A time that has passed. Expiry, compaction and the request floor use it.
    pub now_ms: u64,
    /// The latest time that a clock claims.
    pub latest_ms: u64,
}

impl TimeBounds {
    #[inline]
    pub(crate) fn from_time(now_ms: u64) -> Self {
        Self { now_ms, latest_ms: now_ms }
    }

    #[inline]
    pub fn get_disputed_ms(self) -> u64 {
        self.latest_ms - self.now_ms
    }

    pub(crate) fn get_undisputed_ms(self) -> Option<u64> {
        (!self.is_disputed()).then_some(self.now_ms)
    }

    #[inline]
    pub fn is_disputed(self) -> bool {
        self.latest_ms != self.now_ms
    }
}
