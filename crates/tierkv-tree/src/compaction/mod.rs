//! Plans compactions. All of their progress is in the manifest, so they survive restarts.
//!
//! A merge advances through the positions in steps. Between steps its output run covers the
//! positions below a cursor, its inputs follow it directly and cover the rest, and the output's
//! `pending_input_count` says how many they are.

mod blocked;
mod policy;
mod range_merge;
mod repair;
mod restore;
mod restore_logs;
mod step;

use std::sync::Arc;

use futures::FutureExt;
pub use policy::{MergePolicy, choose_filter_bits};
use tierkv_format::ledger::LedgerKey;
use tierkv_format::{Retention, SegmentId};
use tierkv_runtime::TaskClass;
use tierkv_runtime::instrument::{is_bug_planted, record_probe};

use crate::context::SegmentAllocator;
use crate::edit::TreeEdit;
use crate::error::ReadError;
use crate::expiry_entries::LedgerContext;
use crate::run::Run;
use crate::tree::Tree;
use crate::writer::Uploader;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Job {
    #[default]
    Merge,
    /// Republishes a damaged object from cached copies. The output is the run that names it.
    Repair(SegmentId),
    /// Ends the recorded damage of an object. The output and inputs are the group that records it.
    Withdrawal(SegmentId),
}

/// A merge of adjacent runs into one, or the repair of one run.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Compaction {
    output_id: u64,
    /// Newest first.
    input_ids: Vec<u64>,
    job: Job,
    erasure_ms: Option<u64>,
    ledger_key: Option<LedgerKey>,
}

impl Compaction {
    /// Returns this job with the key for the ledger entries of the logs that it restores.
    pub fn with_ledger_key(&self, ledger_key: Option<LedgerKey>) -> Self {
        Self { ledger_key, ..self.clone() }
    }

    /// Continues the unfinished merge of `group`: its output, and then its inputs.
    fn resume(group: &[Arc<Run>]) -> Self {
        record_probe("tree.compaction_resumed");
        let input_ids = group[1..].iter().map(|run| run.id).collect();
        Self { output_id: group[0].id, input_ids, ..Self::default() }
    }

    fn uses_run(&self, run: &Run) -> bool {
        self.output_id == run.id || self.input_ids.contains(&run.id)
    }

    /// Merges the next range of positions in a background task. Returns `None` once finished.
    ///
    /// `tree` must include the edit of the previous step. A step whose edit was not applied, or
    /// that failed, may be run again. `retention` must be published already.
    pub async fn run_step(
        &self,
        tree: &Arc<Tree>,
        allocator: Arc<dyn SegmentAllocator>,
        retention: Retention,
    ) -> Result<Option<TreeEdit>, ReadError> {
        let uploader = Uploader::new(tree.source.clone(), allocator);
        let task = match self.job {
            Job::Merge => step::run_step(self.clone(), tree.clone(), uploader, retention).boxed(),
            Job::Repair(object) => {
                repair::repair_object(tree.clone(), uploader, object, false).boxed()
            }
            Job::Withdrawal(object) => {
                let now_ms = retention.now_ms;
                let ledger = self.ledger_key.map(|ledger_key| LedgerContext { ledger_key, now_ms });
                restore::withdraw_damage(tree.clone(), uploader, self.output_id, object, ledger)
                    .boxed()
            }
        };
        let result = tree.source.context.env.spawn(TaskClass::Background, task).await;
        if let (Job::Merge, Err(error)) = (self.job, &result) {
            tree.source.report_failed_merge(error);
        }
        result
    }
}

impl Tree {
    /// Divides the runs into single runs and unfinished merges, which start with their output.
    pub(crate) fn list_run_groups(&self) -> impl Iterator<Item = &[Arc<Run>]> {
        let mut runs = &self.runs[..];
        std::iter::from_fn(move || {
            let group;
            (group, runs) = runs.split_at((runs.first()?.pending_input_count + 1).min(runs.len()));
            Some(group)
        })
    }

    fn create_compaction(&self, inputs: &[Arc<Run>]) -> Compaction {
        let mut input_ids: Vec<u64> = inputs.iter().map(|run| run.id).collect();
        if is_bug_planted("no_adjacent_runs") && input_ids.len() > 2 {
            input_ids.remove(1);
        }
        Compaction {
            output_id: self.source.context.env.next_u64(),
            input_ids,
            ..Compaction::default()
        }
    }

