//! Both manifest objects of a namespace or stream, in any state of damage.

use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use tierkv_engine::{EngineError, PairedManifest, read_manifest_object};
use tierkv_format::id::get_manifest_key;
use tierkv_format::{FormatError, Manifest, NamespaceId};
use tierkv_store::{Condition, Priority};

use crate::Admin;
use crate::finding::Problem;

const MAX_WRITE_ATTEMPT_COUNT: usize = 10;

#[derive(Clone, PartialEq)]
pub(crate) enum ManifestState<M> {
    Intact(Arc<M>),
    /// A damaged upload (H1).
    Void,
    /// It may have held a published manifest.
    Lost(Problem),
}

#[derive(Clone, PartialEq)]
pub(crate) struct StoredManifest<M = Manifest> {
    pub state: ManifestState<M>,
    /// `None` if the object is missing.
    pub etag: Option<String>,
}

impl<M> StoredManifest<M> {
    pub fn get_intact(&self) -> Option<&Arc<M>> {
        match &self.state {
            ManifestState::Intact(manifest) => Some(manifest),
            _ => None,
        }
    }
}

/// Objects 0 and 1. They are not a snapshot while an owner runs.
#[derive(Clone, PartialEq)]
pub(crate) struct ManifestPair<M = Manifest>(pub [StoredManifest<M>; 2]);

impl<M: PairedManifest> ManifestPair<M> {
    /// Returns the intact manifests, newest first.
    pub fn list_intact(&self) -> Vec<&Arc<M>> {
        let mut manifests: Vec<_> = self.0.iter().filter_map(StoredManifest::get_intact).collect();
        manifests.sort_by_key(|manifest| std::cmp::Reverse(manifest.get_sequence()));
        manifests
    }

    pub fn get_newest(&self) -> Option<&Arc<M>> {
        self.list_intact().first().copied()
    }

    /// Returns the index of the other object if it is not the newest manifest's predecessor.
    pub fn find_overwritten(&self) -> Option<u64> {
        let sequence = self.get_newest()?.get_sequence();
        let other = self.0[(sequence as usize + 1) % 2].get_intact();
        other.is_none_or(|other| other.get_sequence() + 1 != sequence).then_some((sequence + 1) % 2)
    }

    /// Returns the index of a damaged upload beside an intact manifest.
    pub fn find_void(&self) -> Option<u64> {
        self.find_overwritten().filter(|index| self.0[*index as usize].state == ManifestState::Void)
    }

    pub fn list_lost_keys(&self, id: M::Id, problem: Problem) -> Vec<String> {
        let lost = self.list_lost().into_iter().filter(|(_, other)| *other == problem);
        lost.map(|(index, _)| M::get_object_key(id, index)).collect()
    }

    /// Returns the index and problem of each object that stops a node from reading the head.
    pub fn list_lost(&self) -> Vec<(u64, Problem)> {
        let find_problem = |(index, stored): (u64, &StoredManifest<M>)| match stored.state {
            ManifestState::Lost(problem) => Some((index, problem)),
            ManifestState::Void if self.get_newest().is_none() => Some((index, Problem::Corrupt)),
            _ => None,
        };
        (0..).zip(&self.0).filter_map(find_problem).collect()
    }
}

impl Admin {
    async fn read_stored_manifest<M: PairedManifest>(
        &self,
        id: M::Id,
        index: u64,
    ) -> Result<StoredManifest<M>> {
        let key = M::get_object_key(id, index);
        let (state, etag) = match read_manifest_object(&self.store, id, index).await {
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
        Ok(StoredManifest { state, etag })
    }

    pub(crate) async fn read_pair<M: PairedManifest>(&self, id: M::Id) -> Result<ManifestPair<M>> {
        let read = |index| self.read_stored_manifest(id, index);
        Ok(ManifestPair([read(0).await?, read(1).await?]))
    }

    pub(crate) async fn read_manifest_pair(&self, namespace: NamespaceId) -> Result<ManifestPair> {
        let pair = self.read_pair::<Manifest>(namespace).await?;
        for manifest in pair.list_intact() {
            let object = get_manifest_key(namespace, manifest.sequence);
            ensure!(
                manifest.cluster_id == self.cluster_record.cluster_id,
                EngineError::Foreign { object }
            );
        }
        Ok(pair)
    }

    /// Replaces both objects of `replaced` with `manifest`, so that its sequence number grows by
    /// `swap_count`, which is at most 2. The object that holds that number now is replaced last.
    pub(crate) async fn write_pair<M: PairedManifest>(
        &self,
        id: M::Id,
        mut manifest: M,
        swap_count: u64,
        replaced: &ManifestPair<M>,
    ) -> Result<()> {
        let head = manifest.get_sequence();
        let sequences = match swap_count {
            0 if head > 0 => [head - 1, head],
            0 | 1 => [head + 1, head],
            _ => [head + 1, head + 2],
        };
        for sequence in sequences {
            self.write_manifest(id, sequence, &mut manifest, &replaced.0[sequence as usize % 2])
                .await?;
        }
        Ok(())
    }

    /// Replaces `replaced`, and reads the object back until it holds one of this call's uploads.
    async fn write_manifest<M: PairedManifest>(
        &self,
        id: M::Id,
        sequence: u64,
        manifest: &mut M,
        replaced: &StoredManifest<M>,
    ) -> Result<()> {
        let key = M::get_object_key(id, sequence);
        let (mut etag, mut nonces) = (replaced.etag.clone(), Vec::new());
        for _ in 0..MAX_WRITE_ATTEMPT_COUNT {
            manifest.set_version(sequence, self.env.next_u64());
            nonces.push(manifest.get_nonce());
            let condition = etag.map_or(Condition::IfAbsent, Condition::IfMatch);
            self.store.put_once(&key, manifest.to_bytes(), condition).await;
            let stored = self.read_stored_manifest::<M>(id, sequence).await?;
            if stored.get_intact().is_some_and(|stored| nonces.contains(&stored.get_nonce())) {
                return Ok(());
            }
            ensure!(
                stored == *replaced || stored.state == ManifestState::Void,
                "another process changed {key}"
            );
            etag = stored.etag;
        }
        bail!(
            "{MAX_WRITE_ATTEMPT_COUNT} uploads of {key} failed; repeat the repair before starting a node"
        )
    }
}
