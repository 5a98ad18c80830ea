//! What a restore did with the keys that differ from its snapshot.

use std::collections::BTreeMap;

/// A key can have several outcomes, for different fields or members.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum KeyOutcome {
    /// It gets data of the snapshot.
    Restored,
    /// It has only data that the snapshot lacks.
    Removed,
    /// Data was deleted or trimmed, and stays absent.
    Deleted,
    /// Data was deleted or trimmed, was written again, and keeps that later value.
    Rewritten,
    /// Data is absent or may have expired under a later TTL, or keeps a shorter TTL.
    Absent,
    /// Data keeps its current state, because its TTL in the snapshot has elapsed.
    Renewed,
    /// It is left, because it may have data that was moved from another key of the snapshot.
    Moved,
    /// It is left, because a trim removed members that the ledger does not list.
    Trimmed,
    /// It is a list that has lost elements, and is left because the ledger does not show which.
    Ambiguous,
    /// It is left, because its restored and its later data together exceed the size limit.
    Oversized,
    /// It is left, because its version in the snapshot cannot be recovered.
    Corrupt,
    /// A write since the start of the restore has hidden or changed its restored version.
    Concurrent,
}

impl KeyOutcome {
    /// Returns whether the key may keep the effect of a write that the restore should undo.
    pub fn is_incomplete(self) -> bool {
        !matches!(self, Self::Restored | Self::Removed | Self::Deleted)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RestoreSummary {
    /// No count is 0.
    pub key_counts: BTreeMap<KeyOutcome, u64>,
    /// A drop since the snapshot has deleted keys with the prefix. They are not counted.
    pub has_dropped_keys: bool,
    /// An earlier run has restored these namespaces, which no longer have the snapshot. Their keys are not counted.
    pub skipped_namespace_count: usize,
}

impl RestoreSummary {
    pub fn get_key_count(&self, outcome: KeyOutcome) -> u64 {
        self.key_counts.get(&outcome).copied().unwrap_or(0)
    }

    /// Returns whether every key has the snapshot's data, except what was deleted or has expired.
    pub fn is_complete(&self) -> bool {
        self.skipped_namespace_count == 0
            && !self.key_counts.keys().any(|outcome| outcome.is_incomplete())
    }

    pub(super) fn add_keys(&mut self, outcome: KeyOutcome, key_count: u64) {
        if key_count > 0 {
            *self.key_counts.entry(outcome).or_default() += key_count;
        }
    }

    pub(super) fn combine(mut self, other: Self) -> Self {
        other.key_counts.into_iter().for_each(|(outcome, count)| self.add_keys(outcome, count));
        self.has_dropped_keys |= other.has_dropped_keys;
        self.skipped_namespace_count += other.skipped_namespace_count;
        self
    }
}
