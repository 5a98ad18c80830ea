//! Puts the replies of concurrently running commands back in request order.
//!
//! A command whose rows are in memory renders its reply into `staged`, where it waits for its batch's
//! confirmation or for its commit. Any other command is an operation whose result arrives later.
//! Commands that start together form a batch.
//!
//! Invariants:
//! - No reply leaves before its batch's confirmations have ended (R1). If one failed, the replies
//!   that depend on it are replaced.
//! - A command is never redirected if a later write to its slot may apply, because the resent
//!   command would run after that write.
//! - After a redirect, the later replies for that slot are the same redirect.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tierkv_cluster::{NamespaceGuard, RoundTicket};
use tierkv_commands::{Protocol, ReplyWriter};
use tierkv_runtime::instrument::record_probe;
use tokio::time::Instant;

use super::byte_queue::ByteQueue;
use super::commit_waits::{Commit, CommitWait, CommitWaits, FinishedWaits};
use super::confirmation_waits::{ConfirmationWait, ConfirmationWaits, FailedConfirmations};
use super::pending_writes::PendingWrites;
use super::redirect_filter::RedirectFilter;
use super::release_condition::ReleaseCondition;
use super::router::Router;
use super::row_loads::{LoadOutcome, LoadingRead, RowLoads};
use super::write_scheduler::ReplyTurn;
use crate::buffer_pool::BufferPool;
use crate::failure::{Failure, Redirect};
use crate::monitoring::{ClientLabel, CommandLabel, LatencyRecorder};
use crate::worker::Worker;

/// An estimate of the memory of an operation's future and of its node in the set.
const OPERATION_BYTES: usize = 768;
/// Work in one call is limited, so that other connections get their turn.
const MAX_COMPLETIONS_PER_POLL: usize = 256;
const MAX_COMPLETED_BYTES_PER_POLL: usize = 1 << 20;

pub(crate) type OperationResult = Result<Vec<u8>, Failure>;

enum Body {
    /// The length of the reply in `staged`.
    Staged(usize),
    /// A staged reply that waits for its commit.
    Committing(usize),
    /// A staged reply whose commit failed.
    Replaced(u32, Box<Failure>),
    Running,
    Finished(Box<OperationResult>),
}

struct Entry {
    label: CommandLabel,
    condition: ReleaseCondition,
    body: Body,
}

struct Batch {
    /// The sequence number after its last entry.
    end_sequence: u64,
    start_time: Instant,
    /// Counts its confirmation and its reads that load a row, so that its replies leave in one send.
    unfinished_count: usize,
    failed_confirmations: FailedConfirmations,
}

/// The part of an operation that follows its loads.
pub(crate) struct RemainingOperation<F>(pub F);

enum Completion {
    Loads { read_count: usize, remainder: BoxFuture<'static, Completion> },
    Commit { waits: Vec<CommitWait>, failure: Option<Failure> },
    Reply { sequence: u64, cost: Cost, result: OperationResult },
    Confirmations { sequence: u64, failures: FailedConfirmations },
}

/// What a running operation counts against the connection's limits.
#[derive(Clone, Copy, Default)]
pub(crate) struct Cost {
    pub request_bytes: usize,
    /// The number of keys whose values it loads in order to reply with them.
    pub read_count: usize,
}

#[derive(Default)]
pub(crate) struct ReplyQueue {
    entries: VecDeque<Entry>,
    first_sequence: u64,
    batches: VecDeque<Batch>,
    staged: ByteQueue,
    /// The bytes of `staged` that belong to entries; the rest is the reply being rendered.
    staged_entry_bytes: usize,
    finished_bytes: usize,
    operations: FuturesUnordered<BoxFuture<'static, Completion>>,
    confirmation_waits: ConfirmationWaits,
    commit_waits: CommitWaits,
    row_loads: RowLoads,
    /// The reads of the current batch that load a row.
    batch_load_count: usize,
    running_cost: Cost,
    loading_write_count: usize,
    pub writes: PendingWrites,
    pub redirect_filter: RedirectFilter,
    /// When a load from the SSD or the store last failed.
    pub last_load_failure: Option<Instant>,
    /// Redirects that were decided after their command started, each with the sequence number below
    /// which it repeats. The router refuses the commands that start later.
    sent_redirects: BTreeMap<u16, (Redirect, u64)>,
    /// The highest sequence number in `sent_redirects`.
    sent_redirects_end: u64,
    /// Entries below this sequence number are not withheld.
    withholding_sequence: u64,
    is_withholding: bool,
    last_indeterminate_sequence: Option<u64>,
}

impl ReplyQueue {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Returns whether the reply to any further command must wait for a commit.
    #[inline]
    pub fn is_waiting_for_commit(&self) -> bool {
        !self.commit_waits.is_empty()
    }

