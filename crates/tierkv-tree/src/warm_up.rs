//! Fills empty caches: all metadata first, then the hot rows in large GETs. See `journal/warm-up.md`.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, future, stream};
use tierkv_cache::{COLD_HEAT, MAX_HEAT, READ_HEAT, UNREAD_HEAT};
use tierkv_format::key::get_table_hash;
use tierkv_format::segment::BlockRecords;
use tierkv_format::{Position, SegmentId, SegmentInfo};
use tierkv_runtime::Placement;
use tokio::time::Instant;

use crate::context::MAX_CHUNK_BYTES;
use crate::error::{ReadError, catch_damage};
use crate::heat::{HeatReader, SavedHeat};
use crate::reader::{list_segments, read_segments};
use crate::source::{Access, Source};
use crate::tree::Tree;

/// An owner's step starts no further segment after this time.
const STEP_DURATION: Duration = Duration::from_secs(5);
const METADATA_CONCURRENCY: usize = 64;
/// The total size of the segments whose rows are loaded at once, if the memory pool allows it.
const CONCURRENT_SEGMENT_BYTES: usize = 384 << 20;
/// A smaller share of a heat level does not repay the blocks that must be read for it.
const MIN_SHARE: f64 = 0.2;
/// The SSD's metadata at `MARKER_OFFSET - h` says that a segment's rows of heat `h` were loaded.
const MARKER_OFFSET: u64 = u64::MAX;

/// The segments that an owner's warm-up has finished.
#[derive(Default)]
pub(crate) struct WarmUpProgress {
    with_metadata: BTreeSet<SegmentId>,
    with_rows: BTreeSet<SegmentId>,
    /// Whether the SSD held less than half of the summaries' rows at the first step.
    has_lost_rows: Option<bool>,
    /// From now on, compaction carries the cache over, and its outputs need no warm-up.
    pub is_finished: bool,
}

impl Source {
    /// Tells later warm-ups, also those of a later process, to skip segment `id`.
    pub fn mark_as_warm(&self, id: SegmentId, min_heat: u8) {
        self.cache_metadata(id, MARKER_OFFSET - u64::from(min_heat), &[min_heat]);
    }

    /// Returns whether all rows of segment `id` are cached, or it has a marker for one of `heats`.
    async fn is_warm(&self, id: SegmentId, heats: RangeInclusive<u8>) -> bool {
        let disk_cache = &self.context.disk_cache;
        for heat in heats.map(u64::from) {
            if disk_cache.get_metadata(self.namespace, id, MARKER_OFFSET - heat).await.is_some() {
                return true;
            }
        }
        disk_cache.get_segment_state(self.namespace, id).is_complete
    }
}

impl Tree {
    /// Warms the owner's caches for a few seconds. Returns true if more remains, which the caller
    /// continues on its latest version, so that warm-up does not delay garbage collection.
    pub async fn warm_up_step(self: &Arc<Self>) -> Result<bool, ReadError> {
        let running = self.source.context.owner_warm_ups.subscribe();
        let task = WarmUp::run(self.clone(), Role::Owner);
        let has_more = self.source.context.env.spawn(Placement::Background, task).await?;
        drop(running);
        if !has_more {
            *self.source.warm_up.lock() =
                WarmUpProgress { is_finished: true, ..Default::default() };
            self.mark_segments_as_warm().await;
        }
        Ok(has_more)
    }

    /// From now on, reads keep the cached rows current, so a restart has nothing to load.
    async fn mark_segments_as_warm(&self) {
        if !self.source.context.has_disk_cache() {
            return;
        }
        for run in &self.runs {
            for id in run.list_loaded_segments().map(|segment| segment.id).collect::<Vec<_>>() {
                if !self.source.is_warm(id, 0..=0).await {
                    self.source.mark_as_warm(id, 0);
                }
            }
        }
    }

    /// Puts the metadata and the hottest rows of another node's namespace on the SSD, within the
    /// standby budget. It fetches only what is not there yet, and may be cancelled at any time.
    pub async fn warm_standby(self: &Arc<Self>) -> Result<(), ReadError> {
        self.warm_foreign_namespace(Role::Successor).await
    }

