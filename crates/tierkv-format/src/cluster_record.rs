//! The cluster record. See `crates/tierkv-format/formats/manifest.md`.

use std::collections::BTreeSet;

use bytes::Bytes;

use crate::backup::BackupLocation;
use crate::barrier::StoredSchedule;
use crate::envelope::Envelope;
use crate::error::FormatError;
use crate::features::{Feature, FeatureSet};
use crate::key::{KeyHasher, SLOT_COUNT, SlotMap};

const CLUSTER_RECORD: Envelope = Envelope { name: "cluster record", magic: *b"TKVC", version: 2 };
const EARLIER_REVISION_LIMIT: usize = 256;

/// What all nodes of a cluster must agree on. The first four fields never change.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct ClusterRecord {
    pub cluster_id: u64,
    pub hash_seed: u64,
    /// The key of request digests and, in format version 1, of peer messages.
    pub secret: [u8; 32],
    pub namespace_count: u16,
    /// Increases with each change.
    pub revision: u64,
    /// Never loses a feature.
    pub features: FeatureSet,
    pub settings: StoredSettings,
    /// Identifies a ledger key that is kept outside the bucket. `None` if it derives from `secret`.
    pub ledger_key_fingerprint: Option<u64>,
    /// The key of peer messages, from format version 2 on.
    pub peer_secret: Option<[u8; 32]>,
    /// The latest revisions from which this one descends, oldest first. After a restore, a revision
    /// number can have been used twice.
    pub earlier_revisions: Vec<SettingsRevision>,
    pub backup: Option<BackupLocation>,
    /// Every revision from this one on has the current `backup`. It needs [`Feature::BackupRevision`].
    pub backup_revision: Option<u64>,
    /// Present while this bucket is a backup, on which no node may run.
    pub source: Option<BackupLocation>,
    /// The sources from before a promotion, and detached backups. Erasure waits until they are forgotten (Z7).
    pub former_stores: Vec<BackupLocation>,
    /// A cutover to `backup` has begun, so no node may start (Z8).
    pub is_retired: bool,
}

/// The settings of one revision of the cluster record.
#[derive(Clone, PartialEq, Eq, prost::Message)]
pub struct SettingsRevision {
    #[prost(uint64, tag = "1")]
    pub revision: u64,
    #[prost(message, required, tag = "2")]
    pub settings: StoredSettings,
}

/// The settings on which promises depend. `None` means that nobody has chosen a value.
#[derive(Clone, PartialEq, Eq, prost::Message)]
pub struct StoredSettings {
    #[prost(uint64, optional, tag = "1")]
    pub erasure_deadline_ms: Option<u64>,
    #[prost(uint64, optional, tag = "2")]
    pub request_id_retention_ms: Option<u64>,
    #[prost(uint64, optional, tag = "3")]
    pub max_clock_skew_ms: Option<u64>,
    #[prost(uint64, optional, tag = "40")]
    pub ledger_retention_ms: Option<u64>,
    /// `u64::MAX` means forever.
    #[prost(uint64, optional, tag = "41")]
    pub erase_block_ms: Option<u64>,
    #[prost(message, optional, tag = "42")]
    pub erase_prefixes: Option<KeyPrefixes>,
    #[prost(message, optional, tag = "43")]
    pub snapshots: Option<StoredSchedule>,
}

/// A set of key prefixes, in order.
#[derive(Clone, PartialEq, Eq, prost::Message)]
pub struct KeyPrefixes {
    #[prost(string, repeated, tag = "1")]
    pub prefixes: Vec<String>,
}

impl FromIterator<String> for KeyPrefixes {
    fn from_iter<I: IntoIterator<Item = String>>(prefixes: I) -> Self {
        Self { prefixes: Vec::from_iter(BTreeSet::from_iter(prefixes)) }
    }
}

impl StoredSettings {
    /// Returns these settings, with `other` supplying the missing ones.
    pub fn or(&self, other: &Self) -> Self {
        Self {
            erasure_deadline_ms: self.erasure_deadline_ms.or(other.erasure_deadline_ms),
            request_id_retention_ms: self.request_id_retention_ms.or(other.request_id_retention_ms),
            max_clock_skew_ms: self.max_clock_skew_ms.or(other.max_clock_skew_ms),
            ledger_retention_ms: self.ledger_retention_ms.or(other.ledger_retention_ms),
            erase_block_ms: self.erase_block_ms.or(other.erase_block_ms),
            erase_prefixes: self.erase_prefixes.as_ref().or(other.erase_prefixes.as_ref()).cloned(),
            snapshots: self.snapshots.as_ref().or(other.snapshots.as_ref()).cloned(),
        }
    }

    /// Returns the settings that keep the promises of both `self` and `other`.
    pub fn select_stricter(&self, other: &Self) -> Self {
        let prefix_sets = self.erase_prefixes.iter().chain(&other.erase_prefixes).cloned();
        let deadlines = [self.erasure_deadline_ms, other.erasure_deadline_ms];
        Self {
            erasure_deadline_ms: deadlines.into_iter().flatten().min(),
            request_id_retention_ms: self
                .request_id_retention_ms
                .max(other.request_id_retention_ms),
            max_clock_skew_ms: self.max_clock_skew_ms.max(other.max_clock_skew_ms),
            ledger_retention_ms: self.ledger_retention_ms.max(other.ledger_retention_ms),
            erase_block_ms: self.erase_block_ms.max(other.erase_block_ms),
            erase_prefixes: prefix_sets
                .reduce(|left, right| left.prefixes.into_iter().chain(right.prefixes).collect()),
            ..self.or(other)
        }
    }
}

