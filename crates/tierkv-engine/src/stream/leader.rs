//! The task that creates a stream, commits through it, seals it and collects it.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::try_join;
use tierkv_format::{StreamId, StreamManifest};
use tierkv_runtime::TaskClass;
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tierkv_store::Condition;
use tierkv_store::Store;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use super::members::Members;
use super::shared_log::SharedLog;
use crate::backoff::Backoff;
use crate::commit::{Driver, Log, SwapInput};
use crate::engine::Engine;
use crate::error::EngineError;
use crate::manifest::{Head, LostParentCheck, create_enveloped, read_pair_head, swap_pair_in};

const MIN_DELETION_INTERVAL: Duration = Duration::from_millis(100);

type StreamHead = Head<StreamManifest>;

/// Why the head of a stream is not its leader's.
#[derive(Clone, Copy, PartialEq)]
enum ForeignHead {
    /// Another process has sealed it, or one object is lost and may have been a seal.
    Sealed,
    /// Both objects are intact and older than the leader's manifest, so the bucket is an old copy.
    RolledBack,
}

pub(super) async fn run_leader(engine: Arc<Engine>) {
    let stream = StreamId::new(engine.env.next_u64());
    let mut backoff = Backoff::new(Duration::from_secs(5));
    let mut head = loop {
        match create_stream(&engine, stream).await {
            Ok(head) => break head,
            Err(error) => tracing::debug!(%stream, %error, "cannot create a commit stream"),
        }
        backoff.wait(&engine.env).await;
    };
    let mut driver = Driver::new(Members::open(engine.clone(), &head.manifest));
    let abort_signal = driver.source.get_abort_signal();
    let result =
        abort_signal.run_until_cancelled(run_commits(&engine, &mut driver, &mut head)).await;
    let mut members = driver.into_source();
    if matches!(result, Some(Err(_))) && !abort_signal.is_cancelled() {
        if result == Some(Err(ForeignHead::RolledBack)) {
            record_probe("engine.leader_finds_rollback");
            members.retire_stream("its manifests were restored from an old copy");
            // A detach would commit on that copy, and the guard would then refuse the current bucket.
            members.fence_members();
        } else {
            record_probe("engine.leader_finds_seal");
            members.retire_stream("another process sealed it");
        }
        members.end_memberships();
    } else {
        // After every other cause, the stream is already retired.
        members.retire_stream("its manifests are lost");
        let proposal = StreamManifest { is_sealed: true, ..members.create_proposal(&[]) };
        // Only the leader adds batches, so its seal can replace a lost pair whatever that held (M6).
        let allow = || std::future::ready(true).boxed();
        let seal = async {
            match swap_pair_in(&engine, &engine.store, &head, proposal, Some(&allow)).await {
                Ok(sealed) => sealed,
                Err(later_head) => engine.seal_stream(later_head).await,
            }
        };
        // Only the seal resolves a cancelled swap. Without one, the members need not wait for it.
        let sealed;
        if abort_signal.is_cancelled() {
            record_probe("engine.stream_aborted");
            sealed = seal.await;
            members.end_memberships();
        } else {
            members.end_memberships();
            sealed = seal.await;
        }
        // This replaces the other object, which may have rotted since its upload.
        let proposal = StreamManifest::clone(&sealed.manifest);
        let _ = swap_pair_in(&engine, &engine.store, &sealed, proposal, Some(&allow)).await;
    }
    drop(head);
    engine.collect_stream(stream).await;
}

async fn create_stream(engine: &Engine, stream: StreamId) -> Result<StreamHead, EngineError> {
    let create_object = |sequence| async move {
        let key = stream.get_manifest_key(sequence);
        let encode = || {
            let manifest = StreamManifest {
                nonce: engine.env.next_u64(),
                stream,
                sequence,
                namespace_count: engine.get_cluster_record().namespace_count.into(),
                created_ms: engine.time_source.get_time().now_ms,
                ..StreamManifest::default()
            };
            manifest.to_bytes()
        };
        // Reading the absent object first would wait for the retries of a 404.
        engine.store.put_once(&key, encode(), Condition::IfAbsent).await;
        create_enveloped(&engine.env, &engine.store, &key, encode, StreamManifest::from_bytes).await
    };
    try_join(create_object(0), create_object(1)).await?;
    read_pair_head(&engine.store, stream).await
}

