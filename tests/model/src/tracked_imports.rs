//! An import without an ingest, beside a client's write of its key, takeovers and a lost entry (L9).
//! The manifest is an atomic register here.

use crate::checker::{ENVIRONMENT, Protocol, Steps, find_first_violation};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Defect {
    NoEntryForEarlyWrite,
    ListBeforeQueuedWrites,
    ListAfterTakeover,
    StopBeforePublishedEnd,
    SuccessorAddsNoEntries,
    IgnoreQueuedEntry,
    IgnoreUnlistedImport,
    IgnoreLostEntry,
}

pub const DEFECTS: &[Defect] = {
    use Defect::*;
    &[
        NoEntryForEarlyWrite,
        ListBeforeQueuedWrites,
        ListAfterTakeover,
        StopBeforePublishedEnd,
        SuccessorAddsNoEntries,
        IgnoreQueuedEntry,
        IgnoreUnlistedImport,
        IgnoreLostEntry,
    ]
};

#[derive(Clone, Copy)]
pub struct TrackedImports(pub Option<Defect>);

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Operation {
    Set { has_entry: bool },
    Entry,
    Import,
}

/// The progress of TRACK.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Phase {
    #[default]
    Started,
    Added,
    Listed,
    Acknowledged,
}

/// The import has started in the initial state.
#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct State {
    phase: Phase,
    queue: Vec<Operation>,
    is_listed: bool,
    is_published: bool,
    is_tracking: bool,
    has_takeover: bool,
    is_written: bool,
    is_recent_write: bool,
    has_entry: bool,
    is_entry_lost: bool,
    has_imported: bool,
    has_replaced_write: bool,
}

impl TrackedImports {
    fn has_defect(&self, defect: Defect) -> bool {
        self.0 == Some(defect)
    }

    fn take_over(&self, state: &mut State) {
        state.queue.clear();
        state.is_listed = state.is_published;
        state.is_tracking = state.is_published && !self.has_defect(Defect::SuccessorAddsNoEntries);
        (state.has_takeover, state.is_recent_write) = (true, false);
        if state.phase != Phase::Acknowledged {
            state.phase = Phase::Started;
        }
    }

    fn add_importer_steps(&self, steps: &mut Steps<'_, State>) {
        let state = steps.state;
        let has_queued_entry = (state.queue.iter()).any(|operation| {
            matches!(operation, Operation::Set { has_entry: true } | Operation::Entry)
        });
        match state.phase {
            Phase::Started if !state.has_takeover || self.has_defect(Defect::ListAfterTakeover) => {
                steps.add(0, "adds the import", |state| {
                    (state.is_listed, state.is_tracking, state.phase) = (true, true, Phase::Added)
                })
            }
            Phase::Added
                if state.queue.is_empty() || self.has_defect(Defect::ListBeforeQueuedWrites) =>
            {
                steps.add(0, "lists the recent writes", |state| {
                    if state.is_recent_write && !self.has_defect(Defect::NoEntryForEarlyWrite) {
                        state.queue.push(Operation::Entry);
                    }
                    state.phase = Phase::Listed;
                })
            }
            Phase::Listed if !has_queued_entry && state.is_published => {
                steps.add(0, "acknowledges TRACK", |state| state.phase = Phase::Acknowledged)
            }
            Phase::Acknowledged
                if state.queue.len() < 2
                    && (state.is_listed || self.has_defect(Defect::IgnoreUnlistedImport))
                    && (!state.is_entry_lost || self.has_defect(Defect::IgnoreLostEntry))
                    && (!has_queued_entry || self.has_defect(Defect::IgnoreQueuedEntry))
                    && !state.has_entry =>
            {
                steps.add(0, "evaluates IMPORT", |state| state.queue.push(Operation::Import))
            }
            _ => {}
        }
    }
}

impl Protocol for TrackedImports {
    type State = State;

    fn create_initial_state(&self) -> State {
        State::default()
    }

    fn add_steps(&self, steps: &mut Steps<'_, State>) {
        let state = steps.state;
        self.add_importer_steps(steps);
        if state.queue.len() < 2 {
            steps.add(0, "evaluates SET", |state| {
                state.queue.push(Operation::Set { has_entry: state.is_tracking })
            });
        }
        if !state.queue.is_empty() {
            steps.add(0, "publishes a batch", |state| match state.queue.remove(0) {
                Operation::Set { has_entry } => {
                    (state.is_written, state.is_recent_write) = (true, true);
                    state.has_entry |= has_entry;
                }
                Operation::Entry => state.has_entry = true,
                Operation::Import => {
                    state.has_imported = true;
                    state.has_replaced_write |= state.is_written;
                }
            });
        }
        steps.add(0, "removes the expired import, or prepares a swap", |state| {
            state.is_listed &= state.phase != Phase::Acknowledged;
            state.is_tracking = state.is_listed
                || state.is_published && !self.has_defect(Defect::StopBeforePublishedEnd);
        });
        steps.add(0, "publishes the imports", |state| state.is_published = state.is_listed);
        steps.add(ENVIRONMENT, "a successor takes over", |state| self.take_over(state));
        steps.add(ENVIRONMENT, "an earlier release takes over", |state| {
            state.is_published = false;
            self.take_over(state);
        });
        steps.add(ENVIRONMENT, "retention or repair drops the entry", |state| {
            state.is_entry_lost |= std::mem::take(&mut state.has_entry)
        });
    }

    fn find_violation(&self, state: &State) -> Option<&'static str> {
        find_first_violation([(state.has_replaced_write, "an import replaced a later write")])
    }

    fn is_goal(&self, state: &State) -> bool {
        state.has_imported && state.has_takeover
    }
}
