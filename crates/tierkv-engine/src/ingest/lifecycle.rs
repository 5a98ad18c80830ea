//! Opens an ingest, and ends it by an abort or by expiry.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use tierkv_format::{Feature, IngestInfo, Manifest};
use tierkv_runtime::TaskClass;
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tierkv_tree::TreeEdit;
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::IngestError;
use crate::commit::Change;
use crate::error::EngineError;
use crate::ledger::Source;
use crate::namespace::Namespace;
use crate::snapshots::check_restorable;

/// The namespace clock and `erasure_deadline` can change, so the expiry is computed again this often.
const MAX_EXPIRY_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The state of one job in one namespace.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IngestState {
    /// The builder must start no upload after `remaining_time`.
    Open {
        ingest_id: u64,
        remaining_time: Duration,
    },
    /// The ingest of another job is open.
    Busy {
        ingest_id: u64,
    },
    Committed,
}

impl Namespace {
    /// Opens an ingest of `source` for `job_id`, unless that job or another already has one. Every
    /// write that starts after the call has returned wins over the ingested rows.
    pub async fn begin_ingest(
        self: &Arc<Self>,
        job_id: u64,
        source: Source,
    ) -> Result<IngestState, IngestError> {
        self.open_ingest(job_id, source, None).await
    }

    /// Is [`Self::begin_ingest`] for rows of snapshot `snapshot_id`. It ends the ingest of another restore.
    pub async fn begin_restore(
        self: &Arc<Self>,
        job_id: u64,
        snapshot_id: u64,
    ) -> Result<IngestState, IngestError> {
        // A former owner would refuse a snapshot that its successor has taken.
        self.confirm_by_store(0).await?;
        let manifest = self.get_published();
        let barrier = manifest.tree.barriers.iter().find(|barrier| barrier.id == snapshot_id);
        let mut batch = barrier.ok_or(IngestError::UnknownSnapshot)?.batch;
        check_restorable(&manifest, batch)?;
        if is_bug_planted("restore_includes_head_batch") {
            batch = u64::MAX;
        }
        // The batch alone selects the entries, so the cutoff is the present time.
        let skew_ms = self.engine.get_settings().max_clock_skew.as_millis() as u64;
        let source = Source {
            time_ms: self.get_time_ms() + skew_ms,
            last_batch: Some(batch),
            ..Source::default()
        };
        self.open_ingest(job_id, source, Some(batch)).await
    }

    async fn open_ingest(
        self: &Arc<Self>,
        job_id: u64,
        source: Source,
        snapshot_batch: Option<u64>,
    ) -> Result<IngestState, IngestError> {
        if !self.has_feature(Feature::BulkIngest) {
            return Err(IngestError::Disabled);
        }
        let begin_guard = self.ingests.begin_lock.clone().lock_owned().await;
        // The BEGIN of a killed restore may have held the lock until now.
        let is_replaced = |open: &IngestInfo| {
            snapshot_batch.is_some() && open.snapshot_batch.is_some() && open.job_id != job_id
        };
        if let Some(open) = self.get_published().tree.ingest.filter(is_replaced) {
            self.abort_ingest(open.id).await?;
        }
        if let Some(state) = self.get_ingest_state(job_id) {
            return Ok(state);
        }
        self.writer.end_waiting_requests().await;
        // The swap cannot be cancelled, so the steps around it must not be either.
        let (namespace, (sender, receiver)) = (self.clone(), oneshot::channel());
        self.spawn_task(TaskClass::Control, async move {
            namespace.ledger.add_barrier();
            let ingest_id = IngestInfo::create_id(namespace.engine.env.next_u64());
            let _ = sender
                .send(namespace.publish_ingest(ingest_id, job_id, source, snapshot_batch).await);
            drop(begin_guard);
            let _ = namespace.supervise_ingest(ingest_id).await;
        });
        receiver.await.map_err(|_| EngineError::Fenced)??;
        self.get_ingest_state(job_id).ok_or(IngestError::Closed)
    }

    pub(super) fn get_ingest_state(&self, job_id: u64) -> Option<IngestState> {
        let manifest = self.get_published();
        if manifest.tree.committed_job_ids.contains(&job_id) {
            return Some(IngestState::Committed);
        }
        let ingest = manifest.tree.ingest?;
        Some(match ingest.job_id == job_id {
            true => IngestState::Open {
                ingest_id: ingest.id,
                remaining_time: self.get_remaining_time(ingest),
            },
            false => IngestState::Busy { ingest_id: ingest.id },
        })
    }

    /// Returns the published manifest, and whether a BEGIN runs, which may have just ended another restore.
    pub(crate) fn get_published_beside_begin(&self) -> (Arc<Manifest>, bool) {
        let guard = self.ingests.begin_lock.try_lock();
        (self.get_published(), guard.is_err())
    }

    pub fn is_open_restore(&self, ingest_id: u64) -> bool {
        self.find_open_ingest(ingest_id).is_some_and(|ingest| ingest.snapshot_batch.is_some())
    }

    pub(super) fn find_open_ingest(&self, ingest_id: u64) -> Option<IngestInfo> {
        self.get_published().tree.ingest.filter(|ingest| ingest.id == ingest_id)
    }

    fn get_remaining_time(&self, ingest: IngestInfo) -> Duration {
        let age_ms = self.get_time_ms().saturating_sub(ingest.start_ms);
        let lifetime_ms = self.get_ingest_lifetime_ms().min(ingest.lifetime_ms.unwrap_or(u64::MAX));
        Duration::from_millis(lifetime_ms.saturating_sub(age_ms))
    }

    fn get_ingest_lifetime_ms(&self) -> u64 {
        (self.engine.get_settings().erasure_deadline / 16).as_millis() as u64
    }

