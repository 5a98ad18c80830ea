//! Copies the scripts of `SCRIPT LOAD`.

use std::collections::BTreeSet;

use anyhow::Result;
use bytes::Bytes;
use tierkv_format::id::{SCRIPT_GENERATION_KEY, SCRIPT_PREFIX};
use tierkv_lua::{compute_digest, parse_digest};
use tierkv_store::{Download, ListedName, Object, Priority, Store, StoreError};

use super::Backup;
use super::objects::{delete_objects, store_object};

pub(super) async fn list_scripts(store: &Store) -> Result<BTreeSet<String>> {
    let parse_name = |name: &str| match parse_digest(name.as_bytes()) {
        Some(digest) if digest == name.as_bytes() => {
            ListedName::Selected(format!("{SCRIPT_PREFIX}{name}"))
        }
        _ => ListedName::Malformed,
    };
    Ok(store.list_confirmed(SCRIPT_PREFIX, Priority::Compaction, parse_name).await?)
}

async fn read_generation(store: &Store) -> Result<Option<Bytes>> {
    match store.get_object(SCRIPT_GENERATION_KEY, Priority::Compaction).await {
        Err(StoreError::NotFound { .. }) => Ok(None),
        object => Ok(Some(object?.bytes)),
    }
}

impl Backup {
    /// `listed_keys` are the backup's scripts from before the last check that it is not promoted.
    pub(super) async fn copy_scripts(&self, listed_keys: &BTreeSet<String>) -> Result<()> {
        let generation = read_generation(&self.source.store).await?;
        let keys = list_scripts(&self.source.store).await?;
        let mut proven_keys = self.proven_scripts.lock().await;
        proven_keys.retain(|key| listed_keys.contains(key));
        for key in &keys - &proven_keys {
            let verify = |object: &Object| key.as_bytes().ends_with(&compute_digest(&object.bytes));
            // The source has no usable text for the others either.
            if let Download::Intact(object) =
                self.source.store.get_verified_object(&key, Priority::Compaction, verify).await?
            {
                store_object(&self.copy.store, &key, object.bytes).await?;
                proven_keys.insert(key);
            }
        }
        // Only `SCRIPT FLUSH` deletes scripts. Without one, the source has lost them.
        if let Some(generation) = generation
            && read_generation(&self.copy.store).await?.as_ref() != Some(&generation)
        {
            delete_objects(&self.copy.store, listed_keys - &keys).await?;
            store_object(&self.copy.store, SCRIPT_GENERATION_KEY, generation).await?;
        }
        Ok(())
    }
}
