//! A node's requests to the backup's bucket.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tierkv_format::backup::{
    BackupFence, BackupLocation, BackupObject, BackupProgress, FENCE_KEY, Journal, JournalSection,
    NamespaceProgress, PROGRESS_KEY, list_journal_keys,
};
use tierkv_format::{ClusterRecord, NamespaceId};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tierkv_runtime::{Env, LiveSetting, yield_if_due};
use tierkv_store::{Download, Priority, Store, StoreError};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::journal::{Changes, JournalEntry, JournalQueues, JournalWait, QueueId};
use super::markers::SourceMarkers;
use super::settings::add_erase_settings;
use super::source::{BackupConnector, UnknownSource, find_cluster_record, is_source_store};
use crate::backoff::Backoff;
use crate::engine::Engine;
use crate::error::EngineError;
use crate::manifest::update_cluster_record;
use crate::write::WriteContext;

/// Limits the requests of a node with frequent deletes.
const MIN_UPLOAD_INTERVAL: Duration = Duration::from_millis(50);
/// Each MB of an upload adds 250 ms.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(3);
/// Includes the requests of [`is_source_store`].
const CONNECT_TIMEOUT: Duration = Duration::from_secs(15);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Debug, thiserror::Error)]
enum LinkError {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("the backup, or the endpoint of its source, did not answer in time")]
    Timeout,
    #[error(
        "the backup was promoted or destroyed; stop this cluster, or run `tierkv backup --forget`"
    )]
    Closed,
    #[error("cannot store the erase settings in the backup's record: {0}")]
    Settings(EngineError),
    #[error("the backup's record has another ledger key; run `tierkv backup`")]
    OtherLedgerKey,
    #[error("no connector is set")]
    NoConnector,
    #[error(
        "this bucket is a copy of the backup's source, {0}; run `tierkv backup --forget` on it"
    )]
    Foreign(String),
    #[error(
        "cannot check that this bucket is the backup's source; the next pass of `tierkv backup` confirms its endpoint: {0}"
    )]
    UnknownSource(StoreError),
    #[error("{}; run `tierkv backup --forget` on it", UnknownSource::Outdated)]
    Outdated,
}

/// An encoded [`Journal`], and the last batch of each of its sections.
struct JournalUpload {
    bytes: Bytes,
    batches: Vec<(QueueId, u64)>,
}

pub(crate) struct BackupLink {
    pub location: BackupLocation,
    env: Env,
    /// The cluster's store, whose upload gate stops a replaced process.
    source_store: Store,
    connector: Option<Arc<dyn BackupConnector>>,
    write_timeout: Option<LiveSetting<Duration>>,
    /// The latest revision of the cluster's record.
    own_record: Mutex<ClusterRecord>,
    /// The revision whose erase settings the backup's record has.
    stored_revision: Mutex<Option<u64>>,
    queues: Mutex<JournalQueues>,
    batch_added: Notify,
    /// That of the last connection or upload that succeeded.
    last_attempt_duration: Mutex<Duration>,
    is_connected: watch::Sender<bool>,
    /// The backup belongs to another bucket (Z9).
    is_foreign: AtomicBool,
    progress: Mutex<Option<BackupProgress>>,
}

async fn read_object<T: BackupObject>(store: &Store, key: &str) -> Result<Option<T>, StoreError> {
    let verify = |object: &tierkv_store::Object| T::from_bytes(&object.bytes).is_ok();
    Ok(match store.get_verified_object(key, Priority::Commit, verify).await? {
        Download::Intact(object) => T::from_bytes(&object.bytes).ok(),
        Download::Invalid(_) | Download::NotFound => None,
    })
}

impl BackupLink {
    pub(super) fn new(engine: &Engine, location: BackupLocation, record: &ClusterRecord) -> Self {
        Self {
            location,
            env: engine.env.clone(),
            source_store: engine.store.clone(),
            connector: engine.config.backup_connector.clone(),
            write_timeout: engine.config.write_timeout.clone(),
            own_record: Mutex::new(record.clone()),
            stored_revision: Mutex::default(),
            queues: Mutex::new(JournalQueues::new(engine.queue_memory.clone())),
            batch_added: Notify::new(),
            last_attempt_duration: Mutex::default(),
            is_connected: watch::Sender::default(),
            is_foreign: AtomicBool::default(),
            progress: Mutex::default(),
        }
    }

    pub(super) fn adopt_record(&self, record: &ClusterRecord) {
        self.own_record.lock().clone_from(record);
    }

    /// `last_batch` is that of the write queue, whose lock the caller holds. The same holds for the next methods.
    pub fn open_queue(&self, context: &WriteContext, last_batch: u64) {
        self.queues.lock().open_queue(context, last_batch);
    }

