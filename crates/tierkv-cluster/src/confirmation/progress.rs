//! The progress of read confirmation for one namespace on one worker.
//!
//! Attempts, by witnesses or by the store, are numbered in the order in which they start. A read
//! takes the number of the next attempt as its ticket, and any successful attempt with at least that
//! number confirms it, because that attempt started after the read arrived.
//!
//! A read needs such an attempt only if [`CoverageTracker`] cannot confirm it.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Poll, Waker};

use parking_lot::{Mutex, MutexGuard};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tokio::sync::Notify;

use super::coverage::{Coverage, CoverageTracker, RoundTicket};
use crate::error::ConfirmError;
use crate::ownership::{MAX_CLOCK_LEAD, OwnedNamespace, Ownership};

/// Returns the latest namespace time for which witnesses can vouch. They forget it in a restart,
/// and the successor then relies on its own clock. So a time that is ahead of the wall clock, or far
/// ahead of the store's, must be published.
pub(super) fn get_holdable_clock_ms(ownership: &Ownership) -> u64 {
    let wall_limit_ms = ownership.node.env.get_unix_ms() + MAX_CLOCK_LEAD.as_millis() as u64;
    wall_limit_ms.min(ownership.node.engine.get_time_source().get_unpublished_time_limit_ms())
}

/// The reads of one worker that wait for a round.
pub(crate) struct ConfirmationQueue {
    pub ownership: Arc<Ownership>,
    /// The namespaces that the next round must name.
    pub waiting: Mutex<Vec<Arc<ConfirmationState>>>,
    tracker: Mutex<CoverageTracker>,
    /// Increases before a round is sent.
    pub round_count: AtomicU64,
    pub wake_confirmer: Notify,
}

impl ConfirmationQueue {
    pub fn new(ownership: Arc<Ownership>) -> Arc<Self> {
        Arc::new(Self {
            ownership,
            waiting: Mutex::default(),
            tracker: Mutex::new(CoverageTracker::new()),
            round_count: AtomicU64::new(0),
            wake_confirmer: Notify::new(),
        })
    }

    #[inline]
    pub fn get_ticket(&self) -> RoundTicket {
        let round_count = self.round_count.load(Ordering::SeqCst);
        RoundTicket(round_count + u64::from(!is_bug_planted("early_confirmation")))
    }

    #[inline]
    pub fn lock_tracker(&self) -> MutexGuard<'_, CoverageTracker> {
        let mut tracker = self.tracker.lock();
        tracker.observe_plan_version(self.ownership.get_plan_version());
        tracker
    }

    /// See [`Worker::poll_coverage`](crate::Worker::poll_coverage).
    #[inline]
    pub fn poll_coverage(
        &self,
        ticket: RoundTicket,
        coverage: Coverage,
        waker: Option<&Waker>,
    ) -> Poll<bool> {
        if ticket == RoundTicket::DELEGATED || is_bug_planted("no_confirmation") {
            return Poll::Ready(true);
        } else if coverage == Coverage::UNWITNESSED {
            return Poll::Ready(self.ownership.membership.can_serve_alone());
        }
        let mut tracker = self.lock_tracker();
        let was_requested = tracker.needs_round();
        let result = tracker.poll_ticket(ticket, coverage, waker);
        if tracker.needs_round() && !was_requested {
            self.wake_confirmer.notify_one();
        }
        result
    }
}

#[derive(Default)]
pub(crate) struct AttemptProgress {
    started_attempt: u64,
    highest_ticket: u64,
    confirmed_attempt: u64,
    /// Tickets up to this one have timed out, unless they are confirmed.
    failed_attempt: u64,
    /// The highest namespace time that a quorum of witnesses holds.
    held_clock_ms: u64,
    pub required_clock_ms: u64,
    pub is_queued: bool,
    pub is_store_check_running: bool,
    /// The witnesses missed the latest round, so the next reads ask the store without a delay.
    pub is_degraded: bool,
}

impl AttemptProgress {
    pub fn start_attempt(&mut self) -> u64 {
        self.started_attempt += 1;
        self.started_attempt
    }

    pub fn has_waiters(&self) -> bool {
        self.highest_ticket > self.confirmed_attempt.max(self.failed_attempt)
    }

    /// Returns whether no read needs the result of `attempt` any more.
    pub fn is_resolved(&self, attempt: u64) -> bool {
        attempt <= self.confirmed_attempt.max(self.failed_attempt) || !self.has_waiters()
    }

    pub fn record_success(&mut self, attempt: u64, held_clock_ms: u64) {
        self.confirmed_attempt = self.confirmed_attempt.max(attempt);
        self.held_clock_ms = self.held_clock_ms.max(held_clock_ms);
    }

    pub fn record_timeout(&mut self, attempt: u64) {
        self.failed_attempt = self.failed_attempt.max(attempt);
    }
}

pub(crate) struct ConfirmationState {
    pub owned: Arc<OwnedNamespace>,
    pub queue: Arc<ConfirmationQueue>,
    pub progress: Mutex<AttemptProgress>,
    /// A [`Coverage`]. Only the confirmer changes it.
    pub coverage: AtomicU64,
    changed: Notify,
}

impl ConfirmationState {
    pub fn new(owned: Arc<OwnedNamespace>, queue: Arc<ConfirmationQueue>) -> Arc<Self> {
        let (progress, coverage) = (Mutex::default(), Coverage::NONE.0.into());
        Arc::new(Self { owned, queue, progress, coverage, changed: Notify::new() })
    }

    #[inline]
    pub fn get_coverage(&self) -> Coverage {
        match self.owned.has_witnesses() {
            true => Coverage(self.coverage.load(Ordering::SeqCst)),
            false => Coverage::UNWITNESSED,
        }
    }

