//! Bounds the reads that the forwarding ports of a thread start in one iteration of its event loop.
//!
//! Under overload, fetches then wait in order and unparsed, and the started ones finish while their state
//! is in the CPU's caches. The bound does not depend on any owner. See `journal/endpoint-speed.md`.

use std::sync::Arc;
use std::task::Context;

use futures::FutureExt;
use futures::future::{BoxFuture, poll_immediate};
use tierkv_runtime::{Env, Task, TaskClass};
use tokio::sync::{Notify, Semaphore};

/// The work of a step is measured by the connection's input, up to the size of about one step.
const MAX_STEP_BYTES: usize = 16 * 1024;
const STEP_OVERHEAD_BYTES: usize = 512;
/// A link moves more than these reads and their replies in one iteration, so no queue builds up on it.
const BYTES_PER_ITERATION: usize = 64 * 1024;
/// The budget is refilled from this level on, so that below saturation no fetch waits for it.
const REFILL_BYTES: usize = BYTES_PER_ITERATION / 2;

struct Budget {
    bytes: Semaphore,
    needs_refill: Notify,
}

pub(crate) struct ReadScheduler {
    budget: Arc<Budget>,
    _task: Task<()>,
}

impl ReadScheduler {
    /// Schedules the reads of the calling thread.
    pub fn start(env: &Env) -> Self {
        let budget = Arc::new(Budget {
            bytes: Semaphore::new(BYTES_PER_ITERATION),
            needs_refill: Notify::new(),
        });
        Self { _task: env.spawn(TaskClass::Current, refill_budget(budget.clone())), budget }
    }
}

async fn refill_budget(budget: Arc<Budget>) {
    loop {
        budget.needs_refill.notified().await;
        while budget.bytes.available_permits() <= REFILL_BYTES {
            tokio::task::yield_now().await;
            budget.bytes.add_permits(BYTES_PER_ITERATION - budget.bytes.available_permits());
        }
    }
}

/// One connection's position in the queue of its worker's [`ReadScheduler`].
#[derive(Default)]
pub(super) struct ReadTurn(Option<BoxFuture<'static, ()>>);

impl ReadTurn {
    /// Returns whether a step may start its reads. If not, the task is woken when it may.
    #[inline]
    pub fn try_start_reads(
        &mut self,
        context: &Context<'_>,
        scheduler: &ReadScheduler,
        input_bytes: usize,
    ) -> bool {
        let byte_count = (STEP_OVERHEAD_BYTES + input_bytes.min(MAX_STEP_BYTES)) as u32;
        if self.0.is_none()
            && let Ok(permit) = scheduler.budget.bytes.try_acquire_many(byte_count)
        {
            permit.forget();
            if scheduler.budget.bytes.available_permits() <= REFILL_BYTES {
                scheduler.budget.needs_refill.notify_one();
            }
            return true;
        }
        let budget = scheduler.budget.clone();
        self.0.get_or_insert_with(|| {
            Box::pin(async move {
                let mut acquisition = std::pin::pin!(budget.bytes.acquire_many(byte_count));
                // The first poll takes the remaining bytes, so it precedes the notification.
                let permit = match poll_immediate(&mut acquisition).await {
                    Some(permit) => permit,
                    None => {
                        budget.needs_refill.notify_one();
                        acquisition.await
                    }
                };
                permit.expect("the semaphore is never closed").forget();
            })
        });
        let context = &mut Context::from_waker(context.waker());
        self.0.take_if(|wait| wait.poll_unpin(context).is_ready()).is_some()
    }
}
