//! The source's side of a backup: its deletes and its erasure wait for the second bucket (Z1, Z4, Z5, Z7).

mod journal;
mod late_uploads;
mod link;
mod reader;
mod settings;
mod source;

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

pub(crate) use journal::{JournalEntry, JournalWait};
pub use late_uploads::TOOL_UPLOAD_LEASE;
pub(crate) use link::BackupLink;
pub use source::{BackupConnector, find_cluster_record, is_source_store, read_unless_absent};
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
    former_store_count: usize,
    /// When `former_store_count` last fell.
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
        self.copies.borrow().former_store_count
    }
}

/// The backup for which a namespace has journaled every delete since its published batches, or 0.
#[derive(Default)]
pub(crate) struct JournaledBackup(AtomicU64);

impl JournaledBackup {
    pub fn new(manifest: &Manifest) -> Self {
        Self(manifest.backup_id.into())
    }

    pub fn update_proposal(&self, proposal: &mut Manifest) {
        proposal.backup_id = self.0.load(SeqCst);
    }
}

impl Engine {
    /// Call it before the revision of `record` can be published (B5).
    pub(crate) fn adopt_backup(&self, record: &ClusterRecord) {
        self.backup.copies.send_if_modified(|copies| {
            if record.revision < copies.revision {
                return false;
            }
            copies.revision = record.revision;
            if record.former_stores.len() < copies.former_store_count {
                copies.forget_time = Some(Instant::now());
            }
            copies.former_store_count = record.former_stores.len();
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
                    self.journaled_backup.0.store(backup_id, SeqCst);
                    self.publish_barrier().await?;
                }
                std::future::pending::<Result<(), EngineError>>().await
            };
            tokio::select! {
                biased;
                _ = copies.changed() => {}
                _ = announce => return,
            }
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
