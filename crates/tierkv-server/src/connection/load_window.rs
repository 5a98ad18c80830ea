//! Limits the writes that wait for a row from the SSD or the store.
//!
//! The connections with such writes divide the node's limit equally, and their further writes wait in
//! the socket. So a backfill of cold rows is slowed before its loads can time out, and leaves CPU time
//! to fetches. See `journal/cold-writes.md`.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use super::request_batch::RequestBatch;

/// At the latency of S3, this many concurrent GETs take about half of a core.
const LOAD_COUNT_PER_WORKER: usize = 128;
const MAX_LOAD_COUNT: usize = 512;
/// A window grows by this factor for a write that has used a quarter of `write_timeout`.
const LATE_WINDOW_FACTOR: usize = 4;

/// The state of one node.
#[derive(Default)]
pub(crate) struct LoadLimit {
    worker_count: AtomicUsize,
    active_window_count: AtomicUsize,
}

impl LoadLimit {
    pub fn add_worker(&self) {
        self.worker_count.fetch_add(1, Relaxed);
    }
}

/// The share of one connection or forwarded message. It holds the limit while it has loads.
#[derive(Default)]
pub(super) struct LoadWindow(Option<Arc<LoadLimit>>);

impl LoadWindow {
    /// Returns whether a write of `batch` may start while `load_count` earlier ones wait for rows.
    #[inline]
    pub fn has_room(
        &mut self,
        limit: &Arc<LoadLimit>,
        batch: &RequestBatch,
        load_count: usize,
    ) -> bool {
        if load_count == 0 {
            return true;
        }
        self.0.get_or_insert_with(|| {
            limit.active_window_count.fetch_add(1, Relaxed);
            limit.clone()
        });
        let node_count =
            MAX_LOAD_COUNT.min(LOAD_COUNT_PER_WORKER * limit.worker_count.load(Relaxed));
        let factor = if batch.is_late() { LATE_WINDOW_FACTOR } else { 1 };
        load_count < factor * node_count.div_ceil(limit.active_window_count.load(Relaxed))
    }

    /// Call it after loads may have ended.
    #[inline]
    pub fn record_load_count(&mut self, load_count: usize) {
        if let Some(limit) = self.0.take_if(|_| load_count == 0) {
            limit.active_window_count.fetch_sub(1, Relaxed);
        }
    }
}

impl Drop for LoadWindow {
    fn drop(&mut self) {
        self.record_load_count(0);
    }
}