    pub fn add_entry(&self, context: &WriteContext, entry: JournalEntry) -> JournalWait {
        let mut queues = self.queues.lock();
        let id = queues.open_queue(context, entry.batch);
        let wait = queues.add_entry(id, entry, context.clock.get_observed_time_ms());
        self.batch_added.notify_one();
        wait
    }

    /// See [`JournalQueues::add_transaction`].
    pub fn add_transaction(&self, context: &WriteContext, entry: JournalEntry) {
        let mut queues = self.queues.lock();
        let id = queues.open_queue(context, entry.batch);
        queues.add_transaction(id, entry, context.clock.get_observed_time_ms());
    }

    /// Waits for the namespace's queued entries. With `delete_ms`, the time of a repeated request,
    /// it fails unless the backup then has that request's deletes.
    pub fn wait_for_entries(
        &self,
        context: &WriteContext,
        last_batch: u64,
        delete_ms: Option<u64>,
    ) -> JournalWait {
        let mut queues = self.queues.lock();
        let id = queues.open_queue(context, last_batch);
        let copied_batch = self.get_progress(id.0).map_or(0, |(_, progress)| progress.last_batch);
        if delete_ms.is_some_and(|time_ms| queues.may_lack_delete(id, time_ms, copied_batch))
            && !is_bug_planted("repeat_ignores_journal")
        {
            record_probe("engine.repeat_waits_for_copy");
            return JournalWait::Failed;
        }
        queues.wait_for_entries(id)
    }

    /// Returns whether an unstored entry has a row at one of `positions`, and the batches whose deletes
    /// may be in neither the journal nor the copy.
    pub fn find_unstored_deletes(
        &self,
        context: &WriteContext,
        last_batch: u64,
        positions: impl Iterator<Item = tierkv_format::Position>,
    ) -> (bool, std::ops::RangeInclusive<u64>) {
        let mut queues = self.queues.lock();
        let id = queues.open_queue(context, last_batch);
        let copied_batch = self.get_progress(id.0).map_or(0, |(_, progress)| progress.last_batch);
        (queues.has_unstored_row(id, positions), copied_batch + 1..=queues.get_gap_batch(id))
    }

    /// Returns the start of the last complete pass, and its result for `namespace`.
    pub fn get_progress(&self, namespace: NamespaceId) -> Option<(u64, NamespaceProgress)> {
        let progress = self.progress.lock();
        let progress = progress.as_ref()?;
        Some((progress.start_ms, *progress.namespaces.get(usize::from(namespace))?))
    }

    /// Returns the age of the oldest write that the backup may lack.
    pub fn get_lag_ms(&self) -> u64 {
        let start_ms = self.progress.lock().as_ref().map(|progress| progress.start_ms);
        self.env.get_unix_ms().saturating_sub(start_ms.unwrap_or(self.location.creation_ms)).max(1)
    }

    pub fn is_continuous(&self) -> bool {
        self.progress.lock().as_ref().is_some_and(|progress| progress.is_continuous)
    }

    pub fn is_failing(&self) -> bool {
        self.queues.lock().is_failing()
    }

    pub fn is_foreign(&self) -> bool {
        self.is_foreign.load(Relaxed)
    }

    /// See [`JournalQueues::has_former_rows`].
    pub fn has_former_rows(&self, namespace: NamespaceId) -> bool {
        self.queues.lock().has_former_rows(namespace)
    }

    pub fn get_queued_bytes(&self) -> usize {
        self.queues.lock().get_queued_bytes()
    }

    pub(super) async fn wait_until_connected(&self) {
        let _ = self.is_connected.subscribe().wait_for(|is_connected| *is_connected).await;
    }

    pub(super) async fn run(self: Arc<Self>) {
        let store = self.retry_until_done(CONNECT_TIMEOUT, |_| self.connect()).await;
        self.queues.lock().record_upload(&[]);
        self.is_connected.send_replace(true);
        let checks = self.check_markers_after_passes(&store);
        futures::future::join3(self.run_uploads(&store), self.poll_progress(&store), checks).await;
    }

