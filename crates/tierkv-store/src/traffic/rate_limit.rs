//! Adaptive rate limits for the whole bucket and for each prefix. See journal/store-rate-limits.md.
//!
//! There is no limit until the store throttles. After each window, a limit becomes the rate that the
//! store accepted plus a small increase, so that a few percent of requests keep probing the cap.
//! The increase is relatively larger for a lower rate, so nodes converge to equal shares of one cap.

use std::collections::BTreeMap;
use std::time::Duration;

use tierkv_runtime::instrument::record_probe;
use tokio::time::Instant;

use super::RequestInfo;

const WINDOW: Duration = Duration::from_millis(250);
/// A window with `BURST_THROTTLE_COUNT` throttled requests ends after `BURST_WINDOW`.
const BURST_WINDOW: Duration = Duration::from_millis(50);
const BURST_THROTTLE_COUNT: u32 = 16;
/// One throttled request in a window is no reason to create a limit.
const MIN_THROTTLE_COUNT: u32 = 2;
/// Requests per second.
const MIN_RATE: f64 = 4.0;
const MIN_DECREASE_FACTOR: f64 = 0.25;
/// A limit that delays a log replay grows this fast after `REPLAY_UNTHROTTLED_WINDOW_COUNT` windows without throttling, because
/// the first burst of a restarted cluster leaves some nodes with a tenth of their share.
const REPLAY_INCREASE_FACTOR: f64 = 0.3;
const REPLAY_UNTHROTTLED_WINDOW_COUNT: i32 = 4;
const BURST: Duration = Duration::from_millis(100);
/// A limit is removed after this long without throttling and without delaying a request.
const IDLE_LIFETIME: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Default)]
struct Counts {
    sent: u32,
    answered: u32,
    throttled: u32,
}

impl Counts {
    fn get_throttled_fraction(self) -> f64 {
        f64::from(self.throttled) / f64::from(self.answered.max(1))
    }
}

struct Limit {
    /// Requests per second.
    rate: f64,
    /// When the requests sent so far are paid for.
    paid_until: Instant,
    /// Whether the limit delayed a request in this window.
    is_binding: bool,
    /// Whether a request that it delayed belongs to a log replay.
    has_delayed_replay: bool,
    unthrottled_window_count: i32,
    last_needed: Instant,
}

impl Limit {
    fn new(counts: Counts, seconds: f64, now: Instant) -> Self {
        record_probe("store.rate_limit_created");
        let rate = f64::from(counts.sent.max(counts.answered)) / seconds;
        Self {
            rate,
            paid_until: now,
            is_binding: false,
            has_delayed_replay: false,
            unthrottled_window_count: 0,
            last_needed: now,
        }
    }

    fn get_ready_time(&mut self, is_replay: bool, now: Instant) -> Instant {
        let ready_time = now + (self.paid_until - now).saturating_sub(BURST);
        self.is_binding |= ready_time > now;
        self.has_delayed_replay |= is_replay && ready_time > now;
        ready_time
    }

    fn record_send(&mut self, now: Instant) {
        self.paid_until = self.paid_until.max(now) + Duration::from_secs_f64(1.0 / self.rate);
    }

    /// Applies one window's result, and returns whether the limit is still needed.
    fn adjust_rate(&mut self, counts: Counts, seconds: f64, now: Instant) -> bool {
        if counts.throttled > 0 {
            // A limit far above the actual rate would need many windows to take effect.
            let ceiling = 2.0 * f64::from(counts.sent.max(counts.answered)) / seconds;
            let factor = (1.0 - counts.get_throttled_fraction()).max(MIN_DECREASE_FACTOR);
            self.rate = (self.rate.min(ceiling) * factor).max(MIN_RATE);
            self.unthrottled_window_count = 0;
            // A burst would be throttled too, and cause a second decrease.
            self.paid_until = self.paid_until.max(now + BURST);
        } else if self.is_binding && counts.answered > 0 {
            self.unthrottled_window_count += 1;
        }
        if self.is_binding && counts.answered > 0 {
            // After 2 s without throttling the cap has probably risen, so the increase accelerates.
            let acceleration = 1.4f64.powi((self.unthrottled_window_count - 8).clamp(0, 10));
            let increase = (0.01 * self.rate + 0.1 * self.rate.sqrt()) * acceleration;
            let is_replay_starved = self.has_delayed_replay
                && self.unthrottled_window_count >= REPLAY_UNTHROTTLED_WINDOW_COUNT;
            let min_factor = if is_replay_starved { REPLAY_INCREASE_FACTOR } else { 0.0 };
            self.rate += increase.clamp(min_factor * self.rate, self.rate / 2.0);
        }
        if counts.throttled > 0 || self.is_binding {
            self.last_needed = now;
        }
        (self.is_binding, self.has_delayed_replay) = (false, false);
        now - self.last_needed < IDLE_LIFETIME
    }
}

