//! The findings of a run.

use std::fmt;

use parking_lot::Mutex;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Check {
    /// Linearizability, durability, deletes and expiry that are never undone, exactly-once.
    History,
    /// An intact head always exists, and each one follows its predecessor.
    ManifestOrder,
    /// The manifests name only objects that exist and hold the uploaded bytes.
    Reachability,
    /// An undocumented reply, `CORRUPT` without damage, or a write that overtook a redirect.
    Reply,
    /// A replica has the rows that its owner sampled.
    Replica,
    Erasure,
    Memory,
    /// A reply came later than the manual allows.
    Deadline,
    /// Service resumes, and garbage disappears, once the faults stop.
    Progress,
    Panic,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Failure {
    pub check: Check,
    pub message: String,
}

impl fmt::Display for Failure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}: {}", self.check, self.message)
    }
}

/// Keeps the first failure, which ends the run.
#[derive(Default)]
pub struct FailureLog(Mutex<Option<Failure>>);

impl FailureLog {
    pub fn report(&self, check: Check, message: String) {
        tracing::error!(?check, message);
        self.0.lock().get_or_insert(Failure { check, message });
    }

    pub fn get_failure(&self) -> Option<Failure> {
        self.0.lock().clone()
    }
}
