//! The progress of read confirmation for one namespace on one worker (R1, R4).
//!
//! Attempts, by witnesses or by the store, are numbered in the order in which they start. A read
//! takes the number of the next attempt as its ticket, and any successful attempt with at least that
//! number confirms it, because that attempt started after the read arrived.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::Mutex;
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::error::ConfirmError;
use crate::node::Node;
use crate::owned::OwnedNamespace;

/// How far a namespace clock may lead the wall clock through rounding. A successor waits this much longer.
pub(crate) const MAX_CLOCK_LEAD: Duration = Duration::from_millis(5);

/// Returns the latest namespace time for which witnesses can vouch (R4). They forget it in a restart,
/// and the successor then relies on its wall clock. So a time beyond the wall clock must be published.
pub(crate) fn get_holdable_clock_ms(node: &Node) -> u64 {
    node.env.get_unix_ms() + MAX_CLOCK_LEAD.as_millis() as u64
}

/// The namespaces of one worker that wait for the next round.
pub(crate) struct ConfirmationQueue {
    pub node: Arc<Node>,
    pub waiting: Mutex<Vec<Arc<ConfirmationState>>>,
    pub wake_confirmer: Notify,
}

#[derive(Default)]
pub(crate) struct Progress {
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
    pub lease: Option<Lease>,
}

#[derive(Clone, Copy)]
pub(crate) struct Lease {
    pub renewal_time: Instant,
    pub expiry_time: Instant,
}

impl Progress {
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
    pub progress: Mutex<Progress>,
    changed: Notify,
}

impl ConfirmationState {
    pub fn new(owned: Arc<OwnedNamespace>, queue: Arc<ConfirmationQueue>) -> Arc<Self> {
        Arc::new(Self { owned, queue, progress: Mutex::default(), changed: Notify::new() })
    }

    /// Changes the progress, and wakes the reads that wait for it.
    pub fn update(&self, change: impl FnOnce(&mut Progress)) {
        change(&mut self.progress.lock());
        self.changed.notify_waiters();
    }

    pub fn enqueue(self: &Arc<Self>, progress: &mut Progress) {
        if !std::mem::replace(&mut progress.is_queued, true) {
            self.queue.waiting.lock().push(self.clone());
        }
        self.queue.wake_confirmer.notify_one();
    }

    fn take_ticket(self: &Arc<Self>, progress: &mut Progress) -> u64 {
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
    ticket: u64,
}

impl Confirmation {
    pub(crate) fn start(state: &Arc<ConfirmationState>) -> Self {
        let is_sole_authority = !state.owned.has_witnesses.load(Ordering::SeqCst)
            && state.queue.node.registration.can_serve_alone();
        if is_sole_authority || is_bug_planted("no_confirmation") {
            return Self { state: state.clone(), ticket: CONFIRMED_TICKET };
        }
        let progress = &mut *state.progress.lock();
        let ticket = match progress.lease.map(|lease| (lease, Instant::now())) {
            Some((lease, now))
                if now < lease.expiry_time && state.queue.node.registration.has_recent_read() =>
            {
                if now >= lease.renewal_time {
                    progress.lease = Some(Lease { renewal_time: lease.expiry_time, ..lease });
                    state.take_ticket(progress);
                }
                CONFIRMED_TICKET
            }
            _ if is_bug_planted("early_confirmation") && progress.started_attempt > 0 => {
                progress.started_attempt
            }
            _ => state.take_ticket(progress),
        };
        Self { state: state.clone(), ticket }
    }

    /// Returns the result if it is already known, as it normally is on a one-node cluster.
    /// `required_clock_ms` is the latest expiry time on which the reply depends, or 0 (R4).
    pub fn try_finish(&self, required_clock_ms: u64) -> Option<Result<(), ConfirmError>> {
        self.get_result(&self.state.progress.lock(), required_clock_ms)
    }

    /// Waits for the result, which `confirmation_timeout` bounds.
    pub async fn wait(mut self, required_clock_ms: u64) -> Result<(), ConfirmError> {
        const CLOCK_RETRY_LIMIT: u32 = 3;
        let mut clock_retry_count = 0;
        loop {
            let changed = self.state.changed.notified();
            {
                let progress = &mut *self.state.progress.lock();
                if let Some(result) = self.get_result(progress, required_clock_ms) {
                    return result;
                }
                progress.required_clock_ms = progress.required_clock_ms.max(required_clock_ms);
                if progress.confirmed_attempt >= self.ticket {
                    // Ownership is confirmed, but at an earlier namespace time.
                    if required_clock_ms > get_holdable_clock_ms(&self.state.queue.node) {
                        break;
                    }
                    record_probe("cluster.second_round_for_clock");
                    if clock_retry_count == CLOCK_RETRY_LIMIT {
                        return Err(ConfirmError::Unavailable);
                    }
                    clock_retry_count += 1;
                    self.ticket = self.state.take_ticket(progress);
                }
            }
            changed.await;
        }
        record_probe("cluster.clock_ahead_published");
        let namespace = &self.state.owned.namespace;
        // Boxed, so that this rare path does not enlarge the future of every read.
        match Box::pin(namespace.confirm_by_store(required_clock_ms)).await {
            Ok(()) => Ok(()),
            Err(_) if namespace.is_serving() => Err(ConfirmError::Unavailable),
            Err(_) => Err(ConfirmError::NotOwner),
        }
    }

    fn get_result(
        &self,
        progress: &Progress,
        required_clock_ms: u64,
    ) -> Option<Result<(), ConfirmError>> {
        let namespace = &self.state.owned.namespace;
        if !namespace.is_serving() {
            Some(Err(ConfirmError::NotOwner))
        } else if progress.confirmed_attempt >= self.ticket {
            let is_clock_safe = required_clock_ms <= progress.held_clock_ms
                || required_clock_ms <= namespace.get_published_clock_ms()
                || is_bug_planted("no_clock_confirmation");
            is_clock_safe.then_some(Ok(()))
        } else {
            (progress.failed_attempt >= self.ticket).then_some(Err(ConfirmError::Unavailable))
        }
    }
}
