//! Puts the replies of concurrently running commands back in request order.
//!
//! A command that finishes at once renders its reply into `staged`. Any other command is an
//! operation whose result arrives later. Commands that start together form a batch, which has one
//! ownership confirmation for each namespace that it read from the cache, and one operation for each
//! commit that its plain writes share.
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
use smallvec::SmallVec;
use tierkv_commands::{Protocol, ReplyWriter};
use tierkv_format::NamespaceId;
use tierkv_runtime::instrument::record_probe;
use tokio::time::Instant;

use super::byte_queue::ByteQueue;
use super::pending_writes::PendingWrites;
use super::redirect_filter::RedirectFilter;
use super::release_condition::ReleaseCondition;
use crate::failure::{Failure, Redirect};
use crate::monitoring::{CommandLabel, LatencyRecorder};
use crate::worker::Worker;

/// An estimate of the memory of an operation's future and of its node in the set.
const OPERATION_BYTES: usize = 768;
/// Work in one call is limited, so that other connections get their turn.
const MAX_COMPLETIONS_PER_POLL: usize = 256;
const MAX_COMPLETED_BYTES_PER_POLL: usize = 1 << 20;

pub(crate) type OperationResult = Result<Vec<u8>, Failure>;
pub(super) type FailedConfirmations = Vec<(NamespaceId, Failure)>;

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
    is_confirming: bool,
    failed_confirmations: FailedConfirmations,
}

/// Identifies a group commit: the namespace, its epoch and the batch number.
pub(crate) type CommitId = (NamespaceId, u64, u64);

/// The writes of one batch that succeed or fail together.
#[derive(Default)]
struct CommitGroup {
    sequences: SmallVec<[u64; 2]>,
    request_bytes: usize,
}

enum Completion {
    Commit { group: CommitGroup, failure: Option<Failure> },
    Reply { sequence: u64, cost: Cost, result: OperationResult },
    Confirmations { end_sequence: u64, failures: FailedConfirmations },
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
    /// The commits of the current batch, which join `operations` when the batch ends.
    open_commits: Vec<(CommitId, CommitGroup, BoxFuture<'static, OperationResult>)>,
    running_cost: Cost,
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
}

impl ReplyQueue {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    #[inline]
    pub fn get_entry_count(&self) -> usize {
        self.entries.len()
    }

    #[inline]
    pub fn get_next_sequence(&self) -> u64 {
        self.first_sequence + self.entries.len() as u64
    }

    #[inline]
    pub fn get_running_cost(&self) -> Cost {
        self.running_cost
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
            + self.writes.get_size_bytes()
    }

    /// Frees the memory of an empty queue above about `capacity` bytes.
    pub fn shrink_to(&mut self, capacity: usize) {
        self.staged.shrink_to(capacity);
        if self.is_empty() && self.entries.capacity() * size_of::<Entry>() > capacity {
            (self.entries, self.batches, self.writes) = Default::default();
        }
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
        let length = self.staged.get_length() - self.staged_entry_bytes;
        self.staged_entry_bytes += length;
        self.entries.push_back(Entry { label, condition, body: Body::Staged(length) });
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
        let sequence = self.get_next_sequence();
        self.entries.push_back(Entry { label, condition, body: Body::Running });
        if let (ReleaseCondition::Committed, Some(slot)) = (condition, label.slot) {
            self.writes.start_write(sequence, slot);
        }
        self.running_cost.request_bytes += cost.request_bytes;
        self.running_cost.read_count += cost.read_count;
        let completion = operation.map(move |result| Completion::Reply { sequence, cost, result });
        self.operations.push(completion.boxed());
    }

    /// Queues the reply of a write, which is sent once `commit_id` succeeds. The first write
    /// of the batch with that ID supplies the operation that waits for it, through `create_wait`.
    pub fn push_queued_write<F: Future<Output = OperationResult> + Send + 'static>(
        &mut self,
        label: CommandLabel,
        request_bytes: usize,
        reply: &[u8],
        commit_id: CommitId,
        create_wait: impl FnOnce() -> F,
    ) {
        let sequence = self.get_next_sequence();
        self.staged.buffer.extend_from_slice(reply);
        self.staged_entry_bytes += reply.len();
        let body = Body::Committing(reply.len());
        self.entries.push_back(Entry { label, condition: ReleaseCondition::Committed, body });
        self.writes.start_write(sequence, label.slot.expect("a write has a slot"));
        self.running_cost.request_bytes += request_bytes;
        let index =
            self.open_commits.iter().rposition(|(id, ..)| *id == commit_id).unwrap_or_else(|| {
                self.open_commits.push((commit_id, CommitGroup::default(), create_wait().boxed()));
                self.open_commits.len() - 1
            });
        let (_, group, _) = &mut self.open_commits[index];
        group.sequences.push(sequence);
        group.request_bytes += request_bytes;
    }

