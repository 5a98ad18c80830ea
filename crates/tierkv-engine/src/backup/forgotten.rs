//! Closes the fence of a backup that was forgotten while it was unreachable, once it answers (Z10).

use std::sync::Arc;
use std::time::Duration;

use tierkv_format::backup::{BackupFence, BackupLocation, BackupObject, FENCE_KEY};
use tierkv_runtime::Env;
use tierkv_runtime::instrument::is_bug_planted;
use tierkv_store::{Condition, Download, Object, Store};
use tokio::time::timeout;

use super::source::{
    BackupConnector, UnknownSource, find_cluster_record, is_source_store, read_unless_absent,
};
use crate::backoff::Backoff;

const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(15);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);

/// One of the cluster record's `former_stores`. A source from before a promotion has no such fence.
pub(super) struct FormerStore {
    pub env: Env,
    pub own_store: Store,
    pub connector: Arc<dyn BackupConnector>,
    pub location: BackupLocation,
}

impl FormerStore {
    /// Returns once the store has answered, and is no unpromoted backup of this bucket, or is marked as forgotten.
    pub async fn close_fence(self) {
        let mut backoff = Backoff::new(MAX_RETRY_DELAY);
        while !is_bug_planted("forgotten_backup_stays_open")
            && !matches!(timeout(ATTEMPT_TIMEOUT, self.try_close_fence()).await, Ok(Ok(true)))
        {
            backoff.wait(&self.env).await;
        }
    }

    /// Returns false after an upload, whose result the next attempt reads.
    async fn try_close_fence(&self) -> Result<bool, UnknownSource> {
        let store = self.connector.connect_store(&self.env, &self.location).await?;
        let source = find_cluster_record(&store).await?.and_then(|record| record.source);
        let Some(source) = source.filter(|source| source.id == self.location.id) else {
            return Ok(true);
        };
        let parse = |object: &Object| BackupFence::from_bytes(&object.bytes).ok();
        let condition = match read_unless_absent(&store, FENCE_KEY, |object| {
            parse(object).is_some()
        })
        .await?
        {
            Download::Intact(object) if parse(&object).is_some_and(|fence| fence.is_forgotten) => {
                return Ok(true);
            }
            Download::Intact(object) | Download::Invalid(object) => Condition::IfMatch(object.etag),
            Download::NotFound => Condition::IfAbsent,
        };
        // A copy of the source must leave the original's backup open.
        match is_source_store(&self.env, &self.own_store, &store, &*self.connector, &source).await {
            Ok(true) => {}
            Ok(false) | Err(UnknownSource::Outdated) => return Ok(true),
            Err(error) => return Err(error),
        }
        let fence = BackupFence::for_closed_backup(source.id, true);
        drop(store.put_once(FENCE_KEY, fence.to_bytes(), condition).await);
        Ok(false)
    }
}
