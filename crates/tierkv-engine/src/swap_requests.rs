//! What the other tasks of a namespace ask of its commit task.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::commit::ChangeRequest;

const MIN_CLOCK_REQUEST_INTERVAL_MS: u64 = 1000;

pub(crate) struct SwapRequests {
    /// `None` once the namespace is fenced. Each requester waits for its change, which bounds the length.
    changes: Mutex<Option<Vec<ChangeRequest>>>,
    barrier_count: AtomicU64,
    /// The time of the last [`Self::add_clock_barrier`] that took effect.
    clock_request_ms: AtomicU64,
    /// No swap starts before this time.
    pause_end: Mutex<Instant>,
    /// The pause applies only once this many barriers are published.
    pause_barrier_count: AtomicU64,
}

impl SwapRequests {
    pub fn new() -> Self {
        Self {
            changes: Mutex::new(Some(Vec::new())),
            barrier_count: 0.into(),
            clock_request_ms: 0.into(),
            pause_end: Mutex::new(Instant::now()),
            pause_barrier_count: 0.into(),
        }
    }

    /// Requests a swap, and returns the number of such requests so far.
    pub fn add_barrier(&self) -> u64 {
        self.barrier_count.fetch_add(1, SeqCst) + 1
    }

    /// Like [`Self::add_barrier`], but at most once a second.
    pub fn add_clock_barrier(&self, now_ms: u64) -> Option<u64> {
        let update =
            |last_ms| (now_ms >= last_ms + MIN_CLOCK_REQUEST_INTERVAL_MS).then_some(now_ms);
        self.clock_request_ms
            .fetch_update(Relaxed, Relaxed, update)
            .ok()
            .map(|_| self.add_barrier())
    }

    pub fn get_barrier_count(&self) -> u64 {
        self.barrier_count.load(SeqCst)
    }

    pub fn add_change(&self, request: ChangeRequest) {
        if let Some(changes) = &mut *self.changes.lock() {
            changes.push(request);
        }
    }

    pub fn has_changes(&self) -> bool {
        self.changes.lock().as_ref().is_some_and(|changes| !changes.is_empty())
    }

    pub fn take_changes(&self) -> Vec<ChangeRequest> {
        self.changes.lock().as_mut().map(std::mem::take).unwrap_or_default()
    }

    /// Drops all present and later changes, whose upload scopes refer to the namespace.
    pub fn close(&self) {
        let _changes = self.changes.lock().take();
    }

    /// Requests a swap, after which none starts before `pause_end`. Returns as [`Self::add_barrier`] does.
    pub fn add_barrier_before_pause(&self, pause_end: Instant) -> u64 {
        let mut current_pause_end = self.pause_end.lock();
        let barrier_count = self.add_barrier();
        self.pause_barrier_count.store(barrier_count, SeqCst);
        *current_pause_end = pause_end;
        barrier_count
    }

    pub fn get_pause_end(&self, published_barrier_count: u64) -> Option<Instant> {
        let pause_end = self.pause_end.lock();
        (published_barrier_count >= self.pause_barrier_count.load(SeqCst)).then_some(*pause_end)
    }

    pub fn extend_pause(&self, time: Instant) {
        let mut pause_end = self.pause_end.lock();
        *pause_end = time.max(*pause_end);
    }

    pub fn set_pause_end(&self, time: Instant) {
        *self.pause_end.lock() = time;
    }
}
