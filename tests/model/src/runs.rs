//! One key in sorted runs, with compaction, collection, rot and a reader (R3, G1, G2).
//!
//! A run is two objects: its run index, then its segment.

use crate::checker::{ENVIRONMENT, Protocol, Steps};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Defect {
    MergeDistantRuns,
    DropAnyTombstone,
    NoPin,
    PinOnlyRunIndexes,
    SkipUnreadableRun,
    NoConfirmationAfterMissing,
}

#[derive(Clone, Copy)]
pub struct Runs(pub Option<Defect>);

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Run {
    id: u8,
    /// The key's record, if the run has one: a value, or `None` for a tombstone.
    record: Option<Option<u8>>,
}

impl Run {
    fn get_objects(self) -> [u32; 2] {
        [1 << (2 * self.id), 2 << (2 * self.id)]
    }
}

#[derive(Clone, Debug, Hash, PartialEq)]
struct Reader {
    /// The runs that it has yet to search, newest first.
    runs: Vec<Run>,
    has_run_index: bool,
    expected: Option<u8>,
    /// A successor has taken over, and knows nothing of this reader.
    is_on_former_owner: bool,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct State {
    /// Newest first.
    runs: Vec<Run>,
    next_id: u8,
    flush_count: u8,
    value: Option<u8>,
    deleted_objects: u32,
    corrupt_objects: u32,
    reader: Option<Reader>,
    has_finished_read: bool,
    violation: Option<&'static str>,
}

impl State {
    fn insert_run(&mut self, index: usize, record: Option<Option<u8>>) {
        self.runs.insert(index, Run { id: self.next_id, record });
        self.next_id += 1;
    }
}

impl Runs {
    fn has_defect(&self, defect: Defect) -> bool {
        self.0 == Some(defect)
    }

    fn read_next_object(&self, state: &mut State, mut reader: Reader) {
        let result = match reader.runs.first().copied() {
            None => Some(None),
            Some(run) => {
                let object = run.get_objects()[usize::from(reader.has_run_index)];
                let is_unreadable = (state.deleted_objects | state.corrupt_objects) & object != 0;
                if is_unreadable && !self.has_defect(Defect::SkipUnreadableRun) {
                    let is_redirected = reader.is_on_former_owner
                        && !self.has_defect(Defect::NoConfirmationAfterMissing);
                    if state.corrupt_objects & object == 0 && !is_redirected {
                        state.violation = Some("a reader reports a collected object as missing");
                    }
                    (state.reader, state.has_finished_read) = (None, true);
                    return;
                }
                let record = run.record.filter(|_| reader.has_run_index && !is_unreadable);
                reader.has_run_index = !reader.has_run_index && !is_unreadable;
                if !reader.has_run_index {
                    reader.runs.remove(0);
                }
                record
            }
        };
        if result.is_some_and(|value| value != reader.expected) {
            state.violation = Some("a read returned an older value");
        }
        (state.reader, state.has_finished_read) =
            (result.is_none().then_some(reader), result.is_some());
    }

    fn add_compaction_steps(&self, steps: &mut Steps<'_, State>) {
        let state = steps.state;
        let is_readable = |index: usize| {
            state.runs[index].get_objects().iter().all(|object| state.corrupt_objects & object == 0)
        };
        for older in 1..state.runs.len() {
            let first_newer = if self.has_defect(Defect::MergeDistantRuns) { 0 } else { older - 1 };
            for newer in
                (first_newer..older).filter(|newer| is_readable(*newer) && is_readable(older))
            {
                steps.add(0, "merges two runs", |state| {
                    let is_oldest =
                        older + 1 == state.runs.len() || self.has_defect(Defect::DropAnyTombstone);
                    let older_record = state.runs.remove(older).record;
                    let record = state.runs.remove(newer).record.or(older_record);
                    state.insert_run(
                        older - 1,
                        record.filter(|value| value.is_some() || !is_oldest),
                    );
                });
            }
        }
        let mut protected: u32 = state.runs.iter().flat_map(|run| run.get_objects()).sum();
        if let Some(reader) = state
            .reader
            .as_ref()
            .filter(|reader| !reader.is_on_former_owner && !self.has_defect(Defect::NoPin))
        {
            let pinned_count = if self.has_defect(Defect::PinOnlyRunIndexes) { 1 } else { 2 };
            protected |= reader
                .runs
                .iter()
                .flat_map(|run| run.get_objects().into_iter().take(pinned_count))
                .sum::<u32>();
        }
        steps.add(0, "deletes garbage", |state| {
            state.deleted_objects |= ((1 << (2 * state.next_id)) - 1) & !protected
        });
    }
}

impl Protocol for Runs {
    type State = State;

    fn create_initial_state(&self) -> State {
        State::default()
    }

    fn add_steps(&self, steps: &mut Steps<'_, State>) {
        let state = steps.state;
        if state.has_finished_read {
            return;
        }
        for record in [Some(Some(state.flush_count)), Some(None), None]
            .into_iter()
            .filter(|_| state.flush_count < 4)
        {
            steps.add(0, "flushes a value, a tombstone or other keys", |state| {
                state.flush_count += 1;
                state.value = record.unwrap_or(state.value);
                state.insert_run(0, record);
            });
        }
        self.add_compaction_steps(steps);
        for object in state
            .runs
            .iter()
            .flat_map(|run| run.get_objects())
            .filter(|_| state.corrupt_objects == 0)
        {
            steps.add(ENVIRONMENT, "an object rots", |state| state.corrupt_objects = object);
        }
        match &state.reader {
            None => steps.add(1, "starts a read", |state| {
                state.reader = Some(Reader {
                    runs: state.runs.clone(),
                    has_run_index: false,
                    expected: state.value,
                    is_on_former_owner: false,
                });
            }),
            Some(reader) => {
                steps.add(1, "reads an object", |state| {
                    self.read_next_object(state, reader.clone())
                });
                steps.add(ENVIRONMENT, "a successor takes over", |state| {
                    state.reader = Some(Reader { is_on_former_owner: true, ..reader.clone() })
                });
            }
        }
    }

    fn find_violation(&self, state: &State) -> Option<&'static str> {
        state.violation
    }

    fn is_goal(&self, state: &State) -> bool {
        state.has_finished_read && state.next_id == 7 && state.deleted_objects != 0
    }
}
