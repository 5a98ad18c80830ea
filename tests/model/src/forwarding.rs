//! The order of one connection's commands on one slot, if the entry node or the owner is of 0.2.0.
//!
//! The slot is a log of writes, and a read returns its length. An owner that has been replaced can
//! neither commit nor confirm, as the ownership model shows, so it refuses.

use crate::checker::{ENVIRONMENT, Protocol, Steps, find_first_violation};

const COMMAND_COUNT: usize = 4;
const MAX_EPOCH: u8 = 3;
const ENTRY_NODE: usize = 2;
/// The log entry of another client's write.
const OTHER_WRITE: usize = usize::MAX;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Defect {
    SeveralMessagesInFlight,
    OwnerContinuesAfterRefusal,
    OwnerIgnoresEpoch,
    BrokenLinkIsEvidence,
    RepeatLostWrite,
    RepeatReadBeforeLostWrite,
}

#[derive(Clone, Copy)]
pub struct Forwarding(pub Option<Defect>);

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Progress {
    Waiting,
    InFlight,
    /// With the length of the log after the command.
    Answered(usize),
    Failed,
}

#[derive(Clone, Debug, Hash, PartialEq)]
struct Message {
    node: usize,
    epoch: u8,
    commands: Vec<usize>,
    /// One for each command that the node has processed; `None` is a refusal.
    results: Vec<Option<usize>>,
    is_link_broken: bool,
    is_fenced: bool,
    /// The entry node no longer waits for it.
    is_abandoned: bool,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct State {
    /// Whether each command is a write, and its progress.
    commands: Vec<(bool, Progress)>,
    messages: Vec<Message>,
    log: Vec<usize>,
    owner: usize,
    epoch: u8,
    known_epoch: u8,
    has_link_broken: bool,
    has_late_write: bool,
}

impl Forwarding {
    fn has_defect(&self, defect: Defect) -> bool {
        self.0 == Some(defect)
    }

    fn add_send_steps(&self, steps: &mut Steps<'_, State>) {
        let commands = &steps.state.commands;
        let mut group = Vec::from_iter(0..commands.len());
        group.retain(|index| commands[*index].1 == Progress::Waiting);
        let is_write = |index: &usize| commands[*index].0;
        group.truncate(match group.iter().position(is_write) {
            Some(0) => group.iter().rposition(is_write).map_or(0, |index| index + 1),
            first_write_index => first_write_index.unwrap_or(group.len()),
        });
        let is_busy = commands.iter().any(|(_, progress)| *progress == Progress::InFlight);
        if group.is_empty() || (is_busy && !self.has_defect(Defect::SeveralMessagesInFlight)) {
            return;
        }
        for node in 0..ENTRY_NODE {
            steps.add(ENTRY_NODE, "sends a message", |state| {
                group.iter().for_each(|index| state.commands[*index].1 = Progress::InFlight);
                state.messages.push(Message {
                    node,
                    epoch: state.known_epoch,
                    commands: group.clone(),
                    results: Vec::new(),
                    is_link_broken: false,
                    is_fenced: false,
                    is_abandoned: false,
                });
            });
        }
    }

    fn add_owner_steps(&self, steps: &mut Steps<'_, State>, index: usize) {
        let (state, message) = (steps.state, &steps.state.messages[index]);
        let Some(&command) = message.commands.get(message.results.len()) else { return };
        // Also a serving owner refuses: for an overtaken write, or a full response.
        steps.add(message.node, "refuses", |state| state.messages[index].results.push(None));
        if message.node == state.owner
            && !message.is_fenced
            && (message.epoch == state.epoch || self.has_defect(Defect::OwnerIgnoresEpoch))
            && (!message.results.contains(&None)
                || self.has_defect(Defect::OwnerContinuesAfterRefusal))
        {
            steps.add(message.node, "runs a command", |state| {
                if let (true, progress) = state.commands[command] {
                    state.log.push(command);
                    state.has_late_write |= progress == Progress::Failed;
                }
                state.messages[index].results.push(Some(state.log.len()));
            });
        }
    }

