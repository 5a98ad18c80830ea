//! Puts the replies of concurrently running commands back in request order.
//!
//! A command whose rows are in memory renders its reply at once, which then waits for its batch's
//! confirmation or for its commit. Any other command is an operation whose result arrives later.
//! Commands that start together form a batch.
//!
//! Invariants:
//! - No reply leaves before its batch's confirmations have ended (R1). If one failed, the replies
//!   that depend on it are replaced.
//! - A command is never redirected if a later write to its slot may apply, because the resent
//!   command would run after that write.
//! - After a redirect, the later replies for that slot are the same redirect.

mod batches;
mod entries;
mod forwarded;
mod operations;
mod redirects;
mod release;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::Context;

use futures::FutureExt;
use tierkv_cluster::{NamespaceGuard, RoundTicket};
use tierkv_commands::{Protocol, ReplyWriter};
use tierkv_runtime::instrument::is_bug_planted;
use tokio::time::Instant;

use self::batches::Batches;
use self::entries::{Entries, Entry};
use self::operations::{Completion, Operations};
pub(crate) use self::operations::{Cost, OperationResult, RemainingOperation};
use self::redirects::Redirects;

use super::commit_waits::{Commit, CommitWait, CommitWaits, FinishedWaits};
use super::confirmation_waits::{ConfirmationWait, ConfirmationWaits};
use super::pending_writes::PendingWrites;
use super::redirect_filter::RedirectFilter;
use super::release_condition::ReleaseCondition;
use super::router::Router;
use super::row_loads::{LoadOutcome, LoadingRead, RowLoads};
use super::write_scheduler::ReplyTurn;
use crate::buffer_pool::BufferPool;
use crate::failure::{Cause, Failure};
use crate::monitoring::CommandLabel;
use crate::security::PendingEvents;
use crate::worker::Worker;

/// Work in one call is limited, so that other connections get their turn.
const MAX_COMPLETIONS_PER_POLL: usize = 256;
const MAX_COMPLETED_BYTES_PER_POLL: usize = 1 << 20;

#[derive(Default)]
pub(crate) struct ReplyQueue {
    max_reply_bytes: Option<usize>,
    /// Beyond this size of all replies, one that was loaded is dropped if its batch has a credit.
    pub(super) max_held_bytes: usize,
    entries: Entries,
    batches: Batches,
    operations: Operations,
    redirects: Redirects,
    confirmation_waits: ConfirmationWaits,
    commit_waits: CommitWaits,
    row_loads: RowLoads,
    pub writes: PendingWrites,
    pub redirect_filter: RedirectFilter,
    pub audit_events: PendingEvents,
    /// When a load from the SSD or the store last failed.
    pub last_load_failure: Option<Instant>,
    /// When a read last failed because waiting had shortened its timeout.
    pub(super) last_overdue_time: Option<Instant>,
    last_indeterminate_sequence: Option<u64>,
    last_failure_sequence: Option<u64>,
    /// The latest `EXEC` that has ended a watch, until the release of a reply that shows its commit (W11).
    pub uncommitted_exec_sequence: Option<u64>,
    /// The sequence number after the latest `INDETERMINATE` and the failures that directly follow it.
    failure_end_sequence: Option<u64>,
    write_reply_time: Option<Instant>,
    /// A transient failure has been released since the forwarder last took this flag.
    pub(super) has_released_failure: bool,
}

impl ReplyQueue {
    pub fn new(max_reply_bytes: usize) -> Self {
        Self { max_reply_bytes: Some(max_reply_bytes), ..Self::default() }
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.entries.get_count() == 0
    }

    /// Returns whether the reply to any further command must wait for a commit.
    #[inline]
    pub fn is_waiting_for_commit(&self) -> bool {
        !self.commit_waits.is_empty()
    }

    #[inline]
    pub fn get_entry_count(&self) -> usize {
        self.entries.get_count()
    }

