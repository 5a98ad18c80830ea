//! A copy of a cluster in a second bucket. See `docs/design/protocol.md`, rules Z1 to Z11.
//!
//! A *pass* copies every namespace, and then deletes the journal objects that it listed at its start,
//! and whose changes the copies have.

mod cutover;
mod forget;
mod journal;
mod namespace;
mod objects;
mod promotion;
mod registration;
mod repair;
mod restore_entries;
mod scripts;
mod upload_lease;

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
pub use forget::{DestructionEvidence, ForgetOutcome};
use futures::{StreamExt, stream};
use journal::{JournalComparison, ListedJournal};
use namespace::{NamespaceState, NotAnnounced};
pub(crate) use objects::{delete_objects, retry_step, store_object};
use objects::{list_journal, read_object, replace_object};
pub use promotion::{PromotionOptions, PromotionSummary};
pub use registration::BackupSource;
pub use repair::BackupRepairSummary;
use tierkv_engine::{ClusterSettings, LogReader, SourceMarkers, UnknownSource};
use tierkv_format::backup::{
    BackupFence, BackupProgress, CurrentScripts, FENCE_KEY, NamespaceProgress, PROGRESS_KEY,
};
use tierkv_format::{ClusterRecord, Manifest, NamespaceId};
use tierkv_runtime::TaskClass;
use tierkv_runtime::instrument::is_bug_planted;
use tierkv_store::Priority;
use tierkv_tree::TreeContext;
use tokio::sync::{Mutex, Semaphore};
use tokio::time::{Instant, sleep};

use crate::Admin;
use crate::cluster_record::recover_record;

const MAX_PASS_INTERVAL: Duration = Duration::from_secs(20);
const CONCURRENT_NAMESPACE_COUNT: usize = 48;
/// Each pass lists this many namespaces of the backup in turn, to find lost objects.
const LISTED_NAMESPACE_COUNT: usize = 4;
/// The memory of the table objects that are being copied.
const MAX_COPIED_BYTES: u64 = 1 << 30;
/// A node of a large cluster reads the cluster record less often than once a minute.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(120);
/// A long pass renews the source's markers this often, also because it may wait for a node that waits for them.
const MARKER_INTERVAL: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// A namespace fails after this many attempts in a row that copied nothing new.
const MAX_ATTEMPT_COUNT: u32 = 5;

/// An error that no repetition ends.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct BackupEnded(String);

impl BackupEnded {
    fn for_promotion() -> Self {
        Self("the backup was promoted or destroyed".into())
    }

    fn for_outdated_source() -> Self {
        Self(format!(
            "{}; promote the backup, or run `tierkv backup --forget`. Only if the cluster has moved \
             here with every write, add --accept-new-endpoint",
            UnknownSource::Outdated
        ))
    }
}

/// What is known of the nodes of a backup's source.
#[derive(Clone, Copy, PartialEq, Eq)]
enum SourceState {
    MayRun,
    /// No node ran at some time after the registration, so every later owner journals from its start (Z1).
    WasStopped,
    /// A cutover has found all nodes stopped, and its last pass follows.
    Retiring,
    /// No node can run again, so no owner will reuse the batch numbers of the following logs (Z8).
    Retired,
}

#[derive(Clone, Debug)]
pub struct PassSummary {
    /// The backup has every write that was acknowledged before this time.
    pub start_ms: u64,
    pub copied_bytes: u64,
    /// The time between the starts of two passes of a continuous backup.
    pub interval: Duration,
    /// Describes each script or journal object that the pass could not read, and left as it was.
    pub problems: Vec<String>,
}

struct PassStart {
    start_ms: u64,
    journal: Arc<ListedJournal>,
    /// The source's.
    record: ClusterRecord,
    scripts: Option<CurrentScripts>,
    /// See [`PassSummary::problems`].
    problems: Vec<String>,
}

/// Several processes may run passes at once, and each may stop at any request.
pub struct Backup {
    id: u64,
    source: Admin,
    copy: Admin,
    source_state: parking_lot::Mutex<SourceState>,
    /// A revision of the source's cluster record that has this backup's location.
    registered_revision: OnceLock<u64>,
    source_context: Arc<TreeContext>,
    namespaces: Vec<Mutex<NamespaceState>>,
    proven_scripts: Mutex<BTreeSet<String>>,
    copy_permits: Semaphore,
    copied_bytes: AtomicU64,
    next_listed_index: AtomicUsize,
}

