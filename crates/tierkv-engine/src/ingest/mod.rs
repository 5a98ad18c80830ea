//! Bulk ingest: a run is built away from the owner, which verifies it and inserts it at a barrier.
//! See `docs/design/ingest.md`.

mod builder;
mod commit;
mod lifecycle;

pub use builder::{BuildSummary, IngestBuilder, IngestTarget};
pub use commit::{CommitProgress, CommitRequest};
pub use lifecycle::IngestState;
use parking_lot::Mutex;
use tierkv_tree::{BuildError, VerifyError};

use crate::error::{EngineError, ReadError, TreeError};
use crate::ledger::SourceError;

#[derive(Clone, Debug, thiserror::Error)]
pub enum IngestError {
    #[error("bulk ingest is not enabled in this cluster; run `tierkv upgrade`")]
    Disabled,
    #[error(transparent)]
    Source(#[from] SourceError),
    #[error(
        "a FLUSHALL after the source time would drop all rows; if the data is newer than the \
         FLUSHALL, pass its --source-time, or else --undo-flushall"
    )]
    Cleared,
    #[error("the ingest has expired, or an abort or a FLUSHALL has ended it")]
    Closed,
    #[error("an earlier attempt of this job has committed")]
    AlreadyCommitted,
    /// The records or objects of the ingest break a rule.
    #[error("{0}")]
    Invalid(String),
    /// The request may succeed later, or on another node.
    #[error(transparent)]
    Engine(#[from] EngineError),
}

impl From<ReadError> for IngestError {
    fn from(error: ReadError) -> Self {
        Self::Engine(error.into())
    }
}

impl From<TreeError> for IngestError {
    fn from(error: TreeError) -> Self {
        Self::Engine(error.into())
    }
}

impl From<VerifyError> for IngestError {
    fn from(error: VerifyError) -> Self {
        match error {
            VerifyError::Read(error) => error.into(),
            VerifyError::Invalid(_) => Self::Invalid(error.to_string()),
        }
    }
}

impl From<BuildError> for IngestError {
    fn from(error: BuildError) -> Self {
        match error {
            BuildError::Upload(error) => error.into(),
            _ => Self::Invalid(error.to_string()),
        }
    }
}

/// What an owner holds of its ingests, beside the manifest.
#[derive(Default)]
pub(crate) struct Ingests {
    /// Held from before the flush of a BEGIN until its swap is visible.
    begin_lock: std::sync::Arc<tokio::sync::Mutex<()>>,
    /// The latest commit. At most one runs.
    commit: Mutex<Option<commit::CommitTask>>,
}