    /// Returns whether a paused builder may upload for longer than erasure's lag allows for, because
    /// `erasure_deadline` was shortened after its ingest began, or whether the store may apply an upload
    /// after the confirmation delay.
    pub(crate) fn may_abandoned_ingest_upload(&self) -> bool {
        let delay_ms = self.engine.get_ended_process_delay().as_millis() as u64;
        self.get_published().abandoned_ingest.is_some_and(|ingest| {
            (delay_ms > 0 || ingest.lifetime_ms > Some(self.get_ingest_lifetime_ms()))
                && ingest.get_expiry_ms() > Some(self.get_time_ms().saturating_sub(delay_ms))
        })
    }

    /// Returns a time such that the store applies no further upload of a committed ingest which began
    /// before it. A builder repeats an upload that times out, and the first attempt can apply later.
    pub(crate) fn get_settled_ingest_ms(&self) -> u64 {
        let delay_ms = self.engine.get_ended_process_delay().as_millis() as u64;
        let settled_ms = self.get_time_ms().saturating_sub(delay_ms);
        match self.get_published().committed_ingest {
            // An earlier ingest may have committed just before this one began.
            Some(ingest) if delay_ms > 0 && ingest.get_expiry_ms() > Some(settled_ms) => {
                settled_ms.saturating_sub(self.get_ingest_lifetime_ms()).min(ingest.start_ms)
            }
            _ => u64::MAX,
        }
    }

    async fn publish_ingest(
        &self,
        id: u64,
        job_id: u64,
        source: Source,
        snapshot_batch: Option<u64>,
    ) -> Result<(), IngestError> {
        let flush_start_ms = self.get_time_ms();
        let cutoff_ms = self.ledger.get_cutoff_ms(source, self.get_time().latest_ms)?;
        // The swap fails if this differs by then, so the check below covers every earlier FLUSHALL.
        let cleared_through_batch = self.get_published().tree.cleared_through_batch;
        if !source.ignores_flushall && self.ledger.is_cleared_since(source, cutoff_ms) {
            // The FLUSHALL may be queued, and must be published before a reply reveals it (W4).
            self.wait_for_queued_writes().await?;
            return Err(IngestError::Cleared);
        }
        if !is_bug_planted("ingest_begins_without_flush") {
            // A FLUSHALL has no log, so no flush would run, and no ingested row could be cached.
            // A drop would hide the keys of a run at its own batch.
            let manifest = self.get_published();
            if self.index.has_unflushed_clear()
                || manifest
                    .tree
                    .dropped_prefixes
                    .iter()
                    .any(|each| each.batch == manifest.last_batch)
            {
                self.queue_filler_record();
            }
            self.flush_memtable().await?;
        }
        let ingest = IngestInfo {
            id,
            job_id,
            barrier_batch: 0,
            start_ms: 0,
            cutoff_ms,
            last_batch_before_cutoff: self.ledger.find_last_batch_before(cutoff_ms),
            accepts_lost_deletes: source.accepts_lost_deletes,
            lifetime_ms: Some(self.get_ingest_lifetime_ms()),
            restores_erased: source.restore_before_ms.is_some(),
            snapshot_batch,
            flush_start_ms,
            ignores_drops: source.ignores_flushall,
        };
        Ok(self.publish_change(Change::BeginIngest { ingest, cleared_through_batch }).await?)
    }

    /// Makes the next flush include a batch that is not published yet.
    pub(crate) fn queue_filler_record(&self) {
        let slots = self.engine.get_cluster_record().get_slot_map().get_slots(self.id);
        self.writer.queue_filler_record(*slots.start());
    }

    /// Continues the ingest that a former owner opened.
    pub(crate) fn resume_ingest(self: &Arc<Self>) {
        if let Some(ingest) = self.get_published().tree.ingest {
            record_probe("engine.ingest_inherited");
            self.spawn_task(TaskClass::Control, self.clone().supervise_ingest(ingest.id).map(drop));
        }
    }

    /// Aborts the ingest once it has expired. Removes its barrier from the ledger however it ends.
    async fn supervise_ingest(self: Arc<Self>, ingest_id: u64) -> Result<(), EngineError> {
        while let Some(ingest) = self.find_open_ingest(ingest_id) {
            let interval = self.get_remaining_time(ingest).min(MAX_EXPIRY_CHECK_INTERVAL);
            if interval.is_zero() {
                record_probe("engine.ingest_expired");
                tracing::warn!(namespace = self.id, ingest_id, "a bulk ingest has expired");
                self.abort_ingest(ingest_id).await?;
            } else if let Ok(result) = timeout(interval, self.wait_for_ingest_end(ingest_id)).await
            {
                result?;
            }
        }
        self.ledger.remove_barrier();
        Ok(())
    }

    /// Ends the ingest, if it is open. Its objects become orphans.
    pub async fn abort_ingest(self: &Arc<Self>, ingest_id: u64) -> Result<(), EngineError> {
        self.publish_edit(TreeEdit::abort_ingest(ingest_id), self.create_upload_scope()).await?;
        self.collector.request_orphan_scan();
        Ok(())
    }

    pub(super) async fn wait_for_ingest_end(&self, ingest_id: u64) -> Result<(), EngineError> {
        self.wait_until_published(|published| {
            published.manifest.tree.ingest.is_none_or(|ingest| ingest.id != ingest_id)
        })
        .await
    }

    /// Waits for the end of every ingest whose objects may hold a key that is deleted by now.
    pub(crate) async fn wait_for_earlier_ingests(&self) -> Result<(), EngineError> {
        drop(self.ingests.begin_lock.lock().await);
        let ingest = self.get_published().tree.ingest;
        match ingest {
            Some(ingest) => self.wait_for_ingest_end(ingest.id).await,
            None => Ok(()),
        }
    }
}
