//! What one owner knows about the table objects that it could not read. It performs no I/O.
//!
//! An entry never fails a read; it only delays compaction and garbage collection. Each object is
//! checked again until it passes its checksum or the tree stops naming it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tierkv_format::SegmentId;
use tierkv_store::DamageEvidence;
use tokio::time::Instant;

/// Reads add no entry beyond this count. Failed merges do, but only one for each blocked run.
const MAX_SUSPECT_COUNT: usize = 1024;
const FIRST_CHECK_DELAY: Duration = Duration::from_millis(250);
/// The fewest checks within the confirmation time.
const MIN_CHECK_COUNT: u32 = 72;

#[derive(Clone, Copy)]
enum State {
    /// A background request for the object failed without a 404, or its format is unsupported.
    Unreachable,
    /// The object answered 404 or invalid bytes, and the manifest does not record that.
    Damaged { evidence: DamageEvidence, has_failed_merge: bool, needs_repair_attempt: bool },
    /// The manifest records the object as damaged.
    Recorded { is_restorable: bool },
}

/// The check that an object needs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Check {
    Reachability,
    Checksum,
    Restorability,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CheckResult {
    Passed,
    Failed,
    Unanswered,
}

struct Suspect {
    state: State,
    check_time: Instant,
    check_delay: Duration,
    /// A merge failed although the damage was confirmed, and no check has passed since.
    is_unmergeable: bool,
}

pub(crate) struct Suspects {
    confirmation_time: Duration,
    entries: BTreeMap<SegmentId, Suspect>,
}

impl Suspects {
    pub fn new(confirmation_time: Duration) -> Self {
        Self { confirmation_time, entries: BTreeMap::new() }
    }

    fn get_state(&self, id: SegmentId) -> Option<State> {
        self.entries.get(&id).map(|suspect| suspect.state)
    }

    fn set_state(&mut self, id: SegmentId, state: State, now: Instant) {
        let new = Suspect {
            state,
            check_time: now + FIRST_CHECK_DELAY,
            check_delay: FIRST_CHECK_DELAY,
            is_unmergeable: false,
        };
        self.entries.entry(id).or_insert(new).state = state;
    }

    fn list_objects(&self, is_selected: impl Fn(State) -> bool) -> BTreeSet<SegmentId> {
        self.entries
            .iter()
            .filter(|(_, suspect)| is_selected(suspect.state))
            .map(|(id, _)| *id)
            .collect()
    }

    /// Records a 404 or invalid bytes. Returns whether that is new.
    pub fn record_damage(&mut self, id: SegmentId, now: Instant) -> bool {
        let is_new = !self.is_damaged(id) && self.entries.len() < MAX_SUSPECT_COUNT;
        if is_new {
            let evidence = DamageEvidence::new(self.confirmation_time, now);
            self.set_state(
                id,
                State::Damaged { evidence, has_failed_merge: false, needs_repair_attempt: true },
                now,
            );
        }
        is_new
    }

    /// Records that damage to `id` stopped a merge. If confirmed damage did, it cannot be published,
    /// so the merge waits for another confirmation time.
    pub fn record_failed_merge(&mut self, id: SegmentId, now: Instant) {
        let (evidence, needs_repair_attempt) = match self.get_state(id) {
            Some(State::Damaged { evidence, needs_repair_attempt, .. })
                if !evidence.is_confirmed() =>
            {
                (evidence, needs_repair_attempt)
            }
            _ => (DamageEvidence::new(self.confirmation_time, now), false),
        };
        self.set_state(
            id,
            State::Damaged { evidence, has_failed_merge: true, needs_repair_attempt },
            now,
        );
    }

    pub fn record_unreachable(&mut self, id: SegmentId, now: Instant) {
        if self.is_damaged(id) {
            self.record_failed_merge(id, now);
            self.record_attempt(id);
        } else {
            self.set_state(id, State::Unreachable, now);
        }
    }

    /// Records that a merge could not pass `id`. Call it before [`Self::record_failed_merge`].
    pub fn record_unmergeable(&mut self, id: SegmentId) {
        let is_confirmed = self.is_confirmed(id);
        self.entries.entry(id).and_modify(|suspect| suspect.is_unmergeable |= is_confirmed);
    }

    pub fn is_unmergeable(&self, id: SegmentId) -> bool {
        self.entries.get(&id).is_some_and(|suspect| suspect.is_unmergeable)
    }

