//! Everything that a connection does because time has passed.

use std::io;
use std::pin::Pin;
use std::task::{Context, Waker};
use std::time::Duration;

use tierkv_cluster::Incarnation;
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tokio::time::{Instant, Sleep, sleep_until};
use tokio_util::sync::{CancellationToken, WaitForCancellationFutureOwned};

use super::Connection;
use crate::connection::batch_runner::Stall;
use crate::connection::limits::exceeds_fair_share;
use crate::connection::write_gate::get_reply_deadline;
use crate::connection::{PIPELINE_GAP, Transport};
use crate::server::Server;

/// A multiplexed client never pauses, so its redirects are repeated for this long at most.
const MAX_REDIRECT_REPETITION: Duration = Duration::from_millis(500);
/// A backlog suggests one long pipeline, and extends the repetition up to this time. Beyond it, the
/// repetition ends as soon as the socket is empty.
const MAX_EXTENDED_REPETITION: Duration = Duration::from_secs(3);
/// A draining node closes a connection that has sent no command for this long.
const DRAIN_IDLE_TIME: Duration = Duration::from_millis(500);
/// Before a close, a pause of this length counts as the end of a pipeline with writes. It covers two
/// TCP retransmissions, or a client's thread that is descheduled.
const CLOSE_PIPELINE_GAP: Duration = Duration::from_secs(1);
/// A client library sends a pipeline in larger parts than this, except for the last one.
const MIN_PIPELINE_PART_BYTES: u64 = 4096;
/// Replaces `client_timeout` for a connection that exceeds its share of scarce client buffers, or has
/// filled its own.
const EVICTION_TIMEOUT: Duration = Duration::from_secs(1);

/// A connection frees its buffers once it has started no command for this long.
const BUFFER_IDLE_TIME: Duration = Duration::from_secs(1);

/// The optional times are set when the connection next waits, to keep clock reads off the hot path.
pub(super) struct Timers {
    sleep: Pin<Box<Sleep>>,
    drain_signal: Pin<Box<WaitForCancellationFutureOwned>>,
    incarnation_end_signal: Pin<Box<WaitForCancellationFutureOwned>>,
    /// With the token of the user for which it waits.
    revocation_signal: Option<(CancellationToken, Pin<Box<WaitForCancellationFutureOwned>>)>,
    /// The waker that the signals hold. Polling one takes a lock that all threads share.
    signal_waker: Waker,
    drain_deadline: Option<Instant>,
    /// Before a close: the client may be sending a pipeline of which a write has started.
    has_pipeline_write: bool,
    /// The size of the input when all of it was last answered.
    answered_offset: u64,
    is_output_withheld: bool,
    /// When withheld replies leave because their client is about to time out.
    release_deadline: Option<Instant>,
    /// When a connection that takes no more writes closes although it is not idle.
    close_deadline: Option<Instant>,
    /// Since when no input has arrived, while the pipeline has refusals.
    quiet_since: Option<Instant>,
    refusal_expiry: Option<Instant>,
    first_refusal_time: Option<Instant>,
    /// Since when the client has neither sent nor read although it should.
    stalled_since: Option<Instant>,
}

impl Timers {
    pub fn new(server: &Server, incarnation: &Incarnation) -> Self {
        let now = Instant::now();
        Self {
            sleep: Box::pin(sleep_until(now)),
            drain_signal: Box::pin(server.draining.clone().cancelled_owned()),
            incarnation_end_signal: Box::pin(incarnation.wait_for_end()),
            revocation_signal: None,
            signal_waker: Waker::noop().clone(),
            drain_deadline: None,
            has_pipeline_write: false,
            answered_offset: 0,
            is_output_withheld: false,
            release_deadline: None,
            close_deadline: None,
            quiet_since: None,
            refusal_expiry: None,
            first_refusal_time: None,
            stalled_since: None,
        }
    }

    #[inline]
    pub fn record_input(&mut self, is_streaming: bool) {
        (self.quiet_since, self.stalled_since) = (None, None);
        self.is_output_withheld = false;
        if is_streaming {
            self.refusal_expiry = None;
        }
    }

