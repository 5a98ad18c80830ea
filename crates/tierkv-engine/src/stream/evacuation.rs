//! Copying the batches of a namespace without an owner out of their streams, so that it does not
//! block the erasure of the other namespaces.

use std::sync::Arc;

use tierkv_format::{Manifest, NamespaceId};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};

use crate::download_window::download_all;
use crate::engine::Engine;
use crate::error::EngineError;
use crate::manifest::{Head, swap_manifest};
use crate::recovery::{end_claimed_attachment, upload_embedded_copies};

impl Engine {
    /// Claims the namespace of `head`, and makes it name its own copies of its batches in streams.
    /// It activates no owner. Returns false, and claims nothing, if one of them is unreadable.
    pub(super) async fn evacuate_stream(self: &Arc<Self>, head: Head) -> Result<bool, EngineError> {
        if is_bug_planted("no_stream_evacuation")
            || self.may_be_rolled_back(&head.manifest).await?
            || self.embed_stream_batches(&head).await?.is_none()
        {
            return Ok(false);
        }
        let claim = self.publish_claim(&head).await?;
        let Some(mut proposal) = self.embed_stream_batches(&claim).await? else { return Ok(false) };
        upload_embedded_copies(self, &claim.manifest, &mut proposal.logs).await?;
        let head = swap_manifest(self, &claim, proposal.clone()).await?;
        swap_manifest(self, &head, proposal).await?;
        record_probe("engine.stream_evacuated");
        tracing::info!(
            namespace = head.manifest.namespace,
            "copied batches out of a commit stream"
        );
        Ok(true)
    }

    /// Returns the highest commit sequence of `namespace` that the rollback guard knows.
    pub(super) async fn fetch_known_sequence(&self, namespace: NamespaceId) -> u64 {
        let guard = self.rollback_guard.lock().clone();
        let Some(guard) = guard.filter(|_| !is_bug_planted("evacuate_restored_head")) else {
            return 0;
        };
        let Some(guard) = guard.upgrade() else { return u64::MAX };
        guard.fetch_known_sequence(namespace).await
    }

    /// Swaps on a restored manifest would raise its sequence until the rollback guard accepts it.
    async fn may_be_rolled_back(&self, manifest: &Manifest) -> Result<bool, EngineError> {
        let known_sequence = self.fetch_known_sequence(manifest.namespace as NamespaceId).await;
        Ok(self.read_commit_sequence(manifest, known_sequence).await? < known_sequence)
    }

    /// Returns the manifest of `head` with an embedded copy of each of its batches in a stream.
    async fn embed_stream_batches(&self, head: &Head) -> Result<Option<Manifest>, EngineError> {
        let (reader, namespace) = (self.get_log_reader(), head.manifest.namespace as NamespaceId);
        let mut manifest = end_claimed_attachment(self, &reader, &head.manifest).await?;
        let download = |index: usize| reader.read_segment(namespace, &manifest.logs[index]);
        let segments = download_all(&self.store, manifest.logs.len(), download).await?;
        for (log, segment) in manifest.logs.iter_mut().zip(segments) {
            if log.segment.id.get_stream().is_some() {
                if !segment.info.is_intact(&segment.bytes) {
                    return Ok(None);
                }
                (log.segment, log.embedded_copy) = (segment.info, Some(segment.bytes));
            }
        }
        Ok(Some(manifest))
    }
}
