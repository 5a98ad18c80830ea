//! Creating, listing and deleting the snapshots of all namespaces.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::Serialize;
use tierkv_engine::{
    ClusterSettings, IngestError, MAX_MANUAL_SNAPSHOT_COUNT, read_head, retry_read,
};
use tierkv_format::{Barrier, Manifest, NamespaceId};
use tokio::time::timeout;

use crate::Admin;
use crate::owners::{CONCURRENT_STEP_COUNT, Owners, run_phase};

const CONCURRENT_READ_COUNT: usize = 128;
/// The creation of a snapshot fails if it ends this long after the time in its ID.
const CREATION_TIMEOUT_MS: u64 = 600_000;
/// From this age on, an incomplete snapshot has no creator that can succeed, also with clock skew.
const ABANDONED_AGE_MS: u64 = CREATION_TIMEOUT_MS + 60_000;
const CLEANUP_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct SnapshotInfo {
    #[serde(skip)]
    pub id: u64,
    pub is_scheduled: bool,
    /// The namespaces that lack it. It is usable only if this is 0.
    pub missing_namespace_count: u16,
    /// It has no write after this time.
    pub end_ms: u64,
    /// When the first namespace removes it.
    pub expiry_ms: u64,
    /// The stored size of the runs that were written since.
    pub changed_bytes: u64,
}

pub(crate) fn sum_changed_bytes(manifest: &Manifest, barrier: &Barrier) -> u64 {
    let runs =
        manifest.tree.runs.iter().filter(|run| !barrier.includes_run(run.id, run.last_batch));
    runs.flat_map(|run| &run.parts).map(|part| part.byte_count).sum()
}

impl Admin {
    pub(crate) async fn read_heads(&self) -> Result<BTreeMap<NamespaceId, Arc<Manifest>>> {
        let read = |namespace| async move {
            Ok(retry_read(|| read_head(&self.store, namespace)).await?.manifest)
        };
        run_phase(self.cluster_record.namespace_count, CONCURRENT_READ_COUNT, drop, read).await
    }

    /// Returns the snapshots in the order of their IDs.
    pub async fn list_snapshots(&self) -> Result<Vec<SnapshotInfo>> {
        let settings = ClusterSettings::default().apply_stored(&self.cluster_record.settings);
        let mut snapshots = BTreeMap::new();
        for manifest in self.read_heads().await?.values() {
            for barrier in &manifest.tree.barriers {
                let info = snapshots.entry(barrier.id).or_insert(SnapshotInfo {
                    id: barrier.id,
                    is_scheduled: barrier.is_scheduled,
                    missing_namespace_count: self.cluster_record.namespace_count,
                    expiry_ms: barrier.expiry_ms,
                    ..SnapshotInfo::default()
                });
                info.missing_namespace_count -= 1;
                info.end_ms = info.end_ms.max(barrier.end_ms);
                info.expiry_ms = info.expiry_ms.min(settings.get_max_snapshot_expiry_ms(barrier));
                info.changed_bytes += sum_changed_bytes(manifest, barrier);
            }
        }
        Ok(snapshots.into_values().collect())
    }

    /// Takes a snapshot with every write that was acknowledged before the call, and returns its ID.
    pub async fn create_snapshot(&self, owners: &dyn Owners) -> Result<u64> {
        let read_time_ms =
            || retry_read(|| async { Ok(self.store.read_validated_time_ms().await?) });
        // This precedes the listing, so a snapshot that counts as abandoned was incomplete at that age.
        let start_ms = read_time_ms().await?;
        let mut manual = self.list_snapshots().await?;
        manual.retain(|snapshot| !snapshot.is_scheduled);
        if manual.len() >= MAX_MANUAL_SNAPSHOT_COUNT {
            // Interrupted commands leave these, and nothing can use them.
            let is_abandoned = |each: &mut SnapshotInfo| {
                each.missing_namespace_count > 0
                    && start_ms.saturating_sub(each.id) > ABANDONED_AGE_MS
            };
            for snapshot in Vec::from_iter(manual.extract_if(.., is_abandoned)) {
                self.delete_snapshot(owners, snapshot.id).await?;
            }
        }
        ensure!(manual.len() < MAX_MANUAL_SNAPSHOT_COUNT, IngestError::SnapshotLimit);
        let now_ms = read_time_ms().await?;
        // The ID of a scheduled snapshot is a whole second.
        let is_free =
            |id: &u64| !id.is_multiple_of(1000) && manual.iter().all(|each| each.id != *id);
        let id = (now_ms..).find(is_free).expect("few IDs are in use");
        let create = async {
            self.send_to_all(owners, "Flushing", "SNAPSHOT", &[id]).await?;
            ensure!(
                read_time_ms().await? <= id + CREATION_TIMEOUT_MS,
                "the snapshot took over {} s, so another command may have deleted it",
                CREATION_TIMEOUT_MS / 1000
            );
            Ok(id)
        };
        let result = create.await;
        if result.is_err() {
            // What remains is deleted once it counts as abandoned.
            let _ = timeout(CLEANUP_TIMEOUT, self.delete_snapshot(owners, id)).await;
        }
        result
    }

    pub async fn delete_snapshot(&self, owners: &dyn Owners, id: u64) -> Result<()> {
        self.send_to_all(owners, "Deleting", "DELETESNAPSHOT", &[id]).await
    }

    pub(crate) async fn send_to_all(
        &self,
        owners: &dyn Owners,
        phase: &'static str,
        step: &'static str,
        numbers: &[u64],
    ) -> Result<()> {
        let send = |namespace| owners.send_step(step, namespace, numbers.into());
        let report = |count| owners.report_progress(phase, count);
        run_phase(self.cluster_record.namespace_count, CONCURRENT_STEP_COUNT, report, send)
            .await
            .map(drop)
    }
}
