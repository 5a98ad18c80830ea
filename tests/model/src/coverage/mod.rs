//! Read confirmation by rounds that name no namespace, and by the witnesses' revocation counts (R1, R2, R4).
//!
//! One worker serves one namespace, and a successor takes it over. Other namespaces appear only through
//! their effects: rounds that set the tracker's plan before this namespace is acquired, and count increments.
//! The model omits abstentions, timeouts and the owner's fencing, which only prevent confirmations.

mod tracker;
mod witness;

use tracker::{Plan, Tracker};
use witness::{Vote, Witness};

use crate::checker::{Case, ENVIRONMENT, Protocol, Steps, find_first_violation};

const OWNER: usize = 10;
const SUCCESSOR: usize = 11;
const OWNER_EPOCH: u8 = 1;
const SUCCESSOR_EPOCH: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Defect {
    UncountedRevocation,
    UncountedHeadRead,
    EntryRoundClearsFlag,
    CountAfterVerdict,
    ConfirmationWithoutLock,
    IncrementWithoutLock,
    AcceptLowerCount,
    CoverageSurvivesIncrement,
    TicketOfStartedRound,
    NewNamespaceIsCovered,
    QuorumOutsideCoverage,
    VersionAfterSwap,
    VersionReadAfterPlan,
    AnswerOfEarlierPlan,
    AnswerOfRestartedWitness,
    EmptyRoundHoldsClock,
    ClockAfterVerdict,
    SwapWithoutClock,
    ClockReadAfterPlan,
}

#[derive(Clone, Copy)]
struct Coverage {
    defect: Option<Defect>,
    /// The witness processes before and after a change, as bit masks.
    sets: [u8; 2],
    max_rounds: usize,
    max_votes_in_flight: usize,
    /// A vote is cast and received in one step, which keeps a model with three witnesses small.
    has_atomic_votes: bool,
    /// Process 1 replaces process 0 on the same node and disk.
    has_restart: bool,
    /// Witnesses also answer entry nodes, and count a revocation of another namespace.
    has_other_nodes: bool,
    /// Otherwise the key is already expired on the owner's clock in the initial state.
    has_clock_step: bool,
}

pub fn list_cases() -> Vec<Case> {
    use Defect::*;
    let base = Coverage {
        defect: None,
        sets: [0b1; 2],
        max_rounds: 2,
        max_votes_in_flight: 2,
        has_atomic_votes: false,
        has_restart: false,
        has_other_nodes: false,
        has_clock_step: false,
    };
    let models: [(_, _, &[Defect]); 6] = [
        (
            "coverage",
            Coverage { max_rounds: 3, ..base },
            &[
                UncountedRevocation,
                UncountedHeadRead,
                CountAfterVerdict,
                ConfirmationWithoutLock,
                IncrementWithoutLock,
                AcceptLowerCount,
                CoverageSurvivesIncrement,
                TicketOfStartedRound,
                NewNamespaceIsCovered,
            ],
        ),
        (
            "coverage, other nodes",
            Coverage { has_other_nodes: true, ..base },
            &[EntryRoundClearsFlag],
        ),
        (
            "coverage, quorums",
            Coverage { sets: [0b111; 2], has_atomic_votes: true, ..base },
            &[QuorumOutsideCoverage],
        ),
        (
            "coverage, change",
            Coverage { sets: [0b01, 0b10], has_clock_step: true, has_atomic_votes: true, ..base },
            &[
                VersionAfterSwap,
                VersionReadAfterPlan,
                AnswerOfEarlierPlan,
                SwapWithoutClock,
                ClockReadAfterPlan,
            ],
        ),
        (
            "coverage, restart",
            Coverage { sets: [0b01, 0b10], has_restart: true, max_votes_in_flight: 1, ..base },
            &[AnswerOfRestartedWitness],
        ),
        (
            "coverage, clock",
            Coverage { has_clock_step: true, ..base },
            &[EmptyRoundHoldsClock, ClockAfterVerdict],
        ),
    ];
    let change = Coverage { sets: [0b01, 0b10], ..base };
    let mut cases = vec![Case::for_rules("large: coverage, change", change).mark_large()];
    for (name, model, defects) in models {
        cases.push(Case::for_rules(name, model));
        cases.extend(defects.iter().map(|&defect| {
            Case::for_defect(name, defect, Coverage { defect: Some(defect), ..model })
        }));
    }
    cases
}

