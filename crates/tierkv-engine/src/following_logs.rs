//! The log segments that follow a manifest: uploaded by its owner, for batches after its last one.
//!
//! A crash before a swap leaves the same objects as an acknowledged swap whose manifest was later
//! overwritten from outside. So these logs are adopted, not discarded. That is right in both cases,
//! because a write may apply once its upload has begun. See `journal/following-logs.md`.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use tierkv_format::id::get_log_prefix;
use tierkv_format::segment::{LogMetadata, PositionDigest};
use tierkv_format::{
    LogEntry, Manifest, NamespaceId, Record, SegmentId, SegmentInfo, SegmentKind, StreamManifest,
    decode_segment,
};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tierkv_store::{Download, ListedName, Priority, Store};
use tierkv_tree::LogContent;
use tokio::time::{Instant, sleep};

use crate::error::EngineError;
use crate::log_reader::LogReader;
use crate::manifest::{read_head, read_pair_head};

/// An owner has at most this many unpublished uploads.
const DOWNLOAD_CONCURRENCY: usize = 16;
const MAX_HEAD_READ_COUNT: usize = 8;
/// A takeover that has published nothing for this long counts as ended. The next one lists the logs again.
const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(10);
const TAKEOVER_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Returns the batch of the log segment `id` if it follows `manifest`.
fn find_following_batch(id: SegmentId, manifest: &Manifest) -> Option<u64> {
    // The ID holds the low 32 bits of the batch number.
    let distance = ((id.random >> 32) as u32).wrapping_sub(manifest.last_batch as u32) as i32;
    // The activation of a later owner proves that a log which it does not name was never published.
    let is_superseded =
        id.epoch < manifest.get_owner_epoch() && !is_bug_planted("adopt_superseded_logs");
    (distance > 0 && !is_superseded).then(|| manifest.last_batch + distance as u64)
}

/// Selects the batch and the ID of the log segment `name` if it follows `manifest`, from its owner or
/// from a later one.
pub fn parse_following_log_name(name: &str, manifest: &Manifest) -> ListedName<(u64, SegmentId)> {
    let Some(id) = SegmentId::parse_object_key(name).filter(|_| !name.contains('/')) else {
        return ListedName::Malformed;
    };
    if let Some(batch) = find_following_batch(id, manifest) {
        return ListedName::Selected((batch, id));
    }
    // The names of one epoch are adjacent, and in the order of their batch numbers.
    let last_batch =
        if id.epoch < manifest.get_owner_epoch() { u64::MAX } else { manifest.last_batch };
    ListedName::IgnoredThrough(SegmentId::for_log(id.epoch, last_batch, u64::MAX).to_string())
}

async fn list_following_logs(
    store: &Store,
    manifest: &Manifest,
) -> Result<BTreeSet<(u64, SegmentId)>, EngineError> {
    let parse_name = |name: &str| parse_following_log_name(name, manifest);
    let prefix = get_log_prefix(manifest.namespace as NamespaceId);
    Ok(store.list_confirmed(&prefix, Priority::Commit, parse_name).await?)
}

/// Fails if a later owner than that of `manifest` has uploaded a log segment that follows it.
async fn check_later_owner_logs(store: &Store, manifest: &Manifest) -> Result<(), EngineError> {
    let mut ids = list_following_logs(store, manifest).await?.into_iter().map(|(_, id)| id);
    match ids.find(|id| id.epoch > manifest.get_owner_epoch()) {
        Some(id) => Err(EngineError::for_later_owner_log(manifest.namespace as NamespaceId, id)),
        None => Ok(()),
    }
}

/// The consecutive batches that continue a manifest.
#[derive(Default)]
pub struct FollowingLogs {
    /// Oldest first, and all intact.
    pub logs: Vec<LogContent>,
    /// A log of a later owner than the manifest's. If the manifest is still the head, the bucket
    /// has lost that owner's activation.
    pub later_owner_log: Option<SegmentId>,
    clock_ms: u64,
}

impl FollowingLogs {
    /// Fails if the next batch has a log that is neither readable nor a damaged upload.
    pub async fn read(store: &Store, manifest: &Manifest) -> Result<Self, EngineError> {
        let namespace = manifest.namespace as NamespaceId;
        let (later_logs, candidates): (Vec<_>, Vec<_>) = (list_following_logs(store, manifest)
            .await?)
            .into_iter()
            .partition(|(_, id)| id.epoch > manifest.get_owner_epoch());
        let later_owner_log = later_logs.first().map(|(_, id)| *id);
        let mut following = Self { later_owner_log, ..Self::default() };
        // An owner acknowledges no log of its own while either manifest has an open attachment.
        if manifest.get_open_attachment().is_some() {
            return Ok(following);
        }
        let batches = candidates.chunk_by(|left, right| left.0 == right.0);
        let reads: Vec<_> = batches.map(|uploads| read_batch(store, namespace, uploads)).collect();
        let mut reads = stream::iter(reads).buffered(DOWNLOAD_CONCURRENCY);
        let mut last_batch = manifest.last_batch;
        while let Some((log, metadata)) = reads.next().await.transpose()?.flatten()
            && (metadata.required_batch <= last_batch || is_bug_planted("adopt_past_gap"))
        {
            last_batch = log.entry.batch;
            following.clock_ms = following.clock_ms.max(metadata.clock_ms);
            following.logs.push(log);
        }
        Ok(following)
    }

    /// Makes `manifest` name the logs, as their owner's next swap would have.
    pub fn append_to(&self, manifest: &mut Manifest) {
        manifest.clock_ms = manifest.clock_ms.max(self.clock_ms);
        for log in &self.logs {
            manifest.last_batch = log.entry.batch;
            manifest.logs.push(log.entry.clone());
        }
    }
}

