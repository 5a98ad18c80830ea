//! Divides one worker thread's time between long pipelines of writes and everything else.
//!
//! A few writes run at once. Further ones need a time slice, and each iteration of the event loop
//! grants one, to as many connections as it can serve. See `journal/connection-path.md`.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Context;
use std::time::Duration;

use parking_lot::Mutex;
use tierkv_runtime::{
    Env, LiveSetting, READ_IDLE_TIME, Task, TaskClass, get_loop_task_time, record_loop_reads,
};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use super::bulk_limit::BulkLimit;
use super::write_waiters::{Waiter, Waiters};

const MIN_SLICE: Duration = Duration::from_micros(100);
/// Up to this length, a slice equals the time of the other requests. Beyond it, it is a third of that.
const MAX_EQUAL_SLICE: Duration = Duration::from_micros(500);
/// The slice of a thread without reads. One connection gets it, which keeps its data in the CPU's cache.
const WRITE_ONLY_SLICE: Duration = Duration::from_micros(800);
/// Its grants are shorter if one for each waiter would take longer than this.
const WRITE_ONLY_ROUND: Duration = Duration::from_millis(16);
/// Limits the slice that follows a pause of the thread.
const MAX_SLICE: Duration = Duration::from_millis(50);
/// A slice is divided into grants of at least this length.
const MIN_GRANT: Duration = Duration::from_micros(50);
/// The least that a write is charged, so that slices also end under a simulated clock.
const MIN_WRITE_COST: Duration = Duration::from_nanos(250);
/// The clock is read once for each group of writes. The first group after an idle time needs no slice.
const GROUP_WRITE_COUNT: u32 = 16;
const GROUP_BYTES: usize = 32 * 1024;
/// This many released replies count as one started write.
const REPLIES_PER_WRITE: u32 = 8;
/// A connection is a bulk writer once it has not caught up with its input for this long.
const BULK_BACKLOG_AGE: Duration = Duration::from_millis(6);
/// The work of a write besides its request, as a byte count.
const WRITE_OVERHEAD_BYTES: usize = 1024;
/// No limit delays a connection for longer, so that its replies keep renewing its deadline.
const MAX_BULK_WAIT: Duration = Duration::from_millis(200);
/// If the other requests of one iteration take longer, limiting bulk writers would only starve them.
const SATURATED_WORK: Duration = Duration::from_millis(10);

struct Queue {
    waiters: Waiters,
    /// They join `waiters` one at a time, as `bulk_limit` allows.
    bulk_waiters: VecDeque<Waiter>,
    bulk_limit: BulkLimit,
    grant_time: Instant,
    read_time: Option<Instant>,
}

impl Queue {
    fn has_readers(&self, now: Instant) -> bool {
        self.read_time.is_some_and(|time| now < time + READ_IDLE_TIME)
    }

    /// Grants the slice that follows `other_work`. Returns false if no waiter may run.
    fn try_grant_slice(&mut self, other_work: Duration, now: Instant) -> bool {
        let is_exempt = |waiter: &mut Waiter| {
            other_work >= SATURATED_WORK || now >= waiter.wait_start_time + MAX_BULK_WAIT
        };
        while let Some(waiter) = self.bulk_waiters.pop_front_if(is_exempt) {
            self.waiters.add_waiter(waiter);
        }
        let slice = if self.waiters.is_empty() {
            MIN_SLICE.max(other_work / 3)
        } else {
            compute_slice(other_work)
        };
        if self.bulk_limit.get_ready_time(self.read_time) <= Some(now)
            && let Some(waiter) = self.bulk_waiters.pop_front()
        {
            self.waiters.add_waiter(waiter);
        }
        let waiter_count @ 1.. = self.waiters.get_count() as u32 else { return false };
        let (slice, min_grant) = match self.has_readers(now) {
            true => (slice, MIN_GRANT),
            false => (
                slice.max(WRITE_ONLY_SLICE),
                (WRITE_ONLY_ROUND / waiter_count).clamp(MIN_GRANT, WRITE_ONLY_SLICE),
            ),
        };
        self.waiters.grant_slice(slice, min_grant, now);
        self.grant_time = now;
        true
    }
}

struct SharedState {
    queue: Mutex<Queue>,
    has_waiters: Notify,
    /// The time that writes have used since the latest slice began.
    used_ns: AtomicU64,
    backfill_percent: LiveSetting<usize>,
}

