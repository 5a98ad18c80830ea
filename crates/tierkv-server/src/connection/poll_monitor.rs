//! Bounds how long input can have waited in a socket before its thread noticed it.
//!
//! A read returns no arrival time. While a thread keeps up, input is noticed at once. If its periodic
//! timer fires late, the thread was busy or paused, and input may be as old as the previous tick.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tierkv_runtime::instrument::is_bug_planted;
use tierkv_runtime::{Env, Task, TaskClass, get_input_arrival_time};
use tokio::time::{Instant, sleep};

const TICK_INTERVAL: Duration = Duration::from_millis(25);
/// A shorter delay of the thread can go unnoticed.
pub(super) const MAX_UNNOTICED_DELAY: Duration = Duration::from_millis(32);

pub(crate) struct PollMonitor {
    /// Every connection that waits for input has read what arrived before this time.
    poll_time: Arc<Mutex<Instant>>,
    _task: Task<()>,
}

impl PollMonitor {
    /// Monitors the calling thread.
    pub fn start(env: &Env) -> Self {
        let poll_time = Arc::new(Mutex::new(Instant::now()));
        let task = env.spawn(TaskClass::Current, advance_poll_time(poll_time.clone()));
        Self { poll_time, _task: task }
    }

    /// Returns the earliest arrival time of input that a waiting connection reads at `now`.
    #[inline]
    pub(super) fn estimate_arrival_time(&self, now: Instant) -> Instant {
        let poll_time = *self.poll_time.lock();
        let is_late = now > poll_time + MAX_UNNOTICED_DELAY;
        if is_late && !is_bug_planted("arrival_at_read") { poll_time } else { now }
    }
}

/// Returns, for the latency metrics, how long input that is read at `now` has waited. `earliest_time` is
/// from [`PollMonitor::estimate_arrival_time`]. A pause counts only from the tick that it delayed.
#[inline]
pub(super) fn estimate_socket_wait(earliest_time: Instant, now: Instant) -> Duration {
    let loop_wait = get_input_arrival_time().map(|time| now.into_std().duration_since(time));
    loop_wait.unwrap_or_default().max((now - earliest_time).saturating_sub(TICK_INTERVAL))
}

async fn advance_poll_time(poll_time: Arc<Mutex<Instant>>) {
    loop {
        sleep(TICK_INTERVAL).await;
        let mut turn_times = [*poll_time.lock(), Instant::now()];
        // Input needs two turns: one of the io_uring driver, and one of its connection.
        while turn_times[1] > *poll_time.lock() + MAX_UNNOTICED_DELAY {
            tokio::task::yield_now().await;
            *poll_time.lock() = turn_times[0];
            turn_times = [turn_times[1], Instant::now()];
        }
        *poll_time.lock() = turn_times[1];
    }
}
