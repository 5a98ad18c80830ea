//! Copies selected rows of segments from the store to the SSD, in large GETs.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tierkv_cache::DEAD_HEAT;
use tierkv_format::segment::BlockRecords;
use tierkv_format::{Position, RecordRef, SegmentId, SegmentInfo};
use tierkv_runtime::{TaskClass, yield_if_due};
use tokio::time::timeout;

use super::space::URGENT_PERMIT_COUNT;
use crate::context::MAX_CHUNK_BYTES;
use crate::error::{ReadError, catch_damage};
use crate::reader::{list_segments, read_segments};
use crate::run::intersect;
use crate::source::{Access, Source};
use crate::tree::Tree;

/// The SSD's metadata at this offset says that a segment's hot rows were loaded once.
const MARKER_OFFSET: u64 = u64::MAX;
/// A load that waits this long for the SSD returns its share of the memory that compaction needs.
const MAX_COMPACTION_DELAY: Duration = Duration::from_millis(500);

/// The content of a marker: what the node was when it cached the segment's rows.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum WarmMarker {
    Owner,
    /// It may have omitted the newest version of a row of which it holds an older one.
    Standby,
}

/// What is loaded of a segment.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stage {
    Metadata,
    HotRows,
    AllRows,
    PrefixRows,
}

/// One segment to warm.
#[derive(Clone)]
pub(super) struct Target {
    pub run_index: usize,
    pub segment: Arc<SegmentInfo>,
}

impl Tree {
    /// Returns the segments that lookups of `positions` can read, newest run first.
    pub(super) async fn list_targets(
        &self,
        positions: &RangeInclusive<Position>,
    ) -> Result<Vec<Target>, ReadError> {
        let mut targets = Vec::new();
        for (run_index, run) in self.runs.iter().enumerate() {
            let positions = intersect(positions, &run.get_positions());
            let (mut segments, _) =
                list_segments(&self.source, &run.parts, &positions, Access::WARM_UP).await?;
            segments.retain(|segment| !self.is_cleared(run) || segment.summary.request_count > 0);
            targets.extend(segments.into_iter().map(|segment| Target { run_index, segment }));
            yield_if_due(size_of_val(&targets[..])).await;
        }
        Ok(targets)
    }
}

impl Source {
    /// Tells later warm-ups, also those of a later process, to skip segment `id`.
    pub fn mark_as_warm(&self, id: SegmentId, marker: WarmMarker) {
        self.cache_metadata(id, MARKER_OFFSET, &[marker as u8]);
    }

    /// Is [`Self::mark_as_warm`] for a replica, which marks many small segments.
    pub(super) async fn mark_as_mirrored(&self, id: SegmentId) {
        if !self.has_all_rows(id) {
            let marker = [(MARKER_OFFSET, vec![WarmMarker::Standby as u8].into())];
            self.context.disk_cache.write_standby_metadata(self.namespace, id, &marker).await;
        }
    }

    pub(super) async fn read_marker(&self, id: SegmentId) -> Option<WarmMarker> {
        match self.context.disk_cache.get_metadata(self.namespace, id, MARKER_OFFSET).await {
            _ if self.has_all_rows(id) => Some(WarmMarker::Owner),
            Some(bytes) if bytes[..] == [WarmMarker::Standby as u8] => Some(WarmMarker::Standby),
            bytes => bytes.map(|_| WarmMarker::Owner),
        }
    }

    pub(super) fn has_all_rows(&self, id: SegmentId) -> bool {
        self.context.disk_cache.get_segment_state(self.namespace, id).is_complete
    }

    /// Returns those of `targets` that have not passed `stage`, and forgets all other segments.
    pub(super) async fn list_remaining(&self, stage: Stage, targets: &[Target]) -> Vec<Target> {
        let (mut loaded, mut remaining) = (BTreeSet::new(), Vec::new());
        for target in targets {
            if self.warm_up.lock().loaded_segments[stage as usize].contains(&target.segment.id) {
                loaded.insert(target.segment.id);
            } else {
                remaining.push(target.clone());
            }
            yield_if_due(size_of::<SegmentInfo>()).await;
        }
        self.warm_up.lock().loaded_segments[stage as usize] = loaded;
        remaining
    }