    /// The periodic form of [`Self::warm_standby`]. It yields to the warm-up of owned namespaces,
    /// and loads a segment's rows only if an earlier call has seen the segment: compaction replaces
    /// most new segments before a standby could use them.
    pub async fn refresh_standby(self: &Arc<Self>) -> Result<(), ReadError> {
        self.warm_foreign_namespace(Role::Standby).await
    }

    async fn warm_foreign_namespace(self: &Arc<Self>, role: Role) -> Result<(), ReadError> {
        if !self.source.context.has_disk_cache() {
            return Ok(());
        }
        let task = WarmUp::run(self.clone(), role);
        self.source.context.env.spawn(Placement::Background, task).await.map(drop)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    Owner,
    /// The node is about to receive the namespace.
    Successor,
    Standby,
}

/// One segment to warm.
#[derive(Clone)]
struct Target {
    run_index: usize,
    segment: Arc<SegmentInfo>,
    /// Its run is recent and small, so all of its rows are worth caching.
    is_recent: bool,
}

struct WarmUp {
    tree: Arc<Tree>,
    role: Role,
    /// Markers of heat 0 are ignored, because eviction has since taken most of the rows.
    has_lost_rows: bool,
    /// `None` unless this node is the owner.
    step_end: Option<Instant>,
    selection: Selection,
    heat_reader: HeatReader,
}

impl WarmUp {
    /// Returns true if an owner's step ran out of time.
    async fn run(tree: Arc<Tree>, role: Role) -> Result<bool, ReadError> {
        let (source, is_owner) = (tree.source.clone(), role == Role::Owner);
        let disk_cache = &source.context.disk_cache;
        // Damage to an index is reported, and must not keep the other parts cold.
        catch_damage(tree.load_indexes(Access::WARM_UP).await)?;
        disk_cache.flush().await;
        let mut targets = Vec::new();
        for (run_index, run) in tree.runs.iter().enumerate() {
            let positions = run.get_positions();
            let (segments, _) =
                list_segments(&source, &run.parts, &positions, Access::WARM_UP).await?;
            let segments = segments.into_iter();
            let segments = segments
                .filter(|segment| !tree.is_cleared(run) || segment.summary.request_count > 0);
            targets.extend(segments.map(|segment| Target { run_index, segment, is_recent: false }));
        }
        let get_state =
            |target: &Target| disk_cache.get_segment_state(source.namespace, target.segment.id);
        let cached_bytes: u64 = targets.iter().map(|target| get_state(target).cached_bytes).sum();
        // A standby leaves half of the budget to the node's other standby namespaces.
        let divisor = if is_owner { 1 } else { 2 };
        let budget_bytes = (disk_cache.get_warmup_bytes(source.namespace) + cached_bytes) / divisor;
        let recent_run_count = count_recent_runs(&tree, budget_bytes);
        targets
            .iter_mut()
            .for_each(|target| target.is_recent = target.run_index < recent_run_count);

        // An owner's rows that are being read displace idle rows, even in a full cache.
        let required_heat = if is_owner { READ_HEAT } else { MAX_HEAT };
        let selection = Selection::new(&tree, budget_bytes, required_heat);
        let step_end = is_owner.then(|| Instant::now() + STEP_DURATION);
        let has_lost_rows = is_owner
            && *(source.warm_up.lock().has_lost_rows)
                .get_or_insert_with(|| cached_bytes < estimate_summarized_bytes(&tree) / 2);
        let mut row_targets = targets.clone();
        row_targets.retain(|target| role != Role::Standby || get_state(target).cached_bytes > 0);
        let heat_reader = HeatReader::default();
        let warm_up =
            Arc::new(Self { tree, role, has_lost_rows, step_end, selection, heat_reader });
        warm_up
            .visit_targets(&targets, METADATA_CONCURRENCY, Self::load_metadata, |progress| {
                &mut progress.with_metadata
            })
            .await?;
        if source.context.has_disk_cache() {
            disk_cache.flush().await;
            let concurrency = (CONCURRENT_SEGMENT_BYTES / source.context.config.segment_bytes)
                .clamp(2, METADATA_CONCURRENCY);
            warm_up
                .visit_targets(&row_targets, concurrency, Self::load_rows, |progress| {
                    &mut progress.with_rows
                })
                .await?;
            disk_cache.flush().await;
        }
        Ok(step_end.is_some_and(|end| Instant::now() >= end))
    }

