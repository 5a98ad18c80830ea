//! Saves the owner's heat, one range at a time.

use std::collections::VecDeque;
use std::io::ErrorKind;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tierkv_cache::{COLD_HEAT, DEAD_HEAT, SegmentHeat};
use tierkv_format::heat_summary::HeatInfo;
use tierkv_format::{Position, SegmentId};
use tierkv_runtime::instrument::record_probe;
use tierkv_runtime::{TaskClass, yield_if_due};
use tokio::time::Instant;

use super::SummaryBuilder;
use crate::context::SegmentAllocator;
use crate::edit::{Change, TreeEdit};
use crate::error::ReadError;
use crate::reader::list_segments;
use crate::run::{intersect, overlaps};
use crate::source::{Access, Source};
use crate::tree::Tree;
use crate::writer::Uploader;

/// Bounds the share of the manifest that names summaries.
const MAX_RANGE_COUNT: u64 = 64;
const MIN_RANGE_SEGMENT_COUNT: u64 = 16;
/// A save reads the cache files of its range. This is the rate if all records are cached.
const SAVED_BYTES_PER_SECOND: f64 = 64e6;
const MIN_SAVE_INTERVAL: Duration = Duration::from_secs(15);
/// A node saves about one summary in this time, however many namespaces it owns.
const NODE_SAVE_INTERVAL: Duration = Duration::from_secs(1);
/// A namespace whose hot rows have grown or shrunk by this fraction saves this much more often.
const CHANGE_DIVISOR: usize = 32;
const CHANGE_SPEEDUP: u32 = 4;
/// Keeps the encoding and decoding of one section within a slice of the event loop.
const MAX_SECTION_ROW_COUNT: usize = 8192;
/// The versions of the tree that the save of one range uses at most.
const MAX_TREE_COUNT: usize = 1024;

