//! Removes a backup, or a former store, from the cluster record (Z10).

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use tierkv_engine::{
    BackupConnector, SourceMarkers, UnknownSource, find_cluster_record, is_source_store,
    update_cluster_record,
};
use tierkv_format::ClusterRecord;
use tierkv_format::backup::BackupLocation;
use tierkv_store::{Store, StoreError};
use tokio::time::{Instant, sleep};

use super::objects::{delete_journal, has_namespaces, retry_step};
use crate::Admin;

/// A promotion usually follows the loss of the source, so it waits only this long for its record.
const SOURCE_TIMEOUT: Duration = Duration::from_secs(5);
/// It covers two passes of `backup --follow`.
const OTHER_PASS_TIMEOUT: Duration = Duration::from_secs(45);
const MARKER_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// What the configuration of a bucket, or an operator, says about the destruction of a copy in it.
#[derive(Clone, Debug)]
pub enum DestructionEvidence {
    /// The bucket does not exist, or an operator states that the copy is destroyed.
    Destroyed,
    /// The bucket keeps no versions, so empty listings prove it.
    Unversioned,
    /// Empty listings prove nothing, for this cause.
    Unknown(String),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ForgetOutcome {
    Destroyed,
    /// This bucket is a copy of the one at `source_url`, which still uses the backup.
    LeftToSource {
        source_url: String,
    },
    /// Deletes no longer wait for the backup, but erasure does: `cause` hides whether it is destroyed.
    Detached {
        cause: String,
    },
}

/// The relation of a cluster to the content of another bucket.
enum CopyState {
    /// It has no namespace. `is_own_backup` is false for a former store, and after a move.
    Empty {
        is_own_backup: bool,
    },
    /// It has namespaces, and no other cluster uses them.
    Present,
    /// It was the backup, and is now a cluster.
    Promoted,
    UsedBySource {
        source_url: String,
    },
    /// It has namespaces, and its source does not answer.
    UnknownSource(StoreError),
    /// It has namespaces, and a later pass than this bucket, which may be its restored source or a copy.
    Ahead,
}

impl Admin {
    /// Returns the backup or former store with `url`.
    pub fn find_copy(&self, url: &str) -> Option<&BackupLocation> {
        let ClusterRecord { backup, former_stores, .. } = &self.cluster_record;
        backup.iter().chain(former_stores).find(|location| location.url == url)
    }

    /// Returns whether the source of this backup has forgotten it, or `None` if its record cannot show that.
    pub async fn is_forgotten_by_source(&self, connector: &dyn BackupConnector) -> Option<bool> {
        let source = self.cluster_record.source.as_ref()?;
        let read_record =
            async { find_cluster_record(&connector.connect_store(&self.env, source).await?).await };
        let record = tokio::time::timeout(SOURCE_TIMEOUT, read_record).await.ok()?.ok()??;
        // A record that names the backup nowhere may be restored from before its start.
        let is_this_backup = |location: &BackupLocation| location.id == source.id;
        let is_forgotten = record.former_stores.iter().any(is_this_backup);
        (is_forgotten || record.backup.iter().any(is_this_backup)).then_some(is_forgotten)
    }

