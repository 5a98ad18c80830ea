//! The order of one connection's forwarded commands on one slot (F4-F6).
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
    UnknownPredecessorPasses,
    AcceptBeforeQueue,
    OwnerContinuesAfterRefusal,
    ChangeEpochInFlight,
    RetryBeforeLaterOutcomes,
    RetryAfterLaterWrite,
    RetryKeepsLaterReads,
    BrokenLinkIsEvidence,
    WriteAfterRefusedWrite,
    OwnerIgnoresExpiry,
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

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Attempt {
    index: usize,
    has_predecessor: bool,
    /// That on the owner. `Refused` means that the command never started.
    progress: Progress,
    /// The entry node has the outcome.
    is_reported: bool,
    /// The write has passed its expiry on the owner, and its reply deadline on the entry node.
    is_expired: bool,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct Stream {
    epoch: usize,
    attempts: Vec<Attempt>,
    /// The owner has the state of the stream, and knows whether it has refused a command.
    has_refusal: Option<bool>,
    is_link_broken: bool,
    is_fenced: bool,
}

impl Stream {
    fn is_in_flight(&self) -> bool {
        self.attempts.iter().any(|attempt| !attempt.is_reported)
    }
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct State {
    commands: Vec<Command>,
    streams: Vec<Stream>,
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
        let State { commands, streams, known_epoch, .. } = steps.state;
        let is_waiting = |command: &Command| command.progress == Progress::Waiting;
        let Some(index) = commands.iter().position(is_waiting) else { return };
        let open_stream = streams.last().filter(|stream| {
            stream.is_in_flight()
                && (stream.epoch == *known_epoch || !self.has_defect(Defect::ChangeEpochInFlight))
        });
        let has_predecessor = open_stream.is_some_and(|stream| {
            stream.attempts.iter().any(|attempt| commands[attempt.index].is_write)
        });
        // A send on a broken link equals one just before the break.
        if commands[..index].iter().any(|command| command.progress == Progress::NotApplied)
            || open_stream.is_some_and(|stream| {
                stream.is_link_broken || (commands[index].is_write && !has_predecessor)
            })
        {
            return;
        }
        steps.add(ENTRY_NODE, "sends a command", |state| {
            if open_stream.is_none() {
                state.streams.push(Stream { epoch: state.known_epoch, ..Stream::default() });
            }
            let attempt = Attempt {
                index,
                has_predecessor,
                progress: Progress::Sent,
                is_reported: false,
                is_expired: false,
            };
            state.streams.last_mut().expect("a stream is open").attempts.push(attempt);
            state.commands[index].progress = Progress::Sent;
        });
    }

    /// Retries or refuses the first command that was not applied.
    fn add_retry_steps(&self, steps: &mut Steps<'_, State>) {
        let commands = &steps.state.commands;
        let is_not_applied = |command: &Command| command.progress == Progress::NotApplied;
        let Some(index) = commands.iter().position(is_not_applied) else { return };
        if commands.iter().any(|command| command.progress == Progress::Sent)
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
                if is_not_applied(command) {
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

    fn add_owner_steps(&self, steps: &mut Steps<'_, State>, stream_index: usize) {
        let (state, stream) = (steps.state, &steps.state.streams[stream_index]);
        if !stream.attempts.iter().any(|attempt| matches!(attempt.progress, Progress::Accepted(_)))
        {
            steps.add(stream.epoch, "forgets the stream", |state| {
                state.streams[stream_index].has_refusal = None
            });
        }
        for (offset, &Attempt { index, has_predecessor, progress, is_expired, .. }) in
            stream.attempts.iter().enumerate()
        {
            let Command { is_write, progress: entry_progress } = state.commands[index];
            let set_progress = |state: &mut State, progress| {
                state.streams[stream_index].attempts[offset].progress = progress;
            };
            if let Progress::Accepted(length) = progress {
                if length <= state.committed_length {
                    steps.add(stream.epoch, "completes a command", |state| {
                        set_progress(state, Progress::Completed(length))
                    });
                }
                if !is_write {
                    steps.add(stream.epoch, "fails a read", |state| {
                        set_progress(state, Progress::NotApplied)
                    });
                } else if self.has_defect(Defect::AcceptBeforeQueue)
                    && state.log[state.committed_length..].last() == Some(&index)
                {
                    steps.add(stream.epoch, "drops an accepted write", |state| {
                        state.log.pop();
                        set_progress(state, Progress::NotApplied)
                    });
                }
            }
            if progress != Progress::Sent {
                continue;
            }
            steps.add(stream.epoch, "refuses", |state| {
                state.streams[stream_index].has_refusal = Some(true);
                set_progress(state, Progress::Refused);
            });
            let may_follow = match stream.has_refusal {
                None => self.has_defect(Defect::UnknownPredecessorPasses),
                Some(has_refusal) => {
                    !has_refusal || self.has_defect(Defect::OwnerContinuesAfterRefusal)
                }
            };
            if stream.epoch == state.epoch
                && !stream.is_fenced
                && (!is_expired || self.has_defect(Defect::OwnerIgnoresExpiry))
                && (!has_predecessor || may_follow)
            {
                steps.add(stream.epoch, "accepts a command", |state| {
                    if is_write {
                        state.log.push(index);
                        state.has_late_write |= entry_progress == Progress::Indeterminate;
                    }
                    state.streams[stream_index].has_refusal = Some(false);
                    set_progress(state, Progress::Accepted(state.log.len()));
                });
            }
            return;
        }
    }

    fn add_link_steps(&self, steps: &mut Steps<'_, State>, stream_index: usize) {
        let (state, stream) = (steps.state, &steps.state.streams[stream_index]);
        let is_settled = stream.is_fenced
            || state.known_epoch > stream.epoch
            || self.has_defect(Defect::BrokenLinkIsEvidence);
        let attempts =
            stream.attempts.iter().enumerate().filter(|(_, attempt)| !attempt.is_reported);
        for (rank, (offset, &Attempt { index, progress, .. })) in attempts.enumerate() {
            let is_write = state.commands[index].is_write;
            let report_outcome = |state: &mut State, progress| {
                state.commands[index].progress = progress;
                state.streams[stream_index].attempts[offset].is_reported = true;
                state.streams.retain(|stream| stream.is_link_broken || stream.is_in_flight());
            };
            if is_write && rank == 0 {
                steps.add(ENTRY_NODE, "ends a write at its deadline", |state| {
                    state.streams[stream_index].attempts[offset].is_expired = true;
                    report_outcome(state, Progress::Indeterminate);
                });
            }
            let is_repeated = !is_write
                && state.commands[..index]
                    .iter()
                    .any(|command| command.progress == Progress::NotApplied)
                && !self.has_defect(Defect::RetryKeepsLaterReads);
            let progress = match progress {
                _ if stream.is_link_broken && !is_write => Progress::NotApplied,
                _ if stream.is_link_broken && is_settled => Progress::Indeterminate,
                _ if stream.is_link_broken => continue,
                // Only a refusal overtakes earlier outcomes.
                Progress::Refused => Progress::NotApplied,
                Progress::Sent | Progress::Accepted(_) => continue,
                _ if rank > 0 => continue,
                _ if is_repeated => Progress::NotApplied,
                progress => progress,
            };
            steps.add(ENTRY_NODE, "learns an outcome", |state| report_outcome(state, progress));
        }
    }
}

/// Ends the epoch. The owner does not know the outcome of its first `uploaded_length` log entries.
fn start_next_epoch(state: &mut State, uploaded_length: usize) {
    for Attempt { index, progress, .. } in
        state.streams.iter_mut().flat_map(|stream| &mut stream.attempts)
    {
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
        if !state.has_link_broken && !state.streams.is_empty() {
            steps.add(ENVIRONMENT, "the link breaks", |state| {
                state.has_link_broken = true;
                state.streams.iter_mut().for_each(|stream| stream.is_link_broken = true);
            });
        }
        steps.add(state.epoch, "fences the link", |state| {
            state.streams.iter_mut().for_each(|stream| stream.is_fenced = stream.is_link_broken);
        });
        steps.add(ENTRY_NODE, "learns the epoch", |state| state.known_epoch = state.epoch);
        self.add_send_step(steps);
        self.add_retry_steps(steps);
        for stream_index in 0..state.streams.len() {
            self.add_owner_steps(steps, stream_index);
            self.add_link_steps(steps, stream_index);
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

    /// After a lost write, two further ones are queued in the next epoch before either has an outcome.
    fn is_goal(&self, state: &State) -> bool {
        let progress: Vec<_> = state.commands.iter().map(|command| command.progress).collect();
        matches!(progress[..], [Progress::Indeterminate, Progress::Sent, Progress::Sent])
            && state.log.ends_with(&[1, 2])
            && state.epoch == MAX_EPOCH
    }
}
