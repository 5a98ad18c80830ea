//! The properties that consecutive requests of one connection share.

use std::cell::OnceCell;

use tierkv_engine::{Admission, Engine};
use tokio::time::Instant;

use super::arrivals::Arrival;
use super::backlog::Backlog;
use crate::config::ServerConfig;

/// Requests that arrived together and start together.
pub(crate) struct RequestBatch {
    pub start_time: Instant,
    pub arrival: Arrival,
    /// By this time a write is refused, is acknowledged or gets `INDETERMINATE`.
    pub deadline: Instant,
    /// The wait before `start_time`, which shortens loads and the wait for an owner.
    pub backlog: Backlog,
    admission: OnceCell<Admission>,
}

impl RequestBatch {
    #[inline]
    pub(super) fn new(
        config: &ServerConfig,
        start_time: Instant,
        arrival: Arrival,
        backlog: Backlog,
    ) -> Self {
        let deadline = arrival.time + config.write_timeout;
        Self { start_time, arrival, deadline, backlog, admission: OnceCell::new() }
    }

    /// The first write decides, so that reads do not touch the write queue's shared counter.
    #[inline]
    pub fn get_admission(&self, engine: &Engine) -> Admission {
        *self.admission.get_or_init(|| engine.decide_admission())
    }
}
