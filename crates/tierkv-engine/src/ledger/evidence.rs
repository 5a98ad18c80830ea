//! Issuing the receipts of ERASE, and checking them against the stored state.

use futures::future::join3;
use tierkv_format::ledger::{Deletion, LedgerEntry};
use tierkv_format::receipt::ReceiptSigner;
use tierkv_format::{Key, Record};
use tierkv_runtime::instrument::is_bug_planted;
use tokio::time::Instant;

use super::{Ledger, Source};
use crate::error::ReadError;
use crate::namespace::Namespace;
use crate::snapshot::get_live_record;

/// A receipt of format version 1 is a bare time. A smaller number is a mistake, such as the reply of DEL.
const EARLIEST_UNBOUND_RECEIPT_MS: u64 = 1_000_000_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErasureState {
    Pending,
    /// Every version from before the ERASE is physically gone, and the key has no later one.
    Complete,
    /// The key has a later version, which may be a restored copy.
    Rewritten,
    /// The stored data does not reflect the ERASE, as after a restore of an older backup.
    Lost,
    /// This cluster did not issue the receipt for this key.
    InvalidReceipt,
    /// The receipt has format version 1, which identifies neither its key nor its cluster.
    UnboundReceipt,
}

fn parse_unbound_receipt(receipt: &[u8]) -> Option<u64> {
    let time_ms = str::from_utf8(receipt).ok()?.parse().ok()?;
    (time_ms >= EARLIEST_UNBOUND_RECEIPT_MS).then_some(time_ms)
}

impl Ledger {
    fn get_signer(&self) -> ReceiptSigner {
        ReceiptSigner {
            ledger_key: self.key,
            cluster_id: self.engine.get_cluster_record().cluster_id,
        }
    }

    /// Returns `time_ms` of an entry of `batch`, or an earlier time at which that batch was visible.
    /// Entries keep their times if a repair lowers the namespace clock.
    fn limit_entry_time(&self, batch: u64, time_ms: u64) -> u64 {
        self.get_visible_ms(batch).map_or(time_ms, |visible_ms| visible_ms.min(time_ms))
    }

    pub fn create_receipt(&self, time_ms: u64, keys: &[Key<'_>]) -> String {
        self.get_signer().create_receipt(time_ms, keys.iter().map(|key| key.bytes))
    }
}

impl Namespace {
    /// Returns what `receipt` proves about `key` as of this call, so that no later write changes the
    /// result. It ends within `read_timeout`.
    pub fn check_erasure(
        &self,
        key: Key<'_>,
        receipt: &[u8],
    ) -> impl Future<Output = Result<ErasureState, ReadError>> + use<> {
        let deadline = Instant::now() + self.engine.config.read_timeout.get();
        let signed_ms = self.ledger.get_signer().verify_receipt(receipt, key.bytes);
        let unbound_ms = parse_unbound_receipt(receipt);
        let has_ledger = self.ledger.get_recording_key().is_some();
        let entry_keys = self.ledger.key.compute_row_keys(key);
        let [key_entry, erase_entry, field_entry] =
            entry_keys.map(|entry_key| self.load_stored_record(entry_key.view(), deadline));
        let expiry_key = self.ledger.key.compute_entry_key(key, Deletion::Expiry);
        let expiry_entry = self.load_stored_record(expiry_key.view(), deadline);
        let cleared_batch = self.get_generation()[0];
        let erased_before_ms = self.get_published().erased_before_ms;
        let unrecorded_entry = self
            .get_published()
            .tree
            .unrecorded_expiry
            .map(|expiry| LedgerEntry::for_expiry(expiry.last_batch, expiry.end_ms));
        let published_clock_ms = self.get_published_clock_ms();
        let record = self.load_stored_record(key, deadline);
        let is_dropped = self.get_tree().is_ok_and(|tree| {
            tree.get_dropped_prefixes()
                .iter()
                .any(|each| each.matches_key(key) && each.is_since(erased_before_ms))
        });
        let (ledger, is_cleared) = (
            self.ledger.clone(),
            self.ledger.is_cleared_since(Source::default(), erased_before_ms) || is_dropped,
        );
        async move {
            // The entries share a block, and so a request to the store.
            let (key_entry, erase_entry, field_entry) =
                join3(key_entry, erase_entry, field_entry).await;
            let get_batch = |entry: &Result<Option<Record>, ReadError>| {
                decode_entry(entry.clone().ok()?).ok()?.map(|entry| entry.batch)
            };
            let removal_batch =
                get_batch(&key_entry).max(get_batch(&erase_entry)).unwrap_or(0).max(cleared_batch);
            let erase_ms = match (signed_ms, unbound_ms) {
                // An unreadable entry is an error: `pending` would state that the key is unreadable.
                (Some(receipt_ms), _) => match decode_entry(erase_entry?)? {
                    // A later ERASE may have followed a restore, so only its completion is evidence.
                    Some(LedgerEntry { batch, receipt_ms: Some(erase_ms), .. })
                        if erase_ms >= receipt_ms =>
                    {
                        ledger.limit_entry_time(batch, erase_ms)
                    }
                    _ => return Ok(ErasureState::Lost),
                },
                (None, Some(receipt_ms)) if !has_ledger => receipt_ms,
                (None, Some(_)) => return Ok(ErasureState::UnboundReceipt),
                (None, None) => return Ok(ErasureState::InvalidReceipt),
            };
            match record.await? {
                Some(record) if get_live_record(&record, published_clock_ms)?.0.is_some() => {
                    return Ok(ErasureState::Rewritten);
                }
                None if erase_ms < erased_before_ms => {}
                // A tombstone or an expired row hides a version whose bytes still exist.
                _ => return Ok(ErasureState::Pending),
            }
            // Those bytes also outlast a tombstone that compaction has dropped, and a FLUSHALL.
            for entry in [key_entry, field_entry] {
                if let Some(LedgerEntry { batch, visible_ms, .. }) = decode_entry(entry?)?
                    && ledger.limit_entry_time(batch, visible_ms.unwrap_or(u64::MAX))
                        >= erased_before_ms
                {
                    return Ok(ErasureState::Pending);
                }
            }
            // So do those of a version that has expired, unless it was removed before.
            let expiry_entries = [decode_entry(expiry_entry.await?)?, unrecorded_entry];
            let has_expired = expiry_entries.iter().flatten().any(|entry| {
                entry.batch >= removal_batch && entry.visible_ms >= Some(erased_before_ms)
            });
            Ok(if is_cleared || has_expired {
                ErasureState::Pending
            } else {
                ErasureState::Complete
            })
        }
    }

