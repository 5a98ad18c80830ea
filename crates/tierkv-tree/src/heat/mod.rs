//! Heat summaries: which rows the owner's SSD cache holds, and how hot they are. See `docs/design/storage.md`.
//!
//! A summary is keyed by position, so it stays valid when compaction replaces segments. It holds
//! truncated key hashes, so a compaction step that discards keys also removes them from the summaries.

mod purge;
mod reader;
mod save;

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use tierkv_cache::{COLD_HEAT, MAX_HEAT, SegmentHeat};
use tierkv_format::heat_summary::{HeatInfo, HeatSection, HeatSummary};
use tierkv_format::{Position, SegmentId};
use tierkv_runtime::instrument::record_probe;

pub(crate) use self::purge::{DiscardedKeys, HeatPurge};
pub(crate) use self::reader::{HeatCursor, HeatReader, decode_section};
pub(crate) use self::save::SaveSchedule;
use crate::run::overlaps;

const MAX_PURGE_COUNT: usize = 4096;

/// The summaries of one version of a tree.
#[derive(Clone, Default)]
pub(crate) struct HeatSummaries {
    /// In position order, without overlap.
    pub infos: Vec<HeatInfo>,
    /// The number of compaction steps that discarded keys since the tree was opened.
    purge_count: usize,
    /// The ranges of the latest such steps, newest first.
    purged_ranges: VecDeque<RangeInclusive<Position>>,
}

impl HeatSummaries {
    pub fn new(infos: Vec<HeatInfo>) -> Self {
        Self { infos, ..Self::default() }
    }

    fn list_infos_in(&self, positions: &RangeInclusive<Position>) -> Vec<&HeatInfo> {
        self.infos.iter().filter(|info| overlaps(&info.get_positions(), positions)).collect()
    }

    pub fn list_objects_in(&self, positions: &RangeInclusive<Position>) -> Vec<SegmentId> {
        self.list_infos_in(positions).iter().map(|info| info.object.id).collect()
    }

    /// Returns whether keys in the range of `info` were discarded since `purge_count`.
    fn is_outdated(&self, info: &HeatInfo, purge_count: usize) -> bool {
        let later_count = self.purge_count.saturating_sub(purge_count);
        let mut later_ranges = self.purged_ranges.iter().take(later_count);
        later_count > MAX_PURGE_COUNT
            || later_ranges.any(|range| overlaps(range, &info.get_positions()))
    }

    fn has_wider_info(&self, new: &HeatInfo) -> bool {
        self.list_infos_in(&new.get_positions()).iter().any(|info| {
            info.first_position < new.first_position || info.last_position > new.last_position
        })
    }

    fn insert_info(&mut self, new: &HeatInfo) {
        self.infos.retain(|info| !overlaps(&info.get_positions(), &new.get_positions()));
        let index = self.infos.partition_point(|info| info.last_position < new.first_position);
        self.infos.insert(index, new.clone());
    }

    /// Records that a compaction step discarded keys. A summary that the step has not seen is dropped.
    pub fn apply_purge(&mut self, purge: &HeatPurge) {
        self.infos.retain(|info| {
            !overlaps(&info.get_positions(), &purge.positions)
                || purge.unaffected_ids.contains(&info.object.id)
        });
        for info in &purge.replacements {
            if !self.is_outdated(info, purge.purge_count) {
                self.insert_info(info);
            }
        }
        self.purge_count += 1;
        self.purged_ranges.push_front(purge.positions.clone());
        self.purged_ranges.truncate(MAX_PURGE_COUNT);
    }

    /// Replaces the summaries `removed_ids` with `new`, which was computed at `purge_count`. If keys of
    /// its range were discarded since then, `new` is dropped.
    pub fn replace(&mut self, new: &HeatInfo, purge_count: usize, removed_ids: &[SegmentId]) {
        self.infos.retain(|info| !removed_ids.contains(&info.object.id));
        // A summary that remains in its range is a purge's copy of a wider one.
        if self.is_outdated(new, purge_count) || self.has_wider_info(new) {
            record_probe("tree.heat_summary_outdated");
        } else {
            self.insert_info(new);
        }
    }
}

/// A summary that is being encoded, and its number of rows of each heat.
#[derive(Default)]
struct SummaryBuilder {
    summary: HeatSummary,
    row_counts: [u64; (MAX_HEAT - COLD_HEAT) as usize + 1],
}

impl SummaryBuilder {
    /// The section's bounds follow from its encoded rows, so that they reveal no other position.
    fn add_section(&mut self, heat: &SegmentHeat) {
        let mut section =
            HeatSection { first_position: Position::MAX, last_position: 0, rows: heat.to_bytes() };
        for (positions, heat) in decode_section(&section).iter_ranges() {
            section.first_position = section.first_position.min(*positions.start());
            section.last_position = *positions.end();
            self.row_counts[usize::from(heat - COLD_HEAT)] += 1;
        }
        if !section.get_positions().is_empty() {
            self.summary.sections.push(section);
        }
    }
}
