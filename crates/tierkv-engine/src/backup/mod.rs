//! The source's side of a backup: its deletes and its erasure wait for the second bucket (Z1, Z4, Z5, Z7).

mod forgotten;
mod journal;
mod late_uploads;
mod link;
mod markers;
mod reader;
mod settings;
mod source;
mod transaction_rows;

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use forgotten::FormerStore;
pub(crate) use journal::{JournalEntry, JournalWait};
pub use late_uploads::TOOL_UPLOAD_LEASE;
pub(crate) use link::BackupLink;
pub use markers::SourceMarkers;
pub use source::{
    BackupConnector, UnknownSource, find_cluster_record, is_source_store, probe_source_store,
    read_unless_absent,
};
use tierkv_format::backup::BackupLocation;
use tierkv_format::ledger::LedgerInfo;
use tierkv_format::{ClusterRecord, Manifest};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tierkv_runtime::{Task, TaskClass};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::engine::Engine;
use crate::error::EngineError;
use crate::namespace::Namespace;
use crate::settings::ClusterSettings;

/// The other buckets that one revision of the cluster record names.
#[derive(Default)]
struct Copies {
    revision: u64,
    link: Option<(Arc<BackupLink>, Task<()>)>,
    former_stores: Vec<BackupLocation>,
    /// One for each of `former_stores`, which closes its fence.
    fence_tasks: Vec<Task<()>>,
    /// When `former_stores` last became shorter.
    forget_time: Option<Instant>,
}

#[derive(Default)]
pub(crate) struct BackupState {
    /// Each delete reads this, so that it takes no lock without a backup.
    has_backup: AtomicBool,
    copies: watch::Sender<Copies>,
}

impl BackupState {
    #[inline]
    pub fn has_backup(&self) -> bool {
        self.has_backup.load(SeqCst)
    }

    pub fn get_link(&self) -> Option<Arc<BackupLink>> {
        self.copies.borrow().link.as_ref().map(|(link, _)| link.clone())
    }

    pub fn get_former_store_count(&self) -> usize {
        self.copies.borrow().former_stores.len()
    }
}

/// What the owner of a namespace has journaled.
#[derive(Default)]
pub(crate) struct JournaledBackup {
    /// The backup that has every delete since the published batches, or 0.
    backup_id: AtomicU64,
    /// The backup has every migration whose start was acknowledged.
    has_open_migrations: AtomicBool,
}

impl JournaledBackup {
    pub fn new(manifest: &Manifest) -> Self {
        Self { backup_id: manifest.backup_id.into(), ..Self::default() }
    }

    pub fn has_open_migrations(&self) -> bool {
        self.has_open_migrations.load(SeqCst)
    }

    pub fn record_open_migrations(&self) {
        self.has_open_migrations.store(true, SeqCst);
    }

    pub fn update_proposal(&self, proposal: &mut Manifest) {
        proposal.backup_id = self.backup_id.load(SeqCst);
    }
}

impl Engine {
    /// Returns the write queue's memory without the rows that it holds for the backup, which delay no commit.
    pub(crate) fn get_backlog_bytes(&self) -> usize {
        let link =
            self.backup.get_link().filter(|_| !is_bug_planted("backup_rows_count_as_backlog"));
        self.queue_memory
            .get_used_bytes()
            .saturating_sub(link.map_or(0, |link| link.get_queued_bytes()))
    }

    fn start_fence_task(&self, location: &BackupLocation) -> Option<Task<()>> {
        let former_store = FormerStore {
            env: self.env.clone(),
            own_store: self.store.clone(),
            connector: self.config.backup_connector.clone()?,
            location: location.clone(),
        };
        Some(self.env.spawn(TaskClass::Control, former_store.close_fence()))
    }

