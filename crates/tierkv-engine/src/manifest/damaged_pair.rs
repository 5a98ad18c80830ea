//! What a writer can still learn about its swap when the head cannot be read (M6).

use futures::future::BoxFuture;
use tierkv_runtime::instrument::record_probe;
use tierkv_store::{Condition, Priority, Store};

use super::head::{Head, ManifestObject, read_manifest_object};
use super::paired::PairedManifest;
use crate::error::EngineError;

/// Returns whether the writer may continue although the object of its parent is lost, which a
/// former owner also finds after its successor's manifests are damaged. It is called after that read.
pub(crate) type LostParentCheck<'a> = dyn Fn() -> BoxFuture<'a, bool> + Sync + 'a;

/// The ETag of a missing object. No store returns it.
const MISSING_ETAG: &str = "";

impl<M> ManifestObject<M> {
    /// Returns the condition of a PUT that replaces only this object.
    pub(super) fn create_condition(&self) -> Condition {
        match self.etag.as_str() {
            MISSING_ETAG => Condition::IfAbsent,
            _ => Condition::IfMatch(self.etag.clone()),
        }
    }
}

/// Like [`read_manifest_object`], but returns a missing object as a void one.
async fn read_object_or_void<M: PairedManifest>(
    store: &Store,
    id: M::Id,
    index: u64,
) -> Result<ManifestObject<M>, EngineError> {
    match read_manifest_object(store, id, index).await {
        Err(EngineError::Missing { .. }) => {
            Ok(ManifestObject { manifest: None, etag: MISSING_ETAG.into() })
        }
        result => result,
    }
}

/// Returns the object that the successor of `parent` replaces, and the object of `parent` as it
/// was afterwards. An unchanged ETag stands for the manifest in RAM, so the result is then a snapshot.
pub(super) async fn read_damaged_pair<M: PairedManifest>(
    store: &Store,
    id: M::Id,
    parent: &Head<M>,
) -> Result<[ManifestObject<M>; 2], EngineError> {
    record_probe("engine.swap_reads_damaged_pair");
    let sequence = parent.manifest.get_sequence();
    let target = read_object_or_void(store, id, sequence + 1).await?;
    let parent_object =
        match store.get_etag(&M::get_object_key(id, sequence), Priority::Commit).await {
            Ok(etag) if etag == parent.etag => {
                ManifestObject { manifest: Some(parent.manifest.clone()), etag }
            }
            _ => read_object_or_void(store, id, sequence).await?,
        };
    Ok([target, parent_object])
}
