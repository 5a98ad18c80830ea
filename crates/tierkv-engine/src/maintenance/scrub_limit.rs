//! Limits the rate at which the scrubbers of all namespaces of a node read.

use std::time::Duration;

use tokio::sync::{Mutex, MutexGuard};
use tokio::time::{Instant, sleep_until};

#[derive(Default)]
pub(crate) struct ScrubLimit {
    next_step_time: Mutex<Option<Instant>>,
}

/// Excludes other steps. A step that fails drops it, and delays none.
pub(super) struct ScrubPermit<'a>(MutexGuard<'a, Option<Instant>>);

impl ScrubLimit {
    /// Waits in order of arrival.
    pub(super) async fn acquire_permit(&self) -> ScrubPermit<'_> {
        let next_step_time = self.next_step_time.lock().await;
        if let Some(time) = *next_step_time {
            sleep_until(time).await;
        }
        ScrubPermit(next_step_time)
    }
}

impl ScrubPermit<'_> {
    pub fn record_step(mut self, byte_count: u64, bytes_per_second: u64) {
        let delay = Duration::from_secs_f64(byte_count as f64 / bytes_per_second as f64);
        *self.0 = Some(Instant::now() + delay);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn concurrent_scrubbers_share_one_rate() {
        let (limit, start_time) = (ScrubLimit::default(), Instant::now());
        drop(limit.acquire_permit().await);
        let steps = [(); 3].map(|()| async {
            limit.acquire_permit().await.record_step(2000, 1000);
            start_time.elapsed().as_secs()
        });
        assert_eq!(futures::future::join_all(steps).await, [0, 2, 4]);
    }
}
