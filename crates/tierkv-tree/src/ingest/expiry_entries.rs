//! The ledger entries for the rows of an ingest that remove an erased key, or that expire (L7).

use tierkv_format::ledger::{Deletion, LedgerEntry, LedgerKey, find_end_ms};
use tierkv_format::{IngestInfo, Position, Record, RecordRef};
use tierkv_runtime::yield_if_due;

use super::VerifyError;
use super::deletions::{Cutoff, PROBE_COST_BYTES};
use crate::tree::Tree;

impl Tree {
    /// `records` and `positions` are as for [`Self::find_deleted_data`]. `ingest` is open at `now_ms`,
    /// so every erasure cycle that passes that time waits for it.
    pub(super) async fn list_ingest_expiry_entries<'a>(
        &self,
        ledger_key: &LedgerKey,
        ingest: &IngestInfo,
        now_ms: u64,
        records: impl Iterator<Item = RecordRef<'a>>,
        positions: &[Position],
    ) -> Result<Vec<Record>, VerifyError> {
        let (mut ending_records, mut ending_positions) = (Vec::new(), Vec::new());
        for (record, position) in records.zip(positions) {
            if !record.get_kind().is_value() || record.has_expired_data(u64::MAX) {
                ending_records.push(record);
                ending_positions.push(*position);
            }
            yield_if_due(PROBE_COST_BYTES).await;
        }
        let stored_keys = self.load_entries(&ending_positions, Cutoff::ALL_ENTRIES).await?;
        let erased_keys = stored_keys.iter().filter(|key| Deletion::Erase.is_kind_of(key.view()));
        let erased_positions = Vec::from_iter(erased_keys.map(|key| key.position));
        let mut entries = Vec::new();
        for (record, position) in ending_records.into_iter().zip(ending_positions) {
            yield_if_due(PROBE_COST_BYTES).await;
            if erased_positions.binary_search(&position).is_err() {
                continue;
            }
            yield_if_due(record.as_bytes().len()).await;
            let end_ms = if record.get_kind().is_value() { find_end_ms(record) } else { Some(0) };
            entries.extend(end_ms.map(|end_ms| {
                let entry_key = ledger_key.compute_entry_key(record.get_key(), Deletion::Expiry);
                LedgerEntry::for_expiry(ingest.barrier_batch, end_ms.max(now_ms))
                    .to_record(entry_key.view())
            }));
        }
        Ok(entries)
    }
}
