//! Time slices, and the yield point that ends them.
//!
//! Commits, flushes and compaction share their threads with client connections, so every loop that
//! can run for more than about 50 µs calls [`yield_if_due`].

use std::cell::Cell;
use std::task::Poll;
use std::time::Instant;

/// The work that each call counts in addition to its bytes.
const CALL_COST_BYTES: usize = 128;
/// The work between two reads of the clock.
const CLOCK_INTERVAL_BYTES: usize = 4 << 10;
/// The work between two yields of a task that runs outside [`run_slice`].
const DEFAULT_SLICE_BYTES: usize = 128 << 10;

/// When a slice ends.
#[derive(Clone, Copy, Debug)]
pub enum SliceBudget {
    Deadline(Instant),
    /// After this much reported work. It is deterministic, for the simulation.
    Bytes(usize),
}

thread_local! {
    static BUDGET: Cell<Option<SliceBudget>> = const { Cell::new(None) };
    /// The work until `BUDGET` is checked again.
    static REMAINING_BYTES: Cell<usize> = const { Cell::new(DEFAULT_SLICE_BYTES) };
}

/// Calls `poll_task`, whose yield points suspend it once `budget` is spent. The task wakes itself
/// at once, so the caller must let other work run before it polls the task again.
pub fn run_slice<T>(budget: SliceBudget, poll_task: impl FnOnce() -> T) -> T {
    let outer_budget = BUDGET.replace(Some(budget));
    let outer_bytes = REMAINING_BYTES.replace(match budget {
        SliceBudget::Deadline(_) => CLOCK_INTERVAL_BYTES,
        SliceBudget::Bytes(byte_count) => byte_count,
    });
    let output = poll_task();
    BUDGET.set(outer_budget);
    REMAINING_BYTES.set(outer_bytes);
    output
}

/// Records work on `processed_bytes` bytes, and returns whether the task should yield. Use it to
/// leave a loop that holds a lock or a guard, and then call [`yield_slice`].
#[inline]
pub fn consume_slice(processed_bytes: usize) -> bool {
    let cost_bytes = processed_bytes.saturating_add(CALL_COST_BYTES);
    let remaining_bytes = REMAINING_BYTES.get().saturating_sub(cost_bytes);
    REMAINING_BYTES.set(remaining_bytes);
    remaining_bytes == 0 && is_budget_spent()
}

fn is_budget_spent() -> bool {
    let (is_spent, remaining_bytes) = match BUDGET.get() {
        Some(SliceBudget::Deadline(deadline)) if Instant::now() < deadline => {
            (false, CLOCK_INTERVAL_BYTES)
        }
        Some(_) => (true, 0),
        None => (true, DEFAULT_SLICE_BYTES),
    };
    REMAINING_BYTES.set(remaining_bytes);
    is_spent
}

/// Suspends the task until its next slice.
pub async fn yield_slice() {
    if BUDGET.get().is_none() {
        return tokio::task::yield_now().await;
    }
    requeue_task().await;
}

/// Moves the task to the end of its executor's queue.
pub(crate) async fn requeue_task() {
    let mut has_yielded = false;
    std::future::poll_fn(|context| {
        if std::mem::replace(&mut has_yielded, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}

/// Records work on `processed_bytes` bytes, and yields if the slice is over. It costs a few
/// nanoseconds, so call it for each record.
#[inline]
pub async fn yield_if_due(processed_bytes: usize) {
    if consume_slice(processed_bytes) {
        yield_slice().await;
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::FutureExt;

    use super::*;

    fn count_slices(budget: SliceBudget) -> usize {
        let mut task = Box::pin(async {
            for _ in 0..100 {
                yield_if_due(CLOCK_INTERVAL_BYTES - CALL_COST_BYTES).await;
            }
        });
        (1..1000).find(|_| run_slice(budget, || (&mut task).now_or_never()).is_some()).unwrap()
    }

    #[test]
    fn task_yields_only_when_its_budget_is_spent() {
        assert_eq!(count_slices(SliceBudget::Bytes(10 * CLOCK_INTERVAL_BYTES)), 11);
        assert_eq!(count_slices(SliceBudget::Deadline(Instant::now())), 101);
        let deadline = Instant::now() + Duration::from_secs(3600);
        assert_eq!(count_slices(SliceBudget::Deadline(deadline)), 1);
    }
}
