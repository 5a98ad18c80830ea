//! The store operations that a backup and its promotion share.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, bail};
use bytes::Bytes;
use tierkv_format::backup::{BackupObject, JOURNAL_PREFIX, parse_journal_name};
use tierkv_format::envelope::Envelope;
use tierkv_format::segment::LogMetadata;
use tierkv_format::{
    LogEntry, Manifest, NamespaceId, ObjectInfo, Record, SegmentBuilder, SegmentId, SegmentKind,
    SegmentOptions,
};
use tierkv_runtime::{Env, yield_if_due};
use tierkv_store::{Condition, Download, ListedName, Object, Priority, Store, StoreError};

use super::BackupEnded;

const MAX_ATTEMPT_COUNT: u32 = 6;
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Repeats `attempt` after any error except [`BackupEnded`]. Each store request has retries of its own.
pub(crate) async fn retry_step<T, F: Future<Output = Result<T>>>(
    mut attempt: impl FnMut() -> F,
) -> Result<T> {
    for index in 1..MAX_ATTEMPT_COUNT {
        match attempt().await {
            Err(error) if !error.is::<BackupEnded>() => {}
            result => return result,
        }
        tokio::time::sleep(FIRST_RETRY_DELAY * (1 << index)).await;
    }
    attempt().await
}

/// Creates an immutable object, or overwrites its damaged upload. A delete instead could apply much later.
pub(crate) async fn store_object(store: &Store, key: &str, bytes: Bytes) -> Result<()> {
    for _ in 0..MAX_ATTEMPT_COUNT {
        match store.create(key, bytes.clone(), Priority::Compaction).await {
            Err(StoreError::Damaged { .. }) => {}
            result => return Ok(result?),
        }
        match store.get_etag(key, Priority::Compaction).await {
            Err(StoreError::NotFound { .. }) => {}
            etag => drop(store.put_once(key, bytes.clone(), Condition::IfMatch(etag?)).await),
        }
    }
    bail!("{MAX_ATTEMPT_COUNT} uploads of {key} were damaged")
}

/// Returns the key and the checked bytes of `object`.
pub(super) async fn download_table(
    store: &Store,
    namespace: NamespaceId,
    object: ObjectInfo,
) -> Result<(String, Bytes)> {
    let key = object.id.get_object_key(namespace, SegmentKind::Table);
    let verify = |download: &Object| object.is_intact(&download.bytes);
    let store = store.with_object_length(object.length);
    match store.get_verified_object(&key, Priority::Compaction, verify).await? {
        Download::Intact(download) => Ok((key, download.bytes)),
        Download::Invalid(_) => bail!("{}{key} is corrupt", store.get_location()),
        Download::NotFound => bail!("{}{key} is missing", store.get_location()),
    }
}

pub(super) enum StoredObject<T> {
    Intact(T),
    DamagedUpload,
    /// Several GETs returned 404, which can be wrong.
    NotFound,
}

pub(super) async fn read_stored_object<T: BackupObject>(
    store: &Store,
    key: &str,
) -> Result<StoredObject<T>> {
    match store.get_uploaded_log(key, Priority::Compaction, Envelope::is_intact).await? {
        Download::Intact(object) if Envelope::is_intact(&object.bytes) => {
            Ok(StoredObject::Intact(T::from_bytes(&object.bytes)?))
        }
        Download::Intact(_) => Ok(StoredObject::DamagedUpload),
        Download::NotFound => Ok(StoredObject::NotFound),
        Download::Invalid(_) => bail!("{key} is corrupt"),
    }
}

/// Returns `None` after a 404, and for a damaged upload.
pub(super) async fn read_object<T: BackupObject>(store: &Store, key: &str) -> Result<Option<T>> {
    Ok(match read_stored_object(store, key).await? {
        StoredObject::Intact(value) => Some(value),
        StoredObject::DamagedUpload | StoredObject::NotFound => None,
    })
}

