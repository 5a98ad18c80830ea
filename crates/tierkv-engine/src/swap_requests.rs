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
}

impl SwapRequests {
    pub fn new() -> Self {
        Self {
            changes: Mutex::new(Some(Vec::new())),
            barrier_count: 0.into(),
            clock_request_ms: 0.into(),
            pause_end: Mutex::new(Instant::now()),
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

    pub fn get_pause_end(&self) -> Instant {
        *self.pause_end.lock()
    }

    pub fn set_pause_end(&self, time: Instant) {
        *self.pause_end.lock() = time;
    }
}