    /// Ends the batch of the entries since the previous call; there must be at least one.
    #[inline]
    pub(super) fn finish_batch(
        &mut self,
        start_time: Instant,
        confirmations: Option<impl Future<Output = FailedConfirmations> + Send + 'static>,
    ) {
        let end_sequence = self.get_next_sequence();
        let is_confirming = confirmations.is_some();
        let failed_confirmations = Vec::new();
        self.batches.push_back(Batch {
            end_sequence,
            start_time,
            is_confirming,
            failed_confirmations,
        });
        while let Some((_, group, wait)) = self.open_commits.pop() {
            self.operations.push(
                wait.map(|result| Completion::Commit { group, failure: result.err() }).boxed(),
            );
        }
        if let Some(confirmations) = confirmations {
            let finish = move |failures| Completion::Confirmations { end_sequence, failures };
            self.operations.push(confirmations.map(finish).boxed());
        }
    }

    /// Drives the operations, and returns whether any of them ended.
    #[inline]
    pub(super) fn poll_operations(&mut self, context: &mut Context<'_>) -> bool {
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
            Completion::Commit { group, failure } => {
                self.running_cost.request_bytes -= group.request_bytes;
                for sequence in group.sequences {
                    let entry = &mut self.entries[(sequence - self.first_sequence) as usize];
                    let (Body::Committing(length), Some(slot)) = (&entry.body, entry.label.slot)
                    else {
                        unreachable!("push_queued_write created the entry")
                    };
                    self.writes.finish_write(
                        sequence,
                        slot,
                        may_apply(entry.condition, failure.as_ref()),
                    );
                    entry.body = match &failure {
                        None => Body::Staged(*length),
                        Some(failure) => Body::Replaced(*length as u32, Box::new(failure.clone())),
                    };
                }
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
            }
            Completion::Confirmations { end_sequence, failures } => {
                let index = self.batches.partition_point(|batch| batch.end_sequence < end_sequence);
                let batch = &mut self.batches[index];
                (batch.is_confirming, batch.failed_confirmations) = (false, failures);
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
        peer_address: &Arc<str>,
        mut record_redirect: impl FnMut(u16, &Redirect),
    ) -> bool {
        let is_blocked = self.is_withholding
            || self.batches.front().is_none_or(|batch| batch.is_confirming)
            || self
                .entries
                .front()
                .is_some_and(|entry| matches!(entry.body, Body::Running | Body::Committing(_)));
        if is_blocked {
            return false;
        }
        let start_sequence = self.first_sequence;
        let mut recorder = LatencyRecorder::new(worker, peer_address);
        while let Some(batch) = self.batches.front().filter(|batch| !batch.is_confirming) {
            let end_sequence = batch.end_sequence;
            recorder.select_batch(batch.start_time);
            if batch.failed_confirmations.is_empty() && self.sent_redirects.is_empty() {
                self.release_staged_prefix(end_sequence, output, &mut recorder);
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
        self.staged.transfer_to(output, byte_count);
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
            (Body::Finished(result), _) => (**result).as_ref().err(),
            (Body::Staged(_), ReleaseCondition::Confirmed(confirmation_id)) => {
                let namespace = confirmation_id.get_namespace();
                let mut failures = self.batches[0].failed_confirmations.iter();
                failures.find(|(failed, _)| *failed == namespace).map(|(_, failure)| failure)
            }
            (
                Body::Staged(_),
                ReleaseCondition::Immediate
                | ReleaseCondition::Completed
                | ReleaseCondition::Committed,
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

fn may_apply(condition: ReleaseCondition, failure: Option<&Failure>) -> bool {
    condition == ReleaseCondition::Committed
        && matches!(failure, None | Some(Failure::Indeterminate(_)))
}
