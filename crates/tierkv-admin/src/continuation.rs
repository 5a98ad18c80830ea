//! What the log segments of a namespace show beyond its newest manifest.

use std::time::Duration;

use anyhow::Result;
use tierkv_engine::{EngineError, FollowingLogs};
use tierkv_format::{DamageInfo, Manifest, NamespaceId};

use crate::Admin;
use crate::manifests::ManifestPair;

/// A running cluster publishes another manifest within this time of a log's upload, even if it has
/// to fail over first.
const PUBLICATION_DELAY: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Continuation {
    pub following: FollowingLogs,
    /// The key of a following log that is neither intact nor a damaged upload. It stops takeovers.
    pub unreadable_log: Option<String>,
    /// The index of a void manifest object. A rollback guard may remember the manifest that it held.
    pub void_index: Option<u64>,
    /// What that manifest may have changed with logs that cannot be adopted.
    pub uncertain: Vec<DamageInfo>,
}

impl Continuation {
    fn is_empty(&self) -> bool {
        let FollowingLogs { logs, later_owner_log, .. } = &self.following;
        logs.is_empty()
            && later_owner_log.is_none()
            && self.unreadable_log.is_none()
            && self.void_index.is_none()
    }
}

impl Admin {
    /// Returns what follows `pair`. That is nothing if an object of it is lost, or if a running node
    /// replaces it.
    pub(crate) async fn read_continuation(
        &self,
        namespace: NamespaceId,
        pair: &ManifestPair,
    ) -> Result<Continuation> {
        let mut continuation = Continuation::default();
        let Some(head) = pair.get_newest().filter(|_| pair.list_lost().is_empty()) else {
            return Ok(continuation);
        };
        // No owner has followed a backup's copy. A later log belongs to an unfinished pass.
        if head.copy.is_some() {
            return Ok(Continuation { void_index: pair.find_void(), ..continuation });
        }
        // A long plan can be thousands of logs behind a running owner.
        if self.read_manifest_pair(namespace).await? != *pair {
            return Ok(continuation);
        }
        match FollowingLogs::read(&self.store, head).await {
            Err(EngineError::UnreadableFollowingLog { object }) => {
                continuation.unreadable_log = Some(object)
            }
            // The uploads of a running owner make listings disagree.
            Err(_) if self.read_manifest_pair(namespace).await? != *pair => {}
            following => continuation.following = following?,
        }
        continuation.void_index = pair.find_void();
        if continuation.is_empty() {
            return Ok(continuation);
        }
        for delay in [Duration::ZERO, PUBLICATION_DELAY / 10, PUBLICATION_DELAY] {
            tokio::time::sleep(delay).await;
            if self.read_manifest_pair(namespace).await? != *pair {
                return Ok(Continuation::default());
            }
        }
        // An attached namespace acknowledges no log of its own.
        if continuation.void_index.is_some()
            && continuation.unreadable_log.is_none()
            && continuation.following.later_owner_log.is_none()
            && head.get_open_attachment().is_none()
        {
            let mut extended = Manifest::clone(head);
            continuation.following.append_to(&mut extended);
            continuation.uncertain = self.find_uncertain_ranges(namespace, &extended).await?;
        }
        Ok(continuation)
    }
}
