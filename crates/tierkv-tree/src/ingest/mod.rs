//! Inserts a run that was built elsewhere at a barrier. See `docs/design/ingest.md`.
//!
//! Invariant: while an ingest is open, no run holds batches from both sides of its barrier, and the
//! runs above the barrier hold a record of every key that those batches wrote or deleted.

mod deletions;
mod expiry_entries;
mod verifier;

use std::sync::Arc;

pub use deletions::DeletedData;
use tierkv_format::IngestInfo;
pub use verifier::{IngestVerifier, VerifiedRun, VerifyError};

use crate::edit::{Change, TreeEdit};
use crate::error::EditConflict;
use crate::run::Run;
use crate::tree::Tree;

/// A job that is resumed after this many later ones have committed is ingested again.
pub const MAX_COMMITTED_JOB_COUNT: usize = 32;

#[derive(Clone)]
pub(crate) enum IngestChange {
    Begin(IngestInfo),
    /// `runs` are the ingested run, and possibly one of ledger entries.
    Commit {
        ingest_id: u64,
        runs: Vec<Arc<Run>>,
        /// The earliest expiry time in the ingested run, if the barriers can hold it.
        expiry_ms: Option<u64>,
    },
    Abort {
        ingest_id: u64,
    },
}

impl TreeEdit {
    /// Conflicts if an ingest is open, or if a FLUSHALL follows the barrier.
    pub fn begin_ingest(ingest: IngestInfo) -> Self {
        Self { changes: vec![Change::Ingest(IngestChange::Begin(ingest))], ..Self::default() }
    }

    /// Changes nothing unless `ingest_id` is open.
    pub fn abort_ingest(ingest_id: u64) -> Self {
        Self { changes: vec![Change::Ingest(IngestChange::Abort { ingest_id })], ..Self::default() }
    }
}

impl Tree {
    pub fn get_open_ingest(&self) -> Option<IngestInfo> {
        self.ingest
    }

    pub(crate) fn is_above_ingest(&self, run: &Run) -> bool {
        self.ingest.is_some_and(|ingest| run.last_batch > ingest.barrier_batch)
    }

    /// Returns all runs if no ingest is open.
    pub(crate) fn get_runs_below_ingest(&self) -> &[Arc<Run>] {
        &self.runs[self.runs.partition_point(|run| self.is_above_ingest(run))..]
    }

    /// Ends the open ingest if a FLUSHALL follows its barrier.
    pub(crate) fn remove_cleared_ingest(&mut self) {
        self.ingest.take_if(|ingest| Some(ingest.barrier_batch) <= self.cleared_through_batch);
    }

    pub(crate) fn apply_ingest_change(
        &mut self,
        change: &IngestChange,
    ) -> Result<(), EditConflict> {
        match change {
            IngestChange::Begin(_) if self.ingest.is_some() => return Err(EditConflict),
            IngestChange::Begin(ingest) => {
                self.ingest = Some(*ingest);
                assert!(
                    self.get_runs_below_ingest().len() == self.runs.len(),
                    "a run is newer than the new barrier_batch {}",
                    ingest.barrier_batch
                );
                self.remove_cleared_ingest();
                self.ingest.ok_or(EditConflict)?;
            }
            IngestChange::Commit { ingest_id, runs, expiry_ms } => {
                let index = self.runs.len() - self.get_runs_below_ingest().len();
                let ingest =
                    self.ingest.take_if(|open| open.id == *ingest_id).ok_or(EditConflict)?;
                self.committed_job_ids.insert(0, ingest.job_id);
                self.committed_job_ids.truncate(MAX_COMMITTED_JOB_COUNT);
                let runs = Vec::from_iter(runs.iter().filter(|run| !run.is_empty()).cloned());
                self.exclude_ingested_runs(&ingest, &runs);
                if let Some(expiry_ms) = *expiry_ms {
                    self.record_ingested_expiry(&ingest, expiry_ms);
                }
                self.runs.splice(index..index, runs);
            }
            IngestChange::Abort { ingest_id } => {
                self.ingest.take_if(|open| open.id == *ingest_id);
            }
        }
        Ok(())
    }
}
