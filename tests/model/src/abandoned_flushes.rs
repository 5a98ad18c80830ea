//! A client sends FLUSHALL to an entry node, gives up, and writes a key through its owner (A6).

use crate::checker::{ENVIRONMENT, Protocol, Steps, find_first_violation};

const ENTRY_NODE: usize = 0;
const OWNER: usize = 1;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Defect {
    CheckBeforeToken,
    WritePassesToken,
    ExpiredTokenClears,
}

#[derive(Clone, Copy)]
pub struct AbandonedFlushes(pub Option<Defect>);

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Token {
    #[default]
    Unissued,
    Valid,
    Expired,
    Used,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct State {
    token: Token,
    is_client_checked: bool,
    is_closed: bool,
    is_written: bool,
    has_lost_write: bool,
}

impl Protocol for AbandonedFlushes {
    type State = State;

    fn create_initial_state(&self) -> State {
        State::default()
    }

    fn add_steps(&self, steps: &mut Steps<'_, State>) {
        let (state, has_defect) = (steps.state, |defect| self.0 == Some(defect));
        match state.token {
            Token::Unissued => {
                steps.add(OWNER, "issues a token", |state| state.token = Token::Valid)
            }
            Token::Valid => {
                steps.add(ENVIRONMENT, "1 s passes", |state| state.token = Token::Expired)
            }
            Token::Expired | Token::Used => {}
        }
        if !state.is_closed {
            steps.add(ENVIRONMENT, "the client closes", |state| state.is_closed = true);
            if state.token != Token::Unissued || has_defect(Defect::CheckBeforeToken) {
                steps.add(ENTRY_NODE, "finds the client connected", |state| {
                    state.is_client_checked = true
                });
            }
        } else if state.token != Token::Valid || has_defect(Defect::WritePassesToken) {
            steps.add(OWNER, "acknowledges SET", |state| state.is_written = true);
        }
        let is_accepted = state.token == Token::Valid
            || (state.token == Token::Expired && has_defect(Defect::ExpiredTokenClears));
        if state.is_client_checked && is_accepted {
            steps.add(OWNER, "gets the token back, and clears", |state| {
                (state.token, state.has_lost_write) = (Token::Used, state.is_written);
            });
        }
    }

    fn find_violation(&self, state: &State) -> Option<&'static str> {
        find_first_violation([(state.has_lost_write, "an abandoned FLUSHALL undid a SET")])
    }

    fn is_goal(&self, state: &State) -> bool {
        state.token == Token::Used && state.is_written
    }
}
