//! The node's role for each namespace, and the removal of segments.

use std::collections::BTreeSet;
use std::io;

use tierkv_format::{NamespaceId, SegmentId};

use super::segment::SegmentKey;
use super::storage::Storage;
use super::{Components, DiskCache};

impl DiskCache {
    /// Returns whether the removal of the segment's file has started.
    pub fn is_removed(&self, namespace: NamespaceId, id: SegmentId) -> bool {
        self.get_storage()
            .is_some_and(|storage| !storage.catalog.is_admitted(SegmentKey { namespace, id }))
    }

    /// Returns whether any data of `namespace` may be cached, including by an earlier process, or
    /// may be inserted by a read that has already started.
    pub async fn has_namespace(&self, namespace: NamespaceId) -> bool {
        let Some(Storage { catalog, device, .. }) = self.get_storage() else { return false };
        catalog.list_directory(device).await.is_err() || catalog.has_namespace(namespace)
    }

    /// Returns the cached segments of `namespace` whose removal nobody has requested.
    pub fn list_admitted_segments(&self, namespace: NamespaceId) -> Vec<SegmentId> {
        let list = |storage: &Storage| storage.catalog.list_admitted_segments(namespace);
        self.get_storage().map(list).unwrap_or_default()
    }

    /// Declares that this node owns `namespace` in `epoch`, or with `None` that it is a standby.
    pub fn set_owned_epoch(&self, namespace: NamespaceId, epoch: Option<u64>) {
        if let Some(storage) = self.get_storage() {
            storage.catalog.set_owned_epoch(namespace, epoch);
        }
    }

    /// Admits the segments of `ingest_id` like those of the owned epoch, until that epoch ends.
    pub fn admit_ingest(&self, namespace: NamespaceId, ingest_id: u64) {
        if let Some(storage) = self.get_storage() {
            storage.catalog.admit_ingest(namespace, ingest_id);
        }
    }

    /// Gives a namespace that this node is about to own the space of an owned one.
    pub fn set_incoming(&self, namespace: NamespaceId, is_incoming: bool) {
        if let Some(storage) = self.get_storage() {
            storage.catalog.set_incoming(namespace, is_incoming);
        }
    }

    /// Lets the new rows of a standby displace colder standby rows, instead of being refused. That costs
    /// rewrites, so it is for a standby that has room for most hot rows.
    pub fn set_mirrored(&self, namespace: NamespaceId, is_mirrored: bool) {
        if let Some(storage) = self.get_storage() {
            storage.catalog.set_mirrored(namespace, is_mirrored);
        }
    }

    /// Declares that the published tree no longer names `ids`. Their files count as free space, serve
    /// lookups for another moment, and are then deleted in the background.
    pub fn retire_segments(&self, namespace: NamespaceId, ids: &[SegmentId]) {
        if let Some(Components { remover, .. }) = &self.0 {
            ids.iter().for_each(|id| remover.retire_segment(SegmentKey { namespace, id: *id }));
        }
    }

    /// Like [`Self::remove_segments`], without waiting. It leaves in `ids` the segments whose files are
    /// not durably deleted yet.
    pub fn start_removal(&self, namespace: NamespaceId, ids: &mut Vec<SegmentId>) {
        let Some(Storage { catalog, .. }) = self.get_storage().filter(|_| !ids.is_empty()) else {
            return ids.clear();
        };
        catalog.refuse_segments(&create_keys(namespace, ids));
        ids.retain(|id| catalog.may_have_file(SegmentKey { namespace, id: *id }));
        self.retire_segments(namespace, ids);
    }

    /// Deletes the files of `ids` durably, and refuses later inserts for them.
    /// After an error some bytes may remain, and the call must be repeated.
    pub async fn remove_segments(
        &self,
        namespace: NamespaceId,
        ids: &[SegmentId],
    ) -> io::Result<()> {
        let Some(storage) = self.get_storage() else { return Ok(()) };
        storage.catalog.remove_segments(&storage.device, &create_keys(namespace, ids)).await
    }

    /// Like [`Self::remove_segments`], for all segments that are neither in `live` nor of the owned
    /// epoch. Their inserts are refused until the next call, or until this node becomes the owner.
    pub async fn retain_segments(
        &self,
        namespace: NamespaceId,
        live: &BTreeSet<SegmentId>,
    ) -> io::Result<()> {
        let Some(storage) = self.get_storage() else { return Ok(()) };
        storage.catalog.retain_segments(&storage.device, namespace, live).await
    }
}

fn create_keys(namespace: NamespaceId, ids: &[SegmentId]) -> Vec<SegmentKey> {
    ids.iter().map(|id| SegmentKey { namespace, id: *id }).collect()
}
