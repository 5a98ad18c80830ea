//! The state of one ownership epoch, and the operations that ownership needs.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::{Mutex, Once};
use tierkv_cache::RowIndex;
use tierkv_format::{Feature, FeatureSet, Manifest, NamedProcess, NamespaceId};
use tierkv_runtime::TaskClass;
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tierkv_store::Priority;
use tierkv_tree::Tree;
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::backup::JournaledBackup;
use crate::claim_check::has_no_later_commit;
use crate::clock::{NamespaceClock, TimeBounds};
use crate::commit::{Change, ChangeRequest, CommitState, TermState};
use crate::engine::Engine;
use crate::error::{EngineError, ReadError};
use crate::expiry::ExpiryIndex;
use crate::ingest::Ingests;
use crate::ledger::{BlockFilter, Ledger};
use crate::maintenance::Collector;
use crate::manifest::Head;
use crate::published::{Published, PublishedState};
use crate::replica::FeedSource;
use crate::rows::RowState;
use crate::swap_requests::SwapRequests;
use crate::write::{Progress, WriteContext, Writer};

/// A namespace that this process activated. Its tasks run until it is fenced.
#[repr(C, align(64))]
pub struct Namespace {
    // Requests use the fields through `id`, which share a cache line.
    /// The index of `rows`.
    pub(crate) index: Arc<RowIndex>,
    pub(crate) clock: Arc<NamespaceClock>,
    pub(crate) writer: Arc<Writer>,
    pub(crate) progress: Arc<Progress>,
    pub(crate) published: Arc<PublishedState>,
    pub(crate) engine: Arc<Engine>,
    pub(crate) epoch: u64,
    is_serving: AtomicBool,
    /// See [`Self::get_exposed_batch`]. It changes under the lock of `term_state`.
    pub(crate) has_exposed_batch: AtomicBool,
    pub(crate) id: NamespaceId,
    pub(crate) rows: Arc<RowState>,
    pub(crate) expiry_index: Arc<ExpiryIndex>,
    pub(crate) ledger: Arc<Ledger>,
    pub(crate) collector: Collector,
    pub(crate) ingests: Ingests,
    pub(crate) journaled_backup: JournaledBackup,
    pub(crate) swap_requests: SwapRequests,
    pub(crate) commit_state: CommitState,
    pub(crate) feed: FeedSource,
    pub(crate) term_state: Mutex<TermState>,
    pub(crate) commit_wakeup: Arc<Notify>,
    fenced: CancellationToken,
    fence_once: Once,
}

impl Namespace {
    pub(crate) fn new(
        engine: Arc<Engine>,
        head: Head,
        rows: Arc<RowState>,
        tree: Arc<Tree>,
        clock_ms: u64,
        block_filter: Arc<BlockFilter>,
    ) -> Self {
        let manifest = head.manifest.clone();
        let clock =
            NamespaceClock::new(engine.time_source.clone(), clock_ms.max(manifest.clock_ms));
        let ledger =
            Ledger::new(engine.clone(), &manifest, clock.get_deletion_time_ms(), block_filter);
        let context = WriteContext {
            engine: engine.clone(),
            epoch: manifest.epoch,
            rows: rows.clone(),
            clock: Arc::new(clock),
            expiry_index: ExpiryIndex::new(engine.get_cluster_record().namespace_count),
            ledger,
            progress: Arc::new(Progress::new(manifest.last_batch)),
            published: Arc::new(PublishedState::new(&head)),
            commit_wakeup: Arc::default(),
        };
        let WriteContext {
            clock, expiry_index, ledger, progress, published, commit_wakeup, ..
        } = context.clone();
        Self {
            id: manifest.namespace as NamespaceId,
            epoch: manifest.epoch,
            index: rows.get_index().clone(),
            rows,
            is_serving: true.into(),
            clock,
            expiry_index,
            writer: Arc::new(Writer::new(context)),
            ledger,
            progress,
            collector: Collector::new(tree),
            ingests: Ingests::new(&manifest),
            journaled_backup: JournaledBackup::new(&manifest),
            published,
            swap_requests: SwapRequests::new(),
            commit_state: CommitState::default(),
            feed: FeedSource::default(),
            term_state: Mutex::default(),
            has_exposed_batch: false.into(),
            commit_wakeup,
            fenced: CancellationToken::new(),
            fence_once: Once::new(),
            engine,
        }
    }

