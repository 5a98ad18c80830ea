//! Distinguishes the source of a backup from a copy of that bucket, which has the same IDs (Z9).

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tierkv_format::ClusterRecord;
use tierkv_format::backup::BackupLocation;
use tierkv_format::id::{CLUSTER_RECORD_COPY_KEY, CLUSTER_RECORD_KEY};
use tierkv_runtime::Env;
use tierkv_store::{
    Backend, Download, ListedName, Object, Priority, Store, StoreConfig, StoreError,
};
use tokio::time::timeout;

use super::markers::SourceMarkers;

/// A process with a confirmed address waits only this long for the recorded endpoint.
const CONFIRMED_PROBE_TIMEOUT: Duration = Duration::from_secs(3);

/// The reason why a bucket may be the source of a backup, or a copy of it.
#[derive(Debug, thiserror::Error)]
pub enum UnknownSource {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(
        "this bucket lacks the backup's last pass, so it is a copy of the source, or was restored from one"
    )]
    Outdated,
}

/// Opens the other buckets that a process's cluster record or its backup names.
#[async_trait::async_trait]
pub trait BackupConnector: Send + Sync + std::fmt::Debug {
    /// Returns the process's own `s3://BUCKET/PREFIX`, without a trailing slash.
    fn get_own_url(&self) -> String;

    async fn connect(&self, location: &BackupLocation) -> Result<Arc<dyn Backend>, String>;

    /// Is [`Self::connect`], with the default settings of a store.
    async fn connect_store(
        &self,
        env: &Env,
        location: &BackupLocation,
    ) -> Result<Store, StoreError> {
        let deny = |cause| StoreError::Denied { key: location.url.clone(), cause };
        let backend = self.connect(location).await.map_err(deny)?;
        Ok(Store::new(env.clone(), backend, StoreConfig::default()))
    }
}

/// Reads a small object. It is [`Download::NotFound`] only if listings omit it too.
pub async fn read_unless_absent(
    store: &Store,
    key: &str,
    verify: impl FnMut(&Object) -> bool,
) -> Result<Download, StoreError> {
    let download = store.get_verified_object(key, Priority::Commit, verify).await?;
    let parse_suffix = |suffix: &str| {
        if suffix.is_empty() { ListedName::Selected(()) } else { ListedName::Ignored }
    };
    if download == Download::NotFound
        && !store.list_confirmed(key, Priority::Commit, parse_suffix).await?.is_empty()
    {
        let cause = "GET returned 404, but a listing has the object".into();
        return Err(StoreError::Unavailable { key: key.into(), cause });
    }
    Ok(download)
}

/// Returns the record of a cluster, a retired cluster or a backup, or `None` if `store` has no intact one.
pub async fn find_cluster_record(store: &Store) -> Result<Option<ClusterRecord>, StoreError> {
    let parse = |object: &Object| ClusterRecord::from_bytes(&object.bytes).ok();
    for key in [CLUSTER_RECORD_KEY, CLUSTER_RECORD_COPY_KEY] {
        let download = read_unless_absent(store, key, |object| parse(object).is_some()).await?;
        if let Download::Intact(object) = download {
            return Ok(parse(&object));
        }
    }
    Ok(None)
}

/// Returns whether `own_store`, the store of `connector`, is the bucket at `source`, which is in the
/// record of `backup_store`.
pub async fn is_source_store(
    env: &Env,
    own_store: &Store,
    backup_store: &Store,
    connector: &dyn BackupConnector,
    source: &BackupLocation,
) -> Result<bool, UnknownSource> {
    if connector.get_own_url() != source.url {
        return Ok(false);
    }
    let markers = SourceMarkers::read_markers(own_store, backup_store, source.id).await?;
    let mut result = Ok(true);
    if source.endpoint.is_some() {
        let source_store = connector.connect_store(env, source).await?;
        if source_store.get_location() != own_store.get_location() {
            let probe = probe_source_store(env, own_store, &source_store);
            result = if markers.is_address_confirmed() {
                // The address may name another server by now, which only the source can show.
                Ok(!matches!(timeout(CONFIRMED_PROBE_TIMEOUT, probe).await, Ok(Ok(Some(false)))))
            } else {
                markers.request_confirmation().await?;
                probe.await.map(|is_same| is_same == Some(true))
            };
        }
    }
    // One address can name different servers in two networks.
    if markers.is_own_store_outdated() && !matches!(result, Ok(false)) {
        return Err(UnknownSource::Outdated);
    }
    Ok(result?)
}

/// Returns whether the two stores are one, or `None` if `source_store` has no cluster. Two endpoints can
/// name one server, so only an object that appears at both shows that.
pub async fn probe_source_store(
    env: &Env,
    own_store: &Store,
    source_store: &Store,
) -> Result<Option<bool>, StoreError> {
    // An endpoint that does not answer must not leave one probe object for each attempt.
    if find_cluster_record(source_store).await?.is_none() {
        return Ok(None);
    }
    let key = format!("probe/source-{:016x}", env.next_u64());
    let probe = async {
        own_store.create(&key, Bytes::from_static(b"probe"), Priority::Commit).await?;
        Ok(Some(read_unless_absent(source_store, &key, |_| true).await? != Download::NotFound))
    };
    let result = probe.await;
    // The object has no data, so a failed deletion is harmless.
    let _ = own_store.delete(&[key]).await;
    result
}
