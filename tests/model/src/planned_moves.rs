//! An activation that precedes the revocation of the former owner (T4). The manifest is an atomic
//! register, and each process owns at most once. Its witnesses are modelled as one quorum, which
//! confirms its reads and holds its clock until a claimant revokes it.

use crate::checker::{Protocol, Steps, find_first_violation};

const PROCESS_COUNT: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Defect {
    ServeBeforeRevocation,
    ClaimantIgnoresPredecessor,
    ClaimDropsPredecessor,
    ReplaceUnrevokedPredecessor,
    DropPredecessorBeforeRevocation,
    KeepActivationClock,
}

#[derive(Clone, Copy)]
pub struct PlannedMoves(pub Option<Defect>);

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Manifest {
    /// The index of the last claimant.
    epoch: usize,
    owner: usize,
    predecessor: Option<usize>,
    /// The clock is past the key's expiry time.
    is_expired: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Process {
    claim: Option<Manifest>,
    /// The owners that this process must still revoke.
    unrevoked_owners: [Option<usize>; 2],
    has_seen_expiry: bool,
    is_activated: bool,
    is_serving: bool,
    is_revoked: bool,
    is_expired: bool,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct State {
    manifest: Manifest,
    processes: [Process; PROCESS_COUNT],
    /// The process that committed the last write.
    writer: usize,
}

impl PlannedMoves {
    fn has_defect(&self, defect: Defect) -> bool {
        self.0 == Some(defect)
    }

    fn add_takeover_steps(&self, steps: &mut Steps<'_, State>, index: usize, claim: Manifest) {
        let (manifest, process) = (steps.state.manifest, steps.state.processes[index]);
        for (position, owner) in process.unrevoked_owners.into_iter().enumerate() {
            let Some(owner) = owner else { continue };
            steps.add(index, "revokes an owner", |state| {
                state.processes[owner].is_revoked = true;
                state.processes[index].has_seen_expiry |= state.processes[owner].is_expired;
                state.processes[index].unrevoked_owners[position] = None;
            });
        }
        let has_revoked_all = process.unrevoked_owners == [None; 2];
        let may_defer =
            claim.predecessor.is_none() || self.has_defect(Defect::ReplaceUnrevokedPredecessor);
        if manifest == claim && (has_revoked_all || may_defer) {
            steps.add(index, "publishes its activation", |state| {
                state.manifest.owner = index;
                state.manifest.predecessor = (!has_revoked_all).then_some(claim.owner);
                state.manifest.is_expired |= process.has_seen_expiry;
                state.processes[index].is_activated = true;
                state.processes[index].is_expired = state.manifest.is_expired;
            });
        }
        if process.is_activated
            && (has_revoked_all || self.has_defect(Defect::ServeBeforeRevocation))
        {
            steps.add(index, "starts to serve", |state| {
                state.processes[index].is_serving = true;
                state.processes[index].is_expired |=
                    process.has_seen_expiry && !self.has_defect(Defect::KeepActivationClock);
            });
        }
    }
}

impl Protocol for PlannedMoves {
    type State = State;

    fn create_initial_state(&self) -> State {
        let mut state = State::default();
        state.processes[0].is_serving = true;
        state
    }

    fn add_steps(&self, steps: &mut Steps<'_, State>) {
        let (manifest, processes) = (steps.state.manifest, steps.state.processes);
        for (index, process) in processes.into_iter().enumerate() {
            if index == manifest.epoch + 1 {
                steps.add(index, "publishes its claim", |state| {
                    state.manifest.epoch = index;
                    state
                        .manifest
                        .predecessor
                        .take_if(|_| self.has_defect(Defect::ClaimDropsPredecessor));
                    let predecessor = (manifest.predecessor)
                        .filter(|_| !self.has_defect(Defect::ClaimantIgnoresPredecessor));
                    state.processes[index].claim = Some(state.manifest);
                    state.processes[index].unrevoked_owners = [Some(manifest.owner), predecessor];
                });
            }
            if let Some(claim) = process.claim.filter(|_| !process.is_serving) {
                self.add_takeover_steps(steps, index, claim);
            }
            if process.is_serving && !process.is_revoked {
                steps.add(index, "reports the key as expired", |state| {
                    state.processes[index].is_expired = true
                });
            }
            let may_swap = process.is_serving
                || (process.is_activated
                    && self.has_defect(Defect::DropPredecessorBeforeRevocation));
            if may_swap && manifest.epoch == index {
                steps.add(index, "swaps the manifest", |state| {
                    state.manifest.predecessor = None;
                    state.manifest.is_expired |= process.is_expired;
                    if process.is_serving {
                        state.writer = index;
                    }
                });
            }
        }
    }

    fn find_violation(&self, state: &State) -> Option<&'static str> {
        let can_read = |process: &Process| process.is_serving && !process.is_revoked;
        let processes = &state.processes;
        find_first_violation([
            (processes[..state.writer].iter().any(can_read), "a former owner reads a stale value"),
            (
                processes.iter().any(|process| process.is_expired)
                    && processes.iter().any(|process| can_read(process) && !process.is_expired),
                "an expired key returns",
            ),
        ])
    }

    fn is_goal(&self, state: &State) -> bool {
        let has_predecessor = |claim: Manifest| claim.predecessor.is_some();
        state.writer == PROCESS_COUNT - 1 && state.processes[2].claim.is_some_and(has_predecessor)
    }
}