/// Returns the condition of an upload that replaces the current state of `key`.
pub(super) async fn read_condition(store: &Store, key: &str) -> Result<Condition> {
    match store.get_etag(key, Priority::Compaction).await {
        Err(StoreError::NotFound { .. }) => Ok(Condition::IfAbsent),
        etag => Ok(Condition::IfMatch(etag?)),
    }
}

/// Uploads `value` until `key` holds one that `is_final` accepts. [`store_object`] cannot replace an
/// enveloped object, because all intact ones have the same CRC-64.
pub(super) async fn replace_object<T: BackupObject>(
    store: &Store,
    key: &str,
    value: &T,
    is_final: impl Fn(&T) -> bool,
) -> Result<()> {
    for _ in 0..MAX_ATTEMPT_COUNT {
        let condition = read_condition(store, key).await?;
        match read_stored_object(store, key).await {
            Ok(StoredObject::Intact(stored)) if is_final(&stored) => return Ok(()),
            // The 404 may hide a final value.
            Ok(StoredObject::NotFound) if matches!(condition, Condition::IfMatch(_)) => {}
            Err(error) if error.is::<StoreError>() => return Err(error),
            _ => drop(store.put_once(key, value.to_bytes(), condition).await),
        }
    }
    bail!("{MAX_ATTEMPT_COUNT} uploads of {key} failed")
}

pub(crate) async fn delete_objects(
    store: &Store,
    keys: impl IntoIterator<Item = String>,
) -> Result<()> {
    let mut keys = BTreeSet::from_iter(keys);
    for _ in 0..MAX_ATTEMPT_COUNT {
        for key in store.delete(&Vec::from_iter(keys.iter().cloned())).await? {
            keys.remove(&key);
        }
        if keys.is_empty() {
            return Ok(());
        }
    }
    bail!("the store did not delete {} objects", keys.len())
}

/// Returns whether any of several listings shows a manifest, log or table of a namespace or stream.
pub(super) async fn has_namespaces(store: &Store) -> Result<bool, StoreError> {
    const LISTING_COUNT: usize = 6;
    let is_data = |key: &str| matches!(key.split('/').nth(1), Some("manifest" | "log" | "table"));
    let (mut token, mut listing_count) = (None, 0);
    while listing_count < LISTING_COUNT {
        let page = store.list_page("", token.as_deref()).await?;
        if page.entries.iter().any(|entry| is_data(&entry.key)) {
            return Ok(true);
        }
        token = page.next_token;
        listing_count += usize::from(token.is_none());
    }
    Ok(false)
}

/// Owners upload meanwhile, so listings need not agree.
pub(super) async fn list_journal(store: &Store) -> Result<BTreeSet<String>> {
    let parse_name =
        |name: &str| parse_journal_name(name).map_or(ListedName::Malformed, ListedName::Selected);
    Ok(store.list_union(JOURNAL_PREFIX, Priority::Compaction, parse_name).await?)
}

pub(super) async fn delete_journal(store: &Store) -> Result<()> {
    delete_objects(store, list_journal(store).await?).await
}

/// Uploads `records`, which are in record order, as a log of the last batch of `manifest`.
pub(super) async fn upload_log(
    env: &Env,
    store: &Store,
    manifest: &Manifest,
    records: &[Record],
) -> Result<LogEntry> {
    let batch = manifest.last_batch;
    let id = SegmentId::for_log(manifest.epoch, batch, env.next_u64());
    let mut builder = SegmentBuilder::new(id, SegmentOptions::LOG);
    for record in records {
        builder.add(record.view());
        yield_if_due(record.get_length()).await;
    }
    // No takeover may adopt it.
    let metadata = LogMetadata { required_batch: u64::MAX, ..LogMetadata::default() };
    let (bytes, segment) = builder.finish_log(&metadata);
    let key = id.get_object_key(manifest.namespace as NamespaceId, SegmentKind::Log);
    store_object(store, &key, bytes).await?;
    Ok(LogEntry { batch, segment, ..LogEntry::default() })
}
