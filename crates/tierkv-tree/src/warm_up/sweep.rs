//! Compares a heat summary with the positions that the SSD holds. It corrects their levels, marks
//! replaced versions as dead, and downloads the blocks of the rows that are missing.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tierkv_cache::{COLD_HEAT, DEAD_HEAT, UNREAD_HEAT};
use tierkv_format::heat_summary::{HeatInfo, HeatSection};
use tierkv_format::segment::{Family, FilterPage};
use tierkv_format::{Position, RecordRef};
use tierkv_runtime::instrument::record_probe;
use tierkv_runtime::yield_if_due;

use super::loader::Target;
use crate::error::{ReadError, catch_damage};
use crate::heat::{HeatReader, decode_section};
use crate::run::intersect;
use crate::source::Access;
use crate::tree::Tree;

/// The encoded sections that are compared at once: about 250,000 rows.
const WINDOW_BYTES: usize = 512 << 10;
const CONCURRENT_SEGMENT_COUNT: usize = 16;
/// One random read costs about as much as this many more pages in a sequential one.
const FILTER_PAGES_PER_READ: usize = 16;

/// The reads of one segment's key filter from the SSD.
#[derive(Default)]
struct FilterReads {
    page_read_count: usize,
    /// All pages, once single ones have cost as much.
    pages: Option<Bytes>,
}

/// How far the sweep of one summary has come.
#[derive(Clone, Copy, Default)]
pub(super) struct SweepProgress {
    next_section_index: usize,
    is_finished: bool,
    /// The summary lacks the rows that have become hot since its first sweep.
    is_repeated: bool,
    /// The highest heat of the missing rows that it did not download.
    max_missing_heat: u8,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum RowState {
    Missing,
    /// Its newest cached version was already hot.
    Cached(Position),
    /// A version is cached, but newer runs may hold one that is not.
    Unchecked {
        position: Position,
        run_index: u32,
    },
}

/// A row of a summary, which knows only the high bits of its position.
struct HotRow {
    first_position: Position,
    last_position: Position,
    heat: u8,
    state: RowState,
}

fn find_row(rows: &[HotRow], position: Position) -> Option<usize> {
    let index = rows.partition_point(|row| row.last_position < position);
    (rows.get(index)?.first_position <= position).then_some(index)
}

pub(super) struct Sweep<'a> {
    tree: &'a Tree,
    heat_reader: &'a HeatReader,
    /// A standby sees no reads, so the summary also lowers its levels.
    is_standby: bool,
    pub fetched_bytes: u64,
}

impl<'a> Sweep<'a> {
    pub fn new(tree: &'a Tree, heat_reader: &'a HeatReader, is_standby: bool) -> Self {
        Self { tree, heat_reader, is_standby, fetched_bytes: 0 }
    }

    /// Sweeps each summary once, and again if `choose_min_heat` admits rows that were left out.
    /// Returns the highest heat of the rows that remain missing, or `None` if it was interrupted.
    pub async fn run(
        &mut self,
        may_continue: &(dyn Fn() -> bool + Sync),
        choose_min_heat: &(dyn Fn() -> Option<u8> + Sync),
    ) -> Result<Option<u8>, ReadError> {
        let (infos, state) = (&self.tree.heat.infos, &self.tree.source.warm_up);
        state.lock().sweeps.retain(|id, _| infos.iter().any(|info| info.object.id == *id));
        let mut max_missing_heat = DEAD_HEAT;
        for info in infos {
            let mut progress =
                state.lock().sweeps.get(&info.object.id).copied().unwrap_or_default();
            if progress.is_finished
                && choose_min_heat().is_some_and(|heat| heat <= progress.max_missing_heat)
            {
                progress = SweepProgress { is_repeated: true, ..SweepProgress::default() };
            }
            while !progress.is_finished {
                if !may_continue() {
                    return Ok(None);
                }
                self.sweep_window(info, &mut progress, choose_min_heat().unwrap_or(u8::MAX))
                    .await?;
                state.lock().sweeps.insert(info.object.id, progress);
            }
            max_missing_heat = max_missing_heat.max(progress.max_missing_heat);
        }
        Ok(Some(max_missing_heat))
    }

