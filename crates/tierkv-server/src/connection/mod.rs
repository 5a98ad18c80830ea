//! One client connection: reads requests, starts them in order and writes their replies.
//!
//! A connection is one task. It never waits for a single command: it starts commands until a limit
//! applies, and [`ReplyQueue`] restores the order of their replies.

mod backlog;
mod byte_queue;
mod input;
mod pending_writes;
mod release_condition;
mod reply_queue;
mod router;
mod timers;
mod write_scheduler;

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use tierkv_runtime::Reservation;
use tierkv_runtime::instrument::record_probe;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::{Instant, timeout};

pub(crate) use self::backlog::Backlog;
use self::byte_queue::ByteQueue;
pub(crate) use self::input::Request;
use self::input::{Input, Next, STREAMING_CAPACITY};
pub(crate) use self::pending_writes::KeyUse;
pub(crate) use self::release_condition::ReleaseCondition;
pub(crate) use self::reply_queue::{Cost, OperationResult, ReplyQueue};
pub(crate) use self::router::{HeldNamespace, Router, Routing};
use self::timers::Timers;
pub(crate) use self::write_scheduler::{WriteScheduler, WriteTurn};
use crate::failure::Failure;
use crate::handlers::{Flow, Session};
use crate::monitoring::CommandLabel;
use crate::worker::Worker;

/// A pause in the input of this length ends a pipeline. The protocol has no other marker.
const PIPELINE_GAP: Duration = Duration::from_millis(50);

/// Work between two polls of the other connections: at most this many steps of this many commands.
const STEPS_PER_TURN: usize = 3;
const COMMANDS_PER_STEP: usize = 256;

/// The limits at which a connection stops starting commands.
struct Limits {
    unanswered_command_count: usize,
    /// The size of the requests that wait for a commit.
    request_bytes: usize,
    /// The number of keys that are being loaded from the SSD or the store.
    read_count: usize,
    /// Replies that the client has not read.
    reply_bytes: usize,
    /// Input that is buffered while the client does not read.
    input_bytes: usize,
}

const DEFAULT_LIMITS: Limits = Limits {
    unanswered_command_count: 32 * 1024,
    request_bytes: 64 << 20,
    read_count: 512,
    reply_bytes: 8 << 20,
    input_bytes: 256 << 20,
};

/// For unauthenticated connections, and for all while the client buffers are exhausted.
const RESTRICTED_LIMITS: Limits = Limits {
    unanswered_command_count: 32,
    request_bytes: 1 << 20,
    read_count: 32,
    reply_bytes: 16 << 10,
    input_bytes: 32 << 10,
};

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
    /// Earlier commands must finish, or a write waits for its time slice. Both take bounded time,
    /// and TCP flow control slows the client.
    Commands,
}

/// When a connection sends replies that are ready.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum SendMode {
    Immediate,
    /// After the other runnable connections have read their requests. Sends in a burst wake a client
    /// less often. A stream that batches sends itself does not need this.
    Batched,
}

enum Turn {
    Yield,
    Close,
}

pub(crate) struct Connection<S> {
    /// The session's worker, to borrow while the session changes.
    worker: Arc<Worker>,
    stream: S,
    input: Input,
    session: Session,
    output: ByteQueue,
    stall: Stall,
    is_end_of_input: bool,
    needs_flush: bool,
    send_mode: SendMode,
    /// Input has arrived since the last postponed send.
    may_postpone_send: bool,
    timers: Timers,
    reservation: Reservation,
}

