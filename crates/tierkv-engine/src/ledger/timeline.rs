//! Decides which deletions apply to a source, from the times at which batches became visible.
//!
//! A source can read a row until its deletion is visible, which in an outage is long after the
//! evaluation. So every time here is an upper bound on that instant, and a queued deletion applies
//! to every source.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use tierkv_format::Manifest;
use tierkv_format::history::Branch;
use tierkv_format::ledger::{CommitTime, LedgerEntry, LedgerInfo, OpenMigration, TrackedImport};
use tierkv_runtime::instrument::is_bug_planted;

/// Above this count, the times of flushed batches are discarded, because their entries hold them.
const MAX_COMMIT_COUNT: usize = 1024;
/// The manifest holds only the last commit time of each such interval.
const COMMIT_TIME_RESOLUTION_MS: u64 = 1000;

/// An older copy of the data, such as an export.
#[derive(Clone, Copy, Debug, Default)]
pub struct Source {
    /// At or before the source's first read, in Unix milliseconds. Zero if unknown.
    pub time_ms: u64,
    /// Use the source even if the ledger may lack deletions that followed it.
    pub accepts_lost_deletes: bool,
    /// Undoes a mistaken FLUSHALL. All other deletions still apply.
    pub ignores_flushall: bool,
    /// Undoes each ERASE that certainly precedes this time. An ingest uses its barrier instead of the
    /// time. All other deletions still apply.
    pub restore_before_ms: Option<u64>,
    /// Identifies a live source, whose rows are newer than the deletions that were copied from it.
    pub mirror_id: Option<u64>,
    /// The [`OpenMigration::run_id`] that must be open.
    pub migration_id: Option<u64>,
    /// The row is also newer than the deletions that were copied from other sources.
    pub ignores_all_mirrors: bool,
    /// The last batch in an export of this namespace. Later deletions apply whatever their time,
    /// because the export may have read an old copy of the bucket.
    pub last_batch: Option<u64>,
    /// The branch of `last_batch`, or 0 if it is unknown.
    pub branch_id: u64,
}

impl Source {
    /// Returns `last_batch` if it is in the history of `ledger`, and otherwise 0. The source reflects
    /// the deletions through that batch, so its rows were written after them.
    pub(crate) fn find_included_batch(self, ledger: Option<&LedgerInfo>) -> u64 {
        let is_in_history = |batch: &u64| {
            self.branch_id != 0
                && ledger.is_some_and(|ledger| ledger.find_branch_id(*batch) == self.branch_id)
        };
        self.last_batch.filter(is_in_history).unwrap_or(0)
    }

    pub(super) fn lacks_batch(self, batch: u64) -> bool {
        self.last_batch.is_some_and(|last_batch| batch > last_batch)
    }

    /// Fails if this source lacks a deletion that may have no entry, unless it accepts that.
    pub(crate) fn check_floor_batch(self, floor_batch: u64) -> Result<(), SourceError> {
        match self.last_batch {
            Some(last_batch) if last_batch < floor_batch && !self.accepts_lost_deletes => {
                Err(SourceError::BelowFloorBatch { last_batch, floor_batch })
            }
            _ => Ok(()),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SourceError {
    #[error("the source time is in the future")]
    FutureTime,
    #[error(
        "deletes are not recorded yet, so the source may hold deleted data; run `tierkv upgrade`, \
         or pass --accept-lost-deletes"
    )]
    NoFloor,
    #[error(
        "the source may hold deleted data, because deletes are recorded only for source times from \
         {earliest_ms} (Unix milliseconds); pass --source-time if it is newer, or --accept-lost-deletes"
    )]
    BelowFloor { earliest_ms: u64 },
    #[error(
        "the source may hold deleted data, because `tierkv migrate` may have missed deletes before source \
         time {earliest_ms} (Unix milliseconds); pass --source-time if it is newer, or --accept-lost-deletes"
    )]
    BelowMigrationFloor { earliest_ms: u64 },
    #[error(
        "a migration is open, and `tierkv migrate` may have missed deletes of its source; cut it over, \
         after a kill with --resume, or run `tierkv migrate --abort`, or pass --accept-lost-deletes"
    )]
    MigrationOpen,
    #[error("the migration was aborted, or a later run with the same --prefix has replaced it")]
    MigrationClosed,
    #[error(
        "the export may hold deleted data, because it ends with batch {last_batch} and deletes are \
         recorded only after batch {floor_batch}; export the cluster again, or pass --accept-lost-deletes"
    )]
    BelowFloorBatch { last_batch: u64, floor_batch: u64 },
    #[error(
        "the writes since the start of the import are no longer known, because it has expired, or \
         after a repair, a migration or an owner of an earlier release; delete the state file to \
         start a new import, which replaces those writes"
    )]
    UnknownWrites,
    #[error(
        "the source may hold erased keys, because a repair has dropped records of ERASE; repeat those \
         erasures and run `tierkv repair --end-erase-blocks`, or pass --accept-lost-deletes as an admin"
    )]
    LostErasures,
}

