//! The task that publishes every change of a namespace, one swap at a time.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::FutureExt;
use futures::future::try_join;
use tierkv_format::{LogEntry, Manifest, NamedProcess, SegmentId};
use tierkv_runtime::Placement;
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tierkv_tree::{Tree, TreeEdit};
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::error::EngineError;
use crate::log_uploader::{LogUploader, SentBatch, UploadedBatch, sleep_until_deadline};
use crate::maintenance::UploadScope;
use crate::manifest::{Head, swap_manifest};
use crate::namespace::{Namespace, Published};
use crate::write::UnsentState;

/// The idle time after which an empty swap copies the last changes to the other object (W6).
const MIRROR_DELAY: Duration = Duration::from_secs(1);

/// A change to the manifest other than a batch.
pub(crate) enum Change {
    /// `uploads` protects the edit's new objects until a published manifest names them (G1).
    Tree {
        edit: TreeEdit,
        uploads: Arc<UploadScope>,
        flushed_through_batch: Option<u64>,
    },
    Witnesses(Vec<NamedProcess>),
    ErasureProgress(tierkv_format::manifest::ErasureProgress),
    ErasedBefore(u64),
    Release,
}

pub(crate) struct ChangeRequest {
    pub change: Change,
    pub sender: oneshot::Sender<Result<(), EngineError>>,
}

struct Committer {
    namespace: Arc<Namespace>,
    head: Head,
    /// When the last swap with a change began, if the other object lacks that change.
    unmirrored_since: Option<Instant>,
    /// The end of `commit_interval`. Batches that are already uploaded do not wait for it.
    earliest_commit: Instant,
}

impl Namespace {
    pub(crate) fn start_commits(self: &Arc<Self>, head: Head) {
        let now = Instant::now();
        let mut committer = Committer {
            namespace: self.clone(),
            head,
            unmirrored_since: Some(now),
            earliest_commit: now,
        };
        self.spawn_task(Placement::Control, async move {
            let Err(error) = committer.run_commits().await;
            tracing::info!(namespace = committer.namespace.id, epoch = committer.namespace.epoch, %error, "stopped committing");
            committer.namespace.fence();
        });
    }
}

impl Committer {
    async fn run_commits(&mut self) -> Result<std::convert::Infallible, EngineError> {
        let mut uploader = LogUploader::new(self.namespace.clone());
        loop {
            self.wait_for_work(&mut uploader).await;
            self.namespace.wait_for_commit_pause().await;
            let (mut embedded_batch, mut is_swap_due) = (None, false);
            let now = Instant::now();
            if self.get_commit_time(&uploader, now).is_some_and(|time| time <= now) {
                self.earliest_commit = now + self.namespace.engine.config.commit_interval;
                embedded_batch = uploader.send_partial_batch();
                is_swap_due = self.get_swap_time(now).is_some_and(|time| time <= now);
            }
            let (batches, is_embedded) = match embedded_batch {
                Some(batch) => (vec![(batch, None)], true),
                None => (uploader.take_uploaded_batches(), false),
            };
            let has_batches = !batches.is_empty();
            if has_batches || is_swap_due {
                uploader.upload_during(self.commit_changes(batches, is_embedded)).await?;
            }
            if has_batches {
                uploader.record_progress();
            }
        }
    }

    /// Returns when a swap is needed even without a batch.
    fn get_swap_time(&self, now: Instant) -> Option<Instant> {
        let namespace = &self.namespace;
        let has_barrier = namespace.barrier_count.load(Ordering::SeqCst)
            > namespace.published.borrow().barrier_count;
        let lacks_features = !namespace.get_features().is_superset(namespace.engine.get_features());
        if has_barrier || lacks_features || !namespace.changes.lock().is_empty() {
            return Some(now);
        }
        self.unmirrored_since.map(|time| time + MIRROR_DELAY)
    }

    /// Returns when the next commit that is subject to `commit_interval` starts.
    fn get_commit_time(&self, uploader: &LogUploader, now: Instant) -> Option<Instant> {
        let send_time = uploader.get_send_time(UnsentState::Partial);
        let time = send_time.into_iter().chain(self.get_swap_time(now)).min()?;
        // A planned move holds clients' requests, so it does not wait for the interval.
        let is_accepting = self.namespace.writer.lock().is_accepting;
        Some(if is_accepting { time.max(self.earliest_commit) } else { time })
    }

    async fn wait_for_work(&self, uploader: &mut LogUploader) {
        loop {
            self.namespace.start_flush_if_due(&self.head.manifest);
            let now = Instant::now();
            let commit_time = self.get_commit_time(uploader, now);
            if uploader.has_uploaded_batches() || commit_time.is_some_and(|time| time <= now) {
                return;
            }
            tokio::select! {
                biased;
                () = uploader.wait_for_event() => {}
                () = sleep_until_deadline(commit_time) => {}
            }
        }
    }