pub(crate) struct WriteScheduler {
    state: Arc<SharedState>,
    _task: Task<()>,
}

impl WriteScheduler {
    /// Schedules the writes of the calling thread.
    pub fn start(env: &Env, backfill_percent: LiveSetting<usize>) -> Self {
        let now = Instant::now();
        let queue = Mutex::new(Queue {
            waiters: Waiters::default(),
            bulk_waiters: VecDeque::new(),
            bulk_limit: BulkLimit::new(now),
            grant_time: now,
            read_time: None,
        });
        let state = Arc::new(SharedState {
            queue,
            has_waiters: Notify::new(),
            used_ns: 0.into(),
            backfill_percent,
        });
        Self { _task: env.spawn(TaskClass::Current, grant_slices(state.clone())), state }
    }

    #[inline]
    pub fn record_reads(&self, now: Instant) {
        self.state.queue.lock().read_time = Some(now);
        record_loop_reads();
    }
}

/// `other_work` includes the socket I/O of writes, so an unbounded equal share would let a backfill
/// lengthen its own slices.
fn compute_slice(other_work: Duration) -> Duration {
    (other_work / 3).max(other_work.min(MAX_EQUAL_SLICE)).clamp(MIN_SLICE, MAX_SLICE)
}

async fn grant_slices(state: Arc<SharedState>) {
    let mut bulk_time = None;
    loop {
        match bulk_time {
            Some(time) => drop(timeout_at(time, state.has_waiters.notified()).await),
            None => state.has_waiters.notified().await,
        }
        let (mut start_time, mut task_time) = (Instant::now(), get_loop_task_time());
        state.used_ns.store(0, Relaxed);
        loop {
            tokio::task::yield_now().await;
            let (queue, now) = (&mut *state.queue.lock(), Instant::now());
            // The turns of commits and compaction grow with this slice, so they must not lengthen it.
            let used = Duration::from_nanos(state.used_ns.swap(0, Relaxed))
                + get_loop_task_time().saturating_sub(task_time);
            if !queue.try_grant_slice((now - start_time).saturating_sub(used), now) {
                let ready_time = queue.bulk_limit.get_ready_time(queue.read_time);
                bulk_time = ready_time.filter(|_| !queue.bulk_waiters.is_empty());
                break;
            }
            (start_time, task_time) = (now, get_loop_task_time());
        }
    }
}

/// One connection's use of its worker's [`WriteScheduler`].
pub(super) struct WriteTurn {
    state: Arc<SharedState>,
    /// Becomes positive when a wait ends.
    grant_ns: Arc<AtomicU64>,
    is_waiting: bool,
    /// `None` until the first group of writes has ended.
    remaining: Option<Duration>,
    /// When the current group, or its part in the current batch, began.
    group_start_time: Instant,
    group_write_count: u32,
    group_bytes: usize,
    /// When the connection was last caught up with its input.
    backlog_start_time: Instant,
    /// The last group was that of a bulk writer.
    is_bulk: bool,
}

impl WriteTurn {
    pub fn new(scheduler: &WriteScheduler) -> Self {
        let now = Instant::now();
        Self {
            state: scheduler.state.clone(),
            grant_ns: Arc::default(),
            is_waiting: false,
            remaining: None,
            group_start_time: now,
            group_write_count: 0,
            group_bytes: 0,
            backlog_start_time: now,
            is_bulk: false,
        }
    }

    /// `is_caught_up` states that no input was left over from the previous batch.
    #[inline]
    pub fn begin_batch(&mut self, start_time: Instant, is_caught_up: bool) {
        self.group_start_time = start_time;
        if is_caught_up && !self.is_waiting {
            let (has_requests, byte_count) = (self.group_bytes > 0, self.take_group_bytes());
            if has_requests && !std::mem::take(&mut self.is_bulk) {
                let queue = &mut *self.state.queue.lock();
                let is_idle = queue.waiters.is_empty();
                queue.bulk_limit.record_paced_writes(byte_count, is_idle, start_time);
            }
            (self.remaining, self.backlog_start_time) = (None, start_time);
        }
    }

