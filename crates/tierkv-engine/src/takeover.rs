//! Claiming and activating a namespace (T1, T3). The caller revokes the former owner in between (T2).

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join;
use tierkv_format::segment::LogMetadata;
use tierkv_format::{
    LogEntry, Manifest, NamedProcess, NamespaceId, Record, SegmentId, SegmentKind,
};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tierkv_runtime::{Placement, Task};
use tierkv_store::Priority;
use tierkv_tree::{LogContent, Tree};
use tokio::time::timeout;

use crate::engine::Engine;
use crate::error::EngineError;
use crate::following_logs::FollowingLogs;
use crate::log::LogSegment;
use crate::log_replay::read_logs;
use crate::maintenance::PeerPurger;
use crate::manifest::{Head, swap_manifest};
use crate::namespace::Namespace;
use crate::recovery::{find_adopted_logs, flush_unreadable_logs, retry_inherited_logs};
use crate::rows::RowState;

const STEP_TIMEOUT: Duration = Duration::from_secs(20);

/// A published claim: no earlier owner can publish any more, but one may still serve reads.
pub struct Claim {
    engine: Arc<Engine>,
    head: Head,
    replay: Task<Result<Vec<LogContent>, EngineError>>,
    adoption: Task<Result<FollowingLogs, EngineError>>,
}

pub struct Activation {
    pub owner: NamedProcess,
    pub witnesses: Vec<NamedProcess>,
    pub read_lease_ms: u64,
    /// The highest namespace clock that T2 revealed.
    pub clock_ms: u64,
    pub purger: Arc<dyn PeerPurger>,
}

impl Engine {
    /// Publishes a copy of `head` with the next epoch (T1). Fails with `Fenced` if `head` is superseded.
    pub async fn claim(self: &Arc<Self>, head: Head) -> Result<Claim, EngineError> {
        self.check_cluster_id(&head)?;
        let mut proposal = Manifest {
            epoch: head.manifest.epoch + 1,
            owner_epoch: Some(head.manifest.get_owner_epoch()),
            ..Manifest::clone(&head.manifest)
        };
        if is_bug_planted("embed_no_carry") {
            proposal.logs.iter_mut().for_each(|log| log.embedded_copy = None);
        }
        let head = run_step("the claim", swap_manifest(self, &head, proposal)).await?;
        if let Some(former) = self.get_namespace(head.manifest.namespace as NamespaceId)
            && former.get_epoch() < head.manifest.epoch
        {
            former.fence();
        }
        // Until now the former owner could delete these logs.
        let (store, manifest) = (self.store.clone(), head.manifest.clone());
        let adoption =
            self.env.spawn(Placement::Control, find_adopted_logs(store.clone(), manifest.clone()));
        let replay = self.env.spawn(Placement::Control, async move {
            read_logs(&store, manifest.namespace as NamespaceId, &manifest.logs, Priority::Commit)
                .await
        });
        Ok(Claim { engine: self.clone(), head, replay, adoption })
    }
}

impl Claim {
    /// Returns the claim's manifest, which has the new epoch and the former owner and witnesses.
    pub fn get_manifest(&self) -> &Manifest {
        &self.head.manifest
    }

