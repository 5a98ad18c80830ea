//! Saves which rows the SSD cache holds and how hot they are. See `journal/warm-up.md`.
//!
//! A summary is keyed by position, so it stays valid when compaction replaces segments. It holds
//! truncated key hashes, so a compaction that discards keys also removes the summaries of its range.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tierkv_cache::{COLD_HEAT, MAX_HEAT, SegmentHeat};
use tierkv_format::heat_summary::{HeatInfo, HeatSection, HeatSummary};
use tierkv_format::{Position, SegmentId};
use tierkv_runtime::Placement;
use tierkv_runtime::instrument::record_probe;

use crate::context::SegmentAllocator;
use crate::edit::{Change, TreeEdit};
use crate::error::{ReadError, catch_damage};
use crate::reader::list_segments;
use crate::run::{intersect, overlaps};
use crate::source::Access;
use crate::tree::Tree;
use crate::writer::Uploader;

/// Bounds the share of the manifest that names summaries.
const MAX_RANGE_COUNT: u64 = 64;
const MIN_RANGE_SEGMENT_COUNT: u64 = 16;
/// A save reads the cache files of its range. This is the rate if all records are cached.
const SAVED_BYTES_PER_SECOND: f64 = 64e6;
const MIN_SAVE_INTERVAL: Duration = Duration::from_secs(15);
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

    pub fn list_objects_in(&self, positions: &RangeInclusive<Position>) -> Vec<SegmentId> {
        let infos = self.infos.iter().filter(|info| overlaps(&info.get_positions(), positions));
        infos.map(|info| info.object.id).collect()
    }

    /// Records that a compaction step discarded keys in `positions`.
    pub fn purge(&mut self, positions: &RangeInclusive<Position>) {
        self.infos.retain(|info| !overlaps(&info.get_positions(), positions));
        self.purge_count += 1;
        self.purged_ranges.push_front(positions.clone());
        self.purged_ranges.truncate(MAX_PURGE_COUNT);
    }

    /// Replaces the summaries that overlap `new`, which was computed at `purge_count`. If keys of
    /// its range were discarded since then, it is left to the orphan scan.
    pub fn replace(&mut self, new: &HeatInfo, purge_count: usize) {
        let positions = new.get_positions();
        self.infos.retain(|info| !overlaps(&info.get_positions(), &positions));
        let later_count = self.purge_count.saturating_sub(purge_count);
        let mut later_ranges = self.purged_ranges.iter().take(later_count);
        if later_count > MAX_PURGE_COUNT || later_ranges.any(|range| overlaps(range, &positions)) {
            record_probe("tree.heat_summary_outdated");
        } else {
            let index = self.infos.partition_point(|info| info.last_position < new.first_position);
            self.infos.insert(index, new.clone());
        }
    }
}

/// Decides which range to save next, so that an idle namespace reads and writes nothing.
#[derive(Default)]
pub(crate) struct SaveSchedule {
    is_used: AtomicBool,
    /// The index of the next range, and how many ranges were not saved since the last use.
    progress: Mutex<(usize, usize)>,
}

impl SaveSchedule {
    /// Writes to shared memory only once between two saves.
    #[inline]
    pub fn record_use(&self) {
        if !self.is_used.load(Ordering::Relaxed) {
            self.is_used.store(true, Ordering::Relaxed);
        }
    }

    /// Returns the index of a range without a summary, or else of the next stale one.
    fn choose_range(
        &self,
        range_count: usize,
        is_missing: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        let (next_index, stale_count) = &mut *self.progress.lock();
        if self.is_used.swap(false, Ordering::Relaxed) {
            *stale_count = range_count;
        }
        let mut indexes = (0..range_count).map(|offset| (*next_index + offset) % range_count);
        let index = match indexes.clone().find(|index| is_missing(*index)) {
            Some(index) => index,
            None => {
                *stale_count = stale_count.checked_sub(1)?;
                indexes.next()?
            }
        };
        *next_index = index + 1;
        Some(index)
    }
}