    /// Records an attempt to republish or restore `id`. The next one follows the next check.
    pub fn record_attempt(&mut self, id: SegmentId) {
        match self.entries.get_mut(&id).map(|suspect| &mut suspect.state) {
            Some(
                State::Damaged { needs_repair_attempt: is_due, .. }
                | State::Recorded { is_restorable: is_due },
            ) => *is_due = false,
            Some(State::Unreachable) | None => {}
        }
    }

    /// Keeps the entries of `read_objects`, from which the tree reads, and of `recorded_objects`.
    pub fn update_objects(
        &mut self,
        read_objects: &BTreeSet<SegmentId>,
        recorded_objects: &BTreeSet<SegmentId>,
        now: Instant,
    ) {
        self.entries.retain(|id, suspect| match suspect.state {
            State::Recorded { .. } => recorded_objects.contains(id),
            State::Unreachable | State::Damaged { .. } => read_objects.contains(id),
        });
        for id in recorded_objects {
            if !self.entries.contains_key(id) {
                self.set_state(*id, State::Recorded { is_restorable: false }, now);
            }
        }
    }

    /// Returns the earliest check.
    pub fn find_next_check(&self) -> Option<(Instant, SegmentId, Check)> {
        let (id, suspect) = self.entries.iter().min_by_key(|(_, suspect)| suspect.check_time)?;
        Some((suspect.check_time, *id, suspect.state.get_check()))
    }

    pub fn record_check(&mut self, id: SegmentId, check: Check, result: CheckResult, now: Instant) {
        // A check says nothing about a state that the object entered meanwhile.
        let suspect =
            self.entries.get_mut(&id).filter(|suspect| suspect.state.get_check() == check);
        let Some(suspect) = suspect else { return };
        let max_delay = check.get_max_delay().min(self.confirmation_time / MIN_CHECK_COUNT);
        suspect.check_delay = (suspect.check_delay * 2).min(max_delay).max(FIRST_CHECK_DELAY);
        suspect.check_time = now + suspect.check_delay;
        match (&mut suspect.state, result) {
            (_, CheckResult::Unanswered) => {}
            (State::Recorded { is_restorable }, _) => {
                *is_restorable = result == CheckResult::Passed
            }
            (State::Damaged { evidence, needs_repair_attempt, .. }, CheckResult::Failed) => {
                evidence.record_failure(now);
                // The caches may hold more of the object than at the last attempt.
                *needs_repair_attempt = true;
            }
            (State::Unreachable, _) | (State::Damaged { .. }, CheckResult::Passed) => {
                self.entries.remove(&id);
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn is_damaged(&self, id: SegmentId) -> bool {
        matches!(self.get_state(id), Some(State::Damaged { .. }))
    }

    /// Returns whether `id` has failed every check for the confirmation time.
    pub fn is_confirmed(&self, id: SegmentId) -> bool {
        matches!(self.get_state(id), Some(State::Damaged { evidence, .. }) if evidence.is_confirmed())
    }

    pub fn list_damaged(&self) -> BTreeSet<SegmentId> {
        self.list_objects(|state| matches!(state, State::Damaged { .. }))
    }

    /// Returns the objects on which a merge would fail again.
    pub fn list_blocking(&self) -> BTreeSet<SegmentId> {
        self.list_objects(|state| match state {
            State::Unreachable => true,
            State::Damaged { evidence, has_failed_merge, .. } => {
                has_failed_merge && !evidence.is_confirmed()
            }
            State::Recorded { .. } => false,
        })
    }

    pub fn list_due_repairs(&self) -> BTreeSet<SegmentId> {
        self.list_objects(|state| {
            matches!(state, State::Damaged { needs_repair_attempt: true, .. })
        })
    }

    pub fn list_restorable(&self) -> BTreeSet<SegmentId> {
        self.list_objects(|state| matches!(state, State::Recorded { is_restorable: true }))
    }
}

impl State {
    fn get_check(self) -> Check {
        match self {
            Self::Unreachable => Check::Reachability,
            Self::Damaged { .. } => Check::Checksum,
            Self::Recorded { .. } => Check::Restorability,
        }
    }
}

impl Check {
    fn get_max_delay(self) -> Duration {
        match self {
            // It reads one byte, and compaction must resume soon after an outage.
            Self::Reachability => Duration::from_secs(5),
            Self::Checksum | Self::Restorability => Duration::from_secs(300),
        }
    }
}
