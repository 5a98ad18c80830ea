//! The task that publishes every change of a namespace's manifest, one swap at a time.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::{join_all, try_join};
use tierkv_format::manifest::ErasureProgress;
use tierkv_format::{
    Attachment, Barrier, DroppedPrefix, IngestInfo, LogEntry, Manifest, NamedProcess, SegmentId,
    StreamId, Term,
};
use tierkv_runtime::TaskClass;
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tierkv_store::Store;
use tierkv_tree::{EditConflict, Tree, TreeEdit};
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::driver::{Driver, Log, SwapInput};
use super::own_log::OwnLog;
use super::own_source::OwnSource;
use super::unlogged_changes::has_changed_jobs;
use crate::claim_check::check_for_later_head;
use crate::error::EngineError;
use crate::maintenance::UploadScope;
use crate::manifest::{Head, swap_manifest_in};
use crate::namespace::Namespace;
use crate::published::Published;
use crate::snapshots::add_barrier;

/// A change to the manifest other than a batch.
pub(crate) enum Change {
    /// `uploads` protects the edit's new objects until a published manifest names them (G1).
    Tree {
        edit: TreeEdit,
        uploads: Arc<UploadScope>,
        /// Must be visible.
        flushed_through_batch: Option<u64>,
    },
    /// Replaces the logs of its batches, which must be visible.
    MergedLog(Box<LogEntry>, Arc<UploadScope>),
    /// The swap sets the barrier and the start time. It conflicts after another FLUSHALL.
    BeginIngest {
        ingest: IngestInfo,
        cleared_through_batch: Option<u64>,
    },
    /// The swap sets its batch, and the fields that follow from that.
    AddBarrier(Barrier),
    /// Replaces the list of drops. The swap sets the batch of `dropped`.
    DropPrefix {
        earlier: Vec<DroppedPrefix>,
        dropped: DroppedPrefix,
    },
    Witnesses(Vec<NamedProcess>),
    /// Opens a term with this replica.
    Term(NamedProcess),
    ErasureProgress(ErasureProgress),
    /// The new `erased_before_ms`, and the streams that hold no log any more.
    ErasedBefore(u64, Vec<StreamId>),
    Release,
}

pub(crate) struct ChangeRequest {
    pub change: Change,
    pub sender: oneshot::Sender<Result<(), EngineError>>,
}

enum AttachmentChange {
    Open(StreamId),
    /// Holds the batches that the stream has committed, of which some may be flushed.
    End(Vec<LogEntry>),
}

struct Committer {
    namespace: Arc<Namespace>,
    head: Head,
    /// A swap has published a change without a log, so the open attachment must end (C10).
    must_detach: bool,
}

impl Namespace {
    pub(crate) fn start_commits(self: &Arc<Self>, head: Head) {
        let mut committer = Committer { namespace: self.clone(), head, must_detach: false };
        self.spawn_task(TaskClass::Control, async move {
            let Err(error) = committer.run_commits().await;
            tracing::info!(namespace = committer.namespace.id, epoch = committer.namespace.epoch, %error, "stopped committing");
            committer.namespace.fence();
        });
    }
}

impl Committer {
    async fn run_commits(&mut self) -> Result<std::convert::Infallible, EngineError> {
        let mut driver = Driver::new(OwnSource::new(self.namespace.clone()));
        driver.source.start_direct_commits(&mut driver.sequencer);
        loop {
            let input = driver.wait_for_swap().await.ok_or(EngineError::Fenced)?;
            let merged_batch = self.namespace.get_merged_batch();
            // An idle namespace does not keep the memory of this future.
            Box::pin(self.run_swap(&mut driver, input)).await?;
            if self.namespace.get_merged_batch() > merged_batch {
                driver.source.notify_stream();
            }
        }
    }

    async fn run_swap(
        &mut self,
        driver: &mut Driver<OwnSource>,
        mut input: SwapInput<OwnLog>,
    ) -> Result<(), EngineError> {
        let stream = driver.source.try_start_attach(&mut driver.sequencer, &input.logs);
        let mut change = stream.as_ref().map(|stream| AttachmentChange::Open(stream.get_id()));
        if let Some(ended) = driver.source.try_start_detach() {
            record_probe("engine.stream_detached");
            change = Some(AttachmentChange::End(ended.logs));
            // The stream may or may not have committed these. Their own copies are right in both cases.
            for batch in ended.unresolved_batches {
                record_probe("engine.unresolved_batch_copied");
                input.logs.push(driver.source.create_log(batch));
            }
            let upload = async |log: &mut OwnLog| {
                log.encode().await;
                let store = log.prepare_store(self.namespace.engine.store.clone()).await;
                log.upload(&store).await;
            };
            join_all(Vec::from_iter(input.logs.iter_mut().map(upload))).await;
        }
        let is_detaching = matches!(change, Some(AttachmentChange::End(_)));
        let has_changes = driver.upload_during(self.commit_changes(input, change)).await?;
        let is_other_lost = self.head.other.manifest.is_none();
        driver.sequencer.record_swap(has_changes || is_detaching || is_other_lost, Instant::now());
        if let Some(stream) = stream {
            // If the head is lost, the other manifest must still lead a takeover to the stream.
            if !is_bug_planted("attach_in_one_manifest") {
                self.commit_changes(SwapInput { logs: Vec::new(), is_embedded: false }, None)
                    .await?;
            }
            record_probe("engine.stream_attached");
            driver.source.finish_attach(stream);
        } else if is_detaching {
            driver.source.start_direct_commits(&mut driver.sequencer);
        }
        if std::mem::take(&mut self.must_detach) && !is_bug_planted("drop_keeps_attachment") {
            driver.source.request_detach();
        }
        Ok(())
    }

