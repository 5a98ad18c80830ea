//! Submits a request to its namespace, and queues the reply under the condition that releases it.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use tierkv_cluster::NamespaceGuard;
use tierkv_commands::Protocol;
use tierkv_engine::{Admission, Evaluated, Outcome, Ticket, WriteError};
use tierkv_format::Position;
use tokio::time::{Instant, timeout_at};

use super::evaluator::PendingReply;
use super::script::{Script, Submission};
use crate::connection::{
    Commit, Cost, OperationResult, ReleaseCondition, RemainingOperation, ReplyQueue, RequestBatch,
    WriteGate, WritePermit,
};
use crate::failure::Failure;
use crate::handlers::add_once_element;
use crate::monitoring::CommandLabel;
use crate::worker::Worker;

/// Submits one routed request and queues its reply. A request that only reads has no `permit`.
pub(super) struct Submitter<'a> {
    pub worker: &'a Arc<Worker>,
    pub replies: &'a mut ReplyQueue,
    pub write_gate: &'a mut WriteGate,
    pub protocol: Protocol,
    pub guard: &'a NamespaceGuard,
    pub batch: &'a RequestBatch,
    pub label: CommandLabel,
}

impl Submitter<'_> {
    #[inline]
    fn get_deadline(&self, is_write: bool) -> Instant {
        match is_write {
            true => self.batch.commit_deadline,
            false => self
                .batch
                .get_queued_read_deadline(self.write_gate.get_commit_deadline(self.replies)),
        }
    }

    /// Queues the reply of a request that has been evaluated.
    #[inline]
    pub fn queue_rendered_reply(
        &mut self,
        result: Result<Evaluated, WriteError>,
        permit: Option<WritePermit<'_>>,
        positions: &[(Position, bool)],
        size_bytes: usize,
    ) {
        let deadline = self.get_deadline(permit.is_some());
        if let Some(permit) = permit.filter(|_| !matches!(result, Err(WriteError::QueueFull))) {
            self.write_gate.record_submission(permit);
        }
        let Evaluated { batch, confirmation } = match result {
            Ok(evaluated) => evaluated,
            Err(error) => return self.replace_reply(error),
        };
        let (replies, namespace) = (&mut *self.replies, self.guard.get_namespace());
        if batch > 0 {
            replies.writes.add_keys(replies.get_next_sequence(), positions);
        }
        let has_own_write = confirmation.is_none();
        let commit = Commit { namespace: namespace.get_id(), batch, deadline, has_own_write };
        let condition = match confirmation {
            None => ReleaseCondition::Committed,
            Some(clock_ms) if clock_ms <= namespace.get_published_clock_ms() => {
                replies.require_confirmation(self.guard)
            }
            Some(clock_ms) => return self.queue_clock_confirmation(commit, clock_ms),
        };
        replies.push_committing(self.label, condition, size_bytes, commit);
    }

    #[cold]
    fn replace_reply(&mut self, error: WriteError) {
        self.replies.take_rendered();
        let (worker, guard) = (self.worker.clone(), self.guard.clone());
        let deadline = self.batch.commit_deadline;
        self.replies.push_operation(self.label, Cost::default(), async move {
            Err(worker.convert_write_error(&guard, error, deadline).await)
        });
    }

    /// Queues a rendered reply that reports data as expired at the unpublished time `clock_ms` (R4).
    #[cold]
    fn queue_clock_confirmation(&mut self, commit: Commit, clock_ms: u64) {
        let outcome = Outcome::new(self.replies.take_rendered(), Some(clock_ms));
        let (worker, guard) = (self.worker.clone(), self.guard.clone());
        let reservation = worker.server.client_memory.force_reserve(outcome.reply.len());
        self.replies.push_operation(self.label, Cost::default(), async move {
            let _reservation = reservation;
            worker.wait_for_commit(&guard, commit).await?;
            finish_write(&worker, &guard, Ok(outcome), commit.deadline).await
        });
    }

    #[inline(never)]
    pub fn submit_script(&mut self, slot: u16, script: Script, permit: Option<WritePermit<'_>>) {
        let (namespace, needs_once_element) =
            (self.guard.get_namespace(), script.needs_once_element);
        let Submission { request, positions, reply, has_undeclared_key } =
            script.into_submission(&self.worker.server, namespace, slot, self.protocol);
        let size_bytes = request.size_bytes;
        let admission = permit.as_ref().map_or(Admission::Continued, |permit| permit.admission);
        let ticket = namespace.submit_with_admission(request, admission);
        if let Some(mut permit) = permit.filter(|_| !ticket.is_queue_full()) {
            // A script that waits for a load chooses its keys later.
            if !ticket.is_loading()
                && has_undeclared_key.is_some_and(|flag| !flag.load(Ordering::Relaxed))
            {
                permit.limit_to_declared_keys();
            }
            self.write_gate.record_submission(permit);
        }
        self.queue_reply(ticket, &positions, size_bytes, reply, needs_once_element);
    }

    fn queue_reply(
        &mut self,
        mut ticket: Ticket,
        positions: &[(Position, bool)],
        size_bytes: usize,
        pending_reply: PendingReply,
        needs_once_element: bool,
    ) {
        let is_write = positions.iter().any(|(_, is_written)| *is_written);
        let deadline = self.get_deadline(is_write);
        let read_count = if ticket.is_loading() { positions.len() } else { 0 };
        let sequence = self.replies.get_next_sequence();
        if pending_reply.is_plain()
            && let Some((batch, reply)) = ticket.take_queued_reply()
        {
            self.replies.writes.add_keys(sequence, positions);
            self.replies.append_rendered(&reply);
            let namespace = self.guard.get_namespace().get_id();
            let commit = Commit { namespace, batch, deadline, has_own_write: true };
            self.replies.push_committing(
                self.label,
                ReleaseCondition::Committed,
                size_bytes,
                commit,
            );
            return;
        }
        let early_result = ticket.try_take();
        // A read that follows a refused write need not wait for anything.
        let is_queued = !matches!(early_result, Some(Err(WriteError::QueueFull)));
        if is_queued {
            self.replies.writes.add_keys(sequence, positions);
        }
        let condition = match is_queued && is_write {
            true => ReleaseCondition::Committed,
            false => ReleaseCondition::Completed,
        };
        let worker = self.worker.clone();
        let (guard, label) = (self.guard.clone(), self.label);
        let cost = Cost { request_bytes: size_bytes, read_count };
        let finish = move |ticket| async move {
            let result = match early_result {
                Some(result) => result,
                None => wait_for_ticket(ticket, deadline, is_write).await?,
            };
            let result = result.map(|outcome| pending_reply.apply_rights(outcome));
            let reply = finish_write(&worker, &guard, result, deadline).await?;
            let reply = pending_reply.finish_reply(reply);
            Ok(if needs_once_element { add_once_element(&reply) } else { reply })
        };
        self.replies.push_loading_operation(label, condition, cost, async move {
            let _ = timeout_at(deadline, ticket.wait_until_evaluated()).await;
            RemainingOperation(finish(ticket))
        });
    }
}

