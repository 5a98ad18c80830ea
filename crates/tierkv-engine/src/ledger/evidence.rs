//! Issuing the receipts of ERASE, and checking them against the stored state.

use tierkv_format::ledger::{Deletion, LedgerEntry};
use tierkv_format::receipt::ReceiptSigner;
use tierkv_format::{Key, Record, RecordKind};
use tokio::time::Instant;

use super::Ledger;
use crate::error::ReadError;
use crate::namespace::Namespace;

/// A receipt of format version 1 is a bare time. A smaller number is a mistake, such as the reply of DEL.
const EARLIEST_UNBOUND_RECEIPT_MS: u64 = 1_000_000_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErasureState {
    Pending,
    /// Every version from before the ERASE is physically gone, and the key has no later one.
    Complete,
    /// The earlier versions are gone, but the key has a later one, which may be a restored copy.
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
        let entry_key = self.ledger.key.compute_entry_key(key, Deletion::Erase);
        let entry = self.load_stored_record(entry_key.view(), deadline);
        let erased_before_ms = self.get_published().erased_before_ms;
        let record = self.load_stored_record(key, deadline);
        async move {
            let erase_ms = match (signed_ms, unbound_ms) {
                (Some(receipt_ms), _) => match entry.await.and_then(get_erase_time_ms) {
                    // A later ERASE may have followed a restore, so only its completion is evidence.
                    Ok(Some(erase_ms)) if erase_ms >= receipt_ms => erase_ms,
                    Ok(_) => return Ok(ErasureState::Lost),
                    Err(ReadError::Tree(_)) if receipt_ms >= erased_before_ms => {
                        return Ok(ErasureState::Pending);
                    }
                    Err(error) => return Err(error),
                },
                (None, Some(receipt_ms)) if !has_ledger => receipt_ms,
                (None, Some(_)) => return Ok(ErasureState::UnboundReceipt),
                (None, None) => return Ok(ErasureState::InvalidReceipt),
            };
            if erase_ms >= erased_before_ms {
                return Ok(ErasureState::Pending);
            }
            Ok(match record.await?.map(|record| record.get_kind()) {
                None => ErasureState::Complete,
                // It hides a later version, whose bytes still exist.
                Some(RecordKind::Tombstone) => ErasureState::Pending,
                Some(_) => ErasureState::Rewritten,
            })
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

fn get_erase_time_ms(entry: Option<Record>) -> Result<Option<u64>, ReadError> {
    let Some(record) = entry else { return Ok(None) };
    Ok(LedgerEntry::from_record(record.view())?.and_then(|entry| entry.receipt_ms))
}
