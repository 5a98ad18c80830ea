//! Whether a write passes the block of one key, across takeovers, an upgrade, lost copies and the
//! memory limit of the block filter (B1, B3, B4).

use crate::checker::{ENVIRONMENT, Protocol, Steps, find_first_violation};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Defect {
    TrustUnloadedFilter,
    LoadBeforeScan,
    ScanWithoutFlush,
    ScanReplacesCopy,
    NoLogReplay,
    LoadEndsBlock,
    ReloadWithoutFlush,
    RepairKeepsScanPosition,
}

pub const DEFECTS: &[Defect] = {
    use Defect::*;
    &[
        TrustUnloadedFilter,
        LoadBeforeScan,
        ScanWithoutFlush,
        ScanReplacesCopy,
        NoLogReplay,
        LoadEndsBlock,
        ReloadWithoutFlush,
        RepairKeepsScanPosition,
    ]
};

#[derive(Clone, Copy)]
pub struct EraseBlocks(pub Option<Defect>);

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Entry {
    Blocked,
    Unblocked,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Records {
    entry: Option<Entry>,
    command_copy: Option<Entry>,
    scan_copy: Option<Entry>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Load {
    #[default]
    Due,
    /// It has read this copy from the runs.
    Running(Option<Entry>),
    Complete,
    /// The key's shard is discarded, and records nothing.
    Discarded,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct State {
    runs: Records,
    logs: Records,
    is_upgraded: bool,
    is_indexed: bool,
    /// What a running scan has read.
    scan: Option<Option<Entry>>,
    filter: Option<Entry>,
    load: Load,
}

impl State {
    fn get_entry(&self) -> Option<Entry> {
        self.logs.entry.or(self.runs.entry)
    }

    fn write_entry(&mut self, entry: Entry) {
        self.logs.entry = Some(entry);
        if self.is_upgraded {
            self.logs.command_copy = Some(entry);
            self.filter = Some(entry).filter(|_| self.load != Load::Discarded);
        }
    }

    fn flush_logs(&mut self) {
        let (logs, runs) = (std::mem::take(&mut self.logs), self.runs);
        self.runs = Records {
            entry: logs.entry.or(runs.entry),
            command_copy: logs.command_copy.or(runs.command_copy),
            scan_copy: logs.scan_copy.or(runs.scan_copy),
        };
    }

    fn start_load(&mut self) {
        self.load = Load::Running(self.runs.command_copy.or(self.runs.scan_copy));
    }
}

impl EraseBlocks {
    fn has_defect(&self, defect: Defect) -> bool {
        self.0 == Some(defect)
    }

    fn is_key_excluded(&self, state: &State) -> bool {
        (state.load == Load::Complete || self.has_defect(Defect::TrustUnloadedFilter))
            && state.filter != Some(Entry::Blocked)
    }

    fn add_background_steps(&self, steps: &mut Steps<'_, State>) {
        let is_indexed = steps.state.is_indexed;
        match steps.state.scan {
            None if is_indexed => {}
            None => steps.add(0, "scans the ledger", |state| {
                if !self.has_defect(Defect::ScanWithoutFlush) {
                    state.flush_logs();
                }
                state.scan = Some(state.runs.entry);
            }),
            Some(entry) => steps.add(0, "writes the copy that its scan found", |state| {
                match self.has_defect(Defect::ScanReplacesCopy) {
                    true => state.logs.command_copy = entry.or(state.logs.command_copy),
                    false => state.logs.scan_copy = entry.filter(|entry| *entry == Entry::Blocked),
                }
                (state.scan, state.is_indexed) = (None, true);
            }),
        }
        match steps.state.load {
            Load::Due if !is_indexed && !self.has_defect(Defect::LoadBeforeScan) => {}
            Load::Due => steps.add(0, "reads the erase index", |state| {
                if !self.has_defect(Defect::ReloadWithoutFlush) {
                    state.flush_logs();
                }
                state.start_load();
            }),
            Load::Running(copy) => steps.add(0, "completes the filter", |state| {
                state.filter = match self.has_defect(Defect::LoadEndsBlock) {
                    true => copy.or(state.filter),
                    false => state.filter.or(copy),
                };
                state.load = Load::Complete;
            }),
            Load::Complete => steps.add(0, "reaches the memory limit", |state| {
                (state.filter, state.load) = (None, Load::Discarded);
            }),
            Load::Discarded => steps.add(0, "has memory again", |state| state.load = Load::Due),
        }
    }

    fn take_over(&self, state: &mut State) {
        let logged_copy = state.logs.command_copy.or(state.logs.scan_copy);
        state.filter = logged_copy.filter(|_| !self.has_defect(Defect::NoLogReplay));
        (state.scan, state.load) = (None, Load::Due);
        if state.is_indexed {
            state.start_load();
        }
    }
}

impl Protocol for EraseBlocks {
    type State = State;

    fn create_initial_state(&self) -> State {
        State::default()
    }

    fn add_steps(&self, steps: &mut Steps<'_, State>) {
        steps.add(0, "runs ERASE", |state| state.write_entry(Entry::Blocked));
        steps.add(0, "flushes", State::flush_logs);
        steps.add(ENVIRONMENT, "the cluster is upgraded", |state| state.is_upgraded = true);
        steps.add(ENVIRONMENT, "a successor takes over", |state| self.take_over(state));
        steps.add(ENVIRONMENT, "a repair drops the copies in the runs", |state| {
            (state.runs.command_copy, state.runs.scan_copy) = (None, None);
            state.is_indexed &= self.has_defect(Defect::RepairKeepsScanPosition);
            self.take_over(state);
        });
        if steps.state.is_upgraded {
            self.add_background_steps(steps);
            if steps.state.get_entry() == Some(Entry::Blocked) {
                steps.add(0, "runs UNBLOCK", |state| state.write_entry(Entry::Unblocked));
            }
        }
    }

    fn find_violation(&self, state: &State) -> Option<&'static str> {
        let is_blocked = state.is_upgraded && state.get_entry() == Some(Entry::Blocked);
        find_first_violation([(
            is_blocked && self.is_key_excluded(state),
            "a write of a blocked key skips the ledger",
        )])
    }

    fn is_goal(&self, state: &State) -> bool {
        state.runs.scan_copy == Some(Entry::Blocked) && self.is_key_excluded(state)
    }
}
