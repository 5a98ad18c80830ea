//! A bulk ingest of one key, beside writes, deletes, compactions, a row cache, an erasure and
//! takeovers (I1-I7, L1). The manifest is an atomic register here.

use crate::checker::{ENVIRONMENT, Protocol, Steps, find_first_violation};

const MAX_WRITE_COUNT: u8 = 3;
const OWNER: usize = 0;
const BUILDER: usize = 1;
/// An increment adds 1, so no sequence of writes turns one of these into the other.
const OLD_VALUE: u8 = 10;
const INGESTED_VALUE: u8 = 20;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Defect {
    BeginWithoutFlush,
    NoRecordForAbsentKey,
    SuccessorForgetsBarrier,
    MergeAcrossBarrier,
    DropTombstoneAboveBarrier,
    IgnoreLedger,
    ClearKeepsIngest,
    CollectOpenIngest,
    EraseDuringIngest,
    KeepCachedRow,
    FillDuringCommit,
    AcceptEarlierLoad,
    EvaluateDuringCommit,
    OvertakeQueuedWrite,
    IgnoreEarlyWrites,
    TrustSuccessorsHistory,
}

pub const DEFECTS: &[Defect] = {
    use Defect::*;
    &[
        BeginWithoutFlush,
        NoRecordForAbsentKey,
        SuccessorForgetsBarrier,
        MergeAcrossBarrier,
        DropTombstoneAboveBarrier,
        IgnoreLedger,
        ClearKeepsIngest,
        CollectOpenIngest,
        EraseDuringIngest,
        KeepCachedRow,
        FillDuringCommit,
        AcceptEarlierLoad,
        EvaluateDuringCommit,
        OvertakeQueuedWrite,
        IgnoreEarlyWrites,
        TrustSuccessorsHistory,
    ]
};

#[derive(Clone, Copy)]
pub struct Ingest(pub Option<Defect>);

/// `None` is a tombstone, or an absent key.
type Value = Option<u8>;

/// A batch, the unflushed batches, or a run.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Layer {
    record: Option<Value>,
    has_ledger_entry: bool,
}

impl Layer {
    fn merge_with(self, older: Self) -> Self {
        Self {
            record: self.record.or(older.record),
            has_ledger_entry: self.has_ledger_entry || older.has_ledger_entry,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, PartialOrd)]
enum Stage {
    #[default]
    Idle,
    Flushing,
    Flushed,
    Open,
    FillsSuspended,
    CacheSwept,
    Paused,
    Drained,
    Committed,
    Aborted,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct State {
    stage: Stage,
    writes_all_deletes: bool,
    queued: Option<Layer>,
    write_count: u8,
    unflushed: Layer,
    /// Oldest first.
    runs: Vec<Layer>,
    /// The number of runs below the barrier.
    barrier_index: usize,
    cached_row: Option<Value>,
    /// The result of a read of the runs that has not filled the cache yet.
    loaded_row: Option<Value>,
    uploaded_run: Option<Layer>,
    is_upload_deleted: bool,
    /// The value that the published operations give if each runs at one instant.
    expected_value: Value,
    /// The key was deleted since the source read it, or written since the importer started.
    must_ignore_ingest: bool,
    is_importer_started: bool,
    /// The owner has published a record since the importer started.
    has_early_write: bool,
    has_takeover_since_start: bool,
    is_row_omitted: bool,
    is_deleted_since_source: bool,
    has_stale_increment: bool,
    has_incomplete_erasure: bool,
}

impl State {
    fn is_open(&self) -> bool {
        (Stage::Open..=Stage::Drained).contains(&self.stage)
    }

    fn read_runs(&self) -> Value {
        self.runs.iter().rev().find_map(|run| run.record).flatten()
    }

    fn read_value(&self) -> Value {
        self.unflushed.record.or(self.cached_row).unwrap_or(self.read_runs())
    }

    fn publish_batch(&mut self) {
        let Some(batch) = self.queued.take() else { return };
        if batch.has_ledger_entry {
            (self.expected_value, self.is_deleted_since_source) = (None, true);
        } else {
            self.expected_value = Some(self.expected_value.unwrap_or(0) + 1);
            self.has_stale_increment |= batch.record != Some(self.expected_value);
        }
        self.must_ignore_ingest |= self.is_importer_started || batch.has_ledger_entry;
        self.has_early_write |=
            self.is_importer_started && self.stage < Stage::Open && batch.record.is_some();
        self.unflushed = batch.merge_with(self.unflushed);
    }

