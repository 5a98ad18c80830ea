//! Runs all tasks of a simulation inside one future, in an order that depends only on the seed.
//!
//! Tokio supplies the paused clock and the timers. Its own scheduler is not used: it runs tasks in
//! the order of their wake-ups, which `tokio::sync::watch` draws from an unseeded generator.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tierkv_runtime::{SliceBudget, run_slice};
use tokio::sync::oneshot;
use tokio::time::{Instant, Sleep, sleep};
use tracing::Span;

use crate::random::Random;

/// More polls than this without a step of the clock are a livelock.
const MAX_POLLS_PER_INSTANT: u64 = 2_000_000;
/// The smallest budget suspends a task at its first yield point.
const SLICE_BYTES_LOG2: std::ops::Range<usize> = 7..18;

/// The tasks of one process, which are paused and killed together.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct GroupId(usize);

/// Clients, faults and checks.
pub const HARNESS_GROUP: GroupId = GroupId(0);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum RunState {
    #[default]
    Running,
    Paused,
    Killed,
}

struct Group {
    state: RunState,
    span: Span,
    task_count: usize,
    /// Tasks that were woken during a pause.
    deferred_tasks: Vec<usize>,
    /// The remaining polls before a pause, and its listener.
    countdown: Option<(u32, oneshot::Sender<()>)>,
}

struct Task {
    future: BoxFuture<'static, ()>,
    waker: Waker,
    stall: Option<Pin<Box<Sleep>>>,
}

struct Slot {
    group: GroupId,
    is_queued: bool,
    /// Tells this task from earlier ones in the slot, whose wakers may still fire.
    task_number: u64,
    /// `None` while the task is polled, and after its end.
    task: Option<Task>,
}

#[derive(Default)]
struct WakeQueue {
    /// Pairs of task number and slot index.
    tasks: Vec<(u64, usize)>,
    scheduler_waker: Option<Waker>,
}

struct TaskWaker {
    task_number: u64,
    index: usize,
    queue: Arc<Mutex<WakeQueue>>,
}

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        let mut queue = self.queue.lock();
        queue.tasks.push((self.task_number, self.index));
        if let Some(waker) = queue.scheduler_waker.take() {
            waker.wake();
        }
    }
}

struct State {
    slots: Vec<Slot>,
    free_indexes: Vec<usize>,
    spawn_count: u64,
    groups: Vec<Group>,
    ready: VecDeque<usize>,
    random: Random,
    reorder_probability: f64,
    stall_probability: f64,
    poll_count: u64,
    fingerprint: u64,
}

pub struct Scheduler {
    state: Mutex<State>,
    woken: Arc<Mutex<WakeQueue>>,
    start_time: Instant,
}

impl Scheduler {
    /// With `reorder_probability`, the next task is a random ready one instead of the oldest.
    pub fn new(seed: u64, reorder_probability: f64) -> Arc<Self> {
        let state = State {
            slots: Vec::new(),
            free_indexes: Vec::new(),
            spawn_count: 0,
            groups: Vec::new(),
            ready: VecDeque::new(),
            random: Random::new(seed),
            reorder_probability,
            stall_probability: 0.0,
            poll_count: 0,
            fingerprint: 0,
        };
        let scheduler =
            Self { state: Mutex::new(state), woken: Arc::default(), start_time: Instant::now() };
        scheduler.create_group(Span::none());
        Arc::new(scheduler)
    }

    pub fn create_group(&self, span: Span) -> GroupId {
        let groups = &mut self.state.lock().groups;
        let (state, deferred_tasks) = (RunState::Running, Vec::new());
        groups.push(Group { state, span, task_count: 0, deferred_tasks, countdown: None });
        GroupId(groups.len() - 1)
    }

    pub fn spawn(&self, group: GroupId, future: BoxFuture<'static, ()>) {
        let mut state = self.state.lock();
        if state.groups[group.0].state == RunState::Killed {
            // The future's destructor may spawn too.
            drop(state);
            return;
        }
        state.spawn_count += 1;
        let (task_number, queue) = (state.spawn_count, self.woken.clone());
        let index = state.free_indexes.pop().unwrap_or(state.slots.len());
        let waker = Waker::from(Arc::new(TaskWaker { task_number, index, queue }));
        waker.wake_by_ref();
        state.groups[group.0].task_count += 1;
        let task = Some(Task { future, waker, stall: None });
        let slot = Slot { group, is_queued: false, task_number, task };
        match state.slots.get_mut(index) {
            Some(free_slot) => *free_slot = slot,
            None => state.slots.push(slot),
        }
    }

    pub fn get_run_state(&self, group: GroupId) -> RunState {
        self.state.lock().groups[group.0].state
    }

    pub fn get_task_count(&self, group: GroupId) -> usize {
        self.state.lock().groups[group.0].task_count
    }

