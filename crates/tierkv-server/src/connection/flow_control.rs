//! Decides whether a connection's next write starts now, and otherwise why it waits.
//!
//! Under overload a connection keeps a small window of unacknowledged writes. So it gets replies with
//! every commit, which renews the deadline of the input that TCP flow control holds back (A3).

use std::sync::Arc;
use std::task::Context;
use std::time::Duration;

use parking_lot::Mutex;
use serde::Serialize;
use tierkv_engine::Backlog;
use tierkv_store::Method;
use tokio::time::Instant;

use super::request_batch::RequestBatch;
use super::throughput_window::ThroughputWindow;
use super::write_scheduler::WriteTurn;
use crate::server::Server;
use crate::worker::Worker;

/// The unacknowledged requests that a connection may have until the write queue is nearly full.
const CONNECTION_WINDOW_BYTES: usize = 32 * 1024;
/// The same once a write has waited for a quarter of `write_timeout`. It exceeds the input whose
/// deadline no reply renews.
const LATE_CONNECTION_WINDOW_BYTES: usize = 128 * 1024;
/// The unacknowledged requests that a worker may always have.
const MIN_COMMIT_WINDOW_BYTES: usize = 16 << 20;
const COMMIT_DELAY_DIVISOR: u32 = 5;
/// Above this share of the write queue, only late writes start. Above the second, none does.
const MAX_QUEUE_SHARE: f64 = 0.75;
const MAX_LATE_QUEUE_SHARE: f64 = 0.875;
const QUEUE_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// Shared state is read and updated at this granularity.
const UPDATE_BYTES: usize = 16 * 1024;

/// Why a write waits. These are the labels of `write_delays_total`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum WriteDelay {
    /// Other work of the thread runs first.
    TimeSlice,
    /// The unacknowledged writes exceed what the store has recently committed in a short time.
    Commits,
    WriteQueue,
    Flush,
    Compaction,
}

impl WriteDelay {
    pub(crate) const ALL: [Self; 5] =
        [Self::TimeSlice, Self::Commits, Self::WriteQueue, Self::Flush, Self::Compaction];
}

/// Returns until when writes may be slowed. In an outage no commit frees memory or ends a backlog, so
/// the write queue decides at once.
pub(super) fn get_delay_end_time(server: &Server, now: Instant) -> Instant {
    let unanswered_since = server.engine.get_store().get_unanswered_since(Method::Put);
    unanswered_since.unwrap_or(now) + server.config.write_timeout.get() / 3
}

/// Limits a worker's unacknowledged writes to those that commit in a fifth of `write_timeout`.
pub(crate) fn create_commit_window(write_timeout: Duration) -> Mutex<ThroughputWindow> {
    Mutex::new(ThroughputWindow::new(
        write_timeout / COMMIT_DELAY_DIVISOR,
        MIN_COMMIT_WINDOW_BYTES,
        Instant::now(),
    ))
}

pub(super) struct FlowControl {
    worker: Arc<Worker>,
    turn: WriteTurn,
    /// This connection's part of the worker's commit window.
    reported_bytes: usize,
    /// Below this size of the unacknowledged requests, the current batch needs no further check.
    allowed_bytes: usize,
    /// The next write has waited for a quarter of `write_timeout`.
    is_late: bool,
    delay: Option<WriteDelay>,
    resume_time: Option<Instant>,
}

impl FlowControl {
    pub fn new(worker: Arc<Worker>) -> Self {
        let turn = WriteTurn::new(&worker.write_scheduler);
        Self {
            worker,
            turn,
            reported_bytes: 0,
            allowed_bytes: 0,
            is_late: false,
            delay: None,
            resume_time: None,
        }
    }

    /// `is_caught_up` states that no input was left over from the previous batch.
    #[inline]
    pub fn begin_batch(&mut self, start_time: Instant, is_caught_up: bool) {
        (self.allowed_bytes, self.resume_time) = (0, None);
        self.turn.begin_batch(start_time, is_caught_up);
    }