    async fn connect(&self) -> Result<Store, LinkError> {
        let connector = self.connector.as_deref().ok_or(LinkError::NoConnector)?;
        let open = async {
            let store = connector.connect_store(&self.env, &self.location).await?;
            self.check_fence(&store).await?;
            let record = find_cluster_record(&store).await?.ok_or(LinkError::Closed)?;
            Ok((store.with_upload_gate_of(&self.source_store), record))
        };
        let (store, record) =
            timeout(UPLOAD_TIMEOUT, open).await.unwrap_or(Err(LinkError::Timeout))?;
        // The fence has the backup's ID, under which the source's URL never changes.
        let source = record.source.clone().filter(|source| source.id == self.location.id);
        let source = source.ok_or(LinkError::Closed)?;
        let result = match is_source_store(
            &self.env,
            &self.source_store,
            &store,
            connector,
            &source,
        )
        .await
        {
            Ok(true) => Ok(()),
            Ok(false) => Err(LinkError::Foreign(source.url)),
            Err(UnknownSource::Outdated) => Err(LinkError::Outdated),
            Err(UnknownSource::Store(error)) => return Err(LinkError::UnknownSource(error)),
        };
        self.is_foreign.store(result.is_err(), Relaxed);
        result?;
        let own_record = self.own_record.lock();
        // After a promotion, no entry under this node's key could be found (Z12).
        if record.ledger_key_fingerprint != own_record.ledger_key_fingerprint {
            return Err(LinkError::OtherLedgerKey);
        }
        let mut required = record.clone();
        add_erase_settings(&mut required, &own_record);
        *self.stored_revision.lock() = (required == record).then_some(own_record.revision);
        Ok(store)
    }

    async fn store_erase_settings(&self, store: &Store) -> Result<(), LinkError> {
        let revision = self.own_record.lock().revision;
        if *self.stored_revision.lock() != Some(revision) {
            let own_record = self.own_record.lock().clone();
            let update = update_cluster_record(&self.env, store, |copy| {
                add_erase_settings(copy, &own_record)
            });
            update.await.map_err(LinkError::Settings)?;
            *self.stored_revision.lock() = Some(own_record.revision);
        }
        Ok(())
    }

    /// The writes behind a waiting delete on its connection must still start within `write_timeout`.
    /// A backup that is always this slow fails no delete, because that would fail all of them.
    async fn fail_waiters_after_delay(&self) -> Infallible {
        if let Some(write_timeout) = &self.write_timeout
            && !is_bug_planted("delete_waits_for_whole_timeout")
        {
            let usual_duration = *self.last_attempt_duration.lock();
            sleep((write_timeout.get() * 2 / 3).max(usual_duration * 2)).await;
            self.queues.lock().record_delay();
        }
        std::future::pending().await
    }

    /// Fails the waiting deletes after each failed attempt. `attempt` learns whether it is a retry.
    async fn retry_until_done<T, F: Future<Output = Result<T, LinkError>>>(
        &self,
        attempt_timeout: Duration,
        attempt: impl Fn(bool) -> F,
    ) -> T {
        let (mut backoff, mut failure_count) = (Backoff::new(MAX_RETRY_DELAY), 0u64);
        loop {
            let start_time = Instant::now();
            let result = tokio::select! {
                biased;
                result = timeout(attempt_timeout, attempt(failure_count > 0)) => result,
                never = self.fail_waiters_after_delay() => match never {},
            };
            let error = match result.unwrap_or(Err(LinkError::Timeout)) {
                Ok(output) => {
                    *self.last_attempt_duration.lock() = start_time.elapsed();
                    return output;
                }
                Err(error) => error,
            };
            record_probe("engine.journal_failed");
            self.queues.lock().record_failure();
            failure_count += 1;
            if failure_count.is_power_of_two() {
                let url = &self.location.url;
                tracing::warn!(url, failure_count, %error, "deletes get INDETERMINATE until the backup answers");
            }
            backoff.wait(&self.env).await;
        }
    }

    async fn check_fence(&self, store: &Store) -> Result<(), LinkError> {
        let expected = BackupFence::for_open_backup(self.location.id);
        (read_object(store, FENCE_KEY).await? == Some(expected))
            .then_some(())
            .ok_or(LinkError::Closed)
    }

    async fn upload_journal(
        &self,
        store: &Store,
        bytes: Bytes,
        is_retry: bool,
    ) -> Result<(), LinkError> {
        if self.is_foreign() {
            return Err(LinkError::Outdated);
        }
        // A promoted or destroyed backup must get no further rows.
        if is_retry {
            self.check_fence(store).await?;
        }
        self.store_erase_settings(store).await?;
        let keys = loop {
            let mut keys = Vec::from(list_journal_keys(self.env.next_u64()));
            keys.truncate(if is_bug_planted("journal_has_one_object") { 1 } else { 2 });
            let uploads = keys.iter().map(|key| store.create(key, bytes.clone(), Priority::Commit));
            match join_all(Vec::from_iter(uploads)).await.into_iter().collect() {
                Err(StoreError::Damaged { .. }) => sleep(MIN_UPLOAD_INTERVAL).await,
                result => break result.map(|()| keys)?,
            }
        };
        if is_bug_planted("journal_ignores_fence") {
            return Ok(());
        }
        let result = self.check_fence(store).await;
        if matches!(result, Err(LinkError::Closed)) {
            store.delete(&keys).await?;
        }
        result
    }

