//! Reading and changing the cluster record. A change first makes the copy current, so that a torn
//! upload of the record leaves its previous revision readable.

use std::time::Duration;

use tierkv_format::ClusterRecord;
use tierkv_format::id::{CLUSTER_RECORD_COPY_KEY, CLUSTER_RECORD_KEY};
use tierkv_runtime::Env;
use tierkv_store::{Condition, Priority, Store, StoreError};

use super::head::read_enveloped;
use crate::backoff::Backoff;
use crate::error::EngineError;

const MAX_UPLOAD_COUNT: usize = 20;

/// Returns the object's record if it is intact, and the condition that replaces the object.
async fn read_record_object(
    store: &Store,
    key: &str,
) -> Result<(Option<ClusterRecord>, Condition), EngineError> {
    Ok(match read_enveloped(store, key, ClusterRecord::from_bytes).await? {
        Some(object) => (object.content, Condition::IfMatch(object.etag)),
        None => (None, Condition::IfAbsent),
    })
}

pub async fn read_cluster_record(store: &Store) -> Result<ClusterRecord, EngineError> {
    let record = match read_record_object(store, CLUSTER_RECORD_KEY).await? {
        (None, Condition::IfMatch(_)) => {
            read_record_object(store, CLUSTER_RECORD_COPY_KEY).await?.0
        }
        (record, _) => record,
    };
    let record = record.ok_or(EngineError::NotInitialized)?;
    // The manifests of either lack deletes.
    match (&record.source, record.backup.as_ref().filter(|_| record.is_retired)) {
        (Some(source), _) => Err(EngineError::NotPromoted { url: source.url.clone() }),
        (None, Some(backup)) => Err(EngineError::Retired { url: backup.url.clone() }),
        (None, None) => Ok(record),
    }
}

/// Like [`read_cluster_record`], but a 404 for a record that a listing shows is a transient error.
pub async fn read_required_cluster_record(store: &Store) -> Result<ClusterRecord, EngineError> {
    let result = read_cluster_record(store).await;
    if matches!(result, Err(EngineError::NotInitialized)) {
        let entries = store.list_all(CLUSTER_RECORD_KEY, Priority::Commit).await?;
        if entries.iter().any(|entry| entry.key == CLUSTER_RECORD_KEY) {
            let cause = "GET returned 404, but a listing has the object".into();
            return Err(StoreError::Unavailable { key: CLUSTER_RECORD_KEY.into(), cause }.into());
        }
    }
    result
}

/// Applies `change`, which must be idempotent, and returns once both objects hold the result.
pub async fn update_cluster_record(
    env: &Env,
    store: &Store,
    change: impl Fn(&mut ClusterRecord),
) -> Result<ClusterRecord, EngineError> {
    let mut backoff = Backoff::new(Duration::from_millis(200));
    for _ in 0..MAX_UPLOAD_COUNT {
        // The copy is read first, so it is never newer than an intact `original`.
        let (copy, copy_condition) = read_record_object(store, CLUSTER_RECORD_COPY_KEY).await?;
        let (original, condition) = read_record_object(store, CLUSTER_RECORD_KEY).await?;
        let current = original.as_ref().or(copy.as_ref()).ok_or(EngineError::NotInitialized)?;
        let mut changed = current.clone();
        change(&mut changed);
        assert!(changed.is_same_cluster(current) && changed.features.is_superset(current.features));
        // The next iteration reads the outcome of an upload.
        if copy.as_ref() != Some(current) {
            drop(store.put_once(CLUSTER_RECORD_COPY_KEY, current.to_bytes(), copy_condition).await);
        } else if original.as_ref() != Some(&changed) {
            changed.advance_revision(current);
            drop(store.put_once(CLUSTER_RECORD_KEY, changed.to_bytes(), condition).await);
        } else {
            return Ok(changed);
        }
        backoff.wait(env).await;
    }
    let cause = format!("{MAX_UPLOAD_COUNT} uploads did not complete the change");
    Err(StoreError::Unavailable { key: CLUSTER_RECORD_KEY.into(), cause }.into())
}