    /// Publishes the logs and all requested changes. Returns whether there were such changes.
    async fn commit_changes(
        &mut self,
        SwapInput { mut logs, is_embedded }: SwapInput<OwnLog>,
        attachment_change: Option<AttachmentChange>,
    ) -> Result<bool, EngineError> {
        let namespace = self.namespace.clone();
        let barrier_count = namespace.swap_requests.get_barrier_count();
        let requests = namespace.swap_requests.take_changes();
        let mut tree = namespace.get_tree()?;

        // The clock is read after the batches are taken, so it covers every evaluation in them.
        let mut proposal = Manifest {
            clock_ms: namespace.get_time_ms(),
            // It was revoked before this epoch began to serve, and `clock_ms` covers its time.
            predecessor: None,
            // An inherited term ended before this epoch began to serve.
            term: None,
            ..Manifest::clone(&namespace.get_published())
        };
        let request_floor_ms =
            namespace.engine.get_settings().get_request_floor_ms(proposal.clock_ms);
        proposal.request_floor_ms = proposal.request_floor_ms.max(request_floor_ms);
        // If the head is lost, a takeover finds the logs that follow the other manifest. It would
        // miss a FLUSHALL, and own logs after an open attachment.
        let clearing_batch =
            logs.first().filter(|log| log.batch.is_clearing).map(|log| log.batch.number);
        let (mut needs_both_objects, mut opened_stream) = (clearing_batch.is_some(), None);
        match attachment_change {
            Some(AttachmentChange::Open(stream)) => opened_stream = Some(stream),
            Some(AttachmentChange::End(mut stream_logs)) => {
                needs_both_objects |= !logs.is_empty();
                stream_logs.retain(|log| log.batch > proposal.last_batch);
                proposal.end_attachment(stream_logs);
            }
            None => {}
        }
        let mut update = TreeUpdate::default();
        let results: Vec<_> = requests
            .iter()
            .map(|request| apply_change(&request.change, &mut proposal, &mut tree, &mut update))
            .collect();
        let visible_batch = namespace.progress.get_visible_batch();
        assert!(proposal.last_batch <= visible_batch, "{proposal:?} flushes an unpublished batch");
        let edited_tree = tree.clone();
        if let Some(clearing_batch) = clearing_batch {
            tree = tree.apply(&TreeEdit::clear(clearing_batch - 1))?;
        }
        // No log shows a takeover that an ingest began or ended, or that a prefix was dropped.
        let mut has_unlogged_change = tree.get_open_ingest() != proposal.tree.ingest
            && !is_bug_planted("ingest_in_one_manifest");
        has_unlogged_change |=
            requests.iter().any(|request| matches!(request.change, Change::DropPrefix { .. }));
        // If the head is lost, a successor revokes the witnesses that the other object names (R2).
        needs_both_objects |=
            requests.iter().any(|request| matches!(request.change, Change::Witnesses(_)))
                && !is_bug_planted("witnesses_in_one_manifest");
        proposal.set_tree(tree.get_manifest());
        for log in &logs {
            assert_eq!(proposal.get_open_attachment(), None, "{proposal:?} commits a batch itself");
            log.append_to(&mut proposal, is_embedded);
        }
        if let Some(stream) = opened_stream {
            open_attachment(&mut proposal, stream, self.head.manifest.sequence + 1);
        }
        let opened_term = proposal.term.take().filter(|_| !proposal.is_released);
        needs_both_objects |= opened_term.is_some();
        // A mark names only batches, so it cannot show a replica that it lacks a FLUSHALL or an ingest.
        if (clearing_batch.is_some() && !is_bug_planted("clear_keeps_term"))
            || (namespace.index.are_fills_suspended() && !is_bug_planted("ingest_keeps_term"))
            || proposal.is_released
            || opened_term.is_some()
        {
            namespace.end_term().await;
        }
        proposal.term =
            opened_term.clone().or_else(|| namespace.get_term().map(Arc::unwrap_or_clone));

        let (last_batch, clock_ms) =
            (logs.last().map_or(0, |log| log.batch.number), proposal.clock_ms);
        namespace.ledger.update_proposal(&mut proposal);
        namespace.journaled_backup.update_proposal(&mut proposal);
        has_unlogged_change |= has_changed_jobs(&self.head.manifest, &proposal)
            && !is_bug_planted("snapshot_in_one_manifest");
        needs_both_objects |= has_unlogged_change;
        self.must_detach |= has_unlogged_change;
        if is_bug_planted("gc_unpublished") {
            namespace.delete_tables_early(&update.removed_tables).await;
        }

        // Nobody waits for any other swap, and a successor may claim right after a release.
        let needs_confirmation = !proposal.is_released
            && (!logs.is_empty()
                || !requests.is_empty()
                || barrier_count > namespace.published.get_barrier_count());
        match logs.first_mut().filter(|_| is_embedded && !is_bug_planted("embed_early_ack")) {
            Some(log) => update.removed_logs.extend(self.swap_beside_upload(proposal, log).await?),
            None => self.swap(proposal).await?,
        }
        logs.iter().for_each(|log| log.uploads.set_named_count(1));
        if !needs_both_objects {
            namespace.advance_mark(last_batch, clock_ms);
        }
        let is_unconfirmed = needs_confirmation
            && !namespace.engine.confirm_by_witnesses(std::slice::from_ref(&namespace)).await;
        let may_replace_claim = is_unconfirmed && self.head.has_replaced_void;
        if is_unconfirmed {
            needs_both_objects = true;
            let check = check_for_later_head(&namespace.engine.store, &self.head).await;
            check.inspect_err(|_| namespace.fence())?;
        }
        namespace.fence_if_time_was_outdated();
        if namespace.is_fenced() {
            return Err(EngineError::Fenced);
        } else if needs_both_objects {
            self.swap(Manifest::clone(&Published::new(&self.head, 0).manifest)).await?;
        }
        // The two void objects may have been a successor's claim and its activation (M4).
        if may_replace_claim
            && self.head.has_replaced_void
            && !is_bug_planted("void_swaps_confirm")
            && !namespace.engine.confirm_ownership(&namespace).await
        {
            record_probe("engine.void_swaps_unconfirmed");
            namespace.fence();
            return Err(EngineError::Fenced);
        }

        namespace.advance_mark(last_batch, clock_ms);
        namespace.engine.confirm_marks(std::slice::from_ref(&namespace)).await;
        if namespace.is_fenced() {
            return Err(EngineError::Fenced);
        }

        let publication = namespace.lock_publication();
        let mut replaced_trees =
            Vec::from_iter(namespace.apply_tree(edited_tree, update.is_flushed));
        if clearing_batch.is_some() {
            replaced_trees.extend(namespace.apply_clear(tree.clone()));
        }
        logs.iter().for_each(|log| namespace.publish_batch(log.batch.number));
        namespace.record_publication(
            &self.head.manifest,
            tree,
            replaced_trees,
            update.removed_tables,
            &update.removed_logs,
        );
        namespace.set_published(Published::new(&self.head, barrier_count));
        opened_term.into_iter().for_each(|term| namespace.start_term(term));
        namespace.feed_state();
        drop(publication);
        namespace.record_merged_batch(&self.head);
        let has_changes = !requests.is_empty();
        for (request, result) in requests.into_iter().zip(results) {
            let _ = request.sender.send(result);
        }
        Ok(has_changes)
    }

