//! Limits the bytes of bulk uploads or background downloads in flight, so that each finishes within its timeout.
//!
//! Transfers that share a slow link can all time out, and their retries then do the same. Unlike the congestion window,
//! this limit needs no reply to shrink. See journal/bugs/writes-time-out-after-outage.md.

use std::time::Duration;

use tierkv_runtime::instrument::record_probe;
use tokio::time::Instant;

const MIN_BYTES: u64 = 2 << 20;
/// A transfer within this share of its timeout would also finish beside twice as many bytes.
const INCREASE_SHARE: f64 = 0.4;
/// A transfer beyond this share of its timeout halves the limit.
const DECREASE_SHARE: f64 = 0.7;
/// Bytes per second. A transfer at this rate, twice what timeouts assume, shows that the link is not saturated.
const UNSATURATED_RATE: f64 = 8e6;
/// A longer time without a reply leaves a backlog that can saturate the link.
const MIN_OUTAGE_DURATION: Duration = Duration::from_secs(5);

/// A transfer that was answered or timed out.
pub(super) struct FinishedTransfer {
    pub sent_at: Instant,
    pub byte_count: u64,
    pub is_answered: bool,
    pub timeout: Duration,
    /// The bytes in flight in its class and direction, with its own.
    pub class_bytes: u64,
}

pub(super) struct TransferLimit {
    /// Applies to each class of requests separately.
    pub byte_count: u64,
    reduced_at: Option<Instant>,
    /// When a transfer at [`UNSATURATED_RATE`] last finished.
    unsaturated_at: Option<Instant>,
    /// When a transfer was last answered.
    pub answered_at: Option<Instant>,
}

impl TransferLimit {
    pub fn new() -> Self {
        Self { byte_count: u64::MAX, reduced_at: None, unsaturated_at: None, answered_at: None }
    }

    /// Makes the backlog of an outage start at the lowest limit, instead of all timing out together.
    pub fn record_outage(&mut self, duration: Duration) {
        if duration >= MIN_OUTAGE_DURATION {
            self.byte_count = MIN_BYTES;
        }
    }

    /// Returns whether `transfer` has reduced the limit.
    pub fn record_transfer(&mut self, transfer: &FinishedTransfer, now: Instant) -> bool {
        let duration = now - transfer.sent_at;
        if transfer.is_answered {
            self.answered_at = Some(now);
            if duration.as_secs_f64() * UNSATURATED_RATE < transfer.byte_count as f64 {
                self.unsaturated_at = Some(now);
            }
        }
        // An older request says nothing about the reduced limit.
        if self.reduced_at > Some(transfer.sent_at) {
            return false;
        }
        let timeout_share = duration.div_duration_f64(transfer.timeout);
        if transfer.is_answered && timeout_share < INCREASE_SHARE {
            self.byte_count = self.byte_count.max(transfer.class_bytes + transfer.byte_count);
        } else if timeout_share > DECREASE_SHARE && self.unsaturated_at < Some(transfer.sent_at) {
            record_probe("store.transfer_limit_reduced");
            // After a timeout the rate of the link is unknown.
            let used_bytes = if transfer.is_answered { transfer.class_bytes } else { 0 };
            self.byte_count = (self.byte_count.min(used_bytes) / 2).max(MIN_BYTES);
            self.reduced_at = Some(now);
            return true;
        }
        false
    }
}
