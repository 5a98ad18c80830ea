//! The properties that consecutive requests of one connection share.

use std::cell::{Cell, OnceCell};

use tierkv_cluster::RoundTicket;
use tierkv_engine::{Admission, Engine, TimeBounds};
use tokio::time::Instant;

use super::arrivals::Arrival;
use super::backlog::Backlog;
use super::write_gate::WriteTiming;
use crate::config::ServerConfig;
use crate::server::Server;

/// Requests that arrived together and start together.
pub(crate) struct RequestBatch {
    pub start_time: Instant,
    pub arrival: Arrival,
    /// A write that has not started by this time is refused.
    pub deadline: Instant,
    /// A started write gets `INDETERMINATE` at this time. However long it waited, it has time to commit.
    pub commit_deadline: Instant,
    /// The wait before `start_time`, which shortens loads and the wait for an owner.
    pub backlog: Backlog,
    pub ticket: RoundTicket,
    admission: Cell<Option<Admission>>,
    time: OnceCell<TimeBounds>,
    write_timing: OnceCell<WriteTiming>,
}

impl RequestBatch {
    #[inline]
    pub(super) fn new(
        config: &ServerConfig,
        start_time: Instant,
        arrival: Arrival,
        backlog: Backlog,
        ticket: RoundTicket,
    ) -> Self {
        let write_timeout = config.write_timeout.get();
        let deadline = arrival.time + write_timeout;
        let commit_deadline = deadline.max(start_time + write_timeout / 3);
        let (admission, time, write_timing) = Default::default();
        Self {
            start_time,
            arrival,
            deadline,
            commit_deadline,
            backlog,
            ticket,
            admission,
            time,
            write_timing,
        }
    }

    /// Returns when a read fails that waits for a commit. It outlasts the `commit_deadline` of its
    /// connection's earlier writes only by the time that a late write would get.
    #[inline]
    pub fn get_queued_read_deadline(&self, commit_deadline: Option<Instant>) -> Instant {
        let write_timeout = self.deadline - self.arrival.time;
        let (min_time, max_time) =
            (self.start_time + write_timeout / 3, self.start_time + write_timeout);
        commit_deadline.map_or(max_time, |deadline| deadline.clamp(min_time, max_time))
    }

    /// Returns when its first request arrived. Unlike `arrival`, no reply renews it (F7).
    #[inline]
    pub fn get_input_time(&self) -> Instant {
        self.backlog.input_time.unwrap_or(self.start_time)
    }

    /// Returns whether its writes have waited for a quarter of `write_timeout`.
    #[inline]
    pub fn is_late(&self) -> bool {
        self.start_time >= self.get_late_time()
    }

    #[inline]
    pub fn get_late_time(&self) -> Instant {
        self.arrival.time + (self.deadline - self.arrival.time) / 4
    }

    /// Returns one reading of the validated time for all requests.
    #[inline]
    pub fn get_time(&self, engine: &Engine) -> TimeBounds {
        *self.time.get_or_init(|| engine.get_time_source().get_time())
    }

    #[inline]
    pub(super) fn get_write_timing(&self, server: &Server) -> &WriteTiming {
        self.write_timing.get_or_init(|| WriteTiming::new(server, self))
    }

    /// The first write decides, so that reads do not touch the write queue's shared counter.
    #[inline]
    pub fn get_admission(&self, engine: &Engine) -> Admission {
        let admission = self.admission.get().unwrap_or_else(|| engine.decide_admission());
        self.admission.set(Some(admission));
        admission
    }

    /// Treats the remaining writes as if the queue were full.
    pub(super) fn refuse_writes(&self) {
        self.admission.set(Some(Admission::Refused));
    }
}
