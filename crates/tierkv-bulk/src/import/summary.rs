//! The counts that an import reports.

use anyhow::{Result, ensure};
use tierkv_engine::BuildSummary;

#[derive(Clone, Copy)]
pub enum RowOutcome {
    Written {
        dropped_field_count: u64,
    },
    Deleted,
    Flushed,
    Expired,
    /// It would have replaced a write since the start of the import.
    Withheld,
    /// Its key is unchanged, because it has moved data, or an element that the ledger drops from the row.
    Unmerged,
    /// The row ran in an earlier attempt, and its reply has been erased.
    Unknown,
}

#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize)]
#[serde(default)]
pub struct ImportSummary {
    pub(super) row_count: u64,
    pub(super) bad_row_count: u64,
    pub(super) deleted_row_count: u64,
    pub(super) flushed_row_count: u64,
    expired_row_count: u64,
    withheld_row_count: u64,
    unmerged_row_count: u64,
    unknown_row_count: u64,
    pub(super) deleted_field_count: u64,
    /// An export may hold rows that were written after the deletes that drop them.
    pub(super) has_uncertain_deletes: bool,
}

impl From<BuildSummary> for ImportSummary {
    fn from(
        BuildSummary { row_count, deleted_row_count, deleted_field_count, unmerged_row_count }: BuildSummary,
    ) -> Self {
        Self {
            row_count,
            deleted_row_count,
            deleted_field_count,
            unmerged_row_count,
            ..Self::default()
        }
    }
}

impl ImportSummary {
    pub(super) fn add_counts(&mut self, other: Self) {
        self.row_count += other.row_count;
        self.bad_row_count += other.bad_row_count;
        self.deleted_row_count += other.deleted_row_count;
        self.flushed_row_count += other.flushed_row_count;
        self.expired_row_count += other.expired_row_count;
        self.withheld_row_count += other.withheld_row_count;
        self.unmerged_row_count += other.unmerged_row_count;
        self.unknown_row_count += other.unknown_row_count;
        self.deleted_field_count += other.deleted_field_count;
    }

    pub(super) fn count_row(&mut self, outcome: RowOutcome) {
        match outcome {
            RowOutcome::Written { dropped_field_count } => {
                self.row_count += 1;
                self.deleted_field_count += dropped_field_count;
            }
            RowOutcome::Deleted => self.deleted_row_count += 1,
            RowOutcome::Flushed => self.flushed_row_count += 1,
            RowOutcome::Withheld => self.withheld_row_count += 1,
            RowOutcome::Unmerged => self.unmerged_row_count += 1,
            RowOutcome::Unknown => self.unknown_row_count += 1,
            RowOutcome::Expired => self.expired_row_count += 1,
        }
    }

    pub(super) fn count_deletions(&self) -> u64 {
        self.deleted_row_count + self.deleted_field_count
    }

    pub fn check_success(&self, max_dropped_percent: u8) -> Result<()> {
        let problems = [
            (self.flushed_row_count > 0).then(|| format!(
                "a FLUSHALL after the source time, or such a `tierkv drop`, removed {} rows; if the data \
                 is newer, pass its --source-time, or else --undo-flushall",
                self.flushed_row_count
            )),
            (self.withheld_row_count > 0).then(|| format!(
                "{} rows were not imported, because their keys were written after the import started; to \
                 replace those writes, import the rows again with --replace-concurrent-writes",
                self.withheld_row_count
            )),
            (self.unmerged_row_count > 0).then(|| format!(
                "{} rows were not imported, because their keys have data that was moved there since the export \
                 (--replace-moved-data discards it), or a field or member that was also deleted since the source \
                 time; without --bulk, the latter leaves only lists. A key is also left if it is absent or has lost a \
                 field or member without a delete, as by a trim or a restore, or has a shorter TTL than in the \
                 export; --restore-ended-data restores such data",
                self.unmerged_row_count
            )),
        ];
        let problems = Vec::from_iter(problems.into_iter().flatten());
        ensure!(problems.is_empty(), "{}", problems.join(". Also, "));
        ensure!(
            !self.has_uncertain_deletes || self.count_deletions() == 0,
            "some of the {} dropped rows and {} dropped fields may have been written again after their \
             delete, because the input is not one snapshot of a history that the cluster can verify; \
             import the newest export by itself, or compare those keys with its files",
            self.deleted_row_count,
            self.deleted_field_count
        );
        ensure!(self.bad_row_count == 0, "rows that were not imported: {}", self.bad_row_count);
        ensure!(
            self.unknown_row_count == 0,
            "the results of {} rows from before the interruption are no longer known; run the import again",
            self.unknown_row_count
        );
        let dropped_count = self.deleted_row_count + self.expired_row_count;
        let total_count = self.row_count + dropped_count;
        ensure!(
            100 * dropped_count <= u64::from(max_dropped_percent) * total_count,
            "{dropped_count} of {total_count} rows were dropped as deleted, erased or expired, which exceeds \
             --max-dropped-percent {max_dropped_percent}; if the data is newer than the deletes, pass its \
             --source-time. An erased key also needs TIERKV UNBLOCK, or --restore-erased"
        );
        Ok(())
    }
}

impl std::fmt::Display for ImportSummary {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            formatter,
            "Imported {} rows.\nDropped {} rows and {} fields that were deleted since the source \
             time, and {} expired rows.",
            self.row_count,
            self.deleted_row_count + self.flushed_row_count,
            self.deleted_field_count,
            self.expired_row_count
        )
    }
}
