//! Starts the commands of one stream in order, under the limits of a client connection.
//!
//! Invariant: a command that names a predecessor starts only if that one has started in this stream, and
//! no command of its slot has been refused since (F5).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use parking_lot::Mutex;
use tierkv_cluster::RoundTicket;
use tierkv_format::SLOT_COUNT;
use tierkv_runtime::Reservation;
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tokio::task::coop::unconstrained;
use tokio::time::{Instant, Sleep, sleep_until};

use super::outcomes::StartedCommand;
use super::write_expiry::get_max_arrival_ns;
use super::{Origin, Responder, StreamWaker, WokenStreams};
use crate::connection::arrivals::Arrival;
use crate::connection::backlog::Backlog;
use crate::connection::byte_queue::ByteQueue;
use crate::connection::cpu_prefetch::CpuPrefetcher;
use crate::connection::flow_control::FlowControl;
use crate::connection::forwarding::decode_arrival;
use crate::connection::input::{Input, Next, STREAMING_CAPACITY};
use crate::connection::limits::{Limits, Step, may_start_late_write, select_limits};
use crate::connection::load_window::LoadWindow;
use crate::connection::write_gate::get_start_deadline;
use crate::connection::{AdmissionResult, LoadGate, RequestBatch, WriteGate, resize_reservation};
use crate::handlers::{Flow, Session, Wait};
use crate::link::{BatchHeader, ClockOffset, ForwardedCommand};
use crate::monitoring::CommandLabel;
use crate::pipeline::{Access, CommandNumber, MIN_CREDIT_BYTES, Refusal};
use crate::worker::Worker;

/// The client ID and the stream number.
pub(super) type StreamKey = (u64, u64);

/// The memory of a stream without its buffers.
const STREAM_OVERHEAD_BYTES: usize = 4 * 1024;

/// A request that lacks its last response.
pub(super) struct RunningBatch {
    pub request_number: u64,
    pub header: BatchHeader,
    /// The size of the descriptors of the commands that have not started.
    pub descriptor_bytes: usize,
    /// The number of its elements in [`Stream::started`].
    pub started_count: usize,
    clock_offset: ClockOffset,
    receive_time: Instant,
}

pub(super) struct Stream {
    pub(super) session: Session,
    pub(super) batches: VecDeque<RunningBatch>,
    pub(super) started: VecDeque<StartedCommand>,
    /// The commands that the latest step has refused.
    pub(super) refusals: Vec<(CommandNumber, Refusal)>,
    pub(super) refused_slots: BTreeMap<u16, Refusal>,
    /// The slots whose reservations end with the running batch, which may have further writes to them.
    released_slots: BTreeSet<u16>,
    /// The number of final elements of `batches` that have commands to start.
    waiting_batch_count: usize,
    /// That of the first command since the stream was last without unfinished ones.
    first_number: Option<CommandNumber>,
    descriptors: ByteQueue,
    input: Input,
    /// How much of the next command's requests has run. Only a transaction has several.
    consumed_bytes: usize,
    /// The size of the latest reply that needed credit.
    last_reply_bytes: usize,
    backlog: Backlog,
    flow_control: FlowControl,
    load_window: LoadWindow,
    /// Ends a delay by `flow_control`.
    timer: Option<Pin<Box<Sleep>>>,
    waker_state: Arc<StreamWaker>,
    reservation: Reservation,
}

/// What the commands of one step share.
struct StepContext<'a> {
    origin: &'a Origin,
    task: &'a Context<'a>,
    prefetcher: CpuPrefetcher<'a>,
    limits: Limits,
    is_link_open: bool,
    max_arrival_ns: i64,
    allows_overdraft: bool,
}

impl Stream {
    pub fn new(worker: &Arc<Worker>, woken: Arc<WokenStreams>) -> Box<Self> {
        Box::new(Self {
            session: Session::for_link(worker.clone()),
            batches: VecDeque::new(),
            started: VecDeque::new(),
            refusals: Vec::new(),
            refused_slots: BTreeMap::new(),
            released_slots: BTreeSet::new(),
            waiting_batch_count: 0,
            first_number: None,
            descriptors: ByteQueue::default(),
            input: Input::new(),
            consumed_bytes: 0,
            last_reply_bytes: 0,
            backlog: Backlog::default(),
            flow_control: FlowControl::new(worker.clone()),
            load_window: LoadWindow::default(),
            timer: None,
            waker_state: Arc::new(StreamWaker(Mutex::new((StreamKey::default(), woken)))),
            reservation: worker.server.client_memory.force_reserve(0),
        })
    }

