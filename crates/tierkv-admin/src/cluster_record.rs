//! The cluster record and its copy. Without the record's hash seed no key can be found, so the loss
//! of that one object would otherwise lose the whole cluster.

use anyhow::{Result, bail, ensure};
use tierkv_engine::EngineError;
use tierkv_format::id::{CLUSTER_RECORD_COPY_KEY, CLUSTER_RECORD_KEY};
use tierkv_format::{ClusterRecord, FormatError};
use tierkv_store::{Condition, Priority, Store, StoreError};

use crate::Admin;

pub(crate) const RECORD_KEYS: [&str; 2] = [CLUSTER_RECORD_KEY, CLUSTER_RECORD_COPY_KEY];
const MAX_ATTEMPT_COUNT: usize = 10;

/// Returns the record if it is intact, and the condition that replaces the object.
async fn read_record(store: &Store, key: &str) -> Result<(Option<ClusterRecord>, Condition)> {
    let object = match crate::download_stored_bytes(store, key).await {
        Err(StoreError::NotFound { .. }) => return Ok((None, Condition::IfAbsent)),
        object => object?,
    };
    let record = match ClusterRecord::from_bytes(&object.bytes) {
        Err(FormatError::ChecksumMismatch(_)) => None,
        record => Some(record?),
    };
    Ok((record, Condition::IfMatch(object.etag)))
}

/// Returns the cluster record, from its copy if the original is lost.
pub(crate) async fn recover_record(store: &Store) -> Result<ClusterRecord> {
    for key in RECORD_KEYS {
        if let (Some(record), _) = read_record(store, key).await? {
            return Ok(record);
        }
    }
    ensure!(
        store.list_all("n00000/", Priority::Compaction).await?.is_empty(),
        "the cluster record and its copy are lost; restore either from a backup"
    );
    bail!(EngineError::NotInitialized)
}

/// Makes both objects hold `record`, which must have been read from one of them.
pub async fn store_record_copies(store: &Store, record: &ClusterRecord) -> Result<()> {
    for key in RECORD_KEYS {
        store_record(store, key, record).await?;
    }
    Ok(())
}

async fn store_record(store: &Store, key: &str, record: &ClusterRecord) -> Result<()> {
    for _ in 0..MAX_ATTEMPT_COUNT {
        match read_record(store, key).await? {
            (Some(stored), _)
                if stored.is_same_cluster(record) && stored.revision >= record.revision =>
            {
                return Ok(());
            }
            (Some(_), _) if key == CLUSTER_RECORD_KEY => bail!("another process changed {key}"),
            (_, condition) => drop(store.put_once(key, record.to_bytes(), condition).await),
        }
    }
    bail!("{MAX_ATTEMPT_COUNT} uploads of {key} failed")
}

impl Admin {
    /// Returns the keys of the objects that hold no revision of the cluster record.
    pub(crate) async fn list_lost_records(&self) -> Result<Vec<&'static str>> {
        let mut keys = Vec::new();
        for key in RECORD_KEYS {
            let (stored, _) = read_record(&self.store, key).await?;
            if !stored.is_some_and(|stored| stored.is_same_cluster(&self.cluster_record)) {
                keys.push(key);
            }
        }
        Ok(keys)
    }
}