    /// Uploads `log` while it publishes `proposal`, which has a copy of it. Returns the ID of a log
    /// segment that a manifest named but whose upload was damaged.
    async fn swap_beside_upload(
        &mut self,
        proposal: Manifest,
        log: &mut OwnLog,
    ) -> Result<Option<SegmentId>, EngineError> {
        let named_id = log.get_segment().map(|segment| segment.info.id);
        let store = log.prepare_store(self.namespace.engine.store.clone()).await;
        // E1: both must finish. A fenced swap ends the upload at once.
        try_join(log.upload(&store).map(Ok), self.swap_in(&store, proposal)).await?;
        let renamed = log.get_segment().filter(|segment| Some(segment.info.id) != named_id);
        let Some(segment) = renamed.filter(|_| !is_bug_planted("embed_no_rewrite")) else {
            return Ok(None);
        };
        record_probe("engine.embedded_log_renamed");
        let mut proposal = Manifest::clone(&self.head.manifest);
        let entry = proposal.logs.last_mut().expect("the swap named the log");
        (entry.segment, entry.embedded_copy) = (segment.info.clone(), None);
        self.swap(proposal).await?;
        Ok(named_id)
    }

    async fn swap(&mut self, proposal: Manifest) -> Result<(), EngineError> {
        self.swap_in(&self.namespace.clone().engine.store, proposal).await
    }