pub(super) struct Timeline {
    /// At or ahead of the published state. `None` while the format has no ledger.
    info: Option<LedgerInfo>,
    key_fingerprint: u64,
    /// The batch of the last FLUSHALL, published or queued. Zero if there is none.
    cleared_batch: u64,
    /// The last batch of each recent commit and its time, oldest first.
    commits: VecDeque<(u64, u64)>,
    /// The times that former owners published. They precede `commits`.
    inherited_commits: Vec<CommitTime>,
    /// The first commit after all entries that runs may hold without a time: those that a takeover
    /// or an earlier release flushed, and those that were flushed during a clock dispute.
    covering_commit: Option<(u64, u64)>,
    flushed_batch: u64,
}

impl Timeline {
    /// Without `now_ms`, the replayed batches count as queued until the next recorded commit.
    pub fn new(manifest: &Manifest, key_fingerprint: u64, now_ms: Option<u64>) -> Self {
        let info = manifest.ledger.clone().map(|info| LedgerInfo {
            // Entries under another key cannot be found.
            floor_ms: info.floor_ms.filter(|_| info.key_fingerprint == key_fingerprint),
            floor_batch: Some(manifest.get_floor_batch()),
            indexed_position: info.get_indexed_position(),
            key_fingerprint,
            ..info
        });
        let cleared_batch = manifest.tree.cleared_through_batch.map_or(0, |batch| batch + 1);
        let replay_ms = if is_bug_planted("ledger_replay_has_no_time") { Some(1) } else { now_ms };
        let inherited_commits = (info.iter().flat_map(|info| info.commit_times.iter().copied()))
            .filter(|commit| commit.last_batch <= manifest.last_batch)
            .collect();
        let replay_commit = replay_ms.map(|time_ms| (manifest.last_batch, time_ms));
        let covering_commit = (info.as_ref().and_then(|info| info.covering_commit))
            .filter(|_| !manifest.tree.has_provisional_run())
            .map(|commit| (commit.last_batch.min(manifest.last_batch), commit.visible_ms))
            .or(replay_commit);
        Self {
            info,
            inherited_commits,
            key_fingerprint,
            cleared_batch,
            commits: replay_commit.into_iter().collect(),
            covering_commit,
            flushed_batch: 0,
        }
    }

    /// Returns `None` while the format has no ledger.
    pub fn get_info(&mut self) -> Option<&mut LedgerInfo> {
        self.info.as_mut()
    }

    pub fn has_floor(&self) -> bool {
        self.info.as_ref().is_some_and(|info| info.floor_ms.is_some())
    }

    /// Returns the time at which the floor was last set, or 0 without a ledger.
    pub fn get_start_ms(&self) -> u64 {
        self.info.as_ref().map_or(0, |info| info.start_ms)
    }

    /// Declares that every deletion that becomes visible from `floor_ms` on, or follows `floor_batch`,
    /// has an entry. A new ledger derives the ID of its first branch from `nonce`.
    pub fn set_floor(&mut self, floor_ms: u64, floor_batch: u64, nonce: u64) {
        // A FLUSHALL that precedes the ledger has no known time, and is below the floor.
        let cleared_batch =
            self.get_visible_ms(self.cleared_batch).map_or(0, |_| self.cleared_batch);
        let key_fingerprint = self.key_fingerprint;
        let info = self.info.get_or_insert(LedgerInfo {
            cleared_batch,
            key_fingerprint,
            // It includes the batches before the ledger, in which a copy may already differ.
            branches: vec![Branch::from_nonce(1, nonce)],
            ..LedgerInfo::default()
        });
        (info.floor_ms, info.start_ms) = (Some(floor_ms), floor_ms);
        info.floor_batch = Some(floor_batch);
    }

