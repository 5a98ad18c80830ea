//! The most that each damaged object may lose. A repair that would lose more fails.

use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use tierkv_format::segment::{DamageFilter, FilterCopy, are_frames_intact, decode_blocks};
use tierkv_format::stream::slice_segment;
use tierkv_format::{DamageInfo, FormatError, Position, SegmentId, SegmentInfo};

#[derive(Clone, PartialEq)]
pub(crate) struct DamageBound {
    pub object: SegmentId,
    pub positions: RangeInclusive<Position>,
    /// A range with a shorter filter object, or with none, affects more keys.
    pub min_filter_length: u64,
}

impl DamageBound {
    pub fn new(object: SegmentId, positions: RangeInclusive<Position>) -> Self {
        Self { object, positions, min_filter_length: 0 }
    }

    pub fn from_range(range: &DamageInfo) -> Self {
        let min_filter_length = range.filter.map_or(0, |filter| filter.length);
        Self { object: range.object, positions: range.get_positions(), min_filter_length }
    }

    /// Returns whether `bounds` together include every key of this bound.
    pub fn is_within(&self, bounds: &[Self]) -> bool {
        let mut position = *self.positions.start();
        while let Some(bound) = bounds.iter().find(|bound| {
            bound.object == self.object
                && bound.min_filter_length <= self.min_filter_length
                && bound.positions.contains(&position)
        }) {
            if bound.positions.end() >= self.positions.end() {
                return true;
            }
            position = bound.positions.end() + 1;
        }
        false
    }
}

/// Returns what the tree's reader loses of the table `segment`, which is stored as `bytes`: in each
/// partition, the span of its damaged blocks, or all of it if its index is damaged too.
pub(crate) fn find_table_damage(
    segment: &SegmentInfo,
    bytes: &Bytes,
) -> Result<Vec<DamageBound>, FormatError> {
    let slice = |range: &Range<u64>| slice_segment(bytes, range.start, range.end - range.start);
    let get_intact_frames = |range: Range<u64>| {
        Some(slice(&range)).filter(|frames| {
            frames.len() as u64 == range.end - range.start
                && are_frames_intact(segment.id, range.start, frames)
        })
    };
    let mut pages = [Bytes::new(), Bytes::new()];
    for (family, filter) in segment.list_filters() {
        pages[family as usize] = get_intact_frames(filter.get_range()).unwrap_or_default();
    }
    let paged_filter_length = match pages.iter().all(Bytes::is_empty) {
        true => 0,
        false => DamageFilter::from(FilterCopy::new(segment, pages)).to_bytes().len() as u64,
    };
    let mut bounds = Vec::new();
    for index in 0..segment.partitions.len() {
        let extent = segment.get_partition_extent(index);
        let damaged = decode_blocks(segment.id, &extent, &slice(&extent.bytes))?.damaged;
        let (Some(first), Some(last)) = (damaged.first(), damaged.last()) else { continue };
        let has_index = get_intact_frames(segment.get_metadata_range(index)).is_some();
        bounds.push(DamageBound {
            object: segment.id,
            positions: if has_index { *first.start()..=*last.end() } else { extent.positions },
            // Without paged filters, each index holds the filter of its partition.
            min_filter_length: match segment.has_paged_filters() {
                true => paged_filter_length,
                false => has_index.into(),
            },
        });
    }
    Ok(bounds)
}
