//! Answers a forwarded write whose response is late or lost (F6).
//!
//! Its owner starts it only before its *expiry*, which precedes its reply deadline. So at that deadline
//! it is in the commit order, or never will be.

use std::time::Duration;

use tierkv_runtime::instrument::record_probe;
use tokio::time::Instant;

use crate::connection::forwarding::forwarder::{ConnectionState, Forwarder};
use crate::connection::write_gate::get_reply_timeout;
use crate::failure::Failure;
use crate::pipeline::CommandNumber;
use crate::server::Server;

/// After a stall of the event loop, the link driver has this long to deliver a response that has arrived.
const RESPONSE_GRACE_PERIOD: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(in crate::connection::forwarding) struct WriteDeadlines {
    /// The longest `write_timeout` that a running flight has announced.
    write_timeout: Duration,
    /// Since then, the first unfinished command has been an overdue write at each poll.
    overdue_time: Option<Instant>,
}

impl WriteDeadlines {
    /// Returns the `write_timeout` that a new flight announces to its owner.
    #[inline]
    pub fn record_flight(&mut self, server: &Server, is_only_flight: bool) -> Duration {
        let write_timeout = server.config.write_timeout.get();
        self.write_timeout =
            if is_only_flight { write_timeout } else { write_timeout.max(self.write_timeout) };
        write_timeout
    }

    /// Returns when a write in flight gets `INDETERMINATE`.
    #[inline]
    pub fn get_reply_deadline(&self, arrival_time: Instant) -> Instant {
        arrival_time + get_reply_timeout(self.write_timeout)
    }
}

impl Forwarder {
    /// Fails the leading writes that are overdue. Replies leave in order, so no later one needs a timer.
    /// Returns whether any has failed, and when to call it again.
    #[inline]
    pub(in crate::connection::forwarding) fn expire_writes(
        &mut self,
        state: &mut ConnectionState<'_>,
        now: Instant,
    ) -> (bool, Option<Instant>) {
        let mut has_failed = false;
        loop {
            let write = self.find_leading_write(state, now);
            let Some((number, _)) = write.filter(|(_, deadline)| now >= *deadline) else {
                self.write_deadlines.overdue_time = None;
                return (has_failed, write.map(|(_, deadline)| deadline));
            };
            let overdue_time = *self.write_deadlines.overdue_time.get_or_insert(now);
            if now < overdue_time + RESPONSE_GRACE_PERIOD {
                return (has_failed, Some(overdue_time + RESPONSE_GRACE_PERIOD));
            }
            record_probe("server.forwarded_write_timed_out");
            self.pipeline.try_finish_command(number, true, now);
            let failure = Failure::Indeterminate("the owner of the slot did not answer in time");
            self.fail_part(number, failure, state);
            has_failed = true;
        }
    }

    /// Returns the first unfinished command and its reply deadline, if it is a write on a link with expiries.
    #[inline]
    fn find_leading_write(
        &mut self,
        state: &ConnectionState<'_>,
        now: Instant,
    ) -> Option<(CommandNumber, Instant)> {
        let (number, link_id) = self.pipeline.find_leading_flight()?;
        let write = self.pipeline.get_command(number).payload.write.as_ref()?;
        // A write that its owner refuses for its age is sent again if its time has been renewed (A3).
        let arrival_time = state.arrivals.refresh_arrival(write.arrival).time;
        let mut links = self.flights.running.iter().filter_map(|(_, flight)| flight.link.as_ref());
        let link = links.find(|link| link.id == link_id)?;
        let deadline = self.write_deadlines.get_reply_deadline(arrival_time);
        let has_deadline = match now < deadline {
            true => link.has_write_expiry,
            false => link.is_expiry_certain(&state.worker.server.env),
        };
        has_deadline.then_some((number, deadline))
    }
}
