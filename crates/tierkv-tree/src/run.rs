//! A sorted run, with the lists of its segments loaded on demand.

use std::ops::RangeInclusive;
use std::sync::{Arc, OnceLock};

use tierkv_cache::{FilterHandle, FilterSlot, SegmentHandle};
use tierkv_format::run_index::validate_segments;
use tierkv_format::segment::RecordSummary;
use tierkv_format::{
    DamageInfo, LogEntry, ObjectInfo, Position, RunIndex, RunInfo, RunPart, SegmentId, SegmentInfo,
    SegmentKind,
};
use tierkv_runtime::instrument::record_probe;

use crate::damage::{DamagedRange, is_withdrawable};
use crate::error::ReadError;
use crate::source::{Access, Source};

/// Returns the intersection of two ranges, which may be empty.
pub(crate) fn intersect(
    left: &RangeInclusive<Position>,
    right: &RangeInclusive<Position>,
) -> RangeInclusive<Position> {
    *left.start().max(right.start())..=*left.end().min(right.end())
}

pub(crate) fn overlaps(left: &RangeInclusive<Position>, right: &RangeInclusive<Position>) -> bool {
    !intersect(left, right).is_empty()
}

pub(crate) fn describe_object(segment: &SegmentInfo) -> ObjectInfo {
    ObjectInfo { id: segment.id, length: segment.length, checksum: segment.checksum }
}

/// A segment as a lookup sees it.
pub(crate) struct ListedSegment {
    first_position: Position,
    last_position: Position,
    pub filters: FilterHandle,
    pub disk_handle: SegmentHandle,
    pub info: Arc<SegmentInfo>,
}

impl ListedSegment {
    fn new(info: Arc<SegmentInfo>, slot: Arc<FilterSlot>) -> Self {
        Self {
            first_position: info.first_position,
            last_position: info.last_position,
            filters: FilterHandle::new(slot),
            disk_handle: SegmentHandle::default(),
            info,
        }
    }

    /// Returns a copy without the positions below `position`.
    pub fn trim_below(&self, position: Position) -> Self {
        let first_position = position.max(self.first_position);
        Self { first_position, ..Self::new(self.info.clone(), self.filters.get_slot().clone()) }
    }

    #[inline]
    pub fn contains_position(&self, position: Position) -> bool {
        (self.first_position..=self.last_position).contains(&position)
    }
}

struct SegmentList {
    infos: Vec<Arc<SegmentInfo>>,
    entries: Box<[ListedSegment]>,
    /// Those of `entries`, so that a search reads few cache lines.
    last_positions: Box<[Position]>,
}

impl SegmentList {
    fn new(source: &Source, infos: Vec<Arc<SegmentInfo>>) -> Self {
        let create_entry = |info: &Arc<SegmentInfo>| {
            ListedSegment::new(info.clone(), source.get_filter_slot(info.id))
        };
        let last_positions = infos.iter().map(|info| info.last_position).collect();
        Self { entries: infos.iter().map(create_entry).collect(), last_positions, infos }
    }
}

/// Consecutive segments of a run. Their list stays in memory once loaded: about 10 MB per TB.
pub(crate) struct Part {
    pub info: RunPart,
    segments: OnceLock<SegmentList>,
}

impl Part {
    pub fn new(info: RunPart) -> Arc<Self> {
        Arc::new(Self { info, segments: OnceLock::new() })
    }

    pub fn with_segments(
        source: &Source,
        info: RunPart,
        segments: Vec<Arc<SegmentInfo>>,
    ) -> Arc<Self> {
        Arc::new(Self { info, segments: SegmentList::new(source, segments).into() })
    }

    pub fn get_positions(&self) -> RangeInclusive<Position> {
        self.info.first_position..=self.info.last_position
    }

    pub fn list_index_ids(&self) -> impl Iterator<Item = SegmentId> {
        self.info.index_copies.iter().map(|copy| copy.id)
    }

    /// Returns the object that stands for this part if its list of segments is unreadable.
    pub fn get_evidence_id(&self) -> SegmentId {
        let inline_ids = self.info.inline_segments.iter().map(|segment| segment.id);
        self.list_index_ids().chain(inline_ids).next().unwrap_or_default()
    }

    #[inline]
    pub fn get_loaded_segments(&self) -> Option<&[Arc<SegmentInfo>]> {
        self.segments.get().map(|list| &list.infos[..])
    }

