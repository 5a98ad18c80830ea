//! Recovers the unflushed batches of a namespace during a takeover.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tierkv_format::ledger::LedgerKey;
use tierkv_format::{LogEntry, Manifest, NamespaceId, SegmentId, SegmentKind};
use tierkv_runtime::Env;
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tierkv_store::Store;
use tierkv_tree::{LogContent, SegmentAllocator, Tree};
use tokio::time::timeout;

use crate::engine::Engine;
use crate::error::EngineError;
use crate::following_logs::FollowingLogs;
use crate::ledger::{add_log_expiry_entries, set_published_entry_times};
use crate::log::LogSegment;
use crate::log_reader::LogReader;
use crate::log_replay::{LogReread, reread_source_logs};
use crate::manifest::{Head, read_head, read_pair_head, swap_manifest};

/// A takeover waits this long for provisional runs to be rebuilt. The owner then keeps trying.
const REBUILD_TIMEOUT: Duration = Duration::from_millis(500);
const SEAL_TIMEOUT: Duration = Duration::from_secs(20);
const UPLOAD_CONCURRENCY: usize = 32;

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
    Err(attribute_error(&store, &claim, error).await)
}

/// Returns `error` if `claim` is still the head, and otherwise `Fenced`.
async fn attribute_error(store: &Store, claim: &Manifest, error: EngineError) -> EngineError {
    match read_head(store, claim.namespace as NamespaceId).await {
        Ok(head) if *head.manifest == *claim => error,
        Ok(_) => EngineError::Fenced,
        Err(error) => error,
    }
}

/// Seals the stream of the open attachment of `claim`, if there is one. Returns `claim` with that
/// attachment ended, and with an entry for each of its batches.
pub(crate) async fn end_claimed_attachment(
    engine: &Engine,
    reader: &LogReader,
    claim: &Manifest,
) -> Result<Manifest, EngineError> {
    let mut manifest = claim.clone();
    let Some(attachment) = claim.get_open_attachment() else { return Ok(manifest) };
    let read_tail = async {
        let stream = match is_bug_planted("takeover_without_seal") {
            true => read_pair_head(&engine.store, attachment.stream).await?.manifest,
            false => {
                timeout(SEAL_TIMEOUT, reader.seal_stream(engine, attachment.stream))
                    .await
                    .map_err(|_| EngineError::Timeout("sealing the commit stream"))??
                    .manifest
            }
        };
        reader.read_stream_tail(claim, &stream).await?.check_completeness()
    };
    let tail = match read_tail.await {
        Ok(tail) => tail,
        // A successor flushes the batches, after which their logs are deleted.
        Err(
            error
            @ (EngineError::StreamIsAhead { .. } | EngineError::UnreadableFollowingLog { .. }),
        ) => {
            return Err(attribute_error(&engine.store, claim, error).await);
        }
        Err(error) => return Err(error),
    };
    if !tail.following_logs.is_empty() {
        record_probe("engine.following_stream_log_adopted");
        engine.counters.adopted_logs_total.inc_by(tail.following_logs.len() as u64);
    }
    record_probe("engine.stream_tail_read");
    tail.append_to(&mut manifest);
    Ok(manifest)
}

/// Uploads each embedded batch of `logs` under a new name, because its own upload may never finish
/// (E3). Returns the IDs that they had.
pub(crate) async fn upload_embedded_copies(
    engine: &Engine,
    claim: &Manifest,
    logs: &mut [LogEntry],
) -> Result<Vec<SegmentId>, EngineError> {
    let mut uploads = Vec::new();
    for log in logs {
        if let Some(bytes) =
            log.embedded_copy.take().filter(|_| !is_bug_planted("embed_no_rewrite"))
        {
            let copy = LogSegment { info: log.segment.clone(), bytes };
            uploads.push(upload_copy(engine, claim, log, copy));
        }
    }
    stream::iter(uploads).buffered(UPLOAD_CONCURRENCY).try_collect().await
}