    #[inline]
    pub fn get_next_sequence(&self) -> u64 {
        self.get_first_sequence() + self.entries.get_count() as u64
    }

    pub fn get_last_failure_sequence(&self) -> Option<u64> {
        self.last_failure_sequence
    }

    /// Returns the sequence number of the latest command whose reply was `INDETERMINATE`.
    pub fn get_last_indeterminate_sequence(&self) -> Option<u64> {
        self.last_indeterminate_sequence
    }

    /// Returns whether a reply was `INDETERMINATE`, and all later ones were failures.
    #[inline]
    pub fn is_failing(&self) -> bool {
        self.failure_end_sequence == Some(self.get_first_sequence())
    }

    #[inline]
    pub fn get_running_cost(&self) -> Cost {
        self.operations.get_running_cost()
    }

    /// Returns the number of keys of the requests in the write queue that wait for a row.
    #[inline]
    pub(super) fn get_loading_write_count(&self) -> usize {
        self.operations.get_loading_write_count()
    }

    #[inline]
    pub fn get_first_sequence(&self) -> u64 {
        self.entries.get_first_sequence()
    }

    #[inline]
    pub fn get_reply_bytes(&self) -> usize {
        self.entries.get_reply_bytes()
    }

    pub fn get_size_bytes(&self) -> usize {
        self.entries.get_size_bytes()
            + self.batches.get_size_bytes()
            + self.operations.get_size_bytes()
            + self.confirmation_waits.get_size_bytes()
            + self.commit_waits.get_size_bytes()
            + self.row_loads.get_size_bytes()
            + self.writes.get_size_bytes()
    }

    /// Frees the memory of an empty queue above about `capacity` bytes. With 0, a nearly empty one shrinks too.
    pub fn shrink_to(&mut self, capacity: usize, pool: &BufferPool) {
        self.entries.release_buffer(pool);
        if self.row_loads.is_empty() && self.row_loads.get_size_bytes() > capacity {
            self.row_loads = RowLoads::default();
        }
        if capacity == 0 {
            self.entries.shrink_if_sparse();
            self.writes.shrink_if_sparse();
        }
        if self.is_empty() && self.entries.get_list_bytes() > capacity {
            self.entries.shrink_list();
            (self.batches, self.writes) = Default::default();
            (self.confirmation_waits, self.commit_waits) = Default::default();
        }
    }

    /// Makes room for `byte_count` more bytes of replies.
    #[inline]
    pub fn reserve_bytes(&mut self, byte_count: usize, pool: &BufferPool) {
        pool.reserve_bytes(self.entries.get_buffer(), byte_count);
    }

