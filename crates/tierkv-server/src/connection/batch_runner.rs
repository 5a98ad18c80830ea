//! Starts the buffered requests of a connection in order, one batch at a time, until a limit applies.

use std::sync::Arc;
use std::task::Context;

use tierkv_cluster::RoundTicket;
use tierkv_commands::{Command, CommandId, CommandKind, Role, WriteKind};
use tokio::time::Instant;

use super::backlog::Backlog;
use super::cpu_prefetch::CpuPrefetcher;
use super::flow_control::FlowControl;
use super::input::Next;
use super::limits::{
    DEFAULT_LIMITS, Limits, REDUCED_LIMITS, REPLY_BYTES_PER_STEP, Step, may_start_late_write,
    try_reserve_whole_step,
};
use super::load_window::LoadWindow;
use super::lookahead::Lookahead;
use super::read_scheduler::ReadTurn;
use super::reader::Reader;
use super::request_batch::RequestBatch;
use super::transport::{PeerState, Transport};
use super::write_gate::MAX_CONTINUATION_COUNT;
use super::write_scheduler::ReplyTurn;
use super::{COMMANDS_PER_STEP, ReplyQueue};
use crate::handlers::{Flow, Session};
use crate::monitoring::CommandLabel;
use crate::worker::Worker;

/// This many discarded reads of a reset connection count as one command of a step.
const DISCARDS_PER_COMMAND: usize = 8;

/// Why a connection starts no further command.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stall {
    /// It has no complete request.
    Input,
    /// The client does not read. Input is still buffered, because many clients send a whole
    /// pipeline before they read.
    Output,
    /// Earlier commands must finish, or a write has a [`super::WriteDelay`]. Both take bounded time,
    /// and TCP flow control slows the client.
    Commands,
}

pub(super) struct Budget {
    pub limits: Limits,
    /// The released replies that the client has not taken.
    pub unsent_bytes: usize,
}

pub(super) struct BatchRunner {
    /// The session's worker, to borrow while the session changes.
    worker: Arc<Worker>,
    backlog: Backlog,
    flow_control: FlowControl,
    load_window: LoadWindow,
    read_turn: ReadTurn,
    /// From [`try_reserve_whole_step`], until that step releases replies.
    pub whole_step_token: Option<Arc<()>>,
    reply_turn: ReplyTurn,
    /// Covers all input that has been read. `None` after a command was blocked: what it waited for may
    /// have taken effect on another node, so its confirmation must start afterwards.
    ticket: Option<RoundTicket>,
    stall: Stall,
    /// The consecutive commands that bypassed the limits. The write gate counts only those that reach it.
    continuation_count: u32,
    lookahead: Lookahead,
    /// The size of the replies to a recent large batch.
    expected_reply_bytes: usize,
    batch_start_time: Instant,
    /// The start of the latest batch that was not empty.
    last_command_time: Instant,
    /// The sequence number after the latest command whose reply may have the deadline of a read.
    read_end_sequence: u64,
}

/// Returns whether the reply to `command`, which has just started, has the deadline of a write or none.
#[inline]
fn is_write_reply(command: &Command, session: &Session) -> bool {
    match command.id {
        CommandId::Multi | CommandId::Wait | CommandId::WaitAof => true,
        CommandId::Exec => session.write_gate.is_last_command_write(&session.replies),
        _ => command.role == Role::Write,
    }
}

impl BatchRunner {
    pub fn new(worker: Arc<Worker>) -> Self {
        let now = Instant::now();
        Self {
            backlog: Backlog::default(),
            flow_control: FlowControl::new(worker.clone()),
            load_window: LoadWindow::default(),
            read_turn: ReadTurn::default(),
            whole_step_token: None,
            reply_turn: ReplyTurn::new(&worker.write_scheduler),
            ticket: None,
            stall: Stall::Input,
            continuation_count: 0,
            lookahead: Lookahead::default(),
            expected_reply_bytes: 0,
            batch_start_time: now,
            last_command_time: now,
            read_end_sequence: 0,
            worker,
        }
    }

