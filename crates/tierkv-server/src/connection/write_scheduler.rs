//! Gives reads priority over writes on one worker thread.
//!
//! Connections start writes in time slices, in FIFO order, and the thread polls its sockets between
//! two slices. While other connections read, the slices are short and add up to a limited share of
//! the thread's time, so that TCP flow control slows a backfill. See `journal/read-priority.md`.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use tierkv_runtime::instrument::record_probe;
use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio::time::Instant;

const MIN_SLICE: Duration = Duration::from_micros(100);
/// Also the length of every slice while nothing reads.
const MAX_SLICE: Duration = Duration::from_millis(1);
/// The least that a write is charged, so that slices also end under a simulated clock.
const MIN_WRITE_COST: Duration = Duration::from_micros(1);
/// The time that each batch of reads takes from writes. It is several times the batch's own cost,
/// which leaves idle time for commits and compaction.
const READ_BATCH_COST: Duration = Duration::from_micros(100);
/// The share of the thread's time that writes get however many reads arrive.
const MIN_WRITE_SHARE: f64 = 0.25;
/// Writes are limited for this long after a read.
const READ_PRIORITY_DURATION: Duration = Duration::from_millis(10);
/// Unused write time accumulates up to this. It covers the resolution of a timer.
const MAX_CREDIT_S: f64 = 0.001;
const CREDIT_POLL_INTERVAL: Duration = Duration::from_millis(1);
/// Limits the delay that follows one very slow command.
const MAX_DEBT_S: f64 = 0.005;

struct Budget {
    slice_remaining: Duration,
    /// The write time that may still be granted, in seconds.
    credit_s: f64,
    refill_time: Instant,
    /// The time that reads have claimed beyond `refill_time`.
    claimed: Duration,
    /// The latest refill that found reads.
    read_time: Option<Instant>,
}

pub(crate) struct WriteScheduler {
    /// The lock's queue orders the connections that wait for a slice.
    budget: Arc<Mutex<Budget>>,
    /// The batches of reads since `refill_time`.
    read_batch_count: AtomicU32,
}

impl WriteScheduler {
    pub fn new() -> Arc<Self> {
        let budget = Budget {
            slice_remaining: MAX_SLICE,
            credit_s: MAX_CREDIT_S,
            refill_time: Instant::now(),
            claimed: Duration::ZERO,
            read_time: None,
        };
        Arc::new(Self { budget: Arc::new(Mutex::new(budget)), read_batch_count: 0.into() })
    }

    /// Adds the credit for the time since the previous call, and returns whether reads arrived recently.
    fn refill_credit(&self, budget: &mut Budget) -> bool {
        let now = Instant::now();
        let elapsed = now - std::mem::replace(&mut budget.refill_time, now);
        let read_batch_count = self.read_batch_count.swap(0, Relaxed);
        let claimed = budget.claimed + READ_BATCH_COST * read_batch_count;
        budget.claimed = claimed.saturating_sub(elapsed).min(READ_PRIORITY_DURATION);
        let unclaimed = elapsed.saturating_sub(claimed);
        let earned_s = unclaimed.as_secs_f64().max(elapsed.as_secs_f64() * MIN_WRITE_SHARE);
        budget.credit_s = (budget.credit_s + earned_s).clamp(-MAX_DEBT_S, MAX_CREDIT_S);
        if read_batch_count > 0 {
            budget.read_time = Some(now);
        }
        budget.read_time.is_some_and(|time| now - time < READ_PRIORITY_DURATION)
    }

    async fn wait_for_slice(self: Arc<Self>) -> OwnedMutexGuard<Budget> {
        let mut budget = self.budget.clone().lock_owned().await;
        if budget.slice_remaining.is_zero() {
            let start_time = Instant::now();
            tokio::task::yield_now().await;
            // Writes keep their share however long one turn of the other connections takes.
            let fair_slice =
                start_time.elapsed().mul_f64(MIN_WRITE_SHARE / (1.0 - MIN_WRITE_SHARE));
            let mut has_reads = self.refill_credit(&mut budget);
            while has_reads && budget.credit_s < 0.0 {
                record_probe("server.writes_delayed_for_reads");
                tokio::time::sleep(CREDIT_POLL_INTERVAL).await;
                has_reads = self.refill_credit(&mut budget);
            }
            budget.slice_remaining =
                if has_reads { fair_slice.clamp(MIN_SLICE, MAX_SLICE) } else { MAX_SLICE };
        }
        budget
    }
}

/// One connection's use of its worker's [`WriteScheduler`].
pub(crate) struct WriteTurn {
    scheduler: Arc<WriteScheduler>,
    wait: Option<BoxFuture<'static, OwnedMutexGuard<Budget>>>,
    /// Held only while the connection starts a batch of commands.
    budget: Option<OwnedMutexGuard<Budget>>,
    /// When the batch or its latest write began.
    charged_until: Instant,
    /// The reply sequence number that follows the latest write.
    write_end_sequence: u64,
}

impl WriteTurn {
    pub fn new(scheduler: Arc<WriteScheduler>) -> Self {
        Self {
            scheduler,
            wait: None,
            budget: None,
            charged_until: Instant::now(),
            write_end_sequence: 0,
        }
    }

    /// Takes the slice that this connection waits for, if it has begun. The caller must then start
    /// a batch and call [`Self::end_batch`] before it suspends. A second poll in one turn of the
    /// task would end the wait for the sockets early.
    #[inline]
    pub(super) fn poll_wait(&mut self, context: &mut Context<'_>) {
        if let Some(wait) = &mut self.wait
            && let Poll::Ready(budget) = wait.poll_unpin(context)
        {
            (self.wait, self.budget) = (None, Some(budget));
        }
    }

    #[inline]
    pub(super) fn begin_batch(&mut self, start_time: Instant) {
        self.charged_until = start_time;
    }

    /// Returns whether a write may start now. If not, the task is woken when one may.
    pub(super) fn try_start_write(&mut self, context: &mut Context<'_>) -> bool {
        if self.wait.is_some() {
            return false;
        }
        let budget =
            self.budget.take().or_else(|| self.scheduler.budget.clone().try_lock_owned().ok());
        self.budget = budget.filter(|budget| !budget.slice_remaining.is_zero());
        if self.budget.is_none() {
            self.wait = Some(self.scheduler.clone().wait_for_slice().boxed());
            self.poll_wait(context);
        }
        self.budget.is_some()
    }

    /// Charges the write that [`Self::try_start_write`] allowed, with the time to parse it.
    pub(super) fn charge_write(&mut self, next_sequence: u64) {
        self.write_end_sequence = next_sequence;
        let now = Instant::now();
        let cost = (now - std::mem::replace(&mut self.charged_until, now)).max(MIN_WRITE_COST);
        if let Some(budget) = &mut self.budget {
            budget.slice_remaining = budget.slice_remaining.saturating_sub(cost);
            budget.credit_s -= cost.as_secs_f64();
        }
    }

    #[inline]
    pub(super) fn end_batch(&mut self) {
        self.budget = None;
    }

    /// Counts a batch of reads, unless its replies queue behind a write and so gain nothing from
    /// priority. `first_sequence` is that of the oldest unanswered command.
    #[inline]
    pub(super) fn record_batch(&self, first_sequence: u64) {
        if first_sequence >= self.write_end_sequence {
            // Only the worker's own thread updates the count.
            let count = &self.scheduler.read_batch_count;
            count.store(count.load(Relaxed).saturating_add(1), Relaxed);
        }
    }
}

#[cfg(test)]
#[path = "write_scheduler_tests.rs"]
mod tests;
