//! The objects of a backup. See `crates/tierkv-format/formats/backup.md`.

use bytes::Bytes;
use serde::Serialize;

use crate::checksum::compute_crc64;
use crate::dropped_prefix::DroppedPrefix;
use crate::envelope::Envelope;
use crate::error::FormatError;
use crate::history::Branch;
use crate::ledger::{LedgerInfo, OpenMigration};

/// Holds a [`BackupFence`].
pub const FENCE_KEY: &str = "backup/fence";
/// Holds a [`BackupProgress`].
pub const PROGRESS_KEY: &str = "backup/progress";
/// 16 random hexadecimal digits follow it in the key of each [`Journal`].
pub const JOURNAL_PREFIX: &str = "backup/journal/";

/// A promotion adds this to each `stream_batch_count`. That keeps the commit sequence above any that a
/// reused cache directory knows from the source, and marks the namespace as promoted.
pub const PROMOTION_SEQUENCE_STEP: u64 = 1 << 32;

/// A backup or its source.
#[derive(Clone, PartialEq, Eq, prost::Message)]
pub struct BackupLocation {
    /// Random, and not 0. A backup and its source name each other by the same ID.
    #[prost(fixed64, tag = "1")]
    pub id: u64,
    #[prost(string, tag = "2")]
    pub url: String,
    /// `None` means that of the reader's own store. The same holds for `region`.
    #[prost(string, optional, tag = "3")]
    pub endpoint: Option<String>,
    #[prost(string, optional, tag = "4")]
    pub region: Option<String>,
    #[prost(uint64, tag = "5")]
    pub creation_ms: u64,
}

/// Marks a manifest of a backup that is not promoted.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, prost::Message)]
pub struct CopyInfo {
    /// The commit sequence of the copied manifest.
    #[prost(uint64, tag = "1")]
    pub source_sequence: u64,
    /// A promotion has begun, so no further copy may replace this one (Z6).
    #[prost(bool, tag = "2")]
    pub is_sealed: bool,
}

/// The source acknowledges deletes only while this is open (Z5).
#[derive(Clone, Copy, PartialEq, Eq, prost::Message)]
pub struct BackupFence {
    #[prost(fixed64, tag = "1")]
    pub backup_id: u64,
    #[prost(bool, tag = "2")]
    pub is_closed: bool,
    /// A cutover closed it, after a pass that copied the source's last state (Z8).
    #[prost(bool, tag = "3")]
    pub is_lossless: bool,
    /// The source has forgotten this backup, which lacks its later deletes (Z10). Release 0.3.0 ignores it.
    #[prost(bool, tag = "4")]
    pub is_forgotten: bool,
}

impl BackupFence {
    pub fn for_open_backup(backup_id: u64) -> Self {
        Self { backup_id, ..Self::default() }
    }

    pub fn for_closed_backup(backup_id: u64, is_forgotten: bool) -> Self {
        Self { backup_id, is_closed: true, is_lossless: false, is_forgotten }
    }
}

/// The name of an object that identifies the source of a backup (Z9). Both buckets have them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum SourceMarker {
    /// The source's highest number is at least the backup's.
    Pass(u64),
    /// The checksum of an address through which a process has written to the source.
    Address(u64),
}

impl SourceMarker {
    pub fn for_address(address: &str) -> Self {
        Self::Address(compute_crc64(address.as_bytes()))
    }

    pub fn get_pass_number(self) -> Option<u64> {
        match self {
            Self::Pass(number) => Some(number),
            Self::Address(_) => None,
        }
    }

    pub fn get_prefix(backup_id: u64) -> String {
        format!("backup/source/{backup_id:016x}/")
    }

    pub fn get_key(self, backup_id: u64) -> String {
        let (kind, number) = match self {
            Self::Pass(number) => ("pass", number),
            Self::Address(checksum) => ("address", checksum),
        };
        format!("{}{kind}-{number:016x}", Self::get_prefix(backup_id))
    }

