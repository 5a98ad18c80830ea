//! The runs of `tierkv migrate`, whose live source can delete data without a ledger entry (L5).
//!
//! Invariant: a run is published as open before its first row, and stays listed until its last row is
//! visible. The step that removes it also raises the migration floor, if it may have missed a deletion.

use tierkv_format::Feature;
use tierkv_format::ledger::OpenMigration;
use tierkv_runtime::instrument::is_bug_planted;

use super::SourceError;
use crate::error::EngineError;
use crate::ingest::IngestError;
use crate::namespace::Namespace;

/// Limits the size of the manifest.
const MAX_MIGRATION_COUNT: usize = 256;

impl Namespace {
    /// Returns whether a new migration, or a higher floor, would keep a snapshot from being restored.
    /// An open migration already does.
    pub fn has_snapshot_without_migration(&self) -> bool {
        self.published.may_have_snapshot()
            && self.ledger.timeline.lock().get_open_migrations().is_none_or(|open| open.is_empty())
    }

    /// Refuses other imports until `run_id` is closed. It replaces the run with the same
    /// `prefix_digest`, and may be repeated.
    pub async fn open_migration(&self, run_id: u64, prefix_digest: u64) -> Result<(), IngestError> {
        if !self.has_feature(Feature::OpenMigrations) {
            return Err(IngestError::Invalid(
                "the cluster has an earlier format; run `tierkv upgrade`".into(),
            ));
        }
        self.wait_until_published(|_| self.ledger.timeline.lock().has_floor()).await?;
        let is_replaced =
            |each: &OpenMigration| each.prefix_digest == prefix_digest && each.run_id != run_id;
        {
            let mut timeline = self.ledger.timeline.lock();
            let migrations = timeline.get_open_migrations().ok_or(SourceError::NoFloor)?;
            if migrations.iter().all(|each| each.run_id != run_id) {
                if migrations.len() >= MAX_MIGRATION_COUNT {
                    return Err(IngestError::Invalid(format!(
                        "{MAX_MIGRATION_COUNT} migrations are open; cut one over, or run `tierkv migrate --abort`"
                    )));
                }
                migrations.push(OpenMigration { run_id, prefix_digest, is_closing: false });
            }
        }
        self.fence_migrations(is_replaced);
        self.remove_fenced_migrations(false).await?;
        Ok(self.journal_migrations().await?)
    }

    /// Ends `run_id`, if it is open, and raises the migration floor if it `may_have_missed_deletions`.
    /// Returns the earliest source time above that floor, or 0 without one, and the milliseconds until then.
    pub async fn close_migration(
        &self,
        run_id: Option<u64>,
        may_have_missed_deletions: bool,
    ) -> Result<[u64; 2], EngineError> {
        if may_have_missed_deletions {
            self.fence_migrations(|each| Some(each.run_id) == run_id);
        } else {
            self.remove_complete_migration(run_id).await?;
        }
        self.remove_fenced_migrations(may_have_missed_deletions).await?;
        // A backup that has `run_id` as open refuses every source until it has the end.
        let result = self.journal_migrations().await;
        if run_id.is_none() || !self.journaled_backup.has_open_migrations() {
            result?;
        }
        Ok(self.get_earliest_source_time())
    }

    /// Unlists `run_id`, unless it is fenced. The entries of its queued rows already apply to every
    /// source, but its trims, moves and TTLs have no restore entries (K7).
    async fn remove_complete_migration(&self, run_id: Option<u64>) -> Result<(), EngineError> {
        let last_batch = self.wait_for_queued_writes().await?;
        let mut timeline = self.ledger.timeline.lock();
        let Some(migrations) = timeline.get_open_migrations() else { return Ok(()) };
        let is_complete =
            |each: &mut OpenMigration| Some(each.run_id) == run_id && !each.is_closing;
        if migrations.extract_if(.., is_complete).count() > 0
            && self.published.may_have_snapshot()
            && !is_bug_planted("migration_keeps_snapshots_restorable")
        {
            timeline.raise_floor_batch(last_batch);
        }
        Ok(())
    }

    /// Ends all runs, and raises the migration floor if there is one. The result is that of
    /// [`Self::close_migration`].
    pub async fn abort_migrations(&self) -> Result<[u64; 2], EngineError> {
        self.fence_migrations(|_| true);
        self.remove_fenced_migrations(false).await?;
        self.journal_migrations().await?;
        Ok(self.get_earliest_source_time())
    }

    /// Refuses the further rows of the runs that `is_selected` matches.
    fn fence_migrations(&self, is_selected: impl Fn(&OpenMigration) -> bool) {
        for migration in self.ledger.timeline.lock().get_open_migrations().into_iter().flatten() {
            migration.is_closing |= is_selected(migration);
        }
    }

    /// Raises the floor above the rows of the fenced runs, or if it `needs_floor`, and publishes the
    /// list without those runs.
    async fn remove_fenced_migrations(&self, needs_floor: bool) -> Result<(), EngineError> {
        let mut fenced =
            self.ledger.timeline.lock().get_open_migrations().cloned().unwrap_or_default();
        fenced.retain(|migration| migration.is_closing);
        if needs_floor || !fenced.is_empty() {
            let floor_batch = self.wait_for_queued_writes().await?;
            let floor_ms = self.wait_for_deletion_time().await + 1;
            let mut timeline = self.ledger.timeline.lock();
            timeline.raise_migration_floor(floor_ms, floor_batch);
            if let Some(migrations) = timeline.get_open_migrations() {
                migrations.retain(|migration| !fenced.contains(migration));
            }
        }
        // The second swap keeps the change if the head is lost.
        self.publish_barrier().await?;
        self.publish_barrier().await?;
        Ok(())
    }

    /// Returns the result of [`Self::close_migration`].
    fn get_earliest_source_time(&self) -> [u64; 2] {
        let floor_ms = self.ledger.timeline.lock().get_migration_floor_ms();
        let earliest_ms = floor_ms.map_or(0, |floor_ms| floor_ms + self.ledger.get_max_skew_ms());
        [earliest_ms, earliest_ms.saturating_sub(self.get_time_ms())]
    }
}
