//! Reading the head (H1, H2).

use std::sync::Arc;

use bytes::Bytes;
use tierkv_format::envelope::Envelope;
use tierkv_format::{FeatureSet, FormatError, Manifest, NamespaceId};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tierkv_store::{Download, Priority, Store};

use super::paired::PairedManifest;
use crate::error::EngineError;

/// A busy owner can change an object between any two reads of it.
const MAX_HEAD_READ_COUNT: usize = 24;
/// The step of the timeout of [`read_pair_head`] if the writer of the pair is faster than the reader.
pub(crate) const CHANGING_PAIR_STEP: &str = "reading a stable manifest";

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
pub struct ManifestObject<M = Manifest> {
    /// `None` if the object is void: a damaged upload.
    pub manifest: Option<Arc<M>>,
    pub etag: String,
}

/// Reads the manifest object with index 0 or 1. A missing or corrupt object is an error.
pub async fn read_manifest_object<M: PairedManifest>(
    store: &Store,
    id: M::Id,
    index: u64,
) -> Result<ManifestObject<M>, EngineError> {
    let object = M::get_object_key(id, index);
    match read_enveloped(store, &object, M::from_bytes).await? {
        None => Err(EngineError::Missing { object }),
        Some(Enveloped { content: Some(manifest), .. })
            if manifest.get_id() != Some(id) || manifest.get_sequence() % 2 != index % 2 =>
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
pub struct Head<M = Manifest> {
    /// The intact manifest with the higher sequence number.
    pub manifest: Arc<M>,
    pub etag: String,
    /// The object that the next swap overwrites.
    pub other: ManifestObject<M>,
    /// This process has published `manifest`, and one of its requests named a void or missing object.
    pub(crate) has_replaced_void: bool,
}

impl Head {
    /// Returns the features that both objects require.
    pub fn get_common_features(&self) -> FeatureSet {
        let other = self.other.manifest.as_ref().map(|manifest| manifest.get_features());
        self.manifest.get_features().intersection(other.unwrap_or_default())
    }
}

impl<M: PairedManifest> Head<M> {
    pub(super) fn from_snapshot(
        first: &ManifestObject<M>,
        second: &ManifestObject<M>,
    ) -> Option<Self> {
        let get_sequence =
            |object: &ManifestObject<M>| object.manifest.as_deref().map(M::get_sequence);
        let (head, other) = if get_sequence(first) > get_sequence(second) {
            (first, second)
        } else {
            (second, first)
        };
        Some(Self {
            manifest: head.manifest.clone()?,
            etag: head.etag.clone(),
            other: other.clone(),
            has_replaced_void: false,
        })
    }
}

pub async fn read_head(store: &Store, namespace: NamespaceId) -> Result<Head, EngineError> {
    read_pair_head(store, namespace).await
}

/// Reads the two objects alternately until one returns the same intact manifest twice in a row (H2).
pub async fn read_pair_head<M: PairedManifest>(
    store: &Store,
    id: M::Id,
) -> Result<Head<M>, EngineError> {
    let mut previous = read_manifest_object::<M>(store, id, 0).await?;
    let mut between = read_manifest_object::<M>(store, id, 1).await?;
    if is_bug_planted("no_third_read")
        && let Some(head) = Head::from_snapshot(&previous, &between)
    {
        return Ok(head);
    }
    for index in 2..MAX_HEAD_READ_COUNT as u64 {
        let latest = read_manifest_object::<M>(store, id, index).await?;
        if latest.manifest.is_some()
            && latest.manifest == previous.manifest
            && let Some(head) = Head::from_snapshot(&latest, &between)
        {
            return Ok(head);
        }
        (previous, between) = (between, latest);
    }
    let is_changing = previous.manifest.is_some() && between.manifest.is_some();
    Err(EngineError::Timeout(if is_changing {
        CHANGING_PAIR_STEP
    } else {
        "reading an intact manifest"
    }))
}
