//! One event loop for each core, which runs client connections and, between their turns, all other
//! tasks of the node. See `journal/event-loops.md`.

mod backlog;
mod disk_wait;
mod run_queue;
mod scheduler;
mod socket_wait;
mod statistics;
mod turns;

use std::io;
use std::sync::Arc;
use std::time::Instant;

use futures::FutureExt;
use futures::future::{BoxFuture, LocalBoxFuture};
use tokio::runtime::{Builder, LocalOptions};
use tokio::sync::mpsc;
use tokio::task::spawn_local;

pub use self::backlog::BacklogReport;
pub use self::disk_wait::DiskReadGuard;
use self::scheduler::Scheduler;
pub use self::scheduler::{
    get_loop_task_time, record_loop_reads, run_loop_checkpoint, set_loop_checkpoint,
    spawn_beside_caller,
};
pub use self::socket_wait::{get_input_arrival_time, record_socket_receive};
pub use self::statistics::{ByClass, EventLoopStatistics};
pub use self::turns::READ_IDLE_TIME;
use crate::env::{Executor, TaskClass};
use crate::scheduling::{ThreadClass, set_thread_class};

type TaskFactory = Box<dyn FnOnce() -> LocalBoxFuture<'static, ()> + Send>;

/// The production [`Executor`]. Dropping it stops its threads.
pub struct EventLoops {
    scheduler: Arc<Scheduler>,
    factory_senders: Vec<mpsc::UnboundedSender<TaskFactory>>,
}

impl EventLoops {
    pub fn start(loop_count: usize) -> io::Result<Arc<Self>> {
        assert!(loop_count > 0, "loop_count is 0");
        let scheduler = Arc::new(Scheduler::new(loop_count));
        let factory_senders = (0..loop_count).map(|index| start_thread(scheduler.clone(), index));
        let factory_senders = factory_senders.collect::<io::Result<_>>()?;
        Ok(Arc::new(Self { scheduler, factory_senders }))
    }

    pub fn get_loop_count(&self) -> usize {
        self.factory_senders.len()
    }

    /// Starts a task that stays on loop `loop_index`, and has the priority of client connections.
    pub fn spawn_pinned<F: Future<Output = ()> + 'static>(
        &self,
        loop_index: usize,
        create_task: impl FnOnce() -> F + Send + 'static,
    ) {
        // The thread outlives this sender unless it panicked.
        let _ = self.factory_senders[loop_index].send(Box::new(|| create_task().boxed_local()));
    }
}

fn start_thread(
    scheduler: Arc<Scheduler>,
    loop_index: usize,
) -> io::Result<mpsc::UnboundedSender<TaskFactory>> {
    let (factory_sender, mut factories) = mpsc::unbounded_channel::<TaskFactory>();
    let (result_sender, result_receiver) = std::sync::mpsc::channel();
    std::thread::Builder::new().name(format!("tierkv-loop-{loop_index}")).spawn(move || {
        set_thread_class(ThreadClass::EventLoop);
        let mut builder = Builder::new_current_thread();
        builder.on_thread_park(|| socket_wait::record_poll_start(Instant::now()));
        builder.on_thread_unpark(|| socket_wait::record_poll_end(Instant::now()));
        match builder.thread_name("tierkv-io").enable_all().build_local(LocalOptions::default()) {
            Err(error) => drop(result_sender.send(Err(error))),
            Ok(runtime) => runtime.block_on(async {
                spawn_local(scheduler.attach_loop(loop_index));
                drop(result_sender.send(Ok(())));
                while let Some(create_task) = factories.recv().await {
                    spawn_local(create_task());
                }
            }),
        }
    })?;
    result_receiver.recv().map_err(io::Error::other)?.map(|()| factory_sender)
}

impl Executor for EventLoops {
    #[track_caller]
    fn spawn(&self, class: TaskClass, future: BoxFuture<'static, ()>) {
        self.scheduler.spawn(class, future);
    }

    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        tokio::task::spawn_blocking(job);
    }

    fn report_backlog(&self) -> BacklogReport {
        self.scheduler.report_backlog()
    }

    fn get_statistics(&self) -> EventLoopStatistics {
        self.scheduler.get_statistics()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::sync::atomic::{AtomicBool, Ordering};
    use std::time::Duration;

    use parking_lot::Mutex;
    use tokio::sync::oneshot;

    use super::*;
    use crate::{Env, yield_if_due};

    /// Each task ends only after the others have run, so starvation makes the test hang.
    #[tokio::test]
    async fn busy_tasks_of_all_classes_share_one_loop() {
        let loops = EventLoops::start(1).unwrap();
        let env = Env::with_executor(loops.clone());
        let flags: Arc<[AtomicBool; 3]> = Arc::default();
        let create_task = |index: usize| {
            let flags = flags.clone();
            async move {
                for _ in 0..100_000 {
                    yield_if_due(1024).await;
                }
                flags[index].store(true, Ordering::SeqCst);
                while !flags.iter().all(|flag| flag.load(Ordering::SeqCst)) {
                    yield_if_due(1024).await;
                }
            }
        };
        let (connection, (sender, receiver)) = (create_task(0), oneshot::channel());
        loops.spawn_pinned(0, || connection.map(|()| sender.send(()).unwrap()));
        let control = env.spawn(TaskClass::Control, create_task(1));
        env.spawn(TaskClass::Background, create_task(2)).await;
        control.await;
        receiver.await.unwrap();
        let busy_seconds = env.get_event_loop_statistics().task_seconds_total_by_class;
        assert!(busy_seconds.control > 0.0 && busy_seconds.background > 0.0);
    }

    #[tokio::test]
    async fn loop_task_time_includes_control_and_background_slices() {
        const TASK_DURATION: Duration = Duration::from_millis(5);
        let env = Env::with_executor(EventLoops::start(1).unwrap());
        let read_task_time = || env.spawn(TaskClass::Control, async { get_loop_task_time() });
        for class in [TaskClass::Control, TaskClass::Background] {
            let initial_time = read_task_time().await;
            env.spawn(class, async { std::thread::sleep(TASK_DURATION) }).await;
            assert!(read_task_time().await >= initial_time + TASK_DURATION);
        }
    }

    #[tokio::test]
    async fn subtasks_of_a_background_task_spread_over_all_loops() {
        let env = Env::with_executor(EventLoops::start(3).unwrap());
        let thread_ids = Arc::new(Mutex::new(HashSet::new()));
        let parent_env = env.clone();
        let parent = async move {
            let subtasks = [(); 3].map(|()| {
                let thread_ids = thread_ids.clone();
                parent_env.spawn(TaskClass::Current, async move {
                    while thread_ids.lock().len() < 3 {
                        thread_ids.lock().insert(std::thread::current().id());
                        yield_if_due(1024).await;
                    }
                })
            });
            futures::future::join_all(subtasks).await.len()
        };
        assert_eq!(env.spawn(TaskClass::Background, parent).await, 3);
    }
}
