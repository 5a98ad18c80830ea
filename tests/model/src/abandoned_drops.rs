//! A write waits for its row when a drop arrives, and the drop's tool can end at any time (W12, J1).

use crate::checker::{ENVIRONMENT, Protocol, Steps, find_first_violation};

const OWNER: usize = 0;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Defect {
    OvertakesWaitingWrite,
    CheckBeforePause,
}

#[derive(Clone, Copy)]
pub struct AbandonedDrops(pub Option<Defect>);

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct State {
    /// The write that preceded the drop was evaluated or discarded.
    has_earlier_write_ended: bool,
    is_paused: bool,
    is_client_checked: bool,
    is_closed: bool,
    is_dropped: bool,
    /// A write that started after the close was acknowledged.
    is_later_write_done: bool,
    has_revived_key: bool,
    has_lost_write: bool,
}

impl Protocol for AbandonedDrops {
    type State = State;

    fn create_initial_state(&self) -> State {
        State::default()
    }

    fn add_steps(&self, steps: &mut Steps<'_, State>) {
        let (state, has_defect) = (steps.state, |defect| self.0 == Some(defect));
        if !state.has_earlier_write_ended && !state.is_paused {
            steps.add(OWNER, "evaluates the earlier write", |state| {
                (state.has_earlier_write_ended, state.has_revived_key) = (true, state.is_dropped);
            });
        }
        if !state.is_closed {
            steps.add(ENVIRONMENT, "the tool ends", |state| state.is_closed = true);
        } else if !state.is_paused {
            steps
                .add(OWNER, "acknowledges a later write", |state| state.is_later_write_done = true);
        }
        if state.is_dropped {
            return;
        }
        if state.has_earlier_write_ended || has_defect(Defect::OvertakesWaitingWrite) {
            steps.add(OWNER, "holds writes", |state| state.is_paused = true);
        }
        if !state.is_closed && (state.is_paused || has_defect(Defect::CheckBeforePause)) {
            steps.add(OWNER, "finds the tool connected", |state| state.is_client_checked = true);
        }
        if state.is_paused && state.is_client_checked {
            steps.add(OWNER, "publishes the drop", |state| {
                (state.is_dropped, state.is_paused) = (true, false);
                state.has_lost_write = state.is_later_write_done;
            });
        } else if state.is_paused {
            steps.add(OWNER, "abandons the drop", |state| state.is_paused = false);
        }
    }

    fn find_violation(&self, state: &State) -> Option<&'static str> {
        find_first_violation([
            (state.has_revived_key, "an earlier write applied after the drop"),
            (state.has_lost_write, "an abandoned drop undid a write"),
        ])
    }

    fn is_goal(&self, state: &State) -> bool {
        state.is_dropped && state.is_later_write_done
    }
}