    #[inline]
    pub fn get_id(&self) -> NamespaceId {
        self.id
    }

    #[inline]
    pub fn get_epoch(&self) -> u64 {
        self.epoch
    }

    /// Returns false once the namespace is fenced or released. True does not prove ownership.
    #[inline]
    pub fn is_serving(&self) -> bool {
        self.is_serving.load(Ordering::SeqCst)
    }

    /// Returns the namespace clock in Unix milliseconds. It never decreases.
    #[inline]
    pub fn get_time_ms(&self) -> u64 {
        self.get_time().now_ms
    }

    /// Returns the namespace clock, and the latest time that is possible while clocks disagree.
    #[inline]
    pub fn get_time(&self) -> TimeBounds {
        self.clock.get_time()
    }

    /// Like [`Self::get_time_ms`], given a reading of [`Engine::get_time_source`].
    #[inline]
    pub fn advance_time(&self, time: TimeBounds) -> u64 {
        self.clock.advance_time(time)
    }

    /// Returns the highest result of [`Self::get_time_ms`] so far, with one atomic load.
    #[inline]
    pub fn get_observed_time_ms(&self) -> u64 {
        self.clock.get_observed_time_ms()
    }

    /// Requests a swap, at most once a second. A swap that is due anyway satisfies the request.
    pub fn request_clock_publication(&self, now_ms: u64) {
        if self.swap_requests.add_clock_barrier(now_ms).is_some() {
            self.commit_wakeup.notify_one();
        }
    }

    /// Returns the time before which compaction may discard expired data. Watches and queued writes
    /// need the data that expired after they began.
    pub(crate) fn get_expiry_cutoff_ms(&self, published_clock_ms: u64) -> u64 {
        let settings = self.engine.get_settings();
        let watch_limit_ms = published_clock_ms.saturating_sub(settings.get_max_watch_ms());
        let watch_ms = self.expiry_index.get_oldest_watch_ms().map(|ms| ms.max(watch_limit_ms));
        let queued_ms = self.writer.get_oldest_evaluation_ms();
        let cutoff_ms = published_clock_ms.saturating_sub(settings.get_expiry_lag_ms());
        watch_ms.into_iter().chain(queued_ms).fold(cutoff_ms, u64::min)
    }

    #[inline]
    pub fn get_published_clock_ms(&self) -> u64 {
        self.published.get_clock_ms()
    }

    /// Returns the last published [`Manifest::get_commit_sequence`], which counts stream batches too.
    #[inline]
    pub fn get_published_sequence(&self) -> u64 {
        self.published.get_sequence()
    }

    #[inline]
    pub fn get_progress(&self) -> &Arc<Progress> {
        &self.progress
    }

    pub(crate) fn get_published(&self) -> Arc<Manifest> {
        self.published.get_manifest()
    }

    /// Announces a swap. The sequence number is announced first, by [`Self::set_published_head`].
    pub(crate) fn set_published(&self, published: Published) {
        self.record_commit(self.progress.get_visible_batch(), published.manifest.clock_ms);
        self.published.set_swap(published);
    }

    /// Records that the batches through `visible_batch` are visible, and that `clock_ms` is published.
    pub(crate) fn record_commit(&self, visible_batch: u64, clock_ms: u64) {
        self.published.advance_clock(clock_ms);
        match self.clock.get_deletion_time_ms() {
            Some(now_ms) => self.ledger.record_visible_batches(visible_batch, now_ms),
            // Until they have a time, deletions apply to every source.
            None => self.ledger.record_missed_time(),
        }
        self.writer.record_commit(self.get_time_ms());
    }

    pub(crate) fn set_published_head(&self, head: &Head) {
        self.published.advance_sequence();
        self.published.add_features(head.get_common_features());
    }

