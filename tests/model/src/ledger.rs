//! Imports of older copies of one key, beside deletes, an upgrade, retention, takeovers, a lost
//! entry and a migration (L1-L5). The manifest is an atomic register here.

use crate::checker::{ENVIRONMENT, Protocol, Steps, find_first_violation};

const LAST_TIME: u8 = 3;
const MAX_WRITE_COUNT: u8 = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Defect {
    NoEntryForAbsentKey,
    StampAtEvaluation,
    ReplayKeepsEvaluationTime,
    IgnoreEqualTime,
    IgnoreSkew,
    IgnoreQueuedEntries,
    SourceTimeAfterRead,
    ClearHasNoEntry,
    FloorBeforeQueuedDeletes,
    DropEntryBeforeFloor,
    RepairKeepsFloor,
    IgnoreFloor,
    IgnoreFloorBatch,
    IgnoreBranch,
    IncludeEntriesOfOtherBranch,
    IgnoreMigrationFloor,
    MigrationKeepsFloorBatch,
    MigrationRowBeforePublishedMark,
    IgnoreOpenMigration,
    AbortKeepsFloor,
    MigrationRowAfterAbort,
}

pub const DEFECTS: &[Defect] = {
    use Defect::*;
    &[
        NoEntryForAbsentKey,
        StampAtEvaluation,
        ReplayKeepsEvaluationTime,
        IgnoreEqualTime,
        IgnoreSkew,
        IgnoreQueuedEntries,
        SourceTimeAfterRead,
        ClearHasNoEntry,
        FloorBeforeQueuedDeletes,
        DropEntryBeforeFloor,
        RepairKeepsFloor,
        IgnoreFloor,
        IgnoreFloorBatch,
        IgnoreBranch,
        IncludeEntriesOfOtherBranch,
        IgnoreMigrationFloor,
        MigrationKeepsFloorBatch,
        MigrationRowBeforePublishedMark,
        IgnoreOpenMigration,
        AbortKeepsFloor,
        MigrationRowAfterAbort,
    ]
};