    /// Publishes `batches` and all requested changes. If `is_embedded`, there is one batch, which
    /// is not uploaded yet.
    async fn commit_changes(
        &mut self,
        batches: Vec<UploadedBatch>,
        is_embedded: bool,
    ) -> Result<(), EngineError> {
        let (batches, logs): (Vec<_>, Vec<_>) = batches.into_iter().unzip();
        let namespace = self.namespace.clone();
        let barrier_count = namespace.barrier_count.load(Ordering::SeqCst);
        let requests = std::mem::take(&mut *namespace.changes.lock());
        let mut tree = namespace.get_tree()?;
        self.unmirrored_since = (!batches.is_empty() || !requests.is_empty()).then(Instant::now);

        // The clock is read after the batches are taken, so it covers every evaluation in them.
        let mut proposal = Manifest {
            clock_ms: namespace.get_time_ms(),
            ..Manifest::clone(&namespace.get_published())
        };
        let request_floor_ms =
            namespace.engine.get_settings().get_request_floor_ms(proposal.clock_ms);
        proposal.request_floor_ms = proposal.request_floor_ms.max(request_floor_ms);
        let mut update = TreeUpdate::default();
        let results: Vec<_> = requests
            .iter()
            .map(|request| apply_change(&request.change, &mut proposal, &mut tree, &mut update))
            .collect();
        let edited_tree = tree.clone();
        let clearing_batch =
            batches.first().filter(|batch| batch.is_clearing).map(|batch| batch.number);
        if let Some(clearing_batch) = clearing_batch {
            tree = tree.apply(&TreeEdit::clear(clearing_batch - 1))?;
        }
        proposal.tree = tree.get_manifest();
        for batch in &batches {
            proposal.last_batch += 1;
            assert_eq!(batch.number, proposal.last_batch, "batch numbers must be consecutive");
        }
        namespace.ledger.update_proposal(&mut proposal);
        if is_bug_planted("gc_unpublished") {
            namespace.delete_tables_early(&update.removed_tables).await;
        }

        proposal.logs.extend(logs.into_iter().flatten());
        batches.iter().for_each(|batch| batch.remove_stored_digests(&mut proposal.logs));
        let abandoned_log = match batches.first().filter(|_| is_embedded) {
            Some(batch) => self.swap_with_embedded_copy(proposal, batch).await?,
            None => self.swap(proposal).await.map(|()| None)?,
        };
        batches.iter().for_each(|batch| batch.uploads.set_named_count(1));
        // A FLUSHALL leaves no log segment, so `repair` can find it only in a manifest.
        if clearing_batch.is_some() {
            self.swap(Manifest::clone(&self.head.manifest)).await?;
        }

        let mut replaced_trees =
            Vec::from_iter(namespace.apply_tree(edited_tree, update.is_flushed));
        if clearing_batch.is_some() {
            replaced_trees.extend(namespace.apply_clear(tree.clone()));
        }
        batches.iter().for_each(|batch| namespace.publish_batch(batch.number));
        update.removed_logs.extend(abandoned_log);
        namespace.record_publication(
            &self.head.manifest,
            tree,
            replaced_trees,
            update.removed_tables,
            &update.removed_logs,
        );
        namespace.set_published(Published::new(&self.head, barrier_count));
        for (request, result) in requests.into_iter().zip(results) {
            let _ = request.sender.send(result);
        }
        Ok(())
    }

    /// Uploads `batch` while it publishes `proposal` with a copy of it. Returns the ID of a log
    /// segment that a manifest named but whose upload was damaged.
    async fn swap_with_embedded_copy(
        &mut self,
        mut proposal: Manifest,
        batch: &SentBatch,
    ) -> Result<Option<SegmentId>, EngineError> {
        let namespace = self.namespace.clone();
        let Some(encoded) = &batch.segment else { return self.swap(proposal).await.map(|()| None) };
        let embedded_copy = Some(encoded.bytes.clone());
        let log = LogEntry { embedded_copy, ..batch.create_log_entry(encoded.info.clone()) };
        proposal.logs.push(log.clone());
        if is_bug_planted("embed_early_ack") {
            self.swap(proposal).await?;
            return Ok(None);
        }
        // E1: both must finish. A fenced swap ends the upload at once.
        let (segment, ()) = try_join(batch.upload(&namespace).map(Ok), self.swap(proposal)).await?;
        let Some(segment) = segment
            .filter(|segment| segment.id != log.segment.id && !is_bug_planted("embed_no_rewrite"))
        else {
            return Ok(None);
        };
        record_probe("engine.embedded_log_renamed");
        let mut proposal = Manifest::clone(&self.head.manifest);
        proposal.logs.pop();
        proposal.logs.push(batch.create_log_entry(segment));
        self.swap(proposal).await?;
        Ok(Some(log.segment.id))
    }

    async fn swap(&mut self, proposal: Manifest) -> Result<(), EngineError> {
        let namespace = &self.namespace;
        // The namespace must be fenced before the upload scopes of an unresolved swap are dropped (G1).
        self.head = swap_manifest(&namespace.engine, &self.head, proposal)
            .await
            .inspect_err(|_| namespace.fence())?;
        namespace.set_published_head(&self.head);
        namespace.engine.counters.swaps.add(1);
        Ok(())
    }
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
            *tree = tree.apply(edit)?;
            uploads.set_named_count(edit.added.len());
            update.removed_tables.extend(&edit.removed);
            update.is_flushed |= flushed_through_batch.is_some();
            let flushed_logs =
                proposal.logs.extract_if(.., |log| Some(log.batch) <= *flushed_through_batch);
            update.removed_logs.extend(flushed_logs.map(|log| log.segment.id));
        }
        Change::Witnesses(witnesses) => proposal.set_witnesses(witnesses.clone()),
        Change::ErasureProgress(progress) => proposal.erasure_progress = Some(*progress),
        Change::ErasedBefore(time_ms) => {
            proposal.erased_before_ms = proposal.erased_before_ms.max(*time_ms)
        }
        Change::Release => proposal.is_released = true,
    }
    Ok(())
}
