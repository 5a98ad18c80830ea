//! The task of one client connection, which alternates between its input, its commands and its output.

mod pipeline_refusal;
mod timers;
mod turn_end;

use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use tierkv_runtime::Reservation;
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, timeout};

use self::pipeline_refusal::PipelineRefusal;
use self::timers::Timers;
use self::turn_end::TurnEnd;
use super::batch_runner::{BatchRunner, Budget, Stall};
use super::forwarding::ConnectionState;
use super::input::STREAMING_CAPACITY;
use super::limits::{DEFAULT_LIMITS, Limits, REDUCED_LIMITS, RESTRICTED_LIMITS, select_limits};
use super::output::Output;
use super::reader::Reader;
use super::{LoadGate, PeerState, Transport, resize_reservation};
use crate::failure::Failure;
use crate::handlers::Session;
use crate::monitoring::{ClientLabel, CommandLabel};
use crate::worker::{Port, Worker};

/// The most batches between two polls of the other connections.
const STEPS_PER_TURN: usize = 3;

enum Turn {
    Yield,
    Close,
}

pub(crate) struct Connection<T> {
    transport: T,
    reader: Reader,
    runner: BatchRunner,
    session: Session,
    output: Output,
    /// Present once the client has closed the connection with an unanswered write.
    abandonment_token: Option<Arc<()>>,
    /// Present once no further command runs.
    pipeline_refusal: Option<PipelineRefusal>,
    timers: Timers,
    reservation: Reservation,
}

impl<T: Transport> Connection<T> {
    /// `connect_time` is the end of the TCP handshake, which can be long before the accept.
    pub fn new(
        worker: Arc<Worker>,
        port: Port,
        transport: T,
        peer_address: String,
        connect_time: Instant,
    ) -> Self {
        let mut session = Session::new(worker.clone(), peer_address.into(), connect_time);
        session.port = port;
        if port != Port::Cluster && !(port == Port::Shard && is_bug_planted("shard_port_redirects"))
        {
            session.enable_proxy();
        }
        Self {
            reader: Reader::new(&transport, port, connect_time),
            transport,
            output: Output::default(),
            abandonment_token: None,
            pipeline_refusal: None,
            timers: Timers::new(&worker.server, session.write_gate.get_incarnation()),
            reservation: worker.server.client_memory.force_reserve(0),
            session,
            runner: BatchRunner::new(worker),
        }
    }

    pub async fn run(mut self) {
        // Tokio's budget would suspend thousands of finished writes one by one, in quadratic time.
        // A turn is bounded instead.
        let result = tokio::task::coop::unconstrained(async {
            let turn_end = Arc::<TurnEnd>::default();
            while let Turn::Yield = poll_fn(|context| self.poll_turn(context)).await? {
                turn_end.wait_for_next_turn().await;
            }
            io::Result::Ok(())
        });
        match result.await {
            Ok(()) => self.close_gracefully().await,
            Err(error) => {
                tracing::debug!(peer_address = %self.session.peer_address, %error, "connection lost");
            }
        }
    }

    /// Closing a socket with unread input resets it, which can destroy replies that are in transit.
    async fn close_gracefully(self) {
        const LINGER_TIMEOUT: Duration = Duration::from_secs(2);
        const LINGER_IDLE_TIMEOUT: Duration = Duration::from_millis(200);
        let Self { mut transport, session, reader, runner, .. } = self;
        let client_timeout = session.worker.server.config.client_timeout;
        let notice = session.get_lost_watch_notice().unwrap_or_default();
        drop((session, reader, runner));
        let stream = transport.get_stream();
        // The shutdown waits until the client has made room for the last send.
        let shutdown = async { stream.write_all(notice).await.and(stream.shutdown().await) };
        if !matches!(timeout(client_timeout, shutdown).await, Ok(Ok(()))) {
            return;
        }
        let linger = async {
            let mut buffer = vec![0; 16 * 1024];
            while let Ok(Ok(1..)) = timeout(LINGER_IDLE_TIMEOUT, stream.read(&mut buffer)).await {}
        };
        let _ = timeout(LINGER_TIMEOUT, linger).await;
    }