/// Returns any adoptable one of the `uploads` of one batch. They all hold the same records.
async fn read_batch(
    store: &Store,
    namespace: NamespaceId,
    uploads: &[(u64, SegmentId)],
) -> Result<Option<(LogContent, LogMetadata)>, EngineError> {
    let mut result = Ok(None);
    for (batch, id) in uploads {
        match read_upload(store, namespace, *batch, *id).await {
            Ok(Some(log)) => return Ok(Some(log)),
            Ok(None) => {}
            Err(error) => result = Err(error),
        }
    }
    result
}

/// Returns `None` for a damaged upload, which no acknowledged write depends on, and for a log of
/// release 0.1.0, which does not say whether its batch starts with a FLUSHALL.
async fn read_upload(
    store: &Store,
    namespace: NamespaceId,
    batch: u64,
    id: SegmentId,
) -> Result<Option<(LogContent, LogMetadata)>, EngineError> {
    let key = id.get_object_key(namespace, SegmentKind::Log);
    let is_intact = |bytes: &[u8]| SegmentInfo::from_intact_object(id, bytes).is_some();
    let download = store.get_uploaded_log(&key, Priority::Commit, is_intact).await?;
    let Download::Intact(object) = download else {
        return Err(EngineError::UnreadableFollowingLog { object: key });
    };
    let Some(segment) = SegmentInfo::from_intact_object(id, &object.bytes) else {
        record_probe("engine.damaged_upload_follows_head");
        return Ok(None);
    };
    let Some(metadata) = LogMetadata::from_segment(&segment, &object.bytes) else {
        return Ok(None);
    };
    let decoded = decode_segment(&segment, object.bytes)
        .map_err(|cause| EngineError::Unreadable { object: key.clone(), cause })?;
    if !decoded.damaged.is_empty() {
        return Err(EngineError::UnreadableFollowingLog { object: key });
    }
    let digest = Some(PositionDigest::new(decoded.records.iter().map(Record::get_position)));
    let entry = LogEntry { batch, segment, digest, ..LogEntry::default() };
    Ok(Some((LogContent { entry, records: decoded.records, damaged: Vec::new() }, metadata)))
}

/// Returns the manifest that replaces `head` within [`TAKEOVER_TIMEOUT`]. A takeover that has already
/// listed the logs does not adopt one that is stored afterwards, and only its activation shows that.
async fn wait_for_takeover(
    store: &Store,
    head: &Manifest,
) -> Result<Option<Arc<Manifest>>, EngineError> {
    let deadline = Instant::now() + TAKEOVER_TIMEOUT;
    loop {
        let latest = read_head(store, head.namespace as NamespaceId).await?.manifest;
        if *latest != *head {
            return Ok(Some(latest));
        } else if Instant::now() >= deadline {
            return Ok(None);
        }
        sleep(TAKEOVER_POLL_INTERVAL).await;
    }
}

/// Returns the head, extended by the logs that its next owner must adopt.
pub async fn read_head_with_following_logs(
    reader: &LogReader,
    namespace: NamespaceId,
) -> Result<Manifest, EngineError> {
    let store = reader.get_store();
    let mut head = read_head(store, namespace).await?.manifest;
    for _ in 0..MAX_HEAD_READ_COUNT {
        if let Some(attachment) = head.get_open_attachment() {
            let stream = read_pair_head::<StreamManifest>(store, attachment.stream).await?;
            let read_tail = async {
                check_later_owner_logs(store, &head).await?;
                reader.read_live_tail(&head, &stream.manifest).await?.check_completeness()
            };
            let error = match read_tail.await {
                Ok(tail) => {
                    // A takeover seals the stream before it lists the logs.
                    if !tail.following_logs.is_empty()
                        && (read_pair_head::<StreamManifest>(store, attachment.stream).await?)
                            .manifest
                            .is_sealed
                        && let Some(latest) = wait_for_takeover(store, &head).await?
                    {
                        head = latest;
                        continue;
                    }
                    let mut manifest = Manifest::clone(&head);
                    tail.append_to(&mut manifest);
                    return Ok(manifest);
                }
                Err(error) => error,
            };
            // A flush or a takeover since the head was read causes the same errors as a rollback.
            let latest = read_head(store, namespace).await?.manifest;
            if std::mem::replace(&mut head, latest) == head {
                return Err(error);
            }
            continue;
        }
        let following = FollowingLogs::read(store, &head).await;
        let latest = read_head(store, namespace).await?.manifest;
        if latest == head {
            let (following, mut manifest) = (following?, Manifest::clone(&head));
            if let Some(id) = following.later_owner_log {
                return Err(EngineError::for_later_owner_log(namespace, id));
            }
            if !following.logs.is_empty()
                && head.owner_epoch.is_some()
                && let Some(latest) = wait_for_takeover(store, &head).await?
            {
                head = latest;
                continue;
            }
            following.append_to(&mut manifest);
            return Ok(manifest);
        }
        // A running owner has just published every batch that was acknowledged before this call.
        if latest.owner_epoch.is_none() && latest.get_open_attachment().is_none() {
            return Ok(Manifest::clone(&latest));
        }
        head = latest;
    }
    Err(EngineError::Timeout("reading a manifest that is not a claim"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batch_comparison_survives_wraparound() {
        let manifest = Manifest { epoch: 2, last_batch: u32::MAX.into(), ..Manifest::default() };
        let find_batch =
            |epoch, batch| find_following_batch(SegmentId::for_log(epoch, batch, 7), &manifest);
        let next_batch = manifest.last_batch + 1;
        assert_eq!(find_batch(2, next_batch), Some(next_batch));
        assert_eq!((find_batch(2, manifest.last_batch), find_batch(1, next_batch)), (None, None));
    }
}