    /// Removes the state of the previous stream, which may be another client's.
    #[inline]
    pub fn assign_key(&mut self, key: StreamKey, woken: Arc<WokenStreams>) {
        *self.waker_state.0.lock() = (key, woken);
        (self.first_number, self.backlog, self.last_reply_bytes) = Default::default();
        self.refused_slots.clear();
        let session = &mut self.session;
        session.write_gate =
            WriteGate::for_link(key.0, session.worker.server.cluster.get_incarnation());
        (session.load_gate, session.replies.last_load_failure) = (LoadGate::default(), None);
        session.read_sequence = Default::default();
    }

    #[inline]
    fn get_size_bytes(&self) -> usize {
        self.session.get_size_bytes()
            + self.input.get_size_bytes()
            + self.descriptors.buffer.capacity()
            + self.started.capacity() * size_of::<StartedCommand>()
    }

    /// Returns whether an ended stream is small enough to keep without a reservation.
    #[inline]
    pub fn is_reusable(&self) -> bool {
        self.input.get_length() == 0 && self.get_size_bytes() <= STREAMING_CAPACITY
    }

    #[inline]
    pub fn add_batch(
        &mut self,
        request_number: u64,
        header: BatchHeader,
        clock_offset: ClockOffset,
        descriptors: &[u8],
        requests: &[u8],
    ) {
        let pool = &self.session.worker.buffer_pool;
        pool.reserve_bytes(&mut self.descriptors.buffer, descriptors.len());
        self.descriptors.buffer.extend_from_slice(descriptors);
        self.input.append_bytes(requests, pool);
        self.waiting_batch_count += 1;
        self.batches.push_back(RunningBatch {
            request_number,
            header,
            descriptor_bytes: descriptors.len(),
            started_count: 0,
            clock_offset,
            receive_time: Instant::now(),
        });
    }

    /// Runs at most one step. It is ready once every batch has its last response.
    #[inline]
    pub fn poll_commands(&mut self, origin: &Origin, responder: &mut impl Responder) -> Poll<()> {
        let waker = Waker::from(self.waker_state.clone());
        let context = &mut Context::from_waker(&waker);
        // Tokio's budget would suspend finished commands one by one. A step is bounded instead.
        let step =
            std::future::poll_fn(|context| Poll::Ready(self.run_step(origin, context, responder)));
        let has_progress = pin!(unconstrained(step)).poll(context) == Poll::Ready(true);
        let pool = &origin.worker.buffer_pool;
        if self.waiting_batch_count == 0 {
            self.input.release_buffer(pool);
            self.descriptors.release_buffer(pool);
            (self.backlog, self.session.load_gate, self.timer) = Default::default();
        } else if has_progress || self.poll_timer(context) {
            // This schedules the next step behind the thread's other tasks and its I/O.
            let _ = pin!(tokio::task::yield_now()).poll(context);
        }
        self.session.replies.shrink_to(STREAMING_CAPACITY / 4, pool);
        if self.batches.is_empty() {
            self.session.router.release_guards();
            self.reservation.shrink(usize::MAX);
            return Poll::Ready(());
        }
        let byte_count = STREAM_OVERHEAD_BYTES + self.get_size_bytes();
        resize_reservation(&mut self.reservation, byte_count);
        Poll::Pending
    }

    /// Returns whether a delay by flow control has ended.
    fn poll_timer(&mut self, context: &mut Context<'_>) -> bool {
        self.timer = self.flow_control.get_resume_time().map(|time| Box::pin(sleep_until(time)));
        self.timer.as_mut().is_some_and(|timer| timer.as_mut().poll(context).is_ready())
    }

