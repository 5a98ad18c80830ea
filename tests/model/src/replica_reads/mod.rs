//! Reads of one key at its owner and at its replica (Q1-Q7), across two terms and a takeover.
//!
//! The key starts with a TTL, and each batch replaces it. An ingest stands for every change that a mark
//! cannot name. A message that was sent can arrive at any later time, or never. Reads change no protocol
//! state, so one read at a time covers all histories. The manifest is an atomic register.

mod cases;
mod horizon;
mod state;

pub use self::cases::list_cases;
use self::state::{Mark, Read, State, Term, Version, count_set};
use crate::checker::{ENVIRONMENT, Protocol, Steps, find_first_violation};

const OWNER: usize = 10;
const REPLICA: usize = 11;
const SUCCESSOR: usize = 12;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Defect {
    MarkBeforeCommit,
    MarkInEndedTerm,
    FirstMarkIsVisibleBatch,
    StoreConfirmsMark,
    PublishedClockSuffices,
    IngestKeepsTerm,
    OwnerReadsDuringRound,
    ExposureEndsWithTerm,
    RevokedWitnessRecordsMark,
    MarkDecreases,
    MissingMarkIsZero,
    WitnessAnswersEndedTerm,
    VisibleOnReceipt,
    VisibleFromStore,
    VisibleFromOneWitness,
    RoundBeforeArrival,
    ReplicaUsesOwnerQuorum,
    IgnoreMarkedBatch,
    IgnoreMarkedClock,
    ExpireByWitnessClock,
    ReplicaAnswersEndedTerm,
    ServeBeforeTermEnds,
    OneWitnessEndsTerm,
}

#[derive(Clone, Copy)]
struct ReplicaReads {
    witness_count: usize,
    batch_count: u8,
    term_count: usize,
    has_expiry: bool,
    has_ingest: bool,
    has_takeover: bool,
    defect: Option<Defect>,
}

impl ReplicaReads {
    fn has_defect(&self, defect: Defect) -> bool {
        self.defect == Some(defect)
    }

    /// Returns `r`.
    fn get_owner_quorum(&self) -> usize {
        self.witness_count.div_ceil(2)
    }

    fn is_epoch_confirmed(&self, state: &State) -> bool {
        self.witness_count - count_set(state.revoked_witnesses) >= self.get_owner_quorum()
    }

    /// Q2 in a term, and otherwise M4. `store_defect` lets an unclaimed manifest replace the witnesses.
    fn is_mark_confirmed(&self, state: &State, mark: Mark, store_defect: Defect) -> bool {
        match state.is_term_open {
            true if self.has_defect(store_defect) && !state.is_claimed => true,
            true => state.count_holders(state.terms.len() - 1, mark) >= self.get_owner_quorum(),
            false => self.is_epoch_confirmed(state),
        }
    }

    fn has_term_ended(&self, term: &Term) -> bool {
        let quorum =
            if self.has_defect(Defect::OneWitnessEndsTerm) { 1 } else { self.get_owner_quorum() };
        term.has_replica_ended || count_set(term.ended_witnesses) >= quorum
    }

    fn advance_mark(&self, state: &mut State, mark: Mark) {
        state.mark = state.mark.merge_with(mark);
        state.is_exposed |= state.is_term_open && state.mark.batch > state.visible.batch;
        if state.is_term_open || self.has_defect(Defect::MarkInEndedTerm) {
            state.terms.last_mut().expect("the first term starts open").sent_marks[1] = state.mark;
        }
    }

    fn add_commit_steps(&self, steps: &mut Steps<'_, State>) {
        let state = steps.state;
        if state.formed_batch < self.batch_count {
            steps.add(OWNER, "forms a batch", |state| state.formed_batch += 1);
        }
        if self.has_expiry && state.formed_batch == 0 && !state.mark.is_late {
            steps.add(OWNER, "queues PERSIST", |state| {
                (state.formed_batch, state.has_persist) = (1, true)
            });
        }
        let is_early = self.has_defect(Defect::MarkBeforeCommit);
        let batch = if is_early { state.formed_batch } else { state.stored_batch };
        steps.add(OWNER, "marks", |state| self.advance_mark(state, Mark { batch, is_late: false }));
        let next = Mark { batch: state.visible.batch + 1, is_late: false };
        if next.batch <= state.mark.batch.min(state.stored_batch)
            && self.is_mark_confirmed(state, next, Defect::StoreConfirmsMark)
        {
            steps.add(OWNER, "acknowledges a batch", |state| {
                state.visible.batch = next.batch;
                state.is_exposed &= state.mark.batch > next.batch;
                state.record_reply(state.visible, Version::default());
            });
        }
        if self.has_expiry {
            let late = Mark { batch: 0, is_late: true };
            steps.add(OWNER, "passes the TTL", |state| self.advance_mark(state, late));
            if state.mark.is_late
                && !state.has_persist
                && self.is_mark_confirmed(state, late, Defect::PublishedClockSuffices)
            {
                steps.add(OWNER, "confirms its clock", |state| state.visible.is_expired = true);
            }
        }
        if self.has_ingest
            && state.visible.batch == state.formed_batch
            && !state.is_claimed
            && (!state.is_term_open || self.has_defect(Defect::IngestKeepsTerm))
        {
            steps.add(OWNER, "commits an ingest", |state| state.visible.is_ingested = true);
        }
    }

