//! The connections of one thread that wait for a slice of time in which to write.

use std::collections::VecDeque;
use std::sync::Weak;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Waker;
use std::time::Duration;

use tokio::time::Instant;

/// Longer backlogs have the same priority.
const MAX_BACKLOG_AGE: Duration = Duration::from_millis(500);
/// The search for the longest backlog ends after this many waiters.
const MAX_SEARCH_COUNT: usize = 256;

pub(super) struct Waiter {
    pub grant_ns: Weak<AtomicU64>,
    pub waker: Waker,
    pub wait_start_time: Instant,
    pub backlog_start_time: Instant,
}

/// Serves the longest wait and the longest backlog alternately. With the first alone, a long pipeline
/// would expire among hundreds of short ones. With the second alone, an endless one would starve them.
#[derive(Default)]
pub(super) struct Waiters {
    /// At most two for each connection.
    waiters: VecDeque<Waiter>,
    is_backlog_next: bool,
}

impl Waiters {
    pub fn get_count(&self) -> usize {
        self.waiters.len()
    }

    pub fn is_empty(&self) -> bool {
        self.waiters.is_empty()
    }

    pub fn add_waiter(&mut self, waiter: Waiter) {
        self.waiters.push_back(waiter);
    }

    fn take_waiter(&mut self, now: Instant) -> Option<Waiter> {
        let search_count = if self.is_backlog_next { MAX_SEARCH_COUNT } else { 1 };
        let candidates = self.waiters.iter().take(search_count).enumerate().rev();
        let (index, _) = candidates
            .max_by_key(|(_, waiter)| MAX_BACKLOG_AGE.min(now - waiter.backlog_start_time))?;
        self.is_backlog_next = !self.is_backlog_next;
        self.waiters.remove(index)
    }

    /// Divides `slice` into grants of at least `min_grant`, and wakes their connections.
    pub fn grant_slice(&mut self, slice: Duration, min_grant: Duration, now: Instant) {
        let grant_count =
            self.waiters.len().min((slice.as_nanos() / min_grant.as_nanos()) as usize);
        for Waiter { grant_ns, waker, .. } in (0..grant_count).filter_map(|_| self.take_waiter(now))
        {
            if let Some(grant_ns) = grant_ns.upgrade() {
                grant_ns.store(slice.as_nanos() as u64 / grant_count as u64, Relaxed);
                waker.wake();
            }
        }
    }
}
