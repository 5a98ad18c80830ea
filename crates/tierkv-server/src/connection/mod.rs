//! One client connection: reads requests, starts them in order and writes their replies.
//!
//! A connection is one task. It never waits for a single command: it starts commands until a limit
//! applies, and [`ReplyQueue`] restores the order of their replies.

mod arrivals;
mod backlog;
mod bulk_limit;
mod byte_queue;
mod commit_waits;
mod confirmation_waits;
mod cpu_prefetch;
mod flow_control;
mod forwarding;
mod input;
mod limits;
mod load_gate;
mod load_window;
mod network_delay;
mod pending_writes;
mod poll_monitor;
mod recent_writes;
mod redirect_filter;
mod release_condition;
mod reply_queue;
mod request_batch;
mod router;
mod row_loads;
mod throughput_window;
mod timers;
mod transport;
mod write_gate;
mod write_kind;
mod write_scheduler;
mod write_waiters;

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tierkv_cluster::RoundTicket;
use tierkv_commands::CommandKind;
use tierkv_runtime::Reservation;
use tierkv_runtime::instrument::record_probe;
use tokio::io::{AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::{Instant, timeout};

use self::arrivals::ArrivalTracker;
use self::backlog::Backlog;
use self::byte_queue::ByteQueue;
pub(crate) use self::commit_waits::Commit;
use self::cpu_prefetch::CpuPrefetcher;
use self::flow_control::FlowControl;
pub(crate) use self::flow_control::{WriteDelay, create_commit_window};
pub(crate) use self::forwarding::{
    Dispatcher, Executor, Forward, Merge, RemoteWatch, SlotReservations, WitnessCache,
};
pub(crate) use self::input::Request;
use self::input::{Input, Next, STREAMING_CAPACITY};
use self::limits::{DEFAULT_LIMITS, Limits, RESTRICTED_LIMITS, select_limits};
pub(crate) use self::load_gate::{LoadDecision, LoadGate};
pub(crate) use self::load_window::LoadLimit;
use self::load_window::LoadWindow;
use self::network_delay::{CheckDeadlines, InputEnd};
pub(crate) use self::pending_writes::KeyUse;
pub(crate) use self::poll_monitor::PollMonitor;
pub(crate) use self::recent_writes::RecentWrites;
pub(crate) use self::release_condition::ReleaseCondition;
pub(crate) use self::reply_queue::{Cost, OperationResult, RemainingOperation, ReplyQueue};
pub(crate) use self::request_batch::RequestBatch;
pub(crate) use self::router::{HeldNamespace, Router, Routing};
pub(crate) use self::row_loads::LoadingRead;
pub(crate) use self::throughput_window::ThroughputWindow;
use self::timers::Timers;
pub(crate) use self::transport::{PathState, PeerState, PlainTransport, SocketState, Transport};
pub(crate) use self::write_gate::{Rejection, Write, WriteGate, WritePermit};
pub(crate) use self::write_kind::WriteKind;
use self::write_scheduler::ReplyTurn;
pub(crate) use self::write_scheduler::WriteScheduler;
use crate::failure::Failure;
use crate::handlers::{Flow, Session};
use crate::monitoring::{ClientLabel, CommandLabel};
use crate::worker::{Port, Worker};

/// A pause in the input of this length ends a pipeline. The protocol has no other marker.
const PIPELINE_GAP: Duration = Duration::from_millis(50);

/// Work between two polls of the other connections: at most this many steps of this many commands.
const STEPS_PER_TURN: usize = 3;
const COMMANDS_PER_STEP: usize = 256;
const REPLY_BYTES_PER_STEP: usize = 128 * 1024;

/// A connection whose commands wait keeps reading up to this much input, which dates short requests
/// exactly and reveals a close.
const STALLED_READ_AHEAD_BYTES: usize = STREAMING_CAPACITY / 4;
/// A check for a close, or a waiting delete, reads up to this much input. It is the largest default
/// send buffer of Linux, and so the most that can precede the FIN of a closed socket.
const CLOSE_CHECK_READ_AHEAD_BYTES: usize = 4 << 20;

/// The task, the session and the transport's own buffers.
const CONNECTION_OVERHEAD_BYTES: usize = 8 * 1024;

/// Why a connection starts no further command.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Stall {
    /// It has no complete request.
    Input,
    /// The client does not read. Input is still buffered, because many clients send a whole
    /// pipeline before they read.
    Output,
    /// Earlier commands must finish, or a write has a [`WriteDelay`]. Both take bounded time,
    /// and TCP flow control slows the client.
    Commands,
}