    /// Returns whether a pass of another bucket reaches the backup `id` in `store`, after this call began.
    async fn wait_for_other_pass(&self, store: &Store, id: u64) -> Result<bool, StoreError> {
        let read_markers = || SourceMarkers::read_markers(&self.store, store, id);
        let (first, start_time) = (read_markers().await?.get_last_backup_pass(), Instant::now());
        while start_time.elapsed() < OTHER_PASS_TIMEOUT {
            sleep(MARKER_POLL_INTERVAL).await;
            let markers = read_markers().await?;
            if markers.get_last_backup_pass() > first && markers.is_own_store_outdated() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn has_backup(&self, id: u64) -> bool {
        self.cluster_record.backup.as_ref().is_some_and(|backup| backup.id == id)
    }

    /// Returns the state of the backup in `store`, which has `source` in its record, unless this bucket is that source
    /// or the cluster has left it.
    async fn find_foreign_state(
        &self,
        connector: &dyn BackupConnector,
        store: &Store,
        source: &BackupLocation,
    ) -> Result<Option<CopyState>, UnknownSource> {
        if is_source_store(&self.env, &self.store, store, connector, source).await? {
            return Ok(None);
        }
        let record =
            find_cluster_record(&connector.connect_store(&self.env, source).await?).await?;
        let backup = record.and_then(|record| record.backup).filter(|each| each.id == source.id);
        Ok(backup.map(|_| CopyState::UsedBySource { source_url: source.url.clone() }))
    }

    async fn read_copy_state(
        &self,
        connector: &dyn BackupConnector,
        location: &BackupLocation,
        store: &Store,
    ) -> Result<CopyState, StoreError> {
        let has_data = has_namespaces(store).await?;
        let record = find_cluster_record(store).await?;
        let source = record.as_ref().and_then(|record| record.source.as_ref());
        let mut is_own_backup = self.has_backup(location.id);
        if let Some(source) = source {
            is_own_backup &= source.id == location.id;
            match self.find_foreign_state(connector, store, source).await {
                Ok(None) => {}
                Ok(Some(state)) if source.id == location.id => return Ok(state),
                Err(UnknownSource::Store(error)) if has_data => {
                    return Ok(CopyState::UnknownSource(error));
                }
                Err(UnknownSource::Outdated) if has_data => {
                    return Ok(match self.wait_for_other_pass(store, source.id).await? {
                        true => CopyState::UsedBySource { source_url: source.url.clone() },
                        false => CopyState::Ahead,
                    });
                }
                _ => is_own_backup = false,
            }
        }
        Ok(match has_data {
            false => CopyState::Empty { is_own_backup },
            true if is_own_backup && record.is_some() && source.is_none() => CopyState::Promoted,
            true => CopyState::Present,
        })
    }

    /// Stops waiting for the copy `location`, whose bucket is `store`. It fails if that still holds data
    /// of this cluster, and if it cannot change the record.
    pub async fn forget_copy(
        &self,
        connector: &dyn BackupConnector,
        location: &BackupLocation,
        store: &Store,
        evidence: DestructionEvidence,
    ) -> Result<ForgetOutcome> {
        let url = &location.url;
        ensure!(
            self.cluster_record.source.is_none(),
            "--store is a backup; run this command on its cluster, or after `tierkv promote`"
        );
        let state = self.read_copy_state(connector, location, store).await;
        let is_own_backup = matches!(state, Ok(CopyState::Empty { is_own_backup: true }));
        let outcome = match (state, evidence) {
            (Ok(CopyState::Present), _) => bail!(
                "{url} still holds data, which later deletes would not reach; delete all its objects first"
            ),
            (Ok(CopyState::Ahead), _) => bail!(
                "{url} still holds data, and has a later pass than this bucket. If this is a copy, repeat \
                 the command while `tierkv backup --follow` runs on the original. If the cluster was \
                 restored here, promote the backup, or delete all its objects first"
            ),
            (Ok(CopyState::Promoted), _) => {
                bail!(
                    "{url} still holds data, and was promoted; use that cluster instead of this one"
                )
            }
            (Ok(CopyState::UsedBySource { source_url }), _) => {
                ForgetOutcome::LeftToSource { source_url }
            }
            (Ok(CopyState::UnknownSource(error)), _) => {
                ForgetOutcome::Detached { cause: format!("it holds data, and its source: {error}") }
            }
            (_, DestructionEvidence::Destroyed)
            | (Ok(CopyState::Empty { .. }), DestructionEvidence::Unversioned) => {
                ForgetOutcome::Destroyed
            }
            (Err(error), _) => ForgetOutcome::Detached { cause: error.to_string() },
            (_, DestructionEvidence::Unknown(cause)) => ForgetOutcome::Detached { cause },
        };
        if let ForgetOutcome::Detached { cause } = &outcome {
            ensure!(
                self.has_backup(location.id),
                "cannot check that {url} is destroyed: {cause}; if it is, with all its versions, add --destroyed"
            );
        }
        // The backup may have been promoted, and have later deletes.
        ensure!(
            !self.cluster_record.is_retired || outcome == ForgetOutcome::Destroyed,
            "a cutover has begun, so the backup must be shown to be destroyed"
        );
        // A node that was killed before it saw the closed fence has left its last upload (Z5).
        if !self.has_backup(location.id) {
            retry_step(|| delete_journal(&self.store)).await?;
        } else if is_own_backup {
            retry_step(|| delete_journal(store)).await?;
        }
        let forget = |record: &mut ClusterRecord| {
            let backup = record.backup.take_if(|backup| backup.id == location.id);
            record.is_retired &= record.backup.is_some();
            match outcome {
                ForgetOutcome::Detached { .. } => record.former_stores.extend(backup),
                _ => record.former_stores.retain(|former| former.id != location.id),
            }
        };
        retry_step(|| async { Ok(update_cluster_record(&self.env, &self.store, forget).await?) })
            .await?;
        Ok(outcome)
    }
}