impl<S: AsyncRead + AsyncWrite + Unpin> Connection<S> {
    pub fn new(
        worker: Arc<Worker>,
        stream: S,
        peer_address: Arc<str>,
        send_mode: SendMode,
    ) -> Self {
        Self {
            stream,
            input: Input::new(),
            output: ByteQueue::default(),
            stall: Stall::Input,
            is_end_of_input: false,
            needs_flush: false,
            send_mode,
            may_postpone_send: false,
            timers: Timers::new(&worker.server),
            reservation: worker.server.client_memory.force_reserve(0),
            session: Session::new(worker.clone(), peer_address),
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
        let Self { mut stream, session, input, .. } = self;
        drop((session, input));
        let linger = async {
            let mut buffer = vec![0; 16 * 1024];
            if stream.shutdown().await.is_ok() {
                while let Ok(Ok(1..)) = timeout(LINGER_IDLE_TIMEOUT, stream.read(&mut buffer)).await
                {
                }
            }
        };
        let _ = timeout(LINGER_TIMEOUT, linger).await;
    }

    fn poll_turn(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Turn>> {
        self.session.write_turn.poll_wait(context);
        for _ in 0..STEPS_PER_TURN {
            let mut has_progress = self.poll_input(context)?;
            has_progress |= self.start_commands(context);
            self.session.write_turn.end_batch();
            has_progress |= self.session.router.poll_wait(context);
            has_progress |= self.session.replies.poll_operations(context);
            has_progress |= self.release_replies();
            if self.postpone_send() {
                context.waker().wake_by_ref();
                return Poll::Pending;
            }
            has_progress |= self.poll_output(context)?;
            if has_progress {
                continue;
            }
            let has_more_commands =
                !self.session.is_closing && (!self.is_end_of_input || self.stall != Stall::Input);
            if !has_more_commands && self.session.replies.is_empty() && !self.has_unsent_output() {
                return Poll::Ready(Ok(Turn::Close));
            }
            if !self.poll_timers(context)? {
                self.shrink_buffers();
                self.update_reservation();
                return Poll::Pending;
            }
        }
        self.update_reservation();
        Poll::Ready(Ok(Turn::Yield))
    }

    /// Returns true once for a short pipeline that is answered. A long one must end its turn with a
    /// real yield, which polls the sockets of the other connections.
    #[inline]
    fn postpone_send(&mut self) -> bool {
        std::mem::take(&mut self.may_postpone_send)
            && self.stall == Stall::Input
            && !self.input.is_streaming
            && !self.output.is_empty()
    }

    fn has_unsent_output(&self) -> bool {
        !self.output.is_empty() || self.needs_flush
    }

    #[inline]
    fn get_limits(&self) -> &'static Limits {
        let is_restricted =
            !self.session.is_authenticated() || self.worker.server.is_client_memory_exhausted();
        if is_restricted { &RESTRICTED_LIMITS } else { &DEFAULT_LIMITS }
    }

    /// Reads once, and returns whether anything happened.
    #[inline]
    fn poll_input(&mut self, context: &mut Context<'_>) -> io::Result<bool> {
        if self.session.is_closing {
            self.input.discard();
        } else if self.stall == Stall::Commands {
            return Ok(false);
        }
        if self.is_end_of_input {
            return Ok(false);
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
                self.finish_batch(Instant::now());
            }
            return Ok(self.session.is_closing);
        }
        let is_between_bursts = self.input.get_length() == 0 && !self.input.is_streaming;
        let Poll::Ready(byte_count) = self.input.poll_read(&mut self.stream, context)? else {
            if self.stall == Stall::Input {
                self.session.backlog = Backlog::default();
            }
            return Ok(false);
        };
        self.is_end_of_input = byte_count == 0;
        self.may_postpone_send = self.send_mode == SendMode::Batched && is_between_bursts;
        if is_between_bursts {
            self.session.router.close_moving_namespaces();
        }
        if !self.session.is_closing {
            self.timers.record_input(self.input.is_streaming);
        }
        Ok(true)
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
        let Session { backlog, router, replies, .. } = &mut self.session;
        backlog.record_resumption(start_time);
        router.backlog_start_time = backlog.start_time;
        backlog.is_store_overloaded = backlog.start_time.is_some()
            && replies.get_running_cost().read_count > 0
            && self.worker.server.engine.get_store().is_overloaded();
        self.session.write_turn.begin_batch(start_time);
        self.stall = self.run_requests(context);
        if self.stall == Stall::Commands {
            self.session.backlog.record_stall(start_time, self.session.router.is_blocked());
        }
        let has_entries = self.session.replies.get_next_sequence() > old_sequence;
        if has_entries {
            self.finish_batch(start_time);
            self.timers.last_command_time = start_time;
            self.session.write_turn.record_batch(self.session.replies.get_first_sequence());
        }
        has_entries || self.input.get_length() < old_length || self.stall != old_stall
    }