    pub fn raise_floor_batch(&mut self, batch: u64) {
        if let Some(info) = &mut self.info {
            info.floor_batch = info.floor_batch.max(Some(batch));
        }
    }

    /// Declares that a migration may have missed deletions before `floor_ms` and through `floor_batch`.
    pub fn raise_migration_floor(&mut self, floor_ms: u64, floor_batch: u64) {
        self.raise_floor_batch(floor_batch);
        if let Some(info) = &mut self.info {
            info.migration_floor_ms = info.migration_floor_ms.max(Some(floor_ms));
        }
    }

    /// Returns `None` while the format has no ledger.
    pub fn get_tracked_imports(&mut self) -> Option<&mut Vec<TrackedImport>> {
        Some(&mut self.info.as_mut()?.tracked_imports)
    }

    pub fn get_migration_floor_ms(&self) -> Option<u64> {
        self.info.as_ref()?.migration_floor_ms
    }

    /// Returns `None` while the format has no ledger.
    pub fn get_open_migrations(&mut self) -> Option<&mut Vec<OpenMigration>> {
        Some(&mut self.info.as_mut()?.open_migrations)
    }

    /// Returns whether every entry from `batch` on is still stored.
    pub fn is_complete_from_batch(&self, batch: u64) -> bool {
        self.info.as_ref().is_some_and(|info| {
            info.floor_ms.is_some() && info.floor_batch.is_some_and(|floor| floor < batch)
        })
    }

    pub fn record_queued_clear(&mut self, batch: u64) {
        self.cleared_batch = batch;
    }

    pub fn record_visible_batches(&mut self, last_batch: u64, now_ms: u64) {
        if self.commits.back().is_none_or(|(batch, _)| *batch < last_batch) {
            while self.commits.len() >= MAX_COMMIT_COUNT && self.commits[0].0 <= self.flushed_batch
            {
                self.commits.pop_front();
            }
            self.commits.push_back((last_batch, now_ms));
            self.covering_commit.get_or_insert((last_batch, now_ms));
        }
    }

    pub fn record_flushed_batch(&mut self, batch: u64) {
        self.flushed_batch = batch;
    }

    pub fn get_oldest_commit(&self) -> Option<(u64, u64)> {
        self.covering_commit
    }

    /// Returns the time that a flush stores in an entry of `batch`.
    pub fn assign_entry_time(&mut self, batch: u64) -> Option<u64> {
        let visible_ms = self.get_visible_ms(batch);
        self.covering_commit.take_if(|_| visible_ms.is_none());
        visible_ms
    }

    /// Returns the last batch that is known to have been visible before `cutoff_ms`, or 0.
    pub fn find_last_batch_before(&self, cutoff_ms: u64) -> u64 {
        let inherited =
            self.inherited_commits.iter().map(|time| (time.last_batch, time.visible_ms));
        let commits = inherited.chain(self.covering_commit).chain(self.commits.iter().copied());
        commits
            .filter(|(_, time_ms)| *time_ms < cutoff_ms)
            .map(|(batch, _)| batch)
            .max()
            .unwrap_or(0)
    }

    /// Returns `None` if `batch` is still queued.
    pub fn get_visible_ms(&self, batch: u64) -> Option<u64> {
        let index = self.inherited_commits.partition_point(|commit| commit.last_batch < batch);
        let inherited_ms = self.inherited_commits.get(index).map(|commit| commit.visible_ms);
        let covering = self.covering_commit.filter(|(last_batch, _)| batch <= *last_batch);
        let earliest_ms =
            inherited_ms.into_iter().chain(covering.map(|(_, time_ms)| time_ms)).min();
        if earliest_ms.is_some() {
            return earliest_ms;
        }
        // Each commit asks for one of the latest batches, and a binary search would miss the CPU cache.
        let is_earlier = |(last_batch, _): &(u64, u64)| *last_batch < batch;
        let index = match self.commits.iter().rev().take(4).position(is_earlier) {
            Some(later_count) => self.commits.len() - later_count,
            None => self.commits.partition_point(is_earlier),
        };
        self.commits.get(index).map(|(_, time_ms)| *time_ms)
    }

