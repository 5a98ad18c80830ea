//! Gives the backup's journal the deletes of a namespace, in the order of their batches (Z4).

use std::ops::RangeInclusive;

use tierkv_format::backup::JournalMigrations;
use tierkv_format::request::RequestRecord;
use tierkv_format::{Manifest, Position, Record};
use tierkv_runtime::instrument::is_bug_planted;

use super::inputs::Input;
use super::writer::{WriteState, Writer};
use crate::backup::{BackupLink, JournalEntry, JournalWait};
use crate::error::EngineError;
use crate::namespace::Namespace;

impl Writer {
    /// Records that the journal has none of the batches so far, unless it already has a queue.
    pub fn open_journal(&self, link: &BackupLink) {
        let state = self.state.lock();
        link.open_queue(&self.context, state.queue.get_last_batch());
    }

    /// Is [`BackupLink::find_unstored_deletes`] for one row, if there is a backup.
    pub fn find_unstored_deletes(&self, position: Position) -> Option<(bool, RangeInclusive<u64>)> {
        let (link, state) = (self.context.engine.backup.get_link()?, self.state.lock());
        Some(link.find_unstored_deletes(
            &self.context,
            state.queue.get_last_batch(),
            [position].into_iter(),
        ))
    }

    pub fn wait_for_journal(&self, link: &BackupLink) -> JournalWait {
        let state = self.state.lock();
        link.wait_for_entries(&self.context, state.queue.get_last_batch(), None)
    }

    /// The caller holds the lock of the write state.
    pub(super) fn journal_deletes(&self, entry: JournalEntry) -> Option<JournalWait> {
        Some(self.context.engine.backup.get_link()?.add_entry(&self.context, entry))
    }

    /// `records` are the results of one transaction without a delete (Z13). The caller holds the same lock.
    pub(super) fn add_dependent_rows(&self, batch: u64, records: Vec<Record>) {
        if let Some(link) = self.context.engine.backup.get_link() {
            let entry = JournalEntry { batch, records, ..JournalEntry::default() };
            link.add_transaction(&self.context, entry);
        }
    }

    /// Returns the wait of a repeated request, whose record is `input`, if it deleted anything.
    pub(super) fn wait_for_repeated_deletes(
        &self,
        state: &WriteState,
        input: &Input,
    ) -> Option<JournalWait> {
        let record = RequestRecord::parse(input.record.get_value()).ok()?;
        let link = record.is_journaled.then(|| self.context.engine.backup.get_link())??;
        let last_batch = state.queue.get_last_batch();
        Some(link.wait_for_entries(&self.context, last_batch, Some(record.recorded_at_ms)))
    }
}

impl Namespace {
    /// Returns once the backup has the published drops, if there is one.
    pub(crate) async fn journal_drops(&self) -> Result<(), EngineError> {
        if is_bug_planted("drop_ignores_journal") {
            return Ok(());
        }
        self.journal_published_change("journaling the drop to the backup", |batch, manifest| {
            let dropped_prefixes = Some(manifest.tree.dropped_prefixes.clone());
            JournalEntry { batch, dropped_prefixes, ..JournalEntry::default() }
        })
        .await
    }

    /// Returns once the backup has the published migrations and their floor, if there is one.
    pub(crate) async fn journal_migrations(&self) -> Result<(), EngineError> {
        if is_bug_planted("migration_ignores_journal") {
            self.journaled_backup.record_open_migrations();
            return Ok(());
        }
        self.journal_published_change(
            "journaling the migration to the backup",
            |batch, manifest| {
                let migrations = manifest
                    .ledger
                    .as_ref()
                    .map(|ledger| JournalMigrations::from_ledger(batch, ledger));
                JournalEntry { batch, migrations, ..JournalEntry::default() }
            },
        )
        .await?;
        self.journaled_backup.record_open_migrations();
        Ok(())
    }

    /// `create_entry` gets a new batch and the published manifest. `step` names the wait in its error.
    async fn journal_published_change(
        &self,
        step: &'static str,
        create_entry: impl FnOnce(u64, &Manifest) -> JournalEntry,
    ) -> Result<(), EngineError> {
        if !self.engine.backup.has_backup() {
            return Ok(());
        }
        // The change has no batch, and the journal orders its entries by batch.
        let slots = self.engine.get_cluster_record().get_slot_map().get_slots(self.id);
        self.writer.queue_filler_record(*slots.start());
        let wait = {
            let state = self.writer.state.lock();
            let entry = create_entry(state.queue.get_last_batch(), &self.get_published());
            self.writer.journal_deletes(entry)
        };
        let Some(mut wait) = wait else { return Ok(()) };
        wait.wait_for_result().await;
        wait.get_result().and_then(Result::ok).ok_or(EngineError::Timeout(step))
    }
}
