//! The time of one transaction, and the times on which the results of its commands depend.

use std::cell::Cell;

use crate::clock::TimeBounds;

/// A TTL of at least this many times the disputed interval counts from the end of that interval.
const MIN_TTL_TO_DISPUTE_RATIO: u64 = 100;

#[derive(Default)]
pub struct TransactionTime {
    bounds: TimeBounds,
    /// The part of the disputed interval that does not limit a relative TTL.
    pub(crate) unconfirmed_progress_ms: u64,
    /// Read from the time source before `bounds`.
    pub(crate) expected_offset_ms: i64,
    pub(crate) has_relative_expiry: bool,
    depends_on_dispute: bool,
    has_write_command: bool,
    /// The earliest expiry time of the data that the commands have used.
    used_expiry_ms: Cell<Option<u64>>,
}

impl TransactionTime {
    pub(crate) fn new(bounds: TimeBounds) -> Self {
        Self { bounds, ..Self::default() }
    }

    pub fn get_bounds(&self) -> TimeBounds {
        self.bounds
    }

    /// Returns the time to store for a command's `expiry_ms`, which was counted from `now_ms` if it
    /// `is_relative`. If no such time is right for the whole disputed interval, the transaction fails.
    pub fn resolve_expiry_ms(&mut self, expiry_ms: u64, is_relative: bool) -> u64 {
        let (TimeBounds { now_ms, latest_ms }, disputed_ms) =
            (self.bounds, self.bounds.get_disputed_ms());
        if !is_relative {
            // A namespace clock in the future is ahead of the true time by `disputed_ms`.
            self.depends_on_dispute |=
                expiry_ms > now_ms.saturating_sub(disputed_ms) && expiry_ms <= latest_ms;
        } else if expiry_ms > now_ms {
            self.has_relative_expiry = true;
            self.depends_on_dispute |= (expiry_ms - now_ms) / MIN_TTL_TO_DISPUTE_RATIO
                < disputed_ms.saturating_sub(self.unconfirmed_progress_ms);
            return expiry_ms.saturating_add(disputed_ms).min(i64::MAX as u64);
        }
        expiry_ms
    }

    /// Fails the transaction if its time is disputed. Its request ID then gets no record.
    pub fn require_undisputed_time(&mut self) {
        self.depends_on_dispute |= self.bounds.is_disputed();
    }

    /// Records that a script has read the time. It may have derived any write from it, so the commit
    /// is checked against the store's clock like that of a relative TTL (X4). A disputed time fails the
    /// whole transaction, so that no request record holds the script's error.
    pub fn record_time_read(&mut self) {
        self.require_undisputed_time();
        self.has_relative_expiry = true;
    }

    /// Makes the transaction store the expiry of the data that it finds expired, even if it changes
    /// nothing else. A DEL that returns 0 is then as durable as one that returns 1.
    pub fn record_write_command(&mut self) {
        self.has_write_command = true;
    }

    /// Records that a result would differ after `expiry_ms`.
    #[inline]
    pub(crate) fn record_used_expiry(&self, expiry_ms: Option<u64>) {
        self.used_expiry_ms.set(self.used_expiry_ms.get().into_iter().chain(expiry_ms).min());
    }

    pub(crate) fn get_used_expiry_ms(&self) -> Option<u64> {
        self.used_expiry_ms.get()
    }

    pub(crate) fn has_write_command(&self) -> bool {
        self.has_write_command
    }

    pub(crate) fn depends_on_dispute(&self) -> bool {
        self.depends_on_dispute
    }
}
