//! Reports backlogs to the server, which slows writers before commits stall or writes are refused.

use std::sync::Arc;

use tierkv_runtime::BacklogReport;
use tierkv_store::Method;
use tokio::time::Instant;

use crate::engine::Engine;

/// Work that has fallen behind the writers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Backlog {
    /// Unpublished writes occupy more than half of the write queue's memory.
    WriteQueue,
    Flush,
    Compaction,
}

const BACKLOGS: [Backlog; 3] = [Backlog::WriteQueue, Backlog::Flush, Backlog::Compaction];

/// Slows the node's writers, and gives background tasks more time, until it is dropped.
#[must_use = "writers are slowed only while the token exists"]
pub struct BackpressureToken {
    _reference: Arc<()>,
    _report: BacklogReport,
}

/// One reference count for each [`Backlog`].
#[derive(Default)]
pub(crate) struct Backpressure([Arc<()>; BACKLOGS.len()]);

impl Engine {
    /// Hold the token while `backlog` exceeds its soft limit.
    pub fn slow_writers(&self, backlog: Backlog) -> BackpressureToken {
        BackpressureToken {
            _reference: self.backpressure.0[backlog as usize].clone(),
            _report: self.env.report_backlog(),
        }
    }

    /// Returns the memory of the write queue. Unflushed rows beyond their own limit count too, because
    /// each of hundreds of namespaces may add one batch to a full pool.
    #[inline]
    pub(crate) fn get_queued_bytes(&self) -> usize {
        let unflushed = &self.memtable_memory;
        self.queue_memory.get_used_bytes()
            + unflushed.get_used_bytes().saturating_sub(unflushed.get_limit_bytes())
    }

    /// Returns the used fraction of the write queue's memory.
    #[inline]
    pub fn get_write_queue_share(&self) -> f64 {
        self.get_queued_bytes() as f64 / self.queue_memory.get_limit_bytes() as f64
    }

    /// While the node commits a backlog of timed-out writes, returns the time of the last such commit.
    pub fn get_drain_progress_time(&self) -> Option<Instant> {
        let write_timeout = self.config.write_timeout.as_ref()?.get();
        let unanswered_since = self.store.get_unanswered_since(Method::Put);
        self.drain.get_progress_time(write_timeout, unanswered_since, Instant::now())
    }

    /// Returns whether a planned move must wait, because the node is committing the backlog of an outage
    /// or is about to. That ends after two minutes.
    pub fn try_postpone_move(&self) -> bool {
        let Some(write_timeout) = &self.config.write_timeout else { return false };
        self.list_namespaces().iter().any(|namespace| namespace.writer.has_timed_out_write())
            && self.drain.try_postpone_move(write_timeout.get(), Instant::now())
    }

    pub fn find_backlog(&self) -> Option<Backlog> {
        if self.get_write_queue_share() > 0.5 {
            return Some(Backlog::WriteQueue);
        }
        let has_token =
            |backlog: &Backlog| Arc::strong_count(&self.backpressure.0[*backlog as usize]) > 1;
        BACKLOGS.into_iter().find(has_token)
    }
}