    /// Returns whether anything happened that may let further commands start.
    #[inline]
    fn run_step(
        &mut self,
        origin: &Origin,
        context: &mut Context<'_>,
        responder: &mut impl Responder,
    ) -> bool {
        let (mut has_progress, mut started_index) = (false, None);
        if self.waiting_batch_count > 0 {
            let index = self.batches.len() - self.waiting_batch_count;
            has_progress = self.start_commands(origin, context, index);
            has_progress |= self.session.load_gate.poll_wait(context);
            self.waiting_batch_count -= usize::from(self.batches[index].descriptor_bytes == 0);
            started_index = Some(index);
        }
        let Session { replies, router, .. } = &mut self.session;
        self.flow_control.report_unacknowledged_bytes(replies.get_running_cost().request_bytes);
        replies.max_held_bytes =
            select_limits(&origin.worker.server, self.reservation.get_byte_count()).reply_bytes;
        while replies.poll_waits(context, &origin.worker, router, None) {
            has_progress = true;
        }
        self.load_window.record_load_count(replies.get_loading_write_count());
        self.flow_control.report_unacknowledged_bytes(replies.get_running_cost().request_bytes);
        self.send_responses(origin, started_index, responder) || has_progress
    }

    /// Starts or refuses commands of the batch at `index`, and returns whether there were any.
    #[inline]
    fn start_commands(&mut self, origin: &Origin, task: &Context<'_>, index: usize) -> bool {
        let (worker, server, now) = (&origin.worker, &origin.worker.server, Instant::now());
        let RunningBatch { header, clock_offset, receive_time, descriptor_bytes, .. } =
            self.batches[index];
        let ticket = match header.witness_digest {
            Some(_) => RoundTicket::DELEGATED,
            None => worker.routes.get_ticket(),
        };
        let (fence, cache_guard) = (origin.fence.lock(), server.engine.get_row_cache().pin());
        let reserved_bytes = self.reservation.get_byte_count();
        let routes = worker.routes.get_route_snapshot();
        let context = StepContext {
            origin,
            task: &Context::from_waker(task.waker()),
            prefetcher: CpuPrefetcher { server, cache_guard: &cache_guard, routes },
            limits: select_limits(server, reserved_bytes),
            is_link_open: *fence,
            max_arrival_ns: get_max_arrival_ns(server.start_time, receive_time, clock_offset),
            allows_overdraft: header.allows_overdraft,
        };
        let Session { replies, router, reply_gate, .. } = &mut self.session;
        let first_sequence = replies.get_next_sequence();
        router.release_closed_guards(replies.get_first_sequence()..first_sequence);
        reply_gate.update_state(&server.client_memory, reserved_bytes);
        self.backlog.begin_step(server, replies, now);
        self.flow_control.begin_batch(now, self.backlog.start_time.is_none());
        let backlog = self.backlog;
        let create_batch =
            |arrival| RequestBatch::new(&server.config, now, arrival, backlog, ticket);
        let (mut reads, mut writes) = (create_batch(Arrival::at(receive_time)), None);
        let (mut step, mut credit_bytes) = (Step::new(now, replies), header.credit_bytes as usize);
        let (mut has_read, mut has_dependent_read, mut has_late_read) = (false, false, false);
        let mut descriptors = std::mem::take(&mut self.descriptors);
        let mut remaining = &descriptors.get_bytes()[..descriptor_bytes];
        while !remaining.is_empty() {
            let mut following = remaining;
            let Some(command) = ForwardedCommand::decode_from(&mut following) else {
                // The entry node treats commands without an outcome as lost.
                remaining = &[];
                break;
            };
            let is_continuation =
                command.write.is_some_and(|write| write.inherited == Some(AdmissionResult::Queued));
            if !is_continuation && step.is_full(&self.session.replies) {
                break;
            }
            let batch = match command.write {
                Some(write) if !is_bug_planted("forwarded_write_loses_arrival") => {
                    writes.take_if(|(times, _)| *times != write.arrival);
                    let decode =
                        || decode_arrival(server.start_time, write.arrival, clock_offset, now);
                    &writes.get_or_insert_with(|| (write.arrival, create_batch(decode()))).1
                }
                _ => {
                    reads.backlog.forwarded_deadline = (command.load_timeout_us)
                        .map(|timeout_us| receive_time + Duration::from_micros(timeout_us));
                    &reads
                }
            };

            let Poll::Ready(refusal) = self.start_command(
                &context,
                &command,
                batch,
                credit_bytes,
                is_continuation,
                &mut step,
            ) else {
                break;
            };
            if let Some(Refusal::NoCredit { .. }) = refusal {
                credit_bytes = 0;
            } else if refusal.is_none() && command.access.needs_credit() {
                credit_bytes = credit_bytes.saturating_sub(self.last_reply_bytes);
                has_read |= command.access == Access::PlainRead;
                has_late_read |= command.load_timeout_us.is_some() && command.write.is_none();
                has_dependent_read |= command.predecessor.is_some();
            }
            self.record_start(origin, index, &command, refusal);
            remaining = following;
        }
        let started_bytes = descriptor_bytes - remaining.len();
        descriptors.consume(started_bytes);
        self.descriptors = descriptors;
        self.batches[index].descriptor_bytes -= started_bytes;
        self.batches[index].header.credit_bytes = credit_bytes as u64;
        while self.batches[index].descriptor_bytes == 0
            && let Some(slot) = self.released_slots.pop_first()
        {
            server.slot_reservations.release_slot(slot, header.client_id);
        }
        if has_read {
            worker.write_scheduler.record_reads(now);
        }
        let Session { replies, router, load_gate, .. } = &mut self.session;
        self.backlog.record_stall(now, load_gate.is_waiting());
        router.finish_batch();
        if replies.get_next_sequence() > first_sequence {
            replies.finish_batch(receive_time, ticket);
            // A write may follow a dependent read, which then cannot be repeated.
            if !has_dependent_read {
                replies.limit_loaded_replies(credit_bytes);
            }
            // The later reads may have more time left (F7).
            if has_late_read {
                replies.release_eagerly();
            }
        }
        started_bytes > 0 || descriptor_bytes == 0
    }