    /// Killing drops the group's tasks at their current await points, and is final.
    pub fn set_run_state(&self, group_id: GroupId, run_state: RunState) {
        let mut state = self.state.lock();
        let State { slots, groups, ready, .. } = &mut *state;
        let group = &mut groups[group_id.0];
        if group.state == RunState::Killed {
            return;
        }
        group.state = run_state;
        let countdown = group.countdown.take();
        ready.extend(group.deferred_tasks.drain(..));
        let mut killed_tasks = Vec::new();
        if run_state == RunState::Killed {
            let slots = slots.iter_mut().filter(|slot| slot.group == group_id);
            killed_tasks.extend(slots.filter_map(|slot| slot.task.take()));
        }
        drop(state);
        drop((killed_tasks, countdown));
    }

    /// Pauses `group` after `poll_count` further polls of its tasks, and then notifies `listener`.
    /// A poll that is in progress counts as the zeroth.
    pub fn pause_after(&self, group: GroupId, poll_count: u32, listener: oneshot::Sender<()>) {
        self.state.lock().groups[group.0].countdown = Some((poll_count, listener));
    }

    /// Sets the probability that a node's task is delayed at an await point, as by the kernel.
    pub fn set_stall_probability(&self, probability: f64) {
        self.state.lock().stall_probability = probability;
    }

    /// Returns the number of polls, and a hash of their tasks and times.
    pub fn get_trace_summary(&self) -> (u64, u64) {
        let state = self.state.lock();
        (state.poll_count, state.fingerprint)
    }

    /// Runs tasks until `is_done` returns true, which is checked whenever none is ready.
    pub async fn run_until(&self, is_done: impl Fn() -> bool) {
        let (mut instant, mut instant_poll_count) = (Instant::now(), 0);
        let run = poll_fn(|context| {
            let now = Instant::now();
            if now != instant {
                (instant, instant_poll_count) = (now, 0);
            }
            let time_ms = (now - self.start_time).as_millis() as u64;
            while let Some((index, task, span)) = self.take_next_task(time_ms) {
                instant_poll_count += 1;
                assert!(instant_poll_count < MAX_POLLS_PER_INSTANT, "livelock in task {index}");
                span.in_scope(|| self.poll_task(index, task));
            }
            self.woken.lock().scheduler_waker = Some(context.waker().clone());
            if is_done() { Poll::Ready(()) } else { Poll::Pending }
        });
        tokio::task::unconstrained(run).await;
    }

    fn take_next_task(&self, time_ms: u64) -> Option<(usize, Task, Span)> {
        let state = &mut *self.state.lock();
        {
            let tasks = &mut self.woken.lock().tasks;
            tasks.sort_unstable();
            for (task_number, index) in tasks.drain(..) {
                let slot = &mut state.slots[index];
                if slot.task_number == task_number && slot.task.is_some() && !slot.is_queued {
                    slot.is_queued = true;
                    state.ready.push_back(index);
                }
            }
        }
        loop {
            if state.ready.len() > 1 && state.random.draw_flag(state.reorder_probability) {
                let other = state.random.draw(0..state.ready.len());
                state.ready.swap(0, other);
            }
            let index = state.ready.pop_front()?;
            let slot = &mut state.slots[index];
            let group = &mut state.groups[slot.group.0];
            if group.state == RunState::Paused {
                group.deferred_tasks.push(index);
                continue;
            }
            slot.is_queued = false;
            let Some(mut task) = slot.task.take() else { continue };
            if slot.group != HARNESS_GROUP && state.random.draw_flag(state.stall_probability) {
                let duration = state.random.draw_duration(1, 1000);
                task.stall.get_or_insert_with(|| Box::pin(sleep(duration)));
            }
            state.poll_count += 1;
            let words = [state.fingerprint, index as u64, time_ms].map(u64::to_le_bytes);
            state.fingerprint = xxhash_rust::xxh3::xxh3_64(words.as_flattened());
            return Some((index, task, group.span.clone()));
        }
    }

    fn poll_task(&self, index: usize, mut task: Task) {
        let mut context = Context::from_waker(&task.waker);
        task.stall.take_if(|stall| stall.poll_unpin(&mut context).is_ready());
        let budget = SliceBudget::Bytes(1 << self.state.lock().random.draw(SLICE_BYTES_LOG2));
        let is_finished = task.stall.is_none()
            && run_slice(budget, || task.future.poll_unpin(&mut context)).is_ready();

        let mut state = self.state.lock();
        let State { slots, groups, free_indexes, .. } = &mut *state;
        let group = &mut groups[slots[index].group.0];
        if let Some((_, listener)) = group.countdown.take_if(|(count, _)| *count == 0) {
            if listener.send(()).is_ok() {
                group.state = RunState::Paused;
            }
        } else if let Some((count, _)) = &mut group.countdown {
            *count -= 1;
        }
        if is_finished || group.state == RunState::Killed {
            group.task_count -= 1;
            free_indexes.push(index);
            drop(state);
        } else {
            slots[index].task = Some(task);
        }
    }

    pub fn get_elapsed_time(&self) -> Duration {
        self.start_time.elapsed()
    }
}
