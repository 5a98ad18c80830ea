//! Runs the confirmation of forwarded reads beside them, so that they cost one round trip (F1).

use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use smallvec::SmallVec;
use tierkv_cluster::{RemoteWitnesses, WitnessList};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tokio::time::Instant;

use crate::worker::Worker;

/// After a failed round, the owner confirms a link's reads for this long. It can also ask the store.
const SUSPENSION_TIME: Duration = Duration::from_millis(500);

#[derive(Default)]
struct CacheState {
    witnesses: Option<RemoteWitnesses>,
    resume_time: Option<Instant>,
}

/// The witnesses that the owner at the end of a link has last named.
#[derive(Default)]
pub(crate) struct WitnessCache(Mutex<CacheState>);

/// Whether the replies of a batch may be used.
pub(super) enum EntryRound {
    Running(BoxFuture<'static, bool>),
    /// Also for a batch that its owner confirms.
    Confirmed,
    Failed,
}

impl WitnessCache {
    /// Starts a round for the slots and epochs of `reads`, and returns it with the digest of its witnesses.
    #[inline]
    pub(super) fn start_round(
        &self,
        worker: &Worker,
        reads: impl Iterator<Item = (u16, u64)>,
    ) -> Option<(EntryRound, u64)> {
        let state = self.0.lock();
        let (witnesses, mut epochs) = (state.witnesses.as_ref()?, SmallVec::<[_; 16]>::new());
        // The owner refuses a command whose epoch is not known yet.
        for (slot, epoch) in reads.filter(|(_, epoch)| *epoch > 0) {
            let entry = (worker.server.slot_map.get_namespace(slot), epoch);
            if let Err(index) = epochs.binary_search(&entry) {
                epochs.insert(index, entry);
            }
        }
        let round = worker.routes.start_entry_round(witnesses, &epochs);
        Some((EntryRound::Running(round.boxed()), witnesses.compute_digest()))
    }

    pub(super) fn record_witnesses(&self, worker: &Worker, list: &WitnessList) {
        let mut state = self.0.lock();
        if state.resume_time <= Some(Instant::now()) {
            state.witnesses = worker.routes.resolve_witnesses(list);
        }
    }

    pub(super) fn record_refused_delegation(&self) {
        record_probe("server.delegation_refused");
        self.0.lock().witnesses = None;
    }

    /// Returns whether `round`, which this cache has started, confirms its reads.
    #[inline]
    pub(super) fn poll_round(
        &self,
        worker: &Worker,
        round: &mut EntryRound,
        context: &mut Context<'_>,
    ) -> Poll<bool> {
        if let EntryRound::Running(result) = round {
            *round = if is_bug_planted("no_entry_round") || ready!(result.poll_unpin(context)) {
                record_probe("server.entry_round_confirmed");
                EntryRound::Confirmed
            } else {
                record_probe("server.entry_round_failed");
                worker.metrics.lock().counters.failed_entry_rounds_total += 1;
                let resume_time = Some(Instant::now() + SUSPENSION_TIME);
                *self.0.lock() = CacheState { witnesses: None, resume_time };
                EntryRound::Failed
            };
        }
        Poll::Ready(matches!(round, EntryRound::Confirmed))
    }
}
