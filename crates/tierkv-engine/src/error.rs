//! Errors, divided by what the caller must do.

use tierkv_format::id::{CLUSTER_RECORD_COPY_KEY, CLUSTER_RECORD_KEY};
use tierkv_format::{FormatError, NamespaceId, SegmentId, SegmentKind};
use tierkv_store::StoreError;
pub use tierkv_tree::ReadError as TreeError;

/// A failed read. None of these means that the key is absent.
#[derive(Clone, Debug, thiserror::Error)]
pub enum ReadError {
    #[error("this node no longer owns the namespace")]
    NotOwner,
    /// After damage, the caller confirms ownership again (R3).
    #[error(transparent)]
    Tree(#[from] TreeError),
}

impl ReadError {
    pub(crate) fn for_corrupt_object(object: impl Into<String>) -> Self {
        Self::Tree(TreeError::Corrupt { object: object.into() })
    }

    pub fn for_disputed_time() -> Self {
        tierkv_runtime::instrument::record_probe("engine.reply_depends_on_disputed_time");
        let reason = "the clocks disagree, and the result depends on the time; see `tierkv status`";
        Self::Tree(TreeError::Unavailable(reason.into()))
    }

    pub(crate) fn for_damaged_record() -> Self {
        Self::for_corrupt_object("a log segment that may have changed the key")
    }
}

impl From<FormatError> for ReadError {
    fn from(error: FormatError) -> Self {
        if error.is_unsupported() {
            return Self::Tree(TreeError::Unavailable(error.to_string()));
        }
        Self::for_corrupt_object(format!("a record ({error})"))
    }
}

/// Returns the remedy if `object` is a corrupt copy of a cluster record, and otherwise an empty string.
fn get_repair_advice(object: &str, cause: &FormatError) -> &'static str {
    match (object, cause) {
        (CLUSTER_RECORD_KEY | CLUSTER_RECORD_COPY_KEY, FormatError::ChecksumMismatch(_)) => {
            "; run `tierkv repair` on the store in which `tierkv verify` finds it, which may be the backup"
        }
        _ => "",
    }
}

/// A failed write. After every error except `Indeterminate` and `NotJournaled`, this attempt will never apply.
#[derive(Clone, Debug, thiserror::Error)]
pub enum WriteError {
    #[error("this node no longer owns the namespace")]
    NotOwner,
    #[error("the write queue is full")]
    QueueFull,
    #[error(
        "the large hashes and collections that are being changed have used up their share of \
         memory_limit; the write to this one was not applied"
    )]
    TooManyLargeValues,
    #[error("the client buffers have no room for the reply")]
    ClientBuffersFull,
    #[error("the node has no memory for this script now; the request was not applied")]
    NoInterpreterMemory,
    /// The request exceeds a fixed limit, so a repeat fails too unless the stored rows have changed.
    #[error("{0}")]
    TooLarge(&'static str),
    #[error(transparent)]
    Read(ReadError),
    #[error("ownership was lost during the commit")]
    Indeterminate,
    #[error("the delete applied, but the backup has not stored it")]
    NotJournaled,
    #[error("a request with this ID already ran, and its arguments and reply are no longer kept")]
    UsedId,
    #[error("the transaction has lost its watch, and its request ID has no record")]
    MissingWatch,
    #[error("this request ID is older than request_id_retention")]
    ExpiredId,
    #[error("a written key was erased within erase_block; no part of the request was applied")]
    Erased,
    #[error(
        "the transaction deletes a key and then writes it, which erase_block forbids; nothing was \
         written, deleted or erased"
    )]
    BlockedByOwnDelete,
    #[error(
        "a repair dropped the records that show whether a written key was erased; it is refused \
         until erase_block has passed, or until TIERKV UNBLOCK or `tierkv repair --end-erase-blocks`"
    )]
    PossiblyErased,
    #[error(
        "erase_prefixes has changed, and this delete was not checked for allow_erase and audit_log as an \
         erasure; no part of the request was applied, so repeat it"
    )]
    ErasureDenied,
    #[error(
        "format version 1 cannot record an ERASE, so no part of the request was applied; use DEL, and \
         erase the key after `tierkv upgrade`"
    )]
    ErasureNeedsUpgrade,
    #[error("this request ID was used with other arguments")]
    IdMismatch,
    #[error(transparent)]
    Source(crate::SourceError),
    #[error("internal error: {0}")]
    Internal(&'static str),
}

/// A failed operation on a manifest or on the cluster record.
#[derive(Clone, Debug, thiserror::Error)]
pub enum EngineError {
    /// Another process published a manifest, or this one stopped serving.
    #[error("another process took over the namespace")]
    Fenced,
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Read(#[from] ReadError),
    #[error(transparent)]
    Clock(#[from] tierkv_store::ClockError),
    #[error("{0} did not finish in time")]
    Timeout(&'static str),
    #[error("{object} is missing; see `tierkv repair`")]
    Missing { object: String },
    #[error("{object} is unreadable: {cause}{}", get_repair_advice(.object, .cause))]
    Unreadable { object: String, cause: FormatError },
    #[error(
        "{object} may hold acknowledged writes, and is missing or corrupt; see `tierkv repair`"
    )]
    UnreadableFollowingLog { object: String },
    #[error(
        "{object} is from a later owner than the manifest names; the manifest objects were restored \
         from an old copy; see `tierkv repair`"
    )]
    LaterOwnerLog { object: String },
    #[error(
        "{object} is newer than the namespace's manifest allows; the manifest objects were restored \
         from an old copy; see `tierkv repair`"
    )]
    StreamIsAhead { object: String },
    #[error("{object} belongs to another cluster or namespace")]
    Foreign { object: String },
    #[error("the store holds no cluster; run `tierkv init` first")]
    NotInitialized,
    #[error("the store holds a backup of {url}; `tierkv promote` makes it a cluster")]
    NotPromoted { url: String },
    #[error(
        "this cluster has moved to {url}; if `tierkv promote --cutover` was interrupted, repeat it"
    )]
    Retired { url: String },
    #[error("ledger_key_file {0}")]
    LedgerKey(&'static str),
    #[error("the cluster already exists with {actual} namespaces, not {requested}")]
    NamespaceCountMismatch { requested: u16, actual: u16 },
    #[error(
        "the cluster record is missing, but {object} has been in use; restore the cluster record"
    )]
    ClusterRecordLost { object: String },
    #[error(transparent)]
    Conflict(#[from] tierkv_tree::EditConflict),
    #[error("orphans are kept while the namespace has damaged objects")]
    OrphansKept,
    #[error("{object} has a later epoch than the owner; if a failed repair left it, delete it")]
    LaterEpochObject { object: String },
    #[error("cannot purge the SSD cache: {0}")]
    Cache(String),
}

impl EngineError {
    pub(crate) fn for_later_owner_log(namespace: NamespaceId, id: SegmentId) -> Self {
        Self::LaterOwnerLog { object: id.get_object_key(namespace, SegmentKind::Log) }
    }
}

impl From<TreeError> for EngineError {
    fn from(error: TreeError) -> Self {
        Self::Read(error.into())
    }
}

impl EngineError {
    /// Returns whether an outage or damaged downloads can explain the error.
    pub fn may_be_transient(&self) -> bool {
        matches!(
            self,
            Self::Store(StoreError::Unavailable { .. })
                | Self::Unreadable { cause: FormatError::ChecksumMismatch(_), .. }
        )
    }
}
