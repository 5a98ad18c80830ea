//! The deletion ledger: keyed digests of deleted keys and fields. See `crates/tierkv-format/formats/ledger.md`.
//!
//! An entry is a record at a request position, so FLUSHALL keeps it, and scans and key counts omit it.

use std::num::NonZeroU32;
use std::ops::Range;

use bytes::Buf;
use serde::Serialize;
use siphasher::sip::SipHasher13;

use crate::erase_index::KeyDigest;
use crate::error::FormatError;
use crate::history::Branch;
use crate::key::{Key, Position, make_position};
use crate::record::{Expiry, Record, RecordKind, RecordRef, Retention};
use crate::request::compute_short_digest;
use crate::restore_entry::RestoreEntry;

/// The key of all ledger digests and erasure receipts. Its holder can test guessed keys.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct LedgerKey(pub(crate) [u8; 32]);

impl std::fmt::Debug for LedgerKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "LedgerKey({:016x})", self.get_fingerprint())
    }
}

/// A keyed hash of a row's position. It is much cheaper than a digest, and as useless without the key.
pub type PositionHash = NonZeroU32;

/// Computes each [`PositionHash`] of one [`LedgerKey`].
#[derive(Clone, Copy)]
pub struct PositionHasher(SipHasher13);

impl PositionHasher {
    pub fn new(ledger_key: &LedgerKey) -> Self {
        Self(SipHasher13::new_with_key(&compute_short_digest(&ledger_key.0, b"position", [])))
    }

    #[inline]
    pub fn hash_position(&self, position: Position) -> PositionHash {
        PositionHash::new(self.0.hash(&position.to_le_bytes()) as u32).unwrap_or(PositionHash::MIN)
    }
}

/// What an entry says about a key.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Deletion<'a> {
    Key,
    /// Separate from `Key`, so that a later DEL does not replace an entry that is kept forever.
    Erase,
    /// Accompanies every `Field`, so that a row without deleted fields needs no lookup per field.
    AnyField,
    Field(&'a [u8]),
    /// A version of an erased key ends without a delete, at the entry's time. No import reads it.
    Expiry,
    /// A key at this position was written during a [`TrackedImport`]. It drops no row of another import.
    Write,
}

impl Deletion<'_> {
    /// Returns whether `entry_key`, the key of a ledger record, is of this kind.
    pub fn is_kind_of(self, entry_key: Key<'_>) -> bool {
        entry_key.bytes.last() == Some(&self.get_tag())
    }

    fn get_tag(self) -> u8 {
        match self {
            Self::Key => 0,
            Self::Erase => 1,
            Self::AnyField => 2,
            Self::Field(_) => 3,
            Self::Expiry => 4,
            Self::Write => 5,
        }
    }
}

/// The record key of an entry: a digest and the tag of its [`Deletion`]. It has the record order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct EntryKey {
    position: Position,
    bytes: [u8; 17],
}

impl EntryKey {
    #[inline]
    pub(crate) fn new(slot: u16, digest: KeyDigest, deletion: Deletion<'_>) -> Self {
        let mut bytes = [deletion.get_tag(); 17];
        bytes[..16].copy_from_slice(&digest);
        Self { position: make_position(slot, (&digest[..]).get_u64_le(), true), bytes }
    }

    #[inline]
    pub fn get_digest(&self) -> KeyDigest {
        let [digest @ .., _tag] = self.bytes;
        digest
    }

    pub(crate) fn with_tag(mut self, tag: u8) -> Self {
        self.bytes[16] = tag;
        self
    }

    pub fn view(&self) -> Key<'_> {
        Key { position: self.position, bytes: &self.bytes }
    }
}

impl LedgerKey {
    /// `secret` is the cluster's secret, or the content of a key file.
    pub fn from_secret(secret: &[u8]) -> Self {
        Self(blake3::derive_key("tierkv deletion ledger", secret))
    }

    /// Returns a value that identifies this key without revealing it.
    pub fn get_fingerprint(&self) -> u64 {
        (&compute_short_digest(&self.0, b"fingerprint", [])[..]).get_u64_le()
    }

    /// Returns the form that `key` has in the audit log.
    pub fn compute_audit_digest(&self, key: &[u8]) -> [u8; 16] {
        compute_short_digest(&self.0, b"audit", [key])
    }

