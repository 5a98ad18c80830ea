//! Short histories of one hash, in which pipelined clients change the TTLs of the key and its fields.
//!
//! Each expiry is a transition of the state, in the order of the expiry times. So the history must
//! have one order of all commands and expiries. A *split* row has each field in a key of its own, so that
//! the same model checks commands with several keys.

mod operation;
mod row;
mod search;

pub use operation::RowOperation;
pub use search::check_row_history;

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
    Refused,
    /// Applies at any later time, or never.
    Uncertain,
}

impl RowOutcome {
    pub fn from_error(message: &str) -> Self {
        if message.starts_with("INDETERMINATE") { Self::Uncertain } else { Self::Refused }
    }
}

/// One command. See [`crate::Event`] for the times.
#[derive(Clone, Debug)]
pub struct RowEvent {
    pub start_us: u64,
    pub end_us: u64,
    /// Completed events with the same ID apply in the order of the history.
    pub pipeline_id: u64,
    pub operation: RowOperation,
    pub outcome: RowOutcome,
}

impl RowEvent {
    pub fn is_uncertain_write(&self) -> bool {
        self.outcome == RowOutcome::Uncertain && !self.operation.is_read()
    }
}
