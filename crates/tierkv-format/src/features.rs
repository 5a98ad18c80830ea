//! The required features of format version 2. See `crates/tierkv-format/formats/manifest.md`.

use crate::envelope::Envelope;
use crate::error::FormatError;

/// An addition to the stored or peer formats that a reader must understand. The value is the index
/// of its bit in a [`FeatureSet`], and never changes after a release.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Feature {
    /// The cluster record holds the settings on which promises depend.
    ClusterSettings = 0,
    /// A manifest lists attachments to commit streams, which hold its newest batches.
    CommitStreams = 1,
    /// Table segments have version 2, with filter pages.
    PagedFilters = 2,
    /// Logs hold edits of long rows.
    LoggedEdits = 3,
    /// Deletes add ledger records, and the manifest holds the ledger's floor.
    DeletionLedger = 4,
    /// The manifest can hold an open ingest, and runs can name the objects of ingests.
    BulkIngest = 5,
    /// ERASE blocks later writes of its key, and adds a record to the erase index.
    EraseBlocks = 6,
    /// Records and edits hold sorted sets, sets and lists. Edits change strings. Logs can be merged.
    Collections = 7,
    /// The manifest lists the open migrations, during which other imports are refused.
    OpenMigrations = 8,
    /// The tree lists barriers, which no merge crosses.
    Snapshots = 9,
    /// Every node runs Lua scripts, and the bucket holds those of `SCRIPT LOAD`.
    Scripts = 10,
    /// Owners send their batches to standbys. Nothing stored changes.
    ReplicaFeed = 11,
    /// The tree lists the prefixes that `tierkv drop` has deleted.
    PrefixDrops = 12,
    /// The cluster record can name a backup, to which owners journal their deletes.
    Backup = 13,
    /// The manifest can name a term, in which a replica answers reads.
    ReplicaReads = 16,
    /// The cluster record has the revision in which its backup's location last changed.
    BackupRevision = 17,
    /// The manifest counts restores, and a barrier has the earliest expiry time of later ingests.
    RestoreHistory = 18,
    /// The name of a stored script can end with the generation in which it was loaded.
    ScriptGenerations = 19,
    /// A registration has its bucket's locations and whether it was rebuilt.
    BucketHistory = 20,
    /// A request record tells the rights of a script's user from its arguments.
    SeparateRights = 21,
}

impl Feature {
    /// The features that `init` and `upgrade` enable.
    pub const STABLE: &[Self] = &[
        Self::ClusterSettings,
        Self::CommitStreams,
        Self::PagedFilters,
        Self::LoggedEdits,
        Self::DeletionLedger,
        Self::BulkIngest,
        Self::EraseBlocks,
        Self::Collections,
        Self::OpenMigrations,
        Self::Snapshots,
        Self::Scripts,
        Self::ScriptGenerations,
        Self::BucketHistory,
        Self::SeparateRights,
        Self::ReplicaFeed,
        Self::PrefixDrops,
        Self::RestoreHistory,
        Self::ReplicaReads,
        Self::Backup,
        Self::BackupRevision,
    ];
    /// The features that this release reads, but that only tests enable.
    pub const UNSTABLE: &[Self] = &[];
}

/// The empty set is format version 1, and any other set is version 2.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FeatureSet(u64);

impl FeatureSet {
    pub const EMPTY: Self = Self(0);
    pub const STABLE: Self = Self::from_features(Feature::STABLE);
    pub const SUPPORTED: Self = Self::STABLE.union(Self::from_features(Feature::UNSTABLE));

    pub const fn from_features(features: &[Feature]) -> Self {
        match features {
            [] => Self::EMPTY,
            [first, rest @ ..] => Self(1 << *first as u32).union(Self::from_features(rest)),
        }
    }

    pub const fn from_bits(bits: u64) -> Self {
        Self(bits)
    }

    pub const fn to_bits(self) -> u64 {
        self.0
    }

    pub const fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub const fn intersection(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }

    #[inline]
    pub const fn contains(self, feature: Feature) -> bool {
        self.0 & (1 << feature as u32) != 0
    }

    pub const fn is_superset(self, other: Self) -> bool {
        other.0 & !self.0 == 0
    }

    pub const fn get_format_version(self) -> u32 {
        if self.0 == 0 { 1 } else { 2 }
    }

    /// Encodes `message`, which requires these features, with their format version.
    pub(crate) fn encode_object(
        self,
        envelope: Envelope,
        message: &impl prost::Message,
    ) -> bytes::Bytes {
        Envelope { version: self.get_format_version(), ..envelope }.encode(message)
    }

    /// Fails if an object of kind `format` with these features cannot be read by this release.
    pub(crate) fn check_support(self, format: &'static str) -> Result<(), FormatError> {
        match self.0 & !Self::SUPPORTED.0 {
            0 => Ok(()),
            bits => Err(FormatError::UnknownFeature { format, feature: bits.trailing_zeros() }),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ClusterRecord, Manifest};

    #[test]
    fn version_is_2_only_with_features() {
        for (features, expected_version) in [(FeatureSet::EMPTY, 1), (FeatureSet::STABLE, 2)] {
            let manifest = Manifest { feature_bits: features.to_bits(), ..Manifest::default() };
            let record = ClusterRecord { features, namespace_count: 1, ..ClusterRecord::default() };
            assert_eq!([manifest.to_bytes()[4], record.to_bytes()[4]], [expected_version; 2]);
            assert_eq!(Manifest::from_bytes(&manifest.to_bytes()), Ok(manifest));
            assert!(ClusterRecord::from_bytes(&record.to_bytes()) == Ok(record));
        }
    }

    #[test]
    fn unknown_feature_is_an_error() {
        let features = FeatureSet::from_bits(1 << 63 | 1);
        let manifest = Manifest { feature_bits: features.to_bits(), ..Manifest::default() };
        let record = ClusterRecord { features, namespace_count: 1, ..ClusterRecord::default() };
        assert_eq!(
            Manifest::from_bytes(&manifest.to_bytes()).err(),
            Some(FormatError::UnknownFeature { format: "manifest", feature: 63 })
        );
        assert_eq!(
            ClusterRecord::from_bytes(&record.to_bytes()).err(),
            Some(FormatError::UnknownFeature { format: "cluster record", feature: 63 })
        );
    }
}
