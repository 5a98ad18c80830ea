//! Errors, divided by what the caller must do.

use tierkv_format::FormatError;
use tierkv_store::StoreError;

/// A failed read or upload. None of these means that a key is absent. `object` is an object key.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    /// The operation may succeed later.
    #[error("{0}")]
    Unavailable(String),
    #[error("{object} is corrupt")]
    Corrupt { object: String },
    /// A former owner also gets this, after its successor has deleted the object (R3).
    #[error("{object} is missing")]
    Missing { object: String },
}

impl ReadError {
    /// Returns whether the stored object is corrupt or missing, as opposed to unreachable.
    pub fn is_damage(&self) -> bool {
        !matches!(self, Self::Unavailable(_))
    }

    /// An unknown version needs an upgrade, so it must never be recorded as damage.
    pub(crate) fn from_format(object: String, error: FormatError) -> Self {
        match error {
            _ if error.is_unsupported() => Self::Unavailable(format!("{object}: {error}")),
            _ => Self::Corrupt { object },
        }
    }
}

impl From<StoreError> for ReadError {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::NotFound { key } => Self::Missing { object: key },
            StoreError::Corrupt { key, .. } => Self::Corrupt { object: key },
            error => Self::Unavailable(error.to_string()),
        }
    }
}

/// Separates damage, which the caller works around, from an outage, which it propagates.
pub(crate) fn catch_damage<T>(result: Result<T, ReadError>) -> Result<Option<T>, ReadError> {
    match result {
        Ok(value) => Ok(Some(value)),
        Err(error) if error.is_damage() => Ok(None),
        Err(error) => Err(error),
    }
}

/// Another edit changed the runs that this edit replaces. The edit must be discarded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("another edit changed the runs that this edit replaces")]
pub struct EditConflict;
