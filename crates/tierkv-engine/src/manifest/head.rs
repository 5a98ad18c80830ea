//! Reading the head (H1, H2).

use std::sync::Arc;

use bytes::Bytes;
use tierkv_format::envelope::Envelope;
use tierkv_format::id::get_manifest_key;
use tierkv_format::{FeatureSet, FormatError, Manifest, NamespaceId};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tierkv_store::{Priority, Store, StoreError};

use crate::error::EngineError;

const MAX_DOWNLOAD_COUNT: usize = 8;
/// The same damaged bytes this many times show that the stored object has rotted.
const ROTTEN_DOWNLOAD_COUNT: usize = 3;
/// A busy owner can change an object between any two reads of it.
const MAX_HEAD_READ_COUNT: usize = 24;

/// An enveloped object that is intact or void (H1).
#[derive(Clone)]
pub(crate) struct Enveloped<T> {
    /// `None` if the object is void: a damaged upload.
    pub content: Option<T>,
    pub etag: String,
}

/// Reads an enveloped object, and returns `None` if it does not exist.
pub(crate) async fn read_enveloped<T>(
    store: &Store,
    key: &str,
    decode: fn(&Bytes) -> Result<T, FormatError>,
) -> Result<Option<Enveloped<T>>, EngineError> {
    let create_error = |cause| EngineError::Unreadable { object: key.to_owned(), cause };
    let mut damaged_downloads = Vec::new();
    let mut was_intact = false;
    for _ in 0..MAX_DOWNLOAD_COUNT {
        let object = match store.get_object(key, Priority::Commit).await {
            Err(StoreError::NotFound { .. }) => return Ok(None),
            result => result?,
        };
        if Envelope::is_intact(&object.bytes) {
            // A damaged download can undo the damage of an upload. The ETag rules that out, or else
            // a second download.
            if !object.is_etag_md5() && !std::mem::replace(&mut was_intact, true) {
                continue;
            }
            let content = Some(decode(&object.bytes).map_err(create_error)?);
            return Ok(Some(Enveloped { content, etag: object.etag }));
        }
        if object.is_etag_md5() || is_bug_planted("no_etag_void_test") {
            record_probe("engine.void_manifest");
            return Ok(Some(Enveloped { content: None, etag: object.etag }));
        }
        record_probe("engine.damaged_manifest_download");
        let repeat_count = damaged_downloads.iter().filter(|bytes| **bytes == object.bytes).count();
        if repeat_count + 1 == ROTTEN_DOWNLOAD_COUNT {
            return Err(create_error(FormatError::ChecksumMismatch("the envelope")));
        }
        damaged_downloads.push(object.bytes);
    }
    let cause = format!("{MAX_DOWNLOAD_COUNT} downloads in a row were damaged");
    Err(StoreError::Unavailable { key: key.to_owned(), cause }.into())
}

/// One of the two manifest objects.
#[derive(Clone)]
pub struct ManifestObject {
    /// `None` if the object is void: a damaged upload.
    pub manifest: Option<Arc<Manifest>>,
    pub etag: String,
}

/// Reads the manifest object with index 0 or 1. A missing or corrupt object is an error.
pub async fn read_manifest_object(
    store: &Store,
    namespace: NamespaceId,
    index: u64,
) -> Result<ManifestObject, EngineError> {
    let object = get_manifest_key(namespace, index);
    match read_enveloped(store, &object, Manifest::from_bytes).await? {
        None => Err(EngineError::Missing { object }),
        Some(Enveloped { content: Some(manifest), .. })
            if manifest.namespace != u32::from(namespace) || manifest.sequence % 2 != index % 2 =>
        {
            Err(EngineError::Foreign { object })
        }
        Some(Enveloped { content, etag }) => {
            Ok(ManifestObject { manifest: content.map(Arc::new), etag })
        }
    }
}

/// A snapshot of both manifest objects.
#[derive(Clone)]
pub struct Head {
    /// The intact manifest with the higher sequence number.
    pub manifest: Arc<Manifest>,
    pub etag: String,
    /// The object that the next swap overwrites.
    pub other: ManifestObject,
}

impl Head {
    /// Returns the features that both objects require.
    pub fn get_common_features(&self) -> FeatureSet {
        let other = self.other.manifest.as_ref().map(|manifest| manifest.get_features());
        self.manifest.get_features().intersection(other.unwrap_or_default())
    }

    fn from_snapshot(first: &ManifestObject, second: &ManifestObject) -> Option<Self> {
        let get_sequence =
            |object: &ManifestObject| object.manifest.as_ref().map(|manifest| manifest.sequence);
        let (head, other) = if get_sequence(first) > get_sequence(second) {
            (first, second)
        } else {
            (second, first)
        };
        Some(Self {
            manifest: head.manifest.clone()?,
            etag: head.etag.clone(),
            other: other.clone(),
        })
    }
}

/// Reads the two objects alternately until one returns the same intact manifest twice in a row (H2).
pub async fn read_head(store: &Store, namespace: NamespaceId) -> Result<Head, EngineError> {
    let mut previous = read_manifest_object(store, namespace, 0).await?;
    let mut between = read_manifest_object(store, namespace, 1).await?;
    if is_bug_planted("no_third_read")
        && let Some(head) = Head::from_snapshot(&previous, &between)
    {
        return Ok(head);
    }
    for index in 2..MAX_HEAD_READ_COUNT as u64 {
        let latest = read_manifest_object(store, namespace, index).await?;
        if latest.manifest.is_some()
            && latest.manifest == previous.manifest
            && let Some(head) = Head::from_snapshot(&latest, &between)
        {
            return Ok(head);
        }
        (previous, between) = (between, latest);
    }
    Err(EngineError::Timeout("reading a stable manifest"))
}
