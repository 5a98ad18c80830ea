//! T1, T5 and C10: an old copy of the bucket is put back while one node remembers a later commit.
//!
//! Process 0 stands for every owner, and process 1 is the node that remembers. It may be down during a
//! takeover. The stream of the copy's attachment may keep its later batches.

use crate::checker::{ENVIRONMENT, Protocol, Steps, find_first_violation};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Defect {
    NoBranchCheck,
    NoDropCheck,
    ReplaceWithoutCheck,
    ClaimChecksOnlySequence,
    RepairKeepsRefusal,
    ChangeKeepsAttachment,
}

pub const DEFECTS: &[Defect] = &[
    Defect::NoBranchCheck,
    Defect::NoDropCheck,
    Defect::ReplaceWithoutCheck,
    Defect::ClaimChecksOnlySequence,
    Defect::RepairKeepsRefusal,
    Defect::ChangeKeepsAttachment,
];

const MAX_BATCH_COUNT: usize = 2;
const MAX_TAKEOVER_COUNT: u8 = 3;
const MAX_SEQUENCE: u8 = 4;
const REPAIR_SEQUENCE: u8 = 100;

#[derive(Clone, Copy)]
pub struct Rollbacks(pub Option<Defect>);

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct History {
    /// Counts swaps and stream batches.
    sequence: u8,
    /// The branch of each batch, or 0.
    branches: [u8; MAX_BATCH_COUNT],
    attachment: u8,
    has_drop: bool,
    /// A change without a log that no remembered field shows, such as the end of a snapshot.
    has_other_change: bool,
    is_repaired: bool,
}

impl History {
    fn count_batches(&self) -> usize {
        self.branches.iter().filter(|branch| **branch != 0).count()
    }

    fn has_batches_of(&self, other: &Self) -> bool {
        let batch_count = other.count_batches();
        self.branches[..batch_count] == other.branches[..batch_count]
    }

    fn has_data_of(&self, other: &Self) -> bool {
        self.has_batches_of(other) && self.has_drop >= other.has_drop
    }
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct State {
    head: History,
    /// The copy, and the same with the later batches of its attachment.
    copy: Option<[History; 2]>,
    is_restored: bool,
    takeover_count: u8,
    is_serving: bool,
    remembered: History,
    /// What process 1 remembered when the copy was put back.
    required: History,
    /// Process 1 has checked the serving owner, or was asked before its claim.
    is_owner_checked: bool,
    has_uninformed_owner_served: bool,
    has_refused: bool,
    has_refused_repaired_head: bool,
}

impl Rollbacks {
    fn has_defect(&self, defect: Defect) -> bool {
        self.0 == Some(defect)
    }

    fn is_missing(&self, commit: &History, head: &History) -> bool {
        let is_fork = head.is_repaired && !commit.is_repaired;
        let has_other_branch = (commit.count_batches().checked_sub(1))
            .is_some_and(|index| head.branches[index] != commit.branches[index]);
        (!is_fork || self.has_defect(Defect::RepairKeepsRefusal))
            && ((has_other_branch && !self.has_defect(Defect::NoBranchCheck))
                || (commit.has_drop && !head.has_drop && !self.has_defect(Defect::NoDropCheck)))
    }

    fn add_owner_steps(&self, steps: &mut Steps<'_, State>) {
        let State { head, is_restored, .. } = *steps.state;
        if head.sequence % REPAIR_SEQUENCE >= MAX_SEQUENCE {
            return;
        }
        steps.add(0, "swaps", |state| state.head.sequence += 1);
        if head.count_batches() < MAX_BATCH_COUNT {
            steps.add(0, "commits a batch in its stream", |state| {
                let tail = state.copy.as_mut().map(|[_, with_tail]| with_tail);
                let tail = tail.filter(|tail| !is_restored && tail.attachment == head.attachment);
                for history in tail.into_iter().chain([&mut state.head]) {
                    history.branches[head.count_batches()] = state.takeover_count;
                    history.sequence += 1;
                }
            });
        }
        let publish_change = |head: &mut History| {
            head.sequence += 1;
            head.attachment += u8::from(!self.has_defect(Defect::ChangeKeepsAttachment));
        };
        if !is_restored && !head.has_drop {
            steps.add(0, "drops a prefix", |state| {
                state.head.has_drop = true;
                publish_change(&mut state.head);
            });
        }
        if !is_restored && !head.has_other_change {
            steps.add(0, "ends a snapshot", |state| {
                state.head.has_other_change = true;
                publish_change(&mut state.head);
            });
        }
    }

