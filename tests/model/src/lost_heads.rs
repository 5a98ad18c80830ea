//! M6: an owner resolves its swap although manifest objects are overwritten from outside and torn.
//!
//! Process 0 is the owner. It acknowledges one write after two swaps, as it does without witnesses
//! (M4), and needs M6's proof if both replaced void objects.
//! Process 1 is its successor. An object with a flipped bit keeps its ETag, so it counts as intact.
//!
//! The write may also be a change of witnesses (R2). The owner then stops asking the former set, and a
//! successor whose head lacks the change revokes only that set.
//!
//! The successor serves once both objects name it (T3). After one further loss, a third claimant must
//! still find it in the head.

use crate::checker::{ENVIRONMENT, Protocol, Steps, find_first_violation};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Defect {
    NoWitnessRound,
    NoRegistrationRead,
    ProofBeforeRead,
    OwnNonceIsProof,
    RestoreInRelease,
    RestoreInHandover,
    WitnessesInOneManifest,
    ActivationInOneManifest,
    VoidSwapsConfirm,
}

pub const DEFECTS: &[Defect] = &[
    Defect::NoWitnessRound,
    Defect::NoRegistrationRead,
    Defect::ProofBeforeRead,
    Defect::OwnNonceIsProof,
    Defect::RestoreInRelease,
    Defect::RestoreInHandover,
    Defect::WitnessesInOneManifest,
    Defect::ActivationInOneManifest,
    Defect::VoidSwapsConfirm,
];

const MAX_LOSS_COUNT: u8 = 3;
const MAX_TEAR_COUNT: u8 = 2;

#[derive(Clone, Copy)]
pub struct LostHeads(pub Option<Defect>);

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Manifest {
    sequence: usize,
    writer: usize,
    has_write: bool,
    names_successor: bool,
    /// It has another nonce than the request that the owner took for published (M2).
    is_duplicate: bool,
}

