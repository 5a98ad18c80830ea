//! Recovers the unflushed batches of a namespace during a takeover.

use std::sync::Arc;
use std::time::Duration;

use tierkv_format::{Manifest, NamespaceId, SegmentId, SegmentKind};
use tierkv_runtime::Env;
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tierkv_store::Store;
use tierkv_tree::{LogContent, SegmentAllocator, Tree};

use crate::engine::Engine;
use crate::error::EngineError;
use crate::following_logs::FollowingLogs;
use crate::log_replay::{LogReread, reread_source_logs};
use crate::manifest::{Head, read_head, swap_manifest};

/// A takeover waits this long for provisional runs to be rebuilt. The owner then keeps trying.
const REBUILD_TIMEOUT: Duration = Duration::from_millis(500);

/// Allocates the IDs of an epoch that has no garbage collector yet.
pub struct EpochAllocator {
    pub env: Env,
    pub epoch: u64,
}

impl SegmentAllocator for EpochAllocator {
    fn allocate(&self) -> SegmentId {
        SegmentId { epoch: self.epoch, random: self.env.next_u64() }
    }
}

/// Returns the logs that the activation after the published `claim` must adopt.
pub(crate) async fn find_adopted_logs(
    store: Store,
    claim: Arc<Manifest>,
) -> Result<FollowingLogs, EngineError> {
    // An owner publishes all its batches before its release.
    if claim.is_released || is_bug_planted("discard_following_logs") {
        return Ok(FollowingLogs::default());
    }
    let namespace = claim.namespace as NamespaceId;
    let error = match FollowingLogs::read(&store, &claim).await {
        Ok(FollowingLogs { later_owner_log: Some(id), .. }) => {
            EngineError::for_later_owner_log(namespace, id)
        }
        Err(error @ EngineError::UnreadableFollowingLog { .. }) => error,
        result => return result,
    };
    // A successor writes logs of its own, and deletes those of earlier owners.
    let is_head = read_head(&store, namespace).await?.manifest == claim;
    Err(if is_head { error } else { EngineError::Fenced })
}

/// Returns the version of `tree` in which each provisional run has all that its logs now yield.
pub async fn rebuild_provisional_runs(
    store: &Store,
    namespace: NamespaceId,
    allocator: Arc<EpochAllocator>,
    mut tree: Arc<Tree>,
) -> Result<Arc<Tree>, EngineError> {
    for run in tree.list_provisional_runs() {
        if let LogReread::Improved(logs) = reread_source_logs(store, namespace, &run).await? {
            tree =
                tree.apply(&tree.rebuild_provisional_run(allocator.clone(), &run, logs).await?)?;
        }
    }
    Ok(tree)
}

/// Ends the errors of logs that only the former owner could not read, and returns the resulting head.
pub(crate) async fn retry_inherited_logs(engine: &Engine, head: Head) -> Result<Head, EngineError> {
    if head.manifest.tree.runs.iter().all(|run| run.source_logs.is_empty()) {
        return Ok(head);
    }
    let mut proposal = Manifest::clone(&head.manifest);
    let namespace = proposal.namespace as NamespaceId;
    let tree = Tree::open(engine.tree_context.clone(), namespace, proposal.tree.clone());
    let allocator = Arc::new(EpochAllocator { env: engine.env.clone(), epoch: proposal.epoch });
    let rebuild = rebuild_provisional_runs(&engine.store, namespace, allocator, tree.clone());
    match tokio::time::timeout(REBUILD_TIMEOUT, rebuild).await {
        Ok(Ok(rebuilt)) if !Arc::ptr_eq(&rebuilt, &tree) => {
            proposal.tree = rebuilt.get_manifest();
            swap_manifest(engine, &head, proposal).await
        }
        _ => Ok(head),
    }
}

/// Moves `logs`, the content of the logs of `head`, into runs up to the last one that has unreadable
/// blocks. Returns the resulting head, and leaves the intact rest in `logs`.
pub(crate) async fn flush_unreadable_logs(
    engine: &Engine,
    head: Head,
    logs: &mut Vec<LogContent>,
) -> Result<Head, EngineError> {
    let Some(last_index) = logs.iter().rposition(|log| !log.damaged.is_empty()) else {
        return Ok(head);
    };
    record_probe("engine.damaged_log_replayed");
    let mut proposal = Manifest::clone(&head.manifest);
    let namespace = proposal.namespace as NamespaceId;
    // The activation has renamed the log that the claim embedded.
    let flushed: Vec<_> = (logs.drain(..=last_index).zip(proposal.logs.drain(..=last_index)))
        .map(|(log, mut entry)| {
            entry.digest = log.entry.digest;
            LogContent { entry, records: log.records, damaged: log.damaged }
        })
        .collect();
    let unreadable = flushed.iter().filter(|log| !log.damaged.is_empty());
    let objects: Vec<_> = unreadable
        .map(|log| log.entry.segment.id.get_object_key(namespace, SegmentKind::Log))
        .collect();

    let tree = Tree::open(engine.tree_context.clone(), namespace, proposal.tree.clone());
    let allocator = Arc::new(EpochAllocator { env: engine.env.clone(), epoch: proposal.epoch });
    proposal.tree = tree.apply(&tree.flush_logs(allocator, flushed).await?)?.get_manifest();
    let head = swap_manifest(engine, &head, proposal).await?;
    engine.counters.unreadable_logs.add(objects.len() as u64);
    for object in objects {
        tracing::error!(
            namespace,
            object,
            "a log segment is missing or corrupt; its keys return CORRUPT until it reads again"
        );
    }
    Ok(head)
}