    #[inline]
    pub fn get_features(&self) -> FeatureSet {
        self.published.get_features()
    }

    /// Returns whether both manifest objects require `feature`, so that stored data may use it.
    #[inline]
    pub fn has_feature(&self, feature: Feature) -> bool {
        self.get_features().contains(feature)
    }

    /// Waits until deletions are recorded, if the cluster's format requires that.
    pub async fn wait_for_ledger(&self) {
        while self.engine.get_features().contains(Feature::DeletionLedger)
            && self.ledger.get_recording_key().is_none()
            && self.is_serving()
        {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    }

    pub(crate) fn get_tree(&self) -> Result<Arc<Tree>, ReadError> {
        self.rows.get_tree()
    }

    /// Starts a task that ends when the namespace is fenced.
    #[track_caller]
    pub(crate) fn spawn_task(
        &self,
        class: TaskClass,
        future: impl Future<Output = ()> + Send + 'static,
    ) {
        let fenced = self.fenced.clone();
        self.engine.env.spawn_detached(class, async move {
            fenced.run_until_cancelled_owned(future).await;
        });
    }

    /// Stops serving for good, and discards all unpublished and cached user data (W7).
    /// A concurrent call returns only when that is done, because a cache purge relies on it.
    pub fn fence(&self) {
        self.is_serving.store(false, Ordering::SeqCst);
        self.fence_once.call_once(|| self.discard_epoch());
    }

    /// Call it before an upload, and between a swap and its acknowledgement (X4). The next epoch
    /// evaluates the unsent requests again, and the sent ones are indeterminate.
    pub(crate) fn fence_if_time_was_outdated(&self) {
        if self.writer.has_outdated_expiry() && !is_bug_planted("acknowledge_outdated_expiry") {
            record_probe("engine.outdated_expiry");
            tracing::warn!(
                namespace = self.id,
                "the store's date has moved ahead of this node's clocks since a queued write set a \
                 relative TTL, so the queued writes are not acknowledged"
            );
            self.fence();
        }
    }

    fn discard_epoch(&self) {
        let batches = self.writer.discard_requests();
        self.fenced.cancel();
        self.swap_requests.close();
        self.feed.end_subscriptions();
        let mut namespaces = self.engine.namespaces.lock();
        if namespaces
            .get(&self.id)
            .is_some_and(|registered| std::ptr::eq(registered.as_ptr(), self))
        {
            namespaces.remove(&self.id);
            self.engine.tree_context.disk_cache.set_owned_epoch(self.id, None);
        }
        // Freeing the queue takes milliseconds, and the caller may be answering a peer.
        self.engine.env.spawn_detached(TaskClass::Control, async move { drop(batches) });
    }

    /// Starts no swap for `duration`. An owner that swaps continuously wins every race with a claim (T1).
    pub fn pause_commits(&self, duration: Duration) {
        self.swap_requests.extend_pause(Instant::now() + duration);
        self.engine.streams.set_pause_end(Instant::now() + duration);
    }

    pub(crate) fn is_fenced(&self) -> bool {
        !self.is_serving() && self.fenced.is_cancelled()
    }

    pub async fn wait_until_fenced(&self) {
        self.fenced.cancelled().await;
    }

    /// Waits for a published state that satisfies `predicate`.
    pub(crate) async fn wait_until_published(
        &self,
        mut predicate: impl FnMut(&Published) -> bool,
    ) -> Result<(), EngineError> {
        let mut receiver = self.published.subscribe();
        let wait = async { receiver.wait_for(&mut predicate).await.is_ok() };
        self.fenced.run_until_cancelled(wait).await.map(drop).ok_or(EngineError::Fenced)
    }

    /// Waits for a swap that starts after this call. It carries the current clock.
    pub(crate) async fn publish_barrier(&self) -> Result<(), EngineError> {
        self.wait_for_barrier(self.swap_requests.add_barrier()).await
    }

    async fn wait_for_barrier(&self, barrier_count: u64) -> Result<(), EngineError> {
        self.commit_wakeup.notify_one();
        self.wait_until_published(|published| published.barrier_count >= barrier_count).await
    }

    /// Adds `change` to the next swap, and waits until it is published and visible.
    pub(crate) async fn publish_change(&self, change: Change) -> Result<(), EngineError> {
        let (sender, receiver) = oneshot::channel();
        self.swap_requests.add_change(ChangeRequest { change, sender });
        self.commit_wakeup.notify_one();
        self.fenced
            .run_until_cancelled(receiver)
            .await
            .and_then(Result::ok)
            .ok_or(EngineError::Fenced)?
    }

    /// Waits until every write that has been evaluated is visible, and returns the last batch.
    pub(crate) async fn wait_for_queued_writes(&self) -> Result<u64, EngineError> {
        let last_batch = self.writer.get_last_batch();
        self.progress.wait_for_batch(last_batch).await.map_err(|_| EngineError::Fenced)?;
        Ok(last_batch)
    }

    /// Publishes a new set of witnesses (R2). It retries until that is done or the namespace is fenced.
    pub async fn change_witnesses(&self, witnesses: Vec<NamedProcess>) -> Result<(), EngineError> {
        self.publish_change(Change::Witnesses(witnesses)).await
    }

    /// Confirms ownership through the store (R1), with a published clock of at least
    /// `required_clock_ms` (R4). It ends within `read_timeout`.
    pub async fn confirm_by_store(&self, required_clock_ms: u64) -> Result<(), EngineError> {
        let confirm = async {
            if required_clock_ms <= self.get_published_clock_ms() {
                let (key, expected_etag) = self.published.get_object();
                // A successor's activation overwrites this object.
                let (etag, is_current) = futures::future::try_join(
                    self.engine.store.get_etag(&key, Priority::Commit),
                    async { Ok(has_no_later_commit(self).await) },
                )
                .await?;
                if (etag == expected_etag && is_current)
                    || is_bug_planted("lookup_accepts_any_manifest")
                {
                    return Ok(());
                }
            }
            record_probe("engine.confirmation_by_swap");
            self.publish_barrier().await
        };
        let result = tokio::time::timeout(self.engine.config.read_timeout.get(), confirm).await;
        if !self.is_serving() {
            return Err(EngineError::Fenced);
        }
        result.map_err(|_| EngineError::Timeout("confirming ownership"))?
    }

    async fn stop_writes(&self) -> Result<(), EngineError> {
        self.writer.stop_accepting();
        while self.writer.has_loading_requests() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        self.commit_wakeup.notify_one();
        self.wait_for_queued_writes().await?;
        self.leave_streams().await?;
        Ok(())
    }

    /// Refuses further writes and commits the queued ones, while reads continue. It then starts no
    /// swap for `pause`, so that a successor's claim wins. The caller bounds the wait.
    pub async fn prepare_for_claim(&self, pause: Duration) -> Result<(), EngineError> {
        self.stop_writes().await?;
        // The successor would otherwise upload the last embedded batch while reads wait. The barrier
        // also resolves the swap in flight, which would end the reads if it lost to the claim.
        self.wait_for_barrier(self.swap_requests.add_barrier_before_pause(Instant::now() + pause))
            .await
    }

    /// Commits the queued writes, stops serving, and publishes that a successor need not revoke this
    /// owner. The namespace is fenced when the call ends or is cancelled. The caller bounds the wait.
    pub async fn release(&self) -> Result<(), EngineError> {
        struct FenceOnDrop<'a>(&'a Namespace);
        impl Drop for FenceOnDrop<'_> {
            fn drop(&mut self) {
                self.0.fence();
            }
        }
        let _guard = FenceOnDrop(self);
        self.swap_requests.set_pause_end(Instant::now());
        self.stop_writes().await?;
        self.is_serving.store(false, Ordering::SeqCst);
        self.publish_change(Change::Release).await
    }

    /// Returns whether everything that was deleted at or before `receipt_ms` is physically gone.
    pub fn is_erased(&self, receipt_ms: u64) -> bool {
        receipt_ms < self.get_published().erased_before_ms
    }
}
