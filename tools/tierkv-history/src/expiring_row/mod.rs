//! Short histories of one hash, in which pipelined clients change the TTLs of the key and its fields.
//!
//! Each expiry is a transition of the state, in the order of the expiry times. So the history must
//! have one order of all commands and expiries. A *split* row has each field in a key of its own, so that
//! the same model checks commands with several keys.

mod operation;
mod row;

pub use operation::RowOperation;

use crate::Options;
use crate::row_search::{ModelOperation, find_order};

const FIELD_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Writer,
    Reader,
}

/// The clients of one history, each with its number of pipelines. A writer must stop after a pipeline
/// with an uncertain write, which bounds the search.
pub const ROW_CLIENTS: [(Role, usize); 4] =
    [(Role::Writer, 4), (Role::Writer, 4), (Role::Reader, 16), (Role::Reader, 16)];

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RowOutcome {
    /// The numbers in the reply, with 0 for nil.
    Completed(Vec<i64>),
    /// A repeat of the request ID said that it had run, without its reply.
    Applied,
    Refused,
    /// Applies at any later time, or never.
    Uncertain,
}

impl RowOutcome {
    pub fn is_completed(&self) -> bool {
        matches!(self, Self::Completed(_) | Self::Applied)
    }

    pub fn from_error(message: &str) -> Self {
        if message.starts_with("INDETERMINATE") { Self::Uncertain } else { Self::Refused }
    }
}

/// One command. See [`crate::Event`] for the times.
#[derive(Clone, Debug)]
pub struct RowEvent<O = RowOperation> {
    pub start_us: u64,
    pub end_us: u64,
    /// Completed events with the same ID apply in the order of the history.
    pub pipeline_id: u64,
    pub operation: O,
    pub outcome: RowOutcome,
}

impl<O: ModelOperation> RowEvent<O> {
    pub fn is_uncertain_write(&self) -> bool {
        self.outcome == RowOutcome::Uncertain && !self.operation.is_read()
    }
}

/// Checks the history of a row that starts absent. The error describes the whole history.
///
/// # Panics
/// If `history` has over 128 events.
pub fn check_row_history(history: &[RowEvent], options: &Options) -> Result<(), String> {
    find_order::<row::Row>(history, options).map_err(|kind| {
        let lines = Vec::from_iter(history.iter().map(|event| format!("{event:?}")));
        format!("{kind:?} history of an expiring row:\n    {}", lines.join("\n    "))
    })
}