    #[inline]
    pub fn get_stall(&self) -> Stall {
        self.stall
    }

    pub fn get_last_command_time(&self) -> Instant {
        self.last_command_time
    }

    /// Returns how many of the latest released replies can be delayed without missing a deadline (A9).
    /// A read has one only for its failure.
    pub fn count_delayable_replies(&self, replies: &ReplyQueue) -> u64 {
        let get_end = |last_sequence: Option<u64>| last_sequence.map_or(0, |last| last + 1);
        let failed_read_end =
            self.read_end_sequence.min(get_end(replies.get_last_failure_sequence()));
        let indeterminate_end = get_end(replies.get_last_indeterminate_sequence());
        replies.get_first_sequence().saturating_sub(failed_read_end.max(indeterminate_end))
    }

    /// Returns when flow control stops delaying the next write, if no other event ends its wait.
    #[inline]
    pub fn get_resume_time(&self) -> Option<Instant> {
        self.flow_control.get_resume_time()
    }

    /// Records a batch that was refused instead of started.
    pub fn skip_batch(&mut self, stall: Stall) {
        self.flow_control.begin_batch(Instant::now(), true);
        self.stall = stall;
    }

    /// Records input that had arrived when `ticket` was issued.
    #[inline]
    pub fn record_input(&mut self, ticket: RoundTicket) {
        self.ticket = self.ticket.map(|previous| previous.max(ticket));
    }

    /// Records that the socket is empty, and that all complete requests have started.
    #[inline]
    pub fn end_backlog(&mut self) {
        self.backlog = Backlog::default();
    }

    /// Makes the buffered requests count as arrived now. Their user's rate limit has delayed them (F7).
    pub fn renew_input_time(&mut self) {
        self.backlog.input_time = Some(Instant::now());
    }

    /// Drives the started commands, and frees their part of the windows. Returns whether any ended.
    #[inline]
    pub fn poll_waits(&mut self, context: &mut Context<'_>, session: &mut Session) -> bool {
        let Session { replies, router, .. } = session;
        self.flow_control.report_unacknowledged_bytes(replies.get_running_cost().request_bytes);
        let has_progress =
            replies.poll_waits(context, &self.worker, router, Some(&mut self.reply_turn));
        self.load_window.record_load_count(replies.get_loading_write_count());
        self.flow_control.report_unacknowledged_bytes(replies.get_running_cost().request_bytes);
        has_progress
    }