    #[inline]
    pub fn get_entry_count(&self) -> usize {
        self.entries.len()
    }

    #[inline]
    pub fn get_next_sequence(&self) -> u64 {
        self.first_sequence + self.entries.len() as u64
    }

    /// Returns the sequence number of the latest command whose reply was `INDETERMINATE`.
    pub fn get_last_indeterminate_sequence(&self) -> Option<u64> {
        self.last_indeterminate_sequence
    }

    #[inline]
    pub fn get_running_cost(&self) -> Cost {
        self.running_cost
    }

    /// Returns the number of keys of the requests in the write queue that wait for a row.
    #[inline]
    pub(super) fn get_loading_write_count(&self) -> usize {
        self.loading_write_count
    }

    #[inline]
    pub fn get_first_sequence(&self) -> u64 {
        self.first_sequence
    }

    #[inline]
    pub fn get_reply_bytes(&self) -> usize {
        self.staged_entry_bytes + self.finished_bytes
    }

    pub fn get_size_bytes(&self) -> usize {
        self.staged.buffer.capacity()
            + self.finished_bytes
            + self.entries.capacity() * size_of::<Entry>()
            + self.batches.capacity() * size_of::<Batch>()
            + self.operations.len() * OPERATION_BYTES
            + self.confirmation_waits.get_size_bytes()
            + self.commit_waits.get_size_bytes()
            + self.row_loads.get_size_bytes()
            + self.writes.get_size_bytes()
    }

    /// Frees the memory of an empty queue above about `capacity` bytes.
    pub fn shrink_to(&mut self, capacity: usize, pool: &BufferPool) {
        self.staged.release_buffer(pool);
        if self.row_loads.is_empty() && self.row_loads.get_size_bytes() > capacity {
            self.row_loads = RowLoads::default();
        }
        if self.is_empty() {
            // The next entries then reuse the first cache lines.
            self.entries.clear();
        }
        if self.is_empty() && self.entries.capacity() * size_of::<Entry>() > capacity {
            (self.entries, self.batches, self.writes) = Default::default();
            (self.confirmation_waits, self.commit_waits) = Default::default();
        }
    }

    /// Makes room for `byte_count` more bytes of replies.
    #[inline]
    pub fn reserve_bytes(&mut self, byte_count: usize, pool: &BufferPool) {
        pool.reserve_bytes(&mut self.staged.buffer, byte_count);
    }

    /// Returns the writer for an immediate reply, which [`Self::push_rendered`] then queues.
    #[inline]
    pub fn get_writer(&mut self, protocol: Protocol) -> ReplyWriter<'_> {
        ReplyWriter::new(&mut self.staged.buffer, protocol)
    }

    /// Queues the rendered reply, which is sent once `condition` holds.
    #[inline]
    pub fn push_rendered(&mut self, label: CommandLabel, condition: ReleaseCondition) {
        assert!(
            matches!(condition, ReleaseCondition::Immediate | ReleaseCondition::Confirmed(_)),
            "a rendered reply has no operation or commit to wait for"
        );
        self.push_staged(label, condition, Body::Staged);
    }

    #[inline]
    fn push_staged(
        &mut self,
        label: CommandLabel,
        condition: ReleaseCondition,
        create_body: impl FnOnce(usize) -> Body,
    ) {
        let length = self.staged.get_length() - self.staged_entry_bytes;
        self.staged_entry_bytes += length;
        self.entries.push_back(Entry { label, condition, body: create_body(length) });
    }