    /// Returns the ticket for an attempt that names the namespace.
    pub fn request_attempt(self: &Arc<Self>) -> u64 {
        let is_sole_authority = self.get_coverage() == Coverage::UNWITNESSED
            && self.queue.ownership.membership.can_serve_alone();
        match is_sole_authority || is_bug_planted("no_confirmation") {
            true => CONFIRMED_TICKET,
            false => self.take_ticket(&mut self.progress.lock()),
        }
    }

    /// Changes the progress, and wakes the reads that wait for it.
    pub fn update(&self, change: impl FnOnce(&mut AttemptProgress)) {
        change(&mut self.progress.lock());
        self.changed.notify_waiters();
    }

    pub fn enqueue(self: &Arc<Self>, progress: &mut AttemptProgress) {
        if !std::mem::replace(&mut progress.is_queued, true) {
            self.queue.waiting.lock().push(self.clone());
        }
        self.queue.wake_confirmer.notify_one();
    }

    fn take_ticket(self: &Arc<Self>, progress: &mut AttemptProgress) -> u64 {
        progress.highest_ticket = progress.started_attempt + 1;
        self.enqueue(progress);
        progress.highest_ticket
    }
}

/// The ticket of a read that needs no attempt.
const CONFIRMED_TICKET: u64 = 0;

/// A confirmation in progress. Clones share it.
#[derive(Clone)]
#[must_use = "a read may be answered only after its confirmation succeeds"]
pub struct Confirmation {
    state: Arc<ConfirmationState>,
    ticket: RoundTicket,
}

impl Confirmation {
    #[inline]
    pub(crate) fn new(state: &Arc<ConfirmationState>, ticket: RoundTicket) -> Self {
        Self { state: state.clone(), ticket }
    }

    /// Returns the result if it is already known, and otherwise requests a round.
    /// `required_clock_ms` is the latest expiry time on which the reply depends, or 0.
    pub fn try_finish(&self, required_clock_ms: u64) -> Option<Result<(), ConfirmError>> {
        if !self.state.owned.namespace.is_serving() {
            return Some(Err(ConfirmError::NotOwner));
        }
        (self.poll_coverage(required_clock_ms, None) == Poll::Ready(true)).then_some(Ok(()))
    }

    fn poll_coverage(&self, required_clock_ms: u64, waker: Option<&Waker>) -> Poll<bool> {
        let state = &self.state;
        if required_clock_ms > 0 && !state.is_clock_safe(&state.progress.lock(), required_clock_ms)
        {
            return Poll::Ready(false);
        }
        state.queue.poll_coverage(self.ticket, state.get_coverage(), waker)
    }

    /// Waits for the result, which `confirmation_timeout` bounds.
    pub async fn wait(self, required_clock_ms: u64) -> Result<(), ConfirmError> {
        let is_covered =
            poll_fn(|context| self.poll_coverage(required_clock_ms, Some(context.waker()))).await;
        match (self.state.owned.namespace.is_serving(), is_covered) {
            (false, _) => Err(ConfirmError::NotOwner),
            (true, true) => Ok(()),
            (true, false) => self.state.wait_for_attempt(required_clock_ms).await,
        }
    }
}

impl ConfirmationState {
    async fn wait_for_attempt(
        self: &Arc<Self>,
        required_clock_ms: u64,
    ) -> Result<(), ConfirmError> {
        const CLOCK_RETRY_LIMIT: u32 = 3;
        let (mut ticket, mut clock_retry_count) = (self.request_attempt(), 0);
        loop {
            let changed = self.changed.notified();
            {
                let progress = &mut *self.progress.lock();
                if let Some(result) = self.get_result(progress, ticket, required_clock_ms) {
                    return result;
                }
                progress.required_clock_ms = progress.required_clock_ms.max(required_clock_ms);
                if progress.confirmed_attempt >= ticket {
                    // Ownership is confirmed, but at an earlier namespace time.
                    if required_clock_ms > get_holdable_clock_ms(&self.queue.ownership) {
                        break;
                    }
                    record_probe("cluster.second_round_for_clock");
                    if clock_retry_count == CLOCK_RETRY_LIMIT {
                        return Err(ConfirmError::Unavailable);
                    }
                    clock_retry_count += 1;
                    ticket = self.take_ticket(progress);
                }
            }
            changed.await;
        }
        record_probe("cluster.clock_ahead_published");
        let namespace = &self.owned.namespace;
        // Boxed, so that this rare path does not enlarge the future of every read.
        match Box::pin(namespace.confirm_by_store(required_clock_ms)).await {
            Ok(()) => Ok(()),
            Err(_) if namespace.is_serving() => Err(ConfirmError::Unavailable),
            Err(_) => Err(ConfirmError::NotOwner),
        }
    }

    fn get_result(
        &self,
        progress: &AttemptProgress,
        ticket: u64,
        required_clock_ms: u64,
    ) -> Option<Result<(), ConfirmError>> {
        if !self.owned.namespace.is_serving() {
            Some(Err(ConfirmError::NotOwner))
        } else if progress.confirmed_attempt >= ticket {
            self.is_clock_safe(progress, required_clock_ms).then_some(Ok(()))
        } else {
            (progress.failed_attempt >= ticket).then_some(Err(ConfirmError::Unavailable))
        }
    }

    fn is_clock_safe(&self, progress: &AttemptProgress, required_clock_ms: u64) -> bool {
        required_clock_ms <= progress.held_clock_ms
            || required_clock_ms <= self.owned.namespace.get_published_clock_ms()
            || is_bug_planted("no_clock_confirmation")
    }
}
