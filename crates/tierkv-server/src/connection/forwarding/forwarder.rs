//! Connects the [`Pipeline`] of one client connection to its reply queue, the links and the clock.

use std::collections::BTreeMap;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::Context;

use futures::FutureExt;
use tierkv_runtime::instrument::record_probe;
use tokio::time::{Instant, Sleep, sleep_until};

use super::command_wait::CommandWait;
use super::destinations::{NodeEnvironment, UsedLinks};
use super::flights::Flights;
use super::hedging::Hedges;
use super::lost_writes::WriteDeadlines;
use super::merge::{Merge, SplitCommand};
use super::remote_watch::RemoteWatch;
use super::request_log::{RequestLog, StoredRequest};
use crate::connection::arrivals::{Arrival, ArrivalTracker};
use crate::connection::limits::Limits;
use crate::connection::reply_gate::LARGE_REPLY_BYTES;
use crate::connection::{AdmissionResult, ReplyQueue, WriteGate};
use crate::pipeline::{Access, Command, CreditLimits, Pipeline, Release};
use crate::worker::Worker;

pub(crate) struct WriteState {
    pub arrival: Arrival,
    /// Present if it was overtaken: the number of checks for a close that had finished by then.
    pub awaited_check_number: Option<u16>,
    pub is_expiry: bool,
    /// It is a transaction whose client expects an element for its `ONCE`.
    pub needs_once_element: bool,
    /// That of the connection's previous write, if this one directly follows it on the same key.
    pub inherited: Option<AdmissionResult>,
}

impl WriteState {
    #[inline]
    pub(super) fn is_continuation(&self) -> bool {
        self.is_expiry && self.inherited == Some(AdmissionResult::Queued)
    }
}

/// What a client's command asks of one slot.
pub(crate) struct Part {
    /// That of the client's command in the reply queue.
    pub sequence: u64,
    /// Present if the command has several parts.
    pub index: Option<u16>,
    pub request: StoredRequest,
    pub is_resp3: bool,
    pub drop_erased_writes: bool,
    pub denies_erase: bool,
    pub lacks_admin_role: bool,
    /// It does not count against [`Limits::unaccepted_bytes`].
    pub is_accepted: bool,
    pub write: Option<Box<WriteState>>,
    /// With the number of its earlier `WATCH` commands.
    pub watch: Option<Box<(Arc<RemoteWatch>, u32)>>,
}

impl Part {
    #[inline]
    fn get_size_bytes(&self) -> usize {
        self.request.get_length() + self.write.as_ref().map_or(0, |_| size_of::<WriteState>())
    }
}

/// The state of the connection that its forwarded commands use.
pub(in crate::connection) struct ConnectionState<'a> {
    pub worker: &'a Arc<Worker>,
    pub replies: &'a mut ReplyQueue,
    pub gate: &'a mut WriteGate,
    pub arrivals: &'a ArrivalTracker,
    pub limits: Limits,
    /// The released replies that the client has not taken.
    pub unsent_bytes: usize,
    pub is_memory_exhausted: bool,
}

pub(crate) struct Forwarder {
    /// Identifies the connection among the recent writes of every owner.
    pub(super) client_id: u64,
    pub(super) pipeline: Pipeline<Part>,
    pub(super) flights: Flights,
    pub(super) hedges: Hedges,
    pub(super) write_deadlines: WriteDeadlines,
    /// By sequence number.
    pub(super) split_commands: BTreeMap<u64, SplitCommand>,
    /// The memory of the parts and of `split_commands`, outside `pipeline`.
    pub(super) heap_bytes: usize,
    pub(super) unaccepted_bytes: usize,
    part_count: usize,
    /// That of the first command that was unanswered at the latest [`Self::record_release`].
    first_sequence: u64,
    command_wait: CommandWait,
    pub requests: RequestLog,
    timer: Option<Pin<Box<Sleep>>>,
    /// That of the write gate at the latest poll.
    finished_check_count: u16,
}

impl Forwarder {
    pub fn new(client_id: u64) -> Self {
        Self {
            client_id,
            pipeline: Pipeline::default(),
            flights: Flights::default(),
            hedges: Hedges::default(),
            write_deadlines: WriteDeadlines::default(),
            split_commands: BTreeMap::new(),
            heap_bytes: 0,
            unaccepted_bytes: 0,
            part_count: 0,
            first_sequence: 0,
            command_wait: CommandWait::default(),
            requests: RequestLog::default(),
            timer: None,
            finished_check_count: 0,
        }
    }