impl Backup {
    /// `copy` is the result of [`Admin::register_backup`]. `is_source_stopped` means that no node ran
    /// at some time after that call.
    pub fn new(source: Admin, copy: Admin, is_source_stopped: bool) -> Arc<Self> {
        Arc::new(Self {
            id: copy.cluster_record.source.as_ref().map_or(0, |source| source.id),
            source_context: source.create_tree_context(),
            namespaces: (0..source.cluster_record.namespace_count)
                .map(|_| Mutex::default())
                .collect(),
            source,
            copy,
            source_state: parking_lot::Mutex::new(match is_source_stopped {
                true => SourceState::WasStopped,
                false => SourceState::MayRun,
            }),
            registered_revision: OnceLock::new(),
            proven_scripts: Mutex::default(),
            copy_permits: Semaphore::new(MAX_COPIED_BYTES as usize),
            copied_bytes: AtomicU64::default(),
            next_listed_index: AtomicUsize::default(),
        })
    }

    /// `report_progress` gets the number of finished namespaces.
    pub async fn run_pass(
        self: &Arc<Self>,
        is_continuous: bool,
        report_progress: impl Fn(usize),
    ) -> Result<PassSummary> {
        let former_bytes = self.copied_bytes.load(Relaxed);
        let PassStart { start_ms, journal, record, scripts, mut problems } =
            retry_step(|| self.start_pass()).await?;
        let settings = ClusterSettings::default().apply_stored(&record.settings);
        let namespaces = tokio::select! {
            biased;
            namespaces = self.copy_namespaces(&journal, report_progress) => namespaces?,
            never = self.renew_markers() => match never {},
        };
        let progress =
            BackupProgress { backup_id: self.id, start_ms, is_continuous, namespaces, scripts };
        problems.extend(self.finish_pass(progress, &journal.keys).await?);
        Ok(PassSummary {
            start_ms,
            copied_bytes: self.copied_bytes.load(Relaxed) - former_bytes,
            interval: MAX_PASS_INTERVAL.min(settings.erasure_deadline / 32),
            problems,
        })
    }

    /// Copies the settings and scripts.
    async fn start_pass(&self) -> Result<PassStart> {
        let store = &self.copy.store;
        let start_ms = store.read_validated_time_ms().await?;
        let journal = Arc::new(ListedJournal::new(list_journal(store).await?));
        let script_keys = scripts::list_scripts(store).await?;
        self.check_fence().await?;
        self.read_markers().await?;
        let record = self.source.copy_record(&self.copy.store, self.id).await?;
        self.registered_revision.get_or_init(|| record.backup_revision.unwrap_or(record.revision));
        let (scripts, problems) = self.copy_scripts(&script_keys).await?;
        Ok(PassStart { start_ms, journal, record, scripts, problems })
    }