    /// `name` follows [`Self::get_prefix`] in a key.
    pub fn parse_name(name: &str) -> Option<Self> {
        let (kind, digits) = name.split_once('-')?;
        let number = u64::from_str_radix(digits, 16).ok()?;
        match kind {
            "pass" => Some(Self::Pass(number)),
            "address" => Some(Self::Address(number)),
            _ => None,
        }
    }
}

/// The result of the last complete pass of `tierkv backup`.
#[derive(Clone, PartialEq, Eq, prost::Message)]
pub struct BackupProgress {
    #[prost(fixed64, tag = "1")]
    pub backup_id: u64,
    /// The backup has every write that was acknowledged before this time.
    #[prost(uint64, tag = "2")]
    pub start_ms: u64,
    /// The pass was one of `--follow`.
    #[prost(bool, tag = "3")]
    pub is_continuous: bool,
    /// By namespace.
    #[prost(message, repeated, tag = "4")]
    pub namespaces: Vec<NamespaceProgress>,
    /// Absent before the first `SCRIPT FLUSH`. Release 0.3.0 omits it.
    #[prost(message, optional, tag = "20")]
    pub scripts: Option<CurrentScripts>,
}

/// The scripts of a backup that no `SCRIPT FLUSH` had removed at a pass. Any other is a late upload, or of a later pass.
#[derive(Clone, PartialEq, Eq, prost::Message)]
pub struct CurrentScripts {
    /// The end of the keys of the scripts that were loaded since the last flush.
    #[prost(string, tag = "1")]
    pub key_suffix: String,
    /// The CRC-64 of each key without that suffix, as release 0.3.0 wrote.
    #[prost(fixed64, repeated, tag = "2")]
    pub key_checksums: Vec<u64>,
}

impl CurrentScripts {
    pub fn new<'a>(key_suffix: String, keys: impl IntoIterator<Item = &'a String>) -> Self {
        let other_keys = keys.into_iter().filter(|key| !key.ends_with(&key_suffix));
        let key_checksums = other_keys.map(|key| compute_crc64(key.as_bytes())).collect();
        Self { key_suffix, key_checksums }
    }

    pub fn contains_key(&self, key: &str) -> bool {
        key.ends_with(&self.key_suffix)
            || self.key_checksums.contains(&compute_crc64(key.as_bytes()))
    }
}

#[derive(Clone, Copy, PartialEq, Eq, prost::Message)]
pub struct NamespaceProgress {
    #[prost(uint64, tag = "1")]
    pub last_batch: u64,
    /// The pass left no object with data that died before this time. It is 0 unless the pass listed them.
    #[prost(uint64, tag = "2")]
    pub cleaned_before_ms: u64,
}

/// What the deleting transactions of one node's published batches left behind (Z4).
#[derive(Clone, PartialEq, Eq, prost::Message)]
#[prost(skip_debug)]
pub struct Journal {
    #[prost(fixed64, tag = "1")]
    pub backup_id: u64,
    #[prost(message, repeated, tag = "2")]
    pub sections: Vec<JournalSection>,
}

/// The part of a [`Journal`] for one epoch of one namespace.
#[derive(Clone, PartialEq, Eq, prost::Message)]
#[prost(skip_debug)]
pub struct JournalSection {
    #[prost(uint32, tag = "1")]
    pub namespace: u32,
    #[prost(uint64, tag = "2")]
    pub epoch: u64,
    /// The namespace clock at the last transaction.
    #[prost(uint64, tag = "3")]
    pub clock_ms: u64,
    /// The last batch that starts with a FLUSHALL.
    #[prost(uint64, optional, tag = "4")]
    pub clearing_batch: Option<u64>,
    #[prost(message, repeated, tag = "5")]
    pub records: Vec<JournalRecord>,
    /// After a drop, all that the manifest lists.
    #[prost(message, repeated, tag = "6")]
    pub dropped_prefixes: Vec<DroppedPrefix>,
    /// Release 0.3.0 omits this and `previous_batch`.
    #[prost(uint64, optional, tag = "20")]
    pub last_batch: Option<u64>,
    /// The `last_batch` of the previous stored section of this namespace and epoch (Z11).
    #[prost(uint64, optional, tag = "21")]
    pub previous_batch: Option<u64>,
    /// After the start or end of a migration. Release 0.3.0 ignores it.
    #[prost(message, optional, tag = "22")]
    pub migrations: Option<JournalMigrations>,
    /// The last of [`LedgerInfo::branches`], which identify the history of the rows (Z11). Release 0.3.0 omits them.
    #[prost(message, repeated, tag = "23")]
    pub branches: Vec<Branch>,
}

