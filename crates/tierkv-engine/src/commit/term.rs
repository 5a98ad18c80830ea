//! The owner's part in a term: it makes nothing visible before its witnesses hold a mark of it (Q1-Q3).

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures::future::join_all;
use tierkv_format::{Key, NamedProcess, Term};
use tierkv_runtime::TaskClass;
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tokio::time::sleep;

use super::Change;
use crate::engine::Engine;
use crate::error::EngineError;
use crate::manifest::read_head;
use crate::namespace::Namespace;

const RETRY_DELAY: Duration = Duration::from_millis(50);
const SUCCESSOR_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// What an owner may have shown to a client, as far as one witness knows. In a later mark, no field is lower.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Mark {
    /// 0 outside a term.
    pub term: u64,
    pub batch: u64,
    pub clock_ms: u64,
    pub horizon: Horizon,
}

/// The last time at which a replica may answer (Q8).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Horizon {
    /// Counts the owner's changes of `time_ms`. The highest one applies.
    pub version: u64,
    pub time_ms: u64,
}

#[derive(Default)]
pub(crate) struct TermState {
    /// Published in both manifest objects, and not known to have ended.
    term: Option<Arc<Term>>,
    /// Some process may have ended `term`.
    is_ending: bool,
    /// The stored batch and clock whose round may start. They advance outside a term too, because the
    /// first mark of a term must cover a batch that is about to become visible.
    marked_batch: u64,
    marked_clock_ms: u64,
    marked_horizon: Horizon,
    has_clock_task: bool,
    has_successor_task: bool,
    /// The latest one that a quorum has confirmed.
    held_mark: Mark,
}

impl Namespace {
    pub fn get_term(&self) -> Option<Arc<Term>> {
        self.term_state.lock().term.clone()
    }

    /// Returns whether an attempt to end the term has begun, so that its replica may refuse all reads.
    pub fn is_term_ending(&self) -> bool {
        self.term_state.lock().is_ending
    }

    /// Returns what a commit round must carry. Outside a term that is nothing.
    pub fn get_mark(&self) -> Mark {
        let state = self.term_state.lock();
        let (batch, clock_ms) = (state.marked_batch, state.marked_clock_ms);
        state.term.as_ref().map_or(Mark::default(), |term| Mark {
            term: term.number,
            batch,
            clock_ms,
            horizon: state.marked_horizon,
        })
    }

    /// Publishes a term with `replica` and the published witnesses, which rounds must use until it ends.
    pub async fn open_term(self: &Arc<Self>, replica: NamedProcess) -> Result<(), EngineError> {
        self.publish_change(Change::Term(replica)).await?;
        // That task sends the first mark, which the replica needs.
        if !std::mem::replace(&mut self.term_state.lock().has_clock_task, true) {
            self.spawn_task(TaskClass::Control, self.clone().maintain_term_clock());
        }
        self.writer.horizon_wakeup.notify_one();
        Ok(())
    }

    /// Starts to mark in `term`, which is confirmed and in both manifest objects.
    pub(super) fn start_term(&self, term: Term) {
        record_probe("engine.term_started");
        let mut state = self.term_state.lock();
        (state.term, state.is_ending) = (Some(Arc::new(term)), false);
        self.expose_marked_batch(&state);
    }

    /// Returns whether the term has ended (Q7). It has a short timeout.
    pub async fn try_end_term(self: &Arc<Self>) -> bool {
        let term = {
            let mut state = self.term_state.lock();
            state.is_ending = state.term.is_some();
            state.term.clone()
        };
        let Some(term) = term else { return true };
        let witnesses =
            self.engine.commit_witnesses.lock().as_ref().and_then(|weak| weak.upgrade());
        let Some(witnesses) = witnesses else { return false };
        let has_ended = witnesses.end_term(self.id, &term).await;
        let mut state = self.term_state.lock();
        if state.term.take_if(|current| has_ended && current.number == term.number).is_some() {
            record_probe("engine.term_ended");
            state.is_ending = false;
        }
        let needs_task = !has_ended && !std::mem::replace(&mut state.has_successor_task, true);
        drop(state);
        if needs_task && !is_bug_planted("blocked_owner_misses_successor") {
            self.spawn_task(TaskClass::Control, self.clone().watch_for_successor());
        }
        has_ended
    }

    /// An owner that cannot end its term starts no swap, so no failed swap would fence it.
    async fn watch_for_successor(self: Arc<Self>) {
        loop {
            sleep(SUCCESSOR_CHECK_INTERVAL).await;
            {
                let mut state = self.term_state.lock();
                state.has_successor_task = state.is_ending;
                if !state.is_ending {
                    return;
                }
            }
            // A claim alone, which is in one object, must not end the owner's reads.
            let head = read_head(&self.engine.store, self.id).await;
            let earlier_manifest = head.ok().and_then(|head| head.other.manifest);
            if earlier_manifest.is_some_and(|manifest| manifest.epoch > self.epoch) {
                return self.fence();
            }
        }
    }

