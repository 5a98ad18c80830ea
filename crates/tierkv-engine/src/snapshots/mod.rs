//! An owner's snapshots: their creation, schedule and expiry (K1 to K4).

mod reader;
mod schedule;

use std::sync::Arc;
use std::time::Duration;

pub use reader::{BarrierReader, check_restorable};
use schedule::MAX_SCHEDULED_COUNT;
pub use schedule::SnapshotSchedule;
use tierkv_format::key::get_table_hash;
use tierkv_format::{Barrier, Feature, Manifest};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tierkv_tree::{EditConflict, Tree, TreeEdit};

use crate::commit::Change;
use crate::error::EngineError;
use crate::ingest::IngestError;
use crate::namespace::Namespace;
use crate::settings::ClusterSettings;

pub const MAX_MANUAL_SNAPSHOT_COUNT: usize = 4;
/// The namespaces flush for a scheduled snapshot at different times within this interval.
const MAX_SPREAD_MS: u64 = 30_000;
/// An owner skips a scheduled snapshot after this multiple of that interval, because its ID would mislead.
const LATENESS_FACTOR: u64 = 4;

/// Returns `tree` with `barrier` at the last flushed batch of `proposal`. Conflicts at the limit of
/// manual snapshots.
pub(crate) fn add_barrier(
    tree: &Arc<Tree>,
    proposal: &Manifest,
    barrier: &Barrier,
) -> Result<Arc<Tree>, EditConflict> {
    if tree.get_barriers().iter().any(|other| other.id == barrier.id) {
        return Ok(tree.clone());
    }
    let others =
        tree.get_barriers().iter().filter(|other| other.is_scheduled == barrier.is_scheduled);
    let other_count = others.clone().count();
    if !barrier.is_scheduled && other_count >= MAX_MANUAL_SNAPSHOT_COUNT {
        return Err(EditConflict);
    }
    // The snapshots of an earlier schedule may still exist.
    let replaced =
        others.min_by_key(|other| other.expiry_ms).filter(|_| other_count >= MAX_SCHEDULED_COUNT);
    let batch = proposal.get_flushed_batch();
    let barrier = Barrier {
        batch,
        branch_id: proposal.find_branch_id(batch),
        cleared_through_batch: proposal.tree.cleared_through_batch,
        end_ms: proposal.clock_ms,
        drop_number: tree.get_dropped_prefixes().last().map_or(0, |dropped| dropped.number),
        ..barrier.clone()
    };
    tree.apply(&TreeEdit::remove_barriers(replaced.map(|other| other.id)))?
        .apply(&TreeEdit::add_barrier(barrier))
}

impl ClusterSettings {
    /// A snapshot delays no erasure, because a cycle keeps the data that died this recently anyway.
    pub fn get_max_snapshot_expiry_ms(&self, barrier: &Barrier) -> u64 {
        barrier.start_ms.saturating_add(self.get_reply_retention_ms())
    }
}

impl Namespace {
    /// Takes a snapshot with every write that was acknowledged before the call, unless `id` exists.
    pub async fn create_snapshot(&self, id: u64) -> Result<(), IngestError> {
        if !self.has_feature(Feature::Snapshots) {
            return Err(IngestError::SnapshotsDisabled);
        }
        match self.publish_snapshot(Barrier { id, expiry_ms: u64::MAX, ..Barrier::default() }).await
        {
            Err(EngineError::Conflict(_)) => Err(IngestError::SnapshotLimit),
            result => Ok(result?),
        }
    }

    async fn publish_snapshot(&self, barrier: Barrier) -> Result<(), EngineError> {
        let start_ms = self.get_time_ms();
        let publish = async {
            if !is_bug_planted("snapshot_without_flush") {
                self.flush_memtable().await?;
            }
            self.publish_change(Change::AddBarrier(Barrier { start_ms, ..barrier })).await
        };
        self.published.run_with_pending_snapshot(publish).await
    }

    pub async fn delete_snapshots(self: &Arc<Self>, ids: Vec<u64>) -> Result<(), EngineError> {
        self.publish_edit(TreeEdit::remove_barriers(ids), self.create_upload_scope()).await
    }

    pub(crate) async fn delete_expired_snapshots(self: &Arc<Self>) -> Result<(), EngineError> {
        let ((manifest, is_beginning), settings) =
            (self.get_published_beside_begin(), self.engine.get_settings());
        let restored_batch = manifest.tree.ingest.and_then(|ingest| ingest.snapshot_batch);
        let is_expired = |barrier: &&Barrier| {
            // A running restore keeps its snapshot for as long as erasure allows.
            let is_used = is_beginning || restored_batch == Some(barrier.batch);
            let expiry_ms = if is_used { u64::MAX } else { barrier.expiry_ms };
            expiry_ms.min(settings.get_max_snapshot_expiry_ms(barrier)) <= self.get_time_ms()
        };
        let ids = Vec::from_iter(
            manifest.tree.barriers.iter().filter(is_expired).map(|barrier| barrier.id),
        );
        if ids.is_empty() || is_bug_planted("erasure_passes_snapshot") {
            return Ok(());
        }
        record_probe("engine.snapshot_expired");
        self.delete_snapshots(ids).await
    }

    /// Returns the first scheduled snapshot after `last_id` that is not too late, and when it is due.
    fn find_scheduled_snapshot(
        &self,
        schedule: SnapshotSchedule,
        last_id: u64,
    ) -> Option<(Barrier, u64)> {
        let half_interval_ms = schedule.get_min_interval_ms()?.div_ceil(2);
        let spread_ms = MAX_SPREAD_MS.min(half_interval_ms.div_ceil(LATENESS_FACTOR));
        // A barrier in the first load of a new cluster would keep it from being merged for days.
        let first_ms = self.get_published().ledger.as_ref()?.start_ms + half_interval_ms;
        let earliest_ms = self.get_time_ms().saturating_sub(LATENESS_FACTOR * spread_ms);
        let (id, expiry_ms) =
            schedule.find_next_snapshot(earliest_ms.max(first_ms).max(last_id))?;
        let due_ms = id.saturating_add(get_table_hash(u64::from(self.id) + 1) % spread_ms);
        let barrier = Barrier { id, is_scheduled: true, expiry_ms, ..Barrier::default() };
        self.has_feature(Feature::Snapshots).then_some((barrier, due_ms))
    }

    /// Fails only if the namespace is fenced.
    pub(crate) async fn run_snapshot_schedule(self: Arc<Self>) -> Result<(), EngineError> {
        let mut last_id = 0;
        loop {
            let next = self.find_scheduled_snapshot(self.engine.get_settings().snapshots, last_id);
            if let Some((barrier, _)) = next.filter(|(_, due_ms)| *due_ms <= self.get_time_ms()) {
                last_id = barrier.id;
                record_probe("engine.snapshot_scheduled");
                // An idle task does not keep the memory of these futures.
                Box::pin(self.publish_snapshot(barrier)).await?;
            }
            Box::pin(self.delete_expired_snapshots()).await?;
            let now_ms = self.get_time_ms();
            let get_delay = |settings: &ClusterSettings| {
                let next = self.find_scheduled_snapshot(settings.snapshots, last_id);
                let delay_ms = next.map_or(u64::MAX, |(_, due_ms)| due_ms.saturating_sub(now_ms));
                Duration::from_millis(delay_ms).min(settings.get_erasure_check_interval())
            };
            self.engine.sleep_by_settings(get_delay).await;
        }
    }
}
