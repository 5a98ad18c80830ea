//! Errors of start-up and `init`. Each is one line that names the cause.

use std::error::Error;

use tierkv_store::{ProbeError, StoreError};

#[derive(Debug, thiserror::Error)]
pub enum SetupError {
    #[error("{0}")]
    InvalidSetting(String),
    #[error(
        "no AWS credentials found; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE, or attach a role: {0}"
    )]
    NoCredentials(String),
    #[error("cannot load the trusted TLS certificates; install them or set SSL_CERT_FILE: {0}")]
    Tls(String),
    #[error(
        "bucket {bucket} has {feature}, so deleted data would remain; create a bucket that never had versioning or Object Lock and use that"
    )]
    KeepsDeletedData { bucket: String, feature: &'static str },
    #[error(
        "in bucket {bucket}, {rule}, which would lose data; remove it, or use a prefix that it does not overlap"
    )]
    HarmfulLifecycleRule { bucket: String, rule: String },
    #[error(transparent)]
    Probe(#[from] ProbeError),
    #[error(transparent)]
    Store(#[from] StoreError),
}

/// Returns `error` and its sources on one line.
pub(crate) fn describe_error(error: &(dyn Error + 'static)) -> String {
    let chain = std::iter::successors(Some(error), |error| (*error).source());
    sanitize_text(&chain.map(ToString::to_string).collect::<Vec<_>>().join(": "))
}

/// Returns a bounded part of a server's `text` without control characters.
pub(crate) fn sanitize_text(text: &str) -> String {
    const MAX_CHARACTER_COUNT: usize = 400;
    let replace_control = |character: char| if character.is_control() { ' ' } else { character };
    text.chars().take(MAX_CHARACTER_COUNT).map(replace_control).collect()
}