    /// Returns the times to publish for `batches`, which an earlier epoch committed.
    pub fn list_inherited_times(&self, batches: RangeInclusive<u64>) -> Vec<CommitTime> {
        let (first_batch, last_batch) = batches.into_inner();
        let times = self
            .inherited_commits
            .iter()
            .copied()
            .filter(|time| (first_batch..last_batch).contains(&time.last_batch));
        times
            .chain(
                self.get_visible_ms(last_batch)
                    .map(|visible_ms| CommitTime { last_batch, visible_ms }),
            )
            .collect()
    }

    /// Returns the times to publish for the batches from `first_batch` on.
    pub fn list_commit_times(&self, first_batch: u64) -> Vec<CommitTime> {
        let own_commits = self
            .commits
            .iter()
            .map(|&(last_batch, visible_ms)| CommitTime { last_batch, visible_ms });
        let commits = self.inherited_commits.iter().copied().chain(own_commits);
        let mut times: Vec<_> =
            commits.rev().take_while(|commit| commit.last_batch >= first_batch).collect();
        times.dedup_by_key(|commit| commit.visible_ms / COMMIT_TIME_RESOLUTION_MS);
        times.reverse();
        times.dedup_by_key(|commit| commit.last_batch);
        times
    }

    /// Returns the state to publish. Entries before `retention_start_ms` need not be kept.
    pub fn prepare_info(&mut self, retention_start_ms: u64) -> Option<LedgerInfo> {
        let cleared_ms = self.get_visible_ms(self.cleared_batch);
        let info = self.info.as_mut()?;
        if self.cleared_batch != info.cleared_batch && cleared_ms.is_some() {
            (info.cleared_batch, info.cleared_ms) = (self.cleared_batch, cleared_ms);
        }
        info.covering_commit = (self.covering_commit)
            .map(|(last_batch, visible_ms)| CommitTime { last_batch, visible_ms });
        if retention_start_ms > info.start_ms {
            info.floor_ms = info.floor_ms.map(|floor_ms| floor_ms.max(retention_start_ms));
        }
        self.info.clone()
    }

    pub fn get_cutoff_ms(
        &self,
        source: Source,
        now_ms: u64,
        max_skew_ms: u64,
    ) -> Result<u64, SourceError> {
        let cutoff_ms = source.time_ms.saturating_sub(max_skew_ms);
        let floor_batch = self.info.as_ref().and_then(|info| info.floor_batch).unwrap_or(0);
        // A mirror reads the current state of its source, which has no deleted data.
        let migration_floor_ms =
            self.get_migration_floor_ms().filter(|_| source.mirror_id.is_none()).unwrap_or(0);
        let migrations = self.info.as_ref().map_or(&[][..], |info| &info.open_migrations);
        let is_open =
            |run_id| migrations.iter().any(|each| each.run_id == run_id && !each.is_closing);
        let is_beside_migration = source.mirror_id.is_none()
            && !migrations.is_empty()
            && !is_bug_planted("import_ignores_open_migration");
        match self.info.as_ref().and_then(|info| info.floor_ms) {
            _ if cutoff_ms > now_ms => Err(SourceError::FutureTime),
            _ if !source.migration_id.is_none_or(is_open) => Err(SourceError::MigrationClosed),
            _ if source.accepts_lost_deletes || is_bug_planted("ledger_ignores_floor") => {
                Ok(cutoff_ms)
            }
            None => Err(SourceError::NoFloor),
            Some(_) if is_beside_migration => Err(SourceError::MigrationOpen),
            Some(floor_ms) if cutoff_ms.max(floor_ms) < migration_floor_ms => {
                let earliest_ms = migration_floor_ms + max_skew_ms;
                Err(SourceError::BelowMigrationFloor { earliest_ms })
            }
            Some(floor_ms) if cutoff_ms < floor_ms => {
                Err(SourceError::BelowFloor { earliest_ms: floor_ms + max_skew_ms })
            }
            Some(_) => source.check_floor_batch(floor_batch).map(|()| cutoff_ms),
        }
    }

