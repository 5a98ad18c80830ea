//! One hash of two fields, logged whole or as edits, across flushes, merges of logs, expiry, compaction
//! and a takeover that adopts sent logs and cannot read one log.

use crate::checker::{ENVIRONMENT, Protocol, Steps, find_first_violation};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Defect {
    /// The base of an edit may be in a table, where compaction can discard it.
    EditOfFlushedBase,
    /// A flush ends at the published batch, although a sent edit depends on a log before that.
    CutBeforeSentEdit,
    /// A flush writes the newest published version instead of the one at its cut.
    FlushNewerThanCut,
    /// A write that found a field expired logs only its own change.
    EditOfPrunedBase,
    /// The replay applies an edit to the newest readable version.
    IgnoreBaseBatch,
    /// A merged log joins the edits on both sides of a batch that logged the row whole.
    MergeAcrossWholeRow,
}

#[derive(Clone, Copy)]
pub struct Edits(pub Option<Defect>);

const MAX_BATCH_COUNT: usize = 4;

/// Each field holds the batch that set it. Field 0 has a TTL if it was set before the expiry.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Row {
    fields: [Option<usize>; 2],
    has_ttl: bool,
}

impl Row {
    fn remove_expired_field(self) -> Self {
        Self { fields: [self.fields[0].filter(|_| !self.has_ttl), self.fields[1]], has_ttl: false }
    }
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Batch {
    result: Row,
    changed_field: usize,
    /// Final once the batch is sent.
    is_edit: bool,
    /// Its log is merged with that of the next batch.
    is_merged_with_next: bool,
}

/// Batch numbers count from 1.
#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct State {
    batches: Vec<Batch>,
    sent_batch: usize,
    published_batch: usize,
    /// The last batch of the latest flush that has begun.
    cut: usize,
    flushed_batch: usize,
    table: Row,
    is_expired: bool,
    /// The successor's last batch, whether it lacked a log, and its row unless that is an error.
    takeover: Option<(usize, bool, Option<Row>)>,
}

impl State {
    fn get_row(&self, batch: usize) -> Row {
        self.batches[..batch].last().map_or(Row::default(), |batch| batch.result)
    }

    fn get_live_fields(&self, row: Row) -> [Option<usize>; 2] {
        if self.is_expired { row.remove_expired_field().fields } else { row.fields }
    }
}

impl Edits {
    fn replay_logs(
        &self,
        state: &State,
        last_batch: usize,
        unreadable_batch: usize,
    ) -> Option<Row> {
        // `row_batch` is `None` for the version of the table.
        let (mut row, mut row_batch, mut is_known) = (state.table, None, true);
        let mut number = state.flushed_batch;
        for log in state.batches[number..last_batch].chunk_by(|left, _| left.is_merged_with_next) {
            let (base_batch, Batch { result, is_edit, .. }) = (number, log[log.len() - 1]);
            number += log.len();
            let is_edit = log.iter().all(|batch| batch.is_edit)
                || (is_edit && log[0].is_edit && self.0 == Some(Defect::MergeAcrossWholeRow));
            if number == unreadable_batch {
                is_known = false;
            } else if !is_edit {
                (row, row_batch, is_known) = (result, Some(number), true);
            } else if row_batch == Some(base_batch) || self.0 == Some(Defect::IgnoreBaseBatch) {
                for batch in log.iter().filter(|batch| batch.is_edit) {
                    row.fields[batch.changed_field] = batch.result.fields[batch.changed_field];
                }
                row.has_ttl = result.has_ttl;
                (row_batch, is_known) = (Some(number), true);
            } else {
                is_known = false;
            }
        }
        is_known.then_some(row)
    }
}

impl Protocol for Edits {
    type State = State;

    fn create_initial_state(&self) -> State {
        State::default()
    }

    fn add_steps(&self, steps: &mut Steps<'_, State>) {
        let (state, has_defect) = (steps.state, |defect| self.0 == Some(defect));
        if state.takeover.is_some() {
            return;
        }
        for changed_field in (0..2).filter(|_| state.batches.len() < MAX_BATCH_COUNT) {
            steps.add(0, "sets a field", |state| {
                let base = state.get_row(state.batches.len());
                let mut result = if state.is_expired { base.remove_expired_field() } else { base };
                let is_edit = base != Row::default()
                    && (result == base || has_defect(Defect::EditOfPrunedBase));
                result.fields[changed_field] = Some(state.batches.len() + 1);
                result.has_ttl |= changed_field == 0 && !state.is_expired;
                let is_merged_with_next = false;
                state.batches.push(Batch { result, changed_field, is_edit, is_merged_with_next });
            });
        }
        if state.sent_batch < state.batches.len() {
            steps.add(0, "sends a batch", |state| {
                state.batches[state.sent_batch].is_edit &=
                    state.sent_batch > state.cut || has_defect(Defect::EditOfFlushedBase);
                state.sent_batch += 1;
            });
        }
        if state.published_batch < state.sent_batch {
            steps.add(0, "publishes a batch", |state| state.published_batch += 1);
        }
        if state.cut == state.flushed_batch {
            for first_batch in state.cut + 1..state.published_batch {
                steps.add(0, "merges logs", |state| {
                    let merged = &mut state.batches[first_batch - 1..state.published_batch - 1];
                    merged.iter_mut().for_each(|batch| batch.is_merged_with_next = true);
                });
            }
            steps.add(0, "begins a flush", |state| {
                let sent = &state.batches[..state.sent_batch];
                let last_edit = (sent.iter().rposition(|batch| batch.is_edit))
                    .filter(|_| !has_defect(Defect::CutBeforeSentEdit));
                state.cut = state.published_batch.max(last_edit.map_or(0, |index| index + 1));
            });
        } else if state.cut <= state.published_batch {
            steps.add(0, "publishes the flush", |state| {
                let is_rolling = has_defect(Defect::FlushNewerThanCut);
                state.table =
                    state.get_row(if is_rolling { state.published_batch } else { state.cut });
                state.flushed_batch = state.cut;
            });
        }
        steps.add(ENVIRONMENT, "the TTL elapses", |state| state.is_expired = true);
        if state.is_expired {
            steps.add(0, "compacts", |state| state.table = state.table.remove_expired_field());
        }
        for last_batch in state.published_batch..=state.sent_batch {
            for unreadable_batch in (state.flushed_batch + 1..=last_batch).chain([0]) {
                let row = self.replay_logs(state, last_batch, unreadable_batch);
                steps.add(1, "takes over", |state| {
                    state.takeover = Some((last_batch, unreadable_batch > 0, row));
                });
            }
        }
    }

    fn find_violation(&self, state: &State) -> Option<&'static str> {
        let is_wrong =
            |row, batch| state.get_live_fields(row) != state.get_live_fields(state.get_row(batch));
        let (last_batch, lacks_log, row) = state.takeover.unwrap_or((0, true, None));
        find_first_violation([
            (
                is_wrong(state.table, state.flushed_batch),
                "the runs are no snapshot of their last batch",
            ),
            (row.is_none() && !lacks_log, "intact logs cannot be replayed"),
            (row.is_some_and(|row| is_wrong(row, last_batch)), "the successor has a wrong row"),
        ])
    }

    fn is_goal(&self, state: &State) -> bool {
        let is_adopted = |(last_batch, _, row): (usize, bool, Option<Row>)| {
            last_batch > state.published_batch
                && state.batches[last_batch - 1].is_edit
                && row.is_some()
        };
        state.flushed_batch > 0 && state.is_expired && state.takeover.is_some_and(is_adopted)
    }
}
