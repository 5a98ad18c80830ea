//! The manifest of a namespace. See `docs/formats/manifest.md`.

use bytes::Bytes;
use serde::Serialize;

use crate::envelope::Envelope;
use crate::error::FormatError;
use crate::features::FeatureSet;
use crate::ledger::LedgerInfo;
use crate::segment::PositionDigest;
use crate::{SegmentInfo, TreeManifest};

const MANIFEST: Envelope = Envelope { name: "manifest", magic: *b"TKVM", version: 2 };

/// The owner or a witness of a namespace (V1).
#[derive(Clone, PartialEq, Eq, Serialize, prost::Message)]
pub struct NamedProcess {
    #[prost(string, tag = "1")]
    pub node_id: String,
    /// Random for each process.
    #[prost(fixed64, tag = "2")]
    pub process_id: u64,
    /// Identifies the locked cache directory.
    #[prost(fixed64, tag = "3")]
    pub disk_id: u64,
}

/// One group commit that is not yet in a sorted run.
#[derive(Clone, PartialEq, Eq, Serialize, prost::Message)]
pub struct LogEntry {
    #[prost(uint64, tag = "1")]
    pub batch: u64,
    #[prost(message, required, tag = "2")]
    pub segment: SegmentInfo,
    /// A copy of the segment, present until its upload is proven (E1-E3).
    #[prost(bytes = "bytes", optional, tag = "3")]
    #[serde(skip)]
    pub embedded_copy: Option<Bytes>,
    /// Limits damage of the segment to its own keys. Absent once a later log holds it.
    #[prost(message, optional, tag = "25")]
    #[serde(skip)]
    pub digest: Option<PositionDigest>,
}

/// The merges that erasure has finished. Without it, an owner only repeats the last one.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, prost::Message)]
pub struct ErasureProgress {
    /// The last merge discarded what died before this time, outside damaged objects.
    #[prost(uint64, tag = "1")]
    pub merged_before_ms: u64,
    /// No object that the manifest names holds data that died before this time.
    #[prost(uint64, tag = "2")]
    pub cleaned_before_ms: u64,
}

/// The published state of a namespace.
#[derive(Clone, PartialEq, Serialize, prost::Message)]
#[prost(skip_debug)]
pub struct Manifest {
    /// Random for each HTTP request, so that no two uploads have the same ETag (M2).
    #[prost(fixed64, tag = "1")]
    pub nonce: u64,
    #[prost(fixed64, tag = "2")]
    pub cluster_id: u64,
    #[prost(uint32, tag = "3")]
    pub namespace: u32,
    #[prost(uint64, tag = "4")]
    pub sequence: u64,
    #[prost(uint64, tag = "5")]
    pub epoch: u64,
    /// `None` until the first activation.
    #[prost(message, optional, tag = "6")]
    pub owner: Option<NamedProcess>,
    /// Node IDs.
    #[prost(string, repeated, tag = "7")]
    pub witnesses: Vec<String>,
    /// The process of each of `witnesses`. Release 0.1.0 omits it.
    #[prost(message, repeated, tag = "35")]
    pub witness_processes: Vec<NamedProcess>,
    /// How long the owner may reuse a confirmation. Release 0.1.0 omits it.
    #[prost(uint64, tag = "36")]
    pub read_lease_ms: u64,
    /// The owner stopped serving before it published this, so a successor need not revoke it.
    #[prost(bool, tag = "8")]
    pub is_released: bool,
    #[prost(uint64, tag = "9")]
    pub last_batch: u64,
    /// The namespace clock (R4).
    #[prost(uint64, tag = "10")]
    pub clock_ms: u64,
    /// Request IDs that carry an earlier time are refused (W8).
    #[prost(uint64, tag = "11")]
    pub request_floor_ms: u64,
    /// Everything that was deleted, overwritten or expired before this time is physically gone.
    #[prost(uint64, tag = "12")]
    pub erased_before_ms: u64,
    #[prost(message, optional, tag = "41")]
    pub erasure_progress: Option<ErasureProgress>,
    /// `None` until the namespace records deletes.
    #[prost(message, optional, tag = "40")]
    pub ledger: Option<LedgerInfo>,
    /// Oldest first, and newer than every run of `tree`.
    #[prost(message, repeated, tag = "13")]
    pub logs: Vec<LogEntry>,
    #[prost(message, required, tag = "14")]
    pub tree: TreeManifest,
    /// The [`FeatureSet`] that a reader must support. It never loses a feature.
    #[prost(uint64, tag = "15")]
    pub feature_bits: u64,
    /// In a claim, the epoch of the last activation.
    #[prost(uint64, optional, tag = "25")]
    pub owner_epoch: Option<u64>,
}

impl Manifest {
    pub fn set_witnesses(&mut self, processes: Vec<NamedProcess>) {
        self.witnesses = processes.iter().map(|process| process.node_id.clone()).collect();
        self.witness_processes = processes;
    }

    pub fn get_features(&self) -> FeatureSet {
        FeatureSet::from_bits(self.feature_bits)
    }

    pub fn to_bytes(&self) -> Bytes {
        self.get_features().encode_object(MANIFEST, self)
    }

    pub fn from_bytes(bytes: &Bytes) -> Result<Self, FormatError> {
        let manifest: Self = MANIFEST.decode(bytes)?;
        manifest.get_features().check_support(MANIFEST.name)?;
        let mut parts = manifest.tree.runs.iter().flat_map(|run| &run.parts);
        let is_valid = parts.all(|part| part.summary.is_within_limits(part.byte_count))
            && manifest.tree.has_unique_run_ids();
        if is_valid { Ok(manifest) } else { Err(FormatError::Malformed(MANIFEST.name)) }
    }

    /// Returns the epoch in which `owner` served.
    pub fn get_owner_epoch(&self) -> u64 {
        self.owner_epoch.unwrap_or(self.epoch)
    }
}

impl std::fmt::Debug for Manifest {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            formatter,
            "Manifest(namespace {}, sequence {}, epoch {})",
            self.namespace, self.sequence, self.epoch
        )
    }
}
