//! Adopting the logs that follow the head (X3), when an outside write may have replaced the head.
//!
//! Process 0 is the first owner, and each other process takes over once. Any of them can pause for
//! good at any step, and its uploads land in any order and at any later time.

use crate::checker::{ENVIRONMENT, Protocol, Steps, find_first_violation};

const PROCESS_COUNT: usize = 3;
const MAX_WRITE_COUNT: u8 = 3;
const MAX_SEQUENCE: u8 = 8;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Defect {
    DiscardFollowingLogs,
    ListBeforeClaim,
    ClaimForgetsOwnerEpoch,
    AdoptSupersededLogs,
    AdoptPastGap,
    AdoptClearingBatch,
    ClearInOneObject,
    /// An outside write removes a claim while an earlier process runs, without M4, which has its own model.
    OverwriteUndoesFencing,
}

#[derive(Clone, Copy)]
pub struct FollowingLogs(pub Option<Defect>);

/// The state is the set of applied writes, with one bit for each.
#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Log {
    batch: u8,
    epoch: u8,
    write: u8,
    /// The state against which the write was evaluated.
    evaluated_writes: u8,
    /// The batch starts with a FLUSHALL, which only its owner's swap can apply.
    is_clearing: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Manifest {
    sequence: u8,
    /// With `sequence`, it stands for the nonce.
    writer: u8,
    epoch: u8,
    owner_epoch: u8,
    last_batch: u8,
    writes: u8,
    is_inconsistent: bool,
}

