//! The sorted runs of a namespace, as its manifest holds them. See `crates/tierkv-format/formats/run-index.md`.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use serde::Serialize;

use crate::barrier::Barrier;
use crate::dropped_prefix::DroppedPrefix;
use crate::heat_summary::HeatInfo;
use crate::id::{SegmentId, SegmentKind};
use crate::ingest::IngestInfo;
use crate::key::Position;
use crate::ledger::UnrecordedExpiry;
use crate::manifest::LogEntry;
use crate::run_index::ObjectInfo;
use crate::segment::{RecordSummary, SegmentInfo};

#[derive(Clone, PartialEq, Eq, Serialize, prost::Message)]
pub struct TreeManifest {
    /// Newest first.
    #[prost(message, repeated, tag = "1")]
    pub runs: Vec<RunInfo>,
    /// In runs whose `last_batch` is at most this, only request records count (FLUSHALL).
    #[prost(uint64, optional, tag = "2")]
    pub cleared_through_batch: Option<u64>,
    /// In position order, without overlap.
    #[prost(message, repeated, tag = "3")]
    pub heat_summaries: Vec<HeatInfo>,
    #[prost(message, optional, tag = "4")]
    pub ingest: Option<IngestInfo>,
    /// The jobs of the latest committed ingests, newest first.
    #[prost(fixed64, repeated, tag = "5")]
    pub committed_job_ids: Vec<u64>,
    /// Oldest first.
    #[prost(message, repeated, tag = "6")]
    pub barriers: Vec<Barrier>,
    /// Oldest first.
    #[prost(message, repeated, tag = "7")]
    pub dropped_prefixes: Vec<DroppedPrefix>,
    #[prost(message, optional, tag = "30")]
    pub unrecorded_expiry: Option<UnrecordedExpiry>,
}

impl TreeManifest {
    /// Returns the number of the last drop, or 0.
    pub fn get_drop_number(&self) -> u64 {
        self.dropped_prefixes.last().map_or(0, |dropped| dropped.number)
    }

    pub fn has_provisional_run(&self) -> bool {
        self.runs.iter().any(|run| !run.source_logs.is_empty())
    }

    pub(crate) fn has_unique_run_ids(&self) -> bool {
        self.runs.iter().map(|run| run.id).collect::<BTreeSet<_>>().len() == self.runs.len()
    }
}

/// At most one version of each key, in segments that do not overlap.
#[derive(Clone, PartialEq, Eq, Serialize, prost::Message)]
pub struct RunInfo {
    #[prost(fixed64, tag = "1")]
    pub id: u64,
    #[prost(uint64, tag = "2")]
    pub first_batch: u64,
    #[prost(uint64, tag = "3")]
    pub last_batch: u64,
    /// Records below this position have been merged into another run, and do not count.
    #[prost(fixed64, tag = "4")]
    pub first_position: Position,
    /// In position order, without overlap.
    #[prost(message, repeated, tag = "5")]
    pub parts: Vec<RunPart>,
    /// Where a key that this run does not hold must not be looked up in older runs. Newest
    /// first: the first entry that affects a key decides.
    #[prost(message, repeated, tag = "6")]
    pub damage: Vec<DamageInfo>,
    /// The number of directly older runs that an unfinished compaction is merging into this one.
    #[prost(uint32, tag = "7")]
    pub pending_input_count: u32,
    /// Set if an erasure started the merge into this run: the time before which it erases.
    #[prost(uint64, optional, tag = "8")]
    pub erasure_ms: Option<u64>,
    /// A bulk ingest inserted the run, which may be far larger than older ones.
    #[prost(bool, tag = "9")]
    pub is_ingested: bool,
    /// If not empty, the run is provisional: it stands in for these logs, of which some were unreadable.
    #[prost(message, repeated, tag = "25")]
    pub source_logs: Vec<LogEntry>,
}

/// Consecutive segments of a run, listed either inline or in a run index.
#[derive(Clone, PartialEq, Eq, Serialize, prost::Message)]
pub struct RunPart {
    #[prost(fixed64, tag = "1")]
    pub first_position: Position,
    #[prost(fixed64, tag = "2")]
    pub last_position: Position,
    #[prost(uint32, tag = "3")]
    pub segment_count: u32,
    /// The total length of the segments.
    #[prost(uint64, tag = "4")]
    pub byte_count: u64,
    #[prost(message, required, tag = "5")]
    pub summary: RecordSummary,
    /// Identical run indexes under different IDs. Empty if the segments are inline.
    #[prost(message, repeated, tag = "6")]
    pub index_copies: Vec<ObjectInfo>,
    #[prost(message, repeated, tag = "7")]
    pub inline_segments: Vec<SegmentInfo>,
}

/// Positions whose records were in a corrupt or missing object (P5).
#[derive(Clone, Copy, PartialEq, Eq, Serialize, prost::Message)]
pub struct DamageInfo {
    #[prost(fixed64, tag = "1")]
    pub first_position: Position,
    #[prost(fixed64, tag = "2")]
    pub last_position: Position,
    #[prost(message, required, tag = "3")]
    pub object: SegmentId,
    #[prost(bool, tag = "4")]
    pub is_log_segment: bool,
    /// A FLUSHALL followed the damage, so it affects only request records.
    #[prost(bool, tag = "5")]
    pub is_request_only: bool,
    /// An operator gave the data up: affected keys read as absent instead of as an error.
    #[prost(bool, tag = "6")]
    pub is_dropped: bool,
    /// A copy of the object's filter. A position that it excludes is not affected.
    #[prost(message, optional, tag = "7")]
    pub filter: Option<ObjectInfo>,
    /// It is unknown whether the log's records are the newest versions, so reading it ends nothing.
    #[prost(bool, tag = "25")]
    pub is_uncertain: bool,
}

impl DamageInfo {
    pub fn new(positions: RangeInclusive<Position>, object: SegmentId, kind: SegmentKind) -> Self {
        Self {
            first_position: *positions.start(),
            last_position: *positions.end(),
            object,
            is_log_segment: kind == SegmentKind::Log,
            is_request_only: false,
            is_dropped: false,
            filter: None,
            is_uncertain: false,
        }
    }

    pub fn get_positions(&self) -> RangeInclusive<Position> {
        self.first_position..=self.last_position
    }

    pub fn get_object_kind(&self) -> SegmentKind {
        if self.is_log_segment { SegmentKind::Log } else { SegmentKind::Table }
    }

    #[inline]
    pub fn contains_position(&self, position: Position) -> bool {
        self.get_positions().contains(&position) && (!self.is_request_only || position & 1 == 1)
    }
}