    pub fn compute_entry_key(&self, key: Key<'_>, deletion: Deletion<'_>) -> EntryKey {
        let digest = match deletion {
            Deletion::Field(field) => compute_short_digest(&self.0, b"field", [key.bytes, field]),
            Deletion::Expiry => compute_short_digest(&self.0, b"expiry", [key.bytes]),
            Deletion::Write => {
                compute_short_digest(&self.0, b"write", [&key.position.to_le_bytes()[..]])
            }
            _ => compute_short_digest(&self.0, b"key", [key.bytes]),
        };
        EntryKey::new(key.get_slot(), digest, deletion)
    }

    /// Returns the key of the entry for a script call that deleted data of an undeclared key. `parts` are
    /// its text, keys and arguments. Every other reader takes it for the entry of an unknown field.
    pub fn compute_script_entry_key<'a>(
        &self,
        slot: u16,
        parts: impl IntoIterator<Item = &'a [u8]>,
    ) -> EntryKey {
        EntryKey::new(slot, compute_short_digest(&self.0, b"script", parts), Deletion::Field(&[]))
    }

    pub fn compute_write_entry_key(&self, position: Position) -> EntryKey {
        self.compute_entry_key(Key { position, bytes: &[] }, Deletion::Write)
    }

    /// Returns the key of the [`Deletion::Write`] entry for the versions at `position` whose TTL is in
    /// `ttl_class`, an index of [`TTL_CLASS_BOUNDS_MS`]. A write with another TTL does not replace it.
    pub fn compute_expiring_write_key(&self, position: Position, ttl_class: usize) -> EntryKey {
        let mut entry_key = self.compute_write_entry_key(position);
        entry_key.bytes[15] ^= ttl_class as u8 + 1;
        entry_key
    }

    /// Returns the position of the results of [`Self::compute_row_keys`].
    pub fn compute_row_position(&self, key: Key<'_>) -> Position {
        self.compute_entry_key(key, Deletion::Key).position
    }

    /// Returns the `Key`, `Erase` and `AnyField` keys. They share a position, and so a block.
    pub fn compute_row_keys(&self, key: Key<'_>) -> [EntryKey; 3] {
        let entry_key = self.compute_entry_key(key, Deletion::Key);
        [Deletion::Key, Deletion::Erase, Deletion::AnyField]
            .map(|deletion| entry_key.with_tag(deletion.get_tag()))
    }
}

/// The exclusive upper bound of each TTL class: 30 minutes, 12 hours and 7 days.
pub const TTL_CLASS_BOUNDS_MS: [u64; 3] = [1_800_000, 43_200_000, 604_800_000];

/// Returns the index in [`TTL_CLASS_BOUNDS_MS`] of the class of `ttl_ms`, or `None` above all bounds.
#[inline]
pub fn find_ttl_class(ttl_ms: u64) -> Option<usize> {
    TTL_CLASS_BOUNDS_MS.iter().position(|bound_ms| ttl_ms < *bound_ms)
}

/// A mirror ID is shorter than a receipt's time, whose position it takes.
pub const MIRROR_IDS: Range<u64> = 1..1 << 56;

/// The value of a [`RecordKind::Ledger`] record: the latest deletion of its kind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LedgerEntry {
    pub batch: u64,
    /// At or after the time at which `batch` became visible. A flush sets it; a log cannot know it.
    pub visible_ms: Option<u64>,
    /// The time in the receipt, if the deletion is an ERASE.
    pub receipt_ms: Option<u64>,
    /// The live source from which the deletion was copied, and which may write the data again.
    /// It is in [`MIRROR_IDS`].
    pub mirror_id: Option<u64>,
    /// An admin has ended the block of this ERASE. The other fields are still those of the ERASE.
    pub is_unblocked: bool,
    /// Of the erased key. An ERASE from before the feature `EraseBlocks` has none.
    pub position_hash: Option<PositionHash>,
}

/// Returns the time at which all of `record` has expired. A malformed one cannot expire.
pub fn find_end_ms(record: RecordRef<'_>) -> Option<u64> {
    let (remainder, end_ms) = record.apply_expiry(u64::MAX).ok()??;
    (remainder.get_kind() == RecordKind::Tombstone).then_some(end_ms)
}

impl LedgerEntry {
    /// Returns the value of a [`Deletion::Expiry`] entry.
    pub fn for_expiry(batch: u64, end_ms: u64) -> Self {
        Self { batch, visible_ms: Some(end_ms), ..Self::default() }
    }

