//! One key under barriers, merges, drops, erasure and a restore in place (K1 to K8).

use crate::checker::{ENVIRONMENT, Protocol, Steps, find_first_violation};

const MAX_BATCH: u8 = 3;
const MAX_BARRIER_COUNT: usize = 2;
const OWNER: usize = 0;
const TOOL: usize = 1;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Defect {
    MergeCrossesSnapshot,
    MergeUsesCurrentClear,
    IngestJoinsSnapshot,
    IngestKeepsStartTime,
    ErasedTimePassesSnapshot,
    ReaderIgnoresRemovedBarrier,
    RestoreIncludesHeadBatch,
    RestoreAddsAbsentKey,
    RestorePostponesExpiry,
    RestoreIgnoresShorterTtl,
}

pub const DEFECTS: &[Defect] = {
    use Defect::*;
    &[
        MergeCrossesSnapshot,
        MergeUsesCurrentClear,
        IngestJoinsSnapshot,
        IngestKeepsStartTime,
        ErasedTimePassesSnapshot,
        ReaderIgnoresRemovedBarrier,
        RestoreIncludesHeadBatch,
        RestoreAddsAbsentKey,
        RestorePostponesExpiry,
        RestoreIgnoresShorterTtl,
    ]
};

#[derive(Clone, Copy)]
pub struct Snapshots(pub Option<Defect>);