    /// Runs `load` on background threads for each target that is not yet in `get_finished`.
    async fn visit_targets<F: Future<Output = Result<(), ReadError>> + Send + 'static>(
        self: &Arc<Self>,
        targets: &[Target],
        concurrency: usize,
        load: fn(Arc<Self>, Target) -> F,
        get_finished: fn(&mut WarmUpProgress) -> &mut BTreeSet<SegmentId>,
    ) -> Result<(), ReadError> {
        let source = &self.tree.source;
        let mut targets = targets.to_vec();
        targets.retain(|target| {
            !get_finished(&mut source.warm_up.lock()).contains(&target.segment.id)
        });
        stream::iter(targets)
            .take_while(|_| future::ready(self.step_end.is_none_or(|end| Instant::now() < end)))
            .map(Ok)
            .try_for_each_concurrent(concurrency, |target| async move {
                let id = target.segment.id;
                if self.role == Role::Standby {
                    source.context.owner_warm_ups.closed().await;
                }
                // A standby also finds segments missing that the owner has replaced meanwhile.
                catch_damage(
                    source
                        .context
                        .env
                        .spawn(Placement::Background, load(self.clone(), target))
                        .await,
                )?;
                if self.step_end.is_some() {
                    get_finished(&mut source.warm_up.lock()).insert(id);
                }
                Ok(())
            })
            .await
    }

    /// Loads all filters and indexes of a segment with at most one GET. A standby keeps them on
    /// the SSD only.
    async fn load_metadata(
        self: Arc<Self>,
        Target { segment, .. }: Target,
    ) -> Result<(), ReadError> {
        let is_owner = self.step_end.is_some();
        if is_owner {
            self.tree.register_filter_demand();
        }
        self.tree.source.warm_metadata(&segment, is_owner).await
    }

    async fn load_rows(self: Arc<Self>, target: Target) -> Result<(), ReadError> {
        let Target { run_index, segment, is_recent } = target;
        let (tree, source, id) = (&self.tree, &self.tree.source, segment.id);
        let disk_cache = &source.context.disk_cache;
        let selection = if is_recent { Selection::ALL } else { self.selection };
        let min_heat = selection.min_heat;
        let is_full = self.step_end.is_none() && disk_cache.get_warmup_bytes(source.namespace) == 0;
        if is_full || source.is_warm(id, self.has_lost_rows.into()..=min_heat).await {
            return Ok(());
        }
        let saved_heat = match is_recent {
            true => SavedHeat::default(),
            false => self.heat_reader.read_heat(tree, &segment.get_positions()).await?,
        };
        let ranges = match min_heat {
            0 => vec![segment.get_positions()],
            _ => self.choose_ranges(&segment, &saved_heat, min_heat).await?,
        };
        if ranges.is_empty() {
            // No marker: a later summary may name rows of this segment.
            return Ok(());
        }

        let _memory = source.context.reserve_memory(segment.summary.record_bytes as usize).await;
        let reads = ranges.into_iter().map(|positions| (segment.clone(), positions)).collect();
        let mut chunks = read_segments(source, reads, MAX_CHUNK_BYTES as u64, Access::WARM_UP);
        let mut blocks = Vec::new();
        while let Some(chunk) = chunks.try_next().await? {
            source.context.counters.warm_up_fetched_bytes_total.add(chunk.byte_count);

            blocks.extend(chunk.blocks);
        }
        let mut rows = Vec::new();
        for record in BlockRecords::new(&blocks) {
            let position = record.get_position();
            let mut heat = saved_heat.get(position).max(if is_recent { UNREAD_HEAT } else { 0 });
            if heat >= min_heat.max(1) && tree.is_probably_shadowed(run_index, position) {
                heat = 0;
            }
            if selection.includes(position, heat) {
                rows.push((record, heat));
            }
        }
        // The SSD reports a key as absent if a whole extract lacks it.
        if rows.len() as u64 == segment.summary.record_count {
            disk_cache.write_extract(source.namespace, id, rows).await;
        } else {
            disk_cache.write_partial_extract(source.namespace, id, rows).await;
        }
        source.mark_as_warm(id, min_heat);
        Ok(())
    }

