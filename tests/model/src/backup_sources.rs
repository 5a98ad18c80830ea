//! The source of a backup always passes the check of the markers, and a copy of it fails once a later
//! pass has ended (Z9). Both buckets have one address. Two passes run at once, and any process may pause.

use crate::checker::{ENVIRONMENT, Protocol, Steps, find_first_violation};

const MAX_NUMBER: u8 = 3;
const NODE: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Defect {
    MarkBackupFirst,
    ListOwnBucketFirst,
    IgnoreMarkers,
    RepairAddsMarker,
}

pub const DEFECTS: &[Defect] = {
    use Defect::*;
    &[MarkBackupFirst, ListOwnBucketFirst, IgnoreMarkers, RepairAddsMarker]
};

#[derive(Clone, Copy)]
pub struct BackupSources(pub Option<Defect>);

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Pass {
    number: u8,
    follows_copy: bool,
    has_first_marker: bool,
}

/// A node's check that has listed one of the two buckets.
#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Check {
    is_copy: bool,
    must_fail: bool,
    listed_number: u8,
}

/// Each bucket is its highest number.
#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct State {
    source: u8,
    backup: u8,
    copy: Option<u8>,
    passes: [Option<Pass>; 2],
    has_pass_since_copy: bool,
    check: Option<Check>,
    /// The last finished check, and whether it passed.
    result: Option<(Check, bool)>,
}

impl BackupSources {
    fn has_defect(&self, defect: Defect) -> bool {
        self.0 == Some(defect)
    }

    fn add_pass_steps(&self, steps: &mut Steps<'_, State>, index: usize) {
        let Some(pass) = steps.state.passes[index] else {
            let number = steps.state.source.max(steps.state.backup) + 1;
            return steps.add(index, "lists the markers", |state| {
                let follows_copy = state.copy.is_some();
                state.passes[index] = (number <= MAX_NUMBER).then_some(Pass {
                    number,
                    follows_copy,
                    has_first_marker: false,
                });
            });
        };
        steps.add(index, "crashes", |state| state.passes[index] = None);
        steps.add(index, "adds a marker", |state| {
            let is_backup = pass.has_first_marker != self.has_defect(Defect::MarkBackupFirst);
            let bucket = if is_backup { &mut state.backup } else { &mut state.source };
            *bucket = pass.number.max(*bucket);
            state.has_pass_since_copy |= pass.has_first_marker && pass.follows_copy;
            state.passes[index] =
                (!pass.has_first_marker).then_some(Pass { has_first_marker: true, ..pass });
        });
    }

    fn add_check_steps(&self, steps: &mut Steps<'_, State>) {
        let state = steps.state;
        let lists_own_first = self.has_defect(Defect::ListOwnBucketFirst);
        let get_own_number = |is_copy| state.copy.filter(|_| is_copy).unwrap_or(state.source);
        let Some(check) = state.check else {
            for is_copy in [false, state.copy.is_some()] {
                let listed_number =
                    if lists_own_first { get_own_number(is_copy) } else { state.backup };
                let must_fail = is_copy && state.has_pass_since_copy;
                steps.add(NODE, "lists the first bucket", |state| {
                    state.check = Some(Check { is_copy, must_fail, listed_number })
                });
            }
            return;
        };
        let has_passed = match lists_own_first {
            true => check.listed_number >= state.backup,
            false => get_own_number(check.is_copy) >= check.listed_number,
        } || self.has_defect(Defect::IgnoreMarkers);
        steps.add(NODE, "lists the second bucket", |state| {
            (state.check, state.result) = (None, Some((check, has_passed)))
        });
    }
}

impl Protocol for BackupSources {
    type State = State;

    fn create_initial_state(&self) -> State {
        State::default()
    }

    fn add_steps(&self, steps: &mut Steps<'_, State>) {
        (0..steps.state.passes.len()).for_each(|index| self.add_pass_steps(steps, index));
        self.add_check_steps(steps);
        match steps.state.copy {
            None => {
                steps.add(ENVIRONMENT, "copies the source", |state| state.copy = Some(state.source))
            }
            Some(_) if self.has_defect(Defect::RepairAddsMarker) => {
                steps.add(ENVIRONMENT, "repairs the copy", |state| state.copy = Some(u8::MAX))
            }
            Some(_) => {}
        }
    }

    fn find_violation(&self, state: &State) -> Option<&'static str> {
        let (check, has_passed) = state.result?;
        find_first_violation([
            (!check.is_copy && !has_passed, "the source was refused"),
            (check.must_fail && has_passed, "a copy from before the last pass was accepted"),
        ])
    }

    fn is_goal(&self, state: &State) -> bool {
        state.result.is_some_and(|(check, _)| check.must_fail)
    }
}