    /// Starts a batch of commands, and returns whether anything changed.
    #[inline]
    pub fn start_commands(
        &mut self,
        context: &Context<'_>,
        session: &mut Session,
        reader: &mut Reader,
        transport: &impl Transport,
        get_budget: impl FnOnce(&Session) -> Budget,
    ) -> bool {
        if session.is_closing || reader.get_length() == 0 {
            self.stall = Stall::Input;
            return false;
        }
        let (start_time, old_stall) = (Instant::now(), self.stall);
        let (old_length, old_sequence) = (reader.get_length(), session.replies.get_next_sequence());
        let (backlog, replies) = (&mut self.backlog, &mut session.replies);
        // A backlog that is shed empties the socket before the input behind a full window arrives.
        let burst_time = reader.get_arrivals().get_burst_time();
        if replies.last_load_failure > Some(burst_time) {
            backlog.start_time.get_or_insert(burst_time);
        }
        // The first request may have been incomplete since an earlier burst.
        if old_stall == Stall::Input
            && backlog.input_time.replace(burst_time) != Some(burst_time)
            && let Some(proxy) = &mut session.proxy
        {
            proxy.forwarder.record_input_start(burst_time, start_time);
        }
        backlog.begin_step(&self.worker.server, replies, start_time);
        session.write_gate.begin_batch();
        self.flow_control.begin_batch(start_time, backlog.start_time.is_none());
        let ticket = *self.ticket.get_or_insert_with(|| self.worker.routes.get_ticket());
        transport.prepare_batch(start_time);
        let is_behind_write = session.write_gate.has_unanswered_write(&session.replies);
        let old_reply_bytes = session.replies.get_reply_bytes();
        session.replies.reserve_bytes(self.expected_reply_bytes, &self.worker.buffer_pool);
        self.batch_start_time = start_time;
        let budget = get_budget(session);
        let is_output_full = budget.unsent_bytes >= budget.limits.unsent_bytes;
        session.reply_gate.is_output_full = is_output_full;
        self.lookahead.begin_batch(is_output_full, &session.replies);
        self.stall = match self.run_requests(context, session, reader, transport, ticket, budget) {
            Stall::Commands if is_output_full => Stall::Output,
            stall => stall,
        };
        let arrival_time = reader.get_latency_start_time();
        let reply_bytes =
            (session.replies.get_reply_bytes() - old_reply_bytes).min(REPLY_BYTES_PER_STEP);
        self.expected_reply_bytes = reply_bytes.max(self.expected_reply_bytes * 7 / 8);
        session.router.finish_batch();
        if self.stall == Stall::Commands {
            let is_held = session.router.is_blocked() || session.load_gate.is_waiting();
            self.backlog.record_stall(start_time, is_held);
        }
        let has_entries = session.replies.get_next_sequence() > old_sequence;
        if has_entries {
            transport.record_batch(session.replies.needs_confirmation());
            let has_reads = session.replies.finish_batch(arrival_time, ticket);
            if session.proxy.is_some() {
                session.replies.limit_loaded_replies(usize::MAX);
            }
            // A batch that continues a backlog belongs to the same pipeline as the write.
            if has_reads && is_behind_write && old_stall == Stall::Input {
                self.worker.metrics.lock().counters.read_batches_behind_writes_total += 1;
            }
            self.last_command_time = start_time;
            if session.is_waiting_for_commit() {
                transport.allow_coalescing(start_time);
            }
        }
        has_entries || reader.get_length() < old_length || self.stall != old_stall
    }

