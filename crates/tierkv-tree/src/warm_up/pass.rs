//! One step of a warm-up: loads the segments that are new to the SSD, and then sweeps the others.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::FutureExt;
use tierkv_cache::{COLD_HEAT, DEAD_HEAT, READ_HEAT, UNREAD_HEAT, UNUSED_HEAT};
use tierkv_format::{Position, RecordRef, SegmentInfo};
use tierkv_runtime::instrument::record_probe;
use tokio::time::Instant;

use super::loader::{Stage, Target, WarmMarker};
use super::space::{Plan, Registration};
use super::sweep::Sweep;
use super::{STEP_DURATION, WarmUpOutcome, WarmUpRole};
use crate::error::{ReadError, catch_damage};
use crate::heat::{HeatCursor, HeatReader};
use crate::source::Access;
use crate::tree::Tree;

/// The segments of the newest runs within this fraction of the tree span so many positions that
/// reading their summaries would cost more than keeping all of their rows.
const SPARSE_TREE_DIVISOR: u64 = 256;

pub(super) struct Pass {
    tree: Arc<Tree>,
    role: WarmUpRole,
    plan: Plan,
    /// It is a replica with room for most hot rows.
    is_mirrored: bool,
    deadline: Instant,
    /// Set if the owner reports the heat of the new segments.
    report_deadline: Option<Instant>,
    recent_run_count: usize,
    sparse_run_count: usize,
    heat_reader: HeatReader,
    /// The downloads of new segments.
    fetched_bytes: AtomicU64,
}

impl Pass {
    async fn start(
        tree: Arc<Tree>,
        registration: &Registration,
        report_deadline: Option<Instant>,
    ) -> Result<Arc<Self>, ReadError> {
        // Damage to an index is reported, and must not keep the other parts cold.
        catch_damage(tree.load_indexes(Access::WARM_UP).await)?;
        let (role, plan) = (registration.role, tree.source.context.create_plan(registration));
        tree.source.warm_up.lock().has_room_for_copy = !plan.is_partial;
        let is_mirrored = tree.source.is_replica.load(Ordering::Relaxed) && !plan.is_partial;
        tree.source.context.disk_cache.set_mirrored(tree.source.namespace, is_mirrored);
        if is_mirrored {
            tree.update_filter_demand();
        }
        let sparse_bytes = tree.get_record_bytes() / SPARSE_TREE_DIVISOR;
        let recent_bytes = sparse_bytes.max(plan.recent_bytes);
        Ok(Arc::new(Self {
            role,
            report_deadline,
            is_mirrored,
            plan,
            deadline: Instant::now() + STEP_DURATION,
            recent_run_count: count_newest_runs(&tree, recent_bytes),
            sparse_run_count: count_newest_runs(&tree, sparse_bytes),
            heat_reader: HeatReader::default(),
            fetched_bytes: AtomicU64::new(0),
            tree,
        }))
    }

    /// Returns whether a later call should load more.
    pub async fn run_without_sweeps(
        tree: Arc<Tree>,
        report_deadline: Instant,
    ) -> Result<bool, ReadError> {
        let registration = tree.register_demand(WarmUpRole::Standby);
        let pass = Self::start(tree, &registration, Some(report_deadline)).await?;
        Ok(pass.is_mirrored && !pass.load_new_segments().await?)
    }

    pub async fn run(tree: Arc<Tree>, role: WarmUpRole) -> Result<WarmUpOutcome, ReadError> {
        let (registration, context) = (tree.register_demand(role), tree.source.context.clone());
        let _token = context.warm_ups.start_step(role);
        context.disk_cache.flush().await;
        let pass = Self::start(tree, &registration, None).await?;
        let plan = pass.plan;
        let has_all_segments = pass.load_new_segments().await?;
        if plan.is_partial {
            pass.pause_sweeps(pass.fetched_bytes.load(Ordering::Relaxed));
        }
        let is_complete = pass.sweep_summaries().await? && has_all_segments;
        let has_time = pass.has_time();
        context.disk_cache.flush().await;
        let outcome = match is_complete {
            true if !pass.is_standby() || plan.min_heat == COLD_HEAT => WarmUpOutcome::Complete,
            _ if pass.is_standby() && has_time => WarmUpOutcome::Deferred,
            _ => WarmUpOutcome::Unfinished,
        };
        registration.set_complete(outcome == WarmUpOutcome::Complete);
        Ok(outcome)
    }

    fn is_standby(&self) -> bool {
        self.role == WarmUpRole::Standby
    }

    fn has_time(&self) -> bool {
        Instant::now() < self.deadline
    }