    /// Returns the writer for an immediate reply, which [`Self::push_rendered`] then queues.
    #[inline]
    pub fn get_writer(&mut self, protocol: Protocol) -> ReplyWriter<'_> {
        ReplyWriter::new(self.entries.get_buffer(), protocol)
            .with_max_reply_bytes(self.max_reply_bytes.unwrap_or(usize::MAX))
    }

    /// Queues the rendered reply, which is sent once `condition` holds.
    #[inline]
    pub fn push_rendered(&mut self, label: CommandLabel, condition: ReleaseCondition) {
        assert!(
            matches!(condition, ReleaseCondition::Immediate | ReleaseCondition::Confirmed(_)),
            "a rendered reply has no operation or commit to wait for"
        );
        self.entries.push_rendered(label, condition, false);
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
        self.entries.push_rendered(label, condition, false);
    }

    /// Queues a read of the state of the namespace of `guard`, whose row the SSD is reading.
    #[inline]
    pub fn push_load(&mut self, label: CommandLabel, guard: &NamespaceGuard, read: LoadingRead) {
        let condition = ReleaseCondition::Loaded(self.confirmation_waits.join_confirmation(guard));
        let sequence = self.push_running(label, condition, read.get_cost());
        self.batches.add_read();
        self.row_loads.add_read(sequence, read);
    }

    /// Copies a reply that was rendered elsewhere.
    pub fn append_rendered(&mut self, reply: &[u8]) {
        self.entries.get_buffer().extend_from_slice(reply);
    }

    /// Frees the rendered reply that is not queued yet if it exceeds `max_bytes`, and then returns its size.
    #[inline]
    pub fn discard_large_reply(&mut self, max_bytes: usize) -> Option<usize> {
        let byte_count = Some(self.entries.get_rendered_bytes()).filter(|count| *count > max_bytes);
        byte_count.inspect(|_| self.entries.discard_rendered())
    }

    /// Removes the rendered reply that is not queued yet.
    pub fn take_rendered(&mut self) -> Vec<u8> {
        self.entries.take_rendered()
    }

    /// Returns the length of the reply that is rendered, and not queued yet.
    #[inline]
    pub fn get_rendered_length(&self) -> usize {
        self.entries.get_rendered_length()
    }

    pub fn push_failure(&mut self, label: CommandLabel, failure: Failure) {
        let sequence = self.entries.push_running(label, ReleaseCondition::Immediate);
        self.entries.set_result(sequence, Err(failure));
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
        if is_loading_read(condition, cost) {
            self.batches.add_read();
        }
        let completion = operation.map(move |result| Completion::Reply { sequence, cost, result });
        self.operations.add_operation(completion);
    }

    /// Queues an operation whose `cost.read_count` applies only until `load` ends.
    pub fn push_loading_operation<F: Future<Output = OperationResult> + Send + 'static>(
        &mut self,
        label: CommandLabel,
        condition: ReleaseCondition,
        cost: Cost,
        load: impl Future<Output = RemainingOperation<F>> + Send + 'static,
    ) {
        let sequence = self.push_running(label, condition, cost);
        self.operations.add_loading_write(sequence, cost, load);
    }

    fn push_running(
        &mut self,
        label: CommandLabel,
        condition: ReleaseCondition,
        cost: Cost,
    ) -> u64 {
        let sequence = self.entries.push_running(label, condition);
        if let (ReleaseCondition::Committed, Some(slot)) = (condition, label.slot) {
            self.writes.start_write(sequence, slot);
        }
        self.operations.add_cost(cost);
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
        self.entries.push_rendered(label, condition, true);
        if commit.has_own_write {
            self.writes.start_write(sequence, label.slot.expect("a write has a slot"));
        }
        self.operations.add_cost(Cost { request_bytes, read_count: 0 });
        self.commit_waits.add_wait(CommitWait { sequence, request_bytes, commit });
    }

    /// Returns whether the open batch has read a namespace of this node.
    #[inline]
    pub(super) fn needs_confirmation(&self) -> bool {
        self.confirmation_waits.has_current_wait()
    }

    /// Ends the batch of the entries since the previous call; there must be at least one. Returns
    /// whether the batch needs a confirmation.
    #[inline]
    pub(super) fn finish_batch(&mut self, start_time: Instant, ticket: RoundTicket) -> bool {
        let start_sequence = self.batches.get_end_sequence().unwrap_or(self.get_first_sequence());
        let end_sequence = self.get_next_sequence();
        let is_confirming =
            self.confirmation_waits.finish_batch(start_sequence..end_sequence, ticket);
        self.batches.close_batch(end_sequence, start_time, is_confirming)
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
                true => self.batches.finish_confirmation(wait.sequences.start, Vec::new()),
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
        let byte_limit = self.get_reply_bytes() + MAX_COMPLETED_BYTES_PER_POLL;
        let mut completion_count = 0;
        while completion_count < MAX_COMPLETIONS_PER_POLL
            && self.get_reply_bytes() < byte_limit
            && let Some((sequence, cost, outcome)) = self.row_loads.take_outcome(worker, router)
        {
            let complete = move |result| Completion::Reply { sequence, cost, result };
            match outcome {
                LoadOutcome::Reply(reply) => self.record_completion(complete(Ok(reply))),
                LoadOutcome::Operation(operation) => {
                    self.entries.get_entry_mut(sequence).condition = ReleaseCondition::Completed;
                    self.operations.add_operation(operation.map(complete));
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
            match self.entries.get_entry(sequence).condition {
                ReleaseCondition::Loaded(_) if is_bug_planted("unconfirmed_ssd_read") => None,
                condition => condition.get_confirmed_namespace(),
            }
        });
        let confirmations = wait.confirm_namespaces(worker.clone(), router, namespaces.collect());
        let sequence = wait.sequences.start;
        let finish = move |failures| Completion::Confirmations { sequence, failures };
        self.operations.add_operation(confirmations.map(finish));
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
            self.operations.add_operation(async move {
                let failure = worker.wait_for_commit(&guard, commit).await.err();
                Completion::Commit { waits, failure }
            });
        }
    }

    #[inline]
    fn finish_commit_wait(&mut self, wait: &CommitWait, failure: Option<&Failure>) {
        self.operations.subtract_cost(Cost { request_bytes: wait.request_bytes, read_count: 0 });
        let Entry { label, condition, .. } = self.entries.finish_commit(wait.sequence, failure);
        if wait.commit.has_own_write {
            let slot = label.slot.expect("a write has a slot");
            self.writes.finish_write(wait.sequence, slot, may_apply(*condition, failure));
        }
    }

    #[inline]
    fn poll_operations(&mut self, context: &mut Context<'_>) -> bool {
        let byte_limit = self.get_reply_bytes() + MAX_COMPLETED_BYTES_PER_POLL;
        let mut completion_count = 0;
        while completion_count < MAX_COMPLETIONS_PER_POLL
            && self.get_reply_bytes() < byte_limit
            && let Some(completion) = self.operations.take_completion(context)
        {
            self.record_completion(completion);
            completion_count += 1;
        }
        completion_count > 0
    }

    fn record_read_failure(&mut self, failure: &Failure) {
        match failure.get_cause() {
            Cause::Unavailable => self.last_load_failure = Some(Instant::now()),
            Cause::Overdue => self.last_overdue_time = Some(Instant::now()),
            _ => {}
        }
    }

    fn record_completion(&mut self, completion: Completion) {
        match completion {
            Completion::Loads => {}
            Completion::Commit { waits, failure } => {
                waits.iter().for_each(|wait| self.finish_commit_wait(wait, failure.as_ref()));
            }
            Completion::Reply { sequence, cost, mut result } => {
                self.operations.subtract_cost(cost);
                match &result {
                    Err(failure) if cost.read_count > 0 => self.record_read_failure(failure),
                    Ok(reply)
                        if is_loading_read(self.entries.get_entry(sequence).condition, cost)
                            && !self.try_keep_loaded_reply(sequence, reply.len()) =>
                    {
                        result = Err(Failure::NoCredit { reply_bytes: reply.len() as u32 });
                    }
                    _ => {}
                }
                let entry = self.entries.set_result(sequence, result);
                if let (ReleaseCondition::Committed, Some(slot)) =
                    (entry.condition, entry.label.slot)
                {
                    let may_apply = may_apply(entry.condition, entry.get_failure());
                    self.writes.finish_write(sequence, slot, may_apply);
                }
                if is_loading_read(entry.condition, cost) {
                    self.batches.finish_read(sequence);
                }
            }
            Completion::Confirmations { sequence, failures } => {
                self.batches.finish_confirmation(sequence, failures);
            }
        }
    }
}

fn is_loading_read(condition: ReleaseCondition, cost: Cost) -> bool {
    matches!(condition, ReleaseCondition::Loaded(_) | ReleaseCondition::Completed)
        && cost.read_count > 0
}

fn may_apply(condition: ReleaseCondition, failure: Option<&Failure>) -> bool {
    condition == ReleaseCondition::Committed && failure.is_none_or(Failure::may_apply)
}
