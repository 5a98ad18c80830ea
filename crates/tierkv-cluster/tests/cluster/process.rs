//! The executor and wall clock of one simulated process, which a test can pause, kill and skew.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::task::{Poll, Waker};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tierkv_runtime::{Clock, Env, Executor, SeededRandom, TaskClass};
use tokio::time::Instant;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum RunState {
    #[default]
    Running,
    Paused,
    Killed,
}

#[derive(Default)]
struct Tasks {
    state: RunState,
    next_id: u64,
    wakers: BTreeMap<u64, Waker>,
}

pub struct Process {
    tasks: Arc<Mutex<Tasks>>,
    true_time: Env,
    pub clock_offset_ms: AtomicI64,
    /// The time for which the machine was suspended, which `tokio::time` omits.
    pub suspension_time: Mutex<Duration>,
}

impl Process {
    pub fn create(true_time: &Env, clock_offset_ms: i64) -> (Arc<Self>, Env) {
        let process = Arc::new(Self {
            tasks: Arc::default(),
            true_time: true_time.clone(),
            clock_offset_ms: clock_offset_ms.into(),
            suspension_time: Mutex::default(),
        });
        let random = Arc::new(SeededRandom::new(true_time.next_u64()));
        (process.clone(), Env::new(process.clone(), random, process))
    }

    pub fn get_state(&self) -> RunState {
        self.tasks.lock().state
    }

    pub fn set_state(&self, state: RunState) {
        let mut tasks = self.tasks.lock();
        tasks.state = state;
        tasks.wakers.values().for_each(Waker::wake_by_ref);
    }
}

impl Clock for Process {
    fn get_unix_ms(&self) -> u64 {
        self.true_time
            .get_unix_ms()
            .saturating_add_signed(self.clock_offset_ms.load(Ordering::Relaxed))
    }

    fn get_boot_instant(&self) -> Instant {
        Instant::now() + *self.suspension_time.lock()
    }
}

impl Executor for Process {
    fn spawn(&self, _class: TaskClass, mut future: BoxFuture<'static, ()>) {
        let tasks = self.tasks.clone();
        let id = {
            let mut tasks = tasks.lock();
            tasks.next_id += 1;
            tasks.next_id
        };
        tokio::spawn(poll_fn(move |context| {
            let state = {
                let mut tasks = tasks.lock();
                tasks.wakers.entry(id).or_insert_with(|| context.waker().clone());
                tasks.state
            };
            let poll = match state {
                RunState::Running => future.as_mut().poll(context),
                RunState::Paused => Poll::Pending,
                RunState::Killed => Poll::Ready(()),
            };
            if poll.is_ready() {
                tasks.lock().wakers.remove(&id);
            }
            poll
        }));
    }
}
