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
mod operations;
mod redirects;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use futures::FutureExt;
use tierkv_cluster::{NamespaceGuard, RoundTicket};
use tierkv_commands::{Protocol, ReplyWriter};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tokio::time::Instant;

use self::batches::Batches;
use self::entries::{Entries, Entry};
use self::operations::{Completion, Operations};
pub(crate) use self::operations::{Cost, OperationResult, RemainingOperation};
use self::redirects::Redirects;
use super::byte_queue::ByteQueue;
use super::commit_waits::{Commit, CommitWait, CommitWaits, FinishedWaits};
use super::confirmation_waits::{ConfirmationWait, ConfirmationWaits};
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

/// Work in one call is limited, so that other connections get their turn.
const MAX_COMPLETIONS_PER_POLL: usize = 256;
const MAX_COMPLETED_BYTES_PER_POLL: usize = 1 << 20;

#[derive(Default)]
pub(crate) struct ReplyQueue {
    max_reply_bytes: Option<usize>,
    entries: Entries,
    batches: Batches,
    operations: Operations,
    redirects: Redirects,
    confirmation_waits: ConfirmationWaits,
    commit_waits: CommitWaits,
    row_loads: RowLoads,
    pub writes: PendingWrites,
    pub redirect_filter: RedirectFilter,
    /// When a load from the SSD or the store last failed.
    pub last_load_failure: Option<Instant>,
    /// When a read last failed because waiting had shortened its timeout.
    pub(super) last_overdue_time: Option<Instant>,
    last_indeterminate_sequence: Option<u64>,
}

impl ReplyQueue {
    pub fn new(max_reply_bytes: usize) -> Self {
        Self { max_reply_bytes: Some(max_reply_bytes), ..Self::default() }
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.entries.get_count() == 0
    }

