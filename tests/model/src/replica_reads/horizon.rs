//! A request that uses a hidden expiry, beside a replica's read of the key that it writes (Q8).
//!
//! There are three witnesses and one term. A mark that was sent can arrive at any later time, or never.

use super::{OWNER, REPLICA};
use crate::checker::{Case, ENVIRONMENT, Protocol, Steps, find_first_violation};

const QUORUM: usize = 2;
const MAX_MARK_COUNT: usize = 6;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Defect {
    EvaluateBeforeHeld,
    RaiseAboveQueuedRequest,
    WitnessKeepsLastArrival,
    ReplicaUsesLatestHorizon,
    IgnoreHorizon,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Mark {
    has_batch: bool,
    /// The horizon precedes the expiry.
    is_low: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Read {
    has_started_late: bool,
    /// By witness.
    marks: [Option<Mark>; 3],
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct State {
    /// In the order in which the owner made them.
    marks: Vec<Mark>,
    /// For each witness, an index into `marks`.
    held_indexes: [usize; 3],
    /// The first of the low marks since the last high one.
    lowering_index: Option<usize>,
    is_late: bool,
    is_evaluated: bool,
    is_visible: bool,
    is_applied: bool,
    read: Option<Read>,
    has_overdue_reply: bool,
}

impl State {
    fn is_held(&self, condition: impl Fn(usize) -> bool) -> bool {
        self.held_indexes.iter().filter(|index| condition(**index)).count() >= QUORUM
    }
}

#[derive(Clone, Copy)]
struct Horizon(Option<Defect>);

impl Horizon {
    fn has_defect(&self, defect: Defect) -> bool {
        self.0 == Some(defect)
    }

    fn add_owner_steps(&self, steps: &mut Steps<'_, State>) {
        let state = steps.state;
        let last = *state.marks.last().expect("the term starts with a mark");
        let is_lowered = state.lowering_index.is_some_and(|first| {
            state.is_held(|index| index >= first) || self.has_defect(Defect::EvaluateBeforeHeld)
        });
        if is_lowered && !state.is_late {
            steps.add(OWNER, "evaluates the request", |state| state.is_evaluated = true);
        }
        if state.is_held(|index| state.marks[index].has_batch) {
            steps.add(OWNER, "publishes the batch", |state| state.is_visible = true);
            steps.add(REPLICA, "applies the batch", |state| state.is_applied = true);
        }
        if state.marks.len() == MAX_MARK_COUNT {
            return;
        } else if state.is_evaluated && !last.has_batch {
            steps.add(OWNER, "marks the batch", |state| {
                state.marks.push(Mark { has_batch: true, ..last })
            });
        }
        let is_queued = state.is_evaluated && !state.is_visible;
        if !last.is_low {
            steps.add(OWNER, "lowers the horizon", |state| {
                state.lowering_index = Some(state.marks.len());
                state.marks.push(Mark { is_low: true, ..last });
            });
        } else if is_lowered && (!is_queued || self.has_defect(Defect::RaiseAboveQueuedRequest)) {
            steps.add(OWNER, "raises the horizon", |state| {
                state.lowering_index = None;
                state.marks.push(Mark { is_low: false, ..last });
            });
        }
    }

    fn add_read_steps(&self, steps: &mut Steps<'_, State>) {
        let state = steps.state;
        let Some(read) = state.read else {
            let read = Read { has_started_late: state.is_late, ..Read::default() };
            return steps.add(REPLICA, "starts a round", |state| state.read = Some(read));
        };
        for witness in (0..3).filter(|witness| read.marks[*witness].is_none()) {
            let mut read = read;
            read.marks[witness] = Some(state.marks[state.held_indexes[witness]]);
            steps.add(witness, "reports its mark", |state| state.read = Some(read));
        }
        let marks = Vec::from_iter(read.marks.into_iter().flatten());
        let is_low = match self.0 {
            Some(Defect::IgnoreHorizon) => false,
            Some(Defect::ReplicaUsesLatestHorizon) => marks.iter().all(|mark| mark.is_low),
            _ => marks.iter().any(|mark| mark.is_low),
        };
        let is_behind = !state.is_applied && marks.iter().any(|mark| mark.has_batch);
        if marks.len() >= QUORUM && !is_behind && !(is_low && state.is_late) {
            steps.add(REPLICA, "answers the read", |state| {
                state.has_overdue_reply |=
                    read.has_started_late && state.is_evaluated && !state.is_applied;
                state.read = None;
            });
        }
    }
}

impl Protocol for Horizon {
    type State = State;

    fn create_initial_state(&self) -> State {
        State { marks: vec![Mark::default()], ..State::default() }
    }

    fn add_steps(&self, steps: &mut Steps<'_, State>) {
        let state = steps.state;
        steps.add(ENVIRONMENT, "the data expires", |state| state.is_late = true);
        self.add_owner_steps(steps);
        for (witness, held_index) in state.held_indexes.into_iter().enumerate() {
            let first =
                if self.has_defect(Defect::WitnessKeepsLastArrival) { 0 } else { held_index };
            for index in first..state.marks.len() {
                steps.add(witness, "records a mark", |state| state.held_indexes[witness] = index);
            }
        }
        self.add_read_steps(steps);
    }

    fn find_violation(&self, state: &State) -> Option<&'static str> {
        find_first_violation([(
            state.has_overdue_reply,
            "a read after the expiry misses a request that preceded it",
        )])
    }

    fn is_goal(&self, state: &State) -> bool {
        let raised = Some(Mark { has_batch: true, is_low: false });
        state.is_applied
            && state.read.is_some_and(|read| read.has_started_late && read.marks == [raised; 3])
    }
}

pub(super) fn list_cases() -> Vec<Case> {
    use Defect::*;
    let name = "replica reads: horizon";
    let defects = [
        EvaluateBeforeHeld,
        RaiseAboveQueuedRequest,
        WitnessKeepsLastArrival,
        ReplicaUsesLatestHorizon,
        IgnoreHorizon,
    ];
    let cases = defects.map(|defect| Case::for_defect(name, defect, Horizon(Some(defect))));
    [Case::for_rules(name, Horizon(None))].into_iter().chain(cases).collect()
}