    pub fn get_listed_segments(&self) -> Option<&[ListedSegment]> {
        self.segments.get().map(|list| &list.entries[..])
    }

    /// Returns the segment whose range includes `position`, or `None` if the list is not loaded.
    #[inline]
    pub fn find_listed_segment(&self, position: Position) -> Option<Option<&ListedSegment>> {
        let SegmentList { entries, last_positions, .. } = self.segments.get()?;
        let entry = entries.get(last_positions.partition_point(|last| *last < position));
        Some(entry.filter(|entry| entry.first_position <= position))
    }

    pub async fn load_segments(
        &self,
        source: &Source,
        access: Access,
    ) -> Result<&[Arc<SegmentInfo>], ReadError> {
        if let Some(segments) = self.get_loaded_segments() {
            return Ok(segments);
        }
        let segments = self.fetch_segments(source, access).await?;
        let create_list = || SegmentList::new(source, segments.into_iter().map(Arc::new).collect());
        Ok(&self.segments.get_or_init(create_list).infos)
    }

    async fn fetch_segments(
        &self,
        source: &Source,
        access: Access,
    ) -> Result<Vec<SegmentInfo>, ReadError> {
        let mut error = None;
        for copy in &self.info.index_copies {
            match source.load_object(copy, access, RunIndex::from_bytes).await {
                Ok(index) => return Ok(index.segments),
                Err(copy_error) if copy_error.is_damage() => {
                    record_probe("tree.run_index_copy_damaged");
                    error.get_or_insert(copy_error);
                }
                // The other copy may be reachable. If it is damaged, this one may still be intact.
                Err(outage) => error = Some(outage),
            }
        }
        error.map_or(Ok(()), Err)?;
        validate_segments(&self.info.inline_segments).map_err(|error| {
            let object = source.get_object_key(self.get_evidence_id(), SegmentKind::Table);
            ReadError::from_format(object, error)
        })?;
        Ok(self.info.inline_segments.clone())
    }
}

/// Returns the first of `segments` that ends at or after `position`.
#[inline]
pub(crate) fn find_segment(
    segments: &[Arc<SegmentInfo>],
    position: Position,
) -> Option<&Arc<SegmentInfo>> {
    segments.get(segments.partition_point(|segment| segment.last_position < position))
}

/// The in-memory form of a [`RunInfo`]. Versions of a run share their unchanged parts.
#[derive(Clone)]
pub(crate) struct Run {
    pub id: u64,
    pub first_batch: u64,
    pub last_batch: u64,
    pub first_position: Position,
    pub parts: Vec<Arc<Part>>,
    pub damage: Vec<DamagedRange>,
    pub pending_input_count: usize,
    pub erasure_ms: Option<u64>,
    pub is_ingested: bool,
    pub source_logs: Vec<LogEntry>,
}

impl Run {
    pub fn new(id: u64, batches: RangeInclusive<u64>) -> Self {
        Self {
            id,
            first_batch: *batches.start(),
            last_batch: *batches.end(),
            first_position: 0,
            parts: Vec::new(),
            damage: Vec::new(),
            erasure_ms: None,
            is_ingested: false,
            source_logs: Vec::new(),
            pending_input_count: 0,
        }
    }

    pub fn from_info(info: RunInfo) -> Self {
        Self {
            first_position: info.first_position,
            parts: info.parts.into_iter().map(Part::new).collect(),
            damage: info.damage.into_iter().map(DamagedRange::new).collect(),
            pending_input_count: info.pending_input_count as usize,
            erasure_ms: info.erasure_ms,
            is_ingested: info.is_ingested,
            source_logs: info.source_logs,
            ..Self::new(info.id, info.first_batch..=info.last_batch)
        }
    }

