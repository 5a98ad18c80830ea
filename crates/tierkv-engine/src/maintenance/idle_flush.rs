//! Flushes a namespace that commits directly once it is idle. A stream's leader does so for its members.

use std::sync::Arc;
use std::time::Duration;

use tierkv_format::Manifest;

use crate::namespace::Namespace;

/// The logs are flushed after this long without a commit, so that a takeover has less to replay.
const IDLE_FLUSH_DELAY: Duration = Duration::from_secs(60);

fn has_direct_logs(manifest: &Manifest) -> bool {
    !manifest.logs.is_empty() && manifest.get_open_attachment().is_none()
}

impl Namespace {
    pub(super) async fn run_idle_flushes(self: Arc<Self>) {
        while self
            .wait_until_published(|published| has_direct_logs(&published.manifest))
            .await
            .is_ok()
        {
            let last_batch = self.get_published().last_batch;
            tokio::time::sleep(IDLE_FLUSH_DELAY).await;
            let manifest = self.get_published();
            if manifest.last_batch == last_batch && has_direct_logs(&manifest) {
                let _ = self.flush_memtable().await;
            }
        }
    }
}