    /// Returns whether a write of `request_bytes` may start. If not, try again after the task is woken,
    /// after a reply, and at [`Self::get_resume_time`].
    #[inline]
    pub fn try_start_write(
        &mut self,
        context: &Context<'_>,
        batch: &RequestBatch,
        request_bytes: usize,
        unacknowledged_bytes: usize,
    ) -> bool {
        let mut delay = None;
        if unacknowledged_bytes >= self.allowed_bytes {
            self.is_late = batch.is_late();
            delay = self.find_overload(batch, unacknowledged_bytes);
            self.allowed_bytes = unacknowledged_bytes + UPDATE_BYTES;
            // Behind timed-out writes, a slowed pipeline would fall further behind until they are committed.
            if delay.is_some() && self.is_draining(batch.start_time) {
                batch.refuse_writes();
                (delay, self.allowed_bytes, self.resume_time) = (None, 0, None);
            }
        }
        if delay.is_none() && !self.turn.try_start_write(context, request_bytes, self.is_late) {
            delay = Some(WriteDelay::TimeSlice);
        }
        if std::mem::replace(&mut self.delay, delay) != delay
            && let Some(cause) = delay
        {
            let counters = &mut self.worker.metrics.lock().counters;
            *counters.write_delays_total_by_cause.entry(cause).or_default() += 1;
        }
        delay.is_none()
    }

    /// Returns whether a write may exceed its connection's share of the client buffers. In an outage no
    /// reply frees that share, so the write would expire although the write queue has room.
    #[cold]
    pub fn try_exceed_share(&mut self, batch: &RequestBatch) -> bool {
        if !batch.is_late() {
            self.resume_time = Some(batch.get_late_time());
        }
        batch.is_late() && !self.worker.server.is_client_memory_scarce()
    }

    fn is_draining(&self, now: Instant) -> bool {
        let server = &self.worker.server;
        let progress_time = server.engine.get_drain_progress_time();
        progress_time.is_some_and(|time| now < time + server.config.write_timeout.get())
    }

    fn find_overload(
        &mut self,
        batch: &RequestBatch,
        unacknowledged_bytes: usize,
    ) -> Option<WriteDelay> {
        let queue_share = self.worker.server.engine.get_write_queue_share();
        if unacknowledged_bytes < CONNECTION_WINDOW_BYTES && queue_share <= MAX_QUEUE_SHARE {
            return None;
        }
        self.report_unacknowledged_bytes(unacknowledged_bytes);
        let (server, now) = (&self.worker.server, batch.start_time);
        let write_timeout = server.config.write_timeout.get();
        // Only a failing store delays a write this long. The write queue then takes or refuses it.
        let resume_time = batch.arrival.time + write_timeout * 2 / 3;
        let is_late = self.is_late;
        let resume_time = resume_time.min(get_delay_end_time(server, now));
        if now >= resume_time {
            return None;
        } else if queue_share > if is_late { MAX_LATE_QUEUE_SHARE } else { MAX_QUEUE_SHARE } {
            self.resume_time = Some(resume_time.min(now + QUEUE_POLL_INTERVAL));
            return Some(WriteDelay::WriteQueue);
        } else if is_late && unacknowledged_bytes < LATE_CONNECTION_WINDOW_BYTES {
            return None;
        }
        let delay = match server.engine.find_backlog() {
            Some(Backlog::WriteQueue) => WriteDelay::WriteQueue,
            Some(Backlog::Flush) => WriteDelay::Flush,
            Some(Backlog::Compaction) => WriteDelay::Compaction,
            None => self.worker.commit_window.lock().is_full(now).then_some(WriteDelay::Commits)?,
        };
        self.resume_time = Some(resume_time);
        Some(delay)
    }

    #[inline]
    pub fn get_resume_time(&self) -> Option<Instant> {
        self.resume_time
    }

    /// Call it after each increase and each decrease.
    #[inline]
    pub fn report_unacknowledged_bytes(&mut self, byte_count: usize) {
        let byte_count = byte_count - byte_count % UPDATE_BYTES;
        let previous_count = std::mem::replace(&mut self.reported_bytes, byte_count);
        if byte_count > previous_count {
            self.worker.commit_window.lock().record_start(byte_count - previous_count);
        } else if byte_count < previous_count {
            let mut window = self.worker.commit_window.lock();
            window.set_target_delay(
                self.worker.server.config.write_timeout.get() / COMMIT_DELAY_DIVISOR,
            );
            window.record_completion(previous_count - byte_count, Instant::now());
        }
    }
}

impl Drop for FlowControl {
    fn drop(&mut self) {
        self.report_unacknowledged_bytes(0);
    }
}
