//! Connects a cluster to its backup.

use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use tierkv_engine::{
    BackupConnector, EngineError, SourceMarkers, UnknownSource, is_source_store,
    probe_source_store, read_cluster_record, update_cluster_record,
};
use tierkv_format::backup::{BackupFence, BackupLocation, FENCE_KEY};
use tierkv_format::{ClusterRecord, Feature};
use tierkv_store::Store;

use super::BackupEnded;
use super::objects::{
    delete_journal, delete_objects, has_namespaces, read_object, replace_object, retry_step,
};
use crate::Admin;
use crate::cluster_record::{recover_record, store_record_copies};

const FORMER_LOCATION_TIMEOUT: Duration = Duration::from_secs(20);

/// The bucket on which `tierkv backup` runs.
pub struct BackupSource<'a> {
    pub connector: &'a dyn BackupConnector,
    /// `None` for Amazon S3.
    pub endpoint: Option<String>,
    pub region: Option<String>,
    /// The operator states that `endpoint` replaces the recorded one, even if that does not answer.
    pub accepts_new_endpoint: bool,
}

/// Returns the record that the backup of `record` has. `source` is the location of `record`.
fn create_copy_record(record: &ClusterRecord, source: BackupLocation) -> ClusterRecord {
    ClusterRecord {
        backup: None,
        backup_revision: None,
        source: Some(source),
        is_retired: false,
        ..record.clone()
    }
}

