//! The witnesses. A vote takes two steps, so that other threads can run between them.

use super::tracker::Answer;
use super::{Coverage, Defect, OWNER_EPOCH, SUCCESSOR_EPOCH, State};
use crate::checker::Steps;

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct Witness {
    epoch: u8,
    is_confirmed: bool,
    revocation_count: u8,
    has_expiry_time: bool,
    has_other_revocation: bool,
    /// Only with [`Defect::IncrementWithoutLock`].
    has_pending_increment: bool,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq, PartialOrd, Ord)]
pub struct Vote {
    process: usize,
    pub witness_index: u8,
    pub answer: Answer,
    pub is_confirmed: bool,
    pub is_sent: bool,
}

enum Operation {
    ReadCount,
    RaiseClock,
    ObserveEpoch,
    CompareEpoch,
    SetConfirmed,
}

impl Witness {
    fn observe_epoch(&mut self, epoch: u8, is_counted: bool) {
        if epoch > self.epoch {
            self.epoch = epoch;
            self.revocation_count += u8::from(std::mem::take(&mut self.is_confirmed) && is_counted);
        }
    }
}

pub(super) fn add_steps(model: &Coverage, steps: &mut Steps<'_, State>) {
    let state = steps.state;
    let mut running_processes = model.sets[0] | model.sets[1];
    if model.has_restart {
        running_processes = 1 << u8::from(state.has_restarted);
        steps.add(0, "restarts as process 1", |state| {
            (state.has_restarted, state.witnesses[0]) = (true, Witness::default());
            state.votes.retain(|vote| vote.is_sent || vote.process != 0);
        });
    }
    for process in (0..3).filter(|process| running_processes >> process & 1 == 1) {
        add_vote_steps(model, process, steps);
        if state.is_claimed {
            add_revocation_steps(model, process, steps);
        }
        if model.has_other_nodes {
            add_other_node_steps(model, process, steps);
        }
    }
}

/// A witness may receive any started round at any time, and repeatedly.
fn add_vote_steps(model: &Coverage, process: usize, steps: &mut Steps<'_, State>) {
    let state = steps.state;
    let identity = if model.has_defect(Defect::AnswerOfRestartedWitness) { 0 } else { process };
    for (number, round) in (0..).zip(&state.rounds) {
        if let Some(witness_index) = round.plan.find_witness_index(identity)
            && state.votes.len() < model.max_votes_in_flight
            // Under that defect, a restarted witness still abstains on named namespaces (N2).
            && (identity == process || round.entry.is_none())
        {
            let answer = Answer { round: number, revocation_count: 0 };
            let vote = Vote { process, witness_index, answer, is_confirmed: false, is_sent: false };
            steps.add(process, "receives a round", |state| advance_vote(model, state, vote, 0));
        }
    }
    for (index, vote) in state.votes.iter().enumerate() {
        if vote.process == process && !vote.is_sent {
            steps.add(process, "sends its vote", |state| {
                let vote = state.votes.remove(index);
                advance_vote(model, state, vote, 1);
            });
        }
    }
}

fn advance_vote(model: &Coverage, state: &mut State, mut vote: Vote, step_index: usize) {
    use Operation::*;
    let entry = state.rounds[usize::from(vote.answer.round)].entry;
    let atomic_steps: &[&[Operation]] = match model.defect {
        _ if entry.is_none() => &[&[ReadCount]],
        Some(Defect::CountAfterVerdict) => {
            &[&[RaiseClock, ObserveEpoch, CompareEpoch, SetConfirmed], &[ReadCount]]
        }
        Some(Defect::ClockAfterVerdict) => {
            &[&[ReadCount, ObserveEpoch, CompareEpoch, SetConfirmed], &[RaiseClock]]
        }
        Some(Defect::ConfirmationWithoutLock) => {
            &[&[ReadCount, RaiseClock, ObserveEpoch, CompareEpoch], &[SetConfirmed]]
        }
        _ => &[&[ReadCount, RaiseClock, ObserveEpoch], &[CompareEpoch, SetConfirmed]],
    };
    let witness = &mut state.witnesses[vote.process];
    for operation in atomic_steps[step_index] {
        match operation {
            ReadCount => vote.answer.revocation_count = witness.revocation_count,
            RaiseClock => {
                witness.has_expiry_time |= entry.is_some_and(|entry| entry.has_expiry_time)
            }
            ObserveEpoch => witness.observe_epoch(OWNER_EPOCH, true),
            CompareEpoch => vote.is_confirmed = witness.epoch == OWNER_EPOCH,
            SetConfirmed => witness.is_confirmed |= vote.is_confirmed,
        }
    }
    vote.is_sent = step_index + 1 == atomic_steps.len();
    if !model.has_atomic_votes {
        state.votes.push(vote);
        state.votes.sort();
        state.votes.dedup();
    } else if vote.is_sent {
        model.receive_vote(state, vote);
    } else {
        advance_vote(model, state, vote, step_index + 1);
    }
}

fn add_revocation_steps(model: &Coverage, process: usize, steps: &mut Steps<'_, State>) {
    steps.add(process, "reads the claim from the store", |state| {
        let witness = &mut state.witnesses[process];
        if model.has_defect(Defect::IncrementWithoutLock) {
            witness.has_pending_increment |= std::mem::take(&mut witness.is_confirmed);
        }
        witness.observe_epoch(SUCCESSOR_EPOCH, !model.has_defect(Defect::UncountedHeadRead));
    });
    if steps.state.witnesses[process].has_pending_increment {
        steps.add(process, "increments its count", |state| {
            state.witnesses[process].has_pending_increment = false;
            state.witnesses[process].revocation_count += 1;
        });
    }
    if steps.state.stale_ticket.is_none() {
        steps.add(process, "is revoked", |state| {
            let witness = &mut state.witnesses[process];
            witness.observe_epoch(SUCCESSOR_EPOCH, !model.has_defect(Defect::UncountedRevocation));
            // A restarted process proves the exit of process 0. Its clock may be incomplete, so the
            // successor waits for `max_clock_skew`.
            state.revoked_processes |= 1 << process | u8::from(state.has_restarted);
            state.is_expired_on_successor |= witness.has_expiry_time || state.has_restarted;
        });
    }
}

fn add_other_node_steps(model: &Coverage, process: usize, steps: &mut Steps<'_, State>) {
    let active_epoch =
        if steps.state.stale_ticket.is_some() { SUCCESSOR_EPOCH } else { OWNER_EPOCH };
    for epoch in 0..=active_epoch {
        steps.add(process, "answers an entry node's round", |state| {
            let witness = &mut state.witnesses[process];
            witness.observe_epoch(epoch, true);
            if witness.epoch == epoch {
                witness.is_confirmed = !model.has_defect(Defect::EntryRoundClearsFlag);
            }
        });
    }
    if !steps.state.witnesses[process].has_other_revocation {
        steps.add(process, "counts a revocation of another namespace", |state| {
            state.witnesses[process].has_other_revocation = true;
            state.witnesses[process].revocation_count += 1;
        });
    }
}