    /// Returns the condition for a reply that is rendered from the state of the namespace of `guard`.
    #[inline]
    pub fn require_confirmation(&mut self, guard: &NamespaceGuard) -> ReleaseCondition {
        ReleaseCondition::Confirmed(self.confirmation_waits.join_confirmation(guard))
    }

    /// Queues the reply that was rendered from the state of the namespace of `guard`.
    #[inline]
    pub fn push_read(&mut self, label: CommandLabel, guard: &NamespaceGuard) {
        let condition = self.require_confirmation(guard);
        self.push_staged(label, condition, Body::Staged);
    }

    /// Queues a read of the state of the namespace of `guard`, whose row the SSD is reading.
    #[inline]
    pub fn push_load(&mut self, label: CommandLabel, guard: &NamespaceGuard, read: LoadingRead) {
        let condition = ReleaseCondition::Loaded(self.confirmation_waits.join_confirmation(guard));
        let sequence = self.push_running(label, condition, read.get_cost());
        self.batch_load_count += 1;
        self.row_loads.add_read(sequence, read);
    }

    /// Copies a reply that was rendered elsewhere.
    pub fn append_rendered(&mut self, reply: &[u8]) {
        self.staged.buffer.extend_from_slice(reply);
    }

    /// Removes the rendered reply that is not queued yet.
    pub fn take_rendered(&mut self) -> Vec<u8> {
        let length = self.staged.get_length() - self.staged_entry_bytes;
        self.staged.buffer.drain(self.staged.buffer.len() - length..).collect()
    }

    pub fn push_failure(&mut self, label: CommandLabel, failure: Failure) {
        let body = Body::Finished(Box::new(Err(failure)));
        self.entries.push_back(Entry { label, condition: ReleaseCondition::Immediate, body });
    }

    /// Queues an operation. It must end in bounded time, and confirm ownership by itself.
    pub fn push_operation(
        &mut self,
        label: CommandLabel,
        cost: Cost,
        operation: impl Future<Output = OperationResult> + Send + 'static,
    ) {
        self.push_operation_with_condition(label, ReleaseCondition::Completed, cost, operation);
    }

    /// Queues an operation that itself waits for `condition`.
    pub fn push_operation_with_condition(
        &mut self,
        label: CommandLabel,
        condition: ReleaseCondition,
        cost: Cost,
        operation: impl Future<Output = OperationResult> + Send + 'static,
    ) {
        let sequence = self.push_running(label, condition, cost);
        self.batch_load_count += usize::from(is_loading_read(condition, cost));
        let completion = operation.map(move |result| Completion::Reply { sequence, cost, result });
        self.operations.push(completion.boxed());
    }

