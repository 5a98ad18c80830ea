//! Peer admission beside a copy of the bucket (V4). Both stores have the same secrets and node IDs, and
//! a datagram can reach any process, because addresses are reused.

use crate::checker::{ENVIRONMENT, Protocol, Steps};

const PROCESS_COUNT: usize = 4;
const NODE_COUNT: usize = 2;
const ORIGINAL: usize = 0;
const COPY: usize = 1;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Defect {
    NoSenderCheck,
    SenderByNodeId,
    NoRecipientCheck,
    RecipientByNodeId,
}

#[derive(Clone, Copy)]
pub struct Admission(pub Option<Defect>);

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Process {
    store: usize,
    node: usize,
    is_admitted: [bool; PROCESS_COUNT],
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct State {
    processes: Vec<Process>,
    /// The index of the registered process, by store and node.
    registrations: [[Option<usize>; NODE_COUNT]; 2],
    has_message_within_copy: bool,
    has_message_between_stores: bool,
}

impl Admission {
    fn is_accepted(&self, state: &State, sender_index: usize, receiver_index: usize) -> bool {
        let (sender, receiver) = (state.processes[sender_index], state.processes[receiver_index]);
        // A sender addresses only processes that it has admitted.
        let has_admitted = |process: Process,
                            other_index: usize,
                            [no_check, by_node_id]: [Defect; 2]| {
            (0..state.processes.len()).filter(|index| process.is_admitted[*index]).any(|index| {
                index == other_index
                    || self.0 == Some(no_check)
                    || (self.0 == Some(by_node_id)
                        && state.processes[index].node == state.processes[other_index].node)
            })
        };
        has_admitted(receiver, sender_index, [Defect::NoSenderCheck, Defect::SenderByNodeId])
            && has_admitted(
                sender,
                receiver_index,
                [Defect::NoRecipientCheck, Defect::RecipientByNodeId],
            )
    }
}

impl Protocol for Admission {
    type State = State;

    fn create_initial_state(&self) -> State {
        State::default()
    }

    fn add_steps(&self, steps: &mut Steps<'_, State>) {
        let (state, count) = (steps.state, steps.state.processes.len());
        steps.add(ENVIRONMENT, "the bucket is copied", |state| {
            state.registrations[COPY] = state.registrations[ORIGINAL]
        });
        for (store, description) in
            [(ORIGINAL, "registers in the original"), (COPY, "registers in the copy")]
        {
            for node in (0..NODE_COUNT).filter(|_| count < PROCESS_COUNT) {
                steps.add(count, description, |state| {
                    state.processes.push(Process {
                        store,
                        node,
                        is_admitted: [false; PROCESS_COUNT],
                    });
                    state.registrations[store][node] = Some(count);
                });
            }
        }
        for (index, process) in state.processes.iter().enumerate() {
            for (peer_index, peer) in
                state.processes.iter().enumerate().filter(|peer| peer.0 != index)
            {
                if state.registrations[process.store].contains(&Some(peer_index)) {
                    steps.add(index, "reads a registration", |state| {
                        state.processes[index].is_admitted[peer_index] = true
                    });
                }
                if self.is_accepted(state, peer_index, index) {
                    steps.add(index, "accepts a message with the sender's view", |state| {
                        for learned in (0..count).filter(|learned| *learned != index) {
                            state.processes[index].is_admitted[learned] |=
                                peer.is_admitted[learned];
                        }
                        state.has_message_between_stores |= peer.store != process.store;
                        state.has_message_within_copy |= [peer.store, process.store] == [COPY; 2];
                    });
                }
            }
        }
    }

    fn find_violation(&self, state: &State) -> Option<&'static str> {
        state.has_message_between_stores.then_some("a message from the other store was accepted")
    }

    fn is_goal(&self, state: &State) -> bool {
        state.has_message_within_copy
    }
}
