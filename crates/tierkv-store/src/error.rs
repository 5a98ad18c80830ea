//! The errors of [`Store`](crate::Store), distinguished by what the caller must do.

use crate::backend::BackendError;

/// `key` is an object key, never a user's key.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    /// The store answered that the object does not exist. The answer can be wrong for a while.
    #[error("object {key} does not exist")]
    NotFound { key: String },
    /// Repeated downloads returned the same bytes, which failed verification or ended early.
    /// The stored object may still be intact.
    #[error("object {key} is corrupt in bytes {start}..{end}")]
    Corrupt { key: String, start: u64, end: u64 },
    /// The key holds other bytes than those uploaded. Upload them under a new key.
    #[error("object {key} was stored with other bytes than those uploaded")]
    Damaged { key: String },
    /// An outage, throttling, overload or the deadline. A write may have applied, or may apply later.
    #[error("object store unavailable for {key}: {cause}")]
    Unavailable { key: String, cause: String },
    /// Wrong credentials, permissions or settings, or a missing bucket.
    #[error("object store refused the request for {key}: {cause}")]
    Denied { key: String, cause: String },
}

impl StoreError {
    pub(crate) fn from_cause(key: &str, cause: impl ToString) -> Self {
        Self::Unavailable { key: key.to_owned(), cause: cause.to_string() }
    }

    pub(crate) fn from_backend(key: &str, error: BackendError) -> Self {
        match error {
            BackendError::NotFound => Self::NotFound { key: key.to_owned() },
            BackendError::Denied(cause) => Self::Denied { key: key.to_owned(), cause },
            other => Self::from_cause(key, other),
        }
    }
}