    fn add_owner_steps(&self, steps: &mut Steps<'_, State>) {
        let state = steps.state;
        self.add_commit_steps(steps);
        if self.is_epoch_confirmed(state)
            && (!state.is_exposed || self.has_defect(Defect::OwnerReadsDuringRound))
        {
            steps.add(OWNER, "answers a read", |state| {
                state.record_reply(state.visible, state.get_min_version())
            });
        }
        if state.terms.last().is_some_and(|term| self.has_term_ended(term)) {
            steps.add(OWNER, "finds the term ended", |state| {
                state.is_term_open = false;
                state.is_exposed &= !self.has_defect(Defect::ExposureEndsWithTerm);
            });
        }
        if !state.is_term_open && !state.is_claimed && state.terms.len() < self.term_count {
            steps.add(OWNER, "publishes a term", |state| {
                let mut first_mark = state.mark;
                if self.has_defect(Defect::FirstMarkIsVisibleBatch) {
                    first_mark.batch = state.visible.batch;
                }
                let first_version = state.visible;
                state.terms.push(Term {
                    sent_marks: [first_mark; 2],
                    first_version,
                    ..Term::default()
                });
                state.is_term_open = true;
                self.advance_mark(state, first_mark);
            });
        }
    }

    fn add_witness_steps(&self, steps: &mut Steps<'_, State>, term: usize, witness: usize) {
        let state = steps.state;
        steps
            .add(witness, "ends a term", |state| state.terms[term].ended_witnesses[witness] = true);
        if state.revoked_witnesses[witness] && !self.has_defect(Defect::RevokedWitnessRecordsMark) {
            return;
        }
        let [first, last] = state.terms[term].sent_marks;
        for batch in first.batch..=last.batch {
            for is_late in [first.is_late, last.is_late] {
                steps.add(witness, "records a mark", |state| {
                    let held = &mut state.terms[term].marks[witness];
                    let former = held.filter(|_| !self.has_defect(Defect::MarkDecreases));
                    *held = Some(former.unwrap_or_default().merge_with(Mark { batch, is_late }));
                });
            }
        }
    }

    fn add_feed_steps(&self, steps: &mut Steps<'_, State>) {
        let (state, next) =
            (steps.state, Mark { batch: steps.state.replica.batch + 1, is_late: false });
        let known_batch = match self.defect {
            Some(Defect::VisibleOnReceipt) => state.formed_batch,
            Some(Defect::VisibleFromStore) => state.stored_batch,
            _ => state.visible.batch,
        };
        let quorum = if self.has_defect(Defect::VisibleFromOneWitness) {
            1
        } else {
            self.get_owner_quorum()
        };
        if next.batch <= known_batch || state.count_holders(state.replica_term, next) >= quorum {
            steps.add(REPLICA, "applies a batch", |state| state.replica.batch = next.batch);
        }
        let is_clock_held =
            state.count_holders(state.replica_term, Mark { batch: 0, is_late: true }) >= quorum;
        if state.visible.is_expired
            || (is_clock_held && self.has_defect(Defect::ExpireByWitnessClock))
        {
            steps.add(REPLICA, "gets a closed time past the TTL", |state| {
                state.replica.is_expired = true
            });
        }
        if let Some(term) = state.terms.get(state.replica_term + 1) {
            steps.add(REPLICA, "starts anew in the next term", |state| {
                state.replica_term += 1;
                state.replica = term.first_version;
            });
        }
    }

