//! Carries the heat of cached rows from the inputs of a compaction step to its output.
//!
//! A step reads the heat of each input segment once. Flushes that mark its rows after that record the
//! marks here, and they are applied to the output as well.

use std::io::ErrorKind;
use std::iter::Peekable;
use std::ops::RangeInclusive;
use std::sync::{Arc, Weak};
use std::time::Duration;
use std::vec::IntoIter;

use parking_lot::Mutex;
use tierkv_cache::{COLD_HEAT, DEAD_HEAT, DiskCache, UNREAD_HEAT, UNUSED_HEAT};
use tierkv_format::{NamespaceId, Position, SegmentId, SegmentInfo};
use tierkv_runtime::instrument::record_probe;
use tierkv_runtime::{Task, TaskClass};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use crate::source::Source;

/// How long after its end a step waits for marks. They arrive until its edit is published.
const REPLAY_DURATION: Duration = Duration::from_secs(5);
/// Bounds the memory of one step's marks at 8 MiB.
const MAX_MARK_COUNT: usize = 1 << 18;

/// A change of one row's heat.
#[derive(Clone, Copy)]
pub(crate) enum Mark {
    /// `newer_run_id` holds the newer version, unless that is still being flushed.
    Replaced { newer_run_id: Option<u64> },
    /// The older versions had this heat.
    Inherited(u8),
}

impl Mark {
    pub fn apply(self, heat: u8) -> u8 {
        match (self, heat) {
            (Self::Replaced { .. }, _) | (_, DEAD_HEAT) => DEAD_HEAT,
            (Self::Inherited(old_heat), COLD_HEAT) => old_heat.max(UNREAD_HEAT),
            (Self::Inherited(old_heat), _) => old_heat.max(heat),
        }
    }
}

struct StepMarks {
    input_ids: Vec<u64>,
    positions: RangeInclusive<Position>,
    marks: Mutex<Vec<(Position, Mark)>>,
    mark_added: Notify,
}

struct RunningStep {
    marks: Weak<StepMarks>,
    replay_task: Option<Task<()>>,
}

/// The steps of one namespace that are running or have just ended.
#[derive(Default)]
pub(crate) struct RunningMerges(Mutex<Vec<RunningStep>>);

impl RunningMerges {
    pub fn record_mark(&self, run_id: u64, position: Position, mark: Mark) {
        for step in self.0.lock().iter().filter_map(|step| step.marks.upgrade()) {
            let has_newer_version = matches!(mark, Mark::Replaced { newer_run_id: Some(id) } if step.input_ids.contains(&id));
            if step.positions.contains(&position)
                && step.input_ids.contains(&run_id)
                && !has_newer_version
            {
                let mut marks = step.marks.lock();
                if marks.len() < MAX_MARK_COUNT {
                    marks.push((position, mark));
                }
                step.mark_added.notify_one();
            }
        }
    }
}

/// The cached rows of one input's current segment that the merge has not passed.
struct InputHeat {
    segment: SegmentId,
    rows: Peekable<IntoIter<(Position, u8)>>,
    /// The heat of all other rows.
    default_heat: u8,
}

/// The heat of the inputs of one step.
pub(crate) struct MergedHeat<'a> {
    source: &'a Source,
    step: Arc<StepMarks>,
    inputs: Vec<Option<InputHeat>>,
}

impl<'a> MergedHeat<'a> {
    pub fn new(
        source: &'a Source,
        input_ids: Vec<u64>,
        positions: RangeInclusive<Position>,
    ) -> Self {
        let inputs = input_ids.iter().map(|_| None).collect();
        let step = Arc::new(StepMarks {
            input_ids,
            positions,
            marks: Mutex::default(),
            mark_added: Notify::new(),
        });
        let mut steps = source.running_merges.0.lock();
        steps.retain(|step| step.marks.strong_count() > 0);
        steps.push(RunningStep { marks: Arc::downgrade(&step), replay_task: None });
        Self { source, step, inputs }
    }

    /// Returns the heat of the next key, given the input index and the segment of each of its versions,
    /// newest first. It is that of the hottest version, unless the newest is dead.
    #[inline]
    pub async fn get_heat(
        &mut self,
        position: Position,
        versions: impl Iterator<Item = (usize, SegmentId)>,
    ) -> u8 {
        let mut max_heat = DEAD_HEAT;
        for (index, segment) in versions {
            let input = match &mut self.inputs[index] {
                Some(input) if input.segment == segment => input,
                other => other.insert(Box::pin(read_input_heat(self.source, segment)).await),
            };
            while input.rows.next_if(|(next, _)| *next < position).is_some() {}
            let row = input.rows.peek().filter(|(next, _)| *next == position);
            max_heat = max_heat.max(row.map_or(input.default_heat, |(_, heat)| *heat));
            if max_heat == DEAD_HEAT {
                break;
            }
        }
        max_heat
    }

    /// Applies the marks since the step began, and those of the next few seconds, to `outputs`.
    pub fn replay_marks(self, outputs: &[Arc<SegmentInfo>]) {
        let Source { context, namespace, running_merges, .. } = self.source;
        if !context.has_disk_cache() {
            return;
        }
        let replay = replay_marks(
            context.disk_cache.clone(),
            *namespace,
            self.step.clone(),
            outputs.to_vec(),
        );
        let task = context.env.spawn(TaskClass::Background, replay);
        let mut steps = running_merges.0.lock();
        if let Some(step) =
            steps.iter_mut().find(|step| step.marks.as_ptr() == Arc::as_ptr(&self.step))
        {
            step.replay_task = Some(task);
        }
    }
}

async fn read_input_heat(source: &Source, segment: SegmentId) -> InputHeat {
    let result = source.context.disk_cache.list_heats(source.namespace, segment).await;
    let default_heat = match &result {
        Ok(_) => UNUSED_HEAT,
        // The file is intact, so any row may be hot, and a slow disk caches no unread row.
        Err(error) if error.kind() == ErrorKind::TimedOut => COLD_HEAT,
        // Every row gets the time of a newly written one to be read.
        Err(_) => UNREAD_HEAT,
    };
    InputHeat { segment, rows: result.unwrap_or_default().into_iter().peekable(), default_heat }
}

async fn replay_marks(
    disk_cache: Arc<DiskCache>,
    namespace: NamespaceId,
    step: Arc<StepMarks>,
    outputs: Vec<Arc<SegmentInfo>>,
) {
    let deadline = Instant::now() + REPLAY_DURATION;
    while timeout_at(deadline, step.mark_added.notified()).await.is_ok() {
        record_probe("tree.heat_marks_replayed");
        let mut marks = std::mem::take(&mut *step.marks.lock());
        marks.sort_by_key(|(position, mark)| (*position, matches!(mark, Mark::Inherited(_))));
        marks.dedup_by_key(|(position, _)| *position);
        let mut rest = &marks[..];
        for output in &outputs {
            let marks;
            (marks, rest) = rest
                .split_at(rest.partition_point(|(position, _)| *position <= output.last_position));
            let positions: Vec<_> = marks.iter().map(|(position, _)| *position).collect();
            let mut update = |index: usize, heat| marks[index].1.apply(heat);
            if !positions.is_empty() {
                // After an error, the next merge of these rows drops their old versions.
                let _ =
                    disk_cache.update_heats(namespace, output.id, &positions, &mut update).await;
            }
        }
    }
}