    /// Returns whether the command of the first entry has no result yet. The queue must not be empty.
    pub(super) fn is_first_running(&self) -> bool {
        !self.entries.get_entry(self.get_first_sequence()).is_finished()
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

    /// Returns the sequence number of the latest command whose reply was `INDETERMINATE`.
    pub fn get_last_indeterminate_sequence(&self) -> Option<u64> {
        self.last_indeterminate_sequence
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

    /// Frees the memory of an empty queue above about `capacity` bytes.
    pub fn shrink_to(&mut self, capacity: usize, pool: &BufferPool) {
        self.entries.release_buffer(pool);
        if self.row_loads.is_empty() && self.row_loads.get_size_bytes() > capacity {
            self.row_loads = RowLoads::default();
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
        self.batches.add_load();
        self.row_loads.add_read(sequence, read);
    }

    /// Copies a reply that was rendered elsewhere.
    pub fn append_rendered(&mut self, reply: &[u8]) {
        self.entries.get_buffer().extend_from_slice(reply);
    }

    /// Frees the rendered reply that is not queued yet, if it exceeds `max_bytes`. Returns whether it did.
    #[cold]
    pub fn discard_large_reply(&mut self, max_bytes: usize) -> bool {
        self.entries.discard_large_reply(max_bytes)
    }

    /// Removes the rendered reply that is not queued yet.
    pub fn take_rendered(&mut self) -> Vec<u8> {
        self.entries.take_rendered()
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
            self.batches.add_load();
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

    /// Adds the entry of a forwarded command, and returns its sequence number.
    pub(super) fn push_forwarded(
        &mut self,
        label: CommandLabel,
        cost: Cost,
        is_behind_write: bool,
    ) -> u64 {
        let condition = ReleaseCondition::Forwarded { is_behind_write };
        if is_loading_read(condition, cost) {
            self.batches.add_load();
        }
        self.batches.has_separate_read |= is_behind_write && cost.read_count > 0;
        self.push_running(label, condition, cost)
    }

    /// Lets the earlier replies of its batch leave before the unfinished forwarded read `sequence`.
    pub(super) fn detach_forwarded_read(&mut self, sequence: u64) {
        if let ReleaseCondition::Forwarded { is_behind_write: is_detached @ false } =
            &mut self.entries.get_entry_mut(sequence).condition
        {
            *is_detached = true;
            self.batches.finish_load(sequence);
        }
    }

    pub(super) fn finish_forwarded(&mut self, sequence: u64, cost: Cost, result: OperationResult) {
        if cost.read_count > 0 && result.as_ref().is_ok_and(|reply| is_load_failure(reply)) {
            self.last_load_failure = Some(Instant::now());
        }
        self.record_completion(Completion::Reply { sequence, cost, result });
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

    fn record_completion(&mut self, completion: Completion) {
        match completion {
            Completion::Loads => {}
            Completion::Commit { waits, failure } => {
                waits.iter().for_each(|wait| self.finish_commit_wait(wait, failure.as_ref()));
            }
            Completion::Reply { sequence, cost, result } => {
                self.operations.subtract_cost(cost);
                if cost.read_count > 0 && matches!(result, Err(Failure::Unavailable(_))) {
                    self.last_load_failure = Some(Instant::now());
                }
                if cost.read_count > 0 && is_overdue(&result) {
                    self.last_overdue_time = Some(Instant::now());
                }
                let entry = self.entries.set_result(sequence, result);
                if let (ReleaseCondition::Committed, Some(slot)) =
                    (entry.condition, entry.label.slot)
                {
                    let may_apply = may_apply(entry.condition, entry.get_failure());
                    self.writes.finish_write(sequence, slot, may_apply);
                }
                if is_loading_read(entry.condition, cost) {
                    self.batches.finish_load(sequence);
                }
            }
            Completion::Confirmations { sequence, failures } => {
                self.batches.finish_confirmation(sequence, failures);
            }
        }
    }

    /// Returns whether the first reply waits for [`Self::stop_withholding`].
    #[inline]
    pub(super) fn is_withholding(&self) -> bool {
        self.redirects.is_withholding()
    }

    /// Lets the redirects of all current entries leave.
    pub(super) fn stop_withholding(&mut self) {
        self.redirects.stop_withholding(self.get_next_sequence());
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
        let start_sequence = self.get_first_sequence();
        if self.is_withholding()
            || self.is_empty()
            || self.batches.get_finished().is_none()
            || !self.entries.get_entry(start_sequence).is_finished()
        {
            return false;
        }
        let mut recorder = LatencyRecorder::new(worker, client);
        while let Some(batch) = self.batches.get_finished() {
            let end_sequence = batch.end_sequence;
            recorder.select_batch(batch.start_time);
            if batch.is_confirmed() && !self.redirects.has_repetitions() {
                self.entries.release_staged_prefix(
                    end_sequence,
                    output,
                    &mut recorder,
                    &worker.buffer_pool,
                );
            }
            if self.get_first_sequence() == end_sequence {
                self.batches.remove_oldest();
            } else if !self.release_entry(output, &mut recorder, &mut record_redirect) {
                break;
            }
        }
        let first_sequence = self.get_first_sequence();
        self.writes.remove_before(first_sequence);
        self.redirects.remove_before(first_sequence);
        first_sequence > start_sequence
    }

    /// Releases the first entry, and returns false if it must wait.
    fn release_entry(
        &mut self,
        output: &mut ByteQueue,
        recorder: &mut LatencyRecorder<'_>,
        record_redirect: &mut impl FnMut(u16, &Redirect),
    ) -> bool {
        let sequence = self.get_first_sequence();
        let Entry { label, condition, .. } = *self.entries.get_entry(sequence);
        let Poll::Ready(failure) = self.get_first_failure() else { return false };
        if let Some(Failure::Redirect(redirect)) = &failure {
            if self.redirects.try_withhold(redirect, sequence) {
                return false;
            }
            // A repetition must not renew the redirect, or it would never end on a busy connection.
            if let Some(slot) = label.slot
                && condition != ReleaseCondition::Immediate
                && self.redirects.find_repetition(slot, sequence).is_none()
            {
                record_redirect(slot, redirect);
                self.redirects.record_sent(slot, redirect, self.get_next_sequence());
            }
        }
        recorder.record_command(label, condition);
        let failure =
            failure.map(|failure| self.redirect_filter.filter_failure(sequence, label, failure));
        failure.iter().for_each(|failure| recorder.record_failure(failure));
        let reply_offset = output.buffer.len();
        self.entries.release_first(&mut output.buffer, failure);
        // The error of a forwarded write arrives as a rendered reply, not as a `Failure`.
        if output.buffer[reply_offset..].starts_with(b"-INDETERMINATE") {
            self.last_indeterminate_sequence = Some(sequence);
        }
        true
    }

    /// Returns the error that the first entry gets, or `Pending` if that is not decided yet.
    fn get_first_failure(&self) -> Poll<Option<Failure>> {
        let entry @ Entry { label, condition, .. } =
            self.entries.get_entry(self.get_first_sequence());
        let Some(batch) = self.batches.get_finished().filter(|_| entry.is_finished()) else {
            return Poll::Pending;
        };
        let own_failure = entry
            .get_failure()
            .or_else(|| batch.find_failed_confirmation(condition.get_confirmed_namespace()?));
        let Some(slot) = label.slot else { return Poll::Ready(own_failure.cloned()) };
        if let Some(redirect) = self.redirects.find_repetition(slot, self.get_first_sequence())
            && !may_apply(*condition, own_failure)
        {
            return Poll::Ready(Some(Failure::Redirect(redirect.clone())));
        }
        if matches!(own_failure, Some(Failure::Redirect(_)))
            && ready!(self.writes.poll_may_apply_after(slot, self.get_first_sequence()))
        {
            record_probe("server.redirect_suppressed_by_later_write");
            return Poll::Ready(Some(Failure::unavailable("this node lost the slot")));
        }
        Poll::Ready(own_failure.cloned())
    }
}

/// Returns whether an owner's `reply` shows a failed load. A read that was shed must not prolong the shedding.
fn is_load_failure(reply: &[u8]) -> bool {
    reply.starts_with(b"-UNAVAILABLE")
        && ![Failure::Overdue, Failure::DiskOverloaded]
            .iter()
            .any(|failure| is_reply_for(reply, failure))
}

#[inline]
fn is_overdue(result: &OperationResult) -> bool {
    match result {
        Ok(reply) => is_reply_for(reply, &Failure::Overdue),
        Err(failure) => matches!(failure, Failure::Overdue),
    }
}

#[inline]
fn is_reply_for(reply: &[u8], failure: &Failure) -> bool {
    reply
        .strip_prefix(b"-")
        .is_some_and(|text| text.starts_with(failure.describe(0).to_string().as_bytes()))
}

fn is_loading_read(condition: ReleaseCondition, cost: Cost) -> bool {
    matches!(
        condition,
        ReleaseCondition::Loaded(_)
            | ReleaseCondition::Completed
            | ReleaseCondition::Forwarded { is_behind_write: false }
    ) && cost.read_count > 0
}

fn may_apply(condition: ReleaseCondition, failure: Option<&Failure>) -> bool {
    condition == ReleaseCondition::Committed
        && matches!(failure, None | Some(Failure::Indeterminate(_)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn forwarded_read_that_was_shed_is_no_failed_load() {
        for (failure, expected) in
            [(Failure::Overdue, false), (Failure::unavailable("timeout"), true)]
        {
            assert_eq!(
                is_load_failure(format!("-{}\r\n", failure.describe(0)).as_bytes()),
                expected
            );
        }
    }
}