    #[inline]
    pub fn record_output(&mut self) {
        self.stalled_since = None;
    }
}

/// The earliest of the deadlines that have not passed.
struct Schedule {
    now: Instant,
    next_deadline: Option<Instant>,
}

impl Schedule {
    /// Returns whether `deadline` has passed, and otherwise schedules a wake-up for it.
    fn check_deadline(&mut self, deadline: Instant) -> bool {
        if deadline > self.now {
            self.next_deadline =
                Some(self.next_deadline.map_or(deadline, |next| next.min(deadline)));
        }
        deadline <= self.now
    }
}

impl<T: Transport> Connection<T> {
    /// Called when nothing else can progress. Returns whether a deadline changed that.
    #[inline]
    pub(super) fn poll_timers(&mut self, context: &mut Context<'_>) -> io::Result<bool> {
        if !self.timers.signal_waker.will_wake(context.waker()) {
            self.timers.signal_waker = context.waker().clone();
            let _ = self.timers.drain_signal.as_mut().poll(context);
            let _ = self.timers.incarnation_end_signal.as_mut().poll(context);
            self.timers.revocation_signal = None;
        }
        self.poll_revocation(context);
        let session = &self.session;
        let has_deadline = session.worker.server.is_draining()
            || session.write_gate.is_closed()
            || session.authentication_deadline.is_some()
            || session.guess_wait.is_some()
            || self.has_refusals()
            || self.has_found_no_owner()
            || self.get_write_resume_time().is_some()
            || self.output.get_probe_deadline().is_some()
            || self.is_waiting_for_client()
            || self.has_large_transaction();
        if has_deadline { self.poll_deadlines(context) } else { Ok(self.poll_idle_timer(context)) }
    }

    /// Frees the buffers of an idle connection. The timer is moved only when it has expired.
    #[inline]
    fn poll_idle_timer(&mut self, context: &mut Context<'_>) -> bool {
        if self.reservation.get_byte_count() == 0
            || self.timers.sleep.as_mut().poll(context).is_pending()
        {
            return false;
        }
        let deadline = self.runner.get_last_command_time() + BUFFER_IDLE_TIME;
        if Instant::now() >= deadline {
            self.shrink_buffers(0);
            return false;
        }
        self.timers.sleep.as_mut().reset(deadline);
        self.timers.sleep.as_mut().poll(context).is_ready()
    }

    /// Gives the connection of a revoked user the time of a new one to authenticate.
    #[inline]
    fn poll_revocation(&mut self, context: &mut Context<'_>) {
        let Some(user) = &self.session.user else { return };
        if self.timers.revocation_signal.as_ref().is_none_or(|(token, _)| *token != user.revocation)
        {
            let mut signal = Box::pin(user.revocation.clone().cancelled_owned());
            let _ = signal.as_mut().poll(context);
            self.timers.revocation_signal = Some((user.revocation.clone(), signal));
        }
        if user.is_revoked() {
            let timeout = self.session.worker.server.config.authentication_timeout;
            self.session.authentication_deadline.get_or_insert(Instant::now() + timeout);
        }
    }

    /// Called after a turn that reached no timer, as each one does while input keeps arriving.
    #[inline]
    pub(super) fn check_authentication_deadline(
        &mut self,
        context: &mut Context<'_>,
    ) -> io::Result<()> {
        self.poll_revocation(context);
        match self.session.authentication_deadline {
            Some(_) => self
                .check_client_timeouts(&mut Schedule { now: Instant::now(), next_deadline: None })
                .map(drop),
            None => Ok(()),
        }
    }

    fn is_idle(&self) -> bool {
        self.reader.get_length() == 0 && self.session.replies.is_empty()
    }

    fn has_large_transaction(&self) -> bool {
        self.session.replies.is_empty() && self.session.has_large_transaction()
    }