    fn may_continue(&self) -> bool {
        let context = &self.tree.source.context;
        let must_yield = || context.warm_ups.has_urgent_step() || context.disk_cache.is_slow();
        self.has_time() && !(self.is_standby() && must_yield())
    }

    /// Returns whether more rows fit without displacing a row that this node has read.
    fn has_space(&self) -> bool {
        let (context, namespace) = (&self.tree.source.context, self.tree.source.namespace);
        let level_bytes = context.disk_cache.get_namespace_usage(namespace).level_bytes;
        let hot_bytes: usize = level_bytes[COLD_HEAT.into()..].iter().sum();
        let loading_bytes =
            if self.is_standby() { context.warm_ups.standby_loads.get_used_bytes() } else { 0 };
        context.disk_cache.get_warmup_bytes(namespace) > loading_bytes as u64
            && (self.plan.includes_all_rows || (hot_bytes as u64) < self.plan.budget_bytes)
    }

    /// Returns whether no segment remains.
    async fn load_new_segments(self: &Arc<Self>) -> Result<bool, ReadError> {
        let (source, is_urgent) = (&self.tree.source, !self.is_standby());
        let targets = self.tree.list_targets(&(0..=Position::MAX)).await?;
        let split_targets = |remaining: Vec<Target>| {
            let is_recent = |target: &Target| target.run_index < self.recent_run_count;
            <[Vec<_>; 2]>::from(remaining.into_iter().partition(is_recent))
        };
        let metadata_targets =
            split_targets(source.list_remaining(Stage::Metadata, &targets).await);
        let row_targets = split_targets(source.list_remaining(Stage::HotRows, &targets).await);
        let (mut is_complete, ignores_space) = (true, is_urgent || self.is_mirrored);
        // After a failover, the recent runs are what the standby lacks, so they wait for nothing.
        for (metadata_targets, row_targets) in metadata_targets.into_iter().zip(row_targets) {
            let may_start = || {
                self.may_continue()
                    && (ignores_space
                        || source.context.disk_cache.get_warmup_bytes(source.namespace) > 0)
            };
            let load = |target| self.clone().load_metadata(target);
            is_complete &= source
                .load_targets(Stage::Metadata, is_urgent, metadata_targets, may_start, load)
                .await?;
            if source.context.has_disk_cache() {
                let may_start = || self.may_continue() && (ignores_space || self.has_space());
                let load = |target: Target| {
                    // Concurrent loads must not count on the same free space.
                    let share = if is_urgent { 0.0 } else { self.plan.loaded_share };
                    let byte_count = target.segment.summary.record_bytes as f64 * share;
                    let space =
                        source.context.warm_ups.standby_loads.force_reserve(byte_count as usize);
                    self.clone().load_hot_rows(target).inspect(|_| drop(space))
                };
                is_complete &= source
                    .load_targets(Stage::HotRows, is_urgent, row_targets, may_start, load)
                    .await?;
            }
        }
        if is_complete {
            source.warm_up.lock().marked_batch =
                self.tree.runs.first().map_or(0, |run| run.last_batch);
        }
        Ok(is_complete)
    }

    /// A standby keeps filters on the SSD only, unless it is a replica with room for the hot rows.
    async fn load_metadata(self: Arc<Self>, target: Target) -> Result<(), ReadError> {
        let fills_ram = !self.is_standby() || self.is_mirrored;
        if fills_ram {
            self.tree.register_filter_demand();
        }
        self.tree.source.warm_metadata(&target.segment, fills_ram).await
    }

