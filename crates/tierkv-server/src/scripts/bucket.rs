//! The scripts of `SCRIPT LOAD` in the bucket. `lua/sha1/DIGEST` holds a text, whose checksum is its name.
//! After a flush, the name ends with its generation, so that no late DELETE of that flush applies to it.

use std::collections::BTreeSet;

use bytes::Bytes;
use tierkv_format::id::{SCRIPT_GENERATION_KEY, SCRIPT_PREFIX};
use tierkv_format::{Feature, FeatureSet};
use tierkv_lua::{ScriptDigest, compute_digest, get_generation_suffix, parse_script_name};
use tierkv_store::{
    Condition, Download, ETag, ListedName, Priority, PutOutcome, Store, StoreError,
};
use tokio::sync::Semaphore;

/// Concurrent uploads can exceed it by their number.
const MAX_SCRIPT_COUNT: usize = 1000;
const MAX_CONCURRENT_UPLOAD_COUNT: usize = 4;
const MAX_ATTEMPT_COUNT: usize = 5;

#[derive(Clone)]
pub(crate) enum StoredScript {
    Intact(Bytes),
    /// `SCRIPT LOAD` repairs the object with this key and ETag.
    Damaged((String, ETag)),
    Absent,
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum LoadError {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(
        "the cluster stores {MAX_SCRIPT_COUNT} scripts, which is the limit; use EVAL, or SCRIPT FLUSH"
    )]
    TooManyScripts,
}

pub(super) struct ScriptBucket {
    store: Store,
    upload_permits: Semaphore,
}

fn get_object_key(digest: &ScriptDigest) -> String {
    format!("{SCRIPT_PREFIX}{}", digest.escape_ascii())
}

fn create_attempt_error(key: &str) -> StoreError {
    StoreError::Unavailable {
        key: key.into(),
        cause: format!("{MAX_ATTEMPT_COUNT} attempts failed"),
    }
}

impl ScriptBucket {
    pub fn new(store: Store) -> Self {
        Self { store, upload_permits: Semaphore::new(MAX_CONCURRENT_UPLOAD_COUNT) }
    }

    /// Returns the keys of the scripts that start with `prefix`.
    async fn list_keys(&self, prefix: &str) -> Result<BTreeSet<String>, StoreError> {
        let parse_name = |suffix: &str| {
            let key = format!("{prefix}{suffix}");
            match key.strip_prefix(SCRIPT_PREFIX).and_then(parse_script_name) {
                Some(_) => ListedName::Selected(key),
                None => ListedName::Malformed,
            }
        };
        self.store.list_confirmed(prefix, Priority::Load, parse_name).await
    }

    pub async fn read_script(&self, digest: &ScriptDigest) -> Result<StoredScript, StoreError> {
        let mut script = self.read_object(get_object_key(digest), digest).await?;
        if !matches!(script, StoredScript::Intact(_)) {
            for key in self.list_keys(&format!("{}-", get_object_key(digest))).await? {
                match self.read_object(key, digest).await? {
                    intact @ StoredScript::Intact(_) => return Ok(intact),
                    damaged @ StoredScript::Damaged(_) => script = damaged,
                    StoredScript::Absent => {}
                }
            }
        }
        Ok(script)
    }

    async fn read_object(
        &self,
        key: String,
        digest: &ScriptDigest,
    ) -> Result<StoredScript, StoreError> {
        let download = self.store.get_verified_object(&key, Priority::Load, |object| {
            compute_digest(&object.bytes) == *digest
        });
        Ok(match download.await? {
            Download::Intact(object) => StoredScript::Intact(object.bytes),
            Download::Invalid(object) => StoredScript::Damaged((key, object.etag)),
            Download::NotFound => StoredScript::Absent,
        })
    }

    /// Returns once a download has shown the intact object.
    pub async fn write_script(
        &self,
        digest: &ScriptDigest,
        text: &Bytes,
        features: FeatureSet,
    ) -> Result<(), LoadError> {
        let mut key = get_object_key(digest);
        if features.contains(Feature::ScriptGenerations)
            && let Some(generation) = self.read_generation().await?
        {
            key += &get_generation_suffix(generation.as_bytes());
        }
        if self
            .store
            .get_object(&key, Priority::Load)
            .await
            .is_ok_and(|object| object.bytes == text)
        {
            return Ok(());
        }
        let _permit = self.upload_permits.acquire().await;
        for _ in 0..MAX_ATTEMPT_COUNT {
            let (key, condition) = match self.read_script(digest).await? {
                StoredScript::Intact(_) => return Ok(()),
                StoredScript::Damaged((key, etag)) => (key, Condition::IfMatch(etag)),
                StoredScript::Absent => (key.clone(), Condition::IfAbsent),
            };
            if matches!(condition, Condition::IfAbsent)
                && self.store.list_all(SCRIPT_PREFIX, Priority::Load).await?.len()
                    >= MAX_SCRIPT_COUNT
            {
                return Err(LoadError::TooManyScripts);
            }
            drop(self.store.put_once(&key, text.clone(), condition).await);
        }
        Err(create_attempt_error(&key).into())
    }

    /// Deletes every script. Then it replaces the generation object with `nonce`, and returns its ETag.
    pub async fn delete_scripts(&self, nonce: u64) -> Result<ETag, StoreError> {
        let mut keys = Vec::from_iter(self.list_keys(SCRIPT_PREFIX).await?);
        for _ in 0..MAX_ATTEMPT_COUNT {
            let deleted_keys = self.store.delete(&keys).await?;
            keys.retain(|key| !deleted_keys.contains(key));
            let bytes = Bytes::copy_from_slice(&nonce.to_le_bytes());
            if keys.is_empty()
                && let PutOutcome::Stored { etag, .. } =
                    self.store.put_once(SCRIPT_GENERATION_KEY, bytes, Condition::None).await
            {
                return Ok(etag);
            }
        }
        Err(create_attempt_error(SCRIPT_PREFIX))
    }

    pub async fn read_generation(&self) -> Result<Option<ETag>, StoreError> {
        match self.store.get_etag(SCRIPT_GENERATION_KEY, Priority::Load).await {
            Err(StoreError::NotFound { .. }) => Ok(None),
            result => result.map(Some),
        }
    }
}