    async fn wait_for_published_changes(&self) -> Vec<(QueueId, Changes)> {
        loop {
            let (changes, awaited_batches) = {
                let mut queues = self.queues.lock();
                (queues.take_published(), queues.list_awaited_batches())
            };
            if !changes.is_empty() {
                return changes;
            }
            let waits =
                awaited_batches.iter().map(|(progress, batch)| progress.wait_for_batch(*batch));
            let mut waits = FuturesUnordered::from_iter(waits);
            tokio::select! {
                biased;
                Some(_) = waits.next() => {}
                // Each delete notifies, so this limits the iterations.
                () = async { sleep(MIN_UPLOAD_INTERVAL / 25).await; self.batch_added.notified().await } => {}
            }
        }
    }

    /// Removes the sections of the queues that a failure has closed. Their keys may be erased by now.
    fn remove_former_sections(&self, upload: &mut JournalUpload) {
        let JournalUpload { bytes, batches } = upload;
        let former_count = batches.len();
        batches.retain(|(id, _)| self.queues.lock().has_queue(*id));
        if batches.len() < former_count && !is_bug_planted("journal_retry_keeps_former_rows") {
            let mut journal = Journal::from_bytes(bytes).expect("this process encoded it");
            journal.sections.retain(|section| {
                let id = (section.namespace as NamespaceId, section.epoch);
                batches.iter().any(|(kept_id, _)| *kept_id == id)
            });
            *bytes = journal.to_bytes();
        }
    }

    async fn run_uploads(&self, store: &Store) {
        let mut stored_batches = BTreeMap::new();
        loop {
            let mut journal = Journal { backup_id: self.location.id, sections: Vec::new() };
            let mut batches = Vec::new();
            for (id, changes) in self.wait_for_published_changes().await {
                let last_batch = changes.get_last_batch();
                batches.push((id, last_batch));
                journal.sections.push(JournalSection {
                    last_batch: Some(last_batch),
                    previous_batch: stored_batches.get(&id).copied(),
                    ..changes.into_section(id).await
                });
            }
            let (bytes, next_time) = (journal.to_bytes(), Instant::now() + MIN_UPLOAD_INTERVAL);
            drop(journal);
            let upload_timeout = UPLOAD_TIMEOUT + Duration::from_micros(bytes.len() as u64 / 4);
            let upload = Mutex::new(JournalUpload { bytes, batches });
            let attempt = |is_retry| {
                let mut upload = upload.lock();
                self.remove_former_sections(&mut upload);
                self.upload_journal(store, upload.bytes.clone(), is_retry)
            };
            self.retry_until_done(upload_timeout, attempt).await;
            let batches = upload.into_inner().batches;
            self.queues.lock().record_upload(&batches);
            stored_batches.extend(batches);
            stored_batches.retain(|id, _| self.queues.lock().has_queue(*id));
            sleep_until(next_time).await;
        }
    }

    /// A copy that connected before the source's next pass is outdated from that pass on.
    async fn check_markers_after_passes(&self, store: &Store) {
        let mut checked_start_ms = None;
        loop {
            sleep(POLL_INTERVAL).await;
            let start_ms = self.progress.lock().as_ref().map(|progress| progress.start_ms);
            if (start_ms != checked_start_ms || self.is_foreign())
                && let Ok(markers) =
                    SourceMarkers::read_markers(&self.source_store, store, self.location.id).await
            {
                self.is_foreign.store(markers.is_own_store_outdated(), Relaxed);
                checked_start_ms = start_ms;
            }
        }
    }

    async fn poll_progress(&self, store: &Store) {
        loop {
            // An unreadable object only makes the lag grow.
            if let Ok(Some(progress)) = read_object::<BackupProgress>(store, PROGRESS_KEY).await
                && progress.backup_id == self.location.id
                && self.progress.lock().as_ref() != Some(&progress)
            {
                // Once a pass counts for an erasure, no row from before it may be uploaded (Z7).
                for (namespace, copy) in (0..).zip(&progress.namespaces) {
                    let byte_count = self.get_queued_bytes();
                    self.queues.lock().remove_copied_transactions(namespace, copy.last_batch);
                    yield_if_due(byte_count.saturating_sub(self.get_queued_bytes())).await;
                }
                *self.progress.lock() = Some(progress);
            }
            sleep(self.env.apply_jitter(POLL_INTERVAL)).await;
        }
    }
}