    /// Call it before the revision of `record` can be published (B5).
    pub(crate) fn adopt_backup(&self, record: &ClusterRecord) {
        self.backup.copies.send_if_modified(|copies| {
            if record.revision < copies.revision {
                return false;
            }
            copies.revision = record.revision;
            if record.former_stores.len() < copies.former_stores.len() {
                copies.forget_time = Some(Instant::now());
            }
            if copies.former_stores != record.former_stores {
                copies.former_stores.clone_from(&record.former_stores);
                let start_task = |location| self.start_fence_task(location);
                copies.fence_tasks = record.former_stores.iter().filter_map(start_task).collect();
            }
            if copies.link.as_ref().map(|(link, _)| &link.location) == record.backup.as_ref() {
                copies.link.iter().for_each(|(link, _)| link.adopt_record(record));
                return false;
            }
            copies.link = record.backup.clone().map(|location| {
                tracing::info!(url = location.url, "deletes now wait for the backup");
                let link = Arc::new(BackupLink::new(self, location, record));
                (link.clone(), self.env.spawn(TaskClass::Control, link.run()))
            });
            self.backup.has_backup.store(copies.link.is_some(), SeqCst);
            true
        });
    }
}

impl Namespace {
    /// Publishes the ID of each new backup, once no delete can miss both its journal and its first copy (Z1).
    pub(crate) async fn announce_backups(self: Arc<Self>) {
        let mut copies = self.engine.backup.copies.subscribe();
        loop {
            let announce = async {
                let link = self.engine.backup.get_link();
                link.iter().for_each(|link| self.writer.open_journal(link));
                let backup_id = link.as_ref().map_or(0, |link| link.location.id);
                if backup_id != self.get_published().backup_id {
                    if let Some(link) = link {
                        link.wait_until_connected().await;
                    }
                    if !is_bug_planted("backup_starts_before_queued_deletes") {
                        self.wait_for_queued_writes().await?;
                    }
                    self.journaled_backup.backup_id.store(backup_id, SeqCst);
                    self.publish_barrier().await?;
                }
                self.journal_inherited_migrations().await;
                std::future::pending::<Result<(), EngineError>>().await
            };
            tokio::select! {
                biased;
                _ = copies.changed() => {}
                _ = announce => return,
            }
        }
    }

    /// A former owner of release 0.3.0 has not journaled the migrations that it opened.
    async fn journal_inherited_migrations(&self) {
        let is_open = |ledger: &LedgerInfo| !ledger.open_migrations.is_empty();
        while !self.journaled_backup.has_open_migrations()
            && self.get_published().ledger.as_ref().is_some_and(is_open)
            && !is_bug_planted("inherited_migration_ignores_journal")
            && self.journal_migrations().await.is_err()
        {
            self.sleep_until_backup_check().await;
        }
    }

    /// Returns once no other bucket holds data of this namespace that died before `time_ms` (Z7).
    pub(crate) async fn wait_for_backup_erasure(&self, time_ms: u64) {
        // The pass must start after the uploads of this namespace's journal.
        let (mut journal_wait, mut earliest_pass_ms) = (None, None);
        loop {
            let is_backup_clean = self.engine.backup.get_link().is_none_or(|link| {
                let wait = journal_wait.get_or_insert_with(|| self.writer.wait_for_journal(&link));
                match wait.get_result() {
                    Some(Ok(())) => _ = earliest_pass_ms.get_or_insert(self.get_time_ms()),
                    Some(Err(_)) => journal_wait = None,
                    None => {}
                }
                link.get_progress(self.id).zip(earliest_pass_ms).is_some_and(
                    |((start_ms, progress), earliest_ms)| {
                        start_ms >= earliest_ms && progress.cleaned_before_ms >= time_ms
                    },
                )
            });
            if (is_backup_clean && self.engine.backup.get_former_store_count() == 0)
                || is_bug_planted("erasure_ignores_backup")
            {
                return;
            }
            self.sleep_until_backup_check().await;
        }
    }

    async fn sleep_until_backup_check(&self) {
        record_probe("engine.erasure_waits_for_backup");
        let get_delay = |settings: &ClusterSettings| {
            settings.get_erasure_check_interval().min(Duration::from_secs(5))
        };
        self.engine.sleep_by_settings(get_delay).await;
    }
}