    /// Returns when a waiting write must be offered again, if no other event ends its wait.
    #[inline]
    fn get_write_resume_time(&self) -> Option<Instant> {
        match self.session.write_gate.needs_close_check() {
            _ if self.session.is_closing => None,
            true => self.reader.get_arrivals().get_close_check_time(),
            false => self.session.write_gate.get_resume_time().or(self.runner.get_resume_time()),
        }
    }

    fn has_refusals(&self) -> bool {
        self.session.router.has_refusals() || self.session.replies.is_withholding()
    }

    fn has_found_no_owner(&self) -> bool {
        self.session
            .proxy
            .as_ref()
            .is_some_and(|proxy| proxy.forwarder.get_pipeline().has_route_timed_out())
    }

    fn is_waiting_for_client(&self) -> bool {
        let has_partial_request =
            self.runner.get_stall() == Stall::Input && self.reader.get_length() > 0;
        if self.session.replies.is_empty() {
            return has_partial_request || self.output.is_blocked();
        }
        self.session
            .proxy
            .as_ref()
            .is_some_and(|proxy| proxy.forwarder.get_pipeline().is_credit_exhausted())
            && self.output.is_blocked()
    }

    #[cold]
    fn poll_deadlines(&mut self, context: &mut Context<'_>) -> io::Result<bool> {
        let mut schedule = Schedule { now: Instant::now(), next_deadline: None };
        if self.check_client_timeouts(&mut schedule)? {
            return Ok(true);
        }
        let resume_time = self.get_write_resume_time();
        if let Some(wait) = &mut self.session.guess_wait
            && wait.resume_time.take_if(|time| schedule.check_deadline(*time)).is_some()
        {
            return Ok(true);
        }
        if self.check_pipeline_end(&mut schedule)
            || self.check_drain(&mut schedule)
            || self.check_write_gate(&mut schedule)
            || self.check_partition()
            || resume_time.is_some_and(|time| schedule.check_deadline(time))
            || self.output.get_probe_deadline().is_some_and(|time| schedule.check_deadline(time))
        {
            return Ok(true);
        }
        let Some(deadline) = schedule.next_deadline else { return Ok(false) };
        // An early wake-up is harmless, and cheaper than moving the timer after each partial request.
        let timer_deadline = self.timers.sleep.deadline();
        if timer_deadline <= schedule.now || timer_deadline > deadline {
            self.timers.sleep.as_mut().reset(deadline);
        }
        Ok(self.timers.sleep.as_mut().poll(context).is_ready())
    }

    /// Returns whether the connection began to refuse its pipeline.
    fn check_client_timeouts(&mut self, schedule: &mut Schedule) -> io::Result<bool> {
        let (server, now) = (&self.session.worker.server, schedule.now);
        let mut timeout = self.is_waiting_for_client().then_some(server.config.client_timeout);
        if timeout.is_some() || self.has_large_transaction() {
            let is_input_full =
                self.runner.get_stall() == Stall::Output && self.may_be_deadlocked();
            if is_input_full || exceeds_fair_share(server, self.reservation.get_byte_count()) {
                timeout = Some(server.config.client_timeout.min(EVICTION_TIMEOUT));
            }
            // The buffers can become scarce later.
            schedule.check_deadline(now + EVICTION_TIMEOUT);
        }
        // A client can read for seconds before a large send buffer takes further bytes.
        if let Some((timeout, stalled_since)) = timeout.zip(self.timers.stalled_since.as_mut())
            && now >= *stalled_since + timeout
            && let Some(time) =
                self.transport.probe_socket().and_then(|state| state.path.last_send_time)
        {
            *stalled_since = time.max(*stalled_since);
        }
        let stall_deadline =
            timeout.map(|timeout| *self.timers.stalled_since.get_or_insert(now) + timeout);
        if stall_deadline.is_some_and(|deadline| deadline <= now) && self.may_be_deadlocked() {
            self.start_pipeline_refusal(now);
            self.timers.stalled_since = None;
            return Ok(true);
        }
        let authentication_deadline =
            self.session.authentication_deadline.filter(|_| self.session.replies.is_empty());
        let mut deadlines = stall_deadline.into_iter().chain(authentication_deadline);
        if deadlines.any(|deadline| schedule.check_deadline(deadline)) {
            self.session.worker.metrics.lock().counters.client_timeouts_total += 1;
            return Err(io::ErrorKind::TimedOut.into());
        }
        Ok(false)
    }

