//! Bulk ingest: a run is built away from the owner, which verifies it and inserts it at a barrier.
//! See `docs/design/ingest.md`.

mod builder;
mod commit;
mod lifecycle;
mod recent_batches;
mod unchanged_writes;

pub use builder::{BuildSummary, ExportOverrides, IngestBuilder, IngestTarget, limit_uploads};
pub use commit::{CommitProgress, CommitRequest};
pub use lifecycle::IngestState;
use parking_lot::Mutex;
pub(crate) use recent_batches::RecentBatches;
use tierkv_format::Manifest;
use tierkv_tree::{BuildError, VerifyError};
use tokio::time::Instant;

use crate::error::{EngineError, ReadError, TreeError};
use crate::ledger::SourceError;
use crate::prefix_drops::MAX_DROP_COUNT;
use crate::snapshots::MAX_MANUAL_SNAPSHOT_COUNT;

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
    #[error("the ingest has expired, or an abort, a later restore or a FLUSHALL has ended it")]
    Closed,
    #[error("an earlier attempt of this job has committed")]
    AlreadyCommitted,
    #[error("the writes since the start of the import are unknown, because {0} since then")]
    UnknownWrites(&'static str),
    #[error("snapshots are not enabled in this cluster; run `tierkv upgrade`")]
    SnapshotsDisabled,
    #[error(
        "{MAX_MANUAL_SNAPSHOT_COUNT} manual snapshots exist; run `tierkv snapshot delete` first"
    )]
    SnapshotLimit,
    #[error(
        "the snapshot has expired, was deleted, or was never taken; see `tierkv snapshot list`"
    )]
    UnknownSnapshot,
    #[error(
        "a FLUSHALL or a drop follows the snapshot; to undo it, export the snapshot and import it with --undo-flushall"
    )]
    SnapshotCleared,
    #[error(
        "deletes since the snapshot may be unrecorded, because of a repair, a migration, a new ledger key or \
         ledger_retention; to accept that, export and import it, both with --accept-lost-deletes"
    )]
    SnapshotBelowFloor,
    #[error(
        "a migration is open, and may have missed deletes; cut it over, or run `tierkv migrate --abort`"
    )]
    RestoreBesideMigration,
    #[error(
        "{MAX_DROP_COUNT} dropped prefixes are not erased yet; wait for up to erasure_deadline"
    )]
    DropLimit,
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
    /// Held while a commit or a drop replaces rows, and while the list of drops changes.
    pub replacement_lock: std::sync::Arc<tokio::sync::Mutex<()>>,
    /// The node's uptime at the start of the latest drop, or 0.
    pub drop_uptime_us: std::sync::atomic::AtomicU64,
    /// The latest commit. At most one runs.
    commit: Mutex<Option<commit::CommitTask>>,
    /// The job ID of the last run that this owner has published, and the last batch before it.
    commit_batch: Mutex<Option<(u64, u64)>>,
    /// Former owners committed their batches before this time. `None` if there is no such batch.
    takeover_time: Option<Instant>,
}

impl Ingests {
    /// `manifest` is that of the activation.
    pub fn new(manifest: &Manifest) -> Self {
        let takeover_time = (manifest.last_batch > 0).then(Instant::now);
        Self { takeover_time, ..Self::default() }
    }
}
