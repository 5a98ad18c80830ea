//! The scripts of `SCRIPT LOAD` in the bucket. `lua/sha1/DIGEST` holds a text, whose checksum is its name.

use bytes::Bytes;
use tierkv_format::id::{SCRIPT_GENERATION_KEY, SCRIPT_PREFIX};
use tierkv_lua::{ScriptDigest, compute_digest, parse_digest};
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
    /// `SCRIPT LOAD` repairs it.
    Damaged(ETag),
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

fn parse_object_name(name: &str) -> ListedName<ScriptDigest> {
    match parse_digest(name.as_bytes()) {
        Some(digest) if digest == name.as_bytes() => ListedName::Selected(digest),
        _ => ListedName::Malformed,
    }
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

    pub async fn read_script(&self, digest: &ScriptDigest) -> Result<StoredScript, StoreError> {
        let key = get_object_key(digest);
        let download = self.store.get_verified_object(&key, Priority::Load, |object| {
            compute_digest(&object.bytes) == *digest
        });
        Ok(match download.await? {
            Download::Intact(object) => StoredScript::Intact(object.bytes),
            Download::Invalid(object) => StoredScript::Damaged(object.etag),
            Download::NotFound => StoredScript::Absent,
        })
    }

    /// Returns once a download has shown the intact object.
    pub async fn write_script(&self, digest: &ScriptDigest, text: &Bytes) -> Result<(), LoadError> {
        let key = get_object_key(digest);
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
            let condition = match self.read_script(digest).await? {
                StoredScript::Intact(_) => return Ok(()),
                StoredScript::Damaged(etag) => Condition::IfMatch(etag),
                StoredScript::Absent => Condition::IfAbsent,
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
        let digests = self.store.list_confirmed(SCRIPT_PREFIX, Priority::Load, parse_object_name);
        let mut keys = Vec::from_iter(digests.await?.iter().map(get_object_key));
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
