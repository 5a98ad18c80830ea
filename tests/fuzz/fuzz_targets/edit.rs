//! Consecutive records, as the versions of one key in batches 0, 1 and so on. The last is resolved.
#![no_main]

use libfuzzer_sys::fuzz_target;
use tierkv_format::edit::{Edit, resolve_edit};
use tierkv_format::{Expiry, Key, Record, RecordKind, RecordRef};
use tierkv_fuzz::{create_hash, write_seeds};

fuzz_target!(init: write_seeds("edit", create_seeds()), |input: &[u8]| drop(resolve_last(input)));

fn resolve_last(mut input: &[u8]) -> Option<Record> {
    let mut versions = Vec::new();
    while let Ok((record, rest)) = RecordRef::parse(input) {
        versions.push(record);
        input = rest;
    }
    let newest = *versions.last()?;
    let record = resolve_edit(newest, |batch| versions.get(batch as usize).copied()).ok()?;
    assert!(record.get_key() == newest.get_key() && record.view().get_kind() != RecordKind::Edit);
    if let Some(edit) = Edit::from_record(newest).unwrap() {
        assert_eq!(record.view().get_value().len(), edit.value_length as usize);
    }
    Some(record)
}

fn create_seeds() -> [Vec<u8>; 2] {
    const REPLACE_FIELD: &[u8] = b"\x01\x02\x000w";
    const ADD_AND_REMOVE_FIELD: &[u8] = b"\x01\x02\x09xv\x01\x00\x00x";
    [3, 100].map(|field_count| {
        let (key, hash) = (Key { position: 2, bytes: b"key" }, create_hash(field_count));
        let base = Record::new(key, RecordKind::Hash, Expiry::NEVER, &hash);
        let mut bytes = base.view().as_bytes().to_vec();
        for (batch, changes) in (1..).zip([REPLACE_FIELD, ADD_AND_REMOVE_FIELD]) {
            Edit { batch, base_batch: batch - 1, value_length: hash.len() as u32, changes }
                .append_record(&mut bytes, base.view());
        }
        assert!(resolve_last(&bytes).is_some());
        bytes
    })
}