pub(super) struct RateLimiter {
    bucket_limit: Option<Limit>,
    prefix_limits: BTreeMap<String, Limit>,
    window_start: Instant,
    prefix_counts: BTreeMap<String, Counts>,
    total_counts: Counts,
    /// Requests sent before a large decrease say nothing about the new rate.
    last_large_decrease: Instant,
}

impl RateLimiter {
    pub fn new() -> Self {
        let now = Instant::now();
        Self {
            bucket_limit: None,
            prefix_limits: BTreeMap::new(),
            window_start: now,
            prefix_counts: BTreeMap::new(),
            total_counts: Counts::default(),
            last_large_decrease: now,
        }
    }

    pub fn get_bucket_rate(&self) -> Option<f64> {
        self.bucket_limit.as_ref().map(|limit| limit.rate)
    }

    pub fn get_prefix_rate(&self, prefix: &str) -> Option<f64> {
        self.prefix_limits.get(prefix).map(|limit| limit.rate)
    }

    pub fn get_limited_prefix_count(&self) -> usize {
        self.prefix_limits.len()
    }

    /// Returns the earliest time at which `request` may be sent.
    pub fn get_ready_time(&mut self, request: &RequestInfo, now: Instant) -> Instant {
        let get_time = |limit: Option<&mut Limit>| {
            limit.map_or(now, |limit| limit.get_ready_time(request.is_replay(), now))
        };
        match get_time(self.prefix_limits.get_mut(&request.prefix)) {
            prefix_time if prefix_time > now => prefix_time,
            _ => get_time(self.bucket_limit.as_mut()),
        }
    }

    pub fn record_send(&mut self, request: &RequestInfo, now: Instant) {
        for limit in self.bucket_limit.iter_mut().chain(self.prefix_limits.get_mut(&request.prefix))
        {
            limit.record_send(now);
        }
        self.update_counts(request, |counts| counts.sent += 1);
    }

    pub fn record_reply(&mut self, request: &RequestInfo, sent_at: Instant, is_throttled: bool) {
        if sent_at >= self.last_large_decrease {
            self.update_counts(request, |counts| {
                counts.answered += 1;
                counts.throttled += u32::from(is_throttled);
            });
        }
    }

    fn update_counts(&mut self, request: &RequestInfo, update: impl Fn(&mut Counts)) {
        update(&mut self.total_counts);
        // A replay is a burst on one prefix, so any cap would appear to be that prefix's.
        if !request.is_replay() {
            update(self.prefix_counts.entry(request.prefix.clone()).or_default());
        }
    }

    /// Adjusts the limits if the window has ended.
    pub fn advance_window(&mut self, now: Instant) {
        let is_burst = self.total_counts.throttled >= BURST_THROTTLE_COUNT;
        let duration = now - self.window_start;
        if duration < if is_burst { BURST_WINDOW } else { WINDOW } {
            return;
        }
        let seconds = duration.min(2 * WINDOW).as_secs_f64();
        self.window_start = now;
        let total = std::mem::take(&mut self.total_counts);
        if total.get_throttled_fraction() > 0.25 && total.throttled >= MIN_THROTTLE_COUNT {
            self.last_large_decrease = now;
        }
        let mut prefix_counts = std::mem::take(&mut self.prefix_counts);
        let mut bucket_counts = total;
        for (prefix, counts) in &mut prefix_counts {
            if self.is_caused_by_prefix(prefix, *counts, total) {
                bucket_counts.throttled -= counts.throttled;
                let create_limit = || Limit::new(*counts, seconds, now);
                self.prefix_limits.entry(prefix.clone()).or_insert_with(create_limit);
            } else {
                counts.throttled = 0;
            }
        }
        self.prefix_limits.retain(|prefix, limit| {
            limit.adjust_rate(prefix_counts.get(prefix).copied().unwrap_or_default(), seconds, now)
        });
        if self.bucket_limit.is_none() && bucket_counts.throttled >= MIN_THROTTLE_COUNT {
            self.bucket_limit = Some(Limit::new(bucket_counts, seconds, now));
        }
        self.bucket_limit.take_if(|limit| !limit.adjust_rate(bucket_counts, seconds, now));
    }

    /// A reply does not say which cap was hit. It is the prefix's if that already has a binding
    /// limit, or is throttled far more often than the others.
    fn is_caused_by_prefix(&self, prefix: &str, counts: Counts, total: Counts) -> bool {
        let others = Counts {
            sent: 0,
            answered: total.answered - counts.answered,
            throttled: total.throttled - counts.throttled,
        };
        let expected_count = f64::from(counts.answered) * others.get_throttled_fraction();
        self.prefix_limits.get(prefix).is_some_and(|limit| limit.is_binding)
            || f64::from(counts.throttled) > 3.0 * expected_count + 3.0
    }
}