    /// Queues an operation whose `cost.read_count` applies only until `load` ends.
    pub fn push_loading_operation<F: Future<Output = OperationResult> + Send + 'static>(
        &mut self,
        label: CommandLabel,
        condition: ReleaseCondition,
        mut cost: Cost,
        load: impl Future<Output = RemainingOperation<F>> + Send + 'static,
    ) {
        let sequence = self.push_running(label, condition, cost);
        let read_count = std::mem::take(&mut cost.read_count);
        self.loading_write_count += read_count;
        self.operations.push(Box::pin(load.map(move |RemainingOperation(operation)| {
            let remainder =
                operation.map(move |result| Completion::Reply { sequence, cost, result });
            Completion::Loads { read_count, remainder: remainder.boxed() }
        })));
    }

    /// Adds the entry of a forwarded command, and returns its sequence number.
    pub(super) fn push_forwarded(&mut self, label: CommandLabel, cost: Cost) -> u64 {
        self.batch_load_count += usize::from(is_loading_read(ReleaseCondition::Forwarded, cost));
        self.push_running(label, ReleaseCondition::Forwarded, cost)
    }

    pub(super) fn finish_forwarded(&mut self, sequence: u64, cost: Cost, result: OperationResult) {
        self.record_completion(Completion::Reply { sequence, cost, result });
    }

    fn push_running(
        &mut self,
        label: CommandLabel,
        condition: ReleaseCondition,
        cost: Cost,
    ) -> u64 {
        let sequence = self.get_next_sequence();
        self.entries.push_back(Entry { label, condition, body: Body::Running });
        if let (ReleaseCondition::Committed, Some(slot)) = (condition, label.slot) {
            self.writes.start_write(sequence, slot);
        }
        self.running_cost.request_bytes += cost.request_bytes;
        self.running_cost.read_count += cost.read_count;
        sequence
    }

    /// Queues the rendered reply, which is sent once `commit` is visible and `condition` holds.
    #[inline]
    pub fn push_committing(
        &mut self,
        label: CommandLabel,
        condition: ReleaseCondition,
        request_bytes: usize,
        commit: Commit,
    ) {
        let sequence = self.get_next_sequence();
        assert_eq!(condition == ReleaseCondition::Committed, commit.has_own_write);
        self.push_staged(label, condition, Body::Committing);
        if commit.has_own_write {
            self.writes.start_write(sequence, label.slot.expect("a write has a slot"));
        }
        self.running_cost.request_bytes += request_bytes;
        self.commit_waits.add_wait(CommitWait { sequence, request_bytes, commit });
    }

    /// Ends the batch of the entries since the previous call; there must be at least one. Returns
    /// whether the batch needs a confirmation.
    #[inline]
    pub(super) fn finish_batch(&mut self, start_time: Instant, ticket: RoundTicket) -> bool {
        let start_sequence =
            self.batches.back().map_or(self.first_sequence, |batch| batch.end_sequence);
        let end_sequence = self.get_next_sequence();
        let is_confirming =
            self.confirmation_waits.finish_batch(start_sequence..end_sequence, ticket);
        let unfinished_count =
            std::mem::take(&mut self.batch_load_count) + usize::from(is_confirming);
        let failed_confirmations = Vec::new();
        self.batches.push_back(Batch {
            end_sequence,
            start_time,
            unfinished_count,
            failed_confirmations,
        });
        unfinished_count > 0
    }

    /// Drives the confirmations, commits and operations, and returns whether any of them ended.
    #[inline]
    pub(super) fn poll_waits(
        &mut self,
        context: &mut Context<'_>,
        worker: &Arc<Worker>,
        router: &Router,
        reply_turn: Option<&mut ReplyTurn>,
    ) -> bool {
        let mut has_progress = false;
        while let Some((wait, is_confirmed)) =
            self.confirmation_waits.take_finished(context, worker)
        {
            match is_confirmed {
                true => self.find_batch(wait.sequences.start).unfinished_count -= 1,
                false => self.start_confirmation_operation(worker, router, &wait),
            }
            has_progress = true;
        }
        let mut finish_wait = |context: &mut Context<'_>| {
            let Some(finished) = self.commit_waits.take_finished(context, router) else {
                return false;
            };
            match finished {
                FinishedWaits::Visible(wait) => self.finish_commit_wait(&wait, None),
                FinishedWaits::Undecided(waits) => {
                    self.start_commit_operations(worker, router, waits)
                }
            }
            true
        };
        match reply_turn {
            Some(turn) => has_progress |= turn.release_replies(context, finish_wait),
            None => {
                while finish_wait(context) {
                    has_progress = true;
                }
            }
        }
        has_progress |= !self.row_loads.is_empty() && self.poll_loads(context, worker, router);
        self.poll_operations(context) || has_progress
    }

    fn poll_loads(
        &mut self,
        context: &mut Context<'_>,
        worker: &Arc<Worker>,
        router: &Router,
    ) -> bool {
        self.row_loads.poll_reads(context);
        let byte_limit = self.finished_bytes + MAX_COMPLETED_BYTES_PER_POLL;
        let mut completion_count = 0;
        while completion_count < MAX_COMPLETIONS_PER_POLL
            && self.finished_bytes < byte_limit
            && let Some((sequence, cost, outcome)) = self.row_loads.take_outcome(worker, router)
        {
            let complete = move |result| Completion::Reply { sequence, cost, result };
            match outcome {
                LoadOutcome::Reply(reply) => self.record_completion(complete(Ok(reply))),
                LoadOutcome::Operation(operation) => {
                    let entry = &mut self.entries[(sequence - self.first_sequence) as usize];
                    entry.condition = ReleaseCondition::Completed;
                    self.operations.push(operation.map(complete).boxed());
                }
            }
            completion_count += 1;
        }
        completion_count > 0
    }

    #[cold]
    fn start_confirmation_operation(
        &mut self,
        worker: &Arc<Worker>,
        router: &Router,
        wait: &ConfirmationWait,
    ) {
        let namespaces = wait.sequences.clone().filter_map(|sequence| {
            self.entries[(sequence - self.first_sequence) as usize]
                .condition
                .get_confirmed_namespace()
        });
        let confirmations = wait.confirm_namespaces(worker.clone(), router, namespaces.collect());
        let sequence = wait.sequences.start;
        let finish = move |failures| Completion::Confirmations { sequence, failures };
        self.operations.push(confirmations.map(finish).boxed());
    }

    #[cold]
    fn start_commit_operations(
        &mut self,
        worker: &Arc<Worker>,
        router: &Router,
        waits_by_commit: BTreeMap<Commit, Vec<CommitWait>>,
    ) {
        for (commit, waits) in waits_by_commit {
            let (worker, guard) = (worker.clone(), router.get_guard(commit.namespace).clone());
            self.operations.push(Box::pin(async move {
                let failure = worker.wait_for_commit(&guard, commit).await.err();
                Completion::Commit { waits, failure }
            }));
        }
    }

    #[inline]
    fn find_batch(&mut self, sequence: u64) -> &mut Batch {
        let index = self.batches.partition_point(|batch| batch.end_sequence <= sequence);
        &mut self.batches[index]
    }

    #[inline]
    fn finish_commit_wait(&mut self, wait: &CommitWait, failure: Option<&Failure>) {
        self.running_cost.request_bytes -= wait.request_bytes;
        let entry = &mut self.entries[(wait.sequence - self.first_sequence) as usize];
        let (&Body::Committing(length), Some(slot)) = (&entry.body, entry.label.slot) else {
            unreachable!("push_committing created the entry")
        };
        if wait.commit.has_own_write {
            self.writes.finish_write(wait.sequence, slot, may_apply(entry.condition, failure));
        }
        entry.body = match failure {
            None => Body::Staged(length),
            Some(failure) => Body::Replaced(length as u32, Box::new(failure.clone())),
        };
    }

    #[inline]
    fn poll_operations(&mut self, context: &mut Context<'_>) -> bool {
        let byte_limit = self.finished_bytes + MAX_COMPLETED_BYTES_PER_POLL;
        let mut completion_count = 0;
        while !self.operations.is_empty()
            && completion_count < MAX_COMPLETIONS_PER_POLL
            && self.finished_bytes < byte_limit
            && let Poll::Ready(Some(completion)) = self.operations.poll_next_unpin(context)
        {
            self.record_completion(completion);
            completion_count += 1;
        }
        completion_count > 0
    }

    fn record_completion(&mut self, completion: Completion) {
        match completion {
            Completion::Loads { read_count, remainder } => {
                self.running_cost.read_count -= read_count;
                self.loading_write_count -= read_count;
                self.operations.push(remainder);
            }
            Completion::Commit { waits, failure } => {
                waits.iter().for_each(|wait| self.finish_commit_wait(wait, failure.as_ref()));
            }
            Completion::Reply { sequence, cost, result } => {
                self.running_cost.request_bytes -= cost.request_bytes;
                self.running_cost.read_count -= cost.read_count;
                if cost.read_count > 0 && matches!(result, Err(Failure::Unavailable(_))) {
                    self.last_load_failure = Some(Instant::now());
                }
                self.finished_bytes += result.as_ref().map_or(0, Vec::len);
                let entry = &mut self.entries[(sequence - self.first_sequence) as usize];
                if let (ReleaseCondition::Committed, Some(slot)) =
                    (entry.condition, entry.label.slot)
                {
                    let may_apply = may_apply(entry.condition, result.as_ref().err());
                    self.writes.finish_write(sequence, slot, may_apply);
                }
                entry.body = Body::Finished(Box::new(result));
                if is_loading_read(entry.condition, cost) {
                    self.find_batch(sequence).unfinished_count -= 1;
                }
            }
            Completion::Confirmations { sequence, failures } => {
                let batch = self.find_batch(sequence);
                batch.unfinished_count -= 1;
                batch.failed_confirmations = failures;
            }
        }
    }

    /// Returns whether the first reply waits for [`Self::stop_withholding`].
    #[inline]
    pub(super) fn is_withholding(&self) -> bool {
        self.is_withholding
    }

    /// Lets the redirects of all current entries leave.
    pub(super) fn stop_withholding(&mut self) {
        (self.withholding_sequence, self.is_withholding) = (self.get_next_sequence(), false);
    }

    /// Moves the replies that are ready to `output`, and returns whether there were any.
    /// `record_redirect` gets each redirect that the router does not know, before it is sent.
    #[inline]
    pub(super) fn release_replies(
        &mut self,
        output: &mut ByteQueue,
        worker: &Worker,
        client: ClientLabel<'_>,
        mut record_redirect: impl FnMut(u16, &Redirect),
    ) -> bool {
        let is_blocked = self.is_withholding
            || self.batches.front().is_none_or(|batch| batch.unfinished_count > 0)
            || self
                .entries
                .front()
                .is_some_and(|entry| matches!(entry.body, Body::Running | Body::Committing(_)));
        if is_blocked {
            return false;
        }
        let start_sequence = self.first_sequence;
        let mut recorder = LatencyRecorder::new(worker, client);
        while let Some(batch) = self.batches.front().filter(|batch| batch.unfinished_count == 0) {
            let end_sequence = batch.end_sequence;
            recorder.select_batch(batch.start_time);
            if batch.failed_confirmations.is_empty() && self.sent_redirects.is_empty() {
                self.release_staged_prefix(
                    end_sequence,
                    output,
                    &mut recorder,
                    &worker.buffer_pool,
                );
            }
            if self.first_sequence == end_sequence {
                self.batches.pop_front();
            } else if !self.release_entry(output, &mut recorder, &mut record_redirect) {
                break;
            }
        }
        self.writes.remove_before(self.first_sequence);
        if !self.sent_redirects.is_empty() && self.first_sequence >= self.sent_redirects_end {
            self.sent_redirects.clear();
        }
        self.first_sequence > start_sequence
    }

    /// The path of cached reads: one transfer for all leading staged replies.
    #[inline]
    fn release_staged_prefix(
        &mut self,
        end_sequence: u64,
        output: &mut ByteQueue,
        recorder: &mut LatencyRecorder<'_>,
        pool: &BufferPool,
    ) {
        let mut byte_count = 0;
        while self.first_sequence < end_sequence
            && let Some(&Entry { label, condition, body: Body::Staged(length) }) =
                self.entries.front()
        {
            self.entries.pop_front();
            self.first_sequence += 1;
            byte_count += length;
            recorder.record_command(label, condition);
        }
        self.staged_entry_bytes -= byte_count;
        self.staged.transfer_to(output, byte_count, pool);
    }

    /// Releases the first entry, and returns false if it must wait.
    fn release_entry(
        &mut self,
        output: &mut ByteQueue,
        recorder: &mut LatencyRecorder<'_>,
        record_redirect: &mut impl FnMut(u16, &Redirect),
    ) -> bool {
        let slot = self.entries[0].label.slot;
        let Poll::Ready(failure) = self.get_first_failure() else { return false };
        if let Some(Failure::Redirect(redirect)) = &failure {
            if redirect.is_withheld() && self.first_sequence >= self.withholding_sequence {
                self.is_withholding = true;
                return false;
            }
            // A repetition must not renew the redirect, or it would never end on a busy connection.
            if let Some(slot) = slot
                && self.entries[0].condition != ReleaseCondition::Immediate
                && self.get_sent_redirect(slot).is_none()
            {
                record_redirect(slot, redirect);
                self.sent_redirects_end = self.get_next_sequence();
                self.sent_redirects.insert(slot, (redirect.clone(), self.sent_redirects_end));
            }
        }
        let Entry { label, condition, body } =
            self.entries.pop_front().expect("the entry was just read");
        self.first_sequence += 1;
        recorder.record_command(label, condition);
        let (reply, staged_length) = match &body {
            Body::Staged(length) => (&self.staged.get_bytes()[..*length], *length),
            Body::Finished(result) => ((**result).as_deref().unwrap_or_default(), 0),
            Body::Replaced(length, _) => {
                (&self.staged.get_bytes()[..*length as usize], *length as usize)
            }
            Body::Running | Body::Committing(_) => {
                unreachable!("get_first_failure waits for a running entry")
            }
        };
        self.finished_bytes -= reply.len() - staged_length;
        self.staged_entry_bytes -= staged_length;
        let reply_offset = output.buffer.len();
        match failure {
            None => output.buffer.extend_from_slice(reply),
            Some(failure) => {
                let failure =
                    self.redirect_filter.filter_failure(self.first_sequence - 1, slot, failure);
                recorder.record_failure(&failure);
                ReplyWriter::new(&mut output.buffer, Protocol::Resp2)
                    .write_error(failure.describe(slot.unwrap_or(0)));
            }
        }
        // The error of a forwarded write arrives as a rendered reply, not as a `Failure`.
        if output.buffer[reply_offset..].starts_with(b"-INDETERMINATE") {
            self.last_indeterminate_sequence = Some(self.first_sequence - 1);
        }
        self.staged.consume(staged_length);
        true
    }

    /// Returns the redirect that the first entry, on `slot`, must repeat.
    fn get_sent_redirect(&self, slot: u16) -> Option<&Redirect> {
        let (redirect, end_sequence) = self.sent_redirects.get(&slot)?;
        (self.first_sequence < *end_sequence).then_some(redirect)
    }

    /// Returns the error that the first entry gets, or `Pending` if that is not decided yet.
    fn get_first_failure(&self) -> Poll<Option<Failure>> {
        let Entry { label, condition, body } = &self.entries[0];
        let own_failure = match (body, condition) {
            (Body::Running | Body::Committing(_), _) => return Poll::Pending,
            (Body::Replaced(_, failure), _) => Some(&**failure),
            (Body::Staged(_), ReleaseCondition::Confirmed(confirmation_id))
            | (_, ReleaseCondition::Loaded(confirmation_id)) => {
                let namespace = confirmation_id.get_namespace();
                let mut failures = self.batches[0].failed_confirmations.iter();
                failures.find(|(failed, _)| *failed == namespace).map(|(_, failure)| failure)
            }
            (Body::Finished(result), _) => (**result).as_ref().err(),
            (
                Body::Staged(_),
                ReleaseCondition::Immediate
                | ReleaseCondition::Completed
                | ReleaseCondition::Committed
                | ReleaseCondition::Forwarded,
            ) => None,
        };
        let Some(slot) = label.slot else { return Poll::Ready(own_failure.cloned()) };
        if let Some(redirect) = self.get_sent_redirect(slot)
            && !may_apply(*condition, own_failure)
        {
            return Poll::Ready(Some(Failure::Redirect(redirect.clone())));
        }
        if matches!(own_failure, Some(Failure::Redirect(_)))
            && ready!(self.writes.poll_may_apply_after(slot, self.first_sequence))
        {
            record_probe("server.redirect_suppressed_by_later_write");
            return Poll::Ready(Some(Failure::unavailable("this node lost the slot")));
        }
        Poll::Ready(own_failure.cloned())
    }
}

fn is_loading_read(condition: ReleaseCondition, cost: Cost) -> bool {
    matches!(
        condition,
        ReleaseCondition::Loaded(_) | ReleaseCondition::Completed | ReleaseCondition::Forwarded
    ) && cost.read_count > 0
}

fn may_apply(condition: ReleaseCondition, failure: Option<&Failure>) -> bool {
    condition == ReleaseCondition::Committed
        && matches!(failure, None | Some(Failure::Indeterminate(_)))
}
