//! The reply of ERASE: its time, and one authentication tag for each key. See `crates/tierkv-format/formats/ledger.md`.

use crate::ledger::LedgerKey;
use crate::request::compute_digest;

const TAG_BYTES: usize = 12;

/// Issues and verifies the receipts of one cluster.
#[derive(Clone, Copy)]
pub struct ReceiptSigner {
    pub ledger_key: LedgerKey,
    pub cluster_id: u64,
}

impl ReceiptSigner {
    fn compute_tag(&self, time_ms: u64, key: &[u8]) -> String {
        let parts = [&self.cluster_id.to_le_bytes()[..], &time_ms.to_le_bytes(), key];
        hex::encode(&compute_digest(&self.ledger_key.0, b"receipt", parts)[..TAG_BYTES])
    }

    pub fn create_receipt<'a>(&self, time_ms: u64, keys: impl Iterator<Item = &'a [u8]>) -> String {
        keys.fold(time_ms.to_string(), |receipt, key| {
            receipt + "-" + &self.compute_tag(time_ms, key)
        })
    }

    /// Returns the time of `receipt`, if this cluster issued it for `key`. An ERASE of several slots
    /// returns their receipts, separated by commas.
    pub fn verify_receipt(&self, receipt: &[u8], key: &[u8]) -> Option<u64> {
        receipt
            .split(|byte| *byte == b',')
            .take(crate::SLOT_COUNT)
            .find_map(|part| self.verify_slot_receipt(part, key))
    }

    fn verify_slot_receipt(&self, receipt: &[u8], key: &[u8]) -> Option<u64> {
        let mut parts = str::from_utf8(receipt).ok()?.split('-');
        let time_ms = parts.next()?.parse().ok()?;
        // `blake3::Hash` compares in constant time.
        let expected = blake3::hash(self.compute_tag(time_ms, key).as_bytes());
        let mut tags = parts.take_while(|tag| tag.len() == 2 * TAG_BYTES);
        tags.any(|tag| blake3::hash(tag.as_bytes()) == expected).then_some(time_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn receipt_is_bound_to_its_keys_time_and_cluster() {
        let signer = ReceiptSigner { ledger_key: LedgerKey::from_secret(b"secret"), cluster_id: 1 };
        let receipt = signer.create_receipt(25, [&b"a"[..], b"b"].into_iter());
        assert_eq!(receipt, "25-46fd8d310b108bcaada6af1b-a79aa6fe37d299490be435ff");
        let times = [b"a", b"b", b"c"].map(|key| signer.verify_receipt(receipt.as_bytes(), key));
        assert_eq!(times, [Some(25), Some(25), None]);
        for invalid in [&receipt[1..], &receipt[..20], "25", "25-", ""] {
            assert_eq!(signer.verify_receipt(invalid.as_bytes(), b"a"), None, "{invalid}");
        }
        let other_key = LedgerKey::from_secret(b"other");
        for other in [
            ReceiptSigner { cluster_id: 2, ..signer },
            ReceiptSigner { ledger_key: other_key, ..signer },
        ] {
            assert_eq!(other.verify_receipt(receipt.as_bytes(), b"a"), None);
        }
    }
}