    fn add_read_steps(&self, steps: &mut Steps<'_, State>) {
        let state = steps.state;
        let Some(read) = state.read else {
            let term = state.replica_term;
            if !state.terms[term].has_replica_ended
                || self.has_defect(Defect::ReplicaAnswersEndedTerm)
            {
                let min_version =
                    (!self.has_defect(Defect::RoundBeforeArrival)).then(|| state.get_min_version());
                steps.add(REPLICA, "starts a round", |state| {
                    state.read = Some(Read { term, min_version, ..Read::default() })
                });
            }
            return;
        };
        steps.add(REPLICA, "refuses the read", |state| state.read = None);
        let quorum = match self.has_defect(Defect::ReplicaUsesOwnerQuorum) {
            true => self.get_owner_quorum(),
            false => self.witness_count - self.get_owner_quorum() + 1,
        };
        let term = &state.terms[read.term];
        if count_set(read.answering_witnesses) < quorum {
            for witness in (0..self.witness_count).filter(|index| !read.answering_witnesses[*index])
            {
                let default = self.has_defect(Defect::MissingMarkIsZero).then(Mark::default);
                if let Some(mark) = term.marks[witness].or(default)
                    && (!term.ended_witnesses[witness]
                        || self.has_defect(Defect::WitnessAnswersEndedTerm))
                {
                    let mut read = Read { mark: read.mark.merge_with(mark), ..read };
                    read.answering_witnesses[witness] = true;
                    steps.add(witness, "reports its mark", |state| state.read = Some(read));
                }
            }
            return;
        }
        let Some(min_version) = read.min_version else {
            let read = Read { min_version: Some(state.get_min_version()), ..read };
            return steps.add(ENVIRONMENT, "the read arrives", |state| state.read = Some(read));
        };
        let is_behind =
            state.replica.batch < read.mark.batch && !self.has_defect(Defect::IgnoreMarkedBatch);
        let is_expiry_uncertain = state.replica.batch == 0
            && read.mark.is_late
            && !state.replica.is_expired
            && !self.has_defect(Defect::IgnoreMarkedClock);
        if !is_behind && !is_expiry_uncertain && read.term == state.replica_term {
            steps.add(REPLICA, "answers the read", |state| {
                state.read = None;
                state.record_reply(state.replica, min_version);
            });
        }
    }

    fn add_takeover_steps(&self, steps: &mut Steps<'_, State>) {
        let state = steps.state;
        if !state.is_claimed {
            return steps.add(SUCCESSOR, "claims", |state| state.is_claimed = true);
        } else if state.adopted_batch.is_some() {
            if !state.is_term_open
                || state.terms.last().is_some_and(|term| self.has_term_ended(term))
                || self.has_defect(Defect::ServeBeforeTermEnds)
            {
                steps.add(SUCCESSOR, "serves a write", |state| state.has_successor_written = true);
            }
            return;
        }
        steps.add(OWNER, "is revoked", |state| state.is_owner_revoked = true);
        for witness in 0..self.witness_count {
            steps.add(witness, "is revoked", |state| state.revoked_witnesses[witness] = true);
        }
        if state.is_owner_revoked || !self.is_epoch_confirmed(state) {
            // Adopting a following log too could only hide a violation.
            steps.add(SUCCESSOR, "activates", |state| {
                state.adopted_batch = Some(state.stored_batch)
            });
        }
    }
}

impl Protocol for ReplicaReads {
    type State = State;

    fn create_initial_state(&self) -> State {
        State { terms: vec![Term::default()], is_term_open: true, ..State::default() }
    }

    fn add_steps(&self, steps: &mut Steps<'_, State>) {
        let state = steps.state;
        // A swap can succeed over a seal (M4).
        if state.stored_batch < state.formed_batch {
            steps.add(ENVIRONMENT, "a swap applies", |state| state.stored_batch += 1);
        }
        if !state.is_owner_revoked {
            self.add_owner_steps(steps);
        }
        for term in 0..state.terms.len() {
            (0..self.witness_count)
                .for_each(|witness| self.add_witness_steps(steps, term, witness));
            steps.add(REPLICA, "ends a term", |state| state.terms[term].has_replica_ended = true);
        }
        self.add_feed_steps(steps);
        self.add_read_steps(steps);
        if self.has_takeover {
            self.add_takeover_steps(steps);
        }
    }

    fn find_violation(&self, state: &State) -> Option<&'static str> {
        let committed_batch = state.adopted_batch.unwrap_or(state.stored_batch);
        find_first_violation([
            (state.has_stale_reply, "a stale value is returned"),
            (state.returned.batch > committed_batch, "a returned write is not committed"),
            (
                state.returned.is_expired && state.has_persist,
                "a key expires after PERSIST found it",
            ),
        ])
    }

    fn is_goal(&self, state: &State) -> bool {
        let Version { batch, is_ingested, is_expired } = state.replica;
        (batch, is_ingested, is_expired) == (self.batch_count, self.has_ingest, self.has_expiry)
            && state.has_successor_written == self.has_takeover
            && state.read.is_some_and(|read| {
                (read.term + 1, read.mark.batch) == (self.term_count, batch)
                    && count_set(read.answering_witnesses) == 2
            })
    }
}
