//! A promotion keeps each delete and copied write, and no transaction in part (Z11, Z13). One owner
//! writes three rows of a slot. A pass and a promotion are single steps, which `backup` justifies.

use crate::checker::{ENVIRONMENT, Protocol, Steps, find_first_violation};

const ROW_COUNT: usize = 3;
const LAST_BATCH: u8 = 4;
const OWNER: usize = 0;
const TOOL: usize = 1;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Defect {
    OmitTransactionRows,
    KeepRowOfDeletedKey,
    RowsTakeBatchOfDelete,
    OneObject,
    NoPredecessor,
}

pub const DEFECTS: &[Defect] = {
    use Defect::*;
    &[OmitTransactionRows, KeepRowOfDeletedKey, RowsTakeBatchOfDelete, OneObject, NoPredecessor]
};

#[derive(Clone, Copy)]
pub struct BackupJournal(pub Option<Defect>);

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Row {
    /// The batch that wrote this version.
    batch: u8,
    /// The set of batches whose effects it shows. It is empty in a tombstone.
    effects: u8,
}

#[derive(Clone, Debug, Hash, PartialEq)]
struct Upload {
    batch: u8,
    previous_batch: u8,
    /// Each row with the batch that orders it in a promotion.
    rows: [Option<(u8, Row)>; ROW_COUNT],
    object_count: u8,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct State {
    rows: [Row; ROW_COUNT],
    /// The set of rows that each batch wrote. The first batch is 1.
    written_rows: Vec<u8>,
    delete_batches: [u8; ROW_COUNT],
    transaction_rows: [Option<Row>; ROW_COUNT],
    copy: [Row; ROW_COUNT],
    copied_batch: u8,
    journal: Vec<Upload>,
    lost_object_count: u8,
    has_uploaded_deleted_row: bool,
}

fn list_indexes(row_set: u8) -> impl Iterator<Item = usize> {
    (0..ROW_COUNT).filter(move |index| row_set >> index & 1 == 1)
}

impl State {
    fn write_rows(&mut self, row_set: u8) -> u8 {
        self.written_rows.push(row_set);
        let batch = self.written_rows.len() as u8;
        for index in list_indexes(row_set) {
            self.rows[index] = Row { batch, effects: self.rows[index].effects | 1 << batch };
        }
        batch
    }

    fn list_stored_uploads(&self) -> impl Iterator<Item = &Upload> {
        self.journal.iter().filter(|upload| upload.object_count > 0)
    }

    /// Returns `None` if the promotion finds a gap.
    fn promote_backup(&self) -> Option<[Row; ROW_COUNT]> {
        let mut rows = self.copy.map(|row| (self.copied_batch, row));
        for upload in self.list_stored_uploads() {
            if upload.previous_batch > self.copied_batch
                && self.list_stored_uploads().all(|other| other.batch != upload.previous_batch)
            {
                return None;
            }
            for (row, later) in rows.iter_mut().zip(upload.rows) {
                *row = later.filter(|(batch, _)| *batch > row.0).unwrap_or(*row);
            }
        }
        Some(rows.map(|(_, row)| row))
    }

    fn has_partial_transaction(&self, rows: &[Row; ROW_COUNT]) -> bool {
        (1..).zip(&self.written_rows).any(|(batch, row_set)| {
            list_indexes(*row_set).any(|index| rows[index].effects >> batch & 1 == 1)
                && list_indexes(*row_set).any(|index| rows[index].batch < batch)
        })
    }
}

impl BackupJournal {
    fn has_defect(&self, defect: Defect) -> bool {
        self.0 == Some(defect)
    }