    #[inline]
    fn run_requests(
        &mut self,
        context: &Context<'_>,
        session: &mut Session,
        reader: &mut Reader,
        transport: &impl Transport,
        ticket: RoundTicket,
        Budget { mut limits, unsent_bytes }: Budget,
    ) -> Stall {
        let ((input, arrivals), start_time) = (reader.get_requests(), self.batch_start_time);
        input.restart_prefetch();
        arrivals.may_half_close = session.may_half_close();
        let server = &self.worker.server;
        let cache_guard = server.engine.get_row_cache().pin();
        let routes = self.worker.routes.get_route_snapshot();
        let prefetcher = CpuPrefetcher { server, cache_guard: &cache_guard, routes };
        let mut max_reply_bytes = limits.reply_bytes.saturating_sub(unsent_bytes);
        let mut step = Step::new(start_time, &session.replies);
        arrivals.select_request(input.get_length() - 1);
        let input_time = self.backlog.input_time.max(Some(arrivals.get_selected_burst_time()));
        self.backlog.input_time = input_time;
        let backlog = self.backlog;
        let create_batch =
            |arrival| RequestBatch::new(&server.config, start_time, arrival, backlog, ticket);
        let is_reset = arrivals.get_peer_state() == PeerState::Reset;
        let (mut batch, mut has_write) = (create_batch(arrivals.get_arrival()), false);
        let (mut has_read, mut needs_turn) = (false, session.proxy.is_some());
        loop {
            match input.fill_window(session.is_authenticated(), server.key_hasher) {
                Ok(true) => {}
                Ok(false) => return Stall::Input,
                Err(error) => {
                    session.refuse_connection(error);
                    return Stall::Input;
                }
            }
            let write = input.peek_write();
            let is_continuation = self.continuation_count < MAX_CONTINUATION_COUNT
                && write
                    .filter(|write| write.kind == WriteKind::Expiry || session.proxy.is_none())
                    .and_then(|write| write.first_position)
                    .is_some_and(|position| session.write_gate.is_continuation(position));
            let cost = session.replies.get_running_cost();
            if is_continuation {
                // A delay could let the deadline pass between an `HSET` and its `EXPIRE`.
            } else if step.is_full(&session.replies)
                || match (&session.proxy, session.reply_gate.is_output_full) {
                    (None, true) => true,
                    (Some(_), true) => !self.lookahead.has_room(&limits, &session.replies),
                    (None, false) => session.replies.get_reply_bytes() >= max_reply_bytes,
                    (Some(proxy), false) => proxy
                        .forwarder
                        .lacks_credit(session.replies.get_reply_bytes(), max_reply_bytes),
                }
                || (session.replies.get_entry_count() >= limits.unanswered_command_count
                    && !(write.is_some()
                        && may_start_late_write(&batch, session.replies.get_entry_count())))
                || cost.request_bytes >= limits.request_bytes
                || cost.read_count >= limits.read_count
                || session.proxy.as_ref().is_some_and(|proxy| {
                    proxy.forwarder.is_full(&limits)
                        && (write.is_none()
                            || proxy.forwarder.is_full(&DEFAULT_LIMITS)
                            || !self.flow_control.try_exceed_share(&batch))
                })
            {
                break;
            }
            if let Some(write) = write {
                if arrivals.select_request(write.following_bytes) || !has_write {
                    if arrivals.needs_probe(start_time) {
                        arrivals.record_probe(transport.probe_socket(), start_time);
                    }
                    arrivals.record_data_commands(start_time);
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
            if needs_turn && write.is_none() {
                if self.whole_step_token.is_some()
                    || !self.read_turn.try_start_reads(
                        context,
                        &self.worker.read_scheduler,
                        input.get_length(),
                    )
                {
                    break;
                }
                needs_turn = false;
                if session.replies.is_empty()
                    && unsent_bytes == 0
                    && session.is_authenticated()
                    && let Some(token) = try_reserve_whole_step(server, &limits)
                {
                    self.whole_step_token = Some(token);
                    limits =
                        Limits { retained_bytes: REDUCED_LIMITS.reply_bytes, ..REDUCED_LIMITS };
                    max_reply_bytes = limits.reply_bytes;
                }
            }
            if !is_reset {
                input.prefetch_if_due(&prefetcher);
            }
            match input.peek_request(&batch) {
                Next::Request(ref request)
                    if is_reset
                        && request.command.kind == CommandKind::Read
                        && !session.is_in_transaction() =>
                {
                    // Under overload, clients that time out leave several times as many reads as were served.
                    input.consume_request();
                    let count = input.discard_reads(DISCARDS_PER_COMMAND * COMMANDS_PER_STEP);
                    (0..=count / DISCARDS_PER_COMMAND).for_each(|_| step.record_skipped_request());
                    match input.get_length() {
                        0 => return Stall::Input,
                        _ => continue,
                    }
                }
                Next::Request(ref request) => {
                    if !has_read && request.command.kind == CommandKind::Read {
                        has_read = true;
                        arrivals.record_data_commands(start_time);
                        self.worker.write_scheduler.record_reads(start_time);
                    }
                    if let Flow::Blocked(_) = session.start_command(request, &cache_guard) {
                        self.ticket = None;
                        return Stall::Commands;
                    }
                    step.record_command(request.command);
                    if !is_write_reply(request.command, session) {
                        self.read_end_sequence = session.replies.get_next_sequence();
                    }
                }
                Next::Invalid(error) => {
                    session.refuse_command(CommandLabel::INVALID, error);
                    step.record_skipped_request();
                }
                Next::Blank => step.record_skipped_request(),
            }
            input.consume_request();
            if session.reply_gate.is_output_full {
                self.lookahead.record_command(&session.replies);
            }
            self.continuation_count = if is_continuation { self.continuation_count + 1 } else { 0 };
            if session.is_closing || input.get_length() == 0 {
                return Stall::Input;
            }
        }
        Stall::Commands
    }
}
