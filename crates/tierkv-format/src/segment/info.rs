//! The description of a segment that a manifest, a run index and the segment's own footer hold.

use std::ops::{Range, RangeInclusive};

use bytes::{Buf, BufMut};
use prost::Message;
use serde::Serialize;

use super::frame::{KIND_FOOTER, are_frames_intact, finish_frame, parse_frame, start_frame};
use super::paged_filter::{Family, FilterInfo};
use crate::checksum::compute_checksum;
use crate::error::FormatError;
use crate::id::SegmentId;
use crate::key::Position;
use crate::ledger::LedgerEntry;
use crate::record::{RecordKind, RecordRef, Retention};
use crate::request::RequestRecord;

pub const SEGMENT_VERSION: u32 = 1;
/// The version of a table segment whose filters are pages, apart from its partitions.
pub(super) const PAGED_SEGMENT_VERSION: u32 = 2;
const MAGIC: [u8; 4] = *b"TKVS";
/// The footer's offset, the version and the magic number.
const TRAILER_BYTES: usize = 16;

/// Consecutive blocks of one segment, and the positions that they can hold.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Extent {
    pub bytes: Range<u64>,
    pub positions: RangeInclusive<Position>,
}

impl Extent {
    pub fn get_length(&self) -> u64 {
        self.bytes.end.saturating_sub(self.bytes.start)
    }
}

/// Counts and times that tell, without reading records, whether compaction would discard any.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Message)]
pub struct RecordSummary {
    #[prost(uint64, tag = "1")]
    pub record_count: u64,
    #[prost(uint64, tag = "2")]
    pub tombstone_count: u64,
    /// Records at request positions, other than tombstones.
    #[prost(uint64, tag = "3")]
    pub request_count: u64,
    #[prost(uint64, optional, tag = "4")]
    pub earliest_expiry_ms: Option<u64>,
    /// The earliest time that a request ID carries.
    #[prost(uint64, optional, tag = "5")]
    pub earliest_request_id_ms: Option<u64>,
    /// The earliest time at which a request record that still has its reply was written.
    #[prost(uint64, optional, tag = "6")]
    pub earliest_reply_ms: Option<u64>,
    /// The size of the records before compression.
    #[prost(uint64, tag = "7")]
    pub record_bytes: u64,
    /// The earliest time of a ledger entry that is subject to retention.
    #[prost(uint64, optional, tag = "40")]
    pub earliest_deletion_ms: Option<u64>,
    /// The latest time that a request ID carries. Release 0.1.0 neither writes nor keeps it.
    #[prost(uint64, optional, tag = "8")]
    pub latest_request_id_ms: Option<u64>,
}

#[inline]
fn lower_time(time_ms: &mut Option<u64>, other_ms: Option<u64>) {
    if let Some(other_ms) = other_ms {
        *time_ms = Some(time_ms.map_or(other_ms, |time_ms| time_ms.min(other_ms)));
    }
}

impl RecordSummary {
    #[inline]
    pub fn add_record(&mut self, record: RecordRef<'_>) {
        self.record_count += 1;
        self.record_bytes += record.as_bytes().len() as u64;
        lower_time(&mut self.earliest_expiry_ms, record.get_expiry().get_earliest_ms());
        match record.get_kind() {
            RecordKind::Tombstone => self.tombstone_count += 1,
            _ => self.request_count += record.get_position() & 1,
        }
        if let Ok(Some(entry)) = LedgerEntry::from_record(record) {
            lower_time(&mut self.earliest_deletion_ms, entry.get_discard_ms());
        }
        if record.get_kind() == RecordKind::Request
            && let Ok(request) = RequestRecord::parse(record.get_value())
        {
            lower_time(&mut self.earliest_request_id_ms, request.id_time_ms);
            self.latest_request_id_ms = self.latest_request_id_ms.max(request.id_time_ms);
            lower_time(
                &mut self.earliest_reply_ms,
                request.outcome.map(|_| request.recorded_at_ms),
            );
        }
    }

    /// Returns whether the counts and `stored_bytes` are small enough to be added up over a tree.
    pub(crate) fn is_within_limits(&self, stored_bytes: u64) -> bool {
        /// 256 times the size of the largest part of a run.
        const MAX_QUANTITY: u64 = 1 << 48;
        [
            self.record_count,
            self.tombstone_count,
            self.request_count,
            self.record_bytes,
            stored_bytes,
        ]
        .iter()
        .all(|quantity| *quantity <= MAX_QUANTITY)
    }

    /// Returns an upper bound of the times that the request IDs carry, if any carries one.
    pub fn get_request_id_limit_ms(&self) -> Option<u64> {
        self.latest_request_id_ms.or(self.earliest_request_id_ms.and(Some(u64::MAX)))
    }

