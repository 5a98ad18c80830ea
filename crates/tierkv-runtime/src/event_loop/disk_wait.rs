//! Postpones a loop's tasks while a wide fetch waits for the SSD.
//!
//! The fetch's reads complete a few at a time, and each group would queue behind a slice. The tasks run
//! between fetches instead. See `journal/ssd-fetch-latency.md`.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

/// Fewer reads complete within about one slice.
const MIN_READ_COUNT: usize = 8;
const MAX_WAIT: Duration = Duration::from_millis(2);
/// The waits take at most this fraction of the time, beyond `MAX_DEBT`.
const WAIT_TIME_DIVISOR: u32 = 3;
const MAX_DEBT: Duration = Duration::from_millis(20);

#[derive(Default)]
struct PendingReads {
    count: AtomicUsize,
    all_finished: Notify,
}

thread_local! {
    static PENDING_READS: Arc<PendingReads> = Arc::default();
}

/// Counts an SSD read for which a connection of the calling loop waits, until it is dropped.
pub struct DiskReadGuard(Arc<PendingReads>);

impl DiskReadGuard {
    #[inline]
    pub fn register_read() -> Self {
        let reads = PENDING_READS.with(Arc::clone);
        reads.count.fetch_add(1, Relaxed);
        Self(reads)
    }
}

impl Drop for DiskReadGuard {
    #[inline]
    fn drop(&mut self) {
        if self.0.count.fetch_sub(1, Relaxed) == 1 {
            self.0.all_finished.notify_waiters();
        }
    }
}

#[derive(Default)]
pub(super) struct DiskWait {
    /// When the earlier waits will have fallen to their share of the time.
    debt_end_time: Option<Instant>,
}

impl DiskWait {
    /// Returns the duration of the wait, if there was one and the reads have finished.
    pub async fn wait_for_reads(&mut self) -> Option<Duration> {
        let reads = PENDING_READS
            .with(|reads| (reads.count.load(Relaxed) >= MIN_READ_COUNT).then(|| reads.clone()))?;
        let start_time = Instant::now();
        let debt_end_time = self.debt_end_time.map_or(start_time, |time| time.max(start_time));
        if debt_end_time > start_time + MAX_DEBT {
            return None;
        }
        let result = timeout(MAX_WAIT, reads.all_finished.notified()).await;
        let duration = start_time.elapsed();
        self.debt_end_time = Some(debt_end_time + duration.min(2 * MAX_WAIT) * WAIT_TIME_DIVISOR);
        result.ok().map(|()| duration)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    fn register_reads(read_count: usize) -> Vec<DiskReadGuard> {
        (0..read_count).map(|_| DiskReadGuard::register_read()).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn tasks_wait_only_for_a_wide_fetch_and_until_its_last_read() {
        let read_duration = Duration::from_millis(1);
        for (read_count, expected) in [(MIN_READ_COUNT - 1, None), (30, Some(read_duration))] {
            let guards = register_reads(read_count);
            let finish_reads = async move {
                sleep(read_duration).await;
                drop(guards);
            };
            let mut wait = DiskWait::default();
            assert_eq!(tokio::join!(wait.wait_for_reads(), finish_reads).0, expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn continuous_reads_leave_tasks_two_thirds_of_the_time() {
        let (_guards, mut wait, start_time) =
            (register_reads(30), DiskWait::default(), Instant::now());
        for _ in 0..1000 {
            assert_eq!(wait.wait_for_reads().await, None);
            sleep(Duration::from_millis(1)).await;
        }
        let elapsed_ms = start_time.elapsed().as_millis();
        assert!((1480..1530).contains(&elapsed_ms), "{elapsed_ms}");
    }
}