    fn flush_rows(&mut self) {
        if self.unflushed != Layer::default() {
            (self.cached_row, self.loaded_row) = (self.unflushed.record.or(self.cached_row), None);
            self.runs.push(std::mem::take(&mut self.unflushed));
        }
    }
}

impl Ingest {
    fn has_defect(&self, defect: Defect) -> bool {
        self.0 == Some(defect)
    }

    fn add_write_steps(&self, steps: &mut Steps<'_, State>) {
        let state = steps.state;
        let is_paused = matches!(state.stage, Stage::Paused | Stage::Drained)
            && !self.has_defect(Defect::EvaluateDuringCommit);
        if state.queued.is_some() || state.write_count == MAX_WRITE_COUNT || is_paused {
            return;
        }
        let value = state.read_value();
        let has_tombstone = value.is_some()
            || (state.writes_all_deletes && !self.has_defect(Defect::NoRecordForAbsentKey));
        for (description, record, has_ledger_entry) in [
            ("evaluates INCR", Some(Some(value.unwrap_or(0) + 1)), false),
            ("evaluates DEL", has_tombstone.then_some(None), true),
        ] {
            steps.add(OWNER, description, |state| {
                state.queued = Some(Layer { record, has_ledger_entry });
                state.write_count += 1;
            });
        }
        if state.is_open() {
            steps.add(OWNER, "publishes FLUSHALL", |state| {
                state
                    .runs
                    .iter_mut()
                    .chain([&mut state.unflushed])
                    .for_each(|run| run.record = None);
                (state.cached_row, state.loaded_row, state.expected_value) = (None, None, None);
                state.must_ignore_ingest = true;
                if !self.has_defect(Defect::ClearKeepsIngest) {
                    state.stage = Stage::Aborted;
                }
            });
        }
    }

    fn add_merge_steps(&self, steps: &mut Steps<'_, State>) {
        let state = steps.state;
        for newer_index in 1..state.runs.len() {
            if state.is_open()
                && newer_index == state.barrier_index
                && !self.has_defect(Defect::MergeAcrossBarrier)
            {
                continue;
            }
            steps.add(OWNER, "merges two runs", |state| {
                let mut run =
                    state.runs.remove(newer_index).merge_with(state.runs[newer_index - 1]);
                let keeps_tombstones = newer_index > 1
                    || (state.is_open()
                        && state.barrier_index == 0
                        && !self.has_defect(Defect::DropTombstoneAboveBarrier));
                run.record.take_if(|value| value.is_none() && !keeps_tombstones);
                state.runs[newer_index - 1] = run;
                state.barrier_index -= usize::from(newer_index < state.barrier_index);
            });
        }
    }

    fn add_cache_steps(&self, steps: &mut Steps<'_, State>) {
        steps.add(OWNER, "loads the row", |state| state.loaded_row = Some(state.read_runs()));
        steps.add(OWNER, "evicts the row", |state| state.cached_row = None);
        let is_suspended = (Stage::FillsSuspended..=Stage::Drained).contains(&steps.state.stage);
        if !is_suspended || self.has_defect(Defect::FillDuringCommit) {
            steps.add(OWNER, "caches the row", |state| {
                state.cached_row = state.cached_row.or(state.loaded_row.take())
            });
        }
    }