enum Turn {
    Yield,
    Close,
}

pub(crate) struct Connection<T> {
    /// The session's worker, to borrow while the session changes.
    worker: Arc<Worker>,
    transport: T,
    input: Input,
    arrivals: ArrivalTracker,
    /// How long the latest input waited until it was read.
    socket_wait: Duration,
    backlog: Backlog,
    flow_control: FlowControl,
    load_window: LoadWindow,
    reply_turn: ReplyTurn,
    /// Covers all input that has been read. `None` after a command was blocked: what it waited for may
    /// have taken effect on another node, so its confirmation must start afterwards.
    ticket: Option<RoundTicket>,
    session: Session,
    output: ByteQueue,
    /// The size of the replies to a recent large batch.
    expected_reply_bytes: usize,
    stall: Stall,
    is_end_of_input: bool,
    /// Present once the client has closed the connection with an unanswered write.
    abandonment_token: Option<Arc<()>>,
    needs_flush: bool,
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
        if port == Port::Proxy {
            session.enable_proxy();
        }
        Self {
            arrivals: ArrivalTracker::new(connect_time, transport.probe_socket()),
            transport,
            flow_control: FlowControl::new(worker.clone()),
            load_window: LoadWindow::default(),
            reply_turn: ReplyTurn::new(&worker.write_scheduler),
            ticket: None,
            socket_wait: Duration::ZERO,
            backlog: Backlog::default(),
            abandonment_token: None,
            input: Input::new(),
            output: ByteQueue::default(),
            expected_reply_bytes: 0,
            stall: Stall::Input,
            is_end_of_input: false,
            needs_flush: false,
            timers: Timers::new(&worker.server, session.write_gate.get_incarnation()),
            reservation: worker.server.client_memory.force_reserve(0),
            session,
            worker,
        }
    }

    pub async fn run(mut self) {
        // Tokio's budget would suspend thousands of finished writes one by one, in quadratic time.
        // A turn is bounded instead.
        let result = tokio::task::coop::unconstrained(async {
            while let Turn::Yield = poll_fn(|context| self.poll_turn(context)).await? {
                tokio::task::yield_now().await;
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
        let Self { mut transport, session, input, flow_control, worker, .. } = self;
        drop((session, input, flow_control));
        let stream = transport.get_stream();
        // The shutdown waits until the client has made room for the last send.
        if !matches!(
            timeout(worker.server.config.client_timeout, stream.shutdown()).await,
            Ok(Ok(()))
        ) {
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
            let mut has_progress = self.poll_input(context);
            let is_check_postponed = self.session.write_gate.needs_close_check()
                && (has_progress || !self.try_check_for_close());
            has_progress |= self.start_commands(context);
            has_progress |= self.session.write_gate.needs_close_check() && !is_check_postponed;
            self.report_abandoned_write();
            has_progress |= self.session.router.poll_wait(context);
            if let Session { proxy: Some(proxy), replies, write_gate, .. } = &mut self.session {
                has_progress |=
                    proxy.dispatcher.poll_commands(context, replies, write_gate, &self.arrivals)?;
            }
            has_progress |= self.session.load_gate.poll_wait(context);
            has_progress |= self.poll_waits(context);
            has_progress |= self.release_replies();
            has_progress |= self.poll_output(context);
            if has_progress {
                continue;
            }
            let has_more_commands =
                !self.session.is_closing && (!self.is_end_of_input || self.stall != Stall::Input);
            let owes_replies = self.arrivals.get_peer_state() != PeerState::Reset
                && (!self.session.replies.is_empty() || self.has_unsent_output());
            let is_forwarding =
                self.session.proxy.as_ref().is_some_and(|proxy| !proxy.dispatcher.is_idle());
            if !has_more_commands && !owes_replies && !is_forwarding {
                return Poll::Ready(Ok(Turn::Close));
            }
            if !self.poll_timers(context)? {
                if !self.session.replies.is_waiting_for_commit() {
                    self.transport.stop_coalescing();
                }
                self.shrink_buffers();
                self.update_reservation();
                return Poll::Pending;
            }
        }
        self.update_reservation();
        Poll::Ready(Ok(Turn::Yield))
    }

    #[inline]
    fn poll_waits(&mut self, context: &mut Context<'_>) -> bool {
        let Session { replies, router, .. } = &mut self.session;
        self.flow_control.report_unacknowledged_bytes(replies.get_running_cost().request_bytes);
        let has_progress =
            replies.poll_waits(context, &self.worker, router, Some(&mut self.reply_turn));
        self.load_window.record_load_count(replies.get_loading_write_count());
        self.flow_control.report_unacknowledged_bytes(replies.get_running_cost().request_bytes);
        has_progress
    }

    fn has_unsent_output(&self) -> bool {
        !self.output.is_empty() || self.needs_flush
    }

    #[inline]
    fn get_limits(&self) -> &'static Limits {
        match self.session.is_authenticated() {
            true => select_limits(&self.worker.server, self.reservation.get_byte_count()),
            false => &RESTRICTED_LIMITS,
        }
    }

    /// Reads once, and returns whether anything happened.
    #[inline]
    fn poll_input(&mut self, context: &mut Context<'_>) -> bool {
        if self.session.is_closing {
            self.input.discard();
        } else if self.stall == Stall::Commands
            && self.input.get_length() >= self.get_read_ahead_bytes()
        {
            self.pause_reading();
            return false;
        }
        if self.is_end_of_input {
            return false;
        }
        let is_authenticated = self.session.is_authenticated();
        let limits = if is_authenticated { &DEFAULT_LIMITS } else { &RESTRICTED_LIMITS };
        let reservation = &mut self.reservation;
        let has_space = self.input.make_space(|old_capacity, new_capacity| {
            new_capacity <= limits.input_bytes
                && (new_capacity <= STREAMING_CAPACITY
                    || reservation.try_grow(new_capacity - old_capacity))
        });
        if !has_space {
            if self.stall == Stall::Input {
                record_probe("server.request_refused_for_memory");
                self.session
                    .replies
                    .push_failure(CommandLabel::INVALID, Failure::ClientBuffersFull);
                self.session.is_closing = true;
                self.session.replies.finish_batch(Instant::now(), self.worker.routes.get_ticket());
            }
            self.pause_reading();
            return self.session.is_closing;
        }
        if self.session.write_gate.needs_close_check() {
            self.transport.receive_coalesced_input();
        }
        let is_between_bursts = self.input.get_length() == 0 && !self.input.is_streaming;
        let Poll::Ready(result) = self.input.poll_read(self.transport.get_stream(), context) else {
            self.arrivals.record_empty_socket(Instant::now);
            if self.stall == Stall::Input {
                (self.backlog, self.session.load_gate) = Default::default();
                self.arrivals.record_drained_input(
                    self.input.get_length() > 0 || self.transport.has_partial_record(),
                );
            }
            return false;
        };
        self.record_read(result);
        let ticket = self.transport.get_input_ticket();
        let ticket = ticket.unwrap_or_else(|| self.worker.routes.get_ticket());
        self.ticket = self.ticket.map(|previous| previous.max(ticket));
        if is_between_bursts {
            self.session.router.close_moving_namespaces();
        }
        if !self.session.is_closing {
            self.timers.record_input(self.input.is_streaming);
        }
        true
    }

    #[inline]
    fn record_read(&mut self, result: io::Result<usize>) {
        self.is_end_of_input = !matches!(result, Ok(1..));
        match result {
            Ok(0) => self.arrivals.record_peer_state(PeerState::Closed),
            Ok(byte_count) => {
                let now = Instant::now();
                let earliest_time = self.estimate_arrival_time(now);
                self.socket_wait = poll_monitor::estimate_socket_wait(earliest_time, now);
                self.arrivals.record_read(byte_count, earliest_time, now);
            }
            Err(error) => self.record_reset(&error),
        }
    }

    /// The writes that have arrived still run: a client may send deletes and close without reading.
    #[cold]
    fn record_reset(&mut self, error: &io::Error) {
        tracing::debug!(peer_address = %self.session.peer_address, %error, "connection lost");
        self.arrivals.record_peer_state(PeerState::Reset);
    }

    fn get_read_ahead_bytes(&self) -> usize {
        // A client may send deletes and close. The first reply then discards those that it still holds.
        let needs_all_input =
            self.session.write_gate.needs_close_check() || self.input.is_delete_next();
        match needs_all_input && !self.is_memory_scarce() {
            true => CLOSE_CHECK_READ_AHEAD_BYTES,
            false => STALLED_READ_AHEAD_BYTES,
        }
    }

    fn pause_reading(&mut self) {
        self.arrivals.start_burst(self.estimate_arrival_time(Instant::now()));
    }

    /// Returns the earliest arrival time of input that is read at `now`.
    #[inline]
    fn estimate_arrival_time(&self, now: Instant) -> Instant {
        self.worker.poll_monitor.estimate_arrival_time(now) - self.transport.get_coalescing_delay()
    }

    /// Determines whether the client has closed the connection. Call it once reading has stopped.
    /// Returns false if it is too early to tell.
    #[cold]
    fn try_check_for_close(&mut self) -> bool {
        let Some(arrival) = self.session.write_gate.get_checked_arrival() else { return true };
        let write_timeout = self.worker.server.config.write_timeout.get();
        let deadlines = CheckDeadlines {
            partial_request: arrival.time.min(arrival.latest_time) + write_timeout / 3,
            write: arrival.time + write_timeout,
        };
        let input_end = self.find_input_end();
        self.transport.acknowledge_input();
        let now = Instant::now();
        self.arrivals.record_probe(self.transport.probe_socket(), now);
        let is_finished = self.arrivals.try_finish_close_check(input_end, deadlines, now);
        if is_finished {
            record_probe("server.close_checked");
            self.session.write_gate.finish_close_check();
        }
        is_finished
    }

    fn find_input_end(&mut self) -> InputEnd {
        if self.input.get_length() >= CLOSE_CHECK_READ_AHEAD_BYTES {
            InputEnd::BeyondSendBuffer
        } else if !self.arrivals.is_socket_empty() {
            InputEnd::Unread
        } else if self.transport.has_partial_record() || self.input.has_partial_request() {
            InputEnd::Partial
        } else {
            InputEnd::Complete
        }
    }

    #[inline]
    fn report_abandoned_write(&mut self) {
        let Session { replies, write_gate, .. } = &self.session;
        if self.arrivals.get_peer_state() != PeerState::Open
            && self.abandonment_token.is_none()
            && write_gate.has_unanswered_write(replies)
        {
            self.abandonment_token = Some(self.worker.server.abandonment_token.clone());
            self.worker.record_abandoned_connection(&self.session.peer_address);
        }
    }

    /// Starts a batch of commands, and returns whether anything changed.
    #[inline]
    fn start_commands(&mut self, context: &mut Context<'_>) -> bool {
        if self.session.is_closing || self.input.get_length() == 0 {
            self.stall = Stall::Input;
            return false;
        }
        let (start_time, old_stall) = (Instant::now(), self.stall);
        let (old_length, old_sequence) =
            (self.input.get_length(), self.session.replies.get_next_sequence());
        let (backlog, replies) = (&mut self.backlog, &self.session.replies);
        backlog.record_resumption(start_time);
        backlog.is_store_overloaded = backlog.start_time.is_some()
            && replies.get_running_cost().read_count > 0
            && self.worker.server.engine.get_store().is_overloaded();
        self.session.write_gate.begin_batch();
        self.flow_control.begin_batch(start_time, backlog.start_time.is_none());
        let ticket = *self.ticket.get_or_insert_with(|| self.worker.routes.get_ticket());
        self.transport.prepare_batch(start_time);
        let is_behind_write = self.session.write_gate.has_unanswered_write(&self.session.replies);
        let old_reply_bytes = self.session.replies.get_reply_bytes();
        self.session.replies.reserve_bytes(self.expected_reply_bytes, &self.worker.buffer_pool);
        self.input.restart_prefetch();
        self.stall = self.run_requests(context, start_time, ticket);
        let arrival_time = self.arrivals.get_read_time() - self.socket_wait;
        let reply_bytes =
            (self.session.replies.get_reply_bytes() - old_reply_bytes).min(REPLY_BYTES_PER_STEP);
        self.expected_reply_bytes = reply_bytes.max(self.expected_reply_bytes * 7 / 8);
        self.session.router.finish_batch();
        if self.stall == Stall::Commands {
            let is_held = self.session.router.is_blocked() || self.session.load_gate.is_waiting();
            self.backlog.record_stall(start_time, is_held);
        }
        let has_entries = self.session.replies.get_next_sequence() > old_sequence;
        if has_entries {
            let has_reads = self.session.replies.finish_batch(arrival_time, ticket);
            // A round of this node would start too early for the reads that it forwards to itself.
            self.transport.record_batch(has_reads && self.session.proxy.is_none());
            // A batch that continues a backlog belongs to the same pipeline as the write.
            if has_reads && is_behind_write && old_stall == Stall::Input {
                self.worker.metrics.lock().counters.read_batches_behind_writes_total += 1;
            }
            self.timers.last_command_time = start_time;
            if self.session.replies.is_waiting_for_commit() {
                self.transport.allow_coalescing(start_time);
            }
        }
        has_entries || self.input.get_length() < old_length || self.stall != old_stall
    }

    #[inline]
    fn run_requests(
        &mut self,
        context: &Context<'_>,
        start_time: Instant,
        ticket: RoundTicket,
    ) -> Stall {
        let limits = self.get_limits();
        let session = &mut self.session;
        let server = &self.worker.server;
        let cache_guard = server.engine.get_row_cache().pin();
        let routes = self.worker.routes.get_route_snapshot();
        let prefetcher = CpuPrefetcher { server, cache_guard: &cache_guard, routes };
        let unsent_bytes = self.output.get_length();
        let max_reply_bytes = (limits.reply_bytes.saturating_sub(unsent_bytes))
            .min(session.replies.get_reply_bytes() + REPLY_BYTES_PER_STEP);
        let (arrivals, backlog) = (&mut self.arrivals, self.backlog);
        let create_batch =
            |arrival| RequestBatch::new(&server.config, start_time, arrival, backlog, ticket);
        let is_reset = arrivals.get_peer_state() == PeerState::Reset;
        arrivals.select_request(self.input.get_length() - 1);
        let (mut batch, mut has_write) = (create_batch(arrivals.get_arrival()), false);
        let mut has_read = false;
        for command_count in 0.. {
            match self.input.fill_window(session.is_authenticated(), server.key_hasher) {
                Ok(true) => {}
                Ok(false) => return Stall::Input,
                Err(error) => {
                    session.refuse_connection(error);
                    return Stall::Input;
                }
            }
            let write = self.input.peek_write();
            let is_continuation = (write.and_then(|write| write.first_position))
                .is_some_and(|position| session.write_gate.is_continuation(position));
            let cost = session.replies.get_running_cost();
            if is_continuation {
                // A delay could let the deadline pass between an `HSET` and its `EXPIRE`.
            } else if unsent_bytes >= limits.unsent_bytes {
                return Stall::Output;
            } else if command_count >= COMMANDS_PER_STEP
                || session.replies.get_reply_bytes() >= max_reply_bytes
                || session.replies.get_entry_count() >= limits.unanswered_command_count
                || cost.request_bytes >= limits.request_bytes
                || cost.read_count >= limits.read_count
            {
                break;
            }
            if let Some(write) = write {
                if arrivals.select_request(write.following_bytes) || !has_write {
                    if arrivals.needs_probe(start_time) {
                        arrivals.record_probe(self.transport.probe_socket(), start_time);
                    }
                    (batch, has_write) = (create_batch(arrivals.get_arrival()), true);
                }
                let load_count = session.replies.get_loading_write_count();
                let may_start = is_continuation
                    || self.load_window.has_room(&server.load_limit, &batch, load_count)
                        && self.flow_control.try_start_write(
                            context,
                            &batch,
                            write.request_bytes,
                            cost.request_bytes,
                        );
                if !may_start {
                    break;
                }
            }
            self.input.prefetch_if_due(&prefetcher);
            match self.input.peek_request(&batch) {
                Next::Request(ref request)
                    if is_reset && request.command.kind == CommandKind::Read => {}
                Next::Request(ref request) => {
                    if !has_read && request.command.kind == CommandKind::Read {
                        has_read = true;
                        self.worker.write_scheduler.record_reads(start_time);
                    }
                    if let Flow::Blocked = session.start_command(request, &cache_guard) {
                        self.ticket = None;
                        return Stall::Commands;
                    }
                }
                Next::Invalid(error) => session.refuse_command(CommandLabel::INVALID, error),
                Next::Blank => {}
            }
            self.input.consume_request();
            if session.is_closing || self.input.get_length() == 0 {
                return Stall::Input;
            }
        }
        Stall::Commands
    }

    #[inline]
    fn release_replies(&mut self) -> bool {
        let Session { replies, router, worker, peer_address, user, .. } = &mut self.session;
        let client = ClientLabel { peer_address, user: user.as_ref() };
        let record_redirect = |slot, redirect: &_| router.record_redirect(slot, redirect);
        let mut has_progress =
            replies.release_replies(&mut self.output, worker, client, record_redirect);
        if replies.is_empty() && (self.stall != Stall::Commands || router.is_blocked()) {
            // A command that waited for its guard to be released can now be routed.
            has_progress |= router.release_guards() && router.is_blocked();
        }
        has_progress
    }

    /// Writes once, and returns whether the stream took any bytes.
    #[inline]
    fn poll_output(&mut self, context: &mut Context<'_>) -> bool {
        if self.arrivals.get_peer_state() != PeerState::Reset {
            match self.send_output(context) {
                Ok(has_progress) => return has_progress,
                Err(error) => self.record_reset(&error),
            }
        }
        let had_output = self.has_unsent_output();
        self.output.consume(self.output.get_length());
        self.needs_flush = false;
        had_output
    }

    #[inline]
    fn send_output(&mut self, context: &mut Context<'_>) -> io::Result<bool> {
        let mut has_progress = false;
        if !self.output.is_empty() && self.write_output(context)?.is_ready() {
            self.timers.record_output();
            self.arrivals.record_reply(Instant::now());
            (has_progress, self.needs_flush) = (true, true);
        }
        if self.needs_flush && self.output.is_empty() {
            self.needs_flush =
                Pin::new(self.transport.get_stream()).poll_flush(context)?.is_pending();
        }
        Ok(has_progress)
    }

    /// Passes some of the output to the transport.
    #[inline]
    fn write_output(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self
            .output
            .get_unconsumed_buffer()
            .is_some_and(|buffer| self.transport.try_send_buffer(buffer))
        {
            return Poll::Ready(Ok(()));
        }
        let stream = Pin::new(self.transport.get_stream());
        let byte_count = ready!(stream.poll_write(context, self.output.get_bytes()))?;
        self.output.consume(byte_count);
        Poll::Ready(if byte_count > 0 { Ok(()) } else { Err(io::ErrorKind::WriteZero.into()) })
    }

    #[inline]
    fn is_memory_scarce(&self) -> bool {
        let memory = &self.worker.server.client_memory;
        memory.get_used_bytes() > memory.get_limit_bytes() / 2
    }

    /// Keeps warm buffers for the next pipeline while the node has memory to spare.
    #[inline]
    fn shrink_buffers(&mut self) {
        let capacity = if self.is_memory_scarce() { 4 * 1024 } else { STREAMING_CAPACITY };
        self.input.shrink_to(capacity);
        self.output.release_buffer(&self.worker.buffer_pool);
        self.session.replies.shrink_to(capacity, &self.worker.buffer_pool);
    }

    #[inline]
    fn update_reservation(&mut self) {
        let byte_count = CONNECTION_OVERHEAD_BYTES
            + self.input.get_size_bytes()
            + self.arrivals.get_size_bytes()
            + self.output.buffer.capacity()
            + self.session.get_size_bytes();
        resize_reservation(&mut self.reservation, byte_count);
    }
}

/// Adjusts `reservation` to allocated memory. Small changes are absorbed, because the pool's
/// counter is shared by all threads.
#[inline]
pub(crate) fn resize_reservation(reservation: &mut Reservation, byte_count: usize) {
    const SLACK_BYTES: usize = 4 * 1024;
    let reserved_bytes = reservation.get_byte_count();
    if byte_count > reserved_bytes {
        reservation.force_grow(byte_count - reserved_bytes + SLACK_BYTES);
    } else if reserved_bytes - byte_count > 8 * SLACK_BYTES {
        reservation.shrink(reserved_bytes - byte_count - SLACK_BYTES);
    }
}
