//! Limits the bytes of transfers in flight when the path to the store is saturated.
//!
//! A saturated link or server does not throttle; it only answers late. More requests then add delay and no throughput,
//! until reads time out after using their bandwidth and commits wait behind them. See journal/store-congestion.md.
//!
//! Latency that a reduction does not lower is no queueing delay. It becomes the base latency, and the reduction is undone.

use std::ops::Range;
use std::time::Duration;

use tierkv_runtime::instrument::record_probe;
use tokio::time::Instant;

use super::latency::estimate_transfer_time;

/// A reply is late after this time plus its transfer time and the base latency. That is four times the median of a slow store.
const LATE_THRESHOLD: Duration = Duration::from_millis(250);
/// A reduced window holds what the path delivers in this time.
const TARGET_LATENCY: Duration = Duration::from_millis(150);
/// The same for a path that drops packets, whose queue is shorter.
const LOSSY_TARGET_LATENCY: Duration = Duration::from_millis(60);
const PERIOD: Duration = Duration::from_millis(250);
const MIN_SAMPLE_COUNT: u32 = 8;
const MIN_LOSSY_LATE_COUNT: u32 = 4;
/// Each good period adds this, and 1/8 of the window.
const INCREMENT_BYTES: u64 = 16 << 10;
/// How long the path counts as congested after a reduction.
const CONGESTION_MEMORY: Duration = Duration::from_secs(5);
/// A lower latency does not explain late replies. With a higher one, a read of two GETs times out anyway.
const BASE_LATENCY_RANGE: Range<Duration> = Duration::from_millis(100)..Duration::from_millis(750);
/// Undoing a reduction multiplies the window by at most this, because other nodes may have filled the queue.
const MAX_UNDO_FACTOR: u64 = 8;

pub(super) struct CongestionWindow {
    /// The limit on bytes in flight.
    pub byte_count: u64,
    min_byte_count: u64,
    max_byte_count: u64,
    reduced_at: Option<Instant>,
    /// The reduction that the current period evaluates.
    reduction: Option<Reduction>,
    /// Any faster reply lowers it.
    base_latency: Duration,
    period: Period,
}

/// The state before a reduction.
struct Reduction {
    byte_count: u64,
    mean_latency: Duration,
}

struct Period {
    start: Instant,
    answered_bytes: u64,
    sample_count: u32,
    late_count: u32,
    min_latency: Duration,
    total_latency: Duration,
}

impl Period {
    fn new(start: Instant) -> Self {
        Self {
            start,
            answered_bytes: 0,
            sample_count: 0,
            late_count: 0,
            min_latency: Duration::MAX,
            total_latency: Duration::ZERO,
        }
    }

    fn get_mean_latency(&self) -> Duration {
        self.total_latency / self.sample_count
    }

    /// Returns whether the latency is nearly constant, and `reduction` has not lowered it.
    fn has_constant_latency(&self, reduction: &Reduction) -> bool {
        BASE_LATENCY_RANGE.contains(&self.min_latency)
            && self.get_mean_latency().max(reduction.mean_latency) < self.min_latency * 4 / 3
    }
}

impl CongestionWindow {
    pub fn new(min_byte_count: u64, max_byte_count: u64) -> Self {
        let period = Period::new(Instant::now());
        Self {
            byte_count: max_byte_count,
            min_byte_count,
            max_byte_count,
            reduced_at: None,
            reduction: None,
            base_latency: Duration::ZERO,
            period,
        }
    }

    pub fn is_congested(&self, now: Instant) -> bool {
        self.reduced_at.is_some_and(|time| now - time < CONGESTION_MEMORY)
    }

    /// Returns how long a request that exceeds a reduced window must delay the next one, so that their average stays
    /// within the window.
    pub fn get_oversize_duration(&self, byte_count: u64) -> Option<Duration> {
        let window_count = byte_count as f64 / self.byte_count as f64;
        (self.byte_count < self.max_byte_count && window_count > 1.0)
            .then(|| LOSSY_TARGET_LATENCY.mul_f64(window_count).min(CONGESTION_MEMORY))
    }