    /// Returns `None` for a record of another kind.
    #[inline]
    pub fn from_record(record: RecordRef<'_>) -> Result<Option<Self>, FormatError> {
        const TRUNCATED: FormatError = FormatError::Truncated("ledger entry");
        if record.get_kind() != RecordKind::Ledger {
            return Ok(None);
        }
        let mut value = record.get_value();
        let batch = value.try_get_u64_le().map_err(|_| TRUNCATED)?;
        let visible_ms = value.try_get_u64_le().map_err(|_| TRUNCATED)?;
        let receipt_ms = value.try_get_u64_le().ok();
        let mirror_id = receipt_ms.is_none().then(|| value.get_uint_le(value.len()));
        Ok(Some(Self {
            batch,
            visible_ms: (visible_ms != 0).then_some(visible_ms),
            receipt_ms,
            mirror_id: mirror_id.filter(|id| MIRROR_IDS.contains(id)),
            is_unblocked: value.try_get_u8() == Ok(1),
            position_hash: value.try_get_u32_le().ok().and_then(PositionHash::new),
        }))
    }

    /// Returns `record` with `batch`, if it is a transaction's new entry, whose batch is `u64::MAX`.
    #[inline]
    pub fn assign_batch(record: RecordRef<'_>, batch: u64) -> Option<Record> {
        let entry = Self::from_record(record).ok()?.filter(|entry| entry.batch == u64::MAX)?;
        Some(Self { batch, ..entry }.to_record(record.get_key()))
    }

    pub fn to_record(self, key: Key<'_>) -> Record {
        let (suffix, suffix_length) = match (self.receipt_ms, self.mirror_id) {
            (Some(receipt_ms), _) if self.position_hash.is_some() => (receipt_ms, 13),
            (Some(receipt_ms), _) => (receipt_ms, 8 + usize::from(self.is_unblocked)),
            (None, Some(id)) => (id, id.ilog2() as usize / 8 + 1),
            (None, None) => (0, 0),
        };
        let position_hash = self.position_hash.map_or(0, PositionHash::get);
        let block_word = u64::from(self.is_unblocked) | u64::from(position_hash) << 8;
        let words =
            [self.batch, self.visible_ms.unwrap_or(0), suffix, block_word].map(u64::to_le_bytes);
        Record::new(
            key,
            RecordKind::Ledger,
            Expiry::NEVER,
            &words.as_flattened()[..16 + suffix_length],
        )
    }

    /// Returns the time from which the block of this ERASE counts, or `u64::MAX` if it is not known yet.
    /// The receipt's time can be far too early: in an outage, or while the clocks disagree.
    pub fn get_block_time_ms(self) -> u64 {
        self.visible_ms.unwrap_or(u64::MAX)
    }

    /// Returns whether this is the entry of an ERASE that applies to a source of any time (L10).
    pub fn applies_to_newer_sources(self) -> bool {
        self.receipt_ms.is_some() && !self.is_unblocked
    }

    /// Returns whether this is the entry of a write that no import or restore needs.
    pub fn is_obsolete(self, key: Key<'_>, retention: Retention) -> bool {
        (Deletion::Write.is_kind_of(key) && self.batch < retention.first_tracked_batch)
            || (RestoreEntry::is_only_for_snapshots(key)
                && self.batch < retention.first_restorable_batch)
    }

    pub(crate) fn apply_retention(self, key: Key<'_>, retention: Retention) -> Option<Record> {
        if self.is_obsolete(key, retention) {
            return Some(Record::new_tombstone(key));
        } else if Deletion::Expiry.is_kind_of(key) {
            let end_ms = self.visible_ms?;
            return match retention.max_ledger_ms {
                // The version has ended by a clock that is being lowered.
                Some(max_ms) if max_ms < end_ms && end_ms <= retention.now_ms => {
                    Some(Self::for_expiry(self.batch, max_ms).to_record(key))
                }
                _ => (end_ms < retention.erased_before_ms).then(|| Record::new_tombstone(key)),
            };
        } else if let Some(max_ms) = retention.max_ledger_ms
            && self.visible_ms.is_none_or(|visible_ms| visible_ms > max_ms)
        {
            return Some(Self { visible_ms: Some(max_ms), ..self }.to_record(key));
        } else if self.visible_ms.is_none() {
            let (_, time_ms) = retention.ledger_commit.filter(|(batch, _)| self.batch <= *batch)?;
            return Some(Self { visible_ms: Some(time_ms), ..self }.to_record(key));
        }
        (self.get_discard_ms()? < retention.ledger_floor_ms).then(|| Record::new_tombstone(key))
    }

