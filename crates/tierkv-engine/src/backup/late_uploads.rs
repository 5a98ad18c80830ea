//! Makes erasure wait for the uploads of the processes that read or write a second bucket (Z7).

use std::time::Duration;

use tierkv_format::backup::{JOURNAL_PREFIX, PROMOTION_SEQUENCE_STEP, parse_journal_name};
use tierkv_runtime::instrument::is_bug_planted;
use tierkv_store::{ListedName, Priority, StoreError};
use tokio::time::{Instant, sleep_until};

use crate::error::EngineError;
use crate::namespace::Namespace;

/// `backup`, `promote` and `repair --from-backup` start an upload of rows only this long after a read
/// which showed that they are still needed. It is constant, because a paused tool misses new settings.
pub const TOOL_UPLOAD_LEASE: Duration = Duration::from_secs(5);

impl Namespace {
    fn is_promoted(&self) -> bool {
        self.get_published().stream_batch_count >= PROMOTION_SEQUENCE_STEP
    }

    /// Returns once this node sends no further journal upload with the namespace's rows so far.
    pub(crate) async fn wait_for_journal_uploads(&self) {
        while let Some(link) = self.engine.backup.get_link() {
            let mut wait = self.writer.wait_for_journal(&link);
            // A link that the cluster has forgotten fails its waits when it is dropped.
            drop(link);
            wait.wait_for_result().await;
            if matches!(wait.get_result(), Some(Ok(()))) {
                return;
            }
            self.sleep_until_backup_check().await;
        }
    }

    /// Returns once no tool or former cluster can add an object with rows that died before
    /// `start_time`, at which all nodes had sent their last upload of them.
    pub(crate) async fn wait_for_tool_uploads(&self, start_time: Instant) {
        let engine = &self.engine;
        if is_bug_planted("erasure_ignores_tool_uploads") {
            return;
        }
        while engine.backup.get_former_store_count() > 0 {
            self.sleep_until_backup_check().await;
        }
        let end_times = [
            engine.backup.has_backup().then_some(start_time),
            // The promotion ended before this process started, and its source before it was forgotten.
            self.is_promoted().then_some(engine.start_time),
            engine.backup.copies.borrow().forget_time.filter(|_| self.is_promoted()),
        ];
        if let Some(end_time) = end_times.into_iter().flatten().max() {
            let lease = TOOL_UPLOAD_LEASE.max(engine.get_settings().get_max_upload_delay() / 2);
            sleep_until(end_time + lease + engine.config.late_upload_window).await;
        }
    }

    /// Deletes the journal objects that reached this bucket after its promotion.
    pub(crate) async fn delete_late_journal(&self) -> Result<(), EngineError> {
        if !self.is_promoted() || is_bug_planted("erasure_keeps_late_journal") {
            return Ok(());
        }
        let store = &self.engine.store;
        let parse_name = |name: &str| {
            parse_journal_name(name).map_or(ListedName::Malformed, ListedName::Selected)
        };
        let keys = Vec::from_iter(
            store.list_confirmed(JOURNAL_PREFIX, Priority::Compaction, parse_name).await?,
        );
        if !keys.is_empty() && store.delete(&keys).await?.len() < keys.len() {
            let cause = "the store did not delete every object".into();
            return Err(StoreError::Unavailable { key: JOURNAL_PREFIX.into(), cause }.into());
        }
        Ok(())
    }
}
