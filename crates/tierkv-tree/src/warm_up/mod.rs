//! Fills the SSD cache from the store in the background. See `docs/design/storage.md`.

mod loader;
mod mirror;
mod pass;
mod prefix;
mod space;
mod spare;
mod sweep;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::{Arc, Weak};
use std::time::Duration;

use tierkv_format::{Position, SegmentId};
use tierkv_runtime::TaskClass;
use tokio::time::Instant;

pub(crate) use self::loader::WarmMarker;
pub(crate) use self::mirror::ReportedHeats;
use self::pass::Pass;
pub use self::prefix::WarmedRange;
use self::space::Registration;
pub(crate) use self::space::WarmUpRegistry;
pub use self::space::WarmUpStatistics;
use self::sweep::SweepProgress;
use crate::error::ReadError;
use crate::tree::Tree;

/// A step starts no further segment after this time, because it pins one version of the tree.
const STEP_DURATION: Duration = Duration::from_secs(5);
const CHECK_COUNT: usize = 3;

/// What this node is to the namespace that it warms.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WarmUpRole {
    Owner,
    /// The target of a planned move.
    Successor,
    /// The node that takes over if the owner fails.
    Standby,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum WarmUpOutcome {
    /// The SSD holds the metadata and the hot rows of this version of the tree.
    Complete,
    /// A standby lacks rows, and has no space, download budget or priority to load them now.
    Deferred,
    /// The step ran out of time. The caller continues on its latest version of the tree.
    Unfinished,
}

/// What the steps on all versions of one tree have done.
#[derive(Default)]
pub(crate) struct WarmUpProgress {
    registration: Option<Arc<Registration>>,
    /// For each [`loader::Stage`], the segments that have passed it.
    loaded_segments: [BTreeSet<SegmentId>; 4],
    /// Some segment has [`WarmMarker::Standby`].
    has_standby_rows: bool,
    has_room_for_copy: bool,
    /// The versions that the batches up to this one replace are marked as dead on a standby.
    marked_batch: u64,
    /// By the ID of the heat summary.
    sweeps: BTreeMap<SegmentId, SweepProgress>,
    /// A standby's sweeps download nothing, and an owner repeats none, before this time.
    next_sweep_time: Option<Instant>,
    /// The SSD cache's loss count at the owner's last pass, and at its last pass with sweeps.
    loss_counts: [u64; 2],
    /// How many more of the owner's steps sweep again if the tree has changed. A compaction that read
    /// its inputs before they were warm leaves a cold output.
    remaining_check_count: usize,
    checked_digest: u64,
    /// The version that has no rows left for spare space.
    filled_tree: Weak<Tree>,
    /// A checksum of the prefix that [`Tree::warm_prefix`] is loading.
    prefix_checksum: u64,
    /// The positions of the compaction steps that are not published yet.
    compaction_steps: Vec<Weak<RangeInclusive<Position>>>,
    /// From now on, flush and compaction carry the cache over, and their outputs need no warm-up.
    pub is_finished: bool,
}

impl WarmUpProgress {
    /// The step counts until the result is dropped.
    pub fn register_compaction_step(
        &mut self,
        positions: RangeInclusive<Position>,
    ) -> Arc<RangeInclusive<Position>> {
        let token = Arc::new(positions);
        self.compaction_steps.retain(|step| step.strong_count() > 0);
        self.compaction_steps.push(Arc::downgrade(&token));
        token
    }

    fn record_download(&mut self) {
        if !self.is_finished {
            self.remaining_check_count = CHECK_COUNT;
        }
    }
}

impl Tree {
    /// Loads missing metadata and hot rows for a few seconds. It may be cancelled at any time.
    pub async fn run_warm_up_step(
        self: &Arc<Self>,
        role: WarmUpRole,
    ) -> Result<WarmUpOutcome, ReadError> {
        if role != WarmUpRole::Owner && !self.source.context.has_disk_cache() {
            return Ok(WarmUpOutcome::Complete);
        }
        self.source.context.env.spawn(TaskClass::Background, Pass::run(self.clone(), role)).await
    }

    /// The owner's step, which returns true if more remains. After the first complete pass, it does
    /// nothing unless the SSD may have lost rows.
    pub async fn warm_up_step(self: &Arc<Self>) -> Result<bool, ReadError> {
        if !self.prepare_owner_pass() {
            return Ok(false);
        }
        let has_more = self.run_warm_up_step(WarmUpRole::Owner).await? == WarmUpOutcome::Unfinished;
        let mut progress = self.source.warm_up.lock();
        progress.is_finished |= !has_more;
        progress.checked_digest = self.get_digest();
        Ok(has_more)
    }

    /// Returns a number that rises whenever the SSD may have lost hot rows.
    fn get_loss_count(&self) -> u64 {
        let disk = self.source.context.disk_cache.get_statistics();
        disk.skipped_read_bytes_total + disk.checksum_failures_total + disk.errors_total
    }

    /// Returns whether a sweep for lost rows is postponed. It needs the current summaries.
    pub(crate) fn has_postponed_sweep(&self) -> bool {
        let [pass_count, sweep_count] = self.source.warm_up.lock().loss_counts;
        pass_count != sweep_count
    }

    /// Returns whether a pass is due.
    fn prepare_owner_pass(&self) -> bool {
        let loss_count = self.get_loss_count();
        let (mut progress, now) = (self.source.warm_up.lock(), Instant::now());
        if !progress.is_finished {
            progress.loss_counts = match progress.registration {
                Some(_) => progress.loss_counts,
                None => [loss_count; 2],
            };
            return true;
        }
        if progress.registration.as_ref().is_some_and(|registration| !registration.is_complete()) {
            return true;
        }
        let mut is_due = std::mem::replace(&mut progress.loss_counts[0], loss_count) != loss_count;
        // A pass would take every file for missing, and download rows that the disk cannot write.
        if self.source.context.disk_cache.is_bypassed() {
            return false;
        }
        if progress.loss_counts[1] != loss_count && progress.next_sweep_time <= Some(now) {
            // A sweep reads as much of the SSD as a save of all summaries.
            progress.next_sweep_time = Some(now + self.get_heat_cycle_duration());
            progress.loss_counts[1] = loss_count;
            progress.sweeps.clear();
            is_due = true;
        }
        if let Some(count) = progress.remaining_check_count.checked_sub(1) {
            progress.remaining_check_count = count;
            if progress.checked_digest != self.get_digest() {
                progress.sweeps.clear();
                is_due = true;
            }
        }
        drop(progress);
        self.register_demand(WarmUpRole::Owner).set_complete(!is_due);
        is_due
    }
}