    /// Returns the time that the floor must exceed to discard this entry, or `None` to keep it.
    pub(crate) fn get_discard_ms(self) -> Option<u64> {
        self.visible_ms.filter(|_| self.receipt_ms.is_none())
    }
}

/// What a manifest holds of its namespace's ledger.
#[derive(Clone, PartialEq, Eq, Serialize, prost::Message)]
pub struct LedgerInfo {
    /// Every deletion that became visible at or after this time has an entry. `None` if entries may
    /// be missing; the next owner then sets it to its own time.
    #[prost(uint64, optional, tag = "1")]
    pub floor_ms: Option<u64>,
    /// No entry is older, so retention does not raise the floor to an earlier time.
    #[prost(uint64, tag = "2")]
    pub start_ms: u64,
    /// The batch of the last FLUSHALL that `cleared_ms` accounts for.
    #[prost(uint64, tag = "3")]
    pub cleared_batch: u64,
    /// When that batch became visible. `None` if it precedes the ledger.
    #[prost(uint64, optional, tag = "4")]
    pub cleared_ms: Option<u64>,
    /// Identifies the [`LedgerKey`] of all entries above the floor.
    #[prost(fixed64, tag = "5")]
    pub key_fingerprint: u64,
    /// The times of the entries in log segments, oldest first. A successor gives its own time to later batches.
    #[prost(message, repeated, tag = "6")]
    pub commit_times: Vec<CommitTime>,
    /// Every deletion of a later batch has an entry. An owner of an earlier release omits it.
    #[prost(uint64, optional, tag = "7")]
    pub floor_batch: Option<u64>,
    /// Dates every entry that a run holds without a time, unless a run is provisional. If it is
    /// absent, a successor gives them its own time.
    #[prost(message, optional, tag = "8")]
    pub covering_commit: Option<CommitTime>,
    /// Oldest first. An owner of an earlier release drops them.
    #[prost(message, repeated, tag = "9")]
    pub branches: Vec<Branch>,
    /// A live source may have deleted data before this time without an entry. It is a floor for every
    /// source except a mirror. An owner of an earlier release drops it.
    #[prost(uint64, optional, tag = "10")]
    pub migration_floor_ms: Option<u64>,
    /// Oldest first. An owner of an earlier release drops them, and so ends those imports.
    #[prost(message, repeated, tag = "11")]
    pub tracked_imports: Vec<TrackedImport>,
    /// While it has an element, every source except a mirror is refused.
    #[prost(message, repeated, tag = "20")]
    pub open_migrations: Vec<OpenMigration>,
    /// Every entry of ERASE through this position has a copy in the erase index (B4).
    #[prost(fixed64, optional, tag = "30")]
    pub indexed_position: Option<Position>,
}

impl LedgerInfo {
    /// Returns `indexed_position`, unless a repair may have dropped copies.
    pub fn get_indexed_position(&self) -> Option<Position> {
        self.floor_ms.and(self.indexed_position)
    }
}

/// Stands for the [`Deletion::Expiry`] entries that rows through `last_batch` may lack, for every key (L7).
#[derive(Clone, Copy, PartialEq, Eq, Serialize, prost::Message)]
pub struct UnrecordedExpiry {
    #[prost(uint64, tag = "1")]
    pub last_batch: u64,
    #[prost(uint64, tag = "2")]
    pub end_ms: u64,
}

impl UnrecordedExpiry {
    /// Returns a value that stands for both `self` and `other`.
    pub fn combine(self, other: Self) -> Self {
        Self {
            last_batch: self.last_batch.max(other.last_batch),
            end_ms: self.end_ms.max(other.end_ms),
        }
    }
}

/// A run of `tierkv migrate`, whose source may have deleted data without an entry at any time (L5).
#[derive(Clone, Copy, PartialEq, Eq, Serialize, prost::Message)]
pub struct OpenMigration {
    #[prost(fixed64, tag = "1")]
    pub run_id: u64,
    /// Identifies the migrated keys. A later run with the same value replaces this one.
    #[prost(fixed64, tag = "2")]
    pub prefix_digest: u64,
    /// Its rows are refused.
    #[prost(bool, tag = "3")]
    pub is_closing: bool,
}

