//! The manifest of a namespace. See `crates/tierkv-format/formats/manifest.md`.

use bytes::Bytes;
use serde::Serialize;

use crate::backup::CopyInfo;
use crate::envelope::Envelope;
use crate::error::FormatError;
use crate::features::{Feature, FeatureSet};
use crate::ingest::IngestInfo;
use crate::ledger::LedgerInfo;
use crate::lost_erasures::LostRange;
use crate::segment::PositionDigest;
use crate::stream::{Attachment, StreamLocation};
use crate::{SegmentInfo, StreamId, TreeManifest};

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

/// What a successor must know of an owner to revoke it.
#[derive(Clone, PartialEq, Eq, Serialize, prost::Message)]
pub struct NamedOwner {
    #[prost(message, required, tag = "1")]
    pub process: NamedProcess,
    #[prost(message, repeated, tag = "2")]
    pub witnesses: Vec<NamedProcess>,
    #[prost(uint64, tag = "3")]
    pub read_lease_ms: u64,
}

/// A period of one epoch in which a replica may answer reads (Q1).
#[derive(Clone, PartialEq, Eq, Serialize, prost::Message)]
pub struct Term {
    /// The sequence number of the manifest that opened it.
    #[prost(uint64, tag = "1")]
    pub number: u64,
    #[prost(message, required, tag = "2")]
    pub replica: NamedProcess,
    #[prost(message, repeated, tag = "3")]
    pub witnesses: Vec<NamedProcess>,
}

/// What a repeated repair can no longer derive from a manifest, because the first one has raised its clock.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, prost::Message)]
pub struct AcceptedRollback {
    /// That of the repaired manifest. The record means nothing in a later epoch.
    #[prost(uint64, tag = "1")]
    pub epoch: u64,
    /// The manifest may lack the deletes since this time.
    #[prost(uint64, tag = "2")]
    pub complete_until_ms: u64,
}

/// One group commit that is not yet in a sorted run, or a merged log of several (M5).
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
    /// For a segment in a stream log. If such an entry has neither this nor a copy, the directory
    /// was unreadable, and the batch is in the log that `segment` names or in a later one.
    #[prost(message, optional, tag = "60")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub location: Option<StreamLocation>,
    /// Present in a merged log, which holds the batches from this one through `batch`.
    #[prost(uint64, optional, tag = "26")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub first_merged_batch: Option<u64>,
}

impl LogEntry {
    pub fn is_merged(&self) -> bool {
        self.first_merged_batch.is_some()
    }

    pub fn get_first_batch(&self) -> u64 {
        self.first_merged_batch.unwrap_or(self.batch)
    }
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
    /// No later batch holds data that died before `cleaned_before_ms`.
    #[prost(uint64, tag = "60")]
    pub cleaned_through_batch: u64,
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
    /// How long the owner may reuse a confirmation. Only releases before 0.3.0 set it.
    #[prost(uint64, tag = "36")]
    pub read_lease_ms: u64,
    /// The previous owner, if it may still serve reads. Every successor must revoke it too.
    #[prost(message, optional, tag = "37")]
    pub predecessor: Option<NamedOwner>,
    /// The owner stopped serving before it published this, so a successor need not revoke it.
    #[prost(bool, tag = "8")]
    pub is_released: bool,
    /// The stream of an open attachment holds the later batches.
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
    /// Of the ingests that ended without a commit, the one that expires last.
    #[prost(message, optional, tag = "42")]
    pub abandoned_ingest: Option<IngestInfo>,
    /// The ingest that committed last. Its `lifetime_ms` ends at the commit.
    #[prost(message, optional, tag = "43")]
    pub committed_ingest: Option<IngestInfo>,
    /// The restores that have begun since [`Feature::RestoreHistory`] was enabled.
    #[prost(uint64, tag = "44")]
    pub restore_count: u64,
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
    /// Oldest first. Only the last can be open. An ended one stays until erasure has emptied its stream.
    #[prost(message, repeated, tag = "60")]
    pub attachments: Vec<Attachment>,
    /// How many of the batches through `last_batch` were committed by streams.
    #[prost(uint64, tag = "61")]
    pub stream_batch_count: u64,
    /// The revision of the cluster record whose settings the writer of this manifest used (B5).
    #[prost(uint64, tag = "70")]
    pub settings_revision: u64,
    /// A term that may not have ended. See [`Manifest::get_open_term`].
    #[prost(message, optional, tag = "90")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub term: Option<Term>,
    /// Where a repair may have dropped both records of an ERASE (B7).
    #[prost(message, repeated, tag = "71")]
    pub lost_erasures: Vec<LostRange>,
    #[prost(message, optional, tag = "72")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub accepted_rollback: Option<AcceptedRollback>,
    /// Each delete that this manifest and its stream lack is journaled to this backup, unless it is 0 (Z1).
    #[prost(fixed64, tag = "80")]
    pub backup_id: u64,
    #[prost(message, optional, tag = "81")]
    pub copy: Option<CopyInfo>,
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