    fn is_visible_since(&self, batch: u64, cutoff_ms: u64) -> bool {
        match self.get_visible_ms(batch) {
            Some(time_ms) => time_ms >= cutoff_ms,
            None => !is_bug_planted("ledger_ignores_queue"),
        }
    }

    pub fn is_deleted_since(&self, entry: LedgerEntry, cutoff_ms: u64) -> bool {
        match entry.visible_ms {
            _ if entry.applies_to_newer_sources()
                && !is_bug_planted("newer_source_passes_erase") =>
            {
                true
            }
            Some(time_ms) => time_ms >= cutoff_ms,
            None => self.is_visible_since(entry.batch, cutoff_ms),
        }
    }

    /// See [`Source::find_included_batch`].
    pub fn find_included_batch(&self, source: Source) -> u64 {
        source.find_included_batch(self.info.as_ref())
    }

    pub fn is_cleared_since(&self, source: Source, cutoff_ms: u64) -> bool {
        source.lacks_batch(self.cleared_batch)
            || self.info.as_ref().is_some_and(|info| {
                match self.cleared_batch == info.cleared_batch {
                    true => info.cleared_ms >= Some(cutoff_ms),
                    false => self.is_visible_since(self.cleared_batch, cutoff_ms),
                }
            })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FINGERPRINT: u64 = 7;

    /// Returns a timeline with batches 1 to 3 replayed at time 1000, and a floor of 100.
    fn create_timeline(key_fingerprint: u64) -> Timeline {
        let info = LedgerInfo {
            floor_ms: Some(100),
            start_ms: 150,
            key_fingerprint: FINGERPRINT,
            ..LedgerInfo::default()
        };
        let manifest = Manifest { last_batch: 3, ledger: Some(info), ..Manifest::default() };
        Timeline::new(&manifest, key_fingerprint, Some(1000))
    }

    fn check_source(timeline: &Timeline, time_ms: u64) -> Result<u64, SourceError> {
        timeline.get_cutoff_ms(Source { time_ms, ..Source::default() }, 2000, 10)
    }

    #[test]
    fn source_time_minus_skew_lies_between_the_floor_and_the_clock() {
        let timeline = create_timeline(FINGERPRINT);
        assert_eq!(check_source(&timeline, 109), Err(SourceError::BelowFloor { earliest_ms: 110 }));
        assert_eq!(check_source(&timeline, 110), Ok(100));
        assert_eq!(check_source(&timeline, 2010), Ok(2000));
        assert_eq!(check_source(&timeline, 2011), Err(SourceError::FutureTime));
        assert_eq!(check_source(&create_timeline(FINGERPRINT + 1), 500), Err(SourceError::NoFloor));
    }

    #[test]
    fn entry_applies_through_the_time_at_which_its_batch_became_visible() {
        let mut timeline = create_timeline(FINGERPRINT);
        timeline.record_visible_batches(5, 1200);
        timeline.record_visible_batches(5, 1300);
        let create_entry =
            |batch, visible_ms| LedgerEntry { batch, visible_ms, ..LedgerEntry::default() };
        for (entry, time_ms) in [
            (create_entry(1, Some(400)), 400),
            (create_entry(2, None), 1000),
            (create_entry(4, None), 1200),
            (create_entry(5, None), 1200),
        ] {
            assert!(timeline.is_deleted_since(entry, time_ms));
            assert!(!timeline.is_deleted_since(entry, time_ms + 1));
        }
        assert!(timeline.is_deleted_since(create_entry(6, None), u64::MAX));
    }

    #[test]
    fn retention_raises_the_floor_only_past_the_start_and_never_lowers_it() {
        let mut timeline = create_timeline(FINGERPRINT);
        let floors =
            [150, 300, 200].map(|start_ms| timeline.prepare_info(start_ms).unwrap().floor_ms);
        assert_eq!(floors, [Some(100), Some(300), Some(300)]);
    }
}