    /// Returns the most urgent compaction that shares no run with those in `busy`, and that merges
    /// none of [`Self::list_blocked_runs`].
    ///
    /// A merge of the oldest run can take hours, so the caller must run others beside it.
    pub fn plan_compaction(&self, busy: &[&Compaction]) -> Option<Compaction> {
        let is_busy = |run: &Arc<Run>| busy.iter().any(|compaction| compaction.uses_run(run));
        if let Some(repair) = self.plan_withdrawal(is_busy).or_else(|| self.plan_repair(is_busy)) {
            return Some(repair);
        }
        let is_busy = |run: &Arc<Run>| is_busy(run) || !run.source_logs.is_empty();
        let groups: Vec<_> = self.list_run_groups().collect();
        let blocked_ids = self.list_blocked_runs();
        let is_excluded = |run: &Arc<Run>| is_busy(run) || blocked_ids.contains(&run.id);
        let is_free = |group: &&[Arc<Run>]| group.len() == 1 && !is_excluded(&group[0]);
        let count_runs_beside = |run: &Run| {
            let side = groups.iter().filter(|group| self.are_on_one_side(&group[0], run));
            let is_on_side = |compaction: &&&Compaction| {
                side.clone().any(|group| group.iter().any(|run| compaction.uses_run(run)))
            };
            busy.iter().filter(is_on_side).count()
                + side.clone().filter(|group| !group.iter().any(is_busy)).count()
        };

        let can_merge = |newer: &&[Arc<Run>], older: &&[Arc<Run>]| {
            is_free(newer) && is_free(older) && self.are_on_one_side(&newer[0], &older[0])
        };
        for groups in groups.chunk_by(can_merge) {
            if is_free(&groups[0]) {
                let runs = groups.concat();
                if let Some(inputs) = self.choose_inputs(&runs, count_runs_beside(&runs[0])) {
                    return Some(self.create_compaction(inputs));
                }
            } else if !groups[0].iter().any(is_excluded) {
                return Some(Compaction::resume(groups[0]));
            }
        }
        None
    }

    fn plan_repair(&self, is_busy: impl Fn(&Arc<Run>) -> bool) -> Option<Compaction> {
        let objects = self.source.suspects.lock().list_due_repairs();
        objects.into_iter().find_map(|id| {
            let run = self.find_run_of(id).filter(|run| !is_busy(run))?;
            Some(Compaction { output_id: run.id, job: Job::Repair(id), ..Compaction::default() })
        })
    }

    fn plan_withdrawal(&self, is_busy: impl Fn(&Arc<Run>) -> bool) -> Option<Compaction> {
        let objects = self.source.suspects.lock().list_restorable();
        if objects.is_empty() || is_bug_planted("no_withdrawal") {
            return None;
        }
        self.list_run_groups().filter(|group| !group.iter().any(&is_busy)).find_map(|group| {
            let mut ranges = group.iter().flat_map(|run| run.list_rechecked_damage());
            let object = ranges.find(|damage| objects.contains(&damage.object))?.object;
            Some(Compaction { job: Job::Withdrawal(object), ..Compaction::resume(group) })
        })
    }

    /// Returns whether `compaction` keeps recorded damage from being withdrawn, so that it should
    /// pause after its current step.
    pub fn delays_withdrawal(&self, compaction: &Compaction) -> bool {
        self.plan_withdrawal(|run| !compaction.uses_run(run)).is_some()
    }

    /// Returns whether `compaction` is a new merge that only lowers the run count and the space.
    pub fn can_delay(&self, compaction: &Compaction) -> bool {
        compaction.job == Job::Merge
            && self
                .runs
                .iter()
                .all(|run| run.id != compaction.output_id && !self.has_cleared_rows(run))
    }

    fn has_cleared_rows(&self, run: &Run) -> bool {
        self.discards_rows(run) && {
            let summary = run.get_summary();
            summary.record_count > summary.request_count + summary.tombstone_count
        }
    }