    /// Fails if the source is an outdated copy (Z9).
    async fn read_markers(&self) -> Result<SourceMarkers<'_>> {
        let markers =
            SourceMarkers::read_markers(&self.source.store, &self.copy.store, self.id).await?;
        ensure!(!markers.is_own_store_outdated(), BackupEnded::for_outdated_source());
        Ok(markers)
    }

    async fn record_pass(&self) -> Result<()> {
        Ok(self.read_markers().await?.record_pass().await?)
    }

    async fn renew_markers(&self) -> Infallible {
        loop {
            sleep(MARKER_INTERVAL).await;
            // The end of the pass repeats this, and reports the error.
            let _ = self.record_pass().await;
        }
    }

    async fn check_fence(&self) -> Result<()> {
        match read_object::<BackupFence>(&self.copy.store, FENCE_KEY).await? {
            Some(fence) if fence == BackupFence::for_open_backup(self.id) => Ok(()),
            Some(_) => bail!(BackupEnded::for_promotion()),
            None => {
                recover_record(&self.copy.store).await.context("the backup may be destroyed")?;
                bail!("the backup lacks {FENCE_KEY}; promote it, or destroy and forget it")
            }
        }
    }

    /// A namespace that fails does not stop the others.
    async fn copy_namespaces(
        self: &Arc<Self>,
        journal: &Arc<ListedJournal>,
        report_progress: impl Fn(usize),
    ) -> Result<Vec<NamespaceProgress>> {
        // The namespaces of one stream share their downloads if they run together.
        let mut order = Vec::new();
        let first_listed = self.next_listed_index.fetch_add(LISTED_NAMESPACE_COUNT, Relaxed);
        for index in first_listed..first_listed + LISTED_NAMESPACE_COUNT {
            self.namespaces[index % self.namespaces.len()].lock().await.is_listing_due = true;
        }
        for (namespace, state) in (0..).zip(&self.namespaces) {
            order.push((state.lock().await.stream, namespace));
        }
        order.sort_unstable();
        let reader = Arc::new(LogReader::for_many_namespaces(&self.source.store, Priority::Warmup));
        let deadline = Instant::now() + ANNOUNCEMENT_TIMEOUT;
        let start_copy = |(_, namespace): (_, NamespaceId)| {
            let (backup, reader, journal) = (self.clone(), reader.clone(), journal.clone());
            let task = async move {
                (namespace, backup.copy_with_retries(namespace, reader, &journal, deadline).await)
            };
            self.copy.env.spawn(TaskClass::Background, task)
        };
        let mut copies =
            stream::iter(order).map(start_copy).buffer_unordered(CONCURRENT_NAMESPACE_COUNT);
        let mut namespaces = vec![NamespaceProgress::default(); self.namespaces.len()];
        let (mut done_count, mut errors) = (0, Vec::new());
        while let Some((namespace, result)) = copies.next().await {
            match result {
                Ok(progress) => namespaces[usize::from(namespace)] = progress,
                Err(error) if error.is::<BackupEnded>() => return Err(error),
                Err(error) => errors.push(error.context(format!("namespace {namespace}"))),
            }
            done_count += 1;
            report_progress(done_count);
            // So many failures mean an outage, for which each further namespace would wait too.
            if errors.len() > CONCURRENT_NAMESPACE_COUNT {
                break;
            }
        }
        errors.into_iter().next().map_or(Ok(namespaces), Err)
    }

    async fn copy_with_retries(
        self: &Arc<Self>,
        namespace: NamespaceId,
        mut reader: Arc<LogReader>,
        journal: &ListedJournal,
        announcement_deadline: Instant,
    ) -> Result<NamespaceProgress> {
        let mut state = self.namespaces[usize::from(namespace)].lock().await;
        let mut failure_count = 0;
        loop {
            let stored_count = state.stored.len();
            let copy = self.copy_namespace(namespace, &mut state, &reader, journal);
            let error = match Box::pin(copy).await {
                Ok(progress) => return Ok(progress),
                Err(error) => error,
            };
            let is_waiting = error.is::<NotAnnounced>() && Instant::now() < announcement_deadline;
            // During a long copy, compactions delete objects of the manifest that it started with.
            failure_count =
                if is_waiting || state.stored.len() > stored_count { 0 } else { failure_count + 1 };
            ensure!(failure_count < MAX_ATTEMPT_COUNT && !error.is::<BackupEnded>(), error);
            sleep(RETRY_DELAY * (1 << failure_count)).await;
            reader = Arc::new(LogReader::for_one_namespace(&self.source.store, Priority::Warmup));
        }
    }

    /// Returns the manifest that the last attempt copied of each namespace.
    async fn list_copies(&self) -> Vec<Manifest> {
        let mut copies = Vec::new();
        for state in &self.namespaces {
            copies.push(state.lock().await.copied.clone());
        }
        copies
    }

    /// Deletes those of `journal_keys` whose changes the copies have, and publishes `progress` unless
    /// they lack any (Z3). Returns a problem for each unreadable object.
    async fn finish_pass(
        &self,
        mut progress: BackupProgress,
        journal_keys: &BTreeSet<String>,
    ) -> Result<Vec<String>> {
        let (store, copies) = (&self.copy.store, self.list_copies().await);
        if is_bug_planted("backup_deletes_later_journal") {
            objects::delete_journal(store).await?;
        }
        let journal =
            JournalComparison::read_objects(store, self.id, journal_keys, &copies).await?;
        retry_step(|| delete_objects(store, journal.copied_keys.clone())).await?;
        retry_step(|| self.record_pass()).await?;
        journal.ensure_copied()?;
        // An unreadable object may hold erased rows.
        if !journal.unreadable_keys.is_empty() {
            progress.namespaces.iter_mut().for_each(|each| each.cleaned_before_ms = 0);
        }
        retry_step(|| replace_object(store, PROGRESS_KEY, &progress, |stored| *stored == progress))
            .await?;
        Ok(journal.list_problems())
    }
}
