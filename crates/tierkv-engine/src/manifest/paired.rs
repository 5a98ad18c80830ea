//! What the manifests of namespaces and of streams have in common.

use std::fmt::Debug;

use bytes::Bytes;
use tierkv_format::id::get_manifest_key;
use tierkv_format::{FormatError, Manifest, NamespaceId, StreamId, StreamManifest};

/// A manifest whose versions are stored alternately in two objects.
pub trait PairedManifest: Clone + Debug + PartialEq + Send + Sync + 'static {
    type Id: Copy + PartialEq + Send + Sync;

    fn get_object_key(id: Self::Id, sequence: u64) -> String;
    /// Returns `None` if the stored ID is out of range.
    fn get_id(&self) -> Option<Self::Id>;
    fn get_sequence(&self) -> u64;
    fn get_nonce(&self) -> u64;
    fn set_version(&mut self, sequence: u64, nonce: u64);
    fn to_bytes(&self) -> Bytes;
    fn from_bytes(bytes: &Bytes) -> Result<Self, FormatError>;
    /// # Panics
    /// If publishing `proposal` would undo a part of this manifest.
    fn assert_valid_successor(&self, proposal: &Self);
}

impl PairedManifest for Manifest {
    type Id = NamespaceId;

    fn get_object_key(id: NamespaceId, sequence: u64) -> String {
        get_manifest_key(id, sequence)
    }

    fn get_id(&self) -> Option<NamespaceId> {
        self.namespace.try_into().ok()
    }

    fn get_sequence(&self) -> u64 {
        self.sequence
    }

    fn get_nonce(&self) -> u64 {
        self.nonce
    }

    fn set_version(&mut self, sequence: u64, nonce: u64) {
        (self.sequence, self.nonce) = (sequence, nonce);
    }

    fn to_bytes(&self) -> Bytes {
        self.to_bytes()
    }

    fn from_bytes(bytes: &Bytes) -> Result<Self, FormatError> {
        Self::from_bytes(bytes)
    }

    fn assert_valid_successor(&self, proposal: &Self) {
        let list_counters = |manifest: &Manifest| {
            [
                ("epoch", manifest.epoch),
                ("owner_epoch", manifest.get_owner_epoch()),
                ("last_batch", manifest.last_batch),
                ("stream_batch_count", manifest.stream_batch_count),
                ("clock_ms", manifest.clock_ms),
                ("request_floor_ms", manifest.request_floor_ms),
                ("erased_before_ms", manifest.erased_before_ms),
                ("cleared_through_batch", manifest.tree.cleared_through_batch.unwrap_or(0)),
            ]
        };
        for ((name, old), (_, new)) in list_counters(self).into_iter().zip(list_counters(proposal))
        {
            assert!(old <= new, "{proposal:?} lowers {name} from {old} to {new}");
        }
        let batches = proposal.logs.iter().map(|log| (log.get_first_batch(), log.batch));
        let end = proposal.last_batch + 1;
        assert!(
            batches.chain([(end, end)]).is_sorted_by(|left, right| left.1 < right.0),
            "{proposal:?} has unordered logs"
        );
        let mut earlier = proposal.attachments.iter().rev().skip(1);
        assert!(earlier.all(|each| each.through_batch.is_some()), "{proposal:?} is attached twice");
        if let Some(open) = self.get_open_attachment() {
            let is_listed = proposal.attachments.iter().any(|each| each.number == open.number);
            assert!(is_listed, "{proposal:?} drops its open attachment");
        }
    }
}

impl PairedManifest for StreamManifest {
    type Id = StreamId;

    fn get_object_key(id: StreamId, sequence: u64) -> String {
        id.get_manifest_key(sequence)
    }

    fn get_id(&self) -> Option<StreamId> {
        Some(self.stream)
    }

    fn get_sequence(&self) -> u64 {
        self.sequence
    }

    fn get_nonce(&self) -> u64 {
        self.nonce
    }

    fn set_version(&mut self, sequence: u64, nonce: u64) {
        (self.sequence, self.nonce) = (sequence, nonce);
    }

    fn to_bytes(&self) -> Bytes {
        self.to_bytes()
    }

    fn from_bytes(bytes: &Bytes) -> Result<Self, FormatError> {
        Self::from_bytes(bytes)
    }

    fn assert_valid_successor(&self, proposal: &Self) {
        let keeps_entries = self.entries.iter().all(|old| {
            proposal.find_entry(old.namespace as NamespaceId).is_some_and(|new| {
                old.attachment <= new.attachment
                    && old.last_batch <= new.last_batch
                    && old.clock_ms <= new.clock_ms
                    && old.flushed_batch <= new.flushed_batch
            })
        });
        assert!(keeps_entries, "{proposal:?} drops or lowers an entry");
        let (next_log, proposed_next_log) = (self.get_next_log(), proposal.get_next_log());
        assert!(
            self.first_log <= proposal.first_log && next_log <= proposed_next_log,
            "{proposal:?} names an earlier range of logs"
        );
        assert!(
            !self.is_sealed
                || (proposal.is_sealed
                    && proposal.entries == self.entries
                    && next_log == proposed_next_log),
            "{proposal:?} changes a sealed stream"
        );
        assert!(
            self.is_collected <= proposal.is_collected && proposal.is_collected <= self.is_sealed,
            "{proposal:?} has a wrong is_collected"
        );
    }
}

#[cfg(test)]
mod tests {
    use tierkv_format::LogEntry;

    use super::*;

    #[test]
    #[should_panic(expected = "lowers last_batch from 2 to 0")]
    fn lower_counter_is_refused() {
        Manifest { last_batch: 2, ..Manifest::default() }
            .assert_valid_successor(&Manifest::default());
    }

    #[test]
    #[should_panic(expected = "unordered logs")]
    fn log_after_the_last_batch_is_refused() {
        let logs = vec![LogEntry { batch: 1, ..LogEntry::default() }];
        Manifest::default().assert_valid_successor(&Manifest { logs, ..Manifest::default() });
    }

    #[test]
    #[should_panic(expected = "changes a sealed stream")]
    fn seal_cannot_be_undone() {
        let sealed = StreamManifest { is_sealed: true, ..StreamManifest::default() };
        sealed.assert_valid_successor(&StreamManifest::default());
    }
}
