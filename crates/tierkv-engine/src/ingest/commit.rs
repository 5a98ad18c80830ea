//! Verifies the run of an ingest, and makes it visible at one point in the order of writes.

use std::sync::Arc;
use std::time::Duration;

use tierkv_format::{IngestInfo, ObjectInfo};
use tierkv_runtime::TaskClass;
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tierkv_tree::{IngestVerifier, VerifiedRun, VerifyError};
use tokio::sync::watch;
use tokio::time::timeout;

use super::{IngestError, IngestState};
use crate::backoff::Backoff;
use crate::error::{EngineError, TreeError};
use crate::ledger::Source;
use crate::maintenance::UploadScope;
use crate::namespace::Namespace;
use crate::snapshots::check_restorable;

/// How often a segment is read in an outage before the commit fails and loses its progress.
const MAX_ATTEMPT_COUNT: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CommitRequest {
    pub job_id: u64,
    /// The result of [`super::IngestBuilder::finish`]. Its ID names the ingest.
    pub index: ObjectInfo,
    /// [`Source::last_batch`] and [`Source::branch_id`], if the builder has kept the rows that were
    /// deleted through that batch.
    pub included_batch: Option<(u64, u64)>,
}

impl CommitRequest {
    /// Returns the arguments of `TIERKV INGEST COMMIT` that follow the namespace.
    pub fn list_arguments(self) -> Vec<u64> {
        let ObjectInfo { id, length, checksum } = self.index;
        let included = self.included_batch.into_iter().flat_map(<[u64; 2]>::from);
        [self.job_id, id.epoch, id.random, length, checksum].into_iter().chain(included).collect()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CommitProgress {
    Verifying { verified_segment_count: u64 },
    Committed,
}

type Status = Result<CommitProgress, IngestError>;

fn is_running(status: &Status) -> bool {
    matches!(status, Ok(CommitProgress::Verifying { .. }))
}

#[derive(Clone)]
pub(super) struct CommitTask {
    request: CommitRequest,
    status: watch::Receiver<Status>,
}

impl Namespace {
    /// Starts the commit of `request` unless one is running, and waits up to `max_wait` for its end.
    /// The commit continues without the caller, who repeats the call until it has the result.
    pub async fn commit_ingest(
        self: &Arc<Self>,
        request: CommitRequest,
        max_wait: Duration,
    ) -> Status {
        let mut task = {
            let mut latest = self.ingests.commit.lock();
            latest.take_if(|task| task.request != request && !is_running(&task.status.borrow()));
            latest.get_or_insert_with(|| self.start_commit(request)).clone()
        };
        let end = async { task.status.wait_for(|status| !is_running(status)).await.is_ok() };
        if timeout(max_wait, end).await == Ok(false) {
            return Err(EngineError::Fenced.into());
        } else if task.request != request {
            return Ok(CommitProgress::Verifying { verified_segment_count: 0 });
        }
        let status = task.status.borrow().clone();
        if !is_running(&status) {
            self.ingests.commit.lock().take_if(|latest| latest.status.same_channel(&task.status));
        }
        status
    }

    /// Returns a batch after which every write has followed the commit of `job_id`, if this owner knows one (K8).
    pub fn find_commit_batch(&self, job_id: u64) -> Option<u64> {
        self.ingests.commit_batch.lock().filter(|(id, _)| *id == job_id).map(|(_, batch)| batch)
    }

    fn start_commit(self: &Arc<Self>, request: CommitRequest) -> CommitTask {
        let (sender, status) =
            watch::channel(Ok(CommitProgress::Verifying { verified_segment_count: 0 }));
        let namespace = self.clone();
        self.spawn_task(TaskClass::Control, async move {
            let mut result = namespace.run_commit(request, &sender).await;
            if namespace.get_ingest_state(request.job_id) == Some(IngestState::Committed) {
                result = Ok(());
            } else if let Err(error) = namespace.confirm_by_store(0).await {
                // A successor may have opened or committed the ingest, and deleted its objects.
                result = Err(error.into());
            }
            let _ = sender.send(result.map(|()| CommitProgress::Committed));
        });
        CommitTask { request, status }
    }

    async fn run_commit(
        self: &Arc<Self>,
        CommitRequest { job_id, index, included_batch }: CommitRequest,
        status: &watch::Sender<Status>,
    ) -> Result<(), IngestError> {
        let ingest = self.find_open_ingest(index.id.epoch).filter(|ingest| ingest.job_id == job_id);
        let ingest = ingest.ok_or(IngestError::Closed)?;
        let included_batch = included_batch.map_or(0, |(batch, branch_id)| {
            let source = Source { last_batch: Some(batch), branch_id, ..Source::default() };
            source.find_included_batch(self.get_published().ledger.as_ref())
        });
        let verification =
            self.clone().verify_segments(ingest, index, included_batch, status.clone());
        let verifier = tokio::select! {
            biased;
            _ = self.wait_for_ingest_end(ingest.id) => return Err(IngestError::Closed),
            verifier = self.engine.env.spawn(TaskClass::Background, verification) => verifier?,
        };
        // A repair, a migration or a change of the ledger key since the BEGIN has raised the floor.
        if let Some(batch) = ingest.snapshot_batch {
            check_restorable(&self.get_published(), batch)?;
        }
        if !ingest.accepts_lost_deletes {
            self.ledger.check_complete_since(ingest.cutoff_ms)?;
        }
        let uploads = self.create_upload_scope();
        let run = verifier.finish(&*self.get_tree()?, uploads.clone()).await?;
        let result = match run.get_record_count() {
            0 => self.publish_edit(run.edit, uploads).await,
            _ => self.publish_run(job_id, run, uploads).await,
        };
        result.map_err(|error| match error {
            EngineError::Conflict(_) => IngestError::Closed,
            error => error.into(),
        })
    }

    async fn verify_segments(
        self: Arc<Self>,
        ingest: IngestInfo,
        index: ObjectInfo,
        included_batch: u64,
        status: watch::Sender<Status>,
    ) -> Result<IngestVerifier, IngestError> {
        let engine = &self.engine;
        let (mut cluster, ledger_key) =
            (engine.get_cluster_record().clone(), engine.get_ledger_key());
        cluster.features = self.get_features();
        let mut verifier =
            IngestVerifier::open(&*self.get_tree()?, &cluster, ledger_key, ingest, index).await?;
        verifier.set_included_batch(included_batch);
        for verified_segment_count in 1..=verifier.count_remaining_segments() as u64 {
            let mut backoff = Backoff::new(Duration::from_secs(5));
            for attempt_count in 1.. {
                let permit = engine.compaction_permits.acquire().await;
                match verifier.verify_next_segment(&*self.get_tree()?, self.get_time_ms()).await {
                    Ok(()) => break,
                    Err(VerifyError::Read(TreeError::Unavailable(_)))
                        if attempt_count < MAX_ATTEMPT_COUNT =>
                    {
                        drop(permit)
                    }
                    Err(error) => return Err(error.into()),
                }
                backoff.wait(&engine.env).await;
            }
            // The commit may have ended while this task was running on another thread.
            status.send_modify(|status| {
                if is_running(status) {
                    *status = Ok(CommitProgress::Verifying { verified_segment_count });
                }
            });
        }
        Ok(verifier)
    }

    /// The caller holds `replacement_lock`. An earlier holder that was fenced has not resumed the fills.
    pub(crate) fn suspend_fills(&self) -> Result<(), EngineError> {
        if self.index.are_fills_suspended() {
            return Err(EngineError::Fenced);
        }
        self.index.suspend_fills();
        Ok(())
    }

    /// Only fencing may cancel the call.
    async fn publish_run(
        &self,
        job_id: u64,
        run: VerifiedRun,
        uploads: Arc<UploadScope>,
    ) -> Result<(), EngineError> {
        let _guard = self.ingests.replacement_lock.lock().await;
        // From here on, the row index gains only written rows, and those win over the run.
        self.suspend_fills()?;
        let rows = self.rows.clone();
        let removal = self.engine.env.spawn(TaskClass::Background, async move {
            if !is_bug_planted("ingest_keeps_cached_rows") {
                rows.remove_rows(|row| run.may_contain(row.get_record().get_key())).await;
            }
            run
        });
        let run = removal.await;
        // Each write that read an older row must be visible before the run, and no other may read one.
        self.writer.pause_evaluation();
        if !is_bug_planted("ingest_overtakes_queued_writes") {
            self.wait_for_queued_writes().await?;
        }
        let result = self.publish_edit(run.edit.clone(), uploads).await;
        *self.ingests.commit_batch.lock() = Some((job_id, self.writer.get_last_batch()));
        self.index.resume_fills();
        self.writer.resume_evaluation();
        result?;
        record_probe("engine.ingest_committed");
        self.engine.counters.ingested_rows_total.inc_by(run.get_record_count());
        run.release_replaced_rows(&*self.get_tree()?);
        Ok(())
    }
}