#[derive(prost::Message)]
#[prost(skip_debug)]
struct StoredClusterRecord {
    #[prost(fixed64, tag = "1")]
    cluster_id: u64,
    #[prost(fixed64, tag = "2")]
    hash_seed: u64,
    #[prost(bytes = "vec", tag = "3")]
    secret: Vec<u8>,
    #[prost(uint32, tag = "4")]
    namespace_count: u32,
    #[prost(uint64, tag = "5")]
    revision: u64,
    #[prost(uint64, tag = "6")]
    feature_bits: u64,
    #[prost(message, optional, tag = "7")]
    settings: Option<StoredSettings>,
    #[prost(fixed64, optional, tag = "40")]
    ledger_key_fingerprint: Option<u64>,
    #[prost(bytes = "vec", optional, tag = "35")]
    peer_secret: Option<Vec<u8>>,
    #[prost(message, repeated, tag = "41")]
    earlier_revisions: Vec<SettingsRevision>,
    #[prost(message, optional, tag = "50")]
    backup: Option<BackupLocation>,
    #[prost(message, optional, tag = "51")]
    source: Option<BackupLocation>,
    #[prost(message, repeated, tag = "52")]
    former_stores: Vec<BackupLocation>,
    #[prost(bool, tag = "53")]
    is_retired: bool,
    #[prost(uint64, optional, tag = "54")]
    backup_revision: Option<u64>,
}

impl ClusterRecord {
    pub fn get_hasher(&self) -> KeyHasher {
        KeyHasher::new(self.hash_seed)
    }

    pub fn get_slot_map(&self) -> SlotMap {
        SlotMap::new(self.namespace_count)
    }

    /// Returns whether `other` is a revision of this record.
    pub fn is_same_cluster(&self, other: &Self) -> bool {
        (self.cluster_id, self.hash_seed, self.secret, self.namespace_count)
            == (other.cluster_id, other.hash_seed, other.secret, other.namespace_count)
    }

    pub fn get_settings_revision(&self) -> SettingsRevision {
        SettingsRevision { revision: self.revision, settings: self.settings.clone() }
    }

    /// Records that this revision descends from `earlier`. Format version 1 stores no settings.
    pub fn add_earlier_revision(&mut self, earlier: SettingsRevision) {
        let revisions = &mut self.earlier_revisions;
        if self.features.contains(Feature::ClusterSettings) && !revisions.contains(&earlier) {
            revisions.push(earlier);
            revisions.drain(..revisions.len().saturating_sub(EARLIER_REVISION_LIMIT));
        }
    }

    /// Makes this changed record the revision that follows `current`.
    pub fn advance_revision(&mut self, current: &Self) {
        self.add_earlier_revision(current.get_settings_revision());
        self.revision += 1;
        let backup_revision = match self.backup == current.backup {
            true => current.backup_revision.unwrap_or(current.revision),
            false => self.revision,
        };
        let is_stored = self.backup.is_some() && self.features.contains(Feature::BackupRevision);
        self.backup_revision = is_stored.then_some(backup_revision);
    }

    /// Returns whether this record is older than `other`, or had other settings at that revision number.
    pub fn lacks_revision(&self, other: &SettingsRevision) -> bool {
        let current = self.get_settings_revision();
        let revisions = || self.earlier_revisions.iter().chain([&current]);
        self.revision < other.revision
            || (revisions().any(|each| each.revision == other.revision)
                && revisions().all(|each| each != other))
    }

    pub fn to_bytes(&self) -> Bytes {
        let stored = StoredClusterRecord {
            cluster_id: self.cluster_id,
            hash_seed: self.hash_seed,
            secret: self.secret.to_vec(),
            namespace_count: self.namespace_count.into(),
            revision: self.revision,
            peer_secret: self.peer_secret.map(Vec::from),
            feature_bits: self.features.to_bits(),
            ledger_key_fingerprint: self.ledger_key_fingerprint,
            earlier_revisions: self.earlier_revisions.clone(),
            backup: self.backup.clone(),
            source: self.source.clone(),
            former_stores: self.former_stores.clone(),
            is_retired: self.is_retired,
            backup_revision: self.backup_revision,
            settings: Some(self.settings.clone())
                .filter(|settings| *settings != StoredSettings::default()),
        };
        self.features.encode_object(CLUSTER_RECORD, &stored)
    }

    pub fn from_bytes(bytes: &Bytes) -> Result<Self, FormatError> {
        let stored: StoredClusterRecord = CLUSTER_RECORD.decode(bytes)?;
        let features = FeatureSet::from_bits(stored.feature_bits);
        features.check_support(CLUSTER_RECORD.name)?;
        match stored.secret.try_into() {
            Ok(secret) if (1..=SLOT_COUNT as u32).contains(&stored.namespace_count) => Ok(Self {
                cluster_id: stored.cluster_id,
                hash_seed: stored.hash_seed,
                secret,
                namespace_count: stored.namespace_count as u16,
                revision: stored.revision,
                ledger_key_fingerprint: stored.ledger_key_fingerprint,
                earlier_revisions: stored.earlier_revisions,
                backup: stored.backup,
                source: stored.source,
                former_stores: stored.former_stores,
                is_retired: stored.is_retired,
                backup_revision: stored.backup_revision,
                peer_secret: (stored.peer_secret.map(TryInto::try_into).transpose())
                    .map_err(|_| FormatError::Malformed(CLUSTER_RECORD.name))?,
                features,
                settings: stored.settings.unwrap_or_default(),
            }),
            _ => Err(FormatError::Malformed(CLUSTER_RECORD.name)),
        }
    }
}