    async fn swap_in(&mut self, store: &Store, proposal: Manifest) -> Result<(), EngineError> {
        let namespace = &self.namespace;
        // The successor of a release revokes no witness, so they cannot show that there is none.
        let is_released = proposal.is_released;
        let check = || {
            async move { !is_released && namespace.engine.confirm_ownership(namespace).await }
                .boxed()
        };
        // The namespace must be fenced before the upload scopes of an unresolved swap are dropped (G1).
        self.head = swap_manifest_in(&namespace.engine, store, &self.head, proposal, Some(&check))
            .await
            .inspect_err(|_| namespace.fence())?;
        namespace.set_published_head(&self.head);
        namespace.engine.counters.swaps_total.inc();
        Ok(())
    }
}

/// Attaches `proposal`, which will have sequence number `number`, to `stream`.
fn open_attachment(proposal: &mut Manifest, stream: StreamId, number: u64) {
    // Erasure needs only the first attachment to each stream.
    proposal.attachments.dedup_by_key(|attachment| attachment.stream);
    let first_batch = proposal.last_batch + 1;
    proposal.attachments.push(Attachment { stream, number, first_batch, through_batch: None });
}

/// What the changes of one swap remove.
#[derive(Default)]
struct TreeUpdate {
    removed_tables: Vec<SegmentId>,
    removed_logs: Vec<SegmentId>,
    is_flushed: bool,
}

fn apply_change(
    change: &Change,
    proposal: &mut Manifest,
    tree: &mut Arc<Tree>,
    update: &mut TreeUpdate,
) -> Result<(), EngineError> {
    match change {
        Change::Tree { edit, uploads, flushed_through_batch } => {
            let next_tree = tree.apply(edit)?;
            uploads.set_named_count(edit.added.len());
            update.removed_tables.extend(tree.list_removed_objects(edit, &next_tree));
            *tree = next_tree;
            if let Some(flushed_batch) = *flushed_through_batch {
                update.is_flushed = true;
                let flushed_logs = proposal.logs.extract_if(.., |log| log.batch <= flushed_batch);
                update.removed_logs.extend(flushed_logs.map(|log| log.segment.id));
                proposal.advance_to_stream_batch(flushed_batch);
            }
        }
        Change::MergedLog(merged, uploads) => {
            uploads.set_named_count(1);
            let start = proposal.split_merged_logs().0.len();
            let end = proposal.logs.partition_point(|log| log.batch <= merged.batch);
            let replaced_logs = proposal.logs.splice(start..end, [LogEntry::clone(merged)]);
            update.removed_logs.extend(replaced_logs.map(|log| log.segment.id));
            proposal.advance_to_stream_batch(merged.batch);
        }
        Change::BeginIngest { ingest, cleared_through_batch } => {
            let drop_batch = tree.get_dropped_prefixes().last().map(|dropped| dropped.batch);
            if *cleared_through_batch != proposal.tree.cleared_through_batch
                || drop_batch == Some(proposal.get_flushed_batch())
            {
                return Err(EditConflict.into());
            }
            let (barrier_batch, start_ms) = (proposal.get_flushed_batch(), proposal.clock_ms);
            *tree = tree.apply(&TreeEdit::begin_ingest(IngestInfo {
                barrier_batch,
                start_ms,
                ..*ingest
            }))?;
        }
        Change::AddBarrier(barrier) => *tree = add_barrier(tree, proposal, barrier)?,
        Change::DropPrefix { earlier, dropped } => {
            let dropped = DroppedPrefix { batch: proposal.get_flushed_batch(), ..dropped.clone() };
            *tree =
                tree.apply(&TreeEdit::set_dropped_prefixes([earlier, &[dropped][..]].concat()))?;
        }
        Change::Witnesses(witnesses) => proposal.set_witnesses(witnesses.clone()),
        Change::Term(replica) => {
            let (replica, witnesses) = (replica.clone(), proposal.witness_processes.clone());
            proposal.term = Some(Term { number: proposal.sequence + 1, replica, witnesses });
        }
        Change::ErasureProgress(progress) => proposal.erasure_progress = Some(*progress),
        Change::ErasedBefore(time_ms, empty_streams) => {
            proposal.erased_before_ms = proposal.erased_before_ms.max(*time_ms);
            proposal.attachments.retain(|attachment| {
                attachment.through_batch.is_none() || !empty_streams.contains(&attachment.stream)
            });
        }
        Change::Release => proposal.is_released = true,
    }
    Ok(())
}