impl Tree {
    /// Divides the tree into aligned ranges, which change only when its size doubles or halves.
    fn list_heat_ranges(&self) -> Vec<RangeInclusive<Position>> {
        let parts = self.runs.iter().flat_map(|run| &run.parts);
        let first = parts.clone().map(|part| part.info.first_position).min();
        let Some((first, last)) = first.zip(parts.map(|part| part.info.last_position).max()) else {
            return Vec::new();
        };
        let segment_count =
            self.get_record_bytes() / self.source.context.config.segment_bytes as u64;
        let count = (segment_count / MIN_RANGE_SEGMENT_COUNT).clamp(1, MAX_RANGE_COUNT);
        if count == 1 {
            return vec![0..=Position::MAX];
        }
        let shift = (last.saturating_sub(first) / count).max(1).ilog2() + 1;
        let create_range = |index: u64| index << shift..=index << shift | ((1 << shift) - 1);
        (first >> shift..=last >> shift).map(create_range).collect()
    }

    /// Returns the time to wait before each call of [`Self::save_heat`].
    pub fn get_heat_interval(&self) -> Duration {
        let range_bytes =
            self.get_record_bytes() as f64 / self.list_heat_ranges().len().max(1) as f64;
        MIN_SAVE_INTERVAL.max(Duration::from_secs_f64(range_bytes / SAVED_BYTES_PER_SECOND))
    }

    /// Uploads the heat summary of one range, unless it would change nothing. Call it only after
    /// [`Self::warm_up_step`] has finished, or a cold cache replaces a good summary.
    pub async fn save_heat(
        self: &Arc<Self>,
        allocator: Arc<dyn SegmentAllocator>,
    ) -> Result<Option<TreeEdit>, ReadError> {
        if !self.source.context.has_disk_cache() {
            return Ok(None);
        }
        let ranges = self.list_heat_ranges();
        let is_missing = |index: usize| self.find_heat_info(&ranges[index]).is_none();
        let Some(index) = self.source.save_schedule.choose_range(ranges.len(), is_missing) else {
            return Ok(None);
        };
        let uploader = Uploader::new(self.source.clone(), allocator);
        let task = self.clone().save_heat_range(uploader, ranges[index].clone());
        self.source.context.env.spawn(Placement::Background, task).await
    }

    /// Returns the summary of exactly `positions`, unless it is known to be damaged.
    fn find_heat_info(&self, positions: &RangeInclusive<Position>) -> Option<&HeatInfo> {
        let info = self.heat.infos.iter().find(|info| info.get_positions() == *positions);
        info.filter(|info| !self.source.suspects.lock().is_damaged(info.object.id))
    }

    async fn save_heat_range(
        self: Arc<Self>,
        uploader: Uploader,
        positions: RangeInclusive<Position>,
    ) -> Result<Option<TreeEdit>, ReadError> {
        let (summary, row_counts) = self.collect_heat(&positions).await?;
        let bytes = summary.to_bytes();
        if self.find_heat_info(&positions).is_some_and(|info| info.object.is_intact(&bytes)) {
            return Ok(None);
        }
        let object = uploader.upload_object(bytes).await?;
        let removed = self.heat.list_objects_in(&positions);
        let (first_position, last_position) = positions.into_inner();
        let info = HeatInfo { first_position, last_position, object, row_counts };
        let changes = vec![Change::ReplaceHeat { info, purge_count: self.heat.purge_count }];
        Ok(Some(TreeEdit { added: vec![object.id], removed, changes }))
    }

