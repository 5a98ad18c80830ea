//! A record of the deletion ledger, and its retention. The target `manifest` covers `LedgerInfo`.
#![no_main]

use libfuzzer_sys::fuzz_target;
use tierkv_format::ledger::{Deletion, LedgerEntry, LedgerKey};
use tierkv_format::{Key, RecordRef, Retention};
use tierkv_fuzz::write_seeds;

const FLOOR_MS: u64 = 10;

fuzz_target!(init: write_seeds("ledger", create_seeds()), |input: &[u8]| check_record(input));

fn check_record(input: &[u8]) {
    let Ok((record, _)) = RecordRef::parse(input) else { return };
    let Ok(Some(entry)) = LedgerEntry::from_record(record) else { return };
    assert_eq!(LedgerEntry::from_record(entry.to_record(record.get_key()).view()), Ok(Some(entry)));
    let retention = Retention {
        ledger_floor_ms: FLOOR_MS,
        ledger_commit: Some((5, 20)),
        ..Retention::default()
    };
    let Some(replacement) = record.apply_retention(retention).unwrap() else { return };
    match LedgerEntry::from_record(replacement.view()).unwrap() {
        Some(replacement) => {
            assert!(entry.visible_ms.is_none() && entry.batch <= 5);
            assert_eq!(replacement, LedgerEntry { visible_ms: Some(20), ..entry });
        }
        None => assert!(entry.receipt_ms.is_none() && entry.visible_ms.unwrap() < FLOOR_MS),
    }
}

fn create_seeds() -> [Vec<u8>; 3] {
    let key = LedgerKey::from_secret(b"secret")
        .compute_entry_key(Key { position: 2, bytes: b"key" }, Deletion::Key);
    [(None, None), (Some(1), None), (Some(1), Some(1))].map(|(visible_ms, receipt_ms)| {
        let record = LedgerEntry { batch: 1, visible_ms, receipt_ms, ..LedgerEntry::default() }
            .to_record(key.view());
        record.view().as_bytes().to_vec()
    })
}
