//! Divides one worker thread's time between long pipelines of writes and everything else.
//!
//! A few writes run at once. Further ones need a time slice, and each iteration of the event loop
//! grants one, to as many connections as it can serve. See `journal/connection-path.md`.

use std::collections::VecDeque;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::task::{Context, Waker};
use std::time::Duration;

use parking_lot::Mutex;
use tierkv_runtime::{Env, Task, TaskClass, get_loop_task_time};
use tokio::sync::Notify;
use tokio::time::Instant;

const MIN_SLICE: Duration = Duration::from_micros(100);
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
const REPLIES_PER_WRITE: u32 = 2;

struct Waiter {
    grant_ns: Weak<AtomicU64>,
    waker: Waker,
}

struct Queue {
    /// At most one for each connection.
    waiters: VecDeque<Waiter>,
    grant_time: Instant,
}

struct SharedState {
    queue: Mutex<Queue>,
    has_waiters: Notify,
    /// The time that writes have used since the latest slice began.
    used_ns: AtomicU64,
}

pub(crate) struct WriteScheduler {
    state: Arc<SharedState>,
    _task: Task<()>,
}

impl WriteScheduler {
    /// Schedules the writes of the calling thread.
    pub fn start(env: &Env) -> Self {
        let queue = Mutex::new(Queue { waiters: VecDeque::new(), grant_time: Instant::now() });
        let state = Arc::new(SharedState { queue, has_waiters: Notify::new(), used_ns: 0.into() });
        Self { _task: env.spawn(TaskClass::Current, grant_slices(state.clone())), state }
    }
}

/// Writes keep a quarter of the time for requests. `other_work` includes their own socket I/O,
/// so a larger share would let a backfill lengthen its own slices.
fn compute_slice(other_work: Duration) -> Duration {
    (other_work / 3).clamp(MIN_SLICE, MAX_SLICE)
}

async fn grant_slices(state: Arc<SharedState>) {
    loop {
        state.has_waiters.notified().await;
        let (mut start_time, mut task_time) = (Instant::now(), get_loop_task_time());
        state.used_ns.store(0, Relaxed);
        loop {
            tokio::task::yield_now().await;
            let (mut queue, now) = (state.queue.lock(), Instant::now());
            if queue.waiters.is_empty() {
                break;
            }
            // The turns of commits and compaction grow with this slice, so they must not lengthen it.
            let used = Duration::from_nanos(state.used_ns.swap(0, Relaxed))
                + get_loop_task_time().saturating_sub(task_time);
            let slice = compute_slice((now - start_time).saturating_sub(used));
            let grant_count = queue.waiters.len().min(slice.div_duration_f32(MIN_GRANT) as usize);
            for Waiter { grant_ns, waker } in queue.waiters.drain(..grant_count) {
                if let Some(grant_ns) = grant_ns.upgrade() {
                    grant_ns.store(slice.as_nanos() as u64 / grant_count as u64, Relaxed);
                    waker.wake();
                }
            }
            (queue.grant_time, start_time, task_time) = (now, now, get_loop_task_time());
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
}

impl WriteTurn {
    pub fn new(scheduler: &WriteScheduler) -> Self {
        Self {
            state: scheduler.state.clone(),
            grant_ns: Arc::default(),
            is_waiting: false,
            remaining: None,
            group_start_time: Instant::now(),
            group_write_count: 0,
            group_bytes: 0,
        }
    }

    /// `is_caught_up` states that no input was left over from the previous batch.
    #[inline]
    pub fn begin_batch(&mut self, start_time: Instant, is_caught_up: bool) {
        self.group_start_time = start_time;
        if is_caught_up && !self.is_waiting {
            (self.remaining, self.group_write_count, self.group_bytes) = (None, 0, 0);
        }
    }

    /// Returns whether a write of `request_bytes` may start. If not, the task is woken when it may.
    #[inline]
    pub fn try_start_write(&mut self, context: &Context<'_>, request_bytes: usize) -> bool {
        if self.group_write_count == GROUP_WRITE_COUNT || self.group_bytes >= GROUP_BYTES {
            self.finish_group(context);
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

    fn finish_group(&mut self, context: &Context<'_>) {
        let now = Instant::now();
        let cost = (now - self.group_start_time).max(MIN_WRITE_COST * self.group_write_count);
        (self.group_start_time, self.group_write_count, self.group_bytes) = (now, 0, 0);
        self.state.used_ns.fetch_add(cost.as_nanos() as u64, Relaxed);
        self.remaining = Some(self.remaining.unwrap_or_default().saturating_sub(cost));
        if self.remaining > Some(Duration::ZERO) {
            return;
        }
        let mut queue = self.state.queue.lock();
        if queue.waiters.is_empty() && now >= queue.grant_time + 2 * MIN_SLICE {
            (queue.grant_time, self.remaining) = (now, Some(MIN_SLICE));
        } else {
            let (grant_ns, waker) = (Arc::downgrade(&self.grant_ns), context.waker().clone());
            queue.waiters.push_back(Waiter { grant_ns, waker });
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
                if !self.turn.try_start_write(context, 0) {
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