    /// Merges the heat of all runs, holding that of one segment of each. A section ends wherever a
    /// segment does. Also returns the number of rows of each heat.
    async fn collect_heat(
        &self,
        positions: &RangeInclusive<Position>,
    ) -> Result<(HeatSummary, Vec<u64>), ReadError> {
        let source = &self.source;
        let mut inputs = Vec::new();
        let mut section_ends = Vec::new();
        for run in self.runs.iter().take_while(|run| !self.is_cleared(run)) {
            let positions = intersect(positions, &run.get_positions());
            let (segments, _) =
                list_segments(source, &run.parts, &positions, Access::COMPACTION).await?;
            section_ends
                .extend(segments.iter().map(|segment| segment.last_position.min(*positions.end())));
            inputs.push((VecDeque::from(segments), VecDeque::new(), positions));
        }
        section_ends.sort_unstable();
        section_ends.dedup();

        let mut summary = HeatSummary::default();
        let mut row_counts = vec![0; (COLD_HEAT..=MAX_HEAT).len()];
        let mut first_position = *positions.start();
        for last_position in section_ends {
            let mut section_rows = Vec::new();
            for (segments, rows, positions) in &mut inputs {
                if let Some(segment) =
                    segments.pop_front_if(|next| next.first_position <= last_position)
                {
                    let heat =
                        source.context.disk_cache.get_heat(source.namespace, segment.id).await;
                    let in_range =
                        heat.iter_rows().filter(|(position, _)| positions.contains(position));
                    rows.extend(in_range.map(|(position, heat)| {
                        (position, source.context.disk_cache.apply_ram_heat(position, heat))
                    }));
                }
                let count = rows.partition_point(|(position, _)| *position <= last_position);
                section_rows.extend(rows.drain(..count));
            }
            section_rows.retain(|(_, heat)| *heat >= COLD_HEAT);
            let heat = SegmentHeat::from_rows(section_rows);
            heat.iter_rows().for_each(|(_, heat)| row_counts[usize::from(heat - COLD_HEAT)] += 1);
            if !heat.is_empty() {
                summary.sections.push(HeatSection {
                    first_position,
                    last_position,
                    rows: heat.to_bytes(),
                });
            }
            first_position = last_position.saturating_add(1);
            tokio::task::yield_now().await;
        }
        Ok((summary, row_counts))
    }
}

/// The saved heat of a range of positions.
#[derive(Default)]
pub(crate) struct SavedHeat {
    /// Each with its last position, in order.
    sections: Vec<(Position, SegmentHeat)>,
}

impl SavedHeat {
    pub fn get(&self, position: Position) -> u8 {
        let index = self.sections.partition_point(|(last, _)| *last < position);
        self.sections.get(index).map_or(0, |(_, heat)| heat.get(position))
    }

    pub fn has_row(&self, positions: &RangeInclusive<Position>, min_heat: u8) -> bool {
        let find_section = |position| self.sections.partition_point(|(last, _)| last < position);
        let end = self.sections.len().min(find_section(positions.end()) + 1);
        let sections = self.sections.get(find_section(positions.start())..end).unwrap_or_default();
        let mut heats = sections.iter().flat_map(|(_, heat)| heat.get_heats(positions.clone()));
        heats.any(|heat| *heat >= min_heat)
    }
}

/// Reads summaries for a caller that proceeds in position order.
#[derive(Default)]
pub(crate) struct HeatReader {
    latest: tokio::sync::Mutex<(SegmentId, HeatSummary)>,
}

impl HeatReader {
    /// A summary is only a hint, so one that is damaged counts as empty.
    pub async fn read_heat(
        &self,
        tree: &Tree,
        positions: &RangeInclusive<Position>,
    ) -> Result<SavedHeat, ReadError> {
        let mut saved_heat = SavedHeat::default();
        for info in &tree.heat.infos {
            if !overlaps(&info.get_positions(), positions) {
                continue;
            }
            let (object, mut latest) = (info.object, self.latest.lock().await);
            if latest.0 != object.id {
                let verify = |bytes: &[u8]| object.is_intact(bytes);
                let result =
                    tree.source.fetch(object.id, 0..object.length, Access::WARM_UP, verify).await;
                let summary = catch_damage(result)?.map(|bytes| HeatSummary::from_bytes(&bytes));
                *latest = (object.id, summary.and_then(Result::ok).unwrap_or_default());
            }
            let mut sections = latest.1.sections.clone();
            drop(latest);
            sections.retain(|section| {
                overlaps(&(section.first_position..=section.last_position), positions)
            });
            saved_heat.sections.extend(sections.iter().filter_map(|section| {
                Some((section.last_position, SegmentHeat::from_bytes(&section.rows).ok()?))
            }));
        }
        Ok(saved_heat)
    }
}