    /// Returns why `command` had no effect, or `Pending` if it waits for an event.
    #[inline(always)]
    fn start_command(
        &mut self,
        context: &StepContext<'_>,
        command: &ForwardedCommand,
        batch: &RequestBatch,
        credit_bytes: usize,
        is_continuation: bool,
        step: &mut Step,
    ) -> Poll<Option<Refusal>> {
        let server = context.prefetcher.server;
        if let Some(refusal) = self.find_refusal(command, context.is_link_open) {
            return Poll::Ready(Some(refusal));
        } else if command.write.is_some_and(|write| write.arrival.time_ns > context.max_arrival_ns)
            && !is_bug_planted("future_arrival_accepted")
        {
            // The response corrects the entry node's clock offset.
            return Poll::Ready(Some(Refusal::Retry));
        } else if credit_bytes == 0 && command.access.needs_credit() {
            // The entry node learns the size of a write's reply only after its commit.
            let reply_bytes =
                if command.access.is_write() { self.last_reply_bytes as u32 } else { 0 };
            return Poll::Ready(Some(Refusal::NoCredit { reply_bytes }));
        } else if command.write.is_some()
            && batch.start_time >= get_start_deadline(server, batch.arrival.time, is_continuation)
            && !is_bug_planted("no_write_deadline")
        {
            return Poll::Ready(Some(Refusal::Expired));
        }
        let (session, request_bytes) = (&mut self.session, command.request_bytes as usize);
        let (cost, load_count) =
            (session.replies.get_running_cost(), session.replies.get_loading_write_count());
        // Each unanswered write takes memory that no credit covers.
        let unanswered_count = session.replies.get_entry_count();
        let is_memory_full = unanswered_count >= context.limits.unanswered_command_count
            && server.is_client_memory_exhausted()
            && !may_start_late_write(batch, unanswered_count);
        let may_start = is_continuation
            || self.consumed_bytes > 0
            || (cost.read_count < context.limits.read_count
                && (command.write.is_none()
                    || (!is_memory_full
                        && self.load_window.has_room(&server.load_limit, batch, load_count)
                        && (self.flow_control).try_start_write(
                            context.task,
                            batch,
                            request_bytes,
                            cost.request_bytes,
                        ))));
        if !may_start {
            return Poll::Pending;
        }
        session.write_gate.expiry_time =
            context.origin.boot_clock_lead.find_write_expiry(command, batch.arrival.time);
        session.begin_forwarded_command(
            command,
            credit_bytes.max(if context.allows_overdraft { usize::MAX } else { MIN_CREDIT_BYTES }),
        );
        // Only the reply to the last request of a transaction is sent.
        let mut old_reply_bytes = 0;
        while self.consumed_bytes < request_bytes {
            old_reply_bytes = session.replies.get_reply_bytes();
            if !matches!(self.input.fill_window(true, server.key_hasher), Ok(true)) {
                return Poll::Ready(Some(Refusal::Unreachable));
            }
            self.input.prefetch_if_due(&context.prefetcher);
            if let Next::Request(request) = &self.input.peek_request(batch) {
                let (watches, cache_guard) =
                    (&context.origin.watches, context.prefetcher.cache_guard);
                if let Flow::Blocked(wait) =
                    session.start_forwarded_request(request, command, watches, cache_guard)
                {
                    return convert_wait(session, wait).map(Some);
                }
                step.record_command(request.command);
            } else {
                session.refuse_command(CommandLabel::INVALID, "ERR invalid forwarded request");
            }
            self.consumed_bytes += self.input.consume_request();
        }
        if command.access.needs_credit() {
            self.last_reply_bytes = session.replies.get_reply_bytes() - old_reply_bytes;
        }
        Poll::Ready(None)
    }

