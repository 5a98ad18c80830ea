//! The namespace clock: the highest validated time that any owner of the namespace has used.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use tokio::time::Instant;

use super::{SLOWDOWN_DIVISOR, TimeBounds, TimeSource};

/// Beyond `max_clock_skew`, how far the errors that validation tolerates can put one owner ahead of the next.
pub const MAX_CLOCK_LEAD_MS: u64 = 6000;

/// The lead of a clock that a former owner with a faster clock left. Stopping instead would lengthen TTLs.
struct InheritedLead {
    start_time: Instant,
    start_ms: u64,
    lead_ms: u64,
}

impl InheritedLead {
    #[inline]
    fn apply_lead(&self, source_ms: u64) -> u64 {
        if source_ms >= self.start_ms + self.lead_ms * SLOWDOWN_DIVISOR {
            return source_ms;
        }
        let elapsed_ms = self.start_time.elapsed().as_millis() as u64;
        let slowed_ms = self.start_ms + elapsed_ms - elapsed_ms / SLOWDOWN_DIVISOR;
        slowed_ms.clamp(source_ms, source_ms + self.lead_ms)
    }
}

#[repr(align(64))]
pub(crate) struct NamespaceClock {
    inherited_lead: Option<InheritedLead>,
    source: Arc<TimeSource>,
    highest_ms: AtomicU64,
    is_in_future: AtomicBool,
}

impl NamespaceClock {
    pub fn new(source: Arc<TimeSource>, published_ms: u64) -> Self {
        let inherited_lead = (source.get_time().get_undisputed_ms())
            .map(|now_ms| published_ms.saturating_sub(now_ms))
            .filter(|lead_ms| (1..=MAX_CLOCK_LEAD_MS + source.get_max_skew_ms()).contains(lead_ms))
            .map(|lead_ms| InheritedLead {
                start_time: Instant::now(),
                start_ms: published_ms,
                lead_ms,
            });
        let clock = Self {
            inherited_lead,
            source,
            highest_ms: published_ms.into(),
            is_in_future: false.into(),
        };
        clock.get_time();
        clock
    }

    /// Advances the clock, and returns it as `now_ms`, which never decreases.
    #[inline]
    pub fn get_time(&self) -> TimeBounds {
        self.advance_from(self.get_observed_time_ms(), self.source.get_time())
    }

    /// Advances the clock to at least an earlier reading of its source.
    #[inline]
    pub fn advance_time(&self, time: TimeBounds) -> u64 {
        let highest_ms = self.get_observed_time_ms();
        // An old reading must not count as evidence that this clock is in the future.
        match self.compute_lead_ms(highest_ms, time) {
            0 => self.advance_from(highest_ms, time).now_ms,
            _ => self.get_time().now_ms,
        }
    }

    /// Like [`Self::get_time`], but reads no clock unless the time is disputed.
    #[inline]
    pub fn get_observed_time(&self) -> TimeBounds {
        match self.is_disputed() {
            true => self.get_time(),
            false => TimeBounds::from_time(self.get_observed_time_ms()),
        }
    }

    #[inline]
    fn advance_from(&self, highest_ms: u64, time: TimeBounds) -> TimeBounds {
        let lead_ms = self.compute_lead_ms(highest_ms, time);
        let is_in_future = lead_ms > 0;
        if is_in_future != self.is_in_future.load(Ordering::Relaxed) {
            self.is_in_future.store(is_in_future, Ordering::Relaxed);
        }
        let next_ms =
            self.inherited_lead.as_ref().map_or(time.now_ms, |lead| lead.apply_lead(time.now_ms));
        // Readers share the cache line, except once per millisecond.
        let now_ms = match next_ms <= highest_ms {
            true => highest_ms,
            false => self.highest_ms.fetch_max(next_ms, Ordering::SeqCst).max(next_ms),
        };
        // A clock in the future stands still, so a TTL that was counted from it may have elapsed.
        let latest_ms = if is_in_future { now_ms + lead_ms } else { time.latest_ms.max(now_ms) };
        TimeBounds { now_ms, latest_ms }
    }

    /// Returns a time that is at most `max_clock_skew` before the true time, if one is known. The
    /// clock itself can lag further: in a dispute, or through an error that a date does not reveal.
    pub fn get_deletion_time_ms(&self) -> Option<u64> {
        let now_ms = self.get_time().get_undisputed_ms()?;
        let store_ms = self.source.get_store_bound_ms()?;
        // A later date starts a dispute at the next update.
        (store_ms <= now_ms + MAX_CLOCK_LEAD_MS).then_some(now_ms.max(store_ms))
    }

    /// Returns the highest `now_ms` so far. It reads no clock.
    #[inline]
    pub fn get_observed_time_ms(&self) -> u64 {
        self.highest_ms.load(Ordering::SeqCst)
    }

    /// Returns whether the latest [`Self::get_time`] may have been disputed. It reads no clock.
    #[inline]
    pub fn is_disputed(&self) -> bool {
        self.source.is_disputed() || self.is_in_future.load(Ordering::Relaxed)
    }

    /// Returns how far this clock is ahead of every time source, or 0 if that is tolerated.
    pub fn get_lead_ms(&self) -> u64 {
        self.compute_lead_ms(self.get_observed_time_ms(), self.source.get_time())
    }

    #[inline]
    fn compute_lead_ms(&self, highest_ms: u64, time: TimeBounds) -> u64 {
        let lead_ms = highest_ms.saturating_sub(time.latest_ms);
        if lead_ms > MAX_CLOCK_LEAD_MS + self.source.get_max_skew_ms() { lead_ms } else { 0 }
    }
}