    /// Releases withheld redirects and forgets refusals once the pipeline has ended.
    fn check_pipeline_end(&mut self, schedule: &mut Schedule) -> bool {
        let was_withholding = self.session.replies.is_withholding();
        let first_refusal_time = self.timers.first_refusal_time.unwrap_or(schedule.now);
        self.timers.first_refusal_time = self.has_refusals().then_some(first_refusal_time);
        if !self.has_refusals() || self.runner.get_stall() != Stall::Input {
            // With requests still waiting, the pipeline continues, and may need the replies sent.
            (self.timers.quiet_since, self.timers.refusal_expiry) = (None, None);
            self.session.replies.stop_withholding();
            return was_withholding;
        }
        let (timers, now) = (&mut self.timers, schedule.now);
        let is_input_drained = self.reader.get_length() == 0;
        let is_idle = is_input_drained && self.session.replies.is_empty();
        let is_quiet = is_input_drained
            && schedule.check_deadline(*timers.quiet_since.get_or_insert(now) + PIPELINE_GAP);
        let expiry = *timers.refusal_expiry.get_or_insert(now + MAX_REDIRECT_REPETITION);
        let is_expired =
            schedule.check_deadline(expiry.min(first_refusal_time + MAX_EXTENDED_REPETITION));
        if is_idle {
            self.session.router.clear_wait_results();
        }
        let entry_count = self.session.replies.get_entry_count();
        if is_expired || (was_withholding && is_quiet) {
            self.session.replies.stop_withholding();
            // Released here, so that the refusals are forgotten before the client can answer.
            self.release_replies();
        }
        if is_expired || (is_quiet && self.session.replies.is_empty()) {
            record_probe("server.pipeline_refusals_cleared");
            self.session.router.end_pipeline();
        }
        if is_expired || !self.has_refusals() {
            let Timers { quiet_since, refusal_expiry, first_refusal_time, .. } = &mut self.timers;
            (*quiet_since, *refusal_expiry, *first_refusal_time) = (None, None, None);
        }
        self.session.replies.get_entry_count() < entry_count
            || (was_withholding && !self.session.replies.is_withholding())
    }

    /// Closes a connection that takes no more writes, so that its client opens a new one (A1-A3). If that
    /// could interrupt a pipeline, the connection takes writes again instead.
    fn check_write_gate(&mut self, schedule: &mut Schedule) -> bool {
        if !self.session.write_gate.is_closed() || self.session.is_closing {
            return false;
        }
        let write_timeout = self.session.worker.server.config.write_timeout.get();
        let deadline = *self.timers.close_deadline.get_or_insert(schedule.now + write_timeout);
        let is_idle = self.is_idle() && !self.session.is_in_transaction();
        let idle_time = self.runner.get_last_command_time() + CLOSE_PIPELINE_GAP;
        // A client repeats the applied writes of a pipeline that is interrupted. It reads no reply
        // until it has sent all of it.
        let may_interrupt =
            self.timers.has_pipeline_write && self.session.write_gate.has_timed_out();
        // A multiplexed client never pauses. It takes these replies, so the next check ends the refusals.
        if may_interrupt
            && schedule.check_deadline(
                self.timers.release_deadline.map_or(deadline, |time| time.min(deadline)),
            )
            && std::mem::take(&mut self.timers.is_output_withheld)
        {
            return true;
        }
        let has_backlog_ended = match may_interrupt {
            true if is_bug_planted("write_gate_reopens_inside_backlog") => true,
            true if is_idle && schedule.now < deadline => schedule.check_deadline(idle_time),
            true if self.output.has_unsent_bytes() => false,
            _ => {
                is_idle
                    || (self.runner.get_stall() == Stall::Input
                        && schedule.check_deadline(deadline))
            }
        };
        if has_backlog_ended && may_interrupt {
            record_probe("server.write_gate_reopened");
            self.session.write_gate.reopen();
            (self.timers.close_deadline, self.timers.is_output_withheld) = (None, false);
            self.timers.has_pipeline_write = self.timers.drain_deadline.is_some();
        } else {
            self.session.is_closing = has_backlog_ended;
        }
        has_backlog_ended
    }