    /// Returns the summary of the records of both `self` and `other`.
    pub fn combine(mut self, other: Self) -> Self {
        self.latest_request_id_ms =
            self.get_request_id_limit_ms().max(other.get_request_id_limit_ms());
        self.record_count = self.record_count.saturating_add(other.record_count);
        self.record_bytes = self.record_bytes.saturating_add(other.record_bytes);
        self.tombstone_count = self.tombstone_count.saturating_add(other.tombstone_count);
        self.request_count = self.request_count.saturating_add(other.request_count);
        lower_time(&mut self.earliest_expiry_ms, other.earliest_expiry_ms);
        lower_time(&mut self.earliest_request_id_ms, other.earliest_request_id_ms);
        lower_time(&mut self.earliest_reply_ms, other.earliest_reply_ms);
        lower_time(&mut self.earliest_deletion_ms, other.earliest_deletion_ms);
        self
    }

    /// Returns whether [`RecordRef::apply_retention`] would change any record.
    pub fn has_expired_data(&self, retention: Retention) -> bool {
        [
            (self.earliest_expiry_ms, retention.now_ms),
            (self.earliest_request_id_ms, retention.request_floor_ms),
            (self.earliest_reply_ms, retention.reply_cutoff_ms),
            (self.earliest_deletion_ms, retention.ledger_floor_ms),
        ]
        .into_iter()
        .any(|(time_ms, limit_ms)| time_ms.is_some_and(|time_ms| time_ms < limit_ms))
    }
}

/// Where a partition ends. It starts where the previous one ends.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Message)]
pub struct PartitionInfo {
    #[prost(fixed64, tag = "1")]
    pub last_position: Position,
    /// The end offset of its blocks.
    #[prost(uint64, tag = "2")]
    pub data_end: u64,
    /// The end offset of its filter and index.
    #[prost(uint64, tag = "3")]
    pub metadata_end: u64,
}

/// Everything that a reader needs to verify a segment and to locate its partitions.
#[derive(Clone, PartialEq, Eq, Serialize, Message)]
pub struct SegmentInfo {
    #[prost(message, required, tag = "1")]
    pub id: SegmentId,
    #[prost(uint32, tag = "2")]
    pub version: u32,
    #[prost(uint64, tag = "3")]
    pub length: u64,
    /// Covers the ID and the whole object.
    #[prost(fixed64, tag = "4")]
    pub checksum: u64,
    #[prost(fixed64, tag = "5")]
    pub first_position: Position,
    #[prost(fixed64, tag = "6")]
    pub last_position: Position,
    /// The end offset of the data blocks.
    #[prost(uint64, tag = "7")]
    pub data_length: u64,
    /// A log segment has only `record_count`.
    #[prost(message, required, tag = "8")]
    pub summary: RecordSummary,
    /// Empty for a log segment.
    #[prost(message, repeated, tag = "9")]
    pub partitions: Vec<PartitionInfo>,
    /// In version 2, each filter is present if the segment has a record of its family.
    #[prost(message, optional, tag = "10")]
    pub key_filter: Option<FilterInfo>,
    #[prost(message, optional, tag = "11")]
    pub request_filter: Option<FilterInfo>,
}

impl SegmentInfo {
    /// Describes a segment of which only the possible `positions` are known. No bytes match it, and
    /// it decodes as damaged in all of them.
    pub fn for_unknown_content(id: SegmentId, positions: RangeInclusive<Position>) -> Self {
        let (first_position, last_position) = positions.into_inner();
        Self {
            id,
            version: SEGMENT_VERSION,
            length: 1,
            data_length: 1,
            first_position,
            last_position,
            ..Self::default()
        }
    }

    pub fn check_version(&self) -> Result<(), FormatError> {
        match self.version {
            SEGMENT_VERSION | PAGED_SEGMENT_VERSION => Ok(()),
            version => Err(FormatError::UnknownVersion { format: "segment", version }),
        }
    }

    /// Returns whether `bytes` are the whole, undamaged segment.
    pub fn is_intact(&self, bytes: &[u8]) -> bool {
        bytes.len() as u64 == self.length && compute_checksum(self.id, 0, bytes) == self.checksum
    }

    pub fn get_positions(&self) -> RangeInclusive<Position> {
        self.first_position..=self.last_position
    }

    /// Returns the extent of all data blocks.
    pub fn get_data_extent(&self) -> Extent {
        Extent { bytes: 0..self.data_length, positions: self.get_positions() }
    }

    /// Returns the index of the first partition that ends at or after `position`, or the count.
    #[inline]
    pub fn find_partition(&self, position: Position) -> usize {
        self.partitions.partition_point(|partition| partition.last_position < position)
    }

    fn get_previous_partition(&self, index: usize) -> Option<&PartitionInfo> {
        self.partitions[..index].last()
    }

