//! M4: one swap of the former owner succeeds although a claim or a seal has replaced its object.
//!
//! Process 0 is the owner, which commits one write, and process 1 is its successor.

use crate::checker::{ENVIRONMENT, Protocol, Steps, find_first_violation};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Defect {
    NoConfirmation,
    ConfirmationBeforeSwap,
    ReadConfirmsOwnSwap,
    NoClaimCheck,
    NoSealCheck,
    CheckBeforeRevocation,
}

pub const DEFECTS: &[Defect] = &[
    Defect::NoConfirmation,
    Defect::ConfirmationBeforeSwap,
    Defect::ReadConfirmsOwnSwap,
    Defect::NoClaimCheck,
    Defect::NoSealCheck,
    Defect::CheckBeforeRevocation,
];

#[derive(Clone, Copy)]
pub struct OverwrittenClaims(pub Option<Defect>);

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Manifest {
    sequence: usize,
    writer: usize,
    has_write: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Phase {
    #[default]
    Idle,
    /// The owner has committed, or the successor has claimed.
    Swapped,
    Sealed,
    Checked,
    /// The owner has acknowledged, or the successor serves.
    Finished,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Process {
    phase: Phase,
    /// The manifest objects as the process last saw them.
    objects: [Manifest; 2],
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct State {
    objects: [Manifest; 2],
    processes: [Process; 2],
    is_attached: bool,
    is_stream_sealed: bool,
    is_write_in_stream: bool,
    is_write_adopted: bool,
    is_revoked: bool,
    is_confirmed_early: bool,
    is_condition_ignored: bool,
}

fn get_head(objects: [Manifest; 2]) -> Manifest {
    objects[usize::from(objects[1].sequence > objects[0].sequence)]
}

impl State {
    /// Returns whether a PUT of the owner applies. The first condition that fails is ignored.
    fn check_owner_condition(&mut self, is_satisfied: bool) -> bool {
        is_satisfied || !std::mem::replace(&mut self.is_condition_ignored, true)
    }

    fn try_swap(&mut self, writer: usize, adds_write: bool) -> bool {
        let expected = self.processes[writer].objects;
        let Manifest { sequence, has_write, .. } = get_head(expected);
        let index = (sequence + 1) % 2;
        let is_satisfied = self.objects[index] == expected[index];
        let is_applied = is_satisfied || (writer == 0 && self.check_owner_condition(false));
        if is_applied {
            let has_write = has_write || adds_write;
            self.objects[index] = Manifest { sequence: sequence + 1, writer, has_write };
            self.processes[writer].objects[index] = self.objects[index];
        }
        is_applied
    }
}

impl OverwrittenClaims {
    fn has_defect(&self, defect: Defect) -> bool {
        self.0 == Some(defect)
    }

    fn add_owner_steps(&self, steps: &mut Steps<'_, State>) {
        match steps.state.processes[0].phase {
            Phase::Idle => {
                if self.has_defect(Defect::ConfirmationBeforeSwap) {
                    steps.add(0, "asks its witnesses", |state| {
                        state.is_confirmed_early |= !state.is_revoked;
                    });
                }
                steps.add(0, "commits", |state| {
                    if state.is_attached && state.check_owner_condition(!state.is_stream_sealed) {
                        (state.is_write_in_stream, state.is_stream_sealed) = (true, false);
                        state.processes[0].phase = Phase::Swapped;
                    } else if !state.is_attached && state.try_swap(0, true) {
                        state.processes[0].phase = Phase::Swapped;
                    }
                });
            }
            Phase::Swapped => {
                steps.add(0, "asks its witnesses", |state| {
                    if !state.is_revoked
                        || state.is_confirmed_early
                        || self.has_defect(Defect::NoConfirmation)
                    {
                        state.processes[0].phase = Phase::Finished;
                    }
                });
                steps.add(0, "reads the object that a claim replaces", |state| {
                    let index = (get_head(state.processes[0].objects).sequence + 1) % 2;
                    if state.objects[index] == state.processes[0].objects[index]
                        && (state.is_attached || self.has_defect(Defect::ReadConfirmsOwnSwap))
                    {
                        state.processes[0].phase = Phase::Finished;
                    }
                });
                steps.add(0, "swaps the namespace's manifest", |state| {
                    if state.try_swap(0, false) {
                        state.processes[0].phase = Phase::Finished;
                    }
                });
            }
            _ => {}
        }
    }

    fn add_successor_steps(&self, steps: &mut Steps<'_, State>) {
        let Process { phase, objects } = steps.state.processes[1];
        let (claim, is_revoked) = (get_head(objects), steps.state.is_revoked);
        if phase != Phase::Idle {
            steps.add(1, "revokes the witnesses", |state| state.is_revoked = true);
        }
        match phase {
            Phase::Idle => steps.add(1, "reads the head and claims", |state| {
                state.processes[1] = Process { phase: Phase::Swapped, objects: state.objects };
                state.try_swap(1, false);
            }),
            Phase::Swapped => steps.add(1, "seals and reads the stream", |state| {
                state.is_stream_sealed = true;
                state.is_write_adopted = state.is_write_in_stream || claim.has_write;
                state.processes[1].phase = Phase::Sealed;
            }),
            Phase::Sealed if is_revoked || self.has_defect(Defect::CheckBeforeRevocation) => {
                steps.add(1, "checks the claim and the seal", |state| {
                    let is_claim_stored = state.objects[claim.sequence % 2] == claim;
                    let is_tail_complete = state.is_write_adopted || !state.is_write_in_stream;
                    if (is_claim_stored || self.has_defect(Defect::NoClaimCheck))
                        && (is_tail_complete || self.has_defect(Defect::NoSealCheck))
                    {
                        state.processes[1].phase = Phase::Checked;
                    }
                });
            }
            Phase::Checked if is_revoked => steps.add(1, "activates", |state| {
                if state.try_swap(1, state.is_write_adopted) {
                    state.processes[1].phase = Phase::Finished;
                }
            }),
            _ => {}
        }
    }
}

impl Protocol for OverwrittenClaims {
    type State = State;

    fn create_initial_state(&self) -> State {
        let objects = [0, 1].map(|sequence| Manifest { sequence, ..Manifest::default() });
        let process = Process { phase: Phase::Idle, objects };
        State { objects, processes: [process; 2], ..State::default() }
    }

    fn add_steps(&self, steps: &mut Steps<'_, State>) {
        if steps.state.processes.iter().all(|process| process.phase == Phase::Idle) {
            steps.add(ENVIRONMENT, "the namespace is attached", |state| state.is_attached = true);
        }
        self.add_owner_steps(steps);
        self.add_successor_steps(steps);
    }

    fn find_violation(&self, state: &State) -> Option<&'static str> {
        let are_finished = state.processes.iter().all(|process| process.phase == Phase::Finished);
        find_first_violation([(
            are_finished && !state.is_write_adopted,
            "an owner serves without an acknowledged write",
        )])
    }

    fn is_goal(&self, state: &State) -> bool {
        state.is_condition_ignored && state.processes[1].phase == Phase::Finished
    }
}
