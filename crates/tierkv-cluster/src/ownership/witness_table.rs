//! The highest epoch, time and mark that this process has seen for each namespace. They only increase.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};

use parking_lot::Mutex;
use tierkv_engine::Mark;
use tierkv_format::NamespaceId;
use tierkv_runtime::instrument::is_bug_planted;

#[derive(Default)]
struct WitnessState {
    epoch: AtomicU64,
    clock_ms: AtomicU64,
    has_read_head: AtomicBool,
    /// This process may have confirmed `epoch`.
    is_confirmed: AtomicBool,
    /// The highest one whose epoch was confirmed.
    mark: Mutex<Mark>,
    /// This process takes no part in this term or an earlier one, as a witness or as the replica.
    ended_term: AtomicU64,
}

pub(crate) struct WitnessTable {
    states: Box<[WitnessState]>,
    /// The number of confirmed epochs that were later superseded. Epochs increase under its lock.
    revocation_count: Mutex<u64>,
}

impl WitnessTable {
    pub fn new(namespace_count: u16) -> Self {
        let states = (0..namespace_count).map(|_| WitnessState::default()).collect();
        Self { states, revocation_count: Mutex::new(0) }
    }

    fn get_state(&self, namespace: NamespaceId) -> &WitnessState {
        &self.states[usize::from(namespace)]
    }

    pub fn get_revocation_count(&self) -> u64 {
        *self.revocation_count.lock()
    }

    pub fn get_epoch(&self, namespace: NamespaceId) -> u64 {
        self.get_state(namespace).epoch.load(SeqCst)
    }

    pub fn raise_epoch(&self, namespace: NamespaceId, epoch: u64) {
        let state = self.get_state(namespace);
        let mut revocation_count = self.revocation_count.lock();
        if state.epoch.fetch_max(epoch, SeqCst) < epoch
            && state.is_confirmed.swap(false, SeqCst)
            && !is_bug_planted("uncounted_revocation")
        {
            *revocation_count += 1;
        }
    }

    /// Returns false if a higher epoch is known. Otherwise a later increase counts as a revocation.
    pub fn try_confirm_epoch(&self, namespace: NamespaceId, epoch: u64) -> bool {
        let state = self.get_state(namespace);
        let _lock = self.revocation_count.lock();
        let is_current = epoch >= state.epoch.load(SeqCst);
        if is_current {
            state.is_confirmed.store(true, SeqCst);
        }
        is_current
    }

    pub fn record_mark(&self, namespace: NamespaceId, mark: Mark) {
        let mut held = self.get_state(namespace).mark.lock();
        if mark > *held || is_bug_planted("mark_decreases") {
            *held = mark;
        }
    }

    /// Returns the mark of `term` until that ends, also if its epoch is revoked (Q4).
    pub fn get_mark(&self, namespace: NamespaceId, term: u64) -> Option<Mark> {
        let mark = *self.get_state(namespace).mark.lock();
        let is_open =
            !self.has_term_ended(namespace, term) || is_bug_planted("witness_answers_ended_term");
        (mark.term == term && is_open).then_some(mark)
    }

    pub fn end_term(&self, namespace: NamespaceId, term: u64) {
        self.get_state(namespace).ended_term.fetch_max(term, SeqCst);
    }

    pub fn has_term_ended(&self, namespace: NamespaceId, term: u64) -> bool {
        term <= self.get_state(namespace).ended_term.load(SeqCst)
    }

    pub fn get_clock_ms(&self, namespace: NamespaceId) -> u64 {
        self.get_state(namespace).clock_ms.load(SeqCst)
    }

    pub fn raise_clock(&self, namespace: NamespaceId, clock_ms: u64) {
        self.get_state(namespace).clock_ms.fetch_max(clock_ms, SeqCst);
    }

    pub fn has_read_head(&self, namespace: NamespaceId) -> bool {
        self.get_state(namespace).has_read_head.load(SeqCst)
            || is_bug_planted("no_head_read_after_restart")
    }

    /// Call it after [`Self::raise_epoch`] with `head_epoch`.
    pub fn record_head_read(&self, namespace: NamespaceId, head_epoch: u64) {
        let state = self.get_state(namespace);
        if is_bug_planted("head_read_overwrites_epoch") {
            state.epoch.store(head_epoch, SeqCst);
        }
        state.has_read_head.store(true, SeqCst);
    }
}