/// Returns once the stream is retired, or fails if its head is not this leader's.
async fn run_commits(
    engine: &Arc<Engine>,
    driver: &mut Driver<Members>,
    head: &mut StreamHead,
) -> Result<(), ForeignHead> {
    let (unnamed_logs, receiver) = mpsc::unbounded_channel();
    let _deletions = engine.env.spawn(TaskClass::Control, delete_logs(engine.clone(), receiver));
    // A lost manifest may have been a seal, so the stream takes no further batch (M6).
    let abort_signal = &driver.source.get_abort_signal();
    let abort = || {
        abort_signal.cancel();
        std::future::ready(false).boxed()
    };
    while let Some(SwapInput { mut logs, is_embedded }) = driver.wait_for_swap().await {
        let proposal = driver.source.create_proposal(&logs);
        let batches = logs.iter().flat_map(|log| &log.batches);
        let marks = Vec::from_iter(
            batches
                .clone()
                .map(|each| (each.membership.namespace.clone(), each.batch.number, each.clock_ms)),
        );
        let advance_marks = || {
            marks.iter().for_each(|(each, batch, clock_ms)| each.advance_mark(*batch, *clock_ms))
        };
        let mut namespaces =
            Vec::from_iter(batches.map(|batch| batch.membership.namespace.clone()));
        namespaces.sort_by_key(|namespace| namespace.id);
        namespaces.dedup_by_key(|namespace| namespace.id);
        let embedded_log = logs.first_mut().filter(|_| is_embedded);
        let swap = async {
            if is_bug_planted("mark_before_commit") {
                advance_marks();
                engine.confirm_marks(&namespaces).await;
            }
            let new_head = swap_stream(engine, head, proposal, embedded_log, &abort).await?;
            advance_marks();
            engine.confirm_stream_commit(&namespaces).await;
            engine.confirm_marks(&namespaces).await;
            namespaces.iter().for_each(|namespace| namespace.fence_if_time_was_outdated());
            Ok::<_, ForeignHead>(new_head)
        };
        let new_head = driver.upload_during(swap).await?;
        let former = std::mem::replace(head, new_head);
        driver.source.publish_logs(&head.manifest, logs).await;
        let has_dropped_logs = head.manifest.first_log > former.manifest.first_log;
        driver
            .sequencer
            .record_swap(has_dropped_logs || head.other.manifest.is_none(), Instant::now());

        let first_named_log = match &head.other.manifest {
            Some(other) if !is_bug_planted("stream_log_deleted_after_one_swap") => other.first_log,
            _ => head.manifest.first_log,
        };
        let mut next_number = 0;
        for manifest in former.other.manifest.iter().chain([&former.manifest]) {
            let ids = manifest.list_logs().map(|(id, _)| id);
            for id in ids.take_while(|id| id.get_log_number() < first_named_log) {
                if id.get_log_number() >= next_number {
                    next_number = id.get_log_number() + 1;
                    let _ = unnamed_logs.send(manifest.stream.get_log_key(id));
                }
            }
        }
    }
    Ok(())
}

/// Publishes `proposal`. If `embedded_log`, its last log, is given, that is uploaded meanwhile.
async fn swap_stream(
    engine: &Engine,
    parent: &StreamHead,
    proposal: StreamManifest,
    embedded_log: Option<&mut SharedLog>,
    check: &LostParentCheck<'_>,
) -> Result<StreamHead, ForeignHead> {
    let Some(log) = embedded_log else {
        return swap_once(engine, &engine.store, parent, proposal, check).await;
    };
    let proposal = StreamManifest { embedded_copy: Some(log.bytes.clone()), ..proposal };
    let store = &log.prepare_store(engine.store.clone()).await;
    // Both must finish. A fenced swap ends the upload at once.
    let ((), head) =
        try_join(log.upload(store).map(Ok), swap_once(engine, store, parent, proposal, check))
            .await?;
    if log.info.attempt == 0 {
        return Ok(head);
    }
    record_probe("engine.stream_log_renamed");
    let mut proposal =
        StreamManifest { embedded_copy: None, ..StreamManifest::clone(&head.manifest) };
    proposal.logs.pop();
    proposal.logs.push(log.info);
    proposal.directories.pop();
    proposal.directories.push(log.footer.directory.clone());
    swap_once(engine, store, &head, proposal, check).await
}

async fn swap_once(
    engine: &Engine,
    store: &Store,
    parent: &StreamHead,
    proposal: StreamManifest,
    check: &LostParentCheck<'_>,
) -> Result<StreamHead, ForeignHead> {
    let classify_head = |found: StreamHead| {
        let is_rolled_back = found.manifest.sequence < parent.manifest.sequence
            && found.other.manifest.is_some()
            && !is_bug_planted("old_stream_head_is_seal");
        if is_rolled_back { ForeignHead::RolledBack } else { ForeignHead::Sealed }
    };
    let head =
        swap_pair_in(engine, store, parent, proposal, Some(check)).await.map_err(classify_head)?;
    engine.counters.swaps_total.inc();
    engine.counters.stream_swaps_total.inc();
    Ok(head)
}

/// Deletes the logs that neither manifest names, after `gc_grace`. It does not retry, because the
/// collection of the sealed stream deletes whatever remains.
async fn delete_logs(engine: Arc<Engine>, mut unnamed_logs: mpsc::UnboundedReceiver<String>) {
    let mut keys = Vec::new();
    while unnamed_logs.recv_many(&mut keys, usize::MAX).await > 0 {
        sleep(engine.get_gc_grace().max(MIN_DELETION_INTERVAL)).await;
        let deleted = engine.store.delete(&std::mem::take(&mut keys)).await.unwrap_or_default();
        record_probe("engine.stream_log_deleted");
        engine.counters.deleted_objects_total.inc_by(deleted.len() as u64);
    }
}
