//! Finds relative TTLs that were counted from a time which the store's date then shows to be outdated.
//!
//! A machine that was frozen with both its clocks learns of that only from the next reply. An *offset*
//! is a time minus the monotonic clock's, so a freeze raises the store's offset by its length.

use std::time::Duration;

use tierkv_store::STORE_CLOCK_TOLERANCE_MS;
use tokio::time::Instant;

/// A store whose date alternates between two clocks counts as one step forward in this time.
const PEAK_RETENTION: Duration = Duration::from_secs(600);

/// The highest recent offset of the store's date.
#[derive(Default)]
pub(super) struct StoreOffsetPeak(Option<(i64, Instant)>);

impl StoreOffsetPeak {
    /// Returns the peak, which includes `offset_ms`.
    pub fn record_offset(&mut self, offset_ms: i64, now: Instant) -> i64 {
        let recent = self.0.filter(|(_, time)| now - *time < PEAK_RETENTION);
        let peak_ms = recent.map_or(offset_ms, |(peak_ms, _)| peak_ms.max(offset_ms));
        if peak_ms - offset_ms <= STORE_CLOCK_TOLERANCE_MS as i64 {
            self.0 = Some((peak_ms, now));
        }
        peak_ms
    }
}

/// The unpublished batches of one namespace that have a relative TTL.
#[derive(Default)]
pub(crate) struct QueuedExpiries {
    /// The last batch with each value of [`super::TimeSource::get_expected_offset_ms`]. The offsets
    /// increase, because a lower one is outdated whenever a higher one is.
    batches: Vec<(i64, u64)>,
}

impl QueuedExpiries {
    #[inline]
    pub fn record_batch(&mut self, batch: u64, expected_offset_ms: i64) {
        while self.batches.pop_if(|(offset_ms, _)| *offset_ms >= expected_offset_ms).is_some() {}
        self.batches.push((expected_offset_ms, batch));
    }

    /// Returns the lowest offset that a batch after `visible_batch` expects.
    pub fn get_lowest_offset_ms(&mut self, visible_batch: u64) -> Option<i64> {
        self.batches.retain(|(_, batch)| *batch > visible_batch);
        self.batches.first().map(|(offset_ms, _)| *offset_ms)
    }
}
