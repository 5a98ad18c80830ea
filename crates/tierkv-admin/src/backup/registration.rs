//! Connects a cluster to its backup, and forgets a destroyed bucket.

use anyhow::{Context, Result, bail, ensure};
use tierkv_engine::{EngineError, read_cluster_record, update_cluster_record};
use tierkv_format::backup::{BackupFence, BackupLocation, FENCE_KEY};
use tierkv_format::{ClusterRecord, Feature};
use tierkv_store::{Store, StoreError};

use super::BackupEnded;
use super::objects::{delete_journal, replace_object, retry_step};
use crate::Admin;
use crate::cluster_record::{recover_record, store_record_copies};

/// Returns whether `store` has a manifest, log or table of any namespace or stream.
async fn has_namespaces(store: &Store) -> Result<bool, StoreError> {
    let is_data = |key: &str| matches!(key.split('/').nth(1), Some("manifest" | "log" | "table"));
    let mut token = None;
    loop {
        let page = store.list_page("", token.as_deref()).await?;
        let has_data = page.entries.iter().any(|entry| is_data(&entry.key));
        if has_data || page.next_token.is_none() {
            return Ok(has_data);
        }
        token = page.next_token;
    }
}

/// Returns the record that the backup of `record` has. `source` is the location of `record`.
pub(super) fn create_copy_record(record: &ClusterRecord, source: BackupLocation) -> ClusterRecord {
    ClusterRecord { backup: None, source: Some(source), is_retired: false, ..record.clone() }
}

impl Admin {
    /// Makes `store` the backup of this cluster, unless it already is, and returns it. The IDs of
    /// `source` and `target`, the two locations, are ignored.
    pub async fn register_backup(
        &self,
        store: Store,
        source: BackupLocation,
        target: BackupLocation,
    ) -> Result<Admin> {
        let record = retry_step(|| async { Ok(read_cluster_record(&self.store).await?) }).await?;
        ensure!(
            record.features.contains(Feature::Backup),
            "this format has no backups; run `tierkv upgrade` first"
        );
        let [own, other] = [&self.store, &store].map(Store::get_location);
        ensure!(
            own.is_empty() || !(own.starts_with(&other) || other.starts_with(&own)),
            "the backup and the cluster overlap; choose another bucket or prefix"
        );
        if let Some(backup) = record.backup.as_ref().filter(|backup| backup.url != target.url) {
            bail!(
                "the cluster's backup is {0}; destroy it, and run `tierkv backup --forget {0}`",
                backup.url
            );
        }
        ensure!(
            record.former_stores.iter().all(|former| former.url != target.url),
            "{0} held this cluster before its promotion; destroy it, and run `tierkv backup --forget {0}`",
            target.url
        );
        let open = || self.open_backup(&store, &record, &source, &target.url);
        let cluster_record = retry_step(open).await?;
        let BackupLocation { id, creation_ms, .. } =
            cluster_record.source.clone().context("the backup names no source")?;
        let target = BackupLocation { id, creation_ms, ..target };
        let register = |record: &mut ClusterRecord| {
            if record.backup.as_ref().is_none_or(|backup| backup.id == id) {
                record.backup = Some(target.clone());
            }
        };
        let update =
            || async { Ok(update_cluster_record(&self.env, &self.store, register).await?) };
        ensure!(
            retry_step(update).await?.backup == Some(target),
            "another backup started meanwhile"
        );
        Ok(Admin { env: self.env.clone(), store, cluster_record, ledger_key: None })
    }

    /// Returns the record of the backup in `store`, which it creates if the cluster has none.
    async fn open_backup(
        &self,
        store: &Store,
        record: &ClusterRecord,
        source: &BackupLocation,
        url: &str,
    ) -> Result<ClusterRecord> {
        let expected_id = record.backup.as_ref().map(|backup| backup.id);
        let copy = match recover_record(store).await {
            Err(error) if matches!(error.downcast_ref(), Some(EngineError::NotInitialized)) => {
                ensure!(
                    expected_id.is_none(),
                    BackupEnded(format!(
                        "{url} is empty; run `tierkv backup --forget {url}` first"
                    ))
                );
                let creation_ms = self.store.read_validated_time_ms().await?;
                let source =
                    BackupLocation { id: self.env.next_u64() | 1, creation_ms, ..source.clone() };
                store_record_copies(store, &create_copy_record(record, source)).await?;
                recover_record(store).await?
            }
            result => result?,
        };
        let id =
            copy.source.as_ref().filter(|_| copy.is_same_cluster(record)).map(|source| source.id);
        let id =
            id.ok_or(BackupEnded(format!("{url} holds a cluster, or another cluster's backup")))?;
        if expected_id != Some(id) {
            // Its copies would lack the deletes since it was forgotten.
            ensure!(
                expected_id.is_none() && !has_namespaces(store).await?,
                BackupEnded(format!("{url} holds a backup that was forgotten; destroy it first"))
            );
            let fence = BackupFence::for_open_backup(id);
            replace_object(store, FENCE_KEY, &fence, |stored| stored.backup_id == id).await?;
        }
        Ok(copy)
    }

    /// Returns the backup or former store with `url`.
    pub fn find_copy(&self, url: &str) -> Option<&BackupLocation> {
        let ClusterRecord { backup, former_stores, .. } = &self.cluster_record;
        backup.iter().chain(former_stores).find(|location| location.url == url)
    }

    /// Stops waiting for the copy `location`, whose bucket is `store`. It fails if that still holds
    /// data, and returns the error if the bucket does not answer.
    pub async fn forget_copy(
        &self,
        location: &BackupLocation,
        store: &Store,
    ) -> Result<Option<StoreError>> {
        let result = has_namespaces(store).await;
        ensure!(
            result != Ok(true),
            "{} still holds data, which later deletes would not reach; delete all its objects first",
            location.url
        );
        // The backup may have been promoted, and have later deletes.
        if self.cluster_record.is_retired {
            result
                .clone()
                .context("a cutover has begun, so the backup must be shown to be empty")?;
        }
        // A node that was killed before it saw the closed fence has left its last upload (Z5).
        if self.cluster_record.backup.as_ref().is_none_or(|backup| backup.id != location.id) {
            retry_step(|| delete_journal(&self.store)).await?;
        } else if result.is_ok() {
            retry_step(|| delete_journal(store)).await?;
        }
        let forget = |record: &mut ClusterRecord| {
            record.backup.take_if(|backup| backup.id == location.id);
            record.is_retired &= record.backup.is_some();
            record.former_stores.retain(|former| former.id != location.id);
        };
        retry_step(|| async { Ok(update_cluster_record(&self.env, &self.store, forget).await?) })
            .await?;
        Ok(result.err())
    }
}
