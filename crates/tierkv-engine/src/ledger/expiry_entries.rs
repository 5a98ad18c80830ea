//! Entries for the versions of an erased key that end without a delete: by expiry, or by an import.
//!
//! Compaction drops the last record of such a key before its copies are gone, so ERASURE needs the time
//! of that end. Writes are blind, so a flush adds the entry if the filters cannot exclude an ERASE.

use std::sync::Arc;

use tierkv_format::Manifest;
use tierkv_format::key::is_request;
use tierkv_format::ledger::{LedgerKey, UnrecordedExpiry};
use tierkv_tree::{
    FlushInput, LogContent, Tree, TreeEdit, insert_entries, list_expiry_entries, merge_intact_logs,
};

use super::Ledger;
use crate::error::EngineError;
use crate::namespace::Namespace;

impl Ledger {
    /// Adds the entries to `input`, which follows the runs of `tree` and was visible at `now_ms`.
    pub async fn add_expiry_entries(&self, input: &mut FlushInput, tree: &Tree, now_ms: u64) {
        let Some(ledger_key) = self.get_recording_key() else { return };
        let entries =
            list_expiry_entries(ledger_key, &input.records, input.last_batch, tree, now_ms).await;
        insert_entries(&mut input.records, entries).await;
    }
}

impl Namespace {
    /// Keeps all receipts so far pending for one erasure cycle, because the rows may lack their entries.
    pub(super) async fn delay_receipts(self: &Arc<Self>) -> Result<(), EngineError> {
        let last_batch = self.wait_for_queued_writes().await?;
        let expiry = UnrecordedExpiry { last_batch, end_ms: self.wait_for_deletion_time().await };
        self.publish_edit(TreeEdit::add_unrecorded_expiry(expiry), self.create_upload_scope()).await
    }
}

/// Adds the entries to the last of `logs`, which are about to become one run of `tree`. It does nothing
/// unless the ledger of `manifest` has `ledger_key`.
pub async fn add_log_expiry_entries(
    ledger_key: &LedgerKey,
    manifest: &Manifest,
    tree: &Tree,
    logs: &mut [LogContent],
) {
    let fingerprint = manifest.ledger.as_ref().map(|ledger| ledger.key_fingerprint);
    if fingerprint != Some(ledger_key.get_fingerprint()) {
        return;
    }
    let select_readable = |log: &LogContent| {
        let is_cleared = Some(log.entry.batch) <= manifest.tree.cleared_through_batch;
        let records =
            log.records.iter().filter(|record| !is_cleared || is_request(record.get_position()));
        LogContent {
            entry: log.entry.clone(),
            records: records.cloned().collect(),
            damaged: vec![],
        }
    };
    let records = merge_intact_logs(&Vec::from_iter(logs.iter().map(select_readable)));
    let Some(last_log) = logs.last_mut() else { return };
    let entries =
        list_expiry_entries(ledger_key, &records, last_log.entry.batch, tree, manifest.clock_ms)
            .await;
    insert_entries(&mut last_log.records, entries).await;
}
