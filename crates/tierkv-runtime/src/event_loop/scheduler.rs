//! Runs control and background tasks in slices, between the turns of a loop's connections.

use std::cell::{Cell, RefCell};
use std::panic::Location;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::coop::has_budget_remaining;

use super::backlog::{Backlog, BacklogReport};
use super::disk_wait::DiskWait;
use super::run_queue::{QueueClass, RunQueue};
use super::statistics::{EventLoopStatistics, LONG_SLICE, Recorder};
use super::turns::{SLICE_DURATION, TurnPlanner};
use crate::env::TaskClass;
use crate::slice::{SliceBudget, requeue_task, run_slice};

/// If connections take longer in one iteration, they saturate the loop. Tasks then
/// queue behind the connections only once, or commits would time out.
const SATURATED_ITERATION_DURATION: Duration = Duration::from_millis(3);
/// Input passes through this many tasks, each woken by the previous one, until its reply is sent.
const CONNECTION_TASK_DEPTH: usize = 3;

/// A task, with the source line that started it.
type Runnable = async_task::Runnable<&'static Location<'static>>;

thread_local! {
    static CURRENT_LOOP: RefCell<Option<(Arc<Scheduler>, usize)>> = const { RefCell::new(None) };
    static RUNNING_CLASS: Cell<Option<QueueClass>> = const { Cell::new(None) };
    static TASK_TIME: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    static HAS_READS: Cell<bool> = const { Cell::new(false) };
    static CHECKPOINT: RefCell<Option<Box<dyn Fn()>>> = const { RefCell::new(None) };
}

/// Returns the total time for which the calling loop has run control and background tasks.
pub fn get_loop_task_time() -> Duration {
    TASK_TIME.get()
}

/// Records that the calling loop serves reads, which keeps the turns of its tasks short.
#[inline]
pub fn record_loop_reads() {
    HAS_READS.set(true);
}

/// Makes the calling loop run `checkpoint` between two slices of one turn.
pub fn set_loop_checkpoint(checkpoint: impl Fn() + 'static) {
    CHECKPOINT.set(Some(Box::new(checkpoint)));
}

/// Lets the calling loop answer peers and send replies, if that is due. A task that must not yield calls
/// it between its steps, while it holds no lock.
pub fn run_loop_checkpoint() {
    CHECKPOINT.with_borrow(|checkpoint| checkpoint.iter().for_each(|run| run()));
}

/// Starts a control task if the caller is on an event loop, and otherwise a task on the caller's
/// runtime. It is for the tasks of libraries, which have no [`crate::Env`].
#[track_caller]
pub fn spawn_beside_caller(future: impl Future<Output = ()> + Send + 'static) {
    match CURRENT_LOOP.with_borrow(Clone::clone) {
        Some((scheduler, _)) => scheduler.spawn(TaskClass::Control, future.boxed()),
        None => drop(tokio::spawn(future)),
    }
}

/// Lets started requests finish. Returns whether that has saturated the loop since `start_time`.
async fn run_connection_tasks(start_time: Instant) -> bool {
    for _ in 1..CONNECTION_TASK_DEPTH {
        requeue_task().await;
        if start_time.elapsed() > SATURATED_ITERATION_DURATION {
            return true;
        }
    }
    false
}

#[repr(align(128))]
struct LoopState {
    activated: Notify,
    activation_time: Mutex<Instant>,
    recorder: Mutex<Recorder>,
}

pub(super) struct Scheduler {
    queue: Mutex<RunQueue<Runnable>>,
    backlog: Arc<Mutex<Backlog>>,
    loops: Vec<LoopState>,
}

impl Scheduler {
    pub fn new(loop_count: usize) -> Self {
        let now = Instant::now();
        let create_state = |_| LoopState {
            activated: Notify::new(),
            activation_time: now.into(),
            recorder: Recorder::new(now).into(),
        };
        Self {
            queue: RunQueue::new(loop_count).into(),
            backlog: Arc::default(),
            loops: (0..loop_count).map(create_state).collect(),
        }
    }

    #[track_caller]
    pub fn spawn(self: &Arc<Self>, class: TaskClass, future: BoxFuture<'static, ()>) {
        let is_urgent = class == TaskClass::Urgent;
        let class = match (class, RUNNING_CLASS.get()) {
            (TaskClass::Current, None) => return drop(tokio::spawn(future)),
            (TaskClass::Current, Some(class)) => class,
            (TaskClass::Control | TaskClass::Urgent, _) => QueueClass::Control,
            (TaskClass::Background, _) => QueueClass::Background,
        };
        let scheduler = self.clone();
        // As in Tokio, a panic that unwinds ends only its task.
        let (runnable, task) = async_task::Builder::new()
            .metadata(Location::caller())
            .propagate_panic(true)
            .spawn(|_| future, move |runnable| scheduler.enqueue_task(class, is_urgent, runnable));
        task.detach();
        runnable.schedule();
    }

    fn enqueue_task(self: &Arc<Self>, class: QueueClass, is_urgent: bool, runnable: Runnable) {
        let current_loop = CURRENT_LOOP.try_with(|current| match &*current.borrow() {
            Some((scheduler, index)) if Arc::ptr_eq(scheduler, self) => Some(*index),
            _ => None,
        });
        let loop_index =
            self.queue.lock().push(class, is_urgent, runnable, current_loop.ok().flatten());
        self.wake_loop(loop_index);
    }