impl Admin {
    /// Makes `store` the backup of this cluster, unless it already is, and returns it. The ID of
    /// `target`, its location, is ignored.
    pub async fn register_backup(
        &self,
        store: Store,
        source: BackupSource<'_>,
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
                "the cluster's backup is {0}; end it first, with `tierkv backup --forget {0}`",
                backup.url
            );
        }
        ensure!(
            record.former_stores.iter().all(|former| former.url != target.url),
            "{0} held an earlier copy of this cluster; destroy it, and run `tierkv backup --forget {0}`",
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

    /// Fails if `store`, the new location of this cluster's backup at `url`, leaves a copy at the recorded
    /// one, which no erasure would reach (Z10). `is_destroyed` states that for a server that does not answer.
    pub async fn check_former_location(
        &self,
        connector: &dyn BackupConnector,
        (url, store): (&str, &Store),
        is_destroyed: bool,
    ) -> Result<()> {
        let Some(former) = self.cluster_record.backup.as_ref().filter(|each| each.url == url)
        else {
            return Ok(());
        };
        let has_copy = async {
            let former_store = connector.connect_store(&self.env, former).await?;
            if former_store.get_location() == store.get_location()
                || probe_source_store(&self.env, store, &former_store).await? == Some(true)
            {
                return anyhow::Ok(false);
            } else if has_namespaces(&former_store).await? {
                return Ok(true);
            }
            // Nodes have uploaded rows during the destruction. Without a fence, they delete their further uploads (Z5).
            let fence = read_object::<BackupFence>(&former_store, FENCE_KEY).await?;
            if fence.is_none_or(|fence| fence.backup_id == former.id) {
                delete_objects(&former_store, [FENCE_KEY.into()]).await?;
                delete_journal(&former_store).await?;
            }
            Ok(false)
        };
        let server = former.endpoint.as_deref().unwrap_or("its former server");
        let result = tokio::time::timeout(FORMER_LOCATION_TIMEOUT, has_copy).await;
        match result.unwrap_or_else(|_| Err(anyhow!("it did not answer in time"))) {
            Ok(true) => bail!(
                "{url} at {server} still holds data, which later deletes would not reach; delete all \
                 its objects first"
            ),
            Err(error) if !is_destroyed => bail!(
                "cannot check that {url} at {server} is destroyed: {error}; if it is, or only the \
                 server's address has changed, add --destroyed"
            ),
            _ => Ok(()),
        }
    }

    /// Returns the record of the backup in `store`, which it creates if the cluster has none.
    async fn open_backup(
        &self,
        store: &Store,
        record: &ClusterRecord,
        source: &BackupSource<'_>,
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
                let source = BackupLocation {
                    id: self.env.next_u64() | 1,
                    url: source.connector.get_own_url(),
                    endpoint: source.endpoint.clone(),
                    region: source.region.clone(),
                    creation_ms,
                };
                store_record_copies(store, &create_copy_record(record, source)).await?;
                recover_record(store).await?
            }
            result => result?,
        };
        let recorded = copy.source.as_ref().filter(|_| copy.is_same_cluster(record));
        let recorded = recorded
            .ok_or(BackupEnded(format!("{url} holds a cluster, or another cluster's backup")))?;
        let id = recorded.id;
        self.check_source(store, source, recorded, url).await?;
        if expected_id != Some(id) {
            // Its copies would lack the deletes since it was forgotten.
            ensure!(
                expected_id.is_none() && !has_namespaces(store).await?,
                BackupEnded(format!("{url} holds a backup that was forgotten; destroy it first"))
            );
            let fence = BackupFence::for_open_backup(id);
            let is_final = |stored: &BackupFence| stored.backup_id == id && !stored.is_forgotten;
            replace_object(store, FENCE_KEY, &fence, is_final).await?;
        }
        Ok(copy)
    }

    /// Gives the backup `id` in `store` this cluster's current record, and returns that. It reads the
    /// backup's first, so that it never replaces a later ledger key or later settings (Z12).
    pub(super) async fn copy_record(&self, store: &Store, id: u64) -> Result<ClusterRecord> {
        let former_revision = recover_record(store).await?.revision;
        let record = recover_record(&self.store).await?;
        if record.backup.as_ref().is_none_or(|backup| backup.id != id) {
            bail!(BackupEnded("the cluster has forgotten this backup".into()));
        }
        let create_expected = |copy: &ClusterRecord| {
            let source = copy.source.clone().filter(|source| source.id == id)?;
            Some(ClusterRecord {
                revision: copy.revision,
                earlier_revisions: copy.earlier_revisions.clone(),
                features: copy.features.union(record.features),
                ..create_copy_record(&record, source)
            })
        };
        let replace = |copy: &mut ClusterRecord| {
            if let Some(expected) =
                create_expected(copy).filter(|_| copy.revision == former_revision)
            {
                *copy = expected;
            }
        };
        let stored = update_cluster_record(&self.env, store, replace).await?;
        let expected = create_expected(&stored).ok_or_else(BackupEnded::for_promotion)?;
        ensure!(stored == expected, "another process changed the backup's cluster record");
        Ok(record)
    }

    /// Gives this bucket's own backup, if it has one, the current settings and ledger key.
    pub async fn copy_settings_to_backup(&self, connector: &dyn BackupConnector) -> Result<()> {
        let Some(backup) = &self.cluster_record.backup else { return Ok(()) };
        let store = connector.connect_store(&self.env, backup).await?;
        let source = recover_record(&store).await?.source.filter(|source| source.id == backup.id);
        let source = source.ok_or_else(BackupEnded::for_promotion)?;
        if is_source_store(&self.env, &self.store, &store, connector, &source).await? {
            retry_step(|| self.copy_record(&store, backup.id)).await?;
        }
        Ok(())
    }

    /// Fails unless this bucket is `recorded`, the source in the record of the backup at `url` (Z9).
    /// Then completes that location, whose URL never changes.
    async fn check_source(
        &self,
        store: &Store,
        source: &BackupSource<'_>,
        recorded: &BackupLocation,
        url: &str,
    ) -> Result<()> {
        let source_url = &recorded.url;
        let server = recorded.endpoint.iter().map(|endpoint| format!(" at {endpoint}"));
        let server = String::from_iter(server);
        match is_source_store(&self.env, &self.store, store, source.connector, recorded).await {
            Ok(true) => {}
            Ok(false) if self.cluster_record.backup.is_some() => bail!(BackupEnded(format!(
                "{url} is the backup of {source_url}{server}, and --store is a copy of that; run \
                 `tierkv backup --forget {url}`, and start a new backup"
            ))),
            Ok(false) => bail!(BackupEnded(format!(
                "{url} holds a backup of {source_url}{server}; choose an empty location"
            ))),
            Err(UnknownSource::Outdated) if source.accepts_new_endpoint => {
                SourceMarkers::read_markers(&self.store, store, recorded.id)
                    .await?
                    .record_pass()
                    .await?;
            }
            Err(_) if source.accepts_new_endpoint => {}
            Err(UnknownSource::Outdated) => bail!(BackupEnded::for_outdated_source()),
            Err(error) => bail!(BackupEnded(format!(
                "cannot check that --store is the backup's source, {source_url}{server}; if only the \
                 server's address has changed, add --accept-new-endpoint: {error}"
            ))),
        }
        let complete = |record: &mut ClusterRecord| {
            if let Some(stored) = record.source.as_mut().filter(|stored| stored.id == recorded.id) {
                if stored.endpoint.is_none() || source.accepts_new_endpoint {
                    stored.endpoint.clone_from(&source.endpoint);
                }
                if stored.endpoint == source.endpoint {
                    stored.region.clone_from(&source.region);
                }
            }
        };
        Ok(update_cluster_record(&self.env, store, complete).await.map(drop)?)
    }
}