    fn add_link_steps(&self, steps: &mut Steps<'_, State>, index: usize) {
        let (state, message) = (steps.state, &steps.state.messages[index]);
        if !state.has_link_broken {
            steps.add(ENVIRONMENT, "the link breaks", |state| {
                (state.has_link_broken, state.messages[index].is_link_broken) = (true, true)
            });
        }
        if !message.is_link_broken && message.results.len() == message.commands.len() {
            steps.add(ENTRY_NODE, "receives the response", |state| {
                for (command, result) in message.commands.iter().zip(&message.results) {
                    state.commands[*command].1 =
                        result.map_or(Progress::Waiting, Progress::Answered);
                }
                state.messages.remove(index);
            });
        }
        if !message.is_link_broken || message.is_abandoned {
            return;
        }
        steps.add(message.node, "fences the link", |state| state.messages[index].is_fenced = true);
        let is_write_group = state.commands[message.commands[0]].0;
        if !is_write_group
            || message.is_fenced
            || state.known_epoch > message.epoch
            || self.has_defect(Defect::BrokenLinkIsEvidence)
        {
            steps.add(ENTRY_NODE, "gives up the message", |state| {
                state.messages[index].is_abandoned = true;
                for command in &message.commands {
                    let (is_write, progress) = &mut state.commands[*command];
                    let is_repeated = match is_write {
                        true => self.has_defect(Defect::RepeatLostWrite),
                        false => {
                            !is_write_group || self.has_defect(Defect::RepeatReadBeforeLostWrite)
                        }
                    };
                    *progress = if is_repeated { Progress::Waiting } else { Progress::Failed };
                }
            });
        }
    }
}

impl Protocol for Forwarding {
    type State = State;

    fn create_initial_state(&self) -> State {
        State { epoch: 1, known_epoch: 1, ..State::default() }
    }

    fn add_steps(&self, steps: &mut Steps<'_, State>) {
        let state = steps.state;
        for is_write in [false, true].into_iter().filter(|_| state.commands.len() < COMMAND_COUNT) {
            let description = if is_write { "receives a write" } else { "receives a read" };
            steps.add(ENTRY_NODE, description, |state| {
                state.commands.push((is_write, Progress::Waiting))
            });
        }
        for node in (0..ENTRY_NODE).filter(|_| state.epoch < MAX_EPOCH) {
            steps.add(node, "activates", |state| {
                (state.owner, state.epoch) = (node, state.epoch + 1)
            });
        }
        if !state.log.contains(&OTHER_WRITE) {
            steps.add(ENVIRONMENT, "another client writes", |state| state.log.push(OTHER_WRITE));
        }
        steps.add(ENTRY_NODE, "learns the epoch", |state| state.known_epoch = state.epoch);
        self.add_send_steps(steps);
        for index in 0..state.messages.len() {
            self.add_owner_steps(steps, index);
            self.add_link_steps(steps, index);
        }
    }

    fn find_violation(&self, state: &State) -> Option<&'static str> {
        let own_writes = state.log.iter().filter(|write| **write != OTHER_WRITE);
        let mut answers = state.commands.iter().enumerate().filter_map(|command| match command {
            (index, (_, Progress::Answered(length))) => Some((index, *length)),
            _ => None,
        });
        let has_later_write = |(index, length): (usize, usize)| {
            state.log[..length].iter().any(|write| (index + 1..OTHER_WRITE).contains(write))
        };
        find_first_violation([
            (!own_writes.is_sorted_by(|left, right| left < right), "a write ran twice or too late"),
            (state.has_late_write, "a write started after INDETERMINATE"),
            (!answers.clone().is_sorted_by_key(|(_, length)| length), "a reply went back in time"),
            (answers.any(has_later_write), "a command saw a later write of its pipeline"),
        ])
    }

    fn is_goal(&self, state: &State) -> bool {
        matches!(
            state.commands[..],
            [(true, Progress::Failed), _, _, (true, Progress::Answered(_))]
        ) && state.epoch == MAX_EPOCH
    }
}
