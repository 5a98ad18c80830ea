//! The order of one connection's commands on one slot, if a batch starts as soon as the owner has
//! accepted the previous one. `journal/pipeline-order.md` has the rules O1 to O6.
//!
//! The slot is a log of writes, and a command's reply is the length of the log after it. Each epoch
//! has its own owner. One that has been replaced can neither commit nor confirm.

use crate::checker::{ENVIRONMENT, Protocol, Steps, find_first_violation};

const COMMAND_COUNT: usize = 3;
const MAX_EPOCH: usize = 2;
const ENTRY_NODE: usize = 0;
/// The log entry of another client's write.
const OTHER_WRITE: usize = usize::MAX;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Defect {
    SendBeforeAcceptance,
    AcceptBeforeQueue,
    OwnerContinuesAfterRefusal,
    ChangeEpochInFlight,
    RetryBeforeLaterOutcomes,
    RetryAfterLaterWrite,
    RetryKeepsLaterReads,
    BrokenLinkIsEvidence,
    WriteAfterRefusedWrite,
}

#[derive(Clone, Copy)]
pub struct Pipeline(pub Option<Defect>);

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Progress {
    Waiting,
    Sent,
    /// With the reply that it gets once the log has that length.
    Accepted(usize),
    Completed(usize),
    NotApplied,
    Indeterminate,
    /// The client gets an error after which it may resend the command.
    Refused,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Command {
    is_write: bool,
    progress: Progress,
}

impl Command {
    fn is_in_flight(&self) -> bool {
        matches!(self.progress, Progress::Sent | Progress::Accepted(_))
    }
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct Batch {
    epoch: usize,
    /// Each command's index, and its progress on the owner.
    commands: Vec<(usize, Progress)>,
    is_link_broken: bool,
    is_fenced: bool,
    /// The entry node no longer waits for it.
    is_abandoned: bool,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct State {
    commands: Vec<Command>,
    batches: Vec<Batch>,
    /// The committed writes, and then those in the owner's queue.
    log: Vec<usize>,
    committed_length: usize,
    epoch: usize,
    known_epoch: usize,
    has_link_broken: bool,
    has_late_write: bool,
}

impl Pipeline {
    fn has_defect(&self, defect: Defect) -> bool {
        self.0 == Some(defect)
    }

    fn add_send_step(&self, steps: &mut Steps<'_, State>) {
        let State { commands, batches, known_epoch, .. } = steps.state;
        let is_waiting = |command: &Command| command.progress == Progress::Waiting;
        let Some(first_index) = commands.iter().position(is_waiting) else { return };
        let is_blocked = commands[..first_index].iter().any(|command| match command.progress {
            Progress::Sent => !self.has_defect(Defect::SendBeforeAcceptance),
            progress => progress == Progress::NotApplied,
        });
        let open_batch = batches.iter().rfind(|batch| !batch.is_abandoned);
        // A send on a broken link equals one just before the break.
        if is_blocked || open_batch.is_some_and(|batch| batch.is_link_broken) {
            return;
        }
        let epoch = (open_batch.filter(|_| !self.has_defect(Defect::ChangeEpochInFlight)))
            .map_or(*known_epoch, |batch| batch.epoch);
        let count = commands[first_index..].iter().take_while(|next| is_waiting(next)).count();
        steps.add(ENTRY_NODE, "sends a batch", |state| {
            let indexes = first_index..first_index + count;
            indexes.clone().for_each(|index| state.commands[index].progress = Progress::Sent);
            let commands = indexes.map(|index| (index, Progress::Sent)).collect();
            state.batches.push(Batch { epoch, commands, ..Batch::default() });
        });
    }

    /// Retries or refuses the first command that was not applied.
    fn add_retry_steps(&self, steps: &mut Steps<'_, State>) {
        let commands = &steps.state.commands;
        let is_not_applied = |command: &Command| command.progress == Progress::NotApplied;
        let Some(index) = commands.iter().position(is_not_applied) else { return };
        if commands[index..].iter().any(Command::is_in_flight)
            && !self.has_defect(Defect::RetryBeforeLaterOutcomes)
        {
            return;
        }
        steps.add(ENTRY_NODE, "refuses a command", |state| {
            state.commands[index].progress = Progress::Refused;
            self.refuse_later_writes(state);
        });
        let may_apply = |command: &Command| {
            command.is_write
                && matches!(command.progress, Progress::Completed(_) | Progress::Indeterminate)
        };
        if commands[index..].iter().any(may_apply) && !self.has_defect(Defect::RetryAfterLaterWrite)
        {
            return;
        }
        steps.add(ENTRY_NODE, "retries a command", |state| {
            for command in &mut state.commands[index..] {
                let is_stale_read = !command.is_write
                    && matches!(command.progress, Progress::Completed(_))
                    && !self.has_defect(Defect::RetryKeepsLaterReads);
                if is_not_applied(command) || is_stale_read {
                    command.progress = Progress::Waiting;
                }
            }
        });
    }

    fn refuse_later_writes(&self, state: &mut State) {
        let writes = state.commands.iter_mut().filter(|command| command.is_write);
        for write in writes.skip_while(|write| write.progress != Progress::Refused) {
            if matches!(write.progress, Progress::Waiting | Progress::NotApplied)
                && !self.has_defect(Defect::WriteAfterRefusedWrite)
            {
                write.progress = Progress::Refused;
            }
        }
    }

    fn add_owner_steps(&self, steps: &mut Steps<'_, State>, batch_index: usize) {
        let (state, batch) = (steps.state, &steps.state.batches[batch_index]);
        for (offset, &(index, progress)) in batch.commands.iter().enumerate() {
            let Command { is_write, progress: entry_progress } = state.commands[index];
            let set_progress = |state: &mut State, progress| {
                state.batches[batch_index].commands[offset].1 = progress;
            };
            if let Progress::Accepted(length) = progress {
                if length <= state.committed_length {
                    steps.add(batch.epoch, "completes a command", |state| {
                        set_progress(state, Progress::Completed(length))
                    });
                }
                if !is_write {
                    steps.add(batch.epoch, "fails a read", |state| {
                        set_progress(state, Progress::NotApplied)
                    });
                } else if self.has_defect(Defect::AcceptBeforeQueue)
                    && state.log[state.committed_length..].last() == Some(&index)
                {
                    steps.add(batch.epoch, "drops an accepted write", |state| {
                        state.log.pop();
                        set_progress(state, Progress::NotApplied)
                    });
                }
            }
            if progress != Progress::Sent {
                continue;
            }
            steps.add(batch.epoch, "refuses", |state| {
                let is_single = self.has_defect(Defect::OwnerContinuesAfterRefusal);
                let rest = state.batches[batch_index].commands[offset..].iter_mut();
                rest.take(if is_single { 1 } else { COMMAND_COUNT })
                    .for_each(|(_, progress)| *progress = Progress::NotApplied);
            });
            if batch.epoch == state.epoch && !batch.is_fenced {
                steps.add(batch.epoch, "accepts a command", |state| {
                    if is_write {
                        state.log.push(index);
                        state.has_late_write |= entry_progress == Progress::Indeterminate;
                    }
                    set_progress(state, Progress::Accepted(state.log.len()));
                });
            }
            return;
        }
    }

    fn add_link_steps(&self, steps: &mut Steps<'_, State>, batch_index: usize) {
        let (state, batch) = (steps.state, &steps.state.batches[batch_index]);
        let has_progress =
            |test: fn(Progress) -> bool| batch.commands.iter().any(|command| test(command.1));
        if batch.is_abandoned {
            return;
        }
        if batch.is_link_broken {
            if batch.is_fenced
                || state.known_epoch > batch.epoch
                || batch.commands.iter().all(|(index, _)| !state.commands[*index].is_write)
                || self.has_defect(Defect::BrokenLinkIsEvidence)
            {
                steps.add(ENTRY_NODE, "abandons a batch", |state| {
                    state.batches[batch_index].is_abandoned = true;
                    for (index, _) in &batch.commands {
                        let Command { is_write, progress } = &mut state.commands[*index];
                        *progress =
                            if *is_write { Progress::Indeterminate } else { Progress::NotApplied };
                    }
                });
            }
            return;
        }
        if !has_progress(|progress| matches!(progress, Progress::Sent | Progress::NotApplied)) {
            steps.add(ENTRY_NODE, "receives the acceptance", |state| {
                for (index, _) in &batch.commands {
                    state.commands[*index].progress = Progress::Accepted(0);
                }
            });
        }
        if !has_progress(|progress| matches!(progress, Progress::Sent | Progress::Accepted(_))) {
            steps.add(ENTRY_NODE, "receives the outcomes", |state| {
                for (index, progress) in state.batches.remove(batch_index).commands {
                    state.commands[index].progress = progress;
                }
            });
        }
    }
}

/// Ends the epoch. The owner does not know the outcome of its first `uploaded_length` log entries.
fn start_next_epoch(state: &mut State, uploaded_length: usize) {
    for (index, progress) in state.batches.iter_mut().flat_map(|batch| &mut batch.commands) {
        if let Progress::Accepted(length) = *progress {
            let may_apply = state.commands[*index].is_write && length <= uploaded_length;
            *progress = if may_apply { Progress::Indeterminate } else { Progress::NotApplied };
        }
    }
    state.log.truncate(state.committed_length);
    state.epoch += 1;
}

impl Protocol for Pipeline {
    type State = State;

    fn create_initial_state(&self) -> State {
        State { epoch: 1, known_epoch: 1, ..State::default() }
    }

    fn add_steps(&self, steps: &mut Steps<'_, State>) {
        let state = steps.state;
        for is_write in [false, true].into_iter().filter(|_| state.commands.len() < COMMAND_COUNT) {
            let description = if is_write { "receives a write" } else { "receives a read" };
            steps.add(ENTRY_NODE, description, |state| {
                state.commands.push(Command { is_write, progress: Progress::Waiting });
                self.refuse_later_writes(state);
            });
        }
        for length in state.committed_length..=state.log.len() {
            steps.add(state.epoch, "commits", |state| state.committed_length = length);
            if state.epoch < MAX_EPOCH {
                steps.add(state.epoch + 1, "activates", |state| start_next_epoch(state, length));
            }
        }
        if !state.log.contains(&OTHER_WRITE) {
            steps.add(ENVIRONMENT, "another client writes", |state| state.log.push(OTHER_WRITE));
        }
        if !state.has_link_broken && !state.batches.is_empty() {
            steps.add(ENVIRONMENT, "the link breaks", |state| {
                state.has_link_broken = true;
                state.batches.iter_mut().for_each(|batch| batch.is_link_broken = true);
            });
        }
        steps.add(state.epoch, "fences the link", |state| {
            state.batches.iter_mut().for_each(|batch| batch.is_fenced = batch.is_link_broken);
        });
        steps.add(ENTRY_NODE, "learns the epoch", |state| state.known_epoch = state.epoch);
        self.add_send_step(steps);
        self.add_retry_steps(steps);
        for batch_index in 0..state.batches.len() {
            self.add_owner_steps(steps, batch_index);
            self.add_link_steps(steps, batch_index);
        }
    }

    fn find_violation(&self, state: &State) -> Option<&'static str> {
        let log = &state.log[..state.committed_length];
        let own_writes = log.iter().copied().filter(|write| *write != OTHER_WRITE);
        let mut replies = state.commands.iter().enumerate().filter_map(|(index, command)| {
            match command.progress {
                Progress::Completed(length) => Some((index, length)),
                _ => None,
            }
        });
        let has_later_write = |(index, length): (usize, usize)| {
            log[..length].iter().any(|write| (index + 1..OTHER_WRITE).contains(write))
        };
        let follows_refusal = |index: usize| {
            let mut earlier = state.commands[..=index].iter();
            earlier.any(|command| command.is_write && command.progress == Progress::Refused)
        };
        find_first_violation([
            (own_writes.clone().any(follows_refusal), "a write ran after a refused one"),
            (!own_writes.is_sorted_by(|left, right| left < right), "a write ran twice or too late"),
            (state.has_late_write, "a write started after INDETERMINATE"),
            (!replies.clone().is_sorted_by_key(|(_, length)| length), "a reply went back in time"),
            (replies.any(has_later_write), "a command saw a later write of its pipeline"),
        ])
    }

    /// A write of a third batch has completed after a lost write, while the second is still in flight.
    fn is_goal(&self, state: &State) -> bool {
        let progress: Vec<_> = state.commands.iter().map(|command| command.progress).collect();
        matches!(
            progress[..],
            [Progress::Indeterminate, .., Progress::Accepted(_), Progress::Completed(_)]
        ) && state.commands.iter().all(|command| command.is_write)
            && state.epoch == MAX_EPOCH
    }
}
