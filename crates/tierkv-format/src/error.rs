//! Decoding errors. They never contain keys or values.

/// Why stored bytes could not be decoded.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FormatError {
    #[error("{0} is truncated")]
    Truncated(&'static str),
    #[error("{0} failed its checksum")]
    ChecksumMismatch(&'static str),
    #[error("{0} is malformed")]
    Malformed(&'static str),
    #[error("{format} has format version {version}, which this release of tierkv cannot read")]
    UnknownVersion { format: &'static str, version: u32 },
    #[error("{format} requires feature {feature}, which this release of tierkv does not have")]
    UnknownFeature { format: &'static str, feature: u32 },
    #[error("{format} has kind {kind}, which this release of tierkv cannot read")]
    UnknownKind { format: &'static str, kind: u8 },
}

impl FormatError {
    /// Returns whether a later release wrote the bytes. That is never damage.
    pub fn is_unsupported(&self) -> bool {
        match self {
            Self::UnknownVersion { .. }
            | Self::UnknownFeature { .. }
            | Self::UnknownKind { .. } => true,
            Self::Truncated(_) | Self::ChecksumMismatch(_) | Self::Malformed(_) => false,
        }
    }
}
