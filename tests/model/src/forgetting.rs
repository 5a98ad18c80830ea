//! `node forget` for a node whose processes may still run (V5-V7).
//!
//! The `identity` model assumes that a forgotten process confirms no read. This one checks that. A pause
//! or a partition is a process that takes no step. Durations are the numbers of remaining ticks.

use crate::checker::{ENVIRONMENT, Protocol, Steps, find_first_violation};

/// `outage_read_limit`.
const LIMIT: u8 = 2;
const PROCESS_COUNT: usize = 3;
const CHALLENGE_COUNT: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Defect {
    NoWait,
    OpenChallengeRenews,
    LeaseFromEndOfRead,
    ClockOmitsSuspension,
    IgnorePredecessor,
    WaitWithoutLimit,
    AcceptOtherChallenge,
    AcceptOtherStoppedProcess,
    RestoreAfterDeadline,
    AcceptLateRestoration,
    ReplaceLaterDamage,
    SupersededWithoutWait,
}

#[derive(Clone, Copy)]
pub struct Forgetting(pub Option<Defect>);

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Process {
    /// `None` for a release without a limit.
    lease: Option<u8>,
    /// The lease that a reply in flight will give.
    pending_lease: Option<u8>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Registration {
    process_index: usize,
    is_stopped: bool,
    open_challenge: Option<u8>,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct State {
    /// In the order of their registration. `None` has recorded its stop.
    processes: Vec<Option<Process>>,
    registration: Registration,
    challenge_count: u8,
    /// The registration that the command challenged, and its remaining wait.
    command: Option<(Registration, u8)>,
    is_forgotten: bool,
    /// The processes in the record that the command's own upload has destroyed.
    listed_process_count: Option<usize>,
    /// The process whose upload over a lost registration may still apply.
    restoring_index: Option<usize>,
    /// The remaining wait of a claimant that has seen process 0 superseded (V2).
    claimant_wait: Option<u8>,
}

impl State {
    /// Advances every clock except that of the process `suspended_index`.
    fn advance_time(&mut self, suspended_index: Option<usize>) {
        let processes = self.processes.iter_mut().enumerate();
        let leases = (processes.filter(|(index, _)| Some(*index) != suspended_index))
            .filter_map(|(_, process)| process.as_mut())
            .flat_map(|process| process.lease.iter_mut().chain(&mut process.pending_lease));
        let waits = self.command.iter_mut().map(|(_, wait)| wait).chain(&mut self.claimant_wait);
        for duration in leases.chain(waits) {
            *duration = duration.saturating_sub(1);
        }
    }
}

impl Forgetting {
    fn has_defect(&self, defect: Defect) -> bool {
        self.0 == Some(defect)
    }

    fn add_process_steps(&self, steps: &mut Steps<'_, State>, index: usize, process: Process) {
        if let Some(pending_lease) = process.pending_lease {
            let renewed =
                if self.has_defect(Defect::LeaseFromEndOfRead) { LIMIT } else { pending_lease };
            let lease = process.lease.map(|lease| lease.max(renewed));
            steps.add(index, "receives the store's reply", |state| {
                state.processes[index] = Some(Process { lease, pending_lease: None });
            });
        }
        if self.has_defect(Defect::ClockOmitsSuspension) {
            steps.add(index, "is suspended for a tick", |state| state.advance_time(Some(index)));
        }
        let registration = steps.state.registration;
        let renewing = Some(Process { pending_lease: Some(LIMIT), ..process });
        let has_lease = process.lease != Some(0);
        if has_lease && registration.process_index == index {
            steps.add(index, "sends a restoration that stays in flight", |state| {
                state.restoring_index = Some(index)
            });
        }
        if steps.state.is_forgotten {
            if has_lease || self.has_defect(Defect::RestoreAfterDeadline) {
                steps.add(index, "restores its lost registration", |state| {
                    state.processes[index] = renewing
                });
            }
            if steps.state.restoring_index == Some(index)
                && (has_lease || self.has_defect(Defect::AcceptLateRestoration))
            {
                steps.add(index, "reads its late restoration", |state| {
                    state.processes[index] = renewing
                });
            }
            return;
        } else if registration.process_index != index {
            return;
        }
        if registration.open_challenge.is_none() || self.has_defect(Defect::OpenChallengeRenews) {
            steps.add(index, "reads its registration", |state| state.processes[index] = renewing);
        }
        steps.add(index, "rewrites its registration", |state| {
            (state.processes[index], state.registration.open_challenge) = (renewing, None);
        });
        steps.add(index, "stops, and records that", |state| {
            state.processes[index] = None;
            state.registration =
                Registration { is_stopped: true, open_challenge: None, ..registration };
        });
    }

    fn add_command_steps(&self, steps: &mut Steps<'_, State>) {
        let (state, latest) = (steps.state, steps.state.registration);
        if let Some(count) = state.listed_process_count {
            // The heads name each later process that can confirm a read.
            if state.processes[count..].iter().all(Option::is_none)
                || self.has_defect(Defect::ReplaceLaterDamage)
            {
                steps.add(ENVIRONMENT, "the command replaces a damaged record", |state| {
                    state.is_forgotten = true
                });
            }
            return;
        }
        let Some((challenged, wait)) = state.command else {
            let first_index =
                if self.has_defect(Defect::IgnorePredecessor) { latest.process_index } else { 0 };
            let running = Vec::from_iter(state.processes[first_index..].iter().flatten());
            let has_limits = running.iter().all(|process| process.lease.is_some())
                || self.has_defect(Defect::WaitWithoutLimit);
            if has_limits && (latest.is_stopped || latest.open_challenge.is_some()) {
                let wait =
                    if running.is_empty() || self.has_defect(Defect::NoWait) { 0 } else { LIMIT };
                steps.add(ENVIRONMENT, "the command starts its wait", |state| {
                    state.command = Some((latest, wait))
                });
            }
            return;
        };
        let is_same_process = latest.process_index == challenged.process_index;
        let is_unanswered = latest == challenged
            || (latest.is_stopped
                && (is_same_process || self.has_defect(Defect::AcceptOtherStoppedProcess)))
            || (is_same_process
                && latest.open_challenge.is_some()
                && self.has_defect(Defect::AcceptOtherChallenge));
        if wait == 0 && is_unanswered {
            steps.add(ENVIRONMENT, "the command's upload is torn", |state| {
                state.listed_process_count = Some(state.processes.len());
                // No process finds itself in that object.
                state.registration = Registration {
                    process_index: PROCESS_COUNT,
                    is_stopped: true,
                    open_challenge: None,
                };
            });
            steps.add(ENVIRONMENT, "the command forgets the node", |state| {
                state.is_forgotten = true
            });
        }
    }
}

impl Protocol for Forgetting {
    type State = State;

    fn create_initial_state(&self) -> State {
        State::default()
    }

    fn add_steps(&self, steps: &mut Steps<'_, State>) {
        let state = steps.state;
        steps.add(ENVIRONMENT, "a tick passes", |state| state.advance_time(None));
        for (index, process) in state.processes.iter().enumerate() {
            if let Some(process) = process {
                self.add_process_steps(steps, index, *process);
            }
        }
        if state.is_forgotten {
            return;
        }
        let process_index = state.processes.len();
        if let [Some(Process { lease: Some(_), .. }), _, ..] = state.processes[..] {
            let wait = if self.has_defect(Defect::SupersededWithoutWait) { 0 } else { LIMIT };
            steps.add(ENVIRONMENT, "a claimant sees that process 0 is superseded", |state| {
                state.claimant_wait.get_or_insert(wait);
            });
        }
        if process_index < PROCESS_COUNT {
            for (description, lease) in
                [("registers", Some(LIMIT)), ("registers without a limit", None)]
            {
                steps.add(process_index, description, |state| {
                    state.processes.push(Some(Process { lease, pending_lease: None }));
                    state.registration = Registration { process_index, ..Registration::default() };
                });
            }
        }
        if let Registration { is_stopped: false, open_challenge: None, .. } = state.registration
            && state.challenge_count < CHALLENGE_COUNT
        {
            steps.add(ENVIRONMENT, "the command or a peer writes a challenge", |state| {
                state.challenge_count += 1;
                state.registration.open_challenge = Some(state.challenge_count);
            });
        }
        self.add_command_steps(steps);
    }

    fn find_violation(&self, state: &State) -> Option<&'static str> {
        let can_confirm = state.processes.iter().flatten().any(|process| process.lease != Some(0));
        let is_revoked_early = state.claimant_wait == Some(0)
            && state.processes[0].is_some_and(|process| process.lease != Some(0));
        find_first_violation([
            (state.is_forgotten && can_confirm, "a forgotten process can confirm a read"),
            (is_revoked_early, "a superseded process that counts as revoked can confirm a read"),
        ])
    }

    /// The node is forgotten while all its processes run.
    fn is_goal(&self, state: &State) -> bool {
        state.is_forgotten && state.processes.iter().flatten().count() == PROCESS_COUNT
    }
}
