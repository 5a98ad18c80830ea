//! Readings of another machine's clock, and the validated time of tools.

use std::ops::RangeInclusive;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::config::Priority;
use crate::error::StoreError;
use crate::store::Store;

/// The `Date` header is rounded down to a second.
const DATE_RESOLUTION_MS: u64 = 1000;
/// A server may cache its `Date` header, and its clock is not held to `max_clock_skew`.
pub const STORE_CLOCK_TOLERANCE_MS: u64 = 1500;
/// The date in a slower reply is too uncertain to validate a clock.
const MAX_ROUND_TRIP: Duration = Duration::from_secs(5);
const MAX_ATTEMPT_COUNT: usize = 3;
const SAMPLE_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A reply has a date whether or not this object exists.
const PROBE_KEY: &str = "cluster";

/// The time that another machine reported at some instant of one request.
#[derive(Clone, Copy, Debug)]
pub struct ClockSample {
    /// Rounded down by less than `resolution_ms`.
    pub unix_ms: u64,
    pub resolution_ms: u64,
    pub sent_at: Instant,
    pub received_at: Instant,
}

impl ClockSample {
    /// Returns the sample for a `Date` header that has just arrived, unless the reply was too slow.
    pub fn from_date(unix_ms: u64, sent_at: Instant) -> Option<Self> {
        let (unix_ms, received_at) = (unix_ms - unix_ms % DATE_RESOLUTION_MS, Instant::now());
        let sample = Self { unix_ms, resolution_ms: DATE_RESOLUTION_MS, sent_at, received_at };
        (received_at - sent_at <= MAX_ROUND_TRIP).then_some(sample)
    }

    /// Returns the times that the other clock can show at `now`, if the local monotonic clock is right.
    pub fn get_range_ms(&self, now: Instant) -> RangeInclusive<u64> {
        let extrapolate =
            |start: Instant| self.unix_ms.saturating_add((now - start).as_millis() as u64);
        extrapolate(self.received_at)..=extrapolate(self.sent_at).saturating_add(self.resolution_ms)
    }

    /// Returns the smallest possible difference between the other clock and `unix_ms` at `now`.
    pub fn get_distance_ms(&self, unix_ms: u64, now: Instant) -> u64 {
        let range = self.get_range_ms(now);
        range.start().saturating_sub(unix_ms).max(unix_ms.saturating_sub(*range.end()))
    }

    /// Like [`Self::get_distance_ms`], for the least favorable instant of the round trip.
    pub fn get_max_distance_ms(&self, unix_ms: u64, now: Instant) -> u64 {
        let range = self.get_range_ms(now);
        let distance_ms = range.start().abs_diff(unix_ms).max(range.end().abs_diff(unix_ms));
        distance_ms.saturating_sub(self.resolution_ms)
    }
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum ClockError {
    #[error(
        "this machine's clock ({local_ms} ms since 1970) and the store's ({store_ms} ms) differ by \
         {} s; correct the wrong one",
        local_ms.abs_diff(*store_ms) / 1000
    )]
    Disagreement { local_ms: u64, store_ms: u64 },
    #[error(
        "the store sent no Date header within {MAX_ROUND_TRIP:?}, so the time is not validated"
    )]
    NoDate,
    #[error(
        "the store's replies are too slow for their Date header to validate this machine's clock"
    )]
    SlowReplies,
    #[error("cannot read the store's clock: {0}")]
    Store(StoreError),
}

impl Store {
    /// Returns the date of the store's latest reply. Sends no request.
    pub fn get_clock_sample(&self) -> Option<ClockSample> {
        self.executor.backend.get_clock_sample()
    }

    /// Reads the store's clock with a request that starts after this call.
    pub async fn read_clock(&self) -> Result<ClockSample, ClockError> {
        let start_time = Instant::now();
        let mut error = ClockError::NoDate;
        for _ in 0..MAX_ATTEMPT_COUNT {
            let result = self.get_etag(PROBE_KEY, Priority::Commit).await;
            match (self.get_clock_sample(), result) {
                (Some(sample), _) if sample.sent_at >= start_time => return Ok(sample),
                (_, Err(cause)) => error = ClockError::Store(cause),
                (_, Ok(_)) => {}
            }
        }
        Err(error)
    }

    /// Waits until the store has answered a request that starts after this call, so through an outage.
    /// [`Self::get_clock_sample`] then has that date or a later one, unless the reply was too slow.
    pub async fn wait_for_new_date(&self) {
        let start_time = Instant::now();
        let send_probes = async {
            while self.get_etag(PROBE_KEY, Priority::Commit).await.is_err() {
                sleep(SAMPLE_POLL_INTERVAL).await;
            }
        };
        // An error reply has a date too, and so have the replies to other requests.
        let poll_samples = async {
            loop {
                sleep(SAMPLE_POLL_INTERVAL).await;
                if self.get_clock_sample().is_some_and(|sample| sample.sent_at >= start_time) {
                    return;
                }
            }
        };
        tokio::select! {
            biased;
            () = send_probes => {}
            () = poll_samples => {}
        }
    }

    /// Returns the Unix time in milliseconds for a tool, or an error unless this machine's clock and
    /// the store's agree. The result is later than neither clock, to the resolution of a date.
    pub async fn read_validated_time_ms(&self) -> Result<u64, ClockError> {
        for _ in 0..MAX_ATTEMPT_COUNT {
            let sample = self.read_clock().await?;
            let (local_ms, now) = (self.executor.env.get_unix_ms(), Instant::now());
            if sample.get_distance_ms(local_ms, now) > STORE_CLOCK_TOLERANCE_MS {
                return Err(ClockError::Disagreement { local_ms, store_ms: sample.unix_ms });
            } else if sample.get_max_distance_ms(local_ms, now) <= STORE_CLOCK_TOLERANCE_MS {
                // Extrapolating the date to `now` would trust the monotonic clock.
                return Ok(local_ms.min(*sample.get_range_ms(sample.received_at).end()));
            }
        }
        Err(ClockError::SlowReplies)
    }
}

#[cfg(test)]
mod tests {
    use tierkv_runtime::Env;

    use super::*;
    use crate::{Fault, FaultRule, Latency, MemoryBackend};

    #[tokio::test(start_paused = true)]
    async fn slow_reply_validates_no_clock() {
        let (env, backend) = (Env::for_test(1), MemoryBackend::new(1));
        let store = backend.create_store(&env);
        backend.set_clock_offset_ms(-2000);
        backend.set_latency(Latency::Fixed(Duration::from_secs(3)));
        let result = store.read_validated_time_ms().await;
        assert!(matches!(result, Err(ClockError::SlowReplies)), "{result:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn validated_time_needs_a_new_date_that_agrees_with_the_local_clock() {
        let (env, backend) = (Env::for_test(1), MemoryBackend::new(1));
        let store = backend.create_store(&env);
        assert_eq!(store.read_validated_time_ms().await.unwrap(), env.get_unix_ms());
        for offset_ms in [4000, -4000] {
            backend.set_clock_offset_ms(offset_ms);
            let result = store.read_validated_time_ms().await;
            assert!(matches!(result, Err(ClockError::Disagreement { .. })), "{result:?}");
        }
        backend.set_clock_offset_ms(0);
        store.read_validated_time_ms().await.unwrap();
        tokio::time::sleep(Duration::from_secs(1)).await;
        backend.set_faults([FaultRule::new(Fault::Unavailable)]);
        assert!(matches!(store.read_validated_time_ms().await, Err(ClockError::Store(_))));
    }
}
