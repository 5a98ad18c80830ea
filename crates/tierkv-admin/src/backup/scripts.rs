//! Copies the scripts of `SCRIPT LOAD`.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use bytes::Bytes;
use tierkv_engine::read_unless_absent;
use tierkv_format::backup::{BackupProgress, CurrentScripts, PROGRESS_KEY};
use tierkv_format::id::{SCRIPT_GENERATION_KEY, SCRIPT_PREFIX};
use tierkv_lua::{compute_digest, get_generation_suffix, parse_script_name};
use tierkv_runtime::instrument::is_bug_planted;
use tierkv_store::{Download, ListedName, Object, Priority, Store, StoreError};

use super::Backup;
use super::objects::{delete_objects, read_condition, read_object, store_object};
use crate::cluster_record::recover_record;

pub(super) async fn list_scripts(store: &Store) -> Result<BTreeSet<String>> {
    let parse_name = |name: &str| match parse_script_name(name) {
        Some(_) => ListedName::Selected(format!("{SCRIPT_PREFIX}{name}")),
        None => ListedName::Malformed,
    };
    Ok(store.list_confirmed(SCRIPT_PREFIX, Priority::Compaction, parse_name).await?)
}

async fn read_generation(store: &Store) -> Result<Option<Object>> {
    match read_unless_absent(store, SCRIPT_GENERATION_KEY, |_| true).await? {
        Download::Intact(object) | Download::Invalid(object) => Ok(Some(object)),
        Download::NotFound => Ok(None),
    }
}

enum StoredScript {
    Intact(Bytes),
    /// It was never acknowledged.
    DamagedUpload,
    /// It is corrupt, or several GETs returned 404.
    Unreadable,
}

async fn read_script(store: &Store, key: &str) -> Result<StoredScript> {
    let digest = key.strip_prefix(SCRIPT_PREFIX).and_then(parse_script_name);
    let is_intact = |bytes: &[u8]| Some(compute_digest(bytes)) == digest;
    Ok(match store.get_uploaded_object(key, Priority::Compaction, is_intact).await? {
        Download::Intact(object) if is_intact(&object.bytes) => StoredScript::Intact(object.bytes),
        Download::Intact(_) => StoredScript::DamagedUpload,
        Download::Invalid(_) | Download::NotFound => StoredScript::Unreadable,
    })
}

/// Fails with `advice` if a listed script of `store` is unreadable.
pub(super) async fn verify_scripts(store: &Store, advice: &str) -> Result<()> {
    for key in list_scripts(store).await? {
        let is_unreadable = matches!(read_script(store, &key).await?, StoredScript::Unreadable);
        ensure!(
            !is_unreadable || !list_scripts(store).await?.contains(&key),
            "{key} is unreadable; {advice}"
        );
    }
    Ok(())
}

/// Corruption leaves an object's ETag and CRC unchanged, so only a download proves the result.
async fn replace_script(store: &Store, key: &str, text: Bytes) -> Result<()> {
    store.put_once(key, text, read_condition(store, key).await?).await;
    let is_intact = matches!(read_script(store, key).await?, StoredScript::Intact(_));
    ensure!(is_intact, "the upload of {key} failed");
    Ok(())
}

/// Deletes the scripts of the backup in `store` that were uploaded after their flush and its last pass.
pub(super) async fn delete_flushed_scripts(store: &Store) -> Result<()> {
    let progress = match read_object::<BackupProgress>(store, PROGRESS_KEY).await {
        // The loss of this object must not keep the data from being promoted.
        Err(error) if !error.is::<StoreError>() => None,
        result => result?,
    };
    let Some(current) = progress.and_then(|progress| progress.scripts) else { return Ok(()) };
    let mut keys = list_scripts(store).await?;
    keys.retain(|key| {
        !current.contains_key(key) && !is_bug_planted("promotion_keeps_flushed_scripts")
    });
    // After another promotion, the listing can have scripts of the new cluster.
    if !keys.is_empty() && recover_record(store).await?.source.is_some() {
        delete_objects(store, keys).await?;
    }
    Ok(())
}

impl Backup {
    /// `listed_keys` are the backup's scripts from before the last check that it is not promoted.
    /// Returns a problem for each script that is unreadable in both buckets.
    pub(super) async fn copy_scripts(
        &self,
        listed_keys: &BTreeSet<String>,
    ) -> Result<(Option<CurrentScripts>, Vec<String>)> {
        let (source, copy) = (&self.source.store, &self.copy.store);
        let generation = read_generation(source).await?;
        let (keys, mut unreadable_keys) = (list_scripts(source).await?, BTreeSet::new());
        let mut proven_keys = self.proven_scripts.lock().await;
        proven_keys.retain(|key| listed_keys.contains(key));
        for key in &keys - &proven_keys {
            let is_listed = listed_keys.contains(&key);
            if !is_listed || !matches!(read_script(copy, &key).await?, StoredScript::Intact(_)) {
                match read_script(source, &key).await? {
                    StoredScript::Intact(text) if is_listed => {
                        replace_script(copy, &key, text).await?
                    }
                    StoredScript::Intact(text) => store_object(copy, &key, text).await?,
                    StoredScript::DamagedUpload => continue,
                    StoredScript::Unreadable => {
                        unreadable_keys.insert(key);
                        continue;
                    }
                }
            }
            proven_keys.insert(key);
        }
        let mut current_scripts = None;
        // Only `SCRIPT FLUSH` deletes scripts. The source has lost those that were loaded since the last one.
        if let Some(generation) = generation {
            // An upload can apply late, so each pass looks for flushed scripts.
            let suffix = get_generation_suffix(generation.etag.as_bytes());
            let current = current_scripts.insert(CurrentScripts::new(suffix, &keys));
            let flushed_keys = listed_keys.iter().filter(|key| !current.contains_key(key));
            delete_objects(copy, Vec::from_iter(flushed_keys.cloned())).await?;
            if read_generation(copy).await?.is_none_or(|stored| stored.bytes != generation.bytes) {
                store_object(copy, SCRIPT_GENERATION_KEY, generation.bytes).await?;
            }
        }
        if !unreadable_keys.is_empty() {
            unreadable_keys = &unreadable_keys & &list_scripts(source).await?;
        }
        let describe = |key| {
            format!("the cluster's {key} is unreadable; delete it, and load that script again")
        };
        Ok((current_scripts, unreadable_keys.iter().map(describe).collect()))
    }
}