    async fn sweep_window(
        &mut self,
        info: &HeatInfo,
        progress: &mut SweepProgress,
        min_heat: u8,
    ) -> Result<(), ReadError> {
        let summary =
            self.heat_reader.read_summary(&self.tree.source, info, Access::WARM_UP).await?;
        let (earlier, rest) = summary.split_at(progress.next_section_index.min(summary.len()));
        let mut byte_count = 0;
        let has_room = |section: &&HeatSection| {
            byte_count += section.rows.len();
            byte_count - section.rows.len() < WINDOW_BYTES
        };
        let (sections, later) = rest.split_at(rest.iter().take_while(has_room).count());
        let first =
            earlier.last().map_or(info.first_position, |last| last.last_position.saturating_add(1));
        let last = sections.last().filter(|_| !later.is_empty());
        let window = first..=last.map_or(info.last_position, |last| last.last_position);

        let mut rows = Vec::new();
        for section in sections {
            for (positions, heat) in decode_section(section).iter_ranges() {
                let (first_position, last_position) = positions.into_inner();
                rows.push(HotRow { first_position, last_position, heat, state: RowState::Missing });
                yield_if_due(0).await;
            }
        }
        let targets = self.tree.list_targets(&window).await?;
        for target in &targets {
            self.correct_levels(target, &window, &mut rows, progress.is_repeated).await?;
        }
        let missing_rows = rows.iter().filter(|row| row.state == RowState::Missing);
        let skipped_heats = missing_rows.map(|row| row.heat).filter(|heat| *heat < min_heat);
        progress.max_missing_heat = skipped_heats.fold(progress.max_missing_heat, u8::max);
        // Most rows are in the oldest run. Their exact positions then let filters exclude the others.
        for run_targets in targets.chunk_by(is_same_run).rev() {
            self.load_missing_rows(run_targets, &mut rows, min_heat).await?;
        }
        progress.next_section_index += sections.len();
        progress.is_finished = later.is_empty();
        Ok(())
    }

    fn get_positions(&self, target: &Target) -> RangeInclusive<Position> {
        intersect(
            &target.segment.get_positions(),
            &self.tree.runs[target.run_index].get_positions(),
        )
    }

    /// Records in `rows` what the SSD holds of `target`. Newer runs must have been visited.
    async fn correct_levels(
        &self,
        target: &Target,
        window: &RangeInclusive<Position>,
        rows: &mut [HotRow],
        is_repeated: bool,
    ) -> Result<(), ReadError> {
        let (source, id) = (&self.tree.source, target.segment.id);
        let (disk_cache, window) =
            (&source.context.disk_cache, intersect(window, &self.get_positions(target)));
        let cached_rows = source.list_cached_heats(id).await?;
        let (mut positions, mut changes) = (Vec::new(), Vec::new());
        let checks_hot_rows = !self.is_standby && source.warm_up.lock().has_standby_rows;
        for (position, heat) in cached_rows {
            if !window.contains(&position) {
                continue;
            }
            let new_heat = match find_row(rows, position) {
                Some(index) => {
                    let may_be_shadowed = heat < COLD_HEAT
                        || checks_hot_rows
                            && self.tree.is_probably_shadowed(target.run_index, position);
                    let state = match may_be_shadowed {
                        true => {
                            RowState::Unchecked { position, run_index: target.run_index as u32 }
                        }
                        false => RowState::Cached(position),
                    };
                    rows[index].visit_version(position, state, heat, self.is_standby)
                }
                None if self.is_standby && !is_repeated => heat.min(UNREAD_HEAT),
                None => heat,
            };
            if new_heat != heat {
                positions.push(position);
                changes.push((heat, new_heat));
            }
            yield_if_due(0).await;
        }
        // A read or a flush may have changed the level since it was listed.
        let mut update =
            |index: usize, heat| if heat == changes[index].0 { changes[index].1 } else { heat };
        if !positions.is_empty() {
            // After an error, the sweep of the next summary corrects the levels.
            let _ = disk_cache.update_heats(source.namespace, id, &positions, &mut update).await;
        }
        Ok(())
    }

    /// `targets` belong to one run.
    async fn load_missing_rows(
        &mut self,
        targets: &[Target],
        rows: &mut [HotRow],
        min_heat: u8,
    ) -> Result<(), ReadError> {
        let loads = Vec::from_iter(
            targets.iter().map(|target| self.load_segment_rows(target, rows, min_heat)),
        );
        let results: Vec<_> =
            stream::iter(loads).buffered(CONCURRENT_SEGMENT_COUNT).try_collect().await?;
        for (byte_count, found_rows) in results {
            self.fetched_bytes += byte_count;
            for (index, position) in found_rows {
                rows[index].state =
                    RowState::Unchecked { position, run_index: targets[0].run_index as u32 };
            }
        }
        Ok(())
    }