    /// Runs `load` for each of `targets` while `may_start` holds. Returns whether it loaded all.
    pub(super) async fn load_targets<F: Future<Output = Result<(), ReadError>> + Send + 'static>(
        &self,
        stage: Stage,
        is_urgent: bool,
        targets: Vec<Target>,
        may_start: impl Fn() -> bool,
        load: impl Fn(Target) -> F,
    ) -> Result<bool, ReadError> {
        let (target_count, may_start, load) = (targets.len(), &may_start, &load);
        let loads = stream::iter(targets).take_while(|_| std::future::ready(may_start())).map(
            |target| async move {
                let (id, record_bytes) = (target.segment.id, target.segment.summary.record_bytes);
                let byte_count = if stage == Stage::Metadata { 0 } else { record_bytes };
                let _permit = self.context.warm_ups.acquire_permit(is_urgent, byte_count).await;
                if !may_start() {
                    return Ok(0);
                }
                // A standby also finds segments missing that the owner has replaced meanwhile.
                catch_damage(self.context.env.spawn(TaskClass::Background, load(target)).await)?;
                self.warm_up.lock().loaded_segments[stage as usize].insert(id);
                Ok::<usize, ReadError>(1)
            },
        );
        let counts: Vec<_> = loads.buffer_unordered(URGENT_PERMIT_COUNT).try_collect().await?;
        Ok(counts.iter().sum::<usize>() == target_count)
    }

    /// Reads the blocks of `segment` that `is_needed` accepts, and caches each row to which `get_heat`
    /// gives a heat. Both are called in position order. Returns the number of bytes downloaded.
    pub(super) async fn load_rows(
        self: &Arc<Self>,
        segment: &Arc<SegmentInfo>,
        is_needed: &mut (dyn FnMut(&RangeInclusive<Position>) -> bool + Send),
        get_heat: &mut (dyn FnMut(RecordRef<'_>) -> u8 + Send),
    ) -> Result<u64, ReadError> {
        let ranges = self.choose_ranges(segment, is_needed).await?;
        if ranges.is_empty() {
            return Ok(0);
        }
        self.warm_up.lock().record_download();
        let byte_count = segment.summary.record_bytes as usize;
        let _warm_up_memory = self.context.reserve_warm_up_memory(byte_count).await;
        let shared_memory = self.context.reserve_memory(byte_count).await;
        let reads = ranges.into_iter().map(|positions| (segment.clone(), positions)).collect();
        let mut chunks = read_segments(self, reads, MAX_CHUNK_BYTES as u64, Access::WARM_UP);
        let (mut blocks, mut rows, mut fetched_bytes) = (Vec::new(), Vec::new(), 0);
        while let Some(chunk) = chunks.try_next().await? {
            self.context.counters.warm_up_fetched_bytes_total.inc_by(chunk.byte_count);
            fetched_bytes += chunk.byte_count;
            blocks.extend(chunk.blocks);
        }
        // A read without the partition's index returns the whole partition, so records can repeat.
        let mut last_key = None;
        for record in BlockRecords::new(&blocks) {
            if Some(record.get_key()) > last_key {
                last_key = Some(record.get_key());
                rows.extend(
                    Some((record, get_heat(record))).filter(|(_, heat)| *heat != DEAD_HEAT),
                );
            }
            yield_if_due(0).await;
        }
        let mut write = pin!(async {
            // The SSD reports a key as absent if a whole extract lacks it.
            if rows.len() as u64 == segment.summary.record_count {
                self.context.disk_cache.write_extract(self.namespace, segment.id, rows).await;
            } else {
                self.context
                    .disk_cache
                    .write_partial_extract(self.namespace, segment.id, rows)
                    .await;
            }
        });
        if timeout(MAX_COMPACTION_DELAY, &mut write).await.is_err() {
            drop(shared_memory);
            write.await;
        }
        Ok(fetched_bytes)
    }

    /// Returns the ranges of the needed blocks, joined across the gaps that cost less to read than
    /// another request does.
    async fn choose_ranges(
        &self,
        segment: &SegmentInfo,
        is_needed: &mut (dyn FnMut(&RangeInclusive<Position>) -> bool + Send),
    ) -> Result<Vec<RangeInclusive<Position>>, ReadError> {
        let max_gap_bytes = self.context.config.get_chunk_bytes() / 8;
        let (mut ranges, mut previous_end) = (Vec::<RangeInclusive<Position>>::new(), 0);
        for index in 0..segment.partitions.len() {
            let partition = self.load_partition(segment, index, Access::WARM_UP).await?;
            for block_index in 0..partition.get_block_count() {
                let extent = partition.get_extent(block_index..block_index + 1);
                if is_needed(&extent.positions) {
                    let gap_bytes = extent.bytes.start.saturating_sub(previous_end);
                    let previous = ranges.pop_if(|_| gap_bytes <= max_gap_bytes);
                    let start = *previous.as_ref().unwrap_or(&extent.positions).start();
                    ranges.push(start..=*extent.positions.end());
                    previous_end = extent.bytes.end;
                }
                yield_if_due(0).await;
            }
        }
        Ok(ranges)
    }
}
