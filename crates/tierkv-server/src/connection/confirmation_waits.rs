//! The batches of a connection that wait for a confirmation of ownership (R1).
//!
//! A batch is a ticket and a coverage, however many namespaces it has read.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures::future::join_all;
use tierkv_cluster::{Coverage, NamespaceGuard, RoundTicket};
use tierkv_format::NamespaceId;
use tokio::time::Instant;

use super::router::Router;
use crate::failure::Failure;
use crate::worker::Worker;

pub(super) type FailedConfirmations = Vec<(NamespaceId, Failure)>;

/// Identifies the ownership confirmation of one namespace in a batch. Only joining that confirmation
/// creates one, so a reply cannot depend on a confirmation that never started.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct ConfirmationId(NamespaceId);

impl ConfirmationId {
    pub(super) fn get_namespace(self) -> NamespaceId {
        self.0
    }
}

pub(super) struct ConfirmationWait {
    /// The sequence numbers of the batch's replies.
    pub sequences: Range<u64>,
    ticket: RoundTicket,
    coverage: Coverage,
}

impl ConfirmationWait {
    /// Confirms each of `namespaces` by itself, after the coverage did not suffice.
    pub fn confirm_namespaces(
        &self,
        worker: Arc<Worker>,
        router: &Router,
        namespaces: BTreeSet<NamespaceId>,
    ) -> impl Future<Output = FailedConfirmations> + use<> {
        let join =
            |namespace| (namespace, router.get_guard(namespace).join_confirmation(self.ticket));
        let confirmations: Vec<_> = namespaces.into_iter().map(join).collect();
        let start_time = Instant::now();
        let deadline = router.get_confirmation_deadline(start_time);
        async move {
            let worker = &worker;
            let failures = confirmations.into_iter().map(|(namespace, confirmation)| async move {
                Some((
                    namespace,
                    worker
                        .wait_for_confirmation(namespace, confirmation, 0, start_time, deadline)
                        .await
                        .err()?,
                ))
            });
            join_all(failures).await.into_iter().flatten().collect()
        }
    }
}

#[derive(Default)]
pub(super) struct ConfirmationWaits {
    waits: VecDeque<ConfirmationWait>,
    /// `None` until the current batch reads a namespace.
    coverage: Option<Coverage>,
}

impl ConfirmationWaits {
    /// Makes the current batch wait for a confirmation of the namespace of `guard`.
    #[inline]
    pub fn join_confirmation(&mut self, guard: &NamespaceGuard) -> ConfirmationId {
        let coverage = guard.get_coverage();
        self.coverage = Some(self.coverage.unwrap_or(coverage).intersect(coverage));
        ConfirmationId(guard.get_namespace().get_id())
    }

    #[inline]
    pub fn has_current_wait(&self) -> bool {
        self.coverage.is_some()
    }

    /// Ends the current batch, and returns whether it waits.
    #[inline]
    pub fn finish_batch(&mut self, sequences: Range<u64>, ticket: RoundTicket) -> bool {
        let Some(coverage) = self.coverage.take() else { return false };
        self.waits.push_back(ConfirmationWait { sequences, ticket, coverage });
        true
    }

    /// Removes the oldest wait if it has ended. Also returns whether its coverage confirmed it.
    #[inline]
    pub fn take_finished(
        &mut self,
        context: &Context<'_>,
        worker: &Worker,
    ) -> Option<(ConfirmationWait, bool)> {
        let poll_wait = |wait: &ConfirmationWait, waker| {
            worker.routes.poll_coverage(wait.ticket, wait.coverage, waker)
        };
        let (oldest, newest) = self.waits.front().zip(self.waits.back())?;
        if let Poll::Ready(is_confirmed) = poll_wait(oldest, Some(context.waker())) {
            return Some((self.waits.pop_front()?, is_confirmed));
        }
        if newest.ticket > oldest.ticket {
            // This requests its round, so that several are in flight.
            let _ = poll_wait(newest, None);
        }
        None
    }

    pub fn get_size_bytes(&self) -> usize {
        self.waits.capacity() * size_of::<ConfirmationWait>()
    }
}