/// Runs `script`, which only reads, in the write queue. No earlier request of its connection may be there.
pub(crate) async fn run_queued_read(
    worker: &Worker,
    guard: &NamespaceGuard,
    slot: u16,
    script: Script,
    protocol: Protocol,
) -> OperationResult {
    let (server, namespace) = (&worker.server, guard.get_namespace());
    let Submission { request, reply, .. } =
        script.into_submission(server, namespace, slot, protocol);
    let deadline = Instant::now() + server.config.write_timeout.get();
    let ticket = namespace.submit_with_admission(request, Admission::Continued);
    let result = wait_for_ticket(ticket, deadline, false).await?;
    Ok(reply.finish_reply(finish_write(worker, guard, result, deadline).await?))
}

async fn wait_for_ticket(
    mut ticket: Ticket,
    deadline: Instant,
    is_write: bool,
) -> Result<Result<Outcome, WriteError>, Failure> {
    timeout_at(deadline, ticket.wait()).await.map_err(|_| Failure::for_commit_timeout(is_write))
}

/// Turns the engine's result into a reply. The rare steps are boxed to keep the future small.
async fn finish_write(
    worker: &Worker,
    guard: &NamespaceGuard,
    result: Result<Outcome, WriteError>,
    deadline: Instant,
) -> OperationResult {
    match result {
        Ok(Outcome { reply, confirmation: None, .. }) => Ok(reply),
        Ok(Outcome { reply, confirmation: Some(required_clock_ms), .. }) => {
            let deadline = deadline + worker.server.config.hold_timeout.get();
            Box::pin(timeout_at(deadline, worker.confirm_ownership(guard, required_clock_ms)))
                .await
                .map_err(|_| Failure::unavailable("ownership was not confirmed in time"))??;
            Ok(reply)
        }
        Err(error) => Err(Box::pin(worker.convert_write_error(guard, error, deadline)).await),
    }
}
