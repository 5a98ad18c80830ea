//! The import of a key's own export, beside trims, deletes and a shorter TTL of that key (L11).
//!
//! The exported row has both members and no TTL. No client adds a member again, because the rule takes
//! that for an overwrite.

use crate::checker::{ENVIRONMENT, Protocol, Steps, find_first_violation};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Defect {
    RestoreAbsentKey,
    IgnoreMissingMember,
    IgnoreEarlierExpiry,
    IgnoreQueuedWrites,
    BuilderIgnoresRecord,
    IngestAboveLaterWrites,
}

pub const DEFECTS: &[Defect] = {
    use Defect::*;
    &[
        RestoreAbsentKey,
        IgnoreMissingMember,
        IgnoreEarlierExpiry,
        IgnoreQueuedWrites,
        BuilderIgnoresRecord,
        IngestAboveLaterWrites,
    ]
};

#[derive(Clone, Copy)]
pub struct EndedData(pub Option<Defect>);

/// A set of the two members.
type Members = u8;
const ALL_MEMBERS: Members = 0b11;
const MAX_QUEUE_LENGTH: usize = 2;

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Record {
    members: Members,
    has_ttl: bool,
    is_imported: bool,
}

/// The state of the key after a batch.
#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Version {
    record: Record,
    /// The members that have a ledger entry.
    deleted: Members,
    /// What the record would be without the import.
    expected: Record,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Phase {
    Exported,
    IngestBegun { barrier: Version },
    IngestBuilt { row: Option<Record> },
    Finished,
}

#[derive(Clone, Debug, Hash, PartialEq)]
pub struct State {
    published: Version,
    queue: Vec<Version>,
    has_ttl_elapsed: bool,
    is_written_since_barrier: bool,
    phase: Phase,
}

impl State {
    fn get_latest_version(&self) -> Version {
        self.queue.last().copied().unwrap_or(self.published)
    }

    fn get_live_members(&self, record: Record) -> Members {
        if record.has_ttl && self.has_ttl_elapsed { 0 } else { record.members }
    }

    fn queue_write(&mut self, deleted: Members, change: impl Fn(&mut Record)) {
        let mut version = self.get_latest_version();
        change(&mut version.record);
        change(&mut version.expected);
        version.deleted |= deleted;
        self.is_written_since_barrier = true;
        self.queue.push(version);
    }
}

impl EndedData {
    fn has_defect(&self, defect: Defect) -> bool {
        self.0 == Some(defect)
    }

    /// Returns the exported row without the members that the ledger drops (L4).
    fn filter_row(version: Version) -> Record {
        Record { members: ALL_MEMBERS & !version.deleted, has_ttl: false, is_imported: true }
    }

    /// Returns the row that the import writes over `version`, if any.
    fn decide_row(&self, state: &State, version: Version) -> Option<Record> {
        let (row, members) = (Self::filter_row(version), state.get_live_members(version.record));
        let has_ended_data = match members {
            0 => !self.has_defect(Defect::RestoreAbsentKey),
            _ => {
                (row.members & !members != 0 && !self.has_defect(Defect::IgnoreMissingMember))
                    || (version.record.has_ttl && !self.has_defect(Defect::IgnoreEarlierExpiry))
            }
        };
        (!has_ended_data).then_some(row)
    }

    fn add_importer_steps(&self, steps: &mut Steps<'_, State>) {
        let state = steps.state;
        match state.phase {
            Phase::Exported => {
                steps.add(0, "evaluates IMPORT", |state| {
                    let latest = state.get_latest_version();
                    let compared = match self.has_defect(Defect::IgnoreQueuedWrites) {
                        true => Version { record: state.published.record, ..latest },
                        false => latest,
                    };
                    let row = self.decide_row(state, compared);
                    state.queue.extend(row.map(|record| Version { record, ..latest }));
                    state.phase = Phase::Finished;
                });
                steps.add(0, "begins an ingest", |state| {
                    state.phase = Phase::IngestBegun { barrier: state.published };
                    state.is_written_since_barrier = !state.queue.is_empty();
                });
            }
            Phase::IngestBegun { barrier } => steps.add(0, "builds the run", |state| {
                let row = match self.has_defect(Defect::BuilderIgnoresRecord) {
                    true => Some(Self::filter_row(barrier)),
                    false => self.decide_row(state, barrier),
                };
                state.phase = Phase::IngestBuilt { row };
            }),
            Phase::IngestBuilt { row } if state.queue.is_empty() => {
                steps.add(0, "commits the ingest", |state| {
                    let is_hidden = state.is_written_since_barrier
                        && !self.has_defect(Defect::IngestAboveLaterWrites);
                    if let Some(row) = row.filter(|_| !is_hidden) {
                        state.published.record = row;
                    }
                    state.phase = Phase::Finished;
                })
            }
            _ => {}
        }
    }
}

impl Protocol for EndedData {
    type State = State;

    fn create_initial_state(&self) -> State {
        let record = Record { members: ALL_MEMBERS, ..Record::default() };
        State {
            published: Version { record, deleted: 0, expected: record },
            queue: Vec::new(),
            has_ttl_elapsed: false,
            is_written_since_barrier: false,
            phase: Phase::Exported,
        }
    }

    fn add_steps(&self, steps: &mut Steps<'_, State>) {
        let state = steps.state;
        self.add_importer_steps(steps);
        if state.queue.len() < MAX_QUEUE_LENGTH {
            let members = state.get_live_members(state.get_latest_version().record);
            for member in [0b01, 0b10] {
                let remove_member = move |record: &mut Record| record.members &= !member;
                // A delete counts also if the member is absent (L1, I1).
                steps.add(1, "deletes a member", |state| state.queue_write(member, remove_member));
                if members & member != 0 {
                    steps.add(1, "trims a member", |state| state.queue_write(0, remove_member));
                }
            }
            if members != 0 && !state.has_ttl_elapsed {
                steps.add(1, "sets a TTL", |state| {
                    state.queue_write(0, |record| record.has_ttl = true)
                });
            }
        }
        if !state.queue.is_empty() {
            steps.add(0, "publishes a batch", |state| state.published = state.queue.remove(0));
        }
        steps.add(ENVIRONMENT, "the TTL elapses", |state| state.has_ttl_elapsed = true);
    }

    fn find_violation(&self, state: &State) -> Option<&'static str> {
        let Version { record, expected, .. } = state.published;
        let returned = state.get_live_members(record) & !state.get_live_members(expected);
        find_first_violation([(returned != 0, "a member that had ended has returned")])
    }

    fn is_goal(&self, state: &State) -> bool {
        let Version { record, deleted, .. } = state.published;
        record.is_imported && record.members != 0 && deleted != 0
    }
}