    fn delete_data(&self, state: &mut State, index: usize, is_whole_row: bool) {
        let (batch, mut rows) = (state.write_rows(1 << index), [None; ROW_COUNT]);
        let former_row = state.transaction_rows[index].take();
        if is_whole_row {
            state.rows[index].effects = 0;
            state.transaction_rows[index] =
                former_row.filter(|_| self.has_defect(Defect::KeepRowOfDeletedKey));
        } else if former_row.is_some() && !self.has_defect(Defect::OmitTransactionRows) {
            let get_batch = |row: Row| match self.has_defect(Defect::RowsTakeBatchOfDelete) {
                true => batch,
                false => row.batch,
            };
            rows = std::mem::take(&mut state.transaction_rows)
                .map(|row| row.map(|row| (get_batch(row), row)));
        }
        (rows[index], state.delete_batches[index]) = (Some((batch, state.rows[index])), batch);
        state.has_uploaded_deleted_row |= (rows.iter().zip(state.delete_batches))
            .any(|(row, delete_batch)| row.is_some_and(|(_, row)| row.batch < delete_batch));
        let previous = state.journal.last().filter(|_| !self.has_defect(Defect::NoPredecessor));
        state.journal.push(Upload {
            batch,
            previous_batch: previous.map_or(0, |upload| upload.batch),
            rows,
            object_count: if self.has_defect(Defect::OneObject) { 1 } else { 2 },
        });
    }
}

impl Protocol for BackupJournal {
    type State = State;

    fn create_initial_state(&self) -> State {
        State::default()
    }

    fn add_steps(&self, steps: &mut Steps<'_, State>) {
        let state = steps.state;
        if state.written_rows.len() < LAST_BATCH.into() {
            for row_set in 1..1u8 << ROW_COUNT {
                steps.add(OWNER, "commits a transaction", |state| {
                    state.write_rows(row_set);
                    for index in list_indexes(row_set).filter(|_| row_set.count_ones() > 1) {
                        state.transaction_rows[index] = Some(state.rows[index]);
                    }
                });
            }
            for index in 0..ROW_COUNT {
                steps.add(OWNER, "deletes a field", |state| self.delete_data(state, index, false));
                steps.add(OWNER, "deletes a key", |state| self.delete_data(state, index, true));
            }
        }
        steps.add(OWNER, "learns of the pass", |state| {
            for row in &mut state.transaction_rows {
                row.take_if(|row| row.batch <= state.copied_batch);
            }
        });
        steps.add(TOOL, "runs a pass", |state| {
            (state.copy, state.copied_batch) = (state.rows, state.written_rows.len() as u8);
            state.journal.iter_mut().for_each(|upload| upload.object_count = 0);
        });
        for (index, upload) in state.journal.iter().enumerate() {
            // The loss of a whole upload shows only if another follows.
            let max_lost_count = if index + 1 < state.journal.len() { 2 } else { 1 };
            if upload.object_count > 0 && state.lost_object_count < max_lost_count {
                steps.add(ENVIRONMENT, "loses a journal object", |state| {
                    state.journal[index].object_count -= 1;
                    state.lost_object_count += 1;
                });
            }
        }
    }

    fn find_violation(&self, state: &State) -> Option<&'static str> {
        let rows = state.promote_backup()?;
        let precedes = |batches: [u8; ROW_COUNT]| {
            rows.iter().zip(batches).any(|(row, batch)| row.batch < batch)
        };
        find_first_violation([
            (precedes(state.delete_batches), "the promotion undid a delete"),
            (precedes(state.copy.map(|row| row.batch)), "the promotion undid a copied write"),
            (state.has_partial_transaction(&rows), "the promotion kept a transaction in part"),
            (state.has_uploaded_deleted_row, "the owner uploaded data after its delete"),
        ])
    }

    /// The journal has lost an object, and still gives a row that had no delete.
    fn is_goal(&self, state: &State) -> bool {
        let is_journaled =
            |(row, delete_batch): (&Row, u8)| delete_batch == 0 && row.batch > state.copied_batch;
        state.lost_object_count > 0
            && (state.promote_backup())
                .is_some_and(|rows| rows.iter().zip(state.delete_batches).any(is_journaled))
    }
}