    /// Records a transfer of `byte_count` bytes that was answered or timed out.
    pub fn record_transfer(
        &mut self,
        sent_at: Instant,
        byte_count: u64,
        is_answered: bool,
        now: Instant,
    ) {
        // An older request says nothing about the reduced window.
        if self.reduced_at.is_some_and(|time| sent_at < time) {
            return;
        }
        let period = &mut self.period;
        if period.sample_count == 0 {
            period.start = period.start.max(sent_at);
        }
        period.answered_bytes += if is_answered { byte_count } else { 0 };
        period.sample_count += 1;
        let latency = (now - sent_at).saturating_sub(estimate_transfer_time(byte_count));
        self.base_latency = self.base_latency.min(latency);
        period.min_latency = period.min_latency.min(latency);
        period.total_latency += latency;
        period.late_count += u32::from(latency > LATE_THRESHOLD + self.base_latency);
        let elapsed = now - period.start;
        if elapsed < PERIOD || period.sample_count < MIN_SAMPLE_COUNT {
            return;
        }
        // A long queue delays most replies. A short one drops packets, which delays some by a retransmission timeout.
        let is_delayed = 2 * period.late_count > period.sample_count;
        let is_lossy = period.late_count >= MIN_LOSSY_LATE_COUNT.max(period.sample_count / 10);
        if let Some(reduction) = self.reduction.take()
            && period.has_constant_latency(&reduction)
        {
            self.base_latency = period.min_latency;
            self.byte_count = reduction.byte_count.min(MAX_UNDO_FACTOR * self.byte_count);
        } else if !is_delayed && !is_lossy {
            self.byte_count =
                self.max_byte_count.min(self.byte_count + self.byte_count / 8 + INCREMENT_BYTES);
        } else if period.answered_bytes > 0 {
            // With no answer at all it is an outage, which the circuit breaker handles.
            record_probe("store.congestion_window_reduced");
            self.reduction = Some(Reduction {
                byte_count: self.byte_count,
                mean_latency: period.get_mean_latency(),
            });
            let target_latency = if is_delayed { TARGET_LATENCY } else { LOSSY_TARGET_LATENCY };
            let delivered_bytes =
                period.answered_bytes as f64 * target_latency.div_duration_f64(elapsed);
            self.byte_count =
                (delivered_bytes as u64).min(self.byte_count * 3 / 4).max(self.min_byte_count);
            self.reduced_at = Some(now);
        }
        self.period = Period::new(now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIN_BYTES: u64 = 128 << 10;
    const MAX_BYTES: u64 = 64 << 20;

    /// Records 100 downloads of 32 KiB per second for `seconds`, all sent after `now`.
    fn record_downloads(
        window: &mut CongestionWindow,
        now: &mut Instant,
        seconds: u32,
        latency_ms: u64,
        is_answered: bool,
    ) {
        let latency = Duration::from_millis(latency_ms);
        *now += latency;
        for _ in 0..100 * seconds {
            *now += Duration::from_millis(10);
            window.record_transfer(*now - latency, 32 << 10, is_answered, *now);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn late_replies_reduce_the_window_to_the_delivered_rate_until_they_stop() {
        let (mut window, mut now) = (CongestionWindow::new(MIN_BYTES, MAX_BYTES), Instant::now());
        record_downloads(&mut window, &mut now, 2, 200, true);
        assert_eq!((window.byte_count, window.is_congested(now)), (MAX_BYTES, false));
        record_downloads(&mut window, &mut now, 2, 900, true);
        assert!(window.byte_count < 500 << 10 && window.is_congested(now), "{}", window.byte_count);
        record_downloads(&mut window, &mut now, 15, 20, true);
        assert_eq!((window.byte_count, window.is_congested(now)), (MAX_BYTES, false));
    }

    #[tokio::test(start_paused = true)]
    async fn retransmission_delays_reduce_the_window_only_if_they_are_frequent() {
        for (late_interval, expected) in [(20, false), (5, true)] {
            let (mut window, mut now) =
                (CongestionWindow::new(MIN_BYTES, MAX_BYTES), Instant::now());
            for index in 1..500 {
                let latency =
                    Duration::from_millis(if index % late_interval == 0 { 300 } else { 20 });
                now += Duration::from_millis(5);
                window.record_transfer(now - latency, 32 << 10, true, now);
            }
            assert_eq!(window.is_congested(now), expected);
            let duration = window.get_oversize_duration(4 << 20);
            assert_eq!(duration.is_some_and(|duration| duration > PERIOD), expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn outage_keeps_the_window() {
        let (mut window, mut now) = (CongestionWindow::new(MIN_BYTES, MAX_BYTES), Instant::now());
        record_downloads(&mut window, &mut now, 10, 1800, false);
        assert_eq!(window.byte_count, MAX_BYTES);
    }
}