    fn wake_loop(&self, loop_index: Option<usize>) {
        if let Some(state) = loop_index.map(|index| &self.loops[index]) {
            *state.activation_time.lock() = Instant::now();
            state.activated.notify_one();
        }
    }

    /// Makes the calling thread loop `loop_index`, and returns the task that it must run.
    pub fn attach_loop(self: Arc<Self>, loop_index: usize) -> impl Future<Output = ()> {
        CURRENT_LOOP.set(Some((self.clone(), loop_index)));
        async move {
            let (mut turns, mut disk_wait) = (TurnPlanner::default(), DiskWait::default());
            loop {
                self.loops[loop_index].activated.notified().await;
                self.run_until_idle(loop_index, &mut turns, &mut disk_wait).await;
            }
        }
    }

    async fn run_until_idle(
        &self,
        loop_index: usize,
        turns: &mut TurnPlanner,
        disk_wait: &mut DiskWait,
    ) {
        let state = &self.loops[loop_index];
        let mut wait_start = *state.activation_time.lock();
        let mut control_idle_time = wait_start;
        loop {
            // After a timeout, the wait counts as the connections' time, so the tasks keep their share.
            if let Some(duration) = disk_wait.wait_for_reads().await {
                wait_start += duration;
                run_connection_tasks(wait_start).await;
            }
            let mut now = Instant::now();
            let connection_time = now - wait_start;
            let mut is_saturated = connection_time > SATURATED_ITERATION_DURATION;
            state.recorder.lock().record_delay(connection_time, now);
            let background_share = self.backlog.lock().compute_background_share(now);
            turns.start_iteration(connection_time, HAS_READS.take(), now);
            let (turn, task_time) =
                (turns.plan_control_turn(now - control_idle_time), TASK_TIME.get());
            now = self.run_turn(state, QueueClass::Control, now, turn, &mut is_saturated).await;
            let is_control_idle = self.queue.lock().is_empty(QueueClass::Control);
            let (control_time, task_time) = (TASK_TIME.get() - task_time, TASK_TIME.get());
            if let Some(turn) =
                turns.plan_background_turn(control_time, background_share, is_control_idle)
            {
                now = self
                    .run_turn(state, QueueClass::Background, now, turn, &mut is_saturated)
                    .await;
                turns.record_background_turn(turn, TASK_TIME.get() - task_time);
            }
            let helper_index = {
                let mut queue = self.queue.lock();
                if queue.try_deactivate_loop(loop_index) {
                    return;
                }
                if queue.is_empty(QueueClass::Control) {
                    control_idle_time = now;
                }
                queue.share_tasks(connection_time > SLICE_DURATION)
            };
            self.wake_loop(helper_index);
            wait_start = now;
            super::socket_wait::record_poll_start(now);
            // The runtime polls its sockets and timers before this returns.
            tokio::task::yield_now().await;
            if !is_saturated {
                run_connection_tasks(wait_start).await;
            }
        }
    }

    /// Runs slices of `class` for a total of `remaining`, or until no task is left. Returns the time.
    /// Between them the loop takes no new requests, but answers peers and finishes started requests.
    async fn run_turn(
        &self,
        state: &LoopState,
        class: QueueClass,
        mut now: Instant,
        mut remaining: Duration,
        is_saturated: &mut bool,
    ) -> Instant {
        loop {
            let end_time = self.run_tasks(state, class, now, SLICE_DURATION);
            remaining = remaining.saturating_sub(end_time - now);
            if end_time < now + SLICE_DURATION || remaining < SLICE_DURATION / 2 {
                return end_time;
            }
            run_loop_checkpoint();
            *is_saturated = *is_saturated || run_connection_tasks(end_time).await;
            now = Instant::now();
        }
    }

    /// Runs tasks of `class` for `duration` from `now`, or until none is left. Returns the time.
    fn run_tasks(
        &self,
        state: &LoopState,
        class: QueueClass,
        mut now: Instant,
        duration: Duration,
    ) -> Instant {
        let deadline = now + duration;
        RUNNING_CLASS.set(Some(class));
        // Without a budget, every Tokio resource would suspend its task.
        while now < deadline && has_budget_remaining() {
            let Some(runnable) = self.queue.lock().pop(class) else { break };
            let (location, start_time) = (*runnable.metadata(), now);
            run_slice(SliceBudget::Deadline(deadline), || runnable.run());
            now = Instant::now();
            let duration = now - start_time;
            TASK_TIME.set(TASK_TIME.get() + duration);
            state.recorder.lock().record_slice(class, duration, now);
            if duration > LONG_SLICE {
                tracing::debug!(?class, ?duration, %location, "a task delayed its event loop");
            }
        }
        RUNNING_CLASS.set(None);
        now
    }

    pub fn report_backlog(&self) -> BacklogReport {
        BacklogReport::new(&self.backlog)
    }

    pub fn get_statistics(&self) -> EventLoopStatistics {
        let (mut total, now) = (EventLoopStatistics::default(), Instant::now());
        self.loops.iter().for_each(|state| state.recorder.lock().add_to(&mut total, now));
        total
    }
}