/// A batch number also serves as a time, and as the value that the batch sets.
type Batch = u8;

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Run {
    last_batch: Batch,
    /// `None` is a tombstone.
    value: Option<Batch>,
    has_ttl: bool,
    is_ingested: bool,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Barrier {
    batch: Batch,
    start_batch: Batch,
    cleared_batch: Batch,
    excludes_ingest: bool,
    /// The stored value at its creation. Only the invariants read it.
    expected: Option<Batch>,
}

impl Barrier {
    fn includes_run(&self, run: &Run) -> bool {
        run.last_batch <= self.batch && !(run.is_ingested && self.excludes_ingest)
    }
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Restore {
    #[default]
    Idle,
    Open(Barrier),
    Built(Run),
    Ended,
    Committed,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct State {
    /// Oldest first, as are `barriers`.
    runs: Vec<Run>,
    barriers: Vec<Barrier>,
    last_batch: Batch,
    cleared_batch: Batch,
    /// The last DEL or drop, from the ledger.
    deleted_batch: Batch,
    ingest_batch: Option<Batch>,
    restore: Restore,
    has_ttl_elapsed: bool,
    /// The key has expired, and was not written since.
    is_expired: bool,
    expired_value: Option<Batch>,
    /// The last EXPIRE, from the ledger.
    shortened_batch: Batch,
    violation: Option<&'static str>,
}

impl State {
    fn find_newest_run(&self, cleared_batch: Batch, is_included: impl Fn(&Run) -> bool) -> Run {
        let run = self.runs.iter().copied().rfind(is_included);
        run.filter(|run| run.last_batch >= cleared_batch).unwrap_or_default()
    }

    fn read_snapshot(&self, barrier: &Barrier) -> Run {
        self.find_newest_run(barrier.cleared_batch, |run| barrier.includes_run(run))
    }

    fn read_live_run(&self, last_batch: Batch) -> Run {
        let run = self.find_newest_run(self.cleared_batch, |run| run.last_batch <= last_batch);
        if run.has_ttl && self.has_ttl_elapsed { Run::default() } else { run }
    }

    fn write_record(&mut self, value: Option<Batch>, has_ttl: bool) {
        (self.last_batch, self.is_expired) = (self.last_batch + 1, false);
        self.runs.push(Run { last_batch: self.last_batch, value, has_ttl, is_ingested: false });
    }

    fn count_base_runs(&self) -> usize {
        let is_base = |run: &&Run| {
            self.barriers.iter().all(|barrier| barrier.includes_run(run))
                && self.ingest_batch.is_none_or(|batch| run.last_batch <= batch)
        };
        self.runs.iter().take_while(is_base).count()
    }
}

impl Snapshots {
    fn has_defect(&self, defect: Defect) -> bool {
        self.0 == Some(defect)
    }

    fn add_client_steps(&self, steps: &mut Steps<'_, State>) {
        let current = steps.state.read_live_run(Batch::MAX);
        if current.has_ttl {
            steps.add(ENVIRONMENT, "the TTL elapses", |state| {
                (state.has_ttl_elapsed, state.is_expired) = (true, true);
                state.expired_value = current.value;
            });
        }
        if steps.state.last_batch == MAX_BATCH {
            return;
        }
        steps.add(OWNER, "runs SET", |state| state.write_record(Some(state.last_batch + 1), false));
        if current.value.is_some() && !steps.state.has_ttl_elapsed {
            steps.add(OWNER, "runs EXPIRE", |state| {
                state.write_record(current.value, true);
                state.shortened_batch = state.last_batch;
            });
        }
        steps.add(OWNER, "runs DEL", |state| {
            state.write_record(None, false);
            state.deleted_batch = state.last_batch;
        });
        // FLUSHALL is this step and an abort of the ingest.
        steps.add(OWNER, "drops the prefix", |state| {
            state.last_batch += 1;
            (state.cleared_batch, state.deleted_batch) = (state.last_batch, state.last_batch);
        });
    }

    /// Merges the runs from index `oldest` through `newest`.
    fn merge_runs(&self, state: &mut State, oldest: usize, newest: usize) {
        let run = state.runs[newest];
        let barrier = state.barriers.iter().find(|barrier| barrier.includes_run(&run));
        let cleared_batch = (barrier.filter(|_| !self.has_defect(Defect::MergeUsesCurrentClear)))
            .map_or(state.cleared_batch, |barrier| barrier.cleared_batch);
        let keeps_tombstone = oldest > 0 || state.count_base_runs() == 0;
        let is_kept = run.last_batch >= cleared_batch && (run.value.is_some() || keeps_tombstone);
        state.runs.splice(oldest..=newest, is_kept.then_some(run));
    }

    fn add_owner_steps(&self, steps: &mut Steps<'_, State>) {
        let state = steps.state;
        if state.barriers.len() < MAX_BARRIER_COUNT {
            steps.add(OWNER, "takes a snapshot", |state| {
                let State { last_batch: batch, cleared_batch, .. } = *state;
                let expected = state.find_newest_run(cleared_batch, |_| true).value;
                state.barriers.push(Barrier {
                    batch,
                    start_batch: batch,
                    cleared_batch,
                    excludes_ingest: false,
                    expected,
                });
            });
        }
        for index in 0..state.barriers.len() {
            steps.add(OWNER, "removes a snapshot", |state| _ = state.barriers.remove(index));
        }
        for (newest, newer) in state.runs.iter().enumerate() {
            steps.add(OWNER, "rewrites a run", |state| self.merge_runs(state, newest, newest));
            let Some(older) = state.runs[..newest].last() else { continue };
            let separates =
                |barrier: &Barrier| barrier.includes_run(older) != barrier.includes_run(newer);
            if state
                .ingest_batch
                .is_none_or(|batch| !(older.last_batch..newer.last_batch).contains(&batch))
                && (!state.barriers.iter().any(separates)
                    || self.has_defect(Defect::MergeCrossesSnapshot))
            {
                steps.add(OWNER, "merges two runs", |state| {
                    self.merge_runs(state, newest - 1, newest)
                });
            }
        }
        if state.ingest_batch.is_none() {
            steps.add(OWNER, "finishes an erasure cycle", |state| self.run_erasure(state));
        }
    }

    fn run_erasure(&self, state: &mut State) {
        if let Some(newest) = state.count_base_runs().checked_sub(1) {
            self.merge_runs(state, 0, newest);
        }
        let is_erased = self.has_defect(Defect::ErasedTimePassesSnapshot)
            || state.barriers.iter().all(|barrier| state.deleted_batch <= barrier.start_batch);
        if is_erased
            && state
                .runs
                .iter()
                .filter_map(|run| run.value)
                .any(|value| value < state.deleted_batch)
        {
            state.violation = Some("a deleted value is stored after its erasure");
        }
    }

    fn build_run(&self, state: &mut State, barrier: Barrier, last_batch: Batch) {
        let (old, current) = (state.read_snapshot(&barrier), state.read_live_run(last_batch));
        if old.value != barrier.expected {
            state.violation = Some("a reader saw another state than the snapshot's");
        }
        let is_withheld = (state.deleted_batch > barrier.batch
            && !self.has_defect(Defect::RestoreIncludesHeadBatch))
            || (current.value.is_none() && !self.has_defect(Defect::RestoreAddsAbsentKey))
            || (state.shortened_batch > barrier.batch
                && current.value.is_some_and(|value| Some(value) != old.value)
                && !self.has_defect(Defect::RestoreIgnoresShorterTtl));
        let has_ttl =
            old.has_ttl || (current.has_ttl && !self.has_defect(Defect::RestorePostponesExpiry));
        state.restore = match old.value {
            Some(_) if is_withheld => Restore::Ended,
            value => Restore::Built(Run {
                last_batch,
                value,
                has_ttl: has_ttl && value.is_some(),
                is_ingested: true,
            }),
        };
    }

    fn commit_run(&self, state: &mut State, run: Run) {
        let index = state.runs.partition_point(|other| other.last_batch <= run.last_batch);
        state.runs.insert(index, run);
        for barrier in state.barriers.iter_mut().filter(|barrier| barrier.batch >= run.last_batch) {
            barrier.excludes_ingest = !self.has_defect(Defect::IngestJoinsSnapshot);
            if !self.has_defect(Defect::IngestKeepsStartTime) {
                barrier.start_batch = run.last_batch;
            }
        }
        (state.ingest_batch, state.restore) = (None, Restore::Committed);
    }

    fn add_tool_steps(&self, steps: &mut Steps<'_, State>) {
        let state = steps.state;
        steps.add(OWNER, "aborts the ingest", |state| state.ingest_batch = None);
        match (state.restore, state.ingest_batch) {
            (Restore::Idle, _) => state.barriers.iter().for_each(|barrier| {
                steps.add(TOOL, "begins a restore", |state| {
                    (state.restore, state.ingest_batch) =
                        (Restore::Open(*barrier), Some(state.last_batch));
                })
            }),
            (Restore::Open(barrier), Some(batch))
                if state.barriers.contains(&barrier)
                    || self.has_defect(Defect::ReaderIgnoresRemovedBarrier) =>
            {
                steps.add(TOOL, "builds the run", |state| self.build_run(state, barrier, batch));
            }
            (Restore::Built(run), Some(_)) => {
                steps.add(OWNER, "commits the run", |state| self.commit_run(state, run))
            }
            _ => {}
        }
    }
}

impl Protocol for Snapshots {
    type State = State;

    fn create_initial_state(&self) -> State {
        State::default()
    }

    fn add_steps(&self, steps: &mut Steps<'_, State>) {
        self.add_client_steps(steps);
        self.add_owner_steps(steps);
        self.add_tool_steps(steps);
    }

    fn find_violation(&self, state: &State) -> Option<&'static str> {
        let value = state.read_live_run(Batch::MAX).value;
        let has_changed =
            |barrier: &Barrier| state.read_snapshot(barrier).value != barrier.expected;
        state.violation.or(find_first_violation([
            (value.is_some_and(|value| value < state.deleted_batch), "a deleted value returned"),
            (value.is_some() && state.is_expired, "an expired key returned"),
            (value.is_some() && value == state.expired_value, "an expired value returned"),
            (state.barriers.iter().any(has_changed), "a snapshot changed"),
        ]))
    }

    fn is_goal(&self, state: &State) -> bool {
        let run = state.read_live_run(Batch::MAX);
        state.restore == Restore::Committed
            && run.is_ingested
            && (run.value, run.last_batch) == (Some(1), MAX_BATCH)
    }
}