    /// Returns the ranges of the blocks that hold a row of `min_heat`, joined across the gaps that
    /// cost less to read than another request does.
    async fn choose_ranges(
        &self,
        segment: &SegmentInfo,
        saved_heat: &SavedHeat,
        min_heat: u8,
    ) -> Result<Vec<RangeInclusive<Position>>, ReadError> {
        let source = &self.tree.source;
        let max_gap_bytes = source.context.config.get_chunk_bytes() / 8;
        let (mut ranges, mut previous_end) = (Vec::<RangeInclusive<Position>>::new(), 0);
        for index in 0..segment.partitions.len() {
            if !saved_heat.has_row(&segment.get_partition_extent(index).positions, min_heat) {
                continue;
            }
            let partition = source.load_partition(segment, index, Access::WARM_UP).await?;
            for block_index in 0..partition.get_block_count() {
                let extent = partition.get_extent(block_index..block_index + 1);
                if saved_heat.has_row(&extent.positions, min_heat) {
                    let previous =
                        ranges.pop_if(|_| extent.bytes.start - previous_end <= max_gap_bytes);
                    ranges.push(
                        *previous.as_ref().unwrap_or(&extent.positions).start()
                            ..=*extent.positions.end(),
                    );
                    previous_end = extent.bytes.end;
                }
            }
        }
        Ok(ranges)
    }
}

/// Estimates the size of the rows that the heat summaries name.
fn estimate_summarized_bytes(tree: &Tree) -> u64 {
    let row_count: u64 = tree.heat.infos.iter().flat_map(|info| &info.row_counts).sum();
    row_count.saturating_mul(tree.get_record_bytes() / tree.get_shape().record_count.max(1))
}

/// Returns how many of the newest runs are loaded whole. Their segments span so many positions that
/// reading the summaries would cost more than reading them.
fn count_recent_runs(tree: &Tree, budget_bytes: u64) -> usize {
    let mut remaining_bytes = (budget_bytes / 8).max(tree.get_record_bytes() / 256);
    let sizes = tree.runs.iter().map(|run| run.get_record_bytes());
    sizes
        .take_while(|size| {
            remaining_bytes.checked_sub(*size).map(|rest| remaining_bytes = rest).is_some()
        })
        .count()
}

/// Which of the rows in the summaries are loaded.
#[derive(Clone, Copy)]
struct Selection {
    min_heat: u8,
    /// The share of the rows with exactly `min_heat`.
    share: f64,
}

impl Selection {
    const ALL: Self = Self { min_heat: 0, share: 1.0 };

    /// Fills `budget_bytes` with the hottest rows, and takes those of `required_heat` in any case.
    fn new(tree: &Tree, budget_bytes: u64, required_heat: u8) -> Self {
        let total_bytes = tree.get_record_bytes();
        if total_bytes <= budget_bytes {
            return Self::ALL;
        }
        let record_count = tree.get_shape().record_count as f64;
        let mut remaining_count = budget_bytes as f64 / total_bytes as f64 * record_count;
        let mut selection = Self { min_heat: MAX_HEAT, share: 1.0 };
        for heat in (COLD_HEAT..=MAX_HEAT).rev() {
            let counts = tree
                .heat
                .infos
                .iter()
                .filter_map(|info| info.row_counts.get(usize::from(heat - COLD_HEAT)));
            let count: f64 = counts.map(|count| *count as f64).sum();
            let share = if heat >= required_heat {
                1.0
            } else {
                (remaining_count / count.max(1.0)).min(1.0)
            };
            if share < MIN_SHARE {
                break;
            }
            selection = Self { min_heat: heat, share };
            remaining_count -= count;
        }
        selection
    }

    fn includes(self, position: Position, heat: u8) -> bool {
        let sample = get_table_hash(position) as f64 / u64::MAX as f64;
        heat > self.min_heat || (heat == self.min_heat && sample <= self.share)
    }
}