    /// Returns the bytes downloaded, and the index and position of each missing row that it found.
    async fn load_segment_rows(
        &self,
        target: &Target,
        rows: &[HotRow],
        min_heat: u8,
    ) -> Result<(u64, Vec<(usize, Position)>), ReadError> {
        let (source, segment, positions) =
            (&self.tree.source, &target.segment, self.get_positions(target));
        let find_indexes = |positions: &RangeInclusive<Position>| {
            let start = rows.partition_point(|row| row.last_position < *positions.start());
            start..rows.partition_point(|row| row.first_position <= *positions.end()).max(start)
        };
        let (mut needed_indexes, mut found_rows) = (BTreeSet::new(), Vec::new());
        if source.has_all_rows(segment.id) {
            return Ok((0, found_rows));
        }
        // With more rows than this, nearly every block is read, so a filter saves nothing.
        let dense_count = segment.summary.record_bytes as usize / source.context.config.block_bytes;
        let mut filter_reads = FilterReads::default();
        for index in find_indexes(&positions) {
            let is_needed = match rows[index].state {
                _ if rows[index].heat < min_heat => false,
                RowState::Unchecked { position, run_index }
                    if target.run_index < run_index as usize =>
                {
                    needed_indexes.len() > dense_count
                        || self.may_contain(target, position, &mut filter_reads).await
                }
                state => state == RowState::Missing,
            };
            needed_indexes.extend(is_needed.then_some(index));
            yield_if_due(0).await;
        }
        if needed_indexes.is_empty() {
            return Ok((0, found_rows));
        }
        record_probe("tree.missing_hot_rows_loaded");
        let byte_count = segment.summary.record_bytes;
        let _permit = source.context.warm_ups.acquire_permit(!self.is_standby, byte_count).await;
        let mut is_needed = |positions: &RangeInclusive<Position>| {
            needed_indexes.range(find_indexes(positions)).next().is_some()
        };
        let mut get_heat = |record: RecordRef<'_>| {
            let position = record.get_position();
            let Some(index) = find_row(rows, position) else { return DEAD_HEAT };
            found_rows
                .extend((rows[index].state == RowState::Missing).then_some((index, position)));
            // Two hot rows can share one entry of the summary.
            let is_new =
                needed_indexes.contains(&index) || rows[index].get_position() != Some(position);
            if is_new && rows[index].heat >= min_heat { rows[index].heat } else { DEAD_HEAT }
        };
        let result = source.load_rows(segment, &mut is_needed, &mut get_heat).await;
        Ok((catch_damage(result)?.unwrap_or(0), found_rows))
    }

    /// Returns false if a filter of `target`, in RAM or on the SSD, excludes `position`.
    async fn may_contain(
        &self,
        target: &Target,
        position: Position,
        reads: &mut FilterReads,
    ) -> bool {
        let (source, segment) = (&self.tree.source, &target.segment);
        let run = &self.tree.runs[target.run_index];
        if self.tree.find_probable_segments(run, std::iter::once(position))[0] != Some(segment.id) {
            return false;
        } else if !segment.has_paged_filters() {
            let index = segment.find_partition(position);
            let partition = source.load_partition(
                segment,
                index,
                Access { fills_caches: true, ..Access::WARM_UP },
            );
            return partition.await.is_ok_and(|partition| partition.may_contain(position));
        }
        let Some(filter) = segment.get_filter(Family::from_position(position)) else {
            return false;
        };
        if Family::from_position(position) == Family::Key {
            if reads.page_read_count == filter.page_count as usize / FILTER_PAGES_PER_READ {
                let disk_cache = &source.context.disk_cache;
                reads.pages =
                    disk_cache.get_metadata(source.namespace, segment.id, filter.offset).await;
            }
            reads.page_read_count += 1;
            if let Some(pages) = &reads.pages {
                let page = FilterPage::decode_from_pages(
                    segment.id,
                    filter,
                    filter.find_page(position),
                    pages,
                );
                yield_if_due(filter.page_bytes as usize).await;
                return page.ok().is_none_or(|page| page.may_contain(position));
            }
        }
        source.probe_page(segment.id, filter, position).await != Some(false)
    }
}

fn is_same_run(left: &Target, right: &Target) -> bool {
    left.run_index == right.run_index
}

impl HotRow {
    fn get_position(&self) -> Option<Position> {
        match self.state {
            RowState::Missing => None,
            RowState::Cached(position) | RowState::Unchecked { position, .. } => Some(position),
        }
    }

    /// Records a cached version that has `heat`, and returns the heat that it should have.
    fn visit_version(
        &mut self,
        position: Position,
        state: RowState,
        heat: u8,
        is_standby: bool,
    ) -> u8 {
        if self.get_position() == Some(position) {
            return DEAD_HEAT;
        }
        let is_raised = (DEAD_HEAT + 1..COLD_HEAT).contains(&heat);
        if self.state == RowState::Missing {
            self.state = state;
        }
        if is_raised || (is_standby && heat != DEAD_HEAT) { self.heat } else { heat }
    }
}
