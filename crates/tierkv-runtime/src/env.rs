//! The injected environment of one node.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};
use tokio::time::Instant;

use crate::event_loop::{BacklogReport, EventLoopStatistics};
use crate::system::{SystemClock, SystemRandom};
use crate::task::Task;

/// The clocks that `tokio::time` lacks.
pub trait Clock: Send + Sync {
    /// Returns milliseconds since the Unix epoch. They may jump, stop or run backwards.
    fn get_unix_ms(&self) -> u64;

    /// Returns a monotonic time that also advances while the machine is suspended. Compare it only
    /// with other results of this method.
    fn get_boot_instant(&self) -> Instant {
        Instant::now()
    }
}

/// Random numbers. The system implementation is cryptographically secure.
pub trait Random: Send + Sync {
    fn next_u64(&self) -> u64;
}

/// The scheduling class of a task. No task may block, or run long without [`crate::yield_if_due`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TaskClass {
    /// The class of the caller. A task that a connection starts stays on its thread.
    Current,
    /// Commits, store requests and membership. They run in every iteration of an event loop.
    Control,
    /// A control task that runs before the others, because reads may wait for it. Its subtasks do not.
    Urgent,
    /// CPU-heavy work such as compaction. It gets idle time, and a limited share of a busy loop.
    Background,
}

/// Runs tasks. A simulation wraps each task so that it can pause or kill a node at any await point.
pub trait Executor: Send + Sync {
    #[track_caller]
    fn spawn(&self, class: TaskClass, future: BoxFuture<'static, ()>);

    /// Runs `job` outside the event loops. A simulation has none, and runs it at once.
    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        job();
    }

    fn report_backlog(&self) -> BacklogReport {
        BacklogReport::default()
    }

    fn get_statistics(&self) -> EventLoopStatistics {
        EventLoopStatistics::default()
    }
}

/// A reproducible [`Random`] for tests and simulation.
pub struct SeededRandom(Mutex<StdRng>);

impl SeededRandom {
    pub fn new(seed: u64) -> Self {
        Self(Mutex::new(StdRng::seed_from_u64(seed)))
    }
}

impl Random for SeededRandom {
    fn next_u64(&self) -> u64 {
        self.0.lock().next_u64()
    }
}

/// Wall-clock time that follows `tokio::time`, so that it advances with a paused runtime.
struct TokioClock(Instant);

impl Clock for TokioClock {
    fn get_unix_ms(&self) -> u64 {
        const START_UNIX_MS: u64 = 1_800_000_000_000;
        START_UNIX_MS + self.0.elapsed().as_millis() as u64
    }
}

struct CurrentRuntime;

impl Executor for CurrentRuntime {
    fn spawn(&self, _class: TaskClass, future: BoxFuture<'static, ()>) {
        tokio::spawn(future);
    }
}

/// The clock, random numbers and executor of one node.
#[derive(Clone)]
pub struct Env {
    clock: Arc<dyn Clock>,
    random: Arc<dyn Random>,
    executor: Arc<dyn Executor>,
}

impl Env {
    pub fn new(
        clock: Arc<dyn Clock>,
        random: Arc<dyn Random>,
        executor: Arc<dyn Executor>,
    ) -> Self {
        Self { clock, random, executor }
    }

    /// Uses the system's clock and random numbers with `executor`.
    pub fn with_executor(executor: Arc<dyn Executor>) -> Self {
        Self::new(Arc::new(SystemClock::new()), Arc::new(SystemRandom), executor)
    }

    /// Uses the system's clock and random numbers, and runs all tasks on the caller's runtime.
    pub fn for_current_runtime() -> Self {
        Self::with_executor(Arc::new(CurrentRuntime))
    }

    /// Uses seeded random numbers and a clock that follows `tokio::time`, on the caller's runtime.
    pub fn for_test(seed: u64) -> Self {
        let clock = Arc::new(TokioClock(Instant::now()));
        Self::new(clock, Arc::new(SeededRandom::new(seed)), Arc::new(CurrentRuntime))
    }

    pub fn get_unix_ms(&self) -> u64 {
        self.clock.get_unix_ms()
    }

    /// See [`Clock::get_boot_instant`].
    #[inline]
    pub fn get_boot_instant(&self) -> Instant {
        self.clock.get_boot_instant()
    }

    pub fn next_u64(&self) -> u64 {
        self.random.next_u64()
    }

    pub fn next_bytes<const LENGTH: usize>(&self) -> [u8; LENGTH] {
        let mut bytes = [0; LENGTH];
        for chunk in bytes.chunks_mut(8) {
            chunk.copy_from_slice(&self.next_u64().to_le_bytes()[..chunk.len()]);
        }
        bytes
    }

    /// Returns a uniformly random duration between half of `duration` and `duration`.
    pub fn apply_jitter(&self, duration: Duration) -> Duration {
        let fraction = (self.next_u64() >> 11) as f64 / (1u64 << 53) as f64;
        duration.mul_f64(0.5 + fraction / 2.0)
    }

    /// Reports that background work is behind, until the result is dropped.
    pub fn report_backlog(&self) -> BacklogReport {
        self.executor.report_backlog()
    }

    pub fn get_event_loop_statistics(&self) -> EventLoopStatistics {
        self.executor.get_statistics()
    }

    /// Starts a task, which is cancelled when the returned handle is dropped.
    #[track_caller]
    pub fn spawn<T: Send + 'static>(
        &self,
        class: TaskClass,
        future: impl Future<Output = T> + Send + 'static,
    ) -> Task<T> {
        let (task, driver) = Task::wrap(future);
        self.executor.spawn(class, driver.boxed());
        task
    }

    /// Runs `job`, which may take long without yielding, on another thread. The caller bounds the number
    /// of such jobs. Returns `None` if `job` panics or the process is ending.
    pub async fn run_blocking<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        self.executor.spawn_blocking(Box::new(move || drop(sender.send(job()))));
        receiver.await.ok()
    }

    /// Starts a task that runs to completion.
    #[track_caller]
    pub fn spawn_detached(
        &self,
        class: TaskClass,
        future: impl Future<Output = ()> + Send + 'static,
    ) {
        self.executor.spawn(class, future.boxed());
    }
}