    /// Closes a connection to the endpoint of a partitioned node once its commands are answered, so that
    /// a load balancer can give the client another node.
    fn check_partition(&mut self) -> bool {
        // After a reconnect, a client would send the rest of its transaction without `MULTI` or its watch.
        let is_idle = self.is_idle() && !self.session.has_usable_transaction_state();
        if self.session.is_closing || !is_idle || !self.has_found_no_owner() {
            return false;
        }
        self.session.is_closing = self.session.worker.server.is_partitioned();
        self.session.is_closing
    }

    /// Returns whether the output must wait. Past the drain deadline, or once a write has expired, the
    /// last reply to a large pipeline with a write waits for further input, a close or a reopened gate, so that the
    /// client starts no other pipeline.
    #[inline]
    pub(super) fn try_withhold_output(&mut self, had_unanswered_write: bool) -> bool {
        let (timers, offset) = (&mut self.timers, self.reader.get_arrivals().get_read_offset());
        let has_timed_out = self.session.write_gate.has_timed_out();
        timers.has_pipeline_write |=
            had_unanswered_write && (has_timed_out || timers.drain_deadline.is_some());
        if self.reader.get_length() == 0
            && self.pipeline_refusal.is_none()
            && self.session.replies.is_empty()
            && offset > timers.answered_offset
        {
            timers.has_pipeline_write &= offset - timers.answered_offset >= MIN_PIPELINE_PART_BYTES;
            timers.answered_offset = offset;
            timers.release_deadline = has_timed_out
                .then(|| {
                    get_reply_deadline(
                        &self.session.worker.server,
                        self.reader.get_arrivals().get_burst_time(),
                    )
                })
                .filter(|deadline| Instant::now() < *deadline);
            timers.is_output_withheld = timers.has_pipeline_write
                && ((has_timed_out
                    && timers.close_deadline.is_none_or(|deadline| Instant::now() < deadline))
                    || timers.drain_deadline.is_some_and(|deadline| Instant::now() >= deadline));
        }
        timers.is_output_withheld && !self.session.is_closing
    }

    fn check_drain(&mut self, schedule: &mut Schedule) -> bool {
        let server = &self.session.worker.server;
        if !server.is_draining() || self.session.is_closing {
            return false;
        }
        let deadline =
            *self.timers.drain_deadline.get_or_insert(schedule.now + server.config.drain_timeout);
        // After a reconnect, a client would send the rest of its transaction without `MULTI` or its watch.
        let has_transaction = self.session.has_transaction_state();
        let is_idle = self.is_idle();
        let idle_time = match schedule.check_deadline(deadline) {
            _ if self.timers.has_pipeline_write => CLOSE_PIPELINE_GAP,
            false => DRAIN_IDLE_TIME,
            true => Duration::ZERO,
        };
        // A client repeats the applied writes of a pipeline that is interrupted.
        let interruption_time = match self.session.write_gate.has_had_write() || has_transaction {
            true => deadline + server.config.write_timeout.get(),
            false => deadline,
        };
        // An interrupted connection still answers the requests that it has received.
        self.session.is_closing = (self.runner.get_stall() == Stall::Input
            && schedule.check_deadline(interruption_time))
            || (is_idle
                && !has_transaction
                && schedule.check_deadline(self.runner.get_last_command_time() + idle_time));
        if self.session.is_closing && is_idle {
            self.session.write_migration_notice(&mut self.output.get_queue().buffer);
        }
        self.session.is_closing
    }
}
