//! Limits the bytes that merged fetches download without a reader. See journal/store-merged-fetches.md.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

/// In this time, the gaps of one object total at most half of its size.
const PERIOD: Duration = Duration::from_secs(600);
const SIZE_DIVISOR: u64 = 2;
/// The reads of a small object can still share one GET.
const MIN_BUDGET_BYTES: u64 = 1 << 20;

#[derive(Default)]
struct Usage {
    /// The highest offset that was read, which stands for the object's size.
    end_offset: u64,
    gap_bytes: u64,
}

#[derive(Default)]
pub(crate) struct GapBudget {
    period_end: Option<Instant>,
    usages_by_key: BTreeMap<String, Usage>,
}

impl GapBudget {
    /// Returns whether a fetch of object `key` that ends at `end_offset` may grow by `gap_bytes`.
    pub fn try_spend(&mut self, key: &str, end_offset: u64, gap_bytes: u64, now: Instant) -> bool {
        if self.period_end <= Some(now) {
            *self = Self { period_end: Some(now + PERIOD), ..Self::default() };
        }
        let usage = self.usages_by_key.entry(key.to_owned()).or_default();
        usage.end_offset = usage.end_offset.max(end_offset);
        let is_allowed =
            usage.gap_bytes + gap_bytes <= MIN_BUDGET_BYTES.max(usage.end_offset / SIZE_DIVISOR);
        if is_allowed {
            usage.gap_bytes += gap_bytes;
        }
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gaps_total_half_of_each_object_in_each_period() {
        let (mut budget, now) = (GapBudget::default(), Instant::now());
        let mut count_gaps =
            |key, now| (0..100).filter(|_| budget.try_spend(key, 64 << 20, 1 << 20, now)).count();
        assert_eq!([count_gaps("a", now), count_gaps("a", now), count_gaps("b", now)], [32, 0, 32]);
        assert_eq!(count_gaps("a", now + PERIOD), 32);
    }
}