/// Decides which range to save next, so that an idle namespace reads and writes nothing.
#[derive(Default)]
pub(crate) struct SaveSchedule {
    is_used: AtomicBool,
    /// The index of the next range, and how many ranges were not saved since the last use.
    progress: Mutex<(usize, usize)>,
    /// The time of the last save, and the size of the namespace's hot rows then.
    last_save: Mutex<Option<(Instant, usize)>>,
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

impl Source {
    /// Returns the position and the heat of each cached row of segment `id`. A damaged file has none.
    pub async fn list_cached_heats(&self, id: SegmentId) -> Result<Vec<(Position, u8)>, ReadError> {
        match self.context.disk_cache.list_heats(self.namespace, id).await {
            Err(error)
                if error.kind() == ErrorKind::TimedOut || self.context.disk_cache.is_slow() =>
            {
                Err(ReadError::Unavailable("the SSD is slow".into()))
            }
            result => Ok(result.unwrap_or_default()),
        }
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

    pub(crate) fn get_heat_cycle_duration(&self) -> Duration {
        self.get_heat_interval() * self.list_heat_ranges().len() as u32
    }

    /// Returns whether it is this namespace's turn for [`Self::save_heat`], and takes it.
    pub fn try_take_save_turn(&self) -> bool {
        if self.has_postponed_sweep() {
            return false;
        }
        let (context, now) = (&self.source.context, Instant::now());
        let level_bytes = context.disk_cache.get_namespace_usage(self.source.namespace).level_bytes;
        let hot_bytes: usize = level_bytes[COLD_HEAT.into()..].iter().sum();
        let interval = NODE_SAVE_INTERVAL * context.warm_ups.count_owned_namespaces() as u32;
        let has_all_summaries =
            self.list_heat_ranges().iter().all(|range| self.find_heat_info(range).is_some());
        let mut last_save = self.source.save_schedule.last_save.lock();
        let is_due = last_save.is_none_or(|(time, old_bytes)| {
            let is_stable =
                has_all_summaries && hot_bytes.abs_diff(old_bytes) <= old_bytes / CHANGE_DIVISOR;
            now - time >= if is_stable { interval } else { interval / CHANGE_SPEEDUP }
        });
        if is_due {
            *last_save = Some((now, hot_bytes));
        }
        is_due
    }

    /// Uploads the heat summary of one range, unless it would change nothing. Call it only after
    /// [`Self::warm_up_step`] has finished, or a cold cache replaces a good summary.
    ///
    /// If a compaction removes cache files of this version, the save continues on `get_latest_tree`.
    pub async fn save_heat(
        self: &Arc<Self>,
        allocator: Arc<dyn SegmentAllocator>,
        get_latest_tree: impl Fn() -> Option<Arc<Self>> + Send + Sync + 'static,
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
        // After the tree has grown, an old summary spans several ranges, which replace it together.
        let old_infos = self.heat.list_infos_in(&ranges[index]);
        let is_saved = |range: &&RangeInclusive<Position>| {
            **range == ranges[index]
                || old_infos.iter().any(|info| overlaps(&info.get_positions(), range))
        };
        let (tree, saved_ranges) =
            (self.clone(), Vec::from_iter(ranges.iter().filter(is_saved).cloned()));
        let task = async move {
            let mut edit = TreeEdit::default();
            for positions in saved_ranges {
                let Some(builder) = tree.collect_heat(&positions, &get_latest_tree).await? else {
                    return Ok(None);
                };
                tree.upload_summary(&uploader, positions, builder, &mut edit).await?;
            }
            edit.removed.dedup();
            Ok((!edit.changes.is_empty()).then_some(edit))
        };
        self.source.context.env.spawn(TaskClass::Background, task).await
    }

    /// Returns the summary of exactly `positions`, unless it is known to be damaged.
    fn find_heat_info(&self, positions: &RangeInclusive<Position>) -> Option<&HeatInfo> {
        let info = self.heat.infos.iter().find(|info| info.get_positions() == *positions);
        info.filter(|info| !self.source.suspects.lock().is_damaged(info.object.id))
    }

    /// Adds the summary of `positions` to `edit`, unless the tree has an equal one.
    async fn upload_summary(
        &self,
        uploader: &Uploader,
        positions: RangeInclusive<Position>,
        SummaryBuilder { summary, row_counts }: SummaryBuilder,
        edit: &mut TreeEdit,
    ) -> Result<(), ReadError> {
        let bytes = summary.to_bytes();
        if self.find_heat_info(&positions).is_some_and(|info| info.object.is_intact(&bytes)) {
            return Ok(());
        }
        let object = uploader.upload_object(bytes).await?;
        let removed_ids = self.heat.list_objects_in(&positions);
        let (first_position, last_position) = positions.into_inner();
        let info =
            HeatInfo { first_position, last_position, object, row_counts: row_counts.into() };
        edit.added.push(object.id);
        edit.removed.extend(&removed_ids);
        let purge_count = self.heat.purge_count;
        edit.changes.push(Change::ReplaceHeat { info, purge_count, removed_ids });
        Ok(())
    }

    /// Returns `None` if cache files were removed, and no later tree has replaced them.
    async fn collect_heat(
        self: &Arc<Self>,
        positions: &RangeInclusive<Position>,
        get_latest_tree: &(impl Fn() -> Option<Arc<Self>> + Sync),
    ) -> Result<Option<SummaryBuilder>, ReadError> {
        let (mut tree, mut positions) = (self.clone(), positions.clone());
        let mut builder = SummaryBuilder::default();
        for _ in 0..MAX_TREE_COUNT {
            let Some(next_position) = tree.add_sections(&positions, &mut builder).await? else {
                return Ok(Some(builder));
            };
            record_probe("tree.heat_save_overtaken");
            match get_latest_tree().filter(|latest| !Arc::ptr_eq(latest, &tree)) {
                Some(latest) => (tree, positions) = (latest, next_position..=*positions.end()),
                None => break,
            }
        }
        Ok(None)
    }

    /// Merges the heat of all runs, holding that of one segment of each. If it meets a segment whose
    /// cache file was removed, it returns the first of `positions` that it has not added.
    async fn add_sections(
        &self,
        positions: &RangeInclusive<Position>,
        builder: &mut SummaryBuilder,
    ) -> Result<Option<Position>, ReadError> {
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

        let mut next_position = *positions.start();
        for last_position in section_ends {
            let mut section_rows = Vec::new();
            for (run_index, (segments, rows, positions)) in inputs.iter_mut().enumerate() {
                if let Some(segment) =
                    segments.pop_front_if(|next| next.first_position <= last_position)
                {
                    // A summary of a disk that cannot be read would forget the hot rows.
                    let cached_rows = source.list_cached_heats(segment.id).await?;
                    if source.context.disk_cache.is_removed(source.namespace, segment.id) {
                        return Ok(Some(next_position));
                    }
                    for (index, &(position, heat)) in cached_rows.iter().enumerate() {
                        const PREFETCH_COUNT: usize = 32;
                        if index % PREFETCH_COUNT == 0 {
                            let next_rows = cached_rows[index..].iter().take(PREFETCH_COUNT);
                            source
                                .context
                                .disk_cache
                                .prefetch_ram_heats(next_rows.map(|row| row.0));
                        }
                        // Such a row gave its heat to a run that only a later tree has.
                        let is_being_flushed =
                            heat == DEAD_HEAT && !self.is_probably_shadowed(run_index, position);
                        let heat = if is_being_flushed { COLD_HEAT } else { heat };
                        if heat != DEAD_HEAT && positions.contains(&position) {
                            let heat = source.context.disk_cache.apply_ram_heat(position, heat);
                            rows.extend((heat >= COLD_HEAT).then_some((position, heat)));
                        }
                        yield_if_due(0).await;
                    }
                }
                let count = rows.partition_point(|(position, _)| *position <= last_position);
                section_rows.extend(rows.drain(..count));
            }
            section_rows.sort_by_key(|(position, _)| *position);
            for rows in section_rows.chunks(MAX_SECTION_ROW_COUNT) {
                builder.add_section(&SegmentHeat::from_rows(rows.iter().copied()));
                yield_if_due(size_of_val(rows)).await;
            }
            next_position = last_position.saturating_add(1);
        }
        Ok(None)
    }
}