    /// Chooses among the adjacent, free `runs` of a tree with `run_count` runs.
    fn choose_inputs<'a>(&self, runs: &'a [Arc<Run>], run_count: usize) -> Option<&'a [Arc<Run>]> {
        let policy = &self.source.context.config.merge_policy;
        let (oldest, newer_runs) = runs.split_last()?;
        let base_runs = self.get_base_runs();
        // No flush adds a run between two barriers, so one merge leaves one run there.
        if self.is_in_snapshot(oldest) && base_runs.iter().all(|run| run.id != oldest.id) {
            return (runs.len() > 1).then_some(runs);
        }
        if self.runs.last().is_some_and(|run| run.id == oldest.id) {
            let cleared_runs = &runs[runs.partition_point(|run| !self.discards_rows(run))..];
            if cleared_runs.iter().any(|run| self.has_cleared_rows(run)) {
                return Some(cleared_runs);
            }
            // A tombstone is small, but frees a whole record.
            let record_bytes = oldest.get_record_bytes() / oldest.get_summary().record_count.max(1);
            let newer_sizes = newer_runs.iter().map(|run| {
                let freed_bytes = run.get_summary().tombstone_count.saturating_mul(record_bytes);
                run.get_record_bytes().saturating_add(freed_bytes)
            });
            let newer_bytes = newer_sizes.fold(0, u64::saturating_add);
            // Whichever run is largest bounds the live data from below, and so the space amplification.
            let ingested_sizes =
                runs.iter().filter(|run| run.is_ingested).map(|run| run.get_record_bytes());
            let base_bytes = ingested_sizes.fold(oldest.get_record_bytes(), u64::max);
            let other_bytes = newer_bytes - (base_bytes - oldest.get_record_bytes());
            if !newer_runs.is_empty() && policy.is_oldest_run_due(other_bytes, base_bytes) {
                return Some(runs);
            }
        }
        // An ingested run is not rewritten for the small runs below it until the run count requires it.
        let ingested_index =
            runs.iter().position(|run| run.is_ingested && run_count < policy.max_run_count);
        let runs = ingested_index.map_or(runs, |index| &runs[..=index]);
        let sizes: Vec<u64> = runs.iter().map(|run| run.get_record_bytes()).collect();
        Some(&runs[policy.choose_runs(&sizes, run_count)?])
    }

    /// Returns a merge of all runs, which discards everything that [`Self::needs_erasure`] names in
    /// them. It is never a resumed one. No other compaction may be running when it is planned.
    /// It omits the runs above a barrier.
    pub fn plan_full_compaction(&self) -> Option<Compaction> {
        let runs = self.get_base_runs();
        (!runs.is_empty() && self.list_provisional_runs().is_empty())
            .then(|| self.create_compaction(runs))
    }

    /// Like [`Self::plan_full_compaction`], for an erasure of what died before `erasure_ms`, but
    /// resumes the merge of an earlier erasure, so that takeovers cannot keep a long one from
    /// finishing. Also returns the `erasure_ms` with which the returned merge started.
    pub fn plan_erasure(&self, erasure_ms: u64) -> Option<(Compaction, u64)> {
        let oldest_group = self.list_run_groups().last()?;
        match oldest_group[0].erasure_ms.filter(|_| oldest_group.len() > 1) {
            Some(earlier_ms) => Some((Compaction::resume(oldest_group), earlier_ms)),
            None => Some((
                Compaction { erasure_ms: Some(erasure_ms), ..self.plan_full_compaction()? },
                erasure_ms,
            )),
        }
    }

    /// Returns the run count that `max_run_count` limits. That applies below and above the snapshots
    /// separately, and does not include one run between each two barriers.
    pub fn count_limited_runs(&self) -> usize {
        let runs = Vec::from_iter(self.list_run_groups().map(|group| &*group[0]));
        let (mut limited_count, mut oldest_count) = (0, 0);
        for side in runs.chunk_by(|newer, older| self.are_on_one_side(newer, older)).rev() {
            match self.is_in_snapshot(side[0]) {
                true if oldest_count == 0 => oldest_count = side.len(),
                is_closed => limited_count += side.len() - usize::from(is_closed),
            }
        }
        limited_count.max(oldest_count)
    }

    /// Returns whether the tree has more than `max_run_count` runs. The debt starts later.
    pub fn has_excess_runs(&self) -> bool {
        self.count_limited_runs() > self.source.context.config.merge_policy.max_run_count
    }

    /// Returns 0 while compaction keeps up, rising to 1 where writes must stop.
    pub fn get_debt(&self) -> f64 {
        let policy = &self.source.context.config.merge_policy;
        // Each commit asks, and counting the groups costs a cache miss for each run.
        if policy.compute_debt(self.runs.len()) == 0.0 {
            return 0.0;
        }
        policy.compute_debt(self.count_limited_runs())
    }
}