    async fn load_hot_rows(self: Arc<Self>, target: Target) -> Result<(), ReadError> {
        let (Target { run_index, segment }, tree, source) = (target, &self.tree, &self.tree.source);
        if let Some(marker) = source.read_marker(segment.id).await {
            source.warm_up.lock().has_standby_rows |= marker == WarmMarker::Standby;
            return Ok(());
        }
        if self.load_reported_rows(run_index, &segment).await? {
            return Ok(());
        }
        let positions = segment.get_positions();
        let unused_heat = if self.plan.includes_all_rows { UNUSED_HEAT } else { DEAD_HEAT };
        let (mut block_cursor, default_heat) = if run_index < self.sparse_run_count {
            (HeatCursor::default(), COLD_HEAT)
        } else {
            let heat = if run_index < self.recent_run_count { UNREAD_HEAT } else { unused_heat };
            (self.heat_reader.open_cursor(tree, &positions).await?, heat)
        };
        let (mut row_cursor, min_heat) = (block_cursor.clone(), self.plan.min_heat);
        let mut is_needed = |positions: &_| {
            default_heat != DEAD_HEAT || block_cursor.find_max_heat(positions) >= min_heat
        };
        let mut get_heat = |record: RecordRef<'_>| {
            let position = record.get_position();
            let saved_heat = row_cursor.find_max_heat(&(position..=position));
            let heat = if saved_heat >= min_heat { saved_heat } else { default_heat };
            let is_shadowed = heat > unused_heat && tree.is_probably_shadowed(run_index, position);
            // The sweep raises the false positives, which saves a second download of their blocks.
            if is_shadowed { UNUSED_HEAT } else { heat }
        };
        let byte_count = source.load_rows(&segment, &mut is_needed, &mut get_heat).await?;
        self.fetched_bytes.fetch_add(byte_count, Ordering::Relaxed);
        let marker = if self.is_standby() { WarmMarker::Standby } else { WarmMarker::Owner };
        source.mark_as_warm(segment.id, marker);
        if run_index >= self.sparse_run_count {
            // Another sweep finds the versions that these rows replace.
            let mut progress = source.warm_up.lock();
            tree.heat
                .list_objects_in(&positions)
                .iter()
                .for_each(|id| _ = progress.sweeps.remove(id));
        }
        Ok(())
    }

    /// Returns false if the owner has not reported the heat of `segment`.
    async fn load_reported_rows(
        &self,
        run_index: usize,
        segment: &Arc<SegmentInfo>,
    ) -> Result<bool, ReadError> {
        let (tree, source) = (&self.tree, &self.tree.source);
        let Some(deadline) = self.report_deadline else { return Ok(false) };
        let Some(rows) = source.reported_heats.wait_for_report(segment.id, deadline).await else {
            return Ok(false);
        };
        record_probe("tree.reported_rows_loaded");
        let mut is_needed =
            |positions: &RangeInclusive<_>| !rows.get_heats(positions.clone()).is_empty();
        let mut get_heat = |record: RecordRef<'_>| rows.get(record.get_position());
        source.load_rows(segment, &mut is_needed, &mut get_heat).await?;
        source.mark_as_mirrored(segment.id).await;
        source.reported_heats.remove_report(segment.id);
        if tree.runs[run_index].last_batch > source.warm_up.lock().marked_batch {
            tree.mark_older_versions(run_index, &rows).await;
        }
        Ok(true)
    }

    /// Charges a standby's download of `byte_count` bytes against its next sweep.
    fn pause_sweeps(&self, byte_count: u64) {
        if self.is_standby() && byte_count > 0 {
            let share = byte_count as f64 / self.tree.get_shape().byte_count.max(1) as f64;
            let end_time = Instant::now() + self.plan.sweep_cycle.mul_f64(share.min(1.0));
            let next_sweep_time = &mut self.tree.source.warm_up.lock().next_sweep_time;
            *next_sweep_time = Some(end_time).max(*next_sweep_time);
        }
    }

    /// Returns whether the SSD lacks none of the planned rows.
    async fn sweep_summaries(&self) -> Result<bool, ReadError> {
        let (tree, source) = (&self.tree, &self.tree.source);
        if !source.context.has_disk_cache() {
            return Ok(true);
        }
        let has_download_budget = self.is_standby() && {
            // The cycle shortens when a partial copy gets room for all hot rows.
            let (next_sweep_time, now) =
                (&mut source.warm_up.lock().next_sweep_time, Instant::now());
            *next_sweep_time = Some(now + self.plan.sweep_cycle).min(*next_sweep_time);
            *next_sweep_time <= Some(now)
        };
        let choose_min_heat = || match (self.is_standby(), self.has_space()) {
            (true, has_space) => (has_space && has_download_budget).then_some(self.plan.min_heat),
            (false, true) => Some(self.plan.min_heat),
            // Rows that are being read displace idle rows, even in a full cache.
            (false, false) => Some(READ_HEAT),
        };
        let mut sweep = Sweep::new(tree, &self.heat_reader, self.is_standby());
        let max_missing_heat = sweep.run(&|| self.may_continue(), &choose_min_heat).await;
        self.pause_sweeps(sweep.fetched_bytes);
        Ok(max_missing_heat?.is_some_and(|heat| !self.is_standby() || heat < self.plan.min_heat))
    }
}

/// Returns how many of the newest runs fit `byte_count` together.
fn count_newest_runs(tree: &Tree, mut byte_count: u64) -> usize {
    let sizes = tree.runs.iter().map(|run| run.get_record_bytes());
    sizes
        .take_while(|size| byte_count.checked_sub(*size).map(|rest| byte_count = rest).is_some())
        .count()
}
