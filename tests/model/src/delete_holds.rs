//! A client behind a proxy sends MULTI and a write, times out, and deletes the key elsewhere (A8).
//!
//! The node has no TCP evidence. The proxy delays the pipeline for any time, but delivers its parts and
//! then the close less than one hold apart. A tick is half of the hold.

use crate::checker::{ENVIRONMENT, Protocol, Steps, find_first_violation};

const ENTRY_NODE: usize = 0;
const OWNER: usize = 1;
const HOLD_TICKS: i8 = 2;
const MIN_TIMEOUT_TICKS: i8 = 4;
/// It is also the greatest age of a first request.
const MAX_TIME: i8 = 10;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Defect {
    NoHold,
    HoldFromDelete,
    ReplyDatesItsPipeline,
    FirstRequestIsNew,
    IgnorePreviousOwner,
    /// Removes the assumption instead of a rule: no hold covers a close that is arbitrarily late.
    UnboundedCloseDelay,
}

#[derive(Clone, Copy)]
pub struct DeleteHolds(pub Option<Defect>);

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Phase {
    Forwarded,
    Held,
    Released,
    Applied,
    Refused,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Write {
    arrival_time: i8,
    timeout_time: i8,
    phase: Phase,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct State {
    time: i8,
    /// When the proxy connected to the entry node.
    connect_time: Option<i8>,
    reply_time: Option<i8>,
    send_time: Option<i8>,
    has_timed_out: bool,
    /// When MULTI arrived and was answered, and its earliest timeout.
    first_part: Option<(i8, i8)>,
    write: Option<Write>,
    has_close_arrived: bool,
    /// The delete that the current owner knows.
    delete_time: Option<i8>,
    activation_time: Option<i8>,
    is_deleted_after_timeout: bool,
    is_restored: bool,
}

impl State {
    fn set_phase(&mut self, phase: Phase) {
        self.write = self.write.map(|write| Write { phase, ..write });
        self.is_restored = phase == Phase::Applied && self.is_deleted_after_timeout;
    }

    fn receive_write(&mut self, timeout_time: i8) {
        self.write = Some(Write { arrival_time: self.time, timeout_time, phase: Phase::Forwarded });
    }
}

impl DeleteHolds {
    fn has_defect(&self, defect: Defect) -> bool {
        self.0 == Some(defect)
    }

    fn add_client_steps(&self, steps: &mut Steps<'_, State>) {
        let state = steps.state;
        match state.send_time {
            None => steps
                .add(ENVIRONMENT, "the client sends", |state| state.send_time = Some(state.time)),
            // A3 covers a write that reaches the node before its timeout.
            Some(time)
                if state.time > time + MIN_TIMEOUT_TICKS
                    && state.first_part.is_none()
                    && state.write.is_none() =>
            {
                steps.add(ENVIRONMENT, "the client times out", |state| state.has_timed_out = true)
            }
            Some(_) => {}
        }
        if state.delete_time.is_none() {
            steps.add(OWNER, "acknowledges DEL", |state| {
                state.delete_time = Some(state.time);
                state.is_deleted_after_timeout = state.has_timed_out;
            });
        }
    }

    fn add_delivery_steps(&self, steps: &mut Steps<'_, State>, connect_time: i8) {
        let state = steps.state;
        match (state.send_time, state.reply_time, state.first_part) {
            (None, ..) => {
                steps.add(ENTRY_NODE, "answers PING", |state| state.reply_time = Some(state.time))
            }
            (_, None, _) => steps.add(ENTRY_NODE, "reads what the proxy buffered", |state| {
                let age = if self.has_defect(Defect::FirstRequestIsNew) { 0 } else { MAX_TIME };
                state.receive_write(connect_time - age + MIN_TIMEOUT_TICKS);
            }),
            (_, Some(reply_time), None) => steps.add(ENTRY_NODE, "answers MULTI", |state| {
                state.first_part = Some((state.time, reply_time + MIN_TIMEOUT_TICKS));
            }),
            (.., Some((time, timeout_time))) => steps.add(ENTRY_NODE, "reads the write", |state| {
                let is_same_pipeline = time > timeout_time
                    && state.time < time + HOLD_TICKS
                    && !self.has_defect(Defect::ReplyDatesItsPipeline);
                state.receive_write(if is_same_pipeline {
                    timeout_time
                } else {
                    time + MIN_TIMEOUT_TICKS
                });
            }),
        }
    }

    fn add_write_steps(&self, steps: &mut Steps<'_, State>, write: Write, connect_time: i8) {
        let state = steps.state;
        if state.has_timed_out {
            steps.add(ENTRY_NODE, "gets the close", |state| state.has_close_arrived = true);
        }
        let may_precede_delete = state.delete_time > Some(write.timeout_time)
            || (state.activation_time > Some(write.timeout_time.max(connect_time))
                && !self.has_defect(Defect::IgnorePreviousOwner));
        let start_time = state.delete_time.filter(|_| self.has_defect(Defect::HoldFromDelete));
        let (actor, description, phase) = match write.phase {
            Phase::Forwarded if may_precede_delete && !self.has_defect(Defect::NoHold) => {
                (OWNER, "requests a hold", Phase::Held)
            }
            Phase::Forwarded | Phase::Released => (OWNER, "queues the write", Phase::Applied),
            Phase::Held if state.has_close_arrived => {
                (ENTRY_NODE, "finds the close", Phase::Refused)
            }
            Phase::Held if state.time >= start_time.unwrap_or(write.arrival_time) + HOLD_TICKS => {
                (ENTRY_NODE, "ends the hold", Phase::Released)
            }
            Phase::Held | Phase::Applied | Phase::Refused => return,
        };
        steps.add(actor, description, |state| state.set_phase(phase));
    }
}

impl Protocol for DeleteHolds {
    type State = State;

    fn create_initial_state(&self) -> State {
        State::default()
    }

    fn add_steps(&self, steps: &mut Steps<'_, State>) {
        let state = steps.state;
        let delivery_time =
            state.write.map(|write| write.arrival_time).or(state.first_part.map(|(time, _)| time));
        let is_delivery_due = state.has_timed_out
            && !state.has_close_arrived
            && delivery_time.is_some_and(|time| state.time + 1 >= time + HOLD_TICKS)
            && !self.has_defect(Defect::UnboundedCloseDelay);
        if state.time < MAX_TIME && !is_delivery_due {
            steps.add(ENVIRONMENT, "a tick passes", |state| state.time += 1);
        }
        self.add_client_steps(steps);
        let Some(connect_time) = state.connect_time else {
            return steps.add(ENVIRONMENT, "the proxy connects", |state| {
                state.connect_time = Some(state.time)
            });
        };
        // The rule does not cover a move that precedes the connection.
        if state.activation_time.is_none() && state.time > connect_time {
            steps.add(OWNER, "hands the namespace over", |state| {
                (state.activation_time, state.delete_time) = (Some(state.time), None);
            });
        }
        match state.write {
            None => self.add_delivery_steps(steps, connect_time),
            Some(write) => self.add_write_steps(steps, write, connect_time),
        }
    }

    fn find_violation(&self, state: &State) -> Option<&'static str> {
        find_first_violation([(state.is_restored, "an abandoned write undid a DEL")])
    }

    fn is_goal(&self, state: &State) -> bool {
        state.write.is_some_and(|write| write.phase == Phase::Released)
    }
}