    #[inline]
    pub fn get_pipeline(&self) -> &Pipeline<Part> {
        &self.pipeline
    }

    #[inline]
    pub fn is_idle(&self) -> bool {
        self.pipeline.is_empty() && self.flights.is_empty() && self.hedges.is_empty()
    }

    /// Includes the credit for replies that have not arrived.
    #[inline]
    pub fn get_size_bytes(&self) -> usize {
        self.pipeline.get_size_bytes() + self.heap_bytes + self.pipeline.get_credit_bytes()
    }

    /// Frees the memory of an idle connection above about `capacity` bytes.
    #[inline]
    pub fn shrink_to(&mut self, capacity: usize, worker: &Worker) {
        self.pipeline.shrink_to(2 * capacity);
        self.pipeline.release_storage(&worker.spare_storage);
        self.requests.release_buffer(&worker.buffer_pool);
        if self.pipeline.is_empty() && capacity == 0 {
            self.flights.release_memory();
        }
    }

    /// Returns whether `max_bytes` has no room for a further reply, beside the `reply_bytes` that have arrived.
    #[inline]
    pub(in crate::connection) fn lacks_credit(&self, reply_bytes: usize, max_bytes: usize) -> bool {
        self.pipeline.is_credit_exhausted()
            || reply_bytes + self.pipeline.get_credit_bytes() >= max_bytes
    }

    /// Returns whether the connection must admit no further command, because of the size of its requests.
    #[inline]
    pub(in crate::connection) fn is_full(&self, limits: &Limits) -> bool {
        self.unaccepted_bytes >= limits.unaccepted_bytes
            || self.heap_bytes + self.part_count * Pipeline::<Part>::COMMAND_BYTES
                >= limits.retained_bytes
    }

    /// Adds `command`. If its part is accepted, it has started in place.
    #[inline]
    pub fn add_command(&mut self, command: Command<Part>, worker: &Worker) {
        self.pipeline.reuse_storage(&worker.spare_storage);
        self.heap_bytes += command.payload.get_size_bytes();
        self.part_count += 1;
        if command.payload.is_accepted {
            self.pipeline.add_started_command(command);
        } else {
            self.unaccepted_bytes += command.payload.request.get_length();
            self.hedges.has_new_command = true;
            self.pipeline.add_command(command);
        }
    }

    /// Records that the client's command `sequence` has `part_count` parts.
    pub fn add_split_command(&mut self, sequence: u64, merge: Merge, part_count: usize) {
        record_probe("server.multi_slot_command");
        let command = SplitCommand::new(merge, part_count);
        self.heap_bytes += command.get_size_bytes();
        self.split_commands.insert(sequence, command);
    }

    /// Forgets the commands whose replies have left `replies`, and takes back those that started in place
    /// and have lost their namespace. Returns whether a further poll may make progress.
    #[inline]
    pub(in crate::connection) fn record_release(
        &mut self,
        replies: &mut ReplyQueue,
        worker: &Worker,
    ) -> bool {
        let (first_sequence, recalled) =
            (replies.get_first_sequence(), replies.recall_redirected());
        let old_sequence = std::mem::replace(&mut self.first_sequence, first_sequence);
        let starts_with_read = self.pipeline.get_first_command().is_some_and(|command| {
            command.payload.sequence == old_sequence && command.access == Access::PlainRead
        });
        if recalled.is_empty() && old_sequence == first_sequence {
            if !starts_with_read && !replies.is_empty() {
                self.command_wait.record_poll(replies.has_first_command_ended());
            }
            return false;
        }
        let now = Instant::now();
        let release = Release {
            time: now,
            wait_end_time: (self.command_wait.take_end_time(now))
                .filter(|_| old_sequence < first_sequence && !starts_with_read),
            has_failure: std::mem::take(&mut replies.has_released_failure),
        };
        self.pipeline.remove_answered(release, worker.server.config.read_timeout.get(), |part| {
            let is_answered = part.sequence < first_sequence;
            if is_answered {
                self.heap_bytes -= part.get_size_bytes();
                self.requests.remove_oldest(&part.request);
                self.part_count -= 1;
            }
            is_answered
        });
        if self.pipeline.is_empty() {
            self.hedges.reset();
        }
        for (sequence, refusal) in recalled {
            record_probe("server.local_command_recalled");
            let number = self.pipeline.find_number(|part| part.sequence < sequence);
            self.refuse_command(number, refusal, now);
        }
        true
    }

