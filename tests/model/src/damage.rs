//! Unreadable table objects (X1, X2).
//!
//! The oldest run is one run index that lists one segment. The store can hide either for any time.
//! Newer runs are always readable.

use crate::checker::{ENVIRONMENT, Protocol, Steps, find_first_violation};

const INDEX: usize = 0;
const SEGMENT: usize = 1;
/// The consecutive failed checks that stand for the confirmation time.
const CONFIRMATION_COUNT: u8 = 3;
/// Writes stop at this many newer runs.
const MAX_NEWER_RUN_COUNT: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Defect {
    MergePastUnconfirmed,
    MergePastIndex,
    EvidenceSurvivesSuccess,
    CollectDuringDamage,
    NoWithdrawal,
    FailedMergeKeepsItsRuns,
}

#[derive(Clone, Copy)]
pub struct Damage(pub Option<Defect>);

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Object {
    is_hidden: bool,
    is_deleted: bool,
    /// The owner's evidence.
    failure_count: u8,
    /// The failed checks since one passed, by any owner.
    true_failure_count: u8,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Tree {
    #[default]
    Unmerged,
    /// A merge recorded this object as damaged. The manifest names only that one.
    Recorded(usize),
    /// An operator recorded the loss of the run index, without dropping its range.
    Isolated,
    /// The segment's records are in a new run.
    Rewritten,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct State {
    objects: [Object; 2],
    tree: Tree,
    newer_run_count: u8,
    /// A merge of all runs is running.
    is_merging: bool,
    was_published_early: bool,
    was_withdrawn: bool,
}

impl State {
    fn is_readable(&self, index: usize) -> bool {
        !self.objects[index].is_hidden && !self.objects[index].is_deleted
    }
}

impl Damage {
    /// Returns the tree after a merge of all runs, or `None` if an input stops it.
    fn merge_runs(&self, state: &State) -> Option<Tree> {
        let Some(index) = [INDEX, SEGMENT].into_iter().find(|index| !state.is_readable(*index))
        else {
            return Some(Tree::Rewritten);
        };
        let is_confirmed = state.objects[index].failure_count == CONFIRMATION_COUNT
            || self.0 == Some(Defect::MergePastUnconfirmed);
        (is_confirmed && (index == SEGMENT || self.0 == Some(Defect::MergePastIndex)))
            .then_some(Tree::Recorded(index))
    }

    fn can_end_merge(&self, state: &State) -> bool {
        self.merge_runs(state).is_some() || self.0 != Some(Defect::FailedMergeKeepsItsRuns)
    }

    fn can_withdraw(&self, state: &State) -> bool {
        state.tree == Tree::Recorded(SEGMENT)
            && state.is_readable(SEGMENT)
            && self.0 != Some(Defect::NoWithdrawal)
    }
}

impl Protocol for Damage {
    type State = State;

    fn create_initial_state(&self) -> State {
        State::default()
    }

    fn add_steps(&self, steps: &mut Steps<'_, State>) {
        let state = steps.state;
        for index in [INDEX, SEGMENT] {
            steps.add(ENVIRONMENT, "an object starts or stops answering 404", |state| {
                state.objects[index].is_hidden ^= true
            });
            steps.add(0, "checks an object", |next| {
                let object = &mut next.objects[index];
                if state.is_readable(index) {
                    object.true_failure_count = 0;
                    if self.0 != Some(Defect::EvidenceSurvivesSuccess) {
                        object.failure_count = 0;
                    }
                } else {
                    for count in [&mut object.failure_count, &mut object.true_failure_count] {
                        *count = CONFIRMATION_COUNT.min(*count + 1);
                    }
                }
            });
            let (is_named, has_damage) = match state.tree {
                Tree::Unmerged => (true, false),
                Tree::Recorded(object) => (object == index, true),
                Tree::Isolated => (index == INDEX, true),
                Tree::Rewritten => (false, false),
            };
            if !is_named && (!has_damage || self.0 == Some(Defect::CollectDuringDamage)) {
                steps.add(0, "deletes an orphan", |state| state.objects[index].is_deleted = true);
            }
        }
        steps.add(ENVIRONMENT, "another node takes over", |state| {
            state.is_merging = false;
            state.objects.iter_mut().for_each(|object| object.failure_count = 0);
        });
        if state.newer_run_count < MAX_NEWER_RUN_COUNT {
            steps.add(0, "flushes", |state| state.newer_run_count += 1);
        }
        if !state.is_merging {
            steps.add(0, "merges the newer runs", |state| {
                state.newer_run_count = state.newer_run_count.min(1)
            });
            if state.tree == Tree::Unmerged {
                steps.add(0, "starts a merge of all runs", |state| state.is_merging = true);
                if !state.is_readable(INDEX) {
                    steps.add(ENVIRONMENT, "an operator records the index as lost", |state| {
                        state.tree = Tree::Isolated
                    });
                }
            }
        } else if self.can_end_merge(state) {
            steps.add(0, "ends the merge", |state| {
                state.is_merging = false;
                state.tree = self.merge_runs(state).unwrap_or(state.tree);
                if let Tree::Recorded(index) = state.tree {
                    state.was_published_early =
                        state.objects[index].true_failure_count < CONFIRMATION_COUNT;
                }
            });
        }
        if self.can_withdraw(state) {
            steps.add(0, "withdraws the damage", |state| {
                (state.tree, state.was_withdrawn) = (Tree::Rewritten, true)
            });
        }
    }

    fn find_violation(&self, state: &State) -> Option<&'static str> {
        let is_store_healthy = state.is_readable(INDEX) && state.is_readable(SEGMENT);
        let is_full = state.newer_run_count == MAX_NEWER_RUN_COUNT;
        find_first_violation([
            (
                state.objects[SEGMENT].is_deleted && state.tree != Tree::Rewritten,
                "the only copy of a row was deleted",
            ),
            (state.was_published_early, "damage was published without lasting evidence"),
            (
                is_store_healthy
                    && matches!(state.tree, Tree::Recorded(_))
                    && !self.can_withdraw(state),
                "an error outlasts the fault",
            ),
            (
                is_full && state.is_merging && !self.can_end_merge(state),
                "an unreadable object stops writes",
            ),
        ])
    }

    fn is_goal(&self, state: &State) -> bool {
        state.was_withdrawn && state.objects[SEGMENT].is_deleted
    }
}