    /// Returns whether a write of `request_bytes` may start. If not, the task is woken when it may.
    /// The limit on bulk writers does not apply if `is_urgent`.
    #[inline]
    pub fn try_start_write(
        &mut self,
        context: &Context<'_>,
        request_bytes: usize,
        is_urgent: bool,
    ) -> bool {
        if self.group_write_count == GROUP_WRITE_COUNT || self.group_bytes >= GROUP_BYTES {
            self.finish_group(context, is_urgent);
        }
        if self.is_waiting {
            match self.grant_ns.swap(0, Relaxed) {
                0 => return false,
                grant_ns => self.remaining = Some(Duration::from_nanos(grant_ns)),
            }
            self.is_waiting = false;
        }
        self.group_write_count += 1;
        self.group_bytes += request_bytes;
        true
    }

    /// Starts a new group, and returns the work of the previous one.
    fn take_group_bytes(&mut self) -> usize {
        std::mem::take(&mut self.group_write_count) as usize * WRITE_OVERHEAD_BYTES
            + std::mem::take(&mut self.group_bytes)
    }

    fn finish_group(&mut self, context: &Context<'_>, is_urgent: bool) {
        let now = Instant::now();
        let cost = (now - self.group_start_time).max(MIN_WRITE_COST * self.group_write_count);
        let (has_requests, byte_count) = (self.group_bytes > 0, self.take_group_bytes());
        self.group_start_time = now;
        self.state.used_ns.fetch_add(cost.as_nanos() as u64, Relaxed);
        self.remaining = Some(self.remaining.unwrap_or_default().saturating_sub(cost));
        self.is_bulk = has_requests && now >= self.backlog_start_time + BULK_BACKLOG_AGE;
        let mut queue = self.state.queue.lock();
        let (percent, has_readers) = (self.state.backfill_percent.get(), queue.has_readers(now));
        let is_limited = self.is_bulk
            && percent < 100
            && !queue.bulk_limit.try_catch_up(byte_count, has_readers, now);
        if is_limited {
            queue.bulk_limit.charge_time(cost, byte_count, percent as f64 / 100.0, now);
        } else if has_requests && !self.is_bulk {
            queue.bulk_limit.record_paced_writes(byte_count, false, now);
        }
        if self.remaining > Some(Duration::ZERO) {
            return;
        }
        if !is_limited && queue.waiters.is_empty() && now >= queue.grant_time + 2 * MIN_SLICE {
            (queue.grant_time, self.remaining) = (now, Some(MIN_SLICE));
        } else {
            let (grant_ns, waker) = (Arc::downgrade(&self.grant_ns), context.waker().clone());
            let backlog_start_time = self.backlog_start_time;
            let waiter = Waiter { grant_ns, waker, wait_start_time: now, backlog_start_time };
            match is_limited && !is_urgent {
                true => queue.bulk_waiters.push_back(waiter),
                false => queue.waiters.add_waiter(waiter),
            }
            self.is_waiting = true;
            self.state.has_waiters.notify_one();
        }
    }
}

/// Spreads the replies that one commit releases over the slices of the [`WriteScheduler`].
pub(super) struct ReplyTurn {
    turn: WriteTurn,
    /// The replies since the connection last had none to release.
    reply_count: u32,
}

impl ReplyTurn {
    pub fn new(scheduler: &WriteScheduler) -> Self {
        Self { turn: WriteTurn::new(scheduler), reply_count: 0 }
    }

    /// Calls `release_reply` until it returns false, or until the slice ends. In the second case, the
    /// task is woken for its next slice. Returns whether any call returned true.
    #[inline]
    pub fn release_replies(
        &mut self,
        context: &mut Context<'_>,
        mut release_reply: impl FnMut(&mut Context<'_>) -> bool,
    ) -> bool {
        let mut has_progress = false;
        loop {
            if self.reply_count > 0 && self.reply_count.is_multiple_of(REPLIES_PER_WRITE) {
                if self.reply_count == REPLIES_PER_WRITE || self.turn.is_waiting {
                    self.turn.begin_batch(Instant::now(), true);
                }
                if !self.turn.try_start_write(context, 0, true) {
                    return has_progress;
                }
            }
            if !release_reply(context) {
                self.reply_count = 0;
                return has_progress;
            }
            (self.reply_count, has_progress) = (self.reply_count.wrapping_add(1), true);
        }
    }
}

#[cfg(test)]
#[path = "write_scheduler_tests.rs"]
mod tests;