/// The last completed step of a witness change.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, PartialOrd)]
enum ChangePhase {
    #[default]
    Unchanged,
    JointPlanStored,
    SwapSent,
    SwapApplied,
    FinalPlanStored,
    Finished,
}

/// The namespace's entry in a round.
#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct RoundEntry {
    is_after_takeover: bool,
    has_expiry_time: bool,
    confirmed_by: u8,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Round {
    plan: Plan,
    entry: Option<RoundEntry>,
    /// Until the round starts: `plan_version` is unchanged since the worker read it.
    is_tracked: bool,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct State {
    witnesses: [Witness; 3],
    has_restarted: bool,
    /// Sorted, so that equal sets are equal states.
    votes: Vec<Vote>,
    change_phase: ChangePhase,
    prepared_round: Option<Round>,
    /// A round's number is its index.
    rounds: Vec<Round>,
    tracker: Tracker,
    is_expired_on_owner: bool,
    is_expired_in_swap: bool,
    is_expiry_reported: bool,
    is_claimed: bool,
    revoked_processes: u8,
    is_expired_on_successor: bool,
    /// The ticket of a read that arrives as the successor activates. Later reads need later rounds.
    stale_ticket: Option<u8>,
}

impl State {
    /// Every access to the tracker observes `plan_version` first, so the reset is immediate here.
    fn increment_plan_version(&mut self) {
        self.tracker = Tracker::default();
        if let Some(round) = &mut self.prepared_round {
            round.is_tracked = false;
        }
    }
}

impl Coverage {
    fn has_defect(&self, defect: Defect) -> bool {
        self.defect == Some(defect)
    }

    fn get_plan(&self, phase: ChangePhase) -> Plan {
        let thresholds = [ChangePhase::FinalPlanStored, ChangePhase::JointPlanStored];
        Plan(thresholds.map(|threshold| self.sets[usize::from(phase >= threshold)]))
    }

    fn add_change_step(&self, steps: &mut Steps<'_, State>) {
        use ChangePhase::*;
        let (phase, description) = match steps.state.change_phase {
            Unchanged if self.sets[0] != self.sets[1] => (JointPlanStored, "stores the joint plan"),
            JointPlanStored => (SwapSent, "increments plan_version and sends its swap"),
            SwapSent if !steps.state.is_claimed => (SwapApplied, "publishes the new set"),
            SwapApplied => (FinalPlanStored, "stores the final plan"),
            FinalPlanStored => (Finished, "increments plan_version"),
            _ => return,
        };
        steps.add(OWNER, description, |state| {
            state.change_phase = phase;
            state.is_expired_in_swap |= phase == SwapSent
                && state.is_expired_on_owner
                && !self.has_defect(Defect::SwapWithoutClock);
            state.is_expired_on_successor |= phase == SwapApplied && state.is_expired_in_swap;
            if phase == Finished || phase == SwapSent && !self.has_defect(Defect::VersionAfterSwap)
            {
                state.increment_plan_version();
            }
        });
    }

    fn add_round_steps(&self, steps: &mut Steps<'_, State>) {
        let state = steps.state;
        if let Some(mut round) = state.prepared_round {
            steps.add(OWNER, "starts the round", |state| {
                let layout_plan = self.get_plan(ChangePhase::Finished);
                let is_preferred = |tracked| tracked != round.plan && round.plan == layout_plan;
                if state.tracker.get_plan().is_none_or(is_preferred) {
                    state.tracker = Tracker::new(round.plan, state.rounds.len() as u8);
                }
                round.is_tracked |= self.has_defect(Defect::VersionReadAfterPlan);
                round.is_tracked &= state.tracker.get_plan() == Some(round.plan);
                if let Some(entry) = &mut round.entry
                    && self.has_defect(Defect::ClockReadAfterPlan)
                {
                    entry.has_expiry_time = state.is_expired_on_owner;
                }
                state.rounds.push(round);
                state.prepared_round = None;
            });
        } else if state.rounds.len() < self.max_rounds {
            let mut prepare_round = |description, plan, entry| {
                let round = Round { plan, entry, is_tracked: true };
                steps.add(OWNER, description, |state| state.prepared_round = Some(round));
            };
            let entry = RoundEntry {
                is_after_takeover: state.stale_ticket.is_some(),
                has_expiry_time: state.is_expired_on_owner,
                confirmed_by: 0,
            };
            let plan = self.get_plan(state.change_phase);
            prepare_round("prepares a round with the namespace", plan, Some(entry));
            // Other namespaces change their witnesses independently.
            for phase in [ChangePhase::Unchanged, ChangePhase::SwapSent, ChangePhase::Finished] {
                prepare_round("prepares a round without the namespace", self.get_plan(phase), None);
            }
        }
    }

    fn receive_vote(&self, state: &mut State, vote: Vote) {
        let round = &mut state.rounds[usize::from(vote.answer.round)];
        if round.is_tracked {
            let is_covered = vote.is_confirmed || self.has_defect(Defect::NewNamespaceIsCovered);
            state.tracker.record_answer(vote.witness_index, vote.answer, is_covered, self.defect);
        }
        if let Some(entry) = &mut round.entry {
            entry.confirmed_by |= u8::from(vote.is_confirmed) << vote.witness_index;
            state.is_expiry_reported |=
                entry.has_expiry_time && round.plan.is_quorum(entry.confirmed_by);
        } else if self.has_defect(Defect::EmptyRoundHoldsClock) {
            state.is_expiry_reported |=
                state.is_expired_on_owner && state.tracker.is_confirmed(vote.answer.round, None);
        }
    }

    fn add_takeover_steps(&self, steps: &mut Steps<'_, State>) {
        let state = steps.state;
        steps.add(SUCCESSOR, "claims", |state| state.is_claimed = true);
        let published_set = self.sets[usize::from(state.change_phase >= ChangePhase::SwapApplied)];
        let revoked_count = (state.revoked_processes & published_set).count_ones();
        if state.stale_ticket.is_none() && revoked_count > published_set.count_ones() / 2 {
            let offset = self.has_defect(Defect::TicketOfStartedRound).into();
            let ticket = (state.rounds.len() as u8).saturating_sub(offset);
            steps.add(SUCCESSOR, "activates, and a read arrives at the owner", |state| {
                (state.stale_ticket, state.revoked_processes) = (Some(ticket), 0);
            });
        }
    }
}

impl Protocol for Coverage {
    type State = State;

    fn create_initial_state(&self) -> State {
        State { is_expired_on_owner: !self.has_clock_step, ..State::default() }
    }

    fn add_steps(&self, steps: &mut Steps<'_, State>) {
        steps.add(OWNER, "passes the expiry time", |state| state.is_expired_on_owner = true);
        self.add_change_step(steps);
        self.add_round_steps(steps);
        self.add_takeover_steps(steps);
        witness::add_steps(self, steps);
        // A received vote stays in the network, so it can arrive again.
        for (index, &vote) in steps.state.votes.iter().enumerate().filter(|(_, vote)| vote.is_sent)
        {
            steps.add(OWNER, "receives a vote", |state| self.receive_vote(state, vote));
            steps.add(ENVIRONMENT, "a vote is dropped", |state| _ = state.votes.remove(index));
        }
    }

    fn find_violation(&self, state: &State) -> Option<&'static str> {
        let is_stale_attempt = |round: &Round| {
            (round.entry).is_some_and(|entry| {
                entry.is_after_takeover && round.plan.is_quorum(entry.confirmed_by)
            })
        };
        let ticket = state.stale_ticket;
        find_first_violation([
            (
                ticket.is_some_and(|ticket| state.tracker.is_confirmed(ticket, self.defect)),
                "the coverage confirmed a stale read",
            ),
            (state.rounds.iter().any(is_stale_attempt), "a round confirmed a stale read"),
            (
                ticket.is_some() && state.is_expiry_reported && !state.is_expired_on_successor,
                "the successor serves a key that was reported expired",
            ),
        ])
    }

    /// A round without the namespace confirms a read with the final witnesses, before a takeover.
    fn is_goal(&self, state: &State) -> bool {
        state.stale_ticket.is_some()
            && state.is_expiry_reported
            && state.tracker.get_plan() == Some(self.get_plan(ChangePhase::Finished))
            && state.rounds.last().is_some_and(|round| round.entry.is_none())
            && state.tracker.is_confirmed(state.rounds.len() as u8 - 1, None)
    }
}