    /// Replaces `tree`, and records a restore that this begins and an ingest that this ends.
    pub fn set_tree(&mut self, tree: TreeManifest) {
        let begun =
            tree.ingest.filter(|ingest| self.tree.ingest.is_none_or(|open| open.id != ingest.id));
        if begun.is_some_and(|ingest| ingest.snapshot_batch.is_some())
            && self.get_features().contains(Feature::RestoreHistory)
        {
            self.restore_count += 1;
        }
        let mut ended =
            self.tree.ingest.filter(|ingest| tree.ingest.is_none_or(|open| open.id != ingest.id));
        if let Some(ingest) =
            ended.take_if(|ingest| tree.committed_job_ids.contains(&ingest.job_id))
        {
            let lifetime_ms = Some(self.clock_ms.saturating_sub(ingest.start_ms));
            self.committed_ingest = Some(IngestInfo { lifetime_ms, ..ingest });
        }
        let abandoned = self.abandoned_ingest.into_iter().chain(ended);
        (self.abandoned_ingest, self.tree) =
            (abandoned.max_by_key(IngestInfo::get_expiry_ms), tree);
    }

    pub fn get_open_attachment(&self) -> Option<Attachment> {
        self.attachments.last().copied().filter(|attachment| attachment.through_batch.is_none())
    }

    /// Returns the streams that may hold batches through `last_batch`, flushed or not.
    pub fn list_streams(&self, last_batch: u64) -> Vec<StreamId> {
        let attachments = self.attachments.iter().filter(|each| each.first_batch <= last_batch);
        let mut streams: Vec<_> = attachments.map(|attachment| attachment.stream).collect();
        streams.dedup();
        streams
    }

    /// Returns a number that each swap and each batch of a stream increases by one.
    pub fn get_commit_sequence(&self) -> u64 {
        self.sequence.saturating_add(self.stream_batch_count)
    }

    /// Returns the last batch that is in the runs, with all earlier ones.
    pub fn get_flushed_batch(&self) -> u64 {
        self.logs.first().map_or(self.last_batch, |log| log.get_first_batch().saturating_sub(1))
    }

    /// Returns the merged logs, and the others, which follow them.
    pub fn split_merged_logs(&self) -> (&[LogEntry], &[LogEntry]) {
        self.logs.split_at(self.logs.partition_point(LogEntry::is_merged))
    }

    /// Returns the last batch that is in the runs or in a merged log, with all earlier ones.
    pub fn get_merged_batch(&self) -> u64 {
        self.split_merged_logs().0.last().map_or(self.get_flushed_batch(), |log| log.batch)
    }

    /// Returns a batch after which every deletion has a ledger entry.
    pub fn get_floor_batch(&self) -> u64 {
        match &self.ledger {
            Some(LedgerInfo { floor_batch: Some(batch), .. }) => *batch,
            Some(LedgerInfo { floor_ms: Some(0), .. }) => 0,
            _ => self.last_batch,
        }
    }

    /// Raises `last_batch` to `batch`, which the stream of the open attachment has committed.
    pub fn advance_to_stream_batch(&mut self, batch: u64) {
        self.stream_batch_count += batch.saturating_sub(self.last_batch);
        self.last_batch = self.last_batch.max(batch);
    }

    /// Ends the open attachment, and names `logs`: its stream's batches after `last_batch`.
    ///
    /// # Panics
    /// If no attachment is open, or if `logs` does not continue `last_batch` without a gap.
    pub fn end_attachment(&mut self, logs: impl IntoIterator<Item = LogEntry>) {
        for log in logs {
            assert_eq!(log.batch, self.last_batch + 1, "{self:?} would skip or repeat a batch");
            self.advance_to_stream_batch(log.batch);
            self.logs.push(log);
        }
        let open = self.attachments.last_mut().filter(|last| last.through_batch.is_none());
        open.expect("an attachment is open").through_batch = Some(self.last_batch);
    }

    /// Returns the term that a successor must end before it serves (Q7). A release follows the end of
    /// the term, or of all processes.
    pub fn get_open_term(&self) -> Option<&Term> {
        self.term.as_ref().filter(|_| self.owner.is_some() && !self.is_released)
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
