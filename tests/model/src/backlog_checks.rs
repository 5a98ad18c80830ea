//! A client streams writes, closes, and deletes a key of its stream elsewhere (A9).
//!
//! The close is behind unread input, so only a reset reveals it. A tick is half of a hold.

use crate::checker::{ENVIRONMENT, Protocol, Steps, find_first_violation};

const NODE: usize = 0;
const PROXY: usize = 1;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Defect {
    InputVolumeProvesClient,
    ProxyAcknowledgementProvesClient,
    NoClientDelay,
    NoRead,
    NoProxyDelay,
    EvidenceCoversLaterWrites,
    MissingMemorySkipsRead,
}

#[derive(Clone, Copy)]
pub struct BacklogChecks(pub Option<Defect>);

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Stage {
    #[default]
    Waiting,
    Probe,
    ClientDelay,
    Read,
    ProxyDelay,
    End,
    Applied,
    Refused,
}

/// Where the reset is that the closed client sends in answer to output.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Reset {
    #[default]
    Unsent,
    ToProxy,
    /// The proxy's send buffer is full.
    Blocked,
    ToNode,
    Arrived,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct State {
    stage: Stage,
    is_closed: bool,
    lacks_memory: bool,
    reset: Reset,
    /// A delete has arrived since the start of the latest check.
    is_overtaken: bool,
    is_deleted_after_close: bool,
    has_passed_check: bool,
}

impl BacklogChecks {
    fn has_defect(&self, defect: Defect) -> bool {
        self.0 == Some(defect)
    }

    fn advance_stage(&self, state: &mut State) {
        state.stage = match state.stage {
            _ if state.reset == Reset::Arrived => Stage::Refused,
            Stage::Waiting if !std::mem::take(&mut state.is_overtaken) => Stage::Applied,
            Stage::Waiting if self.has_defect(Defect::InputVolumeProvesClient) => Stage::End,
            Stage::Waiting => Stage::Probe,
            Stage::Probe => {
                state.reset = if state.is_closed { Reset::ToProxy } else { Reset::Unsent };
                match self.has_defect(Defect::ProxyAcknowledgementProvesClient) {
                    true => Stage::End,
                    false => Stage::ClientDelay,
                }
            }
            Stage::ClientDelay if self.has_defect(Defect::NoRead) => Stage::ProxyDelay,
            Stage::ClientDelay => Stage::Read,
            Stage::Read
                if state.lacks_memory && self.has_defect(Defect::MissingMemorySkipsRead) =>
            {
                Stage::ProxyDelay
            }
            Stage::Read if state.lacks_memory => Stage::Refused,
            Stage::Read => {
                if state.reset == Reset::Blocked {
                    state.reset = Reset::ToNode;
                }
                Stage::ProxyDelay
            }
            Stage::ProxyDelay => Stage::End,
            Stage::End => {
                state.is_overtaken &= !self.has_defect(Defect::EvidenceCoversLaterWrites);
                state.has_passed_check = true;
                Stage::Waiting
            }
            stage @ (Stage::Applied | Stage::Refused) => stage,
        };
    }
}

impl Protocol for BacklogChecks {
    type State = State;

    fn create_initial_state(&self) -> State {
        State::default()
    }

    fn add_steps(&self, steps: &mut Steps<'_, State>) {
        let state = steps.state;
        if matches!(state.stage, Stage::Applied | Stage::Refused) {
            return;
        }
        steps.add(ENVIRONMENT, "the client closes", |state| state.is_closed = true);
        steps.add(ENVIRONMENT, "the client buffers fill", |state| state.lacks_memory = true);
        steps.add(NODE, "acknowledges DEL", |state| {
            (state.is_overtaken, state.is_deleted_after_close) = (true, state.is_closed);
        });
        // Each hop of the reset takes less than a tick.
        let is_delayed = match (state.reset, state.stage) {
            (Reset::ToProxy, stage) => {
                steps.add(PROXY, "gets the reset", |state| state.reset = Reset::Blocked);
                stage == Stage::ClientDelay && !self.has_defect(Defect::NoClientDelay)
            }
            (Reset::ToNode, stage) => {
                steps.add(NODE, "gets the reset", |state| state.reset = Reset::Arrived);
                stage == Stage::ProxyDelay && !self.has_defect(Defect::NoProxyDelay)
            }
            _ => false,
        };
        if !is_delayed {
            steps.add(NODE, "continues with the write", |state| self.advance_stage(state));
        }
    }

    fn find_violation(&self, state: &State) -> Option<&'static str> {
        let is_restored = state.stage == Stage::Applied && state.is_deleted_after_close;
        find_first_violation([(is_restored, "an abandoned write undid a DEL")])
    }

    fn is_goal(&self, state: &State) -> bool {
        state.stage == Stage::Applied && state.has_passed_check
    }
}