    pub(super) async fn end_term(self: &Arc<Self>) {
        while !self.try_end_term().await {
            sleep(RETRY_DELAY).await;
        }
    }

    /// Lets rounds carry `batch` and `clock_ms`, whose acknowledgement needs no further swap.
    pub(crate) fn advance_mark(&self, batch: u64, clock_ms: u64) {
        let mut state = self.term_state.lock();
        state.marked_batch = state.marked_batch.max(batch);
        if !is_bug_planted("mark_omits_clock") {
            state.marked_clock_ms = state.marked_clock_ms.max(clock_ms);
        }
        self.expose_marked_batch(&state);
    }

    pub(super) fn set_marked_horizon(&self, time_ms: u64) {
        let horizon = &mut self.term_state.lock().marked_horizon;
        *horizon = Horizon { version: horizon.version + 1, time_ms };
    }

    /// Returns whether no quorum is known to hold the current horizon in the current term.
    pub(super) fn is_horizon_pending(&self) -> bool {
        self.is_mark_pending(Mark { batch: 0, clock_ms: 0, ..self.get_mark() })
    }

    /// Returns the latest time that a quorum has held in a term.
    pub(crate) fn get_held_clock_ms(&self) -> u64 {
        self.term_state.lock().held_mark.clock_ms
    }

    fn expose_marked_batch(&self, state: &TermState) {
        if state.term.is_some()
            && state.marked_batch > self.progress.get_visible_batch()
            && !is_bug_planted("owner_reads_during_round")
        {
            self.has_exposed_batch.store(true, SeqCst);
        }
    }

    /// Call it once `batch` is visible.
    pub(crate) fn end_exposure(&self, batch: u64) {
        let state = self.term_state.lock();
        // The flag shares the cache line that every read uses.
        if state.marked_batch <= batch && self.has_exposed_batch.load(SeqCst) {
            self.has_exposed_batch.store(false, SeqCst);
        }
    }

    /// Returns a batch that a replica may have shown although it is not visible here (Q3). That outlasts
    /// the term. Call it before the lookup.
    #[inline]
    pub(crate) fn get_exposed_batch(&self) -> Option<u64> {
        self.has_exposed_batch.load(SeqCst).then(|| self.term_state.lock().marked_batch)
    }

    /// Is [`Self::get_exposed_batch`] if one of `keys` has an unpublished version up to that batch.
    #[inline]
    pub(crate) fn find_exposed_write(&self, keys: &[Key<'_>]) -> Option<u64> {
        self.get_exposed_batch()
            .filter(|batch| keys.iter().any(|key| self.has_unpublished_version(*key, *batch)))
    }

    fn has_unpublished_version(&self, key: Key<'_>, last_batch: u64) -> bool {
        self.index.update(|index| {
            index.get_newest(key).1.is_some_and(|newest_batch| {
                newest_batch <= last_batch
                    || index
                        .list_unpublished(key)
                        .iter()
                        .any(|row| row.view().get_batch() <= last_batch)
            })
        })
    }

    pub(super) fn record_held_mark(&self, mark: Mark) {
        let held = &mut self.term_state.lock().held_mark;
        *held = mark.max(*held);
    }

    /// Every mark of a later term covers `mark`.
    fn is_mark_pending(&self, mark: Mark) -> bool {
        let TermState { term, held_mark: held, .. } = &*self.term_state.lock();
        term.as_ref().is_some_and(|term| term.number == mark.term)
            && (held.term < mark.term
                || held.batch < mark.batch
                || held.clock_ms < mark.clock_ms
                || held.horizon < mark.horizon)
            && !self.is_fenced()
    }
}

impl Engine {
    /// Returns once each of `namespaces` is fenced, has ended its term, or has its current mark held by a
    /// quorum. The store is no substitute, because a replica does not ask it.
    pub(crate) async fn confirm_marks(&self, namespaces: &[Arc<Namespace>]) {
        let mut marks = Vec::from_iter(namespaces.iter().map(|each| (each, each.get_mark())));
        loop {
            marks.retain(|(namespace, mark)| namespace.is_mark_pending(*mark));
            let pending = Vec::from_iter(marks.iter().map(|(namespace, _)| Arc::clone(namespace)));
            if pending.is_empty() || is_bug_planted("store_confirms_mark") {
                return;
            } else if !self.confirm_by_witnesses(&pending).await {
                record_probe("engine.mark_unconfirmed");
                let ends = Vec::from_iter(pending.iter().map(|namespace| namespace.try_end_term()));
                if join_all(ends).await.contains(&false) {
                    sleep(RETRY_DELAY).await;
                }
            }
        }
    }
}
