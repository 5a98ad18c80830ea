//! A client sends SET to node 0, gives up, and deletes the key through its current owner (A1-A5, A7).
//!
//! If node 0 can send no probe, the rules cannot exclude a SET whose close is hidden without a trace before
//! `write_timeout` has passed, unless a failover is recent. [`State::is_covered`] states what they do exclude.

use crate::checker::{ENVIRONMENT, Protocol, Steps, find_first_violation};

const MAX_MOVE_COUNT: u8 = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Defect {
    ConnectionOutlivesFailover,
    MoveForgetsFailover,
    ConnectionOutlivesFailure,
    ConnectionAgeFromAccept,
    NoDeadline,
    DeadlineFromRead,
    NoOvertakingCheck,
    IgnorePreviousOwner,
    CheckOutsideSlotLock,
    DropEveryWriteAfterClose,
    NoResetOfSilentPeer,
    SendTimeFromArrival,
    KeepaliveProvesClient,
    CheckIgnoresMissingInput,
    NoProbe,
    NoProbeAfterWait,
}

#[derive(Clone, Copy)]
pub struct AbandonedWrites(pub Option<Defect>);

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, PartialOrd)]
enum Stage {
    #[default]
    Unsent,
    InTransit,
    InSocket,
    Buffered,
    Admitted,
    Applied,
    Dropped,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct State {
    stage: Stage,
    owner: usize,
    move_count: u8,
    is_declared_failed: bool,
    is_accepted: bool,
    is_closed: bool,
    is_deleted: bool,

    // What node 0 knows.
    sees_close: bool,
    /// The input ends within a request, or has a missing segment.
    has_missing_input: bool,
    /// Idle time precedes or follows the SET, and a reply or a byte of a TLS record reaches the client's own socket.
    allows_probe: bool,
    is_expired: bool,
    predates_failover: bool,
    predates_incarnation: bool,
    has_later_write: bool,
    has_later_activation: bool,

    // What happened, whatever node 0 knows.
    has_outlasted_timeouts: bool,
    is_inactive_after_arrival: bool,
    is_after_failover: bool,
    is_after_failure: bool,
    has_undone_delete: bool,
    was_dropped_without_cause: bool,
}

impl State {
    fn has_arrived(&self) -> bool {
        self.stage >= Stage::InSocket
    }

    fn is_covered(&self) -> bool {
        self.sees_close
            || self.has_missing_input
            || self.allows_probe
            || self.is_inactive_after_arrival
            || self.has_outlasted_timeouts
            || self.is_after_failover
            || self.is_after_failure
    }
}

impl AbandonedWrites {
    fn has_defect(&self, defect: Defect) -> bool {
        self.0 == Some(defect)
    }

    /// Returns whether node 0 will consider that the SET may have been sent by now.
    fn may_have_been_sent(&self, state: &State) -> bool {
        state.has_arrived()
            || (state.stage == Stage::InTransit && !self.has_defect(Defect::SendTimeFromArrival))
    }

    fn add_client_steps(&self, steps: &mut Steps<'_, State>) {
        let state = steps.state;
        if state.stage == Stage::Unsent {
            return steps.add(ENVIRONMENT, "the client connects and sends SET", |state| {
                state.stage = Stage::InTransit
            });
        }
        if state.stage == Stage::InTransit {
            steps.add(ENVIRONMENT, "the SET reaches the socket", |state| {
                state.stage = Stage::InSocket
            });
            if state.is_closed {
                steps.add(
                    ENVIRONMENT,
                    "a retransmission delivers a SET that allows a probe",
                    |state| {
                        (state.stage, state.allows_probe) = (Stage::InSocket, true);
                    },
                );
                steps.add(ENVIRONMENT, "a retransmission delivers the SET and the FIN", |state| {
                    (state.stage, state.sees_close) = (Stage::InSocket, true);
                });
                steps.add(
                    ENVIRONMENT,
                    "a retransmission delivers the SET and part of its pipeline",
                    |state| {
                        (state.stage, state.has_missing_input) = (Stage::InSocket, true);
                    },
                );
            }
        }
        if !state.is_closed {
            steps.add(ENVIRONMENT, "the client acknowledges a reply", |state| {
                (state.predates_failover, state.has_later_activation) = (false, false);
                state.is_after_failover = false;
            });
        } else if self.has_defect(Defect::KeepaliveProvesClient) {
            steps.add(ENVIRONMENT, "the closed socket answers a keepalive probe", |state| {
                (state.predates_failover, state.has_later_write) = (false, false);
            });
        }
        if !state.has_arrived() {
            steps.add(ENVIRONMENT, "6 s pass after a failover without a reset", |state| {
                (state.predates_failover, state.is_after_failover) = (false, false);
            });
        }
        if state.is_closed {
            let is_slot_locked =
                state.stage == Stage::Admitted && !self.has_defect(Defect::CheckOutsideSlotLock);
            if !state.is_deleted && !is_slot_locked {
                steps.add(state.owner, "acknowledges DEL", |state| {
                    state.is_deleted = true;
                    state.has_later_write = state.owner == 0 && self.may_have_been_sent(state);
                });
            }
            return;
        }
        steps.add(ENVIRONMENT, "the client closes, and its FIN is delayed", |state| {
            state.is_closed = true
        });
        if state.has_arrived() {
            steps.add(ENVIRONMENT, "the client closes, and its FIN arrives", |state| {
                (state.is_closed, state.sees_close) = (true, true);
            });
            steps.add(ENVIRONMENT, "an inactive client that allows a probe closes", |state| {
                (state.is_closed, state.is_inactive_after_arrival) = (true, true);
                state.allows_probe = !self.has_defect(Defect::NoProbeAfterWait);
            });
            steps.add(ENVIRONMENT, "write_timeout passes", |state| {
                let is_untimed = self.has_defect(Defect::NoDeadline)
                    || (self.has_defect(Defect::DeadlineFromRead)
                        && state.stage == Stage::InSocket);
                state.is_expired |= !is_untimed;
                state.has_outlasted_timeouts = true;
            });
        } else {
            steps.add(ENVIRONMENT, "the client acknowledges nothing for 3 s", |state| {
                state.has_outlasted_timeouts = true;
                if !self.has_defect(Defect::NoResetOfSilentPeer) {
                    state.stage = Stage::Dropped;
                }
            });
        }
    }

