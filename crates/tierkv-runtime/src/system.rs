//! The production clock, random numbers and executor.

use std::time::{SystemTime, UNIX_EPOCH};

use futures::future::BoxFuture;
use rand::RngCore;
use tokio::runtime::{Builder, Handle, Runtime};

use crate::env::{Clock, Executor, Random, TaskClass};
use crate::scheduling::{ThreadClass, set_thread_class};

pub(crate) struct SystemClock;

impl Clock for SystemClock {
    fn get_unix_ms(&self) -> u64 {
        SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |time| time.as_millis() as u64)
    }
}

pub(crate) struct SystemRandom;

impl Random for SystemRandom {
    fn next_u64(&self) -> u64 {
        rand::rng().next_u64()
    }
}

/// Runs control tasks on a given runtime, and background tasks on its own low-priority threads.
pub struct SystemExecutor {
    control: Handle,
    background: Option<Runtime>,
}

impl SystemExecutor {
    pub fn new(control: Handle, background_thread_count: usize) -> std::io::Result<Self> {
        let background = Builder::new_multi_thread()
            .worker_threads(background_thread_count)
            .thread_name("tierkv-compact")
            .on_thread_start(|| set_thread_class(ThreadClass::Background))
            .enable_all()
            .build()?;
        Ok(Self { control, background: Some(background) })
    }
}

impl Executor for SystemExecutor {
    fn spawn(&self, class: TaskClass, future: BoxFuture<'static, ()>) {
        match (class, &self.background) {
            (TaskClass::Current, _) => tokio::spawn(future),
            (TaskClass::Background, Some(background)) => background.spawn(future),
            _ => self.control.spawn(future),
        };
    }
}

impl Drop for SystemExecutor {
    fn drop(&mut self) {
        // The last reference can be dropped inside a task, where a blocking shutdown panics.
        if let Some(background) = self.background.take() {
            background.shutdown_background();
        }
    }
}