    fn poll_turn(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Turn>> {
        for _ in 0..STEPS_PER_TURN {
            self.record_output_state();
            let mut has_progress = self.poll_input(context);
            if has_progress && self.session.write_gate.needs_close_check() {
                self.reader.record_postponed_check(&self.transport, &mut self.output);
            }
            let is_check_postponed = self.session.write_gate.needs_close_check()
                && (has_progress
                    || !self.reader.try_check_for_close(
                        &self.transport,
                        &mut self.session,
                        &mut self.output,
                        self.reservation.get_byte_count(),
                    ));
            has_progress |= self.start_commands(context);
            has_progress |= self.session.write_gate.needs_close_check() && !is_check_postponed;
            self.report_abandoned_write();
            has_progress |= self.session.router.poll_wait(context);
            has_progress |= self.poll_forwarded_commands(context)?;
            has_progress |= self.poll_client_checks(context);
            has_progress |= self.session.poll_script_fetch(context);
            has_progress |= self.poll_rate_limit(context);
            has_progress |= self.session.load_gate.poll_wait(context);
            has_progress |= self.session.reply_gate.poll_wait(context);
            has_progress |= self.runner.poll_waits(context, &mut self.session);
            let has_write = self.session.write_gate.has_unanswered_write(&self.session.replies);
            let old_output_bytes = self.output.get_queue().get_length();
            has_progress |= self.release_replies();
            self.retain_probe_bytes(old_output_bytes);
            has_progress |= !self.try_withhold_output(has_write) && self.poll_output(context);
            if has_progress {
                continue;
            }
            let has_more_commands = !self.session.is_closing
                && (!self.reader.is_end_of_input() || self.runner.get_stall() != Stall::Input);
            let owes_replies = !self.reader.is_reset()
                && (!self.session.replies.is_empty() || self.output.has_unsent_bytes());
            if !has_more_commands && !owes_replies && !self.is_forwarding() {
                return Poll::Ready(Ok(Turn::Close));
            }
            if self.runner.get_stall() == Stall::Input {
                self.session.limit_idle_transaction();
            }
            // Warm buffers are kept for the next pipeline while the node has memory to spare.
            self.shrink_buffers(if self.is_memory_scarce() { 0 } else { STREAMING_CAPACITY });
            if !self.poll_timers(context)? {
                if !self.session.is_waiting_for_commit() {
                    self.transport.stop_coalescing();
                }

                return Poll::Pending;
            }
        }
        self.check_authentication_deadline(context)?;
        self.update_reservation();
        Poll::Ready(Ok(Turn::Yield))
    }

    #[inline]
    fn start_commands(&mut self, context: &Context<'_>) -> bool {
        if self.pipeline_refusal.is_some() {
            return self.refuse_commands();
        }
        let Session { reply_gate, rate_credit, worker, .. } = &mut self.session;
        rate_credit.allows_debt = rate_credit.is_limited()
            && self.reader.get_arrivals().get_peer_state() == PeerState::Open
            && (rate_credit.get_debt_count() > 0 || self.reader.may_delay_write());
        reply_gate.update_state(&worker.server.client_memory, self.reservation.get_byte_count());
        let input_bytes = self.get_input_size_bytes();
        let is_contended = self.reader.is_contended() && self.session.proxy.is_some();
        self.session.proxy.iter_mut().for_each(|proxy| proxy.is_contended = is_contended);
        let is_held = is_contended && self.reader.is_backlog_held();
        let get_budget = |session: &Session| {
            let mut limits = get_limits(session, &self.reservation, input_bytes);
            if session.is_authenticated() {
                limits = limits.widen_for_transport_buffer(self.transport.get_input_size_bytes());
            }
            Budget {
                limits: if is_held {
                    limits
                        .widen_for_holds(&session.worker.server, self.reservation.get_byte_count())
                } else {
                    limits
                },
                unsent_bytes: self.output.get_unsent_bytes(),
            }
        };
        self.runner.start_commands(
            context,
            &mut self.session,
            &mut self.reader,
            &self.transport,
            get_budget,
        )
    }

    /// Unsent replies delay no command below their limit. On a busy machine, they also wait for a fast reader.
    #[inline]
    fn record_output_state(&mut self) {
        let unsent_bytes = self.output.get_unsent_bytes();
        let is_output_full = unsent_bytes > 0
            && unsent_bytes
                >= get_limits(&self.session, &self.reservation, self.get_input_size_bytes())
                    .unsent_bytes;
        if let Some(proxy) = &mut self.session.proxy {
            proxy.forwarder.record_output(is_output_full);
        }
    }

    #[inline]
    fn get_input_size_bytes(&self) -> usize {
        self.reader.get_size_bytes() + self.transport.get_input_size_bytes()
    }

    #[inline]
    fn poll_forwarded_commands(&mut self, context: &mut Context<'_>) -> io::Result<bool> {
        if self.session.proxy.as_ref().is_none_or(|proxy| proxy.forwarder.is_idle()) {
            return Ok(false);
        }
        let limits = match self.runner.whole_step_token {
            Some(_) => REDUCED_LIMITS,
            None => get_limits(&self.session, &self.reservation, self.get_input_size_bytes()),
        };
        let Session { proxy: Some(proxy), worker, replies, write_gate, reply_gate, .. } =
            &mut self.session
        else {
            return Ok(false);
        };
        let state = &mut ConnectionState {
            worker,
            replies,
            gate: write_gate,
            arrivals: self.reader.get_arrivals(),
            limits,
            unsent_bytes: self.output.get_unsent_bytes(),
            is_memory_exhausted: reply_gate.is_closed(),
        };
        proxy.forwarder.poll_commands(context, state)
    }

    #[inline]
    fn poll_rate_limit(&mut self, context: &mut Context<'_>) -> bool {
        let Some(delay_start_time) = self.session.rate_credit.poll_wait(context) else {
            return false;
        };
        if let Some(start_time) = delay_start_time {
            self.reader.record_rate_wait(start_time, &self.session);
            self.runner.renew_input_time();
        }
        true
    }

    #[inline]
    fn poll_client_checks(&mut self, context: &mut Context<'_>) -> bool {
        let Session { client_checks, write_gate, .. } = &mut self.session;
        client_checks.take_if(|checks| checks.has_command_ended());
        (client_checks.as_mut()).is_some_and(|checks| {
            checks.poll_requests(context, write_gate, self.reader.get_arrivals())
        })
    }

    /// Reads once, and returns whether anything happened.
    #[inline]
    fn poll_input(&mut self, context: &mut Context<'_>) -> bool {
        let stall = self.runner.get_stall();
        if self.session.is_closing {
            self.reader.discard_input();
        } else if stall == Stall::Commands && self.reader.has_read_ahead(&self.session) {
            self.reader.pause_reading(&self.transport, &self.session);
            return false;
        }
        let Self { reader, transport, session, .. } = self;
        if reader.is_end_of_input() {
            return false;
        }
        reader.shrink_after_check(session);
        let limits = if session.is_authenticated() { &DEFAULT_LIMITS } else { &RESTRICTED_LIMITS };
        let max_growth_bytes = if stall == Stall::Commands {
            reader.get_max_growth_bytes(session)
        } else {
            usize::MAX
        };
        if !reader.make_space(
            limits,
            &mut self.reservation,
            stall == Stall::Input,
            max_growth_bytes,
        ) {
            if stall == Stall::Input {
                record_probe("server.request_refused_for_memory");
                session.replies.push_failure(CommandLabel::INVALID, Failure::ClientBuffersFull);
                session.abort_transaction();
                // After a close, a client would resend the applied writes of its pipeline.
                session.is_closing = !(session.is_authenticated() && reader.try_discard_request());
                session.replies.finish_batch(Instant::now(), session.worker.routes.get_ticket());
            }
            reader.pause_reading(transport, session);
            return stall == Stall::Input;
        }
        let is_between_bursts = reader.get_length() == 0 && !reader.is_streaming();
        if reader.poll_read(context, transport, session).is_pending() {
            if stall == Stall::Input {
                self.runner.end_backlog();
                session.load_gate = LoadGate::default();
                reader.record_drained_input(transport);
            }
            return false;
        }
        let ticket = transport.get_input_ticket();
        self.runner.record_input(ticket.unwrap_or_else(|| session.worker.routes.get_ticket()));
        if is_between_bursts && session.proxy.is_none() {
            session.router.close_moving_namespaces();
        }
        if !session.is_closing {
            self.timers.record_input(reader.is_streaming());
        }
        true
    }

    #[inline]
    fn report_abandoned_write(&mut self) {
        let Session { replies, write_gate, .. } = &self.session;
        if self.reader.get_arrivals().get_peer_state() != PeerState::Open
            && self.abandonment_token.is_none()
            && write_gate.has_unanswered_write(replies)
        {
            self.abandonment_token = Some(self.session.worker.server.abandonment_token.clone());
            self.session.worker.record_abandoned_connection(&self.session.peer_address);
        }
    }

    #[inline]
    fn release_replies(&mut self) -> bool {
        let Session { replies, router, worker, peer_address, user, proxy, .. } = &mut self.session;
        let old_bytes = self.output.get_queue().get_length();
        let client = ClientLabel { peer_address, user: user.as_ref() };
        let record_redirect = |slot, redirect: &_| router.record_redirect(slot, redirect);
        let mut has_progress =
            replies.release_replies(self.output.get_queue(), worker, client, record_redirect);
        if let Some(proxy) = proxy {
            has_progress |= proxy.forwarder.record_release(replies, worker);
            self.runner.whole_step_token.take_if(|_| has_progress || replies.is_empty());
            router.release_closed_guards(replies.get_first_sequence()..replies.get_next_sequence());
        }
        if replies.is_empty() && (self.runner.get_stall() != Stall::Commands || router.is_blocked())
        {
            // A command that waited for its guard to be released can now be routed.
            has_progress |= router.release_guards() && router.is_blocked();
        }
        let paid_count = self.session.rate_credit.take_paid_count();
        if self.session.rate_credit.get_debt_count() > 0 || self.output.get_unpaid_bytes() > 0 {
            self.pace_replies(old_bytes, paid_count);
        }
        has_progress
    }

    /// Releases one reply for each token that has paid a debt. The output had `old_bytes` before the latest replies.
    fn pace_replies(&mut self, old_bytes: usize, paid_count: u64) {
        let limits = get_limits(&self.session, &self.reservation, 0);
        let Session { replies, rate_credit, worker, .. } = &mut self.session;
        // A slowed pipeline could outlast the drain, and its client would resend it.
        let debt_count = if worker.server.is_draining() { 0 } else { rate_credit.get_debt_count() };
        let max_count = debt_count.saturating_sub(replies.get_entry_count() as u64);
        self.output.retain_unpaid_replies(old_bytes);
        self.output.unpaid_replies.release_replies(paid_count, max_count);
        rate_credit.record_unpaced_bytes(
            self.output.unpaid_replies.release_excess(limits.reply_bytes / 2),
        );
    }

    fn is_forwarding(&self) -> bool {
        self.session.proxy.as_ref().is_some_and(|proxy| !proxy.forwarder.get_pipeline().is_empty())
    }

    fn may_have_waiting_write(&self) -> bool {
        self.session.write_gate.has_had_write()
            && (self.reader.get_length() > 0 || self.is_forwarding())
    }

    #[inline]
    fn retain_probe_bytes(&mut self, old_output_bytes: usize) {
        let has_new_replies = self.output.get_queue().get_length() > old_output_bytes;
        // The socket can be empty for a moment, and the next replies may need a check first.
        let is_needed = self.may_have_waiting_write()
            && !self.session.is_closing
            && (self.reader.may_need_probe_bytes(self.session.write_gate.needs_close_check())
                || (!has_new_replies && self.output.get_probe_deadline().is_some()))
            && !is_bug_planted("no_probe_bytes");
        let delayable_count = (is_needed && has_new_replies)
            .then(|| self.runner.count_delayable_replies(&self.session.replies));
        self.output.retain_probe_bytes(is_needed, delayable_count);
    }

    /// Writes once, and returns whether the stream took any bytes.
    #[inline]
    fn poll_output(&mut self, context: &mut Context<'_>) -> bool {
        if !self.reader.is_reset() {
            if self.output.has_unsent_bytes() && self.may_have_waiting_write() {
                self.reader.probe_if_due(&self.transport);
            }
            match self.output.send_bytes(context, &mut self.transport) {
                Ok(false) => return false,
                Ok(true) => {
                    self.timers.record_output();
                    self.reader.record_reply(&self.session.replies);
                    return true;
                }
                Err(error) => self.reader.record_reset(&self.session, &error),
            }
        }
        self.output.discard_bytes()
    }

    #[inline]
    fn is_memory_scarce(&self) -> bool {
        self.session.worker.server.is_client_memory_scarce()
    }

    /// Frees the unused buffers above about `capacity` bytes.
    #[inline]
    fn shrink_buffers(&mut self, capacity: usize) {
        let Session { replies, proxy, worker, .. } = &mut self.session;
        self.reader.shrink_to(capacity);
        self.output.get_queue().release_buffer(&worker.buffer_pool);
        replies.shrink_to(capacity, &worker.buffer_pool);
        proxy.iter_mut().for_each(|proxy| proxy.forwarder.shrink_to(capacity, worker));
        let byte_count = self.update_reservation();
        if capacity == 0 {
            self.reservation.shrink(self.reservation.get_byte_count() - byte_count);
        }
    }

    /// Returns the size of the buffers. The fixed memory of a connection is no part of the client buffers.
    #[inline]
    fn update_reservation(&mut self) -> usize {
        let byte_count = self.reader.get_size_bytes()
            + self.output.get_queue().buffer.capacity()
            + self.output.unpaid_replies.get_size_bytes()
            + self.session.get_size_bytes();
        resize_reservation(&mut self.reservation, byte_count);
        byte_count
    }
}

#[inline]
fn get_limits(session: &Session, reservation: &Reservation, input_bytes: usize) -> Limits {
    let limits = match session.is_authenticated() {
        true => select_limits(&session.worker.server, reservation.get_byte_count()),
        false => RESTRICTED_LIMITS,
    };
    // Only running its commands frees a large input buffer, and each commit can release this many replies.
    let reply_bytes = limits.reply_bytes.max((input_bytes / 4).min(REDUCED_LIMITS.reply_bytes));
    Limits { reply_bytes, ..limits }
}