    /// Returns the byte range of the filter and index of the existing partition `index`.
    #[inline]
    pub fn get_metadata_range(&self, index: usize) -> Range<u64> {
        let previous = self.get_previous_partition(index);
        previous.map_or(self.data_length, |previous| previous.metadata_end)
            ..self.partitions[index].metadata_end
    }

    /// Returns the extent of the blocks of the existing partition `index`.
    pub fn get_partition_extent(&self, index: usize) -> Extent {
        let (offset, position) = match self.get_previous_partition(index) {
            Some(previous) => (previous.data_end, previous.last_position.saturating_add(1)),
            None => (0, self.first_position),
        };
        let partition = &self.partitions[index];
        Extent { bytes: offset..partition.data_end, positions: position..=partition.last_position }
    }

    #[inline]
    pub fn has_paged_filters(&self) -> bool {
        self.version == PAGED_SEGMENT_VERSION
    }

    #[inline]
    pub fn get_filter(&self, family: Family) -> Option<&FilterInfo> {
        match family {
            Family::Key => self.key_filter.as_ref(),
            Family::Request => self.request_filter.as_ref(),
        }
    }

    /// Returns the paged filters in the order of their offsets.
    pub fn list_filters(&self) -> impl Iterator<Item = (Family, &FilterInfo)> {
        Family::ALL.into_iter().filter_map(|family| Some((family, self.get_filter(family)?)))
    }

    fn get_partitions_end(&self) -> u64 {
        self.partitions.last().map_or(self.data_length, |last| last.metadata_end)
    }

    /// Returns the end offset of the partitions and filter pages.
    pub fn get_metadata_end(&self) -> u64 {
        self.list_filters()
            .last()
            .map_or(self.get_partitions_end(), |(_, last)| last.get_range().end)
    }

    /// Returns whether the filters suit the version, and directly follow the partitions.
    fn has_valid_filters(&self) -> bool {
        let end = self.list_filters().try_fold(self.get_partitions_end(), |offset, (_, filter)| {
            (filter.offset == offset && filter.is_valid()).then(|| filter.get_range().end)
        });
        end.is_some_and(|end| end < self.length)
            && self.has_paged_filters() == self.list_filters().next().is_some()
    }

    /// Returns whether the partitions are nonempty, in order, and cover exactly the data blocks.
    pub(crate) fn is_valid_table(&self) -> bool {
        self.partitions.last().is_some_and(|last| {
            (last.last_position, last.data_end) == (self.last_position, self.data_length)
                && self.has_valid_filters()
                && self.summary.is_within_limits(self.length)
        }) && (0..self.partitions.len()).all(|index| {
            let extent = self.get_partition_extent(index);
            !extent.bytes.is_empty()
                && !extent.positions.is_empty()
                && !self.get_metadata_range(index).is_empty()
        })
    }

    /// Appends the footer and trailer to `segment`, and sets `length`.
    pub(super) fn append_footer(&mut self, segment: &mut Vec<u8>) {
        let offset = start_frame(segment);
        self.encode(segment).expect("a Vec grows as needed");
        finish_frame(self.id, segment, offset, KIND_FOOTER);
        segment.put_u64_le(offset as u64);
        segment.put_u32_le(self.version);
        segment.put_slice(&MAGIC);
        self.length = segment.len() as u64;
    }

    /// Returns the description of segment `id` if `bytes` are the whole, undamaged object.
    pub fn from_intact_object(id: SegmentId, bytes: &[u8]) -> Option<Self> {
        let info = Self::from_footer(id, bytes).ok()?;
        are_frames_intact(id, 0, &bytes[..bytes.len() - TRAILER_BYTES]).then_some(info)
    }

    /// Reads the description of segment `id` from the footer of the whole object, for tools that
    /// have no manifest. `length` and `checksum` describe `bytes` as they are, damaged or not.
    pub fn from_footer(id: SegmentId, bytes: &[u8]) -> Result<Self, FormatError> {
        const MALFORMED: FormatError = FormatError::Malformed("segment footer");
        let (body, trailer) = bytes.split_last_chunk::<TRAILER_BYTES>().ok_or(MALFORMED)?;
        let mut trailer = &trailer[..];
        let (offset, version) = (trailer.get_u64_le(), trailer.get_u32_le());
        if trailer != MAGIC {
            return Err(MALFORMED);
        }
        Self { version, ..Self::default() }.check_version()?;
        let frame = parse_frame(id, offset, body.get(offset as usize..).ok_or(MALFORMED)?)?;
        let info = Self::decode(frame.payload).ok().filter(|_| frame.kind == KIND_FOOTER);
        Ok(Self {
            length: bytes.len() as u64,
            checksum: compute_checksum(id, 0, bytes),
            ..info.ok_or(MALFORMED)?
        })
    }
}
