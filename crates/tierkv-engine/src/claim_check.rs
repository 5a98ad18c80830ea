//! The reads of M4, which find a swap that succeeded although its object had been replaced.
//!
//! A swap over a claim or a seal is acknowledged only if it precedes the revocation, so the successor
//! finds it with one check after that.

use std::time::Duration;

use futures::FutureExt;
use futures::future::{join, try_join};
use tierkv_format::{Manifest, NamespaceId, StreamManifest};
use tierkv_runtime::instrument::is_bug_planted;
use tierkv_store::{Priority, Store};
use tokio::time::timeout;

use crate::engine::Engine;
use crate::error::EngineError;
use crate::log_reader::LogReader;
use crate::manifest::{Head, PairedManifest, read_head, read_manifest_object, read_pair_head};
use crate::namespace::Namespace;

/// An owner waits at most this long for a read, so that its writes do not depend on one.
const READ_TIMEOUT: Duration = Duration::from_millis(500);
/// A HEAD request that takes longer is raced by a download.
const HEDGE_DELAY: Duration = Duration::from_millis(150);

/// Returns true if the store shows that nobody has claimed `namespace`.
pub(crate) async fn is_unclaimed(namespace: &Namespace) -> bool {
    let Some((key, etag)) = namespace.published.get_other_object() else { return false };
    timeout(READ_TIMEOUT, has_etag(&namespace.engine.store, &key, &etag)).await == Ok(true)
}

/// Returns true if the store shows that no successor has swapped since its activation. That holds
/// whatever was put back into the object of the published manifest.
pub(crate) async fn has_no_later_commit(namespace: &Namespace) -> bool {
    let (store, claim_sequence) = (&namespace.engine.store, namespace.get_published().sequence + 1);
    if is_bug_planted("lookup_ignores_other_object") {
        return true;
    } else if let Some((key, etag)) = namespace.published.get_other_object()
        && has_etag(store, &key, &etag).await
    {
        return true;
    }
    // A claim alone must not end the owner's reads.
    let object = read_manifest_object::<Manifest>(store, namespace.id, claim_sequence).await;
    object.is_ok_and(|object| object.manifest.is_none_or(|other| other.sequence <= claim_sequence))
}

/// Fails with `Fenced` if the store shows that the swap of `head` succeeded although a later manifest
/// exists. It is an additional check, so an error or a timeout counts as no such manifest.
pub(crate) async fn check_for_later_head(store: &Store, head: &Head) -> Result<(), EngineError> {
    let Manifest { namespace, sequence, .. } = *head.manifest;
    let key = Manifest::get_object_key(namespace as NamespaceId, sequence + 1);
    let has_later_head = async {
        let read = read_head(store, namespace as NamespaceId);
        let stored = read_if_changed(has_etag(store, &key, &head.other.etag), read).await;
        !is_bug_planted("no_later_head_check")
            && matches!(stored, Some(Ok(stored)) if stored.manifest.sequence > sequence)
    };
    match timeout(READ_TIMEOUT, has_later_head).await {
        Ok(true) => Err(EngineError::Fenced),
        _ => Ok(()),
    }
}

/// Fails with `Fenced` unless `claim` is still the head. Returns the last batch that the stream of
/// its open attachment has committed for it, or 0.
pub(crate) async fn check_claim(
    engine: &Engine,
    reader: &LogReader,
    claim: &Head,
) -> Result<u64, EngineError> {
    if is_bug_planted("no_claim_check") || is_bug_planted("takeover_without_seal") {
        return Ok(0);
    }
    let (store, namespace) = (&engine.store, claim.manifest.namespace as NamespaceId);
    let check_head = async {
        let key = Manifest::get_object_key(namespace, claim.manifest.sequence);
        let read = read_head(store, namespace);
        let stored = read_if_changed(has_etag(store, &key, &claim.etag), read).await.transpose()?;
        let is_head = stored.is_none_or(|head| head.manifest == claim.manifest);
        is_head.then_some(()).ok_or(EngineError::Fenced)
    };
    Ok(try_join(check_head, read_last_stream_batch(engine, reader, &claim.manifest)).await?.1)
}

async fn read_last_stream_batch(
    engine: &Engine,
    reader: &LogReader,
    claim: &Manifest,
) -> Result<u64, EngineError> {
    let Some(attachment) = claim.get_open_attachment() else { return Ok(0) };
    let (store, stream) = (&engine.store, attachment.stream);
    let seal = reader.seal_stream(engine, stream).await?;
    let keys = [0, 1].map(|offset| stream.get_manifest_key(seal.manifest.sequence + offset));
    let matches =
        join(has_etag(store, &keys[0], &seal.etag), has_etag(store, &keys[1], &seal.other.etag));
    let read = read_pair_head::<StreamManifest>(store, stream);
    let stored = read_if_changed(matches.map(|matches| matches == (true, true)), read).await;
    let head = stored.transpose()?.unwrap_or(seal);
    let entries = (head.other.manifest.iter().chain([&head.manifest]))
        .filter_map(|manifest| manifest.find_entry(claim.namespace as NamespaceId))
        .filter(|entry| entry.attachment == attachment.number);
    Ok(entries.map(|entry| entry.last_batch).max().unwrap_or(0))
}

/// Returns `None` if `is_unchanged` yields true, or else the result of `read`, whichever comes first.
async fn read_if_changed<T>(
    is_unchanged: impl Future<Output = bool>,
    read: impl Future<Output = T>,
) -> Option<T> {
    tokio::pin!(is_unchanged);
    match timeout(HEDGE_DELAY, &mut is_unchanged).await {
        Ok(true) => None,
        Ok(false) => Some(read.await),
        Err(_) => tokio::select! {
            biased;
            true = is_unchanged => None,
            result = read => Some(result),
        },
    }
}

/// After an error it returns false, so that the caller reads the object.
async fn has_etag(store: &Store, key: &str, expected_etag: &str) -> bool {
    store.get_etag(key, Priority::Commit).await.is_ok_and(|etag| etag == expected_etag)
}
