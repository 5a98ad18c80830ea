//! The keys of which a repair may have dropped both records of an ERASE (B7).

use std::ops::RangeInclusive;

use bytes::Bytes;
use serde::Serialize;

use crate::erase_index::EraseIndexRange;
use crate::key::Position;
use crate::ledger::EntryKey;
use crate::segment::DamageFilter;

/// Dropped positions that may have held entries of ERASE, or their copies.
#[derive(Clone, PartialEq, Eq, Serialize, prost::Message)]
pub struct LostRange {
    #[prost(fixed64, tag = "1")]
    pub first_position: Position,
    #[prost(fixed64, tag = "2")]
    pub last_position: Position,
    /// The time of the repair, which follows every lost ERASE.
    #[prost(uint64, tag = "3")]
    pub repair_ms: u64,
    /// An encoded [`DamageFilter`]. A position that it excludes lost nothing.
    #[prost(bytes = "bytes", optional, tag = "4")]
    #[serde(skip)]
    pub filter: Option<Bytes>,
}

impl LostRange {
    pub fn new(positions: RangeInclusive<Position>, repair_ms: u64) -> Self {
        let (first_position, last_position) = positions.into_inner();
        Self { first_position, last_position, repair_ms, filter: None }
    }
}

/// The decoded ranges of one manifest.
pub struct LostErasures {
    index_range: EraseIndexRange,
    ranges: Vec<(LostRange, Option<DamageFilter>)>,
    last_repair_ms: Option<u64>,
}

impl LostErasures {
    /// An unreadable filter excludes nothing.
    pub fn new(ranges: &[LostRange], index_range: EraseIndexRange) -> Self {
        let decode_filter =
            |range: &LostRange| DamageFilter::from_bytes(range.filter.as_ref()?).ok();
        Self {
            index_range,
            ranges: ranges.iter().map(|range| (range.clone(), decode_filter(range))).collect(),
            last_repair_ms: ranges.iter().map(|range| range.repair_ms).max(),
        }
    }

    #[inline]
    pub fn has_repair_since(&self, start_ms: u64) -> bool {
        self.last_repair_ms >= Some(start_ms)
    }

    fn find_last_repair_ms(&self, position: Position) -> Option<u64> {
        let matches = self.ranges.iter().filter(|(range, filter)| {
            (range.first_position..=range.last_position).contains(&position)
                && filter.as_ref().is_none_or(|filter| filter.may_contain(position))
        });
        matches.map(|(range, _)| range.repair_ms).max()
    }

    /// Returns the latest time of an ERASE of `entry_key` that may have lost its entry and its copy.
    pub fn find_erase_ms(&self, entry_key: EntryKey) -> Option<u64> {
        let entry_ms = self.find_last_repair_ms(entry_key.view().position)?;
        Some(entry_ms.min(self.find_last_repair_ms(self.index_range.get_copy_position(entry_key))?))
    }
}
