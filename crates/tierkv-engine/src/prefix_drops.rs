//! Deletes all keys with a prefix by one manifest entry (J1, J4).

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use bytes::Bytes;
use tierkv_format::dropped_prefix::MAX_PREFIX_BYTES;
use tierkv_format::{DroppedPrefix, Feature, Manifest};
use tierkv_runtime::TaskClass;
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tierkv_tree::TreeEdit;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use crate::commit::Change;
use crate::error::EngineError;
use crate::ingest::IngestError;
use crate::namespace::Namespace;

/// Limits the size of the manifest, and the comparisons of a lookup.
pub(crate) const MAX_DROP_COUNT: usize = 256;

/// Writes wait for this flush, which damaged runs can block for hours.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(10);

/// Writes wait for the check of the client too.
const CLIENT_CHECK_TIMEOUT: Duration = Duration::from_secs(1);

/// Returns the drops of `manifest` that a read, a receipt or an import still needs.
fn list_needed_drops(manifest: &Manifest) -> Vec<DroppedPrefix> {
    let drops = &manifest.tree.dropped_prefixes;
    let floor_ms = manifest.ledger.as_ref().and_then(|ledger| ledger.floor_ms).unwrap_or(0);
    let is_needed = |each: &&DroppedPrefix| {
        let is_repeated = drops
            .iter()
            .any(|later| later.number > each.number && each.prefix.starts_with(&later.prefix));
        let is_above_floor = each.is_since(floor_ms) || each.batch >= manifest.get_floor_batch();
        each.is_since(manifest.erased_before_ms) || (is_above_floor && !is_repeated)
    };
    drops.iter().filter(is_needed).cloned().collect()
}

impl Namespace {
    /// Deletes the keys that start with `prefix`, unless `job_id` has done so. It polls
    /// `is_client_waiting` once writes are held, and deletes nothing unless that returns true.
    pub async fn drop_prefix(
        self: &Arc<Self>,
        job_id: u64,
        prefix: Bytes,
        is_client_waiting: impl Future<Output = bool> + Send + 'static,
    ) -> Result<(), IngestError> {
        if !self.has_feature(Feature::PrefixDrops) {
            return Err(IngestError::Invalid(
                "this format has no drops; run `tierkv upgrade`".into(),
            ));
        } else if !(1..=MAX_PREFIX_BYTES).contains(&prefix.len()) {
            return Err(IngestError::Invalid(format!(
                "expected a prefix of 1 to {MAX_PREFIX_BYTES} bytes"
            )));
        }
        self.writer.end_waiting_requests().await;
        // Writes wait during the drop, so only fencing may cancel it.
        let guard = self.ingests.replacement_lock.clone().lock_owned().await;
        let (namespace, (sender, receiver)) = (self.clone(), oneshot::channel());
        self.spawn_task(TaskClass::Control, async move {
            let _ = sender.send(namespace.run_drop(job_id, prefix, is_client_waiting).await);
            drop(guard);
        });
        receiver.await.map_err(|_| EngineError::Fenced)?
    }

    async fn run_drop(
        self: &Arc<Self>,
        job_id: u64,
        prefix: Bytes,
        is_client_waiting: impl Future<Output = bool>,
    ) -> Result<(), IngestError> {
        let manifest = self.get_published();
        if manifest.tree.dropped_prefixes.iter().all(|each| each.job_id != job_id) {
            let mut drops = list_needed_drops(&manifest);
            if drops.len() >= MAX_DROP_COUNT {
                let oldest = drops.remove(0);
                let visible_ms = oldest.visible_ms.filter(|ms| *ms < manifest.erased_before_ms);
                self.ledger
                    .raise_floor(visible_ms.ok_or(IngestError::DropLimit)? + 1, oldest.batch + 1);
            }
            let number = manifest.tree.get_drop_number() + 1;
            self.publish_drop(
                drops,
                DroppedPrefix { number, job_id, prefix, batch: 0, visible_ms: None },
                is_client_waiting,
            )
            .await?;
        }
        self.publish_drop_times().await?;
        Ok(self.journal_drops().await?)
    }

    async fn publish_drop(
        &self,
        earlier: Vec<DroppedPrefix>,
        dropped: DroppedPrefix,
        is_client_waiting: impl Future<Output = bool>,
    ) -> Result<(), EngineError> {
        // This leaves few rows for the flush during which writes wait.
        self.flush_memtable().await?;
        self.ingests.drop_uptime_us.store(self.get_uptime().as_micros().max(1) as u64, SeqCst);
        self.writer.pause_evaluation();
        // The flush can take any time. The drop deletes only the writes that precede this check.
        if timeout(CLIENT_CHECK_TIMEOUT, is_client_waiting).await != Ok(true)
            && !is_bug_planted("drop_ignores_close")
        {
            record_probe("engine.drop_abandoned");
            self.writer.resume_evaluation();
            return Err(EngineError::Timeout("the check of a drop's client"));
        }
        if self.ledger.is_tracking_writes() {
            // The drop's batch then shows that it follows the start of each tracked import (L9).
            self.queue_filler_record();
        }
        if !is_bug_planted("drop_keeps_unflushed_rows") {
            let Ok(result) = timeout(FLUSH_TIMEOUT, self.flush_memtable()).await else {
                self.writer.resume_evaluation();
                return Err(EngineError::Timeout("the flush of a drop"));
            };
            result?;
        }
        self.suspend_fills()?;
        if !is_bug_planted("drop_keeps_cached_rows") {
            self.rows.remove_rows(|row| dropped.matches_key(row.get_record().get_key())).await;
        }
        self.publish_change(Change::DropPrefix { earlier, dropped }).await?;
        self.ledger.set_dropped_prefixes(&self.get_published());
        self.index.resume_fills();
        self.writer.resume_evaluation();
        record_probe("engine.prefix_dropped");
        Ok(())
    }

    /// The caller holds `replacement_lock`.
    async fn publish_drop_times(self: &Arc<Self>) -> Result<(), EngineError> {
        let mut drops = self.get_published().tree.dropped_prefixes.clone();
        if drops.iter().any(|each| each.visible_ms.is_none()) {
            let now_ms = self.wait_for_deletion_time().await;
            drops.iter_mut().for_each(|each| _ = each.visible_ms.get_or_insert(now_ms));
            self.publish_edit(TreeEdit::set_dropped_prefixes(drops), self.create_upload_scope())
                .await?;
            self.ledger.set_dropped_prefixes(&self.get_published());
        }
        Ok(())
    }

    /// Gives a time to a drop that a former owner published without one.
    pub(crate) async fn finish_inherited_drop(self: Arc<Self>) {
        let _guard = self.ingests.replacement_lock.lock().await;
        let _ = self.publish_drop_times().await;
    }

    /// Returns when this owner last began a drop. For A3, that is a delete of every key.
    #[inline]
    pub fn get_drop_time(&self) -> Option<Instant> {
        let uptime_us = self.ingests.drop_uptime_us.load(SeqCst);
        (uptime_us > 0)
            .then(|| self.engine.recent_batches.start_time + Duration::from_micros(uptime_us))
    }
}