/// An import during which each write adds a [`Deletion::Write`] entry (L9).
#[derive(Clone, Copy, PartialEq, Eq, Serialize, prost::Message)]
pub struct TrackedImport {
    #[prost(fixed64, tag = "1")]
    pub job_id: u64,
    /// The entries from this batch on are of writes that were acknowledged after the import started.
    #[prost(uint64, tag = "2")]
    pub first_batch: u64,
    #[prost(uint64, tag = "3")]
    pub expiry_ms: u64,
    /// The TTL classes of the entries count from this time or a later one. An owner of 0.2.0 resets it to 0.
    #[prost(uint64, tag = "4")]
    pub start_ms: u64,
}

/// Every batch through `last_batch` was visible at `visible_ms`.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, prost::Message)]
pub struct CommitTime {
    #[prost(uint64, tag = "1")]
    pub last_batch: u64,
    #[prost(uint64, tag = "2")]
    pub visible_ms: u64,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::KeyHasher;

    #[test]
    fn entry_keys_are_distinct_and_stay_in_the_slot() {
        let (ledger_key, hasher) = (LedgerKey::from_secret(b"secret"), KeyHasher::new(1));
        let (key, longer_key) = (hasher.hash_key(b"{a}"), hasher.hash_key(b"{a}b"));
        let row_keys = ledger_key.compute_row_keys(key);
        assert!(row_keys.iter().all(|entry_key| entry_key.position == row_keys[0].position));
        let other_keys = [
            ledger_key.compute_entry_key(key, Deletion::Field(b"bc")),
            ledger_key.compute_entry_key(longer_key, Deletion::Field(b"c")),
            LedgerKey::from_secret(b"other").compute_entry_key(key, Deletion::Key),
        ];
        let keys: std::collections::BTreeSet<_> =
            row_keys.iter().chain(&other_keys).map(EntryKey::view).collect();
        assert_eq!(keys.len(), 6);
        assert!(
            keys.iter().all(|entry| entry.get_slot() == key.get_slot() && entry.position & 1 == 1)
        );
    }

    /// Stored ledgers and issued receipts depend on these values.
    #[test]
    fn digests_do_not_change() {
        let (ledger_key, key) =
            (LedgerKey::from_secret(b"secret"), KeyHasher::new(1).hash_key(b"a"));
        let encode_key = |deletion| hex::encode(ledger_key.compute_entry_key(key, deletion).bytes);
        assert_eq!(
            [
                encode_key(Deletion::Erase),
                encode_key(Deletion::Field(b"b")),
                format!("{ledger_key:?}")
            ],
            [
                "5b4113605bfaf16031e49f3f4614710701",
                "060f88021952f0697e5487fb7b9819cf03",
                "LedgerKey(6f9866bd7068434f)"
            ]
        );
    }

    #[test]
    fn compaction_gives_a_time_only_to_a_visible_entry_without_one() {
        let key = Key { position: 1, bytes: b"digest" };
        let create_record = |visible_ms| {
            LedgerEntry { batch: 7, visible_ms, ..LedgerEntry::default() }.to_record(key)
        };
        let retention = Retention { ledger_commit: Some((7, 50)), ..Retention::default() };
        let results = [None, Some(10)]
            .map(|time_ms| create_record(time_ms).view().apply_retention(retention));
        assert_eq!(results, [Ok(Some(create_record(Some(50)))), Ok(None)]);
        let earlier = Retention { ledger_commit: Some((6, 50)), ..retention };
        assert_eq!(create_record(None).view().apply_retention(earlier), Ok(None));
    }

    #[test]
    fn retention_discards_only_flushed_entries_below_the_floor_and_no_erase() {
        let key = Key { position: 1, bytes: b"digest" };
        for (visible_ms, receipt_ms, is_discarded) in [
            (Some(99), None, true),
            (Some(100), None, false),
            (None, None, false),
            (Some(99), Some(98), false),
        ] {
            let entry = LedgerEntry { batch: 7, visible_ms, receipt_ms, ..LedgerEntry::default() };
            let record = entry.to_record(key);
            assert_eq!(LedgerEntry::from_record(record.view()), Ok(Some(entry)));
            let retention = Retention { ledger_floor_ms: 100, ..Retention::default() };
            let expected = is_discarded.then(|| Record::new_tombstone(key));
            assert_eq!(record.view().apply_retention(retention), Ok(expected));
        }
    }
}