    fn take_over(&self, state: &mut State, is_informed: bool) {
        let is_missing = self.is_missing(&state.remembered, &state.head)
            && !self.has_defect(Defect::ClaimChecksOnlySequence);
        if is_informed && (state.head.sequence < state.remembered.sequence || is_missing) {
            return state.refuse_history();
        }
        (state.is_serving, state.is_owner_checked) = (true, is_informed);
        state.has_uninformed_owner_served |= state.is_restored && !is_informed;
        state.takeover_count += 1;
        state.head.sequence += 1;
        state.head.attachment += 1;
    }
}

impl State {
    fn refuse_history(&mut self) {
        (self.is_serving, self.has_refused) = (false, true);
        self.has_refused_repaired_head |= self.head.is_repaired;
    }
}

impl Protocol for Rollbacks {
    type State = State;

    fn create_initial_state(&self) -> State {
        State { is_serving: true, takeover_count: 1, ..State::default() }
    }

    fn add_steps(&self, steps: &mut Steps<'_, State>) {
        let state = steps.state;
        if state.is_serving {
            self.add_owner_steps(steps);
            steps.add(ENVIRONMENT, "the owner crashes", |state| state.is_serving = false);
            steps.add(1, "has the owner check its commit", |state| {
                if state.head.sequence < state.remembered.sequence
                    || self.is_missing(&state.remembered, &state.head)
                {
                    state.refuse_history();
                } else {
                    (state.remembered, state.is_owner_checked) = (state.head, true);
                }
            });
            if self.has_defect(Defect::ReplaceWithoutCheck) {
                steps.add(1, "adopts the owner's commit", |state| state.remembered = state.head);
            }
        } else if state.takeover_count < MAX_TAKEOVER_COUNT {
            steps.add(0, "takes over and asks process 1", |state| self.take_over(state, true));
            steps.add(0, "takes over alone", |state| self.take_over(state, false));
        }
        match state.copy {
            None => steps.add(ENVIRONMENT, "the bucket is copied", |state| {
                state.copy = Some([state.head; 2]);
            }),
            Some(copies) if !state.is_serving && !state.is_restored => {
                for copy in copies {
                    steps.add(ENVIRONMENT, "the copy is put back", |state| {
                        (state.head, state.required) = (copy, state.remembered);
                        state.is_restored = true;
                    });
                }
            }
            Some(_) if !state.is_serving && !state.head.is_repaired => {
                steps.add(ENVIRONMENT, "an operator accepts the rollback", |state| {
                    (state.head.is_repaired, state.head.sequence) = (true, REPAIR_SEQUENCE);
                });
            }
            Some(_) => {}
        }
    }

    fn find_violation(&self, state: &State) -> Option<&'static str> {
        let is_accepted = state.is_serving && state.is_owner_checked && !state.head.is_repaired;
        let lacks_change = state.required.has_other_change && !state.head.has_other_change;
        find_first_violation([
            (
                is_accepted && !state.head.has_data_of(&state.required),
                "an owner serves without a remembered commit",
            ),
            (
                is_accepted && lacks_change && !state.has_uninformed_owner_served,
                "a claim accepts a head without a remembered change",
            ),
            (state.has_refused && !state.is_restored, "the current bucket is refused"),
            (state.has_refused_repaired_head, "an accepted rollback is refused"),
        ])
    }

    fn is_goal(&self, state: &State) -> bool {
        state.has_uninformed_owner_served
            && state.has_refused
            && state.is_serving
            && state.is_owner_checked
    }
}
