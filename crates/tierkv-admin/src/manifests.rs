//! Both manifest objects of a namespace, in any state of damage.

use std::sync::Arc;

use anyhow::{Result, ensure};
use tierkv_engine::{EngineError, read_manifest_object};
use tierkv_format::id::get_manifest_key;
use tierkv_format::{FormatError, Manifest, NamespaceId};
use tierkv_store::Priority;

use crate::Admin;
use crate::finding::Problem;

#[derive(Clone, PartialEq)]
pub(crate) enum ManifestState {
    Intact(Arc<Manifest>),
    /// A damaged upload (H1).
    Void,
    /// It may have held a published manifest.
    Lost(Problem),
}

#[derive(Clone, PartialEq)]
pub(crate) struct StoredManifest {
    pub state: ManifestState,
    /// `None` if the object is missing.
    pub etag: Option<String>,
}

impl StoredManifest {
    pub fn get_intact(&self) -> Option<&Arc<Manifest>> {
        match &self.state {
            ManifestState::Intact(manifest) => Some(manifest),
            _ => None,
        }
    }
}

/// Objects 0 and 1. They are not a snapshot while an owner runs.
#[derive(Clone, PartialEq)]
pub(crate) struct ManifestPair(pub [StoredManifest; 2]);

impl ManifestPair {
    /// Returns the intact manifests, newest first.
    pub fn list_intact(&self) -> Vec<&Arc<Manifest>> {
        let mut manifests: Vec<_> = self.0.iter().filter_map(StoredManifest::get_intact).collect();
        manifests.sort_by_key(|manifest| std::cmp::Reverse(manifest.sequence));
        manifests
    }

    pub fn get_newest(&self) -> Option<&Arc<Manifest>> {
        self.list_intact().first().copied()
    }

    /// Returns the index of the other object if it is not the newest manifest's predecessor.
    pub fn find_overwritten(&self) -> Option<u64> {
        let sequence = self.get_newest()?.sequence;
        let other = self.0[(sequence as usize + 1) % 2].get_intact();
        other.is_none_or(|other| other.sequence + 1 != sequence).then_some((sequence + 1) % 2)
    }

    /// Returns the index and problem of each object that stops a node from reading the head.
    pub fn list_lost(&self) -> Vec<(u64, Problem)> {
        let find_problem = |(index, stored): (u64, &StoredManifest)| match stored.state {
            ManifestState::Lost(problem) => Some((index, problem)),
            ManifestState::Void if self.get_newest().is_none() => Some((index, Problem::Corrupt)),
            _ => None,
        };
        (0..).zip(&self.0).filter_map(find_problem).collect()
    }
}

impl Admin {
    pub(crate) async fn read_stored_manifest(
        &self,
        namespace: NamespaceId,
        index: u64,
    ) -> Result<StoredManifest> {
        let key = get_manifest_key(namespace, index);
        let (state, etag) = match read_manifest_object(&self.store, namespace, index).await {
            Ok(object) => (
                object.manifest.map_or(ManifestState::Void, ManifestState::Intact),
                Some(object.etag),
            ),
            Err(EngineError::Missing { .. }) => (ManifestState::Lost(Problem::Missing), None),
            Err(EngineError::Unreadable { cause: FormatError::ChecksumMismatch(_), .. }) => {
                let etag = self.store.get_etag(&key, Priority::Commit).await?;
                (ManifestState::Lost(Problem::Corrupt), Some(etag))
            }
            Err(error) => return Err(error.into()),
        };
        let stored = StoredManifest { state, etag };
        let is_own =
            |manifest: &Arc<Manifest>| manifest.cluster_id == self.cluster_record.cluster_id;
        ensure!(stored.get_intact().is_none_or(is_own), EngineError::Foreign { object: key });
        Ok(stored)
    }

    pub(crate) async fn read_manifest_pair(&self, namespace: NamespaceId) -> Result<ManifestPair> {
        let read = |index| self.read_stored_manifest(namespace, index);
        Ok(ManifestPair([read(0).await?, read(1).await?]))
    }
}