    #[inline]
    fn run_requests(&mut self, context: &mut Context<'_>) -> Stall {
        let limits = self.get_limits();
        let session = &mut self.session;
        let server = &self.worker.server;
        let cache_guard = server.engine.get_row_cache().pin();
        let unsent_bytes = self.output.get_length();
        for _ in 0..COMMANDS_PER_STEP {
            match self.input.fill_window(session.is_authenticated(), server, &cache_guard) {
                Ok(true) => {}
                Ok(false) => return Stall::Input,
                Err(error) => {
                    session.refuse_connection(error);
                    return Stall::Input;
                }
            }
            let cost = session.replies.get_running_cost();
            if unsent_bytes >= limits.reply_bytes {
                return Stall::Output;
            } else if unsent_bytes + session.replies.get_reply_bytes() >= limits.reply_bytes
                || session.replies.get_entry_count() >= limits.unanswered_command_count
                || cost.request_bytes >= limits.request_bytes
                || cost.read_count >= limits.read_count
            {
                return Stall::Commands;
            }
            match self.input.peek_request() {
                Next::Request(request) => {
                    let is_write = request.may_write();
                    if is_write && !session.write_turn.try_start_write(context) {
                        return Stall::Commands;
                    }
                    let flow = session.start_command(request, &cache_guard);
                    if is_write {
                        session.write_turn.charge_write(session.replies.get_next_sequence());
                    }
                    if let Flow::Blocked = flow {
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
    fn finish_batch(&mut self, start_time: Instant) {
        let confirmations = self.session.router.finish_batch();
        self.session.replies.finish_batch(start_time, confirmations);
    }

    #[inline]
    fn release_replies(&mut self) -> bool {
        let Session { replies, router, worker, peer_address, .. } = &mut self.session;
        let record_redirect = |slot, redirect: &_| router.record_redirect(slot, redirect);
        let mut has_progress =
            replies.release_replies(&mut self.output, worker, peer_address, record_redirect);
        if replies.is_empty() && (self.stall != Stall::Commands || router.is_blocked()) {
            // A command that waited for its guard to be released can now be routed.
            has_progress |= router.release_guards() && router.is_blocked();
        }
        has_progress
    }

    /// Writes once, and returns whether the stream took any bytes.
    #[inline]
    fn poll_output(&mut self, context: &mut Context<'_>) -> io::Result<bool> {
        let mut has_progress = false;
        if !self.output.is_empty()
            && let Poll::Ready(byte_count) =
                Pin::new(&mut self.stream).poll_write(context, self.output.get_bytes())?
        {
            if byte_count == 0 {
                return Err(io::ErrorKind::WriteZero.into());
            }
            self.output.consume(byte_count);
            self.timers.record_output();
            (has_progress, self.needs_flush) = (true, true);
        }
        if self.needs_flush && self.output.is_empty() {
            self.needs_flush = Pin::new(&mut self.stream).poll_flush(context)?.is_pending();
        }
        Ok(has_progress)
    }

    /// Keeps warm buffers for the next pipeline while the node has memory to spare.
    #[inline]
    fn shrink_buffers(&mut self) {
        let memory = &self.worker.server.client_memory;
        let is_scarce = memory.get_used_bytes() > memory.get_limit_bytes() / 2;
        let capacity = if is_scarce { 4 * 1024 } else { STREAMING_CAPACITY };
        self.input.shrink_to(capacity);
        self.output.shrink_to(capacity);
        self.session.replies.shrink_to(capacity);
    }

    #[inline]
    fn update_reservation(&mut self) {
        let byte_count = CONNECTION_OVERHEAD_BYTES
            + self.input.get_size_bytes()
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