impl Manifest {
    fn append_log(&mut self, log: &Log) {
        self.is_inconsistent |= log.evaluated_writes != self.writes;
        (self.last_batch, self.writes) = (log.batch, self.writes | log.write);
    }
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Phase {
    #[default]
    Idle,
    /// With the activation that it prepared, if it listed too early.
    HeadRead(Option<Manifest>),
    Claimed,
    Listed(Manifest),
    Serving,
    Stopped,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct Process {
    phase: Phase,
    head: Manifest,
    /// The content on which its next swap is conditional. `None` is a void object.
    other: Option<Manifest>,
    queue: Vec<Log>,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct State {
    objects: [Option<Manifest>; 2],
    /// What the last swap replaced.
    earlier_version: Option<Manifest>,
    uploads: Vec<Log>,
    stored_logs: Vec<Log>,
    processes: [Process; PROCESS_COUNT],
    write_count: u8,
    acknowledged_writes: u8,
    was_overwritten: bool,
    has_lost_write: bool,
    has_recovered_write: bool,
}

impl State {
    fn get_head(&self) -> Manifest {
        let manifests = self.objects.into_iter().flatten();
        manifests.max_by_key(|manifest| manifest.sequence).expect("only one object is overwritten")
    }

    /// Publishes `proposal`, or stops the process if it is fenced.
    fn try_swap(&mut self, index: usize, proposal: Manifest) -> bool {
        let process = &mut self.processes[index];
        let manifest =
            Manifest { sequence: process.head.sequence + 1, writer: index as u8, ..proposal };
        let object = &mut self.objects[usize::from(manifest.sequence % 2)];
        if *object != process.other || manifest.sequence > MAX_SEQUENCE {
            *process = Process { phase: Phase::Stopped, ..Process::default() };
            return false;
        }
        self.earlier_version = object.replace(manifest).filter(|_| !self.was_overwritten);
        (process.other, process.head) = (Some(process.head), manifest);
        true
    }
}

impl FollowingLogs {
    fn has_defect(&self, defect: Defect) -> bool {
        self.0 == Some(defect)
    }

    fn create_claim(&self, head: Manifest) -> Manifest {
        let is_forgotten = self.has_defect(Defect::ClaimForgetsOwnerEpoch);
        let owner_epoch = if is_forgotten { head.epoch } else { head.owner_epoch };
        Manifest { epoch: head.epoch + 1, owner_epoch, ..head }
    }

    fn create_activation(&self, claim: Manifest, stored_logs: &[Log]) -> Manifest {
        let mut activation = Manifest { owner_epoch: claim.epoch, ..claim };
        for log in stored_logs {
            if log.batch > activation.last_batch
                && !self.has_defect(Defect::DiscardFollowingLogs)
                && (log.batch == activation.last_batch + 1 || self.has_defect(Defect::AdoptPastGap))
                && (log.epoch == claim.owner_epoch || self.has_defect(Defect::AdoptSupersededLogs))
                && (!log.is_clearing || self.has_defect(Defect::AdoptClearingBatch))
            {
                activation.append_log(log);
                activation.is_inconsistent |= log.is_clearing;
            }
        }
        activation
    }

    fn add_takeover_steps(&self, steps: &mut Steps<'_, State>, index: usize) {
        let Process { phase, head, .. } = steps.state.processes[index];
        match phase {
            // The claimants are interchangeable, so they start in order.
            Phase::Idle if steps.state.processes[index - 1].phase == Phase::Idle => {}
            Phase::Idle => steps.add(index, "reads the head", |state| {
                let head = state.get_head();
                let early_activation = (self.has_defect(Defect::ListBeforeClaim))
                    .then(|| self.create_activation(self.create_claim(head), &state.stored_logs));
                let (phase, other) = (
                    Phase::HeadRead(early_activation),
                    state.objects[usize::from(1 - head.sequence % 2)],
                );
                state.processes[index] = Process { phase, head, other, queue: Vec::new() };
            }),
            Phase::HeadRead(early_activation) => steps.add(index, "claims", |state| {
                if state.try_swap(index, self.create_claim(head)) {
                    state.processes[index].phase =
                        early_activation.map_or(Phase::Claimed, Phase::Listed);
                }
            }),
            Phase::Claimed => steps.add(index, "lists the logs", |state| {
                state.processes[index].phase =
                    Phase::Listed(self.create_activation(head, &state.stored_logs));
            }),
            Phase::Listed(activation) => steps.add(index, "activates", |state| {
                if state.try_swap(index, activation) {
                    state.processes[index].phase = Phase::Serving;
                    state.has_lost_write |= state.acknowledged_writes & !activation.writes != 0;
                    state.has_recovered_write |= state.acknowledged_writes & !head.writes != 0;
                }
            }),
            Phase::Serving => self.add_owner_steps(steps, index),
            Phase::Stopped => {}
        }
    }

    fn add_owner_steps(&self, steps: &mut Steps<'_, State>, index: usize) {
        let Process { head, other, queue, .. } = &steps.state.processes[index];
        for is_clearing in
            [false, true].into_iter().filter(|_| steps.state.write_count < MAX_WRITE_COUNT)
        {
            steps.add(
                index,
                if is_clearing { "sends a FLUSHALL and a write" } else { "sends a write" },
                |state| {
                    let log = Log {
                        batch: head.last_batch + queue.len() as u8 + 1,
                        epoch: head.epoch,
                        write: 1 << state.write_count,
                        evaluated_writes: queue
                            .iter()
                            .fold(head.writes, |writes, log| writes | log.write),
                        is_clearing,
                    };
                    state.write_count += 1;
                    state.uploads.push(log);
                    state.processes[index].queue.push(log);
                },
            );
        }
        let stored_count =
            queue.iter().take_while(|log| steps.state.stored_logs.contains(log)).count();
        for log_count in
            (1..=stored_count).take_while(|count| *count == 1 || !queue[count - 1].is_clearing)
        {
            steps.add(index, "publishes logs", |state| {
                let mut proposal = *head;
                state.processes[index]
                    .queue
                    .drain(..log_count)
                    .for_each(|log| proposal.append_log(&log));
                let needs_second_swap =
                    queue[0].is_clearing && !self.has_defect(Defect::ClearInOneObject);
                if state.try_swap(index, proposal) && !needs_second_swap {
                    state.acknowledged_writes |= proposal.writes;
                }
            });
        }
        let get_content = |manifest: Manifest| (manifest.owner_epoch, manifest.last_batch);
        if other.map(get_content) == Some(get_content(*head)) {
            return;
        }
        steps.add(
            index,
            "publishes an empty swap, and deletes the orphans of earlier epochs",
            |state| {
                if state.try_swap(index, *head) {
                    state.acknowledged_writes |= head.writes;
                    state
                        .stored_logs
                        .retain(|log| log.epoch >= head.epoch || head.writes & log.write != 0);
                }
            },
        );
    }
}

impl Protocol for FollowingLogs {
    type State = State;

    fn create_initial_state(&self) -> State {
        let [other, head] = [0, 1].map(|sequence| Manifest { sequence, ..Manifest::default() });
        let mut state = State { objects: [Some(other), Some(head)], ..State::default() };
        state.processes[0] =
            Process { phase: Phase::Serving, head, other: Some(other), queue: Vec::new() };
        state
    }

    fn add_steps(&self, steps: &mut Steps<'_, State>) {
        let state = steps.state;
        (0..PROCESS_COUNT).for_each(|index| self.add_takeover_steps(steps, index));
        for index in 0..state.uploads.len() {
            steps.add(ENVIRONMENT, "a log is stored", |state| {
                state.stored_logs.push(state.uploads.remove(index));
                state.stored_logs.sort_unstable();
            });
        }
        for content in [None, state.earlier_version].into_iter().filter(|_| !state.was_overwritten)
        {
            steps.add(ENVIRONMENT, "the head is overwritten", |state| {
                let head = state.get_head();
                state.objects[usize::from(head.sequence % 2)] = content;
                state.was_overwritten = true;
                if head.epoch > head.owner_epoch && !self.has_defect(Defect::OverwriteUndoesFencing)
                {
                    let is_fenced = |process: &&mut Process| {
                        process.phase != Phase::Idle && process.head.sequence < head.sequence
                    };
                    let fenced_processes = state.processes.iter_mut().filter(is_fenced);
                    fenced_processes.for_each(|process| process.phase = Phase::Stopped);
                }
            });
        }
    }

    fn find_violation(&self, state: &State) -> Option<&'static str> {
        find_first_violation([
            (state.has_lost_write, "an owner serves without an acknowledged write"),
            (
                state.get_head().is_inconsistent,
                "a write applied to another state than it was evaluated in",
            ),
        ])
    }

    fn is_goal(&self, state: &State) -> bool {
        state.has_recovered_write
    }
}
