//! A replica caches the same rows of each new segment as its owner, which reports their heat. Heat
//! summaries, which can be hours old, then only repair the copy. See `journal/warm-standby.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tierkv_cache::{DEAD_HEAT, SegmentHeat, UNUSED_HEAT};
use tierkv_format::{Position, SegmentId};
use tierkv_runtime::{Reservation, TaskClass, yield_if_due};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use super::pass::Pass;
use crate::error::ReadError;
use crate::probe::PROBE_BATCH_COUNT;
use crate::tree::Tree;

/// A report is unused if the owner replaced its segment before the replica loaded it.
const REPORT_LIFETIME: Duration = Duration::from_secs(60);

struct Report {
    heat: Arc<SegmentHeat>,
    arrival_time: Instant,
    _memory: Reservation,
}

/// The reports of the segments that are not loaded yet.
#[derive(Default)]
pub(crate) struct ReportedHeats {
    reports: Mutex<BTreeMap<SegmentId, Report>>,
    report_added: Notify,
}

impl ReportedHeats {
    pub(super) async fn wait_for_report(
        &self,
        id: SegmentId,
        deadline: Instant,
    ) -> Option<Arc<SegmentHeat>> {
        loop {
            let report_added = self.report_added.notified();
            if let Some(report) = self.reports.lock().get(&id) {
                return Some(report.heat.clone());
            }
            timeout_at(deadline, report_added).await.ok()?;
        }
    }

    pub(super) fn remove_report(&self, id: SegmentId) {
        self.reports.lock().remove(&id);
    }
}

impl Tree {
    /// Returns the rows of segment `id` that a replica should cache, by position. It returns `None` if
    /// this node's own copy is incomplete or unreadable.
    pub async fn list_mirrored_heats(&self, id: SegmentId) -> Option<Vec<(Position, u8)>> {
        let (disk_cache, namespace) = (&self.source.context.disk_cache, self.source.namespace);
        if !self.source.context.has_disk_cache() || !self.source.warm_up.lock().is_finished {
            return None;
        }
        let mut rows = disk_cache.list_heats(namespace, id).await.ok()?;
        rows.retain(|(_, heat)| *heat > UNUSED_HEAT);
        (!disk_cache.is_removed(namespace, id)).then_some(rows)
    }

    /// Keeps the owner's result of [`Self::list_mirrored_heats`] for a later version, if memory allows.
    pub fn add_reported_heats(&self, id: SegmentId, positions: &[Position], heats: &[u8]) {
        let byte_count = size_of_val(positions) + heats.len() + size_of::<Report>();
        let (reported, now) = (&self.source.reported_heats, Instant::now());
        reported.reports.lock().retain(|_, report| now - report.arrival_time < REPORT_LIFETIME);
        if let Some(_memory) = self.source.context.reported_heat_memory.try_reserve(byte_count) {
            let heat = SegmentHeat::from_rows(positions.iter().copied().zip(heats.iter().copied()));
            reported
                .reports
                .lock()
                .insert(id, Report { heat: heat.into(), arrival_time: now, _memory });
            reported.report_added.notify_waiters();
        }
    }

    /// Declares that a replica looks keys up in all versions of this tree, so that they need filters in RAM.
    pub fn mark_as_replica(&self) {
        self.source.is_replica.store(true, std::sync::atomic::Ordering::Relaxed);
    }

    pub fn clear_reported_heats(&self) {
        self.source.reported_heats.reports.lock().clear();
    }

    /// Returns whether the last step found room for most hot rows of this standby.
    pub fn has_room_for_copy(&self) -> bool {
        self.source.warm_up.lock().has_room_for_copy
    }

    /// Like a standby's [`Self::run_warm_up_step`], without its sweeps. The owner's reports are awaited
    /// until `report_deadline`. Returns whether another call could load more.
    pub async fn load_new_segments(
        self: &Arc<Self>,
        report_deadline: Instant,
    ) -> Result<bool, ReadError> {
        if !self.source.context.has_disk_cache() {
            return Ok(false);
        }
        let pass = Pass::run_without_sweeps(self.clone(), report_deadline);
        self.source.context.env.spawn(TaskClass::Background, pass).await
    }

    /// Marks the versions of `rows` in the runs older than `run_index` as dead.
    pub(super) async fn mark_older_versions(&self, run_index: usize, rows: &SegmentHeat) {
        let (source, positions) = (&self.source, Vec::from_iter(rows.iter_rows().map(|row| row.0)));
        for run in &self.runs[run_index + 1..] {
            let mut candidates = BTreeMap::<_, Vec<_>>::new();
            for batch in positions.chunks(PROBE_BATCH_COUNT) {
                let ids = self.find_probable_segments(run, batch.iter().copied());
                for (id, position) in ids.into_iter().zip(batch) {
                    id.inspect(|id| candidates.entry(*id).or_default().push(*position));
                }
                yield_if_due(size_of_val(batch)).await;
            }
            for (id, positions) in candidates {
                let (disk_cache, mut mark) = (&source.context.disk_cache, |_, _| DEAD_HEAT);
                // After an error, the next sweep marks them.
                let _ = disk_cache.update_heats(source.namespace, id, &positions, &mut mark).await;
            }
        }
    }
}