/// The fields of a published [`LedgerInfo`] that migrations change (L5).
#[derive(Clone, PartialEq, Eq, prost::Message)]
pub struct JournalMigrations {
    /// Every manifest with this batch has the change.
    #[prost(uint64, tag = "1")]
    pub batch: u64,
    #[prost(uint64, optional, tag = "2")]
    pub floor_batch: Option<u64>,
    #[prost(uint64, optional, tag = "3")]
    pub migration_floor_ms: Option<u64>,
    #[prost(message, repeated, tag = "4")]
    pub open_migrations: Vec<OpenMigration>,
}

impl JournalMigrations {
    pub fn from_ledger(batch: u64, ledger: &LedgerInfo) -> Self {
        let LedgerInfo { floor_batch, migration_floor_ms, .. } = *ledger;
        Self {
            batch,
            floor_batch,
            migration_floor_ms,
            open_migrations: ledger.open_migrations.clone(),
        }
    }

    pub fn apply_to_ledger(self, ledger: &mut LedgerInfo) {
        ledger.floor_batch = ledger.floor_batch.max(self.floor_batch);
        ledger.migration_floor_ms = ledger.migration_floor_ms.max(self.migration_floor_ms);
        ledger.open_migrations = self.open_migrations;
    }
}

#[derive(Clone, PartialEq, Eq, prost::Message)]
#[prost(skip_debug)]
pub struct JournalRecord {
    #[prost(uint64, tag = "1")]
    pub batch: u64,
    /// A whole record, never an edit.
    #[prost(bytes = "bytes", tag = "2")]
    pub bytes: Bytes,
}

/// A message that is stored as one object.
pub trait BackupObject: prost::Message + Default {
    const ENVELOPE: Envelope;

    fn to_bytes(&self) -> Bytes {
        Self::ENVELOPE.encode(self)
    }

    fn from_bytes(bytes: &Bytes) -> Result<Self, FormatError> {
        Self::ENVELOPE.decode(bytes)
    }
}

impl BackupObject for BackupFence {
    const ENVELOPE: Envelope = Envelope { name: "backup fence", magic: *b"TKVB", version: 1 };
}

impl BackupObject for BackupProgress {
    const ENVELOPE: Envelope = Envelope { name: "backup progress", magic: *b"TKVP", version: 1 };
}

impl BackupObject for Journal {
    const ENVELOPE: Envelope = Envelope { name: "backup journal", magic: *b"TKVJ", version: 1 };
}

pub fn get_journal_key(random: u64) -> String {
    format!("{JOURNAL_PREFIX}{random:016x}")
}

/// Returns the keys of the two objects that each hold one upload (Z11). Release 0.3.0 wrote only one.
pub fn list_journal_keys(random: u64) -> [String; 2] {
    [random & !1, random | 1].map(get_journal_key)
}

/// Returns a number that only the two keys of one upload share.
pub fn parse_upload_id(key: &str) -> Option<u64> {
    Some(u64::from_str_radix(key.strip_prefix(JOURNAL_PREFIX)?, 16).ok()? >> 1)
}

/// Returns the key of the journal object whose name follows [`JOURNAL_PREFIX`].
pub fn parse_journal_name(name: &str) -> Option<String> {
    u64::from_str_radix(name, 16).ok().map(get_journal_key)
}