    /// Returns whether the latest ERASE of `key` must be repeated, as of this call: `TIERKV UNBLOCK` or a
    /// later version may have followed it, or the backup may lack it.
    pub fn is_erasure_outdated(
        &self,
        key: Key<'_>,
    ) -> impl Future<Output = Result<bool, ReadError>> + use<> {
        let deadline = Instant::now() + self.engine.config.read_timeout.get();
        let load_entry = |kind| {
            self.load_stored_record(self.ledger.key.compute_entry_key(key, kind).view(), deadline)
        };
        let erase_entry = load_entry(Deletion::Erase);
        let other_entries = [Deletion::Key, Deletion::AnyField, Deletion::Expiry].map(load_entry);
        let (record, cleared_batch) =
            (self.load_stored_record(key, deadline), self.get_generation()[0]);
        // A drop counts as an entry of the next batch (J3).
        let manifest = self.get_published();
        let drops =
            manifest.tree.dropped_prefixes.iter().filter(|each| {
                each.matches_key(key) && !is_bug_planted("erasure_repeat_ignores_drop")
            });
        let removal_batch = drops.map(|each| each.batch + 1).fold(cleared_batch, u64::max);
        let unstored_deletes = self.writer.find_unstored_deletes(key.position);
        async move {
            let Some(erase) = decode_entry(erase_entry.await?)? else { return Ok(false) };
            let mut last_batch = removal_batch;
            for entry in other_entries {
                last_batch =
                    last_batch.max(decode_entry(entry.await?)?.map_or(0, |entry| entry.batch));
            }
            Ok(erase.is_unblocked
                || last_batch > erase.batch
                || record.await?.is_some_and(|record| record.get_kind().is_value())
                || unstored_deletes
                    .is_some_and(|(has_row, batches)| has_row || batches.contains(&erase.batch)))
        }
    }

    /// Returns the newest record of `key` as of this call, even a tombstone. Unlike a read, it does not
    /// put an erased key into the row cache.
    fn load_stored_record(
        &self,
        key: Key<'_>,
        deadline: Instant,
    ) -> impl Future<Output = Result<Option<Record>, ReadError>> + use<> {
        let (logged, key) = (self.rows.get_logged_record(key), key.to_owned_key());
        async move {
            match logged? {
                (None, tree) => Ok(tree.get(key.view(), deadline).await?),
                (record, _) => Ok(record),
            }
        }
    }
}

fn decode_entry(record: Option<Record>) -> Result<Option<LedgerEntry>, ReadError> {
    let Some(record) = record else { return Ok(None) };
    Ok(LedgerEntry::from_record(record.view())?)
}
