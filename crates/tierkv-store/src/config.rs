//! Priorities and settings.

use std::time::Duration;

use tierkv_runtime::LiveSetting;

/// The class of a request, from the most to the least urgent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// Log segments, manifests and membership. Hedged and never shed. Only range reads (log replay) are rate-limited.
    Commit,
    /// A client waits for the reply. Hedged; shed under overload.
    Read,
    /// The row for a write or a prefetch. Hedged only if it seems to hang.
    Load,
    /// Warm-up and flush, which must not wait behind the large uploads of a compaction.
    Warmup,
    /// Compaction, scrubbing and garbage collection.
    Compaction,
}

impl Priority {
    /// Returns whether the latency of the call matters more than its cost.
    pub(crate) fn is_foreground(self) -> bool {
        self <= Self::Read
    }
}

/// Adaptive hedging: a slow request is sent again, and the first reply wins.
/// journal/store-hedging.md has the trade-off between latency and requests.
#[derive(Clone, Debug)]
pub struct HedgeConfig {
    /// The first hedge is sent at this quantile of recent latency.
    pub quantile: f64,
    pub min_delay: Duration,
    /// For one attempt, at most 4. With 0 the store does not hedge.
    pub max_count: usize,
    /// The most hedges for each call, on average.
    pub budget_ratio: f64,
}

/// Fixed hedging outside the budget: up to `max_count` more requests, one after each `delay`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HedgePolicy {
    pub delay: Duration,
    pub max_count: u32,
}

#[derive(Clone, Debug)]
pub struct StoreConfig {
    /// The default duration of a whole [`Priority::Commit`] call, retries included.
    pub commit_timeout: Duration,
    /// The same for [`Priority::Read`] and [`Priority::Load`].
    pub read_timeout: LiveSetting<Duration>,
    /// The same for [`Priority::Warmup`] and [`Priority::Compaction`].
    pub background_timeout: Duration,
    /// The longest wait for one small request. Each MB of its body adds 250 ms.
    pub request_timeout: Duration,
    /// The most requests that one call sends, hedges aside.
    pub max_attempt_count: u32,
    /// Reads get 6/8 of it, warm-up and compaction 1/8 each. Loads get another 6/8, and commits are apart.
    pub max_in_flight_request_count: usize,
    /// Commits aside. Reads get 3/16 of it, loads 1/16, warm-up and compaction 3/8 each.
    pub max_in_flight_bytes: u64,
    /// How long an object must fail every read before a node publishes it as damaged.
    pub damage_confirmation_time: Duration,
    pub get_hedge: HedgeConfig,
    pub put_hedge: HedgeConfig,
}

impl Default for StoreConfig {
    fn default() -> Self {
        let min_delay = Duration::from_millis(10);
        Self {
            commit_timeout: Duration::from_secs(10),
            read_timeout: Duration::from_millis(1500).into(),
            background_timeout: Duration::from_secs(60),
            request_timeout: Duration::from_secs(5),
            max_attempt_count: 8,
            max_in_flight_request_count: 320,
            max_in_flight_bytes: 256 << 20,
            damage_confirmation_time: Duration::from_secs(6 * 3600),
            get_hedge: HedgeConfig { quantile: 0.4, min_delay, max_count: 4, budget_ratio: 0.8 },
            put_hedge: HedgeConfig { quantile: 0.85, min_delay, max_count: 4, budget_ratio: 0.4 },
        }
    }
}

impl StoreConfig {
    pub(crate) fn get_request_timeout(&self, priority: Priority, byte_count: u64) -> Duration {
        self.request_timeout.min(self.get_call_timeout(priority))
            + Duration::from_micros(byte_count / 4)
    }

    pub(crate) fn get_call_timeout(&self, priority: Priority) -> Duration {
        match priority {
            Priority::Commit => self.commit_timeout,
            Priority::Read | Priority::Load => self.read_timeout.get(),
            Priority::Warmup | Priority::Compaction => self.background_timeout,
        }
    }
}