    /// Call it before the first batch of input that has waited behind no other.
    #[inline]
    pub(in crate::connection) fn record_input_start(
        &mut self,
        arrival_time: Instant,
        now: Instant,
    ) {
        self.pipeline.record_input_start(arrival_time, now);
    }

    /// Call it before each admission or dispatch, and after replies have been sent.
    #[inline]
    pub(in crate::connection) fn record_output(&mut self, is_output_full: bool) {
        self.pipeline.record_output(is_output_full, Instant::now);
    }

    /// Returns whether anything happened. After an error, the connection must close without a reply.
    #[inline]
    pub(in crate::connection) fn poll_commands(
        &mut self,
        context: &mut Context<'_>,
        state: &mut ConnectionState<'_>,
    ) -> io::Result<bool> {
        let now = Instant::now();
        state.replies.max_held_bytes = state.limits.reply_bytes;
        let mut has_progress = self.poll_responses(context, state, now)?;
        has_progress |= self.poll_hedges(context, state, now);
        let check_count = state.gate.get_finished_check_count();
        if std::mem::replace(&mut self.finished_check_count, check_count) != check_count {
            self.pipeline.request_pass();
        }
        let (mut used_links, worker) = (UsedLinks::new(), state.worker);
        self.pipeline.dispatch_commands(&mut NodeEnvironment {
            worker,
            credit_limits: get_credit_limits(state),
            gate: state.gate,
            arrivals: state.arrivals,
            now,
            cached_links: &mut worker.cached_links.lock(),
            routes: None,
            expired_slot: None,
            has_refusing_link: false,
            used_links: &mut used_links,
        });
        has_progress |= self.send_batches(state, &used_links, now);
        has_progress |= self.send_hedges(state, now);
        if self.pipeline.has_waiting_command() {
            has_progress |= state.replies.release_eagerly();
        }
        while let Some((number, failure)) = self.pipeline.take_failure() {
            self.fail_part(number, failure, state);
            has_progress = true;
        }
        let (has_failed, write_deadline) = self.expire_writes(state, now);
        Ok(has_progress || has_failed || self.poll_timer(context, worker, write_deadline, now))
    }

    /// Returns whether `write_deadline` or the pipeline's next deadline has passed.
    #[inline]
    fn poll_timer(
        &mut self,
        context: &mut Context<'_>,
        worker: &Worker,
        write_deadline: Option<Instant>,
        now: Instant,
    ) -> bool {
        let read_timeout = worker.server.config.read_timeout.get();
        let deadlines =
            [self.pipeline.get_next_deadline(read_timeout), self.hedges.pass_time, write_deadline];
        let Some(deadline) = deadlines.into_iter().flatten().min() else { return false };
        let timer = self.timer.get_or_insert_with(|| Box::pin(sleep_until(deadline)));
        // An early wake-up is harmless, and cheaper than moving the timer for each fetch.
        if timer.deadline() <= now || timer.deadline() > deadline {
            timer.as_mut().reset(deadline);
        }
        timer.poll_unpin(context).is_ready()
    }
}

#[inline]
fn get_credit_limits(state: &ConnectionState<'_>) -> CreditLimits {
    let (memory, limits) = (&state.worker.server.client_memory, &state.limits);
    let held_bytes = state.replies.get_reply_bytes() + state.unsent_bytes;
    let spare_bytes = (memory.get_limit_bytes() / 2).saturating_sub(memory.get_used_bytes());
    let total_bytes = limits.reply_bytes.saturating_sub(held_bytes);
    let is_client_reading =
        state.unsent_bytes < limits.unsent_bytes && !state.replies.is_first_ready();
    CreditLimits {
        total_bytes,
        urgent_bytes: total_bytes.max(spare_bytes / 2),
        leading_bytes: if is_client_reading {
            limits.reply_bytes.saturating_sub(state.unsent_bytes).max(1)
        } else {
            0
        },
        max_reply_bytes: if state.is_memory_exhausted {
            LARGE_REPLY_BYTES
        } else {
            u32::MAX as usize
        },
    }
}