/// `None` is void or missing. All such objects satisfy the same condition.
type Object = Option<Manifest>;

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Mode {
    #[default]
    Serving,
    /// A successor that reads the owner's swap revokes nobody.
    Releasing,
    /// A successor activates before it revokes (T4).
    HandingOver,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum OwnerPhase {
    #[default]
    Send,
    ReadTarget,
    ReadParent(Object),
    /// Holds the target, and whether the successor had served when the parent was found lost.
    Prove(Object, bool),
    Acknowledged,
    Fenced,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum SuccessorPhase {
    #[default]
    Idle,
    Claimed,
    Checked,
    Activated,
    /// Both objects have held the activation.
    Copied,
    Serving,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct State {
    mode: Mode,
    objects: [Object; 2],
    owner: OwnerPhase,
    parent: Manifest,
    replaced: Object,
    has_replaced_void: bool,
    has_parent_replaced_void: bool,
    /// A PUT in flight, with the object that its condition names.
    pending_put: Option<(Object, Manifest)>,
    has_early_proof: bool,
    has_restored: bool,
    has_former_owner_restored: bool,
    successor: SuccessorPhase,
    successor_head: Manifest,
    successor_other: Object,
    are_witnesses_revoked: bool,
    is_forgotten: bool,
    loss_count: u8,
    /// The lost objects that named the successor.
    late_loss_count: u8,
    tear_count: u8,
}

impl State {
    fn get_proposal(&self) -> Manifest {
        Manifest {
            sequence: self.parent.sequence + 1,
            writer: 0,
            has_write: true,
            names_successor: false,
            is_duplicate: false,
        }
    }

    fn get_head(&self) -> Object {
        self.objects.into_iter().flatten().max_by_key(|manifest| manifest.sequence)
    }

    fn is_revoked(&self) -> bool {
        self.are_witnesses_revoked || self.is_forgotten
    }

    fn finish_swap(&mut self, other: Object) {
        let phase = if self.parent.has_write { OwnerPhase::Acknowledged } else { OwnerPhase::Send };
        (self.owner, self.parent, self.replaced) = (phase, self.get_proposal(), other);
        self.has_parent_replaced_void = std::mem::take(&mut self.has_replaced_void);
        self.pending_put.iter_mut().for_each(|(_, manifest)| manifest.is_duplicate = true);
    }

    fn try_successor_swap(&mut self) -> bool {
        let sequence = self.successor_head.sequence + 1;
        let is_applied = self.objects[sequence % 2] == self.successor_other;
        if is_applied {
            self.successor_other = Some(self.successor_head);
            let names_successor = self.successor != SuccessorPhase::Idle;
            self.successor_head =
                Manifest { sequence, writer: 1, names_successor, ..self.successor_head };
            self.objects[sequence % 2] = Some(self.successor_head);
        }
        is_applied
    }
}

impl LostHeads {
    fn has_defect(&self, defect: Defect) -> bool {
        self.0 == Some(defect)
    }

    fn has_proof(&self, state: &State) -> bool {
        let is_allowed = match state.mode {
            Mode::Serving => true,
            Mode::Releasing => self.has_defect(Defect::RestoreInRelease),
            Mode::HandingOver => self.has_defect(Defect::RestoreInHandover),
        };
        is_allowed
            && (!state.are_witnesses_revoked || self.has_defect(Defect::NoWitnessRound))
            && (!state.is_forgotten || self.has_defect(Defect::NoRegistrationRead))
    }

    fn receive_parent(&self, state: &mut State, target: Object, parent: Object) {
        let is_own = target == Some(state.get_proposal());
        let needs_proof = state.has_replaced_void && !self.has_defect(Defect::OwnNonceIsProof);
        let is_target_later = target.is_some_and(|other| other.sequence > state.parent.sequence);
        let are_both_swaps_void = state.has_replaced_void
            && state.has_parent_replaced_void
            && !self.has_defect(Defect::VoidSwapsConfirm);
        state.owner = match parent {
            Some(manifest) if manifest != state.parent => OwnerPhase::Fenced,
            None if target.is_none() || (is_own && needs_proof) => {
                OwnerPhase::Prove(target, state.successor == SuccessorPhase::Serving)
            }
            _ if is_own && are_both_swaps_void => {
                OwnerPhase::Prove(target, state.successor == SuccessorPhase::Serving)
            }
            _ if is_own => return state.finish_swap(parent),
            Some(_) if !is_target_later => {
                state.replaced = target;
                OwnerPhase::Send
            }
            _ => OwnerPhase::Fenced,
        };
    }

    fn add_owner_steps(&self, steps: &mut Steps<'_, State>) {
        let parent_index = steps.state.parent.sequence % 2;
        if self.has_defect(Defect::ProofBeforeRead) {
            steps.add(0, "asks early", |state| state.has_early_proof |= self.has_proof(state));
        }
        match steps.state.owner {
            OwnerPhase::Send => steps.add(0, "sends a PUT", |state| {
                state.pending_put = Some((state.replaced, state.get_proposal()));
                state.has_replaced_void |= state.replaced.is_none();
                state.owner = OwnerPhase::ReadTarget;
            }),
            OwnerPhase::ReadTarget => steps.add(0, "reads the target", |state| {
                state.owner = OwnerPhase::ReadParent(state.objects[1 - parent_index]);
            }),
            OwnerPhase::ReadParent(target) => steps.add(0, "reads the parent's ETag", |state| {
                self.receive_parent(state, target, state.objects[parent_index]);
            }),
            OwnerPhase::Prove(target, has_successor_served) => {
                steps.add(0, "asks its witnesses and reads its registration", |state| {
                    match (self.has_proof(state) || state.has_early_proof, target) {
                        (true, None) => {
                            (state.owner, state.replaced) = (OwnerPhase::Send, None);
                            state.has_restored = true;
                            state.has_former_owner_restored |= has_successor_served;
                        }
                        (true, Some(_)) => state.finish_swap(None),
                        (false, None) => state.owner = OwnerPhase::Send,
                        (false, Some(_)) => state.owner = OwnerPhase::Fenced,
                    }
                })
            }
            OwnerPhase::Acknowledged | OwnerPhase::Fenced => {}
        }
    }

    fn add_successor_steps(&self, steps: &mut Steps<'_, State>) {
        let state = steps.state;
        let is_released = state.mode == Mode::Releasing && state.successor_head.has_write;
        let may_serve = state.is_revoked() || is_released;
        steps.add(ENVIRONMENT, "the owner is forgotten", |state| state.is_forgotten = true);
        if state.successor != SuccessorPhase::Idle {
            steps.add(1, "revokes the witnesses", |state| state.are_witnesses_revoked = true);
        }
        match state.successor {
            SuccessorPhase::Idle => steps.add(1, "reads the head and claims", |state| {
                if let Some(head) = state.get_head() {
                    state.successor_head = head;
                    state.successor_other = state.objects[(head.sequence + 1) % 2];
                    state.try_successor_swap();
                    state.successor = SuccessorPhase::Claimed;
                }
            }),
            SuccessorPhase::Claimed if may_serve || state.mode == Mode::HandingOver => {
                steps.add(1, "checks its claim", |state| {
                    if state.objects.contains(&Some(state.successor_head)) {
                        state.successor = SuccessorPhase::Checked;
                    }
                })
            }
            SuccessorPhase::Checked => steps.add(1, "activates", |state| {
                if state.try_successor_swap() {
                    state.successor = SuccessorPhase::Activated;
                }
            }),
            SuccessorPhase::Activated => steps.add(1, "copies its activation", |state| {
                let activation = state.successor_head;
                if self.has_defect(Defect::ActivationInOneManifest) || state.try_successor_swap() {
                    state.successor = SuccessorPhase::Copied;
                } else if state.get_head() == Some(activation) {
                    // The next attempt replaces what this read has found (M3).
                    state.successor_other = state.objects[(activation.sequence + 1) % 2];
                }
            }),
            SuccessorPhase::Copied if may_serve => {
                steps.add(1, "serves", |state| state.successor = SuccessorPhase::Serving)
            }
            _ => {}
        }
    }

    fn add_store_steps(&self, steps: &mut Steps<'_, State>) {
        let state = steps.state;
        if let Some((replaced, manifest)) = state.pending_put
            && state.objects[manifest.sequence % 2] == replaced
        {
            steps.add(ENVIRONMENT, "the PUT applies", |state| {
                (state.pending_put, state.objects[manifest.sequence % 2]) = (None, Some(manifest));
            });
            if state.tear_count < MAX_TEAR_COUNT {
                steps.add(ENVIRONMENT, "the PUT is torn", |state| {
                    (state.pending_put, state.objects[manifest.sequence % 2]) = (None, None);
                    state.tear_count += 1;
                });
            }
        }
        for index in (0..2).filter(|_| state.loss_count < MAX_LOSS_COUNT) {
            steps.add(ENVIRONMENT, "an object is lost", |state| {
                let object = state.objects[index].take();
                state.loss_count += u8::from(object.is_some());
                state.late_loss_count +=
                    u8::from(object.is_some_and(|manifest| manifest.names_successor));
            });
        }
    }
}

impl Protocol for LostHeads {
    type State = State;

    fn create_initial_state(&self) -> State {
        let [older, parent] = [0, 1].map(|sequence| Manifest { sequence, ..Manifest::default() });
        State {
            objects: [Some(older), Some(parent)],
            parent,
            replaced: Some(older),
            ..State::default()
        }
    }

    fn add_steps(&self, steps: &mut Steps<'_, State>) {
        if *steps.state == self.create_initial_state() {
            steps.add(0, "starts a release", |state| state.mode = Mode::Releasing);
            steps.add(0, "starts a handover", |state| state.mode = Mode::HandingOver);
        }
        self.add_owner_steps(steps);
        self.add_successor_steps(steps);
        self.add_store_steps(steps);
    }

    fn find_violation(&self, state: &State) -> Option<&'static str> {
        let is_in_effect = state.owner == OwnerPhase::Acknowledged
            || (state.parent.has_write && self.has_defect(Defect::WitnessesInOneManifest));
        let lacks_write = is_in_effect
            && state.successor == SuccessorPhase::Serving
            && !state.successor_head.has_write;
        let is_successor_unnamed = state.successor == SuccessorPhase::Serving
            && state.late_loss_count <= 1
            && state.get_head().is_some_and(|head| !head.names_successor);
        find_first_violation([
            (is_successor_unnamed, "a claimant would not revoke the serving owner"),
            (lacks_write, "an owner serves without an acknowledged write"),
            (state.has_former_owner_restored, "a former owner replaces its successor's manifests"),
        ])
    }

    fn is_goal(&self, state: &State) -> bool {
        state.has_restored
            && state.tear_count > 0
            && state.owner == OwnerPhase::Acknowledged
            && state.successor == SuccessorPhase::Serving
    }
}