    pub fn to_info(&self) -> RunInfo {
        RunInfo {
            id: self.id,
            first_batch: self.first_batch,
            last_batch: self.last_batch,
            first_position: self.first_position,
            parts: self.parts.iter().map(|part| part.info.clone()).collect(),
            damage: self.damage.iter().map(|range| range.info).collect(),
            pending_input_count: self.pending_input_count as u32,
            erasure_ms: self.erasure_ms,
            is_ingested: self.is_ingested,
            source_logs: self.source_logs.clone(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.parts.is_empty() && self.damage.is_empty()
    }

    /// Returns the positions at which this run counts.
    pub fn get_positions(&self) -> RangeInclusive<Position> {
        self.first_position..=Position::MAX
    }

    /// Returns the parts that end at or after `position`.
    #[inline]
    pub fn get_parts_from(&self, position: Position) -> &[Arc<Part>] {
        &self.parts[self.parts.partition_point(|part| part.info.last_position < position)..]
    }

    /// Returns the part whose range includes `position`, if this run counts there.
    #[inline]
    pub fn find_part(&self, position: Position) -> Option<&Arc<Part>> {
        let part = self.get_parts_from(position).first()?;
        (self.first_position.max(part.info.first_position) <= position).then_some(part)
    }

    /// Returns this run without the positions below `position`.
    pub fn trim_below(&self, position: Position) -> Self {
        let first_position = position.max(self.first_position);
        let positions = first_position..=Position::MAX;
        Self {
            first_position,
            parts: self.get_parts_from(first_position).to_vec(),
            damage: self.damage.iter().filter_map(|range| range.clip(&positions)).collect(),
            pending_input_count: 0,
            source_logs: Vec::new(),
            ..*self
        }
    }

    /// Includes what has been trimmed from the first part.
    pub fn get_summary(&self) -> RecordSummary {
        self.parts
            .iter()
            .map(|part| part.info.summary)
            .fold(Default::default(), RecordSummary::combine)
    }

    /// Sums a quantity over the parts, assuming that a trimmed part spreads it evenly.
    pub fn estimate_total(&self, get_quantity: impl Fn(&RunPart) -> u64) -> u64 {
        let estimate_part = |RunPart { first_position, last_position, .. }: &RunPart| {
            let trimmed_span = self.first_position.saturating_sub(*first_position) as f64;
            1.0 - trimmed_span / (last_position.saturating_sub(*first_position) as f64 + 1.0)
        };
        let infos = self.parts.iter().map(|part| &part.info);
        infos.map(|info| get_quantity(info) as f64 * estimate_part(info)).sum::<f64>().ceil() as u64
    }

    /// Returns the size of the records before compression.
    pub fn get_record_bytes(&self) -> u64 {
        self.estimate_total(|part| part.summary.record_bytes)
    }

    /// Returns the segments of the loaded parts that still hold a record of this run.
    pub fn list_loaded_segments(&self) -> impl Iterator<Item = &Arc<SegmentInfo>> {
        let segments = self.parts.iter().filter_map(|part| part.get_loaded_segments()).flatten();
        segments.filter(|segment| segment.last_position >= self.first_position)
    }

    /// Returns the loaded segments, the run indexes and the damage filters.
    pub fn list_read_objects(&self) -> impl Iterator<Item = ObjectInfo> {
        let indexes = self.parts.iter().flat_map(|part| &part.info.index_copies).copied();
        let filters = self.damage.iter().filter_map(|range| range.info.filter);
        self.list_loaded_segments()
            .map(|segment| describe_object(segment))
            .chain(indexes)
            .chain(filters)
    }

    /// Returns the recorded ranges that can end once their segments are intact again.
    pub fn list_withdrawable_damage(&self) -> impl Iterator<Item = DamageInfo> {
        self.damage
            .iter()
            .map(|range| range.info)
            .filter(|damage| is_withdrawable(damage, &self.damage))
    }

    /// Returns the table and log ranges that the owner withdraws once they are readable. A log range
    /// without a filter may be from release 0.1.0, whose records are ambiguous, so it needs `repair`.
    pub fn list_rechecked_damage(&self) -> impl Iterator<Item = DamageInfo> {
        let logs = self.damage.iter().map(|range| range.info);
        let logs = logs.filter(|damage| self.is_recorded_log(damage) && damage.filter.is_some());
        self.list_withdrawable_damage().chain(logs)
    }

    /// Returns whether `damage`, a range of this run, stands for the unreadable records of a log.
    pub fn is_recorded_log(&self, damage: &DamageInfo) -> bool {
        damage.is_log_segment
            && !damage.is_dropped
            && !damage.is_uncertain
            && self.source_logs.is_empty()
    }

    /// Returns the objects that this run names, except for the segments of parts that are not loaded.
    pub fn list_known_objects(&self) -> impl Iterator<Item = SegmentId> {
        let index_ids = self.parts.iter().flat_map(|part| part.list_index_ids());
        let damage_ids = self.damage.iter().flat_map(DamagedRange::list_objects);
        let log_ids = self.source_logs.iter().map(|log| log.segment.id);
        let segment_ids = self.list_loaded_segments().map(|segment| segment.id);
        segment_ids.chain(index_ids).chain(damage_ids).chain(log_ids)
    }
}