async fn upload_copy(
    engine: &Engine,
    claim: &Manifest,
    log: &mut LogEntry,
    copy: LogSegment,
) -> Result<SegmentId, EngineError> {
    record_probe("engine.embedded_copy_adopted");
    let (namespace, batch) = (claim.namespace as NamespaceId, log.batch);
    // If this process crashes, a log of its epoch that follows the claim would suggest a lost activation.
    let epoch = if batch > claim.last_batch { claim.get_owner_epoch() } else { claim.epoch };
    let allocate_id = || SegmentId::for_log(epoch, batch, engine.env.next_u64());
    let mut segment = copy.copy_with_id(allocate_id()).await.map_err(|cause| {
        let object = copy.info.id.get_object_key(namespace, SegmentKind::Log);
        EngineError::Unreadable { object, cause }
    })?;
    segment.upload(engine, &engine.store, namespace, allocate_id).await;
    (log.segment, log.location) = (segment.info, None);
    Ok(copy.info.id)
}

/// Returns the version of `tree` in which each provisional run has all that its logs now yield.
/// `manifest` has the commit times of those logs.
pub async fn rebuild_provisional_runs(
    store: &Store,
    manifest: &Manifest,
    ledger_key: &LedgerKey,
    allocator: Arc<EpochAllocator>,
    mut tree: Arc<Tree>,
) -> Result<Arc<Tree>, EngineError> {
    for run in tree.list_provisional_runs() {
        if let LogReread::Improved(mut logs) =
            reread_source_logs(store, manifest.namespace as NamespaceId, &run).await?
        {
            set_published_entry_times(manifest, &mut logs);
            add_log_expiry_entries(ledger_key, manifest, &tree, &mut logs).await;
            tree =
                tree.apply(&tree.rebuild_provisional_run(allocator.clone(), &run, logs).await?)?;
        }
    }
    Ok(tree)
}

/// Ends the errors of logs that only the former owner could not read, and returns the resulting head.
pub(crate) async fn retry_inherited_logs(engine: &Engine, head: Head) -> Result<Head, EngineError> {
    if !head.manifest.tree.has_provisional_run() {
        return Ok(head);
    }
    let mut proposal = Manifest::clone(&head.manifest);
    let namespace = proposal.namespace as NamespaceId;
    let tree = Tree::open(engine.tree_context.clone(), namespace, proposal.tree.clone());
    let allocator = Arc::new(EpochAllocator { env: engine.env.clone(), epoch: proposal.epoch });
    let ledger_key = engine.get_ledger_key();
    let rebuild = rebuild_provisional_runs(
        &engine.store,
        &head.manifest,
        &ledger_key,
        allocator,
        tree.clone(),
    );
    let rebuilt = match tree.list_provisional_runs().iter().any(|run| run.has_ambiguous_filter()) {
        true => Some(rebuild.await?),
        false => timeout(REBUILD_TIMEOUT, rebuild).await.ok().and_then(Result::ok),
    };
    let Some(rebuilt) = rebuilt.filter(|rebuilt| !Arc::ptr_eq(rebuilt, &tree)) else {
        return Ok(head);
    };
    proposal.tree = rebuilt.get_manifest();
    // The rebuilt runs may have later entries without a time.
    proposal.ledger.iter_mut().for_each(|ledger| ledger.covering_commit = None);
    swap_manifest(engine, &head, proposal).await
}

/// Moves `logs`, the content of the logs of `head`, into a provisional run if one has unreadable
/// blocks. Returns the resulting head.
pub(crate) async fn flush_unreadable_logs(
    engine: &Engine,
    head: Head,
    logs: &mut Vec<LogContent>,
) -> Result<Head, EngineError> {
    if logs.iter().all(|log| log.damaged.is_empty()) {
        return Ok(head);
    }
    record_probe("engine.damaged_log_replayed");
    let mut proposal = Manifest::clone(&head.manifest);
    let namespace = proposal.namespace as NamespaceId;
    set_published_entry_times(&proposal, logs);
    // The activation has renamed the log that the claim embedded.
    let mut flushed: Vec<_> = (logs.drain(..).zip(proposal.logs.drain(..)))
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
    add_log_expiry_entries(&engine.get_ledger_key(), &proposal, &tree, &mut flushed).await;
    proposal.tree = tree.apply(&tree.flush_logs(allocator, flushed).await?)?.get_manifest();
    let head = swap_manifest(engine, &head, proposal).await?;
    engine.counters.unreadable_logs_total.inc_by(objects.len() as u64);
    for object in objects {
        tracing::error!(
            namespace,
            object,
            "a log segment is missing or corrupt; its keys return CORRUPT until it reads again"
        );
    }
    Ok(head)
}