    fn add_cluster_steps(&self, steps: &mut Steps<'_, State>) {
        let state = steps.state;
        let is_connected = state.stage != Stage::Unsent;
        let knows_connection = is_connected
            && (state.is_accepted || !self.has_defect(Defect::ConnectionAgeFromAccept));
        if state.is_declared_failed {
            return steps.add(0, "starts a new incarnation", |state| {
                state.is_declared_failed = false;
                state.is_after_failure |= is_connected;
                state.predates_incarnation |= knows_connection;
            });
        }
        let moves =
            [(true, "takes over from a failed owner"), (false, "takes over in a planned move")];
        for (is_failover, description) in
            moves.into_iter().filter(|_| state.move_count < MAX_MOVE_COUNT)
        {
            steps.add(1 - state.owner, description, |state| {
                (state.owner, state.move_count) = (1 - state.owner, state.move_count + 1);
                if state.owner == 0 {
                    state.is_after_failover |= is_failover && is_connected;
                    state.predates_failover &= !self.has_defect(Defect::MoveForgetsFailover);
                    state.predates_failover |= is_failover && knows_connection;
                    state.has_later_activation = self.may_have_been_sent(state);
                } else {
                    state.is_declared_failed = is_failover;
                    if state.stage == Stage::Admitted {
                        state.stage = Stage::Dropped;
                    }
                }
            });
        }
    }

    fn admit_write(&self, state: &mut State) {
        let is_overtaken = (state.has_later_write && !self.has_defect(Defect::NoOvertakingCheck))
            || (state.has_later_activation && !self.has_defect(Defect::IgnorePreviousOwner))
            || self.has_defect(Defect::DropEveryWriteAfterClose);
        if is_overtaken
            && state.has_missing_input
            && !self.has_defect(Defect::CheckIgnoresMissingInput)
        {
            // The check waits for the FIN or for `write_timeout`, and either drops the SET.
            state.sees_close = true;
        }
        if is_overtaken && state.allows_probe && !self.has_defect(Defect::NoProbe) {
            // The closed socket answers with a reset or not at all, and either drops the SET.
            state.sees_close = true;
        }
        let is_refused = state.owner != 0
            || (state.predates_failover && !self.has_defect(Defect::ConnectionOutlivesFailover))
            || (state.predates_incarnation && !self.has_defect(Defect::ConnectionOutlivesFailure))
            || state.is_expired
            || (state.sees_close && is_overtaken);
        state.stage = if is_refused { Stage::Dropped } else { Stage::Admitted };
        state.was_dropped_without_cause = is_refused
            && state.move_count == 0
            && !state.is_deleted
            && !state.has_outlasted_timeouts;
    }
}

impl Protocol for AbandonedWrites {
    type State = State;

    fn create_initial_state(&self) -> State {
        State::default()
    }

    fn add_steps(&self, steps: &mut Steps<'_, State>) {
        self.add_client_steps(steps);
        self.add_cluster_steps(steps);
        match steps.state.stage {
            Stage::InTransit | Stage::InSocket if !steps.state.is_accepted => {
                steps.add(0, "accepts the connection", |state| state.is_accepted = true)
            }
            Stage::InSocket => steps.add(0, "reads the SET", |state| state.stage = Stage::Buffered),
            Stage::Buffered => steps.add(0, "checks the SET", |state| self.admit_write(state)),
            Stage::Admitted => steps.add(0, "queues the SET", |state| {
                state.stage = Stage::Applied;
                state.has_undone_delete = state.is_deleted && state.is_covered();
            }),
            Stage::Unsent | Stage::InTransit | Stage::Applied | Stage::Dropped => {}
        }
    }

    fn find_violation(&self, state: &State) -> Option<&'static str> {
        find_first_violation([
            (state.has_undone_delete, "an abandoned SET undid a DEL"),
            (state.was_dropped_without_cause, "a timely write that nothing overtook was dropped"),
        ])
    }

    fn is_goal(&self, state: &State) -> bool {
        state.stage == Stage::Applied && state.sees_close && state.move_count == MAX_MOVE_COUNT
    }
}