    #[inline(always)]
    fn find_refusal(&mut self, command: &ForwardedCommand, is_link_open: bool) -> Option<Refusal> {
        let first_number = *self.first_number.get_or_insert(command.number);
        match command.predecessor {
            Some(number)
                if number < first_number && !is_bug_planted("unknown_predecessor_passes") =>
            {
                record_probe("server.predecessor_unknown");
                return Some(Refusal::Retry);
            }
            _ if self.refused_slots.is_empty() => {}
            Some(_) if is_bug_planted("refusal_is_not_repeated") => {}
            Some(_) => match self.refused_slots.get(&command.slot) {
                Some(Refusal::NoCredit { .. }) => {
                    return Some(Refusal::NoCredit { reply_bytes: 0 });
                }
                Some(refusal) => return Some(*refusal),
                None => {}
            },
            None => drop(self.refused_slots.remove(&command.slot)),
        }
        if !is_link_open || usize::from(command.slot) >= SLOT_COUNT {
            return Some(Refusal::Unreachable);
        }
        let epoch = self
            .session
            .router
            .find_served_epoch(command.slot, command.access == Access::PlainRead);
        (epoch != Some(command.epoch) || command.request_bytes == 0)
            .then_some(Refusal::NoOwner { epoch: epoch.unwrap_or(0) })
    }

    #[inline(always)]
    fn record_start(
        &mut self,
        origin: &Origin,
        index: usize,
        command: &ForwardedCommand,
        refusal: Option<Refusal>,
    ) {
        let (batch, server) = (&mut self.batches[index], &origin.worker.server);
        if self.consumed_bytes > 0 {
            let end_sequence = self.session.replies.get_next_sequence();
            let (number, slot, is_refused) = (command.number, command.slot, refusal.is_some());
            self.started.push_back(StartedCommand {
                number,
                end_sequence,
                slot,
                is_reported: is_refused,
            });
            batch.started_count += 1;
        }
        let mut is_repeated_refusal = false;
        if let Some(refusal) = refusal {
            self.refusals.push((command.number, refusal));
            is_repeated_refusal = self.refused_slots.insert(command.slot, refusal).is_some();
            while self.consumed_bytes < command.request_bytes as usize
                && let Ok(true) = self.input.fill_window(true, server.key_hasher)
            {
                self.consumed_bytes += self.input.consume_request();
            }
        }
        self.consumed_bytes = 0;
        if command.access != Access::PlainRead {
            self.session.finish_forwarded_command();
        }
        if command.write.is_some_and(|write| write.was_overtaken)
            && !is_repeated_refusal
            && !is_bug_planted("no_slot_reservation")
        {
            if let Some(Refusal::Overtaken { .. }) = refusal {
                let client_id = batch.header.client_id;
                server.slot_reservations.reserve_slot(command.slot, client_id, Instant::now());
                self.released_slots.remove(&command.slot);
            } else {
                self.released_slots.insert(command.slot);
            }
        }
    }
}

/// A stream waits only for what its own commands cause. For anything else the entry node decides.
#[cold]
fn convert_wait(session: &mut Session, wait: Wait) -> Poll<Refusal> {
    Poll::Ready(match wait {
        Wait::Replies | Wait::Disk | Wait::Session => return Poll::Pending,
        Wait::Route => Refusal::NoOwner { epoch: 0 },
        Wait::Reservation => Refusal::SlotReserved,
        Wait::Memory => Refusal::NoMemory,
        Wait::Credit { reply_bytes } => Refusal::NoCredit { reply_bytes },
        Wait::CloseCheck => {
            let needs_hold = session.write_gate.get_hold().is_some();
            session.write_gate.finish_close_check(false);
            Refusal::Overtaken { needs_hold }
        }
    })
}
