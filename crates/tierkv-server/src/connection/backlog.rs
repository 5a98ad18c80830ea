//! The time for which requests have waited to start, which counts against `read_timeout`.
//!
//! The arrival time of a request that waits in the socket is unknown, so this tracks the backlog as
//! a whole: from the first stall until the socket is empty.

use std::time::Duration;

use tokio::time::Instant;

use super::ReplyQueue;
use crate::server::Server;

/// A pipeline that has run for this long since its last hold gets whole timeouts again.
const HOLD_RETENTION: Duration = Duration::from_secs(2);

/// A failed load sheds the backlog for this many times `read_timeout`.
const SHEDDING_FACTOR: u32 = 2;

/// Returns whether a read that was overdue at `time` may have been shed, and so must not prolong the shedding.
fn is_shed_read(time: Instant, read_timeout: Duration, last_load_failure: Option<Instant>) -> bool {
    last_load_failure.is_some_and(|failure_time| {
        time < failure_time + SHEDDING_FACTOR * read_timeout + read_timeout / 10
    })
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Backlog {
    pub(super) start_time: Option<Instant>,
    /// When the first request that has not started was complete, at the earliest.
    pub(super) input_time: Option<Instant>,
    /// Since when the first request waits for an owner or for the SSD.
    held_since: Option<Instant>,
    held_duration: Duration,
    hold_end_time: Option<Instant>,
    pub(super) is_store_overloaded: bool,
    /// The deadline that the backlog of an entry node imposes on a forwarded read.
    pub(super) forwarded_deadline: Option<Instant>,
}

impl Backlog {
    pub(super) fn record_stall(&mut self, now: Instant, is_held: bool) {
        self.start_time.get_or_insert(now);
        self.held_since = is_held.then_some(now);
    }

    /// Call it before each batch of commands.
    #[inline]
    pub(super) fn begin_step(&mut self, server: &Server, replies: &mut ReplyQueue, now: Instant) {
        if let Some(time) = replies.last_overdue_time.take()
            && !is_shed_read(time, server.config.read_timeout.get(), replies.last_load_failure)
        {
            replies.last_load_failure = Some(time);
        }
        self.record_resumption(now);
        self.is_store_overloaded = self.start_time.is_some()
            && replies.get_running_cost().read_count > 0
            && server.engine.get_store().is_overloaded();
    }

    #[inline]
    fn record_resumption(&mut self, now: Instant) {
        if let Some(held_since) = self.held_since.take() {
            self.held_duration += now - held_since;
            self.hold_end_time = Some(now);
        } else if self.hold_end_time.take_if(|time| now > *time + HOLD_RETENTION).is_some() {
            self.held_duration = Duration::ZERO;
        }
    }

    /// Returns the deadline of a load that starts now, if waiting has shortened it.
    ///
    /// While loads succeed, only `held_duration` counts, so that a pipeline of any length can
    /// finish. While the store is overloaded, all waiting counts, but a load keeps a fifth of the
    /// timeout. Once loads fail, they keep nothing, which sheds the backlog.
    pub fn get_load_deadline(
        &self,
        read_timeout: Duration,
        last_load_failure: Option<Instant>,
    ) -> Option<Instant> {
        if self.forwarded_deadline.is_some() {
            return self.forwarded_deadline;
        }
        let (start_time, now) = (self.start_time?, Instant::now());
        if last_load_failure.is_some_and(|time| now < time + SHEDDING_FACTOR * read_timeout) {
            return Some(start_time + read_timeout);
        }
        let waited = if self.is_store_overloaded { now - start_time } else { self.held_duration };
        // Many moves during one long pipeline must not use up the whole timeout.
        let remaining = read_timeout.saturating_sub(waited).max(read_timeout / 5);
        (!waited.is_zero()).then_some(now + remaining)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn hold_shortens_the_load_deadline_only_within_its_retention() {
        let (read_timeout, hold_duration) = (Duration::from_millis(1500), Duration::from_secs(1));
        for (delay_ms, expected) in [(1900, Some(read_timeout - hold_duration)), (2100, None)] {
            let mut backlog = Backlog::default();
            for (duration, is_held) in
                [(hold_duration, true), (Duration::from_millis(delay_ms), false)]
            {
                backlog.record_stall(Instant::now(), is_held);
                tokio::time::advance(duration).await;
                backlog.record_resumption(Instant::now());
            }
            let deadline = backlog.get_load_deadline(read_timeout, None);
            assert_eq!(deadline.map(|time| time - Instant::now()), expected, "{delay_ms} ms");
        }
    }
}
