//! Reading the head (H1, H2).

use std::sync::Arc;

use bytes::Bytes;
use tierkv_format::envelope::Envelope;
use tierkv_format::id::get_manifest_key;
use tierkv_format::{FeatureSet, FormatError, Manifest, NamespaceId};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tierkv_store::{Download, Priority, Store};

use crate::error::EngineError;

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
    let is_intact = |bytes: &[u8]| {
        let is_intact = Envelope::is_intact(bytes);
        if !is_intact {
            record_probe("engine.damaged_manifest_download");
        }
        is_intact || is_bug_planted("no_etag_void_test")
    };
    let object = match store.get_uploaded_object(key, Priority::Commit, is_intact).await? {
        Download::NotFound => return Ok(None),
        Download::Intact(object) => object,
        Download::Invalid(_) => {
            return Err(create_error(FormatError::ChecksumMismatch("the envelope")));
        }
    };
    if !Envelope::is_intact(&object.bytes) {
        record_probe("engine.void_manifest");
        return Ok(Some(Enveloped { content: None, etag: object.etag }));
    }
    let content = Some(decode(&object.bytes).map_err(create_error)?);
    Ok(Some(Enveloped { content, etag: object.etag }))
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
