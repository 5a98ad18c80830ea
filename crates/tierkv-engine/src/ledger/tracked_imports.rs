//! The imports without an ingest, whose rows must not replace the writes since their start (L9).
//!
//! Invariant: from the first batch of an import that the manifest lists, every write except the
//! rows of such imports has an entry.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use tierkv_format::ledger::{EntryKey, TrackedImport, find_ttl_class};
use tierkv_format::{Feature, Manifest, Position, get_position_slot};

use super::timeline::Timeline;
use super::{Ledger, SourceError};
use crate::error::EngineError;
use crate::ingest::IngestError;
use crate::namespace::Namespace;
use crate::write::WriteRequest;

/// Limits the size of the manifest. A further import ends the oldest one.
const MAX_IMPORT_COUNT: usize = 256;
/// An import copies and verifies its input before `request_id_retention` starts to limit it.
const PREPARATION_TIMEOUT: Duration = Duration::from_hours(24);
const ENTRIES_PER_REQUEST: usize = 1024;
/// The work of one entry, as a byte count for [`tierkv_runtime::yield_if_due`].
const ENTRY_COST_BYTES: usize = 512;

pub(super) fn has_tracked_import(manifest: &Manifest) -> bool {
    manifest.ledger.as_ref().is_some_and(|ledger| !ledger.tracked_imports.is_empty())
}

impl Ledger {
    #[inline]
    pub fn is_tracking_writes(&self) -> bool {
        self.is_tracking_writes.load(SeqCst)
    }

    /// `proposal` still has the published imports. A successor would continue those, so the entries
    /// end only after the end of the last import is published.
    pub(super) fn remove_expired_imports(&self, timeline: &mut Timeline, proposal: &Manifest) {
        let Some(imports) = timeline.get_tracked_imports() else { return };
        imports.retain(|import| import.expiry_ms > proposal.clock_ms);
        self.is_tracking_writes.store(!imports.is_empty() || has_tracked_import(proposal), SeqCst);
    }

    fn add_tracked_import(&self, import: TrackedImport) -> Result<(), IngestError> {
        let mut timeline = self.timeline.lock();
        let imports = timeline.get_tracked_imports().ok_or(SourceError::NoFloor)?;
        if imports.iter().all(|other| other.job_id != import.job_id) {
            imports.push(import);
            imports.drain(..imports.len().saturating_sub(MAX_IMPORT_COUNT));
        }
        self.is_tracking_writes.store(true, SeqCst);
        Ok(())
    }

    /// Call it after loading the entries, because compaction drops those through the floor batch.
    pub fn get_tracked_import(
        &self,
        job_id: u64,
        now_ms: u64,
    ) -> Result<TrackedImport, SourceError> {
        let mut timeline = self.timeline.lock();
        (timeline.get_tracked_imports())
            .and_then(|imports| imports.iter().copied().find(|import| import.job_id == job_id))
            .filter(|import| import.expiry_ms > now_ms)
            .filter(|import| timeline.is_complete_from_batch(import.first_batch))
            .ok_or(SourceError::UnknownWrites)
    }

    /// Returns the entry keys at `position` of the TTL classes that can have elapsed since the start of
    /// `import`, or `None` if a TTL without a class can have.
    pub fn list_elapsed_ttl_keys(
        &self,
        position: Position,
        import: TrackedImport,
        now_ms: u64,
    ) -> Option<impl Iterator<Item = EntryKey>> {
        let age_ms = now_ms.saturating_sub(import.start_ms);
        // The TTL of a write that precedes TRACK has counted since before `start_ms`.
        find_ttl_class(age_ms + PREPARATION_TIMEOUT.as_millis() as u64)?;
        let ttl_classes = 0..=find_ttl_class(age_ms)?;
        Some(
            ttl_classes
                .map(move |ttl_class| self.key.compute_expiring_write_key(position, ttl_class)),
        )
    }
}

impl Namespace {
    /// Records every write from `since_uptime` on for the rows of `job_id`. It may be repeated.
    pub async fn begin_tracked_import(
        &self,
        job_id: u64,
        since_uptime: Duration,
    ) -> Result<(), IngestError> {
        if !self.has_feature(Feature::DeletionLedger) {
            return Err(IngestError::UnknownWrites("the cluster has not run `tierkv upgrade`"));
        }
        self.wait_until_published(|_| self.ledger.timeline.lock().has_floor()).await?;
        // A refused import adds no entries.
        self.list_recent_writes(since_uptime, 0)?;
        self.writer.end_waiting_requests().await;
        let lifetime = self.engine.get_settings().request_id_retention + PREPARATION_TIMEOUT;
        self.ledger.add_tracked_import(TrackedImport {
            job_id,
            first_batch: self.progress.get_visible_batch() + 1,
            expiry_ms: self.get_time_ms() + lifetime.as_millis() as u64,
            start_ms: self.get_time_ms(),
        })?;
        let last_untracked_batch = self.wait_for_queued_writes().await?;
        self.add_write_entries(self.list_recent_writes(since_uptime, last_untracked_batch)?)
            .await?;
        Ok(self.publish_barrier().await?)
    }

    async fn add_write_entries(
        &self,
        mut writes: Vec<(Position, Option<u64>)>,
    ) -> Result<(), EngineError> {
        writes.sort_unstable_by_key(|(position, expiry_ms)| {
            (*position, expiry_ms.unwrap_or(u64::MAX))
        });
        writes.dedup_by_key(|(position, _)| *position);
        let submit_entries = |writes: &[(Position, Option<u64>)]| {
            let writes = writes.to_vec();
            let (slot, size_bytes) = (get_position_slot(writes[0].0), size_of_val(&writes[..]));
            self.submit(WriteRequest::for_blind_write(slot, size_bytes, move |transaction| {
                transaction.add_write_entries(writes.clone())
            }))
        };
        let mut tickets = Vec::new();
        for writes in
            writes.chunk_by(|left, right| get_position_slot(left.0) == get_position_slot(right.0))
        {
            for writes in writes.chunks(ENTRIES_PER_REQUEST) {
                tickets.push(submit_entries(writes));
                tierkv_runtime::yield_if_due(ENTRY_COST_BYTES * writes.len()).await;
            }
        }
        for mut ticket in tickets {
            let result = ticket.wait().await;
            result.map_err(|_| {
                EngineError::Timeout("recording the writes since an import's start")
            })?;
        }
        Ok(())
    }

    /// The later rows of `job_id` are refused.
    pub async fn end_tracked_import(&self, job_id: u64) -> Result<(), EngineError> {
        if let Some(imports) = self.ledger.timeline.lock().get_tracked_imports() {
            imports.retain(|import| import.job_id != job_id);
        }
        // The second swap ends the entries.
        self.publish_barrier().await?;
        self.publish_barrier().await
    }
}
