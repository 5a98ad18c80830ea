//! Expiry under arbitrary clocks and a takeover (R4). One key expires after time 1.

use crate::checker::{ENVIRONMENT, Protocol, Steps};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Defect {
    ExpireAtLocalTime,
    SuccessorIgnoresWitnesses,
    SuccessorIgnoresManifest,
    ReadIgnoresQueuedPersist,
    ReadWaitsOnlyForExtensions,
    CompactAtLocalTime,
    NoWaitForLostTime,
}

#[derive(Clone, Copy)]
pub struct Clock(pub Option<Defect>);

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Key {
    #[default]
    Expiring,
    Persistent,
    Dropped,
}

/// Each flag says whether that clock is past the expiry time.
#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct State {
    is_owner_past: bool,
    is_manifest_past: bool,
    is_witness_past: [bool; 3],
    key: Key,
    is_persist_queued: bool,
    /// A queued write has found the key alive, and changes only other data.
    is_dependent_write_queued: bool,
    has_write_followed_expiry: bool,
    takeover_count: u8,
    was_reported_expired: bool,
    has_returned: bool,
    has_lost_persist: bool,
}

impl State {
    /// The activation publishes the adopted clock and names other witnesses.
    fn activate_successor(&mut self, is_past: bool) {
        (self.is_owner_past, self.is_manifest_past) = (is_past, is_past);
        self.is_witness_past = [false; 3];
        (self.is_persist_queued, self.is_dependent_write_queued) = (false, false);
        self.takeover_count += 1;
    }
}

impl Protocol for Clock {
    type State = State;

    fn create_initial_state(&self) -> State {
        State::default()
    }

    fn add_steps(&self, steps: &mut Steps<'_, State>) {
        let state = steps.state;
        let has_defect = |defect| self.0 == Some(defect);
        steps.add(ENVIRONMENT, "the owner's clock passes the expiry time", |state| {
            state.is_owner_past = true
        });
        for index in 0..3 {
            steps.add(0, "sends its clock to a witness", |state| {
                state.is_witness_past[index] |= state.is_owner_past
            });
        }
        if state.key == Key::Expiring && !state.is_owner_past {
            steps.add(0, "evaluates PERSIST", |state| state.is_persist_queued = true);
            steps.add(0, "evaluates a write that watches the key", |state| {
                state.is_dependent_write_queued = true
            });
        }
        steps.add(0, "publishes its queue and its clock", |state| {
            state.is_manifest_past |= state.is_owner_past;
            state.has_write_followed_expiry |=
                std::mem::take(&mut state.is_dependent_write_queued) && state.was_reported_expired;
            if std::mem::take(&mut state.is_persist_queued) {
                state.has_lost_persist |= state.key == Key::Dropped;
                state.key = Key::Persistent;
            }
        });
        if state.key == Key::Expiring
            && (state.is_manifest_past
                || has_defect(Defect::CompactAtLocalTime) && state.is_owner_past)
        {
            steps.add(0, "drops the key in a compaction", |state| state.key = Key::Dropped);
        }

        let is_time_held = state.is_manifest_past
            || state.is_witness_past.iter().filter(|is_past| **is_past).count() >= 2;
        let can_report_expiry = (is_time_held || has_defect(Defect::ExpireAtLocalTime))
            && (!state.is_persist_queued || has_defect(Defect::ReadIgnoresQueuedPersist))
            && (!state.is_dependent_write_queued || has_defect(Defect::ReadWaitsOnlyForExtensions));
        match state.key {
            Key::Expiring if state.is_owner_past && !can_report_expiry => {}
            Key::Expiring if state.is_owner_past => {
                steps.add(0, "reports the key expired", |state| state.was_reported_expired = true)
            }
            Key::Dropped => {
                steps.add(0, "reports the key absent", |state| state.was_reported_expired = true)
            }
            _ => steps.add(0, "returns the value", |state| {
                state.has_returned |= state.was_reported_expired
            }),
        }

        if state.takeover_count < 2 {
            steps.add(
                ENVIRONMENT,
                "the owner restarts with a slow clock, and reaches no witness",
                |state| {
                    // It waits until its clock has passed every time that the former process can have reached.
                    let is_past = state.is_manifest_past
                        || state.is_owner_past && !has_defect(Defect::NoWaitForLostTime);
                    state.activate_successor(is_past);
                },
            );
        }
        for unreached_index in (0..3).filter(|_| state.takeover_count < 2) {
            steps.add(
                ENVIRONMENT,
                "a node with a slow clock takes over through two witnesses",
                |state| {
                    let is_revealed = (0..3)
                        .any(|index| index != unreached_index && state.is_witness_past[index]);
                    let is_past = is_revealed && !has_defect(Defect::SuccessorIgnoresWitnesses)
                        || state.is_manifest_past && !has_defect(Defect::SuccessorIgnoresManifest);
                    state.activate_successor(is_past);
                },
            );
        }
    }

    fn find_violation(&self, state: &State) -> Option<&'static str> {
        (state.has_returned.then_some("an expired key returned"))
            .or(state.has_lost_persist.then_some("a live key was dropped"))
            .or(state.has_write_followed_expiry.then_some("a write used a key after its expiry"))
    }

    fn is_goal(&self, state: &State) -> bool {
        state.was_reported_expired && state.takeover_count == 2
    }
}
