//! Flushes the direct and merged logs of an idle namespace. A stream's leader does so for its own logs.

use std::sync::Arc;
use std::time::Duration;

use tierkv_format::Manifest;

use crate::namespace::Namespace;

/// The logs are flushed after this long without a commit, so that a takeover has less to replay.
const IDLE_FLUSH_DELAY: Duration = Duration::from_secs(60);

fn has_own_logs(manifest: &Manifest) -> bool {
    (manifest.logs.first())
        .is_some_and(|log| log.is_merged() || manifest.get_open_attachment().is_none())
}

impl Namespace {
    pub(super) async fn run_idle_flushes(self: Arc<Self>) {
        while self.wait_until_published(|published| has_own_logs(&published.manifest)).await.is_ok()
        {
            let last_batch = self.progress.get_visible_batch();
            tokio::time::sleep(IDLE_FLUSH_DELAY).await;
            if self.progress.get_visible_batch() == last_batch
                && has_own_logs(&self.get_published())
            {
                let _ = self.flush_memtable().await;
            }
        }
    }
}