#[derive(Clone, Copy)]
pub struct Ledger(pub Option<Defect>);

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Operation {
    Set,
    Delete { has_entry: bool, evaluation_time: u8 },
    Import,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Entry {
    visible_time: u8,
    /// The evaluation time, which is all that a log knows. `None` after the flush.
    log_time: Option<u8>,
}

/// The progress of a migration with one hidden delete. It can be killed in each phase.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum MigrationPhase {
    #[default]
    Idle,
    /// The owner lists the migration, and a successor would not.
    Listed,
    Published,
    RowApplied,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct State {
    time: u8,
    is_present: bool,
    queue: Vec<Operation>,
    write_count: u8,
    entry: Option<Entry>,
    is_recording: bool,
    /// The owner's floor, which is at or ahead of the published one.
    floor: Option<u8>,
    published_floor: Option<u8>,
    /// 0 until a migration raises it.
    migration_floor: u8,
    migration_phase: MigrationPhase,
    source_time: Option<u8>,
    has_source_row: bool,
    /// A delete became visible after the source read its row.
    is_source_row_deleted: bool,
    /// The source is an export of the cluster's history, and names its last batch. The time of a
    /// backup's export follows its read.
    has_source_batch: bool,
    is_source_below_floor_batch: bool,
    /// The backup has taken writes of its own, so its last batch can have any number.
    is_source_diverged: bool,
    /// Such a backup, which the operator accepts with a source time before it was taken.
    is_other_branch_accepted: bool,
    has_published_delete: bool,
    has_import_after_delete: bool,
    has_restored_deleted_row: bool,
}

impl State {
    fn apply_hidden_delete(&mut self) {
        (self.is_present, self.is_source_row_deleted) = (false, self.has_source_row);
    }

    fn raise_floor_batch(&mut self) {
        self.is_source_below_floor_batch = self.has_source_batch && self.is_source_row_deleted;
    }
}

impl Ledger {
    fn has_defect(&self, defect: Defect) -> bool {
        self.0 == Some(defect)
    }

    fn accepts_import(&self, state: &State, source_time: u8) -> bool {
        let cutoff = source_time.saturating_sub((!self.has_defect(Defect::IgnoreSkew)).into());
        let is_entry =
            |operation: &_| matches!(operation, Operation::Delete { has_entry: true, .. });
        let has_queued_entry =
            state.queue.iter().any(is_entry) && !self.has_defect(Defect::IgnoreQueuedEntries);
        let first_time = cutoff + u8::from(self.has_defect(Defect::IgnoreEqualTime));
        let lacks_batch = state.is_source_row_deleted && state.entry.is_some()
            || state.is_source_below_floor_batch && !self.has_defect(Defect::IgnoreFloorBatch);
        let ignores_entry_time = state.has_source_batch
            || state.is_other_branch_accepted
                && self.has_defect(Defect::IncludeEntriesOfOtherBranch);
        (state.floor.is_some_and(|floor| floor <= cutoff) || self.has_defect(Defect::IgnoreFloor))
            && (state.migration_floor <= cutoff || self.has_defect(Defect::IgnoreMigrationFloor))
            && (state.migration_phase == MigrationPhase::Idle
                || self.has_defect(Defect::IgnoreOpenMigration))
            && !(state.has_source_batch && lacks_batch)
            && (!state.is_source_diverged || self.has_defect(Defect::IgnoreBranch))
            && !has_queued_entry
            && state.entry.is_none_or(|entry| ignores_entry_time || entry.visible_time < first_time)
    }

    fn publish_operation(&self, state: &mut State) {
        let operation = state.queue.remove(0);
        state.is_present = !matches!(operation, Operation::Delete { .. });
        match operation {
            Operation::Set => {}
            Operation::Import => {
                state.has_restored_deleted_row |= state.is_source_row_deleted;
                state.has_import_after_delete |= state.has_published_delete;
            }
            Operation::Delete { has_entry, evaluation_time } => {
                (state.is_source_row_deleted, state.has_published_delete) =
                    (state.has_source_row, true);
                let is_early = self.has_defect(Defect::StampAtEvaluation);
                let visible_time = if is_early { evaluation_time } else { state.time };
                if has_entry {
                    state.entry = Some(Entry { visible_time, log_time: Some(evaluation_time) });
                }
            }
        }
    }

    fn add_write_steps(&self, steps: &mut Steps<'_, State>) {
        let state = steps.state;
        let create_delete = |lacks_entry: bool| Operation::Delete {
            has_entry: state.is_recording && !lacks_entry,
            evaluation_time: state.time,
        };
        let is_importable = state.has_source_row
            && state.source_time.is_some_and(|time| self.accepts_import(state, time));
        for (description, operation) in [
            ("evaluates SET", Some(Operation::Set)),
            (
                "evaluates DEL",
                Some(create_delete(
                    !state.is_present && self.has_defect(Defect::NoEntryForAbsentKey),
                )),
            ),
            ("evaluates FLUSHALL", Some(create_delete(self.has_defect(Defect::ClearHasNoEntry)))),
            ("evaluates IMPORT", is_importable.then_some(Operation::Import)),
        ] {
            let is_allowed = |operation: &_| {
                *operation == Operation::Import || state.migration_phase == MigrationPhase::Idle
            };
            if let Some(operation) = operation.filter(is_allowed) {
                steps.add(0, description, |state| {
                    state.queue.push(operation);
                    state.write_count += 1;
                });
            }
        }
    }

    /// The source may be another system, so it can hold a row that is absent here.
    fn add_source_steps(&self, steps: &mut Steps<'_, State>) {
        let state = steps.state;
        for skew in (0..=1).filter(|_| state.source_time.is_none()) {
            steps.add(ENVIRONMENT, "the source reads its clock", |state| {
                state.source_time = Some(state.time + skew)
            });
        }
        if state.source_time.is_none() && !state.has_source_row {
            steps.add(ENVIRONMENT, "a backup copies the row", |state| {
                (state.has_source_row, state.has_source_batch) = (true, true)
            });
            steps.add(ENVIRONMENT, "a backup copies the row, and takes writes", |state| {
                (state.has_source_row, state.is_source_diverged) = (true, true)
            });
        }
        if state.source_time.is_some() && !state.has_source_row {
            steps.add(ENVIRONMENT, "an export reads the row", |state| {
                (state.has_source_row, state.has_source_batch) = (true, true)
            });
            steps.add(
                ENVIRONMENT,
                "an accepted backup copies the row, and takes writes",
                |state| (state.has_source_row, state.is_other_branch_accepted) = (true, true),
            );
        }
        if state.source_time.is_some() || self.has_defect(Defect::SourceTimeAfterRead) {
            steps.add(ENVIRONMENT, "the source reads its row", |state| state.has_source_row = true);
        }
    }

    fn add_floor_steps(&self, steps: &mut Steps<'_, State>) {
        let state = steps.state;
        steps.add(ENVIRONMENT, "the upgrade enables the ledger", |state| state.is_recording = true);
        let lacks_entry =
            |operation: &_| matches!(operation, Operation::Delete { has_entry: false, .. });
        let is_drained = !state.queue.iter().any(lacks_entry)
            || self.has_defect(Defect::FloorBeforeQueuedDeletes);
        match state.floor {
            None if state.is_recording && is_drained => steps.add(0, "sets the floor", |state| {
                state.floor = Some(state.time + 1);
                state.raise_floor_batch();
            }),
            Some(floor) if floor < state.time => {
                steps
                    .add(0, "raises the floor for retention", |state| state.floor = Some(floor + 1))
            }
            _ => {}
        }
        steps.add(0, "publishes the floor", |state| state.published_floor = state.floor);
        let floor = if self.has_defect(Defect::DropEntryBeforeFloor) {
            state.floor
        } else {
            state.published_floor
        };
        steps.add(0, "compacts", |state| {
            let is_due =
                |entry: &mut Entry| entry.log_time.is_none() && Some(entry.visible_time) < floor;
            if state.entry.take_if(is_due).is_some() {
                state.raise_floor_batch();
            }
        });
    }

    /// To bound the states, the phases exclude clients' writes, and beside those a whole migration is one step.
    fn add_migration_steps(&self, steps: &mut Steps<'_, State>) {
        use MigrationPhase::*;
        let (phase, has_floor) = (steps.state.migration_phase, steps.state.migration_floor > 0);
        if phase == Idle && !has_floor {
            steps.add(ENVIRONMENT, "a migration misses a delete", |state| {
                state.apply_hidden_delete();
                self.close_migration(state);
            });
            if steps.state.write_count == 0 {
                steps.add(0, "lists a migration", |state| state.migration_phase = Listed);
            }
        }
        if phase == Listed {
            steps.add(0, "publishes the migration", |state| state.migration_phase = Published);
        }
        if phase == Published
            || phase == Listed && self.has_defect(Defect::MigrationRowBeforePublishedMark)
            || has_floor && self.has_defect(Defect::MigrationRowAfterAbort)
        {
            steps.add(ENVIRONMENT, "the migration applies a row that hides a delete", |state| {
                state.apply_hidden_delete();
                state.migration_phase = if phase == Published { RowApplied } else { phase };
            });
        }
        if phase == Published || phase == RowApplied && self.has_defect(Defect::AbortKeepsFloor) {
            steps.add(ENVIRONMENT, "the migration ends without a floor", |state| {
                state.migration_phase = Idle
            });
        }
        if phase != Idle {
            steps.add(ENVIRONMENT, "the migration is aborted", |state| self.close_migration(state));
        }
    }

    fn close_migration(&self, state: &mut State) {
        (state.migration_floor, state.migration_phase) = (state.time + 1, MigrationPhase::Idle);
        if !self.has_defect(Defect::MigrationKeepsFloorBatch) {
            state.raise_floor_batch();
        }
    }

    fn take_over(&self, state: &mut State) {
        state.queue.clear();
        state.floor = state.published_floor;
        if state.migration_phase == MigrationPhase::Listed {
            state.migration_phase = MigrationPhase::Idle;
        }
        if let Some(Entry { visible_time, log_time: Some(log_time) }) = &mut state.entry {
            *visible_time = if self.has_defect(Defect::ReplayKeepsEvaluationTime) {
                *log_time
            } else {
                state.time
            };
        }
    }
}

impl Protocol for Ledger {
    type State = State;

    fn create_initial_state(&self) -> State {
        State { is_present: true, ..State::default() }
    }

    fn add_steps(&self, steps: &mut Steps<'_, State>) {
        let state = steps.state;
        if state.write_count < MAX_WRITE_COUNT && state.queue.len() < 2 {
            self.add_write_steps(steps);
        }
        if !state.queue.is_empty() {
            steps.add(0, "publishes a batch", |state| self.publish_operation(state));
        }
        if state.queue.is_empty() {
            self.add_migration_steps(steps);
        }
        self.add_source_steps(steps);
        self.add_floor_steps(steps);
        steps.add(0, "flushes", |state| {
            state.entry.iter_mut().for_each(|entry| entry.log_time = None)
        });
        steps.add(ENVIRONMENT, "time passes", |state| state.time = LAST_TIME.min(state.time + 1));
        steps.add(ENVIRONMENT, "a successor takes over", |state| self.take_over(state));
        steps.add(ENVIRONMENT, "repair drops the damaged entry", |state| {
            state.entry = None;
            state.published_floor.take_if(|_| !self.has_defect(Defect::RepairKeepsFloor));
            self.take_over(state);
        });
    }

    fn find_violation(&self, state: &State) -> Option<&'static str> {
        find_first_violation([(state.has_restored_deleted_row, "an import restored a deleted row")])
    }

    fn is_goal(&self, state: &State) -> bool {
        state.has_import_after_delete && state.entry.is_some()
    }
}