    /// Publishes this process as the owner (T3), and starts the namespace's tasks.
    pub async fn activate(self, activation: Activation) -> Result<Arc<Namespace>, EngineError> {
        let Self { engine, head: claim, replay, adoption } = self;
        let id = claim.manifest.namespace as NamespaceId;
        let clock_ms = activation
            .clock_ms
            .max(claim.manifest.clock_ms)
            .max(engine.time_source.validate_time(engine.get_settings().max_clock_skew).now_ms);
        let mut proposal = Manifest {
            owner: Some(activation.owner),
            read_lease_ms: activation.read_lease_ms,
            is_released: false,
            owner_epoch: None,
            ledger: engine.get_activation_ledger(&claim.manifest, clock_ms),
            clock_ms,
            // Only a manifest from `init` has no clock, and its namespace has nothing to erase.
            erased_before_ms: if claim.manifest.clock_ms > 0 {
                claim.manifest.erased_before_ms
            } else {
                clock_ms
            },
            ..Manifest::clone(&claim.manifest)
        };
        proposal.set_witnesses(activation.witnesses);
        let upload_copies = async {
            let mut replaced_logs = Vec::new();
            for log in proposal.logs.iter_mut().filter(|log| log.embedded_copy.is_some()) {
                if !is_bug_planted("embed_no_rewrite") {
                    replaced_logs.push(log.segment.id);
                    upload_embedded_copy(&engine, id, claim.manifest.epoch, log).await?;
                }
                log.embedded_copy = None;
            }
            Ok(replaced_logs)
        };
        let (replaced_logs, adopted) =
            run_step("the adoption of logs", try_join(upload_copies, adoption)).await?;
        adopted.append_to(&mut proposal);
        let publish = async {
            if is_bug_planted("serve_before_activation") {
                return Ok(claim.clone());
            }
            swap_manifest(&engine, &claim, proposal).await
        };
        let (head, mut logs) = run_step("the activation", try_join(publish, replay)).await?;
        if !adopted.logs.is_empty() {
            record_probe("engine.following_log_adopted");
            engine.counters.adopted_logs.add(adopted.logs.len() as u64);
            tracing::info!(namespace = id, log_count = adopted.logs.len(), "adopted log segments");
        }
        logs.extend(adopted.logs);
        let head = run_step("rereading logs", retry_inherited_logs(&engine, head)).await?;
        let flush = flush_unreadable_logs(&engine, head, &mut logs);
        let head = run_step("the flush of unreadable logs", flush).await?;

        let tree = Tree::open(engine.tree_context.clone(), id, head.manifest.tree.clone());
        let rows = RowState::replay(&engine, &head.manifest, tree.clone(), logs).await?;
        let namespace = Arc::new(Namespace::new(engine.clone(), head.clone(), rows, tree.clone()));
        namespace.record_publication(&head.manifest, tree, Vec::new(), Vec::new(), &replaced_logs);
        let mut namespaces = engine.namespaces.lock();
        engine.tree_context.disk_cache.set_owned_epoch(id, Some(head.manifest.epoch));
        namespaces.insert(id, Arc::downgrade(&namespace));
        drop(namespaces);
        namespace.start_commits(head);
        namespace.start_maintenance(activation.purger);
        Ok(namespace)
    }
}

async fn run_step<T>(
    name: &'static str,
    step: impl Future<Output = Result<T, EngineError>>,
) -> Result<T, EngineError> {
    timeout(STEP_TIMEOUT, step).await.map_err(|_| EngineError::Timeout(name))?
}

/// Uploads an embedded batch under a new name, because its own upload may never finish (E3).
async fn upload_embedded_copy(
    engine: &Engine,
    namespace: NamespaceId,
    epoch: u64,
    log: &mut LogEntry,
) -> Result<(), EngineError> {
    record_probe("engine.embedded_copy_adopted");
    let read = read_logs(&engine.store, namespace, std::slice::from_ref(log), Priority::Commit);
    let LogContent { records, damaged, .. } = read.await?.remove(0);
    let copy = log.embedded_copy.as_deref().unwrap_or_default();
    // Release 0.1.0 wrote no metadata, so the batch may start with a FLUSHALL.
    let metadata = LogMetadata::from_segment(&log.segment, copy)
        .unwrap_or(LogMetadata { required_batch: log.batch, ..LogMetadata::default() });
    if !damaged.is_empty() {
        let cause = tierkv_format::FormatError::ChecksumMismatch("the embedded copy");
        return Err(EngineError::Unreadable {
            object: log.segment.id.get_object_key(namespace, SegmentKind::Log),
            cause,
        });
    }
    let batch = log.batch;
    let allocate_id = || SegmentId::for_log(epoch, batch, engine.env.next_u64());
    log.segment =
        LogSegment::encode(allocate_id(), records.iter().map(Record::view), metadata.into())
            .upload(engine, namespace, allocate_id)
            .await;
    Ok(())
}