    fn advance_stage(&self, state: &mut State) {
        state.stage = match state.stage {
            Stage::Idle if !state.is_importer_started => {
                state.is_importer_started = true;
                Stage::Idle
            }
            Stage::Idle => {
                state.writes_all_deletes = true;
                Stage::Flushing
            }
            Stage::Flushing
                if (state.queued, state.unflushed) == Default::default()
                    || self.has_defect(Defect::BeginWithoutFlush) =>
            {
                Stage::Flushed
            }
            Stage::Flushed
                if state.has_takeover_since_start
                    && !self.has_defect(Defect::TrustSuccessorsHistory) =>
            {
                Stage::Aborted
            }
            Stage::Flushed => {
                state.barrier_index = state.runs.len();
                state.is_row_omitted = std::mem::take(&mut state.has_early_write)
                    && !self.has_defect(Defect::IgnoreEarlyWrites);
                Stage::Open
            }
            Stage::Open if state.uploaded_run.is_some() && !state.is_upload_deleted => {
                Stage::FillsSuspended
            }
            Stage::FillsSuspended => {
                state.cached_row.take_if(|_| !self.has_defect(Defect::KeepCachedRow));
                Stage::CacheSwept
            }
            Stage::CacheSwept => Stage::Paused,
            Stage::Paused
                if state.queued.is_none() || self.has_defect(Defect::OvertakeQueuedWrite) =>
            {
                Stage::Drained
            }
            Stage::Drained => {
                state.runs.insert(
                    state.barrier_index,
                    state.uploaded_run.take().expect("it is verified"),
                );
                state.loaded_row.take_if(|_| !self.has_defect(Defect::AcceptEarlierLoad));
                if !state.must_ignore_ingest {
                    state.expected_value = Some(INGESTED_VALUE);
                }
                Stage::Committed
            }
            stage => stage,
        };
    }

    fn add_object_steps(&self, steps: &mut Steps<'_, State>) {
        let state = steps.state;
        if state.stage == Stage::Open && state.uploaded_run.is_none() {
            steps.add(BUILDER, "filters and uploads the row", |state| {
                let is_dropped =
                    state.runs[..state.barrier_index].iter().any(|run| run.has_ledger_entry)
                        && !self.has_defect(Defect::IgnoreLedger);
                state.uploaded_run = Some(Layer {
                    record: (!is_dropped && !state.is_row_omitted).then_some(Some(INGESTED_VALUE)),
                    has_ledger_entry: false,
                });
            });
        }
        if state.uploaded_run.is_some()
            && (!state.is_open() || self.has_defect(Defect::CollectOpenIngest))
        {
            steps.add(OWNER, "deletes orphans", |state| state.is_upload_deleted = true);
        }
        if state.is_deleted_since_source
            && (!state.is_open() || self.has_defect(Defect::EraseDuringIngest))
        {
            steps.add(OWNER, "deletes orphans and completes an erasure", |state| {
                let has_row = state.uploaded_run.is_some_and(|run| run.record.is_some());
                state.has_incomplete_erasure |= has_row && state.is_open();
            });
        }
    }

    fn take_over(&self, state: &mut State) {
        (state.queued, state.cached_row, state.loaded_row) = (None, None, None);
        state.writes_all_deletes =
            state.is_open() && !self.has_defect(Defect::SuccessorForgetsBarrier);
        if state.is_open() {
            state.stage = Stage::Open;
        } else if state.stage < Stage::Open {
            (state.stage, state.has_early_write) = (Stage::Idle, false);
            state.has_takeover_since_start = state.is_importer_started;
        }
    }
}

impl Protocol for Ingest {
    type State = State;

    fn create_initial_state(&self) -> State {
        State::default()
    }

    fn add_steps(&self, steps: &mut Steps<'_, State>) {
        if *steps.state == State::default() {
            steps.add(ENVIRONMENT, "the key exists at the start", |state| {
                state.expected_value = Some(OLD_VALUE);
                state.runs.push(Layer { record: Some(Some(OLD_VALUE)), has_ledger_entry: false });
            });
        }
        self.add_write_steps(steps);
        self.add_merge_steps(steps);
        self.add_cache_steps(steps);
        self.add_object_steps(steps);
        steps.add(OWNER, "publishes a batch", State::publish_batch);
        steps.add(OWNER, "flushes", State::flush_rows);
        steps.add(OWNER, "takes the next step of the ingest", |state| self.advance_stage(state));
        if steps.state.is_open() {
            steps.add(OWNER, "aborts the ingest", |state| state.stage = Stage::Aborted);
        }
        steps.add(ENVIRONMENT, "a successor takes over", |state| self.take_over(state));
    }

    fn find_violation(&self, state: &State) -> Option<&'static str> {
        find_first_violation([
            (state.has_stale_increment, "an increment read a replaced row"),
            (
                state.read_value() != state.expected_value,
                "a read returns a replaced or deleted row",
            ),
            (
                state.stage == Stage::Committed && state.is_upload_deleted,
                "a run names a deleted object",
            ),
            (state.has_incomplete_erasure, "an erasure completed while an object holds the row"),
        ])
    }

    fn is_goal(&self, state: &State) -> bool {
        state.read_value() == Some(INGESTED_VALUE + 1)
    }
}
